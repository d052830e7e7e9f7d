//! The relay's thread that accepts connections, dials their targets, and assigns each pair of sockets to a worker.

use std::io;
use std::sync::Once;
use std::sync::mpsc::Receiver;

use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token};

use super::connection::Connection;
use super::{MAIL, Mailbox, Route, wait, worker};

const EVENTS_PER_POLL: usize = 256;

pub(super) enum Instruction {
    Listen(TcpListener, Route),
    Stop,
}

pub(super) struct Acceptor {
    poll: Poll,
    /// Indexed by token.
    listeners: Vec<(TcpListener, Route)>,
    /// The first worker gets the next connection.
    workers: Vec<Mailbox<worker::Instruction>>,
}

impl Acceptor {
    pub(super) fn new(poll: Poll, workers: Vec<Mailbox<worker::Instruction>>) -> Self {
        Self { poll, listeners: Vec::new(), workers }
    }

    pub(super) fn run(mut self, instructions: &Receiver<Instruction>) -> io::Result<()> {
        let mut events = Events::with_capacity(EVENTS_PER_POLL);
        loop {
            wait(&mut self.poll, &mut events, None)?;
            for instruction in instructions.try_iter() {
                let Instruction::Listen(mut listener, route) = instruction else { return Ok(()) };
                self.poll.registry().register(&mut listener, Token(self.listeners.len()), Interest::READABLE)?;
                self.listeners.push((listener, route));
            }
            for event in events.iter().filter(|event| event.token() != MAIL) {
                if let Err(error) = self.accept_all(event.token()) {
                    // Almost always the limit on open files. Warn, or the dropped connections would be mistaken for a
                    // bug in edkv.
                    static WARNING: Once = Once::new();
                    WARNING.call_once(|| eprintln!("warning: the relay is turning connections away: {error}"));
                }
            }
        }
    }

    fn accept_all(&mut self, Token(position): Token) -> io::Result<()> {
        let (listener, route) = &self.listeners[position];
        loop {
            let caller = match listener.accept() {
                Ok((caller, _)) => caller,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            };
            // The connect does not block. If the target is down, the failure is relayed later, like any other close.
            let target = TcpStream::connect(route.target)?;
            caller.set_nodelay(true)?;
            target.set_nodelay(true)?;
            self.workers[0].send(worker::Instruction::Carry(Box::new(Connection::new(caller, target, route))));
            self.workers.rotate_left(1);
        }
    }
}

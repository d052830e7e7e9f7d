//! A relayed connection between a caller and its target, and how the relay identifies the caller.

use std::io;
use std::time::Instant;

use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use parking_lot::RwLock;

use super::Route;
use super::pipe::Pipe;
use crate::Network;

const CALLER: usize = 0;
const TARGET: usize = 1;

/// A peer's first line is `edkv-peer <version> <cluster> <from> <to>`.
const GREETING_START: &[u8] = b"edkv-peer ";
const MAX_GREETING_BYTES: usize = 512;

/// The host name of a caller that sends no greeting. This host is in no zone, so it has no delay to any other.
const UNKNOWN_HOST: &str = "";

pub(super) struct Connection {
    ends: [TcpStream; 2],
    /// `pipes[end]` carries what `ends[end]` sends. Neither pipe delivers until `from` is known.
    pipes: [Pipe; 2],
    from: Option<String>,
    to: String,
    /// [`Network::stalls`] when the connection was opened.
    stalls_before: Option<u64>,
    /// When the worker will next service this connection.
    pub(super) alarm: Option<Instant>,
}

impl Connection {
    pub(super) fn new(caller: TcpStream, target: TcpStream, route: &Route) -> Self {
        let (from, to) = (route.from.clone(), route.to.clone());
        Self { ends: [caller, target], pipes: [Pipe::new(), Pipe::new()], from, to, stalls_before: None, alarm: None }
    }

    pub(super) fn register(&mut self, registry: &Registry, token: impl Fn(usize) -> Token) -> io::Result<()> {
        for (end, stream) in self.ends.iter_mut().enumerate() {
            registry.register(stream, token(end), Interest::READABLE | Interest::WRITABLE)?;
        }
        Ok(())
    }

    pub(super) fn note(&mut self, end: usize, event: &Event) {
        let has_closed = event.is_read_closed() || event.is_error();
        if event.is_readable() || has_closed {
            self.pipes[end].note_sender_readable(has_closed);
        }
        if event.is_writable() || event.is_error() {
            self.pipes[1 - end].note_receiver_writable();
        }
    }

    pub(super) fn reconsider(&mut self, network: &Network) {
        if let Some(from) = &self.from {
            self.pipes[CALLER].conditions = network.conditions(from, &self.to);
            self.pipes[TARGET].conditions = network.conditions(&self.to, from);
        }
        let is_stalled = *self.stalls_before.get_or_insert(network.stalls) < network.stalls;
        self.pipes.iter_mut().for_each(|pipe| pipe.conditions.is_partitioned |= is_stalled);
    }

    /// Call this before the conditions change, so that a close within a partition counts as that, however late its event is.
    pub(super) fn note_closes(&mut self, scratch: &mut [u8]) {
        for (end, pipe) in self.pipes.iter_mut().enumerate().filter(|(_, pipe)| pipe.conditions.is_partitioned) {
            pipe.receive_all(&self.ends[end], scratch);
            pipe.deliver(&self.ends[1 - end]);
        }
    }

    /// Reads what has arrived, and writes what is due. Returns when to call again, unless an event comes first.
    pub(super) fn take_turn(&mut self, scratch: &mut [u8], network: &RwLock<Network>) -> Option<Instant> {
        for end in [CALLER, TARGET] {
            self.pipes[end].receive(&self.ends[end], scratch);
        }
        if self.from.is_none() {
            self.from = caller_named_in(&self.pipes[CALLER]);
            self.reconsider(&network.read());
        }
        for end in [CALLER, TARGET] {
            self.pipes[end].deliver(&self.ends[1 - end]);
        }
        self.pipes.iter().filter_map(Pipe::next_turn).min()
    }

    pub(super) fn is_finished(&self) -> bool {
        self.pipes.iter().all(Pipe::is_finished)
    }
}

/// The caller's name, from the greeting. `None` until enough bytes have arrived to tell.
fn caller_named_in(pipe: &Pipe) -> Option<String> {
    let start: Vec<u8> = pipe.held().take(MAX_GREETING_BYTES).collect();
    if start.starts_with(GREETING_START) && start.contains(&b'\n') {
        return Some(String::from_utf8_lossy(&start).split_whitespace().nth(3).unwrap_or(UNKNOWN_HOST).to_owned());
    }
    let may_yet_greet = start.iter().zip(GREETING_START).all(|(got, expected)| got == expected)
        && start.len() < MAX_GREETING_BYTES
        && !pipe.sender_has_closed();
    (!may_yet_greet).then(|| UNKNOWN_HOST.to_owned())
}

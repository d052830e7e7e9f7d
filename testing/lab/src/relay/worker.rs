//! A relay thread that moves bytes for its share of the connections.
//!
//! Deadlines use a [`Timer`], because a poll's own timeout is rounded up to a millisecond, which is half of the
//! shortest delay usually simulated.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::convert::Infallible;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender};
use std::time::{Duration, Instant};

use edkv_timer::Timer;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use parking_lot::RwLock;
use slab::Slab;

use super::connection::Connection;
use super::{MAIL, wait};
use crate::Network;

const EVENTS_PER_POLL: usize = 256;

/// The most that is read in one turn, so that a bulk transfer does not delay other connections.
const READ_BYTES: usize = 128 << 10;

/// Every token except this one and [`MAIL`] is twice a connection's key, plus the index of the socket's end.
const TIMER: Token = Token(MAIL.0 - 1);

pub(super) enum Instruction {
    Carry(Box<Connection>),
    /// The network has changed. The worker drops the sender once the change is applied.
    Reconsider(SyncSender<Infallible>),
    Stop,
}

pub(super) struct Worker {
    poll: Poll,
    network: Arc<RwLock<Network>>,
    connections: Slab<Connection>,
    /// When each connection next has work to do. An entry that differs from the connection's own `alarm` is stale.
    alarms: BinaryHeap<Reverse<(Instant, usize)>>,
    timer: Timer,
    timer_set_for: Option<Instant>,
    scratch: Vec<u8>,
}

impl Worker {
    pub(super) fn new(poll: Poll, network: Arc<RwLock<Network>>) -> io::Result<Self> {
        let timer = Timer::new()?;
        poll.registry().register(&mut SourceFd(&timer.as_raw_fd()), TIMER, Interest::READABLE)?;
        let (connections, alarms) = Default::default();
        Ok(Self { poll, network, connections, alarms, timer, timer_set_for: None, scratch: vec![0; READ_BYTES] })
    }

    pub(super) fn run(mut self, instructions: &Receiver<Instruction>) -> io::Result<()> {
        let mut events = Events::with_capacity(EVENTS_PER_POLL);
        loop {
            let timeout = self.set_timer();
            wait(&mut self.poll, &mut events, timeout)?;
            for event in events.iter().filter(|event| ![MAIL, TIMER].contains(&event.token())) {
                let (key, end) = (event.token().0 / 2, event.token().0 % 2);
                if let Some(connection) = self.connections.get_mut(key) {
                    connection.note(end, event);
                    self.take_turn(key);
                }
            }
            self.ring_alarms();
            for instruction in instructions.try_iter() {
                match instruction {
                    Instruction::Carry(connection) => self.carry(*connection)?,
                    Instruction::Reconsider(_done) => self.reconsider(),
                    Instruction::Stop => return Ok(()),
                }
            }
        }
    }

    fn carry(&mut self, mut connection: Connection) -> io::Result<()> {
        let key = self.connections.vacant_key();
        connection.register(self.poll.registry(), |end| Token(2 * key + end))?;
        connection.reconsider(&self.network.read());
        self.connections.insert(connection);
        Ok(())
    }

    fn reconsider(&mut self) {
        let keys: Vec<usize> = self.connections.iter().map(|(key, _)| key).collect();
        for key in keys {
            self.connections[key].note_closes(&mut self.scratch);
            self.connections[key].reconsider(&self.network.read());
            self.take_turn(key);
        }
    }

    fn take_turn(&mut self, key: usize) {
        let connection = &mut self.connections[key];
        let next_turn = connection.take_turn(&mut self.scratch, &self.network);
        if connection.is_finished() {
            self.connections.remove(key);
        } else if let Some(at) = next_turn.filter(|&at| connection.alarm.is_none_or(|alarm| at < alarm)) {
            connection.alarm = Some(at);
            self.alarms.push(Reverse((at, key)));
        }
    }

    fn ring_alarms(&mut self) {
        let now = Instant::now();
        while let Some(&Reverse((at, key))) = self.alarms.peek().filter(|Reverse((at, _))| *at <= now) {
            self.alarms.pop();
            if let Some(connection) = self.connections.get_mut(key).filter(|connection| connection.alarm == Some(at)) {
                connection.alarm = None;
                self.take_turn(key);
            }
        }
    }

    /// Sets the timer for the earliest alarm, and returns the timeout to poll with.
    fn set_timer(&mut self) -> Option<Duration> {
        let &Reverse((at, _)) = self.alarms.peek()?;
        let left = at.saturating_duration_since(Instant::now());
        if left.is_zero() {
            return Some(Duration::ZERO);
        }
        if self.timer_set_for.replace(at) != Some(at) {
            self.timer.fire_after(left);
        }
        None
    }
}

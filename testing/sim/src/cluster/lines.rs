//! The connections on which sessions forward commands. Bytes arrive in order, however late. Those that have left still arrive
//! after their sender has hung up, as they do through a proxy.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use ed_raft::{NodeId, Time};
use edkv_core::rebalance::Host;
use edkv_session::Pipe;

use super::sessions::Connection;
use super::{Cluster, MachineId, TICK};
use crate::rng::RngExt;

/// Outlasts the wait for a reply.
const LONGEST_STALL: Duration = Duration::from_secs(8);

/// What a node's sessions have asked of their host.
#[derive(Default)]
pub(super) struct Switchboard {
    timers: RefCell<Vec<(Time, Waker)>>,
    dials: RefCell<Vec<(NodeId, Socket)>>,
}

/// The dialler's end of a line.
#[derive(Clone, Default)]
struct Socket(Arc<Mutex<Buffers>>);

#[derive(Default)]
struct Buffers {
    sent: Vec<u8>,
    received: Vec<u8>,
    is_reset: bool,
    reader: Option<Waker>,
}

pub(super) struct Line {
    from: MachineId,
    to: MachineId,
    socket: Socket,
    /// With the [start](super::process::Node::started_at) of its process.
    session: (Time, Connection),
    /// The bytes on their way to the leader and back, each with its earliest arrival.
    ways: [VecDeque<(Time, Vec<u8>)>; 2],
}

impl Switchboard {
    pub(super) fn wake_at(&self, time: Time, waker: Waker) {
        self.timers.borrow_mut().push((time, waker));
    }

    /// Drops the wakers that are due.
    pub(super) fn ring(&self, now: Time) {
        self.timers.borrow_mut().retain(|(time, _)| *time > now);
    }

    pub(super) fn dial(&self, to: NodeId) -> Box<dyn Pipe> {
        let socket = Socket::default();
        self.dials.borrow_mut().push((to, socket.clone()));
        Box::new(socket)
    }
}

impl Socket {
    fn buffers(&self) -> MutexGuard<'_, Buffers> {
        self.0.lock().expect("a panic ends the run")
    }

    fn deliver(&self, bytes: &[u8], is_reset: bool) {
        let mut buffers = self.buffers();
        if !buffers.is_reset && (is_reset || !bytes.is_empty()) {
            buffers.received.extend(bytes);
            buffers.is_reset = is_reset;
            buffers.reader.take().into_iter().for_each(Waker::wake);
        }
    }

    fn is_closed(&self) -> bool {
        Arc::strong_count(&self.0) == 1
    }
}

impl Pipe for Socket {
    fn poll_send(&mut self, _: &mut Context, bytes: &mut VecDeque<u8>) -> Poll<io::Result<()>> {
        self.buffers().sent.extend(bytes.drain(..));
        Poll::Ready(Ok(()))
    }

    fn poll_receive(&mut self, cx: &mut Context, bytes: &mut Vec<u8>) -> Poll<io::Result<()>> {
        let mut buffers = self.buffers();
        if !buffers.received.is_empty() {
            bytes.append(&mut buffers.received);
            return Poll::Ready(Ok(()));
        }
        buffers.reader = Some(cx.waker().clone());
        if buffers.is_reset { Poll::Ready(Err(io::ErrorKind::ConnectionReset.into())) } else { Poll::Pending }
    }
}

impl Cluster {
    /// Opens the lines that sessions have dialled, and moves the bytes of all. `faults` in a thousand sendings meet a fault.
    pub(super) fn work_lines(&mut self, lines: &mut Vec<Line>, faults: u32) {
        for (from, node) in self.members() {
            for (to, socket) in node.switchboard.dials.take() {
                match self.members().find(|(_, node)| node.id() == to) {
                    Some((to, node)) => {
                        let session = (node.started_at, Connection::open_for_peer(node));
                        lines.push(Line { from, to, socket, session, ways: Default::default() });
                    }
                    None => socket.deliver(&[], true),
                }
            }
        }
        for line in Vec::from_iter(lines.extract_if(.., |line| !self.work_line(line, faults))) {
            line.socket.deliver(&[], true);
            let node = self.node(line.to).filter(|node| node.started_at == line.session.0);
            node.into_iter().zip([line.session.1]).for_each(|(node, session)| session.close(node));
        }
    }

    /// Returns false once the line has ended.
    fn work_line(&mut self, line: &mut Line, faults: u32) -> bool {
        let sent = std::mem::take(&mut line.socket.buffers().sent);
        self.put_on_way(line, 0, sent, faults);
        let Some(node) = self.node(line.to).filter(|node| node.started_at == line.session.0) else { return false };
        let is_open = self.are_joined(line.from, line.to);
        let arrived = |way: &mut VecDeque<(Time, Vec<u8>)>| {
            let pieces = std::iter::from_fn(|| way.pop_front_if(|(arrival, _)| is_open && *arrival <= self.now));
            Vec::from_iter(pieces.flat_map(|(_, bytes)| bytes))
        };
        line.socket.deliver(&arrived(&mut line.ways[1]), false);
        if self.machines[line.to].idle_until <= self.now {
            let replies = line.session.1.exchange(node, &arrived(&mut line.ways[0]));
            self.put_on_way(line, 1, replies, faults);
        }
        !(is_open && line.socket.is_closed() && line.ways[0].is_empty())
    }

    fn put_on_way(&mut self, line: &mut Line, way: usize, mut bytes: Vec<u8>, faults: u32) {
        if bytes.is_empty() {
            return;
        }
        let mut arrival = self.now + self.rng.up_to(2 * TICK);
        if self.rng.u32(..1_000) < faults {
            let (stall, is_reset) = (self.rng.scaled(LONGEST_STALL, 7), self.rng.percent(30));
            let [from, to] = [line.from, line.to].map(|id| &self.machines[id].name);
            self.trace(format_args!(
                "FAULT way {way} of a line from {from} to {to} stalls {stall:?}, reset {is_reset}"
            ));
            // The stall begins in the middle of a request or a reply.
            let rest = bytes.split_off(self.rng.u32(..bytes.len() as u32) as usize);
            line.ways[way].push_back((arrival, std::mem::replace(&mut bytes, rest)));
            line.socket.deliver(&[], is_reset);
            arrival = arrival + stall;
        }
        line.ways[way].push_back((arrival, bytes));
    }
}

//! Ordered, lossless connections, over links that are limited in bytes and in packets.
//!
//! A machine has one send queue and one receive queue. Both are strictly first in, first out.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ed_raft::{NodeId, Time};
use edkv_core::replica::PeerMessage;

use super::clients::Call;
use super::{Event, EventQueue};

/// The most bytes that one connection has in the network, like TCP's window. The rest waits at the sender.
const WINDOW_BYTES: u64 = 256 << 10;
const PACKET_BYTES: u64 = 16 << 10;
const HEADER_BYTES: u64 = 80;
const BETWEEN_ZONES: Duration = Duration::from_micros(2500);
const TO_A_CLIENT: Duration = Duration::from_micros(200);

pub(super) enum Frame {
    PeerMessage(u32, Box<PeerMessage>),
    Call(Call),
    /// Whether the call succeeded, and the shard's leader as far as the node knows.
    Reply(Call, bool, Option<NodeId>),
}

/// One direction of a connection. Clients are numbered after the nodes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Route {
    pub(super) from: usize,
    pub(super) to: usize,
    pub(super) is_control: bool,
}

/// The rate at which a queue drains, per second.
#[derive(Clone, Copy)]
pub(super) struct Rate {
    pub(super) bytes: u64,
    pub(super) packets: u64,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Queue {
    pub(super) rate: Option<Rate>,
    pub(super) empty_at: Time,
    /// For how long an idle link saves up its rate, to pass a burst at once.
    pub(super) burst: Duration,
    /// When the link will have saved up its whole burst again.
    rested_at: Time,
}

#[derive(Clone, Default)]
pub(super) struct Machine {
    pub(super) sending: Queue,
    pub(super) receiving: Queue,
    pub(super) is_cut_off: bool,
    pub(super) detour: Duration,
}

/// The counts are of bytes since the start of the run.
#[derive(Default)]
struct Connection {
    /// Each frame, with the byte count at its end.
    frames: VecDeque<(u64, Frame)>,
    written: u64,
    sent: u64,
    delivered: u64,
}

/// The bytes of a connection up to `end`.
pub(super) struct Packet {
    pub(super) route: Route,
    pub(super) bytes: u64,
    end: u64,
}

#[derive(Default)]
pub(super) struct Network {
    /// One for each zone, and a last one for the clients.
    pub(super) machines: Vec<Machine>,
    nodes_per_machine: usize,
    connections: BTreeMap<Route, Connection>,
    unsent: Vec<Route>,
    pub(super) peer_packets: u64,
}

impl Queue {
    /// Adds a packet to the queue at `now`, and returns when the packet leaves.
    pub(super) fn pass(&mut self, now: Time, bytes: u64) -> Time {
        let nanos =
            |rate: Rate| ((bytes + HEADER_BYTES) * 1_000_000_000 / rate.bytes).max(1_000_000_000 / rate.packets);
        let (start, time) = (self.empty_at.max(now), Duration::from_nanos(self.rate.map_or(0, nanos)));
        self.rested_at = self.rested_at.max(start) + time;
        self.empty_at = start + (self.rested_at - start).saturating_sub(self.burst);
        self.empty_at
    }
}

impl Network {
    pub(super) fn new(zones: usize, nodes_per_machine: usize) -> Self {
        Self { machines: vec![Machine::default(); zones + 1], nodes_per_machine, ..Self::default() }
    }

    fn machine_of(&self, end: usize) -> usize {
        (end / self.nodes_per_machine).min(self.machines.len() - 1)
    }

    /// Adds a frame to what the next [`Self::send`] sends.
    pub(super) fn write(&mut self, route: Route, bytes: u64, frame: Frame) {
        if [route.from, route.to].iter().all(|&end| !self.machines[self.machine_of(end)].is_cut_off) {
            let connection = self.connections.entry(route).or_default();
            self.unsent.extend((connection.sent == connection.written).then_some(route));
            connection.written += bytes;
            connection.frames.push_back((connection.written, frame));
        }
    }

    pub(super) fn send(&mut self, event_queue: &mut EventQueue) {
        for route in std::mem::take(&mut self.unsent) {
            let (from, to) = (self.machine_of(route.from), self.machine_of(route.to));
            let is_between_peers = from.max(to) < self.machines.len() - 1;
            let connection = self.connections.get_mut(&route).expect("it was written to");
            while connection.sent < connection.written && connection.sent - connection.delivered < WINDOW_BYTES {
                let bytes = PACKET_BYTES.min(connection.written - connection.sent);
                connection.sent += bytes;
                self.peer_packets += u64::from(is_between_peers);
                let left_at = self.machines[from].sending.pass(event_queue.now, bytes);
                let delay = if is_between_peers { BETWEEN_ZONES + self.machines[from].detour } else { TO_A_CLIENT };
                event_queue.plan(left_at + delay, Event::Arrived(Packet { route, bytes, end: connection.sent }));
            }
        }
    }

    /// Queues a packet that has reached its machine.
    pub(super) fn arrive(&mut self, packet: Packet, event_queue: &mut EventQueue) {
        let machine = self.machine_of(packet.route.to);
        event_queue
            .plan(self.machines[machine].receiving.pass(event_queue.now, packet.bytes), Event::Delivered(packet));
    }

    /// The frames that `packet` completes.
    pub(super) fn deliver(&mut self, Packet { route, end, .. }: &Packet) -> Vec<Frame> {
        let connection = self.connections.get_mut(route).expect("it was written to");
        connection.delivered = connection.delivered.max(*end);
        self.unsent.extend((connection.sent < connection.written).then_some(*route));
        std::iter::from_fn(|| connection.frames.pop_front_if(|(at, _)| *at <= *end)).map(|(_, frame)| frame).collect()
    }

    /// How many bytes of entries and responses one node has received from another.
    pub(super) fn received(&self, from: usize, to: usize) -> u64 {
        self.connections.get(&Route { from, to, is_control: false }).map_or(0, |connection| connection.delivered)
    }

    /// Partitions a machine, and drops everything in flight to or from the machine.
    pub(super) fn partition(&mut self, machine: usize) {
        self.machines[machine].is_cut_off = true;
        let nodes = machine * self.nodes_per_machine..(machine + 1) * self.nodes_per_machine;
        for (_, it) in self.connections.iter_mut().filter(|(it, _)| nodes.contains(&it.from) || nodes.contains(&it.to))
        {
            *it = Connection { frames: VecDeque::new(), written: it.written, sent: it.written, delivered: it.written };
        }
    }
}

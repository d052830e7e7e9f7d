//! The network: packets are delayed, lost, duplicated and reordered, and links are partitioned or stalled.
//!
//! Each machine has two connections to each other machine: one for control messages, and one for the rest. In seeds
//! that limit bandwidth, a message first waits in its sender's [`uplink`](super::uplink).

use ed_raft::{NodeId, Time};

use super::inputs::Input;
use super::{Event, World};
use crate::host::{Host, Packet};
use crate::rng::RngExt;

/// One direction between two machines.
#[derive(Clone, Copy, Default)]
pub(super) struct Link {
    /// Until this time, packets are lost.
    pub(super) partitioned_until: Time,
    /// Until this time, packets wait, as in a stalled TCP connection.
    pub(super) stalled_until: Time,
    /// The send time of the latest packet that was delivered.
    pub(super) heard: Time,
    /// For each connection, when the last in-order packet will arrive.
    queue_ends: [Time; 2],
    /// Until this time, the connection for entries is blocked behind a message that is too large for the path.
    blocked_until: Time,
    /// The bytes of entries and keys in the delivered packets. `counted` is the highest total that the receiver has
    /// been told.
    delivered: u64,
    counted: u64,
}

impl<H: Host> World<H> {
    pub(super) fn link(&mut self, from: NodeId, to: NodeId) -> &mut Link {
        &mut self.links[(from.0 * self.scenario.machines + to.0) as usize]
    }

    /// Whether some machine cannot receive from this one.
    pub(super) fn is_cut_off(&self, id: NodeId) -> bool {
        let mut links = self.links.chunks(self.scenario.machines as usize).nth(id.0 as usize).into_iter().flatten();
        links.any(|link| self.event_queue.now < link.partitioned_until.max(link.stalled_until))
    }

    /// How many bytes of entries and keys have crossed a link, including those of a partly sent packet.
    pub(super) fn count_received(&mut self, from: NodeId, to: NodeId) -> u64 {
        let crossing =
            self.machines[from].uplink.partly_sent(to).filter(|&bytes| self.refuses(from, to, bytes).is_none());
        let (now, link) = (self.event_queue.now, self.link(from, to));
        // No part of a message passes one that blocks the connection.
        let crossing = crossing.filter(|_| now >= link.blocked_until);
        link.counted = link.counted.max(link.delivered + crossing.unwrap_or(0));
        link.counted
    }

    /// Sends a packet that leaves its machine at `sent`.
    pub(super) fn send(&mut self, from: NodeId, to: NodeId, packet: H::Packet, sent: Time) {
        match self.scenario.hardware {
            Some(hardware) if sent == self.event_queue.now => self.enqueue(from, to, packet, hardware),
            _ => self.transmit(from, to, packet, sent, sent),
        }
    }

    /// Transmits a packet whose last byte leaves its machine at `leaves`.
    pub(super) fn transmit(&mut self, from: NodeId, to: NodeId, packet: H::Packet, sent: Time, leaves: Time) {
        if self.unlucky(self.scenario.repeats) {
            self.dispatch(from, to, packet.clone(), sent, leaves);
        }
        if !self.unlucky(self.scenario.loss) {
            self.dispatch(from, to, packet, sent, leaves);
        }
    }

    /// Sends a packet on a separate connection, which is not ordered with the others.
    pub(super) fn send_apart(&mut self, from: NodeId, to: NodeId, packet: H::Packet, sent: Time) {
        if !self.unlucky(self.scenario.loss) {
            let arrives = sent + self.io.rng.scaled(self.scenario.latency, 1);
            self.event_queue.plan(arrives, Event::Arrival { from, to, packet, sent });
        }
    }

    fn dispatch(&mut self, from: NodeId, to: NodeId, packet: H::Packet, sent: Time, leaves: Time) {
        let mut arrives = leaves + self.io.rng.scaled(self.scenario.latency, 1);
        if self.unlucky(self.scenario.late_packets) {
            arrives = arrives + self.io.rng.scaled(self.scenario.config.lease * 8, 5);
        } else if self.is_healed || !self.scenario.reorders {
            let queue_ends = &mut self.link(from, to).queue_ends[usize::from(packet.is_control())];
            arrives = arrives.max(*queue_ends);
            *queue_ends = arrives;
        }
        self.event_queue.plan(arrives, Event::Arrival { from, to, packet, sent });
    }

    /// Handles a packet at the far end of its link. The link is checked only now, so that a fault also hits packets in
    /// flight.
    pub(super) fn on_arrival(&mut self, from: NodeId, to: NodeId, packet: H::Packet, sent: Time) {
        match self.scenario.hardware.and_then(|_| self.refuses(from, to, packet.payload_bytes())) {
            Some((until, true)) => self.link(from, to).blocked_until = until,
            Some((_, false)) => return,
            None => {}
        }
        let (now, link) = (self.event_queue.now, *self.link(from, to));
        let waits_until = link.stalled_until.max(if packet.is_control() { Time::ZERO } else { link.blocked_until });
        if now < waits_until {
            self.event_queue.plan(waits_until, Event::Arrival { from, to, packet, sent });
        } else if now >= link.partitioned_until
            && let Some(packet) = self.interception.pass(from, to, packet)
        {
            self.link(from, to).heard = link.heard.max(sent);
            self.link(from, to).delivered += packet.payload_bytes();
            self.feed(to, Input::Packet(from, packet));
        }
    }
}

//! The network: packets are delayed, lost, repeated and overtaken, and links are cut or stall.

use ed_raft::{NodeId, Time};

use super::inputs::Input;
use super::{Event, World};
use crate::dice::Dice;
use crate::host::Host;

/// One direction between two machines.
#[derive(Clone, Copy, Default)]
pub(super) struct Link {
    /// Until then, packets are lost.
    pub(super) cut_until: Time,
    /// Until then, packets wait, as they do in a TCP connection that has stalled.
    pub(super) stalled_until: Time,
    /// When the latest packet to get through was sent.
    pub(super) heard: Time,
    /// When the last packet to keep its place in the queue will arrive.
    queue_ends: Time,
}

impl<H: Host> World<H> {
    pub(super) fn link(&mut self, from: NodeId, to: NodeId) -> &mut Link {
        &mut self.links[(from.0 * self.scenario.machines + to.0) as usize]
    }

    /// Whether some machine cannot hear this one.
    pub(super) fn is_cut_off(&self, id: NodeId) -> bool {
        let mut links = self.links.chunks(self.scenario.machines as usize).nth(id.0 as usize).into_iter().flatten();
        links.any(|link| self.agenda.now < link.cut_until.max(link.stalled_until))
    }

    /// Sends a packet that leaves its machine at `sent`.
    pub(super) fn send(&mut self, from: NodeId, to: NodeId, packet: H::Packet, sent: Time) {
        if self.unlucky(self.scenario.repeats) {
            self.dispatch(from, to, packet.clone(), sent);
        }
        if !self.unlucky(self.scenario.loss) {
            self.dispatch(from, to, packet, sent);
        }
    }

    /// The same, on a connection of its own, which keeps no order with the rest.
    pub(super) fn send_apart(&mut self, from: NodeId, to: NodeId, packet: H::Packet, sent: Time) {
        if !self.unlucky(self.scenario.loss) {
            let arrives = sent + self.io.rng.scaled(self.scenario.latency, 1);
            self.agenda.plan(arrives, Event::Arrival { from, to, packet, sent });
        }
    }

    fn dispatch(&mut self, from: NodeId, to: NodeId, packet: H::Packet, sent: Time) {
        let mut arrives = sent + self.io.rng.scaled(self.scenario.latency, 1);
        if self.unlucky(self.scenario.late_packets) {
            arrives = arrives + self.io.rng.scaled(self.scenario.config.lease * 8, 5);
        } else if self.is_healed || !self.scenario.reorders {
            let link = self.link(from, to);
            arrives = arrives.max(link.queue_ends);
            link.queue_ends = arrives;
        }
        self.agenda.plan(arrives, Event::Arrival { from, to, packet, sent });
    }

    /// A packet reaches the far end of its link. Judging the link only now lets a fault catch packets in flight.
    pub(super) fn on_arrival(&mut self, from: NodeId, to: NodeId, packet: H::Packet, sent: Time) {
        let (now, link) = (self.agenda.now, *self.link(from, to));
        if now < link.stalled_until {
            self.agenda.plan(link.stalled_until, Event::Arrival { from, to, packet, sent });
        } else if now >= link.cut_until {
            self.link(from, to).heard = link.heard.max(sent);
            self.feed(to, Input::Packet(from, packet));
        }
    }
}

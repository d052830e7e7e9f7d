//! The network. Each packet has a delay of its own, so any may overtake another.

use ed_raft::{NodeId, Time};

use super::machine::Input;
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
}

impl<H: Host> World<H> {
    pub(super) fn link(&mut self, from: NodeId, to: NodeId) -> &mut Link {
        &mut self.links[(from.0 * self.scenario.machines + to.0) as usize]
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

    fn dispatch(&mut self, from: NodeId, to: NodeId, packet: H::Packet, sent: Time) {
        let delay = match self.unlucky(self.scenario.stragglers) {
            true => self.io.rng.scaled(self.scenario.config.lease * 8, 5),
            false => self.io.rng.scaled(self.scenario.latency, 1),
        };
        self.agenda.plan(sent + delay, Event::Arrival { from, to, packet, sent });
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

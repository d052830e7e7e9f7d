//! Connections between nodes. As with TCP, each delivers in order until it breaks, and then loses what it held.

use std::collections::VecDeque;

use ed_raft::{NodeId, Time};
use edkv_cluster::Placement;
use edkv_node::peers::Frame;
use edkv_node::placing::{Briefing, Host, neighbours};

use super::process::Node;
use super::{Cluster, TICK};
use crate::dice::Dice;

pub(super) struct Connection {
    /// Each with the time at which it may arrive.
    frames: VecDeque<(Time, Frame)>,
    briefing: Briefing,
}

impl Cluster {
    pub(super) fn reachable_from(&self, id: NodeId) -> impl Iterator<Item = &Node> {
        self.awake().filter(move |other| other.id() != id && self.are_joined(id, other.id()))
    }

    fn are_joined(&self, one: NodeId, other: NodeId) -> bool {
        [one, other].iter().all(|id| self.machines[id].cut_off_until <= self.now)
    }

    /// Sends a frame, if there is a connection or one can be made. A node that has been removed may hear of it here.
    pub(super) fn send(&mut self, from: NodeId, to: NodeId, frame: impl FnOnce(&mut Briefing, &Node) -> Frame) {
        let Some((sender, listener)) = self.node(from).zip(self.node(to)) else { return };
        let theirs = listener.placement();
        if !self.are_joined(from, to) || sender.placement().node(to.0).is_none() {
            return;
        }
        if theirs.has_removed(&self.machines[&from].name) {
            return self.leave(from);
        }
        let open = || Connection { frames: VecDeque::new(), briefing: Briefing::new(theirs.version) };
        let connection = self.connections.entry((to, from)).or_insert_with(open);
        let sender = &self.machines[&from].process.as_ref().expect("it was just found running").node;
        let arrival = self.now + self.rng.up_to(2 * TICK);
        connection.frames.push_back((arrival, frame(&mut connection.briefing, sender)));
    }

    pub(super) fn gossip(&mut self, from: NodeId, placement: &Placement) {
        for to in neighbours(placement, from) {
            self.send(from, to, |briefing, sender| Frame::News(briefing.next(sender)));
        }
    }

    pub(super) fn deliver_to(&mut self, id: NodeId) {
        let Some(process) = &self.machines[&id].process else { return };
        for (&(_, from), connection) in self.connections.range_mut((id, NodeId(0))..=(id, NodeId(u32::MAX))) {
            while let Some((_, frame)) = connection.frames.pop_front_if(|(arrival, _)| *arrival <= self.now) {
                process.receive(from, frame);
            }
        }
    }

    /// Breaks every connection to or from a machine.
    pub(super) fn hang_up(&mut self, id: NodeId) {
        self.connections.retain(|&(to, from), _| to != id && from != id);
    }
}

//! Connections between nodes. As with TCP, a connection delivers in order until it breaks, and then loses the frames in
//! flight.

use std::collections::{BTreeSet, VecDeque};

use ed_raft::{NodeId, Time};
use edkv_cluster::Placement;
use edkv_core::Frame;
use edkv_core::bootstrap::{Admission, admit, later_placement};
use edkv_core::rebalance::{GossipCursor, Host, Route, routes};
use edkv_core::recovery::{Charter, follow_refounding};
use edkv_core::witnesses::Reporter;

use super::process::Node;
use super::{Cluster, MachineId, TICK};
use crate::Count;
use crate::rng::RngExt;

pub(super) struct Connection {
    /// The node number that the sender gave in the handshake.
    caller: NodeId,
    /// Each frame, with its earliest arrival time.
    frames: VecDeque<(Time, Frame)>,
    gossip_cursor: GossipCursor,
    reporter: Reporter,
}

impl Cluster {
    /// The nodes, of any cluster, that would accept a connection from this machine.
    pub(super) fn reachable_from(&self, id: MachineId) -> impl Iterator<Item = (MachineId, &Node)> {
        let answers = move |other: MachineId| other != id && self.machines[other].idle_until <= self.now;
        self.running().filter(move |&(other, _)| answers(other) && self.are_joined(id, other))
    }

    pub(super) fn are_joined(&self, one: MachineId, other: MachineId) -> bool {
        let side = |id: MachineId| Some(self.machines[id].side).filter(|&(_, until)| until > self.now);
        side(one).map(|(side, _)| side) == side(other).map(|(side, _)| side)
    }

    /// Sends a frame, if a connection exists or can be opened.
    pub(super) fn send(&mut self, from: MachineId, to: NodeId, frame: impl FnOnce(&mut GossipCursor, &Node) -> Frame) {
        let Some(to) = self.dial(from, to) else { return };
        let connection = self.connections.get_mut(&(to, from)).expect("it was just found or made");
        let sender = &self.machines[from].process().expect("it was just found running").node;
        let arrival = self.now + self.rng.up_to(2 * TICK);
        connection.frames.push_back((arrival, frame(&mut connection.gossip_cursor, sender)));
    }

    /// Dials a witness, and sends it any report that is due.
    pub(super) fn report_to(&mut self, from: MachineId, witness: NodeId) {
        let Some(to) = self.dial(from, witness).filter(|&to| self.machines[from].truth.reports_to(to)) else { return };
        let Connection { frames, reporter, .. } = self.connections.get_mut(&(to, from)).expect("it was just dialled");
        let sender = &self.machines[from].process().expect("it was just found running").node;
        frames.extend(reporter.next(&sender.witnesses, witness, self.now).map(|report| (self.now, report)));
    }

    /// The machine of node `to`, if a connection to it exists or can be opened.
    fn dial(&mut self, from: MachineId, to: NodeId) -> Option<MachineId> {
        let to = self.machine_named(&self.node(from)?.placement().node(to.0)?.id)?;
        if !self.are_joined(from, to) {
            self.connections.remove(&(to, from));
            return None;
        }
        (self.connections.contains_key(&(to, from)) || self.connect(from, to).is_some()).then_some(to)
    }

    /// The handshake. A node that has been removed may learn of its removal here.
    fn connect(&mut self, from: MachineId, to: MachineId) -> Option<()> {
        let (caller, listener, name) = (self.node(from)?, self.node(to)?, &self.machines[from].name);
        let judge = || admit(&listener.placement(), caller.placement().cluster_id, name, caller.id().0);
        if judge() == Admission::Unknown {
            let mut answers = self.query_placements(to);
            let known = listener.placement();
            answers.retain(|it| known.node_named(&it.node).is_some());
            later_placement(&known, &answers).into_iter().for_each(|later| listener.learn(later.clone()));
        }
        match judge() {
            Admission::Member => {
                // A paused node gives no testimony.
                let is_paused = self.has_witnesses && self.machines[to].idle_until > self.now;
                if is_paused || !caller.witnesses.hear(listener.id(), &listener.witnesses.testimony(caller.id())) {
                    return None;
                }
                let gossip_cursor = GossipCursor::new(listener.placement().version);
                let (frames, reporter) = Default::default();
                let connection = Connection { caller: caller.id(), frames, gossip_cursor, reporter };
                self.connections.insert((to, from), connection);
                return Some(());
            }
            Admission::Removed if listener.placement().version > caller.placement().version => {
                self.leave(from, caller.cluster_id);
            }
            Admission::OtherCluster => {
                let (own, theirs) = (caller.placement(), listener.placement());
                let testimony = listener.witnesses.testimony_for_outsider(&theirs, caller.id());
                testimony.inspect(|it| _ = caller.witnesses.hear(listener.id(), it));
                let charter = Charter::of(&theirs, listener.desk());
                if let Some(successor) = charter.and_then(|it| it.shown_by(&self.machines[to].name, &own)) {
                    caller.desk().hear_of(&own, &successor);
                    if theirs.is_established() && theirs.foundings.iter().any(|it| it.parent == own.cluster_id) {
                        caller.since_successor.set(caller.since_successor.get().or(Some(0)));
                    }
                }
                // A real node asks its members at most once a second.
                if self.now.0.is_multiple_of(20 * TICK.as_nanos() as u64) || self.rng.clone().percent(2) {
                    follow_refounding(caller, caller.witnesses.disk(), &[], &self.query_placements(from));
                    follow_refounding(listener, listener.witnesses.disk(), &[], &self.query_placements(to));
                }
                self.stats.count(Count::OtherClusterCalls);
            }
            Admission::Unknown | Admission::Removed | Admission::Impostor => {}
        }
        None
    }

    pub(super) fn gossip(&mut self, from: MachineId, placement: &Placement) {
        let Some(me) = self.node(from).map(Host::id) else { return };
        // Like a real node, add the first reachable substitute for each neighbour that is not reachable.
        let reachable: Vec<_> = self.reachable_from(from).map(|(id, _)| &self.machines[id].name).collect();
        let answers = |to: &NodeId| placement.node(to.0).is_some_and(|node| reachable.contains(&&node.id));
        let mut listeners = BTreeSet::new();
        for Route { neighbour, substitutes } in routes(placement, me) {
            listeners.insert(neighbour);
            listeners.extend(substitutes.into_iter().find(answers).filter(|_| !answers(&neighbour)));
        }
        for to in listeners {
            self.send(from, to, |gossip_cursor, sender| Frame::Gossip(gossip_cursor.next(sender)));
        }
    }

    pub(super) fn deliver_to(&mut self, id: MachineId) {
        let Some(process) = self.machines[id].process() else { return };
        for (_, connection) in self.connections.range_mut((id, 0)..=(id, MachineId::MAX)) {
            while let Some((_, frame)) = connection.frames.pop_front_if(|(arrival, _)| *arrival <= self.now) {
                process.receive(connection.caller, frame);
            }
        }
        // A node closes the connections of a peer that is no longer a member.
        let placement = process.node.placement();
        self.connections.retain(|&(to, _), connection| to != id || placement.node(connection.caller.0).is_some());
    }

    /// Breaks every connection to or from a machine.
    pub(super) fn hang_up(&mut self, id: MachineId) {
        self.connections.retain(|&(to, from), _| to != id && from != id);
    }
}

//! The connections on which nodes pass on published messages. This file replaces the server's `push` thread.

use std::collections::{BTreeMap, VecDeque};
use std::task::{Context, Poll, Waker};

use ed_raft::Time;
use edkv_core::rebalance::Host;
use edkv_push::{Events, InletId};

use super::process::Node;
use super::{Cluster, MachineId, TICK};
use crate::rng::RngExt;

/// A batch takes up to this many ticks.
pub(super) const LONGEST_DELAY: u32 = 6;

/// A machine, and the [start](Node::started_at) of one process on it.
pub(super) type ProcessId = (MachineId, Time);

#[derive(Default)]
pub(super) struct Brokers {
    links: Vec<Link>,
    /// The version of the placement that each broker has been given.
    informed: BTreeMap<ProcessId, u64>,
    /// For a publishing and a subscribing machine: when a fault last kept them apart.
    parted_at: BTreeMap<(MachineId, MachineId), Time>,
}

struct Link {
    ends: [ProcessId; 2],
    /// The subscribing node's number.
    peer: u32,
    inlet: InletId,
    /// The publishing node has given the connection up. What it had sent still arrives.
    is_broken: bool,
    to_inlet: VecDeque<(Time, Vec<u8>)>,
    to_outlet: VecDeque<(Time, Vec<u8>)>,
}

impl Brokers {
    /// Whether a fault may have lost or held up a message that was published at `sent`.
    pub(super) fn excuses(&self, from: MachineId, to: MachineId, sent: Time) -> bool {
        self.parted_at.get(&(from, to)) >= Some(&sent)
    }
}

fn no_hold() -> Waker {
    Waker::noop().clone()
}

fn drain(poll: impl Fn(&Context) -> Poll<Vec<u8>>) -> impl Iterator<Item = Vec<u8>> {
    std::iter::from_fn(
        move || if let Poll::Ready(it) = poll(&Context::from_waker(Waker::noop())) { Some(it) } else { None },
    )
}

impl Cluster {
    pub(super) fn process(&self, (id, started_at): ProcessId) -> Option<&Node> {
        self.node(id).filter(|node| node.started_at == started_at)
    }

    pub(super) fn is_awake(&self, id: MachineId) -> bool {
        self.node(id).is_some() && self.machines[id].idle_until <= self.now
    }

    /// One turn of every node's `push` thread.
    pub(super) fn run_brokers(&mut self, brokers: &mut Brokers) {
        for (from, to) in (0..self.machines.len()).flat_map(|from| (0..self.machines.len()).map(move |to| (from, to))) {
            if !self.is_awake(from) || !self.is_awake(to) || !self.are_joined(from, to) {
                brokers.parted_at.insert((from, to), self.now);
            }
        }
        let mut rng = self.rng.fork();
        brokers.links.retain_mut(|link| self.carry(link, &mut brokers.parted_at, &mut rng));
        for (id, node) in self.awake() {
            let (placement, broker) = (node.placement(), &node.hub.broker);
            if brokers.informed.insert((id, node.started_at), placement.version) != Some(placement.version) {
                node.inform_broker();
                broker.limit_memory(rng.pick(&[500, usize::MAX, usize::MAX]));
                node.hub.tracking.limit_memory(rng.pick(&[1, usize::MAX]));
                broker.note_reachable();
            }
            for batch in drain(|cx| node.hub.events.poll_batch(broker, cx)) {
                let mut rest = &batch[..];
                while !rest.is_empty() {
                    Events::deliver(broker, &mut rest, &mut no_hold);
                }
            }
            self.dial_for_messages((id, node), brokers);
        }
    }

    fn dial_for_messages(&self, (id, node): (MachineId, &Node), brokers: &mut Brokers) {
        let (from, broker) = ((id, node.started_at), &node.hub.broker);
        for member in &node.placement().nodes {
            let peer = member.number;
            let is_linked = brokers.links.iter().any(|it| it.ends[0] == from && it.peer == peer && !it.is_broken);
            if is_linked || broker.poll_dial(peer, &Context::from_waker(Waker::noop())).is_pending() {
                continue;
            }
            let Some((to, listener)) = self.reachable_from(id).find(|(_, it)| it.id().0 == peer) else {
                broker.note_failed_dial(peer);
                continue;
            };
            broker.open_outlet(peer);
            let (ends, inlet) = ([from, (to, listener.started_at)], listener.hub.broker.open_inlet(node.id().0));
            let (to_inlet, to_outlet) = Default::default();
            brokers.links.push(Link { ends, peer, inlet, is_broken: false, to_inlet, to_outlet });
        }
    }

    /// Returns whether the link still exists.
    fn carry(
        &self,
        link: &mut Link,
        parted_at: &mut BTreeMap<(MachineId, MachineId), Time>,
        rng: &mut fastrand::Rng,
    ) -> bool {
        let ([(from, _), (to, _)], [publisher, subscriber]) =
            (link.ends, link.ends.map(|end| self.process(end).map(|node| &node.hub.broker)));
        let must_break = publisher.is_none() || subscriber.is_none() || !self.are_joined(from, to);
        if !link.is_broken && (must_break || rng.u32(..500) == 0) {
            link.is_broken = true;
            parted_at.insert((from, to), self.now);
            publisher.inspect(|broker| broker.close_outlet(link.peer));
        }
        let mut delayed = |batch| (self.now + rng.up_to(LONGEST_DELAY * TICK), batch);
        if let Some(broker) = publisher.filter(|_| !link.is_broken && self.is_awake(from)) {
            while let Some((_, batch)) = link.to_outlet.pop_front_if(|(arrival, _)| *arrival <= self.now) {
                broker.receive_at_outlet(link.peer, &batch).expect("a node's batch is well formed");
            }
            link.to_inlet.extend(drain(|cx| broker.poll_outlet(link.peer, cx).map(|it| it.concat())).map(&mut delayed));
        }
        let Some(broker) = subscriber else { return false };
        if self.is_awake(to) {
            while let Some((_, batch)) = link.to_inlet.pop_front_if(|(arrival, _)| *arrival <= self.now) {
                let mut rest = &batch[..];
                while !rest.is_empty() && broker.receive_at_inlet(link.inlet, &mut rest, &mut no_hold).is_ok() {}
                assert!(rest.is_empty() || link.is_broken, "a node has refused its peer's batch");
            }
            link.to_outlet.extend(drain(|cx| broker.poll_inlet(link.inlet, cx)).map(&mut delayed));
        }
        let is_over = link.is_broken && link.to_inlet.is_empty();
        if is_over {
            broker.close_inlet(link.inlet);
        }
        !is_over
    }
}

//! What a node's control thread and its workers do for its [`Leases`]: heartbeats, and polls of just the shards that are due.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use ed_raft::{NodeId, Time};
use edkv_core::flow::Flow;
use edkv_core::leases::{Duties, LeaseMessage, Leases, NodeState};
use edkv_core::node::Round;
use edkv_core::replica::{Now, Shard, Urgency};

/// Applies one deferred entry now and then. Spare time is so scarce that faults, reads and deadlines find entries deferred.
pub(crate) fn spend_spare_time(shard: &mut Shard, now: Now) {
    if shard.has_deferred() && fastrand::Rng::with_seed(now.time.0).u32(..3) == 0 {
        let was_ready = shard.replica().status().is_ready(now.time);
        shard.apply_deferred(now, 1);
        // A follower that seems busy stands for election later, and is not handed the lead.
        let is_ready = shard.replica().status().is_ready(now.time);
        assert!(is_ready || !was_ready || !shard.has_deferred(), "a follower seems busy with deferred entries");
    }
}

/// Clones share their state, as a node's threads do.
#[derive(Clone)]
pub(crate) struct Control {
    leases: Arc<Leases>,
    /// The deadline of each replica that was resting after its last poll.
    resting: Rc<RefCell<BTreeMap<u32, Time>>>,
    is_crowded: bool,
    /// Whether followers defer their entries, as on a node with several loops.
    may_defer: bool,
}

impl Control {
    pub(crate) fn new(seed: u64) -> Self {
        let leases = if seed.is_multiple_of(4) { Leases::new(seed) } else { Leases::new(seed).as_with_many_replicas() };
        Self {
            leases: Arc::new(leases),
            resting: Rc::default(),
            is_crowded: seed % 2 == 1,
            may_defer: !seed.is_multiple_of(3),
        }
    }

    /// A worker for this node. Some behave as if they led many busy shards.
    pub(crate) fn worker(&self) -> Round {
        Round::within(if self.is_crowded { Flow::as_with_many_leaders() } else { Flow::default() })
    }

    pub(crate) fn adopt(&self, mut shard: Shard) -> Shard {
        self.resting.borrow_mut().remove(&shard.number());
        shard.share_leases(self.leases.clone());
        if self.may_defer {
            shard.allow_deferral(1);
        }
        shard
    }

    /// Returns the messages to send, and when to call again.
    pub(crate) fn review(&self, now: Now, node: NodeState) -> (Vec<(NodeId, LeaseMessage)>, Time) {
        let (duties, due) = self.leases.review(now, node);
        (self.carry_out(duties), due)
    }

    /// Returns the messages to send.
    pub(crate) fn receive(&self, now: Now, from: NodeId, message: LeaseMessage) -> Vec<(NodeId, LeaseMessage)> {
        self.carry_out(self.leases.receive(now, from, message))
    }

    fn carry_out(&self, Duties { send, poll, poll_all }: Duties) -> Vec<(NodeId, LeaseMessage)> {
        self.resting.borrow_mut().retain(|shard, _| !poll_all && !poll.contains(shard));
        send
    }

    /// The deadline of a resting replica that a real node would not poll now. A needless poll would hide a missing wakeup.
    pub(crate) fn rests_until(&self, shard: &Shard, now: Time) -> Option<Time> {
        self.resting
            .borrow()
            .get(&shard.number())
            .copied()
            .filter(|&due| now < due && shard.urgency() == Urgency::Idle && !shard.has_woken())
    }

    /// Call this after each poll.
    pub(crate) fn note_poll(&self, shard: &Shard, due: Time) {
        self.resting.borrow_mut().insert(shard.number(), if shard.is_resting() { due } else { Time::ZERO });
    }
}

//! Moving a shard between nodes.
//!
//! The leader changes the membership towards a [`Target`], one committed [step](steps) at a time: add a learner, promote
//! the learner once it has caught up, hand over if needed, and demote and remove the old member. Each step depends only on
//! the membership, the target and the floor. So a new leader continues the move, and a reverted target undoes the move.
//!
//! The leader takes a vote away only after the meta group has stored the present membership as the shard's
//! [floor](ed_raft::Floor). Until then every commit includes a majority of the old voters, so they may elect alone.
//! Afterwards, any log that can be elected names both ends of the move. The end of the move raises the floor again, before
//! the old replica is [deleted](deletion).

mod deletion;
mod steps;

use std::collections::BTreeMap;
use std::sync::Arc;

use ed_raft::{Change, Floor, FollowerState, NodeId, Replica, Time};
use serde::{Deserialize, Serialize};

pub(super) use self::deletion::Deletion;
pub use self::deletion::GcAck;
use self::steps::Steps;

/// The desired membership of a shard.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Target {
    /// The desired voters.
    pub members: Vec<NodeId>,
    /// The nodes that the shard is moving from. They keep their replicas until the move ends, in case the move is
    /// reversed.
    pub leaving: Vec<NodeId>,
    /// Identifies this target in a [`MoveReport`]. Zero if the shard's placement has never changed.
    pub revision: u64,
    /// The limit on a new member's snapshot transfer, in bytes a second.
    pub rate: Option<u64>,
}

/// The zone of each node. A node that is not listed counts as a zone of its own.
pub type Zones = Arc<BTreeMap<NodeId, String>>;

/// What a leader asks of the meta group. One leader's later report is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MoveReport {
    /// The revision of the leader's target.
    pub revision: u64,
    /// The floor to store.
    pub floor: Floor,
    /// Whether the shard has committed exactly the target's members, so that the move can end.
    pub is_finished: bool,
}

/// Where the placement wants a shard.
#[derive(Default)]
pub(super) struct Moving {
    target: Option<Target>,
    zones: Zones,
    /// The number of snapshot transfers to new members since the members or the rate changed.
    copies_begun: u32,
}

impl Moving {
    pub(super) fn target(&self) -> Option<&Target> {
        self.target.as_ref()
    }

    /// Returns whether the rate has changed.
    pub(super) fn set_target(&mut self, target: Target) -> bool {
        let is_new_rate = self.target.as_ref().is_some_and(|old| old.rate != target.rate);
        if is_new_rate || self.target.as_ref().is_some_and(|old| old.members != target.members) {
            self.copies_begun = 0;
        }
        self.target = Some(target);
        is_new_rate
    }

    pub(super) fn set_zones(&mut self, zones: Zones) {
        self.zones = zones;
    }

    /// The number of zones that `nodes` are in.
    pub(super) fn count_zones(&self, nodes: impl Iterator<Item = NodeId> + Clone) -> usize {
        let zone_of = |id| self.zones.get(&id).ok_or(id);
        let is_first_in_zone = |&id: &NodeId| nodes.clone().find(|&other| zone_of(other) == zone_of(id)) == Some(id);
        nodes.clone().filter(is_first_in_zone).count()
    }

    /// The target's members, and the nodes that the shard is moving from.
    pub(super) fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.target.iter().flat_map(|target| target.members.iter().chain(&target.leaving)).copied()
    }

    /// Whether there is a target, and it has no place for `id`.
    pub(super) fn excludes(&self, id: NodeId) -> bool {
        self.target.is_some() && self.holders().all(|holder| holder != id)
    }

    /// Whether the shard has left `replica`, or is leaving it and has taken its vote.
    pub(super) fn has_left(&self, replica: &Replica) -> bool {
        let has_vote = replica.membership().member(replica.id()).is_some_and(|it| it.has_vote());
        self.excludes(replica.id())
            || self.target.as_ref().is_some_and(|it| !has_vote && it.leaving.contains(&replica.id()))
    }

    /// The changes that would bring a leader's membership closer to the target, most urgent first.
    pub(super) fn steps(&self, replica: &Replica, now: Time) -> Vec<Change> {
        self.steps_for(replica).filter(|steps| !steps.are_done()).map(|steps| steps.list(now)).unwrap_or_default()
    }

    /// Whether the membership of `replica` is where it should be, and no move is waiting to end.
    pub(super) fn is_over(&self, replica: &Replica) -> bool {
        self.steps_for(replica).is_none_or(|steps| steps.target.leaving.is_empty() && steps.are_done())
    }

    /// Whether the move cannot go on until this leader has handed over.
    pub(super) fn is_blocked_by(&self, replica: &Replica) -> bool {
        self.steps_for(replica).is_some_and(|steps| steps.need_handover())
    }

    /// Whether the move waits for `learner` to gain on the writers. It need not during the first copy, which has a rate limit.
    pub(super) fn awaits(&self, replica: &Replica, now: Time, learner: &FollowerState) -> bool {
        self.target.as_ref().is_some_and(|it| it.members.contains(&learner.id))
            && (learner.unsent_bytes.is_some() || self.copies_begun > 1)
            && !replica.peers().is_fit(now, learner.id)
    }

    /// What `replica`, if it leads, needs the meta group to store.
    pub(super) fn report(&self, replica: &Replica) -> Option<MoveReport> {
        let (floor, target, steps) = (replica.last_change()?, self.target.as_ref()?, self.steps_for(replica)?);
        let is_finished = !target.leaving.is_empty() && steps.are_done();
        // A shard may have moved under cluster version 2, which stored no floor.
        let lacks_floor = target.revision > 0 && replica.status().floor().is_none_or(|it| it.history != floor.history);
        (is_finished || lacks_floor || steps.need_floor()).then_some(MoveReport {
            revision: target.revision,
            floor,
            is_finished,
        })
    }

    /// The rate limit for a snapshot transfer to `to` that is about to begin, in bytes a second.
    ///
    /// A voter has no limit, because the shard lacks a copy until that voter catches up. Each retry doubles the rate: a
    /// copy that is slower than the shard's writes would otherwise restart for ever.
    pub(super) fn next_copy_rate(&mut self, replica: &Replica, to: NodeId) -> Option<u64> {
        let target = self.target.as_ref().filter(|_| !replica.membership().is_voter(to))?;
        self.copies_begun += 1;
        target.rate?.checked_mul(1u64.checked_shl(self.copies_begun - 1)?)
    }

    fn steps_for<'a>(&'a self, replica: &'a Replica) -> Option<Steps<'a>> {
        Some(Steps { moving: self, target: self.target.as_ref()?, replica })
    }
}

//! The next change of a moving shard's membership.
//!
//! Moves of one shard may overlap, but their swaps of voters do not. A learner is promoted only while the shard has no
//! extra voter, and the extra voter goes only if every zone that is needed keeps one. So the voters are in as many zones
//! as the target has members, and at most one zone has two of them. Those two share one vote.

use ed_raft::{Change, NodeId, Replica, Time};

use super::{Moving, Target};

/// The way from a leader's membership to its target.
pub(super) struct Steps<'a> {
    pub(super) moving: &'a Moving,
    pub(super) target: &'a Target,
    pub(super) replica: &'a Replica,
}

impl Steps<'_> {
    /// The changes to try, most urgent first. The protocol refuses any that would be unsafe or would stop the shard.
    pub(super) fn list(&self, now: Time) -> Vec<Change> {
        let (membership, members) = (self.replica.membership(), &self.target.members);
        let mut spare = Vec::from_iter(self.spare_voters().filter(|_| self.has_floor()));
        spare.sort_by_key(|&id| self.replica.peers().is_fit(now, id));
        let mut steps = Vec::from_iter(spare.into_iter().map(Change::Demote));
        // The target may have changed, so that another voter must go than the two that share a vote.
        let is_sharer = |id| membership.sharers().any(|sharer| sharer.id == id);
        let awaits_sharers_floor = self.need_floor() && self.spare_voters().any(is_sharer);
        if self.spare_voters().any(|id| !is_sharer(id)) && !awaits_sharers_floor {
            steps.extend(membership.sharers().map(|sharer| Change::Promote(sharer.id)));
        }

        let may_promote = self.voters().count() <= members.len() || mutant::on("swap-all-voters-at-once");
        steps.extend(members.iter().filter_map(|&id| match membership.member(id) {
            None => Some(Change::Add(id)),
            Some(member) if member.has_vote() || !may_promote => None,
            Some(_) if mutant::on("remove-a-voter-of-any-zone") || mutant::on("swap-all-voters-at-once") => {
                Some(Change::Promote(id))
            }
            Some(_) => Some(self.promotion_of(id)),
        }));
        let learners = membership.members().iter().filter(|member| !member.is_voter()).map(|member| member.id);
        steps.extend(learners.filter(|&id| !members.contains(&id) && !self.may_stay(id)).map(Change::Remove));
        steps
    }

    /// Whether the membership is exactly the target.
    pub(super) fn are_done(&self) -> bool {
        self.has_all_voters() && self.replica.membership().members().len() == self.target.members.len()
    }

    /// Whether a voter could go, once the meta group has stored the floor.
    pub(super) fn need_floor(&self) -> bool {
        !self.has_floor() && self.spare_voters().any(|id| id != self.replica.id())
    }

    /// Whether the leader is the only voter that can go. A leader cannot demote itself.
    pub(super) fn need_handover(&self) -> bool {
        let me = self.replica.id();
        match self.replica.membership().leaver() {
            Some(leaver) => leaver.id == me && !self.target.members.contains(&me),
            None => self.spare_voters().eq([me]),
        }
    }

    /// Whether the stored floor is no earlier than the present membership.
    fn has_floor(&self) -> bool {
        self.replica
            .status()
            .floor()
            .zip(self.replica.last_change())
            .is_some_and(|(floor, change)| floor.covers(change))
            || mutant::on("demote-before-the-floor-is-stored")
    }

    fn voters(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.replica.membership().voters().filter(|voter| voter.has_vote()).map(|voter| voter.id)
    }

    fn has_all_voters(&self) -> bool {
        self.target.members.iter().all(|&id| self.voters().any(|voter| voter == id))
    }

    /// The voters outside the target, any one of which may go now: the shard has an extra voter, and the others are in
    /// enough zones.
    fn spare_voters(&self) -> impl Iterator<Item = NodeId> {
        let wanted = self.target.members.len();
        let has_extra =
            self.voters().count() > wanted && (!mutant::on("swap-all-voters-at-once") || self.has_all_voters());
        self.voters().filter(move |id| {
            let zones_left = || self.moving.count_zones(self.voters().filter(|other| other != id));
            has_extra
                && !self.target.members.contains(id)
                && (zones_left() >= self.moving.count_zones(self.voters()).min(wanted)
                    || mutant::on("remove-a-voter-of-any-zone"))
        })
    }

    /// While another move of the shard is unfinished, an old replica stays as a learner. It keeps up with the leader, so
    /// it can redirect clients, and its own move can be reversed without a copy.
    fn may_stay(&self, id: NodeId) -> bool {
        self.target.leaving.contains(&id)
            && !self.has_all_voters()
            && self.replica.followers().any(|it| it.id == id && it.unsent_bytes.is_some())
    }

    /// A `learner` that takes the place of a voter in its own zone shares that voter's vote, so that the other zones stay
    /// a quorum.
    fn promotion_of(&self, learner: NodeId) -> Change {
        let is_in_zone = |&voter: &NodeId| self.moving.count_zones([voter, learner].into_iter()) == 1;
        let replaced = self.voters().find(is_in_zone).filter(|_| self.voters().count() == self.target.members.len());
        replaced.map_or(Change::Promote(learner), |voter| Change::Share(learner, voter))
    }
}

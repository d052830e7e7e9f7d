//! Moving a shard between nodes.
//!
//! The leader changes the membership towards a [`Target`], one committed step at a time: add a learner, promote the
//! learner once it has caught up, hand over if needed, and remove the old member. Each step depends only on the
//! membership and the target. So a new leader continues the move, and a reverted target undoes the move.
//!
//! A target may be out of date, so a target alone never deletes a replica. Deletion needs a [`GcAck`], in which the
//! leader confirms that a membership without the replica has *committed*, and that every voter has flushed that
//! membership.

use ed_raft::{Change, ChangeError, HistoryId, Index, Member, NodeId, Term, Time};
use serde::{Deserialize, Serialize};

use super::output::LogEntry;
use super::{Now, PeerMessage, Shard, Urgency};

/// The desired membership of a shard.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Target {
    /// The desired voters.
    pub members: Vec<NodeId>,
    /// The `members` that the shard is moving to.
    pub joining: Vec<NodeId>,
    /// The nodes that the shard is moving from. They keep their replicas until the move ends, in case the move is
    /// reversed.
    pub leaving: Vec<NodeId>,
    /// Identifies this target in [`Shard::finished_move`].
    pub revision: u64,
    /// The limit on a new member's snapshot transfer, in bytes a second.
    pub rate: Option<u64>,
}

impl Target {
    fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.members.iter().chain(&self.leaving).copied()
    }
}

/// The leader's confirmation that the receiver is not in the membership committed at `commit`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GcAck {
    history: HistoryId,
    commit: Index,
}

#[derive(Default)]
pub(super) struct Moving {
    target: Option<Target>,
    /// The number of snapshot transfers to new members since the target was set.
    copies_begun: u32,
    /// When an unwanted replica may send its next `GcRequest`.
    next_request: Time,
    /// A term that this replica led, and an index by which the last membership change had committed.
    changed_by: Option<(Term, Index)>,
    /// Once set, the replica stores and sends nothing more.
    pub(super) is_deleted: bool,
}

impl Shard {
    /// Sets the desired membership. Before the first call, the membership is left unchanged.
    pub fn set_target(&mut self, target: Target) {
        if self.moving.target.as_ref() != Some(&target) {
            (self.moving.target, self.moving.copies_begun) = (Some(target), 0);
            self.review_roll_call();
            self.schedule(Urgency::Immediate);
        }
    }

    /// Begins one membership change, for a host that sets no target and chooses each step itself.
    pub fn change(&mut self, now: Now, change: Change) -> Result<(), ChangeError> {
        self.schedule(Urgency::Immediate);
        self.replica.change(now.time, change)
    }

    /// The target's revision, if the target is a move and this replica, as leader, has finished the move.
    pub fn finished_move(&self) -> Option<u64> {
        let target = self.moving.target.as_ref().filter(|target| !target.leaving.is_empty())?;
        let is_move_done =
            self.has_all_voters(target) && self.replica.membership().members().len() == target.members.len();
        (self.leading.is_some() && self.is_membership_committed() && is_move_done).then_some(target.revision)
    }

    /// Whether the target excludes this replica, which is then only waiting for permission to be deleted.
    pub fn is_unwanted(&self) -> bool {
        self.moving.target.as_ref().is_some_and(|target| target.holders().all(|id| id != self.replica.id()))
    }

    /// Whether the replica is deleted and its last output has been polled. The host should then drop the replica.
    pub fn is_gone(&self) -> bool {
        self.moving.is_deleted && self.output.log.is_empty()
    }

    /// The target's members, and the nodes that the shard is moving from.
    pub(super) fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.moving.target.iter().flat_map(Target::holders)
    }

    /// Whether the target has this replica at either end of a move, or not at all.
    pub(super) fn is_coming_or_going(&self) -> bool {
        let id = self.replica.id();
        self.moving.target.as_ref().is_some_and(|target| target.joining.contains(&id) || !target.members.contains(&id))
    }

    pub(super) fn target_revision(&self) -> u64 {
        self.moving.target.as_ref().map_or(0, |target| target.revision)
    }

    /// The number of voters in the target.
    pub(super) fn members_wanted(&self) -> usize {
        self.moving.target.as_ref().map_or(0, |target| target.members.len())
    }

    /// The rate limit for a snapshot transfer to `to` that is about to begin, in bytes a second.
    ///
    /// A voter has no limit, because the shard lacks a copy until that voter catches up. An under-replicated shard has
    /// no limit either. Each retry doubles the rate: a copy that is slower than the shard's writes would otherwise
    /// restart for ever.
    pub(super) fn next_copy_rate(&mut self, to: NodeId) -> Option<u64> {
        let rate = self
            .moving
            .target
            .as_ref()?
            .rate
            .filter(|_| !self.replica.membership().is_voter(to) && !self.is_under_replicated())?;
        self.moving.copies_begun += 1;
        rate.checked_mul(1u64.checked_shl(self.moving.copies_begun - 1)?)
    }

    /// The target's members, if they all vote and exclude this replica. A leader must then hand over to be removed.
    pub(super) fn transfer_candidates(&self) -> Option<&[NodeId]> {
        let target = self.moving.target.as_ref()?;
        (!target.members.contains(&self.replica.id()) && self.has_all_voters(target)).then_some(&target.members)
    }

    /// On a leader, takes the next step towards the target. On an unwanted replica, requests deletion.
    pub(super) fn advance_move(&mut self, now: Now) {
        // The protocol refuses any step that would be unsafe or would stop the shard.
        if self.leading.is_some() && self.steps(now).into_iter().any(|step| self.replica.change(now.time, step).is_ok())
        {
            self.moving.changed_by = None;
        }
        if self.is_unwanted() && !self.is_halted() {
            self.request_gc(now);
        }
    }

    fn request_gc(&mut self, now: Now) {
        if self.replica.last().index == Index(0) {
            // An empty replica needs no permission.
            self.delete();
        } else if now.time >= self.moving.next_request {
            self.moving.next_request = now.time + self.replica.config().lease;
            let members = self.moving.target.iter().flat_map(|target| &target.members);
            self.output.peer_messages.extend(members.map(|&member| (member, PeerMessage::GcRequest)));
        }
    }

    /// The changes that would bring the membership closer to the target. No voter is removed until all the new members
    /// vote.
    fn steps(&self, now: Now) -> Vec<Change> {
        let Some(target) = &self.moving.target else { return Vec::new() };
        let membership = self.replica.membership();
        if self.old_quorum_may_exist(now, target) {
            return target.holders().filter(|&id| membership.member(id).is_none()).map(Change::Add).collect();
        }
        let coming = target.members.iter().filter_map(|&id| match membership.member(id) {
            None => Some(Change::Add(id)),
            Some(member) => (!member.voter).then_some(Change::Promote(id)),
        });
        let is_spare =
            |member: &Member| if member.voter { self.has_all_voters(target) } else { !self.is_under_replicated() };
        let may_go = |member: &&Member| !target.members.contains(&member.id) && is_spare(member);
        // Three voters would commit on two copies instead of three. So a recovery of five that lacks two nodes promotes
        // one of the missing nodes anyway.
        let absent = target.members.iter().filter(|_| self.is_under_replicated()).map(|&id| Change::PromoteUnfit(id));
        coming
            .chain(absent)
            .chain(membership.members().iter().filter(may_go).map(|member| Change::Remove(member.id)))
            .collect()
    }

    /// Whether this is a new history, and the nodes that have not joined could be a quorum of the old history if their
    /// fences were lifted or lost. Both nodes of a move count. While this holds, nodes are added only as learners, so
    /// the shard cannot serve.
    fn old_quorum_may_exist(&self, now: Now, target: &Target) -> bool {
        let absent = target.holders().filter(|&id| !self.replica.is_fit(now.time, id));
        self.is_under_replicated() && 2 * absent.count() > target.members.len()
    }

    pub(super) fn on_gc_request(&mut self, now: Now, asker: NodeId) {
        if let Ok(receipt) = self.replica.serving(now.time)
            && self.is_membership_committed()
            && self.replica.membership().member(asker).is_none()
            && self.is_change_on_all_voters(receipt.epoch, receipt.index)
        {
            let gc_ack = GcAck { history: receipt.history, commit: receipt.index };
            self.output.peer_messages.push((asker, PeerMessage::GcAck(gc_ack)));
        }
    }

    /// Whether every voter, the leader included, has flushed the last membership change. Until then a restart could
    /// leave a voter that lists the removed replica, and needs its vote and its log.
    fn is_change_on_all_voters(&mut self, term: Term, commit: Index) -> bool {
        self.moving.changed_by.take_if(|(led, _)| *led != term);
        let (_, changed_by) = *self.moving.changed_by.get_or_insert((term, commit));
        let mut lags = self.replica.membership().voters().filter_map(|voter| self.replica.lag(voter.id));
        self.replica.last_flushed() >= changed_by && lags.all(|lag| lag <= commit.since(changed_by))
    }

    pub(super) fn on_gc_ack(&mut self, now: Now, GcAck { history, commit }: GcAck) {
        let committed_meta = self.replica.committed_meta();
        // The ack may be stale. To become a voter again, this replica would have had to learn of a later commit: its
        // admission.
        let is_current = committed_meta.last().index <= commit && self.leading.is_none();
        match committed_meta.history() {
            _ if !self.is_unwanted() => {}
            // The shard's members never held this history's data. Save the data, since a recovery may still need it.
            Some(own) if own != history && !self.is_fenced() && !self.is_recovering() => self.supersede(now),
            Some(own) if own != history => {}
            _ if is_current => self.delete(),
            _ => {}
        }
    }

    pub(super) fn delete(&mut self) {
        self.moving.is_deleted = true;
        self.output.log.push(LogEntry::Forget);
    }

    fn has_all_voters(&self, target: &Target) -> bool {
        target.members.iter().all(|&id| self.replica.membership().is_voter(id))
    }

    fn is_membership_committed(&self) -> bool {
        self.replica.membership() == self.replica.committed_meta().membership()
    }
}

//! Moving a shard from node to node.
//!
//! Its leader takes the membership towards a [`Target`] one committed step at a time: add a learner, promote it once it
//! has caught up, hand over if need be, and remove whoever is left over. Each step follows from the membership and the
//! target alone, so the next leader goes on from wherever this one got to, and a target that changes back undoes them.
//!
//! A target is only a wish, and may be out of date. So it is never enough to delete a replica. That takes the word of
//! the shard's leader that a membership without the replica has *committed*, and that every voter has flushed it.

use ed_raft::{Change, ChangeError, HistoryId, Index, Member, NodeId, Term, Time};
use serde::{Deserialize, Serialize};

use super::output::LogEntry;
use super::{Now, PeerMessage, Shard, Urgency};

/// Where a shard should be.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Target {
    /// Its voters.
    pub members: Vec<NodeId>,
    /// The nodes that it is moving from. They keep their replicas until the move is over, in case it turns back.
    pub leaving: Vec<NodeId>,
    /// Names this target in [`Shard::finished_move`].
    pub revision: u64,
    /// The bytes a second at which a new member is sent its snapshot, if there is a limit.
    pub rate: Option<u64>,
}

impl Target {
    fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.members.iter().chain(&self.leaving).copied()
    }
}

/// A leader's word that the addressee is not in the membership that stood committed at `commit`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GcAck {
    history: HistoryId,
    commit: Index,
}

#[derive(Default)]
pub(super) struct Moving {
    target: Option<Target>,
    /// How many snapshots it has begun to send to new members, since it was given this target.
    copies_begun: u32,
    /// When a replica that is not wanted may next ask to go.
    next_request: Time,
    /// A term that this replica led, and an index by which the last change of members had committed.
    changed_by: Option<(Term, Index)>,
    /// Once set, the replica stores and sends nothing more.
    pub(super) is_deleted: bool,
}

impl Shard {
    /// Says where the shard should be. Until this is first called, its members are left as they are.
    pub fn set_target(&mut self, target: Target) {
        if self.moving.target.as_ref() != Some(&target) {
            (self.moving.target, self.moving.copies_begun) = (Some(target), 0);
            self.schedule(Urgency::Immediate);
        }
    }

    /// Begins one change of members, for a host that gives no target and chooses each step itself.
    pub fn change(&mut self, now: Now, change: Change) -> Result<(), ChangeError> {
        self.schedule(Urgency::Immediate);
        self.replica.change(now.time, change)
    }

    /// The revision of the target, if that is a move and this replica, as leader, has finished it.
    pub fn finished_move(&self) -> Option<u64> {
        let target = self.moving.target.as_ref().filter(|target| !target.leaving.is_empty())?;
        let is_move_done =
            self.has_all_voters(target) && self.replica.membership().members().len() == target.members.len();
        (self.leading.is_some() && self.is_membership_committed() && is_move_done).then_some(target.revision)
    }

    /// Whether this replica only waits for leave to go.
    pub fn is_unwanted(&self) -> bool {
        self.moving.target.as_ref().is_some_and(|target| target.holders().all(|id| id != self.replica.id()))
    }

    /// Whether it has been dismissed, and the order to forget its records has been collected. The host should drop it.
    pub fn is_gone(&self) -> bool {
        self.moving.is_deleted && self.output.log.is_empty()
    }

    /// The nodes that should hold the shard, or that it is moving from.
    pub(super) fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.moving.target.iter().flat_map(Target::holders)
    }

    /// How many voters the target has.
    pub(super) fn members_wanted(&self) -> usize {
        self.moving.target.as_ref().map_or(0, |target| target.members.len())
    }

    /// The bytes a second at which to send `to` the snapshot that is about to begin. A voter has no limit, since the shard
    /// is a copy short until it has caught up, and nor has any member of a shard that a recovery is waiting for.
    /// Each new attempt goes twice as fast: a copy that the shard's writes
    /// outrun would otherwise begin again for ever.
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

    /// The target's members, if all of them vote and this replica is not one: it must hand over to be removed.
    pub(super) fn transfer_candidates(&self) -> Option<&[NodeId]> {
        let target = self.moving.target.as_ref()?;
        (!target.members.contains(&self.replica.id()) && self.has_all_voters(target)).then_some(&target.members)
    }

    /// As a leader, takes the next step towards the target. As a replica that is not wanted, asks to go.
    pub(super) fn advance_move(&mut self, now: Now) {
        // The protocol refuses a step for as long as it would be unsafe, or would stop the shard.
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
            // It has nothing to lose.
            self.delete();
        } else if now.time >= self.moving.next_request {
            self.moving.next_request = now.time + self.replica.config().lease;
            let members = self.moving.target.iter().flat_map(|target| &target.members);
            self.output.peer_messages.extend(members.map(|&member| (member, PeerMessage::GcRequest)));
        }
    }

    /// The changes that would bring the membership nearer to the target. No voter goes before all the new ones vote.
    fn steps(&self, now: Now) -> Vec<Change> {
        let Some(target) = &self.moving.target else { return Vec::new() };
        let membership = self.replica.membership();
        if self.has_room_for_a_rival(now, target) {
            return target.holders().filter(|&id| membership.member(id).is_none()).map(Change::Add).collect();
        }
        let coming = target.members.iter().filter_map(|&id| match membership.member(id) {
            None => Some(Change::Add(id)),
            Some(member) => (!member.voter).then_some(Change::Promote(id)),
        });
        let is_spare =
            |member: &Member| if member.voter { self.has_all_voters(target) } else { !self.is_under_replicated() };
        let may_go = |member: &&Member| !target.members.contains(&member.id) && is_spare(member);
        // Three of five would commit on two copies, so a recovery that lacks two nodes counts one of them all the same.
        let absent = target.members.iter().filter(|_| self.is_under_replicated()).map(|&id| Change::PromoteUnfit(id));
        coming
            .chain(absent)
            .chain(membership.members().iter().filter(may_go).map(|member| Change::Remove(member.id)))
            .collect()
    }

    /// Whether this history is new, and the nodes that have not joined it could be a quorum of the old one, should their
    /// fences be lifted or lost. Either end of a move may vote in that.
    /// So all are added as learners, and none is promoted, which keeps the shard from serving.
    fn has_room_for_a_rival(&self, now: Now, target: &Target) -> bool {
        let absent = target.holders().filter(|&id| !self.replica.is_fit(now.time, id));
        self.is_under_replicated() && 2 * absent.count() > target.members.len()
    }

    pub(super) fn on_gc_request(&mut self, now: Now, asker: NodeId) {
        if let Ok(receipt) = self.replica.serving(now.time)
            && self.is_membership_committed()
            && self.replica.membership().member(asker).is_none()
            && self.have_all_voters_heard(receipt.epoch, receipt.index)
        {
            let gc_ack = GcAck { history: receipt.history, commit: receipt.index };
            self.output.peer_messages.push((asker, PeerMessage::GcAck(gc_ack)));
        }
    }

    /// A deleted replica may be started again, empty. A voter whose membership still had it would count that as a vote
    /// with no veto, and then a single old disk could make an election unanimous that should have failed.
    fn have_all_voters_heard(&mut self, term: Term, commit: Index) -> bool {
        self.moving.changed_by.take_if(|(led, _)| *led != term);
        let (_, changed_by) = *self.moving.changed_by.get_or_insert((term, commit));
        let mut lags = self.replica.membership().voters().filter_map(|voter| self.replica.lag(voter.id));
        lags.all(|lag| lag <= commit.since(changed_by))
    }

    pub(super) fn on_gc_ack(&mut self, now: Now, GcAck { history, commit }: GcAck) {
        let committed_meta = self.replica.committed_meta();
        // A peer message can be late. To vote again this replica would have had to learn of a later commit: its admission.
        let is_current = committed_meta.last().index <= commit && self.leading.is_none();
        match committed_meta.history() {
            _ if !self.is_unwanted() => {}
            // The shard's members never held this data, so it must be set aside. A recovery may still need it.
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

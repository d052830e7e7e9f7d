//! Membership changes: admitting incarnations, and adding and removing members.
//!
//! This is Raft's single-server change. Each change commits before the next begins, so the majorities of any two
//! memberships in use at the same time overlap. A voter can also be swapped for another by way of a
//! [shared vote](Vote::Shared), so that the other voters are a majority throughout.
//!
//! A voter leaves by two entries. A membership takes effect when it is appended, so one entry would let a deposed leader
//! shrink "every voter" to the members that have forgotten its successor.

use super::Leader;
use super::progress::Progress;
use super::write_off;
use crate::raft_core::RaftCore;
use crate::{
    Admission, DiskState, Floor, Member, Membership, NodeId, Payload, Phase, Position, Refusal, Standing, Time, Vote,
};

/// A membership change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Change {
    /// Adds a learner.
    Add(NodeId),
    /// Gives a vote to a learner or a [leaving](Vote::Leaving) voter, or gives two voters that share a vote one each.
    Promote(NodeId),
    /// Lets a learner, the first, share the vote of a voter. The next change of voters must be of one of the two. If it
    /// takes that one's vote away, the other has the whole vote.
    Share(NodeId, NodeId),
    /// Makes a voter a learner. The voter is [leaving](Vote::Leaving) until that has committed, and whichever other member
    /// leads then appends the second entry.
    Demote(NodeId),
    /// Removes a learner.
    Remove(NodeId),
}

impl Change {
    /// The next membership, if this change applies. Each of its majorities meets each majority of `membership`.
    fn applied_to(self, membership: &Membership) -> Option<Membership> {
        let (Self::Add(id) | Self::Promote(id) | Self::Share(id, _) | Self::Demote(id) | Self::Remove(id)) = self;
        let Some(&member) = membership.member(id) else {
            return (self == Self::Add(id)).then(|| membership.with(Member::new(id, Vote::None)));
        };
        let with = |vote| membership.with(Member { vote, ..member });
        let demoted = if mutant::on("demote-in-one-entry") { Vote::None } else { Vote::Leaving };
        Some(match (self, member.vote) {
            (Self::Remove(_), Vote::None) => membership.without(id),
            (Self::Demote(_), Vote::Shared) => with(demoted).unshared(),
            (Self::Promote(_), Vote::Shared) => membership.unshared(),
            _ if membership.sharers().chain(membership.leaver()).any(|other| other.id != id) => return None,
            (Self::Share(_, voter), Vote::None | Vote::Leaving) => {
                let &voter = membership.member(voter).filter(|it| it.has_vote())?;
                with(Vote::Shared).with(Member { vote: Vote::Shared, ..voter })
            }
            (Self::Promote(_), Vote::None | Vote::Leaving) => with(Vote::Whole),
            (Self::Demote(_), Vote::Whole) => with(demoted),
            _ => return None,
        })
    }
}

/// Why a membership change or a handover did not begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum ChangeError {
    /// The replica is not a serving leader.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The last membership change has not committed, or a handover has begun.
    #[error("an earlier change has not committed yet")]
    Busy,
    /// The named member is already present, is absent, or is the leader, or two others share a vote, or another is leaving.
    #[error("the change does not apply to that member")]
    Inapplicable,
    /// The group would have to wait for a member that is behind, silent or unverified.
    #[error("too few members are verified and caught up")]
    NotReady,
}

impl Leader {
    /// Appends an admission for the incarnation in `disk_state`, unless there is one. The member's earlier incarnation then stops
    /// counting. While half of the disks are lost, nothing can commit, and an admission would only keep the right disk out.
    pub(super) fn admit(&mut self, core: &mut RaftCore, id: NodeId, disk_state: DiskState) {
        let incarnation = disk_state.incarnation;
        // An admission would hide that a disk was replaced, so the disk must first record that as a loss.
        let Some(&member) = core.log.membership().member(id).filter(|it| !it.is_replaced_disk(disk_state)) else {
            return;
        };
        if member.admitted_at(incarnation).is_none() && self.handover.is_none() && !self.has_lost_half(core) {
            let admission = Some(Admission { incarnation, index: core.log.last().index + 1 });
            self.adopt(core, core.log.membership().with(Member { admission, ..member }));
        }
    }

    pub(crate) fn change(&mut self, core: &mut RaftCore, now: Time, change: Change) -> Result<(), ChangeError> {
        self.serving(core, now)?;
        let membership = core.log.membership();
        if membership != core.log.committed_meta().membership() {
            return Err(ChangeError::Busy);
        }
        let next = change.applied_to(membership).filter(|_| change != Change::Demote(core.id));
        let next = next.ok_or(ChangeError::Inapplicable)?;
        let is_gone = |it: &Progress| it.is_gone_for(core.config.grace_period(), now, self.elected_at, &core.config);
        let is_vote_unused =
            matches!(change, Change::Share(_, voter) if self.followers.get(&voter).is_some_and(is_gone));
        let is_ready =
            |it: &Member| self.is_fit(core, now, it) || (is_vote_unused && self.may_take_unused_vote(core, now, it));
        if let Change::Promote(id) | Change::Share(id, _) = change
            && membership.member(id).is_some_and(|member| !member.has_vote() && !is_ready(member))
        {
            return Err(ChangeError::NotReady);
        }
        if !self.has_fit_majority(core, now, &next) {
            return Err(ChangeError::NotReady);
        }
        self.wake(core, now);
        self.adopt(core, next);
        self.changed_at = core.log.last().index;
        Ok(())
    }

    /// Appends a demotion's second entry once the first has committed. Call this after a commit in the leader's term. A
    /// leader that is itself leaving must hand over, or promote itself again.
    pub(super) fn finish_demotion(&mut self, core: &mut RaftCore) {
        let membership = core.log.membership();
        if let Some(&leaver) = membership.leaver().filter(|it| it.id != core.id && self.handover.is_none())
            && membership == core.log.committed_meta().membership()
        {
            self.adopt(core, membership.with(Member { vote: Vote::None, standing: Standing::Good, ..leaver }));
            self.changed_at = core.log.last().index;
        }
    }

    pub(crate) fn last_change(&self, core: &RaftCore) -> Option<Floor> {
        let floor =
            Floor { history: core.log.history()?, entry: Position { term: core.term(), index: self.changed_at } };
        (core.log.commit() >= self.changed_at).then_some(floor)
    }

    /// Whether `member` could be part of a quorum now: verified, responsive, storing, able to vote, and nearly caught up.
    pub(crate) fn is_fit(&self, core: &RaftCore, now: Time, member: &Member) -> bool {
        member.standing == Standing::Good && self.is_current(core, now, member)
    }

    /// Like [`Self::is_fit`], whatever the member's standing.
    pub(super) fn is_current(&self, core: &RaftCore, now: Time, member: &Member) -> bool {
        let Some(progress) = self.followers.get(&member.id) else {
            return member.is_verified_by(core.disk_state()) && !core.retiring;
        };
        progress.is_caught_up(core, now) && self.is_sound(core, now, member, progress)
    }

    /// Whether `member` is current, or only lags. A voter that lags is better than none, since it catches up as soon as commits
    /// wait for it. So a load that the member cannot keep up with does not leave the group a voter short.
    fn may_take_unused_vote(&self, core: &RaftCore, now: Time, member: &Member) -> bool {
        let only_lags = |it: &Progress| it.is_trailing(core, now) && self.is_sound(core, now, member, it);
        self.is_current(core, now, member) || self.followers.get(&member.id).is_some_and(only_lags)
    }

    /// Whether a follower is verified, responsive, storing and able to vote.
    fn is_sound(&self, core: &RaftCore, now: Time, member: &Member, progress: &Progress) -> bool {
        progress.disk_state.is_some_and(|disk_state| member.is_verified_by(disk_state))
            && !progress.storing.has_stopped(&core.config)
            && self.is_responsive(core, now, progress)
            && matches!(progress.phase, Phase::Running | Phase::Probation)
    }

    /// Whether a follower is alive, and either has the whole log or responds to appends within half a lease of a quorum.
    /// Behind full links every response to an append is late, and a handover or a move must not have to wait until the
    /// overload ends. Its sign of life may be as late as the quorum's, too, since a long route delays every answer.
    fn is_responsive(&self, core: &RaftCore, now: Time, progress: &Progress) -> bool {
        let half_lease = core.config.lease / 2;
        let quorum = self.quorum_value(core, now, |it| Some(it.answered_append.sent)).unwrap_or(now);
        let sent = progress.answered_append.sent;
        let keeps_up = now - sent < core.config.grace_period() / 2 && quorum - sent < half_lease;
        progress.is_connected(core, now)
            && progress.heard().is_some_and(|round| now - round.sent < half_lease + (now - quorum).min(half_lease))
            && (keeps_up || progress.flushed == core.log.last().index)
    }

    /// Whether follower `id` has answered within a lease, and has not stopped storing.
    pub(crate) fn is_working(&self, core: &RaftCore, now: Time, id: NodeId) -> bool {
        let config = &core.config;
        self.followers.get(&id).is_some_and(|it| !it.is_gone_for(config.lease, now, self.elected_at, config))
    }

    pub(super) fn has_fit_majority(&self, core: &RaftCore, now: Time, membership: &Membership) -> bool {
        membership.is_majority(|member| self.is_fit(core, now, member))
    }

    pub(super) fn adopt(&mut self, core: &mut RaftCore, membership: Membership) {
        core.append(Payload::Membership(Box::new(membership)));
        self.track_members(core);
        self.review_lease(core);
    }

    /// Moves one voter's standing by one step, or else changes the trust in disks, if that is due.
    pub(crate) fn review_standings(&mut self, core: &mut RaftCore, now: Time) {
        core.arrears.retain(|id| self.followers.contains_key(id));
        for (&id, progress) in &self.followers {
            core.arrears.review(id, progress, core.hard.term, &core.config);
        }
        let is_absent = |id, progress: &Progress| {
            core.arrears.is_due_for_write_off(id, progress.storing, &core.config) || now >= self.write_off_at(core, id)
        };
        // A disk that is not verified when the trust begins may be an old copy already.
        let is_trusted = |it: &Member| core.config.trusts_disks && (it.is_trusted || self.is_current(core, now, it));
        // Without the trust, a majority that has only just rebooted could commit nothing.
        let trusting = || core.log.membership().trusting(is_trusted).filter(|it| self.has_fit_majority(core, now, it));
        self.adopt_in_turn(core, now, self.next_standings(core, now, is_absent).or_else(trusting));
    }

    /// See [`Replica::prepare_reboot`](crate::Replica::prepare_reboot).
    pub(crate) fn prepare_reboot(&mut self, core: &mut RaftCore, now: Time, id: NodeId) -> bool {
        self.wake(core, now);
        let (membership, elected_at) = (core.log.membership(), self.elected_at);
        let is_gone_for = |span, it: &Progress| it.is_gone_for(span, now, elected_at, &core.config);
        // A new leader counts a silence from its election, so a short one shows nothing.
        let has_answered = |it: &Progress| it.heard().is_some() && !is_gone_for(core.config.lease, it);
        let is_present = |it: &Member| self.followers.get(&it.id).is_none_or(has_answered);
        // Other members may be about to reboot too, so their disks are relied on only if nobody can be written off.
        let will_count = |it: &Member| it.is_trusted || (it.id != id && core.config.write_off_after.is_none());
        let has_quorum = membership.is_majority(|it| will_count(it) && self.is_fit(core, now, it))
            || membership.voters().all(|it| it.standing == Standing::WrittenOff || is_present(it));
        if has_quorum {
            return membership == core.log.committed_meta().membership() && self.serving(core, now).is_ok();
        }
        // A leader that has slept needs a new round to tell which voters are fit.
        self.quiet_after = None;
        let is_absent = |_, it: &Progress| is_gone_for(core.config.grace_period() / 2, it);
        let next = core.config.write_off_after.and_then(|_| self.next_standings(core, now, is_absent));
        self.adopt_in_turn(core, now, next);
        false
    }

    /// The membership with one voter's standing moved by one step, if one is due and the group would keep a fit majority.
    fn next_standings(
        &self,
        core: &RaftCore,
        now: Time,
        is_absent: impl Fn(NodeId, &Progress) -> bool,
    ) -> Option<Membership> {
        let membership = core.log.membership();
        let stepped = |it: &Member| {
            let is_absent = self.followers.get(&it.id).is_some_and(|progress| is_absent(it.id, progress));
            let standing =
                write_off::next_standing(it.standing, is_absent, || self.may_take_unused_vote(core, now, it))?;
            Some(membership.with(Member { standing, ..*it }))
        };
        membership.voters().filter_map(stepped).find(|next| self.has_fit_majority(core, now, next))
    }

    /// Appends `next`, if the last change has committed.
    fn adopt_in_turn(&mut self, core: &mut RaftCore, now: Time, next: Option<Membership>) {
        let membership = core.log.membership();
        if let Some(next) = next
            && self.serving(core, now).is_ok()
            && (membership == core.log.committed_meta().membership() || mutant::on("write-off-without-a-commit"))
        {
            self.adopt(core, next);
        }
    }

    /// When voter `id` will have been silent for too long.
    pub(super) fn write_off_at(&self, core: &RaftCore, id: NodeId) -> Time {
        let Some(progress) = self.followers.get(&id) else { return Time::NEVER };
        let due_at = |since| write_off::due_at(&core.config, since);
        // Whatever the host has heard, the voter gets ten leases to answer a new leader.
        let by_host = || due_at(progress.absent_since).max(self.elected_at + core.config.grace_period());
        progress.heard().map_or_else(|| due_at(self.elected_at).min(by_host()), |it| due_at(it.sent))
    }

    pub(crate) fn note_absence(&mut self, id: NodeId, since: Time) {
        self.followers.entry(id).and_modify(|progress| progress.absent_since = since);
    }

    /// Logs the membership again if the group has long been idle, so that every disk must show that it still stores.
    pub(crate) fn review_idleness(&mut self, core: &mut RaftCore, now: Time) {
        if self.written.0 == core.log.last().index
            && now >= self.trial_write_at(core)
            && core.log.is_all_committed()
            && self.serving(core, now).is_ok()
        {
            self.wake(core, now);
            self.adopt(core, core.log.membership().clone());
        }
        if self.written.0 != core.log.last().index {
            self.written = (core.log.last().index, now);
        }
    }

    /// With under three voters, none could be written off.
    pub(super) fn trial_write_at(&self, core: &RaftCore) -> Time {
        if self.followers.len() < 2 { Time::NEVER } else { write_off::trial_write_at(&core.config, self.written.1) }
    }

    /// Adds and removes `Progress` records to match the latest membership.
    pub(super) fn track_members(&mut self, core: &RaftCore) {
        let membership = core.log.membership();
        self.followers.retain(|&id, _| membership.member(id).is_some());
        for member in membership.members().iter().filter(|member| member.id != core.id) {
            self.followers.entry(member.id).or_insert_with(|| Progress::new(core.log.last().index, self.round));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const NODES: u32 = 7;

    /// Each majority of `membership`, with one bit for each node.
    fn majorities(membership: &Membership) -> Vec<u32> {
        (0..1 << NODES).filter(|set| membership.is_majority(|voter| set >> voter.id.0 & 1 == 1)).collect()
    }

    /// Visits every membership of seven nodes that changes can reach. Nodes are alike, so one of each shape is enough.
    #[test]
    fn the_majorities_before_and_after_any_change_meet() {
        let ids = || (0..NODES).map(NodeId);
        let singles = [Change::Add, Change::Promote, Change::Demote, Change::Remove];
        let changes = Vec::from_iter(ids().flat_map(|id| {
            singles.map(|change| change(id)).into_iter().chain(ids().map(move |voter| Change::Share(id, voter)))
        }));
        let (mut waiting, mut shapes) = (vec![Membership::of_voters([NodeId(0)])], BTreeSet::new());
        while let Some(before) = waiting.pop() {
            let (members, voters) = (before.members().len(), before.voters().count());
            if !shapes.insert((members, voters, before.sharers().count(), before.leaver().is_some())) {
                continue;
            }
            let earlier = majorities(&before);
            let finished = before.leaver().map(|&it| before.with(Member { vote: Vote::None, ..it }));
            for after in changes.iter().filter_map(|change| change.applied_to(&before)).chain(finished) {
                let later = majorities(&after);
                assert!(earlier.iter().all(|one| later.iter().all(|other| one & other != 0)), "{before:?} {after:?}");
                waiting.extend((!later.is_empty()).then_some(after));
            }
        }
        assert!(shapes.contains(&(7, 6, 2, false)), "no swap in a group of five was reached");
    }
}

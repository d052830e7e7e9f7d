//! Handover: leadership transfer that loses no acknowledged write.
//!
//! The leader stops serving and *releases* its term. It keeps replicating, and sends the release behind the last entry
//! on the same connection. With both in hand, the successor campaigns at once, skipping the pre-vote and the lease
//! wait, and records that the epoch ended whole. The leader sends its vote behind the release without being asked. With
//! three voters that vote elects the successor, so the pause is one and a half round trips.
//!
//! With more than three voters, the other voters could elect a shorter log. So the leader first *drains*: it refuses
//! writes until its tail has committed. Draining adds a round trip and can be cancelled. A long tail is drained in a
//! group of any size, because reads and syncs continue during a drain.
//!
//! When the whole group is shutting down there is no successor, and the release must reach a majority while a majority
//! is still running. So a retiring follower waits for a [`Body::ShutdownAck`], which says that a majority will remain,
//! or else for the release. Votes later carry the release to the next leader.

use std::time::Duration;

use super::Leader;
use super::storing::DiskCheck;
use crate::probation::Cause;
use crate::raft_core::RaftCore;
use crate::{AppendEntries, Body, ChangeError, DiskState, Member, Message, NodeId, Phase, Release, Time};

/// A voter that is in no majority, as one that is being rebuilt, has this many leases to join one after a follower has begun to
/// retire. That follower's host must wait longer for the leader's word, or it leaves a leader that can commit nothing.
const LEASES_TO_JOIN_A_MAJORITY: u32 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Handover {
    successor: NodeId,
    /// When the handover began, or last had entries to wait for.
    pub(super) waiting_since: Time,
    /// See [`Succession::hand_over_slowly`](crate::Succession::hand_over_slowly).
    disk_wait: Duration,
}

impl Handover {
    /// When the leader gives up on the successor.
    pub(super) fn deadline(self, core: &RaftCore) -> Time {
        self.waiting_since + core.config.step_down_timeout() + self.disk_wait
    }
}

impl Leader {
    /// The voters that could take over now, sorted by lag and then by round-trip time.
    pub(crate) fn successors(&self, core: &RaftCore, now: Time) -> Vec<NodeId> {
        let membership = core.log.membership();
        if self.serving(core, now).is_err() || !self.has_fit_majority(core, now, membership) {
            return Vec::new();
        }
        let fit = membership.voters().filter(|it| it.id != core.id && it.has_vote() && self.is_fit(core, now, it));
        let mut successors: Vec<NodeId> = fit.map(|member| member.id).collect();
        // Writes pause until the successor has the whole log.
        successors.retain(|id| self.followers[id].phase == Phase::Running && self.followers[id].is_close(core));
        successors.sort_by_key(|&id| (self.lag(core, id), self.followers[&id].round_trip));
        successors
    }

    pub(crate) fn hand_over(
        &mut self,
        core: &mut RaftCore,
        now: Time,
        successor: NodeId,
        disk_wait: Duration,
    ) -> Result<(), ChangeError> {
        self.serving(core, now)?;
        if self.draining.is_some() {
            return Err(ChangeError::Busy);
        }
        if successor == core.id || !core.log.membership().is_voter(successor) {
            return Err(ChangeError::Inapplicable);
        }
        let successors = self.successors(core, now);
        if !successors.contains(&successor) {
            return Err(ChangeError::NotReady);
        }
        // A retiring leader's host asks again and again.
        let earlier = self.intended.filter(|_| core.retiring).map(|it| it.waiting_since);
        self.intended = Some(Handover { successor, waiting_since: earlier.unwrap_or(now), disk_wait });
        self.review_handover(core, now);
        if self.intended.is_some() && earlier.is_none() {
            for id in if core.retiring { successors } else { vec![successor] } {
                core.send(id, Body::LinkTest { sent: now, entries: Default::default() });
            }
        }
        Ok(())
    }

    pub(crate) fn forget_link_check(&mut self, id: NodeId) {
        // A handover that is under way has asked already, and will not ask again.
        if self.intended.is_none() {
            self.followers.entry(id).and_modify(|it| it.checked_at = None);
        }
    }

    pub(crate) fn cancel_handover(&mut self) -> bool {
        self.intended.take().or(self.draining.take()).is_some()
    }

    /// Notes that the links of follower `id` have passed the check that was `asked` for then.
    pub(crate) fn on_links_checked(&mut self, core: &mut RaftCore, now: Time, id: NodeId, asked: Time) {
        self.followers.entry(id).and_modify(|it| it.checked_at = it.checked_at.max(Some(asked.min(now))));
        self.review_handover(core, now);
    }

    /// Begins to drain once the successor's links have passed. A retiring leader cannot stay. So after half a lease it takes
    /// any successor that has passed, and after a lease one that has not.
    fn review_intention(&mut self, core: &RaftCore, now: Time) {
        let Some(Handover { successor, waiting_since, disk_wait }) = self.intended else { return };
        let (fit, waited, lease) = (self.successors(core, now), now - waiting_since, core.config.lease);
        let is_checked =
            |id: &NodeId| self.followers[id].checked_at.is_some_and(|at| now - at < core.config.grace_period());
        let wanted = fit.contains(&successor).then_some(successor);
        let chosen = (wanted.filter(is_checked))
            .or(fit.into_iter().find(is_checked).filter(|_| core.retiring && waited >= lease / 2))
            .or(wanted.filter(|_| core.retiring && waited >= lease));
        if waited >= core.config.queue_timeout() {
            self.intended = None;
        } else if let Some(successor) = chosen {
            (self.intended, self.draining) = (None, Some(Handover { successor, waiting_since: now, disk_wait }));
        }
    }

    /// Advances a handover from draining to the release, or cancels the handover if the successor does not catch up.
    ///
    /// The successor's timeout starts only when the tail has committed. Giving up earlier would expose the tail to an
    /// election.
    pub(super) fn review_handover(&mut self, core: &mut RaftCore, now: Time) {
        self.review_intention(core, now);
        if let Some(handover) = self.draining.as_mut().or(self.handover.as_mut())
            && !core.log.is_all_committed()
            && !mutant::on("hand-over-in-a-fixed-time")
        {
            handover.waiting_since = now;
        }
        let Some(draining) = self.draining else { return };
        let successor = self.followers.get(&draining.successor);
        // A successor may still be applying the tail that has just drained.
        let is_up = successor.is_some_and(|it| matches!(it.phase, Phase::Running | Phase::Probation));
        let disk_state = successor.filter(|it| it.phase == Phase::Running).and_then(|it| it.disk_state);
        if let Some(disk_state) = disk_state.filter(|_| self.may_release(core, draining.successor)) {
            self.handover = self.draining.take();
            self.round_wanted = true;
            core.learn(Some(Release(core.log.last())));
            core.vote_early(draining.successor, disk_state.incarnation);
        } else if !is_up || now >= draining.deadline(core) {
            self.draining = None;
        }
    }

    /// Whether every election that can follow the release will keep the whole log.
    ///
    /// The successor campaigns only when it holds the whole log. If the leader and the successor are a majority, any
    /// winner needs a vote from one of them, so no drain is needed. That saves a round trip. But the successor must still
    /// be close: the other follower may have committed a long tail since the handover began.
    fn may_release(&self, core: &RaftCore, successor: NodeId) -> bool {
        let membership = core.log.membership();
        let are_a_majority =
            membership.voters().count() <= 3 && membership.is_majority(|it| it.id == core.id || it.id == successor);
        let is_tail_short = core.log.bytes(core.log.commit(), core.log.last().index) <= core.config.batch_bytes;
        let is_close = self.followers.get(&successor).is_some_and(|progress| progress.is_close(core));
        (are_a_majority && is_tail_short && is_close)
            || mutant::on("release-without-draining")
            || mutant::on("hand-over-in-a-fixed-time")
            || (core.log.is_all_committed() && self.lag(core, successor) == Some(0))
    }

    /// Whether a voter is retiring, and no majority will remain. The leader then ends its term, so a running voter must
    /// not pass for a dead one while its responses are only in a queue.
    pub(crate) fn is_quorum_leaving(&self, core: &RaftCore, now: Time) -> bool {
        let mut checks = self.followers.values().filter_map(|it| it.disk_check);
        let is_own_disk_hung = checks.any(|check| check.has_leader_failed(core, now));
        // A follower that has stopped still has the phase that it last reported.
        let present = self.followers.values().filter(|it| it.silence(now, self.elected_at) < core.config.lease);
        let mut retirements = present.filter_map(|it| it.retiring_since);
        let has_waited = retirements.any(|since| now - since >= core.config.lease * LEASES_TO_JOIN_A_MAJORITY);
        let may_count = |voter: &Member, disk_state: Option<DiskState>| {
            !has_waited || disk_state.is_some_and(|it| voter.counts_with(it))
        };
        // `None` for a voter that is gone, or that would remain only to help no commit.
        let is_retiring = |voter: &Member| {
            let Some(progress) = self.followers.get(&voter.id) else {
                let is_of_use = !is_own_disk_hung && may_count(voter, Some(core.disk_state()));
                return (core.retiring || is_of_use).then_some(core.retiring);
            };
            let is_retiring = progress.phase == Phase::Retiring;
            let may_be_queued = !is_retiring && progress.answered.is_some();
            let limit = if may_be_queued { core.config.queue_timeout() } else { core.config.lease };
            let is_of_use =
                is_retiring || (!progress.storing.has_stopped(&core.config) && may_count(voter, progress.disk_state));
            (is_of_use && progress.silence(now, self.elected_at) < limit).then_some(is_retiring)
        };
        let membership = core.log.membership();
        membership.voters().any(|voter| is_retiring(voter) == Some(true))
            && !membership.is_majority(|voter| is_retiring(voter) == Some(false))
    }

    /// Gives the retiring follower `id` its [`DiskCheck`]. An idle group logs its membership again for that, since a hung disk
    /// shows only at a write.
    pub(super) fn begin_disk_check(&mut self, core: &mut RaftCore, now: Time, id: NodeId) {
        if self.draining.is_some()
            || self.serving(core, now).is_err()
            || !self.has_fit_majority(core, now, core.log.membership())
        {
            return;
        }
        if core.log.is_all_committed() {
            self.adopt(core, core.log.membership().clone());
        }
        if let Some(progress) = self.followers.get_mut(&id) {
            progress.disk_check = Some(DiskCheck { index: core.log.last().index, since: now });
        }
    }

    /// Whether a majority is fit, and has passed `check`.
    fn has_passed(&self, core: &RaftCore, now: Time, check: DiskCheck) -> bool {
        let flushed = |voter: &Member| self.followers.get(&voter.id).map_or(core.disk.flushed(), |it| it.flushed);
        core.log.membership().is_majority(|voter| self.is_fit(core, now, voter) && flushed(voter) >= check.index)
    }

    /// For each retiring follower: a `ShutdownAck` if the group can spare it, or `Draining` if it must stay.
    pub(super) fn shutdown_acks(&self, core: &RaftCore, now: Time) -> impl Iterator<Item = Message> {
        let retiring = self.followers.iter().filter(|(_, progress)| progress.phase == Phase::Retiring);
        retiring.filter_map(move |(&id, progress)| {
            if self.draining.or(self.handover).is_some() || self.is_quorum_leaving(core, now) {
                return Some(core.message(id, Body::Draining { progress: self.progress(core) }));
            }
            let can_spare =
                progress.is_alive(core, now) && progress.disk_check.is_some_and(|it| self.has_passed(core, now, it));
            can_spare.then(|| core.message(id, Body::ShutdownAck))
        })
    }

    /// A counter that changes as entries reach followers and disks. It stops changing once the tail is fully
    /// replicated.
    pub(crate) fn progress(&self, core: &RaftCore) -> u64 {
        let step = core.config.min_progress_bytes();
        let followers =
            self.followers.values().flat_map(|it| [it.flushed.0, it.storing.chunks(), it.bytes_received / step]);
        followers.fold(core.disk.flushed().0, u64::wrapping_add)
    }

    pub(crate) fn is_handing_over(&self) -> bool {
        self.handover.is_some()
    }

    /// The release for the successor, once every entry has been sent there. Every round repeats it.
    ///
    /// Other groups' entries can delay the release for longer than a handover may take. So once the successor holds the
    /// whole log, the repeats go ahead of entries.
    pub(super) fn release_message(&self, core: &RaftCore, now: Time) -> Option<Message> {
        let (Handover { successor, waiting_since, .. }, last) = (self.handover?, core.log.last());
        let progress = self.followers.get(&successor)?;
        let may_overtake = progress.held >= last.index && now - waiting_since >= core.config.heartbeat;
        let body = Body::Release { release: Release(last), successor: Some(successor), may_overtake };
        (progress.sent >= last.index).then(|| core.message(successor, body))
    }

    pub(crate) fn death_notice(&self, core: &RaftCore) -> Vec<Message> {
        let release = match mutant::on("death-notice-names-the-last-entry") {
            true => Release(core.log.last()),
            false => Release::for_death_notice(core.term()),
        };
        let body = Body::Release { release, successor: None, may_overtake: false };
        self.followers.keys().map(|&id| core.message(id, body.clone())).collect()
    }

    /// Call this before stepping down unwillingly. Asks the voters for a [reprieve](crate::reprieve), if there is a tail to lose.
    /// A leader that was about to resign does not.
    pub(crate) fn claim_next_term(&self, core: &mut RaftCore, now: Time) {
        if self.cause_for_probation(core, now).is_some_and(|it| it != Cause::Resigned) {
            let body =
                Body::Release { release: Release(core.log.last()), successor: Some(core.id), may_overtake: true };
            self.followers.keys().for_each(|&id| core.send(id, body.clone()));
        }
    }

    /// Sends the release to every follower, so that the reachable ones need not wait for their follower leases to end,
    /// and the epoch ends whole if the winner has every entry that was shown. A deposed leader names the replica that knew a later term
    /// as its `successor`, so that the followers start no rival campaign.
    pub(crate) fn step_down(&self, core: &mut RaftCore, successor: Option<NodeId>) {
        let (previous, commit, keep_after) = (core.log.last(), core.log.commit(), self.keep_after(core));
        for &id in self.followers.keys() {
            // The previous leader may be delaying its shutdown until it learns that this epoch began.
            if let Some(round_id) = self.confirmed.filter(|_| self.round_wanted) {
                let append = AppendEntries {
                    round_id,
                    previous,
                    entries: Default::default(),
                    commit,
                    keep_after,
                    may_overtake: false,
                };
                core.send(id, Body::AppendEntries(append));
            }
            core.send(id, Body::Release { release: core.own_release(), successor, may_overtake: false });
        }
    }
}

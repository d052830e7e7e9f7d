//! A leader whose followers are [attached](crate::attachment): it takes its lease from their hosts' grants, and *sleeps*
//! when it has nothing to tell them.
//!
//! A sleeping leader sends no heartbeat and has no timer. Its followers need not know, and it wakes without a word to
//! them. Sleeping affects only time: a lease needs grants either way, and a barrier needs the replicas' own responses.
//!
//! For the same reason, a busy leader can wait for a *turn* that comes later than its heartbeat.

use std::time::Duration;

use super::Leader;
use super::progress::Progress;
use crate::raft_core::RaftCore;
use crate::{Incarnation, Member, NodeId, Phase, RoundId, Standing, Time};

/// What the hosts' own heartbeats show of a follower.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Contact {
    /// Nothing. The follower needs heartbeats from its leader.
    #[default]
    Direct,
    /// This incarnation is attached, and its host's grants are arriving.
    Attached(Incarnation),
    /// The follower's host is silent. The leader's host will poll the leader when that changes.
    Silent,
}

impl Progress {
    pub(super) fn is_attached(&self) -> bool {
        self.disk_state.is_some_and(|it| self.contact == Contact::Attached(it.incarnation))
    }

    /// Whether a lease probe could bring anything that the host's grants do not.
    pub(super) fn needs_probes(&self, barrier_round: u64) -> bool {
        !self.is_attached() || self.phase != Phase::Running || self.answered.is_none_or(|it| it.round < barrier_round)
    }
}

impl Leader {
    pub(crate) fn set_contact(&mut self, id: NodeId, contact: Contact) {
        if let Some(progress) = self.followers.get_mut(&id).filter(|it| it.contact != contact) {
            progress.contact = contact;
            // A follower that has campaigned may attach again by a lease probe, but only an append makes it ready.
            self.quiet_after = None;
        }
    }

    pub(crate) fn on_grant(
        &mut self,
        core: &RaftCore,
        now: Time,
        (id, incarnation): (NodeId, Incarnation),
        sent: Time,
        lease: Duration,
    ) {
        let is_current = |it: &&mut Progress| it.disk_state.is_some_and(|it| it.incarnation == incarnation);
        let Some(progress) = self.followers.get_mut(&id).filter(is_current) else { return };
        progress.granted = progress.granted.max((sent, lease));
        if mutant::on("sync-from-a-grant") {
            progress.answered = Some(RoundId { round: self.round, sent, lease });
        }
        if progress.flushed >= core.log.commit() {
            progress.advanced_at = progress.advanced_at.max(now);
        }
        self.confirm(core, RoundId { round: self.round, sent: now, lease: core.config.lease });
        self.note_answer(core, now, id, sent);
        let heard_at = self.quorum_value(core, now, |it| Some(it.heard()?.sent));
        self.granted_at = self.granted_at.max(heard_at.unwrap_or_default());
        if self.has_lease(now) {
            self.health.note_lease(now);
        }
    }

    pub(crate) fn is_asleep(&self) -> bool {
        self.heartbeat_at == Time::NEVER
    }

    pub(crate) fn wake(&mut self, core: &RaftCore, now: Time) {
        if self.is_asleep() {
            self.heartbeat_at = now;
            self.confirm(core, RoundId { round: self.round, sent: now, lease: core.config.lease });
        }
    }

    /// Sleeps once every follower has answered a round that left after the group fell quiet. That round has told it the
    /// commit index, and whatever the host sends with a message.
    pub(crate) fn review_sleep(&mut self, core: &RaftCore, now: Time, may_sleep: bool) {
        self.quiet_after = (may_sleep && self.is_quiet(core, now)).then(|| self.quiet_after.unwrap_or(self.round));
        let is_told = |round, it: &Progress| it.answered_append.round > round || self.is_absent(core, it);
        if !self.quiet_after.is_some_and(|round| self.followers.values().all(|it| is_told(round, it))) {
            return self.wake(core, now);
        }
        self.heartbeat_at = Time::NEVER;
        // A lone member would only renew its lease by its own heartbeats.
        if self.followers.is_empty() {
            self.lease_end = Time::NEVER;
        }
    }

    /// Puts off the deadline for a heartbeat until `turn`, if the grants keep the lease and no follower waits for anything.
    pub(crate) fn wait_for_turn(&mut self, core: &RaftCore, now: Time, turn: Time) {
        let can_wait = |it: &Progress| {
            // A follower with a backlog is on probation, and more rounds would only add to its work.
            let is_up = it.is_attached() && matches!(it.phase, Phase::Running | Phase::Probation);
            // A follower that the host allows no entries gains nothing by a round.
            let has_all = is_up && (it.sent == core.log.last().index || it.limit == 0);
            (has_all || self.is_absent(core, it)) && it.transfer.is_none()
        };
        let is_covered = || self.followers.values().all(can_wait) && self.has_attached_quorum(core);
        if turn > self.heartbeat_at && self.is_steady(core, now) && is_covered() {
            self.next_turn = Some(turn);
            // Responses are overdue at the next heartbeat, so they must have a whole interval.
            self.heartbeat_at = (self.heartbeat_sent + self.heartbeat_interval(core)).clamp(self.heartbeat_at, turn);
        }
    }

    #[inline]
    pub(crate) fn next_turn(&self) -> Option<Time> {
        self.next_turn
    }

    /// The only deadline of a sleeping leader: when the next absent voter is to be set aside, or the disks are to be tried.
    pub(crate) fn sleeps_until(&self, core: &RaftCore) -> Time {
        let is_absent = |it: &&Member| self.followers.get(&it.id).is_some_and(|it| !it.is_attached());
        let voters = core.log.membership().voters().filter(|it| it.standing != Standing::WrittenOff).filter(is_absent);
        voters.map(|it| self.write_off_at(core, it.id)).fold(self.trial_write_at(core), Time::min)
    }

    fn is_quiet(&self, core: &RaftCore, now: Time) -> bool {
        let last = core.log.last().index;
        let needs_nothing = |member: &Member| match self.followers.get(&member.id) {
            None => member.counts_with(core.disk_state()) && core.disk.flushed() == last && !core.retiring,
            Some(it) if self.is_absent(core, it) => it.transfer.is_none(),
            Some(it) => {
                it.is_attached()
                    && it.flushed == last
                    && it.phase == Phase::Running
                    && member.standing == Standing::Good
                    && it.disk_state.is_some_and(|it| member.is_verified_by(it))
            }
        };
        let is_absent = |it: &Member| self.followers.get(&it.id).is_some_and(|it| self.is_absent(core, it));
        let is_trusted = |it: &Member| core.config.trusts_disks && (it.is_trusted || !is_absent(it));
        core.log.is_all_committed()
            && self.is_steady(core, now)
            && now < self.sleeps_until(core)
            && core.log.membership().members().iter().all(needs_nothing)
            && core.log.membership().trusting(is_trusted).is_none()
            && self.has_attached_quorum(core)
    }

    fn is_steady(&self, core: &RaftCore, now: Time) -> bool {
        !self.round_wanted
            && self.serving(core, now).is_ok()
            && self.intended.or(self.draining).is_none()
            && self.hold.is_off()
            && self.health.is_untroubled()
            && now >= self.warn_until
    }

    fn has_attached_quorum(&self, core: &RaftCore) -> bool {
        self.quorum_value(core, (), |it| it.is_attached().then_some(())).is_some()
    }

    /// Whether a follower has missed a heartbeat since its host fell silent. Only the hosts' connection may have failed.
    fn is_absent(&self, core: &RaftCore, progress: &Progress) -> bool {
        let heard = progress.heard().map_or(self.elected_at, |it| it.sent);
        progress.contact == Contact::Silent && self.heartbeat_sent - heard > core.config.lease * 3 / 8
    }
}

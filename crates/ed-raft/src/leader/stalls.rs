//! What a leader tells its [`Health`](crate::health::Health): it asks the followers for reports while something is late,
//! and sums them up.

use super::Leader;
use super::progress::Progress;
use crate::health::{Followers, Observation, Verdict};
use crate::probation::{Cause, Sample};
use crate::raft_core::RaftCore;
use crate::{Body, Challenge, Index, NodeId, Phase, StallReport, Time};

/// A follower that has answered nothing for this many leases could not take over.
const LEASES_OF_SILENCE: u32 = 3;

/// A follower's reports during one inquiry. Their times are by the links' clock.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Reports {
    first_at: Option<Time>,
    latest: Option<StallReport>,
    has_two: bool,
    /// The new bytes that the reports have shown, and when the last of them did.
    moved: u64,
    moved_at: Option<Time>,
    /// Whether the follower's node has received bytes that the connection for this group has yet to vouch for.
    has_unclaimed_bytes: bool,
    /// See [`Hints::note_carried`](crate::Hints::note_carried), and (below) its value when bytes last counted.
    carried_at: Option<Time>,
    counted_carry: Option<Time>,
    /// What the follower held when entries last had to be sent again, and whether that was the second time.
    rewound: Option<(Index, bool)>,
}

impl Reports {
    /// One rewind shows no fault: a host drops messages when its queue for a working link is full. After a second, no
    /// bytes count until the follower holds more.
    pub(super) fn note_rewind(&mut self, held: Index) {
        self.rewound = Some((held, self.rewound.is_some_and(|(earlier, _)| earlier >= held)));
    }

    /// Notes progress that the group's own connection has shown, and that so needs no count of bytes.
    /// A follower repeats its last response after each report. After the first, that may be from before the stall.
    pub(super) fn note_movement(&mut self, clock: Time) {
        if self.latest.is_none() || self.has_two {
            self.moved_at = Some(clock);
        }
    }

    /// Returns the bytes that have arrived since the last report. They are progress if the follower `lacks_entries`.
    fn add(&mut self, report: StallReport, clock: Time, lacks_entries: bool) -> u64 {
        self.has_two = self.latest.is_some();
        let bytes = self.latest.replace(report).map_or(0, |earlier| report.received.saturating_sub(earlier.received));
        if self.first_at.is_none() {
            (self.first_at, self.counted_carry) = (Some(clock), self.carried_at);
        }
        if bytes > 0 && lacks_entries {
            (self.moved, self.has_unclaimed_bytes) = (self.moved.saturating_add(bytes), true);
        }
        self.claim_bytes(clock);
        bytes
    }

    fn claim_bytes(&mut self, clock: Time) {
        if self.has_unclaimed_bytes && (self.carried_at.is_none() || self.carried_at > self.counted_carry) {
            (self.moved_at, self.counted_carry, self.has_unclaimed_bytes) = (Some(clock), self.carried_at, false);
        }
    }

    /// When new bytes last reached a follower that holds the log up to `held`.
    fn moved_at(&self, held: Index) -> Option<Time> {
        self.moved_at.filter(|_| !self.rewound.is_some_and(|(earlier, is_again)| is_again && earlier >= held))
    }
}

/// The followers can commit without the leader's disk, so that disk's backlog needs a limit of its own.
#[inline]
pub(super) fn is_disk_behind(core: &RaftCore) -> bool {
    let is_full_after = |index| core.log.bytes(index, core.log.last().index) >= core.config.window.bytes;
    // The size of the whole log takes no search.
    is_full_after(crate::Index(0)) && is_full_after(core.disk.flushed())
}

impl Leader {
    /// Returns the entries to begin a probation with, if the leader must resign now.
    pub(crate) fn review_health(&mut self, core: &mut RaftCore, now: Time) -> Option<Sample> {
        let seen = Observation {
            last: core.log.last().index,
            commit: core.log.commit(),
            flushed: core.disk.flushed(),
            disk_wait: core.disk_wait,
            is_disk_behind: is_disk_behind(core),
            has_lease: now < self.lease_end,
            is_settled: core.log.committed_meta().epoch() == core.term(),
            follows_a_stall: core.stall_heard_at.is_some_and(|at| now - at < core.config.grace_period()),
            is_ending: core.retiring || self.draining.or(self.handover).is_some(),
            followers: self.health.is_asking().then(|| self.sum_up(core, now)),
        };
        let verdict = self.health.review(now, &core.config, seen);
        if self.health.take_question(now, core.config.lease) {
            // The host's other leaders must know this size before they challenge anyone.
            let stuck = self.health.may_be_stuck().then(|| Sample::of_tail(core).bytes());
            let stuck = stuck.map_or(0, |bytes| core.checker.note_stuck(bytes));
            let bytes = self.health.challenges().map(|is_stuck| if is_stuck { stuck } else { 0 });
            let challenge = bytes.map(|bytes| Challenge::new(bytes, self.health.wait()));
            for (&id, progress) in &mut self.followers {
                if progress.questions.take_turn(now, progress.silence(now, self.elected_at), core.config.lease) {
                    core.send(id, Body::Stalled(challenge.filter(|_| core.log.membership().is_voter(id))));
                }
            }
        } else if seen.followers.is_some() && !self.health.is_asking() {
            self.followers.iter_mut().for_each(|(_, progress)| progress.reports = Reports::default());
        }
        if verdict != Verdict::Lead {
            self.failed.get_or_insert_with(|| Sample::of_tail(core));
        }
        self.failed.take_if(|_| verdict == Verdict::Resign || core.log.is_all_committed())
    }

    pub(crate) fn note_link_wait(&mut self, core: &RaftCore, now: Time, since: Time) {
        self.health.note_link_wait(now, now - since, core.config.lease);
    }

    pub(crate) fn note_carried(&mut self, mut carried_at: impl FnMut(NodeId) -> Time) {
        if self.health.is_asking() {
            self.followers.iter_mut().for_each(|(&id, progress)| progress.reports.carried_at = Some(carried_at(id)));
        }
    }

    /// Follower `id` gets bytes and no message, so questions may not reach it either.
    pub(crate) fn on_congested(&mut self, core: &RaftCore, now: Time, id: NodeId) {
        self.quorum_waits_until = self.quorum_waits_until.max(now + core.config.lease);
        let lacks_entries = |it: &&mut Progress| it.held < core.log.last().index && self.health.is_asking();
        if let Some(Progress { reports, .. }) = self.followers.get_mut(&id).filter(lacks_entries) {
            reports.has_unclaimed_bytes = true;
            reports.claim_bytes(self.health.clock());
        }
    }

    pub(crate) fn is_finishing_slowly(&self) -> bool {
        self.health.is_finishing_slowly()
    }

    pub(crate) fn on_challenge_met(&mut self, core: &RaftCore, now: Time) {
        self.health.note_outdone(now, core.config.lease);
    }

    /// The group's clients have waited out a deadline already. A write of its own would only be lost, after another.
    pub(crate) fn share_a_stall(&mut self, core: &mut RaftCore, now: Time) {
        core.stall_heard_at = Some(now);
        if self.sum_up(core, now).could_take_over {
            // The successor must know that it is on trial.
            self.followers.keys().for_each(|&id| core.send(id, Body::Stalled(None)));
            self.failed.get_or_insert_default();
            self.health.finish();
        }
    }

    fn sum_up(&self, core: &RaftCore, now: Time) -> Followers {
        let lease = core.config.lease;
        // Behind a long queue, a follower answers only old rounds, or none. It still says that it waits.
        // That is enough once it has reported or its links have passed, or if the leader has no tail to lose.
        let is_enough = self.health.is_outdone(now) || core.log.is_all_committed();
        let is_waiting = |it: &Progress| (is_enough || it.reports.latest.is_some()) && now < it.waits_until + lease;
        let is_able = |it: &Progress| {
            (it.heard().is_some_and(|round| now - round.sent < lease * LEASES_OF_SILENCE) || is_waiting(it))
                && matches!(it.phase, Phase::Running | Phase::Probation)
                && it.reports.latest.is_none_or(|report| !report.is_busy)
        };
        let able = |id| self.followers.get(&id).filter(|it| is_able(it)).and_then(|it| it.disk_state.zip(Some(())));
        // A voter that the leader cannot reach may still be there for the others.
        let has_rival = |it: &Progress| is_able(it) && it.reports.latest.is_some_and(|report| report.has_rival);
        let could_take_over =
            core.log.membership().quorum_value(able).is_some() || self.followers.values().any(has_rival);

        let voters = || core.log.membership().voters().filter_map(|it| self.followers.get(&it.id));
        Followers {
            could_take_over,
            are_flushing: self.quorum_value(core, true, |it| Some(it.is_only_flushing())) == Some(true),
            reported_at: voters().filter_map(|it| it.reports.first_at).min(),
            is_measured: voters().any(|it| it.reports.has_two),
            moved_at: voters().filter_map(|it| it.reports.moved_at(it.held)).max(),
            moved: voters().fold(0, |sum, it| sum.saturating_add(it.reports.moved)),
        }
    }

    pub(crate) fn on_stall_report(&mut self, core: &RaftCore, now: Time, from: NodeId, report: StallReport) {
        // A follower that knows of a stall checks its links before it campaigns.
        self.on_receiving(core, now, from, core.config.lease / 2);
        let Some(progress) = self.followers.get_mut(&from).filter(|_| self.health.is_asking()) else { return };
        let bytes = progress.reports.add(report, self.health.clock(), progress.held < core.log.last().index);
        // Heartbeats, and entries that the follower drops, would add up for ever.
        let waits_for_the_link = !report.is_busy && !progress.storing.has_stopped(&core.config);
        if waits_for_the_link && (progress.held < progress.sent || progress.is_awaiting_snapshot()) {
            progress.bytes_received = progress.bytes_received.saturating_add(bytes);
        }
    }

    /// Why the leader goes on probation if it loses its term now. A slow link can end the lease before the deadline, so
    /// a leader that loses two terms in quick succession is assumed to be faulty.
    pub(crate) fn cause_for_probation(&self, core: &RaftCore, now: Time) -> Option<Cause> {
        let is_again = core.probation.is_some() && now - self.elected_at < core.config.grace_period();
        // A leader that is deposed before any quorum could respond has only lost a race between candidates.
        let has_lost_a_race = self.confirmed.is_none() && now < self.step_down_at(core);
        let cause = match is_again {
            _ if self.health.has_lost_contest(now) => Cause::Resigned,
            true => Cause::Suspected,
            false => Cause::Unknown,
        };
        (!core.log.is_all_committed() && !self.is_handing_over() && !has_lost_a_race).then_some(cause)
    }
}

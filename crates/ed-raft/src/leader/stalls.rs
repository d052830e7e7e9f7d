//! What a leader tells its [`Health`](crate::health::Health): it asks the followers for reports while something is late,
//! and sums them up.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::Leader;
use super::progress::Progress;
use crate::health::{Followers, Observation, QUESTIONS_IN_A_LEASE, Verdict};
use crate::probation::{Cause, Sample};
use crate::raft_core::RaftCore;
use crate::{Body, Challenge, Index, NodeId, Phase, StallReport, Time};

/// A follower that has answered nothing for this many leases could not take over.
const LEASES_OF_SILENCE: u32 = 3;

/// A follower's reports during one inquiry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Reports {
    latest: Option<StallReport>,
    /// Running totals of the bytes received, oldest first, each with its time by the links' clock.
    totals: VecDeque<(Time, u64)>,
    /// What the follower held when entries last had to be sent again, and whether that was the second time.
    rewound: Option<(Index, bool)>,
}

impl Reports {
    /// One rewind shows no fault: a host drops messages when its queue for a working link is full. After a second, no
    /// bytes count until the follower holds more.
    pub(super) fn note_rewind(&mut self, held: Index) {
        self.rewound = Some((held, self.rewound.is_some_and(|(earlier, _)| earlier >= held)));
    }

    /// Returns the bytes that have arrived since the last report.
    fn add(&mut self, report: StallReport, clock: Time, counted_since: Time) -> u64 {
        let bytes = self.latest.replace(report).map_or(0, |earlier| report.received.saturating_sub(earlier.received));
        let total = self.totals.back().map_or(0, |&(_, total)| total.saturating_add(bytes));
        // The clock may stand still for any length of time.
        if self.totals.len() > 1 {
            self.totals.pop_back_if(|(at, _)| *at == clock);
        }
        self.totals.push_back((clock, total));
        while self.totals.get(1).is_some_and(|&(at, _)| at <= counted_since) {
            self.totals.pop_front();
        }
        bytes
    }

    /// The bytes that arrive in the `counted` period, at the rate that the reports show. Questions queue behind entries,
    /// so a time without reports is not a time without bytes. `interval` is the usual time between two reports.
    fn moved(&self, counted: Range<Time>, interval: Duration, held: Index) -> u64 {
        let is_futile = self.rewound.is_some_and(|(earlier, is_again)| is_again && earlier >= held);
        let last = self.totals.back().filter(|&&(at, _)| at >= counted.start && !is_futile);
        self.totals.front().zip(last).map_or(0, |(first, last)| {
            let scale = (counted.end - counted.start).div_duration_f64(last.0 - first.0 + interval);
            ((last.1 - first.1) as f64 * scale.max(1.0)) as u64
        })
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
            followers: self.health.counted_since().map(|since| self.sum_up(core, now, since)),
        };
        let verdict = self.health.review(now, &core.config, seen);
        if self.health.take_question(now, core.config.lease) {
            let challenge = self
                .health
                .rate_to_beat()
                .map(|rate| Challenge::new(Sample::of_tail(core).bytes(), rate, self.health.wait(), &core.config));
            for (&id, progress) in &mut self.followers {
                if progress.questions.take_turn(now, progress.silence(now, self.elected_at), core.config.lease) {
                    core.send(id, Body::Stalled(challenge.filter(|_| core.log.membership().is_voter(id))));
                }
            }
        } else if seen.followers.is_some() && self.health.counted_since().is_none() {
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

    pub(crate) fn on_challenge_met(&mut self, core: &RaftCore, now: Time) {
        self.health.note_outdone(now, core.config.lease);
    }

    /// The group's clients have waited out a deadline already. A write of its own would only be lost, after another.
    pub(crate) fn share_a_stall(&mut self, core: &mut RaftCore, now: Time) {
        core.stall_heard_at = Some(now);
        if self.sum_up(core, now, now).could_take_over {
            // The successor must know that it is on trial.
            self.followers.keys().for_each(|&id| core.send(id, Body::Stalled(None)));
            self.failed.get_or_insert_default();
            self.health.finish();
        }
    }

    fn sum_up(&self, core: &RaftCore, now: Time, since: Time) -> Followers {
        let lease = core.config.lease;
        // Behind a long queue, a follower answers only old rounds, or none. It still says that it waits.
        let is_waiting = |it: &Progress| self.health.is_outdone(now) && now < it.waits_until + lease;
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

        let interval = lease / QUESTIONS_IN_A_LEASE;
        let received = |it: &Progress| it.reports.moved(since..self.health.clock(), interval, it.held);
        let moved = |it: &Progress| match it.flushed.min(core.disk.flushed()) == core.log.last().index {
            true => u64::MAX,
            false => received(it),
        };
        // If the tail does not reach a follower that is up to date either, the fault is this leader's.
        let is_behind = |it: &Progress| it.flushed.max(it.assumed) < core.log.commit() || it.transfer.is_some();
        let is_starved = |it: &Progress| is_able(it) && !is_behind(it) && Some(it.held) < self.health.oldest_waiting();
        let is_moving = |it: &Progress| Some(moved(it) >= core.config.min_progress_bytes());
        let is_catching_up = self.quorum_value(core, true, is_moving) == Some(true)
            && self.followers.values().any(|it| is_behind(it) && is_moving(it) == Some(true))
            && !self.followers.values().any(is_starved);
        // The connections share the leader's link unevenly. What a minority takes beyond its share is no fault of the link.
        let to_quorum = self.quorum_value(core, u64::MAX, |it| Some(moved(it))).unwrap_or(0);
        let even_share = self.followers.values().map(|it| received(it) / self.followers.len() as u64).sum::<u64>();
        Followers {
            could_take_over,
            are_flushing: self.quorum_value(core, true, |it| Some(it.is_only_flushing())) == Some(true),
            moved: even_share.clamp(to_quorum, to_quorum.saturating_mul(2)),
            catching_up_for: is_catching_up.then(|| core.term().0.saturating_sub(core.log.committed_meta().epoch().0)),
        }
    }

    pub(crate) fn on_stall_report(&mut self, core: &RaftCore, now: Time, from: NodeId, report: StallReport) {
        // A follower that knows of a stall tests its links before it campaigns.
        self.on_receiving(core, now, from, core.config.lease / 2);
        let Some((progress, since)) = self.followers.get_mut(&from).zip(self.health.counted_since()) else { return };
        let bytes = progress.reports.add(report, self.health.clock(), since);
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

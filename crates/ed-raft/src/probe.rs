//! Health probes: testing whether a replica could lead, without an election.
//!
//! A follower sends only small responses, so it can look healthy although it could not replicate anything. A probe
//! imitates a commit. The replica flushes a write and sends a large message on the connection for entries. Each peer
//! flushes a write and acknowledges. The probe *passes* if a quorum acknowledges in time. One probe thus tests disks,
//! links and threads.
//!
//! A follower probes when its leader is [stalled](crate::leader), and while it is on *probation*, which starts when a
//! leader loses its term with uncommitted entries. No leader hands over to a replica on probation. A replica that
//! resigned must pass stricter probes, or it could regain the lead with the same fault and lose another tail.
//!
//! A link that has been idle may pass a burst far above its lasting rate, and a stalled leader's link has not been
//! idle. So a follower that is compared with its leader *repeats* its probe for a lease, and reports the latest.
//!
//! Probes affect only the choice of leader, never safety.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::raft_core::RaftCore;
use crate::{Body, DiskState, Header, NodeId, Phase, Time};

/// The pause between probes doubles after each failure, at most this many times. Probes add load to a slow link.
const MAX_BACKOFF: u32 = 2;
/// A replica that resigned must pass this many probes in a row. A single probe can cross a faulty link by luck.
const PASSES_AFTER_RESIGNING: u32 = 3;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Prober {
    /// When the latest probe began. Also identifies that probe.
    began: Time,
    acknowledged: BTreeMap<NodeId, DiskState>,
    /// When a probe last passed, and how long that probe took.
    passed: Option<(Time, Duration)>,
    failures: u32,
    next_at: Time,
    repeats: Option<Repeats>,
    pub(crate) probation: Option<Probation>,
    /// Set if the probation began with a resignation.
    recovery: Option<Recovery>,
    /// The replica starts no campaign before this time, because its leader stalled and its own probe has not passed.
    yields_until: Time,
}

/// The probes that follow one that a stalled leader asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Repeats {
    until: Time,
    /// When to begin the next, or `NEVER` while one is under way.
    due: Time,
    has_begun: bool,
}

/// The probes that a replica has passed since it resigned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Recovery {
    /// How soon each probe must be acknowledged.
    limit: Duration,
    /// The number of consecutive passes.
    passes: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Probation {
    /// The leader lost its quorum, perhaps through no fault of its own. If it wins again, its tail survives.
    MayCampaign,
    /// The replica is known to be faulty, and its longer log would win every election. So it campaigns only after the
    /// others have had time to elect a leader, counted from this time or from the end of its follower lease.
    Yields(Time),
}

impl RaftCore {
    pub(crate) fn begin_probation(&mut self, probation: Probation) {
        self.prober = Prober { probation: Some(probation), ..Prober::default() };
    }

    /// Starts the probation of a leader that resigned. Its probes must pass within `limit`.
    pub(crate) fn begin_recovery(&mut self, now: Time, limit: Duration) {
        self.begin_probation(Probation::Yields(now));
        self.prober.recovery = Some(Recovery { limit, passes: 0 });
    }

    /// Whether this replica should leave campaigning to the others for now.
    pub(crate) fn yields_election(&self, now: Time) -> bool {
        match self.prober.probation {
            Some(Probation::Yields(since)) => now < since.max(self.follower_lease_end()) + self.config.grace_period(),
            _ => now < self.prober.yields_until,
        }
    }

    /// Delays campaigning unless a probe has passed. Called when the leader is stalled: this replica may have the same
    /// fault.
    pub(crate) fn yield_if_unfit(&mut self, now: Time) {
        if self.passed_probe(now).is_none() {
            self.prober.yields_until = now + self.config.probe_limit() * 2;
        }
    }

    /// The duration of the last probe that passed, if that was recent and this replica could lead.
    pub(crate) fn passed_probe(&self, now: Time) -> Option<Duration> {
        let (passed_at, took) = self.prober.passed.filter(|_| self.phase(now) == Phase::Running)?;
        // A repeat that is still under way may already have taken longer.
        let is_repeating = self.prober.repeats.is_some_and(|it| it.has_begun && it.due == Time::NEVER);
        let (took, limit) =
            (if is_repeating { took.max(now - self.prober.began) } else { took }, self.config.probe_limit());
        (took <= limit && now - passed_at < limit * 3).then_some(took)
    }

    /// Begins a probe, unless the last one was too recent.
    pub(crate) fn probe(&mut self, now: Time) {
        let Prober { next_at, failures, .. } = self.prober;
        if now < next_at || self.retiring || !self.log.membership().is_voter(self.id) {
            return;
        }
        if let Some(recovery) = self.prober.recovery.as_mut().filter(|_| failures > 0) {
            recovery.passes = 0;
        }
        let failures = if now - next_at > self.config.grace_period() { 0 } else { failures };
        let pause = self.config.probe_limit() * (1 << failures.min(MAX_BACKOFF));
        // Rounding makes groups on one clock probe together, so that they share the padding.
        self.prober.next_at = (now + pause).next_multiple_of(pause * 2);
        self.prober.failures = failures + 1;
        // A repeat that failed has disproved the pass before it.
        if self.prober.repeats.take().is_some_and(|it| it.has_begun && it.due == Time::NEVER) {
            self.prober.passed = None;
        }
        self.send_probe(now);
    }

    /// Like [`Self::probe`], for a leader that will compare the result with its own rate.
    pub(crate) fn probe_repeatedly(&mut self, now: Time) {
        let earlier = self.prober.next_at;
        self.probe(now);
        // Probation counts separate probes.
        if self.prober.next_at != earlier && self.prober.probation.is_none() {
            self.prober.repeats = Some(Repeats { until: now + self.config.lease, due: Time::NEVER, has_begun: false });
        }
    }

    pub(crate) fn repeat_probe_at(&self) -> Time {
        self.prober.repeats.map_or(Time::NEVER, |it| it.due)
    }

    /// Begins the next repeat, if it is due.
    pub(crate) fn repeat_probe(&mut self, now: Time) {
        if let Some(repeats) = self.prober.repeats.as_mut().filter(|it| now >= it.due) {
            (repeats.due, repeats.has_begun) = (Time::NEVER, true);
            self.send_probe(now);
        }
    }

    fn send_probe(&mut self, now: Time) {
        self.prober.began = now;
        self.prober.acknowledged.clear();
        let peers: Vec<NodeId> = self.log.membership().voters().map(|it| it.id).filter(|&id| id != self.id).collect();
        peers.into_iter().for_each(|id| self.send_after_a_flush(id, Body::HealthProbe(now)));
    }

    pub(crate) fn on_probe_ack(&mut self, now: Time, sender: Header, began: Time) {
        let limit = self.prober.recovery.map_or(self.config.probe_limit(), |recovery| recovery.limit);
        if began != self.prober.began || now - began > limit {
            return;
        }
        self.prober.acknowledged.extend([(self.id, self.disk_state()), (sender.from, sender.disk_state)]);
        let reported = |id| self.prober.acknowledged.get(&id).map(|&disk_state| (disk_state, ()));
        if self.log.membership().quorum_value(reported).is_some() {
            let is_repeat = self.prober.repeats.is_some_and(|it| it.has_begun);
            let next_at = if is_repeat { self.prober.next_at } else { began + self.config.probe_limit() * 2 };
            // Each repeat needs a padding of its own. Rounding lets other groups share that.
            let span = self.config.padding_span();
            let due = now.max(began + span).next_multiple_of(span * 2);
            let repeats = self.prober.repeats.filter(|it| due < it.until).map(|it| Repeats { due, ..it });
            let recovery = self.prober.recovery.map(|it| Recovery { passes: it.passes + 1, ..it });
            let recovery = recovery.filter(|it| it.passes < PASSES_AFTER_RESIGNING);
            let probation = recovery.map(|_| Probation::MayCampaign);
            self.prober =
                Prober { passed: Some((now, now - began)), next_at, repeats, probation, recovery, ..Prober::default() };
        }
    }
}

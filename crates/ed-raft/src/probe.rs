//! Finding out whether a replica could lead, without an election.
//!
//! A follower sends only small answers, so it may look well though it could not replicate anything. A *probe* rehearses
//! a commit: the replica flushes a write, sends a large message the way that entries go, and each peer flushes a write
//! and acknowledges. The probe *passes* if a quorum has done so in time. One test thus covers disks, links and threads.
//!
//! A follower probes when its leader is [stalled](crate::leader), and while it is on *probation*: after it has lost the
//! lead with entries that it could not commit. Until it passes, it is handed no term. One that has resigned must do
//! clearly better than the stall that it resigned for, or it would get the lead back, and lose another tail. No promise
//! rests on any of this.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::raft_core::RaftCore;
use crate::{Body, DiskState, Header, NodeId, Phase, Time};

/// The pause between probes doubles with each that fails, so many times at most. Probes load a link that is narrow.
const MAX_BACKOFF: u32 = 2;
/// A replica that has resigned must pass so many probes in a row. One can get through a faulty link by luck.
const PASSES_AFTER_RESIGNING: u32 = 3;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Prober {
    /// When the latest probe began, which also names it.
    began: Time,
    acknowledged: BTreeMap<NodeId, DiskState>,
    /// When the last probe passed, and how long it had taken.
    passed: Option<(Time, Duration)>,
    failures: u32,
    next_at: Time,
    pub(crate) probation: Option<Probation>,
    /// Set if the probation began with a resignation.
    recovery: Option<Recovery>,
    /// It has passed no probe for a leader that is stalled, so it leaves any election to the others until then.
    yields_until: Time,
}

/// How far a replica that has resigned has got in showing that its fault is over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Recovery {
    /// How soon its probes must be acknowledged.
    limit: Duration,
    /// How many in a row have passed.
    passes: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Probation {
    /// Its quorum fell silent, which may be no fault of its own. If it wins again, its tail survives.
    MayCampaign,
    /// It is known to be at fault, and its longer log would win it every election. So it campaigns only when the others
    /// have had long enough, since this time or their last leader, to elect one of themselves.
    Yields(Time),
}

impl RaftCore {
    pub(crate) fn begin_probation(&mut self, probation: Probation) {
        self.prober = Prober { probation: Some(probation), ..Prober::default() };
    }

    /// For a leader that has resigned. Its probes must pass within `limit`.
    pub(crate) fn begin_recovery(&mut self, now: Time, limit: Duration) {
        self.begin_probation(Probation::Yields(now));
        self.prober.recovery = Some(Recovery { limit, passes: 0 });
    }

    /// Whether it should leave campaigning to the others for now.
    pub(crate) fn yields_election(&self, now: Time) -> bool {
        match self.prober.probation {
            Some(Probation::Yields(since)) => now < since.max(self.follower_lease_end()) + self.config.longest_lapse(),
            _ => now < self.prober.yields_until,
        }
    }

    /// Its leader is stalled, and may resign or die at any moment. Until a probe passes, this replica may have the same fault.
    pub(crate) fn yield_if_unfit(&mut self, now: Time) {
        if self.passed_probe(now).is_none() {
            self.prober.yields_until = now + self.config.probe_limit() * 2;
        }
    }

    /// How long its latest probe took, or the one before, if that passed and it could lead.
    pub(crate) fn passed_probe(&self, now: Time) -> Option<Duration> {
        let (passed_at, took) = self.prober.passed.filter(|_| self.phase(now) == Phase::Running)?;
        (now - passed_at < self.config.probe_limit() * 3).then_some(took)
    }

    /// Begins a probe, unless it is too soon after the last.
    pub(crate) fn probe(&mut self, now: Time) {
        let Prober { next_at, failures, .. } = self.prober;
        if now < next_at || self.retiring || !self.log.membership().is_voter(self.id) {
            return;
        }
        if let Some(recovery) = self.prober.recovery.as_mut().filter(|_| failures > 0) {
            recovery.passes = 0;
        }
        let failures = if now - next_at > self.config.longest_lapse() { 0 } else { failures };
        let pause = self.config.probe_limit() * (1 << failures.min(MAX_BACKOFF));
        // Groups that share a clock then probe together, and so share the padding.
        self.prober.next_at = (now + pause).next_multiple_of(pause * 2);
        (self.prober.began, self.prober.failures) = (now, failures + 1);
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
            let next_at = began + self.config.probe_limit() * 2;
            let recovery = self.prober.recovery.map(|it| Recovery { passes: it.passes + 1, ..it });
            let recovery = recovery.filter(|it| it.passes < PASSES_AFTER_RESIGNING);
            let probation = recovery.map(|_| Probation::MayCampaign);
            self.prober =
                Prober { passed: Some((now, now - began)), next_at, probation, recovery, ..Prober::default() };
        }
    }
}

//! A leader that makes no progress gives way to a follower that could.
//!
//! Lease probes keep a leader's lease while its entries wait, and that is right in an overload: an election would erase writes
//! and cure nothing. So a leader resigns only on evidence of both kinds.
//!
//! - **It is stalled.** An entry has waited eight leases, either for the leader's own disk, or to commit while hardly
//!   any bytes reached a quorum. One huge entry is therefore no stall, on a link about as good as the followers'.
//! - **Another would do better.** A follower has passed a [probe](crate::probe) without the leader's help, and the stall
//!   has outlasted that. When every disk or link is slow, none passes.
//!
//! If the followers can commit its tail, the leader lets them, and nothing is lost.

use std::collections::VecDeque;
use std::time::Duration;

use super::Leader;
use crate::probe::Probation;
use crate::raft_core::RaftCore;
use crate::{Body, Index, NodeId, StallReport, Time};

/// A leader asks its followers for reports once an entry has waited so many leases.
const LEASES_BEFORE_ASKING: u32 = 3;
/// It resigns no sooner than so many leases later. That is also the span over which it counts bytes.
const LEASES_OF_ASKING: u32 = 5;
/// A fault that all share may end a moment earlier for a follower, so its probe must have passed this long ago.
const LEASES_SINCE_THE_PROBE: u32 = 2;
/// However quick a follower's probe was, a leader is stalled only if it sends less than so many probes in five leases.
const MOST_PROBES: u32 = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Stall {
    commit: Wait,
    flush: Wait,
    /// Set while it is asking for reports.
    inquiry: Option<Inquiry>,
    /// Whether it takes no more writes, so that it can resign with none lost.
    pub(super) is_resigning: bool,
}

/// Entries that the commit index, or the leader's own disk, has yet to reach, and since when. They are samples of the
/// log's end, oldest first. With only one, each step of a crawl would start the wait again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Wait(VecDeque<(Index, Time)>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Inquiry {
    next_question: Time,
    /// When it began, or a quorum had last received enough bytes.
    moved_at: Time,
    /// When commits were last slow. Until then the followers' disks were no better than the leader's.
    slow_commit_at: Time,
}

/// What a follower has said during an inquiry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Reported {
    received: u64,
    /// What `received` was at [`Inquiry::moved_at`].
    baseline: u64,
    /// Since when its probes have been passing, and how long the latest took.
    passing: Option<(Time, Duration)>,
}

impl Reported {
    /// Entries must be sent again, so the bytes that have arrived were no progress.
    pub(super) fn discount(&mut self) {
        self.baseline = u64::MAX;
    }
}

impl Wait {
    /// Returns how long the oldest has waited. Samples are half a lease apart, and span as long as a stall may take.
    fn update(&mut self, now: Time, lease: Duration, reached: Index, last: Index) -> Duration {
        while self.0.pop_front_if(|(goal, _)| *goal <= reached).is_some() {}
        let is_due = self.0.back().is_none_or(|&(goal, since)| goal < last && now - since >= lease / 2);
        if is_due && reached < last && self.0.len() as u32 <= 2 * (LEASES_BEFORE_ASKING + LEASES_OF_ASKING) {
            self.0.push_back((last, now));
        }
        self.0.front().map_or(Duration::ZERO, |&(_, since)| now - since)
    }
}

impl Leader {
    /// Returns whether it should resign now.
    pub(crate) fn review_stall(&mut self, core: &mut RaftCore, now: Time) -> bool {
        let (lease, last) = (core.config.lease, core.log.last().index);
        let commit_wait = self.stall.commit.update(now, lease, core.log.commit(), last);
        let flush_wait = self.stall.flush.update(now, lease, core.disk.flushed(), last).max(core.disk_wait);
        if commit_wait.max(flush_wait) < lease * LEASES_BEFORE_ASKING {
            if self.stall.inquiry.take().is_some() {
                self.followers.values_mut().for_each(|progress| progress.reported = None);
            }
            // Its disk may have crawled on, but the tail is about to commit.
            return self.stall.is_resigning && core.log.is_all_committed();
        }

        let inquiry =
            self.stall.inquiry.get_or_insert(Inquiry { next_question: now, moved_at: now, slow_commit_at: Time::ZERO });
        if commit_wait >= lease * LEASES_BEFORE_ASKING {
            inquiry.slow_commit_at = now;
        }
        if now >= inquiry.next_question {
            inquiry.next_question = now + lease / 2;
            self.followers.keys().for_each(|&id| core.send(id, Body::Stalled));
        }
        let is_link_stalled = now - inquiry.moved_at >= lease * LEASES_OF_ASKING;
        let is_disk_alone = now - inquiry.slow_commit_at >= lease * LEASES_OF_ASKING;
        let mut passes = self.followers.values().filter_map(|progress| progress.reported?.passing);
        let has_better = passes.any(|(since, _)| now - since >= lease * LEASES_SINCE_THE_PROBE);
        let is_too_long = |wait| has_better && wait >= lease * (LEASES_BEFORE_ASKING + LEASES_OF_ASKING);
        self.stall.is_resigning |= is_too_long(flush_wait) && is_disk_alone;
        (self.stall.is_resigning && core.log.is_all_committed()) || (is_too_long(commit_wait) && is_link_stalled)
    }

    /// What follows if it loses the lead now. A link that is too narrow can starve the lease too, before any inquiry
    /// has ended, so a leader that loses two terms in quick succession is taken to be at fault.
    pub(crate) fn probation(&self, core: &RaftCore, now: Time) -> Option<Probation> {
        let is_again = core.prober.probation.is_some() && now - self.elected_at < core.config.longest_lapse();
        let probation = if is_again { Probation::Yields(now) } else { Probation::MayCampaign };
        (!core.log.is_all_committed() && !self.is_handing_over()).then_some(probation)
    }

    /// Whether it is asking for reports. It then acknowledges no probe, since its followers must do without it.
    pub(crate) fn is_stalled(&self) -> bool {
        self.stall.inquiry.is_some()
    }

    pub(crate) fn on_stall_report(&mut self, core: &RaftCore, now: Time, from: NodeId, report: StallReport) {
        let Some(progress) = self.followers.get_mut(&from).filter(|_| self.stall.inquiry.is_some()) else { return };
        let (earlier, received) = (progress.reported, report.received);
        if let Some(earlier) = earlier.filter(|_| progress.held < progress.sent || progress.is_awaiting_snapshot()) {
            progress.carried = progress.carried.saturating_add(received.saturating_sub(earlier.received));
        }
        progress.reported = Some(Reported {
            received,
            baseline: earlier.map_or(received, |earlier| earlier.baseline.min(received)),
            passing: report.probe_took.map(|took| (earlier.and_then(|it| it.passing).map_or(now, |it| it.0), took)),
        });

        let moved =
            self.quorum_value(core, u64::MAX, |it| it.reported.map(|it| it.received.saturating_sub(it.baseline)));
        let enough = self.enough_bytes(core);
        if let Some(inquiry) = self.stall.inquiry.as_mut().filter(|_| moved >= Some(enough)) {
            inquiry.moved_at = now;
            let reports = self.followers.values_mut().filter_map(|progress| progress.reported.as_mut());
            reports.for_each(|reported| reported.baseline = reported.received);
        }
    }

    /// How many bytes must reach a quorum in five leases: half of what a follower's probe shows that it could send. By
    /// default that lies between 256 KiB and 1 MiB.
    fn enough_bytes(&self, core: &RaftCore) -> u64 {
        let config = &core.config;
        // A leader that is being stopped soon takes no more writes, so it can afford to crawl to the end of its tail.
        if core.retiring {
            return config.trickle_bytes();
        }
        let probes = config.probe_limit().as_nanos() / self.quickest_probe().as_nanos().max(1);
        config.probe_bytes().max(1) * probes.clamp(1, MOST_PROBES.into()) as u64
    }

    /// How soon its own probes must pass if it resigns now. A link that is so fast carries [enough](Self::enough_bytes).
    pub(crate) fn recovery_limit(&self, core: &RaftCore) -> Duration {
        let limit = core.config.probe_limit();
        (self.quickest_probe() * 2).clamp(limit / MOST_PROBES, limit)
    }

    fn quickest_probe(&self) -> Duration {
        self.followers.values().filter_map(|progress| Some(progress.reported?.passing?.1)).min().unwrap_or_default()
    }
}

//! What the other replicas' reports show of their wall clocks.

use std::time::Duration;

use ed_raft::{NodeId, Replica, Term, Time};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::bounds::{ClockBounds, has_stepped};
use crate::replica::Now;

/// The sender's clocks, in every report.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(in crate::replica) struct ClockReport {
    /// The sender's wall clock.
    pub(super) unix_ms: u64,
    /// What a leader has added to its node's wall clock to make `unix_ms`.
    pub(super) correction_ms: i64,
    /// How much of `unix_ms` is owed to steps that the shard has not confirmed.
    pub(super) unconfirmed_ms: u64,
    /// Whether the shard has [checked](super::own::OwnClock::is_checked) the sender's clock.
    pub(super) is_checked: bool,
    /// The sender's monotonic clock, for the receiver to echo.
    pub(super) sent_ms: u64,
    /// The `sent_ms` of the receiver's last report. The sender read its wall clock after that time.
    pub(super) echo_ms: Option<u64>,
    /// From a leader that knows a majority's clocks: how much earlier and later than `unix_ms` the true time may be.
    pub(super) doubt_ms: Option<(u64, u64)>,
}

impl ClockReport {
    /// Whether a follower made this report after `other`.
    pub(in crate::replica) fn answers_later_than(&self, other: &Self) -> bool {
        (self.echo_ms, self.sent_ms) >= (other.echo_ms, other.sent_ms)
    }

    /// The clocks of the sender's node.
    pub(super) fn reading(&self) -> Now {
        Now { unix_ms: self.unix_ms.wrapping_sub(self.correction_ms as u64), ..self.as_sent() }
    }

    fn as_sent(&self) -> Now {
        Now { time: Time::ZERO + Duration::from_millis(self.sent_ms), unix_ms: self.unix_ms }
    }
}

/// What a report showed of its sender's wall clock.
#[derive(Clone, Copy)]
pub(super) struct HeardClock {
    pub(super) bounds: ClockBounds,
    /// When the bounds were measured.
    pub(super) at: Time,
    /// The clock was read after this time, which is long before `at` if the report has waited.
    pub(super) since: Time,
    /// When the clock was first measured, or first after a silence, whose allowance for drift can hide a step. It may
    /// have been set just before.
    pub(super) first_at: Time,
    /// When a report last showed that the clock had been set.
    pub(super) stepped_at: Option<Time>,
    pub(super) unconfirmed_ms: u64,
    pub(super) is_checked: bool,
    pub(super) doubt_ms: Option<(u64, u64)>,
}

impl HeardClock {
    /// What is known of a clock after `report`, if that clock has been heard without a break from `heard_since` on.
    fn after(earlier: Option<Self>, now: Now, lease: Duration, report: ClockReport, heard_since: Time) -> Option<Self> {
        let measured = report.echo_ms.and_then(|echo_ms| {
            let bounds = ClockBounds::measure(report.unix_ms, echo_ms, now, lease)?;
            let since = Time::ZERO + Duration::from_millis(echo_ms);
            let stepped_at = earlier.and_then(|it| {
                let is_steady = it.bounds.lasting(now.time - it.at, lease).overlaps(bounds);
                if is_steady { it.stepped_at } else { Some(now.time) }
            });
            let first_at = earlier.filter(|it| heard_since - it.at <= lease).map_or(heard_since, |it| it.first_at);
            let ClockReport { unconfirmed_ms, is_checked, doubt_ms, .. } = report;
            Some(Self { bounds, at: now.time, since, first_at, stepped_at, unconfirmed_ms, is_checked, doubt_ms })
        });
        let earlier = earlier.map(|it| if measured.is_none() { it.overtaken_by(now, lease, report) } else { it });
        // A thread that has waited for the lock may bring older bounds, which would drift before the lease ends.
        earlier.into_iter().chain(measured).max_by_key(|clock| clock.at)
    }

    /// A report that is too late for a measurement still shows that its clock has come that far. If that is beyond the bounds,
    /// the clock has been set, or this machine has been paused with its own.
    fn overtaken_by(self, now: Now, lease: Duration, report: ClockReport) -> Self {
        let bounds = ClockBounds::of_own(Now { unix_ms: report.unix_ms, ..now });
        if now.time < self.at || bounds.low <= self.bounds.lasting(now.time - self.at, lease).high {
            return self;
        }
        let ClockReport { unconfirmed_ms, is_checked, .. } = report;
        Self { bounds, stepped_at: Some(now.time), unconfirmed_ms, is_checked, doubt_ms: None, ..self }
    }
}

/// The last report from another replica.
#[derive(Clone)]
struct Peer {
    id: NodeId,
    term: Term,
    at: Time,
    report: ClockReport,
    /// The wall clock that it gave, even if the report was too late for a measurement.
    unix_ms: u64,
    /// The last measurement of that node's wall clock.
    clock: Option<HeardClock>,
}

/// At most one for each member.
#[derive(Clone, Default)]
pub(super) struct Peers(Vec<Peer>);

impl Peers {
    pub(super) fn prefetch_heap(&self) {
        ed_raft::prefetch(&self.0[..]);
    }

    /// The last measurement of a member's wall clock, with no allowance for drift.
    pub(super) fn clock_of(&self, member: NodeId) -> Option<HeardClock> {
        self.get(member)?.clock
    }

    /// The latest time that `count` of these `members` have reached by their last reports. No clock of this node's affects it.
    pub(super) fn reached_by(&self, members: &[NodeId], count: usize) -> u64 {
        let mut times: SmallVec<[_; 8]> = members.iter().filter_map(|&id| self.get(id)).map(|it| it.unix_ms).collect();
        times.sort_unstable();
        times.len().checked_sub(count).map_or(0, |nth| times.get(nth).copied().unwrap_or(u64::MAX))
    }

    /// Whether the wall clock of `member` has moved against its own monotonic clock, between its last report and this one.
    pub(super) fn shows_step(&self, member: NodeId, report: ClockReport, lease: Duration) -> bool {
        self.get(member).is_some_and(|it| has_stepped(it.report.as_sent(), report.as_sent(), lease))
    }

    /// What to echo in a report to `member`.
    pub(super) fn echo_for(&self, member: NodeId) -> Option<u64> {
        self.get(member).map(|peer| peer.report.sent_ms)
    }

    /// Whether a report should be ignored. One of an earlier term may echo the clock of an earlier process. And to echo an
    /// overtaken report would renew the leader's lease, but not its bounds on this clock. A leader has one clock for its
    /// whole term.
    pub(super) fn is_stale(&self, replica: &Replica, sender: NodeId, term: Term, report: ClockReport) -> bool {
        let is_overtaken = || self.get(sender).is_some_and(|it| it.term == term && it.report.sent_ms > report.sent_ms);
        term < replica.term() || (replica.leader() == Some(sender) && is_overtaken())
    }

    pub(super) fn record(&mut self, now: Now, lease: Duration, id: NodeId, term: Term, report: ClockReport) {
        let clock = HeardClock::after(self.clock_of(id), now, lease, report, now.time);
        let peer = Peer { id, term, at: now.time, report, unix_ms: report.unix_ms, clock };
        match self.0.iter_mut().find(|it| it.id == id) {
            Some(earlier) => *earlier = peer,
            None => self.0.push(peer),
        }
    }

    /// Records a measurement by the node, which has watched that clock `since` then, and has seen no step.
    pub(super) fn record_watched(&mut self, now: Now, lease: Duration, id: NodeId, report: ClockReport, since: Time) {
        if let Some(peer) = self.0.iter_mut().find(|it| it.id == id && it.clock.is_none_or(|it| it.at < now.time)) {
            (peer.at, peer.clock) = (peer.at.max(now.time), HeardClock::after(peer.clock, now, lease, report, since));
            peer.unix_ms = report.unix_ms;
        }
    }

    /// Forgets the members that `keep` refuses, given each one's id and when it last reported.
    pub(super) fn retain(&mut self, keep: impl Fn(NodeId, Time) -> bool) {
        self.0.retain(|peer| keep(peer.id, peer.at));
    }

    fn get(&self, member: NodeId) -> Option<&Peer> {
        self.0.iter().find(|peer| peer.id == member)
    }
}

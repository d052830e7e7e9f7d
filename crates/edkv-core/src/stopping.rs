//! Graceful shutdown, which loses no put and fails no sync.
//!
//! Every replica [retires](crate::replica::Shard::retire), and the node keeps running until no group needs it. The node
//! exits earlier only if the groups that it waits for stop making progress.

use std::time::Duration;

use ed_raft::Time;

use crate::replica::StopStatus;

/// A shutdown gives up after this long without progress, or (below) after so many leases if that is longer.
const STALL_LIMIT: Duration = Duration::from_secs(10);
const STALL_LIMIT_IN_LEASES: u32 = 10;

/// Decides when a node whose replicas are retiring may exit.
pub struct Stopping {
    /// The lease at the last call.
    lease: Duration,
    /// The sum of [`StopStatus::progress`] over the groups that still need the node, and when that last changed.
    progress: u64,
    progressed_at: Time,
    /// Since when no group has needed the node. A new term that was won with the node's vote may need the node again.
    retired_at: Option<Time>,
}

impl Stopping {
    /// Begins a shutdown at `now`.
    pub fn new(now: Time) -> Self {
        Self { lease: Duration::ZERO, progress: 0, progressed_at: now, retired_at: None }
    }

    /// Whether to exit now. `log_backlog` is the age of the node's oldest unflushed write.
    pub fn may_exit(
        &mut self,
        now: Time,
        lease: Duration,
        groups: &[StopStatus],
        log_backlog: Option<Duration>,
    ) -> bool {
        // The limit is in leases, so the time that has passed under another lease says nothing.
        if std::mem::replace(&mut self.lease, lease) != lease {
            self.progressed_at = now;
        }
        let mut waiting = groups.iter().filter(|group| !group.has_retired).peekable();
        self.retired_at = waiting.peek().is_none().then(|| self.retired_at.unwrap_or(now));
        let progress = waiting.fold(0, |sum: u64, group| sum.wrapping_add(group.progress));
        if std::mem::replace(&mut self.progress, progress) != progress && !mutant::on("stop-in-a-fixed-time") {
            self.progressed_at = now;
        }
        // The extra half lease lets requests in flight get a redirection, and the last records reach the log.
        let done_at = self.retired_at.map(|since| since + self.lease / 2).filter(|&done_at| now >= done_at);
        done_at.is_some_and(|done_at| log_backlog.is_none_or(|age| age < now - done_at))
            || now - self.progressed_at >= STALL_LIMIT.max(self.lease * STALL_LIMIT_IN_LEASES)
            || (mutant::on("stop-in-a-fixed-time") && now - self.progressed_at >= self.lease * 12)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second in which a node exits. `progress` gives its one group's progress in each second, or `None` once
    /// retired.
    fn exits_in(progress: impl Fn(u64) -> Option<u64>, log_backlog: impl Fn(u64) -> Option<u64>) -> Option<u64> {
        exits_under(|_| 200, progress, log_backlog)
    }

    /// The same, with the lease in each second, in milliseconds.
    fn exits_under(
        lease: impl Fn(u64) -> u64,
        progress: impl Fn(u64) -> Option<u64>,
        log_backlog: impl Fn(u64) -> Option<u64>,
    ) -> Option<u64> {
        let mut stopping = Stopping::new(Time::ZERO);
        (0..1000).find(|&second| {
            let progress = progress(second);
            let group = StopStatus { has_retired: progress.is_none(), progress: progress.unwrap_or(0), unconfirmed: 0 };
            let now = Time::ZERO + Duration::from_secs(second);
            let lease = Duration::from_millis(lease(second));
            stopping.may_exit(now, lease, &[group], log_backlog(second).map(Duration::from_secs))
        })
    }

    #[test]
    fn a_stop_waits_for_as_long_as_there_is_progress() {
        assert_eq!(exits_in(|second| (second < 500).then_some(second / 9), |_| None), Some(501));
        assert_eq!(exits_in(|second| Some(second.min(30)), |_| None), Some(40));
    }

    #[test]
    fn a_short_lease_does_not_make_a_stop_give_up_sooner() {
        assert_eq!(exits_under(|_| 50, |_| Some(0), |_| None), Some(10));
    }

    #[test]
    fn a_stop_follows_a_change_of_the_lease() {
        assert_eq!(exits_under(|second| if second < 30 { 9_600 } else { 200 }, |_| Some(0), |_| None), Some(40));
        assert_eq!(exits_under(|second| if second < 5 { 200 } else { 9_600 }, |_| Some(0), |_| None), Some(101));
    }

    #[test]
    fn a_stop_waits_for_its_own_records_and_not_for_later_ones() {
        assert_eq!(exits_in(|_| None, |_| Some(3)), Some(4));
        assert_eq!(exits_in(|_| None, Some), Some(10));
    }
}

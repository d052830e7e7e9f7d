//! Busy polling: keeping an event loop awake briefly after its work, in case more work arrives.
//!
//! While any task is ready to run, tokio polls its sockets without blocking. So a task that only yields turns the
//! loop's sleep into polling.

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use tokio::sync::Notify;
use tokio::task::{spawn_local, yield_now};

/// Spends processor time to avoid a thread's wake-up latency.
pub(crate) struct BusyPoll {
    limit: Duration,
    /// When the last work ended, or `None` if the loop is not polling.
    since: Cell<Option<Instant>>,
    begun: Notify,
}

impl BusyPoll {
    /// Enables busy polling, for up to `limit` at a time, on the current event loop. The loop must support
    /// `spawn_local`.
    pub(crate) fn start(limit: Duration) -> Rc<Self> {
        let busy_poll = Rc::new(Self { limit, since: Cell::new(None), begun: Notify::new() });
        spawn_local(busy_poll.clone().keep_awake());
        busy_poll
    }

    /// Polls until the limit has passed since `work_ended`.
    pub(crate) fn after(&self, work_ended: Instant) {
        if !self.limit.is_zero() && self.since.replace(Some(work_ended)).is_none() {
            self.begun.notify_one();
        }
    }

    /// Lets the loop sleep as soon as it has nothing to do.
    pub(crate) fn stop(&self) {
        self.since.set(None);
    }

    async fn keep_awake(self: Rc<Self>) {
        loop {
            self.begun.notified().await;
            while self.since.get().is_some_and(|since| since.elapsed() < self.limit) {
                yield_now().await;
            }
            self.stop();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    /// Whether an event loop goes to sleep within `wait` after `prepare` has run.
    fn sleeps(limit: Duration, prepare: impl FnOnce(&BusyPoll), wait: Duration) -> bool {
        let asleep = Arc::new(Notify::new());
        let tell = asleep.clone();
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().on_thread_park(move || tell.notify_one()).build_local(Default::default());
        runtime.unwrap().block_on(async {
            prepare(&BusyPoll::start(limit));
            tokio::time::timeout(wait, asleep.notified()).await.is_ok()
        })
    }

    #[test]
    fn a_loop_stays_awake_after_work_until_the_limit_or_a_stop() {
        let (moment, patience) = (Duration::from_millis(20), Duration::from_secs(60));
        let work = |busy_poll: &BusyPoll| busy_poll.after(Instant::now());
        let work_and_stop = |busy_poll: &BusyPoll| {
            work(busy_poll);
            busy_poll.stop();
        };
        assert!(!sleeps(HOUR, work, moment));
        assert!(sleeps(moment, work, patience));
        assert!(sleeps(HOUR, work_and_stop, patience));
        assert!(sleeps(HOUR, |_| {}, patience));
    }
}

//! The followers that have [deferred](edkv_core::replica::Shard::apply_deferred) some entries, and the loops that wait to
//! apply those.
//!
//! The last loop, which has the first worker, takes a shard at once. Each earlier loop helps only with shards that have
//! waited a little longer, so unused loops help before those of clients do.

use std::collections::VecDeque;
use std::time::Duration;

use ed_raft::Time;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// How long a shard waits for the first helper: about two beats, in which a loop that keeps up has cleared a burst.
const FIRST_HELP_AFTER: Duration = Duration::from_millis(4);
/// How much longer it waits for each further helper.
const MORE_HELP_AFTER: Duration = Duration::from_millis(1);

pub(crate) struct Deferred {
    /// Each shard once at most, with the time since when it has waited, oldest first.
    queue: Mutex<VecDeque<(u32, Time)>>,
    /// One for each loop, from the last to the first.
    calls: Vec<Notify>,
}

/// How many loops may take a shard that has `waited` so long.
fn loops_for(waited: Duration) -> usize {
    waited.checked_sub(FIRST_HELP_AFTER).map_or(1, |more| 2 + more.div_duration_f32(MORE_HELP_AFTER) as usize)
}

impl Deferred {
    pub(crate) fn new(loops: usize) -> Self {
        Self { queue: Mutex::default(), calls: (0..loops).map(|_| Notify::new()).collect() }
    }

    pub(crate) fn add(&self, shard: u32, now: Time) {
        let mut queue = self.queue.lock();
        queue.push_back((shard, now));
        let (_, oldest) = queue[0];
        drop(queue);
        self.call(now - oldest);
    }

    /// The oldest shard and its time, if the loop that is `rank` places from the last may take it.
    pub(crate) fn take(&self, rank: usize, now: Time) -> Option<(u32, Time)> {
        let mut queue = self.queue.lock();
        let taken = queue.pop_front_if(|(_, since)| rank < loops_for(now - *since))?;
        let next = queue.front().copied();
        drop(queue);
        next.inspect(|&(_, since)| self.call(now - since));
        Some(taken)
    }

    /// Waits until there may be something to [take](Self::take).
    pub(crate) async fn wait(&self, rank: usize) {
        self.calls[rank].notified().await;
    }

    fn call(&self, waited: Duration) {
        self.calls.iter().take(loops_for(waited)).for_each(Notify::notify_one);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_further_loop_takes_only_a_shard_that_has_waited_longer() {
        let (deferred, at) = (Deferred::new(3), |millis| Time::ZERO + Duration::from_millis(millis));
        (0..4).for_each(|shard| deferred.add(shard, at(0)));
        let taken = [(1, 3), (0, 0), (2, 4), (1, 4), (2, 5)].map(|(rank, now)| Some(deferred.take(rank, at(now))?.0));
        assert_eq!(taken, [None, Some(0), None, Some(1), Some(2)]);
    }
}

//! Keeping heavy commands from taking the client threads away from all other commands.
//!
//! The store bounds one command, but a crowd of connections can send any number that are just within the bound. So a
//! command first runs with [`Work::LIGHT`](edkv_store::Work::LIGHT). If that is too little, it is undone, and runs again
//! when its connection has the node's one [`Permit`]. Heavy commands thus run one at a time, for at most half of the time.
//! Shards take turns, so the heavy command of one shard, such as a large put, does not wait for the crowd on another.

use std::time::Duration;

use tokio::sync::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep_until};

/// Shorter pauses are added up, because a timer cannot keep them.
const SHORTEST_PAUSE: Duration = Duration::from_millis(2);

/// The queues for turns.
pub(crate) struct Pacer {
    /// Only the first in each of these waits in the node's queue.
    shards: Vec<Mutex<()>>,
    /// It holds the time at which the pause after the last turn ends.
    node: Mutex<Instant>,
}

/// Leave to run one heavy command. Dropping it begins a pause as long as the turn was.
pub(crate) struct Permit<'a> {
    pause_ends: MutexGuard<'a, Instant>,
    began: Instant,
    _shard: MutexGuard<'a, ()>,
}

impl Pacer {
    pub(crate) fn new(shards: u32) -> Self {
        Self { shards: (0..shards).map(|_| Mutex::default()).collect(), node: Mutex::new(Instant::now()) }
    }

    pub(crate) async fn permit(&self, shard: u32) -> Permit<'_> {
        let _shard = self.shards[shard as usize].lock().await;
        let pause_ends = self.node.lock().await;
        if *pause_ends > Instant::now() + SHORTEST_PAUSE {
            sleep_until(*pause_ends).await;
        }
        Permit { pause_ends, began: Instant::now(), _shard }
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        *self.pause_ends = self.began.max(*self.pause_ends) + 2 * self.began.elapsed();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn turns_take_at_most_half_of_the_time_however_short_they_are() {
        for length in [Duration::from_micros(200), Duration::from_millis(5)] {
            let (pacer, began) = (Pacer::new(1), Instant::now());
            for _ in 0..40 {
                let _permit = pacer.permit(0).await;
                std::thread::sleep(length);
            }
            drop(pacer.permit(0).await);
            assert!(began.elapsed() + SHORTEST_PAUSE >= 80 * length);
        }
    }
}

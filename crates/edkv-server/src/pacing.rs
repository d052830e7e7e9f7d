//! Keeping heavy commands from taking the client threads away from all other commands.
//!
//! The store bounds one command, but a crowd of connections can send any number that are just within the bound. So a
//! command first runs with [`Work::LIGHT`](edkv_store::Work::LIGHT). If that is too little, it is undone, and runs again
//! when its connection has the node's one [`Turn`]. Heavy commands thus run one at a time, in order of arrival, for at most
//! half of the time.

use std::time::Duration;

use tokio::sync::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep_until};

/// Shorter pauses are added up, because a timer cannot keep them.
const SHORTEST_PAUSE: Duration = Duration::from_millis(2);

/// The queue for turns. It holds the time at which the pause after the last turn ends.
pub(crate) struct Pacer(Mutex<Instant>);

/// Leave to run one heavy command. Dropping it begins a pause as long as the turn was.
pub(crate) struct Turn<'a> {
    pause_ends: MutexGuard<'a, Instant>,
    began: Instant,
}

impl Default for Pacer {
    fn default() -> Self {
        Self(Mutex::new(Instant::now()))
    }
}

impl Pacer {
    pub(crate) async fn turn(&self) -> Turn<'_> {
        let pause_ends = self.0.lock().await;
        if *pause_ends > Instant::now() + SHORTEST_PAUSE {
            sleep_until(*pause_ends).await;
        }
        Turn { pause_ends, began: Instant::now() }
    }
}

impl Drop for Turn<'_> {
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
            let (pacer, began) = (Pacer::default(), Instant::now());
            for _ in 0..40 {
                let _turn = pacer.turn().await;
                std::thread::sleep(length);
            }
            drop(pacer.turn().await);
            assert!(began.elapsed() + SHORTEST_PAUSE >= 80 * length);
        }
    }
}

//! Waking a task at a given microsecond.

use std::io;
use std::time::Instant;

use edkv_timer::{Alarm, Timer};
use tokio::task::yield_now;

/// A thread that sends this many requests a second is seldom idle, and would spend its few rests on being woken.
const RESTLESS_RATE: f64 = 150_000.0;

pub(crate) struct Pacer {
    timer: Timer,
    alarm: Alarm,
    sleeps: bool,
}

impl Pacer {
    /// For a thread that sends `rate` requests a second.
    pub(crate) fn new(rate: f64) -> io::Result<Self> {
        let timer = Timer::new()?;
        Ok(Self { alarm: timer.alarm()?, timer, sleeps: rate < RESTLESS_RATE })
    }

    /// Returns at `due`. The thread's other tasks and its sockets get a turn even if `due` has passed.
    pub(crate) async fn wait_until(&self, due: Instant) -> io::Result<()> {
        let wait = due.saturating_duration_since(Instant::now());
        if self.sleeps && !wait.is_zero() {
            self.alarm.forget();
            self.timer.ring_after(wait);
            return self.alarm.rung().await;
        }
        loop {
            yield_now().await;
            if Instant::now() >= due {
                return Ok(());
            }
        }
    }
}

//! Waking a task at a given microsecond without spinning.

use std::io;
use std::time::{Duration, Instant};

use edkv_timer::{Alarm, Timer};

pub(crate) struct Pacer {
    timer: Timer,
    alarm: Alarm,
}

impl Pacer {
    pub(crate) fn new() -> io::Result<Self> {
        let timer = Timer::new()?;
        Ok(Self { alarm: timer.alarm()?, timer })
    }

    /// Returns at `due`. The thread's other tasks and its sockets get a turn even if `due` has passed.
    pub(crate) async fn wait_until(&self, due: Instant) -> io::Result<()> {
        let wait = due.saturating_duration_since(Instant::now());
        if wait == Duration::ZERO {
            tokio::task::yield_now().await;
            return Ok(());
        }
        self.alarm.forget();
        self.timer.ring_after(wait);
        self.alarm.rung().await
    }
}

//! Waking a task at a given microsecond.

use std::future::poll_fn;
use std::io;
use std::task::Poll;
use std::time::Instant;

use edkv_timer::{Alarm, Timer};
use tokio::task::yield_now;

pub(crate) struct Pacer {
    timer: Timer,
    alarm: Alarm,
    sleeps: bool,
}

impl Pacer {
    /// A pacer that does not sleep busy-polls the clock instead.
    pub(crate) fn new(sleeps: bool) -> io::Result<Self> {
        let timer = Timer::new()?;
        Ok(Self { alarm: timer.alarm()?, timer, sleeps })
    }

    /// Returns at `due`. Always yields to the thread's other tasks and sockets, even if `due` has passed.
    pub(crate) async fn wait_until(&self, due: Instant) -> io::Result<()> {
        let wait = due.saturating_duration_since(Instant::now());
        if self.sleeps && !wait.is_zero() {
            self.alarm.forget();
            self.timer.fire_after(wait);
            self.alarm.fired().await?;
            go_last().await;
            return Ok(());
        }
        loop {
            yield_now().await;
            if Instant::now() >= due {
                return Ok(());
            }
        }
    }
}

/// Lets the tasks that are ready run first, with no further poll of the sockets. Answers that have come are then timed
/// before the next requests are written, which takes tens of microseconds for each node.
async fn go_last() {
    let mut has_waited = false;
    let once = poll_fn(|context| {
        if std::mem::replace(&mut has_waited, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    });
    once.await;
}

//! Waking a task at a given microsecond without spinning.
//!
//! Tokio's timers round up to a millisecond, which is the whole of a put's budget. A `timerfd` is a kernel timer with
//! no slack that the same event loop can wait for, beside the sockets.

use std::io;
use std::time::{Duration, Instant};

use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::net::unix::pipe;

/// To the event loop, the timer is a pipe that becomes readable when it expires.
pub(crate) struct Pacer(pipe::Receiver);

impl Pacer {
    pub(crate) fn new() -> io::Result<Self> {
        let timer = time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        Ok(Self(pipe::Receiver::from_owned_fd_unchecked(timer)?))
    }

    /// Returns at `due`. The thread's other tasks and its sockets get a turn even if `due` has passed.
    pub(crate) async fn wait_until(&self, due: Instant) -> io::Result<()> {
        let wait = due.saturating_duration_since(Instant::now());
        if wait == Duration::ZERO {
            tokio::task::yield_now().await;
            return Ok(());
        }
        let once =
            Itimerspec { it_interval: Timespec::default(), it_value: wait.try_into().map_err(io::Error::other)? };
        // Setting the timer forgets its last expiry. Telling the event loop so saves the system call of reading it.
        let _ = self.0.try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into()));
        time::timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once)?;
        self.0.readable().await
    }
}

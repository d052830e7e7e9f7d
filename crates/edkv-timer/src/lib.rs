//! Microseconds for event loops: a [`Timer`] that wakes one on time, and a [`BusyPoll`] that keeps one from sleeping.
//!
//! An event loop's own timers round up to a millisecond, which is the whole of a put's budget. A [`Timer`] is the
//! kernel's `timerfd`. It has no slack, any thread can set it, and the loop can wait for it beside its sockets: mio
//! through the file descriptor, and tokio through an [`Alarm`].
//!
//! ```
//! # use std::time::{Duration, Instant};
//! # tokio::runtime::Builder::new_current_thread().enable_io().build()?.block_on(async {
//! let timer = edkv_timer::Timer::new()?;
//! let alarm = timer.alarm()?;
//! for _ in 0..3 {
//!     let (began, wait) = (Instant::now(), Duration::from_micros(300));
//!     alarm.forget();
//!     timer.fire_after(wait);
//!     alarm.fired().await?;
//!     assert!(began.elapsed() >= wait);
//! }
//! # Ok::<(), std::io::Error>(()) })?;
//! # Ok::<(), std::io::Error>(())
//! ```

mod busy_poll;

use std::io;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::time::Duration;

use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::net::unix::pipe;

pub use self::busy_poll::BusyPoll;

/// Rings once for each time that it is set. A setting replaces the one before.
pub struct Timer(OwnedFd);

impl Timer {
    /// A timer that is not set.
    pub fn new() -> io::Result<Self> {
        Ok(Self(time::timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK)?))
    }

    /// Sets it to ring once `wait` has passed.
    pub fn fire_after(&self, wait: Duration) {
        self.set(TimerfdTimerFlags::empty(), wait);
    }

    /// Sets it to ring when the machine has been up for `uptime`, suspends included.
    pub fn fire_at(&self, uptime: Duration) {
        self.set(TimerfdTimerFlags::ABSTIME, uptime);
    }

    /// The means for a task on the current tokio runtime to wait for it.
    pub fn alarm(&self) -> io::Result<Alarm> {
        pipe::Receiver::from_owned_fd_unchecked(self.0.try_clone()?).map(Alarm)
    }

    fn set(&self, flags: TimerfdTimerFlags, time: Duration) {
        // To the kernel, zero means never.
        let it_value = time.max(Duration::from_nanos(1)).try_into().expect("its seconds fit in 63 bits");
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        time::timerfd_settime(&self.0, flags, &once).expect("the time is a valid one");
    }
}

impl AsRawFd for Timer {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_raw_fd()
    }
}

/// A [`Timer`] as tokio sees it: a pipe that becomes readable when it rings.
pub struct Alarm(pipe::Receiver);

impl Alarm {
    /// Forgets the last ring. Each ring is an event of its own, so this needs no system call to read the timer.
    pub fn forget(&self) {
        let _ = self.0.try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into()));
    }

    /// Waits until the timer has rung since it was last [forgotten](Self::forget).
    pub async fn fired(&self) -> io::Result<()> {
        self.0.readable().await
    }
}

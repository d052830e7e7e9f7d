//! Microsecond timing for event loops: a precise [`Timer`].
//!
//! An event loop's own timers round up to a millisecond, which is a put's whole latency budget. A [`Timer`] is a Linux
//! `timerfd`. It has no timer slack, any thread can set it, and an event loop can wait for it along with sockets: mio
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

use std::io;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::time::Duration;

use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::net::unix::pipe;

/// A one-shot timer. Setting the timer replaces any earlier deadline.
pub struct Timer(OwnedFd);

impl Timer {
    /// A timer that is not set.
    pub fn new() -> io::Result<Self> {
        Ok(Self(time::timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK)?))
    }

    /// Sets the timer to fire after `wait`.
    pub fn fire_after(&self, wait: Duration) {
        self.set(TimerfdTimerFlags::empty(), wait);
    }

    /// Sets the timer to fire when the machine's uptime, including suspends, reaches `uptime`.
    pub fn fire_at(&self, uptime: Duration) {
        self.set(TimerfdTimerFlags::ABSTIME, uptime);
    }

    /// Returns a handle with which a task on the current tokio runtime can wait for the timer.
    pub fn alarm(&self) -> io::Result<Alarm> {
        pipe::Receiver::from_owned_fd_unchecked(self.0.try_clone()?).map(Alarm)
    }

    fn set(&self, flags: TimerfdTimerFlags, time: Duration) {
        // To the kernel, zero means "disarm".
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

/// A [`Timer`] registered with tokio, as a descriptor that becomes readable when the timer fires.
pub struct Alarm(pipe::Receiver);

impl Alarm {
    /// Clears the readiness left by the last firing. Readiness is edge-triggered, so no system call is needed to read
    /// the timer.
    pub fn forget(&self) {
        let _ = self.0.try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into()));
    }

    /// Waits until the timer has fired since the last call to [`forget`](Self::forget).
    pub async fn fired(&self) -> io::Result<()> {
        self.0.readable().await
    }
}

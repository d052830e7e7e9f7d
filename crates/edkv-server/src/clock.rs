//! The node's only sources of time and chance.

use std::time::{Duration, UNIX_EPOCH};

use ed_raft::Time;
use edkv_core::replica::Now;
use rustix::time::{ClockId, clock_gettime};

/// Reads both clocks. The boot clock runs on through a suspend, as a lease requires, and nobody can set it.
pub(crate) fn now() -> Now {
    let time = Time(nanos(ClockId::Boottime));
    Now { time, unix_ms: UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64) }
}

/// A clock that is nearly free to read, and moves in steps of a few milliseconds.
pub(crate) fn coarse() -> Duration {
    Duration::from_nanos(nanos(ClockId::MonotonicCoarse))
}

/// The processor time that the calling thread has used.
pub(crate) fn worked() -> Duration {
    Duration::from_nanos(nanos(ClockId::ThreadCPUTime))
}

/// The processor time that the whole process has used.
pub(crate) fn process_worked() -> Duration {
    Duration::from_nanos(nanos(ClockId::ProcessCPUTime))
}

fn nanos(clock: ClockId) -> u64 {
    let reading = clock_gettime(clock);
    reading.tv_sec.max(0) as u64 * 1_000_000_000 + reading.tv_nsec as u64
}

pub(crate) fn entropy() -> u64 {
    getrandom::u64().expect("the operating system has randomness to give")
}

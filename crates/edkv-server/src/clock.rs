//! The node's clocks and its source of randomness.

use std::time::{Duration, UNIX_EPOCH};

use ed_raft::Time;
use edkv_core::replica::Now;
use rustix::time::{ClockId, clock_gettime};

/// Reads the boot clock and the wall clock. Leases use the boot clock, which keeps running during a suspend and cannot
/// be set.
pub(crate) fn now() -> Now {
    Now { time: boot_time(), unix_ms: UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64) }
}

pub(crate) fn boot_time() -> Time {
    crate::vmclock::check();
    Time::ZERO + read(nix::time::ClockId::CLOCK_BOOTTIME)
}

/// The boot clock without a time daemon's corrections, to within a millisecond. chrony slews by up to a twelfth.
pub(crate) fn unslewed_boot_time() -> Time {
    let monotonic = || read(nix::time::ClockId::CLOCK_MONOTONIC);
    loop {
        let (before, boot, raw) = (monotonic(), boot_time(), read(nix::time::ClockId::CLOCK_MONOTONIC_RAW));
        if monotonic().saturating_sub(before) < Duration::from_millis(1) {
            return Time::ZERO + (boot + raw - (Time::ZERO + before));
        }
    }
}

/// Through the C library, as the wall clock is read, so that a preloaded library can stop both.
fn read(clock: nix::time::ClockId) -> Duration {
    clock.now().expect("Linux has this clock").into()
}

/// A monotonic clock that is very cheap to read, with a resolution of a few milliseconds.
#[inline]
pub(crate) fn coarse() -> Time {
    Time(nanos(ClockId::MonotonicCoarse))
}

/// The CPU time that the calling thread has used.
pub(crate) fn thread_cpu_time() -> Duration {
    Duration::from_nanos(nanos(ClockId::ThreadCPUTime))
}

/// The CPU time that the whole process has used.
pub(crate) fn process_cpu_time() -> Duration {
    Duration::from_nanos(nanos(ClockId::ProcessCPUTime))
}

/// [`process_cpu_time`] in its two parts, by the kernel's count in hundredths of a second.
pub(crate) fn process_user_and_system_time() -> Option<[Duration; 2]> {
    let stat = std::fs::read_to_string("/proc/self/stat").ok()?;
    // These are the 14th and 15th fields. The second field ends in a bracket, and may hold spaces.
    let mut ticks = stat.rsplit_once(") ")?.1.split(' ').skip(11).map(str::parse::<u64>);
    Some([ticks.next()?.ok()?, ticks.next()?.ok()?].map(|ticks| Duration::from_millis(10 * ticks)))
}

#[inline]
fn nanos(clock: ClockId) -> u64 {
    let reading = clock_gettime(clock);
    reading.tv_sec.max(0) as u64 * 1_000_000_000 + reading.tv_nsec as u64
}

pub(crate) fn entropy() -> u64 {
    getrandom::u64().expect("the operating system has randomness to give")
}

//! Signs that this machine was paused while its boot clock stood still.
//!
//! Such a pause uses up no lease here, although other nodes may have taken over. Three things can show it: the wall clock
//! or the host's clock jumps ahead of the boot clock, or the hypervisor [reports a disruption](crate::vmclock). A wall
//! clock that is merely set ahead looks the same.

use std::fs::File;
use std::os::fd::AsFd;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::SeqCst};

use ed_raft::Time;
use edkv_core::replica::Now;
use parking_lot::Mutex;
use rustix::time::{DynamicClockId, clock_gettime_dynamic};

use crate::clock;
use crate::vmclock;

/// The names that udev gives to a clock of the host.
const HOST_CLOCKS: [&str; 3] = ["/dev/ptp_kvm", "/dev/ptp_hyperv", "/dev/ptp_vmware"];
/// A shorter pause is within the margin of a lease of the usual length.
const LEAST_JUMP_MS: i64 = 10;

static HOST_CLOCK: LazyLock<Option<File>> = LazyLock::new(|| HOST_CLOCKS.iter().find_map(|path| File::open(path).ok()));
static WALL_LEAD: Lead = Lead::new();
static HOST_LEAD: Lead = Lead::new();
static LAST_SIGN: AtomicU64 = AtomicU64::new(0);

/// How far another clock is ahead of the boot clock, in milliseconds.
struct Lead {
    last: AtomicI64,
    measuring: Mutex<()>,
}

impl Lead {
    const fn new() -> Self {
        // The first measurement is then no jump ahead.
        Self { last: AtomicI64::new(i64::MAX), measuring: Mutex::new(()) }
    }

    /// Calls `jumped` if the lead has grown. `rough` may be off, if its thread was held up between the two clocks.
    #[inline]
    fn review(&self, rough: i64, read_ms: impl Fn() -> Option<i64>, jumped: impl FnOnce()) {
        if rough.abs_diff(self.last.load(SeqCst)) < LEAST_JUMP_MS as u64 / 2 {
            return;
        }
        let _measuring = self.measuring.lock();
        let lead = loop {
            let (before, Some(other)) = (clock::boot_time(), read_ms()) else { return };
            if millis(clock::boot_time()) - millis(before) <= 1 {
                break other - millis(before);
            }
        };
        // Until the new lead is stored, every other thread waits above.
        if lead.saturating_sub(self.last.load(SeqCst)) >= LEAST_JUMP_MS {
            jumped();
        }
        self.last.store(lead, SeqCst);
    }
}

/// Looks for a new sign, and returns when the latest was noticed. `now` must have been read after the requests that
/// depend on the result.
#[inline]
pub(crate) fn last_sign(now: Now) -> Option<Time> {
    WALL_LEAD.review(now.unix_ms as i64 - millis(now.time), || Some(clock::now().unix_ms as i64), note_sign);
    if let Some(host) = host_ms() {
        HOST_LEAD.review(host - millis(clock::boot_time()), host_ms, note_sign);
    }
    vmclock::on_disruption(note_sign);
    Some(Time(LAST_SIGN.load(SeqCst))).filter(|&it| it != Time::ZERO)
}

fn note_sign() {
    LAST_SIGN.fetch_max(clock::boot_time().0, SeqCst);
    tracing::warn!("this machine may have been paused with its clocks, so requests wait until its leases are new");
}

fn host_ms() -> Option<i64> {
    let reading = clock_gettime_dynamic(DynamicClockId::Dynamic(HOST_CLOCK.as_ref()?.as_fd())).ok()?;
    Some(reading.tv_sec * 1000 + reading.tv_nsec / 1_000_000)
}

fn millis(time: Time) -> i64 {
    (time.0 / 1_000_000) as i64
}

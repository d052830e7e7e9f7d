//! Keeps a busy loop on one core, its *seat*, for as long as little else wants that core.
//!
//! A loop sleeps thousands of times a second, and Linux often wakes it on a core that another loop is using. One of the two
//! then waits for milliseconds, perhaps with a shard's lock. See journal/1050-where-a-slow-put-spends-its-time.md.

use std::io;
use std::os::fd::OwnedFd;

use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType};
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

/// A loop wants a seat if it runs for this share of its time.
const BUSY: f32 = 0.15;
/// A loop that waits for its core for this share of its time is better off wherever Linux puts it.
const CROWDED: f32 = 0.15;
/// A loop takes or leaves a seat once so many periods in a row have spoken for that.
const PERIODS: u32 = 3;

/// The calling thread's seat, if it has one.
#[derive(Default)]
pub(super) struct Seat {
    /// A socket that is never used. Only one loop on the machine can hold its name, whichever node that loop belongs to.
    claim: Option<OwnedFd>,
    periods_for_a_change: u32,
}

impl Seat {
    /// Call this with the shares of each period for which the thread was `running`, and `waiting` for a core.
    pub(super) fn review(&mut self, running: f32, waiting: f32) {
        let wants_change = (running > BUSY && waiting < CROWDED) != self.is_taken();
        self.periods_for_a_change = if wants_change { self.periods_for_a_change + 1 } else { 0 };
        if self.periods_for_a_change < PERIODS {
            return;
        }
        self.periods_for_a_change = 0;
        match self.claim.take() {
            Some(_) => roam(),
            // Another loop may have the core, or a sandbox may refuse. Either only costs latency.
            None => self.claim = take(sched_getcpu()).ok(),
        }
    }

    pub(super) fn is_taken(&self) -> bool {
        self.claim.is_some()
    }
}

fn take(core: usize) -> io::Result<OwnedFd> {
    if core >= CpuSet::MAX_CPU {
        return Err(io::ErrorKind::Unsupported.into());
    }
    let claim = rustix::net::socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    rustix::net::bind(&claim, &SocketAddrUnix::new_abstract_name(format!("edkv-core-{core}").as_bytes())?)?;
    let mut only = CpuSet::new();
    only.set(core);
    sched_setaffinity(None, &only)?;
    Ok(claim)
}

/// Lets the calling thread run wherever the process's main thread may.
pub(super) fn roam() {
    _ = sched_getaffinity(Some(rustix::process::getpid())).and_then(|all| sched_setaffinity(None, &all));
}

//! Keeps a busy loop on one core, its *seat*.
//!
//! A loop sleeps thousands of times a second, and in a virtual machine Linux wakes it on another core nearly every time.
//! Its caches are then cold, and often a second loop is there, which may hold a shard's lock.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

/// A loop takes a seat after so many busy periods in a row, in which it had a core to itself.
const SETTLED_AFTER: u32 = 3;
/// It leaves after so many others.
const LEAVES_AFTER: u32 = 3;

#[derive(Default)]
pub(super) struct Seat {
    /// A name that only one loop on the machine can hold, whichever node it belongs to.
    claim: Option<UnixDatagram>,
    /// The periods in a row that have spoken for a change.
    doubts: u32,
}

impl Seat {
    pub(super) fn review(&mut self, wants_seat: bool) {
        self.doubts = if wants_seat == self.claim.is_some() { 0 } else { self.doubts + 1 };
        if wants_seat && self.doubts >= SETTLED_AFTER {
            self.claim = take(sched_getcpu()).ok();
            self.doubts *= u32::from(self.claim.is_none());
        } else if !wants_seat && self.doubts >= LEAVES_AFTER {
            _ = sched_getaffinity(Some(rustix::process::getpid())).and_then(|all| sched_setaffinity(None, &all));
            *self = Self::default();
        }
    }
}

fn take(core: usize) -> std::io::Result<UnixDatagram> {
    let claim = UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(format!("edkv-core-{core}"))?)?;
    let mut only = CpuSet::new();
    only.set(core);
    sched_setaffinity(None, &only)?;
    Ok(claim)
}

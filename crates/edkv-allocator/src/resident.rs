//! Keeps freed memory from taking the process past its ceiling.
//!
//! Freed memory stays resident until it is released, and a new block may lie elsewhere. So any allocation may grow the
//! process by its whole size. Each is taken from the *headroom* that the kernel last reported, and the thread that uses the
//! headroom up asks the kernel again. If the process is at its ceiling, that thread releases memory before it allocates.
//! The bound therefore depends on no other thread being scheduled.
//!
//! Nothing here allocates.

use std::sync::Mutex;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use super::statm::bytes;
use super::{GAUGES, cache, huge, pages};

/// A process that a release has left at its ceiling releases again after allocating one part in so many of the ceiling.
const RETRY_DIVISOR: u64 = 128;
/// While memory is plentiful, a heap with huge pages may keep so many free bytes, and (below) one part in so many of its size.
const KEPT_BYTES: u64 = 64 << 20;
const KEPT_DIVISOR: u64 = 4;

/// What may be allocated before the kernel is asked again.
static HEADROOM: AtomicI64 = AtomicI64::new(0);
/// mimalloc lets one thread release at a time, and returns at once to any other.
static RELEASING: Mutex<()> = Mutex::new(());

/// Call before allocating `size` bytes. Unless it `may_wait`, the thread goes ahead of a release that is under way.
#[inline(never)]
pub(super) fn make_room(size: u64, may_wait: bool) {
    let ceiling = GAUGES.ceiling.load(Relaxed);
    if ceiling == 0 || HEADROOM.fetch_sub(size as i64, Relaxed) >= size as i64 {
        return;
    }
    let mut resident = bytes();
    if resident + size > ceiling {
        let releasing = if may_wait { RELEASING.lock().ok() } else { RELEASING.try_lock().ok() };
        let Some(_releasing) = releasing else { return };
        resident = release_and_measure();
    }
    // Half, because other threads have yet to touch some of what they have allocated.
    let headroom = ceiling.saturating_sub(resident + size) / 2;
    HEADROOM.store(headroom.max(ceiling / RETRY_DIVISOR) as i64, Relaxed);
}

/// Gives free memory back to the system.
pub(super) fn release() {
    let _releasing = RELEASING.lock();
    release_and_measure();
    // The ceiling may have been lowered.
    HEADROOM.store(0, Relaxed);
}

/// See [`Allocator::trim`](crate::Allocator::trim).
pub(super) fn trim() {
    let heap = GAUGES.heap.load(Relaxed).max(0) as u64;
    let unused = bytes().saturating_sub(heap + pages::free_bytes() as u64);
    let stranded = GAUGES.stranded.fetch_min(unused, Relaxed).min(unused);
    // Nearly every huge page has some free part, so a release splits nearly all of them, for good.
    if huge::may_be_in_use() && unused - stranded < KEPT_BYTES + heap / KEPT_DIVISOR {
        pages::release_idle();
        GAUGES.after_release.fetch_min(bytes(), Relaxed);
    } else {
        release();
    }
}

#[expect(unsafe_code, reason = "mimalloc has no safe wrapper of this")]
fn release_and_measure() -> u64 {
    let heap_before = GAUGES.heap.load(Relaxed);
    cache::release();
    pages::release();
    // SAFETY: it has no preconditions, and touches only memory that is free.
    unsafe { libmimalloc_sys::mi_collect(true) };
    huge::note_release();
    let resident = bytes();
    // What other threads have freed meanwhile is not stranded: the next release takes it.
    let heap = heap_before.max(GAUGES.heap.load(Relaxed)).max(0) as u64;
    GAUGES.after_release.store(resident, Relaxed);
    GAUGES.stranded.store(resident.saturating_sub(heap), Relaxed);
    resident
}

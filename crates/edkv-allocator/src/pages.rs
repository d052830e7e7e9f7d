//! Medium and large blocks, each made of whole pages, so that each can be released by itself.
//!
//! mimalloc packs such blocks into runs of up to 4 MiB, one for each size and each thread, and releases only a run that is
//! empty and that no thread owns. A buffer passes through many sizes as it grows, so a node's threads stranded a third of a
//! small `max_memory` that way. Here all threads share one list of free blocks for each size.
//!
//! mimalloc gives a large block a run of its own, but reuses that memory for runs of small blocks. Each such run is then
//! resident in full, however little of it is used, and a node's threads own hundreds between them.
//!
//! Addresses are kept for their size for good. To unmap blocks one by one would use up the kernel's limit on mappings.

use std::ptr;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};

/// Where the system's pages are larger, a release leaves those that a block shares with its neighbours.
pub(super) const STEP_BYTES: usize = 4 << 10;
/// Rounding would waste too much of a smaller block. A larger one is rare.
pub(super) const SIZES: std::ops::RangeInclusive<usize> = (16 << 10) + 1..=32 << 20;
/// Beyond this size, blocks differ by [`LARGE_STEP_BYTES`].
const MEDIUM_BYTES: usize = 512 << 10;
const LARGE_STEP_BYTES: usize = 64 << 10;
const MEDIUM_CLASSES: usize = MEDIUM_BYTES / STEP_BYTES;
const CLASSES: usize = class_of(*SIZES.end()) + 1;
/// Free large blocks of other sizes are released to make room for a new one, beyond this total. Otherwise each size
/// would keep its own peak until the next [`release`], which only a running node calls.
const SPARE_LARGE_BYTES: usize = 16 << 20;
/// Each release interrupts every core that runs the process, and hundreds in a row stall its loops. So idle blocks are
/// released with this pause after each, but (below) only so many times: the caller has other duties.
const PAUSE: Duration = Duration::from_millis(1);
const MOST_PAUSES: usize = 1000;
/// How much address space is mapped at a time.
const REGION_BYTES: usize = 64 << 20;

/// The free blocks of each size: those that are resident, and those that have been released.
static FREE: [Mutex<[List; 2]>; CLASSES] = [const { Mutex::new([List::EMPTY; 2]) }; CLASSES];
/// The size of the large blocks that are free and resident.
static FREE_LARGE_BYTES: AtomicUsize = AtomicUsize::new(0);
/// The addresses that no block has had yet.
static UNUSED: Mutex<std::ops::Range<usize>> = Mutex::new(0..0);

/// A stack of addresses. It takes its memory straight from mimalloc, since a `Vec` would come back here.
struct List {
    blocks: usize,
    len: usize,
    capacity: usize,
    /// How many blocks at the bottom have been there since the last [`release_idle`].
    idle: usize,
}

#[expect(unsafe_code, reason = "an allocator cannot be written without it")]
impl List {
    const EMPTY: Self = Self { blocks: 0, len: 0, capacity: 0, idle: 0 };

    fn blocks(&self) -> *mut usize {
        ptr::with_exposed_provenance_mut(self.blocks)
    }

    /// With no memory for a longer list, the block is lost.
    fn push(&mut self, block: usize) {
        if self.len == self.capacity {
            let capacity = 2 * self.capacity + 8;
            // SAFETY: `blocks` is null or mimalloc's, and only this list points to it.
            let blocks = unsafe { libmimalloc_sys::mi_realloc(self.blocks().cast(), capacity * size_of::<usize>()) };
            if blocks.is_null() {
                return;
            }
            (self.blocks, self.capacity) = (blocks.expose_provenance(), capacity);
        }
        // SAFETY: `len` is less than `capacity`.
        unsafe { self.blocks().add(self.len).write(block) };
        self.len += 1;
    }

    fn pop(&mut self) -> Option<usize> {
        self.len = self.len.checked_sub(1)?;
        self.idle = self.idle.min(self.len);
        // SAFETY: `push` wrote this place.
        Some(unsafe { self.blocks().add(self.len).read() })
    }
}

/// What a `size` within [`SIZES`] is rounded up to a multiple of.
pub(super) const fn step_for(size: usize) -> usize {
    if size <= MEDIUM_BYTES { STEP_BYTES } else { LARGE_STEP_BYTES }
}

const fn class_of(bytes: usize) -> usize {
    if bytes <= MEDIUM_BYTES { bytes / STEP_BYTES } else { MEDIUM_CLASSES + (bytes - MEDIUM_BYTES) / LARGE_STEP_BYTES }
}

fn bytes_of(class: usize) -> usize {
    class.min(MEDIUM_CLASSES) * STEP_BYTES + class.saturating_sub(MEDIUM_CLASSES) * LARGE_STEP_BYTES
}

/// A block of `bytes`, which is a multiple of [its step](step_for) within [`SIZES`]. It is null if the system has no more.
pub(super) fn take(bytes: usize) -> *mut u8 {
    let class = class_of(bytes);
    let block = pop_resident(class).or_else(|| {
        if bytes > MEDIUM_BYTES {
            release_large(bytes);
        }
        FREE[class].lock().ok()?[1].pop()
    });
    ptr::with_exposed_provenance_mut(block.or_else(|| take_unused(bytes)).unwrap_or(0))
}

fn pop_resident(class: usize) -> Option<usize> {
    let block = FREE[class].lock().ok()?[0].pop()?;
    if class > MEDIUM_CLASSES {
        FREE_LARGE_BYTES.fetch_sub(bytes_of(class), Relaxed);
    }
    Some(block)
}

/// Releases `bytes` of free large blocks, unless no more than [`SPARE_LARGE_BYTES`] are left.
fn release_large(mut bytes: usize) {
    for class in MEDIUM_CLASSES + 1..CLASSES {
        while bytes > 0 && FREE_LARGE_BYTES.load(Relaxed) > SPARE_LARGE_BYTES && release_one(class) {
            bytes = bytes.saturating_sub(bytes_of(class));
        }
    }
}

#[expect(unsafe_code, reason = "an allocator cannot be written without it")]
fn take_unused(bytes: usize) -> Option<usize> {
    let mut unused = UNUSED.lock().ok()?;
    if unused.len() < bytes {
        let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::NORESERVE);
        // SAFETY: the kernel chooses the address, so the mapping replaces none. The advice changes no byte.
        let region = unsafe { mmap_anonymous(ptr::null_mut(), REGION_BYTES, access, flags) }.ok()?;
        _ = unsafe { madvise(region, REGION_BYTES, Advice::LinuxNoHugepage) };
        *unused = region.expose_provenance()..region.addr() + REGION_BYTES;
    }
    unused.start += bytes;
    Some(unused.start - bytes)
}

/// Takes a block back.
///
/// # Safety
///
/// [`take`] must have returned it for `bytes`, and it must be used no more.
#[expect(unsafe_code, reason = "an allocator cannot be written without it")]
pub(super) unsafe fn keep(block: *mut u8, bytes: usize) {
    if let Ok(mut lists) = FREE[class_of(bytes)].lock() {
        if bytes > MEDIUM_BYTES {
            FREE_LARGE_BYTES.fetch_add(bytes, Relaxed);
        }
        lists[0].push(block.expose_provenance());
    }
}

/// Gives the memory of the free blocks back to the system.
pub(super) fn release() {
    for (class, lists) in FREE.iter().enumerate() {
        let count = lists.lock().map_or(0, |lists| lists[0].len);
        _ = (0..count).all(|_| release_one(class));
    }
}

/// Releases as many blocks of each size as have not been needed since the last call. A steady load keeps its buffers.
pub(super) fn release_idle() {
    let mut pauses = std::iter::repeat_n(PAUSE, MOST_PAUSES);
    for (class, lists) in FREE.iter().enumerate() {
        let count = lists.lock().map_or(0, |lists| lists[0].idle);
        // A burst may take some of the blocks during a pause.
        let is_idle = || lists.lock().is_ok_and(|lists| lists[0].idle > 0);
        for _ in (0..count).take_while(|_| is_idle() && release_one(class)) {
            pauses.next().into_iter().for_each(std::thread::sleep);
        }
        _ = lists.lock().map(|mut lists| lists[0].idle = lists[0].len);
    }
}

/// The size of the blocks that are free and resident.
pub(super) fn free_bytes() -> usize {
    FREE.iter().enumerate().map(|(class, lists)| lists.lock().map_or(0, |lists| lists[0].len) * bytes_of(class)).sum()
}

/// Returns whether the class had a block to release. No list is locked during the call to the kernel.
#[expect(unsafe_code, reason = "an allocator cannot be written without it")]
fn release_one(class: usize) -> bool {
    let (Some(block), page) = (pop_resident(class), rustix::param::page_size()) else { return false };
    let (start, end) = (block.next_multiple_of(page), (block + bytes_of(class)) / page * page);
    // SAFETY: the pages lie within a block that is free, and is on no list.
    _ = unsafe { madvise(ptr::with_exposed_provenance_mut(start), end.saturating_sub(start), Advice::LinuxDontNeed) };
    _ = FREE[class].lock().map(|mut lists| lists[1].push(block));
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_size_of_block_has_a_class_of_its_own() {
        for size in SIZES.step_by(1024).chain([*SIZES.end()]) {
            let bytes = size.next_multiple_of(step_for(size));
            assert!(class_of(bytes) < CLASSES && bytes_of(class_of(bytes)) == bytes, "{size}");
        }
    }
}

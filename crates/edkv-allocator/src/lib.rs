//! The global allocator: mimalloc, behind a `cache` of small blocks, with a count of allocated bytes.
//! Medium and large blocks come from `pages` instead.
//!
//! [`tune`] changes two of mimalloc's defaults:
//!
//! - mimalloc returns freed memory to the system after a second, on whichever thread next allocates. That thread
//!   usually has a put to answer, and the return can take tens of milliseconds. So a node returns memory on a dedicated
//!   thread, and an allocating thread does so only at the ceiling (`resident`).
//! - mimalloc gives a page back to the thread that first filled the page, as soon as that thread frees a block there.
//!   But a node parks threads when load falls, and the free space in their pages would be unusable. So a page goes to
//!   whichever thread next needs one.

mod cache;
mod gauges;
mod huge;
mod pages;
mod resident;
mod statm;

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ffi::c_long;
use std::sync::atomic::Ordering;

use libmimalloc_sys::{mi_malloc, mi_option_set, mi_option_t, mi_realloc, mi_thread_init, mi_version, mi_zalloc};
use mimalloc::MiMalloc;

pub use self::cache::bypass as bypass_cache;
pub use self::gauges::{Allocator, Gauges};

static GAUGES: Gauges = Gauges::new();

thread_local! {
    /// What this thread has allocated, and what it has freed, since it last told [`GAUGES`].
    static UNCOUNTED: Cell<(usize, usize)> = const { Cell::new((0, 0)) };
}

/// A thread updates the shared count only in steps of this size, to avoid contention.
const MAX_UNCOUNTED: usize = 128 << 10;
/// The major version of mimalloc whose options have the numbers below. Another gives them to other options.
const MIMALLOC_VERSION: i32 = 3;
/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY: mi_option_t = 15;
/// `mi_option_page_reclaim_on_free`, which the bindings do not name.
const RECLAIM_ON_FREE: mi_option_t = 35;
const NEVER: c_long = -1;
/// One day. "Never" would disable `mi_collect` too.
const LONG_DELAY_MS: c_long = 24 * 60 * 60 * 1000;

/// The allocator. A program makes it its `#[global_allocator]`.
pub struct Counting;

/// The block size for `size` bytes. mimalloc has four size classes for each power of two, and then steps of 64 KiB.
#[inline]
fn block_bytes(size: usize) -> usize {
    let step = if pages::SIZES.contains(&size) {
        pages::step_for(size)
    } else {
        (size.next_power_of_two() / 8).clamp(8, 64 << 10)
    };
    (size + step - 1) & !(step - 1)
}

/// Whether any mimalloc block is aligned enough for `layout`. mimalloc's aligned calls may choose a larger block.
#[inline]
fn is_plain(layout: Layout) -> bool {
    layout.align() <= align_of::<usize>()
}

#[inline]
fn is_paged(size: usize, layout: Layout) -> bool {
    pages::SIZES.contains(&size) && layout.align() <= pages::STEP_BYTES
}

#[inline]
fn is_cached(layout: Layout) -> bool {
    layout.size() <= cache::MAX_BLOCK_BYTES && is_plain(layout)
}

/// Call before allocating. Returns once there is room, as far as releasing free memory can make it.
#[inline]
fn count(allocating: usize, freeing: usize) {
    let (allocated, freed) = UNCOUNTED.get();
    let (allocated, freed) = (allocated + allocating, freed + freeing);
    if allocated.max(freed) < MAX_UNCOUNTED {
        return UNCOUNTED.set((allocated, freed));
    }
    UNCOUNTED.set((0, 0));
    GAUGES.heap.fetch_add(allocated as i64 - freed as i64, Ordering::Relaxed);
    enrol_thread();
    resident::make_room(allocated as u64, allocating >= MAX_UNCOUNTED);
}

/// mimalloc learns of a thread at its first allocation there, and reuses no block that an unknown thread frees in a full
/// run. The garbage thread only frees, and the cache may serve the few allocations of its start.
#[expect(unsafe_code, reason = "mimalloc has no safe wrapper of this")]
fn enrol_thread() {
    // SAFETY: it has no preconditions, and returns at once for a thread that mimalloc knows.
    unsafe { mi_thread_init() }
}

// SAFETY: a block's layout tells whether it is mimalloc's or of `pages`. A plain one has all of `block_bytes`, so it fits any plain layout of its size
// class. Neither counting nor the cache allocates or panics.
//
// Nothing here is inlined: with thin LTO, LLVM 22 crashes if it is.
#[expect(unsafe_code, reason = "an allocator cannot be written without it")]
unsafe impl GlobalAlloc for Counting {
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let bytes = block_bytes(layout.size());
        count(bytes, 0);
        match is_cached(layout).then(|| cache::take(layout.size())).flatten() {
            Some(block) => block,
            None if is_paged(layout.size(), layout) => pages::take(bytes),
            None if is_plain(layout) => huge::note(unsafe { mi_malloc(bytes).cast() }, bytes),
            None => unsafe { MiMalloc.alloc(layout) },
        }
    }

    #[inline(never)]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if is_paged(layout.size(), layout) {
            let block = unsafe { self.alloc(layout) };
            if !block.is_null() {
                unsafe { block.write_bytes(0, layout.size()) };
            }
            return block;
        }
        let bytes = block_bytes(layout.size());
        count(bytes, 0);
        unsafe { if is_plain(layout) { mi_zalloc(bytes).cast() } else { MiMalloc.alloc_zeroed(layout) } }
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let bytes = block_bytes(layout.size());
        count(0, bytes);
        if is_paged(layout.size(), layout) {
            unsafe { pages::keep(block, bytes) }
        } else if !(is_cached(layout) && unsafe { cache::keep(block, layout.size()) }) {
            unsafe { MiMalloc.dealloc(block, layout) }
        }
    }

    #[inline(never)]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        if is_paged(layout.size(), layout) && is_paged(size, layout) && block_bytes(size) == block_bytes(layout.size())
        {
            return block;
        }
        if is_paged(layout.size(), layout) || is_paged(size, layout) {
            let moved = unsafe { self.alloc(Layout::from_size_align_unchecked(size, layout.align())) };
            if !moved.is_null() {
                unsafe {
                    moved.copy_from_nonoverlapping(block, size.min(layout.size()));
                    self.dealloc(block, layout);
                }
            }
            return moved;
        }
        let bytes = block_bytes(size);
        count(bytes, block_bytes(layout.size()));
        unsafe {
            if is_plain(layout) {
                mi_realloc(block.cast(), bytes).cast()
            } else {
                MiMalloc.realloc(block, layout, size)
            }
        }
    }
}

/// Configures the allocator for a node. Call this before any other thread is started.
///
/// # Panics
///
/// If the program was built with another major version of mimalloc.
#[expect(unsafe_code, reason = "mimalloc has no safe wrapper of these")]
pub fn tune() -> Allocator {
    // SAFETY: no other thread is reading the options.
    unsafe {
        assert_eq!(mi_version() / 10_000, MIMALLOC_VERSION, "this edkv was built with the wrong version of mimalloc");
        mi_option_set(PURGE_DELAY, LONG_DELAY_MS);
        mi_option_set(RECLAIM_ON_FREE, NEVER);
    }
    huge::only_on_request();
    statm::open();
    Allocator {
        gauges: &GAUGES,
        resident_bytes: statm::bytes,
        release: resident::release,
        trim: resident::trim,
        set_loading: huge::set_loading,
        bypass_cache: cache::bypass,
        prepare_huge_pages: huge::prepare_for_ever,
    }
}

#[cfg(test)]
mod tests {
    #[global_allocator]
    static ALLOCATOR: super::Counting = super::Counting;

    #[test]
    #[expect(unsafe_code, reason = "mimalloc has no safe wrapper of this")]
    fn blocks_are_counted_at_their_real_size() {
        for size in [8, 64, 65, 130, 1000, 4097, 16_384] {
            // SAFETY: it has no preconditions.
            assert_eq!(super::block_bytes(size), unsafe { libmimalloc_sys::mi_good_size(size) }, "{size}");
        }
    }

    /// Option numbers are not a stable part of mimalloc's interface, so identify each by its default and its
    /// neighbours' defaults.
    #[test]
    #[expect(unsafe_code, reason = "mimalloc has no safe wrapper of this")]
    fn the_options_are_those_that_we_mean() {
        // SAFETY: no test sets an option.
        let default = |option| unsafe { libmimalloc_sys::mi_option_get(option) };
        assert_eq!(default(super::PURGE_DELAY), 1000);
        assert_eq!([-1, 0, 1].map(|beside| default(super::RECLAIM_ON_FREE + beside)), [10_000, 0, 2]);
    }

    #[test]
    fn a_release_spoils_no_block_that_is_in_use_and_a_reused_block_is_zeroed() {
        let sizes = [16 << 10, (16 << 10) + 1, 70_000, 512 << 10, (512 << 10) + 1];
        for round in 1..=4 {
            let mut blocks: Vec<_> = sizes.repeat(4).into_iter().map(|size| vec![0; size]).collect();
            assert!(blocks.iter().flatten().all(|&byte| byte == 0));
            blocks.iter_mut().for_each(|block| block.fill(round));
            let mut kept: Vec<_> = blocks.into_iter().step_by(2).collect();
            if round % 2 == 0 {
                super::pages::release();
            }
            kept.iter_mut().for_each(|block| block.extend_from_within(..));
            assert!(kept.iter().flatten().all(|&byte| byte == round));
        }
    }

    /// The small blocks' run would be resident in full, however few of them there are, and no release could free it.
    #[test]
    fn no_small_block_lies_where_a_large_one_was() {
        let large = [600_000, 1_000_000, 4_000_000].repeat(4).into_iter().map(|size| vec![1_u8; size]);
        let large: Vec<_> = large.collect();
        let places: Vec<_> = large.iter().map(|it| it.as_ptr().addr()..it.as_ptr().addr() + it.len()).collect();
        drop(large);
        // A new thread needs new runs.
        let small = std::thread::spawn(|| (1..=2048).map(|words| vec![1_u64; words]).collect::<Vec<_>>());
        let is_misplaced = |block: &&Vec<u64>| places.iter().any(|place| place.contains(&block.as_ptr().addr()));
        assert_eq!(small.join().unwrap().iter().filter(is_misplaced).count(), 0);
    }

    #[test]
    #[expect(unsafe_code, reason = "mimalloc has no safe wrapper of this")]
    fn what_a_thread_frees_is_reused_although_that_thread_never_allocates() {
        let allocate = |count| (0..count).map(|_| vec![1_u8; 3584]).collect::<Vec<_>>();
        let mut blocks = allocate(8000);
        let places: std::collections::HashSet<_> = blocks.iter().map(|it| it.as_ptr().addr()).collect();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                // SAFETY: it has no preconditions. It leaves the thread as if the cache had served its start.
                unsafe { libmimalloc_sys::mi_thread_done() };
                blocks.iter_mut().step_by(2).for_each(|block| *block = Vec::new());
            });
        });
        let reused = allocate(4000).iter().filter(|it| places.contains(&it.as_ptr().addr())).count();
        assert!(reused > 2000, "{reused} of 4000");
    }

    /// A block reused for a size that it cannot hold, or handed out twice, would corrupt another block's bytes.
    #[test]
    fn blocks_that_cross_threads_and_change_size_keep_their_bytes() {
        let (sender, receiver) = std::sync::mpsc::sync_channel::<Vec<Vec<u8>>>(4);
        let filled = |len: usize| {
            let mut bytes = if len.is_multiple_of(3) { vec![0; len / 2] } else { Vec::new() };
            bytes.reserve_exact(len - bytes.len());
            bytes.clear();
            bytes.resize(len, len as u8);
            bytes
        };
        let producer = std::thread::spawn(move || {
            for round in 0..200 {
                sender.send((1..1200).map(|len| filled((len * 7 + round) % 1200 + 1)).collect()).unwrap();
            }
        });
        for (round, blocks) in receiver.into_iter().enumerate() {
            assert!(blocks.iter().all(|bytes| *bytes == filled(bytes.len())));
            if round % 50 == 0 {
                super::cache::release();
            }
        }
        producer.join().unwrap();
    }
}

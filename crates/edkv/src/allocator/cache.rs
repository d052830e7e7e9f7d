//! Small blocks that were freed lately, kept for the next allocations of their size.
//!
//! A put allocates one record and frees another, which is old and lies anywhere in the heap. mimalloc links a freed block
//! into a list in the block's page, so a free misses the cache on the page's header, and an allocation misses on each link
//! in turn. Here the blocks' addresses are in arrays. A free touches no memory of the heap, and the blocks that will be
//! handed out next can be prefetched together.
//!
//! Each thread has a short stack for each size. All threads share a long one, because a leader allocates a record on a
//! client thread and frees it on a replication worker. No thread waits for the shared stack: mimalloc serves instead.

use std::cell::RefCell;
use std::ptr;
use std::sync::Mutex;

use super::block_bytes;

/// A larger block costs more to fill than to find.
pub(super) const MAX_BLOCK_BYTES: usize = 1024;
const SIZES: usize = size_class(MAX_BLOCK_BYTES) + 1;
/// How many blocks move between a thread's stack and the shared one at a time. A thread keeps up to twice as many.
const BATCH: usize = 16;
/// Bound each shared stack. A commit frees thousands of records at once.
const SHARED_BLOCKS: usize = 4096;
const SHARED_BYTES: usize = 512 << 10;
/// How many allocations of its size before its own a block is prefetched.
const PREFETCH_AHEAD: usize = 2;
const LINE_BYTES: usize = 64;
/// The processor follows a longer block by itself.
const PREFETCH_BYTES: usize = 320;

static SHARED: [Mutex<Stack<SHARED_BLOCKS>>; SIZES] = [const { Mutex::new(Stack::EMPTY) }; SIZES];

thread_local! {
    static LOCAL: RefCell<[Stack<{ 2 * BATCH }>; SIZES]> = const { RefCell::new([Stack::EMPTY; SIZES]) };
}

/// The addresses of free blocks of one size, which the stack owns.
struct Stack<const CAPACITY: usize> {
    len: usize,
    blocks: [usize; CAPACITY],
}

impl<const CAPACITY: usize> Stack<CAPACITY> {
    const EMPTY: Self = Self { len: 0, blocks: [0; CAPACITY] };

    fn push(&mut self, blocks: &[usize]) {
        self.blocks[self.len..][..blocks.len()].copy_from_slice(blocks);
        self.len += blocks.len();
    }

    fn pop(&mut self, count: usize) -> Option<&[usize]> {
        self.len = self.len.checked_sub(count)?;
        Some(&self.blocks[self.len..][..count])
    }

    #[expect(unsafe_code, reason = "an allocator cannot be written without it")]
    fn free(&mut self, count: usize) {
        for &block in self.pop(count).unwrap_or_default() {
            // SAFETY: by the contract of `keep`, the block is mimalloc's and nothing else uses it.
            unsafe { libmimalloc_sys::mi_free(ptr::with_exposed_provenance_mut(block)) }
        }
    }
}

impl<const CAPACITY: usize> Drop for Stack<CAPACITY> {
    fn drop(&mut self) {
        self.free(self.len);
    }
}

/// Numbers the results of [`block_bytes`] from 0.
const fn size_class(size: usize) -> usize {
    let shift = ((size - 1) | 32).ilog2() - 2;
    4 * (shift as usize - 3) + ((size - 1) >> shift)
}

/// A free block of `block_bytes(size)`, if there is one. `size` is at most [`MAX_BLOCK_BYTES`].
#[inline]
pub(super) fn take(size: usize) -> Option<*mut u8> {
    let take = |stacks: &RefCell<[Stack<_>; SIZES]>| {
        let local = &mut stacks.borrow_mut()[size_class(size)];
        if local.len == 0 {
            refill(local, size)?;
        }
        // Most of a block was not in the processor's cache when it was freed.
        local.len.checked_sub(1 + PREFETCH_AHEAD).inspect(|&ahead| prefetch(local.blocks[ahead], size));
        Some(local.pop(1)?[0])
    };
    LOCAL.try_with(take).ok()?.map(ptr::with_exposed_provenance_mut)
}

#[inline(never)]
fn refill(local: &mut Stack<{ 2 * BATCH }>, size: usize) -> Option<()> {
    local.push(SHARED[size_class(size)].try_lock().ok()?.pop(BATCH)?);
    local.blocks[..BATCH].iter().rev().for_each(|&block| prefetch(block, size));
    Some(())
}

#[inline]
fn prefetch(block: usize, size: usize) {
    let lines = (block / LINE_BYTES * LINE_BYTES..block + size.min(PREFETCH_BYTES)).step_by(LINE_BYTES);
    lines.for_each(|line| branches::prefetch_write_data::<u8, 0>(ptr::without_provenance(line)));
}

/// Takes over a block. Returns false, and does not, if the thread is ending.
///
/// # Safety
///
/// The block must be mimalloc's, have room for `block_bytes(size)`, and be used no more.
#[inline]
#[expect(unsafe_code, reason = "an allocator cannot be written without it")]
pub(super) unsafe fn keep(block: *mut u8, size: usize) -> bool {
    let keep = |stacks: &RefCell<[Stack<_>; SIZES]>| {
        let local = &mut stacks.borrow_mut()[size_class(size)];
        if local.len == 2 * BATCH {
            spill(local, size);
        }
        local.push(&[block.expose_provenance()]);
    };
    LOCAL.try_with(keep).is_ok()
}

#[inline(never)]
fn spill(local: &mut Stack<{ 2 * BATCH }>, size: usize) {
    let capacity = SHARED_BLOCKS.min(SHARED_BYTES / block_bytes(size));
    match SHARED[size_class(size)].try_lock().ok().filter(|shared| shared.len + BATCH <= capacity) {
        Some(mut shared) => shared.push(local.pop(BATCH).unwrap_or_default()),
        None => local.free(BATCH),
    }
}

/// Gives the shared blocks back to mimalloc. Each of them may be all that keeps a page from the system.
pub(super) fn release() {
    for mut shared in SHARED.iter().filter_map(|shared| shared.lock().ok()) {
        let len = shared.len;
        shared.free(len);
    }
}

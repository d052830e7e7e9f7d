//! Prefetching. A host with thousands of groups finds none of them in its cache, and would take each miss in turn.

use std::collections::VecDeque;

const LINE_BYTES: usize = 64;

/// Starts to fetch the bytes of `value` into the cache, but not what they point to.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let Some(last) = size_of_val(value).checked_sub(1) else { return };
    // The count does not depend on the address, so the loop is unrolled.
    for line in 0..last.div_ceil(LINE_BYTES) {
        branches::prefetch_read_data::<u8, 0>(start.wrapping_add(line * LINE_BYTES));
    }
    branches::prefetch_read_data::<u8, 0>(start.wrapping_add(last));
}

/// Prefetches the first items of `queue`, or the place for the next.
#[inline]
pub(crate) fn prefetch_queue<T>(queue: &VecDeque<T>) {
    let (items, _) = queue.as_slices();
    branches::prefetch_read_data::<T, 0>(items.as_ptr_range().end);
    prefetch(&items[..items.len().min(3)]);
}

/// Like [`prefetch`], for a value that the caller may not read, such as one behind a lock.
#[inline(always)]
pub fn prefetch_at<T>(value: *const T) {
    for line in 0..size_of::<T>().saturating_sub(align_of::<T>()).div_ceil(LINE_BYTES) + 1 {
        branches::prefetch_read_data::<T, 0>(value.wrapping_byte_add((line * LINE_BYTES).min(size_of::<T>() - 1)));
    }
}

/// Like [`prefetch_at`], and takes the lines from any other core, so that a store need not ask for them again.
#[inline(always)]
pub fn prefetch_to_write<T>(value: *const T) {
    claim(value.cast(), size_of::<T>().saturating_sub(align_of::<T>()), size_of::<T>());
}

/// The address of a field of the `Self` at an address, for [`prefetch_at`]. Reads no memory.
#[macro_export]
macro_rules! field {
    ($this:ident . $($name:ident).+) => {{
        fn typed<S, F>(address: *const S, _: fn(&S) -> &F) -> *const F {
            address.cast()
        }
        typed::<Self, _>($this.wrapping_byte_add(std::mem::offset_of!(Self, $($name).+)), |it| &it.$($name).+)
    }};
}

/// [`prefetch_to_write`] for the places of the next `count` items, as far as `items` has room for them.
#[inline(always)]
pub(crate) fn prefetch_to_append<T>(items: &Vec<T>, count: usize) {
    let room = items.capacity() - items.len();
    claim(items.as_ptr_range().end.cast(), count * size_of::<T>(), count.min(room) * size_of::<T>());
}

/// Only the constant `most` decides the number of steps, so the loop is unrolled.
#[inline(always)]
fn claim(start: *const u8, most: usize, len: usize) {
    for line in 0..most.div_ceil(LINE_BYTES) + 1 {
        branches::prefetch_write_data::<u8, 0>(start.wrapping_add((line * LINE_BYTES).min(len.saturating_sub(1))));
    }
}

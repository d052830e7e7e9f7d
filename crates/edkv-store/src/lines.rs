//! Prefetching a store's own fields. They are out of the cache if the node has thousands of shards, or if another core has
//! served this one last. It affects only speed.

const LINE_BYTES: usize = 64;

/// Starts to fetch `len` bytes from `start`, and takes their lines from any other core. `len` should be a constant.
#[inline(always)]
pub(crate) fn claim<T>(start: *const T, len: usize) {
    for line in 0..len.div_ceil(LINE_BYTES) + 1 {
        branches::prefetch_write_data::<T, 0>(start.wrapping_byte_add((line * LINE_BYTES).min(len - 1)));
    }
}

/// [Claims](claim) the place for a usual record after the first `len` of `bytes`, as far as there is room.
#[inline(always)]
pub(crate) fn claim_for_record(bytes: &Vec<u8>, len: usize) {
    const USUAL_BYTES: usize = 128;
    let last = bytes.capacity().saturating_sub(1);
    for offset in (0..USUAL_BYTES / LINE_BYTES + 1).map(|line| len + line * LINE_BYTES) {
        branches::prefetch_write_data::<u8, 0>(bytes.as_ptr().wrapping_add(offset.min(last)));
    }
}

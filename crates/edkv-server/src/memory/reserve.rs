//! Room for a write that has not come yet.
//!
//! A write is let in by the memory that is in use before it. One large value then takes several times its size, which
//! is more than a small `max_memory` has to spare. So the next write is expected to be as large as the recent ones.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use edkv_wire::MAX_VALUE_BYTES;

/// An overwrite adds its entry and the old value to a window.
const MOST_GROWTH: u64 = 2 * MAX_VALUE_BYTES as u64;

#[derive(Default)]
pub(super) struct WriteReserve(AtomicU64);

impl WriteReserve {
    /// Notes that a shard's window has grown by `bytes` in one step.
    pub(super) fn note_growth(&self, bytes: u64) {
        let bytes = bytes.min(MOST_GROWTH);
        if bytes > self.0.load(Relaxed) {
            self.0.store(bytes, Relaxed);
        }
    }

    /// Ten calls halve the reserve.
    pub(super) fn decay(&self) {
        self.0.store(self.0.load(Relaxed) / 16 * 15, Relaxed);
    }

    /// The write's part of its window, and as much again for its copies for the disk and the peers.
    #[inline]
    pub(super) fn bytes(&self) -> u64 {
        2 * self.0.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_reserve_follows_the_largest_recent_write() {
        let reserve = WriteReserve::default();
        [100, u64::MAX, 100].into_iter().for_each(|bytes| reserve.note_growth(bytes));
        assert_eq!(reserve.bytes(), 16 << 20);
        (0..200).for_each(|_| reserve.decay());
        assert_eq!(reserve.bytes(), 0);
    }
}

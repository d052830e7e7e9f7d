//! Which speculative entry changed a key last. A read's receipt names that entry, even if the entry deleted the key.
//!
//! This is an index of the [`UndoLog`], and only reads need it. So a put adds nothing to it, and a commit removes nothing:
//! a read first adds the steps that are new, and ignores those that have committed.

use super::log::{EVERY_KEY, NO_KEY, UndoLog};
use crate::table::Key;
use crate::table::prefetch::Sink;

/// Bounds the steps that one read must add.
const MAX_BACKLOG: usize = 32 << 10;
/// The capacity that is kept after a burst of speculation has committed.
const KEPT_CAPACITY: usize = 256;
/// A new table has room for so many times the speculative steps. Once it is full, it is built again.
const ROOM_FACTOR: usize = 2;
/// A full table has so many places for each step, so that searches stay short.
const PLACES_FOR_A_STEP: usize = 2;

#[derive(Default)]
pub(crate) struct LastWrites {
    /// The number of each key's last step, by the key's hash. If two keys share a hash, a read of one key gets a later
    /// receipt than it needs, which is harmless.
    ///
    /// The length is a power of two, and a hash is in the first free place from its home on. So a search takes one cache
    /// line, which can be prefetched. No key has the hash zero.
    steps: Vec<(u64, usize)>,
    used: usize,
    /// The number of the last `FLUSHALL`.
    clear: Option<usize>,
    /// The number of the first step that has not been added.
    next: usize,
}

impl LastWrites {
    /// The index of the last entry that changed `key` before step `end`, or 0 if that entry has committed.
    #[inline]
    pub(crate) fn of(&mut self, key: Key, log: &UndoLog, end: usize) -> u64 {
        let first = log.numbers().start;
        if first == end {
            return 0;
        } else if self.next < end && !mutant::on("read-past-the-newest-writes") {
            self.catch_up(log, end);
        }
        let own = self.steps.get(self.place_of(key.hash)).filter(|step| step.0 == key.hash).map(|step| step.1);
        own.max(self.clear).filter(|&number| number >= first).map_or(0, |number| log.index_of(number))
    }

    /// Call after each transaction.
    #[inline]
    pub(crate) fn limit_backlog(&mut self, log: &UndoLog, end: usize) {
        if end - self.next.max(log.numbers().start) > MAX_BACKLOG {
            self.catch_up(log, end);
        }
    }

    /// Call after each commit.
    #[inline]
    pub(crate) fn shrink_to_fit(&mut self, log: &UndoLog) {
        if self.capacity() > KEPT_CAPACITY.max(16 * ROOM_FACTOR * log.numbers().len()) {
            *self = Self::default();
        }
    }

    /// Whether some key has been read since the oldest speculative step.
    #[inline(always)]
    fn is_in_use(&self, log: &UndoLog) -> bool {
        self.next > log.numbers().start
    }

    /// Prefetches what [`Self::of`] will search for each of `hashes`.
    #[inline(always)]
    pub(crate) fn prefetch(&self, log: &UndoLog, hashes: impl Iterator<Item = u64>, sink: &mut impl Sink) {
        if self.is_in_use(log) {
            hashes.for_each(|hash| sink.want_line(self.steps.as_ptr().wrapping_add(self.home_of(hash))));
        }
    }

    /// Prefetches the steps that the next read will add.
    #[inline(always)]
    pub(crate) fn prefetch_backlog(&self, log: &UndoLog) {
        if self.is_in_use(log) {
            log.prefetch_last(log.numbers().end.saturating_sub(self.next));
        }
    }

    #[inline(always)]
    fn capacity(&self) -> usize {
        self.steps.len() / PLACES_FOR_A_STEP
    }

    /// A key's hash begins with its slot, so its end is used.
    #[inline(always)]
    fn home_of(&self, hash: u64) -> usize {
        hash as usize & self.steps.len().saturating_sub(1)
    }

    /// Where `hash` is, or else would go.
    #[inline(always)]
    fn place_of(&self, hash: u64) -> usize {
        let mut place = self.home_of(hash);
        while self.steps.get(place).is_some_and(|step| (step.0 != hash) & (step.0 != NO_KEY)) {
            place = (place + 1) & (self.steps.len() - 1);
        }
        place
    }

    fn catch_up(&mut self, log: &UndoLog, end: usize) {
        let first = log.numbers().start;
        if self.used + end - self.next.max(first) > self.capacity() {
            let len = (PLACES_FOR_A_STEP * ROOM_FACTOR * (end - first)).next_power_of_two().max(self.steps.len());
            self.steps.clear();
            self.steps.resize(len, (NO_KEY, 0));
            (self.next, self.used) = (first, 0);
        }
        for number in self.next.max(first)..end {
            match log.hash_of(number) {
                NO_KEY => {}
                EVERY_KEY => self.clear = Some(number),
                hash => {
                    let place = self.place_of(hash);
                    self.used += usize::from(std::mem::replace(&mut self.steps[place], (hash, number)).0 == NO_KEY);
                }
            }
        }
        self.next = end;
    }
}

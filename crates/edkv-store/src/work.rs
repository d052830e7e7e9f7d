//! The bound on the work in one call to the store, and so on how long the caller holds the shard's lock.
//!
//! Work is counted and not timed, so a command is refused on every machine or on none. One unit is about the time to
//! copy one byte. `benches/work.rs` measures the costs, on tables too large for any cache.
//!
//! A [`Transaction`](crate::Transaction) charges for every argument, lookup, change and byte of reply. A command pays
//! explicitly only when it loops over a value or computes.

use crate::record::Record;

/// Starting a command.
pub(crate) const COMMAND: usize = 256;
/// Reading one argument.
pub(crate) const ARGUMENT: usize = 128;
/// Visiting one field or key in a walk through a table.
pub(crate) const ELEMENT: usize = 512;
/// One step of matching a pattern.
pub(crate) const COMPARISON: usize = 8;
/// Changing one key or field, or undoing the change. Includes copying an index that a snapshot or an undo shares.
pub(crate) const CHANGE: usize = 8 << 10;

/// The work that is left to one command, one `MULTI`, or one step of a longer task.
#[derive(Clone, Copy, Debug)]
pub struct Work {
    left: usize,
    half: usize,
}

/// A command needs more work than is left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "ERR too much work for one command or MULTI; nothing was changed. Use HSCAN or ZSCAN on a large key, give a \
     search a COUNT, scan with a simpler pattern, or use fewer keys or members at a time"
)]
pub struct TooMuchWork;

impl Work {
    /// The limit for a command or `MULTI`: about 20 ms, a tenth of the default lease.
    pub const LIMIT: Self = Self::new(64 << 20);
    /// The limit for a command that must not delay other clients: about half a millisecond.
    pub const LIGHT: Self = Self::new(2 << 20);
    /// No limit, for a caller that blocks no other work.
    pub const UNLIMITED: Self = Self::new(usize::MAX);

    /// The work of copying `bytes` bytes.
    pub const fn new(bytes: usize) -> Self {
        Self { left: bytes, half: bytes / 2 }
    }

    /// The units that are left.
    pub const fn left(self) -> usize {
        self.left
    }

    /// Pays for watching `key`: adding the watch, checking it at `EXEC`, or removing it.
    pub fn pay_for_watch(&mut self, key: &[u8]) -> Result<(), TooMuchWork> {
        self.pay(CHANGE + lookup(key) + 32 * key.len())
    }

    /// Whether half of the work is spent. A scan then ends its step, leaving the rest for one expensive key.
    pub fn should_pause(self) -> bool {
        self.left < self.half
    }

    /// Whether this began as [`Self::UNLIMITED`].
    pub(crate) fn is_unlimited(self) -> bool {
        self.half == Self::UNLIMITED.half
    }

    /// Runs a `task` that must not stop halfway, and then deducts what it took.
    pub(crate) fn pay_afterwards(&mut self, task: impl FnOnce(&mut Self)) {
        let mut ample = Self { left: usize::MAX, ..*self };
        task(&mut ample);
        _ = self.pay(usize::MAX - ample.left);
    }

    /// Whether nothing is left.
    #[inline]
    pub fn is_spent(self) -> bool {
        self.left == 0
    }

    /// Deducts `cost`. If too little is left, spends the remainder and fails.
    #[inline]
    pub fn pay(&mut self, cost: usize) -> Result<(), TooMuchWork> {
        self.left = self.left.saturating_sub(cost);
        if self.is_spent() { Err(TooMuchWork) } else { Ok(()) }
    }
}

impl Default for Work {
    fn default() -> Self {
        Self::LIMIT
    }
}

/// The cost of hashing `key` and finding it.
#[inline]
pub(crate) fn lookup(key: &[u8]) -> usize {
    1536 + 4 * key.len()
}

/// The cost of rewriting `record`, if it is packed.
pub(crate) fn repack(record: Option<Record>) -> usize {
    3 * record.map_or(0, Record::packed_len)
}

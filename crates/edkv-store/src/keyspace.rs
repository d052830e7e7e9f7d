//! Committed and speculative state, as one table and an undo log.
//!
//! The table always holds the newest state, so reads, scans and expiry ignore speculation. Each speculative change adds
//! its undo to the [`UndoLog`]. A commit drops undos from the old end, and a rollback plays them from the new end. The
//! committed state is the table with the whole undo log played back.

use std::mem::offset_of;

use crate::effect::{Change, Kind};
use crate::garbage::Garbage;
use crate::ids::Ids;
use crate::lines::claim;
use crate::record::{Kept, Record};
use crate::table::prefetch::Sink;
use crate::table::{Hasher, Key, Table};
use crate::undo::{LastWrites, Saved, UndoLog};
use crate::work::Work;

/// A longer key is hashed each time that a command names it.
const LONGEST_REMEMBERED_KEY: usize = 55;

/// The table comes first, so that it begins a cache line.
#[repr(C, align(64))]
pub(crate) struct Keyspace {
    pub table: Table,
    /// See [`Store::name_order`](crate::Store::name_order).
    pub order_name: u64,
    /// See [`Store::seed_digest`](crate::Store::seed_digest).
    pub seed_digest: u64,
    pub ids: Ids,
    /// Bounded by the window, through `Context::room`.
    undo_log: UndoLog,
    /// The number of the running transaction's first step in the undo log, or of the next transaction's.
    unfinished: usize,
    last_writes: LastWrites,
    /// See [`Store::foreign_cursor`](crate::Store::foreign_cursor).
    pub foreign_cursor: Option<u64>,
    /// What consumer groups have added to the data at its memory limit, less what has been freed since. Only a leader
    /// counts this, and a write that finds ample room resets it.
    pub overdraft: usize,
    /// The hash, the length and the bytes of the key that was named last.
    remembered: (u64, u8, [u8; LONGEST_REMEMBERED_KEY]),
}

impl Keyspace {
    pub(crate) fn new(hasher: Hasher) -> Self {
        let table = Table::of_keys(hasher);
        Self {
            remembered: (table.key(&[]).hash, 0, [0; _]),
            table,
            order_name: hasher.hash(b"cursor"),
            seed_digest: hasher.hash(b"seed"),
            foreign_cursor: None,
            overdraft: 0,
            ids: Ids::NONE,
            undo_log: UndoLog::new(),
            unfinished: 0,
            last_writes: LastWrites::default(),
        }
    }

    /// Hashes a key, unless it is the same as the last.
    #[inline]
    pub(crate) fn key<'a>(&mut self, bytes: &'a [u8]) -> Key<'a> {
        let (hash, len, remembered) = &self.remembered;
        if remembered.get(..usize::from(*len)) == Some(bytes) {
            return Key { hash: *hash, bytes };
        }
        let key = self.table.key(bytes);
        self.remember(key);
        key
    }

    #[inline]
    fn remember(&mut self, key: Key) {
        let (hash, len, remembered) = &mut self.remembered;
        if let Some(remembered) = remembered.get_mut(..key.bytes.len()) {
            remembered.copy_from_slice(key.bytes);
            (*hash, *len) = (key.hash, key.bytes.len() as u8);
        }
    }

    /// The bytes that will be freed once all speculation has committed.
    #[inline]
    pub(crate) fn undo_memory(&self) -> usize {
        self.undo_log.memory()
    }

    /// The index of the last speculative change to `key` before the running transaction, or 0.
    #[inline]
    pub(crate) fn last_write(&mut self, key: Key) -> u64 {
        self.last_writes.of(key, &self.undo_log, self.unfinished)
    }

    #[inline]
    pub(crate) fn oldest_speculation(&self) -> Option<u64> {
        self.undo_log.oldest_index()
    }

    /// The index of the last speculative entry before the running transaction, or 0.
    pub(crate) fn last_speculation(&self) -> u64 {
        (self.undo_log.numbers().start..self.unfinished).next_back().map_or(0, |last| self.undo_log.index_of(last))
    }

    /// Applies a change of the running transaction, whose entry will be `index`.
    #[inline]
    pub(crate) fn speculate(&mut self, index: u64, key: Key, change: &Change, encoded: &[u8]) -> Saved {
        if change.kind == Kind::Once {
            self.ids.speculate(self.table.hasher(), index, change, encoded);
        }
        let is_first = self.undo_log.numbers().end == self.unfinished;
        self.undo_log.apply((index, is_first), &mut self.table, key, |target| change.apply(target, encoded))
    }

    #[inline(always)]
    pub(crate) fn claim(this: *const Self) {
        claim(this, 1);
        claim(this.wrapping_byte_add(offset_of!(Self, undo_log)), size_of::<UndoLog>() + size_of::<usize>());
    }

    #[inline(always)]
    pub(crate) fn prefetch_heap(&self, writes: bool) {
        if writes {
            self.table.prefetch_for_write();
            self.undo_log.prefetch_for_write();
        }
        self.last_writes.prefetch_backlog(&self.undo_log);
    }

    #[inline(always)]
    pub(crate) fn prefetch_last_writes(&self, hashes: impl Iterator<Item = u64>, sink: &mut impl Sink) {
        self.last_writes.prefetch(&self.undo_log, hashes, sink);
    }

    /// Ends the running transaction, and keeps its changes.
    #[inline]
    pub(crate) fn keep(&mut self) {
        self.unfinished = self.undo_log.numbers().end;
        self.last_writes.limit_backlog(&self.undo_log, self.unfinished);
    }

    /// Ends the running transaction, and undoes its changes.
    pub(crate) fn roll_back(&mut self) {
        while self.undo_log.numbers().end > self.unfinished {
            while self.ids.undo_last(self.undo_log.index_of(self.unfinished)).is_some() {}
            self.undo_log.undo_last(&mut self.table);
        }
    }

    /// Makes the speculative entries up to `through` permanent.
    pub(crate) fn commit_through(&mut self, through: u64, garbage: &mut Garbage) {
        self.undo_log.commit_through(through, garbage);
        self.ids.commit_through(through, garbage);
        self.last_writes.shrink_to_fit(&self.undo_log);
    }

    /// Undoes the newest change, if there is one, and returns the work done. The other fields are stale until
    /// [`Self::drop_speculation`].
    pub(crate) fn undo_last(&mut self) -> Option<usize> {
        self.undo_log.undo_last(&mut self.table).or_else(|| self.ids.undo_last(0))
    }

    pub(crate) fn drop_speculation(&mut self) {
        let emptied = Self::new(self.table.hasher());
        let Self { table, undo_log, ids, .. } = std::mem::replace(self, emptied);
        (self.table, self.ids) = (play_back(undo_log, table), ids);
        self.ids.drop_speculation();
    }

    /// A table that has `key` as it is in the committed state. `None` if that takes more than `work`.
    pub(crate) fn committed_key(&self, key: Key, work: &mut Work) -> Option<Table> {
        let (mut copy, latest) = (Table::of_keys(self.table.hasher()), self.table.get(key).map(Record::keep));
        copy.set(key, latest.as_ref().map(Kept::as_new), |_| ());
        self.undo_log.undo_in_copy(key, &mut copy, work).map(|()| copy)
    }

    /// Begins to track the changes to the committed state. A speculative change will commit without touching the table.
    pub(crate) fn track(&mut self, base: u64) {
        match self.undo_log.changed_keys() {
            Some(changed) => {
                self.table.track(base, changed.filter(|_| !mutant::on("increment-without-the-speculation")))
            }
            None => self.table.stop_tracking(),
        }
    }

    /// Captures the committed state. The returned closure plays back the undo log, and may run on any thread.
    pub(crate) fn committed(&self) -> impl FnOnce() -> Table + Send + use<> {
        let (undo_log, table) = (self.undo_log.clone(), self.table.clone());
        move || if mutant::on("snapshot-the-speculation") { table } else { play_back(undo_log, table) }
    }
}

pub(crate) fn play_back(mut undo_log: UndoLog, mut table: Table) -> Table {
    while undo_log.undo_last(&mut table).is_some() {}
    table
}

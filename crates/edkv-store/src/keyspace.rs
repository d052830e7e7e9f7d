//! Committed and speculative state, in one table and an undo log.
//!
//! The table always holds the newest state, so reads, scans and expiry never think about speculation. Each
//! speculative change leaves behind what it displaced. Committing forgets that, oldest first; taking a change back
//! puts it back, newest first. The committed state is the table with the whole undo log played back.

use std::num::NonZeroU64;
use std::sync::Arc;

use hashbrown::HashTable;

use crate::effect::{Change, Kind};
use crate::fields::Fields;
use crate::garbage::Garbage;
use crate::queue::SharedQueue;
use crate::record::{Record, Value};
use crate::table::{Hasher, Key, Table};

/// The room that is kept once a burst of speculation has committed.
const KEPT_LAST_WRITES: usize = 200;

pub(crate) struct Keyspace {
    pub table: Table,
    /// In order of index. Bounded by the window, through `Context::room`.
    undo_log: SharedQueue<Speculation>,
    /// The index of the last speculative change of each key, by its hash. Should two keys ever share all 64 bits,
    /// a read of one merely waits for the other.
    last_writes: HashTable<(NonZeroU64, u64)>,
    /// The index of the last entry to clear the shard, if that is still speculative, or 0.
    last_clear: u64,
    /// The bytes that the undo log takes or keeps alive.
    undo_memory: usize,
}

#[derive(Clone)]
struct Speculation {
    index: u64,
    undo: Undo,
}

/// How to take back one change.
#[derive(Clone)]
pub(crate) enum Undo {
    /// The change found nothing to act on.
    Nothing,
    /// The key did not exist. The new record is here only to name it.
    Created { hash: NonZeroU64, record: Record },
    /// The key held this record. Nothing but the undo keeps `bytes` of it alive.
    Displaced { hash: NonZeroU64, record: Record, bytes: usize },
    /// The shard held these keys.
    Cleared(Box<Table>),
}

impl Keyspace {
    pub(crate) fn new(hasher: Hasher) -> Self {
        Self {
            table: Table::new(hasher),
            undo_log: SharedQueue::new(),
            last_writes: HashTable::new(),
            last_clear: 0,
            undo_memory: 0,
        }
    }

    /// The bytes that will be freed once all speculation has committed.
    pub(crate) fn undo_memory(&self) -> usize {
        self.undo_memory
    }

    /// The index of the last speculative change to `key`, or 0.
    pub(crate) fn last_write(&self, key: Key) -> u64 {
        let write = self.last_writes.find(key.hash.get(), |&(hash, _)| hash == key.hash);
        write.map_or(0, |&(_, index)| index).max(self.last_clear)
    }

    pub(crate) fn oldest_speculation(&self) -> Option<u64> {
        self.undo_log.front().map(|oldest| oldest.index)
    }

    /// The index of the last speculative entry, or 0.
    pub(crate) fn last_speculation(&self) -> u64 {
        self.undo_log.back().map_or(0, |last| last.index)
    }

    /// Notes that a change which has been applied to the table belongs to the speculative entry `index`.
    pub(crate) fn speculate(&mut self, index: u64, undo: Undo) {
        match undo {
            Undo::Created { hash, .. } | Undo::Displaced { hash, .. } => {
                self.last_writes
                    .entry(hash.get(), |write| write.0 == hash, |write| write.0.get())
                    .insert((hash, index));
            }
            Undo::Cleared(_) => self.last_clear = index,
            Undo::Nothing => {}
        }
        self.undo_memory += size_of::<Speculation>() + undo.memory();
        self.undo_log.push_back(Speculation { index, undo });
    }

    /// Makes the oldest speculative entry, `index`, permanent.
    pub(crate) fn commit(&mut self, index: u64, garbage: &mut Garbage) {
        while let Some(Speculation { undo, .. }) = self.undo_log.pop_front_if(|oldest| oldest.index == index) {
            if let Undo::Created { hash, .. } | Undo::Displaced { hash, .. } = undo
                && let Ok(write) = self.last_writes.find_entry(hash.get(), |&write| write == (hash, index))
            {
                write.remove();
            }
            self.undo_memory -= size_of::<Speculation>() + undo.memory();
            garbage.keep(undo);
        }
        if self.last_clear == index {
            self.last_clear = 0;
        }
        if self.last_writes.is_empty() {
            self.last_writes.shrink_to(KEPT_LAST_WRITES, |write| write.0.get());
        }
    }

    /// Takes back the newest change, if there is one. Only [`Self::drop_speculation`] puts the other fields right.
    pub(crate) fn undo_last(&mut self) -> bool {
        self.undo_log.pop_back().map(|last| last.undo.play(&mut self.table)).is_some()
    }

    pub(crate) fn drop_speculation(&mut self) {
        let emptied = Self::new(self.table.hasher());
        let Self { table, undo_log, .. } = std::mem::replace(self, emptied);
        self.table = play_back(undo_log, table);
    }

    /// The committed state as it is now. The work of getting there is left to whoever calls the result.
    pub(crate) fn committed(&self) -> impl FnOnce() -> Table + Send + use<> {
        let (undo_log, table) = (self.undo_log.clone(), self.table.clone());
        move || play_back(undo_log, table)
    }
}

fn play_back(undo_log: SharedQueue<Speculation>, mut table: Table) -> Table {
    undo_log.into_newest_first().for_each(|speculation| speculation.undo.play(&mut table));
    table
}

/// Applies `change`, which is to `key`. `encoded` gives the change's own bytes, which are a string's record as they stand.
pub(crate) fn apply(table: &mut Table, change: &Change, key: Key, encoded: impl FnOnce() -> Arc<[u8]>) -> Undo {
    let relabel = |record: &Record| record.relabel(change.key, change.expires_at);
    let mut unshared = 0;
    let new = match change.kind {
        Kind::String => Some(Record::Packed(encoded())),
        Kind::Fields => match table.get(key).map(Record::value) {
            Some(Value::Hash(fields)) => fields.edited(change, table.hasher(), &mut unshared),
            _ => Fields::NONE.edited(change, table.hasher(), &mut 0),
        },
        Kind::Expiry => table.get(key).map(relabel),
        Kind::Copy => table.get(table.key(change.body)).map(relabel),
        Kind::Delete => None,
        Kind::Clear => return Undo::Cleared(Box::new(std::mem::replace(table, Table::new(table.hasher())))),
    };
    match table.set(key, new) {
        Some(record) => {
            let bytes = match change.kind {
                Kind::Fields | Kind::Expiry => record.memory().min(record.memory_without_fields() + unshared),
                _ => record.memory(),
            };
            Undo::Displaced { hash: key.hash, record, bytes }
        }
        None => table.get(key).map_or(Undo::Nothing, |record| Undo::Created { hash: key.hash, record: record.clone() }),
    }
}

impl Undo {
    pub(crate) fn play(self, table: &mut Table) {
        match self {
            Self::Nothing => {}
            Self::Created { hash, record } => _ = table.set(Key { hash, bytes: record.key() }, None),
            Self::Displaced { hash, record, .. } => {
                _ = table.set(Key { hash, bytes: record.key() }, Some(record.clone()))
            }
            Self::Cleared(old) => *table = *old,
        }
    }

    /// By how much the change, which was the last to `table`, made the data grow.
    pub(crate) fn growth(&self, table: &Table) -> isize {
        match self {
            Self::Nothing => 0,
            Self::Created { record, .. } => record.weight() as isize,
            Self::Displaced { hash, record, .. } => {
                let new = table.get(Key { hash: *hash, bytes: record.key() });
                new.map_or(0, Record::weight) as isize - record.weight() as isize
            }
            Self::Cleared(old) => -(old.memory() as isize),
        }
    }

    /// The bytes that nothing but this keeps alive.
    pub(crate) fn memory(&self) -> usize {
        match self {
            Self::Displaced { bytes, .. } => *bytes,
            Self::Cleared(old) => old.memory(),
            Self::Nothing | Self::Created { .. } => 0,
        }
    }

    /// Makes this take back the `next` change too, if that is to the same key. Otherwise gives `next` back.
    pub(crate) fn absorb(&mut self, next: Self) -> Option<Self> {
        if self.key().is_none() || self.key() != next.key() {
            return Some(next);
        }
        if let Self::Displaced { record, bytes, .. } = self {
            *bytes = record.memory().min(*bytes + next.memory());
        }
        None
    }

    fn key(&self) -> Option<&[u8]> {
        match self {
            Self::Created { record, .. } | Self::Displaced { record, .. } => Some(record.key()),
            Self::Nothing | Self::Cleared(_) => None,
        }
    }
}

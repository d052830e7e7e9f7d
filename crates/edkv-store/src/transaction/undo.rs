//! The undo of one change.

use std::num::NonZeroU64;

use crate::record::Record;
use crate::table::{Key, Table};

/// What is needed to roll back one change.
#[derive(Clone)]
pub(crate) enum Undo {
    /// The change had no effect.
    Nothing,
    /// The key did not exist. `record` is the new record, kept only for its key.
    Created { hash: NonZeroU64, record: Record },
    /// The key held `record`. `bytes` of the record are kept alive only by this undo.
    Replaced { hash: NonZeroU64, record: Record, bytes: usize },
    /// The shard held this table.
    Cleared(Box<Table>),
}

impl Undo {
    /// Sets `key` to `new`, or deletes it, and returns the undo.
    pub(crate) fn replace(table: &mut Table, key: Key, new: Option<Record>) -> Self {
        Self::replace_sharing(table, key, new, usize::MAX)
    }

    /// Like [`Self::replace`], for a `new` record that shares all but `unshared` bytes of the old record's elements.
    pub(crate) fn replace_sharing(table: &mut Table, key: Key, new: Option<Record>, unshared: usize) -> Self {
        let hash = key.hash;
        match table.set(key, new) {
            Some(record) => {
                let bytes = record.memory().min(record.memory_without_elements().saturating_add(unshared));
                Self::Replaced { hash, record, bytes }
            }
            None => table.get(key).map_or(Self::Nothing, |record| Self::Created { hash, record: record.clone() }),
        }
    }

    /// Rolls the change back. All later changes to `table` must have been rolled back already.
    pub(crate) fn play(self, table: &mut Table) {
        match self {
            Self::Nothing => {}
            Self::Created { hash, record } => _ = table.set(Key { hash, bytes: record.key() }, None),
            Self::Replaced { hash, record, .. } => {
                _ = table.set(Key { hash, bytes: record.key() }, Some(record.clone()))
            }
            Self::Cleared(old) => *table = *old,
        }
    }

    /// How many bytes of data the change added. It must be the last change to `table`.
    pub(crate) fn growth(&self, table: &Table) -> isize {
        match self {
            Self::Nothing => 0,
            Self::Created { record, .. } => record.data_size() as isize,
            Self::Replaced { hash, record, .. } => {
                let new = table.get(Key { hash: *hash, bytes: record.key() });
                new.map_or(0, Record::data_size) as isize - record.data_size() as isize
            }
            Self::Cleared(old) => -(old.memory() as isize),
        }
    }

    /// The bytes that only this undo keeps alive.
    pub(crate) fn memory(&self) -> usize {
        match self {
            Self::Replaced { bytes, .. } => *bytes,
            Self::Cleared(old) => old.memory(),
            Self::Nothing | Self::Created { .. } => 0,
        }
    }

    /// Merges the undo of the `next` change into this undo, if both are for one key. Otherwise returns `next`.
    pub(crate) fn merge(&mut self, next: Self) -> Option<Self> {
        if self.key().is_none() || self.key() != next.key() {
            return Some(next);
        }
        if let Self::Replaced { record, bytes, .. } = self {
            *bytes = record.memory().min(*bytes + next.memory());
        }
        None
    }

    pub(crate) fn key_hash(&self) -> Option<NonZeroU64> {
        match self {
            Self::Created { hash, .. } | Self::Replaced { hash, .. } => Some(*hash),
            Self::Nothing | Self::Cleared(_) => None,
        }
    }

    fn key(&self) -> Option<&[u8]> {
        match self {
            Self::Created { record, .. } | Self::Replaced { record, .. } => Some(record.key()),
            Self::Nothing | Self::Cleared(_) => None,
        }
    }
}

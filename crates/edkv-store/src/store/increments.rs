//! *Increments*: snapshots that leave out the keys that have not changed since an earlier snapshot, the *base*.
//!
//! An increment has all of the store's other state, as any snapshot does.

use super::Store;
use crate::effect::DecodeError;
use crate::snapshot::Snapshot;
use crate::table::{Filter, Replaced};

impl Store {
    /// Begins to track the changes to the committed state as it is now, under the name `base`. Tracking ends by itself
    /// once half of the keys have changed, or all have been replaced, or the store has been split.
    pub fn track_changes(&mut self, base: u64) {
        self.keyspace.track(base);
    }

    /// Like [`Self::track_changes`], for a store that has loaded `base` [without](Self::load_chunk_of_base) some keys.
    pub fn track_changes_beside(&mut self, base: u64, replaced: Replaced) {
        replaced.track(&mut self.keyspace.table, base);
    }

    /// Ends [tracking](Self::track_changes).
    pub fn stop_tracking(&mut self) {
        self.keyspace.table.stop_tracking();
    }

    /// The base whose changes are being tracked, and about the size of an [increment](Self::increment).
    pub fn increment_size(&self) -> Option<(u64, u64)> {
        let (base, bytes) = self.keyspace.table.changed_bytes()?;
        Some((base, (bytes + self.memory() - self.keyspace.table.memory()) as u64))
    }

    /// Like [`Self::snapshot`], for only what has changed since `base`. `None` if that is not known.
    pub fn increment(&self, base: u64) -> Option<Increment> {
        let filter = Box::new(self.keyspace.table.changed_since(base)?);
        Some(Increment { filter, snapshot: self.snapshot() })
    }

    /// Turns a store that has loaded a base into one that can [load](Self::load_chunk) the chunks of an increment. `changed`
    /// is that increment's [list of changed keys](Increment::open).
    pub fn into_unchanged(self, changed: &[u8]) -> Result<Self, DecodeError> {
        let (filter, mut next) = (Filter::decode(changed).ok_or(DecodeError::Malformed)?, self.empty_twin());
        (next.keyspace.table, next.version) = (self.keyspace.table, self.version);
        if !mutant::on("increment-without-deletes") {
            next.keyspace.table.remove_admitted(&filter);
        }
        next.ceiling.is_loaded = !next.is_empty();
        Ok(next)
    }
}

/// What has changed in a store's committed state since a base. See [`Store::increment`].
pub struct Increment {
    filter: Box<dyn FnOnce() -> Filter + Send>,
    snapshot: Snapshot,
}

impl Increment {
    /// Returns the list of changed keys, for [`Store::into_unchanged`], and the chunks that follow. Call this without the
    /// shard's lock.
    pub fn open(self) -> (Vec<u8>, Snapshot) {
        let filter = (self.filter)();
        (postcard::to_stdvec(&filter).expect("plain data always encodes"), self.snapshot.admitted_by(filter))
    }
}

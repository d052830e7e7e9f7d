//! A leader's copy of the committed values of a few keys, for reads on its `replica` address.
//!
//! A busy key, such as a city's drivers, always has a speculative write. Without the copy, each durable read of that key
//! would wait for a round trip.

use ed_raft::Index;
use edkv_store::{Store, Work};

/// A full copy starts again, and a command with more keys waits instead.
const MAX_KEYS: usize = 32;

pub(super) struct CommittedCopy {
    /// The commit index. The copy is dropped when that rises, since a write must copy whatever the copy shares.
    index: Index,
    /// The keys that have been copied, whether or not they exist.
    keys: Vec<Box<[u8]>>,
    store: Store,
}

impl CommittedCopy {
    /// An empty copy of `source`, which has committed up to `index`.
    pub(super) fn new(source: &mut Store, index: Index) -> Self {
        // Otherwise each copy would begin with the same random member.
        source.vary_choices(index.0);
        Self { index, keys: Vec::new(), store: source.empty_twin() }
    }

    pub(super) fn index(&self) -> Index {
        self.index
    }

    pub(super) fn is_full(&self) -> bool {
        self.keys.len() == MAX_KEYS
    }

    /// Makes sure that the copy has the committed value of `key`. Returns false if there is no room, or too little `work`.
    pub(super) fn add(&mut self, source: &Store, key: &[u8], work: &mut Work) -> bool {
        if self.keys.iter().any(|copied| **copied == *key) {
            return true;
        }
        let is_copied = !self.is_full() && source.copy_committed(key, &mut self.store, work);
        self.keys.extend(is_copied.then(|| key.into()));
        is_copied
    }

    pub(super) fn store(&mut self) -> &mut Store {
        &mut self.store
    }
}

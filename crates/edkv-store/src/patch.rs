//! Bringing the chunks of a snapshot up to date with later effects, in the memory of only the keys that those touch.

use std::collections::BTreeSet;

use crate::effect::{DecodeError, Kind, decode_checked};
use crate::snapshot::Snapshot;
use crate::store::Store;

/// First [`note`](Self::note) every effect, then [`sift`](Self::sift) every chunk, and then [`apply`](Self::apply) the
/// effects in order. The sifted chunks and those of [`finish`](Self::finish) are a snapshot of the later state.
pub struct Patch {
    /// The keys and ids that the effects change or read.
    touched: BTreeSet<Box<[u8]>>,
    /// Whether an effect deletes every key.
    is_cleared: bool,
    /// Holds only the touched keys.
    store: Store,
}

impl Patch {
    /// See [`Store::new`] for the `seed`.
    pub fn new(seed: u64) -> Self {
        Self { touched: BTreeSet::new(), is_cleared: false, store: Store::new(seed) }
    }

    /// Notes the keys that `effect` touches.
    pub fn note(&mut self, effect: &[u8]) -> Result<(), DecodeError> {
        decode_checked(effect, |change, _| {
            self.is_cleared |= change.kind == Kind::Clear;
            let source = (change.kind == Kind::Copy).then_some(change.body);
            for key in source.into_iter().chain([change.key]) {
                if (!self.is_cleared || change.kind == Kind::Once) && !self.touched.contains(key) {
                    self.touched.insert(key.into());
                }
            }
        })
    }

    /// Takes the touched keys out of a chunk of the snapshot. Returns the rest, which the effects leave as it is.
    pub fn sift(&mut self, chunk: &[u8]) -> Result<Vec<u8>, DecodeError> {
        let (mut touched, mut rest) = (Vec::new(), Vec::with_capacity(chunk.len()));
        decode_checked(chunk, |change, encoded| {
            if change.kind == Kind::DurableRule {
                touched.extend_from_slice(encoded);
            } else if !self.is_cleared || change.kind == Kind::Once {
                if self.touched.contains(change.key) { &mut touched } else { &mut rest }.extend_from_slice(encoded);
            }
        })?;
        self.store.load_chunk(&touched).map(|()| rest)
    }

    /// Applies the next effect.
    pub fn apply(&mut self, effect: &[u8]) -> Result<(), DecodeError> {
        // An effect is encoded like a chunk. Unlike a commit, this keeps no change for the feed.
        self.store.load_chunk(effect)
    }

    /// The touched keys, as the effects have left them.
    pub fn finish(self) -> Snapshot {
        self.store.snapshot().keys_only()
    }
}

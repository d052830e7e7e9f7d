//! A shard's durable keys at one moment, as the changes that would make them.

use std::sync::Arc;

use edkv_wire::FeedId;

use super::block::{BLOCK_BYTES, Entry, OpenBlock};
use super::{FeedChanges, Prefixes, Unreadable};
use crate::effect::{Change, Kind, decode, encode};
use crate::{Snapshot, Store};

/// About how much of the snapshot one part has.
const PART_BYTES: usize = 4 * BLOCK_BYTES;

/// The keys that a consumer follows. Later writes do not change them, and they are read without the shard's lock.
pub struct FrozenKeys {
    snapshot: Snapshot,
    shown: Prefixes,
}

impl FrozenKeys {
    /// The `wanted` keys of `store`, at the end of its feed.
    pub fn of(store: &Store, wanted: &Prefixes) -> Result<Self, Unreadable> {
        let shown = store.feed().rules.shown_to(wanted, store.feed().end())?;
        Ok(Self { snapshot: store.snapshot().keys_only(), shown })
    }

    /// The next changes, which may be none. Their ids only order them within the part. `None` after the last part.
    pub fn next_part(&mut self) -> Option<FeedChanges> {
        let (mut chunk, mut effect, mut block) = (Vec::new(), Vec::new(), OpenBlock::default());
        if !self.snapshot.next_chunk_of(PART_BYTES, &mut chunk) {
            return None;
        }
        for (change, encoded) in decode::<Change>(&chunk).filter(|(change, _)| change.kind != Kind::Once) {
            effect.extend_from_slice(encoded);
            // In the feed, no change of an element carries its key's expiry.
            if change.kind != Kind::String && change.expires_at.is_some() {
                encode(&Change { kind: Kind::Expiry, body: &[], ..change }, &mut effect);
            }
        }
        block.push(Entry { index: 1, effect: &effect });
        Some(FeedChanges::new(FeedId::default(), self.shown.clone(), block.take().map(Arc::new).into_iter()))
    }
}

//! A block of the feed: consecutive effects, each with its index.

use std::sync::OnceLock;

use edkv_wire::FeedId;
use serde::{Deserialize, Serialize};

use super::changes::changes_in;

/// The size of a block, unless it holds one larger effect. Old changes are dropped a block at a time.
pub(super) const BLOCK_BYTES: usize = 16 << 10;
/// What an [`Entry`] counts for in a block, beside its effect. Every replica must divide the feed alike.
const ENTRY_HEADER_BYTES: usize = 14;

pub(crate) struct Block {
    /// Encoded [`Entry`]s, by increasing index.
    pub(super) entries: Vec<u8>,
    pub(super) last: FeedId,
}

/// An effect that has at least one change.
#[derive(Serialize, Deserialize)]
pub(super) struct Entry<'a> {
    pub(super) index: u64,
    #[serde(with = "serde_bytes")]
    pub(super) effect: &'a [u8],
}

/// The block that is being filled. Nobody shares it, and adding an effect decodes nothing.
#[derive(Clone, Default)]
pub(super) struct OpenBlock {
    entries: Vec<u8>,
    last_index: u64,
    last_effect_bytes: usize,
    last_place: OnceLock<u64>,
}

impl OpenBlock {
    pub(super) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn last_index(&self) -> Option<u64> {
        (self.len() > 0).then_some(self.last_index)
    }

    pub(super) fn last(&self) -> Option<FeedId> {
        let count = || changes_in(&self.entries[self.len() - self.last_effect_bytes..]).count() as u64;
        Some(FeedId { index: self.last_index()?, place: *self.last_place.get_or_init(|| count().saturating_sub(1)) })
    }

    pub(super) fn has_room_for(&self, effect: &[u8]) -> bool {
        self.len() + ENTRY_HEADER_BYTES + effect.len() <= BLOCK_BYTES
    }

    /// Returns the number of bytes added.
    #[inline]
    pub(super) fn push(&mut self, Entry { index, effect }: Entry) -> usize {
        let (before, mut header) = (self.len(), [0; 20]);
        if before == 0 {
            self.entries.reserve_exact(BLOCK_BYTES.max(ENTRY_HEADER_BYTES + effect.len()));
        }
        let header = postcard::to_slice(&(index, effect.len()), &mut header).expect("two numbers fit");
        self.entries.extend_from_slice(header);
        self.entries.extend_from_slice(effect);
        (self.last_index, self.last_effect_bytes, self.last_place) = (index, effect.len(), OnceLock::new());
        self.len() - before
    }

    /// A copy, for a reader or a snapshot.
    pub(super) fn to_block(&self) -> Option<Block> {
        Some(Block { last: self.last()?, entries: self.entries.clone() })
    }

    pub(super) fn take(&mut self) -> Option<Block> {
        let (last, entries) = (self.last()?, std::mem::take(&mut self.entries));
        // A block that is left much shorter than its allocation would take memory that nothing counts.
        Some(Block { last, entries: if entries.len() < BLOCK_BYTES / 16 * 15 { entries.clone() } else { entries } })
    }
}

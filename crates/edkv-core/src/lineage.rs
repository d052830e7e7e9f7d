//! What feeds from before a split mean afterwards.

use std::ops::RangeInclusive;

use edkv_wire::{FeedId, Split};

use crate::replica::Shard;

/// A stretch of a shard's feed between two splits.
pub struct Era {
    /// The number in the stream's name.
    pub name: u64,
    /// Every change of the era is after this id.
    pub start: FeedId,
    /// `None` for the present era.
    pub ended_by: Option<Split>,
}

impl Era {
    /// The slots of an era that has ended.
    pub fn former_slots(&self) -> Option<RangeInclusive<u16>> {
        self.ended_by.map(|split| split.first..=split.last)
    }
}

/// The eras of `shard` and of its ancestors in `history`, oldest first.
pub fn eras(shard: &Shard, history: u64) -> impl Iterator<Item = Era> {
    let splits = || shard.splits().iter().copied().map(Some);
    [None].into_iter().chain(splits()).zip(splits().chain([None])).map(move |(begun_by, ended_by)| {
        let owner = ended_by.map_or(shard.number(), |split| split.parent);
        let (name, start) =
            begun_by.map_or((history, FeedId::default()), |it| (it.era_of(owner, history), it.feed_id()));
        Era { name, start, ended_by }
    })
}

//! Which of a feed's streams covers which slots, whatever splits, restores and recoveries there have been.
//!
//! A shard that is followed, or whose snapshot is being made, has a *claim*. A shard's number says nothing of the slots of an
//! old stream, so [the stream itself is asked](Source::slots_of). Any other shard within a claim's slots *waits* with that
//! claim, and is looked after again when the claim ends. So no slot is followed twice, and none is forgotten.

use std::collections::{BTreeMap, BTreeSet};

use edkv_wire::{ErrorReply, FeedId, FeedSplit, slot};

use super::{Cursor, Source};
use crate::Error;
use crate::owners::{Owner, Slots};

/// A read after this id gives no change, and so says only whether the stream goes on.
const LAST_ID: FeedId = FeedId { index: u64::MAX, place: 0 };

/// The slots of a claim's stream.
#[derive(Clone)]
pub(super) enum Extent {
    /// The stream, from the caller's position, has yet to be asked.
    Unasked(String),
    Known(Slots),
    /// The stream is of a history that has ended, so no node knows its slots.
    Forgotten,
}

/// What is to be done about a shard.
pub(super) enum Need {
    /// Nothing: the shard waits with a claim.
    Nothing,
    /// Nothing can be decided without the extent of this other shard's claim.
    ExtentOf(u32),
    /// The shard has a new claim, and begins with a snapshot.
    Snapshot,
    /// The feed does not follow the shard, and its caller must be told.
    Warning,
}

struct Claim {
    extent: Extent,
    waiting: Vec<Slots>,
}

#[derive(Default)]
pub(super) struct Claims {
    by_shard: BTreeMap<u32, Claim>,
    /// The shards that have had a claim. No older stream is followed for their slots.
    ever_claimed: BTreeSet<u32>,
}

impl Claims {
    /// Gives `shard` a new claim. Returns the ranges that waited with its last.
    pub(super) fn replace(&mut self, shard: u32, extent: Extent) -> Vec<Slots> {
        self.ever_claimed.insert(shard);
        self.by_shard.insert(shard, Claim { extent, waiting: Vec::new() }).map(|it| it.waiting).unwrap_or_default()
    }

    /// Ends the claim of `shard`. Returns the ranges that must be looked after again.
    pub(super) fn end(&mut self, shard: u32) -> Vec<Slots> {
        match self.by_shard.remove(&shard) {
            Some(Claim { extent: Extent::Known(slots), waiting }) => [vec![slots], waiting].concat(),
            other => other.map(|it| it.waiting).unwrap_or_default(),
        }
    }

    pub(super) fn extent(&self, shard: u32) -> Option<Extent> {
        self.by_shard.get(&shard).map(|claim| claim.extent.clone())
    }

    /// Notes what the stream of `shard` has said, unless the shard has a newer claim by now.
    pub(super) fn note_extent(&mut self, shard: u32, slots: Option<Slots>) {
        if let Some(Claim { extent: extent @ Extent::Unasked(_), .. }) = self.by_shard.get_mut(&shard) {
            *extent = slots.map_or(Extent::Forgotten, Extent::Known);
        }
    }

    /// Leaves `owner` with the claim that covers it, or else gives it a claim, if it `is_wanted`.
    pub(super) fn assign(&mut self, owner: &Owner, is_wanted: bool) -> Need {
        let covers = |claim: &Claim| matches!(&claim.extent, Extent::Known(it) if it.contains(owner.slots.start()));
        let covering = match self.by_shard.contains_key(&owner.shard) {
            true => self.by_shard.get_mut(&owner.shard),
            false => self.by_shard.values_mut().find(|claim| covers(claim)),
        };
        if let Some(claim) = covering {
            claim.waiting.extend(Some(owner.slots.clone()).filter(|slots| !claim.waiting.contains(slots)));
            return Need::Nothing;
        }
        // A shard's ancestors have lower numbers.
        let unasked = self.by_shard.range(..owner.shard).find(|(_, claim)| matches!(claim.extent, Extent::Unasked(_)));
        match unasked.filter(|_| !self.ever_claimed.contains(&owner.shard)) {
            Some((&shard, _)) => Need::ExtentOf(shard),
            None if is_wanted => {
                self.replace(owner.shard, Extent::Known(owner.slots.clone()));
                Need::Snapshot
            }
            None => Need::Warning,
        }
    }
}

impl Source {
    /// The slots whose changes are in `stream`, which a position has for `shard`. `None` if its history has ended.
    pub(super) async fn slots_of(&self, shard: u32, stream: &str) -> Result<Option<Slots>, Error> {
        let home = slot(stream.as_bytes());
        let owner = self.client.owner_in(&(home..=home)).await?;
        if owner.shard != shard && !owner.former_streams.iter().any(|it| it == stream) {
            return Ok(None);
        }
        match self.changes_after(&Cursor { stream: stream.to_owned(), id: LAST_ID }).await {
            // The stream goes on, so its shard has not been split since the leader named its slots.
            Ok(_) => Ok(Some(owner.slots)),
            Err(Error::Rejected(ErrorReply::Stale(_))) => Ok(None),
            Err(error) => split_in(error).map(|split| Some(split.slots())),
        }
    }
}

/// The split that `error` tells of, or else the error.
pub(super) fn split_in(error: Error) -> Result<FeedSplit, Error> {
    match &error {
        Error::Rejected(reply) => FeedSplit::parse(&reply.to_string()).ok_or(error),
        _ => Err(error),
    }
}

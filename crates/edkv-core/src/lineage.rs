//! What receipts and feeds from before a split mean afterwards.
//!
//! A receipt stands for all the slots that its shard had in its epoch. So a sync from a receipt that is older than a split
//! covers the split's whole *family*: both halves, and all that has been split from those. Each member passes a barrier,
//! and gives its [`Tally`] of the cuts that it has had since its birth.
//!
//! The receipt that such a sync returns must stand for the family too, and has no room for each member's epoch. It counts
//! instead: it names the split's epoch, and its index is the split's index plus the family's number of cuts. A split ends its
//! epoch, so no other receipt looks like that. No member's number ever falls. So a later sync that finds the same sum has
//! found no new cut in any member.

use std::ops::RangeInclusive;

use ed_raft::{Ending, Fate, HistoryId, Index, Refusal, SyncError, Term};
use edkv_wire::{FeedId, Loss, Receipt, Split};
use serde::{Deserialize, Serialize};

use crate::replica::{DurabilityQuery, DurabilityResult, Now, Shard, Wait};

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

/// What one member of a family says of the time since it joined the family.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tally {
    /// So many of its epochs have ended cut, and these shards have been split from it, each at this position.
    Counted(u64, Vec<Receipt>),
    /// The shard has another history now, or has forgotten that time.
    Unknown,
}

impl Tally {
    /// The wait to give to [`Self::take`].
    pub fn wait() -> Wait {
        Wait::new(DurabilityQuery::Sync(None))
    }

    /// The tally of the epochs after that of `since`, once a barrier has passed.
    pub fn take(shard: &mut Shard, now: Now, since: Receipt, wait: &mut Wait) -> Result<Option<Self>, Refusal> {
        Ok(shard.ask(now, wait)?.map(|_| Self::after_barrier(shard, since)))
    }

    fn after_barrier(shard: &Shard, since: Receipt) -> Self {
        let meta = shard.replica().committed_meta();
        if meta.fate(for_protocol(since)) != Fate::Durable {
            return Self::Unknown;
        }
        let later = &meta.epochs()[meta.epochs().partition_point(|epoch| epoch.term.0 <= since.epoch)..];
        let splits = || shard.splits().iter().filter(|split| split.epoch > since.epoch);
        // An epoch whose last entry has committed has lost nothing, whatever the next leader could tell.
        let cuts = later.iter().filter(|it| it.ending == Some(Ending::Cut) && splits().all(|by| by.epoch != it.term.0));
        let birth = |split: &Split| Receipt { shard: split.child, epoch: split.epoch, index: split.index, ..since };
        Self::Counted(cuts.count() as u64, splits().map(birth).collect())
    }
}

/// A query that needs the tallies of a family.
#[derive(Debug)]
pub struct Census {
    /// The split's position, in the parent.
    split: Receipt,
    /// The cuts that the client has been told of.
    known_cuts: u64,
    cuts: u64,
    is_sync: bool,
    /// The members that have not been asked yet, each with the position from which it counts.
    pub unasked: Vec<Receipt>,
}

impl Census {
    /// Adds a member's tally. Fails with the query's result if that is certain now.
    pub fn add(&mut self, tally: Tally) -> Result<(), DurabilityResult> {
        let Tally::Counted(cuts, children) = tally else { return Err(DurabilityResult::NeverIssued) };
        self.cuts += cuts;
        self.unasked.extend(children);
        Ok(())
    }

    /// The query's result, once every member has been added.
    pub fn result(&self) -> DurabilityResult {
        let next = Receipt { index: self.split.index + self.cuts, ..self.split };
        if self.cuts < self.known_cuts {
            DurabilityResult::NeverIssued
        } else if self.cuts > self.known_cuts && self.is_sync {
            DurabilityResult::Lost(Loss { epoch: 0, last_index: 0, resume: next })
        } else {
            DurabilityResult::Durable(next)
        }
    }
}

/// Takes the splits into account in `result`, which [`Shard::ask`] has given under this hold of the lock.
pub fn revise(shard: &Shard, query: DurabilityQuery, result: DurabilityResult) -> Result<DurabilityResult, Census> {
    let (DurabilityQuery::Sync(Some(from)) | DurabilityQuery::Fate(from)) = query else { return Ok(result) };
    let Some(split) = shard.splits().iter().find(|split| split.parent == from.shard && split.epoch >= from.epoch)
    else {
        return Ok(if from.shard == shard.number() { result } else { DurabilityResult::NeverIssued });
    };
    let (is_sync, known_cuts) = (
        matches!(query, DurabilityQuery::Sync(_)),
        if from.epoch == split.epoch { from.index.saturating_sub(split.index) } else { 0 },
    );
    // A receipt to resume from is older than the split, and must stand for both halves.
    let lost =
        |loss: Loss| DurabilityResult::Lost(Loss { resume: Receipt { shard: from.shard, ..loss.resume }, ..loss });
    if !is_sync && known_cuts == 0 {
        return Ok(if let DurabilityResult::Lost(loss) = result { lost(loss) } else { result });
    }
    let start = for_protocol(Receipt { index: from.index - known_cuts, ..from });
    match (shard.replica().committed_meta().sync(Some(start)), result) {
        (Err(SyncError::NeverIssued), _) => return Ok(DurabilityResult::NeverIssued),
        (_, DurabilityResult::Lost(loss)) if loss.epoch < split.epoch => return Ok(lost(loss)),
        _ => {}
    }
    let at = |shard| Receipt { shard, epoch: split.epoch, index: split.index, ..from };
    let mut census = Census { split: at(split.parent), known_cuts, cuts: 0, is_sync, unasked: Vec::new() };
    for half in [split.parent, split.child] {
        if !is_sync || half != shard.number() {
            census.unasked.push(at(half));
        } else if let Err(result) = census.add(Tally::after_barrier(shard, at(half))) {
            return Ok(result);
        }
    }
    Err(census)
}

fn for_protocol(Receipt { history, epoch, index, .. }: Receipt) -> ed_raft::Receipt {
    ed_raft::Receipt { history: HistoryId(history), epoch: Term(epoch), index: Index(index) }
}

//! A sync or a fate, from what its key's shard has answered to what the client is told.
//!
//! The answer covers every slot of the receipt, and the key's own, or it is an error.

use ed_raft::Fate;
use edkv_wire::{Loss, Receipt, Split};

use super::coverage::{for_protocol, place_of};
use super::tally::{ends_with_split, own_cuts};
use super::{Census, Coverage, Family};
use crate::replica::{DurabilityQuery, DurabilityResult, Shard};

/// A client's query, with its receipt taken apart.
#[derive(Clone, Copy, Debug)]
pub struct Query {
    /// What to [ask](Shard::ask) the shard. Its receipt is only a place.
    pub for_shard: DurabilityQuery,
    coverage: Option<Coverage>,
    takes_any_history: bool,
}

/// How a query goes on.
#[derive(Debug)]
pub enum Step {
    /// This is the client's answer.
    Done(DurabilityResult),
    /// The query needs a census that begins from now on.
    Count(Judging),
}

/// A query that waits for a census.
#[derive(Debug)]
pub struct Judging {
    /// Whose census.
    pub family: Family,
    question: Question,
}

#[derive(Debug)]
enum Question {
    /// This is the result, unless a member disowns the receipt.
    Owned(DurabilityResult),
    /// Whether the family has had a new cut.
    Cuts(FamilySync),
}

#[derive(Debug)]
struct FamilySync {
    known: Coverage,
    /// The committed end of the key's shard after its barrier, and that shard's cuts up to there.
    reached: (Receipt, u64),
    /// The receipt's place, if that is in another member's log.
    unproven: Option<Receipt>,
    /// See [`surplus`].
    surplus: u64,
    /// The splits of the key's shard.
    splits: Vec<Split>,
}

impl Query {
    /// Reads the receipt of `query`. `kin` gives the [`Family::Kin`] of `shard`, and `of_mark` the family that a new mark
    /// would cover, as a sync without a receipt does. `takes_any_history` is for [`Coverage::for_client`].
    pub fn new(
        query: DurabilityQuery,
        shard: &Shard,
        kin: impl FnOnce() -> Option<Family>,
        of_mark: impl FnOnce() -> Option<Family>,
        takes_any_history: bool,
    ) -> Self {
        let read = |receipt| Coverage::read(receipt, shard, kin).map_or((receipt, None), |(at, it)| (at, Some(it)));
        let (for_shard, coverage) = match query {
            DurabilityQuery::Sync(None) => (query, of_mark().map(|family| Coverage::new(family, 0))),
            DurabilityQuery::Sync(Some(receipt)) => {
                let (place, coverage) = read(receipt);
                // The mark's key may have turned out to be whole since.
                let is_too_wide = |it: &Coverage| {
                    it.family == Family::Cluster && place.shard == shard.number() && of_mark().is_none()
                };
                (DurabilityQuery::Sync(Some(place)), coverage.filter(|it| !is_too_wide(it)))
            }
            DurabilityQuery::Fate(receipt) => {
                let (place, coverage) = read(receipt);
                (DurabilityQuery::Fate(place), coverage)
            }
            DurabilityQuery::Durable(receipt) => {
                let (place, coverage) = read(receipt);
                (DurabilityQuery::Durable(place), coverage)
            }
        };
        Self { for_shard, coverage, takes_any_history }
    }

    /// Goes on from `result`, which [`Shard::ask`] has given under this hold of the lock.
    pub fn judge(self, shard: &Shard, result: DurabilityResult) -> Step {
        match self.for_shard {
            DurabilityQuery::Sync(from) => self.judge_sync(shard, from, result),
            DurabilityQuery::Fate(place) => self.judge_fate(shard, place, result),
            DurabilityQuery::Durable(place) => match result {
                DurabilityResult::Lost(loss) => self.lost(shard, place.shard, loss),
                _ => Step::Done(result),
            },
        }
    }

    fn judge_fate(self, shard: &Shard, place: Receipt, result: DurabilityResult) -> Step {
        match (next_split(shard, place), result) {
            (None, _) if place.shard != shard.number() => Step::Done(DurabilityResult::NeverIssued),
            (Some(split), _) if surplus(place, split) > 0 => Step::Done(DurabilityResult::NeverIssued),
            (_, DurabilityResult::Lost(loss)) => self.lost(shard, place.shard, loss),
            // The receipt does not say which half has its key, and a recovery of either may have erased that.
            (Some(split), DurabilityResult::Durable(_)) => {
                Step::Count(Judging { family: halves(split, place), question: Question::Owned(result) })
            }
            _ => Step::Done(result),
        }
    }

    fn judge_sync(self, shard: &Shard, from: Option<Receipt>, result: DurabilityResult) -> Step {
        let crossed = from.and_then(|from| Some((from, next_split(shard, from)?)));
        let unproven = from.filter(|from| from.shard != shard.number() && crossed.is_none());
        let implied = crossed.map(|(from, split)| Coverage::new(halves(split, from), 0));
        let Some(known) = self.coverage.or(implied).filter(|it| !it.is_of_command || unproven.is_none()) else {
            return Step::Done(if unproven.is_some() { DurabilityResult::NeverIssued } else { result });
        };
        let (meta, surplus) = (shard.replica().committed_meta(), crossed.map_or(0, |(from, by)| surplus(from, by)));
        let is_open =
            |from: Receipt| meta.fate(for_protocol(Receipt { index: from.index - surplus, ..from })) == Fate::Open;
        let Some(end) = meta.receipt().filter(|_| unproven.is_some() || !from.is_some_and(is_open)) else {
            return Step::Done(DurabilityResult::NeverIssued);
        };
        // `LOST` names an epoch of the receipt's own shard, which has had all of the receipt's slots.
        if let DurabilityResult::Lost(loss) = result
            && unproven.is_none()
            && !known.has_crossed
            && crossed.is_none_or(|(_, split)| loss.epoch < split.epoch)
            && !ends_with_split(shard, loss.epoch)
        {
            return self.lost(shard, issuer_of(shard, loss.resume.epoch), loss);
        }
        let end = Receipt { history: end.history.0, shard: shard.number(), epoch: end.epoch.0, index: end.index.0 };
        let mut known = known.for_client(self.takes_any_history);
        (known.has_crossed, known.is_of_command) = (known.has_crossed || crossed.is_some(), false);
        let (reached, splits) = ((end, own_cuts(shard, known.family)), shard.splits().to_vec());
        let sync = FamilySync { known, reached, unproven, surplus, splits };
        Step::Count(Judging { family: known.family, question: Question::Cuts(sync) })
    }

    /// Reports a cut in the log of `issuer`. The receipt to resume from covers the same slots, and skips that one cut.
    fn lost(self, shard: &Shard, issuer: u32, loss: Loss) -> Step {
        let place = Receipt { shard: issuer, ..loss.resume };
        let resume = self
            .coverage
            .map_or(place, |it| it.with_cuts(it.cuts + 1).for_client(self.takes_any_history).at(place, shard.splits()));
        Step::Done(DurabilityResult::Lost(Loss { resume, ..loss }))
    }
}

impl Judging {
    /// Goes on from the census of [`Self::family`].
    pub fn judge(&self, census: &Census) -> Step {
        let Census::Counted(counts) = census else { return Step::Done(DurabilityResult::NeverIssued) };
        let &FamilySync { known, reached: (end, own_cuts), unproven, surplus, ref splits } = match self.question {
            Question::Owned(result) => return Step::Done(result),
            Question::Cuts(ref sync) => sync,
        };
        let found = known.with_cuts(counts.total_with(end.shard, own_cuts));
        let (next, may_be_cut) = (found.at(end, splits), found != known || counts.is_partial);
        let synced = DurabilityResult::Durable(next);
        match unproven {
            _ if surplus > found.cuts => Step::Done(DurabilityResult::NeverIssued),
            _ if may_be_cut && !mutant::on("sync-past-a-relatives-cut") => {
                Step::Done(DurabilityResult::Lost(Loss { epoch: 0, last_index: 0, resume: next }))
            }
            Some(place) => Step::Count(Self { family: Family::Issuer(place), question: Question::Owned(synced) }),
            None => Step::Done(synced),
        }
    }
}

/// The first split after `place`, if `shard` has come out of that.
fn next_split(shard: &Shard, place: Receipt) -> Option<&Split> {
    shard.splits().iter().find(|split| split.parent == place.shard && split.epoch >= place.epoch)
}

/// `shard`, or the ancestor from which it has inherited `epoch`.
fn issuer_of(shard: &Shard, epoch: u64) -> u32 {
    shard.splits().iter().find(|split| split.epoch >= epoch).map_or(shard.number(), |split| split.parent)
}

fn halves(split: &Split, earlier: Receipt) -> Family {
    Family::Halves(place_of(split, earlier.history), split.child)
}

/// How far `place` is beyond the split that ended its epoch. Syncs of `8d601802` returned such receipts, with the number
/// of cuts to skip as the surplus. They look older than receipts that skip fewer cuts, so a sync from one skips none.
fn surplus(place: Receipt, split: &Split) -> u64 {
    if place.epoch == split.epoch { place.index.saturating_sub(split.index) } else { 0 }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::family::Counts;

    /// Whether a sync succeeds after a census that has found no cut.
    fn is_confirmed(is_partial: bool) -> bool {
        let (family, end) = (Family::Kin(0), Receipt { history: 1, shard: 0, epoch: 2, index: 3 });
        let known = Coverage::new(family, 0);
        let sync = FamilySync { known, reached: (end, 0), unproven: None, surplus: 0, splits: Vec::new() };
        let mut counts = Counts::default();
        counts.is_partial = is_partial;
        let judging = Judging { family, question: Question::Cuts(sync) };
        matches!(judging.judge(&Census::Counted(counts)), Step::Done(DurabilityResult::Durable(_)))
    }

    #[test]
    fn a_mark_covers_a_relative_whose_leader_cannot_count() {
        assert!(is_confirmed(false));
        assert!(!is_confirmed(true), "the relative passes for uncut");
    }
}

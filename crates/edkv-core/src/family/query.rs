//! A sync or a fate, from what its key's shard has answered to what the client is told.
//!
//! The answer covers every slot of the receipt, and the key's own, or it is an error.

use ed_raft::Fate;
use edkv_wire::{Loss, Receipt, Split};

use super::tally::{ends_with_split, own_cuts, place_of};
use super::{Census, Coverage, Family};
use crate::replica::{DurabilityQuery, DurabilityResult, Shard};

/// A client's query, with its receipt taken apart.
#[derive(Clone, Copy, Debug)]
pub struct Query {
    /// What to [ask](Shard::ask) the shard. Its receipt is only a place.
    pub for_shard: DurabilityQuery,
    coverage: Option<Coverage>,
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
}

impl Query {
    /// Reads the receipt of `query`. `kin` gives the [`Family::Kin`] of `shard`, which a sync without a receipt covers.
    pub fn new(query: DurabilityQuery, shard: &Shard, kin: impl Fn() -> Option<Family>) -> Self {
        let read = |receipt| Coverage::read(receipt, shard, &kin).map_or((receipt, None), |(at, it)| (at, Some(it)));
        let (for_shard, coverage) = match query {
            DurabilityQuery::Sync(None) => (query, kin().map(|family| Coverage::new(family, 0))),
            DurabilityQuery::Sync(Some(receipt)) => {
                let (place, coverage) = read(receipt);
                (DurabilityQuery::Sync(Some(place)), coverage)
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
        Self { for_shard, coverage }
    }

    /// Goes on from `result`, which [`Shard::ask`] has given under this hold of the lock.
    pub fn judge(self, shard: &Shard, result: DurabilityResult) -> Step {
        match self.for_shard {
            DurabilityQuery::Sync(from) => self.judge_sync(shard, from, result),
            DurabilityQuery::Fate(place) => self.judge_fate(shard, place, result),
            DurabilityQuery::Durable(place) => match result {
                DurabilityResult::Lost(loss) => self.lost(place.shard, loss),
                _ => Step::Done(result),
            },
        }
    }

    fn judge_fate(self, shard: &Shard, place: Receipt, result: DurabilityResult) -> Step {
        match (next_split(shard, place), result) {
            (None, _) if place.shard != shard.number() => Step::Done(DurabilityResult::NeverIssued),
            (Some(split), _) if is_beyond(place, split) => Step::Done(DurabilityResult::NeverIssued),
            (_, DurabilityResult::Lost(loss)) => self.lost(place.shard, loss),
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
        let Some(mut known) = self.coverage.or(implied).filter(|it| !it.is_of_command || unproven.is_none()) else {
            return Step::Done(if unproven.is_some() { DurabilityResult::NeverIssued } else { result });
        };
        let meta = shard.replica().committed_meta();
        let is_forged = crossed.is_some_and(|(from, split)| is_beyond(from, split))
            || (unproven.is_none() && from.is_some_and(|from| meta.fate(shard.for_protocol(from)) == Fate::Open));
        let Some(end) = meta.receipt().filter(|_| !is_forged) else {
            return Step::Done(DurabilityResult::NeverIssued);
        };
        // `LOST` names an epoch of the receipt's own shard, which has had all of the receipt's slots.
        if let DurabilityResult::Lost(loss) = result
            && unproven.is_none()
            && !known.has_crossed
            && crossed.is_none_or(|(_, split)| loss.epoch < split.epoch)
            && !ends_with_split(shard, loss.epoch)
        {
            return self.lost(issuer_of(shard, loss.resume.epoch), loss);
        }
        let end = shard.remote().confirmed_part(shard.for_client(end));
        (known.has_crossed, known.is_of_command) = (known.has_crossed || crossed.is_some(), false);
        let sync = FamilySync { known, reached: (end, own_cuts(shard, known.family)), unproven };
        Step::Count(Judging { family: known.family, question: Question::Cuts(sync) })
    }

    /// Reports a cut in the log of `issuer`. The receipt to resume from covers the same slots, and skips that one cut.
    fn lost(self, issuer: u32, loss: Loss) -> Step {
        let place = Receipt { shard: issuer, ..loss.resume };
        let resume = self.coverage.map_or(place, |it| it.with_cuts(it.cuts + 1).at(place));
        Step::Done(DurabilityResult::Lost(Loss { resume, ..loss }))
    }
}

impl Judging {
    /// Goes on from the census of [`Self::family`].
    pub fn judge(&self, census: &Census) -> Step {
        let Census::Counted(counts) = census else { return Step::Done(DurabilityResult::NeverIssued) };
        let &FamilySync { known, reached: (end, own_cuts), unproven } = match self.question {
            Question::Owned(result) => return Step::Done(result),
            Question::Cuts(ref sync) => sync,
        };
        let found = known.with_cuts(counts.total_with(end.shard, own_cuts));
        let next = found.at(end);
        let synced = DurabilityResult::Durable(next);
        match unproven {
            _ if found != known && !mutant::on("sync-past-a-relatives-cut") => {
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

/// Whether `place` is after the split that ended its epoch, where the log has no entry.
fn is_beyond(place: Receipt, split: &Split) -> bool {
    place.epoch == split.epoch && place.index > split.index
}

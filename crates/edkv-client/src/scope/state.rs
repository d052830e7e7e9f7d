//! A scope's state: the operations in flight, the receipt that each shard's next sync starts from, and any failures.
//!
//! Several syncs may run at once, and any sync may be cancelled. So starting a sync removes nothing from this state.
//! The sync copies a [`Plan`], and a shard's start advances only after the shard has confirmed the sync.
//!
//! A receipt of a lower epoch covers more only within one [`Line`]. After a split, a shard's receipts that cover its
//! relatives too have other histories, and each of those is synced by itself.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, OnceLock};

use edkv_wire::{Loss, Receipt};

use crate::{Error, Lost, Operation};

/// How many operations are kept for [`Lost::operations`]. The limit does not affect what a sync covers.
const MAX_OPERATIONS: usize = 1024;

/// A logical time, which orders the scope's events.
pub(super) type Moment = u64;

/// The shard and the history of some receipts.
type Line = (u32, u64);

fn line_of(receipt: Receipt) -> Line {
    (receipt.shard, receipt.history)
}

fn is_beyond(receipt: Receipt, other: Receipt) -> bool {
    (receipt.epoch, receipt.index) > (other.epoch, other.index)
}

/// Set if a write or mark fails. Every sync that waits for the operation holds a clone.
pub(super) type Failure = Arc<OnceLock<Error>>;

#[derive(Default)]
pub(super) struct ScopeState {
    now: Moment,
    /// The operations with no outcome yet, by start time.
    in_flight: BTreeMap<Moment, Failure>,
    starts: BTreeMap<Line, Start>,
    /// The latest operations since the last successful sync, each with the time at which its receipt arrived.
    operations: VecDeque<(Moment, Operation)>,
    /// The time of the newest operation evicted from `operations`. Cleared once a sync covers that operation.
    truncated_at: Option<Moment>,
    /// How many writes and marks have failed and have not been awaited by their callers.
    unseen_failures: u64,
    /// The first cut found on each shard. Never cleared.
    losses: BTreeMap<u32, Loss>,
    /// Any other permanent failure of the scope. Never cleared.
    poisoned: Option<Error>,
}

/// Where a line's next sync starts.
struct Start {
    /// A receipt of the lowest epoch that no sync has covered yet.
    receipt: Receipt,
    /// The receipt of the highest epoch.
    latest: Receipt,
    /// When the scope last received a receipt from the shard.
    touched_at: Moment,
    /// The scope cannot see the work done on a marked shard, so every later sync includes that shard.
    marked: bool,
    /// The lowest and the highest adopted receipt of each epoch, until a sync has shown that they were issued.
    adopted: BTreeSet<Receipt>,
}

/// One line's part of a [`Plan`].
pub(super) struct ShardPlan {
    /// The receipt that the sync starts from.
    pub(super) from: Receipt,
    latest: Receipt,
    adopted: Vec<Receipt>,
}

impl ShardPlan {
    /// A receipt that the sync has not reached, although it has returned `next`.
    pub(super) fn unreached(&self, next: Receipt) -> Option<Receipt> {
        let latest = Some(self.latest).filter(|it| it.epoch > next.epoch);
        latest.or_else(|| self.adopted.iter().copied().find(|&it| is_beyond(it, next)))
    }

    /// The adopted receipts that may be made up, although the sync has returned `next`. It does not say where the
    /// epochs began, nor where the earlier ones ended.
    pub(super) fn unproven(&self, next: Receipt) -> impl Iterator<Item = Receipt> {
        // A receipt was issued if it lies between two of its epoch that were.
        let others = |it: Receipt| {
            let adopted = self.adopted.iter().copied().filter(move |&other| other != it);
            adopted.chain([self.from]).filter(move |other| other.epoch == it.epoch)
        };
        let has_lower = move |it| others(it).any(|other| other <= it);
        let has_higher = move |it: Receipt| it.epoch == next.epoch || others(it).any(|other| other >= it);
        self.adopted.iter().copied().filter(move |&it| !(has_lower(it) && has_higher(it)))
    }
}

/// What one sync of the scope covers.
pub(super) struct Plan {
    pub(super) shards: Vec<ShardPlan>,
    /// The sync covers the receipts recorded up to this time.
    pub(super) made_at: Moment,
}

impl ScopeState {
    pub(super) fn now(&self) -> Moment {
        self.now
    }

    pub(super) fn begin(&mut self) -> Moment {
        self.now += 1;
        self.in_flight.insert(self.now, Failure::default());
        self.now
    }

    pub(super) fn end(&mut self, began: Moment) -> Failure {
        self.in_flight.remove(&began).unwrap_or_default()
    }

    pub(super) fn in_flight(&self) -> Vec<Failure> {
        self.in_flight.values().cloned().collect()
    }

    pub(super) fn has_ended_all_before(&self, moment: Moment) -> bool {
        self.in_flight.keys().next().is_none_or(|&oldest| oldest > moment)
    }

    pub(super) fn note(&mut self, key: Option<Vec<u8>>, receipt: Receipt) {
        self.lower_start(receipt, false);
        if let Some(start) = self.starts.get_mut(&line_of(receipt)).filter(|_| key.is_none()) {
            start.adopted.insert(receipt);
            let of_epoch = Receipt { index: 0, ..receipt }..=Receipt { index: u64::MAX, ..receipt };
            if let [_, middle, _] = start.adopted.range(of_epoch).copied().collect::<Vec<_>>()[..] {
                start.adopted.remove(&middle);
            }
        }
        if self.operations.len() == MAX_OPERATIONS {
            self.truncated_at = self.operations.pop_front().map(|(moment, _)| moment);
        }
        self.operations.push_back((self.now, Operation { key, receipt, survived: None }));
    }

    pub(super) fn note_mark(&mut self, receipt: Receipt) {
        self.lower_start(receipt, true);
    }

    fn lower_start(&mut self, receipt: Receipt, marked: bool) {
        self.now += 1;
        let first = Start { receipt, latest: receipt, touched_at: 0, marked, adopted: BTreeSet::new() };
        let start = self.starts.entry(line_of(receipt)).or_insert(first);
        (start.touched_at, start.marked, start.latest) = (self.now, start.marked || marked, start.latest.max(receipt));
        if receipt.epoch < start.receipt.epoch {
            start.receipt = receipt;
        }
    }

    /// Records that a durable operation was lost.
    pub(super) fn note_loss(&mut self, loss: Loss) {
        self.cut(Receipt { epoch: loss.epoch, ..loss.resume }, loss);
    }

    pub(super) fn note_failure(&mut self) {
        self.unseen_failures += 1;
    }

    pub(super) fn failure_seen(&mut self) {
        self.unseen_failures = self.unseen_failures.saturating_sub(1);
    }

    pub(super) fn poison(&mut self, error: Error) {
        self.poisoned.get_or_insert(error);
    }

    /// Returns an error if this scope has failed permanently, so that no later sync may succeed.
    pub(super) fn health(&self) -> Result<(), Error> {
        if self.losses.is_empty() {
            return self.poisoned.clone().map_or(Ok(()), Err);
        }
        Err(Error::Lost(Box::new(Lost {
            losses: self.losses.values().copied().collect(),
            operations: self.operations.iter().map(|(_, operation)| operation.clone()).collect(),
            truncated: self.truncated_at.is_some(),
        })))
    }

    /// Plans a sync that has waited for the `earlier` operations.
    pub(super) fn plan(&self, earlier: &[Failure]) -> Result<Plan, Error> {
        self.health()?;
        // Neither error is `Unavailable`, which tells the caller to sync again: no sync can apply the failed write.
        if let Some(error) = earlier.iter().find_map(|failure| failure.get()) {
            return Err(Error::rejected(format!("a write or mark that this sync waited for failed: {error}")));
        }
        if self.unseen_failures > 0 {
            return Err(Error::rejected("a write or mark of this scope failed, and nobody has awaited it".to_owned()));
        }
        let part = |start: &Start| ShardPlan {
            from: start.receipt,
            latest: start.latest,
            adopted: start.adopted.iter().copied().collect(),
        };
        Ok(Plan { shards: self.starts.values().map(part).collect(), made_at: self.now })
    }

    /// Records that a sync, planned at `made_at`, succeeded and returned `next`, and that its unproven receipts are durable.
    pub(super) fn synced(&mut self, &ShardPlan { from, ref adopted, .. }: &ShardPlan, made_at: Moment, next: Receipt) {
        self.judge(|moment, receipt| (line_of(receipt) == line_of(from) && moment <= made_at).then_some(true));
        let Some(start) = self.starts.get_mut(&line_of(from)) else { return };
        start.adopted.retain(|receipt| !adopted.contains(receipt));
        if start.touched_at <= made_at && !start.marked {
            self.starts.remove(&line_of(from));
        } else if start.receipt.history == next.history && (from.epoch..next.epoch).contains(&start.receipt.epoch) {
            // The sync showed that these epochs ended whole, so their writes are safe, even those made after the plan.
            start.receipt = next;
        }
    }

    /// Records that a sync started `from` a receipt reported the cut `loss`.
    pub(super) fn cut(&mut self, from: Receipt, loss: Loss) {
        self.losses.entry(from.shard).or_insert(loss);
        self.judge(|_, receipt| {
            let in_range = line_of(receipt) == line_of(from) && (from.epoch..=loss.epoch).contains(&receipt.epoch);
            in_range.then_some(receipt.epoch < loss.epoch || receipt.index <= loss.last_index)
        });
    }

    pub(super) fn undecided_after_cuts(&self) -> BTreeSet<Receipt> {
        let undecided = self.operations.iter().filter(|(_, operation)| operation.survived.is_none());
        let receipts = undecided.map(|(_, operation)| operation.receipt);
        receipts.filter(|receipt| self.losses.contains_key(&receipt.shard)).collect()
    }

    pub(super) fn judged(&mut self, judged: Receipt, survived: bool) {
        self.judge(|_, receipt| (receipt == judged).then_some(survived));
    }

    fn judge(&mut self, verdict: impl Fn(Moment, Receipt) -> Option<bool>) {
        for (moment, operation) in &mut self.operations {
            operation.survived = operation.survived.or_else(|| verdict(*moment, operation.receipt));
        }
    }

    /// Drops the operations covered by a sync that was planned at `made_at` and succeeded on every shard.
    pub(super) fn forget_through(&mut self, made_at: Moment) {
        self.operations.retain(|(moment, _)| *moment > made_at);
        self.truncated_at.take_if(|moment| *moment <= made_at);
    }
}

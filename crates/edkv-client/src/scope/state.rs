//! A scope's memory: what is under way, where each shard's next sync starts, and what has gone wrong.
//!
//! Several syncs may run at once, and any may be dropped half-way. So a sync takes nothing out of the state when it
//! begins. It copies a [`Plan`], and a start moves on only when a shard has confirmed it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, OnceLock};

use edkv_wire::{Loss, Receipt};

use crate::{Error, Lost, Operation};

/// How many operations are remembered for the sake of [`Lost::operations`]. Syncing does not depend on them.
const MAX_OPERATIONS: usize = 1024;

/// Counts the state's events, to tell which of two came first.
type Moment = u64;

/// Set if an operation that must succeed does not. Every sync that waits for the operation holds a share.
pub(super) type Failure = Arc<OnceLock<Error>>;

#[derive(Default)]
pub(super) struct ScopeState {
    now: Moment,
    /// When each operation began that has no outcome yet.
    in_flight: BTreeMap<Moment, Failure>,
    starts: BTreeMap<u32, Start>,
    /// The latest operations since the last successful sync, each with the moment of its receipt.
    operations: VecDeque<(Moment, Operation)>,
    /// The moment of the newest operation that had to make room, until a sync covers it.
    truncated_at: Option<Moment>,
    /// For each shard, how many writes and marks have failed without their callers having looked.
    unseen_failures: BTreeMap<u32, u64>,
    /// The first cut met on each shard. Never cleared.
    losses: BTreeMap<u32, Loss>,
    /// Any other reason why no sync can succeed. Never cleared.
    poisoned: Option<Error>,
}

/// Where a shard's next sync starts.
struct Start {
    /// Of the lowest epoch among those not yet covered.
    receipt: Receipt,
    /// When the shard last gave the scope a receipt.
    touched_at: Moment,
    /// The scope cannot see the work done on a marked shard, so it is never finished with one.
    marked: bool,
}

/// What one sync has to do.
pub(super) struct Plan {
    pub(super) starts: Vec<Receipt>,
    /// It covers the receipts noted up to this moment.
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
        let start = self.starts.entry(receipt.shard).or_insert(Start { receipt, touched_at: 0, marked });
        (start.touched_at, start.marked) = (self.now, start.marked || marked);
        if receipt.history != start.receipt.history {
            let words = format!("receipts {} and {receipt} cannot both be of this cluster", start.receipt);
            self.poison(Error::rejected(words));
        } else if receipt.epoch < start.receipt.epoch {
            start.receipt = receipt;
        }
    }

    pub(super) fn note_failure(&mut self, shard: u32) {
        *self.unseen_failures.entry(shard).or_default() += 1;
    }

    pub(super) fn failure_seen(&mut self, shard: u32) {
        self.unseen_failures.entry(shard).and_modify(|count| *count -= 1);
    }

    pub(super) fn poison(&mut self, error: Error) {
        self.poisoned.get_or_insert(error);
    }

    /// Fails if no sync of this scope may ever succeed again.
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

    /// For a sync that has waited for the `earlier` operations.
    pub(super) fn plan(&self, earlier: &[Failure]) -> Result<Plan, Error> {
        self.health()?;
        // Neither error is `Unavailable`, which says to sync again. No sync will make that write.
        if let Some(error) = earlier.iter().find_map(|failure| failure.get()) {
            return Err(Error::rejected(format!("a write or mark that this sync waited for failed: {error}")));
        }
        if let Some((shard, _)) = self.unseen_failures.iter().find(|(_, count)| **count > 0) {
            return Err(Error::rejected(format!("a write or mark of shard {shard} failed, and nobody has awaited it")));
        }
        Ok(Plan { starts: self.starts.values().map(|start| start.receipt).collect(), made_at: self.now })
    }

    /// A sync `from` a receipt, planned at `made_at`, has succeeded and returned `next`.
    pub(super) fn synced(&mut self, from: Receipt, made_at: Moment, next: Receipt) {
        self.judge(|moment, receipt| (receipt.shard == from.shard && moment <= made_at).then_some(true));
        let Some(start) = self.starts.get_mut(&from.shard) else { return };
        if start.touched_at <= made_at && !start.marked {
            self.starts.remove(&from.shard);
        } else if start.receipt.history == next.history && (from.epoch..next.epoch).contains(&start.receipt.epoch) {
            // The sync showed that these epochs ended whole, so even what they acknowledged after the plan is safe.
            start.receipt = next;
        }
    }

    /// A sync `from` a receipt has met its first cut.
    pub(super) fn cut(&mut self, from: Receipt, loss: Loss) {
        self.losses.entry(from.shard).or_insert(loss);
        self.judge(|_, receipt| {
            let in_range = (receipt.history, receipt.shard) == (from.history, from.shard)
                && (from.epoch..=loss.epoch).contains(&receipt.epoch);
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

    /// A whole sync has succeeded.
    pub(super) fn forget_through(&mut self, made_at: Moment) {
        self.operations.retain(|(moment, _)| *moment > made_at);
        self.truncated_at.take_if(|moment| *moment <= made_at);
    }
}

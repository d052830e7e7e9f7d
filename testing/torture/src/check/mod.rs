//! Checks a record against each promise.
//!
//! A linearizability checker does not apply, because a store that may lose puts has no ordinary linearization. So this
//! checker reasons from evidence, one shard at a time. First `evidence` derives, from the reads alone, which writes
//! were lost and by when. Then `suffix` derives how long each write must have stayed alive. Each rule then searches for
//! a counterexample: a few operations that no correct store could have answered as this store did.
//!
//! Two properties hold throughout:
//!
//! - **No false alarms.** One operation counts as before another only if its reply arrived before the other was sent. A
//!   write of unknown outcome counts only once a read has returned its value.
//! - **A receipt can reveal a violation, but never hide one.** Every rule is first applied without receipts. Extra
//!   facts from receipts, such as that two puts were in one epoch, only make a rule cover more cases.
//!
//! The work is O(n log n) in a shard's operations, times at worst the number of operations that overlap on one key.

mod bound;
mod collections;
mod evidence;
mod feed;
mod receipts;
mod suffix;
mod syncs;
#[cfg(test)]
mod tests;
mod verdict;

use std::collections::BTreeMap;

use rayon::prelude::*;

use self::evidence::Evidence;
pub use self::verdict::{Claim, Counterexample, Verdict, Verdicts};
use crate::record::{Nanos, Op, Record};

/// The checker's result for one record.
#[derive(Debug, Default)]
pub struct Findings {
    /// A verdict on each claim.
    pub verdicts: Verdicts,
    /// The losses that the reads reveal.
    pub losses: Vec<Loss>,
}

/// The acknowledged writes that one shard lost from one epoch, as far as the reads show. A write that was overwritten
/// before any read of its key is not counted.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Loss {
    /// The shard.
    pub shard: usize,
    /// How many writes were lost.
    pub writes: u64,
    /// When the first lost write was acknowledged.
    pub first_acknowledged: Nanos,
    /// When the last lost write was sent.
    pub last_sent: Nanos,
}

impl Loss {
    /// A lower bound on the time between the first lost write and the last, inside the store.
    pub fn span(&self) -> Nanos {
        self.last_sent.saturating_sub(self.first_acknowledged)
    }
}

impl Findings {
    /// How many acknowledged writes were lost in all.
    pub fn lost_writes(&self) -> u64 {
        self.losses.iter().map(|loss| loss.writes).sum()
    }
}

/// Checks a record.
pub fn check(record: &Record) -> Findings {
    let shards = record.shards.par_iter().enumerate().map(|(shard, ops)| check_shard(record, shard, ops));
    shards.reduce(Findings::default, |mut all, more| {
        all.verdicts.merge(more.verdicts);
        all.losses.extend(more.losses);
        all
    })
}

fn check_shard(record: &Record, shard: usize, ops: &[Op]) -> Findings {
    let mut verdicts = Verdicts::default();
    let ops = &*collections::check(ops, &record.listings, &mut verdicts);
    let evidence = Evidence::gather(ops, record.load_ended, &mut verdicts);
    let lives = suffix::lives(&evidence.writes);
    suffix::check(&evidence.writes, &lives, &mut verdicts);
    syncs::check(ops, &evidence, &mut verdicts);
    bound::check_window(record, &evidence.writes, &lives, &mut verdicts);
    bound::check_outages(record, ops, &mut verdicts);
    receipts::check_order(ops, &mut verdicts);
    receipts::check_fates(ops, &evidence, &mut verdicts);
    if let Some(feed) = record.feeds.get(shard) {
        feed::check(ops, feed, &evidence, &mut verdicts);
    }
    verdicts.locate(shard);
    Findings { verdicts, losses: losses(shard, &evidence) }
}

fn losses(shard: usize, evidence: &Evidence) -> Vec<Loss> {
    let mut by_epoch = BTreeMap::new();
    for (write, _) in evidence.lost().filter(|(write, _)| write.op.succeeded()) {
        let loss = Loss { shard, writes: 0, first_acknowledged: Nanos::MAX, last_sent: 0 };
        let loss = by_epoch.entry(write.epoch()).or_insert(loss);
        loss.writes += 1;
        loss.first_acknowledged = loss.first_acknowledged.min(write.op.replied);
        loss.last_sent = loss.last_sent.max(write.op.sent);
    }
    by_epoch.into_values().collect()
}

//! Judges a record against each promise.
//!
//! A store that may lose puts cannot be judged by searching for a linearization: no ordinary one exists. So the
//! checker reasons from evidence, shard by shard. First `evidence` works out from the reads alone which
//! writes were lost, and by when. Then `suffix` works out how long each write must have lived. Each rule then looks
//! for a few operations that no correct store could have answered as this one did, and those are its counterexample.
//!
//! Two properties hold throughout:
//!
//! - **No false alarms.** One operation counts as before another only if its reply came before the other was sent. A
//!   write of unknown outcome counts only once a read has shown it.
//! - **Receipts can accuse but never excuse.** Every rule about the promises is first applied with no receipts at
//!   all. Where a receipt admits more, such as that two puts were in one epoch, that only widens the rule.
//!
//! The work is O(n log n) in a shard's operations, times at worst the number that overlap on one key.

mod bound;
mod evidence;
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

/// All that the checker makes of a record.
#[derive(Debug, Default)]
pub struct Findings {
    /// A verdict on each claim.
    pub verdicts: Verdicts,
    /// What the reads show to have been lost.
    pub losses: Vec<Loss>,
}

/// The acknowledged writes that one shard lost from one epoch, as far as reads show. A write that was overwritten
/// before anyone looked is not counted.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Loss {
    /// The shard.
    pub shard: usize,
    /// How many.
    pub writes: u64,
    /// When the first of them was acknowledged.
    pub first_acknowledged: Nanos,
    /// When the last of them was sent.
    pub last_sent: Nanos,
}

impl Loss {
    /// The least time that can have passed in the store between the first of the writes and the last.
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

/// Judges a record.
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
    let evidence = Evidence::gather(ops, record.load_ended, &mut verdicts);
    let lives = suffix::lives(&evidence.writes);
    suffix::check(&evidence.writes, &lives, &mut verdicts);
    syncs::check(ops, &evidence, &mut verdicts);
    bound::check_window(record, &evidence.writes, &lives, &mut verdicts);
    bound::check_outages(record, ops, &mut verdicts);
    receipts::check_order(ops, &mut verdicts);
    receipts::check_fates(ops, &evidence, &mut verdicts);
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

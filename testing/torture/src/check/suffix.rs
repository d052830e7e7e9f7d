//! Checks promise 2: a failure that loses a write also loses every later write.
//!
//! The check uses the contrapositive. If `b` was written after `a`, while `a` was still alive, then `a` stays alive for
//! as long as `b` does. So an observation of `b` extends the proven life of `a`. The longer life may overlap a later
//! write `c`, and so on. The promise is broken if a write's proven life extends past a read that missed the write.
//!
//! There are two ways to know that `a` was still alive: an observation, which needs no trust in the store, or the
//! store's own receipts placing both writes in one epoch.

use std::cmp::Reverse;

use hashbrown::HashMap;

use super::evidence::Write;
use super::{Claim, Verdicts};
use crate::record::Nanos;

/// How long a write must have stayed alive, if losses form a suffix.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Life {
    /// The write had not been lost by this time.
    pub(super) until: Nanos,
    /// The index of the write whose last observation proves `until`.
    proof: usize,
}

/// The life of each write, in the order of `writes`.
pub(super) fn lives(writes: &[Write]) -> Vec<Life> {
    let own_life = |(proof, write): (usize, &Write)| Life { until: write.last_observation.sent, proof };
    let mut lives: Vec<Life> = writes.iter().enumerate().map(own_life).collect();

    // Go backwards in time. `later` and `later_in_epoch` hold the writes sent after the current write took effect.
    let mut by_sending = positions_by(writes, |write| write.op.sent);
    let mut later = LongestLives::new(writes);
    let mut later_in_epoch: HashMap<u64, Life> = HashMap::new();
    for position in positions_by(writes, |write| Reverse(write.in_effect())) {
        let write = &writes[position];
        while let Some(next) = by_sending.pop_if(|next| writes[*next].op.sent > write.in_effect()) {
            later.insert(writes[next].in_effect(), lives[next]);
            if let Some(epoch) = writes[next].epoch() {
                let longest = later_in_epoch.entry(epoch).or_default();
                *longest = lives[next].max(*longest);
            }
        }
        let life = &mut lives[position];
        if let Some(in_epoch) = write.epoch().and_then(|epoch| later_in_epoch.get(&epoch)) {
            *life = (*life).max(*in_epoch);
        }
        // A longer life overlaps more of the later writes, and one of those may extend the life again.
        while let Some(longer) = Some(later.in_effect_before(life.until)).filter(|longer| longer.until > life.until) {
            *life = longer;
        }
    }
    lives
}

pub(super) fn check(writes: &[Write], lives: &[Life], verdicts: &mut Verdicts) {
    for (write, life) in writes.iter().zip(lives) {
        let Some(miss) = write.missed_by else { continue };
        verdicts.count(Claim::LossIsSuffix, 1);
        let reappeared = write.last_observation.sent > miss.replied; // That is promise 3's business.
        if life.until > miss.replied && !reappeared {
            let survivor = &writes[life.proof];
            let steps = [
                ("A write", write.op),
                ("A later write, made before any failure took the first", survivor.op),
                ("The first was gone by this read", miss),
                ("Yet the second was still there afterwards", survivor.last_observation),
            ];
            verdicts.refute(Claim::LossIsSuffix, &steps);
        }
    }
}

fn positions_by<K: Ord>(writes: &[Write], key: impl Fn(&Write) -> K) -> Vec<usize> {
    let mut positions: Vec<usize> = (0..writes.len()).collect();
    positions.sort_by_cached_key(|&position| key(&writes[position]));
    positions
}

/// Finds the longest life among the inserted writes that took effect before a given time: a Fenwick tree of maxima.
struct LongestLives {
    /// The times at which the writes took effect, sorted. A write's rank in this list is its leaf.
    times: Vec<Nanos>,
    tree: Vec<Life>,
}

impl LongestLives {
    fn new(writes: &[Write]) -> Self {
        let mut times: Vec<Nanos> = writes.iter().map(Write::in_effect).collect();
        times.sort_unstable();
        Self { tree: vec![Life::default(); times.len()], times }
    }

    fn insert(&mut self, in_effect: Nanos, life: Life) {
        let mut node = self.times.partition_point(|&time| time < in_effect);
        while let Some(longest) = self.tree.get_mut(node) {
            *longest = life.max(*longest);
            node |= node + 1;
        }
    }

    fn in_effect_before(&self, limit: Nanos) -> Life {
        let mut longest = Life::default();
        let mut leaves = self.times.partition_point(|&time| time < limit);
        while leaves > 0 {
            longest = longest.max(self.tree[leaves - 1]);
            leaves &= leaves - 1;
        }
        longest
    }
}

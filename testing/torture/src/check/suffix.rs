//! Promise 2: a failure that takes a write takes every later one.
//!
//! Turn the promise round. If `b` was written after `a`, while `a` was still alive, then `a` lives for as long as `b`
//! does. So sightings of `b` prolong the proven life of `a`, which may bring in a later write `c`, and so on. The
//! promise is broken if a write's proven life reaches past the read that missed it.
//!
//! That `a` was still alive is known in two ways: from a sighting, which needs no trust, or because the store itself
//! put both writes in one epoch.

use std::cmp::Reverse;

use hashbrown::HashMap;

use super::evidence::Write;
use super::{Claim, Verdicts};
use crate::record::Nanos;

/// How long a write must have lived, if losses form a suffix.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Life {
    /// It had not been lost by this time.
    pub(super) until: Nanos,
    /// The position of the write whose last sighting proves that.
    proof: usize,
}

/// The life of each write, in the order of `writes`.
pub(super) fn lives(writes: &[Write]) -> Vec<Life> {
    let own_life = |(proof, write): (usize, &Write)| Life { until: write.last_observation.sent, proof };
    let mut lives: Vec<Life> = writes.iter().enumerate().map(own_life).collect();

    // Going backwards in time, `later` and `later_in_epoch` hold the writes sent after the one in hand took effect.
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
        // A longer life takes in more of the later writes, and one of those may prolong it again.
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
    /// The times at which all writes took effect, in order. A write's rank among them is its leaf.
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

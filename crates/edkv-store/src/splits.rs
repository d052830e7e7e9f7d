//! What a shard's log has decided about splits. That is replicated like the keys, but is no part of a backup.

use std::ops::RangeInclusive;

use edkv_wire::{SLOTS, Split};
use serde::{Deserialize, Serialize};

use crate::effect::{Change, Kind, decode, encode};

/// A log's answer to an order to split. The variants' order is the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Decision {
    /// The shard splits at this entry.
    Split(Split),
    /// This order, and any earlier one that is undecided, will never be carried out in this history.
    Decline(u64),
}

/// The committed decisions of a shard and of its ancestors.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Splits {
    /// Oldest first. Each takes a slot away, which bounds their number.
    done: Vec<Split>,
    declined: u64,
    /// The first slot that is left, and the last.
    slots: (u16, u16),
}

impl Decision {
    /// Whether `effect` holds a decision.
    #[inline]
    pub fn is_in(effect: &[u8]) -> bool {
        effect.first() == Some(&(Kind::Split as u8))
    }

    /// The decision that `effect` holds, if any.
    pub fn in_effect(effect: &[u8]) -> Option<Self> {
        Self::from_body(Self::is_in(effect).then(|| decode::<Change>(effect).next())??.0.body)
    }

    /// The log entry that holds the decision.
    pub fn to_effect(self) -> Vec<u8> {
        self.with_change(|change| change.to_shared().to_vec())
    }

    pub(crate) fn from_body(body: &[u8]) -> Option<Self> {
        let (decision, encoded) = decode::<Self>(body).next()?;
        let is_valid = match decision {
            Self::Split(Split { parent, child, first, at, last, .. }) => {
                first < at && at <= last && last < SLOTS && parent < child && child < SLOTS.into()
            }
            Self::Decline(_) => true,
        };
        (is_valid && encoded.len() == body.len()).then_some(decision)
    }

    pub(crate) fn with_change<T>(&self, take: impl FnOnce(Change) -> T) -> T {
        let mut body = Vec::new();
        encode(self, &mut body);
        take(Change { kind: Kind::Split, key: &[], expires_at: None, body: &body })
    }
}

impl Default for Splits {
    fn default() -> Self {
        Self { done: Vec::new(), declined: 0, slots: (0, SLOTS - 1) }
    }
}

impl Splits {
    /// The splits that have led to this shard as it is, oldest first.
    pub fn done(&self) -> &[Split] {
        &self.done
    }

    /// The slots that no split has taken away. Before the first split, that is every slot.
    #[inline(always)]
    pub fn slots(&self) -> RangeInclusive<u16> {
        self.slots.0..=self.slots.1
    }

    /// The latest order that has been decided, or 0.
    pub fn last_order(&self) -> u64 {
        self.done.iter().map(|split| split.order).fold(self.declined, u64::max)
    }

    /// What has become of `order`, if that is decided.
    pub fn decision_of(&self, order: u64) -> Option<Decision> {
        let is_past = self.declined >= order || self.done.last().is_some_and(|split| split.order > order);
        let done = self.done.iter().rfind(|split| split.order == order);
        done.copied().map(Decision::Split).or(is_past.then_some(Decision::Decline(order)))
    }

    /// Records a committed decision. Of a split, this is the parent's half until [`Self::turn_to_child`].
    pub(crate) fn note(&mut self, decision: Decision) {
        match decision {
            Decision::Split(split) if self.done.last() == Some(&split) => self.turn_to_child(),
            Decision::Split(split) => {
                self.done.push(split);
                self.slots = (split.first, split.at - 1);
            }
            Decision::Decline(order) => self.declined = self.declined.max(order),
        }
    }

    pub(crate) fn turn_to_child(&mut self) {
        self.slots = self.done.last().map_or(self.slots, |split| (split.at, split.last));
    }

    /// The changes that a snapshot holds. The last split comes twice if this shard is its child.
    pub(crate) fn to_chunk(&self) -> Vec<u8> {
        let birth = self.done.last().filter(|split| split.at == self.slots.0);
        let declined = (self.declined > 0).then_some(Decision::Decline(self.declined));
        let decisions = self.done.iter().chain(birth).copied().map(Decision::Split).chain(declined);
        decisions.flat_map(Decision::to_effect).collect()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::Store;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn a_snapshot_keeps_the_decisions_and_the_slots_of_either_half(steps in any::<[(u16, bool, bool); 6]>()) {
            let (mut store, mut parent) = (Store::new(1), 0);
            for (child, (choice, is_declined, follows_child)) in (1..).zip(steps) {
                let ((first, last), order) = (store.splits().slots().into_inner(), u64::from(child));
                let at = first + 1 + choice % (last - first).max(1);
                let split = Split { parent, child, first, at, last, order, epoch: order, index: order };
                let decision = if is_declined || first == last { Decision::Decline(order) } else { Decision::Split(split) };
                prop_assert_eq!(Decision::in_effect(&decision.to_effect()), Some(decision));
                prop_assert_eq!(store.splits().decision_of(order), None);
                if let Some(half) = store.decide(decision).filter(|_| follows_child) {
                    (store, parent) = (half, child);
                    prop_assert_eq!(store.splits().slots(), at..=last);
                }
                let (mut copy, mut chunk) = (Store::new(2), Vec::new());
                store.snapshot().next_chunk(&mut chunk);
                copy.load_chunk(&chunk).unwrap();
                prop_assert_eq!((copy.splits(), copy.splits().decision_of(order)), (store.splits(), Some(decision)));
                prop_assert!(!store.snapshot().keys_only().next_chunk(&mut chunk));
            }
        }

        #[test]
        fn any_decision_that_can_be_read_leaves_both_halves_a_slot(body in prop::collection::vec(0..4u8, 9)) {
            let mut store = Store::new(1);
            let child = Decision::from_body(&body).and_then(|decision| store.decide(decision));
            prop_assert!(child.iter().chain([&store]).all(|half| !half.splits().slots().is_empty()));
        }
    }
}

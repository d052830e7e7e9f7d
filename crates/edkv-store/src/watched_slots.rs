//! The slots in which a client may have a `WATCH`. A watch lives in its leader's memory, so this is all that the next
//! leader knows of it. The set is replicated like the keys, but is no part of a backup. So a restore or a recovery
//! begins with [every slot](every_slot_watched).

use std::collections::VecDeque;
use std::time::Duration;

use edkv_wire::SLOTS;
use serde::{Deserialize, Serialize};

use crate::effect::{Change, Kind, decode, encode};

/// A set of slots. Its bytes are the first slot, in two bytes with the low one first,
/// and then a bit for each slot from there on. An empty set has no bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotSet(#[serde(with = "serde_bytes")] Vec<u8>);

/// What a leader logs for its successors.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watched {
    /// The slots in which a watch may be open, or has been lost lately.
    pub slots: SlotSet,
    /// The slots in which a watch was lost before that.
    pub earlier: SlotSet,
    /// The least time that had passed since any of those losses, when this was logged.
    pub earlier_by: Duration,
}

/// The committed set, and those that speculative entries will put in its place.
#[derive(Default)]
pub struct WatchedSlots {
    committed: Watched,
    /// Each with the index of its entry, oldest first. Bounded by the window.
    speculative: VecDeque<(u64, Watched)>,
}

impl SlotSet {
    /// Whether the set has `slot`.
    pub fn contains(&self, slot: u16) -> bool {
        let (first, bits) = parts(&self.0);
        let place = usize::from(slot).checked_sub(first);
        place.is_some_and(|place| bits.get(place / 8).is_some_and(|byte| byte >> (place % 8) & 1 == 1))
    }

    /// Whether the set has no slot.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The slots, in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = u16> + Clone {
        let (first, bits) = parts(&self.0);
        (first..first + 8 * bits.len()).map(|slot| slot as u16).filter(|&slot| self.contains(slot))
    }

    fn is_valid(&self) -> bool {
        let (first, bits) = parts(&self.0);
        self.0.len() != 1 && first + 8 * bits.len() < usize::from(SLOTS) + 8
    }
}

impl Watched {
    pub(crate) fn from_body(body: &[u8]) -> Option<Self> {
        let (watched, encoded) = decode::<Self>(body).next()?;
        (encoded.len() == body.len() && watched.slots.is_valid() && watched.earlier.is_valid()).then_some(watched)
    }

    pub(crate) fn with_change<T>(&self, take: impl FnOnce(Change) -> T) -> T {
        let mut body = Vec::new();
        encode(self, &mut body);
        take(Change { kind: Kind::Watched, key: &[], expires_at: None, body: &body })
    }
}

/// A chunk of a snapshot, for a history whose clients may have begun a watch in another history.
pub fn every_slot_watched() -> Vec<u8> {
    let (bits, mut chunk) = ([u8::MAX; SLOTS as usize / 8], Vec::new());
    let slots = SlotSet([&[0, 0][..], &bits].concat());
    Watched { slots, ..Watched::default() }.with_change(|change| encode(&change, &mut chunk));
    chunk
}

fn parts(body: &[u8]) -> (usize, &[u8]) {
    body.split_first_chunk().map_or((0, &[]), |(first, bits)| (u16::from_le_bytes(*first).into(), bits))
}

impl FromIterator<u16> for SlotSet {
    fn from_iter<I: IntoIterator<Item = u16>>(slots: I) -> Self {
        let slots = Vec::from_iter(slots);
        let Some(&first) = slots.iter().min() else { return Self::default() };
        let mut bytes = first.to_le_bytes().to_vec();
        for place in slots.into_iter().map(|slot| usize::from(slot - first)) {
            bytes.resize(bytes.len().max(3 + place / 8), 0);
            bytes[2 + place / 8] |= 1 << (place % 8);
        }
        Self(bytes)
    }
}

impl WatchedSlots {
    /// The set that the log ends with.
    pub fn latest(&self) -> &Watched {
        self.speculative.back().map_or(&self.committed, |(_, slots)| slots)
    }

    /// Whether the next leader will find `slot` in the set, whichever speculative entries are lost.
    pub fn surely_has(&self, slot: u16) -> bool {
        self.committed.slots.contains(slot) && self.speculative.iter().all(|(_, it)| it.slots.contains(slot))
    }

    pub(crate) fn committed(&self) -> &Watched {
        &self.committed
    }

    /// Call with each new speculative effect.
    #[inline]
    pub(crate) fn speculate(&mut self, index: u64, effect: &[u8]) {
        if effect.first() == Some(&(Kind::Watched as u8)) {
            let logged = decode::<Change>(effect).filter_map(|(change, _)| Watched::from_body(change.body));
            self.speculative.extend(logged.map(|watched| (index, watched)));
        }
    }

    /// Call when the speculative entry at `index` commits.
    #[inline]
    pub(crate) fn commit(&mut self, index: u64) {
        if let Some((_, slots)) = self.speculative.pop_front_if(|(at, _)| *at == index) {
            self.committed = slots;
        }
    }

    /// Call with each committed change that was not speculative here.
    #[inline]
    pub(crate) fn apply(&mut self, change: &Change) {
        if change.kind == Kind::Watched {
            self.committed = Watched::from_body(change.body).expect("the change has been validated");
        }
    }

    pub(crate) fn drop_speculation(&mut self) {
        self.speculative.clear();
    }
}

#[cfg(test)]
mod tests {
    use edkv_wire::resp::Writer;
    use proptest::prelude::*;

    use super::*;
    use crate::{Context, Effect, Growth, Store};

    proptest! {
        #![proptest_config(edkv_seeds::properties!())]
        #[test]
        fn a_set_holds_exactly_its_slots(slots in prop::collection::btree_set(0..SLOTS, 0..40)) {
            let set: SlotSet = slots.iter().rev().copied().collect();
            prop_assert!(set.is_valid() && set.iter().eq(slots));
        }
    }

    fn log(store: &mut Store, index: u64, slots: &[u16]) -> Effect {
        let (room, memory_room) = (usize::MAX, usize::MAX);
        let context = Context { now_ms: 0, uncertainty_ms: 0, index, room, memory_room, growth: Growth::ANY };
        let slots = Watched { slots: slots.iter().copied().collect(), ..Watched::default() };
        let outcome = store.execute_all(context, &mut Writer::default(), |keys, _| keys.set_watched_slots(&slots));
        assert!(outcome.unwrap().has_effect);
        store.take_effect().unwrap().into()
    }

    #[test]
    fn a_slot_is_sure_only_while_no_cut_could_lose_it() {
        let (mut leader, mut follower) = (Store::new(1), Store::new(2));
        let effect = log(&mut leader, 1, &[7, 9]);
        assert!(!leader.watched_slots().surely_has(7));
        for store in [&mut leader, &mut follower] {
            store.commit(1, &effect).unwrap();
            assert!(store.watched_slots().surely_has(7) && store.is_empty());
        }
        log(&mut leader, 2, &[9]);
        log(&mut leader, 3, &[7, 9]);
        assert_eq!([7, 9].map(|slot| leader.watched_slots().surely_has(slot)), [false, true]);
        leader.drop_speculation();
        assert!(leader.watched_slots().surely_has(7));
    }

    #[test]
    fn the_set_is_in_a_snapshot_and_not_in_a_backup() {
        let (mut store, mut copy, mut chunk) = (Store::new(1), Store::new(2), Vec::new());
        let effect = log(&mut store, 1, &[7]);
        store.commit(1, &effect).unwrap();
        assert!(store.snapshot().next_chunk(&mut chunk));
        copy.load_chunk(&chunk).unwrap();
        assert!(copy.watched_slots().surely_has(7));
        assert!(!store.snapshot().keys_only().next_chunk(&mut chunk));
    }
}

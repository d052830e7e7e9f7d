//! `ED.SLOTS`, and the checks that keep a command on whole shards from missing a shard that a split has made.

use std::ops::RangeInclusive;

use edkv_core::lineage;
use edkv_core::replica::Shard;
use edkv_wire::{ErrorReply, SLOTS, feed_name, history_of_feed, slot};

use super::{before_finalizing, marks};
use crate::dispatch::{Keys, route};
use crate::{Args, Call, Caller, Command, Flags, Generation, Node, Result, bad_input};

pub(super) fn rows<N: Node>() -> Vec<Command<N>> {
    vec![Command::new("ed.slots", 2, Flags::DATA | Flags::NO_MULTI, tell_slots).keys(Keys::First)]
}

/// `ED.SLOTS key`: the key's shard, its first and last slot, and the names that its feed had before each split. Any node's
/// map may be old, but a leader knows its own slots.
fn tell_slots<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    let node = call.node;
    let (number, slots, former) = route::read(call, slot(args[1]), |shard, now| {
        let eras = lineage::eras(shard, shard.serving(now)?.history);
        Ok((
            shard.number(),
            slots_of(node, shard),
            Vec::from_iter(eras.filter_map(|it| Some((it.former_slots()?, it.name)))),
        ))
    })?;
    let out = call.out();
    out.array(4);
    [number, (*slots.start()).into(), (*slots.end()).into()].into_iter().for_each(|it| out.int(it.into()));
    out.array(former.len());
    former.iter().for_each(|(slots, era)| out.bulk(feed_name(slots, *era)));
    Ok(())
}

/// The slots of a leader. It knows them by itself only if it has been split.
pub(super) fn slots_of(node: &impl Node, shard: &Shard) -> RangeInclusive<u16> {
    if shard.splits().is_empty() { node.slots().slots_of(shard.number()) } else { shard.slots() }
}

/// The shards that a command without a key covers. [Enter](enter_listed) each of them.
pub(super) fn list_mastered<N: Node>(call: &mut Call<N>) -> Vec<u32> {
    call.routing.listed_by = Some(call.node.slots());
    call.node.shards_mastered(call.now)
}

/// Whether the node has heard of a split since [`list_mastered`].
pub(super) fn is_list_outdated<N: Node>(call: &Call<N>) -> bool {
    call.routing.listed_by.as_ref().is_some_and(|map| map.shard_count() != call.node.slots().shard_count())
}

/// Whether `shard` has lost slots to a shard that [`list_mastered`] may have missed.
pub(super) fn has_unlisted_child<N: Node>(call: &Call<N>, shard: &Shard) -> bool {
    shard
        .splits()
        .last()
        .zip(call.routing.listed_by.as_ref())
        .is_some_and(|(split, map)| split.child >= map.shard_count())
}

/// Like [`route::enter`], for one of the shards of [`list_mastered`].
pub(super) fn enter_listed<'a, N: Node>(call: &mut Call<'a, N>, slot: u16, writes: bool) -> Result<N::Locked<'a>> {
    let shard = route::enter(call, slot, writes)?;
    if has_unlisted_child(call, &shard) { Err(route::await_new_map(call, shard, slot)) } else { Ok(shard) }
}

/// Whether `key` is the name of the stream that `shard` has now, and so stands for exactly the shard's slots.
pub(super) fn names_stream(key: &[u8], shard: &Shard) -> bool {
    history_of_feed(key).is_some_and(|era| present_era(shard) == Some(era))
}

/// The name of the era that the stream of `shard` is in.
pub(super) fn present_era(shard: &Shard) -> Option<u64> {
    Some(lineage::eras(shard, shard.receipt_history()?).last()?.name)
}

/// What an `ED.SCAN` or an `ED.FEED` says that it covers.
pub(super) struct Extent<'a> {
    key: &'a [u8],
    slots: Option<RangeInclusive<u16>>,
}

impl<'a> Extent<'a> {
    /// `slots` is the word after `SLOTS`, such as `0-255`.
    pub(super) fn parse(key: &'a [u8], slots: Option<&[u8]>) -> Result<Self> {
        let parse = |word| {
            let (first, last) = str::from_utf8(word).ok()?.split_once('-')?;
            Some(first.parse().ok()?..=last.parse().ok().filter(|&last| last < SLOTS)?)
        };
        match slots.map(parse) {
            Some(None) => Err(bad_input("give SLOTS a shard's first and last slot, such as 0-255")),
            Some(Some(slots)) if !slots.contains(&slot(key)) => {
                Err(bad_input(format!("the key is in slot {}, which is not among those SLOTS", slot(key))))
            }
            slots => Ok(Self { key, slots: slots.flatten() }),
        }
    }

    /// Refuses the command, unless its client is known to mean exactly the slots that `shard` has.
    pub(super) fn check<N: Node>(&self, call: &Call<N>, shard: &Shard) -> Result<(), ErrorReply> {
        let own = slots_of(call.node, shard);
        let is_exact = match &self.slots {
            Some(slots) => *slots == own,
            None if names_stream(self.key, shard) || call.routing.generation == Generation::Families => true,
            None => {
                call.caller.count_call_without_slots();
                marks::kin_of(call.node, shard).is_none() || before_finalizing::may_omit_slots(call)
            }
        };
        let (first, last) = own.into_inner();
        let words = || {
            format!(
                "SPLIT the key's shard has the slots {first}-{last}; send this with SLOTS {first}-{last}, and again \
                 for each other shard of the slots that you mean, which ED.SHARDS lists"
            )
        };
        if is_exact { Ok(()) } else { Err(ErrorReply::Other(words().into())) }
    }
}

/// Refuses a step of a scan that would miss the keys that a split has taken away since its last.
pub(super) fn check_cursor(shard: &Shard, cursor: u64) -> Result<(), ErrorReply> {
    if shard.may_predate_split(cursor) {
        return Err(ErrorReply::Other("SPLIT the shard was split during this scan; scan each of its parts".into()));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(edkv_seeds::properties!())]
        #[test]
        fn a_range_is_accepted_exactly_if_it_is_of_slots_and_has_the_key(key: Vec<u8>, first in 0..SLOTS, last in 0..2 * SLOTS) {
            let parsed = Extent::parse(&key, Some(format!("{first}-{last}").as_bytes())).ok().map(|it| it.slots);
            let is_right = last < SLOTS && (first..=last).contains(&slot(&key));
            prop_assert_eq!(parsed, is_right.then_some(Some(first..=last)));
        }

        #[test]
        fn a_word_with_a_stray_byte_is_no_range(at in 0..8_usize, stray in prop_oneof![0..b'+', b':'..]) {
            let mut word = b"0-16383".to_vec();
            word.insert(at, stray);
            prop_assert!(Extent::parse(b"key", Some(&word)).is_err());
        }
    }
}

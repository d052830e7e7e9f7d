//! `ED.SLOTS`, and the checks that keep a command on whole shards from missing a shard that a split has made.

use std::ops::RangeInclusive;

use edkv_core::lineage;
use edkv_core::replica::{Now, Shard};
use edkv_wire::{ErrorReply, feed_name, history_of_feed, slot};

use crate::dispatch::{Keys, route};
use crate::{Args, Call, Command, Flags, Node, Result};

pub(super) fn rows<N: Node>() -> Vec<Command<N>> {
    vec![Command::new("ed.slots", 2, Flags::DATA | Flags::NO_MULTI, tell_slots).keys(Keys::First)]
}

/// What one of our own clients knows of splits. It shows that by the command that it sends after `ED.HOLD 0`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Generation {
    /// The client is not one of ours.
    #[default]
    None,
    /// `ED.IDS`: it follows splits, but takes any new history for a recovery.
    Ids,
    /// `ED.ID`: it computes each shard's slots from the number of shards.
    Id,
    /// `ED.FAMILIES`: it knows that a receipt may cover a family.
    Families,
}

impl Generation {
    /// Whether the client may be given a receipt whose history [names a family](edkv_core::family::Coverage).
    pub(crate) fn takes_any_history(self) -> bool {
        matches!(self, Self::None | Self::Families)
    }

    /// Whether `key` only stands for the shard of the receipt that it comes with. Our clients make up a number for that,
    /// by a map that may be older than a split.
    pub(crate) fn is_made_up(self, key: &[u8]) -> bool {
        self != Self::None && key.iter().all(u8::is_ascii_digit)
    }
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

/// Refuses a command on the whole of `shard`, if the client would take the shard for larger than it is.
pub(crate) fn check_client<N: Node>(call: &Call<N>, shard: &Shard) -> Result<(), ErrorReply> {
    let is_child = |shard| (0..shard).any(|other| call.node.descends_from(shard, other));
    if call.routing.generation == Generation::Id
        && (!shard.splits().is_empty() || is_child(call.node.slots().shard_count() - 1))
    {
        return Err(ErrorReply::Err("a shard has been split, and this client would miss a part; upgrade it".into()));
    }
    Ok(())
}

fn present_era(shard: &Shard, now: Now) -> Option<u64> {
    Some(lineage::eras(shard, shard.serving(now).ok()?.history).last()?.name)
}

/// Whether `key` is the name of the stream that `shard` has now, and so stands for exactly the shard's slots.
pub(super) fn names_stream(key: &[u8], shard: &Shard, now: Now) -> bool {
    history_of_feed(key).is_some_and(|era| present_era(shard, now) == Some(era))
}

/// Refuses a step of `ED.SCAN` whose scan would miss the keys that a split has taken away.
pub(super) fn check_scan<N: Node>(call: &Call<N>, shard: &Shard, cursor: u64) -> Result<(), ErrorReply> {
    if shard.may_predate_split(cursor) {
        return Err(ErrorReply::Other("SPLIT the shard was split during this scan; scan each of its parts".into()));
    }
    check_client(call, shard)
}

//! `ED.MARK`, and which shards a sync from a new receipt covers.
//!
//! A mark's key only names a shard, and the work that follows may use other keys. The node cannot see which. So a mark
//! covers every shard that the client could take the key to name, unless the client asks for less. A sync may also start
//! from a data command's receipt, which therefore covers its shard's relatives too.

use ed_raft::{Refusal, Time};
use edkv_core::family::{Counts, Coverage, Family};
use edkv_core::replica::{Awaited, Shard};
use edkv_wire::{Receipt, slot};

use super::prefixes;
use super::splits::{self, Generation};
use crate::dispatch::{Handler, Keys, route};
use crate::{Args, BRIEF_HOLD, Call, Command, Flags, Node, Result, Stop, bad_input};

pub(super) fn rows<N: Node>() -> Vec<Command<N>> {
    vec![
        Command::handled_by("ed.mark", -2, Flags::DATA, Handler::Mark).keys(Keys::First),
        Command::new("ed.families", 1, Flags::NO_MULTI, note_families).family("connection"),
    ]
}

/// `ED.MARK key [SHARD]`
pub(crate) fn mark<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    take(call, args, false).map(|(mark, _)| call.out().receipt(mark))
}

/// The reply to the `ED.MARK` with these `args`, and what it covers apart from its shard.
pub(super) fn take<N: Node>(call: &mut Call<N>, args: Args, writes: bool) -> Result<(Receipt, Option<Coverage>)> {
    let (slot, says_shard) = parse(args)?;
    let mut shard = route::enter(call, slot, writes)?;
    splits::check_client(call, &shard)?;
    let is_of_shard = says_shard || !shard.is_serving(call.now) || splits::names_stream(args[1], &shard, call.now);
    let may_lack_prefix = (!is_of_shard).then(|| prefixes::may_lack_prefix(call, args[1], &mut shard));
    let mut coverage = None;
    if let Some(family) = may_lack_prefix.and_then(|it| family_of_key(call.node, &shard, it)) {
        let counts;
        (shard, counts) = await_counts(call, shard, slot, family)?;
        coverage =
            Some(Coverage::of_mark(&shard, family, &counts).for_client(call.routing.generation.takes_any_history()));
    }
    route::read_on(call, shard, slot, |shard, now| {
        shard.mark(now).map(|place| (coverage.map_or(place, |it| it.at(place, shard.splits())), coverage))
    })
}

/// Holds a command until the node has counted the cuts of `family`. With older counts, a sync would report an earlier cut.
fn await_counts<'a, N: Node>(
    call: &mut Call<N>,
    mut shard: N::Locked<'a>,
    slot: u16,
    family: Family,
) -> Result<(N::Locked<'a>, Counts), Stop> {
    let (now, since) = (call.now.time, call.routing.batch.began().unwrap_or(call.now.time));
    // Among all shards, some failover is often under way, of which no news has come yet.
    let counted_since = if family == Family::Cluster { since } else { Time::ZERO };
    match call.node.recent_counts(family, counted_since, call.now) {
        Some(counts) => Ok((shard, counts)),
        None if now < route::held_until(call) + BRIEF_HOLD => {
            Err(route::suspend(call, &mut shard, Awaited::Deadline, route::next_look(since, now)))
        }
        None => {
            drop(shard);
            Err(route::refuse(call, slot, Refusal::Settling))
        }
    }
}

/// What a sync from the receipt of a data command covers, apart from the command's shard.
///
/// Our own clients keep each receipt with its shard, and sync that shard and no key's. So their receipts cover nothing else.
#[derive(Clone, Copy, Default)]
pub(super) struct Stamp(Option<Coverage>);

impl Stamp {
    /// Call before a command runs on `slot`.
    #[inline(always)]
    pub(super) fn prepare<N: Node>(call: &mut Call<N>, slot: u16) -> Result<Self> {
        if Self::may_be_due(call) { Self::count(call, slot) } else { Ok(Self(None)) }
    }

    /// The client's receipt for `place`, where the command has run.
    #[inline(always)]
    pub(super) fn on<N: Node>(self, call: &mut Call<N>, place: Receipt) -> Receipt {
        if Self::may_be_due(call) { self.cover(call, place) } else { place }
    }

    #[inline(always)]
    fn may_be_due<N: Node>(call: &Call<N>) -> bool {
        call.routing.generation == Generation::None && call.node.has_seen_split() && !call.is_on_replica()
    }

    #[inline(never)]
    fn count<N: Node>(call: &mut Call<N>, slot: u16) -> Result<Self> {
        let Some((shard, kin)) = lock_with_kin(call, call.node.shard_of(slot)) else { return Ok(Self(None)) };
        if !shard.is_serving(call.now) {
            return Ok(Self(None));
        }
        let (shard, counts) = await_counts(call, shard, slot, kin)?;
        Ok(Self(Some(Coverage::of_command(&shard, kin, &counts))))
    }

    #[inline(never)]
    fn cover<N: Node>(self, call: &mut Call<N>, place: Receipt) -> Receipt {
        // The shard may have begun to serve, or have been split, since the stamp was prepared.
        let late = || {
            let (shard, kin) = lock_with_kin(call, place.shard)?;
            Some(Coverage::of_command(
                &shard,
                kin,
                &call.node.recent_counts(kin, Time::ZERO, call.now).unwrap_or_default(),
            ))
        };
        self.0.or_else(late).map_or(place, |it| it.at(place, &[]))
    }
}

fn lock_with_kin<'a, N: Node>(call: &mut Call<'a, N>, number: u32) -> Option<(N::Locked<'a>, Family)> {
    call.streak.end();
    let shard = call.node.lock(number)?;
    kin_of(call.node, &shard).map(|kin| (shard, kin))
}

/// The key's slot, and whether the client wants only that slot's present shard.
pub(super) fn parse(args: Args) -> Result<(u16, bool)> {
    match args {
        [_, key] => Ok((slot(key), false)),
        [_, key, word] if word.eq_ignore_ascii_case(b"shard") => Ok((slot(key), true)),
        _ => Err(bad_input("syntax error: use ED.MARK key [SHARD]")),
    }
}

/// The shards that the client may mean by a key of `shard`, if there are more than that one.
pub(crate) fn family_of_key(node: &impl Node, shard: &Shard, may_lack_prefix: bool) -> Option<Family> {
    let is_alone = || [0, edkv_wire::SLOTS - 1].map(|slot| node.shard_of(slot)) == [shard.number(); 2];
    if may_lack_prefix && !is_alone() { Some(Family::Cluster) } else { kin_of(node, shard) }
}

/// The kin of `shard`, if it has any. A parent serves again before its node's placement has the child.
pub(crate) fn kin_of(node: &impl Node, shard: &Shard) -> Option<Family> {
    node.kin_of(shard.number()).or_else(|| Some(Family::Kin(shard.splits().first()?.parent)))
}

/// `ED.FAMILIES`
fn note_families<N: Node>(call: &mut Call<N>, _: Args) -> Result {
    call.routing.generation = Generation::Families;
    call.ok()
}

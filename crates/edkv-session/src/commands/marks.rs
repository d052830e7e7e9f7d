//! `ED.MARK`, and which shards a key stands for.
//!
//! A mark's key only names a shard, and the work that follows may use other keys. The node cannot see which. So a mark
//! covers every shard that the client could take the key to name, unless the client asks for less.

use edkv_core::family::{Coverage, Family};
use edkv_core::replica::{Awaited, Shard};
use edkv_wire::{is_feed_name, slot};

use super::splits;
use crate::dispatch::{Handler, Keys, route};
use crate::{Args, Call, Command, Flags, Node, Result, bad_input};

pub(super) fn rows<N: Node>() -> Vec<Command<N>> {
    vec![
        Command::handled_by("ed.mark", -2, Flags::DATA, Handler::Mark).keys(Keys::First),
        Command::new("ed.families", 1, Flags::NO_MULTI, note_families).family("connection"),
    ]
}

/// `ED.MARK key [SHARD]`
pub(crate) fn mark<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    let (slot, is_of_shard) = parse(args)?;
    let mut shard = route::enter(call, slot, false)?;
    splits::check_client(call, &shard)?;
    let mut coverage = None;
    if let Some(family) = family_of_key(call, &shard).filter(|_| !is_of_shard && shard.is_serving(call.now)) {
        let Some(counts) = call.node.recent_counts(family, call.now) else {
            return Err(route::suspend(
                call,
                &mut shard,
                Awaited::Deadline,
                route::next_look(call.now.time, call.now.time),
            ));
        };
        coverage = Some(Coverage::of_mark(&shard, family, &counts));
    }
    let place = route::read_on(call, shard, slot, |shard, now| shard.mark(now))?;
    call.out().receipt(coverage.map_or(place, |coverage| coverage.at(place)));
    Ok(())
}

/// The key's slot, and whether the client wants only that slot's present shard. A feed's name is of one shard.
pub(super) fn parse(args: Args) -> Result<(u16, bool)> {
    match args {
        [_, key] => Ok((slot(key), is_feed_name(key))),
        [_, key, word] if word.eq_ignore_ascii_case(b"shard") => Ok((slot(key), true)),
        _ => Err(bad_input("syntax error: use ED.MARK key [SHARD]")),
    }
}

/// The shards that the client may mean by a key of `shard`, if there are more than that one.
pub(crate) fn family_of_key<N: Node>(call: &Call<N>, shard: &Shard) -> Option<Family> {
    if call.routing.library.may_omit_key_prefix() {
        return Some(Family::Cluster);
    }
    kin_of(call.node, shard).filter(|_| call.routing.generation.takes_receipts_of_families())
}

/// The kin of `shard`, if it has any. A parent serves again before its node's placement has the child.
pub(crate) fn kin_of(node: &impl Node, shard: &Shard) -> Option<Family> {
    node.kin_of(shard.number()).or_else(|| Some(Family::Kin(shard.splits().first()?.parent)))
}

/// `ED.FAMILIES`
fn note_families<N: Node>(call: &mut Call<N>, _: Args) -> Result {
    call.routing.generation = splits::Generation::Families;
    call.ok()
}

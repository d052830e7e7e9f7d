//! `ED.MARK`, and which shards a sync from a new receipt covers.
//!
//! A mark's key only names a shard, and the node cannot see which keys the work that follows will use. That takes two rules:
//!
//! - A library may put a prefix before the keys of plain commands, and not before the key of a mark. So a mark is refused
//!   unless something shows that its key is whole.
//! - A client may take one key to stand for a shard that has since been split. So a receipt covers its shard's relatives too,
//!   unless the client asks for less. It never waits for them.

use edkv_core::family::{Coverage, Family};
use edkv_core::replica::{Action, DataCommand, Shard, Step, Steps};
use edkv_wire::{ErrorReply, Receipt, is_feed_name, slot};

use super::{before_finalizing, scripts, splits};
use crate::dispatch::{Handler, Keys, route};
use crate::{Args, Call, Command, Flags, Generation, Node, Result, bad_input};

const MAY_LACK_PREFIX: &str = "this key may lack a prefix that your library adds to other commands, so a sync could confirm the \
    wrong shard. Put the mark in a transaction with a plain command on its key (MULTI, GET key, ED.MARK key, EXEC) and give its \
    receipt to ED.SYNC, or set durable_keys. If no prefix is added to your keys, you may put WHOLE after the key instead";

pub(super) fn rows<N: Node>() -> Vec<Command<N>> {
    vec![Command::handled_by("ed.mark", -2, Flags::DATA, Handler::Mark).keys(Keys::First)]
}

/// What a client says of the key of its mark.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Claim {
    Nothing,
    /// The key lacks no prefix.
    Whole,
    /// The same, and the key stands only for its present shard.
    Shard,
}

/// The slot of the key of `ED.MARK key [WHOLE | SHARD]`, and the word after the key.
pub(super) fn parse(args: Args) -> Result<(u16, Claim)> {
    let claim = match args {
        [_, _] => Claim::Nothing,
        [_, _, word] if word.eq_ignore_ascii_case(b"whole") => Claim::Whole,
        [_, _, word] if word.eq_ignore_ascii_case(b"shard") => Claim::Shard,
        _ => return Err(bad_input("syntax error: use ED.MARK key [WHOLE | SHARD]")),
    };
    Ok((slot(args[1]), claim))
}

/// Refuses the `key` of a mark, or of a sync without a receipt, unless it is known to lack no prefix.
pub(super) fn check_whole<N: Node>(call: &Call<N>, key: &[u8], claim: Claim) -> Result<(), ErrorReply> {
    check_key(call, key, claim)
        .or_else(|why| if before_finalizing::may_be_of_redis_rs(call) { Ok(()) } else { Err(why) })
}

/// Whether the client is known to send every command's keys as its caller gave them.
pub(super) fn adds_no_prefix<N: Node>(call: &Call<N>) -> bool {
    // Our clients name no library. One that greets as they do still adds its prefix.
    (call.routing.generation != Generation::None && !call.routing.library.is_known())
        || call.routing.library.adds_no_key_prefix
}

fn check_key<N: Node>(call: &Call<N>, key: &[u8], claim: Claim) -> Result<(), ErrorReply> {
    let is_whole = claim != Claim::Nothing
        || adds_no_prefix(call)
        // A node has made this name.
        || is_feed_name(key);
    if is_whole { Ok(()) } else { Err(ErrorReply::Err(MAY_LACK_PREFIX.into())) }
}

/// The same, for the marks of a transaction. Beside a plain command with a key, a key that lacks its prefix is of another
/// slot. On a replica, a mark covers only what its transaction has read.
pub(super) fn check_queued<N: Node>(call: &Call<N>, steps: &Steps) -> Result<(), ErrorReply> {
    let has_plain_key = |step: Step| match step.action {
        Action::Mark | Action::Once | Action::Skip => false,
        Action::Run(data) => {
            !data.has_receipt && !data.spec.name.starts_with("ed.") && data.spec.keys(&step.args()).next().is_some()
        }
        Action::Script => matches!(scripts::declared_slot(&step.args()), Ok(Some(_))),
    };
    if marks_in(steps).next().is_none() || call.is_on_replica() || steps.iter().any(has_plain_key) {
        return Ok(());
    }
    marks_in(steps)
        .try_for_each(|(mark, claim)| check_key(call, mark.args()[1], claim))
        .map_err(|why| ErrorReply::Other(format!("EXECABORT Transaction discarded because of: {why}").into()))
}

fn marks_in(steps: &Steps) -> impl Iterator<Item = (Step<'_>, Claim)> {
    let marks = steps.iter().filter(|step| matches!(step.action, Action::Mark));
    marks.filter_map(|step| Some((step, parse(&step.args()).ok()?.1)))
}

/// `ED.MARK key [WHOLE | SHARD]`
pub(crate) fn mark<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    let ((slot, claim), node) = (parse(args)?, call.node);
    let mark = route::read(call, slot, |shard, now| {
        let place = shard.mark(now)?;
        let is_of_shard = claim == Claim::Shard || splits::names_stream(args[1], shard);
        let kin = if is_of_shard { None } else { kin_of(node, shard) };
        Ok(kin.map_or(place, |kin| Coverage::of_mark(place, Some(shard), kin, &node.recent_counts(kin)).at(place)))
    })?;
    // Only the leader refuses, so a program that sends a mark in order to find the leader is still redirected.
    check_whole(call, args[1], claim)?;
    call.out().receipt(mark);
    Ok(())
}

/// The client's receipt for the data command that has just run. A sync may start from it, so it covers the shard's relatives.
///
/// Our own clients keep each receipt with its shard, and sync that shard and no key's. So their receipts cover nothing else.
#[inline(always)]
pub(super) fn receipt_of_command<N: Node>(call: &mut Call<N>) -> Receipt {
    let covers_kin = call.routing.generation == Generation::None && call.node.has_seen_split() && !call.is_on_replica();
    if covers_kin { cover_kin(call) } else { call.ran.receipt }
}

/// The same for a transaction, and its mark. `SHARD` in any of its marks holds for both.
pub(super) fn receipts_of_transaction<N: Node>(call: &mut Call<N>, steps: &Steps) -> (Receipt, Receipt) {
    let gives_one =
        |step: Step| matches!(step.action, Action::Mark | Action::Run(DataCommand { has_receipt: true, .. }));
    let mut shown = call.ran;
    if steps.iter().any(gives_one) && marks_in(steps).all(|(_, claim)| claim != Claim::Shard) {
        shown.receipt = receipt_of_command(call);
    }
    (shown.receipt, shown.mark())
}

#[inline(never)]
fn cover_kin<N: Node>(call: &mut Call<N>) -> Receipt {
    call.streak.end();
    with_kin(call.node, call.node.lock(call.ran.receipt.shard).as_deref(), call.ran.receipt)
}

/// The receipt of a command at `place` in `shard`, which covers that shard's relatives too.
pub(crate) fn with_kin(node: &impl Node, shard: Option<&Shard>, place: Receipt) -> Receipt {
    let kin = shard.map_or_else(|| node.kin_of(place.shard), |shard| kin_of(node, shard));
    let coverage = |kin| Coverage::of_mark(place, shard, kin, &node.recent_counts(kin));
    kin.map_or(place, |kin| coverage(kin).for_command().at(place))
}

/// The kin of `shard`, if it has any. A parent serves again before its node's placement has the child.
pub(crate) fn kin_of(node: &impl Node, shard: &Shard) -> Option<Family> {
    node.kin_of(shard.number()).or_else(|| Some(Family::Kin(shard.splits().first()?.parent)))
}

//! `ED.SYNC` and `ED.FATE`. `session/waits.rs` does their waiting.

use std::time::Duration;

use edkv_core::replica::DurabilityQuery;
use edkv_wire::{Receipt, slot};

use crate::dispatch::{Dialect, Keys};
use crate::session::waits::{self, DEFAULT_TIMEOUT, Kind};
use crate::{Args, Call, Command, Flags, Node, Result, bad_input, number};

pub(super) fn rows<N: Node>() -> Vec<Command<N>> {
    vec![
        Command::new("ed.sync", -2, Flags::DATA | Flags::NO_MULTI, sync).keys(Keys::First),
        Command::new("ed.fate", -3, Flags::DATA | Flags::NO_MULTI, fate).keys(Keys::First),
        Command::new("wait", -1, Flags::NONE, refuse_wait).family("connection"),
        Command::new("waitaof", -1, Flags::NONE, refuse_wait).family("connection"),
    ]
}

/// `ED.SYNC key [receipt] [TIMEOUT ms]`
fn sync<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    let (slot, (rest, timeout)) = (slot(args[1]), without_timeout(&args[2..])?);
    let (slot, from) = match rest {
        [] => (slot, None),
        [receipt] => locate(call, slot, receipt).map(|(slot, receipt)| (slot, Some(receipt)))?,
        _ => return Err(bad_input("syntax error: use ED.SYNC key [receipt] [TIMEOUT ms]")),
    };
    waits::ask(call, slot, Kind::Sync, DurabilityQuery::Sync(from), timeout);
    Ok(())
}

/// `ED.FATE key receipt [TIMEOUT ms]`
fn fate<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    let (slot, ([receipt], timeout)) = (slot(args[1]), without_timeout(&args[2..])?) else {
        return Err(bad_input("syntax error: use ED.FATE key receipt [TIMEOUT ms]"));
    };
    let (slot, receipt) = locate(call, slot, receipt)?;
    waits::ask(call, slot, Kind::Fate, DurabilityQuery::Fate(receipt), timeout);
    Ok(())
}

/// `WAIT` is refused. It covers one connection's writes, so after a silent reconnect it would confirm a lost put.
fn refuse_wait<N: Node>(_: &mut Call<N>, _: Args) -> Result {
    Err(bad_input(
        "edkv has no WAIT or WAITAOF, because they could confirm a lost put; name the keys whose writes must be durable \
         with `edkv config set durable_keys`, or use ED.SYNC key receipt",
    ))
}

/// Parses the receipt that came with a key of `slot`. Also returns the slot whose shard is to be asked.
fn locate<N: Node>(call: &Call<N>, slot: u16, text: &[u8]) -> Result<(u16, Receipt)> {
    let receipt = Receipt::parse(text).map_err(|error| bad_input(error.to_string()))?;
    let shard = call.node.shard_of(slot);
    if receipt.shard == shard {
        Ok((slot, receipt))
    } else if call.node.descends_from(shard, receipt.shard) {
        // Our clients choose the key by the receipt, and their map may be older than a split.
        Ok((if call.routing.dialect == Dialect::Edkv { call.node.first_slot(receipt.shard) } else { slot }, receipt))
    } else if receipt.shard >= call.node.slots().shard_count() || call.node.shard_of(slot) != shard {
        // The node may not have heard of that shard yet. The key's leader knows whether it has given the slot away.
        Ok((slot, receipt))
    } else {
        Err(waits::other_shard(receipt, shard).into())
    }
}

fn without_timeout(args: Args) -> Result<(Args, Duration)> {
    match args {
        [rest @ .., word, ms] if word.eq_ignore_ascii_case(b"timeout") => {
            Ok((rest, Duration::from_millis(number(ms)?)))
        }
        _ => Ok((args, DEFAULT_TIMEOUT)),
    }
}

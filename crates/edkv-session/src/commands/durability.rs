//! `ED.SYNC` and `ED.FATE`. `session/waits.rs` does their waiting.

use std::time::Duration;

use edkv_core::replica::DurabilityQuery;
use edkv_wire::Receipt;

use super::marks::{self, Claim};
use crate::dispatch::Keys;
use crate::session::waits::{self, Kind};
use crate::{Args, Call, Command, Flags, Node, Result, bad_input, number};

pub(super) fn rows<N: Node>() -> Vec<Command<N>> {
    vec![
        Command::new("ed.sync", -2, Flags::DATA | Flags::NO_MULTI, sync).keys(Keys::First),
        Command::new("ed.fate", -3, Flags::DATA | Flags::NO_MULTI, fate).keys(Keys::First),
        Command::new("wait", -1, Flags::NONE, refuse_wait).family("connection"),
        Command::new("waitaof", -1, Flags::NONE, refuse_wait).family("connection"),
    ]
}

/// `ED.SYNC key [receipt] [WHOLE] [TIMEOUT ms]`
fn sync<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    let (words, timeout) = without_timeout(&args[2..])?;
    let (words, claim) = match words {
        [rest @ .., word] if word.eq_ignore_ascii_case(b"whole") => (rest, Claim::Whole),
        _ => (words, Claim::Nothing),
    };
    let from = match words {
        [] => marks::check_whole(call, args[1], claim).map(|()| None)?,
        [receipt] => Some(parse(receipt)?),
        _ => return Err(bad_input("syntax error: use ED.SYNC key [receipt] [WHOLE] [TIMEOUT ms]")),
    };
    waits::ask(call, args[1], Kind::Sync, DurabilityQuery::Sync(from), timeout);
    Ok(())
}

/// `ED.FATE key receipt [TIMEOUT ms]`
fn fate<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    let ([receipt], timeout) = without_timeout(&args[2..])? else {
        return Err(bad_input("syntax error: use ED.FATE key receipt [TIMEOUT ms]"));
    };
    waits::ask(call, args[1], Kind::Fate, DurabilityQuery::Fate(parse(receipt)?), timeout);
    Ok(())
}

/// `WAIT` is refused. It covers one connection's writes, so after a silent reconnect it would confirm a lost put.
fn refuse_wait<N: Node>(_: &mut Call<N>, _: Args) -> Result {
    Err(bad_input(
        "edkv has no WAIT or WAITAOF, because they could confirm a lost put; name the keys whose writes must be durable \
         with `edkv config set durable_keys`, or use ED.SYNC key receipt",
    ))
}

fn parse(text: &[u8]) -> Result<Receipt> {
    Receipt::parse(text).map_err(|error| bad_input(error.to_string()))
}

/// How long the command `name` may wait, if it is a sync or a fate.
pub(crate) fn timeout_of(name: &str, args: Args) -> Option<Duration> {
    let timeout = || without_timeout(&args[2..]).ok().and_then(|(_, it)| it).unwrap_or(waits::DEFAULT_TIMEOUT);
    matches!(name, "ed.sync" | "ed.fate").then(timeout)
}

fn without_timeout(args: Args) -> Result<(Args, Option<Duration>)> {
    match args {
        [rest @ .., word, ms] if word.eq_ignore_ascii_case(b"timeout") => {
            Ok((rest, Some(Duration::from_millis(number(ms)?))))
        }
        _ => Ok((args, None)),
    }
}

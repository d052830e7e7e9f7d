//! `SLOWLOG`, and what goes into the slow log. `counting.rs` times the commands.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use edkv_core::replica::Now;
use edkv_session::{Args, Flags, Node, Result, Subject, bad_input, number, wrong_arity_of_subcommand};
use edkv_wire::resp::{Limits, RequestParser};

use super::{Call, Command, Context};
use crate::observe::clients::Client;
use crate::observe::slowlog::{Entry, MAX_ENTRIES, SlowLog, abridge};

const DEFAULT_COUNT: usize = 10;

pub(super) fn rows() -> Vec<Command> {
    let subcommands = [
        Command::new("slowlog get", -2, Flags::DATA, get),
        Command::new("slowlog len", 2, Flags::NONE, len),
        Command::new("slowlog reset", 2, Flags::ADMIN, reset),
    ];
    vec![Command::with_subcommands("slowlog", Flags::NONE, subcommands)]
}

/// A request as others may see it. Only a command on keys keeps its arguments, since any other argument might be a password.
pub(super) fn without_secrets<'a>(
    flags: Flags,
    args: impl Iterator<Item = &'a [u8]>,
) -> impl Iterator<Item = &'a [u8]> {
    args.enumerate().map(move |(place, arg)| if place == 0 || flags.has(Flags::DATA) { arg } else { b"(redacted)" })
}

/// Logs the request at the start of `input`, unless its command is unknown: that name might be a password.
#[cold]
pub(super) fn add(slowlog: &SlowLog, client: &Client, input: &[u8], now: Now, took: Duration) {
    let mut parser = RequestParser::new(Limits::default());
    let Ok(Some(request)) = parser.parse(input) else { return };
    let Some(command) = request.args.get(0).and_then(|name| Context::table().named(name)) else { return };
    slowlog.add(Entry {
        subject: Subject::of(command, &Vec::from_iter(request.args.iter())),
        unix_seconds: now.unix_ms / 1000,
        took,
        args: abridge(without_secrets(command.flags, request.args.iter()), request.args.len()),
        address: client.address,
        client_name: client.labels.lock().name.clone(),
    });
}

/// `SLOWLOG GET [count]`
fn get(call: &mut Call, args: Args) -> Result {
    let count = match args[2..] {
        [] => DEFAULT_COUNT,
        [b"-1"] => MAX_ENTRIES,
        [count] => number(count).map_err(|_| bad_input("count should be greater than or equal to -1"))? as usize,
        _ => return Err(wrong_arity_of_subcommand(args)),
    };
    let (mut entries, permissions) = (call.node.metrics.slowlog.latest(MAX_ENTRIES), &call.caller.client.permissions);
    entries.retain(|(_, entry)| entry.subject.is_visible_with(permissions));
    entries.truncate(count);
    call.require_permit(entries.len() > DEFAULT_COUNT)?;
    call.write_long_reply(|out| {
        out.array(entries.len());
        for (id, entry) in &entries {
            out.array(6);
            [*id, entry.unix_seconds, entry.took.as_micros() as u64].into_iter().for_each(|it| out.int(it as i64));
            out.array(entry.args.len());
            entry.args.iter().for_each(|arg| out.bulk(arg));
            out.bulk(entry.address.to_string());
            out.bulk(&entry.client_name);
        }
    })
}

/// `SLOWLOG LEN`
fn len(call: &mut Call, _: Args) -> Result {
    let len = call.node.metrics.slowlog.len();
    call.out().int(len as i64);
    Ok(())
}

/// `SLOWLOG RESET`
fn reset(call: &mut Call, _: Args) -> Result {
    call.node.metrics.slowlog.reset();
    call.ok()
}

/// `CONFIG SET slowlog-log-slower-than microseconds`. The setting is this node's own, and lasts until a restart.
pub(super) fn set_slowlog_threshold(call: &mut Call, args: Args) -> Result {
    let micros = if args[3] == b"-1" { -1 } else { number(args[3])?.try_into().unwrap_or(i64::MAX) };
    call.node.metrics.slowlog.threshold_micros.store(micros, Relaxed);
    call.caller.begin_run();
    call.caller.describe_for_audit(format_args!("slowlog-log-slower-than {micros}"));
    call.ok()
}

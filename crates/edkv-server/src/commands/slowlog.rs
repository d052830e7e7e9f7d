//! `SLOWLOG` and `ED.SLOW`, and what goes into the slow log. `timing.rs` times the commands.

use std::sync::atomic::Ordering::Relaxed;

use ed_raft::Time;
use edkv_core::replica::Now;
use edkv_session::{
    Args, Caller as _, Flags, Node, Result, Right, Subject, bad_input, number, wrong_arity_of_subcommand,
};
use edkv_store::{Work, matches_glob};
use edkv_wire::resp::{Limits, RequestParser};
use edkv_wire::slow::{Parts, SlowRequest};

use super::{Call, Command, Context};
use crate::observe::clients::Client;
use crate::observe::slowlog::{Entry, MAX_ENTRIES, abridge};
use crate::state::Cluster;

const DEFAULT_COUNT: usize = 10;
/// Keys that take more than this to match against `durable_keys` count as durable.
const MATCHING_WORK: Work = Work::new(64 << 10);

pub(super) fn rows() -> Vec<Command> {
    let subcommands = [
        Command::new("slowlog get", -2, Flags::DATA, get),
        Command::new("slowlog len", 2, Flags::NONE, len),
        Command::new("slowlog reset", 2, Flags::ADMIN, reset),
    ];
    vec![Command::with_subcommands("slowlog", Flags::NONE, subcommands), Command::new("ed.slow", 1, Flags::SLOW, slow)]
}

/// A request as others may see it. Only a command on keys keeps its arguments, since any other argument might be a password.
/// A write to a durable key, or one that `has_id`, does not, since it may yet be lost.
pub(super) fn without_secrets<'a>(
    cluster: &Cluster,
    client: &Client,
    command: &Command,
    args: Args<'a>,
    has_id: bool,
) -> impl Iterator<Item = &'a [u8]> + use<'a> {
    let is_shown = command.has(Flags::DATA) && !has_id && !may_write_durable_key(cluster, client, command, args);
    args.iter().enumerate().map(move |(place, &arg)| if place == 0 || is_shown { arg } else { b"(redacted)" })
}

/// A script may write keys that it has not declared.
fn may_write_durable_key(cluster: &Cluster, client: &Client, command: &Command, args: Args) -> bool {
    let is_script = matches!(command.name, "eval" | "evalsha");
    if !is_script && !command.has(Flags::WRITE) {
        return false;
    }
    let (placement, mut work) = (cluster.placement(), MATCHING_WORK);
    let keys = if command.fits(args) { command.keys_among(args) } else { Vec::new() };
    let may_match = |pattern: &str| {
        is_script || keys.iter().any(|key| matches_glob(pattern.as_bytes(), key, &mut work) != Ok(false))
    };
    client.permissions.grant().user().is_durable
        || placement.settings.durable_keys.as_str().split_whitespace().any(may_match)
}

/// The entry for the request at the start of `input`, unless its command is unknown: that name might be a password.
#[cold]
pub(super) fn entry(
    cluster: &Cluster,
    client: &Client,
    input: &[u8],
    now: Now,
    at: Time,
    parts: Parts,
) -> Option<Entry> {
    let mut parser = RequestParser::new(Limits::default());
    let request = parser.parse(input).ok()??;
    let command = Context::table().named(request.args.get(0)?)?;
    let args = Vec::from_iter(request.args.iter());
    Some(Entry {
        subject: Subject::of(command, &args),
        unix_seconds: now.unix_ms / 1000,
        at,
        parts,
        is_sync: is_sync(command.name),
        args: abridge(without_secrets(cluster, client, command, &args, command.name == "ed.once"), args.len()),
        address: client.address,
        client_name: client.labels.lock().name.clone(),
    })
}

/// Whether a wait for durability is all that `command` does.
pub(super) fn is_sync(command: &str) -> bool {
    matches!(command, "ed.sync" | "ed.fate")
}

/// `ED.SLOW`. An operator may read no key, and must still see what is slow. So where `SLOWLOG GET` hides a whole entry,
/// this hides only the arguments.
fn slow(call: &mut Call, _: Args) -> Result {
    call.require_permit(true)?;
    let (has_data, permissions) = (call.caller.has(Right::Data), call.caller.permissions());
    let printable = |text: &[u8]| text.escape_ascii().to_string();
    let entries = call.node.metrics.slowlog.latest(MAX_ENTRIES);
    let requests = Vec::from_iter(entries.iter().map(|(id, entry)| {
        let is_visible = has_data && entry.subject.is_visible_with(permissions);
        let shown = if is_visible { &entry.args[..] } else { &entry.args[..1] };
        SlowRequest {
            id: *id,
            age_ms: (call.now.time - entry.at).as_millis() as u64,
            parts: entry.parts,
            request: shown.iter().map(|arg| printable(arg)).collect(),
            hides_arguments: !is_visible,
            address: entry.address.to_string(),
            name: printable(entry.client_name.as_bytes()),
        }
    }));
    let json = serde_json::to_string(&requests).expect("it is plain data");
    call.write_long_reply(|out| out.bulk(&json))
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
            [*id, entry.unix_seconds, entry.parts.total_micros()].into_iter().for_each(|it| out.int(it as i64));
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

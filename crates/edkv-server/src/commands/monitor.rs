//! `MONITOR`: what is shown of a command, and to whom. [`Monitors`] carries the lines.

use std::time::UNIX_EPOCH;

use edkv_session::{Args, Caller as _, Flags, Node, Observed, Result, Subject};
use edkv_store::{Work, matches_glob};

use super::slowlog::without_secrets;
use super::{Call, Command, Context, Session};
use crate::observe::clients::Client;
use crate::observe::monitors::{Line, Monitors, Seen};
use crate::observe::slowlog::abridge;
use crate::state::Cluster;

/// A longer request is shortened as in the slow log.
const MAX_WHOLE_BYTES: usize = 16 << 10;
/// Keys that take more than this to match against `durable_keys` count as durable.
const MATCHING_WORK: Work = Work::new(64 << 10);

pub(super) fn rows() -> Vec<Command> {
    vec![Command::new("monitor", 1, Flags::DATA | Flags::NO_MULTI | Flags::SLOW, monitor)]
}

/// `MONITOR`
fn monitor(call: &mut Call, _: Args) -> Result {
    let client = call.caller.client.clone();
    call.caller.monitor.get_or_insert_with(|| call.node.metrics.monitors.join(client));
    call.caller.client.labels.lock().is_monitor = true;
    call.ok()
}

/// Offers the monitors a command that `client` has run. As in Valkey, admin commands are left out.
pub(super) fn show(monitors: &Monitors, cluster: &Cluster, client: &Client, command: &Observed) {
    if command.flags.has(Flags::ADMIN) || command.name == "monitor" {
        return;
    }
    // A line leaves before its write is durable.
    let flags =
        if command.has_id || may_write_durable_key(cluster, client, command) { Flags::NONE } else { command.flags };
    let args = without_secrets(flags, command.args.iter().copied());
    let is_whole = command.request_bytes <= MAX_WHOLE_BYTES;
    let args = if is_whole { args.map(<[u8]>::to_vec).collect() } else { abridge(args, command.args.len()) };
    let subject =
        Context::table().named(command.args[0]).map_or(Subject::Anything, |row| Subject::of(row, command.args));
    monitors.offer(Seen {
        unix_time: UNIX_EPOCH.elapsed().unwrap_or_default(),
        address: client.address,
        args,
        subject,
    });
}

/// A script may write keys that it has not declared.
fn may_write_durable_key(cluster: &Cluster, client: &Client, command: &Observed) -> bool {
    let is_script = matches!(command.name, "eval" | "evalsha");
    if !is_script && !command.flags.has(Flags::WRITE) {
        return false;
    }
    let (placement, mut work) = (cluster.placement(), MATCHING_WORK);
    let may_match = |pattern: &str| {
        is_script || command.keys.iter().any(|key| matches_glob(pattern.as_bytes(), key, &mut work) != Ok(false))
    };
    client.permissions.grant().user().is_durable
        || placement.settings.durable_keys.as_str().split_whitespace().any(may_match)
}

/// Writes the lines that wait for `session`, if it is a monitor that has sent everything else. Returns whether it has
/// written any.
#[inline]
pub(crate) fn write_monitored(session: &mut Session) -> bool {
    session.caller.monitor.is_some() && write_lines(session)
}

#[cold]
fn write_lines(session: &mut Session) -> bool {
    let is_free = session.unsent().is_empty() && !session.has_waits() && !session.is_finished(false);
    let Some(ticks) = session.caller.monitor.as_ref().filter(|_| is_free).map(|it| it.take()) else { return false };
    let permissions = session.caller.permissions().clone();
    let may_see = |line: &&Line| line.subject.is_visible_with(&permissions);
    let (start, out) = (session.out().len(), session.out());
    ticks.iter().flat_map(|lines| lines.iter()).filter(may_see).for_each(|line| out.simple(&line.text));
    // Without memory for the lines, the monitor goes without them.
    if out.overflow().is_some() {
        out.truncate(start);
    }
    !session.unsent().is_empty()
}

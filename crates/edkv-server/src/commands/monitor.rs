//! `MONITOR`: what is shown of a command, and to whom. [`Monitors`] carries the lines.

use std::time::UNIX_EPOCH;

use edkv_session::{Args, Caller as _, Flags, Node, Observed, Result, Subject};

use super::slowlog::without_secrets;
use super::{Call, Command, Context, Session};
use crate::observe::clients::Client;
use crate::observe::monitors::{Line, Monitors, Seen};
use crate::observe::slowlog::abridge;
use crate::state::Cluster;

/// A longer request is shortened as in the slow log.
const MAX_WHOLE_BYTES: usize = 16 << 10;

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
    let Some(row) = Context::table().named(command.args[0]) else { return };
    let args = without_secrets(cluster, client, row, command.args, command.has_id);
    let is_whole = command.request_bytes <= MAX_WHOLE_BYTES;
    let args = if is_whole { args.map(<[u8]>::to_vec).collect() } else { abridge(args, command.args.len()) };
    monitors.offer(Seen {
        unix_time: UNIX_EPOCH.elapsed().unwrap_or_default(),
        address: client.address,
        args,
        subject: Subject::of(row, command.args),
    });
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

//! Commands on a node's `replica` address, which shows only durable state, of any shard that the node holds.
//!
//! Whatever cannot be answered so, such as a write, is redirected to the leader's client address.
//!
//! Only a client that has asked for old state gets it. A library that has lost a master asks any listed node, and counts
//! on a replica to show it nothing stale before `READONLY`.

use edkv_core::family::Coverage;
use edkv_core::replica::{Outcome, Program, Recency, Request, Shard, Unserved};
use edkv_store::Scan;
use edkv_wire::{ErrorReply, Receipt};

use super::keyspace::Found;
use super::splits;
use super::withheld::{Answer, conclude};
use crate::dispatch::{Dialect, Handler, route};
use crate::{Args, Call, Command, Flags, Node, Result, Stop, bad_input};

const ASK_THE_MASTERS: &str = "this is a node's replica address; send this command to the masters, or use ED.SCAN";

pub(super) fn rows<N: Node>() -> Vec<Command<N>> {
    let rows = [
        Command::new("ed.after", -1, Flags::NO_MULTI, set_after),
        Command::new("readonly", 1, Flags::NONE, set_mode),
        Command::new("readwrite", 1, Flags::NONE, set_mode),
    ];
    rows.map(|row| row.family("connection")).into()
}

/// `READONLY` or `READWRITE`
fn set_mode<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    call.routing.is_readonly = args[0].eq_ignore_ascii_case(b"readonly");
    call.ok()
}

/// What a session on the `replica` address keeps.
#[derive(Default)]
pub(crate) struct Reader {
    after: Option<Receipt>,
}

/// `ED.AFTER [receipt]`: until the next `ED.AFTER`, reads of the receipt's shard show its write, or are redirected. Reads on
/// the client address always do.
fn set_after<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    let receipt = match args {
        [_] => None,
        [_, text] => Some(Receipt::parse(text).map_err(|error| bad_input(error.to_string()))?),
        _ => return Err(bad_input("syntax error: use ED.AFTER [receipt]")),
    };
    if let Some(reader) = &mut call.routing.reader {
        reader.after = receipt;
    }
    call.ok()
}

/// The receipt that a read of `shard` must show. A child is born with all that its parent's receipts stand for. But a
/// parent that has yet to apply a split lacks what its child's receipts stand for. And a receipt of another history may
/// [cover this shard too](edkv_core::family), without naming a place in its log.
fn after<N: Node>(call: &Call<N>, shard: &Shard) -> Result<Option<Receipt>, Unserved> {
    let Some(receipt) = call.routing.reader.as_ref().and_then(|reader| reader.after) else { return Ok(None) };
    let history = shard.receipt_history();
    let receipt = history.map_or(receipt, |history| Coverage::place_of_command(receipt, history));
    if receipt.shard == shard.number() {
        return Ok(Some(receipt));
    }
    let map = call.node.slots();
    let may_be_child = !map.shards().contains(&receipt.shard)
        || (call.node.descends_from(receipt.shard, shard.number()) && shard.owns(*map.slots_of(receipt.shard).start()));
    let may_cover = history != Some(receipt.history);
    if may_be_child || may_cover { Err(Unserved::ForLeader) } else { Ok(None) }
}

fn recency<N: Node>(call: &Call<N>, shard: &Shard) -> Result<Recency, Unserved> {
    let may_be_old = call.routing.is_readonly || call.routing.dialect == Dialect::Edkv;
    let since = (!may_be_old).then(|| call.routing.batch.arrived_by().unwrap_or(call.now.time));
    Ok(Recency { after: after(call, shard)?, since })
}

/// Takes the place of [`route::run_on`].
#[cold]
pub(crate) fn run_on<N: Node>(
    call: &mut Call<N>,
    shard: &mut Shard,
    may_write: bool,
    program: Program,
) -> Result<Outcome, Unserved> {
    // Only a leader invalidates what a client has cached.
    if (may_write && !program.only_reads()) || call.tracks_reads() {
        return Err(Unserved::ForLeader);
    }
    let (recency, work) = (recency(call, shard)?, call.work());
    let (user, link) = (call.user.grant.actor(), call.routing.link);
    let request = Request { program, work, writer: None, user, link, ran: &mut call.ran };
    match shard.serve_durable(call.now, request, recency, call.replies.tail())? {
        // Only a leader wakes the clients that wait for a key. But a library that reads replicas would come back to one.
        Outcome::Blocked(_) if !call.routing.is_readonly => Err(Unserved::ForLeader),
        outcome => Ok(outcome),
    }
}

/// Sends a `DURABLE` read on to the leader's client address under `durability remote`, since a follower hears no acks.
#[cold]
pub(super) fn refuse_if_remote<N: Node>(call: &mut Call<N>, slot: u16) -> Result {
    let shard = route::enter(call, slot, false)?;
    let answer = if shard.is_remote() { Err(Unserved::ForLeader) } else { Ok(()) };
    route::leave(call, shard, slot, answer)
}

/// Sends a read on to the zone's replica of its shard, if that is on another node. Some libraries take a master's
/// replicas to be the same for all of its slots. After `MOVED`, they would take that other node for a master.
pub(crate) fn ask_in_zone<N: Node>(call: &Call<N>, slot: u16) -> Option<String> {
    let is_plain_read = call.command.is_some_and(|it| matches!(it.handler, Handler::Data(data) if !data.spec.writes));
    // The other node would not know of the receipt.
    (is_plain_read && call.routing.reader.as_ref()?.after.is_none())
        .then(|| call.node.replica_in_zone(call.node.shard_of(slot), call.now))?
}

/// The shards that `SCAN` covers. A library may take this address for a replica of any shard, and would then miss that
/// shard's keys in silence. So a scan covers every shard, or fails.
pub(super) fn shards_to_scan<N: Node>(call: &Call<N>) -> Result<Vec<u32>> {
    call.node.every_shard_if_held().ok_or_else(|| bad_input(ASK_THE_MASTERS))
}

/// One step of a scan of the shard of `slot`, which for `ED.SCAN` has an `extent`. `for_client` turns the store's next cursor into the client's.
pub(super) fn scan_shard<N: Node>(
    call: &mut Call<N>,
    args: Args,
    (slot, extent): (u16, Option<splits::Extent>),
    cursor: u64,
    scan: &Scan,
    for_client: impl FnOnce(u64) -> u64,
) -> Result {
    let (mut found, mut work, start) = (Found::for_reply_to(call, args), call.work(), call.out().len());
    let mut shard = splits::enter_listed(call, slot, false)?;
    let mut opened = recency(call, &shard).and_then(|recency| shard.open_durable(call.now, recency));
    if opened.is_ok() && !shard.may_scan_from(cursor) {
        if call.command_name() == "scan" {
            return Err(bad_input("this cursor is another replica's; start the scan again, on one node"));
        }
        opened = Err(Unserved::ForLeader);
    }
    if opened.is_ok() {
        splits::check_cursor(&shard, cursor)?;
        extent.map_or(Ok(()), |it| it.check(call, &shard))?;
    }
    let step = opened.map(|ran| (ran, shard.store().scan(cursor, scan, &mut work, |key| found.add(key))));
    let (ran, next) = route::leave(call, shard, slot, step)?;
    call.ran = ran;
    let Ok(next) = next else { return conclude(call, slot, Answer::Error(call.out_of_work().into_error()?)) };
    found.reply(call, Some(for_client(next)))?;
    conclude(call, slot, Answer::From(start))
}

/// `MOVED` would send a command that has no key to another node as a whole.
pub(super) fn without_redirection<N: Node>(call: &Call<N>, shard: u32, stop: Stop) -> Stop {
    match stop {
        Stop::Error(error) if matches!(*error, ErrorReply::Moved { .. }) => {
            call.routing.dialect.not_now(format!("this replica of shard {shard} is behind its leader")).into()
        }
        stop => stop,
    }
}

/// Refuses a command whose one reply tells of many shards, since it could not wait for each to be durable.
pub(super) fn refuse_whole_node<N: Node>(call: &Call<N>) -> Result {
    match call.is_on_replica() {
        true => Err(bad_input(ASK_THE_MASTERS)),
        false => Ok(()),
    }
}

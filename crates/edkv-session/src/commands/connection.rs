//! Small commands about this connection. Redis clients send most of them when they connect.

use std::time::Duration;

use ed_raft::Time;
use edkv_wire::{ErrorReply, SLOTS};

use crate::dispatch::Dialect;
use crate::{Args, Call, Command, Flags, Node, Result, bad_input, number};

pub(super) fn rows<N: Node>() -> Vec<Command<N>> {
    let rows = [
        Command::new("ed.hold", 2, Flags::NONE, hold),
        Command::new("ed.resume", -1, Flags::NONE, resume),
        Command::new("ed.heir", -3, Flags::NO_MULTI, heir),
        Command::new("ed.forward", -1, Flags::NO_MULTI, crate::forwarding::stand_in::forward),
        Command::new("asking", 1, Flags::NONE, asking),
        Command::new("echo", 2, Flags::NONE, ping),
        Command::new("ping", -1, Flags::NONE, ping),
        Command::new("quit", -1, Flags::IMMEDIATE, quit),
        Command::new("select", 2, Flags::NONE, select),
    ];
    rows.map(|row| row.family("connection")).into()
}

/// `ED.HOLD ms`: how long this connection's commands may be held before they are refused.
fn hold<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    call.routing.dialect = Dialect::asking_for(Duration::from_millis(number(args[1])?));
    call.ok()
}

/// `ED.RESUME [shard [last-slot]]`: the client has seen the refusals so far, so its next commands are in order. The client
/// may not know of a split, so the shard's descendants are resumed too, up to the slot that the client takes for its last.
fn resume<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    match args {
        [_] => call.routing.batch.standing.resume_all(),
        [_, shard] | [_, shard, _] => {
            let (node, shard) = (call.node, u32::try_from(number(shard)?).unwrap_or(u32::MAX));
            let last = args.get(2).map_or(Ok(u64::MAX), |last| number(last))?;
            let first = node.slots().shards().contains(&shard).then(|| node.first_slot(shard));
            call.routing.batch.standing.resume(first, last, |slot| node.descends_from(node.shard_of(slot), shard));
        }
        _ => return Err(bad_input("syntax error: use ED.RESUME [shard [last-slot]]")),
    }
    call.expect_refusals();
    call.ok()
}

/// `ED.HEIR slot connected [settled]`: the next transaction is forwarded. The times say when its client connected, and when
/// that last ended any watch in `slot`. They are on the clock of `ED.DEADLINE`.
fn heir<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    let time = |ms| number(ms).map(|ms: u64| Time(ms.saturating_mul(1_000_000)));
    let slot = u16::try_from(number(args[1])?).ok().filter(|&slot| slot < SLOTS && args.len() <= 4);
    let slot = slot.ok_or_else(|| bad_input("syntax error: use ED.HEIR slot connected [settled]"))?;
    let (connected_at, settled_at) = (time(args[2])?, args.get(3).copied().map(time).transpose()?);
    call.transaction.heir.stand_in(connected_at, call.now.time);
    if let Some(at) = settled_at {
        call.transaction.heir.settle(call.node.shard_of(slot), slot, at.min(call.now.time));
    }
    call.ok()
}

/// `ASKING`: the client has read an `ASK`, and so every earlier reply. A replica may have sent that `ASK`.
fn asking<N: Node>(call: &mut Call<N>, _: Args) -> Result {
    call.routing.batch.standing.note_asking();
    if call.routing.library.hides_replica_reads && !call.routing.is_readonly && !call.is_on_replica() {
        (call.routing.is_readonly, call.routing.is_asked_once) = (true, true);
    }
    call.ok()
}

/// `PING [message]`, or `ECHO message`
fn ping<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    match args {
        [_] | [_, _] if call.only_listens() => {
            call.out().array(2);
            call.out().bulk("pong");
            call.out().bulk(args.get(1).copied().unwrap_or_default());
        }
        [_] => call.out().simple("PONG"),
        [_, message] => call.out().bulk(message),
        _ => return Err(bad_input("wrong number of arguments for 'ping' command")),
    }
    Ok(())
}

/// `QUIT`
fn quit<N: Node>(call: &mut Call<N>, _: Args) -> Result {
    call.transaction.end(call.node);
    call.close_after_reply();
    call.ok()
}

/// `SELECT 0`
fn select<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    edkv_store::check_database(args[1]).map_err(|reply| ErrorReply::parse(reply.as_bytes()))?;
    call.ok()
}

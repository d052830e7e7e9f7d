//! The reply to a command that its shard has refused, or that would overtake such a command.

use std::fmt::Display;

use ed_raft::Refusal;
use edkv_wire::ErrorReply;

use super::batch::Standing;
use super::{Dialect, Handler, Keys, Routing};
use crate::commands::replica;
use crate::{Call, Node, Result, Stop, forwarding};

/// Refuses a command that would overtake a refused one, and that cannot be suspended.
pub(crate) fn check_order<N: Node>(call: &mut Call<N>, slot: u16, writes: bool) -> Result<(), ErrorReply> {
    check_batch(call, slot, writes)?;
    if follows_unseen_refusal(call, slot) { Err(send_back(call, slot)) } else { Ok(()) }
}

/// Whether a library finds the running command's node by a key. It sends `SCAN`, for one, to a node of its own choice.
pub(super) fn is_routed_by_key<N: Node>(call: &Call<N>) -> bool {
    // Only a wait for durability runs without its command.
    call.command.is_none_or(|command| !matches!(command.keys, Keys::None)) || call.is_in_exec()
}

/// Whether the running command may have been sent before its client read [a refusal](super::unseen) for `slot`.
pub(super) fn follows_unseen_refusal<N: Node>(call: &mut Call<N>, slot: u16) -> bool {
    // A replica's reads may miss any recent write, and a subscriber sends no `ASKING`.
    call.routing.batch.unseen.stands(slot)
        && call.routing.dialect == Dialect::Redis
        && is_routed_by_key(call)
        && !call.is_on_replica()
        && call.command_name() != "ssubscribe"
        && call.routing.library.may_be_sent_back()
}

/// Redirects a command that [follows an unseen refusal](follows_unseen_refusal): to this node, unless another leads.
#[cold]
pub(super) fn send_back<N: Node>(call: &mut Call<N>, slot: u16) -> ErrorReply {
    let number = call.node.shard_of(slot);
    let serving = call.node.lock(number).map(|shard| shard.serving(call.now));
    let address = match (serving, call.node.own_address(number)) {
        (Some(Err(refusal @ Refusal::NotLeader(Some(_)))), _) => return reply(call, slot, refusal),
        (Some(_), Some(address)) => call.routing.dialect.spell(address),
        _ => return reply(call, slot, Refusal::NotLeader(None)),
    };
    let (library, is_exec, is_silent) = (call.routing.library, call.is_in_exec(), call.is_silent());
    let redirection = call.routing.batch.unseen.send_back(slot, library, is_exec, is_silent, call.now.time);
    if redirection.ends_connection {
        call.close_after_reply();
    }
    if redirection.is_moved { ErrorReply::Moved { slot, address } } else { ask(slot, &address) }
}

/// The words of each `TRYAGAIN` that a script can get. A forwarding node tells those from the script's own errors by their start.
pub(crate) fn refusal_text(shard: u32, why: impl Display) -> String {
    format!("shard {shard}: {why}")
}

pub(crate) fn is_refusal_text(text: &str) -> bool {
    let shard = text.strip_prefix("shard ").and_then(|rest| rest.split_once(": "));
    shard.is_some_and(|(number, _)| number.parse::<u32>().is_ok())
}

pub(crate) fn ask(slot: u16, address: &str) -> ErrorReply {
    ErrorReply::Other(format!("ASK {slot} {address}").into())
}

/// Refuses a command that would overtake one of its own batch, or one for which the client owes an `ED.RESUME`.
pub(super) fn check_batch<N: Node>(call: &mut Call<N>, slot: u16, writes: bool) -> Result<(), ErrorReply> {
    let standing = call.routing.batch.standing(slot, writes, call.routing.dialect);
    call.routing.batch.is_fleeting &= standing.is_none();
    call.routing.batch.is_told |= standing.is_some() && !call.is_silent();
    match standing {
        None => Ok(()),
        Some(Standing::Unresumed(Refusal::NotLeader(_))) => Err(reply_until_resumed(call, slot)),
        Some(Standing::OfThisBatch(refusal) | Standing::Unresumed(refusal)) => Err(reply(call, slot, refusal)),
    }
}

/// Refuses a command, and with it the connection's later writes to the same shard.
#[cold]
pub(crate) fn refuse<N: Node>(call: &mut Call<N>, slot: u16, refusal: Refusal) -> Stop {
    note_refusal(call, slot, refusal);
    reply(call, slot, refusal).into()
}

/// Like [`refuse`], for a command that could not be forwarded.
pub(crate) fn redirect<N: Node>(call: &mut Call<N>, slot: u16) -> ErrorReply {
    let shard = call.node.shard_of(slot);
    let refusal = Refusal::NotLeader(call.node.other_leader(shard, call.now).or_else(|| call.node.last_leader(shard)));
    note(call, slot, refusal, false);
    reply(call, slot, refusal)
}

pub(super) fn note_refusal<N: Node>(call: &mut Call<N>, slot: u16, refusal: Refusal) {
    note(call, slot, refusal, is_a_probe(call));
}

/// Notes a write that came after its `ED.DEADLINE`. The deadline itself keeps later writes from overtaking it.
pub(super) fn note_missed_deadline<N: Node>(call: &mut Call<N>, slot: u16) {
    note(call, slot, Refusal::Settling, true);
}

fn note<N: Node>(call: &mut Call<N>, slot: u16, refusal: Refusal, is_fleeting: bool) {
    let map = call.node.slots();
    call.routing.batch.is_told |= !call.is_silent();
    call.routing.batch.note_refusal(map.slots_of(map.shard_of(slot)), refusal, is_fleeting, call.now.time);
}

/// Whether the running command is a plain read by itself, with which a program that has no library looks for the leader.
fn is_a_probe<N: Node>(call: &Call<N>) -> bool {
    let is_read = call.command.is_some_and(|it| matches!(it.handler, Handler::Data(data) if !data.spec.writes));
    is_read && call.routing.batch.unseen.is_alone && !call.routing.library.is_known() && !call.transaction.is_open()
}

/// The reply to a command that follows a redirection of an earlier batch. That redirection may have gone stale.
#[cold]
fn reply_until_resumed<N: Node>(call: &Call<N>, slot: u16) -> ErrorReply {
    let number = call.node.shard_of(slot);
    let serving = call.node.lock(number).map(|shard| shard.serving(call.now));
    match serving.unwrap_or(Err(Refusal::NotLeader(None))) {
        Ok(_) => ErrorReply::TryAgain(refusal_text(number, "an earlier command was refused").into()),
        Err(refusal) => reply(call, slot, refusal),
    }
}

/// The error reply for a refusal. Every such error means that the command was not applied.
#[cold]
pub(crate) fn reply<N: Node>(call: &Call<N>, slot: u16, refusal: Refusal) -> ErrorReply {
    let shard = call.node.shard_of(slot);
    let refusal = match refusal {
        Refusal::NotLeader(None) if !call.routing.dialect.trusts_moved() => call.node.redirection(shard, call.now),
        other => other,
    };
    if call.is_on_replica()
        && call.routing.dialect != Dialect::Edkv
        && let Some(address) = replica::ask_in_zone(call, slot)
    {
        return ask(slot, &call.routing.dialect.spell(address));
    }
    // A replica that is cut off knows no leader, and its readers would never try another node by themselves.
    if let Refusal::NotLeader(leader) = refusal
        && call.is_on_replica()
        && let Some(leader) =
            leader.or_else(|| call.node.last_leader(shard).filter(|_| !call.routing.dialect.trusts_moved()))
        && let Some(address) = call.node.client_address(leader)
    {
        let address = call.routing.dialect.spell(address);
        let needs_asking = call.routing.library.hides_replica_reads()
            && is_routed_by_key(call)
            && call.command.is_some_and(|it| !forwarding::writes(it));
        return if needs_asking && call.routing.is_readonly {
            ask(slot, &address)
        } else {
            ErrorReply::Moved { slot, address }
        };
    }
    let reply = reply_without_guess(call.node, call.routing.dialect, shard, slot, refusal);
    if matches!(reply, ErrorReply::ClusterDown(_)) && call.routing.dialect == Dialect::Redis && is_routed_by_key(call) {
        return in_place_of_clusterdown(call, slot, reply);
    }
    reply
}

/// A refusal after which the library neither reorders its commands nor gives the cluster up.
fn in_place_of_clusterdown<N: Node>(call: &Call<N>, slot: u16, reply: ErrorReply) -> ErrorReply {
    let Routing { library, is_stopping, dialect, .. } = *call.routing;
    let held_for = call.routing.batch.began().map(|began| call.now.time - began);
    let has_retried_in_vain = call.routing.batch.follows_refusal && held_for >= Some(library.hold_limit());
    if library.defers_after_clusterdown()
        && !has_retried_in_vain
        && let Some(address) = call.node.own_address(call.node.shard_of(slot))
    {
        return ErrorReply::Moved { slot, address: dialect.spell(address) };
    }
    // A stop ends the connection anyway, and the library's own retries outlast a brief restart.
    if is_stopping || !library.mishandles_clusterdown() {
        return reply;
    }
    match library.never_retried(&reply) {
        // Programs that mark and sync begin again after this code.
        ErrorReply::Err(words) if only_reads(call) => ErrorReply::Timeout(words),
        error => error,
    }
}

/// Whether the running command is a mark or a read, or a transaction of those.
fn only_reads<N: Node>(call: &Call<N>) -> bool {
    call.command.is_some_and(|command| match command.handler {
        Handler::Function(_) | Handler::Subcommands => call.is_in_exec() && !call.transaction.may_write(),
        _ => !forwarding::writes(command),
    })
}

pub(crate) fn reply_without_guess(
    node: &impl Node,
    dialect: Dialect,
    shard: u32,
    slot: u16,
    refusal: Refusal,
) -> ErrorReply {
    let Refusal::NotLeader(leader) = refusal else {
        return dialect.not_now(refusal_text(shard, refusal));
    };
    match node.address_to_ask(shard, leader) {
        Some(address) => ErrorReply::Moved { slot, address: dialect.spell(address) },
        None => ErrorReply::ClusterDown(format!("shard {shard} has no leader; `edkv status` says why").into()),
    }
}

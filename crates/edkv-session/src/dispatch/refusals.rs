//! Refuses a command, and the later ones that would overtake it. [`decide`] chooses each reply.

use std::time::Duration;

use ed_raft::Refusal;
use edkv_wire::{ErrorReply, SLOTS};

use super::decision::{Cause, Decision, EARLIER_REFUSAL, decide, refusal_text};
use super::facts::{gather, is_routed_by_key};
use super::standing::{Obstacle, Slots};
use super::{Dialect, Handler};
use crate::libraries::Asks;
use crate::session::Ticket;
use crate::{Call, Node, Result, Stop};

/// A client that has not answered an `ASK` for this long is disconnected. This bounds a wait, and decides no order.
const PATIENCE: Duration = Duration::from_secs(1);
/// The same for a library that [reconnects](Asks::ByReconnecting). It closes the connection sooner, unless a caller has
/// taken that for itself and follows no redirection.
const PATIENCE_FOR_RECONNECTING: Duration = Duration::from_secs(6);

/// Refuses a command that would overtake a refused one, and that cannot be suspended.
pub(crate) fn check_order<N: Node>(call: &mut Call<N>, slot: u16, writes: bool) -> Result<(), ErrorReply> {
    if !follows_unseen_refusal(call, slot, writes)? {
        return Ok(());
    }
    Err(match serving(call, slot) {
        None => reply(call, slot, Refusal::NotLeader(None)),
        Some(Err(refusal @ Refusal::NotLeader(Some(_)))) => reply(call, slot, refusal),
        Some(_) => send_back(call, slot),
    })
}

/// Fails if the running command would overtake one of its own batch, or one for which the client owes an `ED.RESUME`.
/// Otherwise returns whether it must be [sent back](send_back) where it would have been served.
pub(super) fn follows_unseen_refusal<N: Node>(call: &mut Call<N>, slot: u16, writes: bool) -> Result<bool, ErrorReply> {
    match call.routing.batch.standing.meet(slot, writes, call.routing.dialect.orders_its_reads()) {
        None => Ok(false),
        Some(Obstacle::Unseen) => Ok(may_be_sent_back(call)),
        // That redirection may have gone stale.
        Some(Obstacle::Unresumed(Refusal::NotLeader(_))) => Err(match serving(call, slot) {
            Some(Ok(())) => ErrorReply::TryAgain(refusal_text(call.node.shard_of(slot), EARLIER_REFUSAL).into()),
            other => reply(call, slot, other.and_then(Result::err).unwrap_or(Refusal::NotLeader(None))),
        }),
        Some(Obstacle::OfThisBatch(refusal) | Obstacle::Unresumed(refusal)) => {
            if !call.is_silent() {
                call.routing.batch.standing.note_repetition(slot);
            }
            Err(reply(call, slot, refusal))
        }
    }
}

/// A replica's reads may miss any recent write, and a subscriber sends no `ASKING`.
pub(super) fn may_be_sent_back<N: Node>(call: &Call<N>) -> bool {
    call.routing.dialect == Dialect::Redis
        && is_routed_by_key(call)
        && !call.is_on_replica()
        && call.command_name() != "ssubscribe"
}

/// Redirects a command to this same node. The shard's later commands are sent back too, until the client sends `ASKING`.
#[cold]
pub(super) fn send_back<N: Node>(call: &mut Call<N>, slot: u16) -> ErrorReply {
    let sent_back = call.routing.batch.standing.send_back(slots_beside(call.node, slot));
    let facts = gather(call, slot, Cause::Unseen { sent_back }, None);
    let patience = match facts.library.asks {
        _ if facts.will_not_ask(sent_back) => {
            call.close_after_reply();
            None
        }
        Asks::Never => Some(Duration::ZERO),
        // The library may still be sending a long pipeline, and would send all of it again on a new connection.
        Asks::Always | Asks::OnAnyConnection | Asks::NeedNot if !call.is_silent() => None,
        Asks::ByReconnecting if !call.is_silent() => Some(PATIENCE_FOR_RECONNECTING),
        _ => Some(PATIENCE),
    };
    if let (Some(patience), closes_at @ None) = (patience, &mut call.routing.batch.standing.closes_at) {
        *closes_at = Some(call.now.time + patience);
        call.node.wake_after(patience, call.wakeups.on_drop(Ticket::Patience));
    }
    into_reply(decide(&facts))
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

/// The error reply for a refusal. Every such error means that the command was not applied.
#[cold]
pub(crate) fn reply<N: Node>(call: &Call<N>, slot: u16, refusal: Refusal) -> ErrorReply {
    into_reply(decide(&gather(call, slot, Cause::Final(refusal), None)))
}

fn into_reply(decision: Decision) -> ErrorReply {
    let Decision::Reply(error, _) = decision else { unreachable!("this cause lets no command be held or forwarded") };
    error
}

pub(super) fn note_refusal<N: Node>(call: &mut Call<N>, slot: u16, refusal: Refusal) {
    // A program that has no library looks for the leader with a plain read by itself. No write waits for that read.
    let is_read = call.command.is_some_and(|it| matches!(it.handler, Handler::Data(data) if !data.spec.writes));
    let is_lone = call.routing.batch.is_lone() && !call.transaction.is_open();
    note(call, slot, refusal, is_read && is_lone && !call.routing.library.is_known());
}

/// Notes a write that came after its `ED.DEADLINE`. The deadline itself keeps later writes from overtaking it.
pub(super) fn note_missed_deadline<N: Node>(call: &mut Call<N>, slot: u16) {
    note(call, slot, Refusal::Settling, true);
}

fn note<N: Node>(call: &mut Call<N>, slot: u16, refusal: Refusal, is_fleeting: bool) {
    let slots = if call.routing.is_stand_in { 0..=SLOTS - 1 } else { slots_beside(call.node, slot) };
    let is_silent = call.is_silent();
    call.routing.batch.standing.note(slots, refusal, (is_fleeting, is_silent), call.now.time);
}

fn slots_beside(node: &impl Node, slot: u16) -> Slots {
    let map = node.slots();
    map.slots_of(map.shard_of(slot))
}

/// Whether this node's replica for `slot` serves, if it has one.
fn serving<N: Node>(call: &Call<N>, slot: u16) -> Option<Result<(), Refusal>> {
    call.node.lock(call.node.shard_of(slot)).map(|shard| shard.serving(call.now).map(drop))
}

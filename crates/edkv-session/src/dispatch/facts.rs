//! Asks the session and the node for the [`Facts`] of a decision.

use ed_raft::{Refusal, Time};

use super::decision::{Cause, Facts};
use super::{Dialect, Handler, Keys, Routing};
use crate::commands::replica;
use crate::{Call, Node, forwarding};

/// A sync or a fate that its shard refuses. It is held like a command, but by a clock of its own, and suspends no later command.
#[derive(Clone, Copy)]
pub(crate) struct HeldWait {
    pub(crate) since: Time,
    /// The end of its own timeout.
    pub(crate) until: Time,
    pub(crate) may_be_forwarded: bool,
}

/// The facts about the running command, or else about `wait`. Call with no shard locked.
pub(super) fn gather<N: Node>(call: &Call<N>, slot: u16, cause: Cause, wait: Option<HeldWait>) -> Facts {
    let Routing { library, dialect, is_stopping, is_readonly, ref batch, .. } = *call.routing;
    let (node, now, shard, is_on_replica) = (call.node, call.now, call.node.shard_of(slot), call.is_on_replica());
    let (command, since) = (call.command.filter(|_| wait.is_none()), wait.map_or(call.held_since(), |it| it.since));
    let is_unled = cause.refusal() == Refusal::NotLeader(None);
    let refusal = if is_unled && !dialect.trusts_moved() { node.redirection(shard, now) } else { cause.refusal() };
    // A full window can refuse a flood, so its refusal asks the node for as little as it can.
    let leader = if let Refusal::NotLeader(leader) = refusal { Some(leader) } else { None };
    let last_leader = leader.filter(|_| !dialect.trusts_moved()).and_then(|_| node.last_leader(shard));
    let spell = |address: Option<String>| address.map(|it| dialect.spell(it));
    let address_of = |id| spell(node.client_address(id));
    let is_of_library = dialect != Dialect::Edkv;
    let may_leave = leader.is_some() && matches!(cause, Cause::Refused { .. } | Cause::NoReplica);
    Facts {
        cause,
        shard,
        slot,
        library,
        dialect,
        is_on_replica,
        is_tied: wait.map_or_else(|| may_leave && forwarding::takes(call, shard), |it| it.may_be_forwarded),
        is_routed_by_key: wait.is_some() || is_routed_by_key(call),
        is_of_redis: command.is_some_and(|it| !it.name.starts_with("ed.")),
        only_reads: wait.is_some() || only_reads(call),
        wants_durable_state: is_readonly && call.command.is_some_and(|it| !forwarding::writes(it)),
        is_in_transaction: call.transaction.is_open() || call.is_in_exec(),
        may_block: command.is_some_and(|it| it.blocks()),
        is_lone: batch.is_lone(),
        follows_refusal: batch.follows_refusal,
        held_for: now.time - since,
        is_out_of_time: now.time - since >= call.hold_limit() || (wait.is_none() && now.time >= call.budget().deadline),
        has_timed_out: wait.is_some_and(|it| now.time >= it.until),
        is_stopping,
        own_address: spell(is_of_library.then(|| node.own_address(shard)).flatten()),
        refusal,
        next_address: spell(leader.and_then(|leader| node.address_to_ask(shard, leader))),
        // A replica that is cut off knows no leader, and its readers would never try another node by themselves.
        leader_address: leader.filter(|_| is_on_replica).and_then(|it| it.or(last_leader)).and_then(address_of),
        address_in_zone: spell((is_on_replica && is_of_library).then(|| replica::ask_in_zone(call, slot)).flatten()),
        last_leader: last_leader.and_then(|id| Some((id, address_of(id)?))),
        leader_has_died: is_of_library
            && leader.is_some()
            && matches!(node.redirection(shard, now), Refusal::NotLeader(Some(id)) if node.has_died(id)),
        leader_is_news: is_of_library && leader.is_some() && node.led_elsewhere_since(shard, now) >= Some(since),
        cannot_elect: is_unled && node.cannot_elect(shard),
    }
}

/// See [`Facts::is_routed_by_key`].
pub(super) fn is_routed_by_key<N: Node>(call: &Call<N>) -> bool {
    // Only a wait for durability runs without its command.
    call.command.is_none_or(|command| !matches!(command.keys, Keys::None)) || call.is_in_exec()
}

fn only_reads<N: Node>(call: &Call<N>) -> bool {
    call.command.is_some_and(|command| match command.handler {
        Handler::Function(_) | Handler::Subcommands if call.is_in_exec() => !call.transaction.may_write(),
        Handler::Function(_) | Handler::Subcommands => matches!(command.name, "ed.sync" | "ed.fate"),
        _ => !forwarding::writes(command),
    })
}

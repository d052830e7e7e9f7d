//! Whether a command that a library sends to each master could miss a shard, or meet one twice.
//!
//! `KEYS`, `DBSIZE` and `FLUSHALL` cover the shards that the node leads. That goes wrong if a lead moves while the library goes
//! from node to node, or if the library's list lacks a present master. Such a list has a node that
//! [covers](Node::shards_covered) a shard which another node leads. So the nodes that have gained or lost a lead refuse.

use std::collections::BTreeMap;
use std::time::Duration;

use ed_raft::Time;

use crate::{Call, Caller, Node, Result, bad_input};

/// The time that a library is given to read the list of masters, and to connect to them or flush them all.
const VISIT_OF_ALL_MASTERS: Duration = Duration::from_secs(5);
/// For so long after a change of leader, a new connection too may have an old list. No node can tell, and to refuse for ever
/// would end `KEYS` and `DBSIZE` at a cluster's first restart.
const LIFE_OF_A_LIST: Duration = Duration::from_secs(60);

const NO_TOTAL: &str = "a shard has changed leaders, so a total over the masters could miss it or count it twice; send \
    ED.DBSIZE or ED.KEYS to one node, say LOCAL for the shards that this node leads, or make a new client in a minute";
const TOO_SOON: &str =
    "a shard has changed leaders, so this node has emptied none; in 5 s, read the list of masters and flush each again";
const OLD_LIST: &str = "an old list of masters could miss a shard that this node no longer leads, so this node has \
    emptied none; read the list, and send each master FLUSHALL LOCAL";

/// When a shard that this node covers, and that is not among `led`, last got another leader.
fn last_loss<N: Node>(call: &Call<N>, led: &[u32]) -> Option<Time> {
    let former = call.node.shards_covered(call.now).into_iter().filter(|shard| led.binary_search(shard).is_err());
    let of_another = |shard| call.node.tenure(shard).filter(|&(me, it)| it.leader != me);
    former.map(|shard| of_another(shard).map_or(call.now.time, |(_, it)| it.since)).max()
}

/// When another node last became a master, or the present time if a master is dead. A list that has only lost a master has no
/// node that covers that master's shards.
fn last_new_master<N: Node>(call: &Call<N>) -> Option<Time> {
    let mut master_since = BTreeMap::new();
    for (me, tenure) in call.node.slots().shards().filter_map(|shard| call.node.tenure(shard)) {
        if call.node.has_died(tenure.leader) {
            return Some(call.now.time);
        }
        let gained_at = tenure.predecessor.filter(|_| tenure.leader != me).and(Some(tenure.since));
        let since = master_since.entry(tenure.leader).or_insert(gained_at);
        *since = gained_at.min(*since);
    }
    master_since.into_values().max().flatten()
}

/// Refuses the total of the shards `led`, which the node has been reading since `began`.
pub(super) fn check_total<N: Node>(call: &Call<N>, led: &[u32], began: Time) -> Result {
    let gained_at = |&shard: &u32| match call.node.tenure(shard)? {
        (me, it) if it.leader == me => it.predecessor.and(Some(it.since)),
        _ => Some(call.now.time),
    };
    let dropped_at = call.routing.library.drops_closed_masters.then(|| last_new_master(call)).flatten();
    let lost_at = last_loss(call, led).max(dropped_at);
    let Some(moved_at) = led.iter().filter_map(gained_at).max().max(lost_at) else { return Ok(()) };
    let is_safe = if call.caller.has_read_masters_since(moved_at) {
        began >= moved_at + VISIT_OF_ALL_MASTERS
    } else {
        began >= moved_at + LIFE_OF_A_LIST
            && lost_at.is_none_or(|at| call.caller.connected_at() >= at + VISIT_OF_ALL_MASTERS)
    };
    if is_safe { Ok(()) } else { Err(bad_input(NO_TOTAL)) }
}

/// Refuses a `FLUSHALL LOCAL` if a shard has just gone from this node to one that may have had its flush.
pub(super) fn check_local_flush<N: Node>(call: &Call<N>, led: &[u32]) -> Result {
    let has_just_gone = |shard: &u32| {
        call.node.tenure(*shard).is_some_and(|(me, it)| {
            it.leader == me || (it.predecessor == Some(me) && call.now.time < it.since + VISIT_OF_ALL_MASTERS)
        })
    };
    let covered = call.node.shards_covered(call.now);
    let mut former = covered.iter().filter(|shard| led.binary_search(shard).is_err());
    if former.any(has_just_gone) { Err(bad_input(TOO_SOON)) } else { Ok(()) }
}

/// Refuses a flush whose sender may take this node for the master of more shards than `led`.
pub(super) fn check_flush<N: Node>(call: &mut Call<N>, led: &[u32]) -> Result {
    let Some(lost_at) = last_loss(call, led) else { return Ok(()) };
    if led.is_empty() {
        let why = "this node leads no shard, so it empties none; ask the present masters";
        return Err(call.routing.dialect.not_now(why).into());
    }
    if call.now.time < lost_at + VISIT_OF_ALL_MASTERS {
        return Err(call.routing.dialect.not_now(TOO_SOON).into());
    }
    if call.routing.warned_at >= Some(lost_at) || call.caller.has_read_masters_since(lost_at) {
        return Ok(());
    }
    // Other libraries, and programs, may repeat a refused command on the same list.
    if !call.routing.library.reads_masters_when_refused {
        return Err(bad_input(OLD_LIST));
    }
    call.routing.warned_at = Some(call.now.time);
    Err(call.routing.dialect.not_now(OLD_LIST).into())
}

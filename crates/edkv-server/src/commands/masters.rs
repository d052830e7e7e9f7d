//! Which node Redis libraries are told is the master of each slot.
//!
//! A library sends `SCAN` and `FLUSHALL` to the masters of some list, which may be of any age. So for each shard, every
//! list has a node that [covers](edkv_core::covered) the shard for ever. That is any node that has led it. Where the
//! master is only a guess, the nodes that would otherwise be missing become masters of one slot each.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use ed_raft::{NodeId, Refusal, Term};
use edkv_cluster::{Node, Placement};
use edkv_core::replica::Now;

use crate::clock;
use crate::state::LocalHost;

/// Some slots of one shard, and their master.
pub(super) struct Listed<'p> {
    pub(super) shard: u32,
    pub(super) slots: RangeInclusive<u16>,
    pub(super) master: &'p Node,
}

/// Why a node is named as a shard's master.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Ground {
    /// It has led the shard, or is its home in the cluster's first placement.
    Covers,
    /// This node has lost the lead for lack of a quorum, and hopes that the other has taken over.
    Guess,
    /// No leader is known. The node is the home, but may never hear of that.
    Home,
}

/// What this node knows of one shard's leader at one moment.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Sighting {
    pub(super) epoch: Term,
    pub(super) leader: Option<NodeId>,
    /// The epoch of the latest leader that has settled.
    pub(super) settled_epoch: Term,
    /// The master, or `None` for the shard's home.
    named: Option<NodeId>,
    ground: Ground,
}

impl Sighting {
    /// Libraries need a node for every slot, even during an election. Some follow the list of masters and ignore the
    /// address in `MOVED`, so a partitioned node must not name itself.
    pub(super) fn take(host: LocalHost, now: Now, shard: u32) -> Self {
        let ((epoch, leader), settled) = (host.leader_info(shard), host.cluster.leaders.of(shard));
        let (named, ground) = match leader {
            Some(leader) => (Some(leader), Ground::Covers),
            None => match host.guess(shard, now) {
                Some(Refusal::NotLeader(Some(guess))) => (Some(guess), Ground::Guess),
                _ => (settled.map(|last| last.leader), Ground::Covers),
            },
        };
        Self { epoch, leader, settled_epoch: settled.map_or(Term(0), |last| last.epoch), named, ground }
    }

    /// Whether the shard's part of a [`list`] is the same every time.
    pub(super) fn is_sure(&self, placement: &Placement) -> bool {
        self.ground == Ground::Covers && self.named.is_some_and(|named| placement.node(named.0).is_some())
    }
}

/// The master of each shard.
fn masters<'p>(sightings: &[Sighting], placement: &'p Placement) -> Vec<(&'p Node, Ground)> {
    let mut homes = placement.homes();
    let as_home = if placement.version == 0 { Ground::Covers } else { Ground::Home };
    let master = |(shard, sighting): (u32, &Sighting)| match sighting.named.and_then(|id| placement.node(id.0)) {
        Some(named) => (named, sighting.ground),
        None => (homes.node_of(shard), as_home),
    };
    (0..).zip(sightings).map(master).collect()
}

/// Every slot's master, in the order of the shards, according to the node numbered `me`.
pub(super) fn list<'p>(me: u32, sightings: &[Sighting], placement: &'p Placement) -> Vec<Listed<'p>> {
    let masters = masters(sightings, placement);
    let sure = masters.iter().filter(|(_, ground)| *ground != Ground::Guess);
    let mut named: BTreeSet<u32> = sure.map(|(master, _)| master.number).collect();
    let mut list = Vec::with_capacity(masters.len());
    for (shard, (master, ground)) in (0..).zip(masters) {
        let slots = placement.slots.slots_of(shard);
        let (needed, room) = match ground {
            Ground::Covers => (Vec::new(), 0),
            Ground::Guess => (Vec::from_iter(placement.node(me)), 1),
            Ground::Home => (placement.holders(shard).collect(), slots.len() - 1),
        };
        let extras: Vec<&Node> = needed.into_iter().filter(|node| named.insert(node.number)).take(room).collect();
        // The slots differ from one reply to the next, so that a library which is refused for one can leave it too.
        let random = if extras.is_empty() { 0 } else { clock::entropy() };
        list.extend(share(slots, master, extras, random).map(|(slots, master)| Listed { shard, slots, master }));
    }
    list
}

/// Gives each of `extras` one of `slots`, and `master` the rest.
fn share<T: Copy>(
    slots: RangeInclusive<u16>,
    master: T,
    extras: Vec<T>,
    random: u64,
) -> impl Iterator<Item = (RangeInclusive<u16>, T)> {
    let from = slots.start() + (random % (slots.len() - extras.len() + 1) as u64) as u16;
    let (before, after) = (*slots.start()..from, from + extras.len() as u16..slots.end() + 1);
    let singles = (from..).zip(extras).map(|(slot, extra)| (slot..slot + 1, extra));
    let parts = [(before, master)].into_iter().chain(singles).chain([(after, master)]);
    parts.filter(|(slots, _)| !slots.is_empty()).map(|(slots, owner)| (slots.start..=slots.end - 1, owner))
}

/// The shards that a `LOCAL` command covers here: those whose master is this node, and those that have a replica here
/// and no known leader. A client may be sent here for any of them, and a reply that omitted one would look complete.
pub(super) fn shards_mastered(host: LocalHost, now: Now) -> Vec<u32> {
    let (placement, me) = (host.cluster.placement(), host.cluster.me.number);
    let sightings = Vec::from_iter(placement.slots.shards().map(|shard| Sighting::take(host, now, shard)));
    let is_leaderless = |shard| placement.group(shard).is_held_by(me) && sightings[shard as usize].leader.is_none();
    let is_me =
        |(shard, (master, _)): (u32, (&Node, _))| (master.number == me || is_leaderless(shard)).then_some(shard);
    (0..).zip(masters(&sightings, &placement)).filter_map(is_me).collect()
}

#[cfg(test)]
mod tests {
    use super::share;

    #[test]
    fn every_slot_has_one_master_and_every_extra_one_slot() {
        for (first, last) in [(0, 0), (0, 2), (7, 12), (16381, 16383)] {
            for (count, random) in (0..=last - first + 1).flat_map(|count| (0..8).map(move |random| (count, random))) {
                let parts: Vec<_> = share(first..=last, 0, (1..=count).collect(), random).collect();
                assert!(parts.iter().flat_map(|(slots, _)| slots.clone()).eq(first..=last), "{parts:?}");
                let extras = parts.iter().filter(|(_, owner)| *owner > 0).map(|(slots, owner)| (slots.len(), *owner));
                assert!(extras.eq((1..=count).map(|owner| (1, owner))), "{parts:?}");
            }
        }
    }
}

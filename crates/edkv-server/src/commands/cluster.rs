//! The cluster's topology: `ED.SHARDS` and `ED.NODES` for edkv's clients, and `CLUSTER` for Redis's.
//!
//! An edkv node leads some shards and follows others. Redis gives a node one role, and its libraries rely on that: they
//! never send `SCAN` or `FLUSHALL` to a node that any reply has called a replica. So in every `CLUSTER` reply, a node
//! that leads any shard is a *master*, and only a node that leads none is a replica.
//! A node's `replica` address is listed as a node of its own, which is always a replica, and may be one of several masters.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::ops::RangeInclusive;

use ed_raft::{NodeId, Term};
use edkv_cluster::Placement;
use edkv_session::{Args, Flags, Result, bad_input, count_keys_in_slot, keys_in_slot};
use edkv_wire::resp::Writer;
use edkv_wire::{NodeInfo, SLOTS, ShardInfo, slot};

use super::endpoint::Endpoint;
use super::masters::{self, Listed};
use super::survey::{self, LIGHT_ROWS, Listing, Survey};
use super::{Call, Command};
use crate::state::LocalHost;

/// What Redis calls a shard: one master, all of its slots, and its replicas.
struct RedisShard<'p> {
    master: Endpoint<'p>,
    slots: Vec<RangeInclusive<u16>>,
    replicas: Vec<Endpoint<'p>>,
    /// A `replica` address in each zone that `replicas` lacks. Each is among the `replicas` of another master.
    shared_replicas: Vec<Endpoint<'p>>,
    /// The latest epoch of the master's shards. Like Redis's, it rises when a node takes slots over.
    epoch: u64,
}

pub(super) fn rows() -> Vec<Command> {
    let subcommands = [
        Command::new("cluster countkeysinslot", 3, Flags::NO_MULTI, count_keys_in_slot),
        Command::new("cluster getkeysinslot", 4, Flags::DATA | Flags::NO_MULTI, keys_in_slot),
        Command::new("cluster info", 2, Flags::NONE, cluster_info),
        Command::new("cluster keyslot", 3, Flags::NONE, key_slot),
        Command::new("cluster myid", 2, Flags::NONE, my_id),
        Command::new("cluster nodes", 2, Flags::NONE, cluster_nodes),
        Command::new("cluster shards", 2, Flags::NONE, cluster_shards),
        Command::new("cluster slot-stats", -4, Flags::NO_MULTI, super::statistics::slot_stats),
        Command::new("cluster slots", 2, Flags::NONE, cluster_slots),
    ];
    vec![
        Command::new("ed.shards", -1, Flags::NONE, list_shards),
        Command::new("ed.nodes", 1, Flags::NONE, list_nodes),
        Command::with_subcommands("cluster", Flags::NONE, subcommands),
    ]
}

/// `ED.SHARDS [shard ...]`
fn list_shards(call: &mut Call, args: Args) -> Result {
    if args.len() == 1 {
        return survey::reply(call, Listing::EdShards, |Survey { placement, sightings, .. }, out| {
            out.array(sightings.len());
            (0..).zip(sightings).for_each(|(shard, it)| row_of(placement, shard, (it.epoch, it.leader)).encode(out));
        });
    }
    call.require_permit(args.len() - 1 > LIGHT_ROWS)?;
    let placement = call.node.host.cluster.placement();
    let shards = placement.slots.shard_count();
    let number = |word: &&[u8]| str::from_utf8(word).ok()?.parse().ok().filter(|&shard| shard < shards);
    let asked: Option<BTreeSet<u32>> = args[1..].iter().map(number).collect();
    let asked = asked.ok_or_else(|| bad_input(format!("the shards are numbered from 0 to {}", shards - 1)))?;
    call.out().array(asked.len());
    for shard in asked {
        let row = row_of(&placement, shard, call.node.host.leader_info(shard));
        row.encode_with_lane(call.node.lanes.of(shard), call.out());
    }
    Ok(())
}

fn row_of(placement: &Placement, shard: u32, (epoch, leader): (Term, Option<NodeId>)) -> ShardInfo {
    ShardInfo {
        shard,
        slots: placement.slots.slots_of(shard),
        epoch: epoch.0,
        leader: leader.and_then(|leader| placement.node(leader.0)).map(|leader| leader.id.clone()),
        home_zone: placement.shards[shard as usize].home_zone.clone(),
        replicas: placement.holders(shard).map(|replica| replica.id.clone()).collect(),
    }
}

/// `ED.NODES`
fn list_nodes(call: &mut Call, _: Args) -> Result {
    let placement = call.node.host.cluster.placement();
    call.require_permit(placement.nodes.len() > LIGHT_ROWS)?;
    call.out().array(placement.nodes.len());
    for node in &placement.nodes {
        NodeInfo {
            id: node.id.clone(),
            zone: node.zone.clone(),
            address: node.client.clone(),
            replica: node.replica.clone(),
        }
        .encode(call.out());
    }
    Ok(())
}

/// `CLUSTER KEYSLOT key`
fn key_slot(call: &mut Call, args: Args) -> Result {
    call.out().int(slot(args[2]).into());
    Ok(())
}

/// `CLUSTER MYID`
fn my_id(call: &mut Call, _: Args) -> Result {
    let me = &call.node.host.cluster.me;
    let id = Endpoint::replica(me).filter(|_| call.is_on_replica()).unwrap_or(Endpoint::client(me)).id();
    call.out().bulk(id);
    Ok(())
}

/// Puts every node in exactly one [`RedisShard`]. A node that leads nothing is listed as a replica of the master of
/// the first shard that it follows. A `replica` address is listed beside its node.
fn redis_shards(survey @ Survey { placement, sightings, me, .. }: &Survey) -> Vec<RedisShard<'_>> {
    let list = masters::list(*me, sightings, placement);
    let mut redis_shards = BTreeMap::new();
    for &Listed { shard, ref slots, master } in &list {
        let empty = || {
            let replicas = Vec::from_iter(Endpoint::replica(master));
            RedisShard {
                master: Endpoint::client(master),
                slots: Vec::new(),
                replicas,
                shared_replicas: Vec::new(),
                epoch: 0,
            }
        };
        let redis_shard = redis_shards.entry(master.number).or_insert_with(empty);
        redis_shard.slots.push(slots.clone());
        redis_shard.epoch = redis_shard.epoch.max(sightings[shard as usize].settled_epoch.0);
    }
    let others = Vec::from_iter(placement.nodes.iter().filter(|node| !redis_shards.contains_key(&node.number)));
    let mut first_followed = vec![0; others.len()];
    for shard in placement.slots.shards().rev() {
        let place = |number| others.binary_search_by_key(number, |node| node.number).ok();
        placement.group(shard).replicas.iter().filter_map(place).for_each(|place| first_followed[place] = shard);
    }
    for (node, followed) in others.into_iter().zip(first_followed) {
        let master = list[list.partition_point(|listed| listed.shard < followed)].master;
        let endpoints = [Endpoint::client(node)].into_iter().chain(Endpoint::replica(node));
        redis_shards.entry(master.number).and_modify(|it| it.replicas.extend(endpoints));
    }
    share_replicas(survey, &list, &mut redis_shards);
    redis_shards.into_values().collect()
}

/// Gives each master a `replica` address in every zone: that of the live node which holds most of the master's shards. That node
/// sends a read of any other shard on within its zone.
fn share_replicas<'p>(survey: &'p Survey, list: &[Listed], redis_shards: &mut BTreeMap<u32, RedisShard<'p>>) {
    let mut counts = BTreeMap::<_, BTreeMap<u32, usize>>::new();
    for listed in list {
        let holders = survey.placement.holders(listed.shard);
        for node in holders.filter(|node| node.replica.is_some() && !survey.failed.contains(&node.number)) {
            *counts.entry((listed.master.number, &node.zone)).or_default().entry(node.number).or_default() += 1;
        }
    }
    for ((master, zone), counts) in counts {
        let is_in_zone =
            |it: &Endpoint| it.is_replica_address && it.node.zone == *zone && !survey.failed.contains(&it.node.number);
        let Some(redis_shard) = redis_shards.get_mut(&master).filter(|it| !it.replicas.iter().any(is_in_zone)) else {
            continue;
        };
        let best =
            counts.into_iter().max_by_key(|&(_, count)| count).and_then(|(number, _)| survey.placement.node(number));
        redis_shard.shared_replicas.extend(best.and_then(Endpoint::replica));
    }
}

fn cluster_slots(call: &mut Call, _: Args) -> Result {
    // Other libraries may refuse rows that overlap.
    let has_masters_first = call.library().demotes_masters;
    survey::reply(call, Listing::Slots { has_masters_first }, |survey, out| write_slots(survey, has_masters_first, out))
}

/// A slot's replicas are the `replica` addresses of its nodes, the master's included. A client whose master has died also
/// needs another node to ask. So a follower that has no such address, and is no master, is listed by its client address.
fn write_slots(Survey { placement, sightings, failed, me }: &Survey, has_masters_first: bool, out: &mut Writer) {
    let list = masters::list(*me, sightings, placement);
    let masters = BTreeSet::from_iter(list.iter().map(|listed| listed.master.number));
    let (mut rows, mut later_rows) = (Vec::new(), Vec::new());
    for listed in &list {
        let live = || placement.holders(listed.shard).filter(|node| !failed.contains(&node.number));
        let mut replicas = Vec::from_iter(live().filter_map(Endpoint::replica));
        let others = live().filter(|node| node.replica.is_none() && !masters.contains(&node.number));
        match Vec::from_iter(others.map(Endpoint::client)) {
            others if has_masters_first && !others.is_empty() => later_rows.push((listed, others)),
            others => replicas.extend(others),
        }
        rows.push((listed, replicas));
    }
    rows.extend(later_rows);
    let (mut encoded, protocol) = (BTreeMap::new(), out.protocol());
    out.array(rows.len());
    for (listed, replicas) in rows {
        out.array(3 + replicas.len());
        write_range(&listed.slots, out);
        for endpoint in [Endpoint::client(listed.master)].into_iter().chain(replicas) {
            let name = (endpoint.node.number, endpoint.is_replica_address);
            out.append(encoded.entry(name).or_insert_with(|| endpoint.for_slots(protocol)));
        }
    }
}

fn cluster_shards(call: &mut Call, _: Args) -> Result {
    let has_tls = call.node.security.client_tls.is_some();
    survey::reply(call, Listing::Shards, |survey, out| write_redis_shards(survey, has_tls, out))
}

fn write_redis_shards(survey: &Survey, has_tls: bool, out: &mut Writer) {
    let (redis_shards, failed) = (redis_shards(survey), &survey.failed);
    let write = |endpoint: Endpoint, role, out: &mut Writer| {
        endpoint.write_for_shards(role, failed.contains(&endpoint.node.number), has_tls, out)
    };
    out.array(redis_shards.len());
    for RedisShard { master, slots, mut replicas, shared_replicas, .. } in redis_shards {
        replicas.extend(shared_replicas);
        out.map(3);
        out.bulk("slots");
        out.array(2 * slots.len());
        slots.iter().for_each(|range| write_range(range, out));
        out.bulk("nodes");
        out.array(1 + replicas.len());
        write(master, "master", out);
        replicas.into_iter().for_each(|replica| write(replica, "replica", out));
        out.bulk("id");
        out.bulk(master.id());
    }
}

fn cluster_nodes(call: &mut Call, _: Args) -> Result {
    let is_on_replica = call.is_on_replica();
    call.caller.listed_at = Some(call.now.time);
    survey::reply(call, Listing::Nodes { is_on_replica }, |survey, out| write_nodes(survey, is_on_replica, out))
}

fn write_nodes(survey @ Survey { failed, me, .. }: &Survey, is_on_replica: bool, out: &mut Writer) {
    let describe =
        |endpoint @ Endpoint { node, address, is_replica_address }: Endpoint, role: &str, master: &str, epoch: u64| {
            let myself = if node.number == *me && is_replica_address == is_on_replica { "myself," } else { "" };
            let (flag, link) =
                if failed.contains(&node.number) { (",fail", "disconnected") } else { ("", "connected") };
            format!("{} {address}@0 {myself}{role}{flag} {master} 0 0 {epoch} {link}", endpoint.id())
        };
    let mut text = String::new();
    for RedisShard { master, slots, replicas, shared_replicas, epoch } in redis_shards(survey) {
        text += &describe(master, "master", "-", epoch);
        for range in slots {
            let _ = write!(text, " {}-{}", range.start(), range.end());
        }
        text.push('\n');
        text.extend(replicas.into_iter().map(|replica| describe(replica, "slave", &master.id(), epoch) + "\n"));
        for replica in shared_replicas {
            let (id, address) = (replica.alias_for(master), replica.address);
            let _ = writeln!(text, "{id} {address}@0 slave {} 0 0 {epoch} connected", master.id());
        }
    }
    out.verbatim(&text);
}

/// Shards fail independently, and ioredis will not connect to a cluster whose state is `fail`. So the state is
/// `fail` only if no shard serves, and `degraded` if some do. A shard that served a moment ago and has no leader
/// now, as in an ordinary failover, counts as `pfail` and does not change the state, as in Redis.
fn cluster_info(call: &mut Call, _: Args) -> Result {
    let host = call.node.host;
    call.hold_health_check(|| host.cluster.do_all_shards_serve())?;
    survey::reply(call, Listing::Info, |survey, out| write_info(host, survey, out))
}

fn write_info(host: LocalHost, survey @ Survey { placement, .. }: &Survey, out: &mut Writer) {
    let served = host.cluster.served_shards();
    let [mut ok, mut pfail, mut fail] = [0; 3];
    for (shard, sighting) in (0..).zip(&survey.sightings) {
        let count = match sighting.leader {
            _ if !served.contains(&shard) => &mut fail,
            None => &mut pfail,
            Some(_) => &mut ok,
        };
        *count += placement.slots.slots_of(shard).len();
    }
    let state = match (fail, ok) {
        (0, _) => "ok",
        (_, 0) => "fail",
        _ => "degraded",
    };
    let (redis_shards, me) = (redis_shards(survey), survey.me);
    let is_mine = |it: &&RedisShard| it.replicas.iter().chain([&it.master]).any(|it| it.node.number == me);
    let my_epoch = redis_shards.iter().find(is_mine).map_or(0, |it| it.epoch);
    let (masters, epoch) = (redis_shards.len(), redis_shards.iter().fold(0, |latest, it| it.epoch.max(latest)));
    let nodes: usize = redis_shards.iter().map(|it| 1 + it.replicas.len() + it.shared_replicas.len()).sum();
    let failed = survey.failed.len();
    out.verbatim(&format!(
        "cluster_state:{state}\r\ncluster_slots_assigned:{SLOTS}\r\ncluster_slots_ok:{ok}\r\n\
         cluster_slots_pfail:{pfail}\r\ncluster_slots_fail:{fail}\r\n\
         cluster_nodes_pfail:0\r\ncluster_nodes_fail:{failed}\r\ncluster_known_nodes:{nodes}\r\ncluster_size:{masters}\r\n\
         cluster_current_epoch:{epoch}\r\ncluster_my_epoch:{my_epoch}\r\n"
    ));
}

fn write_range(slots: &RangeInclusive<u16>, out: &mut Writer) {
    out.int((*slots.start()).into());
    out.int((*slots.end()).into());
}

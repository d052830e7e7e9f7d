//! The placement of a new cluster.
//!
//! There are two steps. First each shard gets its zones: the home zone, and then the zones with the fewest replicas per
//! node. Then each zone assigns its replicas to its nodes round-robin, home replicas first. That order balances leaders
//! as well as replicas. `shard % nodes` would not: with three zones of three nodes, one node gets all of a zone's
//! leaders.
//!
//! The remaining replicas are assigned one home zone at a time, so that the shards of a lost zone fail over evenly. In
//! shard order, two zones' shards would alternate, and half of the nodes could get all of one zone's shards.
//!
//! With equal zones, plain round-robin would put the followers of all that a node leads on one node in each other zone.
//! Those few would take the node's whole load when it died. So successive laps start at different nodes.

use edkv_wire::{SlotMap, Version};

use crate::{ClusterFile, ClusterId, Node, Placement, ShardPlacement};

/// The default pace. A move spends most of its time on changes of membership, so several are needed to keep a copy going.
const INITIAL_PACE: u32 = 8;

/// Over how many nodes of each other zone a node's leaders can fail over. Each one more costs a node up to two peers
/// in each of those zones. See journal/853-where-a-dead-nodes-leaders-go.md.
const HEIRS: usize = 4;
/// A home zone with fewer shards has too few to be worth spreading.
const FEWEST_TO_SPREAD: usize = 16;

pub(crate) fn place(file: &ClusterFile) -> Placement {
    let nodes = number_nodes(file);
    let mut zones: Vec<Zone> = file.zones().into_iter().map(|name| Zone::new(name, &nodes)).collect();
    choose_zones(file, &mut zones);

    let mut shards = vec![ShardPlacement::default(); file.shards as usize];
    for zone in &zones {
        zone.at_home.iter().for_each(|&shard| shards[shard].home_zone = zone.name.to_owned());
    }
    for zone in &mut zones {
        zone.away.sort_by_key(|&shard| &shards[shard].home_zone);
        for same_home in zone.away.chunk_by_mut(|&one, &next| shards[one].home_zone == shards[next].home_zone) {
            let home_nodes = nodes.iter().filter(|node| node.zone == shards[same_home[0]].home_zone).count();
            stagger(same_home, zone.nodes.len(), home_nodes);
        }
        for (&shard, &node) in zone.at_home.iter().chain(&zone.away).zip(zone.nodes.iter().cycle()) {
            shards[shard].replicas.push(node);
        }
    }
    // On the same nodes as a shard, the meta group needs no extra connections.
    let meta_group = shards[0].clone();
    let (name, settings) = (file.name.clone(), file.settings());
    Placement {
        cluster_version: Version::FIRST,
        name,
        cluster_id: ClusterId::default(),
        ids: vec![ClusterId::default()],
        foundings: Vec::new(),
        hash_seed: None,
        initial_nodes: nodes.len() as u32,
        version: 0,
        pace: INITIAL_PACE,
        durable_keys_version: u64::from(!settings.durable_keys.is_off()),
        settings,
        users: Default::default(),
        nodes,
        orders: Vec::new(),
        removed: Vec::new(),
        splitting: None,
        slots: SlotMap::even(file.shards),
        slots_revision: 0,
        shards,
        meta_group,
    }
    .with_id(ClusterId::default())
}

/// Rotates each whole lap of `shards` over a zone's `nodes`. Every node still gets one shard of each lap.
fn stagger(shards: &mut [usize], nodes: usize, home_nodes: usize) {
    if shards.len() >= FEWEST_TO_SPREAD {
        for (number, lap) in shards.chunks_exact_mut(nodes).enumerate() {
            // Zones of different sizes would otherwise drift apart, and every lap would bring new peers.
            let first_home_node = number * nodes % home_nodes;
            lap.rotate_right((first_home_node + number % HEIRS.min(nodes)) % nodes);
        }
    }
}

/// Numbers the nodes from zero, by zone and then id. Shorter ids come first, so `a2` is before `a10`.
fn number_nodes(file: &ClusterFile) -> Vec<Node> {
    let mut entries = file.nodes.clone();
    entries.sort_by(|a, b| (&a.zone, a.id.len(), &a.id).cmp(&(&b.zone, b.id.len(), &b.id)));
    (0..).zip(entries).map(|(number, entry)| Node::new(number, entry)).collect()
}

/// A zone, and the shards assigned to it so far.
struct Zone<'a> {
    name: &'a str,
    nodes: Vec<u32>,
    at_home: Vec<usize>,
    away: Vec<usize>,
}

impl<'a> Zone<'a> {
    fn new(name: &'a str, all_nodes: &[Node]) -> Self {
        let nodes = all_nodes.iter().filter(|node| node.zone == name).map(|node| node.number).collect();
        Self { name, nodes, at_home: Vec::new(), away: Vec::new() }
    }

    /// Replicas per node after adding one more. Fixed point, so that every machine rounds the same way.
    fn load_with_one_more(&self) -> u64 {
        (((self.at_home.len() + self.away.len() + 1) as u64) << 32) / self.nodes.len() as u64
    }
}

fn choose_zones(file: &ClusterFile, zones: &mut [Zone]) {
    let position = |name: &String| zones.iter().position(|zone| zone.name == name).expect("leader zones have nodes");
    let leader_zones: Vec<usize> = match file.leader_zones.as_slice() {
        [] => (0..zones.len()).collect(),
        named => named.iter().map(position).collect(),
    };
    let homes = || leader_zones.iter().copied().cycle().take(file.shards as usize).enumerate();

    // Home zones are fixed, so count them all before placing any follower.
    for (shard, home) in homes() {
        zones[home].at_home.push(shard);
    }
    for (shard, home) in homes() {
        let mut others: Vec<usize> = (1..zones.len()).map(|step| (home + step) % zones.len()).collect();
        others.sort_by_key(|&zone| zones[zone].load_with_one_more());
        for &zone in &others[..file.replicas - 1] {
            zones[zone].away.push(shard);
        }
    }
}

//! Which nodes hold which shards.
//!
//! The founding placement is dealt like cards, in two steps. First each shard gets its zones: its home, and then the
//! zones whose nodes have least to carry. Then each zone deals its replicas round its nodes, those at home first.
//! Dealing in that order evens out the leaders as well as the replicas. The obvious `shard % nodes` does not: with
//! three zones of three nodes, it gives all of a zone's leaders to one node.

use serde::{Deserialize, Serialize};

use crate::{ClusterFile, NodeEntry};

/// The nodes of a cluster, and the replicas of each shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// In order of number.
    pub nodes: Vec<Node>,
    /// Indexed by shard.
    pub shards: Vec<ShardPlacement>,
}

/// A member of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// What logs and peer messages call it. It is never changed, and never given to another node.
    pub number: u32,
    /// What people call it.
    pub id: String,
    /// The group of nodes that may fail together with it.
    pub zone: String,
    /// Where clients reach it, as `host:port`.
    pub client: String,
    /// Where other nodes reach it.
    pub peer: String,
    /// Where it serves `/health`, `/ready` and `/metrics`, if anywhere.
    pub http: Option<String>,
}

/// Where one shard lives.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardPlacement {
    /// The zone that its leadership returns to. One of the replicas is always there.
    pub home_zone: String,
    /// The numbers of the nodes that hold it, no two in one zone.
    pub replicas: Vec<u32>,
}

impl Placement {
    /// The placement that a cluster is born with. The order of the nodes in `file` makes no difference to it.
    ///
    /// # Panics
    /// If `file` would not pass [`ClusterFile::validate`].
    pub fn founding(file: &ClusterFile) -> Self {
        let nodes = number_nodes(file);
        let mut zones: Vec<Zone> = file.zones().into_iter().map(|name| Zone::new(name, &nodes)).collect();
        choose_zones(file, &mut zones);

        let mut shards = vec![ShardPlacement { home_zone: String::new(), replicas: Vec::new() }; file.shards as usize];
        for zone in &zones {
            for &shard in &zone.at_home {
                shards[shard].home_zone = zone.name.to_owned();
            }
            for (&shard, &node) in zone.at_home.iter().chain(&zone.away).zip(zone.nodes.iter().cycle()) {
                shards[shard].replicas.push(node);
            }
        }
        Self { nodes, shards }
    }

    /// The node with this number.
    pub fn node(&self, number: u32) -> Option<&Node> {
        let position = self.nodes.binary_search_by_key(&number, |node| node.number).ok()?;
        Some(&self.nodes[position])
    }

    /// The node with this id.
    pub fn node_named(&self, id: &str) -> Option<&Node> {
        self.nodes.iter().find(|node| node.id == id)
    }

    /// The nodes that hold `shard`.
    pub fn replicas(&self, shard: u32) -> impl Iterator<Item = &Node> {
        self.shards[shard as usize].replicas.iter().filter_map(|&number| self.node(number))
    }

    /// The node that leads `shard` when all is well.
    pub fn home_node(&self, shard: u32) -> &Node {
        let home_zone = &self.shards[shard as usize].home_zone;
        self.replicas(shard).find(|node| node.zone == *home_zone).expect("a shard has a replica in its home zone")
    }

    /// The shards of which `node` holds a replica, in order.
    pub fn shards_on(&self, node: u32) -> impl Iterator<Item = u32> {
        (0..).zip(&self.shards).filter(move |(_, placed)| placed.replicas.contains(&node)).map(|(shard, _)| shard)
    }

    /// The numbers of the other nodes that share a shard with `node`, in order.
    pub fn peers_of(&self, node: u32) -> Vec<u32> {
        let members = self.shards_on(node).flat_map(|shard| &self.shards[shard as usize].replicas);
        let mut peers: Vec<u32> = members.copied().filter(|&member| member != node).collect();
        peers.sort_unstable();
        peers.dedup();
        peers
    }
}

/// Numbers the nodes from zero by zone and id. Shorter ids come first, so that `a2` stands before `a10`.
fn number_nodes(file: &ClusterFile) -> Vec<Node> {
    let mut entries = file.nodes.clone();
    entries.sort_by(|a, b| (&a.zone, a.id.len(), &a.id).cmp(&(&b.zone, b.id.len(), &b.id)));
    (0..)
        .zip(entries)
        .map(|(number, NodeEntry { id, zone, client, peer, http })| Node { number, id, zone, client, peer, http })
        .collect()
}

/// A zone, and the shards that it has been given so far.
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

    /// Replicas per node if it took one more, in fixed point: every machine must round alike.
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

    // Homes leave no choice, so all of them are counted before any follower is placed.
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

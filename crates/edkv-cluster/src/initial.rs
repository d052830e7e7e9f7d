//! The placement that a cluster is born with.
//!
//! It is dealt like cards, in two steps. First each shard gets its zones: its home, and then the zones whose nodes have
//! least to carry. Then each zone deals its replicas round its nodes, those at home first. Dealing in that order evens
//! out the leaders as well as the replicas. The obvious `shard % nodes` does not: with three zones of three nodes, it
//! gives all of a zone's leaders to one node.
//!
//! The other replicas are dealt one home zone at a time, so that when a zone is lost, every node takes a like share of
//! its shards. Dealt in order of shard, two zones' would alternate, and half of the nodes could get all of one's.

use crate::{ClusterFile, ClusterId, Node, Placement, ShardPlacement};

/// Until an operator says otherwise. Two, so that one replica is copied while another is being handed over.
const INITIAL_PACE: u32 = 2;

impl Placement {
    /// The placement that a cluster is born with, but for its id. The order of the nodes in `file` makes no difference to it.
    ///
    /// # Panics
    /// If `file` would not pass [`ClusterFile::validate`].
    pub fn initial(file: &ClusterFile) -> Self {
        let nodes = number_nodes(file);
        let mut zones: Vec<Zone> = file.zones().into_iter().map(|name| Zone::new(name, &nodes)).collect();
        choose_zones(file, &mut zones);

        let mut shards = vec![ShardPlacement::default(); file.shards as usize];
        for zone in &zones {
            zone.at_home.iter().for_each(|&shard| shards[shard].home_zone = zone.name.to_owned());
        }
        for zone in &mut zones {
            zone.away.sort_by_key(|&shard| &shards[shard].home_zone);
            for (&shard, &node) in zone.at_home.iter().chain(&zone.away).zip(zone.nodes.iter().cycle()) {
                shards[shard].replicas.push(node);
            }
        }
        // On the same nodes as a shard, the meta group needs no connections of its own.
        let meta_group = shards[0].clone();
        let (name, settings) = (file.name.clone(), file.settings());
        Self {
            name,
            cluster_id: ClusterId::default(),
            initial_nodes: nodes.len() as u32,
            version: 0,
            pace: INITIAL_PACE,
            settings,
            nodes,
            removed: Vec::new(),
            shards,
            meta_group,
        }
    }
}

/// Numbers the nodes from zero by zone and id. Shorter ids come first, so that `a2` stands before `a10`.
fn number_nodes(file: &ClusterFile) -> Vec<Node> {
    let mut entries = file.nodes.clone();
    entries.sort_by(|a, b| (&a.zone, a.id.len(), &a.id).cmp(&(&b.zone, b.id.len(), &b.id)));
    (0..).zip(entries).map(|(number, entry)| Node::new(number, entry)).collect()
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

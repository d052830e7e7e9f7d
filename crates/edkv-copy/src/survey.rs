//! The nodes' accounts of their replicas, from which a reader chooses its sources.

use std::collections::BTreeMap;

use edkv_cluster::ClusterId;
use edkv_wire::status::ReplicaStatus;

/// The nodes' replies, each from a slightly different moment. No copy is wrong if they are out of date.
#[derive(Default)]
pub struct Survey {
    /// The cluster's name and first id, if any node has answered.
    pub(crate) cluster: Option<(String, ClusterId)>,
    pub(crate) nodes: Vec<Node>,
    /// For each shard, each replica's place in `nodes`, and its place among that node's replicas.
    places: BTreeMap<u32, Vec<(usize, usize)>>,
}

/// One node of the cluster, whether or not it has answered.
pub struct Node {
    /// The node's id.
    pub id: String,
    /// Where its clients connect.
    pub address: String,
    /// Whether it has said that it is ready.
    pub is_ready: bool,
    /// Whether it has refused the connection for lack of room.
    pub is_crowded: bool,
    /// Its replicas of shards, without the meta group.
    pub replicas: Vec<ReplicaStatus>,
}

#[derive(Clone, Copy)]
pub(crate) struct Replica<'a> {
    pub(crate) node: &'a Node,
    pub(crate) state: &'a ReplicaStatus,
}

impl Survey {
    /// `cluster` is the cluster's name and first id.
    pub fn new(cluster: Option<(String, ClusterId)>, nodes: Vec<Node>) -> Self {
        let mut places = BTreeMap::<_, Vec<_>>::new();
        for (of_node, node) in nodes.iter().enumerate() {
            for (of_replica, replica) in node.replicas.iter().enumerate() {
                places.entry(replica.shard).or_default().push((of_node, of_replica));
            }
        }
        Self { cluster, nodes, places }
    }

    pub(crate) fn replicas(&self, shard: u32) -> impl Iterator<Item = Replica<'_>> {
        let places = self.places.get(&shard).into_iter().flatten();
        places.map(|&(node, replica)| Replica { node: &self.nodes[node], state: &self.nodes[node].replicas[replica] })
    }

    /// If two replicas claim to serve, the one with the later epoch is returned.
    pub(crate) fn leader(&self, shard: u32) -> Option<Replica<'_>> {
        self.replicas(shard).filter(|replica| replica.state.serving).max_by_key(|replica| replica.state.epoch)
    }

    pub(crate) fn has_more_shards_than(&self, shards: u32) -> bool {
        self.places.range(shards..).next().is_some()
    }
}

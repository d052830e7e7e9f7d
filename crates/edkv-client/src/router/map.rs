//! What the client believes about the cluster. A wrong belief costs a refusal, never a wrong answer.

use std::collections::HashMap;
use std::sync::Arc;

use edkv_wire::{ErrorReply, NodeInfo, SLOTS, ShardInfo};

use crate::Cause;

/// A position in [`Map::nodes`], from which nothing is ever removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct NodeId(pub(super) usize);

#[derive(Default)]
pub(crate) struct Map {
    nodes: Vec<Node>,
    by_name: HashMap<String, NodeId>,
    shards: Vec<Shard>,
    /// By shard: a replica, and the leader that it named while that one was suspect.
    unreached_leaders: HashMap<u32, (NodeId, NodeId)>,
    /// Whether it has been sent to a node that it does not know, since it last had the list.
    pub(super) lacks_a_node: bool,
}

struct Node {
    info: Arc<NodeInfo>,
    /// It is silent, or could not be dialled. It is sent no calls until it is heard again.
    suspect: bool,
    /// Why it could not be dialled, unless it has been heard since.
    dial_error: Option<String>,
}

struct Shard {
    /// Its `leader` is not kept up; the field below is.
    info: ShardInfo,
    leader: Option<NodeId>,
}

impl Map {
    pub(crate) fn new(nodes: Vec<NodeInfo>, shards: Vec<ShardInfo>) -> Option<Self> {
        let numbered = shards.iter().zip(0..).all(|(info, number)| info.shard == number);
        if nodes.is_empty() || !numbered || !(1..=SLOTS.into()).contains(&shards.len()) {
            return None;
        }
        let mut map = Self::default();
        map.learn_nodes(nodes);
        map.shards = shards.into_iter().map(|info| Shard { leader: map.named_leader(&info), info }).collect();
        Some(map)
    }

    pub(crate) fn shard_count(&self) -> usize {
        self.shards.len()
    }

    pub(crate) fn shards(&self) -> Vec<ShardInfo> {
        let name = |leader| self.info(leader).id.clone();
        self.shards.iter().map(|shard| ShardInfo { leader: shard.leader.map(name), ..shard.info.clone() }).collect()
    }

    pub(crate) fn nodes(&self) -> Vec<NodeInfo> {
        self.nodes.iter().map(|node| NodeInfo::clone(&node.info)).collect()
    }

    pub(super) fn info(&self, node: NodeId) -> &Arc<NodeInfo> {
        &self.nodes[node.0].info
    }

    pub(super) fn address(&self, node: NodeId) -> &str {
        &self.info(node).address
    }

    pub(super) fn random_node(&self) -> NodeId {
        NodeId(fastrand::usize(..self.nodes.len()))
    }

    pub(super) fn is_suspect(&self, node: NodeId) -> bool {
        self.nodes[node.0].suspect
    }

    /// Returns whether this is news.
    pub(super) fn set_suspect(&mut self, node: NodeId, suspect: bool) -> bool {
        let node = &mut self.nodes[node.0];
        node.dial_error.take_if(|_| !suspect);
        std::mem::replace(&mut node.suspect, suspect) != suspect
    }

    pub(super) fn note_failed_dial(&mut self, node: NodeId, cause: &Cause) {
        self.set_suspect(node, true);
        if let Cause::Disconnected(why) = cause {
            self.nodes[node.0].dial_error = Some(why.clone());
        }
    }

    /// Only another replica's word counts. Any other node goes on naming a leader that has died with its followers.
    pub(super) fn note_unreached_leader(&mut self, info: &ShardInfo, from: NodeId) {
        let is_replica = info.replicas.contains(&self.info(from).id);
        match self.named_leader(info).filter(|&leader| is_replica && leader != from && self.is_suspect(leader)) {
            Some(leader) => self.unreached_leaders.insert(info.shard, (from, leader)),
            None if self.unreached_leaders.get(&info.shard).is_some_and(|&(replica, _)| replica == from) => {
                self.unreached_leaders.remove(&info.shard)
            }
            None => None,
        };
    }

    /// Whether the shard has a leader that only this client fails to reach.
    pub(super) fn unreached_leader(&self, shard: u32) -> Option<Cause> {
        let &(replica, leader) = self.unreached_leaders.get(&shard)?;
        let is_still_so = self.trusted_leader(shard).is_none() && self.is_suspect(leader) && !self.is_suspect(replica);
        is_still_so.then(|| Cause::Unreachable {
            leader: self.info(leader).clone(),
            named_by: self.info(replica).clone(),
            why: self.nodes[leader.0].dial_error.clone().unwrap_or_else(|| "it does not answer".to_owned()),
        })
    }

    /// The node to send the shard's calls to, if there is one that is not suspect.
    pub(super) fn trusted_leader(&self, shard: u32) -> Option<NodeId> {
        self.shards[shard as usize].leader.filter(|&leader| !self.is_suspect(leader))
    }

    /// The nodes that know best who leads the shard: its replicas, and whoever was last said to lead it.
    pub(super) fn nodes_to_ask(&self, shard: u32) -> impl Iterator<Item = NodeId> {
        let shard = &self.shards[shard as usize];
        let replicas = shard.info.replicas.iter().filter_map(|name| self.by_name.get(name).copied());
        replicas.filter(|&replica| Some(replica) != shard.leader).chain(shard.leader)
    }

    pub(super) fn saw_epoch(&mut self, shard: u32, from: NodeId, epoch: u64) {
        let shard = &mut self.shards[shard as usize];
        if shard.leader == Some(from) {
            shard.info.epoch = epoch;
        }
    }

    /// Learns what it can from a refusal, unless the client has already turned away from that node.
    pub(super) fn learn_from_refusal(&mut self, shard: u32, from: NodeId, refusal: &ErrorReply) {
        let leader = &mut self.shards[shard as usize].leader;
        match refusal {
            _ if *leader != Some(from) => {}
            ErrorReply::Moved { address, .. } => {
                *leader = self.nodes.iter().position(|node| node.info.address == *address).map(NodeId);
                self.lacks_a_node |= leader.is_none();
            }
            ErrorReply::ClusterDown(_) => *leader = None,
            _ => {}
        }
    }

    pub(super) fn learn_nodes(&mut self, nodes: Vec<NodeInfo>) {
        self.lacks_a_node = false;
        nodes.into_iter().for_each(|node| self.learn_node(node));
    }

    /// A newer epoch is always believed. For a shard that is getting nowhere, any lead is worth following.
    pub(super) fn learn_shard(&mut self, info: ShardInfo, is_in_doubt: bool) {
        let leader = self.named_leader(&info);
        self.lacks_a_node |= info.leader.is_some() && leader.is_none();
        let is_worth_trying = is_in_doubt && leader.is_some_and(|leader| !self.is_suspect(leader));
        let shard = &mut self.shards[info.shard as usize];
        if info.epoch > shard.info.epoch || is_worth_trying {
            *shard = Shard { info, leader };
        } else if info.epoch == shard.info.epoch {
            shard.info.replicas = info.replicas;
        }
    }

    fn learn_node(&mut self, info: NodeInfo) {
        let next = NodeId(self.nodes.len());
        let id = *self.by_name.entry(info.id.clone()).or_insert(next);
        match self.nodes.get_mut(id.0) {
            Some(node) => node.info = Arc::new(info),
            None => self.nodes.push(Node { info: Arc::new(info), suspect: false, dial_error: None }),
        }
    }

    fn named_leader(&self, info: &ShardInfo) -> Option<NodeId> {
        self.by_name.get(info.leader.as_ref()?).copied()
    }
}

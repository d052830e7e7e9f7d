//! The client's cached map of nodes and shard leaders. A stale entry costs a refused call, never a wrong answer.

use std::collections::BTreeMap;
use std::sync::Arc;

use edkv_wire::{ErrorReply, NodeInfo, ShardInfo, SlotMap};

use super::Cluster;
use crate::Cause;

/// An index into [`Map::nodes`]. Nodes are never removed, so the index stays valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct NodeId(pub(super) usize);

#[derive(Clone)]
pub(crate) struct Map {
    pub(crate) slots: SlotMap,
    /// Whether `slots` show a split.
    pub(super) is_split: bool,
    nodes: Vec<Node>,
    by_name: BTreeMap<String, NodeId>,
    /// By number. After a recovery there may be more than `slots` has, since a task may still ask about a forgotten shard.
    shards: Vec<Shard>,
    /// By shard: a replica, and the leader that the replica reported while that leader was suspect.
    unreached_leaders: BTreeMap<u32, (NodeId, NodeId)>,
    /// Whether a reply has named an unknown node since the node list was last fetched.
    pub(super) lacks_a_node: bool,
    pub(crate) cluster: Cluster,
    /// What the seed gave for `ED.IDS`.
    pub(crate) ids: Vec<u64>,
    /// The id of the cluster whose seed gave the first lists.
    pub(crate) described_by: Option<u64>,
}

#[derive(Clone)]
struct Node {
    info: Arc<NodeInfo>,
    /// Set if the node is silent or could not be dialled. A suspect node gets no calls until it replies again.
    suspect: bool,
    /// The last dial error. Cleared when the node replies.
    dial_error: Option<String>,
}

#[derive(Clone)]
struct Shard {
    /// `info.leader` is not updated; use the `leader` field below.
    info: ShardInfo,
    leader: Option<NodeId>,
    /// Whether a `MOVED` named that leader, which has refused nothing since.
    is_redirected: bool,
}

/// The slots of each shard, if `rows` are a full list.
pub(super) fn slot_map_of(rows: &[ShardInfo]) -> Option<SlotMap> {
    let ranges = rows.iter().zip(0..).map(|(info, number)| (info.shard == number).then(|| info.slots.clone()));
    SlotMap::new(ranges.collect::<Option<_>>()?).ok()
}

impl Map {
    /// Whether any shard is known to have a leader.
    pub(crate) fn has_a_leader(&self) -> bool {
        self.shards[..self.shard_count()].iter().any(|shard| shard.leader.is_some())
    }

    pub(crate) fn new(nodes: Vec<NodeInfo>, shards: Vec<ShardInfo>) -> Option<Self> {
        if nodes.is_empty() {
            return None;
        }
        let mut map = Self {
            slots: slot_map_of(&shards)?,
            is_split: false,
            nodes: Vec::new(),
            by_name: BTreeMap::new(),
            shards: Vec::new(),
            unreached_leaders: BTreeMap::new(),
            lacks_a_node: false,
            cluster: Cluster::default(),
            ids: Vec::new(),
            described_by: None,
        };
        map.learn_nodes(nodes);
        map.take_slots(map.slots.clone(), &shards);
        Some(map)
    }

    /// Takes `slots`, which is the map of `rows`. Returns the numbers that now mean a new shard. No shard's first slot changes.
    pub(super) fn take_slots(&mut self, slots: SlotMap, rows: &[ShardInfo]) -> Vec<u32> {
        let known = self.shard_count().min(self.shards.len());
        let is_known =
            |it: &ShardInfo| (it.shard as usize) < known && self.slots.slots_of(it.shard).start() == it.slots.start();
        let new = Vec::from_iter(rows.iter().filter(|it| !is_known(it)));
        for &info in &new {
            let shard = Shard { leader: self.named_leader(info), info: info.clone(), is_redirected: false };
            match self.shards.get_mut(info.shard as usize) {
                Some(forgotten) => *forgotten = shard,
                None => self.shards.push(shard),
            }
            self.cluster.forget_histories_of(info.shard);
        }
        self.is_split = slots != SlotMap::even(slots.shard_count());
        self.slots = slots;
        new.into_iter().map(|info| info.shard).collect()
    }

    pub(crate) fn shard_count(&self) -> usize {
        self.slots.shard_count() as usize
    }

    pub(crate) fn shards(&self) -> Vec<ShardInfo> {
        let name = |leader| self.info(leader).id.clone();
        let row = |Shard { info, leader, .. }: &Shard| ShardInfo {
            leader: leader.map(name),
            slots: self.slots.slots_of(info.shard),
            ..info.clone()
        };
        self.shards[..self.shard_count()].iter().map(row).collect()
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

    /// Returns whether the flag changed.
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

    /// Records whether `from` reports a leader that this client suspects. Only another replica's report counts: a
    /// non-replica keeps naming a leader that died along with its followers.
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

    /// Returns [`Cause::Unreachable`] if the shard has a live leader that only this client cannot reach.
    pub(super) fn unreached_leader(&self, shard: u32) -> Option<Cause> {
        let &(replica, leader) = self.unreached_leaders.get(&shard)?;
        let is_still_so = self.trusted_leader(shard).is_none() && self.is_suspect(leader) && !self.is_suspect(replica);
        is_still_so.then(|| Cause::Unreachable {
            leader: self.info(leader).clone(),
            named_by: self.info(replica).clone(),
            why: self.nodes[leader.0].dial_error.clone().unwrap_or_else(|| "it does not answer".to_owned()),
        })
    }

    /// The shard's leader, if known and not suspect.
    pub(super) fn trusted_leader(&self, shard: u32) -> Option<NodeId> {
        self.shards[shard as usize].leader.filter(|&leader| !self.is_suspect(leader))
    }

    pub(crate) fn leader_address(&self, shard: u32) -> Option<&str> {
        self.trusted_leader(shard).map(|leader| self.address(leader))
    }

    pub(super) fn suspect_leader(&self, shard: u32) -> Option<NodeId> {
        self.shards[shard as usize].leader.filter(|&leader| self.is_suspect(leader))
    }

    /// The nodes to ask for the shard's leader: the shard's replicas, and then its last known leader.
    pub(super) fn nodes_to_ask(&self, shard: u32) -> impl Iterator<Item = NodeId> {
        let shard = &self.shards[shard as usize];
        let replicas = shard.info.replicas.iter().filter_map(|name| self.by_name.get(name).copied());
        replicas.filter(|&replica| Some(replica) != shard.leader).chain(shard.leader)
    }

    pub(crate) fn holder_in(&self, shard: u32, zone: &str) -> Option<&Arc<NodeInfo>> {
        self.nodes_to_ask(shard).map(|node| self.info(node)).find(|info| info.zone == zone)
    }

    /// The shard's replica in its home zone, if another node leads.
    pub(super) fn absent_home(&self, shard: u32) -> Option<NodeId> {
        let is_home = |node: &NodeId| self.info(*node).zone == self.shards[shard as usize].info.home_zone;
        self.trusted_leader(shard).filter(|leader| !is_home(leader))?;
        self.nodes_to_ask(shard).find(is_home)
    }

    pub(super) fn saw_epoch(&mut self, shard: u32, from: NodeId, epoch: u64) {
        let shard = &mut self.shards[shard as usize];
        if shard.leader == Some(from) {
            shard.info.epoch = epoch;
        }
    }

    /// Updates the shard's leader from a refusal, unless `from` is no longer the cached leader.
    pub(super) fn learn_from_refusal(&mut self, shard: u32, from: NodeId, refusal: &ErrorReply) {
        let Shard { leader, is_redirected, .. } = &mut self.shards[shard as usize];
        if *leader != Some(from) {
            return;
        }
        *is_redirected = matches!(refusal, ErrorReply::Moved { .. });
        match refusal {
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

    /// Applies a row of `ED.SHARDS`. A newer epoch always wins. For a shard that is making no progress, any leader that
    /// is not suspect is worth trying, whatever the epoch.
    /// But a `MOVED` that is being followed comes first, since the answer may be older.
    pub(super) fn learn_shard(&mut self, info: ShardInfo, is_in_doubt: bool) {
        let leader = self.named_leader(&info);
        self.lacks_a_node |= info.leader.is_some() && leader.is_none();
        let is_redirected = self.shards[info.shard as usize].is_redirected && self.trusted_leader(info.shard).is_some();
        let is_worth_trying = is_in_doubt && !is_redirected && leader.is_some_and(|leader| !self.is_suspect(leader));
        let shard = &mut self.shards[info.shard as usize];
        if info.epoch > shard.info.epoch || is_worth_trying {
            *shard = Shard { info, leader, is_redirected: false };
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_answer_does_not_undo_a_redirection_until_the_new_node_has_refused() {
        let [a, b] = [NodeId(0), NodeId(1)];
        let node = |name: &str| NodeInfo { id: name.into(), zone: name.into(), address: name.into(), replica: None };
        let (leader, replicas) = (Some("a".into()), vec!["a".into(), "b".into()]);
        let late = ShardInfo { shard: 0, slots: 0..=16_383, epoch: 1, leader, home_zone: "a".into(), replicas };
        let mut map = Map::new(vec![node("a"), node("b")], vec![late.clone()]).unwrap();

        map.learn_from_refusal(0, a, &ErrorReply::Moved { slot: 0, address: "b".into() });
        map.learn_shard(late.clone(), true);
        assert_eq!(map.trusted_leader(0), Some(b));

        map.learn_from_refusal(0, b, &ErrorReply::TryAgain("no lease".into()));
        map.learn_shard(late, true);
        assert_eq!(map.trusted_leader(0), Some(a));
    }
}

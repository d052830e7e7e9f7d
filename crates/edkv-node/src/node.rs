//! What all of a node's threads share: its shards, each behind its own lock, and what it knows of the cluster.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::Waker;

use ed_raft::{NodeId, Term};
use edkv_cluster::{ClusterFile, Placement};
use edkv_wire::status::NodeStatus;
use parking_lot::Mutex;

use crate::clock;
use crate::inbox::Inbox;
use crate::leaders::Leaders;
use crate::metrics::Metrics;
use crate::shard::{Shard, Urgency};
use crate::storage::LogQueue;

pub(crate) struct Node {
    /// This node's entry in the placement.
    pub(crate) me: edkv_cluster::Node,
    pub(crate) cluster: ClusterFile,
    /// A digest of the placement that the cluster was founded with.
    pub(crate) layout: u32,
    placement: Arc<Placement>,
    /// One for every shard of the cluster.
    slots: Vec<Slot>,
    pub(crate) lanes: Vec<Inbox>,
    pub(crate) log: LogQueue,
    pub(crate) leaders: Leaders,
    pub(crate) metrics: Metrics,
    /// The memory that the keys of all its shards take, as of their last collections.
    pub(crate) memory: AtomicU64,
    pub(crate) stopping: AtomicBool,
}

/// Aligned so that two shards' locks never share a cache line.
#[repr(align(64))]
struct Slot {
    /// Nobody holds this for more than some tens of microseconds, and nobody holds two.
    shard: Mutex<Option<Box<Shard>>>,
    /// The one lane that collects from the shard, which keeps its records and letters in order.
    lane: usize,
}

impl Node {
    /// A node that holds no replica yet.
    pub(crate) fn new(me: edkv_cluster::Node, cluster: ClusterFile, placement: Placement, lanes: Vec<Inbox>) -> Self {
        let mut held = 0;
        let slot = |shard: &edkv_cluster::ShardPlacement| {
            held += usize::from(shard.replicas.contains(&me.number));
            Slot { shard: Mutex::new(None), lane: held % lanes.len() }
        };
        Self {
            slots: placement.shards.iter().map(slot).collect(),
            lanes,
            log: LogQueue::default(),
            leaders: Leaders::new(cluster.shards),
            metrics: Metrics::new(),
            memory: AtomicU64::new(0),
            stopping: AtomicBool::new(false),
            layout: layout(&placement),
            placement: Arc::new(placement),
            cluster,
            me,
        }
    }

    pub(crate) fn id(&self) -> NodeId {
        NodeId(self.me.number)
    }

    pub(crate) fn placement(&self) -> Arc<Placement> {
        self.placement.clone()
    }

    /// Takes on a replica.
    pub(crate) fn adopt(&self, shard: Shard) {
        let number = shard.number();
        *self.slots[number as usize].shard.lock() = Some(Box::new(shard));
        self.lane_of(number).stir(number, Urgency::News);
    }

    /// Runs `visit` on this node's replica of `shard`, if it has one, and tells its lane if that left work to do.
    pub(crate) fn with_shard<T>(&self, shard: u32, visit: impl FnOnce(&mut Shard) -> T) -> Option<T> {
        let (result, woken, before, after) = self.with_shard_quietly(shard, |shard| {
            let before = shard.urgency();
            (visit(shard), shard.take_woken(), before, shard.urgency())
        })?;
        woken.into_iter().for_each(Waker::wake);
        if after > before {
            self.lane_of(shard).stir(shard, after);
        }
        Some(result)
    }

    /// The same, for the lane itself.
    pub(crate) fn with_shard_quietly<T>(&self, shard: u32, visit: impl FnOnce(&mut Shard) -> T) -> Option<T> {
        self.slots.get(shard as usize)?.shard.lock().as_deref_mut().map(visit)
    }

    /// Runs `visit` on each of this node's replicas in turn.
    pub(crate) fn each_shard<T>(&self, mut visit: impl FnMut(&mut Shard) -> T) -> impl Iterator<Item = T> {
        (0..self.cluster.shards).filter_map(move |shard| self.with_shard(shard, &mut visit))
    }

    pub(crate) fn lane_of(&self, shard: u32) -> &Inbox {
        &self.lanes[self.slots[shard as usize].lane]
    }

    /// Whether writes may take more memory.
    pub(crate) fn may_grow(&self) -> bool {
        self.cluster.max_memory.is_none_or(|limit| self.memory.load(Ordering::Relaxed) < limit)
    }

    /// The latest epoch of `shard` that this node knows of, and its leader unless it is known to be gone.
    pub(crate) fn reign(&self, shard: u32) -> (Term, Option<NodeId>) {
        let local = self.with_shard(shard, |shard| {
            let (replica, epoch) = (shard.replica(), shard.replica().ledger().last().term);
            (epoch, replica.leader().filter(|&leader| leader != replica.id() || epoch == replica.term()))
        });
        match (local, self.leaders.of(shard)) {
            (Some((epoch, leader)), Some(heard)) if heard.epoch <= epoch || heard.leader == self.id() => {
                (epoch, leader)
            }
            (_, Some(heard)) => (heard.epoch, Some(heard.leader)),
            (local, None) => local.unwrap_or_default(),
        }
    }

    /// Whether it is safe to restart another node.
    pub(crate) fn is_ready(&self) -> bool {
        let is_ready = |shard: &mut Shard| shard.replica().is_ready(clock::now().time);
        !self.stopping.load(Ordering::Relaxed) && self.each_shard(is_ready).all(|ready| ready)
    }

    pub(crate) fn status(&self) -> NodeStatus {
        let placement = self.placement();
        let name_of = |id: NodeId| placement.node(id.0).map(|node| node.id.clone());
        NodeStatus {
            cluster: self.cluster.name.clone(),
            node: self.me.id.clone(),
            zone: self.me.zone.clone(),
            ready: self.is_ready(),
            memory_bytes: self.memory.load(Ordering::Relaxed),
            replicas: self.each_shard(|shard| shard.status(clock::now(), name_of)).collect(),
        }
    }
}

/// Covers which node has which number and holds which shards, but no address: those may change.
fn layout(placement: &Placement) -> u32 {
    let nodes: Vec<_> = placement.nodes.iter().map(|node| (node.number, &node.id)).collect();
    let replicas = |shard: &edkv_cluster::ShardPlacement| shard.replicas.iter().copied().collect::<BTreeSet<_>>();
    let shards: Vec<_> = placement.shards.iter().map(replicas).collect();
    crc32fast::hash(&postcard::to_stdvec(&(nodes, shards)).expect("plain data can be written to memory"))
}

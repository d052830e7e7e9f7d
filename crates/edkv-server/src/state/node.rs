//! What all of a node's threads share: its shards, each behind its own lock, and what it knows of the cluster.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::Waker;
use std::time::Duration;

use ed_raft::{NodeId, Refusal, Term};
use edkv_cluster::{NodeState, Placement, Settings};
use edkv_core::rebalance::{Availability, Detector, Host, Leaders, repair_status};
use edkv_core::replica::{Now, PeerMessage, Shard, Shortage, Urgency, Usage};
use edkv_wire::status::{NodeStatus, ReplicaStatus};
use tokio::sync::{Notify, watch};

use crate::client::pacing::Pacer;
use crate::clock;
use crate::lifecycle::Options;
use crate::memory::{Memory, UNCOUNTED_BYTES, UsageCell};
use crate::net::security::Security;
use crate::observe::metrics::Metrics;
use crate::peer::{ForeignCallers, ReceivedBytes};
use crate::replication::control::ControlQueue;
use crate::state::shard_lock::{Locked, ShardLock};
use crate::state::workers::Workers;
use crate::storage::LogQueue;
use crate::storage::space::DiskSpace;

/// A disk is taken to have stopped when a write has waited for so many leases.
const LEASES_FOR_A_FLUSH: u32 = 10;

pub(crate) struct Node {
    /// This node's entry in the placement as it was at the start, with the addresses that it was started with.
    pub(crate) me: edkv_cluster::Node,
    /// The peer address that the cluster file gives each node, by id.
    pub(crate) listed_peers: HashMap<String, String>,
    /// The cluster's name and its number of shards, which never change.
    pub(crate) cluster_name: String,
    pub(crate) shards: u32,
    pub(crate) security: Security,
    /// How long a thread waits, for a lock or for the next request, before it sleeps.
    pub(crate) busy_poll: Duration,
    /// The latest that this node has heard of.
    placement: watch::Sender<Arc<Placement>>,
    /// The version of the placement that is on the disk.
    pub(crate) saved_version: AtomicU64,
    /// One for every shard of the cluster, and one for the meta group.
    cells: Vec<ReplicaCell>,
    pub(crate) workers: Workers,
    pub(crate) control: ControlQueue,
    pub(crate) received: ReceivedBytes,
    pub(crate) log: LogQueue,
    pub(crate) disk: DiskSpace,
    pub(crate) leaders: Leaders,
    /// Signalled when `leaders` changes.
    pub(crate) leader_changes: watch::Sender<()>,
    detector: Detector,
    pub(crate) foreign_callers: ForeignCallers,
    pub(crate) availability: Availability,
    pub(crate) metrics: Metrics,
    pub(crate) pacer: Pacer,
    pub(crate) memory: Arc<Memory>,
    pub(crate) stopping: AtomicBool,
    /// See [`await_catch_up`](crate::lifecycle::reconciler::await_catch_up).
    pub(crate) is_catching_up: AtomicBool,
    /// Rung when the node learns that it has been removed from the cluster.
    pub(crate) removed: Notify,
}

/// Where a node keeps its replica of one group, if it has one. Aligned so that two locks never share a cache line.
#[derive(Default)]
#[repr(align(64))]
struct ReplicaCell {
    /// Nobody holds this for longer than a command's [work](edkv_store::Work) takes, and nobody holds two.
    shard: ShardLock<Option<Box<Shard>>, Job>,
    /// The shard's part of the node's `memory`. It changes only under the lock.
    counted: UsageCell,
}

/// Work on a replica that has had to wait for its lock. It returns the control peer messages to send.
type Job = Box<dyn FnOnce(&mut Shard) -> Vec<(NodeId, PeerMessage)> + Send>;
type LockedCell<'a> = Locked<'a, Option<Box<Shard>>, Job>;

/// The replica's lock is held by a command, or by a thread that has lost its core.
pub(crate) struct Busy;

impl Node {
    /// A node that holds no replica yet.
    pub(crate) fn new(
        me: edkv_cluster::Node,
        options: &Options,
        placement: Placement,
        workers: Workers,
        control: ControlQueue,
    ) -> Self {
        let leader_changes = watch::Sender::new(());
        let changed = leader_changes.clone();
        Self {
            cells: placement.groups().map(|_| ReplicaCell::default()).collect(),
            workers,
            control,
            received: ReceivedBytes::default(),
            log: LogQueue::default(),
            disk: DiskSpace::new(placement.groups().count()),
            leaders: Leaders::new(placement.groups().count()).notifying(move || changed.send_replace(())),
            leader_changes,
            availability: Availability::new(placement.shards.len() as u32),
            detector: Detector::default(),
            foreign_callers: ForeignCallers::default(),
            metrics: Metrics::default(),
            pacer: Pacer::new(placement.shards.len() as u32),
            memory: Arc::new(Memory::new(options.allocator, placement.settings.max_memory)),
            stopping: AtomicBool::new(false),
            is_catching_up: AtomicBool::new(true),
            removed: Notify::new(),
            cluster_name: placement.name.clone(),
            shards: placement.shards.len() as u32,
            saved_version: AtomicU64::new(0),
            placement: watch::Sender::new(Arc::new(placement)),
            security: options.security.clone(),
            busy_poll: options.busy_poll,
            listed_peers: options.listed_nodes().iter().map(|it| (it.id.clone(), it.peer.clone())).collect(),
            me,
        }
    }

    pub(crate) fn id(&self) -> NodeId {
        NodeId(self.me.number)
    }

    pub(crate) fn placement(&self) -> Arc<Placement> {
        self.placement.borrow().clone()
    }

    /// The cluster's settings as they are now. This takes a lock that all threads share, so it is not for every put.
    pub(crate) fn settings(&self) -> Settings {
        self.placement.borrow().settings
    }

    /// For waiting on the next placement.
    pub(crate) fn placements(&self) -> watch::Receiver<Arc<Placement>> {
        self.placement.subscribe()
    }

    /// The meta group's number as a group.
    pub(crate) fn meta_group_number(&self) -> u32 {
        self.shards
    }

    /// Runs `visit` on this node's replica of `shard`, if it has one, and tells its worker if that left work to do. It waits
    /// for the lock, so it is not for the workers or the control thread.
    pub(crate) fn with_shard<T>(&self, shard: u32, visit: impl FnOnce(&mut Shard) -> T) -> Option<T> {
        self.visit_and_schedule(shard, self.cells.get(shard as usize)?.shard.lock(self.busy_poll), visit)
    }

    /// Runs `job` on the replica and sends the control peer messages that it returns. If the lock is busy, its next holder
    /// does that. A job that `may_be_lost` is dropped if too many are waiting.
    pub(crate) fn submit(
        &self,
        shard: u32,
        may_be_lost: bool,
        job: impl FnOnce(&mut Shard) -> Vec<(NodeId, PeerMessage)> + Send + 'static,
    ) {
        let Some(ReplicaCell { shard: lock, .. }) = self.cells.get(shard as usize) else { return };
        if let Some(locked) = lock.lock_briefly(self.busy_poll) {
            self.control.send_all(shard, self.visit_and_schedule(shard, locked, job).unwrap_or_default());
        } else if lock.defer(Box::new(job), may_be_lost) {
            self.workers.schedule(shard, Urgency::Immediate);
        }
    }

    /// For the shard's worker, which needs no telling. If the replica is [`Busy`], the worker must try again soon.
    pub(crate) fn with_shard_for_worker<T>(
        &self,
        shard: u32,
        visit: impl FnOnce(&mut Shard) -> T,
    ) -> Result<Option<T>, Busy> {
        let locked = self.cells[shard as usize].shard.lock_for_worker(self.busy_poll).ok_or(Busy)?;
        Ok(self.visit(shard, locked, 0, visit))
    }

    /// Looks at a replica, unless that would mean waiting for its lock.
    pub(crate) fn try_with_shard<T>(&self, shard: u32, look: impl FnOnce(&Shard) -> T) -> Option<T> {
        self.cells[shard as usize].shard.try_lock()?.as_deref().map(look)
    }

    fn visit_and_schedule<T>(&self, shard: u32, locked: LockedCell, visit: impl FnOnce(&mut Shard) -> T) -> Option<T> {
        let (result, woken, before, after) = self.visit(shard, locked, UNCOUNTED_BYTES, |shard| {
            let before = shard.urgency();
            (visit(shard), shard.take_woken(), before, shard.urgency())
        })?;
        woken.into_iter().for_each(Waker::wake);
        if after > before {
            self.workers.schedule(shard, after);
        }
        Some(result)
    }

    /// The worker was told to come when the backlog began, so no job in that needs to tell it again.
    fn visit<T>(
        &self,
        number: u32,
        (mut guard, backlog): LockedCell,
        uncounted: u64,
        visit: impl FnOnce(&mut Shard) -> T,
    ) -> Option<T> {
        let shard = guard.as_deref_mut()?;
        // The meta group is small, and must work on a full node: it is through the meta group that `max_memory` is raised,
        // and that a node is drained.
        if shard.number() != self.meta_group_number() {
            shard.set_budget(self.memory.budget());
            shard.set_disk_limits(self.disk.limits(self.memory.unflushed_bytes(), || self.log.backlog()));
        }
        backlog.into_iter().for_each(|job| self.control.send_all(number, job(shard)));
        let result = visit(shard);
        self.memory.charge(&self.cells[number as usize].counted, shard.usage(), uncounted);
        Some(result)
    }

    /// Runs `visit` on each of this node's replicas, one at a time.
    pub(crate) fn each_shard<T>(&self, mut visit: impl FnMut(&mut Shard) -> T) -> impl Iterator<Item = T> {
        (0..self.shards).filter_map(move |shard| self.with_shard(shard, &mut visit))
    }

    /// The same, with the meta group too.
    pub(crate) fn each_group<T>(&self, mut visit: impl FnMut(&mut Shard) -> T) -> impl Iterator<Item = T> {
        (0..=self.meta_group_number()).filter_map(move |group| self.with_shard(group, &mut visit))
    }

    /// What this node's replica of `group` reports to its leader.
    pub(crate) fn shortage(&self, group: u32) -> Shortage {
        let free_for_keys = (group != self.meta_group_number()).then(|| self.memory.budget().free_for_keys);
        Shortage { free_for_keys, is_catching_up: self.is_catching_up.load(Ordering::Relaxed), ..Shortage::default() }
    }

    /// The Unix time according to the first of this node's groups that has a leader, or else its own clock.
    pub(crate) fn shard_time(&self, now: Now) -> u64 {
        self.each_group(|shard| shard.shard_time(now)).flatten().next().unwrap_or(now.unix_ms)
    }

    /// The largest difference between this node's wall clock and the time in one of its groups.
    fn clock_skew_ms(&self) -> i64 {
        let skew = |shard: &mut Shard| {
            let now = clock::now();
            Some(now.unix_ms.wrapping_sub(shard.shard_time(now)?) as i64)
        };
        self.each_group(skew).flatten().max_by_key(|skew| skew.unsigned_abs()).unwrap_or(0)
    }

    /// The latest epoch of `shard` that this node knows of, and its leader unless it is known to be gone.
    pub(crate) fn leader_info(&self, shard: u32) -> (Term, Option<NodeId>) {
        let local = self.with_shard(shard, |shard| {
            let (replica, epoch) = (shard.replica(), shard.replica().committed_meta().epoch());
            let leader = replica.leader().filter(|&leader| leader != replica.id() || epoch == replica.term());
            // A replica that the shard has moved away from hears no leader, however well all is.
            (leader.is_some() || !shard.is_unwanted()).then_some((epoch, leader, replica.term()))
        });
        match (local.flatten(), self.leaders.of(shard)) {
            (Some((epoch, leader, term)), Some(heard)) if heard.epoch <= term || heard.leader == self.id() => {
                (epoch.max(heard.epoch), leader)
            }
            (_, Some(heard)) => (heard.epoch, Some(heard.leader)),
            (local, None) => local.map(|(epoch, leader, _)| (epoch, leader)).unwrap_or_default(),
        }
    }

    /// Where a stock client should go for `shard`: to its leader, or else by this replica's
    /// [guess](ed_raft::Replica::guess).
    pub(crate) fn redirection(&self, shard: u32, now: Now) -> Refusal {
        let leader = self.leader_info(shard).1;
        let guess = leader.is_none().then(|| self.with_shard(shard, |shard| shard.replica().guess(now.time))?);
        guess.flatten().unwrap_or(Refusal::NotLeader(leader))
    }

    /// Whether it is safe to restart another node. A replica that is on its way here counts, and one that has moved
    /// away does not.
    pub(crate) fn is_ready(&self) -> bool {
        let is_ready = |group| self.with_shard(group, |shard| shard.is_ready(clock::now()));
        !self.stopping.load(Ordering::Relaxed)
            && self.disk_problem().is_none()
            && self.placement().groups_on(self.me.number).all(|group| is_ready(group) == Some(true))
    }

    /// Whether every shard of the cluster is known to serve, but for a failover.
    pub(crate) fn do_all_shards_serve(&self) -> bool {
        let (now, nodes, heartbeat) =
            (clock::now().time, self.placement().nodes.len(), self.settings().timing.heartbeat);
        (0..self.shards).all(|shard| !self.availability.has_failed(shard, now, nodes, heartbeat))
    }

    /// No replica would tell of this: a follower is caught up as soon as it has the entries in memory.
    fn disk_problem(&self) -> Option<&'static str> {
        (self.log.backlog() > Some(self.settings().timing.lease * LEASES_FOR_A_FLUSH))
            .then_some("this node's disk has all but stopped; stop no other node until it is mended")
    }

    pub(crate) fn status(&self) -> NodeStatus {
        let (placement, disk_problem) = (self.placement(), self.disk_problem());
        let name_of = |id: NodeId| placement.node(id.0).map(|node| node.id.clone());
        let describe = |shard: &mut Shard| {
            let status = shard.status(clock::now(), name_of);
            ReplicaStatus { problem: disk_problem.map(str::to_owned).or(status.problem), ..status }
        };
        NodeStatus {
            cluster: self.cluster_name.clone(),
            cluster_id: Some(placement.cluster_id.to_string()),
            problems: self.foreign_callers.problems(),
            repairs: repair_status(self),
            node: self.me.id.clone(),
            zone: self.me.zone.clone(),
            ready: self.is_ready(),
            draining: placement.node(self.me.number).is_some_and(|me| me.state != NodeState::Active),
            memory_bytes: self.memory.key_bytes(),
            max_memory_bytes: self.memory.limit(),
            memory: self.memory.status(),
            log_bytes: self.metrics.log_bytes.load(Ordering::Relaxed),
            checkpoint_bytes: self.metrics.checkpoint_bytes.load(Ordering::Relaxed),
            clock_skew_ms: self.clock_skew_ms(),
            disk: self.disk.status(),
            flushes: self.metrics.flushes.totals(),
            syncs: self.metrics.syncs.totals(),
            meta_group: self.with_shard(self.meta_group_number(), describe),
            placement_version: placement.version,
            unconfirmed_version: edkv_core::rebalance::unconfirmed_version(self),
            copies: placement.copies(),
            replicas: self.each_shard(describe).collect(),
        }
    }
}

impl Host for Node {
    fn id(&self) -> NodeId {
        self.id()
    }

    fn now(&self) -> Now {
        clock::now()
    }

    fn entropy(&self) -> u64 {
        clock::entropy()
    }

    fn placement(&self) -> Arc<Placement> {
        self.placement()
    }

    fn leaders(&self) -> &Leaders {
        &self.leaders
    }

    fn detector(&self) -> &Detector {
        &self.detector
    }

    fn capacity(&self) -> u64 {
        let on_disk = self.memory.key_bytes().saturating_add(self.disk.status().growth_bytes);
        on_disk.min(self.memory.status().max_key_bytes)
    }

    fn with_shard<T>(&self, group: u32, visit: impl FnOnce(&mut Shard) -> T) -> Option<T> {
        self.with_shard(group, visit)
    }

    fn learn(&self, placement: Placement) {
        if placement.has_removed(&self.me.id) {
            self.removed.notify_one();
        }
        self.placement.send_if_modified(|known| {
            let is_later = placement.version > known.version;
            if is_later {
                self.memory.set_limit(placement.settings.max_memory);
                *known = Arc::new(placement);
            }
            is_later
        });
    }

    fn add_replica(&self, shard: Shard) {
        let number = shard.number();
        let replaced = self.cells[number as usize].shard.lock(self.busy_poll).0.replace(Box::new(shard));
        self.memory.count_replicas(replaced.is_none().into());
        // A start must count each replica before it loads the next.
        self.visit(number, self.cells[number as usize].shard.lock(self.busy_poll), 0, |_| ());
        self.workers.schedule(number, Urgency::Immediate);
    }

    fn remove_replica(&self, group: u32) {
        let cell = &self.cells[group as usize];
        let (mut guard, _) = cell.shard.lock(self.busy_poll);
        let gone = guard.take();
        self.memory.charge(&cell.counted, Usage::default(), 0);
        self.memory.count_replicas(-i64::from(gone.is_some()));
        drop(guard);
        self.memory.discard(vec![Box::new(gone)]);
        self.workers.schedule(group, Urgency::Immediate);
    }
}

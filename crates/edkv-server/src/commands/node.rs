//! This node, as its sessions see it.

use std::sync::{Arc, LazyLock, OnceLock};
use std::task::Waker;
use std::time::Duration;

use ed_raft::{NodeId, Refusal, Time};
use edkv_core::covered::Covered;
use edkv_core::errand::{Answer, Errand};
use edkv_core::family::{Census, Counts, Family};
use edkv_core::rebalance::Tenure;
use edkv_core::replica::{Now, Shard};
use edkv_push::{Hub, Inbox};
use edkv_script::Scripts;
use edkv_session::{Lull, Node, Pipe, Table};
use edkv_wire::SlotMap;

use super::{Caller, Surveys, masters};
use crate::clock;
use crate::memory::Memory;
use crate::net::security::Security;
use crate::observe::metrics::Metrics;
use crate::observe::status::StatusReporter;
use crate::state::{LocalHost, LockedShard};
use crate::threads::Lanes;

static TABLE: LazyLock<Table<Context>> = LazyLock::new(|| Table::new(super::rows()));

/// The commands that a user's rules may name.
pub fn catalog() -> &'static dyn edkv_acl::Catalog {
    &*TABLE
}

/// The shared state that commands use.
pub(crate) struct Context {
    pub(crate) host: LocalHost,
    pub(crate) security: Security,
    pub(crate) memory: Arc<Memory>,
    pub(crate) metrics: &'static Metrics,
    pub(crate) lanes: &'static Lanes,
    pub(crate) reporter: &'static StatusReporter,
    pub(crate) started_at: Time,
    /// Random, and different after each start.
    pub(crate) run_id: u64,
    pub(crate) scripts: Scripts,
    pub(crate) surveys: Surveys,
    /// For a command's task that dials other nodes, which would delay puts on the command's own thread.
    pub(crate) main_thread: tokio::runtime::Handle,
}

impl Node for Context {
    type Caller = Caller;
    type Locked<'a> = LockedShard<'a>;

    #[inline(always)]
    fn table() -> &'static Table<Self> {
        &TABLE
    }

    fn scripts(&self) -> &Scripts {
        &self.scripts
    }

    fn hub(&self) -> &Hub {
        &self.host.replicas.hub
    }

    fn inbox_of(&self, client: u64) -> Option<Arc<Inbox>> {
        self.metrics.clients.get(client)?.inbox.get().cloned()
    }

    fn now(&self) -> Now {
        clock::now()
    }

    fn shard_time(&self, now: Now) -> u64 {
        self.host.replicas.shard_time(now)
    }

    #[inline(always)]
    fn coarse_time(&self) -> Time {
        clock::coarse()
    }

    #[inline]
    fn shard_of(&self, slot: u16) -> u32 {
        self.host.cluster.shard_of(slot)
    }

    fn slots(&self) -> SlotMap {
        self.host.cluster.slots()
    }

    fn issuer_of(&self, receipt: edkv_wire::Receipt) -> edkv_cluster::Issuer {
        edkv_cluster::namesakes::issuer_of(&self.host.cluster.placement(), receipt)
    }

    fn descends_from(&self, shard: u32, ancestor: u32) -> bool {
        shard == ancestor || self.host.cluster.placement().lineage(shard).any(|it| it == ancestor)
    }

    #[inline]
    fn has_seen_split(&self) -> bool {
        self.host.cluster.nursery.has_seen_split()
    }

    fn kin_of(&self, shard: u32) -> Option<Family> {
        Family::kin_of(&self.host.cluster.placement(), shard)
    }

    fn join_census(&self, family: Family, deadline: Time, waker: Waker) -> Arc<OnceLock<Census>> {
        let errands = &self.host.cluster.errands;
        let census = errands.censuses.join(family, deadline, waker);
        errands.changed.notify_one();
        census
    }

    fn recent_counts(&self, family: Family) -> Counts {
        self.host.cluster.errands.censuses.recent(self.host.cluster.placement().cluster_id, family)
    }

    fn cluster_version(&self) -> edkv_wire::Version {
        self.host.cluster.placement().cluster_version
    }

    fn durable_keys(&self) -> String {
        self.host.cluster.settings().durable_keys.as_str().to_owned()
    }

    #[inline(always)]
    fn lock(&self, shard: u32) -> Option<LockedShard<'_>> {
        self.host.replicas.lock_for_command(shard)
    }

    #[inline(always)]
    fn lock_to_serve(&self, shard: u32, now: Now, may_write: bool, lull: &mut Lull) -> Option<LockedShard<'_>> {
        self.host.replicas.lock_to_serve(shard, now, may_write, lull)
    }

    #[inline(always)]
    fn may_keep(shard: &LockedShard) -> bool {
        shard.is_charged()
    }

    #[inline(always)]
    fn unlock(shard: LockedShard) -> bool {
        shard.unlock()
    }

    #[inline(always)]
    fn peek<T>(&self, shard: u32, look: impl FnOnce(&Shard) -> T) -> Option<T> {
        self.host.replicas.peek(shard, look)
    }

    #[inline(always)]
    fn prefetch_lock(&self, shard: u32) {
        self.host.replicas.prefetch_lock(shard);
    }

    #[inline(always)]
    fn prefetch_shard(&self, shard: u32, writes: bool) {
        self.host.replicas.prefetch_for_command(shard, writes);
    }

    fn redirection(&self, shard: u32, now: Now) -> Refusal {
        self.host.redirection(shard, now)
    }

    fn last_leader(&self, shard: u32) -> Option<NodeId> {
        let leader = self.host.cluster.leaders.of(shard)?.leader;
        (leader != self.host.cluster.id() && !self.has_died(leader)).then_some(leader)
    }

    fn address_to_ask(&self, shard: u32, leader: Option<NodeId>) -> Option<String> {
        let (placement, me) = (self.host.cluster.placement(), self.host.cluster.me.number);
        let leader = leader.or_else(|| self.host.leader_info(shard).1).and_then(|leader| placement.node(leader.0));
        // With no known leader, a node that has no replica redirects to the home replica, which will know more.
        let node = leader.or_else(|| (!placement.group(shard).is_held_by(me)).then(|| placement.home_node(shard)))?;
        (node.number != me).then(|| node.client.clone())
    }

    fn own_address(&self, _: u32) -> Option<String> {
        self.client_address(self.host.cluster.id())
    }

    fn known_leader(&self, shard: u32) -> Option<NodeId> {
        // A node that is loading has not shown its disk to any peer yet.
        self.host.leader_info(shard).1.filter(|_| !self.host.replicas.is_loading())
    }

    fn dial_as(&self, node: NodeId, user: &str) -> Option<Box<dyn Pipe>> {
        crate::peer::dial_as(&self.main_thread, self.host.cluster, node, user, self.metrics.clients.count())
    }

    fn is_stopping(&self) -> bool {
        self.host.replicas.is_stopping.load(std::sync::atomic::Ordering::Relaxed)
    }

    fn has_died(&self, node: NodeId) -> bool {
        self.host.cluster.closed_peers.lock().contains(&node)
    }

    fn wake_after(&self, delay: Duration, waker: Waker) -> bool {
        tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            drop(waker);
        });
        true
    }

    fn client_address(&self, node: NodeId) -> Option<String> {
        self.host.cluster.placement().node(node.0).map(|node| node.client.clone())
    }

    fn replica_in_zone(&self, shard: u32, now: Now) -> Option<String> {
        let (placement, me) = (self.host.cluster.placement(), &self.host.cluster.me);
        let holder = placement.holders(shard).find(|node| node.zone == me.zone)?;
        let is_silent =
            self.host.cluster.detector.silent_nodes(&placement, self.started_at, now.time).contains(&holder.number);
        holder.replica.clone().filter(|_| !is_silent && !placement.group(shard).is_held_by(me.number))
    }

    fn every_shard_if_held(&self) -> Option<Vec<u32>> {
        let (placement, me) = (self.host.cluster.placement(), self.host.cluster.me.number);
        placement.slots.shards().map(|shard| placement.group(shard).is_held_by(me).then_some(shard)).collect()
    }

    /// True if most replicas now belong to another cluster.
    fn cannot_elect(&self, shard: u32) -> bool {
        self.host.cluster.foreign_callers.hold_most_of(&self.host.cluster.placement(), shard)
    }

    fn shards_mastered(&self, now: Now) -> Vec<u32> {
        masters::shards_mastered(self.host, now)
    }

    fn shards_covered(&self, now: Now) -> Vec<u32> {
        if self.host.replicas.is_loading() {
            return self.host.cluster.slots().shards().collect();
        }
        let mut covered = self.host.cluster.covered.shards();
        covered.extend(self.shards_mastered(now));
        Covered::with_descendants(covered, &self.host.cluster.placement()).into_iter().collect()
    }

    fn tenure(&self, shard: u32) -> Option<(NodeId, Tenure)> {
        Some((self.host.cluster.id(), self.host.cluster.leaders.tenure(shard)?))
    }

    fn other_leader(&self, shard: u32, now: Now) -> Option<NodeId> {
        let Refusal::NotLeader(leader) = self.host.redirection(shard, now) else { return None };
        // A node that is loading cannot send an errand.
        leader.filter(|&leader| leader != self.host.cluster.id() && !self.host.replicas.is_loading())
    }

    fn led_elsewhere_since(&self, shard: u32, now: Now) -> Option<Time> {
        self.host.cluster.leaders.known_since(shard, self.other_leader(shard, now)?)
    }

    fn send_errand(&self, to: NodeId, shard: u32, errand: Errand, waker: Waker) -> Arc<OnceLock<Answer>> {
        self.host.cluster.errands.send(to, shard, errand, waker)
    }
}

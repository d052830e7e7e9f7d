//! The cluster view and the local replicas together: who leads a shard, and the [`Host`] that `edkv-core` drives.

use ed_raft::{NodeId, Refusal, Term};
use edkv_cluster::Placement;
use edkv_core::rebalance::{Detector, Host, Leaders};
use edkv_core::recovery::Desk;
use edkv_core::replica::{Now, Shard};
use std::sync::Arc;

use super::cluster::Cluster;
use super::replicas::Replicas;
use crate::clock;

#[derive(Clone, Copy)]
pub(crate) struct LocalHost {
    pub(crate) cluster: &'static Cluster,
    pub(crate) replicas: &'static Replicas,
}

impl LocalHost {
    /// The latest epoch of `shard` that this node knows, and the leader unless that is known to be gone. The local
    /// replica's view is used unless gossip has a later epoch.
    pub(crate) fn leader_info(&self, shard: u32) -> (Term, Option<NodeId>) {
        let look = |shard: &Shard| {
            let (replica, epoch) = (shard.replica(), shard.replica().committed_meta().epoch());
            let leader = replica.leader().filter(|&leader| leader != replica.id() || epoch == replica.term());
            // An unverified voter may have forgotten later terms, so gossip could name the leader that sends clients here.
            let may_be_stale = !replica.status().is_verified() && replica.membership().is_voter(replica.id());
            let term = if may_be_stale { Term(u64::MAX) } else { replica.term() };
            // A replica that is no longer a member hears from no leader even when the shard is healthy, so ignore it.
            (leader.is_some() || !shard.has_moved_away()).then_some((epoch, leader, term))
        };
        // The first way does not count as a use of the replica, which would give the control thread work.
        let local = self.replicas.try_with_shard(shard, look);
        let local = local.or_else(|| self.replicas.with_shard(shard, |shard| look(shard)));
        match (local.flatten(), self.cluster.leaders.of(shard)) {
            (Some((epoch, leader, term)), Some(heard)) if heard.epoch <= term || heard.leader == self.cluster.id() => {
                (epoch.max(heard.epoch), leader)
            }
            (None, Some(heard)) if self.awaits_voucher(heard.leader, shard) => (heard.epoch, None),
            (_, Some(heard)) => (heard.epoch, Some(heard.leader)),
            (local, None) => local.map(|(epoch, leader, _)| (epoch, leader)).unwrap_or_default(),
        }
    }

    /// Whether this node has yet to load its replica of `shard`, and `leader` has not [vouched](super::Vouchers) for that.
    fn awaits_voucher(&self, leader: NodeId, shard: u32) -> bool {
        let Self { cluster, replicas, .. } = self;
        replicas.is_loading() && leader != cluster.id() && cluster.holds(shard) && !cluster.vouchers.has(leader, shard)
    }

    /// Where to send a Redis client for `shard`: to the leader, or else as the local replica guesses.
    pub(crate) fn redirection(&self, shard: u32, now: Now) -> Refusal {
        let leader = self.leader_info(shard).1;
        leader.is_none().then(|| self.guess(shard, now)).flatten().unwrap_or(Refusal::NotLeader(leader))
    }

    /// The local replica's [guess](ed_raft::StatusView::guess), unless that names a dead node. Some libraries would dial that
    /// node for ever.
    pub(crate) fn guess(&self, shard: u32, now: Now) -> Option<Refusal> {
        let is_dead =
            |guess: &_| matches!(guess, Refusal::NotLeader(Some(id)) if self.cluster.closed_peers.lock().contains(id));
        self.replicas
            .with_shard(shard, |shard| shard.replica().status().guess(now.time))?
            .filter(|guess| !is_dead(guess))
    }
}

impl Host for LocalHost {
    fn id(&self) -> NodeId {
        self.cluster.id()
    }

    fn now(&self) -> Now {
        clock::now()
    }

    fn entropy(&self) -> u64 {
        clock::entropy()
    }

    fn placement(&self) -> Arc<Placement> {
        self.cluster.placement()
    }

    fn leaders(&self) -> &Leaders {
        &self.cluster.leaders
    }

    fn detector(&self) -> &Detector {
        &self.cluster.detector
    }

    fn with_shard<T>(&self, group: u32, visit: impl FnOnce(&mut Shard) -> T) -> Option<T> {
        self.replicas.with_shard(group, visit)
    }

    fn learn(&self, placement: Placement) {
        self.cluster.learn(placement);
    }

    fn adopt(&self, placement: Arc<Placement>) {
        self.cluster.adopt(Arc::unwrap_or_clone(placement));
    }

    fn nursery(&self) -> &Arc<edkv_core::replica::Nursery> {
        &self.cluster.nursery
    }

    fn desk(&self) -> &Desk {
        &self.cluster.desk
    }

    fn free_memory(&self) -> u64 {
        self.replicas.free_memory()
    }

    fn capacity(&self) -> u64 {
        self.replicas.capacity()
    }

    fn is_full(&self) -> bool {
        self.replicas.is_full()
    }

    fn add_replica(&self, shard: Shard) {
        self.replicas.add_replica(shard);
    }

    fn remove_replica(&self, group: u32) {
        self.replicas.remove_replica(group);
    }
}

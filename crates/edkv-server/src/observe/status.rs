//! Assembles the node's status, for `ED.STATUS`, `/ready` and `/metrics`.

use ed_raft::NodeId;
use edkv_cluster::NodeState;
use edkv_core::rebalance::repair_status;
use edkv_core::replica::Shard;
use edkv_wire::status::{CertificateStatus, NodeStatus, ReplicaStatus};
use edkv_wire::{META_GROUP, Versions};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::metrics::Metrics;
use crate::clock;
use crate::memory::Memory;
use crate::net::descriptors::max_clients;
use crate::net::security::Security;
use crate::state::{DiskSpace, LocalHost, LogQueue};

/// The disk counts as stalled when a write has waited for this many leases.
const LEASES_FOR_A_FLUSH: u32 = 10;

pub(crate) struct StatusReporter {
    pub(crate) host: LocalHost,
    pub(crate) security: Security,
    pub(crate) memory: Arc<Memory>,
    pub(crate) disk: &'static DiskSpace,
    pub(crate) log: &'static LogQueue,
    pub(crate) metrics: &'static Metrics,
}

impl StatusReporter {
    /// Whether it is safe to restart another node. Every replica that the placement puts here must be ready, including
    /// one that is still moving here. A replica that has moved away is ignored.
    pub(crate) fn is_ready(&self) -> bool {
        let is_ready = |group| self.host.replicas.with_shard(group, |shard| shard.is_ready(clock::now()));
        !self.host.replicas.is_loading()
            && !self.host.replicas.is_stopping.load(Ordering::Relaxed)
            && !self.host.cluster.desk.is_in_wrong_cluster(&self.host.cluster.placement())
            && self.disk_problem().is_none()
            && self.link_problem().is_none()
            && self.address_problem().is_none()
            && !self.certificates().any(|certificate| has_expired(certificate.expires_at))
            && self
                .host
                .cluster
                .placement()
                .groups_on(self.host.cluster.me.number)
                .all(|group| is_ready(group) == Some(true))
    }

    /// Reports a stalled disk. A replica's own status would not: a follower is caught up once it has the entries in
    /// memory.
    fn disk_problem(&self) -> Option<&'static str> {
        (self.disk.wait(self.log.backlog()) > self.host.cluster.settings().timing.lease * LEASES_FOR_A_FLUSH)
            .then_some("this node's disk has all but stopped; stop no other node until it is mended")
    }

    /// Reports the peers that run, and that this node cannot reach. Two followers need each other only for an election,
    /// so their replicas' statuses would not.
    fn link_problem(&self) -> Option<String> {
        let (placement, broken) = (self.host.cluster.placement(), self.host.cluster.broken_links.lock());
        let peers: BTreeSet<_> = broken.values().flatten().filter_map(|peer| placement.id_of(peer.0)).collect();
        (!peers.is_empty()).then(|| {
            let peers = Vec::from_iter(peers).join(", ");
            format!("the connections to {peers} get no answer; check the network, and stop no node until it is mended")
        })
    }

    fn sickness(&self) -> Option<String> {
        let symptom = self.host.replicas.leases.vitals().aside_for()?;
        Some(format!("{symptom}, so the node has stepped aside; its shards return by themselves once that has passed"))
    }

    fn successor_problem(&self) -> Option<String> {
        let successor = self.host.cluster.desk.successor(&self.host.cluster.placement())?;
        let (node, id) = (successor.node, successor.charter.latest_id);
        Some(format!(
            "a recovery has replaced this node's cluster with {id}, which {node} is in, so this node neither serves nor \
             votes: if your clients use that cluster, bring this node in with `edkv recover --cluster-id {id}`, and otherwise \
             run `edkv recover` for advice"
        ))
    }

    /// Until the placement has this node's new addresses, redirections and tools go to the old ones.
    fn address_problem(&self) -> Option<String> {
        self.host.cluster.has_other_addresses_in(&self.host.cluster.placement()).then(|| {
            "the placement does not have this node's addresses yet; if that lasts, see the node's log".to_owned()
        })
    }

    pub(crate) fn status(&self) -> NodeStatus {
        let placement = self.host.cluster.placement();
        let shared_problem = self.successor_problem().or(self.disk_problem().map(str::to_owned));
        let name_of = |id: NodeId| placement.id_of(id.0).map(str::to_owned);
        let describe = |shard: &mut Shard| {
            let status = shard.status(clock::now(), name_of);
            ReplicaStatus { problem: shared_problem.clone().or(status.problem), ..status }
        };
        NodeStatus {
            cluster: self.host.cluster.name.clone(),
            cluster_id: Some(placement.first_id().to_string()),
            cluster_ids: placement.all_ids().iter().map(ToString::to_string).collect(),
            users_version: self.host.cluster.enforced_users.load(Ordering::SeqCst),
            returned_user_lists: self.host.cluster.desk.returned_user_lists() as u64,
            founding_id: Some(placement.cluster_id.to_string()),
            problems: self
                .host
                .cluster
                .foreign_callers
                .problems(self.host.cluster.placement().version)
                .into_iter()
                .chain(self.certificate_problems())
                .chain(self.link_problem())
                .chain(self.sickness())
                .chain(self.address_problem())
                .chain(self.client_problem())
                .chain(self.users_problem())
                .chain(self.host.cluster.source_problem.lock().clone())
                .chain(self.host.cluster.saving_problem.lock().clone())
                .chain(self.host.cluster.archiving.problem.lock().clone())
                .chain(self.memory.limit_problem())
                .collect(),
            certificates: self.certificates().collect(),
            repairs: repair_status(&self.host),
            archive: self.host.cluster.archiving.status(placement.settings.archive.every),
            node: self.host.cluster.me.id.clone(),
            release: crate::release::RELEASE.to_owned(),
            commit: Some(crate::release::commit().to_owned()),
            versions: Versions::of_build(),
            // The replicas follow a new placement a moment later.
            cluster_version: self
                .host
                .replicas
                .each_group(|shard| shard.cluster_version())
                .chain([placement.cluster_version])
                .min(),
            data_version: self.host.replicas.each_group(|shard| shard.store().version()).max(),
            zone: self.host.cluster.me.zone.clone(),
            ready: self.is_ready(),
            draining: placement.node(self.host.cluster.me.number).is_some_and(|me| me.state != NodeState::Active),
            aside_for: self.host.replicas.leases.vitals().aside_for().map(|it| it.name().to_owned()),
            spells_aside: self.host.replicas.leases.vitals().spells(),
            memory_bytes: self.memory.key_bytes(),
            max_memory_bytes: self.memory.limit(),
            memory: self.memory.status(),
            log_bytes: self.metrics.log_bytes.load(Ordering::Relaxed),
            checkpoint_bytes: self.metrics.checkpoint_bytes.load(Ordering::Relaxed),
            announced_peer: self.address_problem().map(|_| self.host.cluster.me.peer.clone()),
            clock_skew_ms: self.clock_skew_ms(),
            unconfirmed_step_ms: self.unconfirmed_step_ms(),
            disk: self.disk.status(),
            flushes: self.metrics.flushes.totals(),
            syncs: self.metrics.syncs.totals(),
            calls_without_slots: self.metrics.calls_without_slots.get(),
            meta_group: self.host.replicas.with_shard(META_GROUP, describe),
            placement_version: placement.version,
            // This is read before the replicas are.
            id_for_clients: self.host.cluster.id_for_clients.lock().map(|id| id.to_string()),
            version_in_force: Some(self.host.cluster.desk.version_in_force()),
            unconfirmed_version: edkv_core::rebalance::unconfirmed_version(&self.host),
            copies: placement.copies(),
            replicas: self.host.replicas.each_shard(describe).collect(),
        }
    }

    fn users_problem(&self) -> Option<String> {
        (self.host.cluster.desk.returned_user_lists() > 0).then(|| {
            format!(
                "the node knew other users than a recovery went on with, so a revocation may have been undone; see \
                 `edkv node returned-users {}`",
                self.host.cluster.me.id
            )
        })
    }

    fn client_problem(&self) -> Option<String> {
        let limit = max_clients();
        (self.metrics.clients.count() >= limit).then(|| {
            format!("the limit of {limit} clients is reached, so new ones are refused; raise the limit on open files")
        })
    }

    fn certificates(&self) -> impl Iterator<Item = CertificateStatus> {
        self.security.certificates().map(|(port, certificate)| CertificateStatus {
            port: port.name().to_owned(),
            expires_at: certificate.expires_at(),
            reload_problem: certificate.problem(),
        })
    }

    fn certificate_problems(&self) -> impl Iterator<Item = String> {
        self.certificates().flat_map(|CertificateStatus { port, expires_at, reload_problem }| {
            let expired = has_expired(expires_at)
                .then(|| format!("the {port} certificate has expired, so new connections fail; replace its files"));
            expired
                .into_iter()
                .chain(reload_problem.map(|why| format!("the earlier {port} certificate stays in use: {why}")))
        })
    }

    /// The largest difference between this node's wall clock and the time of any of its groups.
    fn clock_skew_ms(&self) -> i64 {
        let skew = |shard: &mut Shard| shard.clock_skew_ms(clock::now());
        self.host.replicas.each_group(skew).flatten().max_by_key(|skew| skew.unsigned_abs()).unwrap_or(0)
    }

    /// A step that the other clocks outvote, or are about to confirm, needs no operator.
    fn unconfirmed_step_ms(&self) -> u64 {
        let step = |shard: &mut Shard| shard.doubts_the_time().then(|| shard.unconfirmed_step_ms(clock::now()));
        self.host.replicas.each_group(step).flatten().max().unwrap_or(0)
    }
}

fn has_expired(unix_seconds: i64) -> bool {
    unix_seconds < (clock::now().unix_ms / 1000) as i64
}

//! The reconciler gives [`placing`] its clock and its disk. It saves each placement and then has the replicas reconciled, and
//! it runs the planner. It also sets aside the keys of any replica whose history has been superseded.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use ed_raft::Boot;
use edkv_cluster::Placement;
use edkv_core::bootstrap::save_placement;
use edkv_core::rebalance::{self, Planning};
use edkv_core::replica::{RecoveryError, Shard};
use edkv_log::{Recovered, Reserve};

use crate::clock;
use crate::state::LocalHost;
use crate::storage::backup;

/// How often it has the replicas reconciled while the placement stays the same.
const RECONCILE_EVERY: Duration = Duration::from_millis(250);
/// How long it waits after a file has found no room on the disk.
const FULL_DISK_PAUSE: Duration = Duration::from_secs(2);
/// How often the meta group's leader looks for moves to end and to begin.
const REVIEW_EVERY: Duration = Duration::from_millis(50);
/// How often it, or a follower, looks when there was nothing to do last time.
const IDLE_REVIEW_EVERY: Duration = Duration::from_millis(500);
/// After a start, a replica that has heard no leader for the first of these has none. The second ends the wait for one
/// that cannot catch up.
const CATCH_UP_LIMITS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(30));

pub(crate) struct Reconciler {
    host: LocalHost,
    data: PathBuf,
    /// The same directory, for the placement. That must be saved on a full disk too.
    disk: Reserve,
    /// What the log found out about the disk at the start.
    boot: Boot,
}

impl Reconciler {
    /// Puts the node's placement in its data directory, before anything is done that rests on it.
    pub(crate) fn new(host: LocalHost, data: PathBuf, disk: Reserve, log: &Recovered) -> io::Result<Self> {
        let placement = host.cluster.placement();
        save_placement(&disk, &placement)?;
        host.cluster.saved_version.store(placement.version, Ordering::Relaxed);
        let boot = Boot { disk_incarnation: log.incarnation, loss: log.loss, seed: 0 };
        Ok(Self { host, data, disk, boot })
    }

    /// Starts the replica of `group`, from whatever `log` holds for it.
    pub(crate) fn start(&self, group: u32, placement: &Placement, log: &Recovered) -> Result<(), RecoveryError> {
        rebalance::start_replica(&self.host, group, placement, self.boot, Some(log))
    }

    /// Returns only if the disk fails.
    pub(crate) async fn run(mut self) -> io::Result<std::convert::Infallible> {
        let (mut placements, mut is_quiet) = (self.host.cluster.placements(), false);
        loop {
            let placement = placements.borrow_and_update().clone();
            match self.follow(&placement, is_quiet).await {
                Err(error) if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => {
                    tracing::warn!("moves and recoveries wait for room on the disk: {error}");
                    tokio::time::sleep(FULL_DISK_PAUSE).await;
                }
                outcome => outcome?,
            }
            is_quiet = tokio::time::timeout(RECONCILE_EVERY, placements.changed()).await.is_err();
        }
    }

    async fn follow(&mut self, placement: &Placement, is_quiet: bool) -> io::Result<()> {
        let saved = self.host.cluster.saved_version.load(Ordering::Relaxed);
        // News of other nodes can wait for a lull.
        if placement.version > saved && (is_quiet || rebalance::concerns(&self.host, placement, saved)) {
            let (latest, disk) = (placement.clone(), self.disk.clone());
            tokio::task::spawn_blocking(move || save_placement(&disk, &latest)).await??;
            self.host.cluster.saved_version.store(placement.version, Ordering::Relaxed);
        }
        if !self.host.replicas.is_stopping.load(Ordering::Relaxed) {
            self.set_aside_superseded().await?;
            rebalance::reconcile_replicas(&self.host, placement, self.boot);
        }
        Ok(())
    }

    /// A superseded replica may hold the only copy of some synced puts. So nothing ever deletes these files.
    async fn set_aside_superseded(&self) -> io::Result<()> {
        let superseded = self.host.replicas.each_group(|shard| shard.is_superseded().then(|| shard.number())).flatten();
        for group in superseded.collect::<Vec<_>>() {
            let orphaned_data = self
                .host
                .replicas
                .with_shard(group, |shard| shard.orphaned_data().filter(|_| !shard.store().is_empty()));
            if let Some(orphaned_data) = orphaned_data.flatten() {
                let (host, data) = (self.host, self.data.clone());
                let file =
                    tokio::task::spawn_blocking(move || backup::save(orphaned_data, &host.cluster.placement(), &data))
                        .await??;
                tracing::warn!(shard = group, "the shard has a new history; the old keys are in {}", file.display());
            }
            self.host.replicas.with_shard(group, |shard| shard.reset_to_empty(clock::now()));
        }
        Ok(())
    }
}

/// Lets leadership come home, once every replica that the node started with has caught up.
pub(crate) async fn await_catch_up(host: LocalHost) {
    let (began, mut behind) =
        (clock::now().time, host.cluster.placement().groups_on(host.cluster.me.number).collect::<Vec<_>>());
    while !behind.is_empty() {
        tokio::time::sleep(REVIEW_EVERY).await;
        let now = clock::now();
        let is_behind = |shard: &mut Shard| {
            let limit = if shard.replica().leader().is_some() { CATCH_UP_LIMITS.1 } else { CATCH_UP_LIMITS.0 };
            !shard.is_ready(now) && now.time - began < limit
        };
        behind.retain(|&group| host.replicas.with_shard(group, is_behind) == Some(true));
    }
    host.replicas.is_catching_up.store(false, Ordering::Relaxed);
}

/// Runs the planner whenever this node leads the meta group.
pub(crate) async fn plan_for_ever(host: LocalHost) {
    let (mut placements, mut planning) = (host.cluster.placements(), Planning::default());
    loop {
        let is_here = |placement: &Arc<Placement>| placement.meta_group.is_held_by(host.cluster.me.number);
        drop(placements.wait_for(is_here).await);
        tokio::time::sleep(REVIEW_EVERY).await;
        if !planning.review(&host) {
            // An order that is confirmed changes the placement. The limit is for anything else, such as an election.
            drop(tokio::time::timeout(IDLE_REVIEW_EVERY, placements.changed()).await);
        }
    }
}

//! The background tasks that follow the placement. [`edkv_core::rebalance`] decides, and these tasks supply its timers
//! and its files.
//!
//! The [`Reconciler`] saves each new placement, and then starts and removes replicas to match. It also runs
//! the [`Steward`] of recoveries. [`plan_for_ever`] plans moves while this node leads the meta group.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use ed_raft::Boot;
use edkv_cluster::Placement;
use edkv_core::bootstrap::save_placement;
use edkv_core::rebalance::{self, Planning, Reconciling};
use edkv_core::recovery::Steward;
use edkv_core::replica::{Export, RecoveryError, Shard};
use edkv_core::stragglers::{self, Returning};
use edkv_log::{Log, RealDisk, Recovered, Reserve};
use edkv_wire::META_GROUP;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::clock;
use crate::state::LocalHost;
use crate::storage::backup;

/// How often the replicas are reconciled while the placement does not change.
const RECONCILE_EVERY: Duration = Duration::from_millis(250);
/// The pause before retrying a file that did not fit on the disk.
const FULL_DISK_PAUSE: Duration = Duration::from_secs(2);
/// How often the meta group's leader looks for moves to finish or start.
const REVIEW_EVERY: Duration = Duration::from_millis(50);
/// How often it looks whether its last version is durable.
const COMMIT_POLL: Duration = Duration::from_millis(2);
/// How often a replica of the meta group looks, after a review that found nothing to do.
const IDLE_REVIEW_EVERY: Duration = Duration::from_millis(500);

pub(crate) struct Reconciler {
    host: LocalHost,
    data: PathBuf,
    /// The data directory with its reserved space, because the placement must be saved even on a full disk.
    disk: Reserve,
    /// What opening the log found out about the disk: its incarnation, and any loss.
    boot: Boot,
    /// The cluster version on the disk. After a recovery it can rise without a new version of the placement.
    saved_cluster_version: edkv_wire::Version,
    /// The placement for which the record of covered shards has been prepared.
    covered_for: Arc<Placement>,
    steward: Arc<Mutex<Steward>>,
    reconciling: Reconciling,
}

impl Reconciler {
    /// The current placement must have been saved.
    pub(crate) fn new(host: LocalHost, data: PathBuf, log: &Log, recovered: &Recovered) -> io::Result<Self> {
        host.cluster.saved_version.store(host.cluster.placement().version, Ordering::Relaxed);
        host.cluster.desk.load_successor(&log.reserve())?;
        host.cluster.desk.load_returned_users(&log.reserve())?;
        let boot = Boot { disk_incarnation: recovered.incarnation, loss: recovered.loss, seed: 0 };
        let saved_cluster_version = host.cluster.placement().cluster_version;
        let steward = Arc::new(Steward::new(Arc::new(RealDisk::existing(&data)?), log.checkpoints(), boot)?.into());
        let covered_for = host.cluster.placement();
        Ok(Self {
            host,
            data,
            disk: log.reserve(),
            boot,
            saved_cluster_version,
            covered_for,
            steward,
            reconciling: Reconciling::default(),
        })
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
                Err(error) if is_disk_full(&error) => {
                    tracing::warn!("moves and recoveries wait for room on the disk: {error}");
                    tokio::time::sleep(FULL_DISK_PAUSE).await;
                }
                outcome => outcome?,
            }
            is_quiet = self.serve_desk_until_due(&mut placements).await?;
        }
    }

    async fn follow(&mut self, placement: &Arc<Placement>, is_quiet: bool) -> io::Result<()> {
        if !Arc::ptr_eq(placement, &self.covered_for) {
            let (latest, disk, covered) = (placement.clone(), self.disk.clone(), &self.host.cluster.covered);
            tokio::task::spawn_blocking(move || covered.prepare_for(&disk, &latest)).await??;
            self.covered_for = placement.clone();
        }
        let saved = self.host.cluster.saved_version.load(Ordering::Relaxed);
        // A change that concerns only other nodes is saved once the placement stops changing.
        let is_due = placement.version > saved && (is_quiet || rebalance::concerns(&self.host, placement, saved));
        if is_due || placement.cluster_version > self.saved_cluster_version {
            let (latest, disk) = (placement.clone(), self.disk.clone());
            tokio::task::spawn_blocking(move || save_placement(&disk, &latest)).await??;
            self.saved_cluster_version = placement.cluster_version;
            self.host.cluster.saved_version.store(placement.version, Ordering::Relaxed);
        }
        if !self.host.replicas.is_stopping.load(Ordering::Relaxed) {
            let replaced = self.reconciling.review(&self.host, placement, self.boot);
            self.renew(placement, replaced).await?;
        }
        Ok(())
    }

    async fn renew(&self, placement: &Arc<Placement>, replaced: Vec<u32>) -> io::Result<()> {
        if replaced.is_empty() && !self.steward.lock().has_seeds() {
            return Ok(());
        }
        let (host, steward, placement, data) = (self.host, self.steward.clone(), placement.clone(), self.data.clone());
        tokio::task::spawn_blocking(move || {
            // The file may hold the only copy of some synced puts, so edkv never deletes it.
            let set_aside = |keys: Export| {
                let shard = keys.as_of.shard;
                let file = backup::save(keys, &placement, placement.slots.shard_count(), &data)?;
                tracing::warn!(shard, "the shard has a new history; the old keys are in {}", file.display());
                Ok(())
            };
            steward.lock().renew(&host, &placement, &replaced, set_aside)
        })
        .await?
    }

    /// Returns when the replicas are to be reconciled again, with whether the placement has stayed as it was.
    async fn serve_desk_until_due(&mut self, placements: &mut watch::Receiver<Arc<Placement>>) -> io::Result<bool> {
        let due = tokio::time::Instant::now() + RECONCILE_EVERY;
        loop {
            tokio::select! {
                _ = placements.changed() => return Ok(false),
                () = tokio::time::sleep_until(due) => return Ok(true),
                () = self.host.cluster.desk_work.notified() => {}
            }
            let (host, steward, reserve) = (self.host, self.steward.clone(), self.disk.clone());
            match tokio::task::spawn_blocking(move || steward.lock().serve_desk(&host, &reserve)).await? {
                Ok(Some(adopted)) => self.host.cluster.saved_version.store(adopted.version, Ordering::Relaxed),
                Err(error) if is_disk_full(&error) => tracing::warn!("a recovery waits for room on the disk: {error}"),
                outcome => drop(outcome?),
            }
            if host.cluster.desk.successor(&host.cluster.placement()).is_some() {
                return Ok(false);
            }
        }
    }
}

fn is_disk_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Clears `is_catching_up` once the replicas that the node started with have caught up, apart from those of
/// [`stragglers`]. Leadership can then return.
pub(crate) async fn await_catch_up(host: LocalHost) {
    let groups = Vec::from_iter(host.cluster.placement().groups_on(host.cluster.me.number));
    let (began, mut replicas) = (clock::now().time, vec![Returning { leader: None, is_behind: true }; groups.len()]);
    while !stragglers::are_all_that_is_left(&replicas) {
        tokio::time::sleep(REVIEW_EVERY).await;
        let now = clock::now();
        let look = |shard: &mut Shard| Returning::of(shard.replica(), began, now.time);
        for (&group, replica) in groups.iter().zip(&mut replicas).filter(|(_, it)| it.is_behind) {
            *replica = host.replicas.with_shard(group, look).unwrap_or(Returning { is_behind: false, ..*replica });
        }
    }
    let (took, behind) = (clock::now().time - began, replicas.iter().filter(|it| it.is_behind).count());
    tracing::info!(behind, "may lead again, after catching up for {took:.1?}");
    host.replicas.is_catching_up.store(false, Ordering::Relaxed);
}

/// Puts the child of each split to work.
pub(crate) async fn adopt_for_ever(host: LocalHost) {
    loop {
        std::future::poll_fn(|context| host.cluster.nursery.poll_newborn(context)).await;
        rebalance::adopt_newborns(&host);
    }
}

/// Runs the planner whenever this node leads the meta group.
pub(crate) async fn plan_for_ever(host: LocalHost) {
    let (mut placements, mut planning) = (host.cluster.placements(), Planning::default());
    let mut reports = host.cluster.leader_changes.subscribe();
    loop {
        let is_here = |placement: &Arc<Placement>| placement.meta_group.is_held_by(host.cluster.me.number);
        drop(placements.wait_for(is_here).await);
        pause_planner(&host, &mut reports).await;
        if !planning.review(&host) && host.cluster.placement().splitting.is_none() {
            // A committed admin operation changes the placement. The timeout covers other events, such as an election.
            drop(tokio::time::timeout(IDLE_REVIEW_EVERY, placements.changed()).await);
        }
    }
}

/// Waits for the next review. A version that the planner has just stored is spread by that review, so the wait ends as
/// soon as that version is durable. Every move waits for two versions.
async fn pause_planner(host: &LocalHost, reports: &mut watch::Receiver<()>) {
    let is_storing = || host.replicas.with_shard(META_GROUP, |it| !it.replica().log().is_all_committed()) == Some(true);
    // Half of a shard serves nobody until its leader's report of a split has been acted on.
    if !is_storing() && host.cluster.placement().splitting.is_some() {
        return drop(tokio::time::timeout(REVIEW_EVERY, reports.changed()).await);
    }
    if !is_storing() {
        let mut placements = host.cluster.placements();
        return drop(tokio::time::timeout(REVIEW_EVERY, placements.wait_for(|it| it.splitting.is_some())).await);
    }
    let stored = async {
        while is_storing() {
            tokio::time::sleep(COMMIT_POLL).await;
        }
    };
    drop(tokio::time::timeout(REVIEW_EVERY, stored).await);
}

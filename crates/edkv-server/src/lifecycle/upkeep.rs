//! The timers and files behind [`Witnesses`](edkv_core::witnesses::Witnesses) and
//! [`Watchwords`](edkv_core::bootstrap::Watchwords).

use std::io;
use std::time::Duration;

use edkv_log::{MemberFile, Reserve};
use edkv_secure::{PeerTls, SealingKey};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use super::membership::{id_in_force, note_saved};
use crate::clock;
use crate::state::LocalHost;

/// How often the small files are saved, if they have changed. A crash of this node forgets the later changes.
const SAVE_EVERY: Duration = Duration::from_secs(2);
/// The shortest pause between two saves of the sightings. An old disk passes for current if it lacks only the flushes that
/// its witnesses have forgotten.
const SIGHTINGS_PAUSE: Duration = Duration::from_millis(200);
/// That pause is also so many times as long as the last save took, so that a slow disk is left to the log.
const PAUSE_PER_SAVE: u32 = 4;
/// How often a node whose disk is in doubt looks whether its replicas have been verified.
const REVIEW_EVERY: Duration = Duration::from_millis(250);

/// Renews the node's watchword after each removal, and saves what the node knows of others. A failed write is
/// reported, and soon tried again.
pub(super) async fn keep_small_files(host: LocalHost, disk: Reserve, member_file: MemberFile) {
    tokio::spawn(keep_sightings(host, disk.clone()));
    let mut placements = host.cluster.placements();
    let key = || sealing_key(host.cluster.peer_tls.as_ref());
    let mut last_key = key();
    loop {
        if std::mem::replace(&mut last_key, key()) != last_key {
            host.cluster.watchwords.reseal();
        }
        let (placement, disk) = (host.cluster.placement(), disk.clone());
        host.cluster.watchwords.renew(&placement, clock::entropy);
        // Like the freshness marker, this file may be deleted under a running node.
        drop(member_file.create());
        let id = id_in_force(&placement);
        if host.cluster.desk.awaited_id(&placement).is_none() {
            let (file, disk, placement) = (member_file.clone(), disk.clone(), placement.clone());
            drop(spawn_blocking(move || note_saved(&file, &disk, &placement)).await);
        }
        let is_saved = spawn_blocking(move || save_small_files(host, &disk)).await.unwrap_or(false);
        let news = placements.wait_for(|it| it.removed.len() > placement.removed.len() || id_in_force(it) != id);
        tokio::select! { _ = news => {}, () = sleep(if is_saved { SAVE_EVERY } else { SIGHTINGS_PAUSE }) => {} }
    }
}

/// What fails here stays unsaved, so [`save_small_files`] meets the failure too, and reports it.
async fn keep_sightings(host: LocalHost, disk: Reserve) {
    loop {
        let (began, disk) = (Instant::now(), disk.clone());
        if host.cluster.witnesses.is_unsaved() {
            drop(spawn_blocking(move || host.cluster.witnesses.save(&disk, &host.cluster.placement())).await);
        }
        sleep((began.elapsed() * PAUSE_PER_SAVE).max(SIGHTINGS_PAUSE)).await;
    }
}

/// Returns whether all are saved. A failure goes to the log, and stays in the status until a save succeeds. This blocks on the disk.
pub(super) fn save_small_files(host: LocalHost, disk: &Reserve) -> bool {
    let problem = try_to_save_small_files(host, disk).err().map(|error| {
        format!(
            "the node cannot save its sightings of other nodes' logs and clocks ({error}), so old copies of their disks may go \
             unnoticed. Check its data directory."
        )
    });
    match (std::mem::replace(&mut *host.cluster.saving_problem.lock(), problem.clone()), &problem) {
        (None, Some(problem)) => tracing::warn!("{problem}"),
        (Some(_), None) => tracing::info!("the node saves its sightings again"),
        _ => {}
    }
    problem.is_none()
}

fn try_to_save_small_files(host: LocalHost, disk: &Reserve) -> io::Result<()> {
    let cluster = host.cluster;
    let (placement, key) = (cluster.placement(), sealing_key(cluster.peer_tls.as_ref()));
    let saved = cluster.watchwords.save(disk, &placement, |secret| key.as_ref()?.seal(secret));
    saved
        .and(cluster.witnesses.save(disk, &placement))
        .and(cluster.peer_clocks.save(disk, &placement))
        .and(cluster.heard_of.save(disk, &placement))
        .and(cluster.detector.silences.save(disk, &placement))
        .and(cluster.errands.censuses.save(disk, &placement))
        .and(cluster.clock_record.save(host, disk))
}

/// The key that hides the watchwords on the disk.
pub(super) fn sealing_key(tls: Option<&PeerTls>) -> Option<SealingKey> {
    tls.map(|tls| tls.certificate().sealing_key())
}

/// Returns once the node's disk is no longer in doubt.
pub(super) async fn await_verification(host: LocalHost) {
    while !matches!(spawn_blocking(move || host.cluster.witnesses.review(&host)).await, Ok(Ok(false))) {
        sleep(REVIEW_EVERY).await;
    }
}

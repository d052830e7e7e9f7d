//! Graceful shutdown. [`Stopping`] decides when the node may exit.

use std::io;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::Duration;

use ed_raft::NodeId;
use edkv_core::replica::{Shard, StopStatus};
use edkv_core::stopping::Stopping;
use edkv_log::{Reserve, Standing};
use edkv_wire::group_label;
use tokio::time::sleep;

use super::error::Error;
use super::upkeep::save_small_files;
use crate::clock;
use crate::observe::clients::Clients;
use crate::state::{LocalHost, LogQueue};

const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// A disk that hangs delays the exit by no more than this.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the node waits for clients to read their replies, and to end their transactions.
const CLIENTS_TIMEOUT: Duration = Duration::from_secs(2);

/// The empty directory by which the systemd unit says that the machine is about to reboot.
const REBOOT_NOTICE: &str = "rebooting";
/// Five of these leases show that a voter is absent, and the rest are for writing it off.
const LEASES_TO_PREPARE_A_REBOOT: u32 = 25;

/// If the machine is about to reboot, has each group get ready to serve afterwards. A plain stop must not: a group that has
/// written off a voter cannot start without either of the others.
pub(crate) async fn prepare_any_reboot(host: LocalHost, runtime_dir: &Path) {
    if std::fs::remove_dir(runtime_dir.join(REBOOT_NOTICE)).is_err() {
        return;
    }
    if host.cluster.placement().cluster_version < edkv_wire::Version::FOURTH {
        return tracing::info!("no reboot is prepared until the upgrade has been finalized");
    }
    let lease = host.cluster.settings().timing.lease;
    let give_up_at = clock::now().time + lease * LEASES_TO_PREPARE_A_REBOOT;
    loop {
        match host.replicas.prepare_reboot().len() {
            0 => return tracing::info!("every shard is ready for the reboot"),
            groups if clock::now().time >= give_up_at => {
                return tracing::warn!(groups, "after the reboot, some shards may wait for an absent node");
            }
            _ => sleep(lease / 4).await,
        }
    }
}

/// Transfers the leadership of every shard that has a successor, and ends the other terms without loss. Fails if any
/// acknowledged write is not known to be durable.
pub(crate) async fn stop(host: LocalHost, log: &LogQueue) -> Result<(), Error> {
    tracing::info!("stopping");
    host.replicas.is_stopping.store(true, Ordering::Relaxed);
    let mut stopping = Stopping::new(clock::now().time);
    loop {
        // Retire on every pass, because a move may add a replica during shutdown.
        let retire = |shard: &mut Shard| {
            shard.retire();
            shard.stop_status()
        };
        let groups: Vec<StopStatus> = host.replicas.each_group(retire).collect();
        let lease = host.cluster.settings().timing.lease;
        if stopping.may_exit(clock::now().time, lease, &groups, log.backlog()) {
            if groups.iter().any(|group| !group.has_retired) {
                // The releases need a moment to reach the followers and the log.
                host.replicas.each_group(|shard| shard.give_up(clock::now())).for_each(drop);
                sleep(lease / 2).await;
            }
            break;
        }
        sleep(POLL_INTERVAL).await;
    }
    match host.replicas.each_shard(report_unconfirmed).sum() {
        0 => Ok(()),
        writes => Err(Error::Unconfirmed(writes)),
    }
}

/// Stops a node that has been removed. Every group has moved on without it, and its peers refuse it, so it can neither
/// save a write nor learn the fate of one.
pub(crate) async fn leave(host: LocalHost) {
    tracing::info!("stopping");
    host.replicas.is_stopping.store(true, Ordering::Relaxed);
    host.replicas.each_group(Shard::retire).for_each(drop);
    // Requests in flight get a redirection.
    sleep(host.cluster.settings().timing.lease / 2).await;
}

/// Records where the log ends, what the node has led, and what it knows of others. This blocks, and the node must then
/// exit, since the log takes no more writes.
pub(crate) fn close_log(host: LocalHost, standing: Standing, directory: Reserve) {
    let closing = move || {
        standing.close()?;
        save_small_files(host, &directory);
        drop(host.cluster.covered.close(&directory, &host.cluster.placement()));
        Ok(())
    };
    if let Err(error) = within_timeout(closing) {
        tracing::warn!("the end of the log was not recorded: {error}");
    }
}

/// Stops a node whose disk or machine has gone back in time, at once: whatever it went on to store or say could be wrong.
pub(crate) fn close_as_accused(host: LocalHost, standing: Standing) -> Error {
    let id_of = |node: NodeId| host.cluster.placement().id_of(node.0).unwrap_or_default().to_owned();
    let (cause, closed) = match (host.cluster.witnesses.accuser(), host.cluster.peer_clocks.loss()) {
        (None, Some((peer, lost))) => {
            (Error::LostTime(id_of(peer), lost), within_timeout(move || standing.close_in_doubt()))
        }
        (accuser, _) => {
            let witness = accuser.map(id_of).unwrap_or_default();
            (Error::Accused(witness.clone()), within_timeout(move || standing.close_as_accused(&witness)))
        }
    };
    closed.map_or_else(|error| Error::Disk(error.into()), |()| cause)
}

fn within_timeout(write: impl FnOnce() -> io::Result<()> + Send + 'static) -> io::Result<()> {
    let (report, outcome) = std::sync::mpsc::channel();
    std::thread::Builder::new().spawn(move || report.send(write()))?;
    outcome.recv_timeout(CLOSE_TIMEOUT).map_err(io::Error::other)?
}

/// Closes each connection once it has had every reply, and is outside any transaction. A library sends a write again if
/// its reply is missing, and phpredis sends the rest of a transaction without its `MULTI`.
pub(crate) async fn close_connections(clients: &Clients) {
    let give_up_at = clock::now().time + CLIENTS_TIMEOUT;
    while clients.count() > 0 && clock::now().time < give_up_at {
        clients.all().iter().for_each(|client| client.dismiss());
        sleep(POLL_INTERVAL).await;
    }
}

fn report_unconfirmed(shard: &mut Shard) -> u64 {
    let (writes, shard) = (shard.stop_status().unconfirmed, shard.number());
    if writes > 0 {
        tracing::warn!(shard = %group_label(shard), writes, "stopping with writes that no majority confirmed: they may be lost");
    }
    writes
}

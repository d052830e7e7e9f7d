//! A node's *death notice*: messages that release the leases of its terms, so that after a crash its followers can hold
//! an election at once.
//!
//! A dead node cannot send them, so the node starts a [watchdog](super::watchdog) process. Whenever the notice changes,
//! the node writes it to the watchdog's standard input as one line of JSON. A stale or undelivered notice only costs
//! time.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::Duration;

use ed_raft::NodeId;
use edkv_core::Frame;
use edkv_core::replica::{PeerMessage, Shard};
use rustix::process::{PTracer, set_ptracer};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use tokio::net::unix::pipe;

use super::child_slot::ChildSlot;
use super::frozen::FreezeOrder;
use super::handshake::details;
use crate::state::LocalHost;

/// The pause after each update, so that a failover's many changes go into one.
const DEBOUNCE: Duration = Duration::from_millis(20);

#[derive(Serialize, Deserialize)]
pub(super) struct DeathNotice {
    /// The node's side of the peer handshake, which the watchdog repeats.
    pub(super) cluster: String,
    pub(super) from: String,
    pub(super) details: String,
    /// After this long the leases have expired anyway, and the watchdog gives up.
    pub(super) lease: Duration,
    pub(super) peers: Vec<PeerNotice>,
    #[serde(default)]
    pub(super) if_frozen: FreezeOrder,
}

/// The messages for one peer.
#[derive(Serialize, Deserialize)]
pub(super) struct PeerNotice {
    pub(super) to: String,
    pub(super) address: String,
    pub(super) frames: Vec<Frame>,
}

impl DeathNotice {
    fn of(host: LocalHost, for_clients: &[SocketAddr]) -> Self {
        let mut frames = BTreeMap::<NodeId, Vec<Frame>>::new();
        for (shard, notice) in
            host.replicas.each_group(|shard: &mut Shard| (shard.number(), shard.replica().death_notice()))
        {
            for message in notice {
                frames
                    .entry(message.to)
                    .or_default()
                    .push(Frame::PeerMessage { shard, peer_message: PeerMessage::Raft(message, None) });
            }
        }
        let placement = host.cluster.placement();
        let peer_notice = |(to, frames): (NodeId, _)| {
            placement.node(to.0).map(|peer| PeerNotice { to: peer.id.clone(), address: peer.peer.clone(), frames })
        };
        let lease = host.cluster.settings().timing.lease;
        // With one copy, a frozen node's clients have nowhere else to go.
        let for_clients = if placement.copies() > 1 { for_clients } else { &[] };
        Self {
            cluster: host.cluster.name.clone(),
            from: host.cluster.me.id.clone(),
            details: details(host.cluster, 0),
            lease,
            if_frozen: FreezeOrder::new(lease, for_clients),
            peers: frames.into_iter().filter_map(peer_notice).collect(),
        }
    }
}

/// The node's watchdog process.
pub(crate) struct Watchdog;

/// Any thread may have to stop it.
static WATCHDOG: ChildSlot = ChildSlot::new();

impl Watchdog {
    /// Starts the watchdog, and a task that keeps the watchdog's copy of the death notice up to date. The node listens
    /// on the addresses `for_clients`.
    pub(crate) fn spawn(host: LocalHost, for_clients: Vec<SocketAddr>, mut command: Command) {
        let warn =
            |error| tracing::warn!("no watchdog, so after a crash here, failover would wait for the lease: {error}");
        // A process group of its own keeps the watchdog from getting signals sent to the node's group.
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).process_group(0);
        let Ok(Some((pid, pipe))) = WATCHDOG.start(|| command.spawn()).map_err(warn) else { return };
        tracing::info!(pid = pid.as_raw_pid(), "started a watchdog");
        // Under Yama, a child needs this leave to borrow its parent's sockets. Without Yama, the call fails.
        _ = set_ptracer(PTracer::ProcessID(pid));
        tokio::spawn(async move { update_for_ever(host, &for_clients, pipe.into()).await.map_err(warn) });
    }

    /// Kills the watchdog, if there is one. A graceful shutdown has already released every lease.
    pub(crate) fn stop() {
        WATCHDOG.stop();
    }
}

async fn update_for_ever(
    host: LocalHost,
    for_clients: &[SocketAddr],
    pipe: std::os::fd::OwnedFd,
) -> io::Result<Infallible> {
    let (mut pipe, mut leader_changes, mut written) =
        (pipe::Sender::from_owned_fd(pipe)?, host.cluster.leader_changes.subscribe(), String::new());
    let mut placements = host.cluster.placements();
    loop {
        let line = serde_json::to_string(&DeathNotice::of(host, for_clients))? + "\n";
        if line != written {
            pipe.write_all(line.as_bytes()).await?;
            written = line;
        }
        tokio::time::sleep(DEBOUNCE).await;
        let changed = tokio::select! { it = leader_changes.changed() => it, it = placements.changed() => it };
        changed.map_err(io::Error::other)?;
    }
}

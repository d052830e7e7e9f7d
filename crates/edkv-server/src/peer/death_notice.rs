//! A node's *death notice*: the peer messages that free its followers from their promises, to be sent once it is dead.
//!
//! The node cannot send them itself, so it starts a [watchdog](super::watchdog) and writes the death notice down a pipe to
//! it, as a line of JSON, whenever that changes. A death notice that is out of date, or is never sent, costs only time.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use ed_raft::NodeId;
use edkv_core::Frame;
use edkv_core::replica::{PeerMessage, Shard};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use tokio::net::unix::pipe;

use super::handshake::details;
use crate::state::LocalHost;

/// The pause after each revision, in which a failover's many changes gather into the next.
const DEBOUNCE: Duration = Duration::from_millis(20);

#[derive(Serialize, Deserialize)]
pub(super) struct DeathNotice {
    /// What the node would say when it calls a peer.
    pub(super) cluster: String,
    pub(super) from: String,
    pub(super) details: String,
    /// After this long, the promises have run out by themselves.
    pub(super) lease: Duration,
    pub(super) peers: Vec<PeerNotice>,
}

/// All that is for one peer.
#[derive(Serialize, Deserialize)]
pub(super) struct PeerNotice {
    pub(super) to: String,
    pub(super) address: String,
    pub(super) frames: Vec<Frame>,
}

impl DeathNotice {
    fn of(host: LocalHost) -> Self {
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
        Self {
            cluster: host.cluster.name.clone(),
            from: host.cluster.me.id.clone(),
            details: details(host.cluster, 0),
            lease: host.cluster.settings().timing.lease,
            peers: frames.into_iter().filter_map(peer_notice).collect(),
        }
    }
}

/// The watchdog's process, as the node sees it.
pub(crate) struct Watchdog(Child);

impl Watchdog {
    /// Starts one, and a task that keeps its copy of the death notice up to date.
    pub(crate) fn spawn(host: LocalHost, mut command: Command) -> Option<Self> {
        let complain = |error| tracing::warn!("no watchdog, so a crash here would cost its shards a lease: {error}");
        // In a group of its own, it is spared any signal that is meant for the node's.
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).process_group(0);
        let mut child = command.spawn().map_err(complain).ok()?;
        tracing::info!(pid = child.id(), "started a watchdog");
        let pipe = child.stdin.take().expect("stdin is piped");
        tokio::spawn(async move { update_for_ever(host, pipe.into()).await.map_err(complain) });
        Some(Self(child))
    }

    /// Ends it, for a node that has stopped in good order and leaves nothing to be done.
    pub(crate) fn stop(mut self) {
        drop(self.0.kill().and_then(|()| self.0.wait()));
    }
}

async fn update_for_ever(host: LocalHost, pipe: std::os::fd::OwnedFd) -> io::Result<Infallible> {
    let (mut pipe, mut leader_infos, mut written) =
        (pipe::Sender::from_owned_fd(pipe)?, host.cluster.leader_changes.subscribe(), String::new());
    loop {
        let line = serde_json::to_string(&DeathNotice::of(host))? + "\n";
        if line != written {
            pipe.write_all(line.as_bytes()).await?;
            written = line;
        }
        tokio::time::sleep(DEBOUNCE).await;
        leader_infos.changed().await.map_err(io::Error::other)?;
    }
}

//! A node's *will*: the letters that free its followers from their promises, to be sent once it is dead.
//!
//! The node cannot send them itself, so it starts an [executor](super::executor) and writes the will down a pipe to
//! it, as a line of JSON, whenever that changes. A will that is out of date, or is never sent, costs only time.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use ed_raft::NodeId;
use edkv_core::Frame;
use edkv_core::replica::{Letter, Shard};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use tokio::net::unix::pipe;

use super::handshake::details;
use crate::node::Node;

/// The pause after each revision, in which a failover's many changes gather into the next.
const GATHER: Duration = Duration::from_millis(20);

#[derive(Serialize, Deserialize)]
pub(super) struct Will {
    /// What the node would say when it calls a peer.
    pub(super) cluster: String,
    pub(super) from: String,
    pub(super) details: String,
    /// After this long, the promises have run out by themselves.
    pub(super) lease: Duration,
    pub(super) bequests: Vec<Bequest>,
}

/// All that is for one peer.
#[derive(Serialize, Deserialize)]
pub(super) struct Bequest {
    pub(super) to: String,
    pub(super) address: String,
    pub(super) frames: Vec<Frame>,
}

impl Will {
    fn of(node: &Node) -> Self {
        let mut frames = BTreeMap::<NodeId, Vec<Frame>>::new();
        for (shard, will) in node.each_group(|shard: &mut Shard| (shard.number(), shard.replica().will())) {
            for message in will {
                frames
                    .entry(message.to)
                    .or_default()
                    .push(Frame::Letter { shard, letter: Letter::Raft(message, None) });
            }
        }
        let placement = node.placement();
        let bequest = |(to, frames): (NodeId, _)| {
            placement.node(to.0).map(|peer| Bequest { to: peer.id.clone(), address: peer.peer.clone(), frames })
        };
        Self {
            cluster: node.cluster_name.clone(),
            from: node.me.id.clone(),
            details: details(node, 0),
            lease: node.settings().timing.lease,
            bequests: frames.into_iter().filter_map(bequest).collect(),
        }
    }
}

/// The executor's process, as the node sees it.
pub(crate) struct Executor(Child);

impl Executor {
    /// Starts one, and a task that keeps its copy of the will up to date.
    pub(crate) fn appoint(node: &Arc<Node>, mut command: Command) -> Option<Self> {
        let complain = |error| tracing::warn!("no executor, so a crash here would cost its shards a lease: {error}");
        // In a group of its own, it is spared any signal that is meant for the node's.
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).process_group(0);
        let mut child = command.spawn().map_err(complain).ok()?;
        tracing::info!(pid = child.id(), "started an executor");
        let (node, pipe) = (node.clone(), child.stdin.take().expect("it was asked for"));
        tokio::spawn(async move { revise_for_ever(&node, pipe.into()).await.map_err(complain) });
        Some(Self(child))
    }

    /// Ends it, for a node that has stopped in good order and leaves nothing to be done.
    pub(crate) fn dismiss(mut self) {
        drop(self.0.kill().and_then(|()| self.0.wait()));
    }
}

async fn revise_for_ever(node: &Node, pipe: std::os::fd::OwnedFd) -> io::Result<Infallible> {
    let (mut pipe, mut reigns, mut written) =
        (pipe::Sender::from_owned_fd(pipe)?, node.leader_changes.subscribe(), String::new());
    loop {
        let line = serde_json::to_string(&Will::of(node))? + "\n";
        if line != written {
            pipe.write_all(line.as_bytes()).await?;
            written = line;
        }
        tokio::time::sleep(GATHER).await;
        reigns.changed().await.map_err(io::Error::other)?;
    }
}

//! The *watchdog*: a small process that waits for its node to die, and then sends the node's [death notice](super::death_notice).
//!
//! A death notice lets another leader serve at once, so all rests on its never being sent while the node can answer a client.
//! Nothing on the network can show that: a proxy or a firewall may close and refuse connections for a node that is
//! well. But the node is this process's parent, and the kernel gives an orphan a new parent only when every thread of
//! the old one has left its program for good.
//!
//! The end of the pipe says when to look, and proves nothing. A node whose disk has failed closes it a moment before
//! its last threads stop.

use std::io::{self, BufRead};
use std::os::unix::process::parent_id;
use std::sync::Arc;
use std::time::Duration;

use edkv_secure::PeerTls;
use tokio::io::AsyncWriteExt;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::death_notice::{DeathNotice, PeerNotice};
use super::preamble::{connect, read_line, send};
use crate::threads;

/// How often it looks at its parent, once the pipe has ended.
const PARENT_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The whole life of a watchdog, whose standard input is the pipe from its node. It outlives that by a lease at most.
pub fn run_watchdog(tls: Option<PeerTls>) -> io::Result<()> {
    let node = parent_id();
    let runtime = threads::runtime()?;
    let outcome = runtime.block_on(async {
        // A service manager sends this to whatever a dead service has left behind, which is just when there is work.
        let _ignored = signal(SignalKind::terminate())?;
        // The node may have died in the middle of a line.
        let notices = io::stdin().lock().split(b'\n').map_while(Result::ok);
        let Some(notice) = notices.filter_map(|line| serde_json::from_slice::<DeathNotice>(&line).ok()).last() else {
            return Ok(());
        };
        let lease = notice.lease;
        let execute = async {
            while parent_id() == node {
                sleep(PARENT_POLL_INTERVAL).await;
            }
            deliver_all(notice, tls).await;
        };
        Ok(timeout(lease, execute).await?)
    });
    // A peer's name may still be being looked up.
    runtime.shutdown_background();
    outcome
}

async fn deliver_all(mut notice: DeathNotice, tls: Option<PeerTls>) {
    let peers = std::mem::take(&mut notice.peers);
    let shared = Arc::new((notice, tls));
    let call = |peer_notice| {
        let shared = shared.clone();
        async move { deliver(&shared.0, shared.1.as_ref(), peer_notice).await }
    };
    peers.into_iter().map(call).collect::<JoinSet<_>>().join_all().await;
}

async fn deliver(notice: &DeathNotice, tls: Option<&PeerTls>, peer_notice: PeerNotice) -> io::Result<()> {
    let mut stream =
        connect(&peer_notice.address, tls, [&notice.cluster, &notice.from, &peer_notice.to], &notice.details).await?;
    let mut packet = Vec::new();
    peer_notice.frames.iter().for_each(|frame| frame.encode(&mut packet));
    // The peer messages do not wait for the welcome. But hanging up with it unread would reset the connection.
    send(&mut stream, packet).await?;
    read_line(&mut stream).await?;
    stream.shutdown().await
}

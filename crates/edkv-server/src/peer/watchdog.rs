//! The *watchdog*: a small child process that sends the node's [death notice](super::death_notice) once the node is
//! dead. The watchdog also frees the clients of a node that is [frozen](super::frozen).
//!
//! A death notice lets another leader serve at once, so it must never be sent while the node can still answer a client.
//! The network cannot prove that: a proxy or a firewall may refuse connections to a healthy node. The proof is a change
//! of the watchdog's parent id, which the kernel makes only after every thread of the node has exited.
//!
//! The end of the pipe from the node only says when to start checking. A node whose disk has failed closes the pipe a
//! moment before its last threads stop.

use std::io::{self, BufRead};
use std::os::unix::process::parent_id;
use std::sync::Arc;
use std::time::Duration;

use edkv_secure::PeerTls;
use edkv_wire::Versions;
use tokio::io::AsyncWriteExt;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::death_notice::{DeathNotice, PeerNotice};
use super::frozen::{self, FreezeOrder};
use super::lines::{read_line, send};
use super::preamble::connect;
use crate::threads::{self, Slice};

/// How often the parent id is checked, once the pipe has closed.
const PARENT_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The watchdog's main function. Standard input is the pipe from the node. Returns at most one lease after the pipe
/// closes.
pub fn run_watchdog(tls: Option<PeerTls>) -> io::Result<()> {
    let node = parent_id();
    let (order, orders) = tokio::sync::watch::channel(FreezeOrder::default());
    if let Some(node) = rustix::process::getppid() {
        threads::spawn("frozen".into(), Slice::BACKGROUND, move || _ = frozen::watch_for_ever(node, &orders))?;
    }
    let runtime = threads::runtime()?;
    runtime.block_on(async {
        // Ignore SIGTERM. A service manager sends it to a dead service's remaining processes, just when the notice is
        // due.
        let _ignored = signal(SignalKind::terminate())?;
        // Use the last complete line: the node may have died in the middle of one.
        let notices = io::stdin().lock().split(b'\n').map_while(Result::ok);
        let notices = notices.filter_map(|line| serde_json::from_slice::<DeathNotice>(&line).ok());
        let Some(notice) = notices.inspect(|it| _ = order.send_replace(it.if_frozen.clone())).last() else {
            return Ok(());
        };
        let lease = notice.lease;
        let execute = async {
            while parent_id() == node {
                sleep(PARENT_POLL_INTERVAL).await;
            }
            // The certificate may have been renewed since the node started.
            tls.iter().for_each(|tls| _ = tls.certificate().reload());
            deliver_all(notice, tls).await;
        };
        Ok(timeout(lease, execute).await?)
    })
}

async fn deliver_all(mut notice: DeathNotice, tls: Option<PeerTls>) {
    let peers = std::mem::take(&mut notice.peers);
    let shared = Arc::new((notice, tls));
    let send_one = |peer_notice| {
        let shared = shared.clone();
        async move { deliver(&shared.0, shared.1.as_ref(), peer_notice).await }
    };
    peers.into_iter().map(send_one).collect::<JoinSet<_>>().join_all().await;
}

async fn deliver(notice: &DeathNotice, tls: Option<&PeerTls>, peer_notice: PeerNotice) -> io::Result<()> {
    let (DeathNotice { cluster, from, details, .. }, to) = (notice, &peer_notice.to);
    let greeting = format!("edkv-peer {} {cluster} {from} {to}", Versions::of_build());
    let (mut stream, _) = connect(&peer_notice.address, tls, &greeting, to, details).await?;
    let mut packet = Vec::new();
    peer_notice.frames.iter().for_each(|frame| frame.encode(&mut packet));
    // Send without waiting for `welcome`, but read it before closing: unread input would reset the connection.
    send(&mut stream, packet).await?;
    read_line(&mut stream).await?;
    stream.shutdown().await
}

//! Exchanges [the record of an import](crate::state::Imported) with the other nodes, so that no later leader lets a running
//! import undo another client's write.
//!
//! The node that notes the write tells most nodes, and a new leader asks most nodes. So some node does both.

use std::io;
use std::time::Duration;

use ed_raft::NodeId;
use edkv_secure::Stream;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::backup_points::{read, write};
use super::handshake::{IMPORTS, dial_once};
use super::preamble::HANDSHAKE_TIMEOUT;
use crate::state::Cluster;

/// How long the nodes are given after most have answered. Writes wait meanwhile.
const GRACE_PERIOD: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// Makes an exchange whenever a write waits for one.
pub(crate) async fn exchange_import_records(cluster: &'static Cluster) {
    loop {
        cluster.imported.exchange_wanted.notified().await;
        while let Some(exchange) = cluster.imported.begin_exchange() {
            let (placement, record) = (cluster.placement(), exchange.record);
            let others = placement.nodes.iter().map(|node| NodeId(node.number)).filter(|&node| node != cluster.id());
            let mut calls = JoinSet::from_iter(others.map(|node| call(cluster, node, record)));
            for _ in 0..placement.nodes.len() / 2 {
                calls.join_next().await;
            }
            drop(timeout(GRACE_PERIOD, calls.join_all()).await);
            cluster.imported.end_exchange(exchange);
        }
    }
}

/// Tries until `node` has answered, or has refused the call, as `8d601802` does.
async fn call(cluster: &Cluster, node: NodeId, record: [u64; 2]) {
    let attempt = async || {
        let (mut stream, _) = dial_once(cluster, node, IMPORTS).await?;
        write(&mut stream, &record).await?;
        read(&mut stream).await
    };
    loop {
        match timeout(2 * HANDSHAKE_TIMEOUT, attempt()).await {
            Ok(Ok(theirs)) => {
                cluster.imported.hear(theirs);
                return;
            }
            Ok(Err(error)) if matches!(error.kind(), io::ErrorKind::PermissionDenied | io::ErrorKind::NotFound) => {
                return;
            }
            _ => sleep(RETRY_PAUSE).await,
        }
    }
}

/// The other node's side of a [`call`].
pub(super) async fn answer_call(cluster: &Cluster, mut stream: Stream) -> io::Result<()> {
    let theirs = timeout(HANDSHAKE_TIMEOUT, read(&mut stream)).await??;
    write(&mut stream, &cluster.imported.hear(theirs)).await
}

//! Spreading news of leaders, so that any node can point a client to any shard.
//!
//! Each node tells four neighbours whatever it learns, and all that it knows when it connects. When no leader changes,
//! nothing is sent.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use ed_raft::NodeId;
use edkv_cluster::Placement;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::Frame;
use super::handshake::dial;
use crate::node::Node;

/// The pause after each frame, in which a failover's many changes gather into the next.
const GATHER: Duration = Duration::from_millis(10);

/// Starts a task for each neighbour.
pub(crate) fn gossip(node: &Arc<Node>) {
    for neighbour in neighbours(&node.placement(), node.me.number) {
        let node = node.clone();
        tokio::spawn(async move {
            loop {
                if let Err(error) = tell(&node, neighbour).await {
                    tracing::debug!("lost the connection to neighbour {neighbour}: {error}");
                }
            }
        });
    }
}

/// The node in place `i` tells those in places `3i + 1` to `3i + 3`, so news crosses 1,000 nodes in seven steps, and
/// comes to each from three far-apart places. It also tells the next in line, which keeps small clusters connected.
fn neighbours(placement: &Placement, me: u32) -> BTreeSet<NodeId> {
    let nodes = &placement.nodes;
    let i = nodes.partition_point(|node| node.number < me);
    let numbers = [i + 1, 3 * i + 1, 3 * i + 2, 3 * i + 3].map(|place| nodes[place % nodes.len()].number);
    numbers.into_iter().filter(|&number| number != me).map(NodeId).collect()
}

async fn tell(node: &Node, neighbour: NodeId) -> io::Result<()> {
    let mut stream = dial(node, neighbour, 0, || ()).await;
    let (mut table, mut told) = (node.leaders.subscribe(), 0);
    loop {
        let mut packet = Vec::new();
        Frame::Reigns(table.borrow_and_update().since(&mut told)).encode(&mut packet);
        stream.write_all(&packet).await?;
        tokio::time::sleep(GATHER).await;
        tokio::select! {
            changed = table.changed() => changed.map_err(io::Error::other)?,
            ended = stream.read_u8() => return ended.map(drop),
        }
    }
}

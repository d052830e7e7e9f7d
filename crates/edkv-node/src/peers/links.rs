//! A lane's connections to its peers. Sending never waits: what a peer cannot take is dropped, as a network would
//! drop it, and the protocol sends it again.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;
use std::sync::Arc;

use ed_raft::NodeId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Notify;

use super::Frame;
use super::handshake::dial;
use crate::node::Node;

/// The most that may wait for one peer, apart from the last frame.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// A buffer that has grown beyond this is not kept for use again.
const KEPT_BYTES: usize = 2 << 20;

pub(crate) struct Links {
    node: Arc<Node>,
    lane: usize,
    links: BTreeMap<NodeId, Rc<Link>>,
}

#[derive(Default)]
struct Link {
    queued: RefCell<Vec<u8>>,
    bell: Notify,
}

impl Links {
    /// Dials every peer at once. Followers have nothing to say to each other until an election, and no time then.
    pub(crate) fn new(node: Arc<Node>, lane: usize) -> Self {
        let peers = node.placement().peers_of(node.me.number);
        let mut links = Self { node, lane, links: BTreeMap::new() };
        for peer in peers {
            links.to(NodeId(peer));
        }
        links
    }

    /// Queues a frame until the next [`Self::flush`].
    pub(crate) fn send(&mut self, to: NodeId, frame: &Frame) {
        let mut queued = self.to(to).queued.borrow_mut();
        if queued.len() < MAX_QUEUED_BYTES {
            frame.encode(&mut queued);
        }
    }

    pub(crate) fn flush(&self) {
        self.links.values().filter(|link| !link.queued.borrow().is_empty()).for_each(|link| link.bell.notify_one());
    }

    fn to(&mut self, peer: NodeId) -> &Link {
        self.links.entry(peer).or_insert_with(|| {
            let link = Rc::new(Link::default());
            tokio::task::spawn_local(link.clone().run(self.node.clone(), peer, self.lane));
            link
        })
    }
}

impl Link {
    async fn run(self: Rc<Self>, node: Arc<Node>, peer: NodeId, lane: usize) {
        loop {
            let stream = dial(&node, peer, lane, || drop(self.queued.take())).await;
            let Err(error) = self.pump(&node, stream).await;
            tracing::debug!("lost a connection to node {peer}: {error}");
        }
    }

    async fn pump(&self, node: &Node, mut stream: TcpStream) -> io::Result<std::convert::Infallible> {
        let mut packet = Vec::new();
        loop {
            std::mem::swap(&mut packet, &mut self.queued.borrow_mut());
            if !packet.is_empty() {
                stream.write_all(&packet).await?;
                node.metrics.peer_packets.inc();
                packet.clear();
                packet.shrink_to(KEPT_BYTES);
            }
            tokio::select! {
                biased;
                () = self.bell.notified() => {}
                // The peer never speaks, so this ends only when the connection does.
                ended = stream.read_u8() => return Err(ended.err().unwrap_or(io::ErrorKind::InvalidData.into())),
            }
        }
    }
}

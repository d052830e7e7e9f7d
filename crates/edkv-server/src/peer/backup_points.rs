//! The connections on which one node takes [backup points](edkv_core::backup) from the others.
//!
//! The node dials each leader for the purpose, since it may share no shard with that leader, and since a request must not
//! queue behind entries while syncs are held. Each request and each reply is one frame.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use ed_raft::{NodeId, Time};
use edkv_core::backup::{self, Answering, Ask, Leaders, PointsPlan};
use edkv_core::framing::{self, HEADER_BYTES, Header};
use edkv_secure::Stream;
use edkv_wire::Receipt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::AsyncReadExt;
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::handshake::{BACKUP_POINTS, dial_once};
use super::lines::send;
use super::preamble::HANDSHAKE_TIMEOUT;
use crate::clock;
use crate::state::LocalHost;
use crate::threads::{self, Slice};

/// Several times the size of a receipt for every possible shard.
const MAX_BODY_BYTES: usize = 2 << 20;
/// How often a leader looks at its barriers. No client waits for this.
const POLL_EVERY: Duration = Duration::from_millis(2);

enum Link {
    /// To the node itself.
    Local,
    Remote(Box<Stream>),
}

struct Connected {
    host: LocalHost,
    /// A link that has failed or been late is dropped, so that no reply passes for the reply to a later request.
    links: BTreeMap<NodeId, Link>,
}

/// Takes the points on a thread of its own, where handshakes delay no client and no client delays a release.
pub(crate) fn take_points(host: LocalHost, plan: PointsPlan) -> io::Result<oneshot::Receiver<Vec<Receipt>>> {
    let (sender, points) = oneshot::channel();
    let runtime = threads::runtime()?;
    let taking = async move {
        let placement = host.cluster.placement();
        let numbered = |(id, shards): (String, _)| Some((NodeId(placement.node_named(&id)?.number), shards));
        let shards: Vec<_> = plan.leaders.into_iter().filter_map(numbered).collect();
        let mut leaders = Connected::to(host, shards.iter().map(|&(node, _)| node)).await;
        drop(sender.send(backup::take_points(&mut leaders, shards, plan.may_lack_shards, plan.patience).await));
    };
    threads::spawn("backup".into(), Slice::URGENT, move || runtime.block_on(taking))?;
    Ok(points)
}

/// A leader's side. Answers requests until the connection ends.
pub(super) async fn answer_all(host: LocalHost, mut stream: Stream) -> io::Result<()> {
    loop {
        let ask = read(&mut stream).await?;
        write(&mut stream, &answer(host, ask).await).await?;
    }
}

async fn answer(host: LocalHost, ask: Ask) -> Vec<Receipt> {
    let mut answering = Answering::begin(&host, ask);
    loop {
        match answering.poll(&host) {
            Some(reply) => return reply,
            None => sleep(POLL_EVERY).await,
        }
    }
}

impl Connected {
    async fn to(host: LocalHost, nodes: impl Iterator<Item = NodeId>) -> Self {
        let dial = |node| async move {
            if node == host.cluster.id() {
                return Some((node, Link::Local));
            }
            let (stream, _) =
                timeout(HANDSHAKE_TIMEOUT, dial_once(host.cluster, node, BACKUP_POINTS)).await.ok()?.ok()?;
            Some((node, Link::Remote(Box::new(stream))))
        };
        Self { host, links: JoinSet::from_iter(nodes.map(dial)).join_all().await.into_iter().flatten().collect() }
    }
}

impl Leaders for Connected {
    fn now(&self) -> Time {
        clock::now().time
    }

    async fn ask(&mut self, asks: Vec<(NodeId, Ask)>, patience: Duration) -> Vec<(NodeId, Vec<Receipt>)> {
        let (host, mut asking, mut replies) = (self.host, JoinSet::new(), Vec::new());
        for (node, ask) in asks {
            let Some(mut link) = self.links.remove(&node) else { continue };
            asking.spawn(async move {
                let reply = timeout(patience, link.call(host, ask)).await.ok()?.ok()?;
                Some((node, link, reply))
            });
        }
        for (node, link, reply) in asking.join_all().await.into_iter().flatten() {
            self.links.insert(node, link);
            replies.push((node, reply));
        }
        replies
    }
}

impl Link {
    async fn call(&mut self, host: LocalHost, ask: Ask) -> io::Result<Vec<Receipt>> {
        let Self::Remote(stream) = self else { return Ok(answer(host, ask).await) };
        write(stream, &ask).await?;
        read(stream).await
    }
}

pub(super) async fn write(stream: &mut Stream, value: &impl Serialize) -> io::Result<()> {
    let mut frame = Vec::new();
    framing::encode(value, &mut frame);
    send(stream, frame).await
}

pub(super) async fn read<T: DeserializeOwned>(stream: &mut Stream) -> io::Result<T> {
    let mut header = [0; HEADER_BYTES];
    stream.read_exact(&mut header).await?;
    let header = Header::decode(header, MAX_BODY_BYTES).map_err(io::Error::other)?;
    let mut body = vec![0; header.body_bytes];
    stream.read_exact(&mut body).await?;
    header.decode_body(&body).map_err(io::Error::other)
}

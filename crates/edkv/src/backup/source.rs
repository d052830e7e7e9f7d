//! The cluster as the source of a backup: `ED.STATUS` and `ED.BACKUP`, over sockets.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use edkv_client::{Client, Connection, NodeInfo};
use edkv_copy::{Clock, Node, ShardStream, Source, Survey};
use edkv_core::backup::{Changes, PointsPlan, TrailEnd};
use edkv_wire::resp::Reply;
use edkv_wire::{ErrorReply, Receipt};
use serde::de::DeserializeOwned;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use crate::cluster_status::ClusterStatus;
use crate::node::placement;

/// The pause before resending a command after `TRYAGAIN`.
const RETRY_PAUSE: Duration = Duration::from_millis(2);

/// A socket that several copies may use. It is `None` after a call that failed, whose reply may still come.
type Socket = Arc<Mutex<Option<Connection>>>;

pub(super) struct Nodes<'a> {
    client: &'a Client,
    timeout: Duration,
    began: Instant,
    /// The cluster's nodes, as the last survey found them.
    known: RefCell<Vec<NodeInfo>>,
    /// The socket that each node's shared streams use.
    shared_sockets: RefCell<BTreeMap<String, Socket>>,
}

/// A connection on which `TRYAGAIN` is retried, and any other error reply or a timeout is an error.
pub(super) struct NodeConnection {
    node: String,
    socket: Socket,
    /// What each request begins with. On a shared socket, that includes the copy's number.
    prefix: Vec<Vec<u8>>,
    /// Set by a call that failed or was cancelled. Its reply may have held keys, so the copy cannot go on.
    has_failed: bool,
    time_limit: Duration,
}

impl<'a> Nodes<'a> {
    pub(super) fn new(client: &'a Client, timeout: Duration) -> Self {
        let (known, shared_sockets) = (client.nodes().into(), RefCell::default());
        Self { client, timeout, began: Instant::now(), known, shared_sockets }
    }
}

impl Clock for Nodes<'_> {
    fn now(&self) -> Duration {
        self.began.elapsed()
    }

    fn unix_ms(&self) -> u64 {
        super::unix_ms()
    }

    async fn sleep(&self, time: Duration) {
        sleep(time).await;
    }
}

impl Source for Nodes<'_> {
    type Stream = NodeConnection;

    async fn survey(&self) -> Survey {
        let mut known = self.known.borrow().clone();
        let status = ClusterStatus::follow(self.client, &mut known, self.timeout).await;
        self.known.replace(known);
        let nodes = status.nodes.iter().map(|node| Node {
            id: node.info.id.clone(),
            address: node.info.address.clone(),
            is_ready: node.is_ready(),
            is_crowded: node.is_crowded(),
            replicas: node.replicas().filter(|_| !status.outsiders.contains(&node.info.id)).cloned().collect(),
        });
        Survey::new(status.cluster_id().parse().ok().map(|id| (status.cluster().to_owned(), id)), nodes.collect())
    }

    async fn shard_count(&self) -> Option<u32> {
        Some(placement::latest(self.client, &[], self.timeout).await.ok()?.slots.shard_count())
    }

    async fn open(&self, node: &Node, shard: u32, shards: u32, shared: bool) -> Result<(NodeConnection, Receipt)> {
        let socket = shared.then(|| self.shared_sockets.borrow_mut().entry(node.id.clone()).or_default().clone());
        let mut connection = NodeConnection::open(self.client, node, socket, self.timeout).await?;
        let reply = connection.call(&[b"BEGIN", shard.to_string().as_bytes(), shards.to_string().as_bytes()]).await?;
        Ok((connection, Receipt::parse(&reply.unwrap_or_default())?))
    }

    async fn take_points(&self, node: &Node, plan: PointsPlan) -> Result<Vec<Receipt>> {
        // The node's waits for the leaders add up to less than this.
        let mut connection = NodeConnection::open(self.client, node, None, 4 * self.timeout).await?;
        connection.ask(&[b"POINTS", &postcard::to_stdvec(&plan)?]).await
    }
}

impl ShardStream for NodeConnection {
    async fn next_chunk(&mut self) -> Result<Option<Vec<u8>>> {
        self.call(&[b"NEXT"]).await
    }

    async fn changes(&mut self) -> Result<Result<Changes, TrailEnd>> {
        self.ask(&[b"CHANGES"]).await
    }

    async fn unfollow(&mut self) {
        drop(self.call(&[b"UNFOLLOW"]).await);
    }
}

impl NodeConnection {
    /// Uses the `shared` socket if one is given, and connects that unless it is connected.
    async fn open(client: &Client, node: &Node, shared: Option<Socket>, time_limit: Duration) -> Result<Self> {
        let mut prefix = vec![b"ED.BACKUP".to_vec()];
        if shared.is_some() {
            prefix.extend([b"COPY".to_vec(), fastrand::u64(1..1 << 62).to_string().into_bytes()]);
        }
        let socket = shared.unwrap_or_default();
        if let connection @ None = &mut *socket.lock().await {
            let opened = async { anyhow::Ok(timeout(time_limit, client.connection_to(&node.address)).await??) };
            *connection = Some(opened.await.with_context(|| format!("cannot reach {}", node.id))?);
        }
        Ok(Self { node: node.id.clone(), socket, prefix, has_failed: false, time_limit })
    }

    /// Sends `ED.BACKUP` with `words`. Returns the reply if that is a bulk string, and otherwise `None`.
    async fn call(&mut self, words: &[&[u8]]) -> Result<Option<Vec<u8>>> {
        ensure!(!std::mem::replace(&mut self.has_failed, true), "the connection to {} has failed", self.node);
        let asking = async {
            loop {
                match self.send(words).await?? {
                    Reply::Error(ErrorReply::TryAgain(_)) => sleep(RETRY_PAUSE).await,
                    Reply::Error(error) => bail!(error),
                    Reply::Bulk(bytes) => return Ok(Some(bytes)),
                    _ => return Ok(None),
                }
            }
        };
        let answer = timeout(self.time_limit, asking).await.unwrap_or_else(|late| Err(late.into()));
        self.has_failed = answer.is_err();
        answer.with_context(|| format!("ED.BACKUP failed at {}", self.node))
    }

    /// The exchange has a task of its own, so that a copy which is dropped leaves no reply on a shared socket.
    fn send(&self, words: &[&[u8]]) -> tokio::task::JoinHandle<Result<Reply>> {
        let args = Vec::from_iter(self.prefix.iter().cloned().chain(words.iter().map(|word| word.to_vec())));
        let (socket, time_limit) = (self.socket.clone(), self.time_limit);
        tokio::spawn(async move {
            let mut socket = socket.lock().await;
            let mut connection = socket.take().context("the connection has failed")?;
            let reply = timeout(time_limit, connection.call(&args)).await??;
            *socket = Some(connection);
            Ok(reply)
        })
    }

    /// Like [`Self::call`], for a reply that is a value in postcard, or nil until the node has the value.
    async fn ask<T: DeserializeOwned>(&mut self, words: &[&[u8]]) -> Result<T> {
        let began = Instant::now();
        let reply = loop {
            match self.call(words).await? {
                Some(reply) => break reply,
                None => ensure!(began.elapsed() < self.time_limit, "{} is late", self.node),
            }
            sleep(RETRY_PAUSE).await;
        };
        edkv_core::framing::decode(&reply).with_context(|| format!("cannot use the reply of {}", self.node))
    }
}

impl Drop for NodeConnection {
    /// A shared socket stays open, so the node must be told that the copy has ended.
    fn drop(&mut self) {
        if self.prefix.len() > 1 {
            drop(self.send(&[]));
        }
    }
}

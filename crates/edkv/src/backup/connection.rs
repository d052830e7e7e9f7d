//! Sending `ED.BACKUP` to one node.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use edkv_client::{Client, Connection, NodeInfo};
use edkv_wire::ErrorReply;
use edkv_wire::resp::Reply;
use serde::de::DeserializeOwned;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

/// The pause before resending a command after `TRYAGAIN`.
const RETRY_PAUSE: Duration = Duration::from_millis(2);

/// A socket that several copies may use. It is `None` after a call that failed, whose reply may still come.
pub(super) type Socket = Arc<Mutex<Option<Connection>>>;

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

impl NodeConnection {
    /// Uses the `shared` socket if one is given, and connects that unless it is connected.
    pub(super) async fn open(
        client: &Client,
        node: &NodeInfo,
        shared: Option<Socket>,
        time_limit: Duration,
    ) -> Result<Self> {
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
    pub(super) async fn call(&mut self, words: &[&[u8]]) -> Result<Option<Vec<u8>>> {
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
    pub(super) async fn ask<T: DeserializeOwned>(&mut self, words: &[&[u8]]) -> Result<T> {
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

//! `edkv backup` and `edkv recover`.

pub(crate) mod backup;
pub(crate) mod recover;

use std::time::Duration;

use anyhow::{Context, Result, bail};
use edkv_client::{Client, Connection, NodeInfo};
use edkv_wire::ErrorReply;
use edkv_wire::resp::Reply;
use tokio::time::{sleep, timeout};

/// The pause before resending a command after `TRYAGAIN`.
const RETRY_PAUSE: Duration = Duration::from_millis(2);

/// A connection to one node, on which `TRYAGAIN` is retried, and any other error reply or a timeout is an error.
struct NodeConnection<'a> {
    node: &'a NodeInfo,
    connection: Connection,
    time_limit: Duration,
}

impl<'a> NodeConnection<'a> {
    async fn open(client: &Client, node: &'a NodeInfo, time_limit: Duration) -> Result<Self> {
        let opened = async { anyhow::Ok(timeout(time_limit, client.connection_to(&node.address)).await??) };
        Ok(Self { node, connection: opened.await.with_context(|| format!("cannot reach {}", node.id))?, time_limit })
    }

    /// Sends a command. Returns the reply if that is a bulk string, and otherwise `None`.
    async fn call(&mut self, args: &[&[u8]]) -> Result<Option<Vec<u8>>> {
        let asking = async {
            loop {
                match self.connection.call(args).await? {
                    Reply::Error(ErrorReply::TryAgain(_)) => sleep(RETRY_PAUSE).await,
                    Reply::Error(error) => bail!(error),
                    Reply::Bulk(bytes) => return Ok(Some(bytes)),
                    _ => return Ok(None),
                }
            }
        };
        let answer = timeout(self.time_limit, asking).await.unwrap_or_else(|late| Err(late.into()));
        answer.with_context(|| format!("{} failed at {}", args[0].escape_ascii(), self.node.id))
    }

    /// Sends a command whose reply must be text.
    async fn ask(&mut self, words: &[&str]) -> Result<String> {
        let reply = self.call(&words.iter().map(|word| word.as_bytes()).collect::<Vec<_>>()).await?;
        Ok(String::from_utf8(reply.with_context(|| format!("the reply to {} is not text", words[0]))?)?)
    }
}

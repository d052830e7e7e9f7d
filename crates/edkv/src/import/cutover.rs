//! The record of a migration's last import, which keeps a later import from undoing the application's writes.
//!
//! The record is a digest of where every shard's log ended, and every node keeps it. If any log has grown since, the cluster
//! is *in use*. An expiry or an election counts too, since the import cannot tell those from a write.
//!
//! A cluster may have lost the record, or have had its cutover on a build that kept none. So the keys of a cluster with no
//! record count as the application's too, unless an import has found that cluster empty.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use edkv_client::{Client, NodeInfo, Reply};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use tokio::time::{sleep, timeout};

use crate::cluster_status::{MAX_ASKING, NODE_TIMEOUT};

/// The digest that stands for no finished import.
const NONE: u64 = 0;
/// The record of a cluster that an import has found empty, and that has had no last import yet.
const BEGUN: [u64; 2] = [0, 1];
/// The record of a restored cluster. No logs have this digest, so the cluster is in use.
const RESTORED: [u64; 2] = [1, 1 << 33];
/// How often a node is asked whether it has saved the record.
const POLL_EVERY: Duration = Duration::from_millis(10);

pub(super) struct Cutover<'a> {
    client: &'a Client,
    time_limit: Duration,
    /// A serial number and a digest. Of two records, the one with the higher number holds.
    record: [u64; 2],
}

/// Tells later imports that the cluster's keys are from a backup.
pub(crate) async fn note_restore(client: &Client, time_limit: Duration) -> Result<()> {
    Cutover { client, time_limit, record: RESTORED }.exchange().await.map(drop)
}

impl<'a> Cutover<'a> {
    pub(super) async fn read(client: &'a Client, time_limit: Duration) -> Result<Self> {
        let mut cutover = Self { client, time_limit, record: [0, NONE] };
        cutover.record = cutover.exchange().await?;
        Ok(cutover)
    }

    /// Whether a last import has ever finished, even if a later run has been interrupted.
    pub(super) fn was_reached(&self) -> bool {
        self.record[0] > 0
    }

    /// Whether nothing says who has written the cluster's keys.
    pub(super) fn is_unknown(&self) -> bool {
        self.record < BEGUN
    }

    pub(super) async fn has_been_used_since(&self) -> Result<bool> {
        Ok(self.was_reached() && self.record[1] != NONE && self.record[1] != self.digest().await?)
    }

    /// Records that every key is an import's. Call this before the import's first write, or an import that was interrupted
    /// could not be run again.
    pub(super) async fn begin(&mut self) -> Result<()> {
        if !self.was_reached() {
            self.record = BEGUN;
            return self.exchange().await.map(drop);
        }
        if self.record[1] == NONE { Ok(()) } else { self.replace(NONE).await }
    }

    pub(super) async fn record(&mut self) -> Result<()> {
        self.replace(self.digest().await?).await
    }

    async fn replace(&mut self, digest: u64) -> Result<()> {
        self.record = [self.record[0] + 1, digest];
        self.exchange().await.map(drop)
    }

    async fn digest(&self) -> Result<u64> {
        let keys = (0..self.client.shard_count()).filter_map(|shard| self.client.key_for_shard(shard));
        let marks = try_join_all(keys.map(|key| self.client.mark(key))).await?;
        let ends =
            String::from_iter(marks.iter().map(|mark| format!("{} {} ", mark.receipt.epoch, mark.receipt.index)));
        Ok(1 + u64::from(crc32fast::hash(ends.as_bytes())))
    }

    /// Gives the record to every node that answers, and returns the latest that any has. Fails unless most nodes answer.
    async fn exchange(&self) -> Result<[u64; 2]> {
        let nodes = self.client.nodes();
        let asking = stream::iter(&nodes).map(|node| self.exchange_with(node)).buffer_unordered(MAX_ASKING);
        let (mut latest, mut failures) = (self.record, 0);
        for answer in asking.collect::<Vec<_>>().await {
            match answer {
                Ok(record) => latest = latest.max(record),
                Err(error) if 2 * (failures + 1) >= nodes.len() => {
                    return Err(error.context("too few nodes answer about the record of the last import"));
                }
                Err(_) => failures += 1,
            }
        }
        Ok(latest)
    }

    async fn exchange_with(&self, node: &NodeInfo) -> Result<[u64; 2]> {
        let [serial, digest] = self.record.map(|number| number.to_string());
        let asking = async {
            let mut connection = timeout(NODE_TIMEOUT, self.client.connection_to(&node.address)).await??;
            loop {
                let saved = match connection.call(&["ED.IMPORTED", &serial, &digest]).await? {
                    // During an upgrade, some nodes keep no record.
                    Reply::Error(error) if error.to_string().starts_with("ERR unknown command") => self.record,
                    Reply::Error(error) => bail!(error),
                    reply => parse(&reply).context("its reply is malformed")?,
                };
                if saved >= self.record {
                    return Ok(saved);
                }
                sleep(POLL_EVERY).await;
            }
        };
        let answer = timeout(self.time_limit, asking).await.unwrap_or_else(|late| Err(late.into()));
        answer.with_context(|| format!("ED.IMPORTED failed at {}", node.id))
    }
}

fn parse(reply: &Reply) -> Option<[u64; 2]> {
    let [serial, digest] = reply.as_array()? else { return None };
    Some([serial.as_int()?, digest.as_int()?])
}

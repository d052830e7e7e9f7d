//! The record of a migration, which keeps a later import from undoing the application's writes. Every node keeps it.
//!
//! An import begins the record when the cluster has no writes to lose. From then on, a node notes in its copy that any other
//! client has written, before it takes that write, and then refuses the import's writes. The cluster is *in use* unless every
//! node shows that there was no such write.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use edkv_client::{Client, NodeInfo, Reply};
use edkv_wire::import::USED;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use tokio::time::{sleep, timeout};

use super::target::Target;
use crate::cluster_status::{MAX_ASKING, NODE_TIMEOUT};

/// How often a node is asked whether it has saved the record.
const POLL_EVERY: Duration = Duration::from_millis(10);

/// What the record says.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// The cluster has no record, or one that may have missed writes, since a node lacks it or does not answer.
    Unknown,
    /// Only imports have written, on the nodes whose ids have this checksum. A removed node takes its copy with it.
    Begun(u32),
    /// The last import has finished, and left logs whose ends had this digest. Any later entry counts as use, even an
    /// expiry or an election.
    Finished(u32),
    /// Another client has written, or the cluster's keys are from a backup.
    Used,
}

impl Stage {
    fn encode(self) -> u64 {
        match self {
            Self::Unknown => 0,
            Self::Begun(nodes) => (1 << 32) | u64::from(nodes),
            Self::Finished(digest) => (3 << 32) | u64::from(digest),
            Self::Used => USED,
        }
    }

    fn decode(number: u64) -> Self {
        match number >> 32 {
            0 => Self::Unknown,
            1 => Self::Begun(number as u32),
            3 => Self::Finished(number as u32),
            _ => Self::Used,
        }
    }

    fn begun_on(client: &Client) -> Self {
        Self::Begun(client.nodes().iter().map(|node| crc32fast::hash(node.id.as_bytes())).fold(0, u32::wrapping_add))
    }
}

pub(super) struct Cutover<'a> {
    client: &'a Client,
    time_limit: Duration,
    /// A serial number and a [`Stage`]. Of two records, the one with the higher number holds.
    record: [u64; 2],
    /// What the record proved when it was read.
    stage: Stage,
}

/// Tells later imports that the cluster's keys are from a backup.
pub(crate) async fn note_restore(client: &Client, time_limit: Duration) -> Result<()> {
    Cutover { client, time_limit, record: [1, Stage::Used.encode()], stage: Stage::Used }.exchange().await.map(drop)
}

impl<'a> Cutover<'a> {
    pub(super) async fn read(client: &'a Client, time_limit: Duration) -> Result<Self> {
        let unknown = Self { client, time_limit, record: [0, Stage::Unknown.encode()], stage: Stage::Unknown };
        let copies = unknown.exchange().await?;
        let record = copies.iter().flatten().copied().max().unwrap_or_default();
        let is_everywhere = copies.iter().all(|&copy| copy == Some(record));
        let stage = match Stage::decode(record[1]) {
            begun @ Stage::Begun(_) if !is_everywhere || begun != Stage::begun_on(client) => Stage::Unknown,
            stage => stage,
        };
        Ok(Self { record, stage, ..unknown })
    }

    pub(super) fn was_finished(&self) -> bool {
        matches!(self.stage, Stage::Finished(_))
    }

    /// Whether `target` may have writes that no import has made.
    pub(super) async fn is_in_use(&self, target: &Target) -> Result<bool> {
        Ok(match self.stage {
            Stage::Unknown => target.has_keys().await?,
            Stage::Begun(_) => false,
            Stage::Finished(digest) => digest != self.digest().await?,
            Stage::Used => true,
        })
    }

    /// Has the nodes note the writes of others, in a cluster that is not in use.
    pub(super) async fn guard(&mut self, target: &Target) -> Result<()> {
        if self.stage == Stage::Unknown {
            self.forget_use().await?;
            if target.has_keys().await? {
                self.record(Stage::Used).await?;
                bail!("another client has begun to write to edkv");
            }
        }
        Ok(())
    }

    pub(super) async fn forget_use(&mut self) -> Result<()> {
        self.record(Stage::begun_on(self.client)).await
    }

    /// Records the end of the last import, unless another client has written meanwhile.
    pub(super) async fn finish(&self) -> Result<()> {
        // In this order, any write shows either in the record or in a later digest.
        let digest = self.digest().await?;
        let mut latest = Self::read(self.client, self.time_limit).await?;
        if latest.stage == Stage::Used { Ok(()) } else { latest.record(Stage::Finished(digest)).await }
    }

    async fn record(&mut self, stage: Stage) -> Result<()> {
        self.record = [self.record[0] + 1, stage.encode()];
        self.exchange().await.map(drop)
    }

    async fn digest(&self) -> Result<u32> {
        let keys = (0..self.client.shard_count()).filter_map(|shard| self.client.key_for_shard(shard));
        let marks = try_join_all(keys.map(|key| self.client.mark(key))).await?;
        let ends =
            String::from_iter(marks.iter().map(|mark| format!("{} {} ", mark.receipt.epoch, mark.receipt.index)));
        Ok(crc32fast::hash(ends.as_bytes()))
    }

    /// Offers the record to every node, and returns each one's copy, if it answers. Fails unless most nodes answer.
    async fn exchange(&self) -> Result<Vec<Option<[u64; 2]>>> {
        let nodes = self.client.nodes();
        let asking = stream::iter(&nodes).map(|node| self.exchange_with(node)).buffer_unordered(MAX_ASKING);
        let (mut copies, mut failures) = (Vec::new(), 0);
        for answer in asking.collect::<Vec<_>>().await {
            failures += usize::from(answer.is_err());
            match answer {
                Err(error) if 2 * failures >= nodes.len() => {
                    return Err(error.context("too few nodes answer about the record of the last import"));
                }
                answer => copies.push(answer.ok()),
            }
        }
        Ok(copies)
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

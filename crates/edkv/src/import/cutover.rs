//! The record of a migration, which keeps a later import from undoing the application's writes. Every node keeps it.
//!
//! An import that exits with 0 may be followed by the cutover, so it records what it has left. A cluster that differs from
//! its record is *in use*.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use edkv_client::{Client, NodeInfo, Reply};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use tokio::time::{sleep, timeout};

use super::fingerprint;
use super::target::Target;
use crate::cluster_status::{MAX_ASKING, NODE_TIMEOUT};

/// How often a node is asked whether it has saved the record.
const POLL_EVERY: Duration = Duration::from_millis(10);

/// What the record says.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    /// There is no record. The nodes may have been replaced, or the cutover may have been on a build that kept none.
    Unknown,
    /// An import has begun when the cluster had no keys but those of imports.
    Begun,
    /// An import has exited with 0, and left keys with this [`fingerprint`].
    Copied(u32),
    /// The last import has finished, and left logs whose ends had this digest. Any later entry counts as use, even an
    /// expiry or an election.
    Finished(u32),
    /// The cluster's keys are from a backup.
    Restored,
    /// Like `Copied`, in a cluster that had keys of its own before.
    Added(u32),
}

impl Stage {
    fn encode(self) -> u64 {
        match self {
            Self::Unknown => 0,
            Self::Begun => 1 << 32,
            Self::Copied(fingerprint) => (2 << 32) | u64::from(fingerprint),
            Self::Finished(digest) => (3 << 32) | u64::from(digest),
            Self::Restored => 4 << 32,
            Self::Added(fingerprint) => (5 << 32) | u64::from(fingerprint),
        }
    }

    fn decode(number: u64) -> Self {
        match number >> 32 {
            0 => Self::Unknown,
            1 => Self::Begun,
            2 => Self::Copied(number as u32),
            3 => Self::Finished(number as u32),
            5 => Self::Added(number as u32),
            _ => Self::Restored,
        }
    }
}

pub(super) struct Cutover<'a> {
    client: &'a Client,
    time_limit: Duration,
    /// A serial number and a [`Stage`]. Of two records, the one with the higher number holds.
    record: [u64; 2],
}

/// Tells later imports that the cluster's keys are from a backup.
pub(crate) async fn note_restore(client: &Client, time_limit: Duration) -> Result<()> {
    Cutover { client, time_limit, record: [1, Stage::Restored.encode()] }.exchange().await.map(drop)
}

impl<'a> Cutover<'a> {
    pub(super) async fn read(client: &'a Client, time_limit: Duration) -> Result<Self> {
        let mut cutover = Self { client, time_limit, record: [0, Stage::Unknown.encode()] };
        cutover.record = cutover.exchange().await?;
        Ok(cutover)
    }

    pub(super) fn stage(&self) -> Stage {
        Stage::decode(self.record[1])
    }

    /// Whether `target` may have writes that no import has made.
    pub(super) async fn is_in_use(&self, target: &Target) -> Result<bool> {
        Ok(match self.stage() {
            Stage::Unknown => fingerprint::has_keys(target).await?,
            Stage::Begun => false,
            Stage::Copied(fingerprint) => fingerprint != fingerprint::of(target).await?,
            Stage::Finished(digest) => digest != self.digest().await?,
            Stage::Restored | Stage::Added(_) => true,
        })
    }

    /// Whether `target` may get the keys that it lacks although it is in use, since no imported key is known to be at stake.
    pub(super) async fn takes_more_keys(&self, target: &Target) -> Result<bool> {
        Ok(match self.stage() {
            Stage::Added(fingerprint) => fingerprint == fingerprint::of(target).await?,
            stage => stage == Stage::Unknown,
        })
    }

    pub(super) async fn record(&mut self, stage: Stage) -> Result<()> {
        self.record = [self.record[0] + 1, stage.encode()];
        self.exchange().await.map(drop)
    }

    pub(super) async fn digest(&self) -> Result<u32> {
        let keys = (0..self.client.shard_count()).filter_map(|shard| self.client.key_for_shard(shard));
        let marks = try_join_all(keys.map(|key| self.client.mark(key))).await?;
        let ends =
            String::from_iter(marks.iter().map(|mark| format!("{} {} ", mark.receipt.epoch, mark.receipt.index)));
        Ok(crc32fast::hash(ends.as_bytes()))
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

//! The record of a migration, which keeps a later import from undoing the application's writes. Every node keeps it.
//!
//! An import begins the record when the cluster has no writes to lose. From then on, a node notes in its copy that any other
//! client has written, before it takes that write, and then refuses the import's writes. The cluster is *in use* unless every
//! node shows that there was no such write. A node that is down or has restarted cannot, and then only a [`fingerprint`] can.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use edkv_client::{Client, NodeInfo, Reply};
use edkv_wire::import::{FRESH_START, RESTARTED, USED};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use tokio::time::{sleep, timeout};

use super::fingerprint::{self, Fingerprint, hash_of};
use super::target::Target;
use crate::cluster_status::{MAX_ASKING, NODE_TIMEOUT};

/// How often a node is asked whether it has saved the record.
const POLL_EVERY: Duration = Duration::from_millis(10);

/// What the record says.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// The cluster has no record.
    Unknown,
    /// Only imports have written, on the nodes whose ids have this checksum. A removed node takes its copy with it.
    Begun(u32),
    /// An import has begun to undo the writes of others, and some may be left.
    Undoing,
    /// An import has ended its passes, and left nothing that expires, and keys with this [`fingerprint`].
    Copied(u32),
    /// The same, but something expires, whose changes only the nodes can show. Their checksum is added to the fingerprint.
    CopiedWithExpiries(u32),
    /// The last import has finished, and left logs whose ends had this digest. Any later entry counts as use, even an
    /// expiry or an election.
    Finished(u32),
    /// Another client has written, or the cluster's keys are from a backup.
    Used,
}

impl Stage {
    /// This stage, with `term` added to any checksum.
    fn plus(self, term: u32) -> Self {
        match self {
            Self::Begun(sum) => Self::Begun(sum.wrapping_add(term)),
            Self::Copied(sum) => Self::Copied(sum.wrapping_add(term)),
            Self::CopiedWithExpiries(sum) => Self::CopiedWithExpiries(sum.wrapping_add(term)),
            Self::Finished(sum) => Self::Finished(sum.wrapping_add(term)),
            Self::Unknown | Self::Undoing | Self::Used => self,
        }
    }

    fn encode(self) -> u64 {
        match self {
            Self::Unknown => 0,
            Self::Begun(nodes) => (1 << 32) | u64::from(nodes),
            Self::Finished(digest) => (3 << 32) | u64::from(digest),
            Self::Undoing => 6 << 32,
            Self::Copied(sum) => (7 << 32) | u64::from(sum),
            Self::CopiedWithExpiries(sum) => (8 << 32) | u64::from(sum),
            Self::Used => USED,
        }
    }

    fn decode(number: u64) -> Self {
        match number >> 32 {
            0 => Self::Unknown,
            1 => Self::Begun(number as u32),
            3 => Self::Finished(number as u32),
            6 => Self::Undoing,
            7 => Self::Copied(number as u32),
            8 => Self::CopiedWithExpiries(number as u32),
            _ => Self::Used,
        }
    }
}

fn checksum_of_nodes(client: &Client) -> u32 {
    hash_of(BTreeSet::from_iter(client.nodes().into_iter().map(|node| node.id))) as u32
}

pub(super) struct Cutover<'a> {
    client: &'a Client,
    time_limit: Duration,
    /// Added to each checksum. It is 0 unless the user's scans hide keys. The cluster may have held such keys all along, so
    /// that user's record holds only for the same user and pattern. If the pattern covers hidden keys, it holds for no other run.
    view: u32,
    /// A serial number and a [`Stage`]. Of two records, the one with the higher number holds.
    record: [u64; 2],
    /// Whether every node showed the record when it was read.
    is_everywhere: bool,
    /// Whether any showed [`RESTARTED`].
    has_restarted: bool,
}

/// Tells later imports that the cluster's keys are from a backup.
pub(crate) async fn note_restore(client: &Client, time_limit: Duration) -> Result<()> {
    Cutover::unknown(client, time_limit).record(1, Stage::Used).await
}

impl<'a> Cutover<'a> {
    fn unknown(client: &'a Client, time_limit: Duration) -> Self {
        Self {
            client,
            time_limit,
            view: 0,
            record: [0, Stage::Unknown.encode()],
            is_everywhere: false,
            has_restarted: false,
        }
    }

    pub(super) async fn read(client: &'a Client, time_limit: Duration, view: u32) -> Result<Self> {
        let answers = Self::unknown(client, time_limit).exchange().await?;
        let bits = answers.iter().flatten().fold(0, |bits, [_, stage]| bits | stage);
        let copies = answers.iter().map(|answer| answer.map(|[serial, stage]| [serial, stage & !RESTARTED]));
        let [serial, stage] = copies.clone().flatten().max().unwrap_or_default();
        // A node that missed the latest record may have noted a write in an earlier one.
        let record = [serial, stage | (bits & USED)];
        let is_everywhere = copies.into_iter().all(|copy| copy == Some(record));
        Ok(Self { client, time_limit, view, record, is_everywhere, has_restarted: bits & RESTARTED != 0 })
    }

    fn stage(&self) -> Stage {
        Stage::decode(self.record[1]).plus(self.view.wrapping_neg())
    }

    pub(super) fn was_finished(&self) -> bool {
        matches!(self.stage(), Stage::Finished(_))
    }

    /// Whether `target` may have writes that no import has made.
    pub(super) async fn is_in_use(&self, target: &Target) -> Result<bool> {
        let nodes = checksum_of_nodes(self.client);
        Ok(match self.stage() {
            Stage::Unknown => fingerprint::has_keys(target).await?,
            Stage::Begun(_) | Stage::CopiedWithExpiries(_) if !self.is_everywhere => true,
            Stage::Begun(then) => self.has_restarted || then != nodes,
            Stage::Copied(then) => {
                let Fingerprint { sum, has_expiries } = fingerprint::of(target).await?;
                then != sum || has_expiries
            }
            // If nothing is left that expires, that may still be the work of a delete.
            Stage::CopiedWithExpiries(then) => {
                self.has_restarted || then != fingerprint::of(target).await?.sum.wrapping_add(nodes)
            }
            Stage::Finished(digest) => digest != self.digest().await?,
            Stage::Undoing | Stage::Used => true,
        })
    }

    /// Has the nodes note the writes of others, in a cluster that is not in use.
    pub(super) async fn guard(&mut self, target: &Target) -> Result<()> {
        let stage = self.stage();
        if !matches!(stage, Stage::Begun(_) | Stage::Finished(_)) {
            self.record(1, Stage::Begun(checksum_of_nodes(self.client))).await?;
        }
        if stage == Stage::Unknown && fingerprint::has_keys(target).await? {
            self.record(1, Stage::Used).await?;
            bail!("another client has begun to write to edkv");
        }
        Ok(())
    }

    /// Has the nodes forget earlier writes, and note new ones. The cluster is in use until the run [finishes](Self::finish).
    pub(super) async fn begin_undoing(&mut self) -> Result<()> {
        self.record(FRESH_START, Stage::Undoing).await
    }

    /// Records the end of an import other than the last.
    pub(super) async fn note_copy(&mut self, target: &Target) -> Result<()> {
        if self.stage() == Stage::Undoing {
            return Ok(());
        }
        let Fingerprint { sum, has_expiries } = fingerprint::of(target).await?;
        let with_nodes = sum.wrapping_add(checksum_of_nodes(self.client));
        self.conclude(if has_expiries { Stage::CopiedWithExpiries(with_nodes) } else { Stage::Copied(sum) }).await
    }

    /// Records the end of the last import.
    pub(super) async fn finish(&mut self) -> Result<()> {
        self.conclude(Stage::Finished(self.digest().await?)).await
    }

    /// Records `stage` only if every node shows that its checksum covers no write of another client.
    async fn conclude(&mut self, stage: Stage) -> Result<()> {
        let now = Self::read(self.client, self.time_limit, self.view).await?;
        if now.record == self.record && now.is_everywhere && !now.has_restarted {
            self.record(1, stage).await?;
        }
        Ok(())
    }

    async fn record(&mut self, step: u64, stage: Stage) -> Result<()> {
        self.record = [self.record[0] + step, stage.plus(self.view).encode()];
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

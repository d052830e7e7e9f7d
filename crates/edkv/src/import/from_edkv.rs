//! What differs if the source is an edkv cluster, of any build since `0699a59`.
//!
//! Such a source is read like a Redis cluster, from each node that leads shards. The node is scanned shard by shard, since its
//! `SCAN` may also cover shards that it no longer leads. Every shard must stay in one epoch of one history meanwhile, which
//! the shards' marks show.

use anyhow::{Context, Result};
use edkv_client::{Connection, Reply};
use edkv_wire::{Receipt, ShardInfo};

use super::source::{ask, field};
use super::target::tag_of;

/// Has the node wait, and not refuse a read, while a shard's window is full.
pub(super) const WAIT_FOR_ROOM: [&str; 2] = ["ED.HOLD", "30000"];

pub(super) fn is_edkv(info: &str) -> bool {
    field(info, "edkv_version").is_some()
}

/// The shards that one node leads, at one time.
pub(super) struct Led {
    pub(super) marks: Vec<Receipt>,
    /// A key of each shard.
    pub(super) shard_keys: Vec<String>,
    /// 0 if the user may not count the keys.
    pub(super) keys: u64,
}

impl Led {
    /// Marks the shards of the slots that the node `owns`. Fails unless the node serves them all.
    pub(super) async fn read(connection: &mut Connection, owns: impl Fn(u16) -> bool) -> Result<Self> {
        let (shards, mut marks, mut shard_keys) = (ask(connection, &["ED.SHARDS"]).await?, Vec::new(), Vec::new());
        for row in shards.as_array().unwrap_or_default() {
            let slot = *ShardInfo::parse(row).context("ED.SHARDS got a malformed reply")?.slots.start();
            if owns(slot) {
                let key = tag_of(slot).to_string();
                let mark = match ask(connection, &["ED.MARK", &key, "SHARD"]).await {
                    // Earlier builds lack the word, and their marks are always of one shard.
                    Err(_) => ask(connection, &["ED.MARK", &key]).await.context("a shard's leader has changed")?,
                    Ok(mark) => mark,
                };
                shard_keys.push(key);
                marks.push(Receipt::parse(mark.as_bytes().unwrap_or_default())?);
            }
        }
        let size = match ask(connection, &["DBSIZE", "LOCAL"]).await {
            // Earlier builds lack the word, and always count the shards that they lead.
            Err(error) if format!("{error:#}").contains("wrong number") => ask(connection, &["DBSIZE"]).await?,
            // The user may not read every key. A build that refuses for that reason counts each `FLUSHALL`.
            Err(error) if format!("{error:#}").contains("No permissions to access a key") => Reply::Int(0),
            size => size?,
        };
        let keys = size.as_int().context("DBSIZE got a malformed reply")?;
        Ok(Self { marks, shard_keys, keys })
    }

    /// What must not change during the import. Not every build counts `FLUSHALL`, but that empties the node.
    pub(super) fn state(&self) -> String {
        let epochs = Vec::from_iter(self.marks.iter().map(|mark| (mark.shard, mark.history, mark.epoch)));
        format!("{epochs:?} {}", self.keys == 0)
    }

    /// How many log entries the shards have gained since `start`, which had the same [`Self::state`].
    pub(super) fn entries_since(&self, start: &Self) -> u64 {
        self.marks.iter().zip(&start.marks).map(|(now, then)| now.index.saturating_sub(then.index)).sum()
    }
}

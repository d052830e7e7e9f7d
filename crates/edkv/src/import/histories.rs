//! A sync makes keys durable only within their shard's history. A recovery begins another, which may lack any of them.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use edkv_client::Error;
use futures_util::future::{join_all, try_join_all};
use tokio::time::timeout;

use super::target::Target;

/// The history of each of edkv's shards, from before the first key was copied.
#[derive(Default)]
pub(super) struct Histories(Vec<u64>);

impl Histories {
    pub(super) async fn of(target: &Target, shard_count: u32) -> Result<Self> {
        Ok(Self(try_join_all((0..shard_count).map(|shard| history_of(target, shard))).await?))
    }

    /// Those that are not `first`.
    pub(super) fn other_than(&self, first: u64) -> BTreeSet<u64> {
        self.0.iter().copied().filter(|&history| history != first).collect()
    }

    /// Fails unless every shard still has its history.
    pub(super) async fn check(&self, target: &Target) -> Result<()> {
        let now = Self::of(target, self.0.len() as u32).await?;
        self.compare(now.0.into_iter().map(Some))
    }

    /// Like [`Self::check`], but only for the shards that answer within `time_limit`.
    pub(super) async fn check_answering(&self, target: &Target, time_limit: Duration) -> Result<()> {
        let ask = async |shard| timeout(time_limit, history_of(target, shard)).await.ok()?.ok();
        self.compare(join_all((0..self.0.len() as u32).map(ask)).await)
    }

    fn compare(&self, now: impl IntoIterator<Item = Option<u64>>) -> Result<()> {
        for (shard, (&before, now)) in self.0.iter().zip(now).enumerate() {
            let is_same = now.is_none_or(|now| now == before);
            ensure!(is_same, "shard {shard} has been recovered, and may lack keys that were copied");
        }
        Ok(())
    }
}

async fn history_of(target: &Target, shard: u32) -> Result<u64, Error> {
    Ok(target.client.mark(target.key_for(shard)).await?.receipt.history)
}

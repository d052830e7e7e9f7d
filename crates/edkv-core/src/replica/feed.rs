//! Reading the change feed, and logging its setting.
//!
//! The store keeps the changes ([`edkv_store::Feed`]). The operator's `feed.keep` reaches each node at a different time,
//! through the placement. So only the leader acts on it, by logging it, and all replicas start to keep changes at the
//! same entry.

use std::time::Duration;

use ed_raft::{Index, Refusal, Time};
use edkv_store::{FeedChanges, FeedSetting, Garbage, Stale};
use edkv_wire::FeedId;

use super::{Now, Shard};

/// A shard counts as followed for this long after a consumer's read.
const FOLLOWED_FOR: Duration = Duration::from_secs(1);

/// Why a feed cannot be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FeedError {
    /// `feed.keep` is 0.
    Off,
    /// `feed.keep` is set, and the log entry that says so has not committed yet.
    Starting,
    /// The consumer's position is in another history.
    OtherHistory,
    /// A change after the consumer's id is no longer kept.
    Dropped,
}

/// The part of a replica's feed that is not replicated.
#[derive(Default)]
pub(super) struct FeedState {
    /// The setting in this node's placement.
    wanted: FeedSetting,
    /// The log entry of the last setting that this replica proposed in its current term.
    pub(super) proposed: Index,
    followed_until: Time,
    /// Since when the feed has exceeded [`Budget::crowded_feed`](super::Budget::crowded_feed), and its end at that time.
    crowded_since: Option<(Time, FeedId)>,
}

impl Shard {
    /// Sets how much the feed should keep. The setting takes effect when a leader has logged it.
    pub fn configure_feed(&mut self, setting: FeedSetting) {
        self.feed.wanted = setting;
    }

    /// The shard's history, and the id of its last durable change.
    pub fn feed_end(&self, now: Now) -> Result<Result<(u64, FeedId), FeedError>, Refusal> {
        let (history, feed) = (self.serving(now)?.history, self.store.feed());
        Ok(match (feed.is_on(), self.feed.wanted.keep) {
            (true, _) => Ok((history, feed.end())),
            (false, 0) => Err(FeedError::Off),
            (false, _) => Err(FeedError::Starting),
        })
    }

    /// The durable changes that follow `after` in `history`.
    pub fn read_feed(
        &mut self,
        now: Now,
        history: u64,
        after: FeedId,
    ) -> Result<Result<FeedChanges, FeedError>, Refusal> {
        Ok(self.feed_end(now)?.and_then(|(ours, _)| {
            self.feed.followed_until = now.time + FOLLOWED_FOR;
            if ours != history {
                return Err(FeedError::OtherHistory);
            }
            self.store.feed().after(after).map_err(|Stale| FeedError::Dropped)
        }))
    }

    /// Whether a consumer is waiting for the shard's writes to commit, or soon will be.
    pub(super) fn is_followed(&self, now: Now) -> bool {
        self.store.feed().is_on() && (now.time < self.feed.followed_until || self.has_feed_waiter())
    }

    /// Whether a consumer that was told `seen` by [`Self::feed_end`] would now be told something else.
    pub(super) fn has_feed_moved(&self, now: Now, seen: Option<FeedId>) -> bool {
        match self.feed_end(now) {
            Ok(Ok((_, end))) => Some(end) > seen,
            Ok(Err(FeedError::Starting)) => seen.is_some(),
            Ok(Err(_)) | Err(_) => true,
        }
    }

    /// Shrinks a feed that exceeds its part of a crowded node, as one large change makes it do. A consumer that is
    /// following the shard first gets time to read that change, and later changes get their own time.
    pub(super) fn shrink_crowded_feed(&mut self, garbage: &mut Garbage) {
        let now = self.reports.latest;
        let part = self.budget.crowded_feed.map(|part| part as usize).filter(|&part| self.store.feed().exceeds(part));
        let end = self.store.feed().end();
        let (since, end_then) = self.feed.crowded_since.take().unwrap_or((now.time, end));
        match part {
            Some(part) if !self.is_followed(now) => self.store.shrink_feed(part, end, garbage),
            Some(_) if now.time - since < FOLLOWED_FOR => self.feed.crowded_since = Some((since, end_then)),
            Some(part) => self.store.shrink_feed(part, end_then, garbage),
            None => {}
        }
    }

    /// On a leader, logs the setting, or as much as every member has room for, if that differs from the committed one. A
    /// leader that has just restarted may have an old placement, which must not switch the feed off.
    pub(super) fn log_feed_setting(&mut self, now: Now) {
        let most = self.shortages(now).filter_map(|(_, shortage, _)| shortage.feed).fold(self.budget.feed, u64::min);
        let wanted = FeedSetting { keep: self.feed.wanted.keep.min(most.max(1)), ..self.feed.wanted };
        let current = self.store.feed().setting();
        let is_pending = self.feed.proposed > self.replica.committed_meta().last().index;
        if wanted.keep == current.keep || wanted.version < current.version || is_pending || self.writable(now).is_err()
        {
            return;
        }
        let logged = self.execute(now, &mut Default::default(), |transaction, _| transaction.set_feed(wanted));
        self.feed.proposed = logged.map_or(Index(0), |receipt| Index(receipt.index));
    }
}

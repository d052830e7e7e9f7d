//! Reading the change feed, and logging its setting.
//!
//! The store keeps the changes ([`edkv_store::Feed`]). The operator's `feed.keep` and `feed_keys` reach each node at a
//! different time, through the placement. So only the leader acts on them, by logging them, and all replicas switch at the
//! same entry. The leader also logs every limit that a lack of memory or disk sets. No replica drops a change by itself,
//! so each new leader has what the last one had.

use std::time::Duration;

use ed_raft::{Index, Refusal, Time};
use edkv_store::{FeedChanges, FeedKeys, FeedSetting, Prefixes, Transaction, Unreadable};
use edkv_wire::{FeedId, Split};

use super::{Now, Shard, Shortage};
use crate::lineage;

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
    /// Since the consumer's id, `feed_keys` has changed for some of the consumer's keys.
    OtherKeys,
    /// `feed_keys` leaves out some of the keys that the consumer has named.
    NotKept,
    /// The consumer's stream has ended with a split.
    Split {
        /// The split.
        split: Split,
        /// The shard's history.
        history: u64,
        /// False if some changes before the split can no longer be given.
        has_every_change: bool,
    },
}

/// The part of a replica's feed that is not replicated.
#[derive(Default)]
pub(super) struct FeedState {
    /// The setting in this node's placement.
    pub(super) wanted: FeedSetting,
    wanted_keys: FeedKeys,
    /// The log entry of the last setting or shrinking that this replica proposed in its current term.
    pub(super) proposed: Index,
    followed_until: Time,
    /// Since when this replica has been serving.
    serving_since: Option<Time>,
    /// Since when the feed has exceeded its part of a crowded node, and its end at that time.
    crowded_since: Option<(Time, FeedId)>,
    /// While new keys get `OOM` from this leader, the size that the feed is held to.
    held_to: Option<u64>,
}

impl FeedState {
    /// Whether the feed is waiting to be shrunk.
    pub(super) fn is_crowded(&self) -> bool {
        self.crowded_since.is_some()
    }
}

impl Shard {
    /// Sets how much the feed should keep. The setting takes effect when a leader has logged it.
    pub fn configure_feed(&mut self, setting: FeedSetting) {
        if std::mem::replace(&mut self.feed.wanted, setting) != setting && self.replica.is_asleep() {
            self.schedule(super::Urgency::Writes);
        }
    }

    /// Like [`Self::configure_feed`], for the keys that the feed should keep.
    pub fn configure_feed_keys(&mut self, keys: FeedKeys) {
        if std::mem::replace(&mut self.feed.wanted_keys, keys) != self.feed.wanted_keys && self.replica.is_asleep() {
            self.schedule(super::Urgency::Writes);
        }
    }

    /// The feed's [era](edkv_wire::feed_name), and the id of its last durable change.
    pub fn feed_end(&self, now: Now) -> Result<Result<(u64, FeedId), FeedError>, Refusal> {
        let (history, feed) = (self.serving(now)?.history, self.store.feed());
        Ok(match (feed.is_on(), self.feed.wanted.keep) {
            (true, _) => Ok(match self.splits().last() {
                Some(split) => (split.era_of(self.number, history), feed.end().max(split.feed_id())),
                None => (history, feed.end()),
            }),
            (false, 0) => Err(FeedError::Off),
            (false, _) => Err(FeedError::Starting),
        })
    }

    /// The durable changes that follow `after` in `era`, for a consumer of the `wanted` keys.
    pub fn read_feed(
        &mut self,
        now: Now,
        era: u64,
        after: FeedId,
        wanted: &Prefixes,
    ) -> Result<Result<FeedChanges, FeedError>, Refusal> {
        let history = self.serving(now)?.history;
        Ok(self.feed_end(now)?.and_then(|_| {
            self.feed.followed_until = now.time + FOLLOWED_FOR;
            let era = lineage::eras(self, history).find(|it| it.name == era).ok_or(FeedError::OtherHistory)?;
            let changes =
                if after < era.start { Err(Unreadable::Dropped) } else { self.store.feed().read(after, wanted) };
            if let Some(split) = era.ended_by {
                let end = FeedError::Split { split, history, has_every_change: changes.is_ok() };
                return changes.ok().map(|it| it.before(split.index)).filter(|it| !it.is_empty()).ok_or(end);
            }
            changes.map_err(|why| match why {
                Unreadable::Dropped => FeedError::Dropped,
                Unreadable::OtherKeys => FeedError::OtherKeys,
                Unreadable::NotKept => FeedError::NotKept,
            })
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

    /// On a leader, logs whatever keeps the feed within its setting, and within its members' room.
    pub(super) fn limit_feed(&mut self, now: Now) {
        let feed = self.store.feed();
        let is_full = feed.is_on() && self.is_serving(now) && self.gate(now.time).is_out_of_memory();
        self.feed.held_to = is_full.then(|| self.feed.held_to.unwrap_or(feed.size_to_hold()));
        // The keys come first, or a feed that is being switched on would make its first consumers stale.
        self.log_feed_keys(now);
        self.log_feed_setting(now);
        self.shrink_crowded_feed(now);
    }

    /// The most that every member has room for.
    fn room_for_feed(&self, now: Now) -> u64 {
        let keep = self.store.feed().setting().keep;
        let room_of = |it: Shortage| Some(it.feed?.max(if self.is_outdated(it.version) { keep } else { 0 }));
        let rooms = self.shortages(now).filter_map(|(_, it, _)| room_of(it));
        rooms.chain(self.feed.held_to).fold(self.budget.feed, u64::min)
    }

    /// On a leader, shrinks a feed that exceeds its part of any member's crowded node, as one large change makes it do.
    /// That is logged, so that the next leader has the same changes. A consumer that is following the shard first gets
    /// time to read that change, and later changes get their own time. There is no such time once memory has run out.
    fn shrink_crowded_feed(&mut self, now: Now) {
        if !self.store.feed().is_on() || !self.is_serving(now) {
            (self.feed.serving_since, self.feed.crowded_since) = (None, None);
            return;
        }
        // The last leader's consumers may not have found this one yet.
        let is_new = now.time - *self.feed.serving_since.get_or_insert(now.time) < FOLLOWED_FOR;
        let (feed, lease) = (self.store.feed(), self.replica.config().lease);
        let current = self.shortages(now).filter(|(_, it, age)| *age <= lease && !self.is_outdated(it.version));
        let own = self.budget.crowded_feed.filter(|_| !self.is_outdated(self.feed.wanted.version));
        let while_full = self.feed.held_to.map(|_| self.room_for_feed(now));
        let parts = current.filter_map(|(_, it, _)| it.crowded_feed).chain(own).chain(while_full);
        let Some(part) = parts.min().filter(|&part| feed.exceeds(part)) else {
            self.feed.crowded_since = None;
            return;
        };
        let (since, end_then) = *self.feed.crowded_since.get_or_insert((now.time, feed.end()));
        let is_urgent = while_full.is_some_and(|room| feed.exceeds(room));
        let through = match !is_urgent && (is_new || self.is_followed(now)) {
            true if now.time - since < FOLLOWED_FOR => return,
            true => end_then,
            false => feed.end(),
        };
        if self.feed.proposed > self.replica.committed_meta().last().index || self.writable(now).is_err() {
            return;
        }
        let shrink = |transaction: &mut Transaction, _: &mut _| transaction.shrink_feed(part, through);
        if let Ok(receipt) = self.execute(now, &mut Default::default(), shrink) {
            (self.feed.proposed, self.feed.crowded_since) = (Index(receipt.index), None);
        }
    }

    /// On a leader, logs the setting, or as much as every member has room for, if that differs from the committed one. A
    /// leader that has just restarted may have an old placement, which must not switch the feed off.
    fn log_feed_setting(&mut self, now: Now) {
        let current = self.store.feed().setting();
        let most = self.room_for_feed(now);
        let wanted = FeedSetting { keep: self.feed.wanted.keep.min(most.max(1)), ..self.feed.wanted };
        let is_pending = self.feed.proposed > self.replica.committed_meta().last().index;
        let is_old = wanted.version < current.version && !mutant::on("feed-off-by-an-old-placement");
        if wanted.keep == current.keep || is_old || is_pending || self.writable(now).is_err() {
            return;
        }
        let logged = self.execute(now, &mut Default::default(), |transaction, _| transaction.set_feed(wanted));
        self.feed.proposed = logged.map_or(Index(0), |receipt| Index(receipt.index));
    }

    /// Like [`Self::log_feed_setting`], for `feed_keys`.
    fn log_feed_keys(&mut self, now: Now) {
        let (wanted, current) = (&self.feed.wanted_keys, self.store.feed().keys());
        if self.feed.wanted.keep == 0 || wanted.prefixes == current.prefixes || wanted.version < current.version {
            return;
        }
        if self.feed.proposed <= self.replica.committed_meta().last().index && self.writable(now).is_ok() {
            let wanted = wanted.clone();
            let logged =
                self.execute(now, &mut Default::default(), |transaction, _| transaction.set_feed_keys(&wanted));
            self.feed.proposed = logged.map_or(Index(0), |receipt| Index(receipt.index));
        }
    }

    /// Whether a placement of `version` has been replaced. Its `max_memory` may have been raised since, so no change is
    /// dropped for its sake.
    fn is_outdated(&self, version: u64) -> bool {
        version < self.feed.wanted.version.max(self.store.feed().setting().version)
    }
}

//! Reading the change feed, and logging its setting.
//!
//! The store keeps the changes ([`edkv_store::Feed`]). The operator's `feed.keep` and `feed_keys` reach each node at a
//! different time, through the placement. So only the leader acts on them, by logging them, and all replicas switch at the
//! same entry. The leader also logs every limit that a lack of memory or disk sets. No replica drops a change by itself,
//! so each new leader has what the last one had.

use std::collections::BTreeMap;
use std::mem::replace;
use std::time::Duration;

use ed_raft::{Index, Replica, Time};
use edkv_store::{Feed, FeedKeys, FeedSetting, Transaction, Unreadable};
use edkv_wire::{FeedId, Split};

use super::gate::Gate;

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

impl From<Unreadable> for FeedError {
    fn from(why: Unreadable) -> Self {
        match why {
            Unreadable::Dropped => Self::Dropped,
            Unreadable::OtherKeys => Self::OtherKeys,
            Unreadable::NotKept => Self::NotKept,
        }
    }
}

/// The part of a replica's feed that is not replicated.
#[derive(Default)]
pub(super) struct FeedState {
    /// The setting in this node's placement.
    wanted: FeedSetting,
    wanted_keys: FeedKeys,
    /// The log entry of the last setting or shrinking that this replica proposed in its current term.
    proposed: Index,
    followed_until: Time,
    /// Since when this replica has been serving.
    serving_since: Option<Time>,
    /// Since when the feed has exceeded its part of a crowded node, and its end at that time.
    crowded_since: Option<(Time, FeedId)>,
    /// While new keys get `OOM` from this leader, the size that the feed is held to.
    held_to: Option<u64>,
    /// See [`Shard::located_eras`](super::Shard::located_eras).
    pub(super) located: BTreeMap<u16, u64>,
}

impl FeedState {
    /// Whether the feed is waiting to be shrunk.
    pub(super) fn is_crowded(&self) -> bool {
        self.crowded_since.is_some()
    }

    /// The version of this node's placement that has the setting.
    pub(super) fn version(&self) -> u64 {
        self.wanted.version
    }

    /// Takes the placement's setting. Returns whether it is new.
    pub(super) fn want(&mut self, setting: FeedSetting) -> bool {
        replace(&mut self.wanted, setting) != setting
    }

    /// Like [`Self::want`], for the keys that the feed should keep.
    pub(super) fn want_keys(&mut self, keys: FeedKeys) -> bool {
        replace(&mut self.wanted_keys, keys) != self.wanted_keys
    }

    /// The id of the last durable change.
    pub(super) fn end_of(&self, feed: &Feed) -> Result<FeedId, FeedError> {
        match (feed.is_on(), self.wanted.keep) {
            (true, _) => Ok(feed.end()),
            (false, 0) => Err(FeedError::Off),
            (false, _) => Err(FeedError::Starting),
        }
    }

    /// Notes that a consumer has read.
    pub(super) fn note_read(&mut self, now: Time) {
        self.followed_until = now + FOLLOWED_FOR;
    }

    /// Whether a consumer has read so recently that it will probably read again.
    pub(super) fn was_just_read(&self, now: Time) -> bool {
        now < self.followed_until
    }

    /// Whether the last [`FeedEntry`] of this term has yet to commit.
    pub(super) fn is_pending(&self, replica: &Replica) -> bool {
        self.proposed > replica.committed_meta().last().index
    }

    pub(super) fn note_proposal(&mut self, entry: &FeedEntry, index: Index) {
        self.proposed = index;
        self.crowded_since.take_if(|_| matches!(entry, FeedEntry::Shrink { .. }));
    }

    pub(super) fn end_term(&mut self) {
        self.proposed = Index(0);
    }

    /// Holds the feed to its size while the node is out of memory. `is_served`: the feed is on, and this replica serves.
    pub(super) fn review_fullness(&mut self, gate: &Gate, is_served: bool) {
        let is_full = is_served && gate.is_out_of_memory();
        self.held_to = is_full.then(|| self.held_to.unwrap_or(gate.store.feed().size_to_hold()));
    }

    /// The most that every member has room for.
    fn room(&self, gate: &Gate) -> u64 {
        let feed = gate.store.feed();
        let least = |version| if self.is_outdated(feed, version) { feed.setting().keep } else { 0 };
        let rooms = gate.reports.shortages(gate.now).filter_map(|(_, it, _)| Some(it.feed?.max(least(it.version))));
        rooms.chain(self.held_to).fold(gate.budget.feed, u64::min)
    }

    /// What shrinks a feed that exceeds its part of any member's crowded node, as one large change makes it do.
    /// That is logged, so that the next leader has the same changes. A consumer that is following the shard first gets
    /// time to read that change, and later changes get their own time. There is no such time once memory has run out.
    pub(super) fn shrinking_to_log(
        &mut self,
        gate: &Gate,
        is_served: bool,
        has_waiter: impl FnOnce() -> bool,
    ) -> Option<FeedEntry> {
        if !is_served {
            (self.serving_since, self.crowded_since) = (None, None);
            return None;
        }
        let (now, feed, lease) = (gate.now, gate.store.feed(), gate.replica.config().lease);
        // The last leader's consumers may not have found this one yet.
        let is_new = now - *self.serving_since.get_or_insert(now) < FOLLOWED_FOR;
        let current =
            gate.reports.shortages(now).filter(|(_, it, age)| *age <= lease && !self.is_outdated(feed, it.version));
        let own = gate.budget.crowded_feed.filter(|_| !self.is_outdated(feed, self.wanted.version));
        let while_full = self.held_to.map(|_| self.room(gate));
        let parts = current.filter_map(|(_, it, _)| it.crowded_feed).chain(own).chain(while_full);
        let Some(part) = parts.min().filter(|&part| feed.exceeds(part)) else {
            self.crowded_since = None;
            return None;
        };
        let (since, end_then) = *self.crowded_since.get_or_insert((now, feed.end()));
        let is_urgent = while_full.is_some_and(|room| feed.exceeds(room));
        let through = match !is_urgent && (is_new || self.was_just_read(now) || has_waiter()) {
            true if now - since < FOLLOWED_FOR => return None,
            true => end_then,
            false => feed.end(),
        };
        Some(FeedEntry::Shrink { part, through })
    }

    /// The setting, or as much as every member has room for, if that differs from the committed one. A leader that has
    /// just restarted may have an old placement, which must not switch the feed off.
    pub(super) fn setting_to_log(&self, gate: &Gate) -> Option<FeedEntry> {
        let current = gate.store.feed().setting();
        let wanted = FeedSetting { keep: self.wanted.keep.min(self.room(gate).max(1)), ..self.wanted };
        let is_old = wanted.version < current.version && !mutant::on("feed-off-by-an-old-placement");
        (wanted.keep != current.keep && !is_old).then_some(FeedEntry::Setting(wanted))
    }

    /// Like [`Self::setting_to_log`], for `feed_keys`.
    pub(super) fn keys_to_log(&self, feed: &Feed) -> Option<FeedEntry> {
        let (wanted, current) = (&self.wanted_keys, feed.keys());
        let is_news = self.wanted.keep != 0 && wanted.prefixes != current.prefixes && wanted.version >= current.version;
        is_news.then(|| FeedEntry::Keys(wanted.clone()))
    }

    /// Whether a placement of `version` has been replaced. Its `max_memory` may have been raised since, so no change is
    /// dropped for its sake.
    fn is_outdated(&self, feed: &Feed, version: u64) -> bool {
        version < self.wanted.version.max(feed.setting().version)
    }
}

/// What a leader logs about its feed.
pub(super) enum FeedEntry {
    Keys(FeedKeys),
    Setting(FeedSetting),
    Shrink { part: u64, through: FeedId },
}

impl FeedEntry {
    pub(super) fn write(&self, transaction: &mut Transaction) {
        match *self {
            Self::Keys(ref keys) => transaction.set_feed_keys(keys),
            Self::Setting(setting) => transaction.set_feed(setting),
            Self::Shrink { part, through } => transaction.shrink_feed(part, through),
        }
    }
}

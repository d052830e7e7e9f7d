//! Reports on each replica's node: its shortages, load and clocks.
//!
//! Every Raft message carries a [`Report`], so reports need no extra packets. A leader gets a report from each
//! reachable follower every heartbeat, or else from that follower's node, and
//! has a quorum's reports before it serves. A follower gets only its leader's
//! reports.

use std::time::Duration;

use ed_raft::{NodeId, Replica, Time};
use serde::{Deserialize, Serialize};

use super::DiskRoom;
use super::clock::ClockReport;
use super::gate::fullness;
use super::homecoming::Notice;
use crate::flow::Load;
use crate::leases::Offer;

/// The resources that a node is short of. The host passes this to [`Shard::set_shortage`](super::Shard::set_shortage).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "SentShortage", into = "SentShortage")]
pub struct Shortage {
    /// How many more bytes the node's keys may take, if there is a limit.
    pub free_for_keys: Option<u64>,
    /// How many bytes durable keys may take beyond those. Zero before cluster version 4.
    pub free_in_reserve: u64,
    /// How many replicas share those bytes.
    pub replicas: u64,
    /// The most that the node wants one feed to keep, if there is a limit.
    pub feed: Option<u64>,
    /// See [`Budget::crowded_feed`](super::Budget::crowded_feed).
    pub crowded_feed: Option<u64>,
    /// Set if the node has no disk space for more data.
    pub disk: Option<DiskRoom>,
    /// Set if disk space is so low that the leader should keep at most these bytes uncommitted.
    pub disk_window: Option<u64>,
    /// The node has just started, and its links, threads and disk are busy catching up replicas.
    pub is_catching_up: bool,
    /// The version of the placement whose settings gave these limits. The replica sets this.
    pub version: u64,
}

/// A [`Shortage`], encoded so that one without a reserve reads as it did before there were reserves.
#[derive(Serialize, Deserialize)]
struct SentShortage {
    free_for_keys: SentRoom,
    replicas: u64,
    feed: Option<u64>,
    crowded_feed: Option<u64>,
    disk: Option<DiskRoom>,
    disk_window: Option<u64>,
    is_catching_up: bool,
    version: u64,
}

/// The first two variants are sent as an `Option` is.
#[derive(Deserialize)]
enum SentRoom {
    Unlimited,
    Free(u64),
    WithReserve((u64, u64)),
}

impl Serialize for SentRoom {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Unlimited => serializer.serialize_none(),
            Self::Free(free) => serializer.serialize_some(free),
            Self::WithReserve(both) => serializer.serialize_newtype_variant("SentRoom", 2, "WithReserve", both),
        }
    }
}

impl From<Shortage> for SentShortage {
    fn from(it: Shortage) -> Self {
        let Shortage { replicas, feed, crowded_feed, disk, disk_window, is_catching_up, version, .. } = it;
        let free_for_keys = match (it.free_for_keys, it.free_in_reserve) {
            (None, _) => SentRoom::Unlimited,
            (Some(free), 0) => SentRoom::Free(free),
            (Some(free), reserve) => SentRoom::WithReserve((free, reserve)),
        };
        Self { free_for_keys, replicas, feed, crowded_feed, disk, disk_window, is_catching_up, version }
    }
}

impl From<SentShortage> for Shortage {
    fn from(it: SentShortage) -> Self {
        let SentShortage { replicas, feed, crowded_feed, disk, disk_window, is_catching_up, version, .. } = it;
        let (free_for_keys, free_in_reserve) = match it.free_for_keys {
            SentRoom::Unlimited => (None, 0),
            SentRoom::Free(free) => (Some(free), 0),
            SentRoom::WithReserve((free, reserve)) => (Some(free), reserve),
        };
        Self {
            free_for_keys,
            free_in_reserve,
            replicas,
            feed,
            crowded_feed,
            disk,
            disk_window,
            is_catching_up,
            version,
        }
    }
}

impl Shortage {
    /// Whether a leader with no writes might act on the change from `earlier`: by a handover, or by limiting its feed.
    pub(crate) fn is_news_after(&self, earlier: &Self) -> bool {
        let gist = |it: &Self| {
            (it.free_for_keys.map(fullness), it.feed, it.crowded_feed, it.disk.is_some(), it.is_catching_up, it.version)
        };
        gist(self) != gist(earlier)
    }
}

/// The state of the node that sent a message.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Report {
    shortage: Shortage,
    load: Load,
    /// The size of the sender's [data](edkv_log::StateSize::data).
    data_bytes: u64,
    /// The home node and the term of a handover to it, while the sender waits to see how that ends.
    pub(super) homecoming: Option<Notice>,
    /// Whether the sender has been in touch with its group for a lease since it started.
    is_established: bool,
    pub(super) clock: ClockReport,
    /// From a leader, a ticket that the receiver has yet to accept. From a follower, the acceptance.
    pub(super) offer: Option<Offer>,
}

/// A [`Report`] without the parts that the report before it had too. Those are about the node, so its shards agree on them.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReportChange {
    shortage: Option<Shortage>,
    load: Option<Load>,
    clock: Option<ClockReport>,
    data_bytes: u64,
    homecoming: Option<Notice>,
    is_established: bool,
    offer: Option<Offer>,
}

impl Report {
    pub(crate) fn change_from(&self, last: &Self) -> ReportChange {
        let Self { shortage, load, clock, data_bytes, homecoming, is_established, offer } = *self;
        ReportChange {
            shortage: (shortage != last.shortage).then_some(shortage),
            load: (load != last.load).then_some(load),
            clock: (clock != last.clock).then_some(clock),
            data_bytes,
            homecoming,
            is_established,
            offer,
        }
    }

    pub(crate) fn apply(&mut self, change: &ReportChange) {
        *self = Self {
            shortage: change.shortage.unwrap_or(self.shortage),
            load: change.load.unwrap_or(self.load),
            clock: change.clock.unwrap_or(self.clock),
            data_bytes: change.data_bytes,
            homecoming: change.homecoming,
            is_established: change.is_established,
            offer: change.offer,
        };
    }
}

/// The last report from another replica.
struct Heard {
    from: NodeId,
    at: Time,
    /// When the replica itself last reported.
    direct_at: Time,
    report: Report,
}

#[derive(Default)]
pub(super) struct Reports {
    shortage: Shortage,
    load: Load,
    data_bytes: u64,
    first_heard: Option<Time>,
    /// See [`Report::is_established`].
    is_established: bool,
    /// At most one for each member.
    heard: Vec<Heard>,
}

impl Reports {
    pub(super) fn prefetch_heap(&self) {
        ed_raft::prefetch(&self.heard[..]);
    }

    /// This node's load, and the last that `member` reported.
    pub(super) fn loads(&self, member: NodeId) -> [Load; 2] {
        let theirs = self.heard.iter().find(|heard| heard.from == member).map(|heard| heard.report.load);
        [self.load, theirs.unwrap_or_default()]
    }

    /// The shortage that `member` last reported.
    pub(super) fn shortage_of(&self, member: NodeId) -> Option<Shortage> {
        self.heard.iter().find(|heard| heard.from == member).map(|heard| heard.report.shortage)
    }

    /// How many replicas share the memory of `member`'s node. This node's count stands in for one that is unknown.
    pub(super) fn replicas_of(&self, member: NodeId) -> u64 {
        self.shortage_of(member).unwrap_or(self.shortage).replicas
    }

    /// The size of the data that `member` last reported.
    pub(super) fn data_bytes_of(&self, member: NodeId) -> Option<u64> {
        self.heard.iter().find(|heard| heard.from == member).map(|heard| heard.report.data_bytes)
    }

    /// Whether `member` had just started, by its last report. Its phase may not show that, since its node can load for
    /// longer than a lease.
    pub(super) fn has_just_started(&self, member: NodeId) -> bool {
        self.heard.iter().any(|heard| heard.from == member && !heard.report.is_established)
    }

    /// This node's report, with its `clock`.
    pub(super) fn report(&self, clock: ClockReport, homecoming: Option<Notice>, offer: Option<Offer>) -> Report {
        let Self { shortage, load, data_bytes, is_established, .. } = *self;
        Report { shortage, load, data_bytes, homecoming, is_established, clock, offer }
    }

    pub(super) fn set_shortage(&mut self, shortage: Shortage, data_bytes: u64) {
        (self.shortage, self.data_bytes) = (shortage, data_bytes);
    }

    pub(super) fn set_load(&mut self, load: Load) {
        self.load = load;
    }

    /// Each other member's last reported shortage, and the report's age.
    pub(super) fn shortages(&self, now: Time) -> impl Iterator<Item = (NodeId, Shortage, Duration)> {
        self.heard.iter().map(move |heard| (heard.from, heard.report.shortage, now - heard.at))
    }

    /// See [`Shortage::is_catching_up`].
    pub(super) fn is_catching_up(&self, member: NodeId) -> bool {
        self.heard.iter().any(|it| it.from == member && it.report.shortage.is_catching_up)
    }

    /// Renews the report of `member` from a grant of its node. The limits in `node` apply only if the group `has_limits`.
    pub(super) fn hear_node(&mut self, at: Time, replica: &Replica, member: NodeId, node: Shortage, has_limits: bool) {
        // The node's figures may be a heartbeat old, and so lack writes that the member's own report has counted.
        let is_old = |it: &&mut Heard| it.from == member && at - it.direct_at > replica.config().lease / 2;
        if let Some(heard) = self.heard.iter_mut().find(is_old) {
            let shortage = if has_limits {
                node
            } else {
                Shortage { is_catching_up: node.is_catching_up, ..heard.report.shortage }
            };
            let disk_window = shortage.disk_window.filter(|&bytes| bytes < replica.config().window.bytes);
            (heard.at, heard.report.shortage) = (at, Shortage { disk_window, ..shortage });
        }
    }

    /// Whether no grant has yet replaced the shortage that `member` itself reported. That one may be stale, although
    /// its node's grants have no news.
    pub(super) fn awaits_grant(&self, member: NodeId) -> bool {
        self.heard.iter().any(|it| it.from == member && it.at == it.direct_at)
    }

    /// Records a message's report. Call this after the protocol has handled the message.
    pub(super) fn hear(&mut self, now: Time, replica: &Replica, sender: NodeId, report: Report) {
        self.is_established =
            self.is_established || now - *self.first_heard.get_or_insert(now) >= replica.config().lease;
        // A follower gets reports only from its leader, so its reports from other members are stale.
        let is_stale = |it: &Heard| replica.leader() == Some(sender) && now - it.at > replica.config().lease;
        self.heard.retain(|it| it.from == sender || (replica.membership().member(it.from).is_some() && !is_stale(it)));
        let heard = Heard { from: sender, at: now, direct_at: now, report };
        match self.heard.iter_mut().find(|it| it.from == sender) {
            Some(earlier) => *earlier = heard,
            None => self.heard.push(heard),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shortage_keeps_its_released_form_unless_it_has_a_reserve() {
        let sizes = [0, 1, 128, u64::MAX];
        for free in sizes.map(Some).into_iter().chain([None]) {
            let (feed, crowded_feed, disk_window) = (Some(2), Some(3), Some(4));
            let rest = Shortage { replicas: 1, feed, crowded_feed, disk_window, version: 5, ..Shortage::default() };
            let plain = Shortage { free_for_keys: free, ..rest };
            let released = (free, 1u64, feed, crowded_feed, None::<DiskRoom>, disk_window, false, 5u64);
            assert_eq!(postcard::to_allocvec(&plain), postcard::to_allocvec(&released));
            for reserve in sizes {
                let full = Shortage { free_in_reserve: free.map_or(0, |_| reserve), ..plain };
                assert_eq!(postcard::from_bytes(&postcard::to_allocvec(&full).unwrap()), Ok(full));
            }
        }
    }
}

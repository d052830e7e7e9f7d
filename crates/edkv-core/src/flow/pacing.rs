//! Which followers heavy writers wait for.
//!
//! Writers that wait only for a quorum fill all that the quorum can take. A follower that is no faster then never catches
//! up, and one that is a little slower falls ever further behind. So in an overload, heavy writers are *paced* to every
//! voter that is at least half as fast as the quorum. A slower voter is left behind, so one bad disk never sets the speed.
//!
//! Paced writers do not show how fast the quorum is, or whether the overload has ended. So one lease in ten is unpaced.

use std::collections::BTreeMap;
use std::time::Duration;

use ed_raft::{Config, NodeId, Time};

const LEASES_IN_A_CYCLE: u32 = 10;

/// The pacing of one replication thread. A waiting connection sends nothing to any shard, so no shard could judge alone.
#[derive(Debug, Default)]
pub(crate) struct Pacing {
    peers: BTreeMap<NodeId, Peer>,
    /// A lease after a writer last had to wait.
    overloaded_until: Time,
    /// The latest round trip to the quickest peer.
    pub(super) round_trip: Duration,
}

/// What made a writer wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Bottleneck {
    /// The quorum's limit, or the window.
    Quorum,
    /// A follower that writers are paced to, while the quorum had room.
    Follower(NodeId),
}

/// The bytes are those of about the last lease, in the shards that the peer follows.
#[derive(Debug, Default)]
struct Peer {
    /// The bytes that the peer's responses have let through.
    sent: f32,
    /// The bytes that committed, leaving out the times when a follower was the bottleneck.
    committed: f32,
    counted_at: Time,
    is_paced_to: bool,
    /// A heartbeat after a writer last waited for this peer.
    bottleneck_until: Time,
}

impl Pacing {
    pub(crate) fn note_wait(&mut self, now: Time, bottleneck: Bottleneck, config: &Config) {
        self.overloaded_until = now + config.lease;
        if let Bottleneck::Follower(id) = bottleneck {
            self.peers.entry(id).or_default().bottleneck_until = now + config.heartbeat;
        }
    }

    /// Records that a shard has `sent` so many bytes to peer `id` while so many `committed`, and judges the peer again.
    pub(crate) fn count(&mut self, now: Time, id: NodeId, sent: u64, committed: u64, config: &Config) {
        let (may_pace, is_held_back) = (self.is_on(now, config), self.bottlenecks(now).count() > 0);
        let peer = self.peers.entry(id).or_default();
        let decay = 1.0 + (now - peer.counted_at).div_duration_f32(config.lease.max(4 * self.round_trip));
        (peer.sent, peer.counted_at) = (peer.sent / decay + sent as f32, now.max(peer.counted_at));
        if !is_held_back {
            peer.committed = peer.committed / decay + committed as f32;
        }
        // Catching up may share a link with the quorum, which was then faster before than both can be now.
        let least = peer.committed / if peer.is_paced_to { 4.0 } else { 2.0 };
        peer.is_paced_to = may_pace && peer.sent > least;
    }

    pub(crate) fn is_overloaded(&self, now: Time) -> bool {
        now < self.overloaded_until
    }

    /// Whether writers are paced at all: in an overload, except in the last lease of each cycle.
    pub(crate) fn is_on(&self, now: Time, config: &Config) -> bool {
        self.is_overloaded(now) && now.next_multiple_of(config.lease * LEASES_IN_A_CYCLE) - now > config.lease
    }

    pub(crate) fn applies_to(&self, id: NodeId) -> bool {
        self.peers.get(&id).is_some_and(|peer| peer.is_paced_to)
    }

    /// Whether writers wait for other followers only, so that the way to peer `id` has room to spare.
    pub(super) fn spares(&self, now: Time, id: NodeId) -> bool {
        self.bottlenecks(now).count() > 0 && self.bottlenecks(now).all(|other| other != id)
    }

    fn bottlenecks(&self, now: Time) -> impl Iterator<Item = NodeId> {
        self.peers.iter().filter(move |(_, peer)| now < peer.bottleneck_until).map(|(&id, _)| id)
    }
}

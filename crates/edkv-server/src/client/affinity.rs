//! Whether a connection keeps to one [lane](crate::threads::Lanes). The client says nothing of that, so the node judges by
//! the last shard of each turn.

use std::time::Duration;

use ed_raft::Time;
use edkv_core::flow::tuning::{SCALE_DOWN_AFTER, WARY_FOR};

/// A connection has a lane after so many turns in it, which one that uses every shard does not reach by chance.
const CONVINCING: u8 = 24;
/// A turn elsewhere undoes so many. A client goes on using a shard's old connection for a moment after a change of lane.
const COST_OF_STRAYING: u8 = 3;

#[derive(Default)]
pub(super) struct Affinity {
    lane: usize,
    evidence: u8,
    /// Set when `evidence` is convincing, until none is left.
    is_settled: bool,
    /// The length and the end of the latest time in which the connection must stay off its lane's loop.
    exile: (Duration, Time),
}

impl Affinity {
    /// Notes a turn that ended on a shard of this `lane`.
    pub(super) fn note(&mut self, lane: usize) {
        if self.evidence == 0 {
            self.lane = lane;
        }
        self.evidence = match lane == self.lane {
            true => CONVINCING.min(self.evidence + 1),
            false => self.evidence.saturating_sub(COST_OF_STRAYING),
        };
        self.is_settled = self.evidence == CONVINCING || (self.is_settled && self.evidence > 0);
    }

    /// The lane on whose loop the connection belongs.
    pub(super) fn lane(&self, now: Time) -> Option<usize> {
        (self.is_settled && now >= self.exile.1).then_some(self.lane)
    }

    /// Call this when the lane's loop has no room for the connection. Each return overloads that loop for a moment, so
    /// returns grow rarer.
    pub(super) fn exile(&mut self, now: Time) {
        let span = (2 * self.exile.0).clamp(SCALE_DOWN_AFTER, WARY_FOR);
        self.exile = (span, now + span);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The lanes that a connection has in 100,000 turns, if it strays from lane 1 in this share of them.
    fn lanes_when_straying(share: f32) -> Vec<Option<usize>> {
        let (mut affinity, mut random) = (Affinity::default(), fastrand::Rng::with_seed(1));
        let mut lanes = Vec::from_iter((0..100_000).map(|_| {
            affinity.note(usize::from(random.f32() >= share));
            affinity.lane(Time::ZERO)
        }));
        lanes.dedup();
        lanes
    }

    #[test]
    fn only_a_connection_that_seldom_strays_has_a_lane() {
        assert_eq!(lanes_when_straying(0.02), [None, Some(1)]);
        assert_eq!(lanes_when_straying(0.5), [None]);
    }

    #[test]
    fn a_connection_follows_its_shards_to_another_lane() {
        let mut affinity = Affinity::default();
        for lane in [2, 0] {
            (0..2 * CONVINCING).for_each(|_| affinity.note(lane));
            assert_eq!(affinity.lane(Time::ZERO), Some(lane));
        }
    }
}

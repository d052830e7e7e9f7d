//! Which nodes are there, as far as this node has heard. `CLUSTER INFO` uses this.
//!
//! A shard that has lost every replica cannot announce that, so silence must mean failure. Every node gossips how long
//! ago it last knew each node to be there. A shard serves while it is on the [roster](super::rosters) of such a node.

use std::collections::BTreeMap;
use std::time::Duration;

use ed_raft::Time;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// The unit of an age on the wire.
const AGE_UNIT: Duration = Duration::from_millis(100);

/// When each node was last known to be there.
#[derive(Default)]
pub struct Availability {
    /// In milliseconds of this node's clock, offset by [`Ages::OLDEST`] so that times before the clock's origin fit.
    seen_at: Mutex<BTreeMap<u32, u64>>,
}

/// How long ago each node was last known to be there. Nodes share no clock, so they exchange ages instead of times.
#[derive(Debug, Serialize, Deserialize)]
pub struct Ages(Vec<(u32, u8)>);

impl Ages {
    /// The largest age that can be sent. An older record is forgotten.
    const OLDEST: Duration = AGE_UNIT.saturating_mul(u8::MAX as u32);
}

impl Availability {
    /// The longest interval between sending [`Ages`] to a neighbour.
    pub const GOSSIP_EVERY: Duration = Duration::from_millis(500);

    /// Records that `node` was there `age` ago.
    pub fn note(&self, node: u32, now: Time, age: Duration) {
        let then = millis(now).saturating_sub(age.as_millis() as u64);
        self.seen_at.lock().entry(node).and_modify(|at| *at = then.max(*at)).or_insert(then);
    }

    /// The ages to gossip. They are rounded up, so that an age that circulates between nodes keeps growing.
    pub fn ages(&self, now: Time) -> Ages {
        let units = |at: u64| u8::try_from(millis(now).saturating_sub(at).div_ceil(AGE_UNIT.as_millis() as u64)).ok();
        let mut seen_at = self.seen_at.lock();
        seen_at.retain(|_, at| units(*at).is_some());
        Ages(seen_at.iter().filter_map(|(&node, &at)| Some((node, units(at)?))).collect())
    }

    /// Merges a neighbour's ages.
    pub fn merge(&self, now: Time, ages: Ages) {
        ages.0.into_iter().for_each(|(node, units)| self.note(node, now, AGE_UNIT * units.into()));
    }

    /// Whether `node` has been silent for longer than gossip delay among this many `nodes` can explain. The limit is
    /// 2.5 s for three nodes and 7.5 s for a thousand: twice the hops that gossip needs, in case many nodes are down.
    /// One `heartbeat` is added, because its shards' followers learn no sooner that it has gone.
    pub fn has_failed(&self, node: u32, now: Time, nodes: usize, heartbeat: Duration) -> bool {
        let longest = heartbeat + Self::GOSSIP_EVERY * (3 + 2 * nodes.max(1).ilog(3));
        self.seen_at.lock().get(&node).is_none_or(|&at| Duration::from_millis(millis(now).saturating_sub(at)) > longest)
    }
}

fn millis(now: Time) -> u64 {
    (now - Time::ZERO + Ages::OLDEST).as_millis() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_has_failed_until_it_is_heard_of_and_again_once_it_is_silent() {
        let (leader, other, mut now) = (Availability::default(), Availability::default(), Time::ZERO);
        leader.note(0, now, Duration::ZERO);
        other.merge(now, leader.ages(now));
        assert_eq!([0, 1].map(|shard| other.has_failed(shard, now, 3, Duration::ZERO)), [false, true]);
        // The age keeps growing, however often the two nodes gossip it to each other.
        for _ in 0..100 {
            now = now + Duration::from_millis(30);
            leader.merge(now, other.ages(now));
            other.merge(now, leader.ages(now));
        }
        assert!([&leader, &other].iter().all(|node| node.has_failed(0, now, 3, Duration::ZERO)));
        assert!(!other.has_failed(0, now, 3, Duration::from_secs(12)));
    }
}

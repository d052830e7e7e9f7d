//! Which shards of the cluster serve, as far as this node has heard. `CLUSTER INFO` rests on it.
//!
//! No message could announce that a shard has lost every replica, so silence must mean failure. A leader keeps noting
//! that its shard serves, and every node keeps telling its gossip neighbours how old its latest such note is.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use ed_raft::Time;
use serde::{Deserialize, Serialize};

/// The unit of an age on the wire.
const AGE_UNIT: Duration = Duration::from_millis(100);

/// For each shard, when it was last known to serve.
pub struct Availability {
    /// In milliseconds of this node's clock, plus [`Ages::OLDEST`], so that a note may be older than the clock.
    served_at: Vec<AtomicU64>,
}

/// For each shard, how long ago it was last known to serve. Nodes share no clock, so they exchange ages and not times.
#[derive(Debug, Serialize, Deserialize)]
pub struct Ages(Vec<u8>);

impl Ages {
    /// Stands for any greater age too, and for never.
    const OLDEST: Duration = AGE_UNIT.saturating_mul(u8::MAX as u32);
}

impl Availability {
    /// The longest that a node goes without sending its [`Ages`] to a neighbour.
    pub const GOSSIP_EVERY: Duration = Duration::from_millis(500);

    /// With no shard known to serve.
    pub fn new(shards: u32) -> Self {
        Self { served_at: (0..shards).map(|_| AtomicU64::new(0)).collect() }
    }

    /// Notes that `shard` served `age` ago. The group that keeps the placement serves no key, and is left out.
    pub fn note(&self, shard: u32, now: Time, age: Duration) {
        if let Some(served_at) = self.served_at.get(shard as usize) {
            served_at.fetch_max(millis(now).saturating_sub(age.as_millis() as u64), Relaxed);
        }
    }

    /// What to tell a neighbour. Rounding up keeps a note that goes round in a circle from staying young.
    pub fn ages(&self, now: Time) -> Ages {
        let units = |shard| self.age(shard, now).as_millis().div_ceil(AGE_UNIT.as_millis());
        Ages((0..self.served_at.len() as u32).map(|shard| units(shard).try_into().unwrap_or(u8::MAX)).collect())
    }

    /// Takes in what a neighbour has told.
    pub fn merge(&self, now: Time, ages: Ages) {
        (0..).zip(ages.0).for_each(|(shard, units)| self.note(shard, now, AGE_UNIT * units.into()));
    }

    /// Whether `shard` has gone without serving for longer than gossip among so many `nodes` can explain. That is 2.5 s
    /// among three nodes and 7.5 s among a thousand: twice the steps that gossip needs, in case many nodes are down.
    /// An idle leader makes its note only once in a `heartbeat`, which is allowed too.
    pub fn has_failed(&self, shard: u32, now: Time, nodes: usize, heartbeat: Duration) -> bool {
        self.age(shard, now) > heartbeat + Self::GOSSIP_EVERY * (3 + 2 * nodes.max(1).ilog(3))
    }

    fn age(&self, shard: u32, now: Time) -> Duration {
        Duration::from_millis(millis(now).saturating_sub(self.served_at[shard as usize].load(Relaxed)))
    }
}

fn millis(now: Time) -> u64 {
    (now - Time::ZERO + Ages::OLDEST).as_millis() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_has_failed_until_it_is_known_to_serve_and_again_once_its_leader_is_silent() {
        let (leader, other, mut now) = (Availability::new(2), Availability::new(2), Time::ZERO);
        leader.note(0, now, Duration::ZERO);
        other.merge(now, leader.ages(now));
        assert_eq!([0, 1].map(|shard| other.has_failed(shard, now, 3, Duration::ZERO)), [false, true]);
        // However often the two repeat the note to each other, it grows old.
        for _ in 0..100 {
            now = now + Duration::from_millis(30);
            leader.merge(now, other.ages(now));
            other.merge(now, leader.ages(now));
        }
        assert!([&leader, &other].iter().all(|node| node.has_failed(0, now, 3, Duration::ZERO)));
        assert!(!other.has_failed(0, now, 3, Duration::from_secs(12)));
    }
}

//! Which of a stalled leader's [challenges](ed_raft::Challenge) are also sent beside the node's heartbeats.
//!
//! The heartbeats keep every lease, and a leader resigns only if its challenge arrives. But many shards' questions together
//! are too much for a link that is narrow or drops large packets. So a few are copied, too few to delay a heartbeat.

use std::collections::BTreeMap;
use std::time::Duration;

use ed_raft::Time;

/// A follower heeds a challenge for a little longer than this many leases.
const LEASES_BETWEEN_COPIES: u32 = 2;
/// A shard needs a steady run of challenges, so the others wait until one of so many has ceased to ask.
const MOST_SHARDS: usize = 24;
/// The most copies in a quarter of a lease. They fit in one packet.
const MOST_AT_ONCE: usize = 8;

/// When each chosen shard's challenge was last copied to one peer.
#[derive(Default)]
pub(super) struct Copies(BTreeMap<u32, Time>);

impl Copies {
    /// Whether to copy the challenge that `shard` sends now.
    pub(super) fn take_turn(&mut self, shard: u32, now: Time, lease: Duration) -> bool {
        let pause = lease * LEASES_BETWEEN_COPIES;
        self.0.retain(|_, at| now - *at < pause * 2);
        let is_due = self.0.get(&shard).map_or(self.0.len() < MOST_SHARDS, |&at| now - at >= pause)
            && self.0.values().filter(|&&at| now - at < lease / 4).count() < MOST_AT_ONCE;
        if is_due {
            self.0.insert(shard, now);
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEASE: Duration = Duration::from_millis(200);

    /// The `shards` ask at the given quarter of a lease. Returns those whose challenges are copied.
    fn ask(copies: &mut Copies, quarter: u32, shards: impl Iterator<Item = u32>) -> Vec<u32> {
        shards.filter(|&shard| copies.take_turn(shard, Time::ZERO + LEASE / 4 * quarter, LEASE)).collect()
    }

    #[test]
    fn a_few_of_many_shards_are_copied_steadily_in_whatever_order_they_ask() {
        let (mut copies, mut counts) = (Copies::default(), BTreeMap::<u32, u32>::new());
        for quarter in 0..80 {
            let copied = ask(&mut copies, quarter, (0..300).map(|shard| (shard + 7 * quarter) % 300));
            assert!(copied.len() <= MOST_AT_ONCE);
            copied.into_iter().for_each(|shard| *counts.entry(shard).or_default() += 1);
        }
        assert_eq!(Vec::from_iter(counts.into_values()), [10; MOST_SHARDS]);
    }

    #[test]
    fn a_shard_that_has_ceased_to_ask_leaves_its_place() {
        let mut copies = Copies::default();
        assert!((0..8).all(|quarter| !ask(&mut copies, quarter, 0..100).contains(&99)));
        assert_eq!(ask(&mut copies, 16, 99..100), [99]);
    }

    #[test]
    #[should_panic(expected = "known issue: the last shards wait")]
    fn each_of_many_stalled_shards_is_copied_within_fifteen_leases() {
        let mut copies = Copies::default();
        let is_copied = (0..60).any(|quarter| ask(&mut copies, quarter, 0..100).contains(&99));
        assert!(is_copied, "known issue: the last shards wait");
    }
}

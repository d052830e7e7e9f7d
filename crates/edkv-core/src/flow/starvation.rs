//! Turns at the memory for windows, for writes that would otherwise never get any.
//!
//! Once a node's windows fill their share of memory, each shard may use only an equal part. Busy shards take what they free at
//! once, so a write that is larger than its shard's part would wait for as long as they stay busy. Its shard therefore gets a
//! *turn*, in which the [node's budget](super::TailBudget) keeps the other shards' large writes out. Small writes never wait for that.
//!
//! The memory may be held by something that waiting does not free. So a turn lasts for a lease at most, and the node then
//! rests for twice as long as the turn took.

use ed_raft::{Config, Time};

/// A shard may have a turn once it has starved for this many leases.
const LEASES_TO_STARVE: u32 = 2;
/// A rest is so many times as long as the turn before it.
const REST_FOR_A_TURN: u32 = 2;

/// A shard whose write has been refused memory. The shard knows neither the write's size nor its client.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Starved {
    pub(crate) since: Time,
    /// The most room in which a write did not fit. Only a larger write ends the starvation, so smaller ones cannot hide it.
    pub(crate) room: u64,
}

/// A node's turns.
#[derive(Debug, Default)]
pub(super) struct MemoryTurns {
    /// The latest turn's shard, and when that turn began and ends.
    shard: u32,
    began: Time,
    ends: Time,
    /// Of the shards that wait for a turn, since when the first has starved, and when it last asked.
    first: Option<(Time, Time)>,
}

impl MemoryTurns {
    /// The shard whose turn it is, and when that turn lapses.
    pub(super) fn current(&self, now: Time) -> Option<(u32, Time)> {
        (now < self.ends).then_some((self.shard, self.ends))
    }

    /// Begins a turn for `shard`, which has starved `since` then, unless the node rests or another has starved for longer.
    /// Only a shard that is still being refused asks, so no turn is spent on a write that is long gone.
    pub(super) fn ask(&mut self, now: Time, shard: u32, since: Time, config: &Config) -> bool {
        let is_outranked = self.first.is_some_and(|(first, asked)| first < since && now - asked < config.lease);
        if now - since < config.lease * LEASES_TO_STARVE || is_outranked {
            return false;
        }
        let has_rested = now >= self.ends + (self.ends - self.began) * REST_FOR_A_TURN;
        match has_rested {
            true => *self = Self { shard, began: now, ends: now + config.lease, first: None },
            false => self.first = Some((since, now)),
        }
        has_rested
    }

    /// Ends the turn of `shard`, if it has one.
    pub(super) fn end(&mut self, now: Time, shard: u32) {
        if self.shard == shard {
            self.ends = self.ends.min(now.max(self.began));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn at(milliseconds: u64) -> Time {
        Time::ZERO + Duration::from_millis(milliseconds)
    }

    #[test]
    fn the_shard_that_has_starved_longest_goes_first_for_as_long_as_it_asks() {
        let mut turns = MemoryTurns::default();
        // Each shard has starved since the millisecond of its number.
        let mut ask = |now, shard| turns.ask(at(now), shard, at(shard.into()), &Config::default());
        assert_eq!([ask(399, 0), ask(400, 0)], [false, true]);
        assert_eq!([ask(990, 1), ask(1000, 2), ask(1001, 1)], [false, false, true]);
        assert_eq!([ask(1600, 2), ask(1799, 3), ask(1800, 3)], [false, false, true]);
    }

    #[test]
    fn a_short_turn_is_followed_by_a_short_rest() {
        let (mut turns, config) = (MemoryTurns::default(), Config::default());
        assert!(turns.ask(at(1000), 0, at(0), &config));
        turns.end(at(1005), 1);
        assert_eq!(turns.current(at(1010)), Some((0, at(1200))));
        turns.end(at(1010), 0);
        assert_eq!([1029, 1030].map(|now| turns.ask(at(now), 1, at(0), &config)), [false, true]);
    }
}

//! What a node remembers of its last readings. In an overload, queues come and go, and one good reading shows little.

use std::time::Duration;

use super::reading::{Reading, Writes};

/// A node may fill its own links for this many readings after it was seen to.
const LOADED: u32 = 3;
/// It is no place to send shards to for this many after a backlog, or a wait of half a lease for its peers.
const TROUBLED: u32 = 10;
/// What a node has missed may fill its links for this long, or its neighbours' links if its whole zone was away.
/// A longer lease does not make that take longer.
const RETURNING: Duration = Duration::from_secs(20);
/// A node that has started has missed much if it is behind for so many readings in a row.
const LONG_BEHIND: u32 = 10;

/// For how much longer each of those holds.
#[derive(Default)]
pub(super) struct Unrest {
    loaded: u32,
    troubled: u32,
    returning: Duration,
    /// The readings since the start, and whether the node has been in touch and up to date in any.
    readings: u32,
    has_settled: bool,
}

impl Unrest {
    /// Notes that the node's links may be full of entries that it is being sent to catch up.
    pub(super) fn expect_inflow(&mut self) {
        self.returning = RETURNING;
    }

    /// Completes a new `reading`. The node `is_feeding` a follower that is behind, or `is_behind` itself.
    pub(super) fn review(&mut self, reading: &mut Reading, is_feeding: bool, is_behind: bool, lease: Duration) {
        let renew = |left: &mut u32, is_seen: bool, readings: u32| {
            *left = if is_seen { readings } else { left.saturating_sub(1) };
            *left > 0
        };
        let is_in_touch = reading.round_trip.is_some();
        self.readings = self.readings.saturating_add(u32::from(is_in_touch));
        let has_missed_much = if self.has_settled { !is_in_touch } else { self.readings == LONG_BEHIND };
        self.has_settled |= (is_in_touch && !is_behind) || has_missed_much;
        // Flow control keeps the queue of a follower that catches up shorter than this.
        let Writes { are_held, are_late } = reading.writes;
        let is_loaded = are_held || are_late || (is_feeding && reading.longest_wait < lease / 4);
        let is_troubled = reading.has_backlog() || reading.longest_wait >= lease / 2;
        reading.is_loaded = renew(&mut self.loaded, is_loaded, LOADED);
        self.returning = if has_missed_much { RETURNING } else { self.returning.saturating_sub(lease) };
        reading.is_returning = !self.returning.is_zero() || !self.has_settled;
        reading.is_troubled = renew(&mut self.troubled, is_troubled, TROUBLED);
    }
}

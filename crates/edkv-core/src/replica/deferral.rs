//! When a follower leaves its committed entries for the node's spare time.
//!
//! No sync waits for a follower to apply, but applying is nearly half of a worker's time. So a follower stores and
//! acknowledges at once, and *defers* the applying. Its host then [applies](super::Shard::apply_deferred) a few entries
//! at a time, on whichever core has a moment.
//!
//! Little is deferred, and not for long. So the replica counts as up to date in elections and handovers, and whoever needs
//! its keys first applies the rest.

use std::time::Duration;

use ed_raft::{Index, Replica, Time};
use edkv_store::Work;

/// Entries that have waited this long are applied at the next message or poll. A node thus owes no more than this
/// much of its load, however many shards it has, and the round trips of an election give it the time for that.
pub const LONGEST_DEFERRAL: Duration = Duration::from_millis(20);
/// So many plain puts fit in one slice of work, so the deferral can end in one.
const MOST_ENTRIES: u64 = 4096;

/// How much of the log to apply now.
#[derive(Clone, Copy)]
pub(super) enum Portion {
    /// As much as this work allows. The replica is behind if any is left.
    Slice(Work),
    /// At most so many entries. The rest stay deferred.
    Deferred(u64),
}

#[derive(Default)]
pub(super) struct Deferral {
    /// The fewest entries that are worth another visit. `None` if the host has no use for spare time.
    least: Option<u64>,
    state: State,
    /// The end of the log before the latest input.
    last_held: Index,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Current,
    DeferredSince(Time),
    /// A slice was not enough. Nothing is deferred until the store has caught up.
    Behind,
}

impl Deferral {
    pub(super) fn allow(&mut self, least: u64) {
        self.least = Some(least);
    }

    #[inline]
    pub(super) fn is_on(&self) -> bool {
        matches!(self.state, State::DeferredSince(_))
    }

    pub(super) fn is_overdue(&self, now: Time) -> bool {
        matches!(self.state, State::DeferredSince(since) if now - since >= LONGEST_DEFERRAL)
    }

    /// Whether the `replica`'s unapplied entries begin or go on to wait. A thread that `has_little_time` leaves overdue
    /// entries alone: it could not finish them, and the replica would then seem too busy to stand for election.
    #[inline]
    pub(super) fn takes(&mut self, now: Time, replica: &Replica, has_little_time: bool) -> bool {
        let committed = replica.committed_meta().last().index;
        // Entries that arrive committed may be any amount of the leader's work, so only applying them shows their cost.
        if committed > self.last_held {
            return false;
        }
        let entries = committed.since(replica.log().last_applied());
        if self.state == State::Current && self.least.is_some_and(|least| entries >= least) {
            self.state = State::DeferredSince(now);
        }
        self.is_on() && entries <= MOST_ENTRIES && (has_little_time || !self.is_overdue(now))
    }

    /// Call this after each `portion`.
    #[inline]
    pub(super) fn note(&mut self, portion: Portion, replica: &Replica, is_store_current: bool) {
        self.last_held = replica.last().index;
        match portion {
            _ if is_store_current => self.state = State::Current,
            Portion::Slice(_) => self.state = State::Behind,
            Portion::Deferred(_) => {}
        }
    }
}

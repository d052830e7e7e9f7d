//! Inflow: bytes that arrive from a silent peer show that its messages are queued, and not lost.
//!
//! A narrow link has one queue. Heartbeats, lease probes and responses wait there behind entries, and would do so under
//! any other leader. An election would lose the leader's tail and mend nothing, so the group waits:
//!
//! - A leader with a tail of large writes asks the voters to wait, ahead of those writes.
//! - A follower that gets bytes from its silent leader puts off its election, and tells the leader.
//! - The queue may hold only that follower's bytes for longer than a lease. So it asks the other voters to wait too.
//! - A follower that gets only late probes puts off its election until it has passed a [link test](crate::link_test).
//! - A leader that gets bytes from a silent follower does not step down.
//!
//! The bytes may be other groups', so each wait is bounded. None gives a lease: this affects only the choice of leader.

use std::time::Duration;

use crate::raft_core::RaftCore;
use crate::{Body, Config, NodeId, Time};

/// A follower begins no wait later than this many leases after its follower lease has ended.
const LEASES_OF_WAITING: u32 = 3;
/// A fair rate is one batch in so many leases. That is well below a [crawl](crate::health), so the leader's own rule
/// decides first.
const LEASES_FOR_A_BATCH: u32 = 10;

/// Measures the bytes that arrive from one peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Meter {
    total: u64,
    read_at: Time,
}

impl Meter {
    fn due_at(&self, config: &Config) -> Time {
        self.read_at + config.lease / 4
    }

    /// Takes a reading if one is due. If the bytes since the last came at a fair rate or faster, returns how long that
    /// rate would have taken for them.
    pub(crate) fn read(&mut self, now: Time, total: u64, config: &Config) -> Option<Duration> {
        if now < self.due_at(config) {
            return None;
        }
        let last = std::mem::replace(self, Self { total, read_at: now });
        let batches = total.saturating_sub(last.total) as f64 / config.batch_bytes.max(1) as f64;
        let worth = (config.lease * LEASES_FOR_A_BATCH).mul_f64(batches.min(1.0));
        (now - last.read_at <= worth.min(config.lease)).then_some(worth)
    }
}

/// What arrives from the leader. It outlasts a pre-vote, because this replica's bytes may be the last in the queue.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Inflow {
    meter: Meter,
    /// When the leader's latest message would have arrived with no queue.
    heard_at: Time,
    /// When a lease probe last showed a queue.
    pub(crate) queued_at: Option<Time>,
}

impl Inflow {
    /// Notes a message of the leader's that arrived late by `delay`.
    pub(crate) fn note_heard(&mut self, now: Time, delay: Duration) {
        self.heard_at = self.heard_at.max(before(now, delay));
    }

    /// The same for a probe, which waits behind no entries in its sender.
    pub(crate) fn note_probe(&mut self, now: Time, delay: Duration, lease: Duration) {
        self.note_heard(now, delay);
        if delay > lease / 2 {
            self.queued_at = Some(now);
        }
    }
}

fn before(time: Time, length: Duration) -> Time {
    Time::ZERO + (time - Time::ZERO).saturating_sub(length)
}

impl RaftCore {
    /// The leader that this replica has followed in this term, unless that leader has released the term.
    pub(crate) fn awaited_leader(&self) -> Option<NodeId> {
        self.last_leader.filter(|_| self.has_granted_in_this_term() && !self.is_released_from(self.term()))
    }

    pub(crate) fn waits_for_bytes_until(&self) -> Time {
        self.follower_lease_end() + self.config.lease * LEASES_OF_WAITING
    }

    /// When the leader counts as silent: here, or at a follower whose messages are behind this one's. That leaves time for
    /// two readings before the first pre-vote.
    fn overdue_at(&self) -> Time {
        let lease = self.config.lease;
        before(self.follower_lease_end().min(self.inflow.heard_at + lease), lease * 9 / 16)
    }

    /// When to review the inflow if the leader stays silent.
    pub(crate) fn review_inflow_at(&self) -> Time {
        let due = self.overdue_at().max(self.inflow.meter.due_at(&self.config));
        let is_counting = self.received > 0 && self.awaited_leader().is_some() && due < self.waits_for_bytes_until();
        if is_counting { due } else { Time::NEVER }
    }

    /// Puts off an election if the leader's bytes arrive at a fair rate. Returns whether it did.
    pub(crate) fn review_inflow(&mut self, now: Time) -> bool {
        let since = self.inflow.meter.read_at;
        let Some(worth) = self.inflow.meter.read(now, self.received, &self.config) else { return false };
        // The followers' bytes may come in turns. But bytes from before a silence must not delay a failover.
        let is_silent = since >= self.overdue_at();
        let earned = if is_silent { worth + (self.free_at(true) - now) } else { Duration::ZERO };
        let wait = earned.clamp(self.config.lease / 2, self.config.batch_limit());
        let Some(leader) = self.wait_for_leader(now, wait) else { return false };
        self.send(leader, Body::Receiving(wait));
        if is_silent {
            let others: Vec<_> = self.log.membership().voters().map(|it| it.id).filter(|&id| id != self.id).collect();
            others.into_iter().for_each(|id| self.send(id, Body::Congested));
        }
        true
    }

    /// Puts off an election at another replica's request, unless this replica's links are better than the leader's.
    /// Returns whether it did.
    pub(crate) fn on_congested(&mut self, now: Time) -> bool {
        !self.tester.has_passed(now, &self.config) && self.wait_for_leader(now, self.config.batch_limit()).is_some()
    }

    /// Puts off an election for the length of `wait`, and returns the leader, unless that has been silent for too long.
    fn wait_for_leader(&mut self, now: Time, wait: Duration) -> Option<NodeId> {
        let leader = self.awaited_leader().filter(|_| now < self.waits_for_bytes_until())?;
        self.put_off_election(now + wait);
        Some(leader)
    }
}

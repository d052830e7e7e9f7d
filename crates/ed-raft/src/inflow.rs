//! Inflow: bytes that arrive from a silent peer show that its messages are queued, and not lost.
//!
//! A narrow link has one queue. Heartbeats, lease probes and responses wait there behind entries. An election would lose
//! the leader's tail, so the group waits for as long as bytes arrive, however slowly:
//!
//! - A leader with a tail of large writes asks the voters to wait, ahead of those writes.
//! - A follower that gets bytes from its silent leader puts off its election, and tells the leader.
//! - The queue may hold only that follower's bytes for longer than a lease. So it asks the other voters to wait too.
//! - A follower that gets only late probes puts off its election until it has passed a [link check](crate::link_check).
//! - A leader that gets bytes from a silent follower does not step down.
//!
//! The bytes may be other groups', so a wait lasts only while the leader gives some sign of its own. None gives a lease:
//! this affects only the choice of leader.

use std::time::Duration;

use crate::raft_core::RaftCore;
use crate::{Body, Config, NodeId, Time};

/// With no sign of a queue, a follower begins no wait later than this many leases after its follower lease has ended.
const LEASES_OF_WAITING: u32 = 3;
/// After such a sign, the leader's next message may be this many leases behind.
const LEASES_BETWEEN_SIGNS: u32 = 40;
/// A leader counts as slow, and not as gone, for this many leases after a late message or a question.
const LEASES_OF_SLOWNESS: u32 = 6;

/// Counts the bytes that arrive from one peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Meter {
    total: u64,
    read_at: Time,
}

impl Meter {
    fn due_at(&self, config: &Config) -> Time {
        self.read_at + config.lease / 4
    }

    /// Takes a reading if one is due. Returns the bytes that are known to have arrived within the last lease.
    pub(crate) fn read(&mut self, now: Time, total: u64, config: &Config) -> Option<u64> {
        let last = (now >= self.due_at(config)).then(|| std::mem::replace(self, Self { total, read_at: now }))?;
        Some(if now - last.read_at <= config.lease { total.saturating_sub(last.total) } else { 0 })
    }
}

/// What arrives from the leader. It outlasts a pre-vote, because this replica's bytes may be the last in the queue.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Inflow {
    meter: Meter,
    /// When the leader's latest message would have arrived with no queue.
    pub(crate) heard_at: Time,
    /// When a lease probe last showed a queue.
    queued_at: Option<Time>,
    /// When the leader last warned of a queue.
    pub(crate) warned_at: Option<Time>,
    /// When this replica last asked the other voters to wait.
    asked_at: Option<Time>,
    /// When bytes last arrived, by the meter.
    pub(crate) flowed_at: Option<Time>,
    /// Whether the leader has said that it no longer leads, as after a restart. Its node's bytes are then other groups'.
    pub(crate) is_over: bool,
}

impl Inflow {
    /// Notes a message of the leader's that arrived late by `delay`.
    pub(crate) fn note_heard(&mut self, now: Time, delay: Duration) {
        (self.heard_at, self.is_over) = (self.heard_at.max(now.before(delay)), false);
    }

    /// The same for a probe, which waits behind no entries in its sender.
    pub(crate) fn note_probe(&mut self, now: Time, delay: Duration, lease: Duration) {
        self.note_heard(now, delay);
        if delay > lease / 2 {
            self.queued_at = Some(now);
        }
    }
}

impl RaftCore {
    /// The leader that this replica has followed in this term, unless that leader has released the term.
    pub(crate) fn awaited_leader(&self) -> Option<NodeId> {
        self.last_leader.filter(|_| self.has_granted_in_this_term() && !self.is_released_from(self.term()))
    }

    /// Until when the leader's silence may only show that its link is narrow.
    pub(crate) fn leader_is_slow_until(&self) -> Time {
        let slow_at = self.stall_heard_at.max(self.inflow.queued_at);
        slow_at.map_or(Time::ZERO, |at| at + self.config.lease * LEASES_OF_SLOWNESS)
    }

    /// Until when bytes put off an election, if there has been no sign of a queue.
    pub(crate) fn waits_briefly_until(&self) -> Time {
        self.follower_lease_end() + self.config.lease * LEASES_OF_WAITING
    }

    fn waits_for_bytes_until(&self) -> Time {
        let (lease, Inflow { queued_at, warned_at, is_over, .. }) = (self.config.lease, &self.inflow);
        let sign_at = self.stall_heard_at.max(*queued_at).max(*warned_at);
        match sign_at.filter(|&at| at + lease * LEASES_OF_SLOWNESS > self.follower_lease_end()) {
            _ if *is_over => Time::ZERO,
            Some(at) => at + lease * LEASES_BETWEEN_SIGNS,
            None => self.waits_briefly_until(),
        }
    }

    /// When the leader counts as silent: here, or at a follower whose messages are behind this one's. That leaves time for
    /// two readings before the first pre-vote.
    fn overdue_at(&self) -> Time {
        let lease = self.config.lease;
        self.follower_lease_end().min(self.inflow.heard_at + lease).before(lease * 9 / 16)
    }

    /// When to review the inflow if the leader stays silent.
    pub(crate) fn review_inflow_at(&self) -> Time {
        let due = self.overdue_at().max(self.inflow.meter.due_at(&self.config));
        if self.awaited_leader().is_some() && due < self.waits_for_bytes_until() { due } else { Time::NEVER }
    }

    /// Puts off an election if the leader's bytes arrive, and otherwise prepares for one. Returns whether it put one off.
    pub(crate) fn review_inflow(&mut self, now: Time) -> bool {
        let (since, lease) = (self.inflow.meter.read_at, self.config.lease);
        let Some(bytes) = self.inflow.meter.read(now, self.received, &self.config) else { return false };
        self.inflow.flowed_at = self.inflow.flowed_at.max((bytes > 0).then_some(now));
        // The followers' bytes may come in turns. But bytes from before a silence must not delay a failover.
        let is_silent = since >= self.overdue_at();
        let wait = match bytes {
            1.. if is_silent || now < self.leader_is_slow_until() => self.config.batch_limit(),
            _ if bytes >= self.config.min_progress_bytes() => lease / 2,
            _ => Duration::ZERO,
        };
        if wait.is_zero() && now >= self.overdue_at() && now >= self.free_at(true).before(lease / 2) {
            self.doubt_leader(now);
        }
        let is_awaited =
            !wait.is_zero() && now < self.waits_for_bytes_until() && !mutant::on("campaign-over-a-slow-leader");
        let Some(leader) = self.awaited_leader().filter(|_| is_awaited) else { return false };
        self.put_off_election(now + wait);
        if wait < lease {
            self.send(leader, Body::Receiving(wait));
        } else if self.inflow.asked_at.is_none_or(|at| now - at >= lease / 2) {
            self.inflow.asked_at = Some(now);
            self.send(leader, Body::Receiving(wait));
            let others = self.log.membership().voters().map(|it| it.id).filter(|&id| id != self.id && is_silent);
            Vec::from_iter(others).into_iter().for_each(|id| self.send(id, Body::Congested));
        }
        true
    }

    /// Puts off an election at the request of the leader, or of a voter that gets its bytes. Returns whether it did.
    pub(crate) fn on_congested(&mut self, now: Time) -> bool {
        let latest = self.follower_lease_end() + self.config.lease * LEASES_BETWEEN_SIGNS;
        let is_awaited = self.awaited_leader().is_some() && now < latest.max(self.waits_for_bytes_until());
        if is_awaited {
            self.put_off_election(now + self.config.batch_limit());
        }
        is_awaited
    }
}

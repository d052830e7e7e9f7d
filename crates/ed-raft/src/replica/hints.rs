//! What the host knows of its links, its disk and its other groups, and one group cannot see.
//!
//! Hints affect only who leads, and when an election begins. A wrong or missing hint may cost a needless election, with the
//! speculative writes that any election may lose. It never costs a durable write.

use std::time::Duration;

use super::Replica;
use crate::probation::{Cause, Probation, Sample};
use crate::role::Role;
use crate::{LinkChecks, NodeId, Time};

/// Takes the reports that affect only the choice of leader. See [`Replica::hints`].
pub struct Hints<'a> {
    pub(super) replica: &'a mut Replica,
}

impl Hints<'_> {
    /// Reports the total bytes that the host has read from the leader on all connections for entries. Call this
    /// before stepping a control message. Count other groups' appends and partial messages too: a huge entry on
    /// a slow link is progress.
    pub fn note_received(self, bytes: u64) {
        self.replica.core.received = bytes;
    }

    /// Asks for that total of each peer that this replica is waiting for. Call this before a tick.
    pub fn note_inflow(self, now: Time, mut received_from: impl FnMut(NodeId) -> u64) {
        if let Role::Leader(leader) = &mut self.replica.role {
            leader.review_inflow(&self.replica.core, now, received_from);
        } else if let Some(leader) = self.replica.core.awaited_leader() {
            self.note_received(received_from(leader));
        }
    }

    /// On a leader whose entries are late, asks when the connection for this group's entries last carried bytes to each
    /// follower. A host with several connections to one peer calls this before a tick, or the bytes on the others would pass
    /// for this group's progress.
    pub fn note_carried(self, carried_at: impl FnMut(NodeId) -> Time) {
        if let Role::Leader(leader) = &mut self.replica.role {
            leader.note_carried(carried_at);
        }
    }

    /// Checks the links to the other voters. Call this before
    /// [`poll_messages`](Replica::poll_messages), with the same `checks` and the same clock for all of the host's groups.
    pub fn check_links(self, now: Time, checks: &mut LinkChecks) {
        if self.replica.status().wants_link_checks() {
            checks.review(&mut self.replica.core, now);
            self.replica.role.resume_campaign(&mut self.replica.core, now);
        }
    }

    /// Reports how long the host has delayed this group's writes for its disk. Call this before a tick. The delay counts as a
    /// stall, although no entry of this group is waiting: a leader resigns for it, and a follower is not handed the lead.
    pub fn note_disk_wait(self, wait: Duration) {
        self.replica.core.disk_wait = wait;
    }

    /// Reports how long a new write waits for the disk, or zero if flushes are fast. The replica gives a candidate that long.
    pub fn note_slow_flushes(self, wait: Duration) {
        self.replica.core.slow_flushes = wait;
    }

    /// Reports that the host has dropped entries that it had no room for, so that the leader does not blame its links.
    pub fn note_dropped(self, now: Time) {
        if let Role::Follower(follower) = &mut self.replica.role {
            follower.dropped_at = Some(now);
        }
    }

    /// Reports that this leader's next write has been waiting `since` then for other entries to cross its links. Call this
    /// while the write waits, and once it is appended. After a long wait, the leader judges its links sooner.
    pub fn note_link_wait(self, now: Time, since: Time) {
        if let Ok((leader, core)) = self.replica.as_leader_mut() {
            leader.note_link_wait(core, now, since);
        }
    }

    /// Reports that this leader's writes have waited for another group's, which [stalled](crate::StatusView::has_stalled) on the same
    /// links. If its followers could take over, it takes no more writes, and resigns with nothing lost.
    pub fn share_a_stall(self, now: Time) {
        if let Ok((leader, core)) = self.replica.as_leader_mut() {
            leader.share_a_stall(core, now);
        }
    }

    /// Reports whether the host has found itself sick. No leader then hands over to this replica, and it campaigns last.
    /// As a leader it keeps a shorter tail.
    pub fn set_aside(self, is_aside: bool) {
        self.replica.core.is_aside = is_aside;
    }

    /// Reports whether the sick host is *leaving*: it still leads groups that it must hand over. Its link checks then wait.
    pub fn set_host_leaving(self, is_leaving: bool) {
        self.replica.core.is_host_leaving = is_leaving;
    }

    /// Asks leaders not to hand over to this replica until an [echo](crate::Body::Echo) has passed.
    pub fn begin_probation(self) {
        self.replica
            .core
            .probation
            .get_or_insert_with(|| Probation::new(Time::ZERO, Cause::Unknown, Sample::default()));
    }

    /// Reports that the writes which are still unapplied are too few to delay a new leader.
    pub fn excuse_backlog(self) {
        self.replica.core.has_backlog = false;
    }

    /// Puts off the campaign that is scheduled. The replica still votes for others.
    pub fn delay_campaign(self, delay: Duration) {
        self.replica.core.campaign_at = self.replica.core.campaign_at + delay;
    }

    /// Lets the present campaign run `until` then, and begins no other.
    pub fn put_off_retry(self, until: Time) {
        self.replica.core.campaign_at = self.replica.core.campaign_at.max(until);
        if let Role::Candidate(candidate) = &mut self.replica.role {
            candidate.resend_at = candidate.resend_at.max(until);
        }
    }
}

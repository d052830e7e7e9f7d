//! Where this replica stands in its group: whether its disk is trusted, whether it may vote or stop, and why it does not lead.
//!
//! These are questions about the replica itself. Those about its followers are in [`LeaderView`](super::LeaderView).

use std::time::Duration;

use super::Replica;
use crate::leader::Leader;
use crate::probation::Probation;
use crate::role::Role;
use crate::{DiskState, Floor, Member, NodeId, Refusal, Release, Time};

/// Whether this replica is trusted, may vote and may stop. See [`Replica::status`].
#[derive(Clone, Copy)]
pub struct StatusView<'a> {
    pub(super) replica: &'a Replica,
}

impl StatusView<'_> {
    /// The lease that a restart would wait out: at least the one that this replica last granted or, as leader, asked for.
    pub fn stored_lease(self) -> Duration {
        self.replica.core.hard.lease
    }

    /// Like [`leader`](Replica::leader), but also returns a leader that may still hold a lease from this replica. A
    /// pre-vote forgets the leader before that lease ends.
    pub fn possible_leader(self, now: Time) -> Option<NodeId> {
        self.replica.leader().or(self.replica.core.last_leader.filter(|_| self.is_vote_blocked(now)))
    }

    /// What to tell a client that cannot search for the leader, after this replica has stepped down for lack of a
    /// quorum and has seen no later term: first to wait, and then to try a follower.
    ///
    /// These redirections cannot loop. The follower responded in this replica's term and did not lead that term, so any
    /// leader or guess that the follower has is from a later term.
    pub fn guess(self, now: Time) -> Option<Refusal> {
        let (_, follower, from) = self.replica.core.election.guess.filter(|&(term, ..)| term == self.replica.term())?;
        Some(if now < from { Refusal::NoLease } else { Refusal::NotLeader(Some(follower)) })
    }

    /// The latest known release.
    pub fn release(self) -> Option<Release> {
        self.replica.core.hard.releases.latest()
    }

    /// This replica's incarnation and status.
    pub fn disk_state(self) -> DiskState {
        self.replica.core.disk_state()
    }

    /// Whether this replica counts towards a majority, according to its own membership.
    pub fn is_verified(self) -> bool {
        let counts = |it: &Member| it.is_verified_by(self.disk_state()) && it.counts_with(self.disk_state());
        self.replica.membership().member(self.replica.id()).is_some_and(counts)
    }

    /// Whether this replica is verified, caught up and able to vote, so that another member can be restarted.
    pub fn is_ready(self, now: Time) -> bool {
        self.is_caught_up(now) && self.is_verified()
    }

    /// Like [`Self::is_ready`], whether or not the replica is verified.
    pub fn is_caught_up(self, now: Time) -> bool {
        match &self.replica.role {
            Role::Follower(follower) => {
                follower.is_caught_up() && !self.replica.core.has_backlog && !self.replica.core.is_starting(now)
            }
            Role::Candidate(_) => false,
            Role::Leader(_) => self.replica.serving(now).is_ok(),
        }
    }

    /// Whether this replica declined to lead because half of the group's disks have lost data. Durable writes may be
    /// gone, so only an operator can decide to continue.
    pub fn suspects_data_loss(self) -> bool {
        self.replica.core.election.data_lost
    }

    /// The leader that this replica refuses to follow, because their committed logs differ. One of the two logs has lost
    /// durable writes. `None` again once this replica leads, or matches another leader.
    pub fn conflicts_with(self) -> Option<NodeId> {
        self.replica.core.conflict.map(|(leader, _)| leader)
    }

    /// The number of campaigns that a [death notice](Replica::death_notice) let this replica start early, since it
    /// started.
    pub fn death_notices_used(self) -> u64 {
        self.replica.core.death_notices_used
    }

    /// The last floor that the host has set.
    pub fn floor(self) -> Option<Floor> {
        self.replica.core.floor
    }

    /// Whether the log ends before the floor, so that this replica cannot lead until another has filled it.
    pub fn is_below_floor(self) -> bool {
        self.replica.core.is_below_floor()
    }

    /// Whether a leader may rely on this replica not to vote: the replica heard a leader, or started, within the last
    /// lease.
    pub fn is_vote_blocked(self, now: Time) -> bool {
        self.replica.core.is_vote_blocked(now)
    }

    /// Whether this replica lost the lead through an apparent fault of its own, and no echo has passed since. Or whether
    /// it leads only until a slow tail has crossed.
    pub fn has_stalled(self) -> bool {
        let has_resigned = self.replica.core.probation.as_ref().is_some_and(Probation::yields);
        has_resigned || self.replica.as_leader().is_ok_and(Leader::is_finishing_slowly)
    }

    /// Whether a tick at `now` would have a replica with no leader ask for votes. A host with many groups must spread
    /// these out with [`put_off_retry`](crate::Hints::put_off_retry), or they keep every election from ending in time.
    pub fn is_retry_due(self, now: Time) -> bool {
        match &self.replica.role {
            Role::Follower(follower) => follower.leader.is_none() && now >= self.replica.core.campaign_at,
            Role::Candidate(candidate) => now >= self.replica.core.campaign_at.min(candidate.resend_at),
            Role::Leader(_) => false,
        }
    }

    /// Whether the next retry only goes on with one that a link check has just held. That one has had its turn.
    pub fn is_retry_held(self, now: Time) -> bool {
        self.replica.core.looks_for_a_pass(now)
    }

    /// Whether [`check_links`](crate::Hints::check_links) has anything to do. That is so only after a start, before a handover, and
    /// while a leader is silent or stalled.
    pub fn wants_link_checks(self) -> bool {
        self.replica.core.checker.has_news()
    }

    /// Whether this is a leader with no heartbeat to come. The host must poll it after any input.
    pub fn is_asleep(self) -> bool {
        matches!(&self.replica.role, Role::Leader(leader) if leader.is_asleep())
    }

    /// If this replica leads: when its lease ends.
    #[inline]
    pub fn lease_end(self) -> Option<Time> {
        if let Role::Leader(leader) = &self.replica.role { Some(leader.lease_end()) } else { None }
    }

    /// The turn that this leader waits for.
    #[inline]
    pub fn next_turn(self) -> Option<Time> {
        if let Role::Leader(leader) = &self.replica.role { leader.next_turn() } else { None }
    }

    /// Whether a retiring replica can stop now without causing a cut.
    pub fn may_stop(self) -> bool {
        let Role::Follower(follower) = &self.replica.role else { return false };
        follower.leader.is_none()
            || follower.has_shutdown_ack
            || self.replica.core.is_released_from(self.replica.term())
    }

    /// Whether this is a follower that has not been sent [`Body::Draining`](crate::Body::Draining). Stopping such a follower loses no write,
    /// but may pause the group until the other followers catch up.
    pub fn is_plain_follower(self) -> bool {
        matches!(&self.replica.role, Role::Follower(follower) if follower.leaders_progress.is_none())
    }

    /// A counter that changes while the group makes progress towards letting a retiring replica stop. Within one term
    /// it changes only a bounded number of times.
    pub fn progress(self) -> u64 {
        let within_term = match &self.replica.role {
            Role::Follower(follower) => follower.leaders_progress.unwrap_or(0),
            Role::Candidate(_) => 0,
            Role::Leader(leader) => leader.progress(&self.replica.core),
        };
        within_term.wrapping_add(self.replica.term().0)
    }
}

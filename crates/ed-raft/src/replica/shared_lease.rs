//! One lease between two hosts.
//!
//! A leader's host sends heartbeats to a follower's host, whose answer is a *grant* for all the followers that are
//! attached. A leader whose followers are attached needs no heartbeat of its own, and may sleep.

use std::time::Duration;

use super::Replica;
use crate::role::Role;
use crate::{Contact, Header, Incarnation, NodeId, Time};

/// Attaches this replica to the heartbeat between two hosts. See [`Replica::shared_lease`].
///
/// The hosts must see to it that:
///
/// 1. A leader is told only of grants by the very process in which the follower attached.
/// 2. It is told of none that was made after the follower detached.
pub struct SharedLease<'a> {
    pub(super) replica: &'a mut Replica,
}

impl SharedLease<'_> {
    /// Whether this replica may attach to the sender of the message that it has just been given, for grants of `lease`.
    pub fn may_attach(self, now: Time, leader: Header, lease: Duration) -> bool {
        self.replica.role.may_attach(&self.replica.core, now, leader, lease)
    }

    /// Attaches a replica that [may attach](Self::may_attach), and is not attached. It casts no vote until it has
    /// [detached](Self::detach), unless its leader releases the term.
    pub fn attach(self, lease: Duration) {
        self.replica.core.attach(lease);
    }

    /// Whether this replica is attached, and still follows. Ask after every input, and detach the replica if not.
    pub fn may_stay_attached(self, now: Time) -> bool {
        self.replica.role.may_stay_attached(&self.replica.core, now)
    }

    /// Reports that the host `heard` and answered a heartbeat that was `sent` by the leader's clock. Only the latest
    /// matters. Call this before any other input, or the replica campaigns needlessly.
    pub fn renew_attachment(self, heard: Time, sent: Time) {
        self.replica.role.renew_attachment(&mut self.replica.core, heard, sent);
    }

    /// Ends the attachment. The replica waits out the grant for the heartbeat that the host `last_heard`.
    pub fn detach(self, last_heard: Option<Time>) {
        self.replica.core.detach(last_heard);
    }

    /// On a leader, reports a grant for an attached `follower`, which arrived at `now` and answers a heartbeat that was
    /// `sent` then. `lease` is the one that the follower attached for. Only the latest grant matters.
    pub fn note_grant(self, now: Time, follower: (NodeId, Incarnation), sent: Time, lease: Duration) {
        if let Role::Leader(leader) = &mut self.replica.role {
            leader.on_grant(&self.replica.core, now, follower, sent, lease);
        }
    }

    /// On a leader, says how follower `id` is reached, until the next call.
    pub fn set_contact(self, id: NodeId, contact: Contact) {
        if let Role::Leader(leader) = &mut self.replica.role {
            leader.set_contact(id, contact);
        }
    }

    /// Puts a leader to sleep if it has nothing to do and the host says that it `may_sleep`, and otherwise wakes it. A
    /// host that ever calls this must do so before every [`poll_messages`](Replica::poll_messages).
    pub fn review_sleep(self, now: Time, may_sleep: bool) {
        if let Role::Leader(leader) = &mut self.replica.role {
            leader.review_sleep(&self.replica.core, now, may_sleep);
        }
    }

    /// Lets a leader's [deadline](Replica::deadline) be as late as `turn`, if its followers are attached and need nothing
    /// sooner. Call this after [`poll_messages`](Replica::poll_messages), whose next call ends the wait.
    pub fn wait_for_turn(self, now: Time, turn: Time) {
        if let Role::Leader(leader) = &mut self.replica.role {
            leader.wait_for_turn(&self.replica.core, now, turn);
        }
    }

    /// Makes a sleeping leader's heartbeat due, so that a host that then fails to poll counts as hung.
    pub fn wake(self, now: Time) {
        if let Role::Leader(leader) = &mut self.replica.role {
            leader.wake(&self.replica.core, now);
        }
    }
}

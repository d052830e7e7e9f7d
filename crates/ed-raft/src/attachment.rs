//! Attachment: a follower lets its host grant its leader's lease for it.
//!
//! Two hosts may exchange one heartbeat for all their groups. While a follower is *attached*, each heartbeat that its
//! host answers is a follower lease, of the length agreed when it attached. The replica need not hear of those
//! heartbeats as they come. So it casts no vote while it is attached, and the host names the last heartbeat when it
//! detaches the replica. The leader's side is in [`sleep`](crate::leader).

use std::time::Duration;

use crate::raft_core::RaftCore;
use crate::role::Role;
use crate::{Header, RoundId, Term, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Attachment {
    term: Term,
    /// The disk holds a lease of at least this length for as long as the attachment lasts.
    pub(crate) lease: Duration,
}

/// Tells how late the messages of one sender are, from that sender's clock alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Lateness {
    /// When the fastest message was sent, and when it arrived.
    quickest: Option<(Time, Time)>,
}

impl Lateness {
    /// Returns a lower bound on how much longer this message took to arrive than the fastest. Using a fixed baseline
    /// detects a queue that grows slowly. An eighth of the elapsed time is allowed for clock drift.
    ///
    /// A clock that has stopped or jumped looks like a delay too. But a leader whose messages are really late soon steps
    /// down, so the baseline moves on once the sender has sent for two more leases.
    pub fn of(&mut self, now: Time, sent: Time, lease: Duration) -> Duration {
        let (first_sent, arrived) = self.quickest.unwrap_or((sent, now));
        let delay = ((now - arrived) * 7 / 8).saturating_sub(sent - first_sent);
        if delay.is_zero() || sent - first_sent > lease.saturating_mul(2) {
            self.quickest = Some((sent, now));
            return Duration::ZERO;
        }
        delay
    }
}

impl Role {
    pub(crate) fn may_attach(&self, core: &RaftCore, now: Time, leader: Header, lease: Duration) -> bool {
        matches!(self, Self::Follower(follower) if follower.leader == Some(leader.from))
            && leader.history == core.log.history()
            && (lease <= core.stored_lease() || mutant::on("attach-for-an-unstored-lease"))
            && self.follows(core, now, leader.term)
    }

    pub(crate) fn may_stay_attached(&self, core: &RaftCore, now: Time) -> bool {
        core.attachment.is_some_and(|it| self.follows(core, now, it.term))
    }

    /// The host's answers say nothing of the replica. So a replica with bad news for its leader must answer for itself.
    fn follows(&self, core: &RaftCore, now: Time, term: Term) -> bool {
        matches!(self, Self::Follower(follower) if follower.leader.is_some())
            && core.term() == term
            && core.awaited_leader().is_some()
            && now < core.follower_lease_end()
            && !core.retiring
            && !core.disk_state().status.has_lost_data()
    }

    /// Takes a heartbeat that the host answered at `heard` as if it had been a lease probe.
    pub(crate) fn renew_attachment(&self, core: &mut RaftCore, heard: Time, sent: Time) {
        if let Some(Attachment { lease, .. }) = core.attachment.filter(|_| self.may_stay_attached(core, Time::ZERO)) {
            let delay = core.note_delay(heard, RoundId { round: 0, sent, lease });
            core.inflow.note_probe(heard, delay, lease);
            core.grant_lease(heard, lease);
        }
    }
}

impl RaftCore {
    pub(crate) fn attach(&mut self, lease: Duration) {
        let earlier = self.attachment.replace(Attachment { term: self.term(), lease });
        assert!(earlier.is_none(), "the host has not named the last heartbeat of the earlier attachment");
    }

    pub(crate) fn detach(&mut self, last_heard: Option<Time>) {
        if let Some((Attachment { lease, .. }, heard)) = self.attachment.take().zip(last_heard) {
            self.extend_follower_lease(heard + lease);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Body, Boot, Config, HistoryId, Message, NodeId, Replica, Stored};

    const LEASE: Duration = Duration::from_millis(200);
    const NOW: Time = Time(1_000_000_000);

    /// A follower that has just been asked for `lease`, and its leader's header.
    fn follower(lease: Duration) -> (Replica, Header) {
        let (stored, boot) =
            (Stored::initial(HistoryId(1), [0, 1, 2].map(NodeId)), Boot { disk_incarnation: 1, loss: None, seed: 1 });
        let mut replica = Replica::start(NodeId(1), Config::default(), stored, boot, Time::ZERO);
        let header = Header {
            from: NodeId(0),
            term: Term(1),
            disk_state: replica.status().disk_state(),
            history: Some(HistoryId(1)),
        };
        replica.step(
            NOW,
            Message { to: NodeId(1), header, body: Body::LeaseProbe(RoundId { round: 1, sent: NOW, lease }) },
        );
        (replica, header)
    }

    #[test]
    fn a_follower_attaches_only_for_a_lease_that_a_restart_would_wait_out() {
        let (mut replica, leader) = follower(LEASE * 2);
        assert!(
            replica.shared_lease().may_attach(NOW, leader, LEASE)
                && !replica.shared_lease().may_attach(NOW, leader, LEASE * 2)
        );
        let (write, _) = replica.poll_write().unwrap();
        replica.flushed(NOW, write);
        assert!(replica.shared_lease().may_attach(NOW, leader, LEASE * 2));
    }

    #[test]
    fn an_attached_follower_casts_no_vote_until_a_lease_after_its_hosts_last_grant() {
        let ((mut replica, _), later) = (follower(LEASE), NOW + LEASE * 100);
        replica.shared_lease().attach(LEASE);
        assert!(replica.status().is_vote_blocked(later));
        replica.shared_lease().detach(Some(later));
        assert_eq!([LEASE / 2, LEASE].map(|wait| replica.status().is_vote_blocked(later + wait)), [true, false]);
    }
}

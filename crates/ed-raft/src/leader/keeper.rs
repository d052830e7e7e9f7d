//! Lease probes for a leader that its host cannot reach, because another thread holds its lock.
//!
//! A probe needs nothing of the leader but its header and a round. A keeper repeats the last round with a later time.
//! That is safe whatever has become of the leader since: the round was sent before any later barrier, a follower's grant
//! starts after the time in the probe, and a leader that has stepped down takes no lease from the response.

use std::time::Duration;

use smallvec::SmallVec;

use crate::raft_core::RaftCore;
use crate::{Body, Header, Message, NodeId, RoundId, Time};

/// Makes a leader's lease probes without the leader. See [`Replica::lease_keeper`](crate::Replica::lease_keeper).
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct LeaseKeeper {
    header: Header,
    followers: SmallVec<[NodeId; 4]>,
    round_id: RoundId,
    /// A leader that has sent no heartbeat by then is hung, and must lose the lead.
    until: Time,
    grace_period: Duration,
}

impl LeaseKeeper {
    /// Stands in for a leader whose last round was `round`, and whose next heartbeat is due at `heartbeat_at`.
    pub(super) fn new(
        core: &RaftCore,
        followers: impl Iterator<Item = NodeId>,
        round: u64,
        heartbeat_at: Time,
    ) -> Self {
        Self {
            header: core.header(),
            followers: followers.collect(),
            round_id: RoundId { round, sent: Time::ZERO, lease: core.config.lease },
            grace_period: core.config.grace_period(),
            until: heartbeat_at + core.config.grace_period(),
        }
    }

    /// Notes that the leader is out of reach at `now`. Returns whether it has been so for long enough to count as hung.
    pub fn gives_up(&mut self, now: Time) -> bool {
        // A sleeping leader has no heartbeat to miss.
        self.until = self.until.min(now + self.grace_period);
        now >= self.until
    }

    /// The probes to send now. The responses go to [`Replica::step`](crate::Replica::step), and may wait for it.
    pub fn probes(&self, now: Time) -> impl Iterator<Item = Message> {
        let body = Body::LeaseProbe(RoundId { sent: now, ..self.round_id });
        let followers = self.followers.iter().filter(move |_| now < self.until);
        followers.map(move |&to| Message { to, header: self.header, body: body.clone() })
    }
}

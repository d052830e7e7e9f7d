//! A reprieve: an election waits briefly for a leader that is probably alive, because any other winner would lose its tail.
//!
//! A stall that all replicas share, of their processes or their links, ends for all of them at about the same time. The
//! followers are then free to elect one of themselves at once. Either of two signs makes them wait:
//!
//! - A pre-vote is won late. So the winner or its voters were stalled too, and the leader's silence shows nothing.
//! - The leader has stepped down with a tail, and *claims* the next term.
//!
//! Each wait is bounded, and comes once in a silence. Neither gives a lease: this affects only the choice of leader.

use crate::probation::Probation;
use crate::raft_core::RaftCore;
use crate::{Position, Release, Time};

/// A pre-vote is on time within this fraction of a lease.
const ON_TIME: u32 = 8;

/// The waits that a replica has granted since it last heard a leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Reprieve {
    /// The end of the wait for a late pre-vote.
    late_until: Option<Time>,
    /// The end of the claimant's log, and of the wait for the claimant.
    claim: Option<(Position, Time)>,
}

impl Reprieve {
    /// The replica begins no campaign before this time.
    pub(crate) fn ends_at(&self) -> Time {
        self.late_until.max(self.claim.map(|(_, until)| until)).unwrap_or(Time::ZERO)
    }

    /// Whether a candidate whose log ends at `last` gets no vote yet.
    pub(crate) fn bars(&self, now: Time, last: Position) -> bool {
        self.claim.is_some_and(|(end, until)| now < until && last < end)
    }
}

impl RaftCore {
    /// Call this on winning a pre-vote. The longer a stall was, the further apart its ends may be.
    pub(crate) fn note_pre_vote_won(&mut self, now: Time) {
        let lease = self.config.lease;
        // A wait for a queue can hide a stall. But an election that has used up those waits is not late for that.
        let is_early = now < self.waits_briefly_until();
        let late = now - if is_early { self.follower_lease_end() } else { self.free_at(true) + lease / 4 };
        // A leader that is slow, and not silent, has had its wait while this replica's link check stood.
        let may_be_stalled = self.awaited_leader().is_some() && now >= self.leader_is_slow_until();
        if may_be_stalled && late > lease / ON_TIME {
            self.election.reprieve.late_until.get_or_insert(now + (late * 2).min(lease));
        }
    }

    /// Whether this replica has lost the lead with a tail, whose fate is still open.
    pub(crate) fn is_claimant(&self) -> bool {
        self.probation.as_ref().is_some_and(Probation::has_failed)
            && self.holds_a_whole_term()
            && !self.log.is_all_committed()
    }

    /// Handles a former leader's claim. Returns whether this replica must give up its own campaign.
    pub(crate) fn on_claim(&mut self, now: Time, Release(end): Release) -> bool {
        if self.log.last() < end {
            self.election.reprieve.claim.get_or_insert((end, now + self.config.step_down_timeout()));
        }
        self.election.reprieve.bars(now, self.log.last())
    }
}

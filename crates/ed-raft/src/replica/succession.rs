//! Passing on the lead on purpose, so that the epoch ends whole.
//!
//! A leader [hands over](Succession::hand_over) to one of its [successors](super::LeaderView::successors). A replica whose host
//! is shutting down [retires](Succession::retire) first, and waits until it [may stop](super::StatusView::may_stop).

use std::time::Duration;

use super::Replica;
use crate::{ChangeError, NodeId, Time};

/// Hands over the lead, or prepares for shutdown. See [`Replica::succession`].
pub struct Succession<'a> {
    pub(super) replica: &'a mut Replica,
}

impl Succession<'_> {
    /// Transfers leadership to `successor`. If the successor fails after the term is released, a normal election
    /// follows.
    pub fn hand_over(self, now: Time, successor: NodeId) -> Result<(), ChangeError> {
        self.hand_over_slowly(now, successor, Duration::ZERO)
    }

    /// Like [`hand_over`](Self::hand_over), for a successor whose writes wait `disk_wait` for its disk. It has that much longer
    /// to flush the log, and again to flush its own vote, before the other voters may elect one of themselves.
    pub fn hand_over_slowly(self, now: Time, successor: NodeId, disk_wait: Duration) -> Result<(), ChangeError> {
        let (leader, core) = self.replica.as_leader_mut()?;
        leader.hand_over(core, now, successor, disk_wait)
    }

    /// Has the next handover to `successor` wait for a new answer from it. The leader serves meanwhile.
    pub fn ask_before_handover(self, successor: NodeId) {
        if let Ok((leader, _)) = self.replica.as_leader_mut() {
            leader.forget_link_check(successor);
        }
    }

    /// Gives up a handover that has not yet released the term. Returns whether there was one.
    pub fn cancel_handover(self) -> bool {
        self.replica.as_leader_mut().is_ok_and(|(leader, _)| leader.cancel_handover())
    }

    /// Prepares for shutdown. The replica then votes only in a handover, and is not chosen as a successor.
    pub fn retire(self) {
        self.replica.core.retiring = true;
    }

    /// Ends the term of a retiring leader whose host can wait no longer. The replica takes no part in any later term.
    pub fn give_up(self, now: Time) {
        self.replica.step_down(now);
        self.replica.role.become_follower(&mut self.replica.core, now);
        self.replica.core.is_let_go = true;
    }
}

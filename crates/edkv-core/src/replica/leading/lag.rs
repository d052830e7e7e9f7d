//! How far a leader goes in bringing one follower up to date from its log: the shard's part in the thread's queue for
//! catching up, and in its budget of steps.

use std::time::Duration;

use ed_raft::{FollowerState, Index, Replica, Time};

use super::recipient::Recipient;
use crate::flow::tuning::{FAR_BEHIND_BYTES, LEASES_OF_A_PERMIT, PACKET_BYTES, STEP_BYTES};
use crate::flow::{Flow, Load, Need, Place, Request, Traffic};

/// What a follower may be sent in this round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Pace {
    /// All that its limit allows. It is current or nearly so, or commits or a handover wait for it.
    #[default]
    Free,
    /// A step, once that is due.
    Steps,
    /// No entries. The leader treats it as absent.
    Held,
}

#[derive(Debug, Default)]
pub(super) struct Lag {
    pub(super) pace: Pace,
    need: Need,
    place: Option<Place>,
    /// The last index that was sent in a step. The permit is kept until the follower has flushed that.
    stepped_to: Index,
    next_step: Time,
    /// Until when the shard counts as overloaded by its own clients. It then waits for no permit: its writers would
    /// outrun the follower meanwhile, and the queue would never end.
    flooded_until: Time,
    /// Whether the last round left entries and credit for another step.
    wants_step: bool,
    /// Whether the shard has queued with much to send, and has not finished.
    pub(super) is_far: bool,
}

/// Whether the followers that answer and are current make no quorum, so that nothing commits until another has caught up.
pub(super) fn lacks_quorum(now: Time, replica: &Replica, is_current: impl Fn(&FollowerState) -> bool) -> bool {
    !replica.peers().has_quorum(|it| is_current(it) && silence(now, it) < patience(replica))
}

/// Whether commits have stopped, so that the current followers may be stuck although they answer.
pub(super) fn is_stuck(now: Time, replica: &Replica) -> bool {
    replica.tail(now).is_some_and(|tail| tail.age > patience(replica))
}

/// A leader waits for at most half a lease for its turn.
fn patience(replica: &Replica) -> Duration {
    replica.config().lease / 4 * 3
}

/// Whether the leader would soon drop the entries that `follower` lacks.
pub(super) fn is_near_a_snapshot(replica: &Replica, follower: &FollowerState) -> bool {
    follower.unsent_bytes.is_none_or(|unsent| unsent >= replica.log().buffer_bytes() / 8 * 7)
}

fn silence(now: Time, follower: &FollowerState) -> Duration {
    (now - follower.answered).saturating_sub(follower.round_trip)
}

impl Lag {
    /// Sets the pace of a round of `shard`. `is_needed` says that commits wait for the follower.
    pub(super) fn begin_round(
        &mut self,
        now: Time,
        (shard, replica): (u32, &Replica),
        (recipient, traffic): (&Recipient, Traffic),
        is_needed: bool,
        flow: &mut Flow,
    ) {
        let (follower, lease) = (&recipient.state, replica.config().lease);
        self.need = if recipient.is_home { Need::HomesEntries } else { Need::Entries };
        let is_over = |it: &mut Place| it.permitted_at().is_some_and(|at| now - at > lease * LEASES_OF_A_PERMIT);
        self.place.take_if(|it| is_over(it) && flow.has_queue_for(follower.id, self.need));
        let is_close = traffic == Traffic::Live || follower.unsent_bytes.is_some_and(|it| it <= PACKET_BYTES);
        self.pace = if is_close || is_needed || recipient.is_successor {
            self.place.take_if(|it| it.permitted_at().is_none() || follower.flushed >= self.stepped_to);
            Pace::Free
        } else if follower.unsent_bytes.is_none() || silence(now, follower) > 2 * lease {
            self.place = None;
            Pace::Held
        } else if is_near_a_snapshot(replica, follower) || now < self.flooded_until {
            self.place.take_if(|it| it.permitted_at().is_none());
            Pace::Steps
        } else {
            self.is_far |= follower.unsent_bytes > Some(FAR_BEHIND_BYTES);
            let request = Request { shard, peer: follower.id, need: self.need, is_urgent: false };
            if flow.ask_for_permit(now, request, &mut self.place) { Pace::Steps } else { Pace::Held }
        };
        self.is_far &= self.pace == Pace::Steps || self.place.is_some();
    }

    /// Notes that a writer of this shard has had to wait.
    pub(super) fn note_flood(&mut self, now: Time, lease: Duration) {
        self.flooded_until = now + lease * LEASES_OF_A_PERMIT;
    }

    /// Whether the shard holds a permit, so that others may wait for the follower's next response.
    pub(super) fn has_permit(&self) -> bool {
        self.place.as_ref().is_some_and(|it| it.permitted_at().is_some())
    }

    /// The bytes that `follower` may have in flight after this round, which are at least its `share` unless it is held.
    pub(super) fn limit(
        &self,
        now: Time,
        follower: &FollowerState,
        traffic: Traffic,
        share: u64,
        flow: &Flow,
    ) -> Option<u64> {
        let bytes = match self.pace {
            Pace::Held => return Some(0),
            Pace::Free => flow.bytes(follower.id, traffic)?,
            Pace::Steps => {
                let step = if now >= self.next_step { STEP_BYTES } else { 0 };
                self.window(follower, flow).min(follower.in_flight_bytes + step)
            }
        };
        Some(bytes.max(share))
    }

    /// Charges the step that took the follower from `before` to `after`. It may have up to `most` bytes in flight.
    pub(super) fn end_round(
        &mut self,
        now: Time,
        [before, after]: [&FollowerState; 2],
        most: u64,
        load: Load,
        flow: &mut Flow,
    ) {
        let (is_stepping, sent) = (self.pace == Pace::Steps, after.in_flight_bytes - before.in_flight_bytes);
        if is_stepping && sent > 0 {
            self.stepped_to = after.sent;
            if now >= self.next_step {
                self.next_step = flow.spend_step(now, after.id, sent.min(STEP_BYTES), load);
            }
        }
        self.wants_step = is_stepping
            && now < self.next_step
            && after.unsent_bytes > Some(0)
            && after.in_flight_bytes < self.window(after, flow).min(most);
    }

    /// When the follower may be sent more without having responded.
    pub(super) fn next_step(&self) -> Time {
        if self.wants_step { self.next_step } else { Time::NEVER }
    }

    fn window(&self, follower: &FollowerState, flow: &Flow) -> u64 {
        let shares = if self.has_permit() { flow.shares_of_a_permit(follower.id, self.need) } else { 1 };
        flow.bytes(follower.id, Traffic::CatchUp).unwrap_or_default().saturating_mul(shares)
    }
}

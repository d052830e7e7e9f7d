//! What a leader knows of one follower.
//!
//! The leader streams entries without waiting for answers. If the follower says that it lacks what came
//! before, the leader *rewinds*. If that takes it past the entries in memory, the follower needs a snapshot.

use std::collections::VecDeque;
use std::time::Duration;

use super::stall::Reported;
use crate::log::Log;
use crate::raft_core::RaftCore;
use crate::{Config, DiskState, Index, NodeId, Phase, Position, RoundId, Time};

/// A follower's progress, as a host needs it for flow control.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FollowerState {
    /// The follower.
    pub id: NodeId,
    /// The log up to here has been sent to it. Raft's `nextIndex` is one more.
    pub sent: Index,
    /// Its disk holds the log up to here: Raft's `matchIndex`.
    pub flushed: Index,
    /// The size of the entries between the two.
    pub in_flight_bytes: u64,
    /// The least time that it has taken to answer.
    pub round_trip: Duration,
    /// When the latest message that it has answered was sent.
    pub answered: Time,
    /// The same, leaving out lease probes.
    pub answered_append: Time,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Progress {
    /// What it last said of itself. Everything else here is about that incarnation.
    pub(super) disk_state: Option<DiskState>,
    /// The latest stamp that it has answered.
    pub(super) answered: Option<RoundId>,
    /// The same, leaving out lease probes. It falls behind when the log's way there or back is slow.
    pub(super) followed: RoundId,
    pub(super) phase: Phase,
    /// The least time that it has taken to answer.
    pub(super) round_trip: Duration,
    /// Its disk holds the leader's log up to here.
    pub(super) flushed: Index,
    /// And its memory up to here.
    pub(super) held: Index,
    /// The log up to here has been sent, though it may not have arrived.
    pub(super) sent: Index,
    /// The last index and the size of each append that it has not yet flushed.
    in_flight: VecDeque<(Index, u64)>,
    in_flight_bytes: u64,
    /// See [`Replica::limit_in_flight`](crate::Replica::limit_in_flight).
    pub(super) limit: u64,
    /// Answers to this round and earlier ones may come from an incarnation that has been replaced since.
    pub(super) met_in_round: u64,
    /// Complaints about this round and earlier ones have been dealt with.
    rewound_in_round: u64,
    /// The snapshot that it is getting, or is catching up from.
    pub(super) transfer: Option<Transfer>,
    pub(super) reported: Option<Reported>,
    /// The bytes that it has reported receiving while something for it was on the way.
    pub(super) carried: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Transfer {
    pub(super) last: Index,
    pub(super) bytes: u64,
    pub(super) arrived: bool,
}

impl Progress {
    /// Hopes that the follower holds the log up to `sent`.
    pub(super) fn new(sent: Index, met_in_round: u64) -> Self {
        Self {
            disk_state: None,
            answered: None,
            followed: RoundId::default(),
            phase: Phase::Starting,
            round_trip: Duration::MAX,
            flushed: Index(0),
            held: Index(0),
            sent,
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
            limit: u64::MAX,
            met_in_round,
            rewound_in_round: 0,
            transfer: None,
            reported: None,
            carried: 0,
        }
    }

    /// Whether it has answered an append that was sent within half a lease.
    pub(super) fn is_alive(&self, core: &RaftCore, now: Time) -> bool {
        self.followed != RoundId::default() && now - self.followed.sent < core.config.lease / 2
    }

    /// Whether it has answered an append lately enough to be sent a snapshot. Its link may be slow.
    pub(super) fn can_take_snapshot(&self, core: &RaftCore, now: Time) -> bool {
        self.followed != RoundId::default() && now - self.followed.sent < core.config.longest_lapse() / 2
    }

    pub(super) fn state(&self, id: NodeId) -> FollowerState {
        let Self { sent, flushed, in_flight_bytes, round_trip, .. } = *self;
        let (answered, answered_append) = (self.answered.unwrap_or_default().sent, self.followed.sent);
        FollowerState { id, sent, flushed, in_flight_bytes, round_trip, answered, answered_append }
    }

    /// Whether the next entries that it needs are no longer in memory.
    pub(super) fn needs_snapshot(&self, log: &Log) -> bool {
        self.sent < log.base().index
    }

    pub(super) fn is_awaiting_snapshot(&self) -> bool {
        self.transfer.is_some_and(|transfer| !transfer.arrived)
    }

    /// How many more bytes may be sent.
    pub(super) fn credit(&self, config: &Config) -> u64 {
        self.limit.min(config.in_flight_bytes).saturating_sub(self.in_flight_bytes)
    }

    pub(super) fn on_sent(&mut self, last: Index, bytes: u64) {
        self.sent = last;
        self.in_flight.push_back((last, bytes));
        self.in_flight_bytes += bytes;
    }

    pub(super) fn on_matched(&mut self, log: &Log, held: Index, flushed: Index) {
        let last = log.last().index;
        self.held = self.held.max(held.min(last));
        self.sent = self.sent.max(held.min(last));
        self.flushed = self.flushed.max(flushed.min(held).min(last));
        while let Some((_, bytes)) = self.in_flight.pop_front_if(|(last, _)| *last <= self.flushed) {
            self.in_flight_bytes -= bytes;
        }
        if let Some(transfer) = &mut self.transfer {
            transfer.arrived |= held >= transfer.last;
        }
        self.transfer.take_if(|transfer| transfer.arrived && self.flushed >= log.commit());
    }

    /// The follower could not use an append of round `rejected`; the current round is `round`.
    pub(super) fn on_missing(&mut self, log: &Log, theirs: Position, rejected: u64, round: u64) {
        if rejected > self.rewound_in_round {
            self.sent = log.last_possible_match(theirs).index.max(self.flushed);
            self.in_flight.clear();
            self.in_flight_bytes = 0;
            self.rewound_in_round = round;
            self.reported.iter_mut().for_each(Reported::discount);
        }
    }

    /// The index after which the log is worth keeping for this follower, if it is near enough to catch up from memory.
    pub(super) fn floor(&self, log: &Log, buffer_bytes: u64) -> Option<Index> {
        let (floor, allowance) = match self.transfer {
            // Up to the snapshot's own size, keeping the log is cheaper than sending another snapshot.
            Some(transfer) => (transfer.last.max(self.flushed), buffer_bytes + transfer.bytes),
            None if self.needs_snapshot(log) => return None,
            None => (self.flushed, buffer_bytes),
        };
        (log.bytes(floor, log.commit()) <= allowance).then_some(floor)
    }
}

//! The calls of one kind for one shard, and how their order survives a refusal.
//!
//! When a call is refused, later ones may already be on their way. So the queue stops sending, and collects the *requeued*
//! calls until every reply is in. Then they go back to its head, in order. The node refuses the later writes until it is
//! told `ED.RESUME`, unless it is an older one or has only just begun to lead. A requeued call whose key a later write
//! has reached after all is failed instead, since sent now it would undo that write or see it.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};
use std::time::Instant;

use edkv_wire::ErrorReply;

use super::CALL_KINDS;
use super::backoff::Backoff;
use super::link::LinkId;
use super::map::NodeId;
use crate::call::{Call, CallKind, Outcome};
use crate::{Cause, Error};

/// The most calls that a queue has on the wire.
const MAX_IN_FLIGHT: usize = 4096;
/// After repeated refusals one call goes ahead alone. Each answer then makes room for this many more.
const RECOVERY_STEP: usize = 16;
/// For this many rounds of refusals, a queue takes them for a handover or an election, which will be over in a moment.
const FAST_RETRY_ROUNDS: u32 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct QueueId(usize);

impl QueueId {
    pub(super) fn of(call: &Call) -> Self {
        Self(call.shard as usize * CALL_KINDS.len() + call.request.kind as usize)
    }

    pub(super) fn all(shards: usize) -> impl Iterator<Item = Self> {
        (0..shards * CALL_KINDS.len()).map(Self)
    }

    pub(super) fn of_shard(shard: u32) -> impl Iterator<Item = Self> {
        Self::all(1).map(move |Self(kind)| Self(shard as usize * CALL_KINDS.len() + kind))
    }

    pub(super) fn shard(self) -> u32 {
        (self.0 / CALL_KINDS.len()) as u32
    }

    pub(super) fn kind(self) -> CallKind {
        CALL_KINDS[self.0 % CALL_KINDS.len()]
    }
}

impl Index<QueueId> for Vec<ShardQueue> {
    type Output = ShardQueue;

    fn index(&self, id: QueueId) -> &ShardQueue {
        &self[id.0]
    }
}

impl IndexMut<QueueId> for Vec<ShardQueue> {
    fn index_mut(&mut self, id: QueueId) -> &mut ShardQueue {
        &mut self[id.0]
    }
}

pub(super) struct ShardQueue {
    /// Not yet sent, oldest first.
    unsent: VecDeque<Call>,
    /// Sent and to be sent again, oldest first. Empty unless other calls are still in flight.
    requeued: Vec<Call>,
    /// Whether a call has got `TRYAGAIN` since a write was last sent.
    pub(super) must_resume: bool,
    /// How many calls await a reply. They are all on `link`.
    in_flight: usize,
    max_in_flight: usize,
    link: Option<LinkId>,
    /// Whether `link` has been asked to take calls from this queue.
    pub(super) due: bool,
    /// The weight of all its calls, wherever they are.
    memory_bytes: usize,
    /// Why calls last requeued, unless one has gone through since.
    last_refusal: Option<Cause>,
    /// The first tick that found calls here, unless one has gone through since.
    pub(super) stuck_since: Option<Instant>,
    /// How many rounds in a row have ended with requeued calls.
    refused_rounds: u32,
    /// Whether it sends nothing until it is woken: by the next retry if it is fast retry, and otherwise by a tick.
    pub(super) backing_off: bool,
    /// How long it rests, and the leader that has given it cause to.
    backoff: (Backoff, Option<NodeId>),
}

impl ShardQueue {
    pub(super) fn new() -> Self {
        Self {
            unsent: VecDeque::new(),
            requeued: Vec::new(),
            must_resume: false,
            in_flight: 0,
            max_in_flight: MAX_IN_FLIGHT,
            link: None,
            due: false,
            memory_bytes: 0,
            last_refusal: None,
            stuck_since: None,
            refused_rounds: 0,
            backing_off: false,
            backoff: Default::default(),
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.memory_bytes == 0
    }

    pub(super) fn was_refused(&self) -> bool {
        self.last_refusal.is_some()
    }

    /// Whether it rests, and should do so only briefly.
    pub(super) fn wants_fast_retry(&self) -> bool {
        self.backing_off && self.refused_rounds <= FAST_RETRY_ROUNDS
    }

    /// Ends its rest, if that has been long enough or there is a new `leader` to try.
    pub(super) fn wake(&mut self, leader: Option<NodeId>, now: Instant) {
        if leader.is_some() && leader != self.backoff.1 {
            self.backoff = (Backoff::default(), leader);
        }
        if self.backing_off && self.backoff.0.is_over(now) {
            self.backing_off = false;
            self.backoff.0.note_attempt(now);
        }
    }

    pub(super) fn in_flight(&self) -> usize {
        self.in_flight
    }

    /// The link that it is using at this moment.
    pub(super) fn link(&self) -> Option<LinkId> {
        self.link.filter(|_| self.due || self.in_flight > 0)
    }

    pub(super) fn can_send(&self) -> bool {
        !self.unsent.is_empty() && self.requeued.is_empty() && !self.backing_off && self.in_flight < self.max_in_flight
    }

    pub(super) fn join(&mut self, call: Call, max_bytes: usize) {
        let full = self.memory_bytes >= max_bytes;
        self.memory_bytes += call.memory_bytes();
        if full { self.fail(call, Cause::Backlog) } else { self.unsent.push_back(call) }
    }

    pub(super) fn fall_due(&mut self, link: LinkId) {
        (self.link, self.due) = (Some(link), true);
    }

    pub(super) fn next_to_send(&mut self) -> Option<Call> {
        let call = self.can_send().then(|| self.unsent.pop_front())??;
        self.in_flight += 1;
        Some(call)
    }

    /// A call in flight has its outcome.
    pub(super) fn answered(&mut self, call: Call, outcome: Outcome) {
        if self.requeued.is_empty() {
            (self.last_refusal, self.stuck_since, self.refused_rounds, self.backoff) = Default::default();
            self.max_in_flight = MAX_IN_FLIGHT.min(self.max_in_flight + RECOVERY_STEP);
        } else if call.writes() {
            let overtaken: Vec<_> = self.requeued.extract_if(.., |earlier| earlier.uses_key_of(&call)).collect();
            overtaken.into_iter().for_each(|earlier| self.fail(earlier, Cause::Overtaken));
        } else if self.requeued.iter().any(|earlier| earlier.writes() && earlier.uses_key_of(&call)) {
            // This read was made after that write, and should see it.
            self.requeued.push(call);
            return self.after_reply();
        }
        self.finish(call, outcome);
        self.after_reply();
    }

    /// A call in flight was certainly not applied.
    pub(super) fn requeue(&mut self, call: Call, cause: Cause) {
        self.must_resume |= matches!(cause, Cause::Node(ErrorReply::TryAgain(_)));
        self.last_refusal = Some(cause);
        self.requeued.push(call);
        self.after_reply();
    }

    /// A call in flight may or may not have been applied. Only a read can be sent again.
    pub(super) fn unanswered(&mut self, call: Call, cause: Cause) {
        if call.writes() {
            let unknown = Error::Unknown { shard: call.shard, cause };
            self.answered(call, Err(unknown));
        } else {
            self.requeue(call, cause);
        }
    }

    /// Fails calls from the head of the queue while they are `should_fail`, for `cause` or else the queue's own trouble.
    pub(super) fn fail_queued(&mut self, should_fail: impl Fn(&Call) -> bool, cause: Option<Cause>) {
        while let Some(call) = self.unsent.pop_front_if(|call| should_fail(call)) {
            self.fail(call, cause.as_ref().or(self.last_refusal.as_ref()).cloned().unwrap_or(Cause::NoLeader));
        }
    }

    fn after_reply(&mut self) {
        self.in_flight -= 1;
        if self.in_flight > 0 || self.requeued.is_empty() {
            return;
        }
        self.requeued.drain(..).rev().for_each(|call| self.unsent.push_front(call));
        self.refused_rounds = self.refused_rounds.saturating_add(1);
        // One refusal is most likely a redirection, and is followed at once. More of them call for patience.
        if self.refused_rounds > 1 {
            (self.backing_off, self.max_in_flight) = (true, 1);
        }
    }

    fn fail(&mut self, call: Call, cause: Cause) {
        let unavailable = Error::Unavailable { shard: call.shard, cause };
        self.finish(call, Err(unavailable));
    }

    fn finish(&mut self, call: Call, outcome: Outcome) {
        self.memory_bytes -= call.memory_bytes();
        call.finish(outcome);
    }
}

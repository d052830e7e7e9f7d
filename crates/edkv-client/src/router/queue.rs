//! A shard's queue of calls of one kind, which preserves their order across refusals.
//!
//! When a call is refused, later calls may already be in flight. So the queue stops sending, and collects the refused
//! calls until every reply has arrived. The refused calls are then *requeued* at the head, in order.
//!
//! After refusing one write, a node refuses the connection's later writes to the shard until it receives `ED.RESUME`.
//! A refused read does not have that effect. If a later write to a refused call's key is accepted, the call fails as
//! [`Cause::Overtaken`], because resending the call would overwrite or read the later write.

use std::collections::{BTreeSet, VecDeque};
use std::mem::take;
use std::ops::{Index, IndexMut};
use std::time::Instant;

use edkv_wire::{ErrorReply, SlotMap};

use super::backoff::Backoff;
use super::dropped::Order;
use super::link::LinkId;
use super::map::NodeId;
use super::{BATCH_BYTES, CALL_KINDS};
use crate::call::{Access, Call, CallKind, Outcome};
use crate::{Cause, Error};

/// The most calls that one queue has in flight.
const MAX_IN_FLIGHT: usize = 4096;
/// The same while the queue [is draining](ShardQueue::is_draining).
const DRAINING_IN_FLIGHT: usize = 8;
/// However slow the replies are, a draining queue sends this many calls for each that joins. Its backlog then shrinks as
/// fast as it grew.
const DRAINED_PER_NEW_CALL: usize = 2;
/// An empty queue keeps room for at most this many calls.
const SPARE_CALLS: usize = 256;
/// After repeated refusals, a round has this many calls for each that joined the queue during the last round. A window
/// may be open for only one round in a few, and that round must make up for the others.
const PROBES_PER_NEW_CALL: usize = 4;
/// Such a round has at least one call, and otherwise no more than fill this much. Refusing a call costs about as much as
/// serving it.
const PROBE_BYTES: usize = 32 << 10;
/// Each answer then raises the in-flight limit by as many calls as fill a batch, and at least by this much.
const RECOVERY_STEP: usize = 16;
/// For this many rounds of refusals, the queue assumes a short leader transfer or election, and retries every
/// [`RETRY`](super::RETRY).
const FAST_RETRY_ROUNDS: u32 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct QueueId(usize);

impl QueueId {
    pub(super) fn of(call: &Call) -> Self {
        Self::new(call.shard, call.request.kind)
    }

    pub(super) fn new(shard: u32, kind: CallKind) -> Self {
        Self(shard as usize * CALL_KINDS.len() + kind as usize)
    }

    pub(super) fn all(shards: usize) -> impl Iterator<Item = Self> {
        (0..shards * CALL_KINDS.len()).map(Self)
    }

    pub(super) fn of_shard(shard: u32) -> impl Iterator<Item = Self> {
        Self::all(1).map(move |Self(kind)| Self(shard as usize * CALL_KINDS.len() + kind))
    }

    /// The same shard's queue for this `kind` of call.
    pub(super) fn with(self, kind: CallKind) -> Self {
        Self::new(self.shard(), kind)
    }

    /// The same shard's queues whose calls this one's may be [held for](Call::held_for).
    pub(super) fn followed(self) -> impl Iterator<Item = Self> {
        let kinds: &[_] = match self.kind() {
            CallKind::Immediate => &[CallKind::Waiting],
            CallKind::Waiting => &[CallKind::Immediate, CallKind::Withheld],
            CallKind::Withheld => &[CallKind::Immediate, CallKind::Waiting],
        };
        kinds.iter().map(move |&kind| self.with(kind))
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
    /// The calls not yet sent, in the order of their numbers.
    unsent: VecDeque<Call>,
    /// The latest deadline of any call that has joined.
    last_deadline: Option<Instant>,
    /// The syncs and fate queries that may expire before a call ahead of them, by deadline and number.
    early: BTreeSet<(Instant, u64)>,
    /// The refused calls that will be resent, oldest first. Empty unless other calls are still in flight.
    requeued: Vec<Call>,
    /// The writes that got no reply and that their node may still run, each with the time from which it will not.
    given_up: Vec<(Instant, Call, Cause)>,
    /// Whether a node has refused a call since the last write was sent. If so, `ED.RESUME` precedes the next
    /// write.
    pub(super) must_resume: bool,
    /// The numbers of the calls that await a reply, oldest first. All of them were sent on `link`.
    in_flight: VecDeque<u64>,
    max_in_flight: usize,
    /// Whether the unsent calls are a light client's backlog from a stall. The link's calls for other shards must not wait
    /// behind all of those. Never set for long on a distant link, where round trips are dear.
    pub(super) is_draining: bool,
    /// How far draining has fallen behind the calls that join. So many more may be in flight.
    drain_arrears: usize,
    /// How many calls have joined since the last round ended.
    joined: usize,
    link: Option<LinkId>,
    /// Whether this queue is on `link`'s list of queues with calls to send.
    pub(super) due: bool,
    /// The memory held by all the queue's calls: unsent, in flight, requeued and given up.
    memory_bytes: usize,
    /// Why the last call was requeued. Cleared when a call completes.
    last_refusal: Option<Cause>,
    /// The time of the first tick that found calls in this queue. Cleared when a call completes.
    pub(super) stuck_since: Option<Instant>,
    /// How many consecutive rounds have ended with requeued calls. A round ends when no call is in flight.
    refused_rounds: u32,
    /// Whether the last of those rounds ended with a redirection.
    was_redirected: bool,
    /// Whether sending is paused, until the next fast retry or, once the fast retries are used up, until a tick.
    pub(super) backing_off: bool,
    /// The backoff, and the leader whose refusals caused the backoff.
    backoff: (Backoff, Option<NodeId>),
    pub(super) order: Order,
    /// Whether sending is paused, because the shard's [slots have changed](super::growth).
    pub(super) awaits_growth: bool,
}

impl ShardQueue {
    pub(super) fn new() -> Self {
        Self {
            unsent: VecDeque::new(),
            last_deadline: None,
            early: BTreeSet::new(),
            requeued: Vec::new(),
            given_up: Vec::new(),
            must_resume: false,
            in_flight: VecDeque::new(),
            max_in_flight: MAX_IN_FLIGHT,
            awaits_growth: false,
            drain_arrears: 0,
            joined: 0,
            link: None,
            due: false,
            memory_bytes: 0,
            last_refusal: None,
            stuck_since: None,
            refused_rounds: 0,
            was_redirected: false,
            backing_off: false,
            backoff: Default::default(),
            order: Order::default(),
            is_draining: false,
        }
    }

    /// Moves the calls of the queues `from` to the shards that have their `slots`, and reports each such shard to `gains`. No
    /// call may be in flight, and any other queue that gains a slot must be empty.
    #[expect(clippy::ptr_arg, reason = "a `QueueId` indexes only a `Vec`")]
    pub(super) fn share_out(queues: &mut Vec<Self>, from: &[QueueId], slots: &SlotMap, mut gains: impl FnMut(u32)) {
        let (mut unsent, mut given_up, mut orders) = (Vec::new(), Vec::new(), Vec::new());
        for &id in from {
            let old = &mut queues[id];
            unsent.extend(take(&mut old.unsent));
            given_up.append(&mut old.given_up);
            orders.push((id.kind(), take(&mut old.order)));
            (old.memory_bytes, old.early, old.last_deadline) = Default::default();
        }
        unsent.sort_by_key(|call| call.number);
        given_up.sort_by_key(|(_, call, _)| call.number);
        let mut rehome = |call: Call| {
            let call = Call { shard: slots.shard_of(call.request.slot), ..call };
            gains(call.shard);
            (QueueId::of(&call), call)
        };
        unsent.into_iter().map(&mut rehome).for_each(|(id, call)| queues[id].join(call, usize::MAX));
        for (until, call, cause) in given_up {
            let (id, call) = rehome(call);
            queues[id].memory_bytes += call.memory_bytes();
            queues[id].order.add(&call);
            queues[id].given_up.push((until, call, cause));
        }
        for (kind, order) in orders {
            let queue_of = |slot| QueueId::new(slots.shard_of(slot), kind);
            order.dropped.into_iter().for_each(|place| _ = queues[queue_of(place.0)].order.dropped.insert(place));
            order
                .pinned
                .into_iter()
                .for_each(|(slot, last)| _ = queues[queue_of(slot)].order.pinned.insert(slot, last));
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.memory_bytes == 0
    }

    pub(super) fn was_refused(&self) -> bool {
        self.last_refusal.is_some()
    }

    /// Whether a call waits for anything but its link or its reply.
    pub(super) fn is_hindered(&self) -> bool {
        !self.is_empty() && (self.has_setback() || !(self.due || self.unsent.is_empty()))
    }

    pub(super) fn has_setback(&self) -> bool {
        self.was_refused() || !self.given_up.is_empty()
    }

    /// When a tick could first find an unsent call expired.
    pub(super) fn first_deadline(&self) -> Option<Instant> {
        let head = self.unsent.front()?.deadline;
        Some(self.early.first().map_or(head, |&(deadline, _)| head.min(deadline)))
    }

    /// Whether the queue is backing off and has fast retries left.
    pub(super) fn wants_fast_retry(&self) -> bool {
        self.backing_off && self.refused_rounds <= FAST_RETRY_ROUNDS
    }

    /// Resumes sending if the backoff has elapsed, or if `leader` is a new leader.
    pub(super) fn wake(&mut self, leader: Option<NodeId>, now: Instant) {
        if leader.is_some() && leader != self.backoff.1 {
            self.backoff = (Backoff::default(), leader);
        }
        if self.backing_off && self.backoff.0.is_over(now) {
            self.backing_off = false;
            self.backoff.0.note_attempt(now);
        }
    }

    /// Notes a stall, after which the backlog goes out in pieces.
    pub(super) fn prepare_to_drain(&mut self) {
        (self.is_draining, self.drain_arrears) = (true, 0);
    }

    pub(super) fn in_flight(&self) -> usize {
        self.in_flight.len()
    }

    /// The number of the oldest call that later ones must follow, or `u64::MAX`. None follows a write that was given up.
    pub(super) fn oldest_number(&self) -> u64 {
        let number = |call: &Call| call.number;
        let oldest = self.requeued.first().map(number).or(self.in_flight.front().copied());
        oldest.or(self.unsent.front().map(number)).unwrap_or(u64::MAX)
    }

    /// The link that the queue is using now, if any.
    pub(super) fn link(&self) -> Option<LinkId> {
        self.link.filter(|_| self.due || self.in_flight() > 0)
    }

    pub(super) fn can_send(&self) -> bool {
        self.unsent.front().is_some_and(|call| call.held_for.is_none())
            && self.requeued.is_empty()
            && !self.backing_off
            && !self.awaits_growth
            && self.in_flight() < self.max_in_flight
            && (!self.is_draining || self.in_flight() < DRAINING_IN_FLIGHT + self.drain_arrears)
    }

    pub(super) fn join(&mut self, call: Call, max_bytes: usize) {
        let full = self.memory_bytes >= max_bytes;
        self.memory_bytes += call.memory_bytes();
        if full {
            return self.fail(call, Cause::Backlog);
        }
        if call.request.access == Access::Shard && Some(call.deadline) < self.last_deadline {
            self.early.insert((call.deadline, call.number));
        }
        self.last_deadline = self.last_deadline.max(Some(call.deadline));
        self.order.add(&call);
        self.joined += 1;
        if self.is_draining && self.in_flight() >= DRAINING_IN_FLIGHT {
            self.drain_arrears += DRAINED_PER_NEW_CALL;
        }
        self.unsent.push_back(call);
    }

    /// Removes a call from the queue, if it is unsent, and is no question.
    pub(super) fn take_unsent(&mut self, number: u64) -> Option<Call> {
        let place = self.unsent.binary_search_by_key(&number, |call| call.number).ok()?;
        let number = Some(number).filter(|_| !self.unsent[place].is_question())?;
        remove(&mut self.unsent, number).inspect(|call| self.forget(call))
    }

    /// The slot and [`Call::held_for`] of the first unsent call, if that is held.
    pub(super) fn held_head(&self) -> Option<(u16, u64)> {
        self.unsent.front().and_then(|call| Some((call.request.slot, call.held_for?)))
    }

    pub(super) fn release_head(&mut self) {
        self.unsent.iter_mut().take(1).for_each(|call| call.held_for = None);
    }

    pub(super) fn fall_due(&mut self, link: LinkId) {
        (self.link, self.due) = (Some(link), true);
    }

    pub(super) fn next_to_send(&mut self) -> Option<Call> {
        let call = self.can_send().then(|| self.unsent.pop_front())??;
        self.in_flight.push_back(call.number);
        self.drain_arrears = self.drain_arrears.saturating_sub(1);
        Some(call)
    }

    /// Completes an in-flight call with its outcome.
    pub(super) fn answered(&mut self, call: Call, outcome: Outcome) {
        if self.requeued.is_empty() {
            (self.last_refusal, self.stuck_since, self.refused_rounds, self.backoff) = Default::default();
            let step = RECOVERY_STEP.max(self.calls_that_fill(BATCH_BYTES));
            self.max_in_flight = MAX_IN_FLIGHT.min(self.max_in_flight + step);
        } else if call.writes() {
            self.fail_overtaken_by(&call);
        } else if self.requeued.iter().any(|earlier| earlier.uses_key_of(&call)) {
            // This read was made after a refused call on the same key, and must take effect after it. Resend both.
            self.requeued.push(call);
            return self.after_reply();
        }
        self.finish(call, outcome);
        self.after_reply();
    }

    /// Holds an in-flight call for resending. The call was certainly not applied.
    pub(super) fn requeue(&mut self, call: Call, cause: Cause) {
        self.must_resume |= matches!(&cause, Cause::Node(reply) if reply.is_refusal());
        self.last_refusal = Some(cause);
        self.requeued.push(call);
        self.after_reply();
    }

    /// Handles an in-flight call that may or may not have been applied: a read is requeued, and a write fails as
    /// unknown.
    pub(super) fn unanswered(&mut self, call: Call, cause: Cause) {
        if call.writes() {
            let unknown = Error::Unknown { shard: call.shard, cause };
            self.answered(call, Err(unknown));
        } else {
            self.requeue(call, cause);
        }
    }

    /// Like [`unanswered`](Self::unanswered), for a write that its node may still run until `until`. Later calls go on at
    /// once. But the caller hears only then, so that nobody who acts on the error is overwritten by this write.
    ///
    /// A write with an id becomes a [question](crate::ids) instead.
    pub(super) fn give_up(&mut self, mut call: Call, cause: Cause, until: Instant) {
        self.fail_overtaken_by(&call);
        if let Some(id) = &mut call.id {
            (id.doubt, call.deadline) = (Some((cause.clone(), until)), call.deadline.min(id.asked_until()));
            return self.requeue(call, cause);
        }
        self.given_up.push((until, call, cause));
        self.after_reply();
    }

    /// Handles an in-flight question that no reply will settle.
    pub(super) fn stop_asking(&mut self, call: Call) {
        self.fail(call, Cause::Malformed);
        self.after_reply();
    }

    /// Fails as unknown the writes that were given up, and can no longer land. Returns whether any others are left.
    pub(super) fn report_given_up(&mut self, now: Instant) -> bool {
        let over: Vec<_> = self.given_up.extract_if(.., |&mut (until, ..)| until <= now).collect();
        for (_, call, cause) in over {
            let unknown = Error::Unknown { shard: call.shard, cause };
            self.finish(call, Err(unknown));
        }
        !self.given_up.is_empty()
    }

    fn fail_overtaken_by(&mut self, write: &Call) {
        let overtaken: Vec<_> = self.requeued.extract_if(.., |earlier| earlier.uses_key_of(write)).collect();
        overtaken.into_iter().for_each(|earlier| self.fail(earlier, Cause::Overtaken));
    }

    /// Gives a better cause for the failure of calls that are already waiting.
    pub(super) fn explain_refusal(&mut self, cause: Cause) {
        if self.last_refusal.is_some() || !self.unsent.is_empty() {
            self.last_refusal = Some(cause);
        }
    }

    /// Fails unsent calls from the head of the queue while `should_fail` holds. The cause is `cause`, or else the last
    /// refusal.
    pub(super) fn fail_queued(&mut self, should_fail: impl Fn(&Call) -> bool, cause: Option<Cause>) {
        while let Some(call) = self.unsent.pop_front_if(|head| should_fail(head)) {
            self.fail_unsent(call, cause.as_ref());
        }
    }

    /// Like [`fail_queued`](Self::fail_queued) for the calls that have expired, with any syncs among them that are not
    /// at the head.
    pub(super) fn fail_expired(&mut self, now: Instant, cause: Option<Cause>) {
        let expired = self.early.range(..=(now, u64::MAX));
        let expired: Vec<_> = expired.filter_map(|&(_, number)| remove(&mut self.unsent, number)).collect();
        expired.into_iter().for_each(|call| self.fail_unsent(call, cause.as_ref()));
        self.fail_queued(|call| call.deadline <= now, cause);
    }

    fn fail_unsent(&mut self, call: Call, cause: Option<&Cause>) {
        let is_behind_dropped_write = call.held_for.is_some() && call.request.kind != CallKind::Withheld;
        let otherwise = if is_behind_dropped_write { Cause::BehindDroppedWrite } else { Cause::NoLeader };
        self.fail(call, cause.or(self.last_refusal.as_ref()).cloned().unwrap_or(otherwise));
    }

    fn after_reply(&mut self) {
        self.in_flight.pop_front();
        if self.in_flight() > 0 {
            return;
        }
        let joined = std::mem::take(&mut self.joined);
        if self.requeued.is_empty() {
            if self.unsent.is_empty() {
                // This moves the head back to the start, so the next calls use memory that is in the cache.
                self.unsent.clear();
                self.is_draining = false;
                self.unsent.shrink_to(SPARE_CALLS);
                self.in_flight.shrink_to(SPARE_CALLS);
            }
            return;
        }
        // Calls are sent from the head, on one link at a time, so these are in order and older than every unsent one.
        self.requeued.drain(..).rev().for_each(|call| self.unsent.push_front(call));
        self.refused_rounds = self.refused_rounds.saturating_add(1);
        // In a handover the old leader refuses and then redirects, and the new one refuses each connection once. So retry at
        // once after the first refusal, or one of another kind than the last. Back off after repeated refusals.
        let is_redirected = matches!(self.last_refusal, Some(Cause::Node(ErrorReply::Moved { .. })));
        let has_advanced = std::mem::replace(&mut self.was_redirected, is_redirected) != is_redirected;
        if self.refused_rounds > if has_advanced { FAST_RETRY_ROUNDS } else { 1 } {
            let probes = (PROBES_PER_NEW_CALL * joined).min(self.calls_that_fill(PROBE_BYTES));
            (self.backing_off, self.max_in_flight) = (true, probes.max(1));
        }
    }

    /// How many calls of this queue's average size fill `bytes`. The queue must have a call.
    fn calls_that_fill(&self, bytes: usize) -> usize {
        bytes.saturating_mul(self.unsent.len() + self.in_flight()) / self.memory_bytes
    }

    /// Fails a call that was not applied. A question fails as its write would have without an id.
    fn fail(&mut self, call: Call, cause: Cause) {
        if let Some((doubt, until)) = call.id.as_ref().and_then(|id| id.doubt.clone()) {
            return self.given_up.push((until, call, doubt));
        }
        let unavailable = Error::Unavailable { shard: call.shard, cause };
        self.finish(call, Err(unavailable));
    }

    fn finish(&mut self, call: Call, outcome: Outcome) {
        self.forget(&call);
        call.finish(outcome);
    }

    fn forget(&mut self, call: &Call) {
        self.order.remove(call);
        self.early.remove(&(call.deadline, call.number));
        self.memory_bytes -= call.memory_bytes();
    }
}

fn remove(calls: &mut VecDeque<Call>, number: u64) -> Option<Call> {
    calls.remove(calls.binary_search_by_key(&number, |call| call.number).ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::call::{Request, Shape};

    /// Makes 100 puts of `bytes` in each round trip, to a window that is full for two round trips in every four. Returns
    /// the most puts that were sent together, and the number left waiting.
    fn puts_to_a_window_that_keeps_filling(bytes: usize) -> (usize, usize) {
        let (mut queue, value, mut most) = (ShardQueue::new(), vec![0; bytes], 0);
        for round in 0..40 {
            for number in 100 * round..100 * (round + 1) {
                let request = Request::new(&[b"SET", b"trip", &value], Shape::Any, Access::Write);
                let call = Call::new(request, 0, Instant::now(), tokio::sync::oneshot::channel().0, None);
                queue.join(Call { number, ..call }, usize::MAX);
            }
            queue.backing_off = false;
            let sent: Vec<_> = std::iter::from_fn(|| queue.next_to_send()).collect();
            most = if round < 2 { 0 } else { most.max(sent.len()) };
            for call in sent {
                if round % 4 < 2 {
                    queue.requeue(call, Cause::NoLeader);
                } else {
                    queue.answered(call, Err(Error::rejected("any answer will do".to_owned())));
                }
            }
        }
        (most, queue.unsent.len())
    }

    /// That is how a window behaves on a machine that is short of CPU, where a commit takes a client's round trip or two.
    #[test]
    fn small_puts_keep_up_with_a_window_that_is_open_half_of_the_time() {
        assert_eq!(puts_to_a_window_that_keeps_filling(250).1, 0);
    }

    /// Makes `puts` small puts in each round trip, to a window that is open in the round trips that `is_open` picks.
    /// Returns how many were sent in each round trip, and the number left waiting.
    fn rounds_of(puts: u64, is_open: impl Fn(u64) -> bool) -> (Vec<usize>, usize) {
        let (mut queue, mut counts) = (ShardQueue::new(), Vec::new());
        for round in 0..90 {
            for number in puts * round..puts * (round + 1) {
                let request = Request::new(&[b"SET", b"trip", b"12.50"], Shape::Any, Access::Write);
                let call = Call::new(request, 0, Instant::now(), tokio::sync::oneshot::channel().0, None);
                queue.join(Call { number, ..call }, usize::MAX);
            }
            queue.backing_off = false;
            let sent: Vec<_> = std::iter::from_fn(|| queue.next_to_send()).collect();
            counts.push(sent.len());
            for call in sent {
                if is_open(round) {
                    queue.answered(call, Err(Error::rejected("any answer will do".to_owned())));
                } else {
                    queue.requeue(call, Cause::NoLeader);
                }
            }
        }
        (counts, queue.unsent.len())
    }

    /// With less CPU still, the window has closed again by the time that the client hears of a success.
    #[test]
    fn small_puts_keep_up_with_a_window_that_is_never_open_twice_running() {
        assert_eq!(rounds_of(10, |round| round % 3 == 2).1, 0);
    }

    #[test]
    fn a_backlog_is_not_sent_again_and_again_to_a_window_that_stays_full() {
        assert!(rounds_of(1, |_| false).0[2..].iter().all(|&sent| sent <= 4));
        assert!(rounds_of(1000, |_| false).0[2..].iter().all(|&sent| sent <= 200));
    }

    #[test]
    fn large_puts_resume_a_few_at_a_time() {
        assert!(puts_to_a_window_that_keeps_filling(32 << 10).0 < 400);
    }
}

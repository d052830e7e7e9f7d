//! Order across a shard's queues, behind a write whose future was dropped.
//!
//! Such a write goes on, and its caller can no longer await it. Later calls in its own queue follow it anyway. A later
//! call on its slot in *another* queue is held until the write has ended. Calls are numbered as they join a queue,
//! and a call is held only for lower numbers, so the queues cannot wait for each other.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use super::Router;
use super::queue::{QueueId, ShardQueue};
use crate::call::{Access, Call, CallKind};

/// Names a write that has been submitted, so that its future can say that it was dropped.
#[derive(Clone, Copy)]
pub(crate) struct WriteId {
    kind: CallKind,
    slot: u16,
    number: u64,
}

impl WriteId {
    pub(super) fn of(call: &Call) -> Option<Self> {
        call.writes().then_some(Self { kind: call.request.kind, slot: call.request.slot, number: call.number })
    }
}

impl Router {
    /// Notes that the future of a write was dropped. The write must not have ended.
    pub(crate) fn note_dropped(&mut self, write: WriteId) {
        let queue = QueueId::new(self.map.slots.shard_of(write.slot), write.kind);
        self.queues[queue].order.dropped.insert((write.slot, write.number));
    }

    /// Chooses a new call's queue, and makes it follow the dropped writes to its slot that are in the shard's other queues.
    pub(super) fn put_in_order(&mut self, call: &mut Call, now: Instant) {
        self.durable_keys.choose_queue(call, self.calls_numbered + 1, &self.queues);
        let (id, slot) = (QueueId::of(call), call.request.slot);
        // A durable read follows earlier durable writes, and one of those may have been made plain.
        let is_durable_read = call.request.access == Access::Read && id.kind() == CallKind::Waiting;
        let follows_dropped = call.writes() || is_durable_read;
        for other in id.followed().filter(|_| follows_dropped) {
            if last_on(&self.queues[other].order.dropped, slot).is_none() {
                continue;
            }
            // A write that is made plain would no longer be held for a withheld one.
            if id.kind() == CallKind::Immediate && !self.queues[id.with(CallKind::Withheld)].order.binds(slot, u64::MAX)
            {
                self.make_plain(other, slot, now);
            }
            let order = &mut self.queues[other].order;
            call.held_for = call.held_for.max(last_on(&order.dropped, slot).inspect(|&last| order.pin(slot, last)));
        }
        call.number = self.next_number();
        // Most withheld calls follow nothing that is still under way.
        if call.held_for.is_some_and(|last| has_ended_all_before(&self.queues, id, slot, last)) {
            call.held_for = None;
        }
    }

    fn next_number(&mut self) -> u64 {
        self.calls_numbered += 1;
        self.calls_numbered
    }

    /// Moves the last calls on `slot` from the waiting queue to the immediate one, as far as they are dropped writes
    /// that are unsent. Nobody waits to hear that they are durable, so plain writes can be pipelined behind them. They
    /// are held there for the slot's calls that stay.
    fn make_plain(&mut self, from: QueueId, slot: u16, now: Instant) {
        let (queue, mut writes) = (&mut self.queues[from], Vec::new());
        while let Some(write) = queue.order.last_if_movable(slot).and_then(|number| queue.take_unsent(number)) {
            writes.push(write);
        }
        if writes.is_empty() {
            return;
        }
        let held_for = last_on(&queue.order.waiting, slot).inspect(|&last| queue.order.pin(slot, last));
        for mut write in writes.into_iter().rev() {
            write.request.make_plain();
            write.id = None;
            // Whatever the write was held for is now ahead of it.
            (write.number, write.held_for) = (self.next_number(), held_for);
            let queue = &mut self.queues[from.with(CallKind::Immediate)];
            queue.order.dropped.insert((slot, write.number));
            queue.join(write, usize::MAX);
        }
        self.dispatch(from, now);
    }

    /// Lets the call at the head of a queue go, if it is held for calls that have all ended.
    pub(super) fn release(queues: &mut Vec<ShardQueue>, id: QueueId) {
        if let Some((slot, last)) = queues[id].held_head()
            && has_ended_all_before(queues, id, slot, last)
        {
            queues[id].release_head();
        }
    }
}

/// Whether a call on `slot` in queue `id`, which is held for the calls up to `last`, may go.
#[expect(clippy::ptr_arg, reason = "a `QueueId` indexes only a `Vec`")]
fn has_ended_all_before(queues: &Vec<ShardQueue>, id: QueueId, slot: u16, last: u64) -> bool {
    id.followed().all(|other| queues[other].order.has_ended_all_through(slot, last))
        && (id.kind() != CallKind::Withheld || queues[id.with(CallKind::Immediate)].oldest_number() > last)
}

/// The calls of one queue that those of the others may have to follow, by slot and number. None of them has ended.
#[derive(Default)]
pub(super) struct Order {
    pub(super) dropped: BTreeSet<(u16, u64)>,
    /// The reads and writes, unless they are immediate.
    waiting: BTreeSet<(u16, u64)>,
    /// Those that [bind their slot](Call::binds_slot).
    binding: BTreeSet<(u16, u64)>,
    /// The number of the last script, which may have ended.
    pub(super) last_script: u64,
    /// For each slot, the last call that one of another queue was held for. No call up to it may move behind that one.
    pub(super) pinned: BTreeMap<u16, u64>,
}

impl Order {
    pub(super) fn add(&mut self, call: &Call) {
        let place = (call.request.slot, call.number);
        if call.request.kind != CallKind::Immediate && call.request.access != Access::Shard {
            self.waiting.insert(place);
        }
        self.binding.extend(call.binds_slot.then_some(place));
        if call.request.covers_slot {
            self.last_script = self.last_script.max(call.number);
        }
    }

    /// Whether a call on `slot` binds it, or has a number up to `through`.
    pub(super) fn binds(&self, slot: u16, through: u64) -> bool {
        last_on(&self.binding, slot).is_some() || self.waiting.range((slot, 0)..=(slot, through)).next().is_some()
    }

    pub(super) fn remove(&mut self, call: &Call) {
        let place = (call.request.slot, call.number);
        self.dropped.remove(&place);
        if call.binds_slot {
            self.binding.remove(&place);
        }
        if self.waiting.remove(&place) && last_on(&self.waiting, place.0).is_none() {
            self.pinned.remove(&place.0);
        }
    }

    fn pin(&mut self, slot: u16, number: u64) {
        if self.waiting.contains(&(slot, number)) {
            let pinned = self.pinned.entry(slot).or_default();
            *pinned = number.max(*pinned);
        }
    }

    fn last_if_movable(&self, slot: u16) -> Option<u64> {
        let is_free = |last| self.pinned.get(&slot).is_none_or(|&pinned| pinned < last);
        last_on(&self.waiting, slot).filter(|&last| self.dropped.contains(&(slot, last)) && is_free(last))
    }

    fn has_ended_all_through(&self, slot: u16, last: u64) -> bool {
        [&self.dropped, &self.waiting].iter().all(|calls| calls.range((slot, 0)..=(slot, last)).next().is_none())
    }
}

fn last_on(calls: &BTreeSet<(u16, u64)>, slot: u16) -> Option<u64> {
    calls.range((slot, 0)..=(slot, u64::MAX)).next_back().map(|&(_, number)| number)
}

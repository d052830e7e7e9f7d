//! Order across a shard's two queues, behind a write whose future was dropped.
//!
//! Such a write goes on, and its caller can no longer await it. Later calls in its own queue follow it anyway. A later
//! call on its slot in the *other* queue is held until the write has ended. A held call waits only for earlier calls,
//! so the two queues cannot wait for each other.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use super::Router;
use super::link::Awaited;
use super::queue::{QueueId, ShardQueue};
use crate::call::{Access, Call, CallKind};

/// How many writes this process has dropped. A queue is searched for dropped writes only after this has changed. It is
/// global so that a future needs no reference to its router, which every call would pay for.
static DROPPED_WRITES: AtomicU64 = AtomicU64::new(0);

pub(crate) fn note_dropped_write() {
    DROPPED_WRITES.fetch_add(1, Ordering::Release);
}

impl Router {
    /// Makes a new call follow the dropped writes to its slot that are in the shard's other queue.
    pub(super) fn follow_dropped_writes(&mut self, call: &mut Call, now: Instant) {
        let (other, slot) = (QueueId::of(call).other(), call.request.slot);
        // A durable read follows earlier durable writes, and one of those may have been made plain.
        let is_durable_read = call.request.access == Access::Read && call.request.kind == CallKind::Waiting;
        if self.queues[other].is_empty() || !(call.writes() || is_durable_read) {
            return;
        }
        self.find_dropped_writes(other);
        let limit = self.queues[other].dropped.next_number;
        if self.queues[other].dropped.has_any_before(slot, limit) && !self.make_plain(other, slot, now) {
            call.held_for = Some(limit);
        }
    }

    fn find_dropped_writes(&mut self, id: QueueId) {
        let (queue, count) = (&mut self.queues[id], DROPPED_WRITES.load(Ordering::Acquire));
        if std::mem::replace(&mut queue.dropped.searched_at, count) == count {
            return;
        }
        queue.find_dropped_writes();
        let awaited = queue.link().and_then(|link| self.links.get_mut(link)).into_iter().flat_map(|it| &mut it.awaited);
        for (awaited, _) in awaited {
            if let Awaited::Call(call) = awaited
                && QueueId::of(call) == id
            {
                queue.dropped.add_if_dropped(call);
            }
        }
    }

    /// Moves the dropped writes to `slot` from the waiting queue to the immediate one, if that reorders nothing. Nobody
    /// waits to hear that they are durable, so a plain put need not wait for a majority behind them.
    fn make_plain(&mut self, from: QueueId, slot: u16, now: Instant) -> bool {
        let is_on_slot = |call: &Call| call.request.slot == slot && call.request.access != Access::Shard;
        let link = self.queues[from].link().and_then(|link| self.links.get(link));
        let mut awaited = link.into_iter().flat_map(|link| &link.awaited);
        if from.kind() != CallKind::Waiting
            || awaited.any(|(awaited, _)| matches!(awaited, Awaited::Call(call) if is_on_slot(call)))
            || self.queues[from.other()].holds_any(is_on_slot)
        {
            return false;
        }
        let Some(writes) = self.queues[from].take_if_all_dropped(is_on_slot) else { return false };
        for mut write in writes {
            write.request.make_plain();
            self.queues[from.other()].adopt(write);
        }
        self.dispatch(from, now);
        true
    }

    /// Lets the call at the head of a queue go, if it is held for writes that have all ended.
    #[expect(clippy::ptr_arg, reason = "a `QueueId` indexes only a `Vec`")]
    pub(super) fn release(queues: &mut Vec<ShardQueue>, id: QueueId) {
        if let Some((slot, limit)) = queues[id].held_head()
            && !queues[id.other()].dropped.has_any_before(slot, limit)
        {
            queues[id].release_head();
        }
    }
}

/// The dropped writes that have been found in one queue, and have not ended. They are numbered as they are found.
#[derive(Default)]
pub(super) struct DroppedWrites {
    by_slot: BTreeSet<(u16, u64)>,
    next_number: u64,
    /// The value of [`DROPPED_WRITES`] at the last search.
    searched_at: u64,
}

impl DroppedWrites {
    pub(super) fn add_if_dropped(&mut self, call: &mut Call) {
        if call.dropped_as.is_none() && call.writes() && call.caller.is_closed() {
            call.dropped_as = Some(self.next_number);
            self.by_slot.insert((call.request.slot, self.next_number));
            self.next_number += 1;
        }
    }

    pub(super) fn remove(&mut self, call: &mut Call) {
        if let Some(number) = call.dropped_as.take() {
            self.by_slot.remove(&(call.request.slot, number));
        }
    }

    fn has_any_before(&self, slot: u16, limit: u64) -> bool {
        self.by_slot.range((slot, 0)..(slot, limit)).next().is_some()
    }
}

//! Simulated time, and the queue of future events.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use ed_raft::Time;

/// Events, ordered by time and then by the order of scheduling.
pub(crate) struct EventQueue<E> {
    pub(crate) now: Time,
    /// The heap holds only indexes into `events`, because events are large and a heap moves its items often.
    order: BinaryHeap<Reverse<(Time, u32, u32)>>,
    events: Vec<Option<E>>,
    vacant: Vec<u32>,
    planned: u32,
}

impl<E> EventQueue<E> {
    pub(crate) fn new() -> Self {
        Self { now: Time::ZERO, order: BinaryHeap::new(), events: Vec::new(), vacant: Vec::new(), planned: 0 }
    }

    pub(crate) fn plan(&mut self, at: Time, event: E) {
        let place = self.vacant.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() as u32 - 1
        });
        self.events[place as usize] = Some(event);
        self.planned += 1;
        self.order.push(Reverse((at.max(self.now), self.planned, place)));
    }

    /// Advances time to the next event, or to `limit` if that comes first.
    pub(crate) fn next_until(&mut self, limit: Time) -> Option<E> {
        if self.order.peek().is_none_or(|Reverse((at, ..))| *at > limit) {
            self.now = limit;
            return None;
        }
        let Reverse((at, _, place)) = self.order.pop()?;
        self.now = at;
        self.vacant.push(place);
        self.events[place as usize].take()
    }
}

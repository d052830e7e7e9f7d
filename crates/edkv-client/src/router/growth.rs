//! Taking on the shards that splits have made.
//!
//! A key's calls must stay in one queue, or a later call could overtake an earlier one. So the queues of a shard that has lost
//! slots stop sending. Once none of them has a call in flight, their calls move to the queues of the new map.

use std::time::{Duration, Instant};

use edkv_wire::{ShardInfo, SlotMap};

use super::Router;
use super::backoff::Backoff;
use super::map::{NodeId, slot_map_of};
use super::queue::{QueueId, ShardQueue};

/// How long the queues wait for their replies. After that the old map stays in use for as long again, so that one silent
/// node stops no other's shards.
const LONGEST_DRAIN: Duration = Duration::from_millis(250);
/// The least time between two requests for the list of shards: this much, and this much for each shard.
const LOOK_EVERY: (Duration, Duration) = (Duration::from_millis(5), Duration::from_micros(50));

#[derive(Default)]
pub(super) struct Growth {
    draining: Option<Draining>,
    next_look: Option<Instant>,
}

struct Draining {
    slots: SlotMap,
    rows: Vec<ShardInfo>,
    queues: Vec<QueueId>,
    until: Instant,
}

impl Router {
    /// Asks for the list of shards: from the node that has `answered` for a new one, or else from any.
    pub(crate) fn look_for_new_shards(&mut self, answered: Option<NodeId>, now: Instant) {
        let node = answered.unwrap_or_else(|| self.map.random_node());
        if self.growth.draining.is_none() && self.growth.next_look.is_none_or(|at| now >= at) {
            self.growth.next_look = Some(now + LOOK_EVERY.0 + LOOK_EVERY.1 * self.map.shard_count() as u32);
            self.immediate_link(node, now).refresh(false, None);
        }
    }

    /// Begins to take on the shards that `rows` add, if those are a full list.
    pub(super) fn learn_new_shards(&mut self, rows: &[ShardInfo], from: Option<NodeId>, now: Instant) {
        let known = self.map.slots.clone();
        let Some(slots) = (rows.len() > self.map.shard_count()).then(|| slot_map_of(rows)).flatten() else {
            let has_shrunk =
                |it: &ShardInfo| known.shards().contains(&it.shard) && it.slots.len() < known.slots_of(it.shard).len();
            if rows.iter().any(has_shrunk) {
                self.look_for_new_shards(from, now);
            }
            return;
        };
        if self.growth.draining.is_none() {
            let changed = known.shards().filter(|&shard| known.slots_of(shard) != slots.slots_of(shard));
            let queues = Vec::from_iter(changed.flat_map(QueueId::of_shard));
            queues.iter().for_each(|&id| self.queues[id].awaits_growth = true);
            self.growth.draining = Some(Draining { slots, rows: rows.to_vec(), queues, until: now + LONGEST_DRAIN });
        }
        self.grow_if_drained(now);
    }

    #[inline]
    pub(super) fn grow_if_drained(&mut self, now: Instant) {
        let Some(draining) = &self.growth.draining else { return };
        let is_drained = draining.queues.iter().all(|&id| self.queues[id].in_flight() == 0);
        let Some(Draining { slots, rows, queues, .. }) =
            self.growth.draining.take_if(|it| is_drained || now >= it.until)
        else {
            return;
        };
        queues.iter().for_each(|&id| self.queues[id].awaits_growth = false);
        if is_drained {
            self.map.grow(slots, &rows);
            self.queues.resize_with(QueueId::all(rows.len()).count(), ShardQueue::of_new_shard);
            self.refresh_backoffs.resize(rows.len(), Backoff::default());
            for id in queues {
                ShardQueue::share_out(&mut self.queues, id, &self.map.slots, |shard| self.active.add(shard));
            }
        } else {
            self.growth.next_look = Some(now + LONGEST_DRAIN);
        }
        self.dispatch_all(now);
    }
}

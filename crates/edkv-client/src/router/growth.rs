//! Taking on the shards that splits have made, and dropping those that a recovery has forgotten.
//!
//! Under one cluster id the map only grows, so a shorter list is merely old. A recovery may undo a split, and a later split
//! may give the number to other slots. So once the client has a new id, it takes the first full list of a node with that id.
//!
//! A key's calls must stay in one queue, or a later call could overtake an earlier one. So the queues of a shard whose slots
//! change stop sending. Once none of them has a call in flight, their calls move to the queues of the new map.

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

pub(super) struct Growth {
    draining: Option<Draining>,
    next_look: Option<Instant>,
    /// The cluster id under which the map's slots were listed.
    listed_in: Option<u64>,
    /// Whether another shard of the map has answered for a key, which no split explains. The client may have missed a recovery.
    pub(super) is_contradicted: bool,
}

impl Growth {
    pub(super) fn new(listed_in: Option<u64>) -> Self {
        Self { draining: None, next_look: None, listed_in, is_contradicted: false }
    }
}

struct Draining {
    slots: SlotMap,
    rows: Vec<ShardInfo>,
    listed_in: Option<u64>,
    queues: Vec<QueueId>,
    until: Instant,
}

impl Router {
    /// Whether the map may give a shard's number to other slots than the cluster does. A receipt then leads to a wrong key.
    #[inline]
    pub(crate) fn may_misnumber(&self) -> bool {
        self.growth.is_contradicted || self.growth.listed_in != self.map.cluster.id()
    }

    /// Asks for the list of shards: from the node that has `answered` for a new one, or else from any.
    pub(crate) fn look_for_new_shards(&mut self, answered: Option<NodeId>, now: Instant) {
        let node = answered.unwrap_or_else(|| self.map.random_node());
        if self.growth.draining.is_none() && self.growth.next_look.is_none_or(|at| now >= at) {
            self.growth.next_look = Some(now + LOOK_EVERY.0 + LOOK_EVERY.1 * self.map.shard_count() as u32);
            let asks_ids = self.may_misnumber();
            self.immediate_link(node, now).refresh(asks_ids, None);
        }
    }

    /// Begins to take on the slots of `rows`, if those are a full list, and news. Their node has the cluster id `listed_in`.
    pub(super) fn learn_slots(
        &mut self,
        rows: &[ShardInfo],
        from: Option<NodeId>,
        listed_in: Option<u64>,
        now: Instant,
    ) {
        let known = self.map.slots.clone();
        let is_news = self.growth.listed_in != listed_in || rows.len() > self.map.shard_count();
        let is_current = listed_in == self.map.cluster.id();
        let listed = (is_current && (is_news || self.growth.is_contradicted)).then(|| slot_map_of(rows)).flatten();
        self.growth.is_contradicted &= listed.is_none();
        let Some(slots) = listed.filter(|_| is_news) else {
            let has_shrunk =
                |it: &ShardInfo| known.shards().contains(&it.shard) && it.slots.len() < known.slots_of(it.shard).len();
            if self.may_misnumber() || rows.iter().any(has_shrunk) {
                self.look_for_new_shards(from, now);
            }
            return;
        };
        let keeps_number =
            |shard| rows.get(shard as usize).is_some_and(|it| it.slots.start() == known.slots_of(shard).start());
        if known.shards().all(keeps_number) {
            self.growth.listed_in = listed_in;
        }
        if self.growth.draining.is_none() {
            let is_kept = |shard| slots.shards().contains(&shard) && known.slots_of(shard) == slots.slots_of(shard);
            let queues = Vec::from_iter(known.shards().filter(|&shard| !is_kept(shard)).flat_map(QueueId::of_shard));
            queues.iter().for_each(|&id| self.queues[id].awaits_growth = true);
            let (rows, until) = (rows.to_vec(), now + LONGEST_DRAIN);
            self.growth.draining = Some(Draining { slots, rows, listed_in, queues, until });
        }
        self.grow_if_drained(now);
    }

    #[inline]
    pub(super) fn grow_if_drained(&mut self, now: Instant) {
        let Some(draining) = &self.growth.draining else { return };
        let is_drained = draining.queues.iter().all(|&id| self.queues[id].in_flight() == 0);
        let Some(Draining { slots, rows, listed_in, queues, .. }) =
            self.growth.draining.take_if(|it| is_drained || now >= it.until)
        else {
            return;
        };
        queues.iter().for_each(|&id| self.queues[id].awaits_growth = false);
        if is_drained {
            // The tables by shard never shrink, since links and timers may still name a forgotten shard.
            let longest = rows.len().max(self.refresh_backoffs.len());
            self.queues.resize_with(QueueId::all(longest).count(), ShardQueue::new);
            self.refresh_backoffs.resize(longest, Backoff::default());
            for shard in self.map.take_slots(slots, &rows) {
                self.ids.forget_receipt(shard);
                // A refusal from before may still stand for the new shard's slots.
                QueueId::of_shard(shard).for_each(|id| self.queues[id].must_resume = true);
            }
            if std::mem::replace(&mut self.growth.listed_in, listed_in) != listed_in {
                queues.iter().for_each(|&id| self.queues[id].must_resume = true);
            }
            ShardQueue::share_out(&mut self.queues, &queues, &self.map.slots, |shard| self.active.add(shard));
        } else {
            self.growth.next_look = Some(now + LONGEST_DRAIN);
        }
        self.dispatch_all(now);
    }
}

//! What a replica tells its node's [`Hub`]: each write at once, for clients' caches, and each keyspace event once it is
//! durable.

use std::collections::VecDeque;
use std::sync::Arc;

use ed_raft::{Fate, Receipt, Replica, Time};
use edkv_push::Hub;
use edkv_wire::EventClasses;

#[derive(Default)]
pub(super) struct Audience {
    hub: Option<Arc<Hub>>,
    /// The setting, for a store that takes the place of the present one.
    pub(super) classes: EventClasses,
    /// Whether the replica was serving at the last review.
    was_serving: bool,
    /// While the replica leads: its shard, and the end of its lease as the hub has it. The true end is no earlier.
    lease: Option<(u32, Time)>,
    /// Whether the caches have been flushed for that end.
    has_lapsed: bool,
    /// The events of the entries whose fate is open, oldest first. Bounded by the window. They outlast the term, since
    /// no other node has them.
    events: VecDeque<u8>,
    /// Each of those entries, and its number of bytes in `events`.
    entries: VecDeque<(Receipt, usize)>,
}

impl Audience {
    pub(super) fn set_hub(&mut self, hub: Arc<Hub>) {
        self.hub = Some(hub);
    }

    /// The hub, if any client of the node caches keys.
    #[inline(always)]
    pub(super) fn tracking_hub(&self) -> Option<&Hub> {
        self.hub.as_deref().filter(|hub| hub.tracking.is_used())
    }

    /// Takes in an effect that the leader of `shard` has applied.
    #[inline(always)]
    pub(super) fn note_write(&self, shard: u32, effect: &[u8]) {
        if let Some(hub) = self.tracking_hub() {
            invalidate(hub, shard, effect);
        }
    }

    /// Flushes the caches of the shard's readers if the replica has stopped serving. Its writes may be undone from now on,
    /// and another leader's writes invalidate nothing here.
    pub(super) fn note_serving(&mut self, shard: u32, is_serving: bool, has_stepped_down: bool) {
        let has_stopped = std::mem::replace(&mut self.was_serving, is_serving) && !is_serving;
        if (has_stopped || has_stepped_down) && !mutant::on("keep-caches-after-the-lead") {
            self.tracking_hub().inspect(|hub| hub.tracking.flush(shard));
        }
    }

    /// Takes the `end` of the lease, if the replica leads. The hub hears of an extension only once it [asks](Self::check_lease).
    #[inline]
    pub(super) fn note_lease(&mut self, shard: u32, end: Option<Time>) {
        let noted = self.lease.map(|(_, noted)| noted);
        if noted.zip(end).map_or(noted != end, |(noted, end)| end < noted || (self.has_lapsed && end != noted)) {
            self.set_lease(shard, end);
        }
    }

    /// Flushes the caches of the shard's readers, if the lease has reached its `end`.
    pub(super) fn check_lease(&mut self, shard: u32, end: Option<Time>, now: Time) {
        if self.lease.map(|(_, noted)| noted) != end {
            self.set_lease(shard, end);
        }
        if end.is_some_and(|end| end <= now) && !std::mem::replace(&mut self.has_lapsed, true) {
            self.tracking_hub().inspect(|hub| hub.tracking.flush(shard));
        }
    }

    #[cold]
    fn set_lease(&mut self, shard: u32, end: Option<Time>) {
        let Some(hub) = &self.hub else { return };
        let old = std::mem::replace(&mut self.lease, end.map(|end| (shard, end)));
        hub.leases.replace(shard, old.map(|(_, end)| end - Time::ZERO), end.map(|end| end - Time::ZERO));
        self.has_lapsed = false;
    }

    /// Keeps the events of `entry`, if anybody listens.
    #[inline(never)]
    pub(super) fn keep_events(&mut self, entry: Receipt, events: &[u8]) {
        if self.hub.as_ref().is_some_and(|hub| hub.broker.wants_events()) {
            self.events.extend(events);
            self.entries.push_back((entry, events.len()));
        }
    }

    /// Passes on the events that have become durable, and drops those that are lost.
    pub(super) fn release_events(&mut self, replica: &Replica) {
        let Some(hub) = self.hub.as_ref().filter(|_| !self.entries.is_empty()) else { return };
        let (committed, mut durable, mut settled) = (replica.committed_meta(), Vec::new(), 0);
        let events = &*self.events.make_contiguous();
        while let Some(&(entry, len)) = self.entries.front() {
            match committed.fate(entry) {
                _ if committed.history() != Some(entry.history) => {}
                Fate::Open if !mutant::on("tell-of-a-speculative-write") => break,
                Fate::Durable | Fate::Open => durable.extend_from_slice(&events[settled..settled + len]),
                Fate::Lost(_) => {}
            }
            settled += len;
            self.entries.pop_front();
        }
        self.events.drain(..settled);
        if self.entries.is_empty() {
            (self.events, self.entries) = Default::default();
        }
        if !durable.is_empty() {
            hub.events.add(durable);
        }
    }
}

impl Drop for Audience {
    fn drop(&mut self) {
        if let Some((shard, _)) = self.lease {
            self.note_serving(shard, false, true);
            self.set_lease(shard, None);
        }
    }
}

#[inline(never)]
fn invalidate(hub: &Hub, shard: u32, effect: &[u8]) {
    hub.tracking.note_write(shard, edkv_store::keys_in(effect));
}

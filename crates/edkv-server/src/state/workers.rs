//! Which worker has which shard.
//!
//! One worker at a time collects from a shard, which keeps its records and peer messages in order. The shards that lead here are
//! *dealt* round as many workers as their [`Scaler`] calls for. One that follows goes to the worker that reads its leader's
//! peer messages, so that they need no second thread.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};

use edkv_core::flow::Scaler;
use edkv_core::replica::Urgency;
use parking_lot::Mutex;

use super::inbox::Inbox;
use super::leadership::Leadership;

/// The most workers that a node runs. Each has its own connection and packets to each peer, so more than it takes to fill
/// a disk would be waste.
pub const MAX_WORKERS: usize = 6;

/// What a node's workers share, and how its other threads reach them.
pub(crate) struct Workers {
    inboxes: Vec<Inbox>,
    /// One for every group of the cluster.
    assignments: Vec<Assignment>,
    /// How many times a shard has begun to lead here.
    assigned: AtomicUsize,
    pub(crate) scaler: Mutex<Scaler>,
}

/// Aligned so that two workers' shards never share a cache line.
#[derive(Default)]
#[repr(align(64))]
struct Assignment {
    worker: AtomicUsize,
    /// The worker that last read a peer message for the shard.
    received_on: AtomicUsize,
    /// The value of `assigned` when it last began to lead.
    leader_ordinal: AtomicUsize,
    leadership: Mutex<Leadership>,
}

impl Workers {
    /// Every group starts on the first worker.
    pub(crate) fn new(count: usize, groups: usize) -> io::Result<Self> {
        Ok(Self {
            inboxes: (0..count).map(|_| Inbox::new()).collect::<io::Result<_>>()?,
            assignments: (0..groups).map(|_| Assignment::default()).collect(),
            assigned: AtomicUsize::new(0),
            scaler: Mutex::new(Scaler::new(count)),
        })
    }

    pub(crate) fn count(&self) -> usize {
        self.inboxes.len()
    }

    pub(crate) fn inbox(&self, worker: usize) -> &Inbox {
        &self.inboxes[worker]
    }

    /// The worker that has `shard`.
    pub(crate) fn of(&self, shard: u32) -> usize {
        self.assignments[shard as usize].worker.load(Ordering::SeqCst)
    }

    /// Asks that worker to collect from it.
    pub(crate) fn schedule(&self, shard: u32, urgency: Urgency) {
        self.inbox(self.of(shard)).schedule(shard, urgency);
    }

    /// Only the worker that has `shard` may call this, once it has delivered all that it collected.
    pub(crate) fn pass(&self, shard: u32, to: usize) {
        self.assignments[shard as usize].worker.store(to, Ordering::SeqCst);
        self.schedule(shard, Urgency::Immediate);
    }

    /// The number comes from a peer, so there may be no such shard.
    pub(crate) fn note_received_on(&self, shard: u32, worker: usize) {
        self.assignments.get(shard as usize).inspect(|it| it.received_on.store(worker, Ordering::Relaxed));
    }

    pub(crate) fn received_on(&self, shard: u32) -> usize {
        self.assignments.get(shard as usize).map_or(0, |it| it.received_on.load(Ordering::Relaxed))
    }

    /// Gives `shard`, which has just begun to lead here, the next place in the deal.
    pub(crate) fn assign_leader(&self, shard: u32) {
        let place = self.assigned.fetch_add(1, Ordering::Relaxed);
        self.assignments[shard as usize].leader_ordinal.store(place, Ordering::Relaxed);
    }

    /// The worker that `shard` falls to, when those that lead here are dealt round so many `workers`.
    pub(crate) fn assigned_to(&self, shard: u32, workers: usize) -> usize {
        self.assignments[shard as usize].leader_ordinal.load(Ordering::Relaxed) % workers
    }

    pub(crate) fn replace_leadership(&self, shard: u32, leadership: Leadership) -> Leadership {
        std::mem::replace(&mut self.assignments[shard as usize].leadership.lock(), leadership)
    }
}

//! The assignment of shards to replication workers.
//!
//! A shard has one worker at a time, which keeps its records and messages in order. Shards that this node leads are
//! assigned round-robin to as many workers as replication needs. A shard that this node follows goes to the
//! worker that reads its leader's connection, so that messages need no handoff between threads.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};

use edkv_core::GroupTable;
use edkv_core::flow::{SharedLinkChecks, TailBudget};
use edkv_core::replica::Urgency;
use parking_lot::Mutex;

use super::inbox::Inbox;
use super::leadership::Leadership;

/// The most workers on a node. Each has its own connection to each peer, so more workers than can fill a disk would
/// only mean more packets.
pub const MAX_WORKERS: usize = 8;

/// The workers' inboxes, and the assignment of shards to them.
pub(crate) struct Workers {
    inboxes: Vec<Inbox>,
    assignments: GroupTable<Assignment>,
    /// How many times any shard has become leader here. Drives the round-robin.
    assigned: AtomicUsize,
    pub(crate) tails: TailBudget,
    pub(crate) link_checks: SharedLinkChecks,
}

/// Aligned so that two workers' shards never share a cache line.
#[derive(Default)]
#[repr(align(64))]
struct Assignment {
    worker: AtomicUsize,
    /// The worker that last received a message for the shard.
    received_on: AtomicUsize,
    /// The value of `assigned` when the shard last became leader here.
    leader_ordinal: AtomicUsize,
    leadership: Mutex<Leadership>,
}

impl Workers {
    /// Every group starts on the first worker.
    pub(crate) fn new(count: usize) -> io::Result<Self> {
        Ok(Self {
            inboxes: (0..count).map(|_| Inbox::new()).collect::<io::Result<_>>()?,
            assignments: GroupTable::default(),
            assigned: AtomicUsize::new(0),
            tails: TailBudget::default(),
            link_checks: SharedLinkChecks::default(),
        })
    }

    pub(crate) fn count(&self) -> usize {
        self.inboxes.len()
    }

    pub(crate) fn inbox(&self, worker: usize) -> &Inbox {
        &self.inboxes[worker]
    }

    pub(crate) fn prefetch(&self, shard: u32) {
        self.assignments.get(shard).into_iter().for_each(ed_raft::prefetch);
    }

    /// The number of the worker that has `shard`.
    pub(crate) fn of(&self, shard: u32) -> usize {
        self.assignments[shard].worker.load(Ordering::SeqCst)
    }

    /// Schedules `shard` on its worker.
    pub(crate) fn schedule(&self, shard: u32, urgency: Urgency) {
        self.inbox(self.of(shard)).schedule(shard, urgency);
    }

    /// Moves `shard` to worker `to`. Only the current worker may call this, after delivering all of the shard's output.
    pub(crate) fn pass(&self, shard: u32, to: usize) {
        self.assignments[shard].worker.store(to, Ordering::SeqCst);
        self.schedule(shard, Urgency::Immediate);
    }

    /// `shard` comes from a peer, and may be out of range.
    pub(crate) fn note_received_on(&self, shard: u32, worker: usize) {
        self.assignments.get(shard).inspect(|it| it.received_on.store(worker, Ordering::Relaxed));
    }

    pub(crate) fn received_on(&self, shard: u32) -> usize {
        self.assignments.get(shard).map_or(0, |it| it.received_on.load(Ordering::Relaxed))
    }

    /// Gives `shard`, which has just become leader here, the next position in the round-robin.
    pub(crate) fn assign_leader(&self, shard: u32) {
        let place = self.assigned.fetch_add(1, Ordering::Relaxed);
        self.assignments[shard].leader_ordinal.store(place, Ordering::Relaxed);
    }

    /// The round-robin worker for `shard`, when this many `workers` are in use.
    pub(crate) fn assigned_to(&self, shard: u32, workers: usize) -> usize {
        self.assignments[shard].leader_ordinal.load(Ordering::Relaxed) % workers
    }

    pub(crate) fn replace_leadership(&self, shard: u32, leadership: Leadership) -> Leadership {
        std::mem::replace(&mut self.assignments[shard].leadership.lock(), leadership)
    }
}

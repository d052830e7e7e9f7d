//! Which lane has which shard.
//!
//! One lane at a time collects from a shard, which keeps its records and letters in order. The shards that lead here are
//! *dealt* round as many lanes as their [`Scaler`] calls for. One that follows goes to the lane that reads its leader's
//! letters, so that they need no second thread.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};

use edkv_core::flow::Scaler;
use edkv_core::replica::Urgency;
use parking_lot::Mutex;

use super::inbox::Inbox;
use super::leadership::Leadership;

/// What a node's lanes share, and how its other threads reach them.
pub(crate) struct Lanes {
    inboxes: Vec<Inbox>,
    /// One for every group of the cluster.
    assignments: Vec<Assignment>,
    /// How many times a shard has begun to lead here.
    dealt: AtomicUsize,
    pub(super) scaler: Mutex<Scaler>,
}

/// Aligned so that two lanes' shards never share a cache line.
#[derive(Default)]
#[repr(align(64))]
struct Assignment {
    lane: AtomicUsize,
    /// The lane that last read a letter for the shard.
    heard_on: AtomicUsize,
    /// The value of `dealt` when it last began to lead.
    place_in_deal: AtomicUsize,
    leadership: Mutex<Leadership>,
}

impl Lanes {
    /// Every group starts on the first lane.
    pub(crate) fn new(count: usize, groups: usize) -> io::Result<Self> {
        Ok(Self {
            inboxes: (0..count).map(|_| Inbox::new()).collect::<io::Result<_>>()?,
            assignments: (0..groups).map(|_| Assignment::default()).collect(),
            dealt: AtomicUsize::new(0),
            scaler: Mutex::new(Scaler::new(count)),
        })
    }

    pub(crate) fn count(&self) -> usize {
        self.inboxes.len()
    }

    pub(crate) fn inbox(&self, lane: usize) -> &Inbox {
        &self.inboxes[lane]
    }

    /// The lane that has `shard`.
    pub(crate) fn of(&self, shard: u32) -> usize {
        self.assignments[shard as usize].lane.load(Ordering::SeqCst)
    }

    /// Asks that lane to collect from it.
    pub(crate) fn stir(&self, shard: u32, urgency: Urgency) {
        self.inbox(self.of(shard)).stir(shard, urgency);
    }

    /// Only the lane that has `shard` may call this, once it has delivered all that it collected.
    pub(super) fn pass(&self, shard: u32, to: usize) {
        self.assignments[shard as usize].lane.store(to, Ordering::SeqCst);
        self.stir(shard, Urgency::News);
    }

    /// The number comes from a peer, so there may be no such shard.
    pub(crate) fn note_heard_on(&self, shard: u32, lane: usize) {
        self.assignments.get(shard as usize).inspect(|it| it.heard_on.store(lane, Ordering::Relaxed));
    }

    pub(crate) fn heard_on(&self, shard: u32) -> usize {
        self.assignments.get(shard as usize).map_or(0, |it| it.heard_on.load(Ordering::Relaxed))
    }

    /// Gives `shard`, which has just begun to lead here, the next place in the deal.
    pub(super) fn deal(&self, shard: u32) {
        let place = self.dealt.fetch_add(1, Ordering::Relaxed);
        self.assignments[shard as usize].place_in_deal.store(place, Ordering::Relaxed);
    }

    /// The lane that `shard` falls to, when those that lead here are dealt round so many `lanes`.
    pub(super) fn dealt_to(&self, shard: u32, lanes: usize) -> usize {
        self.assignments[shard as usize].place_in_deal.load(Ordering::Relaxed) % lanes
    }

    pub(super) fn replace_leadership(&self, shard: u32, leadership: Leadership) -> Leadership {
        std::mem::replace(&mut self.assignments[shard as usize].leadership.lock(), leadership)
    }
}

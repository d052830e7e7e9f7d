//! The trips that clients wrote recently, shared among the clients as Kestrel's services would share them through a
//! queue.
//!
//! Reads find bugs only if they target the keys that a failure affects: keys written moments ago, and keys that were
//! lost and must stay lost.

use std::collections::VecDeque;

use edkv_wire::Receipt;
use parking_lot::Mutex;

use crate::record::OpId;

/// The length of each of a shard's lists.
const REMEMBERED: usize = 4096;

/// An operation that was answered, and its receipt.
#[derive(Clone, Copy)]
pub(super) struct Answered {
    pub(super) id: OpId,
    pub(super) receipt: Receipt,
}

/// Selects the trips that one leader acknowledges from some moment on. If the leader is partitioned by then, those
/// trips are lost when the leader is replaced.
pub(crate) struct AckedWrites {
    /// The shards that the leader serves, each with its epoch.
    pub(crate) epochs: Vec<(u32, u64)>,
    /// The id of the first operation that counts.
    pub(crate) since: OpId,
}

pub(crate) struct RecentWrites(Vec<Mutex<Trips>>);

/// One shard's lists, each with the newest trip first.
#[derive(Default)]
struct Trips {
    acknowledged: VecDeque<Answered>,
    vanished: VecDeque<OpId>,
    /// The trips that billing read, and then synced only after a later epoch had begun.
    synced_late: VecDeque<Answered>,
}

impl RecentWrites {
    pub(super) fn new(shards: u32) -> Self {
        Self((0..shards).map(|_| Mutex::default()).collect())
    }

    pub(super) fn note_acknowledged(&self, shard: u32, put: Answered) {
        remember(&mut self.0[shard as usize].lock().acknowledged, put);
    }

    pub(super) fn note_vanished(&self, shard: u32, put: OpId) {
        let vanished = &mut self.0[shard as usize].lock().vanished;
        if !vanished.contains(&put) {
            remember(vanished, put);
        }
    }

    /// Records that billing has read the trip of `put`, and is about to sync.
    pub(super) fn note_sync(&self, shard: u32, put: Answered) {
        let mut trips = self.0[shard as usize].lock();
        if trips.has_moved_on_from(put.receipt.epoch) {
            remember(&mut trips.synced_late, put);
        }
    }

    /// Picks an acknowledged trip. The newest is about as likely as the next two together, or the four after those, and
    /// so on.
    pub(super) fn pick_recent(&self, shard: u32) -> Option<Answered> {
        let acknowledged = &self.0[shard as usize].lock().acknowledged;
        let age = ((acknowledged.len() + 1) as f64).powf(fastrand::f64()) as usize - 1;
        acknowledged.get(age).copied()
    }

    pub(super) fn pick_vanished(&self, shard: u32) -> Option<OpId> {
        let vanished = &self.0[shard as usize].lock().vanished;
        fastrand::choice(vanished).copied()
    }
}

/// Queries with which a scenario checks that its fault has had an effect. They use only what clients saw.
impl RecentWrites {
    /// Whether one of `acked_writes` has been acknowledged.
    pub(crate) fn has_acknowledged(&self, acked_writes: &AckedWrites) -> bool {
        self.has_any(acked_writes, |trips, _| Some(&trips.acknowledged))
    }

    /// Whether one of `acked_writes` has been acknowledged on a shard that another leader has served since.
    pub(crate) fn has_left_behind(&self, acked_writes: &AckedWrites) -> bool {
        self.has_any(acked_writes, |trips, epoch| trips.has_moved_on_from(epoch).then_some(&trips.acknowledged))
    }

    /// Whether billing read one of `acked_writes`, and sent the sync only after another leader had taken over.
    pub(crate) fn has_synced_late(&self, acked_writes: &AckedWrites) -> bool {
        self.has_any(acked_writes, |trips, _| Some(&trips.synced_late))
    }

    fn has_any(&self, acked_writes: &AckedWrites, list: fn(&Trips, u64) -> Option<&VecDeque<Answered>>) -> bool {
        acked_writes.epochs.iter().any(|&(shard, epoch)| {
            let trips = self.0[shard as usize].lock();
            list(&trips, epoch)
                .into_iter()
                .flatten()
                .any(|put| put.id >= acked_writes.since && put.receipt.epoch == epoch)
        })
    }
}

impl Trips {
    fn has_moved_on_from(&self, epoch: u64) -> bool {
        self.acknowledged.front().is_some_and(|newest| newest.receipt.epoch > epoch)
    }
}

fn remember<T>(list: &mut VecDeque<T>, item: T) {
    list.truncate(REMEMBERED - 1);
    list.push_front(item);
}

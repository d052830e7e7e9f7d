//! Where clients tell each other of the trips that they wrote, as Kestrel's services would through a queue.
//!
//! Reads find bugs only if they look where a failure strikes: at what was written moments ago, and at what has gone
//! missing and must stay so.

use std::collections::VecDeque;

use edkv_wire::Receipt;
use parking_lot::Mutex;

use crate::record::OpId;

/// How many trips of each kind a shard's recent writes remembers.
const REMEMBERED: usize = 4096;

/// An operation that was answered, and its receipt.
#[derive(Clone, Copy)]
pub(super) struct Answered {
    pub(super) id: OpId,
    pub(super) receipt: Receipt,
}

/// The trips that one leader takes from some moment on. If it was cut off by then, they are lost when it is replaced.
pub(crate) struct AckedWrites {
    /// The shards that it serves, each with its epoch.
    pub(crate) epochs: Vec<(u32, u64)>,
    /// The first operation that counts.
    pub(crate) since: OpId,
}

pub(crate) struct RecentWrites(Vec<Mutex<Trips>>);

/// The lists have the newest first.
#[derive(Default)]
struct Trips {
    acknowledged: VecDeque<Answered>,
    vanished: VecDeque<OpId>,
    /// Those that billing read, and went on to sync only once a later epoch had begun.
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

    /// Billing has read the trip of `put`, and is about to sync.
    pub(super) fn note_sync(&self, put: Answered) {
        let mut trips = self.0[put.receipt.shard as usize].lock();
        if trips.has_moved_on_from(put.receipt.epoch) {
            remember(&mut trips.synced_late, put);
        }
    }

    /// An acknowledged trip: as likely to be the newest as one of the next two, or of the four after them, and so on.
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

/// How far a fault has got, as clients see it. None of these asks what the store then made of it.
impl RecentWrites {
    /// Whether one of `acked_writes` has been acknowledged.
    pub(crate) fn has_acknowledged(&self, acked_writes: &AckedWrites) -> bool {
        self.has_any(acked_writes, |trips, _| Some(&trips.acknowledged))
    }

    /// The same, on a shard that another leader has served since.
    pub(crate) fn has_left_behind(&self, acked_writes: &AckedWrites) -> bool {
        self.has_any(acked_writes, |trips, epoch| trips.has_moved_on_from(epoch).then_some(&trips.acknowledged))
    }

    /// Whether billing has read one of them, and sent its sync only after another leader had begun.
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

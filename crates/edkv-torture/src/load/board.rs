//! Where clients tell each other of the trips that they wrote, as Kestrel's services would through a queue.
//!
//! Reads find bugs only if they look where a failure strikes: at what was written moments ago, and at what has gone
//! missing and must stay so.

use std::collections::VecDeque;

use edkv_wire::Receipt;
use parking_lot::Mutex;

use crate::record::OpId;

/// How many trips of each kind a shard's board remembers.
const REMEMBERED: usize = 4096;

/// An operation that was answered, and its receipt.
#[derive(Clone, Copy)]
pub(super) struct Answered {
    pub(super) id: OpId,
    pub(super) receipt: Receipt,
}

pub(super) struct Board(Vec<Mutex<Trips>>);

/// Both lists have the newest first.
#[derive(Default)]
struct Trips {
    acknowledged: VecDeque<Answered>,
    vanished: VecDeque<OpId>,
}

impl Board {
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

fn remember<T>(list: &mut VecDeque<T>, item: T) {
    list.truncate(REMEMBERED - 1);
    list.push_front(item);
}

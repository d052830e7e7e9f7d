//! How busy the log's thread is, and so whether it gets a core to itself.
//!
//! The log usually takes a fifth of a core at most, and shares the workers' cores. It takes several times as much where each
//! new page of a file costs a fault. If it then waited for its core, writers would be held while their loops were idle.
//! See journal/3040-a-core-for-a-heavy-log.md.

use std::time::Duration;

use ed_raft::Time;
use edkv_core::flow::Scaler;
use edkv_core::flow::tuning::{HEAVY_LOG, INTERVAL};

use super::Loads;
use super::seat::SEAT;
use crate::clock;

/// Only the log's thread may use this.
pub(crate) struct LogLoad {
    loads: &'static Loads,
    /// The time, and the thread's CPU time, at the last review.
    reviewed: (Time, Duration),
    /// The thread's share of a core, over about the last [`INTERVAL`].
    share: f32,
    is_heavy: bool,
}

impl LogLoad {
    pub(crate) fn new(loads: &'static Loads) -> Self {
        Self { loads, reviewed: (clock::boot_time(), clock::thread_cpu_time()), share: 0.0, is_heavy: false }
    }

    /// Call this after each flush, and now and then without any.
    pub(crate) fn review(&mut self) {
        let (now, (then, cpu_then)) = (clock::boot_time(), self.reviewed);
        if now - then < Scaler::REPORT_EVERY {
            return;
        }
        self.reviewed = (now, clock::thread_cpu_time());
        let (used, memory) = ((self.reviewed.1 - cpu_then).as_secs_f32(), INTERVAL.as_secs_f32());
        self.share = (self.share * memory + used) / (memory + (now - then).as_secs_f32());
        self.is_heavy = self.share > if self.is_heavy { HEAVY_LOG.start } else { HEAVY_LOG.end };
        let has_core = self.loads.make_room_for_log(self.is_heavy);
        SEAT.with_borrow_mut(|seat| {
            seat.review(if has_core { self.share } else { 0.0 }, 0.0);
            seat.reserve(has_core);
        });
    }
}

//! One generator's requests, generated slightly ahead of their due times.
//!
//! Millions of keys do not fit in the CPU cache, and a cache miss on one key's versions takes longer than the rest of a
//! request. But an open loop knows its future requests. So requests are generated in batches, and their keys are then
//! touched in a tight loop, where the processor overlaps the cache misses.

use std::collections::VecDeque;
use std::hint::black_box;
use std::time::Duration;

use super::Load;
use super::arrivals::Arrivals;
use super::workload::Op;

/// Enough to overlap the cache misses, and few enough that generating a batch delays no request.
const DRAWN_AT_ONCE: usize = 64;

#[derive(Clone, Copy)]
pub(super) struct Request {
    pub(super) op: Op,
    /// The key's index in [`Keys::all`](super::keys::Keys::all).
    pub(super) key: usize,
    /// When the request should be sent, since the start of the run. Latency is measured from this time.
    pub(super) due: Duration,
}

pub(super) struct Schedule<'a> {
    load: &'a Load,
    arrivals: Arrivals,
    random: fastrand::Rng,
    drawn: VecDeque<Request>,
}

impl<'a> Schedule<'a> {
    pub(super) fn new(load: &'a Load, generator: usize) -> Self {
        let mut random = fastrand::Rng::with_seed(load.seed(generator));
        let arrivals = Arrivals::new(&load.workload, load.keys.share / load.generators() as f64, random.u64(..));
        Self { load, arrivals, random, drawn: VecDeque::new() }
    }

    /// When the next request is due, if there is one.
    pub(super) fn next_due(&mut self) -> Option<Duration> {
        if self.drawn.is_empty() {
            self.draw();
        }
        self.drawn.front().map(|request| request.due)
    }

    /// Takes the next request, if it is due by `now`.
    pub(super) fn take_due(&mut self, now: Duration) -> Option<Request> {
        self.next_due().filter(|&due| due <= now).and_then(|_| self.drawn.pop_front())
    }

    fn draw(&mut self) {
        let Load { keys, workload, .. } = self.load;
        for (due, op) in self.arrivals.by_ref().take(DRAWN_AT_ONCE) {
            let key = if workload.dispatch.is_on {
                workload.dispatch.pick_driver(keys.all.len(), due, &mut self.random)
            } else {
                keys.pick(matches!(op, Op::LargePut | Op::LargeGet), &mut self.random)
            };
            self.drawn.push_back(Request { op, key, due });
        }
        for request in &self.drawn {
            black_box(keys.all[request.key].number);
        }
    }
}

//! Many seeds, on many threads.

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;

use crate::{Report, Rule, Tally, Target};

/// What came of a range of seeds.
#[derive(Debug, Default)]
pub struct Sweep {
    /// What the runs reached between them.
    pub tally: Tally,
    /// The lowest seed that failed, however the threads happened to share the work.
    pub failure: Option<Report>,
}

/// Runs `seeds` until one fails or, with `seek`, until one breaks that rule.
pub fn sweep(target: Target, seeds: Range<u64>, threads: Option<usize>, seek: Option<Rule>) -> Sweep {
    let threads = threads.unwrap_or_else(|| thread::available_parallelism().map_or(1, usize::from));
    let (next, end) = (AtomicU64::new(seeds.start), AtomicU64::new(seeds.end));
    let sweep = Mutex::new(Sweep::default());
    let work = || {
        let unclaimed = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        for seed in unclaimed.take_while(|&seed| seed < end.load(Relaxed)) {
            let report = crate::run(target, seed, false);
            let mut sweep = sweep.lock().expect("no thread panics while it holds the lock");
            sweep.tally.merge(&report.tally);
            let fails = report.violations.iter().any(|violation| seek.is_none_or(|rule| rule == violation.rule));
            // A failure lowers the end, so that only earlier seeds go on.
            if fails && seed < end.fetch_min(seed, Relaxed) {
                sweep.failure = Some(report);
            }
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    sweep.into_inner().expect("no thread panics while it holds the lock")
}

//! Summarises a run as a few figures for each slice of time.

use hdrhistogram::Histogram;

use super::Report;
use crate::record::{Call, Caller, Nanos, Outcome};

/// Enough slices to show a failover, and few enough to keep the page small.
const SLICES: u64 = 240;

/// What happened to the calls sent in one slice of time.
#[derive(Clone)]
pub(super) struct Slice {
    /// The latencies of the tracker's successful puts, including the client's own retries.
    pub(super) puts: Histogram<u32>,
    /// The latencies of billing's successful syncs.
    pub(super) syncs: Histogram<u32>,
    pub(super) refused_puts: u64,
    pub(super) unknown_puts: u64,
    pub(super) lost_writes: u64,
    pub(super) lost_errors: u64,
}

pub(super) struct Timeline {
    pub(super) slice_length: Nanos,
    pub(super) slices: Vec<Slice>,
}

impl Timeline {
    pub(super) fn of(report: &Report) -> Self {
        let slice_length = report.record.load_ended.div_ceil(SLICES).max(1);
        let latencies = Histogram::new(2).expect("two digits are a valid precision");
        let empty = Slice {
            puts: latencies.clone(),
            syncs: latencies,
            refused_puts: 0,
            unknown_puts: 0,
            lost_writes: 0,
            lost_errors: 0,
        };
        let mut slices = vec![empty; SLICES as usize];
        let position = |time: Nanos| (time / slice_length).min(SLICES - 1) as usize;

        for op in report.record.ops().filter(|op| op.caller != Caller::ReadBack) {
            let slice = &mut slices[position(op.sent)];
            match (op.caller, op.call, op.outcome) {
                (_, _, Outcome::Lost(_)) => slice.lost_errors += 1,
                (Caller::Billing(_), Call::Sync(_), Outcome::Done(..)) => slice.syncs += op.replied - op.sent,
                (Caller::Tracker(_), Call::Put(_), Outcome::Done(..)) => slice.puts += op.replied - op.sent,
                (Caller::Tracker(_), Call::Put(_), Outcome::Unknown) => slice.unknown_puts += 1,
                (Caller::Tracker(_), Call::Put(_), _) => slice.refused_puts += 1,
                _ => {}
            }
        }
        for loss in &report.findings.losses {
            slices[position(loss.first_acknowledged)].lost_writes += loss.writes;
        }
        Self { slice_length, slices }
    }
}

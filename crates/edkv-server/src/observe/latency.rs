//! The histogram of one command's latency, from each request's arrival until its reply could leave.
//!
//! Every request counts. The requests of one run share one latency, so a pipeline pays for one addition.

use std::time::Duration;

/// 1 ms and 20 ms are the targets for puts and for syncs, so that the share over each target is exact.
const BOUNDS_MICROS: [u64; 12] =
    [100, 250, 500, 1000, 2000, 5000, 10_000, 20_000, 50_000, 250_000, 1_000_000, 5_000_000];

/// What a request's reply has waited for. A wait behind an earlier request is not among these, so a put that stands behind
/// a sync still counts as a slow put.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Awaited {
    Nothing,
    Durability,
    /// The leader to which the request was forwarded.
    Leader,
}

impl Awaited {
    pub(super) const ALL: [Self; 3] = [Self::Nothing, Self::Durability, Self::Leader];
}

#[derive(Clone, Copy, Debug, Default)]
#[repr(C)]
pub(crate) struct Latencies {
    /// The sum. It may wrap, which Prometheus takes for a restart.
    nanos: u64,
    /// The requests up to each bound and over the one before, and last those over every bound.
    counts: [u64; BOUNDS_MICROS.len() + 1],
}

impl Latencies {
    /// Counts `requests` that took `nanos` each.
    #[inline]
    pub(crate) fn record(&mut self, nanos: u64, requests: u64) {
        self.nanos = self.nanos.wrapping_add(nanos.wrapping_mul(requests));
        self.counts[BOUNDS_MICROS.iter().take_while(|&&micros| nanos > micros * 1000).count()] += requests;
    }

    pub(super) fn add(&mut self, other: &Self) {
        self.nanos = self.nanos.wrapping_add(other.nanos);
        self.counts.iter_mut().zip(other.counts).for_each(|(sum, count)| *sum += count);
    }

    pub(crate) fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    pub(super) fn seconds(&self) -> f64 {
        Duration::from_nanos(self.nanos).as_secs_f64()
    }

    /// Each bound in seconds, with its count. The encoder writes the largest number as `+Inf`.
    pub(super) fn buckets(&self) -> Vec<(f64, u64)> {
        BOUNDS_MICROS.iter().map(|&micros| micros as f64 / 1e6).chain([f64::MAX]).zip(self.counts).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bound_belongs_to_its_own_bucket() {
        let mut latencies = Latencies::default();
        [(0, 1), (1_000_000, 2), (1_000_001, 4), (60_000_000_000, 8)].into_iter().for_each(|(nanos, requests)| {
            latencies.record(nanos, requests);
        });
        let used = Vec::from_iter(latencies.buckets().into_iter().filter(|&(_, count)| count > 0));
        assert_eq!(used, [(0.0001, 1), (0.001, 2), (0.002, 4), (f64::MAX, 8)]);
        assert_eq!((latencies.count(), latencies.nanos), (15, 480_006_000_004));
    }
}

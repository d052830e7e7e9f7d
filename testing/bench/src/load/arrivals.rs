//! The time and the kind of each request: a Poisson process that is independent of the server.
//!
//! Time runs in cycles, and a cycle is a few phases with constant rates. A Poisson process is memoryless, so stopping
//! it at the end of one phase and restarting it at the next phase's rates does not distort the distribution.

use std::time::Duration;

use super::workload::{Op, Workload};

const BURST_SECONDS: f64 = 0.010;

/// The phases of a cycle, and the second of the cycle at which each ends.
const CYCLE: [(Shape, f64); 5] = [
    (Shape::Steady, 1.5),
    (Shape::Burst, 1.5 + BURST_SECONDS),
    (Shape::Steady, 3.0),
    (Shape::Surge, 4.0),
    (Shape::Steady, 5.0),
];

#[derive(Clone, Copy, PartialEq)]
enum Shape {
    Steady,
    Burst,
    Surge,
}

struct Phase {
    ends: f64,
    rates: Vec<(Op, f64)>,
    total_rate: f64,
}

/// One generator's requests, each with its due time since the start of the run.
pub(crate) struct Arrivals {
    phases: [Phase; CYCLE.len()],
    /// How many phases have ended, over all cycles.
    phases_past: usize,
    now: f64,
    length: f64,
    random: fastrand::Rng,
}

impl Arrivals {
    /// Arrivals for the given fraction of the workload.
    pub(crate) fn new(workload: &Workload, fraction: f64, seed: u64) -> Self {
        let phases = CYCLE.map(|(shape, ends)| {
            let surge = if shape == Shape::Surge { workload.surge_factor() } else { 1.0 };
            let burst = if shape == Shape::Burst { f64::from(workload.burst) / BURST_SECONDS } else { 0.0 };
            let rates = workload.steady_rates().into_iter().map(|(op, rate)| (op, rate * surge));
            let rates = rates.chain([(Op::BurstSync, burst)]).map(|(op, rate)| (op, rate * fraction));
            let rates: Vec<_> = rates.filter(|&(_, rate)| rate > 0.0).collect();
            Phase { ends, total_rate: rates.iter().map(|(_, rate)| rate).sum(), rates }
        });
        let length = workload.length().as_secs_f64();
        Self { phases, phases_past: 0, now: 0.0, length, random: fastrand::Rng::with_seed(seed) }
    }
}

impl Iterator for Arrivals {
    type Item = (Duration, Op);

    fn next(&mut self) -> Option<Self::Item> {
        while self.now < self.length {
            let phase = &self.phases[self.phases_past % CYCLE.len()];
            let cycle_began = (self.phases_past / CYCLE.len()) as f64 * CYCLE[CYCLE.len() - 1].1;
            let phase_ends = (cycle_began + phase.ends).min(self.length);
            let due = self.now - (1.0 - self.random.f64()).ln() / phase.total_rate;
            if !phase.rates.is_empty() && due < phase_ends {
                self.now = due;
                return Some((Duration::from_nanos((due * 1e9) as u64), phase.pick(self.random.f64())));
            }
            self.now = phase_ends;
            self.phases_past += 1;
        }
        None
    }
}

impl Phase {
    /// The kind of request that a uniform `draw` selects.
    fn pick(&self, draw: f64) -> Op {
        let mut left = draw * self.total_rate;
        let found = self.rates.iter().find(|(_, rate)| {
            left -= rate;
            left < 0.0
        });
        found.unwrap_or(&self.rates[0]).0
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args, FromArgMatches};

    use super::*;
    use crate::Options;

    fn parse(flags: &str) -> Workload {
        let matches = Options::augment_args(clap::Command::new("bench")).get_matches_from(flags.split_whitespace());
        Options::from_arg_matches(&matches).unwrap().workload
    }

    fn assert_about(flags: &str, op: Op, millis: std::ops::Range<u128>, expected: f64) {
        let arrivals = Arrivals::new(&parse(&format!("bench --duration 10s --warm-up 0s {flags}")), 1.0, 7);
        let count = arrivals.filter(|&(due, kind)| kind == op && millis.contains(&due.as_millis())).count() as f64;
        assert!((count - expected).abs() <= 4.0 * expected.sqrt(), "{count} of {op:?} in {millis:?}, not {expected}");
    }

    #[test]
    fn kestrels_rates_are_the_default() {
        assert_about("", Op::Put, 0..10_000, 1_500_000.0);
        assert_about("", Op::Get, 3000..4000, 150_000.0);
        assert_about("", Op::Sync, 0..10_000, 30_000.0);
    }

    #[test]
    fn a_surge_doubles_the_rate_for_a_second() {
        assert_about("--surges", Op::Put, 7000..8000, 150_000.0);
        assert_about("--surges", Op::Put, 8000..9000, 300_000.0);
    }

    #[test]
    fn a_burst_fits_in_ten_milliseconds_even_with_no_other_load() {
        assert_about("--burst 5000 --puts 0", Op::BurstSync, 6500..6510, 5000.0);
        assert_about("--burst 5000 --puts 0", Op::BurstSync, 1510..6500, 0.0);
    }
}

//! A latency distribution in which an unanswered request counts as infinitely slow.

use std::fmt;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Latencies are rounded up by less than one part in a hundred.
const SIGNIFICANT_DIGITS: u8 = 2;

/// A latency in microseconds, or a miss. In JSON, a miss is `null`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Latency {
    /// Answered within this many microseconds.
    Micros(u64),
    /// Refused, failed or timed out.
    Missed,
}

impl Latency {
    /// The latency in milliseconds, or infinity for a miss.
    pub fn millis(self) -> f64 {
        match self {
            Latency::Micros(micros) => micros as f64 / 1000.0,
            Latency::Missed => f64::INFINITY,
        }
    }
}

impl From<Duration> for Latency {
    fn from(duration: Duration) -> Self {
        Latency::Micros(duration.as_micros() as u64)
    }
}

impl fmt::Display for Latency {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Latency::Micros(_) => f.pad(&format!("{:.3}", self.millis())),
            Latency::Missed => f.pad("miss"),
        }
    }
}

/// A histogram of latencies. Unlike percentiles, histograms can be merged exactly.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "Vec<(Latency, u64)>", from = "Vec<(Latency, u64)>")]
pub struct Latencies {
    answered: Histogram<u64>,
    misses: u64,
}

impl Default for Latencies {
    fn default() -> Self {
        Self { answered: Histogram::new(SIGNIFICANT_DIGITS).expect("a valid precision"), misses: 0 }
    }
}

impl Latencies {
    pub(crate) fn record(&mut self, latency: Latency, times: u64) {
        match latency {
            Latency::Micros(micros) => self.answered.record_n(micros, times).expect("the histogram grows as needed"),
            Latency::Missed => self.misses += times,
        }
    }

    pub(crate) fn add(&mut self, other: &Self) {
        self.answered.add(&other.answered).expect("the histogram grows as needed");
        self.misses += other.misses;
    }

    /// All requests, answered or not.
    pub fn count(&self) -> u64 {
        self.answered.len() + self.misses
    }

    /// The requests that were refused, failed or timed out.
    pub fn misses(&self) -> u64 {
        self.misses
    }

    /// The latency within which this fraction of all requests was answered.
    pub fn quantile(&self, fraction: f64) -> Latency {
        let rank = (fraction * self.count() as f64).ceil();
        match self.answered.len() as f64 {
            answered if rank > answered => Latency::Missed,
            answered => Latency::Micros(self.answered.value_at_quantile(rank / answered.max(1.0))),
        }
    }
}

impl From<Latencies> for Vec<(Latency, u64)> {
    fn from(latencies: Latencies) -> Self {
        let buckets = latencies.answered.iter_recorded();
        let answered = buckets.map(|bucket| (Latency::Micros(bucket.value_iterated_to()), bucket.count_at_value()));
        answered.chain([(Latency::Missed, latencies.misses)]).collect()
    }
}

impl From<Vec<(Latency, u64)>> for Latencies {
    fn from(buckets: Vec<(Latency, u64)>) -> Self {
        let mut latencies = Self::default();
        for (latency, times) in buckets {
            latencies.record(latency, times);
        }
        latencies
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn misses_are_the_slowest_requests_of_all_and_survive_json() {
        let latencies =
            Latencies::from(vec![(Latency::Micros(100), 97), (Latency::Micros(200), 1), (Latency::Missed, 2)]);
        let latencies: Latencies = serde_json::from_str(&serde_json::to_string(&latencies).unwrap()).unwrap();
        assert_eq!(latencies.quantile(0.5), Latency::Micros(100));
        assert_eq!(latencies.quantile(0.98), Latency::Micros(200));
        assert_eq!(latencies.quantile(0.99), Latency::Missed);
    }
}

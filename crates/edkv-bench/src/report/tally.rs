//! What clients saw. The tallies of threads, and of machines, add up to exactly that of the whole.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::latencies::{Latencies, Latency};
use crate::load::Op;

/// For each kind of request, the latencies of those that were due in each second.
pub type Series = BTreeMap<Op, BTreeMap<u32, Latencies>>;

/// The outcomes of a run's requests.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// Requests from a client in its shard's home zone.
    pub same_zone: Series,
    /// The other requests.
    pub cross_zone: Series,
    /// How long after it was due each request was started. This is part of its latency.
    pub lateness: Latencies,
    /// The part of each steady sync's latency that came after its get had been answered.
    pub sync_alone: Latencies,
    /// How many requests were missed for each reason.
    pub miss_reasons: BTreeMap<String, u64>,
    /// Gets that returned what they must not.
    pub wrong: u64,
    /// One of those, in words.
    pub first_wrong: Option<String>,
    /// Gets that returned an older value in a run where failovers were expected to erase puts.
    pub rolled_back: u64,
}

impl Tally {
    pub(crate) fn record(
        &mut self,
        op: Op,
        cross_zone: bool,
        second: u32,
        lateness: Duration,
        outcome: Result<Duration, Cow<'static, str>>,
    ) {
        let latency = outcome.map(Latency::from).unwrap_or_else(|reason| {
            *self.miss_reasons.entry(reason.into_owned()).or_default() += 1;
            Latency::Missed
        });
        let series = if cross_zone { &mut self.cross_zone } else { &mut self.same_zone };
        series.entry(op).or_default().entry(second).or_default().record(latency, 1);
        self.lateness.record(lateness.into(), 1);
    }

    pub(crate) fn wrong_answer(&mut self, description: String) {
        self.wrong += 1;
        self.first_wrong.get_or_insert(description);
    }

    pub(crate) fn add(&mut self, other: &Self) {
        for (ours, theirs) in [(&mut self.same_zone, &other.same_zone), (&mut self.cross_zone, &other.cross_zone)] {
            for (&op, seconds) in theirs {
                for (&second, latencies) in seconds {
                    ours.entry(op).or_default().entry(second).or_default().add(latencies);
                }
            }
        }
        self.lateness.add(&other.lateness);
        self.sync_alone.add(&other.sync_alone);
        for (reason, count) in &other.miss_reasons {
            *self.miss_reasons.entry(reason.clone()).or_default() += count;
        }
        self.wrong += other.wrong;
        self.first_wrong = self.first_wrong.take().or_else(|| other.first_wrong.clone());
        self.rolled_back += other.rolled_back;
    }

    /// One row for each kind of request that was sent, those within a zone first.
    pub fn rows(&self) -> Vec<Row> {
        let same = self.same_zone.iter().map(|(&op, seconds)| Row::new(op, false, seconds));
        same.chain(self.cross_zone.iter().map(|(&op, seconds)| Row::new(op, true, seconds))).collect()
    }
}

/// One kind of request over the whole run.
#[derive(Clone, Debug)]
pub struct Row {
    /// The kind.
    pub op: Op,
    /// Whether its clients were outside the shard's home zone.
    pub cross_zone: bool,
    /// Of all seconds together.
    pub latencies: Latencies,
    /// The highest p99 of any one second, and which second that was.
    pub worst_second: (Latency, u32),
}

impl Row {
    fn new(op: Op, cross_zone: bool, seconds: &BTreeMap<u32, Latencies>) -> Self {
        let mut row = Self { op, cross_zone, latencies: Latencies::default(), worst_second: (Latency::Micros(0), 0) };
        for (&second, latencies) in seconds {
            row.latencies.add(latencies);
            row.worst_second = row.worst_second.max((latencies.quantile(0.99), second));
        }
        row
    }

    pub(crate) fn name(&self) -> String {
        format!("{}{}", if self.cross_zone { "cross_zone_" } else { "" }, self.op.name())
    }
}

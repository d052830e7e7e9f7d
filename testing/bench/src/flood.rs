//! A flood: a second client that offers puts at any rate, beside the workload being measured.
//!
//! The two clients share every shard, and each has half of the keys. The measured client continues after the flood has
//! ended, to show how soon latency recovers.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::report::{Figures, Latencies, Stats};
use crate::{Clients, Options, Workload};

/// How many seconds the measured client continues after the flood. The flood's backlog takes some of that time to
/// drain.
const SECONDS_AFTER: u32 = 5;
/// The flood makes one checked get for this many puts.
const PUTS_PER_GET: u32 = 100;
/// How long a put of the flood may wait in its client.
const FLOOD_TIMEOUT: Duration = Duration::from_secs(60);

/// The results of a flood.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FloodReport {
    /// The flood's acknowledged puts a second.
    pub carried_per_second: f64,
    /// The latencies of the measured client's puts in the first whole second after the flood's last answer.
    pub puts_after: Option<Latencies>,
}

impl Options {
    /// The options of the measured client, and of the flood if there is one.
    pub(crate) fn split_off_flood(&self) -> (Self, Option<Self>) {
        let Some(rate) = self.clients.flood else { return (self.clone(), None) };
        let measured = Self {
            workload: Workload { duration: self.workload.duration + SECONDS_AFTER, ..self.workload.clone() },
            clients: Clients { half: Some(0), ..self.clients.clone() },
            ..self.clone()
        };
        let (puts, gets, syncs, timeout) = (rate, Some(rate / PUTS_PER_GET), Some(0), FLOOD_TIMEOUT);
        let flood = Self {
            workload: Workload { puts, gets, syncs, timeout, large: 0, burst: 0, ..self.workload.clone() },
            clients: Clients { half: Some(1), generators: None, ..self.clients.clone() },
            ..self.clone()
        };
        (measured, Some(flood))
    }
}

impl FloodReport {
    /// Removes the seconds after `duration` from `measured`, and adds the flood's wrong answers to `measured`. `ended`
    /// is the time of the flood's last answer, since the measurement began.
    pub(crate) fn new(measured: &mut Stats, flood: Stats, duration: u32, ended: Duration) -> Self {
        let second_after = (ended.as_secs_f64().ceil() as u32).max(duration);
        let puts_after = measured.puts().and_then(|seconds| seconds.get(&second_after)).cloned();
        for seconds in measured.series.values_mut().flat_map(|series| series.values_mut()) {
            seconds.split_off(&duration);
        }
        measured.add(&Stats { wrong: flood.wrong, first_wrong: flood.first_wrong, ..Stats::default() });
        Self { carried_per_second: flood.puts_answered as f64 / f64::from(duration), puts_after }
    }

    pub(crate) fn figures(&self) -> Figures {
        let after = self.puts_after.as_ref().map_or(f64::INFINITY, |puts| puts.quantile(0.99).millis());
        vec![("flood_per_s".to_owned(), self.carried_per_second), ("after_flood_put_p99_ms".to_owned(), after)]
    }
}

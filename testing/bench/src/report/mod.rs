//! The result of a run: all the measurements, and the figures that summarise them.

mod latencies;
mod stats;
mod text;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::ensure;
use serde::{Deserialize, Serialize};

pub use self::latencies::{Latencies, Latency};
pub use self::stats::{Class, Row, Series, Stats};
pub use self::text::{comparison, result_line};
use crate::load::Load;
use crate::{DriverKind, Event, FloodReport, Options, StepReport, Target, Workload};

const MIB: f64 = (1 << 20) as f64;

/// The percentiles that are shown, by name.
const PERCENTILES: [(&str, f64); 4] = [("p50", 0.5), ("p99", 0.99), ("p99.9", 0.999), ("max", 1.0)];

/// One workload against one target.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// The server that was measured.
    pub target: Target,
    /// The driver that sent the requests.
    pub driver: DriverKind,
    /// The workload.
    pub workload: Workload,
    /// The event that was injected, if any.
    pub event: Option<Event>,
    /// The period in which the cluster handled the event: a node catching up, a drain, a backup or a repair.
    pub event_work: Option<Range<Duration>>,
    /// The results of each step of a chain of faults.
    #[serde(default)]
    pub steps: Vec<StepReport>,
    /// The results of the flood, if there was one.
    pub flood: Option<FloodReport>,
    /// How many threads sent the load.
    pub generators: usize,
    /// The cores that the benchmark's own process used, for the load and for any delay between zones.
    pub bench_cores: f64,
    /// The CPU time that a hypervisor took from this machine, in cores. If much above zero, this dominates the tail
    /// latency.
    pub stolen_cores: f64,
    /// The servers' resource usage about once a second, if the benchmark started the servers.
    pub usage: Vec<Sample>,
    /// For each shard, the longest time without an answer.
    pub longest_gaps: BTreeMap<u16, Duration>,
    /// What the clients saw.
    #[serde(rename = "tally")]
    pub stats: Stats,
}

/// The total resource usage of all the servers at one moment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    /// Seconds since the measurement began.
    pub at: f64,
    /// How many processes are running.
    pub processes: usize,
    /// The CPU time since the servers started.
    pub cpu_seconds: f64,
    /// Resident memory.
    pub rss_bytes: u64,
    /// The size of the data directories.
    pub disk_bytes: u64,
    /// The servers' counters, such as `flushes` and `elections`, since the servers started.
    pub counters: BTreeMap<String, f64>,
}

/// Named numbers. Each name ends in its unit. A percentile that falls on a miss is infinite.
pub type Figures = Vec<(String, f64)>;

impl Report {
    /// An empty report, for a run that has not begun.
    pub(crate) fn new(options: &Options, load: &Load) -> Self {
        Self {
            target: load.target,
            driver: load.driver,
            workload: options.workload.clone(),
            event: options.event_for(load.target),
            event_work: None,
            steps: Vec::new(),
            flood: None,
            generators: load.generators(),
            bench_cores: 0.0,
            stolen_cores: 0.0,
            usage: Vec::new(),
            longest_gaps: BTreeMap::new(),
            stats: Stats::default(),
        }
    }

    /// Merges the reports of the processes that shared a run. Returns one report for each target.
    pub fn merge_parts(parts: Vec<Self>) -> anyhow::Result<Vec<Self>> {
        let mut wholes: Vec<Self> = Vec::new();
        for part in parts {
            match wholes.iter_mut().find(|whole| whole.target == part.target) {
                Some(whole) => whole.add(&part)?,
                None => wholes.push(part),
            }
        }
        Ok(wholes)
    }

    fn add(&mut self, other: &Self) -> anyhow::Result<()> {
        let same = (self.driver, &self.workload) == (other.driver, &other.workload);
        ensure!(same, "these are not parts of one run: their drivers or workloads differ");
        let same = self.steps.iter().map(|it| &it.step).eq(other.steps.iter().map(|it| &it.step));
        ensure!(same, "these are not parts of one run: their faults differ");
        self.steps.iter_mut().zip(&other.steps).for_each(|(ours, theirs)| ours.add(theirs));
        self.generators += other.generators;
        self.bench_cores += other.bench_cores;
        self.stolen_cores += other.stolen_cores;
        for (&shard, &gap) in &other.longest_gaps {
            self.longest_gaps.entry(shard).and_modify(|ours| *ours = gap.max(*ours)).or_insert(gap);
        }
        self.stats.add(&other.stats);
        Ok(())
    }

    /// The whole report as one line of JSON, plus its [`Report::figures`] for readers that do not need the histograms.
    pub fn to_json(&self) -> String {
        #[derive(Serialize)]
        struct WithFigures<'a> {
            figures: BTreeMap<String, f64>,
            #[serde(flatten)]
            report: &'a Report,
        }
        let figures = self.figures().into_iter().collect();
        serde_json::to_string(&WithFigures { figures, report: self }).expect("a report is plain data")
    }

    /// Reads what [`Report::to_json`] wrote.
    pub fn from_json(line: &str) -> serde_json::Result<Self> {
        serde_json::from_str(line)
    }

    /// Summarises the run in a few dozen numbers.
    pub fn figures(&self) -> Figures {
        let rows = self.stats.rows();
        let mut figures = Figures::new();
        for row in &rows {
            let name = row.name();
            figures.push((format!("{name}_per_s"), self.answers_per_second(row)));
            for (percentile, fraction) in PERCENTILES {
                figures.push((format!("{name}_{percentile}_ms"), row.latencies.quantile(fraction).millis()));
            }
            figures.push((format!("{name}_worst_second_p99_ms"), row.worst_second.0.millis()));
        }
        let misses: u64 = rows.iter().map(|row| row.latencies.misses()).sum();
        let sync_alone = &self.stats.sync_alone;
        let rest = [
            ("misses", Some(misses as f64)),
            ("wrong", Some(self.stats.wrong as f64)),
            ("rolled_back", Some(self.stats.rolled_back as f64)),
            ("drivers_per_search", self.stats.drivers_per_search()),
            ("longest_gap_ms", self.gaps_millis().last().copied()),
            ("sync_alone_p99_ms", (sync_alone.count() > 0).then(|| sync_alone.quantile(0.99).millis())),
            ("lateness_p99_ms", Some(self.stats.lateness.quantile(0.99).millis())),
            ("bench_cores", Some(self.bench_cores)),
            ("stolen_cores", Some(self.stolen_cores)),
        ];
        figures.extend(rest.into_iter().filter_map(|(name, value)| Some((name.to_owned(), value?))));
        figures.extend(self.change_figures());
        figures.extend(self.event_figures());
        for (step, number) in self.steps.iter().zip(1..) {
            let numbered = |(name, value)| (format!("step{number}_{name}"), value);
            figures.extend(step.figures(&self.stats).into_iter().map(numbered));
        }
        figures.extend(self.flood.iter().flat_map(FloodReport::figures));
        figures.extend(self.cost());
        figures
    }

    fn change_figures(&self) -> Figures {
        let changes = &self.stats.changes;
        let rate = (
            "change_per_s".to_owned(),
            (changes.count() - changes.misses()) as f64 / f64::from(self.workload.duration),
        );
        let latencies =
            PERCENTILES.map(|(name, fraction)| (format!("change_{name}_ms"), changes.quantile(fraction).millis()));
        std::iter::once(rate).chain(latencies).filter(|_| changes.count() > 0).collect()
    }

    /// When the event is injected.
    pub(crate) fn event_time(&self) -> Duration {
        Duration::from_secs(self.workload.duration.into()) / 3
    }

    /// How long the cluster took to handle the event, and the put latency during that time if the load lasted long
    /// enough.
    fn event_figures(&self) -> Figures {
        let Some(Range { start, end }) = self.event_work else { return Figures::new() };
        let mut figures = vec![("ready_after_s", (end - start).as_secs_f64())];
        if self.event == Some(Event::Repair) {
            figures.push(("repaired_after_s", (end - self.event_time()).as_secs_f64()));
        }
        let (first, last) = (start.as_secs() as u32, end.as_secs() as u32);
        if let Some(seconds) = self.stats.puts().filter(|_| last < self.workload.duration) {
            let mut puts = Latencies::default();
            seconds.range(first..=last).for_each(|(_, latencies)| puts.add(latencies));
            figures.push(("event_put_p99_ms", puts.quantile(0.99).millis()));
        }
        figures.into_iter().map(|(name, value)| (name.to_owned(), value)).collect()
    }

    fn answers_per_second(&self, row: &Row) -> f64 {
        (row.latencies.count() - row.latencies.misses()) as f64 / f64::from(self.workload.duration)
    }

    /// Each shard's longest gap, shortest first. Empty if no request was sent.
    fn gaps_millis(&self) -> Vec<f64> {
        let mut gaps: Vec<_> = self.longest_gaps.values().filter(|_| self.stats.lateness.count() > 0).collect();
        gaps.sort_unstable();
        gaps.into_iter().map(|gap| gap.as_secs_f64() * 1000.0).collect()
    }

    /// The resources that the servers used between the first sample and the last.
    fn cost(&self) -> Figures {
        let [first, .., last] = self.usage.as_slice() else { return Figures::new() };
        let cores = (last.cpu_seconds - first.cpu_seconds) / (last.at - first.at);
        let rate: f64 = self.stats.rows().iter().map(|row| self.answers_per_second(row)).sum();
        let rate = rate + self.flood.as_ref().map_or(0.0, |flood| flood.carried_per_second);
        let mut figures = vec![("cores", cores), ("cores_per_node", cores / first.processes as f64)];
        figures.extend((rate > 0.0).then(|| ("cpu_us_per_request", cores / rate * 1e6)));
        figures.extend([("rss_mib", last.rss_bytes as f64 / MIB), ("disk_mib", last.disk_bytes as f64 / MIB)]);
        let risen = |name: &String, total| total - first.counters.get(name).unwrap_or(&0.0);
        figures.extend(last.counters.iter().map(|(name, total)| (name.as_str(), risen(name, total))));
        figures.into_iter().map(|(name, value)| (name.to_owned(), value)).collect()
    }
}

//! Reports as text, for people and for `grep`.

use std::fmt::{self, Display, Formatter};

use super::{MIB, PERCENTILES, Report};

/// The table of usage over time has about this many rows, however long the run.
const USAGE_ROWS: usize = 6;

/// The figures that are compared between targets.
const COMPARED: [&str; 9] = [
    "put_p99_ms",
    "put_p99.9_ms",
    "get_p99_ms",
    "get_p99.9_ms",
    "sync_p99_ms",
    "search_p99_ms",
    "search_per_s",
    "cores",
    "rss_mib",
];

impl Display for Report {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let unit = if self.workload.dispatch.is_on { "drivers in one key" } else { "keys" };
        writeln!(f, "{}: {} {unit} for {} s", self.title(), self.workload.keys, self.workload.duration)?;
        self.write_latencies(f)?;
        self.write_answers(f)?;
        self.write_usage(f)
    }
}

impl Report {
    pub(crate) fn title(&self) -> String {
        let durable = if self.workload.durable { " with durable puts" } else { "" };
        format!("{}{durable}, {}", self.target, self.driver.description())
    }

    fn write_latencies(&self, f: &mut Formatter) -> fmt::Result {
        write!(f, "  {:<22}{:>10}{:>9}", "in ms", "answers/s", "misses")?;
        PERCENTILES.iter().try_for_each(|(name, _)| write!(f, "{name:>10}"))?;
        writeln!(f, "   worst second's p99")?;
        for row in self.stats.rows() {
            write!(f, "  {:<22}{:>10.0}{:>9}", row.name(), self.answers_per_second(&row), row.latencies.misses())?;
            PERCENTILES.iter().try_for_each(|&(_, fraction)| write!(f, "{:>10}", row.latencies.quantile(fraction)))?;
            writeln!(f, "{:>10} at {} s", row.worst_second.0, row.worst_second.1)?;
        }
        let parts = [
            ("of which sent late", &self.stats.lateness),
            ("a sync without its get", &self.stats.sync_alone),
            ("a put until its change arrives", &self.stats.changes),
        ];
        for (name, latencies) in parts.into_iter().filter(|(_, latencies)| latencies.count() > 0) {
            write!(f, "  {name:<41}")?;
            PERCENTILES.iter().try_for_each(|&(_, fraction)| write!(f, "{:>10}", latencies.quantile(fraction)))?;
            writeln!(f)?;
        }
        let Self { generators, bench_cores, stolen_cores, .. } = self;
        writeln!(f, "  the benchmark: generators {generators}, cores {bench_cores:.1}, stolen_cores {stolen_cores:.2}")
    }

    fn write_answers(&self, f: &mut Formatter) -> fmt::Result {
        for (reason, count) in &self.stats.miss_reasons {
            writeln!(f, "  missed: {count} x {reason}")?;
        }
        if let Some(example) = &self.stats.first_wrong {
            writeln!(f, "  WRONG ANSWERS: {}. For one, {example}", self.stats.wrong)?;
        }
        if self.stats.rolled_back > 0 {
            writeln!(f, "  rolled back: {} reads returned a value from before an erased put", self.stats.rolled_back)?;
        }
        if let Some(mean) = self.stats.drivers_per_search() {
            writeln!(f, "  checked: {} searches, which found {mean:.2} drivers each", self.stats.searches_checked)?;
        }
        let gaps = self.gaps_millis();
        if let (Some(median), Some(worst)) = (gaps.get(gaps.len() / 2), gaps.last()) {
            writeln!(
                f,
                "  longest gap in service: {worst:.1} ms in the worst shard, {median:.1} ms in the median one"
            )?;
        }
        for (name, value) in self.flood.iter().flat_map(|flood| flood.figures()).chain(self.event_figures()) {
            writeln!(f, "  {name}: {}", rounded(value))?;
        }
        for step in &self.steps {
            writeln!(f, "  after {}: {}", step.step, listed(&step.figures(&self.stats)))?;
        }
        Ok(())
    }

    fn write_usage(&self, f: &mut Formatter) -> fmt::Result {
        let [_, .., last] = self.usage.as_slice() else { return Ok(()) };
        writeln!(f, "  {} servers: {}", last.processes, listed(&self.cost()))?;
        let mut shown: Vec<_> = self.usage.iter().rev().step_by((self.usage.len() - 1).div_ceil(USAGE_ROWS)).collect();
        shown.reverse();
        for (before, now) in shown.iter().zip(&shown[1..]) {
            let cores = (now.cpu_seconds - before.cpu_seconds) / (now.at - before.at);
            let (rss, disk) = (now.rss_bytes as f64 / MIB, now.disk_bytes as f64 / MIB);
            writeln!(
                f,
                "    at {:>4.0} s: {cores:>6.2} cores, {rss:>6.0} MiB resident, {disk:>6.0} MiB on disk",
                now.at
            )?;
        }
        Ok(())
    }
}

/// The ratios of `ours` to `theirs`.
pub fn comparison(ours: &Report, theirs: &Report) -> String {
    let (our_figures, their_figures) = (ours.figures(), theirs.figures());
    let ratios = COMPARED.iter().filter_map(|&name| {
        let find = |figures: &[(String, f64)]| figures.iter().find(|figure| figure.0 == name).map(|figure| figure.1);
        Some(format!("{} {:.2}", name.trim_end_matches("_ms"), find(&our_figures)? / find(&their_figures)?))
    });
    format!("{} / {}: {}", ours.target, theirs.target, ratios.collect::<Vec<_>>().join(", "))
}

/// Every figure of every report on one line, as in `RESULT edkv.put_p99_ms=0.412 ...`.
pub fn result_line(reports: &[Report]) -> String {
    let mut line = "RESULT".to_owned();
    for report in reports {
        line.extend(
            report.figures().iter().map(|(name, value)| format!(" {}.{name}={}", report.target, rounded(*value))),
        );
    }
    line
}

fn listed(figures: &[(String, f64)]) -> String {
    figures.iter().map(|(name, value)| format!("{name} {}", rounded(*value))).collect::<Vec<_>>().join(", ")
}

fn rounded(value: f64) -> f64 {
    if value < 1000.0 { (value * 1000.0).round() / 1000.0 } else { value.round() }
}

//! Latency against load: the same run at rising rates, for each target.

use std::path::PathBuf;

use crate::{Op, Options, Report, Target};

/// A target that misses this share of its puts is past its capacity, and is not run at higher rates.
const HOPELESS: f64 = 0.1;

/// The rates to run, and where to write the plot.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Sweep")]
#[group(skip)]
pub struct Sweep {
    /// Puts a second at each step. Gets and syncs scale with the puts, unless their rates are given
    #[arg(long, value_delimiter = ',', default_value = "25000,50000,100000,150000,300000,600000")]
    pub rates: Vec<u32>,
    /// Where to write the plot
    #[arg(long, default_value = "latency.svg", value_name = "FILE")]
    pub svg: PathBuf,
}

impl Sweep {
    /// Runs each target at each rate, and edkv a second time with durable puts. Calls `done` after each run.
    pub fn run(&self, options: &Options, mut done: impl FnMut(&Report)) -> anyhow::Result<Vec<Report>> {
        let mut contenders: Vec<_> = options.targets.iter().map(|&target| (target, options.workload.durable)).collect();
        if contenders.contains(&(Target::Edkv, false)) {
            contenders.push((Target::Edkv, true));
        }
        let mut reports = Vec::new();
        for (target, durable) in contenders {
            for &rate in &self.rates {
                let mut options = options.clone();
                (options.workload.puts, options.workload.durable) = (rate, durable);
                let report = crate::run(&options, target)?;
                done(&report);
                let mut puts = report.stats.rows().into_iter().filter(|row| row.op == Op::Put);
                let hopeless = puts.any(|row| row.latencies.quantile(1.0 - HOPELESS).millis().is_infinite());
                reports.push(report);
                if hopeless {
                    break;
                }
            }
        }
        Ok(reports)
    }
}

//! The workload: how many keys, what rates, and what traffic pattern.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Dispatch;

/// Kestrel's billing charges one trip for every this many location updates.
const PUTS_PER_SYNC: f64 = 50.0;

/// The traffic of a whole fleet of drivers. The defaults are Kestrel's.
#[derive(Clone, Debug, PartialEq, clap::Args, Serialize, Deserialize)]
#[command(next_help_heading = "Workload")]
pub struct Workload {
    /// How many drivers there are, each with one key
    #[arg(long, default_value_t = 400_000, value_parser = clap::value_parser!(u32).range(1..))]
    #[arg(default_value_if("dispatch", "true", "100000"))]
    pub keys: u32,
    /// Puts a second
    #[arg(long, default_value_t = 150_000, default_value_if("dispatch", "true", "40000"))]
    pub puts: u32,
    /// Gets a second [default: as many as puts]
    #[arg(long)]
    pub gets: Option<u32>,
    /// Charges a second, each a get and then a sync [default: one for every 50 puts]
    #[arg(long)]
    pub syncs: Option<u32>,
    /// Puts a second of 64 KB values, and as many gets. Reported separately from small values
    #[arg(long, default_value_t = 0, value_name = "RATE")]
    pub large: u32,
    /// Double every rate for one second in five
    #[arg(long)]
    pub surges: bool,
    /// Every five seconds, add this many charges within 10 ms
    #[arg(long, default_value_t = 0, value_name = "SYNCS")]
    pub burst: u32,
    /// Send everything to one shard, or to one key
    #[arg(long, value_enum)]
    pub hot: Option<Hot>,
    /// Send this many of the puts a second to one shard, and the same share of gets and syncs. Reported separately
    #[arg(long, default_value_t = 0, value_name = "RATE", conflicts_with_all = ["hot", "dispatch"])]
    #[serde(default)]
    pub hot_puts: u32,
    // Off by default, as in Kestrel's load. Shows what waiting for a majority costs, and gains no speed: at 150,000
    // puts a second, put p99 was 14.6 ms against 0.42. Turn it on for that comparison. See "Latency against load" in
    // journal/113-earlier-figures.md.
    /// Make every put wait for a majority
    #[arg(long)]
    pub durable: bool,
    /// How long to measure
    #[arg(long, default_value = "60s", value_parser = whole_seconds)]
    pub duration: u32,
    /// How long to send before measuring
    #[arg(long, default_value = "3s", value_parser = whole_seconds)]
    pub warm_up: u32,
    /// A request that takes longer than this counts as a miss
    #[arg(long, default_value = "2s", value_parser = edkv_cluster::parse_duration)]
    pub timeout: Duration,
    /// The seed that determines the times, kinds and keys of the requests
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The other workload.
    #[command(flatten)]
    #[serde(default)]
    pub dispatch: Dispatch,
}

/// Where all the traffic goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Hot {
    /// The keys of one shard
    Shard,
    /// One key
    Key,
}

/// A kind of request. Each has its own row in the report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Op {
    /// A driver's new location.
    Put,
    /// A read of a driver's location.
    Get,
    /// A get and then a sync, by a client that writes nothing, timed together.
    Sync,
    /// A [`Op::Sync`] that is part of a burst.
    BurstSync,
    /// A put of a 64 KB value.
    LargePut,
    /// A get of a 64 KB value.
    LargeGet,
    /// A search for the nearest drivers.
    Search,
}

impl Op {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Op::Put => "put",
            Op::Get => "get",
            Op::Sync => "sync",
            Op::BurstSync => "burst_sync",
            Op::LargePut => "large_put",
            Op::LargeGet => "large_get",
            Op::Search => "search",
        }
    }
}

impl Workload {
    /// Requests a second of each kind, outside surges and bursts.
    pub(crate) fn steady_rates(&self) -> Vec<(Op, f64)> {
        let puts = f64::from(self.puts);
        if let Dispatch { is_on: true, searches, flat_out, .. } = self.dispatch {
            return vec![(Op::Put, puts), (Op::Search, flat_out.map_or(searches.into(), |_| 0.0))];
        }
        vec![
            (Op::Put, puts),
            (Op::Get, self.gets.map_or(puts, f64::from)),
            (Op::Sync, self.syncs.map_or(puts / PUTS_PER_SYNC, f64::from)),
            (Op::LargePut, f64::from(self.large)),
            (Op::LargeGet, f64::from(self.large)),
        ]
    }

    /// Requests a second of all kinds together, outside surges and bursts.
    pub(crate) fn steady_rate(&self) -> f64 {
        self.steady_rates().iter().map(|(_, rate)| rate).sum()
    }

    /// The factor by which a surge multiplies the steady rate.
    pub(crate) fn surge_factor(&self) -> f64 {
        if self.surges { 2.0 } else { 1.0 }
    }

    pub(crate) fn warm_up_time(&self) -> Duration {
        Duration::from_secs(self.warm_up.into())
    }

    /// The warm-up and the measurement together.
    pub(crate) fn length(&self) -> Duration {
        self.warm_up_time() + Duration::from_secs(self.duration.into())
    }
}

pub(crate) fn whole_seconds(text: &str) -> anyhow::Result<u32> {
    let duration = edkv_cluster::parse_duration(text)?;
    anyhow::ensure!(duration.subsec_nanos() == 0, "results are kept by the second: give whole seconds");
    Ok(duration.as_secs().try_into()?)
}

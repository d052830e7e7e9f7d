//! A deterministic simulator that tries to make edkv break its promises.
//!
//! One number, the *seed*, decides a whole run: the size of the group and its settings, what clients ask, every delay
//! and every fault. Nothing reads a real clock or starts a thread, so the same seed always does the same thing.
//!
//! ```
//! let report = edkv_sim::run(edkv_sim::Target::Raft, 7, false);
//! assert!(report.violations.is_empty());
//! ```
//!
//! From the top down: `scenario` and `hardware` are what the seed decides at the start; `world` is time, the network, the clients and
//! the faults; a `host` is the code under test on one machine; `check` is what must hold. `cluster` is a second,
//! wider and gentler world, for changes of placement. `docs/internals/simulator.md` tells how to use it, and what it does not try.

mod check;
mod cluster;
mod hardware;
mod host;
mod model;
pub mod overload;
mod rng;
mod scenario;
mod stats;
mod sweep;
mod world;

use std::convert::identity;

pub use check::{Rule, Violation};
pub use stats::{Count, Stats};
pub use sweep::{Sweep, Until, sweep};

use crate::host::{Bare, Node};
use crate::scenario::Scenario;
use crate::world::World;

/// The code that a run puts to the test.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Target {
    /// `ed-raft` alone, under the smallest host that does its duties.
    Raft,
    /// The node's shards, store, log and freshness marker, on disks in memory.
    Node,
    /// The same, with an operator who backs a shard up, restores it and recovers it.
    Recovery,
    /// A cluster of such nodes, with the meta group, the planner and the gossip, and an operator who changes it.
    Cluster,
}

/// What came of one seed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// What ran.
    pub target: Target,
    /// The seed.
    pub seed: u64,
    /// The first breach of each rule that was broken.
    pub violations: Vec<Violation>,
    /// What the run reached.
    pub stats: Stats,
}

/// Runs one seed. With `trace`, prints everything that happens.
pub fn run(target: Target, seed: u64, trace: bool) -> Report {
    let (violations, stats) = match target {
        Target::Raft => World::<Bare>::new(seed, trace, identity).run(),
        Target::Node => World::<Node>::new(seed, trace, identity).run(),
        Target::Recovery => World::<Node>::new(seed, trace, Scenario::for_recovery).run_recovery(),
        Target::Cluster => cluster::run(seed, trace),
    };
    Report { target, seed, violations, stats }
}

impl std::fmt::Display for Report {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        for violation in &self.violations {
            writeln!(f, "seed {}: {violation}", self.seed)?;
        }
        let target = format!("{:?}", self.target).to_lowercase();
        write!(f, "replay it with: cargo run -p edkv-sim -- {target} --replay {}", self.seed)
    }
}

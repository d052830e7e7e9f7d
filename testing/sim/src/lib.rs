//! A deterministic simulator that tries to make edkv break its promises.
//!
//! One number, the *seed*, determines a whole run: the group's size and settings, the clients' requests, every delay
//! and every fault. Nothing reads a real clock or starts a thread, so the same seed always gives the same run.
//!
//! ```
//! let report = edkv_sim::run(edkv_sim::Target::Raft, 7, false);
//! assert!(report.violations.is_empty());
//! ```
//!
//! The modules, from the top down:
//!
//! - `scenario` and `hardware`: what the seed determines at the start.
//! - `world`: time, the network, the clients and the faults.
//! - `host`: the code under test on one machine.
//! - `check`: the rules that every run must keep.
//! - `cluster`: a separate simulation of whole clusters, with milder faults, for changes of placement.
//! - `overload`: a separate simulation that measures flow control.
//!
//! `docs/internals/simulator.md` explains how to use the simulator, and what it does not cover.

mod check;
mod cluster;
mod control;
mod failed_seeds;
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

/// The code that a run tests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Target {
    /// `ed-raft` alone, under a minimal host.
    Raft,
    /// Like `raft`, with one fault: a leader is partitioned, and its clock all but stops.
    WildClocks,
    /// Like `raft`, with machines that are replaced in turn, and then return together.
    Returns,
    /// Like `raft`, with many changes of members, in which a learner may share the vote of a voter.
    Swaps,
    /// The node's shards, store, log and freshness marker, on in-memory disks.
    Node,
    /// Like `node`, with an operator who backs up, restores and recovers a shard.
    Recovery,
    /// `node` on even seeds and `recovery` on odd seeds, with sorted sets in place of the hashes.
    SortedSets,
    /// `node`, with a hash that expires by its field's expiry. Odd seeds have a consumer of the change feed.
    FieldExpiry,
    /// `node`, or `recovery` on every fourth seed, with a consumer of the change feed.
    Feed,
    /// `node`, with consumers of a few keys, and an operator who keeps changing `feed_keys`.
    FeedKeys,
    /// `node`, with a `max_memory` that limits the replicas.
    Memory,
    /// A cluster of nodes, with the meta group, the planner, gossip, and an operator who changes the cluster.
    Cluster,
    /// Like `cluster`, with moves back and forth, and power cuts after which an old disk and its voters start first.
    Rewind,
    /// Like `cluster`, with long absences, and recoveries that are repeated and given up.
    Relapse,
    /// Like `cluster`, with rival recoveries of a moving shard, whose requests arrive late, while the meta group works.
    Rivals,
    /// Like `cluster`, with clients whose writes depend on each other across shards, and one backup after another.
    Backups,
    /// Like `backups`, with the real loop of `edkv backup`, replies that are lost, and shards that split.
    BackupCommand,
    /// Like `backup-command`, with the archive's keepers, moments and pruning, and a slow bucket.
    Archive,
    /// `cluster` and its variants, with shards that split, checkpoints, and faults that are aimed at the splits.
    Splits,
    /// Short runs of `cluster`, in each of which one split meets one narrow situation.
    SplitTrials,
    /// `cluster`, with billing that syncs through real sessions, and has not heard that its shard has been split.
    SplitSyncs,
    /// `cluster`, with an operator who makes it a standby and promotes it, while clients and imports write.
    Standbys,
    /// Two clusters, which copy each other in turn over a faulty link, with forced promotions and failbacks.
    Regions,
    /// Like `cluster`, with real sessions, and clients that behave as stock Redis libraries do.
    Libraries,
    /// Like `libraries`, with clients that name their libraries, leads that keep moving, and faults on the forwarding lines.
    Forwarding,
    /// Like `libraries`, with clients that share a few counters, which the operator makes durable keys.
    DurableKeys,
    /// `cluster`, with real sessions, and clients that give each write an id and send it until it is answered.
    Repeats,
    /// The same with a durable user, while the operator revokes another.
    Users,
    /// Like `libraries`, with clients that read on every node's `replica` address.
    ReplicaReads,
    /// Like `libraries`, with clients that publish, subscribe, hear keyspace events, and cache keys.
    Push,
    /// Like `cluster`, with machines that go back in time, up to all of a shard's, and the witnesses that accuse them.
    Rollback,
    /// `raft`, or `node` on every fourth seed, with faults and changed leases that last for dozens of leases.
    LongFaults,
    /// `raft`, `node` and `long-faults` in turn, with leaders that send lease probes while their locks are held.
    HeldLocks,
    /// Like `node`, with moves back and forth, until most disks are emptied and a former voter gets an old one.
    Ambush,
    /// `raft`, `swaps` and `node` in turn, with voters that are written off after one lease.
    WriteOffs,
    /// `raft`, `swaps`, `returns` and `node`, with reboots that are planned, or with disks that are trusted for good or for a while.
    Reboots,
    /// Only trials on `node`: stops and handovers with a long tail, disks that all hang, and short absences.
    Trials,
    /// `raft`, or `node` on every fourth seed, with many late threads, and leaders that are cut off and soon replaced.
    LateThreads,
    /// Like `node`, with disks that fill up before power cuts on even seeds, and disks that are damaged on odd seeds.
    BadDisks,
    /// Like `node`, with all but one of the wall clocks stepping forward, and no restarts.
    ClockSteps,
    /// Like `clock-steps`, with restarts.
    ForgottenSteps,
    /// Like `node`, with a minority of machines whose monotonic and wall clocks jump, alone and together.
    ClockJumps,
    /// `node`, `long-faults`, `held-locks` and `clock-steps` in turn, with so few writes that faults find the shards asleep.
    Sleep,
    /// Nodes that are sick in spells, and step aside. Faults that are brief, or that all nodes share, must move nothing.
    SickNodes,
}

/// The result of one seed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The code that was tested.
    pub target: Target,
    /// The seed.
    pub seed: u64,
    /// The first violation of each rule that was broken.
    pub violations: Vec<Violation>,
    /// How often the run reached each notable state.
    pub stats: Stats,
}

fn run_reboots(seed: u64, trace: bool) -> (Vec<Violation>, Stats) {
    let adapt = |it: Scenario| match seed % 5 {
        0 => it.with_planned_reboots(seed),
        1 => it.with_trusted_disks(),
        2 => it.with_ended_trust(),
        3 => it.with_returns().with_trusted_disks(),
        _ => it.with_swaps().with_trusted_disks(),
    };
    if seed % 15 < 3 {
        World::<Node>::new(seed, trace, adapt).run()
    } else {
        World::<Bare>::new(seed, trace, adapt).run()
    }
}

/// Runs one seed. With `trace`, prints everything that happens.
pub fn run(target: Target, seed: u64, trace: bool) -> Report {
    let (violations, stats) = match target {
        Target::Raft => World::<Bare>::new(seed, trace, identity).run(),
        Target::WildClocks => World::<Bare>::new(seed, trace, Scenario::with_wild_clocks).run(),
        Target::Returns => World::<Bare>::new(seed, trace, Scenario::with_returns).run(),
        Target::Swaps => World::<Bare>::new(seed, trace, Scenario::with_swaps).run(),
        Target::Node => World::<Node>::new(seed, trace, identity).run(),
        Target::Recovery => World::<Node>::new(seed, trace, Scenario::for_recovery).run_recovery(),
        Target::SortedSets if seed & 1 == 0 => World::<Node>::new(seed, trace, Scenario::with_sorted_sets).run(),
        Target::SortedSets => World::<Node>::new(seed, trace, |it| it.for_recovery().with_sorted_sets()).run_recovery(),
        Target::FieldExpiry => World::<Node>::new(seed, trace, |it| it.with_field_expiry(seed)).run(),
        Target::Feed if seed % 4 == 3 => {
            World::<Node>::new(seed, trace, |it| it.for_recovery().with_feed(seed)).run_recovery()
        }
        Target::Feed => World::<Node>::new(seed, trace, |it| it.with_feed(seed)).run(),
        Target::FeedKeys => World::<Node>::new(seed, trace, |it| it.with_feed_keys(seed)).run(),
        Target::Ambush => World::<Node>::new(seed, trace, |it| it.with_ambushes(seed)).run(),
        Target::WriteOffs => match seed % 8 {
            0..5 => World::<Bare>::new(seed, trace, |it| it.with_write_offs(seed)).run(),
            5 | 6 => World::<Bare>::new(seed, trace, |it| it.with_write_offs(seed).with_swaps()).run(),
            _ => World::<Node>::new(seed, trace, |it| it.with_write_offs(seed)).run(),
        },
        Target::Reboots => run_reboots(seed, trace),
        Target::Trials => World::<Node>::new(seed, trace, |_| Scenario::for_aimed_trial(seed)).run(),
        Target::LateThreads if seed % 4 == 3 => World::<Node>::new(seed, trace, Scenario::with_late_threads).run(),
        Target::LateThreads => World::<Bare>::new(seed, trace, Scenario::with_late_threads).run(),
        Target::BadDisks if seed.is_multiple_of(2) => World::<Node>::new(seed, trace, Scenario::with_full_disks).run(),
        Target::BadDisks => World::<Node>::new(seed, trace, Scenario::with_damaged_disks).run(),
        Target::ClockSteps => World::<Node>::new(seed, trace, Scenario::with_clock_steps).run(),
        Target::ForgottenSteps => World::<Node>::new(seed, trace, Scenario::with_forgotten_steps).run(),
        Target::ClockJumps => World::<Node>::new(seed, trace, |it| it.with_clock_jumps(seed)).run(),
        Target::Sleep => run_sleep(seed, trace),
        Target::Memory => World::<Node>::new(seed, trace, |it| it.with_little_memory(seed)).run(),
        Target::Cluster => cluster::run(seed, trace),
        Target::SickNodes => overload::run_sickness(seed, trace),
        Target::Rewind => cluster::run_rewinds(seed, trace),
        Target::Splits => cluster::run_splits(seed, trace),
        Target::SplitSyncs => cluster::run_split_syncs(seed, trace),
        Target::Standbys => cluster::run_standbys(seed, trace),
        Target::Regions => cluster::regions::run(seed, trace),
        Target::SplitTrials => cluster::run_split_trials(seed, trace),
        Target::Backups => cluster::run_backups(seed, trace),
        Target::Archive => cluster::run_archive(seed, trace),
        Target::BackupCommand => cluster::run_backup_command(seed, trace),
        Target::ReplicaReads => cluster::run_replica_reads(seed, trace),
        Target::Repeats => cluster::run_repeats(seed, trace),
        Target::DurableKeys => cluster::run_durable_keys(seed, trace),
        Target::Push => cluster::run_push(seed, trace),
        Target::Users => cluster::run_users(seed, trace),
        Target::Libraries => cluster::run_libraries(seed, trace),
        Target::Forwarding => cluster::run_forwarding(seed, trace),
        Target::Rivals => cluster::run_rivals(seed, trace),
        Target::Relapse => cluster::run_relapses(seed, trace),
        Target::Rollback => cluster::run_rollbacks(seed, trace),
        Target::LongFaults if seed % 4 == 3 => {
            World::<Node>::new(seed, trace, |it| it.with_long_faults(seed, true)).run()
        }
        Target::LongFaults => World::<Bare>::new(seed, trace, |it| it.with_long_faults(seed, false)).run(),
        Target::HeldLocks => match seed % 4 {
            0 | 1 => World::<Bare>::new(seed, trace, Scenario::with_held_locks).run(),
            2 => World::<Bare>::new(seed, trace, |it| it.with_long_faults(seed, false).with_held_locks()).run(),
            _ => World::<Node>::new(seed, trace, Scenario::with_held_locks).run(),
        },
    };
    Report { target, seed, violations, stats }
}

fn run_sleep(seed: u64, trace: bool) -> (Vec<Violation>, Stats) {
    let adapt = |it: Scenario| match seed % 8 {
        0..5 => it,
        5 => it.with_long_faults(seed / 8, true),
        6 => it.with_held_locks(),
        _ => it.with_clock_steps(),
    };
    World::<Node>::new(seed, trace, |it| adapt(it).with_sleep()).run_and_then(World::try_leases)
}

impl std::fmt::Display for Report {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        for violation in &self.violations {
            writeln!(f, "seed {}: {violation}", self.seed)?;
        }
        let target = clap::ValueEnum::to_possible_value(&self.target).expect("no target is hidden");
        write!(f, "replay it with: cargo run -p edkv-sim -- {} --replay {}", target.get_name(), self.seed)
    }
}

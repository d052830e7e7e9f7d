//! The cluster simulation: a cluster is created, changed, damaged, recovered and rebuilt, while its machines crash.
//!
//! The [`world`](crate::world) simulation stresses single groups, and invents their placements. Here the real `edkv
//! init` creates the cluster. The real meta group, planner and gossip produce the placement, and the real `edkv
//! recover` begins new histories. Time advances in ticks, and in each tick a machine does some of the work of a node's
//! threads.
//!
//! `operator` submits admin operations and starts the `commands`, and `faults` injects faults. `clients` write and
//! read, `audit` knows what the clients must find, and `healing` waits for the cluster to converge. In half of the
//! seeds automatic repair is on, and `repair` then runs a trial of it. `rewind`, `relapse`, `rivals`, `backups` and `libraries` are other ways to play the
//! same cluster, and `splits` adds splits to some of those.

mod archive;
mod audit;
mod backup_command;
mod backup_host;
mod backups;
mod brokers;
mod clients;
mod commands;
mod durable_keys;
mod faults;
mod forwarding;
mod healing;
mod histories;
mod libraries;
mod lines;
mod machine;
mod network;
mod operator;
mod process;
mod push;
pub(crate) mod regions;
mod relapse;
mod repair;
mod repeats;
mod replica_reads;
mod rewind;
mod rivals;
mod sessions;
mod split_syncs;
mod split_trials;
mod splits;
mod standbys;
mod users;
mod witnessing;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use ed_raft::Time;
use edkv_cluster::{AdminOp, ClusterFile, ClusterId, NodeEntry, Placement};
use edkv_core::rebalance::Host;
use fastrand::Rng;

use self::audit::Audit;
use self::commands::{Backup, InFlight, Run};
use self::faults::Fault;
use self::machine::Machine;
use self::network::Connection;
use self::process::Node;
use crate::check::Violations;
use crate::rng::RngExt;
use crate::{Count, Stats, Violation};

const TICK: Duration = Duration::from_millis(10);
/// For how many ticks there are admin operations and faults.
const FAULT_TICKS: u32 = 3_000;

/// A machine's index in [`Cluster::machines`]. Node numbers cannot be used, because each cluster has its own.
type MachineId = usize;

struct Cluster {
    file: ClusterFile,
    now: Time,
    rng: Rng,
    is_traced: bool,
    /// The faults of this seed, with their weights.
    faults: Vec<(Fault, u32)>,
    /// How often, in a thousand ticks, the operator runs a command that is not needed.
    needless_command_rate: u32,
    /// The share of a command's requests that arrive seconds late.
    late_percent: u32,
    machines: Vec<Machine>,
    /// Keyed by receiver and sender.
    connections: BTreeMap<(MachineId, MachineId), Connection>,
    /// The admin operation that the operator is trying to submit.
    op: Option<AdminOp>,
    orders: operator::Orders,
    /// What the operator has established, after recoveries that were refused without it.
    established: edkv_core::recovery::Options,
    /// The running commands. The requests in `in_flight` may outlive their commands.
    runs: Vec<Run>,
    in_flight: Vec<InFlight>,
    /// For each cluster id that an init has claimed a node for: the keys of the init's backup, until a node is sealed
    /// with that id.
    claims: BTreeMap<ClusterId, Option<Rc<Vec<u64>>>>,
    /// The operator's latest backup.
    backup: Option<Backup>,
    /// The audit of the cluster that the operator created last, unless the operator has abandoned that cluster.
    audit: Option<Audit>,
    /// Without witnesses, old disks go undetected, as they do when no reachable node has heard of their later state.
    has_witnesses: bool,
    /// False in a run whose own clients must be the only writers.
    has_usual_clients: bool,
    /// Whether `edkv init` gets `--standby`.
    starts_as_standby: bool,
    is_healed: bool,
    /// Set if shards split during the run.
    splitter: Option<splits::Splitter>,
    violations: Violations,
    stats: Stats,
}

pub(crate) fn run(seed: u64, is_traced: bool) -> (Vec<Violation>, Stats) {
    let mut cluster = Cluster::new(Rng::with_seed(seed), is_traced);
    if seed % 2 == 1 {
        cluster.enable_repair();
    }
    cluster.has_witnesses = seed % 4 >= 2;
    cluster.file.write_off_after = (seed % 8 >= 4).then_some(Duration::from_secs(2));
    judge(cluster, Cluster::play)
}

pub(crate) fn run_rollbacks(seed: u64, is_traced: bool) -> (Vec<Violation>, Stats) {
    judge(Cluster::new(Rng::with_seed(seed), is_traced), Cluster::play_rollbacks)
}

pub(crate) fn run_rewinds(seed: u64, is_traced: bool) -> (Vec<Violation>, Stats) {
    let mut cluster = Cluster::new(Rng::with_seed(seed), is_traced);
    cluster.file.write_off_after = (seed % 8 >= 4).then_some(Duration::from_secs(2));
    judge(cluster, Cluster::play_rewinds)
}

pub(crate) fn run_rivals(seed: u64, is_traced: bool) -> (Vec<Violation>, Stats) {
    judge(Cluster::new(Rng::with_seed(seed), is_traced), Cluster::play_rivals)
}

pub(crate) fn run_relapses(seed: u64, is_traced: bool) -> (Vec<Violation>, Stats) {
    judge(Cluster::new(Rng::with_seed(seed), is_traced), Cluster::play_relapses)
}

pub(crate) fn run_backups(seed: u64, is_traced: bool) -> (Vec<Violation>, Stats) {
    judge(Cluster::new(Rng::with_seed(seed), is_traced), Cluster::play_backups)
}

pub(crate) fn run_archive(seed: u64, is_traced: bool) -> (Vec<Violation>, Stats) {
    judge(Cluster::new(Rng::with_seed(seed), is_traced), Cluster::play_archive)
}

pub(crate) fn run_backup_command(seed: u64, is_traced: bool) -> (Vec<Violation>, Stats) {
    judge(Cluster::new(Rng::with_seed(seed), is_traced), Cluster::play_backup_command)
}

pub(crate) fn run_libraries(seed: u64, is_traced: bool) -> (Vec<Violation>, Stats) {
    judge(Cluster::new(Rng::with_seed(seed), is_traced), |cluster| cluster.play_libraries(None))
}

pub(crate) fn run_forwarding(seed: u64, is_traced: bool) -> (Vec<Violation>, Stats) {
    judge(Cluster::new(Rng::with_seed(seed), is_traced), Cluster::play_forwarding)
}

pub(crate) fn run_durable_keys(seed: u64, is_traced: bool) -> (Vec<Violation>, Stats) {
    judge(Cluster::new(Rng::with_seed(seed), is_traced), |cluster| cluster.play_libraries(Some(Default::default())))
}

pub(crate) fn run_repeats(seed: u64, is_traced: bool) -> (Vec<Violation>, Stats) {
    judge(Cluster::new(Rng::with_seed(seed), is_traced), Cluster::play_repeats)
}

pub(crate) fn run_replica_reads(seed: u64, is_traced: bool) -> (Vec<Violation>, Stats) {
    judge(Cluster::new(Rng::with_seed(seed), is_traced), Cluster::play_replica_reads)
}

pub(crate) fn run_push(seed: u64, is_traced: bool) -> (Vec<Violation>, Stats) {
    judge(Cluster::new(Rng::with_seed(seed), is_traced), Cluster::play_push)
}

pub(crate) fn run_users(seed: u64, is_traced: bool) -> (Vec<Violation>, Stats) {
    let play = |cluster: &mut Cluster| cluster.play_libraries(Some(durable_keys::Counters::of_a_durable_user()));
    judge(Cluster::new(Rng::with_seed(seed), is_traced), play)
}

pub(crate) fn run_splits(seed: u64, is_traced: bool) -> (Vec<Violation>, Stats) {
    let mut cluster = Cluster::new(Rng::with_seed(seed), is_traced);
    let play = cluster.add_splits(seed);
    judge(cluster, play)
}

pub(crate) fn run_split_syncs(seed: u64, is_traced: bool) -> (Vec<Violation>, Stats) {
    judge(Cluster::new(Rng::with_seed(seed), is_traced), Cluster::play_split_syncs)
}

pub(crate) fn run_standbys(seed: u64, is_traced: bool) -> (Vec<Violation>, Stats) {
    judge(Cluster::new(Rng::with_seed(seed), is_traced), Cluster::play_standbys)
}

pub(crate) fn run_split_trials(seed: u64, is_traced: bool) -> (Vec<Violation>, Stats) {
    judge(Cluster::new(Rng::with_seed(seed), is_traced), Cluster::play_a_split_trial)
}

fn judge(mut cluster: Cluster, play: fn(&mut Cluster)) -> (Vec<Violation>, Stats) {
    cluster.stats.count(Count::Seeds);
    if let Err(panic) = catch_unwind(AssertUnwindSafe(|| play(&mut cluster))) {
        cluster.violations.report_panic(&*panic);
    }
    (cluster.violations.0, cluster.stats)
}

fn entry(zone: &str, serial: usize) -> NodeEntry {
    let id = format!("{zone}{serial}");
    NodeEntry {
        zone: zone.to_owned(),
        client: format!("{id}:1"),
        peer: format!("{id}:2"),
        http: None,
        replica: None,
        id,
    }
}

impl Cluster {
    fn new(mut rng: Rng, is_traced: bool) -> Self {
        let replicas = rng.pick(&[3, 3, 3, 3, 3, 3, 5, 5, 5, 1]);
        let zones = &operator::ZONES[..replicas + usize::from(rng.percent(30))];
        let places = zones.iter().flat_map(|zone| vec![zone; rng.pick(&[1, 1, 2, 3])]);
        let file = ClusterFile {
            name: "simulated".into(),
            nodes: places.enumerate().map(|(serial, zone)| entry(zone, serial)).collect(),
            shards: rng.u32(1..=6),
            replicas,
            id: None,
            leader_zones: Vec::new(),
            max_memory: None,
            move_rate: rng.pick(&[1 << 10, ClusterFile::usual_move_rate()]),
            repair_after: None,
            balance: Default::default(),
            write_off_after: None,
            volume_rollbacks: Default::default(),
            replica_max_age: edkv_cluster::Settings::usual_replica_max_age(),
            step_aside: Default::default(),
            durable_keys: Default::default(),
            feed_keys: Default::default(),
            notify_keyspace_events: Default::default(),
            feed: Default::default(),
            window: Default::default(),
            timing: Default::default(),
        };
        Self {
            machines: file.nodes.iter().map(|node| Machine::new(&node.id)).collect(),
            faults: Fault::draw_weights(&mut rng),
            needless_command_rate: rng.pick(&[0, 2, 10]),
            late_percent: 1,
            file,
            now: Time::ZERO,
            rng,
            is_traced,
            connections: BTreeMap::new(),
            op: None,
            orders: Default::default(),
            established: Default::default(),
            runs: Vec::new(),
            in_flight: Vec::new(),
            claims: BTreeMap::new(),
            backup: None,
            audit: None,
            has_witnesses: false,
            has_usual_clients: true,
            starts_as_standby: false,
            is_healed: false,
            splitter: None,
            violations: Violations::default(),
            stats: Stats::default(),
        }
    }

    /// Replaces the cluster that the seed drew by one with a zone for each replica. A zone's machines are adjacent.
    fn lay_out(&mut self, replicas: usize, shards: u32, nodes_in_a_zone: usize) {
        (self.file.replicas, self.file.shards) = (replicas, shards);
        let places = operator::ZONES[..replicas].iter().flat_map(|zone| vec![zone; nodes_in_a_zone]);
        self.file.nodes = places.enumerate().map(|(serial, zone)| entry(zone, serial)).collect();
        self.machines = self.file.nodes.iter().map(|node| Machine::new(&node.id)).collect();
    }

    fn play(&mut self) {
        let faults_in_a_thousand = self.rng.pick(&[2, 8, 20]);
        for _ in 0..FAULT_TICKS {
            self.operate();
            // Raise the fault rate during a command, which lasts only a few ticks, and should be interrupted at every
            // step.
            let chance = if self.runs.iter().any(Run::is_changing_things) { 4 } else { 1 } * faults_in_a_thousand;
            if self.rng.u32(..1_000) < chance {
                self.inject_fault();
            }
            self.tick();
        }
        self.heal();
        if self.file.repair_after.is_some() && self.violations.0.is_empty() {
            self.try_repair();
        }
    }

    fn tick(&mut self) {
        self.now = self.now + TICK;
        self.running().for_each(|(_, node)| node.time.set(self.now));
        self.drive_commands();
        for id in 0..self.machines.len() {
            if self.machines[id].idle_until <= self.now && !self.machines[id].has_left {
                self.turn(id);
            }
        }
        self.split_now_and_then();
        self.watch_histories();
        self.watch_logs();
        self.watch_zones();
        if self.has_usual_clients {
            self.be_a_client();
        }
    }

    fn node(&self, id: MachineId) -> Option<&Node> {
        Some(&self.machines[id].process()?.node)
    }

    fn machine_named(&self, name: &str) -> Option<MachineId> {
        self.machines.iter().position(|machine| machine.name == name)
    }

    fn running(&self) -> impl Iterator<Item = (MachineId, &Node)> {
        (0..self.machines.len()).filter_map(|id| Some((id, self.node(id)?)))
    }

    /// The running nodes of the operator's current cluster.
    fn members(&self) -> impl Iterator<Item = (MachineId, &Node)> {
        self.running().filter(|(_, node)| self.audit.as_ref().is_some_and(|audit| audit.id == node.cluster_id))
    }

    /// The members that are not paused.
    fn awake(&self) -> impl Iterator<Item = (MachineId, &Node)> {
        self.members().filter(|&(id, _)| self.machines[id].idle_until <= self.now)
    }

    /// The latest placement that any member holds.
    fn placement(&self) -> Option<Arc<Placement>> {
        self.members().map(|(_, node)| node.placement()).max_by_key(|placement| placement.version)
    }

    fn trace(&self, words: std::fmt::Arguments) {
        if self.is_traced {
            println!("{:>10} ms  {words}", self.now.0 / 1_000_000);
        }
    }
}

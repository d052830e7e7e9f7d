//! A whole cluster, whose operator keeps changing it while its machines crash.
//!
//! The [`world`](crate::world) is hard on one group and hands it placements from nowhere. Here the placement comes from
//! the real registry and planner, and travels by the real gossip. Time goes in ticks, and in each a machine does some of
//! the things that a node's threads do. `operator` gives the orders and causes the faults, and `audit` has the clients
//! and the checks.

mod audit;
mod network;
mod operator;
mod process;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use ed_raft::{NodeId, Time};
use edkv_cluster::{ClusterFile, NodeEntry, Order, Placement};
use edkv_node::placing::Host;
use fastrand::Rng;

use self::audit::Audit;
use self::network::Connection;
use self::process::{Node, Process};
use crate::check::Violations;
use crate::dice::Dice;
use crate::host::NodeDisk;
use crate::{Count, Rule, Tally, Violation};

const TICK: Duration = Duration::from_millis(10);
/// For how many ticks there are orders and faults, and how many more the cluster then has to come to rest.
const TROUBLED_TICKS: u32 = 3_000;
const HEALING_TICKS: u32 = 6_000;

struct Cluster {
    file: ClusterFile,
    now: Time,
    rng: Rng,
    is_traced: bool,
    /// By the number that the placement has given each.
    machines: BTreeMap<NodeId, Machine>,
    connections: BTreeMap<(NodeId, NodeId), Connection>,
    /// The order that the operator is trying to give.
    order: Option<Order>,
    /// The machine that has lost its disk, until it has caught up. There is one at most.
    wiped: Option<NodeId>,
    audit: Audit,
    violations: Violations,
    tally: Tally,
}

#[derive(Default)]
struct Machine {
    name: String,
    disk: NodeDisk,
    /// The placement in its data directory.
    charter: Option<Arc<Placement>>,
    process: Option<Process>,
    /// Until then it does nothing, whether it is down or paused.
    idle_until: Time,
    cut_off_until: Time,
    /// Whether it has heard of its removal, and ended for good.
    has_left: bool,
}

pub(crate) fn run(seed: u64, is_traced: bool) -> (Vec<Violation>, Tally) {
    let mut cluster = Cluster::new(Rng::with_seed(seed), is_traced);
    cluster.tally.count(Count::Seeds);
    if let Err(panic) = catch_unwind(AssertUnwindSafe(|| cluster.play())) {
        cluster.violations.report_panic(&*panic);
    }
    (cluster.violations.0, cluster.tally)
}

fn entry(zone: &str, serial: usize) -> NodeEntry {
    let id = format!("{zone}{serial}");
    NodeEntry { zone: zone.to_owned(), client: format!("{id}:1"), peer: format!("{id}:2"), http: None, id }
}

impl Cluster {
    fn new(mut rng: Rng, is_traced: bool) -> Self {
        let replicas = rng.pick(&[3, 3, 5]);
        let zones = &operator::ZONES[..replicas + usize::from(rng.percent(30))];
        let places = zones.iter().flat_map(|zone| vec![zone; rng.pick(&[1, 1, 2, 3])]);
        let file = ClusterFile {
            name: "simulated".into(),
            nodes: places.enumerate().map(|(serial, zone)| entry(zone, serial)).collect(),
            shards: rng.u32(1..=6),
            replicas,
            leader_zones: Vec::new(),
            max_memory: None,
            move_rate: rng.pick(&[1 << 10, ClusterFile::usual_move_rate()]),
            window: Default::default(),
            timing: Default::default(),
        };
        let mut cluster = Self {
            audit: Audit::default(),
            file,
            now: Time::ZERO,
            rng,
            is_traced,
            machines: BTreeMap::new(),
            connections: BTreeMap::new(),
            order: None,
            wiped: None,
            violations: Violations::default(),
            tally: Tally::default(),
        };
        let first = Arc::new(Placement::founding(&cluster.file));
        cluster.notice(&first);
        for (&id, machine) in &mut cluster.machines {
            let voters = |group| first.group(group).replicas.iter().copied().map(NodeId).collect();
            machine.disk.create(id, first.groups_on(id.0).map(|group| (group, voters(group))), &mut cluster.rng);
            machine.charter = Some(first.clone());
        }
        cluster
    }

    fn play(&mut self) {
        let faults_in_a_thousand = self.rng.pick(&[2, 8, 20]);
        for _ in 0..TROUBLED_TICKS {
            self.operate();
            if self.rng.u32(..1_000) < faults_in_a_thousand {
                self.strike();
            }
            self.tick();
        }
        self.trace(format_args!("the faults are over"));
        self.order = Some(Order::Pace(2));
        for _ in 0..HEALING_TICKS {
            self.give_order();
            self.tick();
            if self.unrest().is_none() {
                return self.read_everything_back();
            }
        }
        let unrest = self.unrest();
        self.violations.report(Rule::Progress, || unrest.unwrap_or_default());
    }

    fn tick(&mut self) {
        self.now = self.now + TICK;
        self.running().for_each(|node| node.time.set(self.now));
        let awake = self.machines.iter().filter(|(_, machine)| machine.idle_until <= self.now && !machine.has_left);
        for id in awake.map(|(&id, _)| id).collect::<Vec<_>>() {
            if self.node(id).is_some() { self.turn(id) } else { self.start(id) }
        }
        self.be_a_client();
    }

    /// A node without a charter asks others.
    fn start(&mut self, id: NodeId) {
        let name = &self.machines[&id].name;
        let known = self.reachable_from(id).map(Host::placement);
        let heard = known.filter(|placement| placement.next_number() > id.0).max_by_key(|placement| placement.version);
        let Some(placement) = self.machines[&id].charter.clone().or(heard) else { return };
        self.trace(format_args!("n{id} ({name}) starts with version {}", placement.version));
        let machine = self.machines.get_mut(&id).expect("it was just looked at");
        machine.charter = Some(placement.clone());
        machine.process = Some(Process::start(id, placement, &mut machine.disk, self.now, &mut self.rng));
    }

    fn turn(&mut self, id: NodeId) {
        self.deliver_to(id);
        let machine = self.machines.get_mut(&id).expect("it is awake");
        let Some((process, charter)) = machine.process.as_mut().zip(machine.charter.as_mut()) else { return };
        if self.rng.percent(70) {
            process.flush();
        }
        if self.rng.percent(20) {
            process.tend(charter, self.rng.percent(10));
        }
        if self.rng.percent(20) {
            process.plan();
        }
        let (frames, placement) = (process.round(), process.node.placement());
        self.notice(&placement);
        frames.into_iter().for_each(|(to, frame)| self.send(id, to, |_, _| frame));
        if self.rng.percent(20) {
            self.gossip(id, &placement);
        }
        if placement.has_removed(&self.machines[&id].name) {
            self.leave(id);
        }
    }

    fn leave(&mut self, id: NodeId) {
        self.trace(format_args!("n{id} has been removed, and ends"));
        self.tally.count(Count::Removals);
        self.kill(id).has_left = true;
    }

    fn kill(&mut self, id: NodeId) -> &mut Machine {
        self.hang_up(id);
        let machine = self.machines.get_mut(&id).expect("only machines are killed");
        machine.process.take().into_iter().for_each(|process| process.die(&mut machine.disk, &mut self.rng));
        machine
    }

    fn node(&self, id: NodeId) -> Option<&Node> {
        Some(&self.machines.get(&id)?.process.as_ref()?.node)
    }

    fn running(&self) -> impl Iterator<Item = &Node> {
        self.machines.keys().filter_map(|&id| self.node(id))
    }

    /// The nodes that are running, and are not paused.
    fn awake(&self) -> impl Iterator<Item = &Node> {
        self.running().filter(|node| self.machines[&node.id()].idle_until <= self.now)
    }

    fn trace(&self, words: std::fmt::Arguments) {
        if self.is_traced {
            println!("{:>10} ms  {words}", self.now.0 / 1_000_000);
        }
    }
}

//! Fault scenarios, run against a cluster of real processes on this machine.
//!
//! A scenario is a script that injects faults through a `Harness`, and states what it expects beyond the promises. The
//! scripts are grouped by target: `processes`, `network`, `disks`, `clocks`, `leaders`, and `changes` to the cluster's
//! nodes. Those in `recovery` back up, restore and recover the cluster. In `greed`, other clients cause the trouble.
//! In `upgrade`, the nodes run two builds, and in `certificates` their files change under them.

mod aim;
mod certificates;
mod changes;
mod clocks;
mod disks;
mod expect;
mod greed;
mod harness;
mod leaders;
mod network;
mod processes;
mod recovery;
mod splits;
mod upgrade;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use edkv_lab::{Cluster, Previous, Threads};
use edkv_wire::{Version, Versions};

use self::harness::Harness;
use crate::load::Workload;
use crate::report::Report;

/// One scenario.
pub struct Scenario {
    /// The name on the command line.
    pub name: &'static str,
    /// A one-line description.
    pub summary: &'static str,
    /// Whether the scenario needs [`Setup::previous`].
    needs_previous: bool,
    /// Adjusts the default cluster and load, where the scenario needs that.
    arrange: fn(&mut Setup),
    script: fn(&mut Harness) -> Result<()>,
}

/// Every scenario.
pub static ALL: [Scenario; 35] = [
    Scenario::new("sigterm", "Rolling restarts by SIGTERM", processes::sigterm).arranged(processes::for_sigterm),
    Scenario::new("kill", "Rolling restarts by kill -9", processes::kill),
    Scenario::new("death-notice", "Nodes are killed, and their watchdogs tell the others", processes::death_notice),
    Scenario::new("divergent-tail", "Leaders are cut off, killed, and return with a tail", processes::divergent_tail),
    Scenario::new("pause", "Leaders are paused past their lease", processes::pause),
    Scenario::new("kill-all", "Every node is killed at once", processes::kill_all),
    Scenario::new("billing", "A failover falls between billing's get and its sync", processes::billing)
        .arranged(processes::for_billing),
    Scenario::new("slow", "One follower is slow, then a majority, and then the leader dies", network::slow)
        .arranged(network::for_slow),
    Scenario::new("slow-handovers", "Stops and handovers, with large values and slow disks", leaders::slow_handovers)
        .arranged(leaders::with_a_patient_lease),
    Scenario::new(
        "sick-leader",
        "A leader's disk hangs or crawls, or its links fail large packets",
        leaders::sick_leader,
    ),
    Scenario::new(
        "sick-node",
        "A node's links grow long, or it is often stopped, and it steps aside",
        leaders::sick_node,
    )
    .arranged(leaders::with_a_patient_lease),
    Scenario::new("partitions", "One-way and partial partitions", network::partitions),
    Scenario::new(
        "sick-zone",
        "A zone's links turn lossy, slow and narrow, and its node is throttled",
        network::sick_zone,
    ),
    Scenario::new("zone-partition", "A zone is cut off along with its clients", network::zone_partition),
    Scenario::new("no-majority", "No majority is left at all", network::no_majority),
    Scenario::new("wrong-clocks", "A minority's wall clocks are hours ahead, and then behind", clocks::wrong),
    Scenario::new("empty-disk", "A node returns with an empty disk", disks::empty),
    Scenario::new("old-disk", "A node returns with an old copy of its disk", disks::old),
    Scenario::new("damaged-log", "A node returns with a damaged log", disks::damaged),
    Scenario::new("full-disk", "A node's disk refuses a write for good", disks::full),
    Scenario::new("filling-disk", "Another program fills one disk, and then all of them", disks::filling),
    Scenario::new("greedy", "Some clients ask for too much time and memory", greed::greedy).arranged(greed::for_greedy),
    Scenario::new("drain", "A node is added, another drained and refilled, and one removed", changes::drain)
        .arranged(changes::for_drain),
    Scenario::new("interrupted-moves", "Nodes crash in the middle of moves", changes::interrupted)
        .arranged(changes::with_spares),
    Scenario::new("replace", "A dead node is replaced, and then returns", changes::replace)
        .arranged(changes::with_spares),
    Scenario::new("repair", "A node dies, and then another freezes, with no operator", changes::repair)
        .arranged(changes::for_repair),
    Scenario::new("home", "Leaders die as their shards change home", changes::home),
    Scenario::new("split", "The shards are quadrupled and a city is isolated, while nodes crash", splits::split)
        .arranged(splits::for_split),
    Scenario::new(
        "upgrade",
        "Nodes are upgraded, rolled back and upgraded again, and the upgrade is finalized",
        upgrade::roll,
    )
    .arranged(processes::for_sigterm)
    .starting_on_previous_build(),
    Scenario::new(
        "upgrade-crashes",
        "Nodes of two builds crash and lose disks, and old builds return too late",
        upgrade::crashes,
    )
    .starting_on_previous_build(),
    Scenario::new(
        "certificates",
        "Certificates are spoilt and renewed, while other nodes restart",
        certificates::renew,
    )
    .arranged(certificates::for_renewals),
    Scenario::new("backup", "Backups are taken while the tool or a node is killed", recovery::backup),
    Scenario::new("partial-backup", "A backup is taken while some shards have no quorum", recovery::partial_backup)
        .arranged(recovery::for_partial_backup),
    Scenario::new("restore", "A recovery from a backup meets a crash and a power cut", recovery::restore),
    Scenario::new("recover", "A lost quorum is recovered, and an old replica returns", recovery::recover),
];

/// The cluster, the load and the timing with which a scenario runs.
#[derive(Clone, Debug)]
pub struct Setup {
    /// The cluster.
    pub cluster: edkv_lab::Options,
    /// The old build, for the scenarios that upgrade.
    pub previous: Previous,
    /// The load.
    pub workload: Workload,
    /// How long the cluster runs undisturbed between faults. Also the unit for the duration of faults.
    pub period: Duration,
    /// Whether other work may stall the nodes for a second or so. Scenarios that expect *no* failover or backpressure
    /// then lengthen the lease and the window, so that only their own faults can cause either.
    pub busy_machine: bool,
}

impl Setup {
    /// Kestrel's cluster and its full load. `server` is the `edkv` program that the nodes run.
    pub fn full(server: impl Into<PathBuf>, replicas: usize) -> Self {
        let rtt = "4-8ms".parse().expect("that is a range of round trips");
        // A report quotes the last log lines of a node that dies, and a backtrace would push the cause out of those
        // lines.
        let env = vec![("RUST_BACKTRACE".to_owned(), "0".to_owned())];
        let cluster = edkv_lab::Options { replicas, rtt, env, ..edkv_lab::Options::new(server) };
        Self {
            cluster,
            previous: Previous::Pretended(Version::FIRST),
            workload: Workload::FULL,
            period: Duration::from_millis(1500),
            busy_machine: false,
        }
    }

    /// The same faults in less time, under a load that two shared cores can carry.
    pub fn short(server: impl Into<PathBuf>, replicas: usize) -> Self {
        let cluster =
            edkv_lab::Options { shards: 16, threads: Threads::Each(2), ..Self::full(server, replicas).cluster };
        Self {
            cluster,
            previous: Previous::Pretended(Version::FIRST),
            workload: Workload::LIGHT,
            period: Duration::from_millis(400),
            busy_machine: true,
        }
    }

    /// Switches the change feed on, and so adds its consumer. At the full load, a shard keeps half a minute of changes.
    pub fn with_feed(mut self) -> Self {
        self.cluster.feed.keep = 16 << 20;
        self
    }

    /// Makes the scenarios that upgrade begin one cluster version below the newest, and not at the first.
    pub fn with_one_version_to_go(self) -> Self {
        Self { previous: Previous::Pretended(Version(Versions::of_build().newest.0 - 1)), ..self }
    }

    /// Adds the clients of lists, sets, streams and scripts.
    pub fn with_collections(mut self) -> Self {
        // The checker makes dozens of gets of each read, so the full rate would take too much memory.
        self.workload.elements = self.workload.puts.min(10_000) / 2;
        self
    }
}

impl Scenario {
    const fn new(name: &'static str, summary: &'static str, script: fn(&mut Harness) -> Result<()>) -> Self {
        Self { name, summary, needs_previous: false, arrange: |_| {}, script }
    }

    const fn arranged(self, arrange: fn(&mut Setup)) -> Self {
        Self { arrange, ..self }
    }

    const fn starting_on_previous_build(self) -> Self {
        Self { needs_previous: true, ..self }
    }

    /// The scenario with this name.
    pub fn named(name: &str) -> Option<&'static Self> {
        ALL.iter().find(|scenario| scenario.name == name)
    }

    /// Starts a cluster, runs the scenario under load, and checks what the clients saw.
    ///
    /// If the cluster misbehaves, the result is a report that has not passed. An error means that the run could not
    /// begin.
    pub fn run(&self, mut setup: Setup) -> Result<Report> {
        (self.arrange)(&mut setup);
        if self.needs_previous {
            // Version 1 has no feed, lists, sets or streams.
            setup.workload.elements = 0;
            (setup.cluster.previous, setup.cluster.feed) = (Some(setup.previous.clone()), Default::default());
        }
        let cluster = Cluster::start(setup.cluster.clone())?;
        cluster.wait_ready()?;
        let title = format!("{} ({}, {} replicas)", self.summary, self.name, setup.cluster.replicas);
        Harness::new(&cluster, &setup)?.play(self.script, title)
    }
}

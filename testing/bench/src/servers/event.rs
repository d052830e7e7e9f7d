//! The event that a run can inject: one fault, or one piece of planned work.

use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use edkv_cluster::{AdminOp, NodeState};
use edkv_lab::{Cluster, Flushes, LinkLimit, Node, PATIENCE};
use serde::{Deserialize, Serialize};

/// How often to poll a repair. Polling more often would add noticeable load.
const LOOK_EVERY: Duration = Duration::from_millis(100);
const HICCUP: Duration = Duration::from_millis(50);

/// A fault, or a piece of planned work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// A leading node's process is killed, and stays down
    Kill,
    /// A leading node is frozen, and stays frozen. As when a machine dies, no notice is sent and no connection is
    /// closed
    Freeze,
    /// A leading node is partitioned from its peers, and stays partitioned
    #[value(alias = "cut")]
    #[serde(alias = "cut")]
    Partition,
    /// A leading node gets SIGTERM and is restarted, so leadership moves away and back
    Handover,
    /// A leading node is killed, and restarted immediately
    Restart,
    /// A leading node that was killed at the start of the warm-up is restarted, so leadership moves back to it
    Return,
    /// A node that leads no shard is killed, and restarted with an empty disk
    Wipe,
    /// A node is added, and a leading node is drained onto it
    Drain,
    /// A leading node's machine dies, and repair rebuilds its replicas. Needs --nodes-per-zone 2 or more
    Repair,
    /// The cluster is backed up
    Backup,
    /// For 12 s, each connection from a leading node to its peers carries 500 kB a second
    Narrow,
    /// For 6 s, flushes take 1.5 s in the zones that lead nothing, and 80 ms in the others
    SlowDisks,
    /// For 6 s, flushes take 1.5 s in the zones that lead nothing, and the other nodes each freeze for 50 ms a second
    Hiccups,
}

impl Event {
    /// Whether the event may erase acknowledged puts.
    pub(crate) fn loses_puts(self) -> bool {
        matches!(self, Event::Kill | Event::Freeze | Event::Partition | Event::Restart | Event::Return | Event::Repair)
    }

    /// Does the part of the event that belongs to the warm-up, and is not measured.
    pub(crate) fn prepare(self, cluster: &Cluster) {
        if self == Event::Return {
            cluster.home_node(0).kill_sparing_watchdog();
        }
    }

    /// Injects the event. Unless the fault is permanent, returns the period in which the cluster handled the event.
    pub(crate) fn inject(self, cluster: &Cluster) -> anyhow::Result<Option<Range<Instant>>> {
        let leader = cluster.home_node(0);
        match self {
            Event::Kill => {
                leader.kill_sparing_watchdog();
                Ok(None)
            }
            Event::Freeze => {
                leader.pause();
                Ok(None)
            }
            Event::Partition => {
                cluster.change_network(|network| network.isolate(&[leader.id()]));
                Ok(None)
            }
            Event::Handover => {
                leader.stop()?;
                timed(|| start(leader))
            }
            Event::Restart => {
                leader.kill_sparing_watchdog();
                timed(|| start(leader))
            }
            Event::Return => timed(|| start(leader)),
            Event::Wipe => {
                let follower = follower(cluster)?;
                follower.kill_sparing_watchdog();
                follower.wipe_disk()?;
                timed(|| start(follower))
            }
            Event::Drain => timed(|| drain(cluster, leader)),
            Event::Repair => repair(cluster, leader),
            Event::Backup => timed(|| back_up(cluster)),
            Event::Narrow => timed(|| narrow(cluster, leader)),
            Event::SlowDisks => beside_slow_disks(cluster, |nodes| {
                nodes.iter().try_for_each(|node| node.set_flushes(Flushes::Slow(Duration::from_millis(80))))?;
                thread::sleep(Duration::from_secs(6));
                Ok(())
            }),
            Event::Hiccups => beside_slow_disks(cluster, |nodes| {
                for node in nodes.iter().cycle().take(6 * nodes.len()) {
                    thread::sleep((Duration::from_secs(1) / nodes.len() as u32).saturating_sub(HICCUP));
                    node.pause();
                    thread::sleep(HICCUP);
                    node.resume();
                }
                Ok(())
            }),
        }
    }
}

fn timed(work: impl FnOnce() -> anyhow::Result<()>) -> anyhow::Result<Option<Range<Instant>>> {
    let began = Instant::now();
    work().map(|()| Some(began..Instant::now()))
}

fn follower(cluster: &Cluster) -> anyhow::Result<&Node> {
    let mut replicas = cluster.replicas(0);
    let found = replicas.find(|node| !cluster.file().leader_zones.iter().any(|zone| zone == node.zone()));
    found.context("every zone leads some shards: leave one out of --leader-zones")
}

fn narrow(cluster: &Cluster, node: &Node) -> anyhow::Result<()> {
    let limit = LinkLimit { bytes_per_second: Some(500_000), largest_write: None };
    cluster.change_network(|network| cluster.nodes().iter().for_each(|to| network.limit(node.id(), to.id(), limit)));
    thread::sleep(Duration::from_secs(12));
    cluster.heal();
    cluster.wait_ready()
}

/// Slows the disks of the zones that lead no shard, while `trouble` runs on the other nodes.
fn beside_slow_disks(
    cluster: &Cluster,
    trouble: impl FnOnce(&[&Node]) -> anyhow::Result<()>,
) -> anyhow::Result<Option<Range<Instant>>> {
    let leads = |node: &&Node| cluster.file().leader_zones.iter().any(|zone| zone == node.zone());
    let (leading, slow): (Vec<_>, Vec<_>) = cluster.members().into_iter().partition(leads);
    ensure!(!slow.is_empty(), "every zone leads some shards: leave one out of --leader-zones");
    timed(|| {
        slow.iter().try_for_each(|node| node.set_flushes(Flushes::Slow(Duration::from_millis(1500))))?;
        trouble(&leading)?;
        cluster.members().iter().try_for_each(|node| node.set_flushes(Flushes::Normal))?;
        cluster.wait_ready()
    })
}

fn start(node: &Node) -> anyhow::Result<()> {
    node.start()?;
    node.wait_ready()
}

fn drain(cluster: &Cluster, node: &Node) -> anyhow::Result<()> {
    cluster.add_node(node.zone())?;
    cluster.admin(&AdminOp::Drain(node.id().to_owned()))?;
    cluster.wait_ready()
}

fn repair(cluster: &Cluster, node: &Node) -> anyhow::Result<Option<Range<Instant>>> {
    node.kill();
    let deadline = Instant::now() + cluster.options().repair_after.unwrap_or_default() + PATIENCE;
    let await_success = |check: &dyn Fn() -> anyhow::Result<()>| loop {
        match check() {
            Err(_) if Instant::now() < deadline => thread::sleep(LOOK_EVERY),
            outcome => return outcome.context("the repair did not finish"),
        }
    };
    await_success(&|| {
        let state = cluster.current_placement()?.node_named(node.id()).map(|it| it.state);
        (state == Some(NodeState::Dead)).then_some(()).context("it has not begun")
    })?;
    timed(|| await_success(&|| cluster.check_ready_without(&[node])))
}

fn back_up(cluster: &Cluster) -> anyhow::Result<()> {
    let output = cluster.tool(&["backup", "backup"])?.output()?;
    ensure!(output.status.success(), "the backup failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

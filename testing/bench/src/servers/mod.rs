//! Starting a target on this machine. Every target runs as the nodes of a lab [`Cluster`], so all get the same zones,
//! the same delays and the same metering.

mod event;
mod meter;
mod redis;

use std::path::PathBuf;
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, bail, ensure};
use edkv_cluster::{AdminOp, Timing};
use edkv_lab::{Cluster, Relay, Rtt, Threads, WireFlags, wait_for};

pub use self::event::Event;
pub(crate) use self::meter::Meter;
use crate::cores::Reservation;
use crate::layout::Layout;
use crate::{Step, Target};

/// A node uses only as many of its loops as its load needs, so a few can share a machine. But each loop has connections
/// of its own to each peer, which in larger zones would overload the relay.
const MOST_NODES_WITH_DEFAULTS: usize = 3;

/// The options of the cluster to start.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Servers on this machine")]
#[group(requires = "start")]
pub struct Setup {
    /// Start each target on this machine, and report its resource usage
    #[arg(long)]
    pub start: bool,
    /// How many shards there are
    #[arg(long, default_value_t = 64)]
    pub shards: u32,
    /// Replicas of each shard, and so the number of zones
    #[arg(long, default_value_t = 3)]
    pub replicas: usize,
    /// Nodes in each zone
    #[arg(long, default_value_t = 1)]
    pub nodes_per_zone: usize,
    /// The zones that lead shards [default: all; with --event wipe, all but the last]
    #[arg(long, value_delimiter = ',', value_name = "ZONES")]
    pub leader_zones: Vec<String>,
    /// The round trip between zones: one value, or a range
    #[arg(long, default_value = "4-8ms")]
    pub rtt: Rtt,
    /// Whether edkv's nodes exchange real packets.
    #[command(flatten)]
    pub wire: WireFlags,
    /// edkv's lease. A lease shorter than the default is set online. For a longer lease, the heartbeat is an eighth of
    /// the lease
    #[arg(long, value_parser = edkv_cluster::parse_duration)]
    pub lease: Option<Duration>,
    /// Threads in each node of edkv and of the null server [default: for the null server, chosen from the rate; for
    /// edkv, the node's own default if a zone has up to three nodes, and otherwise the nodes share half of the cores]
    #[arg(long)]
    pub threads: Option<usize>,
    /// Pin each node to this many cores of its own, like a small machine. Redis's processes share the same cores
    #[arg(long, value_name = "CORES", value_parser = clap::value_parser!(u16).range(1..))]
    pub node_cores: Option<u16>,
    // Off by default, as on a node. Shows what security costs, and has no measured gain. Turn it on to measure a
    // protected cluster. See journal/024-where-strangers-wait.md.
    /// Give edkv's nodes passwords, TLS for clients, and mutual TLS among themselves
    #[arg(long)]
    pub secure: bool,
    /// The program that edkv's nodes run, such as an older build [default: this one]
    #[arg(long, value_name = "PATH")]
    pub server: Option<PathBuf>,
    /// Masters in Redis Cluster [default: as many as edkv has leading nodes]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub redis_masters: Option<u16>,
    /// The fault or planned work to apply to one of edkv's nodes, a third of the way through the run
    #[arg(long, value_enum)]
    pub event: Option<Event>,
    /// A chain of faults for edkv, such as 10s:die:a0,25s:return:a0,40s:crash:b. Each step is a time, then crash, die,
    /// stop, restart, return, throttle, loss=2%, delay=50ms, narrow=2MB or heal, and then a node or a zone. A loss implies --wire
    #[arg(long, value_delimiter = ',', value_name = "STEPS", conflicts_with = "event")]
    pub faults: Vec<Step>,
    /// With --event repair, how long the node is dead before repair begins [default: as in a cluster file]
    #[arg(long, requires = "event", value_parser = edkv_cluster::parse_duration)]
    pub repair_after: Option<Duration>,
    /// Keep the nodes' data and logs in a new directory under this one [default: a temporary directory]
    #[arg(long, value_name = "DIR")]
    pub data: Option<PathBuf>,
}

/// A running target. Dropping this value kills the target's processes.
pub(crate) struct Servers {
    pub(crate) cluster: Cluster,
    layout: Layout,
    /// The relays between Redis's masters and their replicas.
    _relays: Vec<Relay>,
}

impl Servers {
    /// Returns once every shard serves from its home zone.
    pub(crate) fn start(options: edkv_lab::Options, target: Target, setup: &Setup) -> anyhow::Result<Self> {
        let cluster = match target {
            Target::Edkv => start_edkv(options, setup.lease)?,
            Target::Null | Target::Floor => start_null_server(options)?,
            Target::Redis => return Self::start_redis("redis-server".as_ref(), options, setup.redis_masters),
        };
        let first = cluster.nodes()[0].addresses().client.to_string();
        Ok(Self { layout: Layout::discover(&first, cluster.credentials())?, cluster, _relays: Vec::new() })
    }

    /// The layout for clients in `zone`, whose connections to other zones go through the lab's relay.
    pub(crate) fn layout_from(&self, zone: Option<&str>) -> anyhow::Result<Layout> {
        let Some(zone) = zone else { return Ok(self.layout.clone()) };
        let zones = self.cluster.file().zones();
        ensure!(zones.contains(&zone), "there is no zone {zone}, only {}", zones.join(", "));
        Ok(Layout { dial_overrides: self.cluster.client_dial_overrides(zone)?, ..self.layout.clone() })
    }
}

impl Setup {
    /// The lab's options for `target`. For the null server, the leading nodes have `null_server_threads` in total.
    pub(crate) fn lab_options(&self, target: Target, null_server_threads: usize) -> anyhow::Result<edkv_lab::Options> {
        let has_own_cores =
            target == Target::Edkv && (self.nodes_per_zone <= MOST_NODES_WITH_DEFAULTS || self.node_cores.is_some());
        let default_threads = if has_own_cores { Threads::NodesChoice } else { Threads::FairShare };
        let long_lease = self.lease.filter(|&lease| lease >= Timing::default().lease);
        let mut options = edkv_lab::Options {
            shards: self.shards,
            replicas: self.replicas,
            nodes_per_zone: self.nodes_per_zone,
            spares_per_zone: usize::from(self.event == Some(Event::Drain) && target == Target::Edkv),
            rtt: self.rtt,
            wire: self.wire.wire(self.faults.iter().any(Step::needs_wire))?.filter(|_| target == Target::Edkv),
            leader_zones: self.leader_zones.clone(),
            timing: long_lease.map(|lease| Timing { lease, heartbeat: lease / 8 }).unwrap_or_default(),
            threads: self.threads.map_or(default_threads, Threads::Each),
            has_fault_library: self.event.is_some(),
            secure: self.secure && target == Target::Edkv,
            ..edkv_lab::Options::new(self.server.clone().map_or_else(env::current_exe, Ok)?)
        };
        match (self.event, self.nodes_per_zone) {
            (Some(Event::Repair), 1) => bail!("repair needs another node in the zone: add --nodes-per-zone 3"),
            (Some(Event::Repair), _) => options.repair_after = self.repair_after.or(options.repair_after),
            // These events measure a cluster that continues without the node, so turn repair off.
            (Some(Event::Kill | Event::Partition), 2..) => options.repair_after = None,
            _ => {}
        }
        // Fix the fair share now, from all the cores, before the generators reserve any.
        options.threads = options.threads_per_node().map_or(options.threads, Threads::Each);
        if options.leader_zones.is_empty() {
            let follower_zones = usize::from(self.event == Some(Event::Wipe));
            options.leader_zones = options.zones();
            options.leader_zones.truncate(self.replicas.saturating_sub(follower_zones));
        }
        if let (Target::Null | Target::Floor, None, Some(fair_share)) =
            (target, self.threads, options.threads_per_node())
        {
            // Each thread busy-polls, so unneeded threads would only crowd the machine.
            let leaders = (options.leader_zones.len() * self.nodes_per_zone).max(1);
            options.threads = Threads::Each(null_server_threads.div_ceil(leaders).clamp(1, fair_share));
        }
        if let Some(parent) = &self.data {
            fs::create_dir_all(parent).with_context(|| format!("cannot create {}", parent.display()))?;
            options.dir = (1..).map(|run| parent.join(format!("{target}-{run}"))).find(|dir| !dir.exists());
        }
        Ok(options)
    }

    /// Reserves cores for each node of `lab`, if `--node-cores` is given.
    pub(crate) fn reserve_cores(&self, lab: &mut edkv_lab::Options) -> anyhow::Result<Option<Reservation>> {
        let Some(each) = self.node_cores else { return Ok(None) };
        let nodes = lab.zones().len() * (lab.nodes_per_zone + lab.spares_per_zone);
        let reservation = Reservation::new(each.saturating_mul(nodes.try_into()?))?;
        lab.cores = reservation.cores.chunks(each.into()).map(<[_]>::to_vec).collect();
        Ok(Some(reservation))
    }
}

fn start_edkv(options: edkv_lab::Options, lease: Option<Duration>) -> anyhow::Result<Cluster> {
    let cluster = Cluster::start(options)?;
    if let Some(lease) = lease.filter(|&lease| lease != cluster.options().timing.lease) {
        cluster.admin(&AdminOp::Set { name: "timing.lease".into(), value: format!("{}us", lease.as_micros()) })?;
    }
    cluster.wait_ready()?;
    Ok(cluster)
}

fn start_null_server(options: edkv_lab::Options) -> anyhow::Result<Cluster> {
    let threads =
        options.threads_per_node().context("the null server must be told how many threads to run")?.to_string();
    let cluster = Cluster::prepare(options)?;
    for node in cluster.nodes() {
        let mut command = node.command(env::current_exe()?);
        command.args(["bench", "null-server", "--node", node.id(), "--threads", &threads, "--cluster"]);
        node.start_stand_in(command.arg(cluster.file_path()))?;
    }
    cluster.nodes().iter().try_for_each(|node| wait_for("the null server to listen", || node.connect()).map(drop))?;
    Ok(cluster)
}

//! `edkv dev`: a whole cluster on this machine, for experiments and manual fault injection.
//!
//! Without an [`Action`], the command runs the cluster, and accepts actions from a prompt and from a socket in the data
//! directory. With an action, the command sends the action to that socket.

mod action;
mod console;
mod regions;

use std::num::NonZero;
use std::path::PathBuf;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;
use std::{env, fs, thread};

use anyhow::{Result, ensure};
use edkv_cluster::{AdminOp, ClusterFile, ClusterId, Feed, NodeEntry, NodeState, Timing};
use edkv_lab::{Cluster, Node, Options, Rtt, State, Threads, Wan, WireFlags, wait_for};

use self::action::Action;
use self::console::{Request, say};
use self::regions::FarRegion;

/// How often to check for nodes that have exited by themselves.
const WATCH_INTERVAL: Duration = Duration::from_millis(250);

/// How many nodes `add` can add to each zone.
const SPARES_PER_ZONE: usize = 4;

/// A cluster with more nodes than this runs at [low priority](Options::low_priority).
const MANY_NODES: usize = 100;

/// How many nodes one core can start at the default timing, with a margin.
const NODES_PER_CORE: usize = 8;

/// The change feed is on, so that it can be tried.
const FEED: Feed = Feed { keep: 4 << 20 };

/// The flags of `edkv dev`.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// How many shards the keys are split into
    #[arg(long, default_value_t = 64)]
    shards: u32,
    /// Replicas of each shard, and so the number of zones: 1, 3 or 5
    #[arg(long, default_value_t = 3)]
    replicas: usize,
    /// How many nodes each zone has
    #[arg(long, default_value_t = 1)]
    nodes_per_zone: usize,
    /// The round trip between zones: one for all, or a range such as 4-8ms
    #[arg(long, default_value = "6ms")]
    rtt: Rtt,
    #[command(flatten)]
    wire: WireFlags,
    /// How long a partitioned leader keeps serving. Use a longer lease to have time to lose a put by hand [default: 200ms
    /// for every 8 nodes on a core]
    #[arg(long, value_name = "TIME", value_parser = edkv_cluster::parse_duration)]
    lease: Option<Duration>,
    /// The zones that lead shards, such as a,b [default: all]
    #[arg(long, value_delimiter = ',', value_name = "ZONES")]
    leader_zones: Vec<String>,
    // Off by default, so that a first try shows the nodes' own speed. Turn it on to see what a client pays for leaders in
    // other zones. See journal/925-reads-from-replicas.md.
    /// Connect every client from this zone, such as b, with its delays and partitions [default: no delay for clients]
    #[arg(long, value_name = "ZONE")]
    client_zone: Option<String>,
    // Off by default, since it takes three more listeners for each node. Turn it on to run an application in every zone. See
    // journal/3141-following-the-leaders.md.
    /// Also serve the client ports at 127.0.1.1 with zone a's delays and partitions, at 127.0.2.1 with zone b's, and so on
    #[arg(long)]
    zone_addresses: bool,
    // Off by default, since it doubles the nodes. Turn it on to try the loss of a region. See journal/2820-a-second-region.md.
    /// Also start a standby in a second region, this round trip away
    #[arg(long, value_name = "TIME", num_args = 0..=1, default_missing_value = "30ms")]
    #[arg(value_parser = edkv_cluster::parse_duration)]
    standby: Option<Duration>,
    /// Threads for each node [default: a share of half the cores]
    #[arg(long)]
    threads: Option<usize>,
    /// The client port of node a0; the other ports follow it
    #[arg(long, default_value_t = 7000, value_parser = clap::value_parser!(u16).range(1..))]
    port: u16,
    /// Where the cluster file, the data and the logs are kept
    #[arg(long, default_value = "edkv-data", global = true, value_name = "DIR")]
    data: PathBuf,
    #[command(subcommand)]
    action: Option<Action>,
}

pub(crate) fn run(args: Args) -> Result<()> {
    match args.action {
        Some(action) => console::send(&args.data, &action).map(say),
        None => run_cluster(args),
    }
}

fn options_for(args: Args) -> Result<Options> {
    let Args {
        shards, replicas, nodes_per_zone, rtt, wire, lease, leader_zones, client_zone, threads, port, data, ..
    } = args;
    let nodes = replicas.saturating_mul(nodes_per_zone);
    let usual = timing_for(nodes, thread::available_parallelism().map_or(1, NonZero::get));
    let timing = Timing { lease: lease.unwrap_or(usual.lease), ..usual };
    ensure!(
        rtt.shortest < timing.lease,
        "no leader could renew its lease over a round trip of {rtt}; give a longer --lease"
    );
    let (name, port, dir) = ("dev".to_owned(), Some(port), Some(data));
    let threads = threads.map_or(Threads::FairShare, Threads::Each);
    let low_priority = nodes > MANY_NODES;
    let defaults = Options {
        timing,
        feed: FEED,
        wire: wire.wire(false)?,
        has_replica_addresses: true,
        client_zone,
        has_zone_addresses: args.zone_addresses,
        low_priority,
        spares_per_zone: SPARES_PER_ZONE,
        ..Options::new(env::current_exe()?)
    };
    let options = Options { name, shards, replicas, nodes_per_zone, rtt, leader_zones, threads, port, dir, ..defaults };
    if let Some(zone) = options.client_zone.as_ref().filter(|zone| !options.zones().contains(zone)) {
        anyhow::bail!("--client-zone is {zone:?}, but the zones are {}", options.zones().join(", "));
    }
    Ok(options)
}

fn run_cluster(args: Args) -> Result<()> {
    let wan = args.standby.map(|round_trip| anyhow::Ok((Wan::new(round_trip)?, round_trip))).transpose()?;
    let options = wan.iter().fold(options_for(args)?, |options, (wan, _)| wan.behind(options));
    ensure!(wan.is_none() || options.wire.is_none(), "--standby does not work with --wire");
    let cluster = Cluster::start_uninitialized(options)?;
    say(format!("starting {} nodes, with their data and logs in {}", cluster.nodes().len(), cluster.dir().display()));
    delete_member_files(&cluster)?;
    cluster.init(&[])?;
    // A node that was added just before the last `quit` may be in the placement only once the meta group serves.
    wait_for("the cluster to be ready", || match cluster.check_none_exited() {
        Ok(()) => readdress_added_nodes(&cluster).and_then(|()| cluster.check_ready()).map(Ok),
        hopeless => Ok(hopeless),
    })??;
    wait_for("the nodes to learn each other's addresses", || check_addresses(&cluster))?;
    let id = cluster.current_placement()?.ids_for_clients().pop().unwrap_or_default();
    let far = wan.map(|(wan, round_trip)| FarRegion::start(&cluster, wan, round_trip)).transpose()?;
    let welcomes = Vec::from_iter([welcome(&cluster, id)].into_iter().chain(far.as_ref().map(FarRegion::welcome)));
    let requests = console::open(cluster.dir(), || say(welcomes.join("\n")))?;

    let last_request = serve_requests(&cluster, far.as_ref().map(|far| &far.wan), &requests)?;
    say("stopping the nodes".to_owned());
    cluster.heal();
    let outcome = far.map_or(Ok(()), |far| far.cluster.stop_all()).and(cluster.stop_all());
    let farewell = format!("stopped; the data stays in {}", cluster.dir().display());
    drop(cluster);
    let is_clean = outcome.is_ok();
    last_request.answer(outcome.map(|()| farewell));
    anyhow::ensure!(is_clean, "a node did not stop cleanly");
    Ok(())
}

/// No volume can be unmounted here, so a cluster whose disks were all wiped may start afresh.
fn delete_member_files(cluster: &Cluster) -> Result<()> {
    for entry in fs::read_dir(cluster.dir())? {
        let path = entry?.path();
        if path.extension().is_some_and(|it| it == "member") {
            fs::remove_file(path)?;
        }
    }
    Ok(())
}

/// A node from `add` is in no cluster file, so after a start on another port it knows no address that
/// still works. It gets a file of its own.
fn readdress_added_nodes(cluster: &Cluster) -> Result<()> {
    let placement = cluster.current_placement()?;
    let nodes = placement.nodes.iter().map(|listed| cluster.node(&listed.id).entry()).collect();
    let file = ClusterFile { nodes, ..cluster.file().clone() };
    let is_added = |id: &str| cluster.nodes().iter().all(|node| node.id() != id);
    for listed in placement.nodes.iter().filter(|listed| listed.state != NodeState::Dead && is_added(&listed.id)) {
        let node = cluster.node(&listed.id);
        // A node that was added just before the last `quit` has no data yet, so the lab has not started it.
        if node.state() == State::Unstarted {
            cluster.launch_spare(node)?;
        }
        if node.entry() != listed.entry() {
            node.kill();
            fs::write(node.own_cluster_file(), file.to_toml())?;
            cluster.admin(&AdminOp::Announce(node.entry()))?;
            node.start()?;
        }
    }
    Ok(())
}

/// After a start on another port, nodes give out the old addresses until the meta group has taken the new ones.
fn check_addresses(cluster: &Cluster) -> Result<()> {
    let (members, current) = (cluster.members(), cluster.current_placement()?);
    for node in members.iter().filter(|node| node.state() == State::Running && !current.has_removed(node.id())) {
        let placement = node.placement()?;
        for listed in &placement.nodes {
            let is_current =
                listed.state == NodeState::Dead || listed.client == cluster.node(&listed.id).entry().client;
            ensure!(is_current, "{} has an old address for {}", node.id(), listed.id);
        }
    }
    Ok(())
}

/// Slows the timing as nodes crowd the cores. Otherwise heartbeats alone keep the machine so busy that leases run out,
/// and the elections that follow keep it busy for ever.
fn timing_for(nodes: usize, cores: usize) -> Timing {
    let (usual, factor) = (Timing::default(), nodes.div_ceil(NODES_PER_CORE * cores).clamp(1, 50) as u32);
    Timing { lease: usual.lease * factor, heartbeat: usual.heartbeat * factor }
}

/// One node of each zone, so that the cluster is still found after a node is killed.
fn seeds(cluster: &Cluster) -> String {
    let zones = cluster.nodes().chunk_by(|one, next| one.zone() == next.zone());
    zones.map(|zone| zone[0].entry().client).collect::<Vec<_>>().join(",")
}

fn welcome(cluster: &Cluster, id: ClusterId) -> String {
    let Options { shards, replicas, rtt, client_zone, port, .. } = cluster.options();
    // Print the program's directory: after `cargo run`, the program is not on the PATH.
    let program = env::current_exe().unwrap_or_default();
    let programs = program.parent().unwrap_or(&program).display();
    let NodeEntry { client: first, replica, .. } = cluster.nodes()[0].entry();
    let place = client_zone.as_ref().map_or(String::new(), |zone| format!(", and every client is in zone {zone}"));
    let addresses = seeds(cluster);
    format!(
        "ready: {shards} shards of {replicas} replicas, zones {rtt} apart, clients at {first}
Reads from replicas are at {replica}{place}.

Try, in another terminal:
    export PATH=\"{programs}:$PATH\"
    export EDKV_ADDR={addresses} EDKV_CLUSTER_ID={id}
    edkv put driver:17 52.37,4.90
    edkv status
    REDISCLI_AUTH=any redis-cli -c -p {port} --user default@{id} get driver:17

Break it from here, or from there with `edkv dev` in front:
    leader driver:17    which node leads that key?
    kill a0             also: stop, start, restart, pause, slow, resume, wipe
    partition a         cut off a zone or a node, until `heal`
    add a               give zone a another node
    nodes, help, quit
",
        port = port.unwrap_or_default(),
        replica = replica.unwrap_or_default(),
    )
}

/// Performs requests until one is `quit`, and returns that request.
fn serve_requests(cluster: &Cluster, wan: Option<&Wan>, requests: &Receiver<Request>) -> Result<Request> {
    loop {
        let alive: Vec<&Node> = cluster.members().into_iter().filter(|node| node.pid().is_some()).collect();
        let request = requests.recv_timeout(WATCH_INTERVAL);
        for node in alive.into_iter().filter(|node| matches!(node.state(), State::Exited(_))) {
            say(format!("{} is {}; see {}", node.id(), node.state(), node.log_path().display()));
        }
        match request {
            Ok(request) if matches!(request.action, Action::Quit) => return Ok(request),
            Ok(request) => {
                let outcome = request.action.perform(cluster, wan);
                request.answer(outcome);
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(error) => return Err(error.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_timing_is_slower_only_where_nodes_crowd_the_cores() {
        assert_eq!([timing_for(5, 1), timing_for(240, 32)], [Timing::default(); 2]);
        let crowded = timing_for(1002, 32);
        assert_eq!([crowded.lease, crowded.heartbeat].map(|time| time.as_millis()), [800, 160]);
    }
}

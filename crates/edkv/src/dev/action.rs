//! The actions that a user can run against a running `edkv dev`.

use anyhow::{Context, Result, ensure};
use edkv_lab::{Cluster, Impairment, Node, Slowness};
use serde::{Deserialize, Serialize};

#[derive(clap::Subcommand, Serialize, Deserialize)]
pub(super) enum Action {
    /// List the nodes, how many shards each leads, and any partitions
    #[command(visible_alias = "status")]
    Nodes,
    /// Print the node that leads a key's shard
    Leader {
        /// The key
        key: String,
    },
    /// Succeed if every node is ready and every shard is served from its home zone
    Ready,
    /// Start a new node in a zone, and add the node to the cluster. To drain or remove a node, use `edkv node`
    Add {
        /// The zone, such as a
        zone: String,
    },
    /// Kill nodes immediately, as `kill -9` does
    Kill(Places),
    /// Stop nodes gracefully with SIGTERM, so that they transfer leadership and exit
    Stop(Places),
    /// Start nodes that are down
    Start(Places),
    /// Stop nodes if they are running, and start them again
    Restart(Places),
    /// Freeze nodes, until `resume`
    Pause(Places),
    /// Limit nodes' processor time and bandwidth, until `resume`
    Slow(Places),
    /// Stop nodes for 30 ms in every 100, as a quota on the processor does, until `resume`
    Throttle(Places),
    /// Undo `pause`, `slow` or `throttle`
    Resume(Places),
    /// Erase the disks of nodes that are down
    Wipe(Places),
    /// Partition a node or zone from the other nodes, until `heal`. Clients can still connect
    Partition {
        /// A node or zone
        place: String,
        /// Break only the link to this node or zone
        other: Option<String>,
        /// Drop only the traffic from the first to the second
        #[arg(long, requires = "other")]
        one_way: bool,
    },
    /// Make the links of a node or zone lossy, slow or narrow, until `heal`
    Impair {
        /// A node or zone
        place: String,
        /// Such as loss=2% (with --wire), delay=50ms for each round trip, or narrow=2MB a second
        #[arg(required = true)]
        impairments: Vec<Impairment>,
    },
    /// Cut the link to the standby's region, until `heal`
    Cut,
    /// End every partition and impairment
    Heal,
    /// Stop the cluster, and keep its data
    #[command(alias = "exit")]
    Quit,
}

#[derive(clap::Args, Serialize, Deserialize)]
pub(super) struct Places {
    /// Nodes such as a0, or whole zones such as a
    #[arg(required = true)]
    places: Vec<String>,
}

impl Action {
    /// Performs the action, and returns a message that describes the result.
    pub(super) fn perform(&self, cluster: &Cluster, wan: Option<&edkv_lab::Wan>) -> Result<String> {
        let infallible = |fault: fn(&Node)| {
            move |node: &Node| {
                fault(node);
                Ok(())
            }
        };
        match self {
            Self::Nodes => Ok(list(cluster)),
            Self::Leader { key } => {
                let shard = cluster.placement().slots.shard_of_key(key);
                Ok(cluster.leader(shard).with_context(|| format!("no node serves shard {shard}"))?.id().to_owned())
            }
            Self::Ready => cluster.check_ready().map(|()| "all nodes are ready, and all shards at home".to_owned()),
            Self::Add { zone } => cluster
                .add_node(zone)
                .map(|node| format!("{} has joined; `edkv node progress` shows replicas moving to it", node.id())),
            Self::Kill(places) => places.each(cluster, infallible(Node::kill_sparing_watchdog)),
            Self::Stop(places) => places.each(cluster, Node::stop),
            Self::Start(places) => places.each(cluster, Node::start),
            Self::Restart(places) => places.each(cluster, Node::restart),
            Self::Pause(places) => places.each(cluster, infallible(Node::pause)),
            Self::Slow(places) => places.each(cluster, |node| node.slow(Slowness::default())),
            Self::Throttle(places) => places.each(cluster, |node| node.slow(Slowness::THROTTLED)),
            Self::Resume(places) => places.each(cluster, infallible(Node::resume)),
            Self::Wipe(places) => places.each(cluster, Node::wipe_disk).map(|states| states + "\nwiped"),
            Self::Partition { place, other, one_way } => partition(cluster, place, other.as_deref(), *one_way),
            Self::Impair { place, impairments } => impair(cluster, place, impairments),
            Self::Cut => {
                wan.context("there is no second region; start `edkv dev --standby`")?.cut();
                Ok("the regions cannot hear each other".to_owned())
            }
            Self::Heal => {
                wan.inspect(|wan| wan.heal());
                cluster.heal();
                Ok("every link works again".to_owned())
            }
            Self::Quit => unreachable!("only the cluster's owner can end it"),
        }
    }
}

impl Places {
    /// Applies `act` to every named node. Does nothing if any name is unknown.
    fn each(&self, cluster: &Cluster, act: impl Fn(&Node) -> Result<()>) -> Result<String> {
        let nodes = self.places.iter().map(|place| nodes_in(cluster, place)).collect::<Result<Vec<_>>>()?.concat();
        let states = nodes.into_iter().map(|node| act(node).map(|()| format!("{} is {}", node.id(), node.state())));
        Ok(states.collect::<Result<Vec<_>>>()?.join("\n"))
    }
}

fn nodes_in<'a>(cluster: &'a Cluster, place: &str) -> Result<Vec<&'a Node>> {
    let nodes: Vec<_> =
        cluster.members().into_iter().filter(|node| node.id() == place || node.zone() == place).collect();
    ensure!(!nodes.is_empty(), "there is no node or zone {place:?}; `nodes` lists them");
    Ok(nodes)
}

fn partition(cluster: &Cluster, place: &str, other: Option<&str>, one_way: bool) -> Result<String> {
    [place].into_iter().chain(other).try_for_each(|place| nodes_in(cluster, place).map(drop))?;
    cluster.change_network(|network| match other {
        None => network.isolate(&[place]),
        Some(other) if one_way => network.partition_one_way(place, other),
        Some(other) => network.partition(place, other),
    });
    Ok(cluster.partitions().join("\n"))
}

fn impair(cluster: &Cluster, place: &str, impairments: &[Impairment]) -> Result<String> {
    nodes_in(cluster, place)?;
    // What can be refused goes first, so that a refusal changes nothing.
    let (first, rest): (Vec<Impairment>, _) = impairments.iter().partition(|it| it.needs_wire());
    first.into_iter().chain(rest).try_for_each(|impairment| cluster.impair(place, impairment))?;
    Ok(cluster.partitions().join("\n"))
}

fn list(cluster: &Cluster) -> String {
    let row = |[id, client, pid, leads, state]: [String; 5]| format!("{id:<6}{client:<18}{pid:<9}{leads:<7}{state}");
    let heading = row(["node", "clients at", "pid", "leads", "state"].map(String::from));
    let nodes = cluster.members().into_iter().map(|node| {
        let pid = node.pid().map_or("-".to_owned(), |pid| pid.to_string());
        let leads = node.serving().map_or("-".to_owned(), |shards| shards.len().to_string());
        row([node.id().to_owned(), node.addresses().client.to_string(), pid, leads, node.state().to_string()])
    });
    [heading].into_iter().chain(nodes).chain(cluster.partitions()).collect::<Vec<_>>().join("\n")
}

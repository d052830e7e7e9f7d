//! How a node that is starting finds out what cluster it is in, and who it is there.
//!
//! It believes its own data directory first, so a restart needs nobody else. If that has nothing to say, it asks other
//! nodes. Only when none of them knows better does it take the cluster file for the truth.
//!
//! But silence shows nothing: those who know better may be down, and the shards that the file gives this node may have
//! moved long ago. So it founds none until a [roll call](call_the_roll) has been answered.

mod file;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use ed_raft::Index;
use edkv_cluster::{ClusterFile, Placement};
use edkv_secure::PeerTls;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use crate::node::Node;
use crate::placing::Host;
use crate::shard::Shard;
use crate::{Error, clock, peers};

/// How many others a node asks whether the cluster has changed.
const MAX_ASKED: usize = 8;
/// The pause between a new node's inquiries.
const JOIN_PAUSE: Duration = Duration::from_millis(250);
/// The pause between the rounds of a roll call. At a first start it delays the founding, so it is short.
const ROLL_PAUSE: Duration = Duration::from_millis(50);

/// Where a node looks for its cluster.
#[derive(Clone, Debug)]
pub enum Origin {
    /// In a cluster file. Its settings and its list of nodes hold only at the founding.
    File(Box<ClusterFile>),
    /// At the peer addresses of some running nodes, whose settings it inherits.
    Join(Vec<String>),
}

/// All that a node must know of its cluster to start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Charter {
    pub(crate) placement: Placement,
}

impl Charter {
    pub(crate) fn new(placement: &Placement) -> Self {
        Self { placement: placement.clone() }
    }

    /// The charter that node `id` should start with.
    pub(crate) async fn find(origin: &Origin, id: &str, data: &Path, tls: Option<&PeerTls>) -> Result<Self, Error> {
        let saved = Self::load(data)?;
        let is_restart = saved.is_some();
        let mut charter = match (origin, saved) {
            (Origin::Join(_), Some(saved)) => saved,
            (Origin::Join(addresses), None) => Self::join(addresses, id, tls).await,
            (Origin::File(file), saved) => {
                let placement = match saved {
                    Some(saved) => saved.placement,
                    None => wait_to_be_known(file, id, tls).await,
                };
                Self { placement }
            }
        };
        if is_restart && !matches!(origin, Origin::File(file) if file.node(id).is_some()) {
            charter.ask_for_addresses(id, tls).await;
        }
        if charter.placement.has_removed(id) { Err(Error::Removed(id.to_owned())) } else { Ok(charter) }
    }

    /// A node that no cluster file lists may have been given new addresses while it was down. Gossip could never tell
    /// it so, because that is sent to the new ones.
    async fn ask_for_addresses(&mut self, id: &str, tls: Option<&PeerTls>) {
        let Self { placement } = self;
        let others = placement.nodes.iter().filter(|other| other.id != id).map(|other| &other.peer);
        let later = ask_some(others, &placement.name, id, tls, placement.version + 1).await.into_values().flatten();
        let latest = later.filter(|later| later.identity == placement.identity).max_by_key(|later| later.version);
        if let Some(told) = latest.as_ref().and_then(|latest| latest.node_named(id)).cloned()
            && let Some(me) = placement.nodes.iter_mut().find(|node| node.id == id)
        {
            (me.client, me.peer, me.http) = (told.client, told.peer, told.http);
        }
    }

    /// Asks until some node has heard that `id` was added.
    async fn join(addresses: &[String], id: &str, tls: Option<&PeerTls>) -> Self {
        let mut complaints = vec![String::new(); addresses.len()];
        loop {
            for (address, last_complaint) in addresses.iter().zip(&mut complaints) {
                let complaint = match peers::inquire(address, tls, None, id, 0).await {
                    Ok(Some(charter)) if knows(&charter.placement, id) => return charter,
                    Ok(_) => format!("{address} knows of no node {id}; waiting for `edkv node add {id}`"),
                    Err(error) => format!("cannot join through the peer address {address}: {error}; trying again"),
                };
                if std::mem::replace(last_complaint, complaint) != *last_complaint {
                    tracing::warn!("{last_complaint}");
                }
            }
            tokio::time::sleep(JOIN_PAUSE).await;
        }
    }
}

fn knows(placement: &Placement, id: &str) -> bool {
    placement.node_named(id).is_some() || placement.has_removed(id)
}

/// A founder waits for nobody. A node that was added later is in no cluster file, and those who know of it may be down.
/// One that has only been written into the file must not take itself for a founder.
async fn wait_to_be_known(file: &ClusterFile, id: &str, tls: Option<&PeerTls>) -> Placement {
    let mut has_complained = false;
    loop {
        if let Some(placement) = ask_founders(file, id, tls).await.filter(|placement| knows(placement, id)) {
            return placement;
        }
        match (std::mem::replace(&mut has_complained, true), file.node(id)) {
            (true, _) => {}
            (false, None) => {
                tracing::warn!("the cluster file has no [[node]] whose id is {id:?}; waiting to hear that it was added")
            }
            (false, Some(_)) => tracing::warn!(
                "the nodes that are running began with another cluster file; waiting for `edkv node add {id}`, \
                 or if this node is no newcomer, start it with their file"
            ),
        }
        tokio::time::sleep(JOIN_PAUSE).await;
    }
}

/// The latest placement that some of the other founders have, or else the one that `file` gives.
///
/// Their word counts even for the founding placement, which another build may have dealt otherwise. But if they founded
/// it with other nodes or homes, the files differ, and that must show. There is none to go by if this file would
/// make a second cluster beside theirs.
async fn ask_founders(file: &ClusterFile, id: &str, tls: Option<&PeerTls>) -> Option<Placement> {
    let outline = |placement: &Placement| -> (Vec<_>, Vec<_>) {
        let nodes = placement.nodes.iter().map(|node| (node.id.clone(), node.zone.clone()));
        (nodes.collect(), placement.shards.iter().map(|placed| placed.home_zone.clone()).collect())
    };
    let ours = Placement::founding(file);
    let others = file.nodes.iter().filter(|other| other.id != id).map(|other| &other.peer);
    let theirs = ask_some(others, &file.name, id, tls, 0).await.into_values().flatten();
    let (credible, doubtful): (Vec<_>, Vec<_>) =
        theirs.partition(|placement| placement.version > 0 || outline(placement) == outline(&ours));
    let latest = credible.into_iter().max_by_key(|placement| placement.version).unwrap_or(ours);
    (latest.version > 0 || doubtful.iter().all(|other| other.identity == latest.identity)).then_some(latest)
}

/// Lets the node found its shards once it has the word of a majority of the cluster, or of [`MAX_ASKED`] others, that
/// they know of no later placement than it does. One that was founded with other nodes is no witness to that. A node
/// that has nothing to found asks nobody.
pub(crate) async fn call_the_roll(node: Arc<Node>) {
    let (mut present, mut strangers, mut is_first_round) = (BTreeSet::new(), BTreeSet::new(), true);
    while node.each_group(|shard| shard.replica().last().index == Index(0)).any(|is_blank| is_blank) {
        let placement = node.placement();
        if present.len() >= MAX_ASKED.min(placement.nodes.len() / 2) {
            let founded_here = placement.groups().filter(|(_, placed)| placed.founders.contains(&node.me.number));
            return founded_here.for_each(|(group, _)| _ = node.with_shard(group, Shard::allow_founding));
        }
        if std::mem::take(&mut is_first_round) {
            tracing::info!("this node has empty replicas; a new cluster serves once all of its nodes have started");
        } else {
            tokio::time::sleep(ROLL_PAUSE).await;
        }
        let others = placement.nodes.iter().filter(|other| other.number != node.me.number);
        let absent = others.map(|other| &other.peer).filter(|address| !present.contains(*address));
        let tls = node.security.peer_tls.as_ref();
        for (address, theirs) in ask_some(absent, &node.cluster_name, &node.me.id, tls, placement.version).await {
            if theirs.as_ref().is_none_or(|theirs| theirs.identity == placement.identity) {
                present.insert(address);
            } else if strangers.insert(address.clone()) {
                tracing::warn!("the cluster at {address} was founded with other nodes than this node's file lists");
            }
            theirs.into_iter().for_each(|placement| node.learn(placement));
        }
    }
}

/// Asks a random few of `addresses`, all at once. Returns those that answer, each with its placement if that is of
/// version `least` or later.
async fn ask_some(
    addresses: impl Iterator<Item = &String>,
    cluster: &str,
    id: &str,
    tls: Option<&PeerTls>,
    least: u64,
) -> BTreeMap<String, Option<Placement>> {
    let ask = |address: &String| {
        let (address, tls, cluster, id) = (address.clone(), tls.cloned(), cluster.to_owned(), id.to_owned());
        async move { Some((peers::inquire(&address, tls.as_ref(), Some(&cluster), &id, least).await.ok()?, address)) }
    };
    let asked = fastrand::Rng::with_seed(clock::entropy()).choose_multiple(addresses, MAX_ASKED);
    let answers = asked.into_iter().map(ask).collect::<JoinSet<_>>().join_all().await;
    let ours = answers.into_iter().flatten();
    ours.map(|(charter, address)| (address, charter.map(|charter| charter.placement))).collect()
}

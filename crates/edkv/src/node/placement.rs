//! Reading and changing the placement through any node that answers. No single node is relied on, since that node may
//! be the one being removed. A node of another cluster counts as silent.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use edkv_client::{Client, Connection, Error, NodeInfo, ShardInfo};
use edkv_cluster::{AdminOp, ClusterId, Node, NodeEntry, Placement};
use edkv_wire::resp::Reply;
use edkv_wire::{ErrorReply, META_GROUP};
use futures_util::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster_status::ClusterStatus;
use crate::remote::{Exit, Failure, is_forbidden};

/// A node that takes longer than this to answer is skipped. An attempt takes up to six round trips.
const NODE_TIMEOUT: Duration = Duration::from_millis(1200);
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// The minimum number of attempts to fetch the placement, even past the deadline. One silent node could use up the
/// whole time limit.
const LEAST_ASKED: usize = 5;

/// The latest placement that `seeds` and the meta group's nodes know. A node that was long
/// away may know none of the others, and while the meta group is down, the placement may have none of the nodes' addresses.
pub(crate) async fn latest(client: &Client, seeds: &[String], time_limit: Duration) -> Result<Placement, Failure> {
    let mut cluster = PlacementClient::new(client.clone(), time_limit);
    let told = join_all(seeds.iter().map(|seed| cluster.ask_at(seed, read_placement))).await;
    let has_our_id = |it: &Placement| it.all_ids().iter().any(|id| Some(id.to_string()) == client.cluster_id());
    let found = match told.into_iter().flatten().max_by_key(|it| (has_our_id(it), it.version)) {
        Some(found) => found,
        None => cluster.fetch().await?.0,
    };
    let told = join_all(found.holders(META_GROUP).map(|node| cluster.ask_at(&node.client, read_placement))).await;
    Ok(told.into_iter().flatten().fold(found.clone(), |latest, told| latest.replaced_by(told).unwrap_or(latest)))
}

pub(crate) struct PlacementClient {
    client: Client,
    time_limit: Duration,
    /// The nodes' client addresses. The first is asked next.
    addresses: VecDeque<String>,
    /// The newest placement version seen. Older placements are ignored.
    version: u64,
    /// Whether an operation submitted by this client is durable. From then on, no error may be reported as a plain
    /// failure.
    has_submitted: bool,
    /// See [`Self::outlast_ids`].
    first_id: Option<u64>,
}

impl PlacementClient {
    pub(crate) fn new(client: Client, time_limit: Duration) -> Self {
        let addresses = client.nodes().into_iter().map(|node| node.address).collect();
        Self { client, time_limit, addresses, version: 0, has_submitted: false, first_id: None }
    }

    /// From now on knows the nodes of the cluster in `placement` by its first id, since a change of role replaces its ids for
    /// clients.
    pub(crate) fn outlast_ids(&mut self, placement: &Placement) {
        self.first_id = Some(placement.first_id().0);
    }

    /// The same, before any placement has been fetched.
    pub(crate) fn outlast_ids_at_once(&mut self) {
        self.first_id = self.client.seed_cluster_id();
    }

    async fn connection_to(&self, address: &str) -> io::Result<Connection> {
        let mut node = self.client.connection_to_any_cluster(address).await?;
        let is_ours = self.is_ours(&mut node).await?;
        is_ours.then_some(node).ok_or_else(|| io::Error::other("the node is of another cluster"))
    }

    /// A primary may be deposed at any moment, and then stops showing the id that the client has taken. Its nodes still count,
    /// unless the operator has named that id. One that has never had the id does not, since it may have missed a recovery.
    async fn is_ours(&self, node: &mut Connection) -> io::Result<bool> {
        if self.first_id.is_some() {
            return Ok(node.cluster_id().await? == self.first_id);
        }
        let Some(taken) = self.client.cluster_id() else { return Ok(true) };
        let is_taken = |id: ClusterId| id.to_string() == taken;
        if node.cluster_ids().await?.into_iter().map(ClusterId).any(is_taken) {
            return Ok(true);
        }
        Ok(self.client.named_cluster_id().is_none()
            && node.cluster_id().await? == self.client.seed_cluster_id()
            && replaced_ids(&read_placement(node).await?).any(is_taken))
    }

    /// Sends `op` to the meta group's leader repeatedly, until the operation is durable. It takes effect at most once.
    pub(crate) async fn submit(&mut self, op: &AdminOp) -> Result<(), Failure> {
        let next = match op {
            AdminOp::Finalize { .. } => "Give it again to finish it. Until then, roll no node back.",
            AdminOp::Split(_) | AdminOp::Role(_) | AdminOp::Region(_) => "Give the command again to finish it.",
            _ => "Give it again to finish it, or the opposite operation to cancel it.",
        };
        let (op, deadline) = (serde_json::to_string(op).expect("it is plain data"), self.deadline());
        // `kept` is the connection that was last told `PENDING`.
        let (id, mut after, mut is_pending, mut kept) = (fastrand::u64(..).to_string(), None, false, None);
        while Instant::now() < deadline {
            // With a ticket, an attempt that the network delays cannot land after a later operation.
            let attempt = async {
                let mut node = match kept.take() {
                    Some(node) => node,
                    None => self.connection_to(&self.addresses[0]).await?,
                };
                let after = match &after {
                    Some(after) => after,
                    None => &*after.insert(read_placement(&mut node).await?.version.to_string()),
                };
                node.call(&["ED.TICKET"]).await?;
                let reply = node.call(&["ED.PLACE", &op, &id, after]).await?;
                kept = matches!(reply, Reply::Simple(_)).then_some(node);
                io::Result::Ok(reply)
            };
            let reply = timeout(NODE_TIMEOUT, attempt).await.unwrap_or_else(|late| Err(late.into()));
            is_pending = matches!(reply, Ok(Reply::Simple(_)));
            match reply {
                Ok(Reply::Int(version)) => {
                    (self.version, self.has_submitted) = (version.unsigned_abs(), true);
                    return Ok(());
                }
                Ok(Reply::Error(ErrorReply::Moved { address, .. })) => {
                    // The sender goes last. It may be cut off, and would name the same node again.
                    self.addresses.rotate_left(1);
                    self.addresses.retain(|other| *other != address);
                    self.addresses.push_front(address);
                }
                Ok(Reply::Error(error)) if !error.is_refusal() => return Err(Error::Rejected(error).into()),
                // `PENDING`: the leader has accepted the operation, which is not durable yet.
                Ok(Reply::Simple(_)) => {}
                Err(error) if after.is_none() && is_forbidden(&error) => {
                    return Err(Failure::forbidden(&error.to_string()));
                }
                Ok(_) | Err(_) => self.addresses.rotate_left(1),
            }
            sleep(RETRY_PAUSE).await;
        }
        let (why, shown) = match is_pending {
            true => ("the meta group's leader has not made the operation durable in time", "what holds it up"),
            false => ("no majority of the meta group's nodes answers", "which nodes are missing"),
        };
        let why = format!("{why}, so the operation may or may not take effect");
        Err(Failure::new(Exit::Unknown, &why, &format!("{next} `edkv status` shows {shown}.")))
    }

    /// Learns the latest placement version. A single node may not have heard of the last operation yet, and would
    /// report that all moves are done. The meta group's leader has the latest version, so ask every replica of the meta
    /// group.
    pub(crate) async fn catch_up(&mut self) -> Result<(), Failure> {
        let (placement, _) = self.fetch().await?;
        for node in placement.holders(META_GROUP) {
            if let Ok(theirs) = self.ask_at(&node.client, read_placement).await {
                self.version = self.version.max(theirs.version);
            }
        }
        Ok(())
    }

    /// Fetches the placement, and the leader of each shard.
    pub(crate) async fn fetch(&mut self) -> Result<(Placement, Vec<ShardInfo>), Failure> {
        let (deadline, mut asked, mut refusal) = (self.deadline(), 0, None);
        while asked < LEAST_ASKED || Instant::now() < deadline {
            asked += 1;
            let fetch = async |node: &mut Connection| Ok((read_placement(node).await?, node.shards().await?));
            match self.ask(fetch).await {
                Ok((placement, shards)) if placement.version >= self.version => {
                    self.version = placement.version;
                    // Ask a random node next time, so that one partitioned node cannot make progress appear stalled.
                    self.addresses = placement.nodes.iter().map(|node| node.client.clone()).collect();
                    self.addresses.rotate_left(fastrand::usize(..placement.nodes.len()));
                    return Ok((placement, shards));
                }
                outcome => refusal = outcome.err().filter(is_forbidden).or(refusal),
            }
            self.addresses.rotate_left(1);
            sleep(RETRY_PAUSE).await;
        }
        Err(match (self.has_submitted, refusal) {
            (false, Some(refusal)) => Failure::forbidden(&refusal.to_string()),
            (true, _) => Failure::new(
                Exit::Unknown,
                "the operation is in force, but no node answers, so how far its moves have got is unknown",
                "They go on, and `edkv node progress` shows them. The opposite operation undoes them.",
            ),
            (false, None) => {
                Failure::new(Exit::Failed, "no node answers", "Any moves go on, and `edkv node progress` shows them.")
            }
        })
    }

    /// Rejects new addresses for a node that is still running at its old ones, because the node would announce the old
    /// addresses again.
    ///
    /// Returns whether the node is new to the cluster.
    pub(crate) async fn check_addresses(&mut self, wanted: &NodeEntry) -> Result<bool, Failure> {
        let (placement, _) = self.fetch().await?;
        match placement.node_named(&wanted.id) {
            Some(node)
                if node.zone == wanted.zone && node.entry() != *wanted && self.runs_elsewhere(node, wanted).await =>
            {
                Err(Failure::new(
                    Exit::BadInput,
                    &format!("{} is running at other addresses, so nothing changed", node.id),
                    "Give it the new addresses in its cluster file, and restart it. If no file lists it, stop it first.",
                ))
            }
            known => Ok(known.is_none()),
        }
    }

    /// A node that has kept its client address answers there although it has restarted with the `wanted` peer address.
    async fn runs_elsewhere(&self, listed: &Node, wanted: &NodeEntry) -> bool {
        let has_moved =
            async |node: &mut Connection| Ok(node.status().await?.announced_peer.as_ref() == Some(&wanted.peer));
        self.answers_at(&listed.client).await
            && !(listed.client == wanted.client && self.ask_at(&listed.client, has_moved).await.unwrap_or(false))
    }

    pub(crate) async fn status(&self) -> ClusterStatus {
        ClusterStatus::take(&self.client, self.time_limit).await
    }

    /// Like [`Self::status`], for the nodes and shards of `placement`, which the client may not know yet.
    pub(crate) async fn status_of(&self, placement: &Placement) -> ClusterStatus {
        let info = |Node { id, zone, client, .. }: &Node| NodeInfo {
            id: id.clone(),
            zone: zone.clone(),
            address: client.clone(),
            replica: None,
        };
        let asked = ClusterStatus::ask(&self.client, placement.nodes.iter().map(info).collect(), self.time_limit).await;
        ClusterStatus::of(asked.nodes, placement.slots.shard_count(), self.client.named_cluster_id())
    }

    /// Whether a node is running at this client address.
    pub(crate) async fn answers_at(&self, address: &str) -> bool {
        self.ask_at(address, read_placement).await.is_ok()
    }

    fn deadline(&self) -> Instant {
        Instant::now() + self.time_limit
    }

    async fn ask<T>(&self, question: impl AsyncFnOnce(&mut Connection) -> io::Result<T>) -> io::Result<T> {
        self.ask_at(&self.addresses[0], question).await
    }

    async fn ask_at<T>(
        &self,
        address: &str,
        question: impl AsyncFnOnce(&mut Connection) -> io::Result<T>,
    ) -> io::Result<T> {
        timeout(NODE_TIMEOUT, async { question(&mut self.connection_to(address).await?).await }).await?
    }
}

/// The ids that the cluster showed to its clients before a change of role.
fn replaced_ids(placement: &Placement) -> impl Iterator<Item = ClusterId> {
    let reigns = placement.settings.regions.ancestry().iter().map(|id| ClusterId(id.0.get()));
    let shown = placement.ids_for_clients();
    placement.all_ids().into_iter().chain(reigns).filter(move |id| !shown.contains(id))
}

async fn read_placement(node: &mut Connection) -> io::Result<Placement> {
    match node.call(&["ED.PLACEMENT"]).await? {
        Reply::Error(error) => Err(io::Error::other(format!("ED.PLACEMENT was answered with \"{error}\""))),
        reply => Ok(serde_json::from_slice(reply.as_bytes().unwrap_or_default())?),
    }
}

//! Asking every node about itself, and working out from the answers how each shard stands.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use edkv_client::{Client, NodeInfo};
use edkv_wire::status::{DiskStatus, NodeStatus, ReplicaStatus};
use serde::Serialize;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use crate::text::gather;

/// How many nodes are asked at once: well within the usual limit of 1,024 open files.
const MAX_ASKING: usize = 128;
/// A node that takes longer than this to describe itself counts as down.
const NODE_PATIENCE: Duration = Duration::from_secs(2);
/// NTP keeps clocks far closer than this. The alert `EdkvClockSkew` has the same bound.
const NOTABLE_SKEW_MS: u64 = 1000;

/// What the nodes said, each at a slightly different moment.
pub(crate) struct Survey {
    pub(crate) nodes: Vec<Node>,
    /// The number of shards, which is also the registry's number as a group.
    pub(crate) shards: u32,
    /// For each group, the places in `nodes` of those that have a replica of it.
    holders: Vec<Vec<usize>>,
}

#[derive(Serialize)]
pub(crate) struct Node {
    #[serde(flatten)]
    pub(crate) info: NodeInfo,
    pub(crate) status: Option<NodeStatus>,
    /// Why there is no status, if nothing answered.
    pub(crate) error: Option<String>,
    /// Why there is none, if some other node answered: which one, and what to do about it.
    pub(crate) impostor: Option<String>,
}

/// One replica that answered.
#[derive(Clone, Copy)]
pub(crate) struct Replica<'a> {
    pub(crate) node: &'a NodeInfo,
    pub(crate) state: &'a ReplicaStatus,
}

/// Whether a group can go on without an operator.
#[derive(PartialEq, Eq)]
pub(crate) enum Outlook {
    /// It has a leader.
    Led,
    /// It has one, but the replicas that answered make no quorum. Unless others answer that leader, it will step down.
    Lapsing,
    /// The replicas that answered make a quorum.
    Electing,
    /// They do not. These voters are missing.
    Waiting(Vec<String>),
    /// These voters are missing, and those that answered hold nothing, as at a first start.
    Blank(Vec<String>),
    /// Half or more of its disks are known to have lost data.
    DisksLost,
}

impl Survey {
    pub(crate) async fn take(client: &Client, timeout: Duration) -> Self {
        let turns = Arc::new(Semaphore::new(MAX_ASKING));
        let ask = |(place, info): (usize, NodeInfo)| {
            let (turns, client) = (turns.clone(), client.clone());
            async move {
                let _turn = turns.acquire().await;
                let asking = async { client.connection_to(&info.address).await?.status().await };
                let answer = tokio::time::timeout(timeout.min(NODE_PATIENCE), asking)
                    .await
                    .unwrap_or_else(|late| Err(late.into()));
                (
                    place,
                    Node {
                        info,
                        error: answer.as_ref().err().map(ToString::to_string),
                        status: answer.ok(),
                        impostor: None,
                    },
                )
            }
        };
        let asking: JoinSet<_> = client.nodes().into_iter().enumerate().map(ask).collect();
        Self::of(BTreeMap::from_iter(asking.join_all().await).into_values().collect(), client.shard_count())
    }

    pub(crate) fn of(mut nodes: Vec<Node>, shards: u32) -> Self {
        let mut counts = BTreeMap::<String, usize>::new();
        let ids = nodes.iter().filter_map(|node| node.status.as_ref()?.cluster_id.clone());
        ids.for_each(|id| *counts.entry(id).or_default() += 1);
        if let Some((commonest, _)) = counts.into_iter().max_by_key(|&(_, count)| count) {
            nodes.iter_mut().for_each(|node| node.disregard_unless_of(&commonest));
        }
        let mut holders = vec![Vec::new(); shards as usize + 1];
        for (place, node) in nodes.iter().enumerate() {
            for replica in node.groups().filter(|replica| replica.shard <= shards) {
                holders[replica.shard as usize].push(place);
            }
        }
        Self { nodes, shards, holders }
    }

    /// The cluster's name.
    pub(crate) fn cluster(&self) -> &str {
        self.any_status().map_or("", |status| &status.cluster)
    }

    /// The cluster's id, in hex.
    pub(crate) fn cluster_id(&self) -> &str {
        self.any_status().and_then(|status| status.cluster_id.as_deref()).unwrap_or_default()
    }

    /// How many replicas each group should have.
    pub(crate) fn copies(&self) -> usize {
        self.any_status().map_or(1, |status| status.copies)
    }

    pub(crate) fn replicas(&self, group: u32) -> impl Iterator<Item = Replica<'_>> {
        let nodes = self.holders.get(group as usize).into_iter().flatten().map(|&place| &self.nodes[place]);
        nodes.filter_map(move |node| {
            Some(Replica { node: &node.info, state: node.groups().find(|it| it.shard == group)? })
        })
    }

    /// The replica that serves. Two may have said so, and then the later epoch is the one to believe.
    pub(crate) fn leader(&self, group: u32) -> Option<Replica<'_>> {
        self.replicas(group).filter(|replica| replica.state.serving).max_by_key(|replica| replica.state.epoch)
    }

    /// The replica of the latest history whose log goes furthest.
    pub(crate) fn best(&self, group: u32) -> Option<Replica<'_>> {
        self.replicas(group).max_by_key(|Replica { state, .. }| {
            (state.refounded_in, state.last_term, state.last_index, state.commit_index, state.is_home)
        })
    }

    pub(crate) fn outlook(&self, group: u32) -> Outlook {
        let Some(Replica { state: best, .. }) = self.best(group) else { return Outlook::Waiting(Vec::new()) };
        let shares_history =
            |replica: &Replica| replica.state.history.is_none() || replica.state.history == best.history;
        let voters: Vec<_> =
            self.replicas(group).filter(|it| shares_history(it) && best.voters.contains(&it.node.id)).collect();
        let count = |is: fn(&ReplicaStatus) -> bool| voters.iter().filter(|voter| is(voter.state)).count();
        let mut missing = best.voters.clone();
        missing.retain(|id| voters.iter().all(|voter| voter.node.id != *id));

        let is_forgotten = best.history.is_some() && 2 * count(|it| it.has_forgotten) >= best.voters.len();
        // Only all of its founders together can begin a shard, and one that has moved has lost some of them.
        let can_begin = best.history.is_some() || count(|it| !it.voters.is_empty()) >= self.copies();
        let is_whole = missing.is_empty() && !voters.is_empty() && can_begin;
        let is_quorum = 2 * count(|it| it.proved) > best.voters.len() || is_whole;
        if is_forgotten || count(|it| it.suspects_data_loss) > 0 {
            Outlook::DisksLost
        } else if count(|it| it.leader.is_some()) > 0 {
            if is_quorum { Outlook::Led } else { Outlook::Lapsing }
        } else if is_quorum {
            Outlook::Electing
        } else if best.history.is_none() && !missing.is_empty() {
            Outlook::Blank(missing)
        } else {
            Outlook::Waiting(missing)
        }
    }

    /// What a replica says is wrong, unless it has not seen that disks are lost, and would say to start running nodes.
    fn remark(&self, replica: &ReplicaStatus) -> Option<String> {
        let is_misled = || !replica.suspects_data_loss && matches!(self.outlook(replica.shard), Outlook::DisksLost);
        replica.problem.clone().filter(|_| !is_misled())
    }

    /// All that is wrong, and what to do about it.
    pub(crate) fn problems(&self) -> Vec<String> {
        let unserved = (0..self.shards).filter(|&shard| self.leader(shard).is_none());
        let advice = unserved.map(|shard| (shard, self.outlook(shard).advice()));
        let mut problems: Vec<_> = gather(advice).map(|advice| format!("Nobody serves {advice}")).collect();
        if self.leader(self.shards).is_none() {
            let advice = self.outlook(self.shards).advice();
            problems.push(format!("Nobody leads the registry, so nodes cannot be added or removed: {advice}"));
        }
        for node in &self.nodes {
            let NodeInfo { id, address, .. } = &node.info;
            if let Some(error) = &node.error {
                problems
                    .push(format!("Node {id} does not answer at {address} ({error}). Start it, or check the network."));
            }
            problems.extend(node.clock_problem());
            problems.extend(node.impostor.iter().map(|who| format!("At the address of {id}, {address}, {who}")));
            problems
                .extend(node.status.iter().flat_map(|it| &it.problems).map(|problem| format!("On {id}, {problem}")));
            if node.is_disk_full() {
                problems.push(format!("On {id}, {}.", DiskStatus::ADVICE));
            }
            let remarks = node.replicas().filter_map(|replica| Some((replica.shard, self.remark(replica)?)));
            problems.extend(gather(remarks).map(|remark| format!("On {id}, {remark}")));
            let registry = node.status.iter().filter_map(|status| self.remark(status.registry.as_ref()?));
            problems.extend(registry.map(|problem| format!("On {id}, the registry: {problem}")));
        }
        problems
    }

    fn any_status(&self) -> Option<&NodeStatus> {
        self.nodes.iter().filter_map(|node| node.status.as_ref()).max_by_key(|status| status.cluster_id.is_some())
    }
}

impl Outlook {
    /// For a group that nobody serves.
    pub(crate) fn advice(&self) -> String {
        match self {
            Self::Led | Self::Lapsing => "its leader is not serving at the moment; see what its replicas say.".into(),
            Self::Electing => {
                "enough replicas are running to elect a leader. If this lasts, check the network between them.".into()
            }
            Self::Waiting(missing) => format!(
                "too few replicas are running with disks known to be current. Start {}. If those disks are gone for \
                 good, `edkv recover` goes on without them, and may lose synced puts.",
                if missing.is_empty() { "its nodes".to_owned() } else { missing.join(" and ") }
            ),
            Self::Blank(missing) => format!(
                "the running replicas hold nothing. A new cluster serves once all of its nodes have started, so start \
                 {}. If it is not new, those nodes have whatever is left of the data.",
                missing.join(" and ")
            ),
            Self::DisksLost => "half or more of its disks have lost data. Put one of them back if you can. If not, \
                `edkv recover` goes on from what is left, and may lose synced puts."
                .into(),
        }
    }
}

impl Node {
    /// Its replicas of shards.
    pub(crate) fn replicas(&self) -> impl Iterator<Item = &ReplicaStatus> {
        self.status.iter().flat_map(|status| &status.replicas)
    }

    pub(crate) fn serving(&self) -> impl Iterator<Item = &ReplicaStatus> {
        self.replicas().filter(|replica| replica.serving)
    }

    pub(crate) fn is_disk_full(&self) -> bool {
        self.status.as_ref().is_some_and(|status| status.disk.is_full)
    }

    pub(crate) fn is_ready(&self) -> bool {
        self.status.as_ref().is_some_and(|status| status.ready)
    }

    pub(crate) fn state(&self) -> &'static str {
        match self.status.as_ref().map(|status| (status.ready, status.draining)) {
            None if self.impostor.is_some() => "wrong node",
            None => "down",
            Some(_) if self.status.as_ref().is_some_and(|status| status.cluster_id.is_none()) => "waiting to join",
            Some((true, false)) => "ready",
            Some((true, true)) => "ready, draining",
            Some((false, false)) => "not ready",
            Some((false, true)) => "not ready, draining",
        }
    }

    fn clock_problem(&self) -> Option<String> {
        let skew_ms = self.status.as_ref()?.clock_skew_ms;
        let by = humantime::format_duration(Duration::from_secs((skew_ms.unsigned_abs() + 500) / 1000));
        let (id, way) = (&self.info.id, if skew_ms > 0 { "ahead of" } else { "behind" });
        (skew_ms.unsigned_abs() > NOTABLE_SKEW_MS).then(|| {
            format!(
                "The wall clock of {id} is {by} {way} the other replicas' clocks. Keys expire by the majority's time, \
                 so correct it before another goes wrong."
            )
        })
    }

    /// Drops a status that is of another node, or of another cluster than the one with this id.
    fn disregard_unless_of(&mut self, cluster_id: &str) {
        self.impostor = self.status.as_ref().and_then(|status| match status.cluster_id.as_deref() {
            Some(other) if other != cluster_id => Some(format!(
                "runs a node of another cluster, whose id is {other} and not {cluster_id}. They exchange nothing. Give \
                 the node its own data directory back, or move that one away to have it rebuilt."
            )),
            _ => (status.node != self.info.id).then(|| format!("runs node {}. Check the addresses.", status.node)),
        });
        self.status.take_if(|_| self.impostor.is_some());
    }

    fn groups(&self) -> impl Iterator<Item = &ReplicaStatus> {
        self.replicas().chain(self.status.iter().flat_map(|status| &status.registry))
    }
}

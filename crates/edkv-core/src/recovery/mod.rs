//! `edkv recover`: restarting a group that has no quorum from its best replica, from a backup, or empty. This module
//! has both the command's side and the node's side. Neither does I/O, so the simulator runs both.
//!
//! ```text
//!  describe ──▶ plan ──▶ the operator ──▶ fence a ──▶ describe ──▶ one replica begins ──▶ wait until
//!  every node            confirms         majority    again        the new history        it serves
//!                                            │           │                  ▲
//!                                            └─ failure ─┴─▶ lift the fences └─ no way back from here
//! ```
//!
//! The meta group is recovered first, because only the meta group knows for certain which nodes hold a shard. Once it
//! has been recovered nobody does, so any silent node counts as a possible holder.

mod command;
mod plan;
mod quorum_status;
#[cfg(test)]
mod tests;
mod view;

use std::collections::BTreeSet;

use ed_raft::{HistoryId, NodeId, Term};
use edkv_cluster::{ClusterId, Placement};
use edkv_wire::status::ReplicaStatus;
use serde::{Deserialize, Serialize};

pub use self::command::{Chunks, Command, Environment, Failure, Recovered};
pub use self::plan::{Options, Planned, Problem, Source};
pub use self::quorum_status::{QuorumStatus, is_pending};
use crate::rebalance::Host;
use crate::replica::{Now, Shard, StepError};

/// A request from the command to a node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// The intended cluster and node. Another node may have taken over the address.
    to: (ClusterId, u32),
    body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Body {
    /// Asks for a [`Description`]. Holds the command's version of the placement.
    Describe(u64),
    /// Gives the node a later placement.
    Learn(Box<Placement>),
    /// Steps to take, each with its group and its recovery's generation.
    Steps(Vec<(u32, Term, Step)>),
}

/// One step at one replica. Duplicate and late steps are safe.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Step {
    Fence(HistoryId),
    LiftFence,
    BeginFromReplica,
    BeginRestore,
    RestoreKeys {
        before: u64,
        #[serde(with = "serde_bytes")]
        chunk: Vec<u8>,
    },
    FinishRestore {
        chunks: u64,
    },
}

/// A node's reply to a [`Request`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reply(Answer);

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Answer {
    WrongNode,
    Description(Description),
    Steps(Vec<Result<(), StepError>>),
    /// From a node that has heard of nodes which its placement does not list. Holds their ids.
    DescriptionAndUnlisted(Description, BTreeSet<String>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Description {
    version: u64,
    /// The node's placement, if it is later than the command's.
    placement: Option<Box<Placement>>,
    #[serde(with = "as_json")]
    replicas: Vec<ReplicaStatus>,
    /// For each group, the latest epoch known from gossip.
    epochs: Vec<Term>,
    /// The version of the placement on the node's disk.
    saved: u64,
}

/// A status may gain fields in any release, which JSON allows and postcard does not.
mod as_json {
    use edkv_wire::status::ReplicaStatus;
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

    pub(super) fn serialize<S: Serializer>(replicas: &[ReplicaStatus], serializer: S) -> Result<S::Ok, S::Error> {
        serde_json::to_string(replicas).map_err(ser::Error::custom)?.serialize(serializer)
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<ReplicaStatus>, D::Error> {
        serde_json::from_str(&String::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}

impl Request {
    /// The changes that the request makes, each with its group, for the node's log. Omits chunks of keys and queries.
    pub fn actions(&self) -> impl Iterator<Item = (u32, &'static str)> {
        let steps = if let Body::Steps(steps) = &self.body { &steps[..] } else { &[] };
        steps.iter().filter_map(|(group, _, step)| match step {
            Step::Fence(_) => Some((*group, "fenced the replica for a recovery")),
            Step::LiftFence => Some((*group, "cancelled any recovery of the replica")),
            Step::BeginFromReplica => Some((*group, "began a new history from this node's replica")),
            Step::FinishRestore { chunks: 0 } => Some((*group, "began a new history with no keys")),
            Step::FinishRestore { .. } => Some((*group, "began a new history from a backup")),
            Step::BeginRestore | Step::RestoreKeys { .. } => None,
        })
    }

    /// Carries out the request on `host`. `saved` is the version of the placement on the host's disk. `heard_of`
    /// has the id of each node that the host has any other sign of, such as a call that it refused.
    pub fn handle(&self, host: &impl Host, saved: u64, mut heard_of: BTreeSet<String>) -> Reply {
        let placement = host.placement();
        Reply(match &self.body {
            _ if self.to != (placement.cluster_id, host.id().0) => Answer::WrongNode,
            Body::Describe(known) => {
                let description = describe(host, &placement, *known, saved);
                heard_of.retain(|id| placement.is_stranger(id));
                match heard_of.is_empty() {
                    true => Answer::Description(description),
                    false => Answer::DescriptionAndUnlisted(description, heard_of),
                }
            }
            Body::Learn(later) => {
                placement.replaced_by(Placement::clone(later)).into_iter().for_each(|later| host.learn(later));
                Answer::Steps(Vec::new())
            }
            Body::Steps(steps) => {
                // A node that has just learnt of a group will start its replica shortly.
                let take = |(group, generation, step): &(u32, Term, Step)| {
                    let outcome = host.with_shard(*group, |shard| step.take(shard, host.now(), *generation));
                    outcome.unwrap_or(Err(StepError::Busy))
                };
                Answer::Steps(steps.iter().map(take).collect())
            }
        })
    }
}

impl Reply {
    /// Whether this is a reply to steps, all of which succeeded.
    pub fn is_success(&self) -> bool {
        matches!(&self.0, Answer::Steps(outcomes) if outcomes.iter().all(Result::is_ok))
    }
}

/// An upper bound on generations, so that one fits in a placement's version. Elections never reach it.
const UNREACHABLE_GENERATION: Term = Term(Placement::GENERATIONS);

impl Step {
    fn take(&self, shard: &mut Shard, now: Now, generation: Term) -> Result<(), StepError> {
        match self {
            _ if generation >= UNREACHABLE_GENERATION => Err(StepError::Outdated),
            Self::Fence(history) => shard.fence(now, generation, *history),
            Self::LiftFence => shard.lift_fence(now, generation),
            Self::BeginFromReplica => shard.force_new_history(now, generation),
            Self::BeginRestore => shard.begin_restore(now, generation),
            Self::RestoreKeys { before, chunk } => shard.restore_keys(now, generation, *before, chunk),
            Self::FinishRestore { chunks } => shard.finish_restore(now, generation, *chunks),
        }
    }
}

fn describe(host: &impl Host, placement: &Placement, known: u64, saved: u64) -> Description {
    let name_of = |id: NodeId| placement.id_of(id.0).map(str::to_owned);
    let groups = || placement.groups().map(|(group, _)| group);
    Description {
        version: placement.version,
        placement: (placement.version > known).then(|| Box::new(placement.clone())),
        replicas: groups().filter_map(|group| host.with_shard(group, |it| it.status(host.now(), name_of))).collect(),
        epochs: groups()
            .map(|group| host.leaders().of(group).map_or(Term(0), |leader_info| leader_info.epoch))
            .collect(),
        saved,
    }
}

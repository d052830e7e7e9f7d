//! What `edkv recover` asks of a node, as `ED.RECOVER`, and how the node answers. A request that is repeated or late does
//! no harm.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ed_raft::{NodeId, Term};
use edkv_cluster::{ClusterId, Overtaken, Placement, RecoveryStep};
use edkv_wire::status::ReplicaStatus;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::desk::Adoption;
use super::returned_keys::take_keys_of;
use super::rules::LoggedRules;
use super::{Seed, Successor, known_version, may_adopt};
use crate::rebalance::{Host, submit_recovery_step, unlisted_descendants};
use crate::replica::Shard;

/// Once a reply holds this many bytes of keys, its other steps are [`StepError::Busy`].
const MAX_REPLY_BYTES: usize = 2 << 20;

/// A request from the command to a node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// The intended cluster, by its first id, and node. Another node may have taken over the address.
    pub(super) to: (ClusterId, u32),
    pub(super) body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Body {
    /// Asks for a [`Description`]. Holds the version of each cluster's placement that the command has.
    Describe(BTreeMap<ClusterId, u64>),
    /// Gives the node a later placement of its cluster, or another cluster's, whose [durable keys](take_keys_of) it is to take up.
    Learn(Box<Placement>),
    /// Steps to take, each with its group.
    Steps(Vec<(u32, Step)>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Step {
    /// Moves the node to the cluster of `placement`. `token` and `version` are from the node's description.
    Adopt {
        token: u64,
        version: u64,
        placement: Box<Placement>,
        seed: Option<Seed>,
    },
    /// For the leader of the meta group of this cluster. Succeeds once the change is durable.
    Commit(ClusterId, RecoveryStep),
    /// Asks for the chunk of a closed replica's keys that follows `before` earlier ones.
    Read {
        run: ClusterId,
        before: u64,
    },
    BeginSeed(Seed),
    AddKeys {
        run: ClusterId,
        before: u64,
        chunk: ByteBuf,
    },
    /// Succeeds once the seed is on disk.
    FinishSeed {
        run: ClusterId,
        chunks: u64,
    },
}

/// Why a node refused a step of a recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum StepError {
    /// Send the same step again shortly.
    #[error("it did not finish in time; see its log")]
    Busy,
    /// The step is of a run that something later has voided.
    #[error("a later change or another recovery has reached it")]
    Outdated,
    /// The node lacks the earlier steps.
    #[error("it has restarted meanwhile")]
    Interrupted,
    /// The seed was dropped, because it does not fit on the disk.
    #[error("its disk is too full for a second copy of the keys")]
    DiskFull,
    /// The seed was dropped, because its keys would not fit in memory.
    #[error("the keys do not fit in its memory; raise max_memory with `edkv config set`")]
    NoMemory,
    /// The seed was dropped, because its keys are damaged or of a later cluster version.
    #[error("it cannot read the keys")]
    Unreadable,
}

/// A node's reply to a [`Request`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reply(pub(super) Answer);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Answer {
    WrongNode,
    Description(Box<Description>),
    /// The bytes are those of a [`Step::Read`], and are otherwise empty.
    Steps(Vec<Result<ByteBuf, StepError>>),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Description {
    pub(super) cluster: ClusterId,
    pub(super) version: u64,
    /// The node's placement, if the command lacks it.
    pub(super) placement: Option<Box<Placement>>,
    /// The id that the node's cluster file names.
    pub(super) required_id: Option<ClusterId>,
    pub(super) strangers: Strangers,
    pub(super) successor: Option<Successor>,
    pub(super) token: u64,
    pub(super) disk_incarnation: u64,
    /// Sorted by group.
    #[serde(with = "as_json")]
    pub(super) replicas: Vec<ReplicaStatus>,
    /// By group, the run that has [closed](Shard::closed_by) the replica.
    pub(super) closed: BTreeMap<u32, ClusterId>,
    /// By group, the latest epoch known from gossip.
    pub(super) epochs: BTreeMap<u32, Term>,
    /// No replica has a member with this number or a higher one.
    pub(super) numbers: u32,
    /// No replica has granted a longer lease.
    pub(super) lease: Duration,
    /// The node's wall clock, which helps to [date](edkv_cluster::Founding::at) a refounding.
    pub(super) unix_ms: u64,
}

/// The nodes that one node has some sign of, and that its placement has never had. A later placement may have them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Strangers {
    /// One that keeps calling.
    pub calling: Option<String>,
    /// Those of its cluster file, of the placements that its machine has lost, and of earlier calls.
    pub heard_of: BTreeSet<String>,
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
    /// The changes that the request has made, according to `reply`, for the node's log.
    pub fn actions(&self, reply: &Reply) -> Vec<String> {
        let (Body::Steps(steps), Answer::Steps(outcomes)) = (&self.body, &reply.0) else { return Vec::new() };
        let done = steps.iter().zip(outcomes).filter(|(_, outcome)| outcome.is_ok());
        let describe = |((group, step), _): (&(u32, Step), _)| match step {
            Step::Adopt { placement, .. } => Some(format!("moved this node to cluster {}", placement.cluster_id)),
            Step::Commit(_, RecoveryStep::Close { id, shards }) => {
                Some(format!("closed shards {:?} for recovery {id}", Vec::from_iter(shards.iter().map(|it| it.0))))
            }
            Step::Commit(_, RecoveryStep::Open { id, shards }) => {
                Some(format!("opened shards {shards:?} with the new history {id}"))
            }
            Step::FinishSeed { run, .. } => Some(format!("stored a seed of shard {group} for recovery {run}")),
            Step::Read { .. } | Step::BeginSeed(_) | Step::AddKeys { .. } => None,
        };
        done.filter_map(describe).collect()
    }

    /// Carries out the request on `host`.
    pub fn handle(&self, host: &impl Host, strangers: impl FnOnce() -> Strangers) -> Reply {
        // An adoption changes the placement first, so a token that is read first is never too new for the placement.
        let (token, placement) = (host.desk().token(), host.placement());
        Reply(match &self.body {
            _ if self.to != (placement.first_id(), host.id().0) => Answer::WrongNode,
            Body::Describe(known) => {
                let described = describe(host, &placement, known, token);
                Answer::Description(Box::new(Description { strangers: strangers(), ..described }))
            }
            Body::Learn(later) => {
                take_keys_of(host, later);
                placement.replaced_by(Placement::clone(later)).into_iter().for_each(|later| host.learn(later));
                Answer::Steps(Vec::new())
            }
            Body::Steps(steps) => {
                let mut bytes = 0;
                let take = |(group, step): &(u32, Step)| {
                    let outcome = if bytes < MAX_REPLY_BYTES { step.take(host, *group) } else { Err(StepError::Busy) };
                    outcome.inspect(|chunk| bytes += chunk.len()).map(ByteBuf::from)
                };
                Answer::Steps(steps.iter().map(take).collect())
            }
        })
    }
}

impl Step {
    /// The size of the keys in the step.
    pub(super) fn bytes(&self) -> usize {
        if let Self::AddKeys { chunk, .. } = self { chunk.len() } else { 0 }
    }

    fn take(&self, host: &impl Host, group: u32) -> Result<Vec<u8>, StepError> {
        let desk = host.desk();
        match self {
            _ if !host.placement().has_group(group) => Err(StepError::Outdated),
            Self::Read { run, before } => return desk.read(host, group, *run, *before),
            Self::Adopt { token, version, placement, seed } => {
                adopt(host, (*token, *version), placement, seed.as_ref())
            }
            Self::Commit(cluster, step) => match submit_recovery_step(host, *cluster, step) {
                Ok(true) => Ok(()),
                Ok(false) => Err(StepError::Busy),
                Err(Overtaken(_)) => Err(StepError::Outdated),
            },
            Self::BeginSeed(seed) => desk.begin(host, group, seed),
            Self::AddKeys { run, before, chunk } => desk.add(group, *run, *before, chunk),
            Self::FinishSeed { run, chunks } => desk.finish(group, *run, *chunks),
        }
        .map(|()| Vec::new())
    }
}

/// The operator has agreed to give up the node's placement as it was described, and nothing that the node has learnt since.
fn adopt(
    host: &impl Host,
    (token, version): (u64, u64),
    placement: &Placement,
    seed: Option<&Seed>,
) -> Result<(), StepError> {
    let own = host.placement();
    if own.cluster_id == placement.cluster_id {
        return Ok(());
    }
    if !may_adopt(host, &own, placement) || (own.version != version && !placement.covers(&own)) {
        return Err(StepError::Outdated);
    }
    let seed = seed.filter(|seed| seed.admitted(host.id()) == Some(host.desk().disk_incarnation())).cloned();
    let from = (own.cluster_id, known_version(host, &own));
    let queued = host.desk().queue_adoption(token, Adoption { placement: placement.clone(), from, seed });
    // The steward may just have carried out an earlier copy of this request, and so changed the token.
    if host.placement().cluster_id == placement.cluster_id { Ok(()) } else { queued.and(Err(StepError::Busy)) }
}

fn describe(host: &impl Host, placement: &Placement, known: &BTreeMap<ClusterId, u64>, token: u64) -> Description {
    let is_news = known.get(&placement.cluster_id) < Some(&placement.version);
    let mut description = Description {
        cluster: placement.cluster_id,
        version: placement.version,
        placement: is_news.then(|| Box::new(placement.clone())),
        required_id: host.desk().required_id(),
        successor: host.desk().successor(placement),
        token,
        disk_incarnation: host.desk().disk_incarnation(),
        unix_ms: host.now().unix_ms,
        ..Description::default()
    };
    let name_of = |id: NodeId| placement.id_of(id.0).map(str::to_owned);
    // The command may have a later placement, and would take a child that is left out for lost.
    let unlisted = placement.slots.shards().filter_map(|shard| unlisted_descendants(host, placement, shard));
    for group in BTreeSet::from_iter(placement.group_numbers().chain(unlisted.flatten())) {
        description.epochs.extend(host.leaders().of(group).map(|leader_info| (group, leader_info.epoch)));
        let is_whole = unlisted_descendants(host, placement, group).is_some();
        host.with_shard(group, |shard: &mut Shard| {
            let logged_rules =
                LoggedRules::of(shard, placement).map(|it| serde_json::to_string(&it).expect("it is plain data"));
            description.replicas.push(ReplicaStatus {
                lacks_slots: !is_whole,
                logged_rules,
                ..shard.status(host.now(), name_of)
            });
            description.closed.extend(shard.closed_by(host.now()).map(|run| (group, run)));
            let numbers = shard.replica().membership().members().iter().map(|member| member.id.0.saturating_add(1));
            description.numbers = numbers.fold(description.numbers, u32::max);
            description.lease = description.lease.max(shard.replica().status().stored_lease());
        });
    }
    description
}

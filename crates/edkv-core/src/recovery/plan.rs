//! Which groups a recovery is for, what each goes on from, and what the operator must be told that this may lose.

use std::collections::BTreeSet;

use edkv_wire::status::ReplicaStatus;

use super::quorum_status::recency;
use super::view::View;
use crate::replica::StepError;

/// What the operator asked for.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// Without any, the recovery is for every shard that has no quorum.
    pub shards: BTreeSet<u32>,
    /// For the shards that are named. If none is, it is only for those with no copy, and the others keep their own.
    pub source: Source,
}

/// Where a new history's keys come from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Source {
    /// The replica whose log goes furthest.
    #[default]
    Replica,
    /// The operator's backup.
    Backup,
    /// Nowhere.
    Empty,
}

/// The recovery of one group, as the operator is shown it.
#[derive(Clone, Debug)]
pub struct Planned {
    /// The group.
    pub group: u32,
    /// What it will hold. Everything else is lost.
    pub source: Source,
    /// The replica whose log goes furthest, and its node's id, if any replica holds anything.
    pub best: Option<(String, ReplicaStatus)>,
    /// The ids of the nodes that may have held more, each with the reason.
    pub doubts: Vec<(String, &'static str)>,
}

/// Why a recovery, or its cancellation, did not go on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Problem {
    /// No node of the cluster answers.
    NoAnswer,
    /// The operator named a shard that does not exist.
    NoSuchShard(u32),
    /// Every group has a quorum.
    NothingToRecover,
    /// This group has one, or has a leader that has not stepped down.
    HasQuorum(u32),
    /// The meta group has a quorum but does not serve, so the shards' nodes are not known for certain.
    MetaGroupUnsettled,
    /// Too few of a group's nodes answer, or would be fenced.
    TooFewNodes {
        /// The group.
        group: u32,
        /// How many it takes.
        needed: usize,
        /// How many there are.
        found: usize,
    },
    /// No copy of these shards is in reach, and the operator has not said what they should hold.
    NoCopy(Vec<u32>),
    /// The operator gave a backup, or asked for empty shards, but named no shard, and each has a copy.
    SourceUnused,
    /// The backup cannot be read, or lacks a shard.
    Backup(String),
    /// The operator did not agree.
    NotConfirmed,
    /// The empty node with this id was sent the cluster's id, and has not started.
    NotStarted(String),
    /// The group's replicas are no longer as the operator was shown.
    Changed(u32),
    /// The node with this id refused a step for a group, or did not answer.
    Step(u32, String, Option<StepError>),
    /// The group's new history does not serve yet.
    NotServing(u32),
    /// The group's new history has begun, so the recovery can only be finished.
    TooLateToCancel(u32),
}

impl Planned {
    pub(super) fn recency(&self) -> (u64, u64) {
        self.best.as_ref().map(|(_, replica)| recency(replica)).unwrap_or_default()
    }
}

impl Options {
    /// Whether the operator means `group`. A shard cannot be recovered without the meta group.
    pub(super) fn covers(&self, view: &View, group: u32) -> bool {
        self.shards.is_empty() || self.shards.contains(&group) || group == view.placement.meta_group_number()
    }

    pub(super) fn plan(&self, view: &View) -> Result<Vec<Planned>, Problem> {
        let meta_group = view.placement.meta_group_number();
        if let Some(&shard) = self.shards.last().filter(|&&shard| shard > meta_group) {
            return Err(Problem::NoSuchShard(shard));
        }
        // A run that was interrupted may have recovered some of the shards that it named, and must be able to go on.
        let (stuck, sound): (Vec<u32>, _) =
            self.shards.iter().partition(|&&shard| view.quorum_status(shard).is_stuck());
        let was_recovered = |shard| view.replicas(shard).any(|(_, replica)| replica.recovery_generation.is_some());
        if let Some(shard) = sound.into_iter().find(|&shard| stuck.is_empty() || !was_recovered(shard)) {
            return Err(Problem::HasQuorum(shard));
        }
        let groups = (0..=meta_group).filter(|&group| self.covers(view, group) && view.quorum_status(group).is_stuck());
        let plan: Vec<Planned> = groups.map(|group| self.plan_group(view, group)).collect::<Result<_, _>>()?;

        // Every node has a copy of the placement, so the meta group needs no other.
        let is_lost = |it: &&Planned| it.group != meta_group && it.source == Source::Replica && it.best.is_none();
        let lost: Vec<u32> = plan.iter().filter(is_lost).map(|planned| planned.group).collect();
        let is_source_used = |it: &Planned| it.source == self.source || it.best.iter().any(|(_, it)| it.recovering);
        if plan.is_empty() {
            // Too few members may be left to admit the empty nodes, though every group has a quorum without them.
            let is_admitting = !view.empty.is_empty() && self.source == Source::Replica;
            if is_admitting { Ok(plan) } else { Err(Problem::NothingToRecover) }
        } else if !lost.is_empty() {
            Err(Problem::NoCopy(lost))
        } else if !plan.iter().any(is_source_used) {
            Err(Problem::SourceUnused)
        } else {
            Ok(plan)
        }
    }

    fn plan_group(&self, view: &View, group: u32) -> Result<Planned, Problem> {
        let (needed, found) = (view.needed(group), view.holders_among(group, &view.nodes_of(group)));
        if found < needed {
            return Err(Problem::TooFewNodes { group, needed, found });
        }
        let copies = view.replicas(group).filter(|(_, replica)| replica.history.is_some());
        let best = copies.max_by_key(|(_, replica)| (recency(replica), replica.commit_index, replica.is_home));
        let is_chosen = group != view.placement.meta_group_number() && (best.is_none() || self.shards.contains(&group));

        let doubt = |node: u32| match view.replicas(group).find(|&(number, _)| number == node) {
            None if !view.has_answered(node) => Some("down"),
            Some((_, it)) if it.history.is_some() && best.is_some_and(|(_, best)| best.history != it.history) => {
                Some("another history")
            }
            Some((_, replica)) if !replica.has_lost_data => (!replica.verified).then_some("disk not verified"),
            _ => Some("lost data"),
        };
        let holders = view.placement.holders(group);
        Ok(Planned {
            group,
            source: if is_chosen { self.source } else { Source::Replica },
            best: best.map(|(node, replica)| (view.name(node).to_owned(), replica.clone())),
            doubts: holders.filter_map(|node| Some((node.id.clone(), doubt(node.number)?))).collect(),
        })
    }
}

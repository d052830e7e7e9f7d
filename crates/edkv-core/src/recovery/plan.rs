//! The recovery plan: which groups to recover, from which source, and what the operator must be told may be lost.

use edkv_wire::META_GROUP;
use std::collections::BTreeSet;

use edkv_acl::Users;
use edkv_cluster::{ClusterId, History, KeyPatterns};
use edkv_wire::status::ReplicaStatus;

use super::StepError;
use super::quorum_status::{is_majority, recency};
use super::view::View;

/// The doubt about a node that does not answer.
const DOWN: &str = "down";

// `source` is `Replica` by default, since the others give up synced puts. Each lets a recovery go on that would be refused.
// No gain was measured. When to set it, and its journal entry, are beside its flags in crates/edkv/src/recovery/recover.rs.
/// What the operator asked for.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// The shards to recover. Empty means every shard that has no quorum.
    pub shards: BTreeSet<u32>,
    /// The source for the named shards. If `shards` is empty, it applies only to shards with no surviving copy.
    pub source: Source,
    /// An id that the cluster must have.
    pub cluster_id: Option<ClusterId>,
    /// The ids of nodes that, on the operator's word, hold nothing that the placement does not show, or will never run with
    /// their disks again.
    pub ruled_out: BTreeSet<String>,
    /// The ids of silent nodes whose synced puts the operator gives up.
    pub given_up: BTreeSet<String>,
    /// The users with which a refounded cluster goes on, in place of those that have survived.
    pub users: Option<Users>,
}

/// Where a new history's keys come from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Source {
    /// The replica with the most recent log of the closed history.
    #[default]
    Replica,
    /// The operator's backup.
    Backup,
    /// The history starts with no keys.
    Empty,
}

/// What the operator is asked to agree to.
#[derive(Clone, Debug)]
pub enum Plan {
    /// Some nodes are of another cluster, and are to join this one.
    Adopt {
        /// Each node, with the shards whose keys it will set aside.
        nodes: Vec<(String, Vec<u32>)>,
        /// What `durable_keys` becomes, for each of their clusters that knows further patterns.
        durable_keys: Vec<KeyPatterns>,
    },
    /// No group changes. Empty nodes get the cluster's id.
    Admit,
    /// These groups get new histories, and empty nodes get the cluster's id.
    Recover {
        /// The groups. If the meta group is among them, the cluster is refounded.
        groups: Vec<Planned>,
        /// The nodes that do not answer.
        silent: Vec<String>,
    },
}

/// The planned recovery of one group, as shown to the operator.
#[derive(Clone, Debug)]
pub struct Planned {
    /// The group.
    pub group: u32,
    /// Where the keys come from. All other data is lost.
    pub source: Source,
    /// The replica with the most recent log, and its node's id. `None` if no replica holds the group's history.
    pub best: Option<(String, ReplicaStatus)>,
    /// The nodes that may have held later writes, each with the reason.
    pub doubts: Vec<(String, &'static str)>,
    /// What the placement said of the group.
    pub(super) history: History,
}

/// Why a recovery stopped.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Problem {
    /// No node of the cluster answers.
    NoAnswer,
    /// Recoveries have left several clusters, and each knows something that the others lack. Holds the latest id and the
    /// nodes of each.
    RivalClusters(Vec<(ClusterId, Vec<String>)>),
    /// The cluster lacks this id, which the operator or the cluster file of this node names.
    LacksId(ClusterId, Option<String>),
    /// The first node is being called by the second, which is of its cluster and yet not in its placement. So the meta group
    /// may not be lost at all.
    Stranger(String, String),
    /// The placement may lack a move of this group to these nodes, which do not answer, and could complete a quorum.
    MayHaveMoved(u32, Vec<String>),
    /// The nodes with these ids do not answer, and may hold the only copy of synced puts of these groups.
    MayHoldMore(BTreeSet<String>, BTreeSet<u32>),
    /// The meta group did not commit the durable keys that a node of another cluster knows.
    KeysNotTaken,
    /// The operator has neither approved nor replaced the users with which a refounded cluster would go on.
    UsersNotApproved,
    /// The operator's list cannot replace the users, for this reason.
    UsersNotReplaced(String),
    /// An earlier recovery has replaced the cluster with the one that has this id. This node was in it, and does not answer.
    Superseded(ClusterId, String),
    /// The operator named a shard that does not exist.
    NoSuchShard(u32),
    /// Every group has a quorum.
    NothingToRecover,
    /// This group has a quorum, or a leader that has not stepped down.
    HasQuorum(u32),
    /// The meta group has a quorum, but did not commit a step.
    MetaGroupUnsettled,
    /// Too few of a group's nodes reply, or have stopped their replicas.
    TooFewNodes {
        /// The group.
        group: u32,
        /// The number of nodes required.
        needed: usize,
        /// The number of nodes available.
        found: usize,
    },
    /// These shards have no reachable copy, and the operator gave no other source.
    NoCopy(Vec<u32>),
    /// A build before cluster version 3 has left this shard with several histories, and nothing shows which is the latest.
    /// Holds the best replica of each, with its node's id.
    RivalHistories(u32, Vec<(String, ReplicaStatus)>),
    /// The operator gave a source but named no shard, and every shard has a copy.
    SourceUnused,
    /// The backup cannot be read, or lacks a shard.
    Backup(String),
    /// The operator did not agree.
    NotConfirmed,
    /// This empty node was sent the cluster id, but has not started.
    NotStarted(String),
    /// The group's replicas have changed since the operator confirmed the plan, or another run has overtaken this one.
    Changed(u32),
    /// This node refused a step for a group, or did not reply.
    Step(u32, String, Option<StepError>),
    /// The group's new history does not serve yet.
    NotServing(u32),
}

impl Plan {
    /// Whether the meta group is among the groups to recover.
    pub fn refounds(&self) -> bool {
        matches!(self, Self::Recover { groups, .. } if groups.iter().any(|planned| planned.group == META_GROUP))
    }
}

impl Planned {
    /// Whether `view` leaves the operator's choice as it was shown. A seed from a replica may hold more than was shown,
    /// and any other seed must not take the place of more.
    pub(super) fn is_as_shown(&self, view: &View) -> bool {
        match self.source {
            Source::Replica if self.group == META_GROUP || self.best.is_none() => true,
            Source::Replica => self.source_among(view, &view.nodes_of(self.group)).is_some(),
            Source::Backup | Source::Empty => {
                let shown = self.best.as_ref().map(|(_, best)| recency(best));
                view.copies(self.group).all(|(_, it)| Some(recency(it)) <= shown)
            }
        }
    }

    /// The one of `nodes` that has the best log, unless that is worse than the one that the operator was shown.
    pub(super) fn source_among(&self, view: &View, nodes: &BTreeSet<u32>) -> Option<u32> {
        let (_, shown) = self.best.as_ref()?;
        let copies = view.copies(self.group).filter(|(node, it)| nodes.contains(node) && it.history == shown.history);
        let (node, best) = copies.max_by_key(|(_, it)| (recency(it), it.is_home))?;
        (recency(best) >= recency(shown)).then_some(node)
    }
}

impl Options {
    /// Whether the options include `group`. They always include the meta group, which any shard's recovery needs.
    pub(super) fn covers(&self, group: u32) -> bool {
        self.shards.is_empty() || self.shards.contains(&group) || group == META_GROUP
    }

    pub(super) fn plan(&self, view: &View) -> Result<Plan, Problem> {
        if let Some(&shard) = self.shards.last().filter(|&&shard| !view.placement.has_group(shard)) {
            return Err(Problem::NoSuchShard(shard));
        }
        // It has only just answered, and may have a later history.
        if !view.outsiders.is_empty() {
            return Err(Problem::Changed(META_GROUP));
        }
        // An earlier run may have recovered some of the named shards, and a rerun must be able to continue.
        let (stuck, sound): (Vec<u32>, _) =
            self.shards.iter().partition(|&&shard| view.quorum_status(shard).is_stuck());
        let was_recovered = |shard| view.copies(shard).any(|(_, replica)| replica.is_recovered);
        if let Some(shard) = sound.into_iter().find(|&shard| stuck.is_empty() || !was_recovered(shard)) {
            return Err(Problem::HasQuorum(shard));
        }
        let stuck = view.groups().filter(|&group| self.covers(group) && view.quorum_status(group).is_stuck());
        let mut stuck = Vec::from_iter(stuck);
        if self.source == Source::Replica && !stuck.iter().any(|&group| view.is_stuck_with_empty_nodes(group)) {
            stuck.clear();
        }
        self.check_no_quorum_is_left(view, &stuck, |group| view.nodes_of(group))?;
        let groups: Vec<Planned> = stuck.iter().map(|&group| self.plan_group(view, group)).collect::<Result<_, _>>()?;

        // Every node has a copy of the placement, so the meta group needs no surviving replica.
        let is_lost = |it: &&Planned| it.group != META_GROUP && it.source == Source::Replica && it.best.is_none();
        let lost: Vec<u32> = groups.iter().filter(is_lost).map(|planned| planned.group).collect();
        if groups.is_empty() {
            // Every group may have a quorum while too few members are left to admit the empty nodes.
            let is_admitting = !view.empty.is_empty() && self.source == Source::Replica;
            if is_admitting { Ok(Plan::Admit) } else { Err(Problem::NothingToRecover) }
        } else if !lost.is_empty() && !mutant::on("recover-no-copy-as-empty") {
            Err(Problem::NoCopy(lost))
        } else if !groups.iter().any(|it| it.source == self.source || it.history.is_closed()) {
            Err(Problem::SourceUnused)
        } else {
            self.plan_of(view, groups)
        }
    }

    /// The plan that recovers only the meta group, which must be stuck.
    pub(super) fn plan_refounding(&self, view: &View) -> Result<Plan, Problem> {
        self.check_no_quorum_is_left(view, &[META_GROUP], |group| view.nodes_of(group))?;
        self.plan_of(view, vec![self.plan_group(view, META_GROUP)?])
    }

    fn plan_of(&self, view: &View, groups: Vec<Planned>) -> Result<Plan, Problem> {
        self.check_no_disk_is_only_down(view, &groups)?;
        let silent = view.placement.nodes.iter().filter(|node| !view.has_answered(node.number));
        Ok(Plan::Recover { groups, silent: silent.map(|node| node.id.clone()).collect() })
    }

    /// Fails if a majority may have synced a put that no running replica has, and one of that majority may still have it.
    fn check_no_disk_is_only_down(&self, view: &View, groups: &[Planned]) -> Result<(), Problem> {
        let (mut nodes, mut at_risk) = (BTreeSet::new(), BTreeSet::new());
        for planned in groups.iter().filter(|it| it.doubts.len() > view.placement.copies() / 2) {
            for (id, _) in planned.doubts.iter().filter(|(id, why)| *why == DOWN && !self.given_up.contains(id)) {
                nodes.insert(id.clone());
                at_risk.insert(planned.group);
            }
        }
        if nodes.is_empty() { Ok(()) } else { Err(Problem::MayHoldMore(nodes, at_risk)) }
    }

    /// Fails if any of `groups` could have a quorum without its `stopped` nodes, as far as any running node has a sign of one.
    pub(super) fn check_no_quorum_is_left(
        &self,
        view: &View,
        groups: &[u32],
        stopped: impl Fn(u32) -> BTreeSet<u32>,
    ) -> Result<(), Problem> {
        groups.iter().try_for_each(|&group| check_enough(view, group, &stopped(group)))?;
        if groups.contains(&META_GROUP) {
            self.check_no_later_cluster(view)?;
        }
        if !view.may_have_missed_moves() || mutant::on("recover-beside-unseen-nodes") {
            return Ok(());
        }
        // The operator gets all the nodes at once.
        let (mut first, mut all) = (None, BTreeSet::new());
        for &group in groups {
            let placed = BTreeSet::from_iter(view.placement.holders(group).map(|node| &*node.id));
            let mut unseen = view.possible_holders(group, &stopped(group));
            unseen.retain(|&id| placed.contains(id) || !self.ruled_out.contains(id));
            if view.could_be_quorum(&unseen) {
                first.get_or_insert(group);
                all.extend(unseen.difference(&placed).copied());
            }
        }
        first.map_or(Ok(()), |group| Err(Problem::MayHaveMoved(group, all.into_iter().map(str::to_owned).collect())))
    }

    /// Fails if the meta group may only seem lost, because the running nodes have been left behind.
    fn check_no_later_cluster(&self, view: &View) -> Result<(), Problem> {
        let is_accounted_for = |id: &str| {
            self.ruled_out.contains(id) || view.placement.node_named(id).is_some_and(|it| view.has_answered(it.number))
        };
        for (&node, described) in &view.nodes {
            if let Some(stranger) = &described.strangers.calling {
                return Err(Problem::Stranger(view.name(node).to_owned(), stranger.clone()));
            }
            if let Some(successor) = described.successor.as_ref().filter(|it| !is_accounted_for(&it.node)) {
                return Err(Problem::Superseded(successor.charter.latest_id, successor.node.clone()));
            }
        }
        Ok(())
    }

    fn plan_group(&self, view: &View, group: u32) -> Result<Planned, Problem> {
        let is_meta_group = group == META_GROUP;
        // Every node has the placement, and a backup replaces all the histories alike.
        let is_indifferent = is_meta_group || (self.source != Source::Replica && self.shards.contains(&group));
        let best = match latest_histories(view, group) {
            rivals if rivals.len() > 1 && !is_indifferent => {
                let named = rivals.iter().map(|&(node, replica)| (view.name(node).to_owned(), replica.clone()));
                return Err(Problem::RivalHistories(group, named.collect()));
            }
            _ if is_indifferent => view.copies(group).max_by_key(|(_, replica)| recency(replica)),
            mut latest => latest.pop(),
        };
        let is_chosen = !is_meta_group && (best.is_none() || self.shards.contains(&group));

        let doubt = |node: u32| match view.replicas(group).find(|&(number, _)| number == node) {
            None if !view.has_answered(node) => Some(DOWN),
            Some((_, it)) if it.history.is_some() && best.is_none_or(|(_, best)| best.history != it.history) => {
                Some("another history")
            }
            Some((_, replica)) if !replica.has_lost_data && !replica.lacks_slots => {
                (!replica.verified).then_some("disk not verified")
            }
            _ => Some("lost data"),
        };
        let holders = view.placement.holders(group);
        Ok(Planned {
            group,
            source: if is_chosen { self.source } else { Source::Replica },
            best: best.map(|(node, replica)| (view.name(node).to_owned(), replica.clone())),
            doubts: holders.filter_map(|node| Some((node.id.clone(), doubt(node.number)?))).collect(),
            history: view.placement.group(group).history,
        })
    }
}

/// Fails unless the history of `group` has no quorum without `nodes`.
fn check_enough(view: &View, group: u32, nodes: &BTreeSet<u32>) -> Result<(), Problem> {
    let (needed, found) = (view.needed(group), view.holders_among(group, nodes));
    if found < needed { Err(Problem::TooFewNodes { group, needed, found }) } else { Ok(()) }
}

/// The best replica of the history that the placement names.
///
/// A placement from before cluster version 3 names none. The result then has one replica for each history that no other
/// is known to have replaced.
fn latest_histories(view: &View, group: u32) -> Vec<(u32, &ReplicaStatus)> {
    let histories: BTreeSet<_> = view.copies(group).map(|(_, it)| &it.history).collect();
    let best_of = |history: &Option<String>| {
        let copies = view.copies(group).filter(|(_, it)| it.history == *history);
        copies.max_by_key(|(_, replica)| (recency(replica), replica.commit_index, replica.is_home))
    };
    let bests = Vec::from_iter(histories.into_iter().filter_map(best_of));
    let has_replaced = |new: &ReplicaStatus, old: &ReplicaStatus| {
        let has_served = new.is_recovered && new.voters.len() >= view.placement.copies();
        let has_left = |id: &str| {
            let mut replicas = view.replicas(group).filter(|&(node, _)| view.name(node) == id);
            replicas.any(|(_, it)| it.history == new.history || it.fenced_for == new.history)
        };
        // The voters that the recovery missed have committed nothing since, unless they are a majority.
        let has_stopped_old = new.is_recovered && !is_majority(old, |id| !has_left(id));
        old.fenced_for == new.history || ((has_served || has_stopped_old) && !old.is_recovered)
    };
    bests.iter().copied().filter(|(_, old)| !bests.iter().any(|(_, new)| has_replaced(new, old))).collect()
}

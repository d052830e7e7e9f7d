//! Recoveries, as changes of the placement.
//!
//! The placement names the one history of each group that may run. A shard that has lost its quorum is *closed*, and then
//! *opened* with a new history. If the meta group has lost its quorum, nothing can change the placement, so the cluster is
//! *refounded*: a copy of the placement gets a new cluster id. Versions are compared only within one cluster, so two
//! recoveries need no order.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{ClusterId, Placement, RemovedNode, ShardPlacement};

/// How far the version rises at a refounding. Logs hold versions, such as that of the feed's setting, and the lost meta
/// group may have made some that no running node has.
pub const FOUNDING_STEP: u64 = 1_000_000;
/// A refounding's date is up to this many milliseconds after the last, even if the clocks say less. The span is random, so
/// that two refoundings of one parent have different dates.
const DATE_SPREAD_MS: u64 = 1 << 20;

/// The history of a group that the placement allows to run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// The id of the init or the recovery that began the history. A placement from before cluster version 3 has none,
    /// until the meta group has heard of a leader.
    pub id: Option<ClusterId>,
    /// The run of `edkv recover` that closed the history last. A closed history never runs again in this cluster.
    pub closed_by: Option<ClusterId>,
    /// The placement version in which either last changed.
    pub revision: u64,
}

/// The placement from which a cluster was refounded. The entry comes once more, before, for each other cluster's refounding
/// that the recovery [knew of](Placement::replacing), with that one's date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Founding {
    /// Its cluster id.
    pub parent: ClusterId,
    /// Its version.
    pub version: u64,
    /// When the cluster was refounded, in Unix milliseconds by most of its nodes' clocks, and later than every refounding
    /// that the recovery knew of. It names the refounding when two clusters meet, and never says whose keys are kept.
    pub at: u64,
}

/// A step of one run of `edkv recover`. Each run draws its own `id`, and a step that is repeated or late does no harm.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoveryStep {
    /// Stops some shards and their moves, and voids every earlier run's seeds for them.
    Close {
        /// The run.
        id: ClusterId,
        /// The shards, each with the history that the placement must still have for it.
        shards: Vec<(u32, History)>,
    },
    /// Makes `id` the history of the shards that this run has closed, and ends their moves.
    Open {
        /// The run.
        id: ClusterId,
        /// The shards.
        shards: Vec<u32>,
    },
}

/// Another run has closed or opened this shard since.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Overtaken(pub u32);

impl History {
    pub(crate) fn of(id: ClusterId, revision: u64) -> Self {
        Self { id: Some(id), closed_by: None, revision }
    }

    /// Whether a recovery has closed the history.
    pub fn is_closed(&self) -> bool {
        self.closed_by.is_some()
    }
}

impl ShardPlacement {
    /// The group as its new history begins: on `replicas`, and with nothing left of the old history or of a move.
    fn opened(&self, history: History) -> Self {
        let (home_zone, replicas) = (self.home_zone.clone(), self.replicas.clone());
        Self { home_zone, replicas, history, origin: self.origin, revision: self.revision, ..Self::default() }
    }
}

impl Placement {
    /// The id that `edkv init` chose, which no recovery changes.
    pub fn first_id(&self) -> ClusterId {
        self.ids[0]
    }

    /// The id of the latest recovery, or else of the init.
    pub fn latest_id(&self) -> ClusterId {
        *self.ids.last().expect("a valid placement has an id")
    }

    /// Whether any group has ever been recovered.
    pub fn was_recovered(&self) -> bool {
        self.ids.len() > 1
    }

    /// Whether `id` is of no member, past or present. A later placement that a refounding lacked may have had it.
    pub fn has_never_had(&self, id: &str) -> bool {
        self.node_named(id).is_none() && !self.has_removed(id)
    }

    /// The next version of the placement, or `None` if `step` is in force already.
    pub fn after(&self, step: &RecoveryStep) -> Result<Option<Self>, Overtaken> {
        let (mut draft, revision) = (self.clone(), self.version + 1);
        let history_of = |shard: u32| self.shards.get(shard as usize).map(|it| it.history).ok_or(Overtaken(shard));
        match step {
            RecoveryStep::Close { id, shards } => {
                for &(shard, seen) in shards {
                    match history_of(shard)? {
                        history if history.closed_by == Some(*id) => {}
                        history if history == seen || mutant::on("close-whatever-has-happened") => {
                            draft.group_mut(shard).history = History { closed_by: Some(*id), revision, ..history };
                        }
                        _ => return Err(Overtaken(shard)),
                    }
                }
            }
            RecoveryStep::Open { id, .. } if self.ids.contains(id) => {}
            RecoveryStep::Open { id, shards } => {
                for &shard in shards {
                    if history_of(shard)?.closed_by != Some(*id) && !mutant::on("open-another-runs-close") {
                        return Err(Overtaken(shard));
                    }
                    *draft.group_mut(shard) = self.group(shard).opened(History::of(*id, revision));
                }
                draft.ids.push(*id);
            }
        }
        Ok(self.succeeded_by(draft))
    }

    /// The first placement of a new cluster `id`, whose meta group has the history `id`. The shards keep their histories.
    ///
    /// The lost meta group may have added nodes that this placement lacks, so no number below `numbers` is given out.
    pub fn refounded(&self, id: ClusterId, numbers: u32) -> Self {
        let version = self.version + FOUNDING_STEP;
        let mut next = Self { cluster_id: id, version, ..self.clone() };
        next.ids.push(id);
        let at = date_after(self.foundings.last().map_or(0, |it| it.at), id);
        next.foundings.push(Founding { parent: self.cluster_id, version: self.version, at });
        next.meta_group = self.meta_group.opened(History::of(id, version));
        next.shards.iter_mut().chain([&mut next.meta_group]).for_each(|placed| placed.revision = version);
        let reserved =
            |number| RemovedNode { number, id: format!("#{number}"), clients: Default::default(), revision: version };
        next.removed.extend((self.next_number()..numbers).map(reserved));
        next
    }

    /// This [refounded](Self::refounded) placement, with a [date](Founding::at) no earlier than `unix_ms`.
    pub fn dated(mut self, unix_ms: u64) -> Self {
        self.foundings.last_mut().into_iter().for_each(|it| it.at = it.at.max(unix_ms));
        self
    }

    /// This [refounded](Self::refounded) placement, as the successor of the refoundings with these [dates](Founding::at) too.
    pub fn replacing(mut self, dates: &BTreeSet<u64>) -> Self {
        let Some(own) = self.foundings.pop() else { return self };
        let others = Vec::from_iter(dates.iter().filter(|&&at| !self.knows_refounding(at)));
        self.foundings.extend(others.into_iter().map(|&at| Founding { at, ..own }).chain([own]));
        let date = dates.last().map_or(0, |&at| date_after(at, self.cluster_id));
        self.dated(date)
    }

    /// Whether the refounding with the [date](Founding::at) `at` made this cluster, or was known to one that did.
    pub fn knows_refounding(&self, at: u64) -> bool {
        self.foundings.iter().any(|it| it.at == at)
    }

    /// The [date](Founding::at) of the latest refounding whose meta group has worked, or 0 if there is none.
    pub fn established_at(&self) -> u64 {
        self.foundings.iter().rev().nth(self.unestablished().count()).map_or(0, |it| it.at)
    }

    /// The refoundings since a meta group last decided anything, latest first.
    fn unestablished(&self) -> impl Iterator<Item = &Founding> {
        let mut version = self.version;
        let is_idle = move |it: &&Founding| std::mem::replace(&mut version, it.version) <= it.version + FOUNDING_STEP;
        self.foundings.iter().rev().take_while(is_idle)
    }

    /// Whether the cluster's meta group has ever worked. A refounding may have been given up before that.
    pub fn is_established(&self) -> bool {
        self.foundings.last().is_none_or(|founding| self.version > founding.version + FOUNDING_STEP)
    }

    /// The version that a new meta group commits first, unless it has.
    pub fn establish(&self) -> Option<Self> {
        (!self.is_established()).then(|| Self { version: self.version + 1, ..self.clone() })
    }

    /// Whether this placement holds everything that `cluster` had decided by `version`.
    pub fn includes(&self, cluster: ClusterId, version: u64) -> bool {
        let is_late_enough = |known| version <= known || mutant::on("adopt-any-descendant");
        self.ancestry().any(|(id, known)| id == cluster && is_late_enough(known))
    }

    /// The latest version that both placements include, unless they are of different inits.
    pub fn last_version_shared_with(&self, other: &Self) -> Option<u64> {
        let shared = |(id, version): (ClusterId, u64)| Some(other.ancestry().find(|it| it.0 == id)?.1.min(version));
        self.ancestry().filter_map(shared).max()
    }

    /// Each cluster that this one descends from, and then itself, with the last version that this placement includes.
    pub(crate) fn ancestry(&self) -> impl Iterator<Item = (ClusterId, u64)> {
        self.foundings.iter().map(|it| (it.parent, it.version)).chain([(self.cluster_id, self.version)])
    }

    /// The cluster and the version of the last decision that a meta group has made for this placement.
    pub fn last_decision(&self) -> (ClusterId, u64) {
        self.unestablished().last().map_or((self.cluster_id, self.version), |it| (it.parent, it.version))
    }

    /// Whether this placement holds everything that a meta group has decided for `other`. Before its cluster is
    /// established, a placement holds only what its parent had.
    pub fn covers(&self, other: &Self) -> bool {
        let (cluster, version) = other.last_decision();
        self.includes(cluster, version)
    }

    /// Whether this placement has closed or replaced a history of `other`, of which `nodes` could be a majority. During a
    /// move, both the old and the new holders may be voters.
    pub fn ends_a_majority_of(&self, other: &Self, nodes: &BTreeSet<u32>) -> bool {
        other.groups().any(|(group, theirs)| {
            let goes_on = |ours: History| !ours.is_closed() && ours.id == theirs.history.id;
            let is_kept = self.has_group(group) && goes_on(self.group(group).history);
            !is_kept
                && !theirs.history.is_closed()
                && theirs.holders().filter(|it| nodes.contains(it)).count() > theirs.replicas.len() / 2
        })
    }

    /// The next version, if a group's history has no id yet and `led` gives the history of a leader of that group.
    pub fn name_histories(&self, led: impl Fn(u32) -> Option<ClusterId>) -> Option<Self> {
        let named = self.unnamed_groups().filter_map(|group| Some((group, led(group)?)));
        let mut named = named.peekable();
        let mut draft = named.peek().map(|_| self.clone())?;
        named.for_each(|(group, id)| draft.group_mut(group).history = History::of(id, self.version + 1));
        self.succeeded_by(draft)
    }

    /// The open groups whose histories have no id.
    pub fn unnamed_groups(&self) -> impl Iterator<Item = u32> {
        self.groups().filter(|(_, placed)| placed.history == History::default()).map(|(group, _)| group)
    }
}

fn date_after(at: u64, id: ClusterId) -> u64 {
    at.saturating_add(1 + id.0 % DATE_SPREAD_MS)
}

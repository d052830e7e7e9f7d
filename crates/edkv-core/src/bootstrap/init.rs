//! The steps of `edkv init`.
//!
//! The command asks every node for its stage, claims the nodes, has each create its first replicas, and seals them. The
//! lowest-numbered node is claimed, sealed and released before any other. So that node arbitrates between concurrent
//! inits, and the cluster exists from the moment of its seal.
//!
//! **Invariant: no replica is created in a cluster that has served.** Only the run that chose a cluster id gives that
//! id to the first node. Any run that continues with the id has seen the first node unsealed *after* reading the other
//! nodes' stages, and a claim takes effect only if the node is still in the stage that was read. So a node that was
//! sealed and then wiped is never claimed with the same id.

use std::collections::BTreeMap;
use std::sync::Arc;

use edkv_acl::Users;
use edkv_cluster::{ClusterFile, ClusterId, Placement};
use edkv_wire::{Version, Versions};

use super::{Claim, Request, Resharder, Stage};

/// One run of `edkv init`. Call [`next`](Self::next) until it returns [`Step::Done`].
pub struct Init {
    /// Its cluster id is always `claim.id`.
    placement: Arc<Placement>,
    claim: Claim,
    /// The versions at which the cluster may start.
    versions: Versions,
    /// For a cluster whose id this run chooses.
    hash_seed: Option<u64>,
    /// The last id that this run has drawn.
    chosen_id: Option<ClusterId>,
    is_cancel: bool,
    rng: fastrand::Rng,
    phase: Phase,
    /// The latest reply of each node since this attempt began.
    stages: BTreeMap<String, Stage>,
    has_claimed: bool,
}

/// The last step that was issued.
#[derive(Clone, Debug, PartialEq, Eq)]
enum Phase {
    Start,
    Describe,
    ClaimFirst,
    ClaimRest,
    Create,
    SealFirst,
    Release,
    /// The final requests were sent. The outcome does not depend on their replies.
    Finish(Outcome),
}

/// What the command should do now.
pub enum Step {
    /// Send each node its request in parallel, and collect the replies that arrive.
    Send(Vec<(String, Request)>),
    /// Pass every chunk of the backup, if any, to the resharder, and then finish it. Send all the resulting requests,
    /// in order for each node, and collect each node's last reply.
    Create(Resharder),
    /// Pause, and continue with no replies. The listed nodes gave no reply, or an unexpected one.
    Wait(Vec<String>),
    /// Stop.
    Done(Outcome),
}

/// How a run ends.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// This run created the cluster, or finished creating it.
    Created(ClusterId),
    /// Nothing was created, because these nodes are already sealed in the given clusters.
    Exists(BTreeMap<String, ClusterId>),
    /// An unfinished init with another file, backup or cluster version has claimed this node. Finish or cancel that init.
    ClaimedOtherwise(String),
    /// This node has data of an unknown cluster.
    Unidentified(String),
    /// This node's data directory is empty, but has belonged to a cluster.
    Emptied(String),
    /// The settings or the backup need this cluster version, which this node's build lacks.
    TooOld(String, Version),
    /// No node is claimed by an unfinished init any more.
    Cancelled,
}

fn checksum(placement: &Placement) -> u32 {
    crc32fast::hash(&postcard::to_stdvec(placement).expect("plain data can be written to memory"))
}

impl Init {
    /// Creates a cluster from `file`, and from the backup with this checksum if given. `entropy` must be fresh.
    pub fn new(file: &ClusterFile, backup: Option<u32>, entropy: u64) -> Self {
        let placement = Placement::initial(file);
        let checksum = checksum(&placement);
        Self {
            claim: Claim { id: placement.cluster_id, file: checksum, backup, version: placement.cluster_version },
            versions: Versions::since(placement.settings.version()),
            placement: Arc::new(placement),
            hash_seed: None,
            chosen_id: None,
            is_cancel: false,
            rng: fastrand::Rng::with_seed(entropy),
            phase: Phase::Start,
            stages: BTreeMap::new(),
            has_claimed: false,
        }
    }

    /// Gives the new cluster these users, from its first command on.
    pub fn with_users(mut self, users: Users) -> Self {
        let placement = Arc::make_mut(&mut self.placement);
        placement.durable_keys_version = placement.durable_keys_version.max(users.version);
        placement.users = users;
        self.claim.file = checksum(&self.placement);
        self
    }

    /// Makes the new cluster a [standby](crate::standby), from its first command on.
    pub fn into_standby(mut self) -> Self {
        edkv_cluster::role::begin_as_standby(Arc::make_mut(&mut self.placement));
        self.claim.file = checksum(&self.placement);
        let needed = self.placement.settings.version();
        self.within(Versions::since(needed))
    }

    /// Gives the first replicas one order of keys. `secret` must not follow from the entropy, which the cluster's id reveals.
    pub fn with_hash_seed(mut self, secret: u64) -> Self {
        self.hash_seed = Some(secret);
        self
    }

    /// Limits the cluster version. Within the limits, the cluster starts at the newest version that all its nodes have.
    pub fn within(mut self, Versions { oldest, newest }: Versions) -> Self {
        self.versions = Versions { oldest: self.versions.oldest.max(oldest), newest: self.versions.newest.min(newest) };
        self
    }

    /// Releases the nodes of `file` from any init that has sealed no node.
    pub fn cancel(file: &ClusterFile) -> Self {
        Self { is_cancel: true, ..Self::new(file, None, 0) }
    }

    /// Whether this run has sent a request that can change a node. If not, aborting the run has no effect.
    pub fn has_claimed(&self) -> bool {
        self.has_claimed
    }

    /// Takes the replies to the last step, by node, and returns the next step.
    pub fn next(&mut self, replies: BTreeMap<String, Stage>) -> Step {
        let (claim, all) = (self.claim, self.placement.nodes.len());
        let is_claimed = |stage: Stage| stage.claim() == Some(claim);
        let (count, is_expected): (usize, &dyn Fn(Stage) -> bool) = match self.phase {
            Phase::ClaimFirst => (1, &is_claimed),
            Phase::ClaimRest => (all, &is_claimed),
            Phase::Create => (if mutant::on("seal-before-all-are-created") { 1 } else { all }, &|stage| {
                stage == Stage::Created(claim)
            }),
            Phase::SealFirst => (1, &|stage| stage == Stage::Sealed(claim.id)),
            Phase::Start | Phase::Describe | Phase::Release | Phase::Finish(_) => (0, &|_| true),
        };
        if matches!(self.phase, Phase::ClaimFirst) {
            // The first node must reply again. Only a reply later than the others' proves that theirs predate any seal.
            self.stages.remove(&self.placement.nodes[0].id);
        }
        self.stages.extend(replies);
        let failed: Vec<_> =
            self.nodes().take(count).filter(|node| !self.stage(node).is_some_and(is_expected)).collect();
        if !failed.is_empty() {
            self.stages.clear();
            return self.wait(failed);
        }
        self.advance()
    }

    fn advance(&mut self) -> Step {
        let (Claim { id, .. }, all) = (self.claim, self.placement.nodes.len());
        let (phase, requests) = match self.phase.clone() {
            Phase::Start => (Phase::Describe, self.silent().map(|node| (node, Request::Describe)).collect()),
            Phase::Describe if self.is_cancel => return self.release(),
            Phase::Describe => return self.begin(),
            Phase::ClaimFirst => (Phase::ClaimRest, self.claims(1..all)),
            Phase::ClaimRest => {
                self.phase = Phase::Create;
                let pending = self.nodes().filter(|node| matches!(self.stage(node), Some(Stage::Claimed(_))));
                return Step::Create(Resharder::new(self.placement.clone(), pending));
            }
            Phase::Create => (Phase::SealFirst, self.nodes().take(1).map(|node| (node, Request::Seal(id))).collect()),
            // A node that misses its seal is sealed by the first member that connects.
            Phase::SealFirst => (Phase::Finish(Outcome::Created(id)), self.seals(id)),
            Phase::Release => {
                self.stages.clear();
                return self.wait(Vec::new());
            }
            Phase::Finish(outcome) => return Step::Done(outcome),
        };
        self.phase = phase;
        Step::Send(requests)
    }

    /// Chooses the next step from the stages that the nodes reported.
    fn begin(&mut self) -> Step {
        let versions = self.versions.oldest..=self.versions.newest;
        let is_same_source = |other: Claim| {
            (other.file, other.backup) == (self.claim.file, self.claim.backup) && versions.contains(&other.version)
        };
        let sealed = self.sealed();
        let claims = || self.stages.iter().filter_map(|(node, stage)| Some((node, stage.claim()?)));
        let unfinished = claims().filter(|(_, claim)| is_same_source(*claim)).map(|(_, claim)| claim.id);
        let mut ours = unfinished.chain(self.has_claimed.then_some(self.claim.id));
        if let Some(id) = ours.find(|id| sealed.values().any(|sealed| sealed == id)) {
            let seals = self.seals(id);
            self.phase = Phase::Finish(Outcome::Created(id));
            return Step::Send(seals);
        }
        if !sealed.is_empty() {
            return Step::Done(Outcome::Exists(sealed));
        }
        if let Some((node, _)) = self.stages.iter().find(|(_, stage)| **stage == Stage::Unidentified) {
            return Step::Done(Outcome::Unidentified(node.clone()));
        }
        // Whoever restores a backup means to replace a cluster.
        let is_emptied = |stage: &Stage| matches!(stage, Stage::Emptied { .. }) && self.claim.backup.is_none();
        if let Some((node, _)) = self.stages.iter().find(|(_, stage)| is_emptied(stage)) {
            return Step::Done(Outcome::Emptied(node.clone()));
        }
        if let Some((node, _)) = claims().find(|(_, claim)| !is_same_source(*claim)) {
            return Step::Done(Outcome::ClaimedOtherwise(node.clone()));
        }
        if self.silent().next().is_some() {
            return self.wait(self.silent().collect());
        }

        let versions = self.stages.iter().filter_map(|(node, stage)| Some((stage.version()?, node)));
        let (common, oldest_node) = versions.min().expect("every node is empty or claimed");
        if common < self.versions.oldest {
            return Step::Done(Outcome::TooOld(oldest_node.clone(), self.versions.oldest));
        }

        // Only the run that chose an id knows its hash seed, so no other run may claim a node with that id.
        let adopted = self.stage(&self.placement.nodes[0].id).and_then(Stage::claim).filter(|&claim| {
            Some(claim.id) == self.chosen_id || self.stages.values().all(|stage| stage.claim() == Some(claim))
        });
        let version = common.min(self.versions.newest);
        self.claim = adopted.unwrap_or_else(|| Claim { id: self.draw_id(), version, ..self.claim });
        let placement = Placement {
            cluster_version: self.claim.version,
            hash_seed: self.hash_seed,
            ..Placement::clone(&self.placement)
        };
        self.placement = Arc::new(placement.with_id(self.claim.id));
        (self.phase, self.has_claimed) = (Phase::ClaimFirst, true);
        Step::Send(self.claims(0..1))
    }

    /// A run never draws the same id twice.
    fn draw_id(&mut self) -> ClusterId {
        *self.chosen_id.insert(ClusterId(self.rng.u64(1..)))
    }

    /// Releases the first node, or, once that node is free, the others. Skips claims of a cluster that has a sealed
    /// node.
    fn release(&mut self) -> Step {
        if self.silent().next().is_some() {
            return self.wait(self.silent().collect());
        }
        let sealed = self.sealed();
        let release = |node: String| {
            let id = self.stage(&node)?.claim()?.id;
            sealed.values().all(|sealed| *sealed != id).then_some((node, Request::Release(id)))
        };
        let first: Vec<_> = self.nodes().take(1).filter_map(release).collect();
        let requests = if first.is_empty() { self.nodes().filter_map(release).collect() } else { first };
        if requests.is_empty() {
            let is_too_late = !sealed.is_empty() && !self.has_claimed;
            return Step::Done(if is_too_late { Outcome::Exists(sealed) } else { Outcome::Cancelled });
        }
        (self.phase, self.has_claimed) = (Phase::Release, true);
        Step::Send(requests)
    }

    fn claims(&self, places: std::ops::Range<usize>) -> Vec<(String, Request)> {
        let claim = |node: &edkv_cluster::Node| {
            let (seen, claim, placement) = (self.stages[&node.id], self.claim, self.placement.clone());
            (node.id.clone(), Request::Claim { seen, claim, placement })
        };
        self.placement.nodes[places].iter().map(claim).collect()
    }

    fn seals(&self, id: ClusterId) -> Vec<(String, Request)> {
        let unsealed = self.stages.iter().filter(|(_, stage)| stage.claim().is_some_and(|claim| claim.id == id));
        unsealed.map(|(node, _)| (node.clone(), Request::Seal(id))).collect()
    }

    fn sealed(&self) -> BTreeMap<String, ClusterId> {
        let sealed = self.stages.iter().filter(|(_, stage)| matches!(stage, Stage::Sealed(_)));
        sealed.filter_map(|(node, stage)| Some((node.clone(), stage.cluster_id()?))).collect()
    }

    fn wait(&mut self, nodes: Vec<String>) -> Step {
        self.phase = Phase::Start;
        Step::Wait(nodes)
    }

    fn nodes(&self) -> impl Iterator<Item = String> {
        self.placement.nodes.iter().map(|node| node.id.clone())
    }

    fn silent(&self) -> impl Iterator<Item = String> {
        self.nodes().filter(|node| !self.stages.contains_key(node))
    }

    fn stage(&self, node: &str) -> Option<Stage> {
        self.stages.get(node).copied()
    }
}

//! The node's side of bootstrap, until the node is sealed.
//!
//! Every step reads the stage from the data directory, and nothing is cached. So a volume that is mounted while the
//! node waits is noticed, and never overwritten.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use ed_raft::NodeId;
use edkv_cluster::{ClusterId, Placement};
use edkv_wire::{META_GROUP, Versions};

use super::files::{Identity, load_placement};
use super::loader::Loader;
use super::members::{agree, find_group_without_quorum, introduced_by, needed_of, of_members};
use super::{Answer, Claim, Error, Request, Shortfall, Stage, Volume, owner};
use crate::rebalance::{feed_keys, feed_setting};
use crate::replica::FirstReplica;

/// Takes one node from an empty disk to the sealed stage. After any disk error, treat the node as crashed.
pub struct Newcomer {
    node: String,
    cluster_name: Option<String>,
    /// If given, an id that the cluster must have.
    required_id: Option<ClusterId>,
    token: u64,
    /// Takes a backup's keys for the latest claim. While it is open, it has the log.
    loader: Option<Arc<Loader>>,
    room_for_keys: fn(Option<u64>) -> u64,
    /// The fewest replicas of each shard that the cluster can have, as far as the operator has said.
    copies: usize,
    /// If given, the nodes that the operator has named. A node counts only on the word of most of these.
    named: Option<BTreeSet<String>>,
}

/// A request that [`Newcomer::begin`] has let in.
#[must_use]
pub struct Handling {
    stage: Stage,
    /// Set for keys, which are still to be written.
    keys: Option<(Arc<Loader>, Request)>,
}

impl Handling {
    /// Does the rest of the work, and returns the resulting stage. Any number of these may run at once.
    pub fn finish(self) -> Result<Stage, Error> {
        if let Some((loader, Request::Keys { stream, number, chunks, .. })) = self.keys {
            loader.add(stream, number, &chunks)?;
        }
        Ok(self.stage)
    }
}

impl Newcomer {
    /// If `cluster_name` is given, `node` joins only a cluster of that name. `entropy` must be fresh.
    pub fn new(node: &str, cluster_name: Option<&str>, entropy: u64) -> Self {
        let cluster_name = cluster_name.map(str::to_owned);
        Self {
            node: node.to_owned(),
            cluster_name,
            required_id: None,
            token: entropy,
            loader: None,
            room_for_keys: |_| u64::MAX,
            copies: 1,
            named: None,
        }
    }

    /// Has it refuse a backup whose keys take more memory than `room_for_keys` allows under the cluster's `max_memory`.
    pub fn limited_by(self, room_for_keys: fn(Option<u64>) -> u64) -> Self {
        Self { room_for_keys, ..self }
    }

    /// Has it join only on as many replies as a cluster with `copies` of each shard needs, whatever the replies say.
    pub fn expecting(self, copies: usize) -> Self {
        Self { copies, ..self }
    }

    /// Has it join only a cluster that has `required_id`, if that is given.
    pub fn requiring(self, required_id: Option<ClusterId>) -> Self {
        Self { required_id, ..self }
    }

    /// If `named` nodes are given, has it hear only the nodes that most of those list as members.
    pub fn trusting(self, named: Option<BTreeSet<String>>) -> Self {
        Self { named, ..self }
    }

    /// The node's current stage. A sealed node starts with the placement from [`load_placement`].
    pub fn stage(&self, volume: &impl Volume) -> Result<Stage, Error> {
        Ok(self.read(volume)?.0)
    }

    /// Carries out `request` durably if it fits the node's stage. Returns the resulting stage.
    pub fn handle(&mut self, volume: &impl Volume, request: Request) -> Result<Stage, Error> {
        self.begin(volume, request)?.finish()
    }

    /// Like [`Self::handle`], but leaves the writing of keys to the result, which does not need the newcomer.
    pub fn begin(&mut self, volume: &impl Volume, request: Request) -> Result<Handling, Error> {
        let (stage, own) = self.read(volume)?;
        Ok(match (&request, stage, &own) {
            (Request::Keys { id, .. }, Stage::Claimed(claim), Some(placement)) if *id == claim.id => {
                Handling { stage, keys: Some((self.loader(volume, placement)?, request)) }
            }
            _ => Handling { stage: self.take_step(volume, request, stage, own)?, keys: None },
        })
    }

    /// `own` is the placement of an unfinished claim.
    fn take_step(
        &mut self,
        volume: &impl Volume,
        request: Request,
        stage: Stage,
        own: Option<Arc<Placement>>,
    ) -> Result<Stage, Error> {
        let is_claimable = stage.claim().is_some() || stage.is_empty();
        match (request, stage, own) {
            (Request::Claim { seen, claim, placement }, ..)
                if seen == stage && is_claimable && stage.cluster_id() != Some(claim.id) =>
            {
                self.check(&placement)?;
                self.save(volume, Stage::Claimed(claim), placement)
            }
            (Request::Create { id, keys }, Stage::Claimed(claim), Some(placement)) if id == claim.id => {
                if !self.create(volume, &placement, claim, keys)? {
                    return Ok(stage);
                }
                self.save(volume, Stage::Created(claim), placement)
            }
            (Request::Seal(id), Stage::Created(claim), Some(placement)) if id == claim.id => {
                self.save(volume, Stage::Sealed(id), placement)
            }
            (Request::Release(id), Stage::Claimed(claim) | Stage::Created(claim), Some(placement))
                if id == claim.id =>
            {
                self.save(volume, Stage::Claimed(claim), placement)?;
                self.erase(volume)?;
                Identity::remove(&*volume.disk(false)?)?;
                self.token = self.token.wrapping_add(1);
                self.stage(volume)
            }
            (
                Request::Join { seen, placement },
                Stage::Empty { .. } | Stage::Emptied { .. } | Stage::Unidentified,
                _,
            ) if seen == stage => self.join(volume, stage, placement),
            _ => Ok(stage),
        }
    }

    /// Seals the node if `answers` has enough members of one cluster. Otherwise returns how many replies are missing.
    pub fn hear(&mut self, volume: &impl Volume, answers: &[Answer]) -> Result<Option<Shortfall>, Error> {
        let (stage, first) = self.read(volume)?;
        // The init that claimed the node has only just met every named node.
        let introduced = |named| introduced_by(named, if first.is_some() { 1 } else { needed_of(named) }, answers);
        let mut answers = self.named.as_ref().map_or_else(|| answers.to_vec(), introduced);
        answers.retain(|answer| self.required_id.is_none_or(|id| answer.placement.ids.contains(&id)));
        let answers = &of_members(stage.cluster_id(), &answers);
        match agree(&self.node, first.as_deref(), self.copies, answers) {
            _ if matches!(stage, Stage::Sealed(_)) => Ok(None),
            Ok(placement) => match find_group_without_quorum(placement, &self.node, answers) {
                Some(shortfall) if stage.is_empty() => Ok(Some(shortfall)),
                _ => self.join(volume, stage, Arc::new(placement.clone())).map(|_| None),
            },
            Err(shortfall) => Ok(shortfall),
        }
    }

    /// The stage, and the placement of an unfinished claim.
    fn read(&self, volume: &impl Volume) -> Result<(Stage, Option<Arc<Placement>>), Error> {
        let disk = match volume.disk(false) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok((self.empty(volume), None)),
            found => found?,
        };
        let identity = Identity::load(&*disk)?;
        if let Some(Identity { node, placement, .. }) = identity.as_ref().filter(|it| it.node != self.node) {
            return Err(Error::WrongOwner(format!("node {node} of cluster {:?}", placement.name)));
        }
        Ok(match (load_placement(&*disk)?, identity) {
            (Some(placement), _) if !self.accepts_name(&placement) => {
                return Err(Error::WrongOwner(format!("cluster {:?}", placement.name)));
            }
            (Some(placement), _) => (Stage::Sealed(placement.cluster_id), None),
            (None, Some(identity)) => (identity.stage, Some(identity.placement)),
            (None, None) if edkv_log::is_blank(&*disk)? => (self.empty(volume), None),
            (None, None) => (Stage::Unidentified, None),
        })
    }

    fn empty(&self, volume: &impl Volume) -> Stage {
        let (token, newest) = (self.token, Versions::of_build().newest);
        if volume.was_sealed() { Stage::Emptied { token, newest } } else { Stage::Empty { token, newest } }
    }

    fn accepts_name(&self, placement: &Placement) -> bool {
        self.cluster_name.as_ref().is_none_or(|name| *name == placement.name)
    }

    /// The node's number in `placement`, or an error if the node cannot run with that placement.
    fn check(&self, placement: &Placement) -> Result<u32, Error> {
        let Self { node, cluster_name, .. } = self;
        placement.cluster_version.check()?;
        if let Some(id) = self.required_id.filter(|id| !placement.ids.contains(id)) {
            return Err(Error::BadRequest(format!(
                "the cluster file of node {node} has `id = \"{id}\"`, which this cluster lacks; for a new cluster, take \
                 that line out and restart the node"
            )));
        }
        match placement.node_named(node) {
            _ if !self.accepts_name(placement) => Err(Error::BadRequest(format!(
                "node {node} was started for the cluster {:?}, not {:?}",
                cluster_name.as_deref().unwrap_or_default(),
                placement.name
            ))),
            Some(me) if placement.is_valid() => Ok(me.number),
            _ if placement.has_removed(node) => Err(Error::Removed(node.clone())),
            _ => Err(Error::BadRequest(format!("node {node} cannot run with that placement"))),
        }
    }

    /// The loader of the claim that has `placement`. Any existing log is from an interrupted creation and has never
    /// voted, so a new loader erases it.
    fn loader(&mut self, volume: &impl Volume, placement: &Placement) -> Result<Arc<Loader>, Error> {
        if let Some(loader) = self.loader.as_ref().filter(|loader| loader.is_open_for(placement.cluster_id)) {
            return Ok(loader.clone());
        }
        let owner = owner(placement, self.check(placement)?);
        self.erase(volume)?;
        let room = (self.room_for_keys)(placement.settings.max_memory);
        let loader = Loader::new(placement, volume.open_log(&owner)?.0, room, self.token);
        Ok(self.loader.insert(Arc::new(loader)).clone())
    }

    fn erase(&mut self, volume: &impl Volume) -> Result<(), Error> {
        self.loader.take().inspect(|loader| loader.close());
        Ok(edkv_log::erase(&*volume.disk(false)?)?)
    }

    /// Writes the first replicas, if so many requests with `keys` have been taken. Returns whether it did.
    fn create(&mut self, volume: &impl Volume, placement: &Placement, claim: Claim, keys: u64) -> Result<bool, Error> {
        let replicas = placement.groups_on(self.check(placement)?).map(|shard| {
            // The feed of a shard without keys has all of the shard's changes, and can be read from `0-0`.
            let feed = feed_setting(placement, shard);
            let keys = Some(feed_keys(placement)).filter(|it| !it.prefixes.is_all()).map(|it| it.first_chunk());
            let chunks =
                Vec::from_iter((feed.keep > 0).then(|| [keys.unwrap_or_default(), feed.first_chunk()].concat()));
            let voters = placement.group(shard).replicas.iter().copied().map(NodeId).collect();
            FirstReplica { shard, voters, chunks, is_restored: claim.backup.is_some() && shard != META_GROUP }
        });
        self.loader(volume, placement)?.create(keys, replicas)
    }

    /// Seals the node in an existing cluster. Creates no replica, because that cluster may have served.
    fn join(&mut self, volume: &impl Volume, stage: Stage, placement: Arc<Placement>) -> Result<Stage, Error> {
        let expected = owner(&placement, self.check(&placement)?);
        match stage {
            Stage::Claimed(_) => self.erase(volume)?,
            Stage::Unidentified => {
                if let Some(found) = edkv_log::inspect(&*volume.disk(false)?)?.owner.filter(|it| *it != expected) {
                    return Err(Error::WrongOwner(found.to_string()));
                }
            }
            Stage::Empty { .. } | Stage::Emptied { .. } | Stage::Created(_) | Stage::Sealed(_) => {}
        }
        self.save(volume, Stage::Sealed(placement.cluster_id), placement)
    }

    fn save(&self, volume: &impl Volume, stage: Stage, placement: Arc<Placement>) -> Result<Stage, Error> {
        Identity { node: self.node.clone(), stage, placement }.save(&*volume.disk(true)?)?;
        Ok(stage)
    }
}

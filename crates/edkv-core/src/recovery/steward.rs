//! The steward, which does a node's file work for recoveries: it adopts a refounded cluster, stores seeds, and starts
//! replaced replicas again. Every call blocks, and one thread makes them all.

use edkv_wire::META_GROUP;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use ed_raft::Boot;
use edkv_cluster::{ClusterId, Placement};
use edkv_log::{Checkpoints, Disk};
use edkv_store::Store;

use super::desk::{Adoption, Parcel};
use super::seed::{SeedReader, SeedWriter, remove_seed, seeded_groups};
use super::{StepError, known_version};
use crate::bootstrap::save_adoption;
use crate::rebalance::{Host, last_logged_placement, restart_replica};
use crate::replica::{Export, Life, Mandate, Shard};

/// The files of one node's recoveries.
pub struct Steward {
    /// The data directory. A seed may be large, so it must not use the log's reserve.
    disk: Arc<dyn Disk>,
    checkpoints: Checkpoints,
    boot: Boot,
    /// By group: the seeds that have a file.
    seeds: BTreeMap<u32, KeptSeed>,
}

struct KeptSeed {
    history: ClusterId,
    /// Set until the file is finished.
    writer: Option<SeedWriter>,
    /// The memory that the keys will take, if this process received them.
    memory: u64,
}

impl Steward {
    /// Finds the seeds on `disk`. `boot` is the log's finding about that disk.
    pub fn new(disk: Arc<dyn Disk>, checkpoints: Checkpoints, boot: Boot) -> io::Result<Self> {
        let mut seeds = BTreeMap::new();
        for group in seeded_groups(&*disk)? {
            match unless_damaged(group, SeedReader::open(&*disk, group))?.flatten() {
                Some(seed) => _ = seeds.insert(group, KeptSeed { history: seed.history(), writer: None, memory: 0 }),
                None => remove_seed(&*disk, group)?,
            }
        }
        Ok(Self { disk, checkpoints, boot, seeds })
    }

    /// Does what waits at the desk. `reserve` is the data directory with its reserved space. Returns the placement that
    /// the node has adopted and saved, if any.
    pub fn serve_desk(&mut self, host: &impl Host, reserve: &dyn Disk) -> io::Result<Option<Arc<Placement>>> {
        host.desk().save_successor(reserve, &host.placement())?;
        host.desk().returned_users.save_acknowledgements(reserve)?;
        for parcel in host.desk().take_parcels() {
            let (group, seed, is_last) = (parcel.group, parcel.seed.clone(), parcel.is_last);
            let outcome = match self.store(host, parcel) {
                Err(error) if is_disk_full(&error) => Err(StepError::DiskFull),
                stored => stored?,
            };
            if outcome.is_err() {
                self.remove(group)?;
            }
            if is_last || outcome.is_err() {
                host.desk().conclude(group, &seed, outcome);
            }
        }
        host.desk().take_adoption().map_or(Ok(None), |adoption| self.adopt(host, reserve, adoption))
    }

    /// Starts the `replaced` replicas again, and removes the seeds that have no more use. Call this after the replicas
    /// were reconciled with `placement`.
    ///
    /// `set_aside` must save a replica's keys for good, since they may be the only copy of some synced puts.
    pub fn renew(
        &mut self,
        host: &impl Host,
        placement: &Placement,
        replaced: &[u32],
        mut set_aside: impl FnMut(Export) -> io::Result<()>,
    ) -> io::Result<()> {
        for &group in replaced {
            let old_keys = host.with_shard(group, |shard| shard.salvage().filter(|_| shard.may_have_keys())).flatten();
            if host.with_shard(group, |shard| shard.is_lending()) == Some(true) {
                continue;
            }
            old_keys.filter(|_| group != META_GROUP).map_or(Ok(()), &mut set_aside)?;
            if !placement.has_group(group) {
                host.with_shard(group, Shard::delete);
                continue;
            }
            let seed = self.seed_for(placement, group)?;
            let restart = |seed| restart_replica(host, group, placement, self.boot, seed, &self.checkpoints);
            if unless_damaged(group, restart(seed))?.is_none() {
                restart(None)?;
            }
        }
        let is_spent = |(&group, seed): (&u32, &KeptSeed)| (!is_needed(host, placement, group, seed)).then_some(group);
        Vec::from_iter(self.seeds.iter().filter_map(is_spent)).into_iter().try_for_each(|group| self.remove(group))
    }

    /// Whether [`Self::renew`] has work even if no replica is replaced.
    pub fn has_seeds(&self) -> bool {
        !self.seeds.is_empty()
    }

    fn seed_for(&self, placement: &Placement, group: u32) -> io::Result<Option<SeedReader>> {
        let is_named = |seed: &SeedReader| Some(seed.history()) == placement.group(group).history.id;
        Ok(unless_damaged(group, SeedReader::open(&*self.disk, group))?.flatten().filter(is_named))
    }

    fn store(&mut self, host: &impl Host, parcel: Parcel) -> io::Result<Result<(), StepError>> {
        let Parcel { group, seed, chunks, is_last } = parcel;
        if self.seeds.get(&group).is_none_or(|kept| kept.history != seed.history || kept.writer.is_none()) {
            let writer = Some(SeedWriter::create(&*self.disk, group, &seed, self.boot.loss)?);
            self.seeds.insert(group, KeptSeed { history: seed.history, writer, memory: 0 });
        }
        for chunk in chunks {
            // A backup's size in memory shows only once it is loaded.
            let mut keys = Store::new(host.entropy());
            if keys.load_chunk(&chunk).is_err() || keys.version() > host.placement().cluster_version {
                return Ok(Err(StepError::Unreadable));
            }
            let kept = self.seeds.get_mut(&group).expect("it was just found or made");
            kept.memory += keys.memory() as u64;
            kept.writer.as_mut().expect("it is unfinished").write(chunk)?;
        }
        if is_last {
            if !self.has_memory_for_seeds(host) {
                return Ok(Err(StepError::NoMemory));
            }
            let writer = self.seeds.get_mut(&group).and_then(|kept| kept.writer.take());
            writer.expect("it is unfinished").finish(&*self.disk)?;
        }
        Ok(Ok(()))
    }

    /// Whether the keys will fit once the seeds have replaced their replicas. What fits now fits then, give or take the
    /// error of loading the chunks one by one.
    fn has_memory_for_seeds(&self, host: &impl Host) -> bool {
        let held = |group| host.with_shard(group, |shard| shard.usage().keys).unwrap_or(0);
        let (seeded, replaced) = self
            .seeds
            .iter()
            .fold((0, 0), |(seeded, replaced), (&group, it)| (seeded + it.memory, replaced + held(group)));
        seeded <= replaced + replaced / 4 || seeded - replaced <= host.free_memory()
    }

    fn adopt(
        &mut self,
        host: &impl Host,
        reserve: &dyn Disk,
        Adoption { mut placement, from, seed }: Adoption,
    ) -> io::Result<Option<Arc<Placement>>> {
        let own = host.placement();
        if from != (own.cluster_id, known_version(host, &own)) {
            return Ok(None);
        }
        // The meta group's log may have later users than the placement, and is about to be replaced too.
        let logged = host.with_shard(META_GROUP, last_logged_placement).flatten();
        let logged = logged.filter(|it| it.cluster_id == own.cluster_id && it.users.version > own.users.version);
        host.desk().returned_users.set_aside(reserve, logged.as_ref().unwrap_or(&own), &placement)?;
        // Finalizing cannot be undone, even if the lost meta group took the record of it along.
        placement.cluster_version = placement.cluster_version.max(own.cluster_version);
        if let Some(seed) = seed {
            let group = META_GROUP;
            self.seeds.insert(group, KeptSeed { history: seed.history, writer: None, memory: 0 });
            SeedWriter::create(reserve, group, &seed, self.boot.loss)?.finish(reserve)?;
        }
        save_adoption(reserve, host.id(), &placement)?;
        tracing::warn!(
            "this node has left cluster {} for {}, which a recovery founded",
            own.cluster_id,
            placement.cluster_id
        );
        let placement = Arc::new(placement);
        host.adopt(placement.clone());
        host.leaders().forget_other_cluster(&placement);
        host.desk().note_adoption(host.entropy());
        Ok(Some(placement))
    }

    fn remove(&mut self, group: u32) -> io::Result<()> {
        self.seeds.remove(&group);
        remove_seed(&*self.disk, group)
    }
}

/// A seed is used once. Used again, it would bring back an incarnation that has forgotten its votes.
fn is_needed(host: &impl Host, placement: &Placement, group: u32, seed: &KeptSeed) -> bool {
    if !placement.has_group(group) {
        return false;
    }
    let (placed, mandate) = (placement.group(group), Mandate::of(placement, group));
    let is_settled = |shard: &mut Shard| shard.has_stored(mandate);
    let is_waiting = |shard: &mut Shard| matches!(shard.life(), Life::AwaitsPlacement | Life::AwaitsId);
    let is_to_be_planted = placed.history.id == Some(seed.history) && host.with_shard(group, is_settled) != Some(true);
    let is_current = placed.history.closed_by == Some(seed.history) || is_to_be_planted;
    (is_current && placed.is_held_by(host.id().0)) || host.with_shard(group, is_waiting) == Some(true)
}

/// A node whose seed is damaged is like one that got none: its replica is filled from the others.
fn unless_damaged<T>(group: u32, read: io::Result<T>) -> io::Result<Option<T>> {
    match read {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            tracing::warn!(shard = group, "the seed of a recovery is damaged, and is not used: {error}");
            Ok(None)
        }
        read => read.map(Some),
    }
}

fn is_disk_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

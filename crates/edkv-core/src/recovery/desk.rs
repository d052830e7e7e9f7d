//! The node's desk, where the steps of `edkv recover` arrive.
//!
//! A step is taken on a client's thread, which must touch no disk. So the desk only queues what is to be stored, and
//! answers [`StepError::Busy`] until the [`Steward`](super::Steward) has stored it.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use edkv_cluster::{ClusterId, Placement};
use edkv_log::Disk;
use edkv_store::Snapshot;
use parking_lot::Mutex;

use super::returned_users::ReturnedUsers;
use super::successor::Succession;
use super::{Seed, StepError, Successor};
use crate::rebalance::{Host, unlisted_descendants};
use crate::replica::Shard;

/// The most bytes of keys that wait for the disk, apart from one chunk.
const MAX_QUEUED_BYTES: usize = 4 << 20;
/// The size of the chunks that are read from a closed replica.
const CHUNK_BYTES: usize = 512 << 10;

/// The state of the recoveries on one node.
pub struct Desk {
    /// The id that the node's cluster file names.
    required_id: Option<ClusterId>,
    disk_incarnation: AtomicU64,
    /// The ids of the placement that the replicas were last given.
    ids_in_force: Mutex<Vec<ClusterId>>,
    version_in_force: AtomicU64,
    succession: Succession,
    pub(super) returned_users: ReturnedUsers,
    state: Mutex<State>,
    on_work: Box<dyn Fn() + Send + Sync>,
}

#[derive(Default)]
struct State {
    /// Changes at every start and every adoption, so that a late request to adopt has no effect.
    token: u64,
    adoption: Option<Adoption>,
    /// By member, the cluster that it last answered from. One query reaches only some of a large cluster's members.
    whereabouts: BTreeMap<u32, Option<ClusterId>>,
    /// By group. Both hold only groups that are closed.
    deliveries: BTreeMap<u32, Delivery>,
    readings: BTreeMap<u32, Reading>,
}

/// The placement of another cluster, which the node is to take.
pub(super) struct Adoption {
    pub(super) placement: Placement,
    /// The node's own cluster id and version. The adoption is dropped if the node has moved on.
    pub(super) from: (ClusterId, u64),
    /// The seed of the new meta group, if the node is to have one.
    pub(super) seed: Option<Seed>,
}

/// A seed that is arriving.
struct Delivery {
    seed: Seed,
    received: u64,
    queued: Vec<Vec<u8>>,
    is_complete: bool,
    /// Set once the seed is on disk, or has been dropped.
    outcome: Option<Result<(), StepError>>,
}

/// The part of a seed that has arrived since the steward last looked.
pub(super) struct Parcel {
    pub(super) group: u32,
    pub(super) seed: Seed,
    pub(super) chunks: Vec<Vec<u8>>,
    pub(super) is_last: bool,
}

/// The keys of a closed replica, which one run is reading.
struct Reading {
    run: ClusterId,
    keys: Snapshot,
    /// The number of chunks read so far, and the last of them, whose reply may have been lost.
    read: u64,
    last: Vec<u8>,
}

impl Desk {
    /// `entropy` must be fresh. `on_work` is called when the steward has something to store.
    pub fn new(
        required_id: Option<ClusterId>,
        disk_incarnation: u64,
        entropy: u64,
        on_work: impl Fn() + Send + Sync + 'static,
    ) -> Self {
        let state = Mutex::new(State { token: entropy, ..State::default() });
        let (ids_in_force, version_in_force, succession) = Default::default();
        let disk_incarnation = disk_incarnation.into();
        Self {
            required_id,
            disk_incarnation,
            ids_in_force,
            version_in_force,
            succession,
            returned_users: ReturnedUsers::default(),
            state,
            on_work: Box::new(on_work),
        }
    }

    /// The id that the cluster file names, if `placement` lacks it. The node then neither serves nor votes.
    pub fn awaited_id(&self, placement: &Placement) -> Option<ClusterId> {
        self.required_id.filter(|id| !placement.ids.contains(id) && !mutant::on("run-without-the-files-id"))
    }

    /// Whether the node must neither serve nor vote, because the cluster of `placement` is not the one in use.
    pub fn is_in_wrong_cluster(&self, placement: &Placement) -> bool {
        self.awaited_id(placement).is_some() || self.successor(placement).is_some()
    }

    /// The cluster that has superseded that of `placement`, if the node has heard of one.
    pub fn successor(&self, placement: &Placement) -> Option<Successor> {
        self.succession.of(placement)
    }

    /// Stops the node's replicas, if `heard` supersedes its `placement`.
    pub fn hear_of(&self, placement: &Placement, heard: &Successor) {
        if self.succession.note(placement, heard) {
            let (node, id) = (&heard.node, heard.charter.latest_id);
            tracing::error!(
                "this node stops serving: a recovery has replaced its cluster with {id}, which {node} is in"
            );
            (self.on_work)();
        }
    }

    /// Takes up the successor that the node had saved on `disk`. Call this before any replica starts.
    pub fn load_successor(&self, disk: &dyn Disk) -> std::io::Result<()> {
        self.succession.load(disk)
    }

    pub(super) fn save_successor(&self, disk: &dyn Disk, placement: &Placement) -> std::io::Result<()> {
        self.succession.save(disk, placement)
    }

    /// Finds the lists of users that the node had saved on `disk`, and that no operator has acknowledged.
    pub fn load_returned_users(&self, disk: &dyn Disk) -> std::io::Result<()> {
        self.returned_users.load(disk)
    }

    /// The text of each such list, by the name of its file.
    pub fn returned_users(&self) -> BTreeMap<String, String> {
        self.returned_users.lists()
    }

    /// How many such lists there are.
    pub fn returned_user_lists(&self) -> usize {
        self.returned_users.count()
    }

    /// Has the steward mark the list in the file `name` as acknowledged.
    pub fn acknowledge_users(&self, name: &str) {
        self.returned_users.acknowledge(name);
        (self.on_work)();
    }

    /// The ids that a client may name. A placement's ids count only once the replicas follow that placement, since they
    /// may lead a replaced history until then.
    pub fn ids(&self) -> Vec<ClusterId> {
        self.ids_in_force.lock().clone()
    }

    /// Call when every replica has been given `placement`.
    pub fn note_in_force(&self, placement: &Placement) {
        *self.ids_in_force.lock() = placement.ids_for_clients();
        self.version_in_force.store(placement.version, std::sync::atomic::Ordering::SeqCst);
    }

    /// The version of that placement.
    pub fn version_in_force(&self) -> u64 {
        self.version_in_force.load(std::sync::atomic::Ordering::SeqCst)
    }

    pub(super) fn required_id(&self) -> Option<ClusterId> {
        self.required_id
    }

    pub(super) fn disk_incarnation(&self) -> u64 {
        self.disk_incarnation.load(Relaxed)
    }

    /// For a host that has made the desk before opening its log. Call this before the first request.
    pub fn set_disk_incarnation(&self, incarnation: u64) {
        self.disk_incarnation.store(incarnation, Relaxed);
    }

    pub(super) fn token(&self) -> u64 {
        self.state.lock().token
    }

    /// Notes which cluster each of some members is in, or that this is in doubt. Returns the last note on every member.
    pub(super) fn note_whereabouts(
        &self,
        members: impl Iterator<Item = (u32, Option<ClusterId>)>,
    ) -> BTreeMap<u32, Option<ClusterId>> {
        let mut news = BTreeMap::new();
        for (member, cluster) in members {
            // Two machines may answer under one id.
            news.entry(member).and_modify(|it: &mut Option<_>| *it = it.filter(|_| *it == cluster)).or_insert(cluster);
        }
        let whereabouts = &mut self.state.lock().whereabouts;
        whereabouts.extend(news);
        whereabouts.clone()
    }

    /// Queues `adoption`, if the node has not restarted or adopted another placement since it gave out `token`.
    pub(super) fn queue_adoption(&self, token: u64, adoption: Adoption) -> Result<(), StepError> {
        let mut state = self.state.lock();
        if token != state.token {
            return Err(StepError::Outdated);
        }
        state.adoption = Some(adoption);
        (self.on_work)();
        Ok(())
    }

    pub(super) fn take_adoption(&self) -> Option<Adoption> {
        self.state.lock().adoption.take()
    }

    /// Voids every request that was made before an adoption.
    pub(super) fn note_adoption(&self, entropy: u64) {
        *self.state.lock() = State { token: entropy, ..State::default() };
    }

    /// The chunk that follows `before` earlier ones, of a replica that `run` has closed. It is empty after the last.
    pub(super) fn read(&self, host: &impl Host, group: u32, run: ClusterId, before: u64) -> Result<Vec<u8>, StepError> {
        // Reading a chunk takes a while, so the lock is not held meanwhile.
        let under_way = self.state.lock().readings.remove(&group).filter(|it| it.run == run);
        let mut reading = match under_way {
            Some(reading) => reading,
            None if before > 0 => return Err(StepError::Interrupted),
            None => {
                let export = on_closed(host, group, run, Shard::salvage_for_seed)?.ok_or(StepError::Interrupted)?;
                // A child that the placement lacks has slots of this group.
                let children = unlisted_descendants(host, &host.placement(), group);
                let mut children = children.ok_or(StepError::Interrupted)?;
                children.retain(|_| !mutant::on("seed-without-an-unlisted-child"));
                let add = |keys: Snapshot, child| Some(keys.followed_by(host.with_shard(child, Shard::salvage)??.keys));
                let keys = children.into_iter().try_fold(export.keys, add).ok_or(StepError::Interrupted)?;
                Reading { run, keys, read: 0, last: Vec::new() }
            }
        };
        if reading.read == before {
            reading.keys.next_chunk_of(CHUNK_BYTES, &mut reading.last);
            reading.read += 1;
        }
        let chunk = (reading.read - 1 == before).then(|| reading.last.clone());
        self.state.lock().readings.insert(group, reading);
        chunk.ok_or(StepError::Interrupted)
    }

    /// Begins a seed, for a replica that the seed's run has closed.
    pub(super) fn begin(&self, host: &impl Host, group: u32, seed: &Seed) -> Result<(), StepError> {
        on_closed(host, group, seed.history, |_| ())?;
        if seed.admitted(host.id()) != Some(self.disk_incarnation()) {
            return Err(StepError::Interrupted);
        }
        let deliveries = &mut self.state.lock().deliveries;
        if deliveries.get(&group).is_none_or(|it| it.seed != *seed) {
            let (seed, queued) = (seed.clone(), Vec::new());
            deliveries.insert(group, Delivery { seed, received: 0, queued, is_complete: false, outcome: None });
        }
        Ok(())
    }

    /// Adds the chunk that follows `before` earlier ones to the seed of `run`.
    pub(super) fn add(&self, group: u32, run: ClusterId, before: u64, chunk: &[u8]) -> Result<(), StepError> {
        let state = &mut *self.state.lock();
        let queued: usize = state.deliveries.values().flat_map(|it| &it.queued).map(Vec::len).sum();
        let delivery = state.delivery(group, run)?;
        match delivery.received {
            received if received > before => Ok(()),
            received if received < before || delivery.is_complete => Err(StepError::Interrupted),
            _ if queued >= MAX_QUEUED_BYTES => Err(StepError::Busy),
            _ => {
                delivery.received += 1;
                delivery.queued.push(chunk.to_vec());
                (self.on_work)();
                Ok(())
            }
        }
    }

    /// Ends the seed of `run`, if all its `chunks` have arrived. Succeeds once the seed is on disk.
    pub(super) fn finish(&self, group: u32, run: ClusterId, chunks: u64) -> Result<(), StepError> {
        let state = &mut *self.state.lock();
        let delivery = state.delivery(group, run)?;
        if delivery.received != chunks {
            return Err(StepError::Interrupted);
        }
        if !std::mem::replace(&mut delivery.is_complete, true) {
            (self.on_work)();
        }
        delivery.outcome.unwrap_or(Err(StepError::Busy))
    }

    /// Takes what there is to store.
    pub(super) fn take_parcels(&self) -> Vec<Parcel> {
        let parcel = |(&group, it): (&u32, &mut Delivery)| {
            let (chunks, is_last) = (std::mem::take(&mut it.queued), it.is_complete);
            let is_due = it.outcome.is_none() && (is_last || !chunks.is_empty());
            is_due.then(|| Parcel { group, seed: it.seed.clone(), chunks, is_last })
        };
        self.state.lock().deliveries.iter_mut().filter_map(parcel).collect()
    }

    /// Records that `seed` is on disk, or has been dropped.
    pub(super) fn conclude(&self, group: u32, seed: &Seed, outcome: Result<(), StepError>) {
        if let Some(delivery) = self.state.lock().deliveries.get_mut(&group).filter(|it| it.seed == *seed) {
            delivery.outcome = Some(outcome);
        }
    }

    /// Drops what belongs to runs that `placement` has ended or voided.
    pub(crate) fn tidy(&self, placement: &Placement) {
        let is_current = |group: u32, run| placement.group(group).history.closed_by == Some(run);
        let state = &mut *self.state.lock();
        state.deliveries.retain(|&group, it| is_current(group, it.seed.history));
        state.readings.retain(|&group, it| is_current(group, it.run));
    }
}

impl State {
    fn delivery(&mut self, group: u32, run: ClusterId) -> Result<&mut Delivery, StepError> {
        let delivery = self.deliveries.get_mut(&group).filter(|it| it.seed.history == run);
        let delivery = delivery.ok_or(StepError::Interrupted)?;
        delivery.outcome.unwrap_or(Ok(())).map(|()| delivery)
    }
}

/// Runs `visit` on the replica of `group`, once `run` has closed that replica.
fn on_closed<T>(
    host: &impl Host,
    group: u32,
    run: ClusterId,
    visit: impl FnOnce(&mut Shard) -> T,
) -> Result<T, StepError> {
    if host.placement().group(group).history.closed_by != Some(run) {
        return Err(StepError::Outdated);
    }
    let visit = |shard: &mut Shard| (shard.closed_by(host.now()) == Some(run)).then(|| visit(shard));
    host.with_shard(group, visit).flatten().ok_or(StepError::Busy)
}

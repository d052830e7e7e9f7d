//! The node's replicas, each behind its own lock.
//!
//! No thread owns a replica: any thread with work for one takes its lock. Every access here gives the replica its
//! current memory and disk limits, charges its memory afterwards, and schedules its worker if there is new output.

use std::mem::ManuallyDrop;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU64, Ordering};
use std::task::Waker;
use std::time::Duration;

use ed_raft::{NodeId, RoleName, Time};
use edkv_core::GroupTable;
use edkv_core::leases::{Duties, Leases};
use edkv_core::node::{Calm, Resources};
use edkv_core::replica::{LeaseKeeper, Now, PeerMessage, Shard, Urgency, Usage};
use edkv_push::Hub;
use edkv_session::Lull;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use super::control_queue::ControlQueue;
use super::deferred::Deferred;
use super::disk_space::DiskSpace;
use super::log_queue::LogQueue;
use super::shard_lock::{Locked, ShardLock, USUAL_HOLD};
use super::workers::Workers;
use crate::clock;
use crate::memory::{Memory, UNCOUNTED_BYTES, UsageCell};

/// Fewer entries are applied at once, which costs less than another visit to their shard.
const LEAST_DEFERRED: u64 = 8;

pub(crate) struct Replicas {
    cells: GroupTable<ReplicaCell>,
    /// How long a thread spins on a shard lock before it sleeps.
    spin: Duration,
    /// Told when a replica has something to send or store.
    workers: &'static Workers,
    control: &'static ControlQueue,
    /// These three give a replica its limits each time its lock is taken.
    log: &'static LogQueue,
    disk: &'static DiskSpace,
    memory: Arc<Memory>,
    /// While the node starts, the replicas that it has loaded. Nothing can see those yet, since a replica that is still
    /// missing would pass for one that the node does not have.
    loaded: Mutex<Option<Vec<Shard>>>,
    pub(crate) deferred: Deferred,
    /// Followers defer only on a node that has a second loop.
    may_defer: bool,
    pub(crate) leases: Arc<Leases>,
    pub(crate) hub: Arc<Hub>,
    /// The groups that have come into use since the control thread last asked. A group is added once for each ask.
    newly_used: Mutex<Vec<u32>>,
    /// Set at SIGTERM.
    pub(crate) is_stopping: AtomicBool,
    /// Set from startup until every replica has caught up. Leaders do not transfer leadership here meanwhile.
    pub(crate) is_catching_up: AtomicBool,
}

/// The node's replica of one group, if it has one. Aligned so that two locks never share a cache line. A command
/// uses only the first line.
#[derive(Default)]
#[repr(C, align(64))]
struct ReplicaCell {
    /// Where the replica is, or last was. Only for prefetching.
    address: AtomicPtr<Shard>,
    /// Set by whoever takes the lock, and cleared by [`Replicas::keep_lease`]. It changes only under the lock.
    is_in_use: AtomicBool,
    /// The time of the requests that were served last, whose lowest bit says whether they wrote. Each cohort has
    /// its own time, so any other holder may find the replica out of its cache. It changes only under the lock.
    served: AtomicU64,
    /// Held for little more than one command's [work](edkv_store::Work). No thread holds two of these locks.
    shard: ShardLock<Option<Box<Shard>>, Job>,
    /// How much of the node's memory totals is this replica's. It changes only under the lock.
    counted: UsageCell,
    /// Whether the shard is in the queue of [`Deferred`], or some loop has taken it from there.
    is_deferred: AtomicBool,
    /// Set while the replica leads. It is replaced only under the lock, and used while another thread has the lock.
    keeper: Mutex<Option<LeaseKeeper>>,
}

impl ReplicaCell {
    /// Prefetches `shard` for a request at `now`, and gives it the latest leases, unless the last request has done that.
    #[inline(always)]
    fn warm_up(&self, shard: &mut Shard, now: Now, may_write: bool) {
        let (last, this) = (self.served.load(Ordering::Relaxed), now.time.0 << 1 | u64::from(may_write));
        if last | u64::from(!may_write) != this | 1 {
            self.served.store(this, Ordering::Relaxed);
            Shard::prefetch_for_command(shard, may_write);
            shard.prefetch_heap_for_command(may_write);
            shard.catch_up_for_command(|| now.time);
        }
    }
}

/// Work that found the lock busy, and was left for the next holder. It returns the control messages to send.
type Job = Box<dyn FnOnce(&mut Shard) -> Vec<(NodeId, PeerMessage)> + Send>;
type LockedCell<'a> = Locked<'a, Option<Box<Shard>>, Job>;

/// The replica's lock is held, by a long command or by a thread that has been descheduled.
pub(crate) struct Busy;

/// A replica under its lock. Dropping this charges the replica's memory, frees the lock, and then wakes the clients and
/// the worker that have new work.
pub(crate) struct LockedShard<'a> {
    replicas: &'a Replicas,
    /// The replica's urgency when the lock was taken.
    urgency: Urgency,
    holder: Holder,
    /// `None` only while this is dropped.
    shard: Option<MappedMutexGuard<'a, Shard>>,
}

/// Who holds a replica's lock, and so when the replica's usage is charged.
#[derive(Clone, Copy)]
enum Holder {
    /// A session's command that can change nothing: never.
    Reader,
    /// Any other command of a session: once the usage has drifted.
    Command,
    /// Always.
    Other,
}

impl Deref for LockedShard<'_> {
    type Target = Shard;

    #[inline]
    fn deref(&self) -> &Shard {
        self.shard.as_ref().expect("the lock is held")
    }
}

impl DerefMut for LockedShard<'_> {
    #[inline]
    fn deref_mut(&mut self) -> &mut Shard {
        self.shard.as_mut().expect("the lock is held")
    }
}

impl Drop for LockedShard<'_> {
    #[inline(always)]
    fn drop(&mut self) {
        self.release();
    }
}

impl LockedShard<'_> {
    /// Whether the node's totals are near enough to what the replica holds.
    #[inline(always)]
    pub(crate) fn is_charged(&self) -> bool {
        match self.holder {
            Holder::Reader => true,
            Holder::Command => self.usage_drift() <= UNCOUNTED_BYTES,
            Holder::Other => false,
        }
    }

    /// The same as dropping this. Returns whether there was nothing to charge, and nobody to wake.
    #[inline(always)]
    pub(crate) fn unlock(self) -> bool {
        ManuallyDrop::new(self).release()
    }

    #[inline(always)]
    fn release(&mut self) -> bool {
        let is_quiet = self.is_charged() && !self.has_woken() && self.urgency() <= self.urgency;
        match self.shard.take() {
            Some(shard) if is_quiet => drop(shard),
            Some(shard) => self.replicas.release_with_news(shard, self.urgency),
            None => {}
        }
        is_quiet
    }
}

impl Replicas {
    /// Starts with no replica.
    pub(crate) fn new(
        (cores, loops): (usize, usize),
        workers: &'static Workers,
        control: &'static ControlQueue,
        log: &'static LogQueue,
        disk: &'static DiskSpace,
        memory: Arc<Memory>,
    ) -> Self {
        let cells = GroupTable::default();
        let (is_stopping, is_catching_up) = (AtomicBool::new(false), AtomicBool::new(true));
        let (leases, newly_used) = (Arc::new(Leases::new(clock::entropy())), Mutex::default());
        let spin = if cores > 1 { USUAL_HOLD } else { Duration::ZERO };
        Self {
            cells,
            deferred: Deferred::new(loops),
            may_defer: loops > 1,
            leases,
            hub: Hub::new(clock::entropy()),
            newly_used,
            loaded: Some(Vec::new()).into(),
            spin,
            workers,
            control,
            log,
            disk,
            memory,
            is_stopping,
            is_catching_up,
        }
    }

    /// Locks this node's replica of `shard`, or returns `None` if there is no replica. This blocks on the lock, so workers
    /// and the control thread must not call it. The replica has no deferred entries.
    #[inline]
    pub(crate) fn lock(&self, shard: u32) -> Option<LockedShard<'_>> {
        let cell = self.cells.get(shard)?;
        let mut shard = self.hold(cell, cell.shard.lock(self.spin))?;
        shard.end_deferral();
        Some(shard)
    }

    /// Like [`Self::lock`], for a session. The holder may not step or poll the replica, which gets only a command's limits.
    pub(crate) fn lock_for_command(&self, number: u32) -> Option<LockedShard<'_>> {
        self.lock_for_session(number, None, &mut Lull::default())
    }

    /// Like [`Self::lock_for_command`], for a holder that only serves requests at `now`. Reads seldom need any limits.
    #[inline(always)]
    pub(crate) fn lock_to_serve(
        &self,
        number: u32,
        now: Now,
        may_write: bool,
        lull: &mut Lull,
    ) -> Option<LockedShard<'_>> {
        self.lock_for_session(number, Some((now, may_write)), lull)
    }

    #[inline(always)]
    fn lock_for_session(&self, number: u32, to_serve: Option<(Now, bool)>, lull: &mut Lull) -> Option<LockedShard<'_>> {
        let cell @ ReplicaCell { shard: lock, .. } = self.cells.get(number)?;
        let guard = lock.try_lock().filter(|_| !lock.is_wanted()).unwrap_or_else(|| {
            *lull = Lull::default();
            self.wait_and_run_backlog(lock)
        });
        let mut shard = MutexGuard::try_map(guard, |shard| shard.as_deref_mut()).ok()?;
        self.note_use(cell, &shard);
        match to_serve {
            Some((now, may_write)) => cell.warm_up(&mut shard, now, may_write),
            None => shard.catch_up_for_command(clock::boot_time),
        }
        let holder = match to_serve {
            Some((now, false)) if !shard.may_log_for_a_read(now) => Holder::Reader,
            _ if lull.calm.is_some_and(|calm| calm.give_to(&mut shard)) => Holder::Command,
            _ => {
                lull.calm = self.give_limits_for_command(&mut shard);
                Holder::Command
            }
        };
        Some(LockedShard { replicas: self, urgency: shard.urgency(), holder, shard: Some(shard) })
    }

    #[inline(never)]
    fn give_limits_for_command(&self, shard: &mut Shard) -> Option<Calm> {
        self.resources().give_for_command(shard)
    }

    /// Frees the lock of a replica that had the `earlier` urgency when it was taken.
    #[inline(never)]
    fn release_with_news(&self, mut shard: MappedMutexGuard<Shard>, earlier: Urgency) {
        let (number, woken, urgency) = (shard.number(), shard.take_woken(), shard.urgency());
        self.memory.charge(&self.cells[number].counted, shard.take_usage());
        self.note_deferred(&shard);
        drop(shard);
        woken.into_iter().for_each(Waker::wake);
        if urgency > earlier {
            self.workers.schedule(number, urgency);
        }
    }

    /// Call this under the lock, after whatever may have made the replica defer.
    #[inline]
    fn note_deferred(&self, shard: &Shard) {
        if shard.has_deferred() && !self.cells[shard.number()].is_deferred.swap(true, Ordering::Relaxed) {
            self.deferred.add(shard.number(), clock::boot_time());
        }
    }

    /// Applies some `entries` of a shard that was taken from [`Deferred`]. Returns whether the caller must call again.
    pub(crate) fn apply_deferred(&self, number: u32, now: Now, entries: u64) -> bool {
        let cell = &self.cells[number];
        let Some(mut locked) = cell.shard.try_lock().filter(|_| !cell.shard.is_wanted()) else {
            // The worker will have the lock soon, and finds what is left.
            cell.is_deferred.store(false, Ordering::SeqCst);
            self.workers.schedule(number, Urgency::Immediate);
            return false;
        };
        let urgency = locked.as_deref().map(Shard::urgency).unwrap_or_default();
        locked.iter_mut().for_each(|shard| shard.apply_deferred(now, entries));
        let has_more = locked.as_deref().is_some_and(Shard::has_deferred);
        cell.is_deferred.store(has_more, Ordering::Relaxed);
        if let Ok(shard) = MutexGuard::try_map(locked, |shard| shard.as_deref_mut()) {
            self.release_with_news(shard, urgency);
        }
        has_more
    }

    #[cold]
    fn wait_and_run_backlog<'a>(
        &self,
        lock: &'a ShardLock<Option<Box<Shard>>, Job>,
    ) -> MutexGuard<'a, Option<Box<Shard>>> {
        let (mut guard, backlog) = lock.lock(self.spin);
        if let Some(shard) = guard.as_deref_mut().filter(|_| !backlog.is_empty()) {
            self.prepare(shard, backlog);
        }
        guard
    }

    /// Starts to fetch the line of the replica's lock, which another core may have written last.
    #[inline(always)]
    pub(crate) fn prefetch_lock(&self, shard: u32) {
        self.cells.get(shard).inspect(|cell| cell.shard.prefetch());
    }

    /// Starts to fetch what a command uses of the replica itself. Takes no lock.
    #[inline(always)]
    pub(crate) fn prefetch_for_command(&self, shard: u32, writes: bool) {
        self.cells.get(shard).inspect(|cell| Shard::prefetch_for_command(cell.address.load(Ordering::Relaxed), writes));
    }

    /// Starts to fetch the next replicas that a worker will visit: the first itself, and the way to the second.
    pub(crate) fn prefetch_next(&self, mut shards: impl Iterator<Item = u32>) {
        shards.next().and_then(|shard| self.try_with_shard(shard, ed_raft::prefetch));
        if let Some(shard) = shards.next() {
            self.cells.get(shard).into_iter().for_each(ed_raft::prefetch);
            self.workers.prefetch(shard);
        }
    }

    /// Runs `visit` on the replica that [`Self::lock`] returns.
    pub(crate) fn with_shard<T>(&self, shard: u32, visit: impl FnOnce(&mut Shard) -> T) -> Option<T> {
        self.lock(shard).map(|mut shard| visit(&mut shard))
    }

    /// Runs `job` on the replica, and sends the control messages that it returns. If the lock is busy, the next holder
    /// runs the job. A job that `may_be_lost` is dropped if too many are waiting. Returns whether the job has run.
    pub(crate) fn submit(
        &self,
        shard: u32,
        may_be_lost: bool,
        job: impl FnOnce(&mut Shard) -> Vec<(NodeId, PeerMessage)> + Send + 'static,
    ) -> bool {
        let Some(cell @ ReplicaCell { shard: lock, .. }) = self.cells.get(shard) else { return false };
        ed_raft::prefetch(cell);
        if let Some(locked) = lock.lock_briefly(self.spin) {
            locked.0.as_deref().inspect(|shard| shard.prefetch());
            let messages = self.hold(cell, locked).map(|mut shard| job(&mut shard));
            self.control.send_all(shard, messages.unwrap_or_default());
            return true;
        }
        if lock.defer(Box::new(job), may_be_lost) {
            self.workers.schedule(shard, Urgency::Immediate);
        }
        false
    }

    /// Sends lease probes if this node leads `group`, and the heartbeat is overdue or the lock is busy. The holder may
    /// wait for a core for longer than a lease. The responses then wait in the backlog, which runs before any timer.
    ///
    /// Returns whether to call again. Otherwise [`Self::take_newly_used`] will name the group when that is needed.
    pub(crate) fn keep_lease(&'static self, group: u32) -> bool {
        let ReplicaCell { keeper, is_in_use, .. } = &self.cells[group];
        if keeper.try_lock().is_some_and(|it| it.as_ref().is_some_and(|it| it.is_before_turn(clock::boot_time()))) {
            return true;
        }
        let has_run = self.submit(group, true, move |shard| {
            let (probes, next) = (shard.send_lease_probes(clock::now()), shard.lease_keeper());
            *keeper.lock() = next;
            is_in_use.store(shard.may_need_probes(), Ordering::Relaxed);
            probes
        });
        if !has_run && let Some(Some(keeper)) = keeper.try_lock().as_deref_mut() {
            self.control.send_all(group, keeper.probes(clock::now().time));
        }
        is_in_use.load(Ordering::Relaxed)
    }

    /// Call this after a poll, under the lock, with the turn from before it. The control thread leaves alone a leader
    /// that waits for its turn.
    pub(crate) fn note_turn(&self, shard: &Shard, earlier: Option<Time>) {
        if shard.replica().status().next_turn() != earlier {
            *self.cells[shard.number()].keeper.lock() = shard.lease_keeper();
        }
    }

    pub(crate) fn take_newly_used(&self) -> Vec<u32> {
        std::mem::take(&mut self.newly_used.lock())
    }

    /// Has the control thread look after a replica whose lock has been taken. The holder may hang, or leave work for a
    /// worker that does. A follower has no lease to keep, and is locked again before it can win an election.
    #[inline(always)]
    fn note_use(&self, cell: &ReplicaCell, shard: &Shard) {
        if !cell.is_in_use.load(Ordering::Relaxed) && shard.replica().role() != RoleName::Follower {
            cell.is_in_use.store(true, Ordering::Relaxed);
            self.newly_used.lock().push(shard.number());
        }
    }

    /// Sends the messages of the node's leases, and schedules the shards that they have news for.
    pub(crate) fn carry_out(&self, Duties { send, poll, poll_all }: Duties) {
        send.into_iter().for_each(|(to, message)| self.control.send_lease(to, message));
        let all = poll_all.then(|| self.groups()).into_iter().flatten();
        poll.into_iter().chain(all).for_each(|group| self.workers.schedule(group, Urgency::Immediate));
    }

    /// Runs `visit` for the shard's own worker, and so schedules nothing. After [`Busy`], the worker must retry soon.
    pub(crate) fn with_shard_for_worker<T>(
        &self,
        shard: u32,
        visit: impl FnOnce(&mut Shard) -> T,
    ) -> Result<Option<T>, Busy> {
        let locked = self.cells[shard].shard.lock_for_worker(self.spin).ok_or(Busy)?;
        Ok(self.visit(shard, locked, visit))
    }

    /// Runs `look` on the replica, unless its lock stays busy for longer than usual.
    #[inline(always)]
    pub(crate) fn peek<T>(&self, shard: u32, look: impl FnOnce(&Shard) -> T) -> Option<T> {
        self.cells.get(shard)?.shard.try_lock_for(self.spin)?.as_deref().map(look)
    }

    /// Runs `look` on the replica, only if its lock is free.
    #[inline(always)]
    pub(crate) fn try_with_shard<T>(&self, shard: u32, look: impl FnOnce(&Shard) -> T) -> Option<T> {
        self.cells.get(shard)?.shard.try_lock()?.as_deref().map(look)
    }

    #[inline]
    fn hold<'a>(&'a self, cell: &'a ReplicaCell, (guard, backlog): LockedCell<'a>) -> Option<LockedShard<'a>> {
        let mut shard = MutexGuard::try_map(guard, |shard| shard.as_deref_mut()).ok()?;
        self.prepare(&mut shard, backlog);
        self.note_use(cell, &shard);
        shard.catch_up();
        Some(LockedShard { replicas: self, urgency: shard.urgency(), holder: Holder::Other, shard: Some(shard) })
    }

    /// Runs `visit` on a replica, and charges its memory exactly. Schedules nothing.
    fn visit<T>(
        &self,
        number: u32,
        (mut guard, backlog): LockedCell,
        visit: impl FnOnce(&mut Shard) -> T,
    ) -> Option<T> {
        let shard = guard.as_deref_mut()?;
        shard.prefetch();
        self.prepare(shard, backlog);
        self.note_use(&self.cells[number], shard);
        shard.catch_up();
        let result = visit(shard);
        self.memory.charge(&self.cells[number].counted, shard.take_usage());
        self.note_deferred(shard);
        Some(result)
    }

    /// Gives a replica its limits, and runs its lock's backlog. The worker was scheduled when the backlog began, so its
    /// jobs need not schedule the worker again.
    #[inline]
    fn prepare(&self, shard: &mut Shard, backlog: Vec<Job>) {
        self.resources().give_to(shard);
        backlog.into_iter().for_each(|job| self.control.send_all(shard.number(), job(shard)));
    }

    /// The numbers of the groups of which this node may have a replica.
    pub(crate) fn groups(&self) -> impl Iterator<Item = u32> + use<> {
        self.cells.groups()
    }

    /// Runs `visit` on this node's replica of each shard, one at a time.
    pub(crate) fn each_shard<T>(&self, mut visit: impl FnMut(&mut Shard) -> T) -> impl Iterator<Item = T> {
        self.cells.shards().filter_map(move |shard| self.with_shard(shard, &mut visit))
    }

    /// Like [`Self::each_shard`], and includes the meta group.
    pub(crate) fn each_group<T>(&self, mut visit: impl FnMut(&mut Shard) -> T) -> impl Iterator<Item = T> {
        self.groups().filter_map(move |group| self.with_shard(group, &mut visit))
    }

    /// What the node's memory and disk allow each replica now.
    #[inline(always)]
    pub(crate) fn resources(&self) -> Resources {
        let disk = self.disk.limits(self.memory.unflushed_bytes(), || self.log.backlog());
        Resources { memory: Some(self.memory.budget()), disk }
    }

    /// Whether the unflushed entries are far beyond the log's credit, as when the disk has filled during a burst. A
    /// checkpoint could then take the room that they need, and would free nothing until they had been written.
    pub(crate) fn is_log_overdrawn(&self) -> bool {
        self.memory.unflushed_bytes() / 2 > self.disk.credit.load(Ordering::Relaxed)
    }

    /// The Unix time in milliseconds, by the first group here that knows a majority's time, or else by this node's clock.
    pub(crate) fn shard_time(&self, now: Now) -> u64 {
        self.each_group(|shard| shard.shard_time(now)).flatten().next().unwrap_or(now.unix_ms)
    }

    /// See [`Memory::set_disk_for_feeds`].
    pub(crate) fn set_disk_for_feeds(&self, bytes: u64) {
        self.memory.set_disk_for_feeds(bytes);
    }

    pub(super) fn capacity(&self) -> u64 {
        let on_disk = self.memory.key_bytes().saturating_add(self.disk.status().room_for_moves());
        on_disk.min(self.memory.status().max_key_bytes)
    }

    /// Memory counts as full a little before its last byte, which leaders leave unused if no whole put fits.
    pub(super) fn is_full(&self) -> bool {
        self.disk.status().is_full || self.memory.budget().free_for_keys <= self.memory.status().max_key_bytes / 64
    }

    /// The bytes of keys that would still fit in the node's memory.
    pub(super) fn free_memory(&self) -> u64 {
        self.memory.status().max_key_bytes.saturating_sub(self.memory.key_bytes())
    }

    /// Returns the groups that are not yet [ready](Shard::prepare_reboot) for a reboot of this machine.
    pub(crate) fn prepare_reboot(&self) -> Vec<u32> {
        let unready = |shard: &mut Shard| (!shard.prepare_reboot(crate::clock::now())).then(|| shard.number());
        self.each_group(unready).flatten().collect()
    }

    /// Whether the node is starting, and shows no replica yet.
    pub(crate) fn is_loading(&self) -> bool {
        self.loaded.lock().is_some()
    }

    /// Puts every replica that has been loaded to work, after a last `touch`.
    pub(crate) fn end_loading(&self, touch: impl Fn(&mut Shard)) {
        let mut loaded = self.loaded.lock();
        for mut shard in loaded.take().into_iter().flatten() {
            touch(&mut shard);
            self.install(shard);
        }
    }

    pub(super) fn add_replica(&self, mut shard: Shard) {
        self.memory.count_replicas(1);
        let mut loaded = self.loaded.lock();
        let Some(loaded) = &mut *loaded else {
            drop(loaded);
            return self.install(shard);
        };
        // A start must count each replica's memory before it loads the next.
        self.resources().give_to(&mut shard);
        self.memory.charge(&self.cells[shard.number()].counted, shard.take_usage());
        loaded.push(shard);
    }

    fn install(&self, mut shard: Shard) {
        shard.share_leases(self.leases.clone());
        shard.share_hub(self.hub.clone());
        if self.may_defer {
            shard.allow_deferral(LEAST_DEFERRED);
        }
        let (number, mut shard) = (shard.number(), Box::new(shard));
        self.cells[number].address.store(&raw mut *shard, Ordering::Relaxed);
        let replaced = self.cells[number].shard.lock(self.spin).0.replace(shard);
        self.memory.count_replicas(-i64::from(replaced.is_some()));
        self.visit(number, self.cells[number].shard.lock(self.spin), |_| ());
        self.workers.schedule(number, Urgency::Immediate);
    }

    pub(super) fn remove_replica(&self, group: u32) {
        let cell = &self.cells[group];
        let (mut guard, _) = cell.shard.lock(self.spin);
        let gone = guard.take();
        *cell.keeper.lock() = None;
        cell.is_in_use.store(false, Ordering::Relaxed);
        self.memory.charge(&cell.counted, Usage::default());
        self.memory.count_replicas(-i64::from(gone.is_some()));
        drop(guard);
        self.memory.discard(vec![Box::new(gone)]);
        self.workers.schedule(group, Urgency::Immediate);
    }
}

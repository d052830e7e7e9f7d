//! The accounting that enforces `max_memory`. `docs/operations/sizing.md` explains it to operators.
//!
//! `max_memory` is divided into [`Shares`]. Memory is charged to a replica ([`Usage`]) or to a client connection
//! ([`accounts`]). When a share is used up, writes are blocked or refused, or connections are evicted. Two measurements
//! catch memory that nothing was charged for: the allocator's count of the heap, and the kernel's count of resident
//! pages. The allocating thread checks both. The [`monitor`] releases free memory early, so that a put seldom has to.
//!
//! A put reads these counters, and writes none until its shard's usage has changed by [`UNCOUNTED_BYTES`].

mod accounts;
mod defrag;
mod loading;
mod monitor;
mod reserve;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use edkv_allocator::{Allocator, Gauges};
use edkv_cluster::Placement;
use edkv_core::node::{Shares, Totals};
use edkv_core::replica::{Budget, Usage};
use edkv_wire::status::MemoryStatus;
use parking_lot::{Condvar, Mutex};

pub(crate) use self::accounts::Account;
use self::accounts::Accounts;
pub(crate) use self::loading::Loading;
pub(crate) use self::monitor::monitor_for_ever;
use self::reserve::WriteReserve;

/// A client thread updates the totals only when a replica's usage has drifted by more than this. A worker always
/// updates them.
pub(crate) const UNCOUNTED_BYTES: u64 = 16 << 10;

/// The most memory that restored keys may take, under this `max_memory`.
pub(crate) fn room_for_restore(max_memory: Option<u64>) -> u64 {
    Shares::of(max_memory.unwrap_or_else(|| monitor::default_limit(monitor::available_bytes()))).keys_and_copy()
}

pub(crate) struct Memory {
    allocator: Allocator,
    /// What the machine and the cgroup allowed the process when it started.
    available: u64,
    limit: AtomicU64,
    /// Whether durable keys have a [reserve](Shares::with_reserve).
    has_reserve: AtomicBool,
    replica_count: AtomicU64,
    /// The sum over all replicas.
    replicas: UsageCell,
    /// The largest [`Usage::replaceable`], and the address of that replica's cell. If the replica shrinks, the next largest
    /// takes over when it is next charged, within a heartbeat.
    largest: (AtomicU64, AtomicUsize),
    /// See [`Self::set_disk_for_feeds`].
    disk_for_feeds: AtomicU64,
    accounts: Accounts,
    next_write: WriteReserve,
    /// Values for the garbage thread to drop. If that thread gets no core, writes wait: see [`Shares::budget`].
    garbage: (Mutex<Vec<Box<dyn Send>>>, Condvar),
    /// Whether there is garbage that has not been freed. It changes under the lock of `garbage`.
    is_freeing: AtomicBool,
}

/// A [`Usage`] that threads share.
#[derive(Default)]
#[repr(align(64))]
pub(crate) struct UsageCell([AtomicU64; 7]);

impl UsageCell {
    #[inline]
    fn unflushed(&self) -> u64 {
        let [_, _, _, _, unflushed, ..] = &self.0;
        unflushed.load(Relaxed)
    }

    #[inline(always)]
    fn get(&self) -> Usage {
        let [keys, feed, slack, window, unflushed, retained, incoming] =
            self.0.each_ref().map(|part| part.load(Relaxed));
        Usage { keys, feed, slack, window, unflushed, retained, incoming, replaceable: 0 }
    }
}

impl Memory {
    pub(crate) fn new(allocator: Allocator, max_memory: Option<u64>) -> Self {
        let available = monitor::available_bytes();
        let (limit, replica_count, replicas, largest, accounts, garbage, is_freeing) = Default::default();
        let disk_for_feeds = AtomicU64::new(u64::MAX);
        let memory = Self {
            allocator,
            available,
            limit,
            has_reserve: AtomicBool::new(false),
            replica_count,
            replicas,
            largest,
            disk_for_feeds,
            accounts,
            next_write: WriteReserve::default(),
            garbage,
            is_freeing,
        };
        memory.set_limit(max_memory);
        memory
    }

    /// Takes the limit and the reserve from `placement`.
    pub(crate) fn follow(&self, placement: &Placement) {
        self.has_reserve.store(placement.has_memory_reserve(), Relaxed);
        self.set_limit(placement.settings.max_memory);
    }

    fn set_limit(&self, max_memory: Option<u64>) {
        let limit = max_memory.unwrap_or(monitor::default_limit(self.available));
        if self.limit.swap(limit, Relaxed) != limit
            && let Some(problem) = self.limit_problem()
        {
            tracing::warn!("{problem}");
        }
        self.update_ceiling();
    }

    /// Reports a `max_memory` that the process cannot get. The setting is the whole cluster's, so no node refuses it.
    pub(crate) fn limit_problem(&self) -> Option<String> {
        (self.limit() > self.available).then(|| {
            let [limit, available] = [self.limit(), self.available].map(|bytes| bytes >> 20);
            format!(
                "max_memory is {limit} MiB, but the machine or the cgroup gave this node {available} MiB at its start, so \
                 Linux may kill the node before it refuses a put; lower max_memory, or restart the node with more memory"
            )
        })
    }

    fn update_ceiling(&self) {
        self.allocator.gauges.ceiling.store(self.shares().ceiling(), Relaxed);
    }

    /// Feeds are also kept on disk. Sets what they may take there. That limits every replica of this node's shards.
    pub(crate) fn set_disk_for_feeds(&self, bytes: u64) {
        if self.disk_for_feeds.load(Relaxed) != bytes {
            self.disk_for_feeds.store(bytes, Relaxed);
        }
    }

    /// Adds `change` to the number of replicas on the node.
    pub(crate) fn count_replicas(&self, change: i64) {
        self.replica_count.fetch_add(change as u64, Relaxed);
    }

    pub(crate) fn replica_count(&self) -> u64 {
        self.replica_count.load(Relaxed)
    }

    /// Updates one replica's part of the totals. Call under the replica's lock.
    pub(crate) fn charge(&self, counted: &UsageCell, usage: Usage) {
        let Usage { keys, feed, slack, window, unflushed, retained, incoming, replaceable } = usage;
        let (largest, me) = (self.largest.0.load(Relaxed), std::ptr::from_ref(counted).addr());
        if replaceable != largest && (replaceable > largest || self.largest.1.load(Relaxed) == me) {
            self.largest.0.store(replaceable, Relaxed);
            self.largest.1.store(me, Relaxed);
        }
        self.next_write.note_growth(window.saturating_sub(counted.get().window));
        for (place, bytes) in [keys, feed, slack, window, unflushed, retained, incoming].into_iter().enumerate() {
            let before = counted.0[place].load(Relaxed);
            if bytes != before {
                counted.0[place].store(bytes, Relaxed);
                self.replicas.0[place].fetch_add(bytes.wrapping_sub(before), Relaxed);
            }
        }
    }

    /// The size of all replicas' entries that are not yet on disk.
    #[inline]
    pub(crate) fn unflushed_bytes(&self) -> u64 {
        self.replicas.unflushed()
    }

    /// The current limits on each replica.
    #[inline(always)]
    pub(crate) fn budget(&self) -> Budget {
        self.shares().with_disk_for_feeds(self.disk_for_feeds.load(Relaxed)).budget(Totals {
            usage: self.replicas.get(),
            replicas: self.replica_count(),
            // Connections are evicted for their own memory, so theirs must not block other clients' writes.
            heap: self.heap_bytes().saturating_sub(self.accounts.total()) + self.next_write.bytes(),
            is_freeing: self.is_freeing.load(Relaxed),
        })
    }

    /// Call this for as long as the node loads its data.
    pub(crate) fn begin_loading(&self, cores: usize) -> Loading<'_> {
        Loading::new(self, cores)
    }

    /// Passes `garbage` to the garbage thread, so that no client or worker spends time dropping it.
    pub(crate) fn discard(&self, garbage: Vec<Box<dyn Send>>) {
        if !garbage.is_empty() {
            let mut waiting = self.garbage.0.lock();
            waiting.extend(garbage);
            self.is_freeing.store(true, Relaxed);
            self.garbage.1.notify_one();
        }
    }

    /// The garbage thread.
    pub(crate) fn free_for_ever(&self) {
        loop {
            let mut waiting = self.garbage.0.lock();
            self.is_freeing.store(!waiting.is_empty(), Relaxed);
            self.garbage.1.wait_while(&mut waiting, |waiting| waiting.is_empty());
            let garbage = std::mem::take(&mut *waiting);
            drop((waiting, garbage));
        }
    }

    pub(crate) fn status(&self) -> MemoryStatus {
        let (shares, replicas) = (self.shares(), self.replicas.get());
        MemoryStatus {
            max_process_bytes: shares.process(),
            resident_bytes: (self.allocator.resident_bytes)(),
            heap_bytes: self.heap_bytes(),
            max_key_bytes: shares.for_keys(),
            reserve_bytes: shares.reserve(),
            client_bytes: self.accounts.total(),
            window_bytes: replicas.window,
            retained_bytes: replicas.retained,
            clients_dropped: self.accounts.dropped(),
        }
    }

    pub(crate) fn key_bytes(&self) -> u64 {
        self.replicas.get().keys
    }

    /// The bytes that defragmenting may give back to the keys' share. The tables' slack counts once room is scarce.
    fn fragmented_bytes(&self) -> u64 {
        let (shares, Usage { keys, slack, .. }) = (self.shares(), self.replicas.get());
        shares.fragmented + if keys + slack >= shares.for_keys() { slack } else { 0 }
    }

    /// `max_memory`, or its default.
    pub(crate) fn limit(&self) -> u64 {
        self.limit.load(Relaxed)
    }

    #[inline(always)]
    fn shares(&self) -> Shares {
        let Gauges { after_release, stranded, .. } = self.allocator.gauges;
        let shares = Shares::of(self.limit());
        let shares = if self.has_reserve.load(Relaxed) { shares.with_reserve() } else { shares };
        let shares = shares.with_largest_replica(self.largest.0.load(Relaxed));
        shares.with_snapshots(self.replicas.get()).with_stranded(stranded.load(Relaxed), after_release.load(Relaxed))
    }

    #[inline]
    fn heap_bytes(&self) -> u64 {
        self.allocator.gauges.heap.load(Relaxed).max(0) as u64
    }
}

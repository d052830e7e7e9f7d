//! The one budget of a node's memory. `docs/operations/sizing.md` tells it to operators.
//!
//! `max_memory` is divided into [`Shares`]. Memory is charged to its owner, which is a replica ([`Usage`]) or a client's
//! connection ([`accounts`]), and an owner that finds its share used up is held, refused or dropped. Two figures check
//! those sums, so that nothing escapes by being forgotten: the allocator's count of the heap, and the kernel's count of
//! the resident pages ([`monitor`]).
//!
//! A put reads these counters, and writes to none until its shard has changed by [`UNCOUNTED_BYTES`].

mod accounts;
mod monitor;
mod shares;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};

use edkv_core::replica::{Budget, Usage};
use edkv_wire::status::MemoryStatus;
use parking_lot::{Condvar, Mutex};

pub(crate) use self::accounts::Account;
use self::accounts::Accounts;
pub(crate) use self::monitor::monitor_for_ever;
use self::shares::Shares;

/// How far a replica's usage may drift before a client's thread, and not only its replication worker, updates the totals.
pub(crate) const UNCOUNTED_BYTES: u64 = 16 << 10;
/// What loading one replica takes beyond its keys: a record, and the entries that are not yet applied.
const BYTES_PER_REPLAY: u64 = 12 << 20;

/// What a node needs of the process's allocator.
#[derive(Clone, Copy)]
pub struct Allocator {
    /// The bytes that are allocated and not freed, give or take a little for each thread.
    pub heap_bytes: &'static AtomicI64,
    /// Gives free memory back to the system. It may take tens of milliseconds.
    pub release: fn(),
}

pub(crate) struct Memory {
    allocator: Allocator,
    /// What `max_memory` is when it is not set.
    default_limit: u64,
    limit: AtomicU64,
    /// Resident memory that the allocator can neither use nor give back, beyond what [`Shares::overhead`] allows for.
    fragmented: AtomicU64,
    replica_count: AtomicU64,
    /// The sum over all replicas.
    replicas: UsageCell,
    accounts: Accounts,
    /// Short, because each thing in it took far longer to build than it will to drop.
    garbage: (Mutex<Vec<Box<dyn Send>>>, Condvar),
}

/// A [`Usage`] that threads share.
#[derive(Default)]
#[repr(align(64))]
pub(crate) struct UsageCell([AtomicU64; 5]);

impl UsageCell {
    fn get(&self) -> Usage {
        let [keys, window, unflushed, retained, incoming] = self.0.each_ref().map(|part| part.load(Relaxed));
        Usage { keys, window, unflushed, retained, incoming }
    }
}

impl Memory {
    pub(crate) fn new(allocator: Allocator, max_memory: Option<u64>) -> Self {
        let default_limit = monitor::default_limit();
        let (fragmented, replica_count, replicas, accounts, garbage) = Default::default();
        let limit = AtomicU64::new(max_memory.unwrap_or(default_limit));
        Self { allocator, default_limit, limit, fragmented, replica_count, replicas, accounts, garbage }
    }

    pub(crate) fn set_limit(&self, max_memory: Option<u64>) {
        self.limit.store(max_memory.unwrap_or(self.default_limit), Relaxed);
    }

    /// Notes that the node has gained replicas, or lost them.
    pub(crate) fn count_replicas(&self, change: i64) {
        self.replica_count.fetch_add(change as u64, Relaxed);
    }

    /// Brings one replica's part of the totals up to date, where it is out by more than `uncounted`. Hold its lock.
    #[inline]
    pub(crate) fn charge(&self, counted: &UsageCell, usage: Usage, uncounted: u64) {
        let Usage { keys, window, unflushed, retained, incoming } = usage;
        for (place, bytes) in [keys, window, unflushed, retained, incoming].into_iter().enumerate() {
            let before = counted.0[place].load(Relaxed);
            if bytes.abs_diff(before) > uncounted {
                counted.0[place].store(bytes, Relaxed);
                self.replicas.0[place].fetch_add(bytes.wrapping_sub(before), Relaxed);
            }
        }
    }

    /// The size of the entries that the replicas hold, and the disk does not yet.
    #[inline]
    pub(crate) fn unflushed_bytes(&self) -> u64 {
        self.replicas.get().unflushed
    }

    /// The limits on each replica, as things stand.
    #[inline]
    pub(crate) fn budget(&self) -> Budget {
        let (shares, mut heap_bytes) = (self.shares(), self.heap_bytes());
        // Connections answer for their own memory: greedy ones must not make the others' writes wait.
        if heap_bytes > shares.heap() {
            heap_bytes = heap_bytes.saturating_sub(self.accounts.total());
        }
        shares.budget(self.replicas.get(), self.replica_count.load(Relaxed), heap_bytes)
    }

    /// How many replicas a start may load side by side. It has the clients' share to do that in.
    pub(crate) fn threads_for_replay(&self) -> usize {
        (self.shares().clients / BYTES_PER_REPLAY) as usize
    }

    /// Frees `garbage` on a thread that waits for no disk, and that no client waits for.
    pub(crate) fn discard(&self, garbage: Vec<Box<dyn Send>>) {
        if !garbage.is_empty() {
            self.garbage.0.lock().extend(garbage);
            self.garbage.1.notify_one();
        }
    }

    /// That thread.
    pub(crate) fn free_for_ever(&self) {
        loop {
            let mut waiting = self.garbage.0.lock();
            self.garbage.1.wait_while(&mut waiting, |waiting| waiting.is_empty());
            let garbage = std::mem::take(&mut *waiting);
            drop((waiting, garbage));
        }
    }

    pub(crate) fn status(&self) -> MemoryStatus {
        let (shares, replicas) = (self.shares(), self.replicas.get());
        MemoryStatus {
            max_process_bytes: shares.process(),
            resident_bytes: monitor::resident_bytes(),
            heap_bytes: self.heap_bytes(),
            max_key_bytes: shares.keys - shares.fragmented.min(shares.keys),
            client_bytes: self.accounts.total(),
            window_bytes: replicas.window,
            retained_bytes: replicas.retained,
            clients_dropped: self.accounts.dropped(),
        }
    }

    pub(crate) fn key_bytes(&self) -> u64 {
        self.replicas.get().keys
    }

    /// `max_memory`, or its default.
    pub(crate) fn limit(&self) -> u64 {
        self.limit.load(Relaxed)
    }

    #[inline]
    fn shares(&self) -> Shares {
        Shares::of(self.limit(), self.fragmented.load(Relaxed))
    }

    #[inline]
    fn heap_bytes(&self) -> u64 {
        self.allocator.heap_bytes.load(Relaxed).max(0) as u64
    }
}

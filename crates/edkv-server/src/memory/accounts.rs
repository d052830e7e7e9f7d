//! The memory of client connections, which all draw on one share of `max_memory`.
//!
//! A connection asks before it grows a large buffer, and reports its total after each poll. When the share is used up,
//! the *greediest* connection is evicted: it is woken, frees what it can, and is closed if that is not enough. Greed is
//! bytes multiplied by the time without progress. So a client that has stopped reading, or stopped in the middle of a
//! request, is evicted before a busy client that holds more.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::Waker;
use std::time::Duration;

use ed_raft::Time;
use edkv_wire::resp::Allowance;
use parking_lot::Mutex;

use super::Memory;
use crate::clock;

/// The fixed charge of a connection: its task, and buffers up to [`INCLUDED_BYTES`]. A connection that holds no more is
/// never evicted.
const BASE_BYTES: u64 = 5 << 10;
const INCLUDED_BYTES: u64 = 3 << 10;
/// The extra fixed charge for TLS buffers.
const TLS_BYTES: u64 = 16 << 10;
/// The time without progress is clamped to this range when greed is computed.
const STALLS: (Duration, Duration) = (Duration::from_millis(10), Duration::from_secs(10));
/// At the limit on connections, a connection that has been idle for this long is closed to admit a new one.
const IDLE_AFTER: Duration = Duration::from_secs(1);
/// A ranking by greed is reused for this long for each open connection. Otherwise thousands of connections, each
/// refused hundreds of times, would keep a thread sorting for minutes.
const RANKING_LASTS: Duration = Duration::from_micros(2);

#[derive(Default)]
#[repr(align(64))]
pub(super) struct Accounts {
    total: AtomicU64,
    dropped: AtomicU64,
    open: Mutex<Open>,
}

#[derive(Default)]
struct Open {
    charges: BTreeMap<u64, Arc<Charge>>,
    next_id: u64,
    /// The sum of the fixed charges, which no eviction can free.
    base_bytes: u64,
    /// The bytes that evicted connections are about to free.
    evicted_bytes: u64,
    /// The greed and id of each connection that could be evicted, greediest last. Valid until `ranked_until`.
    ranking: Vec<(u128, u64)>,
    ranked_until: Time,
}

/// The part of an [`Account`] that other threads see.
struct Charge {
    /// The bytes beyond the fixed charge.
    bytes: AtomicU64,
    progressed_at: AtomicU64,
    holds_snapshot: AtomicBool,
    /// This connection's part of [`Open::evicted_bytes`]. Never 0 while the connection is evicted.
    evicted_bytes: AtomicU64,
    is_displaced: AtomicBool,
    task: Mutex<Waker>,
}

/// One connection's charge against the clients' share. Dropping the account releases the charge.
pub(crate) struct Account {
    memory: Arc<Memory>,
    id: u64,
    base_bytes: u64,
    charge: Arc<Charge>,
}

impl Accounts {
    pub(super) fn total(&self) -> u64 {
        self.total.load(Relaxed)
    }

    pub(super) fn dropped(&self) -> u64 {
        self.dropped.load(Relaxed)
    }
}

impl Open {
    /// Tells the newest idle connection to close, and returns whether there was one. The newest are the likeliest to
    /// come from a client that leaks connections, and not from an established pool.
    fn displace_one(&self, now: Time) -> bool {
        let is_idle =
            |charge: &&Arc<Charge>| charge.stall(now) >= IDLE_AFTER && !charge.is_displaced.swap(true, Relaxed);
        self.charges.values().rev().find(is_idle).inspect(|charge| charge.task.lock().wake_by_ref()).is_some()
    }

    /// Evicts connections that hold `bytes` in total. Evicts none and returns false if those greedier than `asker` hold
    /// less.
    fn evict_greediest(&mut self, bytes: u64, asker: Option<&Charge>, now: Time) -> bool {
        if now >= self.ranked_until {
            let greeds = self.charges.iter().map(|(&id, charge)| (charge.greed(now), id));
            self.ranking = greeds.filter(|&(greed, _)| greed > 0).collect();
            self.ranking.sort_unstable();
            self.ranked_until = now + RANKING_LASTS * self.charges.len() as u32;
        }
        let (asker_greed, mut found, mut kept) = (asker.map(|asker| asker.greed(now)), 0, self.ranking.len());
        while found < bytes && kept > 0 && Some(self.ranking[kept - 1].0) > asker_greed {
            kept -= 1;
            found += self.victim(self.ranking[kept].1, asker).map_or(0, |victim| victim.bytes.load(Relaxed));
        }
        if found < bytes && asker.is_some() {
            return false;
        }
        for (_, id) in self.ranking.split_off(kept) {
            self.evicted_bytes += self.victim(id, asker).map_or(0, Charge::evict);
        }
        true
    }

    /// Connection `id`, unless it is closed, already evicted, or `asker` itself.
    fn victim(&self, id: u64, asker: Option<&Charge>) -> Option<&Charge> {
        let charge = &**self.charges.get(&id)?;
        (!charge.is_evicted() && !asker.is_some_and(|asker| std::ptr::eq(asker, charge))).then_some(charge)
    }
}

impl Charge {
    fn stall(&self, now: Time) -> Duration {
        now - Time(self.progressed_at.load(Relaxed))
    }

    fn greed(&self, now: Time) -> u128 {
        u128::from(self.bytes.load(Relaxed)) * self.stall(now).clamp(STALLS.0, STALLS.1).as_millis()
    }

    fn is_evicted(&self) -> bool {
        self.evicted_bytes.load(Relaxed) > 0
    }

    /// Returns what to add to [`Open::evicted_bytes`].
    fn evict(&self) -> u64 {
        let bytes = self.bytes.load(Relaxed).max(1);
        self.evicted_bytes.store(bytes, Relaxed);
        self.task.lock().wake_by_ref();
        bytes
    }
}

impl Memory {
    /// Evicts the connections that no longer fit because the share has shrunk, and backups whose snapshots are over
    /// budget.
    pub(super) fn review_accounts(&self) {
        self.make_room(None);
        if self.budget().snapshot.is_some() {
            let open = &mut *self.accounts.open.lock();
            let backups = open.charges.values().filter(|it| it.holds_snapshot.load(Relaxed) && !it.is_evicted());
            open.evicted_bytes += backups.map(|backup| backup.evict()).sum::<u64>();
        }
    }

    fn limit_for_clients(&self) -> u64 {
        self.shares().left_for_clients(self.key_bytes())
    }

    /// Evicts the greediest connections until the rest fit. Returns false if `asker` cannot keep its charge.
    fn make_room(&self, asker: Option<&Charge>) -> bool {
        let limit = self.limit_for_clients();
        if self.accounts.total() <= limit {
            return true;
        }
        let (mut open, now) = (self.accounts.open.lock(), clock::now().time);
        let excess = self.accounts.total().saturating_sub(limit + open.evicted_bytes);
        if excess > 0 && !open.evict_greediest(excess, asker, now) {
            return false;
        }
        // An evicted connection frees nothing until its thread polls it, so the overdraft meanwhile is limited.
        self.accounts.total() <= limit + limit.min(self.shares().clients) / 2
    }
}

impl Account {
    /// Opens an account. Fails if the fixed charges would leave too little for requests, and no connection is idle.
    pub(crate) fn open(memory: &Arc<Memory>, has_tls: bool) -> Option<Arc<Self>> {
        Self::open_if(memory, has_tls, true)
    }

    /// Like [`Self::open`], for one of the few connections that must get in even if the share is full.
    pub(crate) fn open_beyond_share(memory: &Arc<Memory>, has_tls: bool) -> Arc<Self> {
        Self::open_if(memory, has_tls, false).expect("only the share can refuse")
    }

    fn open_if(memory: &Arc<Memory>, has_tls: bool, must_fit: bool) -> Option<Arc<Self>> {
        let base_bytes = BASE_BYTES + if has_tls { TLS_BYTES } else { 0 };
        let mut open = memory.accounts.open.lock();
        let (bases, eighth) = (open.base_bytes + base_bytes, memory.limit_for_clients() / 8);
        // A displaced connection takes a while to close, so an eighth of the share is allowed for those.
        if must_fit && bases > 6 * eighth && (bases > 7 * eighth || !open.displace_one(clock::now().time)) {
            return None;
        }
        let charge = Arc::new(Charge {
            bytes: AtomicU64::new(0),
            progressed_at: AtomicU64::new(clock::now().time.0),
            holds_snapshot: AtomicBool::new(false),
            evicted_bytes: AtomicU64::new(0),
            is_displaced: AtomicBool::new(false),
            task: Mutex::new(Waker::noop().clone()),
        });
        let id = open.next_id;
        (open.next_id, open.base_bytes) = (id + 1, open.base_bytes + base_bytes);
        open.charges.insert(id, charge.clone());
        memory.accounts.total.fetch_add(base_bytes, Relaxed);
        Some(Arc::new(Self { memory: memory.clone(), id, base_bytes, charge }))
    }

    /// Registers `task`, to be woken if the connection is evicted.
    pub(crate) fn wake_through(&self, task: Waker) {
        *self.charge.task.lock() = task;
    }

    /// Notes that the client has begun or finished a request, or read some of a reply. Ignored if the session keeps
    /// more than a few `kept_bytes` between requests, or a `PING` would let a client hold a large transaction for ever.
    pub(crate) fn note_progress(&self, now: Time, kept_bytes: usize) {
        if kept_bytes as u64 <= INCLUDED_BYTES {
            self.charge.progressed_at.store(now.0, Relaxed);
        }
    }

    #[inline]
    pub(crate) fn prefetch(&self) {
        ed_raft::prefetch(&*self.charge);
    }

    /// Unique among all the connections of this process.
    pub(crate) fn id(&self) -> u64 {
        self.id
    }

    /// Whether this connection was chosen to make room for a new one. Close it once no command is waiting for
    /// durability.
    pub(crate) fn is_displaced(&self) -> bool {
        self.charge.is_displaced.load(Relaxed)
    }

    /// The bytes that are still free for all connections together.
    pub(crate) fn free_bytes(&self) -> usize {
        self.memory.limit_for_clients().saturating_sub(self.memory.accounts.total()) as usize
    }

    /// Sets the connection's charge to `bytes`, and returns whether it may keep them. The old values that a snapshot
    /// keeps alive cannot be counted, so a connection that `holds_snapshot` is evicted when the heap is over budget.
    pub(crate) fn report(&self, bytes: usize, holds_snapshot: bool) -> bool {
        let (bytes, before) = ((bytes as u64).saturating_sub(INCLUDED_BYTES), self.charge.bytes.load(Relaxed));
        if bytes != before {
            self.add(bytes.wrapping_sub(before));
        }
        self.charge.holds_snapshot.store(holds_snapshot, Relaxed);
        let fits = bytes <= before || self.memory.make_room(Some(&self.charge));
        fits && !self.charge.is_evicted()
    }

    /// Like [`Self::report`], after a refused connection has freed what it can. If this refuses too, close the
    /// connection.
    pub(crate) fn appeal(&self, bytes: usize, holds_snapshot: bool) -> bool {
        self.end_eviction(&mut self.memory.accounts.open.lock());
        self.report(bytes, holds_snapshot);
        let fits = self.charge.bytes.load(Relaxed) == 0 || self.memory.make_room(Some(&self.charge));
        fits && !(holds_snapshot && self.memory.budget().snapshot.is_some())
    }

    /// Counts a connection that is closed for lack of memory.
    pub(crate) fn count_as_dropped(&self) {
        self.memory.accounts.dropped.fetch_add(1, Relaxed);
    }

    fn end_eviction(&self, open: &mut Open) {
        open.evicted_bytes -= self.charge.evicted_bytes.swap(0, Relaxed);
    }

    fn add(&self, bytes: u64) {
        self.charge.bytes.fetch_add(bytes, Relaxed);
        self.memory.accounts.total.fetch_add(bytes, Relaxed);
    }
}

impl Allowance for Account {
    fn grant(&self, bytes: usize) -> bool {
        self.add(bytes as u64);
        let fits = self.memory.make_room(Some(&self.charge));
        if !fits {
            self.add((bytes as u64).wrapping_neg());
        }
        fits
    }
}

impl fmt::Debug for Account {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "an account of {} bytes", self.charge.bytes.load(Relaxed))
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        let mut open = self.memory.accounts.open.lock();
        open.charges.remove(&self.id);
        self.end_eviction(&mut open);
        open.base_bytes -= self.base_bytes;
        self.memory.accounts.total.fetch_sub(self.base_bytes + self.charge.bytes.load(Relaxed), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::memory::{Allocator, Gauges};

    const MIB: usize = 1 << 20;

    /// Accounts that have 24 MiB between them.
    fn accounts<const N: usize>() -> [Arc<Account>; N] {
        static GAUGES: Gauges = Gauges::new();
        let memory = Arc::new(Memory::new(
            Allocator {
                gauges: &GAUGES,
                resident_bytes: || 0,
                release: || (),
                trim: || (),
                set_loading: |_| (),
                bypass_cache: || (),
                prepare_huge_pages: || (),
            },
            Some(1),
        ));
        std::array::from_fn(|_| Account::open(&memory, false).unwrap())
    }

    /// Sets the time of the last progress so that it stays recent, however slowly the test runs.
    fn keep_busy(accounts: &[&Arc<Account>]) {
        accounts.iter().for_each(|account| account.note_progress(Time::NEVER, 0));
    }

    #[test]
    fn the_largest_holder_makes_way_and_is_refused_when_it_asks() {
        let [large, middling, small] = accounts();
        keep_busy(&[&large, &middling, &small]);
        assert!(large.grant(15 * MIB) && middling.grant(7 * MIB));
        assert!(!large.grant(4 * MIB) && middling.report(7 * MIB, false));
        assert!(small.grant(4 * MIB) && middling.report(7 * MIB, false));
        assert!(!large.report(15 * MIB, false) && !large.appeal(15 * MIB, false));
    }

    #[test]
    fn a_stalled_connection_goes_before_a_larger_one_that_is_busy() {
        let [stalled, busy] = accounts();
        keep_busy(&[&busy]);
        assert!(stalled.grant(10 * MIB));
        std::thread::sleep(5 * STALLS.0);
        assert!(busy.grant(20 * MIB));
        assert!(!stalled.report(10 * MIB, false));
        assert!(stalled.appeal(0, false), "an idle connection only loses its buffers");
    }

    #[test]
    fn many_refusals_share_one_ranking() {
        let accounts = accounts::<1000>();
        keep_busy(&accounts.each_ref());
        let (mut open, start) = (accounts[0].memory.accounts.open.lock(), clock::now().time);
        accounts[0].add(MIB as u64);
        let mut rankings = std::collections::BTreeSet::new();
        for micros in 0..1000 {
            assert!(!open.evict_greediest(1, Some(&accounts[0].charge), start + Duration::from_micros(micros)));
            rankings.insert(open.ranked_until);
        }
        assert_eq!(rankings.len(), 1);
    }
}

//! The memory of clients' connections, which all come out of one share.
//!
//! A connection asks before it grows a large buffer, and after each poll it reports all that it holds. When the share is
//! used up, the greediest connection is *evicted*: it is woken, gives back what it can, and is closed if that is not
//! enough. Greed is bytes times the time without progress, so a client that has stopped reading, or stopped in the middle
//! of a request, goes before a busy one that holds more.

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

/// What any connection is charged: its task, and buffers of [`INCLUDED_BYTES`]. One that holds no more is never evicted.
const BASE_BYTES: u64 = 5 << 10;
const INCLUDED_BYTES: u64 = 3 << 10;
/// The same for the buffers of TLS.
const TLS_BYTES: u64 = 16 << 10;
/// Times without progress count as no less than the first of these, and no more than the second.
const STALLS: (Duration, Duration) = (Duration::from_millis(10), Duration::from_secs(10));
/// When there is room for no more connections, one that has done nothing for this long gives its place to a new one.
const IDLE_AFTER: Duration = Duration::from_secs(1);
/// Connections are ranked anew only after this long for each of them. Thousands of connections that are each refused
/// hundreds of times would otherwise keep a thread ranking for minutes.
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
    /// The part of the total that no eviction can free.
    base_bytes: u64,
    /// The part that evicted connections are about to free.
    evicted_bytes: u64,
    /// The greed and the id of each connection that could be evicted, greediest last, and until when that holds.
    ranking: Vec<(u128, u64)>,
    ranked_until: Time,
}

/// What other threads see of one connection.
struct Charge {
    /// Beyond its base.
    bytes: AtomicU64,
    progressed_at: AtomicU64,
    holds_snapshot: AtomicBool,
    /// Its part of [`Open::evicted_bytes`]. It is never 0 while the connection is evicted.
    evicted_bytes: AtomicU64,
    is_displaced: AtomicBool,
    task: Mutex<Waker>,
}

/// One connection's part of the share, until this is dropped.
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
    /// Tells an idle connection to close, if there is one. It takes the newest, because a client that leaks connections
    /// has opened those, and the pools that were there before it have not.
    fn displace_one(&self, now: Time) -> bool {
        let is_idle =
            |charge: &&Arc<Charge>| charge.stall(now) >= IDLE_AFTER && !charge.is_displaced.swap(true, Relaxed);
        self.charges.values().rev().find(is_idle).inspect(|charge| charge.task.lock().wake_by_ref()).is_some()
    }

    /// Evicts connections that hold `bytes` between them. If too few are greedier than `asker`, it evicts none.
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

    /// The connection, if it is still there to be evicted for `asker`.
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
    /// Evicts whoever no longer fits, though no connection has grown.
    pub(super) fn review_accounts(&self) {
        self.make_room(None);
        if self.budget().snapshot.is_some() {
            let open = &mut *self.accounts.open.lock();
            let backups = open.charges.values().filter(|it| it.holds_snapshot.load(Relaxed) && !it.is_evicted());
            open.evicted_bytes += backups.map(|backup| backup.evict()).sum::<u64>();
        }
    }

    fn limit_for_clients(&self) -> u64 {
        self.shares().for_clients(self.key_bytes())
    }

    /// Evicts the greediest connections until the others fit. Returns false if `asker` cannot keep what it is charged.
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
        // An evicted connection frees nothing until its thread gets to it, so only so much is lent against that.
        self.accounts.total() <= limit + self.shares().clients / 2
    }
}

impl Account {
    /// Opens an account, unless there are so many, all busy, that their bases would leave too little for any request.
    pub(crate) fn open(memory: &Arc<Memory>, has_tls: bool) -> Option<Arc<Self>> {
        let base_bytes = BASE_BYTES + if has_tls { TLS_BYTES } else { 0 };
        let mut open = memory.accounts.open.lock();
        let (bases, eighth) = (open.base_bytes + base_bytes, memory.limit_for_clients() / 8);
        // A displaced connection may take a while to close, so there is a little room for those.
        if bases > 6 * eighth && (bases > 7 * eighth || !open.displace_one(clock::now().time)) {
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

    /// Has `task` woken if the connection is evicted.
    pub(crate) fn wake_through(&self, task: Waker) {
        *self.charge.task.lock() = task;
    }

    /// Notes that the client has begun or finished a request, or has taken some of a reply. That is no progress if it
    /// keeps more than a little from one request to the next, as `kept_bytes`: a `PING` brings the end of those no nearer.
    pub(crate) fn note_progress(&self, now: Time, kept_bytes: usize) {
        if kept_bytes as u64 <= INCLUDED_BYTES {
            self.charge.progressed_at.store(now.0, Relaxed);
        }
    }

    /// Tells this connection from every other that the node has had.
    pub(crate) fn id(&self) -> u64 {
        self.id
    }

    /// Whether a new connection has been given this one's place. Close it, once it waits for no verdict.
    pub(crate) fn is_displaced(&self) -> bool {
        self.charge.is_displaced.load(Relaxed)
    }

    /// What all connections together may still take.
    pub(crate) fn free_bytes(&self) -> usize {
        self.memory.limit_for_clients().saturating_sub(self.memory.accounts.total()) as usize
    }

    /// Charges the connection for `bytes`, in place of all that it was charged before. Returns whether it may keep them.
    /// Nobody can count the old versions that a snapshot keeps alive, so one may be kept only within the budget.
    pub(crate) fn report(&self, bytes: usize, holds_snapshot: bool) -> bool {
        let (bytes, before) = ((bytes as u64).saturating_sub(INCLUDED_BYTES), self.charge.bytes.load(Relaxed));
        if bytes != before {
            self.add(bytes.wrapping_sub(before));
        }
        self.charge.holds_snapshot.store(holds_snapshot, Relaxed);
        let fits = bytes <= before || self.memory.make_room(Some(&self.charge));
        fits && !self.charge.is_evicted()
    }

    /// Like [`Self::report`], once a connection that could not keep its memory has given back what it can. If the answer
    /// is no again, close it.
    pub(crate) fn appeal(&self, bytes: usize, holds_snapshot: bool) -> bool {
        self.end_eviction(&mut self.memory.accounts.open.lock());
        self.report(bytes, holds_snapshot);
        let fits = self.charge.bytes.load(Relaxed) == 0 || self.memory.make_room(Some(&self.charge));
        fits && !(holds_snapshot && self.memory.budget().snapshot.is_some())
    }

    /// Notes that the connection is being closed for want of memory.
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
    use crate::{Allocator, Gauges};

    const MIB: usize = 1 << 20;

    /// Accounts that have 24 MiB between them.
    fn accounts<const N: usize>() -> [Arc<Account>; N] {
        static GAUGES: Gauges = Gauges::new();
        let memory =
            Arc::new(Memory::new(Allocator { gauges: &GAUGES, resident_bytes: || 0, release: || () }, Some(1)));
        std::array::from_fn(|_| Account::open(&memory, false).unwrap())
    }

    /// Progress that stays recent, however slowly the test runs.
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

//! One budget for the large writes that a node has accepted and not yet delivered to a quorum.
//!
//! Each shard's window holds 16 MiB, but the shards share the node's link. If all their windows were full when the link
//! narrowed, every write and sync would wait behind them for many seconds. So large writes wait once the node's tails
//! hold what it has just been delivering, plus a floor. On a fast link the budget thus grows with the rate.
//!
//! The shards take turns at the last half of the budget. A shard keeps its place while its client tries again.
//! Small writes never touch the budget.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::Waker;
use std::time::Duration;

use ed_raft::{Config, Index, Time};
use parking_lot::Mutex;

use super::starvation::MemoryTurns;

/// A shard loses its place once no write has waited there for this many leases, or for one while memory is short.
const LEASES_TO_KEEP_A_PLACE: u32 = 2;
/// For this many leases after a tail has stalled, no other leader of that time takes a large write before it is told.
const LEASES_TO_SHARE_A_STALL: u32 = 8;

/// With so many busy shards of small values, those together get as much as a flood of large values does.
const SHARES_OF_A_LARGE_WRITE: u64 = 8;

/// The budget. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct TailBudget(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    tails: Mutex<Tails>,
    /// The size and the time of the latest large write. Every poll reads these, so they are outside the lock.
    latest_bytes: AtomicU64,
    latest_at: AtomicU64,
}

#[derive(Debug, Default)]
struct Tails {
    bytes: u64,
    /// The recent deliveries: until when each raises the budget, and its size.
    deliveries: VecDeque<(Time, u64)>,
    delivered: u64,
    /// The shards that want room, longest waiting first. At most one place for each.
    queue: VecDeque<Place>,
    /// How many tails have stalled, and when the last did.
    stalls: u64,
    stalled_at: Time,
    /// See [`TailBudget::note_short_memory`].
    short_until: Time,
    memory_turns: MemoryTurns,
}

#[derive(Debug)]
struct Place {
    shard: u32,
    kept_until: Time,
    /// The highest limit while this place was the first. Room must not lapse while the client is between two tries.
    limit: u64,
    /// Whether the shard's write has been let in, and is not yet counted.
    is_writing: bool,
    /// The blocked writes, each with its deadline.
    waiters: Vec<(Time, Waker)>,
}

/// One leader's part of the budget. Dropping it returns that part, and wakes the shard's blocked writes.
#[derive(Debug)]
pub(crate) struct TailShare {
    budget: TailBudget,
    shard: u32,
    /// The index and the size of each large write that has not been delivered.
    writes: VecDeque<(Index, u64)>,
    /// The index of the latest large write, whether or not that has been delivered.
    latest: Option<Index>,
    /// Whether the shard may have a place in the queue.
    is_queued: bool,
    /// Whether the shard has begun a [turn at the memory](super::starvation), whose end no review has yet seen.
    has_memory_turn: bool,
    follows_a_stall: bool,
    has_reported: bool,
    /// The [`Tails::stalls`] that came before this term, or that the leader has been told of.
    stalls_known: u64,
    reviewed_at: Time,
}

/// Whether a write of `bytes` counts against the budget: 16 KiB by default.
pub(crate) fn is_large(bytes: u64, config: &Config) -> bool {
    bytes >= config.large_write_bytes()
}

impl TailBudget {
    /// Keeps the budget at its floor for a lease, with one shard writing at a time. Memory's own limits cannot do that,
    /// because each shard's empty window takes a write of any size, which is then copied for the disk and each follower.
    pub(crate) fn note_short_memory(&self, now: Time, config: &Config) {
        self.0.tails.lock().short_until = now + config.lease;
    }

    /// What any shard may have in flight, whatever its limit. A large write passes any limit whole, and its queue then
    /// drives the limit to the minimum. Shards of small values would get one packet for each large value.
    pub(crate) fn least_share(&self, now: Time, config: &Config) -> u64 {
        let is_recent = now - Time(self.0.latest_at.load(Relaxed)) < config.lease * LEASES_TO_KEEP_A_PLACE;
        if is_recent { self.0.latest_bytes.load(Relaxed) / SHARES_OF_A_LARGE_WRITE } else { 0 }
    }
}

impl Tails {
    /// The size of the tails below which any shard may write, and below which the first in the queue may.
    fn limits(&mut self, now: Time, config: &Config) -> (u64, u64) {
        while let Some((_, bytes)) = self.deliveries.pop_front_if(|(until, _)| *until <= now) {
            self.delivered -= bytes;
        }
        self.queue.retain(|place| now < place.kept_until || !place.waiters.is_empty());
        if now < self.short_until {
            let is_any_writing = self.queue.iter().any(|place| place.is_writing);
            return if is_any_writing { (0, 0) } else { (config.in_flight_bytes.div_ceil(2), config.in_flight_bytes) };
        }
        let mut for_first = self.delivered + config.in_flight_bytes;
        if let Some(first) = self.queue.front_mut() {
            for_first = for_first.max(first.limit);
            first.limit = for_first;
        }
        (self.delivered.max(config.in_flight_bytes).div_ceil(2), for_first)
    }

    fn has_room_for(&mut self, shard: u32, now: Time, config: &Config) -> bool {
        let (for_any, for_first) = self.limits(now, config);
        if let Some((starved, _)) = self.memory_turns.current(now) {
            return starved == shard && self.bytes < for_first;
        }
        self.bytes < if self.queue.front().is_none_or(|first| first.shard == shard) { for_first } else { for_any }
    }

    /// Wakes the writes that there is room for.
    fn wake(&mut self, now: Time, config: &Config, woken: &mut Vec<Waker>) {
        let (for_any, for_first) = self.limits(now, config);
        let shards = if self.bytes < for_any { usize::MAX } else { usize::from(self.bytes < for_first) };
        let starved = self.memory_turns.current(now).map(|(shard, _)| shard);
        for place in self.queue.iter_mut().filter(|it| starved.is_none_or(|shard| shard == it.shard)).take(shards) {
            woken.extend(place.waiters.drain(..).map(|(_, waker)| waker));
        }
    }

    fn has_stalled_since(&self, known: u64, now: Time, config: &Config) -> bool {
        known < self.stalls && now - self.stalled_at < config.lease * LEASES_TO_SHARE_A_STALL
    }

    fn place_of(&mut self, shard: u32) -> Option<&mut Place> {
        self.queue.iter_mut().find(|place| place.shard == shard)
    }

    fn leave(&mut self, shard: u32) -> impl Iterator<Item = Waker> + use<> {
        let place = self.queue.iter().position(|it| it.shard == shard).and_then(|at| self.queue.remove(at));
        place.into_iter().flat_map(|it| it.waiters).map(|(_, waker)| waker)
    }
}

impl TailShare {
    pub(crate) fn new(budget: &TailBudget, shard: u32) -> Self {
        Self {
            budget: budget.clone(),
            shard,
            writes: VecDeque::new(),
            latest: None,
            is_queued: false,
            has_memory_turn: false,
            follows_a_stall: false,
            has_reported: false,
            stalls_known: budget.0.tails.lock().stalls,
            reviewed_at: Time::ZERO,
        }
    }

    /// Whether a large write may run now. If not, the shard has a place in the queue.
    pub(crate) fn ask(&mut self, now: Time, config: &Config) -> bool {
        let (tails, shard) = (&mut *self.budget.0.tails.lock(), self.shard);
        tails.place_of(shard).into_iter().for_each(|place| place.is_writing = false);
        let has_room =
            tails.has_room_for(shard, now, config) && !tails.has_stalled_since(self.stalls_known, now, config);
        let is_short = now < tails.short_until;
        let kept_until = now + config.lease * if is_short { 1 } else { LEASES_TO_KEEP_A_PLACE };
        // The write is counted only once it has run. Until then, its place keeps other threads' writes out.
        let needs_place = !has_room || is_short;
        match tails.place_of(shard) {
            Some(place) => (place.kept_until, place.is_writing) = (kept_until, has_room),
            None if !needs_place => {}
            None => {
                tails.queue.push_back(Place { shard, kept_until, limit: 0, is_writing: has_room, waiters: Vec::new() })
            }
        }
        self.is_queued |= needs_place;
        has_room
    }

    /// Asks for a [turn at the memory](super::starvation), for a shard that has starved `since` then. Returns whether one
    /// has begun. The shard must then be [reviewed](Self::review), which wakes the others once the turn is over.
    pub(crate) fn ask_for_memory(&mut self, now: Time, since: Time, config: &Config) -> bool {
        let has_begun =
            !self.has_memory_turn && self.budget.0.tails.lock().memory_turns.ask(now, self.shard, since, config);
        self.has_memory_turn |= has_begun;
        has_begun
    }

    pub(crate) fn has_memory_turn(&self) -> bool {
        self.has_memory_turn
    }

    /// Ends that turn early, if the shard has one.
    #[cold]
    pub(crate) fn end_memory_turn(&mut self, now: Time) {
        if self.has_memory_turn {
            self.budget.0.tails.lock().memory_turns.end(now, self.shard);
        }
    }

    /// Wakes `waker` when it is the shard's turn, or at `until`. Call this right after a refusal.
    pub(crate) fn wait(&mut self, until: Time, waker: Waker) {
        match self.budget.0.tails.lock().place_of(self.shard) {
            Some(place) => place.waiters.push((until, waker)),
            None => waker.wake(),
        }
    }

    /// Tells the other shards that the large writes from index `first` on have stalled. Theirs would use the same links and disk.
    ///
    /// A stalled write may count as delivered, because followers that store nothing for long are no longer waited for.
    pub(crate) fn report_stall(&mut self, first: Index) {
        if self.latest >= Some(first) {
            let tails = &mut *self.budget.0.tails.lock();
            tails.stalls += u64::from(!std::mem::replace(&mut self.has_reported, true));
            (self.stalls_known, tails.stalled_at) = (tails.stalls, tails.stalled_at.max(self.reviewed_at));
        }
    }

    /// Whether the last [review](Self::review) found that this shard wants to write after another's writes have stalled.
    pub(crate) fn take_stall(&mut self) -> bool {
        std::mem::take(&mut self.follows_a_stall)
    }

    /// Counts a large write.
    pub(crate) fn add(&mut self, now: Time, index: Index, bytes: u64) {
        self.budget.0.latest_bytes.store(bytes, Relaxed);
        self.budget.0.latest_at.store(now.0, Relaxed);
        self.writes.push_back((index, bytes));
        self.latest = Some(index);
        self.budget.0.tails.lock().bytes += bytes;
    }

    /// Gives up the shard's place, because it has had its turn or cannot use it.
    pub(crate) fn pass(&mut self, now: Time, config: &Config, woken: &mut Vec<Waker>) {
        if std::mem::take(&mut self.is_queued) {
            let tails = &mut *self.budget.0.tails.lock();
            woken.extend(tails.leave(self.shard));
            tails.wake(now, config, woken);
        }
    }

    /// Whether a write is waiting for room.
    pub(crate) fn is_queued(&self) -> bool {
        self.is_queued
    }

    /// Dates a stall that is reported before the next poll, even if there is nothing to review.
    pub(crate) fn note_poll(&mut self, now: Time) {
        self.reviewed_at = now;
    }

    /// Whether [`Self::review`] has nothing to do.
    pub(crate) fn is_idle(&self) -> bool {
        self.writes.is_empty() && !self.is_queued && !self.has_memory_turn
    }

    /// Returns the writes up to `delivered` to the budget, and wakes the writes whose wait is over. Returns the next
    /// deadline of this shard's.
    pub(crate) fn review(
        &mut self,
        now: Time,
        (delivered, round_trip): (Index, Duration),
        config: &Config,
        woken: &mut Vec<Waker>,
    ) -> Time {
        let tails = &mut *self.budget.0.tails.lock();
        while let Some((_, bytes)) = self.writes.pop_front_if(|(index, _)| *index <= delivered) {
            (tails.bytes, tails.delivered) = (tails.bytes - bytes, tails.delivered + bytes);
            tails.deliveries.push_back((now + config.lease / 4 + 2 * round_trip.min(config.lease), bytes));
        }
        tails.wake(now, config, woken);
        self.reviewed_at = now;
        if tails.has_stalled_since(self.stalls_known, now, config) && tails.place_of(self.shard).is_some() {
            (self.follows_a_stall, self.stalls_known) = (true, tails.stalls);
        }
        let turn = tails.memory_turns.current(now).filter(|&(shard, _)| shard == self.shard);
        let (place, lapses_at) = (tails.place_of(self.shard), turn.map_or(Time::NEVER, |(_, ends)| ends));
        (self.is_queued, self.has_memory_turn) = (place.is_some(), turn.is_some());
        let Some(Place { waiters, .. }) = place else { return lapses_at };
        woken.extend(waiters.extract_if(.., |(until, _)| *until <= now).map(|(_, waker)| waker));
        // A leader that learns of a stall may be asleep, and resigns only in its next poll.
        let due = if self.follows_a_stall { now } else { lapses_at };
        waiters.iter().map(|&(until, _)| until).fold(due, Time::min)
    }
}

impl Drop for TailShare {
    fn drop(&mut self) {
        let mut tails = self.budget.0.tails.lock();
        tails.bytes -= self.writes.iter().map(|&(_, bytes)| bytes).sum::<u64>();
        let mut woken = Vec::from_iter(tails.leave(self.shard));
        if self.has_memory_turn {
            tails.memory_turns.end(self.reviewed_at, self.shard);
            woken.extend(tails.queue.iter_mut().flat_map(|it| it.waiters.drain(..)).map(|(_, waker)| waker));
        }
        drop(tails);
        woken.into_iter().for_each(Waker::wake);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn at(milliseconds: u64) -> Time {
        Time::ZERO + Duration::from_millis(milliseconds)
    }

    fn write(share: &mut TailShare, now: u64) -> bool {
        let has_room = share.ask(at(now), &Config::default());
        if has_room {
            share.add(at(now), Index(now), MIB);
            share.pass(at(now), &Config::default(), &mut Vec::new());
        }
        has_room
    }

    fn deliver(share: &mut TailShare, now: u64, index: u64) -> usize {
        let mut woken = Vec::new();
        share.review(at(now), (Index(index), Duration::ZERO), &Config::default(), &mut woken);
        woken.len()
    }

    #[test]
    fn room_goes_to_the_shard_that_has_waited_longest_although_its_client_is_away() {
        let budget = TailBudget::default();
        let [mut busy, mut first, mut second] = [0, 1, 2].map(|shard| TailShare::new(&budget, shard));
        assert_eq!([1, 2, 3].map(|now| write(&mut busy, now)), [true, true, false]);
        busy.pass(at(3), &Config::default(), &mut Vec::new());
        assert!(!write(&mut first, 4) && !write(&mut second, 5));
        second.wait(at(1000), Waker::noop().clone());
        assert_eq!(deliver(&mut busy, 100, 1), 0);
        assert!(!write(&mut busy, 200) && write(&mut first, 201));
        assert_eq!(deliver(&mut busy, 300, 2), 1);
        assert!(write(&mut second, 300));
    }

    #[test]
    fn a_turn_lasts_until_the_client_tries_again() {
        let budget = TailBudget::default();
        let [mut busy, mut waiting] = [0, 1].map(|shard| TailShare::new(&budget, shard));
        (1..=3).for_each(|index| busy.add(at(0), Index(index), MIB));
        assert!(!write(&mut waiting, 1));
        deliver(&mut busy, 100, 1);
        assert_eq!([200, 201].map(|now| write(&mut waiting, now)), [true, false]);
    }

    #[test]
    fn the_budget_grows_with_the_rate_of_delivery() {
        let mut share = TailShare::new(&TailBudget::default(), 0);
        let mut round_trip = |now| {
            deliver(&mut share, now, now);
            (0..).take_while(|_| write(&mut share, now)).count()
        };
        assert_eq!([0, 5, 10, 15, 20].map(&mut round_trip), [2, 4, 8, 16, 32]);
        deliver(&mut share, 25, 25);
        assert_eq!((0..).take_while(|_| write(&mut share, 100)).count(), 2, "old deliveries do not count");
    }

    #[test]
    fn a_shard_that_waited_for_a_stalled_tail_writes_nothing_until_it_knows() {
        let budget = TailBudget::default();
        let [mut stalled, mut waiting, mut idle] = [0, 1, 2].map(|shard| TailShare::new(&budget, shard));
        while write(&mut stalled, 0) {}
        assert!(!write(&mut waiting, 1));
        stalled.report_stall(Index(0));
        drop(stalled);
        assert!(!write(&mut waiting, 2));
        let learns = |share: &mut TailShare| {
            deliver(share, 3, 0);
            share.take_stall()
        };
        assert_eq!([learns(&mut waiting), learns(&mut waiting), learns(&mut idle)], [true, false, false]);
        assert!(write(&mut waiting, 4));
    }

    #[test]
    fn a_shard_that_had_no_place_learns_of_a_recent_stall_before_it_writes() {
        let budget = TailBudget::default();
        let [mut stalled, mut soon, mut late] = [0, 1, 2].map(|shard| TailShare::new(&budget, shard));
        assert!(write(&mut stalled, 1));
        deliver(&mut stalled, 2000, 0);
        stalled.report_stall(Index(0));
        drop(stalled);
        assert!(!write(&mut soon, 2500));
        deliver(&mut soon, 2501, 0);
        assert!(soon.take_stall());
        assert!(write(&mut late, 4000));
    }

    #[test]
    fn while_memory_is_short_one_shard_writes_at_a_time() {
        let (budget, config) = (TailBudget::default(), Config::default());
        let [mut first, mut second] = [0, 1].map(|shard| TailShare::new(&budget, shard));
        assert!(first.ask(Time::ZERO, &config) && second.ask(Time::ZERO, &config));
        budget.note_short_memory(Time::ZERO, &config);
        assert!(first.ask(Time::ZERO, &config) && !second.ask(Time::ZERO, &config));
        first.pass(Time::ZERO, &config, &mut Vec::new());
        assert!(second.ask(Time::ZERO, &config));
    }

    #[test]
    fn a_client_that_gives_up_holds_no_other_shard_while_memory_is_short() {
        let budget = TailBudget::default();
        let [mut busy, mut gone] = [0, 1].map(|shard| TailShare::new(&budget, shard));
        budget.note_short_memory(at(200), &Config::default());
        assert!(write(&mut busy, 1) && write(&mut busy, 1));
        assert!(!write(&mut gone, 2));
        deliver(&mut busy, 3, 1);
        assert!(write(&mut busy, 300), "the unused turn holds the write");
    }

    #[test]
    fn while_memory_is_short_other_shards_write_between_the_tries_of_the_first() {
        let budget = TailBudget::default();
        let [mut busy, mut away] = [0, 1].map(|shard| TailShare::new(&budget, shard));
        budget.note_short_memory(at(0), &Config::default());
        assert!(write(&mut busy, 1) && write(&mut busy, 1) && !write(&mut away, 2));
        deliver(&mut busy, 3, 1);
        assert_eq!([4, 5].map(|now| write(&mut busy, now)), [true, false]);
        assert!(write(&mut away, 100), "the first has lost its room");
    }

    #[test]
    fn a_leader_that_steps_down_returns_its_part() {
        let budget = TailBudget::default();
        let [mut deposed, mut other] = [0, 1].map(|shard| TailShare::new(&budget, shard));
        while write(&mut deposed, 0) {}
        assert!(!write(&mut other, 1));
        drop(deposed);
        assert!(write(&mut other, 2));
    }

    #[test]
    fn a_starved_shard_keeps_the_others_out_until_it_has_written_or_a_lease_is_over() {
        let (budget, config) = (TailBudget::default(), Config::default());
        let [mut starved, mut busy] = [0, 1].map(|shard| TailShare::new(&budget, shard));
        assert!(starved.ask_for_memory(at(1000), at(0), &config));
        assert!(!write(&mut busy, 1100) && write(&mut starved, 1101));
        starved.end_memory_turn(at(1101));
        deliver(&mut starved, 1102, 1101);
        assert!(write(&mut busy, 1103));
        deliver(&mut busy, 1104, 1103);
        assert!(starved.ask_for_memory(at(2000), at(1500), &config));
        assert!(!write(&mut busy, 2199) && write(&mut busy, 2200));
    }

    #[test]
    fn a_starved_leader_that_steps_down_ends_its_turn() {
        let budget = TailBudget::default();
        let [mut starved, mut busy] = [0, 1].map(|shard| TailShare::new(&budget, shard));
        assert!(starved.ask_for_memory(at(1000), at(0), &Config::default()) && !write(&mut busy, 1001));
        drop(starved);
        assert!(write(&mut busy, 1002));
    }
}

//! Durability queries (sync and fate), consumers of the feed, other blocked clients, and watches.
//!
//! The client keeps its own [`Wait`], and calls [`Shard::ask`] again when woken. For a wait the shard keeps only a waker,
//! so a closed connection or an ended term leaves no state that could get a wrong answer.

use std::task::Waker;
use std::time::Duration;

use ed_raft::{Barrier, BarrierState, Cut, Fate, Refusal, SyncError, Term, Time};
use edkv_store::{FeedChanges, Prefixes, Unreadable, Watch, Watched};
use edkv_wire::{FeedId, Loss, Receipt};

use super::orphans::{Orphans, is_news};
use super::remote::{Owed, Remote};
use super::{DurabilityQuery, DurabilityResult, FeedError, Heir, Inheritance, Now, Shard, SlotWatch, Urgency};
use crate::lineage;
use crate::standby::Proof;
use crate::waiters::KeyWait;

/// The capacity that the list of waiters keeps after a crowd has gone. No connection is charged for it by then.
const KEPT_WAITERS: usize = 64;

/// A query in progress.
#[derive(Clone, Copy, Debug)]
pub struct Wait {
    query: DurabilityQuery,
    barrier: Option<Barrier>,
    owed: Owed,
}

/// The condition that a blocked client waits for.
#[derive(Clone, Copy, Debug)]
pub enum Awaited {
    /// [`Shard::ask`] would make progress.
    Durability(Wait),
    /// The shard no longer refuses for this reason.
    EndOf(Refusal),
    /// The shard no longer serves.
    EndOfService,
    /// The shard no longer [throttles](super::Throttled) writes.
    Admission,
    /// The feed has a change after this id, or can no longer be read. Without an id: the feed is no longer starting.
    Feed(Option<FeedId>),
    /// A follower knows that its keys are recent enough to be read, and have every write from before this time, if any.
    Freshness(Option<Time>),
    /// Nothing but the end of the wait.
    Deadline,
}

/// A blocked client.
pub(super) struct Waiter {
    client: u64,
    awaited: Awaited,
    until: Time,
    waker: Waker,
}

impl Waiter {
    /// Whether the client waits for the feed.
    pub(super) fn is_consumer(&self) -> bool {
        matches!(self.awaited, Awaited::Feed(_))
    }
}

impl Wait {
    /// Starts a query whose result confirms something.
    pub fn new(query: DurabilityQuery) -> Self {
        Self::with_proof(query, Proof::Reign)
    }

    /// Starts a query that needs only `proof` of the standby.
    pub fn with_proof(query: DurabilityQuery, proof: Proof) -> Self {
        Self { query, barrier: None, owed: Owed::new(proof) }
    }

    /// What it needs of the standby.
    pub fn proof(&self) -> Proof {
        self.owed.proof
    }

    /// What was asked.
    pub fn query(&self) -> DurabilityQuery {
        self.query
    }
}

impl Shard {
    /// Returns the result, or `None` if the client should wait and ask again. After a refusal, the client may retry on
    /// any node.
    pub fn ask(&mut self, now: Now, wait: &mut Wait) -> Result<Option<DurabilityResult>, Refusal> {
        let result = self.ask_in_region(now, wait);
        if wait.owed.proof == Proof::Region || !self.is_remote() {
            wait.owed = Owed::new(wait.owed.proof);
            return result;
        }
        wait.owed.claim(wait.query, result?, &self.replica, &mut self.acks);
        Ok(result?.filter(|_| self.remote().is_paid(wait.query, &wait.owed)))
    }

    /// Whether a confirmation needs the standby's ack.
    #[inline]
    pub fn is_remote(&self) -> bool {
        self.store.is_remote()
    }

    /// What a command on the whole shard needs.
    pub fn proof_for_scans(&self) -> Proof {
        if self.store.has_durable_keys() { Proof::Copy } else { Proof::Region }
    }

    pub(crate) fn remote(&self) -> Remote<'_> {
        let (rule_version, history) = (self.durable_keys.rule().version, self.receipt_history());
        Remote { replica: &self.replica, store: &self.store, acks: &self.acks, rule_version, history }
    }

    fn ask_in_region(&mut self, now: Now, wait: &mut Wait) -> Result<Option<DurabilityResult>, Refusal> {
        let is_sync = matches!(wait.query, DurabilityQuery::Sync(_));
        if self.is_halted() || (is_sync && self.splitting.may_hide_a_child(&self.replica)) {
            return self.serving(now).and(Err(Refusal::NotLeader(None)));
        }
        let barrier_state = wait.barrier.map_or(BarrierState::Void, |barrier| self.replica.barrier_state(barrier));
        match (wait.query, self.known(now, wait.query), barrier_state) {
            (_, Some(result), _) => return Ok(Some(result)),
            (DurabilityQuery::Sync(from), _, BarrierState::Passed) => return Ok(Some(self.synced(from))),
            // Every receipt issued before the barrier has a fate by now.
            (DurabilityQuery::Fate(receipt), _, BarrierState::Passed) => {
                return Ok(Some(self.recorded(receipt).unwrap_or(DurabilityResult::NeverIssued)));
            }
            (DurabilityQuery::Durable(_), _, _) => {}
            (_, _, BarrierState::Waiting) => return Ok(None),
            (_, _, BarrierState::Void) => wait.barrier = Some(self.replica.barrier()?),
        }
        self.schedule(Urgency::Awaited);
        Ok(None)
    }

    /// Returns a [backup point](crate::backup), and holds up the durability of later writes for at most `limit`.
    pub fn hold_commits(&mut self, now: Now, limit: Duration) -> Result<Receipt, Refusal> {
        self.serving(now)?;
        let point = self.replica.hold(now.time, limit)?;
        self.schedule(Urgency::Awaited);
        Ok(self.for_client(point))
    }

    /// Ends that hold. Returns whether this replica has committed nothing beyond `point` meanwhile, and still leads.
    pub fn release_commits(&mut self, now: Now, point: Receipt) -> bool {
        let has_held = self.replica.end_hold(self.for_protocol(point));
        self.after_step(now, false, self.slice(false));
        has_held
    }

    /// Wakes `waker` when `awaited` holds, or at `until`.
    pub fn wake_for(&mut self, client: u64, awaited: Awaited, until: Time, waker: Waker) {
        let waker = match (&mut self.leading, awaited) {
            (Some(leading), Awaited::Admission) => leading.throttle.keep_waker(until, waker),
            _ => Some(waker),
        };
        self.waiters.extend(waker.map(|waker| Waiter { client, awaited, until, waker }));
        // A consumer needs no round trip of its own. The next poll only has to learn the deadline.
        self.schedule(if matches!(awaited, Awaited::Feed(Some(_))) { Urgency::Writes } else { Urgency::Awaited });
    }

    /// Wakes `waker` when a key can serve the client's blocking command, or this replica stops serving.
    pub fn begin_key_wait(&mut self, wait: KeyWait, waker: Waker) {
        self.key_queues.join(wait, waker, &self.store);
        // Otherwise the next poll only has to learn the deadline.
        self.schedule(if self.key_queues.has_news() { Urgency::Awaited } else { Urgency::Writes });
    }

    /// The client's blocking command has ended.
    pub fn end_key_wait(&mut self, client: u64) {
        self.output.woken.extend(self.key_queues.leave(client));
        self.schedule_key_queues();
    }

    #[inline]
    pub(super) fn schedule_key_queues(&mut self) {
        if self.key_queues.has_news() {
            self.schedule(Urgency::Awaited);
        }
    }

    /// Whether a client waits for anything but another client's write.
    pub(super) fn has_waiting_command(&self) -> bool {
        self.waiters.iter().any(|waiter| !matches!(waiter.awaited, Awaited::Feed(Some(_))))
    }

    /// Whether a write has committed, and its reply only waits for an ack.
    pub(super) fn has_write_that_awaits_the_standby(&self) -> bool {
        self.waiters.iter().any(|waiter| match waiter.awaited {
            Awaited::Durability(Wait { query: DurabilityQuery::Durable(_), owed, .. }) => owed.is_all_that_is_left(),
            _ => false,
        })
    }

    /// Whether a write is blocked by flow control.
    pub(super) fn has_throttled_waiter(&self) -> bool {
        self.waiters.iter().any(|waiter| matches!(waiter.awaited, Awaited::Admission))
    }

    /// Ends a client's waits by the next poll. Thousands of clients may disconnect together, and one pass over the waiters
    /// then finds them all.
    pub fn cancel_waits(&mut self, client: u64) {
        self.cancelled.insert(client);
        self.end_key_wait(client);
        self.schedule(Urgency::Writes);
    }

    /// Wakes the clients whose wait is over. Returns the earliest deadline of the remaining clients.
    pub(super) fn wake_waiters(&mut self, now: Now) -> Time {
        if self.waiters.is_empty()
            && self.cancelled.is_empty()
            && self.key_queues.is_empty()
            && !self.key_queues.has_news()
        {
            return Time::NEVER;
        }
        let (mut waiters, mut woken) = (std::mem::take(&mut self.waiters), std::mem::take(&mut self.output.woken));
        let cancelled = std::mem::take(&mut self.cancelled);
        let over = waiters.extract_if(.., |it| {
            now.time >= it.until || cancelled.contains(&it.client) || self.is_wait_over(now, it.awaited)
        });
        woken.extend(over.map(|waiter| waiter.waker));
        if waiters.len() < waiters.capacity() / 4 {
            waiters.shrink_to(KEPT_WAITERS.max(2 * waiters.len()));
        }
        if !self.key_queues.is_empty() && !self.is_serving(now) {
            self.key_queues.wake_all(&mut woken);
        }
        let keys_at = self.key_queues.wake(now.time, &self.store, &mut woken);
        (self.waiters, self.output.woken) = (waiters, woken);
        self.waiters.iter().map(|waiter| waiter.until).fold(keys_at, Time::min)
    }

    fn is_wait_over(&self, now: Now, awaited: Awaited) -> bool {
        match awaited {
            Awaited::Durability(Wait { query, owed, .. }) if owed.is_all_that_is_left() => {
                self.remote().has_news_for(query, &owed)
            }
            Awaited::Durability(Wait { query, barrier, .. }) => {
                barrier.is_some_and(|barrier| self.replica.barrier_state(barrier) != BarrierState::Waiting)
                    || self.known(now, query).is_some()
            }
            Awaited::Admission => {
                let bottleneck = self.leading.as_ref().and_then(|it| it.throttle.bottleneck(now.time, &self.replica));
                bottleneck.is_none() || self.writable(now).is_err()
            }
            Awaited::Freshness(since) => self.freshness.time_for_read(now.time, since, &self.replica).is_some(),
            Awaited::EndOfService => !self.is_serving(now),
            Awaited::Deadline => false,
            Awaited::Feed(seen) => self.has_feed_moved(now, seen),
            Awaited::EndOf(Refusal::WindowFull) => !self.is_serving(now) || self.gate(now.time).has_new_room(),
            Awaited::EndOf(refusal) => self.serving(now).err() != Some(refusal),
        }
    }

    /// The result, if it needs no barrier.
    fn known(&self, now: Now, query: DurabilityQuery) -> Option<DurabilityResult> {
        match query {
            // Without a lease, this replica's history may have been superseded, and its recorded fates too.
            DurabilityQuery::Fate(receipt) if self.is_serving(now) || mutant::on("fate-from-any-replica") => {
                self.recorded(receipt)
            }
            DurabilityQuery::Durable(receipt) => self.recorded(receipt),
            DurabilityQuery::Fate(_) | DurabilityQuery::Sync(_) => None,
        }
    }

    /// The result for one receipt, if the table of epochs already has it.
    fn recorded(&self, receipt: Receipt) -> Option<DurabilityResult> {
        match self.replica.committed_meta().fate(self.for_protocol(receipt)) {
            Fate::Durable => Some(DurabilityResult::Durable(receipt)),
            Fate::Lost(cut) => Some(self.lost(cut)),
            Fate::Open => None,
        }
    }

    /// The result of a sync from `from`, as far as the epochs that have ended show it.
    pub(super) fn synced(&self, from: Option<Receipt>) -> DurabilityResult {
        match self.replica.committed_meta().sync(from.map(|from| self.for_protocol(from))) {
            Ok(receipt) => DurabilityResult::Durable(self.remote().confirmed_part(self.for_client(receipt))),
            Err(SyncError::Lost(cut)) => self.lost(cut),
            Err(SyncError::NeverIssued) => DurabilityResult::NeverIssued,
        }
    }

    fn lost(&self, cut: Cut) -> DurabilityResult {
        DurabilityResult::Lost(Loss { epoch: cut.epoch.0, last_index: cut.last.0, resume: self.for_client(cut.resume) })
    }
}

/// Reading the feed.
impl Shard {
    /// The feed's [era](edkv_wire::feed_name), and the id of its last durable change.
    pub fn feed_end(&self, now: Now) -> Result<Result<(u64, FeedId), FeedError>, Refusal> {
        let history = self.serving(now)?.history;
        Ok(self.feed.end_of(self.store.feed()).map(|end| match self.splits().last() {
            Some(split) => (split.era_of(self.number, history), end.max(split.feed_id())),
            None => (history, end),
        }))
    }

    /// By slot, the era that this replica has last told a consumer to read. Only a cluster that may still have nodes of
    /// 0.1.0 keeps it.
    pub fn located_eras(&mut self) -> &mut std::collections::BTreeMap<u16, u64> {
        &mut self.feed.located
    }

    /// The durable changes that follow `after` in `era`, for a consumer of the `wanted` keys.
    pub fn read_feed(
        &mut self,
        now: Now,
        era: u64,
        after: FeedId,
        wanted: &Prefixes,
    ) -> Result<Result<FeedChanges, FeedError>, Refusal> {
        let history = self.serving(now)?.history;
        Ok(self.feed_end(now)?.and_then(|_| {
            self.feed.note_read(now.time);
            let era = lineage::eras(self, history).find(|it| it.name == era).ok_or(FeedError::OtherHistory)?;
            let changes =
                if after < era.start { Err(Unreadable::Dropped) } else { self.store.feed().read(after, wanted) };
            let Some(split) = era.ended_by else { return Ok(changes?) };
            let end = FeedError::Split { split, history, has_every_change: changes.is_ok() };
            changes.ok().map(|it| it.before(split.index)).filter(|it| !it.is_empty()).ok_or(end)
        }))
    }

    /// Whether a consumer is waiting for the shard's writes to commit, or soon will be.
    pub(super) fn is_followed(&self, now: Now) -> bool {
        self.store.feed().is_on() && (self.feed.was_just_read(now.time) || self.waiters.iter().any(Waiter::is_consumer))
    }

    /// Whether a consumer that was told `seen` by [`Self::feed_end`] would now be told something else.
    fn has_feed_moved(&self, now: Now, seen: Option<FeedId>) -> bool {
        match self.feed_end(now) {
            Ok(Ok((_, end))) => Some(end) > seen,
            Ok(Err(FeedError::Starting)) => seen.is_some(),
            Ok(Err(_)) | Err(_) => true,
        }
    }
}

/// Clients' watches. A `WATCH` waits for its transaction, and may outlive its connection and its leader: see `orphans.rs`.
impl Shard {
    /// Starts to watch a key. The watch breaks if this replica stops leading.
    pub fn watch_key(&mut self, now: Now, key: &[u8]) -> Result<Watch, Refusal> {
        self.serving(now)?;
        Ok(self.store.watch(key, self.time_for_reads(now).earliest_ms))
    }

    /// Ends a watch.
    pub fn unwatch_key(&mut self, watch: Watch) {
        self.store.unwatch(watch);
    }

    /// Prepares a watch in `slot`. If a next leader might not know of the slot yet, returns a receipt: call again once that
    /// is durable.
    pub fn watch_slot(&mut self, now: Now, slot: u16) -> Result<Option<Receipt>, Refusal> {
        self.orphans(now)?.linger(slot, now.time);
        let logged = self.store.watched_slots();
        if logged.surely_has(slot) {
            return Ok(None);
        }
        if !logged.latest().slots.contains(slot) {
            let slots = logged.latest().slots.iter().chain([slot]).collect();
            self.log_watched_slots(now, &Watched { slots, ..logged.latest().clone() })?;
        }
        if mutant::on("watch-before-its-slot-is-durable") { Ok(None) } else { self.mark(now).map(Some) }
    }

    /// Adds `keys` to a connection's watches, once [their slot is ready](Self::watch_slot).
    pub fn open_watch(&mut self, now: Now, watch: SlotWatch, keys: &[Watch]) {
        self.orphans.open(watch, keys, now.time);
    }

    /// Ends what [`Self::open_watch`] has begun.
    pub fn close_watch(&mut self, now: Now, watch: SlotWatch) {
        self.orphans.close(watch, now.time).into_iter().for_each(|key| self.store.unwatch(key));
    }

    /// Notes that a connection with a watch in `slot` has broken.
    pub fn orphan_watch(&mut self, now: Now, slot: u16) {
        // This holds without a lease too. A term that has not begun to serve will mark the slot by itself.
        self.orphans.mark(slot, now.time);
    }

    /// Notes that `watch` has aborted its transaction, whose commands have this `digest`.
    pub fn note_abort(&mut self, watch: SlotWatch, digest: u32) {
        self.orphans.note_abort(watch, digest);
    }

    /// Notes that the client of `watch` has read each of its [aborts](Self::note_abort).
    pub fn forget_aborts(&mut self, watch: SlotWatch) {
        self.orphans.forget_aborts(watch);
    }

    /// Whether a transaction of `heir` in `slot` may have other watches than its `own`. Unless it `may_wait`, a doubt aborts it.
    /// So does a `digest` of its commands that [was aborted](Self::note_abort) before.
    pub fn judge_transaction(
        &mut self,
        now: Now,
        heir: &mut Heir,
        slot: u16,
        own: &[Watch],
        may_wait: bool,
        digest: impl FnOnce() -> u32,
    ) -> Result<Inheritance, Refusal> {
        let (shard, orphans) = (self.number, self.orphans(now)?);
        let is_repeated = own.is_empty() && orphans.repeats_abort(heir, slot, now.time, digest);
        if orphans.aborts(heir, shard, slot, now.time) || is_repeated {
            return Ok(Inheritance::Broken);
        }
        let is_unchanged = |watch: &Watch| self.store.is_unchanged(watch, self.wall_time(now).earliest_ms);
        Ok(match self.orphans.judge_open(heir, shard, slot, own, is_unchanged) {
            Inheritance::InDoubt if !may_wait => {
                self.orphans.suspect(heir, shard, slot, now.time);
                Inheritance::Broken
            }
            inheritance => inheritance,
        })
    }

    pub(super) fn orphans(&mut self, now: Now) -> Result<&mut Orphans, Refusal> {
        let term = Term(self.serving(now)?.epoch);
        Ok(self.orphans.in_term(term, now.time, self.store.watched_slots().latest()))
    }

    /// Spares a successor the marks of watches that have ended. If this fails, the successor only marks too much.
    pub(super) fn pass_on_watches(&mut self, now: Now) {
        self.trim_watched_slots(now, true);
    }

    /// Does the same from time to time, for the successor after a crash. Returns when to call again.
    pub(super) fn review_watches(&mut self, now: Now) -> Time {
        // This also dates a new leader's marks from the start of its term, and not from its first transaction.
        if self.orphans(now).is_err() || self.store.watched_slots().latest().slots.is_empty() {
            return Time::NEVER;
        }
        if now.time >= self.orphans.review_at {
            self.trim_watched_slots(now, false);
        }
        self.orphans.review_at
    }

    fn trim_watched_slots(&mut self, now: Now, forgets_all: bool) {
        let Ok(orphans) = self.orphans(now) else { return };
        orphans.review(now.time, forgets_all);
        let slots = orphans.to_pass_on(now.time);
        if is_news(&slots, self.store.watched_slots().latest()) {
            _ = self.log_watched_slots(now, &slots);
        }
    }
}

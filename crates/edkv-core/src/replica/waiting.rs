//! Durability queries (sync and fate), consumers of the feed, and other blocked clients.
//!
//! The client keeps its own [`Wait`], and calls [`Shard::ask`] again when woken. The shard keeps only a waker, so a
//! closed connection or an ended term leaves no state that could get a wrong answer.

use std::task::Waker;
use std::time::Duration;

use ed_raft::{Barrier, BarrierState, Cut, Fate, Refusal, SyncError, Time};
use edkv_store::{FeedChanges, Prefixes, Unreadable};
use edkv_wire::{FeedId, Loss, Receipt};

use super::serving::for_protocol;
use super::{FeedError, Now, Shard, Urgency};
use crate::lineage;
use crate::waiters::KeyWait;

/// The capacity that the list of waiters keeps after a crowd has gone. No connection is charged for it by then.
const KEPT_WAITERS: usize = 64;

/// A client's query. Any receipt in the query must be from this shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DurabilityQuery {
    /// Asks whether every write acknowledged from this receipt's epoch onwards is durable. `None` covers the whole
    /// history.
    Sync(Option<Receipt>),
    /// Asks whether this receipt is durable.
    Fate(Receipt),
    /// Like `Fate`, for a receipt that this replica has just issued. Needs no barrier, so it is never refused.
    Durable(Receipt),
}

/// The answer to a [`DurabilityQuery`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DurabilityResult {
    /// The writes are durable. After a sync, holds the receipt to sync from next time.
    Durable(Receipt),
    /// The query covers a cut.
    Lost(Loss),
    /// The receipt is not from this shard.
    NeverIssued,
}

/// A query in progress.
#[derive(Clone, Copy, Debug)]
pub struct Wait {
    query: DurabilityQuery,
    barrier: Option<Barrier>,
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
    /// Starts a query.
    pub fn new(query: DurabilityQuery) -> Self {
        Self { query, barrier: None }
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
        let has_held = self.replica.end_hold(for_protocol(point));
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
            Awaited::Durability(Wait { query, barrier }) => {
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
        match self.replica.committed_meta().fate(for_protocol(receipt)) {
            Fate::Durable => Some(DurabilityResult::Durable(receipt)),
            Fate::Lost(cut) => Some(self.lost(cut)),
            Fate::Open => None,
        }
    }

    fn synced(&self, from: Option<Receipt>) -> DurabilityResult {
        match self.replica.committed_meta().sync(from.map(for_protocol)) {
            Ok(receipt) => DurabilityResult::Durable(self.for_client(receipt)),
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

    /// Like [`Self::feed_end`], for a consumer that asks through a key of `slot`.
    pub fn locate_feed(&mut self, now: Now, slot: u16) -> Result<Result<(u64, FeedId), FeedError>, Refusal> {
        Ok(self.feed_end(now)?.inspect(|&(era, _)| _ = self.feed.located.insert(slot, era)))
    }

    /// The era that this replica's last [`Self::locate_feed`] for `slot` gave.
    pub fn located_era(&self, slot: u16) -> Option<u64> {
        self.feed.located.get(&slot).copied()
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

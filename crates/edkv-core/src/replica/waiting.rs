//! Questions about durability, and clients that wait.
//!
//! The client keeps its own [`Wait`] and [asks](Shard::ask) again when woken. The shard keeps nothing but a waker, so a
//! client that goes away, or a term that ends, leaves nothing behind that could be answered wrongly.

use std::task::Waker;

use ed_raft::{Barrier, BarrierState, Cut, Fate, Refusal, SyncError, Time};
use edkv_wire::{Loss, Receipt};

use super::serving::for_protocol;
use super::{Now, Shard, Urgency};

/// What a client wants to know. Any receipt in it must be of this shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DurabilityQuery {
    /// Is everything durable that was acknowledged from this receipt's epoch on, or without one, ever?
    Sync(Option<Receipt>),
    /// Is this receipt durable?
    Fate(Receipt),
    /// The same, for a receipt that this replica has just issued. Any role can answer that, so it is never refused.
    Durable(Receipt),
}

/// The answer to a [`DurabilityQuery`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DurabilityResult {
    /// Yes. After a sync, this is the receipt to sync from next time.
    Durable(Receipt),
    /// No: a cut is in the way.
    Lost(Loss),
    /// The receipt is not one of this shard's.
    NeverIssued,
}

/// A query, and how far it has got.
#[derive(Clone, Copy, Debug)]
pub struct Wait {
    query: DurabilityQuery,
    barrier: Option<Barrier>,
}

/// Something to be woken for.
#[derive(Clone, Copy, Debug)]
pub enum Awaited {
    /// Asking again would get further.
    Durability(Wait),
    /// The shard no longer refuses for this reason.
    EndOf(Refusal),
    /// The shard is no longer at the limit that made a write [wait](super::Throttled).
    Admission,
}

/// A command that is to be woken.
pub(super) struct Waiter {
    client: u64,
    awaited: Awaited,
    until: Time,
    waker: Waker,
}

impl Wait {
    /// A query that has not been asked yet.
    pub fn new(query: DurabilityQuery) -> Self {
        Self { query, barrier: None }
    }
}

impl Shard {
    /// The verdict, or `None` if the client should wait and ask again. After a refusal it may ask here or elsewhere.
    pub fn ask(&mut self, now: Now, wait: &mut Wait) -> Result<Option<DurabilityResult>, Refusal> {
        let barrier_state = wait.barrier.map_or(BarrierState::Void, |barrier| self.replica.barrier_state(barrier));
        match (wait.query, self.known(now, wait.query), barrier_state) {
            (_, Some(verdict), _) => return Ok(Some(verdict)),
            (DurabilityQuery::Sync(from), _, BarrierState::Passed) => return Ok(Some(self.synced(from))),
            // All that was ever issued before the barrier has a fate by now.
            (DurabilityQuery::Fate(receipt), _, BarrierState::Passed) => {
                return Ok(Some(self.recorded(receipt).unwrap_or(DurabilityResult::NeverIssued)));
            }
            (DurabilityQuery::Durable(_), _, _) => {}
            (_, _, BarrierState::Waiting) => return Ok(None),
            // So few members could pass a barrier while another history serves.
            (_, _, BarrierState::Void) if self.is_under_replicated() => {
                return self.serving(now).and(Err(Refusal::Settling));
            }
            (_, _, BarrierState::Void) => wait.barrier = Some(self.replica.barrier()?),
        }
        self.schedule(Urgency::Awaited);
        Ok(None)
    }

    /// Has `waker` woken when `awaited` comes about, or at `until`.
    pub fn wake_for(&mut self, client: u64, awaited: Awaited, until: Time, waker: Waker) {
        self.waiters.push(Waiter { client, awaited, until, waker });
        self.schedule(Urgency::Awaited);
    }

    /// Drops the wakers of a client that has gone.
    pub fn cancel_waits(&mut self, client: u64) {
        self.waiters.retain(|waiter| waiter.client != client);
    }

    /// Wakes the clients whose wait is over. Returns when the next of those that remain gives up.
    pub(super) fn wake_waiters(&mut self, now: Now) -> Time {
        let (mut waiters, mut woken) = (std::mem::take(&mut self.waiters), std::mem::take(&mut self.output.woken));
        let over = waiters.extract_if(.., |it| now.time >= it.until || self.is_wait_over(now, it.awaited));
        woken.extend(over.map(|waiter| waiter.waker));
        (self.waiters, self.output.woken) = (waiters, woken);
        self.waiters.iter().map(|waiter| waiter.until).min().unwrap_or(Time::NEVER)
    }

    fn is_wait_over(&self, now: Now, awaited: Awaited) -> bool {
        match awaited {
            Awaited::Durability(Wait { query, barrier }) => {
                barrier.is_some_and(|barrier| self.replica.barrier_state(barrier) != BarrierState::Waiting)
                    || self.known(now, query).is_some()
            }
            Awaited::Admission => !self.is_throttling(now),
            Awaited::EndOf(Refusal::WindowFull) => !self.is_serving(now) || self.has_new_room(now),
            Awaited::EndOf(refusal) => self.serving(now).err() != Some(refusal),
        }
    }

    /// The verdict, if it needs no barrier.
    fn known(&self, now: Now, query: DurabilityQuery) -> Option<DurabilityResult> {
        match query {
            // Without a lease, this may be a replica of a history that has been superseded, verdicts and all.
            DurabilityQuery::Fate(receipt) if self.is_serving(now) => self.recorded(receipt),
            DurabilityQuery::Durable(receipt) => self.recorded(receipt),
            DurabilityQuery::Fate(_) | DurabilityQuery::Sync(_) => None,
        }
    }

    /// The verdict on one receipt, if the table of epochs has it already.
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

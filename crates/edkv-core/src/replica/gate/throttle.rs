//! Which of a leader's writers wait for its followers: a shard's part of [flow control](crate::flow).
//!
//! Heavy writers wait while the tail is at its limit, or a follower that they are [paced](crate::flow::Flow::is_paced_to) to gives
//! no *credit*. A follower that keeps up gives credit for the room under its own limit, as a quorum does. A follower with
//! a backlog beyond that gives one byte for every three that its responses let through, so the backlog shrinks whatever
//! the bottleneck is. That holds for a snapshot too, so the log that the follower needs afterwards is still in memory.
//!
//! Large writes also wait for the [node's budget](crate::flow::TailBudget).

use std::task::Waker;

use ed_raft::{Config, NodeId, Replica, Time};
use smallvec::SmallVec;

use crate::flow::tuning::INTERVAL;
use crate::flow::{Bottleneck, Starved, TailShare, WriteRate, Writers, is_large};

/// A write must wait until followers have stored more of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Throttled;

/// The bytes that each paced-to follower allows. Light writers and large writes can take a credit below zero.
pub(in crate::replica) type Credits = SmallVec<[(NodeId, i64); 4]>;

/// One term's throttle. The limit and the credits are those of the last poll.
#[derive(Debug, Default)]
pub(in crate::replica) struct Throttle {
    /// The size of the uncommitted tail at which heavy writers wait.
    limit: Option<u64>,
    credits: Credits,
    /// Whether all heavy writers wait for a new home.
    is_draining: bool,
    /// Whether the shard's thread has more busy leaders than it has rounds for.
    is_crowded: bool,
    writers: Writers,
    /// Set from the term's first poll.
    share: Option<TailShare>,
    /// Whether the last write that had to wait did so for the node's budget.
    awaits_budget: bool,
    /// Since when the shard has had a place in the budget's queue, with no large write of its own.
    queued_since: Option<Time>,
    /// When a write first had to wait for the budget or for a follower, since the last that was appended.
    held_since: Option<Time>,
    /// The same for a write that has just been appended. The leader had no tail to judge its links by, and may have slept.
    was_held_since: Option<Time>,
    /// Set from a write's refusal for memory, until such a write has been appended or the shard has had its turn.
    starved: Option<Starved>,
    /// What writers have waited for since the last poll.
    waited_for: Option<Bottleneck>,
    /// The bytes appended since the last poll.
    unsent: u64,
    /// When the last write was appended.
    written_at: Time,
}

impl Throttle {
    /// Whether a connection that has been writing at `rate` may write now. If the shard takes no writes at all, the
    /// connection may, so that it gets that refusal instead. Call [`Self::charge`] after the write.
    #[inline]
    pub(in crate::replica) fn admit(
        &mut self,
        now: Time,
        replica: &Replica,
        rate: &WriteRate,
        is_writable: bool,
        woken: &mut Vec<Waker>,
    ) -> Result<(), Throttled> {
        let bottleneck = self.bottleneck_for(now, replica, rate).filter(|_| is_writable);
        let share = self.share.as_mut().filter(|_| is_large(rate.request_bytes(), replica.config()));
        self.awaits_budget = match (bottleneck, share) {
            (Some(_), share) => {
                share.into_iter().for_each(|share| share.pass(now, replica.config(), woken));
                false
            }
            (None, Some(share)) if is_writable => !share.ask(now, replica.config()),
            (None, _) => false,
        };
        if self.awaits_budget || matches!(bottleneck, Some(Bottleneck::Follower(_))) {
            self.held_since.get_or_insert(now);
        }
        let bottleneck = bottleneck.or(self.awaits_budget.then_some(Bottleneck::Quorum));
        self.waited_for = self.waited_for.max(bottleneck);
        bottleneck.map_or(Ok(()), |_| Err(Throttled))
    }

    #[inline(always)]
    pub(in crate::replica) fn prefetch_for_write(&self) {
        ed_raft::prefetch_to_write(&self.unsent);
        ed_raft::prefetch_to_write(&self.written_at);
        ed_raft::prefetch_at(&self.starved);
        ed_raft::prefetch_at(self);
    }

    /// Whether [`Self::admit`] could refuse a request of that connection. Most writes need ask no further.
    #[inline]
    pub(in crate::replica) fn may_refuse(&self, replica: &Replica, rate: &WriteRate) -> bool {
        self.limit.is_some() || is_large(rate.request_bytes(), replica.config())
    }

    /// Charges a connection for the `bytes` that its admitted request has appended.
    #[inline]
    pub(in crate::replica) fn charge(
        &mut self,
        now: Time,
        replica: &Replica,
        rate: &mut WriteRate,
        bytes: u64,
        woken: &mut Vec<Waker>,
    ) {
        if let Some(share) = self.share.as_mut().filter(|_| is_large(rate.request_bytes(), replica.config())) {
            share.pass(now, replica.config(), woken);
        }
        rate.add(bytes);
        // While heavy writers are stopped, a light writer must not become the typical one.
        if let Some(limit) = self.limit.filter(|_| !self.is_draining) {
            self.writers.note(rate, bytes, limit);
        }
    }

    /// Counts the entry of `bytes` that has just been appended. Returns whether writers will soon be waiting for it.
    #[inline]
    pub(in crate::replica) fn note_entry(&mut self, now: Time, replica: &Replica, bytes: u64) -> bool {
        (self.unsent, self.written_at) = (self.unsent + bytes, self.written_at.max(now));
        if let Some(since) = self.held_since.take() {
            self.was_held_since.get_or_insert(since);
        }
        if self.starved.take_if(|it| bytes > it.room).is_some() {
            self.share.iter_mut().for_each(|share| share.end_memory_turn(now));
        }
        let Some(share) = self.share.as_mut().filter(|_| is_large(bytes, replica.config())) else {
            // On a thread with many leaders, a round for every put would be the overload.
            let is_near = |limit| !self.is_crowded || 2 * replica.log().uncommitted_bytes() >= limit;
            return self.limit.is_some_and(is_near);
        };
        share.add(now, replica.last().index, bytes);
        self.queued_since = None;
        true
    }

    /// Notes that a write did not fit the `room` that is left in the shard's part of the memory for windows. Returns whether
    /// the shard has begun a turn at that memory, and so must be polled.
    #[cold]
    pub(in crate::replica) fn note_lack_of_memory(&mut self, now: Time, room: u64, config: &Config) -> bool {
        let starved = self.starved.get_or_insert(Starved { since: now, room });
        starved.room = starved.room.max(room);
        self.share.as_mut().is_some_and(|share| share.ask_for_memory(now, starved.since, config))
    }

    /// What a connection must wait for. The window bounds what light connections add to the tail, but nothing would
    /// bound what new connections add to a follower's backlog. So there the size of the request counts too.
    fn bottleneck_for(&self, now: Time, replica: &Replica, rate: &WriteRate) -> Option<Bottleneck> {
        let bottleneck = self.bottleneck(now, replica)?;
        // Light writers can leave a debt that takes many round trips to repay. A small write then has its turn anyway.
        let is_overdue = bottleneck != Bottleneck::Quorum && rate.is_small() && now - self.written_at >= INTERVAL;
        if self.writers.is_light(rate) {
            self.exhausted_credit().filter(|_| self.writers.is_large_request(rate))
        } else if !self.is_draining && (self.writers.has_allowance_for(rate) || is_overdue) {
            None
        } else {
            Some(bottleneck)
        }
    }

    /// What a heavy writer must wait for.
    pub(in crate::replica) fn bottleneck(&self, now: Time, replica: &Replica) -> Option<Bottleneck> {
        let (limit, tail) = (self.limit?, replica.tail(now)?);
        (tail.bytes >= limit).then_some(Bottleneck::Quorum).or_else(|| self.exhausted_credit())
    }

    /// A follower whose credit is used up. Only a poll can renew that.
    pub(in crate::replica) fn exhausted_credit(&self) -> Option<Bottleneck> {
        let least = self.credits.iter().min_by_key(|(_, credit)| credit);
        least.filter(|(_, credit)| *credit <= self.unsent as i64).map(|&(id, _)| Bottleneck::Follower(id))
    }

    /// Whether the write that has just been throttled waits for the node's budget.
    pub(in crate::replica) fn awaits_budget(&self) -> bool {
        self.awaits_budget
    }

    /// Keeps the `waker` of the write that has just been throttled, if that waits for the node's budget.
    pub(in crate::replica) fn keep_waker(&mut self, until: Time, waker: Waker) -> Option<Waker> {
        let Some(share) = self.share.as_mut().filter(|_| self.awaits_budget) else { return Some(waker) };
        share.wait(until, waker);
        None
    }

    /// Returns delivered writes to the node's budget. Returns the earliest deadline of a write that waits for that.
    pub(in crate::replica) fn review_budget(
        &mut self,
        now: Time,
        replica: &mut Replica,
        woken: &mut Vec<Waker>,
    ) -> Time {
        if let Some(since) = self.was_held_since.take() {
            replica.hints().note_link_wait(now, since);
        }
        self.share.iter_mut().for_each(|share| share.note_poll(now));
        // The share may be idle, since a stalled write can count as delivered.
        if let Some(share) = self.share.as_mut().filter(|_| replica.status().has_stalled()) {
            share.report_stall(replica.committed_meta().last().index + 1);
        }
        let Some(share) = self.share.as_mut().filter(|it| !it.is_idle()) else {
            self.queued_since = None;
            return Time::NEVER;
        };
        let round_trip = replica.followers().map(|it| it.round_trip).min().unwrap_or_default();
        let (delivered, had_memory_turn) = (replica.peers().delivered().unwrap_or_default(), share.has_memory_turn());
        let due = share.review(now, (delivered, round_trip), replica.config(), woken);
        self.starved.take_if(|_| had_memory_turn && !share.has_memory_turn());
        self.queued_since = share.is_queued().then(|| self.queued_since.unwrap_or(now));
        if let Some(since) = self.queued_since {
            replica.hints().note_link_wait(now, since);
        }
        if share.take_stall() {
            replica.hints().share_a_stall(now);
        }
        due
    }

    /// Ends the term's throttle, once `replica` has stepped down.
    pub(in crate::replica) fn end(self, replica: &Replica) {
        if let Some(mut share) = self.share.filter(|_| replica.status().has_stalled()) {
            // Writes that wait for the leader's own disk hold the memory that the other shards' large writes need.
            share.report_stall(replica.committed_meta().last().index.min(replica.log().last_flushed()) + 1);
        }
    }

    /// Records that a write has waited for the window or for memory, so that the shard counts as overloaded.
    pub(in crate::replica) fn note_wait(&mut self) {
        self.waited_for = self.waited_for.max(Some(Bottleneck::Quorum));
    }

    /// Begins a poll. Returns what writers have waited for since the last.
    pub(in crate::replica) fn begin_poll(&mut self, join: impl FnOnce() -> TailShare) -> Option<Bottleneck> {
        self.share.get_or_insert_with(join);
        self.waited_for.take()
    }

    /// Ends a poll, which has sent what it could.
    pub(in crate::replica) fn end_poll(&mut self, limit: Option<u64>, credits: Credits, is_draining: bool) {
        (self.limit, self.credits, self.is_draining, self.unsent) = (limit, credits, is_draining, 0);
    }

    pub(in crate::replica) fn set_crowded(&mut self, is_crowded: bool) {
        self.is_crowded = is_crowded;
    }

    pub(in crate::replica) fn limit(&self) -> Option<u64> {
        self.limit
    }

    pub(in crate::replica) fn unsent(&self) -> u64 {
        self.unsent
    }

    /// What is left of the credit that follower `id` gave at the last poll.
    pub(in crate::replica) fn credit_of(&self, id: NodeId) -> i64 {
        self.credits.iter().find(|(it, _)| *it == id).map_or(0, |&(_, credit)| credit) - self.unsent as i64
    }
}

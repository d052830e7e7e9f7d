//! Probation: a replica whose writes have not got through must get them through before it is handed the lead again.
//!
//! A follower sends only small responses, so it can look healthy although it could not replicate anything. So a replica
//! that loses its term with a tail keeps some of those entries. It *echoes* them: it flushes a write, and sends them to
//! the other voters on the connection for entries. The probation ends when a quorum acknowledges them in time.
//!
//! An echo is made of real writes, so it is as large as what failed, and costs an idle group nothing. Receivers drop
//! the entries. Probation affects only the choice of leader, never safety.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::raft_core::RaftCore;
use crate::{Body, Config, DiskState, Entries, Header, NodeId, Time};

/// The pause between echoes doubles after each failure, up to this many leases. Echoes add load to a slow link.
const LONGEST_PAUSE_IN_LEASES: u32 = 20;
/// A replica that resigned must pass this many times in a row. One echo can cross a faulty link by luck.
const PASSES_AFTER_RESIGNING: u32 = 3;
/// A batch holds an entry whatever its limit. With a limit of one byte, a lost echo would put off the next for minutes.
const LEAST_BATCH_BYTES: u64 = 64;
/// So many entries show what the group's writes are like.
const ENOUGH_ENTRIES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Cause {
    /// The replica lost its quorum, or restarted, perhaps through no fault of its own. If it wins again, its tail survives.
    Unknown,
    /// The replica has lost two terms in a row, or restarted as a leader with a tail.
    Suspected,
    /// The replica's own [health](crate::health) made it resign, or was about to.
    Resigned,
}

/// The entries to echo: at most one batch, or one larger entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Sample {
    entries: Box<Entries>,
    bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Probation {
    cause: Cause,
    /// Set if the replica is probably faulty, and its longer log would win every election. So it campaigns only after
    /// the others have had time to elect a leader, counted from this time or from the end of its follower lease.
    yields_since: Option<Time>,
    /// When the replica was left with a tail, until an echo passes.
    failed_at: Option<Time>,
    sample: Sample,
    /// When the echo that is under way began, and by when it must be acknowledged. The first identifies the echo.
    echo: Option<(Time, Time)>,
    acknowledged: BTreeMap<NodeId, DiskState>,
    next_at: Time,
    /// No echo begins until this time, or until so many more entries have been offered.
    awaited: (Time, usize),
    passes: u32,
    /// Set while the sample is only the tail that a restart found. Larger writes may have failed in other groups. Like
    /// `awaited`, this says how much more of the successor's term the replica must see. The time runs from the first append.
    guess: Option<(Time, usize)>,
}

impl Sample {
    /// The oldest uncommitted entries, or the largest.
    pub(crate) fn of_tail(core: &RaftCore) -> Self {
        let (commit, last) = (core.log.commit(), core.log.last().index);
        let entries = core.log.batch(commit, last, core.config.batch_bytes);
        let mut sample = Self { bytes: entries.size(), entries: Box::new(entries) };
        sample.offer(&core.log.batch(commit, last, u64::MAX));
        sample
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Takes the largest of `entries` instead, if that is larger.
    fn offer(&mut self, entries: &Entries) {
        if let Some(entry) = entries.largest_over(self.bytes) {
            *self = Self { bytes: entry.size(), entries: Box::new(entry.into()) };
        }
    }
}

impl Probation {
    pub(crate) fn new(now: Time, cause: Cause, sample: Sample) -> Self {
        let yields_since = (cause != Cause::Unknown).then_some(now);
        Self {
            cause,
            yields_since,
            failed_at: (!sample.entries.is_empty()).then_some(now),
            sample,
            echo: None,
            acknowledged: BTreeMap::new(),
            next_at: Time::ZERO,
            awaited: (Time::ZERO, 0),
            passes: 0,
            guess: None,
        }
    }

    /// For a leader that has resigned. With no tail to echo, it waits for its successor's entries: an empty echo would pass.
    pub(crate) fn after_resigning(now: Time, sample: Sample, config: &Config) -> Self {
        let mut probation = Self::new(now, Cause::Resigned, sample);
        if probation.sample.entries.is_empty() {
            probation.await_entries(now, config);
        }
        probation
    }

    /// For a leader that has restarted with a tail. An echo of that lets it campaign. If clients were writing, only an echo
    /// of what its successor carries lets it be handed the lead.
    pub(crate) fn after_restarting(now: Time, sample: Sample) -> Self {
        let has_writes = sample.entries.writes().next().is_some();
        Self { guess: has_writes.then_some((Time::NEVER, ENOUGH_ENTRIES)), ..Self::new(now, Cause::Suspected, sample) }
    }

    /// Shows the entries that the present leader carries. A replica that has restarted knows no others.
    pub(crate) fn offer(&mut self, now: Time, entries: &Entries, config: &Config) {
        self.sample.offer(entries);
        self.guess = self.guess.and_then(|(until, count)| {
            let (until, count) =
                (until.min(now + config.batch_limit() * 2), count.saturating_sub(entries.count() as usize));
            // An echo that is under way has the old sample.
            (self.echo.is_some() || (now < until && count > 0)).then_some((until, count))
        });
        self.awaited.1 = self.awaited.1.saturating_sub(entries.count() as usize);
    }

    /// Puts off the next echo. The replica has no entries that show what the group's writes are like.
    pub(crate) fn await_entries(&mut self, now: Time, config: &Config) {
        self.awaited = (now + config.batch_limit() * 2, ENOUGH_ENTRIES);
    }

    pub(crate) fn has_failed(&self) -> bool {
        self.failed_at.is_some()
    }

    pub(crate) fn yields(&self) -> bool {
        self.yields_since.is_some()
    }

    pub(crate) fn stop_yielding(&mut self) {
        self.yields_since = None;
    }

    /// How long an echo may take. A replica that resigned must be well clear of the rate that it resigned for.
    fn limit(&self, core: &RaftCore) -> Duration {
        let batches = (self.sample.bytes as f64 / core.config.batch_bytes.max(LEAST_BATCH_BYTES) as f64).max(1.0);
        core.config.batch_limit().mul_f64(if self.cause == Cause::Resigned { batches / 4.0 + 0.125 } else { batches })
    }
}

impl RaftCore {
    /// Whether this replica should leave campaigning to the others for now.
    pub(crate) fn yields_election(&self, now: Time) -> bool {
        let since = self.probation.as_ref().and_then(|it| it.yields_since);
        since.is_some_and(|since| now < since.max(self.follower_lease_end()) + self.config.grace_period())
    }

    /// The leader is stalled. If this replica has only just lost the lead with a tail, it must not be the next: the group
    /// has no time left for a third faulty term.
    pub(crate) fn yield_after_a_stall(&mut self, now: Time) {
        let is_recent = |it: &&mut Probation| it.failed_at.is_some_and(|at| now - at < self.config.grace_period());
        if let Some(probation) = self.probation.as_mut().filter(is_recent) {
            probation.yields_since.get_or_insert(now);
        }
    }

    /// A rival asks for a pre-vote in the term that this replica lost over a lease ago. So the others could elect nobody either, and
    /// the fault was not this replica's own. After a restart that takes longer: they may have been waiting for a queue.
    pub(crate) fn note_rival(&mut self, now: Time) {
        let has_led = self.log.last().term == self.term() && self.is_claimant();
        let is_cleared = |it: &&mut Probation| {
            let limit = if it.guess.is_some() { self.config.queue_timeout() } else { self.config.lease };
            has_led && it.cause == Cause::Suspected && it.failed_at.is_some_and(|at| now - at >= limit)
        };
        self.probation.iter_mut().filter(is_cleared).for_each(Probation::stop_yielding);
    }

    /// Begins an echo, if the replica is on probation and the last one was not too recent.
    pub(crate) fn echo(&mut self, now: Time) {
        let is_due = |it: &mut Probation| now >= it.next_at && (now >= it.awaited.0 || it.awaited.1 == 0);
        // A lone voter's echo would reach nobody, and only put off the next.
        let membership = self.log.membership();
        let may_echo = !self.retiring && membership.is_voter(self.id) && membership.voters().count() > 1;
        let Some(mut probation) = self.probation.take_if(|it| may_echo && is_due(it)) else { return };
        let (limit, usual) = (probation.limit(self), self.config.batch_limit() * 2);
        let failed = probation.echo.replace((now, now + limit));
        let backoff = failed.map_or(usual, |(began, _)| (now - began) * 2);
        probation.next_at = now + backoff.min(self.config.lease * LONGEST_PAUSE_IN_LEASES).max(limit);
        probation.passes = if failed.is_some() { 0 } else { probation.passes };
        probation.acknowledged.clear();
        let peers: Vec<NodeId> = self.log.membership().voters().map(|it| it.id).filter(|&id| id != self.id).collect();
        for id in peers {
            self.send_after_a_flush(id, Body::Echo { began: now, entries: Entries::clone(&probation.sample.entries) });
        }
        self.probation = Some(probation);
    }

    pub(crate) fn on_echo_ack(&mut self, now: Time, sender: Header, began: Time) {
        let own = (self.id, self.disk_state());
        let is_in_time = |it: &&mut Probation| it.echo.is_some_and(|(ours, until)| ours == began && now <= until);
        let Some(probation) = self.probation.as_mut().filter(is_in_time) else { return };
        probation.acknowledged.extend([own, (sender.from, sender.disk_state)]);
        let reported = |id| probation.acknowledged.get(&id).map(|&disk_state| (disk_state, ()));
        if self.log.membership().quorum_value(reported).is_some() {
            (probation.echo, probation.yields_since, probation.passes) = (None, None, probation.passes + 1);
            probation.failed_at = None;
            if let Some((until, count)) = probation.guess.take() {
                probation.next_at = now;
                probation.awaited = (until.min(now + self.config.batch_limit() * 2), count);
                return;
            }
            probation.next_at = began + self.config.batch_limit() * 2;
            self.probation.take_if(|it| it.cause != Cause::Resigned || it.passes >= PASSES_AFTER_RESIGNING);
        }
    }
}

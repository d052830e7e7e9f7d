//! How a follower knows that its keys are recent enough to be read.
//!
//! The follower sends its leader a [`MarkQuery`]. The leader answers, under its lease, with the end of its log and the
//! shard's time. Once the follower has applied that mark, its keys have every surviving write from before the query was sent.
//! The age counts from the sending, on the follower's own clock, so no delay can make the keys look younger.
//!
//! Keys expire by the answer's time. By any later time, the follower could hide a key whose life a write has prolonged.
//!
//! A read that allows no age at all waits for the mark of a query that was sent after the read had arrived.
//!
//! Only a follower that is being read sends queries, and a leader answers in its sleep.

use std::collections::VecDeque;
use std::time::Duration;

use ed_raft::{Fate, Replica, Time};
use edkv_cluster::Settings;
use edkv_wire::Receipt;
use serde::{Deserialize, Serialize};

use super::WallTime;

/// Queries go on for this long after a read, so that a shard that is read now and then needs no round trip either.
const KEPT_FRESH_FOR: Duration = Duration::from_secs(30);
/// With so many queries within the greatest age, one of them may be lost.
const QUERIES_PER_AGE: u32 = 3;
/// Older answers than these are of no use any more.
const KEPT_ANSWERS: usize = QUERIES_PER_AGE as usize + 1;
/// The longest that a read waits for an answer, and for its mark to commit.
const LONGEST_WAIT: Duration = Duration::from_millis(200);

/// What a read from a replica must show, besides the writes that are older than the greatest age.
#[derive(Clone, Copy, Debug, Default)]
pub struct Recency {
    /// The write of this receipt, unless that was lost.
    pub after: Option<Receipt>,
    /// Every surviving write from before this time, on the node's clock.
    pub since: Option<Time>,
}

/// From a follower that is being read: asks the leader where its log ends.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MarkQuery {
    /// Sets the asker apart from an earlier replica on its node, whose clock may have had another origin.
    instance: u64,
    sent: Time,
}

/// The answer of a leader that is serving. Refusals are not sent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MarkAnswer {
    pub(super) query: MarkQuery,
    pub(super) mark: ed_raft::Receipt,
    pub(super) time: WallTime,
}

pub(super) struct Freshness {
    max_age: Duration,
    reading: Option<Box<Reading>>,
}

/// The state of a follower that has been read lately.
struct Reading {
    first_read_at: Time,
    last_read_at: Time,
    last_query_at: Time,
    next_query_at: Time,
    /// The latest [`Recency::since`] after which no query has been sent.
    unasked: Option<Time>,
    /// In the order of their queries.
    answers: VecDeque<MarkAnswer>,
}

impl Default for Freshness {
    fn default() -> Self {
        Self { max_age: Settings::usual_replica_max_age(), reading: None }
    }
}

impl Freshness {
    pub(super) fn max_age(&self) -> Duration {
        self.max_age
    }

    pub(super) fn set_max_age(&mut self, max_age: Duration) {
        if std::mem::replace(&mut self.max_age, max_age) != max_age {
            self.reading = None;
        }
    }

    /// Notes a read. Returns whether a query may be due.
    pub(super) fn note_read(&mut self, now: Time, since: Option<Time>) -> bool {
        let first = || Reading {
            first_read_at: now,
            last_read_at: now,
            last_query_at: Time::ZERO,
            next_query_at: now,
            unasked: None,
            answers: VecDeque::new(),
        };
        let reading = self.reading.get_or_insert_with(|| first().into());
        reading.last_read_at = reading.last_read_at.max(now);
        let unasked = since.filter(|&since| since >= reading.last_query_at);
        reading.unasked = reading.unasked.max(unasked);
        reading.next_query_at <= now || unasked.is_some()
    }

    /// Whether [`Self::poll`] has anything to do.
    #[inline]
    pub(super) fn is_read(&self) -> bool {
        self.reading.is_some()
    }

    /// Returns the query to send now, if any, and when to call again.
    pub(super) fn poll(&mut self, now: Time, instance: u64, replica: &Replica) -> (Option<MarkQuery>, Time) {
        self.reading.take_if(|it| now - it.last_read_at > KEPT_FRESH_FOR);
        let Some(reading) = &mut self.reading else { return (None, Time::NEVER) };
        // One early query at a time, or the answers could push each other out before their marks are applied.
        if let Some(since) = reading.unasked
            && reading.latest_applied(replica).is_some_and(|it| it.query.sent == reading.last_query_at)
        {
            reading.next_query_at = reading.next_query_at.min(since + Duration::from_nanos(1));
        }
        if now < reading.next_query_at {
            return (None, reading.next_query_at);
        }
        reading.last_query_at = now;
        reading.unasked.take_if(|since| *since < now);
        // All of a node's shards ask at the same moments, and so share their packets.
        reading.next_query_at = (now + Duration::from_nanos(1)).next_multiple_of(self.max_age / QUERIES_PER_AGE);
        (Some(MarkQuery { instance, sent: now }), reading.next_query_at)
    }

    pub(super) fn hear(&mut self, answer: MarkAnswer, instance: u64) {
        let Some(Reading { answers, .. }) = self.reading.as_deref_mut() else { return };
        if answer.query.instance == instance && answers.back().is_none_or(|last| last.query.sent < answer.query.sent) {
            answers.drain(..(answers.len() + 1).saturating_sub(KEPT_ANSWERS));
            answers.push_back(answer);
        }
    }

    /// The time by which a read at `now` sees the keys, or `None` if the keys may be too old.
    pub(super) fn time_for_read(&self, now: Time, since: Option<Time>, replica: &Replica) -> Option<WallTime> {
        let latest = self.reading.as_ref()?.latest_applied(replica);
        let MarkAnswer { query, time, .. } =
            latest.filter(|it| Some(it.query.sent) > since && !it.time.is_in_doubt())?;
        let age = now - query.sent;
        if mutant::on("expire-by-a-replicas-own-time") {
            let now_ms = time.earliest_ms + age.as_millis() as u64;
            return self.allows(age).then_some(WallTime { earliest_ms: now_ms, latest_ms: now_ms });
        }
        self.allows(age).then(|| WallTime { latest_ms: time.latest_ms.saturating_add(age.as_millis() as u64), ..*time })
    }

    /// Whether a read may show keys of this `age`. As with leases, this node's clock may run slow.
    pub(super) fn allows(&self, age: Duration) -> bool {
        age <= self.max_age - self.max_age / 8 || mutant::on("read-a-replica-of-any-age")
    }

    /// Until when a read should wait for an answer of its own, or else for a first answer. Other reads do not wait, since a
    /// replica that has fallen behind may stay so.
    pub(super) fn wait_ends_at(&self, since: Option<Time>) -> Time {
        self.reading.as_ref().map_or(Time::ZERO, |it| since.unwrap_or(it.first_read_at) + LONGEST_WAIT)
    }
}

impl Reading {
    fn latest_applied(&self, replica: &Replica) -> Option<&MarkAnswer> {
        self.answers.iter().rfind(|it| has_applied(replica, it.mark) || mutant::on("read-a-replica-before-its-mark"))
    }
}

/// Whether the keys have every surviving write up to `receipt`.
pub(super) fn has_applied(replica: &Replica, receipt: ed_raft::Receipt) -> bool {
    match replica.committed_meta().fate(receipt) {
        Fate::Durable => replica.log().last_applied() >= receipt.index || mutant::on("read-past-a-deferral"),
        Fate::Lost(cut) => replica.log().last_applied() >= cut.last,
        Fate::Open => false,
    }
}

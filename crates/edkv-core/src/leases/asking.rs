//! The leaders' side of a lease: heartbeats to one peer, and its grants.

use std::sync::Arc;
use std::time::Duration;

use ed_raft::{Backoff, Time};
use fastrand::Rng;

use super::roll::{Ended, Exchange, Roll, Ticket};
use super::{Echo, Grant, Heartbeat, NodeState, Offer};
use crate::replica::{Now, Shortage, has_stepped};

/// How far two wall clocks may drift apart, beyond what a round trip hides, before their tickets end.
pub(crate) const UNSEEN_DRIFT_MS: u64 = 24;

pub(super) struct Asking {
    roll: Arc<Roll>,
    series: u64,
    tickets: u64,
    /// The node's lease and patience at the last heartbeat.
    timing: (Duration, Duration),
    /// The last reading of this node's clocks.
    read: Option<Now>,
    answer: Option<Answer>,
    /// When to poll the shards, because the peer's shortage has changed.
    poll_at: Time,
    backoff: Backoff,
}

/// The latest grant of the series, binding or not.
#[derive(Clone, Copy)]
struct Answer {
    sent: Time,
    arrived: Time,
    echo: Echo,
    shortage: Shortage,
    /// Bounds on how far the peer's wall clock is ahead of this node's, which fit every grant of this number.
    skew_ms: (i64, i64),
}

impl Asking {
    pub(super) fn new(series: u64) -> Self {
        let (roll, timing, backoff) = Default::default();
        Self { roll, series, tickets: 0, timing, read: None, answer: None, poll_at: Time::NEVER, backoff }
    }

    pub(super) fn is_needed(&self) -> bool {
        self.roll.is_in_use()
    }

    pub(super) fn offer(&mut self, shard: u32, lease: Duration) -> (Ticket, Option<Offer>) {
        self.tickets += 1;
        let ticket = self.roll.begin(shard, self.tickets).expect("no peer has been offered this ticket");
        (ticket, self.answer.map(|it| Offer { number: it.echo.number, ticket: self.tickets, lease }))
    }

    pub(super) fn abandon(&self, shard: u32) {
        self.roll.end(shard);
    }

    /// Whether to send the heartbeat that is due. Only a slow answer counts, so that a dead peer's return is seen at once.
    pub(super) fn take_turn(&mut self, now: Time, lease: Duration) -> bool {
        self.backoff.take_turn(now, self.answer.map_or(Duration::ZERO, |it| it.arrived - it.sent), lease)
    }

    pub(super) fn heartbeat(&mut self, now: Now, node: &NodeState, rng: &mut Rng, poll: &mut Vec<u32>) -> Heartbeat {
        self.timing = (node.lease, node.patience());
        self.watch_clock(now, rng, poll);
        // A node that hears nothing must not keep its followers from electing others.
        let is_recent = |it: &Answer| now.time - it.arrived < node.lease || mutant::on("ask-for-grants-while-deaf");
        let lease = self.answer.filter(is_recent).map(|_| node.lease);
        Heartbeat {
            series: self.series,
            sent: now.time,
            unix_ms: now.unix_ms,
            lease,
            patience: node.patience(),
            echo: self.answer.map(|it| it.echo),
            ended: if lease.is_some() && !mutant::on("leave-followers-attached") {
                self.roll.ended()
            } else {
                Ended::default()
            },
        }
    }

    pub(super) fn hear(&mut self, now: Now, grant: Grant, rng: &mut Rng, poll: &mut Vec<u32>) {
        let Grant { series, sent, acknowledged, number, binds, made, unix_ms, shortage, ended } = grant;
        self.watch_clock(now, rng, poll);
        let is_overtaken = self.answer.is_some_and(|it| sent <= it.sent);
        if series != self.series || is_overtaken || sent > now.time || ended.goes_beyond(self.tickets) {
            return;
        }
        let earlier = self.answer.filter(|it| it.echo.number == number || mutant::on("count-another-process-grants"));
        let ahead = unix_ms.wrapping_sub(now.unix_ms) as i64;
        let (slack, round_trip) = (UNSEEN_DRIFT_MS as i64 / 2, ((now.time - sent) * 9 / 8).as_millis() as i64);
        let (low, high) = earlier.map_or((i64::MIN, i64::MAX), |it| it.skew_ms);
        let skew_ms = (low.max(ahead.saturating_sub(slack)), high.min(ahead.saturating_add(round_trip + slack)));
        if skew_ms.0 > skew_ms.1 {
            return self.begin_series(rng, poll);
        }
        let (lease, patience) = self.timing;
        match earlier {
            None => self.roll.end_all(poll),
            // By then a shard prefers the node's report to its follower's last.
            Some(it) if shortage.is_news_after(&it.shortage) => self.poll_at = self.poll_at.min(now.time + lease),
            Some(_) => {}
        }
        self.roll.hear(&ended, acknowledged, poll);
        let echo = Echo { number, made, acknowledged: ended.count };
        self.answer = Some(Answer { sent, arrived: now.time, echo, shortage, skew_ms });
        if binds {
            let theirs = Now { time: made, unix_ms };
            let exchange = Exchange { at: now, theirs, echo: Some(sent), unbroken_since: now.time, shortage };
            self.roll.renew(exchange, lease, (now.time + patience).min(sent + lease * 9 / 10), poll);
        }
    }

    /// Returns when to call again.
    pub(super) fn review(&mut self, now: Time, poll: &mut Vec<u32>) -> Time {
        if now >= self.poll_at {
            self.poll_at = Time::NEVER;
            self.roll.poll_all(poll);
        }
        self.roll.review(now, poll).min(self.poll_at)
    }

    fn watch_clock(&mut self, now: Now, rng: &mut Rng, poll: &mut Vec<u32>) {
        if self.read.replace(now).is_some_and(|then| has_stepped(then, now, self.timing.0)) {
            self.begin_series(rng, poll);
        }
    }

    pub(super) fn begin_series(&mut self, rng: &mut Rng, poll: &mut Vec<u32>) {
        self.roll.end_all(poll);
        (self.series, self.answer) = (rng.u64(..), None);
    }
}

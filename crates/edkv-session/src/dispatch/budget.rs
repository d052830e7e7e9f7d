//! One clock for each request. It starts when the request reaches the socket, or when a blocking command before it ends.
//! The time in which a pipeline runs and is answered does not count, unless its library times pipelines as a whole.
//! Holding, forwarding and waiting for durability all spend the same [`Budget`].
//!
//! A [blocking command](crate::commands::blocking) is held by a new clock once it is woken, but takes a durable job by its first.
//!
//! A library that times out sends its request again, and a pipeline with it. So the budget ends before the library's timeout.

use std::time::Duration;

use ed_raft::Time;

use super::{BRIEF_HOLD, Dialect};
use crate::commands::withheld::is_pop;
use crate::session::Ticket;
use crate::{Call, Node};

/// How long a Redis library's command is held at most. This outlasts a failover, and the stalls of a healthy cluster.
pub(crate) const USUAL_HOLD: Duration = Duration::from_secs(5);

/// The times that bound one request.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Budget {
    /// When the request reached the socket, or earlier.
    pub(crate) arrived: Time,
    /// If no leader has taken the request by then, it is refused.
    pub(crate) held_until: Time,
    /// The reply must leave by then. [`Time::NEVER`] if the client has no timeout.
    pub(crate) deadline: Time,
    /// No wait lasts beyond this. [`Time::NEVER`] unless the library times whole pipelines, whose late requests add up.
    cutoff: Time,
}

impl Budget {
    /// Whether a write that began `now` would have under half of the budget for its wait.
    pub(crate) fn is_half_spent(self, now: Time) -> bool {
        now - self.arrived > self.deadline - now
    }

    /// Whether the library's whole timeout has passed. Its hang-up may be stuck behind the rest of its pipeline.
    pub(super) fn is_overdue(self, now: Time) -> bool {
        now - self.deadline > (self.deadline - self.arrived) / 4
    }

    /// When a wait ends that begins `now`, and would last `until` then. A late request still gets the time that a healthy
    /// shard needs, up to the cutoff.
    pub(crate) fn end_of_wait(self, now: Time, until: Time) -> Time {
        until.min(self.deadline.max(now + BRIEF_HOLD / 2)).min(self.cutoff)
    }
}

impl<N: Node> Call<'_, N> {
    /// The budget of the running request.
    pub(crate) fn budget(&self) -> Budget {
        self.budget_from(self.routing.batch.arrived().unwrap_or(self.now.time))
    }

    /// The same, had the request `arrived` then.
    pub(crate) fn budget_from(&self, arrived: Time) -> Budget {
        let deadline = self.patience().map_or(Time::NEVER, |patience| arrived + patience);
        let hold = if self.routing.is_stopping { Duration::ZERO } else { self.hold_limit() };
        let of_pipeline = self.patience().filter(|_| self.routing.library.times_whole_pipelines);
        let cutoff = of_pipeline.map_or(Time::NEVER, |patience| deadline + patience / 16);
        Budget { arrived, held_until: deadline.min(self.held_since() + hold), deadline, cutoff }
    }

    /// When the running request must stop waiting for something that has no time limit of its own.
    pub(crate) fn end_of_patience(&self) -> Time {
        self.budget().end_of_wait(self.held_since(), Time::NEVER)
    }

    /// Whether a wait that ends at `until` may go on. If so, the session will be woken by then.
    pub(crate) fn may_wait_until(&mut self, until: Time) -> bool {
        let now = self.now.time;
        // Waits come and go much faster than their alarms would.
        if now < until && until < self.routing.alarm.unwrap_or(Time::NEVER) {
            self.routing.alarm = Some(until);
            self.node.wake_after(until - now, self.wakeups.on_drop(Ticket::Alarm));
        }
        now < until
    }

    /// When the node first tried the running request, or one that the request has waited behind.
    pub(crate) fn held_since(&self) -> Time {
        self.routing.batch.began().unwrap_or(self.now.time)
    }

    /// The longest hold of one request.
    pub(super) fn hold_limit(&self) -> Duration {
        self.routing.dialect.hold_limit(USUAL_HOLD.min(self.patience().unwrap_or(Duration::MAX)))
    }

    /// The length of a budget. A fifth of the timeout is left for the network, and for a busy client.
    fn patience(&self) -> Option<Duration> {
        let library = self.routing.library;
        let is_lifted = library.blocks_without_timeout && self.command.is_some_and(|it| it.blocks() && is_pop(it.name));
        let patience = library.timeout.filter(|_| !is_lifted)? * 4 / 5;
        match self.routing.dialect {
            Dialect::Redis => Some(patience),
            // A program that asks for long holds has set a long timeout.
            Dialect::Informed(hold) => Some(patience.max(2 * hold)),
            Dialect::Edkv => None,
        }
    }
}

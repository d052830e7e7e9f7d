//! The refusals that still stand. A client sends a refused command again, so the commands that followed it on the same
//! shard must be refused too, or they would overtake it. A refusal stands for the slots that its shard had, so it
//! outlasts a split.
//!
//! Within a batch, the refusal is repeated word for word, so that the client sends all those commands the same way. Nothing
//! shows where a pipeline ends, so the refusal then stands until the client has shown that it has seen it: with `ED.RESUME`, or
//! [as a Redis library does](super::unseen). Only a client that has sent `ED.HOLD` and no `ED.RESUME` keeps order by itself.

use std::ops::RangeInclusive;
use std::time::Duration;

use ed_raft::{Refusal, Time};

use super::Dialect;
use super::unseen::Unseen;

/// A batch ends this long after its first refusal at the latest, even if every read ends in the middle of a request.
const MAX_BATCH_AGE: Duration = Duration::from_millis(250);

/// Long enough for a library to follow a few redirections.
const RETRY_WITHIN: Duration = Duration::from_secs(3);

pub(super) type Slots = RangeInclusive<u16>;

/// The requests that arrived together.
#[derive(Default)]
pub(crate) struct Batch {
    /// The time from which the batch's commands count as held.
    began: Option<Time>,
    /// A time after the latest input arrived.
    arrived_by: Option<Time>,
    /// The shards that have refused a request of this batch.
    refused: Vec<(Slots, Refusal)>,
    /// When the first of those did.
    refused_at: Time,
    /// The batch has one refused request, which later batches need not wait for.
    pub(super) is_fleeting: bool,
    /// The client gets one of the batch's refusals. Under `CLIENT REPLY OFF` it gets none, and so sends nothing again.
    pub(super) is_told: bool,
    /// Whether the batch may be a retry: the one before ran soon after a refusal.
    pub(super) follows_refusal: bool,
    // Off until the connection sends `ED.RESUME`. Keeps a pipelined write from overtaking a refused one: of eight runs
    // of torture's `greedy`, none then failed a call before its timeout, against three. Off because a refusal stands
    // until the client resumes, so the client must take part. Turn it on in a client that pipelines writes and sends
    // refused ones again, as our Rust client does. See journal/092-a-refusal-stands-until-the-client-resumes.md and
    // journal/bugs/119-a-write-overtook-a-refused-one.md.
    /// `Some` once the client has sent `ED.RESUME`. Refusals then outlast their batch, until the next `ED.RESUME` for
    /// the shard.
    unresumed: Option<Vec<(Slots, Refusal)>>,
    /// The client has sent `ED.RESUME` without a shard, so `unresumed` stands for reads and syncs too.
    // Off by default. Keeps a pipelined read or sync from overtaking a refused write. Off because the refusal then
    // stands until the client resumes, so the client must take part. Turn it on in a client that sends refused commands
    // again, as the recipe for redis-py does. See journal/bugs/237-a-sync-overtook-its-put.md.
    is_strict: bool,
    /// The refusals of a Redis library's earlier batches.
    pub(crate) unseen: Unseen,
}

/// A refusal that stands in a command's way.
pub(super) enum Standing {
    OfThisBatch(Refusal),
    Unresumed(Refusal),
}

impl Batch {
    /// Call when input arrives. `continues` means that it was sent together with the previous input.
    pub(crate) fn begin(&mut self, continues: bool, dialect: Dialect, now: Time) {
        if !continues || now - self.refused_at > MAX_BATCH_AGE {
            self.follows_refusal = self.refused_at > Time::ZERO && now - self.refused_at < RETRY_WITHIN;
            let (refused, is_told) = (self.refused.drain(..), std::mem::take(&mut self.is_told));
            if let Some(unresumed) = &mut self.unresumed {
                unresumed.extend(refused);
            } else if dialect == Dialect::Redis && is_told && !self.is_fleeting {
                refused.for_each(|(slots, _)| self.unseen.add(slots));
            }
        }
        if self.refused.is_empty() {
            self.began = None;
        }
    }

    /// Call before requests are run.
    #[inline]
    pub(crate) fn note_run(&mut self, now: Time) {
        self.began.get_or_insert(now);
        self.arrived_by.get_or_insert(now);
    }

    /// Call whenever input arrives, even if no batch begins.
    pub(crate) fn note_input(&mut self) {
        self.arrived_by = None;
    }

    pub(crate) fn arrived_by(&self) -> Option<Time> {
        self.arrived_by
    }

    /// Lets the remaining commands be held for the whole limit, counted from `now`.
    pub(crate) fn restart_clock(&mut self, now: Time) {
        self.began = Some(now);
    }

    pub(crate) fn began(&self) -> Option<Time> {
        self.began
    }

    /// The client has seen the refusals so far, so its next commands are in order.
    pub(crate) fn resume_all(&mut self) {
        self.is_strict = true;
        self.resume(|_| true);
    }

    /// Like [`Self::resume_all`], for the refusals whose slots the client `has_seen`.
    pub(crate) fn resume(&mut self, has_seen: impl Fn(&Slots) -> bool) {
        for refusals in [&mut self.refused, self.unresumed.get_or_insert_default()] {
            refusals.retain(|(slots, _)| !has_seen(slots));
        }
    }

    /// Whether any refusal may be [standing](Self::standing).
    #[inline]
    pub(crate) fn has_refusals(&self) -> bool {
        !self.refused.is_empty() || self.unresumed.as_ref().is_some_and(|it| !it.is_empty())
    }

    /// Whether the running request has arrived by itself.
    pub(crate) fn is_lone(&self) -> bool {
        self.unseen.is_alone
    }

    /// The refusal that a command on `slot` would overtake, if any.
    #[inline]
    pub(super) fn standing(&self, slot: u16, writes: bool, dialect: Dialect) -> Option<Standing> {
        let among = |refusals: &[(Slots, Refusal)]| refusals.iter().find(|it| it.0.contains(&slot)).map(|it| it.1);
        let stands = writes || self.is_strict;
        match among(&self.refused).filter(|_| !mutant::on("overtake-a-refusal")) {
            Some(refusal) => (stands || !dialect.orders_its_reads()).then_some(Standing::OfThisBatch(refusal)),
            None => self.unresumed.as_deref().and_then(among).filter(|_| stands).map(Standing::Unresumed),
        }
    }

    pub(super) fn note_refusal(&mut self, slots: Slots, refusal: Refusal, is_fleeting: bool, now: Time) {
        self.is_fleeting = is_fleeting && self.refused.is_empty();
        if self.refused.is_empty() {
            self.refused_at = now;
        }
        if !self.refused.iter().chain(self.unresumed.iter().flatten()).any(|it| it.0.contains(slots.start())) {
            self.refused.push((slots, refusal));
        }
    }

    pub(crate) fn refusals(&self) -> usize {
        self.refused.len()
    }

    /// Forgets the refusals since there were `count`. The client was not told of them, and so would never resume.
    pub(crate) fn forget_refusals_after(&mut self, count: usize) {
        self.refused.truncate(count);
    }
}

//! Taking a command to its shard. If the shard refuses, the command is held here, or its client is told where or when
//! to try again.

use std::time::Duration;

use ed_raft::{Refusal, Time};
use edkv_core::flow::tuning::LONGEST_THROTTLE;
use edkv_core::replica::{Awaited, Now, Shard, Throttled};
use edkv_wire::resp::Writer;
use edkv_wire::{ErrorReply, shard_of};

use super::{Args, Session, Stop, number};

/// A client that never pauses between requests still starts a new batch this often.
const MAX_BATCH_AGE: Duration = Duration::from_millis(250);

/// The requests that arrived together.
#[derive(Default)]
pub(super) struct Batch {
    pub(super) began: Option<Time>,
    /// The shards that have refused one of them. A client sends that one again, so the writes that it sent behind it
    /// must not overtake it.
    refused: Vec<(u32, Refusal)>,
    /// Once the client has said `ED.RESUME`, the refusals of earlier batches that it has not yet answered with another.
    standing: Option<Vec<(u32, Refusal)>>,
}

impl Session {
    /// Notes that more input has arrived, which `continues` a request that was cut short, or not.
    pub(crate) fn begin_batch(&mut self, continues: bool) {
        if !continues || self.batch.began.is_some_and(|began| self.now.time - began > MAX_BATCH_AGE) {
            // A redirection would go out of date, and the client may not come back to end it.
            let lasting = self.batch.refused.drain(..).filter(|(_, it)| !matches!(it, Refusal::NotLeader(_)));
            if let Some(standing) = &mut self.batch.standing {
                standing.extend(lasting);
            }
        }
        if self.batch.refused.is_empty() {
            self.batch.began = None;
        }
    }

    /// `ED.RESUME shard`: the client has seen the shard's refusals so far, and what it sends next is in order.
    pub(super) fn resume(&mut self, args: Args) -> Result<(), Stop> {
        let (resumed, Batch { refused, standing, .. }) = (number(args[1])?, &mut self.batch);
        for refusals in [refused, standing.get_or_insert_default()] {
            refusals.retain(|&(shard, _)| u64::from(shard) != resumed);
        }
        self.accept(args)
    }

    pub(super) fn shard_of(&self, slot: u16) -> u32 {
        shard_of(slot, self.cluster.shards)
    }

    /// Runs `visit` on the shard that owns `slot`. If that refuses, the command is held, redirected or refused.
    pub(super) fn on_shard<T>(
        &mut self,
        slot: u16,
        writes: bool,
        visit: impl FnOnce(&mut Shard, Now, &mut Writer) -> Result<T, Refusal>,
    ) -> Result<T, Stop> {
        let (number, now) = (self.shard_of(slot), self.now);
        self.last_shard = number;
        let mut refusals = self.batch.refused.iter().chain(self.batch.standing.iter().flatten());
        let earlier = refusals.find(|(shard, _)| *shard == number).map(|&(_, refusal)| refusal);
        if let Some(refusal) = earlier.filter(|_| writes) {
            return Err(self.explain(slot, refusal).into());
        }

        let began = self.batch.began.unwrap_or(now.time);
        let is_among_foreigners = || self.cluster.foreign_callers.hold_most_of(&self.cluster.placement(), number);
        let outcome = self.replicas.with_shard(number, |shard| {
            let visit = |shard: &mut Shard| visit(shard, now, self.replies.tail());
            let admitted = if writes { shard.admit(now, &mut self.write_rate, visit) } else { Ok(visit(shard)) };
            let (refusal, awaited, until) = match admitted {
                // No leader can come, and the client's next address may be one of the cluster that it means.
                Ok(Err(refusal @ Refusal::NotLeader(None))) if is_among_foreigners() => return Err(refusal),
                Ok(Err(refusal)) if is_worth_blocking(shard, now, refusal) => {
                    (refusal, Awaited::EndOf(refusal), began + self.block_limit)
                }
                Ok(outcome) => return outcome.map(Some),
                // To refuse a flood would take about as long as to serve it, so it waits even after `ED.HOLD 0`.
                Err(Throttled) => {
                    (Refusal::WindowFull, Awaited::Admission, began + self.block_limit.max(LONGEST_THROTTLE))
                }
            };
            if now.time >= until {
                return Err(refusal);
            }
            shard.wake_for(self.account.id(), awaited, until, self.wakeups.for_blocked());
            self.blocked_on = Some(number);
            Ok(None)
        });
        match outcome.unwrap_or(Err(Refusal::NotLeader(None))) {
            Ok(answer) => answer.ok_or(Stop::Blocked),
            Err(refusal) => {
                self.batch.refused.extend(earlier.is_none().then_some((number, refusal)));
                Err(self.explain(slot, refusal).into())
            }
        }
    }

    /// The error for a refusal. All of them mean that the command was certainly not applied.
    pub(super) fn explain(&self, slot: u16, refusal: Refusal) -> ErrorReply {
        let shard = self.shard_of(slot);
        // A client that has said `ED.HOLD 0` looks for leaders by itself, and takes a `MOVED` to name one.
        let refusal = match refusal {
            Refusal::NotLeader(None) if !self.block_limit.is_zero() => self.context.host.redirection(shard, self.now),
            other => other,
        };
        self.explain_for(shard, slot, refusal)
    }

    pub(super) fn explain_for(&self, shard: u32, slot: u16, refusal: Refusal) -> ErrorReply {
        let Refusal::NotLeader(named) = refusal else {
            return ErrorReply::TryAgain(format!("shard {shard}: {refusal}").into());
        };
        let placement = self.cluster.placement();
        let leader =
            named.or_else(|| self.context.host.leader_info(shard).1).and_then(|leader| placement.node(leader.0));
        // One of the shard's own replicas will know more than a node that has heard nothing.
        let is_replica = placement.group(shard).is_held_by(self.cluster.me.number);
        match leader.or((!is_replica).then(|| placement.home_node(shard))) {
            Some(node) if node.number != self.cluster.me.number => {
                ErrorReply::Moved { slot, address: node.client.clone() }
            }
            _ => ErrorReply::ClusterDown(format!("shard {shard} has no leader; `edkv status` says why").into()),
        }
    }
}

/// Whether waiting here might do better than going elsewhere.
pub(super) fn is_worth_blocking(shard: &Shard, now: Now, refusal: Refusal) -> bool {
    !matches!(shard.replica().guess(now.time).unwrap_or(refusal), Refusal::NotLeader(Some(_)))
}

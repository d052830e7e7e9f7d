//! The waits for durability: those of `ED.SYNC`, `ED.FATE`, any command with `DURABLE`, and a write to a durable key.
//!
//! Each leaves a gap in the replies and a waker with its shard. When woken, the session asks the shard again.

use std::time::Duration;

use ed_raft::Time;
use edkv_core::family::{Coverage, Issuer, Query, Step};
use edkv_core::replica::{Awaited, DurabilityQuery, DurabilityResult, Shard, Wait, Withhold};
use edkv_wire::{ErrorReply, Loss, Receipt};

use super::family::FamilyWait;
use crate::commands::marks;
use crate::dispatch::Dialect;
use crate::dispatch::route::{self, Decision, HeldWait};
use crate::{BRIEF_HOLD, Call, Caller, Node, forwarding};

/// How long a command waits, unless it has a `TIMEOUT`.
pub(crate) const DEFAULT_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a write waits that is larger than the window. The default window crosses a link of 1 MB a second in that time.
const OVERSIZED_WRITE_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a pop waits for its fate once its replica no longer serves. The client of a node that is cut off must go elsewhere.
const POP_TIMEOUT: Duration = Duration::from_secs(10);

/// The error for a receipt that is [retired](Coverage::is_retired).
const RETIRED_RECEIPT: &str = "this receipt is of a kind that edkv no longer accepts, such as a mark of every shard. Nothing is \
                               confirmed; take a new mark, and read again";

/// A command that is waiting for a [`DurabilityResult`].
pub(crate) struct Waiter {
    command: &'static str,
    pub(super) slot: u16,
    /// The shard to ask, if the client has only [made up](crate::Generation::is_made_up) a key for it.
    meant: Option<u32>,
    kind: Kind,
    query: DurabilityQuery,
    wait: Wait,
    /// The shard that was last asked.
    asked: Option<u32>,
    /// Whether this is a sync of a whole history that [began in another cluster](Shard::may_be_heir).
    covers_a_promotion: bool,
    /// Whether the wait needs the standby's ack, and has gone on after the shard [ended](Shard::has_ended).
    awaits_last_ack: bool,
    began: Time,
    deadline: Time,
    /// The deadline moves on for as long as the replica serves, up to this time.
    outlasts_stalls_until: Option<Time>,
    /// When the shard first refused the query. The query is held like a command, but suspends no later command.
    held_since: Option<Time>,
    /// `Some` once the receipt has turned out to cover other shards.
    family: Option<Box<FamilyWait>>,
    /// `Some` if the command must be forwarded, and not redirected.
    request: Option<Box<forwarding::Request>>,
}

/// What a wait is for.
pub(crate) enum Kind {
    Sync,
    Fate,
    /// The reply that is in the gap shows what the command read.
    DurableRead,
    /// The same, and the command has written.
    DurableWrite,
    /// The command has failed with this error, which shows what it read.
    DurableError(Box<ErrorReply>),
}

/// How a wait ends.
enum End {
    Resolved(DurabilityResult),
    Refused(ErrorReply),
    TimedOut,
    Forwarded,
}

/// Withholds the reply that begins at `reply_start` until `receipt` is durable.
pub(crate) fn await_durable<N: Node>(call: &mut Call<N>, slot: u16, kind: Kind, receipt: Receipt, reply_start: usize) {
    let (now, budget) = (call.now.time, call.budget());
    let (timeout, is_pop) = match call.ran.withhold {
        Some(Withhold::OversizedWrite) => (OVERSIZED_WRITE_TIMEOUT, false),
        // `UNKNOWN` would take the place of the job. Our own clients take a longer silence for a dead node.
        Some(Withhold::Pop) if call.routing.dialect != Dialect::Edkv => (POP_TIMEOUT, true),
        // A library without a name may give up soon after the longest hold, and send the write again.
        Some(Withhold::PerhapsPop) if call.routing.dialect != Dialect::Edkv => {
            (DEFAULT_TIMEOUT.max(budget.held_until - now), false)
        }
        _ => (DEFAULT_TIMEOUT, false),
    };
    let waiter =
        Waiter::new(call, slot, kind, DurabilityQuery::Durable(receipt), budget.end_of_wait(now, now + timeout));
    let (wait, outlasts_stalls_until) =
        (Wait::with_proof(waiter.query, call.ran.proof), is_pop.then(|| budget.end_of_wait(now, Time::NEVER)));
    let waiter = Waiter { wait, outlasts_stalls_until, ..waiter };
    let number = call.replies.leave_gap(waiter, reply_start);
    poll(call, number);
}

/// Begins a sync or a fate. A `timeout` that the client has chosen may outlast the request's budget.
pub(crate) fn ask<N: Node>(
    call: &mut Call<N>,
    key: &[u8],
    kind: Kind,
    query: DurabilityQuery,
    timeout: Option<Duration>,
) {
    let (slot, now) = (edkv_wire::slot(key), call.now.time);
    let deadline =
        timeout.map_or_else(|| call.budget().end_of_wait(now, now + DEFAULT_TIMEOUT), |timeout| now + timeout);
    let (mut waiter, reply_start) = (Waiter::new(call, slot, kind, query, deadline), call.out().len());
    if let DurabilityQuery::Sync(Some(receipt)) | DurabilityQuery::Fate(receipt) = query {
        waiter.meant = call.routing.generation.is_made_up(key).then_some(receipt.shard);
    }
    waiter.request = call.routing.forwarding.as_mut().and_then(|it| it.running_wait.take());
    let number = call.replies.leave_gap(waiter, reply_start);
    if let Err(refusal) = route::check_order(call, slot, false)
        && let Some(waiter) = call.replies.take_waiter(number)
    {
        finish(call, number, waiter, End::Refused(refusal));
        return call.replies.close_gaps();
    }
    poll(call, number);
}

/// Asks the shard about wait `number`. Fills the gap, or leaves a waker with the shard.
pub(super) fn poll<N: Node>(call: &mut Call<N>, number: u64) {
    let Some(mut waiter) = call.replies.take_waiter(number) else { return };
    let Some(end) = waiter.ask(call, number) else { return call.replies.put_back(number, waiter) };
    finish(call, number, waiter, end);
    call.replies.close_gaps();
}

fn finish<N: Node>(call: &mut Call<N>, number: u64, waiter: Waiter, end: End) {
    if let (End::Forwarded, Some(request)) = (&end, waiter.request) {
        return forwarding::forward_into(call, number, *request);
    }
    if let (End::Resolved(_) | End::TimedOut, Kind::Sync) = (&end, &waiter.kind) {
        call.caller.count_sync(call.now.time - waiter.began);
    }
    let end = match end {
        // Epoch 0 is none of this history's, so no client takes the loss for one of its present receipts.
        End::Resolved(DurabilityResult::Durable(resume)) if waiter.covers_a_promotion => {
            End::Resolved(DurabilityResult::Lost(Loss { epoch: 0, last_index: 0, resume }))
        }
        end => end,
    };
    let is_write = matches!(waiter.kind, Kind::DurableWrite);
    let error = match (end, waiter.kind) {
        (End::Resolved(DurabilityResult::Durable(next)), kind) => match kind {
            Kind::Sync => return call.replies.reply_in(number).receipt(next),
            Kind::Fate => return call.replies.reply_in(number).simple("DURABLE"),
            Kind::DurableRead | Kind::DurableWrite => return,
            Kind::DurableError(error) => *error,
        },
        (End::Resolved(DurabilityResult::Lost(loss)), _) if waiter.query == DurabilityQuery::Sync(None) => {
            let advice = "An ED.SYNC without a receipt covers the shard's whole history, so it will always fail from now \
                          on. Send ED.MARK in a transaction with your commands and give its receipt to ED.SYNC, or set durable_keys";
            ErrorReply::Other(format!("{}. {advice}", ErrorReply::Lost(loss)).into())
        }
        (End::Resolved(DurabilityResult::Lost(loss)), _) => ErrorReply::Lost(loss),
        (End::Resolved(DurabilityResult::NeverIssued), _) => {
            let words = "this shard's history never issued that receipt; is it from another cluster, or from before a \
                         recovery or a restore? Or it is over 131,072 changes of leader old, and forgotten";
            ErrorReply::Err(words.into())
        }
        // The write was applied, so the error must not be one that clients retry.
        (_, Kind::DurableWrite) => {
            ErrorReply::Unknown("no majority confirmed the write in time; it may or may not survive".into())
        }
        (End::Refused(refusal), _) => refusal,
        (End::TimedOut | End::Forwarded, _) => route::no_result_yet(),
    };
    call.caller.count_late_error(waiter.command, &error);
    call.pushes.outbox.cancel(number);
    let error = call.routing.unless_it_repeats_its_pipeline(error);
    let reply = call.replies.reply_in(number);
    reply.clear();
    if is_write { reply.error(call.routing.library.as_outage(&error.to_string())) } else { reply.error(error) }
}

/// The error for a receipt that came with a key of another `shard`.
fn other_shard(receipt: Receipt, shard: u32) -> ErrorReply {
    ErrorReply::Err(format!("the receipt is of shard {}, but the key is in shard {shard}", receipt.shard).into())
}

/// Whose the client's receipt is. Only a shard with relatives can have a namesake, or answer for another shard.
fn issuer_of(node: &impl Node, query: DurabilityQuery) -> Issuer {
    match query {
        DurabilityQuery::Sync(Some(receipt)) | DurabilityQuery::Fate(receipt) if node.has_seen_split() => {
            node.issuer_of(receipt)
        }
        _ => Issuer::Present,
    }
}

/// How a wait ends that has got its `result` from `shard` alone.
fn conclude(shard: &Shard, query: DurabilityQuery, result: DurabilityResult) -> End {
    match (query, result) {
        (DurabilityQuery::Sync(Some(receipt)) | DurabilityQuery::Fate(receipt), DurabilityResult::NeverIssued)
            if receipt.shard != shard.number() =>
        {
            End::Refused(other_shard(receipt, shard.number()))
        }
        _ => End::Resolved(result),
    }
}

impl Waiter {
    fn new<N: Node>(call: &Call<N>, slot: u16, kind: Kind, query: DurabilityQuery, deadline: Time) -> Self {
        let (command, began) = (call.command_name(), call.now.time);
        Self {
            command,
            slot,
            meant: None,
            kind,
            query,
            wait: Wait::new(query),
            asked: None,
            covers_a_promotion: false,
            awaits_last_ack: false,
            began,
            deadline,
            outlasts_stalls_until: None,
            held_since: None,
            family: None,
            request: None,
        }
    }

    /// Whether this is a write that can succeed only if `receipt` is durable.
    pub(crate) fn awaits_write_after(&self, receipt: Receipt) -> bool {
        matches!((&self.kind, self.wait.query()), (Kind::DurableWrite, DurabilityQuery::Durable(own)) if own.covers(receipt))
    }

    /// The shard of the key. A made-up key that a split has taken from its shard is replaced first.
    fn locate(&mut self, node: &impl Node) -> u32 {
        let of_key = node.shard_of(self.slot);
        let meant = self.meant.filter(|&meant| meant != of_key && node.descends_from(of_key, meant));
        meant.inspect(|&meant| self.slot = node.first_slot(meant)).unwrap_or(of_key)
    }

    /// Returns how the wait ends, or else leaves the shard a waker for gap `number`.
    fn ask<N: Node>(&mut self, call: &Call<N>, number: u64) -> Option<End> {
        let (is_late, waker) = (call.now.time >= self.deadline, || call.wakeups.for_wait(number));
        if let Some(family) = &mut self.family {
            let result = family.poll(call, self.deadline, waker);
            return result.map(End::Resolved).or(is_late.then_some(End::TimedOut));
        }
        let (query, of_key) = (self.query, self.locate(call.node));
        let issuer = if let DurabilityQuery::Durable(own) = query { Some(own.shard) } else { None };
        let Some(mut shard) = call.node.lock(issuer.unwrap_or(of_key)) else {
            return End::of(route::send_on(call, self.slot, self.as_held(call.now.time)));
        };
        if let DurabilityQuery::Sync(Some(receipt)) | DurabilityQuery::Fate(receipt) = query
            && Coverage::is_retired(receipt, &shard)
        {
            return Some(End::Refused(ErrorReply::Err(RETIRED_RECEIPT.into())));
        }
        let read = Query::new(query, &shard, || marks::kin_of(call.node, &shard));
        // A barrier is of one shard only.
        if self.asked.replace(shard.number()) != Some(shard.number()) || self.wait.query() != read.for_shard {
            self.wait = Wait::with_proof(read.for_shard, self.wait.proof());
        }
        if issuer.is_none() && !shard.owns(self.slot) {
            let until = route::next_look(self.began, call.now.time).min(self.deadline);
            shard.wake_for(call.caller.id(), Awaited::Deadline, until, waker());
            return is_late.then_some(End::TimedOut);
        }
        // A discard of the keys would end the wait, as if the standby had them.
        if self.awaits_last_ack && !shard.has_ended() {
            return Some(End::TimedOut);
        }
        self.awaits_last_ack = issuer.is_some() && shard.is_remote() && shard.has_ended();
        let refusal = match shard.ask(call.now, &mut self.wait) {
            Ok(Some(result)) => {
                if let (None, Err(refusal)) = (issuer, shard.check_writer(call.routing.link)) {
                    return Some(End::Refused(refusal));
                }
                self.covers_a_promotion = query == DurabilityQuery::Sync(None) && shard.may_be_heir();
                match (read.judge(&shard, result), issuer_of(call.node, query)) {
                    (_, Issuer::Namesake) => return Some(End::Resolved(DurabilityResult::NeverIssued)),
                    (Step::Done(result), _) => return Some(conclude(&shard, query, result)),
                    (Step::Count(_), Issuer::Unlisted) => return Some(End::TimedOut),
                    (Step::Count(judging), Issuer::Present) => self.family = Some(Box::new(FamilyWait::new(judging))),
                }
                drop(shard);
                return self.ask(call, number);
            }
            // A stopped shard gets no ack.
            Ok(None)
                if shard.is_remote()
                    && !self.awaits_last_ack
                    && shard.is_serving(call.now)
                    && let Err(refusal) = shard.check_writer(call.routing.link) =>
            {
                return Some(End::Refused(refusal));
            }
            Ok(None)
                if let Some(last) = self.outlasts_stalls_until.filter(|&last| call.now.time < last)
                    && !call.node.is_stopping()
                    && !self.awaits_last_ack
                    && shard.is_serving(call.now) =>
            {
                self.deadline = last.min(call.now.time + POP_TIMEOUT);
                // The end of a lease wakes nobody.
                let until = last.min(call.now.time + BRIEF_HOLD);
                shard.wake_for(call.caller.id(), Awaited::Durability(self.wait), until, waker());
                return None;
            }
            Ok(None) if is_late => return Some(End::TimedOut),
            Ok(None) => {
                shard.wake_for(call.caller.id(), Awaited::Durability(self.wait), self.deadline, waker());
                return None;
            }
            Err(refusal) => refusal,
        };
        End::of(route::hold(call, shard, self.slot, refusal, Some(self.as_held(call.now.time)), waker))
    }

    fn as_held(&mut self, now: Time) -> HeldWait {
        let since = *self.held_since.get_or_insert(now);
        HeldWait { since, until: self.deadline, may_be_forwarded: self.request.is_some() }
    }
}

impl End {
    fn of(decision: Decision) -> Option<Self> {
        match decision {
            Decision::Hold => None,
            Decision::Forward => Some(Self::Forwarded),
            Decision::Reply(error, _) => Some(Self::Refused(error)),
        }
    }
}

//! Takes a command to its shard. If the shard cannot serve it, [`decide`] says whether the command is held and tried again
//! here, forwarded, or refused.

use std::task::Waker;
use std::time::Duration;

use ed_raft::{Refusal, Time};
use edkv_core::flow::WriteRate;
use edkv_core::flow::tuning::LONGEST_THROTTLE;
use edkv_core::replica::{Awaited, DataCommand, Now, Once, Outcome, Program, Request, Shard, Unserved};
use edkv_wire::{ErrorReply, Receipt, SlotMap};

use super::batch::Batch;
use super::decision::{Cause, decide};
pub(crate) use super::decision::{Decision, ask, no_result_yet, plain_refusal, refusal_text};
pub(crate) use super::facts::HeldWait;
use super::facts::gather;
pub(crate) use super::refusals::{check_order, redirect, refuse, reply};
use super::refusals::{follows_unseen_refusal, may_be_sent_back, note_missed_deadline, note_refusal, send_back};
use super::{BRIEF_HOLD, Dialect, Lull};
use crate::commands::feed::Following;
use crate::commands::marks;
use crate::commands::replica::{self, Reader};
use crate::commands::withheld::is_pop;
use crate::libraries::Library;
use crate::{Args, Call, Caller, Generation, Node, Result, Stop, Suspended};

/// How soon a command first looks again whether the node has heard of a split. No placement wakes it.
const SPLIT_POLL: Duration = Duration::from_millis(1);

/// Why a write is refused after its `ED.DEADLINE`. A forwarding node of 0.1.0 knows the refusal by these words.
pub(crate) const PAST_DEADLINE: &str = "the write came after its deadline";

/// What a session remembers of its commands' ways to their shards.
#[derive(Default)]
pub(crate) struct Routing {
    pub(crate) dialect: Dialect,
    pub(crate) library: &'static Library,
    pub(crate) batch: Batch,
    /// The session will be woken by then, to end the waits that have spent their budget.
    pub(crate) alarm: Option<Time>,
    /// `Some` once the client has shown a library that [is forwarded](Library::is_forwarded), or may be phpredis.
    pub(crate) forwarding: Option<Box<crate::forwarding::Forwarding>>,
    /// The client is another node, for whose client this session [stands in](crate::forwarding::stand_in).
    pub(crate) is_stand_in: bool,
    /// That node has no replica of the shard, so it cannot publish sharded messages.
    pub(crate) keeps_sharded: bool,
    pub(crate) write_rate: WriteRate,
    /// In whose name the connection writes.
    pub(crate) link: edkv_core::standby::Writer,
    /// `Some` while a write that is safe to repeat runs.
    pub(crate) once: Option<Box<Once>>,
    /// Whether a write has come since the host last asked.
    pub(crate) has_written: bool,
    /// The shard of the latest command on keys.
    pub(crate) last_shard: Option<u32>,
    /// The node is about to exit, so no shard will serve again.
    pub(crate) is_stopping: bool,
    /// When a `FLUSHALL` last told the client to read the list of masters again.
    pub(crate) warned_at: Option<Time>,
    /// `Some` if the client has connected to the node's `replica` address.
    pub(crate) reader: Option<Box<Reader>>,
    /// The client has sent `READONLY`. It wants only durable state, on either address, and that may be old.
    pub(crate) is_readonly: bool,
    /// `ASKING` has set that, for one command or transaction.
    pub(crate) is_asked_once: bool,
    /// The streams of `ED.FOLLOW`.
    pub(crate) following: Option<Box<Following>>,
    /// What a durable user's running command has seen of whole shards, and must [wait for](crate::commands::withheld).
    pub(crate) unsettled: Vec<Receipt>,
    /// The map by which the running command has listed the node's shards.
    pub(crate) listed_by: Option<SlotMap>,
    pub(crate) generation: Generation,
}

impl Routing {
    /// The reply `error`, unless the library would answer that by sending the applied writes of its pipeline again.
    pub(crate) fn unless_it_repeats_its_pipeline(&self, error: ErrorReply) -> ErrorReply {
        let repeats = self.library.repeats_after_clusterdown && self.dialect == Dialect::Redis && !self.batch.is_lone();
        if repeats && matches!(error, ErrorReply::ClusterDown(_)) { self.library.never_retried(&error) } else { error }
    }
}

/// Runs `program` on the shard of `slot`, within the running command's work limit.
#[inline(always)]
pub(crate) fn serve<N: Node>(call: &mut Call<N>, slot: u16, writes: bool, program: Program) -> Result<Outcome> {
    let place = (slot, call.node.shard_of(slot));
    match call.is_on_replica() {
        true => serve_at::<N, true>(call, place, writes, program),
        false => serve_at::<N, false>(call, place, writes, program),
    }
}

/// Like [`serve`], where the slot's shard is known, and whether the client has connected to the `replica` address.
#[inline(always)]
pub(crate) fn serve_at<N: Node, const IS_ON_REPLICA: bool>(
    call: &mut Call<N>,
    (slot, number): (u16, u32),
    writes: bool,
    program: Program,
) -> Result<Outcome> {
    // Not `enter`, which would copy the guard.
    approach(call, slot, number, writes)?;
    let mut shard = if let Some(shard) = call.streak.inherit(number) {
        shard
    } else if let Some(shard) =
        call.node.lock_to_serve(number, call.now, writes || call.streak.goes_on, &mut call.streak.lull)
    {
        shard
    } else {
        return Err(lacks_replica(call, slot));
    };
    let one = if let Program::One(command, args, _) = program { Some((command, args)) } else { None };
    if let Some(why) = hindrance(call, &shard, slot, writes, one) {
        return Err(turn_away(call, shard, slot, why));
    }
    let outcome = match IS_ON_REPLICA {
        true => replica::run_on(call, &mut shard, writes, program),
        false => run_as_leader(call, &mut shard, writes, program),
    };
    match outcome {
        Ok(Outcome::Done) if one.is_some() => {
            call.streak.pass_on(shard, &call.ran);
            Ok(Outcome::Done)
        }
        Ok(outcome) => Ok(outcome),
        Err(why) => Err(hold_or_refuse(call, shard, slot, why)),
    }
}

/// Runs `program` on a shard that the command has [entered](enter), and must then [leave].
#[inline(always)]
pub(crate) fn run_on<N: Node>(
    call: &mut Call<N>,
    shard: &mut Shard,
    writes: bool,
    program: Program,
) -> Result<Outcome, Unserved> {
    if call.routing.reader.is_some() {
        return replica::run_on(call, shard, writes, program);
    }
    run_as_leader(call, shard, writes, program)
}

#[inline(always)]
fn run_as_leader<N: Node>(
    call: &mut Call<N>,
    shard: &mut Shard,
    writes: bool,
    program: Program,
) -> Result<Outcome, Unserved> {
    let (work, writer) = (call.work(), writes.then_some(&mut call.routing.write_rate));
    let mut user = call.user.grant.actor();
    // A replica may have redirected this read, and the library does not tell its caller.
    let is_readonly = call.routing.is_readonly && (!writes || program.only_reads());
    // Like a replica's reads, those of plain keys wait only for this region.
    let waits_in_region = is_readonly && shard.is_remote();
    user.is_durable |= is_readonly && !waits_in_region;
    let request = Request { program, work, writer, user, link: call.routing.link, ran: &mut call.ran };
    let outcome = match &call.routing.once {
        None => shard.serve(call.now, request, call.replies.tail()),
        Some(once) => {
            let covers_kin =
                once.is_hidden && call.routing.generation == Generation::None && call.node.has_seen_split();
            let shown =
                |shard: &Shard, place| if covers_kin { marks::with_kin(call.node, Some(shard), place) } else { place };
            once.serve(shard, call.now, request, &shown, call.replies.tail())
        }
    };
    if waits_in_region && outcome.is_ok() {
        shard.withhold_until_committed(&mut call.ran);
    }
    outcome
}

/// Runs `read` on the shard of `slot`, for a command that the store does not run.
pub(crate) fn read<N: Node, T>(
    call: &mut Call<N>,
    slot: u16,
    read: impl FnOnce(&mut Shard, Now) -> Result<T, Refusal>,
) -> Result<T> {
    let shard = enter(call, slot, false)?;
    read_on(call, shard, slot, read)
}

/// Like [`read`], on a shard that the command has [entered](enter).
pub(crate) fn read_on<N: Node, T>(
    call: &mut Call<N>,
    mut shard: N::Locked<'_>,
    slot: u16,
    read: impl FnOnce(&mut Shard, Now) -> Result<T, Refusal>,
) -> Result<T> {
    // `read` may see speculation.
    let answer =
        if call.is_on_replica() { Err(Unserved::ForLeader) } else { read(&mut shard, call.now).map_err(Into::into) };
    leave(call, shard, slot, answer)
}

/// Locks the shard of `slot`, unless the command must be refused whatever that shard would say.
#[inline(always)]
pub(crate) fn enter<'a, N: Node>(call: &mut Call<'a, N>, slot: u16, writes: bool) -> Result<N::Locked<'a>> {
    let number = call.node.shard_of(slot);
    approach(call, slot, number, writes)?;
    let shard = if writes {
        call.node.lock_to_serve(number, call.now, true, &mut Lull::default())
    } else {
        call.node.lock(number)
    };
    let Some(shard) = shard else { return Err(lacks_replica(call, slot)) };
    match hindrance(call, &shard, slot, writes, None) {
        Some(why) => Err(turn_away(call, shard, slot, why)),
        None => Ok(shard),
    }
}

/// Fails if the command would overtake one that shard `number` has refused.
#[inline(always)]
fn approach<N: Node>(call: &mut Call<N>, slot: u16, number: u32, writes: bool) -> Result {
    call.routing.last_shard = Some(number);
    call.routing.has_written |= writes;
    call.routing.batch.has_written |= writes;
    if !call.routing.batch.standing.is_empty() && follows_unseen_refusal(call, slot, writes)? {
        return Err(keep_behind(call, slot, number));
    }
    Ok(())
}

/// Holds or redirects a command like any other, but [sends it back](send_back) where it would have been served.
#[cold]
fn keep_behind<N: Node>(call: &mut Call<N>, slot: u16, number: u32) -> Stop {
    call.streak.end();
    let Some(shard) = call.node.lock(number) else { return lacks_replica(call, slot) };
    if let Err(refusal) = shard.serving(call.now) {
        return hold_or_refuse(call, shard, slot, refusal.into());
    }
    drop(shard);
    send_back(call, slot).into()
}

/// Holds or redirects a command for a shard of which this node has no replica, or has yet to load it.
#[cold]
fn lacks_replica<N: Node>(call: &mut Call<N>, slot: u16) -> Stop {
    let (decision, now) = (decide(&gather(call, slot, Cause::NoReplica, None)), call.now.time);
    match decision {
        Decision::Hold
            if call.node.wake_after(next_look(call.held_since(), now) - now, call.wakeups.for_suspended()) =>
        {
            Stop::Suspend(Suspended::OnErrands)
        }
        Decision::Hold => refuse(call, slot, Refusal::NotLeader(None)),
        ended => end(call, slot, ended),
    }
}

/// Holds a command whose shard has been split, until the node's map has the new shard.
#[cold]
pub(crate) fn await_new_map<N: Node>(call: &mut Call<N>, mut shard: N::Locked<'_>, slot: u16) -> Stop {
    shard.end_key_wait(call.caller.id());
    if call.now.time < held_until(call) {
        let until = next_look(call.held_since(), call.now.time).min(held_until(call));
        return suspend(call, &mut shard, Awaited::Deadline, until);
    }
    drop(shard);
    refuse(call, slot, Refusal::Settling)
}

/// When to look again for something that has been awaited `since` then, and wakes nobody.
pub(crate) fn next_look(since: Time, now: Time) -> Time {
    now + ((now - since) / 8).clamp(SPLIT_POLL, BRIEF_HOLD)
}

/// Why a command must not run, whatever its shard would say.
enum Hindrance {
    /// The shard no longer owns the slot.
    Split,
    GivenUp,
    PastDeadline,
    /// The client may give the write up before its reply comes, and then send it again or miss its job.
    OutOfBudget,
}

/// `one` is the running command, unless that is a script or a transaction, or may block.
#[inline(always)]
fn hindrance<N: Node>(
    call: &mut Call<N>,
    shard: &Shard,
    slot: u16,
    writes: bool,
    one: Option<(DataCommand, Args)>,
) -> Option<Hindrance> {
    if !shard.owns(slot) {
        Some(Hindrance::Split)
    } else if !writes {
        None
    } else if call.caller.may_have_given_up(shard) {
        Some(Hindrance::GivenUp)
    } else if call.caller.is_past_deadline() {
        Some(Hindrance::PastDeadline)
    } else {
        (call.routing.batch.has_waited && is_out_of_budget(call, shard, one)).then_some(Hindrance::OutOfBudget)
    }
}

/// Whether the shard would take the running write although it is overdue, or may have to wait for durability with under half
/// of its budget left.
#[cold]
fn is_out_of_budget<N: Node>(call: &Call<N>, shard: &Shard, one: Option<(DataCommand, Args)>) -> bool {
    let (budget, now) = (call.budget(), call.now);
    budget.is_half_spent(now.time)
        && !call.is_silent()
        && shard.writable(now).is_ok()
        && (budget.is_overdue(now.time) || may_wait_for_durability(call, shard, one))
}

/// Whether the reply to the running write may be withheld. `one` is that write, unless it is a script or a transaction.
pub(crate) fn may_wait_for_durability<N: Node>(
    call: &Call<N>,
    shard: &Shard,
    one: Option<(DataCommand, Args)>,
) -> bool {
    let (store, user) = (shard.store(), call.user.grant.actor());
    let has_durable_key = || match one {
        // A command with a receipt may have said `DURABLE`.
        Some((command, args)) => {
            command.has_receipt || command.spec.keys(args).any(|key| store.is_durable_key(key) || store.is_hidden(key))
        }
        None => store.has_durable_keys() || store.has_hidden_keys(),
    };
    user.is_durable || store.has_durable_user(user.name) || has_durable_key()
}

/// Refuses a write so that the library sends it again at once, with a new budget. Call with no shard locked.
#[cold]
pub(crate) fn ask_for_retry<N: Node>(call: &mut Call<N>, slot: u16) -> Stop {
    if may_be_sent_back(call) { send_back(call, slot).into() } else { refuse(call, slot, Refusal::Settling) }
}

#[cold]
fn turn_away<N: Node>(call: &mut Call<N>, shard: N::Locked<'_>, slot: u16, why: Hindrance) -> Stop {
    if matches!(why, Hindrance::Split) {
        return await_new_map(call, shard, slot);
    }
    let number = shard.number();
    drop(shard);
    match why {
        Hindrance::PastDeadline => {
            note_missed_deadline(call, slot);
            ErrorReply::TryAgain(refusal_text(number, PAST_DEADLINE).into()).into()
        }
        Hindrance::OutOfBudget if may_be_sent_back(call) && is_pop(call.command_name()) => {
            end(call, slot, decide(&gather(call, slot, Cause::LatePop, None)))
        }
        Hindrance::OutOfBudget => ask_for_retry(call, slot),
        _ => refuse(call, slot, Refusal::Settling),
    }
}

/// Unlocks `shard`. If its `answer` is a refusal, the command is held, redirected or refused.
#[inline(always)]
pub(crate) fn leave<N: Node, T>(
    call: &mut Call<N>,
    shard: N::Locked<'_>,
    slot: u16,
    answer: Result<T, impl Into<Unserved>>,
) -> Result<T> {
    match answer {
        Ok(answer) => Ok(answer),
        Err(why) => Err(hold_or_refuse(call, shard, slot, why.into())),
    }
}

#[cold]
fn hold_or_refuse<N: Node>(call: &mut Call<N>, mut shard: N::Locked<'_>, slot: u16, why: Unserved) -> Stop {
    let refusal = match why {
        Unserved::Refused(refusal) => refusal,
        Unserved::Unproven { since, until } if call.now.time < held_until(call) => {
            return suspend(call, &mut shard, Awaited::Freshness(since), until.min(held_until(call)));
        }
        Unserved::Unproven { .. } | Unserved::ForLeader => match shard.serving(call.now) {
            Ok(_) => Refusal::NotLeader(Some(shard.replica().id())),
            Err(refusal) => refusal,
        },
        // Refusing a flood costs about as much as serving it, so a throttled write is held in every dialect.
        Unserved::Throttled => {
            let until = held_until(call).max(call.held_since() + LONGEST_THROTTLE).min(call.end_of_patience());
            if call.now.time < until {
                return suspend(call, &mut shard, Awaited::Admission, until);
            }
            drop(shard);
            return refuse(call, slot, Refusal::WindowFull);
        }
    };
    let number = shard.number();
    match hold(call, shard, slot, refusal, None, || call.wakeups.for_suspended()) {
        Decision::Hold => Stop::Suspend(Suspended::OnShard { shard: number }),
        ended => end(call, slot, ended),
    }
}

/// Ends the running command, which is not held.
fn end<N: Node>(call: &mut Call<N>, slot: u16, decision: Decision) -> Stop {
    let Decision::Reply(error, refusal) = decision else { return Stop::Forward };
    note_refusal(call, slot, refusal);
    error.into()
}

/// Decides about the running command, or else about `wait`, which `shard` has refused. Leaves a waker there if it is held.
pub(crate) fn hold<N: Node>(
    call: &Call<N>,
    shard: N::Locked<'_>,
    slot: u16,
    refusal: Refusal,
    wait: Option<HeldWait>,
    waker: impl FnOnce() -> Waker,
) -> Decision {
    let (number, now) = (shard.number(), call.now.time);
    let is_elsewhere = matches!(shard.replica().status().guess(now).unwrap_or(refusal), Refusal::NotLeader(Some(_)))
        || shard.has_moved_away();
    // The facts take locks of their own.
    drop(shard);
    let decision = decide(&gather(call, slot, Cause::Refused { refusal, is_elsewhere }, wait));
    if matches!(decision, Decision::Hold) {
        let limit = wait.map_or_else(|| held_until(call), |it| it.until.min(it.since + call.hold_limit()));
        let waker = waker();
        // Neither gossip, nor a guess that comes with time, nor a client that hangs up wakes the command. If the replica has
        // just gone, the waker is dropped, which wakes it.
        if let Some(mut shard) = call.node.lock(number) {
            shard.wake_for(call.caller.id(), Awaited::EndOf(refusal), limit.min(now + BRIEF_HOLD), waker);
        }
    }
    decision
}

/// Decides about a `wait` for a shard of which this node has no replica. Nothing could wake it, so it is not held.
pub(crate) fn send_on<N: Node>(call: &Call<N>, slot: u16, wait: HeldWait) -> Decision {
    let refusal = Refusal::NotLeader(None);
    match decide(&gather(call, slot, Cause::Final(refusal), Some(wait))) {
        Decision::Reply(ErrorReply::Moved { .. }, _) if wait.may_be_forwarded => Decision::Forward,
        decision => decision,
    }
}

/// Suspends the running command until `awaited` holds on `shard`, or `until`.
pub(crate) fn suspend<N: Node>(call: &Call<N>, shard: &mut Shard, awaited: Awaited, until: Time) -> Stop {
    shard.wake_for(call.caller.id(), awaited, until, call.wakeups.for_suspended());
    Stop::Suspend(Suspended::OnShard { shard: shard.number() })
}

/// The time at which the running command may be held no longer.
pub(crate) fn held_until<N: Node>(call: &Call<N>) -> Time {
    call.budget().held_until
}

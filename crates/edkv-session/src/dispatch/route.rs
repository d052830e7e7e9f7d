//! Takes a command to its shard. If the shard refuses, the command is held and tried again here, until the shard serves
//! or another node is the likely leader (`MOVED`). At the limit of the client's [`Dialect`], the command is refused.

use std::task::Waker;
use std::time::Duration;

use ed_raft::{NodeId, Refusal, Time};
use edkv_core::flow::WriteRate;
use edkv_core::flow::tuning::LONGEST_THROTTLE;
use edkv_core::replica::{Awaited, Now, Outcome, Program, Request, Shard, Unserved};
use edkv_wire::{ErrorReply, Receipt, SlotMap};

use super::batch::Batch;
use super::library::{Library, USUAL_HOLD};
pub(crate) use super::refusals::{
    ask, check_order, is_refusal_text, redirect, refusal_text, refuse, reply, reply_without_guess,
};
use super::refusals::{
    check_batch, follows_unseen_refusal, is_routed_by_key, note_missed_deadline, note_refusal, send_back,
};
use super::{BRIEF_HOLD, Dialect, Lull};
use crate::commands::feed::Following;
use crate::commands::replica::{self, Reader};
use crate::{Call, Caller, Node, Result, Stop, Suspended};

/// How soon a command first looks again whether the node has heard of a split. No placement wakes it.
const SPLIT_POLL: Duration = Duration::from_millis(1);

/// Why a write is refused after its `ED.DEADLINE`. A forwarding node knows the refusal by these words.
pub(crate) const PAST_DEADLINE: &str = "the write came after its deadline";

/// What a session remembers of its commands' ways to their shards.
#[derive(Default)]
pub(crate) struct Routing {
    pub(crate) dialect: Dialect,
    pub(crate) library: Library,
    pub(crate) batch: Batch,
    /// `Some` once the client has shown a library that [is forwarded](Library::is_forwarded), or may be phpredis.
    pub(crate) forwarding: Option<Box<crate::forwarding::Forwarding>>,
    pub(crate) write_rate: WriteRate,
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
    pub(crate) generation: crate::Generation,
    pub(crate) prefixes: crate::commands::prefixes::Evidence,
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
    if !shard.owns(slot) {
        return Err(await_new_map(call, shard, slot));
    }
    if writes && let Some(why) = too_late(call.caller, &shard) {
        return Err(refuse_late(call, shard, slot, why));
    }
    let is_one = matches!(program, Program::One(..));
    let outcome = match IS_ON_REPLICA {
        true => replica::run_on(call, &mut shard, writes, program),
        false => run_as_leader(call, &mut shard, writes, program),
    };
    match outcome {
        Ok(Outcome::Done) if is_one => {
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
    user.is_durable |= call.routing.is_readonly && (!writes || program.only_reads());
    let request = Request { program, work, writer, user, ran: &mut call.ran };
    shard.serve(call.now, request, call.replies.tail())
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
    if !shard.owns(slot) {
        return Err(await_new_map(call, shard, slot));
    }
    if writes && let Some(why) = too_late(call.caller, &shard) {
        return Err(refuse_late(call, shard, slot, why));
    }
    Ok(shard)
}

/// Fails if the command would overtake one that shard `number` has refused.
#[inline(always)]
fn approach<N: Node>(call: &mut Call<N>, slot: u16, number: u32, writes: bool) -> Result {
    call.routing.last_shard = Some(number);
    call.routing.has_written |= writes;
    if call.routing.batch.has_refusals() {
        check_batch(call, slot, writes)?;
    }
    if !call.routing.batch.unseen.is_empty() && follows_unseen_refusal(call, slot) {
        return Err(keep_behind(call, slot, number));
    }
    Ok(())
}

/// Holds or redirects a command like any other, but [sends it back](super::unseen) where it would have been served.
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
    let (number, since, now) = (call.node.shard_of(slot), began(call), call.now.time);
    let is_held = call.routing.library.retries_one_by_one()
        && !call.is_on_replica()
        && now < held_until(call)
        && !leads_on(call, number, since, &reply(call, slot, Refusal::NotLeader(None)))
        && call.node.wake_after(next_look(since, now) - now, call.wakeups.for_suspended());
    if is_held { Stop::Suspend(Suspended::OnErrands) } else { refuse(call, slot, Refusal::NotLeader(None)) }
}

/// Whether `reply` takes a library's command, held `since` then, nearer to the leader of shard `number`. A follower names a
/// dead leader until its lease ends, and a library that finds nobody there sends each command to a random node.
fn leads_on<N: Node>(call: &Call<N>, number: u32, since: Time, reply: &ErrorReply) -> bool {
    let leader = || call.node.redirection(number, call.now);
    let is_dead = || matches!(leader(), Refusal::NotLeader(Some(leader)) if call.node.has_died(leader));
    let held_for = call.now.time - since;
    // The library sees its leader go before this node does, and asks a random node. It always does that for an `ED.` command.
    if call.routing.library.scatters_after_a_dead_end()
        && held_for < BRIEF_HOLD
        && call.command.is_some_and(|command| !command.name.starts_with("ed."))
        && call.node.led_elsewhere_since(number, call.now) < Some(since)
    {
        return false;
    }
    let own = || call.node.own_address(number).map(|it| call.routing.dialect.spell(it));
    // A leader that has not been replaced by then is alive, and refuses only this node's connections.
    matches!(reply, ErrorReply::Moved { address, .. } if Some(address) != own().as_ref())
        && (held_for >= USUAL_HOLD || !is_dead())
}

/// Holds a command whose shard has been split, until the node's map has the new shard.
#[cold]
pub(crate) fn await_new_map<N: Node>(call: &mut Call<N>, mut shard: N::Locked<'_>, slot: u16) -> Stop {
    shard.end_key_wait(call.caller.id());
    if call.now.time < held_until(call) {
        return suspend(
            call,
            &mut shard,
            Awaited::Deadline,
            next_look(began(call), call.now.time).min(held_until(call)),
        );
    }
    drop(shard);
    refuse(call, slot, Refusal::Settling)
}

/// When to look again for something that has been awaited `since` then, and wakes nobody.
pub(crate) fn next_look(since: Time, now: Time) -> Time {
    now + ((now - since) / 8).clamp(SPLIT_POLL, BRIEF_HOLD)
}

/// Why a write must not land any more.
enum Late {
    GivenUp,
    PastDeadline,
}

#[inline(always)]
fn too_late(caller: &mut impl Caller, shard: &Shard) -> Option<Late> {
    if caller.may_have_given_up(shard) {
        Some(Late::GivenUp)
    } else {
        caller.is_past_deadline().then_some(Late::PastDeadline)
    }
}

#[cold]
fn refuse_late<N: Node>(call: &mut Call<N>, shard: N::Locked<'_>, slot: u16, why: Late) -> Stop {
    let number = shard.number();
    drop(shard);
    match why {
        Late::GivenUp => refuse(call, slot, Refusal::Settling),
        Late::PastDeadline => {
            note_missed_deadline(call, slot);
            ErrorReply::TryAgain(refusal_text(number, PAST_DEADLINE).into()).into()
        }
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
            let until = held_until(call).max(began(call) + LONGEST_THROTTLE);
            if call.now.time < until {
                return suspend(call, &mut shard, Awaited::Admission, until);
            }
            drop(shard);
            return refuse(call, slot, Refusal::WindowFull);
        }
    };
    let number = shard.number();
    if let Some(leader) = way_out(call, number, refusal) {
        drop(shard);
        return refuse(call, slot, Refusal::NotLeader(Some(leader)));
    }
    match hold(call, shard, slot, refusal, began(call), Time::NEVER, || call.wakeups.for_suspended()) {
        Ok(()) => Stop::Suspend(Suspended::OnShard { shard: number }),
        Err(error) => {
            note_refusal(call, slot, refusal);
            error.into()
        }
    }
}

/// The last leader of shard `number`, once a library has waited for longer than a failover takes. This node is then probably
/// cut off, and these libraries would get nothing else that makes them leave.
fn way_out<N: Node>(call: &Call<N>, number: u32, refusal: Refusal) -> Option<NodeId> {
    let is_stranded = refusal == Refusal::NotLeader(None)
        && call.routing.dialect == Dialect::Redis
        && (call.routing.library.is_forwarded() || call.routing.library.mishandles_clusterdown())
        && call.now.time - began(call) >= call.routing.library.hold_limit()
        && is_routed_by_key(call);
    is_stranded.then(|| call.node.last_leader(number))?
}

/// Leaves a waker with `shard`, for a command that it has been refusing `since` then. Returns the command's reply instead,
/// if it is better redirected, or has been held to its limit or its `deadline`.
pub(crate) fn hold<N: Node>(
    call: &Call<N>,
    shard: N::Locked<'_>,
    slot: u16,
    refusal: Refusal,
    since: Time,
    deadline: Time,
    waker: impl FnOnce() -> Waker,
) -> Result<(), ErrorReply> {
    let (number, now, limit) = (shard.number(), call.now.time, deadline.min(since + hold_limit(call)));
    let is_elsewhere =
        matches!(shard.replica().guess(now).unwrap_or(refusal), Refusal::NotLeader(Some(_))) || shard.has_moved_away();
    // The reply takes locks of its own.
    drop(shard);
    let is_hopeless = now >= limit || (refusal == Refusal::NotLeader(None) && call.node.cannot_elect(number));
    let is_library = call.routing.dialect == Dialect::Redis;
    // Gossip may name a leader that the replica has not heard from. At first that is more likely the one that has gone.
    if is_hopeless || is_elsewhere || (is_library && (now - since >= BRIEF_HOLD || call.is_on_replica())) {
        let reply = reply(call, slot, refusal);
        if is_hopeless || !is_library || leads_on(call, number, since, &reply) {
            return Err(reply);
        }
    }
    let Some(mut shard) = call.node.lock(number) else { return Err(reply(call, slot, Refusal::NotLeader(None))) };
    // Neither gossip, nor a guess that comes with time, nor a client that hangs up wakes the command.
    shard.wake_for(call.caller.id(), Awaited::EndOf(refusal), limit.min(now + BRIEF_HOLD), waker());
    Ok(())
}

/// Suspends the running command until `awaited` holds on `shard`, or `until`.
pub(crate) fn suspend<N: Node>(call: &Call<N>, shard: &mut Shard, awaited: Awaited, until: Time) -> Stop {
    shard.wake_for(call.caller.id(), awaited, until, call.wakeups.for_suspended());
    Stop::Suspend(Suspended::OnShard { shard: shard.number() })
}

/// The time at which the running command may be held no longer.
pub(crate) fn held_until<N: Node>(call: &Call<N>) -> Time {
    began(call) + hold_limit(call)
}

fn hold_limit<N: Node>(call: &Call<N>) -> Duration {
    let Routing { dialect, library, is_stopping, .. } = *call.routing;
    match dialect.hold_limit(library.hold_limit()) {
        _ if is_stopping => Duration::ZERO,
        // A command on a whole node is of no use there once the lead has gone, and cannot be redirected.
        limit if dialect == Dialect::Redis && !is_routed_by_key(call) => limit.min(USUAL_HOLD),
        limit => limit,
    }
}

fn began<N: Node>(call: &Call<N>) -> Time {
    call.routing.batch.began().unwrap_or(call.now.time)
}

//! Withholds a reply that rests on a durable key, until all that its command wrote or read is durable.
//!
//! - A write *waits*, as with `DURABLE`. It has been applied, so it can only succeed, or end in `LOST` or `UNKNOWN`.
//!   So does a write to any key that is larger than the window.
//! - A command that has changed nothing is *suspended*, and keeps its reply. If what it read may be lost, it runs again,
//!   and is then held or redirected like any command. No later command has overtaken it.
//! - But a read of the connection's own waiting writes waits with those, and shares their errors. Otherwise a pipeline
//!   that reads its writes would take a round trip for each.
//! - A command on whole shards, such as `SCAN`, is suspended until the durable keys of each shard's part are durable.

use ed_raft::{Refusal, Time};
use edkv_core::replica::{Action, Awaited, DurabilityQuery, DurabilityResult, Step, Wait, Withhold};
use edkv_wire::resp::Writer;
use edkv_wire::{ErrorReply, Receipt};

use super::Progress;
use super::blocking::BlockedCommand;
use crate::dispatch::route;
use crate::session::waits::{self, DEFAULT_TIMEOUT, Kind};
use crate::{BRIEF_HOLD, Call, Caller, Flags, Node, Result, Stop, Suspended};

/// What a command has answered.
pub(super) enum Answer {
    /// The output from this offset on.
    From(usize),
    /// The same, from a command that must not run again.
    Final(usize),
    Error(Box<ErrorReply>),
    /// The same, from a command that must not run again.
    FinalError(Box<ErrorReply>),
}

/// The answer of a suspended command.
pub(crate) struct WithheldRead {
    answer: Result<Writer, Box<ErrorReply>>,
    slot: u16,
    receipt: Receipt,
    /// The wait for `receipt`. A command on whole shards has none, and asks each what it needs.
    wait: Option<Wait>,
    /// Those of other shards, which are awaited afterwards.
    more_receipts: Vec<Receipt>,
    /// False for a flush, the only write that is suspended.
    may_run_again: bool,
    deadline: Time,
    /// The wait that the answer has ended, which goes on if the answer is lost.
    pub(super) blocked: Option<Box<BlockedCommand>>,
}

impl WithheldRead {
    pub(super) fn memory(&self) -> usize {
        self.answer.as_ref().map_or(0, Writer::memory) + self.blocked.as_ref().map_or(0, |it| it.memory)
    }
}

/// Whether the command `name` removes data that only its reply has afterwards.
pub(crate) fn is_pop(name: &str) -> bool {
    ["pop", "popmin", "popmax", "getdel"].iter().any(|end| name.ends_with(end))
}

/// Whether the write `name` returns what it has overwritten as a number.
fn returns_old_bits(name: &str) -> bool {
    matches!(name, "setbit" | "bitfield")
}

/// Whether the reply of `step` may have data that its transaction has removed or overwritten, although it has no string.
pub(super) fn may_show_old_data(step: Step) -> bool {
    match step.action {
        Action::Run(command) => !command.spec.writes || returns_old_bits(command.spec.name),
        Action::Script => true,
        Action::Mark | Action::Once | Action::Skip => false,
    }
}

/// Whether the `reply` of the write `name` may have data that the write has removed or overwritten. Any string may be such,
/// unless it is a receipt, or the command only ever returns what it has stored.
fn may_be_only_copy(name: &str, reply: &[u8]) -> bool {
    let mut lines = reply.split(|&byte| byte == b'\n').map(<[u8]>::trim_ascii_end);
    while lines.any(|line| matches!(line, [b'$', b'1'..=b'9', ..])) {
        if lines.next().is_none_or(|string| Receipt::parse(string).is_err()) {
            return !matches!(name, "xadd" | "incrbyfloat" | "hincrbyfloat" | "zincrby" | "zadd");
        }
    }
    false
}

/// Call before a write is [concluded](conclude), with whether it `has_popped`.
pub(super) fn note_pop<N: Node>(call: &mut Call<N>, has_popped: impl FnOnce() -> bool) {
    if matches!(call.ran.withhold, Some(Withhold::Write | Withhold::PerhapsPop)) && has_popped() {
        call.ran.withhold = Some(Withhold::Pop);
    }
}

/// The same, with whether a number in its reply `may_be_old_data`. An id keeps a copy of the reply.
pub(super) fn note_possible_pop<N: Node>(call: &mut Call<N>, may_be_old_data: impl FnOnce() -> bool) {
    if call.ran.withhold == Some(Withhold::Write) && call.routing.once.is_none() && may_be_old_data() {
        call.ran.withhold = Some(Withhold::PerhapsPop);
    }
}

/// Ends a command that has [run](Call::ran) on `slot`. Its `answer` is withheld if the shard says so.
#[inline(always)]
pub(super) fn conclude<N: Node>(call: &mut Call<N>, slot: u16, answer: Answer) -> Result {
    match (call.ran.withhold, answer) {
        (Some(why), answer) => withhold(call, slot, call.ran.receipt, why, answer),
        (None, Answer::Error(error) | Answer::FinalError(error)) => Err(Stop::Error(error)),
        (None, _) => Ok(()),
    }
}

#[inline(never)]
fn withhold<N: Node>(call: &mut Call<N>, slot: u16, receipt: Receipt, why: Withhold, answer: Answer) -> Result {
    let name = call.command_name();
    // An id keeps a copy of the reply.
    let has_taken = matches!(why, Withhold::Write | Withhold::PerhapsPop)
        && call.routing.once.is_none()
        && matches!(answer, Answer::From(start) | Answer::Final(start) if may_be_only_copy(name, &call.out().as_bytes()[start..]));
    note_pop(call, || has_taken || is_pop(name));
    note_possible_pop(call, || returns_old_bits(name));
    let must_wait = why != Withhold::Read
        || !call.pushes.outbox.drafts.is_empty()
        || call.replies.waiters().rev().any(|it| it.awaits_write_after(receipt));
    let answer = match (answer, must_wait) {
        (Answer::From(start), false) => Ok(call.out().split_off(start)),
        (Answer::Error(error), false) => Err(error),
        (Answer::From(start), true) | (Answer::Final(start), _) => {
            waits::await_durable(call, slot, Kind::DurableWrite, receipt, start);
            return Ok(());
        }
        (Answer::Error(error), true) | (Answer::FinalError(error), _) => {
            let start = call.out().len();
            call.caller.count_late_error(call.command_name(), &error);
            call.out().error(error);
            return withhold(call, slot, receipt, why, Answer::Final(start));
        }
    };
    let (more_receipts, deadline) = (Vec::new(), deadline(call));
    let wait = Some(Wait::with_proof(DurabilityQuery::Durable(receipt), call.ran.proof));
    let read =
        WithheldRead { answer, slot, receipt, wait, more_receipts, may_run_again: true, deadline, blocked: None };
    poll(call, Box::new(read))
}

fn deadline<N: Node>(call: &Call<N>) -> Time {
    let (now, budget) = (call.now.time, call.budget());
    budget.end_of_wait(now, budget.held_until.max(now + DEFAULT_TIMEOUT))
}

/// Notes what the running command has seen of a whole shard. That covers what it saw there before.
pub(super) fn note_unsettled<N: Node>(call: &mut Call<N>, unsettled: Option<Receipt>) {
    call.routing.unsettled.pop_if(|last| unsettled.is_some_and(|it| it.shard == last.shard));
    call.routing.unsettled.extend(unsettled);
}

/// Ends a command on whole shards. The reply or the error that `write` gives is withheld until all that the command has seen
/// of durable keys is durable.
pub fn conclude_on_shards<N: Node>(call: &mut Call<N>, write: impl FnOnce(&mut Call<N>) -> Result) -> Result {
    let (start, mut more_receipts) = (call.out().len(), std::mem::take(&mut call.routing.unsettled));
    let written = write(call);
    let Some(receipt) = more_receipts.pop() else { return written };
    let answer = match written {
        Ok(()) => Ok(call.out().split_off(start)),
        Err(Stop::Error(error)) if !error.is_refusal() => Err(error),
        Err(stop) => return Err(stop),
    };
    let slot = call.node.first_slot(receipt.shard);
    let (may_run_again, deadline) = (call.command.is_none_or(|it| !it.has(Flags::WRITE)), deadline(call));
    let read =
        WithheldRead { answer, slot, receipt, wait: None, more_receipts, may_run_again, deadline, blocked: None };
    poll(call, Box::new(read))
}

/// Continues the suspended command, whose progress is [`Progress::Withheld`].
#[inline(never)]
pub(crate) fn resume<N: Node>(call: &mut Call<N>) -> Result {
    let Some(Progress::Withheld(read)) = call.progress.take() else { unreachable!("the caller has checked") };
    let result = poll(call, read);
    // The command was `EXEC`.
    if call.transaction.is_open() && !matches!(result, Err(Stop::Suspend(_))) {
        call.transaction.end(call.node);
    }
    result
}

/// Gives the answer if it is durable. A command that is suspended with no progress runs again.
fn poll<N: Node>(call: &mut Call<N>, mut read: Box<WithheldRead>) -> Result {
    loop {
        match ask(call, &mut read) {
            Ok(()) => {}
            Err(stop @ Stop::Suspend(Suspended::OnShard { .. })) => {
                *call.progress = Some(Progress::Withheld(read));
                return Err(stop);
            }
            Err(stop) if read.may_run_again => {
                *call.progress = read.blocked.map(Progress::Blocked);
                return Err(stop);
            }
            Err(_) => {
                return Err(ErrorReply::Unknown("some shards have not confirmed that they are empty".into()).into());
            }
        }
        let Some(next) = read.more_receipts.pop() else { break };
        (read.slot, read.receipt) = (call.node.first_slot(next.shard), next);
    }
    // The wait must not use up the time for which later commands may be held by a refusal.
    call.routing.batch.restart_hold(call.now.time);
    read.answer.map(|reply| call.out().append(&reply)).map_err(Stop::Error)
}

/// Succeeds if the first receipt of `read` is durable.
fn ask<N: Node>(call: &mut Call<N>, read: &mut WithheldRead) -> Result {
    let run_again = Err(Stop::Suspend(Suspended::Yielding));
    let Some(mut shard) = call.node.lock(read.receipt.shard) else { return run_again };
    let mut of_scan = Wait::with_proof(DurabilityQuery::Durable(read.receipt), shard.proof_for_scans());
    let (wait, now) = (read.wait.as_mut().unwrap_or(&mut of_scan), call.now);
    match shard.ask(now, wait) {
        Ok(Some(DurabilityResult::Durable(_))) => Ok(()),
        Ok(None) if shard.is_serving(now) && now.time < read.deadline => {
            // The end of a lease wakes nobody.
            let until = read.deadline.min(now.time + BRIEF_HOLD);
            Err(route::suspend(call, &mut shard, Awaited::Durability(*wait), until))
        }
        Ok(None) if shard.is_serving(now) => {
            let why = match shard.is_remote() {
                true => "the standby has not confirmed what this command read",
                false => "no majority has confirmed what this command read",
            };
            drop(shard);
            route::refuse(call, read.slot, Refusal::WindowFull);
            Err(call.routing.dialect.not_now(route::refusal_text(read.receipt.shard, why)).into())
        }
        _ if mutant::on("show-what-a-deposed-leader-read") => Ok(()),
        _ => run_again,
    }
}

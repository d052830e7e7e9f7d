//! Runs the store's data commands on their shard, with or without a receipt.

use edkv_core::replica::{DataCommand, Outcome, Program};
use edkv_core::standby::Proof;
use edkv_store::Spec;
use edkv_wire::{ErrorReply, RECEIPT_IN_ERROR, Receipt, slot};

use super::marks;
use super::withheld::{Answer, conclude};
use crate::dispatch::{FirstKey, route};
use crate::session::waits::{self, Kind};
use crate::{Args, Call, Caller, Command, Node, Result, Stop, bad_input};

pub(super) fn rows<N: Node>() -> Vec<Command<N>> {
    vec![
        Command::with_receipt("ed.set", -3, "set"),
        Command::with_receipt("ed.get", -2, "get"),
        Command::with_receipt("ed.del", -2, "del"),
    ]
}

/// A plain command, such as `SET` or `GET`.
pub(crate) fn run<N: Node>(call: &mut Call<N>, command: DataCommand, args: Args, key: Option<&FirstKey>) -> Result {
    let (slot, start) = (slot_of(command, args, key)?, call.out().len());
    let error = serve(call, slot, command, args, key)?;
    conclude(call, slot, error.map_or(Answer::From(start), Answer::Error))
}

/// Runs a command on the shard of `slot`, and returns its error if it has failed.
#[inline(always)]
fn serve<N: Node>(
    call: &mut Call<N>,
    slot: u16,
    command: DataCommand,
    args: Args,
    key: Option<&FirstKey>,
) -> Result<Option<Box<ErrorReply>>> {
    let place = (
        slot,
        key.filter(|key| key.slot == slot).and_then(|key| key.shard).unwrap_or_else(|| call.node.shard_of(slot)),
    );
    let program = || Program::One(command, args, key.and_then(FirstKey::hashed));
    // The compiler makes a copy for each branch, which has none of the others' tests, and keeps its values in registers.
    match (call.is_on_replica(), command.spec.writes) {
        (false, true) => route::serve_at::<N, false>(call, place, true, program()).and_then(|it| error_of(call, it)),
        (false, false) => route::serve_at::<N, false>(call, place, false, program()).and_then(|it| error_of(call, it)),
        (true, writes) => serve_on_replica(call, place, writes, program()),
    }
}

#[inline(never)]
fn serve_on_replica<N: Node>(
    call: &mut Call<N>,
    place: (u16, u32),
    writes: bool,
    program: Program,
) -> Result<Option<Box<ErrorReply>>> {
    route::serve_at::<N, true>(call, place, writes, program).and_then(|it| error_of(call, it))
}

/// Ends a plain command that has run on `slot`, and whose reply begins at `start`.
#[inline(always)]
pub(super) fn finish<N: Node>(call: &mut Call<N>, slot: u16, start: usize, outcome: Outcome) -> Result {
    match error_of(call, outcome)? {
        None => conclude(call, slot, Answer::From(start)),
        Some(error) => conclude(call, slot, Answer::Error(error)),
    }
}

/// Counts what a command has seen, and returns its error if it has failed.
#[inline(always)]
fn error_of<N: Node>(call: &mut Call<N>, outcome: Outcome) -> Result<Option<Box<ErrorReply>>> {
    let error = match outcome {
        Outcome::Done => None,
        Outcome::Failed(error) => Some(error),
        Outcome::OutOfWork => Some(call.out_of_work().into_error()?),
        Outcome::Blocked(_) => unreachable!("the module `blocking` has made it wait"),
    };
    call.caller.count_lookups(call.ran.lookups);
    Ok(error)
}

/// A command such as `ED.SET`: the reply of the plain command, and its receipt.
pub(crate) fn run_with_receipt<N: Node>(
    call: &mut Call<N>,
    command: DataCommand,
    args: Args,
    key: Option<&FirstKey>,
) -> Result {
    let (args, is_durable) = without_durable(command.spec, args)?;
    let (slot, writes, start) = (slot_of(command, args, key)?, command.spec.writes, call.out().len());
    if is_durable && call.is_on_replica() {
        super::replica::refuse_if_remote(call, slot)?;
    }
    let error = serve(call, slot, command, args, key)?;
    let receipt = marks::receipt_of_command(call);
    let kind = match error {
        None => {
            // A repeat names the write's own entry, but waits in the present epoch. Nobody confirms a receipt from before a
            // recovery or a promotion, so our own clients then get the present one. A library may sync later writes from it.
            let first = call.routing.once.as_ref().and_then(|once| {
                once.first_receipt.get().filter(|first| once.is_hidden || first.history == call.ran.receipt.history)
            });
            call.out().receipt(first.unwrap_or(receipt));
            if writes { Kind::DurableWrite } else { Kind::DurableRead }
        }
        Some(error) if is_durable && tells_of_data(&error) => {
            Kind::DurableError(Box::new(with_receipt(*error, receipt)))
        }
        Some(error) => return conclude(call, slot, Answer::Error(with_receipt(*error, receipt).into())),
    };
    if !is_durable {
        return conclude(call, slot, Answer::From(start));
    }
    call.streak.end();
    call.ran.proof = Proof::of_command(writes);
    waits::await_durable(call, slot, kind, receipt, start);
    Ok(())
}

/// The slot of a request's keys. A command with a receipt has only one.
#[inline(always)]
pub(super) fn slot_of(command: DataCommand, args: Args, first: Option<&FirstKey>) -> Result<u16> {
    match first {
        Some(first) if command.has_receipt || command.spec.has_one_key() => Ok(first.slot),
        _ => common_slot(command.spec.keys(args)),
    }
}

/// The slot of `keys`, or `CROSSSLOT` if they are in more than one.
pub(crate) fn common_slot<'a>(keys: impl IntoIterator<Item = &'a [u8]>) -> Result<u16> {
    let mut slots = keys.into_iter().map(slot);
    let first = slots.next().unwrap_or_default();
    if slots.all(|other| other == first) { Ok(first) } else { Err(cross_slot()) }
}

pub(super) fn cross_slot() -> Stop {
    ErrorReply::Other("CROSSSLOT Keys in request don't hash to the same slot".into()).into()
}

// `DURABLE` is off unless a command asks for it. It gains a reply that no failover can erase. Off because it waits for
// a majority: at 150,000 puts a second, put p99 was 14.6 ms against 0.42. Ask for it when one call must be safe without
// a sync. See "Latency against load" in journal/113-earlier-figures.md.
/// Removes a trailing `DURABLE` from an `ED.` command. Returns the arguments for the plain command `spec`, and whether
/// `DURABLE` was there.
#[inline]
pub(super) fn without_durable<'a>(spec: &Spec, args: Args<'a>) -> Result<(Args<'a>, bool)> {
    // Such a command has `DURABLE` among its own options.
    if spec.has_receipt() {
        return Ok((args, spec.asks_durable(args)));
    }
    let required = spec.arity.unsigned_abs() as usize;
    let Some(options @ [_, ..]) = args.get(required..) else { return Ok((args, false)) };
    // The argument after `IFEQ` is a value, whatever it spells.
    let after_value = options.iter().position(|option| option.eq_ignore_ascii_case(b"ifeq")).map_or(0, |at| at + 2);
    let durable = options.len() > after_value && options[options.len() - 1].eq_ignore_ascii_case(b"durable");
    let args = &args[..args.len() - usize::from(durable)];
    // Only `SET` has options. `DEL` would take an extra argument for another key.
    if args.len() > required && spec.name != "set" { Err(bad_input("syntax error")) } else { Ok((args, durable)) }
}

/// An error such as `WRONGTYPE` tells of the data, just as a value does. `OOM` and `READONLY` do not.
fn tells_of_data(error: &ErrorReply) -> bool {
    !matches!(error.code(), "OOM" | "READONLY")
}

/// Ends `error` with `receipt`, if it tells of the data.
pub(super) fn with_receipt(error: ErrorReply, receipt: Receipt) -> ErrorReply {
    if tells_of_data(&error) { ErrorReply::Other(format!("{error}{RECEIPT_IN_ERROR}{receipt}").into()) } else { error }
}

//! `ED.ONCE`: a write that is applied once, however often it is sent. It has two forms:
//!
//! ```text
//! MULTI, ED.ONCE key id [EX seconds], command ..., EXEC
//! ED.ONCE key id [EX seconds] [WHOLE] command [argument ...]
//! ```
//!
//! The key only leads a library to the right node, and the id belongs to the slot of the commands' own keys. A library adds its
//! key prefix to the commands of a transaction, but not inside the second form, which therefore has [the rule of a mark](super::marks).
//!
//! Our own clients know a first try from a repeat, and say `FIRST` or `AGAIN receipt`. Such a repeat only asks what has become
//! of the write, which then need not be hidden.

use std::borrow::Cow;

use edkv_core::replica::{Action, IfNew, Once, Steps};
use edkv_script::{Digest, NO_SCRIPT};
use edkv_store::{WriteId, fits_arity};
use edkv_wire::resp::Protocol;
use edkv_wire::{ErrorReply, Receipt, slot};

use super::data::{cross_slot, slot_of, without_durable};
use super::{marks, scripts};
use crate::dispatch::{self, Dialect, Handler, Keys};
use crate::{Args, Call, Command, Flags, Node, Result, Table, acl, bad_input, number, quoted};

pub(super) const NAME: &str = "ed.once";

/// How long an id is kept, unless its command has `EX`.
const DEFAULT_SECONDS: u64 = 600;
const MOST_SECONDS: u64 = 7 * 24 * 3600;
const MOST_ID_BYTES: usize = 1024;

const MAY_LACK_PREFIX: &str = "your library may add a prefix to keys, and adds none inside ED.ONCE. Use a transaction (MULTI, \
    ED.ONCE key id, your commands, EXEC), or put WHOLE after the id if the keys are complete";

pub(super) fn rows<N: Node>() -> Vec<Command<N>> {
    vec![Command::new(NAME, -3, Flags::DATA | Flags::WRITE, once).keys(Keys::First)]
}

/// The arguments after the key.
struct Request<'a> {
    id: &'a [u8],
    seconds: u64,
    is_whole: bool,
    /// `Some` after `FIRST` or `AGAIN`.
    of_own_client: Option<IfNew>,
    /// Empty in a transaction.
    command: Args<'a>,
}

impl<'a> Request<'a> {
    fn parse(args: Args<'a>) -> Result<Self> {
        let (id, command) = (args[2], &args[3..]);
        if !(1..=MOST_ID_BYTES).contains(&id.len()) {
            return Err(bad_input(format!("an id must have 1 to {MOST_ID_BYTES} bytes")));
        }
        let mut request = Self { id, seconds: DEFAULT_SECONDS, is_whole: false, of_own_client: None, command };
        loop {
            let is = |word: &[u8], option: &str| word.eq_ignore_ascii_case(option.as_bytes());
            request.command = match *request.command {
                [word, seconds, ref rest @ ..] if is(word, "ex") => {
                    request.seconds = number(seconds)?;
                    rest
                }
                [word, ref rest @ ..] if is(word, "whole") => {
                    request.is_whole = true;
                    rest
                }
                [word, ref rest @ ..] if is(word, "first") => {
                    request.of_own_client = Some(IfNew::Run);
                    rest
                }
                [word, since, ref rest @ ..] if is(word, "again") => {
                    let since = (since != b"-").then(|| Receipt::parse(since)).transpose();
                    request.of_own_client = Some(IfNew::Ask(since.map_err(|it| bad_input(it.to_string()))?));
                    rest
                }
                _ if (1..=MOST_SECONDS).contains(&request.seconds) => return Ok(request),
                _ => return Err(bad_input(format!("EX takes 1 to {MOST_SECONDS} seconds"))),
            };
        }
    }

    /// Has each request that `run` makes of a shard be this write, whose `commands` are of `slot`.
    fn around<'w, N: Node>(
        &self,
        call: &mut Call<N>,
        (slot, has_receipt): (u16, bool),
        commands: impl Iterator<Item = Args<'w>>,
        run: impl FnOnce(&mut Call<N>) -> Result,
    ) -> Result {
        // The first reply is kept as it was written.
        let protocol: &[u8] = if call.out().protocol() == Protocol::Resp2 { b"2" } else { b"3" };
        // A reply that has a receipt is kept with that.
        let kept: &[u8] = if self.of_own_client.is_some() { b"receipt" } else { b"shown receipt" };
        let form = [protocol.into()].into_iter().chain(has_receipt.then(|| kept.into()));
        let words = commands.flat_map(words_of).chain(form);
        call.routing.once = Some(Box::new(Once {
            id: WriteId::new(slot, call.user.grant.name(), self.id, words),
            lifetime_ms: self.seconds * 1000,
            is_hidden: self.of_own_client.is_none(),
            if_new: self.of_own_client.unwrap_or(IfNew::Run),
            has_receipt,
            first_receipt: None.into(),
        }));
        let result = run(call);
        call.routing.once = None;
        result
    }
}

/// What the digest of a request has of one command. A library may name a script by its source once, and by its digest next.
fn words_of(args: Args<'_>) -> impl Iterator<Item = Cow<'_, [u8]>> {
    let (name, count) = (args[0].to_ascii_lowercase(), (args.len() as u64).to_le_bytes().to_vec());
    let (name, rest) = match &name[..] {
        b"eval" | b"eval_ro" => (Digest::of(args[1]).as_str().into(), &args[2..]),
        b"evalsha" | b"evalsha_ro" => (args[1].to_ascii_lowercase(), &args[2..]),
        _ => (name, &args[1..]),
    };
    [count.into(), name.into()].into_iter().chain(rest.iter().map(|&arg| arg.into()))
}

/// `ED.ONCE key id [EX seconds] [WHOLE] command [argument ...]`
fn once<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    let request = Request::parse(args)?;
    let inner @ [name, ..] = request.command else {
        return Err(bad_input("ED.ONCE needs a command after the id, or must be inside MULTI"));
    };
    let named = N::table().named(name);
    let command = named.filter(|it| fits_arity(it.arity, inner.len())).ok_or_else(|| Table::refuse(named, inner))?;
    let (own_slot, is_durable) = match command.handler {
        Handler::Data(data) if data.has_receipt && data.spec.writes => {
            (Some(slot(inner[1])), without_durable(data.spec, inner)?.1)
        }
        Handler::Data(data) if data.spec.writes => (Some(slot_of(data, inner, None)?), false),
        Handler::Script(form) if !form.read_only => (scripts::declared_slot(inner)?, false),
        _ => {
            return Err(bad_input(format!(
                "ED.ONCE takes a write to the keys of one slot, and not '{}'",
                quoted(name)
            )));
        }
    };
    if call.user.is_restricted {
        acl::check(call, command, inner)?;
    }
    let own_slot = own_slot.ok_or_else(|| bad_input("a script in ED.ONCE must declare a key"))?;
    if own_slot != slot(args[1]) {
        return Err(cross_slot());
    } else if !request.is_whole && !marks::adds_no_prefix(call) {
        return Err(bad_input(MAY_LACK_PREFIX));
    } else if request.of_own_client.is_some() && !(is_durable && call.routing.dialect == Dialect::Edkv) {
        return Err(bad_input("FIRST and AGAIN are for the DURABLE writes of edkv's own clients"));
    }
    let has_receipt = matches!(command.handler, Handler::Data(data) if data.has_receipt);
    request.around(call, (own_slot, has_receipt), [inner].into_iter(), |call| dispatch::run(call, command, inner, None))
}

/// Whether the request that has just run is `ED.ONCE`, or has been queued behind one.
pub(crate) fn covers_request<N: Node>(call: &Call<N>) -> bool {
    call.command_name() == NAME || call.transaction.has_id
}

/// Checks an `ED.ONCE` inside `MULTI`.
pub(super) fn check_for_queue(args: Args) -> Result<Action> {
    match Request::parse(args)? {
        Request { command: [], of_own_client: None, .. } => Ok(Action::Once),
        _ => Err(bad_input("inside MULTI, use ED.ONCE key id [EX seconds], and queue the commands by themselves")),
    }
}

/// Has `run` execute the transaction `steps`, which is safe to repeat if it has an `ED.ONCE`.
#[inline]
pub(super) fn around_transaction<N: Node>(
    call: &mut Call<N>,
    steps: &Steps,
    run: impl FnOnce(&mut Call<N>) -> Result,
) -> Result {
    let Some(position) = steps.iter().position(|step| matches!(step.action, Action::Once)) else { return run(call) };
    let others = || steps.iter().enumerate().filter(|(at, _)| *at != position).map(|(_, step)| step);
    // The node writes the replies of any others after the id has been logged.
    let is_plain = |action| matches!(action, Action::Script) || matches!(action, Action::Run(it) if !it.has_receipt);
    let why = match call.transaction.slot() {
        _ if call.transaction.is_watched() => "ED.ONCE cannot follow WATCH; use a script, or SET with IFEQ",
        // A user who may only read would otherwise fill the node with replies.
        Some(_) if others().all(|step| is_plain(step.action) && step.only_reads()) => "ED.ONCE needs a write beside it",
        Some(slot) if others().all(|step| is_plain(step.action)) => {
            let (args, commands) = (steps.at(position).args(), Vec::from_iter(others().map(|step| step.args())));
            // The reply has the place of the `OK`.
            let place: Args = &[b"exec", &position.to_string().into_bytes()];
            return Request::parse(&args)?.around(
                call,
                (slot, false),
                commands.iter().map(|it| &it[..]).chain([place]),
                run,
            );
        }
        _ => "beside one ED.ONCE, a transaction must have commands on keys or scripts, and no others",
    };
    Err(ErrorReply::Other(format!("EXECABORT Transaction discarded because of: {why}").into()).into())
}

/// Keeps the running write's id free if the node `lacks` a script of it. The library then sends that script, and the write again.
#[inline]
pub(super) fn note_unknown_script<N: Node>(call: &mut Call<N>, lacks: impl FnOnce() -> bool) {
    if let Some(once) = call.routing.once.as_mut().filter(|_| lacks()) {
        once.if_new = IfNew::Refuse(NO_SCRIPT);
    }
}

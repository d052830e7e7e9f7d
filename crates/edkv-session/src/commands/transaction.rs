//! `MULTI`, `EXEC`, `DISCARD`, `WATCH` and `UNWATCH`. A transaction stays within one slot and becomes one log entry, so
//! a failover loses all of it or none.
//!
//! A library may have sent a transaction's `WATCH` on a connection that has broken, or to an earlier leader. So after a
//! watch has been orphaned in a slot, each connection that could be its heir has one transaction there aborted.

use std::time::Duration;

use ed_raft::{Refusal, Term, Time};
use edkv_core::replica::{
    Action, Awaited, Blank, DurabilityQuery, Heir, Inheritance, Interpreter, Outcome, Program, Shard, SlotWatch, Step,
    Steps, Wait,
};
use edkv_store::{Watch, Work};
use edkv_wire::{ErrorReply, MAX_REQUEST_BYTES};

use super::data::{common_slot, cross_slot, slot_of, with_receipt, without_durable};
use super::scripts::{self, Queued};
use super::withheld::{Answer, conclude, is_pop, may_show_old_data, note_pop, note_possible_pop};
use super::{marks, once};
use crate::dispatch::{self, FirstKey, Handler, Keys, route};
use crate::push::publishing::{is_publish, with_drafts};
use crate::{Args, BRIEF_HOLD, Call, Caller, Command, Flags, Node, Result, Stop, bad_input, forwarding};

/// The most bytes of queued commands and watched keys in one session.
const MAX_BYTES: usize = 2 * MAX_REQUEST_BYTES;
/// The most queued commands without a key. A short request such as `ED.NODES` can be slow to answer.
const MAX_KEYLESS: usize = 256;
/// A transaction with more commands without a key needs a permit.
const MOST_LIGHT_KEYLESS: usize = 4;
/// The most messages that one transaction may publish.
const MAX_MESSAGES: usize = 16_384;
/// The overhead of one argument: allocator rounding, and its part of a queued command or a watch.
const BYTES_PER_ARG: usize = 48;
/// The queue keeps this much memory for the next transaction.
const KEPT_BYTES: usize = 2 << 10;
/// How long an `EXEC` waits for another connection to show that it still has its watch.
const LONGEST_DOUBT: Duration = Duration::from_millis(500);

pub(super) fn rows<N: Node>() -> Vec<Command<N>> {
    let rows = [
        Command::new("multi", 1, Flags::IMMEDIATE, multi),
        Command::new("exec", 1, Flags::IMMEDIATE | Flags::SLOW, exec),
        Command::new("discard", 1, Flags::IMMEDIATE, discard),
        Command::new("watch", -2, Flags::IMMEDIATE | Flags::DATA, watch).keys(Keys::All),
        Command::new("unwatch", 1, Flags::NONE, unwatch),
    ];
    rows.map(|row| row.family("transaction")).into()
}

#[derive(Default)]
pub(crate) struct Transaction {
    /// Whether `MULTI` has come.
    is_open: bool,
    /// The commands since then.
    queued: Steps,
    /// Whether any of those may write.
    may_write: bool,
    /// Whether one of them is `ED.ONCE`.
    pub(super) has_id: bool,
    /// When the shard of `slot` was last found to need no redirection.
    routed_at: Option<Time>,
    /// A command was refused while queueing, so `EXEC` must reply `EXECABORT`.
    has_failed: bool,
    /// A command was queued for another slot. As in Valkey, `EXEC` reports that, and not the command.
    crosses_slots: bool,
    /// A command with [`Flags::LAST_IN_MULTI`] has been queued.
    has_last_command: bool,
    watches: Vec<Watch>,
    /// The shard that has the watches, and its term at the first. A split may give their slot to another shard.
    watched_on: Option<(u32, Term)>,
    /// When the first of them began.
    watched_at: Option<Time>,
    /// Lost watches have made way for those of another slot, so `EXEC` must abort.
    has_dropped_watches: bool,
    /// The work budget left for watches. `EXEC` checks every watch under the shard lock.
    watch_work: Work,
    /// The slot of every key that is queued or watched.
    slot: Option<u16>,
    bytes: usize,
    args: usize,
    keyless: usize,
    messages: usize,
    /// `Some` if the watches must be remembered when they are orphaned.
    slot_watch: Option<SlotWatch>,
    /// When `EXEC` first came to a shard that served.
    judged_at: Option<Time>,
    /// This field and the next two outlast each transaction.
    pub(crate) heir: Heir,
    /// The last watch that has aborted its transaction, and its shard, unless the client is known to have read the nil.
    unread_abort: Option<(SlotWatch, u32)>,
    /// Whether the last `EXEC` may have failed at its shard. phpredis then sends `DISCARD`. It would read only one byte
    /// of an error, and take the rest for its next reply.
    may_discard: bool,
}

impl Transaction {
    pub(crate) fn new(connected_at: Time) -> Self {
        Self { heir: Heir::new(connected_at), ..Self::default() }
    }

    #[inline]
    pub(crate) fn is_open(&self) -> bool {
        self.is_open
    }

    pub(crate) fn steps(&self) -> &Steps {
        &self.queued
    }

    #[inline]
    pub(crate) fn memory(&self) -> usize {
        self.queued.memory().max(self.held_bytes()) + self.heir.memory()
    }

    /// About the memory of the queued commands and the watches.
    #[inline]
    pub(crate) fn held_bytes(&self) -> usize {
        self.bytes + self.args * BYTES_PER_ARG
    }

    pub(crate) fn slot(&self) -> Option<u16> {
        self.slot
    }

    pub(crate) fn has_keys(&self) -> bool {
        self.slot.is_some()
    }

    pub(crate) fn may_write(&self) -> bool {
        self.may_write
    }

    pub(crate) fn is_watched(&self) -> bool {
        !self.watches.is_empty() || self.has_dropped_watches
    }

    /// Whether `EXEC` would do the same on any connection that had queued these commands.
    pub(crate) fn is_self_contained(&self) -> bool {
        !self.is_watched() && !self.has_failed && !self.crosses_slots && self.keyless == 0
    }

    pub(crate) fn has_failed(&self) -> bool {
        self.has_failed
    }

    pub(crate) fn mark_failed(&mut self) {
        self.has_failed = self.is_open();
    }

    /// Fails the transaction because of `command`, which has no place in one.
    fn refuse(&mut self, command: &str) -> Stop {
        self.mark_failed();
        bad_input(format!("Command '{command}' not allowed inside a transaction"))
    }

    /// Drops the queued commands, and ends the watches.
    pub(crate) fn end(&mut self, node: &impl Node) {
        let Self { watches, watched_on, slot_watch, mut queued, heir, unread_abort, may_discard, .. } =
            std::mem::take(self);
        (self.heir, self.unread_abort, self.may_discard) = (heir, unread_abort, may_discard);
        if queued.memory() <= KEPT_BYTES {
            queued.clear();
            self.queued = queued;
        }
        if let Some((now, Some(mut shard))) = watched_on.map(|(number, _)| (node.now(), node.lock(number))) {
            slot_watch.into_iter().for_each(|watch| shard.close_watch(now, watch));
            watches.into_iter().for_each(|watch| shard.unwatch_key(watch));
        }
    }

    /// Like [`Self::end`], for a connection that ends without its client's word.
    pub(crate) fn orphan(&mut self, node: &impl Node) {
        if let Some(slot) =
            self.slot.filter(|_| self.slot_watch.is_some() && !mutant::on("forget-a-broken-connections-watch"))
            && let (now, Some(mut shard)) = (node.now(), node.lock(node.shard_of(slot)))
        {
            shard.orphan_watch(now, slot);
        }
        self.end(node);
    }

    /// Checks that a command fits the transaction's slot and its size limit, and counts the command.
    fn admit(&mut self, slot: Option<u16>, args: Args) -> Result {
        if slot.is_some_and(|slot| *self.slot.get_or_insert(slot) != slot) {
            if !self.is_open() {
                return Err(cross_slot());
            }
            self.crosses_slots = true;
        }
        let bytes = self.bytes + args.iter().map(|arg| arg.len() + size_of::<Vec<u8>>()).sum::<usize>();
        if bytes > MAX_BYTES {
            return Err(bad_input(format!("a transaction may hold {MAX_BYTES} bytes at most")));
        }
        (self.bytes, self.args) = (bytes, self.args + args.len());
        Ok(())
    }
}

fn multi<N: Node>(call: &mut Call<N>, _: Args) -> Result {
    if call.transaction.is_open() {
        return Err(call.transaction.refuse("multi"));
    }
    (call.transaction.is_open, call.transaction.may_discard) = (true, false);
    forget_read_abort(call);
    forwarding::note_multi(call);
    call.ok()
}

fn discard<N: Node>(call: &mut Call<N>, _: Args) -> Result {
    if !std::mem::take(&mut call.transaction.may_discard) && !call.transaction.is_open() {
        return Err(bad_input("DISCARD without MULTI"));
    }
    call.transaction.end(call.node);
    call.ok()
}

fn unwatch<N: Node>(call: &mut Call<N>, _: Args) -> Result {
    // A queued `UNWATCH` has nothing to do: its `EXEC` ends the watches, and needs them until then.
    if !call.is_in_exec() {
        forget_read_abort(call);
        call.transaction.heir.note_unwatch(call.now.time);
        call.transaction.end(call.node);
    }
    call.ok()
}

/// Call at the `MULTI` or `UNWATCH` that follows a `WATCH`. A client that has awaited the reply to that has read all earlier
/// ones. The `WATCH` alone shows nothing, since it may be that of another caller on the same connection.
fn forget_read_abort<N: Node>(call: &mut Call<N>) {
    let is_awaited = call.transaction.watched_at.is_some_and(|at| Some(at) < call.routing.batch.began());
    if let Some((watch, number)) = call.transaction.unread_abort.take_if(|_| is_awaited)
        && let Some(mut shard) = call.node.lock(number)
    {
        shard.forget_aborts(watch);
    }
}

fn watch<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    if call.transaction.is_open() {
        return Err(call.transaction.refuse("watch"));
    }
    let (slot, keys) = (common_slot(args[1..].iter().copied())?, &args[1..]);
    if call.transaction.slot != Some(slot) {
        drop_lost_watches(call);
    }
    // Ask the shard first, so that a redirected `WATCH` does not tie this session to the slot.
    let mut shard = enter_to_watch(call, slot)?;
    let mut work = call.transaction.watch_work;
    keys.iter().try_for_each(|key| work.pay_for_watch(key))?;
    call.transaction.admit(Some(slot), keys)?;
    // The transaction will abort anyway.
    if call.transaction.watched_on.is_some_and(|(number, _)| number != shard.number()) {
        return call.ok();
    }
    let watched_on = (shard.number(), shard.replica().term());
    let watches: Result<Vec<Watch>, _> = keys.iter().map(|key| shard.watch_key(call.now, key)).collect();
    if let (Ok(watches), true) = (&watches, call.routing.dialect.may_orphan_watches()) {
        shard.open_watch(
            call.now,
            *call.transaction.slot_watch.insert(SlotWatch { slot, client: call.caller.id() }),
            watches,
        );
    }
    let watches = route::leave(call, shard, slot, watches)?;
    call.transaction.watches.extend(watches);
    call.transaction.watched_on.get_or_insert(watched_on);
    call.transaction.watched_at.get_or_insert(call.now.time);
    call.transaction.watch_work = work;
    call.ok()
}

/// Frees the connection from the slot of its watches, if those have lost their leader. Their transaction then goes to another
/// node, and nothing else would end them. A watch that only a write has broken must stay, since no leader has marked its slot.
fn drop_lost_watches<N: Node>(call: &mut Call<N>) {
    let Some(((number, term), slot)) = call.transaction.watched_on.zip(call.transaction.slot) else { return };
    let holds = |shard: N::Locked<'_>| shard.replica().leading() == Some(term);
    if !call.node.lock(number).is_some_and(holds) || call.node.shard_of(slot) != number {
        call.transaction.end(call.node);
        call.transaction.has_dropped_watches = true;
    }
}

/// Locks the shard of `slot`, once it serves, and any next leader would know that the slot may be watched.
fn enter_to_watch<'a, N: Node>(call: &mut Call<'a, N>, slot: u16) -> Result<N::Locked<'a>> {
    let (mut shard, until) = (route::enter(call, slot, false)?, route::held_until(call));
    let registered = match call.routing.dialect.may_orphan_watches() {
        true => shard.watch_slot(call.now, slot),
        false => shard.serving(call.now).map(|_| None),
    };
    let refusal = match registered {
        Ok(None) => return Ok(shard),
        Ok(Some(receipt)) if call.now.time < until => {
            let durable = Awaited::Durability(Wait::new(DurabilityQuery::Durable(receipt)));
            return Err(route::suspend(call, &mut shard, durable, until.min(call.now.time + BRIEF_HOLD)));
        }
        Ok(Some(_)) => Refusal::WindowFull,
        Err(refusal) => refusal,
    };
    route::leave(call, shard, slot, Err(refusal))
}

/// Queues a command inside `MULTI`.
pub(crate) fn enqueue<N: Node>(call: &mut Call<N>, command: &Command<N>, args: Args, key: Option<&FirstKey>) -> Result {
    let action = check_for_queue(call, command, args, key).inspect_err(|_| call.transaction.mark_failed())?;
    call.transaction.has_id |= matches!(action, Action::Once);
    call.transaction.queued.push(action, args);
    call.transaction.may_write |= forwarding::writes(command);
    call.out().queued();
    Ok(())
}

fn check_for_queue<N: Node>(
    call: &mut Call<N>,
    command: &Command<N>,
    args: Args,
    key: Option<&FirstKey>,
) -> Result<Action> {
    let cannot_wait = || bad_input("nothing can wait or scan inside MULTI; queue ED.MARK, and sync from it after EXEC");
    command.check_subcommand(args)?;
    if command.has(Flags::LAST_IN_MULTI) {
        call.transaction.has_last_command |= args.len() > 1;
    } else if call.transaction.has_last_command {
        return Err(bad_input("no other command may follow AUTH or HELLO inside a transaction; log in before MULTI"));
    }
    let (action, slot) = match command.handler {
        _ if command.has(Flags::NO_MULTI) && matches!(command.keys, Keys::None) => {
            return Err(bad_input("a MULTI stays within one slot, and this command does not"));
        }
        Handler::Subcommands if command.row_for(args).has(Flags::NO_MULTI) => {
            return Err(call.transaction.refuse(&command.full_name(args)));
        }
        _ if command.has(Flags::NO_MULTI) => return Err(cannot_wait()),
        Handler::Data(data) if super::feed::is_read_by(data.spec, args) => return Err(cannot_wait()),
        // A request that names no key, such as `XINFO HELP`, fits any slot.
        Handler::Data(data) if !data.spec.has_one_key() && data.spec.keys(args).next().is_none() => {
            (Action::Run(data), None)
        }
        Handler::Data(data) if data.has_receipt && without_durable(data.spec, args)?.1 => return Err(cannot_wait()),
        Handler::Data(data) => (Action::Run(data), Some(slot_of(data, args, key)?)),
        Handler::Script(_) => (Action::Script, scripts::declared_slot(args)?),
        Handler::Mark => (Action::Mark, Some(marks::parse(args)?.0)),
        Handler::Function(_) if command.name == once::NAME => (once::check_for_queue(args)?, None),
        Handler::Function(_) if is_publish(command.name) => {
            call.transaction.messages += 1;
            if call.transaction.messages > MAX_MESSAGES {
                return Err(bad_input(format!("a transaction may publish {MAX_MESSAGES} messages at most")));
            }
            (Action::Skip, key.map(|channel| channel.slot))
        }
        Handler::Function(_) | Handler::Subcommands if call.transaction.keyless < MAX_KEYLESS => {
            call.transaction.keyless += 1;
            (Action::Skip, None)
        }
        Handler::Function(_) | Handler::Subcommands => {
            return Err(bad_input(format!("a transaction may hold {MAX_KEYLESS} commands without a key at most")));
        }
    };
    // As in Redis, `MOVED` is sent while queueing. Other refusals may have ended by `EXEC`. A watched transaction is left
    // for `EXEC` to abort, and a forwarded one for `EXEC` to route.
    let is_routed =
        (slot == call.transaction.slot && call.transaction.routed_at == Some(call.now.time)) || call.is_on_replica();
    if let Some(slot) = slot.filter(|_| call.transaction.watches.is_empty() && !is_routed) {
        let number = *call.routing.last_shard.insert(call.node.shard_of(slot));
        let serving = call.node.lock(number).map(|shard| shard.serving(call.now));
        let redirection = serving.map_or(Some(Refusal::NotLeader(None)), |serving| {
            serving.err().filter(|refusal| matches!(refusal, Refusal::NotLeader(Some(_))))
        });
        if let Some(refusal) = redirection.filter(|_| !forwarding::takes_transaction(call, number)) {
            // The transaction can no longer run. Its `EXEC` will only cache the script.
            if matches!(action, Action::Script) && call.transaction.admit(None, args).is_ok() {
                call.transaction.queued.push(Action::Script, args);
            }
            return Err(route::refuse(call, slot, refusal));
        }
        if redirection.is_none() && call.routing.batch.is_lone() && forwarding::follows_moved_only_while_queueing(call)
        {
            route::check_order(call, slot, true)?;
        }
        if call.transaction.slot.is_none_or(|own| own == slot) {
            call.transaction.routed_at = Some(call.now.time);
        }
    }
    call.transaction.admit(slot, args).map(|()| action)
}

fn exec<N: Node>(call: &mut Call<N>, _: Args) -> Result {
    with_drafts(call, run_queued)
}

fn run_queued<N: Node>(call: &mut Call<N>) -> Result {
    if !std::mem::take(&mut call.transaction.is_open) {
        return Err(bad_input("EXEC without MULTI"));
    }
    let steps = std::mem::take(&mut call.transaction.queued);
    let outcome = if call.transaction.has_failed {
        let abort = ErrorReply::Other("EXECABORT Transaction discarded because of previous errors.".into());
        scripts::cache_unrun(call, &steps).and(Err(abort.into()))
    } else if call.transaction.crosses_slots {
        Err(cross_slot())
    } else {
        let gaps = call.replies.gaps().end;
        let outcome = once::around_transaction(call, &steps, |call| run_steps(call, &steps));
        // A reply that waits can still become an error.
        call.transaction.may_discard = outcome.is_err() || call.replies.gaps().end > gaps;
        outcome
    };
    call.transaction.queued = steps;
    call.transaction.is_open = matches!(outcome, Err(Stop::Suspend(_) | Stop::Forward));
    if !call.transaction.is_open {
        // A doubt outlasts a forwarded transaction's deadline. The transaction comes again, and must not begin its wait anew.
        let is_refused = matches!(&outcome, Err(Stop::Error(error)) if error.is_refusal());
        let judged_at = call.transaction.judged_at.filter(|_| is_refused && call.routing.is_stand_in);
        call.transaction.end(call.node);
        call.transaction.judged_at = judged_at;
    }
    outcome
}

fn run_steps<N: Node>(call: &mut Call<N>, steps: &Steps) -> Result {
    call.require_permit(call.transaction.keyless > MOST_LIGHT_KEYLESS || call.transaction.watch_work.should_pause())?;
    let mut scripts = Queued::prepare(call, steps)?;
    marks::check_queued(call, steps)?;
    once::note_unknown_script(call, || scripts.failures().any(scripts::is_unknown));
    let Some(slot) = call.transaction.slot else { return run_without_keys(call, steps, scripts) };

    let (start, refusals, mut blanks) = (call.out().len(), call.routing.batch.refusals(), Vec::new());
    let stop = match serve(call, slot, steps, &mut scripts, &mut blanks) {
        // A library sends a refused transaction again, but not its `WATCH`, and it would then commit unchecked.
        Err(Stop::Error(_)) if !call.transaction.watches.is_empty() => {
            call.routing.batch.forget_refusals_after(refusals);
            call.out().nil_array();
            return Ok(());
        }
        Err(stop) => return Err(stop),
        Ok(_) if scripts.have_undone_pop() => return Err(forwarding::stand_in::refuse_pop(call, slot)),
        Ok(Outcome::Done) => {
            call.caller.count_lookups(call.ran.lookups);
            call.pushes.outbox.drafts = scripts.take_drafts();
            fill_blanks(call, start, steps, &blanks);
            if call.routing.is_stand_in {
                forwarding::stand_in::add_prelude(call, start);
            }
            let pops = |step: Step| matches!(step.action, Action::Run(command) if is_pop(command.spec.name));
            note_pop(call, || scripts.have_popped() || steps.iter().any(pops));
            note_possible_pop(call, || steps.iter().any(may_show_old_data));
            // A command without a key may have done anything, and a watched transaction must never be refused.
            let may_run_again = call.transaction.keyless == 0 && call.transaction.watches.is_empty();
            let answer = if may_run_again { Answer::From(start) } else { Answer::Final(start) };
            return conclude(call, slot, answer);
        }
        Ok(Outcome::Failed(error)) => Stop::Error(error),
        Ok(Outcome::OutOfWork) => call.out_of_work(),
        Ok(Outcome::Blocked(..)) => unreachable!("nothing waits inside a MULTI"),
    };
    // A transaction can fail as a whole because of what it found, such as a key's size. Its mark is then still due.
    let Stop::Error(error) = stop else { return Err(stop) };
    let has_mark = steps.iter().any(|step| matches!(step.action, Action::Mark));
    let error =
        if has_mark { with_receipt(*error, marks::receipts_of_transaction(call, steps).1).into() } else { error };
    let is_watched = !call.transaction.watches.is_empty();
    conclude(call, slot, if is_watched { Answer::FinalError(error) } else { Answer::Error(error) })
}

/// Runs a transaction that needs no shard.
fn run_without_keys<N: Node>(call: &mut Call<N>, steps: &Steps, mut scripts: Queued<N>) -> Result {
    if call.transaction.has_dropped_watches {
        return Err(earlier_watch_is_broken());
    }
    let mut replies = scripts.run_without_keys(call, steps)?.into_iter();
    call.pushes.outbox.drafts = scripts.take_drafts();
    call.out().array(steps.iter().len());
    for (position, step) in steps.iter().enumerate() {
        match step.action {
            Action::Script => call.out().append(&replies.next().expect("each script has run")),
            _ => run_keyless(call, step, position),
        }
    }
    Ok(())
}

/// Runs `steps` on their shard, unless they may belong to a watch that has been orphaned.
fn serve<N: Node>(
    call: &mut Call<N>,
    slot: u16,
    steps: &Steps,
    scripts: &mut Queued<N>,
    blanks: &mut Vec<Blank>,
) -> Result<Outcome> {
    let mut shard = route::enter(call, slot, true)?;
    if call.transaction.has_dropped_watches
        || call.transaction.watched_on.is_some_and(|(number, _)| number != shard.number())
    {
        return Err(earlier_watch_is_broken());
    }
    let inheritance = check_other_watches(call, &mut shard, slot, steps)?;
    let start = call.out().len();
    let watches = std::mem::take(&mut call.transaction.watches);
    let interpreter: &mut Interpreter = &mut |args, transaction, out| {
        scripts.run_next(args, Some(edkv_script::Keys { slot, transaction }), out).map_err(|it| it.to_string())
    };
    let served =
        route::run_on(call, &mut shard, true, Program::Multi { steps, watches: &watches, blanks, interpreter });
    call.transaction.watches = watches;
    if inheritance == Inheritance::Unbroken && served == Ok(Outcome::Done) {
        call.transaction.heir.settle(shard.number(), slot, call.now.time);
    }
    if let Some(watch) = call.transaction.slot_watch
        && matches!(call.out().as_bytes().get(start..), Some(b"*-1\r\n" | b"_\r\n"))
    {
        shard.note_abort(watch, digest(steps));
        call.transaction.unread_abort = Some((watch, shard.number()));
    }
    route::leave(call, shard, slot, served)
}

/// Leaves out each script's name and source, since a library may send the source on one connection, and its digest on another.
fn digest(steps: &Steps) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    for step in steps.iter() {
        let skipped = if matches!(step.action, Action::Script) { 2 } else { 0 };
        step.args().iter().skip(skipped).for_each(|arg| hasher.update(arg));
    }
    hasher.finalize()
}

fn earlier_watch_is_broken() -> Stop {
    ErrorReply::Other("EXECABORT Transaction discarded because an earlier WATCH is broken.".into()).into()
}

/// Aborts or holds a transaction whose client may have begun a watch on another connection.
fn check_other_watches<N: Node>(
    call: &mut Call<N>,
    shard: &mut Shard,
    slot: u16,
    steps: &Steps,
) -> Result<Inheritance> {
    let (now, held_until) = (call.now, route::held_until(call));
    // A transaction with an id has no watch, and its repeat must get the first reply.
    let has_no_watch = !call.routing.dialect.may_orphan_watches() || call.routing.once.is_some();
    if has_no_watch || call.is_on_replica() || !shard.is_serving(now) {
        return Ok(Inheritance::None);
    }
    let Transaction { heir, watches, judged_at, .. } = &mut *call.transaction;
    let since = *judged_at.get_or_insert(now.time);
    // A forwarding node asks for brief holds because it deals with refusals. An abort would reach its client.
    let is_patient = heir.is_stand_in() && !call.routing.is_stopping;
    let until = (since + LONGEST_DOUBT).min(if is_patient { Time::NEVER } else { held_until });
    let judged = shard.judge_transaction(now, heir, slot, watches, now.time < until, || digest(steps));
    match judged.expect("the shard serves") {
        Inheritance::InDoubt => {
            Err(route::suspend(call, shard, Awaited::Deadline, route::next_look(since, now.time).min(until)))
        }
        Inheritance::Broken => {
            // Without a watch here, the program may expect no nil, and would take it for success.
            let words = "EXECABORT Transaction discarded because a WATCH on its slot was lost, with a connection or in a \
                         change of leader. Run it again, from its WATCH if it has one.";
            Err(ErrorReply::Other(words.into()).into())
        }
        inheritance => Ok(inheritance),
    }
}

/// Completes the reply that begins at `start`, now that the shard's lock is free and the receipt is known.
fn fill_blanks<N: Node>(call: &mut Call<N>, start: usize, steps: &Steps, blanks: &[Blank]) {
    if blanks.is_empty() {
        return;
    }
    let reply = call.out().split_off(start);
    if reply.overflow().is_some() {
        return call.out().append(&reply);
    }
    let (reply, mut copied, ran) = (reply.as_bytes(), 0, call.ran);
    let (receipt, mark) = marks::receipts_of_transaction(call, steps);
    for &Blank { offset, step } in blanks {
        call.out().raw(&reply[copied..offset - start]);
        copied = offset - start;
        match steps.at(step).action {
            Action::Run(_) => call.out().receipt(receipt),
            Action::Mark => call.out().receipt(mark),
            Action::Script | Action::Once => unreachable!("it writes its own reply"),
            Action::Skip => run_keyless(call, steps.at(step), step),
        }
    }
    call.out().raw(&reply[copied..]);
    // In case a command without a key has run on some shard.
    call.ran = ran;
}

/// Runs a queued command that has no key. It cannot be suspended, since the rest of the transaction has run.
fn run_keyless<N: Node>(call: &mut Call<N>, step: Step, position: usize) {
    // An earlier element is missing, so the connection will be closed. A command that ran now would take the overflow
    // for its own, and clear it.
    if call.out().overflow().is_some() {
        return;
    }
    // One permit does not cover many heavy commands.
    call.has_permit = false;
    call.pushes.outbox.drafts.step = position;
    let args = step.args();
    let command = N::table().named(args[0]).expect("the command was found when it was queued");
    match dispatch::run(call, command, &args, None) {
        Ok(()) => {}
        Err(Stop::Error(error)) => call.out().error(error),
        Err(_) => {
            *call.progress = None;
            call.out().error(match command.name {
                "auth" | "hello" => "ERR this host has sent too many wrong passwords to log in inside a MULTI",
                _ => "ERR this list is too long for a MULTI",
            });
        }
    }
}

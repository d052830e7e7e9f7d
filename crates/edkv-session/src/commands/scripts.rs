//! `EVAL`, its variants, and `SCRIPT`. A script is compiled before its shard is locked, and then runs there like a `MULTI`.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use edkv_core::replica::{Action, Interpreter, Outcome, Program, Step, Steps};
use edkv_script::{BadCommand, Failure, Form, Host, Invocation, NO_SCRIPT, Prepared, Runner};
use edkv_store::{Spec, Work, fits_arity};
use edkv_wire::ErrorReply;
use edkv_wire::resp::Writer;

use super::data::{self, common_slot};
use super::feed;
use super::withheld::{is_pop, note_pop, note_possible_pop};
use crate::dispatch::{Handler, Keys, route};
use crate::forwarding::stand_in;
use crate::push::publishing::{Drafts, with_drafts};
use crate::push::tracking::Observer;
use crate::{Args, Call, Caller, Command, Denial, Flags, Grant, Node, Permissions, Result, Stop, bad_input};

/// A `SCRIPT EXISTS` of more digests needs a permit.
const MOST_LIGHT_DIGESTS: usize = 1024;

pub(super) fn rows<N: Node>() -> Vec<Command<N>> {
    let eval = |name, by_digest, read_only| {
        // As in Valkey, only the commands within a script are flagged as writes.
        let flags = Flags::DATA | Flags::SLOW;
        Command::handled_by(name, -3, flags, Handler::Script(Form { by_digest, read_only })).keys(Keys::Declared)
    };
    let subcommands = [
        Command::new("script load", 3, Flags::NONE, load),
        Command::new("script exists", -3, Flags::NONE, exists),
        Command::new("script show", 3, Flags::NONE, show),
        Command::new("script flush", -2, Flags::NONE, flush),
        Command::new("script kill", 2, Flags::NONE, kill),
        Command::new("script help", 2, Flags::NONE, help),
    ];
    let rows = [
        eval("eval", false, false),
        eval("evalsha", true, false),
        eval("eval_ro", false, true),
        eval("evalsha_ro", true, true),
        Command::with_subcommands("script", Flags::DATA, subcommands),
    ];
    rows.map(|row| row.family("scripting")).into()
}

/// `EVAL script numkeys [key ...] [arg ...]`, and its variants.
#[inline(never)]
pub(crate) fn eval<N: Node>(call: &mut Call<N>, form: Form, args: Args) -> Result {
    with_drafts(call, |call| run_script(call, form, args))
}

fn run_script<N: Node>(call: &mut Call<N>, form: Form, args: Args) -> Result {
    let invocation = Invocation::parse(args).map_err(error)?;
    let (declared, host) = (declared_slot(args)?, Commands::new(call));
    let mut runner = runner(call);
    let script = runner.prepare(form, &invocation);
    super::once::note_unknown_script(call, || script.as_ref().is_err_and(is_unknown));
    let slot = match declared {
        Some(slot) if !matches!(script, Err(Failure::OverLimit)) => slot,
        // A script that declares no key runs here, until it uses one. It then begins again, on that key's shard.
        _ => match script.clone().and_then(|script| runner.run(script, &invocation, &host, None, call.out())) {
            Err(Failure::NeedsSlot(slot)) => slot,
            Err(Failure::OverLimit) => return Err(stop(call, Failure::OverLimit)),
            ended => {
                call.pushes.outbox.drafts = host.drafts.take();
                return ended.map_err(error);
            }
        },
    };
    host.drafts.take();
    // Even `NOSCRIPT` comes only from the leader, so that a library sends the script to the node that needs it.
    let (writes, start) = (script.as_ref().is_ok_and(|script| script.may_write), call.out().len());
    let interpreter: &mut Interpreter = &mut |_, transaction, out| {
        let run =
            |script| host.run(&mut runner, script, &invocation, Some(edkv_script::Keys { slot, transaction }), out);
        script.clone().and_then(run).map_err(|it| it.to_string())
    };
    let mut outcome = match route::serve(call, slot, writes, Program::Script(interpreter, args))? {
        _ if host.has_undone_pop() => return Err(stand_in::refuse_pop(call, slot)),
        Outcome::OutOfWork => Outcome::Failed(stop(call, Failure::OverLimit).into_error()?),
        outcome => outcome,
    };
    if !call.ran.is_undone {
        call.pushes.outbox.drafts = host.drafts.take();
        note_pop(call, || host.has_popped.get());
        // A script may return what it has taken in any form.
        note_possible_pop(call, || true);
    }
    if call.routing.is_stand_in {
        if let Outcome::Failed(error) = std::mem::replace(&mut outcome, Outcome::Done) {
            call.caller.count_late_error(call.command_name(), &error);
            call.out().error(error);
        }
        stand_in::add_prelude(call, start);
    }
    data::finish(call, slot, start, outcome)
}

pub(super) fn is_unknown(failure: &Failure) -> bool {
    matches!(failure, Failure::Error(text) if text == NO_SCRIPT)
}

/// The slot of the keys that a request for a script declares, if it declares any.
pub(crate) fn declared_slot(args: Args) -> Result<Option<u16>> {
    let keys = Invocation::keys_of(args);
    (!keys.is_empty()).then(|| common_slot(keys.iter().copied())).transpose()
}

/// Caches a script as `EVAL` would, and so only until newer ones need the room. Whoever runs the script reports any error.
pub(crate) fn cache<N: Node>(call: &Call<N>, source: &[u8]) -> Result {
    let (args, form) = ([b"EVAL", source, b"0"], Form { by_digest: false, read_only: false });
    let prepared = Invocation::parse(&args).map(|invocation| runner(call).prepare(form, &invocation));
    call.require_permit(matches!(prepared, Ok(Err(Failure::OverLimit))))
}

/// Caches the scripts of a `MULTI` that has failed. ioredis sends a script's source only once on each connection, even if
/// the reply was `MOVED`, and does not recover from `NOSCRIPT` within an `EXEC`. This node may be the next to lead.
#[cold]
pub(super) fn cache_unrun<N: Node>(call: &Call<N>, steps: &Steps) -> Result {
    let mut runner = runner(call);
    for step in steps.iter().filter(|step| matches!(step.action, Action::Script)) {
        let args = step.args();
        if let Some(&Handler::Script(form)) = N::table().named(args[0]).map(|command| &command.handler)
            && let Ok(invocation) = Invocation::parse(&args)
            && matches!(runner.prepare(form, &invocation), Err(Failure::OverLimit))
        {
            return call.require_permit(true);
        }
    }
    Ok(())
}

/// The scripts of one `MULTI`, ready to run in their order.
pub(super) struct Queued<'a, N> {
    runner: Runner<'a>,
    /// Each with its position among the steps.
    scripts: std::vec::IntoIter<(usize, Result<Prepared, Failure>)>,
    host: Commands<'a, N>,
}

impl<'a, N: Node> Queued<'a, N> {
    pub(super) fn prepare(call: &Call<'a, N>, steps: &Steps) -> Result<Self> {
        let (mut runner, mut scripts) = (runner(call), Vec::new());
        for (position, step) in
            steps.iter().enumerate().filter(|it| matches!(it.1.action, Action::Script | Action::Skip))
        {
            let args = step.args();
            let command = N::table().named(args[0]);
            let failure = match (command.map(|command| (command.name, &command.handler)), &args[..]) {
                (Some((_, &Handler::Script(form))), _) => {
                    let invocation = Invocation::parse(&args).map_err(|text| Failure::Error(text.into()));
                    let script = invocation.and_then(|invocation| runner.prepare(form, &invocation));
                    scripts.push((position, script.clone()));
                    script.err()
                }
                // Its reply is written after the other commands have run, but those may need the script.
                (Some(("script", _)), [_, word, source]) if word.eq_ignore_ascii_case(b"load") => {
                    runner.load(source).err()
                }
                _ => None,
            };
            if failure == Some(Failure::OverLimit) {
                return Err(stop(call, Failure::OverLimit));
            }
        }
        Ok(Self { runner, scripts: scripts.into_iter(), host: Commands::new(call) })
    }

    /// Runs the next script, whose request is `args`. Writes its reply, unless it fails.
    pub(super) fn run_next(
        &mut self,
        args: Args,
        keys: Option<edkv_script::Keys>,
        out: &mut Writer,
    ) -> Result<(), Failure> {
        let (position, script) = self.scripts.next().expect("each script was prepared");
        self.host.drafts.get_mut().step = position;
        let script = script?;
        let invocation = Invocation::parse(args).expect("the request was parsed when it was prepared");
        self.host.run(&mut self.runner, script, &invocation, keys, out)
    }

    /// Why some of the scripts that have yet to run cannot.
    pub(super) fn failures(&self) -> impl Iterator<Item = &Failure> {
        self.scripts.as_slice().iter().filter_map(|(_, script)| script.as_ref().err())
    }

    pub(super) fn have_undone_pop(&self) -> bool {
        self.host.has_undone_pop()
    }

    pub(super) fn have_popped(&self) -> bool {
        self.host.has_popped.get()
    }

    /// What the scripts have published.
    pub(super) fn take_drafts(&self) -> Drafts {
        self.host.drafts.take()
    }

    /// Runs the scripts of a `MULTI` that names no key, and returns the reply of each. They can change nothing.
    pub(super) fn run_without_keys(&mut self, call: &mut Call<N>, steps: &Steps) -> Result<Vec<Writer>> {
        let run = |step: Step| {
            let mut reply = call.out().sibling();
            match self.run_next(&step.args(), None, &mut reply) {
                Ok(()) => {}
                Err(Failure::OverLimit) => return Err(stop(call, Failure::OverLimit)),
                Err(failure) => reply.error(failure),
            }
            Ok(reply)
        };
        steps.iter().filter(|step| matches!(step.action, Action::Script)).map(run).collect()
    }
}

/// The node's commands, as a script sees them.
struct Commands<'a, N> {
    node: &'a N,
    observer: Option<Observer>,
    drafts: RefCell<Drafts>,
    has_popped: Cell<bool>,
    is_stand_in: bool,
    /// Unless the user may do everything.
    user: Option<(Arc<Grant>, Permissions)>,
    generation: crate::Generation,
}

impl<'a, N: Node> Commands<'a, N> {
    fn new(call: &Call<'a, N>) -> Self {
        let user = call.user.is_restricted.then(|| (call.user.grant.clone(), call.caller.permissions().clone()));
        Self {
            node: call.node,
            observer: Observer::of(call),
            drafts: RefCell::default(),
            has_popped: Cell::new(false),
            is_stand_in: call.routing.is_stand_in,
            user,
            generation: call.routing.generation,
        }
    }

    /// Runs a script. One that pops for a [forwarding node](stand_in) is then undone, as if it had passed its limit.
    fn run(
        &self,
        runner: &mut Runner,
        script: Prepared,
        invocation: &Invocation,
        keys: Option<edkv_script::Keys>,
        out: &mut Writer,
    ) -> Result<(), Failure> {
        let Some(edkv_script::Keys { slot, transaction }) = keys else {
            return runner.run(script, invocation, self, None, out);
        };
        let result = runner.run(script, invocation, self, Some(edkv_script::Keys { slot, transaction }), out);
        if self.has_undone_pop() {
            transaction.resume(Work::new(0), out);
        }
        result
    }

    fn has_undone_pop(&self) -> bool {
        self.is_stand_in && self.has_popped.get() && !mutant::on("let-a-forwarded-script-pop")
    }

    fn denial(&self, command: &Command<N>, args: Args) -> Option<Denial> {
        self.user.as_ref()?.0.check(command, args).err().filter(|_| !mutant::on("let-a-script-use-any-key"))
    }
}

impl<N: Node> Host for Commands<'_, N> {
    fn command(&self, args: &[&[u8]]) -> Result<&'static Spec, BadCommand> {
        let command = N::table().named(args[0]).ok_or(BadCommand::Unknown)?;
        match command.handler {
            _ if !fits_arity(command.arity, args.len()) => Err(BadCommand::Arity),
            _ if self.denial(command, args).is_some() => Err(BadCommand::Forbidden),
            Handler::Data(data) if feed::is_read_by(data.spec, args) || data.spec.asks_durable(args) => {
                Err(BadCommand::NotAllowed)
            }
            // A receipt exists only once the script has ended. `ED.SET` and its like would add nothing to `SET`.
            Handler::Data(data) if data.has_receipt == data.spec.has_receipt() => {
                self.observer.iter().for_each(|observer| observer.note(self.node, data.spec, args));
                self.has_popped.update(|it| it || (data.spec.writes && is_pop(command.name)));
                Ok(data.spec)
            }
            _ => Err(BadCommand::NotAllowed),
        }
    }

    fn deny(&self, args: &[&[u8]]) -> String {
        let denial = N::table().named(args[0]).and_then(|command| self.denial(command, args));
        let (denial, (grant, permissions)) = denial.zip(self.user.as_ref()).expect("the request was forbidden");
        let reply = format!("{}: {}", BadCommand::Forbidden, denial.brief(grant.name()));
        permissions.keep_denial(denial);
        reply
    }

    fn time_ms(&self) -> u64 {
        self.node.shard_time(self.node.now())
    }

    fn publish(&self, args: &[&[u8]], work: &mut Work) -> Result<usize, String> {
        self.drafts.borrow_mut().add(&self.node.hub().broker, args, work).map_err(|why| format!("ERR {why}"))
    }

    /// Any other client gets the script's own words.
    fn reports_writes(&self) -> bool {
        self.generation >= crate::Generation::Families
    }
}

/// A heavy script borrows its memory from the connections' share. Only one runs at a time.
fn runner<'a, N: Node>(call: &Call<'a, N>) -> Runner<'a> {
    let mut runner = Runner::new(call.node.scripts(), call.work());
    if call.has_permit {
        runner.limit_memory(call.caller.free_bytes());
    }
    runner
}

fn error(text: impl ToString) -> Stop {
    ErrorReply::Other(text.to_string().into()).into()
}

/// A script that has passed the limit of a light command is tried again with a permit.
fn stop<N: Node>(call: &Call<N>, failure: Failure) -> Stop {
    call.require_permit(failure == Failure::OverLimit).err().unwrap_or_else(|| error(failure))
}

/// `SCRIPT LOAD script`
fn load<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    let digest = runner(call).load(args[2]).map_err(|failure| stop(call, failure))?;
    call.out().bulk(digest.as_str());
    Ok(())
}

/// `SCRIPT EXISTS digest ...`
fn exists<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    let (scripts, digests) = (call.node.scripts(), &args[2..]);
    call.require_permit(digests.len() > MOST_LIGHT_DIGESTS)?;
    call.write_long_reply(|out| {
        out.array(digests.len());
        digests.iter().for_each(|digest| out.int(scripts.source(digest).is_some().into()));
    })
}

/// `SCRIPT SHOW digest`
fn show<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    let source = call.node.scripts().source(args[2]).ok_or_else(|| error(NO_SCRIPT))?;
    call.write_long_reply(|out| out.bulk(source))
}

/// `SCRIPT FLUSH [SYNC | ASYNC]`
fn flush<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    match args[2..] {
        [] => {}
        [mode] if mode.eq_ignore_ascii_case(b"sync") || mode.eq_ignore_ascii_case(b"async") => {}
        _ => return Err(bad_input("SCRIPT FLUSH only support SYNC|ASYNC option")),
    }
    call.node.scripts().flush();
    call.ok()
}

/// `SCRIPT KILL`. No script runs for long enough to be killed.
fn kill<N: Node>(_: &mut Call<N>, _: Args) -> Result {
    Err(error("NOTBUSY No scripts in execution right now."))
}

fn help<N: Node>(call: &mut Call<N>, _: Args) -> Result {
    let lines = ["LOAD script", "EXISTS sha1 [sha1 ...]", "SHOW sha1", "FLUSH [SYNC | ASYNC]", "KILL"];
    call.out().array(lines.len());
    lines.into_iter().for_each(|line| call.out().simple(&format!("SCRIPT {line}")));
    Ok(())
}

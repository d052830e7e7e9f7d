//! From a request to its function: the [`Table`], the client's rights, and the way to a shard.

mod authorize;
mod batch;
pub(crate) mod budget;
mod decision;
mod dialect;
mod facts;
mod lookahead;
mod refusals;
pub(crate) mod route;
mod spelling;
mod standing;
mod streak;
mod table;

use edkv_store::fits_arity;
use edkv_wire::ErrorReply;

pub use self::authorize::as_admin;
use self::authorize::{audited, authorize};
pub use self::dialect::BRIEF_HOLD;
pub(crate) use self::dialect::Dialect;
pub(crate) use self::lookahead::{FirstKey, Parsed};
pub use self::lookahead::{Lookahead, Part, Requests};
pub(crate) use self::route::Routing;
pub use self::streak::Lull;
pub(crate) use self::streak::Streak;
pub use self::table::{Command, Flags, Function, Table};
pub(crate) use self::table::{Handler, Keys};
use crate::commands::{Progress, blocking, data, scripts, transaction, withheld};
use crate::{Args, Call, Caller, Node, Result, Stop, Suspended, acl, forwarding, push};

/// Runs or queues one request, and writes its error if it fails. `args` is not empty.
#[inline(always)]
pub(crate) fn dispatch<N: Node>(call: &mut Call<N>, args: Args, request: &Parsed<N>) -> Result<(), Suspended> {
    call.command = request.command.filter(|command| fits_arity(command.arity, args.len()));
    call.caller.begin_command(call.command_name());
    let result = if call.pushes.is_used() || call.routing.forwarding.is_some() {
        run_with_extras(call, args, request)
    } else {
        admit(call, args, request).and_then(
            #[inline(always)]
            |command| run_or_queue(call, command, args, request),
        )
    };
    match result {
        Ok(()) => call.caller.count_call(),
        Err(Stop::Error(error)) => fail(call, *error),
        Err(Stop::Suspend(suspended)) => return Err(suspended),
        Err(Stop::Forward) => unreachable!("`forwarding::around` has forwarded it"),
    }
    Ok(())
}

/// The way of a connection that has used pushes, or may be forwarded.
#[inline(never)]
fn run_with_extras<N: Node>(call: &mut Call<N>, args: Args, request: &Parsed<N>) -> Result {
    let run = |call: &mut Call<N>, command| {
        let here = |call: &mut Call<N>| run_or_queue(call, command, args, request);
        let result = match call.routing.forwarding {
            Some(_) => forwarding::around(call, (command, args, request.wire_bytes), here),
            None => here(call),
        };
        let has_ended = !matches!(result, Err(Stop::Suspend(_))) && !call.transaction.is_open();
        if call.routing.is_asked_once && has_ended && command.name != "asking" {
            (call.routing.is_readonly, call.routing.is_asked_once) = (command.name == "readonly", false);
        }
        result
    };
    if !call.pushes.is_used() {
        return admit(call, args, request).and_then(|command| run(call, command));
    }
    push::around(call, |call| {
        let command = admit(call, args, request)?;
        push::tracking::around(call, command, args, |call| run(call, command))
    })
}

/// The one check of a request, before anything is noted, queued or run for it: the request names a command, and its
/// user may send it.
#[inline(always)]
fn admit<N: Node>(call: &mut Call<N>, args: Args, request: &Parsed<N>) -> Result<&'static Command<N>> {
    let Some(command) = call.command else {
        return Err(reject(call, args, Table::refuse(request.command, args)).into());
    };
    let verdict = authorize(call.caller, command)
        .and_then(|()| if call.user.is_restricted { acl::check(call, command, args) } else { Ok(()) })
        .and_then(|()| match command.handler {
            Handler::Subcommands => authorize(call.caller, command.row_for(args)),
            _ => Ok(()),
        });
    verdict.map_err(|error| reject(call, args, error))?;
    Ok(command)
}

#[inline(always)]
fn run_or_queue<N: Node>(call: &mut Call<N>, command: &Command<N>, args: Args, request: &Parsed<N>) -> Result {
    crate::commands::own_clients::check(call, command)?;
    if call.transaction.is_open() && !command.has(Flags::IMMEDIATE) {
        transaction::enqueue(call, command, args, request.key.as_ref())
    } else if matches!(call.progress, Some(Progress::Withheld(_))) {
        withheld::resume(call)
    } else {
        run(call, command, args, request.key.as_ref())
    }
}

#[cold]
fn fail<N: Node>(call: &mut Call<N>, error: ErrorReply) {
    call.streak.end();
    call.drop_progress();
    call.caller.count_error(call.command.map(|command| command.name), &error);
    // A refused transaction has applied nothing, so it may be sent again.
    let is_of_transaction = call.transaction.is_open() || call.command_name() == "exec";
    let error = if is_of_transaction { error } else { call.routing.unless_it_repeats_its_pipeline(error) };
    call.out().error(error);
}

/// Runs a command that the client may run.
#[inline(always)]
pub(crate) fn run<N: Node>(call: &mut Call<N>, command: &Command<N>, args: Args, key: Option<&FirstKey>) -> Result {
    match command.handler {
        Handler::Data(data) if data.has_receipt => data::run_with_receipt(call, data, args, key),
        Handler::Data(data) if data.spec.blocks => blocking::run(call, data, args),
        Handler::Data(data) => data::run(call, data, args, key),
        Handler::Script(form) => scripts::eval(call, form, args),
        Handler::Mark => crate::commands::marks::mark(call, args),
        Handler::Function(function) if command.has(Flags::ADMIN) => audited(call, command.name, function, args),
        Handler::Function(function) => function(call, args),
        Handler::Subcommands => run_subcommand(call, command, args),
    }
}

#[inline(never)]
fn run_subcommand<N: Node>(call: &mut Call<N>, command: &Command<N>, args: Args) -> Result {
    run(call, command.subcommand(args)?, args, None)
}

/// Returns the reply to a request that is unknown, malformed or forbidden.
#[cold]
fn reject<N: Node>(call: &mut Call<N>, args: Args, error: ErrorReply) -> ErrorReply {
    call.streak.end();
    // A client takes any reply to `EXEC` for the end of its transaction.
    if call.transaction.is_open() && args[0].eq_ignore_ascii_case(b"exec") {
        call.transaction.end(call.node);
        return ErrorReply::Other(format!("EXECABORT Transaction discarded because of: {error}").into());
    }
    // A web page can make a browser send HTTP to loopback. Close before the body is run as commands.
    if args[0] == b"POST" || args[0].eq_ignore_ascii_case(b"host:") {
        call.close_after_reply();
    }
    // A forwarding node has sent the transaction's commands too, and those must not run by themselves.
    let is = |name: &[u8]| args[0].eq_ignore_ascii_case(name);
    if !call.transaction.is_open() && (is(b"ed.heir") || (is(b"multi") && call.transaction.heir.is_stand_in())) {
        call.close_after_reply();
    }
    call.transaction.mark_failed();
    error
}

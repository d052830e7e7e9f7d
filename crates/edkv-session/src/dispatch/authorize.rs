//! The check of a client's rights, and the auditing of admin commands. Every command passes through here.

use edkv_wire::ErrorReply;

use super::{Command, Flags, Function};
use crate::{Args, Audited, Call, Caller, Node, Result, Right, Stop};

/// Fails unless the node's own passwords let `caller` run `command`.
#[inline(always)]
pub(super) fn authorize<N: Node>(caller: &mut N::Caller, command: &Command<N>) -> Result<(), ErrorReply> {
    if command.has(Flags::ADMIN) {
        check_admin(caller, command.name)?;
    }
    if command.has(Flags::DATA) && !caller.has(Right::Data) {
        return Err(ErrorReply::Other("NOPERM the password for administration gives no access to keys".into()));
    }
    Ok(())
}

fn check_admin(caller: &mut impl Caller, name: &'static str) -> Result<(), ErrorReply> {
    if !caller.has(Right::Admin) {
        caller.audit(name, Audited::Forbidden);
        return Err(ErrorReply::Other("NOPERM this command needs the password for administration".into()));
    }
    Ok(())
}

/// Runs `function` as the admin command `name`. This is for a command that needs the right only with certain arguments.
/// Any other has [`Flags::ADMIN`] in its row.
pub fn as_admin<N: Node>(call: &mut Call<N>, name: &'static str, function: Function<N>, args: Args) -> Result {
    check_admin(call.caller, name)?;
    audited(call, name, function, args)
}

#[inline(never)]
pub(super) fn audited<N: Node>(call: &mut Call<N>, name: &'static str, function: Function<N>, args: Args) -> Result {
    let outcome = function(call, args);
    match &outcome {
        Ok(()) => call.caller.audit(name, Audited::Done),
        Err(Stop::Error(error)) => call.caller.audit(name, Audited::Failed(error)),
        Err(_) => {}
    }
    outcome
}

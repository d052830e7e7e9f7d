//! The server's side of `edkv recover`. The command acts on this node's replica whatever its role, and is never
//! redirected: the tool chooses the node.

use edkv_core::recovery::{Request, Strangers};
use edkv_session::{Args, Flags, Result, bad_input};

use super::{Call, Command};

pub(super) fn rows() -> Vec<Command> {
    vec![
        Command::new("ed.recover", 3, Flags::ADMIN | Flags::NO_MULTI, recover),
        Command::new("ed.returnedusers", -1, Flags::ADMIN | Flags::NO_MULTI, returned_users),
    ]
}

/// `ED.RETURNEDUSERS [file]` gives, as JSON, the lists of users that this node has saved on joining a recovered cluster.
/// With a file's name, it first acknowledges that list, which is left out as soon as that is on disk.
fn returned_users(call: &mut Call, args: Args) -> Result {
    super::check_loaded(call)?;
    let desk = &call.node.host.cluster.desk;
    match args {
        [_] => {}
        [_, name] => desk.acknowledge_users(&String::from_utf8_lossy(name)),
        _ => return Err(bad_input("name one file at most")),
    }
    call.out().bulk(serde_json::to_string(&desk.returned_users()).expect("it is plain data"));
    Ok(())
}

/// `ED.RECOVER node request` runs one step of `edkv recover`. The request and the reply are encoded with
/// `postcard`.
fn recover(call: &mut Call, args: Args) -> Result {
    super::check_loaded(call)?;
    let request =
        postcard::from_bytes::<Request>(args[2]).ok().filter(|_| args[1] == call.node.host.cluster.me.id.as_bytes());
    let request = request.ok_or_else(|| bad_input("that is no request for this node; use `edkv recover`"))?;
    let cluster = call.node.host.cluster;
    let reply = request.handle(&call.node.host, || Strangers {
        calling: cluster.foreign_callers.unknown(cluster.placement().version),
        heard_of: cluster.heard_of.strangers(&cluster.placement()),
    });
    for action in request.actions(&reply) {
        call.caller.describe_for_audit(&action);
        tracing::warn!("an operator has {action}");
    }
    call.out().bulk(postcard::to_stdvec(&reply).expect("plain data can be written to memory"));
    Ok(())
}

//! `ED.TAIL`, by which a standby's [relay](crate::relay) reads this cluster.
//!
//! | `ED.TAIL` | Reply |
//! |---|---|
//! | `request` | The [reply](edkv_core::standby::relay::Reply) to that request, both in postcard |
//! | `PING` | `OK`, to a login that may read the cluster |
//! | `PROBE address` | `OK` if this node gets `OK` for a `PING` there. `edkv follow` asks before it deletes a key |

use std::sync::{Arc, OnceLock};

use edkv_core::framing;
use edkv_core::standby::relay::Request;
use edkv_session::{Args, Flags, Result, bad_input};

use super::{Call, Command};
use crate::relay;

/// Where the relay's thread leaves the reply to a connection's running request.
pub(super) type Tailed = Arc<OnceLock<Vec<u8>>>;

pub(super) fn rows() -> Vec<Command> {
    vec![Command::new("ed.tail", -2, Flags::ADMIN | Flags::NO_MULTI, tail)]
}

fn tail(call: &mut Call, args: Args) -> Result {
    match args[1..] {
        [word] if word.eq_ignore_ascii_case(b"ping") => call.ok(),
        [word, address] if word.eq_ignore_ascii_case(b"probe") => probe(call, address),
        [request] => answer(call, request),
        _ => Err(bad_input("syntax error: only a standby's nodes and `edkv follow` send ED.TAIL")),
    }
}

/// Copying entries takes long, so that is not done on a loop that serves puts.
fn answer(call: &mut Call, request: &[u8]) -> Result {
    super::check_loaded(call)?;
    if call.caller.tailed.is_none() {
        call.caller.describe_for_audit("begins to read for a standby".to_owned());
    }
    let (host, tailed) = (call.node.host, call.caller.tailed.get_or_insert_default().clone());
    let thread = relay::thread().map_err(|error| bad_input(format!("cannot start the relay: {error}")))?;
    let outcome = call.await_host(|verdict, waker| {
        let (request, tailed) = (request.to_vec(), tailed.clone());
        thread.spawn(async move || {
            let reply = framing::decode::<Request>(&request).map(|request| request.answer(&host));
            let reply = reply.map(|reply| postcard::to_stdvec(&reply).expect("plain data can be written to memory"));
            let refusal = |why| edkv_wire::ErrorReply::Err(format!("the request {why}").into());
            _ = verdict.set(reply.map(|reply| tailed.set(reply).map_or(0, |()| 1)).map_err(refusal));
            drop(waker);
        });
    });
    outcome?;
    call.caller.tailed = Some(Tailed::default());
    call.out().bulk(tailed.get().expect("it is set before the verdict"));
    Ok(())
}

fn probe(call: &mut Call, address: &[u8]) -> Result {
    let (context, address) = (call.node, String::from_utf8_lossy(address).into_owned());
    call.await_host(|verdict, waker| {
        let security = context.security.clone();
        context.main_thread.spawn(async move {
            let outcome = relay::probe(&security, &address).await;
            _ = verdict.set(outcome.map(|()| 0).map_err(|why| edkv_wire::ErrorReply::Err(why.into())));
            drop(waker);
        });
    })?;
    call.caller.describe_for_audit("has logged in to a source".to_owned());
    call.ok()
}

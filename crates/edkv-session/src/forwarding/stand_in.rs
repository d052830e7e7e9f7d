//! The leader's end of a [line](super::line): a session that *stands in* for a client of another node.
//!
//! It differs from a client's own session in three ways.
//!
//! - The reply of a script, a transaction or an `SPUBLISH` follows a *prelude*: one bulk string, with the messages that
//!   the client's node must publish. So a bare error is always this node's, whatever a script returns.
//! - A script that pops is undone, and gets [`DIRECT`]. Its reply would be the only copy of a job, and the line may break.
//! - A refusal stands for every shard. The client does not hear of it, and its marks and syncs may cover other shards than their keys'.

use ed_raft::Refusal;
use edkv_wire::ErrorReply;

use crate::commands::scripts;
use crate::dispatch::route;
use crate::{Args, Call, Caller, Node, Result, Stop, bad_input};

/// The code of the refusal that means: the client must send this command to the leader itself.
pub(super) const DIRECT: &str = "DIRECT";

/// `ED.FORWARD [script | SHARDED 0|1]`: this connection is a line. The next request may run `script` by its digest. After
/// `SHARDED 1` this node publishes the sharded messages. Only earlier builds ask for that.
pub(crate) fn forward<N: Node>(call: &mut Call<N>, args: Args) -> Result {
    match args[1..] {
        _ if !call.caller.is_peer() => return Err(bad_input("only another node may send ED.FORWARD")),
        [] => call.routing.is_stand_in = true,
        [source] => scripts::cache(call, source)?,
        [b"SHARDED", is_on] => call.routing.keeps_sharded = is_on == b"1",
        _ => return Err(bad_input("syntax error: use ED.FORWARD [script | SHARDED 0|1]")),
    }
    call.ok()
}

/// Puts the prelude before the reply that begins at `start`. The drafts that it takes do not leave from this node.
pub(crate) fn add_prelude<N: Node>(call: &mut Call<N>, start: usize) {
    let (messages, reply) =
        (call.pushes.outbox.drafts.take_requests(call.routing.keeps_sharded), call.out().split_off(start));
    call.out().bulk(messages);
    call.out().append(&reply);
}

/// Refuses a script whose pop has been undone, and with it the line's later commands.
pub(crate) fn refuse_pop<N: Node>(call: &mut Call<N>, slot: u16) -> Stop {
    route::refuse(call, slot, Refusal::Settling);
    ErrorReply::Other(format!("{DIRECT} a pop is never forwarded").into()).into()
}

//! What can be forwarded, and in which bytes. A transaction is queued here, and forwarded as one request at its `EXEC`.

use std::collections::BTreeSet;

use ed_raft::Time;
use edkv_wire::ErrorReply;
use edkv_wire::resp::encode_request;

use crate::commands::{feed, scripts, withheld};
use crate::dispatch::{Dialect, Handler, route};
use crate::{Args, Call, Caller, Command, Generation, Node};

/// A command or a transaction on its way to a leader.
pub(crate) struct Request {
    /// Without a transaction's `MULTI`.
    pub(super) bytes: Vec<u8>,
    pub(super) command: &'static str,
    /// How many commands precede a transaction's `EXEC`. The client has had their replies.
    pub(super) queued: usize,
    pub(super) slot: u16,
    pub(super) writes: bool,
    /// The command may wait for data, and no later command may run meanwhile.
    pub(super) blocks: bool,
    /// The client has chosen how long the reply may take, or the reply has a popped job.
    pub(super) may_take_long: bool,
    pub(super) follows_write: bool,
    is_script: bool,
    /// The request has come too late to a leader, so the way there is slow.
    pub(super) was_late: bool,
    /// The gap for the reply.
    pub(super) gap: u64,
    /// Since when no leader has taken the command.
    pub(super) held_since: Time,
}

impl Request {
    /// `None` unless the running command may be forwarded.
    pub(super) fn if_tied<N: Node>(call: &mut Call<N>, command: &Command<N>, args: Args) -> Option<Self> {
        let slot = slot_of(call, command, args)?;
        let (shard, blocks) = (call.node.shard_of(slot), blocks(command, args));
        if !super::is_tied(call, shard, blocks) {
            return None;
        }
        let queued = call.transaction.steps().iter().len();
        let mut request = Self {
            bytes: Vec::new(),
            command: command.name,
            queued,
            slot,
            writes: false,
            blocks,
            may_take_long: blocks || (matches!(command.handler, Handler::Function(_)) && !call.transaction.is_open()),
            follows_write: super::follows_write_to(call, shard),
            is_script: matches!(command.handler, Handler::Script(_)),
            was_late: false,
            gap: 0,
            held_since: call.now.time,
        };
        let mut sent_scripts = BTreeSet::new();
        for args in call.transaction.steps().iter().map(|step| step.args()) {
            let queued = N::table().named(args[0]).expect("the command was found when it was queued");
            request.append(call, queued, &args, &mut sent_scripts);
        }
        request.append(call, command, args, &mut sent_scripts);
        Some(request)
    }

    /// The library takes a script for cached where it has sent it. So this node caches the script, and the leader gets its
    /// source, once in each request.
    fn append<N: Node>(&mut self, call: &Call<N>, command: &Command<N>, args: Args, sent: &mut BTreeSet<Vec<u8>>) {
        self.writes |= writes(command);
        self.may_take_long |= withheld::is_pop(command.name);
        if let Handler::Script(form) = command.handler {
            if !form.by_digest {
                scripts::cache(call, args[1]);
            } else if let Some(source) = call.node.scripts().source(args[1]).filter(|_| sent.insert(args[1].into())) {
                let name: &[u8] = if form.read_only { b"EVAL_RO" } else { b"EVAL" };
                return encode_request(&mut self.bytes, &[&[name, &source], &args[2..]].concat());
            }
        }
        encode_request(&mut self.bytes, args);
    }

    pub(super) fn is_transaction(&self) -> bool {
        self.queued > 0
    }

    /// Whether the leader has not run the request. A script may write, and then return a `TRYAGAIN` of its own.
    pub(super) fn is_refused_by(&self, error: &ErrorReply) -> bool {
        match error {
            ErrorReply::TryAgain(why) if self.is_script => route::is_refusal_text(why),
            _ => error.is_refusal(),
        }
    }
}

/// Whether the connection has no setting that a leader would lack.
pub(super) fn is_plain<N: Node>(call: &Call<N>) -> bool {
    call.routing.dialect == Dialect::Redis
        && call.routing.generation == Generation::None
        && !call.caller.has_deadline()
        && !(call.is_on_replica() || call.is_tracking() || call.routing.is_asked_once)
}

/// The slot of a command that would do the same on any connection of its user.
pub(super) fn slot_of<N: Node>(call: &Call<N>, command: &Command<N>, args: Args) -> Option<u16> {
    let key = match command.handler {
        _ if !is_plain(call) => None,
        _ if call.transaction.is_open() => {
            return call.transaction.slot().filter(|_| command.name == "exec" && call.transaction.is_self_contained());
        }
        Handler::Data(data) => data.spec.keys(args).next().filter(|_| !feed::is_read_by(data.spec, args)),
        Handler::Script(_) => return scripts::declared_slot(args).ok()?,
        _ => matches!(command.name, "ed.mark" | "ed.sync" | "ed.fate" | "spublish").then(|| args[1]),
    };
    key.map(edkv_wire::slot)
}

pub(crate) fn writes<N: Node>(command: &Command<N>) -> bool {
    match command.handler {
        Handler::Data(data) => data.spec.writes,
        Handler::Script(form) => !form.read_only,
        _ => command.name == "spublish",
    }
}

pub(super) fn blocks<N: Node>(command: &Command<N>, args: Args) -> bool {
    matches!(command.handler, Handler::Data(data) if data.spec.blocks)
        && (!command.name.starts_with("xread") || args.iter().any(|arg| arg.eq_ignore_ascii_case(b"block")))
}

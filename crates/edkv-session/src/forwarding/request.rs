//! What can be forwarded, and in which bytes. A transaction is queued here, and forwarded as one request at its `EXEC`.

use std::sync::Arc;
use std::time::Duration;

use ed_raft::Time;
use edkv_wire::resp::encode_request;

use crate::commands::{durability, feed, scripts, withheld};
use crate::dispatch::budget::USUAL_HOLD;
use crate::dispatch::{Dialect, Handler};
use crate::{Args, BRIEF_HOLD, Call, Caller, Command, Generation, Node};

/// A command or a transaction on its way to a leader.
#[derive(Default)]
pub(crate) struct Request {
    /// Without a transaction's `MULTI`.
    pub(super) bytes: Vec<u8>,
    /// The scripts that the request names by their digests. The library has loaded those on this node, if at all.
    pub(super) scripts: Vec<Arc<[u8]>>,
    pub(super) command: &'static str,
    /// How many commands precede a transaction's `EXEC`. The client has had their replies.
    pub(super) queued: usize,
    pub(super) slot: u16,
    pub(super) writes: bool,
    /// The reply has a receipt, from which a sync may cover the connection's later commands.
    pub(super) gives_receipt: bool,
    /// See [`super::stand_in`].
    pub(super) has_prelude: bool,
    /// The request is a sync or a fate, which ends in `TIMEOUT` when its patience does.
    pub(super) is_wait: bool,
    pub(super) follows_write: bool,
    /// The request has come back from a line, and only its library may send it again.
    pub(super) is_returned: bool,
    /// The gap for the reply.
    pub(super) gap: u64,
    pub(super) arrived_at: Time,
    /// For how long after that the request may leave.
    pub(super) hold: Duration,
    /// For how long its reply is awaited, and (below) since when: since it left, or since a wait began.
    pub(super) patience: Duration,
    pub(super) awaited_since: Time,
    /// The end of its budget.
    pub(super) deadline: Time,
}

impl Request {
    /// `None` unless the running command may be forwarded.
    pub(super) fn if_tied<N: Node>(call: &mut Call<N>, command: &Command<N>, args: Args) -> Option<Self> {
        let slot = slot_of(call, command, args)?;
        let shard = call.node.shard_of(slot);
        if !super::is_tied(call, shard) {
            return None;
        }
        let (queued, budget) = (call.transaction.steps().iter().len(), call.budget());
        let mut request = Self {
            command: command.name,
            queued,
            slot,
            has_prelude: matches!(command.name, "exec" | "spublish") || matches!(command.handler, Handler::Script(_)),
            follows_write: super::follows_write_to(call, shard),
            arrived_at: budget.arrived,
            hold: budget.held_until - budget.arrived,
            deadline: budget.deadline,
            patience: USUAL_HOLD,
            awaited_since: call.now.time,
            ..Self::default()
        };
        if let Some(timeout) = durability::timeout_of(command.name, args) {
            // The leader's own answer is better, and needs a round trip more.
            (request.is_wait, request.patience) = (true, timeout + BRIEF_HOLD);
        }
        for args in call.transaction.steps().iter().map(|step| step.args()) {
            let queued = N::table().named(args[0]).expect("the command was found when it was queued");
            request.append(call, queued, &args)?;
        }
        request.append(call, command, args).map(|()| request)
    }

    /// Fails if `command` pops. The reply would be the only copy of a job, and a line may break while every node is well.
    fn append<N: Node>(&mut self, call: &Call<N>, command: &Command<N>, args: Args) -> Option<()> {
        if withheld::is_pop(command.name) && !mutant::on("forward-a-pop") {
            return None;
        }
        self.writes |= writes(command);
        self.gives_receipt |= matches!(command.name, "ed.mark" | "ed.sync")
            || matches!(command.handler, Handler::Data(data) if data.has_receipt);
        match command.handler {
            Handler::Script(form) if form.by_digest => {
                let is_new = |source: &Arc<[u8]>| !self.scripts.iter().any(|it| Arc::ptr_eq(it, source));
                self.scripts.extend(call.node.scripts().source(args[1]).filter(is_new));
            }
            // The library now takes the script for cached here.
            Handler::Script(_) => drop(scripts::cache(call, args[1])),
            _ => {}
        }
        encode_request(&mut self.bytes, args);
        Some(())
    }

    pub(super) fn is_transaction(&self) -> bool {
        self.queued > 0
    }

    /// The bytes that the request puts on a line.
    pub(super) fn size(&self) -> usize {
        self.bytes.len() + self.scripts.iter().map(|source| source.len()).sum::<usize>()
    }
}

/// Whether the connection has no setting that a leader would lack.
pub(super) fn is_plain<N: Node>(call: &Call<N>) -> bool {
    call.routing.dialect == Dialect::Redis
        && call.routing.generation == Generation::None
        && !call.caller.has_deadline()
        && !(call.is_on_replica() || call.is_tracking() || call.routing.is_asked_once)
}

/// The slot of a command that would do the same on any connection of its user, and does not block.
pub(super) fn slot_of<N: Node>(call: &Call<N>, command: &Command<N>, args: Args) -> Option<u16> {
    let key = match command.handler {
        _ if !is_plain(call) => None,
        _ if call.transaction.is_open() => {
            return call.transaction.slot().filter(|_| command.name == "exec" && call.transaction.is_self_contained());
        }
        Handler::Data(_) if blocks(command, args) => None,
        Handler::Data(data) => data.spec.keys(args).next().filter(|_| !feed::is_read_by(data.spec, args)),
        Handler::Script(_) => return scripts::declared_slot(args).ok()?,
        _ => has_one_slot(command).then(|| args[1]),
    };
    key.map(edkv_wire::slot)
}

/// Whether `command` is of a kind that may be forwarded by itself.
pub(super) fn has_one_slot<N: Node>(command: &Command<N>) -> bool {
    matches!(command.handler, Handler::Data(_) | Handler::Script(_))
        || matches!(command.name, "ed.mark" | "ed.sync" | "ed.fate" | "spublish")
}

pub(crate) fn writes<N: Node>(command: &Command<N>) -> bool {
    match command.handler {
        Handler::Data(data) => data.spec.writes,
        Handler::Script(form) => !form.read_only,
        _ => matches!(command.name, "spublish" | "ed.once"),
    }
}

fn blocks<N: Node>(command: &Command<N>, args: Args) -> bool {
    matches!(command.handler, Handler::Data(data) if data.spec.blocks)
        && (!command.name.starts_with("xread") || args.iter().any(|arg| arg.eq_ignore_ascii_case(b"block")))
}

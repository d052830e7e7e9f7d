//! Forwards a library's commands to their shard's leader, where `MOVED` would make the library reorder or repeat writes.
//!
//! Nothing shows where a pipeline ends. So a node that has applied a connection's write is *tied* to that connection for the
//! shard, and goes on answering for the shard after the lead has left. A tie ends when the connection has long written
//! nothing there, or at a refusal, which the shard's later commands must share.
//!
//! A command that leaves state in its connection is never forwarded: a transaction, a watch, a subscription or a tracked read.
//! A node that stops or is cut off must redirect too.

mod line;
mod queue;

use std::time::Duration;

use ed_raft::Time;
use edkv_wire::ErrorReply;
use edkv_wire::resp::encode_request;

pub use self::line::Pipe;
use self::queue::Queue;
use crate::commands::{feed, scripts, withheld};
use crate::dispatch::{Dialect, Handler, route};
use crate::{Args, BRIEF_HOLD, Call, Command, Node, Result, Stop, Suspended};

/// How long a tie outlasts its last write. A library learns of the leader only from the `MOVED` that comes afterwards.
const TIE: Duration = Duration::from_secs(10);
/// A network may cut any longer input into pieces.
const SEGMENT_BYTES: usize = 1024;

/// The part of a session whose library [is forwarded](crate::dispatch::library::Library::is_forwarded).
#[derive(Default)]
pub(crate) struct Forwarding {
    /// By shard.
    ties: Vec<Tie>,
    pub(crate) queue: Queue,
    /// The time of the last write, while the next command is evidently of that write's pipeline.
    pipeline_wrote_at: Option<Time>,
    /// The shard of the last write.
    last_written: u32,
    /// The bytes of the requests since the last gap in the input.
    unbroken_bytes: usize,
    /// The input has ended between two requests, and all of them had run.
    pub(crate) has_paused: bool,
    /// The running sync or fate, which may have left the input by the time that its shard refuses it.
    pub(crate) running_wait: Option<Box<Request>>,
}

#[derive(Clone, Copy, Default)]
enum Tie {
    #[default]
    None,
    WrittenHere(Time),
    Forwarded(Time),
    Refused,
}

/// A command on its way to a leader.
pub(crate) struct Request {
    bytes: Vec<u8>,
    command: &'static str,
    slot: u16,
    writes: bool,
    /// The command may wait for data, and no later command may run meanwhile.
    blocks: bool,
    /// The client has chosen how long the reply may take, or the reply has a popped job.
    may_take_long: bool,
    follows_write: bool,
    is_script: bool,
    /// The gap for the reply.
    gap: u64,
    /// Since when no leader has taken the command.
    held_since: Time,
}

impl Forwarding {
    fn tie(&mut self, shard: u32) -> &mut Tie {
        self.ties.resize(self.ties.len().max(shard as usize + 1), Tie::None);
        &mut self.ties[shard as usize]
    }

    fn note_request(&mut self, wire_bytes: usize, now: Time) {
        if std::mem::take(&mut self.has_paused) {
            let may_be_cut = std::mem::take(&mut self.unbroken_bytes) >= SEGMENT_BYTES;
            self.pipeline_wrote_at.take_if(|at| !may_be_cut || now - *at >= BRIEF_HOLD);
        }
        self.unbroken_bytes += wire_bytes;
    }

    fn note_write(&mut self, shard: u32, now: Time) {
        (self.last_written, self.pipeline_wrote_at) = (shard, Some(now));
    }

    pub(crate) fn memory(&self) -> usize {
        self.ties.capacity() * size_of::<Tie>() + self.queue.memory()
    }
}

fn state<'a, N: Node>(call: &'a mut Call<N>) -> &'a mut Forwarding {
    call.routing.forwarding.get_or_insert_default()
}

/// Forwards a request, or lets it `run` here once it would overtake no forwarded one.
#[inline(never)]
pub(crate) fn around<N: Node>(
    call: &mut Call<N>,
    (command, args, wire_bytes): (&Command<N>, Args, usize),
    run: impl FnOnce(&mut Call<N>) -> Result,
) -> Result {
    let now = call.now.time;
    state(call).note_request(wire_bytes, now);
    if state(call).queue.is_in_use()
        && call.progress.is_none()
        && let Some(request) = behind_forwarded(call, command, args)?
    {
        forward(call, request);
        return Ok(());
    }
    let (refusals, is_in_multi) = (call.routing.batch.refusals(), call.transaction.is_open());
    if matches!(command.name, "ed.sync" | "ed.fate") {
        state(call).running_wait = Request::if_tied(call, command, args).map(Box::new);
    }
    let result = run(call);
    state(call).running_wait = None;
    let Some(shard) = call.routing.last_shard else { return result };
    let is_script = matches!(command.handler, Handler::Script(_));
    match result {
        Ok(()) if is_in_multi => Ok(()),
        // A script without keys may have used no shard.
        Ok(()) if writes(command) && (!is_script || slot_of(call, command, args).is_some()) => {
            *state(call).tie(shard) = Tie::WrittenHere(now);
            state(call).note_write(shard, now);
            Ok(())
        }
        Err(Stop::Error(error)) => {
            call.streak.end();
            if let ErrorReply::Moved { slot, address } = &*error
                && is_in_multi
                && call.routing.library.stops_at_a_moved_transaction()
                && is_led_elsewhere(call, shard)
            {
                return Err(route::ask(*slot, address).into());
            }
            if call.routing.batch.refusals() > refusals {
                if matches!(*error, ErrorReply::Moved { .. })
                    // In a handover, a replica names its successor before that leads.
                    && (call.node.lock(shard).is_some() || is_led_elsewhere(call, shard))
                    && let Some(mut request) = Request::if_tied(call, command, args)
                {
                    request.held_since = call.routing.batch.began().unwrap_or(now);
                    call.routing.batch.forget_refusals_after(refusals);
                    call.drop_progress();
                    forward(call, request);
                    return Ok(());
                }
                untie(call, shard);
            }
            let follows_write = follows_write_to(call, shard) && !is_in_multi;
            Err(call.routing.library.unless_it_repeats(*error, follows_write).into())
        }
        other => other,
    }
}

/// Whether the running command may share its pipeline with a write to `shard`. A pipeline that redis-rs repeats has one slot,
/// so a write to another shard is of another call.
fn follows_write_to<N: Node>(call: &mut Call<N>, shard: u32) -> bool {
    let Forwarding { pipeline_wrote_at, last_written, .. } = *state(call);
    pipeline_wrote_at.is_some() && call.node.descends_from(shard, last_written)
}

/// Returns the request if it must follow its shard's earlier ones. Suspends it if it can neither follow nor overtake them.
fn behind_forwarded<N: Node>(call: &mut Call<N>, command: &Command<N>, args: Args) -> Result<Option<Request>> {
    call.streak.end();
    let (slot, has_room) = (slot_of(call, command, args), state(call).queue.has_room());
    if let Some(shard) = slot.map(|slot| call.node.shard_of(slot))
        && has_room
        && matches!(state(call).tie(shard), Tie::Forwarded(_))
        && is_led_elsewhere(call, shard)
        && let Some(request) = Request::if_tied(call, command, args)
    {
        return Ok(Some(request));
    }
    let queue = &mut state(call).queue;
    if matches!(command.name, "auth" | "hello" | "reset" | "readonly" | "readwrite") {
        queue.close_lines();
    }
    if queue.is_empty() || (has_room && !blocks(command, args) && slot.is_some_and(|slot| !queue.covers(slot))) {
        return Ok(None);
    }
    if state(call).queue.suspended.is_none() {
        state(call).queue.suspended = Some(call.wakeups.for_suspended());
    }
    Err(Stop::Suspend(Suspended::OnErrands))
}

/// Call when the library is told of a refusal.
fn untie<N: Node>(call: &mut Call<N>, shard: u32) {
    *state(call).tie(shard) = Tie::Refused;
    // Such a library may now drop the connection, and send again all that is unanswered on it.
    if call.routing.library.is_always_tied() {
        call.node.slots().shards().for_each(|shard| *state(call).tie(shard) = Tie::Refused);
    }
}

fn is_led_elsewhere<N: Node>(call: &Call<N>, shard: u32) -> bool {
    call.node.known_leader(shard).is_some_and(|leader| call.node.other_leader(shard, call.now) == Some(leader))
}

fn forward<N: Node>(call: &mut Call<N>, request: Request) {
    let (shard, now, is_stopping) = (call.node.shard_of(request.slot), call.now.time, call.node.is_stopping());
    let (gap, state) = (call.replies.leave_gap_for_leader(), state(call));
    *state.tie(shard) = match *state.tie(shard) {
        Tie::WrittenHere(at) | Tie::Forwarded(at) if !request.writes => Tie::Forwarded(at),
        _ => Tie::Forwarded(now),
    };
    if request.writes && !is_stopping {
        state.note_write(shard, now);
    }
    forward_into(call, gap, request);
}

/// Forwards a command whose reply belongs in `gap`.
pub(crate) fn forward_into<N: Node>(call: &mut Call<N>, gap: u64, request: Request) {
    let node = call.node;
    call.replies.set_awaits_leader(gap, true);
    state(call).queue.push(node, Request { gap, ..request });
}

/// Takes the leaders' replies, and sends what can be sent. Call this after requests have run, or the session was woken.
pub(crate) fn poll<N: Node>(call: &mut Call<N>) {
    if state(call).queue.is_in_use() {
        let mut queue = std::mem::take(&mut state(call).queue);
        call.command = None;
        queue.poll(call);
        state(call).queue = queue;
    }
}

impl Request {
    /// Whether the leader has not run the request. A script may write, and then return a `TRYAGAIN` of its own.
    fn is_refused_by(&self, error: &ErrorReply) -> bool {
        match error {
            ErrorReply::TryAgain(why) if self.is_script => {
                let shard = why.strip_prefix("shard ").and_then(|rest| rest.split_once(": "));
                shard.is_some_and(|(number, _)| number.parse::<u32>().is_ok())
            }
            _ => error.is_refusal(),
        }
    }

    /// `None` unless the running command may be forwarded.
    fn if_tied<N: Node>(call: &mut Call<N>, command: &Command<N>, args: Args) -> Option<Self> {
        let (slot, library, now) = (slot_of(call, command, args)?, call.routing.library, call.now.time);
        let (shard, blocks, is_stopping) = (call.node.shard_of(slot), blocks(command, args), call.node.is_stopping());
        let state = state(call);
        let follows_write = state.pipeline_wrote_at.is_some();
        let is_tied = match *state.tie(shard) {
            Tie::Refused => false,
            Tie::None if !library.is_always_tied() => false,
            // A pop that waits through this node loses its job if either node fails.
            _ if blocks => follows_write && library.repeats_pipelines() && state.queue.is_empty(),
            _ if follows_write || is_stopping => follows_write,
            Tie::WrittenHere(at) | Tie::Forwarded(at) if !library.is_always_tied() => now - at < TIE,
            _ => true,
        };
        let may_take_long = blocks || withheld::is_pop(command.name) || matches!(command.handler, Handler::Function(_));
        is_tied.then(|| Self {
            bytes: encode(call, command, args),
            command: command.name,
            slot,
            writes: writes(command),
            blocks,
            may_take_long,
            follows_write: follows_write_to(call, shard),
            is_script: matches!(command.handler, Handler::Script(_)),
            gap: 0,
            held_since: now,
        })
    }
}

/// The slot of a command that would do the same on any connection of its user.
fn slot_of<N: Node>(call: &Call<N>, command: &Command<N>, args: Args) -> Option<u16> {
    let key = match command.handler {
        _ if call.routing.dialect != Dialect::Redis || call.is_on_replica() => None,
        _ if call.transaction.is_open() || call.is_tracking() || call.routing.is_asked_once || call.is_silent() => None,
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

fn blocks<N: Node>(command: &Command<N>, args: Args) -> bool {
    matches!(command.handler, Handler::Data(data) if data.spec.blocks)
        && (!command.name.starts_with("xread") || args.iter().any(|arg| arg.eq_ignore_ascii_case(b"block")))
}

/// The library takes a script for cached where it has sent it. So this node caches the script, and the leader gets its source.
fn encode<N: Node>(call: &Call<N>, command: &Command<N>, args: Args) -> Vec<u8> {
    let mut bytes = Vec::new();
    if let Handler::Script(form) = command.handler {
        if !form.by_digest {
            scripts::cache(call, args[1]);
        } else if let Some(source) = call.node.scripts().source(args[1]) {
            let name: &[u8] = if form.read_only { b"EVAL_RO" } else { b"EVAL" };
            encode_request(&mut bytes, &[&[name, &source], &args[2..]].concat());
            return bytes;
        }
    }
    encode_request(&mut bytes, args);
    bytes
}

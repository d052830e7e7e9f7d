//! Forwards a library's commands to their shard's leader, where `MOVED` would make the library reorder or repeat writes.
//!
//! Nothing shows where a pipeline ends. So a node that has applied a connection's write is *tied* to that connection for the
//! shard, and goes on answering for the shard after the lead has left. A tie ends when the connection has long written
//! nothing there, or at a refusal, which the shard's later commands must share.
//!
//! A command that leaves state in its connection is never forwarded: a watch, a subscription or a tracked read. Nor is one that
//! blocks or pops. A node that stops or is cut off cannot forward either. Such a command is redirected, unless the library would
//! then repeat an earlier write.
//!
//! | Module | What it has |
//! |---|---|
//! | `request` | What may be forwarded, and for how long |
//! | `queue` | The order of a session's requests, and their ends |
//! | `line` | What one node says to the other |
//! | `reading` | How a leader's replies are taken apart |
//! | `stand_in` | The leader's part |

mod line;
mod queue;
mod reading;
mod request;
pub(crate) mod stand_in;

use std::time::Duration;

use ed_raft::Time;
use edkv_wire::ErrorReply;

pub use self::line::Pipe;
use self::queue::Queue;
pub use self::reading::{Piece, Reading, Shape};
pub(crate) use self::request::{Request, writes};
use self::request::{has_one_slot, is_plain, slot_of};
use crate::dispatch::{Handler, route};
use crate::session::Ticket;
use crate::{Args, BRIEF_HOLD, Call, Command, Flags, Node, Result, Stop, Suspended};

/// How long a tie outlasts its last write. A library learns of the leader only from the `MOVED` that comes afterwards.
const TIE: Duration = Duration::from_secs(10);
/// A network may cut any longer input into pieces.
const SEGMENT_BYTES: usize = 1024;

/// The part of a session whose library [is forwarded](crate::Library::is_forwarded).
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
    /// The client had sent `UNWATCH` before its first `MULTI`, and named no library.
    is_recipe: bool,
    /// The input has ended between two requests, and all of them had run.
    pub(crate) has_paused: bool,
    /// The running sync or fate, which may have left the input by the time that its shard refuses it.
    pub(crate) running_wait: Option<Box<Request>>,
}

#[derive(Clone, Copy, Default)]
enum Tie {
    #[default]
    None,
    /// With the time of the last write.
    Written(Time),
    Refused,
}

impl Forwarding {
    fn tie(&mut self, shard: u32) -> &mut Tie {
        self.ties.resize(self.ties.len().max(shard as usize + 1), Tie::None);
        &mut self.ties[shard as usize]
    }

    fn tie_of(&self, shard: u32) -> Tie {
        self.ties.get(shard as usize).copied().unwrap_or_default()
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
    let (is_exec, is_watched) = (is_in_multi && command.name == "exec", call.transaction.is_watched());
    let has_keys = call.transaction.has_keys();
    let writes = match is_in_multi {
        true => is_exec && call.transaction.may_write() && has_keys,
        // A script without keys may use no shard.
        false => {
            writes(command)
                && (!matches!(command.handler, Handler::Script(_)) || slot_of(call, command, args).is_some())
        }
    };
    if matches!(command.name, "ed.sync" | "ed.fate") {
        state(call).running_wait = Request::if_tied(call, command, args).map(Box::new);
    }
    let result = run(call);
    state(call).running_wait = None;
    match (result, call.routing.last_shard) {
        (Ok(()), Some(shard)) if writes => {
            // A watched transaction gets nil in place of a refusal, so its success does not show that the refusal has ended.
            if !(is_exec && is_watched && matches!(state(call).tie(shard), Tie::Refused)) {
                tie_by_write(call, shard);
            }
            Ok(())
        }
        // The recipe's reads are checked like writes while they are queued, so they too show that a refusal has ended.
        (Ok(()), Some(shard)) if is_exec && has_keys && !is_watched && follows_moved_only_while_queueing(call) => {
            if matches!(state(call).tie(shard), Tie::Refused) {
                *state(call).tie(shard) = Tie::None;
            }
            Ok(())
        }
        (Err(Stop::Forward), Some(shard)) => divert(call, command, args, shard),
        (Err(Stop::Error(error)), Some(shard)) => {
            call.streak.end();
            if call.routing.batch.refusals() > refusals {
                untie(call, shard);
            } else if !has_refused(call, shard) {
                // The error is the command's own. A script may have written first, and may give any code.
                if writes {
                    tie_by_write(call, shard);
                }
                return Err(Stop::Error(error));
            }
            let follows_write = follows_write_to(call, shard);
            Err(least_harmful(call, *error, follows_write, is_in_multi).into())
        }
        (other, _) => other,
    }
}

/// Forwards a command that has ended in [`Stop::Forward`]. If it cannot leave after all, it runs again, and is then redirected.
fn divert<N: Node>(call: &mut Call<N>, command: &Command<N>, args: Args, shard: u32) -> Result {
    call.streak.end();
    let Some(request) = Request::if_tied(call, command, args) else {
        untie(call, shard);
        return Err(Stop::Suspend(Suspended::Yielding));
    };
    call.drop_progress();
    forward(call, request);
    Ok(())
}

/// Whether `shard`, or its parent, has refused a command that a forwarded one could overtake.
fn has_refused<N: Node>(call: &Call<N>, shard: u32) -> bool {
    let standing = &call.routing.batch.standing;
    call.routing.forwarding.as_ref().is_some_and(|it| matches!(it.tie_of(shard), Tie::Refused))
        || (!standing.is_empty() && standing.covers(call.node.first_slot(shard)))
}

/// Whether the running command should end in [`Stop::Forward`], where it would be redirected from `shard`. Takes that shard's lock.
pub(crate) fn takes<N: Node>(call: &Call<N>, shard: u32) -> bool {
    is_tied(call, shard)
        && if call.is_in_exec() { call.transaction.is_self_contained() } else { call.command.is_some_and(has_one_slot) }
        // In a handover, a replica names its successor before that leads.
        && (call.node.lock(shard).is_some() || is_led_elsewhere(call, shard))
}

/// What to tell the library of an `error` that forwarding could not spare it.
fn least_harmful<N: Node>(call: &Call<N>, error: ErrorReply, follows_write: bool, is_transaction: bool) -> ErrorReply {
    let library = call.routing.library;
    match error {
        ErrorReply::Moved { slot, address }
            if is_transaction
                && library.stops_at_a_moved_transaction
                && is_led_elsewhere(call, call.node.shard_of(slot)) =>
        {
            route::ask(slot, &address)
        }
        error => library.unless_it_repeats(error, follows_write),
    }
}

/// Whether this node still answers for `shard`.
fn is_tied<N: Node>(call: &Call<N>, shard: u32) -> bool {
    let (library, now, is_stopping) = (call.routing.library, call.now.time, call.node.is_stopping());
    let Some(state) = &call.routing.forwarding else { return false };
    let follows_write = state.pipeline_wrote_at.is_some();
    match state.tie_of(shard) {
        Tie::Refused => false,
        // See `note_multi`.
        _ if !library.is_forwarded => {
            (call.transaction.is_open() || call.is_in_exec()) && !is_stopping && !has_refused(call, shard)
        }
        Tie::None if !library.is_always_tied => false,
        _ if follows_write || is_stopping => follows_write,
        Tie::Written(at) if !library.is_always_tied => now - at < TIE,
        _ => true,
    }
}

/// phpredis begins no more transactions once one has been redirected, so those are forwarded. It gives no name, and awaits the
/// reply to `MULTI`. Its recipe begins each connection with `UNWATCH`, and is forwarded only if the lead leaves just before `EXEC`.
pub(crate) fn note_multi<N: Node>(call: &mut Call<N>) {
    if call.routing.batch.is_lone() && !call.routing.library.is_known() && is_plain(call) {
        let is_recipe = call.transaction.heir.has_unwatched();
        call.routing.forwarding.get_or_insert_with(|| Box::new(Forwarding { is_recipe, ..Forwarding::default() }));
    }
}

/// Whether the client may be the [recipe for phpredis](note_multi).
pub(crate) fn follows_moved_only_while_queueing<N: Node>(call: &Call<N>) -> bool {
    call.routing.forwarding.as_ref().is_some_and(|it| it.is_recipe) && !call.routing.library.is_known()
}

/// Whether the open transaction has been forwarded, or can be. It is then redirected at its `EXEC`, if at all. So is any of
/// [phpredis](note_multi), which then connects again, and goes on.
pub(crate) fn takes_transaction<N: Node>(call: &Call<N>, shard: u32) -> bool {
    call.transaction.heir.is_stand_in()
        || (call.routing.forwarding.is_some()
            && !follows_moved_only_while_queueing(call)
            && is_plain(call)
            && call.transaction.is_self_contained()
            && (!call.routing.library.is_known() || is_tied(call, shard)))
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
        && is_led_elsewhere(call, shard)
        && let Some(request) = Request::if_tied(call, command, args)
    {
        return Ok(Some(request));
    }
    let only_queues = command.name == "multi" || (call.transaction.is_open() && !command.has(Flags::IMMEDIATE));
    let may_change_settings = match call.transaction.is_open() {
        true => !only_queues && slot.is_none(),
        false => matches!(command.name, "auth" | "hello" | "reset" | "readonly" | "readwrite"),
    };
    let (node, queue) = (call.node, &mut state(call).queue);
    if may_change_settings {
        queue.close_lines();
    }
    let follows = |slot| queue.covers(slot) || queue.follows_kin(node, slot, command.name == "ed.sync");
    let is_independent = only_queues || slot.is_some_and(|slot| !follows(slot));
    if queue.is_empty() || (has_room && is_independent) {
        return Ok(None);
    }
    if state(call).queue.suspended.is_none() {
        state(call).queue.suspended = Some(call.wakeups.for_suspended());
    }
    Err(Stop::Suspend(Suspended::OnErrands))
}

fn tie_by_write<N: Node>(call: &mut Call<N>, shard: u32) {
    let now = call.now.time;
    *state(call).tie(shard) = Tie::Written(now);
    state(call).note_write(shard, now);
}

/// Call when the library is told of a refusal.
fn untie<N: Node>(call: &mut Call<N>, shard: u32) {
    *state(call).tie(shard) = Tie::Refused;
    // Such a library may now drop the connection, and send again all that is unanswered on it.
    if call.routing.library.is_always_tied {
        call.node.slots().shards().for_each(|shard| *state(call).tie(shard) = Tie::Refused);
    }
}

fn is_led_elsewhere<N: Node>(call: &Call<N>, shard: u32) -> bool {
    call.node.known_leader(shard).is_some_and(|leader| call.node.other_leader(shard, call.now) == Some(leader))
}

fn forward<N: Node>(call: &mut Call<N>, request: Request) {
    let (shard, now, is_stopping) = (call.node.shard_of(request.slot), call.now.time, call.node.is_stopping());
    let (gap, state) = (call.replies.leave_gap_for_leader(), state(call));
    if request.writes {
        *state.tie(shard) = Tie::Written(now);
    }
    if request.writes && !is_stopping {
        state.note_write(shard, now);
    }
    if request.is_transaction() {
        call.transaction.end(call.node);
    }
    enqueue(call, gap, request);
}

/// Forwards a sync or a fate that has been waiting in `gap`. That wait was no hold.
pub(crate) fn forward_into<N: Node>(call: &mut Call<N>, gap: u64, mut request: Request) {
    request.hold += call.now.time - request.arrived_at;
    enqueue(call, gap, request);
    // No request may be running, so nothing else would lead to a `poll`.
    drop(call.wakeups.on_drop(Ticket::Forwarding));
}

fn enqueue<N: Node>(call: &mut Call<N>, gap: u64, mut request: Request) {
    let node = call.node;
    request.gap = gap;
    call.replies.set_awaits_leader(gap, true);
    state(call).queue.push(node, request);
}

/// Takes the leaders' replies, and sends what can be sent. Call this after requests have run, or the session was woken.
pub(crate) fn poll<N: Node>(call: &mut Call<N>) {
    if state(call).queue.is_in_use() {
        let mut queue = std::mem::take(&mut state(call).queue);
        call.command = None;
        queue.poll(call);
        state(call).queue = queue;
        crate::push::publishing::send_due(call);
    }
}

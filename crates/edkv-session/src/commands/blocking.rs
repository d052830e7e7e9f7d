//! Commands that may wait for a key, such as `BLPOP` and `XREADGROUP`.
//!
//! One that finds nothing joins its shard's queues for the keys, and is suspended. When woken, it runs again.

use std::time::Duration;

use ed_raft::{Refusal, Time};
use edkv_core::replica::{Awaited, DataCommand, Outcome, Program, Ran};
use edkv_core::waiters::KeyWait;
use edkv_store::Blocked;
use smallvec::SmallVec;

use super::data::common_slot;
use super::withheld::{Answer, conclude};
use super::{Progress, feed};
use crate::dispatch::route;
use crate::{Args, Call, Caller, Node, Result, Stop, Suspended, bad_input};

/// A longer timeout has no limit.
const LONGEST: Duration = Duration::from_secs(1 << 30);
/// About what the shard's queues take for each key of a wait, besides three copies of the key.
const BYTES_PER_KEY: usize = 1024;
/// How often a read on a `replica` address looks again. No write wakes it there.
const REPLICA_POLL: Duration = Duration::from_millis(20);

/// A command that has found nothing yet.
pub(crate) struct BlockedCommand {
    since: Time,
    deadline: Time,
    /// The node has ended the wait before its deadline.
    is_cut_short: bool,
    /// See [`Blocked::pinned`].
    pinned: Vec<(usize, Vec<u8>)>,
    /// Whether the last try found nothing, as opposed to being refused.
    found_nothing: bool,
    /// The last try that found nothing. A timeout tells the client what that try saw.
    ran: Ran,
    pub(super) memory: usize,
}

impl BlockedCommand {
    fn new(now: Time, blocked: &mut Blocked, ran: Ran) -> Self {
        let memory = blocked.wants.iter().map(|(key, _)| BYTES_PER_KEY + 3 * key.len()).sum();
        let pinned = std::mem::take(&mut blocked.pinned);
        Self {
            since: now,
            deadline: deadline(now, blocked.timeout),
            is_cut_short: false,
            pinned,
            found_nothing: true,
            ran,
            memory,
        }
    }

    /// Returns false if the command had already been timed out.
    pub(super) fn time_out(&mut self) -> bool {
        !std::mem::replace(&mut self.is_cut_short, true)
    }
}

/// When a wait ends. Without a `timeout` it never does.
pub(super) fn deadline(now: Time, timeout: Option<Duration>) -> Time {
    timeout.filter(|&timeout| timeout <= LONGEST).map_or(Time::NEVER, |timeout| now + timeout)
}

pub(crate) fn run<N: Node>(call: &mut Call<N>, command: DataCommand, args: Args) -> Result {
    if feed::is_read_by(command.spec, args) {
        return feed::read(call, args);
    }
    let slot = common_slot(command.spec.keys(args))?;
    let mut blocked = if let Some(Progress::Blocked(blocked)) = call.progress.take() { Some(blocked) } else { None };
    if let Some(blocked) = blocked.as_mut().filter(|blocked| blocked.found_nothing) {
        blocked.found_nothing = false;
        // The wait must not use up the time for which this and later commands may be held by a refusal.
        call.routing.batch.restart_clock(call.now.time);
    }
    // Nothing is taken for a client that has stopped waiting, since it may have gone.
    if let Some(blocked) = blocked.as_ref().filter(|blocked| blocked.is_cut_short || call.now.time >= blocked.deadline)
    {
        call.node.lock(call.node.shard_of(slot)).into_iter().for_each(|mut it| it.end_key_wait(call.caller.id()));
        if blocked.is_cut_short && call.routing.is_stopping {
            return Err(route::refuse(call, slot, Refusal::NotLeader(None)));
        } else if blocked.deadline == Time::NEVER {
            // A program that has set no timeout expects no nil.
            return Err(bad_input("the wait has been ended, since the node can read no more requests behind it"));
        }
        let start = call.out().len();
        call.out().nil_array();
        call.ran = blocked.ran;
        return conclude(call, slot, Answer::Final(start));
    }
    let result = try_once(call, slot, command, args, &mut blocked);
    match (&result, &mut *call.progress) {
        (Err(Stop::Suspend(_)), Some(Progress::Withheld(read))) => read.blocked = blocked,
        (Err(Stop::Suspend(_)), progress) => *progress = blocked.map(Progress::Blocked),
        _ => {}
    }
    result
}

fn try_once<N: Node>(
    call: &mut Call<N>,
    slot: u16,
    command: DataCommand,
    args: Args,
    earlier: &mut Option<Box<BlockedCommand>>,
) -> Result {
    let (writes, mut args) = (command.spec.writes, SmallVec::<[_; 8]>::from_slice(args));
    earlier.iter().flat_map(|earlier| &earlier.pinned).for_each(|(at, arg)| args[*at] = arg);
    let (mut shard, start) = (route::enter(call, slot, writes)?, call.out().len());
    let served = route::run_on(call, &mut shard, writes, Program::One(command, &args, None));
    drop(args);
    if let Ok(Outcome::Blocked(mut blocked)) = served {
        let ran = call.ran;
        let state = earlier.get_or_insert_with(|| Box::new(BlockedCommand::new(call.now.time, &mut blocked, ran)));
        (state.found_nothing, state.ran) = (true, ran);
        if call.is_on_replica() {
            let until = state.deadline.min(call.now.time + REPLICA_POLL);
            return Err(route::suspend(call, &mut shard, Awaited::Deadline, until));
        }
        let wait =
            KeyWait { client: call.caller.id(), since: state.since, until: state.deadline, wants: blocked.wants };
        shard.begin_key_wait(wait, call.wakeups.for_suspended());
        return Err(Stop::Suspend(Suspended::OnShard { shard: shard.number() }));
    }
    // A client that flow control holds keeps its turn, or every other client would be woken, only to be held too.
    if served.is_ok() {
        shard.end_key_wait(call.caller.id());
    }
    let outcome = route::leave(call, shard, slot, served)?;
    super::data::finish(call, slot, start, outcome)
}

//! Commands that may wait for a key, such as `BLPOP` and `XREADGROUP`.
//!
//! One that finds nothing joins its shard's queues for the keys, and is suspended. When woken, it runs again.
//!
//! Most libraries' timeouts run on during that wait, and a library that times out misses the job that its command has taken. So
//! a durable job is taken only in the first half of the [budget](crate::dispatch::budget) that began with the request. After
//! that the library is told to send the command again, and the queue keeps the job for the command's turn.

use std::time::Duration;

use ed_raft::{Refusal, Time};
use edkv_core::replica::{Awaited, DataCommand, IfNew, Outcome, Program, Ran, Shard};
use edkv_core::waiters::KeyWait;
use edkv_store::{Blocked, Want};
use smallvec::SmallVec;

use super::data::common_slot;
use super::withheld::{Answer, conclude};
use super::{Progress, feed};
use crate::dispatch::route;
use crate::{Args, Call, Caller, Node, Result, Stop, Suspended, bad_input};

/// A longer timeout has no limit.
const LONGEST: Duration = Duration::from_secs(1 << 30);
/// About what the shard's queues take for each key of a wait, besides four copies of the key.
const BYTES_PER_KEY: usize = 1024;
/// How often a read on a `replica` address looks again. No write wakes it there.
const REPLICA_POLL: Duration = Duration::from_millis(20);
/// How often a command with an id looks whether another copy of it has taken a job. That wakes nobody.
const ID_POLL: Duration = Duration::from_millis(500);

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
    /// When the request arrived, if the library's timeout has been running since.
    timed_from: Option<Time>,
    /// See [`Blocked::wants`]. Empty without `timed_from`.
    wants: Vec<(Box<[u8]>, Want)>,
    pub(super) memory: usize,
}

impl BlockedCommand {
    fn new<N: Node>(call: &Call<N>, blocked: &mut Blocked) -> Self {
        let (now, budget) = (call.now.time, call.budget());
        let is_timed = budget.deadline != Time::NEVER && !call.routing.library.blocks_without_timeout;
        let memory = blocked.wants.iter().map(|(key, _)| BYTES_PER_KEY + 4 * key.len()).sum();
        let pinned = std::mem::take(&mut blocked.pinned);
        Self {
            since: now,
            deadline: deadline(now, blocked.timeout),
            is_cut_short: false,
            pinned,
            found_nothing: true,
            ran: call.ran,
            timed_from: is_timed.then_some(budget.arrived),
            wants: if is_timed { blocked.wants.clone() } else { Vec::new() },
            memory,
        }
    }

    /// Whether the command would take a job from `shard` with under half of its budget left.
    fn is_late_for_job<N: Node>(&self, call: &Call<N>, shard: &Shard) -> bool {
        self.timed_from.is_some_and(|arrived| call.budget_from(arrived).is_half_spent(call.now.time))
            && !call.is_silent()
            && shard.writable(call.now).is_ok()
            && self.wants.iter().any(|(key, want)| shard.store().supply(key, want) > 0)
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
    let timed_from = if let Some(Progress::Blocked(blocked)) = call.progress { blocked.timed_from } else { None };
    let result = run_on_keys(call, command, args);
    let has_ended = !matches!(result, Err(Stop::Suspend(_)));
    if let Some(arrived) = timed_from.filter(|_| has_ended && call.routing.library.times_whole_pipelines) {
        call.routing.batch.count_from(arrived);
    }
    result
}

fn run_on_keys<N: Node>(call: &mut Call<N>, command: DataCommand, args: Args) -> Result {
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
        // With an id, the nil is logged, or a late copy of the command would take a job for nobody.
        let Some(once) = &mut call.routing.once else {
            let start = call.out().len();
            call.out().nil_array();
            call.ran = blocked.ran;
            return conclude(call, slot, Answer::Final(start));
        };
        once.if_new = IfNew::TimeOut;
    }
    let result = try_once(call, slot, command, args, &mut blocked);
    match (&result, &mut *call.progress) {
        (Err(Stop::Suspend(_)), Some(Progress::Withheld(read))) => read.blocked = blocked,
        (Err(Stop::Suspend(_) | Stop::Forward), progress) => *progress = blocked.map(Progress::Blocked),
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
    let may_wait = || writes && route::may_wait_for_durability(call, &shard, Some((command, &args)));
    let timed_from = earlier.as_ref().and_then(|it| it.timed_from).filter(|_| may_wait());
    if timed_from.is_some() && earlier.as_ref().is_some_and(|it| it.is_late_for_job(call, &shard)) {
        drop(shard);
        return Err(route::ask_for_retry(call, slot));
    }
    let served = route::run_on(call, &mut shard, writes, Program::One(command, &args, None));
    drop(args);
    if let Ok(Outcome::Blocked(mut blocked)) = served {
        let state = earlier.get_or_insert_with(|| Box::new(BlockedCommand::new(call, &mut blocked)));
        (state.found_nothing, state.ran) = (true, call.ran);
        if call.is_on_replica() {
            let until = state.deadline.min(call.now.time + REPLICA_POLL);
            return Err(route::suspend(call, &mut shard, Awaited::Deadline, until));
        }
        let next_look = if call.routing.once.is_some() { call.now.time + ID_POLL } else { Time::NEVER };
        let until = state.deadline.min(next_look);
        let wait = KeyWait { client: call.caller.id(), since: state.since, until, wants: blocked.wants };
        shard.begin_key_wait(wait, call.wakeups.for_suspended());
        return Err(Stop::Suspend(Suspended::OnShard { shard: shard.number() }));
    }
    // A client that flow control holds keeps its turn, or every other client would be woken, only to be held too.
    if served.is_ok() {
        shard.end_key_wait(call.caller.id());
    }
    let outcome = route::leave(call, shard, slot, served)?;
    let Some(arrived) = timed_from else { return super::data::finish(call, slot, start, outcome) };
    // Only this command's own wait for durability counts from its arrival.
    let woken_at = call.budget().arrived;
    call.routing.batch.count_from(arrived);
    let result = super::data::finish(call, slot, start, outcome);
    call.routing.batch.count_from(woken_at);
    result
}

//! Counts and times a session's commands, with no clock read and no lock for each command.
//!
//! A *run* is one call of [`Session::run`]. The connection times each run anyway, to balance its threads. During a run
//! the session counts in plain fields, and afterwards adds those to its thread's [`ThreadCounts`]. The run's time is
//! divided evenly among the run's commands.
//!
//! The slow log uses the same timing. A run ends as soon as it has taken a few milliseconds, so a slow command is always
//! the last of its run. Only a pause of the whole thread within a [lull](edkv_session::Lull) may be put down to a later
//! command. A command is timed alone only if it was blocked, or if the threshold has been lowered.
//!
//! A few commands are [sampled](super::sampling), and so *observed*: timed alone, and reported by the session. A monitor or
//! a lowered threshold has every command of a run observed.

use std::time::Duration;

use ed_raft::Time;
use edkv_session::{Attempt, Observed};
use edkv_store::Lookups;
use smallvec::SmallVec;

use super::sampling::{Countdown, period_for};
use super::{Call, Caller, Context, Session, monitor};
use crate::clock;
use crate::observe::clients::{Activity, Client};
use crate::observe::metrics::Metrics;
use crate::observe::samples::Sample;
use crate::observe::slowlog::DEFAULT_THRESHOLD;
use crate::observe::traffic::ThreadCounts;

/// The errors by which a command is turned away before it runs. Redis counts these as `rejected_calls`.
const REJECTIONS: [&str; 6] = ["MOVED", "TRYAGAIN", "CLUSTERDOWN", "CROSSSLOT", "NOPERM", "OOM"];

pub(super) struct Counting {
    pub(super) thread: &'static ThreadCounts,
    /// The name of the running command, or else of the latest.
    command: &'static str,
    /// This run's latest calls in a row, all of `command`.
    streak: u64,
    /// This run's earlier calls of each command. Bounded by the table of commands.
    calls: SmallVec<[(&'static str, u64); 2]>,
    pub(super) lookups: Lookups,
    /// When the next command to finish was first tried, if that command is timed alone.
    started: Option<Time>,
    /// The offset in the input of the run's last request, unless that request was timed alone.
    last_request: Option<usize>,
    /// Whether `thread`, or an earlier one, counts this session as blocked.
    is_blocked: bool,
    countdown: Countdown,
    audience: Audience,
    /// The running command, if it is observed. Otherwise an earlier one.
    observation: Observation,
}

/// Who wants to know of every command in this run.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Audience {
    /// The slow log's threshold is too low for the timing of whole runs.
    has_slowlog: bool,
    has_monitors: bool,
    /// The monitors' allowance had run out when the run began.
    is_unmonitored: bool,
}

#[derive(Default)]
struct Observation {
    began: Time,
    /// See [`Countdown::take_weight`].
    weight: u32,
    is_rejected: bool,
}

impl Counting {
    pub(super) fn new(thread: &'static ThreadCounts) -> Self {
        let (calls, lookups, started, last_request, is_blocked, audience, observation) = Default::default();
        let countdown = Countdown::new(1, fastrand::u64(..));
        Self {
            thread,
            command: "NULL",
            streak: 0,
            calls,
            lookups,
            started,
            last_request,
            is_blocked,
            countdown,
            audience,
            observation,
        }
    }

    pub(super) fn move_to(&mut self, thread: &'static ThreadCounts) {
        self.thread = thread;
        self.countdown.set_period(period_for(thread.lock().recent_rate(clock::boot_time())));
    }

    #[inline]
    pub(super) fn begin_run(&mut self, Metrics { slowlog, monitors, .. }: &Metrics) {
        let (has_slowlog, has_monitors) = (slowlog.threshold() < DEFAULT_THRESHOLD, monitors.has_any());
        let is_unmonitored = has_monitors && !monitors.has_allowance();
        let audience = Audience { has_slowlog, has_monitors, is_unmonitored };
        if audience != self.audience {
            self.audience = audience;
            self.countdown.stop_at_each(has_slowlog || (has_monitors && !is_unmonitored));
        }
    }

    #[inline(always)]
    pub(super) fn observes_next(&mut self) -> bool {
        let is_observed = self.countdown.tick();
        if is_observed {
            self.begin_observation();
        }
        is_observed
    }

    #[cold]
    #[inline(never)]
    fn begin_observation(&mut self) {
        let (weight, began) = (self.countdown.take_weight(), clock::boot_time());
        self.observation = Observation { began, weight, is_rejected: false };
        if self.audience.has_slowlog {
            self.started.get_or_insert(began);
        }
    }

    pub(super) fn observe(&self, Context { metrics, host, .. }: &Context, client: &Client, observed: &Observed) {
        let Observation { began, weight, is_rejected: false } = self.observation else { return };
        if weight > 0 {
            let (at, &Observed { name: command, keys, request_bytes, reply_bytes, .. }) =
                (clock::boot_time(), observed);
            let (client, latency, running) = (client.id, at - self.started.unwrap_or(began), at - began);
            let sample = Sample { at, weight, client, command, keys, latency, running, request_bytes, reply_bytes };
            metrics.samples.add(&sample);
            // Moving a lead would not move the reads from replicas.
            if let Some(slot) = sample.slot().filter(|_| !observed.is_on_replica) {
                host.cluster.detector.note_traffic(host.cluster.shard_of(slot), weight.into());
            }
        }
        if self.audience.has_monitors && !self.audience.is_unmonitored {
            match metrics.monitors.has_allowance() {
                true => monitor::show(&metrics.monitors, host.cluster, client, observed),
                false => self.thread.lock().unmonitored += 1,
            }
        }
    }

    #[inline]
    pub(super) fn begin_command(&mut self, name: &'static str) {
        if !std::ptr::eq(name, self.command) {
            self.end_streak();
            self.command = name;
        }
    }

    #[inline(never)]
    fn end_streak(&mut self) {
        let (name, streak) = (self.command, std::mem::take(&mut self.streak));
        match self.calls.iter_mut().find(|(known, _)| std::ptr::eq(*known, name)) {
            Some((_, calls)) => *calls += streak,
            None if streak > 0 => self.calls.push((name, streak)),
            None => {}
        }
    }

    /// Counts a call of the running command.
    #[inline]
    pub(super) fn count_call(&mut self) {
        self.streak += 1;
    }

    /// Counts a request that was answered at once with an error whose first word is `code`.
    #[cold]
    pub(super) fn count_error(&mut self, command: Option<&'static str>, code: &str) {
        let mut counts = self.thread.lock();
        counts.count_errors(code, 1);
        match command {
            Some(command) if REJECTIONS.contains(&code) => {
                counts.command(command).rejected += 1;
                self.observation.is_rejected = true;
            }
            Some(command) => {
                counts.command(command).failed += 1;
                self.count_call();
            }
            None => {}
        }
    }

    /// Counts the error of a command that waited, and so has been counted as a call.
    pub(super) fn count_late_error(&self, name: &'static str, code: &str) {
        let mut counts = self.thread.lock();
        counts.count_errors(code, 1);
        counts.command(name).failed += 1;
    }

    /// Call after each try of the request at `offset` of the input. Returns how long the request took, if it has finished
    /// and was timed alone.
    #[inline]
    pub(super) fn end_attempt(&mut self, offset: usize, now: Time, attempt: Attempt) -> Option<Duration> {
        self.last_request = None;
        match (attempt, self.started.take()) {
            (Attempt::Finished, None) => self.last_request = Some(offset),
            (Attempt::Finished, Some(started)) => return Some(clock::now().time - started),
            (Attempt::Suspended, started) => self.started = started.or(Some(now)),
            // As in Redis, the time for which `XREAD` blocks does not make it slow.
            (Attempt::AwaitsData, _) => {}
        }
        None
    }

    #[inline]
    pub(super) fn set_blocked(&mut self, is_blocked: bool) {
        if std::mem::replace(&mut self.is_blocked, is_blocked) != is_blocked {
            self.thread.lock().blocked_clients += if is_blocked { 1 } else { -1 };
        }
    }
}

/// Call after each [`Session::run`], with the input that the run `consumed`, and before any reply is sent.
#[inline]
pub(crate) fn count_run(session: &mut Session, consumed: &[u8], took: Duration) {
    let (is_blocked, is_in_multi, now) = (session.is_blocked(), session.is_in_multi(), session.now());
    let caller = &mut session.caller;
    if consumed.is_empty() && is_blocked == caller.counting.is_blocked {
        return;
    }
    caller.counting.set_blocked(is_blocked);
    if let Some(offset) = caller.counting.last_request.take() {
        caller.log_if_slow(&consumed[offset..], now, took);
    }
    publish_run(caller, now.time, consumed.len(), took, is_in_multi);
}

/// Publishes the counts of the run so far, for a command that is about to show them.
pub(super) fn publish(call: &mut Call) {
    publish_run(call.caller, call.now.time, 0, Duration::ZERO, false);
}

/// Lets other threads see this run's counts, and this connection's state.
#[inline]
fn publish_run(caller: &mut Caller, now: Time, input_bytes: usize, took: Duration, is_in_multi: bool) {
    let Counting { thread, command, streak, calls, lookups, is_blocked, countdown, audience, .. } =
        &mut caller.counting;
    let (streak, mut nanos, mut counts) = (std::mem::take(streak), took.as_nanos() as u64, thread.lock());
    let mut all_calls = streak;
    if !calls.is_empty() {
        all_calls += calls.iter().map(|(_, calls)| calls).sum::<u64>();
        let nanos_each = nanos / all_calls;
        for (name, calls) in std::mem::take(calls) {
            counts.count_calls(name, calls, calls * nanos_each, now);
        }
        nanos = streak * nanos_each;
    }
    if streak > 0 {
        counts.count_calls(command, streak, nanos, now);
    }
    counts.lookups += std::mem::take(lookups);
    counts.input_bytes += input_bytes as u64;
    if audience.is_unmonitored {
        counts.unmonitored += all_calls;
    }
    countdown.set_period(period_for(counts.recent_rate(now)));
    drop(counts);
    caller.client.usage.commands.add(all_calls);
    caller.client.usage.input_bytes.add(input_bytes as u64);
    *caller.client.activity.lock() = Activity { at: now, command, is_blocked: *is_blocked, is_in_multi };
}

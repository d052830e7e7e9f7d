//! Counts and times a session's commands, with no clock read and no lock for each command.
//!
//! A *run* is one call of [`Session::run`]. The connection times each run anyway, to balance its threads. During a run
//! the session counts in plain fields, and afterwards adds those to its thread's [`ThreadCounts`]. The run's time is
//! divided evenly among the run's commands.
//!
//! The histograms and the slow log use [the same timing](super::timing). A run ends as soon as it has taken a few milliseconds, so a slow command is always
//! the last of its run. Only a pause of the whole thread within a [lull](edkv_session::Lull) may be put down to a later
//! command. A command is timed alone only if it was blocked, if its reply is withheld, or if the threshold has been
//! lowered.
//!
//! A few commands are [sampled](super::sampling), and so *observed*: timed alone, and reported by the session. A monitor or
//! a lowered threshold has every command of a run observed.

use std::time::Duration;

use ed_raft::Time;
use edkv_core::replica::Now;
use edkv_session::{Attempt, Flags, Node, Observed};
use edkv_store::Lookups;
use edkv_wire::slow::Parts;
use smallvec::SmallVec;

use super::sampling::{Countdown, period_for};
use super::timing::{Behind, Stopwatch, Withheld, micros};
use super::{Call, Caller, Context, Session, monitor, slowlog};
use crate::clock;
use crate::observe::clients::{Activity, Client};
use crate::observe::latency::Awaited;
use crate::observe::metrics::Metrics;
use crate::observe::samples::Sample;
use crate::observe::slowlog::{DEFAULT_THRESHOLD_MICROS, SlowLog};
use crate::observe::traffic::ThreadCounts;
use crate::state::Cluster;

/// The errors by which a command is turned away before it runs. Redis counts these as `rejected_calls`.
const REJECTIONS: [&str; 6] = ["MOVED", "TRYAGAIN", "CLUSTERDOWN", "CROSSSLOT", "NOPERM", "OOM"];

pub(super) struct Counting {
    pub(super) thread: &'static ThreadCounts,
    /// The name of the running command, or else of the latest.
    command: &'static str,
    /// This run's latest calls in a row, all of `command`.
    streak: Calls,
    /// This run's earlier calls of each command. Bounded by the table of commands.
    calls: SmallVec<[(&'static str, Calls); 2]>,
    pub(super) lookups: Lookups,
    pub(super) stopwatch: Stopwatch,
    /// The offset in the input of the run's last request, unless that request was timed alone.
    last_request: Option<usize>,
    pub(super) withheld: Withheld,
    /// Whether `thread`, or an earlier one, counts this session as blocked.
    is_blocked: bool,
    countdown: Countdown,
    audience: Audience,
    /// The running command, if it is observed. Otherwise an earlier one.
    observation: Observation,
}

#[derive(Clone, Copy, Default)]
struct Calls {
    all: u64,
    /// Those that are [`Withheld`], and so have no latency yet.
    withheld: u64,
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
        let (calls, lookups, stopwatch, last_request, is_blocked, audience, observation) = Default::default();
        let countdown = Countdown::new(1, fastrand::u64(..));
        Self {
            thread,
            command: "NULL",
            streak: Calls::default(),
            calls,
            lookups,
            stopwatch,
            last_request,
            withheld: Withheld::default(),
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
        let (has_slowlog, has_monitors) = (slowlog.threshold() < DEFAULT_THRESHOLD_MICROS, monitors.has_any());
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
            self.stopwatch.start(began);
        }
    }

    pub(super) fn observe(&self, Context { metrics, host, lanes, .. }: &Context, client: &Client, observed: &Observed) {
        let Observation { began, weight, is_rejected: false } = self.observation else { return };
        if weight > 0 {
            let (at, &Observed { name: command, keys, request_bytes, reply_bytes, .. }) =
                (clock::boot_time(), observed);
            let (client, latency, running) = (client.id, at - self.stopwatch.first_try().unwrap_or(began), at - began);
            let sample = Sample { at, weight, client, command, keys, latency, running, request_bytes, reply_bytes };
            metrics.samples.add(&sample);
            // Moving a lead would not move the reads from replicas.
            if let Some(slot) = sample.slot().filter(|_| !observed.is_on_replica) {
                let shard = host.cluster.shard_of(slot);
                host.cluster.detector.note_traffic(shard, weight.into());
                lanes.note_traffic(shard, weight);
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
            Some((_, calls)) => {
                *calls = Calls { all: calls.all + streak.all, withheld: calls.withheld + streak.withheld }
            }
            None if streak.all > 0 => self.calls.push((name, streak)),
            None => {}
        }
    }

    /// Counts a call of the running command.
    #[inline]
    pub(super) fn count_call(&mut self) {
        self.streak.all += 1;
    }

    /// Counts a request that was answered at once with an error whose first word is `code`.
    #[cold]
    pub(super) fn count_error(&mut self, command: Option<&'static str>, code: &str) {
        let mut counts = self.thread.lock();
        counts.count_errors(code, 1);
        match command {
            Some(command) if REJECTIONS.contains(&code) => {
                counts.command(command).rejected += 1;
                let now = clock::boot_time();
                counts.latencies(command, Awaited::Nothing).record(now.0 - self.stopwatch.arrival(now).0, 1);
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

    /// Call after each try of the request at `offset` of `input`.
    #[inline]
    pub(super) fn end_attempt(&mut self, log: Logger, (input, offset): (&[u8], usize), now: Now, attempt: Attempt) {
        self.last_request = Some(offset);
        if attempt != Attempt::Finished || self.stopwatch.first_try().is_some() {
            self.time_attempt(log, &input[offset..], now, attempt);
        }
    }

    /// Times the request at the start of `input` alone, if it needs that.
    #[inline(never)]
    fn time_attempt(&mut self, log: Logger, input: &[u8], now: Now, attempt: Attempt) {
        let (offset, tried) = (self.last_request.take(), now.time.max(self.observation.began));
        let kept_behind = match attempt {
            Attempt::Suspended => return self.stopwatch.suspend(tried, false),
            Attempt::AwaitsDurability => return self.stopwatch.suspend(tried, true),
            Attempt::AwaitsData => return,
            Attempt::Finished => None,
            Attempt::Withheld { waits, is_forwarded } => {
                let behind = Behind { waits, is_forwarded };
                // A rejected request is no call, and its latency has been counted.
                if self.streak.withheld < self.streak.all {
                    self.streak.withheld += 1;
                    self.withheld.add(self.command, self.stopwatch.arrival(tried), behind);
                }
                Some(behind).filter(|&behind| self.withheld.wants(behind))
            }
        };
        if kept_behind.is_none() && self.stopwatch.first_try().is_none() {
            return self.last_request = offset;
        }
        let ended = clock::boot_time();
        let parts = self.stopwatch.stop(tried, ended);
        match kept_behind
            .and_then(|behind| Some((behind, slowlog::entry(log.cluster, log.client, input, now, ended, parts)?)))
        {
            Some((behind, entry)) => self.withheld.keep(behind, entry),
            None => log.log_if_slow(input, now, ended, parts),
        }
    }

    /// Ends the time of the requests whose replies were withheld until so many waits had `ended`.
    #[inline]
    pub(super) fn release(&mut self, ended: u64, now: Time, slowlog: &SlowLog) {
        if !self.withheld.is_empty() {
            self.withheld.release(ended, now, self.thread, slowlog);
        }
    }

    #[inline]
    pub(super) fn set_blocked(&mut self, is_blocked: bool) {
        if std::mem::replace(&mut self.is_blocked, is_blocked) != is_blocked {
            self.thread.lock().blocked_clients += if is_blocked { 1 } else { -1 };
        }
    }
}

/// Where one client's slow requests go.
#[derive(Clone, Copy)]
pub(super) struct Logger<'a> {
    pub(super) slowlog: &'a SlowLog,
    pub(super) cluster: &'a Cluster,
    pub(super) client: &'a Client,
}

impl Logger<'_> {
    /// `input` starts with a request that was answered at `ended`.
    #[cold]
    fn log_if_slow(self, input: &[u8], now: Now, ended: Time, parts: Parts) {
        if self.slowlog.admits(&parts, false, ended)
            && let Some(entry) = slowlog::entry(self.cluster, self.client, input, now, ended, parts)
        {
            self.slowlog.add(entry);
        }
    }
}

/// The label `kind` of a command's latency. Alerts on puts must leave out the writes that wait by design.
pub(crate) fn kind_of(command: &str, awaited: Awaited) -> &'static str {
    match awaited {
        Awaited::Leader => "forwarded",
        Awaited::Durability => "durable",
        Awaited::Nothing if slowlog::is_sync(command) => "durable",
        Awaited::Nothing if Context::table().named(command.as_bytes()).is_some_and(|it| it.has(Flags::WRITE)) => "put",
        Awaited::Nothing => "other",
    }
}

/// Call after each [`Session::run`], with the input that the run `consumed`, and before any reply is sent.
#[inline]
pub(crate) fn count_run(session: &mut Session, consumed: &[u8], took: Duration, ended: Time) {
    let (is_blocked, is_in_multi, now) = (session.is_blocked(), session.is_in_multi(), session.now());
    let (awaits_data, ended_waits, caller) = (session.awaits_data(), session.ended_waits(), &mut session.caller);
    let slowlog = &caller.context.metrics.slowlog;
    caller.counting.release(ended_waits, ended, slowlog);
    if !consumed.is_empty() || is_blocked != caller.counting.is_blocked {
        caller.counting.set_blocked(is_blocked);
        caller.counting.stopwatch.end_run(ended);
        let latency = ended.0.saturating_sub(caller.counting.stopwatch.arrival(now.time).0);
        if let Some(offset) = caller.counting.last_request.take()
            && latency / 1000 >= slowlog.threshold()
        {
            let (queued_micros, running_micros) = ((latency / 1000).saturating_sub(micros(took)), micros(took));
            let parts = Parts { queued_micros, running_micros, ..Parts::default() };
            Logger { slowlog, cluster: caller.context.host.cluster, client: &caller.client }.log_if_slow(
                &consumed[offset..],
                now,
                ended,
                parts,
            );
        }
        publish_run(caller, now.time, consumed.len(), (took, latency), is_in_multi);
    }
    if awaits_data {
        caller.counting.stopwatch.await_data();
    }
}

/// Publishes the counts of the run so far, for a command that is about to show them.
pub(super) fn publish(call: &mut Call) {
    let now = call.now.time;
    let latency = now.0 - call.caller.counting.stopwatch.arrival(now).0;
    publish_run(call.caller, now, 0, (Duration::ZERO, latency), false);
}

/// Lets other threads see this run's counts, and this connection's state. The `latency` is in nanoseconds.
#[inline]
fn publish_run(
    caller: &mut Caller,
    now: Time,
    input_bytes: usize,
    (took, latency): (Duration, u64),
    is_in_multi: bool,
) {
    let Counting { thread, command, streak, calls, lookups, is_blocked, countdown, audience, .. } =
        &mut caller.counting;
    let (streak, mut nanos, mut counts) = (std::mem::take(streak), took.as_nanos() as u64, thread.lock());
    let mut all_calls = streak.all;
    if !calls.is_empty() {
        all_calls += calls.iter().map(|(_, calls)| calls.all).sum::<u64>();
        let nanos_each = nanos / all_calls;
        for (name, Calls { all, withheld }) in std::mem::take(calls) {
            counts.count_calls(name, all, all * nanos_each, now).record(latency, all - withheld);
        }
        nanos = streak.all * nanos_each;
    }
    if streak.all > 0 {
        counts.count_calls(command, streak.all, nanos, now).record(latency, streak.all - streak.withheld);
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

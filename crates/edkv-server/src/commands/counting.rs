//! Counts and times a session's commands, with no clock read and no lock for each command.
//!
//! A *run* is one call of [`Session::run`]. The connection times each run anyway, to balance its threads. During a run
//! the session counts in plain fields, and afterwards adds those to its thread's [`ThreadCounts`]. The run's time is
//! divided evenly among the run's commands.
//!
//! The slow log uses the same timing. A run ends as soon as it has taken a few milliseconds, so a slow command is always
//! the last of its run. A command is timed alone only if it was blocked, or if the threshold has been lowered.

use std::time::Duration;

use ed_raft::Time;
use edkv_store::Lookups;
use smallvec::SmallVec;

use super::Session;
use super::table::Command;
use crate::clock;
use crate::observe::clients::Activity;
use crate::observe::slowlog::DEFAULT_THRESHOLD;
use crate::observe::traffic::ThreadCounts;

/// The errors by which a command is turned away before it runs. Redis counts these as `rejected_calls`.
const REJECTIONS: [&str; 6] = ["MOVED", "TRYAGAIN", "CLUSTERDOWN", "CROSSSLOT", "NOPERM", "OOM"];

pub(super) struct Counting {
    pub(super) thread: &'static ThreadCounts,
    /// The name of the running command, or else of the latest.
    pub(super) command: &'static str,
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
}

impl Counting {
    pub(super) fn new(thread: &'static ThreadCounts) -> Self {
        let (calls, lookups, started, last_request, is_blocked) = Default::default();
        Self { thread, command: "NULL", streak: 0, calls, lookups, started, last_request, is_blocked }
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

    /// Counts a request that was answered at once with the encoded error `reply`.
    #[cold]
    pub(super) fn count_error(&mut self, command: Option<&Command>, reply: &[u8]) {
        let (kind, mut counts) = (kind_of(reply), self.thread.lock());
        counts.count_errors(kind, 1);
        match command {
            Some(command) if REJECTIONS.contains(&kind) => counts.command(command.name).rejected += 1,
            Some(command) => {
                counts.command(command.name).failed += 1;
                self.count_call();
            }
            None => {}
        }
    }

    /// Counts the encoded error `reply` of a command that waited, and so has been counted as a call.
    pub(super) fn count_late_error(&self, name: &'static str, reply: &[u8]) {
        let mut counts = self.thread.lock();
        counts.count_errors(kind_of(reply), 1);
        counts.command(name).failed += 1;
    }

    #[inline]
    pub(super) fn start_timing(&mut self) {
        self.started.get_or_insert_with(|| clock::now().time);
    }

    #[inline]
    pub(super) fn set_blocked(&mut self, is_blocked: bool) {
        if std::mem::replace(&mut self.is_blocked, is_blocked) != is_blocked {
            self.thread.lock().blocked_clients += if is_blocked { 1 } else { -1 };
        }
    }
}

fn kind_of(error: &[u8]) -> &str {
    let word = error.get(1..).and_then(|text| text.split(|byte| !byte.is_ascii_uppercase()).next());
    word.and_then(|word| str::from_utf8(word).ok()).unwrap_or_default()
}

impl Session {
    /// Whether the slow log's threshold is too low for the timing of whole runs.
    pub(super) fn must_time_each_command(&self) -> bool {
        self.context.metrics.slowlog.threshold() < DEFAULT_THRESHOLD
    }

    /// Call after each try of the request at `offset` of `input`.
    #[inline]
    pub(super) fn time_request(&mut self, input: &[u8], offset: usize) {
        if self.is_blocked || self.counting.started.is_some() {
            self.time_alone(&input[offset..]);
        } else {
            self.counting.last_request = Some(offset);
        }
    }

    #[cold]
    fn time_alone(&mut self, input: &[u8]) {
        self.counting.last_request = None;
        if self.awaits_changes() {
            // As in Redis, the time for which `XREAD` blocks does not make it slow.
            self.counting.started = None;
        } else if self.is_blocked {
            self.counting.started.get_or_insert(self.now.time);
        } else if let Some(started) = self.counting.started.take() {
            self.log_if_slow(input, clock::now().time - started);
        }
    }

    /// Call after each [`Self::run`], with the input that the run `consumed`, and before any reply is sent.
    #[inline]
    pub(crate) fn count_run(&mut self, consumed: &[u8], took: Duration) {
        let is_blocked = (self.is_blocked && !self.is_yielding) || self.replies.has_waits();
        if consumed.is_empty() && is_blocked == self.counting.is_blocked {
            return;
        }
        self.counting.set_blocked(is_blocked);
        if let Some(offset) = self.counting.last_request.take() {
            self.log_if_slow(&consumed[offset..], took);
        }
        self.publish_counts(consumed.len(), took);
    }

    /// Lets other threads see this run's counts, and this session's state.
    #[inline]
    pub(super) fn publish_counts(&mut self, input_bytes: usize, took: Duration) {
        let Counting { thread, command, streak, calls, lookups, is_blocked, .. } = &mut self.counting;
        let (streak, mut nanos, mut counts) = (std::mem::take(streak), took.as_nanos() as u64, thread.lock());
        if !calls.is_empty() {
            let nanos_each = nanos / (streak + calls.iter().map(|(_, calls)| calls).sum::<u64>());
            for (name, calls) in std::mem::take(calls) {
                counts.count_calls(name, calls, calls * nanos_each, self.now.time);
            }
            nanos = streak * nanos_each;
        }
        if streak > 0 {
            counts.count_calls(command, streak, nanos, self.now.time);
        }
        counts.lookups += std::mem::take(lookups);
        counts.input_bytes += input_bytes as u64;
        drop(counts);
        let is_in_multi = self.transaction.is_open();
        *self.client.activity.lock() = Activity { at: self.now.time, command, is_blocked: *is_blocked, is_in_multi };
    }
}

//! Counts of what clients have asked for, for `INFO` and `/metrics`.
//!
//! Each event loop has its own [`Counts`], so counting shares no cache line between threads. A reader adds them up.

use std::collections::BTreeMap;
use std::thread::ThreadId;

use ed_raft::Time;
use edkv_store::Lookups;
use parking_lot::{Mutex, MutexGuard};

use super::latency::{Awaited, Latencies};

const NANOS_PER_SECOND: u64 = 1_000_000_000;
/// The first words of edkv's own errors.
const OWN_ERRORS: &str = "ASK BUSYGROUP BUSYKEY CLUSTERDOWN CROSSSLOT DISKFULL ERR EXECABORT INVALIDOBJ LOADING LOST MOVED \
                          NOAUTH NOGROUP NOPERM NOPROTO NOSCRIPT NOTBUSY OOM READONLY SPLIT STALE TIMEOUT TRYAGAIN \
                          UNKNOWN WRONGCLUSTER WRONGPASS WRONGTYPE";

#[derive(Default)]
pub(crate) struct Traffic {
    /// Bounded by the number of event loops.
    threads: Mutex<Vec<(ThreadId, &'static ThreadCounts)>>,
}

/// Only a reader of the totals ever contends for the lock.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct ThreadCounts(Mutex<Counts>);

#[derive(Debug, Default)]
pub(crate) struct Counts {
    /// Bounded by the table of commands.
    pub(crate) commands: Vec<(&'static str, CommandCounts)>,
    /// For each of `commands`, by what was [`Awaited`]. Apart from those, so that the search for a command stays short.
    latencies: Vec<[Latencies; 3]>,
    /// Error replies, by their first word. A script may have made that word from a value.
    pub(crate) errors: BTreeMap<String, u64>,
    pub(crate) lookups: Lookups,
    pub(crate) input_bytes: u64,
    pub(crate) output_bytes: u64,
    /// Connections that are blocked or waiting. One thread's part is negative if a connection moved there meanwhile.
    pub(crate) blocked_clients: i64,
    /// Commands that ran while the monitors had no allowance left.
    pub(crate) unmonitored: u64,
    /// The calls in the latest even second and in the latest odd one, each with the number of that second.
    recent_calls: [(u64, u64); 2],
}

/// As in Redis, `calls` includes the commands that `failed`, but not those that were `rejected` before they ran.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct CommandCounts {
    pub(crate) calls: u64,
    pub(crate) nanos: u64,
    pub(crate) rejected: u64,
    pub(crate) failed: u64,
}

impl Traffic {
    pub(crate) fn for_this_thread(&self) -> &'static ThreadCounts {
        let (me, mut threads) = (std::thread::current().id(), self.threads.lock());
        threads.iter().find(|(thread, _)| *thread == me).map(|&(_, counts)| counts).unwrap_or_else(|| {
            let counts = &*Box::leak(Box::default());
            threads.push((me, counts));
            counts
        })
    }

    /// The sum over all threads, with the commands in the order of their names.
    pub(crate) fn totals(&self) -> Counts {
        let mut totals = Counts::default();
        self.threads.lock().iter().for_each(|(_, counts)| totals.add(&counts.lock()));
        let mut rows = Vec::from_iter(totals.commands.drain(..).zip(totals.latencies.drain(..)));
        rows.sort_unstable_by_key(|&((name, _), _)| name);
        (totals.commands, totals.latencies) = rows.into_iter().unzip();
        totals
    }

    /// The calls in the last whole second.
    pub(crate) fn calls_per_second(&self, now: Time) -> u64 {
        let wanted = (now.0 / NANOS_PER_SECOND).wrapping_sub(1);
        let threads = self.threads.lock();
        let recent = threads.iter().flat_map(|(_, counts)| counts.lock().recent_calls);
        recent.filter(|&(second, _)| second == wanted).map(|(_, calls)| calls).sum()
    }
}

impl ThreadCounts {
    #[inline]
    pub(crate) fn lock(&self) -> MutexGuard<'_, Counts> {
        self.0.lock()
    }
}

impl Counts {
    /// `name` must come from the table of commands, because names are compared by address.
    #[inline]
    fn place_of(&mut self, name: &'static str) -> usize {
        let place = self.commands.iter().position(|&(known, _)| std::ptr::eq(known, name));
        place.unwrap_or_else(|| self.add_command(name))
    }

    #[cold]
    fn add_command(&mut self, name: &'static str) -> usize {
        self.commands.push((name, CommandCounts::default()));
        self.latencies.push(Default::default());
        self.commands.len() - 1
    }

    pub(crate) fn command(&mut self, name: &'static str) -> &mut CommandCounts {
        let place = self.place_of(name);
        &mut self.commands[place].1
    }

    pub(crate) fn latencies(&mut self, name: &'static str, awaited: Awaited) -> &mut Latencies {
        let place = self.place_of(name);
        &mut self.latencies[place][awaited as usize]
    }

    pub(super) fn all_latencies(&self) -> impl Iterator<Item = (&'static str, Awaited, &Latencies)> {
        self.commands.iter().zip(&self.latencies).flat_map(|(&(name, _), latencies)| {
            Awaited::ALL.into_iter().zip(latencies).map(move |(awaited, latencies)| (name, awaited, latencies))
        })
    }

    /// Counts `calls` that ran for `nanos` together. Returns the histogram for those that have been answered.
    #[inline]
    pub(crate) fn count_calls(&mut self, name: &'static str, calls: u64, nanos: u64, now: Time) -> &mut Latencies {
        let place = self.place_of(name);
        let command = &mut self.commands[place].1;
        command.calls += calls;
        command.nanos += nanos;
        let second = now.0 / NANOS_PER_SECOND;
        let recent = &mut self.recent_calls[second as usize % 2];
        *recent = (second, calls + if recent.0 == second { recent.1 } else { 0 });
        &mut self.latencies[place][Awaited::Nothing as usize]
    }

    /// The calls in this second so far, or those in the last second if they were more.
    #[inline]
    pub(crate) fn recent_rate(&self, now: Time) -> u64 {
        let [even, odd] =
            self.recent_calls.map(|(second, calls)| if second + 1 >= now.0 / NANOS_PER_SECOND { calls } else { 0 });
        even.max(odd)
    }

    pub(crate) fn count_errors(&mut self, kind: &str, count: u64) {
        // A script may make up any number of kinds. Those beyond the bounds count as plain errors.
        const MAX_KINDS: usize = 128;
        const MAX_KIND_BYTES: usize = 32;
        let has_room = self.errors.len() < MAX_KINDS && (1..=MAX_KIND_BYTES).contains(&kind.len());
        match self.errors.get_mut(kind) {
            Some(total) => *total += count,
            None if !has_room && kind != "ERR" => self.count_errors("ERR", count),
            None => drop(self.errors.insert(kind.to_owned(), count)),
        }
    }

    /// The errors, for a reader who may not see every value. A word that is not edkv's own counts as `ERR`.
    pub(crate) fn errors_without_values(&self) -> BTreeMap<String, u64> {
        let mut errors = BTreeMap::new();
        for (kind, count) in &self.errors {
            *errors.entry(OWN_ERRORS.split(' ').find(|own| own == kind).unwrap_or("ERR").to_owned()).or_default() +=
                count;
        }
        errors
    }

    pub(crate) fn calls(&self) -> u64 {
        self.commands.iter().map(|(_, command)| command.calls).sum()
    }

    fn add(&mut self, other: &Self) {
        let Self {
            commands,
            latencies: _,
            errors,
            lookups,
            input_bytes,
            output_bytes,
            blocked_clients,
            unmonitored,
            recent_calls: _,
        } = other;
        for &(name, CommandCounts { calls, nanos, rejected, failed }) in commands {
            let total = self.command(name);
            total.calls += calls;
            total.nanos += nanos;
            total.rejected += rejected;
            total.failed += failed;
        }
        other.all_latencies().for_each(|(name, awaited, latencies)| self.latencies(name, awaited).add(latencies));
        errors.iter().for_each(|(kind, &count)| self.count_errors(kind, count));
        self.lookups += *lookups;
        self.input_bytes += input_bytes;
        self.output_bytes += output_bytes;
        self.blocked_clients += blocked_clients;
        self.unmonitored += unmonitored;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rate_is_that_of_the_last_whole_second_on_all_threads() {
        let (traffic, at) = (Traffic::default(), |tenths: u64| Time(tenths * NANOS_PER_SECOND / 10));
        let count = |calls, tenths| _ = traffic.for_this_thread().lock().count_calls("get", calls, 0, at(tenths));
        [(1, 31), (2, 51), (4, 59), (8, 60)].into_iter().for_each(|(calls, tenths)| count(calls, tenths));
        std::thread::scope(|scope| drop(scope.spawn(|| count(16, 55))));
        assert_eq!([65, 75, 85].map(|tenths| traffic.calls_per_second(at(tenths))), [22, 8, 0]);
        assert_eq!(traffic.totals().calls(), 31);
    }

    #[test]
    fn the_lines_that_monitors_missed_are_summed_over_the_threads() {
        let traffic = Traffic::default();
        let miss = |lines| traffic.for_this_thread().lock().unmonitored += lines;
        miss(1);
        std::thread::scope(|scope| drop(scope.spawn(|| miss(2))));
        assert_eq!(traffic.totals().unmonitored, 3);
    }
}

//! Follows a connection's requests from their arrival until their replies can leave, for the histograms and the slow log.
//!
//! ```text
//! arrived ── queued ──▶ first try ── held ──▶ last try ── running ──▶ ran ── durability ──▶ the reply is free
//! ```
//!
//! Most requests are tried once and answered at once. They need no clock of their own: the end of their run is the end of
//! their time. See journal/3140-all-of-a-requests-time.md.

use std::collections::VecDeque;
use std::time::Duration;

use ed_raft::Time;
use edkv_wire::slow::Parts;

use crate::observe::latency::Awaited;
use crate::observe::slowlog::{Entry, SlowLog};
use crate::observe::traffic::ThreadCounts;

/// How many [`Withheld`] requests of one connection are kept for the slow log at once.
const MAX_KEPT: usize = 4;
/// With so many [groups](Group), a request joins its command's latest group, and is counted with that group's time.
const MAX_GROUPS: usize = 256;

pub(super) struct Stopwatch {
    /// When the requests in the input arrived. [`Time::NEVER`] while their time has yet to begin.
    arrived: Time,
    /// When the latest run ended.
    ran_until: Time,
    /// When the next request to finish was first tried, if that request is timed alone.
    first_try: Option<Time>,
    /// Since when that request has been suspended until what it read is durable.
    awaits_durability_since: Option<Time>,
}

impl Default for Stopwatch {
    fn default() -> Self {
        Self { arrived: Time::NEVER, ran_until: Time::ZERO, first_try: None, awaits_durability_since: None }
    }
}

impl Stopwatch {
    /// The next requests may have come as early as `time`. Most clients send nothing until they have their last reply.
    #[inline]
    pub(super) fn note_arrival(&mut self, time: Time) {
        self.arrived = time.max(self.ran_until);
    }

    /// When the requests arrived that are tried at `now`.
    #[inline]
    pub(super) fn arrival(&mut self, now: Time) -> Time {
        self.arrived = self.arrived.min(now);
        self.arrived
    }

    #[inline]
    pub(super) fn end_run(&mut self, ended: Time) {
        self.ran_until = ended;
    }

    /// As in Redis, a wait for data makes no request slow. Time begins again at the next try.
    pub(super) fn await_data(&mut self) {
        *self = Self { ran_until: self.ran_until, ..Self::default() };
    }

    /// Times the request alone that is tried at `now`.
    pub(super) fn start(&mut self, now: Time) {
        self.first_try.get_or_insert(now);
    }

    #[inline]
    pub(super) fn first_try(&self) -> Option<Time> {
        self.first_try
    }

    /// The request that was tried at `now` will be tried again.
    pub(super) fn suspend(&mut self, now: Time, awaits_durability: bool) {
        self.arrival(now);
        self.start(now);
        self.awaits_durability_since = self.awaits_durability_since.or(Some(now)).filter(|_| awaits_durability);
    }

    /// Ends the request whose last try ran from `tried` until `ended`.
    pub(super) fn stop(&mut self, tried: Time, ended: Time) -> Parts {
        let first_try = self.first_try.take().unwrap_or(tried);
        let held_until = self.awaits_durability_since.take().unwrap_or(tried);
        Parts {
            queued_micros: micros(first_try - self.arrival(first_try)),
            held_micros: micros(held_until - first_try),
            running_micros: micros(ended - tried),
            durability_micros: micros(tried - held_until),
        }
    }
}

pub(super) fn micros(time: Duration) -> u64 {
    time.as_micros() as u64
}

/// The waits behind which a reply stands.
#[derive(Clone, Copy)]
pub(super) struct Behind {
    /// The reply leaves once so many of the session's waits have ended.
    pub(super) waits: u64,
    /// The last of those is for a leader, and not for durability.
    pub(super) is_forwarded: bool,
}

/// A connection's requests that have run, and whose replies are withheld.
#[derive(Default)]
pub(super) struct Withheld {
    /// All of them, for the histograms. In the order of their waits, and bounded by [`MAX_GROUPS`] and the table of commands.
    groups: VecDeque<Group>,
    /// The last request's [`Behind::waits`].
    last_waits: u64,
    /// A few of them, for the slow log, each timed up to the end of its run. A long pipeline may stand behind one wait.
    /// Only the waiting command and the next are kept, since those wait longest.
    kept: VecDeque<(Behind, Entry)>,
}

/// Calls of one command that arrived together, and are answered together.
struct Group {
    waits: u64,
    arrived: Time,
    command: &'static str,
    awaited: Awaited,
    calls: u64,
}

impl Withheld {
    pub(super) fn add(&mut self, command: &'static str, arrived: Time, Behind { waits, is_forwarded }: Behind) {
        let awaited = match std::mem::replace(&mut self.last_waits, waits) == waits {
            true => Awaited::Nothing,
            false if is_forwarded => Awaited::Leader,
            false => Awaited::Durability,
        };
        let is_full = self.groups.len() >= MAX_GROUPS;
        let mut recent =
            self.groups.iter_mut().rev().take_while(|it| is_full || (it.waits, it.arrived) == (waits, arrived));
        match recent.find(|it| std::ptr::eq(it.command, command) && it.awaited == awaited) {
            Some(group) => group.calls += 1,
            None => self.groups.push_back(Group { waits, arrived, command, awaited, calls: 1 }),
        }
    }

    /// Whether to [keep](Self::keep) a request.
    pub(super) fn wants(&self, behind: Behind) -> bool {
        self.kept.len() < MAX_KEPT && self.kept.iter().filter(|it| it.0.waits == behind.waits).count() < 2
    }

    pub(super) fn keep(&mut self, behind: Behind, entry: Entry) {
        self.kept.push_back((behind, entry));
    }

    #[inline]
    pub(super) fn is_empty(&self) -> bool {
        self.groups.is_empty() && self.kept.is_empty()
    }

    /// Ends the time of the requests that are answered once so many waits have `ended`.
    #[inline(never)]
    pub(super) fn release(&mut self, ended: u64, now: Time, thread: &ThreadCounts, slowlog: &SlowLog) {
        let mut counts = None;
        while let Some(Group { arrived, command, awaited, calls, .. }) =
            self.groups.pop_front_if(|it| it.waits <= ended)
        {
            let latencies = counts.get_or_insert_with(|| thread.lock()).latencies(command, awaited);
            latencies.record(now.0.saturating_sub(arrived.0), calls);
        }
        drop(counts);
        while let Some((behind, mut entry)) = self.kept.pop_front_if(|it| it.0.waits <= ended) {
            let Parts { held_micros, durability_micros, .. } = &mut entry.parts;
            *if behind.is_forwarded { held_micros } else { durability_micros } += micros(now - entry.at);
            if slowlog.admits(&entry.parts, entry.is_sync, now) {
                slowlog.add(Entry { at: now, ..entry });
            }
        }
    }

    #[inline]
    pub(super) fn memory(&self) -> usize {
        let args = self.kept.iter().flat_map(|it| &it.1.args).map(|arg| size_of_val(arg) + arg.len());
        self.groups.capacity() * size_of::<Group>()
            + self.kept.capacity() * size_of::<(Behind, Entry)>()
            + args.sum::<usize>()
    }
}

#[cfg(test)]
mod tests {
    use edkv_session::Subject;

    use super::*;

    static SET: &str = "set";
    static GET: &str = "get";

    fn at(ms: u64) -> Time {
        Time::ZERO + Duration::from_millis(ms)
    }

    fn ms(parts: Parts) -> [u64; 4] {
        parts.micros().map(|micros| micros / 1000)
    }

    #[test]
    fn a_requests_parts_add_up_to_its_time_and_the_next_has_queued_meanwhile() {
        let mut stopwatch = Stopwatch::default();
        stopwatch.note_arrival(at(100));
        [(101, false), (110, false), (121, true), (200, true)].into_iter().for_each(|(ms, awaits_durability)| {
            stopwatch.suspend(at(ms), awaits_durability);
        });
        assert_eq!(ms(stopwatch.stop(at(421), at(425))), [1, 20, 4, 300]);
        assert_eq!(ms(stopwatch.stop(at(425), at(427))), [325, 0, 2, 0]);
    }

    #[test]
    fn neither_a_wait_for_data_nor_the_connections_own_last_run_counts() {
        let mut stopwatch = Stopwatch::default();
        stopwatch.end_run(at(150));
        stopwatch.note_arrival(at(100));
        assert_eq!(ms(stopwatch.stop(at(151), at(151))), [1, 0, 0, 0]);
        stopwatch.suspend(at(152), false);
        stopwatch.await_data();
        assert_eq!(ms(stopwatch.stop(at(9000), at(9001))), [0, 0, 1, 0]);
        assert_eq!(ms(stopwatch.stop(at(9001), at(9001))), [1, 0, 0, 0]);
    }

    #[test]
    fn each_withheld_request_counts_once_and_only_when_its_wait_has_ended() {
        let (mut withheld, thread, slowlog) = (Withheld::default(), ThreadCounts::default(), SlowLog::default());
        for waits in 1..=10_000 {
            let behind = Behind { waits, is_forwarded: waits > 9000 };
            [SET, GET, SET, GET].into_iter().for_each(|command| withheld.add(command, at(waits), behind));
        }
        assert!(withheld.groups.len() <= MAX_GROUPS + 4);
        let mut counts_after = |ended| {
            withheld.release(ended, at(20_000), &thread, &slowlog);
            let kinds =
                [(SET, Awaited::Durability), (SET, Awaited::Leader), (SET, Awaited::Nothing), (GET, Awaited::Nothing)];
            kinds.map(|(command, awaited)| thread.lock().latencies(command, awaited).count())
        };
        assert_eq!([counts_after(0), counts_after(2)], [[0; 4], [2, 0, 2, 4]]);
        assert_eq!(counts_after(10_000), [9000, 1000, 10_000, 20_000]);
    }

    #[test]
    fn a_wait_for_a_leader_is_a_hold_and_any_other_is_for_durability() {
        let (mut withheld, thread, slowlog) = (Withheld::default(), ThreadCounts::default(), SlowLog::default());
        for (waits, is_forwarded) in [(1, false), (2, true)] {
            let entry = Entry {
                unix_seconds: 0,
                at: at(10),
                parts: Parts { running_micros: 1000, ..Parts::default() },
                is_sync: false,
                args: Vec::new(),
                subject: Subject::AnyKey,
                address: ([127, 0, 0, 1], 1).into(),
                client_name: String::new(),
            };
            withheld.keep(Behind { waits, is_forwarded }, entry);
        }
        withheld.release(1, at(60), &thread, &slowlog);
        withheld.release(2, at(80), &thread, &slowlog);
        assert_eq!(Vec::from_iter(slowlog.latest(9).iter().map(|it| ms(it.1.parts))), [[0, 70, 1, 0], [0, 0, 1, 50]]);
    }
}

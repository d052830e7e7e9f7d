//! The five promises, checked against every answer that one shard's clients received.
//!
//! The only internal state used is the final table of epochs, which is the shard's own claim of where each epoch ended.
//! The model replays exactly the writes that the table says survived. So if the claim were false, later reads would not
//! match the model.

use std::collections::{BTreeMap, BTreeSet};

use ed_raft::{CommittedMeta, Cut, ENTRY_WEIGHT, Ending, Index, Receipt, Term, Time, Window};

use super::{Rule, Violations};
use crate::model::{Keys, Reply, Request, Step};
use crate::scenario::Scenario;
use crate::world::Traced;
use crate::{Count, Stats};

/// A request that reached a host.
pub(crate) struct Call {
    /// The true time of day when the host read its clocks for this request.
    pub(crate) now_ms: u64,
    pub(crate) request: Request,
    /// The true simulated time at that moment.
    pub(crate) arrived: Time,
    /// The host's monotonic clock at that moment.
    pub(crate) clock: Time,
    /// How many answers had been given by then.
    pub(crate) answers_before: usize,
}

/// A reply, with the state at the moment when the reply was given.
pub(crate) struct Answer {
    pub(crate) call: usize,
    pub(crate) reply: Reply,
    /// The monotonic clock of the host that replied.
    pub(crate) clock: Time,
    /// The true time of day.
    pub(crate) now_ms: u64,
    /// The highest index that any replica had committed.
    pub(crate) committed: Index,
    /// Whether a majority needs a voter whose monotonic clock has been wild. A voter carries the shard's time by that clock.
    pub(crate) may_expire_late: bool,
}

/// A `Request::Run`, with its answer.
struct Ran<'a> {
    call: &'a Call,
    answer: &'a Answer,
    steps: &'a [Step],
    results: &'a [Option<i64>],
    receipt: Receipt,
}

struct Checker<'a> {
    truth: &'a CommittedMeta,
    window: Window,
    has_wrong_wall_clocks: bool,
    wild_terms: &'a BTreeSet<Term>,
    /// How early a key may expire, to allow for clock errors too small for any message to reveal.
    allowance_ms: u64,
    violations: &'a mut Violations,
    stats: &'a mut Stats,
}

/// One history of one shard, as known at the end of the run.
pub(crate) struct Transcript<'a> {
    pub(crate) calls: &'a [Call],
    /// In the order given.
    pub(crate) answers: &'a [Answer],
    /// The keys that the history began with.
    pub(crate) origin: Keys,
    /// The history's final committed state.
    pub(crate) truth: &'a CommittedMeta,
    /// The terms whose leaders used a monotonic clock that had jumped or run at a rate outside the lease's bound.
    pub(crate) wild_terms: &'a BTreeSet<Term>,
}

pub(crate) fn check_promises(
    Transcript { calls, answers, origin, truth, wild_terms }: Transcript,
    scenario: &Scenario,
    violations: &mut Violations,
    stats: &mut Stats,
) {
    let has_wrong_wall_clocks = !scenario.wrong_wall_clocks.is_empty();
    // Two clocks can be compared only to within a round trip, which may take a lease, and an expiry depends on two
    // readings.
    let allowance_ms = if scenario.has_small_clock_errors { 2 * scenario.config.lease.as_millis() as u64 } else { 0 };
    let mut checker = Checker {
        truth,
        window: scenario.config.window,
        has_wrong_wall_clocks,
        wild_terms,
        allowance_ms,
        violations,
        stats,
    };
    let mut epochs: BTreeMap<Term, Vec<Ran>> = BTreeMap::new();
    // `latest_epochs[n]` is the latest epoch that ran a command within the first `n` answers.
    let mut latest_epochs = Vec::with_capacity(answers.len());
    for answer in answers {
        let call = &calls[answer.call];
        latest_epochs.push(epochs.keys().next_back().copied());
        match (&call.request, &answer.reply) {
            (Request::Run(steps), Reply::Ran(results, receipt)) => {
                if let Some(latest) = latest_epochs[call.answers_before].filter(|_| !scenario.wild_clocks) {
                    checker.check_order(answer.call, steps, *receipt, latest);
                }
                epochs.entry(receipt.epoch).or_default().push(Ran { call, answer, steps, results, receipt: *receipt });
            }
            (&Request::Sync(from), _) => checker.check_sync(from, answer, &answers[..call.answers_before]),
            (&Request::Fate(receipt), _) => checker.check_fate(receipt, answer),
            (request, reply) => panic!("{request:?} was answered with {reply:?}"),
        }
    }
    epochs.values().fold(origin, |inherited, epoch| checker.check_epoch(inherited, epoch));
    for ending in truth.epochs().iter().filter_map(|epoch| epoch.ending) {
        checker.stats.count(if ending == Ending::Cut { Count::Cuts } else { Count::Wholes });
    }
}

impl Checker<'_> {
    /// Replays one epoch on the keys that survived the earlier epochs. Returns the keys that survive this epoch too.
    fn check_epoch(&mut self, inherited: Keys, epoch: &[Ran]) -> Keys {
        let (mut keys, mut surviving, mut last_write) = (inherited, inherited, Index(0));
        let (mut lost, term) = (Vec::new(), epoch[0].receipt.epoch);
        // A leader cannot tell a faulty monotonic clock from wall clocks that jump. So such a leader may set any
        // deadline, and delete any key that has a deadline. A later leader is responsible only for the deadlines that
        // it sets itself.
        let mut excused = if self.wild_terms.first().is_some_and(|&first| first <= term) { u8::MAX } else { 0 };
        for ran @ &Ran { call, answer, steps, results, receipt } in epoch {
            let expired = self.check_expiry(keys, excused, ran);
            for (step, _) in steps.iter().zip(results).filter(|_| !self.wild_terms.contains(&term)) {
                excused &= !(u8::from(matches!(step, Step::Expire(..))) << step.key());
            }
            let expected = keys.run_expiring(steps, receipt.index, call.now_ms, expired);
            let said = || format!("request {}, {steps:?}, got {results:?} with {}", answer.call, Traced(&receipt));
            self.violations.require(expected.allows(results), Rule::History, || {
                format!("{}, but the history says {:?}", said(), expected.results)
            });
            self.violations.require(receipt.index >= expected.rests_on, Rule::Fate, || {
                format!("{}, but it rests on entry {}", said(), expected.rests_on)
            });
            self.stats.count(if expected.wrote { Count::Puts } else { Count::Gets });
            if !expected.wrote {
                continue;
            }
            self.violations.require(receipt.index > last_write, Rule::Suffix, || {
                format!("{}, after a write at {last_write}", said())
            });
            last_write = receipt.index;
            if steps[0].padding() > 0 {
                self.stats.count(Count::LargePuts);
            }
            if self.survived(receipt) {
                surviving = keys;
            } else {
                lost.push(ran);
                self.stats.count(Count::PutsLost);
            }
        }
        self.check_window(&lost);
        surviving.unwatched()
    }

    /// Returns a bit for each key that the shard treated as expired: the fewest keys that explain the results.
    ///
    /// A key must have expired if it was overdue when the call arrived, and may have expired if it was overdue by the
    /// answer. With a wrong wall clock, a key may expire late but never early. A key with a bit in `excused` may expire
    /// at any time.
    fn check_expiry(&mut self, keys: Keys, excused: u8, &Ran { call, answer, steps, results, receipt }: &Ran) -> u8 {
        let (due, overdue) = (keys.overdue(call.now_ms), keys.overdue(answer.now_ms));
        let required = if self.has_wrong_wall_clocks || answer.may_expire_late { 0 } else { due & !excused };
        let explains =
            |&expired: &u8| { keys }.run_expiring(steps, receipt.index, call.now_ms, expired).allows(results);
        let subsets_of = |bits: u8| (required..=bits).filter(move |set| set & !bits == 0 && set & required == required);
        let (mortal, allowed) = (keys.overdue(u64::MAX), overdue | excused);
        let expired = [overdue, mortal & allowed, mortal].into_iter().flat_map(subsets_of).find(explains);
        let expired = expired.unwrap_or(overdue);
        let early = expired & !excused & !keys.overdue(answer.now_ms + self.allowance_ms);
        self.violations.require(early == 0, Rule::Expiry, || {
            let key = early.trailing_zeros();
            format!("request {}, {steps:?}, got {results:?}: key {key} expired before its deadline", answer.call)
        });
        if self.has_wrong_wall_clocks && !explains(&due) && expired & !due == 0 {
            self.stats.count(Count::LateExpiries);
        }
        expired
    }

    /// Once a later epoch has answered, a put that the epoch lacks is lost, and no call that arrives afterwards may
    /// read that put.
    fn check_order(&mut self, call: usize, steps: &[Step], receipt: Receipt, latest: Term) {
        let reappeared =
            receipt.epoch < latest && matches!(steps, [Step::Get(_) | Step::CountAndScan]) && !self.survived(receipt);
        self.violations.require(!reappeared, Rule::History, || {
            format!("request {call} read a lost put, with {}, after epoch {latest} had answered", Traced(&receipt))
        });
    }

    fn check_window(&mut self, lost: &[&Ran]) {
        let Some(first) = lost.first() else { return };
        // A host cannot know how long it is delayed after reading its clock, so each put counts from its own clock
        // reading.
        let age = lost.iter().map(|ran| ran.call.clock - first.answer.clock).max().unwrap_or_default();
        let (first, last) = (first.receipt, lost[lost.len() - 1].receipt);
        // The last lost put was accepted while all the others were in the speculative tail.
        let (tail, window) = (last.index.since(first.index), self.window);
        let bytes = (tail + 1) * ENTRY_WEIGHT + lost.iter().map(|ran| ran.steps[0].padding() as u64).sum::<u64>();
        let fits = tail < window.entries && (tail == 0 || bytes <= window.bytes) && age < window.age;
        self.violations.require(fits, Rule::Window, || {
            format!("{} to {} were lost, acknowledged over {age:?}, despite {window:?}", Traced(&first), Traced(&last))
        });
    }

    fn check_sync(&mut self, from: Option<Receipt>, answer: &Answer, earlier: &[Answer]) {
        let from = from.map_or(Term(0), |receipt| receipt.epoch);
        if !matches!(answer.reply, Reply::Synced(_)) {
            self.stats.count(Count::SyncsLost);
            let first_cut =
                self.truth.epochs().iter().find_map(|epoch| self.cut_of(epoch.term).filter(|_| epoch.term >= from));
            return self.require_verdict(answer, first_cut.map(Reply::Lost));
        }
        self.stats.count(Count::Syncs);
        let mut covered = earlier.iter().chain([answer]).filter_map(|earlier| match earlier.reply {
            Reply::Ran(_, receipt) | Reply::Synced(receipt) if receipt.epoch >= from => Some(receipt),
            _ => None,
        });
        if let Some(receipt) = covered.find(|&receipt| !self.survived(receipt) || receipt.index > answer.committed) {
            let state = if self.survived(receipt) { "was not durable yet" } else { "is lost" };
            let (call, receipt) = (answer.call, Traced(&receipt));
            self.violations.report(Rule::Sync, || {
                format!("request {call}, a sync from epoch {from}, succeeded over {receipt}, which {state}")
            });
        }
    }

    fn check_fate(&mut self, receipt: Receipt, answer: &Answer) {
        if self.survived(receipt) {
            self.stats.count(Count::FatesDurable);
            self.require_verdict(answer, (receipt.index <= answer.committed).then_some(Reply::Durable));
        } else {
            self.stats.count(Count::FatesLost);
            self.require_verdict(answer, self.cut_of(receipt.epoch).map(Reply::Lost));
        }
    }

    fn require_verdict(&mut self, answer: &Answer, truth: Option<Reply>) {
        self.violations.require(Some(&answer.reply) == truth.as_ref(), Rule::Fate, || {
            format!("request {} got the verdict {:?}, but the truth was {truth:?}", answer.call, answer.reply)
        });
    }

    fn survived(&self, receipt: Receipt) -> bool {
        has_survived(self.truth, receipt)
    }

    fn cut_of(&self, epoch: Term) -> Option<Cut> {
        let (last, ending) = end_of(self.truth, epoch)?;
        let next = self.truth.epochs().iter().find(|next| next.term > epoch)?;
        let resume = Receipt { history: self.truth.history()?, epoch: next.term, index: last + 1 };
        (ending == Some(Ending::Cut)).then_some(Cut { epoch, last, resume })
    }
}

// `CommittedMeta`'s own fate logic is under test, so these functions derive fates independently from its table of
// epochs.

pub(crate) fn has_survived(truth: &CommittedMeta, receipt: Receipt) -> bool {
    Some(receipt.history) == truth.history()
        && end_of(truth, receipt.epoch).is_some_and(|(last, _)| receipt.index <= last)
}

fn end_of(truth: &CommittedMeta, epoch: Term) -> Option<(Index, Option<Ending>)> {
    let epochs = truth.epochs();
    let place = epochs.binary_search_by_key(&epoch, |epoch| epoch.term).ok()?;
    let last = epochs.get(place + 1).map_or(truth.last().index, |next| next.first.previous());
    Some((last, epochs[place].ending))
}

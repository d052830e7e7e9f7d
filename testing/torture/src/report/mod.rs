//! Presents the result of a run: as text for the terminal, and as an HTML page with a timeline.

mod chart;
mod page;
mod timeline;

use std::fmt;
use std::mem::discriminant;

use crate::check::{Claim, Findings, Loss, check};
use crate::record::{Call, Caller, Collection, Key, Nanos, Op, Outcome, Record, seconds};

/// A record, with the result of every check.
pub struct Report {
    /// What the clients saw.
    pub record: Record,
    /// The checker's findings.
    pub findings: Findings,
    /// The results of the scenario's own expectations.
    pub expectations: Vec<Line>,
}

/// One line of a report.
#[derive(Clone, Debug)]
pub struct Line {
    /// The claim that was checked.
    pub claim: String,
    /// Whether the claim held.
    pub held: bool,
    /// The figures that support the result.
    pub basis: String,
    /// If the claim did not hold, the operations that show the violation.
    pub counterexample: Option<String>,
}

impl Line {
    /// A line with no counterexample.
    pub fn new(claim: impl Into<String>, held: bool, basis: impl Into<String>) -> Self {
        Self { claim: claim.into(), held, basis: basis.into(), counterexample: None }
    }

    fn word(&self) -> &'static str {
        if self.held { "kept" } else { "BROKEN" }
    }
}

impl Report {
    /// Checks a record.
    pub fn of(record: Record) -> Self {
        let mut report = Self { findings: check(&record), record, expectations: Vec::new() };
        // A cluster that answers nothing breaks no promise, so also require some successful work.
        let puts = report.count(|op| matches!(op.call, Call::Put(_)) && op.succeeded());
        let syncs = report.count(|op| matches!(op.call, Call::Sync(_)) && op.succeeded());
        let basis = format!("{puts} puts and {syncs} syncs succeeded");
        report.expectations.push(Line::new("The cluster did some work", puts > 0 && syncs > 0, basis));
        if report.count(|op| op.collection().is_some()) > 0 {
            let added = [Collection::Jobs, Collection::Takes, Collection::Set, Collection::Stream].map(|kind| {
                let is_of_kind = |it| discriminant(&it) == discriminant(&kind(0));
                report.count(|op| matches!(op.call, Call::Put(Key::Element(it, _)) if is_of_kind(it)) && op.succeeded())
            });
            let basis = format!("{added:?} pushes, scripts, members and entries");
            report.expectations.push(Line::new("Every kind of collection was written", !added.contains(&0), basis));
        }
        report
    }

    /// Whether every promise was kept and every expectation met.
    pub fn passed(&self) -> bool {
        self.lines().iter().all(|line| line.held)
    }

    /// How many operations satisfy `test`.
    pub fn count(&self, test: impl Fn(&Op) -> bool) -> usize {
        self.record.ops().filter(|op| test(op)).count()
    }

    /// How many syncs, fates and durable puts were answered `LOST`.
    pub fn lost_errors(&self) -> usize {
        self.count(|op| matches!(op.outcome, Outcome::Lost(_)))
    }

    /// The longest span of acknowledgements that one failure erased from one shard.
    fn longest_loss(&self) -> Nanos {
        self.findings.losses.iter().map(Loss::span).max().unwrap_or(0)
    }

    /// A self-contained HTML page: the verdicts, and a timeline of latency, faults and losses.
    pub fn page(&self) -> String {
        page::render(self)
    }

    fn lines(&self) -> Vec<Line> {
        let applies = |claim| match claim {
            Claim::FeedIsDurable | Claim::FeedIsComplete => !self.record.feeds.is_empty(),
            Claim::ElementsComeOnce | Claim::ElementsKeepOrder => !self.record.listings.is_empty(),
            _ => true,
        };
        let verdicts = self.findings.verdicts.iter().filter(|&(claim, _)| applies(claim)).map(|(claim, verdict)| {
            let (claim, cases) = claim.words();
            let violations =
                if verdict.violations > 0 { format!("{} violations; ", verdict.violations) } else { String::new() };
            Line {
                counterexample: verdict.counterexample.as_ref().map(ToString::to_string),
                ..Line::new(claim, verdict.violations == 0, format!("{violations}{} {cases}", verdict.cases))
            }
        });
        verdicts.chain(self.expectations.iter().cloned()).collect()
    }

    fn summary(&self) -> String {
        let duration = seconds(self.record.load_ended);
        let rate = |test: fn(&Op) -> bool| self.count(|op| op.caller != Caller::ReadBack && test(op)) as f64 / duration;
        format!(
            "{duration:.1} s of {:.0} puts, {:.0} gets and {:.0} syncs a second, with {} faults.\n\
             {} acknowledged writes were lost, and {} answers said LOST. \
             The longest loss spans {:.0} ms, of a window of {:.0} ms.",
            rate(|op| matches!(op.call, Call::Put(_) | Call::DurablePut(_))),
            rate(|op| matches!(op.call, Call::Get(_))),
            rate(|op| matches!(op.call, Call::Sync(_))),
            self.record.faults.len(),
            self.findings.lost_writes(),
            self.lost_errors(),
            seconds(self.longest_loss()) * 1e3,
            seconds(self.record.window_age) * 1e3,
        )
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}\n{}\n", self.record.title, self.summary())?;
        for line in self.lines() {
            writeln!(f, "  {:<7} {:<52} {}", line.word(), line.claim, line.basis)?;
            for text in line.counterexample.iter().flat_map(|example| example.lines()) {
                writeln!(f, "            {text}")?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::{Fault, Found, Key, WithoutMajority};

    #[test]
    fn a_broken_promise_is_told_with_its_counterexample_in_text_and_on_the_page() {
        let op = |id: u32, call, found| {
            let sent = u64::from(id) * 1_000_000;
            Op { id, caller: Caller::Tracker(0), sent, replied: sent + 500, call, outcome: Outcome::Done(found, None) }
        };
        let ops =
            vec![op(1, Call::DurablePut(Key::Trip(1)), Found::NotRead), op(9, Call::Get(Key::Trip(1)), Found::Absent)];
        let faults = vec![Fault {
            what: "kill <a0>".into(),
            from: 2_000_000,
            until: 3_000_000,
            without_majority: WithoutMajority::Nobody,
        }];
        let report =
            Report::of(Record { load_ended: 5_000_000, faults, shards: vec![vec![], ops], ..Record::default() });

        assert!(!report.passed());
        for told in [report.to_string(), report.page()] {
            assert!(told.contains("BROKEN") && told.contains("In shard 1") && told.contains("get trip:1"), "{told}");
        }
        assert!(report.page().contains("kill &lt;a0&gt;"));
    }
}

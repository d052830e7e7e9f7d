//! What must hold. [`invariants`] looks inside the replicas after every event. [`promises`] looks at what clients were
//! told, once the run is over and it is known what survived.

mod invariants;
mod promises;

use std::any::Any;
use std::fmt;

pub(crate) use invariants::Invariants;
pub(crate) use promises::{Answer, Call, Transcript, check_promises, has_survived};

/// Something that must hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Rule {
    /// Promises 1 and 4: all that a successful sync covers is durable by then, and stays so.
    Sync,
    /// Promise 2: an epoch's writes are in the log in the order acknowledged, so its losses are a suffix.
    Suffix,
    /// Promises 3 and 4: every answer comes from the one history, which has all surviving puts and no lost ones.
    History,
    /// Promise 5: no sync succeeds unless a majority was reached after it arrived.
    Majority,
    /// Promise 5: what one failure erases fits in the window.
    Window,
    /// Every verdict, and every receipt, is exact and never changes.
    Fate,
    /// A term has at most one leader.
    OneLeader,
    /// An epoch never serves once a later one has.
    OneEpoch,
    /// A durable entry is never replaced.
    Durable,
    /// A replica is never deleted while it is a voter.
    Deletion,
    /// Every node has the same placement for each version, and it keeps the replicas of a group in different zones.
    Placement,
    /// Once a recovered or restored history has served, no other serves, and no receipt of another is confirmed.
    Superseded,
    /// An empty node takes no cluster's id from too few of its members, and no node ends on another cluster's word.
    Identity,
    /// No recovery begins a history while the old one serves.
    Quorum,
    /// A new history is one that an operator agreed to, having been shown the best replica or chosen the keys.
    Consent,
    /// A command that reports failure, or is cancelled, takes no effect later.
    Failure,
    /// No leader is ready unless it serves, and the status of a group that stays down says that it needs an operator.
    Status,
    /// Once the faults end, every member recovers and the group serves.
    Progress,
    /// A dead node's replicas are rebuilt in its zone with no operator, and a node that returns is given work.
    Repair,
    /// Repair moves nothing for a short absence, an outage or a node that keeps failing, nor onto a node without room.
    Storm,
    /// A stop, a move or a handover loses no acknowledged put while a majority is making progress.
    Planned,
    /// A stop that loses an acknowledged put says so.
    SilentLoss,
    /// While a minority is sick, a write becomes durable at least every 15 leases.
    Outage,
    /// A sick replica that has lost the lead does not get it back.
    Flapping,
    /// A group whose replicas are all equally slow holds no election.
    NeedlessElection,
    /// However slow its disk, a machine holds only a few windows' worth of unflushed writes.
    Backlog,
    /// No key expires before its deadline while only a minority of wall clocks is wrong.
    Expiry,
    /// The code under test never panics.
    NoPanic,
}

/// A breach of a rule.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// The rule.
    pub rule: Rule,
    /// What happened.
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "[{:?}] {}", self.rule, self.detail)
    }
}

/// The first breach of each rule. A run goes on after one, to show what harm it leads to.
#[derive(Debug, Default)]
pub(crate) struct Violations(pub(crate) Vec<Violation>);

impl Violations {
    pub(crate) fn require(&mut self, holds: bool, rule: Rule, detail: impl FnOnce() -> String) {
        if !holds {
            self.report(rule, detail);
        }
    }

    pub(crate) fn has(&self, rule: Rule) -> bool {
        self.0.iter().any(|violation| violation.rule == rule)
    }

    pub(crate) fn report_panic(&mut self, panic: &dyn Any) {
        let words = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        self.report(Rule::NoPanic, || words.unwrap_or("a panic").to_owned());
    }

    pub(crate) fn report(&mut self, rule: Rule, detail: impl FnOnce() -> String) {
        if !self.has(rule) {
            self.0.push(Violation { rule, detail: detail() });
        }
    }
}

//! The claims that the checker tests, and its verdict on each.

use std::collections::BTreeMap;
use std::fmt;

use crate::record::Op;

/// Something that must be true of every run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claim {
    /// Promise 1.
    SyncedSurvives,
    /// Promise 2.
    LossIsSuffix,
    /// Promise 3.
    LostStaysLost,
    /// Promise 4.
    OneHistory,
    /// Promise 5.
    NothingWithoutMajority,
    /// Billing's requirement, which follows from promises 1 and 4.
    NoChargeForVanished,
    /// Answers of `DURABLE` and `LOST` agree with the reads, and with each other.
    FatesAreTrue,
    /// The window bounds how much one failure loses.
    LossWithinWindow,
    /// Every written key is read after the load. Otherwise the other verdicts would rest on too little evidence.
    EverythingReadBack,
    /// The change feed shows only puts that were made, and none that was lost.
    FeedIsDurable,
    /// The consumer sees each surviving write once and in order, is never stale, and ends with a copy of the shard.
    FeedIsComplete,
    /// No read of a collection shows an element twice, or one that was not added to it.
    ElementsComeOnce,
    /// Every read of a list or a stream shows its elements in the one order in which they were added.
    ElementsKeepOrder,
}

impl Claim {
    /// Every claim, in the order in which they are shown.
    pub const ALL: [Self; 13] = [
        Self::SyncedSurvives,
        Self::LossIsSuffix,
        Self::LostStaysLost,
        Self::OneHistory,
        Self::NothingWithoutMajority,
        Self::NoChargeForVanished,
        Self::FatesAreTrue,
        Self::LossWithinWindow,
        Self::EverythingReadBack,
        Self::FeedIsDurable,
        Self::FeedIsComplete,
        Self::ElementsComeOnce,
        Self::ElementsKeepOrder,
    ];

    /// A description of the claim, and of what [`Verdict::cases`] counts for the claim.
    pub fn words(self) -> (&'static str, &'static str) {
        match self {
            Self::SyncedSurvives => ("1. What was synced survives", "successful syncs and durable puts"),
            Self::LossIsSuffix => ("2. Losses form a suffix", "lost writes"),
            Self::LostStaysLost => ("3. A lost put never reappears", "reads that missed a write"),
            Self::OneHistory => ("4. One history, and no sync succeeds over a loss", "reads"),
            Self::NothingWithoutMajority => {
                ("5. No false confirmation without a majority", "calls by clients without a majority")
            }
            Self::NoChargeForVanished => ("No charge for a record that vanished", "charges"),
            Self::FatesAreTrue => ("Fates are true and never change", "verdicts"),
            Self::LossWithinWindow => ("A failure erases at most the window's age", "lost writes"),
            Self::EverythingReadBack => ("Every key was read back at the end", "keys"),
            Self::FeedIsDurable => ("The feed never shows a lost put", "changes"),
            Self::FeedIsComplete => ("A copy built from the feed equals the shard", "keys"),
            Self::ElementsComeOnce => ("No element is repeated or invented", "elements read"),
            Self::ElementsKeepOrder => ("Lists and streams keep their order", "reads"),
        }
    }
}

/// The result for one claim.
#[derive(Debug, Default)]
pub struct Verdict {
    /// How many times the run tested the claim. If this is zero, "kept" means little.
    pub cases: u64,
    /// How many violations were found. One bug may cause very many.
    pub violations: u64,
    /// The first violation found.
    pub counterexample: Option<Counterexample>,
}

/// A few operations that no correct store could have answered in this way.
#[derive(Debug)]
pub struct Counterexample {
    /// The shard that answered the operations.
    pub shard: usize,
    /// Each operation, with a description of its role in the violation.
    pub steps: Vec<(&'static str, Op)>,
}

/// A verdict for each claim.
#[derive(Debug)]
pub struct Verdicts(BTreeMap<Claim, Verdict>);

impl Default for Verdicts {
    fn default() -> Self {
        Self(Claim::ALL.into_iter().map(|claim| (claim, Verdict::default())).collect())
    }
}

impl Verdicts {
    /// Each claim with its verdict.
    pub fn iter(&self) -> impl Iterator<Item = (Claim, &Verdict)> {
        self.0.iter().map(|(claim, verdict)| (*claim, verdict))
    }

    /// The claims that were violated.
    pub fn broken(&self) -> Vec<Claim> {
        self.iter().filter(|(_, verdict)| verdict.violations > 0).map(|(claim, _)| claim).collect()
    }

    pub(super) fn count(&mut self, claim: Claim, cases: usize) {
        self.0.entry(claim).or_default().cases += cases as u64;
    }

    /// Records a violation. An operation that has two consecutive roles is shown once.
    pub(super) fn refute(&mut self, claim: Claim, steps: &[(&'static str, &Op)]) {
        let verdict = self.0.entry(claim).or_default();
        verdict.violations += 1;
        verdict.counterexample.get_or_insert_with(|| {
            let mut steps: Vec<_> = steps.iter().map(|&(part, op)| (part, *op)).collect();
            steps.dedup_by_key(|(_, op)| op.id);
            Counterexample { shard: 0, steps }
        });
    }

    /// Sets the shard of every counterexample.
    pub(super) fn locate(&mut self, shard: usize) {
        self.0.values_mut().flat_map(|verdict| &mut verdict.counterexample).for_each(|example| example.shard = shard);
    }

    pub(super) fn merge(&mut self, other: Self) {
        for (claim, more) in other.0 {
            let verdict = self.0.entry(claim).or_default();
            verdict.cases += more.cases;
            verdict.violations += more.violations;
            verdict.counterexample = verdict.counterexample.take().or(more.counterexample);
        }
    }
}

impl fmt::Display for Counterexample {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "In shard {}:", self.shard)?;
        self.steps.iter().try_for_each(|(part, op)| write!(f, "\n  {part}\n      {op}"))
    }
}

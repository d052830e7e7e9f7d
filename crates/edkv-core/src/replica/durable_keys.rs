//! Bringing the setting `durable_keys` from the placement into a shard's log.
//!
//! The placement reaches each node at a different time. Once the rule has committed in the log, no leader can lack it.

use std::collections::BTreeSet;

use edkv_store::DurableRule;
use edkv_wire::Receipt;

use crate::recovery::united_patterns;

/// The rule in this node's placement, and how far this replica has got with logging it.
#[derive(Default)]
pub(super) struct WantedRule {
    rule: DurableRule,
    /// After a recovery, the placement's version plus one. The cluster itself has made no rule above `rule` and up to this.
    horizon: u64,
    /// The entry in which this replica last proposed a rule.
    proposed: Option<Receipt>,
}

impl WantedRule {
    pub(super) fn rule(&self) -> &DurableRule {
        &self.rule
    }

    /// Returns whether `rule` is news.
    pub(super) fn set(&mut self, rule: DurableRule) -> bool {
        std::mem::replace(&mut self.rule, rule) != self.rule
    }

    /// Returns whether `horizon` is news.
    pub(super) fn set_horizon(&mut self, horizon: u64) -> bool {
        std::mem::replace(&mut self.horizon, horizon) != horizon
    }

    /// Whether a leader should log [another rule](Self::in_place_of) in place of `committed`.
    pub(super) fn is_due(&self, committed: &DurableRule) -> bool {
        self.replaces(committed) || self.adds_to(committed)
    }

    /// The rule to log. One that outranks the placement's may have been confirmed, so it is only added to.
    pub(super) fn in_place_of(&self, committed: &DurableRule) -> DurableRule {
        if self.replaces(committed) {
            return self.rule.clone();
        }
        let patterns = united_patterns(&self.rule.patterns, &committed.patterns.parse().unwrap_or_default());
        let users = BTreeSet::from_iter(self.rule.users.split_whitespace().chain(committed.users.split_whitespace()));
        DurableRule { patterns: patterns.as_str().to_owned(), users: Vec::from_iter(users).join(" "), ..*committed }
    }

    /// Whether `committed` is another cluster's, and lacks part of the rule. A backup has only what is logged.
    fn adds_to(&self, committed: &DurableRule) -> bool {
        let lacks = |words: fn(&DurableRule) -> &str| {
            words(&self.rule).split_whitespace().any(|word| words(committed).split_whitespace().all(|it| it != word))
        };
        (self.rule.version + 1..=self.horizon).contains(&committed.version)
            && (lacks(|rule| &rule.patterns) || lacks(|rule| &rule.users))
    }

    /// Whether the rule is to replace `committed`. That of an old placement must not.
    fn replaces(&self, committed: &DurableRule) -> bool {
        // Comparing two empty strings calls `memcmp` on unmapped addresses, which takes some processors hundreds of cycles.
        let is_unset = |it: &DurableRule| it.version == 0 && it.patterns.is_empty() && it.users.is_empty();
        !(is_unset(&self.rule) && is_unset(committed))
            && self.rule.version >= committed.version
            && self.rule != *committed
    }

    /// Whether a proposal has yet to commit, on a leader whose committed state is `current`.
    pub(super) fn is_pending(&self, current: Receipt) -> bool {
        self.proposed.is_some_and(|proposed| proposed != current && proposed.covers(current))
    }

    pub(super) fn note_proposal(&mut self, entry: Option<Receipt>) {
        self.proposed = entry;
    }
}

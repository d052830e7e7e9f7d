//! Dividing a store between the two halves of a split.

use super::Store;
use crate::effect::Kind;
use crate::{Decision, Splits};

impl Store {
    /// What the log has decided about splits.
    #[inline(always)]
    pub fn splits(&self) -> &Splits {
        &self.splits
    }

    /// Carries out a decision, whose entry is the last to have committed. After a split, returns the child's store.
    ///
    /// Only one segment's records are copied, so this takes about a millisecond for each million small keys.
    pub fn decide(&mut self, decision: Decision) -> Option<Self> {
        self.version = self.version.max(Kind::Split.version());
        self.splits.note(decision);
        let Decision::Split(split) = decision else { return None };
        self.drop_speculation();

        let mut child = Self::new(self.keyspace.table.hasher().seed);
        child.keyspace.table = self.keyspace.table.split_off(split.at);
        if !mutant::on("child-without-ids") {
            child.keyspace.ids = self.keyspace.ids.split_off(split.at);
        }
        (child.splits, child.version) = (self.splits.clone(), self.version);
        child.splits.turn_to_child();
        child.role = if mutant::on("child-without-the-role") { child.role } else { self.role };
        child.feed = self.feed.clone();
        child.ceiling.is_loaded = self.ceiling.is_loaded;
        self.ceiling.snapshot().inspect(|ceiling| child.ceiling.commit(ceiling));
        self.watched_slots.committed().with_change(|change| child.watched_slots.apply(&change));
        self.durable_rule().with_change(|change| child.durable_keys.apply(&change));
        Some(child)
    }
}

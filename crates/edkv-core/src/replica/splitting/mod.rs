//! Splitting a shard. `docs/internals/splits.md` has the rules and their reasons.
//!
//! 1. The leader stops serving until every voter has its whole log on disk, and then logs the split ([`deciding`]).
//! 2. A replica that applies the entry divides its store, and *bears* the child. One write holds a mark among the parent's
//!    records and the child's first records. Once that is on disk, the child goes to the node's [`Nursery`].
//! 3. The child *borrows* the parent's files until it has a checkpoint: a restart replays them up to the mark. Meanwhile the
//!    parent takes no checkpoint, and is neither deleted nor replaced.

mod deciding;
mod nursery;

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Waker;

use ed_raft::{Index, NodeId, Replica, Time};
use edkv_store::{Decision, Splits};
use edkv_wire::Split;
use serde::{Deserialize, Serialize};

pub use self::deciding::Order;
pub(super) use self::deciding::{Deciding, Step};
pub(crate) use self::nursery::Claim;
pub use self::nursery::Nursery;
use super::Shard;

/// What a shard's log has made of the order to split. The meta group needs that to end the order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SplitReport {
    /// The order.
    pub order: u64,
    /// The history that has decided it.
    pub history: u64,
    /// The split, unless the order was declined.
    pub done: Option<Split>,
}

/// How a replica's splits compare with the placement's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Kinship {
    /// The placement has them, or their order, or is merely old.
    #[default]
    Known,
    /// The placement is too old to have this shard.
    Ahead,
    /// The replica is the child of a split that a recovery has undone, or is [unborn](crate::rebalance::is_unborn).
    Stray,
    /// The replica is the parent of a split that a refounding has forgotten, and so lacks some of its slots.
    Bereft,
}

/// What must wait until a record is on disk.
enum Sequel {
    HandOver(Box<Shard>),
    EndLoan,
    BeGone,
}

/// One replica's part in splits.
#[derive(Default)]
pub(super) struct Splitting {
    /// Whether the log may hold a decision that is not applied. No entry is looked at otherwise.
    may_hold_decision: bool,
    pub(super) kinship: Kinship,
    /// How many shards the placement has.
    pub(super) listed_shards: u32,
    /// The number of sequels that there have been.
    sequels_begun: u32,
    /// The parent whose files this replica borrows.
    lender: Option<u32>,
    /// A newborn has none, since the nursery holds it.
    nursery: Option<Arc<Nursery>>,
    order: Option<Box<Order>>,
    pub(super) deciding: Option<Box<Deciding>>,
    sequels: VecDeque<(u32, Sequel)>,
}

impl Splitting {
    /// For a replica that starts from its records.
    pub(super) fn after_replay(lender: Option<u32>) -> Self {
        Self { may_hold_decision: true, lender, ..Self::default() }
    }

    pub(super) fn share_nursery(&mut self, number: u32, nursery: &Arc<Nursery>) {
        if self.nursery.is_none() {
            self.nursery.insert(nursery.clone()).set_lender(number, self.lender);
        }
    }

    /// Returns whether that is news.
    pub(super) fn set_order(&mut self, order: Option<Order>) -> bool {
        let is_news = self.order() != order;
        self.order = order.map(Box::new);
        is_news
    }

    /// The version of the placement that gave the order.
    pub(super) fn ordered_in(&self) -> u64 {
        self.order().map_or(0, |order| order.split.order)
    }

    fn order(&self) -> Option<Order> {
        self.order.as_deref().copied()
    }

    /// Whether a leader has an order, or is still ending the term of one.
    #[inline]
    pub(super) fn is_busy(&self) -> bool {
        self.order.is_some() || self.deciding.is_some()
    }

    pub(super) fn report(&self, replica: &Replica, splits: &Splits) -> Option<SplitReport> {
        let order = self.order.as_ref()?.split.order;
        let done = if let Decision::Split(split) = splits.decision_of(order)? { Some(split) } else { None };
        Some(SplitReport { order, history: replica.committed_meta().history()?.0, done })
    }

    /// Call this after every step of the protocol.
    #[inline]
    pub(super) fn review(&mut self, replica: &Replica) {
        self.deciding.take_if(|it| it.is_over(replica.leading(), self.order.as_deref().copied()));
    }

    /// See [`Deciding::step`]. A leader begins only once it `is_serving`, and so knows what earlier leaders have decided.
    pub(super) fn step(
        &mut self,
        (now, is_serving): (Time, bool),
        replica: &Replica,
        splits: &Splits,
        is_ready: impl Fn(NodeId) -> bool,
    ) -> Option<Step> {
        if let Some(order) = self.order().filter(|_| is_serving && self.deciding.is_none()) {
            self.deciding = Some(Deciding::begin(replica.term(), order, now).into());
        }
        self.deciding.as_mut()?.step(now, replica, splits, is_ready)
    }

    /// Whether the leader must serve no client.
    #[inline]
    pub(super) fn is_pausing(&self) -> bool {
        self.deciding.as_deref().is_some_and(Deciding::is_pausing)
    }

    pub(super) fn has_just_committed(&self) -> bool {
        self.deciding.as_deref().is_some_and(Deciding::has_just_committed)
    }

    /// Whether a split may have committed that the store does not show. A sync could then miss the child.
    #[inline]
    pub(super) fn may_hide_a_child(&self, replica: &Replica) -> bool {
        self.deciding.as_deref().is_some_and(Deciding::has_proposed_split)
            || (self.may_hold_decision && replica.log().unapplied().any(|(_, effect)| Decision::is_in(effect)))
    }

    /// Whether some unapplied entry may be a decision.
    #[inline]
    pub(super) fn expects_decision(&self) -> bool {
        self.may_hold_decision
    }

    /// Call this when a decision is about to enter the log.
    pub(super) fn expect_decision(&mut self) {
        self.may_hold_decision = true;
    }

    /// The first decision that is committed and not applied.
    #[inline]
    pub(super) fn next_decision(&mut self, replica: &Replica) -> Option<(Index, Decision)> {
        if self.may_hold_decision { self.find_decision(replica) } else { None }
    }

    #[cold]
    fn find_decision(&mut self, replica: &Replica) -> Option<(Index, Decision)> {
        let next = replica.log().unapplied().find_map(|(index, effect)| Some((index, Decision::in_effect(effect)?)));
        self.may_hold_decision = next.is_some() || replica.log().uncommitted().writes().any(Decision::is_in);
        next
    }

    /// Whether `decision` cannot be applied yet.
    pub(super) fn must_wait_with(&self, decision: Decision) -> bool {
        let Decision::Split(Split { child, .. }) = decision else { return false };
        self.nursery.as_ref().is_none_or(|nursery| nursery.claim_of(child) == Some(Claim::Doubtful))
    }

    /// Returns the child's part, if this replica is to bear the child. The loan then begins.
    pub(super) fn conceive(&mut self, split: Split) -> Option<Self> {
        let nursery = self.nursery.as_ref()?;
        if nursery.try_claim(split.child, Claim::Newborn).is_some() && !mutant::on("bear-a-child-twice") {
            return None;
        }
        nursery.set_lender(split.child, Some(split.parent));
        Some(Self { lender: Some(split.parent), ..Self::default() })
    }

    /// Hands `child` to the nursery once the records so far are on disk.
    pub(super) fn bear(&mut self, child: Shard) {
        self.after_flush(Sequel::HandOver(child.into()));
    }

    pub(super) fn is_borrowing(&self) -> bool {
        self.lender.is_some()
    }

    #[inline]
    pub(super) fn is_lending(&self, number: u32) -> bool {
        self.nursery.as_ref().is_some_and(|nursery| nursery.is_lending(number))
    }

    /// Call this after logging that a checkpoint, or anything else, replaces the replica's records.
    pub(super) fn note_own_files(&mut self) {
        if self.lender.take().is_some() {
            self.after_flush(Sequel::EndLoan);
        }
    }

    /// Call this after logging the deletion of a replica. A new child of that number would be logged by another thread.
    pub(super) fn note_deletion(&mut self) {
        self.note_own_files();
        if self.kinship == Kinship::Stray {
            self.after_flush(Sequel::BeGone);
        }
    }

    fn after_flush(&mut self, sequel: Sequel) {
        self.sequels_begun += 1;
        self.sequels.push_back((self.sequels_begun, sequel));
    }

    /// The count for a flush token to carry.
    pub(super) fn sequels_begun(&self) -> u32 {
        self.sequels_begun
    }

    #[inline]
    pub(super) fn awaits_flush(&self) -> bool {
        !self.sequels.is_empty()
    }

    #[cold]
    pub(super) fn note_flushed(&mut self, number: u32, sequels: u32, woken: &mut Vec<Waker>) {
        while let Some((_, sequel)) = self.sequels.pop_front_if(|(count, _)| *count <= sequels) {
            match (sequel, self.nursery.as_ref()) {
                (Sequel::HandOver(child), Some(nursery)) => woken.extend(nursery.add_newborn(*child)),
                (Sequel::EndLoan, Some(nursery)) => nursery.set_lender(number, None),
                _ => {}
            }
        }
    }
}

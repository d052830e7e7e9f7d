//! The invariants among the replicas of one shard, which must hold at every moment.

use std::collections::BTreeMap;

use ed_raft::{CommittedMeta, Index, Membership, NodeId, Position, Replica, Term};

use super::{Rule, Violations};
use crate::world::Traced;

#[derive(Default)]
pub(crate) struct Invariants {
    leaders: BTreeMap<Term, NodeId>,
    /// The furthest committed state of any replica.
    durable: CommittedMeta,
    latest_served: Term,
    /// The last entry that was durable before the latest promotion was.
    before_promotion: Position,
    /// For each former voter, the last committed state that was seen to list it as one.
    last_votes: BTreeMap<NodeId, (Index, Membership)>,
}

impl Invariants {
    pub(crate) fn durable(&self) -> &CommittedMeta {
        &self.durable
    }

    /// Whether the log up to `entry` has the latest durable promotion.
    pub(crate) fn has_all_promotions(&self, entry: Position) -> bool {
        entry > self.before_promotion
    }

    /// Switches to a recovery's new history once that history has an epoch. Returns whether `committed_meta` belongs to
    /// the history being tracked.
    pub(crate) fn follow(&mut self, committed_meta: &CommittedMeta) -> bool {
        let born = committed_meta.seeded_in();
        if born > self.durable.seeded_in() && born != Some(committed_meta.last().term) {
            *self = Self { durable: committed_meta.clone(), ..Self::default() };
        }
        born == self.durable.seeded_in() || committed_meta.history().is_none()
    }

    /// Call when `replica` has just become leader.
    pub(crate) fn on_elected(&mut self, replica: &Replica, violations: &mut Violations) {
        let (term, id) = (replica.term(), replica.id());
        let earlier = self.leaders.insert(term, id);
        violations.require(earlier.is_none(), Rule::OneLeader, || {
            format!("n{id} leads term {term}, which n{} has led", earlier.unwrap_or_default())
        });
    }

    /// The leaders of the terms after `term`, in order.
    pub(crate) fn leaders_after(&self, term: Term) -> impl Iterator<Item = NodeId> {
        self.leaders.range(term.next()..).map(|(_, &id)| id)
    }

    /// Call when `replica` has committed more, or has just started.
    pub(crate) fn on_committed(&mut self, replica: &Replica, violations: &mut Violations) {
        let committed_meta = replica.committed_meta();
        let is_ahead = committed_meta.last() > self.durable.last();
        let (earlier, later) = if is_ahead { (&self.durable, committed_meta) } else { (committed_meta, &self.durable) };
        violations.require(is_prefix(earlier, later), Rule::Durable, || {
            let (ours, theirs) = (Traced(&committed_meta.last()), Traced(&self.durable.last()));
            format!("n{} committed {ours}, in a log that parts from the one committed to {theirs}", replica.id())
        });
        if is_ahead {
            let (index, before) = (self.durable.last().index, self.durable.membership());
            let gone = before.voters().filter(|voter| !committed_meta.membership().is_voter(voter.id));
            self.last_votes.extend(gone.map(|voter| (voter.id, (index, before.clone()))));
            let had_vote = |id| before.member(id).is_some_and(|it| it.has_vote());
            if committed_meta.membership().voters().any(|voter| voter.has_vote() && !had_vote(voter.id)) {
                self.before_promotion = self.durable.last();
            }
            self.durable.clone_from(committed_meta);
        }
    }

    /// Whether `replica` has been a voter since `former` was one, and still has only that time on its disk.
    pub(crate) fn has_missed_removal(&self, replica: &Replica, former: NodeId) -> bool {
        let Some((index, then)) = self.last_votes.get(&former) else { return false };
        let member = self.durable.membership().member(replica.id());
        member.is_some_and(|member| member.is_voter() && member.is_verified_by(replica.status().disk_state()))
            && member == then.member(replica.id())
            && replica.log().last_flushed() <= *index
    }

    /// Whether the log of `replica` goes past the last vote of `former`, and does not list it as a voter.
    pub(crate) fn holds_removal(&self, replica: &Replica, former: NodeId) -> bool {
        self.last_votes.get(&former).is_some_and(|(index, _)| replica.last().index > *index)
            && !replica.membership().is_voter(former)
    }

    /// Whether `epoch` is later than every epoch that has been able to serve.
    pub(crate) fn is_new(&self, epoch: Term) -> bool {
        epoch > self.latest_served
    }

    /// Call when the leader of `epoch` would answer a client now.
    pub(crate) fn on_serving(&mut self, epoch: Term, violations: &mut Violations) {
        let latest = self.latest_served;
        violations.require(epoch >= latest, Rule::OneEpoch, || format!("epoch {epoch} serves after {latest} began to"));
        self.latest_served = latest.max(epoch);
    }
}

/// Whether `later` extends `earlier`. One leader wrote all of an epoch's entries, so comparing the tables of epochs
/// compares the logs, and with them the fate of every receipt.
fn is_prefix(earlier: &CommittedMeta, later: &CommittedMeta) -> bool {
    let Some((open, ended)) = earlier.epochs().split_last() else { return true };
    let Some([same, next @ ..]) = later.epochs().strip_prefix(ended) else { return false };
    let end = next.first().map_or(later.last().index, |next| next.first.previous());
    earlier.history() == later.history()
        && (same.term, same.first) == (open.term, open.first)
        && earlier.last().index <= end
}

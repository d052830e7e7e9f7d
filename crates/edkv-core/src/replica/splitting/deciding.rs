//! A leader's way from an order to split to the entry that decides the order.

use ed_raft::{Member, NodeId, Replica, Term, Time};
use edkv_store::{Decision, Splits};
use edkv_wire::Split;

use crate::replica::flush_check::FlushCheck;

/// How long a leader waits for every member to be ready.
const LEASES_TO_WAIT_FOR_MEMBERS: u32 = 10;
/// For this part of that wait, the leader accepts only a short drain. A disk may be slow for just a moment.
const LEASES_TO_WAIT_FOR_FAST_DISKS: u32 = 3;
/// The longest that a drain waits for the disks of members that answer.
const LEASES_TO_DRAIN: u32 = 6;

/// The split that the placement asks of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Order {
    /// The split, without its epoch and index.
    pub split: Split,
    /// Set after a recovery. An absent node may have a child of the old history, whose number must go to no other parent.
    /// So the order is never declined, and does without the members that are not ready.
    pub is_firm: bool,
    /// Whether the order must be declined. A meta group of 0.1.0 gives orders that [this build would
    /// not](edkv_cluster::namesakes::bars_split).
    pub is_barred: bool,
}

/// What the leader must do next.
pub(in crate::replica) enum Step {
    /// Log what a successor should know, and then call [`Deciding::drain`].
    Prepare,
    /// Log this decision, and then call [`Deciding::note_proposal`].
    Propose(Decision),
    /// The split has committed, and the followers have been told.
    EndTerm,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Waiting,
    /// No client is served from here on.
    Draining {
        since: Time,
    },
    Proposed,
    Committed,
    /// Clients are served again.
    Declining,
}

/// One leader's progress with one order.
pub(in crate::replica) struct Deciding {
    term: Term,
    order: Order,
    began: Time,
    stage: Stage,
    has_drain_failed: bool,
    slowest_disk: FlushCheck,
}

impl Deciding {
    pub(super) fn begin(term: Term, order: Order, now: Time) -> Self {
        Self {
            term,
            order,
            began: now,
            stage: Stage::Waiting,
            has_drain_failed: false,
            slowest_disk: FlushCheck::default(),
        }
    }

    /// Whether this has no more meaning. A term that has a split's entry never serves again, whatever the placement says.
    pub(super) fn is_over(&self, leading: Option<Term>, order: Option<Order>) -> bool {
        leading != Some(self.term) || (order != Some(self.order) && !self.has_proposed_split())
    }

    pub(super) fn has_proposed_split(&self) -> bool {
        matches!(self.stage, Stage::Proposed | Stage::Committed)
    }

    pub(super) fn is_pausing(&self) -> bool {
        matches!(self.stage, Stage::Draining { .. })
            || (self.has_proposed_split() && !mutant::on("serve-behind-a-split-entry"))
    }

    /// `is_ready` says whether a member's node has the order, and room for the child's checkpoint.
    pub(super) fn step(
        &mut self,
        now: Time,
        replica: &Replica,
        splits: &Splits,
        is_ready: impl Fn(NodeId) -> bool,
    ) -> Option<Step> {
        let (lease, Order { split, is_firm, is_barred }) = (replica.config().lease, self.order);
        let has_waited = now - self.began >= lease * LEASES_TO_WAIT_FOR_MEMBERS;
        let is_fit = |id| (is_ready(id) && replica.peers().is_fit(now, id)) || mutant::on("split-without-every-voter");
        let are_all_fit = || replica.membership().members().iter().all(|it: &Member| it.has_vote() && is_fit(it.id));
        let may_drain =
            self.stage == Stage::Waiting && !self.has_drain_failed && self.would_drain_in_time(now, replica);
        let is_decided = splits.decision_of(split.order).is_some();
        match self.stage {
            Stage::Proposed if is_decided => self.stage = Stage::Committed,
            Stage::Committed => return Some(Step::EndTerm),
            Stage::Proposed | Stage::Declining => {}
            Stage::Waiting if is_decided => {}
            Stage::Waiting if is_barred && !is_firm => return Some(Step::Propose(Decision::Decline(split.order))),
            Stage::Waiting if (may_drain && are_all_fit()) || (is_firm && has_waited) => {
                return Some(Step::Prepare);
            }
            Stage::Waiting if !is_firm && (has_waited || self.has_drain_failed) => {
                return Some(Step::Propose(Decision::Decline(split.order)));
            }
            Stage::Waiting => {}
            Stage::Draining { .. }
                if replica
                    .peers()
                    .is_drained(|id| (!is_firm || is_fit(id)) && !mutant::on("split-without-every-voter")) =>
            {
                self.stage = Stage::Waiting;
                let (epoch, index) = (self.term.0, replica.last().index.0 + 1);
                return Some(Step::Propose(Decision::Split(Split { epoch, index, ..split })));
            }
            Stage::Draining { since } if is_drain_hopeless(now, since, replica) => {
                (self.stage, self.began, self.has_drain_failed) = (Stage::Waiting, now, true);
            }
            Stage::Draining { .. } => {}
        }
        None
    }

    /// Times the log's last entry on its way to every disk, which is a drain without the pause. The real one may take twice
    /// as long, since an entry can just miss a flush.
    fn would_drain_in_time(&mut self, now: Time, replica: &Replica) -> bool {
        let lease = replica.config().lease;
        let is_early = now - self.began < lease * LEASES_TO_WAIT_FOR_FAST_DISKS;
        let longest = if is_early { lease } else { lease * LEASES_TO_DRAIN };
        let flushed = replica.followers().map(|it| it.flushed).chain([replica.log().last_flushed()]).min();
        let lag = self.slowest_disk.lag(now, replica.last().index, flushed);
        lag.is_some_and(|lag| 2 * lag < longest) || mutant::on("split-without-every-voter")
    }

    /// Whether the followers are to hear of the commit in this round, and the term is to end in the next.
    pub(super) fn has_just_committed(&self) -> bool {
        self.stage == Stage::Committed
    }

    pub(in crate::replica) fn drain(&mut self, now: Time) {
        self.stage = Stage::Draining { since: now };
    }

    pub(in crate::replica) fn note_proposal(&mut self, decision: Decision, is_logged: bool) {
        match decision {
            Decision::Split(_) if is_logged => self.stage = Stage::Proposed,
            Decision::Split(_) => self.has_drain_failed = true,
            Decision::Decline(_) if is_logged => self.stage = Stage::Declining,
            Decision::Decline(_) => {}
        }
    }
}

/// A drain that began at `since` waits longer for a slow disk than for a silent member.
fn is_drain_hopeless(now: Time, since: Time, replica: &Replica) -> bool {
    let lease = replica.config().lease;
    let is_any_silent = replica.followers().any(|it| now - it.answered_append >= lease);
    now - since >= if is_any_silent { lease } else { lease * LEASES_TO_DRAIN }
}

//! Changing the membership: admitting incarnations, and adding and removing members.
//!
//! Voters change one at a time, and each change commits before the next begins. So the majorities of any two memberships
//! that can be in use at once have a member in common.

use super::Leader;
use super::progress::Progress;
use crate::raft_core::RaftCore;
use crate::{Admission, Incarnation, Member, Membership, NodeId, Payload, Phase, Refusal, Time};

/// A change of members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Change {
    /// Adds a learner.
    Add(NodeId),
    /// Makes a learner a voter.
    Promote(NodeId),
    /// Makes a learner a voter even if it is down or behind, provided that a majority of the voters is not.
    PromoteUnfit(NodeId),
    /// Removes a voter or a learner.
    Remove(NodeId),
}

/// Why a change of members or a handover did not begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum ChangeError {
    /// Only a leader that is serving can begin one.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The last change of the membership has not committed yet, or a handover has begun.
    #[error("an earlier change has not committed yet")]
    Busy,
    /// It names a member that is there already, is not there, or is the leader itself.
    #[error("the change does not apply to that member")]
    Inapplicable,
    /// The group would have to wait for a member that is behind, silent or unverified.
    #[error("too few members are verified and caught up")]
    NotReady,
}

impl Leader {
    /// Admits an incarnation, unless the membership has it already. From here on, its predecessor does not count.
    pub(super) fn admit(&mut self, core: &mut RaftCore, id: NodeId, incarnation: Incarnation) {
        let Some(&member) = core.log.membership().member(id) else { return };
        if member.admitted_at(incarnation).is_none() && self.handover.is_none() {
            let admission = Some(Admission { incarnation, index: core.log.last().index + 1 });
            self.adopt(core, core.log.membership().with(Member { admission, ..member }));
        }
    }

    pub(crate) fn change(&mut self, core: &mut RaftCore, now: Time, change: Change) -> Result<(), ChangeError> {
        self.serving(core, now)?;
        let membership = core.log.membership();
        if membership != core.log.committed_meta().membership() {
            return Err(ChangeError::Busy);
        }
        let (Change::Add(id) | Change::Promote(id) | Change::PromoteUnfit(id) | Change::Remove(id)) = change;
        let next = match (change, membership.member(id)) {
            (Change::Add(_), None) => membership.with(Member { id, voter: false, admission: None }),
            (Change::Promote(_), Some(member)) if !member.voter && !self.is_fit(core, now, member) => {
                return Err(ChangeError::NotReady);
            }
            (Change::Promote(_) | Change::PromoteUnfit(_), Some(&member)) if !member.voter => {
                membership.with(Member { voter: true, ..member })
            }
            (Change::Remove(_), Some(_)) if id != core.id => membership.without(id),
            _ => return Err(ChangeError::Inapplicable),
        };
        if !self.has_fit_majority(core, now, &next) {
            return Err(ChangeError::NotReady);
        }
        self.adopt(core, next);
        Ok(())
    }

    /// Whether the group could rely on `member` at once: it is verified, answers, can vote, and has flushed nearly
    /// all that is committed.
    pub(crate) fn is_fit(&self, core: &RaftCore, now: Time, member: &Member) -> bool {
        let Some(progress) = self.followers.get(&member.id) else {
            return member.is_verified_by(core.disk_state()) && !core.retiring;
        };
        let commit = core.log.commit();
        let is_close = progress.flushed >= core.log.base().index
            && core.log.bytes(progress.flushed, commit) <= core.config.batch_bytes;
        let is_verified = progress.disk_state.is_some_and(|disk_state| member.is_verified_by(disk_state));
        is_verified
            && is_close
            && progress.is_alive(core, now)
            && matches!(progress.phase, Phase::Running | Phase::Probation)
    }

    pub(super) fn has_fit_majority(&self, core: &RaftCore, now: Time, membership: &Membership) -> bool {
        2 * membership.voters().filter(|member| self.is_fit(core, now, member)).count() > membership.voters().count()
    }

    fn adopt(&mut self, core: &mut RaftCore, membership: Membership) {
        core.append(Payload::Membership(Box::new(membership)));
        self.track_members(core);
    }

    /// Keeps a progress for every other member of the latest membership, and for nobody else.
    pub(super) fn track_members(&mut self, core: &RaftCore) {
        let membership = core.log.membership();
        self.followers.retain(|&id, _| membership.member(id).is_some());
        for member in membership.members().iter().filter(|member| member.id != core.id) {
            self.followers.entry(member.id).or_insert_with(|| Progress::new(core.log.last().index, self.round));
        }
    }
}

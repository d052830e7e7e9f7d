//! Changing the roster: admitting incarnations, and adding and removing members.
//!
//! Voters change one at a time, and each change commits before the next begins. So the majorities of any two rosters
//! that can be in use at once have a member in common.

use super::Leader;
use super::progress::Progress;
use crate::local::Local;
use crate::{Admission, Incarnation, Member, NodeId, Payload, Phase, Refusal, Roster, Time};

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
    /// The last change of the roster has not committed yet, or a handover has begun.
    #[error("an earlier change has not committed yet")]
    Busy,
    /// It names a member that is there already, is not there, or is the leader itself.
    #[error("the change does not apply to that member")]
    Inapplicable,
    /// The group would have to wait for a member that is behind, silent or unproved.
    #[error("too few members are proved and caught up")]
    NotReady,
}

impl Leader {
    /// Admits an incarnation, unless the roster has it already. From here on, its predecessor does not count.
    pub(super) fn admit(&mut self, local: &mut Local, id: NodeId, incarnation: Incarnation) {
        let Some(&member) = local.log.roster().member(id) else { return };
        if member.admitted_at(incarnation).is_none() && self.handover.is_none() {
            let admission = Some(Admission { incarnation, index: local.log.last().index + 1 });
            self.adopt(local, local.log.roster().with(Member { admission, ..member }));
        }
    }

    pub(crate) fn change(&mut self, local: &mut Local, now: Time, change: Change) -> Result<(), ChangeError> {
        self.serving(local, now)?;
        let roster = local.log.roster();
        if roster != local.log.ledger().roster() {
            return Err(ChangeError::Busy);
        }
        let (Change::Add(id) | Change::Promote(id) | Change::PromoteUnfit(id) | Change::Remove(id)) = change;
        let next = match (change, roster.member(id)) {
            (Change::Add(_), None) => roster.with(Member { id, voter: false, admission: None }),
            (Change::Promote(_), Some(member)) if !member.voter && !self.is_fit(local, now, member) => {
                return Err(ChangeError::NotReady);
            }
            (Change::Promote(_) | Change::PromoteUnfit(_), Some(&member)) if !member.voter => {
                roster.with(Member { voter: true, ..member })
            }
            (Change::Remove(_), Some(_)) if id != local.id => roster.without(id),
            _ => return Err(ChangeError::Inapplicable),
        };
        if !self.has_fit_majority(local, now, &next) {
            return Err(ChangeError::NotReady);
        }
        self.adopt(local, next);
        Ok(())
    }

    /// Whether the group could rely on `member` at once: it is proved, answers, can vote, and has flushed nearly
    /// all that is committed.
    pub(crate) fn is_fit(&self, local: &Local, now: Time, member: &Member) -> bool {
        let Some(progress) = self.followers.get(&member.id) else {
            return member.is_proved_by(local.standing()) && !local.retiring;
        };
        let commit = local.log.commit();
        let is_close = progress.flushed >= local.log.base().index
            && local.log.bytes(progress.flushed, commit) <= local.config.batch_bytes;
        let is_proved = progress.standing.is_some_and(|standing| member.is_proved_by(standing));
        is_proved
            && is_close
            && progress.is_alive(local, now)
            && matches!(progress.phase, Phase::Running | Phase::Probation)
    }

    pub(super) fn has_fit_majority(&self, local: &Local, now: Time, roster: &Roster) -> bool {
        2 * roster.voters().filter(|member| self.is_fit(local, now, member)).count() > roster.voters().count()
    }

    fn adopt(&mut self, local: &mut Local, roster: Roster) {
        local.append(Payload::Roster(Box::new(roster)));
        self.track_members(local);
    }

    /// Keeps a progress for every other member of the latest roster, and for nobody else.
    pub(super) fn track_members(&mut self, local: &Local) {
        let roster = local.log.roster();
        self.followers.retain(|&id, _| roster.member(id).is_some());
        for member in roster.members().iter().filter(|member| member.id != local.id) {
            self.followers.entry(member.id).or_insert_with(|| Progress::new(local.log.last().index, self.round));
        }
    }
}

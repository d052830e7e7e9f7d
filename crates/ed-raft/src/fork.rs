//! Forking: one committed entry becomes the first snapshot of a second group, with the same members and epochs.
//!
//! The host must let no client see a later entry of that term, and must stop serving the second group's part of the state
//! before it proposes the entry. The entry is then the release of that term in the second group.

use std::time::Duration;

use crate::role::Role;
use crate::{
    DiskState, HardState, Incarnation, Position, Release, Releases, Replica, RoleName, Run, Status, Stored, Term, Time,
};

/// A new group's first candidate asks again after this long, since a voter may not have had the group yet.
const FIRST_PAUSE: Duration = Duration::from_millis(2);

impl Replica {
    /// Reports that `write` has committed at `entry`, which the host knows from outside the group's log. Returns whether this
    /// replica has now committed it too. That takes the entry before it.
    pub fn learn_committed(&mut self, now: Time, entry: Position, write: Vec<u8>) -> bool {
        let previous = Position { index: entry.index.previous(), ..entry };
        if entry.index > self.core.log.commit() && !self.core.log.holds(entry) {
            if !self.core.log.holds(previous) {
                return false;
            }
            if self.role() != RoleName::Follower || self.last() != previous {
                self.role.become_follower(&mut self.core, now);
            }
            self.core.truncate(previous.index);
            self.core.log.append(Run::of_write(entry.term, write));
        }
        self.core.log.commit_to(entry.index);
        true
    }

    /// This replica's first state in the group that forks at `entry`, which must be committed and not yet applied. Store it
    /// only once, and [start](Self::start_fork) it once it is on disk.
    pub fn fork(&self, entry: Position) -> Stored {
        let membership = self.core.log.membership_at(entry.index).clone();
        let own = self.status().disk_state();
        let admission = membership.member(self.id()).and_then(|member| member.admission);
        let lineage = |incarnation: Incarnation| incarnation.lineage().unwrap_or(Incarnation::FIRST_LINEAGE);
        // An admission after the fork says nothing of what this disk has forgotten in the other group.
        let status = match admission {
            _ if mutant::on("trust-a-disk-in-the-child") => {
                Status::Verified(admission.map_or(entry.index, |it| it.index))
            }
            _ if own.status.has_lost_data() => Status::Damaged,
            Some(it) if it.incarnation == own.incarnation && own.status == Status::Verified(it.index) => own.status,
            Some(it) if lineage(it.incarnation) == lineage(own.incarnation) => Status::Unverified,
            _ => Status::Damaged,
        };
        let incarnation = admission.filter(|_| mutant::on("trust-a-disk-in-the-child")).map(|it| it.incarnation);
        let hard = HardState {
            term: entry.term,
            vote: None,
            releases: Releases::Latest(Release(entry)),
            disk_state: DiskState { status, incarnation: incarnation.unwrap_or(own.incarnation) },
            ..self.core.hard
        };
        let committed_meta = self.committed_meta().rewound(entry, membership);
        Stored { hard: Some(hard), committed_meta, entries: Default::default(), commit: entry.index }
    }

    /// Starts a [fork](Self::fork) of this replica.
    pub fn start_fork(&self, stored: Stored, seed: u64, now: Time) -> Self {
        let HardState { disk_incarnation, loss, .. } = self.core.hard;
        let boot = crate::Boot { disk_incarnation, loss, seed };
        let mut fork = Self::start(self.id(), self.config().clone(), stored, boot, now);
        fork.core.start_beside(&self.core, now);
        fork
    }

    /// Has the replica skip every term before `term` when it campaigns. A host can so give each fork epochs of its own.
    pub fn set_first_term(&mut self, term: Term) {
        self.core.first_term = term;
    }

    /// Campaigns at once, as the successor of the last term. Call this on the leader that proposed a fork's entry, which
    /// then releases its term, and on that leader's fork.
    pub fn succeed(&mut self, now: Time) {
        let is_fork = self.leading().is_none();
        self.role.become_follower(&mut self.core, now);
        self.role.campaign(&mut self.core, now, false);
        if let Role::Candidate(candidate) = &mut self.role {
            candidate.is_successor = true;
            if is_fork {
                (candidate.resend_at, candidate.short_pause) = (now + FIRST_PAUSE, Some(FIRST_PAUSE));
            }
        }
    }
}

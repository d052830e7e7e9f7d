//! Who is in the group, whose word counts, and the one quorum rule.
//!
//! Raft assumes that a member never forgets what it flushed. A member whose disk may be out of date takes a new
//! [`Incarnation`], and its word counts for little until a leader has *admitted* that incarnation through the log.
//! The membership holds each member's latest admission, so an incarnation that was replaced stops counting even if its
//! machine comes back believing that all is well.

use serde::{Deserialize, Serialize};

use crate::{Incarnation, Index, NodeId};

/// The members of a group, in the order of their ids.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Membership {
    members: Vec<Member>,
}

/// One member of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    /// Its name.
    pub id: NodeId,
    /// False for a learner, which is sent the committed log but has no part in any quorum.
    pub voter: bool,
    /// The only incarnation of it that can count as verified.
    pub admission: Option<Admission>,
}

/// Records that a leader met an incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Admission {
    /// The incarnation that it met.
    pub incarnation: Incarnation,
    /// The entry that admitted it.
    pub index: Index,
}

/// What a replica says of itself in every message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DiskState {
    /// Which memory of the member is speaking.
    pub incarnation: Incarnation,
    /// How far that memory can be trusted.
    pub status: Status,
}

/// How far a replica's disk can be trusted. All but the first are kinds of *unverified*.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Status {
    /// It has flushed its admission at this index, and knows that to be committed.
    Verified(Index),
    /// Its disk may well be current, but nothing shows it, as after a reboot.
    Unverified,
    /// It started with nothing, and has not been verified since.
    Empty,
    /// Its disk is known to have lost data, and it has not been verified since.
    Damaged,
}

impl Status {
    /// Whether the replica is known to have lost what its earlier incarnations held, and may not have it back.
    pub fn has_lost_data(self) -> bool {
        matches!(self, Self::Empty | Self::Damaged)
    }
}

impl Member {
    /// Whether a word from `disk_state` is the word of this member, verified.
    pub fn is_verified_by(&self, disk_state: DiskState) -> bool {
        self.admission.is_some_and(|admission| {
            admission.incarnation == disk_state.incarnation && disk_state.status == Status::Verified(admission.index)
        })
    }

    /// The index at which `incarnation` was admitted, if it is this member's latest.
    pub(crate) fn admitted_at(&self, incarnation: Incarnation) -> Option<Index> {
        self.admission.filter(|admission| admission.incarnation == incarnation).map(|admission| admission.index)
    }
}

impl Membership {
    /// The membership of a new group: every one a voter, and none yet admitted.
    pub fn of_voters(voters: impl IntoIterator<Item = NodeId>) -> Self {
        let voter = |id| Member { id, voter: true, admission: None };
        voters.into_iter().fold(Self::default(), |membership, id| membership.with(voter(id)))
    }

    /// Voters and learners.
    pub fn members(&self) -> &[Member] {
        &self.members
    }

    /// The member called `id`.
    pub fn member(&self, id: NodeId) -> Option<&Member> {
        self.members.iter().find(|member| member.id == id)
    }

    /// The members that make up quorums.
    pub fn voters(&self) -> impl Iterator<Item = &Member> + Clone {
        self.members.iter().filter(|member| member.voter)
    }

    /// Whether `id` is a voter.
    pub fn is_voter(&self, id: NodeId) -> bool {
        self.member(id).is_some_and(|member| member.voter)
    }

    /// The quorum rule: the greatest value reached by **a majority of the voters counting verified ones only, or by
    /// every voter**. `reported` tells what a voter has reached, if it has spoken. Elections, commits, leases and barriers
    /// all ask here.
    pub(crate) fn quorum_value<T: Copy + Ord>(&self, reported: impl Fn(NodeId) -> Option<(DiskState, T)>) -> Option<T> {
        let majority = self.voters().count() / 2 + 1;
        let verified = self.voters().filter_map(|member| {
            reported(member.id).filter(|&(disk_state, _)| member.is_verified_by(disk_state)).map(|(_, value)| value)
        });
        let reached_by_majority = |value: &T| verified.clone().filter(|other| other >= value).count() >= majority;
        let by_majority = verified.clone().filter(reached_by_majority).max();
        // A voter that has not spoken is a `None`, which is less than any value.
        let by_all = self.voters().map(|member| reported(member.id).map(|(_, value)| value)).min().flatten();
        by_majority.max(by_all)
    }

    /// This membership with `member` added, or in place of its namesake.
    pub(crate) fn with(&self, member: Member) -> Self {
        let mut membership = self.without(member.id);
        let place = membership.members.partition_point(|other| other.id < member.id);
        membership.members.insert(place, member);
        membership
    }

    /// This membership less the member called `id`.
    pub(crate) fn without(&self, id: NodeId) -> Self {
        Self { members: self.members.iter().filter(|member| member.id != id).copied().collect() }
    }
}

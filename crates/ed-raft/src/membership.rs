//! Membership (Raft's configuration) and the quorum rule.
//!
//! Raft assumes that a member never loses what it flushed. Here, a member whose disk may be out of date takes a new
//! [`Incarnation`]. That incarnation does not count towards a majority until a leader has *admitted* it through the
//! log. The membership holds each member's latest admission, so a replaced incarnation stops counting even if its
//! machine returns.
//!
//! A quorum of unverified voters needs every voter, so one voter that is down for long would stop the group at the next
//! reboot. The leader therefore *writes off* such a voter: see [`Standing`].
//!
//! Where disks never go back in time, a reboot need cost no vote: see [`Member::is_trusted`].

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Incarnation, Index, NodeId};

/// The members of a group, sorted by id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Membership {
    members: Vec<Member>,
}

/// One member of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "StoredMember", into = "StoredMember")]
pub struct Member {
    /// The member's id.
    pub id: NodeId,
    /// How the member counts in quorums.
    pub vote: Vote,
    /// The member's only incarnation that can count as verified.
    pub admission: Option<Admission>,
    /// Whether a voter has been set aside for a long absence.
    pub standing: Standing,
    /// Whether the admitted disk counts after a reboot too, as in plain Raft, unless it is known to have lost data.
    ///
    /// This is in the log, and not in each replica's settings, so that it can be taken back. An old copy of a disk still
    /// trusts itself, but gets no vote from a member that has stored the end of the trust.
    pub is_trusted: bool,
}

/// How far a voter that has been absent is set aside. It changes by one step in each entry, in either direction, and each
/// entry commits before the next is appended.
///
/// So while any log has a voter written off, that voter has helped to commit nothing that the other voters lack, and they
/// may elect a leader without it. Without the middle step, the voter could commit its own return together with one other,
/// whose old disk would then hide that from the third.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Standing {
    /// The voter counts as usual.
    #[default]
    Good,
    /// The voter is in no majority.
    Suspended,
    /// The voter is in no majority, and is left out of "every voter".
    WrittenOff,
}

/// A [`Member`], encoded so that one in good standing reads as it did before there were standings.
#[derive(Serialize, Deserialize)]
struct StoredMember {
    id: NodeId,
    vote: Vote,
    admission: StoredAdmission,
}

/// The first two variants are stored as an `Option` is.
#[derive(Serialize, Deserialize)]
enum StoredAdmission {
    None,
    Some(Admission),
    SetAside(Standing, Option<Admission>),
    Trusted(Standing, Option<Admission>),
}

impl From<Member> for StoredMember {
    fn from(Member { id, vote, admission, standing, is_trusted }: Member) -> Self {
        let admission = match standing {
            _ if is_trusted => StoredAdmission::Trusted(standing, admission),
            Standing::Good => admission.map_or(StoredAdmission::None, StoredAdmission::Some),
            _ => StoredAdmission::SetAside(standing, admission),
        };
        Self { id, vote, admission }
    }
}

impl From<StoredMember> for Member {
    fn from(StoredMember { id, vote, admission }: StoredMember) -> Self {
        let is_trusted = matches!(admission, StoredAdmission::Trusted(..));
        let (standing, admission) = match admission {
            StoredAdmission::None => (Standing::Good, None),
            StoredAdmission::Some(admission) => (Standing::Good, Some(admission)),
            StoredAdmission::SetAside(standing, admission) | StoredAdmission::Trusted(standing, admission) => {
                (standing, admission)
            }
        };
        Self { id, vote, admission, standing, is_trusted }
    }
}

/// How a member counts in quorums. The first two are stored as `false` and `true` are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Vote {
    /// A learner, which receives the committed log but counts in no quorum.
    None,
    /// An ordinary voter.
    Whole,
    /// One of two voters that have one vote between them, which counts only if both agree. That is Raft's joint
    /// consensus for the swap of one voter: a majority with the first, and also a majority with the second.
    Shared,
    /// A voter that is being demoted. It is in no majority, but it still belongs to "every voter" and to the count of
    /// losses: until the demotion has committed, a rival leader may commit on this member's disk. It may also campaign,
    /// since it may hold the longest log.
    Leaving,
}

/// Records that a leader accepted an incarnation of a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Admission {
    /// The admitted incarnation.
    pub incarnation: Incarnation,
    /// The index of the admitting entry.
    pub index: Index,
}

/// A replica's incarnation and status. Every message carries the sender's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DiskState {
    /// The replica's current incarnation.
    pub incarnation: Incarnation,
    /// How far that incarnation's disk can be trusted.
    pub status: Status,
}

/// How far a replica's disk can be trusted. Every status but the first counts as *unverified*.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Status {
    /// The replica has flushed its admission at this index, and knows that the admission is committed.
    Verified(Index),
    /// The disk may be current, but there is no evidence, as after a reboot.
    Unverified,
    /// The replica started with an empty disk, and has not been verified since.
    Empty,
    /// The disk is known to have lost data, and the replica has not been verified since.
    Damaged,
}

impl Status {
    /// Whether the replica is known to have lost data, and may not have recovered that data yet.
    pub fn has_lost_data(self) -> bool {
        matches!(self, Self::Empty | Self::Damaged)
    }
}

impl Member {
    /// A member that has not been admitted.
    pub(crate) fn new(id: NodeId, vote: Vote) -> Self {
        Self { id, vote, admission: None, standing: Standing::Good, is_trusted: false }
    }

    /// Whether this member counts in quorums.
    pub fn is_voter(&self) -> bool {
        self.vote != Vote::None
    }

    /// Whether this is a voter that is not [leaving](Vote::Leaving).
    pub fn has_vote(&self) -> bool {
        matches!(self.vote, Vote::Whole | Vote::Shared)
    }

    /// Whether a message with `disk_state` comes from this member's admitted and verified incarnation.
    pub fn is_verified_by(&self, disk_state: DiskState) -> bool {
        let Status::Verified(at) = disk_state.status else { return false };
        if mutant::on("count-any-verified-incarnation") || (mutant::on("marker-verifies") && at == Index(0)) {
            return true;
        }
        self.admission.is_some_and(|admission| {
            admission.incarnation == disk_state.incarnation
                && (at == admission.index || mutant::on("count-once-caught-up"))
        })
    }

    /// Whether a message with `disk_state` counts towards a majority, if this member has a vote.
    pub(crate) fn counts_with(&self, disk_state: DiskState) -> bool {
        (self.is_verified_by(disk_state) || self.is_trusted_with(disk_state))
            && (self.standing == Standing::Good || mutant::on("count-a-suspended-voter"))
    }

    /// Whether this member is [trusted](Self::is_trusted), and `disk_state` is of its admitted disk, which has only rebooted.
    fn is_trusted_with(&self, DiskState { incarnation, status }: DiskState) -> bool {
        let admitted = self.admission.and_then(|latest| latest.incarnation.lineage());
        let is_same_disk = admitted.is_some() && admitted == incarnation.lineage();
        (self.is_trusted || mutant::on("trust-a-disk-unasked"))
            && match status {
                Status::Unverified => is_same_disk || mutant::on("trust-a-replaced-disk"),
                Status::Empty | Status::Damaged => mutant::on("trust-a-lost-disk"),
                Status::Verified(_) => false,
            }
    }

    /// Whether this member, in `disk_state`, may lack data that it once stored. That includes a replaced machine that has
    /// returned, and claims an earlier admission. The later admission may have committed, although it seems not to have.
    fn is_loss(&self, disk_state: DiskState) -> bool {
        match disk_state.status {
            Status::Verified(_) if mutant::on("trust-a-returned-machine") => false,
            Status::Verified(at) => self.admission.is_some_and(|latest| latest.index > at),
            status => status.has_lost_data() || self.is_replaced_disk(disk_state),
        }
    }

    /// Whether `disk_state` is of a disk that was replaced, and has returned, unaware of that.
    pub(crate) fn is_replaced_disk(&self, disk_state: DiskState) -> bool {
        matches!(disk_state.status, Status::Unverified | Status::Verified(_)) && self.has_other_lineage(disk_state)
    }

    fn has_other_lineage(&self, disk_state: DiskState) -> bool {
        let admitted = self.admission.and_then(|latest| latest.incarnation.lineage());
        admitted.zip(disk_state.incarnation.lineage()).is_some_and(|(admitted, own)| admitted != own)
    }

    /// The index of the admission of `incarnation`, if that is this member's latest admission.
    pub(crate) fn admitted_at(&self, incarnation: Incarnation) -> Option<Index> {
        self.admission.filter(|admission| admission.incarnation == incarnation).map(|admission| admission.index)
    }
}

/// The value that each vote has reached, if any.
struct Tally<T> {
    values: SmallVec<[Option<T>; 8]>,
    /// Set if two voters share a vote. It is where the slower one is.
    shared: Option<Option<T>>,
}

impl<T: Copy + Ord> Tally<T> {
    fn new() -> Self {
        Self { values: SmallVec::new(), shared: None }
    }

    #[inline]
    fn add(&mut self, vote: Vote, value: Option<T>) {
        let join = if mutant::on("share-a-vote-with-either") { Ord::max } else { Ord::min };
        match vote {
            Vote::Whole => self.values.push(value),
            Vote::Shared => self.shared = Some(self.shared.map_or(value, |other| join(other, value))),
            Vote::None | Vote::Leaving => {}
        }
    }

    /// The highest value that a majority of the votes has reached.
    #[inline]
    fn majority_value(&mut self) -> Option<T> {
        if let Some(shared) = self.shared.take() {
            self.values.push(shared);
        }
        if let [a, b, c] = self.values[..] {
            return a.min(b).max(a.max(b).min(c));
        }
        self.values.sort_unstable();
        self.values[self.values.len().checked_sub(1)? / 2]
    }
}

impl Membership {
    /// The membership of a new group: all voters, none admitted yet.
    pub fn of_voters(voters: impl IntoIterator<Item = NodeId>) -> Self {
        let voter = |id| Member::new(id, Vote::Whole);
        voters.into_iter().fold(Self::default(), |membership, id| membership.with(voter(id)))
    }

    /// Voters and learners.
    pub fn members(&self) -> &[Member] {
        &self.members
    }

    /// The member with this `id`.
    pub fn member(&self, id: NodeId) -> Option<&Member> {
        self.members.iter().find(|member| member.id == id)
    }

    /// The members that count in quorums.
    pub fn voters(&self) -> impl Iterator<Item = &Member> + Clone {
        self.members.iter().filter(|member| member.is_voter())
    }

    /// Whether `id` is a voter.
    pub fn is_voter(&self, id: NodeId) -> bool {
        self.member(id).is_some_and(Member::is_voter)
    }

    /// The quorum rule, used by elections, commits, leases and barriers. Returns the highest value reached by **a
    /// majority of the voters, counting only verified voters, or else by every voter**. See [`Standing`] for
    /// the voters that each half leaves out.
    ///
    /// `reported` gives a voter's disk state and value, or `None` if the voter has not responded.
    pub(crate) fn quorum_value<T: Copy + Ord>(&self, reported: impl Fn(NodeId) -> Option<(DiskState, T)>) -> Option<T> {
        // A voter that has not responded gives `None`, which is less than any value.
        let (mut tally, mut by_all) = (Tally::new(), None::<Option<T>>);
        for member in self.voters() {
            let report = reported(member.id);
            let value = report.map(|(_, value)| value);
            tally.add(
                member.vote,
                value.filter(|_| report.is_some_and(|(disk_state, _)| member.counts_with(disk_state))),
            );
            if member.standing != Standing::WrittenOff {
                by_all = Some(by_all.map_or(value, |least| least.min(value)));
            }
        }
        tally.majority_value().max(by_all.flatten())
    }

    /// Whether the voters that `agree` have a majority of the votes.
    pub fn is_majority(&self, agrees: impl Fn(&Member) -> bool) -> bool {
        let mut tally = Tally::new();
        self.members.iter().filter(|it| it.has_vote()).for_each(|it| tally.add(it.vote, agrees(it).then_some(())));
        tally.majority_value().is_some()
    }

    /// The number of votes in a majority.
    pub fn majority(&self) -> usize {
        let whole = self.members.iter().filter(|member| member.vote == Vote::Whole).count();
        (whole + usize::from(self.sharers().next().is_some())) / 2 + 1
    }

    /// The two voters that share a vote, if any do.
    pub fn sharers(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| member.vote == Vote::Shared)
    }

    /// The members that [are trusted](Member::is_trusted).
    pub fn trusted(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| member.is_trusted)
    }

    /// This membership with just the members trusted that `is_due` names, unless it is so already.
    pub(crate) fn trusting(&self, is_due: impl Fn(&Member) -> bool) -> Option<Self> {
        let members = || self.members.iter().map(|it| Member { is_trusted: is_due(it), ..*it }).collect();
        self.members.iter().any(|it| it.is_trusted != is_due(it)).then(|| Self { members: members() })
    }

    /// The voter that is being demoted, if there is one.
    pub fn leaver(&self) -> Option<&Member> {
        self.members.iter().find(|member| member.vote == Vote::Leaving)
    }

    /// This membership with a whole vote for each of the sharers.
    pub(crate) fn unshared(&self) -> Self {
        self.sharers().fold(self.clone(), |membership, &it| membership.with(Member { vote: Vote::Whole, ..it }))
    }

    /// Whether the voters that are `reported` to have lost data have half or more of the votes. No voter may then be left
    /// that holds a durable entry or knows of a later term, so even every voter is no quorum.
    pub(crate) fn has_lost_half(&self, reported: impl Fn(NodeId) -> Option<DiskState>) -> bool {
        let is_loss = |voter: &Member| reported(voter.id).is_some_and(|it| voter.is_loss(it));
        let is_verified = |voter: &Member| reported(voter.id).is_some_and(|it| voter.counts_with(it));
        if !self.voters().any(is_loss) && self.members.iter().any(Member::has_vote) {
            return false;
        }
        // A verified majority relies on no other disk, and must be able to finish the demotion.
        let needs_leaver = self.leaver().is_some() && !self.is_majority(is_verified);
        !self.is_majority(|voter| !is_loss(voter))
            || (needs_leaver && 2 * self.voters().filter(|voter| is_loss(voter)).count() >= self.voters().count())
    }

    /// This membership with `member` added, replacing any member with the same id.
    pub(crate) fn with(&self, member: Member) -> Self {
        let mut membership = self.without(member.id);
        let place = membership.members.partition_point(|other| other.id < member.id);
        membership.members.insert(place, member);
        membership
    }

    /// This membership without the member `id`.
    pub(crate) fn without(&self, id: NodeId) -> Self {
        Self { members: self.members.iter().filter(|member| member.id != id).copied().collect() }
    }
}

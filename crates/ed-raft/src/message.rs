//! The messages between replicas. Any message may be lost, duplicated, delayed or reordered.

use std::cmp::Reverse;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    Challenge, CommittedMeta, DiskState, Entries, HistoryId, Incarnation, Index, NodeId, Position, Term, Time,
};

/// A message from one replica to another in the same group.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Message {
    /// The receiver.
    pub to: NodeId,
    /// The sender.
    pub header: Header,
    /// The contents.
    pub body: Body,
}

/// The sender's state, included in every message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Header {
    /// The sender.
    pub from: NodeId,
    /// The sender's current term. A pre-vote also carries the current term, not the next.
    pub term: Term,
    /// The sender's incarnation and status.
    pub disk_state: DiskState,
    /// The history of the sender's log, or `None` if the sender has stored nothing.
    pub history: Option<HistoryId>,
}

/// The contents of a message.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Body {
    /// From a leader: entries, or a heartbeat.
    AppendEntries(AppendEntries),
    /// From a follower: how far its log matches the leader's.
    AppendResponse(AppendResponse),
    /// From a candidate: asks for a vote or a pre-vote.
    RequestVote(RequestVote),
    /// Grants a vote or a pre-vote. Refusals are not sent.
    VoteResponse {
        /// Whether this grants a pre-vote.
        pre: bool,
        /// The candidate's incarnation. A later incarnation may have a shorter log, and must not inherit the vote.
        candidate: Incarnation,
        /// The voter's latest known release. The candidate may have been down when that release was sent.
        release: Option<Release>,
    },
    /// From a leader that has stopped serving, or on behalf of a dead leader. With a successor, this is Raft's
    /// `TimeoutNow`.
    Release {
        /// Where the term ended.
        release: Release,
        /// The member that should campaign at once. If `None`, any member may. A sender that names itself asks replicas
        /// with shorter logs to leave it the next term.
        successor: Option<NodeId>,
        /// Whether the receiver can act before any queued entries arrive. Only the sender's host reads this.
        #[serde(skip)]
        may_overtake: bool,
    },
    /// Tells the sender of a message from an old term what the current term is. Within one term, tells a follower that
    /// the sender no longer leads.
    StaleTerm,
    /// From a leader whose last heartbeat is overdue or unanswered, perhaps because it is queued behind entries. Renews
    /// the lease like a heartbeat, but has no log check, so it may overtake entries.
    LeaseProbe(RoundId),
    /// From a leader to a retiring follower: a majority will remain, so the follower may stop.
    ShutdownAck,
    /// From a leader to a retiring follower: stay, because the term is ending and its last entries need a majority.
    Draining {
        /// See [`StatusView::progress`](crate::StatusView::progress).
        progress: u64,
    },
    /// From a leader whose entries have waited too long: asks the follower for a [`StallReport`]. A leader that is about
    /// to resign for its links adds a challenge.
    Stalled(Option<Challenge>),
    /// The response to [`Body::Stalled`].
    StallReport(StallReport),
    /// From a replica on probation, which shows that its links carry such entries. The receiver drops them.
    Echo {
        /// When the sender began this echo.
        began: Time,
        /// The entries that the sender failed to replicate, or else the largest that it has received.
        entries: Entries,
    },
    /// The response to [`Body::Echo`].
    EchoAck(Time),
    /// From a leader that has released its term to the receiver: an unrequested vote in the *next* term. It follows the
    /// release, and counts only if the candidate's log ends at `last`.
    EarlyVote {
        /// The successor's incarnation.
        candidate: Incarnation,
        /// The end of the voter's log.
        last: Position,
    },
    /// From a follower whose leader's messages are late, while the leader's bytes arrive or the
    /// follower's links have not passed their check. The follower expects to put off any election for this long, so the leader
    /// need not step down. It grants no lease.
    Receiving(Duration),
    /// Asks a voter to put off any election for two and a half leases, because the leader's link may be full. From a
    /// leader with a tail of large writes, or a follower that gets bytes from a silent leader. It grants no lease.
    Congested,
    /// The response to a [`Challenge`], from a voter whose links to a majority have passed their check. Failures are not sent.
    ChallengeMet,
    /// A link check, from a replica that may have to lead, to a voter. The receiver drops the entries.
    ///
    /// With no entries, it is from a leader that is about to hand over. The receiver responds once its own links have
    /// passed a new check.
    LinkTest {
        /// The sender's clock.
        sent: Time,
        /// Padding.
        entries: Entries,
    },
    /// The response to [`Body::LinkTest`].
    LinkTestAck {
        /// The time in that message.
        sent: Time,
        /// The size of its entries.
        bytes: u64,
    },
}

/// A follower's response to [`Body::Stalled`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StallReport {
    /// See [`Hints::note_received`](crate::Hints::note_received).
    pub received: u64,
    /// Whether the follower's own disk, memory or thread holds entries back. No other leader would do better with it.
    pub is_busy: bool,
    /// Whether another voter has lately asked the follower for a pre-vote, and so runs but does not hear the leader.
    pub has_rival: bool,
}

impl Body {
    /// Whether this is a control message: one that keeps or elects a leader, and does not depend on earlier messages. A
    /// host whose queues can grow long should send these first, or an overloaded group will hold needless elections.
    pub fn is_control(&self) -> bool {
        match self {
            Self::LeaseProbe(_)
            | Self::RequestVote(_)
            | Self::VoteResponse { .. }
            | Self::StaleTerm
            | Self::Draining { .. } => true,
            Self::Stalled(_) | Self::StallReport(_) | Self::Receiving(_) | Self::EchoAck(_) => true,
            Self::Congested | Self::ChallengeMet | Self::LinkTestAck { .. } => true,
            // Followers that miss the release until their follower leases end would record a cut.
            Self::Release { successor, may_overtake, .. } => successor.is_none() || *may_overtake,
            Self::AppendResponse(response) => response.outcome == Outcome::Present || response.may_overtake,
            Self::AppendEntries(append) => append.may_overtake,
            // Only the request for a check. A leader takes writes until that is answered.
            Self::LinkTest { entries, .. } => entries.is_empty(),
            Self::EarlyVote { .. } | Self::ShutdownAck | Self::Echo { .. } => false,
        }
    }

    /// The entries that this message carries.
    pub fn entries(&self) -> Option<&Entries> {
        match self {
            Self::AppendEntries(AppendEntries { entries, .. })
            | Self::Echo { entries, .. }
            | Self::LinkTest { entries, .. } => Some(entries),
            _ => None,
        }
    }

    /// The release that this message carries.
    pub(crate) fn release(&self) -> Option<Release> {
        match *self {
            Self::RequestVote(RequestVote { release, .. }) | Self::VoteResponse { release, .. } => release,
            Self::Release { release, .. } => Some(release),
            _ => None,
        }
    }
}

/// A leader's statement that it will never serve its term again, and that no client was shown a later entry than this.
///
/// The term has lost nothing if the next leader holds the entry. A release never expires. It ends every follower lease granted to that term or an earlier term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Release(pub Position);

impl Release {
    /// The release in a [death notice](crate::Replica::death_notice), which is prepared before the end of `term` is
    /// known. No log holds index 0, so the epoch ends cut.
    pub(crate) fn for_death_notice(term: Term) -> Self {
        Self(Position { term, index: Index(0) })
    }

    /// Whether a log that ends at `last` ends in this term, and holds all that the term showed.
    pub(crate) fn is_held_by(self, last: Position) -> bool {
        self.0.term == last.term && (Index(1)..=last.index).contains(&self.0.index)
    }

    /// A later term's release is worth more. Within a term, so is one that more logs hold.
    pub(crate) fn worth(&self) -> impl Ord + use<> {
        (self.0.term, self.0.index > Index(0), Reverse(self.0.index))
    }
}

/// Identifies one round of a leader's messages. Followers echo the latest round that they have seen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RoundId {
    /// Counts the leader's rounds in this term. Barriers use only this field.
    pub round: u64,
    /// The leader's clock when it sent the round. Leases use this field.
    pub sent: Time,
    /// From the leader, the requested lease. In a response, the lease that the follower granted.
    pub lease: Duration,
}

impl RoundId {
    /// When the lease from a response to this round expires. A tenth is subtracted, so clock rates may differ by up to
    /// a tenth.
    pub(crate) fn lease_end(self) -> Time {
        self.sent + (self.lease - self.lease / 10)
    }
}

/// Raft's `AppendEntries`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AppendEntries {
    /// The round that this message belongs to.
    pub round_id: RoundId,
    /// The entry before `entries`, which the follower must hold: Raft's `prevLogIndex` and `prevLogTerm`.
    pub previous: Position,
    /// The entries. An append without entries is a heartbeat, and the follower responds without waiting for its disk.
    pub entries: Entries,
    /// The leader's commit index.
    pub commit: Index,
    /// Some member still needs the entries after this index, so any future leader should keep them in memory.
    pub keep_after: Index,
    /// Set on the last entries of a leader whose host has stopped sending. Only the sender's host reads this.
    #[serde(skip)]
    pub may_overtake: bool,
}

/// A follower's response to all the `AppendEntries` that it has received so far, or to a lease probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AppendResponse {
    /// The latest round received.
    pub round_id: RoundId,
    /// The follower's phase, which says whether it could take over.
    pub phase: Phase,
    /// Whether the logs matched.
    pub outcome: Outcome,
    /// Whether the response should go ahead of other groups' entries. Only the sender's host reads this.
    #[serde(skip)]
    pub may_overtake: bool,
}

/// Whether a replica is starting, running or stopping.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Phase {
    /// The replica has run for less than a lease, and cannot vote yet.
    Starting,
    /// The replica can vote, and could take over.
    Running,
    /// The replica can vote, but is not chosen for a handover until an [echo](Body::Echo) or a check of its links has
    /// passed, or it has applied a backlog of committed entries.
    Probation,
    /// The host is about to stop the replica.
    Retiring,
}

/// The result of a follower's log consistency check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    /// The check passed.
    Matched {
        /// The logs match up to here.
        held: Index,
        /// The matching log is on the follower's disk up to here.
        flushed: Index,
    },
    /// The follower lacks the previous entry. Holds the follower's last entry that could match.
    Missing(Position),
    /// The response to a [lease probe](Body::LeaseProbe), which has no check.
    Present,
}

/// Raft's `RequestVote`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestVote {
    /// Whether this is a pre-vote, which asks only if the voter *would* vote in the next term.
    pub pre: bool,
    /// The candidate's last entry: Raft's `lastLogIndex` and `lastLogTerm`.
    pub last: Position,
    /// The candidate's latest known release.
    pub release: Option<Release>,
}

/// The protocol's part of Raft's `InstallSnapshot`. The host sends it to the follower together with the host's own
/// data.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SnapshotMeta {
    /// The leader that took the snapshot.
    pub header: Header,
    /// The committed state at which the data was taken.
    pub committed_meta: CommittedMeta,
}

//! What replicas say to each other. Any message may be lost, repeated, delayed or overtaken.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{CommittedMeta, DiskState, Entry, HistoryId, Incarnation, Index, NodeId, Position, Term, Time};

/// One message from a replica to another of its group.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Message {
    /// Who should get it.
    pub to: NodeId,
    /// Who sent it.
    pub header: Header,
    /// What it says.
    pub body: Body,
}

/// What every message says about its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Header {
    /// The sender.
    pub from: NodeId,
    /// Its current term, in a pre-vote too.
    pub term: Term,
    /// Its incarnation and status.
    pub disk_state: DiskState,
    /// The history of its log, unless it has stored nothing.
    pub history: Option<HistoryId>,
}

/// What a message says.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Body {
    /// From a leader: entries, or just a heartbeat.
    AppendEntries(AppendEntries),
    /// From a follower: how its log compares with the leader's.
    AppendResponse(AppendResponse),
    /// From a candidate.
    RequestVote(RequestVote),
    /// Grants a vote or a pre-vote. Refusals are not sent.
    VoteResponse {
        /// Whether this answers a pre-vote.
        pre: bool,
        /// The incarnation that asked. Its successor may have a shorter log, and must not inherit the vote.
        candidate: Incarnation,
        /// The latest release that the voter knows of. The candidate may have been down when it was given.
        release: Option<Release>,
    },
    /// From a leader that has stopped serving, or on behalf of one that has died.
    Release {
        /// Where its term ended.
        release: Release,
        /// Who should campaign at once. Without one, anybody may.
        successor: Option<NodeId>,
    },
    /// Tells the sender of an outdated message what the term is now.
    StaleTerm,
    /// From a leader whose last heartbeat is overdue or unanswered, perhaps only because it waits behind entries. A
    /// lease probe says nothing of the log, so it may pass them. It renews the promise and the lease as a heartbeat does.
    LeaseProbe(RoundId),
    /// From a leader to a follower that is retiring: a majority will be left without it.
    ShutdownAck,
    /// From a leader to a follower that is retiring: stay, for the term is ending and its last entries need a majority.
    Draining {
        /// See [`Replica::progress`](crate::Replica::progress).
        progress: u64,
    },
    /// From a leader whose entries have been waiting for long: what is reaching the follower, and could it do better?
    Stalled,
    /// The answer to that.
    StallReport(StallReport),
    /// From a replica that wants to know whether it could lead, with the time at which it began to find out. The host
    /// sends it the way that entries go, behind [`Config::probe_bytes`](crate::Config::probe_bytes) of padding. Probes
    /// that take one connection within a lease may share their padding.
    HealthProbe(Time),
    /// The answer to that, once the sender has flushed a write.
    HealthProbeAck(Time),
    /// From a leader that has released its term to the receiver: its vote in the *next* term, unasked. It follows the
    /// release, and counts only for a candidate whose log ends there.
    EarlyVote {
        /// The successor's incarnation.
        candidate: Incarnation,
        /// The end of the voter's log.
        last: Position,
    },
}

/// What a follower tells a leader that is [stalled](Body::Stalled).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StallReport {
    /// See [`Replica::note_received`](crate::Replica::note_received).
    pub received: u64,
    /// If the follower has just passed a [probe](Body::HealthProbe), how long that took.
    pub probe_took: Option<Duration>,
}

impl Body {
    /// Whether it keeps or finds a leader, and owes nothing to what was sent before it. A host whose queues can grow
    /// long should let these pass the rest, or a group that is merely overloaded will hold elections.
    pub fn is_control(&self) -> bool {
        match self {
            Self::LeaseProbe(_)
            | Self::RequestVote(_)
            | Self::VoteResponse { .. }
            | Self::StaleTerm
            | Self::Draining { .. } => true,
            Self::Stalled | Self::StallReport(_) => true,
            // Followers that have not heard it when their promises end would record a cut.
            Self::Release { successor, .. } => successor.is_none(),
            Self::AppendResponse(response) => response.outcome == Outcome::Present,
            Self::AppendEntries(_)
            | Self::EarlyVote { .. }
            | Self::ShutdownAck
            | Self::HealthProbe(_)
            | Self::HealthProbeAck(_) => false,
        }
    }
}

/// A leader's word that it will never again serve in its term, and that the term ended with this entry.
///
/// It is a fact for ever, and whoever learns it is free of every promise made to that term and to earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Release(pub Position);

impl Release {
    /// The release in a [death notice](crate::Replica::death_notice), which is written before anybody knows where `term` will end. It
    /// names an entry that no log holds, so the epoch ends cut, and it gives way to any release that says more.
    pub(crate) fn posthumous(term: Term) -> Self {
        Self(Position { term, index: Index(0) })
    }
}

/// When a leader sent a message. Followers echo the latest that they have seen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RoundId {
    /// Counts the leader's rounds of sending in this term. Barriers rest on this alone.
    pub round: u64,
    /// The leader's clock. Leases rest on this.
    pub sent: Time,
    /// From the leader, the lease that it asks for. In an answer, the lease that the follower has promised.
    pub lease: Duration,
}

impl RoundId {
    /// Until when a leader may rely on an answer with this stamp. The tenth that is given up allows for any two clocks
    /// whose rates differ by less than that.
    pub(crate) fn lease_end(self) -> Time {
        self.sent + (self.lease - self.lease / 10)
    }
}

/// Extends a follower's log.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AppendEntries {
    /// When it was sent.
    pub round_id: RoundId,
    /// The entry that comes before `entries`. The follower must hold it.
    pub previous: Position,
    /// The entries. An append without any is a heartbeat, and is answered without waiting for the disk.
    pub entries: Vec<Entry>,
    /// The leader's commit index.
    pub commit: Index,
    /// Entries after this are still needed by someone, so whoever leads next should have them in memory.
    pub floor: Index,
}

/// A follower's reply to the appends that it has had so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AppendResponse {
    /// The stamp of the latest of them.
    pub round_id: RoundId,
    /// Whether a handover could rely on the follower.
    pub phase: Phase,
    /// How they fitted.
    pub outcome: Outcome,
}

/// Where a replica's process is in its life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Phase {
    /// It has been running for less than a lease, and cannot vote yet.
    Starting,
    /// It can vote, and could take over.
    Running,
    /// It can vote, but it stalled as a leader, and has passed no [probe](Body::HealthProbe) since.
    Probation,
    /// Its host is about to stop it.
    Retiring,
}

/// How an append fitted a follower's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    /// It fitted.
    Matched {
        /// The logs are the same up to here.
        held: Index,
        /// And so much of that is on the follower's disk.
        flushed: Index,
    },
    /// The follower lacks the previous entry. The logs cannot be the same beyond this one of its own.
    Missing(Position),
    /// The answer to a [lease probe](Body::LeaseProbe): the follower is there, and says nothing of its log.
    Present,
}

/// Asks for a vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestVote {
    /// Whether this only asks if the voter *would* vote in the next term.
    pub pre: bool,
    /// The end of the candidate's log.
    pub last: Position,
    /// The latest release that the candidate knows of.
    pub release: Option<Release>,
}

/// The protocol's part of a snapshot on its way to a follower. The host carries it, together with its own data.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SnapshotMeta {
    /// The leader that made it.
    pub header: Header,
    /// The committed state that the data belongs to.
    pub committed_meta: CommittedMeta,
}

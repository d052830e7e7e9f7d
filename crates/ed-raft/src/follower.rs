//! A follower makes its log the same as its leader's, and says how far it has got.

use crate::log::Log;
use crate::raft_core::RaftCore;
use crate::{
    AppendEntries, AppendResponse, Body, CommittedMeta, Entry, Header, HistoryId, Index, Message, NodeId, Outcome,
    Position, RoundId, Time,
};

/// All of this is about the leader of the current term, and is forgotten with that term.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Follower {
    pub(crate) leader: Option<NodeId>,
    /// Whom it has voted for, until that one leads or has had its time. Clients are sent there to wait.
    pub(crate) leader_to_be: Option<NodeId>,
    /// The leader's. Another history may have a leader in the same term, and a blank replica listens to both.
    history: Option<HistoryId>,
    /// The log is known to be the leader's up to here. Beyond it may lie a tail from another term.
    held: Index,
    /// The latest stamp seen on an append, with the lease that was promised for it.
    round_id: RoundId,
    /// Whether the leader is owed an answer. Many appends share one.
    owes_response: bool,
    /// The leader's commit index, which may be ahead of `held`.
    leaders_commit: Index,
    /// See [`AppendEntries::floor`].
    pub(crate) floor: Index,
    /// Whether the leader has said [farewell](Body::ShutdownAck).
    pub(crate) has_shutdown_ack: bool,
    /// What the leader last said in a [`Body::Draining`].
    pub(crate) leaders_progress: Option<u64>,
}

impl Follower {
    /// Accepts `leader` for this term.
    pub(crate) fn hear(&mut self, leader: Header) {
        if self.history != leader.history {
            *self = Self { history: leader.history, ..Self::default() };
        }
        (self.leader, self.leader_to_be) = (Some(leader.from), None);
    }

    pub(crate) fn on_append(&mut self, core: &mut RaftCore, now: Time, leader: NodeId, append: AppendEntries) {
        let round_id = RoundId { lease: core.grant_lease(now, append.round_id.lease), ..append.round_id };
        self.round_id = self.round_id.max(round_id);
        self.leaders_commit = self.leaders_commit.max(append.commit);
        self.floor = append.floor;

        // What is committed here is in the log of every leader from now on, so it needs no comparing.
        if append.previous.index > core.log.commit() && !core.log.holds(append.previous) {
            let outcome = Outcome::Missing(core.log.last_possible_match(append.previous));
            let response = AppendResponse { round_id, phase: core.phase(now), outcome };
            return core.send(leader, Body::AppendResponse(response));
        }

        let is_heartbeat = append.entries.is_empty();
        self.held = self.held.max(extend(core, append.previous.index, append.entries));
        core.log.commit_to(append.commit.min(self.held));
        // Otherwise the answer goes when the entries are flushed, which is all that the leader is waiting to hear.
        self.owes_response |= is_heartbeat || self.held <= core.disk.flushed();
        core.try_verify();
        // Not earlier, or a returning zone would send all its probes at once, and before its connections are made.
        if core.prober.probation.is_some() && self.is_caught_up() && !core.is_starting(now) {
            core.probe(now);
        }
    }

    /// Returns whether the snapshot replaced the log.
    pub(crate) fn on_snapshot(&mut self, core: &mut RaftCore, now: Time, committed_meta: CommittedMeta) -> bool {
        core.grant_lease(now, core.hard.lease);
        let last = committed_meta.last();
        let needed = last.index > core.log.commit() && !core.log.holds(last);
        if needed {
            core.disk.install(committed_meta.clone(), core.log.commit());
            core.log = Log::after(committed_meta);
        } else {
            core.log.commit_to(last.index);
        }
        self.held = self.held.max(last.index);
        self.owes_response = true;
        core.try_verify();
        needed
    }

    /// A flush or a probe has ended, and the leader should hear of it.
    pub(crate) fn owe_response(&mut self) {
        self.owes_response = true;
    }

    pub(crate) fn poll_response(&mut self, core: &RaftCore, now: Time) -> Option<Message> {
        let leader = self.leader.filter(|_| std::mem::take(&mut self.owes_response))?;
        let outcome = Outcome::Matched { held: self.held, flushed: self.held.min(core.disk.flushed()) };
        let response = AppendResponse { round_id: self.round_id, phase: core.phase(now), outcome };
        Some(core.message(leader, Body::AppendResponse(response)))
    }

    /// Whether it holds all that its leader had committed when last heard. Lease probes alone do not tell it how much that is.
    pub(crate) fn is_caught_up(&self) -> bool {
        self.round_id != RoundId::default() && self.held >= self.leaders_commit
    }
}

/// Puts `entries` after `previous`, dropping a tail only where it contradicts them. Returns the index of their last.
fn extend(core: &mut RaftCore, previous: Index, entries: Vec<Entry>) -> Index {
    let mut index = previous;
    for entry in entries {
        index = index + 1;
        if index <= core.log.commit() || core.log.holds(Position { term: entry.term, index }) {
            continue;
        }
        if index <= core.log.last().index {
            core.truncate(index.previous());
        }
        core.log.append(entry);
    }
    index
}

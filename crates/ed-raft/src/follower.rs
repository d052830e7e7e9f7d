//! A follower makes its log the same as its leader's, and says how far it has got.

use crate::local::Local;
use crate::log::Log;
use crate::{
    Answer, Append, Body, Entry, Header, History, Index, Ledger, Message, NodeId, Outcome, Position, Stamp, Time,
};

/// All of this is about the leader of the current term, and is forgotten with that term.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Follower {
    pub(crate) leader: Option<NodeId>,
    /// Whom it has voted for, until that one leads or has had its time. Clients are sent there to wait.
    pub(crate) leader_to_be: Option<NodeId>,
    /// The leader's. Another history may have a leader in the same term, and a blank replica listens to both.
    history: Option<History>,
    /// The log is known to be the leader's up to here. Beyond it may lie a tail from another term.
    held: Index,
    /// The latest stamp seen on an append, with the lease that was promised for it.
    stamp: Stamp,
    /// Whether the leader is owed an answer. Many appends share one.
    owes_answer: bool,
    /// The leader's commit index, which may be ahead of `held`.
    leaders_commit: Index,
    /// See [`Append::floor`].
    pub(crate) floor: Index,
    /// Whether the leader has said [farewell](Body::Farewell).
    pub(crate) is_spared: bool,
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

    pub(crate) fn on_append(&mut self, local: &mut Local, now: Time, leader: NodeId, append: Append) {
        let stamp = Stamp { lease: local.promise(now, append.stamp.lease), ..append.stamp };
        self.stamp = self.stamp.max(stamp);
        self.leaders_commit = self.leaders_commit.max(append.commit);
        self.floor = append.floor;

        // What is committed here is in the log of every leader from now on, so it needs no comparing.
        if append.previous.index > local.log.commit() && !local.log.holds(append.previous) {
            let outcome = Outcome::Missing(local.log.meeting_point(append.previous));
            let answer = Answer { stamp, phase: local.phase(now), outcome };
            return local.send(leader, Body::Answer(answer));
        }

        let is_heartbeat = append.entries.is_empty();
        self.held = self.held.max(extend(local, append.previous.index, append.entries));
        local.log.commit_to(append.commit.min(self.held));
        // Otherwise the answer goes when the entries are flushed, which is all that the leader is waiting to hear.
        self.owes_answer |= is_heartbeat || self.held <= local.disk.flushed();
        local.try_prove();
        // Not earlier, or a returning zone would send all its probes at once, and before its connections are made.
        if local.prober.probation.is_some() && self.is_caught_up() && !local.is_starting(now) {
            local.probe(now);
        }
    }

    /// Returns whether the snapshot replaced the log.
    pub(crate) fn on_snapshot(&mut self, local: &mut Local, now: Time, ledger: Ledger) -> bool {
        local.promise(now, local.hard.lease);
        let last = ledger.last();
        let needed = last.index > local.log.commit() && !local.log.holds(last);
        if needed {
            local.disk.install(ledger.clone(), local.log.commit());
            local.log = Log::after(ledger);
        } else {
            local.log.commit_to(last.index);
        }
        self.held = self.held.max(last.index);
        self.owes_answer = true;
        local.try_prove();
        needed
    }

    /// A flush or a probe has ended, and the leader should hear of it.
    pub(crate) fn on_news(&mut self) {
        self.owes_answer = true;
    }

    pub(crate) fn poll_answer(&mut self, local: &Local, now: Time) -> Option<Message> {
        let leader = self.leader.filter(|_| std::mem::take(&mut self.owes_answer))?;
        let outcome = Outcome::Matched { held: self.held, flushed: self.held.min(local.disk.flushed()) };
        let answer = Answer { stamp: self.stamp, phase: local.phase(now), outcome };
        Some(local.message(leader, Body::Answer(answer)))
    }

    /// Whether it holds all that its leader had committed when last heard. Pulses alone do not tell it how much that is.
    pub(crate) fn is_caught_up(&self) -> bool {
        self.stamp != Stamp::default() && self.held >= self.leaders_commit
    }
}

/// Puts `entries` after `previous`, dropping a tail only where it contradicts them. Returns the index of their last.
fn extend(local: &mut Local, previous: Index, entries: Vec<Entry>) -> Index {
    let mut index = previous;
    for entry in entries {
        index = index + 1;
        if index <= local.log.commit() || local.log.holds(Position { term: entry.term, index }) {
            continue;
        }
        if index <= local.log.last().index {
            local.truncate(index.previous());
        }
        local.log.append(entry);
    }
    index
}

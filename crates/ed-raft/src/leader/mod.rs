//! A leader settles, and then serves for as long as a quorum keeps answering it.
//!
//! This file holds what clients see: the lease, the window and barriers. [`replication`] sends the log, using a
//! [`progress`] for each follower. [`membership`] changes the membership, and [`handover`] ends the term in good order.
//! [`stall`] ends it if a follower would do better.

mod handover;
mod membership;
mod progress;
mod replication;
mod stall;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use self::handover::Handover;
pub use self::membership::{Change, ChangeError};
pub use self::progress::FollowerState;
use self::progress::Progress;
use self::stall::Stall;
use crate::raft_core::{ElectionState, RaftCore};
use crate::{Data, DiskState, Ending, Entry, Index, NodeId, Payload, Receipt, RoundId, Term, Time};

/// Why a replica will not answer a client just now. Nothing has been changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Refusal {
    /// It does not lead. It names the leader if it knows one, or else the candidate that it has just voted for.
    #[error("this replica does not lead")]
    NotLeader(Option<NodeId>),
    /// It has won its pre-vote or been handed a release, and will most likely lead within a round trip.
    #[error("this replica is being elected")]
    Campaigning,
    /// Its settle entry has not committed yet.
    #[error("the new leader is settling")]
    Settling,
    /// It has released its term, and its successor has not yet taken over.
    #[error("the leader is handing over")]
    HandingOver,
    /// No quorum has answered it lately.
    #[error("the leader has not heard from a majority")]
    NoLease,
    /// Its uncommitted tail is at a bound.
    #[error("the window of unreplicated writes is full")]
    WindowFull,
}

/// A point that a sync waits for: the log as it was is committed, and a quorum has since shown that its leader led.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Barrier {
    term: Term,
    index: Index,
    round: u64,
}

/// How a [`Barrier`] stands. Those of one term pass in the order in which they were set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum BarrierState {
    /// Not yet.
    Waiting,
    /// The committed metadata now holds the fate of all that any leader acknowledged before the barrier was set.
    Passed,
    /// Its term is over, and its index may come to hold other entries. Ask the next leader.
    Void,
}

/// The size of a leader's uncommitted tail.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tail {
    /// The age of its oldest write.
    pub age: Duration,
    /// Its entries.
    pub entries: u64,
    /// Their size.
    pub bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Leader {
    /// One for every other member of the latest membership.
    followers: BTreeMap<NodeId, Progress>,
    /// The round last sent. Rounds count from 1.
    round: u64,
    /// The latest stamp that a quorum has answered.
    confirmed: Option<RoundId>,
    /// Until when the promises of a quorum let it serve.
    lease_end: Time,
    elected_at: Time,
    /// Whether every follower must be sent something in the next round, entries or not.
    round_wanted: bool,
    heartbeat_at: Time,
    /// The round of the last heartbeat.
    heartbeat_round: u64,
    /// When it last pulsed in a lapse. If each answer could set off a round, the rounds would multiply.
    probed_at: Time,
    /// When each uncommitted write was acknowledged, oldest first.
    speculation: VecDeque<(Index, Time)>,
    stall: Stall,
    /// While set, the leader takes no writes, and waits for its tail to spread before it releases the term.
    draining: Option<Handover>,
    /// Once set, the leader appends nothing and serves nobody.
    handover: Option<Handover>,
}

impl Leader {
    pub(crate) fn start(core: &mut RaftCore, now: Time) -> Self {
        let mut leader = Self {
            followers: BTreeMap::new(),
            round: 0,
            confirmed: None,
            lease_end: Time::ZERO,
            elected_at: now,
            round_wanted: true,
            heartbeat_at: now.next_multiple_of(core.config.heartbeat),
            heartbeat_round: 0,
            probed_at: Time::ZERO,
            speculation: VecDeque::new(),
            stall: Stall::default(),
            draining: None,
            handover: None,
        };
        leader.track_members(core);

        // Only its own leader can say where an epoch ended, and only a log that ends just there has all of it.
        let previous = if core.holds_a_whole_term() { Ending::Whole } else { Ending::Cut };
        core.append(Payload::Settle { previous });

        core.election = ElectionState::default();
        leader.admit(core, core.id, core.disk_state().incarnation);
        leader
    }

    /// A receipt for the committed state, if this is the term's epoch and it is not over.
    fn settled(&self, core: &RaftCore) -> Result<Receipt, Refusal> {
        if self.handover.is_some() {
            return Err(Refusal::HandingOver);
        }
        core.log.committed_meta().receipt().filter(|receipt| receipt.epoch == core.term()).ok_or(Refusal::Settling)
    }

    pub(crate) fn serving(&self, core: &RaftCore, now: Time) -> Result<Receipt, Refusal> {
        let receipt = self.settled(core)?;
        let has_lease = now < self.lease_end;
        if has_lease { Ok(receipt) } else { Err(Refusal::NoLease) }
    }

    pub(crate) fn tail(&self, core: &RaftCore, now: Time) -> Tail {
        let (commit, last) = (core.log.commit(), core.log.last().index);
        let age = self.speculation.front().map_or(Duration::ZERO, |&(_, acknowledged)| now - acknowledged);
        Tail { age, entries: last.since(commit), bytes: core.log.bytes(commit, last) }
    }

    pub(crate) fn room(&self, core: &RaftCore, now: Time) -> usize {
        if self.draining.is_some() || self.stall.is_resigning {
            return 0;
        }
        let (tail, window) = (self.tail(core, now), core.config.window);
        // The followers can commit without this replica's own disk, which must not fall behind without limit.
        let unflushed = core.log.bytes(core.disk.flushed(), core.log.last().index);
        if tail.age >= window.age || tail.entries >= window.entries || unflushed >= window.bytes {
            0
        } else if tail.entries == 0 {
            usize::MAX
        } else {
            window.bytes.saturating_sub(tail.bytes + Entry::OVERHEAD).try_into().unwrap_or(usize::MAX)
        }
    }

    pub(crate) fn propose(&mut self, core: &mut RaftCore, now: Time, data: Data) -> Result<Receipt, Refusal> {
        let receipt = self.serving(core, now)?;
        if data.len().max(1) > self.room(core, now) {
            return Err(Refusal::WindowFull);
        }
        let index = core.append(Payload::Data(data));
        self.speculation.push_back((index, now));
        Ok(Receipt { index, ..receipt })
    }

    pub(crate) fn barrier(&mut self, core: &RaftCore) -> Result<Barrier, Refusal> {
        self.settled(core)?;
        self.round_wanted = true;
        Ok(Barrier { term: core.term(), index: core.log.last().index, round: self.round + 1 })
    }

    pub(crate) fn barrier_state(&self, core: &RaftCore, barrier: Barrier) -> BarrierState {
        let still_led = self.confirmed.is_some_and(|round_id| round_id.round >= barrier.round);
        if barrier.term != core.term() {
            BarrierState::Void
        } else if still_led && core.log.commit() >= barrier.index {
            BarrierState::Passed
        } else {
            BarrierState::Waiting
        }
    }

    /// When it will step down, unless a quorum answers or its successor takes over first.
    pub(crate) fn step_down_at(&self, core: &RaftCore) -> Time {
        let last_contact = self.confirmed.map_or(self.elected_at, |round_id| round_id.sent);
        let is_replaceable = self.was_replaceable(core, last_contact);
        let limit = if is_replaceable { core.config.patience() } else { core.config.longest_lapse() };
        let handover = self.handover.filter(|_| core.log.is_all_committed());
        (last_contact + limit).min(handover.map_or(Time::NEVER, |it| it.waiting_since + core.config.patience()))
    }

    /// Whether the followers were a quorum by themselves at some time in the lease before `then`. If not, to step down
    /// would most likely free nobody to lead, and only add an election to a stall. They may just be out of this
    /// replica's reach, though, so it cannot stay for ever.
    fn was_replaceable(&self, core: &RaftCore, then: Time) -> bool {
        let answered = |id| self.followers.get(&id).and_then(|progress| progress.disk_state.zip(progress.answered));
        let without_it = core.log.membership().quorum_value(answered).map_or(self.elected_at, |round_id| round_id.sent);
        then - without_it < core.config.lease
    }

    /// The follower whose silence has cost this leader its majority. Those that answered later may be on this side of
    /// a partition, and those that answered earlier may have been down before it.
    pub(crate) fn missing_for_quorum(&self, core: &RaftCore) -> Option<NodeId> {
        let voters = || core.log.membership().voters();
        let answered = |id| Some((self.followers.get(&id)?.answered?.sent, id));
        let mut by_last_answer: Vec<_> = voters().filter_map(|member| answered(member.id)).collect();
        by_last_answer.sort_unstable();
        by_last_answer.iter().rev().take(voters().count() / 2).next_back().map(|&(_, id)| id)
    }

    pub(crate) fn heartbeat_at(&self) -> Time {
        self.heartbeat_at
    }

    /// How many voters say that their disks have lost data.
    fn losses(&self, core: &RaftCore) -> usize {
        let disk_state = |id| self.followers.get(&id).map_or(Some(core.disk_state()), |progress| progress.disk_state);
        let disk_states = core.log.membership().voters().filter_map(|member| disk_state(member.id));
        disk_states.filter(|disk_state| disk_state.status.has_lost_data()).count()
    }

    /// What a quorum has reached, given this replica's own value and a way to read each follower's.
    fn quorum_value<T: Copy + Ord>(
        &self,
        core: &RaftCore,
        own: T,
        theirs: impl Fn(&Progress) -> Option<T>,
    ) -> Option<T> {
        // With half of the disks lost, all who knew of a later term may have forgotten it. Agreement shows nothing.
        if 2 * self.losses(core) >= core.log.membership().voters().count() {
            return None;
        }
        let reported = |id| -> Option<(DiskState, T)> {
            if id == core.id {
                return Some((core.disk_state(), own));
            }
            let progress = self.followers.get(&id)?;
            progress.disk_state.zip(theirs(progress))
        };
        core.log.membership().quorum_value(reported)
    }
}

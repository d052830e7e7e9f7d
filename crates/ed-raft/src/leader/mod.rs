//! A leader settles, and then serves for as long as a quorum keeps answering it.
//!
//! This file holds what clients see: the lease, the window and barriers. [`replication`] sends the log, using a
//! [`progress`] for each follower. [`membership`] changes the roster, and [`handover`] ends the term in good order.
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
use crate::local::{Interregnum, Local};
use crate::{Data, Ending, Entry, Index, NodeId, Payload, Receipt, Stamp, Standing, Term, Time};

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
pub enum Passage {
    /// Not yet.
    Waiting,
    /// The ledger now holds the fate of all that any leader acknowledged before the barrier was set.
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
    /// One for every other member of the latest roster.
    followers: BTreeMap<NodeId, Progress>,
    /// The round last sent. Rounds count from 1.
    round: u64,
    /// The latest stamp that a quorum has answered.
    confirmed: Option<Stamp>,
    /// Until when the promises of a quorum let it serve.
    lease_end: Time,
    elected_at: Time,
    /// Whether every follower must be sent something in the next round, entries or not.
    round_wanted: bool,
    heartbeat_at: Time,
    /// The round of the last heartbeat.
    heartbeat_round: u64,
    /// When it last pulsed in a lapse. If each answer could set off a round, the rounds would multiply.
    pulsed_at: Time,
    /// When each uncommitted write was acknowledged, oldest first.
    speculation: VecDeque<(Index, Time)>,
    stall: Stall,
    /// While set, the leader takes no writes, and waits for its tail to spread before it releases the term.
    draining: Option<Handover>,
    /// Once set, the leader appends nothing and serves nobody.
    handover: Option<Handover>,
}

impl Leader {
    pub(crate) fn start(local: &mut Local, now: Time) -> Self {
        let mut leader = Self {
            followers: BTreeMap::new(),
            round: 0,
            confirmed: None,
            lease_end: Time::ZERO,
            elected_at: now,
            round_wanted: true,
            heartbeat_at: now.next_multiple_of(local.config.heartbeat),
            heartbeat_round: 0,
            pulsed_at: Time::ZERO,
            speculation: VecDeque::new(),
            stall: Stall::default(),
            draining: None,
            handover: None,
        };
        leader.track_members(local);

        // Only its own leader can say where an epoch ended, and only a log that ends just there has all of it.
        let previous = if local.holds_a_whole_term() { Ending::Whole } else { Ending::Cut };
        local.append(Payload::Settle { previous });

        local.interregnum = Interregnum::default();
        leader.admit(local, local.id, local.standing().incarnation);
        leader
    }

    /// A receipt for the committed state, if this is the term's epoch and it is not over.
    fn settled(&self, local: &Local) -> Result<Receipt, Refusal> {
        if self.handover.is_some() {
            return Err(Refusal::HandingOver);
        }
        local.log.ledger().receipt().filter(|receipt| receipt.epoch == local.term()).ok_or(Refusal::Settling)
    }

    pub(crate) fn serving(&self, local: &Local, now: Time) -> Result<Receipt, Refusal> {
        let receipt = self.settled(local)?;
        let has_lease = now < self.lease_end;
        if has_lease { Ok(receipt) } else { Err(Refusal::NoLease) }
    }

    pub(crate) fn tail(&self, local: &Local, now: Time) -> Tail {
        let (commit, last) = (local.log.commit(), local.log.last().index);
        let age = self.speculation.front().map_or(Duration::ZERO, |&(_, acknowledged)| now - acknowledged);
        Tail { age, entries: last.since(commit), bytes: local.log.bytes(commit, last) }
    }

    pub(crate) fn room(&self, local: &Local, now: Time) -> usize {
        if self.draining.is_some() || self.stall.is_resigning {
            return 0;
        }
        let (tail, window) = (self.tail(local, now), local.config.window);
        // The followers can commit without this replica's own disk, which must not fall behind without limit.
        let unflushed = local.log.bytes(local.disk.flushed(), local.log.last().index);
        if tail.age >= window.age || tail.entries >= window.entries || unflushed >= window.bytes {
            0
        } else if tail.entries == 0 {
            usize::MAX
        } else {
            window.bytes.saturating_sub(tail.bytes + Entry::OVERHEAD).try_into().unwrap_or(usize::MAX)
        }
    }

    pub(crate) fn propose(&mut self, local: &mut Local, now: Time, data: Data) -> Result<Receipt, Refusal> {
        let receipt = self.serving(local, now)?;
        if data.len().max(1) > self.room(local, now) {
            return Err(Refusal::WindowFull);
        }
        let index = local.append(Payload::Data(data));
        self.speculation.push_back((index, now));
        Ok(Receipt { index, ..receipt })
    }

    pub(crate) fn barrier(&mut self, local: &Local) -> Result<Barrier, Refusal> {
        self.settled(local)?;
        self.round_wanted = true;
        Ok(Barrier { term: local.term(), index: local.log.last().index, round: self.round + 1 })
    }

    pub(crate) fn passage(&self, local: &Local, barrier: Barrier) -> Passage {
        let still_led = self.confirmed.is_some_and(|stamp| stamp.round >= barrier.round);
        if barrier.term != local.term() {
            Passage::Void
        } else if still_led && local.log.commit() >= barrier.index {
            Passage::Passed
        } else {
            Passage::Waiting
        }
    }

    /// When it will step down, unless a quorum answers or its successor takes over first.
    pub(crate) fn step_down_at(&self, local: &Local) -> Time {
        let last_contact = self.confirmed.map_or(self.elected_at, |stamp| stamp.sent);
        let is_replaceable = self.was_replaceable(local, last_contact);
        let limit = if is_replaceable { local.config.patience() } else { local.config.longest_lapse() };
        let handover = self.handover.filter(|_| local.log.is_all_committed());
        (last_contact + limit).min(handover.map_or(Time::NEVER, |it| it.waiting_since + local.config.patience()))
    }

    /// Whether the followers were a quorum by themselves at some time in the lease before `then`. If not, to step down
    /// would most likely free nobody to lead, and only add an election to a stall. They may just be out of this
    /// replica's reach, though, so it cannot stay for ever.
    fn was_replaceable(&self, local: &Local, then: Time) -> bool {
        let answered = |id| self.followers.get(&id).and_then(|progress| progress.standing.zip(progress.answered));
        let without_it = local.log.roster().agreed(answered).map_or(self.elected_at, |stamp| stamp.sent);
        then - without_it < local.config.lease
    }

    /// The follower whose silence has cost this leader its majority. Those that answered later may be on this side of
    /// a partition, and those that answered earlier may have been down before it.
    pub(crate) fn missing_for_quorum(&self, local: &Local) -> Option<NodeId> {
        let voters = || local.log.roster().voters();
        let answered = |id| Some((self.followers.get(&id)?.answered?.sent, id));
        let mut by_last_answer: Vec<_> = voters().filter_map(|member| answered(member.id)).collect();
        by_last_answer.sort_unstable();
        by_last_answer.iter().rev().take(voters().count() / 2).next_back().map(|&(_, id)| id)
    }

    pub(crate) fn heartbeat_at(&self) -> Time {
        self.heartbeat_at
    }

    /// How many voters say that their disks have lost data.
    fn losses(&self, local: &Local) -> usize {
        let standing = |id| self.followers.get(&id).map_or(Some(local.standing()), |progress| progress.standing);
        let standings = local.log.roster().voters().filter_map(|member| standing(member.id));
        standings.filter(|standing| standing.status.has_forgotten()).count()
    }

    /// What a quorum has reached, given this replica's own value and a way to read each follower's.
    fn agreed<T: Copy + Ord>(&self, local: &Local, own: T, theirs: impl Fn(&Progress) -> Option<T>) -> Option<T> {
        // With half of the disks lost, all who knew of a later term may have forgotten it. Agreement shows nothing.
        if 2 * self.losses(local) >= local.log.roster().voters().count() {
            return None;
        }
        let word = |id| -> Option<(Standing, T)> {
            if id == local.id {
                return Some((local.standing(), own));
            }
            let progress = self.followers.get(&id)?;
            progress.standing.zip(theirs(progress))
        };
        local.log.roster().agreed(word)
    }
}

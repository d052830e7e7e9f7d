//! The leader role. A leader commits its settle entry, and then serves while a quorum keeps responding.
//!
//! This file has what clients see: the lease, the window and barriers. [`replication`] sends the log, with a
//! [`progress`] record for each follower, and [`storing`] judges their disks.
//! [`membership`] adds and removes members, and [`write_off`] sets absent ones aside.
//! [`handover`] transfers leadership, and [`stalls`] watches its health. A [`keeper`] renews the lease while the leader
//! is locked.
//! A [`hold`] delays commits for a moment, and a long [`silence`] ends the term. With nothing to do, a leader may [`sleep`].

mod handover;
mod hold;
mod keeper;
mod membership;
mod progress;
mod replication;
mod silence;
mod sleep;
mod stalls;
mod storing;
mod write_off;

use std::borrow::Cow;
use std::collections::VecDeque;
use std::time::Duration;

use litemap::LiteMap;

use self::handover::Handover;
use self::hold::Hold;
pub use self::keeper::LeaseKeeper;
pub use self::membership::{Change, ChangeError};
pub use self::progress::FollowerState;
use self::progress::Progress;
pub use self::sleep::Contact;
pub(crate) use self::storing::Arrears;
use crate::health::{Health, Verdict};
use crate::probation::Sample;
use crate::raft_core::{ElectionState, RaftCore};
use crate::{DiskState, ENTRY_WEIGHT, Ending, Index, NodeId, Payload, Receipt, RoundId, Term, Time};

/// Why a replica will not serve a client now. Nothing has been changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Refusal {
    /// The replica is not the leader. Holds the known leader, or else the candidate that the replica just voted for.
    #[error("this replica does not lead")]
    NotLeader(Option<NodeId>),
    /// The replica has won its pre-vote or received a handover, and will probably lead within a round trip.
    #[error("this replica is being elected")]
    Campaigning,
    /// The leader's settle entry has not committed yet.
    #[error("the new leader is settling")]
    Settling,
    /// The leader has released its term, and the successor has not taken over yet.
    #[error("the leader is handing over")]
    HandingOver,
    /// The lease has expired: no quorum has responded recently.
    #[error("the leader has not heard from a majority")]
    NoLease,
    /// The uncommitted tail is at a limit of the [`Window`](crate::Window).
    #[error("the window of unreplicated writes is full")]
    WindowFull,
}

/// What a sync waits for: Raft's ReadIndex, taken at the end of the log instead of at the commit index.
///
/// A barrier passes when the log has committed up to `index` and a quorum has responded to `round` or a later round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Barrier {
    term: Term,
    pub(crate) index: Index,
    round: u64,
}

/// The state of a [`Barrier`]. The barriers of one term pass in the order in which they were set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum BarrierState {
    /// The barrier has not passed yet.
    Waiting,
    /// [`CommittedMeta`](crate::CommittedMeta) now has the fate of every write acknowledged before the barrier was set.
    Passed,
    /// The barrier's term is over, and its index may get another entry. Ask the next leader.
    Void,
}

/// The size of a leader's uncommitted tail.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tail {
    /// The age of the oldest write.
    pub age: Duration,
    /// The number of entries.
    pub entries: u64,
    /// The total size of the entries.
    pub bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Leader {
    /// One record for each other member of the latest membership.
    followers: LiteMap<NodeId, Progress>,
    /// The last round sent. Rounds count from 1.
    round: u64,
    /// The latest round that a quorum has responded to.
    confirmed: Option<RoundId>,
    /// The leader's own answer to its last round, dated by the latest time at which it sent a round or got a response.
    own_answer: RoundId,
    /// When the leader's lease expires. It rests only on the latest membership and on `followers`, so it can move back.
    lease_end: Time,
    /// Until when the [inflow](crate::inflow) shows that the quorum's silence is only a queue.
    quorum_waits_until: Time,
    /// When to warn the voters of a large tail again, and (below) until when.
    warn_at: Time,
    warn_until: Time,
    elected_at: Time,
    /// The index of this term's last [`Change`], or else of its settle entry.
    changed_at: Index,
    /// The end of the log at the last tick, and when a tick first saw that end.
    written: (Index, Time),
    /// Whether the next round must go to every follower, even without entries.
    round_wanted: bool,
    /// `NEVER` while the leader sleeps.
    heartbeat_at: Time,
    heartbeat_sent: Time,
    /// Set from one poll to the next, if the host need not poll before this time although a heartbeat falls due.
    next_turn: Option<Time>,
    /// While the group is quiet: the last round that was sent before it fell so.
    quiet_after: Option<u64>,
    /// The round that the latest barrier waits for.
    barrier_round: u64,
    /// When the latest heartbeat was sent that a quorum, or their hosts, had answered at the last grant.
    granted_at: Time,
    /// The round of the last heartbeat.
    heartbeat_round: u64,
    /// When lease probes were last sent for an overdue heartbeat. Limits them to one round in each heartbeat interval.
    probed_at: Time,
    /// When the uncommitted writes were acknowledged, oldest first: each time, with the last write of that time.
    speculation: VecDeque<(Index, Time)>,
    health: Box<Health>,
    /// The tail as it was when the health's verdict came.
    failed: Option<Sample>,
    /// While set, the leader serves as usual, and waits for the successor to [check its links](crate::link_check).
    intended: Option<Handover>,
    /// While set, the leader refuses writes and waits for its tail to replicate before releasing the term.
    draining: Option<Handover>,
    /// Once set, the term is released: the leader appends nothing and serves no client.
    handover: Option<Handover>,
    hold: Hold,
}

impl Leader {
    pub(crate) fn start(core: &mut RaftCore, now: Time) -> Self {
        let mut leader = Self {
            followers: LiteMap::new(),
            round: 0,
            confirmed: None,
            own_answer: RoundId::default(),
            lease_end: Time::ZERO,
            quorum_waits_until: Time::ZERO,
            warn_at: now,
            warn_until: now,
            elected_at: now,
            changed_at: core.log.last().index + 1,
            written: (core.log.last().index, now),
            round_wanted: true,
            heartbeat_at: now.next_multiple_of(core.config.heartbeat),
            heartbeat_sent: now,
            next_turn: None,
            quiet_after: None,
            barrier_round: 0,
            granted_at: Time::ZERO,
            heartbeat_round: 0,
            probed_at: Time::ZERO,
            speculation: VecDeque::new(),
            health: Box::new(Health::new(now)),
            failed: None,
            intended: None,
            draining: None,
            handover: None,
            hold: Hold::default(),
        };
        leader.track_members(core);

        // Only an epoch's own leader knows where the epoch ended. The epoch is whole only if this log reaches there.
        let is_whole = core.holds_a_whole_term() || mutant::on("whole-without-a-release");
        let previous = if is_whole { Ending::Whole } else { Ending::Cut };
        core.append(Payload::Settle { previous });

        core.election = ElectionState::default();
        leader.admit(core, core.id, core.disk_state());
        leader
    }

    pub(crate) fn prefetch_heap(&self) {
        crate::prefetch(&*self.health);
        self.followers.values().for_each(crate::prefetch);
        crate::prefetch::prefetch_queue(&self.speculation);
    }

    pub(crate) fn prefetch_queues(&self) {
        self.health.prefetch_queues();
        self.followers.values().for_each(Progress::prefetch_queue);
    }

    /// A receipt for the committed state, if the settle entry has committed and the term is not released.
    #[inline]
    fn settled(&self, core: &RaftCore) -> Result<Receipt, Refusal> {
        if self.handover.is_some() {
            return Err(Refusal::HandingOver);
        }
        match core.log.committed_meta().receipt() {
            Some(receipt) if receipt.epoch == core.term() => Ok(receipt),
            Some(receipt) if mutant::on("serve-before-settling") => Ok(Receipt { epoch: core.term(), ..receipt }),
            _ => Err(Refusal::Settling),
        }
    }

    #[inline]
    pub(crate) fn serving(&self, core: &RaftCore, now: Time) -> Result<Receipt, Refusal> {
        let receipt = self.settled(core)?;
        let has_lease = self.has_lease(now) || mutant::on("serve-without-a-lease");
        if has_lease { Ok(receipt) } else { Err(Refusal::NoLease) }
    }

    #[inline(always)]
    pub(crate) fn prefetch_for_command(this: *const Self, writes: bool) {
        if writes {
            crate::prefetch_to_write(crate::field!(this.speculation));
            Health::prefetch_verdict(crate::field!(this.health));
            crate::prefetch_at(crate::field!(this.draining));
        }
        crate::prefetch_at(crate::field!(this.handover));
        crate::prefetch_at(crate::field!(this.lease_end));
        crate::prefetch_at(crate::field!(this.own_answer));
        crate::prefetch_at(crate::field!(this.next_turn));
    }

    #[inline(always)]
    pub(crate) fn prefetch_for_write(&self) {
        self.speculation.back().inspect(|&last| crate::prefetch_to_write(last));
        self.speculation.front().inspect(|&first| crate::prefetch(first));
    }

    #[inline]
    pub(crate) fn lease_end(&self) -> Time {
        self.lease_end
    }

    /// A response that arrives after its grant has ended gives no lease, even to a thread that read `now` earlier.
    #[inline]
    fn has_lease(&self, now: Time) -> bool {
        now.max(self.own_answer.sent) < self.lease_end
    }

    #[inline]
    pub(crate) fn tail(&self, core: &RaftCore, now: Time) -> Tail {
        let (commit, last) = (core.log.commit(), core.log.last().index);
        let age = self.speculation.front().map_or(Duration::ZERO, |&(_, acknowledged)| now - acknowledged);
        Tail { age, entries: last.since(commit), bytes: core.log.bytes(commit, last) }
    }

    #[inline]
    pub(crate) fn room(&self, core: &RaftCore, now: Time) -> usize {
        if self.draining.is_some() || self.health.verdict() != Verdict::Lead {
            return 0;
        }
        let (tail, window) = (self.tail(core, now), core.config.window);
        // A sick leader's queue must become short enough for a handover.
        let oldest = if core.is_aside { window.age.min(core.config.lease / 2) } else { window.age };
        let is_too_old = tail.age >= oldest && !mutant::on("ignore-the-windows-age");
        if is_too_old || tail.entries >= window.entries || stalls::is_disk_behind(core) {
            0
        } else if tail.entries == 0 {
            usize::MAX
        } else {
            window.bytes.saturating_sub(tail.bytes + ENTRY_WEIGHT).try_into().unwrap_or(usize::MAX)
        }
    }

    #[inline]
    pub(crate) fn check_write(&self, core: &RaftCore, now: Time, data: &[u8]) -> Result<(), Refusal> {
        self.serving(core, now)?;
        if data.len().max(1) > self.room(core, now) { Err(Refusal::WindowFull) } else { Ok(()) }
    }

    /// Appends a write that has been [checked](Self::check_write).
    #[inline]
    pub(crate) fn propose(&mut self, core: &mut RaftCore, now: Time, data: Cow<[u8]>) -> Receipt {
        let receipt = self.settled(core).expect("the write was admitted");
        core.log.append_write(data);
        let index = core.log.last().index;
        match self.speculation.back_mut() {
            Some((last, acknowledged)) if *acknowledged == now => *last = index,
            _ => self.speculation.push_back((index, now)),
        }
        Receipt { index, ..receipt }
    }

    pub(crate) fn barrier(&mut self, core: &RaftCore) -> Result<Barrier, Refusal> {
        self.settled(core)?;
        self.round_wanted = true;
        let index = if mutant::on("sync-before-the-open-run") { core.log.last_sealed() } else { core.log.last().index };
        self.barrier_round = self.round + 1;
        Ok(Barrier { term: core.term(), index, round: self.barrier_round })
    }

    pub(crate) fn hold(&mut self, core: &RaftCore, now: Time, limit: Duration) -> Result<Receipt, Refusal> {
        let point = Receipt { index: core.log.last().index, ..self.serving(core, now)? };
        self.hold.begin(point.index, now + limit.min(core.config.lease));
        Ok(point)
    }

    pub(crate) fn end_hold(&mut self, core: &mut RaftCore, point: Receipt) -> bool {
        let is_own = point.epoch == core.term() && Some(point.history) == core.log.history();
        let has_held = is_own && core.log.commit() <= point.index;
        if is_own && self.hold.release(point.index) {
            self.advance_commit(core);
        }
        has_held
    }

    /// Ends a hold whose time is up.
    pub(crate) fn review_hold(&mut self, core: &mut RaftCore, now: Time) {
        if self.hold.expire(now) {
            self.advance_commit(core);
        }
    }

    pub(crate) fn hold_ends_at(&self) -> Time {
        self.hold.ends_at()
    }

    pub(crate) fn lease_keeper(&self, core: &RaftCore) -> LeaseKeeper {
        LeaseKeeper::new(core, self.followers.keys().copied(), self.round, self.heartbeat_at())
    }

    pub(crate) fn barrier_state(&self, core: &RaftCore, barrier: Barrier) -> BarrierState {
        let still_led = self.confirmed.is_some_and(|round_id| round_id.round >= barrier.round)
            || (mutant::on("sync-from-the-lease") && self.serving(core, self.own_answer.sent).is_ok());
        if barrier.term != core.term() {
            BarrierState::Void
        } else if still_led && core.log.commit() >= barrier.index {
            BarrierState::Passed
        } else {
            BarrierState::Waiting
        }
    }

    /// The follower whose silence cost this leader its majority, and so the best guess at the other side of a
    /// partition. Followers that responded later may be on this side. Followers that responded earlier may have been
    /// down already.
    pub(crate) fn missing_for_quorum(&self, core: &RaftCore) -> Option<NodeId> {
        let voters = || core.log.membership().voters();
        let answered = |id| Some((self.followers.get(&id)?.heard()?.sent, id));
        let mut by_last_answer: Vec<_> = voters().filter_map(|member| answered(member.id)).collect();
        by_last_answer.sort_unstable();
        by_last_answer.iter().rev().take(voters().count() / 2).next_back().map(|&(_, id)| id)
    }

    /// When the host owes a poll for the next heartbeat.
    pub(crate) fn heartbeat_at(&self) -> Time {
        self.heartbeat_at.max(self.next_turn.unwrap_or_default())
    }

    fn has_lost_half(&self, core: &RaftCore) -> bool {
        let disk_state = |id| self.followers.get(&id).map_or(Some(core.disk_state()), |progress| progress.disk_state);
        core.log.membership().has_lost_half(disk_state)
    }

    /// The highest value that a quorum has reached, given the leader's `own` value and a way to read each follower's.
    fn quorum_value<T: Copy + Ord>(
        &self,
        core: &RaftCore,
        own: T,
        theirs: impl Fn(&Progress) -> Option<T>,
    ) -> Option<T> {
        // With half of the disks lost, every replica that knew of a later term may have forgotten that term.
        if self.has_lost_half(core) && !mutant::on("lead-on-over-lost-disks") {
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

//! The public face of a replica. The work is done by its [role](crate::role).

use crate::follower::Follower;
use crate::leader::Leader;
use crate::probe::Probation;
use crate::raft_core::RaftCore;
use crate::role::Role;
use crate::{
    Barrier, BarrierState, Body, Boot, Change, ChangeError, CommittedMeta, Config, Data, DiskState, FollowerState,
    HistoryId, Index, Membership, Message, NodeId, Position, Receipt, Refusal, Release, SnapshotMeta, Stored, Tail,
    Term, Time, Write, WriteId,
};

/// One member of one group. The [crate's introduction](crate) says how to host it.
///
/// # Panics
///
/// A replica panics on finding a contradiction in its own state. No message brings that about.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replica {
    core: RaftCore,
    role: Role,
}

/// What a replica is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RoleName {
    /// It follows a leader, or waits for one.
    Follower,
    /// It asks for pre-votes.
    PreCandidate,
    /// It asks for votes.
    Candidate,
    /// It has won its term. It need not be serving.
    Leader,
}

/// Starting, input and output.
impl Replica {
    /// Starts a replica from what it stored, all of which must be flushed. The host's state machine must be at
    /// `stored.committed_meta`; [`unapplied`](Self::unapplied) takes it on from there.
    pub fn start(id: NodeId, config: Config, stored: Stored, boot: Boot, now: Time) -> Self {
        Self { core: RaftCore::start(id, config, stored, boot, now), role: Role::Follower(Follower::default()) }
    }

    /// Takes in a message from another member, unless no replica can have sent it.
    pub fn step(&mut self, now: Time, message: Message) {
        if message.is_valid() {
            self.role.step(&mut self.core, now, message);
        }
    }

    /// Acts on the passing of time. Step the messages that have arrived first.
    pub fn tick(&mut self, now: Time) {
        self.role.tick(&mut self.core, now);
    }

    /// When [`tick`](Self::tick) and [`poll_messages`](Self::poll_messages) should next be called, if nothing happens.
    pub fn deadline(&self) -> Time {
        self.role.deadline(&self.core)
    }

    /// The next thing to store. Call it until there is nothing.
    pub fn poll_write(&mut self) -> Option<(WriteId, Write)> {
        let hard = self.core.hard_to_store();
        self.core.disk.next_write(&hard, &self.core.log, self.core.config.batch_bytes)
    }

    /// Learns that every write up to `id` is on disk. The news may come late, and after the log has changed.
    pub fn flushed(&mut self, now: Time, id: WriteId) {
        self.core.disk.complete(id);
        self.role.on_flushed(&mut self.core, now);
    }

    /// As a leader, the progress of every other member, in order of id.
    pub fn followers(&self) -> impl Iterator<Item = FollowerState> {
        self.as_leader().into_iter().flat_map(Leader::followers)
    }

    /// Has a leader send `id` no more entries while so many `bytes` are in flight, for the rest of the term or until the
    /// next call. [`Config::in_flight_bytes`] holds in any case.
    pub fn limit_in_flight(&mut self, id: NodeId, bytes: Option<u64>) {
        if let Role::Leader(leader) = &mut self.role {
            leader.limit_in_flight(id, bytes.unwrap_or(u64::MAX));
        }
    }

    /// Tells it, before a [`Body::Stalled`], how many bytes the host has ever read on the sender's connection for this
    /// group's entries. Other groups' messages count, and so do unfinished ones: a huge entry on a slow link is progress.
    pub fn note_received(&mut self, bytes: u64) {
        self.core.received = bytes;
    }

    /// Tells it, before a tick, for how long the host has held its writes back for other groups' flushes. That is a stall
    /// like any other, though no entry of its own is waiting.
    pub fn note_disk_wait(&mut self, wait: std::time::Duration) {
        self.core.disk_wait = wait;
    }

    /// Adds to `out` what should be sent now. None of it needs to wait for the disk.
    pub fn poll_messages(&mut self, now: Time, out: &mut Vec<Message>) {
        self.core.drain_outbox(|_| true, out);
        match &mut self.role {
            Role::Follower(follower) => out.extend(follower.poll_response(&self.core, now)),
            Role::Candidate(_) => {}
            Role::Leader(leader) => leader.poll_messages(&mut self.core, now, out),
        }
    }

    /// The same for the [control](Body::is_control) messages alone, which takes almost no time. A host that can fall
    /// behind calls this, and [`lease_probe`](Self::send_lease_probes), from some part of itself that cannot. The other parts may
    /// then call with times that are earlier than this one's.
    pub fn poll_control(&mut self, out: &mut Vec<Message>) {
        self.core.drain_outbox(Body::is_control, out);
    }

    /// Has a leader send lease probes, if its host is late in polling it for heartbeats. This keeps it in place through a lapse
    /// of up to ten leases. Call it a few times in each.
    pub fn send_lease_probes(&mut self, now: Time) {
        if let Role::Leader(leader) = &mut self.role {
            leader.send_lease_probes(&mut self.core, now);
        }
    }

    /// Whether it leads and has nothing to store or to send, so that it need not be polled before its deadline.
    pub fn is_idle(&self) -> bool {
        let (RaftCore { disk, log, .. }, hard) = (&self.core, self.core.hard_to_store());
        self.as_leader().is_ok_and(|leader| !leader.has_unsent(&self.core)) && !disk.is_behind(&hard, log)
    }

    /// The committed writes that the host has yet to apply, in order. Once it has, it calls [`applied`](Self::applied).
    pub fn unapplied(&self) -> impl Iterator<Item = (Index, &Data)> + Clone {
        self.core.log.unapplied()
    }

    /// Learns that every committed write has been applied, and frees the entries that nobody needs any more.
    pub fn applied(&mut self) {
        self.applied_through(self.core.log.commit());
    }

    /// Whether every committed write has been applied. Until then the host must serve no client.
    pub fn is_applied(&self) -> bool {
        self.core.log.is_applied()
    }

    /// Like [`applied`](Self::applied), for a host that has got only as far as the committed entry at `index`.
    pub fn applied_through(&mut self, index: Index) {
        let floor = match &self.role {
            Role::Follower(follower) => follower.floor,
            Role::Candidate(_) => Index(0),
            Role::Leader(leader) => leader.floor(&self.core),
        };
        self.core.log.note_applied(index, floor.min(self.core.disk.flushed()));
    }

    /// Keeps no more than `bytes` of the entries that are [retained](Self::retained_bytes), for a host that is short of
    /// memory. A follower that needed the others gets a snapshot. What follows a snapshot that is under way stays, or
    /// its follower would need another.
    pub fn limit_retained(&mut self, bytes: u64) {
        if !self.as_leader().is_ok_and(Leader::has_transfer) {
            self.core.log.forget_beyond(self.last_retained(), bytes);
        }
    }

    fn last_retained(&self) -> Index {
        self.core.log.commit().min(self.core.disk.flushed())
    }

    /// Replaces the settings. Promises already made, and the lease that rests on them, run their course.
    pub fn configure(&mut self, config: Config) {
        self.core.config = config;
    }
}

/// Serving clients.
impl Replica {
    /// Whether the host may answer a client from its speculative state, `now` having been read after the request was.
    /// If so, the receipt for an answer that depends on committed state only. For one that depends on a speculative
    /// write, raise its index to that write's.
    pub fn serving(&self, now: Time) -> Result<Receipt, Refusal> {
        self.as_leader()?.serving(&self.core, now)
    }

    /// How many bytes of data the window has room for in the next write: 0 if it is full. An empty window takes a write
    /// of any size, since one that is larger than the whole window could otherwise never be made.
    pub fn room(&self, now: Time) -> usize {
        self.as_leader().map_or(0, |leader| leader.room(&self.core, now))
    }

    /// Appends a write after [`last`](Self::last). It may be acknowledged at once.
    pub fn propose(&mut self, now: Time, data: Data) -> Result<Receipt, Refusal> {
        let (leader, core) = self.as_leader_mut()?;
        leader.propose(core, now, data)
    }

    /// Sets a barrier, for a sync or a fate that has just arrived. It adds no entry, and any number share one round.
    pub fn barrier(&mut self) -> Result<Barrier, Refusal> {
        let (leader, core) = self.as_leader_mut()?;
        leader.barrier(core)
    }

    /// How a barrier stands. Once it has passed, [`CommittedMeta::sync`] and [`CommittedMeta::fate`] give the verdict.
    pub fn barrier_state(&self, barrier: Barrier) -> BarrierState {
        self.as_leader().map_or(BarrierState::Void, |leader| leader.barrier_state(&self.core, barrier))
    }

    /// The term that this replica leads. Speculative state belongs to one such term, and must go when it does.
    pub fn leading(&self) -> Option<Term> {
        self.as_leader().ok().map(|_| self.term())
    }

    fn as_leader(&self) -> Result<&Leader, Refusal> {
        match &self.role {
            Role::Leader(leader) => Ok(leader),
            role => Err(role.refusal()),
        }
    }

    fn as_leader_mut(&mut self) -> Result<(&mut Leader, &mut RaftCore), Refusal> {
        match &mut self.role {
            Role::Leader(leader) => Ok((leader, &mut self.core)),
            role => Err(role.refusal()),
        }
    }
}

/// Handing over, and changing the members.
impl Replica {
    /// The members that [`hand_over`](Self::hand_over) would accept now, the best placed first.
    pub fn successors(&self, now: Time) -> Vec<NodeId> {
        self.as_leader().map(|leader| leader.successors(&self.core, now)).unwrap_or_default()
    }

    /// Stops serving this term for good, and has `successor` take over. If it does not, there is an election.
    pub fn hand_over(&mut self, now: Time, successor: NodeId) -> Result<(), ChangeError> {
        let (leader, core) = self.as_leader_mut()?;
        leader.hand_over(core, now, successor)
    }

    /// Stops leading, with no successor. The epoch ends whole if whoever wins next holds all of it and has the release.
    pub fn step_down(&mut self, now: Time) {
        self.role.step_down(&mut self.core, now);
    }

    /// What to send once this replica's process is dead, so that its followers need not wait out their promises. It
    /// holds for the whole term, and does no harm later. The epoch ends cut.
    ///
    /// **Only proof of death will do.** If the process is merely silent, it may go on serving beside its successor.
    pub fn death_notice(&self) -> Vec<Message> {
        self.as_leader().map(|leader| leader.death_notice(&self.core)).unwrap_or_default()
    }

    /// Whether it leads, and no majority will be left once those who are [retiring](Self::retire) have gone. The host
    /// should stop serving, and [`step_down`](Self::step_down) as soon as everything has committed.
    pub fn is_quorum_leaving(&self, now: Time) -> bool {
        self.as_leader().is_ok_and(|leader| leader.is_quorum_leaving(&self.core, now))
    }

    /// Asks to be handed no term until it has passed a [probe](Body::HealthProbe).
    pub fn begin_probation(&mut self) {
        self.core.prober.probation.get_or_insert(Probation::MayCampaign);
    }

    /// Whether it lost the lead through what seems a fault of its own, and has passed no probe since.
    pub fn has_stalled(&self) -> bool {
        matches!(self.core.prober.probation, Some(Probation::Yields(_)))
    }

    /// Prepares to be stopped: it takes part in no election but a handover, and asks not to be the successor.
    pub fn retire(&mut self) {
        self.core.retiring = true;
    }

    /// Whether a replica that is retiring could be stopped now without leaving an epoch unable to end whole.
    pub fn may_stop(&self) -> bool {
        let Role::Follower(follower) = &self.role else { return false };
        follower.leader.is_none() || follower.has_shutdown_ack || self.core.is_released_from(self.term())
    }

    /// Whether it follows a leader that has not asked it to stay for the end of a term. To stop then costs no write, but
    /// may cost a pause, until the other followers have caught up.
    pub fn is_plain_follower(&self) -> bool {
        matches!(&self.role, Role::Follower(follower) if follower.leaders_progress.is_none())
    }

    /// A number that changes whenever the group gets nearer to letting a retiring replica stop, and only so often.
    pub fn progress(&self) -> u64 {
        let within_term = match &self.role {
            Role::Follower(follower) => follower.leaders_progress.unwrap_or(0),
            Role::Candidate(_) => 0,
            Role::Leader(leader) => leader.progress(&self.core),
        };
        within_term.wrapping_add(self.term().0)
    }

    /// Begins a change of members. It is done when the [`committed_meta`](Self::committed_meta)'s membership shows it. A member that has
    /// been removed is not told: its host must stop it.
    pub fn change(&mut self, now: Time, change: Change) -> Result<(), ChangeError> {
        let (leader, core) = self.as_leader_mut()?;
        leader.change(core, now, change)
    }
}

/// The last resort.
impl Replica {
    /// Follows nobody and drops its unsent messages, in `term` if that is later than its own.
    pub fn become_follower(&mut self, now: Time, term: Term) {
        self.role.become_follower(&mut self.core, now);
        self.core.drop_messages();
        if term > self.term() {
            self.core.enter_term(term);
        }
    }

    /// Whether a leader may be relying on it not to vote: it has heard one within a lease, or has only just started.
    pub fn is_vote_blocked(&self, now: Time) -> bool {
        self.core.is_vote_blocked(now)
    }

    /// Leaves the group, and its log, for `history`, of which this replica is the only member. That begins in `term`
    /// or later, with whatever state the host now takes for committed; the next write installs it like a snapshot.
    ///
    /// Its first epoch serves nobody and will end cut, so that no sync of "all that ever was" can succeed.
    pub fn force_new_history(&mut self, now: Time, history: HistoryId, term: Term) {
        self.role = Role::Follower(Follower::default());
        self.core.force_new_history(now, history, term);
    }
}

/// Snapshots.
impl Replica {
    /// All that this replica has stored, as if the host had a snapshot at the commit index. Together with that
    /// snapshot, it can take the place of every write so far.
    ///
    /// # Panics
    ///
    /// If there is a write to poll, or a committed entry to apply.
    pub fn image(&self) -> Stored {
        let (RaftCore { disk, log, .. }, hard) = (&self.core, self.core.hard_to_store());
        assert!(log.is_applied() && !disk.is_behind(&hard, log), "the host has not collected everything");
        Stored {
            hard: Some(hard),
            committed_meta: log.committed_meta().clone(),
            entries: self.uncommitted(),
            commit: log.commit(),
        }
    }

    /// The entries that it does not know to be committed.
    pub fn uncommitted(&self) -> Vec<crate::Entry> {
        let log = &self.core.log;
        log.batch(log.commit(), log.last().index, u64::MAX)
    }

    /// A follower that can only catch up from a snapshot, and is not being sent one.
    pub fn snapshot_wanted(&self, now: Time) -> Option<NodeId> {
        self.as_leader().ok()?.snapshot_wanted(&self.core, now)
    }

    /// Begins a transfer. The host brings the offer to the follower's [`install`](Self::install), together with its
    /// committed state as it is now, which is about `bytes` large.
    ///
    /// # Panics
    ///
    /// If there is a committed entry to apply.
    pub fn begin_snapshot(&mut self, to: NodeId, bytes: u64) -> Option<SnapshotMeta> {
        assert!(self.core.log.is_applied(), "the host's state is behind the committed metadata");
        let (leader, core) = self.as_leader_mut().ok()?;
        leader.begin_snapshot(core, to, bytes)
    }

    /// Whether the transfer to `id` is still of use.
    pub fn is_awaiting_snapshot(&self, id: NodeId) -> bool {
        self.as_leader().is_ok_and(|leader| leader.is_awaiting_snapshot(id))
    }

    /// Gives up the transfer to `id`. Another will be wanted.
    pub fn abandon_snapshot(&mut self, id: NodeId) {
        if let Ok((leader, _)) = self.as_leader_mut() {
            leader.abandon_snapshot(id);
        }
    }

    /// Takes in a snapshot that has arrived whole. If this returns true, the host replaces its state machine with the
    /// snapshot's, and stores that no later than the next write. Otherwise it discards it.
    #[must_use]
    pub fn install(&mut self, now: Time, snapshot_meta: SnapshotMeta) -> bool {
        snapshot_meta.is_valid() && self.role.install(&mut self.core, now, snapshot_meta)
    }
}

/// Looking on.
impl Replica {
    /// This member's name.
    pub fn id(&self) -> NodeId {
        self.core.id
    }

    /// Its settings.
    pub fn config(&self) -> &Config {
        &self.core.config
    }

    /// Its current term.
    pub fn term(&self) -> Term {
        self.core.term()
    }

    /// What it is doing.
    pub fn role(&self) -> RoleName {
        match &self.role {
            Role::Follower(_) => RoleName::Follower,
            Role::Candidate(candidate) if candidate.pre => RoleName::PreCandidate,
            Role::Candidate(_) => RoleName::Candidate,
            Role::Leader(_) => RoleName::Leader,
        }
    }

    /// The leader of the current term, if it has been heard from lately.
    pub fn leader(&self) -> Option<NodeId> {
        match &self.role {
            Role::Follower(follower) => follower.leader,
            Role::Candidate(_) => None,
            Role::Leader(_) => Some(self.id()),
        }
    }

    /// The same, or else the leader that may still be serving on its promise. A pre-vote begins before that has ended.
    pub fn possible_leader(&self, now: Time) -> Option<NodeId> {
        self.leader().or(self.core.followed.filter(|_| self.is_vote_blocked(now)))
    }

    /// What to tell a client that cannot look for a leader by itself, if this replica has stepped down for want of a
    /// quorum and has heard of no term since: at first to wait, and then to ask a follower.
    ///
    /// Guesses cannot form a loop. The follower has answered in this replica's term, and did not lead that term. So if
    /// it has a guess of its own, or knows of a leader, that is of a later term.
    pub fn guess(&self, now: Time) -> Option<Refusal> {
        let (_, follower, from) = self.core.election.guess.filter(|&(term, ..)| term == self.term())?;
        Some(if now < from { Refusal::NoLease } else { Refusal::NotLeader(Some(follower)) })
    }

    /// The committed state, as far as this replica knows.
    pub fn committed_meta(&self) -> &CommittedMeta {
        self.core.log.committed_meta()
    }

    /// The latest membership in its log, which is the one in force.
    pub fn membership(&self) -> &Membership {
        self.core.log.membership()
    }

    /// The latest release that it knows of.
    pub fn release(&self) -> Option<Release> {
        self.core.hard.release
    }

    /// The end of its log.
    pub fn last(&self) -> Position {
        self.core.log.last()
    }

    /// Whether it knows all of its log to be committed.
    pub fn is_all_committed(&self) -> bool {
        self.last() == self.committed_meta().last()
    }

    /// Its incarnation and status.
    pub fn disk_state(&self) -> DiskState {
        self.core.disk_state()
    }

    /// Whether its word counts towards a majority, by its own membership.
    pub fn is_verified(&self) -> bool {
        self.membership().member(self.id()).is_some_and(|member| member.is_verified_by(self.disk_state()))
    }

    /// Whether the group could do without another member: this one is verified, caught up, and able to vote.
    pub fn is_ready(&self, now: Time) -> bool {
        let is_current = match &self.role {
            Role::Follower(follower) => follower.is_caught_up() && !self.core.is_starting(now),
            Role::Candidate(_) => false,
            Role::Leader(_) => self.serving(now).is_ok(),
        };
        is_current && self.is_verified()
    }

    /// Whether it declined to lead because half of the group's disks have lost their data. Durable writes may be gone,
    /// and only an operator can decide to go on.
    pub fn suspects_data_loss(&self) -> bool {
        self.core.election.data_lost
    }

    /// How many terms it has stood for, since it started, that it would have had to wait for without a [death notice](Self::death_notice).
    pub fn death_notices_used(&self) -> u64 {
        self.core.death_notices_used
    }

    /// As a leader, its uncommitted tail.
    pub fn tail(&self, now: Time) -> Option<Tail> {
        self.as_leader().ok().map(|leader| leader.tail(&self.core, now))
    }

    /// As a leader, how many committed entries the follower `id` has yet to flush.
    pub fn lag(&self, id: NodeId) -> Option<u64> {
        self.as_leader().ok()?.lag(&self.core, id)
    }

    /// As a leader, whether it could rely on the member `id` at once, as it must before it promotes a learner.
    pub fn is_fit(&self, now: Time, id: NodeId) -> bool {
        let member = self.membership().member(id);
        self.as_leader().is_ok_and(|leader| member.is_some_and(|member| leader.is_fit(&self.core, now, member)))
    }

    /// The size of the entries that it holds in memory.
    pub fn log_bytes(&self) -> u64 {
        self.core.log.bytes(Index(0), self.last().index)
    }

    /// The size of those that are committed and flushed, and are kept only for followers that lag.
    pub fn retained_bytes(&self) -> u64 {
        self.core.log.bytes(Index(0), self.last_retained())
    }

    /// The size of those that its own disk does not hold yet.
    pub fn unflushed_bytes(&self) -> u64 {
        self.core.log.bytes(self.core.disk.flushed(), self.last().index)
    }

    /// The size of the entries that it does not know to be committed.
    pub fn uncommitted_bytes(&self) -> u64 {
        self.core.log.bytes(self.core.log.commit(), self.last().index)
    }
}

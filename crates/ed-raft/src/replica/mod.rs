//! [`Replica`], the crate's public interface. Most methods delegate to the current [role](crate::role).
//!
//! This file has what every host calls: input, output, serving and membership. Each other job has a *view*, which borrows the
//! replica and holds no state. Three views only read, and the other four each state what their calls can affect.

mod catch_up;
mod hints;
mod leader_view;
mod log_view;
mod shared_lease;
mod status;
mod succession;

use std::time::Duration;

pub use self::catch_up::CatchUp;
pub use self::hints::Hints;
pub use self::leader_view::LeaderView;
pub use self::log_view::LogView;
pub use self::shared_lease::SharedLease;
pub use self::status::StatusView;
pub use self::succession::Succession;
use crate::follower::Follower;
use crate::leader::Leader;
use crate::raft_core::RaftCore;
use crate::role::Role;
use crate::{
    Barrier, BarrierState, Body, Boot, Change, ChangeError, CommittedMeta, Config, Floor, FollowerState, Index,
    LeaseKeeper, Membership, Message, NodeId, Position, Receipt, Refusal, SnapshotMeta, Stored, Tail, Term, Time,
    Write, WriteId,
};

/// One member of one group. The [crate's introduction](crate) says how to host it.
///
/// # Panics
///
/// If the replica finds a contradiction in its own state. No message can cause that.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replica {
    pub(crate) core: RaftCore,
    pub(crate) role: Role,
}

/// A replica's role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RoleName {
    /// Follows a leader, or waits for one.
    Follower,
    /// Asks for pre-votes.
    PreCandidate,
    /// Asks for votes.
    Candidate,
    /// Has won the current term, but may not be serving.
    Leader,
}

/// The views.
impl Replica {
    /// The entries in memory, and how far they are flushed, committed and applied.
    #[inline(always)]
    pub fn log(&self) -> LogView<'_> {
        LogView { replica: self }
    }

    /// Whether this replica is trusted, may vote and may stop.
    #[inline(always)]
    pub fn status(&self) -> StatusView<'_> {
        StatusView { replica: self }
    }

    /// What this replica knows of the other members, if it leads.
    #[inline(always)]
    pub fn peers(&self) -> LeaderView<'_> {
        LeaderView { replica: self }
    }

    /// Takes the reports that affect only the choice of leader.
    #[inline(always)]
    pub fn hints(&mut self) -> Hints<'_> {
        Hints { replica: self }
    }

    /// Hands over the lead, or prepares for shutdown.
    #[inline(always)]
    pub fn succession(&mut self) -> Succession<'_> {
        Succession { replica: self }
    }

    /// Sets what is kept and sent for followers that are behind.
    #[inline(always)]
    pub fn catch_up(&mut self) -> CatchUp<'_> {
        CatchUp { replica: self }
    }

    /// Attaches this replica to the heartbeat between two hosts.
    #[inline(always)]
    pub fn shared_lease(&mut self) -> SharedLease<'_> {
        SharedLease { replica: self }
    }
}

/// Starting, input and output.
impl Replica {
    /// Starts a replica from `stored`, all of which must be flushed. The host's state machine must be at
    /// `stored.committed_meta`. [`unapplied`](crate::LogView::unapplied) returns the committed entries after that.
    pub fn start(id: NodeId, config: Config, stored: Stored, boot: Boot, now: Time) -> Self {
        Self { core: RaftCore::start(id, config, stored, boot, now), role: Role::Follower(Follower::default()) }
    }

    /// Starts to fetch what a round reads from this replica's heap. [`prefetch`](crate::prefetch()) the replica itself first.
    pub fn prefetch_heap(&self) {
        self.core.log.prefetch_heap();
        self.core.disk.prefetch_heap();
        if let Role::Leader(leader) = &self.role {
            leader.prefetch_heap();
        }
    }

    /// Starts to fetch what that part of the heap points to. Call this last, since it waits for those fetches.
    pub fn prefetch_queues(&self) {
        self.core.log.prefetch_run();
        if let Role::Leader(leader) = &self.role {
            leader.prefetch_queues();
        }
    }

    /// Handles a message from another member. Drops an invalid message.
    pub fn step(&mut self, now: Time, message: Message) {
        if message.is_valid() {
            self.role.step(&mut self.core, now, message);
        }
    }

    /// Handles expired timers. Call [`step`](Self::step) for the messages that have arrived first.
    pub fn tick(&mut self, now: Time) {
        self.role.tick(&mut self.core, now);
    }

    /// When to call [`tick`](Self::tick) and [`poll_messages`](Self::poll_messages) next, if no input comes sooner.
    pub fn deadline(&self) -> Time {
        self.role.deadline(&self.core)
    }

    /// Returns the next write to store. Call this until it returns `None`.
    pub fn poll_write(&mut self) -> Option<(WriteId, Write)> {
        self.core.log.seal();
        let hard = self.core.hard_to_store();
        self.core.disk.next_write(&hard, &self.core.log, self.core.config.batch_bytes)
    }

    /// Has the commit index stored even if nothing else is to be. Otherwise it is stored with the next entries.
    pub fn store_commit_index(&mut self) {
        self.core.disk.rewrite();
    }

    /// Reports that every write up to `id` is on disk. The report may come late, even after the log was truncated.
    pub fn flushed(&mut self, now: Time, id: WriteId) {
        self.core.disk.complete(id);
        self.role.on_flushed(&mut self.core, now);
    }

    /// On a leader, the progress of every other member, sorted by id.
    pub fn followers(&self) -> impl Iterator<Item = FollowerState> {
        self.as_leader().into_iter().flat_map(|leader| leader.followers(&self.core))
    }

    /// Appends to `out` the messages to send now. None of them needs to wait for the disk.
    pub fn poll_messages(&mut self, now: Time, out: &mut Vec<Message>) {
        self.core.log.seal();
        self.core.drain_outbox(|_| true, out);
        match &mut self.role {
            Role::Follower(follower) => out.extend(follower.poll_response(&self.core, now)),
            Role::Candidate(_) => {}
            Role::Leader(leader) => leader.poll_messages(&mut self.core, now, out),
        }
    }

    /// Like [`poll_messages`](Self::poll_messages), but only for [control](Body::is_control) messages, and very cheap.
    ///
    /// A host that can fall behind calls this and [`send_lease_probes`](Self::send_lease_probes) from a thread that
    /// cannot. Other threads may then pass earlier times than that thread has.
    pub fn poll_control(&mut self, out: &mut Vec<Message>) {
        self.core.drain_outbox(Body::is_control, out);
    }

    /// On a leader, queues lease probes if the host is late in polling for heartbeats. The probes keep the lease for up
    /// to ten leases of such delay. The leader then sends its tail, and steps down. Call this a few times in each lease.
    pub fn send_lease_probes(&mut self, now: Time) {
        self.role.send_lease_probes(&mut self.core, now);
    }

    /// On a leader, a stand-in for [`send_lease_probes`](Self::send_lease_probes), for times when another thread has this
    /// replica. Take a new one at each such call.
    pub fn lease_keeper(&self) -> Option<LeaseKeeper> {
        self.as_leader().ok().map(|leader| leader.lease_keeper(&self.core))
    }

    /// Whether this is a leader with nothing to store or send, which needs no polling before its deadline.
    pub fn is_idle(&self) -> bool {
        let (RaftCore { disk, log, .. }, hard) = (&self.core, self.core.hard_to_store());
        self.as_leader().is_ok_and(|leader| !leader.has_unsent(&self.core)) && !disk.is_behind(&hard, log)
    }

    /// Reports that every committed write is applied, and frees the entries that no member needs.
    pub fn applied(&mut self) {
        self.applied_through(self.core.log.commit());
    }

    /// Like [`applied`](Self::applied), but only up to the committed entry at `index`.
    pub fn applied_through(&mut self, index: Index) {
        let keep_after = match &self.role {
            Role::Follower(follower) => follower.keep_after,
            Role::Candidate(_) => Index(0),
            Role::Leader(leader) => leader.keep_after(&self.core),
        };
        self.core.log.note_applied(index, keep_after.min(self.core.disk.flushed()));
        self.core.has_backlog = !self.log().is_applied();
        if self.core.reader.is_some() && !matches!(self.role, Role::Leader(_)) {
            self.core.reader = Some(self.core.log.base().index);
        }
    }

    fn last_retained(&self) -> Index {
        self.core.log.commit().min(self.core.disk.flushed())
    }

    /// Replaces the settings. Leases already granted keep their length. The [deadline](Self::deadline) may come sooner.
    pub fn configure(&mut self, config: Config) {
        let is_quicker = config.heartbeat < self.core.config.heartbeat;
        self.core.configure(config);
        if let (Role::Leader(leader), true) = (&mut self.role, is_quicker) {
            leader.review_heartbeat(&self.core);
        }
    }
}

/// Serving clients.
impl Replica {
    /// Whether the host may answer a client from speculative state. Read `now` after reading the request.
    ///
    /// Returns the receipt for a reply that depends only on committed state. For a reply that depends on a speculative
    /// write, raise the receipt's index to that write's.
    pub fn serving(&self, now: Time) -> Result<Receipt, Refusal> {
        self.as_leader()?.serving(&self.core, now)
    }

    /// Starts to fetch what [`serving`](Self::serving) uses, and for a command that `writes`, [`propose`](Self::propose).
    /// Reads no memory, and so needs no lock.
    #[inline(always)]
    pub fn prefetch_for_command(this: *const Self, writes: bool) {
        crate::log::Log::prefetch_for_command(crate::field!(this.core.log), writes);
        crate::prefetch_at(crate::field!(this.core.hard.term));
        if writes {
            crate::prefetch_at(crate::field!(this.core.config));
        }
        let role = crate::field!(this.role);
        crate::prefetch_at(role.cast::<u8>());
        Leader::prefetch_for_command(role.wrapping_byte_add(align_of::<Leader>()).cast(), writes);
    }

    /// Starts to fetch the ends of the buffers to which [`propose`](Self::propose) adds.
    #[inline(always)]
    pub fn prefetch_for_write(&self) {
        self.core.log.prefetch_end();
        if let Role::Leader(leader) = &self.role {
            leader.prefetch_for_write();
        }
    }

    /// The most bytes that the next write may have, or 0 if the window is full. An empty window accepts a write of any
    /// size, or a write larger than the window could never be made.
    #[inline]
    pub fn room(&self, now: Time) -> usize {
        self.as_leader().map_or(0, |leader| leader.room(&self.core, now))
    }

    /// Appends a write after [`last`](Self::last). The host may acknowledge the write at once. A small write is copied.
    #[inline]
    pub fn propose(&mut self, now: Time, data: std::borrow::Cow<[u8]>) -> Result<Receipt, Refusal> {
        let (leader, core) = self.as_leader_mut()?;
        leader.check_write(core, now, &data)?;
        Ok(leader.propose(core, now, data))
    }

    /// Like [`propose`](Self::propose), for a host that has just asked [`serving`](Self::serving) and [`room`](Self::room).
    ///
    /// # Panics
    ///
    /// Unless this is a settled leader. With debug assertions, also if those would refuse the write at `now`.
    #[inline]
    pub fn propose_admitted(&mut self, now: Time, data: std::borrow::Cow<[u8]>) -> Receipt {
        let (leader, core) = self.as_leader_mut().expect("only a leader serves");
        debug_assert_eq!(
            leader.check_write(core, now, &data),
            Ok(()),
            "the lease and the window were checked at `now`"
        );
        leader.propose(core, now, data)
    }

    /// Sets a barrier (a ReadIndex) for a sync or a fate query that has just arrived. A barrier adds no entry, and any
    /// number of barriers share one round of messages.
    pub fn barrier(&mut self) -> Result<Barrier, Refusal> {
        let (leader, core) = self.as_leader_mut()?;
        leader.barrier(core)
    }

    /// The state of `barrier`. Once it has passed, [`CommittedMeta::sync`] and [`CommittedMeta::fate`] give the result.
    pub fn barrier_state(&self, barrier: Barrier) -> BarrierState {
        match self.as_leader().map_or(BarrierState::Void, |leader| leader.barrier_state(&self.core, barrier)) {
            BarrierState::Void if mutant::on("sync-outlives-its-term") => match self.core.log.commit() >= barrier.index
            {
                true => BarrierState::Passed,
                false => BarrierState::Waiting,
            },
            state => state,
        }
    }

    /// Returns the end of the log, and commits nothing beyond that *point* until [`end_hold`](Self::end_hold), or for
    /// `limit` and at most a lease. The [deadline](Self::deadline) may come sooner.
    pub fn hold(&mut self, now: Time, limit: Duration) -> Result<Receipt, Refusal> {
        let (leader, core) = self.as_leader_mut()?;
        leader.hold(core, now, limit)
    }

    /// Ends the hold at `point`. Returns whether this replica leads the point's epoch, and had committed nothing beyond
    /// the point. Only a barrier can show that no other leader had.
    pub fn end_hold(&mut self, point: Receipt) -> bool {
        self.as_leader_mut().is_ok_and(|(leader, core)| leader.end_hold(core, point))
    }

    /// The term that this replica leads. The host must drop its speculative state when this value changes.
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

/// Leaving the lead, and membership changes.
impl Replica {
    /// Stops leading, with no successor. The epoch ends whole if the next leader has the release, and its entry.
    pub fn step_down(&mut self, now: Time) {
        self.role.step_down(&mut self.core, now);
    }

    /// The messages to send after this leader's process dies, so that the followers need not wait for their leases to
    /// end. The messages are valid for the whole term, and harmless later. The epoch ends cut.
    ///
    /// **Send them only on proof of death.** A process that is merely silent could keep serving alongside its
    /// successor.
    pub fn death_notice(&self) -> Vec<Message> {
        self.as_leader().map(|leader| leader.death_notice(&self.core)).unwrap_or_default()
    }

    /// On a leader, reports that the host has had no sign of member `id` `since` then. Otherwise each new leader would wait
    /// for the whole of [`Config::write_off_after`] again. The [deadline](Self::deadline) may come sooner.
    pub fn note_absence(&mut self, id: NodeId, since: Time) {
        if let Ok((leader, _)) = self.as_leader_mut() {
            leader.note_absence(id, since);
        }
    }

    /// On a leader, returns whether the group would serve again after a reboot of member `id`. If a voter's absence stands in
    /// the way, takes one step towards [writing it off](crate::Standing), however short the absence. Call this until it succeeds.
    pub fn prepare_reboot(&mut self, now: Time, id: NodeId) -> bool {
        self.as_leader_mut().is_ok_and(|(leader, core)| leader.prepare_reboot(core, now, id))
    }

    /// Reports an entry that is known to have committed. The replica then votes for no log that ends before that entry,
    /// its own included, and leaves any earlier term. So a leader may step down in this call.
    ///
    /// A host that deletes removed members must keep a floor where no member's disk can take it back. It must store
    /// [`last_change`](Self::last_change) there before each [`Change::Demote`], and again before it deletes the member.
    pub fn set_floor(&mut self, now: Time, floor: Option<Floor>) {
        self.core.floor = floor;
        if let Some(Floor { entry, .. }) = floor.filter(|_| self.core.is_below_floor())
            && (self.term() < entry.term || self.role() != RoleName::Follower)
        {
            self.become_follower(now, entry.term);
        }
    }

    /// On a leader whose every [`Change`] has committed: the last of them, or else its settle entry.
    pub fn last_change(&self) -> Option<Floor> {
        self.as_leader().ok()?.last_change(&self.core)
    }

    /// Begins a membership change. The change is done when [`committed_meta`](Self::committed_meta) shows it. A removed
    /// member is not notified, so its host must stop it.
    pub fn change(&mut self, now: Time, change: Change) -> Result<(), ChangeError> {
        let (leader, core) = self.as_leader_mut()?;
        leader.change(core, now, change)
    }
}

/// Forced recovery.
impl Replica {
    /// Becomes a follower with no leader, drops unsent messages, and moves to `term` if that is later.
    pub fn become_follower(&mut self, now: Time, term: Term) {
        self.role.become_follower(&mut self.core, now);
        self.core.drop_messages();
        if term > self.term() {
            self.core.enter_term(term);
        }
    }
}

/// Snapshots.
impl Replica {
    /// The stored state, as if the host had a snapshot at the commit index. That snapshot and this image together
    /// replace every write so far.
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
            entries: self.log().uncommitted(),
            commit: log.commit(),
        }
    }

    /// Handles a complete snapshot. On `true`, the host replaces its state machine with the snapshot's data, and stores
    /// that data no later than the next write. On `false`, the host discards the data.
    #[must_use]
    pub fn install(&mut self, now: Time, snapshot_meta: SnapshotMeta) -> bool {
        snapshot_meta.is_valid() && self.role.install(&mut self.core, now, snapshot_meta)
    }
}

/// Read-only accessors.
impl Replica {
    /// This member's id.
    pub fn id(&self) -> NodeId {
        self.core.id
    }

    /// The current settings.
    pub fn config(&self) -> &Config {
        &self.core.config
    }

    /// The current term.
    pub fn term(&self) -> Term {
        self.core.term()
    }

    /// The current role.
    pub fn role(&self) -> RoleName {
        match &self.role {
            Role::Follower(_) => RoleName::Follower,
            Role::Candidate(candidate) if candidate.pre => RoleName::PreCandidate,
            Role::Candidate(_) => RoleName::Candidate,
            Role::Leader(_) => RoleName::Leader,
        }
    }

    /// The current term's leader, if it has been heard recently.
    pub fn leader(&self) -> Option<NodeId> {
        match &self.role {
            Role::Follower(follower) => follower.leader,
            Role::Candidate(_) => None,
            Role::Leader(_) => Some(self.id()),
        }
    }

    /// The committed state, as far as this replica knows.
    pub fn committed_meta(&self) -> &CommittedMeta {
        self.core.log.committed_meta()
    }

    /// The latest membership in the log, which is the one in force.
    pub fn membership(&self) -> &Membership {
        self.core.log.membership()
    }

    /// The last entry of the log.
    pub fn last(&self) -> Position {
        self.core.log.last()
    }

    /// On a leader, the size of the uncommitted tail.
    pub fn tail(&self, now: Time) -> Option<Tail> {
        self.as_leader().ok().map(|leader| leader.tail(&self.core, now))
    }
}

//! [`Replica`], the crate's public interface. Most methods delegate to the current [role](crate::role).

use std::time::Duration;

use crate::follower::Follower;
use crate::leader::Leader;
use crate::probation::{Cause, Probation, Sample};
use crate::raft_core::RaftCore;
use crate::role::Role;
use crate::{
    Barrier, BarrierState, Body, Boot, Change, ChangeError, CommittedMeta, Config, DiskState, Floor, FollowerState,
    Index, LeaseKeeper, Membership, Message, NodeId, Position, Receipt, Refusal, Release, SnapshotMeta, Stored, Tail,
    Term, Time, Write, WriteId,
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

/// Starting, input and output.
impl Replica {
    /// Starts a replica from `stored`, all of which must be flushed. The host's state machine must be at
    /// `stored.committed_meta`. [`unapplied`](Self::unapplied) returns the committed entries after that.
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

    /// On a leader, limits the `bytes` in flight to follower `id`, until the next call or the end of the term.
    /// [`Config::in_flight_bytes`] applies too, unless a very busy group raises that to `most`. Four times `most` are
    /// then kept for the follower if it lags.
    pub fn limit_in_flight(&mut self, id: NodeId, bytes: Option<u64>, most: Option<u64>) {
        if let Role::Leader(leader) = &mut self.role {
            leader.limit_in_flight(id, bytes.unwrap_or(u64::MAX), most.unwrap_or(0));
        }
    }

    /// Reports the total bytes that the host has read from the leader on all connections for entries. Call this
    /// before stepping a control message. Count other groups' messages and partial messages too: a huge entry on
    /// a slow link is progress.
    pub fn note_received(&mut self, bytes: u64) {
        self.core.received = bytes;
    }

    /// Asks for that total of each peer that this replica is waiting for. Call this before a tick.
    pub fn note_inflow(&mut self, now: Time, mut received_from: impl FnMut(NodeId) -> u64) {
        if let Role::Leader(leader) = &mut self.role {
            leader.review_inflow(&self.core, now, received_from);
        } else if let Some(leader) = self.core.awaited_leader() {
            self.note_received(received_from(leader));
        }
    }

    /// Whether [`test_links`](Self::test_links) has anything to do. That is so only after a start, and while a leader
    /// is slow.
    pub fn wants_link_tests(&self) -> bool {
        self.core.tester.has_news()
    }

    /// Tests the links to the other voters, after a start or for a slow leader. Call this before
    /// [`poll_messages`](Self::poll_messages), with the same `tests` and the same clock for all of the host's groups.
    pub fn test_links(&mut self, now: Time, tests: &mut crate::LinkTests) {
        if self.wants_link_tests() {
            tests.review(&mut self.core, now);
        }
    }

    /// Reports how long the host has delayed this group's writes for its disk. Call this before a tick. The delay counts as a
    /// stall, although no entry of this group is waiting: a leader resigns for it, and a follower is not handed the lead.
    pub fn note_disk_wait(&mut self, wait: Duration) {
        self.core.disk_wait = wait;
    }

    /// Reports how long a new write waits for the disk, or zero if flushes are fast. The replica gives a candidate that long.
    pub fn note_slow_flushes(&mut self, wait: Duration) {
        self.core.slow_flushes = wait;
    }

    /// Reports that the host has dropped entries that it had no room for, so that the leader does not blame its links.
    pub fn note_dropped(&mut self, now: Time) {
        if let Role::Follower(follower) = &mut self.role {
            follower.dropped_at = Some(now);
        }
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

    /// The committed writes that the host has not applied, in order. Call [`applied`](Self::applied) after applying
    /// them.
    pub fn unapplied(&self) -> impl Iterator<Item = (Index, &[u8])> + Clone {
        self.core.log.unapplied()
    }

    /// Those of them up to `last`.
    #[inline]
    pub fn unapplied_through(&self, last: Index) -> impl Iterator<Item = (Index, &[u8])> + Clone {
        self.core.log.unapplied_through(last)
    }

    /// Reports that every committed write is applied, and frees the entries that no member needs.
    pub fn applied(&mut self) {
        self.applied_through(self.core.log.commit());
    }

    /// The last entry that is applied, or that a snapshot has replaced.
    pub fn last_applied(&self) -> Index {
        self.core.log.applied()
    }

    /// Whether every committed write is applied. Until then the host must serve no client.
    pub fn is_applied(&self) -> bool {
        self.core.log.is_applied()
    }

    /// Like [`applied`](Self::applied), but only up to the committed entry at `index`.
    pub fn applied_through(&mut self, index: Index) {
        let keep_after = match &self.role {
            Role::Follower(follower) => follower.keep_after,
            Role::Candidate(_) => Index(0),
            Role::Leader(leader) => leader.keep_after(&self.core),
        };
        self.core.log.note_applied(index, keep_after.min(self.core.disk.flushed()));
        self.core.has_backlog = !self.is_applied();
    }

    /// Frees [retained](Self::retained_bytes) entries beyond `bytes`, for a host that is short of memory. A follower
    /// that needed them gets a snapshot.
    pub fn limit_retained(&mut self, bytes: u64) {
        self.core.log.forget_beyond(self.last_retained(), bytes);
    }

    /// Keeps so many `bytes` for a lagging follower beyond [`Config::buffer_bytes`], for a host whose snapshot is large.
    pub fn extend_buffer(&mut self, bytes: u64) {
        self.core.extra_buffer_bytes = bytes;
    }

    /// The most committed bytes that are kept for a lagging follower.
    pub fn buffer_bytes(&self) -> u64 {
        self.core.buffer_bytes()
    }

    /// Whether it retains the entries that follow a snapshot, without which the snapshot's follower would need another.
    pub fn has_transfer(&self) -> bool {
        self.as_leader().is_ok_and(Leader::has_transfer)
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

/// Handover, shutdown and membership changes.
impl Replica {
    /// The members that [`hand_over`](Self::hand_over) would accept now, best first.
    pub fn successors(&self, now: Time) -> Vec<NodeId> {
        self.as_leader().map(|leader| leader.successors(&self.core, now)).unwrap_or_default()
    }

    /// Transfers leadership to `successor`. If the successor fails after the term is released, a normal election
    /// follows.
    pub fn hand_over(&mut self, now: Time, successor: NodeId) -> Result<(), ChangeError> {
        self.hand_over_slowly(now, successor, Duration::ZERO)
    }

    /// Like [`hand_over`](Self::hand_over), for a successor whose writes wait `disk_wait` for its disk. It has that much longer
    /// to flush the log, and again to flush its own vote, before the other voters may elect one of themselves.
    pub fn hand_over_slowly(&mut self, now: Time, successor: NodeId, disk_wait: Duration) -> Result<(), ChangeError> {
        let (leader, core) = self.as_leader_mut()?;
        leader.hand_over(core, now, successor, disk_wait)
    }

    /// Stops leading, with no successor. The epoch ends whole if the next leader has all its entries and the release.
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

    /// Whether this replica leads, and no majority will remain once the [retiring](Self::retire) members stop. The host
    /// should then stop serving, and call [`step_down`](Self::step_down) when everything has committed.
    pub fn is_quorum_leaving(&self, now: Time) -> bool {
        self.as_leader().is_ok_and(|leader| leader.is_quorum_leaving(&self.core, now))
    }

    /// Asks leaders not to hand over to this replica until an [echo](Body::Echo) has passed.
    pub fn begin_probation(&mut self) {
        self.core.probation.get_or_insert_with(|| Probation::new(Time::ZERO, Cause::Unknown, Sample::default()));
    }

    /// Reports that this leader's next write has been waiting `since` then for other entries to cross its links. Call this
    /// while the write waits, and once it is appended. After a long wait, the leader judges its links sooner.
    pub fn note_link_wait(&mut self, now: Time, since: Time) {
        if let Ok((leader, core)) = self.as_leader_mut() {
            leader.note_link_wait(core, now, since);
        }
    }

    /// Reports that this leader's writes have waited for another group's, which [stalled](Self::has_stalled) on the same
    /// links. If its followers could take over, it takes no more writes, and resigns with nothing lost.
    pub fn share_a_stall(&mut self, now: Time) {
        if let Ok((leader, core)) = self.as_leader_mut() {
            leader.share_a_stall(core, now);
        }
    }

    /// Whether this replica lost the lead through an apparent fault of its own, and no echo has passed since.
    pub fn has_stalled(&self) -> bool {
        self.core.probation.as_ref().is_some_and(Probation::yields)
    }

    /// On a leader, reports that the host has had no sign of member `id` `since` then. Otherwise each new leader would wait
    /// for the whole of [`Config::write_off_after`] again. The [deadline](Self::deadline) may come sooner.
    pub fn note_absence(&mut self, id: NodeId, since: Time) {
        if let Ok((leader, _)) = self.as_leader_mut() {
            leader.note_absence(id, since);
        }
    }

    /// Prepares for shutdown. The replica then votes only in a handover, and is not chosen as a successor.
    pub fn retire(&mut self) {
        self.core.retiring = true;
    }

    /// Whether a retiring replica can stop now without causing a cut.
    pub fn may_stop(&self) -> bool {
        let Role::Follower(follower) = &self.role else { return false };
        follower.leader.is_none() || follower.has_shutdown_ack || self.core.is_released_from(self.term())
    }

    /// Whether this is a follower that has not been sent [`Body::Draining`]. Stopping such a follower loses no write,
    /// but may pause the group until the other followers catch up.
    pub fn is_plain_follower(&self) -> bool {
        matches!(&self.role, Role::Follower(follower) if follower.leaders_progress.is_none())
    }

    /// A counter that changes while the group makes progress towards letting a retiring replica stop. Within one term
    /// it changes only a bounded number of times.
    pub fn progress(&self) -> u64 {
        let within_term = match &self.role {
            Role::Follower(follower) => follower.leaders_progress.unwrap_or(0),
            Role::Candidate(_) => 0,
            Role::Leader(leader) => leader.progress(&self.core),
        };
        within_term.wrapping_add(self.term().0)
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

    /// The last floor that the host has set.
    pub fn floor(&self) -> Option<Floor> {
        self.core.floor
    }

    /// Whether the log ends before the floor, so that this replica cannot lead until another has filled it.
    pub fn is_below_floor(&self) -> bool {
        self.core.is_below_floor()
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

/// One lease between two hosts.
///
/// A leader's host sends heartbeats to a follower's host, whose answer is a *grant* for all the followers that are
/// attached. The hosts must see to it that:
///
/// 1. A leader is told only of grants by the very process in which the follower attached.
/// 2. It is told of none that was made after the follower detached.
impl Replica {
    /// Whether this replica may attach to the sender of the message that it has just been given, for grants of `lease`.
    pub fn may_attach(&self, now: Time, leader: crate::Header, lease: Duration) -> bool {
        self.role.may_attach(&self.core, now, leader, lease)
    }

    /// Attaches a replica that [may attach](Self::may_attach), and is not attached. It casts no vote until it has
    /// [detached](Self::detach), unless its leader releases the term.
    pub fn attach(&mut self, lease: Duration) {
        self.core.attach(lease);
    }

    /// Whether this replica is attached, and still follows. Ask after every input, and detach the replica if not.
    pub fn may_stay_attached(&self, now: Time) -> bool {
        self.role.may_stay_attached(&self.core, now)
    }

    /// Reports that the host `heard` and answered a heartbeat that was `sent` by the leader's clock. Only the latest
    /// matters. Call this before any other input, or the replica campaigns needlessly.
    pub fn renew_attachment(&mut self, heard: Time, sent: Time) {
        self.role.renew_attachment(&mut self.core, heard, sent);
    }

    /// Ends the attachment. The replica waits out the grant for the heartbeat that the host `last_heard`.
    pub fn detach(&mut self, last_heard: Option<Time>) {
        self.core.detach(last_heard);
    }

    /// On a leader, reports a grant for an attached `follower`, which arrived at `now` and answers a heartbeat that was
    /// `sent` then. `lease` is the one that the follower attached for. Only the latest grant matters.
    pub fn note_grant(&mut self, now: Time, follower: (NodeId, crate::Incarnation), sent: Time, lease: Duration) {
        if let Role::Leader(leader) = &mut self.role {
            leader.on_grant(&self.core, now, follower, sent, lease);
        }
    }

    /// On a leader, says how follower `id` is reached, until the next call.
    pub fn set_contact(&mut self, id: NodeId, contact: crate::Contact) {
        if let Role::Leader(leader) = &mut self.role {
            leader.set_contact(id, contact);
        }
    }

    /// Puts a leader to sleep if it has nothing to do and the host says that it `may_sleep`, and otherwise wakes it. A
    /// host that ever calls this must do so before every [`poll_messages`](Self::poll_messages).
    pub fn review_sleep(&mut self, now: Time, may_sleep: bool) {
        if let Role::Leader(leader) = &mut self.role {
            leader.review_sleep(&self.core, now, may_sleep);
        }
    }

    /// Lets a leader's [deadline](Self::deadline) be as late as `turn`, if its followers are attached and need nothing
    /// sooner. Call this after [`poll_messages`](Self::poll_messages), whose next call ends the wait.
    pub fn wait_for_turn(&mut self, now: Time, turn: Time) {
        if let Role::Leader(leader) = &mut self.role {
            leader.wait_for_turn(&self.core, now, turn);
        }
    }

    /// The turn that this leader waits for.
    #[inline]
    pub fn next_turn(&self) -> Option<Time> {
        if let Role::Leader(leader) = &self.role { leader.next_turn() } else { None }
    }

    /// Makes a sleeping leader's heartbeat due, so that a host that then fails to poll counts as hung.
    pub fn wake(&mut self, now: Time) {
        if let Role::Leader(leader) = &mut self.role {
            leader.wake(&self.core, now);
        }
    }

    /// Whether this is a leader with no heartbeat to come. The host must poll it after any input.
    pub fn is_asleep(&self) -> bool {
        matches!(&self.role, Role::Leader(leader) if leader.is_asleep())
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

    /// Whether a leader may rely on this replica not to vote: the replica heard a leader, or started, within the last
    /// lease.
    pub fn is_vote_blocked(&self, now: Time) -> bool {
        self.core.is_vote_blocked(now)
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
            entries: self.uncommitted(),
            commit: log.commit(),
        }
    }

    /// The entries that are not known to be committed.
    pub fn uncommitted(&self) -> crate::Entries {
        let log = &self.core.log;
        log.batch(log.commit(), log.last().index, u64::MAX)
    }

    /// The followers that need a snapshot and are not being sent one.
    pub fn snapshots_wanted(&self, now: Time) -> Vec<NodeId> {
        self.as_leader().map(|leader| leader.snapshots_wanted(&self.core, now)).unwrap_or_default()
    }

    /// Begins a snapshot transfer. The host sends the result, with its current committed state of about `bytes` bytes,
    /// to the follower's [`install`](Self::install).
    ///
    /// # Panics
    ///
    /// If there is a committed entry to apply.
    pub fn begin_snapshot(&mut self, to: NodeId, bytes: u64) -> Option<SnapshotMeta> {
        assert!(self.core.log.is_applied(), "the host's state is behind the committed metadata");
        let (leader, core) = self.as_leader_mut().ok()?;
        leader.begin_snapshot(core, to, bytes)
    }

    /// Whether follower `id` still needs the snapshot in transfer.
    pub fn is_awaiting_snapshot(&self, id: NodeId) -> bool {
        self.as_leader().is_ok_and(|leader| leader.is_awaiting_snapshot(id))
    }

    /// Cancels the transfer to `id`. [`snapshots_wanted`](Self::snapshots_wanted) will name that follower again.
    pub fn abandon_snapshot(&mut self, id: NodeId) {
        if let Ok((leader, _)) = self.as_leader_mut() {
            leader.abandon_snapshot(id);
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

    /// The lease that a restart would wait out: at least the one that this replica last granted or, as leader, asked for.
    pub fn stored_lease(&self) -> Duration {
        self.core.hard.lease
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

    /// Like [`leader`](Self::leader), but also returns a leader that may still hold a lease from this replica. A
    /// pre-vote forgets the leader before that lease ends.
    pub fn possible_leader(&self, now: Time) -> Option<NodeId> {
        self.leader().or(self.core.last_leader.filter(|_| self.is_vote_blocked(now)))
    }

    /// Puts off the campaign that is scheduled. The replica still votes for others.
    pub fn delay_campaign(&mut self, delay: Duration) {
        self.core.campaign_at = self.core.campaign_at + delay;
    }

    /// Whether a tick at `now` would have a replica with no leader ask for votes. A host with many groups must spread
    /// these out with [`put_off_retry`](Self::put_off_retry), or they keep every election from ending in time.
    pub fn is_retry_due(&self, now: Time) -> bool {
        match &self.role {
            Role::Follower(follower) => follower.leader.is_none() && now >= self.core.campaign_at,
            Role::Candidate(candidate) => now >= self.core.campaign_at.min(candidate.resend_at),
            Role::Leader(_) => false,
        }
    }

    /// Lets the present campaign run `until` then, and begins no other.
    pub fn put_off_retry(&mut self, until: Time) {
        self.core.campaign_at = self.core.campaign_at.max(until);
        if let Role::Candidate(candidate) = &mut self.role {
            candidate.resend_at = candidate.resend_at.max(until);
        }
    }

    /// What to tell a client that cannot search for the leader, after this replica has stepped down for lack of a
    /// quorum and has seen no later term: first to wait, and then to try a follower.
    ///
    /// These redirections cannot loop. The follower responded in this replica's term and did not lead that term, so any
    /// leader or guess that the follower has is from a later term.
    pub fn guess(&self, now: Time) -> Option<Refusal> {
        let (_, follower, from) = self.core.election.guess.filter(|&(term, ..)| term == self.term())?;
        Some(if now < from { Refusal::NoLease } else { Refusal::NotLeader(Some(follower)) })
    }

    /// The committed state, as far as this replica knows.
    pub fn committed_meta(&self) -> &CommittedMeta {
        self.core.log.committed_meta()
    }

    /// The latest membership in the log, which is the one in force.
    pub fn membership(&self) -> &Membership {
        self.core.log.membership()
    }

    /// The latest known release.
    pub fn release(&self) -> Option<Release> {
        self.core.hard.releases.latest()
    }

    /// The last entry of the log.
    pub fn last(&self) -> Position {
        self.core.log.last()
    }

    /// The last entry that is on this replica's disk.
    pub fn last_flushed(&self) -> Index {
        self.core.disk.flushed()
    }

    /// Whether a snapshot has replaced the log, and is not on disk yet. The disk then still holds the earlier log, which
    /// may go further than [`last_flushed`](Self::last_flushed).
    pub fn is_installing(&self) -> bool {
        self.core.disk.flushed() < self.core.log.base().index
    }

    /// Whether the whole log is known to be committed.
    pub fn is_all_committed(&self) -> bool {
        self.last() == self.committed_meta().last()
    }

    /// Whether the only uncommitted entry is a settle entry. Such a tail has no write to save.
    pub fn has_only_settled(&self) -> bool {
        self.core.log.has_only_settled()
    }

    /// This replica's incarnation and status.
    pub fn disk_state(&self) -> DiskState {
        self.core.disk_state()
    }

    /// Whether this replica counts towards a majority, according to its own membership.
    pub fn is_verified(&self) -> bool {
        self.membership().member(self.id()).is_some_and(|member| member.counts_with(self.disk_state()))
    }

    /// Whether this replica is verified, caught up and able to vote, so that another member can be restarted.
    pub fn is_ready(&self, now: Time) -> bool {
        let is_current = match &self.role {
            Role::Follower(follower) => {
                follower.is_caught_up() && !self.core.has_backlog && !self.core.is_starting(now)
            }
            Role::Candidate(_) => false,
            Role::Leader(_) => self.serving(now).is_ok(),
        };
        is_current && self.is_verified()
    }

    /// Whether this replica declined to lead because half of the group's disks have lost data. Durable writes may be
    /// gone, so only an operator can decide to continue.
    pub fn suspects_data_loss(&self) -> bool {
        self.core.election.data_lost
    }

    /// The leader that this replica refuses to follow, because their committed logs differ. One of the two logs has lost
    /// durable writes. `None` again once this replica leads, or matches another leader.
    pub fn conflicts_with(&self) -> Option<NodeId> {
        self.core.conflict.map(|(leader, _)| leader)
    }

    /// The number of campaigns that a [death notice](Self::death_notice) let this replica start early, since it
    /// started.
    pub fn death_notices_used(&self) -> u64 {
        self.core.death_notices_used
    }

    /// On a leader, the size of the uncommitted tail.
    pub fn tail(&self, now: Time) -> Option<Tail> {
        self.as_leader().ok().map(|leader| leader.tail(&self.core, now))
    }

    /// Reports that follower `id` has stored the first `chunks` of the snapshot that it is being sent.
    pub fn note_chunks_stored(&mut self, id: NodeId, chunks: u64) {
        if let Ok((leader, _)) = self.as_leader_mut() {
            leader.note_chunks_stored(id, chunks);
        }
    }

    /// On a leader, the last index that waits for no link to a quorum. It may still wait for their disks.
    pub fn delivered(&self) -> Option<Index> {
        self.as_leader().ok().map(|leader| leader.delivered(&self.core))
    }

    /// On a leader, the number of committed entries that follower `id` has not flushed.
    pub fn lag(&self, id: NodeId) -> Option<u64> {
        self.as_leader().ok()?.lag(&self.core, id)
    }

    /// On a leader, when follower `id` last flushed more of the log, or had nothing committed left to flush.
    pub fn advanced_at(&self, id: NodeId) -> Option<Time> {
        self.as_leader().ok()?.advanced_at(id)
    }

    /// On a leader, whether member `id` is verified, responsive and nearly caught up, as a learner must be for
    /// promotion.
    pub fn is_fit(&self, now: Time, id: NodeId) -> bool {
        let member = self.membership().member(id);
        self.as_leader().is_ok_and(|leader| member.is_some_and(|member| leader.is_fit(&self.core, now, member)))
    }

    /// The size of the entries in memory.
    pub fn log_bytes(&self) -> u64 {
        self.core.log.bytes(Index(0), self.last().index)
    }

    /// The size of the committed and flushed entries that are kept only for lagging followers.
    pub fn retained_bytes(&self) -> u64 {
        self.core.log.bytes(Index(0), self.last_retained())
    }

    /// The size of the entries that are not on this replica's disk yet.
    pub fn unflushed_bytes(&self) -> u64 {
        self.core.log.bytes(self.core.disk.flushed(), self.last().index)
    }

    /// The size of the entries that are not known to be committed.
    pub fn uncommitted_bytes(&self) -> u64 {
        self.core.log.bytes(self.core.log.commit(), self.last().index)
    }
}

//! When to transfer leadership, and to whom. Leadership returns to the home node when that is safe. It also leaves a
//! node that is stopping, that is [short of disk or memory](super::gate), or that the shard is [moving](super::moving) from.

use ed_raft::{Config, Fate, Index, NodeId, Phase, Receipt, Refusal, Release, Term, Time};

use super::homecoming::{Homecoming, Notice};
use super::{Now, Shard, Urgency};
use crate::flow::{Limits, Load};

/// The fewest leases between one leader's attempts to hand over. [`Homecoming`] adds to that after a failure.
const LEASES_BETWEEN_HANDOVERS: u32 = 5;
/// A leader that must leave for a move waits this many leases for the home node, and then accepts any successor.
const LEASES_TO_WAIT_FOR_HOME: u32 = 10;
/// Heavy writers wait at most this many leases for one change of home, since the new home may never be fit.
const LEASES_TO_DRAIN_FOR_HOME: u32 = 150;
/// A home node whose last flush was too slow for a handover flushes again after this many leases.
const LEASES_BETWEEN_TRIAL_FLUSHES: u32 = 10;
/// A retiring leader waits this many leases for a successor. A replica that has just started cannot vote for one lease,
/// and may need to catch up.
const LEASES_TO_FIND_A_SUCCESSOR: u32 = 8;

/// The progress of a [retiring](Shard::retire) replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StopStatus {
    /// Whether the group no longer needs the replica, and the fate of every write that the replica acknowledged is
    /// known.
    pub has_retired: bool,
    /// See [`Replica::progress`](ed_raft::Replica::progress).
    pub progress: u64,
    /// The number of acknowledged writes that are not known to have committed, or were lost since the shutdown began.
    pub unconfirmed: u64,
}

#[derive(Default)]
pub(super) struct LeaderTransfer {
    home: Option<NodeId>,
    /// Until when heavy writers may wait for a new home: `NEVER` from the change of home until they begin to wait.
    drain_until: Time,
    /// When this replica last began a handover. The pause after it is measured in the present lease.
    last_handover: Option<Time>,
    homecoming: Homecoming,
    /// The successor in this replica's latest handover.
    successor: Option<NodeId>,
    /// An index that the home node has not flushed, and a time by which that index had committed.
    home_flush_check: Option<(Index, Time)>,
    next_trial_flush: Time,
    /// Since when a move has been waiting only for this leader to hand over.
    blocks_move_since: Option<Time>,
    stage: Stage,
    retiring_since: Option<Time>,
    /// Whether this replica leads a group that is shutting down. The replica then behaves as in [`Stage::Closed`].
    is_quorum_leaving: bool,
    /// The last term that this replica handed over.
    handed_over: Option<Term>,
    /// The last write that this replica acknowledged.
    pub(super) last_write: Option<Receipt>,
}

impl LeaderTransfer {
    pub(super) fn is_home(&self, id: NodeId) -> bool {
        self.home == Some(id)
    }

    /// The handover to the home node that is under way, to tell the other members.
    pub(super) fn homecoming(&self) -> Option<Notice> {
        self.homecoming.under_way(self.home?)
    }

    /// See [`Homecoming::review_at`].
    pub(super) fn review_at(&self, now: Time, lease: std::time::Duration) -> Time {
        self.homecoming.review_at(now, lease)
    }

    /// Notes what another member has told.
    pub(super) fn note_homecoming(&mut self, now: Now, told: Option<Notice>) {
        if let Some(notice) = told.filter(|it| self.home == Some(it.home)) {
            self.homecoming.hear(now.time, notice);
        }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    #[default]
    Running,
    /// The leader serves until it finds a successor.
    Retiring,
    /// No successor was found. The leader serves no client, and steps down once its tail has committed.
    Closed,
}

impl Shard {
    /// Updates the timeouts and the window from `config`.
    pub fn configure(&mut self, Config { lease, heartbeat, stagger, write_off_after, window, .. }: Config) {
        let (deadline, before) = (self.replica.deadline(), self.replica.config().clone());
        self.revoke_credit();
        self.replica.configure(Config {
            lease,
            heartbeat,
            stagger,
            write_off_after,
            window,
            ..self.replica.config().clone()
        });
        if self.replica.deadline() < deadline || (self.is_resting() && *self.replica.config() != before) {
            self.schedule(super::Urgency::Immediate);
        }
    }

    /// Sets the preferred leader.
    pub fn set_home(&mut self, home: NodeId) {
        if self.leader_transfer.home != Some(home) && self.replica.is_asleep() {
            self.schedule(Urgency::Immediate);
        }
        if self.leader_transfer.home.is_some_and(|old| old != home) {
            self.leader_transfer.drain_until = Time::NEVER;
            self.leader_transfer.homecoming = Homecoming::default();
        }
        // Before a restart, this replica may have lost the lead to a bad disk or link. The fault survives the restart.
        if self.leader_transfer.home.replace(home).is_none()
            && home == self.replica.id()
            && self.replica.term() > Term(0)
        {
            self.replica.begin_probation();
        }
        self.replica.configure(Config { preferred: home == self.replica.id(), ..self.replica.config().clone() });
    }

    /// Gives the home time to start, if the shard has never had an election. Any other winner would hand the lead home at
    /// once, and yet [cover](crate::covered) the shard for ever.
    pub fn leave_first_election_to_home(&mut self) {
        const HEAD_START: std::time::Duration = std::time::Duration::from_secs(5);
        if self.replica.term() == Term(0) && !self.replica.config().preferred {
            self.replica.delay_campaign(HEAD_START);
        }
    }

    /// The new home, if heavy writers must now wait for it to take over. In an overload that follower would otherwise
    /// always have a backlog, and so never be fit. Writers wait only while waiting helps: not for a home that is
    /// silent, is on probation, needs a snapshot that has not begun, or would not be handed the lead anyway.
    pub(super) fn drain_for_home(&mut self, now: Now, limits: &Limits) -> Option<NodeId> {
        let (home, lease) = (self.leader_transfer.home?, self.replica.config().lease);
        if self.replica.leader() == Some(home) {
            self.leader_transfer.drain_until = Time::ZERO;
        }
        let is_due =
            self.leader_transfer.homecoming.is_due(now.time) && !self.would_be_outrun(self.reports.loads(home)[1]);
        if !limits.pacing.is_overloaded(now.time)
            || !is_due
            || !self.may_try_handover(now)
            || self.gate(now.time).short_disk_of(home).is_some()
            || self.gate(now.time).is_too_full_to_lead(home)
            || now.time >= self.leader_transfer.drain_until
        {
            return None;
        }
        let follower = self.replica.followers().find(|it| it.id == home)?;
        let is_up = follower.phase == Phase::Running && now.time - follower.answered < lease;
        let is_gaining = follower.unsent_bytes.is_some() || self.is_sending_keys_to(home);
        if !is_up || !is_gaining || !self.replica.membership().is_voter(home) || self.is_catching_up(now, home) {
            return None;
        }
        let latest = now.time + lease * LEASES_TO_DRAIN_FOR_HOME;
        self.leader_transfer.drain_until = self.leader_transfer.drain_until.min(latest);
        Some(home)
    }

    /// Begins a shutdown: hands over as soon as a successor is fit, and accepts no leadership back. A leader that finds
    /// no successor in time is [closed](Self::close).
    pub fn retire(&mut self) {
        self.advance(Stage::Retiring);
    }

    /// Stops serving, and ends the term once every acknowledged write has committed.
    pub fn close(&mut self) {
        self.advance(Stage::Closed);
    }

    /// The progress of the shutdown.
    pub fn stop_status(&self) -> StopStatus {
        let committed_meta = self.replica.committed_meta();
        let (unconfirmed, is_open) =
            self.leader_transfer.last_write.map_or((0, false), |write| match committed_meta.fate(write) {
                _ if committed_meta.history() != Some(write.history) => (0, false),
                Fate::Durable => (0, false),
                Fate::Lost(_) if mutant::on("stop-without-a-word") => (0, false),
                Fate::Lost(cut) => (write.index.since(cut.last), false),
                // A halted replica will never learn the fate, so the shutdown reports these writes instead of waiting.
                Fate::Open => (write.index.since(committed_meta.last().index), !self.is_halted()),
            });
        StopStatus { has_retired: self.has_retired() && !is_open, progress: self.replica.progress(), unconfirmed }
    }

    /// Whether the group no longer needs this replica. Until it is closed, the replica also waits for a `ShutdownAck`,
    /// and for its successor to settle, so that the group does not pause.
    fn has_retired(&self) -> bool {
        let (committed, released) =
            (self.replica.committed_meta().last(), self.replica.release().map(|Release(end)| end));
        let is_succeeded = |term| committed.term > term || released.is_some_and(|end| end.term > term);
        let is_replaced = self.replica.may_stop() && self.leader_transfer.handed_over.is_none_or(is_succeeded);
        let has_waited = self.leader_transfer.stage == Stage::Closed;
        self.is_halted() || is_replaced || (has_waited && (self.replica.may_stop() || self.replica.is_plain_follower()))
    }

    /// Resets the state after the replica was replaced by an empty one. A shutdown in progress continues.
    pub(super) fn reset_leader_transfer(&mut self) {
        let LeaderTransfer { home, stage, retiring_since, .. } = self.leader_transfer;
        self.leader_transfer = LeaderTransfer { home, retiring_since, ..LeaderTransfer::default() };
        self.advance(stage);
    }

    fn advance(&mut self, stage: Stage) {
        if self.leader_transfer.stage == Stage::Running {
            // This shutdown does not report losses from before it began.
            let is_halted = self.is_halted();
            self.leader_transfer
                .last_write
                .take_if(|write| is_halted || self.replica.committed_meta().fate(*write) != Fate::Open);
        }
        if self.leader_transfer.stage < stage {
            self.leader_transfer.stage = stage;
            self.replica.retire();
            self.update_paused();
            self.schedule(Urgency::Immediate);
        }
    }

    pub(super) fn update_paused(&mut self) {
        let closing = (self.is_closing() || self.splitting.is_pausing()).then_some(Refusal::HandingOver);
        let is_settling = || !self.is_store_current() || self.clock.is_awaited();
        self.paused = closing.or_else(|| is_settling().then_some(Refusal::Settling));
    }

    fn is_closing(&self) -> bool {
        self.leader_transfer.stage == Stage::Closed || self.leader_transfer.is_quorum_leaving
    }

    pub(super) fn transfer_leadership(&mut self, now: Now) {
        self.update_leader_transfer(now);
        let is_released = |shard: &Self| shard.replica.serving(now.time) == Err(Refusal::HandingOver);
        if self.replica.leading().is_some() && !is_released(self) && self.should_give_up_the_lead(now) {
            if let Some(successor) = self.successor(now) {
                self.pass_on_watches(now);
                if self.replica.hand_over(now.time, successor).is_ok() {
                    self.leader_transfer.successor = Some(successor);
                    self.leader_transfer.last_handover = Some(now.time);
                }
            } else if self.is_closing() && self.replica.is_all_committed() {
                self.replica.step_down(now.time);
            }
        }
        if is_released(self) {
            self.leader_transfer.handed_over = Some(self.replica.term());
            if self.leader_transfer.successor == self.leader_transfer.home {
                self.leader_transfer.homecoming.begin(now.time, self.replica.term());
            }
        }
    }

    fn update_leader_transfer(&mut self, now: Now) {
        // An idle node would otherwise report one slow flush for ever.
        let (id, lease) = (self.replica.id(), self.replica.config().lease);
        if self.leader_transfer.home == Some(id)
            && self.replica.leading().is_none()
            && self.would_be_outrun(self.reports.loads(id)[0])
            && now.time >= self.leader_transfer.next_trial_flush
        {
            self.leader_transfer.next_trial_flush = now.time + lease * LEASES_BETWEEN_TRIAL_FLUSHES;
            self.replica.store_commit_index();
        }
        if let Some(home) = self.leader_transfer.home {
            self.leader_transfer.homecoming.review(now.time, &self.replica, &self.reports, home);
        }
        let timeout = self.replica.config().lease * LEASES_TO_FIND_A_SUCCESSOR;
        if self.leader_transfer.stage == Stage::Retiring
            && now.time - *self.leader_transfer.retiring_since.get_or_insert(now.time) >= timeout
        {
            self.close();
        }
        // When the whole cluster is stopping, the followers must receive the release before they exit.
        self.leader_transfer.is_quorum_leaving = self.replica.is_quorum_leaving(now.time);
        let blocks_move = self.leading.is_some() && self.moving.is_blocked_by(&self.replica);
        self.leader_transfer.blocks_move_since =
            blocks_move.then(|| self.leader_transfer.blocks_move_since.unwrap_or(now.time));
    }

    fn should_give_up_the_lead(&mut self, now: Now) -> bool {
        let LeaderTransfer { home, stage, blocks_move_since, .. } = self.leader_transfer;
        if stage != Stage::Running || self.is_closing() {
            return true;
        }
        let may_try = self.may_try_handover(now);
        if may_try && self.gate(now.time).should_leave_for_room() {
            return true;
        }
        let elsewhere = home.filter(|&home| home != self.replica.id() && may_try);
        elsewhere.is_some_and(|home| {
            blocks_move_since.is_some()
                || (!self.is_catching_up(now, home)
                    && !self.would_be_outrun(self.reports.loads(home)[1])
                    && self.flushes_promptly(now, home))
        })
    }

    /// Whether this leader is at home, or cannot hand over until there is news of the home node or a pause has ended.
    pub(super) fn keeps_the_lead(&self, now: Now) -> bool {
        let must_wait_for = |home| {
            self.attachments.is_silent(home)
                || !self.leader_transfer.homecoming.is_due(now.time)
                || self.is_catching_up(now, home)
                || self.gate(now.time).is_too_short_to_lead(home)
        };
        self.leader_transfer.home.is_none_or(|home| home == self.replica.id() || must_wait_for(home))
    }

    /// Whether a sleeping leader keeps the lead on a report of its home that a grant has yet to confirm.
    pub(super) fn awaits_grant_of_home(&self) -> bool {
        self.leader_transfer.home.is_some_and(|it| self.reports.awaits_grant(it) && !self.attachments.is_silent(it))
    }

    /// Whether the pause after this replica's last handover is over.
    fn may_try_handover(&self, now: Now) -> bool {
        let pause = self.replica.config().lease * LEASES_BETWEEN_HANDOVERS;
        self.leader_transfer.last_handover.is_none_or(|last| now.time >= last + pause)
    }

    /// Whether the other voters could elect one of themselves while a successor with this `load` stores its own vote.
    /// With three voters they cannot.
    fn would_be_outrun(&self, load: Load) -> bool {
        self.replica.membership().voters().count() > 3 && load.slow_flushes() > self.replica.config().lease
    }

    /// Whether `home` is still catching up other shards. Every step of a handover would queue behind that backlog.
    fn is_catching_up(&self, now: Now, home: NodeId) -> bool {
        self.shortages(now).any(|(node, shortage, _)| node == home && shortage.is_catching_up)
    }

    /// The home node, if it is fit and has not just failed to take over. Otherwise any fit voter: at once during a
    /// shutdown, and after a delay during a move. A voter whose disk is too short is only such a last resort.
    fn successor(&self, now: Now) -> Option<NodeId> {
        let LeaderTransfer { home, stage, blocks_move_since, .. } = self.leader_transfer;
        let fit = self.replica.successors(now.time);
        let timeout = self.replica.config().lease * LEASES_TO_WAIT_FOR_HOME;
        // A home that is still a learner cannot be promoted until this leader has gone.
        let is_home_voter = home.is_some_and(|home| self.replica.membership().is_voter(home));
        let has_waited = blocks_move_since.is_some_and(|since| !is_home_voter || now.time - since >= timeout);
        let has_room = |id: &NodeId| !self.gate(now.time).is_too_short_to_lead(*id);
        let must_leave = stage != Stage::Running || has_waited;
        let anyone =
            fit.iter().copied().find(has_room).filter(|_| must_leave || self.gate(now.time).should_leave_for_room());
        home.filter(|home| fit.contains(home) && has_room(home) && self.leader_transfer.homecoming.is_due(now.time))
            .or(anyone)
            .or(fit.first().copied().filter(|_| must_leave))
    }

    /// Whether `home` has just flushed an entry within half a lease of its commit. A successor must flush its own vote
    /// about that fast. Otherwise the old leader is elected again, and the shard has paused for no gain.
    fn flushes_promptly(&mut self, now: Now, home: NodeId) -> bool {
        let commit = self.replica.committed_meta().last().index;
        let (owed, since) = *self.leader_transfer.home_flush_check.get_or_insert((commit, now.time));
        let has_flushed = self.replica.lag(home).is_some_and(|lag| lag <= commit.since(owed));
        self.leader_transfer.home_flush_check.take_if(|_| has_flushed);
        has_flushed && now.time - since < self.replica.config().lease / 2
    }
}

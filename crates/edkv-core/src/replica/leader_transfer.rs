//! Who should lead. Leadership goes home when it safely can, and leaves a node that is stopping or that the
//! shard is [moving](super::moving) from.

use ed_raft::{Config, Fate, Index, NodeId, Receipt, Refusal, Release, Term, Time};

use super::{Now, Shard, Urgency};

/// A handover that fails pauses the shard for nothing, so attempts to go home are this many leases apart.
const LEASES_BETWEEN_HANDOVERS: u32 = 5;
/// A leader that the shard is moving from waits this many leases for its home node, before it settles for another.
const LEASES_TO_WAIT_FOR_HOME: u32 = 10;
/// A retiring replica waits this many leases for others to become fit to take its place. A replica that has just started
/// is no use for one lease, and may have to catch up.
const LEASES_TO_FIND_A_SUCCESSOR: u32 = 8;

/// How far a [retiring](Shard::retire) replica has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StopStatus {
    /// Whether the group no longer needs the replica, and the fate of all that it acknowledged is known.
    pub has_retired: bool,
    /// See [`Replica::progress`](ed_raft::Replica::progress).
    pub progress: u64,
    /// How many of the writes that it acknowledged are not known to have committed, or were lost since it retired.
    pub unconfirmed: u64,
}

#[derive(Default)]
pub(super) struct LeaderTransfer {
    home: Option<NodeId>,
    next_handover: Time,
    /// An entry that the home node has yet to flush, and a time by which it had committed.
    home_owes: Option<(Index, Time)>,
    /// Since when a move has waited for nothing but this leader to hand over.
    blocks_move_since: Option<Time>,
    stage: Stage,
    retiring_since: Option<Time>,
    /// Whether it leads a group that is being stopped. It then does as if it were closed.
    is_quorum_leaving: bool,
    /// The last term that this replica handed over.
    handed_over: Option<Term>,
    /// The last write that it acknowledged.
    pub(super) last_write: Option<Receipt>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    #[default]
    Running,
    /// It serves until it finds a successor.
    Retiring,
    /// It found none. It serves nobody, and abdicates once all that it acknowledged has committed.
    Closed,
}

impl Shard {
    /// Takes up the timings and the window of `config`, which may have changed since the start.
    pub fn configure(&mut self, Config { lease, heartbeat, stagger, window, .. }: Config) {
        self.replica.configure(Config { lease, heartbeat, stagger, window, ..self.replica.config().clone() });
    }

    /// Names the node that should lead.
    pub fn set_home(&mut self, home: NodeId) {
        // A restart cures no disk or link, and the process has forgotten if it lost the lead to one.
        if self.leader_transfer.home.replace(home).is_none()
            && home == self.replica.id()
            && self.replica.term() > Term(0)
        {
            self.replica.begin_probation();
        }
        self.replica.configure(Config { preferred: home == self.replica.id(), ..self.replica.config().clone() });
    }

    /// Prepares to stop: hands over as soon as another replica is fit, and takes no leadership back. A leader that finds
    /// no successor soon is [closed](Self::close).
    pub fn retire(&mut self) {
        self.advance(Stage::Retiring);
    }

    /// Stops serving, and ends the term once all that it acknowledged has committed.
    pub fn close(&mut self) {
        self.advance(Stage::Closed);
    }

    /// How far it has got with retiring.
    pub fn stop_status(&self) -> StopStatus {
        let committed_meta = self.replica.committed_meta();
        let (unconfirmed, is_open) =
            self.leader_transfer.last_write.map_or((0, false), |write| match committed_meta.fate(write) {
                _ if committed_meta.history() != Some(write.history) => (0, false),
                Fate::Durable => (0, false),
                Fate::Lost(cut) => (write.index.since(cut.last), false),
                // A halted replica will never learn the fate, so the stop reports the writes and does not wait.
                Fate::Open => (write.index.since(committed_meta.last().index), !self.is_halted()),
            });
        StopStatus { has_retired: self.has_retired() && !is_open, progress: self.replica.progress(), unconfirmed }
    }

    /// Whether its group no longer needs it. Until it is closed, it also waits to spare the group a pause: for a farewell,
    /// and for any successor that it named to settle.
    fn has_retired(&self) -> bool {
        let (committed, released) =
            (self.replica.committed_meta().last(), self.replica.release().map(|Release(end)| end));
        let is_succeeded = |term| committed.term > term || released.is_some_and(|end| end.term > term);
        let is_replaced = self.replica.may_stop() && self.leader_transfer.handed_over.is_none_or(is_succeeded);
        let has_waited = self.leader_transfer.stage == Stage::Closed;
        self.is_halted() || is_replaced || (has_waited && (self.replica.may_stop() || self.replica.is_plain_follower()))
    }

    /// Forgets what it knew of a replica that has been replaced by a blank one. A stop that is under way goes on.
    pub(super) fn reset_leader_transfer(&mut self) {
        let LeaderTransfer { home, stage, retiring_since, .. } = self.leader_transfer;
        self.leader_transfer = LeaderTransfer { home, retiring_since, ..LeaderTransfer::default() };
        self.advance(stage);
    }

    fn advance(&mut self, stage: Stage) {
        if self.leader_transfer.stage == Stage::Running {
            // An earlier loss is no fault of this stop's.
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
        let closing = self.is_closing().then_some(Refusal::HandingOver);
        self.paused =
            closing.or_else(|| (self.is_under_replicated() || !self.is_store_current()).then_some(Refusal::Settling));
    }

    fn is_closing(&self) -> bool {
        self.leader_transfer.stage == Stage::Closed || self.leader_transfer.is_quorum_leaving
    }

    pub(super) fn transfer_leadership(&mut self, now: Now) {
        self.update_leader_transfer(now);
        let is_released = |shard: &Self| shard.replica.serving(now.time) == Err(Refusal::HandingOver);
        if self.replica.leading().is_some() && !is_released(self) && self.should_give_up_the_lead(now) {
            if let Some(successor) = self.successor(now) {
                if self.replica.hand_over(now.time, successor).is_ok() {
                    self.leader_transfer.next_handover =
                        now.time + self.replica.config().lease * LEASES_BETWEEN_HANDOVERS;
                }
            } else if self.is_closing() && self.replica.is_all_committed() {
                self.replica.step_down(now.time);
            }
        }
        if is_released(self) {
            self.leader_transfer.handed_over = Some(self.replica.term());
        }
    }

    fn update_leader_transfer(&mut self, now: Now) {
        let patience = self.replica.config().lease * LEASES_TO_FIND_A_SUCCESSOR;
        if self.leader_transfer.stage == Stage::Retiring
            && now.time - *self.leader_transfer.retiring_since.get_or_insert(now.time) >= patience
        {
            self.close();
        }
        // When the whole cluster is stopping, the followers must hear the release before they go.
        self.leader_transfer.is_quorum_leaving = self.replica.is_quorum_leaving(now.time);
        let blocks_move = self.leading.is_some() && self.transfer_candidates().is_some();
        self.leader_transfer.blocks_move_since =
            blocks_move.then(|| self.leader_transfer.blocks_move_since.unwrap_or(now.time));
    }

    fn should_give_up_the_lead(&mut self, now: Now) -> bool {
        let LeaderTransfer { home, next_handover, stage, blocks_move_since, .. } = self.leader_transfer;
        if stage != Stage::Running || self.is_closing() {
            return true;
        }
        let elsewhere = home.filter(|&home| home != self.replica.id() && now.time >= next_handover);
        elsewhere.is_some_and(|home| {
            blocks_move_since.is_some() || (!self.is_catching_up(now, home) && self.flushes_promptly(now, home))
        })
    }

    /// Whether `home` is still busy with other shards' backlog, behind which every step of a handover would wait.
    fn is_catching_up(&self, now: Now, home: NodeId) -> bool {
        self.shortages(now).any(|(node, shortage, _)| node == home && shortage.is_catching_up)
    }

    /// The home node if it is fit. Failing that, any that is: at once for a node that is stopping, and after a while for
    /// one that a move waits for.
    fn successor(&self, now: Now) -> Option<NodeId> {
        let LeaderTransfer { home, stage, blocks_move_since, .. } = self.leader_transfer;
        let fit = self.replica.successors(now.time);
        let patience = self.replica.config().lease * LEASES_TO_WAIT_FOR_HOME;
        let has_waited = blocks_move_since.is_some_and(|since| now.time - since >= patience);
        let transfer_candidates = self.transfer_candidates().filter(|_| has_waited).unwrap_or_default();
        let anyone = fit.iter().copied().find(|id| stage != Stage::Running || transfer_candidates.contains(id));
        home.filter(|home| fit.contains(home)).or(anyone)
    }

    /// Whether `home` has just flushed what was committed less than half a lease ago. A successor must flush its own vote
    /// in about that time, or the old leader is elected again, and the shard has paused for nothing.
    fn flushes_promptly(&mut self, now: Now, home: NodeId) -> bool {
        let commit = self.replica.committed_meta().last().index;
        let (owed, since) = *self.leader_transfer.home_owes.get_or_insert((commit, now.time));
        let has_flushed = self.replica.lag(home).is_some_and(|lag| lag <= commit.since(owed));
        self.leader_transfer.home_owes.take_if(|_| has_flushed);
        has_flushed && now.time - since < self.replica.config().lease / 2
    }
}

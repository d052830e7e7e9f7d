//! When to transfer leadership, and to whom. Leadership returns to the home node when that is safe. It also leaves a
//! node that is stopping, drained or [sick](crate::vitals), that is [short of disk or memory](super::gate), or that the shard is [moving](super::moving) from.

use ed_raft::{Body, Config, Fate, Message, NodeId, Phase, Receipt, Refusal, Release, Replica, Term, Time};

use super::attachments::Attachments;
use super::flush_check::FlushCheck;
use super::gate::Gate;
use super::homecoming::{Homecoming, Notice};
use super::reports::Reports;
use super::snapshot_transfer::Sending;
use crate::flow::{Flow, Load};
use crate::vitals::Ward;

/// The fewest leases between one leader's attempts to hand over, unless it is sick. [`Homecoming`] adds to that after a failure.
const LEASES_BETWEEN_HANDOVERS: u32 = 5;
/// A leader that must leave for a move or a drain waits this many leases for the home node, and then accepts any successor.
const LEASES_TO_WAIT_FOR_HOME: u32 = 10;
/// Heavy writers wait at most this many leases for one change of home, since the new home may never be fit.
const LEASES_TO_DRAIN_FOR_HOME: u32 = 150;
/// A home node whose last flush was too slow for a handover flushes again after this many leases.
const LEASES_BETWEEN_TRIAL_FLUSHES: u32 = 10;
/// A handover waits at most this many leases more for a successor whose flushes are slow.
const LEASES_FOR_A_SUCCESSORS_DISK: u32 = 2;
/// A retiring leader waits this many leases for a successor. A replica that has just started cannot vote for one lease,
/// and may need to catch up.
const LEASES_TO_FIND_A_SUCCESSOR: u32 = 8;

/// The progress of a [retiring](super::Shard::retire) replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StopStatus {
    /// Whether the group no longer needs the replica, and the fate of every write that the replica acknowledged is
    /// known.
    pub has_retired: bool,
    /// See [`StatusView::progress`](ed_raft::StatusView::progress).
    pub progress: u64,
    /// The number of acknowledged writes that are not known to have committed, or were lost since the shutdown began.
    pub unconfirmed: u64,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    #[default]
    Running,
    /// The leader serves until it finds a successor.
    Retiring,
    /// No successor was found. The leader serves no client, and steps down once its tail has committed.
    Closed,
}

#[derive(Default)]
pub(super) struct LeaderTransfer {
    home: Option<NodeId>,
    /// Until when heavy writers may wait for a new home: `NEVER` from the change of home until they begin to wait.
    drain_until: Time,
    /// When this replica last began a handover. The pause after it is measured in the present lease.
    last_handover: Option<Time>,
    homecoming: Homecoming,
    pub(super) ward: Ward,
    /// The successor in this replica's latest handover.
    successor: Option<NodeId>,
    home_flush_check: FlushCheck,
    next_trial_flush: Time,
    /// Since when a move has been waiting only for this leader to hand over.
    blocks_move_since: Option<Time>,
    /// If this replica's node is drained, the members that are not. Otherwise empty.
    stand_ins: Vec<NodeId>,
    /// Since when this replica has led although it has stand-ins.
    leads_drained_since: Option<Time>,
    stage: Stage,
    retiring_since: Option<Time>,
    /// Whether this replica leads a group that is shutting down. The replica then behaves as in [`Stage::Closed`].
    is_quorum_leaving: bool,
    /// The last term that this replica handed over.
    handed_over: Option<Term>,
    /// A term that this replica has released to no successor, until a voter shows that it has heard of that.
    unheard: Option<Term>,
    /// The term that this replica led at its last review in a shutdown, and its [progress](ed_raft::StatusView::progress) then.
    led_while_stopping: Option<(Term, u64)>,
    /// The last write that this replica acknowledged.
    pub(super) last_write: Option<Receipt>,
}

impl LeaderTransfer {
    pub(super) fn is_home(&self, id: NodeId) -> bool {
        self.home == Some(id)
    }

    /// Whether this replica has just begun a handover to `id`.
    pub(super) fn is_successor(&self, now: Time, replica: &Replica, id: NodeId) -> bool {
        self.successor == Some(id) && !self.may_try_handover(now, replica)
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
    pub(super) fn note_homecoming(&mut self, now: Time, told: Option<Notice>) {
        if let Some(notice) = told.filter(|it| self.home == Some(it.home)) {
            self.homecoming.hear(now, notice);
        }
    }

    /// Sets the preferred leader.
    pub(super) fn set_home(&mut self, replica: &mut Replica, home: NodeId) {
        if self.home.is_some_and(|old| old != home) {
            self.drain_until = Time::NEVER;
            self.homecoming = Homecoming::default();
            if home == replica.id() {
                self.ward.note_new_home();
            }
        }
        // Before a restart, this replica may have lost the lead to a bad disk or link. The fault survives the restart.
        if self.home.replace(home).is_none() && home == replica.id() && replica.term() > Term(0) {
            replica.hints().begin_probation();
        }
        replica.configure(Config { preferred: home == replica.id(), ..replica.config().clone() });
    }

    /// Returns whether they have changed.
    pub(super) fn set_stand_ins(&mut self, stand_ins: Vec<NodeId>) -> bool {
        std::mem::replace(&mut self.stand_ins, stand_ins) != self.stand_ins
    }

    /// The new home, if heavy writers must now wait for it to take over. In an overload that follower would otherwise
    /// always have a backlog, and so never be fit. Writers wait only while waiting helps: not for a home that is
    /// silent, is on probation, needs a snapshot that has not begun, or would not be handed the lead anyway.
    pub(super) fn drain_for_home(&mut self, gate: &Gate, sending: &Sending, flow: &Flow) -> Option<NodeId> {
        let Gate { now, replica, .. } = *gate;
        let (home, lease) = (self.home?, replica.config().lease);
        if replica.leader() == Some(home) {
            self.drain_until = Time::ZERO;
        }
        let is_due = self.homecoming.is_due(now) && !would_be_outrun(replica, gate.reports.loads(home)[1]);
        if !flow.is_overloaded(now)
            || !is_due
            || !self.may_try_handover(now, replica)
            || gate.short_disk_of(home).is_some()
            || gate.is_too_full_to_lead(home)
            || now >= self.drain_until
        {
            return None;
        }
        let follower = replica.followers().find(|it| it.id == home)?;
        let is_up = follower.phase == Phase::Running && now - follower.answered < lease;
        let is_gaining = follower.unsent_bytes.is_some() || sending.is_sending_keys_to(home);
        if !is_up || !is_gaining || !replica.membership().is_voter(home) || gate.reports.is_catching_up(home) {
            return None;
        }
        let latest = now + lease * LEASES_TO_DRAIN_FOR_HOME;
        self.drain_until = self.drain_until.min(latest);
        Some(home)
    }

    /// The progress of the shutdown.
    pub(super) fn stop_status(&self, replica: &Replica, is_halted: bool) -> StopStatus {
        let committed_meta = replica.committed_meta();
        let (unconfirmed, is_open) = self.last_write.map_or((0, false), |write| match committed_meta.fate(write) {
            _ if committed_meta.history() != Some(write.history) => (0, false),
            Fate::Durable => (0, false),
            Fate::Lost(_) if mutant::on("stop-without-a-word") => (0, false),
            Fate::Lost(cut) => (write.index.since(cut.last), false),
            // A halted replica will never learn the fate, so the shutdown reports these writes instead of waiting.
            Fate::Open => (write.index.since(committed_meta.last().index), !is_halted),
        });
        // The end of a term that nobody has heard of is no progress, or a lone survivor would wait twice as long.
        let last_led = self.led_while_stopping.filter(|_| self.unheard.is_some() && !is_open);
        StopStatus {
            has_retired: (is_halted || self.has_retired(replica)) && !is_open,
            progress: last_led.map_or(replica.status().progress(), |(_, progress)| progress),
            unconfirmed,
        }
    }

    /// Whether the group no longer needs this replica. Until it is closed, the replica also waits for a `ShutdownAck`,
    /// and for its successor to settle, so that the group does not pause.
    fn has_retired(&self, replica: &Replica) -> bool {
        let (committed, released) =
            (replica.committed_meta().last(), replica.status().release().map(|Release(end)| end));
        let is_succeeded = |term| committed.term > term || released.is_some_and(|end| end.term > term);
        // A former leader claims the lead again for its tail's sake.
        let has_no_claim =
            replica.leader().is_none() && !replica.log().is_all_committed() && replica.log().has_nothing_to_save();
        let may_stop = replica.status().may_stop() || has_no_claim;
        let is_replaced = may_stop && self.handed_over.is_none_or(is_succeeded);
        let has_waited = self.stage == Stage::Closed;
        self.unheard.is_none() && (is_replaced || (has_waited && (may_stop || replica.status().is_plain_follower())))
    }

    /// Forgets a replica that was replaced by an empty one. Returns the stage from which its shutdown continues.
    pub(super) fn reset(&mut self) -> Stage {
        let Self { home, stage, retiring_since, .. } = *self;
        let (stand_ins, ward) = (std::mem::take(&mut self.stand_ins), std::mem::take(&mut self.ward));
        *self = Self { home, retiring_since, stand_ins, ward, ..Self::default() };
        stage
    }

    /// Moves the shutdown on to `stage`. Returns whether that is a later one.
    pub(super) fn advance(&mut self, stage: Stage, replica: &Replica, is_halted: bool) -> bool {
        if self.stage == Stage::Running {
            // This shutdown does not report losses from before it began.
            self.last_write.take_if(|write| is_halted || replica.committed_meta().fate(*write) != Fate::Open);
        }
        let is_later = self.stage < stage;
        self.stage = self.stage.max(stage);
        is_later
    }

    /// Whether the replica must serve no client, because it or its group is shutting down.
    pub(super) fn is_closing(&self) -> bool {
        self.stage == Stage::Closed || self.is_quorum_leaving
    }

    /// Whether a leader with no successor should end its term now. An entry that no client was shown may never commit.
    /// A stopping leader that has lost its lease waits for a new one, or for the end of its term, since nobody might hear its release.
    pub(super) fn should_step_down(&self, now: Time, replica: &Replica) -> bool {
        if self.stage != Stage::Running && replica.serving(now) == Err(Refusal::NoLease) {
            return false;
        }
        (self.is_closing() && replica.log().is_all_committed())
            || (self.stage == Stage::Closed && replica.log().has_nothing_to_save())
    }

    /// Ends the term with no successor. If the others go on, the node stays until one of them campaigns, since a stalled
    /// link may still hold the release.
    pub(super) fn step_down(&mut self, now: Time, replica: &mut Replica) {
        self.unheard = (!self.is_quorum_leaving).then(|| replica.term());
        self.led_while_stopping = None;
        replica.step_down(now);
    }

    /// Notes a stopping leader's term that silence has ended. The same stall may hold its release.
    fn review_silent_end(&mut self, replica: &Replica) {
        let term = replica.term();
        if replica.leading().is_some() {
            self.led_while_stopping = (self.stage != Stage::Running).then(|| (term, replica.status().progress()));
        } else if self.led_while_stopping.is_some_and(|(led, _)| led == term) && self.handed_over != Some(term) {
            self.unheard = Some(term);
        }
    }

    /// Notes whether a peer's `message` shows that this replica's release has arrived, or no longer matters.
    pub(super) fn note_message(&mut self, message: &Message) {
        let heard = self.unheard.take_if(|&mut term| {
            let release = if let Body::RequestVote(request) = &message.body { request.release } else { None };
            message.header.term > term || release.is_some_and(|Release(end)| end.term >= term)
        });
        self.led_while_stopping.take_if(|_| heard.is_some());
    }

    pub(super) fn hand_over(&mut self, now: Time, replica: &mut Replica, reports: &Reports, successor: NodeId) {
        let disk_wait =
            reports.loads(successor)[1].slow_flushes().min(replica.config().lease * LEASES_FOR_A_SUCCESSORS_DISK);
        if replica.succession().hand_over_slowly(now, successor, disk_wait).is_ok() {
            (self.successor, self.last_handover) = (Some(successor), Some(now));
        }
    }

    /// Gives up any handover that has not released the term. That is no fault of the successor, so the next need not wait.
    pub(super) fn cancel(&mut self, replica: &mut Replica) {
        self.last_handover.take_if(|_| replica.succession().cancel_handover());
    }

    /// Notes a handover that has come as far as the release of the term.
    pub(super) fn review_release(&mut self, now: Time, replica: &Replica) {
        if is_released(now, replica) {
            self.handed_over = Some(replica.term());
            if self.successor == self.home {
                self.homecoming.begin(now, replica.term());
            }
        }
    }

    /// Keeps up to date what decides whether the home node may take over.
    pub(super) fn review_home(&mut self, now: Time, replica: &mut Replica, reports: &Reports) {
        let Some(home) = self.home else { return };
        // An idle node would otherwise report one slow flush for ever.
        if home == replica.id()
            && replica.leading().is_none()
            && would_be_outrun(replica, reports.loads(home)[0])
            && now >= self.next_trial_flush
        {
            self.next_trial_flush = now + replica.config().lease * LEASES_BETWEEN_TRIAL_FLUSHES;
            replica.store_commit_index();
        }
        self.homecoming.review(now, replica, reports, home);
    }

    /// Whether a retiring replica has waited long enough for a successor. The wait begins at the first call.
    pub(super) fn gives_up_on_a_successor(&mut self, now: Time, replica: &Replica) -> bool {
        self.stage == Stage::Retiring
            && now - *self.retiring_since.get_or_insert(now) >= replica.config().lease * LEASES_TO_FIND_A_SUCCESSOR
    }

    /// Notes whether the group is stopping, and since when this leader `blocks_move` or a drain.
    pub(super) fn review_group(&mut self, now: Time, replica: &Replica, blocks_move: bool) {
        self.review_silent_end(replica);
        // When the whole cluster is stopping, the followers must receive the release before they exit.
        self.is_quorum_leaving = replica.peers().is_quorum_leaving(now);
        self.blocks_move_since = blocks_move.then(|| self.blocks_move_since.unwrap_or(now));
        let blocks_drain = replica.leading().is_some() && !self.stand_ins.is_empty();
        self.leads_drained_since = blocks_drain.then(|| self.leads_drained_since.unwrap_or(now));
    }

    /// Whether this replica leads, and should look for a successor. Its home is from the placement of `version`.
    pub(super) fn should_give_up_the_lead(&mut self, gate: &Gate, version: u64) -> bool {
        let Gate { now, replica, .. } = *gate;
        if replica.leading().is_none() || is_released(now, replica) {
            return false;
        }
        let Self { home, stage, blocks_move_since, .. } = *self;
        if stage != Stage::Running || self.is_closing() {
            return true;
        }
        let may_try = self.may_try_handover(now, replica);
        if may_try && (gate.should_leave_for_room() || self.stand_in(gate).or(self.sounder_voter(gate)).is_some()) {
            return true;
        }
        let elsewhere = home.filter(|&home| home != replica.id() && may_try);
        elsewhere.is_some_and(|home| {
            blocks_move_since.is_some()
                || (!gate.reports.is_catching_up(home)
                    // A later placement may be the reason why that node has just handed over.
                    && gate.reports.shortage_of(home).is_none_or(|it| it.version <= version)
                    && !would_be_outrun(replica, gate.reports.loads(home)[1])
                    && self.flushes_promptly(gate, home))
        })
    }

    /// Whether the only reason to give up the lead is that the shard is away from home, and no writer waits for its return.
    pub(super) fn can_wait(&self, gate: &Gate) -> bool {
        let must_leave = self.stage != Stage::Running
            || self.is_closing()
            || self.blocks_move_since.is_some()
            || !self.stand_ins.is_empty()
            || self.ward.must_leave()
            || gate.should_leave_for_room();
        !must_leave && (gate.now >= self.drain_until || self.drain_until == Time::NEVER)
    }

    /// Whether this leader is at home, or cannot hand over until there is news of the home node or a pause has ended.
    pub(super) fn keeps_the_lead(
        &self,
        gate: &Gate,
        attachments: &Attachments,
        is_held: impl Fn(NodeId) -> bool,
    ) -> bool {
        let Gate { now, replica, .. } = *gate;
        let must_wait_for = |home| {
            attachments.is_silent(home)
                || is_held(home)
                || !self.ward.is_sound(home)
                || !self.homecoming.is_due(now)
                || gate.reports.is_catching_up(home)
                || gate.is_too_short_to_lead(home)
        };
        self.stand_ins.is_empty()
            && !self.ward.must_leave()
            && self.home.is_none_or(|home| home == replica.id() || must_wait_for(home))
    }

    /// Whether a sleeping leader keeps the lead on a report of its home that a grant has yet to confirm.
    pub(super) fn awaits_grant_of_home(&self, reports: &Reports, attachments: &Attachments) -> bool {
        self.home.is_some_and(|it| reports.awaits_grant(it) && !attachments.is_silent(it))
    }

    /// Whether the pause after this replica's last handover is over.
    fn may_try_handover(&self, now: Time, replica: &Replica) -> bool {
        let pause = replica.config().lease * if self.ward.must_leave() { 1 } else { LEASES_BETWEEN_HANDOVERS };
        self.last_handover.is_none_or(|last| now >= last + pause)
    }

    /// The home node, if it is fit and has not just failed to take over. Otherwise any fit voter: at once during a
    /// shutdown, and after a delay during a move or a drain. A voter whose disk is too short is only such a last resort.
    pub(super) fn successor(&self, gate: &Gate) -> Option<NodeId> {
        let Gate { now, replica, .. } = *gate;
        let Self { home, stage, blocks_move_since, .. } = *self;
        let fit = replica.peers().successors(now);
        let timeout = replica.config().lease * LEASES_TO_WAIT_FOR_HOME;
        // A home that is still a learner cannot be promoted until this leader has gone.
        let is_home_voter = home.is_some_and(|home| replica.membership().is_voter(home));
        let has_waited = blocks_move_since.is_some_and(|since| !is_home_voter || now - since >= timeout);
        let has_room = |id: &NodeId| !gate.is_too_short_to_lead(*id);
        let must_leave = stage != Stage::Running || has_waited;
        let anyone = fit.iter().copied().find(has_room).filter(|_| must_leave || gate.should_leave_for_room());
        self.stand_in(gate)
            .or(self.sounder_voter(gate))
            .or(home.filter(|home| {
                fit.contains(home) && has_room(home) && self.homecoming.is_due(now) && self.ward.is_sound(*home)
            }))
            .or(anyone)
            .or(fit.first().copied().filter(|_| must_leave))
    }

    /// A sound successor for a drained leader that has waited in vain for the home node, which may be down.
    fn stand_in(&self, gate: &Gate) -> Option<NodeId> {
        let Gate { now, replica, .. } = *gate;
        self.leads_drained_since.filter(|&since| now - since >= replica.config().lease * LEASES_TO_WAIT_FOR_HOME)?;
        sound_successors(gate).find(|&id| self.stand_ins.contains(&id) && !self.is_home(id))
    }

    /// A successor for a leader whose node has stepped aside. Any other would only hand the lead on to a sound home.
    fn sounder_voter(&self, gate: &Gate) -> Option<NodeId> {
        if !self.ward.must_leave() {
            return None;
        }
        let sound = Vec::from_iter(sound_successors(gate).filter(|&id| self.ward.is_sound(id)));
        let home = self.home.filter(|home| sound.contains(home) && self.homecoming.is_due(gate.now));
        home.or(self.ward.successor(gate.now, gate.replica.config().lease, &sound))
    }

    /// Whether `home` has just flushed an entry within half a lease of its commit. A successor must flush its own vote
    /// about that fast. Otherwise the old leader is elected again, and the shard has paused for no gain.
    fn flushes_promptly(&mut self, gate: &Gate, home: NodeId) -> bool {
        let Gate { now, replica, .. } = *gate;
        let flushed = replica.followers().find(|it| it.id == home).map(|it| it.flushed);
        let lag = self.home_flush_check.lag(now, replica.committed_meta().last().index, flushed);
        // An entry takes a second flush, which a vote does not.
        let half_a_lease = replica.config().lease / 2;
        let second_flush = (gate.reports.loads(home)[1].slow_flushes() / 2).min(half_a_lease);
        lag.is_some_and(|lag| lag < half_a_lease + second_flush)
    }
}

/// The voters that could take over now, and have the room and the time to lead.
fn sound_successors(gate: &Gate) -> impl Iterator<Item = NodeId> {
    gate.replica.peers().successors(gate.now).into_iter().filter(|&id| {
        !gate.is_too_short_to_lead(id)
            && !gate.reports.is_catching_up(id)
            && !would_be_outrun(gate.replica, gate.reports.loads(id)[1])
    })
}

fn is_released(now: Time, replica: &Replica) -> bool {
    replica.serving(now) == Err(Refusal::HandingOver)
}

/// Whether the other voters could elect one of themselves while a successor with this `load` stores its own vote.
/// With three voters they cannot.
fn would_be_outrun(replica: &Replica, load: Load) -> bool {
    replica.membership().voters().count() > 3
        && load.slow_flushes() > replica.config().lease * LEASES_FOR_A_SUCCESSORS_DISK
}

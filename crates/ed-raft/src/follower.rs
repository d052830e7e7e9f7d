//! The follower role: applying `AppendEntries` and snapshots, and responding to the leader.

use crate::log::Log;
use crate::raft_core::RaftCore;
use crate::{
    AppendEntries, AppendResponse, Body, CommittedMeta, Entries, Header, HistoryId, Index, Message, NodeId, Outcome,
    Payload, Phase, Position, RoundId, StallReport, Time, WriteId,
};

/// A voter that hears no leader asks for a pre-vote at least this often.
const LEASES_BETWEEN_PRE_VOTES: u32 = 40;

/// State about the current term's leader. Reset when the term changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Follower {
    pub(crate) leader: Option<NodeId>,
    /// The candidate that this replica voted for, until it leads or times out. Clients are redirected there to wait.
    pub(crate) likely_leader: Option<NodeId>,
    /// The leader's history. Two histories may have leaders in the same term, and an empty replica accepts both.
    history: Option<HistoryId>,
    /// The log matches the leader's up to here. Later entries may be from another term.
    held: Index,
    /// The latest round seen in an `AppendEntries`, with the lease that was granted for that round.
    round_id: RoundId,
    /// Whether a response is due. One response covers many appends.
    owes_response: bool,
    /// When a response last went ahead of other groups' entries.
    overtook_at: Time,
    /// The flushed index that a [stalled](Self::on_stalled) leader was last told.
    told_stalled_leader: Index,
    /// The write that shows a stalled leader whether this host's disk and thread work, and when it was asked for.
    trial_write: Option<(WriteId, Time)>,
    /// When the host last [dropped](crate::Hints::note_dropped) entries.
    pub(crate) dropped_at: Option<Time>,
    /// When another voter last asked for a pre-vote, although this replica had a leader.
    pub(crate) rival_at: Option<Time>,
    /// The leader's commit index, which may be ahead of `held`.
    leaders_commit: Index,
    /// See [`AppendEntries::keep_after`].
    pub(crate) keep_after: Index,
    /// Whether the leader has sent a [`Body::ShutdownAck`].
    pub(crate) has_shutdown_ack: bool,
    /// The value in the leader's last [`Body::Draining`].
    pub(crate) leaders_progress: Option<u64>,
}

impl Follower {
    /// Accepts `leader` for this term.
    pub(crate) fn set_leader(&mut self, leader: Header) {
        if self.history != leader.history {
            *self = Self { history: leader.history, ..Self::default() };
        }
        (self.leader, self.likely_leader) = (Some(leader.from), None);
    }

    pub(crate) fn on_append(&mut self, core: &mut RaftCore, now: Time, leader: NodeId, append: AppendEntries) {
        let round_id = RoundId { lease: core.grant_lease(now, append.round_id.lease), ..append.round_id };
        self.round_id = self.round_id.max(round_id);
        self.leaders_commit = self.leaders_commit.max(append.commit);
        self.keep_after = append.keep_after;

        // The caller has checked the entries that are committed here, which may no longer be in memory.
        if append.previous.index > core.log.commit() && !core.log.holds(append.previous) {
            let outcome = Outcome::Missing(core.log.last_possible_match(append.previous));
            let response = AppendResponse { round_id, phase: core.reported_phase(now), outcome, may_overtake: false };
            return core.send(leader, Body::AppendResponse(response));
        }

        if mutant::on("count-once-caught-up")
            && self.leaders_commit > Index(0)
            && self.held.min(core.disk.flushed()) >= self.leaders_commit
        {
            core.hard.disk_state.status = crate::Status::Verified(Index(0));
        }
        let is_heartbeat = append.entries.is_empty();
        core.probation.iter_mut().for_each(|probation| probation.offer(now, &append.entries, &core.config));
        self.held = self.held.max(extend(core, append.previous.index, append.entries));
        core.log.commit_to(append.commit.min(self.held));
        core.conflict.take_if(|_| self.held >= core.log.commit());
        // Otherwise respond when the entries are flushed: the leader needs nothing sooner.
        self.owes_response |= is_heartbeat || self.held <= core.disk.flushed();
        core.try_verify();
        core.checker.want_check();
        // A zone that has just restarted has no connections yet.
        if core.probation.is_some() && self.is_caught_up() && !core.is_starting(now) {
            core.echo(now);
        }
    }

    /// Returns whether the snapshot replaced the log.
    pub(crate) fn on_snapshot(&mut self, core: &mut RaftCore, now: Time, committed_meta: CommittedMeta) -> bool {
        core.grant_lease(now, core.hard.lease);
        let last = committed_meta.last();
        let needed = last.index > core.log.commit() && !core.log.holds(last);
        if needed {
            core.disk.install(committed_meta.clone(), core.log.commit());
            core.log = Log::after(committed_meta);
            core.probation.iter_mut().for_each(|probation| probation.await_entries(now, &core.config));
        } else {
            core.log.commit_to(last.index);
        }
        self.held = self.held.max(last.index);
        self.owes_response = true;
        core.try_verify();
        needed
    }

    /// Schedules a response, because a flush or an echo has finished.
    pub(crate) fn owe_response(&mut self) {
        self.owes_response = true;
    }

    pub(crate) fn poll_response(&mut self, core: &RaftCore, now: Time) -> Option<Message> {
        let leader = self.leader.filter(|_| std::mem::take(&mut self.owes_response))?;
        let response = self.response(core, now);
        // A preferred replica's link fills with the groups that it has taken over. Behind those, it would never seem fit.
        let is_ready = core.config.preferred && response.phase == Phase::Running && self.is_caught_up();
        let may_overtake = is_ready && now - self.overtook_at >= core.config.lease / 4;
        if may_overtake {
            self.overtook_at = now;
        }
        Some(core.message(leader, Body::AppendResponse(AppendResponse { may_overtake, ..response })))
    }

    /// Answers a stalled leader. It also hears of any newly flushed entries, on the control connection, because the usual
    /// response may be queued behind the entries of groups that this node leads.
    pub(crate) fn on_stalled(&mut self, core: &mut RaftCore, now: Time, leader: NodeId) {
        let lease = core.config.lease;
        self.trial_write.take_if(|(write, _)| core.disk.has_completed(*write));
        let (_, since) = *self.trial_write.get_or_insert_with(|| (core.disk.rewrite(), now));
        let is_busy = now - since >= lease || core.is_busy() || self.dropped_at.is_some_and(|at| now - at < lease);
        let has_rival = self.rival_at.is_some_and(|at| now - at < lease * LEASES_BETWEEN_PRE_VOTES);
        core.send(leader, Body::StallReport(StallReport { received: core.received, is_busy, has_rival }));
        core.stall_heard_at = Some(now);
        core.yield_after_a_stall(now);

        let flushed = self.flushed(core);
        if self.leader.is_some() && flushed > self.told_stalled_leader {
            self.told_stalled_leader = flushed;
            core.send(leader, Body::AppendResponse(AppendResponse { may_overtake: true, ..self.response(core, now) }));
        }
    }

    fn response(&self, core: &RaftCore, now: Time) -> AppendResponse {
        let outcome = Outcome::Matched { held: self.held, flushed: self.flushed(core) };
        AppendResponse { round_id: self.round_id, phase: core.reported_phase(now), outcome, may_overtake: false }
    }

    fn flushed(&self, core: &RaftCore) -> Index {
        self.held.min(core.disk.flushed())
    }

    /// Whether the log holds everything that the leader had committed at its last append. Lease probes carry no commit
    /// index, so they do not count.
    pub(crate) fn is_caught_up(&self) -> bool {
        self.round_id != RoundId::default() && self.held >= self.leaders_commit
    }
}

/// Whether `append` shows that the leader has another entry in place of one that is committed here. Two logs that agree
/// on an entry agree on all earlier ones, so only the last entry that both cover is compared.
pub(crate) fn contradicts(core: &RaftCore, append: &AppendEntries) -> bool {
    let covered = core.log.commit().since(append.previous.index).min(append.entries.count());
    let term = append.entries.term_after(covered).unwrap_or(append.previous.term);
    core.log.committed_meta().contradicts(Position { term, index: append.previous.index + covered })
}

/// Appends `entries` after `previous`, truncating only at a conflict. Returns the index of the last of `entries`.
fn extend(core: &mut RaftCore, previous: Index, entries: Entries) -> Index {
    let mut index = previous;
    for mut run in entries {
        let after = index;
        index = after + run.count();
        // The log may hold the start of the run, from a leader that divided the same entries differently.
        let mut held = after.max(core.log.commit());
        if core.log.holds(Position { term: run.term, index: held + 1 }) {
            held = core.log.last_possible_match(Position { term: run.term, index }).index;
        }
        if held >= index {
            continue;
        }
        if held < core.log.last().index {
            core.truncate(held);
        }
        if held > after {
            let skipped = if mutant::on("append-a-run-from-its-start") { 0 } else { held.since(after) };
            run.keep(skipped..skipped + index.since(held));
        }
        let is_membership = matches!(run.payload, Payload::Membership(_));
        core.log.append(run);
        // A later entry may admit this disk again.
        if is_membership {
            core.note_replacement();
        }
    }
    index
}

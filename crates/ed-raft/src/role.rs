//! The three roles, and the transitions between them. Every message and timer is dispatched here.
//!
//! ```text
//!         lease nearly over      lease over, quorum of pre-votes  quorum of votes
//!  Follower ---------------> Candidate (pre) ---------> Candidate ---------------> Leader
//!     ^  `------------------------------------------------^                          |
//!     |                   named in a release                                         |
//!     `------------------------------------------------------------------------------'
//!                     a later term, no quorum, or no successor in time
//! ```

use crate::candidate::{self, Candidate};
use crate::follower::{Follower, contradicts};
use crate::inflow::Inflow;
use crate::leader::Leader;
use crate::probation::{Probation, Sample};
use crate::raft_core::RaftCore;
use crate::{
    AppendResponse, Body, Header, Message, NodeId, Outcome, Refusal, Release, RequestVote, RoundId, SnapshotMeta, Time,
};

// The tag comes first, so that a leader can be prefetched without reading the tag.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[repr(u8)]
#[expect(clippy::large_enum_variant, reason = "a box would cost every command of a leader a cache miss")]
pub(crate) enum Role {
    Follower(Follower),
    Candidate(Candidate),
    Leader(Leader),
}

impl Role {
    pub(crate) fn step(&mut self, core: &mut RaftCore, now: Time, message: Message) {
        let header = message.header;
        if message.to != core.id || !shares_history(core, header) {
            return;
        }
        // An empty replica accepts messages of any history, but releases and lease probes count only within one
        // history.
        let is_own_history = header.history == core.log.history();
        // Handled before the term check: echoes and link checks have no term, and an early vote is for the term after
        // its sender's.
        match (&message.body, &mut *self) {
            (&Body::Echo { began, .. }, _) => return core.send(header.from, Body::EchoAck(began)),
            (&Body::LinkTest { sent, ref entries }, _) if entries.is_empty() => {
                return core.checker.on_request(now, header.from, sent, &core.config);
            }
            (&Body::LinkTestAck { sent, bytes: 0 }, Self::Leader(leader)) => {
                return leader.on_links_checked(core, now, header.from, sent);
            }
            (Body::LinkTestAck { bytes: 0, .. }, _) => return,
            (&Body::LinkTest { sent, ref entries }, _) => {
                return core.send(header.from, Body::LinkTestAck { sent, bytes: entries.size() });
            }
            (&Body::LinkTestAck { bytes, .. }, _) => return core.checker.on_ack(now, header.from, bytes, &core.config),
            (&Body::EchoAck(began), role) => {
                if let Self::Follower(follower) = role {
                    follower.owe_response();
                }
                return core.on_echo_ack(now, header, began);
            }
            (Body::RequestVote(request), Self::Follower(follower)) if request.pre && follower.leader.is_some() => {
                follower.rival_at =
                    Some(now).filter(|_| core.log.membership().is_voter(header.from)).or(follower.rival_at);
            }
            (&Body::EarlyVote { candidate: named, last }, Self::Candidate(candidate))
                if !candidate.pre
                    && is_own_history
                    && (header.term.next(), named, last)
                        == (core.term(), core.disk_state().incarnation, core.log.last()) =>
            {
                candidate.on_vote(header);
                return self.count_votes(core, now);
            }
            _ => {}
        }
        // A release is true in every later term too.
        core.learn(message.body.release().filter(|_| is_own_history));
        if let Body::Release { release, successor, .. } = message.body
            && is_own_history
            && successor == Some(header.from)
            && core.on_claim(now, release)
            && matches!(self, Self::Candidate(_))
        {
            self.become_follower(core, now);
        }
        if matches!((&message.body, &*self), (Body::RequestVote(_), Self::Leader(leader)) if !leader.is_handing_over())
        {
            return;
        }
        if now < core.may_act_at(&message) {
            return core.defer(message);
        }
        // Only after the deferral, since every tick steps the deferred messages again.
        if let (Body::RequestVote(request), true) = (&message.body, is_own_history) {
            candidate::share_release(core, header.from, request);
        }
        if self.shares_term(core, now, header) {
            self.step_in_term(core, now, message, is_own_history);
        } else if header.term < core.term()
            && matches!(message.body, Body::AppendEntries(_) | Body::RequestVote(_) | Body::Stalled(_))
        {
            core.send(header.from, Body::StaleTerm);
        }
    }

    fn step_in_term(&mut self, core: &mut RaftCore, now: Time, message: Message, is_own_history: bool) {
        let Message { header, body, .. } = message;
        match (body, &mut *self) {
            // A term has only one leader, so these messages are invalid.
            (Body::AppendEntries(_) | Body::LeaseProbe(_), Self::Leader(_)) => {}
            (Body::AppendEntries(_) | Body::LeaseProbe(_), _) if core.conflict == Some((header.from, header.term)) => {}
            (Body::AppendEntries(append), _) if contradicts(core, &append) => self.refuse_leader(core, now, header),
            (Body::AppendEntries(append), _) => {
                let delay = core.note_delay(now, append.round_id);
                self.follow(core, now, header).on_append(core, now, header.from, append);
                core.inflow.note_heard(now, delay);
            }
            (Body::LeaseProbe(round_id), _) if is_own_history => {
                self.review_inflow(core, now);
                let delay = core.note_delay(now, round_id);
                if delay > round_id.lease {
                    return self.note_slow_leader(core, now);
                }
                self.follow(core, now, header);
                core.inflow.note_probe(now, delay, round_id.lease);
                let round_id = RoundId { lease: core.grant_lease(now, round_id.lease), ..round_id };
                let response = AppendResponse {
                    round_id,
                    phase: core.reported_phase(now),
                    outcome: Outcome::Present,
                    may_overtake: false,
                };
                core.send(header.from, Body::AppendResponse(response));
            }
            (Body::AppendResponse(response), Self::Leader(leader)) => {
                leader.on_append_response(core, now, header, response)
            }
            (Body::RequestVote(request), _) => self.on_request_vote(core, now, header, request),
            (Body::VoteResponse { pre, candidate: named, .. }, Self::Candidate(candidate))
                if named == core.disk_state().incarnation =>
            {
                // A pre-vote binds nobody, so a late vote resumes the campaign that asked for it.
                if let Some(real) = candidate.timed_out.take_if(|_| !pre) {
                    *candidate = *real;
                }
                if pre == candidate.pre {
                    candidate.on_vote(header);
                    self.count_votes(core, now);
                }
            }
            (Body::Release { release, successor, .. }, Self::Follower(_)) if is_own_history => {
                self.on_release(core, now, release, successor)
            }
            (Body::Stalled(challenge), Self::Follower(follower)) => {
                core.review_inflow(now);
                challenge.into_iter().for_each(|it| core.on_challenge(now, header.from, it));
                follower.on_stalled(core, now, header.from)
            }
            (Body::Stalled(_), Self::Candidate(_)) => self.note_slow_leader(core, now),
            (Body::StallReport(report), Self::Leader(leader)) => leader.on_stall_report(core, now, header.from, report),
            (Body::ChallengeMet, Self::Leader(leader)) => leader.on_challenge_met(core, now),
            (Body::Receiving(wait), Self::Leader(leader)) => leader.on_receiving(core, now, header.from, wait),
            (Body::Congested, Self::Leader(leader)) => leader.on_congested(core, now, header.from),
            // The sender takes this replica for its leader, and would go on waiting for its node's bytes.
            (Body::Receiving(_), _) => core.send(header.from, Body::StaleTerm),
            (Body::StaleTerm, _) if core.last_leader == Some(header.from) => core.inflow.is_over = true,
            // A leader asks only while it has a lease, so this request has waited in a queue.
            (Body::Congested, _) if core.last_leader == Some(header.from) && now >= core.follower_lease_end() => {
                self.note_slow_leader(core, now)
            }
            (Body::Congested, _) if core.on_congested(now) => {
                if core.last_leader == Some(header.from) {
                    core.inflow.warned_at = Some(now);
                }
                self.end_pre_vote()
            }
            (Body::ShutdownAck, Self::Follower(follower)) => follower.has_shutdown_ack = true,
            (Body::Draining { progress }, Self::Follower(follower)) => follower.leaders_progress = Some(progress),
            _ => {}
        }
    }

    pub(crate) fn install(
        &mut self,
        core: &mut RaftCore,
        now: Time,
        SnapshotMeta { header, committed_meta }: SnapshotMeta,
    ) -> bool {
        if !shares_history(core, header) || !self.shares_term(core, now, header) || matches!(self, Self::Leader(_)) {
            return false;
        }
        let ours = core.log.committed_meta();
        if ours.contradicts(committed_meta.last())
            || (ours.history().is_some() && committed_meta.contradicts(ours.last()))
        {
            self.refuse_leader(core, now, header);
            return false;
        }
        self.follow(core, now, header).on_snapshot(core, now, committed_meta)
    }

    /// Ignores the rest of the term of a leader whose log contradicts a committed entry. That takes more lost disks than
    /// the group tolerates. Following the leader would leave two states at one index, and nothing to show it.
    fn refuse_leader(&mut self, core: &mut RaftCore, now: Time, leader: Header) {
        core.conflict = Some((leader.from, leader.term));
        self.become_follower(core, now);
    }

    pub(crate) fn tick(&mut self, core: &mut RaftCore, now: Time) {
        if now >= core.review_inflow_at() {
            self.review_inflow(core, now);
        }
        if core.deferred_until() < Time::NEVER {
            core.take_deferred().for_each(|message| self.step(core, now, message));
        }
        match self {
            Self::Leader(leader) if now >= leader.step_down_at(core) => {
                // A follower would redirect clients back here until its follower lease ends and it campaigns.
                let forgotten_at = now + core.config.step_down_timeout();
                core.election.guess = leader.missing_for_quorum(core).map(|id| (core.term(), id, forgotten_at));
                leader.claim_next_term(core, now);
                self.step_down(core, now)
            }
            Self::Leader(leader) => {
                core.store_lease(now, core.config.lease);
                leader.review_standings(core, now);
                leader.review_idleness(core, now);
                leader.review_hold(core, now);
                if let Some(sample) = leader.review_health(core, now) {
                    self.step_down(core, now);
                    core.probation = Some(Probation::after_resigning(now, sample, &core.config));
                }
            }
            _ if now >= core.campaign_at && (core.waits_for_disk() || now < core.election.waits_until) => {
                self.wait_for_disk(core, now)
            }
            // A retiring replica starts no further campaign, and the old leader needs this one to succeed. So a successor
            // waits as long as possible for its voters' disks.
            Self::Candidate(own)
                if now >= core.campaign_at && own.is_successor && core.retiring && core.can_back_off() =>
            {
                self.wait_for_disk(core, now)
            }
            _ if now >= core.campaign_at => self.campaign(core, now, true),
            Self::Candidate(candidate) if now >= candidate.resend_at => candidate.request_votes(core, now),
            _ => {}
        }
    }

    /// Begins a campaign that has waited only for a link check, if that has just passed.
    pub(crate) fn resume_campaign(&mut self, core: &mut RaftCore, now: Time) {
        let is_free = matches!(self, Self::Follower(Follower { leader: None, .. }));
        if is_free && core.checker.frees_campaign(now, core.campaign_at) {
            self.campaign(core, now, true);
        }
    }

    fn review_inflow(&mut self, core: &mut RaftCore, now: Time) {
        if core.review_inflow(now) {
            self.end_pre_vote();
        }
    }

    /// Handles a message of the leader's that has come too late to renew a lease. A backlog of those must not delay a
    /// better leader, so the replica waits only while bytes arrive, or it [fails a link check](crate::link_check).
    fn note_slow_leader(&mut self, core: &mut RaftCore, now: Time) {
        core.stall_heard_at = Some(now);
        if let Some(leader) = core.awaited_leader().filter(|_| !core.checker.has_passed_trial(now)) {
            core.send(leader, Body::Receiving(core.config.batch_limit()));
            self.end_pre_vote();
        }
    }

    /// A real campaign has begun a later term, and so waits for no leader.
    fn end_pre_vote(&mut self) {
        if let Self::Candidate(Candidate { pre: true, .. }) = self {
            *self = Self::Follower(Follower::default());
        }
    }

    /// Keeps the lease for a leader whose host is late. If the host is hung, ends the term with nothing lost.
    pub(crate) fn send_lease_probes(&mut self, core: &mut RaftCore, now: Time) {
        match self {
            Self::Leader(leader) if leader.is_hung(core, now) && now < leader.step_down_at(core) => {
                leader.send_last_entries(core);
                self.step_down(core, now);
            }
            Self::Leader(leader) => leader.send_lease_probes(core, now),
            _ => {}
        }
    }

    pub(crate) fn step_down(&mut self, core: &mut RaftCore, now: Time) {
        if let Self::Leader(leader) = self {
            leader.step_down(core, None);
            // With a tail, it must stay to learn the fate of its writes.
            core.is_let_go = core.retiring && core.log.is_all_committed() && !leader.is_handing_over();
            self.become_follower(core, now);
            core.campaign_after(now);
        }
    }

    /// The refusal that a follower or a candidate gives to clients.
    pub(crate) fn refusal(&self) -> Refusal {
        match self {
            Self::Follower(follower) => Refusal::NotLeader(follower.leader.or(follower.likely_leader)),
            Self::Candidate(candidate) if !candidate.pre => Refusal::Campaigning,
            _ => Refusal::NotLeader(None),
        }
    }

    pub(crate) fn deadline(&self, core: &RaftCore) -> Time {
        core.deferred_until().min(core.review_inflow_at()).min(match self {
            Self::Follower(_) => core.campaign_at,
            Self::Candidate(candidate) => core.campaign_at.min(candidate.resend_at),
            Self::Leader(leader) if leader.is_asleep() => leader.sleeps_until(core),
            Self::Leader(leader) => leader.heartbeat_at().min(leader.step_down_at(core)).min(leader.hold_ends_at()),
        })
    }

    pub(crate) fn on_flushed(&mut self, core: &mut RaftCore, now: Time) {
        core.try_verify();
        match self {
            Self::Follower(follower) => follower.owe_response(),
            Self::Candidate(_) => self.count_votes(core, now),
            Self::Leader(leader) => leader.advance_commit(core),
        }
    }

    /// Adopts the message's term if that is later. Returns whether the message is of the current term.
    fn shares_term(&mut self, core: &mut RaftCore, now: Time, header: Header) -> bool {
        if header.term > core.term() && !core.is_let_go {
            if let Self::Leader(leader) = self
                && !leader.is_handing_over()
            {
                leader.claim_next_term(core, now);
                leader.step_down(core, Some(header.from));
            }
            self.become_follower(core, now);
            core.enter_term(header.term);
            // An early vote has just become a real one.
            if core.hard.vote.is_some() {
                core.election.waits_until = now + core.config.lease;
            }
            core.await_candidates_disk(now);
        }
        header.term == core.term()
    }

    /// Becomes a follower with no leader. A leader also records its own release, so that the epoch ends whole if the
    /// same replica wins the next term.
    pub(crate) fn become_follower(&mut self, core: &mut RaftCore, now: Time) {
        if let Self::Leader(leader) = self {
            if let Some(cause) = leader.cause_for_probation(core, now) {
                core.probation = Some(Probation::new(now, cause, Sample::of_tail(core)));
            }
            core.learn(Some(core.own_release()));
            core.await_campaign(now);
        }
        *self = Self::Follower(Follower::default());
    }

    fn follow(&mut self, core: &mut RaftCore, now: Time, leader: Header) -> &mut Follower {
        if let Self::Candidate(_) = self {
            self.become_follower(core, now);
        }
        let Self::Follower(follower) = self else { unreachable!("a leader follows nobody in its own term") };
        follower.set_leader(leader);
        if core.last_leader.replace(leader.from) != Some(leader.from) {
            core.inflow = Inflow::default();
        }
        follower
    }

    fn on_request_vote(&mut self, core: &mut RaftCore, now: Time, from: Header, request: RequestVote) {
        core.note_rival(now);
        // If two pre-votes cross, the longer log continues, or else the lower rank.
        let rank = |id: NodeId| id.0 ^ core.config.tie_break;
        let has_better_claim = (request.last, rank(core.id)) < (core.log.last(), rank(from.from));
        let keeps_claim = request.pre && has_better_claim && matches!(self, Self::Candidate(own) if own.pre);
        if (keeps_claim && candidate::withholds_pre_vote(core, now)) || !candidate::grant_vote(core, now, from, request)
        {
            return;
        }
        if !request.pre {
            core.election.waits_until = now + core.config.lease;
        }
        // Yield to the candidate.
        core.await_candidates_disk(now);
        match self {
            Self::Follower(follower) => {
                follower.likely_leader = (!request.pre).then_some(from.from);
                core.await_campaign(now);
            }
            Self::Candidate(own) if own.pre && !keeps_claim => {
                self.become_follower(core, now);
                core.await_campaign(now);
            }
            _ => {}
        }
    }

    fn on_release(&mut self, core: &mut RaftCore, now: Time, release: Release, successor: Option<NodeId>) {
        match successor {
            Some(id) if id == core.id && release == Release(core.log.last()) => {
                self.campaign(core, now, false);
                if let Self::Candidate(candidate) = self {
                    candidate.is_successor = true;
                }
            }
            Some(_) => {}
            // The leader is dead and the longest log is unknown, so every follower starts a pre-vote at once.
            None if release == Release::for_death_notice(core.term()) && core.election.has_yielded => {}
            None if release == Release::for_death_notice(core.term()) && core.is_aside => core.campaign_after(now),
            None if release == Release::for_death_notice(core.term()) => core.campaign_at = now,
            None => {
                // Until this term has settled, an earlier leader does not know the fate of its writes.
                core.is_let_go |= core.retiring && core.log.committed_meta().epoch() == core.term();
                core.stepped_down = Some(core.term());
                core.campaign_after(now);
            }
        }
    }

    /// Skips a campaign, because a new term would need another flush from each slow disk. A candidate doubles its
    /// timeout. A follower stops redirecting clients to the leader or candidate that it knew, which may be dead.
    fn wait_for_disk(&mut self, core: &mut RaftCore, now: Time) {
        if core.waits_for_disk() {
            core.election.slow_until = now + core.config.lease;
        }
        match self {
            Self::Candidate(_) => core.election.campaigns += 1,
            _ => self.become_follower(core, now),
        }
        core.await_campaign(now);
    }

    pub(crate) fn campaign(&mut self, core: &mut RaftCore, now: Time, pre: bool) {
        if pre && now < core.election.reprieve.ends_at() {
            *self = Self::Follower(Follower::default());
            return core.campaign_after(core.election.reprieve.ends_at());
        }
        if pre && core.awaits_link_check(now) {
            *self = Self::Follower(Follower::default());
            return core.hold_campaign(now);
        }
        let yields_election = pre && core.yields_election(now);
        if yields_election {
            core.echo(now);
        }
        if yields_election
            || now < core.free_at(pre)
            || (pre && core.retiring && (!core.is_claimant() || core.has_nothing_to_save() || core.is_let_go))
            || !core.log.membership().is_voter(core.id)
            || core.is_below_floor()
        {
            *self = Self::Follower(Follower::default());
            return core.await_campaign(now);
        }
        let timed_out = match self {
            Self::Candidate(own) if pre => own.real_campaign(),
            _ => None,
        };
        let mut candidate = Candidate::start(core, now, pre);
        candidate.timed_out = timed_out;
        *self = Self::Candidate(candidate);
        self.count_votes(core, now);
    }

    fn count_votes(&mut self, core: &mut RaftCore, now: Time) {
        match self {
            Self::Candidate(candidate) if !candidate.has_won(core) => {}
            Self::Candidate(candidate) if candidate.pre => {
                core.note_pre_vote_won(now);
                // After a reprieve, the campaign begins again with a pre-vote.
                self.campaign(core, now, now < core.election.reprieve.ends_at())
            }
            Self::Candidate(_) => {
                core.probation.iter_mut().for_each(Probation::stop_yielding);
                core.conflict = None;
                core.note_win(now);
                *self = Self::Leader(Leader::start(core, now));
            }
            _ => {}
        }
    }
}

/// Whether a message may belong to this replica's history. Other histories are ignored, whatever their terms.
fn shares_history(core: &RaftCore, header: Header) -> bool {
    header.history.zip(core.log.history()).is_none_or(|(theirs, ours)| theirs == ours)
}

//! The three roles, and everything that takes a replica from one to another.
//!
//! ```text
//!          promise nearly over   it is over, and pre-votes       quorum of votes
//!  Follower ---------------> Candidate (pre) ---------> Candidate ---------------> Leader
//!     ^  `------------------------------------------------^                          |
//!     |                   named in a release                                         |
//!     `------------------------------------------------------------------------------'
//!                     a later term, no quorum, or no successor in time
//! ```

use crate::candidate::{self, Candidate};
use crate::follower::Follower;
use crate::leader::Leader;
use crate::local::Local;
use crate::probe::Probation;
use crate::{
    Answer, Body, Canvass, Header, Message, NodeId, Offer, Outcome, Refusal, Release, StallReport, Stamp, Time,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Role {
    Follower(Follower),
    Candidate(Candidate),
    Leader(Leader),
}

impl Role {
    pub(crate) fn step(&mut self, local: &mut Local, now: Time, message: Message) {
        let header = message.header;
        if message.to != local.id || !shares_history(local, header) {
            return;
        }
        // A replica with no history listens to anyone, but a release or a pulse counts only within its own.
        let is_own_history = header.history == local.log.history();
        // Probes belong to no term, and an early vote belongs to the one after its sender's.
        match (&message.body, &mut *self) {
            (Body::Probe(_), Self::Leader(leader)) if leader.is_stalled() => return,
            (&Body::Probe(began), _) if local.log.roster().is_voter(header.from) => {
                return local.send_after_a_flush(header.from, Body::ProbeAck(began));
            }
            (Body::Probe(_), _) => return,
            (&Body::ProbeAck(began), role) => {
                if let Self::Follower(follower) = role {
                    follower.on_news();
                }
                return local.on_probe_ack(now, header, began);
            }
            (&Body::EarlyVote { candidate: named, last }, Self::Candidate(candidate))
                if !candidate.pre
                    && is_own_history
                    && (header.term.next(), named, last)
                        == (local.term(), local.standing().incarnation, local.log.last()) =>
            {
                candidate.on_vote(header);
                return self.tally(local, now);
            }
            _ => {}
        }
        if let Body::Canvass(Canvass { release, .. }) | Body::Vote { release, .. } = message.body {
            local.learn(release.filter(|_| is_own_history));
        }
        if matches!((&message.body, &*self), (Body::Canvass(_), Self::Leader(leader)) if !leader.is_handing_over()) {
            return;
        }
        if now < local.may_act_at(&message) {
            return local.defer(message);
        }
        if self.shares_term(local, now, header) {
            self.step_in_term(local, now, message, is_own_history);
        } else if matches!(message.body, Body::Append(_) | Body::Canvass(_)) {
            local.send(header.from, Body::Outdated);
        }
    }

    fn step_in_term(&mut self, local: &mut Local, now: Time, message: Message, is_own_history: bool) {
        let Message { header, body, .. } = message;
        match (body, &mut *self) {
            // A term has one leader, so these cannot be true.
            (Body::Append(_) | Body::Pulse(_), Self::Leader(_)) => {}
            (Body::Append(append), _) => {
                local.note_delay(now, append.stamp);
                self.follow(local, now, header).on_append(local, now, header.from, append)
            }
            (Body::Pulse(stamp), _) if is_own_history => {
                // An answer would win the leader nothing, and a backlog of such pulses must not put off an election.
                if local.note_delay(now, stamp) > stamp.lease {
                    return local.yield_if_unfit(now);
                }
                self.follow(local, now, header);
                let stamp = Stamp { lease: local.promise(now, stamp.lease), ..stamp };
                let answer = Answer { stamp, phase: local.phase(now), outcome: Outcome::Present };
                local.send(header.from, Body::Answer(answer));
            }
            (Body::Answer(answer), Self::Leader(leader)) => leader.on_answer(local, now, header, answer),
            (Body::Canvass(canvass), _) => self.on_canvass(local, now, header, canvass),
            (Body::Vote { pre, candidate: named, .. }, Self::Candidate(candidate))
                if pre == candidate.pre && named == local.standing().incarnation =>
            {
                candidate.on_vote(header);
                self.tally(local, now);
            }
            (Body::Release { release, successor }, Self::Follower(_)) if is_own_history => {
                self.on_release(local, now, release, successor)
            }
            (Body::Stalled, Self::Follower(_)) => {
                local.probe(now);
                local.yield_if_unfit(now);
                let report = StallReport { received: local.received, probe_took: local.passed_probe(now) };
                local.send(header.from, Body::StallReport(report));
            }
            (Body::StallReport(it), Self::Leader(leader)) => leader.on_stall_report(local, now, header.from, it),
            (Body::Farewell, Self::Follower(follower)) => follower.is_spared = true,
            (Body::Draining { progress }, Self::Follower(follower)) => follower.leaders_progress = Some(progress),
            _ => {}
        }
    }

    pub(crate) fn install(&mut self, local: &mut Local, now: Time, Offer { header, ledger }: Offer) -> bool {
        shares_history(local, header)
            && self.shares_term(local, now, header)
            && !matches!(self, Self::Leader(_))
            && self.follow(local, now, header).on_snapshot(local, now, ledger)
    }

    pub(crate) fn tick(&mut self, local: &mut Local, now: Time) {
        local.take_deferred().for_each(|message| self.step(local, now, message));
        match self {
            Self::Leader(leader) if now >= leader.step_down_at(local) => {
                // Until a follower's promise has run out and it has campaigned, it would send clients back here.
                let forgotten_at = now + local.config.patience();
                local.interregnum.guess = leader.missing_for_quorum(local).map(|id| (local.term(), id, forgotten_at));
                self.abdicate(local, now)
            }
            Self::Leader(leader) => {
                local.store_lease(now, local.config.lease);
                if leader.review_stall(local, now) {
                    let limit = leader.recovery_limit(local);
                    self.abdicate(local, now);
                    local.begin_recovery(now, limit);
                }
            }
            _ if now >= local.campaign_at && (local.waits_for_disk() || now < local.interregnum.waits_until) => {
                self.wait_for_disk(local, now)
            }
            // A retiring replica begins no other campaign, so it gives its voters' disks all the time that it can.
            Self::Candidate(own) if now >= local.campaign_at && !own.pre && local.retiring && local.can_back_off() => {
                self.wait_for_disk(local, now)
            }
            _ if now >= local.campaign_at => self.campaign(local, now, true),
            Self::Candidate(candidate) if now >= candidate.canvass_at => candidate.canvass(local, now),
            _ => {}
        }
    }

    pub(crate) fn abdicate(&mut self, local: &mut Local, now: Time) {
        if let Self::Leader(leader) = self {
            leader.abdicate(local);
            self.stand_down(local, now);
            local.campaign_after(now);
        }
    }

    /// What a replica that does not lead tells clients.
    pub(crate) fn refusal(&self) -> Refusal {
        match self {
            Self::Follower(follower) => Refusal::NotLeader(follower.leader.or(follower.leader_to_be)),
            Self::Candidate(candidate) if !candidate.pre => Refusal::Campaigning,
            _ => Refusal::NotLeader(None),
        }
    }

    pub(crate) fn deadline(&self, local: &Local) -> Time {
        local.deferred_until().min(match self {
            Self::Follower(_) => local.campaign_at,
            Self::Candidate(candidate) => local.campaign_at.min(candidate.canvass_at),
            Self::Leader(leader) => leader.heartbeat_at().min(leader.step_down_at(local)),
        })
    }

    pub(crate) fn on_flushed(&mut self, local: &mut Local, now: Time) {
        local.try_prove();
        match self {
            Self::Follower(follower) => follower.on_news(),
            Self::Candidate(_) => self.tally(local, now),
            Self::Leader(leader) => leader.advance_commit(local),
        }
    }

    /// Whether a message is of the current term, after moving on to its term if that is later.
    fn shares_term(&mut self, local: &mut Local, now: Time, header: Header) -> bool {
        if header.term > local.term() {
            self.stand_down(local, now);
            local.enter_term(header.term);
        }
        header.term == local.term()
    }

    /// Becomes a follower of nobody. A leader thereby releases its term, if only to itself: should it win the next
    /// one, its epoch will have ended whole.
    pub(crate) fn stand_down(&mut self, local: &mut Local, now: Time) {
        if let Self::Leader(leader) = self {
            if let Some(probation) = leader.probation(local, now) {
                local.begin_probation(probation);
            }
            local.learn(Some(Release(local.log.last())));
            local.await_campaign(now);
        }
        *self = Self::Follower(Follower::default());
    }

    fn follow(&mut self, local: &mut Local, now: Time, leader: Header) -> &mut Follower {
        if let Self::Candidate(_) = self {
            self.stand_down(local, now);
        }
        let Self::Follower(follower) = self else { unreachable!("a leader follows nobody in its own term") };
        follower.hear(leader);
        local.followed = Some(leader.from);
        follower
    }

    fn on_canvass(&mut self, local: &mut Local, now: Time, from: Header, canvass: Canvass) {
        if !candidate::consider(local, from, canvass) {
            return;
        }
        if !canvass.pre {
            local.interregnum.waits_until = now + local.config.lease;
        }
        // Stand back and let it finish. But of two whose pre-votes cross, the one with the better claim goes on.
        let has_better_claim = (canvass.last, local.id) < (local.log.last(), from.from);
        match self {
            Self::Follower(follower) => {
                follower.leader_to_be = (!canvass.pre).then_some(from.from);
                local.await_campaign(now);
            }
            Self::Candidate(own) if own.pre && !(canvass.pre && has_better_claim) => {
                self.stand_down(local, now);
                local.await_campaign(now);
            }
            _ => {}
        }
    }

    fn on_release(&mut self, local: &mut Local, now: Time, release: Release, successor: Option<NodeId>) {
        local.learn(Some(release));
        match successor {
            Some(id) if id == local.id && release == Release(local.log.last()) => self.campaign(local, now, false),
            Some(_) => {}
            // Nobody knows who has the best log, so all try at once, and their pre-votes sort it out.
            None if release == Release::posthumous(local.term()) && local.interregnum.stood_back => {}
            None if release == Release::posthumous(local.term()) => local.campaign_at = now,
            None => {
                local.abdicated = Some(local.term());
                local.campaign_after(now);
            }
        }
    }

    /// Lets a time limit pass with no campaign, since a new term would need yet another flush from each slow disk. A
    /// candidate waits longer next time. A follower forgets whom it was sending clients to, who may be dead.
    fn wait_for_disk(&mut self, local: &mut Local, now: Time) {
        match self {
            Self::Candidate(_) => local.interregnum.campaigns += 1,
            _ => self.stand_down(local, now),
        }
        local.await_campaign(now);
    }

    fn campaign(&mut self, local: &mut Local, now: Time, pre: bool) {
        let stands_back = pre && local.stands_back(now);
        if stands_back {
            local.probe(now);
        }
        if stands_back || now < local.free_at(pre) || (pre && local.retiring) || !local.log.roster().is_voter(local.id)
        {
            *self = Self::Follower(Follower::default());
            return local.await_campaign(now);
        }
        *self = Self::Candidate(Candidate::start(local, now, pre));
        self.tally(local, now);
    }

    fn tally(&mut self, local: &mut Local, now: Time) {
        match self {
            Self::Candidate(candidate) if !candidate.has_won(local) => {}
            Self::Candidate(candidate) if candidate.pre => self.campaign(local, now, false),
            Self::Candidate(_) => {
                local.prober.probation = local.prober.probation.and(Some(Probation::MayCampaign));
                *self = Self::Leader(Leader::start(local, now));
            }
            _ => {}
        }
    }
}

/// Whether a message belongs to this replica's history. Any other history is ignored, terms and all.
fn shares_history(local: &Local, header: Header) -> bool {
    header.history.zip(local.log.history()).is_none_or(|(theirs, ours)| theirs == ours)
}

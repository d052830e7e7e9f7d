//! A candidate vote requests twice. A *pre-vote* begins no term and binds nobody, and only shows that it could win; so a
//! replica that was cut off never deposes a leader that the others still hear. Then it enters a new term and asks in
//! earnest.

use std::collections::BTreeMap;

use crate::raft_core::RaftCore;
use crate::{Body, DiskState, Header, NodeId, RequestVote, Time, WriteId};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Candidate {
    pub(crate) pre: bool,
    /// Its own vote counts once this write is on disk.
    own_vote: WriteId,
    votes: BTreeMap<NodeId, DiskState>,
    /// When to ask again those that have not voted.
    pub(crate) resend_at: Time,
}

impl Candidate {
    pub(crate) fn start(core: &mut RaftCore, now: Time, pre: bool) -> Self {
        let mut own_vote = WriteId(0);
        if !pre {
            core.enter_term(core.hard_to_store().term.next());
            core.hard.vote = Some((core.id, core.disk_state().incarnation));
            core.election.campaigns += 1;
            core.death_notices_used += u64::from(core.is_freed_by_death_notice(now));
            own_vote = core.disk.write_for(&core.hard);
        }
        core.await_campaign(now);
        let mut candidate = Self { pre, own_vote, votes: BTreeMap::new(), resend_at: now };
        candidate.request_votes(core, now);
        candidate
    }

    pub(crate) fn request_votes(&mut self, core: &mut RaftCore, now: Time) {
        self.resend_at = now + core.config.heartbeat;
        let request = RequestVote { pre: self.pre, last: core.log.last(), release: core.hard.release };
        let undecided = |id: &NodeId| *id != core.id && !self.votes.contains_key(id);
        let voters: Vec<NodeId> = core.log.membership().voters().map(|member| member.id).filter(undecided).collect();
        for voter in voters {
            core.send(voter, Body::RequestVote(request));
        }
    }

    pub(crate) fn on_vote(&mut self, voter: Header) {
        self.votes.insert(voter.from, voter.disk_state);
    }

    /// Whether a quorum has voted for it. If only lost disks keep it from leading, it notes that for its host.
    pub(crate) fn has_won(&self, core: &mut RaftCore) -> bool {
        if !core.disk.has_completed(self.own_vote) {
            return false;
        }
        let vote_of = |id| if id == core.id { Some(core.disk_state()) } else { self.votes.get(&id).copied() };
        let membership = core.log.membership();
        if membership.quorum_value(|id| vote_of(id).map(|disk_state| (disk_state, ()))).is_none() {
            return false;
        }

        // A vote by all is safe because whoever holds a durable entry could have refused. But if half of the disks have
        // lost their data, nobody may hold that entry any more.
        let statuses = membership.voters().filter_map(|member| vote_of(member.id)).map(|disk_state| disk_state.status);
        core.election.data_lost = 2 * statuses.filter(|it| it.has_lost_data()).count() >= membership.voters().count();
        !core.election.data_lost
    }
}

/// Answers a vote request of the current term, as a replica that is bound by no promise. Returns whether it should stand
/// back for that candidate.
pub(crate) fn grant_vote(core: &mut RaftCore, candidate: Header, request: RequestVote) -> bool {
    let name = (candidate.from, candidate.disk_state.incarnation);
    let is_free = request.pre || core.hard.vote.is_none_or(|vote| vote == name);
    // One that is retiring helps only with a handover. Any other term that needed its vote would soon end in a cut.
    let is_retiring = request.pre && core.retiring;
    if !is_free || is_retiring || request.last < core.log.last() {
        return false;
    }
    if !request.pre {
        core.hard.vote = Some(name);
    }
    core.send(candidate.from, Body::VoteResponse { pre: request.pre, candidate: name.1, release: core.hard.release });
    !request.pre || !std::mem::replace(&mut core.election.has_yielded, true)
}

//! The candidate role: sending `RequestVote` and counting votes.
//!
//! An election has two rounds. The *pre-vote* starts no term and binds no voter, so a partitioned replica cannot depose
//! a leader that the others still hear. The winner of the pre-vote then starts a new term and asks for real votes.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::raft_core::RaftCore;
use crate::{Body, DiskState, Header, NodeId, RequestVote, Time, WriteId};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Candidate {
    pub(crate) pre: bool,
    /// Whether a release named this candidate.
    pub(crate) is_successor: bool,
    /// The candidate's own vote counts once this write is on disk.
    own_vote: WriteId,
    votes: BTreeMap<NodeId, DiskState>,
    /// When to resend `RequestVote` to the voters that have not responded.
    pub(crate) resend_at: Time,
    /// The next pause between requests, if the voters may only just be starting. It doubles, up to the usual pause.
    pub(crate) short_pause: Option<Duration>,
    /// In a pre-vote, the real campaign of this term that timed out. Its votes may still be waiting for slow disks.
    pub(crate) timed_out: Option<Box<Self>>,
}

impl Candidate {
    pub(crate) fn start(core: &mut RaftCore, now: Time, pre: bool) -> Self {
        let mut own_vote = WriteId(0);
        if !pre {
            core.enter_term(core.hard_to_store().term.next().max(core.first_term));
            core.hard.vote = Some((core.id, core.disk_state().incarnation));
            core.election.campaigns += 1;
            core.death_notices_used += u64::from(core.is_freed_by_death_notice(now));
            own_vote = core.disk.write_for(&core.hard);
        }
        core.await_campaign(now);
        let mut candidate = Self {
            pre,
            is_successor: false,
            own_vote,
            votes: BTreeMap::new(),
            resend_at: now,
            short_pause: None,
            timed_out: None,
        };
        candidate.request_votes(core, now);
        candidate
    }

    pub(crate) fn request_votes(&mut self, core: &mut RaftCore, now: Time) {
        self.resend_at = now + self.short_pause.unwrap_or(core.config.heartbeat);
        self.short_pause = self.short_pause.map(|pause| 2 * pause).filter(|&pause| pause < core.config.heartbeat);
        let request = RequestVote { pre: self.pre, last: core.log.last(), release: core.hard.releases.latest() };
        let undecided = |id: &NodeId| *id != core.id && !self.votes.contains_key(id);
        let voters: Vec<NodeId> = core.log.membership().voters().map(|member| member.id).filter(undecided).collect();
        for voter in voters {
            core.send(voter, Body::RequestVote(request));
        }
    }

    /// This term's real campaign, if it has had one.
    pub(crate) fn real_campaign(&self) -> Option<Box<Self>> {
        if self.pre { self.timed_out.clone() } else { Some(Box::new(self.clone())) }
    }

    pub(crate) fn on_vote(&mut self, voter: Header) {
        self.votes.insert(voter.from, voter.disk_state);
    }

    /// Whether a quorum has voted for this candidate. Sets `data_lost` if only lost disks prevent the win.
    pub(crate) fn has_won(&self, core: &mut RaftCore) -> bool {
        if !core.disk.has_completed(self.own_vote) {
            return false;
        }
        let membership = core.log.membership();
        let own = core.disk_state();
        let vote_of = |id| if id == core.id { Some(own) } else { self.votes.get(&id).copied() };
        if membership.quorum_value(|id| vote_of(id).map(|disk_state| (disk_state, ()))).is_none() {
            return false;
        }

        // A unanimous vote is safe because any holder of a durable entry could have refused. If half of the disks have
        // lost data, no holder may be left.
        core.election.data_lost = membership.has_lost_half(vote_of);
        !core.election.data_lost
    }
}

/// Tells a candidate of a release that matches the end of its log. A vote would carry the release too, but the only
/// replicas that know of a handover may refuse theirs.
pub(crate) fn share_release(core: &mut RaftCore, candidate: NodeId, request: &RequestVote) {
    if let Some(release) = core.hard.releases.held_by(request.last).filter(|&it| request.release != Some(it)) {
        core.send(candidate, Body::Release { release, successor: Some(core.id), may_overtake: true });
    }
}

/// Whether a pre-candidate refuses a rival with a weaker claim. If each granted the other's pre-vote, both would start
/// the next term and split its vote. The refusal lasts one lease in a term, since only the rival may reach a quorum.
pub(crate) fn withholds_pre_vote(core: &mut RaftCore, now: Time) -> bool {
    let term = core.term();
    core.election.withholds.take_if(|(earlier, _)| *earlier != term);
    now < core.election.withholds.get_or_insert((term, now + core.config.lease)).1
}

/// Grants a `RequestVote` of the current term if Raft's rules allow. The caller has checked the follower lease. Returns
/// whether this replica should delay its own campaign for the candidate.
pub(crate) fn grant_vote(core: &mut RaftCore, now: Time, candidate: Header, request: RequestVote) -> bool {
    let name = (candidate.from, candidate.disk_state.incarnation);
    // A pre-vote binds nobody. But one for a rival would undo an election that needs only time.
    let is_free = (request.pre && !core.is_in_slow_election(now)) || core.hard.vote.is_none_or(|vote| vote == name);
    // So would one for the candidate itself, ahead of the real vote.
    let is_free = is_free && !(request.pre && core.hard.vote.is_some() && core.waits_for_disk());
    // A retiring replica votes only in a handover, which has no pre-vote. Any other term that needed this vote would
    // soon end in a cut.
    let is_retiring = request.pre && core.retiring;
    let has_conflicted = core.conflict.is_some_and(|(leader, _)| leader == candidate.from);
    let is_short =
        request.last < core.log.last() || core.floor.is_some_and(|it| it.is_above(candidate.history, request.last));
    if !is_free || is_retiring || has_conflicted || is_short || core.election.reprieve.bars(now, request.last) {
        return false;
    }
    if !request.pre {
        core.hard.vote = Some(name);
    }
    core.send(
        candidate.from,
        Body::VoteResponse { pre: request.pre, candidate: name.1, release: core.hard.releases.latest() },
    );
    !request.pre || !std::mem::replace(&mut core.election.has_yielded, true)
}

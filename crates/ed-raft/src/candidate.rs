//! A candidate canvasses twice. A *pre-vote* begins no term and binds nobody, and only shows that it could win; so a
//! replica that was cut off never deposes a leader that the others still hear. Then it enters a new term and asks in
//! earnest.

use std::collections::BTreeMap;

use crate::local::Local;
use crate::{Body, Canvass, Header, NodeId, Standing, Time, WriteId};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Candidate {
    pub(crate) pre: bool,
    /// Its own vote counts once this write is on disk.
    own_vote: WriteId,
    votes: BTreeMap<NodeId, Standing>,
    /// When to ask again those that have not voted.
    pub(crate) canvass_at: Time,
}

impl Candidate {
    pub(crate) fn start(local: &mut Local, now: Time, pre: bool) -> Self {
        let mut own_vote = WriteId(0);
        if !pre {
            local.enter_term(local.hard_to_store().term.next());
            local.hard.vote = Some((local.id, local.standing().incarnation));
            local.interregnum.campaigns += 1;
            local.death_notices_used += u64::from(local.is_freed_by_death_notice(now));
            own_vote = local.disk.write_for(&local.hard);
        }
        local.await_campaign(now);
        let mut candidate = Self { pre, own_vote, votes: BTreeMap::new(), canvass_at: now };
        candidate.canvass(local, now);
        candidate
    }

    pub(crate) fn canvass(&mut self, local: &mut Local, now: Time) {
        self.canvass_at = now + local.config.heartbeat;
        let canvass = Canvass { pre: self.pre, last: local.log.last(), release: local.hard.release };
        let undecided = |id: &NodeId| *id != local.id && !self.votes.contains_key(id);
        let voters: Vec<NodeId> = local.log.roster().voters().map(|member| member.id).filter(undecided).collect();
        for voter in voters {
            local.send(voter, Body::Canvass(canvass));
        }
    }

    pub(crate) fn on_vote(&mut self, voter: Header) {
        self.votes.insert(voter.from, voter.standing);
    }

    /// Whether a quorum has voted for it. If only lost disks keep it from leading, it notes that for its host.
    pub(crate) fn has_won(&self, local: &mut Local) -> bool {
        if !local.disk.has_completed(self.own_vote) {
            return false;
        }
        let vote_of = |id| if id == local.id { Some(local.standing()) } else { self.votes.get(&id).copied() };
        let roster = local.log.roster();
        if roster.agreed(|id| vote_of(id).map(|standing| (standing, ()))).is_none() {
            return false;
        }

        // A vote by all is safe because whoever holds a durable entry could have refused. But if half of the disks have
        // lost their data, nobody may hold that entry any more.
        let statuses = roster.voters().filter_map(|member| vote_of(member.id)).map(|standing| standing.status);
        local.interregnum.data_lost = 2 * statuses.filter(|it| it.has_forgotten()).count() >= roster.voters().count();
        !local.interregnum.data_lost
    }
}

/// Answers a canvass of the current term, as a replica that is bound by no promise. Returns whether it should stand
/// back for that candidate.
pub(crate) fn consider(local: &mut Local, candidate: Header, canvass: Canvass) -> bool {
    let name = (candidate.from, candidate.standing.incarnation);
    let is_free = canvass.pre || local.hard.vote.is_none_or(|vote| vote == name);
    // One that is retiring helps only with a handover. Any other term that needed its vote would soon end in a cut.
    let is_leaving = canvass.pre && local.retiring;
    if !is_free || is_leaving || canvass.last < local.log.last() {
        return false;
    }
    if !canvass.pre {
        local.hard.vote = Some(name);
    }
    local.send(candidate.from, Body::Vote { pre: canvass.pre, candidate: name.1, release: local.hard.release });
    !canvass.pre || !std::mem::replace(&mut local.interregnum.stood_back, true)
}

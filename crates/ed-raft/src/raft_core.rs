//! The state that a replica has in every role: its log, its disk, its promises and its outbox.

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::time::Duration;

use crate::disk::Disk;
use crate::log::Log;
use crate::probe::{Probation, Prober};
use crate::{
    Body, Boot, CommittedMeta, Config, DiskState, Entry, HardState, Header, HistoryId, Incarnation, Index, Membership,
    Message, NodeId, Payload, Phase, Position, Release, RoundId, Status, Stored, Term, Time, WriteId,
};

/// The most messages that may wait for the host or for the disk. More are dropped, as the network might drop them.
const MAX_OUTBOX: usize = 64;
/// A campaign's time limit doubles with each one in a row that fails, so many times at most. That is 3 to 6 seconds
/// by default, which leaves room for flushes of a second or two.
const MAX_BACKOFF: u32 = 6;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct RaftCore {
    pub(crate) id: NodeId,
    pub(crate) config: Config,
    pub(crate) hard: HardState,
    /// Whom it has [voted for](Body::EarlyVote) in the term after `hard.term`.
    early_vote: Option<(NodeId, Incarnation)>,
    pub(crate) log: Log,
    pub(crate) disk: Disk,
    /// When to start the next campaign, unless this replica leads.
    pub(crate) campaign_at: Time,
    /// What has happened since a leader was last known.
    pub(crate) election: ElectionState,
    /// Whether its host is about to stop it.
    pub(crate) retiring: bool,
    pub(crate) prober: Prober,
    /// See [`Replica::note_received`](crate::Replica::note_received).
    pub(crate) received: u64,
    /// See [`Replica::note_disk_wait`](crate::Replica::note_disk_wait).
    pub(crate) disk_wait: Duration,
    /// A release that named the end of its log. That of a later term, which never settled, must not hide it.
    released_end: Option<Release>,
    /// The latest term whose leader is known to have stepped down with no successor.
    pub(crate) stepped_down: Option<Term>,
    /// The term, the stamp and the arrival of the leader's message that [delays](Self::note_delay) are measured from.
    quickest_message: (Term, Time, Time),
    /// See [`Replica::death_notices_used`](crate::Replica::death_notices_used).
    pub(crate) death_notices_used: u64,
    /// It promised the leader of this term not to vote or campaign until this time.
    follower_lease: (Term, Time),
    /// The leader that it last followed.
    pub(crate) followed: Option<NodeId>,
    /// When three quarters of that promise have passed. A pre-vote binds nobody, so it can take place in the last quarter.
    pre_vote_from: Time,
    /// Each voter's latest message that a promise keeps this replica from acting on. Hearing the leader drops them.
    deferred: BTreeMap<NodeId, Message>,
    /// It may have made a promise before it started, to a term that it never stored. No release can void that one.
    starting_until: Time,
    /// A longer lease is being stored. Until that write is on disk, it promises no more than this one.
    shorter_lease: Option<(Duration, WriteId)>,
    /// The loss that its disk still records, until this write is there.
    ending_loss: Option<(Status, WriteId)>,
    /// Messages, each with the write that must be on disk before it goes.
    outbox: Vec<(WriteId, Message)>,
    seed: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct ElectionState {
    /// The terms that this replica has campaigned for, and the time limits that it has let pass for its disk's sake.
    pub(crate) campaigns: u32,
    /// Whether it has stood back for another's pre-vote. It does so once only: that other may be unable to hear.
    pub(crate) has_yielded: bool,
    /// It has voted, and begins no campaign until then: the candidate may be waiting for another voter's slower disk.
    pub(crate) waits_until: Time,
    /// Whether it would have won, but for the disks that have lost their data.
    pub(crate) data_lost: bool,
    /// See [`Replica::guess`](crate::Replica::guess): the term that it led, the follower, and from when to name it.
    pub(crate) guess: Option<(Term, NodeId, Time)>,
}

impl RaftCore {
    pub(crate) fn start(id: NodeId, config: Config, stored: Stored, boot: Boot, now: Time) -> Self {
        let mut rng = fastrand::Rng::with_seed(boot.seed);
        let stored_hard = stored.hard;
        let hard = HardState::at_start(&stored, boot, Incarnation(rng.u64(..)), config.lease);
        let log = Log::restore(stored);
        let mut core = Self {
            id,
            hard,
            early_vote: None,
            disk: Disk::holding(stored_hard, log.last().index),
            log,
            campaign_at: Time::NEVER,
            election: ElectionState::default(),
            retiring: false,
            prober: Prober::default(),
            received: 0,
            disk_wait: Duration::ZERO,
            released_end: None,
            stepped_down: None,
            quickest_message: Default::default(),
            death_notices_used: 0,
            follower_lease: (Term(0), Time::ZERO),
            followed: None,
            pre_vote_from: Time::ZERO,
            deferred: BTreeMap::new(),
            starting_until: now + hard.lease,
            shorter_lease: None,
            ending_loss: None,
            outbox: Vec::new(),
            seed: rng.u64(..),
            config,
        };
        core.campaign_after(core.starting_until);
        // It may have been restarted for a fault that it still has, and its tail would win it the election.
        if core.hard.vote.is_some_and(|(vote, _)| vote == id)
            && core.log.last().term == core.term()
            && !core.log.is_all_committed()
        {
            core.begin_probation(Probation::Yields(now));
        }
        core
    }

    pub(crate) fn term(&self) -> Term {
        self.hard.term
    }

    /// What it says of itself. It goes on reporting a loss of data until its disk no longer records one: others count
    /// the replicas that have lost data, and a crash before then would make it one of them again.
    pub(crate) fn disk_state(&self) -> DiskState {
        match self.ending_loss {
            Some((status, write)) if !self.disk.has_completed(write) => DiskState { status, ..self.hard.disk_state },
            _ => self.hard.disk_state,
        }
    }

    pub(crate) fn enter_term(&mut self, term: Term) {
        let vote = self.early_vote.take().filter(|_| term == self.term().next());
        (self.hard.term, self.hard.vote) = (term, vote);
    }

    /// Votes for `successor` in the next term, and stays in this one, where it may have to send entries again. Only a
    /// leader that has released its term may: its log no longer changes, so all that it commits is in its successor's.
    pub(crate) fn vote_early(&mut self, successor: NodeId, candidate: Incarnation) {
        self.early_vote = Some((successor, candidate));
        self.send(successor, Body::EarlyVote { candidate, last: self.log.last() });
    }

    /// What its disk should hold. After an early vote that is the next term, in which a restart must find it.
    pub(crate) fn hard_to_store(&self) -> HardState {
        self.early_vote.map_or(self.hard, |vote| HardState { term: self.term().next(), vote: Some(vote), ..self.hard })
    }

    /// See [`Replica::force_new_history`](crate::Replica::force_new_history). Its promises still bind it, because the old history's leader
    /// may be counting on them.
    pub(crate) fn force_new_history(&mut self, now: Time, history: HistoryId, term: Term) {
        let first = Position { term: term.max(self.term()), index: self.log.last().index.max(Index(1)) + 1 };
        let committed_meta = CommittedMeta::for_new_history(history, first, Membership::of_voters([self.id]));
        self.disk.install(committed_meta.clone(), Index(0));
        self.log = Log::after(committed_meta);
        self.enter_term(first.term);
        (self.hard.release, self.released_end) = (None, None);
        self.hard.disk_state = DiskState { incarnation: Incarnation(self.random()), status: Status::Unverified };
        (self.ending_loss, self.election) = Default::default();
        self.drop_messages();
        self.campaign_after(now);
    }

    pub(crate) fn drop_messages(&mut self) {
        self.outbox.clear();
        self.deferred.clear();
    }

    // Promises and timers.

    /// Promises the leader of the current term not to vote or campaign for the lease that it has `asked` for, or for as
    /// much of that as a restart would wait out. Returns the lease promised. An earlier `now` than the last takes nothing
    /// back, since the leader is serving on what it has been told.
    pub(crate) fn grant_lease(&mut self, now: Time, asked: Duration) -> Duration {
        self.store_lease(now, asked.min(Config::MAX_LEASE));
        let lease = asked.min(self.stored_lease());
        self.follower_lease = (self.term(), self.follower_lease.1.max(now + lease));
        self.pre_vote_from = self.pre_vote_from.max(now + (lease - lease / 4));
        self.election = ElectionState::default();
        self.deferred.clear();
        // A leader's last release, or its death notice, can overtake the last things that it said.
        if self.stepped_down != Some(self.term()) {
            self.campaign_after(self.pre_vote_from.max(self.starting_until));
        }
        if self.hard.release == Some(Release::posthumous(self.term())) {
            self.campaign_at = now;
        }
        lease
    }

    /// Returns by how much a message of the leader's took longer to arrive than the quickest did, at least. A queue that
    /// grows slowly thus adds up. An eighth of the time since is put down to the rates of the clocks.
    pub(crate) fn note_delay(&mut self, now: Time, round_id: RoundId) -> Duration {
        let (term, sent, arrived) = self.quickest_message;
        let delay = ((now - arrived) * 7 / 8).saturating_sub(round_id.sent - sent);
        if term != self.term() || delay.is_zero() {
            self.quickest_message = (self.term(), round_id.sent, now);
            return Duration::ZERO;
        }
        delay
    }

    /// Has `lease` stored: at once if it is longer than the last, and otherwise once it covers every earlier promise.
    pub(crate) fn store_lease(&mut self, now: Time, lease: Duration) {
        if lease > self.hard.lease {
            let stored = self.stored_lease();
            self.hard.lease = lease;
            self.shorter_lease = Some((stored, self.disk.write_for(&self.hard_to_store())));
        } else if self.follower_lease.1.max(self.starting_until) <= now + lease {
            self.hard.lease = lease;
        }
    }

    /// The least that its next start would wait, whenever it crashed.
    fn stored_lease(&self) -> Duration {
        match self.shorter_lease {
            Some((lease, write)) if !self.disk.has_completed(write) => lease.min(self.hard.lease),
            _ => self.hard.lease,
        }
    }

    pub(crate) fn follower_lease_end(&self) -> Time {
        self.follower_lease.1
    }

    pub(crate) fn is_starting(&self, now: Time) -> bool {
        now < self.starting_until
    }

    pub(crate) fn phase(&self, now: Time) -> Phase {
        match (self.retiring, self.is_starting(now)) {
            (true, _) => Phase::Retiring,
            (false, true) => Phase::Starting,
            (false, false) if self.prober.probation.is_some() => Phase::Probation,
            (false, false) => Phase::Running,
        }
    }

    /// Whether a promise forbids voting and campaigning.
    pub(crate) fn is_vote_blocked(&self, now: Time) -> bool {
        now < self.free_at(false)
    }

    /// From when it may take part in a vote, or in a `pre`-vote.
    pub(crate) fn free_at(&self, pre: bool) -> Time {
        let (term, until) = self.follower_lease;
        let until = if pre { self.pre_vote_from } else { until };
        if self.is_released_from(term) { self.starting_until } else { self.starting_until.max(until) }
    }

    /// From when it may act on `message`. A promise covers a candidate's term too, since taking that up would depose the
    /// leader. And a pre-vote that is granted may win the campaign its own vote.
    pub(crate) fn may_act_at(&self, message: &Message) -> Time {
        match message.body {
            Body::RequestVote(request) => self.free_at(request.pre && message.header.term <= self.term()),
            Body::VoteResponse { pre: true, .. } => self.free_at(false),
            _ => Time::ZERO,
        }
    }

    /// Keeps `message` until [it may act](Self::may_act_at). That is no different from a network that delays the message.
    pub(crate) fn defer(&mut self, message: Message) {
        if self.log.membership().is_voter(message.header.from) {
            self.deferred.insert(message.header.from, message);
        }
    }

    pub(crate) fn deferred_until(&self) -> Time {
        self.deferred.values().map(|message| self.may_act_at(message)).min().unwrap_or(Time::NEVER)
    }

    pub(crate) fn take_deferred(&mut self) -> impl Iterator<Item = Message> + use<> {
        std::mem::take(&mut self.deferred).into_values()
    }

    /// Whether its promise would still bind it, but for the death notice of the leader that it was made to.
    pub(crate) fn is_freed_by_death_notice(&self, now: Time) -> bool {
        let (term, until) = self.follower_lease;
        now < until && self.hard.release == Some(Release::posthumous(term))
    }

    pub(crate) fn is_released_from(&self, term: Term) -> bool {
        self.hard.release.is_some_and(|Release(end)| end.term >= term)
    }

    pub(crate) fn learn(&mut self, release: Option<Release>) {
        let own_end = Some(Release(self.log.last()));
        if [self.hard.release, release].contains(&own_end) {
            self.released_end = own_end;
        }
        self.hard.release = self.hard.release.max(release);
    }

    /// Whether its log ends just where its last term's leader said that the term did.
    pub(crate) fn holds_a_whole_term(&self) -> bool {
        [self.hard.release, self.released_end].contains(&Some(Release(self.log.last())))
    }

    /// Sets the next campaign a little after `free`, so that replicas that are freed together seldom clash.
    pub(crate) fn campaign_after(&mut self, free: Time) {
        let quarter = self.config.stagger / 4;
        let delay = if self.config.preferred { self.up_to(quarter / 4) } else { quarter + self.up_to(quarter) };
        self.campaign_at = free + delay;
    }

    /// Leaves time for a campaign, this replica's or another's, to finish.
    pub(crate) fn await_campaign(&mut self, now: Time) {
        let limit = self.config.stagger * (1 << self.election.campaigns.min(MAX_BACKOFF));
        self.campaign_at = now + limit + self.up_to(limit);
    }

    pub(crate) fn can_back_off(&self) -> bool {
        self.election.campaigns <= MAX_BACKOFF
    }

    /// Whether a vote or a vote request has yet to leave, because it is not on disk.
    pub(crate) fn waits_for_disk(&self) -> bool {
        self.outbox.iter().any(|(needs, it)| !self.disk.has_completed(*needs) && it.body.is_control())
    }

    pub(crate) fn random(&mut self) -> u64 {
        let mut rng = fastrand::Rng::with_seed(self.seed);
        let number = rng.u64(..);
        self.seed = rng.get_seed();
        number
    }

    fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_nanos(self.random() % (most.as_nanos() as u64).max(1))
    }

    // The log.

    /// Appends an entry of the current term.
    pub(crate) fn append(&mut self, payload: Payload) -> Index {
        self.log.append(Entry { term: self.term(), payload });
        self.log.last().index
    }

    pub(crate) fn truncate(&mut self, last: Index) {
        self.log.truncate(last);
        self.disk.truncate(last);
    }

    // Standing.

    /// Becomes verified if its admission is both committed and flushed. Having caught up would not be enough: votes and
    /// answers of the earlier incarnation may still be on their way, and only a committed admission defeats them.
    /// Nothing else ends a known loss: entries may be unflushed, or come from a deposed leader.
    pub(crate) fn try_verify(&mut self) {
        let member = self.log.committed_meta().membership().member(self.id);
        let admission = member.and_then(|member| member.admitted_at(self.hard.disk_state.incarnation));
        if let Some(index) = admission.filter(|&index| index <= self.disk.flushed()) {
            self.end_loss();
            if !self.disk_state().status.has_lost_data() {
                self.hard.disk_state.status = Status::Verified(index);
            }
        }
    }

    fn end_loss(&mut self) {
        let loss = self.hard.disk_state.status;
        if loss.has_lost_data() {
            self.hard.disk_state.status = Status::Unverified;
            self.ending_loss = Some((loss, self.disk.write_for(&self.hard_to_store())));
        }
    }

    // Messages.

    pub(crate) fn header(&self) -> Header {
        Header { from: self.id, term: self.term(), disk_state: self.disk_state(), history: self.log.history() }
    }

    pub(crate) fn message(&self, to: NodeId, body: Body) -> Message {
        Message { to, header: self.header(), body }
    }

    /// Queues a message. One that casts or seeks a real vote waits until the term and the vote are on disk.
    pub(crate) fn send(&mut self, to: NodeId, body: Body) {
        let needs = match &body {
            Body::VoteResponse { pre: false, .. } | Body::EarlyVote { .. } => {
                self.disk.write_for(&self.hard_to_store())
            }
            Body::RequestVote(request) if !request.pre => self.disk.write_for(&self.hard_to_store()),
            _ => WriteId(0),
        };
        if self.outbox.len() < MAX_OUTBOX {
            self.outbox.push((needs, self.message(to, body)));
        }
    }

    /// Queues a message behind a write that is made only to test the disk. It replaces any earlier one of its kind.
    pub(crate) fn send_after_a_flush(&mut self, to: NodeId, body: Body) {
        self.outbox.retain(|(_, it)| it.to != to || discriminant(&it.body) != discriminant(&body));
        self.outbox.push((self.disk.rewrite(), self.message(to, body)));
    }

    /// Moves those queued messages to `out` that are `wanted` and no longer wait for the disk.
    pub(crate) fn drain_outbox(&mut self, wanted: impl Fn(&Body) -> bool, out: &mut Vec<Message>) {
        let ready = self.outbox.extract_if(.., |(needs, it)| self.disk.has_completed(*needs) && wanted(&it.body));
        out.extend(ready.map(|(_, message)| message));
    }
}

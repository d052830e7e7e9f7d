//! The state that a replica has in every role: the log, the disk, the follower lease and the outbox.
//!
//! A *follower lease* is the time after hearing a leader during which a replica neither votes nor campaigns. The
//! leader's lease depends on a quorum of follower leases.

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::time::Duration;

use crate::attachment::{Attachment, Lateness};
use crate::disk::Disk;
use crate::inflow::Inflow;
use crate::leader::Arrears;
use crate::link_check::Checker;
use crate::log::Log;
use crate::probation::{Probation, Sample};
use crate::reprieve::Reprieve;
use crate::{
    Body, Boot, Config, DiskState, Floor, HardState, Header, Incarnation, Index, Message, NodeId, Payload, Phase,
    Position, Release, RoundId, Run, Status, Stored, Term, Time, WriteId,
};

/// The most messages that may wait for the host or the disk. Further messages are dropped, as a network might drop
/// them.
const MAX_OUTBOX: usize = 64;
/// The election timeout doubles after each failed campaign, at most this many times. By default that reaches 3 to 6
/// seconds, which allows for flushes of a second or two.
const MAX_BACKOFF: u32 = 6;
/// An election that ends this many leases after the follower lease counts as a stall.
const LEASES_OF_A_STALL: u32 = 2;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct RaftCore {
    pub(crate) id: NodeId,
    pub(crate) config: Config,
    pub(crate) hard: HardState,
    /// The [early vote](Body::EarlyVote) cast for the term after `hard.term`.
    early_vote: Option<(NodeId, Incarnation)>,
    pub(crate) log: Log,
    pub(crate) disk: Disk,
    /// When to start the next campaign, unless this replica leads.
    pub(crate) campaign_at: Time,
    /// Reset whenever a leader is known.
    pub(crate) election: ElectionState,
    /// Whether the host is about to stop this replica.
    pub(crate) retiring: bool,
    /// Set once a retiring replica has seen its term end with no successor, or has given up. It then takes no part in any later term,
    /// whose leader would otherwise begin to serve on a quorum that is about to go.
    pub(crate) is_let_go: bool,
    /// Whether the host left committed entries unapplied at its last turn. As a leader it could serve no client yet.
    pub(crate) has_backlog: bool,
    /// See [`Hints::set_aside`](crate::Hints::set_aside).
    pub(crate) is_aside: bool,
    /// See [`Hints::set_host_leaving`](crate::Hints::set_host_leaving).
    pub(crate) is_host_leaving: bool,
    /// What the host has added to [`Config::buffer_bytes`].
    pub(crate) extra_buffer_bytes: u64,
    /// See [`CatchUp::keep_for_reader`](crate::CatchUp::keep_for_reader). A follower holds its leader's place here.
    pub(crate) reader: Option<Index>,
    pub(crate) probation: Option<Probation>,
    pub(crate) checker: Checker,
    pub(crate) arrears: Arrears,
    /// When a leader last said that it was [stalled](Body::Stalled), or there was another sign of that.
    pub(crate) stall_heard_at: Option<Time>,
    /// See [`Hints::note_received`](crate::Hints::note_received).
    pub(crate) received: u64,
    pub(crate) inflow: Inflow,
    /// See [`Hints::note_disk_wait`](crate::Hints::note_disk_wait).
    pub(crate) disk_wait: Duration,
    /// See [`Hints::note_slow_flushes`](crate::Hints::note_slow_flushes).
    pub(crate) slow_flushes: Duration,
    /// See [`Replica::set_floor`](crate::Replica::set_floor).
    pub(crate) floor: Option<Floor>,
    /// See [`Replica::set_first_term`](crate::Replica::set_first_term).
    pub(crate) first_term: Term,
    /// The last leader whose log contradicted an entry that is committed here, and its term. Cleared once this replica
    /// leads, or its log matches another leader's.
    pub(crate) conflict: Option<(NodeId, Term)>,
    /// The latest term whose leader is known to have stepped down with no successor.
    pub(crate) stepped_down: Option<Term>,
    /// The baseline for [`Self::note_delay`], and its term.
    lateness: (Term, Lateness),
    /// While set, the host extends the follower lease without telling this replica.
    pub(crate) attachment: Option<Attachment>,
    /// See [`StatusView::death_notices_used`](crate::StatusView::death_notices_used).
    pub(crate) death_notices_used: u64,
    /// The term that the follower lease was granted to, and when the lease ends.
    follower_lease: (Term, Time),
    /// The last leader that this replica followed.
    pub(crate) last_leader: Option<NodeId>,
    /// The start of the follower lease's last quarter. A pre-vote binds no voter, so it may run from then on.
    pre_vote_from: Time,
    /// Each voter's latest message that must wait for the follower lease to end. Hearing the leader clears these.
    deferred: BTreeMap<NodeId, Message>,
    /// No vote is cast before this time. The previous process may have granted a lease to a term that it never stored,
    /// so no release shortens this wait.
    starting_until: Time,
    /// While the write of a longer lease is in flight: the longest lease that may be granted, and that write.
    shorter_lease: Option<(Duration, WriteId)>,
    /// The status that the disk still records, and the write that clears or records a data loss.
    ending_loss: Option<(Status, WriteId)>,
    /// Queued messages, each with the write that must be on disk before the message is sent.
    outbox: Vec<(WriteId, Message)>,
    seed: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct ElectionState {
    /// The exponent of the election backoff: campaigns started, plus timeouts spent waiting for a disk.
    pub(crate) campaigns: u32,
    /// Whether this replica has yielded to another's pre-vote. It yields only once, since the other may not be
    /// receiving.
    pub(crate) has_yielded: bool,
    /// The last term in which this replica's pre-vote crossed a weaker one, and until when it withholds its own from
    /// such rivals.
    pub(crate) withholds: Option<(Term, Time)>,
    /// The replica starts no campaign before this time. A candidate may be waiting for its disk, or a slower voter's.
    pub(crate) waits_until: Time,
    /// A lease after an election timeout last found this replica's vote unflushed. The other voters' disks may be as slow.
    pub(crate) slow_until: Time,
    /// Whether this replica would have won the election if fewer disks had lost data.
    pub(crate) data_lost: bool,
    /// For [`StatusView::guess`](crate::StatusView::guess): the term that this replica led, the follower to name, and from
    /// when.
    pub(crate) guess: Option<(Term, NodeId, Time)>,
    pub(crate) reprieve: Reprieve,
}

impl RaftCore {
    pub(crate) fn start(id: NodeId, config: Config, stored: Stored, boot: Boot, now: Time) -> Self {
        let mut rng = fastrand::Rng::with_seed(boot.seed);
        let stored_hard = stored.hard;
        let hard = HardState::at_start(&stored, boot, rng.u64(..), config.lease);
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
            is_let_go: false,
            has_backlog: false,
            is_aside: false,
            is_host_leaving: false,
            extra_buffer_bytes: 0,
            reader: None,
            probation: None,
            checker: Checker::default(),
            arrears: Arrears::default(),
            stall_heard_at: None,
            received: 0,
            inflow: Inflow::default(),
            disk_wait: Duration::ZERO,
            slow_flushes: Duration::ZERO,
            floor: None,
            first_term: Term(0),
            conflict: None,
            stepped_down: None,
            lateness: Default::default(),
            attachment: None,
            death_notices_used: 0,
            follower_lease: (Term(0), Time::ZERO),
            last_leader: None,
            pre_vote_from: Time::ZERO,
            deferred: BTreeMap::new(),
            starting_until: match hard.lease {
                _ if mutant::on("vote-at-once") => now,
                _ if mutant::on("wait-out-the-configured-lease") => now + config.lease,
                promised => now + promised,
            },
            shorter_lease: None,
            ending_loss: None,
            outbox: Vec::new(),
            seed: rng.u64(..),
            config,
        };
        core.note_replacement();
        core.campaign_after(core.starting_until);
        // A leader may have been restarted for a fault that persists, and its uncommitted tail would win the election.
        if core.hard.vote.is_some_and(|(vote, _)| vote == id)
            && core.log.last().term == core.term()
            && !core.log.is_all_committed()
            && core.log.membership().voters().count() > 1
        {
            core.probation = Some(Probation::after_restarting(now, Sample::of_tail(&core)));
        }
        core
    }

    /// Has a new group's replica wait only for as long as `origin` must, which has run in the same process.
    pub(crate) fn start_beside(&mut self, origin: &Self, now: Time) {
        self.starting_until = origin.starting_until;
        self.campaign_after(self.starting_until.max(now + self.config.lease / 2));
    }

    pub(crate) fn term(&self) -> Term {
        self.hard.term
    }

    /// The disk state to put in messages. A data loss is reported until the disk stops recording the loss: other
    /// replicas count losses, and a crash before that write would bring this loss back.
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

    /// Votes for `successor` in the next term, but stays in this term in order to resend entries. Only a leader that
    /// has released its term may do so: its log is final, so the successor holds everything that it can still commit.
    pub(crate) fn vote_early(&mut self, successor: NodeId, candidate: Incarnation) {
        if !mutant::on("forget-an-early-vote") {
            self.early_vote = Some((successor, candidate));
        }
        self.send(successor, Body::EarlyVote { candidate, last: self.log.last() });
    }

    /// The hard state to store. After an early vote this has the next term, so that a restart cannot vote twice.
    pub(crate) fn hard_to_store(&self) -> HardState {
        self.early_vote.map_or(self.hard, |vote| HardState { term: self.term().next(), vote: Some(vote), ..self.hard })
    }

    pub(crate) fn drop_messages(&mut self) {
        self.outbox.clear();
        self.deferred.clear();
    }

    // The follower lease and timers.

    /// Grants the current term's leader the lease that it `asked` for, capped at what a restart would wait. Returns the
    /// granted lease. A `now` earlier than the last never shortens the follower lease, which the leader already relies
    /// on.
    pub(crate) fn grant_lease(&mut self, now: Time, asked: Duration) -> Duration {
        self.store_lease(now, asked.min(Config::MAX_LEASE));
        let lease = asked.min(self.stored_lease());
        let promised = if mutant::on("shorten-a-follower-lease") { now } else { self.follower_lease.1 };
        self.follower_lease = (self.term(), promised.max(now + lease));
        self.pre_vote_from = self.pre_vote_from.max(now + (lease - lease / 4));
        self.election = ElectionState::default();
        self.deferred.clear();
        // A leader's release or death notice can overtake its last appends.
        if self.stepped_down != Some(self.term()) {
            self.campaign_after(self.pre_vote_from.max(self.starting_until));
        }
        if self.hard.releases.latest() == Some(Release::for_death_notice(self.term())) {
            self.campaign_at = now;
        }
        lease
    }

    /// Neither asks for nor grants a pre-vote before `until`, unless the leader has released its term.
    pub(crate) fn put_off_election(&mut self, until: Time) {
        if until > self.pre_vote_from && !self.is_released_from(self.term()) {
            self.pre_vote_from = until;
            self.campaign_after(until.max(self.starting_until));
        }
    }

    /// A shorter lease also shortens the time for which an election has been [put off](Self::put_off_election).
    pub(crate) fn configure(&mut self, config: Config) {
        let earlier = std::mem::replace(&mut self.config, config);
        if self.config.lease < earlier.lease && self.pre_vote_from > self.follower_lease_end() {
            self.pre_vote_from = self.pre_vote_from.min(self.follower_lease_end() + self.config.batch_limit());
            self.campaign_after(self.pre_vote_from.max(self.starting_until));
        }
    }

    /// Returns the [`Lateness`] of a message from this term's leader.
    pub(crate) fn note_delay(&mut self, now: Time, round_id: RoundId) -> Duration {
        if self.lateness.0 != self.term() {
            self.lateness = (self.term(), Lateness::default());
        }
        self.lateness.1.of(now, round_id.sent, round_id.lease)
    }

    pub(crate) fn extend_follower_lease(&mut self, until: Time) {
        self.follower_lease.1 = self.follower_lease.1.max(until);
    }

    /// Updates the stored lease: at once if `lease` is longer, and otherwise once `lease` covers every earlier grant.
    pub(crate) fn store_lease(&mut self, now: Time, lease: Duration) {
        let lease = self.attachment.map_or(lease, |it| it.lease.max(lease));
        if lease > self.hard.lease {
            let stored = self.stored_lease();
            self.hard.lease = lease;
            self.shorter_lease = Some((stored, self.disk.write_for(&self.hard_to_store())));
        } else if self.follower_lease.1.max(self.starting_until) <= now + lease {
            self.hard.lease = lease;
        }
    }

    /// The shortest wait that a restart would observe, whenever the crash came.
    pub(crate) fn stored_lease(&self) -> Duration {
        match self.shorter_lease {
            Some((lease, write)) if !self.disk.has_completed(write) => lease.min(self.hard.lease),
            _ => self.hard.lease,
        }
    }

    pub(crate) fn follower_lease_end(&self) -> Time {
        self.follower_lease.1
    }

    pub(crate) fn has_granted_in_this_term(&self) -> bool {
        self.follower_lease.0 == self.term()
    }

    pub(crate) fn is_starting(&self, now: Time) -> bool {
        now < self.starting_until
    }

    pub(crate) fn phase(&self, now: Time) -> Phase {
        match (self.retiring, self.is_starting(now)) {
            (true, _) => Phase::Retiring,
            (false, true) => Phase::Starting,
            (false, false) if self.probation.is_some() && !mutant::on("go-home-to-a-sick-node") => Phase::Probation,
            (false, false) => Phase::Running,
        }
    }

    pub(crate) fn buffer_bytes(&self) -> u64 {
        self.config.buffer_bytes.saturating_add(self.extra_buffer_bytes)
    }

    /// The index after which to keep entries for the host's reader, unless that is too far behind to catch up from memory.
    pub(crate) fn keep_after_for_reader(&self) -> Option<Index> {
        let is_near = |after| self.log.bytes(after, self.log.commit()) <= self.buffer_bytes();
        self.reader.filter(|&after| after >= self.log.base().index && is_near(after))
    }

    /// Whether this replica could not take writes at once if it led: it has entries to apply, or its host waits for its disk.
    pub(crate) fn is_busy(&self) -> bool {
        self.has_backlog || self.disk_wait >= self.config.lease
    }

    /// The phase to tell the leader, which hands over only to a replica that could serve at once.
    pub(crate) fn reported_phase(&self, now: Time) -> Phase {
        match self.phase(now) {
            Phase::Running if self.is_busy() || self.is_aside || !self.checker.is_checked() => Phase::Probation,
            phase => phase,
        }
    }

    /// Whether a follower lease, or the wait after a start, forbids voting and campaigning.
    pub(crate) fn is_vote_blocked(&self, now: Time) -> bool {
        now < self.free_at(false)
    }

    /// The earliest time at which this replica may take part in a vote, or in a pre-vote if `pre`.
    pub(crate) fn free_at(&self, pre: bool) -> Time {
        let (term, until) = self.follower_lease;
        let until = if self.attachment.is_some() && !mutant::on("vote-while-attached") { Time::NEVER } else { until };
        let until = if pre || mutant::on("vote-with-the-pre-vote") { self.pre_vote_from } else { until };
        if self.is_released_from(term) { self.starting_until } else { self.starting_until.max(until) }
    }

    /// The earliest time at which `message` may be handled. A request with a later term waits for the whole follower
    /// lease, because adopting that term would depose the leader. A granted pre-vote also waits, because it may start a
    /// real campaign.
    pub(crate) fn may_act_at(&self, message: &Message) -> Time {
        match message.body {
            Body::RequestVote(request) => self.free_at(request.pre && message.header.term <= self.term()),
            Body::VoteResponse { pre: true, .. } => self.free_at(false),
            _ => Time::ZERO,
        }
    }

    /// Holds `message` until [`Self::may_act_at`]. To the protocol, this is the same as network delay.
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

    /// Whether the follower lease would still be in force without the leader's death notice.
    pub(crate) fn is_freed_by_death_notice(&self, now: Time) -> bool {
        let (term, until) = self.follower_lease;
        now < until && self.hard.releases.latest() == Some(Release::for_death_notice(term))
    }

    pub(crate) fn is_released_from(&self, term: Term) -> bool {
        self.hard.releases.latest().is_some_and(|Release(end)| end.term >= term)
    }

    pub(crate) fn learn(&mut self, release: Option<Release>) {
        self.hard.releases.learn(release, self.log.last());
    }

    /// The release of a leader that stops serving now.
    pub(crate) fn own_release(&self) -> Release {
        let last = self.log.last();
        let index = match self.config.has_short_releases {
            _ if mutant::on("release-only-the-committed") => self.log.commit(),
            true => self.log.last_shown(),
            false => last.index,
        };
        Release(Position { index, ..last })
    }

    /// Whether the log holds all that its last term showed, by a known release. A write beyond the release shows that
    /// its leader had gone back in time, and so may have forgotten later writes too.
    pub(crate) fn holds_a_whole_term(&self) -> bool {
        self.hard.releases.held_by(self.log.last()).is_some_and(|Release(end)| self.log.last_shown() <= end.index)
    }

    /// Whether no client waits for any uncommitted entry, so that the term may end at once.
    pub(crate) fn has_nothing_to_save(&self) -> bool {
        let has_never_served = self.log.committed_meta().epoch() < self.log.last().term;
        let would_end_whole = has_never_served || self.own_release().0.index <= self.log.commit();
        would_end_whole && !self.log.has_uncommitted_writes()
    }

    /// Schedules the next campaign a random time after `free`, to avoid split votes. A busy or sick replica goes last.
    pub(crate) fn campaign_after(&mut self, free: Time) {
        let quarter = self.config.stagger / 4;
        let delay = if self.config.preferred { self.up_to(quarter / 4) } else { quarter + self.up_to(quarter) };
        self.campaign_at = free + if self.is_busy() || self.is_aside { delay + quarter * 2 } else { delay };
    }

    /// Schedules the next campaign one election timeout from now, so that the current campaign can finish.
    pub(crate) fn await_campaign(&mut self, now: Time) {
        let limit = self.config.stagger * (1 << self.election.campaigns.min(MAX_BACKOFF));
        self.campaign_at = now + limit + self.up_to(limit);
    }

    /// Call this at a sign of another's campaign. That candidate asks for no vote until it has flushed its own, and its disk
    /// may be as slow as this one. A rival's later term would need every flush again. Only a tail is worth that.
    pub(crate) fn await_candidates_disk(&mut self, now: Time) {
        if !self.is_claimant() {
            let wait = self.slow_flushes.min(self.config.grace_period());
            self.election.waits_until = self.election.waits_until.max(now + wait);
        }
    }

    /// Call this on winning an election. If that came long after the last leader, the group has no time for the whole
    /// [deadline](crate::health) of a faulty successor.
    pub(crate) fn note_win(&mut self, now: Time) {
        if self.last_leader.is_some() && now - self.follower_lease_end() >= self.config.lease * LEASES_OF_A_STALL {
            self.stall_heard_at = Some(now);
        }
    }

    pub(crate) fn can_back_off(&self) -> bool {
        self.election.campaigns <= MAX_BACKOFF
    }

    /// Whether a vote or a `RequestVote` is still waiting for the disk.
    pub(crate) fn waits_for_disk(&self) -> bool {
        let is_vote = |body: &Body| body.is_control() || matches!(body, Body::EarlyVote { .. });
        self.outbox.iter().any(|(needs, it)| !self.disk.has_completed(*needs) && is_vote(&it.body))
    }

    /// Whether this replica has voted in an election that waits for disks. A new term would need another flush from each.
    pub(crate) fn is_in_slow_election(&self, now: Time) -> bool {
        self.waits_for_disk() || now < self.election.slow_until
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
        self.log.append(Run { term: self.term(), payload });
        self.log.last().index
    }

    /// Whether the log lacks an entry that is known to have committed.
    pub(crate) fn is_below_floor(&self) -> bool {
        self.floor.is_some_and(|floor| floor.is_above(self.log.history(), self.log.last()))
    }

    pub(crate) fn truncate(&mut self, last: Index) {
        self.log.truncate(last);
        self.disk.truncate(last);
    }

    // The disk state.

    /// Becomes verified if this incarnation's admission is both committed and flushed.
    ///
    /// Catching up is not enough: the earlier incarnation's votes and responses may still be in flight, and only a
    /// committed admission invalidates them. Nothing else ends a known data loss either, since entries may be unflushed
    /// or come from a deposed leader.
    pub(crate) fn try_verify(&mut self) {
        self.note_replacement();
        let member = self.log.committed_meta().membership().member(self.id);
        let admission = member.and_then(|member| member.admitted_at(self.hard.disk_state.incarnation));
        // A returned machine's own earlier admission must not end the loss that its replacement's has shown.
        let is_latest =
            || member.map(|it| it.admission) == self.log.membership().member(self.id).map(|it| it.admission);
        let may_count = |&index: &Index| {
            index <= self.disk.flushed() && (!self.hard.disk_state.status.has_lost_data() || is_latest())
        };
        if let Some(index) = admission.filter(may_count) {
            self.end_loss();
            if !self.disk_state().status.has_lost_data() {
                let earlier = std::mem::replace(&mut self.hard.disk_state.status, Status::Verified(index));
                // A machine that has returned counts as a loss for as long as it claims its earlier admission.
                if matches!(earlier, Status::Verified(at) if at < index) {
                    self.ending_loss = Some((earlier, self.disk.write_for(&self.hard_to_store())));
                }
            }
        }
    }

    /// Records a loss if the log shows that another disk has taken this one's place.
    pub(crate) fn note_replacement(&mut self) {
        if self.log.membership().member(self.id).is_some_and(|it| it.is_replaced_disk(self.hard.disk_state)) {
            let stored = self.disk_state().status;
            self.hard.disk_state.status = Status::Damaged;
            self.ending_loss = Some((stored, self.disk.write_for(&self.hard_to_store())));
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

    /// Queues a message. A real vote or `RequestVote` waits until the term and the vote are on disk.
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

    /// Queues a message behind a write whose only purpose is to test the disk. Replaces any queued message of the same
    /// kind for the same receiver.
    pub(crate) fn send_after_a_flush(&mut self, to: NodeId, body: Body) {
        self.outbox.retain(|(_, it)| it.to != to || discriminant(&it.body) != discriminant(&body));
        self.outbox.push((self.disk.rewrite(), self.message(to, body)));
    }

    /// Moves to `out` the queued messages that are `wanted` and whose writes are on disk.
    pub(crate) fn drain_outbox(&mut self, wanted: impl Fn(&Body) -> bool, out: &mut Vec<Message>) {
        let ready = self.outbox.extract_if(.., |(needs, it)| self.disk.has_completed(*needs) && wanted(&it.body));
        out.extend(ready.map(|(_, message)| message));
    }
}

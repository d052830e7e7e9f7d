//! The clock for key expiry, which follows a majority of the voters' wall clocks.
//!
//! Each [report](ClockReport) gives bounds on the sender's clock, as in NTP: the clock was read between the echoed
//! time and now. A clock whose bounds include this node's time counts as agreeing. So while this node and a majority
//! are right, the shard uses exactly this node's time. Otherwise the shard uses the median clock, to within the bounds.
//!
//! A leader that lacks some voters' reports may be unable to tell which clock is wrong. The leader then keeps a range:
//! new deadlines count from the later end, and keys expire by the earlier end. The [last known time](carried) narrows it.
//! A command that meets a deadline within a wide range is refused, and so is one that would count a lifetime from it.
//!
//! A silent voter's clock may have been set since its last report, so it outvotes nobody.
//!
//! Any other voter's clock may have been set since its last report too. So a clock that has just been set has no vote
//! until the others have reported again: it and another could have been wrong at different times, and look like a
//! majority. Meanwhile the leader keeps to the time on which a majority last agreed. A first report cannot show whether
//! its clock has just been set, so it is treated likewise.
//!
//! All bounds are offsets from this node's monotonic clock, and so jump with it. A long gap between two readings may be such a
//! jump. After one, a leader neither serves nor vouches for the time until a majority's reports show that it has passed.
//!
//! Even a majority may be wrong, as when clocks share a bad source. A step forward shows against the monotonic clock, and is
//! not believed until it is [confirmed](steps).

mod bounds;
mod carried;
mod confirming;
mod majority;
mod own;
mod peers;
mod short_lives;
mod steps;

use std::time::Duration;

use ed_raft::{Floor, NodeId, Replica, Term, Time, Vote};
use smallvec::SmallVec;

use self::bounds::ClockBounds;
pub(crate) use self::bounds::has_stepped;
use self::carried::Carried;
use self::majority::{Agreement, MajorityClock};
pub(crate) use self::own::OwnClock;
pub(super) use self::peers::ClockReport;
use self::peers::{HeardClock, Peers};
pub(super) use self::short_lives::{Mending, ShortLives};
use self::steps::{SteppedClock, without_steps};
use super::Now;
use crate::leases::{Exchange, UNSEEN_DRIFT_MS};

/// How long after a report was due its sender's clock still has a vote, unless a lease ends first.
const SILENCE: Duration = Duration::from_secs(1);

/// While all is well, a leader combines the clocks at most this often, and not after every message.
const CALM_FOR: Duration = Duration::from_millis(20);

/// A new leader does not wait for more clocks to narrow a range that is no wider than this.
const HARMLESS_DOUBT_MS: u64 = 100;

/// The longest time that a node's monotonic clock alone is trusted to have measured between two readings.
pub(crate) fn longest_gap(lease: Duration, heartbeat: Duration) -> Duration {
    lease.min(heartbeat + SILENCE).max(Duration::from_millis(edkv_store::TOLERATED_DOUBT_MS))
}

/// A range that contains the true Unix time, unless a majority of the clocks are wrong. The ends are usually equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct WallTime {
    /// A majority of the clocks have reached this time.
    pub earliest_ms: u64,
    /// A majority of the clocks have not passed this time.
    pub latest_ms: u64,
}

impl WallTime {
    /// Whether the ends are too far apart to show keys whose deadlines lie between them.
    pub(super) fn is_in_doubt(self) -> bool {
        self.latest_ms.saturating_sub(self.earliest_ms) > edkv_store::TOLERATED_DOUBT_MS
    }
}

/// One replica's knowledge of the time.
#[repr(C)]
pub(super) struct Clock {
    /// First, with the next field, as the only parts that most commands read.
    agreement: Agreement,
    /// A leader's later reading comes after a [gap](longest_gap). Only a majority's reports can then extend this.
    trusted_until: Time,
    own: OwnClock,
    peers: Peers,
    majority: MajorityClock,
    carried: Carried,
    /// The longest lease that this replica may be serving under. A lease outlasts a change to a shorter setting.
    longest_lease: Duration,
    longest_gap: Duration,
    gap_ended_at: Time,
    /// Since when this replica has been leading.
    leading_since: Option<Time>,
    is_awaited: bool,
    /// Set from a follower's leap until the other clocks have had their say. Meanwhile this leader vouches for no time, since it
    /// would have right clocks doubted if its own machine had been paused.
    has_heard_leap: bool,
    /// Set if the last review found nothing in doubt: that leader's last change of members, and when to review again.
    calm: Option<(Floor, Time)>,
}

impl Clock {
    pub(super) fn new(now: Now) -> Self {
        Self {
            agreement: Agreement::NONE,
            trusted_until: Time::ZERO,
            own: OwnClock::new(now),
            peers: Peers::default(),
            majority: MajorityClock::OWN,
            carried: Carried::UNKNOWN,
            longest_lease: Duration::ZERO,
            longest_gap: longest_gap(Duration::ZERO, Duration::ZERO),
            gap_ended_at: Time::ZERO,
            leading_since: None,
            is_awaited: false,
            has_heard_leap: false,
            calm: None,
        }
    }

    /// The clock of a child, whose members are on the same nodes.
    pub(super) fn for_child(&self) -> Self {
        let Self { own, carried, gap_ended_at, .. } = *self;
        Self { own, peers: self.peers.clone(), carried, gap_ended_at, ..Self::new(own.latest) }
    }

    /// See [`OwnClock::inherit_steps`].
    pub(super) fn inherit_steps(&mut self, node: OwnClock) {
        self.own.inherit_steps(node);
    }

    pub(super) fn prefetch_heap(&self) {
        self.peers.prefetch_heap();
    }

    #[inline(always)]
    pub(super) fn prefetch_for_command(this: *const Self) {
        ed_raft::prefetch_at(ed_raft::field!(this.agreement));
        ed_raft::prefetch_at(ed_raft::field!(this.trusted_until));
    }

    /// Call this with every input's time.
    pub(super) fn note_time(&mut self, now: Now) {
        self.note_gap(now);
        self.own.note_time(now, self.longest_lease);
    }

    fn note_gap(&mut self, now: Now) {
        if now.time - self.own.latest.time > self.longest_gap {
            self.carried.doubt_gap(self.own.latest, now);
            self.gap_ended_at = now.time;
        }
    }

    /// The latest reading passed to the replica.
    pub(super) fn latest(&self) -> Now {
        self.own.latest
    }

    /// Whether this is a new leader that must not serve yet, because it cannot tell the time.
    pub(super) fn is_awaited(&self) -> bool {
        self.is_awaited
    }

    /// Whether a leader must not serve at `now`, because its monotonic clock may have jumped.
    #[inline(always)]
    pub(super) fn may_have_jumped(&self, now: Now) -> bool {
        now.time > self.trusted_until && !mutant::on("trust-a-gap")
    }

    /// The time by which `replica` expires keys while it leads.
    #[inline(always)]
    pub(super) fn wall_time(&self, replica: &Replica, now: Now) -> WallTime {
        let own = WallTime { earliest_ms: now.unix_ms, latest_ms: now.unix_ms };
        debug_assert!(!self.agreement.holds(now) || own == self.weigh_clocks(replica, now), "an agreement is stale");
        if self.agreement.holds(now) { own } else { self.weigh_clocks(replica, now) }
    }

    /// The most doubt in which a lifetime may begin. The bounds on other clocks can leave a leader three leases of it.
    pub(super) fn doubt_for_lifetimes_ms(&self) -> u64 {
        edkv_store::TOLERATED_DOUBT_MS + 3 * self.longest_lease.as_millis() as u64
    }

    fn weigh_clocks(&self, replica: &Replica, now: Now) -> WallTime {
        let is_own = mutant::on("expire-by-the-own-clock");
        self.read(if is_own { MajorityClock::OWN } else { self.majority_at(replica, now) }, now)
    }

    /// The time from which the shard counts new deadlines, if `replica` or its leader knows a majority's clocks.
    pub(super) fn shard_time(&self, replica: &Replica, now: Now) -> Option<u64> {
        match replica.leader()? {
            leader if leader == replica.id() => {
                let majority = self.majority_at(replica, now);
                majority.has_majority.then(|| self.read(majority, now).latest_ms)
            }
            leader => {
                let clock = self.clock_of(leader)?;
                Some(clock.bounds.read_late(now).saturating_add(clock.doubt_ms?.1))
            }
        }
    }

    /// How far this node's wall clock is ahead of the shard's. `None` on a follower that has no report from its leader.
    pub(super) fn skew_ms(&self, replica: &Replica, now: Now) -> Option<i64> {
        let time = match replica.leader()? {
            leader if leader == replica.id() => self.wall_time(replica, now).latest_ms,
            leader => self.clock_of(leader)?.bounds.read(now),
        };
        Some(now.unix_ms.wrapping_sub(time) as i64)
    }

    /// This node's clocks, for a message to `member`.
    pub(super) fn report_for(&self, member: NodeId) -> ClockReport {
        let (now, WallTime { earliest_ms, latest_ms }) = (self.own.latest, self.read(self.majority, self.own.latest));
        let unix_ms = self.majority.corrected(now).max(earliest_ms).min(latest_ms);
        // Until the next review, a range that is not held counts this clock's vote, whatever the clock has been set to.
        let is_outdated = !self.majority.is_held && self.has_stepped_since_majority(now);
        let knows_the_time =
            self.majority.has_majority && !is_outdated && !self.has_heard_leap && !self.may_have_jumped(now);
        ClockReport {
            unix_ms,
            unconfirmed_ms: unix_ms.saturating_sub(now.unix_ms.saturating_sub(self.own.unconfirmed_ms)),
            is_checked: self.own.is_checked,
            correction_ms: unix_ms.wrapping_sub(now.unix_ms) as i64,
            sent_ms: now.monotonic_ms(),
            echo_ms: self.peers.echo_for(member),
            doubt_ms: knows_the_time.then(|| (unix_ms.saturating_sub(earliest_ms), latest_ms - unix_ms)),
        }
    }

    /// Whether `report` shows that both of its sender's clocks may have leapt ahead of this machine's. A leader calls this before
    /// [`Self::hear`].
    pub(super) fn look_for_leap(&mut self, sender: NodeId, report: ClockReport) -> bool {
        let (known, given) = (self.clock_of(sender), Now { unix_ms: report.unix_ms, ..self.own.latest });
        let may_have_leapt = known.is_none_or(|it| it.bounds.high < ClockBounds::of_own(given).low)
            && !self.peers.shows_step(sender, report, self.longest_lease);
        self.has_heard_leap |= may_have_leapt && known.is_some();
        may_have_leapt
    }

    /// Whether a follower's known clocks have leapt, and the others have yet to have their say.
    pub(super) fn has_heard_leap(&self) -> bool {
        self.has_heard_leap
    }

    /// Records a message's report, after the protocol has handled the message. Returns false if the report is stale.
    pub(super) fn hear(
        &mut self,
        replica: &Replica,
        now: Now,
        sender: NodeId,
        term: Term,
        report: ClockReport,
    ) -> bool {
        if self.peers.is_stale(replica, sender, term, report) {
            return false;
        }
        let (lease, is_following) = (replica.config().lease.max(self.longest_lease), replica.leader() == Some(sender));
        self.peers.record(now, lease, sender, term, report);
        self.heed(sender, now);
        let is_news = |it: HeardClock| it.first_at == it.at || it.stepped_at == Some(it.at) || it.unconfirmed_ms > 0;
        self.calm.take_if(|_| self.peers.clock_of(sender).is_some_and(is_news));
        // A follower gets reports only from its leader, so its reports from other members are stale.
        let is_current = |id, at| replica.membership().member(id).is_some() && !(is_following && now.time - at > lease);
        self.peers.retain(|id, at| id == sender || is_current(id, at));
        if is_following {
            self.follow(sender, now, lease, 0);
        }
        true
    }

    /// Records the clock of `member` from an `exchange` between the nodes. A node has no view of the shard's time, so
    /// the member's `last` report says how that differs from its node's. A step or a drift would have ended the ticket.
    pub(super) fn hear_node(&mut self, replica: &Replica, member: NodeId, last: ClockReport, exchange: &Exchange) {
        let (&Exchange { at, theirs, echo, unbroken_since, .. }, lease) =
            (exchange, replica.config().lease.max(self.longest_lease));
        self.note_gap(at);
        self.own.note_watched(at, unbroken_since);
        self.own.note_time(at, self.longest_lease);
        self.calm = None;
        // A thread may have made that report from a reading that is older than the ticket.
        if has_stepped(last.reading(), theirs, lease) {
            return;
        }
        let unix_ms = theirs.unix_ms.saturating_add_signed(last.correction_ms);
        let report = ClockReport { unix_ms, echo_ms: echo.map(|it| (it - Time::ZERO).as_millis() as u64), ..last };
        self.peers.record_watched(at, lease, member, report, unbroken_since);
        self.heed(member, at);
        if replica.leader() == Some(member) {
            self.follow(member, at, lease, UNSEEN_DRIFT_MS + echo.map_or(0, |it| (at.time - it).as_millis() as u64));
        }
    }

    /// A `member`'s clock that is ahead of the last known time, and has made no step, may be right: this machine may have been
    /// paused with its clocks.
    fn heed(&mut self, member: NodeId, now: Now) {
        if let Some(clock) = self.peers.clock_of(member).filter(|it| it.stepped_at.max(Some(it.at)) == Some(now.time)) {
            self.carried.make_room_for(now, clock.bounds.less(clock.unconfirmed_ms));
        }
    }

    /// Takes the shard's time from the `leader`, if its clock was measured just `now`, with `slack_ms` more doubt.
    fn follow(&mut self, leader: NodeId, now: Now, lease: Duration, slack_ms: u64) {
        if let Some(HeardClock { bounds, doubt_ms: Some((before, after)), .. }) =
            self.peers.clock_of(leader).filter(|it| it.at == now.time)
        {
            let bounds = bounds.lasting(Duration::ZERO, lease).widened(slack_ms);
            let at = |offset| now.monotonic_ms().saturating_add_signed(offset);
            let (earliest_ms, latest_ms) =
                (at(bounds.low).saturating_sub(before), at(bounds.high).saturating_add(after));
            self.carried = self.carried.succeeded_by(now, WallTime { earliest_ms, latest_ms });
            if self.own.latest.time - now.time > self.longest_gap {
                self.carried.doubt_gap(now, self.own.latest);
            }
            self.own.compare(now.time, WallTime { earliest_ms, latest_ms });
        }
    }

    /// Whether a leader knows a majority's time, and waits for no report.
    pub(super) fn is_settled(&self) -> bool {
        let MajorityClock { has_majority, is_held, awaits_reports, .. } = self.majority;
        has_majority && !is_held && !awaits_reports && !self.is_awaited
    }

    /// Recomputes the majority clock. Call this after every change of role, membership or reports.
    pub(super) fn review(&mut self, replica: &Replica) {
        let (now, lease, is_leading) = (self.own.latest, replica.config().lease, replica.leading().is_some());
        // A report that only confirms the last can wait, as if the network had delayed it.
        let is_calm =
            |(change, until)| now.time < until && lease <= self.longest_lease && replica.last_change() == Some(change);
        if self.calm.is_some_and(is_calm) && self.is_majority_current(now) {
            return;
        }
        self.longest_lease = if is_leading { self.longest_lease.max(lease) } else { lease };
        self.longest_gap = longest_gap(self.longest_lease, replica.config().heartbeat);
        self.leading_since = is_leading.then(|| self.leading_since.unwrap_or(now.time));
        self.majority = self.combine(replica, now);
        self.agreement = self.majority.agreement(self.longest_lease);
        let may_have_jumped = self.majority.may_span_a_jump || self.may_have_jumped(now);
        self.trusted_until = match is_leading && (self.majority.has_majority || !may_have_jumped) {
            true if replica.membership().majority() == 1 => Time::NEVER,
            true => now.time + self.longest_gap,
            false => Time::ZERO,
        };
        if self.majority.has_majority {
            let time = self.read(self.majority, now);
            // A vote from before a leap may be from before a pause of this machine, and so must not rule that leap out.
            if !(self.has_heard_leap && self.majority.awaits_reports) {
                self.carried.update(now, time);
            }
            self.own.compare(now.time, time);
        }
        self.is_awaited = self.awaits_first_clocks(replica);
        self.has_heard_leap &= is_leading && !self.is_settled();
        let MajorityClock { has_majority, is_held, awaits_reports, without_steps, .. } = self.majority;
        let is_plain = has_majority && !is_held && !awaits_reports && without_steps.is_none();
        let is_calm = is_plain
            && self.read(self.majority, now) == WallTime { earliest_ms: now.unix_ms, latest_ms: now.unix_ms }
            && replica.membership().leaver().is_none();
        self.calm =
            replica.last_change().filter(|_| is_calm).map(|change| (change, now.time + CALM_FOR.min(lease / 8)));
    }

    fn read(&self, majority: MajorityClock, now: Now) -> WallTime {
        let mut time = self.carried.narrow(now, majority.read(now));
        if majority.is_pair && time.earliest_ms < time.latest_ms {
            let reached_ms = self.carried.reached_beside(now, majority.earliest.read(now), majority.latest.read(now));
            time.earliest_ms = time.earliest_ms.max(reached_ms).min(time.latest_ms);
        }
        let confirmed_ms = majority.doubting_steps(now, time.earliest_ms);
        if confirmed_ms == time.earliest_ms {
            return time;
        }
        // A doubt about a step undoes no time that the shard had already reached.
        let reached_ms = self.carried.read(now).earliest_ms.min(time.earliest_ms);
        WallTime { earliest_ms: confirmed_ms.max(reached_ms), ..time }
    }

    /// The last measurement of a member's wall clock, with an allowance for drift.
    fn clock_of(&self, member: NodeId) -> Option<HeardClock> {
        let clock = self.peers.clock_of(member)?;
        Some(HeardClock { bounds: clock.bounds.lasting(self.own.latest.time - clock.at, self.longest_lease), ..clock })
    }

    /// Whether a new leader cannot tell which clock is wrong, and a late voter's reports may soon settle that. A deadline
    /// that it set now would stay late for good.
    fn awaits_first_clocks(&self, replica: &Replica) -> bool {
        // Only heartbeats bring reports meanwhile, and a clock may need three before it has a vote.
        let (now, config) = (self.own.latest, replica.config());
        let patience = config.lease.min(SILENCE + 3 * config.heartbeat);
        let MajorityClock { earliest, latest, awaits_reports, .. } = self.majority;
        let is_recent = |time: Option<Time>| time.is_some_and(|time| now.time - time < patience);
        // The last leader reported the majority's time, so its own wrong clock seems to have just been set.
        let is_awaited = |id| id != replica.id() && self.clock_of(id).is_none_or(|it| is_recent(it.stepped_at));
        is_recent(self.leading_since)
            && (awaits_reports || replica.membership().voters().any(|voter| is_awaited(voter.id)))
            && latest.read(now).saturating_sub(earliest.read(now)) > HARMLESS_DOUBT_MS
    }

    /// A command may be the first thing to run after a pause, in which clocks have lost their votes, or after this
    /// node's clock was set.
    fn majority_at(&self, replica: &Replica, now: Now) -> MajorityClock {
        if self.is_majority_current(now) { self.majority } else { self.combine(replica, now) }
    }

    fn is_majority_current(&self, now: Now) -> bool {
        now.time <= self.majority.good_until && !self.has_stepped_since_majority(now)
    }

    fn has_stepped_since_majority(&self, now: Now) -> bool {
        self.majority.own_when_heard.is_some_and(|then| has_stepped(then, now, self.longest_lease))
    }

    /// The members whose clocks vote: one for each vote. A move gives a zone two voters, whose clocks may share a bad source.
    fn voters(&self, replica: &Replica) -> SmallVec<[NodeId; 8]> {
        let membership = replica.membership();
        let freshness = |&id: &NodeId| (id == replica.id(), self.peers.clock_of(id).map(|it| it.since));
        let sharer = membership.sharers().map(|it| it.id).max_by_key(freshness);
        membership.voters().filter(|it| it.vote == Vote::Whole).map(|it| it.id).chain(sharer).collect()
    }

    /// Whether `count` of the other `voters` have been measured since the last gap, or have reported nearly every time that the
    /// `silent` clocks allow. A lease keeper's probes bring such reports, and no measurement.
    fn disproves_jump(&self, voters: &[NodeId], count: usize, silent: MajorityClock, now: Now) -> bool {
        let is_measured = |&&id: &&NodeId| self.peers.clock_of(id).is_some_and(|it| it.since >= self.gap_ended_at);
        let allowed_ms = now.monotonic_ms().saturating_add_signed(silent.earliest.high);
        (now.time - self.own.latest.time <= self.longest_gap && voters.iter().filter(is_measured).count() >= count)
            || allowed_ms.saturating_sub(self.peers.reached_by(voters, count)) <= self.longest_gap.as_millis() as u64
    }

    fn combine(&self, replica: &Replica, now: Now) -> MajorityClock {
        if replica.leading().is_none() {
            return MajorityClock::OWN;
        }
        let (own_clock, reading, now) = (self.own.with_step(now, self.longest_lease), now, now.time);
        let (voters, me) = (self.voters(replica), replica.id());
        let (own, majority) = (voters.contains(&me), replica.membership().majority());
        let others = voters.iter().filter(|&&id| id != me);
        let known: SmallVec<[_; 4]> = others.filter_map(|&id| self.clock_of(id)).collect();
        let known = known.iter().copied();
        let (lease, silence) = (self.longest_lease, replica.config().heartbeat + SILENCE);
        let votes_until = |clock: &HeardClock| (clock.at + lease).min(clock.since + silence);
        let heard = known.clone().filter(|clock| now <= votes_until(clock));
        // The bounds on a silent clock allow for only one more lease of drift.
        let if_silent = known.clone().next().map_or(Time::NEVER, |_| self.own.latest.time + lease);
        let good_until = heard.clone().map(|clock| votes_until(&clock)).min().unwrap_or(if_silent);

        // The report that showed a step is itself from before `stepped_at`.
        let reports_before = |time: Option<Time>| heard.clone().filter(move |it| Some(it.since) <= time).count();
        let is_settled = |it: &HeardClock| {
            let set_by = it.stepped_at.max(Some(it.first_at));
            reports_before(set_by) == usize::from(Some(it.since) <= set_by)
        };
        let own_is_settled = own_clock.stepped_at.is_none() || reports_before(own_clock.stepped_at) == 0;
        let awaits_reports = !heard.clone().all(|it| is_settled(&it));
        let last = MajorityClock { awaits_reports, ..self.majority };
        if (awaits_reports || !own_is_settled)
            && !self.may_have_jumped(reading)
            && let Some(then) = last.own_when_heard.filter(|_| last.has_majority && now <= last.good_until)
        {
            return if own_is_settled || last.is_held { last } else { last.held(then, now, lease) };
        }
        let settled = heard.clone().filter(is_settled).map(|it| it.bounds);
        let own_bounds = (own && own_is_settled).then(|| ClockBounds::of_own(reading).lasting(Duration::ZERO, lease));
        let is_everyone = settled.clone().chain(own_bounds).count() == voters.len();
        // Only a minority may be wrong. So each clock that is known to be wrong leaves one fewer to outvote.
        let is_wrong = |it: &ClockBounds| self.carried.rules_out(reading, *it);
        let wrong = settled.clone().chain(own_bounds).filter(is_wrong).count();
        let mut clock = if !is_everyone && (1..=voters.len().saturating_sub(majority)).contains(&wrong) {
            let is_own_right = own_bounds.is_some_and(|it| !is_wrong(&it));
            MajorityClock::of(is_own_right, settled.filter(|it| !is_wrong(it)), majority - wrong)
        } else {
            MajorityClock::of(own_bounds.is_some(), settled, majority)
        };
        // A long lease outlasts the reports that came with it. Every clock must then agree, so each can only add life.
        let mut own_when_heard = Some(self.own.latest);
        if !clock.has_majority {
            own_when_heard = self.majority.own_when_heard;
            let all = known.clone().count() + usize::from(own);
            clock = MajorityClock::of(own, known.clone().map(|it| it.bounds), all.max(majority));
            // The silent clocks may have been wrong when they were heard, and this one may have gone wrong since. But
            // they were not all wrong at once, so this clock as it stood then must agree too.
            if let Some(then) = own_when_heard.filter(|_| own)
                && let Some(bounds) = ClockBounds::measure(then.unix_ms, then.monotonic_ms(), then, lease)
            {
                let bounds = bounds.lasting(now - then.time, lease);
                clock.earliest.high = clock.earliest.high.min(bounds.high);
                clock.latest.low = clock.latest.low.max(bounds.low);
            }
            // A clock that is behind can hide a jump until it is set. So bounds from before a gap need the proof each time.
            // A measurement that began shortly before the gap's end, and perhaps ended it, spans no jump.
            let predates_gap = |it: HeardClock| it.since + self.longest_gap < self.gap_ended_at;
            let may_have_jumped = self.may_have_jumped(reading) || known.clone().any(predates_gap);
            if may_have_jumped && !self.disproves_jump(&voters, majority - usize::from(own), clock, reading) {
                (clock.has_majority, clock.may_span_a_jump, clock.earliest) = (false, true, ClockBounds::UNKNOWN);
            }
        }
        let clocks = known.map(SteppedClock::heard).chain([SteppedClock::own(own_clock, reading, lease, own)]);
        clock.without_steps = without_steps(clocks, majority, is_everyone);
        MajorityClock { at_ms: self.own.latest.monotonic_ms(), good_until, own_when_heard, awaits_reports, ..clock }
    }
}

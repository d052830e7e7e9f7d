//! The rule of health: when a leader that keeps its lease must resign all the same.
//!
//! Lease probes keep a leader in place however long its entries wait. In an overload that is right, because an election
//! would lose writes and mend nothing. **Only a lack of progress costs a write.** Slowness costs at most the lead:
//!
//! | For a whole deadline | The leader | Lost |
//! |---|---|---|
//! | An entry has waited, and no new bytes have reached any voter | resigns at once | Its tail |
//! | An entry has waited, and less than a batch has reached the voters | finishes its tail, and resigns | Nothing |
//! | An entry has waited, and for two leases more, on links that are [narrow](NARROW_BATCHES_A_LEASE) | finishes its tail, and resigns | Nothing |
//! | An entry, or writers in all, have waited for the leader's own disk, or there has been no lease | finishes its tail, and resigns | Nothing |
//!
//! A leader resigns for its links only if a follower's have passed a [check](crate::link_check). Time counts only while the
//! followers could do better, so it stands still while they are busy or too few.
//!
//! [`Health`] takes [observations](Observation) and returns a [verdict](Verdict). It affects only the choice of leader.

use std::collections::VecDeque;
use std::time::Duration;

use crate::{Config, Index, Time};

const QUESTIONS_IN_A_LEASE: u32 = 4;
/// The deadline, in leases. Writes then resume within 15 leases of a fault that stops them.
const DEADLINE: u32 = 8;
/// The last part of the deadline, in which the leader asks for reports.
const COUNTED: u32 = 5;
/// The counted part for a leader [on trial](Observation::is_on_trial), whose shard has used up most of its 15 leases.
const COUNTED_ON_TRIAL: u32 = 3;
/// The same, for one that has followed a stall, and has neither settled nor kept its lease.
const COUNTED_WITHOUT_A_LEASE: u32 = 2;
/// Links that have carried bytes during an inquiry may pause for this many leases, as a congested connection does.
const LONGEST_PAUSE: u32 = 11;
/// The followers check their links so many leases before a resignation is due.
const CHALLENGED: u32 = 2;
/// For how many leases a follower's word that its links have passed holds.
const OUTDONE: u32 = 4;
/// A leader whose oldest entry has waited for this many leases finishes its tail, and then lets another try.
const LEASES_FOR_A_SLOW_TAIL: u32 = 32;
/// The same on *narrow* links, which (below) have carried under so many batches a lease: 790 kB a second by default.
/// An even overload on links of 1 MB a second looks the same but for the rate, and an election would not mend that.
const LEASES_FOR_A_NARROW_LINK: u32 = 10;
const NARROW_BATCHES_A_LEASE: f64 = 0.6;

/// What a leader sees at one tick.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Observation {
    pub(crate) last: Index,
    pub(crate) commit: Index,
    /// The last index on the leader's own disk.
    pub(crate) flushed: Index,
    /// See [`Hints::note_disk_wait`](crate::Hints::note_disk_wait).
    pub(crate) disk_wait: Duration,
    /// Whether the leader's own disk is a whole window behind, so that writers wait.
    pub(crate) is_disk_behind: bool,
    pub(crate) has_lease: bool,
    pub(crate) is_settled: bool,
    /// The leader has just replaced a stalled one, so its shard's writes have been waiting for a deadline already.
    pub(crate) follows_a_stall: bool,
    /// Whether the term is being handed over or closed, and so will end with its tail anyway.
    pub(crate) is_ending: bool,
    /// `Some` while the leader [is asking](Health::is_asking).
    pub(crate) followers: Option<Followers>,
}

impl Observation {
    /// Whether the leader may have the same fault as the one before.
    fn is_on_trial(&self) -> bool {
        self.follows_a_stall || !self.is_settled
    }
}

/// What the followers' reports show.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Followers {
    /// Whether they could elect a leader among themselves, and store its entries promptly.
    pub(crate) could_take_over: bool,
    /// Whether a quorum holds all that it was sent, so that the links wait for its disks.
    pub(crate) are_flushing: bool,
    /// When the first report came, and (below) the last that showed new bytes at a voter. By [`Health::clock`].
    pub(crate) reported_at: Option<Time>,
    pub(crate) moved_at: Option<Time>,
    /// Whether some voter has reported twice. A first report is only a total, and shows neither bytes nor their lack.
    pub(crate) is_measured: bool,
    /// The bytes that have reached the voters in this inquiry.
    pub(crate) moved: u64,
}

impl Followers {
    /// How much longer a tail that has waited for `wait` may take, if the links have been narrow throughout the inquiry.
    fn until_narrow(self, config: &Config, clock: Time, wait: Duration) -> Duration {
        let (lease, watched) = (config.lease, self.reported_at.map_or(Duration::ZERO, |at| clock - at));
        let least = config.batch_bytes as f64 * NARROW_BATCHES_A_LEASE * watched.div_duration_f64(lease);
        let left =
            (lease * LEASES_FOR_A_NARROW_LINK).saturating_sub(wait).max((lease * COUNTED).saturating_sub(watched));
        if (self.moved as f64) < least { left } else { Duration::MAX }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Verdict {
    #[default]
    Lead,
    /// Refuse writes, and resign once the tail has committed.
    Finish,
    /// Resign now.
    Resign,
}

/// The health of one term's leader.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Health {
    /// The time that counts against the links. It stands still while they are not to blame.
    clock: Time,
    reviewed_at: Time,
    /// By `clock`.
    commit: Wait,
    /// These two are in real time, so that slow disks on the followers show.
    flush: Wait,
    followers_flush: Wait,
    /// For how much longer writers have waited for the leader's disk alone than they have not.
    writers_wait: Duration,
    /// When the leader last had a lease, or else was elected.
    leased_at: Time,
    /// When the followers were last no better than the leader's disk.
    followers_slow_at: Time,
    inquiry: Option<Inquiry>,
    /// Set when a small tail has crawled through. The next tail's wait is part of the same outage, and is counted at once.
    suspect_until: Time,
    /// How long the settle entry crawled, and its index. That commit ends no client's wait, so a trial goes on from there.
    slow_settle: Option<(Duration, Index)>,
    /// A verdict stands, even if the disk has since advanced a little.
    verdict: Verdict,
}

/// A period in which something is late.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Inquiry {
    /// The two parts of its deadline.
    lead_in: Duration,
    counted: Duration,
    first_commit: Index,
    next_question: Time,
    /// When the last batch's worth of bytes had arrived, by the links' clock, and [`Followers::moved`] then.
    batch: (Time, u64),
    /// Whether no batch has arrived for a lease, and (below) no byte for most of the time allowed.
    is_crawling: bool,
    is_stuck: bool,
    contest: Contest,
}

/// Whether a follower's links have passed their check. In real time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Contest {
    /// Set while the leader challenges its followers.
    is_open: bool,
    outdone_until: Time,
    /// A follower must pass for as long as none did, up to a deadline. A fault that all links share may end
    /// sooner for one of them.
    doubt: Duration,
}

impl Contest {
    fn advance(&mut self, now: Time, elapsed: Duration, lease: Duration) {
        self.doubt = match self.is_open && now >= self.outdone_until {
            true => (self.doubt + elapsed).min(lease * DEADLINE),
            false => self.doubt.saturating_sub(elapsed),
        };
    }

    fn is_lost(&self, now: Time) -> bool {
        (now < self.outdone_until && self.doubt.is_zero()) || mutant::on("resign-without-a-better-follower")
    }
}

/// Measures how long entries wait for the commit index, or for the leader's disk. Holds samples of the last index and
/// their times, oldest first. With a single sample, each small advance would restart the measurement.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Wait(VecDeque<(Index, Time)>);

impl Wait {
    /// Returns the age of the oldest unreached sample. Samples are half a lease apart, and cover two deadlines.
    fn update(&mut self, now: Time, lease: Duration, reached: Index, last: Index) -> Duration {
        while self.0.pop_front_if(|(goal, _)| *goal <= reached).is_some() {}
        let is_due = self.0.back().is_none_or(|&(goal, since)| goal < last && now - since >= lease / 2);
        if is_due && reached < last && self.0.len() as u32 <= 4 * DEADLINE {
            self.0.push_back((last, now));
        }
        self.0.front().map_or(Duration::ZERO, |&(_, since)| now - since)
    }
}

impl Health {
    pub(crate) fn new(elected_at: Time) -> Self {
        Self { clock: elected_at, reviewed_at: elected_at, leased_at: elected_at, ..Self::default() }
    }

    pub(crate) fn prefetch_queues(&self) {
        [&self.commit, &self.flush, &self.followers_flush].iter().for_each(|it| crate::prefetch::prefetch_queue(&it.0));
    }

    pub(crate) fn review(&mut self, now: Time, config: &Config, seen: Observation) -> Verdict {
        let lease = config.lease;
        let elapsed = self.advance_clock(now, lease, seen.followers);
        // A lease may have lapsed behind the leader's own entries. It then has a little time to return after they have gone.
        let grace = if seen.has_lease { Duration::ZERO } else { lease * (DEADLINE - 2) };
        if seen.has_lease || seen.commit < seen.last {
            self.leased_at = self.leased_at.max(now.before(grace));
        }
        let commit_wait = self.commit.update(self.clock, lease, seen.commit, seen.last);
        let flush_wait = self.flush.update(now, lease, seen.flushed, seen.last).max(seen.disk_wait);
        // A disk that flushes just within each deadline would otherwise hold the writers for most of the time, for good.
        self.writers_wait = match seen.is_disk_behind && seen.commit == seen.last && flush_wait >= lease {
            true => (self.writers_wait + elapsed).min(lease * 2 * DEADLINE),
            false => self.writers_wait.saturating_sub(elapsed),
        };
        let flush_wait = flush_wait.max(self.writers_wait);
        let followers_wait = self.followers_flush.update(now, lease, seen.commit, seen.last);
        let (lease_wait, late) = (now - self.leased_at, lease * (DEADLINE - COUNTED));
        self.slow_settle.take_if(|(_, settle)| seen.commit > *settle);
        let is_suspect = seen.is_on_trial() || now < self.suspect_until;
        let lead_in = self.inquiry.map_or(if is_suspect { lease / 2 } else { late }, |it| it.lead_in);
        if commit_wait < lead_in && flush_wait.max(lease_wait) < late {
            if self.inquiry.take().is_some_and(|it| it.is_crawling) {
                self.suspect_until = now + lease * DEADLINE;
            }
            return self.verdict;
        }

        let counted = self.counted_part(lease, seen);
        self.inquiry.get_or_insert(Inquiry {
            lead_in,
            counted,
            first_commit: seen.commit,
            next_question: now,
            batch: (self.clock, 0),
            is_crawling: false,
            is_stuck: false,
            contest: Contest::default(),
        });
        let Some(followers) = seen.followers else { return self.verdict };
        if (followers_wait >= late || !followers.could_take_over) && !mutant::on("resign-when-all-are-slow") {
            self.followers_slow_at = now;
        }
        let has_disk_hung = flush_wait >= lease * DEADLINE
            && now - self.followers_slow_at >= lease * COUNTED
            && !mutant::on("lead-on-with-a-hung-disk");
        let has_no_lease = lease_wait >= lease * DEADLINE && followers.could_take_over;
        let own = if has_disk_hung || has_no_lease { Verdict::Finish } else { Verdict::Lead };
        self.verdict = self.verdict.max(own).max(self.judge_links(config, seen, followers, commit_wait));
        self.verdict
    }

    fn counted_part(&self, lease: Duration, seen: Observation) -> Duration {
        let used = self.slow_settle.filter(|_| seen.is_settled).map_or(Duration::ZERO, |(wait, _)| wait);
        if seen.is_on_trial() {
            (lease * COUNTED_ON_TRIAL).saturating_sub(used).max(lease / 2)
        } else {
            lease * COUNTED
        }
    }

    /// A host that has not ticked has sent nothing either, so a long gap counts as one lease. Returns the time that counts.
    fn advance_clock(&mut self, now: Time, lease: Duration, followers: Option<Followers>) -> Duration {
        let elapsed = (now - self.reviewed_at).min(lease);
        self.inquiry.iter_mut().for_each(|it| it.contest.advance(now, elapsed, lease));
        if followers.is_none_or(|it| it.could_take_over && !it.are_flushing) || mutant::on("resign-when-all-are-slow") {
            self.clock = self.clock + elapsed;
        }
        self.reviewed_at = self.reviewed_at.max(now);
        elapsed
    }

    /// `wait` is the age of the oldest entry that has not committed.
    fn judge_links(&mut self, config: &Config, seen: Observation, followers: Followers, wait: Duration) -> Verdict {
        let Some(inquiry) = &mut self.inquiry else { return Verdict::Lead };
        let (lease, clock) = (config.lease, self.clock);
        if followers.moved.saturating_sub(inquiry.batch.1) >= config.batch_bytes {
            inquiry.batch = (clock, followers.moved);
        }
        inquiry.is_crawling = clock - inquiry.batch.0 >= lease && wait >= lease;
        if seen.follows_a_stall && !seen.is_settled {
            self.slow_settle = inquiry.is_crawling.then_some((wait, seen.last));
        }

        // Such a leader has no write to lose, and its release must wait behind every probe that it goes on sending.
        let is_choked = seen.follows_a_stall && !seen.is_settled && !seen.has_lease;
        let counted = if is_choked { inquiry.counted.min(lease * COUNTED_WITHOUT_A_LEASE) } else { inquiry.counted };
        let left = |allowed: Duration, spent: Duration| allowed.saturating_sub(spent);
        let until_late = left(inquiry.lead_in + counted, wait);
        // A shard whose writes have waited already has time for a long pause only once its bytes have flowed for as long.
        let flowed = followers.moved_at.zip(followers.reported_at).map_or(Duration::ZERO, |(last, first)| last - first);
        let is_hurried = inquiry.lead_in < lease && seen.commit == inquiry.first_commit;
        let pause = (lease * LONGEST_PAUSE).min(if is_hurried { lease * COUNTED + flowed } else { Duration::MAX });
        let until_stuck = until_late.max(match followers.moved_at {
            Some(at) if !mutant::on("give-up-a-moving-tail") => left(pause, clock - at),
            // A time with no reports is not a time with no bytes.
            _ => left(counted, followers.reported_at.map_or(Duration::ZERO, |at| clock - at + lease / 2)),
        });
        // A tail that commits piece by piece is only a backlog, which flow control will not let grow so long again. But it cannot
        // send less than one write, and on a link that crawls, that may be as slow.
        let may_recur = seen.commit == inquiry.first_commit || inquiry.is_crawling;
        let until_slow = match inquiry.batch.0 {
            _ if seen.is_ending || self.verdict != Verdict::Lead => Duration::MAX,
            _ if may_recur && wait >= lease * LEASES_FOR_A_SLOW_TAIL => Duration::ZERO,
            at => until_late.max(left(inquiry.counted, clock - at)).min(followers.until_narrow(config, clock, wait)),
        };
        let is_stuck = until_stuck <= lease * CHALLENGED;
        if !std::mem::replace(&mut inquiry.is_stuck, is_stuck) && is_stuck {
            // An earlier pass was of a smaller check.
            inquiry.contest.outdone_until = Time::ZERO;
        }
        // A host may give challenges a way of their own, and then only they bring reports.
        let until_due = if followers.moved_at.is_some() { until_stuck.min(until_slow) } else { until_late };
        let is_near = until_due <= lease * CHALLENGED;
        inquiry.contest.is_open = is_near && followers.could_take_over;
        match inquiry.contest.is_lost(self.reviewed_at) && !mutant::on("lead-on-while-lease-probes-pass") {
            true if until_stuck.is_zero() && followers.is_measured => Verdict::Resign,
            true if until_stuck.is_zero() => Verdict::Lead,
            true if until_slow.is_zero() => Verdict::Finish,
            _ => Verdict::Lead,
        }
    }

    /// If the leader wants to know that a follower's links pass their check: whether its own seem to carry nothing.
    pub(crate) fn challenges(&self) -> Option<bool> {
        self.inquiry.filter(|it| it.contest.is_open).map(|it| it.is_stuck)
    }

    /// Whether the links have carried no batch for a lease, or seem to carry nothing.
    pub(crate) fn may_be_stuck(&self) -> bool {
        self.inquiry.is_some_and(|it| it.is_crawling || it.is_stuck)
    }

    /// Notes that a follower's links do. The follower says so again at each question, but questions can be delayed.
    pub(crate) fn note_outdone(&mut self, now: Time, lease: Duration) {
        self.inquiry.iter_mut().for_each(|it| it.contest.outdone_until = now + lease * OUTDONE);
    }

    /// Whether a follower has lately said so.
    pub(crate) fn is_outdone(&self, now: Time) -> bool {
        self.inquiry.is_some_and(|it| now < it.contest.outdone_until)
    }

    /// Whether nothing moves, and a follower's links are beyond doubt better. The leader then waits only for its deadline.
    pub(crate) fn has_lost_contest(&self, now: Time) -> bool {
        self.inquiry.is_some_and(|it| it.is_stuck && it.contest.is_lost(now))
    }

    /// Whether the leader is finishing a tail that crawls.
    pub(crate) fn is_finishing_slowly(&self) -> bool {
        self.verdict == Verdict::Finish && self.inquiry.is_some_and(|it| it.is_crawling)
    }

    /// Notes that a write has been held back for so long. Its wait to commit is then part of the same outage.
    pub(crate) fn note_link_wait(&mut self, now: Time, wait: Duration, lease: Duration) {
        if wait >= lease * (DEADLINE - COUNTED) {
            self.suspect_until = self.suspect_until.max(now + lease * 2);
        }
    }

    /// Takes over a verdict that was reached on the same links.
    pub(crate) fn finish(&mut self) {
        self.verdict = self.verdict.max(Verdict::Finish);
    }

    /// Notes a lease that no tick has seen, because the leader slept.
    pub(crate) fn note_lease(&mut self, at: Time) {
        self.leased_at = self.leased_at.max(at);
    }

    /// Whether nothing is late, so that no review is needed.
    pub(crate) fn is_untroubled(&self) -> bool {
        self.inquiry.is_none() && self.verdict == Verdict::Lead
    }

    pub(crate) fn verdict(&self) -> Verdict {
        self.verdict
    }

    #[inline(always)]
    pub(crate) fn prefetch_verdict(this: *const Self) {
        crate::prefetch_at(crate::field!(this.verdict));
    }

    /// The links' clock, by which to date the followers' reports.
    pub(crate) fn clock(&self) -> Time {
        self.clock
    }

    /// Whether the leader asks its followers for reports.
    pub(crate) fn is_asking(&self) -> bool {
        self.inquiry.is_some()
    }

    /// How long the oldest uncommitted entries have waited for the links.
    pub(crate) fn wait(&self) -> Duration {
        self.commit.0.front().map_or(Duration::ZERO, |&(_, since)| self.clock - since)
    }

    /// Whether to ask the followers for reports now.
    pub(crate) fn take_question(&mut self, now: Time, lease: Duration) -> bool {
        let inquiry = self.inquiry.as_mut().filter(|it| now >= it.next_question);
        inquiry.map(|it| it.next_question = now + lease / QUESTIONS_IN_A_LEASE).is_some()
    }
}

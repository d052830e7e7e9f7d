//! The rule of health: when a leader that keeps its lease must resign all the same.
//!
//! Lease probes keep a leader in place however long its entries wait. In an overload that is right, because an election
//! would lose writes and mend nothing. So there is one deadline, and only a fault can miss it:
//!
//! | For the whole deadline | The leader | Lost |
//! |---|---|---|
//! | An entry has waited, and the links have carried less than a *crawl* | resigns at once | Its tail |
//! | An entry, or writers in all, have waited for the leader's own disk, or there has been no lease | finishes its tail, and resigns | Nothing |
//!
//! A crawl is one batch in four leases: 320 KiB a second by default. A tail that crosses any faster is never given up.
//! A leader resigns for its links only if a follower has [shown](crate::link_test) that its own are much better.
//! Time counts only while the followers could do better, so it stands still while they are busy or too few.
//!
//! [`Health`] takes [observations](Observation) and returns a [verdict](Verdict). It affects only the choice of leader.

use std::collections::VecDeque;
use std::time::Duration;

use crate::{Config, Index, Time};

/// A crawl is one batch in this many leases.
const CRAWL_LEASES: u32 = 4;
pub(crate) const QUESTIONS_IN_A_LEASE: u32 = 4;
/// The deadline, in leases. Writes then resume within 15 leases of a fault.
const DEADLINE: u32 = 8;
/// The last part of the deadline, in which the leader asks for reports and counts the bytes that arrive.
const COUNTED: u32 = 5;
/// The last fraction of that, in which a very slow leader already has its followers test their links.
const CHALLENGED: f64 = 0.4;
/// For how many leases a follower's word that its links are better holds.
const OUTDONE: u32 = 4;
/// The counted part for a leader [on trial](Observation::is_on_trial), whose shard has used up most of its 15 leases.
const COUNTED_ON_TRIAL: u32 = 3;
/// The same, for one that has followed a stall, and has neither settled nor kept its lease.
const COUNTED_WITHOUT_A_LEASE: u32 = 2;
/// A tail that has been moving may take this many deadlines at less than `AMPLE_CRAWLS`. Its leader finishes it, and then
/// lets another try. A follower that the quorum needs has one deadline more to catch up, if it moves at all.
const DEADLINES_FOR_A_SLOW_TAIL: u32 = 4;
const AMPLE_CRAWLS: u64 = 5;

/// What a leader sees at one tick.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Observation {
    pub(crate) last: Index,
    pub(crate) commit: Index,
    /// The last index on the leader's own disk.
    pub(crate) flushed: Index,
    /// See [`Replica::note_disk_wait`](crate::Replica::note_disk_wait).
    pub(crate) disk_wait: Duration,
    /// Whether the leader's own disk is a whole window behind, so that writers wait.
    pub(crate) is_disk_behind: bool,
    pub(crate) has_lease: bool,
    pub(crate) is_settled: bool,
    /// The leader has just replaced a stalled one, so its shard's writes have been waiting for a deadline already.
    pub(crate) follows_a_stall: bool,
    /// Whether the term is being handed over or closed. Planned work keeps a tail that moves at all.
    pub(crate) is_ending: bool,
    /// `Some` while the leader [is asking](Health::counted_since).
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
    /// The bytes that have reached a quorum since [`Health::counted_since`].
    pub(crate) moved: u64,
    /// Set if the commit waits only for followers that are catching up, and those get bytes: the number of terms since
    /// the last commit.
    pub(crate) catching_up_for: Option<u64>,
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
    /// By the links' clock, as is `pause_until`.
    began: Time,
    /// The two parts of its deadline.
    lead_in: Duration,
    counted: Duration,
    first_commit: Index,
    next_question: Time,
    is_crawling: bool,
    /// Links that have just carried a commit get longer: a congested connection can pause.
    pause_until: Time,
    contest: Contest,
}

/// Whether a follower's links are better than the leader's. In real time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Contest {
    /// In bytes a lease. Set while the leader challenges its followers.
    rate_to_beat: Option<u64>,
    outdone_until: Time,
    /// A follower must be better for as long as none was, up to a deadline. A fault that all links share may end
    /// sooner for one of them.
    doubt: Duration,
}

impl Contest {
    fn advance(&mut self, now: Time, elapsed: Duration, lease: Duration) {
        self.doubt = match self.rate_to_beat {
            Some(_) if now >= self.outdone_until => (self.doubt + elapsed).min(lease * DEADLINE),
            _ => self.doubt.saturating_sub(elapsed),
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
            self.leased_at = self.leased_at.max(Time::ZERO + (now - Time::ZERO).saturating_sub(grace));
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
            began: self.clock,
            lead_in,
            counted,
            first_commit: seen.commit,
            next_question: now,
            is_crawling: false,
            pause_until: Time::ZERO,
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

    fn judge_links(&mut self, config: &Config, seen: Observation, followers: Followers, wait: Duration) -> Verdict {
        let Some(inquiry) = &mut self.inquiry else { return Verdict::Lead };
        let (lease, spent) = (config.lease, (self.clock - inquiry.began).min(inquiry.counted));
        let crawl = config.batch_bytes.saturating_mul(COUNTED.into()) / u64::from(CRAWL_LEASES);
        let crawl = if seen.is_ending { config.min_progress_bytes() } else { crawl };
        let bar = crawl as f64 * spent.div_duration_f64(lease * COUNTED);
        let is_slow = (followers.moved as f64) < bar;
        inquiry.is_crawling = is_slow && spent >= lease && wait >= spent;
        if seen.follows_a_stall && !seen.is_settled {
            self.slow_settle = is_slow.then_some((wait, seen.last));
        }
        if followers.moved >= crawl && seen.commit > inquiry.first_commit {
            inquiry.pause_until = self.clock + lease * (COUNTED + 1);
        }
        // Such a leader has no write to lose, and its release must wait behind every probe that it goes on sending.
        let is_choked = seen.follows_a_stall && !seen.is_settled && !seen.has_lease;
        let counted = if is_choked { inquiry.counted.min(lease * COUNTED_WITHOUT_A_LEASE) } else { inquiry.counted };
        let patience = match followers.catching_up_for {
            // The next leader would begin the snapshot again. The doubling lets some leader finish, however slow it is.
            Some(terms) => lease * ((DEADLINE * (DEADLINES_FOR_A_SLOW_TAIL + 1)) << terms.min(16)),
            None => counted + inquiry.lead_in,
        };
        let is_narrow = followers.moved < crawl.saturating_mul(AMPLE_CRAWLS) && followers.catching_up_for.is_none();
        // A tail that commits piece by piece is only a backlog, which flow control will not let grow so long again.
        let is_stuck = seen.commit == inquiry.first_commit;
        // A test can delay the followers' responses, and so cause the crawl that it is to explain. So the bytes must be
        // too few before any test begins: far too few, if part of their period is still to come.
        let part = spent.div_duration_f64(counted).min(1.0);
        let is_near = is_slow && wait >= spent && wait + counted.mul_f64(CHALLENGED) >= patience;
        let is_hopeless = is_near && part >= 1.0 - CHALLENGED && (followers.moved as f64) < bar * part * part;
        inquiry.contest.rate_to_beat = (is_hopeless && followers.could_take_over)
            .then(|| (followers.moved as f64 * lease.div_duration_f64(spent)) as u64);
        let is_due = is_slow && spent >= counted && wait >= patience && self.clock >= inquiry.pause_until;
        if is_due && inquiry.contest.is_lost(self.reviewed_at) && !mutant::on("lead-on-while-lease-probes-pass") {
            return Verdict::Resign;
        }
        let is_too_long = is_narrow && is_stuck && !is_slow && wait >= lease * DEADLINE * DEADLINES_FOR_A_SLOW_TAIL;
        if is_too_long { Verdict::Finish } else { Verdict::Lead }
    }

    /// The bytes that the links carry in a lease, if the leader wants to know whether a follower's are better.
    pub(crate) fn rate_to_beat(&self) -> Option<u64> {
        self.inquiry?.contest.rate_to_beat
    }

    /// Notes that a follower's links are. The follower says so again at each question, but questions can be delayed.
    pub(crate) fn note_outdone(&mut self, now: Time, lease: Duration) {
        self.inquiry.iter_mut().for_each(|it| it.contest.outdone_until = now + lease * OUTDONE);
    }

    /// Whether a follower has lately said so.
    pub(crate) fn is_outdone(&self, now: Time) -> bool {
        self.inquiry.is_some_and(|it| now < it.contest.outdone_until)
    }

    /// Whether the links crawl, and a follower's are beyond doubt better. The leader then waits only for its deadline.
    pub(crate) fn has_lost_contest(&self, now: Time) -> bool {
        self.inquiry.is_some_and(|it| it.is_crawling && it.contest.is_lost(now))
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

    /// While the leader asks for reports: the time of that clock from which bytes count.
    pub(crate) fn counted_since(&self) -> Option<Time> {
        self.inquiry.map(|it| it.began + (self.clock - it.began).saturating_sub(it.counted))
    }

    /// The last index of the oldest entries that wait to commit.
    pub(crate) fn oldest_waiting(&self) -> Option<Index> {
        self.commit.0.front().map(|&(index, _)| index)
    }

    /// How long those have waited for the links.
    pub(crate) fn wait(&self) -> Duration {
        self.commit.0.front().map_or(Duration::ZERO, |&(_, since)| self.clock - since)
    }

    /// Whether to ask the followers for reports now.
    pub(crate) fn take_question(&mut self, now: Time, lease: Duration) -> bool {
        let inquiry = self.inquiry.as_mut().filter(|it| now >= it.next_question);
        inquiry.map(|it| it.next_question = now + lease / QUESTIONS_IN_A_LEASE).is_some()
    }
}

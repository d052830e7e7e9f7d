//! How many of a node's event loops are in use.
//!
//! Waking a thread costs more than a put does, each loop sends packets of its own, and a shard that two loops use moves
//! between their caches. So each kind of work has a pool, which uses as few loops as will do, and the others sleep.

use std::time::Duration;

use ed_raft::Time;

use super::tuning::{
    BATCH_INTERVAL, COST_OF_A_THREAD, REPLICATING, SCALE_DOWN_AFTER, SLEEPLESS, TARGET_UTILIZATION, WARY_FOR,
};

/// The share of its time that a thread has worked, over about its last three reports.
#[derive(Clone, Copy, Debug, Default)]
pub struct Utilization {
    share: f32,
    at: Time,
}

impl Utilization {
    const MEMORY: Duration = Scaler::REPORT_EVERY.saturating_mul(3);

    /// The utilization after a period that ended at `now`, in which the thread worked for `share` of the time.
    pub fn followed_by(self, share: f32, now: Time) -> Self {
        let kept = (-(now - self.at).div_duration_f32(Self::MEMORY)).exp();
        Self { share: share + (self.share - share) * kept, at: now }
    }

    /// The utilization at `now`. A thread reports only when it has work, so a missing report means idleness.
    pub fn as_of(self, now: Time) -> f32 {
        if now - self.at > Self::MEMORY { self.followed_by(0.0, now).share } else { self.share }
    }
}

/// Decides how many threads of one pool are in use.
pub struct Scaler {
    threads: Vec<Utilization>,
    /// What each thread does besides the pool's work.
    other_work: Vec<Utilization>,
    in_use: usize,
    /// So many threads count as needed, whatever their work.
    standing_by: usize,
    /// The most threads that the pool's work may need.
    most: usize,
    /// When the threads that are not needed may be taken out of use.
    kept_until: Time,
    /// Until then, a need for more threads shows that the last step down was a mistake.
    on_trial_until: Time,
    /// Until then, the pool does not expect that fewer threads will have less work.
    wary_until: Time,
}

impl Scaler {
    /// How often a thread that has work should [report](Self::report) it.
    pub const REPORT_EVERY: Duration = BATCH_INTERVAL;

    /// A scaler for a pool of `threads`, of which one is in use.
    pub fn new(threads: usize) -> Self {
        let threads = vec![Utilization::default(); threads];
        let [kept_until, on_trial_until, wary_until] = [Time::ZERO; 3];
        let (other_work, most) = (threads.clone(), threads.len());
        Self { other_work, threads, in_use: 1, standing_by: 0, most, kept_until, on_trial_until, wary_until }
    }

    /// Like [`Self::report`], for work that is not the pool's. Such work leaves less room on its thread, but cannot be spread.
    pub fn report_other_work(&mut self, thread: usize, share: f32, now: Time) {
        self.other_work[thread] = self.other_work[thread].followed_by(share, now);
    }

    /// Keeps at least `threads` in use until the next call, for work that will all come at once.
    pub fn stand_by(&mut self, threads: usize) {
        self.standing_by = threads.min(self.threads.len());
        self.in_use = self.in_use.max(self.standing_by);
    }

    /// Uses at most so many `threads` from now until the next call, since other work needs the cores of the rest.
    pub fn confine(&mut self, threads: usize) {
        self.most = threads;
        self.in_use = self.in_use.min(threads.max(self.standing_by));
    }

    /// The fewest threads that have room for the pool's work.
    fn needed(&self, now: Time) -> usize {
        let mut work: f32 = self.threads.iter().map(|thread| thread.as_of(now)).sum();
        let saving = if now < self.wary_until { 0.0 } else { COST_OF_A_THREAD };
        let last = (1..).zip(&self.other_work).position(|(threads, other)| {
            work -= (TARGET_UTILIZATION - other.as_of(now)).max(0.0);
            // Requests wait less on two loops that are nearly full than behind the bursts of a third one's other work.
            match self.other_work.get(threads).filter(|_| threads > 1).map_or(0.0, |next| next.as_of(now)) {
                next if next >= REPLICATING.end => true,
                next if next >= REPLICATING.start => work <= (SLEEPLESS - TARGET_UTILIZATION) * threads as f32,
                _ => work <= saving * self.in_use.saturating_sub(threads) as f32,
            }
        });
        last.map_or(self.threads.len(), |last| last + 1).min(self.most).max(self.standing_by)
    }

    /// Records that `thread` has worked for `share` of the time since its last report.
    pub fn report(&mut self, thread: usize, share: f32, now: Time) {
        self.threads[thread] = self.threads[thread].followed_by(share, now);
        let needed = self.needed(now);
        let longest = now + SCALE_DOWN_AFTER;
        if needed > self.in_use && now < self.on_trial_until {
            (self.in_use, self.kept_until, self.wary_until) = (needed, longest, now + WARY_FOR);
        } else if needed >= self.in_use {
            // Each thread in use has a cost, so one that was needed only for a moment is kept only briefly.
            let earned = if needed > self.in_use { now } else { self.kept_until.max(now) };
            (self.in_use, self.kept_until) = (needed, longest.min(earned + 3 * Self::REPORT_EVERY));
        } else if now >= self.kept_until {
            // The others will report that work from now on, and it must not count twice meanwhile.
            self.threads[needed..].fill(Utilization { share: 0.0, at: now });
            (self.in_use, self.kept_until, self.on_trial_until) = (needed, longest, longest);
        }
    }

    /// How many threads are in use.
    pub fn in_use(&self) -> usize {
        self.in_use
    }

    /// The utilization of every thread, in use or not, by all its work.
    pub fn utilizations(&self, now: Time) -> impl Iterator<Item = f32> {
        self.threads.iter().zip(&self.other_work).map(move |(own, other)| own.as_of(now) + other.as_of(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The threads in use after `span`, if the work would take so many `cores` and no thread can have more than one.
    fn after(scaler: &mut Scaler, now: &mut Time, span: Duration, cores: f32) -> usize {
        let end = *now + span;
        while *now < end {
            *now = *now + Scaler::REPORT_EVERY;
            let in_use = scaler.in_use();
            (0..in_use).for_each(|thread| scaler.report(thread, (cores / in_use as f32).min(1.0), *now));
        }
        scaler.in_use()
    }

    #[test]
    fn a_pool_grows_at_once_as_far_as_it_may_and_shrinks_after_a_while() {
        let (mut scaler, mut now) = (Scaler::new(4), Time::ZERO);
        assert_eq!(after(&mut scaler, &mut now, SCALE_DOWN_AFTER, 0.6), 1);
        assert_eq!(after(&mut scaler, &mut now, Duration::from_millis(150), 1.7), 3);
        assert_eq!(after(&mut scaler, &mut now, Duration::from_millis(150), 9.0), 4);
        assert_eq!(after(&mut scaler, &mut now, SCALE_DOWN_AFTER / 2, 0.1), 4);
        assert_eq!(after(&mut scaler, &mut now, SCALE_DOWN_AFTER, 0.1), 1);
    }

    #[test]
    fn threads_stand_by_with_no_work_until_they_are_released() {
        let (mut scaler, mut now) = (Scaler::new(4), Time::ZERO);
        scaler.stand_by(3);
        assert_eq!(after(&mut scaler, &mut now, SCALE_DOWN_AFTER * 2, 0.0), 3);
        scaler.stand_by(0);
        assert_eq!(after(&mut scaler, &mut now, SCALE_DOWN_AFTER * 2, 0.0), 1);
    }

    #[test]
    fn a_confined_pool_shrinks_at_once_and_grows_again_when_it_is_released() {
        let (mut scaler, mut now) = (Scaler::new(4), Time::ZERO);
        assert_eq!(after(&mut scaler, &mut now, SCALE_DOWN_AFTER, 9.0), 4);
        scaler.confine(2);
        assert_eq!([scaler.in_use(), after(&mut scaler, &mut now, SCALE_DOWN_AFTER, 9.0)], [2, 2]);
        scaler.confine(4);
        assert_eq!(after(&mut scaler, &mut now, SCALE_DOWN_AFTER, 9.0), 4);
    }

    #[test]
    fn a_thread_is_not_kept_for_the_work_that_it_causes() {
        let (mut scaler, mut now) = (Scaler::new(4), Time::ZERO);
        assert_eq!(after(&mut scaler, &mut now, SCALE_DOWN_AFTER, 1.0), 2);
        for _ in 0..2 * SCALE_DOWN_AFTER.div_duration_f32(Scaler::REPORT_EVERY) as u32 {
            let cores = [0.68, 0.83][scaler.in_use() - 1];
            after(&mut scaler, &mut now, Scaler::REPORT_EVERY, cores);
        }
        assert_eq!(scaler.in_use(), 1);
        assert_eq!(after(&mut scaler, &mut now, Scaler::REPORT_EVERY, 0.68), 1);
    }

    #[test]
    fn a_load_that_wavers_about_a_limit_keeps_its_threads_until_it_falls() {
        let (mut scaler, mut now) = (Scaler::new(4), Time::ZERO);
        let wavering = [1.4, 1.4, 1.6].into_iter().cycle().take(200);
        let mut in_use =
            Vec::from_iter(wavering.map(|cores| after(&mut scaler, &mut now, 5 * Scaler::REPORT_EVERY, cores)));
        in_use.dedup();
        assert!(in_use.len() <= 4 && in_use.ends_with(&[3]), "{in_use:?}");
        assert_eq!(after(&mut scaler, &mut now, SCALE_DOWN_AFTER * 3 / 2, 1.3), 2);
    }

    #[test]
    fn other_work_counts_only_on_the_threads_that_the_pool_needs() {
        for (work, other_work, needed) in
            [(0.6, [0.0, 0.9, 0.9], 1), (1.0, [0.0, 0.3, 0.9], 2), (1.0, [0.0, 0.6, 0.0], 3)]
        {
            let (mut scaler, now) = (Scaler::new(3), Time::ZERO + SCALE_DOWN_AFTER);
            (0..3).for_each(|thread| scaler.report_other_work(thread, other_work[thread], now));
            scaler.report(0, work, now);
            assert_eq!(scaler.in_use(), needed);
        }
    }

    #[test]
    fn two_threads_join_a_busy_third_only_once_they_hardly_sleep_and_a_full_one_never() {
        for (work, other_work, needed) in [(1.7, 0.1, 3), (1.7, 0.5, 2), (1.9, 0.5, 3), (2.0, 0.7, 2)] {
            let (mut scaler, now) = (Scaler::new(3), Time::ZERO + SCALE_DOWN_AFTER);
            scaler.report_other_work(2, other_work, now);
            (0..2).for_each(|thread| scaler.report(thread, work / 2.0, now));
            assert_eq!(scaler.in_use(), needed);
        }
    }

    #[test]
    fn a_thread_that_was_needed_for_a_moment_soon_goes_out_of_use() {
        let (mut scaler, mut now) = (Scaler::new(4), Time::ZERO);
        assert_eq!(after(&mut scaler, &mut now, SCALE_DOWN_AFTER, 0.6), 1);
        assert_eq!(after(&mut scaler, &mut now, Scaler::REPORT_EVERY * 2, 1.0), 2);
        assert_eq!(after(&mut scaler, &mut now, SCALE_DOWN_AFTER / 4, 0.6), 1);
    }
}

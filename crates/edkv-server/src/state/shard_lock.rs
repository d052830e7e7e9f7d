//! The lock around one replica. Workers and the control thread never wait long for it.
//!
//! A client thread may hold the lock for a whole command, or be descheduled while holding it. A worker or the control
//! thread serves many shards, so it leaves its job in the lock's *backlog* and moves on. The next holder runs the
//! backlog first, and the shard's worker retries until it has had the lock too.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use ed_raft::Time;
use parking_lot::{Mutex, MutexGuard};

use crate::clock;
use crate::threads::count_lock_wait;

/// The longest that a worker or the control thread waits for the lock. Also the delay before the worker retries.
pub(crate) const BRIEF_WAIT: Duration = Duration::from_micros(250);
/// The holders that have a core free the lock within this time, but for a heavy command. It must also exceed the time that
/// a sleeper takes to wake. Otherwise, while the lock is handed to one sleeper, all other waiters fall asleep too.
pub(crate) const USUAL_HOLD: Duration = Duration::from_micros(250);
/// Once the worker has wanted the lock for this long, client threads let it go first. They could otherwise starve it.
const STARVED_AFTER: Duration = Duration::from_millis(10);
/// How long a client thread then waits for the worker to take the lock.
const WORKER_PRIORITY_FOR: Duration = Duration::from_millis(2);
/// Jobs that may be lost are dropped beyond this. Flow control keeps a shard's messages far below the limit.
const MAX_BACKLOG: usize = 4096;

/// What a command uses comes first.
#[repr(C)]
pub(crate) struct ShardLock<T, Job> {
    value: Mutex<T>,
    /// The time since which the worker has wanted the lock, or 0. Never 0 while the backlog has a job, unless the
    /// holder is about to take that job.
    wanted_since: AtomicU64,
    backlog: Mutex<Vec<Job>>,
}

/// The guard, and the backlog that the holder must run before anything else.
pub(crate) type Locked<'a, T, Job> = (MutexGuard<'a, T>, Vec<Job>);

impl<T: Default, Job> Default for ShardLock<T, Job> {
    fn default() -> Self {
        Self { value: Mutex::default(), wanted_since: AtomicU64::new(0), backlog: Mutex::default() }
    }
}

impl<T, Job> ShardLock<T, Job> {
    /// Blocks until the lock is free. Spins for up to `spin` before sleeping: a sleeping thread can take a
    /// millisecond to wake, and `parking_lot` sometimes hands the lock directly to a sleeper, which stalls all other
    /// threads too.
    pub(crate) fn lock(&self, spin: Duration) -> Locked<'_, T, Job> {
        let mut guard = self.value.try_lock().unwrap_or_else(|| self.wait(spin));
        let since = self.wanted_since.load(SeqCst);
        if since == 0 {
            return (guard, Vec::new());
        }
        if clock::now().time - Time(since) > STARVED_AFTER {
            MutexGuard::unlocked(&mut guard, || self.wait_for_worker(since));
            // A worker that has still not taken the lock is overloaded. Reset, so that not every command waits for it.
            _ = self.wanted_since.compare_exchange(since, 0, SeqCst, SeqCst);
        }
        (guard, std::mem::take(&mut self.backlog.lock()))
    }

    /// Gives up after [`BRIEF_WAIT`]. Does not wait at all if the worker already wants the lock.
    pub(crate) fn lock_briefly(&self, spin: Duration) -> Option<Locked<'_, T, Job>> {
        let guard = self.wait_briefly(spin)?;
        Some((guard, if self.is_wanted() { std::mem::take(&mut self.backlog.lock()) } else { Vec::new() }))
    }

    /// Like [`Self::lock_briefly`], for the shard's worker. After `None`, the worker must retry soon.
    pub(crate) fn lock_for_worker(&self, spin: Duration) -> Option<Locked<'_, T, Job>> {
        let Some(guard) = self.wait_briefly(spin) else {
            self.want();
            return None;
        };
        let was_wanted = self.is_wanted() && self.wanted_since.swap(0, SeqCst) != 0;
        Some((guard, if was_wanted { std::mem::take(&mut self.backlog.lock()) } else { Vec::new() }))
    }

    /// Leaves `job` for the next holder, unless it `may_be_lost` and the backlog is full. Returns whether the caller
    /// must schedule the worker.
    pub(crate) fn defer(&self, job: Job, may_be_lost: bool) -> bool {
        let mut backlog = self.backlog.lock();
        if backlog.len() < MAX_BACKLOG || !may_be_lost {
            backlog.push(job);
        }
        self.want()
    }

    /// Takes the lock only if it is free, and does not take the backlog.
    #[inline(always)]
    pub(crate) fn try_lock(&self) -> Option<MutexGuard<'_, T>> {
        self.value.try_lock()
    }

    /// Like [`Self::try_lock`], and spins for up to `spin`.
    #[inline(always)]
    pub(crate) fn try_lock_for(&self, spin: Duration) -> Option<MutexGuard<'_, T>> {
        self.value.try_lock().or_else(|| as_lock_wait(|| self.spin(spin)))
    }

    #[inline(always)]
    pub(crate) fn prefetch(&self) {
        branches::prefetch_write_data::<_, 0>(&self.value);
    }

    /// Whether the worker waits for the lock, or the backlog has a job.
    #[inline(always)]
    pub(crate) fn is_wanted(&self) -> bool {
        self.wanted_since.load(SeqCst) != 0
    }

    /// Records that the worker wants the lock. Returns false if that was already recorded.
    fn want(&self) -> bool {
        self.wanted_since.compare_exchange(0, clock::now().time.0, SeqCst, SeqCst).is_ok()
    }

    #[cold]
    fn wait(&self, spin: Duration) -> MutexGuard<'_, T> {
        as_lock_wait(|| self.spin(spin).unwrap_or_else(|| self.value.lock()))
    }

    fn wait_briefly(&self, spin: Duration) -> Option<MutexGuard<'_, T>> {
        if self.is_wanted() {
            return self.value.try_lock();
        }
        let spin = spin.min(BRIEF_WAIT);
        self.spin(spin).or_else(|| self.value.try_lock_for(BRIEF_WAIT - spin))
    }

    fn spin(&self, spin: Duration) -> Option<MutexGuard<'_, T>> {
        let mut since = None;
        loop {
            let guard = self.value.try_lock();
            if guard.is_some() || since.get_or_insert_with(Instant::now).elapsed() >= spin {
                return guard;
            }
            std::hint::spin_loop();
        }
    }

    fn wait_for_worker(&self, wanted_since: u64) {
        let began = Instant::now();
        while self.wanted_since.load(SeqCst) == wanted_since && began.elapsed() < WORKER_PRIORITY_FOR {
            std::thread::sleep(BRIEF_WAIT / 4);
        }
    }
}

#[cold]
fn as_lock_wait<R>(wait: impl FnOnce() -> R) -> R {
    let began = Instant::now();
    let outcome = wait();
    count_lock_wait(began.elapsed());
    outcome
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;
    use std::thread;

    use super::*;

    #[test]
    fn jobs_that_meet_a_busy_lock_go_to_the_next_holder_in_order() {
        let lock = ShardLock::<(), u32>::default();
        let guard = lock.lock(Duration::ZERO);
        assert!(lock.lock_briefly(Duration::ZERO).is_none());
        assert_eq!([lock.defer(1, true), lock.defer(2, true)], [true, false]);
        assert!(lock.lock_for_worker(Duration::ZERO).is_none());
        drop(guard);
        assert_eq!(lock.lock_briefly(Duration::ZERO).unwrap().1, [1, 2]);
        assert_eq!(lock.lock_for_worker(Duration::ZERO).unwrap().1, [0; 0]);
        assert!(lock.defer(3, true), "the worker has had the lock, and must be scheduled again");
    }

    #[test]
    fn the_worker_gets_a_lock_that_clients_hand_from_one_to_the_next() {
        let (lock, is_over) = (ShardLock::<(), ()>::default(), AtomicBool::new(false));
        let client = || {
            while !is_over.load(SeqCst) {
                let (guard, _) = lock.lock(Duration::ZERO);
                thread::sleep(Duration::from_millis(3));
                MutexGuard::unlock_fair(guard);
            }
        };
        let (began, mut turns) = (Instant::now(), 0);
        thread::scope(|scope| {
            (0..4).for_each(|_| drop(scope.spawn(client)));
            while turns < 10 && began.elapsed() < Duration::from_secs(60) {
                thread::sleep(BRIEF_WAIT);
                if lock.lock_for_worker(Duration::ZERO).is_some() {
                    turns += 1;
                    thread::sleep(Duration::from_millis(20));
                }
            }
            is_over.store(true, SeqCst);
        });
        assert_eq!(turns, 10);
    }
}

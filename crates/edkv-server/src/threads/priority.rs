//! The order in which a thread runs its tasks. tokio's own order is first come, first served, under which a sync would
//! wait behind a whole flood at each of its steps.
//!
//! 1. A connection that has been idle, or that only reads and syncs, runs at once.
//! 2. Connections that keep writing take turns, a few at a time: see [`yield_after_write`]. So do consumers of
//!    the feed: see [`take_turn`], and connections in the middle of a large request: see [`yield_within_request`].
//! 3. On a node with one core, replication *shares* the thread. It yields after each short [`TimeSlice`].
//! 4. There, a connection with a backlog runs last: see [`yield_with_backlog`]. So the node takes writes only as fast as
//!    it replicates them, and the core is never idle while a flood lasts.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use edkv_core::flow::tuning::{SHARED_TARGET_QUEUE, WRITERS_AT_A_TIME};
use tokio::sync::{Mutex, Notify, Semaphore};
use tokio::task::yield_now;

use super::Slice;

/// Where one thread's consumers, and its connections with a backlog, wait. A connection can move to another thread while it waits.
#[derive(Default)]
struct Gate {
    /// Connections pass one at a time, so that the thread polls its peers between any two.
    head: Mutex<()>,
    /// How many of the thread's replication tasks have work in progress.
    open_slices: AtomicUsize,
    last_slice_closed: Notify,
    /// The queue for [`take_turn`]. Until this time, consumers pass without yielding.
    turn_ends: Mutex<Option<Instant>>,
}

thread_local! {
    /// The total time that this thread has spent polling client connections.
    static CLIENT_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static IS_SHARED: Cell<bool> = const { Cell::new(false) };
    static WRITERS: Arc<Semaphore> = Arc::new(Semaphore::new(WRITERS_AT_A_TIME));
    static READERS: Arc<Semaphore> = Arc::new(Semaphore::new(1));
    static GATE: Arc<Gate> = Arc::default();
}

pub(crate) fn count_client_time(time: Duration) {
    CLIENT_TIME.set(CLIENT_TIME.get() + time);
}

/// Whether this thread has run both clients and replication.
pub(crate) fn is_shared() -> bool {
    IS_SHARED.get()
}

/// Yields on behalf of a connection that has more to run. On a shared thread, also waits until replication has nothing
/// in progress. That wait is bounded, so that busy peers cannot starve the connection.
pub(crate) async fn yield_with_backlog() {
    if !is_shared() {
        return yield_now().await;
    }
    let gate = GATE.with(Arc::clone);
    let _head = gate.head.lock().await;
    yield_now().await;
    let idle = gate.last_slice_closed.notified();
    if gate.open_slices.load(Relaxed) > 0 {
        let _ = tokio::time::timeout(SHARED_TARGET_QUEUE, idle).await;
    }
}

/// Yields on behalf of a connection that has just written. Only a few such connections continue between two polls of the
/// thread's sockets. If the connection has no request by then, its next one runs at once, like a new flow's in fq_codel.
pub(crate) async fn yield_after_write() {
    let writers = WRITERS.with(Arc::clone);
    let _turn = writers.acquire().await;
    yield_now().await;
}

/// Yields on behalf of a connection whose request has outgrown its buffer. One turn can copy megabytes, so only one such
/// connection continues between two polls of the thread's sockets. It gives replication no work, and so does not wait
/// among the connections with a backlog, who would wait for it.
pub(crate) async fn yield_within_request() {
    let readers = READERS.with(Arc::clone);
    let _turn = readers.acquire().await;
    yield_now().await;
}

/// Waits until a consumer whose `XREAD` was blocked may run.
///
/// A round commits many shards at once, and so wakes all their consumers together. The thread polls its sockets between
/// them, so that a put waits for about one reply. Consumers then run for as long as that yield took, so that a flood
/// cannot starve them.
pub(crate) async fn take_turn() {
    let gate = GATE.with(Arc::clone);
    let mut turn_ends = gate.turn_ends.lock().await;
    let began = Instant::now();
    if turn_ends.is_none_or(|ends| began >= ends) {
        yield_now().await;
        *turn_ends = Some(Instant::now() + began.elapsed());
    }
}

/// One piece of replication work, from its beginning until this is dropped.
///
/// On a shared thread the work runs for an [urgent](Slice::URGENT) slice, or for as long as clients ran during its last
/// yield. So a put waits little, and a crowd of clients cannot starve replication.
pub(crate) struct TimeSlice {
    /// `None` on a thread that has served no client, where the task never needs to yield.
    ends: Option<Instant>,
}

impl TimeSlice {
    pub(crate) fn begin() -> Self {
        IS_SHARED.set(!CLIENT_TIME.get().is_zero());
        GATE.with(|gate| gate.open_slices.fetch_add(1, Relaxed));
        Self { ends: is_shared().then(|| Instant::now() + Slice::URGENT.0) }
    }

    /// Yields to the thread's other tasks, if the slice is over.
    pub(crate) async fn pause_if_over(&mut self) {
        if self.ends.is_some_and(|ends| Instant::now() >= ends) {
            let before = CLIENT_TIME.get();
            yield_now().await;
            self.ends = Some(Instant::now() + Slice::URGENT.0.max(CLIENT_TIME.get() - before));
        }
    }
}

impl Drop for TimeSlice {
    fn drop(&mut self) {
        GATE.with(|gate| {
            if gate.open_slices.fetch_sub(1, Relaxed) == 1 && is_shared() {
                gate.last_slice_closed.notify_waiters();
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Waker};

    use super::*;

    /// Whether `future` finishes within a few polls. No timer fires meanwhile, since the runtime does not run.
    fn finishes(mut future: std::pin::Pin<&mut impl Future>) -> bool {
        (0..4).any(|_| future.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready())
    }

    #[tokio::test]
    async fn a_backlog_waits_for_replication_but_not_for_ever() {
        count_client_time(Duration::from_millis(1));
        let (first, second) = (TimeSlice::begin(), TimeSlice::begin());
        let mut backlog = pin!(yield_with_backlog());
        assert!(!finishes(backlog.as_mut()));
        drop(first);
        assert!(!finishes(backlog.as_mut()));
        drop(second);
        assert!(finishes(backlog));

        let _endless = TimeSlice::begin();
        yield_with_backlog().await;
    }

    #[tokio::test]
    async fn a_crowd_of_writers_holds_up_no_other_task() {
        let writes = Arc::new(AtomicUsize::new(0));
        for _ in 0..50 * WRITERS_AT_A_TIME {
            let writes = writes.clone();
            tokio::spawn(async move {
                loop {
                    yield_after_write().await;
                    writes.fetch_add(1, Relaxed);
                }
            });
        }
        let other_task = async move {
            while writes.load(Relaxed) < 500 * WRITERS_AT_A_TIME {
                let before = writes.load(Relaxed);
                yield_now().await;
                assert!(writes.load(Relaxed) - before <= 2 * WRITERS_AT_A_TIME);
            }
        };
        tokio::spawn(other_task).await.unwrap();
    }

    #[tokio::test]
    async fn a_crowd_of_large_requests_holds_up_no_backlog() {
        count_client_time(Duration::from_millis(1));
        drop(TimeSlice::begin());
        let reads = Arc::new(AtomicUsize::new(0));
        for _ in 0..100 {
            let reads = reads.clone();
            tokio::spawn(async move {
                loop {
                    yield_within_request().await;
                    reads.fetch_add(1, Relaxed);
                }
            });
        }
        let backlog = async move {
            while reads.load(Relaxed) < 1000 {
                let before = reads.load(Relaxed);
                yield_with_backlog().await;
                assert!(reads.load(Relaxed) - before <= 2);
            }
        };
        tokio::spawn(backlog).await.unwrap();
    }

    #[tokio::test]
    async fn consumers_yield_one_at_a_time_and_then_run_for_as_long_as_others_did() {
        let mut cx = Context::from_waker(Waker::noop());
        let (mut first, mut second) = (pin!(take_turn()), pin!(take_turn()));
        assert!(first.as_mut().poll(&mut cx).is_pending());
        assert!(!finishes(second.as_mut()));

        let others = Duration::from_millis(50);
        std::thread::sleep(others);
        let resumed = Instant::now();
        assert!(finishes(first));
        assert!(second.poll(&mut cx).is_ready() || resumed.elapsed() >= others);

        let ends = GATE.with(|gate| gate.turn_ends.try_lock().unwrap().unwrap());
        std::thread::sleep(ends - Instant::now());
        assert!(pin!(take_turn()).poll(&mut cx).is_pending());
    }

    #[tokio::test]
    async fn a_thread_without_clients_is_not_shared() {
        let _slice = TimeSlice::begin();
        assert!(!is_shared() && finishes(pin!(yield_with_backlog())));
    }
}

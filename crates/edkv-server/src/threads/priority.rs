//! Priorities on a thread that runs both clients and replication, as a node with one core has.
//!
//! 1. A connection with a few requests runs first. Replication yields to it after each short [`TimeSlice`].
//! 2. Replication runs next.
//! 3. A connection with a backlog runs last: see [`yield_with_backlog`]. So the node takes writes only as fast as it
//!    replicates them, and the core is never idle while a flood lasts.
//!
//! On a thread that runs only clients or only replication, nothing here delays anything.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use edkv_core::flow::tuning::SHARED_TARGET_QUEUE;
use tokio::sync::{Mutex, Notify, Semaphore};
use tokio::task::yield_now;

use super::Slice;

/// Where one thread's connections with a backlog wait. A connection can move to another thread while it waits.
#[derive(Default)]
struct Gate {
    /// Connections pass one at a time, so that the thread polls its peers between any two.
    head: Mutex<()>,
    /// How many of the thread's replication tasks have work in progress.
    open_slices: AtomicUsize,
    last_slice_closed: Notify,
}

thread_local! {
    /// The total time that this thread has spent polling client connections.
    static CLIENT_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static IS_SHARED: Cell<bool> = const { Cell::new(false) };
    static WRITERS: Arc<Semaphore> = Arc::new(Semaphore::new(std::env::var("K").map_or(16, |k| k.parse().unwrap())));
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

/// Lets a connection that has just written read again. On a shared thread only a few do so in each turn of the event
/// loop, so that replication and syncs do not wait behind hundreds of writers.
pub(crate) async fn yield_after_write() {
    let writers = WRITERS.with(Arc::clone);
    let _turn = writers.acquire().await;
    yield_now().await;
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
    async fn a_thread_without_clients_is_not_shared() {
        let _slice = TimeSlice::begin();
        assert!(!is_shared() && finishes(pin!(yield_with_backlog())));
    }
}

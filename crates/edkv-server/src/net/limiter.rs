//! Where a connection waits until it has shown who it is. Both the room and the stay are bounded.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// The most strangers at one port.
const MAX_PENDING: usize = 1024;
/// Nor may they hold more than one in so many of the process's descriptors, or they could leave none for the disk.
const DESCRIPTOR_DIVISOR: usize = 16;
/// The longest that one may stay.
const TIMEOUT: Duration = Duration::from_secs(10);

/// When it is full, the stranger that has waited longest is turned out. If the newest were, then idle connections could
/// keep everybody else out. As it is, an honest caller needs only to be quicker than a thousand others.
pub(crate) struct HandshakeLimiter {
    room: usize,
    /// In order of arrival. Dropping a sender turns its stranger out.
    pending: Mutex<BTreeMap<u64, oneshot::Sender<()>>>,
    arrivals: AtomicU64,
}

impl Default for HandshakeLimiter {
    fn default() -> Self {
        let room = MAX_PENDING.min(super::accept::max_descriptors() / DESCRIPTOR_DIVISOR);
        Self { room, pending: Mutex::default(), arrivals: AtomicU64::new(0) }
    }
}

impl HandshakeLimiter {
    /// Runs `visit`, which owns a stranger's connection, until it ends or the stranger is turned out.
    pub(crate) async fn run<T>(&self, visit: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        let (place, evicted) = self.enter();
        let outcome = tokio::select! {
            outcome = visit => outcome,
            _ = tokio::time::timeout(TIMEOUT, evicted) => Err(io::ErrorKind::TimedOut.into()),
        };
        self.pending.lock().remove(&place);
        outcome
    }

    fn enter(&self) -> (u64, oneshot::Receiver<()>) {
        let (place, (sender, receiver)) = (self.arrivals.fetch_add(1, Ordering::Relaxed), oneshot::channel());
        let mut pending = self.pending.lock();
        pending.insert(place, sender);
        if pending.len() > self.room {
            pending.pop_first();
        }
        (place, receiver)
    }
}

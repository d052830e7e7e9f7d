//! Bounds the connections that have not authenticated yet, in number and in time.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// The most unauthenticated connections on one port.
const MAX_PENDING: usize = 1024;
/// The limit is also at most the process's file descriptors divided by this, so that the log can always open a file.
const DESCRIPTOR_DIVISOR: usize = 16;
/// How long a connection may stay unauthenticated.
const TIMEOUT: Duration = Duration::from_secs(10);

/// At the limit, the oldest connection is closed. Refusing the newest would let idle connections lock everybody out.
/// This way a real client only has to authenticate before a thousand more connections arrive.
pub(crate) struct HandshakeLimiter {
    limit: usize,
    /// In order of arrival. Dropping a sender closes its connection.
    pending: Mutex<BTreeMap<u64, oneshot::Sender<()>>>,
    next_id: AtomicU64,
}

impl Default for HandshakeLimiter {
    fn default() -> Self {
        let limit = MAX_PENDING.min(super::accept::max_descriptors() / DESCRIPTOR_DIVISOR);
        Self { limit, pending: Mutex::default(), next_id: AtomicU64::new(0) }
    }
}

impl HandshakeLimiter {
    /// Runs `visit`, which owns an unauthenticated connection, until it finishes, times out or is evicted.
    pub(crate) async fn run<T>(&self, handshake: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        let (id, evicted) = self.enter();
        let outcome = tokio::select! {
            outcome = handshake => outcome,
            _ = tokio::time::timeout(TIMEOUT, evicted) => Err(io::ErrorKind::TimedOut.into()),
        };
        self.pending.lock().remove(&id);
        outcome
    }

    fn enter(&self) -> (u64, oneshot::Receiver<()>) {
        let (id, (sender, receiver)) = (self.next_id.fetch_add(1, Ordering::Relaxed), oneshot::channel());
        let mut pending = self.pending.lock();
        pending.insert(id, sender);
        if pending.len() > self.limit {
            pending.pop_first();
        }
        (id, receiver)
    }
}

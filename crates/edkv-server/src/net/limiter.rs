//! Bounds the connections that have not authenticated yet, in number and in time.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

/// The most unauthenticated connections on one port.
const MAX_PENDING: usize = 1024;
/// The limit is also at most the process's file descriptors divided by this, so that the log can always open a file.
const DESCRIPTOR_DIVISOR: usize = 16;
/// How long a connection may stay unauthenticated.
const TIMEOUT: Duration = Duration::from_secs(10);

/// At the limit, the oldest connection is closed. Refusing the newest would let idle connections lock everybody out.
/// This way a real client only has to authenticate before a thousand more connections arrive.
pub(super) struct HandshakeLimiter {
    /// One permit for each connection, which it holds until it has authenticated or its descriptor is closed.
    room: Arc<Semaphore>,
    pending: Arc<Pending>,
    next_id: u64,
}

/// In order of arrival. Dropping a sender tells its connection to close.
type Pending = Mutex<BTreeMap<u64, oneshot::Sender<()>>>;

/// One connection's place among the unauthenticated ones.
pub(crate) struct Place {
    id: u64,
    pending: Arc<Pending>,
    evicted: oneshot::Receiver<()>,
    _permit: OwnedSemaphorePermit,
}

impl Default for HandshakeLimiter {
    fn default() -> Self {
        let limit = (super::accept::max_descriptors() / DESCRIPTOR_DIVISOR).clamp(1, MAX_PENDING);
        Self { room: Arc::new(Semaphore::new(limit)), pending: Arc::default(), next_id: 0 }
    }
}

impl HandshakeLimiter {
    /// Finds a place for a new connection. If there is none, evicts the oldest, and waits until it has closed.
    pub(super) async fn enter(&mut self) -> Place {
        if self.room.available_permits() == 0 {
            self.pending.lock().pop_first();
        }
        let permit = self.room.clone().acquire_owned().await.expect("the semaphore is never closed");
        let (sender, evicted) = oneshot::channel();
        self.next_id += 1;
        self.pending.lock().insert(self.next_id, sender);
        Place { id: self.next_id, pending: self.pending.clone(), evicted, _permit: permit }
    }
}

impl Place {
    /// Runs `handshake`, which owns the connection, until it finishes, times out or is evicted.
    pub(crate) async fn run<T>(mut self, handshake: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        tokio::select! {
            biased;
            outcome = handshake => outcome,
            _ = tokio::time::timeout(TIMEOUT, &mut self.evicted) => Err(io::ErrorKind::TimedOut.into()),
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.pending.lock().remove(&self.id);
    }
}

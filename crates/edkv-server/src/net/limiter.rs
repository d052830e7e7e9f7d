//! Bounds the connections that have not authenticated yet, in number and in time.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::{Instant, timeout_at};

use super::security::Port;

/// How long a connection may stay unauthenticated.
const TIMEOUT: Duration = Duration::from_secs(10);

/// At the limit, a client keeps its place for this long for each place that there is: about a second in all. So idle
/// connections still make way for a thousand others a second.
const GRACE_FOR_A_PLACE: Duration = Duration::from_millis(1);

/// At the limit, the oldest connection is closed. Refusing the newest would let idle connections lock everybody out.
///
/// On the client port, the oldest first gets a grace. Otherwise thousands of clients that reconnect together would each
/// be closed in mid-handshake, dial again, and so close the others. The other ports have no such crowds, and a wait
/// there could cost a lease or a health check.
pub(super) struct HandshakeLimiter {
    /// One permit for each connection, which it holds until it has authenticated or its descriptor is closed.
    room: Arc<Semaphore>,
    pending: Arc<Pending>,
    next_id: u64,
    grace: Duration,
}

/// In order of arrival, each with the end of its grace. Dropping a sender tells its connection to close.
type Pending = Mutex<BTreeMap<u64, (Instant, oneshot::Sender<()>)>>;

/// One connection's place among the unauthenticated ones.
pub(crate) struct Place {
    id: u64,
    pending: Arc<Pending>,
    evicted: oneshot::Receiver<()>,
    _permit: OwnedSemaphorePermit,
}

impl HandshakeLimiter {
    pub(super) fn for_port(port: Port) -> Self {
        let limit = super::descriptors::max_handshakes();
        let grace = if matches!(port, Port::Client | Port::Replica) {
            GRACE_FOR_A_PLACE * limit as u32
        } else {
            Duration::ZERO
        };
        Self { room: Arc::new(Semaphore::new(limit)), pending: Arc::default(), next_id: 0, grace }
    }

    /// Finds a place for a new connection.
    pub(super) async fn enter(&mut self) -> Place {
        let (permit, (sender, evicted)) = (self.make_room().await, oneshot::channel());
        self.next_id += 1;
        self.pending.lock().insert(self.next_id, (Instant::now() + self.grace, sender));
        Place { id: self.next_id, pending: self.pending.clone(), evicted, _permit: permit }
    }

    /// If no place comes free within the oldest connection's grace, evicts the oldest, and waits until it has closed.
    async fn make_room(&self) -> OwnedSemaphorePermit {
        let free = async || self.room.clone().acquire_owned().await.expect("the semaphore is never closed");
        let grace_ends = self.pending.lock().first_key_value().map(|(_, &(ends, _))| ends);
        if let Some(ends) = grace_ends.filter(|&ends| ends > Instant::now())
            && let Ok(permit) = timeout_at(ends, free()).await
        {
            return permit;
        }
        if self.room.available_permits() == 0 {
            self.pending.lock().pop_first();
        }
        free().await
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

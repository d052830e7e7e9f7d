//! Where a connection waits until it has shown who it is. Both the room and the stay are bounded.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// The most strangers at one port.
const MAX_STRANGERS: usize = 1024;
/// Nor may they hold more than one in so many of the process's descriptors, or they could leave none for the disk.
const DESCRIPTORS_PER_STRANGER: usize = 16;
/// The longest that one may stay.
const MAX_STAY: Duration = Duration::from_secs(10);

/// When it is full, the stranger that has waited longest is turned out. If the newest were, then idle connections could
/// keep everybody else out. As it is, an honest caller needs only to be quicker than a thousand others.
pub(crate) struct Lobby {
    room: usize,
    /// In order of arrival. Dropping a sender turns its stranger out.
    strangers: Mutex<BTreeMap<u64, oneshot::Sender<()>>>,
    arrivals: AtomicU64,
}

impl Default for Lobby {
    fn default() -> Self {
        let room = MAX_STRANGERS.min(super::max_descriptors() / DESCRIPTORS_PER_STRANGER);
        Self { room, strangers: Mutex::default(), arrivals: AtomicU64::new(0) }
    }
}

impl Lobby {
    /// Runs `visit`, which owns a stranger's connection, until it ends or the stranger is turned out.
    pub(crate) async fn host<T>(&self, visit: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        let (place, turned_out) = self.enter();
        let outcome = tokio::select! {
            outcome = visit => outcome,
            _ = tokio::time::timeout(MAX_STAY, turned_out) => Err(io::ErrorKind::TimedOut.into()),
        };
        self.strangers.lock().remove(&place);
        outcome
    }

    fn enter(&self) -> (u64, oneshot::Receiver<()>) {
        let (place, (sender, receiver)) = (self.arrivals.fetch_add(1, Ordering::Relaxed), oneshot::channel());
        let mut strangers = self.strangers.lock();
        strangers.insert(place, sender);
        if strangers.len() > self.room {
            strangers.pop_first();
        }
        (place, receiver)
    }
}

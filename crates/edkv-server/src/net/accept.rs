//! The accept loop of every port.

use rustix::process::{Resource, getrlimit};
use std::sync::Arc;
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

/// The pause after `accept` fails, usually for lack of file descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// Spawns a task for each connection to `listener`. The tasks must bound their own number, with a `HandshakeLimiter`.
pub(crate) async fn accept_each<Task>(listener: Arc<TcpListener>, mut handle: impl FnMut(TcpStream) -> Task)
where
    Task: Future<Output: Send> + Send + 'static,
{
    loop {
        match listener.accept().await {
            Ok((tcp, _)) => drop(tokio::spawn(handle(tcp))),
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

/// Half of the process's file descriptors. If clients took them all, the log could not open a file and the node would
/// stop.
pub(crate) fn max_clients() -> usize {
    max_descriptors() / 2
}

pub(crate) fn max_descriptors() -> usize {
    getrlimit(Resource::Nofile).current.map_or(Semaphore::MAX_PERMITS, |limit| limit as usize)
}

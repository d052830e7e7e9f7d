//! The accept loop of every port.

use rustix::process::{Resource, getrlimit};
use std::sync::Arc;
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

/// The pause after `accept` fails, which it does when there are no file descriptors left.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// Starts a task for each connection that comes to `listener`. The tasks must bound their own number, with a `HandshakeLimiter`.
pub(crate) async fn accept_each<Visit>(listener: Arc<TcpListener>, mut visit: impl FnMut(TcpStream) -> Visit)
where
    Visit: Future<Output: Send> + Send + 'static,
{
    loop {
        match listener.accept().await {
            Ok((tcp, _)) => drop(tokio::spawn(visit(tcp))),
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

/// Half of the process's descriptors. If clients could take them all, the log could open no file, and the node would stop.
pub(crate) fn max_clients() -> usize {
    max_descriptors() / 2
}

pub(crate) fn max_descriptors() -> usize {
    getrlimit(Resource::Nofile).current.map_or(Semaphore::MAX_PERMITS, |limit| limit as usize)
}

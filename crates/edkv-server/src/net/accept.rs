//! The accept loop of every port.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};

use super::descriptors::leave_room;
use super::limiter::{HandshakeLimiter, Place};
use super::security::Port;

/// How many connections may wait to be accepted.
pub(crate) const BACKLOG: i32 = 4096;
/// The pause after `accept` fails, usually for lack of file descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// Spawns a task for each connection to `listener`. The task must authenticate its caller within [`Place::run`].
///
/// The next connection is accepted only when this one has a place, so a crowd waits in the kernel's backlog, where it
/// takes no descriptors.
pub(crate) async fn accept_each<Task>(
    port: Port,
    mut listener: Arc<TcpListener>,
    mut handle: impl FnMut(TcpStream, Place) -> Task,
) where
    Task: Future<Output: Send> + Send + 'static,
{
    let mut limiter = HandshakeLimiter::for_port(port);
    loop {
        match listener.accept().await.and_then(|(tcp, from)| Ok((leave_room(port, tcp)?, from))) {
            Ok((tcp, from)) => drop(tokio::spawn(handle(tcp, limiter.enter(from).await))),
            Err(error) => {
                if error.kind() == io::ErrorKind::InvalidInput
                    && let Ok(listening) = listen_again(&listener)
                {
                    tracing::warn!("this node was frozen, so its watchdog had closed the {} port", port.name());
                    listener = Arc::new(listening);
                    continue;
                }
                tracing::warn!("cannot accept a connection: {error}");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

/// Reopens a port that the watchdog has shut down. The event loop takes the old descriptor for closed from then on.
fn listen_again(listener: &TcpListener) -> io::Result<TcpListener> {
    let duplicate = listener.as_fd().try_clone_to_owned()?;
    rustix::net::listen(&duplicate, BACKLOG)?;
    TcpListener::from_std(duplicate.into())
}

//! The connections on which a node forwards a client's commands. After the handshake, the dialler names the client's user, whose
//! password it has checked. The rest is RESP, as on the client port.

use std::collections::VecDeque;
use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use ed_raft::NodeId;
use edkv_secure::Stream;
use edkv_session::Pipe;
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWrite};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::handshake::{FORWARDING, dial_once};
use super::lines::{read_line, send};
use super::preamble::HANDSHAKE_TIMEOUT;
use crate::net::descriptors::max_forwarding;
use crate::state::Cluster;

/// As long as a command is held.
const DIAL_FOR: Duration = Duration::from_secs(5);
const REDIAL_AFTER: Duration = Duration::from_millis(50);
const READ_BYTES: usize = 16 << 10;

/// Each call holds one permit for its descriptor.
static CALLS: Semaphore = Semaphore::const_new(Semaphore::MAX_PERMITS);

type Counted = (Stream, SemaphorePermit<'static>);

enum Call {
    Dialling(JoinHandle<io::Result<Counted>>),
    Open(Counted),
}

/// The handshake runs on `thread`, where it delays no put. `None` if the node's `clients` leave no descriptor for the call.
pub(crate) fn dial_as(
    thread: &Handle,
    cluster: &'static Cluster,
    to: NodeId,
    user: &str,
    clients: usize,
) -> Option<Box<dyn Pipe>> {
    let fits = |_: &_| Semaphore::MAX_PERMITS - CALLS.available_permits() <= max_forwarding(clients);
    let (permit, login) = (CALLS.try_acquire().ok().filter(fits)?, format!("{user}\n"));
    let dialling = async move { Ok((timeout(DIAL_FOR, dial(cluster, to, login)).await??, permit)) };
    Some(Box::new(Call::Dialling(thread.spawn(dialling))))
}

/// Tries again after a failure, since the node may not have heard yet that `to` has died.
pub(super) async fn dial(cluster: &Cluster, to: NodeId, login: String) -> io::Result<Stream> {
    let mut stream = loop {
        match dial_once(cluster, to, FORWARDING).await {
            Ok((stream, _)) => break stream,
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => return Err(error),
            Err(_) => sleep(REDIAL_AFTER).await,
        }
    };
    // A request that has been given up must not be sent on after the close.
    SockRef::from(stream.socket()).set_linger(Some(Duration::ZERO))?;
    send(&mut stream, login).await.map(|()| stream)
}

pub(super) async fn answer(mut stream: Stream, admit: impl Fn(Stream, &str)) {
    if let Ok(Ok(user)) = timeout(HANDSHAKE_TIMEOUT, read_line(&mut stream)).await {
        admit(stream, &user);
    }
}

impl Call {
    fn poll_open(&mut self, cx: &mut Context) -> Poll<io::Result<&mut Stream>> {
        match self {
            Self::Open((stream, _)) => Poll::Ready(Ok(stream)),
            Self::Dialling(task) => {
                let (mut stream, permit) = ready!(Pin::new(task).poll(cx))??;
                stream.move_here()?;
                *self = Self::Open((stream, permit));
                self.poll_open(cx)
            }
        }
    }
}

impl Pipe for Call {
    fn poll_send(&mut self, cx: &mut Context, bytes: &mut VecDeque<u8>) -> Poll<io::Result<()>> {
        let mut stream = Pin::new(ready!(self.poll_open(cx))?);
        while !bytes.is_empty() {
            match ready!(stream.as_mut().poll_write(cx, bytes.as_slices().0))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => drop(bytes.drain(..count)),
            }
        }
        stream.poll_flush(cx)
    }

    fn poll_receive(&mut self, cx: &mut Context, bytes: &mut Vec<u8>) -> Poll<io::Result<()>> {
        let stream = ready!(self.poll_open(cx))?;
        bytes.reserve(READ_BYTES);
        let count = ready!(pin!(stream.read_buf(bytes)).poll(cx))?;
        Poll::Ready(if count == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) })
    }
}

//! Accepting connections, and finding out whose they are.
//!
//! All of it happens on the node's first thread, which serves no put. A caller stays in a [`HandshakeLimiter`] there until it has
//! proved itself, and only then is passed to a client thread or a worker. So strangers, and TLS handshakes, never take
//! time from either.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use ed_raft::NodeId;
use edkv_secure::Stream;
use rustix::process::{Resource, getrlimit};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, mpsc};

pub(crate) use super::authenticate::authenticate;
use crate::client::connection;
use crate::client::pool::ClientPool;
use crate::memory::Account;
use crate::net::buffer::ReadBuffer;
pub(crate) use crate::net::limiter::HandshakeLimiter;
use crate::observe::audit::{self, Topic, Who};
use crate::peer::{self, Caller};
use crate::replication::control;
use crate::state::node::Node;

/// The pause after `accept` fails, which it does when there are no file descriptors left.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);
/// What a client is told when there is no room for it, in the words that Redis's clients know.
const NO_ROOM: &[u8] = b"-ERR max number of clients reached\r\n";

/// A way to give a thread a peer's connection, and to say whose it is.
pub(crate) type ConnectionSender = mpsc::Sender<(Stream, NodeId)>;

/// The threads that listen to peers.
pub(crate) struct PeerThreads {
    pub(crate) workers: Vec<ConnectionSender>,
    pub(crate) control: ConnectionSender,
}

impl PeerThreads {
    /// The one that pairs with the thread that is calling.
    fn for_caller(&self, caller: Caller) -> &ConnectionSender {
        if caller.worker == control::WORKER_NUMBER {
            &self.control
        } else {
            &self.workers[caller.worker % self.workers.len()]
        }
    }
}

/// Starts a task for each connection that comes to `listener`. The tasks must bound their own number, with a [`HandshakeLimiter`].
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

/// Lets clients in, and gives them to `pool` with whatever they have sent already.
pub(crate) async fn accept_clients(node: Arc<Node>, listener: Arc<TcpListener>, pool: Arc<ClientPool>) {
    let (limiter, permits) = (Arc::new(HandshakeLimiter::default()), Arc::new(Semaphore::new(max_clients())));
    let visit = |tcp: TcpStream| {
        let (node, limiter, permits, pool) = (node.clone(), limiter.clone(), permits.clone(), pool.clone());
        async move {
            let mut input = ReadBuffer::new(connection::READ_BYTES);
            let admitted = async {
                tcp.set_nodelay(true)?;
                let mut stream = authenticate(&node.security, tcp, &mut input).await?;
                let account = Account::open(&node.memory, matches!(stream, Stream::Tls(_)));
                let (Ok(permit), Some(account)) = (permits.try_acquire_owned(), account) else {
                    stream.write_all(NO_ROOM).await?;
                    return stream.shutdown().await.and(Err(io::ErrorKind::QuotaExceeded.into()));
                };
                Ok((stream, permit, account))
            };
            match limiter.run(admitted).await {
                Ok((stream, permit, account)) => {
                    let stay = async move {
                        let _permit = permit;
                        connection::serve_one(node, stream, input, account).await
                    };
                    pool.add(Box::pin(stay)).await;
                }
                Err(why) => tracing::debug!("a client did not get in: {why}"),
            }
        }
    };
    accept_each(listener, visit).await;
}

/// Half of the process's descriptors. If clients could take them all, the log could open no file, and the node would stop.
pub(crate) fn max_clients() -> usize {
    max_descriptors() / 2
}

pub(crate) fn max_descriptors() -> usize {
    getrlimit(Resource::Nofile).current.map_or(Semaphore::MAX_PERMITS, |limit| limit as usize)
}

/// Lets peers in, and gives each to the thread that will listen to it.
pub(crate) async fn accept_peers(node: Arc<Node>, listener: Arc<TcpListener>, peer_threads: PeerThreads) {
    let shared = Arc::new((node, peer_threads, HandshakeLimiter::default()));
    let visit = |tcp: TcpStream| {
        let shared = shared.clone();
        async move {
            let (node, peer_threads, limiter) = &*shared;
            let Ok(who) = tcp.peer_addr().map(Who::at) else { return };
            match limiter.run(peer::answer(node, tcp)).await {
                // A thread outlives its senders, so this cannot fail.
                Ok(Some((stream, caller))) => drop(peer_threads.for_caller(caller).send((stream, caller.node)).await),
                Err(why) if why.kind() == io::ErrorKind::PermissionDenied => {
                    audit::record(Topic::RefusedPeer, who, why)
                }
                Ok(None) | Err(_) => {}
            }
        }
    };
    accept_each(listener, visit).await;
}

//! Accepts connections on the client port and the replica port.
//!
//! The TLS handshake and the password check run on [threads of their own](super::handshakes), within a limited [`Place`]. Only an
//! authenticated connection reaches an event loop, so unauthenticated callers never delay a put.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use edkv_secure::Stream;
use edkv_wire::NO_ROOM_FOR_CLIENTS;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::authenticate::{authenticate, greets_as_operator};
use super::connection::{Connection, READ_BYTES};
use super::handshakes::Handshakes;
use super::pacing::Pacer;
use super::pool::ClientPool;
use crate::commands::Context;
use crate::memory::Account;
use crate::net::accept::accept_each;
use crate::net::buffer::ReadBuffer;
use crate::net::descriptors::{max_clients, max_operators};
use crate::net::limiter::Place;
use crate::net::security::Port;

/// How many operators' tools a node takes beyond its limit of clients. The node takes one more for each of its shards,
/// since a backup keeps a connection for each.
const OPERATORS: usize = 16;
/// How long a connection beyond the limit has to say that it is an operator's. Others are refused at their first request.
const GREETING_TIMEOUT: Duration = Duration::from_secs(1);

/// The places for connections.
#[derive(Default)]
struct Room {
    clients: Places,
    operators: Places,
}

/// Counts the places that are taken. Their limit changes with the cluster.
struct Places(Arc<Semaphore>);

impl Default for Places {
    fn default() -> Self {
        Self(Semaphore::new(Semaphore::MAX_PERMITS).into())
    }
}

impl Places {
    fn take(&self, limit: usize) -> Option<OwnedSemaphorePermit> {
        let place = self.0.clone().try_acquire_owned().ok()?;
        (Semaphore::MAX_PERMITS - self.0.available_permits() <= limit).then_some(place)
    }
}

impl Room {
    fn place_for_operator(&self, context: &Context) -> Option<OwnedSemaphorePermit> {
        let cluster = context.host.cluster;
        self.operators.take(max_operators().min(OPERATORS + cluster.placement().shards_on(cluster.me.number).count()))
    }

    /// Finds a place for a connection that has authenticated, or else refuses the connection.
    async fn enter(
        &self,
        context: &Context,
        (stream, is_admin): (&mut Stream, bool),
        input: &mut ReadBuffer,
    ) -> io::Result<(OwnedSemaphorePermit, Arc<Account>)> {
        let has_tls = matches!(stream, Stream::Tls(..));
        if let Some(permit) = self.clients.take(max_clients())
            && let Some(account) = Account::open(&context.memory, has_tls)
        {
            return Ok((permit, account));
        }
        if (is_admin || timeout(GREETING_TIMEOUT, greets_as_operator(stream, input)).await.unwrap_or(Ok(false))?)
            && let Some(permit) = self.place_for_operator(context)
        {
            return Ok((permit, Account::open_beyond_share(&context.memory, has_tls)));
        }
        context.metrics.clients.rejected.fetch_add(1, Relaxed);
        stream.write_all(format!("-{NO_ROOM_FOR_CLIENTS}\r\n").as_bytes()).await?;
        stream.shutdown().await.and(Err(io::ErrorKind::QuotaExceeded.into()))
    }
}

/// What all of a node's sessions share, at whichever port they arrive.
pub(crate) struct Entrance {
    context: &'static Context,
    pool: &'static ClientPool,
    room: Room,
    pacer: Pacer,
    handshakes: Handshakes,
}

impl Entrance {
    pub(crate) fn open(context: &'static Context, pool: &'static ClientPool) -> &'static Self {
        let handshakes = Handshakes::new(if context.security.client_tls.is_some() { pool.loop_count() } else { 1 });
        Box::leak(Box::new(Self { context, pool, room: Room::default(), pacer: Pacer::new(), handshakes }))
    }

    /// Serves the commands that another node forwards for `user`. Otherwise closes `stream`, and that node redirects them.
    pub(crate) fn admit_forwarded(&'static self, stream: Stream, user: &str) {
        let Self { context, pool, room, pacer, .. } = self;
        let account = Account::open(&context.memory, matches!(stream, Stream::Tls(..)));
        if let Some(place) = room.clients.take(max_clients()).zip(account)
            && let Ok(mut connection) =
                Connection::new(context, pacer, Port::Peer, stream, ReadBuffer::new(READ_BYTES), place)
            && connection.log_in_by_peer(user)
        {
            pool.add(connection);
        }
    }
}

/// Authenticates each new connection, and gives it to the pool together with the input that has already been read.
pub(crate) async fn accept_clients(
    entrance: &'static Entrance,
    clients: Arc<TcpListener>,
    readers: Option<Arc<TcpListener>>,
) {
    let &Entrance { context, pool, ref room, ref pacer, ref handshakes } = entrance;
    let handle = |port: Port, tcp: TcpStream, place: Place| async move {
        let mut input = ReadBuffer::new(READ_BYTES);
        let admitted = async {
            tcp.set_nodelay(true)?;
            let (mut stream, is_admin) = authenticate(&context.security, tcp, &mut input).await?;
            let place = room.enter(context, (&mut stream, is_admin), &mut input).await?;
            Connection::new(context, pacer, port, stream, input, place)
        };
        match place.run(admitted).await {
            Ok(connection) if context.host.replicas.is_catching_up.load(Relaxed) => {
                pool.add_before_the_lead(connection, context.metrics.clients.count())
            }
            Ok(connection) => pool.add(connection),
            Err(why) => tracing::debug!("refused a client: {why}"),
        }
    };
    let accept =
        |port, listener| accept_each(port, listener, move |tcp, place| handshakes.run(handle(port, tcp, place)));
    match readers {
        Some(readers) => _ = tokio::join!(accept(Port::Client, clients), accept(Port::Replica, readers)),
        None => accept(Port::Client, clients).await,
    }
}

//! Accepting connections, and finding out whose they are.
//!
//! All of it happens on the node's first thread, which serves no put. A caller stays in a [`Lobby`] there until it has
//! proved itself, and only then is passed to a client thread or a lane. So strangers, and TLS handshakes, never take
//! time from either.

mod challenge;
mod lobby;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use ed_raft::NodeId;
use edkv_secure::Stream;
use rustix::process::{Resource, getrlimit};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, mpsc};

pub(crate) use self::challenge::challenge;
pub(crate) use self::lobby::Lobby;
use crate::audit::{self, Topic, Who};
use crate::buffer::ReadBuffer;
use crate::crew::Crew;
use crate::memory::Account;
use crate::node::Node;
use crate::peers::{self, Caller};
use crate::{clients, express};

/// The pause after `accept` fails, which it does when there are no file descriptors left.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);
/// What a client is told when there is no room for it, in the words that Redis's clients know.
const NO_ROOM: &[u8] = b"-ERR max number of clients reached\r\n";

/// A way to give a thread a peer's connection, and to say whose it is.
pub(crate) type PeerDoor = mpsc::Sender<(Stream, NodeId)>;

/// The threads that listen to peers.
pub(crate) struct PeerDoors {
    pub(crate) lanes: Vec<PeerDoor>,
    pub(crate) express: PeerDoor,
}

impl PeerDoors {
    /// The one that pairs with the thread that is calling.
    fn for_caller(&self, caller: Caller) -> &PeerDoor {
        if caller.lane == express::AS_LANE { &self.express } else { &self.lanes[caller.lane % self.lanes.len()] }
    }
}

/// Starts a task for each connection that comes to `listener`. The tasks must bound their own number, with a [`Lobby`].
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

/// Lets clients in, and gives them to `crew` with whatever they have sent already.
pub(crate) async fn admit_clients(node: Arc<Node>, listener: Arc<TcpListener>, crew: Arc<Crew>) {
    let (lobby, seats) = (Arc::new(Lobby::default()), Arc::new(Semaphore::new(max_clients())));
    let visit = |tcp: TcpStream| {
        let (node, lobby, seats, crew) = (node.clone(), lobby.clone(), seats.clone(), crew.clone());
        async move {
            let mut input = ReadBuffer::new(clients::READ_BYTES);
            let admitted = async {
                tcp.set_nodelay(true)?;
                let mut stream = challenge(&node.security, tcp, &mut input).await?;
                let account = Account::open(&node.memory, matches!(stream, Stream::Tls(_)));
                let (Ok(seat), Some(account)) = (seats.try_acquire_owned(), account) else {
                    stream.write_all(NO_ROOM).await?;
                    return stream.shutdown().await.and(Err(io::ErrorKind::QuotaExceeded.into()));
                };
                Ok((stream, seat, account))
            };
            match lobby.host(admitted).await {
                Ok((stream, seat, account)) => {
                    let stay = async move {
                        let _seat = seat;
                        clients::attend(node, stream, input, account).await
                    };
                    crew.take_on(Box::pin(stay)).await;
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

fn max_descriptors() -> usize {
    getrlimit(Resource::Nofile).current.map_or(Semaphore::MAX_PERMITS, |limit| limit as usize)
}

/// Lets peers in, and gives each to the thread that will listen to it.
pub(crate) async fn admit_peers(node: Arc<Node>, listener: Arc<TcpListener>, doors: PeerDoors) {
    let shared = Arc::new((node, doors, Lobby::default()));
    let visit = |tcp: TcpStream| {
        let shared = shared.clone();
        async move {
            let (node, doors, lobby) = &*shared;
            let Ok(who) = tcp.peer_addr().map(Who::at) else { return };
            match lobby.host(peers::answer(node, tcp)).await {
                // A thread outlives its senders, so this cannot fail.
                Ok(Some((stream, caller))) => drop(doors.for_caller(caller).send((stream, caller.node)).await),
                Err(why) if why.kind() == io::ErrorKind::PermissionDenied => {
                    audit::record(Topic::RefusedPeer, who, why)
                }
                Ok(None) | Err(_) => {}
            }
        }
    };
    accept_each(listener, visit).await;
}

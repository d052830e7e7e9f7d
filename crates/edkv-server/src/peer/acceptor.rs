//! Accepts connections on the peer port, and passes each to the thread that will read it.
//!
//! Handshakes run on the main thread, so unauthenticated callers and TLS never take time from a worker.

use ed_raft::NodeId;
use edkv_secure::Stream;
use std::io;
use std::sync::Arc;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

use super::handshake::{self, ARCHIVE, BACKUP_POINTS, CONTROL_THREAD, Caller, FORWARDING, IMPORTS, MESSAGES, USERS};
use super::placement_query::MemberQueries;
use super::{archive, backup_points, forwarding, old_imports, users};
use crate::net::accept::accept_each;
use crate::net::limiter::Place;
use crate::net::security::Port;
use crate::observe::audit::{self, Topic, Who};
use crate::state::LocalHost;

/// Passes a connection, with the peer's id, to the thread that will read it.
pub(crate) type ConnectionSender = mpsc::Sender<(Stream, NodeId)>;

/// The threads that read from peers.
pub(crate) struct PeerThreads {
    pub(crate) workers: Vec<ConnectionSender>,
    pub(crate) control: ConnectionSender,
}

impl PeerThreads {
    /// The thread that matches the caller's: worker `n` for worker `n`, and the control thread for the control thread.
    fn for_caller(&self, caller: Caller) -> &ConnectionSender {
        if caller.worker == CONTROL_THREAD { &self.control } else { &self.workers[caller.worker % self.workers.len()] }
    }
}

/// Runs the handshake of each new connection, and passes the connection on if the caller is a member.
pub(crate) async fn accept_peers(
    host: LocalHost,
    listener: Arc<TcpListener>,
    peer_threads: PeerThreads,
    push_thread: ConnectionSender,
    admit_forwarded: impl Fn(Stream, &str) + Copy + Send + Sync + 'static,
) {
    let shared = Arc::new((MemberQueries::default(), peer_threads, push_thread));
    let handle = |tcp: TcpStream, place: Place| {
        let shared = shared.clone();
        async move {
            let (queries, peer_threads, push_thread) = &*shared;
            let Ok(who) = tcp.peer_addr().map(Who::at) else { return };
            match place.run(handshake::answer(host, queries, tcp)).await {
                Ok(Some((stream, Caller { worker: BACKUP_POINTS, .. }))) => {
                    drop(backup_points::answer_all(host, stream).await)
                }
                Ok(Some((stream, Caller { worker: ARCHIVE, .. }))) => drop(archive::answer(host.cluster, stream).await),
                Ok(Some((stream, Caller { worker: USERS, .. }))) => drop(users::answer_call(host, stream).await),
                Ok(Some((stream, Caller { worker: IMPORTS, .. }))) => drop(old_imports::answer_call(stream).await),
                Ok(Some((stream, Caller { worker: FORWARDING, .. }))) => {
                    forwarding::answer(stream, admit_forwarded).await
                }
                // The receiving threads never exit, so the send cannot fail.
                Ok(Some((stream, Caller { worker: MESSAGES, node }))) => drop(push_thread.send((stream, node)).await),
                Ok(Some((stream, caller))) => drop(peer_threads.for_caller(caller).send((stream, caller.node)).await),
                Err(why) if why.kind() == io::ErrorKind::PermissionDenied => {
                    audit::record(Topic::RefusedPeer, who, why)
                }
                Ok(None) | Err(_) => {}
            }
        }
    };
    accept_each(Port::Peer, listener, handle).await;
}

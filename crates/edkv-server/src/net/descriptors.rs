//! Divides the process's limit on open files. The node's own needs come first: if connections took the last descriptor,
//! the log could not open a file, and the node would stop.
//!
//! The shares may not fit, as when the cluster has outgrown the limit. So [`leave_room`] also keeps every connection from
//! the last descriptors.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use edkv_cluster::Placement;
use rustix::process::{Resource, getrlimit};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;

use super::security::Port;

/// For the listeners, the data directory's files, and the threads that every node has.
const FIXED: usize = 64;
/// For an event loop, and for a replica that is loaded meanwhile.
const PER_THREAD: usize = 8;
/// For messages and errands, in both directions.
const PER_NODE: usize = 4;
/// The links to a node that shares a shard, besides the workers' own.
const OTHER_LINKS: usize = 3;
/// A node does not start with room for fewer clients, and keeps this many places however its cluster grows.
const FEWEST_CLIENTS: usize = 16;
/// There is one place for an operator's tool for this many clients.
const CLIENTS_PER_OPERATOR: usize = 8;
/// Each of the four ports may have this fraction of the limit for unauthenticated connections.
const PART_FOR_HANDSHAKES: usize = 16;
const PORTS: usize = 4;
/// No connection keeps one of the last so many descriptors.
const ONLY_FOR_FILES: usize = 24;
/// Only a peer's connection keeps one of so many before those.
const ONLY_FOR_PEERS: usize = 16;

/// What the node needs for its threads and files, and (below) for its peers. Like the limit, these are the process's.
static OWN: AtomicUsize = AtomicUsize::new(0);
static FOR_PEERS: AtomicUsize = AtomicUsize::new(0);
/// How many [`StrandPermit`]s exist.
static STRANDS: AtomicUsize = AtomicUsize::new(0);

/// Leave to keep a further connection of a [bundle](edkv_core::bundle), at either end. A link works without those, so they get
/// only half of what all the clients would leave.
pub(crate) struct StrandPermit(());

impl StrandPermit {
    pub(crate) fn take() -> Option<Self> {
        let most = unreserved().saturating_sub(max_clients() + max_operators()) / 2;
        STRANDS.fetch_update(Relaxed, Relaxed, |count| (count < most).then_some(count + 1)).ok().map(|_| Self(()))
    }
}

impl Drop for StrandPermit {
    fn drop(&mut self) {
        STRANDS.fetch_sub(1, Relaxed);
    }
}

/// The limit on open files leaves a node no room for clients.
#[derive(Debug, thiserror::Error)]
#[error(
    "the limit of {limit} open files is too low for {threads} threads; raise the hard limit, or pass fewer --threads"
)]
pub(crate) struct TooFewDescriptors {
    limit: usize,
    threads: usize,
}

pub(crate) fn reserve_for_threads(threads: usize) -> Result<(), TooFewDescriptors> {
    OWN.store(threads.saturating_mul(PER_THREAD).saturating_add(FIXED), Relaxed);
    if room_for_clients() < FEWEST_CLIENTS { Err(TooFewDescriptors { limit: limit(), threads }) } else { Ok(()) }
}

/// Node `me` has so many `workers`. Those of its peers are taken to be `most_workers`.
pub(crate) fn reserve_for_peers(placement: &Placement, me: u32, workers: usize, most_workers: usize) {
    let links = placement.peers_of(me).len() * (workers + most_workers + 2 * OTHER_LINKS);
    FOR_PEERS.store(links + PER_NODE * placement.nodes.len(), Relaxed);
}

pub(crate) fn max_clients() -> usize {
    room_for_clients().max(FEWEST_CLIENTS)
}

/// How many operators' connections there is room for, beyond [`max_clients`].
pub(crate) fn max_operators() -> usize {
    max_clients() / CLIENTS_PER_OPERATOR
}

/// How many connections the node may open to forward commands, while it has so many `clients`.
pub(crate) fn max_forwarding(clients: usize) -> usize {
    unreserved().saturating_sub(clients + max_operators() + STRANDS.load(Relaxed))
}

/// How many unauthenticated connections one port may have.
pub(super) fn max_handshakes() -> usize {
    (limit() / PART_FOR_HANDSHAKES).clamp(1, 1024)
}

/// Closes `tcp` if its descriptor is one that is kept from `port`. Linux gives out the lowest number that is free, so the
/// number shows how many are left.
pub(crate) fn leave_room(port: Port, tcp: TcpStream) -> io::Result<TcpStream> {
    let kept = ONLY_FOR_FILES + if matches!(port, Port::Peer) { 0 } else { ONLY_FOR_PEERS };
    match limit() {
        limit if tcp.as_raw_fd() as usize + kept < limit => Ok(tcp),
        limit => {
            Err(io::Error::other(format!("nearly all of the {limit} open files are in use; raise the hard limit")))
        }
    }
}

fn room_for_clients() -> usize {
    (unreserved() / (CLIENTS_PER_OPERATOR + 1) * CLIENTS_PER_OPERATOR).min(limit() / 2)
}

fn unreserved() -> usize {
    limit().saturating_sub(OWN.load(Relaxed)).saturating_sub(FOR_PEERS.load(Relaxed) + PORTS * max_handshakes())
}

fn limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(Semaphore::MAX_PERMITS, |limit| limit as usize)
}

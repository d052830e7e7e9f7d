//! A node's life: [find its cluster](crate::lifecycle::startup), bind, recover, start the threads, accept connections, and on SIGTERM [stop](crate::lifecycle::shutdown).

pub(crate) mod inspect;
pub(crate) mod reconciler;
mod shutdown;
pub(crate) mod startup;

use std::io;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use edkv_cluster::{NodeEntry, Placement};
use edkv_core::bootstrap::{self, Volume};
use edkv_core::replica::RecoveryError;
use edkv_log::Log;
use edkv_secure::PeerTls;
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;

use crate::client::acceptor::{ConnectionSender, PeerThreads, accept_clients, accept_peers};
use crate::client::pool::ClientPool;
use crate::lifecycle::reconciler::{Reconciler, await_catch_up, plan_for_ever};
use crate::lifecycle::shutdown::stop;
use crate::lifecycle::startup::{Directories, Origin, find_cluster};
use crate::memory::{Allocator, monitor_for_ever};
use crate::net::security::{Port, Security};
use crate::observe::http;
use crate::peer;
use crate::peer::{PlacementQuery, Watchdog};
use crate::replication::control::{self, ControlQueue};
use crate::replication::worker::Worker;
use crate::state::node::Node;
use crate::state::workers::Workers;
use crate::storage;
use crate::threads::{self, EventLoop, Slice};

/// Sending a put to one follower takes about a quarter of the time that answering it does.
const SENDS_PER_ANSWER: usize = 4;
/// The most workers that a node runs. Each has its own connection and packets to each peer, so more than it takes to fill
/// a disk would be waste.
pub const MAX_WORKERS: usize = 6;
/// How many peers' connections may wait for the thread that will read them.
const MAX_QUEUED_CONNECTIONS: usize = 256;
/// How many connections may wait to be accepted.
const BACKLOG: i32 = 4096;

/// What to run, and where.
#[derive(Clone)]
pub struct Options {
    /// Where to find the cluster.
    pub origin: Origin,
    /// The id of the node to be.
    pub node: String,
    /// Its data directory.
    pub data: PathBuf,
    /// A directory in memory, for its freshness marker.
    pub runtime_dir: PathBuf,
    /// Where to listen for clients, if not on the cluster file's address.
    pub listen_client: Option<String>,
    /// The same for peers.
    pub listen_peer: Option<String>,
    /// The same for HTTP.
    pub listen_http: Option<String>,
    /// The most threads that serve clients.
    pub threads: NonZeroUsize,
    /// How long a thread polls before it sleeps: for a shard's lock, or under heavy traffic for the next request.
    pub busy_poll: Duration,
    /// Who may connect.
    pub security: Security,
    /// The process's allocator.
    pub allocator: Allocator,
}

impl Options {
    /// The nodes of the cluster file, if there is one.
    pub(crate) fn listed_nodes(&self) -> &[NodeEntry] {
        if let Origin::File(file) = &self.origin { &file.nodes } else { &[] }
    }

    pub(crate) fn data_error(&self, error: bootstrap::Error) -> Error {
        match error {
            bootstrap::Error::Removed(node) => Error::Removed(node),
            error => Error::Open(self.data.clone(), error),
        }
    }
}

/// Why a node could not start, or had to stop.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The placement in its data directory does not list it.
    #[error("the data directory belongs to a cluster that has no node {0:?}")]
    UnknownNode(String),
    /// It is no longer part of the cluster.
    #[error("node {0} has been removed from the cluster; to use its machine again, add it under a new id")]
    Removed(String),
    /// It has new addresses, and another process with its id still answers at the old.
    #[error("node {0} of this cluster is running at {1}; stop it first, or to copy a cluster use `edkv init --from`")]
    RunningElsewhere(String, String),
    /// One of its addresses cannot be used.
    #[error("cannot listen on the {0} address {1}: {2}; it must be this machine's and free, or else pass --listen-{0}")]
    Listen(&'static str, String, io::Error),
    /// Its peer certificate is not for its cluster.
    #[error("the peer certificate is for a node of the cluster {0:?}, and this one is of {1:?}")]
    OtherCluster(String, String),
    /// Strangers could reach one of its addresses.
    #[error("the {0} address {1} is beyond loopback, and would be open to strangers; pass {2}, or else --insecure")]
    Exposed(&'static str, String, &'static str),
    /// Its data directory cannot be used.
    #[error("cannot use the data directory {0}: {1}")]
    Open(PathBuf, bootstrap::Error),
    /// A shard cannot be rebuilt from the data directory.
    #[error("cannot recover shard {0}: {1}; move the data directory away to rebuild this node from its peers")]
    Recover(u32, RecoveryError),
    /// The disk failed. Nothing was confirmed that rests on the failed write.
    #[error("stopping, because the disk cannot be written: {0}; mend or replace it, and start the node again")]
    Disk(edkv_log::Error),
    /// It was told to stop, and could not get a majority to confirm all that it had acknowledged.
    #[error("stopped with {0} acknowledged writes that no majority confirmed; start the node again, and sync")]
    Unconfirmed(u64),
    /// The operating system refused something else.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Runs a node until SIGTERM or SIGINT, or until it is removed or its disk fails. Some threads outlive the call: exit
/// after it.
///
/// `watchdog` must run [`run_watchdog`](peer::run_watchdog), as a direct child. Without one, the followers of a node
/// that has died wait out their promises.
pub fn serve(options: Options, watchdog: Option<Command>) -> Result<(), Error> {
    let certified = options.security.peer_tls.as_ref().map(PeerTls::cluster);
    if let Some((other, file)) = certified.zip(options.origin.file()).filter(|(name, file)| *name != file.name) {
        return Err(Error::OtherCluster(other.to_owned(), file.name.clone()));
    }
    threads::runtime()?.block_on(async {
        let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        let mut signalled = async || tokio::select! { _ = terminate.recv() => {}, _ = interrupt.recv() => {} };
        // With a handler, a limit on file sizes shows as a failed write, like any other full disk.
        let _too_large = signal(SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw()))?;
        tokio::spawn(crate::observe::audit::count_suppressed());
        let mut listeners = Listeners::default();
        let placement = tokio::select! {
            found = find_cluster(&options, &mut listeners) => found?,
            () = signalled() => return Ok(()),
        };
        let me = identify(&options, &placement).await?;
        listeners.bind(&options, Some(&me.entry())).await?;
        let Listeners { client: Some(client_listener), peer: Some(peer_listener), http: http_listener } = listeners
        else {
            unreachable!("every node has a client address and a peer address")
        };

        let workers =
            (options.threads.get() * (placement.copies() - 1)).div_ceil(SENDS_PER_ANSWER).clamp(1, MAX_WORKERS);
        let workers = Workers::new(workers, placement.groups().count())?;
        let (control, control_queue) = ControlQueue::new();
        let node = Arc::new(Node::new(me, &options, placement, workers, control));
        start_memory_threads(&node)?;
        let (log, reconciler) = recover(&node, &options)?;
        let mut disk_failure = start_storage(&node, log)?;
        let (pool, peer_threads) = start_event_loops(&node, &options, control_queue)?;
        tokio::spawn(accept_peers(node.clone(), peer_listener, peer_threads));
        tokio::spawn(accept_clients(node.clone(), client_listener, pool));
        if let Some(listener) = http_listener {
            tokio::spawn(http::serve(http::routes_of(node.clone()), listener));
        }
        tokio::spawn(peer::gossip(node.clone()));
        tokio::spawn(peer::announce_addresses(node.clone()));
        tokio::spawn(plan_for_ever(node.clone()));
        tokio::spawn(await_catch_up(node.clone()));
        let watchdog = watchdog.and_then(|command| Watchdog::spawn(&node, command));
        tracing::info!(node = node.me.id, client = node.me.client, cluster = %node.placement().cluster_id, "started");

        let told_to_stop = async {
            tokio::select! {
                () = signalled() => {}
                () = node.removed.notified() => tracing::warn!("{}", Error::Removed(node.me.id.clone())),
            }
            let outcome = stop(&node).await;
            watchdog.into_iter().for_each(Watchdog::stop);
            outcome
        };
        tokio::select! {
            Some(error) = disk_failure.recv() => Err(Error::Disk(error)),
            Err(error) = reconciler.run() => Err(Error::Disk(error.into())),
            outcome = told_to_stop => outcome,
        }
    })
}

/// The node's entry in `placement`, with the addresses that it is to have.
async fn identify(options: &Options, placement: &Placement) -> Result<edkv_cluster::Node, Error> {
    let id = &options.node;
    if placement.has_removed(id) {
        return Err(Error::Removed(id.clone()));
    }
    let mut me = placement.node_named(id).ok_or_else(|| Error::UnknownNode(id.clone()))?.clone();
    if let Some(file) = options.origin.file() {
        placement.unused_in(file).iter().for_each(|line| tracing::warn!("not used: {line}"));
    }
    if let Some(entry) = options.listed_nodes().iter().find(|entry| entry.id == *id) {
        if entry.peer != me.peer {
            check_not_running(options, placement, &me).await?;
        }
        me.take_addresses(entry);
        return Ok(me);
    }
    // It may have been given new addresses while it was down. Gossip could never say so, because that goes to the new ones.
    let answers = PlacementQuery::ask_members(placement, id, options.security.peer_tls.as_ref()).await;
    let later = answers.iter().map(|answer| &answer.placement).filter(|later| later.version > placement.version);
    if let Some(told) = later.max_by_key(|later| later.version).and_then(|latest| latest.node_named(id)) {
        me.take_addresses(&told.entry());
    }
    Ok(me)
}

/// Fails if the node still answers at the peer address in `me`. This process is then a copy, as of a staging cluster that
/// was made from snapshots, and would draw the cluster's clients and replicas to itself.
async fn check_not_running(options: &Options, placement: &Placement, me: &edkv_cluster::Node) -> Result<(), Error> {
    let (cluster, id, tls) = (Some(&*placement.name), Some(placement.cluster_id), options.security.peer_tls.as_ref());
    let (answers, _) = PlacementQuery { node: &me.id, cluster, id, tls }.ask_some([&me.peer], 1).await;
    match answers.iter().any(|answer| answer.node == me.id) {
        true => Err(Error::RunningElsewhere(me.id.clone(), me.peer.clone())),
        false => Ok(()),
    }
}

/// A node's ports. It keeps them from before it is sealed, so that nobody finds them closed in between.
#[derive(Clone, Default)]
pub(crate) struct Listeners {
    pub(crate) client: Option<Arc<TcpListener>>,
    pub(crate) peer: Option<Arc<TcpListener>>,
    pub(crate) http: Option<Arc<TcpListener>>,
}

impl Listeners {
    /// Binds each that is not bound yet, if a flag or `entry` gives it an address.
    pub(crate) async fn bind(&mut self, options: &Options, entry: Option<&NodeEntry>) -> Result<(), Error> {
        let ports = [
            (Port::Client, &mut self.client, options.listen_client.as_ref().or(entry.map(|entry| &entry.client))),
            (Port::Peer, &mut self.peer, options.listen_peer.as_ref().or(entry.map(|entry| &entry.peer))),
            (Port::Http, &mut self.http, options.listen_http.as_ref().or(entry.and_then(|entry| entry.http.as_ref()))),
        ];
        for (port, listener, address) in ports {
            if let Some(address) = address.filter(|_| listener.is_none()) {
                *listener = Some(Arc::new(bind(options, port, address).await?));
            }
        }
        Ok(())
    }
}

async fn bind(options: &Options, port: Port, address: &str) -> Result<TcpListener, Error> {
    let failed = |error| Error::Listen(port.name(), address.into(), error);
    let resolved: Vec<_> = tokio::net::lookup_host(address).await.map_err(failed)?.collect();
    if let Some(flags) = resolved.iter().find_map(|&resolved| options.security.missing_for(port, resolved)) {
        return Err(Error::Exposed(port.name(), address.into(), flags));
    }
    let listener = TcpListener::bind(resolved.as_slice()).await.map_err(failed)?;
    rustix::net::listen(&listener, BACKLOG).map_err(io::Error::from)?;
    Ok(listener)
}

/// Opens the data directory, and rebuilds the node's shards from it side by side.
fn recover(node: &Arc<Node>, options: &Options) -> Result<(Log, Reconciler), Error> {
    let opened = Directories::of(options).open_log(&bootstrap::owner(&node.placement(), node.me.number));
    let (log, recovered) = opened.map_err(|error| options.data_error(error.into()))?;
    if recovered.is_warning {
        tracing::warn!("{}", recovered.finding);
    } else {
        tracing::info!("{}", recovered.finding);
    }
    let placement = node.placement();
    let reconciler = Reconciler::new(node.clone(), options.data.clone(), log.reserve(), &recovered)
        .map_err(|e| Error::Disk(e.into()))?;
    let waiting = Mutex::new(edkv_core::rebalance::groups_to_start(&**node, &placement, &recovered).into_iter());
    let work = || -> Result<(), Error> {
        while let Some(group) = { waiting.lock().next() } {
            reconciler.start(group, &placement, &recovered).map_err(|error| Error::Recover(group, error))?;
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> =
            (0..node.memory.threads_for_replay().min(options.threads.get())).map(|_| scope.spawn(work)).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a panic ends the process"))
    })?;
    Ok((log, reconciler))
}

fn start_memory_threads(node: &Arc<Node>) -> io::Result<()> {
    let (for_monitor, for_garbage) = (node.clone(), node.clone());
    threads::spawn("memory".into(), Slice::BACKGROUND, move || monitor_for_ever(&for_monitor.memory))?;
    threads::spawn("garbage".into(), Slice::BACKGROUND, move || for_garbage.memory.free_for_ever())
}

/// Returns where a failure of the disk will be reported.
fn start_storage(node: &Arc<Node>, log: Log) -> io::Result<mpsc::Receiver<edkv_log::Error>> {
    let (report, failures) = mpsc::channel(1);
    let (for_log, for_checkpoints, checkpoints) = (node.clone(), node.clone(), log.checkpoints());
    let report = move |outcome: edkv_log::Result<()>| drop(outcome.map_err(|error| report.try_send(error)));
    let report_too = report.clone();
    threads::spawn("log".into(), Slice::BACKGROUND, move || report(storage::flush_for_ever(&for_log, log)))?;
    threads::spawn("checkpoint".into(), Slice::BACKGROUND, move || {
        report_too(storage::checkpoint_for_ever(&for_checkpoints, &checkpoints))
    })?;
    Ok(failures)
}

fn start_event_loops(
    node: &Arc<Node>,
    options: &Options,
    queue: control::ControlReceiver,
) -> io::Result<(Arc<ClientPool>, PeerThreads)> {
    let start = |kind: &str, count: usize, slice| -> io::Result<Vec<_>> {
        (0..count).map(|number| EventLoop::start(format!("{kind}-{number}"), slice)).collect()
    };
    let clients = start("client", options.threads.get(), Slice::URGENT)?;
    // On one core, a second thread would add nothing but a wait for the scheduler.
    let is_one_core = threads::cores() == 1;
    let workers =
        if is_one_core { clients.clone() } else { start("replication", node.workers.count(), Slice::BACKGROUND)? };
    let worker = |number| {
        serve_peers(&workers[number % workers.len()], node, Some(number), move |node| Worker::run(node, number))
    };
    let control = EventLoop::start("control".to_owned(), Slice::URGENT)?;
    let peer_threads = PeerThreads {
        workers: (0..node.workers.count()).map(worker).collect(),
        control: serve_peers(&control, node, None, |node| control::run(node, queue)),
    };
    Ok((ClientPool::start(&clients, node.busy_poll), peer_threads))
}

/// Runs a `worker` on `thread`, or else the control task. It does its own `work`, and listens to the peers that come
/// through its door.
fn serve_peers<Work: Future<Output = ()> + 'static>(
    thread: &EventLoop,
    node: &Arc<Node>,
    worker: Option<usize>,
    work: impl FnOnce(Arc<Node>) -> Work + Send + 'static,
) -> ConnectionSender {
    let (node, (sender, connections)) = (node.clone(), mpsc::channel(MAX_QUEUED_CONNECTIONS));
    thread.serve(connections, move || {
        tokio::task::spawn_local(work(node.clone()));
        move |(stream, caller)| peer::listen_to(node.clone(), worker, caller, stream)
    });
    sender
}

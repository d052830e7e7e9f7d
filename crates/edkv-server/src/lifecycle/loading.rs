//! Opens the data directory and loads the replicas, while the node already redirects its clients.
//!
//! Peers hear nothing from the node meanwhile. It only asks a few of them who leads.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ed_raft::NodeId;
use edkv_core::bootstrap::{self, Watchwords};
use edkv_core::covered::{Covered, Finding};
use edkv_core::lost_time::PeerClocks;
use edkv_core::rebalance::Preloader;
use edkv_core::replica::{RecoveryError, borrowed_from};
use edkv_core::witnesses::Witnesses;
use edkv_log::{Log, Recovered};
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};

use super::listeners::Listeners;
use super::reconciler::Reconciler;
use super::startup::Directories;
use super::{Error, Options, upkeep};
use crate::client::{ClientPool, Entrance, accept_clients};
use crate::clock;
use crate::commands::{Context, kind_of};
use crate::memory::Loading;
use crate::observe::http;
use crate::peer;
use crate::state::{Cluster, HeardOf, LocalHost};
use crate::threads::{EventLoop, Slice};

/// A directory of up to this size loads in a moment. So its callers wait for the replicas, but (below) not for long.
const SMALL_DIRECTORY_BYTES: u64 = 64 << 20;
const WAIT_FOR_SMALL_DIRECTORY: Duration = Duration::from_millis(750);
/// How long the ports wait for a leader of each shard.
const WAIT_FOR_LEADERS: Duration = Duration::from_millis(200);
/// How often a loading node asks who leads, and (below) how many members it asks, and as many leaders.
/// ioredis is held for twice this time.
const ASK_EVERY: Duration = Duration::from_millis(100);
const MEMBERS_ASKED: usize = 3;

/// A data directory whose replicas [wait](crate::state::Replicas::end_loading) to be put to work.
pub(super) struct Loaded {
    pub(super) log: Log,
    pub(super) reconciler: Reconciler,
    /// Whether the directory held no replica.
    pub(super) is_blank: bool,
}

/// The tasks that answer on the client port and the HTTP port.
pub(super) struct Reception {
    context: &'static Context,
    pub(super) entrance: &'static Entrance,
    /// Admits clients. Thousands of TLS handshakes take seconds, which the main thread's peers cannot wait.
    thread: EventLoop,
    tasks: JoinSet<()>,
    /// Follows the leaders until the data are loaded. Clients stay connected while a full disk keeps the ports closed.
    following: JoinSet<Infallible>,
}

impl Reception {
    pub(super) fn new(context: &'static Context, pool: &'static ClientPool) -> io::Result<Self> {
        let thread = EventLoop::start("reception".into(), Slice::BACKGROUND)?;
        let entrance = Entrance::open(context, pool);
        Ok(Self { context, entrance, thread, tasks: JoinSet::new(), following: JoinSet::new() })
    }

    /// Answers from now until the process exits.
    pub(super) fn stay_open(mut self, listeners: &Listeners) {
        self.open(listeners);
        self.tasks.detach_all();
    }

    fn open(&mut self, listeners: &Listeners) {
        if self.tasks.is_empty() {
            let clients = listeners.client.clone().expect("every node has a client address");
            let (entrance, readers) = (self.entrance, listeners.replica.clone());
            self.tasks
                .spawn(self.thread.run(move || accept_clients(entrance, watch_here(clients), readers.map(watch_here))));
            if let Some(listener) = listeners.http.clone() {
                self.tasks.spawn(http::serve(http::routes_of(self.context.reporter, kind_of), listener));
            }
        }
    }

    /// Loads the data directory, and opens if that takes a while. If the disk is full, closes the ports, so that nobody
    /// waits for this node, and returns `None`.
    pub(super) async fn load(&mut self, options: &Options, listeners: &mut Listeners) -> Result<Option<Loaded>, Error> {
        let (context, is_small, options) = (self.context, is_small(&options.data), options.clone());
        let answering = async {
            if is_small {
                sleep(WAIT_FOR_SMALL_DIRECTORY).await;
            }
            if self.following.is_empty() {
                self.following.spawn(follow_leaders(context.host.cluster));
            }
            _ = timeout(WAIT_FOR_LEADERS, await_leaders(context.host)).await;
            self.open(listeners);
            std::future::pending::<Infallible>().await
        };
        let loaded = tokio::select! {
            loaded = spawn_blocking(move || load(&options, context)) => loaded.expect("a panic ends the process")?,
            never = answering => match never {},
        };
        if loaded.is_none() {
            self.tasks.shutdown().await;
            *listeners = Listeners::default();
        } else {
            self.following.shutdown().await;
            // From now on the links tell, and only of their own peers.
            context.host.cluster.closed_peers.lock().clear();
        }
        Ok(loaded)
    }
}

/// Has the calling thread's event loop watch `listener`. If no file descriptor is free, the main thread goes on watching.
fn watch_here(listener: Arc<TcpListener>) -> Arc<TcpListener> {
    let duplicate = listener.as_fd().try_clone_to_owned().and_then(|it| TcpListener::from_std(it.into()));
    duplicate.map_or(listener, Arc::new)
}

fn is_small(directory: &Path) -> bool {
    let files = directory.read_dir().into_iter().flatten().flatten();
    files.filter_map(|file| Some(file.metadata().ok()?.len())).sum::<u64>() <= SMALL_DIRECTORY_BYTES
}

async fn await_leaders(host: LocalHost) {
    while host.cluster.placement().slots.shards().any(|shard| host.leader_info(shard).1.is_none()) {
        sleep(ASK_EVERY / 20).await;
    }
}

async fn follow_leaders(cluster: &'static Cluster) -> Infallible {
    let (placement, mut rng) = (cluster.placement(), fastrand::Rng::with_seed(clock::entropy()));
    let (mut asking, mut ever_asked) = (JoinSet::new(), BTreeSet::new());
    loop {
        let others = placement.nodes.iter().filter(|node| node.number != cluster.me.number);
        // A member that was found dead must not count as dead for long after it has started again.
        let mut asked = cluster.closed_peers.lock().clone();
        asked.extend(rng.choose_multiple(others, MEMBERS_ASKED).iter().map(|node| NodeId(node.number)));
        // This node names the leaders of its own shards only while they vouch for those.
        let leaders =
            placement.groups_on(cluster.me.number).filter_map(|shard| Some(cluster.leaders.of(shard)?.leader));
        let leaders = BTreeSet::from_iter(leaders.filter(|&leader| leader != cluster.id()));
        asked.extend(leaders.difference(&ever_asked).chain(rng.choose_multiple(leaders.iter(), MEMBERS_ASKED)));
        ever_asked.extend(&asked);
        for member in asked.iter().filter_map(|id| placement.node(id.0)) {
            let member = member.clone();
            asking.spawn(async move { peer::ask_for_leaders(cluster, &member).await });
        }
        sleep(ASK_EVERY).await;
        while asking.try_join_next().is_some() {}
    }
}

/// Returns `None` if the disk is full. This blocks.
fn load(options: &Options, context: &'static Context) -> Result<Option<Loaded>, Error> {
    let began = Instant::now();
    let memory = Arc::new(context.memory.begin_loading(options.cores.max(options.threads.get())));
    let opened = open(options, context, &memory).and_then(|(log, recovered)| {
        load_small_files(options, context.host, &log, &recovered).map_err(edkv_log::Error::from)?;
        Ok((log, recovered))
    });
    let (log, mut recovered) = match opened {
        Err(RecoveryError::Disk(error)) if error.is_disk_full() => {
            tracing::warn!("the start waits for room on the disk: {error}");
            return Ok(None);
        }
        Err(RecoveryError::Disk(error)) => return Err(options.data_error(error.into())),
        // Only the group after the last shard has been replayed.
        opened => {
            opened.map_err(|error| Error::of_shard(context.host.cluster.placement().slots.shard_count(), error))?
        }
    };
    let (opening, threads) = (began.elapsed(), memory.threads);
    recovered.limit_preloaded(move || memory.has_room_to_preload());
    let reconciler = replay(options, context.host, &log, &recovered, threads)?;
    tracing::info!("loaded the data in {:.1?}, of which opening the log took {opening:.1?}", began.elapsed());
    Ok(Some(Loaded { log, reconciler, is_blank: recovered.groups().next().is_none() }))
}

/// Opens the log, and saves the placement before anything that depends on it is done.
fn open(options: &Options, context: &Context, memory: &Loading) -> Result<(Log, Recovered), RecoveryError> {
    let cluster = context.host.cluster;
    let (placement, me, directories) = (cluster.placement(), &cluster.me, Directories::of(options));
    let preloader = Preloader {
        placement: &placement,
        entropy: clock::entropy(),
        threads: memory.threads,
        has_room: &|| memory.has_room_to_preload(),
        may_keep: &|bytes| memory.keep_log(bytes),
    };
    bootstrap::open_migrated(&placement, || {
        let opened = directories.open_log_with(&bootstrap::owner(&placement, me.number), Some(&preloader))?;
        match &opened.1 {
            Recovered { is_warning: true, finding, .. } => tracing::warn!("{finding}"),
            Recovered { finding, .. } => tracing::info!("{finding}"),
        }
        bootstrap::save_placement(&opened.0.reserve(), &placement)?;
        Ok(opened)
    })
}

fn load_small_files(options: &Options, host: LocalHost, log: &Log, recovered: &Recovered) -> io::Result<()> {
    let cluster = host.cluster;
    let (placement, me, directories) = (cluster.placement(), &cluster.me, Directories::of(options));
    let (disk, key) = (log.reserve(), upkeep::sealing_key(cluster.peer_tls.as_ref()));
    let finding = Finding { is_blank: recovered.groups().next().is_none(), loss: recovered.loss };
    cluster.covered.set(Covered::open(&disk, &placement, me, finding)?);
    cluster.heard_of.set(HeardOf::load(&disk, directories.member_file, &placement, options.listed_nodes())?);
    cluster.watchwords.set(Watchwords::load(&disk, me.number, |sealed| key.as_ref()?.open(sealed))?);
    cluster.witnesses.set(Witnesses::load(&disk, NodeId(me.number), log.standing())?);
    cluster.peer_clocks.set(PeerClocks::load(&disk, recovered.incarnation, clock::unslewed_boot_time())?);
    tokio::spawn(crate::peer::watch_own_clock(cluster));
    cluster.desk.set_disk_incarnation(recovered.incarnation);
    cluster.clock_record.load(host, &disk)?;
    cluster.errands.censuses.load(&disk, &placement)?;
    cluster.detector.silences.load(&disk)
}

/// Rebuilds the node's replicas, side by side.
fn replay(
    options: &Options,
    host: LocalHost,
    log: &Log,
    recovered: &Recovered,
    threads: usize,
) -> Result<Reconciler, Error> {
    let placement = host.cluster.placement();
    let reconciler = Reconciler::new(host, options.data.clone(), log, recovered);
    let reconciler = reconciler.map_err(|error| options.data_error(error.into()))?;
    // The largest go first, so that the threads end together.
    let mut groups = Vec::from_iter(edkv_core::rebalance::groups_to_start(&host, &placement, recovered));
    groups.sort_by_key(|&group| std::cmp::Reverse(recovered.bytes_of(group)));
    let (waiting, borrowers) = (Mutex::new(groups.into_iter()), Mutex::new(BTreeSet::new()));
    let start = |group| reconciler.start(group, &placement, recovered).map_err(|error| Error::of_shard(group, error));
    let work = || -> Result<(), Error> {
        while let Some(group) = { waiting.lock().next() } {
            match borrowed_from(recovered, group) {
                Some(_) => _ = borrowers.lock().insert(group),
                None => start(group)?,
            }
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a panic ends the process"))
    })?;
    // A parent has a lower number than its children.
    borrowers.into_inner().into_iter().try_for_each(start)?;
    Ok(reconciler)
}

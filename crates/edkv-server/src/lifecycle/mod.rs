//! A node's life: find its cluster, bind, recover, start the threads, and stop at SIGTERM.
//!
//! [`build`] makes every shared part, and [`start`] hands each thread the parts that it uses. No other module knows
//! them all.

mod error;
mod identity;
mod inspect;
mod listeners;
mod loading;
mod membership;
mod options;
mod reconciler;
mod restart;
mod shutdown;
mod startup;
mod upkeep;

use edkv_cluster::Placement;
use edkv_core::flow::tuning::SCALE_DOWN_AFTER;
use edkv_core::replica::Relocated;
use edkv_core::replica::Shard;
use edkv_log::{Reserve, Standing};
use edkv_script::{Clocks, Scripts};
use edkv_secure::PeerTls;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;

pub use self::error::Error;
use self::identity::{await_word_of_removal, find_missed_addresses, identify};
pub use self::inspect::{Inspection, inspect};
use self::listeners::Listeners;
use self::loading::{Loaded, Reception};
pub use self::options::{Options, Origin, Seed};
use self::reconciler::{Reconciler, await_catch_up, plan_for_ever};
pub use self::restart::{prepare_restart, without_stop_signals};
use self::startup::{Directories, find_cluster};
use crate::client::{ClientPool, Entrance};
use crate::clock;
use crate::commands::{Context, Surveys, follow_users};
use crate::memory::{Memory, monitor_for_ever};
use crate::net::descriptors;
use crate::net::security::reload_for_ever;
use crate::net::trust::Trust;
use crate::observe::audit;
use crate::observe::clients::Clients;
use crate::observe::metrics::Metrics;
use crate::observe::status::StatusReporter;
use crate::peer::{self, Watchdog};
use crate::replication::Replication;
use crate::state::{
    Cluster, ControlQueue, ControlReceiver, DiskSpace, LocalHost, LogQueue, MAX_WORKERS, Replicas, Workers,
};
use crate::storage::Storage;
use crate::threads::{self, EventLoop, Loads, Slice};

/// The pause before a start tries a full disk again. Each try reads the whole log.
const FULL_DISK_PAUSE: Duration = Duration::from_secs(1);

/// A node that has yet to load its data.
struct Parts {
    context: &'static Context,
    loops: Vec<EventLoop>,
    replication: (Replication, ControlReceiver),
    storage: Storage,
}

/// What the main thread keeps of a node that has started.
struct Running {
    host: LocalHost,
    clients: &'static Clients,
    log: &'static LogQueue,
    standing: Standing,
    directory: Reserve,
    reconciler: Reconciler,
    disk_failure: mpsc::Receiver<edkv_log::Error>,
}

/// Runs a node until SIGTERM or SIGINT, its removal from the cluster, or a disk failure. Threads outlive the call, so
/// the process must exit afterwards, or after [`Error::Accused`] or [`Error::LostTime`] [be replaced](prepare_restart).
///
/// `watchdog` must run [`run_watchdog`](crate::run_watchdog) as a direct child. Without a watchdog, failover after a
/// crash waits for the lease to expire.
pub fn serve(options: Options, watchdog: Option<Command>) -> Result<(), Error> {
    let certified = options.security.peer_tls.as_ref().map(PeerTls::cluster);
    if let Some((other, file)) = certified.zip(options.origin.file()).filter(|(name, file)| *name != file.name) {
        return Err(Error::OtherCluster(other.to_owned(), file.name.clone()));
    }
    descriptors::reserve_for_threads(options.threads.get()).map_err(std::io::Error::other)?;
    options.vmclock.watch().map_err(|error| Error::VmClock(options.vmclock.path.clone().unwrap_or_default(), error))?;
    // The first look only measures the clocks.
    crate::pauses::last_sign(clock::now());
    let runtime = threads::runtime()?;
    let outcome = runtime.block_on(run(options, watchdog));
    // Dropping the runtime would wait for any task that is writing to a hung disk.
    runtime.shutdown_background();
    outcome
}

async fn run(options: Options, watchdog: Option<Command>) -> Result<(), Error> {
    let mut signalled = restart::await_signals()?;
    // With SIGXFSZ handled, a limit on file sizes fails the write as a full disk does, and does not kill the
    // process.
    let _too_large = signal(SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw()))?;
    // SIGHUP asks a server to reload its files. The certificates are reloaded anyway, so the node only survives it.
    let _reload = signal(SignalKind::hangup())?;
    tokio::spawn(audit::count_suppressed());
    tokio::spawn(options.security.logins.clone().reload_for_ever());
    for (port, certificate) in options.security.certificates() {
        tokio::spawn(reload_for_ever(port, certificate.clone()));
    }
    let mut listeners = Listeners::default();
    let placement = tokio::select! {
        found = find_cluster(&options, &mut listeners) => found?,
        () = signalled() => return Ok(()),
    };
    let me = identify(&options, &placement).await?;
    let Some(running) = come_up(&options, me, &placement, &mut listeners, &mut signalled).await? else {
        return Ok(());
    };
    let Running { host, clients, log, standing, directory, reconciler, mut disk_failure } = running;
    if let Some(command) = watchdog {
        Watchdog::spawn(host, listeners.for_clients(), command);
    }
    let (cluster, me) = (host.cluster, &host.cluster.me);
    tracing::info!(node = me.id, client = me.client, cluster = %cluster.placement().cluster_id, "started");

    let addresses_checked = async {
        find_missed_addresses(&options, &placement, me).await?;
        // Any sooner, the node could announce its old addresses over those that an operator has just given it.
        tokio::spawn(peer::announce_addresses(host));
        Ok(())
    };
    let removed = async {
        tokio::select! { () = cluster.removed.notified() => {}, () = await_word_of_removal(&options, &placement) => {} }
    };
    let told_to_stop = async {
        let stopped = async {
            let cause = tokio::select! {
                () = signalled() => Ok(()),
                Err(missed) = addresses_checked => Err(missed),
            };
            shutdown::prepare_any_reboot(host, &options.runtime_dir).await;
            shutdown::stop(host, log).await.and(cause)
        };
        let outcome = tokio::select! {
            outcome = stopped => outcome,
            () = cluster.accused.notified() => {
                Watchdog::stop();
                return Err(shutdown::close_as_accused(host, standing));
            }
            () = removed => {
                tracing::warn!("{}", Error::Removed(me.id.clone()));
                shutdown::leave(host).await;
                Ok(())
            }
        };
        shutdown::close_connections(clients).await;
        Watchdog::stop();
        shutdown::close_log(host, standing, directory);
        outcome
    };
    let mut unreadable = cluster.unreadable.subscribe();
    tokio::select! {
        Ok(why) = unreadable.wait_for(Option::is_some) => Err(Error::Unreadable(why.clone().unwrap_or_default())),
        Some(error) = disk_failure.recv() => Err(Error::Disk(error)),
        Err(error) = reconciler.run() => Err(Error::Disk(error.into())),
        outcome = told_to_stop => outcome,
    }
}

/// Binds the ports, loads the data, and starts the node. Returns `None` if it is `signalled` while its disk is full.
async fn come_up(
    options: &Options,
    me: edkv_cluster::Node,
    placement: &Placement,
    listeners: &mut Listeners,
    mut signalled: impl AsyncFnMut(),
) -> Result<Option<Running>, Error> {
    listeners.bind(options, Some(&me.entry())).await?;
    let parts = build(options, me, placement.clone())?;
    let mut reception = Reception::new(parts.context, ClientPool::start(&parts.loops, parts.replication.0.loads))?;
    let loaded = loop {
        if let Some(loaded) = reception.load(options, listeners).await? {
            break loaded;
        }
        tokio::select! { () = tokio::time::sleep(FULL_DISK_PAUSE) => {}, () = signalled() => return Ok(None) }
        listeners.bind(options, Some(&parts.context.host.cluster.me.entry())).await?;
    };
    let running = start(options, parts, listeners, reception.entrance, loaded).await?;
    reception.stay_open(listeners);
    Ok(Some(running))
}

/// Keeps enough descriptors from the clients for the links that the placement calls for.
async fn reserve_descriptors(cluster: &Cluster, workers: usize) {
    let mut placements = cluster.placements();
    placements.mark_changed();
    while placements.changed().await.is_ok() {
        descriptors::reserve_for_peers(&cluster.placement(), cluster.me.number, workers, MAX_WORKERS);
    }
}

/// Makes the shared parts, and starts the threads that a node needs while it loads its data.
fn build(options: &Options, me: edkv_cluster::Node, placement: Placement) -> Result<Parts, Error> {
    let loads = leak(Loads::new(options.threads.get(), options.cores));
    let workers = leak(Workers::new(options.threads.get().min(MAX_WORKERS))?);
    let (control, control_receiver) = ControlQueue::new();
    let (control, log, disk) = (leak(control), leak(LogQueue::default()), leak(DiskSpace::new()));
    let memory = leak(Arc::new(Memory::new(options.allocator, placement.settings.max_memory)));
    let (metrics, security) = (leak(Metrics::default()), options.security.clone());
    let required_id = membership::required_id(options, &Directories::of(options).member_file, &placement);
    let listed = (options.listed_nodes(), options.given_peers());
    let cluster = leak(Cluster::new(me, placement, listed, required_id, security.peer_tls.clone(), memory.clone()));
    tokio::spawn(reserve_descriptors(cluster, workers.count()));
    // Each replica is given this placement as it is loaded.
    cluster.desk.note_in_force(&cluster.placement());
    let replicas =
        leak(Replicas::new((options.cores, options.threads.get()), workers, control, log, disk, memory.clone()));
    let host = LocalHost { cluster, replicas };
    peer::inform_hub(&replicas.hub, cluster.id(), &cluster.placement(), memory);
    replicas.hub.broker.pause_publishing();

    let relocate = |shard, from| replicas.with_shard(shard, |shard| shard.relocate(from)).unwrap_or(Relocated::All);
    let shard_count = || cluster.slots().shard_count();
    threads::spawn("memory".into(), Slice::BACKGROUND, move || monitor_for_ever(memory, shard_count, relocate))?;
    threads::spawn("huge-pages".into(), Slice::BACKGROUND, options.allocator.prepare_huge_pages)?;
    threads::spawn("garbage".into(), Slice::BACKGROUND, || memory.free_for_ever())?;
    let start_loop = |number| EventLoop::start(format!("loop-{number}"), Slice::URGENT);
    let loops = (0..options.threads.get()).map(start_loop).collect::<Result<Vec<_>, _>>()?;
    let received = leak(peer::ReceivedBytes::default());
    let replication = Replication { cluster, replicas, workers, control, log, disk, memory, metrics, received, loads };
    let reporter =
        leak(StatusReporter { host, security: security.clone(), memory: memory.clone(), disk, log, metrics });
    let (started_at, run_id) = (clock::now().time, clock::entropy());
    let (scripts, surveys) = (Scripts::new(Clocks::SYSTEM, clock::entropy()), Surveys::default());
    let context = leak(Context {
        host,
        security,
        memory: memory.clone(),
        metrics,
        lanes: &loads.lanes,
        reporter,
        started_at,
        run_id,
        scripts,
        surveys,
        main_thread: tokio::runtime::Handle::current(),
    });
    context.security.logins.set_users(&cluster.placement().users);
    context.security.logins.trust.set(Trust::Asking);
    tokio::spawn(follow_users(context));
    let storage = Storage { cluster, replicas, workers, log, disk, metrics, loads };
    Ok(Parts { context, loops, replication: (replication, control_receiver), storage })
}

/// Puts the replicas to work, and starts every other thread and background task.
async fn start(
    options: &Options,
    parts: Parts,
    listeners: &Listeners,
    entrance: &'static Entrance,
    loaded: Loaded,
) -> Result<Running, Error> {
    let Parts { context: &Context { host, metrics, ref memory, ref security, .. }, loops, replication, storage } =
        parts;
    let Loaded { log: log_files, reconciler, is_blank } = loaded;
    let (standing, directory, log) = (log_files.standing(), log_files.reserve(), storage.log);
    let (cluster, placement, loads) = (host.cluster, host.cluster.placement(), replication.0.loads);
    let touch = if placement.version == 0 { Shard::leave_first_election_to_home } else { |_: &mut Shard| () };
    // A lone replica serves without a word to any peer, so it must wait for the witnesses.
    let is_lone = placement.copies() == 1;
    if !is_lone {
        host.replicas.end_loading(touch);
    }
    cluster.witnesses.listen(&host);
    let peer_threads = replication.0.start(&loops, replication.1)?;
    let peer_listener = listeners.peer.clone().expect("every node has a peer address");
    let push_thread = peer::start_pushing(cluster, &host.replicas.hub, memory)?;
    let admit_forwarded = move |stream, user: &str| entrance.admit_forwarded(stream, user);
    tokio::spawn(peer::accept_peers(host, peer_listener, peer_threads, push_thread, admit_forwarded));
    tokio::spawn(peer::gossip(host));
    tokio::spawn(peer::compare_clocks_for_ever(cluster));
    if is_lone {
        tokio::select! {
            () = cluster.hear_witnesses() => host.replicas.end_loading(touch),
            () = cluster.accused.notified() => return Err(shutdown::close_as_accused(host, standing)),
        }
    }
    let disk_failure = storage.start(log_files, is_blank)?;
    tokio::spawn(peer::run_errands(host));
    tokio::spawn(peer::follow_refoundings(host));
    tokio::spawn(peer::outrank_other_clusters(host));
    tokio::spawn(plan_for_ever(host));
    tokio::spawn(crate::archive::archive_for_ever(host));
    tokio::spawn(crate::relay::relay_for_ever(host, security));
    tokio::spawn(crate::relay::dismiss_clients_for_ever(host, &metrics.clients));
    tokio::spawn(reconciler::adopt_for_ever(host));
    tokio::spawn(metrics.monitors.distribute_for_ever());
    tokio::spawn(async move {
        await_catch_up(host).await;
        // The shards are home by then, and the loops go by their work again.
        tokio::time::sleep(SCALE_DOWN_AFTER).await;
        loads.scaler.lock().stand_by(0);
    });
    tokio::spawn(upkeep::await_verification(host));
    tokio::spawn(upkeep::keep_small_files(host, directory.clone(), Directories::of(options).member_file));
    Ok(Running { host, clients: &metrics.clients, log, standing, directory, reconciler, disk_failure })
}

/// The threads run until the process exits, so the parts that they share are never freed.
fn leak<T>(part: T) -> &'static T {
    Box::leak(Box::new(part))
}

//! What a node does until it is sealed: it gives [`bootstrap`](edkv_core::bootstrap) its data directory and its sockets.
//!
//! It takes the requests of `edkv init` at its client address, and meanwhile asks other nodes whether it is a member of
//! a cluster that exists. A node whose data directory is sealed already needs nobody, and skips all this.

mod clients;

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use edkv_cluster::{NodeEntry, Placement};
use edkv_core::bootstrap::{self, Answer, ENOUGH_ANSWERS, Newcomer, Shortfall, Stage, Volume};
use edkv_log::{Disk, FreshnessMarker, Log, Owner, RealDisk, Recovered};
use edkv_secure::PeerTls;
use edkv_wire::status::NodeStatus;
use parking_lot::Mutex;
use rustix::fs::Access;
use tokio::net::TcpListener;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::error::Error;
use super::listeners::Listeners;
use super::options::{Options, Origin};
use crate::clock;
use crate::net::accept::accept_each;
use crate::net::limiter::HandshakeLimiter;
use crate::observe::http;
use crate::peer::{self, PlacementQuery};

/// The pause between rounds of asking other nodes starts at the first and doubles up to the second.
const ASK_PAUSE: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(2));

/// A node's data directory and its runtime directory.
pub(crate) struct Directories {
    data: PathBuf,
    runtime: PathBuf,
}

/// What the tasks of a waiting node share.
struct Waiting {
    options: Options,
    directories: Directories,
    newcomer: Mutex<Newcomer>,
    /// What came of the last round of asking: how near it is to joining, and the first refusal.
    heard: Mutex<(Option<Shortfall>, Option<String>)>,
    /// Its addresses by some member's word, if no file lists it. `edkv status` and `edkv recover` look for it there.
    told: watch::Sender<Option<NodeEntry>>,
    /// Rung when a member calls, so that there is a cluster to ask.
    called: Notify,
    /// Rung when a request has sealed the node, and the reply has been sent.
    sealed: Notify,
}

impl Directories {
    pub(crate) fn of(options: &Options) -> Self {
        Self { data: options.data.clone(), runtime: options.runtime_dir.clone() }
    }
}

impl Volume for Directories {
    fn disk(&self, create: bool) -> io::Result<Arc<dyn Disk>> {
        Ok(Arc::new(if create { RealDisk::create(&self.data) } else { RealDisk::existing(&self.data) }?))
    }

    fn open_log(&self, owner: &Owner) -> edkv_log::Result<(Log, Recovered)> {
        let disk = RealDisk::existing(&self.data)?;
        let marker = FreshnessMarker::find(&self.runtime, owner, &disk);
        edkv_log::open(Arc::new(disk), marker, owner, edkv_log::Options::default(), clock::entropy())
    }
}

/// Waits until the node is sealed, and returns its placement. Any of `listeners` that it binds meanwhile stay bound.
pub(crate) async fn find_cluster(options: &Options, listeners: &mut Listeners) -> Result<Placement, Error> {
    let newcomer = Newcomer::new(&options.node, cluster_name(options), clock::entropy());
    let (directories, unusable) = (Directories::of(options), |error: io::Error| options.data_error(error.into()));
    let is_sealed =
        matches!(newcomer.stage(&directories).map_err(|error| options.data_error(error))?, Stage::Sealed(_));
    if !is_sealed {
        check_writable(&options.data).map_err(unusable)?;
        listeners.bind(options, options.origin.file().and_then(|file| file.node(&options.node))).await?;
        let (options, directories, newcomer) = (options.clone(), Directories::of(options), newcomer.into());
        let (heard, told, called, sealed) = Default::default();
        Arc::new(Waiting { options, directories, newcomer, heard, told, called, sealed }).run(listeners).await?;
    }
    let placement = directories.disk(false).and_then(|disk| bootstrap::load_placement(&*disk)).map_err(unusable)?;
    placement.ok_or_else(|| unusable(io::Error::other("it was emptied while the node was starting")))
}

/// The name of the only cluster that the node may belong to, if it has been told.
fn cluster_name(options: &Options) -> Option<&str> {
    options.origin.file().map(|file| file.name.as_str()).or(options.security.peer_tls.as_ref().map(PeerTls::cluster))
}

/// Fails now, and not at the init, if the data directory could never be made or written.
fn check_writable(data: &Path) -> io::Result<()> {
    let data = std::path::absolute(data)?;
    let nearest = data.ancestors().find(|path| path.exists()).unwrap_or(&data);
    rustix::fs::access(nearest.join("."), Access::WRITE_OK).map_err(io::Error::from)
}

impl Waiting {
    async fn run(self: Arc<Self>, listeners: &Listeners) -> Result<(), Error> {
        let answering = async {
            let mut told = self.told.subscribe();
            let entry = tokio::select! {
                () = self.answer_at(listeners) => None,
                entry = told.wait_for(Option::is_some) => entry.ok().and_then(|entry| entry.clone()),
            };
            // Too few have vouched for these addresses, so they are kept only until the node is sealed.
            let mut more = listeners.clone();
            more.bind(&self.options, entry.as_ref()).await.unwrap_or_else(|error| tracing::warn!("{error}"));
            self.answer_at(&more).await;
        };
        tokio::select! {
            () = answering => Ok(()),
            () = self.sealed.notified() => Ok(()),
            joined = self.look_for_members() => joined.map_err(|error| self.options.data_error(error)),
        }
    }

    /// Never returns.
    async fn answer_at(self: &Arc<Self>, listeners: &Listeners) {
        let routes = http::routes(|| false, || "# EOF\n".to_owned());
        tokio::join!(
            with(&listeners.client, |listener| clients::serve(self.clone(), listener)),
            with(&listeners.peer, |listener| self.clone().note_calls(listener)),
            with(&listeners.http, |listener| http::serve(routes, listener)),
        );
        std::future::pending().await
    }

    /// Runs a step of the newcomer's on a thread that may block.
    async fn step<T: Send + 'static>(
        self: &Arc<Self>,
        step: impl FnOnce(&mut Newcomer, &Directories) -> Result<T, bootstrap::Error> + Send + 'static,
    ) -> Result<T, bootstrap::Error> {
        let waiting = self.clone();
        let stepping = tokio::task::spawn_blocking(move || step(&mut waiting.newcomer.lock(), &waiting.directories));
        stepping.await.map_err(io::Error::other)?
    }

    /// Hangs up on every peer, but learns from a member's call that this is a good time to ask.
    async fn note_calls(self: Arc<Self>, listener: Arc<TcpListener>) {
        let limiter = Arc::new(HandshakeLimiter::default());
        let visit = |tcp| {
            let (waiting, limiter) = (self.clone(), limiter.clone());
            async move {
                if limiter.run(peer::is_addressed_to(&waiting.options.node, tcp)).await.unwrap_or(false) {
                    waiting.called.notify_one();
                }
            }
        };
        accept_each(listener, visit).await;
    }

    /// Returns once the node is sealed.
    async fn look_for_members(self: &Arc<Self>) -> Result<(), bootstrap::Error> {
        let (mut pause, mut logged) = (ASK_PAUSE.0, String::new());
        loop {
            let (answers, refusals) = self.ask_around(self.step(|it, volume| it.stage(volume)).await?).await;
            let latest = answers.iter().map(|answer| &answer.placement).max_by_key(|placement| placement.version);
            let entry = latest.and_then(|placement| Some(placement.node_named(&self.options.node)?.entry()));
            let (shortfall, stage) =
                self.step(move |it, volume| Ok((it.hear(volume, &answers)?, it.stage(volume)?))).await?;
            if let Stage::Sealed(_) = stage {
                return Ok(());
            }
            if self.options.listed_nodes().iter().all(|listed| listed.id != self.options.node) {
                self.told.send_replace(entry);
            }
            *self.heard.lock() = (shortfall, refusals.into_iter().min());
            let reason = self.explain(stage);
            if reason != logged {
                tracing::warn!("{reason}");
                logged = reason;
            }
            sleep(ASK_PAUSE.0).await;
            drop(timeout(pause - ASK_PAUSE.0, self.called.notified()).await);
            pause = (pause * 2).min(ASK_PAUSE.1);
        }
    }

    /// Asks some of the addresses that it was given, then more of the members that those name, and then its own peers.
    async fn ask_around(&self, stage: Stage) -> (Vec<Answer>, Vec<String>) {
        let Options { origin, node, security, .. } = &self.options;
        let (cluster, tls) = (cluster_name(&self.options), security.peer_tls.as_ref());
        let query = PlacementQuery { node, cluster, id: stage.cluster_id(), tls };
        let seeds = match origin {
            Origin::File(file) => {
                file.nodes.iter().filter(|other| other.id != *node).map(|other| &other.peer).collect()
            }
            Origin::Join(addresses) => Vec::from_iter(addresses),
        };
        let (mut answers, refusals) = query.ask_some(seeds, ENOUGH_ANSWERS).await;
        let members = answers.iter().flat_map(|answer| &answer.placement.nodes);
        let unheard = members.filter(|other| other.id != *node && answers.iter().all(|it| it.node != other.id));
        let unheard: BTreeSet<&String> = unheard.map(|other| &other.peer).collect();
        let (more, _) = query.ask_some(unheard, 2 * ENOUGH_ANSWERS.saturating_sub(answers.len())).await;
        answers.extend(more);
        let peers = self.unheard_peers(&answers);
        let (more, _) = query.ask_some(&peers, peers.len()).await;
        answers.extend(more);
        (answers, refusals)
    }

    /// The addresses of the nodes that share a group with this one, and that have given none of `answers`.
    fn unheard_peers(&self, answers: &[Answer]) -> BTreeSet<String> {
        let mut addresses = BTreeSet::new();
        for Answer { placement, .. } in answers {
            let peers = placement.node_named(&self.options.node).map(|me| placement.peers_of(me.number));
            let peers = peers.into_iter().flatten().filter_map(|number| placement.node(number));
            for peer in peers.filter(|peer| answers.iter().all(|answer| answer.node != peer.id)) {
                let listed = self.options.origin.file().and_then(|file| file.node(&peer.id));
                addresses.extend(listed.map(|entry| &entry.peer).into_iter().chain([&peer.peer]).cloned());
            }
        }
        addresses
    }

    /// What the node waits for, in words.
    fn explain(&self, stage: Stage) -> String {
        let Options { origin, node, data, .. } = &self.options;
        let state = match stage {
            Stage::Claimed(claim) | Stage::Created(claim) => {
                return format!(
                    "node {node} is held by an init of cluster {} that is pending: the same `edkv init` finishes it, and \
                     `edkv init --cancel` undoes it",
                    claim.id
                );
            }
            Stage::Unidentified => "has lost the files `identity` and `cluster_meta`",
            _ => "is empty (is its volume mounted?)",
        };
        let wait = match self.heard.lock().clone() {
            (Some(Shortfall { id, heard, needed, group: Some(group) }), _) => format!(
                "waiting to join cluster {id}, since shard {group} can be rebuilt only from {needed} other replicas, and \
                 {heard} answer: mount the volume or start them, or if the disks are gone, run `edkv recover`"
            ),
            (Some(Shortfall { id, heard, needed, group: None }), _) => format!(
                "waiting to join cluster {id}, which takes the word of {needed} of its other nodes, and has {heard}: start \
                 more of them, or if their disks are gone too, run `edkv recover`"
            ),
            (None, Some(refusal)) => format!("waiting to join, but {refusal}"),
            (None, None) if origin.file().is_some_and(|file| file.node(node).is_none()) => {
                format!("the cluster file has no [[node]] whose id is {node:?}; waiting to hear that it was added")
            }
            (None, None) => "waiting for the other nodes of its cluster, or for `edkv init` to make a new one".into(),
        };
        format!("the data directory {} of node {node} {state}; {wait}", data.display())
    }

    fn status(&self, stage: Stage) -> NodeStatus {
        NodeStatus {
            cluster: cluster_name(&self.options).unwrap_or_default().to_owned(),
            node: self.options.node.clone(),
            problems: vec![self.explain(stage)],
            ..NodeStatus::default()
        }
    }
}

/// Serves `listener`, if the node has it.
async fn with<Serving: Future>(listener: &Option<Arc<TcpListener>>, serve: impl FnOnce(Arc<TcpListener>) -> Serving) {
    if let Some(listener) = listener {
        serve(listener.clone()).await;
    }
}

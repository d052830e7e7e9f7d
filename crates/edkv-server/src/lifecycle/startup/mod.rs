//! What a node does until it is *sealed*, that is, until its data directory permanently belongs to a cluster.
//! [`edkv_core::bootstrap`] decides, and this module supplies the files and sockets.
//!
//! The node answers `edkv init` on its client port, and meanwhile asks other nodes whether it is a member of an
//! existing cluster. A node whose directory is already sealed skips all this.

mod clients;

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use edkv_cluster::{NodeEntry, Placement};
use edkv_core::bootstrap::{self, Answer, ENOUGH_ANSWERS, Newcomer, Shortfall, Stage, Volume, needed_of};
use edkv_log::{Disk, FreshnessMarker, Log, MemberFile, Owner, Preload, RealDisk, Recovered};
use edkv_secure::PeerTls;
use edkv_wire::Versions;
use edkv_wire::status::NodeStatus;
use parking_lot::Mutex;
use rustix::fs::Access;
use tokio::net::TcpListener;
use tokio::sync::{Notify, RwLock, watch};
use tokio::time::{sleep, timeout};

use super::error::Error;
use super::listeners::Listeners;
use super::membership;
use super::options::{Options, Origin};
use crate::clock;
use crate::net::accept::accept_each;
use crate::net::limiter::Place;
use crate::net::security::Port;
use crate::observe::http;
use crate::peer::{self, PlacementQuery, Replies};

/// The first and the longest pause between rounds of queries to other nodes. The pause doubles each round.
const ASK_PAUSE: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(2));
/// How long a node that is sealed waits for the replies that are under way.
const LAST_REPLIES: Duration = Duration::from_secs(2);

/// A node's data directory and its runtime directory.
pub(crate) struct Directories {
    data: PathBuf,
    runtime: PathBuf,
    pub(crate) member_file: MemberFile,
}

/// The state shared by the tasks of a node that is not yet sealed.
struct Unsealed {
    options: Options,
    directories: Directories,
    newcomer: Mutex<Newcomer>,
    /// The outcome of the last round of queries: how many answers are still needed, and one refusal.
    heard: Mutex<(Option<Shortfall>, Option<String>)>,
    /// This node's addresses according to a member, if no cluster file lists the node. `edkv status` and `edkv recover`
    /// look for the node there.
    addresses: watch::Sender<Option<NodeEntry>>,
    /// Notified when a member dials this node, which shows that there is a cluster to query.
    dialled: Notify,
    /// Notified when `ED.INIT` has sealed the node and the reply has been sent.
    sealed: Notify,
    /// Each client's request holds this for reading, until its reply has been sent.
    replying: RwLock<()>,
}

impl Directories {
    pub(crate) fn of(options: &Options) -> Self {
        let member_file = MemberFile::of(&options.runtime_dir, &options.state_dir, &options.node, &options.data);
        Self { data: options.data.clone(), runtime: options.runtime_dir.clone(), member_file }
    }

    pub(crate) fn open_log_with(
        &self,
        owner: &Owner,
        host: Option<&dyn Preload>,
    ) -> edkv_log::Result<(Log, Recovered)> {
        let disk = RealDisk::existing(&self.data)?;
        let marker = FreshnessMarker::find(&self.runtime, owner, &disk).in_generation(crate::vmclock::generation());
        edkv_log::open_with(Arc::new(disk), marker, owner, edkv_log::Options::default(), clock::entropy(), host)
    }
}

impl Volume for Directories {
    fn disk(&self, create: bool) -> io::Result<Arc<dyn Disk>> {
        // An empty directory is about to get a cluster, which may be a restored one. That must outlast a crash.
        if create && self.member_file.exists() {
            drop(self.member_file.note_cluster("undecided"));
        }
        Ok(Arc::new(if create { RealDisk::create(&self.data) } else { RealDisk::existing(&self.data) }?))
    }

    fn open_log(&self, owner: &Owner) -> edkv_log::Result<(Log, Recovered)> {
        self.open_log_with(owner, None)
    }

    fn was_sealed(&self) -> bool {
        self.member_file.exists() && !self.member_file.was_deleted()
    }
}

/// Waits until the node is sealed, and returns its placement. Listeners that are bound meanwhile stay bound.
pub(crate) async fn find_cluster(options: &Options, listeners: &mut Listeners) -> Result<Placement, Error> {
    let newcomer = Newcomer::new(&options.node, cluster_name(options), clock::entropy())
        .limited_by(crate::memory::room_for_restore)
        .expecting(options.origin.file().map_or(1, |file| file.replicas))
        .requiring(options.required_id())
        .trusting(named_nodes(options));
    let (directories, unusable) = (Directories::of(options), |error: io::Error| options.data_error(error.into()));
    let is_sealed =
        matches!(newcomer.stage(&directories).map_err(|error| options.data_error(error))?, Stage::Sealed(_));
    if !is_sealed {
        if options.origin.file().is_none() && named_nodes(options).is_some_and(|named| named.is_empty()) {
            return Err(Error::UnnamedSeeds);
        }
        check_writable(&options.data).map_err(unusable)?;
        membership::check_can_remember(options)?;
        listeners.bind(options, options.origin.file().and_then(|file| file.node(&options.node))).await?;
        let (options, directories, newcomer) = (options.clone(), Directories::of(options), newcomer.into());
        let (heard, addresses, dialled, sealed, replying) = Default::default();
        let unsealed = Unsealed { options, directories, newcomer, heard, addresses, dialled, sealed, replying };
        Arc::new(unsealed).run(listeners).await?;
    }
    let placement = directories.disk(false).and_then(|disk| bootstrap::load_placement(&*disk)).map_err(unusable)?;
    let placement =
        placement.ok_or_else(|| unusable(io::Error::other("it was emptied while the node was starting")))?;
    membership::note_at_start(options, &directories.member_file, &placement)?;
    Ok(placement)
}

/// The cluster's name, if the cluster file or the peer certificate gives one.
fn cluster_name(options: &Options) -> Option<&str> {
    options.origin.file().map(|file| file.name.as_str()).or(options.security.peer_tls.as_ref().map(PeerTls::cluster))
}

/// The other nodes in the cluster file or in `--join`, if nodes prove their ids.
fn named_nodes(options: &Options) -> Option<BTreeSet<String>> {
    let mut named: BTreeSet<_> = match &options.origin {
        Origin::File(file) => file.nodes.iter().map(|node| node.id.clone()).collect(),
        Origin::Join(seeds) => seeds.iter().filter_map(|seed| seed.node.clone()).collect(),
    };
    named.remove(&options.node);
    options.security.peer_tls.is_some().then_some(named)
}

/// Why `answers` are not believed, if that is for lack of named nodes.
fn explain_unnamed(options: &Options, answers: &[Answer]) -> Option<String> {
    let named = named_nodes(options).filter(|_| !answers.is_empty())?;
    let (heard, needed) =
        (named.iter().filter(|id| answers.iter().any(|it| it.node == **id)).count(), needed_of(&named));
    (heard < needed).then(|| {
        format!(
            "it needs the word of {needed} of the nodes that its cluster file or --join names, and has {heard}: start \
             more of them, or name only running members"
        )
    })
}

/// Fails at startup, and not later at `edkv init`, if the data directory cannot be created or written.
fn check_writable(data: &Path) -> io::Result<()> {
    let data = std::path::absolute(data)?;
    let nearest = data.ancestors().find(|path| path.exists()).unwrap_or(&data);
    rustix::fs::access(nearest.join("."), Access::WRITE_OK).map_err(io::Error::from)
}

impl Unsealed {
    async fn run(self: Arc<Self>, listeners: &Listeners) -> Result<(), Error> {
        let serving = async {
            let mut addresses = self.addresses.subscribe();
            let entry = tokio::select! {
                () = self.serve_ports(listeners) => None,
                entry = addresses.wait_for(Option::is_some) => entry.ok().and_then(|entry| entry.clone()),
            };
            // No majority has confirmed these addresses, so they are bound only until the node is sealed.
            let mut more = listeners.clone();
            more.bind(&self.options, entry.as_ref()).await.unwrap_or_else(|error| tracing::warn!("{error}"));
            self.serve_ports(&more).await;
        };
        tokio::select! {
            () = serving => Ok(()),
            () = self.sealed.notified() => Ok(()),
            joined = self.join() => joined.map_err(|error| self.options.data_error(error)),
        }
    }

    /// Serves the bound ports. Never returns.
    async fn serve_ports(self: &Arc<Self>, listeners: &Listeners) {
        let routes =
            http::routes(|| false, || "# TYPE edkv_ready gauge\nedkv_ready 0\n# EOF\n".to_owned(), String::new);
        tokio::join!(
            with(&listeners.client, |listener| clients::serve(self.clone(), listener)),
            with(&listeners.peer, |listener| self.clone().note_dials(listener)),
            with(&listeners.http, |listener| http::serve(routes, listener)),
        );
        std::future::pending().await
    }

    /// Runs one step of the [`Newcomer`] on a thread that may block on the disk.
    async fn step<T: Send + 'static>(
        self: &Arc<Self>,
        step: impl FnOnce(&mut Newcomer, &Directories) -> Result<T, bootstrap::Error> + Send + 'static,
    ) -> Result<T, bootstrap::Error> {
        let unsealed = self.clone();
        let stepping = tokio::task::spawn_blocking(move || step(&mut unsealed.newcomer.lock(), &unsealed.directories));
        stepping.await.map_err(io::Error::other)?
    }

    /// Like [`Self::step`], for a request. Keys are written without the newcomer's lock. `record` sees the result.
    async fn handle(
        self: &Arc<Self>,
        request: bootstrap::Request,
        record: impl FnOnce(&Stage) + Send + 'static,
    ) -> Result<Stage, bootstrap::Error> {
        let unsealed = self.clone();
        let handling = tokio::task::spawn_blocking(move || {
            let begun = unsealed.newcomer.lock().begin(&unsealed.directories, request)?;
            begun.finish().inspect(record)
        });
        handling.await.map_err(io::Error::other)?
    }

    /// Closes every peer connection. A connection addressed to this node starts the next round of queries early.
    async fn note_dials(self: Arc<Self>, listener: Arc<TcpListener>) {
        let handle = |tcp, place: Place| {
            let unsealed = self.clone();
            async move {
                if place.run(peer::is_addressed_to(&unsealed.options.node, tcp)).await.unwrap_or(false) {
                    unsealed.dialled.notify_one();
                }
            }
        };
        accept_each(Port::Peer, listener, handle).await;
    }

    /// Joins an existing cluster, and waits for room on the disk if need be.
    async fn join(self: &Arc<Self>) -> Result<(), bootstrap::Error> {
        loop {
            match self.query_until_sealed().await {
                Err(bootstrap::Error::Disk(error)) if error.is_disk_full() => {
                    tracing::warn!("joining the cluster waits for room on the disk: {error}");
                    sleep(super::FULL_DISK_PAUSE).await;
                }
                outcome => return outcome,
            }
        }
    }

    /// Queries other nodes in rounds, until their answers seal this node.
    async fn query_until_sealed(self: &Arc<Self>) -> Result<(), bootstrap::Error> {
        let (mut pause, mut logged) = (ASK_PAUSE.0, String::new());
        loop {
            let Replies { answers, refusals, unsupported } =
                self.query_round(self.step(|it, volume| it.stage(volume)).await?).await;
            // This refusal does not show who is a member, so it ends the node only if nobody says otherwise.
            unsupported.filter(|_| answers.is_empty()).map_or(Ok(()), Err)?;
            let latest = answers.iter().map(|answer| &answer.placement).max_by_key(|placement| placement.version);
            let entry = latest.and_then(|placement| Some(placement.node_named(&self.options.node)?.entry()));
            let disputed =
                answers.iter().find(|it| answers.iter().any(|other| other.placement.node_named(&it.node).is_none()));
            let disputed =
                disputed.map(|it| format!("the nodes that answer disagree about whether {:?} is a member", it.node));
            let disputed = explain_unnamed(&self.options, &answers).or(disputed);
            let (shortfall, stage) =
                self.step(move |it, volume| Ok((it.hear(volume, &answers)?, it.stage(volume)?))).await?;
            if let Stage::Sealed(_) = stage {
                // A request may have sealed the node just now, and returning closes its connection.
                drop(timeout(LAST_REPLIES, self.replying.write()).await);
                return Ok(());
            }
            if self.options.listed_nodes().iter().all(|listed| listed.id != self.options.node) {
                self.addresses.send_replace(entry);
            }
            *self.heard.lock() = (shortfall, disputed.or(refusals.into_iter().min()));
            let reason = self.explain(stage);
            if reason != logged {
                tracing::warn!("{reason}");
                logged = reason;
            }
            sleep(ASK_PAUSE.0).await;
            drop(timeout(pause - ASK_PAUSE.0, self.dialled.notified()).await);
            pause = (pause * 2).min(ASK_PAUSE.1);
        }
    }

    /// Queries some seed addresses, then more of the members that the answers name, then the nodes that share a group
    /// with this node. Returns all the answers, and the seeds' other replies.
    async fn query_round(&self, stage: Stage) -> Replies {
        let Options { node, security, .. } = &self.options;
        let (cluster, tls) = (cluster_name(&self.options), security.peer_tls.as_ref());
        let query = PlacementQuery { node, cluster, id: stage.cluster_id(), tls };
        let seeds = self.options.given_peers();
        let Replies { mut answers, refusals, unsupported } = query.ask_some(&seeds, 2 * ENOUGH_ANSWERS).await;
        let members = answers.iter().flat_map(|answer| &answer.placement.nodes);
        let unheard = members.filter(|other| other.id != *node && answers.iter().all(|it| it.node != other.id));
        let unheard: BTreeSet<&String> = unheard.map(|other| &other.peer).collect();
        let more = query.ask_some(unheard, 2 * ENOUGH_ANSWERS.saturating_sub(answers.len())).await;
        answers.extend(more.answers);
        let peers = self.unheard_peers(&answers);
        answers.extend(query.ask_some(&peers, peers.len()).await.answers);
        Replies { answers, refusals, unsupported }
    }

    /// The addresses of the nodes that share a group with this node and have not answered yet.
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

    /// Tells the operator what the node is waiting for.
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
            (None, None) if let Some(id) = self.options.required_id() => {
                format!("waiting for the other nodes of the cluster that has the id in its cluster file, {id}")
            }
            (None, None) if matches!(stage, Stage::Emptied { .. }) => {
                "it has belonged to a cluster, and waits for its volume, for the other nodes, or for a restore".into()
            }
            (None, None) => "waiting for the other nodes of its cluster, or for `edkv init` to make a new one".into(),
        };
        format!("the data directory {} of node {node} {state}; {wait}", data.display())
    }

    fn status(&self, stage: Stage) -> NodeStatus {
        NodeStatus {
            cluster: cluster_name(&self.options).unwrap_or_default().to_owned(),
            node: self.options.node.clone(),
            release: crate::release::RELEASE.to_owned(),
            commit: Some(crate::release::commit().to_owned()),
            versions: Versions::of_build(),
            problems: vec![self.explain(stage)],
            ..NodeStatus::default()
        }
    }
}

/// Serves `listener`, if that port is bound.
async fn with<Serving: Future>(listener: &Option<Arc<TcpListener>>, serve: impl FnOnce(Arc<TcpListener>) -> Serving) {
    if let Some(listener) = listener {
        serve(listener.clone()).await;
    }
}

//! `edkv follow ARCHIVE --until TIME`: makes a cluster [a standby of the archive](edkv_core::standby::restoring), and gives
//! each shard the keys of one moment. A second run goes on from wherever the first ended.

use std::cell::RefCell;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use edkv_archive::Moment;
use edkv_client::{Client, Connection, Options};
use edkv_cluster::archive::{Location, Shown};
use edkv_cluster::regions::RegionChange;
use edkv_cluster::{AdminOp, ClusterFile, ClusterId, Placement};
use edkv_core::framing;
use edkv_core::standby::restoring::Loading;
use edkv_secure::Credentials;
use edkv_store::relayed::{self, Progress, Relayed};
use edkv_wire::SlotMap;
use edkv_wire::resp::Reply;
use edkv_wire::standby::{Role, RoleId};
use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::{HumanBytes, ProgressBar};
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use super::unpack::{Unpacked, unpack};
use super::{Opened, Until, show_time};
use crate::node::placement::PlacementClient;
use crate::remote::{Exit, Failure, Report, line};
use crate::standby::Switch;

/// How long `edkv init` waits for each answer, and the least time for which a shard may stand still.
const PATIENCE: Duration = Duration::from_secs(20);
/// A node that takes longer to answer is passed over.
const NODE_TIMEOUT: Duration = Duration::from_secs(5);
/// How many shards are loaded at once. Each holds its old keys and its new ones meanwhile.
const SHARDS_FOR_EACH_NODE: usize = 2;
const MOST_SHARDS_AT_ONCE: usize = 64;
/// The pause while a leader has no room, or an entry has yet to commit.
const PAUSE: Duration = Duration::from_millis(3);
/// The pause before another node is asked.
const RETRY_AFTER: Duration = Duration::from_millis(20);
const RUN_AGAIN: &str =
    "Until the same command has succeeded, the shards may show different moments, and `edkv promote` refuses.";

/// A moment that has been read and checked.
pub(crate) struct Restore {
    shown: Shown,
    moment: Moment,
    slots: SlotMap,
    keys: Unpacked,
}

/// Has the cluster of `client` show a moment of the archive at `place`, or else of the one that it follows.
pub(crate) async fn follow(
    client: Client,
    place: Option<Location>,
    until: Option<Until>,
    time_limit: Duration,
) -> Result<Report, Failure> {
    let mut switch = Switch::new(client.clone(), Role::RESTORING, time_limit).await?;
    let placement = switch.latest().await?;
    // Reading an archive takes long, and the commonest mistake is the address of the live cluster.
    switch.check_may_begin(&placement).await?;
    let followed = placement.settings.regions.restore.as_ref().and_then(|it| it.moment.as_ref());
    let (place, cluster) = match (place, followed) {
        (Some(place), _) => (place, None),
        (None, Some(shown)) => (shown.from.clone(), Some(ClusterId(shown.cluster.0.get()))),
        (None, None) => return Err(Failure::bad_input("this cluster follows no archive; name one before --until")),
    };
    let restore = Restore::read(place, cluster, until, placement.slots.clone()).await?;
    restore.give_to(client, time_limit).await
}

impl Restore {
    /// Reads a moment for a cluster that is yet to be made from `file`.
    pub(crate) async fn for_init(place: Location, until: Option<Until>, file: &ClusterFile) -> Result<Self, Failure> {
        Self::read(place, None, until, SlotMap::even(file.shards)).await
    }

    /// Gives the moment to the cluster that has been made from `file`.
    pub(crate) async fn finish_init(self, file: &ClusterFile, credentials: Credentials) -> Result<Report, Failure> {
        let options = Options { timeout: PATIENCE, credentials, ..Options::default() };
        self.give_to(Client::connect_with(file.nodes.iter().map(|node| &node.client), options).await?, PATIENCE).await
    }

    async fn read(
        place: Location,
        cluster: Option<ClusterId>,
        until: Option<Until>,
        slots: SlotMap,
    ) -> Result<Self, Failure> {
        let reading = async {
            let opened = Opened::at(place, cluster).await?;
            let moment = opened.moment(until).await?;
            let keys = unpack(&opened, &moment, &slots, true).await?;
            let cluster = RoleId::from_entropy(opened.archive.cluster.0);
            anyhow::Ok(Self {
                shown: Shown { from: opened.location, cluster, unix_ms: moment.unix_ms },
                moment,
                slots,
                keys,
            })
        };
        reading.await.map_err(|error| Failure::new(Exit::Failed, &format!("{error:#}"), "Nothing changed."))
    }

    async fn give_to(self, client: Client, time_limit: Duration) -> Result<Report, Failure> {
        let mut switch = Switch::new(client.clone(), Role::RESTORING, time_limit).await?;
        self.check_fits(&switch.latest().await?)
            .map_err(|why| Failure::new(Exit::Failed, &why.to_string(), "Nothing changed."))?;
        let placement = switch.run().await?;
        let unfinished = |error: anyhow::Error| Failure::new(Exit::Unknown, &format!("{error:#}"), RUN_AGAIN);
        self.check_fits(&placement).map_err(unfinished)?;
        // The users come first, so that nobody else reads the keys.
        let mut cluster = PlacementClient::new(client.clone(), time_limit);
        let show = RegionChange::Show(Box::new((self.shown.clone(), self.moment.rules.clone())));
        cluster.submit(&AdminOp::Region(show)).await?;

        let at_once = MOST_SHARDS_AT_ONCE.min(SHARDS_FOR_EACH_NODE * placement.nodes.len());
        let loader = Loader {
            restore: &self,
            client: &client,
            placement: placement.into(),
            cluster: cluster.into(),
            snapshot: fastrand::u64(..),
            patience: time_limit.max(PATIENCE),
            progress: ProgressBar::new(self.slots.shards().map(|shard| self.keys.chunk_count(shard)).sum()),
        };
        let loading = stream::iter(self.slots.shards()).map(|shard| loader.load(shard)).buffer_unordered(at_once);
        let loaded = loading.try_collect::<()>().await;
        loader.progress.finish_and_clear();
        loaded.map_err(unfinished)?;

        let mut cluster = loader.cluster.into_inner();
        let placement =
            async { cluster.catch_up().await.and(cluster.fetch().await) }.await.map_err(|it| it.after(RUN_AGAIN))?.0;
        if placement.settings.regions.restore.as_ref().is_some_and(|it| it.moment.as_ref() != Some(&self.shown)) {
            return Err(unfinished(anyhow!("another command has chosen another moment meanwhile")));
        }
        let (name, source, time) = (&placement.name, &self.moment.cluster, show_time(self.shown.unix_ms));
        let id = placement.ids_for_clients().last().map(ToString::to_string).unwrap_or_default();
        let text = format!(
            "Cluster {name}, with id {id}, shows {source} as of {time} ({}), and takes no writes.\n`edkv follow --until` shows another \
             moment, and `edkv promote` makes it a primary.",
            HumanBytes(self.keys.bytes)
        );
        let json = json!({
            "cluster": name, "cluster_id": id,
            "role": Role::RESTORING.name(), "source": source, "moment_ms": self.shown.unix_ms, "bytes": self.keys.bytes,
        });
        Ok(Report { exit: Exit::Done, text: line(text), advice: String::new(), json })
    }

    fn check_fits(&self, placement: &Placement) -> Result<()> {
        let needed = self.moment.version;
        ensure!(placement.cluster_version >= needed, "the archive needs cluster version {needed}; see `edkv upgrade`");
        ensure!(placement.slots == self.slots, "the cluster has been split; use `edkv follow` with the archive");
        Ok(())
    }
}

struct Loader<'a> {
    restore: &'a Restore,
    client: &'a Client,
    cluster: tokio::sync::Mutex<PlacementClient>,
    /// The latest that has been seen. Shards may move meanwhile.
    placement: RefCell<Placement>,
    /// The name of this run's snapshots.
    snapshot: u64,
    patience: Duration,
    progress: ProgressBar,
}

impl Loader<'_> {
    /// Returns once the shard has committed the moment.
    async fn load(&self, shard: u32) -> Result<()> {
        let position = self.restore.shown.position(shard);
        let (mut connection, mut turn, mut entry) = (None, 0, None);
        let (mut sent, mut moved_at, mut hindrance) = (0, Instant::now(), String::new());
        while moved_at.elapsed() < self.patience {
            match timeout(NODE_TIMEOUT, self.call(shard, turn, &mut connection, entry.as_deref())).await {
                Ok(Ok(Loading::At { progress, is_committed: true })) if progress.position() == Some(position) => {
                    return Ok(());
                }
                Ok(Ok(Loading::At { progress, .. })) if progress.position() == Some(position) => {
                    (entry, hindrance) = (None, "its leader cannot commit".into());
                    sleep(PAUSE).await;
                }
                Ok(Ok(Loading::At { progress, .. })) => {
                    let staged = progress.staged.filter(|it| it.0 == self.snapshot).map_or(0, |it| it.1);
                    entry = Some(self.entry(shard, &progress, staged)?);
                    hindrance = "another command loads it too".into();
                    if staged > sent {
                        self.progress.inc(staged - sent);
                        (sent, moved_at) = (staged, Instant::now());
                    }
                }
                Ok(Ok(Loading::Later)) => {
                    hindrance = "its leader has no room; `edkv status` says whether the memory is full".into();
                    sleep(PAUSE).await;
                }
                Ok(Ok(Loading::Unreadable)) => bail!("the nodes cannot read the keys of shard {shard}; upgrade them"),
                Ok(Err(error)) if error.kind() == std::io::ErrorKind::PermissionDenied => bail!(
                    "{error}. The archive's users are in force, so use the admin password, or a login of the archive's time"
                ),
                failed => {
                    hindrance = match failed {
                        Ok(Err(error)) => error.to_string(),
                        _ => "no leader serves it as a standby".into(),
                    };
                    (connection, turn, entry) = (None, turn + 1, None);
                    self.pause_after(turn, shard).await;
                }
            }
        }
        bail!("shard {shard} does not take its keys: {hindrance}")
    }

    /// The entry that follows so many `staged` chunks. Even a shard without keys has one chunk.
    fn entry(&self, shard: u32, progress: &Progress, staged: u64) -> Result<Vec<u8>> {
        let (Restore { shown, keys, .. }, snapshot) = (self.restore, self.snapshot);
        let through = relayed::Moment { position: shown.position(shard), time_ms: shown.unix_ms };
        let action = match staged < keys.chunk_count(shard).max(1) {
            true => Relayed::Chunk { snapshot, number: staged },
            false => Relayed::Swap { snapshot, chunks: staged, through },
        };
        Ok(progress.header(action).to_effect(&keys.chunk(shard, staged)?))
    }

    /// Asks the shard's holders in turn, beginning at its home.
    async fn call(
        &self,
        shard: u32,
        turn: usize,
        connection: &mut Option<Connection>,
        entry: Option<&[u8]>,
    ) -> std::io::Result<Loading> {
        let denied = |error: String| match ["NOPERM", "NOAUTH", "WRONGPASS"].iter().any(|code| error.contains(code)) {
            true => std::io::Error::new(std::io::ErrorKind::PermissionDenied, error),
            false => std::io::Error::other(error),
        };
        let node = match connection {
            Some(node) => node,
            None => {
                let address = {
                    let placement = self.placement.borrow();
                    let mut holders = Vec::from_iter(placement.holders(shard));
                    holders.sort_by_key(|node| node.zone != placement.group(shard).home_zone);
                    holders[turn % holders.len()].client.clone()
                };
                connection.insert(self.client.connection_to(&address).await.map_err(|it| denied(it.to_string()))?)
            }
        };
        let shard = shard.to_string();
        let words = Vec::from_iter([&b"ED.ARCHIVE"[..], b"LOAD", shard.as_bytes()].into_iter().chain(entry));
        match node.call(&words).await? {
            Reply::Error(error) => Err(denied(error.to_string())),
            reply => framing::decode(reply.as_bytes().unwrap_or_default()).map_err(std::io::Error::other),
        }
    }

    /// Once every holder has been asked, waits and looks whether the shard has moved.
    async fn pause_after(&self, turn: usize, shard: u32) {
        if turn.is_multiple_of(self.placement.borrow().holders(shard).count()) {
            sleep(RETRY_AFTER).await;
            if let Ok(mut cluster) = self.cluster.try_lock()
                && let Ok((placement, _)) = cluster.fetch().await
            {
                self.placement.replace(placement);
            }
        }
    }
}

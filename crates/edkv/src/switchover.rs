//! `edkv promote` without `--force`, on the standby of another cluster. [`next_move`] decides, and this module does the I/O.

use std::time::{Duration, Instant};

use edkv_client::Client;
use edkv_cluster::regions::{RegionChange, awaited_follower};
use edkv_cluster::{AdminOp, Placement, Settings};
use edkv_core::standby::switchover::{Move, Obstacle, Side, next_move};
use edkv_secure::Credentials;
use edkv_wire::META_GROUP;
use edkv_wire::standby::Role;

use crate::cluster_status::ClusterStatus;
use crate::node::placement::PlacementClient;
use crate::regions::{Source, check_logins};
use crate::remote::{Exit, Failure};
use crate::text::list;

const POLL_EVERY: Duration = Duration::from_millis(20);
/// How long the two clusters may take to be fit for a switchover. The operator may be waiting to force the promotion.
const PATIENCE: Duration = Duration::from_secs(5);

const OR_BY_FORCE: &str = "If the source is lost, `edkv promote --force` gives up the writes that only it has.";
const UNFINISHED: &str = "The source may take no writes. Run the same command again. Or run `edkv promote --force`, in only one \
                          of the regions: the source has every write.";

/// Has the cluster take over from its source, if it is the standby of one. Returns whether it has ordered its shards to open.
pub(crate) async fn take_over(client: &Client, login: Credentials, time_limit: Duration) -> Result<bool, Failure> {
    let mut own = PlacementClient::new(client.clone(), time_limit);
    let placement = latest(&mut own).await?;
    let Some(followed) = placement.settings.regions.followed() else { return Ok(false) };
    own.outlast_ids(&placement);
    let seeds = [&followed.seeds[..], &followed.addresses].concat();
    let source = Source::at(&seeds, login, time_limit.min(PATIENCE)).await.map_err(|it| it.advising(OR_BY_FORCE))?;
    let (client, theirs) = source.into_parts();
    let mut source = PlacementClient::new(client.clone(), time_limit);
    source.outlast_ids(&theirs);
    let mut run = Switchover { own, source, client, time_limit, has_ended: false };
    run.run().await.map(|()| true).map_err(|it| if run.has_ended { it.unfinished(UNFINISHED) } else { it })
}

/// Waits until the old primary has been told to follow the cluster of `client`.
pub(crate) async fn await_the_old_primary(
    client: Client,
    placement: &Placement,
    time_limit: Duration,
) -> Result<(), Failure> {
    let (mut own, deadline) = (PlacementClient::new(client, time_limit), Instant::now() + time_limit);
    own.outlast_ids(placement);
    while Instant::now() < deadline {
        if latest(&mut own).await.is_ok_and(|it| it.settings.regions.source.is_none()) {
            return Ok(());
        }
        tokio::time::sleep(POLL_EVERY).await;
    }
    let why = "this cluster is the primary, but the old one has yet to hear of that";
    Err(Failure::new(Exit::Unknown, why, "It stays stopped until this cluster reaches it, and then follows."))
}

/// If the cluster has taken over in an unfinished switchover, leaves it as a forced promotion would: it confirms by itself, and
/// stops the old primary.
pub(crate) async fn give_up_the_old_primary(
    client: Client,
    placement: &Placement,
    time_limit: Duration,
) -> Result<(), Failure> {
    let Some(follower) = awaited_follower(placement) else { return Ok(()) };
    let mut own = PlacementClient::new(client, time_limit);
    own.outlast_ids(placement);
    latest(&mut own).await?;
    own.submit(&AdminOp::Set { name: Settings::DURABILITY.into(), value: "region".into() }).await?;
    own.submit(&AdminOp::Region(RegionChange::Detach(follower.link))).await
}

async fn latest(cluster: &mut PlacementClient) -> Result<Placement, Failure> {
    cluster.catch_up().await?;
    Ok(cluster.fetch().await?.0)
}

fn side<'a>(placement: &'a Placement, status: &'a ClusterStatus) -> Side<'a> {
    Side { placement, leaders: placement.slots.shards().map(|shard| Some(status.leader(shard)?.state)).collect() }
}

struct Switchover {
    own: PlacementClient,
    source: PlacementClient,
    /// Of the source.
    client: Client,
    /// How long each step may wait, once the source has ended.
    time_limit: Duration,
    /// Whether the source may have stopped taking writes.
    has_ended: bool,
}

impl Switchover {
    async fn run(&mut self) -> Result<(), Failure> {
        let (began, mut moved_at) = (Instant::now(), Instant::now());
        loop {
            let (theirs, ours) = tokio::try_join!(latest(&mut self.source), latest(&mut self.own))?;
            self.has_ended |= Role::under(theirs.settings.role) == Role::Ended;
            let waited = began.elapsed();
            let (of_source, of_standby) = tokio::join!(self.source.status_of(&theirs), self.own.status_of(&ours));
            of_standby.check_allowed(Failure::forbidden)?;
            let time_limit = if self.has_ended { self.time_limit } else { self.time_limit.min(PATIENCE) };
            match next_move(&side(&theirs, &of_source), &side(&ours, &of_standby), waited) {
                Ok(Move::End(op)) => {
                    let seeds = Vec::from_iter(ours.holders(META_GROUP).map(|node| node.client.clone()));
                    check_logins(&self.client, &theirs, &seeds, time_limit).await?;
                    self.has_ended = true;
                    self.source.submit(&op).await?;
                }
                Ok(Move::Halt(op)) => self.own.submit(&op).await?,
                Ok(Move::TakeOver(op)) => return self.own.submit(&op).await,
                Err(obstacle) if matches!(obstacle, Obstacle::Final(_)) || moved_at.elapsed() >= time_limit => {
                    let outcome = if self.has_ended { "" } else { ", so nothing changed" };
                    return Err(Failure::new(Exit::Failed, &format!("{}{outcome}", describe(&obstacle)), OR_BY_FORCE));
                }
                Err(_) => {
                    tokio::time::sleep(POLL_EVERY).await;
                    continue;
                }
            }
            moved_at = Instant::now();
        }
    }
}

fn describe(obstacle: &Obstacle) -> String {
    match obstacle {
        Obstacle::Source(shards) => format!("no leader that serves has the source's role in {}", list(shards)),
        Obstacle::Standby(shards) => format!("no leader that serves has this cluster's role in {}", list(shards)),
        Obstacle::Behind(shards) if shards.is_empty() => {
            "the source's latest users and settings have not been copied".into()
        }
        Obstacle::Behind(shards) => format!("the standby does not catch up with its source in {}", list(shards)),
        Obstacle::Final(why) => (*why).into(),
    }
}

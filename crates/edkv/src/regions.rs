//! The commands that concern two clusters: `edkv follow ADDR`, its part of `edkv init --follow`, and `edkv detach`.

use std::process::ExitCode;
use std::time::Duration;

use edkv_client::{Client, Options};
use edkv_cluster::regions::RegionChange;
use edkv_cluster::{AdminOp, ClusterFile, Placement};
use edkv_core::standby::{Following, Unfit};
use edkv_secure::Credentials;
use edkv_wire::SlotMap;
use edkv_wire::resp::Reply;
use edkv_wire::standby::{Role, RoleId};
use futures_util::future::join_all;
use serde_json::json;

use crate::node::placement::PlacementClient;
use crate::remote::{Exit, Failure, Remote, Report, line};
use crate::standby::Switch;

/// How long `edkv init --follow` waits for each answer of either cluster, and for each split.
const INIT_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
pub(crate) struct DetachArgs {
    #[command(flatten)]
    remote: Remote,
}

/// The cluster that a standby is to follow.
pub(crate) struct Source {
    seeds: Vec<String>,
    client: Client,
    cluster: PlacementClient,
    placement: Placement,
}

/// What a [`Switch`] needs to make a cluster the standby of another.
pub(crate) struct Attaching {
    pub(crate) following: Following,
    source: Source,
    standby: Client,
}

impl Source {
    pub(crate) async fn at(seeds: &[String], credentials: Credentials, timeout: Duration) -> Result<Self, Failure> {
        let client = Client::connect_with(seeds, Options { timeout, credentials, ..Options::default() }).await;
        let client = client.map_err(|error| {
            let next = "Both clusters need the same admin password, and this command needs it too.";
            Failure::new(Exit::Failed, &format!("cannot use the source: {error}. Nothing changed"), next)
        })?;
        let mut cluster = PlacementClient::new(client.clone(), timeout);
        cluster.catch_up().await?;
        let placement = cluster.fetch().await?.0;
        Ok(Self { seeds: seeds.to_vec(), client, cluster, placement })
    }

    pub(crate) fn into_parts(self) -> (Client, Placement) {
        (self.client, self.placement)
    }

    /// Like [`Self::at`], for a standby that is yet to be made from `file`.
    pub(crate) async fn for_init(seeds: &[String], file: &ClusterFile, login: Credentials) -> Result<Self, Failure> {
        let source = Self::at(seeds, login, INIT_TIMEOUT).await?;
        let theirs = &source.placement;
        let first_shards = theirs.shards.iter().filter(|placed| placed.origin.is_none()).count() as u32;
        if file.shards != first_shards {
            let why = format!("the source began with {first_shards} shards, so nothing changed");
            let next =
                format!("Put `shards = {first_shards}` in the cluster file. The init repeats the source's splits.");
            return Err(Failure::new(Exit::BadInput, &why, &next));
        }
        let (cluster_version, slots) = (edkv_wire::Versions::of_build().newest, theirs.slots.clone());
        Following::check_formats(&Placement { cluster_version, slots, ..Placement::initial(file) }, theirs)
            .map_err(unfit)?;
        Ok(source)
    }

    /// Fails if the source has a standby, as a new cluster cannot be.
    pub(crate) fn check_is_free(&self) -> Result<(), Failure> {
        self.placement.settings.regions.standby.map_or(Ok(()), |other| Err(unfit(Unfit::Taken(other.cluster))))
    }

    /// Has the cluster that has been made from `file` follow this one.
    pub(crate) async fn finish_init(self, file: &ClusterFile, credentials: Credentials) -> Result<Report, Failure> {
        let options = Options { timeout: INIT_TIMEOUT, credentials, ..Options::default() };
        let client = Client::connect_with(file.nodes.iter().map(|node| &node.client), options).await?;
        let mut cluster = PlacementClient::new(client.clone(), INIT_TIMEOUT);
        let mut placement = cluster.fetch().await?.0;
        if Role::under(placement.settings.role) == Role::IMPORTING {
            for at in splits_after(&placement.slots, &self.placement) {
                placement = crate::split::split_at(&mut cluster, placement, at, INIT_TIMEOUT).await?;
            }
        }
        self.be_followed(client, false, INIT_TIMEOUT).await
    }

    /// Makes the cluster of `standby` follow this one.
    pub(crate) async fn be_followed(
        self,
        standby: Client,
        discards: bool,
        timeout: Duration,
    ) -> Result<Report, Failure> {
        let mut switch = Switch::new(standby.clone(), Role::COPYING, timeout).await?;
        let fresh_id = RoleId::from_entropy(fastrand::u64(..));
        let following = Following::plan(&switch.latest().await?, (&self.placement, &self.seeds), discards, fresh_id);
        let (following, source) = (following.map_err(unfit)?, self.placement.name.clone());
        let link = following.link;
        let placement = switch.attaching(Attaching { following, source: self, standby }).run().await?;
        let text = format!(
            "Cluster {} is a standby of {source}, with the id {link}. `edkv status` shows when its copy is whole, and its lag.",
            placement.name
        );
        let json =
            json!({ "cluster": placement.name, "role": Role::COPYING.name(), "role_id": link, "source": source });
        Ok(Report { exit: Exit::Done, text: line(text), advice: String::new(), json })
    }
}

/// Where the `source` has been split since it had as many shards as `slots`, in order.
fn splits_after(slots: &SlotMap, source: &Placement) -> Vec<u16> {
    let later = source.shards.iter().skip(slots.shard_count() as usize);
    later.filter_map(|placed| Some(placed.origin?.split.at)).collect()
}

fn unfit(why: Unfit) -> Failure {
    Failure::new(Exit::Failed, &why.to_string(), "Nothing changed.")
}

impl Attaching {
    /// Has the source attach the standby, if each of the standby's nodes that runs can log in there.
    pub(crate) async fn attach(&mut self, placement: &Placement, timeout: Duration) -> Result<(), Failure> {
        check_logins(&self.standby, placement, &self.source.seeds, timeout).await?;
        self.source.cluster.submit(&self.following.attachment).await
    }
}

/// Fails unless each running node of the cluster that is to be the `standby` can log in at one of its source's `seeds`.
pub(crate) async fn check_logins(
    standby: &Client,
    placement: &Placement,
    seeds: &[String],
    timeout: Duration,
) -> Result<(), Failure> {
    let probe = async |address: &str| {
        let mut refusal = None;
        for seed in seeds {
            let ask =
                async { standby.connection_to_any_cluster(address).await?.call(&["ED.TAIL", "PROBE", seed]).await };
            let Ok(Ok(Reply::Error(error))) = tokio::time::timeout(timeout, ask).await else { return None };
            refusal = Some(format!("cannot use the source at {seed}: {error}"));
        }
        refusal
    };
    let probes = join_all(placement.nodes.iter().map(async |node| Some((&node.id, probe(&node.client).await?)))).await;
    if let Some((node, why)) = probes.into_iter().flatten().next() {
        let next =
            "A standby's nodes log in with their own admin password. If the source has TLS, they need --source-tls-ca.";
        return Err(Failure::new(Exit::Failed, &format!("node {node} {why}. Nothing changed"), next));
    }
    Ok(())
}

pub(crate) fn detach(DetachArgs { remote }: DetachArgs) -> anyhow::Result<ExitCode> {
    remote.operate(async |client| {
        let mut cluster = PlacementClient::new(client, remote.timeout);
        cluster.catch_up().await?;
        let placement = cluster.fetch().await?.0;
        if placement.settings.regions.followed().is_some() {
            return Err(Failure::new(
                Exit::Failed,
                "this cluster is a standby, so nothing changed",
                "Run this on its source.",
            ));
        }
        let standby = placement.settings.regions.standby;
        if let Some(standby) = standby {
            cluster.submit(&AdminOp::Region(RegionChange::Detach(standby.link))).await?;
        }
        let text = line(format!("Cluster {} has no standby now.", placement.name));
        let json = json!({ "cluster": placement.name, "detached": standby.map(|it| it.link) });
        Ok(Report { exit: Exit::Done, text, advice: String::new(), json })
    })
}

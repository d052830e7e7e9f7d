//! `edkv config`: shows or changes the cluster's settings, which are stored in the placement.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use edkv_cluster::archive::ArchiveSettings;
use edkv_cluster::{AdminOp, Settings};
use edkv_wire::status::ReplicaStatus;
use serde_json::json;

use crate::cluster_status::ClusterStatus;
use crate::node::placement::PlacementClient;
use crate::remote::{Exit, Failure, Remote, Report};
use crate::text::list;

/// How often to ask whether every shard has committed `durable_keys`.
const POLL_EVERY: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Change one setting on every node, without a restart
    Set {
        /// A setting that `edkv config` lists, such as window.age
        name: String,
        /// The new value, written as in the cluster file, such as 100ms or 4GiB
        value: String,
        #[command(flatten)]
        remote: Remote,
    },
}

pub(crate) fn run(Args { command, remote }: Args) -> anyhow::Result<ExitCode> {
    let (change, remote) = match command {
        Some(Command::Set { name, value, remote }) => (Some((name, value)), remote),
        None => (None, remote),
    };
    remote.operate(async |client| {
        let mut cluster = PlacementClient::new(client.clone(), remote.timeout);
        let settings = match change {
            Some((name, value)) => {
                let placement = cluster.fetch().await?.0;
                if name == ArchiveSettings::TO {
                    crate::archive::try_place(&client, &placement, &value).await?;
                }
                let before = placement.settings;
                let is_remote = before.with(&name, &value).is_ok_and(|after| after.is_remote());
                if is_remote && !before.is_remote() && before.regions.standby.is_some() {
                    await_standby(&mut cluster, remote.timeout).await?;
                }
                cluster.submit(&AdminOp::Set { name: name.clone(), value: value.clone() }).await?;
                if [Settings::DURABLE_KEYS, Settings::DURABILITY].contains(&name.as_str()) {
                    await_durable_rule(&mut cluster, &name, remote.timeout).await?;
                }
                // Nothing may fail once the operation is durable: a reported failure must mean that nothing changed.
                let after = before.with(&name, &value).unwrap_or(before);
                after.list().into_iter().filter(|(listed, _)| *listed == name).collect()
            }
            None => {
                cluster.catch_up().await?;
                cluster.fetch().await?.0.settings.list()
            }
        };
        let text: String = settings.iter().map(|(name, value)| format!("{name} = {value}\n")).collect();
        Ok(Report { exit: Exit::Done, text: text.into(), advice: String::new(), json: json!(settings) })
    })
}

/// Waits until the standby could be promoted. One shard could otherwise confirm a write while another has no copy.
async fn await_standby(cluster: &mut PlacementClient, time_limit: Duration) -> Result<(), Failure> {
    let (deadline, (placement, _)) = (Instant::now() + time_limit, cluster.fetch().await?);
    let mut lacking = Vec::from_iter(placement.slots.shards());
    loop {
        let status = cluster.status_of(&placement).await;
        status.check_allowed(Failure::forbidden)?;
        lacking.retain(|&shard| !is_standby_ready(&status, shard));
        if lacking.is_empty() {
            return Ok(());
        }
        if Instant::now() >= deadline {
            let why = format!("the standby is silent, or has no whole copy, in {}, so nothing changed", list(&lacking));
            return Err(Failure::new(Exit::Unavailable, &why, "`edkv status` on the standby says more."));
        }
        tokio::time::sleep(POLL_EVERY).await;
    }
}

fn is_standby_ready(status: &ClusterStatus, shard: u32) -> bool {
    status.leader(shard).and_then(|leader| leader.state.standby).is_some_and(|standby| standby.is_ready)
}

/// Waits until every shard has committed the rule for durable keys, which the setting `name` is part of. Before that, a leader may
/// be without the rule. Under `durability remote` the standby must have it too, and all that is older.
async fn await_durable_rule(cluster: &mut PlacementClient, name: &str, time_limit: Duration) -> Result<(), Failure> {
    let unconfirmed = |by: &str| {
        let why = format!("{name} is stored, but not confirmed by {by}");
        Failure::new(Exit::Unknown, &why, "Do not rely on it until the same command succeeds. `edkv status` says more.")
    };
    let deadline = Instant::now() + time_limit;
    let (placement, _) = cluster.fetch().await.map_err(|_| unconfirmed("any shard"))?;
    let mut lacking = Vec::from_iter(placement.slots.shards());
    loop {
        let status = cluster.status_of(&placement).await;
        status.check_allowed(Failure::forbidden_to_confirm)?;
        lacking.retain(|&shard| {
            let has_it = |it: &ReplicaStatus| {
                it.durable_keys_version >= placement.durable_keys_version
                    && (!placement.settings.is_remote() || it.standby.is_some_and(|standby| standby.is_ready))
            };
            !status.replicas(shard).any(|it| has_it(it.state))
        });
        if lacking.is_empty() {
            return Ok(());
        }
        if Instant::now() >= deadline {
            return Err(unconfirmed(&list(&lacking)));
        }
        tokio::time::sleep(POLL_EVERY).await;
    }
}

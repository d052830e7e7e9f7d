//! `edkv config`: shows or changes the cluster's settings, which are stored in the placement.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use edkv_cluster::{AdminOp, Settings};
use serde_json::json;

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
        let mut cluster = PlacementClient::new(client, remote.timeout);
        let settings = match change {
            Some((name, value)) => {
                let before = cluster.fetch().await?.0.settings;
                cluster.submit(&AdminOp::Set { name: name.clone(), value: value.clone() }).await?;
                if name == Settings::DURABLE_KEYS {
                    await_durable_rule(&mut cluster, remote.timeout).await?;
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

/// Waits until every shard has committed the rule for durable keys. Before that, a leader may be without the rule.
async fn await_durable_rule(cluster: &mut PlacementClient, time_limit: Duration) -> Result<(), Failure> {
    let unconfirmed = |by: &str| {
        let why = format!("durable_keys is stored, but not confirmed by {by}");
        Failure::new(Exit::Unknown, &why, "Do not rely on it until the same command succeeds. `edkv status` says more.")
    };
    let deadline = Instant::now() + time_limit;
    let (placement, _) = cluster.fetch().await.map_err(|_| unconfirmed("any shard"))?;
    let mut lacking = Vec::from_iter(placement.slots.shards());
    loop {
        let status = cluster.status_of(&placement).await;
        status.check_allowed(Failure::forbidden_to_confirm)?;
        lacking.retain(|&shard| {
            status.replicas(shard).all(|it| it.state.durable_keys_version < placement.durable_keys_version)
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

//! `edkv node` and `edkv home`: changing a cluster while the cluster serves.
//!
//! Each command submits one admin operation, and then only watches the progress. The cluster does the work, so
//! interrupting the command does not stop the operation.

mod clocks;
pub(crate) mod placement;
mod progress;
mod reboot;
mod removal;
mod room;

use std::ffi::OsString;
use std::ops::RangeInclusive;
use std::process::ExitCode;

use edkv_client::Client;
use edkv_cluster::{AdminOp, NodeEntry};

use self::placement::PlacementClient;
use crate::remote::{Failure, Remote};
use crate::text::shard_range;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Add a node, and move a share of its zone's replicas to the node. Start the node with `edkv serve --join`
    Add {
        /// An id that no node of this cluster has ever had
        id: String,
        /// The new node's zone
        #[arg(long)]
        zone: String,
        #[command(flatten)]
        addresses: Addresses,
        #[command(flatten)]
        watch: Watch,
    },
    /// Move a node's replicas to other nodes, leaders first
    Drain(Named),
    /// Undo a drain, or a removal that has not finished
    Undrain(Named),
    /// Drain a node, whether running or dead, and then remove the node permanently
    Remove(Named),
    /// Add a new node in an old node's zone, and remove the old node
    Replace {
        /// The node to remove
        old: String,
        /// The node to add
        new: String,
        #[command(flatten)]
        addresses: Addresses,
        #[command(flatten)]
        watch: Watch,
    },
    /// Set how many replica moves one node may take part in at once. 0 pauses rebalancing
    Pace {
        /// The number of moves. A new cluster starts with 8
        moves: u32,
        #[command(flatten)]
        remote: Remote,
    },
    /// Show the users that a node knew when it joined a recovered cluster, if they differed from the cluster's
    ReturnedUsers {
        /// The node
        id: String,
        /// Say that you have made again each change that the cluster lacked. This ends the alert
        #[arg(long)]
        acknowledge: bool,
        #[command(flatten)]
        remote: Remote,
    },
    /// Get ready to reboot a node's machine while another node is down. The systemd unit does this by itself
    PrepareReboot {
        /// The node that will reboot
        id: String,
        #[command(flatten)]
        remote: Remote,
    },
    /// Watch the current replica moves until all are done
    Progress(Watch),
    /// Say that the nodes' wall clocks are right, after a jump forward. Keys then expire by the new time, for good
    ConfirmClocks(Remote),
}

#[derive(clap::Args)]
pub(crate) struct Addresses {
    /// The address at which clients will reach the new node
    #[arg(long, value_name = "HOST:PORT")]
    client: String,
    /// The address at which other nodes will reach the new node
    #[arg(long, value_name = "HOST:PORT")]
    peer: String,
    /// The address at which the new node will serve /health, /ready and /metrics
    #[arg(long, value_name = "HOST:PORT")]
    http: Option<String>,
    /// The address at which the new node will serve reads from its replicas
    #[arg(long, value_name = "HOST:PORT")]
    replica: Option<String>,
}

#[derive(clap::Args)]
pub(crate) struct Named {
    /// The node
    id: String,
    #[command(flatten)]
    watch: Watch,
}

#[derive(clap::Args)]
pub(crate) struct Watch {
    // Off by default, so that success means that the moves are done. Use it if the node starts only after it is added,
    // and follow with `edkv node progress`.
    /// Return immediately. The cluster continues the moves
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Args)]
pub(crate) struct HomeArgs {
    /// The zone to lead the shards from
    zone: String,
    /// The shards, such as 0-7,12
    #[arg(long, required_unless_present = "key", value_delimiter = ',', value_parser = shard_range)]
    shards: Vec<RangeInclusive<u32>>,
    /// The shard that holds this key, such as '{nyc}', with all of its other keys
    #[arg(long)]
    key: Option<OsString>,
    #[command(flatten)]
    watch: Watch,
}

pub(crate) fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Add { id, zone, addresses, watch } => watch.submit(AdminOp::Add(addresses.of(id, zone))),
        Command::Drain(Named { id, watch }) => watch.submit(AdminOp::Drain(id)),
        Command::Undrain(Named { id, watch }) => watch.submit(AdminOp::Undrain(id)),
        Command::Remove(Named { id, watch }) => watch.submit(AdminOp::Remove(id)),
        Command::Replace { old, new, addresses, watch } => watch.carry_out(async |client| {
            // If this operation was submitted before, the old node may already be removed.
            let Some(known) = client.nodes().into_iter().find(|node| node.id == old || node.id == new) else {
                return Err(Failure::bad_input(&format!("there is no node {old:?}")));
            };
            Ok(Some(AdminOp::Replace { old, new: addresses.of(new, known.zone) }))
        }),
        Command::Pace { moves, remote } => Watch { no_wait: true, remote }.submit(AdminOp::Pace(moves)),
        Command::ReturnedUsers { id, acknowledge, remote } => remote
            .operate(async |client| crate::recovery::users::review(&client, &id, acknowledge, remote.timeout).await),
        Command::PrepareReboot { id, remote } => {
            remote.operate(async |client| reboot::prepare(&client, &id, remote.timeout).await)
        }
        Command::Progress(watch) => watch.carry_out(async |_| Ok(None)),
        Command::ConfirmClocks(remote) => remote.operate(async |client| clocks::confirm(&client, remote.timeout).await),
    }
}

pub(crate) fn home(HomeArgs { zone, shards, key, watch }: HomeArgs) -> anyhow::Result<ExitCode> {
    let mut shards: Vec<u32> = shards.into_iter().flatten().collect();
    watch.carry_out(async |client| {
        if let Some(key) = key {
            // The client's own map may be from before a split that has just ended.
            let placement = placement::latest(client, &watch.remote.addr, watch.remote.timeout).await?;
            shards.push(placement.slots.shard_of_key(key.as_encoded_bytes()));
        }
        Ok(Some(AdminOp::Home { shards, zone }))
    })
}

impl Watch {
    fn submit(&self, op: AdminOp) -> anyhow::Result<ExitCode> {
        self.carry_out(async |_| Ok(Some(op)))
    }

    /// Submits the operation that `op` returns, if any, and reports on the moves.
    fn carry_out(&self, op: impl AsyncFnOnce(&Client) -> Result<Option<AdminOp>, Failure>) -> anyhow::Result<ExitCode> {
        self.remote.operate(async |client| {
            let op = op(&client).await?;
            let mut cluster = PlacementClient::new(client, self.remote.timeout);
            let newcomer = match op.as_ref().and_then(progress::added_node) {
                Some(node) => cluster.check_addresses(node).await?.then_some(node),
                None => None,
            };
            match &op {
                Some(op) => {
                    room::check(&mut cluster, op).await?;
                    cluster.submit(op).await?;
                }
                None => cluster.catch_up().await?,
            }
            let report = progress::follow(&mut cluster, op.as_ref(), !self.no_wait).await?;
            if let Some(node) = newcomer.filter(|_| !self.no_wait) {
                progress::await_start(&mut cluster, node).await?;
            }
            if let Some(AdminOp::Remove(old) | AdminOp::Replace { old, .. }) = op.filter(|_| !self.no_wait) {
                removal::confirm(&mut cluster, &old).await?;
            }
            Ok(report)
        })
    }
}

impl Addresses {
    fn of(self, id: String, zone: String) -> NodeEntry {
        NodeEntry { id, zone, client: self.client, peer: self.peer, http: self.http, replica: self.replica }
    }
}

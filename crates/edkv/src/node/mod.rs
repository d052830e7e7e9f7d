//! `edkv node` and `edkv home`: changing a cluster while it serves.
//!
//! Each gives one operation, and then only watches. The cluster does the work, so interrupting the command stops nothing.

pub(crate) mod placement;
mod progress;

use std::ops::RangeInclusive;
use std::process::ExitCode;

use edkv_client::Client;
use edkv_cluster::{AdminOp, NodeEntry};

use self::placement::PlacementClient;
use crate::remote::{Failure, Remote};
use crate::text::shard_range;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Add a node, and move a share of its zone's replicas to it. Start it with `edkv serve --join`
    Add {
        /// A name that no node of this cluster has ever had
        id: String,
        /// Its zone
        #[arg(long)]
        zone: String,
        #[command(flatten)]
        addresses: Addresses,
        #[command(flatten)]
        watch: Watch,
    },
    /// Move a node's replicas to others, the leading ones first
    Drain(Named),
    /// Undo a drain, or a removal that has not finished
    Undrain(Named),
    /// Drain a node, dead or alive, and then remove it for good
    Remove(Named),
    /// Add a node in another's zone, and remove that other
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
    /// Set how many moves one node may take part in at once. 0 pauses rebalancing
    Pace {
        /// A new cluster has 2
        moves: u32,
        #[command(flatten)]
        remote: Remote,
    },
    /// Watch the moves under way until all are done
    Progress(Watch),
}

#[derive(clap::Args)]
pub(crate) struct Addresses {
    /// Where clients will reach the new node
    #[arg(long, value_name = "HOST:PORT")]
    client: String,
    /// Where other nodes will reach it
    #[arg(long, value_name = "HOST:PORT")]
    peer: String,
    /// Where it will serve /health, /ready and /metrics
    #[arg(long, value_name = "HOST:PORT")]
    http: Option<String>,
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
    /// Return at once, while the cluster goes on with the moves
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Args)]
pub(crate) struct HomeArgs {
    /// The zone that the shards should be led from
    zone: String,
    /// The shards, such as 0-7,12
    #[arg(long, required = true, value_delimiter = ',', value_parser = shard_range)]
    shards: Vec<RangeInclusive<u32>>,
    #[command(flatten)]
    watch: Watch,
}

pub(crate) fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Add { id, zone, addresses, watch } => watch.submit(AdminOp::Add(addresses.of(id, zone))),
        Command::Drain(Named { id, watch }) => watch.submit(AdminOp::Drain(id)),
        Command::Undrain(Named { id, watch }) => watch.submit(AdminOp::Undrain(id)),
        Command::Remove(Named { id, watch }) => watch.submit(AdminOp::Remove(id)),
        Command::Replace { old, new, addresses, watch } => watch.carry_out(|client| {
            // If this order was given before, the old node may be gone already.
            let Some(known) = client.nodes().into_iter().find(|node| node.id == old || node.id == new) else {
                return Err(Failure::bad_input(&format!("there is no node {old:?}")));
            };
            Ok(Some(AdminOp::Replace { old, new: addresses.of(new, known.zone) }))
        }),
        Command::Pace { moves, remote } => Watch { no_wait: true, remote }.submit(AdminOp::Pace(moves)),
        Command::Progress(watch) => watch.carry_out(|_| Ok(None)),
    }
}

pub(crate) fn home(HomeArgs { zone, shards, watch }: HomeArgs) -> anyhow::Result<ExitCode> {
    watch.submit(AdminOp::Home { shards: shards.into_iter().flatten().collect(), zone })
}

impl Watch {
    fn submit(&self, op: AdminOp) -> anyhow::Result<ExitCode> {
        self.carry_out(|_| Ok(Some(op)))
    }

    /// Gives the operation that `op` makes, if it makes one, and reports on the moves.
    fn carry_out(&self, op: impl FnOnce(&Client) -> Result<Option<AdminOp>, Failure>) -> anyhow::Result<ExitCode> {
        self.remote.run(async |client| {
            let op = op(&client)?;
            let mut cluster = PlacementClient::new(client, self.remote.timeout);
            if let Some(AdminOp::Add(new) | AdminOp::Replace { new, .. }) = &op {
                cluster.check_addresses(new).await?;
            }
            match &op {
                Some(op) => cluster.submit(op).await?,
                None => cluster.catch_up().await?,
            }
            progress::follow(&mut cluster, op.as_ref(), !self.no_wait).await
        })
    }
}

impl Addresses {
    fn of(self, id: String, zone: String) -> NodeEntry {
        NodeEntry { id, zone, client: self.client, peer: self.peer, http: self.http }
    }
}

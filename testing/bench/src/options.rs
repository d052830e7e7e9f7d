//! The options of a run. The command line uses these types directly.

use std::fmt;

use anyhow::ensure;
use edkv_secure::Credentials;
use serde::{Deserialize, Serialize};

use crate::{Clients, DriverKind, Event, Setup, Workload};

/// The workload, the clients and the targets of a run.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The servers to measure, one after another under the same load
    #[arg(long = "target", value_enum, value_delimiter = ',', default_value = "edkv", value_name = "TARGETS")]
    pub targets: Vec<Target>,
    /// For each target, the address of any one of its nodes
    #[arg(long, value_delimiter = ',', default_value = "127.0.0.1:7000", conflicts_with = "start")]
    pub addr: Vec<String>,
    /// The workload.
    #[command(flatten)]
    pub workload: Workload,
    /// The clients.
    #[command(flatten)]
    pub clients: Clients,
    /// The servers to start, if any.
    #[command(flatten)]
    pub setup: Setup,
    /// The credentials for an edkv cluster that is already running.
    #[arg(skip)]
    pub credentials: Credentials,
}

/// A kind of server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    /// edkv itself
    Edkv,
    /// A server that replies to every request and stores nothing
    Null,
    /// The former name of `Null`. Reports echo the name that was given, so scripts that use this one keep working.
    #[value(hide = true)]
    Floor,
    /// Redis Cluster
    Redis,
}

impl Options {
    pub(crate) fn address_of(&self, target: Target) -> anyhow::Result<&str> {
        ensure!(self.addr.len() == self.targets.len(), "give --addr one address for each target, or add --start");
        let position = self.targets.iter().position(|&listed| listed == target);
        Ok(&self.addr[position.unwrap_or_default()])
    }

    pub(crate) fn driver_for(&self, target: Target) -> DriverKind {
        if target == Target::Redis { DriverKind::Plain } else { self.clients.driver }
    }

    /// The event applies only to edkv. Other targets show the cost of the same load without the event.
    pub(crate) fn event_for(&self, target: Target) -> Option<Event> {
        self.setup.event.filter(|_| target == Target::Edkv)
    }
}

impl Target {
    pub(crate) fn keeps_data(self) -> bool {
        !matches!(self, Target::Null | Target::Floor)
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(match self {
            Target::Edkv => "edkv",
            Target::Null => "null",
            Target::Floor => "floor",
            Target::Redis => "redis",
        })
    }
}

//! The cluster file: the TOML that every node of a cluster is started with.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;
use std::{fs, io};

use serde::{Deserialize, Serialize};

use crate::{Settings, Timing, Window, size};

/// Why a cluster file was refused.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The file could not be read at all.
    #[error("cannot read the cluster file {}: {reason}", path.display())]
    Unreadable {
        /// Where it was looked for.
        path: PathBuf,
        /// What the operating system said.
        reason: io::Error,
    },
    /// It is not TOML, or a field is unknown, missing or of the wrong type. The message quotes the line.
    #[error("bad cluster file: {0}")]
    Malformed(toml::de::Error),
    /// A field has a value that no cluster could run with.
    #[error("bad cluster file: `{field}` {problem}")]
    Invalid {
        /// The field, such as `window.age` or `node[2].peer`.
        field: String,
        /// What is wrong with it.
        problem: String,
    },
}

/// A cluster as its operator describes it. One that was parsed has passed [`ClusterFile::validate`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    /// Tells this cluster's nodes and disks from another's.
    pub name: String,
    /// How many shards the keys are split into.
    pub shards: u32,
    /// How many replicas each shard has, each in a zone of its own.
    pub replicas: usize,
    /// Shard `s` is at home in `leader_zones[s % length]`. Empty means every zone, in order of name.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub leader_zones: Vec<String>,
    /// The bytes of data at which a node refuses writes that would add more.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "size::optional")]
    pub max_memory: Option<u64>,
    /// The bytes a second at which one move copies its shard.
    #[serde(default = "ClusterFile::usual_move_rate", with = "size")]
    pub move_rate: u64,
    /// How long a node may be silent before its replicas are rebuilt elsewhere, unless repair is off.
    #[serde(default = "ClusterFile::usual_repair_after", with = "crate::duration::optional")]
    #[serde(skip_serializing_if = "ClusterFile::is_usual_repair_after")]
    pub repair_after: Option<Duration>,
    /// How much a shard may acknowledge ahead of replication.
    #[serde(default)]
    pub window: Window,
    /// How fast failures are noticed.
    #[serde(default)]
    pub timing: Timing,
    /// The nodes, in any order.
    #[serde(rename = "node")]
    pub nodes: Vec<NodeEntry>,
}

/// One `[[node]]` of the file. Addresses are `host:port`, where the host may be a DNS name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeEntry {
    /// The node's name, unique in the cluster.
    pub id: String,
    /// The group of nodes that may fail together with it.
    pub zone: String,
    /// Where clients reach it.
    pub client: String,
    /// Where other nodes reach it.
    pub peer: String,
    /// Where it serves `/health`, `/ready` and `/metrics`, if anywhere.
    pub http: Option<String>,
}

impl ClusterFile {
    /// The [`Self::move_rate`] of a file that gives none.
    pub fn usual_move_rate() -> u64 {
        Settings::default().move_rate
    }

    /// The [`Self::repair_after`] of a file that gives none.
    pub fn usual_repair_after() -> Option<Duration> {
        Settings::default().repair_after
    }

    /// A written file leaves the default out, so that the lab can still run a build from before this setting.
    fn is_usual_repair_after(after: &Option<Duration>) -> bool {
        *after == Self::usual_repair_after()
    }

    /// The settings that a cluster made from this file begins with.
    pub fn settings(&self) -> Settings {
        let Self { max_memory, move_rate, repair_after, window, timing, .. } = *self;
        Settings { max_memory, move_rate, repair_after, window, timing }
    }

    /// Reads and validates the file at `path`.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, Error> {
        let path = path.as_ref();
        fs::read_to_string(path).map_err(|reason| Error::Unreadable { path: path.to_owned(), reason })?.parse()
    }

    /// The text that parses back to this file.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("every field has a TOML form")
    }

    /// The node called `id`.
    pub fn node(&self, id: &str) -> Option<&NodeEntry> {
        self.nodes.iter().find(|node| node.id == id)
    }

    /// Every zone that has a node, in order of name.
    pub fn zones(&self) -> Vec<&str> {
        let zones: BTreeSet<&str> = self.nodes.iter().map(|node| node.zone.as_str()).collect();
        zones.into_iter().collect()
    }
}

impl FromStr for ClusterFile {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let file: Self = toml::from_str(text).map_err(Error::Malformed)?;
        file.validate()?;
        Ok(file)
    }
}

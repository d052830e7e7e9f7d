//! The cluster file: the TOML that every node of a cluster is started with.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;
use std::{fs, io};

use edkv_wire::EventClasses;
use serde::{Deserialize, Serialize};

use crate::{Balance, ClusterId, Feed, KeyPatterns, KeyPrefixes, Settings, StepAside, Timing, Window, size};

/// Why a cluster file was refused.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The file could not be read.
    #[error("cannot read the cluster file {}: {reason}", path.display())]
    Unreadable {
        /// The file's path.
        path: PathBuf,
        /// The operating system's error.
        reason: io::Error,
    },
    /// The file is not TOML, or a field is unknown, missing or of the wrong type. The message quotes the line.
    #[error("bad cluster file: {0}")]
    Malformed(toml::de::Error),
    /// A field has an unusable value.
    #[error("bad cluster file: `{field}` {problem}")]
    Invalid {
        /// The field, such as `window.age` or `node[2].peer`.
        field: String,
        /// What is wrong with the value.
        problem: String,
    },
}

/// The contents of a cluster file. Parsing also runs [`ClusterFile::validate`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    /// The cluster's name, which distinguishes its nodes and disks from another cluster's.
    pub name: String,
    /// An id that `edkv recover` or `edkv init` printed. A node neither serves nor votes until its cluster has this id.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "id_as_text")]
    pub id: Option<ClusterId>,
    /// The number of shards.
    pub shards: u32,
    /// The number of replicas of each shard, each in a different zone.
    pub replicas: usize,
    /// Shard `s` has its home in `leader_zones[s % length]`. Empty means every zone, sorted by name.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub leader_zones: Vec<String>,
    /// The bytes of data at which a node refuses writes that add more.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "size::optional")]
    pub max_memory: Option<u64>,
    /// The copy rate of one move, in bytes a second.
    #[serde(default = "ClusterFile::usual_move_rate", with = "size")]
    pub move_rate: u64,
    /// How long a node may be silent before its replicas are rebuilt elsewhere. `None` switches repair off.
    #[serde(default = "ClusterFile::usual_repair_after", with = "crate::duration::optional")]
    pub repair_after: Option<Duration>,
    /// See [`Settings::write_off_after`].
    #[serde(default = "Settings::usual_write_off_after", with = "crate::duration::optional")]
    #[serde(skip_serializing_if = "ClusterFile::is_usual_write_off_after")]
    pub write_off_after: Option<Duration>,
    /// See [`Settings::volume_rollbacks`].
    #[serde(default, skip_serializing_if = "crate::Rollbacks::are_possible")]
    pub volume_rollbacks: crate::Rollbacks,
    /// See [`Settings::durable_keys`].
    #[serde(default, skip_serializing_if = "KeyPatterns::is_off")]
    pub durable_keys: KeyPatterns,
    /// See [`Settings::feed_keys`].
    #[serde(default, skip_serializing_if = "KeyPrefixes::is_all")]
    pub feed_keys: KeyPrefixes,
    /// See [`Settings::replica_max_age`].
    #[serde(default = "Settings::usual_replica_max_age", with = "crate::duration")]
    #[serde(skip_serializing_if = "ClusterFile::is_usual_replica_max_age")]
    pub replica_max_age: Duration,
    /// See [`Settings::notify_keyspace_events`].
    #[serde(default, skip_serializing_if = "EventClasses::is_off")]
    pub notify_keyspace_events: EventClasses,
    /// See [`Settings::step_aside`].
    #[serde(default, skip_serializing_if = "StepAside::is_default")]
    pub step_aside: StepAside,
    /// How much a shard may acknowledge ahead of replication.
    #[serde(default)]
    pub window: Window,
    /// The lease and the heartbeat interval.
    #[serde(default)]
    pub timing: Timing,
    // Off by default, as it needs memory on every replica. Turn it on to give consumers each shard's durable changes.
    // The figures are at `Feed::keep` in settings.rs, from journal/112-consumers-take-turns.md.
    /// The change feed.
    #[serde(default, skip_serializing_if = "Feed::is_off")]
    pub feed: Feed,
    /// Balancing by load.
    #[serde(default, skip_serializing_if = "Balance::is_default")]
    pub balance: Balance,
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
    /// The node's failure domain.
    pub zone: String,
    /// The address for clients.
    pub client: String,
    /// The address for other nodes.
    pub peer: String,
    // Off by default, since the port asks for no password: see docs/operations/security.md. Set it when something
    // probes or scrapes the node.
    /// The address for `/health`, `/ready` and `/metrics`, if any.
    pub http: Option<String>,
    // Off by default. Gains durable reads within the reader's zone. Off because those may be stale, and some libraries
    // read any listed replica unasked. Set it once readers in other zones can do with data of `replica_max_age`. See
    // journal/925-reads-from-replicas.md.
    /// The address for reads from this node's replicas, if any.
    pub replica: Option<String>,
}

impl ClusterFile {
    /// The default [`Self::move_rate`].
    pub fn usual_move_rate() -> u64 {
        Settings::default().move_rate
    }

    /// The default [`Self::repair_after`].
    pub fn usual_repair_after() -> Option<Duration> {
        Settings::default().repair_after
    }

    /// The default is not written out, so that the lab can still run a build that predates this setting.
    fn is_usual_write_off_after(after: &Option<Duration>) -> bool {
        *after == Settings::usual_write_off_after()
    }

    fn is_usual_replica_max_age(age: &Duration) -> bool {
        *age == Settings::usual_replica_max_age()
    }

    /// The initial settings of a cluster made from this file.
    pub fn settings(&self) -> Settings {
        let Self { max_memory, move_rate, repair_after, write_off_after, window, timing, feed, balance, .. } = *self;
        let (durable_keys, replica_max_age) = (self.durable_keys.clone(), self.replica_max_age);
        let notify_keyspace_events = self.notify_keyspace_events;
        Settings {
            max_memory,
            move_rate,
            repair_after,
            write_off_after,
            volume_rollbacks: self.volume_rollbacks,
            durable_keys,
            feed_keys: self.feed_keys.clone(),
            replica_max_age,
            notify_keyspace_events,
            step_aside: self.step_aside,
            window,
            timing,
            feed,
            balance,
            durability: Default::default(),
            archive: Default::default(),
            role: None,
            regions: Default::default(),
        }
    }

    /// Reads and validates the file at `path`.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, Error> {
        let path = path.as_ref();
        fs::read_to_string(path).map_err(|reason| Error::Unreadable { path: path.to_owned(), reason })?.parse()
    }

    /// Serializes the file.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("every field has a TOML form")
    }

    /// The node with this `id`.
    pub fn node(&self, id: &str) -> Option<&NodeEntry> {
        self.nodes.iter().find(|node| node.id == id)
    }

    /// Every zone that has a node, sorted by name.
    pub fn zones(&self) -> Vec<&str> {
        let zones: BTreeSet<&str> = self.nodes.iter().map(|node| node.zone.as_str()).collect();
        zones.into_iter().collect()
    }
}

mod id_as_text {
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

    use crate::ClusterId;

    pub(super) fn serialize<S: Serializer>(id: &Option<ClusterId>, serializer: S) -> Result<S::Ok, S::Error> {
        id.map(|id| id.to_string()).serialize(serializer)
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<ClusterId>, D::Error> {
        let id = String::deserialize(deserializer)?.parse();
        id.map(Some).map_err(|_| de::Error::custom("must be the 16 hex digits that `edkv recover` printed"))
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

//! The reply to `ED.STATUS`, which is sent as one bulk string of JSON.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::standby::RoleOrder;
use crate::{Version, Versions};

/// A node's report on itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeStatus {
    /// The cluster's name.
    pub cluster: String,
    /// The cluster's id, in hex. A node that waits for `edkv init`, or to join, has none.
    pub cluster_id: Option<String>,
    /// The id of the last refounding that the node has adopted, or else `cluster_id`. Nodes that differ exchange nothing.
    pub founding_id: Option<String>,
    /// Every id by which a client may name the node's cluster, oldest first.
    pub cluster_ids: Vec<String>,
    /// The peer address that the node was started with, while the placement has other addresses for the node.
    pub announced_peer: Option<String>,
    /// The node's id.
    pub node: String,
    /// The release of edkv that the node runs.
    pub release: String,
    /// The commit from which that was built. Release 0.1.0 does not report it.
    pub commit: Option<String>,
    /// The cluster versions that the node's build can run.
    pub versions: Versions,
    /// The cluster version that is in force on the node, once the node belongs to a cluster.
    pub cluster_version: Option<Version>,
    /// The cluster version that the node's data needs. It exceeds the cluster's version only if a recovery of the meta
    /// group has undone a finalizing.
    pub data_version: Option<Version>,
    /// The node's zone.
    pub zone: String,
    /// Whether all the node's replicas are verified and caught up, and its disk works, so that another node can safely
    /// be restarted.
    pub ready: bool,
    /// Whether the node is being drained of its replicas.
    pub draining: bool,
    /// Why the node has stepped aside, and leaves its shards to sounder nodes.
    #[serde(default)]
    pub aside_for: Option<String>,
    /// How many times the node has stepped aside since it started.
    #[serde(default)]
    pub spells_aside: u64,
    /// The memory used by the node's keys.
    pub memory_bytes: u64,
    /// `max_memory`, or its default.
    pub max_memory_bytes: u64,
    /// The breakdown of the node's memory.
    pub memory: MemoryStatus,
    /// The size of the log that a restart would replay.
    pub log_bytes: u64,
    /// The size of the checkpoints that a restart would load.
    pub checkpoint_bytes: u64,
    /// How far the node's wall clock is ahead of the majority of its shards' replicas. Negative if the clock is behind.
    pub clock_skew_ms: i64,
    /// How far the node's wall clock has stepped forward, with neither its shards' nor an operator's confirmation.
    #[serde(default)]
    pub unconfirmed_step_ms: u64,
    /// The certificates that the node shows.
    pub certificates: Vec<CertificateStatus>,
    /// The node's disk space.
    pub disk: DiskStatus,
    /// The log's flushes.
    pub flushes: Timings,
    /// The syncs that the node has answered, and their latency.
    pub syncs: Timings,
    /// How many calls of `ED.SCAN` and `ED.FEED` since the node started were in the form that a split shard refuses.
    pub calls_without_slots: u64,
    /// The node's replicas of shards.
    pub replicas: Vec<ReplicaStatus>,
    /// The node's replica of the meta group, which stores the placement, if the node has one.
    pub meta_group: Option<ReplicaStatus>,
    /// The version of the latest durable placement that the node knows.
    pub placement_version: u64,
    /// The version of the placement that all of `replicas` follow. Earlier builds do not say.
    pub version_in_force: Option<u64>,
    /// The id that a client takes now. The node has closed the connections that it showed an unrelated one.
    pub id_for_clients: Option<String>,
    /// The version of the users that the node enforces, or 0 if it knows of no change to them.
    pub users_version: u64,
    /// How many lists of users the node has saved on joining a recovered cluster, which no operator has acknowledged.
    pub returned_user_lists: u64,
    /// The version of a placement that the node's replica of the meta group holds, but does not know to be durable.
    pub unconfirmed_version: Option<u64>,
    /// How many replicas the cluster keeps of each shard.
    pub copies: usize,
    /// Problems of the node as a whole, each with advice for an operator.
    pub problems: Vec<String>,
    /// If the node leads the meta group: each node that is silent, or that automatic repair has drained.
    pub repairs: Vec<RepairStatus>,
    /// If the node leads the meta group of a cluster that writes an archive.
    pub archive: Option<ArchiveStatus>,
}

/// How current the cluster's archive is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ArchiveStatus {
    /// Where it is.
    pub to: String,
    /// The Unix millisecond of the newest moment that the node knows of.
    pub newest_ms: Option<u64>,
    /// The age of that moment. Without one, how long the node has waited.
    pub age_ms: u64,
    /// Set if moments are overdue: why the last attempt failed.
    pub problem: Option<String>,
}

/// The certificate in use at one of a node's ports.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct CertificateStatus {
    /// `client` or `peer`.
    pub port: String,
    /// When the certificate, or any in its chain, expires. In Unix seconds.
    pub expires_at: i64,
    /// Why the files on disk are not the ones in use.
    pub reload_problem: Option<String>,
}

/// What automatic repair is doing about one node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct RepairStatus {
    /// The node's id.
    pub node: String,
    /// Whether repair has declared the node dead, and has not yet returned the node to service.
    pub is_dead: bool,
    /// Whether the node's replicas cannot be rebuilt just by waiting.
    pub is_blocked: bool,
    /// How many replicas are still placed on the node.
    pub replicas_left: u64,
    /// What repair is doing or why it waits, and what an operator can do.
    pub text: String,
}

/// How a node's memory is used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct MemoryStatus {
    /// The limit on the process's memory: `max_memory`, or more if `max_memory` is very small.
    pub max_process_bytes: u64,
    /// The process's resident size, according to the kernel.
    pub resident_bytes: u64,
    /// The memory currently allocated.
    pub heap_bytes: u64,
    /// The most memory that the keys may use.
    pub max_key_bytes: u64,
    /// What durable keys may use beyond that.
    pub reserve_bytes: u64,
    /// The memory used by client connections.
    pub client_bytes: u64,
    /// The memory used by the windows of the shards that the node leads, including undo records.
    pub window_bytes: u64,
    /// The memory used by log entries kept for lagging followers.
    pub retained_bytes: u64,
    /// How many connections the node has closed for lack of memory.
    pub clients_dropped: u64,
}

/// The space on the file system that holds a node's data directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct DiskStatus {
    /// The file system's size.
    pub total_bytes: u64,
    /// The file system's free space.
    pub free_bytes: u64,
    /// The size of the node's log and checkpoints.
    pub used_bytes: u64,
    /// The additional space that the node holds in reserve.
    pub reserved_bytes: u64,
    /// How much the node's data may still grow.
    pub growth_bytes: u64,
    /// Whether the data may not grow, or too little for the replicas to catch up. The node's shards then accept only
    /// writes that delete.
    pub is_full: bool,
}

impl DiskStatus {
    /// The advice for an operator when the disk [is full](Self::is_full).
    pub const ADVICE: &str = "the disk is too full for more data, so this node falls behind, and a shard with no \
                              majority of other nodes takes only writes that delete: delete keys, free some of the \
                              disk, or drain the node";

    /// How much more a move may bring. A node that has just started has not measured its disk yet, and is not full.
    ///
    /// ```
    /// # use edkv_wire::status::DiskStatus;
    /// assert_eq!(DiskStatus::default().room_for_moves(), u64::MAX);
    /// assert_eq!(DiskStatus { total_bytes: 1 << 30, ..DiskStatus::default() }.room_for_moves(), 0);
    /// ```
    pub fn room_for_moves(&self) -> u64 {
        if *self == Self::default() { u64::MAX } else { self.growth_bytes }
    }
}

/// The count and the total duration of some event since the node started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timings {
    /// The number of events.
    pub count: u64,
    /// The total duration, in microseconds.
    pub micros: u64,
}

/// Whether a replica takes part in its group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LifeStatus {
    /// It does.
    #[default]
    Active,
    /// A recovery has closed its history, and has not finished.
    Closed,
    /// The placement names another history, so its keys are being set aside.
    Replaced,
    /// It waits for a later placement, for the id in the cluster file, or for its deletion.
    Waiting,
}

/// One replica of one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ReplicaStatus {
    /// The shard's number.
    pub shard: u32,
    /// The replica's Raft role.
    pub role: Role,
    /// The current Raft term.
    pub term: u64,
    /// The latest epoch that the replica knows of, or 0.
    pub epoch: u64,
    /// The id of the node that the replica believes to be the leader.
    pub leader: Option<String>,
    /// Whether the replica is answering clients now.
    pub serving: bool,
    /// Whether the replica's disk is known to be current, so that the replica counts towards a majority.
    pub verified: bool,
    /// Whether the replica's disk is known to have lost data that may not have been restored yet.
    pub has_lost_data: bool,
    /// Only for a recovery: whether the replica has split, and neither the placement nor its node has the child.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_slots: bool,
    /// The ids of the voters, in the replica's view of the membership. A node that the placement has never listed
    /// appears as `#` and its number.
    pub voters: Vec<String>,
    /// The two `voters` that have one vote between them, during a move within a zone.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub sharers: Vec<String>,
    /// The one of the `voters` whose vote is being taken away. It is in no majority.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub leaver: Option<String>,
    /// The members that count even after a reboot, because `volume_rollbacks` is `never`. Only what has committed is shown.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub trusted: Vec<String>,
    /// The `voters` that are in no majority, because they were silent for `write_off_after`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub set_aside: Vec<String>,
    /// Those of them without which the other `voters` are a quorum, even after reboots.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub written_off: Vec<String>,
    /// Set if the replica's log lacks an entry that the placement knows to have committed. Holds the ids of the nodes
    /// that may have the entry.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub below_floor: Option<Vec<String>>,
    /// The history id, as in a receipt, once the replica knows of a commit.
    pub history: Option<String>,
    /// Whether a recovery began the history.
    pub is_recovered: bool,
    /// Whether the replica takes part in its group, and if not, why.
    pub life: LifeStatus,
    /// The history for which a build before cluster version 3 had stopped this replica, in a recovery that it left
    /// unfinished.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fenced_for: Option<String>,
    /// The version of `durable_keys` in the node's placement, if the shard has committed that rule. Otherwise 0.
    pub durable_keys_version: u64,
    /// The role that the shard has committed, unless it has always been a primary.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub role_order: Option<RoleOrder>,
    /// On a leader whose keys are a copy of another cluster's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub copy: Option<crate::standby::CopyStatus>,
    /// On a leader that has a standby, or needs one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub standby: Option<crate::standby::StandbyStatus>,
    /// Only for `edkv recover`: the latest users and rule for durable keys in the replica's log, in JSON.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub logged_rules: Option<String>,
    /// The term of the last log entry.
    pub last_term: u64,
    /// The index of the last log entry.
    pub last_index: u64,
    /// The index of the last entry known to be durable.
    pub commit_index: u64,
    /// How many keys the replica holds.
    pub keys: u64,
    /// Whether `keys` is 0 because the user may not read every key.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub hides_keys: bool,
    /// The memory that the replica's keys and feed take.
    pub memory_bytes: u64,
    /// How many entries are speculative.
    pub window_entries: u64,
    /// The size of the speculative entries.
    pub window_bytes: u64,
    /// The age of the oldest speculative entry.
    pub window_age_ms: u64,
    /// How full the window is: the greatest of entries, bytes and age, as a percentage of its bound.
    pub window_percent: u64,
    /// How many times a write has found the window full since the node started.
    pub backpressure: u64,
    /// How many times flow control has delayed a write.
    pub throttled: u64,
    /// On a leader: the size of the speculative tail at which heavy writers are delayed, or 0 if flow control sets no
    /// limit.
    pub flow_limit_bytes: u64,
    /// On a leader: the recent queueing delay of entries sent to the follower with the longest queue.
    pub queue_micros: u64,
    /// On a leader: for each follower, how many durable entries the follower has not flushed yet.
    pub lags: BTreeMap<String, u64>,
    /// Whether this is a leader with nothing to replicate, which sends no messages and serves under its node's lease.
    pub is_asleep: bool,
    /// Whether this replica is the shard's preferred leader.
    pub is_home: bool,
    /// Whether the replica has found that half or more of the shard's disks have lost data.
    pub suspects_data_loss: bool,
    /// How many of the shard's epochs have ended cut (lost acknowledged writes).
    pub cuts: u64,
    /// How many times since the node started a leader's death notice has let the replica campaign before the lease
    /// expired.
    pub death_notices_used: u64,
    /// A description of any problem, with advice for an operator.
    pub problem: Option<String>,
}

impl ReplicaStatus {
    /// Whether the replica leads although another replica is the preferred leader.
    pub fn is_away_from_home(&self) -> bool {
        self.role == Role::Leader && !self.is_home
    }
}

/// A replica's Raft role.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Accepts entries from a leader, or waits for a leader.
    #[default]
    Follower,
    /// Asks for votes or pre-votes.
    Candidate,
    /// Won the election for the current term.
    Leader,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Follower => "follower",
            Self::Candidate => "candidate",
            Self::Leader => "leader",
        })
    }
}

//! The reply to `ED.STATUS`, which travels as one bulk string of JSON.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

/// What a node says about itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeStatus {
    /// The cluster's name.
    pub cluster: String,
    /// The cluster's id, in hex. A node that waits for `edkv init`, or to join, has none.
    pub cluster_id: Option<String>,
    /// The node's id.
    pub node: String,
    /// The node's zone.
    pub zone: String,
    /// Whether each of its replicas is verified and caught up, and its disk works, so that it is safe to restart another node.
    pub ready: bool,
    /// Whether it has been told to give up its replicas.
    pub draining: bool,
    /// The memory that its keys take.
    pub memory_bytes: u64,
    /// `max_memory`, or its default.
    pub max_memory_bytes: u64,
    /// What else takes memory.
    pub memory: MemoryStatus,
    /// The size of the log that a restart would replay.
    pub log_bytes: u64,
    /// The size of the checkpoints that a restart would load.
    pub checkpoint_bytes: u64,
    /// How far its wall clock is ahead of the majority of its shards' replicas. Negative if it is behind.
    pub clock_skew_ms: i64,
    /// The space on its disk.
    pub disk: DiskStatus,
    /// The flushes of its log.
    pub flushes: Timings,
    /// The syncs that it has answered, and their waits.
    pub syncs: Timings,
    /// The replicas that it holds.
    pub replicas: Vec<ReplicaStatus>,
    /// Its replica of the meta group, which keeps the placement, if it has one.
    pub meta_group: Option<ReplicaStatus>,
    /// The version of the latest durable placement that it has heard of.
    pub placement_version: u64,
    /// That of a placement which its replica of the meta group holds, and does not know to be durable.
    pub unconfirmed_version: Option<u64>,
    /// How many replicas the cluster keeps of each shard.
    pub copies: usize,
    /// What is wrong with the node as a whole, and what an operator can do about it.
    pub problems: Vec<String>,
    /// If it leads the meta group: each node that is silent, or that repair has drained.
    pub repairs: Vec<RepairStatus>,
}

/// What repair is doing about one node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct RepairStatus {
    /// The node's id.
    pub node: String,
    /// Whether repair has taken it for dead, and has not yet given it work again.
    pub is_dead: bool,
    /// Whether time alone will not get its replicas rebuilt.
    pub is_blocked: bool,
    /// How many replicas are still placed on it.
    pub replicas_left: u64,
    /// What repair is doing or why it waits, and what an operator can do.
    pub text: String,
}

/// How a node's memory is used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct MemoryStatus {
    /// The bound on the process: `max_memory`, or more if that is very small.
    pub max_process_bytes: u64,
    /// What the kernel says that the process holds.
    pub resident_bytes: u64,
    /// What the allocator has handed out.
    pub heap_bytes: u64,
    /// The most that the keys may take.
    pub max_key_bytes: u64,
    /// What clients' connections hold.
    pub client_bytes: u64,
    /// The windows of the shards that it leads, with their undo records.
    pub window_bytes: u64,
    /// The entries that it keeps for followers that lag.
    pub retained_bytes: u64,
    /// How many connections it has closed for want of memory.
    pub clients_dropped: u64,
}

/// The space on the file system that holds a node's data directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct DiskStatus {
    /// The file system's size.
    pub total_bytes: u64,
    /// Its free space.
    pub free_bytes: u64,
    /// What the node's log and checkpoints take.
    pub used_bytes: u64,
    /// What the node holds in reserve besides.
    pub reserved_bytes: u64,
    /// By how much the node's data may still grow.
    pub growth_bytes: u64,
    /// Whether that is not at all, or too little to catch up, so that the node's shards take only writes that delete.
    pub is_full: bool,
}

impl DiskStatus {
    /// What to tell an operator when it [is full](Self::is_full).
    pub const ADVICE: &str = "the disk is too full for more data, so this node's shards take only writes that delete: \
                              delete keys, free some of the disk, or drain the node";
}

/// How often something has happened since the node started, and how long it took in all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timings {
    /// How often.
    pub count: u64,
    /// How long, in microseconds.
    pub micros: u64,
}

/// One replica of one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ReplicaStatus {
    /// The shard's number.
    pub shard: u32,
    /// Its part in the shard's group.
    pub role: Role,
    /// Its current term.
    pub term: u64,
    /// The latest epoch that it knows of, or 0.
    pub epoch: u64,
    /// The id of the node that it takes for the leader.
    pub leader: Option<String>,
    /// Whether it answers clients at this moment.
    pub serving: bool,
    /// Whether its disk is known to be current, so that it counts towards a majority.
    pub verified: bool,
    /// Whether its disk is known to have lost data, which it may not have got back.
    pub has_lost_data: bool,
    /// The ids of the nodes that make up its quorums, as far as it knows.
    pub voters: Vec<String>,
    /// Its history, as in a receipt, once it knows of a commit.
    pub history: Option<String>,
    /// The generation of the recovery that began that history, if one did. It is the history's first term.
    pub recovery_generation: Option<u64>,
    /// It accepts no further recovery of this generation or an earlier one.
    pub fence_generation: u64,
    /// Whether it has promised itself to a recovery's history, which has not reached it yet.
    pub fenced: bool,
    /// Whether it holds a recovery's history, which has too few voters to serve yet.
    pub recovering: bool,
    /// The term of the last entry in its log.
    pub last_term: u64,
    /// The index of that entry.
    pub last_index: u64,
    /// The index of the last entry that it knows to be durable.
    pub commit_index: u64,
    /// How many keys it holds.
    pub keys: u64,
    /// How many entries are speculative.
    pub window_entries: u64,
    /// The size of those entries.
    pub window_bytes: u64,
    /// The age of the oldest of them.
    pub window_age_ms: u64,
    /// How near those three are to the window's bounds: the greatest of them, in percent.
    pub window_percent: u64,
    /// How many times a write has met a full window here since the node started.
    pub backpressure: u64,
    /// How many times flow control has made a write wait.
    pub throttled: u64,
    /// If it leads: the size of the tail at which heavy writers wait. It is 0 while flow control sets no limit.
    pub flow_limit_bytes: u64,
    /// If it leads: for how long its entries lately queued, on the way to the follower with the longest queue.
    pub queue_micros: u64,
    /// If it leads: for each follower, how many durable entries that one has yet to flush.
    pub lags: BTreeMap<String, u64>,
    /// Whether this is the replica that should lead.
    pub is_home: bool,
    /// Whether it has found that half or more of the shard's disks have lost data.
    pub suspects_data_loss: bool,
    /// How many of the shard's epochs have ended cut.
    pub cuts: u64,
    /// How many times since the node started a dead leader's death notice has let it stand for election within the lease.
    pub death_notices_used: u64,
    /// If something is wrong: what it is, and what an operator can do about it.
    pub problem: Option<String>,
}

impl ReplicaStatus {
    /// Whether it leads in the place of the replica that should.
    pub fn is_away_from_home(&self) -> bool {
        self.role == Role::Leader && !self.is_home
    }
}

/// A replica's part in its group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// It takes entries from a leader, or waits for one.
    #[default]
    Follower,
    /// It is asking for votes or pre-votes.
    Candidate,
    /// It won its term.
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

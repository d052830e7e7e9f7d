//! All of an edkv node's decisions, without I/O. A lint keeps sockets, threads, clocks and files out of this crate.
//!
//! Each part takes the time and its inputs, and returns what to send and store. The *host* does the I/O: `edkv-server`
//! on a real machine, and `edkv-sim` on a simulated one.
//!
//! | Module | What it decides |
//! |---|---|
//! | [`replica`] | Everything about one replica of one shard. Joins `ed-raft`, `edkv-store` and `edkv-log`. |
//! | [`node`] | A worker's round over its replicas, and their shares of memory. |
//! | [`leases`] | The one lease between two nodes, under which idle shards sleep. |
//! | [`vitals`] | Whether the node is sick, and should step aside. |
//! | [`flow`] | How fast a leader accepts writes and sends them. |
//! | [`bundle`] | Which of a link's connections carries which bytes. |
//! | [`rebalance`] | Which replicas a node holds. |
//! | [`bootstrap`] | How a node becomes a member of a cluster. |
//! | [`backup`] | How the copies of all shards become one moment. |
//! | [`recovery`] | How a shard with no quorum starts again. |
//! | [`covered`] | Which shards a library may take a node for the master of. |
//! | [`errand`] | What `SCAN` asks of a shard that another node leads now. |
//! | [`family`] | Which shards a receipt covers, and how a sync asks them all. |
//! | [`standby`] | Whose writes a shard takes, and how a cluster is promoted. |
//! | [`stopping`] | When a node that was told to stop may exit. |
//! | [`witnesses`] | Whether other nodes have seen more of this node's log than its disk has. |
//! | [`lost_time`] | Whether other nodes' clocks show that this machine has gone back in time. |

pub mod backup;
pub mod bootstrap;
pub mod bundle;
pub mod covered;
pub mod errand;
pub mod family;
pub mod flow;
pub mod frame;
pub mod framing;
mod group_table;
pub mod leases;
pub mod lineage;
pub mod lost_time;
pub mod node;
pub mod rebalance;
pub mod recovery;
pub mod replica;
pub mod standby;
pub mod stopping;
pub mod stragglers;
pub mod vitals;
pub mod waiters;
pub mod witnesses;

pub use frame::{Frame, FrameReader, Packet};
pub use group_table::GroupTable;

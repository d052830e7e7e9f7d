//! The sockets, threads and files of an edkv node, around the decisions of [`edkv_core`].
//!
//! ```text
//!  clients ──▶ client threads ──▶ ┌────────┐ ◀──▶ workers ◀──▶ peers
//!              (`pool`, `clients`,│ shards │      (`worker`,   (`peers`)
//!               `session`)        └────────┘        │ ▲
//!                                      ▲            ▼ │
//!                        checkpoint thread ◀── log thread ──▶ disk
//!                                    (both in `storage`)
//! ```
//!
//! Each shard sits behind a lock of its own (`node`). The thread that reads a put takes that lock, changes the keys,
//! appends to the log in memory, and writes the reply: no other thread, no disk and no peer is on its path. Afterwards
//! the shard's *worker* collects what is new, sends it to the peers and hands it to the log thread. Only the few
//! peer messages that keep or find a leader go another way, by the `control` thread.
//!
//! Which shards a node holds can change while it runs. Each node keeps a copy of the placement on its disk, and its
//! `reconciler` acts on it. Before all that, `startup` makes the node a member of a cluster.
//!
//! No connection reaches a client thread or a worker until the `sender` knows whose it is.

mod client;
mod clock;
mod commands;
mod lifecycle;
mod memory;
mod net;
mod observe;
mod peer;
mod replication;
mod state;
mod storage;
mod threads;

pub use lifecycle::{Error, Inspection, Options, Origin, inspect, serve};
pub use memory::Allocator;
pub use net::security::Security;
pub use peer::run_watchdog;
pub use state::MAX_WORKERS;
pub use storage::backup;

//! The sockets, threads and files of an edkv node, around the decisions of [`edkv_core`].
//!
//! ```text
//!  clients ──▶ client threads ──▶ ┌────────┐ ◀──▶ lanes ◀──▶ peers
//!              (`crew`, `clients`,│ shards │      (`lane`,   (`peers`)
//!               `session`)        └────────┘        │ ▲
//!                                      ▲            ▼ │
//!                        checkpoint thread ◀── log thread ──▶ disk
//!                                    (both in `storage`)
//! ```
//!
//! Each shard sits behind a lock of its own (`node`). The thread that reads a put takes that lock, changes the keys,
//! appends to the log in memory, and writes the reply: no other thread, no disk and no peer is on its path. Afterwards
//! the shard's *lane* collects what is new, sends it to the peers and hands it to the log thread. Only the few
//! letters that keep or find a leader go another way, by the `express` thread.
//!
//! Which shards a node holds can change while it runs. Each node keeps a copy of the placement on its disk, and its
//! `steward` acts on it. Before all that, `startup` makes the node a member of a cluster.
//!
//! No connection reaches a client thread or a lane until the `door` knows whose it is.

mod audit;
pub mod backup;
mod buffer;
mod clients;
mod clock;
mod crew;
mod disk_space;
mod door;
mod express;
mod http;
mod inspect;
mod lane;
mod memory;
mod metrics;
mod node;
mod pacing;
pub mod peers;
mod security;
mod serve;
mod session;
mod shard_lock;
mod startup;
mod steward;
mod stopping;
mod storage;
mod threads;

pub use inspect::{Inspection, inspect};
pub use memory::Allocator;
pub use security::Security;
pub use serve::{Error, MAX_LANES, Options, serve};
pub use startup::Origin;

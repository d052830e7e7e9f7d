//! Everything that an edkv node decides. There are no sockets, threads, clocks or files here, and a lint keeps them out.
//!
//! Each part is given the time and its inputs, and returns what should be sent and stored. `edkv-server` carries that
//! out on a real machine, and `edkv-sim` on a simulated one.
//!
//! | Module | What it decides |
//! |---|---|
//! | [`replica`] | All about one replica of one shard: it joins `ed-raft`, `edkv-store` and `edkv-log`. |
//! | [`flow`] | How fast a leader takes writes, and how fast it sends them. |
//! | [`rebalance`] | Which replicas a node holds. |
//! | [`bootstrap`] | How a node becomes a member of a cluster. |
//! | [`recovery`] | How a shard with no quorum starts again. |
//! | [`stopping`] | When a node that was told to stop may exit. |

pub mod bootstrap;
pub mod flow;
pub mod frame;
pub mod framing;
pub mod rebalance;
pub mod recovery;
pub mod replica;
pub mod stopping;

pub use frame::Frame;

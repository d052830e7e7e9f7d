//! A whole edkv cluster on one Linux machine, with fault injection.
//!
//! Every [`Node`] of a [`Cluster`] is a real `edkv serve` process, which knows nothing of the lab. Faults are injected
//! from outside: by signals, through the node's files, through a preloaded library, and through a [`Relay`] that
//! listens at the node's peer address and simulates the [`Network`] between zones. A [`Wire`] can take the relay's
//! place, and delay and drop real packets.
//!
//! ```no_run
//! use edkv_lab::{Cluster, Options};
//!
//! let cluster = Cluster::start(Options { shards: 8, ..Options::new("target/release/edkv") })?;
//! cluster.wait_ready()?;
//!
//! let leader = cluster.wait_for_leader(0)?;
//! cluster.change_network(|network| network.isolate(&[leader.id()]));
//! leader.kill();
//! leader.wipe_disk()?;
//! cluster.heal();
//! leader.start()?;
//! cluster.wait_ready()?;
//! # anyhow::Ok(())
//! ```
//!
//! Every call blocks and takes `&self`, so one thread can inject faults while other threads observe.

mod addresses;
mod admin;
mod cluster;
mod connection;
mod fixture;
mod impairment;
mod network;
mod node;
mod options;
mod reaper;
mod regions;
mod relay;
mod secrets;
mod wait;
mod wire;

pub use addresses::Addresses;
pub use cluster::Cluster;
pub use connection::Connection;
pub use impairment::Impairment;
pub use network::{Congestion, LinkLimit, Network};
pub use node::{Build, DiskFile, Flushes, Metrics, Node, Slowness, State, Usage};
pub use options::{LANES_VARIABLE, Options, PRETEND_VARIABLE, Previous, Rtt, Threads};
pub use regions::Wan;
pub use relay::{Relay, Route, serve_relay};
pub use secrets::{Authority, Issued, Secrets};
pub use wait::{PATIENCE, wait_for, wait_until};
pub use wire::{NoWire, Wire, WireFlags, hold_namespace};

//! An async client for edkv.
//!
//! A [`Client`] is shared and long-lived. Before acting on a value, read the value [`durably`](Client::durably):
//!
//! ```no_run
//! # use edkv_client::{Client, Error, Options};
//! # async fn bill(charge: fn(Option<Vec<u8>>)) -> Result<(), Error> {
//! let cluster_id = Some("5f0c2a9e41d7b683".to_owned()); // from `edkv init`
//! let client = Client::connect_with(["127.0.0.1:7000"], Options { cluster_id, ..Options::default() }).await?;
//! let trip = client.durably(|reads| reads.get("trip:981")).await?;
//! charge(trip.value); // no failover can erase the trip now
//! # Ok(()) }
//! ```
//!
//! Work that also writes needs a [`Scope`]. A scope records what the work read and wrote, so that one
//! [`sync`](Scope::sync) makes all of that durable.
//!
//! The traits [`ReadCommands`] and [`WriteCommands`] add conditional puts, sorted sets and positions to clients and
//! scopes alike. A [`Feed`] follows the durable changes of every shard.
//!
//! # The path of a call
//!
//! `client` encodes a `call` and passes the call to the `router`, which appends it to the shard's queue. The `driver`
//! runs one task for each connection. That task takes the queued calls, sends them in one write, and passes the replies
//! back to the router. The router does no I/O and makes every decision: where to send, when to resend, and when to give
//! up.

mod answer;
mod call;
mod client;
mod commands;
mod connection;
mod driver;
mod durably;
mod error;
mod feed;
mod ids;
mod options;
mod owners;
mod publisher;
mod replicas;
mod router;
mod scope;
mod seeds;
mod zones;

pub use answer::{Answer, Fate, Pending, Response};
pub use client::{Client, Put};
pub use commands::{Command, Nearby, Position, ReadCommands, WriteCommands};
pub use connection::{Connection, connect_as_operator, link_connections};
pub use durably::Reads;
pub use edkv_secure::{Authorities, Connector, Credentials, Password};
pub use edkv_wire::resp::Reply;
pub use edkv_wire::{ErrorReply, FeedId, Loss, NodeInfo, Receipt, ShardInfo};
pub use error::{Cause, Error, Lost, Operation};
pub use feed::{
    BadPosition, Change, Edit, EntryFields, EntryId, Event, Feed, FeedFilter, FeedPosition, Record, ShardCopy, Value,
};
pub use options::Options;
pub use replicas::Replicas;
pub use scope::Scope;
pub use zones::Zones;

/// Compiles the guide's Rust recipes.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/guide/recipes.md")]
struct Recipes;

//! The two ways of putting a request on the wire.
//!
//! Each generator thread has a [`Driver`] of its own. Either kind keeps billing on connections apart from those that
//! write, as a separate service would be. Every call ends by itself, soon after the timeout at the latest.

mod client;
mod connection;
mod node_pool;
mod plain;
mod pool;

use std::borrow::Cow;
use std::time::Instant;

use edkv_wire::ErrorReply;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use self::client::Batching;
pub(crate) use self::plain::Plain;
use crate::load::{Key, Load, Workload};

/// The most threads that are started unasked.
const MAX_DEFAULT_GENERATORS: usize = 12;
/// One thread could send Kestrel's load through `edkv-client`, but on one connection to each node, which would flatter
/// the servers. So such a load is spread over this many.
const SEVERAL_CLIENTS: usize = 4;

/// A way to talk to the servers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DriverKind {
    /// edkv's own client, which batches what is in flight
    Client,
    /// SET and GET on many connections, each with one request in flight
    Plain,
}

impl DriverKind {
    pub(crate) fn description(self) -> &'static str {
        match self {
            DriverKind::Client => "through edkv-client",
            DriverKind::Plain => "over plain connections",
        }
    }

    /// How many threads send `rate` requests a second with time to spare, and keep up in the surges of `workload`.
    pub(crate) fn generators_for(self, rate: f64, workload: &Workload) -> usize {
        let taking = |each: f64| (rate / each).ceil() as usize;
        let needed = match self {
            // A durable put takes a task, and a connection for its shard alone, so few share a packet.
            DriverKind::Client if workload.durable => taking(80_000.0),
            DriverKind::Client => taking(400_000.0).max(taking(80_000.0).min(SEVERAL_CLIENTS)),
            DriverKind::Plain => taking(38_000.0).max(taking(52_000.0 / workload.surge_factor())),
        };
        needed.clamp(1, MAX_DEFAULT_GENERATORS)
    }

    /// A thread that sends this many a second is seldom idle. If it slept, it would spend its few rests on being woken,
    /// and have nothing left for catching up.
    pub(crate) fn busy_poll_rate(self) -> f64 {
        match self {
            DriverKind::Client => 150_000.0,
            DriverKind::Plain => 20_000.0,
        }
    }
}

/// Why a request got no answer.
#[derive(Debug)]
pub(crate) struct Miss {
    /// A word or two. Misses are counted by it.
    pub(crate) reason: Cow<'static, str>,
    /// Whether a put may have been applied, or may yet be.
    pub(crate) may_apply: bool,
}

impl Miss {
    pub(crate) fn refused(reason: &'static str) -> Self {
        Self { reason: reason.into(), may_apply: false }
    }

    pub(crate) fn unknown(reason: &'static str) -> Self {
        Self { reason: reason.into(), may_apply: true }
    }
}

impl From<&ErrorReply> for Miss {
    fn from(error: &ErrorReply) -> Self {
        let kind = error.to_string().split(' ').take(1).collect::<String>();
        Self { reason: kind.into(), may_apply: !error.is_refusal() }
    }
}

/// Takes the outcome of a request, with the time at which the generator got round to it.
pub(crate) trait Done<T>: FnOnce(Instant, Result<T, Miss>) + 'static {}
impl<T, F: FnOnce(Instant, Result<T, Miss>) + 'static> Done<T> for F {}

/// Every request takes as much memory as the largest future here, so all but the leanest are boxed.
pub(crate) enum Driver {
    Client(Batching),
    Plain(Plain),
}

impl Driver {
    pub(crate) async fn connect(load: &Load) -> anyhow::Result<Self> {
        Ok(match load.driver {
            DriverKind::Client => Self::Client(Batching::connect(load).await?),
            DriverKind::Plain => Self::Plain(Plain::connect(load).await),
        })
    }

    pub(crate) async fn put(&self, key: &Key, value: Vec<u8>, durable: bool) -> Result<(), Miss> {
        match self {
            Self::Client(client) => client.put(key, value, durable).await,
            Self::Plain(plain) => outcome_of(|done| plain.put(key, &value, durable, done)).await,
        }
    }

    pub(crate) async fn get(&self, key: &Key) -> Result<Option<Vec<u8>>, Miss> {
        match self {
            Self::Client(client) => client.get(key).await,
            Self::Plain(plain) => outcome_of(|done| plain.get(key, done)).await,
        }
    }

    /// Returns what the get returned, once that is durable. It calls `between` the two.
    pub(crate) async fn get_and_sync(&self, key: &Key, between: impl Fn() + 'static) -> Result<Option<Vec<u8>>, Miss> {
        match self {
            Self::Client(client) => Box::pin(client.get_and_sync(key, between)).await,
            Self::Plain(plain) => outcome_of(|done| plain.get_and_sync(key, between, done)).await,
        }
    }
}

/// Starts a request, and waits for its outcome.
async fn outcome_of<T: 'static>(start: impl FnOnce(Box<dyn Done<T>>)) -> Result<T, Miss> {
    let (sender, outcome) = oneshot::channel();
    start(Box::new(|_, outcome| drop(sender.send(outcome))));
    outcome.await.expect("every request ends")
}

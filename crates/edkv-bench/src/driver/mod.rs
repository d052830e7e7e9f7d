//! The two ways of putting a request on the wire.
//!
//! Each generator thread has a [`Driver`] of its own. Either kind keeps billing on connections apart from those that
//! write, as a separate service would be. Every call ends by itself, soon after the timeout at the latest.

mod client;
mod connection;
mod plain;
mod pool;

use std::borrow::Cow;

use edkv_wire::ErrorReply;
use serde::{Deserialize, Serialize};

use self::client::Batching;
use self::plain::Plain;
use crate::load::{Key, Load};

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

    /// The requests a second that one thread sends with time to spare.
    pub(crate) fn easy_rate(self) -> f64 {
        match self {
            DriverKind::Client => 80_000.0,
            DriverKind::Plain => 40_000.0,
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

/// Every request's task is as large as the largest future here, so all but the leanest are boxed.
pub(crate) enum Driver {
    Client(Batching),
    Plain(Box<Plain>),
}

impl Driver {
    pub(crate) async fn connect(load: &Load) -> anyhow::Result<Self> {
        Ok(match load.driver {
            DriverKind::Client => Self::Client(Batching::connect(load).await?),
            DriverKind::Plain => Self::Plain(Box::new(Plain::connect(load).await)),
        })
    }

    pub(crate) async fn put(&self, key: &Key, value: &[u8], durable: bool) -> Result<(), Miss> {
        match self {
            Self::Client(client) => client.put(key, value, durable).await,
            Self::Plain(plain) => Box::pin(plain.put(key, value, durable)).await,
        }
    }

    pub(crate) async fn get(&self, key: &Key) -> Result<Option<Vec<u8>>, Miss> {
        match self {
            Self::Client(client) => client.get(key).await,
            Self::Plain(plain) => Box::pin(plain.get(key)).await,
        }
    }

    /// Returns what the get returned, once that is durable.
    pub(crate) async fn get_and_sync(&self, key: &Key) -> Result<Option<Vec<u8>>, Miss> {
        match self {
            Self::Client(client) => Box::pin(client.get_and_sync(key)).await,
            Self::Plain(plain) => Box::pin(plain.get_and_sync(key)).await,
        }
    }
}

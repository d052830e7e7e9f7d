//! [`Client::replicas_in`]: reading from the replicas in the caller's own zone.
//!
//! These reads need no order and are safe to repeat, so they bypass the router. Each borrows a plain connection.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use edkv_wire::resp::encode_request;
use edkv_wire::{ErrorReply, MAX_REQUEST_BYTES, Receipt};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, oneshot};

use crate::call::{Access, Decoded, Outcome, Request, Shape};
use crate::commands::{self, Command, ReadCommands};
use crate::driver::within;
use crate::{Answer, Client, Connection, Error, Pending, Response};

/// The most connections to one node's `replica` address.
const MAX_CONNECTIONS: usize = 32;
/// How many times `suspect_after` a read waits for a replica.
const PATIENCE: u32 = 4;
/// How long a replica that has not answered gets no more reads.
const SHUNNED_FOR: Duration = Duration::from_secs(1);

/// Reads from the replicas in one zone. Every value is durable, and at most the cluster's `replica_max_age` old.
///
/// If the zone has no such replica, the shard's leader is read [durably](Client::durably). A later read may show an
/// older value than an earlier one did, unless it is given that one's receipt.
#[derive(Clone)]
pub struct Replicas {
    client: Client,
    zone: Arc<str>,
    /// The latest of each shard and history.
    after: Arc<BTreeMap<(u32, u64), Receipt>>,
}

/// A client's connections to `replica` addresses.
pub(crate) struct Pools {
    pub(crate) runtime: Handle,
    by_address: Mutex<HashMap<String, Arc<Pool>>>,
}

struct Pool {
    turns: Semaphore,
    /// Each with the cluster id that its node was found to know.
    idle: Mutex<Vec<(Connection, Option<String>)>>,
    failed_at: Mutex<Option<Instant>>,
}

impl Client {
    /// Returns a handle for reads from the replicas in `zone`, which should be the caller's own.
    pub fn replicas_in(&self, zone: &str) -> Replicas {
        Replicas { client: self.clone(), zone: zone.into(), after: Arc::default() }
    }
}

impl Replicas {
    /// Returns a handle whose reads also show the write or read behind `receipt`, unless a failover has erased that.
    pub fn after(&self, receipt: Receipt) -> Self {
        let mut later = self.clone();
        let known = Arc::make_mut(&mut later.after).entry((receipt.shard, receipt.history)).or_insert(receipt);
        *known = receipt.max(*known);
        later
    }

    /// Reads a value.
    pub fn get(&self, key: impl AsRef<[u8]>) -> Pending<Answer<Option<Vec<u8>>>> {
        self.run(Command { request: Ok(commands::get(key.as_ref(), false)), convert: Response::stored_value })
    }

    /// `None` if the leader must be read instead.
    async fn read_in_zone(&self, shard: u32, request: &Request) -> Option<Outcome> {
        // The client's map is older than a split, so it cannot tell which receipt is this key's.
        if self.after.last_key_value().is_some_and(|(_, last)| !self.client.knows(last.shard)) {
            return None;
        }
        let node = self.client.holder_in(shard, &self.zone).filter(|_| request.bytes.len() <= MAX_REQUEST_BYTES)?;
        let address = node.replica.as_deref()?;
        let pool = self.client.pools().of(address);
        let _turn = pool.turns.acquire().await.ok()?;
        if pool.failed_at.lock().is_some_and(|at| at.elapsed() < SHUNNED_FOR) {
            return None;
        }
        let exchange = self.exchange(&pool, address, self.after.values().find(|it| it.shard == shard), request);
        // A receipt with another history may cover more shards than its own, as that of a sync across a split does.
        let is_enough = |read: Receipt| read.shard == shard && self.after.values().all(|it| it.history == read.history);
        match within(self.client.options().suspect_after * PATIENCE, exchange).await {
            Ok(Ok(value)) if value.receipt.is_none_or(is_enough) => Some(Ok(Response { value, node })),
            Ok(_) => None,
            Err(_) => {
                (*pool.failed_at.lock(), *pool.idle.lock()) = (Some(Instant::now()), Vec::new());
                None
            }
        }
    }

    async fn exchange(
        &self,
        pool: &Pool,
        address: &str,
        after: Option<&Receipt>,
        request: &Request,
    ) -> io::Result<Result<Decoded, ErrorReply>> {
        // Since the dial, the client may have heard of a recovery that gave the node up.
        let (id, mut before) = (self.client.cluster_id(), Vec::new());
        let idle = pool.idle.lock().pop().filter(|(_, known)| *known == id);
        before.extend(idle.is_none().then(|| ["ED.HOLD".to_owned(), "0".to_owned()]));
        before.extend(after.map(|receipt| ["ED.AFTER".to_owned(), receipt.to_string()]));
        let mut connection = if let Some((idle, _)) = idle { idle } else { self.client.connection_to(address).await? };

        let mut bytes = Vec::new();
        before.iter().for_each(|command| encode_request(&mut bytes, command));
        bytes.extend(&request.bytes);
        after.inspect(|_| encode_request(&mut bytes, &["ED.AFTER"]));
        let is_prepared = connection.pipeline(&bytes, before.len()).await?.iter().all(|it| it.as_str() == Some("OK"));
        if !is_prepared {
            return Err(io::Error::other("the node refused ED.HOLD or ED.AFTER"));
        }
        let reply = connection.read_reply(request.shape).await?;
        if after.is_some() {
            _ = connection.read_reply(Shape::Any).await?;
        }
        pool.idle.lock().push((connection, id));
        Ok(reply)
    }

    async fn read_from_leader(&self, request: &Request) -> Result<Response<Decoded>, Error> {
        self.client.durably(|reads| reads.run(Command { request: Ok(request.clone()), convert: Some })).await
    }
}

impl ReadCommands for Replicas {
    fn run<T>(&self, Command { request, convert }: Command<T>) -> Pending<T> {
        request.map_or_else(Pending::failed, |request| {
            let (replicas, shard, (caller, outcome)) =
                (self.clone(), self.client.shard_of(request.key()), oneshot::channel());
            self.client.pools().runtime.spawn(async move {
                let _ = caller.send(match replicas.read_in_zone(shard, &request).await {
                    Some(outcome) => outcome,
                    None => replicas.read_from_leader(&request).await,
                });
            });
            Pending { outcome, convert, shard, access: Access::Read, write: None, observer: None }
        })
    }
}

impl Pools {
    /// The reads will run on the current runtime.
    pub(crate) fn new() -> Self {
        Self { runtime: Handle::current(), by_address: Mutex::default() }
    }

    fn of(&self, address: &str) -> Arc<Pool> {
        let empty =
            || Pool { turns: Semaphore::new(MAX_CONNECTIONS), idle: Mutex::default(), failed_at: Mutex::default() };
        self.by_address.lock().entry(address.to_owned()).or_insert_with(|| empty().into()).clone()
    }
}

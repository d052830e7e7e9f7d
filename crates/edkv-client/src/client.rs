//! [`Client`], the shared, long-lived handle, and its commands.

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use edkv_wire::resp::Reply;
use edkv_wire::{NodeInfo, Receipt, ShardInfo, SlotMap};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::answer::Convert;
use crate::call::{Access, Call, CallKind, Outcome, Request, Shape};
use crate::commands::{self, Command, ReadCommands, WriteCommands};
use crate::publisher::Publisher;
use crate::replicas::Pools;
use crate::router::{Cluster, MAX_WAITING_LINKS, Map, Router, WriteId};
use crate::scope::Ticket;
use crate::{Answer, Connection, Error, Fate, Options, Pending, Response, Scope, Zones, driver, seeds, zones};

/// How long a receipt's shard may be missing from the map before the leaders are asked, and how often the client looks.
const NEW_SHARD_WAIT: (Duration, Duration) = (Duration::from_secs(1), Duration::from_millis(2));

/// A client of one cluster. Clones share connections, and may be used from any task or thread.
///
/// A call starts when it is made, so calls made before any is awaited are pipelined. Calls on one key take effect in
/// the order in which they were made, except that durable calls use separate connections and are not ordered with the
/// others. But no write lands before an earlier write to its key whose future has been dropped.
#[derive(Clone)]
pub struct Client(Arc<Shared>);

struct Shared {
    router: Arc<Mutex<Router>>,
    /// The `TIMEOUT` argument of a sync or fate. Kept below `reply_timeout`, so that a healthy node never seems silent.
    sync_timeout_ms: String,
    seeds: Vec<String>,
    options: Options,
    pools: Pools,
    publisher: OnceLock<Publisher>,
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.router.lock().retire();
    }
}

/// The options of a put, or of a write to a sorted set.
#[derive(Clone, Copy, Debug, Default)]
pub struct Put {
    /// Delete the key, or each member that is written, after this long, rounded up to a millisecond.
    pub ttl: Option<Duration>,
    // Off by default. Gains an answer that no failover can erase, without a separate sync. Off because it waits for a
    // majority: at 150,000 puts a second, put p99 was 14.6 ms against 0.42. Turn it on for a single write that must be
    // safe before the caller goes on. See "Latency against load" in journal/113-earlier-figures.md.
    /// Answer only once the write is durable.
    pub durable: bool,
}

impl Client {
    /// Connects with the default [`Options`], and so to the cluster of whichever seed answers first. A service should give
    /// [`Options::cluster_id`] to [`connect_with`](Self::connect_with).
    pub async fn connect(seeds: impl IntoIterator<Item = impl Into<String>>) -> Result<Self, Error> {
        Self::connect_with(seeds, Options::default()).await
    }

    /// Fetches the cluster's layout from the first of `seeds` (`host:port`) to answer. Other nodes are dialled on
    /// demand, and the seeds are queried again if no known node can serve a call. The client's tasks run on the current
    /// runtime.
    pub async fn connect_with(
        seeds: impl IntoIterator<Item = impl Into<String>>,
        options: Options,
    ) -> Result<Self, Error> {
        let (options, seeds): (_, Vec<_>) = (options.capped(), seeds.into_iter().map(Into::into).collect());
        let map = seeds::first_map(&seeds, &options).await?;
        Ok(Self::with_map(map, seeds, options))
    }

    /// A client of the same cluster that shares no connection with this one, so that slow replies hold up no other call.
    pub(crate) fn unshared(&self) -> Self {
        let map = self.0.router.lock().map().clone();
        Self::with_map(map, self.0.seeds.clone(), self.0.options.clone())
    }

    fn with_map(map: Map, seeds: Vec<String>, options: Options) -> Self {
        let shared = Shared {
            sync_timeout_ms: options.timeout.min(options.reply_timeout / 2).as_millis().max(1).to_string(),
            router: Arc::new(Mutex::new(Router::new(map, options.clone(), MAX_WAITING_LINKS))),
            seeds: seeds.clone(),
            pools: Pools::new(),
            publisher: OnceLock::new(),
            options,
        };
        driver::spawn(shared.router.clone(), seeds, shared.options.credentials.clone());
        Self(Arc::new(shared))
    }

    /// Opens a separate connection to the node that advertises `address`, with this client's credentials and dial
    /// mapping. Fails if the node does not know this client's [cluster id](Self::cluster_id).
    pub async fn connection_to(&self, address: &str) -> io::Result<Connection> {
        let mut connection = self.connection_to_any_cluster(address).await?;
        let (ids, ours) = (connection.cluster_ids().await?, self.0.router.lock().map().cluster.id());
        Cluster::named(ours).accept(&ids).map_err(io::Error::other)?;
        Ok(connection)
    }

    /// Like [`connection_to`](Self::connection_to), to ask whoever is at `address` who it is.
    pub async fn connection_to_any_cluster(&self, address: &str) -> io::Result<Connection> {
        let Options { dial, credentials, .. } = &self.0.options;
        Connection::open_by(address, &dial(address), credentials).await
    }

    /// A separate connection that is opened and checked as the router's own are.
    pub(crate) async fn greeted_connection_to(&self, address: &str) -> io::Result<Connection> {
        let mut connection = self.connection_to_any_cluster(address).await?;
        let ids = connection.greet().await?.cluster_ids;
        self.0.router.lock().accept_ids(&ids).map_err(io::Error::other)?;
        Ok(connection)
    }

    /// Returns a new scope, for one unit of work.
    pub fn scope(&self) -> Scope {
        Scope::new(self.clone())
    }

    /// Stores a value, and answers before the put is durable.
    pub fn put(&self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Pending<Answer<()>> {
        self.put_with(key, value, Put::default())
    }

    /// Stores a value, with options.
    pub fn put_with(&self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>, options: Put) -> Pending<Answer<()>> {
        self.start(commands::put(key.as_ref(), value.as_ref(), options), None, Response::receipt_only)
    }

    /// Reads a value, which may not be durable yet.
    pub fn get(&self, key: impl AsRef<[u8]>) -> Pending<Answer<Option<Vec<u8>>>> {
        self.start(commands::get(key.as_ref(), false), None, Response::stored_value)
    }

    /// Reads a value, and answers once that value is durable.
    pub fn get_durable(&self, key: impl AsRef<[u8]>) -> Pending<Answer<Option<Vec<u8>>>> {
        self.start(commands::get(key.as_ref(), true), None, Response::stored_value)
    }

    /// Deletes a key, and returns whether the key existed.
    pub fn del(&self, key: impl AsRef<[u8]>) -> Pending<Answer<bool>> {
        self.start(commands::del(key.as_ref(), false), None, Response::existed)
    }

    /// Deletes a key, and answers once the delete is durable.
    pub fn del_durable(&self, key: impl AsRef<[u8]>) -> Pending<Answer<bool>> {
        self.start(commands::del(key.as_ref(), true), None, Response::existed)
    }

    /// Returns a receipt for the current state of `key`'s shard. Await the mark before the work that a later sync must
    /// cover.
    pub fn mark(&self, key: impl AsRef<[u8]>) -> Pending<Answer<()>> {
        self.start(commands::mark(key.as_ref()), None, Response::receipt_only)
    }

    /// Waits until every write that the receipt's shard has acknowledged, to any client, is durable. Returns the
    /// receipt to start the next sync from.
    ///
    /// Fails with [`Error::Lost`] if the epoch of `from`, or a later one, ended cut (lost acknowledged writes).
    pub fn sync(&self, from: Receipt) -> Pending<Answer<()>> {
        self.sync_since(from, Instant::now())
    }

    /// Syncs `key`'s shard from the start of its history, and so fails if the shard has ever had a cut.
    pub fn sync_whole_history(&self, key: impl AsRef<[u8]>) -> Pending<Answer<()>> {
        let args = [b"ED.SYNC", key.as_ref(), b"TIMEOUT", self.0.sync_timeout_ms.as_bytes()];
        self.start(Request::new(&args, Shape::Receipt, Access::Shard).waiting(true), None, Response::receipt_only)
    }

    /// Returns whether one receipt is durable or lost. Waits while the receipt is still speculative.
    pub fn fate(&self, receipt: Receipt) -> Pending<Response<Fate>> {
        self.fate_since(receipt, Instant::now())
    }

    /// Sends any other command whose first argument is a key, such as `INCRBY`. The command is treated as a write. It
    /// shares a connection with other calls, so it must not block or change the connection's state. For a
    /// receipt, use [`Scope::command`], or [`query`](ReadCommands::query) if the command only reads.
    pub fn command(&self, name: &str, key: impl AsRef<[u8]>, rest: &[&[u8]]) -> Pending<Response<Reply>> {
        self.start(commands::any(name, key.as_ref(), rest, Shape::Any, Access::Write), None, Response::reply)
    }

    /// How many shards the client knows of. A split adds one.
    pub fn shard_count(&self) -> u32 {
        self.slots().shard_count()
    }

    pub(crate) fn slots(&self) -> SlotMap {
        self.0.router.lock().map().slots.clone()
    }

    /// The latest id that the client has for its cluster, as [`Options::cluster_id`] takes it.
    pub fn cluster_id(&self) -> Option<String> {
        self.0.router.lock().map().cluster.id().map(|id| format!("{id:016x}"))
    }

    /// The id that [`Options::cluster_id`] gave, if any.
    pub fn named_cluster_id(&self) -> Option<&str> {
        self.0.options.cluster_id.as_deref()
    }

    /// What the chosen seed gave for `ED.ID`: the id that its nodes share, which a recovery of shards leaves as it is.
    pub fn seed_cluster_id(&self) -> Option<u64> {
        self.0.router.lock().map().described_by
    }

    /// The shard that holds `key`.
    pub fn shard_of(&self, key: impl AsRef<[u8]>) -> u32 {
        self.slots().shard_of_key(key)
    }

    /// Returns a key that hashes to `shard`, or `None` if there is no such shard.
    pub fn key_for_shard(&self, shard: u32) -> Option<&str> {
        let slots = self.slots();
        slots.shards().contains(&shard).then(|| slots.key_for(shard))
    }

    /// Every shard, with its home zone and its last known leader.
    pub fn shards(&self) -> Vec<ShardInfo> {
        self.0.router.lock().map().shards()
    }

    /// Every node that the client knows of.
    pub fn nodes(&self) -> Vec<NodeInfo> {
        self.0.router.lock().map().nodes()
    }

    /// Asks a node of each zone which zones lead the slots now. Each call opens connections, so keep the answer, and ask
    /// again about once a second. Fails with [`Error::Connect`] if no node answers.
    pub async fn zones(&self) -> Result<Zones, Error> {
        zones::fetch(self, &self.0.seeds).await
    }

    /// A sync whose `timeout` has run since `began`.
    pub(crate) fn sync_since(&self, from: Receipt, began: Instant) -> Pending<Answer<()>> {
        // A split that the map lacks may have given the call's key to a new shard.
        let known = self.0.router.lock().map().shard_count() as u32;
        let is_of_another = move |next: Receipt| next.shard != from.shard && next.shard < known;
        self.ask_about(from, b"ED.SYNC", Shape::Receipt, Response::receipt_only, began).observed_by(move |outcome| {
            let is_wrong = outcome.as_ref().is_ok_and(|it| it.value.receipt.is_some_and(is_of_another));
            if is_wrong { Err(Error::malformed(from.shard, Access::Shard)) } else { Ok(()) }
        })
    }

    /// A fate query whose `timeout` has run since `began`.
    pub(crate) fn fate_since(&self, receipt: Receipt, began: Instant) -> Pending<Response<Fate>> {
        self.ask_about(receipt, b"ED.FATE", Shape::Fate, Response::fate, began)
    }

    fn ask_about<T>(
        &self,
        receipt: Receipt,
        name: &'static [u8],
        shape: Shape,
        convert: Convert<T>,
        began: Instant,
    ) -> Pending<T> {
        if self.knows(receipt.shard) || receipt.shard >= edkv_wire::SLOTS.into() {
            return self.ask_known_shard(receipt, name, shape, convert, began);
        }
        let (client, (caller, outcome)) = (self.clone(), oneshot::channel());
        self.pools().runtime.spawn(async move {
            _ = caller.send(match client.look_for(receipt.shard, began).await {
                Ok(()) => client.ask_known_shard(receipt, name, shape, Some, began).await,
                Err(error) => Err(error),
            });
        });
        Pending { outcome, convert, shard: receipt.shard, access: Access::Shard, write: None, observer: None }
    }

    /// Whether the map has `shard`, and no recovery can have given that number to other slots.
    pub(crate) fn knows(&self, shard: u32) -> bool {
        let router = self.0.router.lock();
        (shard as usize) < router.map().shard_count() && !router.may_misnumber()
    }

    /// Waits for a shard that the client does not [know](Self::knows), since a split may have made it. Any node's list may be old, so only the
    /// leaders can show that there is no such shard.
    pub(crate) async fn look_for(&self, shard: u32, began: Instant) -> Result<(), Error> {
        if shard >= edkv_wire::SLOTS.into() {
            return Err(Error::no_such_shard(shard));
        }
        let listed = async {
            while !self.knows(shard) {
                if Instant::now() >= self.deadline(began) {
                    return Err(Error::Unavailable { shard, cause: crate::Cause::NoLeader });
                }
                self.0.router.lock().look_for_new_shards(None, Instant::now());
                tokio::time::sleep(NEW_SHARD_WAIT.1).await;
            }
            Ok(())
        };
        let is_disproved = async {
            tokio::time::sleep(NEW_SHARD_WAIT.0).await;
            self.last_shard().await.is_ok_and(|last| last < shard)
        };
        tokio::select! {
            outcome = listed => outcome,
            true = is_disproved => Err(Error::no_such_shard(shard)),
        }
    }

    fn ask_known_shard<T>(
        &self,
        receipt: Receipt,
        name: &[u8],
        shape: Shape,
        convert: Convert<T>,
        began: Instant,
    ) -> Pending<T> {
        let Some(key) = self.key_for_shard(receipt.shard) else {
            return Pending::failed(Error::no_such_shard(receipt.shard));
        };
        let text = receipt.text();
        let args = [name, key.as_bytes(), text.as_bytes(), b"TIMEOUT", self.0.sync_timeout_ms.as_bytes()];
        self.start_since(Request::new(&args, shape, Access::Shard).waiting(true), None, convert, Some(began))
    }

    pub(crate) fn start<T>(&self, request: Request, ticket: Option<Ticket>, convert: Convert<T>) -> Pending<T> {
        if request.is_message {
            return self.0.publisher.get_or_init(|| Publisher::beside(self)).start(self, request, ticket, convert);
        }
        self.start_since(request, ticket, convert, None)
    }

    fn start_since<T>(
        &self,
        request: Request,
        ticket: Option<Ticket>,
        convert: Convert<T>,
        began: Option<Instant>,
    ) -> Pending<T> {
        let (access, (caller, outcome)) = (request.access, oneshot::channel());
        let (shard, write) = self.submit(request, caller, ticket, began);
        let write = write.map(|write| (self.0.router.clone(), write));
        Pending { outcome, convert, shard, access, write, observer: None }
    }

    /// Gives a call to the router. Returns its shard, and its id if it is a write.
    #[inline]
    pub(crate) fn submit(
        &self,
        request: Request,
        caller: oneshot::Sender<Outcome>,
        ticket: Option<Ticket>,
        began: Option<Instant>,
    ) -> (u32, Option<WriteId>) {
        let now = Instant::now();
        let deadline = self.deadline(began.unwrap_or(now));
        let mut router = self.0.router.lock();
        let shard = router.map().slots.shard_of(request.slot);
        (shard, router.submit(Call::new(request, shard, deadline, caller, ticket), now))
    }

    /// See [`Router::is_busy_at`].
    pub(crate) fn is_busy_at(&self, slot: u16, kind: CallKind) -> bool {
        self.0.router.lock().is_busy_at(slot, kind)
    }

    /// The node in `zone` that has a replica of `shard`.
    pub(crate) fn holder_in(&self, shard: u32, zone: &str) -> Option<Arc<NodeInfo>> {
        self.0.router.lock().map().holder_in(shard, zone).cloned()
    }

    /// The address that a call for `shard` would be sent to now.
    pub(crate) fn leader_address(&self, shard: u32) -> Option<String> {
        self.0.router.lock().map().leader_address(shard).map(str::to_owned)
    }

    /// See [`Router::ask_follower_of`].
    pub(crate) fn ask_follower_of(&self, shard: u32, is_for_whole_map: bool) {
        self.0.router.lock().ask_follower_of(shard, is_for_whole_map, Instant::now());
    }

    pub(crate) fn pools(&self) -> &Pools {
        &self.0.pools
    }

    pub(crate) fn options(&self) -> &Options {
        &self.0.options
    }

    pub(crate) fn deadline(&self, began: Instant) -> Instant {
        began + self.0.options.timeout
    }
}

impl ReadCommands for Client {
    fn run<T>(&self, command: Command<T>) -> Pending<T> {
        command.request.map_or_else(Pending::failed, |request| self.start(request, None, command.convert))
    }
}

impl WriteCommands for Client {}

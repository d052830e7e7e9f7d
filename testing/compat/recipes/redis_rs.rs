//! A durable read (read, sync, then act) with redis-rs (features `cluster-async` and `tokio-rustls-comp`).

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::{Duration, Instant};

use redis::aio::{ConnectionLike, MultiplexedConnection};
use redis::cluster::ClusterClient;
use redis::cluster_async::ClusterConnection;
use redis::cluster_routing::SingleNodeRoutingInfo;
use redis::{Arg, AsyncConnectionConfig, Client, Cmd, ErrorKind, IntoConnectionInfo, Pipeline, RedisConnectionInfo};
use redis::{RedisError, RedisFuture, RedisResult, TlsCertificates, TlsMode, Value, cmd};
use tokio::sync::{Mutex, OnceCell};

/// A node may hold a command for 5 s.
const TIMEOUT: Duration = Duration::from_secs(6);
/// How long to keep trying through a failover, and (below) the pause between two tries.
const PATIENCE: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(50);
/// How long to keep sending a pop. Its id lasts a minute longer.
const POP_PATIENCE: Duration = Duration::from_secs(540);
const POPS: &str = "LPOP RPOP SPOP ZPOPMIN ZPOPMAX LMPOP ZMPOP BLPOP BRPOP BZPOPMIN BZPOPMAX BLMPOP BZMPOP \
    LMOVE RPOPLPUSH BLMOVE BRPOPLPUSH GETDEL HGETDEL";

/// A connection that sends every pipeline as a transaction. A change of leader can fall in the middle of a plain
/// pipeline, and redis-rs then sends all of it again, with the writes that were applied.
///
/// As with Redis, clones share their watches, so a task that uses `WATCH` must `connect` for itself.
#[derive(Clone)]
pub(crate) struct Connection(ClusterConnection, Arc<Mutex<Watcher>>, Arc<Waiter>, Option<Arc<Mutex<Taken>>>);

impl ConnectionLike for Connection {
    fn req_packed_command<'a>(&'a mut self, command: &'a Cmd) -> RedisFuture<'a, Value> {
        if let Some(taken) = self.3.clone().filter(|_| is_named(command, POPS)) {
            return Box::pin(async move { taken.lock().await.pop(&mut self.0, command).await });
        }
        if self.3.is_some() && is_named(command, "EVAL EVALSHA XREADGROUP") {
            return Box::pin(async move { self.0.req_packed_command(&taking_nothing(command)?).await });
        }
        let mut words = words_of(command);
        match (words.next(), words.next()) {
            (Some(name), Some(key)) if name.eq_ignore_ascii_case(b"WATCH") => {
                Box::pin(async move { self.1.lock().await.watch(&mut self.0, key, command).await })
            }
            (Some(name), None) if name.eq_ignore_ascii_case(b"UNWATCH") => Box::pin(async move {
                let node = self.1.lock().await.watching.take();
                let Some(mut node) = node else { return Ok(Value::Okay) };
                node.req_packed_command(command).await
            }),
            _ if awaits_data(command) => Box::pin(self.2.send(command)),
            _ => self.0.req_packed_command(command),
        }
    }

    fn req_packed_commands<'a>(
        &'a mut self,
        pipeline: &'a Pipeline,
        offset: usize,
        count: usize,
    ) -> RedisFuture<'a, Vec<Value>> {
        if self.3.is_some() {
            return Box::pin(async move {
                let mut checked = pipeline.clone();
                checked.clear();
                for command in pipeline.cmd_iter() {
                    checked.add_command(taking_nothing(command)?);
                }
                Self { 3: None, ..self.clone() }.req_packed_commands(&checked, offset, count).await
            });
        }
        // Nothing waits in a transaction.
        let would_not_wait = !pipeline.is_transaction() && pipeline.cmd_iter().any(awaits_data);
        if would_not_wait || pipeline.cmd_iter().any(is_barred_from_transactions) {
            let why = "send WATCH or a blocking command by itself, and use `atomic` for a transaction";
            return Box::pin(async move { Err((ErrorKind::Client, why).into()) });
        }
        if pipeline.is_transaction() {
            return Box::pin(async move {
                let node = self.1.lock().await.watching.take();
                let replies = match node {
                    Some(mut node) => node.req_packed_commands(pipeline, offset, count).await?,
                    None => self.0.req_packed_commands(pipeline, offset, count).await?,
                };
                // redis-rs would hide the error of an `EXEC`, and so whether the transaction may have been applied.
                match replies.last() {
                    Some(Value::ServerError(error)) => Err(error.clone().into()),
                    _ => Ok(replies),
                }
            });
        }
        Box::pin(exec(&mut self.0, pipeline))
    }

    fn get_db(&self) -> i64 {
        self.0.get_db()
    }
}

/// Sends `pipeline` as a transaction. redis-rs's own `query_async` would hide the error of its `EXEC`.
async fn exec(redis: &mut ClusterConnection, pipeline: &Pipeline) -> RedisResult<Vec<Value>> {
    // Skip the replies to `MULTI` and to each queued command.
    match redis.req_packed_commands(pipeline.clone().atomic(), pipeline.len() + 1, 1).await?.pop() {
        Some(Value::Array(replies)) => Ok(replies),
        Some(Value::ServerError(error)) => Err(error.into()),
        _ => Err((ErrorKind::UnexpectedReturnType, "EXEC gave no replies").into()),
    }
}

/// Inside a transaction these fail or end it early, and the other commands are applied all the same.
fn is_barred_from_transactions(command: &Cmd) -> bool {
    let Some(Arg::Simple(name)) = command.args_iter().next() else { return false };
    ["WATCH", "MULTI", "EXEC", "DISCARD"].iter().any(|barred| name.eq_ignore_ascii_case(barred.as_bytes()))
}

/// Refuses a pop, and makes a script read-only.
fn taking_nothing(command: &Cmd) -> RedisResult<Cmd> {
    if is_named(command, POPS) || is_named(command, "XREADGROUP") {
        let why = "`durably` may run its function again, so send each pop by itself, and no XREADGROUP";
        return Err((ErrorKind::Client, why).into());
    } else if !is_named(command, "EVAL EVALSHA") {
        return Ok(command.clone());
    }
    let mut script = cmd(if is_named(command, "EVAL") { "EVAL_RO" } else { "EVALSHA_RO" });
    script.arg(Vec::from_iter(words_of(command).skip(1)));
    Ok(script)
}

fn words_of(command: &Cmd) -> impl Iterator<Item = &[u8]> {
    command.args_iter().map(|arg| if let Arg::Simple(word) = arg { word } else { b"" })
}

fn is_among(words: &str, arg: Arg<&[u8]>) -> bool {
    matches!(arg, Arg::Simple(arg) if words.split(' ').any(|word| arg.eq_ignore_ascii_case(word.as_bytes())))
}

fn is_named(command: &Cmd, names: &str) -> bool {
    command.args_iter().next().is_some_and(|name| is_among(names, name))
}

fn awaits_data(command: &Cmd) -> bool {
    is_named(command, "BLPOP BRPOP BLMPOP BLMOVE BRPOPLPUSH BZPOPMIN BZPOPMAX BZMPOP")
        || (is_named(command, "XREAD XREADGROUP") && command.args_iter().any(|arg| is_among("BLOCK", arg)))
}

/// A connection with no timeout. A pop that has timed out still waits in the node, and takes a job for nobody.
struct Waiter(ClusterClient, OnceCell<ClusterConnection>);

impl Waiter {
    async fn send(&self, command: &Cmd) -> RedisResult<Value> {
        self.1.get_or_try_init(|| self.0.get_async_connection()).await?.clone().req_packed_command(command).await
    }
}

/// If a watch's connection breaks, redis-rs would send the transaction on another. The node aborts that only if it has seen
/// the break too, which a firewall can prevent. So both go on a plain connection, which never dials again.
struct Watcher {
    login: RedisConnectionInfo,
    ca: Option<Vec<u8>>,
    /// At most one connection for each node, by address.
    nodes: HashMap<String, MultiplexedConnection>,
    /// The one of them that has a watch.
    watching: Option<MultiplexedConnection>,
}

impl Watcher {
    /// An error ends the earlier watches too.
    async fn watch(&mut self, redis: &mut ClusterConnection, key: &[u8], command: &Cmd) -> RedisResult<Value> {
        // A first watch may meet a connection that has closed, and then a leader that has just changed.
        let mut retries = if self.watching.is_some() { 0 } else { 2 };
        loop {
            let mut node = match self.watching.take() {
                Some(node) => node,
                None => self.leader_of(redis, key).await?,
            };
            match command.exec_async(&mut node).await {
                Ok(()) => {
                    self.watching = Some(node);
                    return Ok(Value::Okay);
                }
                Err(error) => {
                    self.nodes.clear();
                    if retries == 0 || !may_pass(&error) {
                        return Err(error);
                    }
                    retries -= 1;
                }
            }
        }
    }

    async fn leader_of(&mut self, redis: &mut ClusterConnection, key: &[u8]) -> RedisResult<MultiplexedConnection> {
        let (nodes,): (String,) =
            redis::pipe().atomic().exists(key).ignore().cmd("CLUSTER").arg("NODES").query_async(redis).await?;
        let own_line = nodes.lines().find(|line| line.contains(" myself,"));
        let address = own_line.and_then(|line| line.split([' ', '@']).nth(1));
        let address = address.ok_or((ErrorKind::UnexpectedReturnType, "the node does not list itself"))?;
        if !self.nodes.contains_key(address) {
            let scheme = if self.ca.is_some() { "rediss" } else { "redis" };
            let info = format!("{scheme}://{address}").into_connection_info()?.set_redis_settings(self.login.clone());
            let client = match self.ca.clone() {
                None => Client::open(info)?,
                root_cert => Client::build_with_tls(info, TlsCertificates { client_tls: None, root_cert })?,
            };
            let config =
                AsyncConnectionConfig::new().set_connection_timeout(Some(TIMEOUT)).set_response_timeout(Some(TIMEOUT));
            self.nodes.insert(address.to_owned(), client.get_multiplexed_async_connection_with_config(&config).await?);
        }
        Ok(self.nodes[address].clone())
    }
}

pub(crate) async fn connect(
    address: &str,
    cluster_id: &str,
    password: Option<String>,
    ca: Option<Vec<u8>>,
) -> RedisResult<Connection> {
    let (user, password) = (format!("default@{cluster_id}"), password.unwrap_or("none".into()));
    let login = RedisConnectionInfo::default().set_username(&user).set_password(&password);
    let watcher = Watcher { login, ca: ca.clone(), nodes: HashMap::new(), watching: None };
    let builder = || {
        let client = ClusterClient::builder([format!("redis://{address}")]).username(&user).password(&password);
        let certificates = TlsCertificates { client_tls: None, root_cert: ca.clone() };
        if ca.is_some() { client.tls(TlsMode::Secure).certs(certificates) } else { client }
    };
    let waiter = Waiter(builder().build()?, OnceCell::new());
    let redis = builder().response_timeout(TIMEOUT).build()?.get_async_connection().await?;
    tokio::spawn(keep_looking_for_leaders(redis.clone()));
    Ok(Connection(redis, Arc::new(Mutex::new(watcher)), Arc::new(waiter), None))
}

/// A timeout does not make redis-rs look for another leader, but a `MOVED` does. Asking random nodes provokes a `MOVED`.
async fn keep_looking_for_leaders(mut redis: ClusterConnection) {
    loop {
        tokio::time::sleep(Duration::from_secs(1)).await;
        // No node forwards a transaction.
        let _ = redis
            .route_pipeline(redis::pipe().atomic().exists("any key").clone(), 2, 1, SingleNodeRoutingInfo::Random)
            .await;
    }
}

/// The pops of one `durably`. Each has an id, so it takes one job however often it is sent, and its reply is durable.
#[derive(Default)]
struct Taken {
    key: String,
    is_nested: bool,
    /// Each pop of the present run of `read`, and its reply.
    given: Vec<(Vec<u8>, Value)>,
    /// Those of earlier runs. The same pop gives the same reply again.
    kept: Vec<(Vec<u8>, Value)>,
    waited: Duration,
}

impl Taken {
    async fn pop(&mut self, redis: &mut ClusterConnection, command: &Cmd) -> RedisResult<Value> {
        if self.is_nested {
            return Err((ErrorKind::Client, "the outer `durably` may run again, so an inner one must not pop").into());
        }
        let (began, request) = (Instant::now(), command.get_packed_command());
        if let Some(at) = self.kept.iter().position(|(earlier, _)| *earlier == request) {
            let (_, value) = self.kept.remove(at);
            self.given.push((request, value.clone()));
            return Ok(value);
        }
        let is_over = || began.elapsed().as_secs_f64() >= seconds_to_wait(command);
        let value = loop {
            let value = pop_once(redis, &self.key, command).await?;
            if value != Value::Nil && value.as_sequence().is_none_or(|elements| !elements.is_empty()) {
                self.given.push((request, value.clone()));
                break value;
            } else if !await_key(redis, command, is_over).await {
                break value;
            }
        };
        self.waited += began.elapsed();
        Ok(value)
    }
}

/// Sends `pop` until it is answered, or its id is about to expire. That error is not one that `durably` retries.
async fn pop_once(redis: &mut ClusterConnection, key: &str, pop: &Cmd) -> RedisResult<Value> {
    let (began, [high, low]) = (Instant::now(), [(); 2].map(|()| RandomState::new().hash_one(key)));
    // A pop never waits in a transaction.
    let mut transaction = redis::pipe();
    transaction.cmd("ED.ONCE").arg(key).arg(format!("{high:x}-{low:x}")).add_command(pop.clone());
    loop {
        match exec(redis, &transaction).await.and_then(|mut replies| replies.remove(1).extract_error()) {
            Err(error) if may_pass(&error) || error.code() == Some("UNKNOWN") => {
                if began.elapsed() > POP_PATIENCE {
                    return Err((ErrorKind::Client, "the shard has not answered in time", error.to_string()).into());
                }
                tokio::time::sleep(PAUSE).await;
            }
            reply => return reply,
        }
    }
}

/// Returns whether to send the blocking `pop` again. Even a pop that finds nothing logs its id, so this only reads.
async fn await_key(redis: &mut ClusterConnection, pop: &Cmd, is_over: impl Fn() -> bool) -> bool {
    let words = Vec::from_iter(words_of(pop));
    while !is_over() {
        let keys = match is_named(pop, "BLMPOP BZMPOP") {
            true => &words[3..][..String::from_utf8_lossy(words[2]).parse().unwrap_or(1)],
            false => &words[1..if is_named(pop, "BLMOVE BRPOPLPUSH") { 2 } else { words.len() - 1 }],
        };
        tokio::time::sleep(PAUSE).await;
        if cmd("EXISTS").arg(keys).query_async(redis).await != Ok(0) {
            return true;
        }
    }
    false
}

fn seconds_to_wait(pop: &Cmd) -> f64 {
    let timeout = match is_named(pop, "BLMPOP BZMPOP") {
        true => pop.args_iter().nth(1),
        false => pop.args_iter().last().filter(|_| awaits_data(pop)),
    };
    let Some(Arg::Simple(timeout)) = timeout else { return 0.0 };
    String::from_utf8_lossy(timeout).parse().ok().filter(|&seconds| seconds > 0.0).unwrap_or(f64::INFINITY)
}

/// Returns the result of `read` once no failover can erase it. `read` may read or pop any keys in the slot of `key`.
/// If this fails after a pop, the error's detail has what has been popped.
pub(crate) async fn durably<T>(
    redis: &mut Connection,
    key: &str,
    mut read: impl AsyncFnMut(&mut Connection) -> RedisResult<T>,
) -> RedisResult<T> {
    let taken = Taken { key: key.into(), is_nested: redis.3.is_some(), ..Taken::default() };
    let (began, taken) = (Instant::now(), Arc::new(Mutex::new(taken)));
    let redis = &mut Connection { 3: Some(taken.clone()), ..redis.clone() };
    let mut attempt = async || {
        let mark: String = cmd("ED.MARK").arg(key).query_async(redis).await?;
        let value = read(redis).await?;
        cmd("ED.SYNC").arg(key).arg(mark).exec_async(redis).await.map(|()| value)
    };
    loop {
        let outcome = attempt().await;
        let Taken { given, kept, waited, .. } = &mut *taken.lock().await;
        let has_left_out_a_pop = !kept.is_empty();
        kept.splice(..0, given.drain(..));
        match outcome {
            // If the sync reports a loss or fails, discard the value and retry.
            Err(error) if may_pass(&error) && began.elapsed() < PATIENCE + *waited => tokio::time::sleep(PAUSE).await,
            Ok(value) if !has_left_out_a_pop => return Ok(value),
            Err(error) if kept.is_empty() => return Err(error),
            outcome => {
                let why = outcome.err().map_or("`read` ran again, and left out a pop".into(), |it| it.to_string());
                let popped = Vec::from_iter(kept.iter().map(|(_, value)| value));
                return Err((ErrorKind::Client, "failed after a pop", format!("{why}; popped {popped:?}")).into());
            }
        }
    }
}

fn may_pass(error: &RedisError) -> bool {
    matches!(error.code(), Some("LOST" | "TIMEOUT" | "TRYAGAIN" | "CLUSTERDOWN" | "MOVED"))
        || error.detail().is_some_and(|detail| detail.starts_with("CLUSTERDOWN"))
        || matches!(error.kind(), ErrorKind::Io | ErrorKind::ClusterConnectionNotFound)
}

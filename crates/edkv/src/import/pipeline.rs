//! One connection to a master of the source. Concurrent calls are sent together, within the rate limit.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use bytesize::ByteSize;
use edkv_client::{Connection, Reply};
use edkv_wire::MAX_VALUE_BYTES;
use edkv_wire::resp::encode_request;
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout};

use super::Fault;
use super::value::{ScanStep, Server, Type, check_size, integer, scan_step, time_ms};

/// How long the source may take to answer.
pub(super) const SILENCE_LIMIT: Duration = Duration::from_secs(60);
/// The most keys that one command asks about.
pub(super) const STEP: usize = 1000;
/// The size assumed for a collection, if the source does not allow `MEMORY USAGE`.
const UNKNOWN_SIZE: usize = 256 << 10;

/// The commands that not every version has.
#[derive(Clone, Copy)]
pub(super) struct Features {
    /// `PEXPIRETIME`, since Redis 7.0.
    pub(super) expire_time: bool,
    /// `HPEXPIRETIME`, since Redis 7.4 and Valkey 9.
    pub(super) field_expiries: bool,
    /// The `ED.` commands, and members that expire.
    pub(super) is_edkv: bool,
}

#[derive(Clone, Copy, clap::Args)]
#[command(next_help_heading = "Speed")]
pub(super) struct RateFlags {
    /// The most bytes to read from the source in a second
    #[arg(long, value_name = "SIZE", default_value = "50MiB", value_parser = positive_size)]
    rate: ByteSize,
    // Off by default, since any limit would suit only some sources. Spares the source, which runs three to five commands
    // for each key in each pass. Set it if the import slows the source's own clients.
    /// The most keys to look at in a second [default: no limit]
    #[arg(long, value_name = "N")]
    keys_per_second: Option<NonZeroU32>,
}

fn positive_size(text: &str) -> Result<ByteSize, String> {
    text.parse().and_then(|size| if size == ByteSize(0) { Err("it must be more than 0".to_owned()) } else { Ok(size) })
}

/// The limits on reading, which all connections to the source share.
#[derive(Clone)]
pub(super) struct RateLimit {
    bytes: Arc<Pacer>,
    keys: Option<Arc<Pacer>>,
}

struct Pacer {
    per_second: f64,
    /// When all that has been counted is paid for.
    due: Mutex<Instant>,
}

impl RateLimit {
    pub(super) fn new(flags: RateFlags) -> Self {
        let pacer = |per_second| Arc::new(Pacer { per_second, due: Mutex::new(Instant::now()) });
        let keys = flags.keys_per_second.map(|keys| pacer(keys.get().into()));
        Self { bytes: pacer(flags.rate.as_u64() as f64), keys }
    }

    pub(super) async fn pay_for_keys(&self, keys: usize) {
        if let Some(pacer) = &self.keys {
            pacer.pay(keys).await;
        }
    }
}

impl Pacer {
    /// Waits until what was counted earlier is paid for, and counts `amount`. Idle time earns no burst.
    async fn pay(&self, amount: usize) {
        let mut due = self.due.lock().await;
        // Even a sleep that is already over would last until the timer's next tick.
        if *due > Instant::now() {
            sleep_until(*due).await;
        }
        *due = Instant::now() + Duration::from_secs_f64(amount as f64 / self.per_second);
    }
}

/// Commands that are sent with nothing between them.
struct Request {
    encoded: Vec<u8>,
    commands: usize,
    caller: oneshot::Sender<Result<Vec<Reply>, String>>,
}

pub(super) struct Pipeline {
    /// Each caller waits for its reply, so the keys of a few scan steps bound the queue.
    requests: mpsc::UnboundedSender<Request>,
    address: String,
    features: Features,
    clock_offset_ms: i64,
    limit: RateLimit,
}

impl Pipeline {
    pub(super) fn start(
        connection: Connection,
        address: String,
        features: Features,
        clock_offset_ms: i64,
        limit: RateLimit,
    ) -> Self {
        let (requests, queue) = mpsc::unbounded_channel();
        tokio::spawn(exchange(connection, queue, limit.bytes.clone()));
        Self { requests, address, features, clock_offset_ms, limit }
    }

    /// The Unix time by the master's clock.
    pub(super) fn now_ms(&self) -> i64 {
        super::unix_ms() + self.clock_offset_ms
    }

    /// One step of `SCAN`, or of `ED.SCAN` on the shard of `shard_key`.
    pub(super) async fn scan(
        &self,
        shard_key: Option<&super::from_edkv::ShardKey>,
        cursor: &[u8],
        pattern: &[u8],
    ) -> anyhow::Result<ScanStep> {
        // Under a limit on keys, a step is a tenth of a second's worth.
        let count = self.limit.keys.as_ref().map_or(STEP, |keys| (keys.per_second as usize / 10).clamp(1, STEP));
        let step = async {
            let count = count.to_string();
            let command: Vec<&[u8]> = shard_key.map_or(vec![b"SCAN", cursor], |key| key.scan_from(cursor));
            let command = [&command[..], &[b"MATCH", pattern, b"COUNT", count.as_bytes()]].concat();
            let [reply] = self.send([&command]).await?;
            scan_step(reply)
        };
        let (next, mut keys) = step.await.map_err(Fault::into_error)?;
        keys.sort_unstable();
        keys.dedup();
        self.limit.pay_for_keys(keys.len()).await;
        Ok((next, keys))
    }

    /// Estimates the size of a value, without reading the value. Fails for a string that is too long for edkv.
    pub(super) async fn size(&self, key: &[u8], of_type: Type) -> Result<usize, Fault> {
        if of_type == Type::String {
            let size = integer(&self.call("STRLEN", key, &[]).await?)? as usize;
            return check_size("the string", size, MAX_VALUE_BYTES).map(|()| size);
        }
        match self.send([&[b"MEMORY", b"USAGE", key]]).await {
            Ok([size]) => Ok(size.as_int().unwrap_or(0)),
            Err(Fault::Skipped(_)) => Ok(UNKNOWN_SIZE),
            Err(fault) => Err(fault),
        }
    }

    /// How far two readings of one expiry may differ.
    pub(super) fn expiry_tolerance_ms(&self) -> u64 {
        if self.features.expire_time { 0 } else { 1000 }
    }

    pub(super) fn has_expire_time(&self) -> bool {
        self.features.expire_time
    }

    /// Sends this many `commands`, and returns their replies, which may be errors.
    pub(super) async fn exchange(&self, encoded: Vec<u8>, commands: usize) -> Result<Vec<Reply>, Fault> {
        let (caller, replies) = oneshot::channel();
        // If the connection has failed, the request is dropped, and with it `caller`.
        drop(self.requests.send(Request { encoded, commands, caller }));
        let replies = replies.await.unwrap_or_else(|_| Err("the connection failed".to_owned()));
        Ok(replies.map_err(|why| anyhow!("the source at {} failed: {why}", self.address))?)
    }

    async fn send<const N: usize>(&self, commands: [&[&[u8]]; N]) -> Result<[Reply; N], Fault> {
        let mut encoded = Vec::new();
        commands.iter().for_each(|command| encode_request(&mut encoded, command));
        let replies = self.exchange(encoded, N).await?;
        for reply in &replies {
            let Reply::Error(error) = reply else { continue };
            let text = error.to_string();
            return Err(match text.split(' ').next() {
                Some("ERR" | "NOGROUP" | "NOPERM" | "WRONGTYPE") => {
                    Fault::Skipped(format!("the source answered \"{text}\""))
                }
                _ => Fault::Fatal(anyhow!("the source at {} answered \"{text}\"", self.address)),
            });
        }
        Ok(replies.try_into().ok().context("there is one reply for each command")?)
    }
}

impl Server for Pipeline {
    async fn call(&self, name: &str, key: &[u8], rest: &[&[u8]]) -> Result<Reply, Fault> {
        let [reply] = self.send([&[&[name.as_bytes(), key], rest].concat()]).await?;
        Ok(reply)
    }

    fn is_edkv(&self) -> bool {
        self.features.is_edkv
    }

    fn has_field_expiries(&self) -> bool {
        self.features.field_expiries
    }

    async fn expire_time(&self, key: &[u8]) -> Result<i64, Fault> {
        if self.features.expire_time {
            return integer(&self.call("PEXPIRETIME", key, &[]).await?);
        }
        // In this order, any time between the two commands makes the key live longer, and never shorter.
        let [lifetime, now] = self.send([&[b"PTTL", key], &[b"TIME"]]).await?;
        let lifetime = integer(&lifetime)?;
        Ok(if lifetime < 0 { lifetime } else { time_ms(&now)?.saturating_add(lifetime) })
    }
}

/// Sends the waiting requests in one write and hands out their replies, until the [`Pipeline`] or the connection ends.
async fn exchange(mut connection: Connection, mut queue: mpsc::UnboundedReceiver<Request>, bytes: Arc<Pacer>) {
    let mut batch = Vec::new();
    while queue.recv_many(&mut batch, STEP).await > 0 {
        let encoded = batch.iter().map(|request| &request.encoded[..]).collect::<Vec<_>>().concat();
        let replies = connection.pipeline(&encoded, batch.iter().map(|request| request.commands).sum());
        let replies = match timeout(SILENCE_LIMIT, replies).await.unwrap_or_else(|late| Err(late.into())) {
            Ok(replies) => replies,
            Err(error) => return batch.drain(..).for_each(|request| drop(request.caller.send(Err(error.to_string())))),
        };
        bytes.pay(replies.iter().map(wire_size).sum()).await;
        let mut replies = replies.into_iter();
        for request in batch.drain(..) {
            drop(request.caller.send(Ok(replies.by_ref().take(request.commands).collect())));
        }
    }
}

/// About how many bytes `reply` took.
pub(super) fn wire_size(reply: &Reply) -> usize {
    const FRAMING: usize = 8;
    let items = reply.as_array().unwrap_or_default();
    FRAMING + reply.as_bytes().map_or(0, <[u8]>::len) + items.iter().map(wire_size).sum::<usize>()
}

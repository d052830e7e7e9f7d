//! Writing to edkv. A key appears whole or not at all, whenever the import is killed or a leader fails.
//!
//! A string takes one `SET`. A collection may take many commands, and a failover could lose one in the middle. So a
//! collection is built under a *temporary key* in the same slot, synced, and then renamed.

use std::cell::{Cell, RefCell};
use std::fmt;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use edkv_client::{Client, Error, Reply};
use edkv_wire::{SLOTS, slot};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};

use super::value::{Collection, Contents, NO_SUCH_KEY, ScanStep, Server, Value, batches, integer, scan_step};
use super::{Fault, KEY_IS_FORBIDDEN, MAX_CLOCK_SKEW_MS, list, unix_ms};

/// Matches every temporary key.
pub(super) const TEMPORARY_KEYS: &[u8] = b"{[0-9]*}edkv-import-in-progress:*";
/// What follows the tag's number in every temporary key.
const TEMPORARY_MARK: &str = "}edkv-import-in-progress:";
/// How many writes to one collection are in flight.
const CHUNKS_IN_FLIGHT: usize = 8;
/// The same, for members that expire, each of which takes a write of its own.
const MEMBERS_IN_FLIGHT: usize = 256;
/// How long a write waits for the room that deletes have freed. That room comes with a checkpoint, or a defragmentation.
const ROOM_COMES_WITHIN: Duration = Duration::from_secs(30);
const ASK_FOR_ROOM_EVERY: Duration = Duration::from_millis(200);

/// Whether [`TEMPORARY_KEYS`] might match `key`, so that an import would delete the key.
pub(super) fn looks_temporary(key: &[u8]) -> bool {
    key.starts_with(b"{") && key.windows(TEMPORARY_MARK.len()).any(|part| part == TEMPORARY_MARK.as_bytes())
}

/// edkv has no memory or disk for a write.
#[derive(Debug)]
pub(super) struct NoRoom(Error);

impl fmt::Display for NoRoom {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "edkv answered \"{}\"", self.0)
    }
}

/// edkv has refused a command for another reason.
#[derive(Debug, thiserror::Error)]
#[error("edkv answered \"{0}\"")]
pub(super) struct Rejected(Error);

fn lacks_room(error: &Error) -> bool {
    matches!(error, Error::Rejected(reply) if ["OOM ", "DISKFULL "].iter().any(|it| reply.to_string().starts_with(it)))
}

/// A `NOPERM` does not name its key, and nobody would think of the temporary one.
fn explain_forbidden_temporary(fault: Fault) -> Fault {
    match fault {
        Fault::Fatal(error) if error.to_string().contains(KEY_IS_FORBIDDEN) => Fault::Fatal(anyhow!(
            "{error}. Any key but a string is built under a temporary key, so the user also needs `~{{*{TEMPORARY_MARK}*`"
        )),
        fault => fault,
    }
}

pub(super) struct Target {
    pub(super) client: Client,
    has_deleted: Cell<bool>,
    /// `Some` while the names of new temporary keys are wanted.
    temporaries: RefCell<Option<Vec<Vec<u8>>>>,
}

/// A number whose text hashes to the slot.
pub(super) fn tag_of(wanted: u16) -> u32 {
    static TAGS: LazyLock<Vec<u32>> = LazyLock::new(|| {
        let (mut tags, mut missing) = (vec![0; SLOTS.into()], SLOTS);
        for number in 1.. {
            let tag = &mut tags[usize::from(slot(u32::to_string(&number).as_bytes()))];
            missing -= u16::from(*tag == 0);
            *tag = number;
            if missing == 0 {
                break;
            }
        }
        tags
    });
    TAGS[usize::from(wanted)]
}

impl Target {
    pub(super) fn new(client: Client) -> Self {
        Self { client, has_deleted: Cell::new(false), temporaries: None.into() }
    }

    /// Also returns the name of each temporary key that `work` has used.
    pub(super) async fn noting_temporaries<T>(&self, work: impl Future<Output = T>) -> (T, Vec<Vec<u8>>) {
        self.temporaries.replace(Some(Vec::new()));
        (work.await, self.temporaries.take().unwrap_or_default())
    }

    /// Sends a command. If this import has deleted keys, a command that finds no room is sent again for a while.
    async fn command(&self, name: &str, key: &[u8], rest: &[&[u8]]) -> Result<Reply, Error> {
        let deadline = Instant::now() + ROOM_COMES_WITHIN;
        loop {
            match self.client.command(name, key, rest).await {
                Err(error) if lacks_room(&error) && self.has_deleted.get() => {
                    // Once one command has waited in vain, those behind it must not each wait as long again.
                    self.has_deleted.set(Instant::now() < deadline);
                    tokio::time::sleep(ASK_FOR_ROOM_EVERY).await;
                }
                outcome => return Ok(outcome?.value),
            }
        }
    }

    /// Stores `value`. If the key exists and may not be replaced, nothing changes: the next pass compares the key.
    pub(super) async fn write(&self, key: &[u8], value: &Value, may_replace: bool) -> Result<(), Fault> {
        let expires_at = value.expires_at.map(|time| time.to_string());
        if let Contents::String(string) = &value.contents {
            let mut args = vec![&string[..]];
            args.extend(expires_at.iter().flat_map(|time| [b"PXAT", time.as_bytes()]));
            args.extend((!may_replace).then_some(&b"NX"[..]));
            return self.call("SET", key, &args).await.map(drop);
        }
        // No name is used twice, so a late write of an abandoned attempt can spoil no later attempt.
        let temporary = format!("{{{}{TEMPORARY_MARK}{:032x}", tag_of(slot(key)), fastrand::u128(..)).into_bytes();
        self.temporaries.borrow_mut().iter_mut().for_each(|names| names.push(temporary.clone()));
        let mark = self.client.mark(key).await?;
        let built = self.build(&temporary, value).await.map_err(explain_forbidden_temporary);
        if let (Some(time), Ok(true)) = (&expires_at, &built) {
            self.call("PEXPIREAT", &temporary, &[time.as_bytes()]).await?;
        }
        // A write that was refused may only have missed an earlier one that was lost, so the sync judges first.
        if matches!(built, Ok(_) | Err(Fault::Skipped(_))) {
            self.client.sync(mark.receipt).await?;
        }
        if matches!(built, Err(Fault::Skipped(_))) {
            self.call("DEL", &temporary, &[]).await?;
        }
        if !built? {
            // A concurrent import took the temporary key for an abandoned one.
            return Err(Fault::Interrupted("a collection was incomplete".to_owned()));
        }
        match self.command(if may_replace { "RENAME" } else { "RENAMENX" }, &temporary, &[key]).await {
            Err(Error::Rejected(error)) if error.to_string() == NO_SUCH_KEY => {
                if value.ends_at().is_none_or(|time| time > unix_ms() + MAX_CLOCK_SKEW_MS) {
                    return Err(Fault::Interrupted("a collection was deleted before it had its name".to_owned()));
                }
                // The collection has just expired. It must still replace the old value, as a `SET` would.
                if may_replace { self.delete(&[key.to_vec()]).await } else { Ok(()) }
            }
            outcome => Ok(outcome.map(drop)?),
        }
    }

    /// Returns whether `key`, which must be new, then has all the elements of `value`.
    async fn build(&self, key: &[u8], value: &Value) -> Result<bool, Fault> {
        let (collection, elements) = match &value.contents {
            Contents::String(_) => unreachable!("a string takes one command"),
            Contents::List(list) => return list::build(self, key, list).await,
            Contents::Stream(stream) => return stream.build(self, key).await,
            Contents::Collection(collection, elements) => (collection, elements),
        };
        let lasting = elements.iter().filter(|(name, _)| !value.element_expiries.contains_key(*name));
        let (add, count, writes): (_, _, Vec<_>) = match collection {
            Collection::Hash => ("HSET", "HLEN", batches(lasting.map(|(name, it)| [&name[..], it])).collect()),
            Collection::Set => ("SADD", "SCARD", batches(lasting.map(|(name, _)| [&name[..]])).collect()),
            Collection::SortedSet => ("ZADD", "ZCARD", batches(lasting.map(|(name, it)| [&it[..], name])).collect()),
        };
        let write = async |args: Vec<&[u8]>| self.call(add, key, &args).await.map(drop);
        let write_lasting = stream::iter(writes).map(Ok).try_for_each_concurrent(CHUNKS_IN_FLIGHT, write);
        if value.element_expiries.is_empty() {
            write_lasting.await?;
            return Ok(integer(&self.call(count, key, &[]).await?)? as usize == elements.len());
        }
        // Another import may delete the key at any time, and a count cannot tell that from expiry. So the first element is a
        // marker, with the key's own random name. If that is still there at the end, nothing has been deleted.
        let (marker, remove): ([&[u8]; 2], _) = match collection {
            Collection::Hash => ([key, b""], "HDEL"),
            _ => ([b"0", key], "ZREM"),
        };
        self.call(add, key, &marker).await?;
        write_lasting.await?;
        let write = async |(name, time): (&Vec<u8>, &i64)| {
            let (time, value) = (time.to_string().into_bytes(), &elements[name]);
            match collection {
                Collection::Hash => self.call("HSETEX", key, &[b"PXAT", &time, b"FIELDS", b"1", name, value]).await,
                _ => self.call("ED.ZADD", key, &[b"PXAT", &time, value, name]).await,
            }
            .map(drop)
        };
        stream::iter(&value.element_expiries).map(Ok).try_for_each_concurrent(MEMBERS_IN_FLIGHT, write).await?;
        Ok(integer(&self.call(remove, key, &[key]).await?)? == 1)
    }

    /// Sends one of the writes that build a stream. A stream has more limits than the import can check beforehand, so a
    /// refusal concerns only that stream.
    pub(super) async fn write_stream(&self, name: &str, first: &[u8], rest: &[&[u8]]) -> Result<(), Fault> {
        match self.command(name, first, rest).await {
            Err(error @ Error::Rejected(_)) if !lacks_room(&error) => {
                Err(Fault::Skipped(format!("edkv answered \"{error}\"")))
            }
            outcome => Ok(outcome.map(drop)?),
        }
    }

    pub(super) async fn delete(&self, keys: &[Vec<u8>]) -> Result<(), Fault> {
        self.has_deleted.set(self.has_deleted.get() || !keys.is_empty());
        try_join_all(keys.iter().map(|key| self.call("DEL", key, &[]))).await.map(drop)
    }

    /// One step of a scan of `shard`.
    pub(super) async fn scan(&self, shard: u32, cursor: &[u8], pattern: &[u8]) -> Result<ScanStep, Fault> {
        let (key, (first, last)) =
            (self.key_for(shard), self.client.shards().swap_remove(shard as usize).slots.into_inner());
        let slots = format!("{first}-{last}");
        let args = [cursor, b"MATCH", pattern, b"COUNT", b"1000", b"SLOTS", slots.as_bytes()];
        scan_step(match self.command("ED.SCAN", key, &args).await {
            // A node of 0.1.0 takes no slots.
            Err(Error::Rejected(error)) if error.to_string().contains("syntax error") => {
                self.command("ED.SCAN", key, &args[..5]).await?
            }
            reply => reply?,
        })
    }

    pub(super) fn key_for(&self, shard: u32) -> &[u8] {
        self.client.key_for_shard(shard).expect("the shard exists").as_bytes()
    }
}

impl Server for Target {
    async fn call(&self, name: &str, key: &[u8], rest: &[&[u8]]) -> Result<Reply, Fault> {
        match self.command(name, key, rest).await {
            // A stream or one of its groups has gone while it was being read.
            Err(Error::Rejected(error)) if error.to_string() == NO_SUCH_KEY || error.code() == "NOGROUP" => {
                Err(Fault::Interrupted(error.to_string()))
            }
            outcome => Ok(outcome?),
        }
    }

    fn is_edkv(&self) -> bool {
        true
    }

    fn has_field_expiries(&self) -> bool {
        true
    }
}

impl From<Error> for Fault {
    fn from(error: Error) -> Self {
        match error {
            Error::Unavailable { .. } | Error::Unknown { .. } | Error::Lost(_) => Self::Interrupted(error.to_string()),
            _ if lacks_room(&error) => Self::Fatal(anyhow!(NoRoom(error))),
            // Every size has been checked, so the cause is one that other keys would meet too.
            _ => Self::Fatal(Rejected(error).into()),
        }
    }
}

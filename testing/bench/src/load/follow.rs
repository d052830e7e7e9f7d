//! With `--follow`: consumers that read every shard's change feed, time each change, and check it.
//!
//! A generator registers each put before sending it. The put's change must then arrive exactly once, whole, and in the
//! order of its shard's ids. A change's latency runs from the sending of its put.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use edkv_client::{Change, Edit, Event, FeedPosition};
use edkv_wire::FeedId;
use parking_lot::Mutex;

use super::keys::{self, Key};
use super::value::ValueHeader;
use super::{LARGE_KEY_PREFIX, Load};
use crate::driver::connect_client;
use crate::report::{Latency, Stats};

/// The puts a second whose changes one thread reads, with time to spare.
const PUTS_PER_THREAD: f64 = 50_000.0;
/// How often a consumer with nothing to read checks whether the run is over.
const IDLE_CHECK: Duration = Duration::from_millis(50);
/// How long after the load a change may still arrive.
const PATIENCE: Duration = Duration::from_secs(5);

/// A key's number, whether its value is large, and a version.
type PutId = (u32, bool, u32);

/// What the generators and the consumers share.
pub(super) struct Following {
    /// For each shard, the puts whose changes have not arrived.
    pending: Vec<Mutex<HashMap<PutId, Pending>>>,
    /// Set from the end of the preload until the last request has ended.
    is_sending: AtomicBool,
    pub(super) stats: Mutex<Stats>,
}

struct Pending {
    sent: Instant,
    may_be_missing: bool,
}

impl Following {
    pub(super) fn new(shards: usize) -> Self {
        let (is_sending, stats) = Default::default();
        Self { pending: (0..shards).map(|_| Mutex::default()).collect(), is_sending, stats }
    }

    pub(super) fn set_sending(&self, is_sending: bool) {
        self.is_sending.store(is_sending, Relaxed);
    }

    pub(super) fn begin_put(&self, key: &Key, version: u32) {
        if self.is_sending.load(Relaxed) {
            let pending = Pending { sent: Instant::now(), may_be_missing: false };
            self.pending[usize::from(key.shard)].lock().insert((key.number, key.large, version), pending);
        }
    }

    /// A put that was not acknowledged may have a change only if it `may_apply`.
    pub(super) fn fail_put(&self, key: &Key, version: u32, may_apply: bool) {
        let (mut pending, id) = (self.pending[usize::from(key.shard)].lock(), (key.number, key.large, version));
        if let Some(put) = pending.remove(&id).filter(|_| may_apply) {
            pending.insert(id, Pending { may_be_missing: true, ..put });
        }
    }

    /// The acknowledged puts to `shards` whose changes have not arrived.
    fn missing(&self, shards: &[u32]) -> u64 {
        let count = |&shard: &u32| self.pending[shard as usize].lock().values().filter(|it| !it.may_be_missing).count();
        shards.iter().map(count).sum::<usize>() as u64
    }
}

/// Divides the shards in use among as many threads as the rate of puts needs.
pub(super) fn shards_of_each_thread(load: &Load) -> Vec<Vec<u32>> {
    let threads = (f64::from(load.workload.puts) * load.keys.share / PUTS_PER_THREAD).ceil().max(1.0) as usize;
    let shards = load.shards_in_use.chunks(load.shards_in_use.len().div_ceil(threads));
    shards.map(|shards| shards.iter().map(|&shard| shard.into()).collect()).collect()
}

/// The position after the preload.
pub(super) async fn first_position(load: &Load) -> Result<FeedPosition> {
    let client = connect_client(load).await?;
    let syncs =
        (0..client.shard_count()).filter_map(|shard| client.key_for_shard(shard).map(str::to_owned)).map(|key| {
            let client = client.clone();
            async move { client.sync(client.mark(key).await?.receipt).await }
        });
    tokio::task::JoinSet::from_iter(syncs).join_all().await.into_iter().try_for_each(|synced| synced.map(drop))?;
    Ok(client.feed_end().await?)
}

/// Follows `shards` until the load has ended and every change has arrived. Times the puts sent from `measured_from`.
pub(super) async fn run(load: &Load, shards: &[u32], position: FeedPosition, measured_from: Instant) -> Result<()> {
    let following = load.following.as_ref().expect("the run follows the feed");
    let mut last: HashMap<u32, FeedId> = shards.iter().filter_map(|&it| Some((it, position.id(it)?))).collect();
    let mut feed = connect_client(load).await?.feed_of(shards.iter().copied(), position);
    let mut sending_at = Instant::now();
    loop {
        if following.is_sending.load(Relaxed) {
            sending_at = Instant::now();
        } else if following.missing(shards) == 0 || sending_at.elapsed() > PATIENCE {
            break;
        }
        match tokio::time::timeout(IDLE_CHECK, feed.next()).await {
            Ok(Ok(Event::Changes { shard, changes })) => {
                let (now, last) = (Instant::now(), last.entry(shard).or_default());
                for change in &changes {
                    match check(load, following, shard, change, last) {
                        Ok(Some(sent)) if sent >= measured_from => {
                            following.stats.lock().changes.record((now - sent).into(), 1)
                        }
                        Ok(_) => {}
                        Err(why) => {
                            following.stats.lock().wrong_answer(format!("change {} of shard {shard} {why}", change.id))
                        }
                    }
                }
            }
            Ok(Ok(Event::Split { shard, .. })) => anyhow::bail!("shard {shard} was split during the run"),
            Ok(Ok(Event::Snapshot { shard, .. })) => anyhow::bail!("the consumer of shard {shard} became stale"),
            Ok(Err(error @ edkv_client::Error::Rejected(_))) => return Err(error.into()),
            Ok(Err(_)) | Err(_) => {}
        }
    }
    // A put that a failover erased has no change.
    let (missing, mut stats) = (following.missing(shards), following.stats.lock());
    if missing > 0 && !load.expect_losses {
        stats.changes.record(Latency::Missed, missing);
        stats.wrong_answer(format!("the feed never showed {missing} acknowledged puts"));
    }
    Ok(())
}

/// Returns when the change's put was sent, or `None` for another process's put.
fn check(
    load: &Load,
    following: &Following,
    shard: u32,
    change: &Change,
    last: &mut FeedId,
) -> Result<Option<Instant>, &'static str> {
    if change.id <= std::mem::replace(last, change.id) {
        return Err("is no later than the change before it");
    }
    let large = change.key.starts_with(LARGE_KEY_PREFIX.as_bytes());
    if !large && !change.key.starts_with(keys::SMALL_KEY_PREFIX.as_bytes()) {
        return Ok(None);
    }
    let Edit::Set { value, expires_at: None } = &change.edit else { return Err("is not a put") };
    let header = ValueHeader::decode(value, large).filter(|header| *keys::name(header.key, large) == change.key);
    let header = header.ok_or("has a value that no run wrote to that key")?;
    if header.run != load.run {
        return Ok(None);
    }
    let pending = following.pending[shard as usize].lock().remove(&(header.key, large, header.version));
    pending.map(|put| Some(put.sent)).ok_or("was refused, never sent, or has been shown before")
}

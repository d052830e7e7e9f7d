//! The clients, which put load on a cluster and record what they send and receive.
//!
//! Each zone has one or more threads. Each thread runs the `services`, which use the real client library. Each zone
//! also has one `pinned` client for each of its nodes. Every call goes through the thread's `recorder`, which times and
//! records the call. The threads share a clock and a list of `recent_writes`, so that one client can read what another
//! wrote. When the load ends, `read_back` reads every key that was ever written.
//! If the cluster has its change feed on, the `consumer` follows every shard throughout. A `dispatcher` uses
//! collections, if the workload has any.
//!
//! The load is open-loop: calls are made on schedule, whether or not earlier calls have been answered.

mod consumer;
mod dispatcher;
mod keys;
mod pinned;
mod read_back;
mod recent_writes;
mod recorder;
mod services;

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::panic::resume_unwind;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use edkv_client::{Client, Credentials};
use edkv_cluster::{ClusterFile, Placement};
use parking_lot::Mutex;
use tokio::task::LocalSet;

use self::consumer::Consumer;
use self::keys::Keys;
pub(crate) use self::recent_writes::AckedWrites;
use self::recent_writes::RecentWrites;
use self::recorder::Recorder;
use crate::record::{Found, Nanos, Op, OpId, Record, nanos};

/// The puts a second that one thread can easily make, together with as many gets.
const PUTS_PER_THREAD: u32 = 30_000;

/// The pause before retrying after a refusal.
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// The rates and sizes of the load.
#[derive(Clone, Copy, Debug)]
pub struct Workload {
    /// Puts a second. There are as many gets.
    pub puts: u32,
    /// How many times a second billing reads a trip and syncs.
    pub charges: u32,
    /// How many elements a second are added to lists, sets and streams.
    pub elements: u32,
    /// How many driver keys there are. Each is overwritten occasionally.
    pub drivers: u32,
    /// Billing waits for up to this long between its get and its sync.
    pub billing_pause: Duration,
    /// How long the cluster may be unresponsive, at the start or during the read-back, before the clients give up.
    pub patience: Duration,
}

impl Workload {
    /// Kestrel's full load.
    pub const FULL: Self = Self {
        puts: 150_000,
        charges: 3_000,
        elements: 0,
        drivers: 400_000,
        billing_pause: Duration::ZERO,
        patience: Duration::from_secs(90),
    };

    /// A load for a small or busy machine.
    pub const LIGHT: Self = Self { puts: 2_000, charges: 200, drivers: 2_000, ..Self::FULL };
}

/// For the clients of each zone, the address to dial in place of each node's client address.
pub type DialOverrides = Vec<HashMap<String, String>>;

/// The running clients. Dropping this value stops them.
pub struct Load {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<Result<Vec<Vec<Op>>>>>,
    consumer: Option<Consumer>,
}

/// What all threads share.
struct Shared {
    file: ClusterFile,
    placement: Placement,
    dial_overrides: DialOverrides,
    credentials: Credentials,
    workload: Workload,
    keys: Keys,
    recent_writes: RecentWrites,
    /// How many elements have been sent to each shard.
    elements: Vec<AtomicU32>,
    listings: Mutex<BTreeMap<OpId, Vec<Found>>>,
    /// The origin of the record's times.
    began: Instant,
    next_id: AtomicU32,
    stopped: AtomicBool,
    /// Whether shards may have been split.
    has_splits: AtomicBool,
    /// How many connections were neither answered nor closed, within the workload's patience after the load had stopped.
    hung: AtomicU32,
}

/// One thread's zone and share of the load.
#[derive(Clone, Copy)]
struct ThreadShare {
    /// The index of the thread's zone in [`ClusterFile::zones`].
    zone: usize,
    /// Whether this is the zone's first thread, which also does the zone's unshared work.
    is_first: bool,
    /// The thread's fraction of the whole load.
    share: f64,
}

impl Load {
    /// Starts the clients, which spread `workload` over `shards`. The keys are unique to this run.
    pub fn start(
        file: &ClusterFile,
        shards: Range<u32>,
        dial_overrides: DialOverrides,
        credentials: Credentials,
        workload: Workload,
    ) -> Self {
        let placement = Placement::initial(file);
        let shared = Arc::new(Shared {
            keys: Keys::new(file, &placement, &shards, workload.drivers),
            recent_writes: RecentWrites::new(file.shards),
            elements: (0..file.shards).map(|_| AtomicU32::new(0)).collect(),
            listings: Mutex::default(),
            file: file.clone(),
            placement,
            dial_overrides,
            credentials,
            workload,
            began: Instant::now(),
            next_id: AtomicU32::new(0),
            stopped: AtomicBool::new(false),
            has_splits: AtomicBool::new(false),
            hung: AtomicU32::new(0),
        });
        let consumer = (!file.feed.is_off()).then(|| Consumer::start(shared.clone()));
        let spawn = |thread_share| {
            let shared = shared.clone();
            thread::spawn(move || work_at(shared, thread_share, serve))
        };
        Self { threads: shared.thread_shares().into_iter().map(spawn).collect(), consumer, shared }
    }

    /// The time on the record's clock.
    pub fn now(&self) -> Nanos {
        self.shared.now()
    }

    /// Every operation with this id or a higher one is sent after this moment.
    pub(crate) fn next_id(&self) -> OpId {
        self.shared.next_id.load(Ordering::Relaxed)
    }

    /// Call before the first split.
    pub(crate) fn expect_splits(&self) {
        self.shared.has_splits.store(true, Ordering::Relaxed);
    }

    /// The shards that get a full share of the load, each with the hash tag of its keys.
    pub(crate) fn busy_tags(&self) -> impl Iterator<Item = (u32, &str)> {
        let keys = &self.shared.keys;
        (0..self.shared.file.shards).filter(|&shard| keys.is_busy(shard)).map(|shard| (shard, keys.tag(shard)))
    }

    pub(crate) fn recent_writes(&self) -> &RecentWrites {
        &self.shared.recent_writes
    }

    /// Stops the load, waits for the calls in flight, and reads every key back.
    pub fn finish(self, title: String) -> Result<Record> {
        self.finish_counting_hung(title).map(|(record, _)| record)
    }

    /// Like [`Self::finish`]. Also returns the number of connections that a node never answered.
    pub(crate) fn finish_counting_hung(mut self, title: String) -> Result<(Record, u32)> {
        let shared = self.shared.clone();
        shared.stopped.store(true, Ordering::Relaxed);
        let mut record = Record {
            title,
            window_age: nanos(shared.file.window.age),
            window_entries: shared.file.window.entries,
            began: UNIX_EPOCH.elapsed()? - shared.began.elapsed(),
            load_ended: shared.now(),
            faults: Vec::new(),
            shards: vec![Vec::new(); shared.file.shards as usize],
            feeds: Vec::new(),
            listings: BTreeMap::new(),
        };
        for thread in self.threads.drain(..) {
            append(&mut record, thread.join().unwrap_or_else(|panic| resume_unwind(panic))?);
        }
        for reads in read_back::everything(&shared, &record.shards) {
            append(&mut record, reads?);
        }
        record.listings = std::mem::take(&mut shared.listings.lock());
        record.feeds = self.consumer.take().map_or(Ok(Vec::new()), Consumer::finish)?;
        Ok((record, shared.hung.load(Ordering::Relaxed)))
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.shared.stopped.store(true, Ordering::Relaxed);
    }
}

fn append(record: &mut Record, shards: Vec<Vec<Op>>) {
    record.shards.iter_mut().zip(shards).for_each(|(all, more)| all.extend(more));
}

/// Runs `work`, and all the tasks that it spawns, on this thread. Returns the recorded operations, by shard.
fn work_at(
    shared: Arc<Shared>,
    thread_share: ThreadShare,
    work: impl AsyncFnOnce(Rc<Recorder>) -> Result<()>,
) -> Result<Vec<Vec<Op>>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (recorder, tasks) = (Rc::new(Recorder::new(shared, thread_share)), LocalSet::new());
    tasks.block_on(&runtime, work(recorder.clone()))?;
    runtime.block_on(tasks);
    Ok(recorder.take_ops())
}

async fn serve(recorder: Rc<Recorder>) -> Result<()> {
    services::start(&recorder).await?;
    dispatcher::start(&recorder).await?;
    if recorder.thread_share.is_first {
        pinned::start(&recorder);
    }
    Ok(())
}

impl Shared {
    fn now(&self) -> Nanos {
        nanos(self.began.elapsed())
    }

    fn is_stopped(&self) -> bool {
        self.stopped.load(Ordering::Relaxed)
    }

    /// Returns when the load has been stopped for the workload's patience.
    async fn out_of_patience(&self) {
        while !self.is_stopped() {
            tokio::time::sleep(RETRY_PAUSE).await;
        }
        tokio::time::sleep(self.workload.patience).await;
    }

    /// Divides the load among zones in proportion to their busy shards, since clients mostly use shards in their own
    /// zone.
    fn thread_shares(&self) -> Vec<ThreadShare> {
        let shares_of = |zone| {
            let share = self.keys.busy_share(zone);
            let threads = (share * f64::from(self.workload.puts) / f64::from(PUTS_PER_THREAD)).ceil().max(1.0);
            (0..threads as usize).map(move |thread| ThreadShare { zone, is_first: thread == 0, share: share / threads })
        };
        (0..self.file.zones().len()).flat_map(shares_of).collect()
    }

    /// Connects a new client in `zone`, retrying while the cluster is down.
    async fn connect(&self, zone: usize) -> Result<Client> {
        let dial_overrides = self.dial_overrides.get(zone).cloned().unwrap_or_default();
        let dial =
            Arc::new(move |address: &str| dial_overrides.get(address).map_or(address, String::as_str).to_owned());
        let seeds: Vec<String> = self.file.nodes.iter().map(|node| dial(&node.client)).collect();
        let options = edkv_client::Options { dial, credentials: self.credentials.clone(), ..Default::default() };
        let deadline = Instant::now() + self.workload.patience;
        loop {
            match Client::connect_with(&seeds, options.clone()).await {
                Err(_) if Instant::now() < deadline => tokio::time::sleep(RETRY_PAUSE).await,
                result => return result.context("the clients gave up"),
            }
        }
    }
}

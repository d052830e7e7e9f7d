//! One load thread: its connections, and the bookkeeping that lets each answer be checked.

use std::cell::RefCell;
use std::collections::HashSet;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{anyhow, bail};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::Load;
use super::city::CITY_KEY;
use super::keys::Key;
use super::value::ValueHeader;
use super::versions::{OpenGet, OpenPut, Wrong};
use super::workload::Op;
use crate::driver::{Driver, Miss};
use crate::report::Stats;

/// How many puts one thread keeps in flight during the preload, which writes every key once.
const PRELOAD_IN_FLIGHT: usize = 1024;
/// How long a put of the preload is retried.
const PRELOAD_PATIENCE: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

pub(crate) struct Generator {
    pub(super) load: Arc<Load>,
    pub(super) index: usize,
    pub(super) driver: Driver,
}

impl Generator {
    pub(crate) async fn connect(load: Arc<Load>, index: usize, clients: usize) -> anyhow::Result<Rc<Self>> {
        let driver = Driver::connect(&load, clients).await?;
        Ok(Rc::new(Self { load, index, driver }))
    }

    /// Removes the drivers of any earlier run.
    pub(crate) async fn empty_the_city(self: Rc<Self>) -> anyhow::Result<()> {
        let outcome = self.driver.command("DEL", CITY_KEY, self.load.shards_in_use[0], &[]).await;
        outcome.map(drop).map_err(|miss| anyhow!("could not delete the key {CITY_KEY}: {}", miss.reason))
    }

    /// Writes this thread's share of the keys once, so that the servers hold the full data set and every get has a
    /// known answer.
    pub(crate) async fn preload(self: Rc<Self>) -> anyhow::Result<()> {
        let count = self.load.keys.all.len();
        let [first, end] = [self.index, self.index + 1].map(|index| count * index / self.load.generators());
        self.for_each_key(first..end, async |this, key| this.insist_on_put(key, false).await).await?;
        let needs_sync = self.load.expect_losses && self.load.city.is_none();
        if needs_sync { self.make_permanent(first..end).await } else { Ok(()) }
    }

    /// Makes the preload durable. A failover may erase part of the preload, and a missing key would count as a wrong
    /// answer. One durable put syncs a shard, so any key that is present after that put is safe. Missing keys are
    /// written again.
    async fn make_permanent(self: &Rc<Self>, keys: Range<usize>) -> anyhow::Result<()> {
        let mut shards = HashSet::new();
        let firsts: Vec<_> = keys.clone().filter(|&key| shards.insert(self.load.keys.all[key].shard)).collect();
        let sync = async |this: &Self, key: &Key| {
            this.is_intact(key).await;
            this.insist_on_put(key, true).await
        };
        self.for_each_key(firsts.into_iter(), sync).await?;
        let mend = async |this: &Self, key: &Key| {
            if this.is_intact(key).await { Ok(()) } else { this.insist_on_put(key, true).await }
        };
        self.for_each_key(keys, mend).await
    }

    /// Does `work` for the keys with these indexes, many at a time.
    async fn for_each_key(
        self: &Rc<Self>,
        keys: impl Iterator<Item = usize> + 'static,
        work: impl AsyncFn(&Self, &Key) -> anyhow::Result<()> + Copy + 'static,
    ) -> anyhow::Result<()> {
        let (keys, mut workers) = (Rc::new(RefCell::new(keys)), JoinSet::new());
        for _ in 0..PRELOAD_IN_FLIGHT {
            let (this, keys) = (self.clone(), keys.clone());
            workers.spawn_local(async move {
                for key in std::iter::from_fn(|| keys.borrow_mut().next()) {
                    work(&this, &this.load.keys.all[key]).await?;
                }
                Ok(())
            });
        }
        workers.join_all().await.into_iter().collect()
    }

    /// Whether a key holds an expected value. Reports any value that no loss can explain, since the value is about to
    /// be overwritten.
    async fn is_intact(&self, key: &Key) -> bool {
        let get = key.versions.lock().begin_get();
        let verdict = self.driver.get(key).await.map(|value| self.judge(key, get, value));
        if let Ok(Err(wrong @ (Wrong::Invented(_) | Wrong::Foreign))) = verdict {
            self.report(key, wrong);
        }
        matches!(verdict, Ok(Ok(())))
    }

    async fn insist_on_put(&self, key: &Key, durable: bool) -> anyhow::Result<()> {
        let deadline = Instant::now() + PRELOAD_PATIENCE;
        while let Err(miss) = self.put(key, durable).await {
            if Instant::now() >= deadline {
                bail!("could not write every key before the run: {}", miss.reason);
            }
            sleep(RETRY_PAUSE).await;
        }
        Ok(())
    }

    /// Performs one request. If `op` is a get and a sync, calls `between` after the get.
    pub(super) async fn perform(&self, op: Op, key: &Key, between: impl Fn() + 'static) -> Result<(), Miss> {
        match op {
            Op::Put | Op::LargePut => self.put(key, self.load.workload.durable).await,
            Op::Get | Op::LargeGet => self.get(key, self.driver.get(key)).await,
            Op::Sync | Op::BurstSync => self.get(key, self.driver.get_and_sync(key, between)).await,
            Op::Search => self.load.city.as_ref().expect("only the dispatch workload searches").search(self, key).await,
        }
    }

    async fn put(&self, key: &Key, durable: bool) -> Result<(), Miss> {
        if let Some(city) = &self.load.city {
            return city.drive(self, key).await;
        }
        let (put, value) = self.begin_put(key);
        self.end_put(key, put, self.driver.put(key, value, durable).await)
    }

    /// Registers a put in its key's versions, and builds the put's value.
    pub(super) fn begin_put(&self, key: &Key) -> (OpenPut, Vec<u8>) {
        let put = key.versions.lock().begin_put();
        self.load.following.iter().for_each(|following| following.begin_put(key, put.version));
        (put, ValueHeader { run: self.load.run, key: key.number, version: put.version }.encode(key.large))
    }

    pub(super) fn end_put(&self, key: &Key, put: OpenPut, outcome: Result<(), Miss>) -> Result<(), Miss> {
        if let (Some(following), Err(miss)) = (&self.load.following, &outcome) {
            following.fail_put(key, put.version, miss.may_apply);
        }
        match &outcome {
            Ok(()) => key.versions.lock().acknowledged(put),
            Err(miss) if !miss.may_apply => key.versions.lock().close(put),
            Err(_) => {}
        }
        outcome
    }

    async fn get(&self, key: &Key, reply: impl Future<Output = Result<Option<Vec<u8>>, Miss>>) -> Result<(), Miss> {
        let get = key.versions.lock().begin_get();
        self.end_get(key, get, reply.await?);
        Ok(())
    }

    pub(super) fn end_get(&self, key: &Key, get: OpenGet, value: Option<Vec<u8>>) {
        match self.judge(key, get, value) {
            Ok(()) => {}
            Err(Wrong::Stale { .. }) if self.load.expect_losses => self.stats().lock().rolled_back += 1,
            Err(wrong) => self.report(key, wrong),
        }
    }

    fn report(&self, key: &Key, wrong: Wrong) {
        self.stats().lock().wrong_answer(format!("a get of {} {wrong}", key.name().escape_ascii()));
    }

    fn judge(&self, key: &Key, get: OpenGet, value: Option<Vec<u8>>) -> Result<(), Wrong> {
        if !self.load.target.keeps_data() {
            return Ok(());
        }
        let header = ValueHeader::decode(&value.ok_or(Wrong::Unwritten)?, key.large);
        match header.filter(|header| header.key == key.number) {
            Some(header) if header.run == self.load.run => key.versions.lock().judge(get, header.version),
            Some(_) => Err(Wrong::Unwritten),
            None => Err(Wrong::Foreign),
        }
    }

    pub(super) fn stats(&self) -> &Mutex<Stats> {
        &self.load.stats[self.index]
    }
}

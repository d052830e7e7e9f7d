//! One thread of load. It starts each request when it is due, whatever became of the earlier ones.

use std::collections::HashSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::bail;
use parking_lot::Mutex;
use tokio::task::{JoinSet, spawn_local};
use tokio::time::sleep;

use super::Load;
use super::arrivals::Arrivals;
use super::keys::Key;
use super::ledger::{OpenGet, Wrong};
use super::pacer::Pacer;
use super::value::Stamp;
use super::workload::Op;
use crate::driver::{Driver, Miss};
use crate::report::Tally;

/// Beyond this many unanswered requests in one thread, new ones are counted as misses without being sent.
const MAX_IN_FLIGHT: usize = 100_000;

/// A thread that has fallen behind starts this many requests and then sees to its answers. Starting all that is due
/// would push them out of the processor's cache, and leave it slower and further behind.
const MAX_STARTS_PER_TURN: usize = 256;

/// How many puts one thread keeps in flight while it writes every key once.
const PRELOAD_IN_FLIGHT: usize = 128;
/// How long one of those may keep failing.
const PRELOAD_PATIENCE: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// Each request in flight holds one reference to its generator.
pub(crate) struct Generator {
    load: Arc<Load>,
    index: usize,
    driver: Driver,
}

struct Request {
    op: Op,
    key: usize,
    /// When it should have been sent. Its latency counts from here.
    due: Instant,
    /// The second of the measurement that it belongs to; none during the warm-up.
    second: Option<u32>,
}

impl Generator {
    pub(crate) async fn connect(load: Arc<Load>, index: usize) -> anyhow::Result<Rc<Self>> {
        let driver = Driver::connect(&load).await?;
        Ok(Rc::new(Self { load, index, driver }))
    }

    /// Writes this thread's share of the keys once, so that the servers are full and every get has a right answer.
    pub(crate) async fn preload(self: Rc<Self>) -> anyhow::Result<()> {
        let mut lanes = JoinSet::new();
        for lane in 0..PRELOAD_IN_FLIGHT {
            let this = self.clone();
            lanes.spawn_local(async move {
                let keys = this.load.keys.all.iter().skip(this.index * PRELOAD_IN_FLIGHT + lane);
                let keys = keys.step_by(this.load.generators() * PRELOAD_IN_FLIGHT);
                for key in keys.clone() {
                    this.insist_on_put(key, false).await?;
                }
                if this.load.expect_losses { this.make_permanent(keys).await } else { Ok(()) }
            });
        }
        lanes.join_all().await.into_iter().collect()
    }

    /// A failover may have erased some of the preload, or may yet, and a key with no value would pass for a wrong answer.
    /// One durable put syncs a shard, so any key that is still there after it will stay. The rest are written again.
    async fn make_permanent(&self, keys: impl Iterator<Item = &Key>) -> anyhow::Result<()> {
        let mut synced = HashSet::new();
        for key in keys {
            if synced.insert(key.shard) || !self.is_intact(key).await {
                self.insist_on_put(key, true).await?;
            }
        }
        Ok(())
    }

    async fn is_intact(&self, key: &Key) -> bool {
        let get = key.ledger.lock().begin_get();
        self.driver.get(key).await.is_ok_and(|value| self.judge(key, get, value).is_ok())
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

    /// Sends this thread's share of the traffic, whose warm-up begins at `start`, and waits for the last answer.
    pub(crate) async fn run(self: Rc<Self>, start: Instant) -> anyhow::Result<()> {
        let Load { workload, keys, .. } = &*self.load;
        let mut random = fastrand::Rng::with_seed(self.load.seed(self.index));
        let arrivals = Arrivals::new(workload, keys.share / self.load.generators() as f64, random.u64(..));
        let pacer = Pacer::new()?;
        let (mut now, mut starts) = (Instant::now(), 0);
        for (offset, op) in arrivals {
            let due = start + offset;
            // What was due at the last wake-up is started in one turn, so it can share packets.
            if due > now || starts == MAX_STARTS_PER_TURN {
                pacer.wait_until(due).await?;
                (now, starts) = (Instant::now(), 0);
            }
            let key = keys.pick(matches!(op, Op::LargePut | Op::LargeGet), &mut random);
            let request = Request { op, key, due, second: (offset.as_secs() as u32).checked_sub(workload.warm_up) };
            let lateness = now.saturating_duration_since(due);
            if lateness > workload.timeout {
                self.record(&request, lateness, Err(Miss::refused("the generator fell behind")));
            } else if Rc::strong_count(&self) > MAX_IN_FLIGHT {
                self.record(&request, lateness, Err(Miss::refused("too many in flight")));
            } else {
                starts += 1;
                spawn_local(self.clone().perform(request, start));
            }
        }
        while Rc::strong_count(&self) > 1 {
            sleep(RETRY_PAUSE).await;
        }
        Ok(())
    }

    async fn perform(self: Rc<Self>, request: Request, start: Instant) {
        let Load { workload, keys, gaps, .. } = &*self.load;
        let key = &keys.all[request.key];
        let lateness = request.due.elapsed();
        let outcome = match request.op {
            Op::Put | Op::LargePut => self.put(key, workload.durable).await,
            Op::Get | Op::LargeGet => self.get(key, false).await,
            Op::Sync | Op::BurstSync => self.get(key, true).await,
        };
        let took = request.due.elapsed();
        let latency = if took > workload.timeout { Err(Miss::unknown("timed out")) } else { outcome.map(|()| took) };
        if let Ok(latency) = latency {
            let since_start = request.due - start + latency;
            gaps[usize::from(key.shard)].answered(since_start.saturating_sub(workload.warm_up_time()));
        }
        self.record(&request, lateness, latency);
    }

    async fn put(&self, key: &Key, durable: bool) -> Result<(), Miss> {
        let put = key.ledger.lock().begin_put();
        let value = Stamp { run: self.load.run, key: key.number, version: put.version }.encode(key.large);
        let outcome = self.driver.put(key, &value, durable).await;
        match &outcome {
            Ok(()) => key.ledger.lock().acknowledged(put),
            Err(miss) if !miss.may_apply => key.ledger.lock().close(put),
            Err(_) => {}
        }
        outcome
    }

    async fn get(&self, key: &Key, then_sync: bool) -> Result<(), Miss> {
        let get = key.ledger.lock().begin_get();
        let value = if then_sync { self.driver.get_and_sync(key).await? } else { self.driver.get(key).await? };
        match self.judge(key, get, value) {
            Ok(()) => {}
            Err(Wrong::Stale { .. }) if self.load.expect_losses => self.tally().lock().rolled_back += 1,
            Err(wrong) => self.tally().lock().wrong_answer(format!("a get of {} {wrong}", key.name().escape_ascii())),
        }
        Ok(())
    }

    fn judge(&self, key: &Key, get: OpenGet, value: Option<Vec<u8>>) -> Result<(), Wrong> {
        let stamp = value.and_then(|value| Stamp::decode(&value, key.large));
        match stamp.filter(|stamp| (stamp.run, stamp.key) == (self.load.run, key.number)) {
            _ if !self.load.target.keeps_data() => Ok(()),
            Some(stamp) => key.ledger.lock().judge(get, stamp.version),
            None => Err(Wrong::Foreign),
        }
    }

    fn record(&self, request: &Request, lateness: Duration, latency: Result<Duration, Miss>) {
        let Some(second) = request.second else { return };
        let cross_zone = self.load.keys.all[request.key].cross_zone;
        self.tally().lock().record(request.op, cross_zone, second, lateness, latency.map_err(|miss| miss.reason));
    }

    fn tally(&self) -> &Mutex<Tally> {
        &self.load.tallies[self.index]
    }
}

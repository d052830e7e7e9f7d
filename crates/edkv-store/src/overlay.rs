//! The other way to speculate, for comparison with the undo log: the table holds only committed state, and
//! speculative writes lie over it in a second, small table until they commit. It handles strings only.
//!
//! To compare them: `cargo test --release -p edkv-store --lib overlay -- --ignored --nocapture`.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use hashbrown::HashTable;

use crate::effect::{Change, Effect, encode};
use crate::keyspace::{Garbage, Keyspace, apply};
use crate::record::{Record, unpack};
use crate::table::{Hasher, Table};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

trait Design {
    fn new(hasher: Hasher) -> Self;
    /// The record, and the index that it depends on.
    fn get(&self, key: &[u8]) -> (Option<&Record>, u64);
    fn put(&mut self, index: u64, effect: &Effect);
    fn commit(&mut self, index: u64, effect: &Effect);
    fn snapshot(&self) -> Box<dyn FnOnce() -> Table>;
    fn drop_speculation(&mut self);
}

struct Overlay {
    committed: Table,
    speculative: HashTable<Write>,
}

struct Write {
    hash: u64,
    index: u64,
    record: Record,
}

impl Design for Overlay {
    fn new(hasher: Hasher) -> Self {
        Self { committed: Table::new(hasher), speculative: HashTable::new() }
    }

    fn get(&self, key: &[u8]) -> (Option<&Record>, u64) {
        let key = self.committed.key(key);
        let hash = key.hash.get();
        match self.speculative.find(hash, |write| write.hash == hash && write.record.key() == key.bytes) {
            Some(write) => (Some(&write.record), write.index),
            None => (self.committed.get(key), 0),
        }
    }

    fn put(&mut self, index: u64, effect: &Effect) {
        let key = self.committed.key(unpack(effect).key);
        let hash = key.hash.get();
        self.speculative
            .entry(hash, |write| write.hash == hash && write.record.key() == key.bytes, |write| write.hash)
            .insert(Write { hash, index, record: Record::Packed(effect.clone()) });
    }

    fn commit(&mut self, index: u64, effect: &Effect) {
        let key = self.committed.key(unpack(effect).key);
        let record = match self.speculative.find_entry(key.hash.get(), |write| write.index == index) {
            Ok(write) => write.remove().0.record,
            Err(_) => Record::Packed(effect.clone()),
        };
        self.committed.set(key, Some(record));
    }

    fn snapshot(&self) -> Box<dyn FnOnce() -> Table> {
        let table = self.committed.clone();
        Box::new(|| table)
    }

    fn drop_speculation(&mut self) {
        self.speculative.clear();
    }
}

impl Design for Keyspace {
    fn new(hasher: Hasher) -> Self {
        Self::new(hasher)
    }

    fn get(&self, key: &[u8]) -> (Option<&Record>, u64) {
        let key = self.table.key(key);
        (self.table.get(key), self.last_write(key))
    }

    fn put(&mut self, index: u64, effect: &Effect) {
        let undo = apply(&mut self.table, &unpack(effect), || effect.clone());
        self.speculate(index, undo);
    }

    fn commit(&mut self, index: u64, _: &Effect) {
        self.commit(index, &mut Garbage::default());
    }

    fn snapshot(&self) -> Box<dyn FnOnce() -> Table> {
        Box::new(self.committed())
    }

    fn drop_speculation(&mut self) {
        self.drop_speculation();
    }
}

struct Traffic<D> {
    shards: Vec<D>,
    uncommitted: VecDeque<(usize, u64, Effect)>,
    /// The index of each key's last put, which is also how its value begins.
    versions: Vec<u32>,
    index: u64,
    random: fastrand::Rng,
    buffer: Vec<u8>,
}

impl<D: Design> Traffic<D> {
    fn uneven(&mut self) -> usize {
        (self.random.f64().powi(3) * self.versions.len() as f64) as usize
    }

    fn put(&mut self, driver: usize) {
        self.index += 1;
        self.versions[driver] = self.index as u32;
        let (shard, mut value) = (driver % self.shards.len(), [0; 300]);
        value[..4].copy_from_slice(&self.versions[driver].to_le_bytes());
        self.buffer.clear();
        encode(&Change::string(&key(driver), &value[..self.random.usize(50..=300)], None), &mut self.buffer);
        let effect = Effect::from(&*self.buffer);
        self.shards[shard].put(self.index, &effect);
        self.uncommitted.push_back((shard, self.index, effect));
    }

    fn get(&mut self, driver: usize) {
        let (Some(Record::Packed(bytes)), _) = self.shards[driver % self.shards.len()].get(&key(driver)) else {
            panic!()
        };
        assert_eq!(unpack(bytes).body[..4], self.versions[driver].to_le_bytes());
    }

    fn commit_down_to(&mut self, lag: usize) {
        for (shard, index, effect) in self.uncommitted.drain(..self.uncommitted.len().saturating_sub(lag)) {
            self.shards[shard].commit(index, &effect);
        }
    }
}

fn key(driver: usize) -> [u8; 14] {
    let mut key = *b"driver00000000";
    key[6..].copy_from_slice(&driver.to_le_bytes());
    key
}

fn time<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    *total += start.elapsed();
    result
}

/// Each round is a millisecond at 150,000 puts a second. At every moment, one shard has a snapshot outstanding.
fn measure<D: Design>(name: &str, shards: usize, keys: usize, lag: usize) {
    const ROUNDS: u32 = 10_000;
    const BATCH: u32 = 150;
    const ROUNDS_PER_SNAPSHOT: u32 = 500;
    let mut traffic = Traffic {
        shards: (0..shards as u64).map(|seed| D::new(Hasher { seed })).collect(),
        uncommitted: VecDeque::new(),
        versions: vec![0; keys],
        index: 0,
        random: fastrand::Rng::with_seed(1),
        buffer: Vec::new(),
    };
    for driver in 0..keys {
        traffic.put(driver);
        traffic.commit_down_to(0);
    }
    let [mut puts, mut gets, mut commits, mut snapshots, mut step_down] = [Duration::ZERO; 5];
    let mut outstanding = None;
    for round in 0..ROUNDS {
        for (total, operation) in [(&mut puts, Traffic::put as fn(&mut Traffic<D>, usize)), (&mut gets, Traffic::get)] {
            let drivers: Vec<usize> = (0..BATCH).map(|_| traffic.uneven()).collect();
            time(total, || drivers.into_iter().for_each(|driver| operation(&mut traffic, driver)));
        }
        time(&mut commits, || traffic.commit_down_to(lag));
        if round % ROUNDS_PER_SNAPSHOT == ROUNDS_PER_SNAPSHOT - 1 {
            let shard = &traffic.shards[(round / ROUNDS_PER_SNAPSHOT) as usize % shards];
            let finished = outstanding.replace(time(&mut snapshots, || shard.snapshot()));
            assert!(finished.is_none_or(|committed| committed().len() == keys / shards));
        }
    }
    time(&mut step_down, || traffic.shards[0].drop_speculation());
    let [put, get, commit] = [puts, gets, commits].map(|total| (total / (ROUNDS * BATCH)).as_nanos());
    let (sum, snapshot) = (put + get + commit, snapshots / (ROUNDS / ROUNDS_PER_SNAPSHOT));
    println!(
        "{name}, {shards} shards, {keys} keys, lag {lag}: put {put} + commit {commit} + get {get} = {sum} ns, \
         snapshot {snapshot:.1?}, step down {step_down:.1?}"
    );
}

#[test]
#[ignore = "a measurement, not a test"]
fn against_the_undo_log() {
    for (shards, keys, lag) in [(64, 400_000, 1500), (64, 4_000_000, 15_000), (1, 6250, 1000), (1, 400_000, 50_000)] {
        for _ in 0..3 {
            measure::<Keyspace>("undo log", shards, keys, lag);
            measure::<Overlay>("overlay ", shards, keys, lag);
        }
    }
}

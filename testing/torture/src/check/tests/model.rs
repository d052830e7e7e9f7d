//! Random histories from a toy store, with overlapping operations and lost replies. If the store has no flaw, the
//! checker must accept every history. With a flaw, the checker must reject at least a tenth, and no fewer when given
//! the receipts.

use fastrand::Rng;

use super::{WINDOW_AGE, blank, broken};
use crate::check::check;
use crate::record::{Call, Caller, Found, Key, LogPosition, Nanos, Op, OpId, Outcome, Record};

const STEPS: OpId = 1_500;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    None,
    LosesSynced,
    LeavesHoles,
    ReadsStale,
    HidesCuts,
    IgnoresWindow,
}

struct Entry {
    key: Key,
    value: Found,
    written: Nanos,
}

struct Store {
    flaw: Flaw,
    rng: Rng,
    log: Vec<Entry>,
    committed: usize,
    /// The last index of each epoch that has ended. Every epoch ends cut. The serving epoch is `cuts.len()`.
    cuts: Vec<u64>,
}

impl Store {
    fn fail(&mut self) {
        let floor = if self.flaw == Flaw::LosesSynced { self.committed.saturating_sub(20) } else { self.committed };
        let kept = self.rng.usize(floor..=self.log.len());
        let last = self.log.drain(kept..).next_back().filter(|_| self.flaw == Flaw::LeavesHoles);
        self.cuts.push(kept as u64);
        self.log.extend(last);
        self.committed = self.log.len();
    }

    fn read(&mut self, key: Key) -> Found {
        let stale = self.flaw == Flaw::ReadsStale && self.rng.u8(..10) == 0;
        let visible = if stale { &self.log[..self.committed] } else { &self.log };
        visible.iter().rfind(|entry| entry.key == key).map_or(Found::Absent, |entry| entry.value)
    }

    fn done(&self, found: Found) -> Outcome {
        Outcome::Done(found, Some(LogPosition { epoch: self.cuts.len() as u64, index: self.log.len() as u64 }))
    }

    fn write(&mut self, key: Key, value: Found, now: Nanos) -> Outcome {
        let full = self.log.get(self.committed).is_some_and(|oldest| now - oldest.written >= WINDOW_AGE);
        if full && self.flaw != Flaw::IgnoresWindow {
            return Outcome::Backpressure;
        }
        self.log.push(Entry { key, value, written: now });
        self.done(Found::NotRead)
    }

    /// Commits everything, unless `from`'s epoch was cut at an index for which `is_lost` holds.
    fn settle(&mut self, from: LogPosition, is_lost: impl Fn(u64) -> bool) -> Outcome {
        match self.cuts.get(from.epoch as usize) {
            Some(&index) if is_lost(index) && self.flaw != Flaw::HidesCuts => {
                Outcome::Lost(LogPosition { index, ..from })
            }
            _ => {
                self.committed = self.log.len();
                self.done(Found::NotRead)
            }
        }
    }

    /// Generates a call that follows the `earlier` ones, and answers the call at the instant `now`.
    fn step(&mut self, id: OpId, now: Nanos, earlier: &[Op]) -> (Call, Outcome) {
        let key = if self.rng.bool() { Key::Hot(self.rng.u32(..2)) } else { Key::Driver(self.rng.u32(..20)) };
        let recent =
            earlier.iter().rev().skip(self.rng.usize(..100)).find(|op| op.replied + 100 < now && op.succeeded());
        match (self.rng.u8(..200), recent.and_then(|op| Some((op, op.log_position()?)))) {
            (0, Some((op, from))) => (Call::Sync(Some(op.id)), self.settle(from, |_| true)),
            (1..4, Some((op @ Op { call: Call::Put(_), .. }, from))) => {
                (Call::Fate(op.id), self.settle(from, |last| from.index > last))
            }
            (4..14, _) if self.read(key) == Found::Absent => (Call::Delete(key), self.done(Found::Absent)),
            (4..14, _) => (Call::Delete(key), self.write(key, Found::Absent, now)),
            (14..90, _) => (Call::Put(key), self.write(key, Found::Value(id), now)),
            _ => {
                let found = self.read(key);
                (Call::Get(key), self.done(found))
            }
        }
    }
}

fn history(seed: u64, flaw: Flaw) -> Record {
    let mut rng = Rng::with_seed(seed);
    let mut store = Store { flaw, rng: rng.fork(), log: Vec::new(), committed: 0, cuts: Vec::new() };
    let mut record = blank();
    let blur = [2, 30, 100][seed as usize % 3];
    for id in 0..STEPS {
        if rng.u8(..150) == 0 {
            store.fail();
        }
        let now = 1_000 + Nanos::from(id) * 10;
        let (call, outcome) = store.step(id, now, &record.shards[0]);
        let (sent, replied) = (now - rng.u64(..blur), now + rng.u64(..blur));
        let op = Op { id, caller: Caller::Billing(0), sent, replied, call, outcome };
        let op = match rng.u8(..100) {
            // The client gave up long before the call took effect.
            0 => Op { sent: now - 900, replied: now - 800, outcome: Outcome::Unknown, ..op },
            // The reply was very late.
            1 => Op { replied: now + 3_000, ..op },
            _ => op,
        };
        record.shards[0].push(op);
    }
    record
}

fn without_receipts(mut record: Record) -> Record {
    for op in &mut record.shards[0] {
        op.outcome = match op.outcome {
            Outcome::Done(found, _) => Outcome::Done(found, None),
            Outcome::Lost(_) => Outcome::Unknown,
            other => other,
        };
    }
    record
}

#[test]
fn a_correct_store_is_never_accused() {
    let mut lost_writes = 0;
    for seed in 0..1_000 {
        let record = history(seed, Flaw::None);
        assert_eq!(broken(&record), [], "seed {seed}: {:#?}", check(&record).verdicts);
        lost_writes += check(&record).lost_writes();
        assert_eq!(broken(&without_receipts(record)), [], "seed {seed}");
    }
    assert!(lost_writes > 10_000, "the histories must contain losses, and had {lost_writes}");
}

#[test]
fn a_flawed_store_is_caught_with_or_without_its_receipts() {
    for flaw in [Flaw::LosesSynced, Flaw::LeavesHoles, Flaw::ReadsStale, Flaw::HidesCuts, Flaw::IgnoresWindow] {
        let caught = |strip: fn(Record) -> Record| {
            (0..100).filter(|&seed| !broken(&strip(history(seed, flaw))).is_empty()).count()
        };
        let (with, without) = (caught(|record| record), caught(without_receipts));
        println!("{flaw:?}: caught in {with} of 100 histories with receipts, and in {without} without");
        assert!(with >= without && without >= 10, "{flaw:?}");
    }
}

//! The undos of the speculative changes, oldest first.
//!
//! An undo is a small [`Step`] and some bytes, which lie in runs. So a put allocates nothing, a commit reads no byte of
//! an undo, and a clone shares all runs but the newest. Steps are numbered from the log's creation.

use std::collections::VecDeque;
use std::sync::Arc;

use super::queue::SharedQueue;
use super::{Held, Target, Undo};
use crate::effect::Change;
use crate::garbage::Garbage;
use crate::lines::{claim, claim_for_record};
use crate::record::{New, unpack};
use crate::table::prefetch::fetch;
use crate::table::{Key, MAX_PAGED_BYTES, Table};
use crate::work::{self, Work};

/// The steps in a run. A run's bytes are freed when its last step commits.
const RUN_LEN: usize = 64;
/// The capacity that an empty log keeps. Small, because a node may have thousands.
const KEPT_BYTES: usize = 4 << 10;
/// So many bytes beyond the end are prefetched without a loop.
const USUALLY_AHEAD: usize = 256;
/// No key has these hashes, since no position is zero.
pub(super) const NO_KEY: u64 = 0;
pub(super) const EVERY_KEY: u64 = 1;

#[derive(Clone)]
pub(crate) struct UndoLog {
    /// Each is full.
    older: VecDeque<Arc<Run>>,
    /// Empty only if the log is.
    newest: Run,
    /// The number of the first step in the runs, and of the first that has not committed.
    base: usize,
    first: usize,
    /// One for each [`Kind::Held`] that has not committed.
    held: SharedQueue<Box<Held>>,
    memory: usize,
}

#[derive(Clone, Default)]
struct Run {
    steps: Vec<Step>,
    bytes: Vec<u8>,
}

#[derive(Clone, Copy)]
struct Step {
    index: u64,
    /// The hash of the key, or else [`NO_KEY`] or [`EVERY_KEY`].
    hash: u64,
    /// How many of the run's bytes are this step's.
    len: u16,
    kind: Kind,
}

/// See [`Undo`].
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Nothing,
    Created,
    Overwritten,
    Edited,
    Held,
}

/// What [`UndoLog::apply`] has kept.
#[derive(Clone, Copy)]
pub(crate) struct Saved {
    /// The bytes of old values that the log now keeps alive for the change.
    pub memory: usize,
    /// The length of the inverse change, if the key was edited in place.
    pub inverse_len: usize,
}

impl Step {
    fn memory(self) -> usize {
        let bytes = size_of::<Self>() + usize::from(self.len);
        bytes + bytes / 4
    }

    /// Rolls the step's change back, given what the log has kept for it. Returns the [work] done.
    fn undo(self, bytes: &[u8], held: Option<Held>, table: &mut Table) -> usize {
        let hash = self.hash;
        match (held, self.kind) {
            (Some(Held::Record { record, .. }), _) => {
                table.set(Key { hash, bytes: record.record().key() }, Some(record.as_new()), |_| ());
            }
            (Some(Held::Inverse(inverse)), _) => return apply_inverse(table, hash, &inverse),
            (Some(Held::Table(old)), _) => *table = old,
            (None, Kind::Nothing | Kind::Held) => {}
            (None, Kind::Created | Kind::Edited) => return apply_inverse(table, hash, bytes),
            (None, Kind::Overwritten) => {
                table.set(Key { hash, bytes: unpack(bytes).key }, Some(New::encoded(&unpack(bytes), bytes)), |_| ());
            }
        }
        work::CHANGE
    }
}

impl UndoLog {
    pub(crate) fn new() -> Self {
        Self { older: VecDeque::new(), newest: Run::default(), base: 0, first: 0, held: SharedQueue::new(), memory: 0 }
    }

    #[inline(always)]
    pub(crate) fn prefetch_for_write(&self) {
        claim(self.newest.steps.as_ptr_range().end, size_of::<Step>());
        claim_for_record(&self.newest.bytes, self.newest.bytes.len());
    }

    /// Prefetches some of the last `count` steps.
    #[inline(always)]
    pub(super) fn prefetch_last(&self, count: usize) {
        let steps = &self.newest.steps[self.newest.steps.len().saturating_sub(count.min(RUN_LEN / 8))..];
        fetch(steps.as_ptr(), size_of_val(steps));
    }

    /// The bytes that the log takes or keeps alive.
    pub(crate) fn memory(&self) -> usize {
        self.memory
    }

    /// The numbers of the steps that have not committed.
    #[inline]
    pub(crate) fn numbers(&self) -> std::ops::Range<usize> {
        self.first..self.base + self.older.len() * RUN_LEN + self.newest.steps.len()
    }

    /// Step `number` and the later ones of its run.
    #[inline]
    fn steps_from(&self, number: usize) -> &[Step] {
        let place = number - self.base;
        match self.older.get(place / RUN_LEN) {
            Some(run) => &run.steps[place % RUN_LEN..],
            None => &self.newest.steps[place - self.older.len() * RUN_LEN..],
        }
    }

    /// See [`Step::hash`].
    #[inline]
    pub(crate) fn hash_of(&self, number: usize) -> u64 {
        self.steps_from(number)[0].hash
    }

    /// The hashes of the keys that have changed, or `None` if all have.
    pub(crate) fn changed_keys(&self) -> Option<impl Iterator<Item = u64>> {
        let hashes = self.numbers().map(|number| self.hash_of(number)).filter(|&hash| hash != NO_KEY);
        hashes.clone().all(|hash| hash != EVERY_KEY).then_some(hashes)
    }

    /// The index of the entry that step `number` is a part of.
    #[inline]
    pub(crate) fn index_of(&self, number: usize) -> u64 {
        self.steps_from(number)[0].index
    }

    #[inline]
    pub(crate) fn oldest_index(&self) -> Option<u64> {
        self.steps_from(self.first).first().map(|step| step.index)
    }

    /// Has `apply` change `key` as part of entry `index`, and logs the undo. `is_first` says that the entry begins here.
    #[inline(always)]
    pub(crate) fn apply(
        &mut self,
        (index, is_first): (u64, bool),
        table: &mut Table,
        key: Key,
        apply: impl FnOnce(Target) -> Undo,
    ) -> Saved {
        let is_covered = !is_first && self.last_restores(key);
        if self.newest.steps.len() == RUN_LEN && !is_covered {
            self.begin_run();
        }
        let start = self.newest.bytes.len();
        let undo = apply(Target { table, key, saved: Some(&mut self.newest.bytes) });
        let len = self.newest.bytes.len() - start;
        let (kind, hash, held) = match undo {
            Undo::Nothing => (Kind::Nothing, NO_KEY, None),
            Undo::Created => (Kind::Created, key.hash, None),
            Undo::Overwritten => (Kind::Overwritten, key.hash, None),
            Undo::Edited => (Kind::Edited, key.hash, None),
            Undo::Held(held) => (Kind::Held, if let Held::Table(_) = *held { EVERY_KEY } else { key.hash }, Some(held)),
        };
        let mut memory = held.as_ref().map_or(len, |held| held.memory());
        if is_covered {
            memory = self.merge(start, memory);
        } else if held.is_some() || len > MAX_PAGED_BYTES {
            self.hold(start, held);
            self.push(Step { index, hash, len: 0, kind: Kind::Held });
        } else {
            self.push(Step { index, hash, len: len as u16, kind });
        }
        Saved { memory, inverse_len: if kind == Kind::Edited { len } else { 0 } }
    }

    #[inline(always)]
    fn push(&mut self, step: Step) {
        self.memory += step.memory();
        self.newest.steps.push(step);
        // Otherwise the next change's stores would miss the cache, and the unlocking of the shard would wait for them.
        let (end, wanted) = (self.newest.bytes.as_ptr_range().end, 2 * usize::from(step.len));
        fetch(end, USUALLY_AHEAD);
        if wanted > USUALLY_AHEAD {
            fetch(end, self.newest.bytes.spare_capacity_mut().len().min(wanted));
        }
        fetch(self.newest.steps.as_ptr_range().end.wrapping_add(1), 1);
    }

    #[inline(never)]
    fn begin_run(&mut self) {
        let next =
            Run { steps: Vec::with_capacity(RUN_LEN), bytes: Vec::with_capacity(self.newest.bytes.len() * 9 / 8) };
        self.older.push_back(Arc::new(std::mem::replace(&mut self.newest, next)));
    }

    /// Keeps `held`, or else the bytes from `start` on, apart from the runs. The commit then frees them at once.
    #[inline(never)]
    fn hold(&mut self, start: usize, held: Option<Box<Held>>) {
        let held = held.unwrap_or_else(|| Box::new(Held::Inverse(self.newest.bytes[start..].into())));
        self.truncate(start);
        self.memory += size_of::<Held>() + held.memory();
        self.held.push_back(held);
    }

    fn truncate(&mut self, len: usize) {
        self.newest.bytes.truncate(len);
        self.newest.bytes.shrink_to(2 * RUN_LEN * MAX_PAGED_BYTES);
    }

    /// Whether the last step restores `key` whole. If so, a later change to that key in the same entry needs no undo.
    fn last_restores(&self, key: Key) -> bool {
        let (Some(last), bytes) = (self.newest.steps.last(), &self.newest.bytes) else { return false };
        match (last.kind, self.held.back().map(|held| &**held)) {
            _ if last.hash != key.hash => false,
            (Kind::Created | Kind::Overwritten, _) => {
                unpack(&bytes[bytes.len() - usize::from(last.len)..]).key == key.bytes
            }
            (Kind::Held, Some(Held::Record { record, .. })) => record.record().key() == key.bytes,
            _ => false,
        }
    }

    /// Drops an undo that the last step makes needless. What it would have kept, that step's record may now keep.
    /// Returns how many more bytes that is.
    #[inline(never)]
    fn merge(&mut self, start: usize, memory: usize) -> usize {
        self.truncate(start);
        let is_held = self.newest.steps.last().is_some_and(|last| last.kind == Kind::Held);
        let Some(Held::Record { record, bytes }) = self.held.back_mut().filter(|_| is_held).map(|held| &mut **held)
        else {
            return 0;
        };
        let more = memory.min(record.record().memory() - *bytes);
        *bytes += more;
        self.memory += more;
        more
    }

    /// Drops the undos of the entries through `index`.
    #[inline]
    pub(crate) fn commit_through(&mut self, index: u64, garbage: &mut Garbage) {
        loop {
            let (mut count, mut memory, mut held) = (0, 0, 0);
            for step in self.steps_from(self.first).iter().take_while(|step| step.index <= index) {
                (count, memory, held) =
                    (count + 1, memory + step.memory(), held + usize::from(step.kind == Kind::Held));
            }
            (self.first, self.memory) = (self.first + count, self.memory - memory);
            for held in std::iter::from_fn(|| self.held.pop_front()).take(held) {
                self.memory -= size_of::<Held>() + held.memory();
                garbage.keep(*held);
            }
            if self.first < self.base + RUN_LEN || self.older.pop_front().is_none() {
                return self.reset_if_empty();
            }
            self.base += RUN_LEN;
        }
    }

    #[inline]
    fn reset_if_empty(&mut self) {
        if self.numbers().is_empty() {
            self.base = self.first;
            self.newest.steps.clear();
            self.newest.bytes.clear();
            self.newest.bytes.shrink_to(KEPT_BYTES);
        }
    }

    /// Rolls back the changes to `key` in `copy`, a table that has only that key. Leaves the log as it is. Gives up if `work`
    /// is spent, or if every key has been deleted.
    pub(crate) fn undo_in_copy(&self, key: Key, copy: &mut Table, work: &mut Work) -> Option<()> {
        let (mut left, mut all_held) = (self.numbers().len(), self.held.iter().rev());
        work.pay(left * work::COMPARISON).ok()?;
        for run in self.older.iter().map(|run| &**run).chain([&self.newest]).rev() {
            let mut earlier = &run.bytes[..];
            for step in run.steps.iter().rev().take(left) {
                let bytes = earlier.split_off(earlier.len() - usize::from(step.len)..)?;
                let held = if step.kind == Kind::Held { all_held.next() } else { None };
                if step.hash == EVERY_KEY {
                    return None;
                } else if step.hash == key.hash {
                    work.pay(step.undo(bytes, held.map(|held| Held::clone(held)), copy)).ok()?;
                }
            }
            left = left.saturating_sub(run.steps.len());
        }
        Some(())
    }

    /// Rolls the newest change back, if there is one, and returns the [work] done.
    pub(crate) fn undo_last(&mut self, table: &mut Table) -> Option<usize> {
        let step = self.newest.steps.pop()?;
        let start = self.newest.bytes.len() - usize::from(step.len);
        let held = (step.kind == Kind::Held).then(|| self.held.pop_back().expect("each such step has one"));
        self.memory -= held.as_ref().map_or(0, |held| size_of::<Held>() + held.memory());
        let cost = step.undo(&self.newest.bytes[start..], held.map(|held| *held), table);
        self.memory -= step.memory();
        self.newest.bytes.truncate(start);
        if let Some(run) = self.older.pop_back_if(|_| self.newest.steps.is_empty()) {
            self.newest = Arc::unwrap_or_clone(run);
        }
        self.reset_if_empty();
        Some(cost)
    }
}

/// Returns the [work] done.
fn apply_inverse(table: &mut Table, hash: u64, inverse: &[u8]) -> usize {
    let change: Change = unpack(inverse);
    let key = Key { hash, bytes: change.key };
    let cost = change.cost(table, key);
    change.apply(Target::for_good(table, key), inverse);
    cost
}

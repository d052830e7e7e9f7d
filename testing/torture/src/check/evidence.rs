//! Derives from the reads which writes took effect, and which writes were lost.
//!
//! A write is *observed* by its acknowledgement, and by each read that returns its value: at some instant during that
//! operation, the write was the latest for its key. A read *misses* a write if both of these hold:
//!
//! - an observation of the write ended before the read was sent;
//! - the read returned an older state of the key, one that had taken effect before that observation began.
//!
//! A correct store misses a write only if the write was lost. A stale read looks the same at first, and is exposed when
//! the write, or a write that depends on it, is observed again.

use std::collections::{BTreeSet, BinaryHeap};

use hashbrown::HashMap;

use super::{Claim, Verdicts};
use crate::record::{Call, Found, Key, Nanos, Op, OpId};

/// A write that certainly took effect.
pub(super) struct Write<'a> {
    pub(super) op: &'a Op,
    /// The observation that ended first.
    pub(super) first_observation: &'a Op,
    /// The observation that began last.
    pub(super) last_observation: &'a Op,
    /// The first read to finish that missed the write. If there is one, the write was lost before that read ended.
    pub(super) missed_by: Option<&'a Op>,
}

impl Write<'_> {
    /// A time by which the write had taken effect.
    pub(super) fn in_effect(&self) -> Nanos {
        self.first_observation.replied
    }

    /// The epoch of the first observation, according to the store's receipt.
    pub(super) fn epoch(&self) -> Option<u64> {
        self.first_observation.log_position().map(|log_position| log_position.epoch)
    }

    fn lost_before(&self, time: Nanos) -> Option<&Op> {
        self.missed_by.filter(|read| read.replied < time)
    }
}

/// What the operations on one shard show about its writes.
pub(super) struct Evidence<'a> {
    pub(super) writes: Vec<Write<'a>>,
    ops: HashMap<OpId, &'a Op>,
    /// The index of each write in `writes`.
    positions: HashMap<OpId, usize>,
}

impl<'a> Evidence<'a> {
    /// Gathers the evidence, and checks the claims that concern one key at a time.
    pub(super) fn gather(ops: &'a [Op], load_ended: Nanos, verdicts: &mut Verdicts) -> Self {
        let by_id = ops.iter().map(|op| (op.id, op)).collect();
        let mut evidence = Self { writes: Vec::new(), ops: by_id, positions: HashMap::new() };
        let key_of = |op: &Op| op.written_key().or(op.reading().map(|(key, _)| key));
        let mut keyed: Vec<(Key, &Op)> = ops.iter().filter_map(|op| Some((key_of(op)?, op))).collect();
        keyed.sort_unstable_by_key(|&(key, op)| (key, op.sent));

        for of_key in keyed.chunk_by(|a, b| a.0 == b.0) {
            let ops: Vec<&Op> = of_key.iter().map(|&(_, op)| op).collect();
            let observations = evidence.observe(&ops, verdicts);
            evidence.find_misses(&ops, observations, verdicts);
            check_read_back(&ops, load_ended, verdicts);
        }
        evidence
    }

    pub(super) fn op(&self, id: OpId) -> Option<&'a Op> {
        self.ops.get(&id).copied()
    }

    pub(super) fn write(&self, id: OpId) -> Option<&Write<'a>> {
        self.positions.get(&id).map(|&position| &self.writes[position])
    }

    /// The write that an operation made or read.
    pub(super) fn observed_by(&self, op: &Op) -> Option<&Write<'a>> {
        match op.reading() {
            Some((_, Found::Value(put))) => self.write(put),
            _ => self.write(op.id),
        }
    }

    /// Each lost write, with the read that proves the loss.
    pub(super) fn lost(&self) -> impl Iterator<Item = (&Write<'a>, &'a Op)> {
        self.writes.iter().filter_map(|write| Some((write, write.missed_by?)))
    }

    /// Records every observation among one key's operations. Returns the observations, each with the index of its
    /// write.
    fn observe(&mut self, ops: &[&'a Op], verdicts: &mut Verdicts) -> Vec<(&'a Op, usize)> {
        let mut observations = Vec::new();
        for &op in ops {
            let write = match op.reading() {
                Some((key, found)) => self.source(op, key, found, verdicts),
                None => op.succeeded().then_some(op),
            };
            let Some(write) = write else { continue };
            let position = *self.positions.entry(write.id).or_insert_with(|| {
                self.writes.push(Write { op: write, first_observation: op, last_observation: op, missed_by: None });
                self.writes.len() - 1
            });
            let write = &mut self.writes[position];
            write.last_observation = op;
            if op.replied < write.in_effect() {
                write.first_observation = op;
            }
            observations.push((op, position));
        }
        observations
    }

    /// The put whose value a read returned. Reports a violation unless that put could have been applied to that key by
    /// then.
    fn source(&self, read: &Op, key: Key, found: Found, verdicts: &mut Verdicts) -> Option<&'a Op> {
        verdicts.count(Claim::OneHistory, 1);
        let put = match found {
            Found::Value(put) => self.op(put),
            Found::Garbage => None,
            Found::Absent | Found::NotRead => return None,
        };
        let possible = |put: &Op| put.written_key() == Some(key) && !is_delete(put) && put.sent <= read.replied;
        match put {
            Some(put) if possible(put) => return Some(put),
            Some(put) => verdicts.refute(
                Claim::OneHistory,
                &[
                    ("This was refused, or was not yet sent, or is no put of that key", put),
                    ("Yet a read returned it", read),
                ],
            ),
            None => verdicts.refute(Claim::OneHistory, &[("A read returned a value that nobody put", read)]),
        }
        None
    }

    /// Goes through one key's reads in the order sent, and records the writes that each read missed.
    fn find_misses(&mut self, ops: &[&'a Op], mut observations: Vec<(&'a Op, usize)>, verdicts: &mut Verdicts) {
        observations.sort_unstable_by_key(|(op, _)| op.replied);
        let mut observations = observations.into_iter().peekable();
        let mut observed = Observed::default();
        let mut deletes = Deletes::of(ops);

        for &read in ops {
            let Some((_, found)) = read.reading() else { continue };
            while let Some((observation, position)) = observations.next_if(|(op, _)| op.replied < read.sent) {
                observed.note(position, observation.sent);
            }
            let returned = self.observed_by(read);
            if let Some((write, miss)) = returned.and_then(|write| Some((write, write.lost_before(read.sent)?))) {
                let steps =
                    [("A put", write.op), ("It was gone by this read", miss), ("Yet a later read found it", read)];
                verdicts.refute(Claim::LostStaysLost, &steps);
                continue;
            }
            let state_since = match found {
                Found::Absent => deletes.absent_since(read, self),
                _ => returned.map_or(Nanos::MAX, Write::in_effect),
            };
            let returned = returned.map(|write| write.op.id);
            let mut missed = observed.after(state_since);
            missed.retain(|&position| Some(self.writes[position].op.id) != returned);
            verdicts.count(Claim::LostStaysLost, usize::from(!missed.is_empty()));
            for position in missed {
                let write = &mut self.writes[position];
                if write.lost_before(read.sent).is_some() {
                    observed.forget(position); // No later read can prove its loss any sooner.
                } else if write.lost_before(read.replied).is_none() {
                    write.missed_by = Some(read);
                }
            }
        }
    }
}

/// The writes of one key, ordered by the start of their latest finished observation.
#[derive(Default)]
struct Observed {
    latest: HashMap<usize, Nanos>,
    ordered: BTreeSet<(Nanos, usize)>,
}

impl Observed {
    fn note(&mut self, position: usize, began: Nanos) {
        let began = self.forget(position).map_or(began, |earlier| earlier.max(began));
        self.latest.insert(position, began);
        self.ordered.insert((began, position));
    }

    fn forget(&mut self, position: usize) -> Option<Nanos> {
        self.latest.remove(&position).inspect(|&began| _ = self.ordered.remove(&(began, position)))
    }

    fn after(&self, time: Nanos) -> Vec<usize> {
        self.ordered.range((time, usize::MAX)..).map(|&(_, position)| position).collect()
    }
}

/// The deletes of one key. All deletes leave the same state, so a read of nil is attributed to the latest delete that
/// could explain it.
struct Deletes<'a> {
    /// The deletes not yet sent, the earliest last.
    unsent: Vec<&'a Op>,
    /// The deletes sent, ordered by when they had taken effect. A delete of unknown outcome may take effect at any
    /// time.
    sent: BinaryHeap<(Nanos, OpId)>,
}

impl<'a> Deletes<'a> {
    fn of(ops: &[&'a Op]) -> Self {
        let unsent = ops.iter().rev().copied().filter(|op| is_delete(op) && op.written_key().is_some()).collect();
        Self { unsent, sent: BinaryHeap::new() }
    }

    /// The latest time at which the key can have become absent, for a `read` of nil. Reads must be passed in the order
    /// sent.
    fn absent_since(&mut self, read: &Op, evidence: &Evidence) -> Nanos {
        while let Some(delete) = self.unsent.pop_if(|delete| delete.sent < read.sent) {
            self.sent.push((if delete.succeeded() { delete.replied } else { Nanos::MAX }, delete.id));
        }
        if self.unsent.last().is_some_and(|delete| delete.sent <= read.replied) {
            return Nanos::MAX;
        }
        let is_lost = |delete| evidence.write(delete).is_some_and(|write| write.lost_before(read.sent).is_some());
        while self.sent.peek().is_some_and(|&(_, delete)| is_lost(delete)) {
            self.sent.pop();
        }
        self.sent.peek().map_or(0, |&(in_effect, _)| in_effect)
    }
}

fn is_delete(op: &Op) -> bool {
    matches!(op.call, Call::Delete(_))
}

fn check_read_back(ops: &[&Op], load_ended: Nanos, verdicts: &mut Verdicts) {
    let Some(write) = ops.iter().find(|op| op.written_key().is_some()) else { return };
    verdicts.count(Claim::EverythingReadBack, 1);
    if !ops.iter().any(|op| op.reading().is_some() && op.sent >= load_ended) {
        verdicts.refute(Claim::EverythingReadBack, &[("No read of this key was answered after the load", write)]);
    }
}

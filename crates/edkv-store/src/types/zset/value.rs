//! A sorted set: [packed] while it is small, and then a hash table by name and a B+ tree by score.

use std::ops::Range;

use arrayvec::ArrayVec;

use super::edit::Edit;
use super::packed::{self, Entry};
use super::score::sortable;
use crate::buffer::Buffer;
use crate::effect::Change;
use crate::record::{NEVER, New, Record, usual_memory};
use crate::table::prefetch::{Prefetch, prefetch_all};
use crate::table::{Hasher, Key, Table};
use crate::types::Value;
use crate::types::expiring::{Expiries, Name};
use crate::types::tree::{Item, NEW_LEAF, SortKey, Tree};

/// A sorted set in either form.
#[derive(Clone, Copy)]
pub(crate) enum Members<'a> {
    Packed(&'a [u8]),
    Indexed(&'a SortedSet),
}

/// A clone shares both indexes with the original, and an edit copies only the shared nodes on its path.
#[derive(Clone)]
pub(crate) struct SortedSet {
    /// Each member is a string record whose key is the member's name and whose value is the score.
    pub(super) by_name: Table,
    pub by_score: Tree<Member>,
    name_bytes: usize,
    /// The heap bytes of the tree's copies of long names.
    long_name_memory: usize,
}

#[derive(Clone, Default)]
pub(crate) struct Member {
    /// Never NaN.
    pub score: f64,
    /// The last Unix millisecond in which the member exists, or [`NEVER`].
    pub expires_at: u64,
    name: Name,
}

/// Reads a record of [`SortedSet::by_name`].
#[inline]
pub(crate) fn entry_of(record: Record<'_>) -> Entry<'_> {
    let Value::String(score) = record.value() else { unreachable!("a member is a string") };
    (record.key(), f64::from_le_bytes(score.try_into().expect("a member's value is its score")), record.expires_at())
}

impl<'a> Members<'a> {
    /// The members of a sorted set. Any other record has none.
    #[inline]
    pub(super) fn of(record: Option<Record<'a>>) -> Self {
        if let Some(Value::SortedSet(members)) = record.map(Record::value) { members } else { Self::Packed(&[]) }
    }

    pub(crate) fn len(self) -> usize {
        match self {
            Self::Packed(set) => packed::size(set).0,
            Self::Indexed(set) => set.len(),
        }
    }

    /// The names of the members at `ranks`, which must all exist.
    pub(crate) fn names_at(self, ranks: Range<usize>) -> Vec<&'a [u8]> {
        match self {
            Self::Packed(set) => {
                packed::entries(set).take(ranks.end).skip(ranks.start).map(|(name, ..)| name).collect()
            }
            Self::Indexed(set) => set.by_score.at(ranks).map(Member::name).collect(),
        }
    }

    /// The score and the expiry of the member called `name`.
    pub(super) fn state(self, name: &[u8]) -> Option<(f64, Option<u64>)> {
        let entry = match self {
            Self::Packed(set) => packed::find(set, name),
            Self::Indexed(set) => set.by_name.get(set.by_name.key(name)).map(entry_of),
        };
        entry.map(|(_, score, expires_at)| (score, expires_at))
    }

    /// The expiry of the first member to expire, and of the last.
    pub(crate) fn expiries(self) -> (u64, u64) {
        match self {
            Self::Packed(set) => Expiries::among(packed::entries(set).map(|(.., expires_at)| expires_at)),
            Self::Indexed(set) => set.expiries(),
        }
    }

    /// The names of up to `limit` members that have expired.
    pub(crate) fn expired(self, now_ms: u64, limit: usize) -> Vec<&'a [u8]> {
        match self {
            Self::Packed(set) => {
                let expired = packed::entries(set).filter(|(.., expires_at)| expires_at.is_some_and(|at| at < now_ms));
                expired.take(limit).map(|(name, ..)| name).collect()
            }
            Self::Indexed(set) => set.by_score.expired(now_ms, limit).into_iter().map(Member::name).collect(),
        }
    }
}

impl Member {
    #[inline]
    pub(crate) fn new(name: &[u8], score: f64, expires_at: Option<u64>) -> Self {
        Self { score, expires_at: expires_at.unwrap_or(NEVER), name: Name::new(name) }
    }

    pub(super) fn of((name, score, expires_at): Entry) -> Self {
        Self::new(name, score, expires_at)
    }

    pub(crate) fn name(&self) -> &[u8] {
        self.name.bytes()
    }

    pub(crate) fn is_expired(&self, now_ms: u64) -> bool {
        self.expires_at < now_ms
    }
}

impl Item for Member {
    type Extent = Expiries;

    /// Redis's order is by score, and then by name.
    #[inline(always)]
    fn prefix(&self) -> u64 {
        sortable(self.score)
    }

    #[inline(always)]
    fn name(&self) -> &[u8] {
        self.name.bytes()
    }

    fn extent(&self) -> Expiries {
        Expiries::at(self.expires_at)
    }
}

impl SortedSet {
    pub(super) fn new(hasher: Hasher) -> Self {
        Self { by_name: Table::of_elements(hasher), by_score: Tree::EMPTY, name_bytes: 0, long_name_memory: 0 }
    }

    pub(crate) fn len(&self) -> usize {
        self.by_name.len()
    }

    /// Gives the member called `name` a score and an expiry, or removes it. Returns what it had before.
    pub(super) fn set(&mut self, name: &[u8], state: Option<(f64, Option<u64>)>) -> Option<(f64, Option<u64>)> {
        let old = self.set_by_name(self.by_name.key(name), state);
        let old_key = old.map(|(score, _)| SortKey { prefix: sortable(score), name });
        self.by_score.exchange(old_key, state.map(|(score, expires_at)| Member::new(name, score, expires_at)));
        old
    }

    /// Like [`Self::set`] for each of `edits`, and gives `undo` each inverse. Members that go at the end in order, as those of a
    /// snapshot do, are added a leaf at a time.
    #[inline(never)]
    pub(super) fn set_many<'a>(&mut self, edits: &mut impl Iterator<Item = Edit<'a>>, mut undo: impl FnMut(Edit<'a>)) {
        loop {
            let batch: ArrayVec<_, NEW_LEAF> = edits.take(NEW_LEAF).map(|it| (self.by_name.key(it.name), it)).collect();
            batch.iter().for_each(|(key, _)| self.by_name.prefetch_first_node(key.hash));
            prefetch_all(&self.by_name, batch.iter().map(|(key, _)| Prefetch::of_element(key.hash)));
            let mut leaf = Vec::with_capacity(NEW_LEAF);
            leaf.extend(batch.iter().map_while(|(_, it)| it.state.map(|(score, at)| Member::new(it.name, score, at))));
            if leaf.len() == NEW_LEAF && self.by_score.may_append(&leaf) {
                self.by_score.append(leaf);
                for &(key, Edit { name, state }) in &batch {
                    let old = self.set_by_name(key, state);
                    old.inspect(|&(score, _)| _ = self.by_score.remove(SortKey { prefix: sortable(score), name }));
                    undo(Edit { name, state: old });
                }
            } else {
                batch.iter().for_each(|&(_, Edit { name, state })| undo(Edit { name, state: self.set(name, state) }));
            }
            if !batch.is_full() {
                return;
            }
        }
    }

    /// The part of [`Self::set`] that leaves the tree alone.
    #[inline(always)]
    fn set_by_name(&mut self, key: Key, state: Option<(f64, Option<u64>)>) -> Option<(f64, Option<u64>)> {
        let (name, mut record) = (key.bytes, Buffer::new());
        let new = state.map(|(score, at)| New::pack(&Change::string(name, &score.to_le_bytes(), at), &mut record));
        let old = self.by_name.set(key, new, |old| (entry_of(old).1, old.expires_at()));
        let long_name_memory = Name::memory(name);
        if old.is_some() {
            self.name_bytes -= name.len();
            self.long_name_memory -= long_name_memory;
        }
        if state.is_some() {
            self.name_bytes += name.len();
            self.long_name_memory += long_name_memory;
        }
        old
    }

    /// See [`Collection::relocate`](crate::types::Collection::relocate).
    pub(crate) fn relocate(&mut self, position: u64) -> Option<u64> {
        let next = self.by_name.relocate_segment(position);
        for member in self.by_name.unshared_records(position, next).map(entry_of).map(Member::of) {
            if self.by_score.relocate(member.key()) && matches!(member.name, Name::Long(_)) {
                self.by_score.insert(member);
            }
        }
        next
    }

    /// The expiry of the first member to expire, and of the last.
    pub(crate) fn expiries(&self) -> (u64, u64) {
        self.by_score.expiries()
    }

    pub(crate) fn memory(&self) -> usize {
        self.by_name.memory() + self.by_score.memory() + self.long_name_memory
    }

    /// An estimate of [`Self::memory`]. Moving a member, or changing its expiry, leaves this the same.
    pub(crate) fn data_size(&self) -> usize {
        usual_memory(self.len(), self.name_bytes + self.len() * size_of::<f64>())
            + self.by_score.memory()
            + self.long_name_memory
    }

    pub(crate) fn records(&self) -> &Table {
        &self.by_name
    }
}

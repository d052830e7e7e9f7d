//! Prefetching the elements of large collections, once their keys have been [prefetched](crate::table::prefetch).
//!
//! Moving one member of a sorted set is a chain of a dozen cache misses: through the table to the member's old score, and
//! then down the tree to two leaves. A leader takes each step for several commands in turn, and a follower for several
//! changes. This affects only speed.

use arrayvec::ArrayVec;

use super::tree::{ALWAYS_CACHED, Descent, Item, SortKey, Tree};
use super::{Collection, fields, ordered, zset};
use crate::effect::Change;
use crate::record::{Indexed, Record};
use crate::table::prefetch::{AtOnce, PREFETCH_KEYS, Prefetch, Sink};
use crate::table::{Key, Table};

/// Nothing pays for prefetching, so a longer name is not hashed.
const LONGEST_NAME: usize = 1 << 10;
const FIRST: SortKey = SortKey { prefix: 0, name: &[] };
const LAST: SortKey = SortKey { prefix: u64::MAX, name: &[] };

/// What a command or a change will probably touch in the collection at its key.
#[derive(Clone, Copy)]
pub(crate) enum Wanted<'a> {
    /// The element with this name, and the place of its new score.
    Named(&'a [u8], Option<f64>),
    /// The value of the element with this name, but not its place in the order.
    Value(&'a [u8]),
    /// One end of a list or a stream, or both.
    First,
    Last,
    Ends,
}

impl Wanted<'_> {
    /// The element that argument `AT` names. `args` begin with the command's name.
    pub(crate) fn at<'a, const AT: usize>(args: &[&'a [u8]]) -> Option<Wanted<'a>> {
        args.get(AT).map(|name| Wanted::Named(name, None))
    }

    /// The value of the element that the argument after the key names.
    pub(crate) fn only_value<'a>(args: &[&'a [u8]]) -> Option<Wanted<'a>> {
        args.get(2).copied().map(Wanted::Value)
    }

    pub(crate) fn ends<'a>(_: &[&'a [u8]]) -> Option<Wanted<'a>> {
        Some(Wanted::Ends)
    }
}

/// The progress of prefetching one element. See [`Store::element_to_prefetch`](crate::Store::element_to_prefetch).
pub struct ElementPrefetch<'a> {
    key_hash: u64,
    wanted: Wanted<'a>,
    lookup: Lookup<'a>,
    /// The ways down the collection's tree: to the element's old place, and to its new one.
    ways: [Option<Descent<'a>>; 2],
}

/// The progress in the collection's table of names.
enum Lookup<'a> {
    NotBegun,
    Underway(Key<'a>, Prefetch),
    Fetched(Key<'a>),
    Done,
    /// A list or a stream has no table, and has had so many steps.
    InList(u8),
}

impl<'a> ElementPrefetch<'a> {
    #[inline]
    pub(crate) fn new(key_hash: u64, wanted: Wanted<'a>) -> Self {
        Self { key_hash, wanted, lookup: Lookup::NotBegun, ways: [None, None] }
    }

    /// Takes the next step, in the shard whose keys are `table`. Returns whether more steps remain.
    pub(crate) fn step_in(&mut self, table: &Table, sink: &mut impl Sink) -> bool {
        table.likely_collection(self.key_hash).is_some_and(|record| self.step(record, sink))
    }

    #[inline(always)]
    fn step(&mut self, record: &Indexed, sink: &mut impl Sink) -> bool {
        let is_first = matches!(self.lookup, Lookup::NotBegun);
        if is_first {
            sink.want_bytes(record.key.as_ptr(), 1);
        }
        match &record.collection {
            Collection::Hash(fields) | Collection::Set(fields) => {
                let deadlines = fields.deadlines().tree();
                self.look_up(fields.records(), |field| field.expires_at(), sink);
                if deadlines.len() == 0 {
                    return matches!(self.lookup, Lookup::Underway(..));
                }
                self.descend(is_first, deadlines, sink)
            }
            Collection::SortedSet(set) => {
                self.look_up(set.records(), |member| Some(zset::sortable(zset::entry_of(member).1)), sink);
                self.descend(is_first, &set.by_score, sink)
            }
            // Few are this long, and most writes are at their ends.
            Collection::List(tree) | Collection::Stream(tree) if tree.len() >= ALWAYS_CACHED => false,
            Collection::List(tree) | Collection::Stream(tree) => {
                let steps = if let Lookup::InList(steps) = self.lookup { steps } else { 0 };
                self.lookup = Lookup::InList(steps + 1);
                let mut towards = |key| tree.prefetch(key, steps, sink);
                match self.wanted {
                    Wanted::Named(name, _) | Wanted::Value(name) => towards(ordered::sort_key(name)),
                    Wanted::First => towards(FIRST),
                    Wanted::Last => towards(LAST),
                    Wanted::Ends => towards(FIRST) | towards(LAST),
                }
            }
        }
    }

    /// `prefix_of` gives the place in the tree of an element that has been found.
    #[inline(always)]
    fn look_up(&mut self, by_name: &Table, prefix_of: impl Fn(Record) -> Option<u64>, sink: &mut impl Sink) {
        let way = |prefix, name| Descent::new(SortKey { prefix, name });
        if let (Lookup::NotBegun, Wanted::Named(name, _) | Wanted::Value(name)) = (&self.lookup, self.wanted)
            && name.len() <= LONGEST_NAME
        {
            let key = by_name.key(name);
            if let Wanted::Named(_, Some(score)) = self.wanted {
                self.ways[1] = Some(way(zset::sortable(score), name));
            }
            self.lookup = Lookup::Underway(key, Prefetch::of_element(key.hash));
        }
        match self.lookup {
            Lookup::Underway(key, ref mut progress) => {
                if !by_name.prefetch(progress, sink) {
                    self.lookup = if let Wanted::Value(_) = self.wanted { Lookup::Done } else { Lookup::Fetched(key) };
                }
            }
            Lookup::Fetched(key) => {
                self.ways[0] = by_name.get(key).and_then(prefix_of).map(|prefix| way(prefix, key.bytes));
                self.lookup = Lookup::Done;
            }
            // The key may have held another type at the last step.
            Lookup::NotBegun | Lookup::Done | Lookup::InList(_) => self.lookup = Lookup::Done,
        }
    }

    #[inline(always)]
    fn descend<T: Item>(&mut self, is_first: bool, tree: &Tree<T>, sink: &mut impl Sink) -> bool {
        if is_first {
            tree.prefetch_root(sink);
            return true;
        }
        for way in &mut self.ways {
            way.take_if(|way| way.step(tree, sink).is_none());
        }
        !matches!((&self.lookup, &self.ways), (Lookup::Done, [None, None]))
    }
}

/// Takes every step for the first elements that some changes edit. Each change comes with the hash of its key in `table`.
#[inline(never)]
pub(crate) fn prefetch_edits<'a>(table: &Table, changes: impl Iterator<Item = (&'a Change<'a>, u64)>) {
    let mut elements = ArrayVec::<_, { 2 * PREFETCH_KEYS }>::new();
    for (change, hash) in changes {
        let Some(record) = table.likely_collection(hash) else { continue };
        let mut add = |wanted| elements.try_push((record, ElementPrefetch::new(hash, wanted))).is_ok();
        _ = match &record.collection {
            other if other.kind().of_type() != change.kind.of_type() => continue,
            Collection::Hash(_) | Collection::Set(_) => fields::effect::wanted(change.body).all(&mut add),
            Collection::SortedSet(_) => zset::effect::wanted(change.body).all(&mut add),
            Collection::List(tree) | Collection::Stream(tree) if tree.len() >= ALWAYS_CACHED => continue,
            Collection::List(_) | Collection::Stream(_) => ordered::effect::wanted(change.body).all(&mut add),
        };
    }
    let mut underway: ArrayVec<_, { 2 * PREFETCH_KEYS }> = elements.iter_mut().collect();
    while !underway.is_empty() {
        underway.retain(|(record, element)| element.step(record, &mut AtOnce));
    }
}

//! Walking through a table.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::blocks::Walk;
use super::index::Entry;
use super::node::{Contents, Node};
use super::segment::Segment;
use super::{Filter, Table};
use crate::record::Record;

impl Table {
    /// The segment that covers `position`, if it has any key, and the first position after it.
    pub(super) fn segment_at(&self, position: u64) -> (Option<&Segment>, Option<u64>) {
        let (mut node, mut last) = (&self.root, u64::MAX);
        loop {
            match &node.contents {
                Contents::Branch(branch) => match branch.child(position) {
                    Some(child) => (node, last) = (child, *branch.positions(position).end()),
                    None if position < branch.first_position() => return (None, Some(branch.first_position())),
                    None => return (None, last.checked_add(1)),
                },
                Contents::Segment(segment) => return (Some(segment), last.checked_add(1)),
                Contents::Empty => return (None, last.checked_add(1)),
            }
        }
    }

    fn segments_from(&self, position: u64) -> impl Iterator<Item = &Segment> {
        let all =
            std::iter::successors(Some(self.segment_at(position)), |(_, next)| next.map(|at| self.segment_at(at)));
        all.filter_map(|(segment, _)| segment)
    }

    /// Every record, in no order.
    pub(crate) fn records(&self) -> impl Iterator<Item = Record<'_>> {
        self.segments_from(0).flat_map(|it| it.index.entries().into_iter().map(|entry| it.blocks.get(entry.place())))
    }

    /// The records from `position` on, in order, each with its position.
    pub(crate) fn records_from(&self, position: u64) -> impl Iterator<Item = (u64, Record<'_>)> {
        self.segments_from(position).flat_map(move |segment| {
            // A step of a scan seldom takes the whole segment.
            let later = segment.index.entries().into_iter().filter(|entry| entry.position() >= position);
            let mut later: BinaryHeap<_> = later.map(Reverse).collect();
            std::iter::from_fn(move || later.pop().map(|Reverse(it)| (it.position(), segment.blocks.get(it.place()))))
        })
    }

    /// One record in `every`, after the first `skip`.
    pub(crate) fn sample(&self, every: usize, mut skip: usize) -> impl Iterator<Item = Record<'_>> {
        self.segments_from(0).flat_map(move |segment| {
            let len = usize::from(segment.len);
            let (ranks, entries) =
                ((skip..len).step_by(every), if skip < len { segment.index.entries() } else { Vec::new() });
            skip = skip + ranks.len() * every - len;
            ranks.map(move |rank| segment.blocks.get(entries[rank].place()))
        })
    }

    /// How many keys each of `slots` has.
    pub(crate) fn count_by_slot(&self, slots: std::ops::Range<usize>) -> Vec<u64> {
        let mut counts = vec![0; slots.len()];
        self.root.count_by_slot(0..=u64::MAX, slots.start, &mut counts);
        counts
    }

    /// A record of the segment at a random position, if there is one.
    pub(crate) fn random(&self, random: &mut fastrand::Rng) -> Option<Record<'_>> {
        self.root.segment(random.u64(..)).map(|segment| segment.blocks.get(segment.index.random(random).place()))
    }

    /// Any record, each as likely as another. This walks the segments.
    pub(crate) fn random_evenly(&self, random: &mut fastrand::Rng) -> Option<Record<'_>> {
        let mut rank = random.choice(0..self.len())?;
        let segment =
            self.segments_from(0).find(|it| rank.checked_sub(it.len.into()).map(|rest| rank = rest).is_none())?;
        Some(segment.blocks.get(segment.index.random(random).place()))
    }

    /// A record at the end of a random path. Unlike [`Self::random`], this finds one even if all the keys share a few slots.
    pub(crate) fn any(&self, random: &mut fastrand::Rng) -> Option<Record<'_>> {
        let mut node = &self.root;
        loop {
            match &node.contents {
                Contents::Branch(it) => {
                    node = random.choice(it.children.iter().filter(|child| !child.is_empty()).collect::<Vec<_>>())?
                }
                Contents::Segment(segment) => return Some(segment.blocks.get(segment.index.random(random).place())),
                Contents::Empty => return None,
            }
        }
    }

    pub(crate) fn into_reader(self) -> Reader {
        Reader { pending: vec![self.root], walk: None, chosen: None }
    }
}

/// Iterates over a table's records, and releases each segment after passing it.
pub(crate) struct Reader {
    /// A stack of the nodes that are still to come.
    pending: Vec<Node>,
    /// The segment that is being read.
    walk: Option<Walk>,
    /// Takes the place of `walk`, if only some keys are wanted.
    chosen: Option<Box<Chosen>>,
}

struct Chosen {
    filter: Filter,
    segment: Option<Segment>,
    /// The entries of the segment that the filter admits, and that are still to come.
    entries: Vec<Entry>,
}

impl Reader {
    /// Leaves out the keys that `filter` does not admit. Call this before reading.
    pub(crate) fn restrict(&mut self, filter: Filter) {
        self.chosen = Some(Box::new(Chosen { filter, segment: None, entries: Vec::new() }));
    }

    #[inline]
    pub(crate) fn next(&mut self) -> Option<Record<'_>> {
        if self.chosen.is_some() { self.next_chosen() } else { Some(self.unfinished_walk()?.take()) }
    }

    fn next_chosen(&mut self) -> Option<Record<'_>> {
        let Chosen { filter, segment, entries } = self.chosen.as_deref_mut()?;
        while entries.is_empty() {
            *segment = None;
            let next = segment.insert(next_segment(&mut self.pending)?);
            next.index.prefetch_all();
            *entries = next.index.entries();
            entries.retain(|entry| filter.admits(entry.position()));
            next.prefetch_records(entries);
        }
        Some(segment.as_ref()?.blocks.get(entries.pop()?.place()))
    }

    /// Appends the next records to `chunk`, for as long as they are in pages, until it has `bytes`.
    pub(crate) fn append_paged(&mut self, bytes: usize, chunk: &mut Vec<u8>) {
        while self.chosen.is_none()
            && chunk.len() < bytes
            && self.unfinished_walk().is_some_and(|walk| walk.append_paged(bytes, chunk))
        {}
    }

    #[inline]
    fn unfinished_walk(&mut self) -> Option<&mut Walk> {
        while !self.walk.as_mut().is_some_and(Walk::find_next) {
            self.walk = None;
            let Segment { index, blocks, .. } = next_segment(&mut self.pending)?;
            self.walk = Some(Walk::new(blocks, &index));
        }
        self.walk.as_mut()
    }
}

fn next_segment(pending: &mut Vec<Node>) -> Option<Segment> {
    loop {
        match pending.pop()?.contents {
            Contents::Empty => {}
            Contents::Branch(branch) => pending.extend(branch.children.iter().rev().cloned()),
            Contents::Segment(segment) => return Some(segment),
        }
    }
}

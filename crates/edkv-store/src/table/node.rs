//! The trie that leads from a key's position to its segment.

use std::ops::RangeInclusive;

use super::branch::Branch;
use super::segment::Segment;
use super::{Key, Tally, make_mut, slot_of};
use crate::record::{Indexed, Kept, NEVER, Record};

/// With this alignment, no node lies in more than two cache lines.
#[derive(Clone)]
#[repr(align(32))]
pub(super) struct Node {
    /// A lower bound on the expiries in this subtree. Writes only lower the bound. [`Self::take_expired`] raises it.
    pub earliest: u64,
    pub contents: Contents,
}

const _: () = assert!(size_of::<Node>() <= 96);

#[derive(Clone)]
pub(super) enum Contents {
    Empty,
    Segment(Segment),
    Branch(Branch),
}

impl Node {
    pub(super) const EMPTY: Self = Self { earliest: NEVER, contents: Contents::Empty };

    pub(super) fn of(segment: Option<Segment>) -> Self {
        segment.map_or(Self::EMPTY, |it| Self { earliest: it.blocks.earliest(), contents: Contents::Segment(it) })
    }

    pub(super) fn is_empty(&self) -> bool {
        matches!(self.contents, Contents::Empty)
    }

    /// The segment that covers `hash`.
    #[inline(always)]
    pub(super) fn segment(&self, hash: u64) -> Option<&Segment> {
        let mut node = self;
        loop {
            match &node.contents {
                Contents::Branch(branch) => node = branch.child(hash)?,
                Contents::Segment(segment) => return Some(segment),
                Contents::Empty => return None,
            }
        }
    }

    /// The same, for writing.
    pub(super) fn segment_mut(&mut self, hash: u64) -> Option<&mut Segment> {
        match &mut self.contents {
            Contents::Branch(branch) => branch.child_mut(hash)?.segment_mut(hash),
            Contents::Segment(segment) => Some(segment),
            Contents::Empty => None,
        }
    }

    /// Adds this node's keys to `counts`, which begins at the slot `first`. The node `covers` some positions.
    pub(super) fn count_by_slot(&self, covers: RangeInclusive<u64>, first: usize, counts: &mut [u64]) {
        let (least, most) = (slot_of(*covers.start()), slot_of(*covers.end()));
        match &self.contents {
            _ if most < first || least >= first + counts.len() => {}
            _ if least == most => counts[least - first] += self.len(),
            Contents::Empty => {}
            Contents::Segment(segment) => {
                for entry in segment.index.entries() {
                    counts.get_mut(slot_of(entry.position()).wrapping_sub(first)).into_iter().for_each(|it| *it += 1);
                }
            }
            Contents::Branch(branch) => {
                let mut next = branch.first_position();
                for child in branch.children.iter() {
                    let covers = branch.positions(next);
                    next = covers.end().wrapping_add(1);
                    child.count_by_slot(covers, first, counts);
                }
            }
        }
    }

    fn len(&self) -> u64 {
        match &self.contents {
            Contents::Empty => 0,
            Contents::Segment(segment) => segment.len.into(),
            Contents::Branch(branch) => branch.children.iter().map(Self::len).sum(),
        }
    }

    /// Splits the overfull segment that covers `hash`.
    #[cold]
    pub(super) fn split(&mut self, hash: u64, tally: &mut Tally) {
        let Some(mut entries) = self.segment(hash).map(|segment| segment.index.entries()) else { return };
        let middle = entries.len() / 2;
        let median = entries.select_nth_unstable(middle).1.position();
        while self.segment(median).is_some_and(Segment::is_overfull) && self.split_at(median, tally) {}
    }

    /// Returns false if the positions have no digit left.
    fn split_at(&mut self, median: u64, tally: &mut Tally) -> bool {
        let Some(branch) = self.make_branch(median, tally) else { return false };
        branch.split_child(median, tally) || branch.child_mut(median).is_some_and(|it| it.split_at(median, tally))
    }

    /// Has no segment cover both `position` and the one before.
    pub(super) fn cut(&mut self, position: u64, tally: &mut Tally) {
        if let Some(branch) = self.make_branch(position, tally)
            && branch.covers(position)
            && branch.cut_before(position, tally) < position
        {
            branch.isolate(position, tally).cut(position, tally);
        }
    }

    /// Returns this node as a branch. A segment first becomes the only child of one that covers its keys and `position`.
    fn make_branch(&mut self, position: u64, tally: &mut Tally) -> Option<&mut Branch> {
        if let Contents::Segment(segment) = &self.contents {
            let difference = segment.index.entries().iter().fold(0, |bits, it| bits | it.position() ^ position);
            let mut branch = Branch::between(position, position ^ difference, tally)?;
            make_mut(&mut branch.children)[0] = self.take();
            self.contents = Contents::Branch(branch);
        }
        if let Contents::Branch(branch) = &mut self.contents { Some(branch) } else { None }
    }

    /// Has this node cover `hash`, if it is empty, or a branch that has skipped a digit in which `hash` differs.
    #[cold]
    pub(super) fn cover(&mut self, hash: u64, is_root: bool, tally: &mut Tally) {
        self.contents = match &self.contents {
            Contents::Segment(_) => return,
            Contents::Empty => Contents::Segment(Segment::new(!is_root, tally)),
            Contents::Branch(narrow) => {
                let first = narrow.first_position();
                let mut wide = Branch::between(hash, first, tally).expect("they differ in an earlier digit");
                *wide.isolate(first, tally) = self.take();
                Contents::Branch(wide)
            }
        };
    }

    /// Leaves the bound on expiries.
    fn take(&mut self) -> Self {
        Self { earliest: self.earliest, contents: std::mem::replace(&mut self.contents, Contents::Empty) }
    }

    /// Edits an indexed record that exists. Also returns the record's new earliest expiry.
    pub(super) fn edit<T>(&mut self, key: Key, tally: &mut Tally, edit: impl FnOnce(&mut Indexed) -> T) -> (T, u64) {
        let (result, earliest) = match &mut self.contents {
            Contents::Branch(branch) => branch.child_mut(key.hash).expect("the record exists").edit(key, tally, edit),
            Contents::Segment(segment) => segment.edit(key, tally, edit),
            Contents::Empty => unreachable!("the record exists"),
        };
        self.earliest = self.earliest.min(earliest);
        (result, earliest)
    }

    pub(super) fn remove<T>(&mut self, key: Key, tally: &mut Tally, see_old: impl FnOnce(Record) -> T) -> Option<T> {
        match &mut self.contents {
            Contents::Empty => None,
            Contents::Segment(segment) => {
                let seen = segment.remove(key, tally, see_old);
                if segment.len == 0 {
                    segment.uncount(tally);
                    *self = Self::EMPTY;
                }
                seen
            }
            Contents::Branch(branch) => {
                let child = branch.child_mut(key.hash)?;
                let seen = child.remove(key, tally, see_old);
                if child.is_empty() {
                    branch.drop_child(key.hash, tally);
                    if branch.children.iter().all(Self::is_empty) {
                        tally.unpaged -= branch.memory();
                        *self = Self::EMPTY;
                    }
                }
                seen
            }
        }
    }

    pub(super) fn take_expired(&mut self, now_ms: u64, limit: usize, found: &mut Vec<Kept>) {
        self.earliest = match &mut self.contents {
            Contents::Empty => NEVER,
            Contents::Segment(segment) => segment.take_expired(now_ms, limit, found),
            Contents::Branch(branch) => {
                let children = make_mut(&mut branch.children);
                if let Some(soonest) = children.iter_mut().min_by_key(|child| child.earliest) {
                    soonest.take_expired(now_ms, limit, found);
                }
                children.iter().map(|child| child.earliest).fold(NEVER, u64::min)
            }
        };
    }
}

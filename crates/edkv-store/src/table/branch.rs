//! An inner node of the trie, which reads one *digit* of a position.
//!
//! A child covers a range of digits, so that a segment can be split in half wherever its keys lie. A child that is a branch
//! covers one digit. A branch skips the digits that all its keys share. So where a shard has 256 slots, one branch leads to
//! all its segments, until a slot needs several.

use std::ops::{Range, RangeInclusive};

use triomphe::Arc;

use super::node::{Contents, Node};
use super::{POSITION_BITS, SLOT_BITS, Tally, make_mut};
use crate::record::allocation;

const DIGIT_BITS: u32 = 8;
const DIGITS: usize = 1 << DIGIT_BITS;
/// A digit ends where the slot does. So the first digit is shorter, and this many bits follow the last.
const LEAST_SHIFT: u32 = (u64::BITS - SLOT_BITS) % DIGIT_BITS;
const WORD_BITS: usize = u64::BITS as usize;

#[derive(Clone)]
pub(super) struct Branch {
    pub children: Arc<[Node]>,
    /// The first position of digit 0, and how many bits follow the digit.
    first: u64,
    shift: u8,
    /// A bit for each digit at which a child other than the first begins, and how many bits the earlier words have. So
    /// finding a child reads nothing outside the branch.
    starts: [u64; DIGITS / WORD_BITS],
    starts_before: [u8; DIGITS / WORD_BITS],
}

/// How many bits follow the first digit in which two positions differ.
pub(super) fn shift_between(one: u64, other: u64) -> Option<u32> {
    Some((one ^ other).checked_ilog2()?.checked_sub(LEAST_SHIFT)? / DIGIT_BITS * DIGIT_BITS + LEAST_SHIFT)
}

impl Branch {
    /// A branch with one empty child, which reads the first digit in which two positions differ. `None` if the table does
    /// not keep that digit.
    pub(super) fn between(one: u64, other: u64, tally: &mut Tally) -> Option<Self> {
        let shift = shift_between(one, other)?;
        if shift < u64::BITS - POSITION_BITS {
            return None;
        }
        let (children, first) = (std::iter::once(Node::EMPTY).collect(), one & u64::MAX << shift << DIGIT_BITS);
        let branch = Self { children, first, shift: shift as u8, starts: [0; _], starts_before: [0; _] };
        tally.unpaged += branch.memory();
        Some(branch)
    }

    pub(super) fn memory(&self) -> usize {
        allocation(size_of_val(&*self.children))
    }

    pub(super) fn first_position(&self) -> u64 {
        self.first
    }

    #[inline(always)]
    fn digit(&self, hash: u64) -> usize {
        (hash.wrapping_sub(self.first) >> self.shift) as usize
    }

    fn position_of(&self, digit: usize) -> u64 {
        self.first + ((digit as u64) << self.shift)
    }

    #[inline(always)]
    pub(super) fn covers(&self, hash: u64) -> bool {
        self.digit(hash) < DIGITS
    }

    /// Which child covers `hash`, if the branch does.
    #[inline(always)]
    pub(super) fn owner(&self, hash: u64) -> Option<usize> {
        let (word, bit) = (self.digit(hash) / WORD_BITS, self.digit(hash) % WORD_BITS);
        let up_to_digit = self.starts.get(word)? << (WORD_BITS - 1 - bit);
        Some(usize::from(self.starts_before[word]) + up_to_digit.count_ones() as usize)
    }

    #[inline(always)]
    pub(super) fn child(&self, hash: u64) -> Option<&Node> {
        self.children.get(self.owner(hash)?)
    }

    #[inline(always)]
    pub(super) fn child_mut(&mut self, hash: u64) -> Option<&mut Node> {
        let at = self.owner(hash)?;
        make_mut(&mut self.children).get_mut(at)
    }

    /// The digits of the child that covers `hash`.
    fn digits(&self, hash: u64) -> Range<usize> {
        let is_start = |&digit: &usize| self.starts[digit / WORD_BITS] >> (digit % WORD_BITS) & 1 == 1;
        let (digit, count) = (self.digit(hash), self.digit(u64::MAX).min(DIGITS - 1) + 1);
        (0..digit + 1).rfind(is_start).unwrap_or(0)..(digit + 1..count).find(is_start).unwrap_or(count)
    }

    /// The positions of the child that covers `hash`.
    pub(super) fn positions(&self, hash: u64) -> RangeInclusive<u64> {
        let Range { start, end } = self.digits(hash);
        self.position_of(start)..=self.position_of(end - 1) | !(u64::MAX << self.shift)
    }

    fn set_start(&mut self, digit: usize, is_start: bool) {
        let (word, bit) = (&mut self.starts[digit / WORD_BITS], 1 << (digit % WORD_BITS));
        *word = if is_start { *word | bit } else { *word & !bit };
        let before = |word: usize| self.starts[..word].iter().map(|bits| bits.count_ones() as u8).sum();
        self.starts_before = std::array::from_fn(before);
    }

    fn edit_children(&mut self, tally: &mut Tally, edit: impl FnOnce(&mut Vec<Node>, &mut Tally)) {
        tally.unpaged -= self.memory();
        let mut children = Vec::with_capacity(self.children.len() + 1);
        children.extend(make_mut(&mut self.children).iter_mut().map(|it| std::mem::replace(it, Node::EMPTY)));
        edit(&mut children, tally);
        self.children = children.into();
        tally.unpaged += self.memory();
    }

    /// Splits the segment whose middle record is at `median`, as evenly as this branch's digits allow. Returns false if
    /// the child covers only one digit.
    pub(super) fn split_child(&mut self, median: u64, tally: &mut Tally) -> bool {
        let (digits, middle) = (self.digits(median), self.digit(median));
        let Some(Node { contents: Contents::Segment(segment), .. }) = self.child(median) else { return false };
        let entries = segment.index.entries();
        let before = |cut| entries.iter().filter(|entry| self.digit(entry.position()) < cut).count();
        let cuts = [middle, middle + 1].into_iter().filter(|&cut| digits.start < cut && cut < digits.end);
        cuts.min_by_key(|&cut| before(cut).abs_diff(entries.len() / 2)).map(|cut| self.cut(cut, tally)).is_some()
    }

    /// Has a child begin at `digit`, which is not the first of its child.
    fn cut(&mut self, digit: usize, tally: &mut Tally) {
        let position = self.position_of(digit);
        let at = self.owner(position).expect("the branch has the digit");
        self.set_start(digit, true);
        self.edit_children(tally, |children, tally| {
            let parts = match children.remove(at).contents {
                Contents::Segment(segment) => segment.split(position, tally),
                Contents::Empty => [None, None],
                Contents::Branch(_) => unreachable!("it covers one digit"),
            };
            children.splice(at..at, parts.map(Node::of));
        });
    }

    /// Has a child begin with the digit of `hash`, which the branch covers. Returns that child's first position.
    pub(super) fn cut_before(&mut self, hash: u64, tally: &mut Tally) -> u64 {
        if self.digits(hash).start < self.digit(hash) {
            self.cut(self.digit(hash), tally);
        }
        self.position_of(self.digit(hash))
    }

    /// Has a child cover only the digit of `hash`, which the branch covers. Returns that child.
    pub(super) fn isolate(&mut self, hash: u64, tally: &mut Tally) -> &mut Node {
        self.cut_before(hash, tally);
        if self.digits(hash).len() > 1 {
            self.cut(self.digit(hash) + 1, tally);
        }
        self.child_mut(hash).expect("the branch covers it")
    }

    /// Gives the digits of the empty child that covers `hash` to a neighbour, unless those are branches.
    pub(super) fn drop_child(&mut self, hash: u64, tally: &mut Tally) {
        let (Some(at), digits) = (self.owner(hash), self.digits(hash)) else { return };
        let can_widen = |at: usize| self.children.get(at).is_some_and(|it| !matches!(it.contents, Contents::Branch(_)));
        let heirs = [(at.wrapping_sub(1), digits.start), (at + 1, digits.end)];
        let Some((_, border)) = heirs.into_iter().find(|&(heir, _)| can_widen(heir)) else { return };
        self.set_start(border, false);
        self.edit_children(tally, |children, _| drop(children.remove(at)));
    }
}

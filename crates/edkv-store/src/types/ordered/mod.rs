//! A map from names to values, in the order of the names' bytes: what a list or a stream holds.
//!
//! A change says what each name's value became, so changes can be applied twice, and a snapshot's chunks in any order.
//! A small map is one packed record. A map that outgrows it becomes a tree of [`Elements`]. Only a trim packs it again.

pub(crate) mod effect;
mod elements;
mod leaf;
mod node;

use std::ops::Range;

use either::Either;

use self::effect::Edit;
pub(crate) use self::elements::Elements;
use super::tree::SortKey;
use super::{Value, is_same_name, reversed_if};
use crate::commands::{Call, Error, Result};
use crate::effect::decode;
use crate::record::Record;
use crate::scan::{MAX_STEP_BYTES, Scan};
use crate::varint;

/// The [work](crate::work) of finding a name or a rank.
pub(super) const SEARCH_COST: usize = 2 << 10;
/// The work of passing one element on a walk.
pub(super) const STEP_COST: usize = 128;

/// An element's name and its value.
pub(super) type Pair<'a> = (&'a [u8], &'a [u8]);

#[derive(Clone, Copy)]
pub(crate) enum Ordered<'a> {
    /// One [`Edit::Set`] for each element, in order.
    Packed(&'a [u8]),
    Indexed(&'a Elements),
}

/// A key that sorts as `name` does.
///
/// The prefix of a list's position is its first eight bytes. A stream's name is a low byte and then two numbers, a time and
/// a count, which mostly begin with zeros. Its prefix has those numbers, each capped to fewer bits.
#[inline]
pub(super) fn sort_key(name: &[u8]) -> SortKey<'_> {
    const TIME_BITS: u32 = 42;
    const COUNT_BITS: u32 = 14;
    let word = |at: usize| {
        let rest = name.get(at..).unwrap_or_default();
        let padded = || (0..8).rev().zip(rest).fold(0, |word, (at, &byte)| word | u64::from(byte) << (8 * at));
        rest.first_chunk().map_or_else(padded, |&word| u64::from_be_bytes(word))
    };
    let Some(&tag @ ..b' ') = name.first() else { return SortKey { prefix: word(0), name } };
    let numbers = match word(1) {
        time if time < 1 << TIME_BITS => time << COUNT_BITS | word(9).min((1 << COUNT_BITS) - 1),
        _ => (1 << (TIME_BITS + COUNT_BITS)) - 1,
    };
    SortKey { prefix: u64::from(tag) << (TIME_BITS + COUNT_BITS) | numbers, name }
}

impl<'a> Ordered<'a> {
    /// The elements of a list or a stream. Any other record has none.
    #[inline(always)]
    pub(super) fn of(record: Option<Record<'a>>) -> Self {
        let Some(Value::List(all) | Value::Stream(all)) = record.map(Record::value) else { return Self::Packed(&[]) };
        all
    }

    #[inline]
    pub(super) fn len(self) -> usize {
        match self {
            Self::Packed(bytes) => packed_pairs(bytes).count(),
            Self::Indexed(tree) => tree.len(),
        }
    }

    /// How many names sort before `name`.
    pub(super) fn rank(self, name: &[u8]) -> usize {
        match self {
            Self::Packed(_) => self.partition_point(|other| other < name),
            Self::Indexed(tree) => tree.rank(sort_key(name)),
        }
    }

    /// The ranks of the names from `first` through `last`. A name that begins with `last` is within the range too.
    pub(super) fn ranks(self, first: &[u8], last: &[u8]) -> Range<usize> {
        let start = self.rank(first);
        start..start.max(self.partition_point(|name| name <= last || name.starts_with(last)))
    }

    fn partition_point(self, is_before: impl Fn(&[u8]) -> bool) -> usize {
        match self {
            Self::Packed(bytes) => packed_pairs(bytes).take_while(|(name, _)| is_before(name)).count(),
            Self::Indexed(tree) => tree.partition_point(is_before),
        }
    }

    pub(super) fn get(self, name: &[u8]) -> Option<&'a [u8]> {
        let found = match self {
            Self::Packed(bytes) => packed_pairs(bytes).find(|pair| is_same_name(pair.0, name)),
            Self::Indexed(tree) => tree.get(sort_key(name)).map(pair_in),
        };
        found.map(|(_, value)| value)
    }

    #[inline]
    pub(super) fn nth(self, rank: usize) -> Option<Pair<'a>> {
        match self {
            Self::Packed(bytes) => packed_pairs(bytes).nth(rank),
            Self::Indexed(tree) => tree.nth(rank).map(pair_in),
        }
    }

    /// The first or the last element, and the number of elements.
    #[inline]
    pub(super) fn end(self, is_last: bool) -> (Option<Pair<'a>>, usize) {
        match self {
            Self::Packed(bytes) if is_last => packed_pairs(bytes).fold((None, 0), |(_, len), it| (Some(it), len + 1)),
            Self::Packed(_) | Self::Indexed(_) => {
                (self.nth(if is_last { self.len().wrapping_sub(1) } else { 0 }), self.len())
            }
        }
    }

    /// The elements at `ranks`, which must all exist, from the first or from the last.
    pub(super) fn walk(self, ranks: Range<usize>, is_backwards: bool) -> impl Iterator<Item = Pair<'a>> + use<'a> {
        match self {
            Self::Packed(bytes) => {
                let pairs = packed_pairs(bytes).take(ranks.end).skip(ranks.start);
                Either::Left(reversed_if(is_backwards, pairs))
            }
            Self::Indexed(tree) => {
                let ranks = if is_backwards { Either::Left(ranks.rev()) } else { Either::Right(ranks) };
                Either::Right(tree.at(ranks).map(pair_in))
            }
        }
    }
}

/// One step of `ED.LSCAN` or `ED.XSCAN`, through `ranks`. Writes the next cursor, which `cursor_of` makes from a name,
/// and returns the ranks whose elements the caller must write.
pub(super) fn scan_step(
    call: &mut Call,
    all: Ordered,
    ranks: Range<usize>,
    cursor_of: fn(&[u8]) -> Vec<u8>,
) -> Result<Range<usize>> {
    let (scan, _) = Scan::of_elements(&call.args[2..], None)?;
    if scan.pattern.is_some() {
        return Err(Error::SYNTAX);
    }
    let mut bytes = 0;
    let fitting = all.walk(ranks.clone(), false).take(scan.step_size()).take_while(|(_, value)| {
        bytes += value.len();
        bytes - value.len() < MAX_STEP_BYTES
    });
    let end = ranks.start + fitting.count();
    call.out.array(2);
    call.out.bulk(all.nth(end).filter(|_| end < ranks.end).map_or(b"0".into(), |(name, _)| cursor_of(name)));
    Ok(ranks.start..end)
}

#[inline(always)]
fn pair_in(element: &[u8]) -> Pair<'_> {
    let rest = &mut &element[1..];
    varint::take_bytes(rest).zip(varint::take_bytes(rest)).expect("an element has been validated")
}

#[inline(always)]
fn packed_pairs(bytes: &[u8]) -> impl Iterator<Item = Pair<'_>> {
    decode(bytes).filter_map(|(edit, _)| if let Edit::Set { name, value } = edit { Some((name, value)) } else { None })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_prefix_contradicts_the_order_of_the_names() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut name =
            |_| (0..random.usize(..19)).flat_map(|_| random.choice(*b"\0\0\0\0\0\0\0\0\x03\x04\x1f ?@\xff")).collect();
        let mut names: Vec<Vec<u8>> = (0..200_000).map(&mut name).collect();
        let numbers = [0, 1, (1 << 14) - 1, 1 << 14, (1 << 42) - 1, 1 << 42, u64::MAX].map(u64::to_be_bytes);
        names.extend(numbers.iter().flat_map(|time| numbers.map(|count| [&[5], &time[..], &count].concat())));
        names.sort();
        assert!(names.is_sorted_by_key(|name| sort_key(name).prefix));
    }
}

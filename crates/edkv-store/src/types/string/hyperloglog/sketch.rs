//! A HyperLogLog as Redis stores it, so that either server can read the other's strings.
//!
//! The header is `HYLL`, a byte for the form, three unused bytes, and a count in eight bytes, lowest first. The count is
//! stale if its highest bit is set. The *dense* form then has six bits for each register, lowest first. The *sparse* form
//! has [runs](Run) of registers that hold one rank.

use std::borrow::Cow;
use std::hint::select_unpredictable;

use arrayvec::ArrayVec;

use super::{HIGHEST_RANK, INDEX_BITS, PASS_COST, REGISTERS, estimate, recent};
use crate::commands::{Error, Result};

const HASH_SEED: u64 = 0xadc8_3b19;

const EMPTY: &[u8] = b"HYLL\x01\0\0\0\0\0\0\0\0\0\0\x80\x7f\xff";
const HEADER_BYTES: usize = 16;
const FORM_AT: usize = 4;
const DENSE: u8 = 0;
const SPARSE: u8 = 1;
const STALE: u8 = 0x80;

const RANK_BITS: usize = 6;
const RANK_MASK: u32 = (1 << RANK_BITS) - 1;
const DENSE_BYTES: usize = HEADER_BYTES + REGISTERS * RANK_BITS / 8;
/// Redis's default for `hll-sparse-max-bytes`.
const MAX_SPARSE_BYTES: usize = 3000;
/// Each element that is added to a sparse sketch searches its runs. For more than this, unpacking them once is quicker.
const MAX_SEARCHES: usize = 32;
/// The most parts in a patch of a dense sketch.
pub(super) const MAX_RAISED: usize = 32;

const NOT_A_SKETCH: Error = Error::reply("WRONGTYPE Key is not a valid HyperLogLog string value.");
const DAMAGED: Error = Error::reply("INVALIDOBJ Corrupted HLL object detected");

/// A string with a valid header, and the right length if it is dense. A sparse one's runs are checked as they are read.
pub(super) struct Sketch<'a>(Cow<'a, [u8]>);

/// The rank of every register.
pub(super) struct Registers(Box<[u8; REGISTERS]>);

impl Default for Registers {
    fn default() -> Self {
        Self(Box::new([0; REGISTERS]))
    }
}

impl Registers {
    pub(super) fn count(&self) -> i64 {
        count_groups(self.0.as_chunks().0.iter().copied())
    }
}

impl<'a> Sketch<'a> {
    /// A missing key is an empty sketch.
    pub(super) fn parse(string: Option<&'a [u8]>) -> Result<Self> {
        let bytes = string.unwrap_or(EMPTY);
        let is_valid = match bytes.strip_prefix(&EMPTY[..FORM_AT]) {
            Some([DENSE, ..]) => bytes.len() == DENSE_BYTES,
            Some([SPARSE, ..]) => bytes.len() >= HEADER_BYTES,
            _ => false,
        };
        if is_valid { Ok(Self(bytes.into())) } else { Err(NOT_A_SKETCH) }
    }

    /// The string to store after a change.
    pub(super) fn into_bytes(self) -> Vec<u8> {
        let mut bytes = self.0.into_owned();
        bytes[HEADER_BYTES - 1] |= STALE;
        bytes
    }

    pub(super) fn is_sparse(&self) -> bool {
        self.0[FORM_AT] == SPARSE
    }

    /// The [work](crate::work) of [`Self::count`] or [`Self::merge_into`].
    pub(super) fn cost_of_reading(&self) -> usize {
        const ESTIMATE_COST: usize = 2 << 10;
        ESTIMATE_COST + if self.is_sparse() { 16 * self.0.len() } else { PASS_COST / 2 }
    }

    /// The [work](crate::work) of [`Self::add_all`], without that of hashing.
    pub(super) fn cost_of_adding(&self, elements: usize) -> usize {
        match elements {
            _ if !self.is_sparse() => 0,
            ..=MAX_SEARCHES => elements * self.cost_of_reading(),
            _ => self.cost_of_reading() + 2 * PASS_COST,
        }
    }

    pub(super) fn count(&self) -> Result<i64> {
        if let Some(stored @ 0..) = self.0[..HEADER_BYTES].last_chunk().copied().map(i64::from_le_bytes) {
            return Ok(stored);
        }
        recent::count_of(&self.0, || self.count_afresh())
    }

    fn count_afresh(&self) -> Result<i64> {
        if !self.is_sparse() {
            return Ok(count_groups(self.groups()));
        }
        let mut histogram = [0; _];
        self.visit_runs(|_, run| histogram[usize::from(run.rank)] += run.len as u32)?;
        Ok(estimate::count(&histogram))
    }

    /// Raises each of `registers` to this sketch's rank.
    pub(super) fn merge_into(&self, registers: &mut Registers) -> Result {
        if self.is_sparse() {
            return self.visit_runs(|first, Run { rank, len }| {
                if rank > 0 {
                    registers.0[first..first + len].iter_mut().for_each(|it| *it = rank.max(*it));
                }
            });
        }
        for (highest, ranks) in registers.0.as_chunks_mut::<4>().0.iter_mut().zip(self.groups()) {
            *highest = std::array::from_fn(|at| highest[at].max(ranks[at]));
        }
        Ok(())
    }

    /// A sketch of `registers`, with this one's header.
    pub(super) fn with_registers(&self, registers: &Registers, may_be_sparse: bool) -> Sketch<'static> {
        let mut bytes = self.0[..HEADER_BYTES].to_vec();
        let mut runs = registers.0.chunk_by(u8::eq).map(|same| Run { rank: same[0], len: same.len() });
        let is_sparse = may_be_sparse
            && runs.all(|run| {
                run.append_to(&mut bytes);
                run.rank <= Run::HIGHEST_RANK && bytes.len() <= MAX_SPARSE_BYTES
            });
        bytes[FORM_AT] = if is_sparse { SPARSE } else { DENSE };
        if !is_sparse {
            bytes.truncate(HEADER_BYTES);
            bytes.extend(registers.0.as_chunks().0.iter().flat_map(|&ranks| pack(ranks)));
        }
        Sketch(bytes.into())
    }

    /// Returns whether any register has changed.
    pub(super) fn add_all(&mut self, elements: &[&[u8]]) -> Result<bool> {
        let (should_unpack, mut has_changed) = (self.is_sparse() && elements.len() > MAX_SEARCHES, false);
        if should_unpack {
            self.convert(false)?;
        }
        for element in elements {
            let (register, rank) = register_and_rank(element);
            has_changed |= self.raise(register, rank)?;
        }
        if should_unpack && has_changed {
            self.convert(true)?;
        }
        Ok(has_changed)
    }

    /// Gives a register `rank`, if that is higher than its own. Returns whether it was.
    fn raise(&mut self, register: usize, rank: u8) -> Result<bool> {
        if self.is_sparse() {
            return self.raise_in_runs(register, rank);
        }
        let at = group_offset(register);
        let group = raised(self.group_at(at), register, rank);
        Ok(group.map(|group| self.0.to_mut()[at..][..group.len()].copy_from_slice(&group)).is_some())
    }

    /// What [`Self::add_all`] and [`Self::into_bytes`] would change, as offsets and new bytes. This copies nothing else.
    /// `None` if the sketch is sparse, or the changes may be many.
    pub(super) fn groups_raised_by(&self, elements: &[&[u8]]) -> Option<ArrayVec<(usize, [u8; 3]), MAX_RAISED>> {
        if self.is_sparse() || elements.len() >= MAX_RAISED {
            return None;
        }
        let mut groups = ArrayVec::<(usize, _), _>::new();
        for (register, rank) in elements.iter().map(|element| register_and_rank(element)) {
            let at = group_offset(register);
            let old = groups.iter().rfind(|group| group.0 == at).map_or_else(|| self.group_at(at), |group| group.1);
            groups.extend(raised(old, register, rank).map(|group| (at, group)));
        }
        let [first, second, highest] = self.group_at(HEADER_BYTES - 3);
        if !groups.is_empty() && highest & STALE == 0 {
            groups.push((HEADER_BYTES - 3, [first, second, highest | STALE]));
        }
        Some(groups)
    }

    fn group_at(&self, offset: usize) -> [u8; 3] {
        std::array::from_fn(|at| self.0[offset + at])
    }

    /// Splits the register's run, and joins the parts to their neighbours.
    fn raise_in_runs(&mut self, register: usize, rank: u8) -> Result<bool> {
        let ((mut at, mut before), mut previous) = (self.skip_towards(register), None);
        let (old, width) = loop {
            let (run, width) = Run::first_of(&self.0[at..]).ok_or(DAMAGED)?;
            let Some(rest) = before.checked_sub(run.len) else { break (run, width) };
            (at, before, previous) = (at + width, rest, Some(run));
        };
        if rank <= old.rank {
            return Ok(false);
        }
        let parts = [Run { len: before, ..old }, Run { rank, len: 1 }, Run { len: old.len - before - 1, ..old }];
        let growth = parts.iter().map(Run::width).sum::<usize>().saturating_sub(width);
        if rank > Run::HIGHEST_RANK || (growth > 0 && self.0.len() + growth > MAX_SPARSE_BYTES) {
            self.convert(false)?;
            return self.raise(register, rank);
        }
        // Only runs of one byte, whose rank is not zero, are ever joined.
        let next = Run::first_of(&self.0[at + width..]).map(|(run, _)| run);
        let [previous, next] = [previous, next].map(|run| run.filter(|run| run.rank > 0));
        let (mut joined, mut bytes) = (ArrayVec::<Run, 5>::new(), Vec::new());
        for run in previous.into_iter().chain(parts).chain(next).filter(|run| run.len > 0) {
            match joined.last_mut() {
                Some(last) if last.rank == run.rank && last.len + run.len <= Run::LONGEST => last.len += run.len,
                _ => joined.push(run),
            }
        }
        joined.iter().for_each(|run| run.append_to(&mut bytes));
        self.0.to_mut().splice(at - usize::from(previous.is_some())..at + width + usize::from(next.is_some()), bytes);
        Ok(true)
    }

    /// Passes runs by blocks, with no branch for each. Returns the offset of the first run, or of a later one that ends before
    /// `register`, and how many registers there are from that run up to `register`.
    fn skip_towards(&self, register: usize) -> (usize, usize) {
        let (mut at, mut before) = (HEADER_BYTES, register);
        let mut passed = (at, before);
        while let Some(block) = self.0[at..].first_chunk()
            && let (len, width) = Run::measure_block(block)
            && len <= before
        {
            (passed, at, before) = ((at, before), at + width, before - len);
        }
        passed
    }

    fn convert(&mut self, may_be_sparse: bool) -> Result {
        let mut registers = Registers::default();
        self.merge_into(&mut registers)?;
        *self = self.with_registers(&registers, may_be_sparse);
        Ok(())
    }

    /// The registers of a dense sketch, four at a time.
    fn groups(&self) -> impl Iterator<Item = [u8; 4]> {
        self.0[HEADER_BYTES..].as_chunks().0.iter().map(|&bytes| unpack(bytes))
    }

    /// Calls `visit` with each run of a sparse sketch, after the number of its first register. Fails unless the runs
    /// cover the registers exactly.
    fn visit_runs(&self, mut visit: impl FnMut(usize, Run)) -> Result {
        let (mut rest, mut first) = (&self.0[HEADER_BYTES..], 0);
        while let Some((run, width)) = Run::first_of(rest).filter(|(run, _)| first + run.len <= REGISTERS) {
            visit(first, run);
            (rest, first) = (&rest[width..], first + run.len);
        }
        if rest.is_empty() && first == REGISTERS { Ok(()) } else { Err(DAMAGED) }
    }
}

fn register_and_rank(element: &[u8]) -> (usize, u8) {
    let hash = murmur2::murmur64a(element, HASH_SEED);
    (hash as usize % REGISTERS, HIGHEST_RANK.min((hash >> INDEX_BITS).trailing_zeros() as u8 + 1))
}

/// Where a dense sketch has the three bytes that hold `register`.
fn group_offset(register: usize) -> usize {
    HEADER_BYTES + register / 4 * 3
}

/// Those three bytes with `rank` in the register, if that is higher than its own.
fn raised(group: [u8; 3], register: usize, rank: u8) -> Option<[u8; 3]> {
    let mut ranks = unpack(group);
    (rank > std::mem::replace(&mut ranks[register % 4], rank)).then(|| pack(ranks))
}

/// Four registers fill three bytes.
#[inline]
fn unpack([low, middle, high]: [u8; 3]) -> [u8; 4] {
    let bits = u32::from_le_bytes([low, middle, high, 0]);
    std::array::from_fn(|at| (bits >> (at * RANK_BITS) & RANK_MASK) as u8)
}

#[inline]
fn pack(ranks: [u8; 4]) -> [u8; 3] {
    let [bytes @ .., _] = ranks.iter().rfold(0, |bits, &rank| bits << RANK_BITS | u32::from(rank)).to_le_bytes();
    bytes
}

fn count_groups(groups: impl Iterator<Item = [u8; 4]>) -> i64 {
    // Neighbours often have one rank. With one histogram, each addition would wait for the last.
    let mut histograms: [estimate::Histogram; 4] = [[0; _]; _];
    for ranks in groups {
        histograms.iter_mut().zip(ranks).for_each(|(histogram, rank)| histogram[usize::from(rank)] += 1);
    }
    estimate::count(&std::array::from_fn(|rank| histograms.iter().map(|histogram| histogram[rank]).sum()))
}

/// Consecutive registers with one rank. Each length, and each rank but zero, is stored less one.
///
/// | Bits | Run |
/// |---|---|
/// | `00llllll` | Up to 64 empty registers |
/// | `01llllll llllllll` | Any number of empty registers |
/// | `1rrrrrll` | Up to 4 registers with a rank of up to 32 |
#[derive(Clone, Copy)]
struct Run {
    rank: u8,
    len: usize,
}

impl Run {
    const HIGHEST_RANK: u8 = 32;
    const LONGEST: usize = 4;
    const LONGEST_SHORT_GAP: usize = 64;
    const LONG_GAP: u8 = 0x40;
    const RANKED: u8 = 0x80;

    /// The run at the start of `bytes`, and the length of its encoding.
    #[inline]
    fn first_of(bytes: &[u8]) -> Option<(Self, usize)> {
        let (rank, last, width) = match *bytes.first()? {
            byte @ Self::RANKED.. => ((byte - Self::RANKED) / 4 + 1, usize::from(byte % 4), 1),
            byte @ Self::LONG_GAP.. => (0, u16::from_be_bytes([byte - Self::LONG_GAP, *bytes.get(1)?]).into(), 2),
            byte => (0, byte.into(), 1),
        };
        Some((Self { rank, len: last + 1 }, width))
    }

    /// The registers and the bytes of the runs that begin before the last byte of `block`.
    #[inline]
    fn measure_block(block: &[u8; 33]) -> (usize, usize) {
        let [starts @ .., _] = block;
        let is_long = |byte: u8| byte >> 6 == Self::LONG_GAP >> 6;
        let last = |byte: u8| byte & if byte < Self::RANKED { Self::LONG_GAP - 1 } else { Self::LONGEST as u8 - 1 };
        if !starts.iter().fold(false, |any, &byte| any | is_long(byte)) {
            return (starts.iter().map(|&byte| u16::from(last(byte)) + 1).sum::<u16>().into(), starts.len());
        }
        let (mut len, mut is_second) = (0, false);
        for (&byte, &next) in starts.iter().zip(&block[1..]) {
            let (short, long) = (usize::from(last(byte)), u16::from_be_bytes([last(byte), next]).into());
            len += select_unpredictable(is_second, 0, 1 + select_unpredictable(is_long(byte), long, short));
            is_second = !is_second & is_long(byte);
        }
        (len, starts.len() + usize::from(is_second))
    }

    /// The length of the encoding.
    fn width(&self) -> usize {
        if self.rank > 0 { self.len.div_ceil(Self::LONGEST) } else { self.len.div_ceil(Self::LONGEST_SHORT_GAP).min(2) }
    }

    /// The run must not be empty.
    fn append_to(&self, out: &mut Vec<u8>) {
        let [high, low] = (self.len as u16 - 1).to_be_bytes();
        match self.rank.checked_sub(1) {
            None if self.len <= Self::LONGEST_SHORT_GAP => out.push(low),
            None => out.extend([Self::LONG_GAP | high, low]),
            Some(rank) => {
                let lengths = (0..self.len).step_by(Self::LONGEST).map(|done| Self::LONGEST.min(self.len - done));
                out.extend(lengths.map(|len| Self::RANKED | rank << 2 | (len as u8 - 1)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn registers_of(sketch: &Sketch) -> Result<Registers> {
        let mut registers = Registers::default();
        sketch.merge_into(&mut registers).map(|()| registers)
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(300) })]

        #[test]
        fn both_forms_keep_the_highest_rank_of_each_register(raises in vec(
            (prop_oneof![0..40usize, REGISTERS - 9..REGISTERS, 0..REGISTERS], prop_oneof![300 => 1..4u8, 1 => 30..=HIGHEST_RANK]),
            0..400,
        )) {
            let (mut sketch, mut expected) = (Sketch::parse(None).unwrap(), Registers::default());
            for (register, rank) in raises {
                prop_assert_eq!(sketch.raise(register, rank).unwrap(), rank > expected.0[register]);
                expected.0[register] = rank.max(expected.0[register]);
            }
            for form in [sketch.with_registers(&expected, true), sketch.with_registers(&expected, false), sketch] {
                prop_assert!(registers_of(&form).unwrap().0 == expected.0);
                prop_assert_eq!(form.count().unwrap(), expected.count());
            }
        }

        #[test]
        fn a_patch_changes_what_adding_to_a_copy_does(numbers in vec(0..40u8, 0..MAX_RAISED)) {
            // A count that Redis has stored, and elements of which many share a group.
            let mut bytes = [&EMPTY[..FORM_AT], &[0; DENSE_BYTES - FORM_AT]].concat();
            let crowded = (0u32..).map(u32::to_le_bytes).filter(|it| register_and_rank(it).0 < 64).take(40).collect::<Vec<_>>();
            let elements: Vec<_> = numbers.iter().map(|&number| &crowded[usize::from(number)][..]).collect();
            let mut sketch = Sketch::parse(Some(&bytes)).unwrap();
            let groups = sketch.groups_raised_by(&elements).unwrap();
            let expected = if sketch.add_all(&elements).unwrap() { sketch.into_bytes() } else { bytes.clone() };
            groups.iter().for_each(|(at, group)| bytes[*at..][..3].copy_from_slice(group));
            prop_assert!(bytes == expected);
        }

        #[test]
        fn damaged_runs_stay_damaged_and_are_never_counted(runs in vec(any::<u8>(), 0..30), register in 0..REGISTERS) {
            let bytes = [&EMPTY[..HEADER_BYTES], &runs].concat();
            let mut sketch = Sketch::parse(Some(&bytes)).unwrap();
            let is_whole = registers_of(&sketch).is_ok();
            prop_assert!(sketch.raise(register, 7).is_ok() || !is_whole);
            prop_assert_eq!(sketch.count().is_ok(), is_whole);
        }
    }
}

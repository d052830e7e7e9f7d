//! The host's writes, many to a buffer.
//!
//! ```text
//!  | write 0 | write 1 | write 2 | start of 1 | start of 2 |
//!  '---------- contents ---------'--------- table ---------'
//! ```
//!
//! The table has four little-endian bytes for each write but the first. So any range of writes can be measured, shared or
//! encoded without visiting them, and a write that is alone is its own buffer.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Range;

use bytes::Bytes;

/// What an entry counts for in every limit on bytes, beside its data. So such a limit also bounds the number of entries,
/// and with it the work of applying them, and the memory of short runs.
pub const ENTRY_WEIGHT: u64 = 56;

const START_BYTES: usize = size_of::<u32>();
const PREFETCHED_BYTES: usize = 192;

/// One or more consecutive writes of the host. The protocol never reads them. A clone shares the buffer.
#[derive(Clone)]
pub struct Data {
    buffer: Bytes,
    table_at: u32,
    /// Which of the buffer's writes these are. Never empty.
    places: Range<u32>,
}

impl Data {
    /// The number of writes.
    #[inline]
    pub fn count(&self) -> u64 {
        u64::from(self.places.end - self.places.start)
    }

    /// The writes, in order.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = &[u8]> + Clone {
        self.range(0..self.count())
    }

    #[inline]
    pub(crate) fn range(&self, range: Range<u64>) -> impl Iterator<Item = &[u8]> + Clone {
        let (start, count) = (self.start_of(range.start), range.end.saturating_sub(range.start) as usize);
        let ends = self.table().get(self.places.start as usize + range.start as usize..).unwrap_or_default();
        Writes { contents: &self.buffer[..self.table_at as usize], start, ends: ends.iter(), count }
    }

    /// The length of the longest write.
    pub(crate) fn longest(&self) -> u64 {
        let rows = self.parts().1.as_chunks().0;
        let inner = rows.iter().zip(rows.get(1..).unwrap_or_default());
        let inner = inner.map(|(&start, &end)| u32::from_le_bytes(end) - u32::from_le_bytes(start)).fold(0, u32::max);
        let last = self.length_of(self.count()) - self.length_of(self.count() - 1);
        self.length_of(1).max(inner.into()).max(last)
    }

    /// The total length of the first `count` writes.
    #[inline]
    pub(crate) fn length_of(&self, count: u64) -> u64 {
        (self.start_of(count) - self.start_of(0)) as u64
    }

    /// Where the write at `place` starts in the buffer, or the last write ends.
    #[inline]
    fn start_of(&self, place: u64) -> usize {
        let Some(row) = (self.places.start as usize + place as usize).checked_sub(1) else { return 0 };
        self.table().get(row).map_or(self.table_at, |&start| u32::from_le_bytes(start)) as usize
    }

    #[inline]
    fn table(&self) -> &[[u8; START_BYTES]] {
        self.buffer[self.table_at as usize..].as_chunks().0
    }

    /// A handle that keeps `part` alive, if that lies in this buffer, as what the data are serialized from does.
    #[inline]
    pub fn share(&self, part: &[u8]) -> Option<Bytes> {
        self.buffer.as_ptr_range().contains(&part.as_ptr()).then(|| self.buffer.slice_ref(part))
    }

    /// Prefetches the table and the first writes.
    pub(crate) fn prefetch(&self) {
        let (contents, table) = self.buffer.split_at(self.table_at as usize);
        [contents, table].iter().for_each(|part| crate::prefetch(&part[..part.len().min(PREFETCHED_BYTES)]));
    }

    /// Keeps only the writes in `range`.
    pub(crate) fn narrow(&mut self, range: Range<u64>) {
        assert!(range.start < range.end && range.end <= self.count(), "a run has no such entries");
        self.places = self.places.start + range.start as u32..self.places.start + range.end as u32;
    }

    /// Moves the writes to a buffer of their own, if they would keep alive more than twice what limits count for them.
    pub(crate) fn compact(&mut self) {
        if self.buffer.len() as u64 > 2 * (self.length_of(self.count()) + self.count() * ENTRY_WEIGHT) {
            let (origin, table, contents) = self.parts();
            *self = Self::from_parts(origin, table, contents).expect("these parts are valid");
        }
    }

    /// The start of the first write, the rows of the table for the others, and the contents.
    pub(crate) fn parts(&self) -> (u32, &[u8], &[u8]) {
        let contents = self.start_of(0)..self.start_of(self.count());
        let table = &self.table()[self.places.start as usize..self.places.end as usize - 1];
        (contents.start as u32, table.as_flattened(), &self.buffer[contents])
    }

    /// Copies what [`Self::parts`] gave, so that no larger buffer is kept alive. `None` if the table is impossible.
    pub(crate) fn from_parts(origin: u32, table: &[u8], contents: &[u8]) -> Option<Self> {
        let (rows, []) = table.as_chunks::<START_BYTES>() else { return None };
        let (table_at, count) = (u32::try_from(contents.len()).ok()?, u32::try_from(rows.len() + 1).ok()?);
        let start = |row: &[u8; START_BYTES]| u32::from_le_bytes(*row);
        // No loop here ends early, so each takes many rows in a step.
        let pairs = rows.iter().zip(rows.get(1..).unwrap_or_default());
        let is_sorted = pairs.fold(true, |is_sorted, (one, next)| is_sorted & (start(one) <= start(next)));
        let is_inside = |row| start(row).checked_sub(origin).is_some_and(|it| it <= table_at);
        if !(is_sorted && rows.first().is_none_or(is_inside) && rows.last().is_none_or(is_inside)) {
            return None;
        }
        let mut buffer = [contents, table].concat();
        if origin > 0 {
            let rows = buffer[contents.len()..].as_chunks_mut().0;
            rows.iter_mut().for_each(|row| *row = (start(row) - origin).to_le_bytes());
        }
        Some(Self { buffer: buffer.into(), table_at, places: 0..count })
    }
}

/// The next `count` writes of a buffer.
#[derive(Clone)]
struct Writes<'a> {
    contents: &'a [u8],
    start: usize,
    /// The buffer's last write has no row.
    ends: std::slice::Iter<'a, [u8; START_BYTES]>,
    count: usize,
}

impl<'a> Iterator for Writes<'a> {
    type Item = &'a [u8];

    #[inline(always)]
    fn next(&mut self) -> Option<&'a [u8]> {
        self.count = self.count.checked_sub(1)?;
        let end = self.ends.next().map_or(self.contents.len(), |&end| u32::from_le_bytes(end) as usize);
        Some(&self.contents[std::mem::replace(&mut self.start, end)..end])
    }
}

/// One write, which is not copied.
impl From<Vec<u8>> for Data {
    fn from(mut write: Vec<u8>) -> Self {
        write.shrink_to(write.len() + write.len() / 8);
        let table_at = u32::try_from(write.len()).expect("a write is shorter than 4 GiB");
        Self { buffer: write.into(), table_at, places: 0..1 }
    }
}

impl PartialEq for Data {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for Data {}

impl Hash for Data {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.count().hash(state);
        self.iter().for_each(|write| write.hash(state));
    }
}

impl fmt::Debug for Data {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

/// Gathers writes into one [`Data`]. It has no buffer while it is empty.
#[derive(Clone, Debug, Default)]
pub(crate) struct OpenData {
    contents: Vec<u8>,
    table: Vec<[u8; START_BYTES]>,
    count: u32,
    /// The sizes of the last buffer and its table, which the next are likely to have.
    last_sizes: (usize, usize),
}

impl OpenData {
    #[inline]
    pub(crate) fn count(&self) -> u64 {
        self.count.into()
    }

    /// The total length of the first `count` writes.
    #[inline]
    pub(crate) fn length_of(&self, count: u64) -> u64 {
        let Some(row) = (count as usize).checked_sub(1) else { return 0 };
        self.table.get(row).map_or(self.length() as u64, |&start| u32::from_le_bytes(start).into())
    }

    #[inline]
    pub(crate) fn length(&self) -> usize {
        self.contents.len()
    }

    #[inline]
    pub(crate) fn push(&mut self, write: &[u8]) {
        if self.count == 0 {
            let (bytes, rows) = self.last_sizes;
            self.contents.reserve_exact(if rows == 0 { write.len() } else { bytes + bytes / 4 });
            self.table.reserve_exact(rows + rows / 2);
        } else {
            self.table.push((self.contents.len() as u32).to_le_bytes());
        }
        self.contents.extend_from_slice(write);
        self.count += 1;
        // The next put would otherwise wait for these lines when it releases its lock.
        let spare = self.contents.spare_capacity_mut();
        crate::prefetch(&spare[..spare.len().min(PREFETCHED_BYTES)]);
    }

    #[inline(always)]
    pub(crate) fn prefetch_for_push(&self) {
        crate::prefetch::prefetch_to_append(&self.contents, 128);
        crate::prefetch::prefetch_to_append(&self.table, 1);
    }

    /// Takes the writes, if there are any.
    pub(crate) fn seal(&mut self) -> Option<Data> {
        if self.count == 0 {
            return None;
        }
        let Self { mut contents, table, count, .. } = std::mem::take(self);
        let (table_at, bytes) = (contents.len(), contents.len() + table.len() * START_BYTES);
        self.last_sizes = (bytes, table.len());
        // The entries' weight pays for spare capacity, up to a point.
        if (bytes..=table_at + table.len() * ENTRY_WEIGHT as usize).contains(&contents.capacity()) {
            contents.extend_from_slice(table.as_flattened());
        } else {
            contents = [&contents, table.as_flattened()].concat();
        }
        Some(Data { buffer: contents.into(), table_at: table_at as u32, places: 0..count })
    }

    fn writes(&self) -> (u32, &[u8], &[[u8; START_BYTES]]) {
        (self.count, &self.contents, &self.table)
    }
}

impl PartialEq for OpenData {
    fn eq(&self, other: &Self) -> bool {
        self.writes() == other.writes()
    }
}

impl Eq for OpenData {}

impl Hash for OpenData {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.writes().hash(state);
    }
}

#[cfg(test)]
impl Data {
    pub(crate) fn buffer_bytes(&self) -> u64 {
        self.buffer.len() as u64
    }
}

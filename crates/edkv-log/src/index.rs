//! An index of one group's records in the segments, so that replay can read the records whether or not the log is in
//! memory.

use std::iter;

use crate::disk::{Disk, File};
use crate::name::Name;
use crate::segment::Segment;
use crate::{Error, Group, Position, Result};

/// The locations of a group's records, in order.
#[derive(Default)]
pub(crate) struct RecordIndex {
    /// Three postcard varints for each record: the segment number relative to the previous record's, the gap since the
    /// previous record (or the offset, in a new segment), and the length. There can be millions of records, and each
    /// takes about five bytes.
    steps: Vec<u8>,
    /// The segment number and the offset at which the last record ends.
    end: (u64, u64),
    /// A checksum of the records' own. Replay reads the records again without their frames, so frame checksums cannot be
    /// used.
    checksum: crc32fast::Hasher,
    pub(crate) count: usize,
    pub(crate) bytes: u64,
}

/// Where one record is, and its checksum.
pub(crate) struct Location {
    pub(crate) group: Group,
    /// The position of the record's entry.
    pub(crate) position: Position,
    pub(crate) offset: u64,
    length: u64,
    checksum: u32,
}

/// The records in one segment's valid frames, of all groups. Each takes about ten bytes.
#[derive(Default)]
pub(crate) struct RecordList {
    steps: Vec<u8>,
    /// The last record's position, and the offset of its end.
    last: (Position, u64),
}

/// A record's group, its position and offset relative to the last record's, its length and its checksum.
type Step = (Group, u64, u64, u64, [u8; 4]);

impl RecordList {
    /// Adds a `record` that ends at the offset `end`.
    pub(crate) fn push(&mut self, group: Group, position: Position, end: u64, record: &[u8]) {
        let (length, checksum) = (record.len() as u64, crc32fast::hash(record).to_le_bytes());
        let step: Step = (group, position.wrapping_sub(self.last.0), end - length - self.last.1, length, checksum);
        postcard::to_io(&step, &mut self.steps).expect("a Vec takes every byte");
        self.last = (position, end);
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = Location> {
        let (mut steps, mut position, mut end) = (self.steps.as_slice(), 0_u64, 0);
        iter::from_fn(move || {
            let ((group, further, gap, length, checksum), rest) = postcard::take_from_bytes::<Step>(steps).ok()?;
            (steps, position, end) = (rest, position.wrapping_add(further), end + gap + length);
            Some(Location { group, position, offset: end - length, length, checksum: u32::from_le_bytes(checksum) })
        })
    }
}

impl RecordIndex {
    pub(crate) fn push(&mut self, segment: u64, Location { offset, length, checksum, .. }: Location) {
        let further = segment - self.end.0;
        let gap = if further == 0 { offset - self.end.1 } else { offset };
        postcard::to_io(&(further, gap, length), &mut self.steps).expect("a Vec takes every byte");
        self.checksum.update(&checksum.to_le_bytes());
        (self.end, self.count, self.bytes) = ((segment, offset + length), self.count + 1, self.bytes + length);
    }

    /// Reads the records from `segments`, whose files `name_of` names. If any record changed since indexing, the last item
    /// is an error.
    pub(crate) fn read(
        &self,
        disk: &dyn Disk,
        mut segments: &[Segment],
        name_of: impl Fn(u64) -> Name,
    ) -> impl Iterator<Item = Result<Vec<u8>>> {
        let (mut steps, mut segment, mut offset) = (self.steps.as_slice(), 0, 0);
        let (mut open, mut checksum) = (None::<Box<dyn File>>, crc32fast::Hasher::new());
        let mut next = move || {
            let Ok(((further, gap, length), rest)) = postcard::take_from_bytes::<(u64, u64, usize)>(steps) else {
                return Ok(None);
            };
            if further > 0 {
                (segment, offset, open) = (segment + further, 0, None);
                segments = &segments[segments.partition_point(|it| it.number < segment)..];
            }
            let start = offset + gap;
            (steps, offset) = (rest, start + length as u64);
            let offsets = start as usize..offset as usize;
            let record = if let Some(kept) = &segments[0].kept {
                kept[offsets].to_vec()
            } else {
                let file = open.take().map_or_else(|| disk.open(&name_of(segment).to_string()), Ok)?;
                segments[0].layout.read(&**open.insert(file), offsets)?
            };
            checksum.update(&crc32fast::hash(&record).to_le_bytes());
            if steps.is_empty() && checksum.clone().finalize() != self.checksum.clone().finalize() {
                return Err(Error::Damaged(format!("{} or an earlier segment", name_of(segment))));
            }
            Ok(Some(record))
        };
        iter::from_fn(move || next().transpose())
    }
}

//! Segments, the files of the log: a file header, an *end mark*, and then one *frame* for each flush.
//!
//! ```text
//! nonce (8) | checksum (4) | previous frame's checksum (4) | position (8) | length (8) | sealed (1) | entries
//! ```
//!
//! A frame verifies as a whole or not at all, and includes the previous frame's checksum, so a missing frame is
//! detected. The nonce is a random number chosen for each segment. A reader searches for the nonce to find frames
//! beyond a damaged one. No client can know the nonce, so no stored value can be mistaken for a frame.
//!
//! Frames that are missing from the very end leave no such trace. So after each flush the end mark is overwritten with
//! the log's end, and the next flush makes that durable. The mark is never ahead of the flushed frames, and a torn mark
//! counts for nothing. Beyond the mark, the [sectors](crate::sectors) tell a damaged frame from a torn one.

use std::io;
use std::ops::Range;

use memchr::memmem;
use memmap2::MmapMut;
use serde::{Deserialize, Serialize};

use crate::aligned::{self, AlignedBuffer, PIECE_BYTES};
use crate::batch::{Entries, Entry};
use crate::disk::{Disk, File};
use crate::file_header::{self, FIRST_FORMAT, Magic, THIRD_FORMAT, take_u32, take_u64};
use crate::index::RecordList;
use crate::name::Name;
use crate::recycled::RecycledFiles;
use crate::sectors::{Appender, Layout};
use crate::temp_file::TempFile;
use crate::{Error, Owner, Position, Preload, Result, migration};

pub(crate) const MAGIC: &Magic = b"edkv-log";

// The offsets of the fields in a frame's header. The checksum covers every byte after the checksum field.
const NONCE: Range<usize> = 0..8;
const CHECKSUM: Range<usize> = 8..12;
const PREVIOUS_CHECKSUM: Range<usize> = 12..16;
const POSITION: Range<usize> = 16..24;
const LENGTH: Range<usize> = 24..32;
const SEALED: usize = 32;
const FRAME_HEADER: usize = 33;

/// A position, and a checksum of the nonce and that position.
const END_MARK_BYTES: usize = 12;

/// No log reaches this position, so a higher one means damage, and adding a length to a lower one cannot overflow.
const MAX_POSITION: Position = 1 << 62;

/// All of one owner's headers have the same length, so a recycled file's sectors begin at the same place.
#[derive(Serialize, Deserialize)]
pub(crate) struct Header {
    pub(crate) owner: Owner,
    #[serde(with = "postcard::fixint::le")]
    pub(crate) number: u64,
    #[serde(with = "postcard::fixint::le")]
    pub(crate) nonce: u64,
    pub(crate) sector_bytes: Option<u16>,
}

/// The boundary between two frames: the log position, and the checksum of the frame that ends there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct FrameBoundary {
    pub(crate) position: Position,
    checksum: u32,
}

/// A segment being written.
pub(crate) struct Writer {
    pub(crate) number: u64,
    pub(crate) file: Box<dyn File>,
    appender: Appender,
    nonce: u64,
    end_mark_offset: u64,
    pub(crate) frame_count: u64,
}

impl Writer {
    /// Creates a segment under a temporary name. So a crash never tears a segment's header, and a bad header always
    /// means damage.
    ///
    /// The segment may overwrite a `recycled` file. That file's old frames have a different nonce, and so are ignored.
    pub(crate) fn create(
        disk: &dyn Disk,
        owner: &Owner,
        number: u64,
        nonce: u64,
        recycled: &RecycledFiles,
    ) -> io::Result<(TempFile, Writer)> {
        let temp_file = TempFile::of_log(&Name::Segment(number));
        let file = recycled.create(disk, temp_file.temporary_name())?;
        let sector_bytes = disk.sector_bytes();
        let header = Header { owner: owner.clone(), number, nonce, sector_bytes };
        let mut start = file_header::wrap_in(THIRD_FORMAT, MAGIC, &header);
        let end_mark_offset = start.len() as u64;
        start.extend(end_mark(nonce, 0));
        let layout = Layout::new(start.len(), sector_bytes);
        start.resize(layout.start(), 0);
        file.write_at(0, &start)?;
        let appender = Appender::new(layout, &*file);
        Ok((temp_file, Writer { number, file, appender, nonce, end_mark_offset, frame_count: 0 }))
    }

    /// Extends the file to about `size` with zeros, so that it is as cheap to flush as a [recycled](crate::recycled) one.
    pub(crate) fn fill_to(&self, size: u64) -> io::Result<()> {
        let (block, mut zeros) = (self.file.block_bytes() as u64, AlignedBuffer::default());
        let start = self.file.size()?.max(self.appender.file_bytes()).next_multiple_of(block);
        let end = size / block * block;
        (start..end)
            .step_by(PIECE_BYTES)
            .try_for_each(|place| self.file.write_direct(place, zeros.first(PIECE_BYTES.min((end - place) as usize))))
    }

    /// The size of the header and the frames.
    pub(crate) fn size(&self) -> u64 {
        self.appender.end()
    }

    /// Records that the log has been flushed up to `end`, without flushing.
    pub(crate) fn mark_end(&self, end: Position) -> io::Result<()> {
        match self.file.write_at(self.end_mark_offset, &end_mark(self.nonce, end)) {
            // Only a copy-on-write file system needs room for this, and the earlier mark is still true.
            Err(error) if error.kind() == io::ErrorKind::StorageFull => Ok(()),
            outcome => outcome,
        }
    }

    /// Truncates the part of a recycled file that lies beyond the frames.
    pub(crate) fn trim(&self) -> io::Result<()> {
        let size = self.appender.file_bytes();
        if self.file.size()? > size { self.file.truncate(size) } else { Ok(()) }
    }

    /// Writes a frame of `entries` that follows `after`, without flushing, and returns the frame's end. A `sealed` frame
    /// is the segment's last, and implies that the next segment exists. `buffer` only saves an allocation.
    pub(crate) fn append(
        &mut self,
        entries: &[&[u8]],
        buffer: &mut AlignedBuffer,
        after: FrameBoundary,
        sealed: bool,
    ) -> io::Result<FrameBoundary> {
        let length = length_of(entries);
        let mut bytes = [0; FRAME_HEADER];
        bytes[NONCE].copy_from_slice(&self.nonce.to_le_bytes());
        bytes[PREVIOUS_CHECKSUM].copy_from_slice(&after.checksum.to_le_bytes());
        bytes[POSITION].copy_from_slice(&after.position.to_le_bytes());
        bytes[LENGTH].copy_from_slice(&length.to_le_bytes());
        bytes[SEALED] = sealed.into();
        let summed = [&bytes[CHECKSUM.end..]].into_iter().chain(entries.iter().copied());
        let checksum = self.appender.append(&*self.file, &bytes[..CHECKSUM.start], summed, buffer)?;
        self.frame_count += 1;
        Ok(FrameBoundary { position: after.position + length, checksum })
    }
}

/// How many bytes of the log the parts of a frame's `entries` take.
pub(crate) fn length_of(entries: &[&[u8]]) -> u64 {
    entries.iter().map(|part| part.len() as u64).sum()
}

/// The result of scanning a segment.
#[derive(Default)]
pub(crate) struct Segment {
    pub(crate) number: u64,
    pub(crate) size: u64,
    /// Whether the header verifies, and names the expected owner and number. If not, all the segment's frames are
    /// ignored.
    pub(crate) is_ours: bool,
    /// The frames that verify. A healthy segment has one span.
    pub(crate) spans: Vec<Span>,
    pub(crate) frame_count: usize,
    pub(crate) last_frame: Option<Span>,
    /// How many invalid frames start after the last valid frame. A crash can leave at most one.
    pub(crate) bad_frames_at_end: usize,
    /// The log had been flushed up to here, by the end mark.
    pub(crate) marked_end: Position,
    /// Whether a frame after the last valid one would have a damaged sector.
    pub(crate) has_damaged_end: bool,
    pub(crate) layout: Layout,
    pub(crate) records: RecordList,
    /// The segment's bytes by their offsets, if the host [can spare](Preload::may_keep) the memory.
    pub(crate) kept: Option<MmapMut>,
}

/// A run of one or more valid frames that are adjacent and consecutive. A frame that starts with the catalog begins a
/// new span.
#[derive(Clone, Debug)]
pub(crate) struct Span {
    pub(crate) start: FrameBoundary,
    pub(crate) end: FrameBoundary,
    pub(crate) sealed: bool,
    pub(crate) starts_with_catalog: bool,
    /// The span's [offsets](crate::sectors) in its segment.
    pub(crate) extent: Range<usize>,
}

impl Segment {
    /// Scans a segment, which must belong to `owner` if the owner is known. `buffer` only saves an allocation.
    ///
    /// Only a segment that `is_settled` may be read past the page cache. After a failed flush, the cache may have a frame
    /// that the device lacks. A later start could see that frame, so this one must.
    pub(crate) fn read(
        disk: &dyn Disk,
        (number, is_settled): (u64, bool),
        owner: Option<&Owner>,
        host: Option<&dyn Preload>,
        buffer: &mut Vec<u8>,
    ) -> Result<Segment> {
        let file = disk.open(&Name::Segment(number).to_string())?;
        let size = file.size()? as usize;
        let mut kept = host.filter(|host| host.may_keep(size as u64)).and_then(|_| aligned::map(size));
        let is_direct = is_settled && kept.is_some();
        let bytes = kept.as_deref_mut().unwrap_or_else(|| resized(buffer, size));
        if is_direct { file.salvage_direct(0, bytes) } else { file.salvage_at(0, bytes) }?;
        let header = match file_header::format_of(MAGIC, bytes) {
            Some(FIRST_FORMAT) => migration::read_segment_header(bytes),
            _ => file_header::unwrap_in::<Header>(THIRD_FORMAT, MAGIC, bytes)?,
        };
        let header = header.filter(|(it, _)| it.number == number && owner.is_none_or(|owner| it.owner == *owner));
        let mut segment = Segment { number, size: bytes.len() as u64, is_ours: header.is_some(), ..Segment::default() };
        if let Some((header, length)) = header {
            let mark = bytes[length..].get(..END_MARK_BYTES).unwrap_or_default();
            segment.marked_end = take_u64(&mut &*mark).filter(|&end| end_mark(header.nonce, end) == mark).unwrap_or(0);
            segment.layout = Layout::new(length + END_MARK_BYTES, header.sector_bytes);
            let stripped = segment.layout.strip(0, bytes);
            let bytes = &bytes[..stripped];
            segment.find_frames(bytes, header.nonce, length)?;
            let next = segment.layout.sectors_of(segment.next_frame(bytes, header.nonce));
            let is_sealed = segment.last_frame.as_ref().is_some_and(|frame| frame.sealed);
            if !is_sealed && next.start < segment.size as usize {
                let mut sectors = vec![0; next.end.min(segment.size as usize) - next.start];
                segment.has_damaged_end = match file.salvage_at(next.start as u64, &mut sectors) {
                    // A running log has trimmed the file during an inspection.
                    Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => false,
                    read => read.map(|()| !segment.layout.damaged_sectors(next.start, &sectors).is_empty())?,
                };
            }
        }
        Ok(Segment { kept, ..segment })
    }

    /// The extent of the frame after the last valid one, or of just a frame's header if none is there. If that header's
    /// sectors are sound, they were never written, so no later sector is of a confirmed frame.
    fn next_frame(&self, bytes: &[u8], nonce: u64) -> Range<usize> {
        let start = self.last_frame.as_ref().map_or(self.layout.start(), |frame| frame.extent.end);
        let header = bytes.get(start..start + FRAME_HEADER).filter(|header| header[NONCE] == nonce.to_le_bytes());
        let length = header.and_then(|header| take_u64(&mut &header[LENGTH])).unwrap_or(0);
        start..start + FRAME_HEADER + length.min(bytes.len() as u64) as usize
    }

    fn find_frames(&mut self, bytes: &[u8], nonce: u64, mut offset: usize) -> Result<()> {
        let nonce = nonce.to_le_bytes();
        let finder = memmem::Finder::new(&nonce);
        while let Some(skipped) = finder.find(&bytes[offset..]) {
            if let Some(frame) = frame_at(bytes, offset + skipped).transpose()? {
                offset = frame.extent.end;
                frame.visit_entries(bytes, |position, entry, end| {
                    if let Entry::Record { group, bytes } = entry {
                        self.records.push(group, position, end as u64, bytes);
                    }
                });
                self.add(frame);
            } else {
                offset += skipped + nonce.len();
                self.bad_frames_at_end += 1;
            }
        }
        Ok(())
    }

    fn add(&mut self, frame: Span) {
        match self.spans.last_mut() {
            Some(span)
                if (span.end, span.extent.end) == (frame.start, frame.extent.start) && !frame.starts_with_catalog =>
            {
                (span.end, span.sealed, span.extent.end) = (frame.end, frame.sealed, frame.extent.end);
            }
            _ => self.spans.push(frame.clone()),
        }
        (self.frame_count, self.last_frame, self.bad_frames_at_end) = (self.frame_count + 1, Some(frame), 0);
    }
}

impl Span {
    /// For a span of one frame in `bytes`, calls `visit` with each entry's position, the entry, and the offset of its end.
    fn visit_entries(&self, bytes: &[u8], mut visit: impl FnMut(Position, Entry, usize)) {
        let mut entries = Entries::new(&bytes[self.extent.clone()][FRAME_HEADER..], self.start.position);
        while let Some((position, entry)) = entries.next() {
            visit(position, entry, self.extent.end - entries.bytes_left());
        }
    }

    /// Reads the span again from its `segment`, and calls `visit` with each entry and its position. The span was verified
    /// a moment ago, so an error means that the disk is failing now.
    pub(crate) fn read(
        &self,
        disk: &dyn Disk,
        segment: &Segment,
        mut visit: impl FnMut(Position, Entry),
    ) -> Result<()> {
        let name = Name::Segment(segment.number).to_string();
        let bytes = segment.layout.read(&*disk.open(&name)?, self.extent.clone())?;
        let (mut offset, mut boundary) = (0, self.start);
        while offset < bytes.len() {
            let frame = frame_at(&bytes, offset).transpose()?.filter(|frame| frame.start == boundary);
            let frame = frame.ok_or_else(|| Error::Damaged(name.clone()))?;
            frame.visit_entries(&bytes, |position, entry, _| visit(position, entry));
            (offset, boundary) = (frame.extent.end, frame.end);
        }
        Ok(())
    }
}

fn resized(buffer: &mut Vec<u8>, size: usize) -> &mut [u8] {
    if buffer.capacity() < size {
        // Segments differ a little in size, and growing would hold two of them at once.
        drop(std::mem::take(buffer));
        buffer.reserve_exact(size + size / 16);
    }
    buffer.resize(size, 0);
    buffer
}

fn end_mark(nonce: u64, end: Position) -> Vec<u8> {
    let checksum = crc32fast::hash([nonce.to_le_bytes(), end.to_le_bytes()].as_flattened());
    [&end.to_le_bytes()[..], &checksum.to_le_bytes()].concat()
}

fn frame_at(bytes: &[u8], offset: usize) -> Option<Result<Span>> {
    let mut rest = bytes.get(offset + CHECKSUM.start..)?;
    let checksum = take_u32(&mut rest)?;
    let start = FrameBoundary { checksum: take_u32(&mut rest)?, position: take_u64(&mut rest)? };
    let length = take_u64(&mut rest)?;
    let sealed = *rest.split_off_first()? != 0;
    let entries = rest.get(..usize::try_from(length).ok()?)?;
    let extent = offset..offset + FRAME_HEADER + entries.len();
    let verifies = checksum == crc32fast::hash(&bytes[extent.clone()][CHECKSUM.end..]) && start.position < MAX_POSITION;
    let is_well_formed = verifies.then(|| Entries::new(entries, start.position).are_well_formed())?;
    let span = || {
        let starts_with_catalog = matches!(Entries::new(entries, 0).next(), Some((_, Entry::Catalog { .. })));
        Span {
            start,
            end: FrameBoundary { position: start.position + length, checksum },
            sealed,
            starts_with_catalog,
            extent,
        }
    };
    is_well_formed.map(|it| it.then(span)).transpose()
}

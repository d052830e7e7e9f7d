//! How a segment's frames lie in its file: in *sectors* that each verify by themselves.
//!
//! ```text
//! bytes of frames, or zeros after the last | checksum (4)
//! ```
//!
//! A frame's own checksum cannot say why it fails. A power cut leaves each sector of a write either new or as it was:
//! a sector of the file's earlier use, or zeros. A sector that is none of those has been damaged, and its frame may have
//! been confirmed.
//!
//! An *offset* here counts a segment's bytes without the checksums. A *place* counts the file's bytes.

use std::io;
use std::ops::Range;

use crate::aligned::{AlignedBuffer, MAX_BYTES};
use crate::disk::File;

const CHECKSUM_BYTES: usize = 4;
/// Twice this fits the first cache of any processor.
const STEP_BYTES: usize = 8 << 10;

/// Where a segment's sectors are. The default has none, so that offsets and places are the same.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Layout {
    /// Where the first frame begins, both as an offset and as a place.
    start: usize,
    sector_bytes: Option<usize>,
}

impl Layout {
    /// The layout of a segment whose header and end mark take `header_bytes`.
    pub(crate) fn new(header_bytes: usize, sector_bytes: Option<u16>) -> Layout {
        let sector_bytes = sector_bytes.map(usize::from).filter(|&bytes| bytes > CHECKSUM_BYTES);
        Layout { start: header_bytes.next_multiple_of(sector_bytes.unwrap_or(1)), sector_bytes }
    }

    pub(crate) fn start(self) -> usize {
        self.start
    }

    /// The place of the byte at `offset`.
    pub(crate) fn place(self, offset: usize) -> usize {
        let earlier_sectors = |size| offset.saturating_sub(self.start) / (size - CHECKSUM_BYTES);
        offset + self.sector_bytes.map_or(0, earlier_sectors) * CHECKSUM_BYTES
    }

    /// The places of the whole sectors that hold `offsets`.
    pub(crate) fn sectors_of(self, offsets: Range<usize>) -> Range<usize> {
        let size = self.sector_bytes.unwrap_or(1);
        self.place(offsets.start) / size * size..self.place(offsets.end).next_multiple_of(size)
    }

    /// Reads the bytes at `offsets`, without verifying them.
    pub(crate) fn read(self, file: &dyn File, offsets: Range<usize>) -> io::Result<Vec<u8>> {
        let Some(last) = offsets.clone().next_back() else { return Ok(Vec::new()) };
        let place = self.place(offsets.start);
        let mut bytes = vec![0; self.place(last) + 1 - place];
        file.read_at(place as u64, &mut bytes)?;
        let length = self.strip(place, &mut bytes);
        bytes.truncate(length);
        Ok(bytes)
    }

    /// Removes the checksums from `bytes`, which were read from `place` on. No checksum is at `place`. Returns how
    /// many bytes are left, at the start.
    pub(crate) fn strip(self, place: usize, bytes: &mut [u8]) -> usize {
        let Some(size) = self.sector_bytes else { return bytes.len() };
        let (mut from, mut kept) = (0, 0);
        while from < bytes.len() {
            let sector_end = ((place + from).max(self.start) / size + 1) * size - place;
            let piece = from..bytes.len().min(sector_end - CHECKSUM_BYTES);
            bytes.copy_within(piece.clone(), kept);
            (from, kept) = (sector_end, kept + piece.len());
        }
        kept
    }

    /// The place of each of `sectors`, which begin at `first`, that no power cut can have left as it is.
    pub(crate) fn damaged_sectors(self, first: usize, sectors: &[u8]) -> Vec<usize> {
        let Some(size) = self.sector_bytes else { return Vec::new() };
        let mut sealed = vec![0; size];
        let sectors = (first..).step_by(size).zip(sectors.chunks_exact(size));
        let damaged = sectors.filter(|&(place, sector)| {
            sealed.copy_from_slice(sector);
            self.seal(&mut sealed, place);
            sealed != sector && sector.iter().any(|&byte| byte != 0)
        });
        damaged.map(|(place, _)| place).collect()
    }

    /// Sets the checksums of `sectors`, which are at `place`. Each covers its sector's place too, so a sector that has
    /// strayed does not verify.
    fn seal(self, sectors: &mut [u8], place: usize) {
        let Some(size) = self.sector_bytes else { return };
        for (place, sector) in (place..).step_by(size).zip(sectors.chunks_exact_mut(size)) {
            sector[size - CHECKSUM_BYTES..].copy_from_slice(&(place as u32).to_le_bytes());
        }
        // A pass of its own, since a wide load of bytes that have only just been stored would wait for them.
        let unused = crc32fast::Hasher::new();
        for sector in sectors.chunks_exact_mut(size) {
            let mut hasher = unused.clone();
            hasher.update(sector);
            sector[size - CHECKSUM_BYTES..].copy_from_slice(&hasher.finalize().to_le_bytes());
        }
    }

    /// Moves as much of `bytes` as fits into `sectors`, from `filled` on. Returns how far `sectors` are then filled.
    fn fill(self, sectors: &mut [u8], mut filled: usize, bytes: &mut &[u8]) -> usize {
        let (size, gap) = self.sector_bytes.map_or((sectors.len(), 0), |size| (size, CHECKSUM_BYTES));
        let mut room = size - gap - filled % size;
        while filled < sectors.len() && !bytes.is_empty() {
            let (now, later) = bytes.split_at(room.min(bytes.len()));
            sectors[filled..][..now.len()].copy_from_slice(now);
            filled += if now.len() == room { room + gap } else { now.len() };
            (*bytes, room) = (later, size - gap);
        }
        filled
    }
}

/// The end of a segment that is being written. Every write is of whole *blocks*, which are one or more sectors, except
/// that none touches the header.
pub(crate) struct Appender {
    layout: Layout,
    block_bytes: usize,
    /// The offset of the next byte.
    end: usize,
    /// What the last block holds, if that has room left. The next write repeats these bytes.
    tail: Vec<u8>,
}

impl Appender {
    pub(crate) fn new(layout: Layout, file: &dyn File) -> Appender {
        let block_bytes = file.block_bytes().next_multiple_of(layout.sector_bytes.unwrap_or(1));
        Appender { layout, block_bytes, end: layout.start, tail: vec![0; layout.start % block_bytes] }
    }

    pub(crate) fn end(&self) -> u64 {
        self.end as u64
    }

    /// How much of the file has been written.
    pub(crate) fn file_bytes(&self) -> u64 {
        self.layout.place(self.end).next_multiple_of(self.block_bytes) as u64
    }

    /// Appends `start`, a checksum of `parts`, and `parts`, with one write for each piece. Returns that checksum. After an
    /// error, the next call takes this one's place.
    ///
    /// Each step is summed, copied and sealed while it is in the processor's first cache.
    pub(crate) fn append<'a>(
        &mut self,
        file: &dyn File,
        start: &[u8],
        parts: impl Iterator<Item = &'a [u8]> + Clone,
        buffer: &mut AlignedBuffer,
    ) -> io::Result<u32> {
        let (layout, block) = (self.layout, self.block_bytes);
        let checksum_at = self.end + start.len()..self.end + start.len() + CHECKSUM_BYTES;
        let end = checksum_at.end + parts.clone().map(<[u8]>::len).sum::<usize>();
        let place = layout.place(self.end) - self.tail.len();
        let bytes = buffer.first((layout.place(end).next_multiple_of(block) - place).min(MAX_BYTES / block * block));
        bytes[..self.tail.len()].copy_from_slice(&self.tail);
        let head = layout.sectors_of(checksum_at.clone()).end - place;
        let mut piece = Piece { layout, block, file, bytes, place, filled: self.tail.len(), sealed: head..head };
        piece.append(start)?;
        piece.append(&[0; CHECKSUM_BYTES])?;

        let (mut hasher, mut offset) = (crc32fast::Hasher::new(), checksum_at.end);
        let mut steps = parts.flat_map(|part| part.chunks(STEP_BYTES)).peekable();
        while let Some(step) = steps.next_if(|step| layout.place(offset + step.len()) <= place + piece.bytes.len()) {
            hasher.update(step);
            piece.append(step)?;
            offset += step.len();
        }
        steps.clone().for_each(|step| hasher.update(step));
        let checksum = hasher.finalize();
        checksum_at.zip(checksum.to_le_bytes()).for_each(|(at, byte)| piece.bytes[layout.place(at) - place] = byte);

        steps.try_for_each(|step| piece.append(step))?;
        piece.write()?;
        piece.bytes[piece.filled / block * block..piece.filled].clone_into(&mut self.tail);
        self.end = end;
        Ok(checksum)
    }
}

/// One write, while it is assembled.
struct Piece<'a> {
    layout: Layout,
    block: usize,
    file: &'a dyn File,
    bytes: &'a mut [u8],
    place: usize,
    filled: usize,
    /// The sectors that have their checksums. Those before them wait for the frame's checksum.
    sealed: Range<usize>,
}

impl Piece<'_> {
    /// Writes the piece, and begins another, only if `bytes` do not fit.
    #[inline]
    fn append(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            if self.filled == self.bytes.len() {
                self.write()?;
                (self.place, self.filled, self.sealed) = (self.place + self.filled, 0, 0..0);
            }
            self.filled = self.layout.fill(self.bytes, self.filled, &mut bytes);
        }
        if self.filled >= self.sealed.end + STEP_BYTES / 2 {
            self.seal_until(self.filled - self.filled % self.layout.sector_bytes.unwrap_or(1));
        }
        Ok(())
    }

    fn seal_until(&mut self, end: usize) {
        self.layout.seal(&mut self.bytes[self.sealed.end..end], self.place + self.sealed.end);
        self.sealed.end = end;
    }

    fn write(&mut self) -> io::Result<()> {
        let length = self.filled.next_multiple_of(self.block);
        self.bytes[self.filled..length].fill(0);
        self.seal_until(self.filled.next_multiple_of(self.layout.sector_bytes.unwrap_or(1)));
        self.layout.seal(&mut self.bytes[..self.sealed.start], self.place);
        let start = self.place.max(self.layout.start);
        self.file.write_direct(start as u64, &self.bytes[start - self.place..length])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Disk, MemDisk, RealDisk};

    #[test]
    fn every_range_reads_back_as_appended_and_any_changed_byte_shows() {
        for seed in 0..2000 {
            check(seed, &*MemDisk::new().create("segment").unwrap(), &[None, Some(5), Some(32), Some(512)], 600);
        }
    }

    #[test]
    fn the_same_holds_for_direct_writes_of_many_blocks_and_pieces() {
        let directory = tempfile::tempdir().unwrap();
        let disk = RealDisk::existing(directory.path()).unwrap();
        for seed in 0..200 {
            let longest = if seed < 4 { 3 * MAX_BYTES } else { 600 << (seed % 5) };
            check(seed, &*disk.create(&seed.to_string()).unwrap(), &[Some(512)], longest);
        }
    }

    fn check(seed: u64, file: &dyn File, sector_sizes: &[Option<u16>], longest: usize) {
        let mut rng = fastrand::Rng::with_seed(seed);
        let layout = Layout::new(rng.usize(1..80), *rng.choice(sector_sizes).unwrap());
        let (mut appender, mut buffer) = (Appender::new(layout, file), AlignedBuffer::default());
        let mut all = vec![0; layout.start];
        for _ in 0..rng.usize(1..8) {
            let bytes: Vec<_> = (0..rng.usize(1..longest)).map(|_| rng.u8(..)).collect();
            let (start, rest) = bytes.split_at(rng.usize(..=bytes.len().min(8)));
            let parts = <[_; 2]>::from(rest.split_at(rng.usize(..=rest.len())));
            let checksum = appender.append(file, start, parts.into_iter(), &mut buffer).unwrap();
            assert_eq!(checksum, crc32fast::hash(rest), "seed {seed}");
            all.extend([start, &checksum.to_le_bytes(), rest].concat());
        }
        let from = rng.usize(layout.start..=all.len());
        let range = from..rng.usize(from..=all.len());
        assert_eq!(layout.read(file, range.clone()).unwrap(), all[range], "seed {seed}");

        let mut bytes = file.read_all().unwrap();
        assert_eq!(
            (bytes.len() as u64, layout.damaged_sectors(layout.start, &bytes[layout.start..])),
            (appender.file_bytes(), vec![])
        );
        let place = rng.usize(layout.start..bytes.len());
        bytes[place] ^= rng.u8(1..);
        let expected = Vec::from_iter(layout.sector_bytes.map(|size| place / size * size));
        assert_eq!(layout.damaged_sectors(layout.start, &bytes[layout.start..]), expected, "seed {seed}");
    }
}

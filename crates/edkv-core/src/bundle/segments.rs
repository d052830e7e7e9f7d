//! The format of a strand, and putting the stream together again.
//!
//! A segment is its offset in the stream (eight bytes), its length (four), a CRC-32 of those two (four), all little-endian, and
//! then its bytes. The frames in the stream have checksums of their own.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::framing::BadFrame;

const HEADER_BYTES: usize = 16;
/// A strand is not read while its next bytes are further than this beyond a gap. The first copy of the missing bytes is
/// behind only earlier ones on its strand, so that strand is still read.
pub const MAX_AHEAD: u64 = 16 << 20;

/// A stretch of the stream.
#[derive(Clone, Debug)]
pub struct Segment {
    /// Where in the stream it begins.
    pub offset: u64,
    /// Never empty, and under 4 GiB.
    pub bytes: Bytes,
}

impl Segment {
    /// What precedes [`Self::bytes`] on a strand.
    pub fn header(&self) -> [u8; HEADER_BYTES] {
        header(self.offset, self.bytes.len() as u32)
    }
}

fn header(offset: u64, length: u32) -> [u8; HEADER_BYTES] {
    let fields = u128::from(offset) | u128::from(length) << 64;
    (fields | u128::from(crc32fast::hash(&fields.to_le_bytes()[..12])) << 96).to_le_bytes()
}

/// How far one strand has been read: the part of the stream that is left of its present segment.
#[derive(Default)]
pub struct Position(std::ops::Range<u64>);

/// Turns the segments of all strands into the stream.
#[derive(Default)]
pub struct Reassembly {
    /// The offset of the next byte to give.
    next: u64,
    /// The bytes that came before their turn, by offset. They may overlap. [`MAX_AHEAD`] bounds them.
    early: BTreeMap<u64, Vec<u8>>,
}

impl Reassembly {
    /// Takes what it can from the start of `input`, which a strand has brought. Writes the stream's next bytes at the start of
    /// `output`. Advances both slices.
    pub fn read(&mut self, strand: &mut Position, input: &mut &[u8], output: &mut &mut [u8]) -> Result<(), BadFrame> {
        loop {
            self.give_early(output);
            if strand.0.is_empty() {
                let Some((&found, rest)) = input.split_first_chunk() else { return Ok(()) };
                let fields = u128::from_le_bytes(found);
                let (offset, length) = (fields as u64, (fields >> 64) as u32);
                let end = offset.checked_add(length.into()).filter(|_| header(offset, length) == found);
                (strand.0, *input) = (offset..end.ok_or(BadFrame::Checksum)?, rest);
                continue;
            }
            let (offset, bytes) = (strand.0.start, &input[..input.len().min((strand.0.end - strand.0.start) as usize)]);
            if bytes.is_empty() || output.is_empty() || self.is_too_early(strand) {
                return Ok(());
            }
            let taken = if offset <= self.next { self.give(offset, bytes, output) } else { self.keep(offset, bytes) };
            (strand.0.start, *input) = (offset + taken as u64, &input[taken..]);
        }
    }

    /// Whether no more is taken from `strand` until others have brought more.
    pub fn is_too_early(&self, strand: &Position) -> bool {
        !strand.0.is_empty() && strand.0.start.saturating_sub(self.next) > MAX_AHEAD
    }

    /// Gives what is new of `bytes`, whose turn has come. Returns how many of them are done with.
    fn give(&mut self, offset: u64, bytes: &[u8], output: &mut &mut [u8]) -> usize {
        let old = bytes.len().min((self.next - offset) as usize);
        let new = output.len().min(bytes.len() - old);
        output.split_off_mut(..new).expect("it fits").copy_from_slice(&bytes[old..old + new]);
        self.next += new as u64;
        old + new
    }

    fn keep(&mut self, offset: u64, bytes: &[u8]) -> usize {
        let kept = self.early.entry(offset).or_default();
        kept.extend_from_slice(bytes.get(kept.len()..).unwrap_or_default());
        bytes.len()
    }

    /// Gives the early bytes whose turn has come.
    pub fn give_early(&mut self, output: &mut &mut [u8]) {
        while let Some(first) = self.early.first_entry().filter(|it| *it.key() <= self.next && !output.is_empty()) {
            let (offset, bytes) = first.remove_entry();
            if self.give(offset, &bytes, output) < bytes.len() {
                self.early.insert(offset, bytes);
            }
        }
    }
}

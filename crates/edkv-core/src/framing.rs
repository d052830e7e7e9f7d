//! The framing of peer connections and backup files: a length and a CRC-32, each four bytes and little-endian, and then
//! the value in postcard. TCP's checksum is too weak for data that will be stored.

use ed_raft::Run;
use edkv_log::Pieces;
use postcard::ser_flavors::Flavor;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The size of a [`Header`].
pub const HEADER_BYTES: usize = 8;

/// [`has_damaged_length`] takes some milliseconds for so many.
const MAX_SEARCHED_BYTES: usize = 512 << 10;

/// The stream or file cannot be read any further.
#[derive(Debug, thiserror::Error)]
pub enum BadFrame {
    /// The length exceeds the reader's limit.
    #[error("a frame of {0} bytes is too long")]
    TooLong(usize),
    /// The body does not match the checksum.
    #[error("a frame fails its checksum")]
    Checksum,
    /// The body is intact, but cannot be decoded.
    #[error("a frame {0}")]
    Undecodable(#[from] Undecodable),
}

/// Bytes passed their checksum, and cannot be decoded. Another build wrote them: nothing tells a changed field from
/// nonsense, so no reader may drop such bytes or call them damage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("has a part that is unknown to this build; run a newer edkv")]
pub struct Undecodable;

/// Decodes all of `bytes`. Unlike `postcard::from_bytes`, this never ignores bytes at the end.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Undecodable> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        _ => Err(Undecodable),
    }
}

/// Appends `value` to `bytes`, with no header.
pub(crate) fn append(value: &impl Serialize, bytes: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appender(bytes)).expect("a value can always be written to memory");
}

/// Postcard's own writers call `memcpy` for every number, and most numbers are one byte long.
struct Appender<'a>(&'a mut Vec<u8>);

impl Flavor for Appender<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [byte] => self.0.push(byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Like [`append`], for a `value` that holds `runs`. Their long stretches are shared, and not copied.
pub(crate) fn append_sharing(value: &impl Serialize, runs: &[Run], pieces: &mut Pieces) {
    postcard::serialize_with_flavor(value, Sharer { pieces, runs }).expect("a value can always be written to memory");
}

struct Sharer<'a> {
    pieces: &'a mut Pieces,
    /// The value's runs, from the last that was shared.
    runs: &'a [Run],
}

impl Sharer<'_> {
    fn share(&mut self, bytes: &[u8]) -> Option<()> {
        let (place, shared) = (0..).zip(self.runs).find_map(|(place, run)| Some((place, run.data()?.share(bytes)?)))?;
        self.runs = &self.runs[place..];
        self.pieces.share(shared);
        Some(())
    }
}

impl Flavor for Sharer<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        Appender(self.pieces.copied()).try_push(byte)
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if bytes.len() >= Pieces::WORTH_SHARING && self.share(bytes).is_some() {
            return Ok(());
        }
        Appender(self.pieces.copied()).try_extend(bytes)
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Appends `value` to `bytes`, as one frame.
pub fn encode(value: &impl Serialize, bytes: &mut Vec<u8>) {
    let start = begin(bytes);
    append(value, bytes);
    let header = header_of([&bytes[start..]]);
    bytes[start - HEADER_BYTES..start].copy_from_slice(&header);
}

/// What precedes `parts` in a frame whose value is those parts as one string of bytes.
pub fn prefix_of<'a>(parts: impl Iterator<Item = &'a [u8]> + Clone) -> Vec<u8> {
    let mut length = Vec::new();
    append(&parts.clone().map(<[u8]>::len).sum::<usize>(), &mut length);
    let mut body: Vec<&[u8]> = parts.collect();
    body.insert(0, &length);
    [&header_of(body)[..], &length].concat()
}

/// Leaves room for a header, and returns where the body will start.
pub(crate) fn begin(bytes: &mut Vec<u8>) -> usize {
    bytes.extend([0; HEADER_BYTES]);
    bytes.len()
}

/// Fills in the header of the last frame, given what [`begin`] returned.
pub(crate) fn finish(pieces: &mut Pieces, start: usize) {
    let header = header_of(pieces.after(start));
    pieces.copied()[start - HEADER_BYTES..start].copy_from_slice(&header);
}

fn header_of<'a>(body: impl IntoIterator<Item = &'a [u8]>) -> [u8; HEADER_BYTES] {
    let mut hasher = crc32fast::Hasher::new();
    let length: usize = body.into_iter().inspect(|part| hasher.update(part)).map(<[u8]>::len).sum();
    (u64::from(length as u32) | u64::from(hasher.finalize()) << 32).to_le_bytes()
}

/// Whether the first frame in `bytes` has arrived whole, and only a damaged length makes it seem unfinished. Its reader
/// would wait for hours on a quiet connection. This is slow, so ask only about a frame that is overdue.
pub fn has_damaged_length(bytes: &[u8]) -> bool {
    let Some((&header, rest)) = bytes.split_first_chunk() else { return false };
    let Ok(Header { body_bytes, checksum }) = Header::decode(header, usize::MAX) else { return true };
    let mut hasher = crc32fast::Hasher::new();
    rest.iter().take(body_bytes.saturating_sub(1).min(MAX_SEARCHED_BYTES)).any(|&byte| {
        hasher.update(&[byte]);
        hasher.clone().finalize() == checksum
    })
}

/// The length and the checksum at the start of a frame.
pub struct Header {
    /// The size of the body that follows.
    pub body_bytes: usize,
    checksum: u32,
}

impl Header {
    /// Refuses a length over `max_body_bytes`, so that the reader never allocates or waits for an impossible body.
    pub fn decode(bytes: [u8; HEADER_BYTES], max_body_bytes: usize) -> Result<Self, BadFrame> {
        let [a, b, c, d, checksum @ ..] = bytes;
        let body_bytes = u32::from_le_bytes([a, b, c, d]) as usize;
        if body_bytes > max_body_bytes {
            return Err(BadFrame::TooLong(body_bytes));
        }
        Ok(Self { body_bytes, checksum: u32::from_le_bytes(checksum) })
    }

    /// Verifies and decodes `body`, the bytes that followed this header.
    pub fn decode_body<T: DeserializeOwned>(&self, body: &[u8]) -> Result<T, BadFrame> {
        self.check(body)?;
        Ok(decode(body)?)
    }

    pub(crate) fn check(&self, body: &[u8]) -> Result<(), BadFrame> {
        // No frame is empty, and a header of zeros would pass as one.
        if body.is_empty() || crc32fast::hash(body) != self.checksum {
            return Err(BadFrame::Checksum);
        }
        Ok(())
    }
}

//! How one value is told from the next, between peers and in backup files: a length and a CRC-32, each four bytes and
//! little-endian, and then the value in postcard. TCP's own checksum is too weak for data that will be kept.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// The size of a [`Header`].
pub const HEADER_BYTES: usize = 8;

/// The stream or file cannot be read any further.
#[derive(Debug, thiserror::Error)]
pub enum BadFrame {
    /// Its length is more than its reader allows.
    #[error("a frame of {0} bytes is too long")]
    TooLong(usize),
    /// It has changed since it was written.
    #[error("a frame fails its checksum")]
    Checksum,
    /// It is not a frame of this version.
    #[error("a frame cannot be read: {0}")]
    Format(#[from] postcard::Error),
}

/// Appends `value` to `bytes`, as one frame.
pub fn encode(value: &impl Serialize, bytes: &mut Vec<u8>) {
    let start = bytes.len();
    bytes.extend([0; HEADER_BYTES]);
    postcard::to_io(value, &mut *bytes).expect("a frame can always be written to memory");
    let (header, body) = bytes[start..].split_at_mut(HEADER_BYTES);
    header[..4].copy_from_slice(&(body.len() as u32).to_le_bytes());
    header[4..].copy_from_slice(&crc32fast::hash(body).to_le_bytes());
}

/// The start of a frame, which says how much more there is to read.
pub struct Header {
    /// The size of the body that follows.
    pub body_bytes: usize,
    checksum: u32,
}

impl Header {
    /// Refuses a length beyond `max_body_bytes`, so that nobody waits or makes room for a body that cannot be right.
    pub fn decode(bytes: [u8; HEADER_BYTES], max_body_bytes: usize) -> Result<Self, BadFrame> {
        let [a, b, c, d, checksum @ ..] = bytes;
        let body_bytes = u32::from_le_bytes([a, b, c, d]) as usize;
        if body_bytes > max_body_bytes {
            return Err(BadFrame::TooLong(body_bytes));
        }
        Ok(Self { body_bytes, checksum: u32::from_le_bytes(checksum) })
    }

    /// The value in `body`, the bytes that followed this header.
    pub fn decode_body<T: DeserializeOwned>(&self, body: &[u8]) -> Result<T, BadFrame> {
        if crc32fast::hash(body) != self.checksum {
            return Err(BadFrame::Checksum);
        }
        Ok(postcard::from_bytes(body)?)
    }
}

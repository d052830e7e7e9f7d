//! The format between peers: a length and a CRC-32, each four bytes and little-endian, and then a [`Frame`] in
//! postcard. TCP's own checksum is too weak for data that will be kept.

use edkv_cluster::Update;
use serde::{Deserialize, Serialize};

use crate::leaders::Reign;
use crate::shard::Letter;

/// Raised whenever a frame's encoding changes. Nodes of different versions refuse each other.
pub(super) const VERSION: u32 = 2;
const HEADER_BYTES: usize = 8;
/// Room for the largest entry, twice over.
const MAX_BODY_BYTES: usize = 2 * edkv_store::MAX_EFFECT_BYTES;

/// One thing that a node says to another.
#[derive(Debug, Serialize, Deserialize)]
pub enum Frame {
    /// From one replica of a shard to another.
    Letter {
        /// The shard.
        shard: u32,
        /// What it says.
        letter: Letter,
    },
    /// News of leaders.
    Reigns(Vec<Reign>),
    /// News of the placement.
    Placement(Update),
}

/// The stream cannot be read any further.
#[derive(Debug, thiserror::Error)]
pub enum BadFrame {
    /// Its length is beyond all reason.
    #[error("a frame of {0} bytes is too long")]
    TooLong(usize),
    /// It changed on its way.
    #[error("a frame fails its checksum")]
    Checksum,
    /// It is not a frame of this version.
    #[error("a frame cannot be read: {0}")]
    Format(#[from] postcard::Error),
}

impl Frame {
    /// Appends this frame to `bytes`.
    pub fn encode(&self, bytes: &mut Vec<u8>) {
        let start = bytes.len();
        bytes.extend([0; HEADER_BYTES]);
        postcard::to_io(self, &mut *bytes).expect("a frame can always be written to memory");
        let (header, body) = bytes[start..].split_at_mut(HEADER_BYTES);
        header[..4].copy_from_slice(&(body.len() as u32).to_le_bytes());
        header[4..].copy_from_slice(&crc32fast::hash(body).to_le_bytes());
    }

    /// The first frame in `bytes` and its size, if all of it is there.
    pub fn decode(bytes: &[u8]) -> Result<Option<(Self, usize)>, BadFrame> {
        let Some((&[a, b, c, d, ref checksum @ ..], rest)) = bytes.split_first_chunk::<HEADER_BYTES>() else {
            return Ok(None);
        };
        let length = u32::from_le_bytes([a, b, c, d]) as usize;
        if length > MAX_BODY_BYTES {
            return Err(BadFrame::TooLong(length));
        }
        let Some(body) = rest.get(..length) else { return Ok(None) };
        if crc32fast::hash(body).to_le_bytes() != *checksum {
            return Err(BadFrame::Checksum);
        }
        Ok(Some((postcard::from_bytes(body)?, HEADER_BYTES + length)))
    }
}

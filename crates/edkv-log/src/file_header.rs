//! The header at the start of every file: magic, format version, length, a value in postcard, and a checksum.
//!
//! The header's layout will never change, so every release can tell a newer format from a damaged file.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Error, Result};

/// A file's *format* is the cluster version in which its layout last changed. Checkpoints still have the first.
/// Records carry their own kinds.
pub(crate) const FIRST_FORMAT: u32 = 1;
/// The format of the owner file, the freshness marker and the segments.
pub(crate) const THIRD_FORMAT: u32 = 3;
/// The format of increments.
pub(crate) const FOURTH_FORMAT: u32 = 4;

/// Room for a freshness marker, which is written after every flush.
const USUAL_BYTES: usize = 128;

/// Identifies the kind of file.
pub(crate) type Magic = [u8; 8];

pub(crate) fn wrap(magic: &Magic, value: &impl Serialize) -> Vec<u8> {
    wrap_in(FIRST_FORMAT, magic, value)
}

pub(crate) fn wrap_in(format: u32, magic: &Magic, value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(USUAL_BYTES);
    bytes.extend(magic);
    bytes.extend([format.to_le_bytes(), [0; 4]].as_flattened());
    let start = bytes.len();
    let mut bytes = postcard::to_extend(value, bytes).expect("plain data always encodes");
    let length = (bytes.len() - start) as u32;
    bytes[start - 4..start].copy_from_slice(&length.to_le_bytes());
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

/// Returns the value at the start of `file` and the length of the header, or `None` if the header is damaged.
pub(crate) fn unwrap<T: DeserializeOwned>(magic: &Magic, file: &[u8]) -> Result<Option<(T, usize)>> {
    unwrap_in(FIRST_FORMAT, magic, file)
}

/// Like [`unwrap`], for a kind of file that is now written in the format `current`.
pub(crate) fn unwrap_in<T: DeserializeOwned>(current: u32, magic: &Magic, file: &[u8]) -> Result<Option<(T, usize)>> {
    match verify(magic, file) {
        Some((format, value, length)) if format == current => {
            Ok(postcard::from_bytes(value).ok().map(|value| (value, length)))
        }
        Some((format, ..)) if format > current => Err(Error::NewerFormat(format)),
        _ => Ok(None),
    }
}

/// Fails if `file` starts with an intact header of a later format than `current`.
pub(crate) fn refuse_newer(current: u32, magic: &Magic, file: &[u8]) -> Result<()> {
    unwrap_in::<()>(current, magic, file).map(drop)
}

/// The format of `file`, unless its header is damaged.
pub(crate) fn format_of(magic: &Magic, file: &[u8]) -> Option<u32> {
    verify(magic, file).map(|(format, ..)| format)
}

fn verify<'a>(magic: &Magic, file: &'a [u8]) -> Option<(u32, &'a [u8], usize)> {
    let mut rest = file.strip_prefix(magic)?;
    let format = take_u32(&mut rest)?;
    let length = take_u32(&mut rest)?;
    let value = rest.split_off(..length as usize)?;
    let covered = &file[..file.len() - rest.len()];
    (take_u32(&mut rest)? == crc32fast::hash(covered)).then_some((format, value, file.len() - rest.len()))
}

/// Takes a little-endian number off the front of `bytes`.
pub(crate) fn take_u32(bytes: &mut &[u8]) -> Option<u32> {
    Some(u32::from_le_bytes(*bytes.split_off(..4)?.first_chunk()?))
}

/// Takes a little-endian number off the front of `bytes`.
pub(crate) fn take_u64(bytes: &mut &[u8]) -> Option<u64> {
    Some(u64::from_le_bytes(*bytes.split_off(..8)?.first_chunk()?))
}

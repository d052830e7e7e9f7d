//! What goes in the log. An effect is a run of changes, each of which says what a key *became*: no replica
//! needs a clock or a command's logic to apply one. Snapshot chunks and records in memory use the same encoding.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// The bytes of one log entry: all that one command, or one `MULTI`, changed.
pub type Effect = Arc<[u8]>;

/// The largest effect. A command that needs more is refused whole.
pub const MAX_EFFECT_BYTES: usize = 16 << 20;

/// Bytes that no store can have written. Nothing of them was applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed effect or snapshot chunk")]
pub struct Malformed;

/// A kind's position is its code on disk: add new ones at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Kind {
    /// The key holds the string in the body.
    String,
    /// The key is a hash, and the body lists [`Field`]s to set or remove in it. A hash with none left is gone.
    Fields,
    /// The key keeps its value.
    Expiry,
    /// The key holds what the key named in the body holds, so that renaming a huge hash takes a small entry.
    Copy,
    /// The key is gone.
    Delete,
    /// Every key is gone.
    Clear,
}

/// One change to one key.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Change<'a> {
    pub kind: Kind,
    #[serde(with = "serde_bytes")]
    pub key: &'a [u8],
    /// The key's last millisecond from now on, in Unix time, whatever it was before.
    pub expires_at: Option<u64>,
    #[serde(with = "serde_bytes")]
    pub body: &'a [u8],
}

impl<'a> Change<'a> {
    pub(crate) const CLEAR: Self = Self { kind: Kind::Clear, key: &[], expires_at: None, body: &[] };

    pub(crate) fn string(key: &'a [u8], value: &'a [u8], expires_at: Option<u64>) -> Self {
        Self { kind: Kind::String, key, expires_at, body: value }
    }

    pub(crate) fn fields(key: &'a [u8], fields: &'a [u8], expires_at: Option<u64>) -> Self {
        Self { kind: Kind::Fields, key, expires_at, body: fields }
    }

    pub(crate) fn expiry(key: &'a [u8], expires_at: Option<u64>) -> Self {
        Self { kind: Kind::Expiry, key, expires_at, body: &[] }
    }

    pub(crate) fn copy(key: &'a [u8], source: &'a [u8], expires_at: Option<u64>) -> Self {
        Self { kind: Kind::Copy, key, expires_at, body: source }
    }

    pub(crate) fn delete(key: &'a [u8]) -> Self {
        Self { kind: Kind::Delete, key, expires_at: None, body: &[] }
    }
}

/// One field in the body of a [`Kind::Fields`]. With no value, it is to be removed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Field<'a> {
    #[serde(with = "serde_bytes")]
    pub name: &'a [u8],
    #[serde(borrow, with = "serde_bytes")]
    pub value: Option<&'a [u8]>,
}

/// Appends a [`Change`] or a [`Field`] to `out`.
pub(crate) fn encode(item: &impl Serialize, out: &mut Vec<u8>) {
    postcard::to_io(item, out).expect("writing to memory cannot fail");
}

/// The [`Change`]s or [`Field`]s in `bytes`, each with its own encoding, up to the first that is malformed.
pub(crate) fn decode<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> impl Iterator<Item = (T, &'a [u8])> {
    std::iter::from_fn(move || {
        let (item, rest) = postcard::take_from_bytes(bytes).ok()?;
        let encoded = &bytes[..bytes.len() - rest.len()];
        bytes = rest;
        Some((item, encoded))
    })
}

/// The strings that an effect stores.
pub fn strings_in(effect: &[u8]) -> impl Iterator<Item = &[u8]> {
    decode::<Change>(effect).filter(|(change, _)| change.kind == Kind::String).map(|(change, _)| change.body)
}

/// The records of a snapshot's chunk, each with its key. Any of them, joined in order, make a chunk again.
pub fn split_chunk(chunk: &[u8]) -> Result<impl Iterator<Item = (&[u8], &[u8])>, Malformed> {
    validate(chunk)?;
    Ok(decode::<Change>(chunk).map(|(change, encoded)| (change.key, encoded)))
}

/// Checks that an effect or a chunk can be decoded to its end, and so can every list of fields in it.
pub fn validate(bytes: &[u8]) -> Result<(), Malformed> {
    decode_checked(bytes, |_, _| {})
}

/// Gives `visit` each change with its encoding, and [validates](validate) `bytes` in the same pass.
pub(crate) fn decode_checked<'a>(
    bytes: &'a [u8],
    mut visit: impl FnMut(Change<'a>, &'a [u8]),
) -> Result<(), Malformed> {
    let fields_are_whole = |body| decode::<Field>(body).map(|(_, encoded)| encoded.len()).sum::<usize>() == body.len();
    let whole: usize = decode::<Change>(bytes)
        .take_while(|(change, _)| change.kind != Kind::Fields || fields_are_whole(change.body))
        .inspect(|&(change, encoded)| visit(change, encoded))
        .map(|(_, encoded)| encoded.len())
        .sum();
    if whole == bytes.len() { Ok(()) } else { Err(Malformed) }
}

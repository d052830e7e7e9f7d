//! The encoding of log entries. An effect is a sequence of changes. Each change says what a key *became*, so a replica
//! applies it without a clock and without the command's logic. Snapshot chunks and packed records use the same
//! encoding.

use std::marker::PhantomData;
use std::sync::Arc;

use edkv_wire::Version;
use serde::{Deserialize, Serialize};

use crate::varint;

/// A copy of the bytes of one log entry: all that one command, or one `MULTI`, changed.
pub type Effect = Arc<[u8]>;

/// The largest effect. A command that needs more is refused whole.
pub const MAX_EFFECT_BYTES: usize = 16 << 20;

/// An effect or chunk could not be decoded. No part of it was applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// A change has a known kind, and a form that this build does not write.
    #[error("a change has a form that is unknown to this build; run a newer edkv")]
    Malformed,
    /// A change has a kind that this build does not know.
    #[error("a change of kind {0} is unknown to this build; run a newer edkv")]
    UnknownKind(u32),
}

/// What a change does. The numbers are its codes on disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub(crate) enum Kind {
    /// Sets the key to the string in the body.
    String = 0,
    /// Sets or removes fields of a hash. Removing the last element of any collection deletes the key.
    Fields = 1,
    /// Changes only the key's expiry.
    Expiry = 2,
    /// Sets the key to the value of the key that the body names. Renaming a large value thus takes a small entry.
    Copy = 3,
    /// Deletes the key.
    Delete = 4,
    /// Deletes every key.
    Clear = 5,
    /// Sets or removes members of a sorted set.
    Members = 6,
    /// Changes no key. Holds the setting of the change feed or, in a snapshot, some of the changes that it keeps.
    Feed = 7,
    /// Adds or removes members of a set.
    Set = 8,
    /// Sets or removes elements of a list.
    List = 9,
    /// Sets or removes entries of a stream, and the state of its groups.
    Stream = 10,
    /// Changes no key. Holds the [ceiling](crate::ceiling) on automatic ids.
    Ceiling = 11,
    /// Changes no key. Holds the [slots that may be watched](crate::WatchedSlots).
    Watched = 12,
    /// Changes no key. Holds a [`DurableRule`](crate::DurableRule).
    DurableRule = 13,
    /// Like [`Self::Fields`], and a field may have its own expiry. A record has this kind only while some field does.
    ExpiringFields = 14,
    /// Gives a string a new length, and overwrites some parts of it.
    Patch = 15,
    /// Changes nothing. Follows a change that copies a long value, so that the log's size bounds the time of a replay.
    Padding = 16,
    /// Changes no key by itself. Holds a [`Decision`](crate::Decision) about a split.
    Split = 30,
    /// Like [`Self::Members`], and a score may take fewer bytes.
    ShortMembers = 34,
    /// Changes no key. Holds the shard's [role](edkv_wire::standby::RoleOrder).
    Role = 40,
    /// Holds a [batch](crate::relayed) of another cluster's effects. It changes keys only as it commits.
    Batch = 41,
    /// Likewise, for a chunk of that cluster's snapshot, or the order to swap the chunks in.
    Staged = 42,
    /// Changes no key. Stores or deletes the [id](crate::ids) of a write that is safe to repeat.
    Once = 44,
}

impl Kind {
    /// Whether an effect that this build wrote holds a setting of the shard, and so changes no key.
    #[inline]
    pub(crate) fn is_setting(effect: &[u8]) -> bool {
        let codes = [
            Self::Feed,
            Self::Ceiling,
            Self::Watched,
            Self::DurableRule,
            Self::Split,
            Self::Role,
            Self::Batch,
            Self::Staged,
        ]
        .map(|kind| kind as u8);
        effect.first().is_some_and(|code| codes.contains(code))
    }

    #[inline(always)]
    pub(crate) fn of_code(code: u64) -> Option<Self> {
        Some(match code {
            0 => Self::String,
            1 => Self::Fields,
            2 => Self::Expiry,
            3 => Self::Copy,
            4 => Self::Delete,
            5 => Self::Clear,
            6 => Self::Members,
            7 => Self::Feed,
            8 => Self::Set,
            9 => Self::List,
            10 => Self::Stream,
            11 => Self::Ceiling,
            12 => Self::Watched,
            13 => Self::DurableRule,
            14 => Self::ExpiringFields,
            15 => Self::Patch,
            16 => Self::Padding,
            30 => Self::Split,
            34 => Self::ShortMembers,
            40 => Self::Role,
            41 => Self::Batch,
            42 => Self::Staged,
            44 => Self::Once,
            _ => return None,
        })
    }

    /// Whether the change may make the shard a copy, or change one.
    #[inline(always)]
    pub(crate) fn is_of_standbys(self) -> bool {
        matches!(self, Self::Role | Self::Batch | Self::Staged)
    }

    /// False only in a process that pretends to be an earlier build.
    #[inline(always)]
    fn is_known(self) -> bool {
        self.version() == Version::FIRST || self.version().check().is_ok()
    }

    /// The first cluster version that has this kind. See [`Transaction::limit_version`].
    ///
    /// [`Transaction::limit_version`]: crate::Transaction::limit_version
    #[inline(always)]
    pub(crate) fn version(self) -> Version {
        match self {
            Self::String | Self::Fields | Self::Expiry | Self::Copy | Self::Delete | Self::Clear => Version::FIRST,
            Self::Members | Self::Feed => Version::SECOND,
            Self::Set
            | Self::List
            | Self::Stream
            | Self::Ceiling
            | Self::DurableRule
            | Self::ExpiringFields
            | Self::Padding
            | Self::ShortMembers
            | Self::Patch
            | Self::Split => Version::THIRD,
            Self::Role | Self::Batch | Self::Staged | Self::Once => Version::FOURTH,
            // It is in no backup, and a build that lacks it opens no directory of a build that has it.
            Self::Watched => Version::FIRST,
        }
    }
}

/// One change to one key.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Change<'a> {
    pub kind: Kind,
    pub key: &'a [u8],
    /// The key's expiry after the change: the last Unix millisecond in which the key exists.
    pub expires_at: Option<u64>,
    pub body: &'a [u8],
}

impl<'a> Change<'a> {
    pub(crate) const CLEAR: Self = Self { kind: Kind::Clear, key: &[], expires_at: None, body: &[] };
    /// What an expiry before the year 2109 adds to the encoding.
    pub(crate) const USUAL_EXPIRY_BYTES: usize = varint::TIME_BYTES;

    /// The length of the encoding of a change without an expiry.
    #[inline(always)]
    pub(crate) fn encoded_len(key_len: usize, body_len: usize) -> usize {
        2 + varint::len(key_len as u64) + key_len + varint::len(body_len as u64) + body_len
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

    /// The change at the start of `bytes`, and the length of its encoding. The body is not validated.
    #[inline(always)]
    pub(crate) fn take(bytes: &'a [u8]) -> Option<(Self, usize)> {
        let rest = &mut { bytes };
        let (kind, key) = (Kind::of_code(varint::take(rest)?)?, varint::take_bytes(rest)?);
        let (expires_at, body) = (varint::take_option(rest, varint::take_time)?, varint::take_value(rest)?);
        Some((Self { kind, key, expires_at, body }, bytes.len() - rest.len()))
    }

    /// Appends what comes before a body of `body_len` bytes.
    #[inline(always)]
    pub(crate) fn append_header(&self, body_len: usize, out: &mut Vec<u8>) {
        out.push(self.kind as u8);
        varint::put_bytes(self.key, out);
        varint::put_option(self.expires_at, out, varint::put);
        varint::put(body_len as u64, out);
    }

    /// The change's encoding, in an allocation of its own.
    pub(crate) fn to_shared(self) -> Arc<[u8]> {
        const LONGEST_HEADER: usize = 24;
        let mut bytes = Vec::with_capacity(LONGEST_HEADER + self.key.len() + self.body.len());
        encode(&self, &mut bytes);
        bytes.into()
    }
}

/// A [`Change`], or an item that serde can write, such as one element of a change's body.
pub(crate) trait Encode {
    fn append_to(&self, out: &mut Vec<u8>);
}

/// The same, for reading.
pub(crate) trait Decode<'a>: Sized {
    /// The item at the start of `bytes`, and the length of its encoding.
    fn first_of(bytes: &'a [u8]) -> Option<(Self, usize)>;
}

impl<T: Serialize> Encode for T {
    fn append_to(&self, out: &mut Vec<u8>) {
        postcard::to_io(self, out).expect("writing to memory cannot fail");
    }
}

impl<'a, T: Deserialize<'a>> Decode<'a> for T {
    #[inline]
    fn first_of(bytes: &'a [u8]) -> Option<(Self, usize)> {
        postcard::take_from_bytes(bytes).ok().map(|(item, rest)| (item, bytes.len() - rest.len()))
    }
}

impl Encode for Change<'_> {
    #[inline(always)]
    fn append_to(&self, out: &mut Vec<u8>) {
        self.append_header(self.body.len(), out);
        out.extend_from_slice(self.body);
    }
}

impl<'a> Decode<'a> for Change<'a> {
    #[inline(always)]
    fn first_of(bytes: &'a [u8]) -> Option<(Self, usize)> {
        Self::take(bytes)
    }
}

/// Appends `item` to `out`.
#[inline(always)]
pub(crate) fn encode(item: &impl Encode, out: &mut Vec<u8>) {
    item.append_to(out);
}

/// Decodes the items in `bytes`, each with its encoding. Stops at the first malformed item.
#[inline(always)]
pub(crate) fn decode<'a, T: Decode<'a>>(bytes: &'a [u8]) -> impl Iterator<Item = (T, &'a [u8])> {
    Items(bytes, PhantomData)
}

/// A type of its own, since a closure would not be inlined.
struct Items<'a, T>(&'a [u8], PhantomData<T>);

impl<'a, T: Decode<'a>> Iterator for Items<'a, T> {
    type Item = (T, &'a [u8]);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let (item, len) = T::first_of(self.0)?;
        Some((item, self.0.split_off(..len)?))
    }
}

/// The strings that an effect stores.
pub fn strings_in(effect: &[u8]) -> impl Iterator<Item = &[u8]> {
    decode::<Change>(effect).filter(|(change, _)| change.kind == Kind::String).map(|(change, _)| change.body)
}

/// The keys that an effect changes. `None` stands for every key.
pub fn keys_in(effect: &[u8]) -> impl Iterator<Item = Option<&[u8]>> {
    let effect = if Kind::is_setting(effect) { &[] } else { effect };
    let of_keys = decode::<Change>(effect).filter(|(change, _)| change.kind != Kind::Once);
    of_keys.map(|(change, _)| (change.kind != Kind::Clear).then_some(change.key))
}

/// The changes to keys and ids in a chunk of a backup, each with its key or name. Any subsequence of them is a valid chunk.
pub fn split_chunk(chunk: &[u8]) -> Result<impl Iterator<Item = (&[u8], &[u8])>, DecodeError> {
    validate(chunk)?;
    let changes = decode::<Change>(chunk).filter(|(change, _)| change.kind != Kind::DurableRule);
    Ok(changes.map(|(change, encoded)| (change.key, encoded)))
}

/// Checks that an effect or a chunk can be decoded to its end, bodies included.
#[inline(always)]
pub fn validate(bytes: &[u8]) -> Result<(), DecodeError> {
    decode_checked(bytes, |_, _| {})
}

/// The oldest cluster version that has every change in an effect or a chunk. Also [validates](validate) the bytes.
pub fn version_of(bytes: &[u8]) -> Result<Version, DecodeError> {
    let mut version = Version::FIRST;
    decode_checked(bytes, |change, _| version = version.max(change.kind.version())).map(|()| version)
}

/// Calls `visit` with each change and its encoding, and [validates](validate) `bytes` in the same pass.
#[inline(always)]
pub(crate) fn decode_checked<'a>(
    mut bytes: &'a [u8],
    mut visit: impl FnMut(Change<'a>, &'a [u8]),
) -> Result<(), DecodeError> {
    while !bytes.is_empty() {
        let Some((change, len)) = Change::take(bytes) else { return Err(fault_of(bytes)) };
        if !(change.kind.is_known() && change.has_valid_body()) {
            return Err(fault_of(bytes));
        }
        visit(change, &bytes[..len]);
        bytes = &bytes[len..];
    }
    Ok(())
}

/// Why the change at the start of `bytes` is not valid.
#[cold]
fn fault_of(bytes: &[u8]) -> DecodeError {
    match postcard::from_bytes::<u32>(bytes) {
        Ok(code) if !Kind::of_code(code.into()).is_some_and(Kind::is_known) => DecodeError::UnknownKind(code),
        _ => DecodeError::Malformed,
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    /// A change as serde wrote it, in the data that earlier builds have stored.
    type Stored<'a> = (u32, &'a [u8], Option<u64>, &'a [u8]);

    fn stored(change: Change) -> Stored {
        (change.kind as u32, change.key, change.expires_at, change.body)
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(2000) })]

        #[test]
        fn a_change_has_postcards_bytes_even_when_damaged(
            kind in (0..45u64).prop_filter_map("a kind", |code| Kind::of_code(code).inspect(|it| assert_eq!(*it as u64, code))),
            key in vec(any::<u8>(), 0..200),
            expiry in any::<Option<(u64, u8)>>(),
            body_len in prop_oneof![0..300usize, 16_380..16_390usize],
            (at, byte, cut) in (0..220usize, any::<u8>(), 0..3usize),
        ) {
            let (expires_at, body) = (expiry.map(|(time, shift)| time >> (shift % 64)), vec![7; body_len]);
            let (change, mut bytes) = (Change { kind, key: &key, expires_at, body: &body }, Vec::new());
            encode(&change, &mut bytes);
            prop_assert_eq!(&bytes, &postcard::to_stdvec(&stored(change)).unwrap());
            prop_assert_eq!(Change::take(&bytes).map(|(it, len)| (stored(it), len)), Some((stored(change), bytes.len())));

            let len = bytes.len();
            bytes[at % len] = byte;
            bytes.truncate(len - cut);
            let expected = Stored::first_of(&bytes).filter(|(it, _)| Kind::of_code(it.0.into()).is_some());
            prop_assert_eq!(Change::take(&bytes).map(|(it, len)| (stored(it), len)), expected);
        }
    }
}

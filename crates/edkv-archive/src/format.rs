//! What an archive stores. Give an enum a new variant at its end, and change no struct.
//!
//! An object is `MAGIC` and one [frame](framing), which holds the object's own path and its content, compressed by LZ4. The
//! content of a moment is a [`Moment`], and that of any other object a list of [`Piece`]s, both in postcard.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;

use edkv_cluster::archive::Rules;
use edkv_core::backup::key_file::read_frame;
use edkv_core::framing::{self, Undecodable};
use edkv_wire::{Receipt, Version};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

const MAGIC: &[u8; 8] = b"edkv-arc";
/// An object is closed by the first piece that fills it, which may hold the largest effect.
const MAX_CONTENT_BYTES: usize = 2 * edkv_store::MAX_EFFECT_BYTES;

#[derive(Serialize, Deserialize)]
enum Envelope {
    Lz4 { path: String, length: u64, content: ByteBuf },
}

/// Why an object cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadObject {
    /// It is cut short, fails its checksum, or is no object of an archive.
    #[error("it is damaged")]
    Damaged,
    /// It is sound, but has been copied or renamed.
    #[error("it belongs at {0:?}")]
    Misplaced(String),
    /// A later build wrote it.
    #[error("it {0}")]
    Newer(#[from] Undecodable),
}

/// The object with this `content`, to be stored at `path`.
pub fn seal(path: &str, content: &impl Serialize) -> Vec<u8> {
    let content = postcard::to_stdvec(content).expect("plain data can be written to memory");
    let (length, content) = (content.len() as u64, lz4_flex::block::compress(&content));
    let mut object = Vec::with_capacity(content.len() + path.len() + 64);
    object.extend_from_slice(MAGIC);
    framing::encode(&Envelope::Lz4 { path: path.to_owned(), length, content: content.into() }, &mut object);
    object
}

/// The content of the `object` that was found at `found_at`.
pub fn open<T: DeserializeOwned>(found_at: &str, object: &[u8]) -> Result<T, BadObject> {
    let mut rest = object.strip_prefix(MAGIC).ok_or(BadObject::Damaged)?;
    let Envelope::Lz4 { path, length, content } = read_frame(&mut rest).map_err(|error| match error.kind() {
        std::io::ErrorKind::Unsupported => BadObject::Newer(Undecodable),
        _ => BadObject::Damaged,
    })?;
    if !rest.is_empty() || length > MAX_CONTENT_BYTES as u64 {
        return Err(BadObject::Damaged);
    } else if path != found_at {
        return Err(BadObject::Misplaced(path));
    }
    let content = lz4_flex::block::decompress(&content, length as usize).map_err(|_| BadObject::Damaged)?;
    Ok(framing::decode(&content)?)
}

/// A run of one keeper's objects, with consecutive numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Volume {
    /// No moment after this Unix millisecond uses the volume.
    pub good_until: u64,
    /// Random.
    pub id: u64,
}

impl Volume {
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let (good_until, id) = text.split_once('-')?;
        let volume = Self { good_until: good_until.parse().ok()?, id: u64::from_str_radix(id, 16).ok()? };
        (volume.to_string() == text).then_some(volume)
    }
}

impl fmt::Display for Volume {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:015}-{:016x}", self.good_until, self.id)
    }
}

/// An object of a volume. One keeper's names sort in the order in which it wrote them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name {
    /// It goes on rising from one of the keeper's volumes to the next.
    pub number: u64,
    /// The volume.
    pub volume: Volume,
}

/// Part of one shard's stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Piece {
    /// The next chunk of a snapshot.
    Keys {
        /// See [`Chain::id`].
        chain: u64,
        /// The chunk.
        chunk: ByteBuf,
    },
    /// All the writes of a stretch of the log.
    Writes {
        /// The shard.
        shard: u32,
        /// The stretch begins after this entry.
        after: u64,
        /// For each write, its index less the last one's, and then its effect, both in postcard.
        writes: ByteBuf,
    },
}

/// One snapshot of a shard and its later writes, up to some entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chain {
    /// Random.
    pub id: u64,
    /// The shard, and the entry at which the snapshot was taken.
    pub as_of: Receipt,
    /// The shard's slots.
    pub slots: RangeInclusive<u16>,
    /// How many chunks the snapshot has.
    pub chunks: u64,
    /// The writes up to this entry belong to the chain.
    pub through: u64,
    /// The numbers between which all of its pieces lie, in each volume that has any.
    pub spans: Vec<(Volume, RangeInclusive<u64>)>,
}

impl Chain {
    /// Notes that the object `name`, which is the keeper's latest, has a piece.
    pub(crate) fn extend_to(&mut self, Name { number, volume }: Name) {
        match self.spans.last_mut().filter(|span| span.0 == volume) {
            Some((_, numbers)) => *numbers = *numbers.start()..=number,
            None => self.spans.push((volume, number..=number)),
        }
    }

    pub(crate) fn spans_over(&self, name: Name) -> bool {
        self.spans.iter().any(|(volume, numbers)| *volume == name.volume && numbers.contains(&name.number))
    }

    pub(crate) fn is_good_at(&self, unix_ms: u64) -> bool {
        self.spans.iter().all(|(volume, _)| unix_ms <= volume.good_until)
    }
}

/// One moment of the whole cluster, as [a backup](edkv_core::backup) is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    /// The cluster's version. It comes first, and in every release.
    pub version: Version,
    /// The cluster's name.
    pub cluster: String,
    /// No write that was sent after this time is in the moment.
    pub unix_ms: u64,
    /// In the order of the shards.
    pub chains: Vec<Chain>,
    /// The users and settings, from just after the moment.
    pub rules: Rules,
}

/// For each volume, the numbers from the first that any of `chains` uses to the last.
pub(crate) fn extent<'a>(chains: impl IntoIterator<Item = &'a Chain>) -> BTreeMap<Volume, RangeInclusive<u64>> {
    let mut extent = BTreeMap::new();
    chains.into_iter().flat_map(|chain| &chain.spans).for_each(|(volume, numbers)| {
        widen(extent.entry(*volume).or_insert(numbers.clone()), numbers);
    });
    extent
}

pub(crate) fn widen(numbers: &mut RangeInclusive<u64>, by: &RangeInclusive<u64>) {
    *numbers = *numbers.start().min(by.start())..=*numbers.end().max(by.end());
}

/// Appends a write that comes `distance` entries after the last.
pub(crate) fn append_write(writes: &mut Vec<u8>, distance: u64, effect: &[u8]) {
    let write = (distance, serde_bytes::Bytes::new(effect));
    *writes = postcard::to_extend(&write, std::mem::take(writes)).expect("plain data can be written to memory");
}

/// Takes the first of `writes`: its distance from the last, and its effect.
pub(crate) fn take_write<'a>(writes: &mut &'a [u8]) -> Option<(u64, &'a [u8])> {
    let (write, rest) = postcard::take_from_bytes::<(u64, &[u8])>(writes).ok()?;
    *writes = rest;
    Some(write)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn no_flipped_bit_no_cut_and_no_other_path_goes_unseen() {
        let pieces = vec![Piece::Keys { chain: 7, chunk: vec![3; 100].into() }];
        let object = seal("a/1", &pieces);
        let read = |path, object: &[u8]| open::<Vec<Piece>>(path, object);
        assert_eq!(read("a/1", &object), Ok(pieces));
        assert_eq!(read("a/2", &object), Err(BadObject::Misplaced("a/1".into())));
        assert_eq!(read("a/1", &[&object[..], &[0]].concat()), Err(BadObject::Damaged));
        for bit in 0..8 * object.len() {
            let mut flipped = object.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(
                [read("a/1", &flipped), read("a/1", &object[..bit / 8])],
                [const { Err(BadObject::Damaged) }; 2]
            );
        }
        assert_eq!(read("a/1", &seal("a/1", &[1u8, 9])), Err(BadObject::Newer(Undecodable)));
    }

    proptest! {
        #![proptest_config(edkv_seeds::properties!())]

        #[test]
        fn writes_and_names_read_back(writes in vec((any::<u64>(), vec(any::<u8>(), 0..300)), 0..20), id: u64, time: u64) {
            let mut bytes = Vec::new();
            writes.iter().for_each(|(distance, effect)| append_write(&mut bytes, *distance, effect));
            let mut rest = &bytes[..];
            let read = std::iter::from_fn(|| take_write(&mut rest).map(|(distance, it)| (distance, it.to_vec())));
            prop_assert_eq!(Vec::from_iter(read), writes);
            let volume = Volume { good_until: time, id };
            prop_assert_eq!(Volume::parse(&volume.to_string()), Some(volume));
        }

        #[test]
        fn any_content_is_read_or_refused(content in vec(any::<u8>(), 0..200), length in 0..400u64) {
            let mut object = MAGIC.to_vec();
            framing::encode(&Envelope::Lz4 { path: "p".into(), length, content: content.clone().into() }, &mut object);
            for object in [object, seal("p", &ByteBuf::from(content))] {
                _ = (open::<Moment>("p", &object), open::<Vec<Piece>>("p", &object));
            }
        }
    }
}

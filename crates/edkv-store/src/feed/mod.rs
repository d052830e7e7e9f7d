//! The change feed: the newest committed effects, kept for consumers to read.
//!
//! The feed is part of the replicated state. A log entry switches it on and gives its size, another may say which keys it
//! keeps, each committed effect is appended to it, and a [snapshot](crate::Store::snapshot) includes it. So every
//! replica keeps the same changes, also after a restart or a snapshot transfer, and speculation never reaches the feed.
//!
//! Effects are copied into blocks, because the log's runs end at different entries on different replicas.
//! Readers and snapshots share whole blocks, and decode them without the shard's lock.

mod block;
mod changes;
mod frozen;
mod keys;

use std::collections::VecDeque;
use std::sync::Arc;

use edkv_wire::FeedId;
use serde::{Deserialize, Serialize};

pub(crate) use self::block::Block;
use self::block::{BLOCK_BYTES, Entry, OpenBlock};
use self::changes::has_changes;
pub(crate) use self::changes::{EMPTY, SKIP};
pub use self::changes::{FeedChange, FeedChanges, Selection};
pub use self::frozen::FrozenKeys;
pub use self::keys::{FeedKeys, Prefixes};
use self::keys::{Rule, Rules};
use crate::effect::{Change, Kind, decode, encode};
use crate::garbage::Garbage;
use crate::record::allocation;

/// A snapshot splits a block no finer than this. The limits on bytes in flight let any one entry or value pass whole too.
const SMALLEST_PART_BYTES: usize = 4 << 10;
/// How much a feed may still grow once its node is out of memory, so that a consumer at the end is not made stale.
const GRACE_BYTES: usize = 4 * BLOCK_BYTES;

/// How much a shard's feed keeps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedSetting {
    /// The bytes of effects to keep. At 0 the feed is off.
    pub keep: u64,
    /// Orders settings, so that a leader can tell that its own is outdated.
    pub version: u64,
}

/// Why a consumer cannot be given every change that it follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unreadable {
    /// A change after the consumer's id is no longer kept.
    Dropped,
    /// Since the consumer's id, the feed has begun or ceased to keep some of the consumer's keys.
    OtherKeys,
    /// The feed does not keep all of the keys that the consumer has named.
    NotKept,
}

/// One shard's feed.
#[derive(Clone, Default)]
pub struct Feed {
    setting: FeedSetting,
    rules: Rules,
    /// Every change after this id is in `blocks` or `open`.
    start: FeedId,
    /// Oldest first.
    blocks: VecDeque<Arc<Block>>,
    open: OpenBlock,
    /// The total length of `blocks` and `open`.
    bytes: usize,
    /// While a snapshot is being loaded, the first parts of the next block.
    arriving: Vec<u8>,
}

/// The body of a [`Kind::Feed`]. A snapshot has any `Keys`, one `Setting`, and then each block.
#[derive(Serialize, Deserialize)]
enum Part<'a> {
    /// Replaces the setting. A feed that was off begins after `start`.
    Setting { setting: FeedSetting, start: FeedId },
    /// The next bytes of a block. A block may be much larger than the chunks that flow control allows.
    Block {
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
        is_last: bool,
    },
    /// Only in the log. Drops the oldest blocks until the rest fit in `part`, but no change after `through`.
    Shrink { part: u64, through: FeedId },
    /// Says which keys are kept from now on.
    Keys(Rule),
}

impl<'a> Change<'a> {
    pub(crate) fn feed(body: &'a [u8]) -> Self {
        Self { kind: Kind::Feed, key: &[], expires_at: None, body }
    }
}

impl Part<'_> {
    fn to_body(&self) -> Vec<u8> {
        let mut body = Vec::new();
        encode(self, &mut body);
        body
    }
}

pub(crate) fn is_valid(body: &[u8]) -> bool {
    matches!(postcard::take_from_bytes::<Part>(body), Ok((_, [])))
}

/// The body of the change that [`Transaction::shrink_feed`](crate::Transaction::shrink_feed) logs.
pub(crate) fn shrink_body(part: u64, through: FeedId) -> Vec<u8> {
    Part::Shrink { part, through }.to_body()
}

impl FeedSetting {
    /// The body of the change that makes this setting in the log entry at `index`.
    pub(crate) fn to_body(self, index: u64) -> Vec<u8> {
        Part::Setting { setting: self, start: FeedId { index, place: 0 } }.to_body()
    }

    /// The snapshot chunk of a shard that has never had a change. Its feed can be read from `0-0`.
    pub fn first_chunk(self) -> Vec<u8> {
        Change::feed(&self.to_body(0)).to_shared().to_vec()
    }
}

impl FeedKeys {
    /// Like [`FeedSetting::to_body`].
    pub(crate) fn to_body(&self, index: u64) -> Vec<u8> {
        Part::Keys(Rule { keys: self.clone(), since: FeedId { index, place: 0 } }).to_body()
    }

    /// Like [`FeedSetting::first_chunk`].
    pub fn first_chunk(&self) -> Vec<u8> {
        Change::feed(&self.to_body(0)).to_shared().to_vec()
    }
}

impl Feed {
    /// The keys whose changes are kept now.
    pub fn keys(&self) -> &FeedKeys {
        &self.rules.current().keys
    }

    /// The committed setting.
    pub fn setting(&self) -> FeedSetting {
        self.setting
    }

    /// Whether changes are being kept.
    pub fn is_on(&self) -> bool {
        self.setting.keep > 0
    }

    /// The id of the last committed change. Until the first change, the id at which the feed began.
    pub fn end(&self) -> FeedId {
        self.open.last().unwrap_or_else(|| self.blocks.back().map_or(self.start, |block| block.last))
    }

    /// The first changes after `id`: more than one reply can take, or else all.
    pub fn after(&self, id: FeedId) -> Result<FeedChanges, Unreadable> {
        self.read(id, &Prefixes::default())
    }

    /// Like [`Self::after`], for a consumer of only the `wanted` keys.
    pub fn read(&self, id: FeedId, wanted: &Prefixes) -> Result<FeedChanges, Unreadable> {
        let shown = self.rules.shown_to(wanted, id)?;
        if (id < self.start && !mutant::on("feed-skips-a-gap")) || !self.is_on() {
            return Err(Unreadable::Dropped);
        }
        let first = self.blocks.partition_point(|block| block.last <= id);
        let open = (self.end() > id).then_some(&self.open).into_iter().filter_map(OpenBlock::to_block).map(Arc::new);
        Ok(FeedChanges::new(id, shown, self.blocks.range(first..).cloned().chain(open)))
    }

    /// The heap bytes of the kept changes.
    pub fn memory(&self) -> usize {
        let unused = if self.bytes == 0 { 0 } else { BLOCK_BYTES };
        let blocks = self.blocks.len() + usize::from(self.open.len() > 0);
        self.bytes + unused + self.arriving.capacity() + blocks * allocation(size_of::<Block>())
    }

    /// The size to hold the feed to, if memory has just run out.
    pub fn size_to_hold(&self) -> u64 {
        (self.bytes + GRACE_BYTES) as u64
    }

    /// Takes in the next committed effect.
    #[inline]
    pub(crate) fn commit(&mut self, index: u64, effect: &[u8], garbage: &mut Garbage) {
        if effect.first() == Some(&(Kind::Feed as u8)) {
            self.commit_setting(index, effect, garbage);
        } else if self.is_on() {
            self.keep(index, effect);
            self.trim(garbage);
        }
    }

    #[cold]
    fn commit_setting(&mut self, index: u64, effect: &[u8], garbage: &mut Garbage) {
        decode::<Change>(effect).take(1).for_each(|(change, _)| self.load(change.body, garbage));
        // A `skip` moves the feed's end, so a consumer's id shows under which rule the consumer began.
        if self.is_on() && self.rules.current().since.index == index {
            self.push(Entry { index, effect: &Change::feed(&[]).to_shared() });
            self.trim(garbage);
        }
    }

    /// Takes in committed effects, of which none is a setting. They are not read if the feed is off.
    pub(crate) fn extend<'a>(&mut self, effects: impl Iterator<Item = (u64, &'a [u8])>, garbage: &mut Garbage) {
        if self.is_on() {
            effects.for_each(|(index, effect)| self.keep(index, effect));
            self.trim(garbage);
        }
    }

    /// Applies the body of a [`Kind::Feed`].
    pub(crate) fn load(&mut self, body: &[u8], garbage: &mut Garbage) {
        match postcard::from_bytes(body) {
            Ok(Part::Setting { setting, start }) => {
                self.start = if self.is_on() { self.start } else { start };
                self.setting = setting;
            }
            Ok(Part::Block { bytes, is_last }) => {
                self.arriving.extend_from_slice(bytes);
                if is_last {
                    decode(&std::mem::take(&mut self.arriving)).for_each(|(entry, _)| self.push(entry));
                }
            }
            Ok(Part::Shrink { part, through }) => self.shrink_to((part as usize).max(GRACE_BYTES), through, garbage),
            Ok(Part::Keys(rule)) => self.rules.add(rule),
            Err(_) => {}
        }
        self.trim(garbage);
    }

    #[inline]
    fn keep(&mut self, index: u64, effect: &[u8]) {
        if self.keys().prefixes.is_all() { self.push(Entry { index, effect }) } else { self.keep_some(index, effect) }
    }

    /// Keeps the part of an effect that changes the [kept keys](Self::keys).
    #[inline(never)]
    fn keep_some(&mut self, index: u64, effect: &[u8]) {
        let mut kept = Vec::new();
        for (change, encoded) in decode::<Change>(effect) {
            if change.kind == Kind::Clear || self.keys().prefixes.has(change.key) {
                kept.extend_from_slice(encoded);
            }
        }
        if !kept.is_empty() {
            self.push(Entry { index, effect: &kept });
        }
    }

    #[inline]
    fn push(&mut self, entry: Entry) {
        if !has_changes(entry.effect) || entry.index <= self.open.last_index().unwrap_or_else(|| self.end().index) {
            return;
        }
        if !self.open.has_room_for(entry.effect) {
            self.close_block();
        }
        self.bytes += self.open.push(entry);
        // Every reader would have to copy a large effect.
        if self.open.len() > BLOCK_BYTES {
            self.close_block();
        }
    }

    fn close_block(&mut self) {
        self.blocks.extend(self.open.take().map(Arc::new));
    }

    /// Drops the oldest blocks that the setting does not need.
    fn trim(&mut self, garbage: &mut Garbage) {
        self.shrink_to(usize::MAX, FeedId::default(), garbage);
    }

    /// Whether [`Transaction::shrink_feed`](crate::Transaction::shrink_feed) would drop anything.
    pub fn exceeds(&self, part: u64) -> bool {
        self.bytes > (part as usize).max(GRACE_BYTES)
    }

    fn shrink_to(&mut self, most: usize, through: FeedId, garbage: &mut Garbage) {
        loop {
            let oldest = self.blocks.front();
            let rest = self.bytes - oldest.map_or(self.open.len(), |block| block.entries.len());
            let last = || oldest.map(|block| block.last).or_else(|| self.open.last());
            if (rest as u64) < self.setting.keep && (self.bytes <= most || last() > Some(through)) {
                return;
            }
            let Some(oldest) = self.blocks.pop_front().or_else(|| self.open.take().map(Arc::new)) else { return };
            (self.start, self.bytes) = (oldest.last, self.bytes - oldest.entries.len());
            garbage.keep_block(oldest);
        }
    }

    /// The feed as it is now, for a snapshot.
    pub(crate) fn snapshot(&self) -> FeedSnapshot {
        let (start, blocks) = match mutant::on("feed-starts-at-a-snapshot") {
            true => (self.end(), VecDeque::new()),
            false => (self.start, self.blocks.iter().cloned().chain(self.open.to_block().map(Arc::new)).collect()),
        };
        let setting = self.is_on().then_some(Part::Setting { setting: self.setting, start });
        let rules = self.rules.logged().filter(|_| !mutant::on("feed-keys-lost-in-a-snapshot"));
        FeedSnapshot { settings: rules.cloned().map(Part::Keys).chain(setting).collect(), blocks, written: 0 }
    }
}

/// The parts of a feed that a snapshot has yet to write.
#[derive(Default)]
pub(crate) struct FeedSnapshot {
    settings: VecDeque<Part<'static>>,
    blocks: VecDeque<Arc<Block>>,
    /// How much of the first block has been written.
    written: usize,
}

impl FeedSnapshot {
    /// Appends the next part to `chunk`, with about `bytes` of a block at most. Returns false if no part is left.
    pub(crate) fn write_next(&mut self, bytes: usize, chunk: &mut Vec<u8>) -> bool {
        let body = match (self.settings.pop_front(), self.blocks.front()) {
            (Some(setting), _) => setting.to_body(),
            (None, Some(block)) => {
                let (rest, bytes) = (&block.entries[self.written..], bytes.max(SMALLEST_PART_BYTES));
                let (bytes, is_last) = (&rest[..bytes.min(rest.len())], rest.len() <= bytes);
                self.written = if is_last { 0 } else { self.written + bytes.len() };
                let body = Part::Block { bytes, is_last }.to_body();
                self.blocks.pop_front_if(|_| is_last);
                body
            }
            (None, None) => return false,
        };
        encode(&Change::feed(&body), chunk);
        true
    }
}

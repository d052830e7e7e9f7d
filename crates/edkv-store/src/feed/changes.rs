//! Effects as a consumer sees them: one change for each key, field or member, in the shape of a Redis stream entry.

use std::sync::Arc;

use edkv_wire::FeedId;
use edkv_wire::resp::Writer;
use either::Either;

use super::{Block, Entry};
use crate::effect::{Change, Kind, decode};
use crate::types::{hash, zset};
use crate::work::{self, Work};

/// A read shares this many bytes of blocks after its first block. [`Work::LIGHT`] pays for no more.
const READ_BYTES: usize = 1 << 20;

/// One change. `docs/guide/feed.md` says which fields each `op` has.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct FeedChange<'a> {
    /// `set`, `del`, `expire`, `hset`, `hdel`, `zadd`, `zrem`, `copy` or `flush`.
    pub op: &'static str,
    /// The key that changed.
    pub key: Option<&'a [u8]>,
    /// The field of a hash.
    pub field: Option<&'a [u8]>,
    /// The member of a sorted set.
    pub member: Option<&'a [u8]>,
    /// The new value of the key or field.
    pub value: Option<&'a [u8]>,
    /// The member's new score.
    pub score: Option<f64>,
    /// The key whose value was copied.
    pub source: Option<&'a [u8]>,
    /// The new expiry of the key or member, in Unix milliseconds.
    pub expires_at: Option<u64>,
}

pub(crate) const EMPTY: FeedChange = FeedChange {
    op: "",
    key: None,
    field: None,
    member: None,
    value: None,
    score: None,
    source: None,
    expires_at: None,
};

/// The changes in an effect, in the order in which they apply.
pub(super) fn changes_in(effect: &[u8]) -> impl Iterator<Item = FeedChange<'_>> {
    decode::<Change>(effect).flat_map(|(Change { kind, key, expires_at, body }, _)| {
        let whole = FeedChange { key: Some(key), expires_at, ..EMPTY };
        Either::Left(
            match kind {
                Kind::Fields => return Either::Right(Either::Left(hash::effect::feed_changes(key, body))),
                Kind::Members => return Either::Right(Either::Right(zset::effect::feed_changes(key, body))),
                Kind::String => Some(FeedChange { op: "set", value: Some(body), ..whole }),
                Kind::Expiry => Some(FeedChange { op: "expire", ..whole }),
                Kind::Copy => Some(FeedChange { op: "copy", source: Some(body), ..whole }),
                Kind::Delete => Some(FeedChange { op: "del", ..whole }),
                Kind::Clear => Some(FeedChange { op: "flush", ..EMPTY }),
                Kind::Feed => None,
            }
            .into_iter(),
        )
    })
}

impl FeedChange<'_> {
    /// The fields that hold a client's bytes.
    fn strings(&self) -> impl Iterator<Item = (&'static str, &[u8])> + Clone {
        let Self { key, field, member, value, source, .. } = *self;
        let all = [("key", key), ("field", field), ("member", member), ("value", value), ("source", source)];
        all.into_iter().filter_map(|(name, bytes)| Some((name, bytes?)))
    }

    fn cost(&self) -> usize {
        work::ELEMENT + 2 * self.strings().map(|(_, bytes)| bytes.len()).sum::<usize>()
    }

    /// Writes a stream entry. Its fields are a flat array of strings in RESP3 too, as in Redis.
    fn write(&self, id: FeedId, out: &mut Writer) {
        let numbers = usize::from(self.score.is_some()) + usize::from(self.expires_at.is_some());
        out.array(2);
        out.feed_id(id);
        out.array(2 * (1 + self.strings().count() + numbers));
        let mut pair = |name: &str, bytes: &[u8]| {
            out.bulk(name);
            out.bulk(bytes);
        };
        pair("op", self.op.as_bytes());
        self.strings().for_each(|(name, bytes)| pair(name, bytes));
        if let Some(score) = self.score {
            pair("score", zset::format_score(score).as_bytes());
        }
        if let Some(expires_at) = self.expires_at {
            pair("expires_at", itoa::Buffer::new().format(expires_at).as_bytes());
        }
    }
}

/// Consecutive changes from a feed. They can be read without the shard's lock.
pub struct FeedChanges {
    after: FeedId,
    blocks: Vec<Arc<Block>>,
}

impl FeedChanges {
    pub(super) fn new<'a>(after: FeedId, mut blocks: impl Iterator<Item = &'a Arc<Block>>) -> Self {
        let (first, mut bytes) = (blocks.next(), 0);
        let rest = blocks.take_while(|block| {
            bytes += block.entries.len();
            bytes <= READ_BYTES
        });
        Self { after, blocks: first.into_iter().chain(rest).cloned().collect() }
    }

    /// Whether the consumer already has every committed change.
    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    /// The changes, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = (FeedId, FeedChange<'_>)> {
        let entries = self.blocks.iter().flat_map(|block| decode::<Entry>(&block.entries));
        let changes = entries.skip_while(|(entry, _)| entry.index < self.after.index).flat_map(|(entry, _)| {
            (0..).map(move |place| FeedId { index: entry.index, place }).zip(changes_in(entry.effect))
        });
        changes.skip_while(|(id, _)| *id <= self.after)
    }

    /// How many changes one reply should hold: whole log entries, until there are `count` changes or `work` is spent.
    /// If `work` cannot pay for the first entry, the error is the number of its changes that `work` pays for.
    pub fn fitting(&self, count: usize, mut work: Work) -> Result<usize, usize> {
        let (mut whole, mut taken) = (0, 0);
        for (id, change) in self.iter() {
            whole = if id.place == 0 { taken } else { whole };
            if whole >= count.max(1) || work.pay(change.cost()).is_err() {
                return if whole > 0 { Ok(whole) } else { Err(taken) };
            }
            taken += 1;
        }
        Ok(taken)
    }

    /// Writes the first `count` changes as an array of stream entries. There must be that many.
    pub fn write(&self, count: usize, out: &mut Writer) {
        out.array(count);
        self.iter().take(count).for_each(|(id, change)| change.write(id, out));
    }
}

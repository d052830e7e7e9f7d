//! The ids and stream names of the change feed.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use crate::{Split, key_in};

/// A change's position in its shard's feed. The text form is `<index>-<place>`, like a Redis stream id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
pub struct FeedId {
    /// The log entry that holds the change.
    pub index: u64,
    /// The number of earlier changes in that entry.
    pub place: u64,
}

/// The text is not a valid id. The message is Redis's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("Invalid stream ID specified as stream command argument")]
pub struct BadFeedId;

impl FeedId {
    /// Parses the text form. As in Redis, a missing place is 0.
    pub fn parse(text: &[u8]) -> Result<Self, BadFeedId> {
        str::from_utf8(text).map_err(|_| BadFeedId)?.parse()
    }
}

impl FromStr for FeedId {
    type Err = BadFeedId;

    fn from_str(text: &str) -> Result<Self, BadFeedId> {
        let (index, place) = text.split_once('-').unwrap_or((text, "0"));
        Ok(Self { index: index.parse().map_err(|_| BadFeedId)?, place: place.parse().map_err(|_| BadFeedId)? })
    }
}

impl fmt::Display for FeedId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.index, self.place)
    }
}

/// The stream name of a shard's feed, such as `feed:{17}:9f3c0a7d51e2b864`. The hash tag routes the name to the shard
/// that owns `slots`. The *era* is the shard's history, and changes [at each split](Split::era_of).
pub fn feed_name(slots: &RangeInclusive<u16>, era: u64) -> String {
    format!("feed:{{{}}}:{era:016x}", key_in(slots))
}

/// The error `SPLIT`: a stream has ended with a split of its shard, and goes on as two.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedSplit {
    /// The id from which to read both streams. It is `0-0`, which both take for stale, if the reader has missed changes.
    pub id: FeedId,
    /// The parent's stream, and the child's.
    pub halves: [FeedHalf; 2],
}

/// One of the streams that a split begins.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedHalf {
    /// The stream's name.
    pub stream: String,
    /// The stream's shard.
    pub shard: u32,
    /// The slots whose changes the stream has.
    pub slots: RangeInclusive<u16>,
}

impl FeedSplit {
    /// What a reader is told of `split` in `history`, if it `has_every_change` before the split, or not.
    pub fn new(split: &Split, history: u64, has_every_change: bool) -> Self {
        let half = |(shard, slots)| FeedHalf { stream: feed_name(&slots, split.era_of(shard, history)), shard, slots };
        Self {
            id: if has_every_change { split.feed_id() } else { FeedId::default() },
            halves: split.halves().map(half),
        }
    }

    /// The slots of the stream that has ended.
    pub fn slots(&self) -> RangeInclusive<u16> {
        *self.halves[0].slots.start()..=*self.halves[1].slots.end()
    }

    /// Parses the error's text.
    pub fn parse(text: &str) -> Option<Self> {
        let mut words = text.strip_prefix("SPLIT ")?.split(' ');
        let id = words.next()?.parse().ok()?;
        let mut half = || {
            let (stream, shard) = (words.next()?.to_owned(), words.next()?.parse().ok()?);
            let (first, last) = words.next()?.split_once('-')?;
            let slots = first.parse().ok()?..=last.parse().ok()?;
            (!slots.is_empty() && *slots.end() < crate::SLOTS).then_some(FeedHalf { stream, shard, slots })
        };
        Some(Self { id, halves: [half()?, half()?] })
    }
}

impl fmt::Display for FeedSplit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SPLIT {}", self.id)?;
        for FeedHalf { stream, shard, slots } in &self.halves {
            write!(f, " {stream} {shard} {}-{}", slots.start(), slots.end())?;
        }
        f.write_str(" the shard was split; read both of these streams, from that id")
    }
}

/// Whether `name` has exactly the form of a [feed's name](feed_name). No stream of a client's can have such a name.
pub fn is_feed_name(name: &[u8]) -> bool {
    let parts = name.strip_prefix(b"feed:{").and_then(|rest| rest.split_last_chunk::<16>());
    let Some((Some(tag), history)) = parts.map(|(tag, history)| (tag.strip_suffix(b"}:"), history)) else {
        return false;
    };
    !tag.is_empty() && tag.iter().all(u8::is_ascii_digit) && history.iter().all(u8::is_ascii_hexdigit)
}

/// The era in a [stream name](feed_name).
pub fn history_of_feed(name: &[u8]) -> Option<u64> {
    let (_, history) = str::from_utf8(name).ok()?.strip_prefix("feed:{")?.split_once("}:")?;
    u64::from_str_radix(history, 16).ok()
}

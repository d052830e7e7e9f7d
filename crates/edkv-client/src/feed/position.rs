//! A feed reader's place in every shard, and its text form.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use edkv_wire::FeedId;
use edkv_wire::resp::Reply;

/// A reader's place in each shard's feed. Save it with `to_string`, and restore it with `parse`. The text is the same
/// in every edkv client: for each shard `SHARD:ID:STREAM`, with spaces between.
///
/// The default position, whose text is empty, is before the first snapshot of every shard.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FeedPosition {
    pub(super) cursors: BTreeMap<u32, Cursor>,
}

/// A place in one shard's feed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Cursor {
    pub(super) stream: String,
    /// The last change that the reader has had.
    pub(super) id: FeedId,
}

/// A text is not a [`FeedPosition`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed feed position {0:?}: expected SHARD:ID:STREAM")]
pub struct BadPosition(String);

impl FeedPosition {
    /// The id of the last change of `shard` before this position.
    pub fn id(&self, shard: u32) -> Option<FeedId> {
        self.cursors.get(&shard).map(|cursor| cursor.id)
    }
}

impl Cursor {
    /// Parses the reply to `ED.FEED`.
    pub(super) fn from_reply(reply: &Reply) -> Option<Self> {
        let [stream, id] = reply.as_array()? else { return None };
        Some(Self { stream: stream.as_str()?.to_owned(), id: FeedId::parse(id.as_bytes()?).ok()? })
    }
}

impl fmt::Display for FeedPosition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (place, (shard, Cursor { stream, id })) in self.cursors.iter().enumerate() {
            write!(f, "{}{shard}:{id}:{stream}", if place == 0 { "" } else { " " })?;
        }
        Ok(())
    }
}

impl FromStr for FeedPosition {
    type Err = BadPosition;

    fn from_str(text: &str) -> Result<Self, BadPosition> {
        let parse = |word: &str| {
            let (shard, rest) = word.split_once(':')?;
            let (id, stream) = rest.split_once(':').filter(|(_, stream)| !stream.is_empty())?;
            Some((shard.parse().ok()?, Cursor { stream: stream.to_owned(), id: id.parse().ok()? }))
        };
        let cursors = text.split_whitespace().map(|word| parse(word).ok_or_else(|| BadPosition(word.to_owned())));
        Ok(Self { cursors: cursors.collect::<Result<_, _>>()? })
    }
}

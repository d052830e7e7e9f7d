//! The source's side of one shard: which relayed entries its leader makes for a standby that has come so far.
//!
//! A leader sends only what has committed. It keeps entries for the standby as for a lagging follower, and has at most one
//! snapshot open for it. Neither ever makes a put wait.

use std::time::Duration;

use ed_raft::{Entries, Index, Time};
use edkv_store::Snapshot;
use edkv_store::relayed::{Moment, Progress, Relayed, is_copied};
use edkv_wire::Receipt;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

/// A batch ends with the first effect that reaches this size, which bounds the time in which a replica applies it.
const BATCH_BYTES: usize = 256 << 10;
/// One answer ends with the first entry that reaches this size.
pub(crate) const ANSWER_BYTES: u64 = 2 << 20;
/// A snapshot that the standby has not read for this long is given up.
const PATIENCE: Duration = Duration::from_secs(10);
/// A snapshot's first answer has what its rate allows in this time.
const HEAD_START: Duration = Duration::from_millis(20);

/// A standby's request for what one shard lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ask {
    /// The shard.
    pub shard: u32,
    /// Where the standby will be once all that it has been sent has committed.
    pub progress: Progress,
    /// The index of the position that has committed there. Its next leader may ask from that.
    pub committed: Option<u64>,
}

/// The answer to an [`Ask`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// The standby's next entries, if there are any.
    Entries {
        /// In order.
        entries: Vec<ByteBuf>,
        /// Whether they bring it all that was durable when the request arrived.
        is_current: bool,
    },
    /// This node does not serve the shard, or the shard is no primary.
    Elsewhere,
    /// The source does not have the standby's position as durable. The standby may hold the better copy.
    Diverged,
}

/// A snapshot that a standby is reading.
pub(crate) struct Outgoing {
    name: u64,
    chunks: u64,
    pub(crate) through: Moment,
    read_at: Option<Time>,
    keys: Snapshot,
}

/// What a leader has taken under its lock. The answer is made without the lock.
pub(crate) enum Reading {
    /// The standby's place in the log with the committed entries after it, the end of the committed log, and any round.
    Entries((Index, Entries), Moment, Option<super::Round>),
    /// The leader has given the snapshot up for now, and wants it back.
    Snapshot(Box<Outgoing>),
    Answer(Answer),
}

impl Answer {
    /// Nothing yet, although the standby lacks something.
    pub(crate) const LATER: Self = Self::Entries { entries: Vec::new(), is_current: false };

    pub(crate) fn bytes(&self) -> usize {
        if let Self::Entries { entries, .. } = self { entries.iter().map(|it| it.len()).sum() } else { 0 }
    }

    /// The batches that hold `entries`, which follow the entry `from`. The position of `progress` stands for that.
    pub(crate) fn of_entries(mut progress: Progress, (from, entries): &(Index, Entries), end: Moment) -> Self {
        let mut at = Receipt { index: from.0, ..end.position };
        let (mut batches, mut effects) = (Vec::new(), Vec::with_capacity(BATCH_BYTES.min(entries.size() as usize)));
        let mut seal = |position: Receipt, effects: &mut Vec<u8>| {
            if Some(position.index) > progress.position().map(|it| it.index) {
                let through = if position.index == end.position.index { end } else { Moment { position, time_ms: 0 } };
                batches.push(progress.header(Relayed::Batch { through }).to_effect(effects).into());
                progress.at = Some(through);
                effects.clear();
            }
        };
        for run in entries.runs() {
            let last = Receipt { epoch: run.term.0, index: at.index + run.count(), ..at };
            for (index, effect) in (at.index + 1..).zip(run.data().into_iter().flat_map(|data| data.iter())) {
                if is_copied(effect) {
                    effects.extend_from_slice(effect);
                }
                if effects.len() >= BATCH_BYTES {
                    seal(Receipt { index, ..last }, &mut effects);
                }
            }
            at = last;
        }
        seal(at, &mut effects);
        Self::Entries { entries: batches, is_current: at.index >= end.position.index }
    }
}

impl Outgoing {
    pub(crate) fn new(name: u64, through: Moment, keys: Snapshot) -> Box<Self> {
        Box::new(Self { name, chunks: 0, through, read_at: None, keys })
    }

    /// Whether a standby with this `progress` has exactly the chunks that have been read.
    pub(crate) fn continues(&self, progress: &Progress) -> bool {
        progress.staged == Some((self.name, self.chunks))
    }

    pub(crate) fn is_forsaken(&self, now: Time) -> bool {
        self.read_at.is_some_and(|at| now - at > PATIENCE)
    }

    /// The entry after which the standby will need the log.
    pub(crate) fn index(&self) -> Index {
        Index(self.through.position.index)
    }

    /// Reads the next chunks, at `rate` bytes a second. Returns them, and the snapshot unless they end with its swap.
    pub(crate) fn read(mut self: Box<Self>, now: Time, progress: &Progress, rate: u64) -> (Answer, Option<Box<Self>>) {
        let waited = self.read_at.replace(now).map_or(HEAD_START, |at| now - at);
        let mut left = ((rate as f64 * waited.as_secs_f64()) as u64).clamp(1, ANSWER_BYTES) as usize;
        let (snapshot, mut entries, mut chunk, mut has_more) = (self.name, Vec::new(), Vec::new(), true);
        while left > 0 && has_more {
            has_more = self.keys.next_chunk_of(left.min(BATCH_BYTES), &mut chunk);
            if has_more || self.chunks == 0 {
                entries
                    .push(progress.header(Relayed::Chunk { snapshot, number: self.chunks }).to_effect(&chunk).into());
                (self.chunks, left) = (self.chunks + 1, left.saturating_sub(chunk.len()));
            }
        }
        if !has_more {
            let swap = Relayed::Swap { snapshot, chunks: self.chunks, through: self.through };
            entries.push(progress.header(swap).to_effect(&[]).into());
        }
        (Answer::Entries { entries, is_current: false }, has_more.then_some(self))
    }
}

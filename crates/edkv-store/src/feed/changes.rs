//! Effects as a consumer sees them: one change for each key, field or member, in the shape of a Redis stream entry.

use std::sync::Arc;

use edkv_wire::FeedId;
use edkv_wire::resp::Writer;

use super::{Block, Entry, Prefixes};
use crate::effect::{Change, Kind, decode};
use crate::types::stream::{StreamId, strings_of_entry};
use crate::types::zset;
use crate::work::{self, Work};

/// A read shares this many bytes of blocks after its first block. [`Work::LIGHT`] pays for no more.
const READ_BYTES: usize = 1 << 20;

/// One change. `docs/guide/feed.md` says which fields each `op` has.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct FeedChange<'a> {
    /// What happened, such as `set`, `del` or `hset`.
    pub op: &'static str,
    /// The key that changed.
    pub key: Option<&'a [u8]>,
    /// The field of a hash.
    pub field: Option<&'a [u8]>,
    /// The member of a set or a sorted set.
    pub member: Option<&'a [u8]>,
    /// The new value of the key, field or list element.
    pub value: Option<&'a [u8]>,
    /// The position of a list's element.
    pub position: Option<&'a [u8]>,
    /// The last position that was removed.
    pub through: Option<&'a [u8]>,
    /// The id of a stream's entry.
    pub id: Option<StreamId>,
    /// The last id that was removed.
    pub through_id: Option<StreamId>,
    /// A stream's new entry, as it is stored.
    pub entry: Option<&'a [u8]>,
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
    position: None,
    through: None,
    id: None,
    through_id: None,
    entry: None,
    score: None,
    source: None,
    expires_at: None,
};

/// Stands for changes that the consumer does not follow, so that its id moves on.
pub(crate) const SKIP: FeedChange = FeedChange { op: "skip", ..EMPTY };
/// The `op` of a `copy` from a key that the consumer does not follow.
const REREAD: &str = "reread";

/// The changes in an effect, in the order in which they apply.
pub(super) fn changes_in(effect: &[u8]) -> impl Iterator<Item = FeedChange<'_>> {
    decode::<Change>(effect).flat_map(|(change, _)| change.feed_changes())
}

/// Whether [`changes_in`] would find any. Most effects show that in their first bytes.
#[inline]
pub(super) fn has_changes(effect: &[u8]) -> bool {
    // Every edit of these kinds is a change. A stream's may concern only its groups.
    let is_edit = |it: Change| {
        matches!(it.kind, Kind::Fields | Kind::Set | Kind::Members | Kind::ShortMembers) && !it.body.is_empty()
    };
    effect.first() == Some(&(Kind::String as u8))
        || decode::<Change>(effect).next().is_some_and(|(change, _)| is_edit(change))
        || changes_in(effect).next().is_some()
}

impl FeedChange<'_> {
    /// The fields that hold a client's bytes.
    fn strings(&self) -> impl Iterator<Item = (&'static str, &[u8])> + Clone {
        let Self { key, field, member, position, through, value, source, .. } = *self;
        let all = [
            ("key", key),
            ("field", field),
            ("member", member),
            ("position", position),
            ("through", through),
            ("value", value),
            ("source", source),
        ];
        all.into_iter().filter_map(|(name, bytes)| Some((name, bytes?)))
    }

    fn cost(&self) -> usize {
        work::ELEMENT
            + self.entry.map_or(0, |entry| 4 * entry.len())
            + 2 * self.strings().map(|(_, bytes)| bytes.len()).sum::<usize>()
    }

    /// Writes a stream entry. Its fields are a flat array of strings in RESP3 too, as in Redis.
    fn write(&self, id: FeedId, out: &mut Writer) {
        let numbers = usize::from(self.score.is_some()) + usize::from(self.expires_at.is_some());
        let (ids, entry) = ([("id", self.id), ("through", self.through_id)], self.entry.unwrap_or_default());
        let numbers = numbers + ids.iter().filter(|(_, id)| id.is_some()).count();
        out.array(2);
        out.feed_id(id);
        out.array(2 * (1 + self.strings().count() + numbers) + strings_of_entry(entry).count());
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
        for (name, id) in ids.into_iter().filter_map(|(name, id)| Some((name, id?))) {
            out.bulk(name);
            id.write(out);
        }
        // The prefix keeps an entry's own fields apart from the change's.
        for (place, string) in strings_of_entry(entry).enumerate() {
            if place % 2 == 0 { out.bulk([b"field:", string].concat()) } else { out.bulk(string) }
        }
    }
}

/// Consecutive changes from a feed. They can be read without the shard's lock.
#[derive(Clone)]
pub struct FeedChanges {
    after: FeedId,
    /// The first log entry that is left out.
    end: u64,
    /// The keys that the consumer follows.
    shown: Prefixes,
    blocks: Vec<Arc<Block>>,
}

/// The first of some [`FeedChanges`], which make one reply.
#[derive(Clone, Copy, Debug, Default)]
pub struct Selection {
    /// How many changes the reply moves past.
    passed: usize,
    /// How many of those the consumer sees.
    pub shown: usize,
    /// The id of the last change that the reply moves past.
    pub last: FeedId,
    is_last_shown: bool,
    /// Whether a key that the consumer sees was copied from one that it does not.
    pub has_reread: bool,
}

impl FeedChanges {
    pub(super) fn new(after: FeedId, shown: Prefixes, mut blocks: impl Iterator<Item = Arc<Block>>) -> Self {
        let (first, mut bytes) = (blocks.next(), 0);
        let rest = blocks.take_while(|block| {
            bytes += block.entries.len();
            bytes <= READ_BYTES
        });
        Self { after, end: u64::MAX, shown, blocks: first.into_iter().chain(rest).collect() }
    }

    /// Only the changes before the log entry `end`.
    pub fn before(mut self, end: u64) -> Self {
        self.end = end;
        if self.iter().next().is_none() {
            self.blocks.clear();
        }
        self
    }

    /// Only the changes after `id`, if there are any.
    pub fn after(self, id: FeedId) -> Option<Self> {
        Some(Self { after: id, ..self }).filter(|rest| rest.iter().next().is_some())
    }

    /// The bytes that the changes keep alive.
    pub fn memory(&self) -> usize {
        self.blocks.iter().map(|block| block.entries.len()).sum()
    }

    /// Whether the consumer already has every committed change.
    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    /// The changes, oldest first, with those that the consumer does not follow.
    pub fn iter(&self) -> impl Iterator<Item = (FeedId, FeedChange<'_>)> {
        let entries = self.blocks.iter().flat_map(|block| decode::<Entry>(&block.entries));
        let entries = entries.take_while(|(entry, _)| entry.index < self.end);
        let changes = entries.skip_while(|(entry, _)| entry.index < self.after.index).flat_map(|(entry, _)| {
            (0..).map(move |place| FeedId { index: entry.index, place }).zip(changes_in(entry.effect))
        });
        changes.skip_while(|(id, _)| *id <= self.after)
    }

    /// A change as the consumer sees it, if it does.
    fn view<'a>(&self, change: FeedChange<'a>, may_read: impl Fn(&[u8]) -> bool) -> Option<FeedChange<'a>> {
        let sees = |key: &[u8]| self.shown.has(key) && may_read(key);
        (change.op != SKIP.op && change.key.is_none_or(sees)).then(|| match change.source.is_none_or(sees) {
            true => change,
            false => FeedChange { op: REREAD, key: change.key, ..EMPTY },
        })
    }

    /// Chooses one reply: whole log entries, until the consumer sees `count` changes or `work` is spent. If it
    /// `parts_rereads`, the first entry with a `reread` comes in no reply with earlier changes.
    ///
    /// If `work` cannot pay for the first entry, the error is the part of that entry that `work` pays for.
    pub fn select(
        &self,
        count: usize,
        parts_rereads: bool,
        work: &mut Work,
        may_read: impl Fn(&[u8]) -> bool,
    ) -> Result<Selection, Selection> {
        let (mut whole, mut taken) = <(Selection, Selection)>::default();
        for (id, change) in self.iter() {
            whole = if id.place == 0 { taken } else { whole };
            let seen = self.view(change, &may_read);
            let cost = seen.map_or(work::COMMAND + 2 * change.key.map_or(0, <[u8]>::len), |it| it.cost());
            let has_reread = taken.has_reread || seen.is_some_and(|it| it.op == REREAD);
            let must_part = parts_rereads && has_reread && !whole.has_reread && whole.shown > 0;
            if must_part || whole.shown >= count.max(1) || work.pay(cost).is_err() {
                return if whole.passed > 0 { Ok(whole) } else { Err(taken) };
            }
            let (passed, shown) = (taken.passed + 1, taken.shown + usize::from(seen.is_some()));
            taken = Selection { passed, shown, last: id, is_last_shown: seen.is_some(), has_reread };
        }
        Ok(taken)
    }

    /// How many changes [`Self::select`] passes, for a user who may read every key.
    pub fn fitting(&self, count: usize, mut work: Work) -> Result<usize, usize> {
        self.select(count, false, &mut work, |_| true).map(|whole| whole.passed).map_err(|part| part.passed)
    }

    /// What the consumer sees of `selection`. If the last change is hidden, a `skip` takes its place.
    pub fn selected(
        &self,
        selection: &Selection,
        may_read: impl Fn(&[u8]) -> bool,
    ) -> impl Iterator<Item = (FeedId, FeedChange<'_>)> {
        let shown =
            self.iter().take(selection.passed).filter_map(move |(id, it)| Some((id, self.view(it, &may_read)?)));
        shown.chain((!selection.is_last_shown).then_some((selection.last, SKIP)))
    }

    /// Writes the first `count` changes as an array of stream entries. There must be that many.
    pub fn write(&self, count: usize, out: &mut Writer) {
        out.array(count);
        self.iter().take(count).for_each(|(id, change)| change.write(id, out));
    }

    /// Like [`Self::write`], for [`Self::selected`].
    pub fn write_selected(&self, selection: &Selection, may_read: impl Fn(&[u8]) -> bool, out: &mut Writer) {
        out.array(selection.shown + usize::from(!selection.is_last_shown));
        self.selected(selection, may_read).for_each(|(id, change)| change.write(id, out));
    }

    /// Like [`Self::write_selected`], but every change gets `id`.
    pub fn write_all_at(&self, id: FeedId, selection: &Selection, may_read: impl Fn(&[u8]) -> bool, out: &mut Writer) {
        out.array(selection.shown + usize::from(!selection.is_last_shown));
        self.selected(selection, may_read).for_each(|(_, change)| change.write(id, out));
    }

    /// Like [`Self::write`], for one `skip` to `id`.
    pub fn write_only_skip(id: FeedId, out: &mut Writer) {
        out.array(1);
        SKIP.write(id, out);
    }
}

//! What a stream keeps in its ordered map, and under which names.
//!
//! | Name | Value |
//! |---|---|
//! | `Header` | [`Header`]. Every stream has one, so a stream without entries still exists |
//! | `Group` group | [`Group`] |
//! | `Consumer` group consumer | [`Consumer`] |
//! | `Pending` group id | [`Pending`] |
//! | `Owned` group consumer id | Nothing. This is the index of the pending entries by consumer |
//! | `Entry` id | The entry's fields and values |
//!
//! A group or consumer that is not the end of its name has its length in front. Ids are big-endian, so they sort.

use std::collections::BTreeMap;
use std::ops::Range;

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};

use super::id::StreamId;
use crate::buffer::Buffer;
use crate::commands::{Call, Error, Result, shown};
use crate::effect::{Kind, decode, encode};
use crate::record::Record;
use crate::transaction::Transaction;
use crate::types::Opened;
use crate::types::ordered::effect::Edits;
use crate::types::ordered::{Ordered, SEARCH_COST, STEP_COST};
use crate::{varint, work};

const ID_BYTES: usize = size_of::<u128>();

/// The first byte of a name. These codes are on disk.
#[derive(Clone, Copy)]
pub(super) enum Tag {
    Header = 0,
    Group = 1,
    Consumer = 2,
    Pending = 3,
    Owned = 4,
    Entry = 5,
}

/// A name in the map, or the beginning of several.
#[derive(Clone)]
pub(super) enum Name {
    Short(ArrayVec<u8, 88>),
    Long(Vec<u8>),
}

/// Adding an entry does not write this, so it may be behind the entries.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Header {
    pub last_id: StreamId,
    /// How many entries have been added and are gone.
    pub removed: u64,
    /// The greatest id that `XDEL` has removed.
    pub max_deleted_id: StreamId,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Group {
    pub last_delivered: StreamId,
    /// How many entries had been added up to `last_delivered`, if that is known.
    pub entries_read: Option<u64>,
}

/// Times are Unix milliseconds.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Consumer {
    pub seen_at: u64,
    /// When the consumer last got an entry.
    pub active_at: Option<u64>,
}

/// An entry that has been delivered, and not acknowledged.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Pending<'a> {
    #[serde(with = "serde_bytes")]
    pub consumer: &'a [u8],
    /// The latest that the time can have been, so that the entry never seems idle too soon.
    pub delivered_at: u64,
    pub deliveries: u64,
}

impl Name {
    const EMPTY: Self = Self::Short(ArrayVec::new_const());

    #[inline(always)]
    pub(super) fn new(tag: Tag) -> Self {
        Self::EMPTY.end(&[tag as u8])
    }

    #[inline(always)]
    pub(super) fn within(self, part: &[u8]) -> Self {
        self.end(&(part.len() as u32).to_be_bytes()).end(part)
    }

    #[inline(always)]
    pub(super) fn end(mut self, part: &[u8]) -> Self {
        match &mut self {
            Self::Short(name) if part.len() <= name.remaining_capacity() => _ = name.try_extend_from_slice(part),
            Self::Short(_) | Self::Long(_) => self = Self::Long([&self, part].concat()),
        }
        self
    }

    pub(super) fn id(&self, id: StreamId) -> Self {
        Self::EMPTY.end(self).end(&id.to_number().to_be_bytes())
    }
}

impl std::ops::Deref for Name {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Short(name) => name,
            Self::Long(name) => name,
        }
    }
}

/// Whether a stream could have stored `value` under `name`.
pub(super) fn is_sound(name: &[u8], value: &[u8]) -> bool {
    fn holds<'a, T: Deserialize<'a>>(value: &'a [u8]) -> bool {
        matches!(postcard::take_from_bytes::<T>(value), Ok((_, [])))
    }
    let is = |tag: Tag| name.first() == Some(&(tag as u8));
    let has_id = name.len() > ID_BYTES;
    if entry_id(name).is_some() {
        let (count, bytes) = decode::<&[u8]>(value).fold((0, 0), |(count, bytes), it| (count + 1, bytes + it.1.len()));
        return count % 2 == 0 && bytes == value.len();
    }
    (is(Tag::Header) && name.len() == 1 && holds::<Header>(value))
        || (is(Tag::Group) && holds::<Group>(value))
        || (is(Tag::Consumer) && holds::<Consumer>(value))
        || (is(Tag::Pending) && has_id && holds::<Pending>(value))
        || (is(Tag::Owned) && has_id)
}

pub(super) fn state<'a, T: Deserialize<'a>>(value: &'a [u8]) -> T {
    postcard::from_bytes(value).expect("a stream's state has been validated")
}

/// The id in `name`, if that names an entry.
pub(super) fn entry_id(name: &[u8]) -> Option<StreamId> {
    (name.len() == 1 + ID_BYTES && name[0] == Tag::Entry as u8).then(|| id_in(name))
}

fn id_in(name: &[u8]) -> StreamId {
    StreamId::from_number(u128::from_be_bytes(*name.last_chunk().expect("the name ends in an id")))
}

/// An entry's fields, each followed by its value.
pub(crate) fn strings_of_entry(mut entry: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || varint::take_bytes(&mut entry))
}

/// A stream that a command has opened. A missing key is an empty stream.
pub(super) struct Stream<'k>(Opened<'k>);

impl<'k> Stream<'k> {
    pub(super) fn open(transaction: &mut Transaction, key: &'k [u8]) -> Result<Self> {
        if edkv_wire::is_feed_name(key) {
            return Err(Error::reply(
                "ERR that name is the change feed's, which only XREAD can read, alone and outside MULTI",
            ));
        }
        transaction.pay(4 * SEARCH_COST)?;
        Opened::new(transaction, key, Kind::Stream).map(Self)
    }

    /// The stream in `record`, outside any command.
    pub(super) fn of(record: Option<Record>) -> Self {
        Self(Opened::of(&[], Kind::Stream, record))
    }

    /// Opens a stream that must have the group.
    pub(super) fn with_group(transaction: &mut Transaction, key: &'k [u8], group: &[u8]) -> Result<(Self, Group)> {
        let stream = Self::open(transaction, key)?;
        let missing = || format!("NOGROUP No such key '{}' or consumer group '{}'", shown(key), shown(group));
        let state = stream.group(group).ok_or_else(|| Error::Reply(missing().into()))?;
        Ok((stream, state))
    }

    pub(super) fn exists(&self) -> bool {
        self.0.exists()
    }

    pub(super) fn all(&self) -> Ordered<'_> {
        self.0.ordered()
    }

    pub(super) fn write(self, transaction: &mut Transaction, edits: Edits) -> Result {
        self.0.write(transaction, &edits.0)
    }

    pub(super) fn get<'a, T: Deserialize<'a>>(&'a self, name: &Name) -> Option<T> {
        self.all().get(name).map(state)
    }

    /// The ranks of the names that begin with `prefix`.
    pub(super) fn under(&self, prefix: &Name) -> Range<usize> {
        self.all().ranks(prefix, prefix)
    }

    /// The ranks of the names that are `prefix` and an id from `first` through `last`.
    pub(super) fn between(&self, prefix: &Name, first: StreamId, last: StreamId) -> Range<usize> {
        self.all().ranks(&prefix.id(first), &prefix.id(last))
    }

    /// The ids and values at `ranks`, whose names must end in an id.
    pub(super) fn walk(&self, ranks: Range<usize>, is_backwards: bool) -> impl Iterator<Item = (StreamId, &[u8])> {
        self.all().walk(ranks, is_backwards).map(|(name, value)| (id_in(name), value))
    }

    /// The ranks of all the entries.
    pub(super) fn entries(&self) -> Range<usize> {
        self.all().rank(&Name::new(Tag::Entry))..self.all().len()
    }

    /// The ranks of the entries after `id`.
    pub(super) fn entries_after(&self, id: StreamId) -> Range<usize> {
        id.next().map_or(0..0, |first| self.all().rank(&Name::new(Tag::Entry).id(first))..self.all().len())
    }

    pub(super) fn entry(&self, id: StreamId) -> Option<&[u8]> {
        self.all().get(&Name::new(Tag::Entry).id(id))
    }

    pub(super) fn first_entry_id(&self) -> Option<StreamId> {
        entry_id(self.all().nth(self.entries().start)?.0)
    }

    pub(super) fn last_entry_id(&self) -> Option<StreamId> {
        entry_id(self.all().nth(self.all().len().checked_sub(1)?)?.0)
    }

    /// The header, brought up to date.
    pub(super) fn header(&self) -> Header {
        let first = self.all().nth(0).filter(|(name, _)| **name == [Tag::Header as u8]);
        let header: Header = first.map(|(_, value)| state(value)).unwrap_or_default();
        Header { last_id: header.last_id.max(self.last_entry_id().unwrap_or_default()), ..header }
    }

    pub(super) fn group(&self, group: &[u8]) -> Option<Group> {
        self.get(&Name::new(Tag::Group).end(group))
    }

    /// The rest of each name that begins with `prefix`, and its value. Pays for a few searches for each.
    pub(super) fn list<'a, T: Deserialize<'a>>(
        &'a self,
        prefix: &Name,
        transaction: &mut Transaction,
    ) -> Result<Vec<(&'a [u8], T)>> {
        transaction.pay(self.under(prefix).len() * (4 * SEARCH_COST - work::ELEMENT))?;
        self.list_without_searches(prefix, transaction)
    }

    /// Like [`Self::list`], for a caller that makes no search for each name.
    pub(super) fn list_without_searches<'a, T: Deserialize<'a>>(
        &'a self,
        prefix: &Name,
        transaction: &mut Transaction,
    ) -> Result<Vec<(&'a [u8], T)>> {
        let ranks = self.under(prefix);
        transaction.pay(ranks.len() * (work::ELEMENT + 8 * prefix.len()))?;
        Ok(self.all().walk(ranks, false).map(|(name, value)| (&name[prefix.len()..], state(value))).collect())
    }

    /// The consumers of `group` that have pending entries, and how many. The other consumers cost nothing.
    pub(super) fn owners(&self, group: GroupNames, transaction: &mut Transaction) -> Result<BTreeMap<&[u8], usize>> {
        let prefix = group.owned();
        let (mut rest, mut owners) = (self.under(&prefix), BTreeMap::new());
        while let Some((name, _)) = rest.next().and_then(|rank| self.all().nth(rank)) {
            transaction.pay(3 * SEARCH_COST + 8 * name.len())?;
            let consumer = name.get(prefix.len() + size_of::<u32>()..name.len() - ID_BYTES).unwrap_or_default();
            let owned = self.under(&group.owned_by(consumer));
            rest.start = rest.start.max(owned.end);
            owners.insert(consumer, owned.len());
        }
        Ok(owners)
    }
}

/// The names of what one group keeps.
#[derive(Clone, Copy)]
pub(super) struct GroupNames<'a>(pub &'a [u8]);

impl GroupNames<'_> {
    pub(super) fn own(self) -> Name {
        Name::new(Tag::Group).end(self.0)
    }

    pub(super) fn consumers(self) -> Name {
        Name::new(Tag::Consumer).within(self.0)
    }

    pub(super) fn pending(self) -> Name {
        Name::new(Tag::Pending).within(self.0)
    }

    pub(super) fn owned(self) -> Name {
        Name::new(Tag::Owned).within(self.0)
    }

    pub(super) fn owned_by(self, consumer: &[u8]) -> Name {
        self.owned().within(consumer)
    }

    /// Makes `id` pending, in place of any `old` delivery.
    pub(super) fn deliver(self, edits: &mut Edits, id: StreamId, old: Option<Pending>, new: Pending) -> Result {
        if old.is_none_or(|old| old.consumer != new.consumer) {
            old.inspect(|old| edits.remove(&self.owned_by(old.consumer).id(id)));
            edits.set(&self.owned_by(new.consumer).id(id), &[])?;
        }
        put(edits, &self.pending().id(id), &new)
    }

    pub(super) fn acknowledge(self, edits: &mut Edits, id: StreamId, pending: Pending) {
        edits.remove(&self.pending().id(id));
        edits.remove(&self.owned_by(pending.consumer).id(id));
    }

    /// Records that `consumer` has called, and whether it got an entry. Creates the consumer if it is new.
    pub(super) fn touch(self, edits: &mut Edits, stream: &Stream, consumer: &[u8], now: u64, got: bool) -> Result {
        let name = self.consumers().end(consumer);
        let old: Option<Consumer> = stream.get(&name);
        let new = Consumer { seen_at: now, active_at: if got { Some(now) } else { old.and_then(|old| old.active_at) } };
        if old == Some(new) { Ok(()) } else { put(edits, &name, &new) }
    }
}

pub(super) fn put(edits: &mut Edits, name: &Name, state: &impl Serialize) -> Result {
    let mut value = Buffer::new();
    encode(state, &mut value);
    Ok(edits.set(name, &value)?)
}

pub(super) fn put_entry(edits: &mut Edits, id: StreamId, strings: &[&[u8]]) -> Result {
    let mut value = Buffer::new();
    strings.iter().for_each(|string| varint::put_bytes(string, &mut value));
    Ok(edits.set(&Name::new(Tag::Entry).id(id), &value)?)
}

/// The work of going through an entry of `count` strings.
pub(super) fn reading_cost(count: usize) -> usize {
    (2 + count) * STEP_COST / 2
}

/// Writes an entry's id, and its fields and values. An entry that has been deleted has nil for those.
pub(super) fn write_entry(call: &mut Call, id: StreamId, entry: Option<&[u8]>) -> Result {
    call.out.array(2);
    id.write(call.out);
    let Some(entry) = entry else {
        call.out.nil_array();
        return Ok(());
    };
    let count = strings_of_entry(entry).count();
    call.transaction.pay(reading_cost(count))?;
    call.transaction.check_work_for_reply(entry)?;
    call.out.array(count);
    strings_of_entry(entry).for_each(|string| call.out.bulk(string));
    Ok(call.transaction.check_reply(call.out)?)
}

/// Writes the entries at `ranks` as an array, up to `count` of them.
pub(super) fn write_entries(
    call: &mut Call,
    stream: &Stream,
    ranks: Range<usize>,
    count: usize,
    is_backwards: bool,
) -> Result {
    call.out.array(ranks.len().min(count));
    stream.walk(ranks, is_backwards).take(count).try_for_each(|(id, entry)| write_entry(call, id, Some(entry)))
}

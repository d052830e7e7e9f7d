//! The data types, one folder each. This file passes each generic operation on to the right folder.
//!
//! [`fields`] and [`ordered`] are maps that several types keep their elements in. [`expiring`] has the rules for
//! elements that expire by themselves.
//!
//! To add a type, make its folder, and add a variant to [`Value`], to [`Collection`] and to [`Kind`]. The compiler then
//! names every match that needs a new arm. The type's rows join [`COMMANDS`](crate::COMMANDS).

mod expiring;
mod fields;
pub(crate) mod hash;
pub(crate) mod list;
mod opened;
mod ordered;
mod packing;
mod prefetch;
pub(crate) mod set;
pub(crate) mod sort;
pub(crate) mod stream;
pub(crate) mod string;
mod tree;
pub(crate) mod zset;

use either::Either;

use self::fields::{FieldTable, Fields};
use self::opened::{Opened, of_type};
use self::ordered::{Elements, Ordered};
use self::packing::{is_same_name, pack_spliced, reversed_if, splice};
pub use self::prefetch::ElementPrefetch;
pub(crate) use self::prefetch::{Wanted, prefetch_edits};
use crate::buffer::Buffer;
use crate::effect::{Change, Kind};
use crate::feed::{self, EMPTY, FeedChange};
use crate::record::{NEVER, Record};
use crate::table::{Key, Reader, Table};
use crate::undo::{Target, Undo};
use crate::work;

/// A change of up to this many elements edits its collection in place. Its inverse, which holds copies of the old
/// values, is then cheaper than the copies of nodes that a new version would need.
const MAX_EDITS_IN_PLACE: usize = 4;

/// A key's value, as commands read it.
pub(crate) enum Value<'a> {
    String(&'a [u8]),
    Hash(Fields<'a>),
    Set(Fields<'a>),
    SortedSet(zset::Members<'a>),
    List(Ordered<'a>),
    Stream(Ordered<'a>),
}

/// The value of a [`Record::Indexed`]. A clone shares its elements with the original.
#[derive(Clone)]
pub(crate) enum Collection {
    Hash(FieldTable),
    Set(FieldTable),
    SortedSet(zset::SortedSet),
    List(Elements),
    Stream(Elements),
}

/// Appends a collection's next element to the body of a change. Returns false if none is left.
pub(crate) type ElementWriter = Box<dyn FnMut(&mut Vec<u8>) -> bool + Send>;

impl<'a> Value<'a> {
    /// The value of a [`Record::Packed`], given the change that the record encodes.
    #[inline(always)]
    pub(crate) fn packed(change: Change<'a>) -> Self {
        match change.kind {
            Kind::String => Self::String(change.body),
            Kind::Fields | Kind::ExpiringFields => Self::Hash(Fields::Packed(change.body)),
            Kind::Set => Self::Set(Fields::Packed(change.body)),
            Kind::List => Self::List(Ordered::Packed(change.body)),
            Kind::Stream => Self::Stream(Ordered::Packed(change.body)),
            Kind::Members | Kind::ShortMembers => Self::SortedSet(zset::Members::Packed(change.body)),
            Kind::Patch
            | Kind::Padding
            | Kind::Ceiling
            | Kind::Watched
            | Kind::Split
            | Kind::DurableRule
            | Kind::Role
            | Kind::Batch
            | Kind::Staged
            | Kind::Once
            | Kind::Expiry
            | Kind::Copy
            | Kind::Delete
            | Kind::Clear
            | Kind::Feed => {
                unreachable!("no record is packed from these")
            }
        }
    }

    /// The number of elements. A stream's include the state of its groups.
    pub(crate) fn len(&self) -> usize {
        match self {
            Self::String(_) => 1,
            Self::Hash(fields) | Self::Set(fields) => fields.len(),
            Self::SortedSet(set) => set.len(),
            Self::List(all) | Self::Stream(all) => all.len(),
        }
    }

    /// Appends the removal of up to `limit` expired elements to the body of a change, until `body` has `max_bytes`.
    /// Returns the number of elements.
    pub(crate) fn encode_expired(&self, now_ms: u64, limit: usize, max_bytes: usize, body: &mut Vec<u8>) -> usize {
        let names = match self {
            Self::String(_) | Self::Set(_) | Self::List(_) | Self::Stream(_) => return 0,
            Self::Hash(fields) => fields.expired(now_ms, limit),
            Self::SortedSet(set) => set.expired(now_ms, limit),
        };
        let mut count = 0;
        while count < names.len() && body.len() < max_bytes {
            expiring::encode_removal(names[count], body);
            count += 1;
        }
        count
    }

    /// The reply to `TYPE`.
    pub(crate) fn type_name(&self) -> &'static str {
        match self {
            Self::String(_) => "string",
            Self::Hash(_) => "hash",
            Self::SortedSet(_) => "zset",
            Self::Set(_) => "set",
            Self::List(_) => "list",
            Self::Stream(_) => "stream",
        }
    }
}

impl Collection {
    pub(crate) fn value(&self) -> Value<'_> {
        match self {
            Self::Hash(table) => Value::Hash(Fields::Indexed(table)),
            Self::Set(table) => Value::Set(Fields::Indexed(table)),
            Self::SortedSet(set) => Value::SortedSet(zset::Members::Indexed(set)),
            Self::List(tree) => Value::List(Ordered::Indexed(tree)),
            Self::Stream(tree) => Value::Stream(Ordered::Indexed(tree)),
        }
    }

    /// The kind of the changes that edit this collection.
    pub(crate) fn kind(&self) -> Kind {
        match self {
            Self::Hash(table) if table.has_expiries() => Kind::ExpiringFields,
            Self::Hash(_) => Kind::Fields,
            Self::Set(_) => Kind::Set,
            Self::SortedSet(_) => Kind::Members,
            Self::List(_) => Kind::List,
            Self::Stream(_) => Kind::Stream,
        }
    }

    /// The heap bytes of the elements and their indexes.
    pub(crate) fn memory(&self) -> usize {
        match self {
            Self::Hash(table) | Self::Set(table) => table.memory(),
            Self::List(tree) | Self::Stream(tree) => tree.memory(),
            Self::SortedSet(set) => set.memory(),
        }
    }

    /// See [`Table::slack`].
    pub(crate) fn slack(&self) -> usize {
        match self {
            Self::Hash(table) | Self::Set(table) => table.records().slack(),
            Self::SortedSet(set) => set.records().slack(),
            Self::List(tree) | Self::Stream(tree) => tree.slack(),
        }
    }

    /// See [`Record::data_size`].
    pub(crate) fn data_size(&self) -> usize {
        match self {
            Self::Hash(table) | Self::Set(table) => table.data_size(),
            Self::List(tree) | Self::Stream(tree) => tree.data_size(),
            Self::SortedSet(set) => set.data_size(),
        }
    }

    /// The expiry of the first element to expire, and of the last.
    pub(crate) fn expiries(&self) -> (u64, u64) {
        match self {
            Self::Set(_) | Self::List(_) | Self::Stream(_) => (NEVER, NEVER),
            Self::Hash(table) => table.expiries(),
            Self::SortedSet(set) => set.expiries(),
        }
    }

    /// Moves some elements to new allocations. `from` is 0, or what the last call returned.
    pub(crate) fn relocate(&mut self, from: u64) -> Option<u64> {
        match self {
            Self::Hash(table) | Self::Set(table) => table.relocate(from),
            Self::SortedSet(set) => set.relocate(from),
            Self::List(tree) | Self::Stream(tree) => tree.relocate_from(from as usize).map(|rank| rank as u64),
        }
    }

    /// The elements, for a snapshot.
    pub(crate) fn writer(&self) -> ElementWriter {
        let of_table = |mut records: Reader, encode: fn(Record, &mut Vec<u8>)| -> ElementWriter {
            Box::new(move |body| records.next().map(|record| encode(record, body)).is_some())
        };
        match self {
            Self::Hash(table) | Self::Set(table) => {
                of_table(table.records().clone().into_reader(), fields::effect::encode_field)
            }
            Self::SortedSet(set) => zset::effect::writer(set),
            Self::List(tree) | Self::Stream(tree) => tree.writer(),
        }
    }
}

impl Kind {
    /// The kind that stands for this kind's data type. Hashes and sorted sets have two.
    #[inline]
    pub(crate) fn of_type(self) -> Self {
        if self == Self::ExpiringFields {
            Self::Fields
        } else if self == Self::ShortMembers {
            Self::Members
        } else {
            self
        }
    }

    /// Whether a change of this kind edits some elements of a collection.
    pub(crate) fn edits_elements(self) -> bool {
        match self {
            Self::Fields
            | Self::ExpiringFields
            | Self::Set
            | Self::Members
            | Self::ShortMembers
            | Self::List
            | Self::Stream => true,
            Self::String
            | Self::Patch
            | Self::Expiry
            | Self::Copy
            | Self::Delete
            | Self::Clear
            | Self::Feed
            | Self::Role
            | Self::Batch
            | Self::Staged
            | Self::Once
            | Self::Ceiling
            | Self::Watched
            | Self::DurableRule
            | Self::Split
            | Self::Padding => false,
        }
    }

    /// Whether a change of this kind writes a key, other than by deleting it.
    pub(crate) fn writes_key(self) -> bool {
        self.edits_elements() || matches!(self, Self::String | Self::Patch | Self::Expiry | Self::Copy)
    }
}

impl<'a> Change<'a> {
    /// Applies the change, whose encoding is `encoded`, and returns its undo.
    #[inline(always)]
    pub(crate) fn apply(&self, target: Target, encoded: &[u8]) -> Undo {
        if self.kind == Kind::String { target.store(self, encoded) } else { self.apply_to_old(target, encoded) }
    }

    fn apply_to_old(&self, target: Target, encoded: &[u8]) -> Undo {
        match self.kind {
            Kind::String => unreachable!("it needs no old value"),
            Kind::Fields | Kind::ExpiringFields | Kind::Set => fields::effect::apply(self, target, encoded),
            Kind::List | Kind::Stream => ordered::effect::apply(self, target),
            Kind::Members | Kind::ShortMembers => zset::effect::apply(self, target),
            Kind::Patch => string::patch::apply(self, target),
            Kind::Expiry => self.set_expiry(target),
            Kind::Copy => self.copy_from(target.table.key(self.body), target),
            Kind::Delete => target.replace(None),
            Kind::Clear => target.clear(),
            Kind::Feed
            | Kind::Ceiling
            | Kind::Watched
            | Kind::Split
            | Kind::DurableRule
            | Kind::Role
            | Kind::Batch
            | Kind::Staged
            | Kind::Once
            | Kind::Padding => Undo::Nothing,
        }
    }

    fn set_expiry(&self, target: Target) -> Undo {
        match target.table.edit(target.key, |record| std::mem::replace(&mut record.expires_at, self.expires_at)) {
            Some(old) => target.save(|key| Change::expiry(key, old), Undo::Edited),
            None => self.copy_from(target.key, target),
        }
    }

    fn copy_from(&self, source: Key, target: Target) -> Undo {
        let mut buffer = Buffer::new();
        let new = target.table.get(source).map(|record| record.relabel(self.key, self.expires_at, &mut buffer));
        target.replace(new)
    }

    /// The [expiries](Record::expiries) of the record that is packed as this change.
    #[inline(always)]
    pub(crate) fn expiries(&self) -> (u64, u64) {
        let key = self.expires_at.unwrap_or(NEVER);
        if !matches!(self.kind, Kind::Members | Kind::ShortMembers | Kind::ExpiringFields) {
            return (key, key);
        }
        let (first, last) = match self.kind.of_type() == Kind::Members {
            true => zset::Members::Packed(self.body).expiries(),
            false => fields::effect::expiries(self.body),
        };
        (first.min(key), last.min(key))
    }

    /// The length of a packed record's body, without the expiries of a sorted set's members.
    pub(crate) fn body_size(&self) -> usize {
        if self.kind.of_type() == Kind::Members { zset::packed::size(self.body).1 } else { self.body.len() }
    }

    /// The [work] of applying the change to `key` in `table`, on the leader or on a follower.
    #[inline]
    pub(crate) fn cost(&self, table: &Table, key: Key) -> usize {
        let rewriting = if self.kind == Kind::String { 0 } else { self.cost_of_rewriting(table, key) };
        work::CHANGE + 8 * self.key.len() + 3 * self.body.len() + rewriting
    }

    fn cost_of_rewriting(&self, table: &Table, key: Key) -> usize {
        match self.kind {
            Kind::String
            | Kind::Delete
            | Kind::Clear
            | Kind::Feed
            | Kind::Ceiling
            | Kind::Watched
            | Kind::DurableRule
            | Kind::Role
            | Kind::Batch
            | Kind::Staged
            | Kind::Once
            | Kind::Split
            | Kind::Padding => 0,
            Kind::Patch => string::patch::cost(self, table.get(key)),
            Kind::Expiry => work::repack(table.get(key)),
            Kind::Copy => work::repack(table.get(table.key(self.body))) + work::lookup(self.body),
            Kind::Fields | Kind::Set => fields::effect::cost(self.body, table.get(key)),
            // A field also leaves one place in the index of expiries, and enters another. A higher charge would refuse
            // an `HSET` of the documented size.
            Kind::ExpiringFields => fields::effect::cost(self.body, table.get(key)) * 5 / 4,
            Kind::List | Kind::Stream => ordered::effect::cost(self.body, table.get(key)),
            Kind::Members | Kind::ShortMembers => zset::effect::cost(self.body, table.get(key)),
        }
    }

    /// Whether the body can be decoded to its end.
    #[inline(always)]
    pub(crate) fn has_valid_body(&self) -> bool {
        self.kind == Kind::String || self.has_valid_structure()
    }

    fn has_valid_structure(&self) -> bool {
        match self.kind {
            Kind::Fields | Kind::ExpiringFields | Kind::Set => fields::effect::is_valid(self),
            Kind::Patch => string::patch::is_valid(self.body),
            Kind::List => list::is_valid(self.body),
            Kind::Stream => stream::is_valid(self.body),
            Kind::Ceiling => self.body.len() == size_of::<u64>(),
            Kind::Members | Kind::ShortMembers => zset::effect::is_valid(self),
            Kind::Feed => feed::is_valid(self.body),
            Kind::DurableRule => crate::DurableRule::from_body(self.body).is_some(),
            Kind::Batch | Kind::Staged => crate::relayed::is_valid(self),
            Kind::Role => crate::role::from_body(self.body).is_some(),
            Kind::Once => crate::ids::is_valid(self),
            Kind::Split => crate::Decision::from_body(self.body).is_some(),
            Kind::Watched => crate::Watched::from_body(self.body).is_some(),
            Kind::String | Kind::Expiry | Kind::Copy | Kind::Delete | Kind::Clear | Kind::Padding => true,
        }
    }

    /// Whether the change stores data, as opposed to removing data or setting an expiry.
    pub(crate) fn stores_value(&self) -> bool {
        match self.kind {
            Kind::String | Kind::Patch | Kind::Copy => true,
            Kind::Fields | Kind::ExpiringFields | Kind::Set => fields::effect::sets_a_field(self.body),
            Kind::List | Kind::Stream => ordered::effect::sets_an_element(self.body),
            Kind::Members | Kind::ShortMembers => zset::effect::sets_a_member(self.body),
            Kind::Expiry
            | Kind::Delete
            | Kind::Clear
            | Kind::Feed
            | Kind::Ceiling
            | Kind::Watched
            | Kind::DurableRule
            | Kind::Role
            | Kind::Batch
            | Kind::Staged
            | Kind::Once
            | Kind::Split
            | Kind::Padding => false,
        }
    }

    /// The change as consumers of the feed see it.
    pub(crate) fn feed_changes(self) -> impl Iterator<Item = FeedChange<'a>> {
        let Self { kind, key, expires_at, body } = self;
        let whole = FeedChange { key: Some(key), expires_at, ..EMPTY };
        let one = |change| Either::Left(Option::into_iter(change));
        let many = |changes: Box<dyn Iterator<Item = FeedChange<'a>> + 'a>| Either::Right(changes);
        match kind {
            Kind::String => one(Some(FeedChange { op: "set", value: Some(body), ..whole })),
            Kind::Expiry => one(Some(FeedChange { op: "expire", ..whole })),
            Kind::Copy => one(Some(FeedChange { op: "copy", source: Some(body), ..whole })),
            Kind::Delete => one(Some(FeedChange { op: "del", ..whole })),
            Kind::Clear => one(Some(FeedChange { op: "flush", ..EMPTY })),
            // Only the feed itself holds such a change, where `feed_keys` has changed.
            Kind::Feed if body.is_empty() => one(Some(feed::SKIP)),
            // No patch is logged for a key that the feed keeps.
            Kind::Patch
            | Kind::Feed
            | Kind::Ceiling
            | Kind::Watched
            | Kind::Split
            | Kind::DurableRule
            | Kind::Role
            | Kind::Batch
            | Kind::Staged
            | Kind::Once
            | Kind::Padding => one(None),
            Kind::Fields | Kind::ExpiringFields => many(Box::new(hash::feed_changes(key, body))),
            Kind::Set => many(Box::new(set::feed_changes(key, body))),
            Kind::Members | Kind::ShortMembers => many(Box::new(zset::effect::feed_changes(key, body))),
            Kind::List => many(Box::new(list::feed_changes(key, body))),
            Kind::Stream => many(Box::new(stream::feed_changes(key, body))),
        }
    }
}

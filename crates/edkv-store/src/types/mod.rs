//! The data types, one folder each. This file passes each generic operation on to the right folder.
//!
//! To add a type, make its folder, and add a variant to [`Value`], to [`Collection`] and to [`Kind`]. The compiler then
//! names every match that needs a new arm. The type's rows join [`COMMANDS`](crate::COMMANDS).

pub(crate) mod hash;
pub(crate) mod string;
pub(crate) mod zset;

use std::sync::Arc;

use crate::effect::{Change, Kind};
use crate::record::{NEVER, Record};
use crate::table::{Key, Reader, Table};
use crate::transaction::Undo;
use crate::{feed, work};

/// A key's value, as commands read it.
pub(crate) enum Value<'a> {
    String(&'a [u8]),
    Hash(hash::Fields<'a>),
    SortedSet(&'a zset::SortedSet),
}

/// The value of a [`Record::Indexed`]. A clone shares its elements with the original.
#[derive(Clone)]
pub(crate) enum Collection {
    /// Each field is a string record whose key is the field's name.
    Hash(Table),
    SortedSet(zset::SortedSet),
}

impl<'a> Value<'a> {
    /// The value of a [`Record::Packed`], given the change that the record encodes.
    pub(crate) fn packed(change: Change<'a>) -> Self {
        match change.kind {
            Kind::String => Self::String(change.body),
            Kind::Fields => Self::Hash(hash::Fields::Packed(change.body)),
            Kind::Members | Kind::Expiry | Kind::Copy | Kind::Delete | Kind::Clear | Kind::Feed => {
                unreachable!("no record is packed from these")
            }
        }
    }

    /// The reply to `TYPE`.
    pub(crate) fn type_name(&self) -> &'static str {
        match self {
            Self::String(_) => "string",
            Self::Hash(_) => "hash",
            Self::SortedSet(_) => "zset",
        }
    }
}

impl Collection {
    pub(crate) fn value(&self) -> Value<'_> {
        match self {
            Self::Hash(table) => Value::Hash(hash::Fields::Indexed(table)),
            Self::SortedSet(set) => Value::SortedSet(set),
        }
    }

    /// The heap bytes of the elements and their indexes.
    pub(crate) fn memory(&self) -> usize {
        match self {
            Self::Hash(table) => table.memory(),
            Self::SortedSet(set) => set.memory(),
        }
    }

    /// See [`Record::data_size`].
    pub(crate) fn data_size(&self) -> usize {
        match self {
            Self::Hash(table) => table.memory(),
            Self::SortedSet(set) => set.data_size(),
        }
    }

    /// The expiry of the first element to expire, and of the last.
    pub(crate) fn expiries(&self) -> (u64, u64) {
        match self {
            Self::Hash(_) => (NEVER, NEVER),
            Self::SortedSet(set) => set.expiries(),
        }
    }

    /// Appends the removal of up to `limit` expired elements to the body of a change, until `body` has `max_bytes`.
    /// Returns the kind of that change, and the number of elements.
    pub(crate) fn encode_expired(
        &self,
        now_ms: u64,
        limit: usize,
        max_bytes: usize,
        body: &mut Vec<u8>,
    ) -> (Kind, usize) {
        match self {
            Self::Hash(_) => (Kind::Fields, 0),
            Self::SortedSet(set) => (Kind::Members, zset::effect::encode_expired(set, now_ms, limit, max_bytes, body)),
        }
    }

    /// Moves the elements of the leaf that covers `hash` to new allocations. Returns the first hash of the next leaf.
    pub(crate) fn relocate(&mut self, hash: u64) -> Option<u64> {
        match self {
            Self::Hash(table) => {
                table.relocate_leaf(hash, ..);
                table.leaf(hash).1
            }
            Self::SortedSet(set) => set.relocate(hash),
        }
    }

    /// The elements, for a snapshot.
    pub(crate) fn reader(&self) -> Reader {
        match self {
            Self::Hash(table) => table.clone().into_reader(),
            Self::SortedSet(set) => set.records().clone().into_reader(),
        }
    }

    /// Appends an element from [`Self::reader`] to the body of a change. Returns the kind of that change.
    pub(crate) fn encode_element(&self, element: &Record, body: &mut Vec<u8>) -> Kind {
        match self {
            Self::Hash(_) => hash::effect::encode_field(element, body),
            Self::SortedSet(_) => zset::effect::encode_member(element, body),
        }
    }
}

impl Change<'_> {
    /// Applies the change to `table`, and returns its undo. `key` is the change's key, hashed. `encoded` returns the
    /// change's encoding, which a string uses as its record.
    pub(crate) fn apply(&self, table: &mut Table, key: Key, encoded: impl FnOnce() -> Arc<[u8]>) -> Undo {
        let relabel = |record: &Record| record.relabel(self.key, self.expires_at);
        match self.kind {
            Kind::String => Undo::replace(table, key, Some(Record::Packed(encoded()))),
            Kind::Fields => hash::effect::apply(self, table, key),
            Kind::Members => zset::effect::apply(self, table, key),
            Kind::Expiry => {
                match table.edit(key, |record| std::mem::replace(&mut record.expires_at, self.expires_at)) {
                    Some(old) => Undo::inverse(key, &Change::expiry(self.key, old)),
                    None => Undo::replace(table, key, table.get(key).map(relabel)),
                }
            }
            Kind::Copy => Undo::replace(table, key, table.get(table.key(self.body)).map(relabel)),
            Kind::Delete => Undo::replace(table, key, None),
            Kind::Clear => Undo::Cleared(Box::new(std::mem::replace(table, Table::new(table.hasher())))),
            Kind::Feed => Undo::Nothing,
        }
    }

    /// The [work] of applying the change to `table`, on the leader or on a follower.
    pub(crate) fn cost(&self, table: &Table) -> usize {
        let get = |key| table.get(table.key(key));
        let rewriting = match self.kind {
            Kind::String | Kind::Delete | Kind::Clear | Kind::Feed => 0,
            Kind::Expiry => work::repack(get(self.key)),
            Kind::Copy => work::repack(get(self.body)) + work::lookup(self.body),
            Kind::Fields => hash::effect::cost(self.body, get(self.key)),
            Kind::Members => zset::effect::cost(self.body, get(self.key)),
        };
        work::CHANGE + 8 * self.key.len() + 3 * self.body.len() + rewriting
    }

    /// Whether the body can be decoded to its end.
    pub(crate) fn has_valid_body(&self) -> bool {
        match self.kind {
            Kind::Fields => hash::effect::is_valid(self.body),
            Kind::Members => zset::effect::is_valid(self.body),
            Kind::Feed => feed::is_valid(self.body),
            Kind::String | Kind::Expiry | Kind::Copy | Kind::Delete | Kind::Clear => true,
        }
    }

    /// Whether the change stores data, as opposed to removing data or setting an expiry.
    pub(crate) fn stores_value(&self) -> bool {
        match self.kind {
            Kind::String | Kind::Copy => true,
            Kind::Fields => hash::effect::sets_a_field(self.body),
            Kind::Members => zset::effect::sets_a_member(self.body),
            Kind::Expiry | Kind::Delete | Kind::Clear | Kind::Feed => false,
        }
    }
}

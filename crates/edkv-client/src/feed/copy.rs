//! A shard's data in the client's memory, and how a change applies to it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use super::{Change, Edit, EntryFields, EntryId};

/// The keys of one shard. [Applying](Self::apply) the shard's changes to a snapshot keeps it equal to the shard.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ShardCopy {
    /// Every key, with its value and expiry.
    pub records: BTreeMap<Vec<u8>, Record>,
}

/// A key's value and expiry.
#[derive(Clone, Debug, PartialEq)]
pub struct Record {
    /// The value.
    pub value: Value,
    /// When the key expires, in Unix milliseconds.
    pub expires_at: Option<u64>,
}

/// A key's value.
#[derive(Clone, Debug, PartialEq)]
pub enum Value {
    /// A string.
    String(Vec<u8>),
    /// A hash's values, by field.
    Hash(BTreeMap<Vec<u8>, Vec<u8>>),
    /// A sorted set's scores, by member. No command reads a member's expiry, so a copy has none. The feed has the
    /// member's removal when it expires.
    SortedSet(BTreeMap<Vec<u8>, f64>),
    /// A set's members.
    Set(BTreeSet<Vec<u8>>),
    /// A list's elements, by position. The map's order is the list's.
    List(BTreeMap<Vec<u8>, Vec<u8>>),
    /// A stream's entries. A copy has nothing of its consumer groups.
    Stream(BTreeMap<EntryId, EntryFields>),
}

impl ShardCopy {
    /// Applies the shard's next change.
    pub fn apply(&mut self, change: Change) {
        self.edit(change.key, change.edit);
    }

    /// Removes and returns the keys in `slots`, which a [split](super::Event::Split) has given to a new shard.
    pub fn split_off(&mut self, slots: &std::ops::RangeInclusive<u16>) -> Self {
        let (leaving, staying) =
            std::mem::take(&mut self.records).into_iter().partition(|(key, _)| slots.contains(&edkv_wire::slot(key)));
        self.records = staying;
        Self { records: leaving }
    }

    /// While a snapshot is being made, a key may be missing or of another type. The change wins, and a later read or
    /// change puts the key right.
    pub(super) fn edit(&mut self, key: Vec<u8>, edit: Edit) {
        let (value, expires_at) = match edit {
            Edit::Flush => return self.records.clear(),
            Edit::Del => (None, None),
            Edit::Set { value, expires_at } => (Some(Value::String(value)), expires_at),
            Edit::Copy { source, expires_at } => (self.records.get(&source).map(|it| it.value.clone()), expires_at),
            Edit::Expire { expires_at } => {
                return self.records.get_mut(&key).into_iter().for_each(|it| it.expires_at = expires_at);
            }
            edit => {
                let unfit = match self.records.get_mut(&key) {
                    None => edit,
                    Some(record) => match record.value.edit(edit) {
                        Some(unfit) => unfit,
                        None if record.value.is_gone() => return drop(self.records.remove(&key)),
                        None => return,
                    },
                };
                let Some(mut value) = Value::empty_for(&unfit) else { return };
                value.edit(unfit);
                (Some(value), None)
            }
        };
        match value {
            Some(value) => self.records.insert(key, Record { value, expires_at }),
            None => self.records.remove(&key),
        };
    }
}

impl Value {
    /// The collection that `edit` creates, if it does.
    fn empty_for(edit: &Edit) -> Option<Self> {
        match edit {
            Edit::Hset { .. } => Some(Self::Hash(BTreeMap::new())),
            Edit::Zadd { .. } => Some(Self::SortedSet(BTreeMap::new())),
            Edit::Sadd { .. } => Some(Self::Set(BTreeSet::new())),
            Edit::Lset { .. } => Some(Self::List(BTreeMap::new())),
            Edit::Xadd { .. } | Edit::Xsetid { .. } => Some(Self::Stream(BTreeMap::new())),
            _ => None,
        }
    }

    /// Applies an edit of elements. Returns the edit if it is for another type.
    fn edit(&mut self, edit: Edit) -> Option<Edit> {
        match (self, edit) {
            (Self::Hash(fields), Edit::Hset { field, value }) => _ = fields.insert(field, value),
            (Self::Hash(fields), Edit::Hdel { field }) => _ = fields.remove(&field),
            (Self::SortedSet(members), Edit::Zadd { member, score, .. }) => _ = members.insert(member, score),
            (Self::SortedSet(members), Edit::Zrem { member }) => _ = members.remove(&member),
            (Self::Set(members), Edit::Sadd { member }) => _ = members.insert(member),
            (Self::Set(members), Edit::Srem { member }) => _ = members.remove(&member),
            (Self::List(elements), Edit::Lset { position, value }) => _ = elements.insert(position, value),
            (Self::List(elements), Edit::Ldel { positions }) => remove_range(elements, positions),
            (Self::Stream(entries), Edit::Xadd { id, fields }) => _ = entries.insert(id, fields),
            (Self::Stream(entries), Edit::Xdel { ids }) => remove_range(entries, ids),
            (Self::Stream(_), Edit::Xsetid { .. }) => {}
            (_, edit) => return Some(edit),
        }
        None
    }

    /// Whether the key has lost its last element, and is deleted.
    fn is_gone(&self) -> bool {
        match self {
            Self::String(_) | Self::Stream(_) => false,
            Self::Hash(elements) | Self::List(elements) => elements.is_empty(),
            Self::SortedSet(members) => members.is_empty(),
            Self::Set(members) => members.is_empty(),
        }
    }
}

fn remove_range<K: Ord, V>(map: &mut BTreeMap<K, V>, range: RangeInclusive<K>) {
    map.extract_if(range, |_, _| true).for_each(drop);
}

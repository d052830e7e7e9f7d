//! A shard's data in the client's memory, and how a change applies to it.

use std::collections::BTreeMap;

use super::{Change, Edit};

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
}

impl ShardCopy {
    /// Applies the shard's next change.
    pub fn apply(&mut self, change: Change) {
        self.edit(change.key, change.edit);
    }

    /// While a snapshot is being made, a key may be missing or of another type. The change wins, and a later read or
    /// change puts the key right.
    pub(super) fn edit(&mut self, key: Vec<u8>, edit: Edit) {
        let old = self.records.get_mut(&key);
        let (value, expires_at) = match (edit, old) {
            (Edit::Flush, _) => return self.records.clear(),
            (Edit::Del, _) => (None, None),
            (Edit::Set { value, expires_at }, _) => (Some(Value::String(value)), expires_at),
            (Edit::Copy { source, expires_at }, _) => {
                (self.records.get(&source).map(|it| it.value.clone()), expires_at)
            }
            (Edit::Expire { expires_at }, Some(record)) => return record.expires_at = expires_at,
            (Edit::Hset { field, value }, Some(Record { value: Value::Hash(fields), .. })) => {
                fields.insert(field, value);
                return;
            }
            (Edit::Hset { field, value }, _) => (Some(Value::Hash([(field, value)].into())), None),
            (Edit::Zadd { member, score, .. }, Some(Record { value: Value::SortedSet(members), .. })) => {
                members.insert(member, score);
                return;
            }
            (Edit::Zadd { member, score, .. }, _) => (Some(Value::SortedSet([(member, score)].into())), None),
            (Edit::Hdel { field }, Some(Record { value: Value::Hash(fields), .. })) => match empties(fields, &field) {
                true => (None, None),
                false => return,
            },
            (Edit::Zrem { member }, Some(Record { value: Value::SortedSet(set), .. })) => match empties(set, &member) {
                true => (None, None),
                false => return,
            },
            (Edit::Expire { .. } | Edit::Hdel { .. } | Edit::Zrem { .. }, _) => return,
        };
        match value {
            Some(value) => self.records.insert(key, Record { value, expires_at }),
            None => self.records.remove(&key),
        };
    }
}

/// Removes an element, and returns whether none is left.
fn empties<T>(elements: &mut BTreeMap<Vec<u8>, T>, name: &[u8]) -> bool {
    elements.remove(name);
    elements.is_empty()
}

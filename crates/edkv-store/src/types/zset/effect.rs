//! Changing a sorted set. An edit builds a new version, and the undo keeps the old version, as for a hash.

use serde::{Deserialize, Serialize};

use super::value::{Member, SortedSet};
use crate::effect::{Change, Kind, decode, encode};
use crate::record::{NEVER, Record};
use crate::table::{Key, Table};
use crate::transaction::Undo;
use crate::types::{Collection, Value};
use crate::work::{CHANGE, ELEMENT};

/// The [work](crate::work) of changing one member in both indexes, in the cache and not shared.
pub(super) const EDIT_COST: usize = 4 * ELEMENT;

/// One member in the body of a [`Kind::Members`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Edit<'a> {
    #[serde(with = "serde_bytes")]
    pub name: &'a [u8],
    /// The member's new score and expiry. Without them, the member is removed.
    pub state: Option<(f64, Option<u64>)>,
}

impl<'a> Edit<'a> {
    pub(super) fn remove(name: &'a [u8]) -> Self {
        Self { name, state: None }
    }

    /// The edit that creates `member`.
    pub(super) fn restore(member: &'a Member) -> Self {
        Self { name: member.name(), state: Some((member.score, Some(member.expires_at).filter(|&at| at != NEVER))) }
    }
}

impl<'a> Change<'a> {
    pub(super) fn members(key: &'a [u8], edits: &'a [u8], expires_at: Option<u64>) -> Self {
        Self { kind: Kind::Members, key, expires_at, body: edits }
    }
}

pub(crate) fn is_valid(body: &[u8]) -> bool {
    let valid = decode::<Edit>(body).take_while(|(edit, _)| edit.state.is_none_or(|(score, _)| !score.is_nan()));
    valid.map(|(_, encoded)| encoded.len()).sum::<usize>() == body.len()
}

pub(crate) fn sets_a_member(body: &[u8]) -> bool {
    decode::<Edit>(body).any(|(edit, _)| edit.state.is_some())
}

pub(crate) fn encode_member(record: &Record, body: &mut Vec<u8>) -> Kind {
    encode(&Edit::restore(&Member::from_record(record.clone())), body);
    Kind::Members
}

/// Appends to `body` the removal of up to `limit` expired members, until `body` has `max_bytes`. Returns their number.
pub(crate) fn encode_expired(
    set: &SortedSet,
    now_ms: u64,
    limit: usize,
    max_bytes: usize,
    body: &mut Vec<u8>,
) -> usize {
    let mut count = 0;
    for member in set.by_score.expired(now_ms, limit) {
        if body.len() < max_bytes {
            encode(&Edit::remove(member.name()), body);
            count += 1;
        }
    }
    count
}

pub(crate) fn cost(body: &[u8], old: Option<&Record>) -> usize {
    let edits = decode::<Edit>(body).count();
    let len = if let Some(Value::SortedSet(set)) = old.map(Record::value) { set.len() } else { 0 };
    // A snapshot may share the nodes. The edits copy each node at most once, so the size of the set bounds the copying.
    edits * EDIT_COST + (edits * CHANGE * 3 / 2).min(len * ELEMENT / 2) + 8 * body.len()
}

pub(crate) fn apply(change: &Change, keys: &mut Table, key: Key) -> Undo {
    let old = if let Some(Value::SortedSet(set)) = keys.get(key).map(Record::value) { Some(set.clone()) } else { None };
    let (mut set, mut unshared) = (old.unwrap_or_else(|| SortedSet::new(keys.hasher())), 0);
    for (Edit { name, state }, _) in decode(change.body) {
        // The tree's two paths are taken to be twice as large as the table's one.
        unshared += 3 * set.by_name.path_memory(set.by_name.key(name));
        set.set(name, state.map(|(score, expires_at)| Member::new(name, score, expires_at)));
    }
    let new = (set.len() > 0).then(|| Record::indexed(change.key, change.expires_at, Collection::SortedSet(set)));
    Undo::replace_sharing(keys, key, new, unshared)
}

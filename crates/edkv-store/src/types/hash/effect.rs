//! Changing a hash. An edit builds a new record, which shares its untouched fields with the old record.

use serde::{Deserialize, Serialize};

use super::value::{Fields, as_pair};
use crate::effect::{Change, Kind, decode, encode};
use crate::feed::{EMPTY, FeedChange};
use crate::record::Record;
use crate::table::{Key, Table};
use crate::transaction::Undo;
use crate::types::{Collection, Value};
use crate::work::{self, CHANGE, ELEMENT};

const MAX_PACKED_FIELDS: usize = 128;
const MAX_PACKED_BYTES: usize = 8 << 10;

/// One field in the body of a [`Kind::Fields`]. A field without a value is removed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Field<'a> {
    #[serde(with = "serde_bytes")]
    pub name: &'a [u8],
    #[serde(borrow, with = "serde_bytes")]
    pub value: Option<&'a [u8]>,
}

impl<'a> Change<'a> {
    pub(super) fn fields(key: &'a [u8], fields: &'a [u8], expires_at: Option<u64>) -> Self {
        Self { kind: Kind::Fields, key, expires_at, body: fields }
    }
}

pub(crate) fn is_valid(body: &[u8]) -> bool {
    decode::<Field>(body).map(|(_, encoded)| encoded.len()).sum::<usize>() == body.len()
}

pub(crate) fn sets_a_field(body: &[u8]) -> bool {
    decode::<Field>(body).any(|(field, _)| field.value.is_some())
}

pub(crate) fn feed_changes<'a>(key: &'a [u8], body: &'a [u8]) -> impl Iterator<Item = FeedChange<'a>> {
    decode(body).map(move |(Field { name, value }, _)| {
        let op = if value.is_some() { "hset" } else { "hdel" };
        FeedChange { op, key: Some(key), field: Some(name), value, ..EMPTY }
    })
}

pub(crate) fn encode_field(field: &Record, body: &mut Vec<u8>) -> Kind {
    let (name, value) = as_pair(field);
    encode(&Field { name, value: Some(value) }, body);
    Kind::Fields
}

pub(crate) fn cost(body: &[u8], old: Option<&Record>) -> usize {
    let edits = decode::<Field>(body).count();
    let indexed = match fields_or_none(old) {
        Fields::Indexed(table) => table.len(),
        Fields::Packed(_) => 0,
    };
    // The edits copy each leaf at most once, so the size of the hash bounds the copying.
    work::repack(old) + edits * 2 * ELEMENT + (edits * CHANGE).min(indexed * ELEMENT / 4)
}

pub(crate) fn apply(change: &Change, keys: &mut Table, key: Key) -> Undo {
    let mut edits = decode::<Field>(change.body).map(|(field, _)| field);
    let mut table = match fields_or_none(keys.get(key)) {
        Fields::Indexed(table) => table.clone(),
        Fields::Packed(bytes) => {
            let mut list: Vec<Field> = decode(bytes).map(|(field, _)| field).collect();
            while list.len() <= MAX_PACKED_FIELDS
                && let Some(edit) = edits.next()
            {
                edit_list(&mut list, edit);
            }
            if let Some(body) = pack(&list) {
                let new = (!body.is_empty()).then(|| Record::pack(&Change { body: &body, ..*change }));
                return Undo::replace(keys, key, new);
            }
            let mut table = Table::new(keys.hasher());
            list.into_iter().for_each(|field| _ = edit_table(&mut table, field));
            table
        }
    };
    let unshared = edits.map(|edit| edit_table(&mut table, edit)).sum();
    let new = (table.len() > 0).then(|| Record::indexed(change.key, change.expires_at, Collection::Hash(table)));
    Undo::replace_sharing(keys, key, new, unshared)
}

/// An edit replaces a value of another type as if the key were missing.
fn fields_or_none(record: Option<&Record>) -> Fields<'_> {
    if let Some(Value::Hash(fields)) = record.map(Record::value) { fields } else { Fields::NONE }
}

/// Encodes `list`, if it is small enough to stay packed.
fn pack(list: &[Field]) -> Option<Vec<u8>> {
    let bytes: usize = list.iter().map(|field| field.name.len() + field.value.map_or(0, <[u8]>::len)).sum();
    (list.len() <= MAX_PACKED_FIELDS && bytes <= MAX_PACKED_BYTES).then(|| {
        let mut body = Vec::with_capacity(bytes + 5 * list.len());
        list.iter().for_each(|field| encode(field, &mut body));
        body
    })
}

fn edit_list<'a>(list: &mut Vec<Field<'a>>, edit: Field<'a>) {
    match (list.iter().position(|field| field.name == edit.name), edit.value) {
        (Some(at), Some(_)) => list[at] = edit,
        (Some(at), None) => _ = list.remove(at),
        (None, Some(_)) => list.push(edit),
        (None, None) => {}
    }
}

/// Returns the bytes that the table no longer shares with the old version of the hash.
fn edit_table(table: &mut Table, edit: Field) -> usize {
    let record = edit.value.map(|value| Record::pack(&Change::string(edit.name, value, None)));
    let key = table.key(edit.name);
    table.path_memory(key) + table.set(key, record).as_ref().map_or(0, Record::memory)
}

//! The fields of a hash. A small hash is a packed list in order of arrival, rewritten whole by each change. One
//! that outgrows that becomes a table of its own, and stays one.

use crate::effect::{Change, Field, decode, encode};
use crate::record::{Record, Value};
use crate::table::{Hasher, Table};
use crate::work::{ELEMENT, TooMuchWork, Work};

const MAX_PACKED_FIELDS: usize = 128;
const MAX_PACKED_BYTES: usize = 8 << 10;

/// A field's name and its value.
pub(crate) type Pair<'a> = (&'a [u8], &'a [u8]);

#[derive(Clone, Copy)]
pub(crate) enum Fields<'a> {
    Packed(&'a [u8]),
    Large(&'a Table),
}

impl<'a> Fields<'a> {
    pub(crate) const NONE: Self = Self::Packed(&[]);

    pub(crate) fn len(self) -> usize {
        match self {
            Self::Packed(bytes) => packed_pairs(bytes).count(),
            Self::Large(table) => table.len(),
        }
    }

    pub(crate) fn get(self, name: &[u8]) -> Option<&'a [u8]> {
        let pair = match self {
            Self::Packed(bytes) => packed_pairs(bytes).find(|pair| pair.0 == name),
            Self::Large(table) => table.get(table.key(name)).map(as_pair),
        };
        pair.map(|(_, value)| value)
    }

    /// All the fields, if there is `work` left to visit them.
    pub(crate) fn pairs(self, work: &mut Work) -> Result<Box<dyn Iterator<Item = Pair<'a>> + 'a>, TooMuchWork> {
        work.pay(self.len() * ELEMENT)?;
        Ok(match self {
            Self::Packed(bytes) => Box::new(packed_pairs(bytes)),
            Self::Large(table) => Box::new(table.records().map(as_pair)),
        })
    }

    /// The hash that these fields become under `change`, unless no field is left. Adds to `unshared` at least
    /// the bytes of a large hash that the new hash does not share.
    pub(crate) fn edited(self, change: &Change<'a>, hasher: Hasher, unshared: &mut usize) -> Option<Record> {
        let mut edits = decode::<Field>(change.body).map(|(field, _)| field);
        let mut table = match self {
            Self::Large(table) => table.clone(),
            Self::Packed(bytes) => {
                let mut list: Vec<Field> = decode(bytes).map(|(field, _)| field).collect();
                while list.len() <= MAX_PACKED_FIELDS
                    && let Some(edit) = edits.next()
                {
                    edit_list(&mut list, edit);
                }
                if let Some(body) = pack(&list) {
                    return (!body.is_empty()).then(|| Record::pack(&Change { body: &body, ..*change }));
                }
                let mut table = Table::new(hasher);
                list.into_iter().for_each(|field| _ = edit_table(&mut table, field));
                table
            }
        };
        *unshared += edits.map(|edit| edit_table(&mut table, edit)).sum::<usize>();
        (table.len() > 0).then(|| Record::large(change.key, change.expires_at, table))
    }
}

/// Reads a record of a large hash's table.
pub(crate) fn as_pair(field: &Record) -> Pair<'_> {
    let Value::String(value) = field.value() else { unreachable!("a hash holds only strings") };
    (field.key(), value)
}

fn packed_pairs(bytes: &[u8]) -> impl Iterator<Item = Pair<'_>> {
    decode::<Field>(bytes).filter_map(|(field, _)| Some((field.name, field.value?)))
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

/// Returns the bytes that the table stops sharing with a clone.
fn edit_table(table: &mut Table, edit: Field) -> usize {
    let record = edit.value.map(|value| Record::pack(&Change::string(edit.name, value, None)));
    let key = table.key(edit.name);
    table.path_memory(key) + table.set(key, record).as_ref().map_or(0, Record::memory)
}

//! Reading a hash. A small hash is a packed list of fields in insertion order, like Redis's listpack. A hash that
//! outgrows the list becomes a table, and never converts back.

use super::effect::Field;
use crate::effect::decode;
use crate::record::Record;
use crate::table::Table;
use crate::types::Value;
use crate::work::{self, ELEMENT, TooMuchWork, Work};

/// A field's name and its value.
pub(super) type Pair<'a> = (&'a [u8], &'a [u8]);

#[derive(Clone, Copy)]
pub(crate) enum Fields<'a> {
    Packed(&'a [u8]),
    Indexed(&'a Table),
}

impl<'a> Fields<'a> {
    pub(super) const NONE: Self = Self::Packed(&[]);

    pub(super) fn len(self) -> usize {
        match self {
            Self::Packed(bytes) => packed_pairs(bytes).count(),
            Self::Indexed(table) => table.len(),
        }
    }

    pub(super) fn get(self, name: &[u8]) -> Option<&'a [u8]> {
        let pair = match self {
            Self::Packed(bytes) => packed_pairs(bytes).find(|pair| pair.0 == name),
            Self::Indexed(table) => table.get(table.key(name)).map(as_pair),
        };
        pair.map(|(_, value)| value)
    }

    /// Iterates over all fields, paying for them in advance.
    pub(super) fn pairs(self, work: &mut Work) -> Result<Box<dyn Iterator<Item = Pair<'a>> + 'a>, TooMuchWork> {
        work.pay(self.len() * ELEMENT)?;
        Ok(match self {
            Self::Packed(bytes) => Box::new(packed_pairs(bytes)),
            Self::Indexed(table) => Box::new(table.records().map(as_pair)),
        })
    }

    /// The [work] of finding one field, not counting the hashing of its name.
    pub(super) fn search_cost(self) -> usize {
        match self {
            Self::Packed(bytes) => (4 * bytes.len()).min(4 << 10),
            Self::Indexed(_) => work::lookup(&[]),
        }
    }
}

/// The name and value in one record of an indexed hash's table.
pub(super) fn as_pair(field: &Record) -> Pair<'_> {
    let Value::String(value) = field.value() else { unreachable!("a hash holds only strings") };
    (field.key(), value)
}

fn packed_pairs(bytes: &[u8]) -> impl Iterator<Item = Pair<'_>> {
    decode::<Field>(bytes).filter_map(|(field, _)| Some((field.name, field.value?)))
}

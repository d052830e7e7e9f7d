//! Changing a hash or a set. A few edits of a table are made in place, and their undo is the inverse change. Any other
//! change builds a new record, which shares its untouched fields with the old record.

use std::ops::Range;

use arrayvec::ArrayVec;

use super::{FieldTable, Fields, as_pair, packed_pairs};
use crate::buffer::Buffer;
use crate::effect::{Change, Decode, Encode, Kind, decode, encode};
use crate::record::{New, Record};
use crate::types::expiring::Expiries;
use crate::types::{Collection, MAX_EDITS_IN_PLACE, Wanted, is_same_name, pack_spliced, splice};
use crate::undo::{Target, Undo};
use crate::varint;
use crate::work::{self, CHANGE, ELEMENT};

const MAX_PACKED_FIELDS: usize = 128;
const MAX_PACKED_BYTES: usize = 8 << 10;

/// What follows a field's name.
const NOTHING: u8 = 0;
const VALUE: u8 = 1;
const VALUE_AND_EXPIRY: u8 = 2;

/// One field in the body of a change. A field without a value is removed, and has no expiry.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Field<'a> {
    pub name: &'a [u8],
    pub value: Option<&'a [u8]>,
    /// The last Unix millisecond in which the field exists. In the log, only a [`Kind::ExpiringFields`] has any.
    pub expires_at: Option<u64>,
}

impl<'a> Field<'a> {
    pub(crate) fn set(name: &'a [u8], value: &'a [u8]) -> Self {
        Self { name, value: Some(value), expires_at: None }
    }

    pub(crate) fn remove(name: &'a [u8]) -> Self {
        Self { name, value: None, expires_at: None }
    }

    /// Reads a record of a [`FieldTable`].
    pub(super) fn of(record: Record<'a>) -> Self {
        let (name, value) = as_pair(record);
        Self { name, value: Some(value), expires_at: record.expires_at() }
    }

    pub(super) fn is_expired(&self, now_ms: u64) -> bool {
        self.expires_at.is_some_and(|at| at < now_ms)
    }
}

impl Encode for Field<'_> {
    #[inline(always)]
    fn append_to(&self, out: &mut Vec<u8>) {
        varint::put_bytes(self.name, out);
        let Some(value) = self.value else { return out.push(NOTHING) };
        out.push(if self.expires_at.is_some() { VALUE_AND_EXPIRY } else { VALUE });
        varint::put_bytes(value, out);
        if let Some(expires_at) = self.expires_at {
            varint::put(expires_at, out);
        }
    }
}

impl<'a> Decode<'a> for Field<'a> {
    #[inline(always)]
    fn first_of(bytes: &'a [u8]) -> Option<(Self, usize)> {
        // Most names and values have a length of one byte.
        if let [name_len @ 0..0x80, ref rest @ ..] = *bytes
            && let Some((name, &[VALUE, len @ 0..0x80, ref rest @ ..])) = rest.split_at_checked(name_len.into())
        {
            return Some((Self::set(name, rest.get(..len.into())?), 3 + name.len() + usize::from(len)));
        }
        let rest = &mut { bytes };
        let (name, form) = (varint::take_bytes(rest)?, *rest.split_off_first()?);
        let field = match form {
            _ if branches::likely(form == VALUE) => Self::set(name, varint::take_bytes(rest)?),
            NOTHING => Self::remove(name),
            VALUE_AND_EXPIRY => {
                Self { name, value: Some(varint::take_bytes(rest)?), expires_at: Some(varint::take(rest)?) }
            }
            _ => return None,
        };
        Some((field, bytes.len() - rest.len()))
    }
}

pub(crate) fn is_valid(change: &Change) -> bool {
    let is_allowed = |(field, _): &(Field, _)| field.expires_at.is_none() || change.kind == Kind::ExpiringFields;
    decode(change.body).take_while(is_allowed).map(|(_, encoded)| encoded.len()).sum::<usize>() == change.body.len()
}

/// The expiry of the first field of a packed hash to expire, and of the last.
pub(crate) fn expiries(hash: &[u8]) -> (u64, u64) {
    Expiries::among(decode::<Field>(hash).map(|(field, _)| field.expires_at))
}

pub(crate) fn sets_a_field(body: &[u8]) -> bool {
    decode::<Field>(body).any(|(field, _)| field.value.is_some())
}

pub(crate) fn encode_field(field: Record, body: &mut Vec<u8>) {
    encode(&Field::of(field), body);
}

pub(crate) fn cost(body: &[u8], old: Option<Record>) -> usize {
    /// The cost of any change covers this many bytes of edits to a packed map, so they need no counting.
    const SHORT_BYTES: usize = 128;
    let indexed = match Fields::of(old) {
        Fields::Indexed(table) => table.len(),
        Fields::Packed(_) if body.len() <= SHORT_BYTES => return work::repack(old) + 2 * ELEMENT,
        Fields::Packed(_) => 0,
    };
    let edits = decode::<Field>(body).count();
    // The edits copy each index at most once, so the size of the map bounds the copying.
    work::repack(old) + edits * 2 * ELEMENT + (edits * CHANGE).min(indexed * ELEMENT / 4)
}

pub(crate) fn apply(change: &Change, target: Target, encoded: &[u8]) -> Undo {
    let mut edits = decode::<Field>(change.body);
    // An edit replaces a value of another type as if the key were missing.
    let old = target.old().filter(|old| old.kind().of_type() == change.kind.of_type());
    let mut table = match Fields::of(old) {
        Fields::Indexed(table) if is_for_editing_in_place(change.body, table) => return edit_in_place(change, target),
        Fields::Indexed(table) => table.clone(),
        Fields::Packed(bytes) => {
            if change.kind != Kind::ExpiringFields
                && old.is_none_or(|old| old.kind() == change.kind)
                && let Some((run, new)) = as_one_splice(bytes, change.body)
                && bytes.len() - run.len() + new.len() <= MAX_PACKED_BYTES
            {
                if run.len() == bytes.len() {
                    return target.replace((!new.is_empty()).then(|| New::encoded(change, encoded)));
                }
                let mut record = Buffer::new();
                pack_spliced(change, bytes, run, new, &mut record);
                return target.replace(Some(New::encoded(change, &record)));
            }
            let (mut body, mut record) = (Buffer::new(), Buffer::new());
            if edit_packed(bytes, &mut edits, &mut body) {
                let packed = Change { kind: packed_kind(old, change, &body), body: &body, ..*change };
                return target.replace((!body.is_empty()).then(|| New::pack(&packed, &mut record)));
            }
            let mut table = FieldTable::new(target.table.hasher());
            decode::<Field>(&body).for_each(|(field, _)| _ = table.edit(field, |_| ()));
            table
        }
    };
    let (unshared, count) = edits.fold((0, 0), |(bytes, count), (edit, _)| (bytes + table.edit_clone(edit), count + 1));
    let collection = if change.kind == Kind::Set { Collection::Set } else { Collection::Hash };
    let new = (table.len() > 0).then(|| New::indexed(change.key, change.expires_at, collection(table)));
    target.replace_sharing(new, unshared, count)
}

/// The kind of the packed record whose fields are `body`, after `change`.
#[inline]
fn packed_kind(old: Option<Record>, change: &Change, body: &[u8]) -> Kind {
    let may_expire = change.kind == Kind::ExpiringFields || old.is_some_and(|old| old.kind() == Kind::ExpiringFields);
    match may_expire && decode::<Field>(body).any(|(field, _)| field.expires_at.is_some()) {
        true => Kind::ExpiringFields,
        false => change.kind.of_type(),
    }
}

/// Whether the edits are few, and cannot empty the table.
fn is_for_editing_in_place(body: &[u8], table: &FieldTable) -> bool {
    table.len() > MAX_EDITS_IN_PLACE && decode::<Field>(body).nth(MAX_EDITS_IN_PLACE).is_none()
}

fn edit_in_place(change: &Change, target: Target) -> Undo {
    target.edit(change, |collection, inverse| {
        let (Collection::Hash(table) | Collection::Set(table)) = collection else { unreachable!("it has fields") };
        let mut names = ArrayVec::<_, MAX_EDITS_IN_PLACE>::new();
        for (edit, _) in decode::<Field>(change.body) {
            // A name may come twice. Its first edit sees what the inverse must restore.
            let mut save = |old: Field| _ = (!names.contains(&edit.name)).then(|| encode(&old, inverse));
            if table.edit(edit, |old| save(Field::of(old))).is_none() {
                save(Field::remove(edit.name));
            }
            names.push(edit.name);
        }
    })
}

/// Writes to `body` the fields of `old` after the `edits`. Returns whether they are few and small enough to stay packed.
/// If not, some edits may be left.
fn edit_packed<'a, 'e: 'a>(
    old: &'a [u8],
    edits: &mut impl Iterator<Item = (Field<'e>, &'e [u8])>,
    body: &mut Vec<u8>,
) -> bool {
    body.extend_from_slice(old);
    let mut guess = 0;
    for (edit, encoded) in edits {
        let new = if edit.value.is_some() { encoded } else { &[] };
        let (range, others) =
            locate(body, edit.name, guess).map_or_else(|len| (body.len()..body.len(), len), |it| (it, 0));
        guess = range.start + new.len();
        splice(body, range, new);
        // The second limit bounds what each edit may have to shift.
        if (others >= MAX_PACKED_FIELDS && !new.is_empty()) || body.len() > 2 * MAX_PACKED_BYTES {
            return false;
        }
    }
    let bytes = || packed_pairs(body).map(|(name, value)| name.len() + value.len()).sum::<usize>();
    body.len() <= MAX_PACKED_BYTES || bytes() <= MAX_PACKED_BYTES
}

/// The bytes of the packed `fields` that the edits in `body` replace, and what they put there. That is known for one edit, and
/// for edits that only overwrite neighbours in order, as a ping does.
#[inline(always)]
fn as_one_splice<'a>(fields: &[u8], body: &'a [u8]) -> Option<(Range<usize>, &'a [u8])> {
    let mut edits = decode::<Field>(body);
    let (first, encoded) = edits.next()?;
    let (is_alone, new) = (encoded.len() == body.len(), if first.value.is_some() { body } else { &[] });
    let mut run = match locate(fields, first.name, 0) {
        Ok(run) if is_alone || first.value.is_some() => run,
        Err(others) if is_alone && others < MAX_PACKED_FIELDS => fields.len()..fields.len(),
        Ok(_) | Err(_) => return None,
    };
    for (edit, _) in edits {
        let (field, len) = edit.value.and(Field::first_of(&fields[run.end..]))?;
        run.end += is_same_name(field.name, edit.name).then_some(len)?;
    }
    Some((run, new))
}

/// The bytes of the field called `name` among packed `fields`, or else the number of fields.
///
/// The search begins with the field at offset `guess`, because a client usually names its fields in the same order.
#[inline(always)]
pub(super) fn locate(fields: &[u8], name: &[u8], guess: usize) -> Result<Range<usize>, usize> {
    let mut count = 0;
    for Range { mut start, end } in [guess..fields.len(), 0..guess] {
        for (field, encoded) in decode::<Field>(&fields[start..end]) {
            if is_same_name(field.name, name) {
                return Ok(start..start + encoded.len());
            }
            (start, count) = (start + encoded.len(), count + 1);
        }
    }
    Err(count)
}

/// The fields that a change edits.
#[inline]
pub(crate) fn wanted(body: &[u8]) -> impl Iterator<Item = Wanted<'_>> {
    decode::<Field>(body).map(|(field, _)| Wanted::Named(field.name, None))
}

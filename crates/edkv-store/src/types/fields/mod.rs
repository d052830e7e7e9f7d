//! A map from names to values, in no order: what a hash or a set holds. A set's values are empty.
//!
//! A small map is a packed list of fields in insertion order, like Redis's listpack. A map that outgrows the list
//! becomes a table, and never converts back.

pub(crate) mod effect;
mod indexed;

use std::collections::BTreeSet;

use arrayvec::ArrayVec;

use self::effect::{Field, locate};
pub(crate) use self::indexed::FieldTable;
use crate::buffer::Buffer;
use crate::commands::{Call, Result};
use crate::effect::{Change, Kind, decode, encode};
use crate::record::Record;
use crate::scan::Scan;
use crate::table::Table;
use crate::transaction::{Transaction, check_sizes};
use crate::types::{Opened, Value, expiring, is_same_name, of_type};
use crate::work::{self, ELEMENT, Work};

/// A field's name and its value.
pub(super) type Pair<'a> = (&'a [u8], &'a [u8]);

#[derive(Clone, Copy)]
pub(crate) enum Fields<'a> {
    Packed(&'a [u8]),
    Indexed(&'a FieldTable),
}

impl<'a> Fields<'a> {
    /// The fields of a hash or a set. Any other record has none.
    pub(super) fn of(record: Option<Record<'a>>) -> Self {
        let Some(Value::Hash(fields) | Value::Set(fields)) = record.map(Record::value) else {
            return Self::Packed(&[]);
        };
        fields
    }

    pub(super) fn len(self) -> usize {
        match self {
            Self::Packed(bytes) => packed_pairs(bytes).count(),
            Self::Indexed(table) => table.len(),
        }
    }

    pub(super) fn get(self, name: &[u8]) -> Option<&'a [u8]> {
        self.find(name)?.value
    }

    /// The field called `name`, as the edit that would restore it.
    pub(super) fn field(self, name: &'a [u8]) -> Field<'a> {
        self.find(name).unwrap_or(Field::remove(name))
    }

    #[inline(always)]
    fn find(self, name: &[u8]) -> Option<Field<'a>> {
        match self {
            Self::Packed(bytes) => packed(bytes).find(|field| is_same_name(field.name, name)),
            Self::Indexed(table) => table.records().get(table.records().key(name)).map(Field::of),
        }
    }

    /// The names of up to `limit` fields that have expired.
    pub(super) fn expired(self, now_ms: u64, limit: usize) -> Vec<&'a [u8]> {
        match self {
            Self::Packed(bytes) => {
                packed(bytes).filter(|it| it.is_expired(now_ms)).map(|it| it.name).take(limit).collect()
            }
            Self::Indexed(table) => table.expired(now_ms, limit),
        }
    }

    /// Iterates over all fields, paying for them in advance.
    pub(super) fn pairs(self, work: &mut Work) -> Result<Box<dyn Iterator<Item = Pair<'a>> + 'a>> {
        work.pay(self.len() * ELEMENT)?;
        Ok(self.unpaid_pairs())
    }

    /// Iterates over all fields. The caller pays for those that it takes.
    pub(super) fn unpaid_pairs(self) -> Box<dyn Iterator<Item = Pair<'a>> + 'a> {
        match self {
            Self::Packed(bytes) => Box::new(packed_pairs(bytes)),
            Self::Indexed(table) => Box::new(table.records().records().map(as_pair)),
        }
    }

    /// The [work] of finding one field, not counting the hashing of its name.
    pub(super) fn search_cost(self) -> usize {
        match self {
            Self::Packed(bytes) => (4 * bytes.len()).min(4 << 10),
            Self::Indexed(_) => work::lookup(&[]),
        }
    }

    /// Picks random fields. A negative `count` allows repeats.
    pub(super) fn pick(self, count: i64, transaction: &mut Transaction) -> Result<Vec<Pair<'a>>> {
        /// In a smaller map every field is equally likely. That takes a walk over the segments of its table.
        const MIN_UNEVEN: usize = 4096;
        let wanted = count.unsigned_abs() as usize;
        if let Self::Indexed(table) = self
            && table.len() >= wanted.saturating_mul(8)
        {
            let (mut picks, mut picked) = (Vec::new(), BTreeSet::new());
            let pick = if table.len() < MIN_UNEVEN { Table::random_evenly } else { Table::random };
            while picks.len() < wanted {
                transaction.pay(work::CHANGE)?;
                let pair = pick(table.records(), transaction.random()).map(as_pair);
                picks.extend(pair.filter(|(name, _)| count <= 1 || picked.insert(name.as_ptr())));
            }
            return Ok(picks);
        }
        let mut pairs: Vec<_> = self.pairs(transaction.work())?.collect();
        if count < 0 {
            transaction.pay(wanted * ELEMENT)?;
            return Ok((count..0).filter_map(|_| transaction.random().choice(&pairs).copied()).collect());
        }
        let len = pairs.len();
        (0..wanted.min(len)).for_each(|at| pairs.swap(at, transaction.random().usize(at..len)));
        pairs.truncate(wanted);
        Ok(pairs)
    }
}

/// Opens the first key, and pays for one field lookup for each argument.
pub(super) fn open<'k>(call: &mut Call<'k, '_>, kind: Kind) -> Result<Opened<'k>> {
    let opened = Opened::new(call.transaction, call.args[0], kind)?;
    call.transaction.pay(call.args.len() * opened.fields().search_cost())?;
    Ok(opened)
}

/// Sets or removes fields. Returns how many fields were added or removed.
pub(super) fn edit<'a>(
    transaction: &mut Transaction,
    mut opened: Opened,
    edits: impl IntoIterator<Item = Field<'a>>,
) -> Result<usize> {
    let mut body = Buffer::new();
    let (count, has_expiry) = encode_edits(opened.fields(), opened.kind, edits, transaction.work(), &mut body)?;
    if has_expiry {
        opened.allow_expiring_fields();
    }
    opened.write(transaction, &body).map(|()| count)
}

/// [`open`] and [`edit`] with one lookup. No edit may have an expiry, and no field that is named may have expired.
#[inline]
pub(super) fn open_and_edit<'a>(
    call: &mut Call,
    kind: Kind,
    edits: impl IntoIterator<Item = Field<'a>>,
) -> Result<usize> {
    let (key, mut work, mut body) = (call.args[0], *call.transaction.work(), Buffer::new());
    let (left, record) = (work.left(), of_type(call.transaction.get(key)?, kind)?);
    let (old, expires_at) = (Fields::of(record), record.and_then(Record::expires_at));
    let kind = record.map_or(kind, Record::kind);
    work.pay(call.args.len() * old.search_cost())?;
    let (count, _) = encode_edits(old, kind, edits, &mut work, &mut body)?;
    call.transaction.pay(left - work.left())?;
    if !body.is_empty() {
        call.transaction.write(Change { kind, key, expires_at, body: &body })?;
    }
    Ok(count)
}

/// Appends to `body` the edits that would change `old`. Returns how many fields they add or remove, and whether any has an
/// expiry.
#[inline(always)]
fn encode_edits<'a>(
    old: Fields,
    kind: Kind,
    edits: impl IntoIterator<Item = Field<'a>>,
    work: &mut Work,
    body: &mut Vec<u8>,
) -> Result<(usize, bool)> {
    let (mut counted, mut has_expiry, mut guess) = (Names::default(), false, 0);
    for edit in edits {
        has_expiry |= edit.expires_at.is_some();
        work.pay(4 * edit.name.len())?;
        let exists = match old {
            Fields::Packed(bytes) => locate(bytes, edit.name, guess).map(|found| guess = found.end).is_ok(),
            Fields::Indexed(_) => old.get(edit.name).is_some(),
        };
        let adds_or_removes = exists != edit.value.is_some() && counted.insert(edit.name);
        if adds_or_removes || (edit.value.is_some() && kind != Kind::Set) {
            check_sizes(edit.name, edit.value.unwrap_or_default().len())?;
            encode(&edit, body);
        }
    }
    Ok((counted.first.len() + counted.others.len(), has_expiry))
}

/// A set that allocates nothing for its first few names.
#[derive(Default)]
struct Names<'a> {
    first: ArrayVec<&'a [u8], 8>,
    others: BTreeSet<&'a [u8]>,
}

impl<'a> Names<'a> {
    /// Returns whether `name` is new.
    fn insert(&mut self, name: &'a [u8]) -> bool {
        !self.first.iter().any(|other| is_same_name(other, name))
            && (self.first.try_push(name).is_ok() || self.others.insert(name))
    }
}

/// `HSCAN` or `SSCAN`. `flag` is the option that leaves out a hash's values.
pub(super) fn scan(mut call: Call, kind: Kind, flag: Option<&str>) -> Result {
    let cursor = Scan::cursor(call.args[1])?;
    let order = call.transaction.order_for(cursor);
    let opened = open(&mut call, kind)?;
    let (fields, work) = (opened.fields(), call.transaction.work());
    // Valkey does not look at the options if the key is missing.
    let (scan, has_flag) = Scan::of_elements(if opened.exists() { &call.args[2..] } else { &[] }, flag)?;
    let mut found = Vec::new();
    let next = match fields {
        Fields::Indexed(table) => {
            scan.step(table.records(), order, cursor, work, Record::memory, |field| found.push(Field::of(field)))?
        }
        Fields::Packed(bytes) => {
            for field in packed(bytes) {
                work.pay(ELEMENT)?;
                found.extend(scan.matches(field.name, work)?.then_some(field));
            }
            0
        }
    };
    let now_ms = call.transaction.shown_from_ms();
    let expired: Vec<_> = found.extract_if(.., |it| it.is_expired(now_ms)).map(|it| it.name.to_vec()).collect();
    let has_values = kind == Kind::Fields && !has_flag;
    call.out.array(2);
    call.out.bulk(next.to_string());
    call.out.array(if has_values { 2 * found.len() } else { found.len() });
    for field in found {
        call.out.bulk(field.name);
        if has_values {
            call.out.bulk(field.value.unwrap_or_default());
        }
    }
    drop(opened);
    expiring::remove_met(call.transaction, call.args[0], expired.iter().map(Vec::as_slice))
}

/// The name and value in one record of an indexed map's table.
fn as_pair(field: Record<'_>) -> Pair<'_> {
    let Value::String(value) = field.value() else { unreachable!("a field is a string") };
    (field.key(), value)
}

fn packed_pairs(bytes: &[u8]) -> impl Iterator<Item = Pair<'_>> {
    packed(bytes).filter_map(|field| Some((field.name, field.value?)))
}

#[inline(always)]
fn packed(bytes: &[u8]) -> impl Iterator<Item = Field<'_>> {
    decode(bytes).map(|(field, _)| field)
}

//! Changing parts of a long string, without logging the rest.
//!
//! The body of a [`Kind::Patch`] is the string's new length, and then some [`Part`]s. A string grows by zeros.

use crate::buffer::Buffer;
use crate::commands::Result;
use crate::effect::{Change, Kind, decode};
use crate::record::{New, Record};
use crate::table::MAX_PAGED_BYTES;
use crate::transaction::{COPIED_PER_LOGGED, Transaction, check_sizes};
use crate::types::{Value, of_type};
use crate::undo::{Target, Undo};
use crate::{varint, work};

/// An offset, and the new bytes from there on.
pub(super) type Part<'a> = (usize, &'a [u8]);

/// Writes `parts` into the string at `key`, padding with zeros up to them. Returns the new length.
pub(super) fn overwrite(transaction: &mut Transaction, key: &[u8], parts: &[Part]) -> Result<usize> {
    let (may_patch, unlogged) = (transaction.may_patch(key), *transaction.unlogged_copies());
    let record = of_type(transaction.get_to_copy(key)?, Kind::String)?;
    let (old, expires_at) = (string_of(record), record.and_then(Record::expires_at));
    let (len, mut body) = (parts.iter().map(|(at, bytes)| at + bytes.len()).fold(old.len(), usize::max), Buffer::new());
    check_sizes(key, len)?;
    let copied = if len == old.len() || len_in_place(record, len, expires_at).is_some() { 0 } else { len };
    // A patch that outgrows its string's block copies it. Logging the whole string now and then makes up for that.
    let is_due_whole = copied > 0 && unlogged >= COPIED_PER_LOGGED * len;
    let (kind, unlogged) = if may_patch && old.len() > MAX_PAGED_BYTES && !is_due_whole {
        encode_body(len, parts.iter().copied(), &mut body);
        match len == old.len() {
            // Any replica may have to copy the string, because a snapshot shares it.
            true => transaction.pay(2 * len)?,
            false => transaction.count_copy(len),
        }
        (Kind::Patch, unlogged + copied)
    } else {
        append_patched(old, len, parts.iter().copied(), &mut body);
        (Kind::String, unlogged.saturating_sub(COPIED_PER_LOGGED * len))
    };
    transaction.write(Change { kind, key, expires_at, body: &body })?;
    *transaction.unlogged_copies() = unlogged;
    Ok(len)
}

/// Sets `key`, whatever it holds, to `new` with no expiry. Logs only the difference from a long string that is much the same.
pub(super) fn replace(transaction: &mut Transaction, key: &[u8], new: &[u8]) -> Result {
    const PART_BYTES: usize = 64;
    let (mut change, mut body) = (Change::string(key, new, None), Buffer::new());
    if transaction.may_patch(key)
        && new.len() > MAX_PAGED_BYTES
        && let old = string_of(transaction.get(key)?.filter(|old| old.expires_at().is_none()))
        && old.len() == new.len()
    {
        let ((blocks, tail), most) = (new.as_chunks::<PART_BYTES>(), new.len() / PART_BYTES / 4);
        let pairs = (0..).step_by(PART_BYTES).zip(blocks.iter().zip(old.as_chunks().0));
        let changed = pairs.filter(|(_, (new, old))| new != old).map(|(at, (new, _))| (at, &new[..]));
        let mut parts = changed.chain([(new.len() - tail.len(), tail)]);
        encode_body(new.len(), parts.by_ref().take(most), &mut body);
        if parts.next().is_none() {
            // Any replica may have to copy the string, because a snapshot shares it.
            transaction.pay(2 * new.len())?;
            change = Change { kind: Kind::Patch, body: &body, ..change };
        }
    }
    Ok(transaction.write(change)?)
}

pub(crate) fn is_valid(mut body: &[u8]) -> bool {
    let Some(len) = varint::take(&mut body).filter(|&len| len <= edkv_wire::MAX_VALUE_BYTES as u64) else {
        return false;
    };
    let valid = decode::<Part>(body).take_while(|((at, bytes), _)| at.saturating_add(bytes.len()) as u64 <= len);
    valid.map(|(_, encoded)| encoded.len()).sum::<usize>() == body.len()
}

pub(crate) fn cost(change: &Change, old: Option<Record>) -> usize {
    let is_shared = matches!(old, Some(Record::Packed(packed)) if packed.is_shared());
    let (len, _) = decode_body(change.body);
    let growth = len.saturating_sub(string_of(old).len());
    if len_in_place(old, len, change.expires_at).is_some() && !is_shared {
        growth
    } else {
        work::repack(old) + 3 * growth
    }
}

pub(crate) fn apply(change: &Change, target: Target) -> Undo {
    let ((len, parts), record) = (decode_body(change.body), target.old());
    let parts = || decode::<Part>(parts).map(|(part, _)| part);
    let (old, old_expiry, mut inverse) = (string_of(record), record.and_then(Record::expires_at), Buffer::new());
    let (old_len, in_place) = (old.len(), len_in_place(record, len, change.expires_at));
    let is_string = record.is_some_and(|it| it.kind() == Kind::String);
    let overwritten = parts().map(|(at, bytes)| (at, at + bytes.len())).chain([(len, old.len())]);
    let overwritten = overwritten.filter(|&(at, _)| at < old.len()).map(|(at, end)| (at, &old[at..end.min(old.len())]));
    encode_body(old.len(), overwritten, &mut inverse);
    if let Some(record) = in_place.and_then(|len| target.table.large_mut(target.key, len)) {
        if len != old_len {
            let ((header, string), mut length) = (record.split_at_mut(record.len() - len), Buffer::new());
            varint::put(len as u64, &mut length);
            header.rchunks_mut(length.len()).take(1).for_each(|old| old.copy_from_slice(&length));
            // The room may hold the end of a longer string.
            string[old_len.min(len)..].fill(0);
        }
        write_parts(record, len, parts());
    } else {
        let mut record = Buffer::new();
        Change { kind: Kind::String, ..*change }.append_header(len, &mut record);
        append_patched(string_of(target.old()), len, parts(), &mut record);
        let new = Some(New::encoded(change, &record));
        if !is_string {
            return target.replace(new);
        }
        target.table.set(target.key, new, |_| ());
    }
    target.save(|_| Change { expires_at: old_expiry, body: &inverse, ..*change }, Undo::Edited)
}

/// The length that the record `old` has once its string is `len` bytes long, if the string can stay where it is.
fn len_in_place(old: Option<Record>, len: usize, expires_at: Option<u64>) -> Option<usize> {
    let Some(record @ Record::Packed(packed)) = old else { return None };
    let old_len = string_of(old).len();
    let stays = record.kind() == Kind::String
        && record.expires_at() == expires_at
        && varint::len(old_len as u64) == varint::len(len as u64);
    Some(packed.bytes().len() - old_len + len).filter(|&len| stays && packed.has_room_for(len))
}

/// A patch replaces a value of another type as if the key were missing.
fn string_of(record: Option<Record<'_>>) -> &[u8] {
    if let Some(Value::String(value)) = record.map(Record::value) { value } else { &[] }
}

fn encode_body<'a>(len: usize, parts: impl Iterator<Item = Part<'a>>, body: &mut Vec<u8>) {
    varint::put(len as u64, body);
    for (at, bytes) in parts {
        varint::put(at as u64, body);
        varint::put_bytes(bytes, body);
    }
}

/// The new length, and the encoded parts.
fn decode_body(mut body: &[u8]) -> (usize, &[u8]) {
    (varint::take(&mut body).unwrap_or(0) as usize, body)
}

/// Appends to `out` what `old` becomes.
fn append_patched<'a>(old: &[u8], len: usize, parts: impl Iterator<Item = Part<'a>>, out: &mut Vec<u8>) {
    let end = out.len() + len;
    out.reserve_exact(len);
    out.extend_from_slice(&old[..len.min(old.len())]);
    out.resize(end, 0);
    write_parts(out, len, parts);
}

/// The string is the last `len` of `bytes`.
fn write_parts<'a>(bytes: &mut [u8], len: usize, parts: impl Iterator<Item = Part<'a>>) {
    let start = bytes.len() - len;
    parts.for_each(|(at, new)| bytes[start + at..][..new.len()].copy_from_slice(new));
}

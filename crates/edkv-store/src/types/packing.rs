//! Searching and editing the bytes of a packed collection.

use std::ops::Range;

use either::Either;

use crate::effect::Change;

/// The names in a collection tend to differ at their ends, which saves the call that compares them whole.
#[inline(always)]
pub(super) fn is_same_name(one: &[u8], other: &[u8]) -> bool {
    let is_same = || match (one.last_chunk::<4>(), other.last_chunk()) {
        (Some(end), Some(other_end)) if one.len() <= 8 => end == other_end && one[..4] == other[..4],
        (Some(end), Some(other_end)) => end == other_end && one == other,
        _ => one.iter().zip(other).take(3).all(|(one, other)| one == other),
    };
    one.len() == other.len() && is_same()
}

/// Replaces `range` by `new`, as [`Vec::splice`] does a byte at a time.
#[inline]
pub(super) fn splice(bytes: &mut Vec<u8>, range: Range<usize>, new: &[u8]) {
    let (len, end) = (bytes.len(), range.start + new.len());
    if end != range.end {
        bytes.extend_from_slice(new.get(range.len()..).unwrap_or_default());
        bytes.copy_within(range.end..len, end);
        bytes.truncate(len - range.len() + new.len());
    }
    bytes[range.start..end].copy_from_slice(new);
}

/// Writes to the empty `record` a `change` whose body is `old`, with `new` in place of `range`. Returns whether that body has
/// any bytes.
#[inline(always)]
pub(super) fn pack_spliced(change: &Change, old: &[u8], range: Range<usize>, new: &[u8], record: &mut Vec<u8>) -> bool {
    let len = old.len() - range.len() + new.len();
    change.append_header(len, record);
    record.extend_from_slice(&old[..range.start]);
    record.extend_from_slice(new);
    record.extend_from_slice(&old[range.end..]);
    len > 0
}

/// Packed elements can be decoded only forwards.
#[inline]
pub(super) fn reversed_if<T>(is_reversed: bool, elements: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
    if is_reversed { Either::Left(Vec::from_iter(elements).into_iter().rev()) } else { Either::Right(elements) }
}

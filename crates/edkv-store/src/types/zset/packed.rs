//! A small sorted set: one [`Edit`] for each member, in order. A set that outgrows this never converts back.

use super::edit::{Edit, skim};
use crate::effect::{Decode, decode};
use crate::record::NEVER;
use crate::types::{is_same_name, splice};

const MAX_MEMBERS: usize = 128;
/// Expiries do not count, so that giving a member one never converts its set.
const MAX_BYTES: usize = 4 << 10;
/// The most bytes of a member besides a short name and an expiry.
const MEMBER_BYTES: usize = 3 + size_of::<f64>();

/// A member's name, score and expiry.
pub(super) type Entry<'a> = (&'a [u8], f64, Option<u64>);

#[inline(always)]
pub(super) fn entries(set: &[u8]) -> impl Iterator<Item = Entry<'_>> {
    decode::<Edit>(set).filter_map(|(Edit { name, state }, _)| state.map(|(score, expiry)| (name, score, expiry)))
}

/// The member called `name`.
#[inline]
pub(super) fn find<'a>(mut set: &'a [u8], name: &[u8]) -> Option<Entry<'a>> {
    while !set.is_empty()
        && let (other, _, len) = skim(set)
        && !is_same_name(other, name)
    {
        set = &set[len..];
    }
    entries(set).next()
}

/// The number of members, and about their bytes without expiries.
pub(crate) fn size(set: &[u8]) -> (usize, usize) {
    entries(set).fold((0, 0), |(len, bytes), (name, ..)| (len + 1, bytes + MEMBER_BYTES + name.len()))
}

/// What [`edit`] has found on its way.
pub(super) struct Edited {
    /// The member's old score and expiry.
    pub old: Option<(f64, Option<u64>)>,
    /// The earliest expiry in the new set.
    pub earliest: u64,
    /// Whether the set is still small enough to stay packed.
    pub fits: bool,
}

/// Applies `edit`, whose encoding is `encoded`.
pub(super) fn edit(set: &mut Vec<u8>, edit: Edit, encoded: &[u8]) -> Edited {
    // The one pass over the members reads no score. A binary search then reads a few.
    let (mut starts, mut others, mut old_bytes, mut end) = ([0; MAX_MEMBERS], 0, 0..0, 0);
    let mut earliest = edit.state.and_then(|(_, at)| at).unwrap_or(NEVER);
    while end < set.len() {
        let (name, expires_at, len) = skim(&set[end..]);
        if is_same_name(name, edit.name) {
            old_bytes = end..end + len;
        } else {
            (starts[others], others, earliest) = (end as u16, others + 1, earliest.min(expires_at));
        }
        end += len;
    }
    let starts = &starts[..others];
    let old = Edit::first_of(&set[old_bytes.clone()]).and_then(|(member, _)| member.state);
    let place = edit.state.map(|(score, _)| {
        let is_before = |(name, other, _): Entry| other < score || (other == score && name < edit.name);
        let rank = starts.partition_point(|&start| entries(&set[usize::from(start)..]).next().is_some_and(is_before));
        starts.get(rank).map_or(end, |&start| usize::from(start))
    });
    splice(set, old_bytes.clone(), &[]);
    if let Some(place) = place.map(|place| if place < old_bytes.end { place } else { place - old_bytes.len() }) {
        splice(set, place..place, encoded);
    }
    let has_grown = old.is_none() && edit.state.is_some();
    let fits = !has_grown || (starts.len() < MAX_MEMBERS && (set.len() <= MAX_BYTES || size(set).1 <= MAX_BYTES));
    Edited { old, earliest, fits }
}

//! Changing a sorted set. A packed set is rewritten. A larger one is edited in place, and the undo is the inverse change.

use smallvec::SmallVec;

use super::edit::{Edit, LONG};
use super::packed;
use super::value::{Members, SortedSet};
use crate::buffer::Buffer;
use crate::effect::{Change, Kind, decode, encode};
use crate::feed::{EMPTY, FeedChange};
use crate::record::{NEVER, New, Record};
use crate::table::MAX_PAGED_BYTES;
use crate::types::{Collection, ElementWriter, Wanted};
use crate::undo::{Target, Undo};
use crate::varint;
use crate::work::{CHANGE, ELEMENT, repack};

/// The [work](crate::work) of changing one member in both indexes, in the cache and not shared.
pub(super) const EDIT_COST: usize = 4 * ELEMENT;

/// A shorter change has too few members to [fill a leaf](SortedSet::set_many).
const LEAST_BULK_BYTES: usize = 1 << 10;

pub(crate) fn is_valid(change: &Change) -> bool {
    let is_allowed = |mut encoded: &[u8]| {
        change.kind == Kind::ShortMembers || varint::take_bytes(&mut encoded).is_some_and(|_| encoded[0] <= LONG)
    };
    let is_number = |edit: &Edit| edit.state.is_none_or(|(score, _)| !score.is_nan());
    let valid = decode(change.body).take_while(|(edit, encoded)| is_number(edit) && is_allowed(encoded));
    valid.map(|(_, encoded)| encoded.len()).sum::<usize>() == change.body.len()
}

pub(crate) fn sets_a_member(body: &[u8]) -> bool {
    decode::<Edit>(body).any(|(edit, _)| edit.state.is_some())
}

pub(crate) fn feed_changes<'a>(key: &'a [u8], body: &'a [u8]) -> impl Iterator<Item = FeedChange<'a>> {
    decode(body).map(move |(Edit { name, state }, _)| {
        let (op, (score, expires_at)) = (if state.is_some() { "zadd" } else { "zrem" }, state.unzip());
        FeedChange { op, key: Some(key), member: Some(name), score, expires_at: expires_at.flatten(), ..EMPTY }
    })
}

/// Writes the members in the order of their scores, so that whoever loads them only ever adds to the tree's last leaf.
pub(crate) fn writer(set: &SortedSet) -> ElementWriter {
    let mut members = set.by_score.clone().into_members();
    Box::new(move |body| {
        let Some(member) = members.next() else { return false };
        let expires_at = Some(member.expires_at).filter(|&at| at != NEVER);
        encode(&Edit { name: member.name(), state: Some((member.score, expires_at)) }, body);
        true
    })
}

pub(crate) fn cost(body: &[u8], old: Option<Record>) -> usize {
    let edits = decode::<Edit>(body).count();
    let len = if let Members::Indexed(set) = Members::of(old) { set.len() } else { 0 };
    // A snapshot may share the nodes. The edits copy each node at most once, so the size of the set bounds the copying.
    edits * EDIT_COST + (edits * CHANGE * 3 / 2).min(len * ELEMENT / 2) + 8 * body.len() + repack(old)
}

pub(crate) fn apply(change: &Change, target: Target) -> Undo {
    // An edit replaces a value of another type as if the key were missing.
    let old = target.old();
    let Members::Packed(members) = Members::of(old) else { return edit_in_place(change, target) };
    let (mut edits, mut body, mut record) = (decode::<Edit>(change.body), Buffer::new(), Buffer::new());
    let (mut earliest, mut inverse) = (None, None);
    let kind = if old.is_some_and(|old| old.kind() == Kind::ShortMembers) { Kind::ShortMembers } else { change.kind };
    body.extend_from_slice(members);
    let fits = edits.all(|(edit, encoded)| {
        let edited = packed::edit(&mut body, edit, encoded);
        inverse = (encoded.len() == change.body.len()).then_some(Edit { state: edited.old, ..edit });
        earliest = Some(edited.earliest);
        edited.fits
    });
    if fits {
        let earliest = earliest.unwrap_or_else(|| Members::Packed(&body).expiries().0);
        encode(&Change { kind, body: &body, ..*change }, &mut record);
        let (earliest, has_expiry) = (earliest.min(change.expires_at.unwrap_or(NEVER)), change.expires_at.is_some());
        let new = (!body.is_empty()).then_some(New::Packed { bytes: &record, earliest, has_expiry });
        // An undo would hold on to a record of this size, and the new one could not take its place.
        let Some(inverse) = inverse.filter(|_| members.len() > MAX_PAGED_BYTES) else { return target.replace(new) };
        let expires_at = old.and_then(Record::expires_at);
        target.table.set(target.key, new, |_| ());
        body.clear();
        inverse.append_for(kind, &mut body);
        return target.save(|key| Change { kind, key, expires_at, body: &body }, Undo::Edited);
    }
    let mut set = SortedSet::new(target.table.hasher());
    decode::<Edit>(&body).for_each(|(edit, _)| _ = set.set(edit.name, edit.state));
    edits.for_each(|(edit, _)| _ = set.set(edit.name, edit.state));
    target.replace((set.len() > 0).then(|| New::indexed(change.key, change.expires_at, Collection::SortedSet(set))))
}

/// The members that a change edits.
#[inline]
pub(crate) fn wanted(body: &[u8]) -> impl Iterator<Item = Wanted<'_>> {
    decode(body).map(|(Edit { name, state }, _)| Wanted::Named(name, state.map(|(score, _)| score)))
}

fn edit_in_place(change: &Change, target: Target) -> Undo {
    target.edit(change, |collection, inverse| {
        let Collection::SortedSet(set) = collection else { unreachable!("it has members") };
        let mut replaced = SmallVec::<[_; 1]>::new();
        let mut edits = decode::<Edit>(change.body).map(|(edit, _)| edit);
        if change.body.len() >= LEAST_BULK_BYTES {
            set.set_many(&mut edits, |old| replaced.push(old));
        }
        for Edit { name, state } in edits {
            replaced.push(Edit { name, state: set.set(name, state) });
        }
        replaced.iter().rev().for_each(|old| encode(old, inverse));
    })
}

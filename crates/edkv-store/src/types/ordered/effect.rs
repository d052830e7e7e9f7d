//! Changing a list or a stream. A few edits of a tree are made in place, and their undo is the inverse change. Any other
//! change builds a new record, which shares its untouched elements with the old record.

use std::ops::Range;

use super::{Elements, Ordered, SEARCH_COST, sort_key};
use crate::buffer::Buffer;
use crate::effect::{Change, Decode, Encode, Kind, decode, encode};
use crate::record::{New, Record};
use crate::transaction::{Abort, check_sizes};
use crate::types::{Collection, MAX_EDITS_IN_PLACE, Wanted, pack_spliced, splice};
use crate::undo::{Target, Undo};
use crate::varint;
use crate::work::{self, CHANGE, ELEMENT};

const MAX_PACKED_ELEMENTS: usize = 32;
const MAX_PACKED_BYTES: usize = 1 << 10;
/// While no element is longer than this, more edits are made in place: one delivery to a group takes two for each entry.
const SHORT_BYTES: usize = 4 << 10;
const MAX_SHORT_EDITS_IN_PLACE: usize = 32;

/// The codes on disk of the kinds of [`Edit`].
const SET: u8 = 0;
const REMOVE: u8 = 1;
const REMOVE_RANGE: u8 = 2;

/// One item in the body of a [`Kind::List`] or a [`Kind::Stream`].
#[derive(Clone, Copy, Debug)]
pub(crate) enum Edit<'a> {
    Set {
        name: &'a [u8],
        value: &'a [u8],
    },
    Remove(&'a [u8]),
    /// Removes the names from `first` through `last`.
    RemoveRange {
        first: &'a [u8],
        last: &'a [u8],
    },
}

impl<'a> Edit<'a> {
    /// The first and the last name that the edit may replace or remove.
    #[inline(always)]
    fn names(self) -> (&'a [u8], &'a [u8]) {
        match self {
            Self::Set { name, .. } | Self::Remove(name) => (name, name),
            Self::RemoveRange { first, last } => (first, last),
        }
    }
}

impl Encode for Edit<'_> {
    #[inline(always)]
    fn append_to(&self, out: &mut Vec<u8>) {
        let (code, first, second) = match *self {
            Self::Set { name, value } => (SET, name, Some(value)),
            Self::Remove(name) => (REMOVE, name, None),
            Self::RemoveRange { first, last } => (REMOVE_RANGE, first, Some(last)),
        };
        out.push(code);
        varint::put_bytes(first, out);
        second.inspect(|second| varint::put_bytes(second, out));
    }
}

impl<'a> Decode<'a> for Edit<'a> {
    #[inline(always)]
    fn first_of(bytes: &'a [u8]) -> Option<(Self, usize)> {
        let rest = &mut { bytes };
        let (code, name) = (*rest.split_off_first()?, varint::take_bytes(rest)?);
        let edit = match code {
            SET => Self::Set { name, value: varint::take_bytes(rest)? },
            REMOVE => Self::Remove(name),
            REMOVE_RANGE => Self::RemoveRange { first: name, last: varint::take_bytes(rest)? },
            _ => return None,
        };
        Some((edit, bytes.len() - rest.len()))
    }
}

/// The body of a change, as a command builds it.
#[derive(Default)]
pub(crate) struct Edits(pub Buffer);

impl Edits {
    pub(crate) fn set(&mut self, name: &[u8], value: &[u8]) -> Result<(), Abort> {
        check_sizes(name, value.len())?;
        encode(&Edit::Set { name, value }, &mut self.0);
        Ok(())
    }

    pub(crate) fn remove(&mut self, name: &[u8]) {
        encode(&Edit::Remove(name), &mut self.0);
    }

    /// Removes the elements of `all` that have these ranks. The edit is small, however many they are.
    pub(crate) fn remove_ranks(&mut self, all: Ordered, mut ranks: std::ops::Range<usize>) {
        let name = |rank: Option<usize>| all.nth(rank?).map(|(name, _)| name);
        match (name(ranks.next()), name(ranks.next_back())) {
            (Some(first), Some(last)) => encode(&Edit::RemoveRange { first, last }, &mut self.0),
            (Some(only), None) => self.remove(only),
            (None, _) => {}
        }
    }
}

/// Whether `body` can be decoded to its end, and each name and value that it stores `is_sound`.
pub(crate) fn is_valid(body: &[u8], is_sound: fn(&[u8], &[u8]) -> bool) -> bool {
    let valid = decode(body).take_while(|(edit, _)| match *edit {
        Edit::Set { name, value } => is_sound(name, value),
        Edit::Remove(_) | Edit::RemoveRange { .. } => true,
    });
    valid.map(|(_, encoded)| encoded.len()).sum::<usize>() == body.len()
}

pub(crate) fn sets_an_element(body: &[u8]) -> bool {
    decode(body).any(|(edit, _)| matches!(edit, Edit::Set { .. }))
}

pub(crate) fn cost(body: &[u8], old: Option<Record>) -> usize {
    let edits = decode::<Edit>(body).count();
    let len = if let Ordered::Indexed(tree) = Ordered::of(old) { tree.len() } else { 0 };
    // The edits copy each node at most once, so the size of the tree bounds the copying.
    work::repack(old) + edits * SEARCH_COST + (edits * CHANGE / 2).min(len * ELEMENT / 4)
}

pub(crate) fn apply(change: &Change, target: Target) -> Undo {
    let mut edits = decode::<Edit>(change.body);
    // An edit replaces a value of another type as if the key were missing.
    let mut tree = match Ordered::of(target.old().filter(|old| old.kind() == change.kind)) {
        Ordered::Indexed(tree) if is_for_editing_in_place(change.body, tree) => {
            return edit_in_place(change, target);
        }
        Ordered::Indexed(tree) => tree.clone(),
        Ordered::Packed(bytes) => {
            let mut record = Buffer::new();
            match edit_packed(change, bytes, &mut edits, &mut record) {
                Ok(has_elements) => return target.replace(has_elements.then(|| New::encoded(change, &record))),
                Err(tree) => tree,
            }
        }
    };
    let (mut unshared, mut count) = (0, 0);
    for (edit, encoded) in edits {
        let ((first, last), before, mut replaced) = (edit.names(), tree.memory(), 0);
        unshared +=
            tree.shared_memory(sort_key(first)) + if first == last { 0 } else { tree.shared_memory(sort_key(last)) };
        edit_tree(&mut tree, edit, encoded, |old| replaced = old.len());
        unshared += before.saturating_sub(tree.memory()).max(replaced);
        count += 1;
    }
    let (mut body, mut record) = (Buffer::new(), Buffer::new());
    let collection = if change.kind == Kind::List { Collection::List } else { Collection::Stream };
    let new = if tree.len() > MAX_PACKED_ELEMENTS / 4 || tree.data_size() > MAX_PACKED_BYTES / 4 {
        Some(New::indexed(change.key, change.expires_at, collection(tree)))
    } else {
        tree.at(0..tree.len()).for_each(|element| body.extend_from_slice(element));
        (!body.is_empty()).then(|| New::pack(&Change { body: &body, ..*change }, &mut record))
    };
    target.replace_sharing(new, unshared, count)
}

/// Whether the edits are few, have a small inverse, and cannot empty the tree.
#[inline(always)]
fn is_for_editing_in_place(body: &[u8], tree: &Elements) -> bool {
    let (most, mut left) =
        (if tree.longest() <= SHORT_BYTES { MAX_SHORT_EDITS_IN_PLACE } else { MAX_EDITS_IN_PLACE }, tree.len());
    decode::<Edit>(body).enumerate().all(|(place, (edit, _))| {
        left -= usize::from(matches!(edit, Edit::Remove(_)));
        place < most && left > 0 && !matches!(edit, Edit::RemoveRange { .. })
    })
}

fn edit_in_place(change: &Change, target: Target) -> Undo {
    let may_be_undone = target.saved.is_some();
    target.edit(change, |collection, inverse| {
        let (Collection::List(tree) | Collection::Stream(tree)) = collection else { unreachable!("it has a tree") };
        for (edit, encoded) in decode(change.body) {
            let start = inverse.len();
            edit_tree(tree, edit, encoded, |old| inverse.extend_from_slice(if may_be_undone { old } else { &[] }));
            if let Edit::Set { name, .. } = edit
                && may_be_undone
                && inverse.len() == start
            {
                encode(&Edit::Remove(name), inverse);
            }
            // A name may come twice, so the last edit is undone first.
            if start > 0 {
                inverse.rotate_left(start);
            }
        }
    })
}

/// Writes to `record` what the packed `elements` become, and returns whether any are left. If they outgrow that form, returns
/// them as a tree instead, and leaves the later `edits`.
#[inline(always)]
fn edit_packed<'a>(
    change: &Change,
    elements: &[u8],
    edits: &mut impl Iterator<Item = (Edit<'a>, &'a [u8])>,
    record: &mut Vec<u8>,
) -> Result<bool, Elements> {
    if let Some((only, _)) = Edit::first_of(change.body).filter(|&(_, len)| len == change.body.len())
        && let (replaced, new, true) = place_of(elements, only, change.body)
    {
        return Ok(pack_spliced(change, elements, replaced, new, record));
    }
    let mut body = Buffer::new();
    body.extend_from_slice(elements);
    for (edit, encoded) in edits {
        let (replaced, new, fits) = place_of(&body, edit, encoded);
        splice(&mut body, replaced, new);
        if !fits {
            return Err(Elements::of(decode::<Edit>(&body).map(|(_, encoded)| encoded)));
        }
    }
    encode(&Change { body: &body, ..*change }, record);
    Ok(!body.is_empty())
}

/// The bytes of the packed `elements` that `edit` replaces, what it puts there, and whether the result may stay packed.
#[inline(always)]
fn place_of<'a>(elements: &[u8], edit: Edit, encoded: &'a [u8]) -> (Range<usize>, &'a [u8], bool) {
    let ((first, last), is_set) = (edit.names(), matches!(edit, Edit::Set { .. }));
    // A removal stops at its element, and a push compares only the last name.
    let (mut len, mut replaced) = (0, 0..0);
    if is_set {
        let end;
        (end, len) = Ordered::Packed(elements).end(true);
        if end.is_some_and(|(name, _)| name < first) {
            replaced = elements.len()..elements.len();
        }
    }
    for (element, bytes) in decode::<Edit>(&elements[replaced.end..]) {
        let (name, _) = element.names();
        let order = name.cmp(last);
        replaced.end += if order.is_le() { bytes.len() } else { 0 };
        if order.is_ge() {
            break;
        } else if std::ptr::eq(first, last) || name < first {
            replaced.start = replaced.end;
        }
    }
    let (new, len) = (if is_set { encoded } else { &[] }, len + usize::from(replaced.is_empty()));
    let fits = len <= MAX_PACKED_ELEMENTS && elements.len() - replaced.len() + new.len() <= MAX_PACKED_BYTES;
    (replaced, new, fits)
}

/// Shows the element that the edit replaces or removes, unless it removes a range.
#[inline(always)]
fn edit_tree(tree: &mut Elements, edit: Edit, encoded: &[u8], see_old: impl FnOnce(&[u8])) {
    match edit {
        Edit::Set { name, .. } | Edit::Remove(name) => {
            tree.edit(sort_key(name), matches!(edit, Edit::Set { .. }).then_some(encoded), see_old);
        }
        Edit::RemoveRange { first, last } => {
            tree.remove_ranks(tree.rank(sort_key(first))..tree.partition_point(|name| name <= last))
        }
    }
}

/// The elements that a change edits.
#[inline]
pub(crate) fn wanted(body: &[u8]) -> impl Iterator<Item = Wanted<'_>> {
    decode::<Edit>(body).map(|(edit, _)| Wanted::Named(edit.names().0, None))
}

//! The undo of one change, and the [`log`] of the undos of all speculative changes.

mod last_writes;
mod log;
mod queue;

use std::sync::Arc;

pub(crate) use self::last_writes::LastWrites;
pub(crate) use self::log::{Saved, UndoLog};
use crate::buffer::Buffer;
use crate::effect::{Change, encode};
use crate::record::{Kept, New, Record, allocation};
use crate::table::{Key, Table};
use crate::types::Collection;

/// The most bytes of a shared collection that one edit copies, unless its elements are long.
const COPIED_BY_AN_EDIT: usize = 64 << 10;

/// How to roll back one change. The bytes that a variant speaks of have been appended to [`Target::saved`].
pub(crate) enum Undo {
    /// The change had no effect.
    Nothing,
    /// The key did not exist. The bytes are the change that deletes it.
    Created,
    /// The key held a small record, which the bytes are.
    Overwritten,
    /// The key was edited in place. The bytes are the inverse change.
    Edited,
    Held(Box<Held>),
}

/// What an undo needs that is too large to copy.
#[derive(Clone)]
pub(crate) enum Held {
    /// The key held `record`. `bytes` of the record are kept alive only by this undo.
    Record { record: Kept, bytes: usize },
    /// Applying this change restores the key.
    Inverse(Arc<[u8]>),
    /// The shard held this table.
    Table(Table),
}

impl Held {
    /// The bytes that only this undo keeps alive.
    pub(crate) fn memory(&self) -> usize {
        match self {
            Self::Record { bytes, .. } => *bytes,
            Self::Inverse(inverse) => allocation(inverse.len()),
            Self::Table(old) => old.memory(),
        }
    }
}

/// The key that a change applies to. Each method makes the change, and returns its undo.
pub(crate) struct Target<'a> {
    pub table: &'a mut Table,
    pub key: Key<'a>,
    /// Where the bytes of the undo go. `None` if the change will never be undone.
    pub saved: Option<&'a mut Vec<u8>>,
}

impl<'a> Target<'a> {
    /// The target of a change that will never be undone.
    #[inline]
    pub(crate) fn for_good(table: &'a mut Table, key: Key<'a>) -> Self {
        Self { table, key, saved: None }
    }

    #[inline]
    pub(crate) fn old(&self) -> Option<Record<'_>> {
        self.table.get(self.key)
    }

    /// Sets the key to `new`, or deletes it.
    #[inline]
    pub(crate) fn replace(self, new: Option<New>) -> Undo {
        self.set(new, usize::MAX)
    }

    /// [`Self::replace`], compiled once more for the record that is the `encoded` change.
    #[inline(always)]
    pub(crate) fn store(self, change: &Change, encoded: &[u8]) -> Undo {
        /// The arguments are all in registers. Copying a `Target` that has just been written would stall the processor.
        #[inline(never)]
        fn store(table: &mut Table, hash: u64, saved: Option<&mut Vec<u8>>, change: &Change, encoded: &[u8]) -> Undo {
            let key = Key { hash, bytes: change.key };
            Target { table, key, saved }.set(Some(New::encoded(change, encoded)), usize::MAX)
        }
        store(self.table, self.key.hash, self.saved, change, encoded)
    }

    /// Like [`Self::replace`], for a `new` record that shares all but `unshared` bytes of the old record's elements.
    ///
    /// If no undo needs the old record, and it has only what so many `edits` have just copied, it is freed at once. That
    /// takes no longer than the copying, and those copies can be a thousand times as large as the change.
    pub(crate) fn replace_sharing(self, new: Option<New>, unshared: usize, edits: usize) -> Undo {
        let (is_for_good, undo) = (self.saved.is_none(), self.set(new, unshared));
        let is_quick_to_free = matches!(&undo, Undo::Held(old) if old.memory() <= edits * COPIED_BY_AN_EDIT);
        if is_for_good && is_quick_to_free { Undo::Overwritten } else { undo }
    }

    #[inline(always)]
    fn set(mut self, new: Option<New>, unshared: usize) -> Undo {
        let is_delete = new.is_none();
        let undo = self.table.set(
            self.key,
            new,
            #[inline(always)]
            |old| match (old, &mut self.saved) {
                (Record::Packed(_), None) => Undo::Overwritten,
                (Record::Packed(packed), Some(saved)) if old.is_paged() => {
                    saved.extend_from_slice(packed.bytes());
                    Undo::Overwritten
                }
                _ => hold(old.keep(), unshared),
            },
        );
        undo.unwrap_or_else(|| if is_delete { Undo::Nothing } else { self.save(Change::delete, Undo::Created) })
    }

    /// The undo of an edit in place that has been made. `inverse` is given the key.
    pub(crate) fn save<'c>(self, inverse: impl FnOnce(&'a [u8]) -> Change<'c>, undo: Undo) -> Undo {
        if let Some(saved) = self.saved {
            encode(&inverse(self.key.bytes), saved);
        }
        undo
    }

    /// Has `edit` change the key's collection in place, and write the body of the inverse of `change`. A collection that
    /// is left empty is deleted.
    pub(crate) fn edit(self, change: &Change, edit: impl FnOnce(&mut Collection, &mut Vec<u8>)) -> Undo {
        let mut body = Buffer::new();
        let edited = self.table.edit(self.key, |record| {
            edit(&mut record.collection, &mut body);
            (std::mem::replace(&mut record.expires_at, change.expires_at), record.collection.value().len())
        });
        let Some((expires_at, len)) = edited else { return Undo::Nothing };
        if len == 0 {
            self.table.set(self.key, None, |_| ());
        }
        self.save(|_| Change { expires_at, body: &body, ..*change }, Undo::Edited)
    }

    /// Deletes every key.
    pub(crate) fn clear(self) -> Undo {
        Undo::Held(Box::new(Held::Table(std::mem::replace(self.table, Table::of_keys(self.table.hasher())))))
    }
}

#[inline(never)]
fn hold(record: Kept, unshared: usize) -> Undo {
    let old = record.record();
    let bytes = old.memory().min(old.memory_without_elements().saturating_add(unshared));
    Undo::Held(Box::new(Held::Record { record, bytes }))
}

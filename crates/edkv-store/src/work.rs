//! One bound on the work that a store does in one call, and so on how long its caller holds the shard's lock.
//!
//! Work is counted and not timed, so a command is refused on every machine or on none. The unit is about the time to
//! copy one byte. The prices here were measured on tables too large for any cache.
//!
//! A command reaches keys only through its [`Transaction`](crate::Transaction), which charges for every argument, lookup,
//! change and byte of reply. A command pays for itself only if it loops over one value, or computes.

use crate::effect::{Change, Field, Kind, decode};
use crate::fields::Fields;
use crate::record::{Record, Value};
use crate::table::Table;

/// Starting a command.
pub(crate) const COMMAND: usize = 256;
/// Reading one argument.
pub(crate) const ARGUMENT: usize = 128;
/// Visiting one field or key in a walk through a table.
pub(crate) const ELEMENT: usize = 512;
/// One step of matching a pattern.
pub(crate) const COMPARISON: usize = 8;
/// Changing one key or field, or undoing that. If a snapshot or an undo record shares its leaf, the leaf is copied.
pub(crate) const CHANGE: usize = 8 << 10;

/// The work that is left to one command, one `MULTI`, or one step of a longer task.
#[derive(Clone, Copy, Debug)]
pub struct Work {
    left: usize,
    half: usize,
}

/// A command needs more work than is left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "ERR too much work for one command or MULTI; nothing was changed. Read a large hash with HSCAN, scan with a simpler \
     pattern, or use fewer keys at a time"
)]
pub struct TooMuchWork;

impl Work {
    /// What a command or a `MULTI` may do: up to about 20 ms, a tenth of the default lease.
    pub const LIMIT: Self = Self::new(64 << 20);
    /// What a command may do without holding up the commands of other clients: about half a millisecond.
    pub const LIGHT: Self = Self::new(2 << 20);
    /// No limit, for a caller that holds up nobody.
    pub const UNLIMITED: Self = Self::new(usize::MAX);

    /// As much as it takes to copy so many bytes.
    pub const fn new(bytes: usize) -> Self {
        Self { left: bytes, half: bytes / 2 }
    }

    /// Pays for watching `key`: adding the watch, checking it at `EXEC`, or removing it.
    pub fn pay_for_watch(&mut self, key: &[u8]) -> Result<(), TooMuchWork> {
        self.pay(CHANGE + lookup(key) + 32 * key.len())
    }

    /// Whether a scan should end its step, and keep the other half for a key that needs much.
    pub fn should_pause(self) -> bool {
        self.left < self.half
    }

    pub(crate) fn is_spent(self) -> bool {
        self.left == 0
    }

    /// A price that is too high takes all that is left.
    pub(crate) fn pay(&mut self, price: usize) -> Result<(), TooMuchWork> {
        self.left = self.left.saturating_sub(price);
        if self.is_spent() { Err(TooMuchWork) } else { Ok(()) }
    }
}

impl Default for Work {
    fn default() -> Self {
        Self::LIMIT
    }
}

/// The price of hashing `key` and finding it.
pub(crate) fn lookup(key: &[u8]) -> usize {
    1536 + 4 * key.len()
}

/// The price of finding one field, beyond that of its name.
pub(crate) fn search(fields: Fields) -> usize {
    match fields {
        Fields::Packed(bytes) => (4 * bytes.len()).min(4 << 10),
        Fields::Large(_) => lookup(&[]),
    }
}

/// The price of applying `change` to `table`, on the leader or on a follower.
pub(crate) fn change(table: &Table, change: &Change) -> usize {
    let get = |key| table.get(table.key(key));
    let repacking = |record: Option<&Record>| match record {
        Some(Record::Packed(bytes)) => 3 * bytes.len(),
        _ => 0,
    };
    let rewriting = match change.kind {
        Kind::String | Kind::Delete | Kind::Clear => 0,
        Kind::Expiry => repacking(get(change.key)),
        Kind::Copy => repacking(get(change.body)) + lookup(change.body),
        Kind::Fields => {
            let (record, edits) = (get(change.key), decode::<Field>(change.body).count());
            // The edits copy no leaf twice, and a small hash has few leaves.
            let fields = match record.map(Record::value) {
                Some(Value::Hash(Fields::Large(fields))) => fields.len(),
                _ => 0,
            };
            repacking(record) + edits * 2 * ELEMENT + (edits * CHANGE).min(fields * ELEMENT / 4)
        }
    };
    CHANGE + 8 * change.key.len() + 3 * change.body.len() + rewriting
}

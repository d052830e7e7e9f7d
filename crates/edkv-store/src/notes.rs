//! The notes by which `edkv import` and `edkv promote` talk to each other. They are no keys, so no command on keys sees them.
//!
//! Each is stored as [an id](crate::ids) of slot 0 whose reply is its text, so snapshots, splits and failovers need no code for it.

use crate::ids::{FirstReply, Ids, WriteId, from_body};

/// One of a standby's notes. An empty note is the same as none.
#[derive(Clone, Copy, Debug)]
pub enum Note {
    /// The imports that are unfinished.
    Imports,
    /// The request for a cut-over.
    Cutover,
}

impl Note {
    /// The longest text.
    pub const MOST_BYTES: usize = 60 << 10;

    pub(crate) fn id(self) -> WriteId {
        // No user has a name with a space.
        WriteId::new(0, "a standby", &[self as u8], [b""])
    }

    pub(crate) fn text(self, ids: &Ids) -> &[u8] {
        match ids.get(&self.id().name).and_then(|change| from_body(change.body)) {
            Some((_, FirstReply::Written(text))) => text,
            _ => b"",
        }
    }

    pub(crate) fn durable_text(self, ids: &Ids) -> Option<&[u8]> {
        (ids.last_write(&self.id().name) == 0).then(|| self.text(ids))
    }
}

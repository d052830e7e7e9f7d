//! The host's bytes in an entry.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::{Deref, Range};

use serde::{Serialize, Serializer};
use triomphe::Arc;

/// The host's part of an entry. The protocol never looks inside, and a clone copies nothing.
#[derive(Clone)]
pub struct Data {
    /// Entries that arrive together share one, which spares a follower an allocation for each.
    block: Arc<[u8]>,
    range: Range<usize>,
}

impl Data {
    /// Copies `pieces` into one block.
    pub(crate) fn together(pieces: &[&[u8]]) -> impl Iterator<Item = Self> {
        let block = Self::from(pieces.concat().as_slice()).block;
        pieces.iter().scan(0, move |end, piece| {
            let start = std::mem::replace(end, *end + piece.len());
            Some(Self { block: block.clone(), range: start..*end })
        })
    }

    /// Asks for the count that a clone or a drop will change. On a leader it is seldom in this core's cache, and the
    /// waits for a run of entries overlap only if they are asked for first.
    pub(crate) fn prefetch(&self) {
        branches::prefetch_write_data::<_, 0>(self.block.heap_ptr());
    }
}

impl From<Arc<[u8]>> for Data {
    fn from(block: Arc<[u8]>) -> Self {
        Self { range: 0..block.len(), block }
    }
}

impl From<&[u8]> for Data {
    fn from(bytes: &[u8]) -> Self {
        Arc::<[u8]>::from(bytes).into()
    }
}

impl Deref for Data {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.block[self.range.clone()]
    }
}

impl PartialEq for Data {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl Eq for Data {}

impl Hash for Data {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (**self).hash(hasher);
    }
}

impl fmt::Debug for Data {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "\"{}\"", self.escape_ascii())
    }
}

impl Serialize for Data {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

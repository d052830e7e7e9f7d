//! The committed state, written out as chunks. A chunk is encoded like an effect that creates some of the keys.

use std::cell::LazyCell;
use std::sync::Arc;

use crate::effect::{Change, Field, encode};
use crate::fields::as_pair;
use crate::record::Record;
use crate::table::{Reader, Table};

/// A chunk ends with the first string or field that takes it to this size.
const CHUNK_BYTES: usize = 256 << 10;

/// A store's committed state at one moment. It shares its memory with the store, and lets go of it as it is read.
pub struct Snapshot {
    records: LazyCell<Reader, Box<dyn FnOnce() -> Reader + Send>>,
    /// The large hash that the last chunk stopped in, and its remaining fields.
    unfinished: Option<(Record, Reader)>,
    /// Held until the last chunk has been read, so that the store can count its snapshots.
    token: Option<Arc<()>>,
}

impl Snapshot {
    /// `committed` is first called by [`Self::next_chunk`], away from the store's lock.
    pub(crate) fn new(committed: impl FnOnce() -> Table + Send + 'static, token: Arc<()>) -> Self {
        Self { records: LazyCell::new(Box::new(|| committed().into_reader())), unfinished: None, token: Some(token) }
    }

    /// Replaces the contents of `chunk` with about 256 KiB for [`Store::load_chunk`](crate::Store::load_chunk).
    /// Returns false, leaving it empty, when nothing is left.
    pub fn next_chunk(&mut self, chunk: &mut Vec<u8>) -> bool {
        self.next_chunk_of(CHUNK_BYTES, chunk)
    }

    /// The same, with about so many `bytes` if that is fewer.
    pub fn next_chunk_of(&mut self, bytes: usize, chunk: &mut Vec<u8>) -> bool {
        let bytes = bytes.clamp(1, CHUNK_BYTES);
        chunk.clear();
        while chunk.len() < bytes {
            if let Some((hash, mut fields)) = self.unfinished.take() {
                if write_fields(&hash, &mut fields, bytes, chunk) {
                    self.unfinished = Some((hash, fields));
                }
                continue;
            }
            match self.records.next() {
                Some(Record::Packed(bytes)) => chunk.extend_from_slice(bytes),
                Some(record @ Record::Large(hash)) => {
                    self.unfinished = Some((record.clone(), hash.fields.clone().into_reader()));
                }
                None => break,
            }
        }
        self.token.take_if(|_| chunk.is_empty());
        !chunk.is_empty()
    }
}

/// Fills `chunk` with some of the fields of `hash`. Returns false if there were none left.
fn write_fields(hash: &Record, fields: &mut Reader, bytes: usize, chunk: &mut Vec<u8>) -> bool {
    let mut body = Vec::new();
    while chunk.len() + body.len() < bytes
        && let Some(field) = fields.next()
    {
        let (name, value) = as_pair(field);
        encode(&Field { name, value: Some(value) }, &mut body);
    }
    if !body.is_empty() {
        encode(&Change::fields(hash.key(), &body, hash.expires_at()), chunk);
    }
    !body.is_empty()
}

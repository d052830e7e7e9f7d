//! The committed state, written out as chunks. A chunk is encoded like an effect that creates some of the keys.

use std::cell::LazyCell;
use std::sync::Arc;

use crate::effect::{Change, encode};
use crate::feed::FeedSnapshot;
use crate::record::{Indexed, Record};
use crate::table::{Reader, Table};

/// A chunk ends with the first record or element that reaches this size.
const CHUNK_BYTES: usize = 256 << 10;

/// A store's committed state at one moment. A snapshot shares memory with the store, and releases it as it is read.
pub struct Snapshot {
    feed: FeedSnapshot,
    records: LazyCell<Reader, Box<dyn FnOnce() -> Reader + Send>>,
    /// The collection in which the last chunk ended, and its remaining elements.
    unfinished: Option<(Arc<Indexed>, Reader)>,
    /// Held until the last chunk has been read, so that the store can count its snapshots.
    token: Option<Arc<()>>,
}

impl Snapshot {
    /// [`Self::next_chunk`] calls `committed` later, outside the shard's lock.
    pub(crate) fn new(committed: impl FnOnce() -> Table + Send + 'static, feed: FeedSnapshot, token: Arc<()>) -> Self {
        Self {
            feed,
            records: LazyCell::new(Box::new(|| committed().into_reader())),
            unfinished: None,
            token: Some(token),
        }
    }

    /// Leaves out the feed. Its ids mean nothing in another history, so it has no place in a backup.
    pub fn keys_only(self) -> Self {
        Self { feed: FeedSnapshot::default(), ..self }
    }

    /// Replaces the contents of `chunk` with about 256 KiB for [`Store::load_chunk`](crate::Store::load_chunk). At the
    /// end, returns false and leaves `chunk` empty.
    pub fn next_chunk(&mut self, chunk: &mut Vec<u8>) -> bool {
        self.next_chunk_of(CHUNK_BYTES, chunk)
    }

    /// Like [`Self::next_chunk`], for a chunk of about `bytes`, up to twice the usual size.
    pub fn next_chunk_of(&mut self, bytes: usize, chunk: &mut Vec<u8>) -> bool {
        let bytes = bytes.clamp(1, 2 * CHUNK_BYTES);
        chunk.clear();
        while chunk.len() < bytes && self.feed.write_next(bytes - chunk.len(), chunk) {}
        while chunk.len() < bytes {
            if let Some((record, mut elements)) = self.unfinished.take() {
                if write_elements(&record, &mut elements, bytes, chunk) {
                    self.unfinished = Some((record, elements));
                }
                continue;
            }
            match self.records.next() {
                Some(Record::Packed(bytes)) => chunk.extend_from_slice(bytes),
                Some(Record::Indexed(record)) => self.unfinished = Some((record.clone(), record.collection.reader())),
                None => break,
            }
        }
        self.token.take_if(|_| chunk.is_empty());
        !chunk.is_empty()
    }
}

/// Appends the next `elements` of `record` to `chunk` as one change. Returns false if no elements were left.
fn write_elements(record: &Indexed, elements: &mut Reader, bytes: usize, chunk: &mut Vec<u8>) -> bool {
    let (mut body, mut kind) = (Vec::new(), None);
    while chunk.len() + body.len() < bytes
        && let Some(element) = elements.next()
    {
        kind = Some(record.collection.encode_element(element, &mut body));
    }
    let Some(kind) = kind else { return false };
    encode(&Change { kind, key: &record.key, expires_at: record.expires_at, body: &body }, chunk);
    true
}

//! The committed state, written out as chunks. A chunk is encoded like an effect that creates some of the keys.

use std::cell::LazyCell;
use std::sync::Arc;

use edkv_wire::standby::RoleOrder;

use crate::Watched;
use crate::durable_keys::DurableRule;
use crate::effect::{Change, Kind, encode};
use crate::feed::FeedSnapshot;
use crate::record::{Indexed, Record};
use crate::relayed::Header;
use crate::role::LoggedRole;
use crate::table::{Filter, Reader, Table};
use crate::types::ElementWriter;

/// A chunk ends with the first record or element that reaches this size.
const CHUNK_BYTES: usize = 256 << 10;

/// A store's committed state at one moment. A snapshot shares memory with the store, and releases it as it is read.
pub struct Snapshot {
    feed: FeedSnapshot,
    /// The encoded ceiling on ids, decisions about splits, and role.
    settings: Vec<u8>,
    /// Empty once it has been written.
    watched: Watched,
    /// The default once it has been written.
    rule: DurableRule,
    records: LazyCell<Reader, Box<dyn FnOnce() -> Reader + Send>>,
    ids: Option<LazyCell<Reader, Box<dyn FnOnce() -> Reader + Send>>>,
    /// The collection in which the last chunk ended, and its remaining elements.
    unfinished: Option<Unfinished>,
    /// Held until the last chunk has been read, so that the store can count its snapshots.
    token: Option<Arc<()>>,
    /// A standby's staged keys, and the header that goes before each of their chunks.
    staged: Option<Box<(Header, Snapshot)>>,
    /// The snapshots that [follow](Self::followed_by), last first.
    later: Vec<Snapshot>,
}

impl Snapshot {
    /// [`Self::next_chunk`] calls `committed` later, outside the shard's lock.
    pub(crate) fn new(
        committed: impl FnOnce() -> Table + Send + 'static,
        feed: FeedSnapshot,
        settings: Vec<u8>,
        watched: Watched,
        rule: DurableRule,
        token: Arc<()>,
    ) -> Self {
        Self {
            feed,
            settings,
            watched,
            rule,
            records: LazyCell::new(Box::new(|| committed().into_reader())),
            ids: None,
            unfinished: None,
            token: Some(token),
            staged: None,
            later: Vec::new(),
        }
    }

    /// Adds the [ids](crate::ids) that `committed` gives. They follow the keys.
    pub(crate) fn with_ids(self, committed: impl FnOnce() -> Table + Send + 'static) -> Self {
        Self { ids: Some(LazyCell::new(Box::new(|| committed().into_reader()))), ..self }
    }

    /// Leaves out the keys that `filter` does not admit.
    pub(crate) fn admitted_by(mut self, filter: Filter) -> Self {
        self.records.restrict(filter);
        self
    }

    /// Adds what only a standby's shard has: the change that holds its `progress`, and its `staged` keys.
    pub(crate) fn of_a_copy(mut self, progress: &[u8], staged: Option<(Header, Self)>) -> Self {
        self.settings.extend_from_slice(progress);
        // The staged keys may have no chunk.
        staged.iter().for_each(|(header, _)| self.settings.extend(header.to_effect(&[])));
        Self { staged: staged.map(Box::new), ..self }
    }

    /// Adds `order` as the shard's role.
    pub fn with_role(mut self, order: Option<RoleOrder>) -> Self {
        self.settings.extend(LoggedRole(order).to_chunk());
        self
    }

    /// Adds the keys of `other`, which must be of other slots.
    pub fn followed_by(mut self, other: Self) -> Self {
        self.later.insert(0, Self { rule: DurableRule::default(), ..other.keys_only() });
        self
    }

    /// Leaves out the feed, the ceiling on ids, the splits, the role, a standby's progress and the watched slots. They mean
    /// nothing in another history.
    pub fn keys_only(self) -> Self {
        Self { feed: FeedSnapshot::default(), settings: Vec::new(), watched: Watched::default(), staged: None, ..self }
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
        if self.rule.version > 0 {
            std::mem::take(&mut self.rule).with_change(|change| encode(&change, chunk));
        }
        if self.watched != Watched::default() {
            std::mem::take(&mut self.watched).with_change(|change| encode(&change, chunk));
        }
        while chunk.len() < bytes && self.feed.write_next(bytes - chunk.len(), chunk) {}
        chunk.append(&mut self.settings);
        while chunk.len() < bytes {
            if let Some(unfinished) = &mut self.unfinished {
                if !unfinished.write_next(bytes, chunk) {
                    self.unfinished = None;
                }
                continue;
            }
            match self.records.next() {
                Some(Record::Packed(packed)) => {
                    chunk.extend_from_slice(packed.bytes());
                    self.records.append_paged(bytes, chunk);
                }
                Some(Record::Indexed(record)) => self.unfinished = Some(Unfinished::new(record)),
                None => match self.ids.take() {
                    Some(ids) => self.records = ids,
                    None => break,
                },
            }
        }
        if chunk.is_empty()
            && let Some((header, staged)) = self.staged.as_deref_mut()
            && staged.next_chunk_of(bytes, chunk)
        {
            *chunk = header.to_effect(chunk);
        }
        self.token.take_if(|_| chunk.is_empty());
        while chunk.is_empty() && self.later.pop_if(|next| !next.next_chunk_of(bytes, chunk)).is_some() {}
        !chunk.is_empty()
    }
}

/// A collection that is being written. It does not keep the elements that it has passed.
struct Unfinished {
    kind: Kind,
    key: Box<[u8]>,
    expires_at: Option<u64>,
    write_element: ElementWriter,
}

impl Unfinished {
    fn new(Indexed { key, expires_at, collection }: &Indexed) -> Self {
        Self { kind: collection.kind(), key: key.clone(), expires_at: *expires_at, write_element: collection.writer() }
    }

    /// Appends the next elements to `chunk` as one change, until it has `bytes`. Returns false if none were left.
    fn write_next(&mut self, bytes: usize, chunk: &mut Vec<u8>) -> bool {
        let mut body = Vec::new();
        while chunk.len() + body.len() < bytes && (self.write_element)(&mut body) {}
        if !body.is_empty() {
            encode(&Change { kind: self.kind, key: &self.key, expires_at: self.expires_at, body: &body }, chunk);
        }
        !body.is_empty()
    }
}

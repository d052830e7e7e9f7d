//! The ids of writes that are safe to repeat, each with a digest of its request and its first reply.
//!
//! An id is a change of [`Kind::Once`], in the same effect as its write, so a failure keeps or loses the two together. Ids have a
//! table and an undo log of their own, so no command on keys can see or delete one. The change's key is the id's *name*, which
//! is in the write's slot, so splits and backups divide ids as they do keys. A change without a body deletes an expired id.
//!
//! A write that is lost may be applied by its repeat. That must not bring back a value that a client has seen vanish, so until
//! the write commits, its keys are *hidden*: a command that reads one is answered as if that were a durable key.

use std::collections::VecDeque;
use std::hash::Hasher as _;
use std::sync::LazyLock;

use edkv_wire::{SLOTS, slot};
use hashbrown::HashMap;
use siphasher::sip::SipHasher13;
use siphasher::sip128::{self, Hasher128};

use crate::effect::{Change, Kind};
use crate::garbage::Garbage;
use crate::record::{Kept, NEVER, Record, unpack};
use crate::table::{Hasher, Table};
use crate::undo::{Target, Undo, UndoLog};

/// A hash tag of two bytes in braces, and a hash of the user and the id.
const NAME_BYTES: usize = 4 + 16;

/// Which write a request is, and what it asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteId {
    pub(crate) name: [u8; NAME_BYTES],
    pub(crate) digest: [u8; 8],
}

/// The whole reply to a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FirstReply<'a> {
    /// These bytes of RESP.
    Written(&'a [u8]),
    /// An error with this text.
    Failed(&'a str),
}

impl WriteId {
    /// The write that `user` calls `id` in `slot`, and whose request has these `words`. The hashes are part of the format.
    pub fn new(slot: u16, user: &str, id: &[u8], words: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Self {
        fn add(hasher: &mut impl std::hash::Hasher, word: &[u8]) {
            hasher.write(&(word.len() as u64).to_le_bytes());
            hasher.write(word);
        }
        let (mut of_id, mut of_request) = (sip128::SipHasher24::new(), SipHasher13::new());
        [user.as_bytes(), id].into_iter().for_each(|word| add(&mut of_id, word));
        words.into_iter().for_each(|word| add(&mut of_request, word.as_ref()));
        let ([first, second], mut name) = (TAGS[usize::from(slot)], [0; NAME_BYTES]);
        name[..4].copy_from_slice(&[b'{', first, second, b'}']);
        name[4..].copy_from_slice(&of_id.finish128().as_bytes());
        Self { name, digest: of_request.finish().to_le_bytes() }
    }

    /// A body is the digest, 1 for an error or else 0, and the reply.
    pub(crate) fn body(&self, reply: FirstReply) -> Vec<u8> {
        match reply {
            FirstReply::Written(bytes) => [&self.digest[..], &[0], bytes].concat(),
            FirstReply::Failed(text) => [&self.digest[..], &[1], text.as_bytes()].concat(),
        }
    }
}

/// For each slot, the lowest two bytes without a brace that hash to it.
static TAGS: LazyLock<Vec<[u8; 2]>> = LazyLock::new(|| {
    let mut tags = vec![[0; 2]; SLOTS.into()];
    let all = (0..=u16::MAX).rev().map(u16::to_be_bytes);
    all.filter(|tag| !tag.contains(&b'}')).for_each(|tag| tags[usize::from(slot(&tag))] = tag);
    tags
});

/// The digest and the reply in `body`.
pub(crate) fn from_body(body: &[u8]) -> Option<([u8; 8], FirstReply<'_>)> {
    match body.split_first_chunk()? {
        (digest, [0, bytes @ ..]) => Some((*digest, FirstReply::Written(bytes))),
        (digest, [1, text @ ..]) => Some((*digest, FirstReply::Failed(str::from_utf8(text).ok()?))),
        _ => None,
    }
}

pub(crate) fn is_valid(change: &Change) -> bool {
    change.key.len() == NAME_BYTES
        && change.expires_at.map_or(change.body.is_empty(), |_| from_body(change.body).is_some())
}

/// The change that deletes the id `name`.
pub(crate) fn deletion(name: &[u8]) -> Change<'_> {
    Change { kind: Kind::Once, ..Change::delete(name) }
}

/// Applies a change of [`Kind::Once`] to a table of ids.
pub(crate) fn apply(change: &Change, target: Target, encoded: &[u8]) -> Undo {
    if change.body.is_empty() { target.replace(None) } else { target.store(change, encoded) }
}

/// A shard's ids. Every put reads the two numbers, and nothing else.
pub(crate) struct Ids {
    memory: usize,
    /// A lower bound on the deadlines.
    earliest: u64,
    /// `None` until the shard has had an id.
    kept: Option<Box<KeptIds>>,
}

struct KeptIds {
    table: Table,
    undo_log: UndoLog,
    /// By the hash of each hidden key, the entry whose commit ends that.
    hidden: HashMap<u64, u64>,
    /// The same, in the order in which the keys were hidden.
    hidden_in_order: VecDeque<(u64, u64)>,
}

impl Ids {
    pub(crate) const NONE: Self = Self { memory: 0, earliest: NEVER, kept: None };

    #[inline(always)]
    pub(crate) fn memory(&self) -> usize {
        self.memory
    }

    pub(crate) fn len(&self) -> usize {
        self.kept.as_ref().map_or(0, |kept| kept.table.len())
    }

    #[inline(always)]
    pub(crate) fn has_expiry_by(&self, now_ms: u64) -> bool {
        self.earliest < now_ms
    }

    pub(crate) fn next_expiry(&self) -> Option<u64> {
        self.earliest.checked_add(1)
    }

    fn change<T>(&mut self, hasher: Hasher, change: impl FnOnce(&mut KeptIds) -> T) -> T {
        let kept = self.kept.get_or_insert_with(|| {
            let (table, undo_log) = (Table::of_keys(hasher), UndoLog::new());
            Box::new(KeptIds { table, undo_log, hidden: HashMap::new(), hidden_in_order: VecDeque::new() })
        });
        let result = change(kept);
        self.memory = kept.table.memory();
        self.earliest = kept.table.next_expiry().map_or(NEVER, |next| next - 1);
        result
    }

    /// The ids in a table that [`Self::committed`] has given.
    pub(crate) fn of(table: Table) -> Self {
        let mut ids = Self::NONE;
        ids.change(table.hasher(), |kept| kept.table = table);
        ids
    }

    pub(crate) fn into_table(self) -> Option<Table> {
        self.kept.map(|kept| kept.table)
    }

    fn change_if_any<T>(&mut self, change: impl FnOnce(&mut KeptIds) -> T) -> Option<T> {
        let hasher = self.kept.as_ref()?.table.hasher();
        Some(self.change(hasher, change))
    }

    /// The change that has stored the id `name`. An id counts until its deletion is logged.
    pub(crate) fn get(&self, name: &[u8]) -> Option<Change<'_>> {
        let table = &self.kept.as_ref()?.table;
        let Record::Packed(packed) = table.get(table.key(name))? else { unreachable!("an id is no collection") };
        Some(unpack(packed.bytes()))
    }

    /// The last speculative entry that has changed the id `name`, or 0. Only a repeat asks, so this searches.
    pub(crate) fn last_write(&self, name: &[u8]) -> u64 {
        let Some(KeptIds { table, undo_log, .. }) = self.kept.as_deref() else { return 0 };
        let hash = table.key(name).hash;
        undo_log.numbers().rfind(|&step| undo_log.hash_of(step) == hash).map_or(0, |step| undo_log.index_of(step))
    }

    /// Applies a committed change that was not speculative here.
    #[inline(never)]
    pub(crate) fn apply(&mut self, hasher: Hasher, change: &Change, encoded: &[u8]) {
        self.change(hasher, |KeptIds { table, .. }| {
            let key = table.key(change.key);
            apply(change, Target::for_good(table, key), encoded);
        });
    }

    /// Applies a change of the entry that will be `index`.
    #[inline(never)]
    pub(crate) fn speculate(&mut self, hasher: Hasher, index: u64, change: &Change, encoded: &[u8]) {
        self.change(hasher, |KeptIds { table, undo_log, .. }| {
            let key = table.key(change.key);
            undo_log.apply((index, true), table, key, |target| apply(change, target, encoded));
        });
    }

    /// Undoes the newest change, if that is of the entry `from` or a later one. Returns the work done.
    pub(crate) fn undo_last(&mut self, from: u64) -> Option<usize> {
        self.change_if_any(|KeptIds { table, undo_log, .. }| {
            undo_log.numbers().next_back().filter(|&last| undo_log.index_of(last) >= from)?;
            undo_log.undo_last(table)
        })?
    }

    pub(crate) fn drop_speculation(&mut self) {
        while self.undo_last(0).is_some() {}
        self.change_if_any(|kept| (kept.hidden, kept.hidden_in_order) = Default::default());
    }

    pub(crate) fn commit_through(&mut self, through: u64, garbage: &mut Garbage) {
        let Some(KeptIds { undo_log, hidden, hidden_in_order, .. }) = self.kept.as_deref_mut() else { return };
        undo_log.commit_through(through, garbage);
        while let Some((hash, _)) = hidden_in_order.pop_front_if(|(_, until)| *until <= through) {
            if hidden.get(&hash).is_some_and(|&until| until <= through) {
                hidden.remove(&hash);
            }
        }
        if hidden_in_order.is_empty() && hidden_in_order.capacity() > 256 {
            (*hidden, *hidden_in_order) = Default::default();
        }
    }

    /// Hides the key with `hash` until the entry `until` commits. That entry has logged an id.
    pub(crate) fn hide(&mut self, hash: u64, until: u64) {
        let Some(kept) = self.kept.as_deref_mut() else { return };
        let hidden_until = kept.hidden.entry(hash).or_default();
        if until > *hidden_until {
            *hidden_until = until;
            kept.hidden_in_order.push_back((hash, until));
        }
    }

    /// The entry until whose commit the key with `hash` is hidden.
    #[inline]
    pub(crate) fn hidden_until(&self, hash: u64) -> Option<u64> {
        self.kept.as_ref().filter(|kept| !kept.hidden.is_empty())?.hidden.get(&hash).copied()
    }

    pub(crate) fn hide_any_key(&self) -> bool {
        self.kept.as_ref().is_some_and(|kept| !kept.hidden.is_empty())
    }

    /// See [`Table::take_expired`].
    pub(crate) fn take_expired(&mut self, now_ms: u64, limit: usize) -> Vec<Kept> {
        self.change_if_any(|kept| kept.table.take_expired(now_ms, limit)).unwrap_or_default()
    }

    /// Takes out the ids of `slot` and of all later slots. None may be speculative.
    pub(crate) fn split_off(&mut self, slot: u16) -> Self {
        let mut upper = Self::NONE;
        if let Some(table) = self.change_if_any(|kept| kept.table.split_off(slot)) {
            upper.change(table.hasher(), |kept| kept.table = table);
        }
        upper
    }

    /// Captures the committed ids. The returned closure plays back the undo log, and may run on any thread.
    pub(crate) fn committed(&self, hasher: Hasher) -> impl FnOnce() -> Table + Send + use<> {
        let kept = self.kept.as_ref().filter(|_| !mutant::on("snapshot-without-ids"));
        let kept = kept.map(|kept| (kept.undo_log.clone(), kept.table.clone()));
        move || kept.map_or_else(|| Table::of_keys(hasher), |(log, table)| crate::keyspace::play_back(log, table))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_in_its_slot() {
        (0..SLOTS).for_each(|wanted| assert_eq!(slot(&WriteId::new(wanted, "default", b"}{", [b""]).name), wanted));
    }
}

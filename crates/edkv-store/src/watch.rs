//! `WATCH`. All watchers of a key share one token, and the store drops the token when the key is written. Deleting a
//! key leaves the token: the watcher detects that the key no longer exists.
//!
//! A key that has expired counts as absent before its deletion is logged. If the clock then steps back, commands can
//! see that key again, and its watchers could not tell a later delete from the expiry. So such a step breaks the watch.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::effect::{Change, decode};

/// One connection's watch on one key. End it, and each clone, with [`Store::unwatch`](crate::Store::unwatch).
#[derive(Clone, Debug)]
pub struct Watch {
    token: Arc<[u8]>,
    pub(crate) existed: bool,
    /// [`Watches::steps_back`] at the start, if the key had expired and was still stored.
    steps_back: Option<u64>,
}

impl Watch {
    /// The watched key.
    pub fn key(&self) -> &[u8] {
        &self.token
    }
}

#[derive(Default)]
pub(crate) struct Watches {
    /// The tokens of the keys that are watched and have not been written since.
    tokens: BTreeSet<Arc<[u8]>>,
    /// The latest deadline of a key that had expired, and was still stored, when a watch on it began.
    hidden_until: Option<u64>,
    /// How often a command has run at or before `hidden_until`.
    steps_back: u64,
}

impl Watches {
    /// `deadline` is the last millisecond of the key's life, if the key is stored.
    pub(crate) fn add(&mut self, key: &[u8], deadline: Option<u64>, now_ms: u64) -> Watch {
        let passed = deadline.filter(|&deadline| deadline < now_ms);
        self.hidden_until = self.hidden_until.max(passed);
        let token = self.tokens.get(key).cloned().unwrap_or_else(|| key.into());
        self.tokens.insert(token.clone());
        Watch { token, existed: deadline.is_some() && passed.is_none(), steps_back: passed.map(|_| self.steps_back) }
    }

    /// Call this with the time of every command.
    #[inline]
    pub(crate) fn note_time(&mut self, now_ms: u64) {
        if self.hidden_until.take_if(|until| now_ms <= *until).is_some() {
            self.steps_back += 1;
        }
    }

    /// Whether the key has not been written, and has not come back from an expiry.
    pub(crate) fn is_unbroken(&self, watch: &Watch) -> bool {
        self.is_unwritten(watch) && watch.steps_back.is_none_or(|then| then == self.steps_back)
    }

    pub(crate) fn remove(&mut self, watch: Watch) {
        // The set holds one reference, and `watch` holds the other.
        if self.is_unwritten(&watch) && Arc::strong_count(&watch.token) == 2 {
            self.tokens.remove(watch.key());
        }
    }

    fn is_unwritten(&self, watch: &Watch) -> bool {
        self.tokens.get(watch.key()).is_some_and(|token| Arc::ptr_eq(token, &watch.token))
    }

    #[inline(always)]
    pub(crate) fn invalidate(&mut self, effect: &[u8]) {
        if !self.tokens.is_empty() {
            self.invalidate_keys_of(effect);
        }
    }

    fn invalidate_keys_of(&mut self, effect: &[u8]) {
        for (change, _) in decode::<Change>(effect) {
            if change.kind.writes_key() {
                self.tokens.remove(change.key);
            }
        }
    }
}

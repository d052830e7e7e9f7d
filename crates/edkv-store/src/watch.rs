//! `WATCH`. All watchers of a key share one token, and the store drops the token when the key is written. Deleting a
//! key leaves the token: the watcher detects that the key no longer exists.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::effect::{Change, Kind, decode};

/// One connection's watch on one key. End it with [`Store::unwatch`](crate::Store::unwatch).
#[derive(Debug)]
pub struct Watch {
    token: Arc<[u8]>,
    pub(crate) existed: bool,
}

impl Watch {
    /// The watched key.
    pub fn key(&self) -> &[u8] {
        &self.token
    }
}

/// The tokens of the keys that are watched and have not been written since.
#[derive(Default)]
pub(crate) struct Watches(BTreeSet<Arc<[u8]>>);

impl Watches {
    pub(crate) fn add(&mut self, key: &[u8], existed: bool) -> Watch {
        let token = self.0.get(key).cloned().unwrap_or_else(|| key.into());
        self.0.insert(token.clone());
        Watch { token, existed }
    }

    pub(crate) fn remove(&mut self, watch: Watch) {
        // The set holds one reference, and `watch` holds the other.
        if self.is_unwritten(&watch) && Arc::strong_count(&watch.token) == 2 {
            self.0.remove(watch.key());
        }
    }

    pub(crate) fn is_unwritten(&self, watch: &Watch) -> bool {
        self.0.get(watch.key()).is_some_and(|token| Arc::ptr_eq(token, &watch.token))
    }

    pub(crate) fn invalidate(&mut self, effect: &[u8]) {
        if self.0.is_empty() {
            return;
        }
        for (change, _) in decode::<Change>(effect) {
            if !matches!(change.kind, Kind::Delete | Kind::Clear | Kind::Feed) {
                self.0.remove(change.key);
            }
        }
    }
}

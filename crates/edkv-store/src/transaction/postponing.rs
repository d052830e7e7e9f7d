//! Moving the deadlines that an earlier entry has set, for a leader that finds that its clock was behind.

use std::collections::BTreeMap;

use super::Transaction;
use crate::commands::{Error, Result};
use crate::effect::{Change, Effect, Kind, decode};
use crate::record::Record;
use crate::types::{hash, zset};

/// Takes the deadline that an entry has set, and the one that is in force. Gives the new one, if there is to be any.
pub(crate) type Later<'a> = &'a dyn Fn(Option<u64>, Option<u64>) -> Option<u64>;

/// Whether `effect` may give a deadline to a key, a member or a field.
pub fn may_set_deadline(effect: &[u8]) -> bool {
    decode::<Change>(effect)
        .any(|(it, _)| it.expires_at.is_some() || may_have_elements(it.kind) || it.kind == Kind::Copy)
}

fn may_have_elements(kind: Kind) -> bool {
    matches!(kind, Kind::Members | Kind::ShortMembers | Kind::ExpiringFields)
}

/// The changes of members and fields that later `effects` have copied or renamed, each under its new key. The number is that of the
/// effect which made the change.
pub fn copied_elements<'a>(effects: impl Iterator<Item = &'a [u8]>) -> Vec<(usize, Effect)> {
    let mut by_key = BTreeMap::<&[u8], Vec<(usize, Change)>>::new();
    for (number, effect) in effects.enumerate() {
        for (change, _) in decode::<Change>(effect) {
            if change.kind == Kind::Copy {
                by_key.insert(change.key, by_key.get(change.body).cloned().unwrap_or_default());
            } else if change.kind == Kind::Delete {
                by_key.remove(change.key);
            } else if may_have_elements(change.kind) {
                by_key.entry(change.key).or_default().push((number, change));
            }
        }
    }
    let all = by_key.into_iter().flat_map(|(key, changes)| changes.into_iter().map(move |it| (key, it)));
    let copied = all.filter(|(key, (_, change))| change.key != *key);
    copied.map(|(key, (number, change))| (number, Change { key, expires_at: None, ..change }.to_shared())).collect()
}

impl Transaction<'_> {
    /// See [`Store::postpone`](crate::Store::postpone).
    pub(crate) fn postpone(&mut self, effect: &[u8], (added_ms, wanted_ms): (u64, u64)) {
        let after = |at: u64, ms: u64| at.saturating_add(ms).min(i64::MAX as u64);
        let later = |set: Option<u64>, in_force: Option<u64>| {
            set.filter(|&at| in_force == Some(after(at, added_ms))).map(|at| after(at, wanted_ms))
        };
        for (change, _) in decode::<Change>(effect) {
            // Any other error means that the key has been given another type since.
            if let Err(Error::Aborted(abort)) = self.postpone_change(change, &later) {
                self.abort = Some(abort);
                return;
            }
        }
    }

    fn postpone_change(&mut self, change: Change, later: Later) -> Result {
        let Change { kind, key, expires_at, body } = change;
        if kind == Kind::Once {
            return Ok(self.postpone_id(&change, later)?);
        }
        if let Some(at) = later(expires_at, self.get(key)?.and_then(Record::expires_at)) {
            self.write(Change::expiry(key, Some(at)))?;
        }
        if matches!(kind, Kind::Members | Kind::ShortMembers) {
            zset::postpone_members(self, key, body, later)?;
        } else if kind == Kind::ExpiringFields {
            hash::postpone_fields(self, key, body, later)?;
        }
        Ok(())
    }
}

//! Applying changes that were never speculative here: a follower's entries, and the chunks of a snapshot.

use smallvec::SmallVec;

use super::{CommitError, Store};
use crate::effect::{Change, DecodeError, Kind, decode, decode_checked};
use crate::garbage::Garbage;
use crate::record::unpack;
use crate::table::prefetch::{BATCH_KEYS, Prefetch, fetch, prefetch_all};
use crate::table::{Key, Replaced, Run, Table};
use crate::types::prefetch_edits;
use crate::undo::{Target, Undo};
use crate::work::Work;

/// How far ahead the effects are prefetched. They lie in runs, which have left the cache while they awaited their commit.
const AHEAD_BYTES: usize = 1 << 10;

/// A change about to be applied. It is decoded and hashed once, for both the prefetch and the write.
struct Decoded<'a> {
    change: Change<'a>,
    hash: u64,
    encoded: &'a [u8],
    /// The index of its entry.
    index: u64,
}

impl<'a> Decoded<'a> {
    /// A change in a snapshot, which has been validated.
    #[inline(always)]
    fn of_snapshot(hash: u64, encoded: &'a [u8]) -> Self {
        Self { change: unpack(encoded), hash, encoded, index: 0 }
    }

    #[inline(always)]
    fn key(&self) -> Key<'a> {
        Key { hash: self.hash, bytes: self.change.key }
    }

    #[inline(always)]
    fn apply(&self, table: &mut Table) -> Undo {
        self.change.apply(Target::for_good(table, self.key()), self.encoded)
    }
}

/// A change in a snapshot, and the hash of its key. Decoding the change again costs less than keeping its parts.
type Hashed<'a> = (u64, &'a [u8]);

impl Store {
    /// Applies [validated](crate::validate) effects that were not speculative here, much faster than one at a time. Stops
    /// when `work` is spent, and returns the index of the first effect not applied. Unlimited work frees old values as it goes.
    pub fn commit_all<'a>(
        &mut self,
        effects: impl Iterator<Item = (u64, &'a [u8])> + Clone,
        work: &mut Work,
    ) -> Result<(Garbage, Option<u64>), CommitError> {
        let (mut garbage, mut rest, mut has_setting) = (Garbage::default(), effects.clone(), false);
        if let Some(oldest) = self.keyspace.oldest_speculation()
            && let Some((index, _)) = rest.next()
        {
            return Err(CommitError::OutOfOrder { index, oldest });
        }
        effects.clone().next().inspect(|(_, first)| fetch(first.as_ptr(), AHEAD_BYTES));
        // Bounded by the work that a leader allows one command.
        let mut changes = SmallVec::<[_; BATCH_KEYS]>::new();
        let first_left = loop {
            while changes.len() < BATCH_KEYS
                && let Some((index, effect)) = rest.next()
            {
                fetch_ahead_of(effect);
                has_setting |= Kind::is_setting(effect);
                for (change, encoded) in decode::<Change>(effect) {
                    self.version = self.version.max(change.kind.version());
                    let hash = self.keyspace.table.key(change.key).hash;
                    self.keyspace.table.prefetch_first_node(hash);
                    changes.push(Decoded { change, hash, encoded, index });
                }
            }
            let first_left = self.apply(&changes, work, &mut garbage);
            if first_left.is_some() || changes.len() < BATCH_KEYS {
                break first_left;
            }
            changes.clear();
        };
        if has_setting || self.feed.is_on() {
            for (index, effect) in effects.take_while(|&(index, _)| Some(index) != first_left) {
                self.feed.commit(index, effect, &mut garbage);
                self.ceiling.commit(effect);
            }
        }
        Ok((garbage, first_left))
    }

    /// Applies the changes of whole entries. Stops before the first entry for which no `work` is left, and returns that
    /// entry's index.
    fn apply(&mut self, changes: &[Decoded], work: &mut Work, garbage: &mut Garbage) -> Option<u64> {
        let mut entry = None;
        for batch in changes.chunks(BATCH_KEYS) {
            prefetch(&self.keyspace.table, batch.iter());
            for decoded @ Decoded { change, encoded, index, .. } in batch {
                // Never stop inside an entry. The leader has already bounded each entry's work.
                if work.is_spent() && entry != Some(*index) {
                    return Some(*index);
                }
                entry = Some(*index);
                let table = &mut self.keyspace.table;
                _ = work.pay(change.cost(table, decoded.key()));
                if let Undo::Held(old) = decoded.apply(table) {
                    garbage.keep_if_large(*old, work);
                }
                self.watches.invalidate(encoded);
                self.watched_slots.apply(change);
                self.durable_keys.apply(change);
                if change.kind == Kind::Once {
                    self.keyspace.ids.apply(self.keyspace.table.hasher(), change, encoded);
                } else if change.kind.is_of_standbys() {
                    self.apply_role_or_relayed(change, work, garbage);
                }
            }
        }
        None
    }

    /// Applies all the `changes` in a standby's batch, and then charges `work` for them.
    pub(super) fn apply_nested(&mut self, changes: &[u8], work: &mut Work, garbage: &mut Garbage) {
        let table = &self.keyspace.table;
        let changes = Vec::from_iter(decode::<Change>(changes).map(|(change, encoded)| Decoded {
            change,
            hash: table.key(change.key).hash,
            encoded,
            index: 0,
        }));
        garbage.is_capped = true;
        work.pay_afterwards(|ample| _ = self.apply(&changes, ample, garbage));
        changes.iter().filter(|it| it.change.kind == Kind::Ceiling).for_each(|it| self.ceiling.load(it.change.body));
    }

    /// Loads one chunk of a snapshot. The store must hold nothing but earlier chunks. Without a feed, any order will do.
    pub fn load_chunk(&mut self, chunk: &[u8]) -> Result<(), DecodeError> {
        self.load_all_but_keys(chunk).map(|changes| load(&mut self.keyspace.table, &changes, None))
    }

    /// Like [`Self::load_chunk`], for a base. Leaves out the keys that its increment replaces. Fails if the chunk copies a
    /// key, which a snapshot never does, since that may be one of those.
    pub fn load_chunk_of_base(&mut self, chunk: &[u8], replaced: &mut Replaced) -> Result<(), DecodeError> {
        let changes = self.load_all_but_keys(chunk)?;
        if changes.iter().any(|(_, encoded)| matches!(unpack(encoded).kind, Kind::Copy | Kind::Clear)) {
            return Err(DecodeError::Malformed);
        }
        let replaced = Some(replaced).filter(|it| it.suits(&self.keyspace.table));
        load(&mut self.keyspace.table, &changes, replaced);
        Ok(())
    }

    /// Returns the changes that are left for the table.
    fn load_all_but_keys<'a>(&mut self, chunk: &'a [u8]) -> Result<Vec<Hashed<'a>>, DecodeError> {
        let (table, mut changes, mut has_only_strings) = (&self.keyspace.table, Vec::new(), true);
        decode_checked(chunk, |change, encoded| {
            has_only_strings &= change.kind == Kind::String;
            changes.push((table.key(change.key).hash, encoded));
        })?;
        if has_only_strings {
            self.version = self.version.max(Kind::String.version());
        } else {
            changes.retain(|(_, encoded)| self.load_unless_of_a_key(&unpack(encoded), encoded));
        }
        self.ceiling.is_loaded |= !changes.is_empty();
        Ok(changes)
    }

    /// Returns whether the change is left for the table.
    fn load_unless_of_a_key(&mut self, change: &Change, encoded: &[u8]) -> bool {
        self.version = self.version.max(change.kind.version());
        self.watched_slots.apply(change);
        self.durable_keys.apply(change);
        if change.kind == Kind::Feed {
            self.feed.load(change.body, &mut Garbage::default());
        } else if change.kind == Kind::Ceiling {
            self.ceiling.load(change.body);
        } else if change.kind == Kind::Role {
            self.role.apply(change);
        } else if change.kind == Kind::Once {
            self.keyspace.ids.apply(self.keyspace.table.hasher(), change, encoded);
        } else if change.kind.is_of_standbys() {
            self.load_relayed(change);
        } else if change.kind == Kind::Split {
            crate::Decision::from_body(change.body).into_iter().for_each(|it| self.splits.note(it));
        } else {
            return true;
        }
        false
    }
}

/// A loop over a short effect's own length would be mispredicted whenever that length changes.
#[inline(always)]
fn fetch_ahead_of(effect: &[u8]) {
    const SHORT_BYTES: usize = 256;
    let ahead = effect.as_ptr().wrapping_add(AHEAD_BYTES);
    fetch(ahead, SHORT_BYTES);
    if effect.len() > SHORT_BYTES {
        fetch(ahead.wrapping_add(SHORT_BYTES), effect.len().min(AHEAD_BYTES) - SHORT_BYTES);
    }
}

fn load(table: &mut Table, changes: &[Hashed], mut replaced: Option<&mut Replaced>) {
    let apply = |table: &mut Table, &(hash, encoded): &Hashed| _ = Decoded::of_snapshot(hash, encoded).apply(table);
    let mut wanted = Vec::new();
    for run in Run::all_of(changes.iter().map(|&(hash, _)| hash)) {
        let mut changes = &changes[run.keys.clone()];
        if let Some(replaced) = &mut replaced {
            wanted.clear();
            wanted.extend(changes.iter().filter(|(hash, encoded)| !replaced.leaves_out(*hash, encoded.len())));
            changes = &wanted;
        }
        let Some((first, rest)) = changes.split_first() else { continue };
        match &mut replaced {
            Some(replaced) => replaced.begin(&run, changes.len(), table, first.0, |table| apply(table, first)),
            None => _ = run.begin(table, 0, first.0, |table| apply(table, first)),
        }
        if run.is_scattered() {
            for batch in rest.chunks(BATCH_KEYS) {
                let batch = Vec::from_iter(batch.iter().map(|&(hash, encoded)| Decoded::of_snapshot(hash, encoded)));
                prefetch(table, batch.iter());
                batch.iter().for_each(|decoded| _ = decoded.apply(table));
            }
        } else {
            rest.iter().for_each(|change| apply(table, change));
        }
    }
}

#[inline(never)]
fn prefetch<'a>(table: &Table, batch: impl Iterator<Item = &'a Decoded<'a>> + Clone) {
    prefetch_all(table, batch.clone().map(|it| Prefetch::from(it.hash).for_record(it.encoded.len())));
    let mut edits = batch.filter(|it| it.change.kind.edits_elements()).peekable();
    if edits.peek().is_some() {
        prefetch_edits(table, edits.map(|it| (&it.change, it.hash)));
    }
}

//! The front door.

use std::sync::Arc;

use edkv_wire::resp::Writer;
use smallvec::SmallVec;

use crate::commands::Spec;
use crate::effect::{Change, Effect, Malformed, decode, decode_checked, validate};
use crate::garbage::Garbage;
use crate::keyspace::{Keyspace, apply};
use crate::prefetch::{HEAD, PREFETCH_KEYS, Prefetch, WHOLE, fetch_shared, prefetch_keys};
use crate::scan::Scan;
use crate::snapshot::Snapshot;
use crate::table::{Hasher, Key};
use crate::transaction::{Context, NeedsWindow, Outcome, Transaction, Workspace};
use crate::watch::{Watch, Watches};
use crate::work::{self, TooMuchWork, Work};

/// One replica's copy of one shard's keys.
pub struct Store {
    keyspace: Keyspace,
    watches: Watches,
    workspace: Workspace,
    /// Every unfinished [`Snapshot`] holds a clone.
    snapshots: Arc<()>,
}

/// A change that is about to be applied. Decoding it and hashing its key once serve for both the prefetch and the write.
struct Decoded<'a> {
    change: Change<'a>,
    key: Key<'a>,
    encoded: &'a [u8],
    /// The entry whose first change this is, with its index.
    begins: Option<(u64, &'a Effect)>,
}

/// Why a committed entry could not be applied. It changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommitError {
    /// The entry is not an effect.
    #[error(transparent)]
    Malformed(#[from] Malformed),
    /// The caller skipped an entry, or did not drop speculation on stepping down.
    #[error("entry {index} committed, but the oldest speculative entry is {oldest}")]
    OutOfOrder {
        /// The entry that committed.
        index: u64,
        /// The entry that had to commit next.
        oldest: u64,
    },
}

impl Store {
    /// An empty store. Keep `seed` from clients: it is what stops them choosing keys that collide. Replicas need
    /// not share it. Given the same seed and the same calls, a store always does the same.
    pub fn new(seed: u64) -> Self {
        let hasher = Hasher { seed };
        // Clients see the random choices, so those must not lead back to the seed.
        let workspace = Workspace::new(hasher.hash(b"random choices"));
        Self { keyspace: Keyspace::new(hasher), watches: Watches::default(), workspace, snapshots: Arc::default() }
    }

    /// Runs one command, speculatively, and writes its reply to `out`. `args[0]` is the command's name, and is not
    /// looked at. Even a read may have an effect: it deletes a key that it finds expired.
    pub fn execute(
        &mut self,
        spec: &Spec,
        args: &[&[u8]],
        context: Context,
        out: &mut Writer,
    ) -> Result<Outcome, NeedsWindow> {
        self.execute_all(context, out, |transaction, out| transaction.run(spec, args, out))
    }

    /// Runs all that `commands` asks for as one log entry: this is `EXEC`.
    ///
    /// `commands` writes the array's header, and may write replies of its own between those of
    /// [`Transaction::run`]. If a limit on size or memory is met, nothing changes, and *one* error takes the place
    /// of everything that it wrote.
    pub fn execute_all(
        &mut self,
        context: Context,
        out: &mut Writer,
        commands: impl FnOnce(&mut Transaction, &mut Writer),
    ) -> Result<Outcome, NeedsWindow> {
        let mut transaction = Transaction::new(&mut self.keyspace, &mut self.workspace, context, out);
        commands(&mut transaction, out);
        let outcome = transaction.finish(out)?;
        if let Some(effect) = &outcome.effect {
            self.watches.notice(effect);
        }
        Ok(outcome)
    }

    /// Deletes every key, speculatively: this shard's part of `FLUSHALL`.
    pub fn clear(&mut self, context: Context) -> Result<Outcome, NeedsWindow> {
        self.execute_all(context, &mut Writer::default(), |transaction, _| transaction.clear())
    }

    /// The Unix millisecond from which [`Self::expire`] may have work. It can be early, but is never late.
    pub fn next_expiry(&self) -> Option<u64> {
        self.keyspace.table.next_expiry()
    }

    /// Deletes up to `budget` expired keys, speculatively. A budget of 64 takes some tens of microseconds. There
    /// is more to do, whatever this returns, for as long as [`Self::next_expiry`] is not in the future.
    pub fn expire(&mut self, context: Context, budget: usize) -> Option<Effect> {
        self.execute_all(context, &mut Writer::default(), |transaction, _| transaction.expire(budget)).ok()?.effect
    }

    /// Takes the next committed effect. One that this store holds speculatively becomes permanent, and any other
    /// is applied. Indexes may have gaps, for the log's other kinds of entry.
    pub fn commit(&mut self, index: u64, effect: &Effect) -> Result<Garbage, CommitError> {
        Ok(self.commit_all([(index, effect)].into_iter(), &mut { Work::UNLIMITED })?.0)
    }

    /// The same for several, which is much faster than one at a time. Once `work` is spent it applies no more, and
    /// returns the index of the first that is left. Making speculation permanent is free.
    pub fn commit_all<'a>(
        &mut self,
        mut effects: impl Iterator<Item = (u64, &'a Effect)> + Clone,
        work: &mut Work,
    ) -> Result<(Garbage, Option<u64>), CommitError> {
        let mut garbage = Garbage::default();
        while let Some(oldest) = self.keyspace.oldest_speculation()
            && let Some((index, _)) = effects.next()
        {
            if index != oldest {
                return Err(CommitError::OutOfOrder { index, oldest });
            }
            self.keyspace.commit(index, &mut garbage);
        }
        // Bounded by the work that a leader allows one command.
        let mut changes = SmallVec::<[_; PREFETCH_KEYS]>::new();
        loop {
            effects.clone().take(PREFETCH_KEYS).for_each(|(_, effect)| fetch_shared(effect, HEAD));
            while changes.len() < PREFETCH_KEYS
                && let Some((index, effect)) = effects.next()
            {
                let mut begins = Some((index, effect));
                decode_checked(effect, |change, encoded| {
                    let key = self.keyspace.table.key(change.key);
                    changes.push(Decoded { change, key, encoded, begins: begins.take() });
                })?;
            }
            let first_left = self.apply(&changes, work, &mut garbage);
            if first_left.is_some() || changes.len() < PREFETCH_KEYS {
                return Ok((garbage, first_left));
            }
            changes.clear();
        }
    }

    /// Stops before the first entry for which no `work` is left, and returns its index.
    fn apply(&mut self, changes: &[Decoded], work: &mut Work, garbage: &mut Garbage) -> Option<u64> {
        let table = &mut self.keyspace.table;
        for batch in changes.chunks(PREFETCH_KEYS) {
            prefetch_keys(table, batch.iter().map(|it| it.key));
            for &Decoded { ref change, key, encoded, begins } in batch {
                // An entry is applied whole. Its leader has bounded it.
                if let Some((index, _)) = begins.filter(|_| work.is_spent()) {
                    return Some(index);
                }
                _ = work.pay(work::change(table, change));
                let record = || match begins {
                    Some((_, effect)) if effect.len() == encoded.len() => effect.clone(),
                    _ => encoded.into(),
                };
                garbage.keep_if_large(apply(table, change, key, record));
                self.watches.notice(encoded);
            }
        }
        None
    }

    /// Says that `key` will soon be used. Do so for several keys, and then [`Self::prefetch`] each a step at a time.
    pub fn expect(&self, key: &[u8]) -> Prefetch {
        let mut prefetch = Prefetch::new(self.keyspace.table.key(key), WHOLE);
        self.prefetch(&mut prefetch);
        prefetch
    }

    /// Brings a key one step nearer, without waiting. Returns whether there are more steps.
    pub fn prefetch(&self, prefetch: &mut Prefetch) -> bool {
        self.keyspace.table.prefetch(prefetch)
    }

    /// Goes back to the committed state, and breaks every watch. Those entries that commit after all are then
    /// applied by [`Self::commit`], as on any follower.
    pub fn drop_speculation(&mut self) {
        self.keyspace.drop_speculation();
        self.watches = Watches::default();
    }

    /// Takes back the newest speculative changes until `work` is spent. Returns true once it has done all of
    /// [`Self::drop_speculation`]. Until then, nothing may be executed or committed.
    pub fn undo(&mut self, work: &mut Work) -> bool {
        while self.keyspace.undo_last() {
            if work.pay(work::CHANGE).is_err() {
                return false;
            }
        }
        self.drop_speculation();
        true
    }

    /// The committed state as it is now, to be read at leisure on any thread.
    pub fn snapshot(&self) -> Snapshot {
        Snapshot::new(self.keyspace.committed(), self.snapshots.clone())
    }

    /// Whether a snapshot is being read. If so, a write may free nothing of what it replaces.
    pub fn has_snapshot(&self) -> bool {
        Arc::strong_count(&self.snapshots) > 1
    }

    /// Adds one chunk of a snapshot, in any order, to a store that began empty and has done nothing else.
    pub fn load_chunk(&mut self, chunk: &[u8]) -> Result<(), Malformed> {
        validate(chunk)?;
        let table = &mut self.keyspace.table;
        for (change, encoded) in decode::<Change>(chunk) {
            apply(table, &change, table.key(change.key), || encoded.into());
        }
        Ok(())
    }

    /// Starts to watch `key`.
    pub fn watch(&mut self, key: &[u8], now_ms: u64) -> Watch {
        self.watches.add(key, self.is_live(key, now_ms))
    }

    /// Whether the key has been neither written nor deleted, and has not expired, since the watch began.
    /// A watch from another store counts as changed.
    pub fn is_unchanged(&self, watch: &Watch, now_ms: u64) -> bool {
        self.watches.is_unwritten(watch) && self.is_live(watch.key(), now_ms) == watch.existed
    }

    /// Ends a watch.
    pub fn unwatch(&mut self, watch: Watch) {
        self.watches.remove(watch);
    }

    fn is_live(&self, key: &[u8], now_ms: u64) -> bool {
        let table = &self.keyspace.table;
        table.get(table.key(key)).is_some_and(|record| !record.is_expired(now_ms))
    }

    /// One step of `SCAN`: gives matching keys to `found`, and returns the next cursor, or 0 at the end. `KEYS` is a
    /// loop over this, which can let go of the lock between steps.
    ///
    /// Like [`Self::len`], it shows what the log says: an expired key is listed until its delete is logged.
    pub fn scan(
        &self,
        cursor: u64,
        scan: &Scan,
        work: &mut Work,
        mut found: impl FnMut(&[u8]),
    ) -> Result<u64, TooMuchWork> {
        scan.step(&self.keyspace.table, cursor, work, |record| record.key().len(), |record| found(record.key()))
    }

    /// How many keys there are, speculation included.
    pub fn len(&self) -> usize {
        self.keyspace.table.len()
    }

    /// Whether there are no keys.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The bytes of heap that the keys take, speculation included, with an allowance for the allocator's rounding. A
    /// copy of a large hash counts in full, though it shares its fields until a restart.
    pub fn memory(&self) -> usize {
        self.keyspace.table.memory()
    }

    /// The further bytes that it takes to be able to undo the speculation.
    pub fn undo_memory(&self) -> usize {
        self.keyspace.undo_memory()
    }
}

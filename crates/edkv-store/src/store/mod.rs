//! The store's public interface.

mod applying;
mod following;
mod increments;
mod prefetching;
mod splitting;

use std::borrow::Cow;
use std::sync::Arc;

use edkv_wire::Version;
use edkv_wire::resp::Writer;
use edkv_wire::standby::RoleOrder;

pub use self::increments::Increment;
use crate::ceiling::Ceiling;
use crate::commands::Spec;
use crate::durable_keys::{DurableKeys, DurableRule};
use crate::effect::{DecodeError, Effect, Kind, validate};
use crate::feed::Feed;
use crate::garbage::Garbage;
use crate::keyspace::Keyspace;
use crate::record::{Kept, Record};
use crate::role::LoggedRole;
use crate::scan::Scan;
use crate::snapshot::Snapshot;
use crate::splits::Splits;
use crate::table::prefetch::HashedKey;
use crate::table::{Hasher, Relocation};
use crate::transaction::{Context, Growth, MustWait, Outcome, Scratch, Transaction, Want};
use crate::watch::{Watch, Watches};
use crate::watched_slots::WatchedSlots;
use crate::work::{TooMuchWork, Work};

/// One replica's copy of one shard's keys.
pub struct Store {
    pub(crate) keyspace: Keyspace,
    feed: Feed,
    ceiling: Ceiling,
    watches: Watches,
    watched_slots: WatchedSlots,
    durable_keys: DurableKeys,
    role: LoggedRole,
    following: Option<Box<following::Following>>,
    splits: Splits,
    scratch: Scratch,
    /// The last speculative entry that holds a [setting](Kind::is_setting).
    last_setting: u64,
    /// The last entry of this leader that has changed a durable key, or 0.
    last_durable_write: u64,
    /// Every unfinished [`Snapshot`] holds a clone.
    snapshots: Arc<()>,
    version: Version,
}

/// Why a committed entry could not be applied. The entry changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommitError {
    /// The entry cannot be decoded.
    #[error(transparent)]
    Decode(#[from] DecodeError),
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
    /// The text of `note`, unless a change of it is speculative.
    pub fn durable_note(&self, note: crate::Note) -> Option<&[u8]> {
        note.durable_text(&self.keyspace.ids)
    }

    /// An empty store. `seed` must be secret, so that clients cannot choose keys that collide. Replicas may have
    /// different seeds. A store is deterministic for a given seed.
    pub fn new(seed: u64) -> Self {
        let hasher = Hasher { seed };
        // Clients see the random choices, so the choices must not reveal the seed.
        let scratch = Scratch::new(hasher.hash(b"random choices"));
        let (feed, ceiling, watches, watched_slots, snapshots) = Default::default();
        Self {
            keyspace: Keyspace::new(hasher),
            feed,
            ceiling,
            watches,
            watched_slots,
            durable_keys: DurableKeys::default(),
            role: LoggedRole::default(),
            following: None,
            splits: Splits::default(),
            scratch,
            last_setting: 0,
            last_durable_write: 0,
            snapshots,
            version: Version::FIRST,
        }
    }

    /// Runs one command speculatively, and writes its reply to `out`. `args[0]` is the command's name, and is ignored.
    /// A read may also have an effect: it deletes an expired key.
    pub fn execute(
        &mut self,
        spec: &Spec,
        args: &[&[u8]],
        context: Context,
        out: &mut Writer,
    ) -> Result<Outcome, MustWait> {
        self.execute_all(context, out, |transaction, out| transaction.run(spec, args, out))
    }

    /// Runs several commands as one log entry, as `EXEC` does.
    ///
    /// `commands` writes the array's header, and may write its own replies between those of [`Transaction::run`]. If a
    /// limit is reached, nothing changes, and *one* error replaces the whole reply.
    pub fn execute_all(
        &mut self,
        context: Context,
        out: &mut Writer,
        commands: impl FnOnce(&mut Transaction, &mut Writer),
    ) -> Result<Outcome, MustWait> {
        self.execute_hashed(&context, None, out, commands)
    }

    /// Like [`Self::execute_all`], and spares the commands the hashing of the argument `key`. A key that they do not use is
    /// harmless, and so is a key of another store.
    #[inline(always)]
    pub fn execute_hashed(
        &mut self,
        context: &Context,
        key: Option<&HashedKey>,
        out: &mut Writer,
        commands: impl FnOnce(&mut Transaction, &mut Writer),
    ) -> Result<Outcome, MustWait> {
        self.watches.note_time(context.now_ms);
        let key = key.and_then(|key| key.for_table(&self.keyspace.table));
        // A read should write no line that other cores read.
        if self.scratch.last_setting != self.last_setting {
            self.scratch.last_setting = self.last_setting;
        }
        let Self { keyspace, scratch, ceiling, durable_keys, feed, .. } = self;
        let mut transaction =
            Transaction::new(keyspace, scratch, ceiling, (durable_keys.matcher(), feed), context, key, out);
        commands(&mut transaction, out);
        let outcome = transaction.finish(out)?;
        if outcome.has_effect {
            let effect = self.scratch.effect();
            self.watches.invalidate(effect);
            if outcome.has_durable_key {
                self.last_durable_write = context.index;
            }
            if Kind::is_setting(effect) {
                self.last_setting = context.index;
                self.watched_slots.speculate(context.index, effect);
            }
            if mutant::on("feed-shows-speculation") {
                self.feed.commit(context.index, effect, &mut Garbage::default());
            }
        }
        Ok(outcome)
    }

    /// Like [`Self::execute_all`], for reads on a replica that cannot log. What has expired is out of the commands' sight,
    /// and is then put back.
    pub fn read_only(
        &mut self,
        (now_ms, uncertainty_ms): (u64, u64),
        out: &mut Writer,
        commands: impl FnOnce(&mut Transaction, &mut Writer),
    ) -> Result<Outcome, MustWait> {
        self.keyspace.foreign_cursor = None;
        let (index, room) = (self.keyspace.last_speculation() + 1, usize::MAX);
        let context = Context { now_ms, uncertainty_ms, index, room, memory_room: room, growth: Growth::ANY };
        let Self { keyspace, scratch, ceiling, feed, .. } = self;
        let mut transaction = Transaction::new(keyspace, scratch, ceiling, (None, feed), &context, None, out);
        commands(&mut transaction, out);
        transaction.undo_changes();
        transaction.finish(out)
    }

    /// Whether a speculative entry may have changed `key`.
    pub fn is_speculative(&mut self, key: &[u8]) -> bool {
        let key = self.keyspace.key(key);
        self.keyspace.oldest_speculation().is_some_and(|oldest| self.keyspace.last_write(key) >= oldest)
    }

    /// An empty store that scans in the same order as this one. Its random choices follow from this store's.
    pub fn empty_twin(&self) -> Self {
        let mut twin = Self::new(self.keyspace.table.hasher().seed);
        twin.name_order(self.keyspace.order_name);
        twin.vary_choices(self.scratch.random.get_seed());
        twin
    }

    /// Mixes `entropy` into the random choices of commands. Stores that have one seed would otherwise all choose alike.
    pub fn vary_choices(&mut self, entropy: u64) {
        let state = [self.scratch.random.get_seed(), entropy].map(u64::to_le_bytes);
        self.scratch.random.seed(self.keyspace.table.hasher().hash(state.as_flattened()));
    }

    /// Gives a [twin](Self::empty_twin) the committed value of `key`. A collection shares its unchanged elements. Returns false,
    /// and changes nothing, if that takes more than `work`.
    pub fn copy_committed(&self, key: &[u8], twin: &mut Self, work: &mut Work) -> bool {
        let key = self.keyspace.table.key(key);
        let Some(table) = self.keyspace.committed_key(key, work) else { return false };
        twin.keyspace.table.set(key, table.get(key).map(Record::keep).as_ref().map(Kept::as_new), |_| ());
        true
    }

    /// Deletes every key, speculatively: this shard's part of `FLUSHALL`.
    pub fn clear(&mut self, context: Context) -> Result<Outcome, MustWait> {
        let outcome = self.execute_all(context, &mut Writer::default(), |transaction, _| transaction.clear())?;
        // Any of the deleted keys may have been a durable key.
        if outcome.has_effect && (self.durable_keys.has_patterns() || self.is_remote()) {
            self.last_durable_write = context.index;
        }
        Ok(outcome)
    }

    /// The Unix millisecond from which [`Self::expire`] may have work. The time can be early, but is never late.
    pub fn next_expiry(&self) -> Option<u64> {
        let times = [self.keyspace.table.next_expiry(), self.keyspace.ids.next_expiry(), self.ceiling.next_renewal()];
        times.into_iter().flatten().min().filter(|_| self.expires_keys())
    }

    /// Whether [`Self::next_expiry`] is no later than `now_ms`.
    #[inline(always)]
    pub fn has_expiry_by(&self, now_ms: u64) -> bool {
        (self.keyspace.table.has_expiry_by(now_ms)
            || self.keyspace.ids.has_expiry_by(now_ms)
            || self.ceiling.next_renewal().is_some_and(|due| due <= now_ms))
            && self.expires_keys()
    }

    /// A copy waits for its source's deletions. The source may have put a deadline off.
    #[inline(always)]
    fn expires_keys(&self) -> bool {
        self.following.is_none() || mutant::on("expire-on-a-standby")
    }

    /// Speculatively deletes up to `budget` expired keys, or twice as many members. A budget of 64 takes tens of microseconds. Call again until
    /// [`Self::next_expiry`] is in the future, even if this returns false, for no effect.
    ///
    /// The ceiling on streams' automatic ids expires too. If it is due, this call renews it instead.
    pub fn expire(&mut self, context: Context, budget: usize) -> bool {
        if let Some(ceiling) = self.ceiling.renewal(context.now_ms) {
            let outcome = self.execute_all(context, &mut Writer::default(), |it, _| it.set_ceiling(ceiling));
            return outcome.ok().filter(|it| it.has_effect).inspect(|_| self.ceiling.logged(ceiling)).is_some();
        }
        self.execute_all(context, &mut Writer::default(), |transaction, _| transaction.expire(budget))
            .is_ok_and(|it| it.has_effect)
    }

    /// Postpones the deadlines that `effect` has set by `ms.1` in all, in place of the `ms.0` of an earlier call. Leaves
    /// those that have been replaced since. The time of `context` must be zero, so that no deadline has passed.
    ///
    /// This only completes the write that made `effect`, so it breaks no watch.
    pub fn postpone(
        &mut self,
        context: Context,
        version: Version,
        effect: &[u8],
        ms: (u64, u64),
    ) -> Result<Outcome, MustWait> {
        let watches = std::mem::take(&mut self.watches);
        let outcome = self.execute_all(context, &mut Writer::default(), |transaction, _| {
            transaction.limit_version(version);
            transaction.limit_work(Work::UNLIMITED);
            transaction.postpone(effect, ms);
        });
        self.watches = watches;
        outcome
    }

    /// The effect of the last command, if it had one. Call this once. A large effect is moved out, so that the log need not
    /// copy it, and an idle store keeps no large buffer.
    #[inline]
    pub fn take_effect(&mut self) -> Option<Cow<'_, [u8]>> {
        self.scratch.take_effect()
    }

    /// Sets which keyspace events later commands have.
    pub fn want_events(&mut self, classes: edkv_wire::EventClasses) {
        self.scratch.events.want(classes);
    }

    /// Calls `take` with the encoded [events](crate::Event) of the last effect, if it has any. Call this for each effect.
    #[inline(always)]
    pub fn take_events(&mut self, take: impl FnOnce(&[u8])) {
        if !self.scratch.events.is_empty() {
            self.scratch.events.take(take);
        }
    }

    /// Validates and commits the next effect. A speculative effect becomes permanent, and any other effect is applied.
    /// Indexes may have gaps, because the log has other kinds of entry.
    pub fn commit(&mut self, index: u64, effect: &[u8]) -> Result<Garbage, CommitError> {
        validate(effect)?;
        let effects = [(index, effect)].into_iter();
        match self.has_speculation() {
            true => self.commit_speculation(index, effects),
            false => Ok(self.commit_all(effects, &mut { Work::LIMIT })?.0),
        }
    }

    /// Whether any entry is speculative.
    pub fn has_speculation(&self) -> bool {
        self.keyspace.oldest_speculation().is_some()
    }

    /// Makes the speculative entries up to `through` permanent. Their `effects` are read only for the feed, or a setting.
    pub fn commit_speculation<'a>(
        &mut self,
        through: u64,
        effects: impl Iterator<Item = (u64, &'a [u8])>,
    ) -> Result<Garbage, CommitError> {
        let (mut garbage, mut effects) = (Garbage::default(), effects.peekable());
        let Some(&(index, _)) = effects.peek() else { return Ok(garbage) };
        let oldest = self.keyspace.oldest_speculation().unwrap_or(0);
        if index != oldest {
            return Err(CommitError::OutOfOrder { index, oldest });
        }
        self.keyspace.commit_through(through, &mut garbage);
        if oldest > self.last_setting || mutant::on("commit-a-setting-by-its-index") {
            self.feed.extend(effects, &mut garbage);
            return Ok(garbage);
        }
        for (index, effect) in effects {
            self.watched_slots.commit(index);
            self.durable_keys.commit(effect);
            self.commit_role_or_relayed(effect, &mut garbage);
            self.feed.commit(index, effect, &mut garbage);
            self.ceiling.commit(effect);
        }
        Ok(garbage)
    }

    /// Rolls back to the committed state, and breaks every watch. If a dropped entry commits later, [`Self::commit`]
    /// applies it as on a follower.
    pub fn drop_speculation(&mut self) {
        self.keyspace.drop_speculation();
        self.last_durable_write = 0;
        self.ceiling.step_down();
        self.watches = Watches::default();
        self.watched_slots.drop_speculation();
    }

    /// [`Self::drop_speculation`] in steps: undoes the newest changes until `work` is spent. Returns true when all are
    /// undone. Until then, nothing may be executed or committed.
    pub fn undo(&mut self, work: &mut Work) -> bool {
        while let Some(cost) = self.keyspace.undo_last() {
            if work.pay(cost).is_err() {
                return false;
            }
        }
        self.drop_speculation();
        true
    }

    /// Captures the committed state, which can then be read on any thread.
    pub fn snapshot(&self) -> Snapshot {
        let role = if mutant::on("snapshot-without-the-role") { Vec::new() } else { self.role.to_chunk() };
        self.with_progress(Snapshot::new(
            self.keyspace.committed(),
            self.feed.snapshot(),
            [self.ceiling.snapshot().as_deref().unwrap_or_default(), &self.splits.to_chunk(), &role].concat(),
            self.watched_slots.committed().clone(),
            self.durable_rule().clone(),
            self.snapshots.clone(),
        ))
        .with_ids(self.keyspace.ids.committed(self.keyspace.table.hasher()))
    }

    /// The keys that the committed state would have if the validated effects of `tail` were committed too. The store is
    /// left as it is.
    pub fn snapshot_with(&self, tail: Vec<Effect>) -> Snapshot {
        let rule = tail.iter().rev().find_map(|effect| DurableRule::in_chunk(effect));
        let rule = rule.unwrap_or_else(|| self.durable_rule().clone());
        let (fork, (ids, ids_with_tail)) = (self.fork(), std::sync::mpsc::sync_channel(1));
        let with_tail = move || {
            let mut store = fork();
            let effects = tail.iter().zip(1..).map(|(effect, index)| (index, &effect[..]));
            store.commit_all(effects, &mut { Work::UNLIMITED }).expect("nothing is speculative");
            _ = ids.send(store.keyspace.ids.committed(store.keyspace.table.hasher())());
            store.keyspace.table
        };
        Snapshot::new(with_tail, Default::default(), Vec::new(), Default::default(), rule, self.snapshots.clone())
            .with_ids(move || ids_with_tail.try_recv().expect("the keys are read first"))
    }

    /// Whether a snapshot is being read. If so, a write may not free the value that it replaces.
    pub fn has_snapshot(&self) -> bool {
        Arc::strong_count(&self.snapshots) > 1
    }

    /// Moves a few hundred records to new allocations, which changes no data. Returns where to go on, or `None` after
    /// the last record.
    pub fn relocate(&mut self, from: Relocation) -> Option<Relocation> {
        self.keyspace.table.relocate(from)
    }

    /// The oldest cluster version that has every change that this store has read from a log or a snapshot.
    pub fn version(&self) -> Version {
        self.version
    }

    /// The feed of committed changes.
    pub fn feed(&self) -> &Feed {
        &self.feed
    }

    /// How many [blocked](crate::Blocked) commands that `want` something of `key` could go on.
    pub fn supply(&self, key: &[u8], want: &Want) -> usize {
        want.supply(self.keyspace.table.get(self.keyspace.table.key(key)))
    }

    /// The slots in which a client may have a watch.
    pub fn watched_slots(&self) -> &WatchedSlots {
        &self.watched_slots
    }

    /// The role that has committed, unless the shard has always been a primary.
    #[inline]
    pub fn role(&self) -> Option<RoleOrder> {
        self.role.0
    }

    /// The rule for durable keys that has committed.
    pub fn durable_rule(&self) -> &DurableRule {
        self.durable_keys.committed()
    }

    /// Puts `rule` in force here, beside the rule that has committed. Only its commit ends `durability remote`.
    #[inline]
    pub fn announce_durable_rule(&mut self, rule: &DurableRule) {
        self.durable_keys.announce(rule);
    }

    /// Whether any key is a durable key, for any user.
    pub fn has_durable_keys(&self) -> bool {
        self.durable_keys.matcher().is_some()
    }

    /// Whether `key` is a durable key for every user.
    pub fn is_durable_key(&self, key: &[u8]) -> bool {
        self.durable_keys.matcher().is_some_and(|rule| rule.matches(key, &mut crate::Work::LIGHT.clone()))
    }

    /// The same for any key, in a form that a running transaction can use.
    pub fn durable_patterns(&self) -> crate::DurablePatterns {
        self.durable_keys.patterns()
    }

    /// Whether any key is [hidden](Self::is_hidden).
    pub fn has_hidden_keys(&self) -> bool {
        self.keyspace.ids.hide_any_key()
    }

    /// Whether a read of `key` waits for a write with an id to commit.
    pub fn is_hidden(&self, key: &[u8]) -> bool {
        self.has_hidden_keys() && self.keyspace.ids.hidden_until(self.keyspace.table.key(key).hash).is_some()
    }

    /// Whether every key is a durable key for `user`.
    pub fn has_durable_user(&self, user: &str) -> bool {
        self.durable_keys.matcher().is_some_and(|rule| rule.has_user(user))
    }

    /// Whether the rule in force says `durability remote`.
    #[inline]
    pub fn is_remote(&self) -> bool {
        self.durable_keys.is_remote()
    }

    /// The last entry of this leader that has changed a durable key, or 0.
    pub fn last_durable_write(&self) -> u64 {
        self.last_durable_write
    }

    /// The last speculative entry that has changed a durable key.
    pub fn speculative_durable_write(&self) -> Option<u64> {
        (self.keyspace.oldest_speculation()? <= self.last_durable_write).then_some(self.last_durable_write)
    }

    /// Starts to watch `key`.
    pub fn watch(&mut self, key: &[u8], now_ms: u64) -> Watch {
        let table = &self.keyspace.table;
        self.watches.add(key, table.get(table.key(key)).map(|record| record.expiries().1), now_ms)
    }

    /// Whether the key has been neither written nor deleted, and has not expired, since the watch began.
    /// A watch from another store counts as changed.
    pub fn is_unchanged(&self, watch: &Watch, now_ms: u64) -> bool {
        let live = self.live(watch.key(), now_ms);
        // A member that has expired is a write that the log is still to get.
        let has_expired_member = live.is_some_and(|record| record.expiries().0 < now_ms);
        self.watches.is_unbroken(watch) && live.is_some() == watch.existed && !has_expired_member
    }

    /// Ends a watch.
    pub fn unwatch(&mut self, watch: Watch) {
        self.watches.remove(watch);
    }

    fn live(&self, key: &[u8], now_ms: u64) -> Option<Record<'_>> {
        let table = &self.keyspace.table;
        table.get(table.key(key)).filter(|record| !record.is_expired(now_ms))
    }

    /// One step of `SCAN`: calls `found` with matching keys, and returns the next cursor, or 0 at the end. `KEYS` loops
    /// over this, releasing the lock between steps.
    ///
    /// As in [`Self::len`], an expired key counts until its deletion is logged.
    pub fn scan(
        &self,
        cursor: u64,
        scan: &Scan,
        work: &mut Work,
        mut found: impl FnMut(&[u8]),
    ) -> Result<u64, TooMuchWork> {
        let Keyspace { table, order_name, .. } = &self.keyspace;
        scan.step(table, *order_name, cursor, work, |record| record.key().len(), |record| found(record.key()))
    }

    /// A key, chosen at random but not evenly. As in [`Self::scan`], it may have expired.
    pub fn random_key(&mut self) -> Option<&[u8]> {
        self.keyspace.table.any(&mut self.scratch.random).map(Record::key)
    }

    /// Whether any key or user is durable, and so might [use the reserve](Transaction::open_reserve).
    pub fn has_reserve(&self) -> bool {
        self.durable_keys.matcher().is_some()
    }

    /// One key in `every`, each with an estimate of the memory of all the keys that it stands for. `chance` chooses which.
    pub fn sample_memory(&self, every: usize, chance: usize) -> impl Iterator<Item = (&[u8], usize)> {
        let table = &self.keyspace.table;
        table.sample(every, chance % every).map(move |record| {
            // A key that is too large to have so many equals stands only for itself.
            let all = Some(record.memory() * every).filter(|&bytes| bytes <= table.memory());
            (record.key(), all.unwrap_or(record.memory()))
        })
    }

    /// The cursor of a collection's scan that the last [`Self::read_only`] has begun again, since it was of another order.
    pub fn foreign_cursor(&self) -> Option<u64> {
        self.keyspace.foreign_cursor
    }

    /// A number that stores share if they have one seed, and that does not reveal the seed.
    #[inline]
    pub fn seed_digest(&self) -> u64 {
        self.keyspace.seed_digest
    }

    /// Whether a scan would go on from `cursor`, and not begin again.
    pub fn resumes(&self, cursor: u64) -> bool {
        crate::scan::is_of_order(cursor, self.keyspace.order_name)
    }

    /// Names the order in which this store scans. Cursors hold the name's low 20 bits, so those must differ between any
    /// two stores that one scan may visit. Until this is called the name is random, and differs only by luck.
    #[inline]
    pub fn name_order(&mut self, name: u64) {
        // Every command names the order, and a read should write no line that other cores read.
        if self.keyspace.order_name != name {
            self.keyspace.order_name = name;
        }
    }

    /// How many keys there are, speculation included.
    pub fn len(&self) -> usize {
        self.keyspace.table.len()
    }

    /// How many of those keys have an expiry.
    pub fn expiring(&self) -> usize {
        self.keyspace.table.expiring()
    }

    /// Whether there are no keys.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The heap bytes of the keys, the values, the ids and the feed, speculation included. A copy of a collection counts in full,
    /// because it shares its elements only until a restart.
    #[inline]
    pub fn memory(&self) -> usize {
        self.keyspace.table.memory() + self.keyspace.ids.memory() + self.feed.memory() + self.staged_memory()
    }

    /// How many ids of writes that are safe to repeat there are, and their part of [`Self::memory`].
    pub fn ids(&self) -> (usize, usize) {
        (self.keyspace.ids.len(), self.keyspace.ids.memory())
    }

    /// The part of [`Self::memory`] that a pass of [`Self::relocate`] would free, or most of it.
    pub fn slack(&self) -> usize {
        self.keyspace.table.slack()
    }

    /// The heap bytes of the undo log, which [`Self::memory`] does not include.
    #[inline]
    pub fn undo_memory(&self) -> usize {
        self.keyspace.undo_memory()
    }
}

//! Building one log entry. Commands read and write through a [`Transaction`], which applies each change at once and
//! appends it to one effect. If a limit is reached, the transaction rolls back all of its changes.

mod blocked;
pub(crate) mod doubt;
mod events;
mod limits;
mod once;
mod outcome;
mod overdraft;
pub(crate) mod postponing;
mod scratch;
mod script;

use edkv_wire::FeedId;
use edkv_wire::MAX_KEY_BYTES;
use edkv_wire::resp::Writer;
use edkv_wire::{Version, Versions};

pub use self::blocked::{Blocked, Want};
pub use self::events::Event;
pub(crate) use self::limits::{Abort, check_sizes};
pub use self::limits::{Context, Growth, MustWait, OUT_OF_MEMORY, Rollback};
pub use self::outcome::{CommandError, Lookups, Outcome};
pub(crate) use self::overdraft::Overdraft;
use self::overdraft::Reserve;
use self::scratch::KEPT_EFFECT_BYTES;
pub(crate) use self::scratch::Scratch;
use crate::Actor;
use crate::ceiling::Ceiling;
use crate::commands::{Error, Spec};
use crate::durable_keys::{DurableRule, Matcher};
use crate::effect::{Change, Kind, MAX_EFFECT_BYTES, decode, encode};
use crate::feed::{Feed, FeedKeys, FeedSetting, shrink_body};
use crate::keyspace::Keyspace;
use crate::record::{Kept, Record};
use crate::table::{Hasher, Key, Table};
use crate::work::{self, Work};

/// Some changes copy a value that they do not log, and so does each replay. One byte is logged for so many copied.
/// Checkpoints are paced by the log's size, so a start could otherwise take minutes.
pub(crate) const COPIED_PER_LOGGED: usize = 128;
/// For a shorter value, the entry's own bytes are about enough.
const LEAST_PADDED_COPY: usize = 8 << 10;

/// The bytes by which a write may exceed [`Growth::UpTo`]. Even an overwrite may add a page to the table.
const GROWTH_SLACK: usize = 16 << 10;
/// About the most bytes of a collection's nodes that are copied for one byte of an edit.
const NODE_BYTES_PER_EDITED_BYTE: usize = 256;

/// Commands that share one log entry: see [`Store::execute_all`](crate::Store::execute_all).
pub struct Transaction<'a> {
    keyspace: &'a mut Keyspace,
    scratch: &'a mut Scratch,
    ceiling: &'a mut Ceiling,
    feed: &'a Feed,
    durable_keys: Option<&'a Matcher>,
    has_durable_key: bool,
    /// The entry until whose commit the transaction's changes must be [hidden](crate::ids), or 0.
    hidden_until: u64,
    /// What a heavy command has for matching its keys against the rule, so that no rule makes a command too large.
    work_for_rule: Option<Work>,
    has_met_expiry: bool,
    /// How many members the transaction has stored whose deadlines had passed already.
    pub(crate) late_members: usize,
    /// The deadlines that are [in doubt](doubt). Never ends before the transaction's time.
    doubtful: std::ops::Range<u64>,
    doubts_lifetimes: bool,
    doubts_absolute_deadlines: bool,
    /// An argument that has been hashed already.
    hashed: Option<Key<'a>>,
    context: &'a Context,
    reply_start: usize,
    /// The length of the output whose work has been paid for.
    reply_paid: usize,
    work: Work,
    version: Version,
    depends_on: u64,
    has_write: bool,
    /// The bytes of values that were copied without being logged. They count towards the effect's size limit. Otherwise
    /// a small `MULTI` could fill the memory of every replica.
    copied: usize,
    /// The bytes of old versions of collections that this transaction's undos keep alive.
    old_versions: usize,
    /// If they are being counted, the bytes of nodes that were copied because a snapshot shares them.
    shared_nodes: Option<usize>,
    memory_at_start: usize,
    /// `growth`, `has_stored_value` and `has_edited` are tracked only under a [tight](Growth::is_tight) limit.
    growth: isize,
    /// The growth that counts towards the keyspace's overdraft, and not towards `growth`.
    overdrawn: usize,
    reserve: Reserve<'a>,
    has_stored_value: bool,
    /// Whether a key was changed other than by deleting it.
    has_edited: bool,
    abort: Option<Abort>,
    /// How many more of the running command's lookups count in `lookups`: one for each key of a read, which may look
    /// a key up again, and none for a write.
    lookups_to_count: usize,
    lookups: Lookups,
    blocked: Option<Box<Blocked>>,
}

impl<'a> Transaction<'a> {
    #[inline(always)]
    pub(crate) fn new(
        keyspace: &'a mut Keyspace,
        scratch: &'a mut Scratch,
        ceiling: &'a mut Ceiling,
        (durable_keys, feed): (Option<&'a Matcher>, &'a Feed),
        context: &'a Context,
        hashed: Option<Key<'a>>,
        out: &Writer,
    ) -> Self {
        let (reply_start, memory_at_start) = (out.len(), keyspace.table.memory());
        // A read should write no line that other cores read.
        if !scratch.effect.is_empty() {
            scratch.effect.clear();
        }
        Self {
            keyspace,
            scratch,
            ceiling,
            feed,
            durable_keys,
            has_durable_key: false,
            hidden_until: 0,
            work_for_rule: Some(Work::LIMIT),
            has_met_expiry: false,
            late_members: 0,
            doubtful: context.now_ms..context.now_ms,
            doubts_lifetimes: false,
            doubts_absolute_deadlines: false,
            hashed,
            context,
            reply_start,
            reply_paid: reply_start,
            work: Work::LIMIT,
            version: Versions::of_build().newest,
            depends_on: 0,
            has_write: false,
            copied: 0,
            old_versions: 0,
            shared_nodes: None,
            memory_at_start,
            growth: 0,
            overdrawn: 0,
            reserve: Reserve::default(),
            has_stored_value: false,
            has_edited: false,
            abort: None,
            lookups_to_count: 0,
            lookups: Lookups::default(),
            blocked: None,
        }
    }

    /// Runs one command and writes its reply. As in Redis, a failed command does not stop later commands.
    pub fn run(&mut self, spec: &Spec, args: &[&[u8]], out: &mut Writer) {
        if let Err(error) = self.try_run(spec, args, out) {
            self.write_error(error, out);
        }
    }

    /// Like [`Self::run`], but returns the command's own error, and writes no reply for it.
    #[inline(always)]
    pub fn try_run(&mut self, spec: &Spec, args: &[&[u8]], out: &mut Writer) -> Result<(), CommandError> {
        if self.is_aborted() {
            return Ok(());
        }
        self.has_write |= spec.writes;
        self.lookups_to_count = if spec.writes { 0 } else { spec.count_keys(args) };
        if let Err(error) = self.work.pay(work::COMMAND + args.len() * work::ARGUMENT) {
            self.abort = Some(error.into());
        } else if let Err(error) = self.run_paid(spec, args, out) {
            match error {
                Error::Reply(text) => return Err(CommandError(text)),
                Error::Aborted(abort) => self.abort = Some(abort),
            }
        } else if let Err(abort) = self.check_reply(out) {
            self.abort = Some(abort);
        }
        Ok(())
    }

    #[inline(always)]
    fn run_paid(&mut self, spec: &Spec, args: &[&[u8]], out: &mut Writer) -> Result<(), Error> {
        if self.scratch.events.is_off() { spec.run(self, args, out) } else { self.run_with_events(spec, args, out) }
    }

    /// Writes a command's error as its reply.
    #[cold]
    pub fn write_error(&mut self, error: CommandError, out: &mut Writer) {
        // An error is paid for like any reply. This also catches a command that failed because its work was spent.
        out.error(error);
        self.abort = self.check_reply(out).err();
    }

    /// Replaces the default limit, [`Work::LIMIT`]. Call this before the first command.
    #[inline]
    pub fn limit_work(&mut self, work: Work) {
        self.work = work;
        self.work_for_rule = (work.left() >= Work::LIMIT.left()).then_some(work);
    }

    /// Refuses any change that a cluster at `version` may not store. Call this before the first command.
    #[inline]
    pub fn limit_version(&mut self, version: Version) {
        self.version = version;
    }

    /// Has the table's nodes count towards [`Context::memory_room`], where a write must copy them because a snapshot
    /// shares them. Call this before the first command.
    pub fn count_shared_nodes(&mut self) {
        self.shared_nodes = Some(0);
    }

    /// The [name of the order](crate::Store::name_order), for a scan that has come to `cursor`.
    pub(crate) fn order_for(&mut self, cursor: u64) -> u64 {
        if cursor != 0 && !crate::is_of_order(cursor, self.keyspace.order_name) {
            self.keyspace.foreign_cursor = Some(cursor);
        }
        self.keyspace.order_name
    }

    /// Whether the data is at its memory limit.
    pub(crate) fn is_full(&self) -> bool {
        matches!(self.context.growth, Growth::Refused(_))
    }

    /// Runs `write`, which only changes numbers that are already stored. The memory limit does not refuse their few new bytes.
    pub(crate) fn renumber<T>(&mut self, write: impl FnOnce(&mut Self) -> T) -> T {
        let before = self.growth;
        let result = write(self);
        self.growth = self.growth.min(before);
        result
    }

    /// Whether the work limit has been reached.
    pub fn is_out_of_work(&self) -> bool {
        matches!(self.abort, Some(Abort::Work(_)))
    }

    /// What the read commands so far have found.
    #[inline]
    pub fn lookups(&self) -> Lookups {
        self.lookups
    }

    /// What the last blocking command waits for, if it found nothing to take.
    #[inline]
    pub fn take_blocked(&mut self) -> Option<Box<Blocked>> {
        self.blocked.take()
    }

    /// Pays for a command whose reply the caller writes.
    pub fn count_command(&mut self) {
        self.abort = self.abort.or(self.work.pay(work::CHANGE).err().map(Abort::Work));
    }

    /// Whether any limit has been reached. If so, no more commands run.
    #[inline]
    pub fn is_aborted(&self) -> bool {
        self.abort.is_some()
    }

    /// Deletes every key of the shard. Writes no reply.
    pub fn clear(&mut self) {
        if self.keyspace.table.len() == 0 {
            self.depends_on = self.keyspace.last_speculation();
        } else if let Err(abort) = self.write(Change::CLEAR) {
            self.abort.get_or_insert(abort);
        }
    }

    /// Changes the feed's setting, from the commit of this entry on. The transaction must do nothing else.
    pub fn set_feed(&mut self, setting: FeedSetting) {
        self.abort = self.write(Change::feed(&setting.to_body(self.context.index))).err();
    }

    /// Like [`Self::set_feed`], for the keys that the feed keeps.
    pub fn set_feed_keys(&mut self, keys: &FeedKeys) {
        self.abort = self.write(Change::feed(&keys.to_body(self.context.index))).err();
    }

    /// Drops the feed's oldest changes, when this entry commits, until it fits in `part`. A few blocks always fit, and no
    /// change after `through` is dropped. The transaction must do nothing else.
    pub fn shrink_feed(&mut self, part: u64, through: FeedId) {
        self.abort = self.write(Change::feed(&shrink_body(part, through))).err();
    }

    /// Has the command wait until the background expiry has removed elements of `key`, which then goes before other keys.
    #[cold]
    pub(crate) fn wait_for_expiry_of(&mut self, key: &[u8]) -> Abort {
        self.scratch.await_expiry_of(key);
        Abort::Wait(MustWait::Expiry)
    }

    /// Deletes expired keys, until `budget` of them are gone or a tenth as many segments have been searched.
    pub(crate) fn expire(&mut self, budget: usize) {
        self.delete_expired(budget);
        if !self.scratch.events.is_off() {
            let of_keys = decode::<Change>(&self.scratch.effect).filter(|(change, _)| change.kind != Kind::Once);
            of_keys.for_each(|(change, _)| self.scratch.events.add_expiry(&change));
        }
    }

    fn delete_expired(&mut self, budget: usize) {
        if let Growth::OnlyLargeDeletes(..) = self.context.growth {
            return;
        }
        self.delete_expired_ids(budget);
        // Every expired key from `take_expired` must be deleted, so ask only for as many as surely fit in the effect.
        let mut left = budget.min(MAX_EFFECT_BYTES / (2 * MAX_KEY_BYTES));
        for _ in 0..left.div_ceil(10) {
            if left == 0 || self.is_aborted() || !self.may_have_expired_keys() {
                return;
            }
            let awaited = self.take_awaited().map(|record| vec![record]);
            for record in awaited.unwrap_or_else(|| self.keyspace.table.take_expired(self.context.now_ms, left)) {
                left = left.saturating_sub(self.expire_record(record, left));
            }
            if self.scratch.effect.len() > self.context.room {
                self.abort = Some(Abort::Wait(MustWait::Window));
                return;
            }
        }
    }

    /// The collection that a command has waited for longest, of those that still have something expired.
    fn take_awaited(&mut self) -> Option<Kept> {
        let (table, now_ms) = (&self.keyspace.table, self.context.now_ms);
        let if_due =
            |key: Box<[u8]>| table.get(table.key(&key)).filter(|it| it.expiries().0 < now_ms).map(Record::keep);
        std::iter::from_fn(|| self.scratch.awaited_keys.pop_front()).find_map(if_due)
    }

    /// Deletes an expired key, or some expired elements of a collection. Returns how much of `budget` that used.
    fn expire_record(&mut self, kept: Kept, budget: usize) -> usize {
        const ELEMENTS_PER_KEY: usize = 2;
        let (now_ms, record, mut body) = (self.context.now_ms, kept.record(), Vec::new());
        self.touch(record.key());
        if record.is_expired(now_ms) {
            self.append(self.keyspace.table.key(record.key()), &Change::delete(record.key()));
            return 1;
        }
        let max_bytes = MAX_KEY_BYTES.saturating_sub(self.scratch.effect.len());
        let count = record.value().encode_expired(now_ms, budget * ELEMENTS_PER_KEY, max_bytes, &mut body);
        if count == 0 {
            return budget;
        }
        let (kind, key, expires_at) = (record.kind(), record.key().to_vec(), record.expires_at());
        // While the record is shared, no edit can be made in place.
        drop(kept);
        self.append(self.keyspace.table.key(&key), &Change { kind, key: &key, expires_at, body: &body });
        count.div_ceil(ELEMENTS_PER_KEY)
    }

    pub(crate) fn hasher(&self) -> Hasher {
        self.keyspace.table.hasher()
    }

    pub(crate) fn now_ms(&self) -> u64 {
        self.context.now_ms
    }

    pub(crate) fn latest_ms(&self) -> u64 {
        self.context.now_ms.saturating_add(self.context.uncertainty_ms)
    }

    /// The time and sequence number of an automatic id, for a stream whose least free id is `free`.
    pub(crate) fn automatic_id(&mut self, key: &[u8], free: (u64, u64)) -> Result<(u64, u64), Abort> {
        self.check_version(Kind::Ceiling)?;
        let key_hash = self.keyspace.table.hasher().hash(key);
        self.ceiling.next_id(self.context.now_ms, key_hash, free).ok_or(Abort::Wait(MustWait::Ceiling))
    }

    /// Replaces the [watched slots](crate::WatchedSlots). The transaction must do nothing else.
    pub fn set_watched_slots(&mut self, watched: &crate::Watched) {
        self.abort = watched.with_change(|change| self.write(change)).err();
    }

    /// Logs the rule for durable keys. The transaction must do nothing else.
    pub fn set_durable_rule(&mut self, rule: &DurableRule) {
        self.abort = rule.with_change(|change| self.write(change)).err();
    }

    /// Logs the shard's role. The transaction must do nothing else.
    pub fn set_role(&mut self, order: &edkv_wire::standby::RoleOrder) {
        self.abort = crate::role::with_change(order, |change| self.write(change)).err();
    }

    /// Logs a decision about a split. The transaction must do nothing else.
    pub fn log_decision(&mut self, decision: crate::Decision) {
        self.abort = decision.with_change(|change| self.write(change)).err();
    }

    /// Logs a new ceiling on automatic ids. The transaction must do nothing else.
    pub(crate) fn set_ceiling(&mut self, ceiling: u64) {
        self.abort = self.write(Change::ceiling(&ceiling.to_le_bytes())).err();
    }

    pub(crate) fn block(&mut self, blocked: Blocked) {
        self.blocked = Some(Box::new(blocked));
    }

    /// Counts a value that the next change will copy without logging it.
    pub(crate) fn count_copy(&mut self, bytes: usize) {
        self.copied += bytes;
    }

    /// The bytes that this leader's patches have copied, and that no whole string in the log has made up for.
    pub(crate) fn unlogged_copies(&mut self) -> &mut usize {
        &mut self.scratch.unlogged_copies
    }

    /// Whether a [`Kind::Patch`] of `key` may be logged. None may reach the feed, which gives each string whole.
    pub(crate) fn may_patch(&self, key: &[u8]) -> bool {
        let is_in_feed = self.feed.is_on() && self.feed.keys().prefixes.has(key);
        let may_get_feed = self.keyspace.oldest_speculation().is_some_and(|oldest| oldest <= self.scratch.last_setting);
        !is_in_feed && !may_get_feed && self.check_version(Kind::Patch).is_ok()
    }

    pub(crate) fn check_version(&self, kind: Kind) -> Result<(), Abort> {
        if kind.version() > self.version { Err(Abort::Version(kind.version())) } else { Ok(()) }
    }

    /// Pays for work other than a lookup, a change or a reply. Call this before doing the work.
    #[inline]
    pub(crate) fn pay(&mut self, cost: usize) -> Result<(), Abort> {
        Ok(self.work.pay(cost)?)
    }

    /// Checks that enough work is left to copy `value` into the reply. The reply is paid for after it is written.
    pub(crate) fn check_work_for_reply(&self, value: &[u8]) -> Result<(), Abort> {
        Ok({ self.work }.pay(2 * value.len())?)
    }

    pub(crate) fn work(&mut self) -> &mut Work {
        &mut self.work
    }

    pub(crate) fn random(&mut self) -> &mut fastrand::Rng {
        &mut self.scratch.random
    }

    /// Makes every key a durable key, if `user` is a durable user.
    #[inline(always)]
    pub fn act_for(&mut self, user: Actor) {
        let is_durable = user.is_durable || self.durable_keys.is_some_and(|rule| rule.has_user(user.name));
        if is_durable && !mutant::on("ignore-a-users-durable-flag") {
            (self.durable_keys, self.reserve.rule, self.has_durable_key) = (None, None, true);
        }
    }

    /// Every key that a command reads or writes passes here, whether or not the request has named it.
    #[inline]
    fn touch(&mut self, key: &[u8]) {
        if let Some(durable_keys) = self.durable_keys
            && durable_keys.matches(key, self.work_for_rule.as_mut().unwrap_or(&mut self.work))
        {
            (self.durable_keys, self.has_durable_key) = (None, true);
        }
    }

    #[inline(always)]
    fn key<'k>(&mut self, bytes: &'k [u8]) -> Key<'k> {
        match self.hashed {
            Some(Key { hash, bytes: known }) if std::ptr::eq(known, bytes) => Key { hash, bytes },
            _ => self.keyspace.key(bytes),
        }
    }

    /// Reads a key. An expired key is deleted first, because a client may see only what the log holds.
    pub(crate) fn get(&mut self, key: &[u8]) -> Result<Option<Record<'_>>, Abort> {
        self.get_inlined(key)
    }

    #[inline(always)]
    fn get_inlined(&mut self, key: &[u8]) -> Result<Option<Record<'_>>, Abort> {
        self.touch(key);
        self.pay(work::lookup(key))?;
        let key = self.key(key);
        let last_write = self.keyspace.last_write(key);
        if last_write > 0 {
            self.depends_on = self.depends_on.max(last_write);
            self.note_speculative_read(key.hash);
        }
        if self.may_have_expired_keys() {
            self.delete_if_expired(key)?;
        }
        let record = self.keyspace.table.get(key);
        if self.lookups_to_count > 0 {
            self.lookups_to_count -= 1;
            self.lookups += Lookups { hits: record.is_some().into(), misses: record.is_none().into() };
        }
        Ok(record)
    }

    /// Like [`Self::get`], and checks that enough work is left to copy the key's string.
    #[inline(always)]
    pub(crate) fn get_to_copy(&mut self, key: &[u8]) -> Result<Option<Record<'_>>, Abort> {
        let mut work = self.work;
        let record = self.get_inlined(key)?;
        if let Some(Record::Packed(packed)) = record {
            work.pay(2 * packed.bytes().len())?;
        }
        Ok(record)
    }

    /// Whether any key or member may have expired, and still be stored.
    pub(crate) fn may_have_expired_keys(&self) -> bool {
        self.keyspace.table.has_expiry_by(self.shown_from_ms())
    }

    #[inline(never)]
    fn delete_if_expired(&mut self, key: Key) -> Result<(), Abort> {
        let (record, now_ms) = (self.keyspace.table.get(key), self.context.now_ms);
        if record.is_some_and(|record| self.doubtful.contains(&record.expiries().1)) {
            return Err(Abort::ExpiryInDoubt);
        }
        self.has_met_expiry |= record.is_some_and(|record| record.expiries().0 < now_ms);
        let is_expired = record.is_some_and(|record| record.is_expired(now_ms));
        if is_expired { self.write(Change::delete(key.bytes)) } else { Ok(()) }
    }

    /// Applies one change and adds it to the effect, if the limits allow.
    pub(crate) fn write(&mut self, change: Change) -> Result<(), Abort> {
        check_sizes(change.key, if change.kind == Kind::String { change.body.len() } else { 0 })?;
        self.check_version(change.kind)?;
        // Fail at once. Waiting for the window could hide the error for as long as the disk is full.
        if let Growth::MustShrink(error) | Growth::MustRepay(error, _) | Growth::OnlyLargeDeletes(error, _) =
            self.context.growth
            && self.context.room == 0
            && change.stores_value()
        {
            return Err(Abort::Growth(error));
        }
        let memory_room =
            if matches!(change.kind, Kind::Delete | Kind::Clear) { usize::MAX } else { self.context.memory_room };
        if self.context.room == 0 || change.body.len() > memory_room {
            return Err(Abort::Wait(MustWait::Window));
        }
        // One edit keeps at most one version of its collection alive, but a `MULTI` can hold many edits.
        if self.old_versions > MAX_EFFECT_BYTES {
            return Err(Abort::Effect);
        }
        self.touch(change.key);
        let key = self.key(change.key);
        self.pay(change.cost(&self.keyspace.table, key))?;
        if let Some(bytes) = &mut self.shared_nodes {
            *bytes += shared_nodes(&self.keyspace.table, key, &change);
        }
        self.append(key, &change);
        if matches!(change.kind, Kind::Expiry | Kind::Copy) {
            self.count_copy_to(key);
        }
        let unlogged = self.copied + self.old_versions + self.shared_nodes.unwrap_or(0);
        match self.scratch.effect.len() {
            size if size + self.copied > MAX_EFFECT_BYTES => Err(Abort::Effect),
            size if size > self.context.room => Err(Abort::Wait(MustWait::Window)),
            size if size + unlogged > memory_room => Err(Abort::Wait(MustWait::Window)),
            _ => Ok(()),
        }
    }

    /// Counts the value that the last change has copied to `key`, and pads the effect in proportion.
    #[inline(never)]
    fn count_copy_to(&mut self, key: Key) {
        let copied = self.keyspace.table.get(key).map_or(0, Record::packed_len);
        self.copied += copied;
        if copied >= LEAST_PADDED_COPY && self.check_version(Kind::Padding).is_ok() {
            let body = &vec![0; copied / COPIED_PER_LOGGED];
            self.append(key, &Change { kind: Kind::Padding, key: key.bytes, expires_at: None, body });
        }
    }

    #[inline(always)]
    fn append(&mut self, key: Key, change: &Change) {
        let (effect, keyspace) = (&mut self.scratch.effect, &mut *self.keyspace);
        let (start, memory_before) = (effect.len(), keyspace.table.memory());
        encode(change, effect);
        let size = |table: &Table| data_size(table, key, change) as isize;
        let size_before = self.context.growth.is_tight().then(|| size(&keyspace.table));
        let saved = keyspace.speculate(self.context.index, key, change, &effect[start..]);
        if let Some(size_before) = size_before {
            // A removal may change a collection's form, and must not be refused for that.
            let (growth, stores_value) = (size(&keyspace.table) - size_before, change.stores_value());
            self.growth += if stores_value { growth } else { growth.min(0) };
            self.has_stored_value |= stores_value;
            self.has_edited |= change.kind.writes_key();
        }
        if change.kind.edits_elements() {
            // An inverse holds copies of the old values. If that spends the work, the next payment fails.
            _ = self.work.pay(2 * saved.inverse_len.saturating_sub(3 * change.body.len()));
            // What only moves from the table to the undo takes no new memory.
            self.old_versions += saved.memory.saturating_sub(memory_before.saturating_sub(keyspace.table.memory()));
        }
    }

    /// Pays for the reply so far, and checks its size. A command with a long reply calls this after each element.
    #[inline(always)]
    pub(crate) fn check_reply(&mut self, out: &Writer) -> Result<(), Abort> {
        let paid = std::mem::replace(&mut self.reply_paid, out.len());
        self.pay(2 * out.len().saturating_sub(paid))?;
        out.overflow().map_or(Ok(()), |overflow| Err(Abort::Reply(overflow)))
    }

    #[inline]
    fn excess_growth(&self) -> Option<Abort> {
        let grown = self.keyspace.table.memory().saturating_sub(self.memory_at_start);
        // A read may remove expired members, and must not fail for that.
        let owes = |times: u32| self.has_write && self.growth + self.scratch.effect.len() as isize * times as isize > 0;
        match self.context.growth {
            Growth::UpTo(_) if self.context.growth.is_tight() && self.growth <= 0 => None,
            Growth::UpTo(bytes) => (grown.saturating_sub(GROWTH_SLACK) > bytes && !self.fits_reserve(grown))
                .then_some(Abort::Growth(OUT_OF_MEMORY)),
            Growth::Refused(error) => (self.growth > 0 && !self.fits_reserve(grown)).then_some(Abort::Growth(error)),
            Growth::MustShrink(error) => (self.has_stored_value && self.growth >= 0).then_some(Abort::Growth(error)),
            Growth::MustRepay(error, times) => (self.has_edited && owes(times)).then_some(Abort::Growth(error)),
            Growth::OnlyLargeDeletes(error, times) => {
                let is_small = self.keyspace.table.len() > 0 && owes(times);
                (is_small || (self.has_write && self.has_edited)).then_some(Abort::Growth(error))
            }
        }
    }

    /// Keeps the changes or rolls them back. Nothing may run afterwards. Taking `self` by value would copy it.
    #[inline(always)]
    pub(crate) fn finish(&mut self, out: &mut Writer) -> Result<Outcome, MustWait> {
        let (has_effect, rollback) = match &self.abort {
            Some(abort) => (false, Some(self.give_up(*abort, out)?)),
            None if self.scratch.effect.is_empty() => (false, None),
            None => match self.excess_growth() {
                Some(abort) => (false, Some(self.give_up(abort, out)?)),
                None => (self.keep(), None),
            },
        };
        let Self {
            depends_on,
            has_write,
            has_durable_key,
            has_met_expiry,
            shared_nodes,
            lookups: Lookups { hits, misses },
            ..
        } = *self;
        let (shared_nodes, lookups) = (shared_nodes.unwrap_or(0), Lookups { hits, misses });
        Ok(Outcome {
            has_effect,
            depends_on,
            has_write,
            has_durable_key,
            has_met_expiry,
            shared_nodes,
            rollback,
            lookups,
        })
    }

    #[cold]
    fn give_up(&mut self, abort: Abort, out: &mut Writer) -> Result<Rollback, MustWait> {
        self.roll_back(abort, out).map(|()| Rollback(abort.into()))
    }

    /// Returns whether there is an effect.
    #[inline(always)]
    fn keep(&mut self) -> bool {
        self.keyspace.keep();
        if self.hidden_until > 0 {
            self.hide_changed_keys();
        }
        self.keyspace.overdraft = if self.context.growth.is_tight() { self.overdraft() } else { 0 };
        !self.scratch.effect.is_empty()
    }

    /// Undoes the changes so far, and leaves the replies.
    pub(crate) fn undo_changes(&mut self) {
        self.keyspace.roll_back();
        self.scratch.effect.clear();
        self.scratch.effect.shrink_to(KEPT_EFFECT_BYTES);
        self.scratch.events.take(|_| ());
    }

    fn roll_back(&mut self, abort: Abort, out: &mut Writer) -> Result<(), MustWait> {
        self.undo_changes();
        out.truncate(self.reply_start);
        if let Abort::Wait(reason) = abort {
            return Err(reason);
        }
        out.error(abort);
        Ok(())
    }
}

/// The size of what `change` replaces, or has stored. Needed only while memory or a disk is short.
#[cold]
fn data_size(table: &Table, key: Key, change: &Change) -> usize {
    if change.kind == Kind::Clear { table.memory() } else { table.get(key).map_or(0, Record::data_size) }
}

/// The bytes of the nodes that `change` will copy. A collection's own nodes are estimated, and taken to be shared.
#[cold]
fn shared_nodes(table: &Table, key: Key, change: &Change) -> usize {
    let within = match (change.kind, table.get(key)) {
        (kind, Some(Record::Indexed(indexed))) if kind.edits_elements() => {
            indexed.collection.memory().min(change.body.len() * NODE_BYTES_PER_EDITED_BYTE)
        }
        (Kind::Patch, Some(record)) => record.packed_len(),
        _ => 0,
    };
    table.shared_path_memory(key) + within
}

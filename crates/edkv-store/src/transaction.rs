//! The making of one log entry. Commands read and write through a transaction, which applies their changes as they
//! come and gathers them into one effect. If any limit is met, it takes all of them back.

use std::sync::Arc;

use edkv_wire::resp::{Overflow, Writer};
use edkv_wire::{MAX_KEY_BYTES, MAX_VALUE_BYTES};

use crate::commands::{Error, Spec};
use crate::effect::{Change, Effect, Field, Kind, MAX_EFFECT_BYTES, decode, encode};
use crate::keyspace::{Keyspace, Undo, apply};
use crate::record::Record;
use crate::table::Key;
use crate::work::{self, TooMuchWork, Work};

/// How much of each buffer is kept from one transaction to the next. A node may have a thousand stores.
const KEPT_EFFECT_BYTES: usize = 4 << 10;
const KEPT_UNDOS: usize = 64;
/// By how much a write may pass [`Growth::UpTo`]. Even one that adds nothing may have to split a leaf of the table.
const GROWTH_SLACK: usize = 16 << 10;

/// What the store must be told for each command, because it knows neither the clock nor the log.
#[derive(Clone, Copy, Debug)]
pub struct Context {
    /// A Unix time in milliseconds that has surely been reached. Keys expire by it.
    pub now_ms: u64,
    /// How much later than that it may really be. Lifetimes are counted from the later time, so none ends early.
    pub uncertainty_ms: u64,
    /// The log index that the effect will get, if there is one.
    pub index: u64,
    /// The largest effect that the window has room for.
    pub room: usize,
    /// The most that a write may allocate now: its effect, and what it must copy. One that needs more is treated as if
    /// the window were full. Deleting a key needs none.
    pub memory_room: usize,
    /// By how much the data may grow.
    pub growth: Growth,
}

/// By how much a transaction may make the data grow. One that would pass this changes nothing, and gets an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Growth {
    /// By so many bytes of memory. The error is [`OUT_OF_MEMORY`].
    UpTo(usize),
    /// Not at all, and this is the error. Deletes, new expiries, and overwrites that are no larger still work.
    Refused(&'static str),
    /// A transaction that stores a value must leave the data smaller, or this is the error. So the writes that are
    /// taken cannot go on for ever. Deletes and new expiries still work.
    MustShrink(&'static str),
}

impl Growth {
    /// No limit.
    pub const ANY: Self = Self::UpTo(usize::MAX);
}

/// The error for a write whose keys there is no memory for, in Redis's words.
pub const OUT_OF_MEMORY: &str = "OOM command not allowed when used memory > 'maxmemory'.";

/// A command has run, and its reply is written.
#[derive(Clone, Debug)]
pub struct Outcome {
    /// What it changed. This is already applied, and must be appended to the log at [`Context::index`].
    pub effect: Option<Effect>,
    /// The last speculative entry that changed a key which the command read, or 0.
    pub depends_on: u64,
}

/// The command needs a log entry, and the window has no room for it. Nothing was changed and no reply was written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the window is full")]
pub struct NeedsWindow;

/// Why a whole transaction is taken back.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(crate) enum Abort {
    #[error(transparent)]
    Window(NeedsWindow),
    #[error(transparent)]
    Work(#[from] TooMuchWork),
    #[error("{0}")]
    Growth(&'static str),
    #[error("ERR key or field name exceeds maximum allowed size ({MAX_KEY_BYTES} bytes)")]
    Key,
    #[error("ERR string exceeds maximum allowed size ({MAX_VALUE_BYTES} bytes)")]
    Value,
    #[error("ERR the changes exceed what one log entry holds ({MAX_EFFECT_BYTES} bytes); nothing was changed")]
    Effect,
    #[error("{0}; nothing was changed")]
    Reply(Overflow),
}

/// What one transaction leaves to the next, so that a put allocates nothing but its record.
pub(crate) struct Workspace {
    effect: Vec<u8>,
    undos: Vec<Undo>,
    random: fastrand::Rng,
}

impl Workspace {
    pub(crate) fn new(seed: u64) -> Self {
        Self { effect: Vec::new(), undos: Vec::new(), random: fastrand::Rng::with_seed(seed) }
    }
}

/// Commands that share one log entry: see [`Store::execute_all`](crate::Store::execute_all).
pub struct Transaction<'a> {
    keyspace: &'a mut Keyspace,
    workspace: &'a mut Workspace,
    context: Context,
    reply_start: usize,
    /// How much of the output has been paid for.
    reply_paid: usize,
    work: Work,
    depends_on: u64,
    /// The bytes of values that were copied without being logged. They count towards the size of the effect, or a
    /// small `MULTI` could fill the memory of every replica.
    copied: usize,
    /// The bytes of old versions that the undos of edits to hashes keep alive.
    rewritten: usize,
    memory_at_start: usize,
    /// These two are not kept under [`Growth::UpTo`].
    growth: isize,
    has_stored_value: bool,
    /// The record of the last string written. If that is all there is, it serves as the effect too.
    last_string: Option<Effect>,
    abort: Option<Abort>,
}

impl<'a> Transaction<'a> {
    pub(crate) fn new(
        keyspace: &'a mut Keyspace,
        workspace: &'a mut Workspace,
        context: Context,
        out: &Writer,
    ) -> Self {
        let (reply_start, memory_at_start) = (out.len(), keyspace.table.memory());
        Self {
            keyspace,
            workspace,
            context,
            reply_start,
            reply_paid: reply_start,
            work: Work::LIMIT,
            depends_on: 0,
            copied: 0,
            rewritten: 0,
            memory_at_start,
            growth: 0,
            has_stored_value: false,
            last_string: None,
            abort: None,
        }
    }

    /// Runs one command and writes its reply. As in Redis, one that fails does not stop those that follow.
    pub fn run(&mut self, spec: &Spec, args: &[&[u8]], out: &mut Writer) {
        if self.is_aborted() {
            return;
        }
        let paid = self.pay(work::COMMAND + args.len() * work::ARGUMENT).map_err(Error::from);
        match paid.and_then(|()| spec.run(self, args, out)).and_then(|()| Ok(self.check_reply(out)?)) {
            Ok(()) => {}
            Err(Error::Reply(text)) => out.error(text),
            Err(Error::Aborted(abort)) => self.abort = Some(abort),
        }
    }

    /// Replaces [`Work::LIMIT`]. Call it before any command.
    pub fn limit_work(&mut self, work: Work) {
        self.work = work;
    }

    /// Whether that limit has been met.
    pub fn is_out_of_work(&self) -> bool {
        matches!(self.abort, Some(Abort::Work(_)))
    }

    /// Pays for a command whose reply the caller writes.
    pub fn count_command(&mut self) {
        self.abort = self.abort.or(self.work.pay(work::CHANGE).err().map(Abort::Work));
    }

    /// Whether a limit has been met, so that no more commands will run.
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

    /// Deletes expired keys, until `budget` of them are gone or a tenth as many leaves have been searched.
    pub(crate) fn expire(&mut self, budget: usize) {
        // Whatever `overdue` returns must be deleted, so ask for no more than is sure to fit in the effect.
        let mut left = budget.min(MAX_EFFECT_BYTES / (2 * MAX_KEY_BYTES));
        for _ in 0..left.div_ceil(10) {
            if left == 0 || !self.may_have_expired_keys() {
                return;
            }
            for record in self.keyspace.table.overdue(self.context.now_ms, left) {
                self.append(Change::delete(record.key()));
                left -= 1;
            }
            if self.workspace.effect.len() > self.context.room {
                self.abort = Some(Abort::Window(NeedsWindow));
                return;
            }
        }
    }

    pub(crate) fn now_ms(&self) -> u64 {
        self.context.now_ms
    }

    pub(crate) fn latest_ms(&self) -> u64 {
        self.context.now_ms.saturating_add(self.context.uncertainty_ms)
    }

    /// Call this before any work that is not a lookup, a change or a reply.
    pub(crate) fn pay(&mut self, price: usize) -> Result<(), Abort> {
        Ok(self.work.pay(price)?)
    }

    /// A reply is paid for once it is written. Call this first, if one value of it may be long.
    pub(crate) fn check_work_for_reply(&self, value: &[u8]) -> Result<(), Abort> {
        Ok({ self.work }.pay(2 * value.len())?)
    }

    pub(crate) fn work(&mut self) -> &mut Work {
        &mut self.work
    }

    pub(crate) fn random(&mut self) -> &mut fastrand::Rng {
        &mut self.workspace.random
    }

    /// Reads a key. One that has expired is deleted first, since no client may see what the log does not say.
    pub(crate) fn get(&mut self, key: &[u8]) -> Result<Option<&Record>, Abort> {
        self.pay(work::lookup(key))?;
        let key = self.keyspace.table.key(key);
        self.depends_on = self.depends_on.max(self.keyspace.last_write(key));
        if self.has_expired(key) {
            self.write(Change::delete(key.bytes))?;
        }
        Ok(self.keyspace.table.get(key))
    }

    /// The same, for a command that may copy the key's string.
    pub(crate) fn get_to_copy(&mut self, key: &[u8]) -> Result<Option<&Record>, Abort> {
        let mut work = self.work;
        let record = self.get(key)?;
        if let Some(Record::Packed(bytes)) = record {
            work.pay(2 * bytes.len())?;
        }
        Ok(record)
    }

    fn may_have_expired_keys(&self) -> bool {
        self.keyspace.table.next_expiry().is_some_and(|next| next <= self.context.now_ms)
    }

    fn has_expired(&self, key: Key) -> bool {
        self.may_have_expired_keys()
            && self.keyspace.table.get(key).is_some_and(|record| record.is_expired(self.context.now_ms))
    }

    pub(crate) fn write(&mut self, change: Change) -> Result<(), Abort> {
        check_sizes(change.key, if change.kind == Kind::String { change.body.len() } else { 0 })?;
        // Waiting for the window would only put off the error, and might hide it for as long as the disk is full.
        if let Growth::MustShrink(error) = self.context.growth
            && self.context.room == 0
            && stores_value(&change)
        {
            return Err(Abort::Growth(error));
        }
        let memory_room =
            if matches!(change.kind, Kind::Delete | Kind::Clear) { usize::MAX } else { self.context.memory_room };
        if self.context.room == 0 || change.body.len() > memory_room {
            return Err(Abort::Window(NeedsWindow));
        }
        // One edit keeps no more than its hash alive, but there can be many edits.
        if self.rewritten > MAX_EFFECT_BYTES {
            return Err(Abort::Effect);
        }
        self.pay(work::change(&self.keyspace.table, &change))?;
        self.append(change);
        if matches!(change.kind, Kind::Expiry | Kind::Copy)
            && let Some(Record::Packed(copy)) = self.keyspace.table.get(self.keyspace.table.key(change.key))
        {
            self.copied += copy.len();
        }
        match self.workspace.effect.len() {
            size if size + self.copied > MAX_EFFECT_BYTES => Err(Abort::Effect),
            size if size > self.context.room => Err(Abort::Window(NeedsWindow)),
            size if size + self.copied + self.rewritten > memory_room => Err(Abort::Window(NeedsWindow)),
            _ => Ok(()),
        }
    }

    fn append(&mut self, change: Change) {
        let Workspace { effect, undos, .. } = self.workspace;
        let start = effect.len();
        encode(&change, effect);
        let encoded = || self.last_string.insert(Arc::from(&effect[start..])).clone();
        let key = self.keyspace.table.key(change.key);
        let undo = apply(&mut self.keyspace.table, &change, key, encoded);
        if !matches!(self.context.growth, Growth::UpTo(_)) {
            self.has_stored_value |= stores_value(&change);
            self.growth += undo.growth(&self.keyspace.table);
        }
        let kept_before = undos.last().map_or(0, Undo::memory);
        let undo = match undos.last_mut() {
            Some(last) => last.absorb(undo),
            None => Some(undo),
        };
        if change.kind == Kind::Fields {
            self.rewritten += undo.as_ref().map_or_else(|| undos[undos.len() - 1].memory() - kept_before, Undo::memory);
        }
        undos.extend(undo);
    }

    /// Commands whose reply can be much larger than the data call this as they go.
    pub(crate) fn check_reply(&mut self, out: &Writer) -> Result<(), Abort> {
        let paid = std::mem::replace(&mut self.reply_paid, out.len());
        self.pay(2 * out.len().saturating_sub(paid))?;
        out.overflow().map_or(Ok(()), |overflow| Err(Abort::Reply(overflow)))
    }

    fn excess_growth(&self) -> Option<Abort> {
        let grown = self.keyspace.table.memory().saturating_sub(self.memory_at_start);
        match self.context.growth {
            Growth::UpTo(bytes) => (grown.saturating_sub(GROWTH_SLACK) > bytes).then_some(Abort::Growth(OUT_OF_MEMORY)),
            Growth::Refused(error) => (self.growth > 0).then_some(Abort::Growth(error)),
            Growth::MustShrink(error) => (self.has_stored_value && self.growth >= 0).then_some(Abort::Growth(error)),
        }
    }

    pub(crate) fn finish(mut self, out: &mut Writer) -> Result<Outcome, NeedsWindow> {
        let effect = match self.abort.or_else(|| self.excess_growth()) {
            None => Ok(self.keep()),
            Some(abort) => self.take_back(abort, out).map(|()| None),
        };
        self.workspace.effect.clear();
        self.workspace.effect.shrink_to(KEPT_EFFECT_BYTES);
        self.workspace.undos.shrink_to(KEPT_UNDOS);
        Ok(Outcome { effect: effect?, depends_on: self.depends_on })
    }

    fn keep(&mut self) -> Option<Effect> {
        let Workspace { effect, undos, .. } = self.workspace;
        if effect.is_empty() {
            return None;
        }
        undos.drain(..).for_each(|undo| self.keyspace.speculate(self.context.index, undo));
        let whole = self.last_string.take().filter(|record| record.len() == effect.len());
        Some(whole.unwrap_or_else(|| effect.as_slice().into()))
    }

    fn take_back(&mut self, abort: Abort, out: &mut Writer) -> Result<(), NeedsWindow> {
        self.workspace.undos.drain(..).rev().for_each(|undo| undo.play(&mut self.keyspace.table));
        out.truncate(self.reply_start);
        match abort {
            Abort::Window(needs_window) => return Err(needs_window),
            _ => out.error(abort),
        }
        Ok(())
    }
}

/// Checks a key and the length of its string, or a field's name and the length of its value.
pub(crate) fn check_sizes(name: &[u8], value_len: usize) -> Result<(), Abort> {
    if name.len() > MAX_KEY_BYTES {
        Err(Abort::Key)
    } else if value_len > MAX_VALUE_BYTES {
        Err(Abort::Value)
    } else {
        Ok(())
    }
}

fn stores_value(change: &Change) -> bool {
    match change.kind {
        Kind::String | Kind::Copy => true,
        Kind::Fields => decode::<Field>(change.body).any(|(field, _)| field.value.is_some()),
        Kind::Expiry | Kind::Delete | Kind::Clear => false,
    }
}

//! One pass over the source: compare each key with edkv's, write the keys that are missing, and sync.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, anyhow};
use edkv_client::Reply;
use edkv_wire::{MAX_KEY_BYTES, MAX_VALUE_BYTES, Receipt, is_feed_name};
use futures_util::future::{join_all, try_join_all};
use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use tokio::sync::Semaphore;

use super::access::Access;
use super::changes::Changes;
use super::pipeline::{Pipeline, STEP};
use super::source::{Master, Source};
use super::target::{NoRoom, TEMPORARY_KEYS, Target, looks_temporary};
use super::value::{Contents, Server, Type, Value, check_size, integer};
use super::{Fault, KEY_IS_FORBIDDEN, MAX_CLOCK_SKEW_MS, Policy, small_strings, whole};

/// The most bytes of values that are being copied at a time. A larger collection is copied alone.
const BYTES_IN_FLIGHT: usize = 4 * MAX_VALUE_BYTES;
/// How many steps of a scan are being copied at a time, so that the source, this process and edkv all work at once.
const STEPS_IN_FLIGHT: usize = 4;

/// How many times a reply with a [whole] key counts among the bytes in flight. A read in steps holds less of the source's memory.
const WEIGHT_OF_WHOLE: usize = 4;

/// What a pass expects of its keys.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Mode {
    /// edkv may well lack them. A later pass verifies what this one writes.
    Fill,
    /// edkv probably has them.
    Verify,
    /// Like `Fill`, but the source's changes are followed, so nothing needs verifying.
    Mirror,
    /// They have changed in the source, so they are written or deleted without a comparison.
    Changed,
}

/// What a pass found in one shard.
#[derive(Default)]
pub(super) struct Findings {
    /// Whether this is the shard's last pass, even if the pass has to write.
    is_last: bool,
    /// Keys that edkv already held exactly.
    pub(super) verified: u64,
    pub(super) written: u64,
    /// Whether a key was written that a later pass must verify.
    needs_verifying: bool,
    /// Keys that only edkv had. They have been deleted if the policy says so.
    pub(super) extra: u64,
    /// Keys that only edkv had, and that were deleted to make room for the next pass.
    pub(super) deleted_for_room: u64,
    /// The keys that were not taken or not verified, with the reasons.
    pub(super) skipped: BTreeMap<Vec<u8>, String>,
    /// The streams that have groups, if the source is followed.
    pub(super) with_groups: Vec<Vec<u8>>,
    /// If set, the other findings are incomplete or may not be durable.
    pub(super) interruption: Option<String>,
}

impl Findings {
    pub(super) fn new(is_last: bool) -> Self {
        Self { is_last, ..Self::default() }
    }

    /// Whether the shard needs no further pass.
    pub(super) fn is_final(&self) -> bool {
        self.interruption.is_none() && (self.is_last || !self.needs_verifying)
    }
}

pub(super) struct Pass<'a> {
    pub(super) source: &'a Source,
    pub(super) target: &'a Target,
    pub(super) policy: &'a Policy,
    pub(super) access: Access,
    pub(super) mode: Mode,
    /// Set while the source is followed, and may take writes. edkv then gets only versions of a key that the source has had.
    pub(super) changes: Option<&'a Changes>,
    /// The shards that this pass covers. Never borrowed across an `await`.
    pub(super) shards: RefCell<BTreeMap<u32, Findings>>,
}

enum Outcome {
    Gone,
    Verified,
    Written { expires_at: Option<i64> },
}

impl Pass<'_> {
    pub(super) async fn run(self, progress: &ProgressBar) -> Result<BTreeMap<u32, Findings>> {
        let shards = Vec::from_iter(self.shards.borrow().keys().copied());
        let marks = self.mark().await?;
        // What an interrupted pass left may take the room that this pass needs.
        for &shard in &shards {
            self.record_fault(shard, &[], self.delete_temporary_keys(shard).await)?;
        }
        for master in &self.source.masters {
            match self.copy_master(master, progress).await {
                Err(error) if self.policy.delete && error.is::<NoRoom>() => {
                    self.make_room(&shards, error).await?;
                    break;
                }
                copied => copied?,
            }
        }
        // Opening checks that no master has changed during the scans.
        let masters = self.source.open_all().await?;
        for &shard in &shards {
            if self.shards.borrow()[&shard].is_final() {
                self.record_fault(shard, &[], self.sweep(shard, &masters).await)?;
            }
        }
        self.sync(marks).await
    }

    /// Copies only `keys`. `masters` has a connection to each master.
    pub(super) async fn run_on(self, keys: &[Vec<u8>], masters: &[Pipeline]) -> Result<BTreeMap<u32, Findings>> {
        let (marks, memory, mut of_master) =
            (self.mark().await?, Semaphore::new(BYTES_IN_FLIGHT), vec![Vec::new(); masters.len()]);
        keys.iter().for_each(|key| of_master[self.source.owner_of(key)].push(key));
        let steps = masters.iter().zip(&of_master).flat_map(|(from, keys)| keys.chunks(STEP).map(move |it| (from, it)));
        let copy = async |(from, keys): (&Pipeline, &[&Vec<u8>])| {
            self.source.limit.pay_for_keys(keys.len()).await;
            self.copy_keys(from, keys, &memory).await
        };
        stream::iter(steps).map(Ok).try_for_each_concurrent(STEPS_IN_FLIGHT, copy).await?;
        self.sync(marks).await
    }

    /// Marks each shard. While the source is followed, a shard without a leader only interrupts its own part.
    async fn mark(&self) -> Result<Vec<(u32, Receipt)>> {
        let (shards, mut marks) = (Vec::from_iter(self.shards.borrow().keys().copied()), Vec::new());
        let asked = join_all(shards.iter().map(|&shard| self.target.client.mark(self.target.key_for(shard)))).await;
        for (shard, mark) in shards.into_iter().zip(asked) {
            let mark = match self.mode {
                Mode::Changed => self.record_fault(shard, &[], mark.map_err(Fault::from))?,
                _ => Some(mark?),
            };
            marks.extend(mark.map(|mark| (shard, mark.receipt)));
        }
        Ok(marks)
    }

    /// The sync also covers what was only read, which an interrupted run may have left speculative.
    async fn sync(self, marks: Vec<(u32, Receipt)>) -> Result<BTreeMap<u32, Findings>> {
        let synced = join_all(marks.iter().map(|&(_, mark)| self.target.client.sync(mark))).await;
        for ((shard, _), synced) in marks.into_iter().zip(synced) {
            self.record_fault(shard, &[], synced.map_err(Fault::from))?;
        }
        Ok(self.shards.into_inner())
    }

    /// Deletes the keys that the source lacks, and leaves the copying to another pass. Only a lack of room is a reason to
    /// delete before everything is copied. Fails with `no_room` if there was nothing to delete.
    async fn make_room(&self, shards: &[u32], no_room: anyhow::Error) -> Result<()> {
        let (masters, mut may_have_room) = (self.source.open_all().await?, false);
        for &shard in shards {
            let is_swept = self.record_fault(shard, &[], self.sweep(shard, &masters).await)?.is_some();
            self.findings(shard, |findings| {
                findings.deleted_for_room = std::mem::take(&mut findings.extra);
                may_have_room |= !is_swept || findings.deleted_for_room > 0;
                findings.interruption.get_or_insert_with(|| "edkv was full, so the deletes came first".to_owned());
            });
        }
        if may_have_room { Ok(()) } else { Err(no_room) }
    }

    async fn copy_master(&self, master: &Master, progress: &ProgressBar) -> Result<()> {
        let (from, memory) = (self.source.open(master, self.source.db()).await?, Semaphore::new(BYTES_IN_FLIGHT));
        let copy = async |keys: Vec<Vec<u8>>| {
            self.copy_keys(&from, &keys, &memory).await.map(|()| progress.inc(keys.len() as u64))
        };
        for shard_key in master.scans() {
            let step = async |cursor: Option<Vec<u8>>| match cursor {
                Some(at) => {
                    from.scan(shard_key, &at, self.policy.pattern()).await.map(|(next, keys)| Some((keys, next)))
                }
                None => Ok(None),
            };
            stream::try_unfold(Some(b"0".to_vec()), step).try_for_each_concurrent(STEPS_IN_FLIGHT, &copy).await?;
        }
        Ok(())
    }

    async fn copy_keys(&self, from: &Pipeline, keys: &[impl AsRef<[u8]>], memory: &Semaphore) -> Result<()> {
        let (client, now_ms) = (&self.target.client, from.now_ms());
        let is_wanted = |key: &&[u8]| {
            self.shards.borrow().get(&client.shard_of(key)).is_some_and(|findings| findings.interruption.is_none())
        };
        let keys = keys.iter().map(AsRef::as_ref).filter(is_wanted).collect();
        let (mut strings, mut others) = small_strings::read(from, keys).await.map_err(Fault::into_error)?;
        // Returns whether the key is left to the next way.
        let is_left = |key: &[u8], is_done: Result<bool, Fault>, outcome: Outcome| {
            let shard = client.shard_of(key);
            let is_done = self.record_fault(shard, key, is_done)?;
            if is_done == Some(true) {
                self.record(shard, key, &outcome, now_ms);
            }
            anyhow::Ok(is_done == Some(false))
        };
        if self.mode != Mode::Verify && !self.access.only_compares() {
            let writes = Vec::from_iter(strings.iter().map(|it| it.write(client, self.mode == Mode::Changed)));
            for (string, write) in std::mem::take(&mut strings).into_iter().zip(writes) {
                if is_left(string.key, write.await, Outcome::Written { expires_at: string.expires_at() })? {
                    strings.push(string);
                }
            }
        }
        for (key, check) in Vec::from_iter(strings.iter().map(|it| (it.key, it.verify(client)))) {
            others.extend(is_left(key, check.await, Outcome::Verified)?.then_some(key));
        }
        let copy = async |key: &[u8]| {
            let shard = client.shard_of(key);
            let copied = match self.mode {
                Mode::Changed => self.copy_changed_key(from, key, memory).await,
                _ => self.copy_key(from, key, memory).await,
            };
            self.record_fault(shard, key, copied)?.inspect(|outcome| self.record(shard, key, outcome, from.now_ms()));
            anyhow::Ok(())
        };
        try_join_all(others.into_iter().filter(is_wanted).map(copy)).await.map(drop)
    }

    /// Leaves an older value in edkv only if the key has changed again, and so is in the next round. `key` need not be a key at
    /// all, and is then no fault whatever its form.
    async fn copy_changed_key(&self, from: &Pipeline, key: &[u8], memory: &Semaphore) -> Result<Outcome, Fault> {
        let copied = match from.call("EXISTS", key, &[]).await {
            Ok(Reply::Int(0)) => Ok(Outcome::Gone),
            Err(Fault::Skipped(_)) if looks_temporary(key) => Ok(Outcome::Gone),
            Ok(_) => self.copy_key(from, key, memory).await,
            Err(fault) => return Err(fault),
        };
        let is_outdated = match copied {
            Ok(Outcome::Gone) => true,
            Err(Fault::Skipped(_)) => !self.has_changed(from, key).await?,
            _ => false,
        };
        if is_outdated && key.len() <= MAX_KEY_BYTES {
            self.target.delete(&[key.to_vec()]).await?;
        }
        copied
    }

    /// Whether the source is known to have changed `key` since this pass began.
    async fn has_changed(&self, from: &Pipeline, key: &[u8]) -> Result<bool> {
        let Some(changes) = self.changes else { return Ok(false) };
        changes.has_by_now(key, self.source.owner_of(key), from).await
    }

    /// Reads a key from the source, with one command if `is_small`.
    async fn read(&self, from: &Pipeline, key: &[u8], of_type: Type, is_small: bool) -> Result<Option<Value>, Fault> {
        if is_small {
            let copy_again = || self.changes.inspect(|changes| changes.put_back([key.to_vec()])).is_some();
            return whole::read(from, key, of_type, copy_again).await;
        }
        let value = Value::read(from, key, of_type).await?;
        match of_type != Type::String && self.has_changed(from, key).await? {
            true => Err(Fault::Skipped(whole::TOO_BUSY.to_owned())),
            false => Ok(value),
        }
    }

    async fn copy_key(&self, from: &Pipeline, key: &[u8], memory: &Semaphore) -> Result<Outcome, Fault> {
        check_size("the key", key.len(), MAX_KEY_BYTES)?;
        if looks_temporary(key) {
            return Err(Fault::Skipped("the import uses such names for its temporary keys".to_owned()));
        }
        let Some(of_type) = Type::of(from, key).await? else { return Ok(Outcome::Gone) };
        if of_type == Type::Stream && is_feed_name(key) {
            return Err(Fault::Skipped("edkv uses such names for its change feed".to_owned()));
        }
        let size = from.size(key, of_type).await?;
        let reply = if self.policy.follow { whole::size_if_small(from, key, of_type, size).await? } else { None };
        let weight = reply.map_or(size, |bytes| WEIGHT_OF_WHOLE * bytes);
        let reserved = memory.acquire_many(weight.min(BYTES_IN_FLIGHT) as u32).await;
        let _reserved = reserved.context("the semaphore is never closed")?;
        let Some(value) = self.read(from, key, of_type, reply.is_some()).await? else { return Ok(Outcome::Gone) };
        value.check_limits()?;
        if self.policy.follow && matches!(&value.contents, Contents::Stream(stream) if stream.has_groups()) {
            self.findings(self.target.client.shard_of(key), |findings| findings.with_groups.push(key.into()));
        }

        let is_equal = match Type::of(self.target, key).await? {
            Some(same) if same == of_type && self.mode != Mode::Changed => {
                let old = Value::read(self.target, key, same).await?;
                old.map(|old| old.matches(&value, from.expiry_tolerance_ms(), from.now_ms() + MAX_CLOCK_SKEW_MS))
            }
            other => other.map(|_| false),
        };
        match is_equal {
            Some(true) => Ok(Outcome::Verified),
            Some(false) if self.access.only_compares() => Err(Fault::Skipped("it would be overwritten".to_owned())),
            None if self.access.only_compares() => {
                Err(Fault::Skipped("it would be added, and may have been deleted".to_owned()))
            }
            Some(false) if self.access == Access::AddsOnly => {
                Err(Fault::Skipped("edkv holds another value or expiry, and keeps it".to_owned()))
            }
            Some(false) if !self.policy.replace => {
                Err(Fault::Skipped("edkv holds another value or expiry; --replace would overwrite it".to_owned()))
            }
            _ => {
                self.target.write(key, &value, self.policy.replace).await?;
                Ok(Outcome::Written { expires_at: value.ends_at() })
            }
        }
    }

    async fn delete_temporary_keys(&self, shard: u32) -> Result<(), Fault> {
        if self.access.only_compares() {
            return Ok(());
        }
        self.for_each_step(shard, TEMPORARY_KEYS, async |keys| self.target.delete(&keys).await).await
    }

    /// Deletes abandoned temporary keys, and then counts or deletes the keys that the source lacks.
    async fn sweep(&self, shard: u32, masters: &[Pipeline]) -> Result<(), Fault> {
        self.delete_temporary_keys(shard).await?;
        // A scan repeats keys after a change of leader.
        let mut extra = BTreeSet::new();
        let if_absent = async |key: Vec<u8>| match masters[self.source.owner_of(&key)].call("EXISTS", &key, &[]).await {
            // The user may not read the key, so the key is not this import's concern.
            Err(Fault::Skipped(why)) if why.contains(KEY_IS_FORBIDDEN) => Ok::<_, Fault>(None),
            Err(Fault::Skipped(why)) => Err(anyhow!("cannot tell which keys the source lacks: {why}").into()),
            reply => Ok((integer(&reply?)? == 0).then_some(key)),
        };
        let check = async |keys: Vec<Vec<u8>>| {
            let absent: Vec<_> = try_join_all(keys.into_iter().map(&if_absent)).await?.into_iter().flatten().collect();
            if self.policy.delete && !self.access.only_compares() && !absent.is_empty() {
                // After a flush of the source, edkv would hold the only copy of these keys.
                self.source.check_masters().await?;
                self.target.delete(&absent).await?;
            }
            extra.extend(absent);
            Ok(())
        };
        self.for_each_step(shard, self.policy.pattern(), check).await?;
        self.findings(shard, |findings| match self.policy.delete && self.access.only_compares() {
            true => findings.skipped.extend(extra.into_iter().map(|key| (key, "it would be deleted".to_owned()))),
            false => findings.extra = extra.len() as u64,
        });
        Ok(())
    }

    /// Scans edkv's `shard`, and gives the keys of each step to `visit`.
    async fn for_each_step(
        &self,
        shard: u32,
        pattern: &[u8],
        mut visit: impl AsyncFnMut(Vec<Vec<u8>>) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        let mut cursor = Some(b"0".to_vec());
        while let Some(at) = cursor {
            let keys;
            (cursor, keys) = self.target.scan(shard, &at, pattern).await?;
            self.source.limit.pay_for_keys(keys.len()).await;
            visit(keys).await?;
        }
        Ok(())
    }

    fn record(&self, shard: u32, key: &[u8], outcome: &Outcome, now_ms: i64) {
        self.findings(shard, |findings| match *outcome {
            Outcome::Gone => {}
            Outcome::Verified => findings.verified += 1,
            Outcome::Written { expires_at } => {
                findings.written += 1;
                // edkv's clock may already have expired such a key, and then no pass could ever verify the key.
                let lasts = expires_at.is_none_or(|time| time > now_ms + MAX_CLOCK_SKEW_MS);
                if lasts && matches!(self.mode, Mode::Fill | Mode::Verify) {
                    findings.needs_verifying = true;
                    if findings.is_last {
                        findings
                            .skipped
                            .insert(key.into(), "copied, but not verified: the source is changing".to_owned());
                    }
                }
            }
        });
    }

    /// Records a fault that concerns only `key` or `shard`, and fails for any other fault.
    fn record_fault<T>(&self, shard: u32, key: &[u8], outcome: Result<T, Fault>) -> Result<Option<T>> {
        match outcome {
            Ok(value) => return Ok(Some(value)),
            Err(Fault::Fatal(error)) => return Err(error),
            Err(Fault::Skipped(why)) => self.findings(shard, |findings| drop(findings.skipped.insert(key.into(), why))),
            Err(Fault::Interrupted(why)) => self.findings(shard, |findings| findings.interruption = Some(why)),
        }
        Ok(None)
    }

    fn findings(&self, shard: u32, update: impl FnOnce(&mut Findings)) {
        // A key may have gone to a new shard while it was being copied.
        let new = || Findings { interruption: Some("a shard has been split".to_owned()), ..Findings::default() };
        update(self.shards.borrow_mut().entry(shard).or_insert_with(new));
    }
}

//! The log in memory, with its commit and applied indexes.
//!
//! ```text
//!            base          applied   commit                last
//!  ...........|---------------|--------|--------------------|
//!   forgotten  kept for others          speculative
//! ```
//!
//! The [disk](crate::disk) has its own indexes: a follower may learn that an entry is committed before flushing the
//! entry.
//!
//! A leader's newest writes are in the *open run*. They are entries like any other. The run is sealed, and so can be shared,
//! when the host polls.

use std::borrow::Cow;
use std::collections::VecDeque;

use crate::data::OpenData;
use crate::prefetch::{prefetch, prefetch_queue};
use crate::{CommittedMeta, ENTRY_WEIGHT, Entries, HistoryId, Index, Membership, Payload, Position, Run, Stored, Term};

/// The open run is sealed at this length, so that no put waits for a long copy when its buffer grows.
const RUN_BYTES: usize = 64 << 10;
/// A write of this length is a run of its own, and so is not copied if the host gives up its buffer.
const LONE_WRITE_BYTES: usize = 4 << 10;
/// One call frees at most twice the entries that it applies, plus this many. A backlog shrinks, and no call takes long.
const FORGET_AT_ONCE: u64 = 1024;
/// The capacity that [`trim`] always leaves.
const KEPT_ITEMS: usize = 32;

/// Frees the capacity that a past backlog left in `queue`.
pub(crate) fn trim<T>(queue: &mut VecDeque<T>) {
    let ample = KEPT_ITEMS.max(4 * queue.len());
    if queue.capacity() > 4 * ample {
        queue.shrink_to(ample);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Log {
    /// The entry just before the first one in memory. Always applied.
    base: Position,
    /// The membership as of `base`.
    base_membership: Membership,
    items: VecDeque<Item>,
    /// The entries after `items`, all of the last term.
    open: OpenData,
    last: Position,
    /// The running total of sizes at `base`, and (below) at the commit index and at `last`.
    base_bytes: u64,
    commit_bytes: u64,
    last_bytes: u64,
    /// The state at the commit index.
    committed_meta: CommittedMeta,
    /// The latest membership in the log, committed or not.
    membership: Membership,
    applied: Index,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Item {
    run: Run,
    /// The index of the run's last entry.
    last: Index,
    /// The running total of sizes, this run's included.
    bytes: u64,
}

impl Item {
    /// The index before the run's first entry.
    #[inline]
    fn after(&self) -> Index {
        Index(self.last.0 - self.run.count())
    }

    /// The places in the run of the entries after `after` and up to `through`.
    #[inline]
    fn places(&self, after: Index, through: Index) -> std::ops::Range<u64> {
        after.since(self.after())..through.min(self.last).since(self.after())
    }
}

impl Log {
    /// An empty log that follows the snapshot `committed_meta`. The host already has the snapshot's data.
    pub(crate) fn after(committed_meta: CommittedMeta) -> Self {
        let (base, membership) = (committed_meta.last(), committed_meta.membership().clone());
        let (items, open, base_bytes, commit_bytes, last_bytes) = Default::default();
        Self {
            base,
            base_membership: membership.clone(),
            items,
            open,
            last: base,
            base_bytes,
            commit_bytes,
            last_bytes,
            committed_meta,
            membership,
            applied: base.index,
        }
    }

    pub(crate) fn restore(stored: Stored) -> Self {
        let mut log = Self::after(stored.committed_meta);
        stored.entries.into_iter().for_each(|run| log.append(run));
        log.commit_to(stored.commit.min(log.last().index));
        log
    }

    pub(crate) fn prefetch_heap(&self) {
        prefetch(self.membership.members());
        prefetch(self.committed_meta.membership().members());
        self.committed_meta.epochs().last().into_iter().for_each(prefetch);
        prefetch_queue(&self.items);
    }

    /// Prefetches the oldest run, which the next commit will apply and free.
    pub(crate) fn prefetch_run(&self) {
        self.items.front().and_then(|item| item.run.data()).inspect(|data| data.prefetch());
    }

    pub(crate) fn committed_meta(&self) -> &CommittedMeta {
        &self.committed_meta
    }

    pub(crate) fn membership(&self) -> &Membership {
        &self.membership
    }

    /// The membership as of `index`, which must not be before the base.
    pub(crate) fn membership_at(&self, index: Index) -> &Membership {
        let latest = self.items.range(..self.place_of(index + 1)).rev().find_map(|item| match &item.run.payload {
            Payload::Membership(membership) => Some(&**membership),
            _ => None,
        });
        latest.unwrap_or(&self.base_membership)
    }

    pub(crate) fn base(&self) -> Position {
        self.base
    }

    pub(crate) fn is_all_committed(&self) -> bool {
        self.commit() == self.last().index
    }

    /// The last entry that a client can have been shown: the last write or settle entry, or the last that is committed.
    #[inline]
    pub(crate) fn last_shown(&self) -> Index {
        if self.open.count() > 0 {
            return self.last.index;
        }
        let shown = self.uncommitted().rfind(|item| !matches!(item.run.payload, Payload::Membership(_)));
        shown.map_or(self.commit(), |item| item.last)
    }

    pub(crate) fn has_uncommitted_writes(&self) -> bool {
        self.open.count() > 0 || self.uncommitted().rev().any(|item| item.run.data().is_some())
    }

    /// The sealed runs that are not wholly committed.
    fn uncommitted(&self) -> impl DoubleEndedIterator<Item = &Item> {
        self.items.range(self.place_of(self.commit() + 1)..)
    }

    pub(crate) fn commit(&self) -> Index {
        self.committed_meta.last().index
    }

    pub(crate) fn applied(&self) -> Index {
        self.applied
    }

    pub(crate) fn is_applied(&self) -> bool {
        self.applied == self.commit()
    }

    pub(crate) fn last(&self) -> Position {
        self.last
    }

    pub(crate) fn history(&self) -> Option<HistoryId> {
        self.committed_meta.history()
    }

    /// The entry at `index`, if it is in memory or is the base.
    pub(crate) fn position(&self, index: Index) -> Option<Position> {
        if index <= self.base.index || index > self.last.index {
            return Some(self.base).filter(|base| base.index == index);
        }
        let item = if self.base.term == self.last.term { None } else { self.items.get(self.place_of(index)) };
        Some(Position { term: item.map_or(self.last.term, |item| item.run.term), index })
    }

    pub(crate) fn holds(&self, position: Position) -> bool {
        self.position(position.index) == Some(position)
    }

    /// The last entry, no later than `theirs`, at which this log could match a log that holds `theirs`. If that entry
    /// is before the base, the result has only a valid index.
    pub(crate) fn last_possible_match(&self, theirs: Position) -> Position {
        let not_later = self.items.partition_point(|item| item.run.term <= theirs.term);
        let index = self.items.get(not_later).map_or(self.last.index, Item::after).min(theirs.index);
        match self.position(index) {
            Some(position) if position.term <= theirs.term => position,
            _ => Position { term: Term(0), index: index.min(self.base.index.previous()) },
        }
    }

    /// The size of the entries in memory that are after `after` and up to `through`.
    #[inline]
    pub(crate) fn bytes(&self, after: Index, through: Index) -> u64 {
        self.total_at(through).saturating_sub(self.total_at(after.min(through)))
    }

    /// The entries after `after` and up to `through`: as many as fit in `max_bytes`, but at least one.
    pub(crate) fn batch(&self, after: Index, through: Index, max_bytes: u64) -> Entries {
        let (after, mut through) = (after.max(self.base.index), through.min(self.last.index));
        let mut entries = Entries::default();
        if through <= after {
            return entries;
        }
        let open = if through > self.last_sealed() { self.item_of(self.open.clone().seal()) } else { None };
        let limit = self.total_at(after).saturating_add(max_bytes);
        for item in self.items.range(self.place_of(after + 1)..).chain(&open) {
            if item.bytes > limit {
                let fitting = item.run.count_within(limit.saturating_sub(item.bytes - item.run.size()));
                through = through.min((item.after() + fitting).max(after + 1));
            }
            if item.after() >= through {
                break;
            }
            entries.push(item.run.slice(item.places(after, through)));
        }
        entries
    }

    /// Appends a write in the last entry's term.
    #[inline]
    pub(crate) fn append_write(&mut self, write: Cow<[u8]>) {
        if write.len() >= LONE_WRITE_BYTES {
            return self.append(Run::of_write(self.last.term, write));
        }
        if self.open.length() >= RUN_BYTES {
            self.seal();
        }
        self.open.push(&write);
        self.last.index = self.last.index + 1;
        self.last_bytes += ENTRY_WEIGHT + write.len() as u64;
    }

    #[inline(always)]
    pub(crate) fn prefetch_for_command(this: *const Self, writes: bool) {
        if writes {
            crate::prefetch_to_write(crate::field!(this.open));
            crate::prefetch_to_write(crate::field!(this.last));
            crate::prefetch_to_write(crate::field!(this.last_bytes));
            crate::prefetch_at(crate::field!(this.commit_bytes));
        }
        crate::prefetch_at(crate::field!(this.last));
        crate::prefetch_at(crate::field!(this.committed_meta));
    }

    #[inline(always)]
    pub(crate) fn prefetch_end(&self) {
        self.open.prefetch_for_push();
    }

    /// Ends the open run, so that [`Self::batch`] shares its entries instead of copying them.
    #[inline]
    pub(crate) fn seal(&mut self) {
        if self.open.count() > 0 {
            let data = self.open.seal();
            self.items.extend(self.item_of(data));
        }
    }

    /// The item for the open run's `data`.
    fn item_of(&self, data: Option<crate::Data>) -> Option<Item> {
        let run = Run { term: self.last.term, payload: Payload::Data(data?) };
        Some(Item { run, last: self.last.index, bytes: self.last_bytes })
    }

    /// The last entry before the open run.
    #[inline]
    pub(crate) fn last_sealed(&self) -> Index {
        Index(self.last.index.0 - self.open.count())
    }

    pub(crate) fn append(&mut self, run: Run) {
        self.seal();
        if let Payload::Membership(membership) = &run.payload {
            self.membership.clone_from(membership);
        }
        self.last = Position { term: run.term, index: self.last.index + run.count() };
        self.last_bytes += run.size();
        self.items.push_back(Item { run, last: self.last.index, bytes: self.last_bytes });
    }

    /// Drops every entry after `last`, and reverts any membership change among them.
    pub(crate) fn truncate(&mut self, last: Index) {
        assert!(last >= self.commit(), "a committed entry is being replaced");
        let Some(position) = self.position(last) else { return };
        self.seal();
        (self.last, self.last_bytes) = (position, self.total_at(last));
        self.items.truncate(self.items.partition_point(|item| item.after() < last));
        if let Some(item) = self.items.back_mut() {
            let kept = item.places(Index(0), last);
            let skipped = if mutant::on("truncate-a-run-at-its-start") { item.last.since(last) } else { 0 };
            item.run.keep(skipped..skipped + kept.end);
            (item.last, item.bytes) = (last, self.last_bytes);
        }
        let latest = self.uncommitted().rev().find_map(|item| match &item.run.payload {
            Payload::Membership(membership) => Some(&**membership),
            _ => None,
        });
        self.membership = latest.unwrap_or(self.committed_meta.membership()).clone();
    }

    pub(crate) fn commit_to(&mut self, index: Index) {
        let commit = self.commit();
        if index <= commit {
            return;
        }
        if index > self.last_sealed() {
            self.seal();
        }
        for item in self.items.range(self.place_of(commit + 1)..).take_while(|item| item.after() < index) {
            let through = if mutant::on("commit-a-whole-run") { item.last } else { item.last.min(index) };
            self.committed_meta.commit(&item.run, through);
        }
        self.commit_bytes = self.find_total_at(self.commit());
    }

    #[inline]
    pub(crate) fn unapplied(&self) -> impl Iterator<Item = (Index, &[u8])> + Clone {
        self.unapplied_through(self.commit())
    }

    #[inline]
    pub(crate) fn unapplied_through(&self, last: Index) -> impl Iterator<Item = (Index, &[u8])> + Clone {
        let (applied, commit) = (self.applied, last.clamp(self.applied, self.commit()));
        let items = self.items.range(self.place_of(applied + 1)..).take_while(move |item| item.after() < commit);
        items.filter_map(move |item| item.run.writes(item.after(), item.places(applied, commit))).flatten()
    }

    /// Records that the entries up to `through` are applied, and frees entries up to `keep_after`.
    pub(crate) fn note_applied(&mut self, through: Index, keep_after: Index) {
        let most = FORGET_AT_ONCE + 2 * through.since(self.applied);
        self.applied = through.clamp(self.applied, self.commit());
        self.forget(keep_after.min(self.base.index + most));
    }

    /// Frees the oldest entries, until the rest up to `through` take no more than `bytes`.
    pub(crate) fn forget_beyond(&mut self, through: Index, bytes: u64) {
        let excess_ends = self.total_at(through).saturating_sub(bytes);
        if excess_ends > self.base_bytes {
            let item = self.items.get(self.items.partition_point(|item| item.bytes < excess_ends));
            let before = |item: &Item| item.run.count_within(excess_ends - 1 - (item.bytes - item.run.size()));
            self.forget(item.map_or(through, |item| item.after() + before(item) + 1));
        }
    }

    fn forget(&mut self, through: Index) {
        let through = through.min(self.applied);
        let Some(base) = self.position(through).filter(|&it| it != self.base) else { return };
        (self.base, self.base_bytes) = (base, self.total_at(through));
        while let Some(item) = self.items.pop_front_if(|item| item.last <= through) {
            if let Payload::Membership(membership) = item.run.payload {
                self.base_membership = *membership;
            }
        }
        if let Some(item) = self.items.front_mut().filter(|item| item.after() < through) {
            item.run.keep(item.places(through, item.last));
        }
        trim(&mut self.items);
    }

    /// The place in `items` of the first run that ends at or after `index`.
    #[inline]
    fn place_of(&self, index: Index) -> usize {
        self.items.partition_point(|item| item.last < index)
    }

    /// The running total of sizes at `index`, or at the nearer end of the log if that entry is not in memory.
    #[inline]
    fn total_at(&self, index: Index) -> u64 {
        match index {
            _ if index >= self.last.index => self.last_bytes,
            _ if index <= self.base.index => self.base_bytes,
            _ if index == self.commit() => self.commit_bytes,
            _ => self.find_total_at(index),
        }
    }

    fn find_total_at(&self, index: Index) -> u64 {
        let later = match self.items.get(self.place_of(index)) {
            Some(item) if item.last == index => return item.bytes,
            Some(item) => return item.bytes - item.run.size() + item.run.size_of(index.since(item.after())),
            None => self.open.length() as u64 - self.open.length_of(index.since(self.last_sealed())),
        };
        self.last_bytes - later - self.last.index.since(index) * ENTRY_WEIGHT
    }
}

#[cfg(test)]
#[path = "log_tests.rs"]
mod tests;

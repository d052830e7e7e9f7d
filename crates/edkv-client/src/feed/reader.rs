//! A feed's tasks, which see to it that each slot is followed exactly once, whatever splits there have been.
//!
//! A task that follows a shard has a *claim* on it. A cursor does not say which slots it covers, so each range of slots is
//! *looked after*: its leader names the streams that the range has been in. If one of those is claimed, the range is left
//! with that claim. Otherwise its shard begins with a snapshot. A claim that cannot go on has its ranges looked after again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use edkv_wire::{ErrorReply, FeedId, FeedSplit, key_in};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;

use super::change::Batch;
use super::line::Lines;
use super::outlet::Outlet;
use super::{Cursor, Event, FeedPosition, Source, snapshot};
use crate::Error;
use crate::owners::{Owner, Slots};

/// The most snapshots in memory at once.
const MAX_SNAPSHOTS: usize = 4;

struct Reader {
    source: Arc<Source>,
    outlet: Outlet,
    lines: Lines,
    snapshots: Semaphore,
    /// `None` stands for every shard.
    wanted: Option<BTreeSet<u32>>,
    claims: Mutex<BTreeMap<u32, Claim>>,
    jobs: mpsc::UnboundedSender<Job>,
}

#[derive(Default)]
struct Claim {
    /// Empty until the shard's snapshot has been made.
    stream: String,
    ranges: Vec<Slots>,
}

enum Job {
    LookAfter(Slots),
    Follow(u32, Cursor),
    /// Looks for a shard that the caller has named, and the map lacks.
    Find(u32),
}

/// Ends only if a line has panicked.
pub(super) async fn run(source: Source, outlet: Outlet, wanted: Option<BTreeSet<u32>>, position: FeedPosition) {
    let ((jobs, mut due), map, mut tasks) = (mpsc::unbounded_channel(), source.client.slots(), JoinSet::new());
    let (source, snapshots, (lines, claims)) = (Arc::new(source), Semaphore::new(MAX_SNAPSHOTS), Default::default());
    let reader = Arc::new(Reader { source, outlet, lines, snapshots, wanted, claims, jobs });
    let is_missing = |shard: &&u32| !map.shards().contains(shard) && !position.cursors.contains_key(shard);
    reader.wanted.iter().flatten().filter(is_missing).for_each(|&shard| reader.start(Job::Find(shard)));
    for (shard, cursor) in position.cursors.into_iter().filter(|&(shard, _)| reader.wants(shard)) {
        reader.claims.lock().entry(shard).or_default().stream = cursor.stream.clone();
        reader.start(Job::Follow(shard, cursor));
    }
    map.shards()
        .filter(|&shard| reader.wants(shard))
        .for_each(|shard| reader.start(Job::LookAfter(map.slots_of(shard))));
    loop {
        tokio::select! {
            Some(job) = due.recv() => drop(tasks.spawn(reader.clone().carry_out(job))),
            Some(ended) = tasks.join_next() => match ended {
                Ok(Some(())) => {}
                Err(failed) if failed.is_panic() => std::panic::resume_unwind(failed.into_panic()),
                Ok(None) | Err(_) => return,
            },
        }
    }
}

impl Reader {
    fn start(&self, job: Job) {
        _ = self.jobs.send(job);
    }

    fn wants(&self, shard: u32) -> bool {
        self.wanted.as_ref().is_none_or(|wanted| wanted.contains(&shard))
    }

    /// Gives `None` if a line has panicked.
    async fn carry_out(self: Arc<Self>, job: Job) -> Option<()> {
        match job {
            Job::Follow(shard, cursor) => self.follow(shard, cursor).await?,
            Job::LookAfter(slots) => self.look_after(slots).await,
            Job::Find(shard) => {
                self.insist(|| self.source.client.look_for(shard, Instant::now())).await;
                self.look_after(self.source.client.slots().slots_of(shard)).await;
            }
        }
        Some(())
    }

    /// Repeats `attempt` until it succeeds. The caller is given each error.
    async fn insist<T, F: Future<Output = Result<T, Error>>>(&self, attempt: impl Fn() -> F) -> T {
        loop {
            match attempt().await {
                Ok(value) => return value,
                Err(error) => self.outlet.offer(Err(error)).await,
            }
        }
    }

    async fn look_after(&self, slots: Slots) {
        let owner = self.insist(|| self.source.client.owner_in(&slots)).await;
        owner.rest_of(&slots).for_each(|rest| self.start(Job::LookAfter(rest)));
        if !self.wants(owner.shard) {
            return self.report_unfollowed(owner.shard).await;
        }
        if self.claim(&owner) {
            match self.insist(|| self.offer_snapshot(&owner)).await {
                Some(cursor) => self.start(Job::Follow(owner.shard, cursor)),
                None => self.release(owner.shard),
            }
        }
    }

    /// Leaves the owner's slots with the claim that covers them. Returns whether that claim is new.
    fn claim(&self, owner: &Owner) -> bool {
        let mut claims = self.claims.lock();
        let claimant = |stream: &String| claims.iter().find(|(_, claim)| claim.stream == *stream).map(|it| *it.0);
        let shard = match claims.contains_key(&owner.shard) {
            true => owner.shard,
            false => owner.former_streams.iter().find_map(claimant).unwrap_or(owner.shard),
        };
        let is_new = !claims.contains_key(&shard);
        claims.entry(shard).or_default().ranges.push(owner.slots.clone());
        is_new
    }

    fn release(&self, shard: u32) {
        let ranges = self.claims.lock().remove(&shard).unwrap_or_default().ranges;
        ranges.into_iter().for_each(|slots| self.start(Job::LookAfter(slots)));
    }

    /// Returns the snapshot's cursor once the caller has taken the snapshot, or `None` if the shard has been split.
    async fn offer_snapshot(&self, &Owner { shard, ref slots, .. }: &Owner) -> Result<Option<Cursor>, Error> {
        let _permit = self.snapshots.acquire().await;
        let (keys, cursor) = snapshot::take(&self.source, shard, &key_in(slots)).await?;
        // Before the check, so that a child that is born after the check finds this claim.
        self.claims.lock().entry(shard).or_default().stream = cursor.stream.clone();
        if self.source.client.owner_in(slots).await?.slots != *slots {
            return Ok(None);
        }
        self.outlet.offer(Ok((Event::Snapshot { shard, keys }, vec![(shard, cursor.clone())]))).await;
        Ok(Some(cursor))
    }

    /// Follows one stream to its end.
    async fn follow(&self, shard: u32, mut cursor: Cursor) -> Option<()> {
        let client = &self.source.client;
        loop {
            if let Some(address) = client.leader_address(client.shard_of(&cursor.stream)) {
                cursor = self.lines.follow((&self.source, &self.outlet), address, shard, cursor).await?;
            }
            match self.insist(|| self.step(shard, cursor.clone())).await {
                Some(next) => cursor = next,
                None => return Some(()),
            }
        }
    }

    /// Reads once without a line. Returns the new cursor once the caller has taken any event, unless the stream has ended.
    async fn step(&self, shard: u32, mut cursor: Cursor) -> Result<Option<Cursor>, Error> {
        match self.source.changes_after(&cursor).await {
            Ok(None) => return Ok(Some(cursor)),
            Ok(Some(Batch { changes, last, rereads })) if rereads.is_empty() => {
                cursor.id = last;
                match changes.is_empty() {
                    true => self.outlet.skip(shard, cursor.clone()),
                    false => {
                        self.outlet.offer(Ok((Event::Changes { shard, changes }, vec![(shard, cursor.clone())]))).await
                    }
                }
                return Ok(Some(cursor));
            }
            Ok(Some(_)) | Err(Error::Rejected(ErrorReply::Stale(_))) => self.release(shard),
            Err(Error::Rejected(error)) if error.code() == "SPLIT" => {
                self.cross(shard, FeedSplit::parse(&error.to_string()).ok_or(Error::Rejected(error))?).await;
            }
            Err(error) => return Err(error),
        }
        Ok(None)
    }

    /// Goes on with both halves of `shard`: from the split, or else with snapshots.
    async fn cross(&self, shard: u32, FeedSplit { id, halves }: FeedSplit) {
        let (child, slots) = (halves[1].shard, halves[1].slots.clone());
        if id == FeedId::default() || halves[0].shard != shard || self.claims.lock().contains_key(&child) {
            return self.release(shard);
        }
        let followed = || halves.iter().filter(|half| self.wants(half.shard));
        let claims =
            followed().map(|it| (it.shard, Claim { stream: it.stream.clone(), ranges: vec![it.slots.clone()] }));
        self.claims.lock().extend(claims);
        let cursors = Vec::from_iter(halves.map(|half| (half.shard, Cursor { stream: half.stream, id })));
        self.outlet.offer(Ok((Event::Split { shard, child, slots }, cursors.clone()))).await;
        for (half, cursor) in cursors {
            match self.wants(half) {
                true => self.start(Job::Follow(half, cursor)),
                false => self.report_unfollowed(half).await,
            }
        }
    }

    async fn report_unfollowed(&self, child: u32) {
        let words = format!("a split has given some of this feed's keys to shard {child}; name that shard in a feed");
        self.outlet.offer(Err(Error::rejected(words))).await;
    }
}

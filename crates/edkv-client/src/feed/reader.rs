//! A feed's tasks, which see to it that each slot is followed exactly once.
//!
//! Each range of slots is *looked after*: its leader says whose it is, and [`Claims`] says whether a stream that is followed
//! covers that shard. Otherwise the shard begins with a snapshot. A claim that ends has its ranges looked after again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use edkv_wire::{ErrorReply, FeedSplit};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;

use super::change::Batch;
use super::claims::{Claims, Extent, Need, split_in};
use super::line::Lines;
use super::outlet::Outlet;
use super::{Cursor, Event, FeedPosition, ShardCopy, Source, snapshot};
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
    claims: Mutex<Claims>,
    /// The streams that the position has for shards that are not wanted.
    unfollowed: Mutex<BTreeMap<u32, String>>,
    /// The unwanted shards that the caller has been told of.
    reported: Mutex<BTreeSet<u32>>,
    jobs: mpsc::UnboundedSender<Job>,
}

enum Job {
    LookAfter(Slots),
    Follow(u32, Cursor),
    /// Looks after a shard that the caller has named, even if the map lacks it.
    Find(u32),
    /// Learns the slots of a named shard's stream, while a node still knows them.
    AskExtent(u32),
}

/// Ends only if a line has panicked.
pub(super) async fn run(source: Source, outlet: Outlet, wanted: Option<BTreeSet<u32>>, position: FeedPosition) {
    let ((jobs, mut due), map, mut tasks) = (mpsc::unbounded_channel(), source.client.slots(), JoinSet::new());
    let (source, snapshots) = (Arc::new(source), Semaphore::new(MAX_SNAPSHOTS));
    let (lines, claims, unfollowed, reported) = Default::default();
    let reader = Arc::new(Reader { source, outlet, lines, snapshots, wanted, claims, unfollowed, reported, jobs });
    for (shard, cursor) in position.cursors {
        if reader.wants(shard) {
            reader.claims.lock().replace(shard, Extent::Unasked(cursor.stream.clone()));
            reader.start(Job::Follow(shard, cursor));
        } else {
            reader.unfollowed.lock().insert(shard, cursor.stream);
        }
    }
    match &reader.wanted {
        None => reader.look_after_each(map.shards().map(|shard| map.slots_of(shard))),
        Some(wanted) => wanted.iter().for_each(|&shard| {
            let is_claimed = reader.claims.lock().extent(shard).is_some();
            reader.start(if is_claimed { Job::AskExtent(shard) } else { Job::Find(shard) });
        }),
    }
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

    fn look_after_each(&self, ranges: impl IntoIterator<Item = Slots>) {
        ranges.into_iter().for_each(|slots| self.start(Job::LookAfter(slots)));
    }

    fn wants(&self, shard: u32) -> bool {
        self.wanted.as_ref().is_none_or(|wanted| wanted.contains(&shard))
    }

    /// Gives `None` if a line has panicked.
    async fn carry_out(self: Arc<Self>, job: Job) -> Option<()> {
        match job {
            Job::Follow(shard, cursor) => self.follow(shard, cursor).await?,
            Job::LookAfter(slots) => self.look_after(slots).await,
            Job::AskExtent(shard) => _ = self.insist(|| self.extent_of(shard)).await,
            Job::Find(shard) => {
                let client = &self.source.client;
                let find = || async move {
                    client.look_for(shard, Instant::now()).await?;
                    let map = client.slots();
                    map.shards().contains(&shard).then(|| map.slots_of(shard)).ok_or(Error::no_such_shard(shard))
                };
                self.look_after(self.insist(find).await).await;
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
        self.look_after_each(owner.rest_of(&slots));
        loop {
            let need = self.claims.lock().assign(&owner, self.wants(owner.shard));
            match need {
                Need::Nothing => return,
                Need::ExtentOf(other) => _ = self.insist(|| self.extent_of(other)).await,
                Need::Warning => return self.report_unfollowed(owner.shard).await,
                Need::Snapshot => return self.insist(|| self.begin_with_snapshot(&owner)).await,
            }
        }
    }

    /// The slots of the claim of `shard`, if it has one and they can be known.
    async fn extent_of(&self, shard: u32) -> Result<Option<Slots>, Error> {
        let extent = self.claims.lock().extent(shard);
        match extent {
            Some(Extent::Unasked(stream)) => {
                let slots = self.source.slots_of(shard, &stream).await?;
                self.claims.lock().note_extent(shard, slots.clone());
                Ok(slots)
            }
            Some(Extent::Known(slots)) => Ok(Some(slots)),
            Some(Extent::Forgotten) | None => Ok(None),
        }
    }

    /// Follows the shard once the caller has taken its snapshot, unless the shard has other slots by now.
    async fn begin_with_snapshot(&self, &Owner { shard, ref slots, .. }: &Owner) -> Result<(), Error> {
        let _permit = self.snapshots.acquire().await;
        let taken = snapshot::take(&self.source, shard, slots).await?;
        let owner = self.source.client.owner_in(slots).await?;
        let Some((keys, cursor)) = taken.filter(|_| (owner.shard, &owner.slots) == (shard, slots)) else {
            return self.end_claim(shard).await;
        };
        // A later feed of more shards would get older changes of the snapshot's keys from those streams.
        let is_former = |_: &u32, stream: &mut String| owner.former_streams.contains(stream);
        let mut cursors = Vec::from_iter(self.unfollowed.lock().extract_if(.., is_former).map(|it| (it.0, None)));
        cursors.push((shard, Some(cursor.clone())));
        self.outlet.offer(Ok((Event::Snapshot { shard, keys }, cursors))).await;
        self.start(Job::Follow(shard, cursor));
        Ok(())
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
                    false => self.outlet.offer_changes(shard, changes, cursor.clone()).await,
                }
                return Ok(Some(cursor));
            }
            Ok(Some(_)) | Err(Error::Rejected(ErrorReply::Stale(_))) => self.end_claim(shard).await?,
            Err(error) => self.cross(shard, split_in(error)?).await?,
        }
        Ok(None)
    }

    /// Goes on with both halves of `shard`. If the reader was too far behind, each half's cursor is stale.
    async fn cross(&self, shard: u32, split: FeedSplit) -> Result<(), Error> {
        self.claims.lock().note_extent(shard, Some(split.slots()));
        let FeedSplit { id, halves } = split;
        let (child, slots) = (halves[1].shard, halves[1].slots.clone());
        if halves[0].shard != shard || self.claims.lock().extent(child).is_some() {
            return self.end_claim(shard).await;
        }
        let cursor = |stream: &String| Cursor { stream: stream.clone(), id };
        let cursors = halves.iter().map(|half| (half.shard, Some(cursor(&half.stream)))).collect();
        self.outlet.offer(Ok((Event::Split { shard, child, slots }, cursors))).await;
        if !self.wants(child) {
            self.unfollowed.lock().insert(child, halves[1].stream.clone());
            self.report_unfollowed(child).await;
        }
        let mut claims = self.claims.lock();
        for half in halves.into_iter().filter(|half| self.wants(half.shard)) {
            self.look_after_each(claims.replace(half.shard, Extent::Known(half.slots)));
            self.start(Job::Follow(half.shard, cursor(&half.stream)));
        }
        Ok(())
    }

    /// Ends a claim that cannot go on. The caller first hears of any keys that no snapshot will replace.
    async fn end_claim(&self, shard: u32) -> Result<(), Error> {
        if !self.exists(shard).await? {
            self.outlet.offer(Ok((Event::Snapshot { shard, keys: ShardCopy::default() }, vec![(shard, None)]))).await;
        } else if self.wanted.is_some() {
            self.report_departed_slots(shard).await?;
        }
        self.look_after_each(self.claims.lock().end(shard));
        if self.wanted.is_some() {
            self.start(Job::Find(shard));
        }
        Ok(())
    }

    /// Whether the cluster has `shard`. A restore may have fewer shards than its backup.
    async fn exists(&self, shard: u32) -> Result<bool, Error> {
        let (client, map) = (&self.source.client, self.source.client.slots());
        let is_listed = map.shards().contains(&shard) && shard <= client.owner_in(&map.slots_of(shard)).await?.shard;
        Ok(is_listed || shard <= client.last_shard().await?)
    }

    /// Tells the caller of each unwanted shard that has some of the slots of the claim of `shard`, or may have.
    async fn report_departed_slots(&self, shard: u32) -> Result<(), Error> {
        let mut ranges = Vec::from_iter(self.extent_of(shard).await?);
        if ranges.is_empty() && !(0..=self.source.client.last_shard().await?).all(|other| self.wants(other)) {
            let words = format!(
                "shard {shard} was restored or recovered after this position, and some of its keys may be in other \
                 shards now; check that each shard is named in a feed, and read on or begin without the position"
            );
            self.outlet.offer(Err(Error::rejected(words))).await;
        }
        while let Some(slots) = ranges.pop() {
            let owner = self.source.client.owner_in(&slots).await?;
            ranges.extend(owner.rest_of(&slots));
            if !self.wants(owner.shard) {
                self.report_unfollowed(owner.shard).await;
            }
        }
        Ok(())
    }

    async fn report_unfollowed(&self, child: u32) {
        if self.reported.lock().insert(child) {
            let words =
                format!("a split has given some of this feed's keys to shard {child}; name that shard in a feed");
            self.outlet.offer(Err(Error::rejected(words))).await;
        }
    }
}

//! Copying every shard up to one moment, in as many rounds as failures make necessary.
//!
//! A round copies the shards that have no usable copy, takes the points, and waits for the trails to reach them. So a node
//! that fails costs only the copies that it was the source of.

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use edkv_core::backup::{Label, PointsPlan};
use edkv_wire::Receipt;
use futures_util::future::{Either, join, join_all, select};
use futures_util::{StreamExt, stream};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

use crate::reader::{End, Follower, Following, Pacer, Reader};
use crate::survey::Replica;
use crate::{Clock, Node, Sink, Source, Survey};

/// The first and the longest pause between rounds. The pause doubles, since each round may hold up syncs.
const PAUSE: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(1));
/// How often to ask which nodes the cluster has.
const FOLLOW_EVERY: Duration = Duration::from_secs(1);
/// How often each trail is read: at this interval, and (below) no more often than this for all trails together.
const POLL_EVERY: Duration = Duration::from_millis(50);
const POLL_ANY_EVERY: Duration = Duration::from_micros(200);
/// The trails may take this much disk between them, even if their shards are smaller.
const AMPLE_TRAIL_BYTES: u64 = 1 << 30;
/// One snapshot is read for each so many bytes a second of the rate. More would only keep each snapshot for longer.
const RATE_OF_A_COPY: u64 = 16 << 20;
const MAX_COPIES_PER_NODE: usize = 4;
/// The most streams that are opened at once, and the most snapshots that are read at once.
const MAX_AT_ONCE: usize = 128;
/// A shard is given up once this many of its copies have been lost.
const MAX_LOST_COPIES: u32 = 10;
/// How often the last round takes points, if some copy is left without one.
const LAST_ATTEMPTS: u32 = 3;
const NO_LEADER: &str = "no leader serves; `edkv status` says why";

/// What to copy, and how fast.
#[derive(Clone, Copy)]
pub struct Options {
    /// How many shards the cluster has at the start.
    pub shards: u32,
    /// The most bytes of snapshots to copy in a second.
    pub rate: u64,
    /// How long to wait for a shard that is down.
    pub timeout: Duration,
}

/// The outcome. Every shard is in one of the two lists.
pub struct Copied<K> {
    /// Each complete copy with its point, in the order of the shards. The points are one moment. A sink may also have
    /// writes from after its point.
    pub copies: Vec<(Rc<K>, Receipt)>,
    /// Why each other shard has no copy.
    pub failures: BTreeMap<u32, String>,
    /// When the points were taken.
    pub unix_ms: u64,
}

/// When a shard's snapshot is read.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Timing {
    /// Before the points, unless the trail outgrows the shard. The source then keeps a snapshot only briefly.
    #[default]
    Early,
    /// The snapshot is taken just before the points, and read after them. That is for a shard with many writes. It takes
    /// more of the source's memory, and if the source fails, the points are lost.
    Late,
    /// Before the points, whatever disk the trail takes. That is for a shard whose late copy was lost.
    Regardless,
}

struct Task<S: Source, K> {
    shard: u32,
    copy: Option<Reader<S::Stream, K>>,
    timing: Timing,
    /// The sources that have failed. They come last.
    failed_sources: BTreeSet<String>,
    lost_copies: u32,
    /// When the shard was last seen to have a leader.
    led_at: Option<Duration>,
    /// Whether the backup may end without the shard.
    is_given_up: bool,
    /// Why the shard has no copy, or no point.
    failure: String,
    point: Option<Receipt>,
}

/// What the tasks share.
struct Copier<'a, S: Source, K> {
    source: &'a S,
    new_sink: &'a dyn Fn(Label) -> K,
    options: Options,
    pacer: Pacer,
    followers: UnboundedSender<Follower<S::Stream, K>>,
    last_survey: RefCell<Rc<Survey>>,
    /// How many copies each node has been chosen for.
    load: RefCell<BTreeMap<String, u32>>,
    /// How often each node has been asked to take the points.
    asked_for_points: RefCell<BTreeMap<String, u32>>,
    /// The nodes that have run out of places, whose streams therefore share one. Until then each stream has its own, so
    /// that no chunk waits behind the polls of other trails.
    crowded: RefCell<BTreeSet<String>>,
}

/// Copies every shard that serves. Failed shards are retried together, until `timeout` has passed without a copy being made
/// or lost. The shards that are down are then given up, and the others get as long again: until then, no points were taken.
/// If a shard is split meanwhile, every shard fails.
pub async fn copy_all<S: Source, K: Sink>(source: &S, new_sink: &dyn Fn(Label) -> K, options: Options) -> Copied<K> {
    let (followers, mut begun) = unbounded_channel();
    let (pacer, (last_survey, load, asked_for_points, crowded)) = (Pacer::new(options.rate), Default::default());
    let copier = Copier { source, new_sink, options, pacer, followers, last_survey, load, asked_for_points, crowded };
    let copying = async move {
        let mut tasks = Vec::from_iter((0..options.shards).map(Task::new));
        let taken_at = match select(pin!(copier.run_rounds(&mut tasks)), pin!(copier.follow_until_split())).await {
            Either::Left((unix_ms, _)) => Some(unix_ms),
            Either::Right(_) => None,
        };
        let unix_ms = taken_at.unwrap_or_else(|| source.unix_ms());
        let mut copied = Copied { copies: Vec::new(), failures: BTreeMap::new(), unix_ms };
        for Task { shard, copy, point, failure, .. } in tasks {
            match copy.zip(point) {
                _ if taken_at.is_none() => drop(copied.failures.insert(shard, "a shard was split".into())),
                Some((copy, point)) => copied.copies.push((copy.into_sink(), point)),
                None => drop(copied.failures.insert(shard, failure)),
            }
        }
        copied
    };
    // This ends once the copier and every reader have been dropped.
    let following = stream::poll_fn(|context| begun.poll_recv(context)).for_each_concurrent(None, |it| it.run(source));
    join(copying, following).await.0
}

impl<S: Source, K: Sink> Copier<'_, S, K> {
    /// Returns the time of the last points.
    async fn run_rounds(&self, tasks: &mut [Task<S, K>]) -> u64 {
        let (mut pause, mut waiting_since, mut is_partial) = (PAUSE.0, self.source.now(), false);
        let mut lost_copies = 0;
        loop {
            let mut survey = self.survey().await;
            let copying = stream::iter(tasks.iter_mut()).map(|task| self.copy_early(task));
            let copied = copying.buffer_unordered(self.copies_at_once()).filter(|&it| async move { it }).count().await;
            // A trail may have ended while other shards were copied.
            tasks.iter_mut().for_each(Task::drop_ended_copy);
            // The time of a lost copy was no wait for a shard that is down. `MAX_LOST_COPIES` bounds such rounds.
            let lost_before =
                std::mem::replace(&mut lost_copies, tasks.iter().map(|task| task.lost_copies).sum::<u32>());
            if copied > 0 || lost_copies > lost_before {
                survey = self.survey().await;
                (pause, waiting_since) = (PAUSE.0, self.source.now());
            }
            self.make_room(tasks, &survey);
            if !is_partial && self.source.now() - waiting_since > self.options.timeout {
                (pause, waiting_since, is_partial) = (PAUSE.0, self.source.now(), true);
            }
            for task in tasks.iter_mut() {
                task.led_at = survey.leader(task.shard).map(|_| self.source.now()).or(task.led_at);
                let is_down = task.led_at.is_none_or(|at| self.source.now() - at > self.options.timeout);
                task.is_given_up = is_partial && (is_down || task.lost_copies >= MAX_LOST_COPIES);
            }
            let is_last = is_partial && self.source.now() - waiting_since > self.options.timeout;
            let is_ready = |task: &Task<S, K>| task.copy.is_some() || task.timing == Timing::Late || task.is_given_up;
            if is_last || tasks.iter().all(is_ready) {
                let taken_at = self.take_moment(tasks, &survey, is_last).await;
                if is_last || tasks.iter().all(Task::is_settled) {
                    return taken_at;
                }
            }
            self.source.sleep(pause).await;
            pause = (2 * pause).min(PAUSE.1);
        }
    }

    fn copies_at_once(&self) -> usize {
        let most = (MAX_COPIES_PER_NODE * self.last_survey.borrow().nodes.len()).clamp(1, MAX_AT_ONCE);
        most.min(self.options.rate.div_ceil(RATE_OF_A_COPY) as usize)
    }

    /// Has the copies of each node that has just run out of places begin again, in one place.
    fn make_room(&self, tasks: &mut [Task<S, K>], survey: &Survey) {
        for node in survey.nodes.iter().filter(|node| node.is_crowded) {
            if self.crowded.borrow_mut().insert(node.id.clone()) {
                tasks.iter_mut().for_each(|task| drop(task.copy.take_if(|copy| copy.source == node.id)));
            }
        }
    }

    /// Returns whether a new copy was made.
    async fn copy_early(&self, task: &mut Task<S, K>) -> bool {
        task.drop_ended_copy();
        if task.timing == Timing::Late || task.copy.is_some() {
            return false;
        }
        // A round may be long, and a node that has fallen silent must not cost a timeout for each later shard.
        let survey = self.last_survey.borrow().clone();
        self.begin(task, &survey).await;
        self.fetch_keys(task, true).await
    }

    /// Takes the points, and completes the copies up to them. Only the tasks that then have a point are complete.
    async fn take_moment(&self, tasks: &mut [Task<S, K>], survey: &Survey, is_last: bool) -> u64 {
        let late = tasks.iter_mut().filter(|task| task.timing == Timing::Late && task.copy.is_none());
        stream::iter(late).for_each_concurrent(MAX_AT_ONCE, |task| self.begin(task, survey)).await;
        let mut points = self.take_points(tasks, survey, is_last).await;
        // There will be no other round, and one late release must not cost a shard its place in the backup.
        let copies = tasks.iter().filter(|task| task.copy.is_some()).count();
        for _ in 1..LAST_ATTEMPTS {
            if is_last && points.as_ref().map_or(0, BTreeMap::len) < copies {
                self.source.sleep(PAUSE.0).await;
                points = self.take_points(tasks, &*self.survey().await, is_last).await;
            }
        }
        let taken_at = self.source.unix_ms();
        for task in tasks.iter_mut().filter(|task| task.copy.is_some()) {
            let point = points.as_ref().map(|points| points.get(&task.shard).copied());
            task.point = point.ok().flatten();
            task.failure = match (point, survey.leader(task.shard)) {
                (_, None) => NO_LEADER.into(),
                (Err(error), _) => format!("{error:#}"),
                (Ok(_), _) => "its leader did not hold a backup point until all shards had theirs".into(),
            };
        }
        if is_last || tasks.iter().all(Task::is_settled) {
            join_all(tasks.iter_mut().map(|task| task.reach_point(self.source, self.options.timeout))).await;
        }
        if is_last || tasks.iter().all(Task::is_settled) {
            self.fetch_late_keys(tasks, is_last).await;
        }
        taken_at
    }

    async fn fetch_late_keys(&self, tasks: &mut [Task<S, K>], is_last: bool) {
        let has_failed = &Cell::new(false);
        let late = |task: &&mut Task<S, K>| task.timing == Timing::Late;
        let fetch = async |task: &mut Task<S, K>| {
            // One failure wastes the points, so the others do not go on in vain.
            let is_fetched = (is_last || !has_failed.get()) && self.fetch_keys(task, false).await;
            has_failed.update(|it| it || !is_fetched);
        };
        stream::iter(tasks.iter_mut().filter(late).filter(|task| task.point.is_some()))
            .for_each_concurrent(self.copies_at_once(), fetch)
            .await;
        for task in tasks.iter_mut().filter(late).filter(|_| has_failed.get() && !is_last) {
            (task.timing, task.copy, task.point) = (Timing::Regardless, None, None);
        }
    }

    /// Has the node that leads the most shards take the points. Each later attempt asks another, since a node may be unable
    /// to reach some leader.
    async fn take_points(
        &self,
        tasks: &[Task<S, K>],
        survey: &Survey,
        is_last: bool,
    ) -> Result<BTreeMap<u32, Receipt>> {
        let (mut leaders, mut count) = (BTreeMap::<String, Vec<u32>>::new(), 0);
        for leader in tasks.iter().filter(|task| task.copy.is_some()).filter_map(|task| survey.leader(task.shard)) {
            leaders.entry(leader.node.id.clone()).or_default().push(leader.state.shard);
            count += 1;
        }
        let wanted = tasks.iter().filter(|task| !task.is_given_up).count();
        ensure!(is_last || count >= wanted, "another shard is not ready");
        ensure!(count > 0, NO_LEADER);
        let rank = |node: &&Node| {
            let led = node.replicas.iter().filter(|replica| replica.serving).count();
            (self.asked_for_points.borrow().get(&node.id).copied(), !node.is_ready, Reverse(led))
        };
        let node = survey.nodes.iter().filter(|node| !node.replicas.is_empty()).min_by_key(rank).context(NO_LEADER)?;
        *self.asked_for_points.borrow_mut().entry(node.id.clone()).or_default() += 1;
        let (leaders, patience) = (leaders.into_iter().collect(), self.options.timeout / 2);
        let points = self.source.take_points(node, PointsPlan { leaders, may_lack_shards: is_last, patience }).await?;
        Ok(points.into_iter().map(|point| (point.shard, point)).collect())
    }

    /// Begins a copy from a follower, or else from the leader.
    async fn begin(&self, task: &mut Task<S, K>, survey: &Survey) {
        if task.lost_copies >= MAX_LOST_COPIES {
            return;
        }
        let Some(leader) = survey.leader(task.shard) else { return task.failure = NO_LEADER.into() };
        let mut sources: Vec<_> = survey.replicas(task.shard).collect();
        let load = |node: &Node| self.load.borrow().get(&node.id).copied();
        sources.sort_by_key(|it| (task.failed_sources.contains(&it.node.id), it.state.serving, load(it.node)));
        for source in sources {
            *self.load.borrow_mut().entry(source.node.id.clone()).or_default() += 1;
            match self.begin_at(source, leader, task.timing, survey).await {
                Ok(copy) => return task.copy = Some(copy),
                Err(error) => task.failure = format!("{error:#}"),
            }
        }
    }

    async fn begin_at(
        &self,
        source: Replica<'_>,
        leader: Replica<'_>,
        timing: Timing,
        survey: &Survey,
    ) -> Result<Reader<S::Stream, K>> {
        ensure!(source.state.history == leader.state.history, "{} has no current copy", source.node.id);
        let (Replica { node, state }, shards) = (source, self.options.shards);
        let (cluster, cluster_id) = survey.cluster.clone().context("no node has named the cluster")?;
        let outgrown = leader.state.memory_bytes.max(AMPLE_TRAIL_BYTES / u64::from(shards));
        let following = Following {
            poll_every: POLL_EVERY.max(POLL_ANY_EVERY * shards),
            max_bytes: if timing == Timing::Regardless { u64::MAX } else { outgrown },
        };
        let is_shared = self.crowded.borrow().contains(&node.id);
        let (stream, as_of) = self.source.open(node, state.shard, shards, is_shared).await?;
        // A source that is far behind would be slow to reach the point, or need a snapshot itself.
        ensure!(as_of.index >= leader.state.commit_index, "{} is behind its leader", node.id);
        let sink = (self.new_sink)(Label { cluster, cluster_id, shards, as_of, unix_ms: self.source.unix_ms() });
        let (reader, follower) = Reader::new(node.id.clone(), (stream, as_of), sink, following);
        drop(self.followers.send(follower));
        Ok(reader)
    }

    /// Returns whether the task now has its keys.
    async fn fetch_keys(&self, task: &mut Task<S, K>, needs_trail: bool) -> bool {
        let Some(copy) = &mut task.copy else { return false };
        let outcome = copy.fetch_keys(self.source, &self.pacer, needs_trail).await;
        outcome.map_err(|error| task.lose_copy(&error)).is_ok()
    }

    async fn survey(&self) -> Rc<Survey> {
        let survey = Rc::new(self.source.survey().await);
        self.last_survey.replace(survey.clone());
        survey
    }

    /// Keeps the survey current. While one shard is copied, every node that was known before may be replaced. Returns once the
    /// placement has another shard, since no later copy could match the earlier ones.
    async fn follow_until_split(&self) {
        loop {
            self.source.sleep(FOLLOW_EVERY).await;
            let shards = self.options.shards;
            if self.survey().await.has_more_shards_than(shards) && self.source.shard_count().await > Some(shards) {
                return;
            }
        }
    }
}

impl<S: Source, K: Sink> Task<S, K> {
    fn new(shard: u32) -> Self {
        let (copy, timing, failed_sources, lost_copies, led_at, is_given_up, failure, point) = Default::default();
        Self { shard, copy, timing, failed_sources, lost_copies, led_at, is_given_up, failure, point }
    }

    /// Whether the shard is no reason for another round.
    fn is_settled(&self) -> bool {
        self.point.is_some() || self.is_given_up
    }

    fn drop_ended_copy(&mut self) {
        self.point = None;
        if let Some(end) = self.copy.as_ref().and_then(Reader::end) {
            self.lose_copy(&anyhow!(end));
        }
    }

    async fn reach_point(&mut self, clock: &impl Clock, patience: Duration) {
        if let Some((copy, point)) = self.copy.as_ref().zip(self.point)
            && let Err(error) = copy.reach(clock, point, patience).await
        {
            self.lose_copy(&error);
        }
    }

    fn lose_copy(&mut self, error: &anyhow::Error) {
        let source = self.copy.take().map(|copy| copy.source.clone());
        (self.point, self.failure, self.lost_copies) = (None, format!("{error:#}"), self.lost_copies + 1);
        match error.downcast_ref() {
            Some(End::TooManyWrites) => self.timing = Timing::Late,
            _ => self.failed_sources.extend(source),
        }
    }
}

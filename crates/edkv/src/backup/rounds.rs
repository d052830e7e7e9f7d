//! Copying every shard up to one moment, in as many rounds as failures make necessary.
//!
//! A round copies the shards that have no usable copy, takes the points, and waits for the trails to reach them. So a node
//! that fails costs only the copies that it was the source of.

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use edkv_client::{Client, NodeInfo};
use edkv_core::backup::PointsPlan;
use edkv_server::backup::Label;
use edkv_wire::Receipt;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use indicatif::ProgressBar;
use tokio::time::sleep;

use super::connection::{NodeConnection, Socket};
use super::copy::{End, Following, Pacer, ShardCopy};
use super::unix_ms;
use crate::cluster_status::{ClusterStatus, MAX_ASKING, Node, Replica};
use crate::node::placement;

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
/// A shard is given up once this many of its copies have been lost.
const MAX_LOST_COPIES: u32 = 10;
/// How often the last round takes points, if some copy is left without one.
const LAST_ATTEMPTS: u32 = 3;
const NO_LEADER: &str = "no leader serves; `edkv status` says why";

/// The outcome. Every shard is in one of the two lists.
pub(super) struct Copied {
    /// Each complete copy with its point, in the order of the shards. The points are one moment.
    pub(super) copies: Vec<(ShardCopy, Receipt)>,
    pub(super) failures: BTreeMap<u32, String>,
    /// When the points were taken.
    pub(super) unix_ms: u64,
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

#[derive(Default)]
struct Task {
    shard: u32,
    copy: Option<ShardCopy>,
    timing: Timing,
    /// The sources that have failed. They come last.
    failed_sources: BTreeSet<String>,
    lost_copies: u32,
    /// When the shard was last seen to have a leader.
    led_at: Option<Instant>,
    /// Whether the backup may end without the shard.
    is_given_up: bool,
    /// Why the shard has no copy, or no point.
    failure: String,
    point: Option<Receipt>,
}

/// What the tasks share.
struct Copier<'a> {
    client: &'a Client,
    /// How many shards there were at the start. The client's own count grows if it hears of a split.
    shards: u32,
    directory: &'a Path,
    timeout: Duration,
    pacer: Pacer,
    copies_at_once: usize,
    /// The cluster's nodes, as [`Copier::status`] last found them, and (below) what they said.
    nodes: RefCell<Vec<NodeInfo>>,
    last_status: RefCell<Rc<ClusterStatus>>,
    /// How many copies each node has been chosen for.
    load: RefCell<BTreeMap<String, u32>>,
    /// How often each node has been asked to take the points.
    asked_for_points: RefCell<BTreeMap<String, u32>>,
    /// The one socket that the copies of a node share, once that node has run out of places. Until then, each copy has its
    /// own, so that no chunk waits behind the polls of other trails.
    shared_sockets: RefCell<BTreeMap<String, Socket>>,
    progress: ProgressBar,
}

/// Copies every shard that serves. Failed shards are retried together, until `timeout` has passed without a copy being made
/// or lost. The shards that are down are then given up, and the others get as long again: until then, no points were taken.
/// If a shard is split meanwhile, every shard fails.
pub(super) async fn copy_all(client: &Client, directory: &Path, rate: u64, timeout: Duration) -> Copied {
    let (nodes, shards) = (client.nodes(), client.shard_count());
    let copier = Copier {
        client,
        shards,
        directory,
        timeout,
        pacer: Pacer::new(rate),
        copies_at_once: (rate.div_ceil(RATE_OF_A_COPY) as usize).min(MAX_COPIES_PER_NODE * nodes.len()).min(MAX_ASKING),
        nodes: nodes.into(),
        last_status: Rc::new(ClusterStatus::of(Vec::new(), shards, None)).into(),
        load: RefCell::default(),
        asked_for_points: RefCell::default(),
        shared_sockets: RefCell::default(),
        progress: ProgressBar::new(shards.into()),
    };
    let mut tasks: Vec<_> = (0..shards).map(|shard| Task { shard, ..Task::default() }).collect();
    let unix_ms = tokio::select! {
        unix_ms = copier.run_rounds(&mut tasks) => unix_ms,
        () = copier.follow_until_split() => {
            tasks = (0..shards).map(|shard| Task { shard, failure: "a shard was split".into(), ..Task::default() }).collect();
            unix_ms()
        }
    };
    let mut copied = Copied { copies: Vec::new(), failures: BTreeMap::new(), unix_ms };
    for Task { shard, copy, point, failure, .. } in tasks {
        match copy.zip(point) {
            Some(complete) => copied.copies.push(complete),
            None => drop(copied.failures.insert(shard, failure)),
        }
    }
    copied
}

impl Copier<'_> {
    /// Returns the time of the last points.
    async fn run_rounds(&self, tasks: &mut [Task]) -> u64 {
        let (mut pause, mut waiting_since, mut is_partial) = (PAUSE.0, Instant::now(), false);
        let mut lost_copies = 0;
        loop {
            let mut status = self.status().await;
            let copying = stream::iter(tasks.iter_mut()).map(|task| self.copy_early(task));
            let copied = copying.buffer_unordered(self.copies_at_once).filter(|&it| async move { it }).count().await;
            // A trail may have ended while other shards were copied.
            tasks.iter_mut().for_each(Task::drop_ended_copy);
            // The time of a lost copy was no wait for a shard that is down. `MAX_LOST_COPIES` bounds such rounds.
            let lost_before =
                std::mem::replace(&mut lost_copies, tasks.iter().map(|task| task.lost_copies).sum::<u32>());
            if copied > 0 || lost_copies > lost_before {
                status = self.status().await;
                (pause, waiting_since) = (PAUSE.0, Instant::now());
            }
            self.make_room(tasks, &status);
            if !is_partial && waiting_since.elapsed() > self.timeout {
                (pause, waiting_since, is_partial) = (PAUSE.0, Instant::now(), true);
            }
            for task in tasks.iter_mut() {
                task.led_at = status.leader(task.shard).map(|_| Instant::now()).or(task.led_at);
                let is_down = task.led_at.is_none_or(|at| at.elapsed() > self.timeout);
                task.is_given_up = is_partial && (is_down || task.lost_copies >= MAX_LOST_COPIES);
            }
            let is_last = is_partial && waiting_since.elapsed() > self.timeout;
            let is_ready = |task: &Task| task.copy.is_some() || task.timing == Timing::Late || task.is_given_up;
            if is_last || tasks.iter().all(is_ready) {
                let taken_at = self.take_moment(tasks, &status, is_last).await;
                if is_last || tasks.iter().all(Task::is_settled) {
                    return taken_at;
                }
            }
            sleep(pause).await;
            pause = (2 * pause).min(PAUSE.1);
        }
    }

    /// Has the copies of each node that has just run out of places begin again, on one socket.
    fn make_room(&self, tasks: &mut [Task], status: &ClusterStatus) {
        for node in status.nodes.iter().filter(|node| node.is_crowded()) {
            self.shared_sockets.borrow_mut().entry(node.info.id.clone()).or_insert_with(|| {
                tasks.iter_mut().for_each(|task| drop(task.copy.take_if(|copy| copy.source == node.info.id)));
                Socket::default()
            });
        }
    }

    /// Returns whether a new copy was made.
    async fn copy_early(&self, task: &mut Task) -> bool {
        task.drop_ended_copy();
        if task.timing == Timing::Late || task.copy.is_some() {
            return false;
        }
        // A round may be long, and a node that has fallen silent must not cost a timeout for each later shard.
        let status = self.last_status.borrow().clone();
        self.begin(task, &status).await;
        self.fetch_keys(task, true).await
    }

    /// Takes the points, and completes the copies up to them. Only the tasks that then have a point are complete.
    async fn take_moment(&self, tasks: &mut [Task], status: &ClusterStatus, is_last: bool) -> u64 {
        let late = tasks.iter_mut().filter(|task| task.timing == Timing::Late && task.copy.is_none());
        stream::iter(late).for_each_concurrent(MAX_ASKING, |task| self.begin(task, status)).await;
        let mut points = self.take_points(tasks, status, is_last).await;
        // There will be no other round, and one late release must not cost a shard its place in the backup.
        let copies = tasks.iter().filter(|task| task.copy.is_some()).count();
        for _ in 1..LAST_ATTEMPTS {
            if is_last && points.as_ref().map_or(0, BTreeMap::len) < copies {
                sleep(PAUSE.0).await;
                points = self.take_points(tasks, &*self.status().await, is_last).await;
            }
        }
        let taken_at = unix_ms();
        for task in tasks.iter_mut().filter(|task| task.copy.is_some()) {
            let point = points.as_ref().map(|points| points.get(&task.shard).copied());
            task.point = point.ok().flatten();
            task.failure = match (point, status.leader(task.shard)) {
                (_, None) => NO_LEADER.into(),
                (Err(error), _) => format!("{error:#}"),
                (Ok(_), _) => "its leader did not hold a backup point until all shards had theirs".into(),
            };
        }
        if is_last || tasks.iter().all(Task::is_settled) {
            join_all(tasks.iter_mut().map(|task| task.reach_point(self.timeout))).await;
        }
        if is_last || tasks.iter().all(Task::is_settled) {
            self.fetch_late_keys(tasks, is_last).await;
        }
        taken_at
    }

    async fn fetch_late_keys(&self, tasks: &mut [Task], is_last: bool) {
        let has_failed = &Cell::new(false);
        let late = |task: &&mut Task| task.timing == Timing::Late;
        let fetch = async |task: &mut Task| {
            // One failure wastes the points, so the others do not go on in vain.
            let is_fetched = (is_last || !has_failed.get()) && self.fetch_keys(task, false).await;
            has_failed.update(|it| it || !is_fetched);
        };
        stream::iter(tasks.iter_mut().filter(late).filter(|task| task.point.is_some()))
            .for_each_concurrent(self.copies_at_once, fetch)
            .await;
        for task in tasks.iter_mut().filter(late).filter(|_| has_failed.get() && !is_last) {
            (task.timing, task.copy, task.point) = (Timing::Regardless, None, None);
        }
    }

    /// Has the node that leads the most shards take the points. Each later attempt asks another, since a node may be unable
    /// to reach some leader.
    async fn take_points(
        &self,
        tasks: &[Task],
        status: &ClusterStatus,
        is_last: bool,
    ) -> Result<BTreeMap<u32, Receipt>> {
        let (mut leaders, mut count) = (BTreeMap::<&str, (&NodeInfo, Vec<u32>)>::new(), 0);
        for leader in tasks.iter().filter(|task| task.copy.is_some()).filter_map(|task| status.leader(task.shard)) {
            leaders.entry(&leader.node.id).or_insert((leader.node, Vec::new())).1.push(leader.state.shard);
            count += 1;
        }
        let wanted = tasks.iter().filter(|task| !task.is_given_up).count();
        ensure!(is_last || count >= wanted, "another shard is not ready");
        ensure!(count > 0, NO_LEADER);
        let rank = |node: &&Node| {
            (
                self.asked_for_points.borrow().get(&node.info.id).copied(),
                !node.is_ready(),
                Reverse(node.serving().count()),
            )
        };
        let members = status.nodes.iter().filter(|node| node.replicas().next().is_some());
        let node = &members.min_by_key(rank).context(NO_LEADER)?.info;
        *self.asked_for_points.borrow_mut().entry(node.id.clone()).or_default() += 1;
        let leaders = leaders.into_iter().map(|(id, (_, shards))| (id.to_owned(), shards)).collect();
        let plan = postcard::to_stdvec(&PointsPlan { leaders, may_lack_shards: is_last, patience: self.timeout / 2 })?;
        // The node's waits for the leaders add up to less than this.
        let mut connection = NodeConnection::open(self.client, node, None, 4 * self.timeout).await?;
        let points: Vec<Receipt> = connection.ask(&[b"POINTS", &plan]).await?;
        Ok(points.into_iter().map(|point| (point.shard, point)).collect())
    }

    /// Begins a copy from a follower, or else from the leader.
    async fn begin(&self, task: &mut Task, status: &ClusterStatus) {
        if task.lost_copies >= MAX_LOST_COPIES {
            return;
        }
        let Some(leader) = status.leader(task.shard) else { return task.failure = NO_LEADER.into() };
        let mut sources: Vec<_> = status.replicas(task.shard).collect();
        let load = |node: &NodeInfo| self.load.borrow().get(&node.id).copied();
        sources.sort_by_key(|it| (task.failed_sources.contains(&it.node.id), it.state.serving, load(it.node)));
        for source in sources {
            *self.load.borrow_mut().entry(source.node.id.clone()).or_default() += 1;
            match self.begin_at(source, leader, task.timing, status).await {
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
        status: &ClusterStatus,
    ) -> Result<ShardCopy> {
        ensure!(source.state.history == leader.state.history, "{} has no current copy", source.node.id);
        let (cluster, cluster_id, shards) = (status.cluster().to_owned(), status.cluster_id().parse()?, self.shards);
        let label = |as_of| Label { cluster, cluster_id, shards, as_of, unix_ms: unix_ms() };
        let outgrown = leader.state.memory_bytes.max(AMPLE_TRAIL_BYTES / u64::from(shards));
        let following = Following {
            poll_every: POLL_EVERY.max(POLL_ANY_EVERY * shards),
            max_bytes: if timing == Timing::Regardless { u64::MAX } else { outgrown },
        };
        let socket = self.shared_sockets.borrow().get(&source.node.id).cloned();
        let connection =
            (source.node.id.clone(), NodeConnection::open(self.client, source.node, socket, self.timeout).await?);
        let copy =
            ShardCopy::begin(connection, (self.directory.into(), source.state.shard, shards), label, following).await?;
        // A source that is far behind would be slow to reach the point, or need a snapshot itself.
        ensure!(copy.as_of().index >= leader.state.commit_index, "{} is behind its leader", source.node.id);
        Ok(copy)
    }

    /// Returns whether the task now has its keys.
    async fn fetch_keys(&self, task: &mut Task, needs_trail: bool) -> bool {
        let Some(copy) = &mut task.copy else { return false };
        let outcome = copy.fetch_keys(&self.pacer, needs_trail).await;
        self.progress.inc(outcome.is_ok().into());
        outcome.map_err(|error| task.lose_copy(&error)).is_ok()
    }

    async fn status(&self) -> Rc<ClusterStatus> {
        let mut known = self.nodes.borrow().clone();
        let status = Rc::new(ClusterStatus::follow(self.client, &mut known, self.timeout).await);
        self.nodes.replace(known);
        self.last_status.replace(status.clone());
        status
    }

    /// Keeps `nodes` current. While one shard is copied, every node that was known before may be replaced. Returns once the
    /// placement has another shard, since no later copy could match the earlier ones.
    async fn follow_until_split(&self) {
        loop {
            sleep(FOLLOW_EVERY).await;
            let status = self.status().await;
            if status.nodes.iter().flat_map(|node| node.replicas()).any(|replica| replica.shard >= self.shards)
                && let Ok(placement) = placement::latest(self.client, &[], self.timeout).await
                && placement.slots.shard_count() > self.shards
            {
                return;
            }
        }
    }
}

impl Task {
    /// Whether the shard is no reason for another round.
    fn is_settled(&self) -> bool {
        self.point.is_some() || self.is_given_up
    }

    fn drop_ended_copy(&mut self) {
        self.point = None;
        if let Some(end) = self.copy.as_ref().and_then(ShardCopy::end) {
            self.lose_copy(&anyhow!(end));
        }
    }

    async fn reach_point(&mut self, patience: Duration) {
        if let Some((copy, point)) = self.copy.as_ref().zip(self.point)
            && let Err(error) = copy.reach(point, patience).await
        {
            self.lose_copy(&error);
        }
    }

    fn lose_copy(&mut self, error: &anyhow::Error) {
        let source = self.copy.take().map(|copy| copy.source);
        (self.point, self.failure, self.lost_copies) = (None, format!("{error:#}"), self.lost_copies + 1);
        match error.downcast_ref() {
            Some(End::TooManyWrites) => self.timing = Timing::Late,
            _ => self.failed_sources.extend(source),
        }
    }
}

//! The archive's thread and timers. [`edkv_archive`] decides what is stored, and when there is a moment.
//!
//! While a primary has `archive.to`, each node runs a keeper, and the meta group's leader also makes the moments and prunes.

use std::cell::Cell;
use std::io;
use std::sync::OnceLock;
use std::time::Duration;

use ed_raft::NodeId;
use edkv_archive::{Archive, Ask, Bucket, Keeper, Nodes, Objects, Reply, Upload, View, make_moment};
use edkv_cluster::Placement;
use edkv_cluster::archive::Location;
use edkv_core::backup::PointsPlan;
use edkv_core::rebalance::Host;
use edkv_wire::standby::Role;
use edkv_wire::{META_GROUP, Receipt};
use tokio::sync::mpsc;
use tokio::task::{JoinSet, yield_now};
use tokio::time::{Instant, sleep, sleep_until};

use crate::clock;
use crate::peer;
use crate::state::{LocalHost, Moments};
use crate::threads::{EventLoop, Slice};

/// How often a keeper reads its streams, and how often while a request waits for them.
const POLL_EVERY: Duration = Duration::from_millis(50);
const HURRIED_POLL: Duration = Duration::from_millis(10);
/// Only leaders of the meta group ask, each one thing at a time.
const MAX_ASKS: usize = 8;
/// The pause after the bucket has failed.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// The first pause after a round without a moment. It doubles up to `archive.every`, since each round holds syncs up.
const FIRST_PAUSE: Duration = Duration::from_millis(500);
/// How often a node looks whether it leads the meta group, and whether its pause should end early.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// The archive is pruned so many times in `archive.keep`, but with no longer pause than this.
const PRUNINGS_IN_KEEP: u32 = 10;
const LONGEST_WITHOUT_PRUNING: Duration = Duration::from_secs(600);

/// The thread on which a node uses a bucket. Most nodes never need it.
pub(crate) fn thread() -> io::Result<&'static EventLoop> {
    static THREAD: OnceLock<io::Result<EventLoop>> = OnceLock::new();
    THREAD.get_or_init(|| EventLoop::start("archive".into(), Slice::BACKGROUND)).as_ref().map_err(|it| it.kind().into())
}

/// Writes to whichever archive the placement names.
pub(crate) async fn archive_for_ever(host: LocalHost) {
    let due =
        |it: &Placement| it.settings.archive.location().filter(|_| Role::under(it.settings.role) == Role::Primary);
    let (mut placements, archiving) = (host.cluster.placements(), &host.cluster.archiving);
    while let Ok(Some(to)) = placements.wait_for(|it| due(it).is_some()).await.map(|it| due(&it)) {
        let Ok(thread) = thread().inspect_err(|error| tracing::error!("cannot start the archive: {error}")) else {
            return;
        };
        let place = to.clone();
        let running = thread.run(async move || {
            // This runs on the archive's thread, and so before the next archive's work begins.
            let _forgetting = Forgetting(archiving);
            tokio::join!(keep(host, &place), lead(host, &place));
        });
        let is_over = async { _ = placements.wait_for(|it| due(it).as_ref() != Some(&to)).await };
        tokio::select! { () = running => {}, () = is_over => {} }
    }
}

struct Forgetting(&'static crate::state::Archiving);

impl Drop for Forgetting {
    fn drop(&mut self) {
        (*self.0.problem.lock(), *self.0.moments.lock()) = (None, None);
    }
}

/// Puts a problem with the archive at `to` in the node's status, and logs it if it is news.
fn report(host: LocalHost, to: &Location, problem: Option<String>) {
    let problem = problem.map(|why| format!("the archive at {to} cannot be written: {why}"));
    let known = std::mem::replace(&mut *host.cluster.archiving.problem.lock(), problem.clone());
    match (known, problem) {
        (None, Some(problem)) => tracing::warn!("{}", problem.escape_debug()),
        (Some(_), None) => tracing::info!("the archive can be written again"),
        _ => {}
    }
}

/// Runs the node's keeper.
async fn keep(host: LocalHost, to: &Location) {
    let bucket = loop {
        let opened = Bucket::open(to).await;
        report(host, to, opened.as_ref().err().map(|error| format!("{error:#}")));
        match opened {
            Ok(bucket) => break bucket,
            Err(_) => sleep(RETRY_AFTER).await,
        }
    };
    let (sender, mut asks) = mpsc::channel(MAX_ASKS);
    *host.cluster.archiving.keeper.lock() = Some((to.clone(), sender));
    let (mut keeper, mut uploads, mut waiting) = (Keeper::new(&host), JoinSet::new(), Vec::new());
    let mut is_failing = false;
    loop {
        let first_sound = keeper.first_sound();
        let has_more = keeper.poll(&host);
        if keeper.first_sound() != first_sound {
            uploads = JoinSet::new();
            tracing::warn!("the archive is slower than the writes, so this node's shards need new snapshots");
        }
        for (mut answering, sender) in std::mem::take(&mut waiting) {
            match keeper.answer(&host, &mut answering) {
                Some(reply) => drop(tokio::sync::oneshot::Sender::send(sender, reply)),
                None => waiting.push((answering, sender)),
            }
        }
        while let Some(upload) = keeper.next_upload() {
            uploads.spawn_local(store(bucket.clone(), upload));
        }
        let pause = if waiting.is_empty() { POLL_EVERY } else { HURRIED_POLL };
        tokio::select! {
            () = async { if has_more { yield_now().await } else { sleep(pause).await } } => {}
            Some(Ok((number, outcome))) = uploads.join_next() => {
                keeper.report(number, outcome.is_ok());
                is_failing = outcome.is_err();
                report(host, to, outcome.err());
            }
            Some((ask, sender)) = asks.recv(), if waiting.len() < MAX_ASKS => {
                // With no reply, the node keeps what it has, and any node that can store takes its shards.
                if !is_failing {
                    waiting.push((keeper.take(&host, ask), sender));
                }
            }
        }
        if is_failing && !keeper.has_uploads() {
            is_failing = false;
            report(host, to, None);
        }
    }
}

async fn store(bucket: Bucket, Upload { number, path, bytes }: Upload) -> (u64, Result<(), String>) {
    let outcome = bucket.put(&path, bytes).await.map_err(|error| format!("{error:#}"));
    if outcome.is_err() {
        sleep(RETRY_AFTER).await;
    }
    (number, outcome)
}

/// Makes the moments and prunes, whenever this node leads the meta group.
async fn lead(host: LocalHost, to: &Location) {
    let until_leading = async |is_wanted| {
        while host.leaders().of(META_GROUP).is_some_and(|it| it.leader == host.id()) != is_wanted {
            sleep(LOOK_EVERY).await;
        }
    };
    let moments = &host.cluster.archiving.moments;
    loop {
        until_leading(true).await;
        let since_ms = clock::now().unix_ms;
        *moments.lock() = Some(Moments { to: to.clone(), since_ms, newest_ms: None, failure: None });
        let leader = Leader { host, to, made: Cell::new(None) };
        tokio::select! { () = leader.run() => {}, () = until_leading(false) => {} }
        *moments.lock() = None;
    }
}

struct Leader<'a> {
    host: LocalHost,
    to: &'a Location,
    /// The time of the last moment that this leader has made.
    made: Cell<Option<u64>>,
}

impl Leader<'_> {
    async fn run(&self) {
        let archive = loop {
            let opening = async {
                let archive =
                    Archive { objects: Bucket::open(self.to).await?, cluster: self.host.placement().first_id() };
                archive.moments().await.map(|moments| (archive, moments.last().copied()))
            };
            match opening.await {
                Ok((archive, newest)) => {
                    self.note(Ok(newest));
                    break archive;
                }
                Err(error) => self.note(Err(format!("{error:#}"))),
            }
            sleep(RETRY_AFTER).await;
        };
        tokio::join!(self.make_moments(&archive), self.prune(&archive));
    }

    fn note(&self, outcome: Result<Option<u64>, String>) {
        if let Some(moments) = &mut *self.host.cluster.archiving.moments.lock() {
            moments.newest_ms = outcome.clone().unwrap_or(moments.newest_ms);
            moments.failure = outcome.err();
        }
    }

    async fn make_moments(&self, archive: &Archive<Bucket>) {
        let (mut retry_after, mut was_late) = (FIRST_PAUSE, false);
        let every = || self.host.placement().settings.archive.every;
        loop {
            let began = Instant::now();
            let made = make_moment(self, archive).await.map_err(|error| format!("{error:#}"));
            let pause = if made.is_ok() { Duration::MAX } else { retry_after };
            retry_after = if made.is_ok() { FIRST_PAUSE } else { every().min(2 * retry_after) };
            self.made.set(made.as_ref().ok().copied().or(self.made.get()));
            self.note(made.map(Some));
            let problem = self.host.cluster.archiving.status(every()).and_then(|it| it.problem);
            match (std::mem::replace(&mut was_late, problem.is_some()), problem) {
                (false, Some(why)) => tracing::warn!("the archive has no recent moment: {}", why.escape_debug()),
                (true, None) => tracing::info!("the archive has a recent moment again"),
                _ => {}
            }
            wait_for(began, || every().min(pause)).await;
        }
    }

    /// Goes by this leader's own moments, so that nothing is deleted while none can be made.
    async fn prune(&self, archive: &Archive<Bucket>) {
        let keep = || self.host.placement().settings.archive.keep;
        loop {
            let began = Instant::now();
            let made = self.made.take().and_then(|made| Some(made.min(self.view()?.earliest_ms)));
            let Some((made, kept)) = made.zip(keep()) else {
                sleep(LOOK_EVERY).await;
                continue;
            };
            if let Err(error) = archive.prune(made, kept).await {
                tracing::warn!("cannot prune the archive: {}", format!("{error:#}").escape_debug());
            }
            wait_for(began, || (keep().unwrap_or_default() / PRUNINGS_IN_KEEP).min(LONGEST_WITHOUT_PRUNING)).await;
        }
    }
}

/// Waits until a `pause`, which may change meanwhile, has passed since `began`.
async fn wait_for(began: Instant, pause: impl Fn() -> Duration) {
    while began.elapsed() < pause() {
        sleep_until((began + pause()).min(Instant::now() + LOOK_EVERY)).await;
    }
}

impl Nodes for Leader<'_> {
    fn view(&self) -> Option<View> {
        View::of(&self.host)
    }

    async fn take_points(&self, plan: PointsPlan) -> Vec<Receipt> {
        let Ok(points) = peer::take_points(self.host, plan) else { return Vec::new() };
        points.await.unwrap_or_default()
    }

    async fn ask(&self, asks: Vec<(NodeId, Ask)>) -> Vec<(NodeId, Reply)> {
        let ask = |(node, ask)| {
            let asking = peer::ask_keeper(self.host.cluster, node, self.to.clone(), ask);
            async move { Some((node, asking.await?)) }
        };
        JoinSet::from_iter(asks.into_iter().map(ask)).join_all().await.into_iter().flatten().collect()
    }
}

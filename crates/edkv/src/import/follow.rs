//! `edkv import --follow`: one pass, and then *rounds* that copy the [changed keys](super::changes) again, until a cut-over.
//!
//! A round reads each master's offset, waits until the streams have come that far, copies every key that they have named, and
//! syncs. edkv then durably has each write from before the round. So once the source is stopped, one round finishes the copy.
//! Any doubt starts another pass.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use edkv_client::{Connection, Error};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use serde_json::json;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::access::{Access, Standing};
use super::changes::Changes;
use super::histories::Histories;
use super::note::{Dismissed, Entry, POLL_EVERY, Request, Stage};
use super::pass::{Findings, Mode, Pass};
use super::pipeline::Pipeline;
use super::source::Source;
use super::stopping::Servers;
use super::target::{NoRoom, Rejected, Target};
use super::value::{Server, Type, Value};
use super::whole::TOO_BUSY;
use super::{
    Fault, MAX_CLOCK_SKEW_MS, OTHER_DATABASE, Policy, check_clocks, check_not_split, describe, other_databases,
    progress_bar, quote,
};
use crate::remote::{Exit, Report};

/// The least time from one round to the next. A key that changes often is copied once a round.
const ROUND_EVERY: Duration = Duration::from_millis(100);
/// How long to wait for the source or edkv to settle, after a doubt.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// Without `--stop-source`, how long no matching key must have been written.
const QUIET_FOR: Duration = Duration::from_secs(1);
/// How many keys that changed in that time are compared at once.
const KEYS_IN_FLIGHT: usize = 64;
/// How often the import looks for a recovered shard, and (below) how long it waits for a shard to answer.
const CHECK_HISTORIES_EVERY: Duration = Duration::from_secs(2);
const CHECK_HISTORIES_FOR: Duration = Duration::from_millis(500);
/// How often the lag is printed, if standard error is no terminal.
const PRINT_EVERY: Duration = Duration::from_secs(10);

/// A source, with the streams of its masters.
pub(super) struct Attached {
    source: Source,
    changes: Changes,
    /// A connection to each master for its keys, and one for its state.
    pipelines: Vec<Pipeline>,
    monitors: Vec<Connection>,
}

impl Attached {
    pub(super) async fn to(source: &Source, pattern: &[u8]) -> Result<Self> {
        let changes = Changes::of(source, pattern).await?;
        // A master's first replica changes its replication id.
        let source = source.rediscover().await?;
        let ids = Vec::from_iter(source.masters.iter().map(|master| master.replication_id.clone()));
        ensure!(ids == changes.ids(), "the source's masters have changed");
        let monitors =
            try_join_all(source.masters.iter().map(|it| source.visit(&it.address, async |_| Ok(())))).await?;
        let monitors = monitors.into_iter().map(|(connection, ())| connection).collect();
        Ok(Self { pipelines: source.open_all().await?, source, changes, monitors })
    }

    /// Returns once every change from before the call has been noted. Fails if any master's state has changed.
    async fn catch_up(&mut self) -> Result<()> {
        let offsets = self.source.masters.iter().zip(&mut self.monitors).map(|(master, it)| master.offset(it));
        self.changes.reach(&try_join_all(offsets).await?).await
    }
}

/// Whether the source's clients may write during a round.
#[derive(Clone, Copy, PartialEq)]
enum Writers {
    Running,
    /// The cut-over fails if they write all the same. So a key changes only by expiring, as its copy does too.
    Stopped,
}

/// A cut-over cannot be made, but the copy is as good as before.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct NotNow(String);

pub(super) struct Follower<'a> {
    target: &'a Target,
    policy: &'a Policy,
    access: Access,
    entry: Entry<'a>,
    shard_count: u32,
    histories: Histories,
    passes: u32,
    /// How long the last round took.
    round_time: Duration,
    /// The keys that edkv cannot take as they are now, with the reasons.
    skipped: BTreeMap<Vec<u8>, String>,
    /// The streams that have groups. A master does not tell its replicas of every read by a group, although that may add a
    /// consumer or count a delivery. So a cut-over copies these again.
    with_groups: BTreeSet<Vec<u8>>,
    /// The last request that has been answered, or was too early.
    answered: Option<Request>,
    /// Set while the source may be stopped.
    undo: Option<String>,
}

impl<'a> Follower<'a> {
    pub(super) fn new(target: &'a Target, policy: &'a Policy, access: Access, entry: Entry<'a>) -> Self {
        let shard_count = target.client.shard_count();
        Self {
            target,
            policy,
            access,
            entry,
            shard_count,
            histories: Histories::default(),
            passes: 0,
            round_time: Duration::ZERO,
            skipped: BTreeMap::new(),
            with_groups: BTreeSet::new(),
            answered: None,
            undo: None,
        }
    }

    /// Returns once edkv has been promoted.
    pub(super) async fn run(mut self, mut attached: Attached) -> Result<Report> {
        loop {
            let mut doubt = match self.follow(&mut attached).await {
                Ok(()) => return Ok(self.report()),
                Err(doubt) => doubt,
            };
            // The streams end here, so that no master buffers for them.
            let source = { attached }.source;
            let mut said = String::new();
            attached = loop {
                if let Some(undo) = self.undo {
                    bail!("{doubt:#}. The source may be stopped. {undo}");
                } else if is_final(&doubt) {
                    return Err(doubt);
                }
                let why = format!("{doubt:#}");
                if why != said {
                    eprintln!("warning: {why}. Another pass will follow.");
                }
                said = why;
                match self.attach_again(&source).await {
                    Ok(attached) => break attached,
                    Err(error) => doubt = error,
                }
                sleep(RETRY_AFTER).await;
            };
        }
    }

    async fn attach_again(&mut self, old: &Source) -> Result<Attached> {
        self.check_link().await?;
        // `edkv promote` needs a moment to read a refusal.
        sleep(RETRY_AFTER / 4).await;
        self.entry.set(Stage::Copying, None).await?;
        // A recovered shard takes no writes until the operator has said what it is.
        Access::to(&self.target.client, self.policy).await?;
        let source = old.rediscover().await?;
        // Attaching takes seconds, in which the application adds keys.
        ensure!(!source.has_restarted_empty_since(old), RestartedEmpty);
        check_clocks(&source, &self.target.client, RETRY_AFTER * 5).await?;
        self.shard_count = self.target.client.count_shards().await?;
        let attached = Attached::to(&source, self.policy.pattern()).await?;
        ensure!(!attached.source.has_restarted_empty_since(old), RestartedEmpty);
        Ok(attached)
    }

    async fn check_link(&self) -> Result<()> {
        // Without an answer, the next write finds out.
        let is_linked = self.access.standing(&self.target.client).await.ok().is_none_or(|it| it == Standing::Linked);
        ensure!(is_linked, Dismissed("edkv has stopped following this import, without a cut-over"));
        Ok(())
    }

    async fn follow(&mut self, attached: &mut Attached) -> Result<()> {
        let entry = self.entry;
        entry.unless_replaced(self.copy_everything(attached)).await?;
        entry.vouch_for(&self.histories, self.policy).await?;
        self.round(attached, Writers::Running).await?;
        self.answered = self.entry.request().await?;
        self.entry.set(Stage::Following, None).await?;
        eprintln!("Following the source. `edkv promote --stop-source` cuts over.{}", self.describe_busy_keys());
        let (status, mut printed_at, mut whole_at) = (ProgressBar::new_spinner(), Instant::now(), Instant::now());
        let (mut named, mut named_as_busy, mut checked_at) = (BTreeSet::new(), BTreeSet::new(), Instant::now());
        loop {
            let began = Instant::now();
            let count = self.round(attached, Writers::Running).await?;
            self.check_link().await?;
            if checked_at.elapsed() >= CHECK_HISTORIES_EVERY {
                self.histories.check_answering(self.target, CHECK_HISTORIES_FOR).await?;
                checked_at = Instant::now();
            }
            // Until this round ended, edkv had only the writes from before the last one.
            let lag = whole_at.elapsed().as_millis();
            whole_at = if count.is_some() { began } else { whole_at };
            let line = format!(
                "Lag {lag} ms, {} keys in the last round, {} not taken.{}",
                count.unwrap_or(0),
                self.skipped.len(),
                self.describe_busy_keys()
            );
            if status.is_hidden() && printed_at.elapsed() >= PRINT_EVERY {
                eprintln!("{line}");
                printed_at = Instant::now();
            }
            status.set_message(line);
            for (key, why) in self.lasting_skips(attached).await? {
                if named.insert(key.clone()) {
                    status.suspend(|| eprintln!("warning: {} is not taken: {why}", quote(&key)));
                }
            }
            for key in self.busy_keys().filter(|&key| named_as_busy.insert(key.clone())) {
                status.suspend(|| eprintln!("warning: {} is not copied yet: {TOO_BUSY}", quote(key)));
            }
            if let Some(request) = self.entry.request().await?.filter(|&it| Some(it) != self.answered) {
                status.finish_and_clear();
                self.answered = Some(request);
                if self.cut_over(attached, request).await? {
                    return Ok(());
                }
                status.reset();
            }
            sleep_until(began + ROUND_EVERY).await;
        }
    }

    /// The keys of which the last round could not read one version.
    fn busy_keys(&self) -> impl Iterator<Item = &Vec<u8>> {
        self.skipped.iter().filter(|(_, why)| *why == TOO_BUSY).map(|(key, _)| key)
    }

    /// A further sentence for a line of status, if there are such keys.
    fn describe_busy_keys(&self) -> String {
        self.busy_keys().next().map_or(String::new(), |key| {
            let (count, key) = (self.busy_keys().count(), quote(&key[..key.len().min(100)]));
            format!(" Until the cut-over, {count} busy keys may be old or missing, such as {key}.")
        })
    }

    fn pass<'p>(&'p self, attached: &'p Attached, mode: Mode, writers: Writers, shards: &BTreeSet<u32>) -> Pass<'p> {
        let (source, changes) = (&attached.source, (writers == Writers::Running).then_some(&attached.changes));
        let shards = BTreeMap::from_iter(shards.iter().map(|&shard| (shard, Findings::default()))).into();
        Pass { source, target: self.target, policy: self.policy, access: self.access, mode, changes, shards }
    }

    async fn copy_everything(&mut self, attached: &Attached) -> Result<()> {
        let mut unfinished = BTreeSet::from_iter(0..self.shard_count);
        self.skipped.clear();
        self.histories = Histories::of(self.target, self.shard_count).await?;
        while !unfinished.is_empty() {
            self.passes += 1;
            let progress = progress_bar(self.passes, attached.source.key_count());
            let findings = self.pass(attached, Mode::Mirror, Writers::Running, &unfinished).run(&progress).await;
            progress.finish_and_clear();
            let findings = findings?;
            eprintln!("Pass {}: {}", self.passes, describe(&findings));
            for (shard, findings) in findings.into_iter().filter(|(_, it)| it.interruption.is_none()) {
                unfinished.remove(&shard);
                self.with_groups.extend(findings.with_groups);
                // The next round tries them again, and deletes any older value.
                attached.changes.put_back(findings.skipped.into_keys());
            }
        }
        Ok(())
    }

    /// Returns how many keys were copied, unless some must be copied again.
    async fn round(&mut self, attached: &mut Attached, writers: Writers) -> Result<Option<usize>> {
        let began = Instant::now();
        attached.catch_up().await?;
        let (keys, client) = (attached.changes.take(), &self.target.client);
        let shards = BTreeSet::from_iter(keys.iter().map(|key| client.shard_of(key)));
        let pass = self.pass(attached, Mode::Changed, writers, &shards);
        let (findings, temporaries) = self.target.noting_temporaries(pass.run_on(&keys, &attached.pipelines)).await;
        let findings = findings?;
        ensure!(client.shard_count() == self.shard_count, "a shard has been split");
        let is_interrupted = |key: &Vec<u8>| findings[&client.shard_of(key)].interruption.is_some();
        let is_whole = findings.values().all(|it| it.interruption.is_none());
        // The source has no such keys, so the next round deletes any that a failover has left.
        attached
            .changes
            .put_back(keys.iter().chain(&temporaries).filter(|key| !is_whole && is_interrupted(key)).cloned());
        for key in &keys {
            self.skipped.remove(key);
            self.with_groups.remove(key);
        }
        for findings in findings.into_values() {
            self.skipped.extend(findings.skipped);
            self.with_groups.extend(findings.with_groups);
        }
        self.round_time = began.elapsed();
        Ok(is_whole.then_some(keys.len()))
    }

    /// On return, edkv durably has all that the source had at the call, apart from the skipped keys.
    async fn last_round(&mut self, attached: &mut Attached, writers: Writers) -> Result<()> {
        attached.changes.put_back(self.with_groups.clone());
        while self.round(attached, writers).await?.is_none() {}
        self.histories.check(self.target).await
    }

    /// Leaves out the keys that were skipped only because they changed while they were read.
    async fn lasting_skips(&self, attached: &mut Attached) -> Result<Vec<(Vec<u8>, String)>> {
        if !self.skipped.is_empty() {
            attached.catch_up().await?;
        }
        let lasting = self.skipped.iter().filter(|(key, _)| !attached.changes.has(key));
        Ok(lasting.map(|(key, why)| (key.clone(), why.clone())).collect())
    }

    /// Returns whether edkv has been promoted. If not, the source takes writes again, unless [`Self::undo`] is set.
    async fn cut_over(&mut self, attached: &mut Attached, request: Request) -> Result<bool> {
        let (deadline, mut servers) = (Instant::now() + request.time_limit, None);
        let ready = timeout_at(deadline, self.get_ready(attached, request, &mut servers)).await;
        let late = "the last changes were not copied in time; `edkv promote --timeout` allows more";
        let (error, has_said_ready) = match ready.unwrap_or_else(|_| Err(anyhow!(late))) {
            Ok(()) => match self.await_promotion(attached, request).await {
                Ok(()) => return Ok(true),
                Err(error) => (error, true),
            },
            Err(error) => (error, false),
        };
        let refusal = Stage::Refused(request.id, format!("{error:#}").chars().take(1000).collect());
        if has_said_ready && let Err(unsaid) = self.entry.set(refusal.clone(), self.undo.as_deref()).await {
            // The promotion may yet come, and the source must then take no write.
            let is_promoted = self.access.standing(&self.target.client).await? == Standing::Promoted;
            return if is_promoted && error.is::<Unpromoted>() { Ok(true) } else { Err(unsaid.context(error)) };
        }
        eprintln!("warning: the cut-over has failed: {error:#}");
        let restored = match servers.filter(|_| self.undo.is_some()) {
            Some(servers) => servers.restore(&attached.source).await.map(|()| {
                self.undo = None;
                eprintln!("The source takes writes again.");
            }),
            None => Ok(()),
        };
        restored.and(self.entry.set(refusal, self.undo.as_deref()).await)?;
        if error.is::<NotNow>() || error.is::<Unpromoted>() { Ok(false) } else { Err(error) }
    }

    /// On success, edkv durably has every key of a source that nobody writes to.
    async fn get_ready(
        &mut self,
        attached: &mut Attached,
        request: Request,
        servers: &mut Option<Servers>,
    ) -> Result<()> {
        let not_now = |error: anyhow::Error| NotNow(format!("{error:#}"));
        self.check_all_taken(attached, request).await?;
        self.last_round(attached, Writers::Running).await?;
        if request.stops_source {
            // The writers would be stopped for about as long as that round took.
            let (needed, allowed) = (self.round_time.as_millis(), request.time_limit.as_millis() / 3);
            let why = format!("the writers would stop for about {needed} ms, and a third of --timeout is allowed");
            ensure!(needed <= allowed, NotNow(why));
            let servers = servers.insert(Servers::of(&attached.source).await.map_err(not_now)?);
            let undo = servers.undo();
            self.entry.set(Stage::Following, Some(&undo)).await?;
            eprintln!("Stopping the source's writes. {undo}");
            self.undo = Some(undo);
            servers.stop(&attached.source).await.map_err(not_now)?;
        }
        attached.catch_up().await?;
        let (writes, began) = (attached.changes.writes(), Instant::now());
        if !request.stops_source {
            sleep_until(began + QUIET_FOR.min(request.time_limit / 2)).await;
            check_no_writes_since(attached, writes).await?;
            self.check_only_expiries(attached).await?;
        }
        self.last_round(attached, Writers::Stopped).await?;
        check_not_split(&self.target.client, self.shard_count).await?;
        self.check_all_taken(attached, request).await?;
        if let Some(servers) = servers {
            servers.check_stopped(&attached.source).await.map_err(not_now)?;
        }
        check_no_writes_since(attached, writes).await
    }

    /// The stream shows an expiry as a delete. But edkv's copy expires by itself, so it differs only after a client's write.
    async fn check_only_expiries(&self, attached: &mut Attached) -> Result<()> {
        let keys = attached.changes.take();
        attached.changes.put_back(keys.clone());
        let check = async |key: &Vec<u8>| {
            let from = &attached.pipelines[attached.source.owner_of(key)];
            let values = async { Ok::<_, Fault>((value_of(from, key).await?, value_of(self.target, key).await?)) };
            let (values, soon_ms) = (values.await, from.now_ms() + MAX_CLOCK_SKEW_MS);
            let is_same = match values {
                Ok((Some(value), Some(copy))) => copy.matches(&value, from.expiry_tolerance_ms(), soon_ms),
                Ok((one, other)) => one.or(other).is_none_or(|it| it.ends_at().is_some_and(|time| time <= soon_ms)),
                // It has changed while it was read.
                Err(Fault::Skipped(_)) => false,
                Err(fault) => bail!(NotNow(format!("{:#}", fault.into_error()))),
            };
            ensure!(is_same, NotNow(STILL_WRITTEN.into()));
            Ok(())
        };
        stream::iter(&keys).map(Ok).try_for_each_concurrent(KEYS_IN_FLIGHT, check).await
    }

    async fn check_all_taken(&self, attached: &mut Attached, request: Request) -> Result<()> {
        if request.is_forced {
            return Ok(());
        }
        // Only a client's write can make a key fit, so a key that has changed since counts while the source is stopped.
        let mut left = match self.undo {
            Some(_) => Vec::from_iter(self.skipped.clone()),
            None => self.lasting_skips(attached).await?,
        };
        if attached.source.chosen_db.is_none() {
            let others = other_databases(&attached.source.rediscover().await?, self.policy).await?;
            left.extend(others.into_iter().map(|(db, key)| (key, format!("it is in database {db}; {OTHER_DATABASE}"))));
        }
        let Some((key, why)) = left.first() else { return Ok(()) };
        let (count, key) = (left.len(), quote(&key[..key.len().min(100)]));
        bail!(NotNow(format!("{count} keys cannot be taken, such as {key}: {why}. --force leaves them behind")))
    }

    /// Says that the import is ready, and waits for as long as `edkv promote` may need.
    async fn await_promotion(&self, attached: &mut Attached, request: Request) -> Result<()> {
        let writes = attached.changes.writes();
        self.entry.set(Stage::Ready(request.id), self.undo.as_deref()).await.context(Unpromoted)?;
        let deadline = Instant::now() + 2 * request.time_limit;
        while Instant::now() < deadline {
            let standing = self.access.standing(&self.target.client).await.ok();
            if attached.changes.writes() != writes && standing != Some(Standing::Promoted) {
                bail!(NotNow(STILL_WRITTEN.into()));
            }
            match standing {
                Some(Standing::Promoted) => return Ok(()),
                Some(Standing::Linked) if self.entry.request().await.is_ok_and(|it| it != Some(request)) => break,
                _ => sleep(POLL_EVERY).await,
            }
        }
        bail!(Unpromoted)
    }

    fn report(self) -> Report {
        let mut advice = String::from("edkv has been promoted. Point the application at it.");
        advice.extend(self.undo.iter().map(|undo| format!("\nThe source refuses writes. {undo}")));
        let not_taken = self.skipped.iter().map(|(key, why)| json!({ "key": quote(key), "reason": why }));
        let json = json!({ "passes": self.passes, "not_taken": Vec::from_iter(not_taken), "source_stopped": self.undo.is_some() });
        Report { exit: Exit::Done, text: Vec::new(), advice, json }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the source has restarted without its keys, so edkv may have the only copy")]
pub(super) struct RestartedEmpty;

const STILL_WRITTEN: &str = "the source's keys are still being written. Stop the writers, or give --stop-source";

#[derive(Debug, thiserror::Error)]
#[error("`edkv promote` has not finished")]
struct Unpromoted;

async fn value_of(server: &impl Server, key: &[u8]) -> Result<Option<Value>, Fault> {
    let Some(of_type) = Type::of(server, key).await? else { return Ok(None) };
    Value::read(server, key, of_type).await
}

async fn check_no_writes_since(attached: &mut Attached, writes: u64) -> Result<()> {
    attached.catch_up().await?;
    ensure!(attached.changes.writes() == writes, NotNow(STILL_WRITTEN.into()));
    Ok(())
}

/// Whether another pass would fail in the same way.
fn is_final(error: &anyhow::Error) -> bool {
    let is_rejected = error.is::<Rejected>() || matches!(error.downcast_ref(), Some(Error::Rejected(_)));
    is_rejected || error.is::<Dismissed>() || error.is::<RestartedEmpty>() || error.is::<NoRoom>()
}

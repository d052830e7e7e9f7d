//! `edkv import`: copies a running Redis, Valkey or edkv.
//!
//! There is one step, the [pass]: mark every shard, compare every key of the source with edkv's, write the keys that
//! are missing, and sync from the marks. A shard is finished by a pass that wrote nothing to the shard and whose sync
//! succeeded, because that pass has read a durable copy of every key. So copying, verifying, redoing what a failover
//! lost and resuming after an interruption are all the same code. The only state between runs is the
//! record of a [cutover].

mod activity;
mod cutover;
mod fingerprint;
mod from_edkv;
mod hidden;
mod list;
#[cfg(test)]
mod odd_replies;
mod pass;
mod pipeline;
mod source;
mod stream;
mod target;
mod value;

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::process::ExitCode;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, ensure};
use edkv_client::{Client, Error, ReadCommands};
use edkv_wire::Receipt;
use edkv_wire::import::{GUARDED, UNDOING};
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;
use tokio::time::timeout;

use self::cutover::Cutover;
pub(crate) use self::cutover::note_restore;
use self::pass::{Findings, Pass};
use self::pipeline::{RateFlags, RateLimit};
use self::source::{Source, SourceFlags};
use self::target::Target;
use crate::remote::{Exit, Failure, Remote, Report};
use crate::text::list;

/// How many uninterrupted passes a shard gets: one to copy, one to verify and catch up, and one to verify that.
const MAX_COMPLETE_PASSES: u32 = 3;
/// How many passes there are at most, if failovers keep interrupting them.
const MAX_PASSES: u32 = 10;
/// Expiries are copied as Unix times, so a larger difference between the clocks would change the keys' lifetimes.
const MAX_CLOCK_SKEW_MS: i64 = 2000;
/// The words of a `NOPERM` that forbids a key. One that forbids the command says "permissions to run".
const KEY_IS_FORBIDDEN: &str = "permissions to access";

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    policy: Policy,
    #[command(flatten)]
    remote: Remote,
    #[command(flatten)]
    source: SourceFlags,
    #[command(flatten)]
    rate: RateFlags,
}

/// Which keys the import may touch.
#[derive(clap::Args)]
struct Policy {
    /// Only the keys that match this pattern, as in SCAN
    #[arg(long = "match", value_name = "PATTERN", default_value = "*")]
    pattern: OsString,
    // Off by default. Lets a rerun bring changed keys up to date, a gain that was not measured: with --delete, a rerun
    // over 1,000,000 unchanged strings took 20 s, and the first copy 36. Off because a rerun after the cutover would
    // undo synced writes. Turn it on for the last run before the cutover, and never after. See
    // journal/103-importing-by-comparing.md.
    /// Overwrite a key that edkv holds with another value or expiry [default: keep the key, and name it]
    #[arg(long)]
    replace: bool,
    // Off by default. Makes edkv an exact copy of the source. Off so that several sources can go
    // into one cluster, and a rerun deletes no new key. Turn it on for the last run before the cutover, and never
    // after. See journal/103-importing-by-comparing.md, journal/bugs/169-the-import-deleted-on-a-wrong-servers-word.md and
    // docs/operations/migrating.md.
    /// Delete the keys that edkv has and the source lacks [default: keep the keys, and count them]
    #[arg(long)]
    delete: bool,
    // Off by default, so that a last import which is run again undoes no synced write. Turn it on if the cluster has only had a
    // rehearsal's writes, or to add another source. See journal/1240-the-cutover-is-recorded.md.
    /// Change a cluster that is in use: another client than an import has written to it, or may have
    #[arg(long)]
    undo_later_writes: bool,
}

impl Policy {
    fn pattern(&self) -> &[u8] {
        self.pattern.as_bytes()
    }
}

/// What can go wrong with a key, by how much of the import it stops.
enum Fault {
    /// The key cannot be taken.
    Skipped(String),
    /// The key's shard needs another pass.
    Interrupted(String),
    /// The import ends.
    Fatal(anyhow::Error),
}

impl Fault {
    fn into_error(self) -> anyhow::Error {
        match self {
            Self::Skipped(why) | Self::Interrupted(why) => anyhow!(why),
            Self::Fatal(error) => error,
        }
    }
}

impl From<anyhow::Error> for Fault {
    fn from(error: anyhow::Error) -> Self {
        Self::Fatal(error)
    }
}

#[derive(Default)]
struct Summary {
    passes: u32,
    written: u64,
    verified: u64,
    extra: u64,
    /// The reason for each database and key.
    skipped: BTreeMap<(u32, Vec<u8>), String>,
    /// The masters that may have taken writes during the import.
    written_masters: Vec<String>,
    /// See [`Pass::is_in_use`].
    is_in_use: bool,
}

pub(crate) fn run(args: Args) -> Result<ExitCode> {
    edkv_client::name_connections(if args.policy.undo_later_writes { UNDOING } else { GUARDED });
    args.remote.operate(async |client| {
        let prepared = prepare(&args, &client).await;
        let source = prepared.map_err(|error| Failure::new(Exit::Failed, &format!("{error:#}"), "Nothing changed."))?;
        let advice = "The import is incomplete. Remove the cause, and run the same command again.";
        let summary = import(&source, &Target::new(client), &args).await;
        let summary = summary.map_err(|error| Failure::new(Exit::Failed, &format!("{error:#}"), advice))?;
        Ok(summary.report(&args.policy))
    })
}

async fn prepare(args: &Args, client: &Client) -> Result<Source> {
    let source = Source::discover(&args.source, RateLimit::new(args.rate)).await?;
    ensure!(!args.policy.delete || has_keys(&source).await?, "the source is empty, so --delete would delete every key");
    source.check_hides_no_key(args.policy.pattern()).await?;
    // Every key would verify, and the operator might then delete the only copy.
    let history = history(client).await.context("cannot reach edkv")?;
    ensure!(
        !source.has_history(history),
        "--from and --addr name the same cluster; --addr must name the one to copy to"
    );
    let offset_ms = clock_offset_ms(client, args.remote.timeout).await.context("cannot read edkv's clock")?;
    for master in &source.masters {
        let (skew_ms, address) = ((master.clock_offset_ms - offset_ms).abs(), &master.address);
        ensure!(
            skew_ms <= MAX_CLOCK_SKEW_MS,
            "the clocks of edkv and of {address} differ by {skew_ms} ms, so keys would expire at the wrong time"
        );
    }
    Ok(source)
}

/// The history of one of edkv's shards.
async fn history(client: &Client) -> Result<u64> {
    match client.query("EXISTS", "", &[]).await {
        Err(Error::Rejected(error)) if error.code() == "NOPERM" => {}
        answer => return Ok(answer?.receipt.history),
    }
    // A mark needs no right to its key.
    Ok(match client.command("ED.MARK", "", &[b"SHARD"]).await {
        // Earlier builds lack the word, and their marks are always of one shard.
        Err(Error::Rejected(_)) => client.mark("").await?.receipt.history,
        mark => Receipt::parse(mark?.value.as_bytes().unwrap_or_default())?.history,
    })
}

/// A user of an edkv who may not count the keys can still scan its own.
async fn has_keys(source: &Source) -> Result<bool> {
    if source.key_count() > 0 {
        return Ok(true);
    }
    for master in source.masters.iter().filter(|master| master.features.is_edkv) {
        let from = source.open(master, source.db()).await?;
        for shard_key in master.scans() {
            let mut cursor = Some(b"0".to_vec());
            while let Some(at) = cursor {
                let keys;
                (cursor, keys) = from.scan(shard_key, &at, b"*").await?;
                if !keys.is_empty() {
                    return Ok(true);
                }
            }
        }
    }
    Ok(false)
}

/// How far edkv's clock is ahead of this machine's.
async fn clock_offset_ms(client: &Client, time_limit: Duration) -> Result<i64> {
    let leader = client.mark("").await?.node;
    let time = timeout(time_limit, async { client.connection_to(&leader.address).await?.call(&["TIME"]).await });
    Ok(value::time_ms(&time.await??)? - unix_ms())
}

const BLIND: &str = "edkv's user may not read every key that this import covers, so only a first run without --replace and \
                     --delete can change anything. Give the user `~*`, or name its keys with --match.";

async fn import(source: &Source, target: &Target, Args { policy, remote, .. }: &Args) -> Result<Summary> {
    let is_last = policy.replace && policy.delete;
    let is_limited = hidden::target_hides_keys(&target.client, b"*").await?;
    // Such a user's rights may grow at any time, and then show keys that edkv has had all along.
    let is_blind = is_limited && hidden::target_hides_keys(&target.client, policy.pattern()).await?;
    let view = if is_blind {
        if !policy.undo_later_writes {
            eprintln!("warning: {BLIND}");
        }
        fastrand::u32(1..)
    } else if is_limited {
        fingerprint::hash_of((remote.user(), policy.pattern())) as u32
    } else {
        0
    };
    let mut cutover = Cutover::read(&target.client, remote.timeout, view).await?;
    // The application may start at any moment now, so a run that has nothing to bring must write nothing.
    if cutover.was_finished() && !policy.undo_later_writes {
        let summary = run_passes(source, target, policy, true).await?;
        if summary.skipped.is_empty() || cutover.is_in_use(target).await? {
            return Ok(summary);
        }
    }
    // The cluster stays in use while any of its own writes is left.
    if policy.undo_later_writes && is_last && policy.pattern() == b"*" {
        cutover.begin_undoing().await?;
    } else if (is_blind && (policy.replace || policy.delete)) || cutover.is_in_use(target).await? {
        return run_passes(source, target, policy, !policy.undo_later_writes).await;
    } else {
        cutover.guard(target).await?;
    }
    let summary = run_passes(source, target, policy, false).await?;
    if cutover.was_finished() || (is_last && summary.is_whole()) {
        cutover.finish().await?;
    } else {
        cutover.note_copy(target).await?;
    }
    Ok(summary)
}

async fn run_passes(source: &Source, target: &Target, policy: &Policy, is_in_use: bool) -> Result<Summary> {
    let mut summary = Summary { is_in_use, ..Summary::default() };
    // How many uninterrupted passes each unfinished shard has had.
    let count = target.client.shard_count();
    let mut unfinished: BTreeMap<u32, u32> = (0..count).map(|shard| (shard, 0)).collect();
    while !unfinished.is_empty() {
        let shards: Vec<_> = unfinished.keys().copied().collect();
        ensure!(summary.passes < MAX_PASSES, "{MAX_PASSES} passes were not enough for {}", list(&shards));
        summary.passes += 1;
        let start = |(&shard, &passes)| (shard, Findings::new(passes + 1 == MAX_COMPLETE_PASSES));
        let shards = unfinished.iter().map(start).collect::<BTreeMap<_, _>>().into();
        let progress = progress_bar(summary.passes, source.key_count());
        let findings = Pass { source, target, policy, is_in_use, shards }.run(&progress).await;
        progress.finish_and_clear();
        let findings = findings?;
        eprintln!("Pass {}: {}", summary.passes, describe(&findings));
        for (shard, findings) in findings {
            summary.written += findings.written;
            summary.extra += findings.deleted_for_room;
            if findings.is_final() {
                unfinished.remove(&shard);
                summary.verified += findings.verified;
                summary.extra += findings.extra;
                summary.skipped.extend(findings.skipped.into_iter().map(|(key, why)| ((source.db(), key), why)));
            } else if findings.interruption.is_none() {
                *unfinished.entry(shard).or_default() += 1;
            }
        }
    }
    check_not_split(&target.client, count).await?;
    if source.chosen_db.is_none() {
        let why = "edkv has only one database; --db chooses the one to copy";
        summary.skipped.extend(other_databases(source, policy).await?.into_iter().map(|key| (key, why.to_owned())));
    }
    source.check_hides_no_key(policy.pattern()).await?;
    summary.written_masters = source.find_written_masters().await?;
    Ok(summary)
}

/// The passes sort the keys into `count` shards, and each of their marks must have covered one of those whole.
async fn check_not_split(client: &Client, count: u32) -> Result<()> {
    let mut counted = client.count_shards().await;
    for _ in 1..MAX_PASSES {
        if let Err(Error::Unavailable { .. }) = counted {
            counted = client.count_shards().await;
        }
    }
    ensure!(counted? == count, "a shard was split during the import; run it again");
    Ok(())
}

/// Lists the keys outside database 0.
async fn other_databases(source: &Source, policy: &Policy) -> Result<BTreeSet<(u32, Vec<u8>)>> {
    let mut found = BTreeSet::new();
    for master in &source.masters {
        for &db in master.databases.keys().filter(|&&db| db != 0) {
            let (from, mut cursor) = (source.open(master, db).await?, Some(b"0".to_vec()));
            while let Some(at) = cursor {
                let keys;
                (cursor, keys) = from.scan(None, &at, policy.pattern()).await?;
                found.extend(keys.into_iter().map(|key| (db, key)));
            }
        }
    }
    Ok(found)
}

/// Shown only if standard error is a terminal.
fn progress_bar(pass: u32, keys: u64) -> ProgressBar {
    let template = "{prefix} {wide_bar} {human_pos}/{human_len} keys, {eta} left";
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    let bar = ProgressBar::new(keys).with_style(style).with_prefix(format!("Pass {pass}"));
    bar.enable_steady_tick(Duration::from_millis(200));
    bar
}

fn describe(findings: &BTreeMap<u32, Findings>) -> String {
    let total = |count: fn(&Findings) -> u64| findings.values().map(count).sum::<u64>();
    let text = format!("wrote {} keys, and verified {}.", total(|it| it.written), total(|it| it.verified));
    let interrupted = findings.iter().filter_map(|(&shard, it)| Some((shard, it.interruption.as_ref()?)));
    match interrupted.unzip::<_, _, Vec<_>, Vec<_>>() {
        (shards, reasons) if !shards.is_empty() => format!("{text} Redoing {} ({}).", list(&shards), reasons[0]),
        _ => text,
    }
}

impl Summary {
    fn is_whole(&self) -> bool {
        self.skipped.is_empty() && self.written_masters.is_empty()
    }

    fn report(self, policy: &Policy) -> Report {
        let exit = if self.is_whole() { Exit::Done } else { Exit::Failed };
        let Self { passes, written, verified, extra, skipped, written_masters, is_in_use } = self;
        let mut advice = format!("{verified} keys are verified and durable.");
        if policy.delete {
            advice += &format!(" Deleted {extra} keys that the source lacks.");
        } else if extra > 0 {
            advice += &format!(" edkv also has {extra} keys that the source lacks; --delete would delete them.");
        }
        if is_in_use && !skipped.is_empty() {
            advice += &format!(
                "\nerror: edkv has been used for more than imports, or not every node can show otherwise, so nothing \
                 was changed. Standard output names the {} keys that would change. To give up edkv's own writes to \
                 them, add --undo-later-writes.",
                skipped.len()
            );
        } else if !skipped.is_empty() {
            advice += &format!("\nerror: {} keys were not taken. Standard output names them.", skipped.len());
        }
        if !written_masters.is_empty() {
            advice += &format!(
                "\nerror: the source was written to during the import (at {}), and edkv may lack those writes. Stop the \
                 writers, and run the import again.",
                written_masters.join(", ")
            );
        }
        let skipped = skipped.iter().map(|((db, key), why)| (db, quote(key), why));
        let text: String = skipped.clone().map(|(db, key, why)| format!("{db}\t{key}\t{why}\n")).collect();
        let skipped: Vec<_> = skipped.map(|(db, key, why)| json!({ "db": db, "key": key, "reason": why })).collect();
        let (deleted, extra) = if policy.delete { (extra, 0) } else { (0, extra) };
        let json = json!({
            "passes": passes, "written": written, "verified": verified, "deleted": deleted, "only_in_edkv": extra,
            "not_taken": skipped, "written_during_import": written_masters,
        });
        Report { exit, text: text.into_bytes(), advice, json }
    }
}

/// Quotes a key so that `redis-cli` reads the same bytes back.
fn quote(key: &[u8]) -> String {
    format!("\"{}\"", key.escape_ascii())
}

fn unix_ms() -> i64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64
}

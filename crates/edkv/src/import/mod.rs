//! `edkv import`: copies a running Redis, Valkey or edkv.
//!
//! There is one step, the [pass]: mark every shard, compare every key of the source with edkv's, write the keys that
//! are missing, and sync from the marks. A shard is finished by a pass that wrote nothing to the shard and whose sync
//! succeeded, because that pass has read a durable copy of every key. So copying, verifying, redoing what a failover
//! lost and resuming after an interruption are all the same code. A standby only
//! [notes](note) which runs are unfinished. With `--follow`, [rounds](follow) take the place of the later passes.
//! The cluster's role decides [what a pass may change](access).

mod access;
mod activity;
mod asking;
mod changes;
mod follow;
mod from_edkv;
mod histories;
mod list;
mod note;
#[cfg(test)]
mod odd_replies;
mod pass;
mod pipeline;
mod promotion;
mod small_strings;
mod source;
mod stopping;
mod stream;
mod target;
mod value;
mod whole;

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::process::ExitCode;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, ensure};
use edkv_client::{Client, Error};
use edkv_wire::Receipt;
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;
use tokio::time::timeout;

use self::access::Access;
use self::follow::{Attached, Follower, RestartedEmpty};
use self::histories::Histories;
use self::note::Entry;
use self::pass::{Findings, Mode, Pass};
use self::pipeline::{RateFlags, RateLimit};
pub(crate) use self::promotion::Cutover;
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
const OTHER_DATABASE: &str = "edkv has only one database; --db chooses the one to copy";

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
    // over 1,000,000 unchanged strings took 20 s, and the first copy 36. Off so that a second source overwrites no key
    // of the first. Turn it on for the last run before `edkv promote`. See journal/103-importing-by-comparing.md.
    /// Overwrite a key that the standby holds with another value or expiry [default: keep the key, and name it]
    #[arg(long)]
    replace: bool,
    // Off by default. Makes edkv an exact copy of the source. Off so that several sources can go
    // into one cluster, and a rerun deletes no new key. Turn it on for the last run before `edkv promote`.
    // See journal/103-importing-by-comparing.md, journal/bugs/169-the-import-deleted-on-a-wrong-servers-word.md and
    // docs/operations/migrating.md.
    /// Delete the keys that the standby has and the source lacks [default: keep the keys, and count them]
    #[arg(long)]
    delete: bool,
    // Off by default, so that a script which runs again after `edkv promote` brings no deleted key back. Turn it on to add
    // another source, or to restore deleted keys. See journal/2560-an-import-writes-to-a-standby.md.
    /// Add the keys that edkv lacks, even after `edkv promote`. This can bring back keys that edkv's clients have deleted
    #[arg(long, conflicts_with_all = ["replace", "delete"])]
    only_missing: bool,
    // Off by default, since it needs PSYNC and does not end by itself. It cuts the writers' stop from a whole pass to under a
    // second. Turn it on wherever the source allows PSYNC. See journal/2910-following-a-redis.md.
    /// Keep the standby up to date with the source, until `edkv promote --stop-source`. Implies --replace and --delete
    #[arg(long, conflicts_with = "only_missing")]
    follow: bool,
}

impl Policy {
    fn pattern(&self) -> &[u8] {
        self.pattern.as_bytes()
    }

    /// Whether the matching keys become the source's, whatever they were.
    fn mirrors(&self) -> bool {
        self.replace && self.delete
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
    histories: Histories,
    passes: u32,
    written: u64,
    verified: u64,
    extra: u64,
    /// The reason for each database and key.
    skipped: BTreeMap<(u32, Vec<u8>), String>,
    /// The masters that may have taken writes during the import.
    written_masters: Vec<String>,
}

pub(crate) fn run(mut args: Args) -> Result<ExitCode> {
    args.policy.replace |= args.policy.follow;
    args.policy.delete |= args.policy.follow;
    let failure = |advice| move |error: anyhow::Error| Failure::new(Exit::Failed, &format!("{error:#}"), advice);
    args.remote.operate(async |client| {
        let (source, target, access) = prepare(&args, client).await.map_err(failure("Nothing changed."))?;
        let (mut attached, mut entry) = (None, None);
        if let Access::Linked(link) = access {
            entry = Some(Entry::new(&target.client, link, args.remote.timeout));
        }
        if let Some(entry) = entry.filter(|_| args.policy.follow) {
            entry.announce(args.source.name(), &args.policy).await.map_err(failure("No key has changed."))?;
            let advice = "Nothing changed. If the source forbids PSYNC, import without --follow, stop the writers, and import \
                          again with --replace --delete.";
            eprintln!("Attaching to the source as a replica, which takes it about 5 s.");
            let outcome = Attached::to(&source, args.policy.pattern()).await;
            if outcome.is_err() {
                // If the entry stays, `edkv promote` asks for another import.
                drop(entry.end().await);
            }
            attached = Some(outcome.map_err(failure(advice))?);
        }
        access.warning().inspect(|warning| eprintln!("warning: {warning}"));
        copy(&args, (&source, attached), (&target, entry), access).await.map_err(|error| {
            let advice = match error.is::<RestartedEmpty>() {
                true => "`edkv promote --force` goes on with edkv's copy. Another import would delete it.",
                false => "The import is incomplete. Remove the cause, and run the same command again.",
            };
            failure(advice)(error)
        })
    })
}

async fn copy(
    args: &Args,
    (source, attached): (&Source, Option<Attached>),
    (target, entry): (&Target, Option<Entry<'_>>),
    access: Access,
) -> Result<Report> {
    let policy = &args.policy;
    let Some(entry) = entry else {
        return Ok(run_passes(source, target, policy, access).await?.report(policy, access));
    };
    entry.begin(args.source.name(), policy).await?;
    if let Some(attached) = attached {
        return Follower::new(target, policy, access, entry).run(attached).await;
    }
    let summary = entry.unless_replaced(run_passes(source, target, policy, access)).await?;
    if summary.is_whole() {
        entry.vouch_for(&summary.histories, policy).await?;
        entry.end().await?;
    }
    Ok(summary.report(policy, access))
}

async fn prepare(args: &Args, mut client: Client) -> Result<(Source, Target, Access)> {
    let source = Source::discover(&args.source, args.remote.credentials.plaintext, RateLimit::new(args.rate)).await?;
    ensure!(
        !args.policy.delete || has_keys(&source).await?,
        "the source is empty, so the import would delete every key"
    );
    source.check_hides_no_key(args.policy.pattern()).await?;
    // Every key would verify, and the operator might then delete the only copy.
    let history = history(&client).await.context("cannot reach edkv")?;
    ensure!(
        !source.has_history(history),
        "--from and --addr name the same cluster; --addr must name the one to copy to"
    );
    check_clocks(&source, &client, args.remote.timeout).await?;
    let access = Access::to(&client, &args.policy).await.context("cannot import into edkv")?;
    if args.policy.follow {
        ensure!(
            matches!(access, Access::Linked(_)),
            "--follow needs a standby; `edkv follow` makes an empty cluster one"
        );
        ensure!(
            !source.masters[0].features.is_edkv,
            "--follow is for Redis; `edkv follow SOURCE` follows another edkv"
        );
    }
    if let Access::Linked(link) = access {
        edkv_client::link_connections(link);
        client = args.remote.connect_again(&client).await.context("cannot reach edkv")?;
    }
    Ok((source, Target::new(client), access))
}

async fn check_clocks(source: &Source, client: &Client, time_limit: Duration) -> Result<()> {
    let offset_ms = clock_offset_ms(client, time_limit).await.context("cannot read edkv's clock")?;
    for master in &source.masters {
        let (skew_ms, address) = ((master.clock_offset_ms - offset_ms).abs(), &master.address);
        ensure!(
            skew_ms <= MAX_CLOCK_SKEW_MS,
            "the clocks of edkv and of {address} differ by {skew_ms} ms, so keys would expire at the wrong time"
        );
    }
    Ok(())
}

/// The history of one of edkv's shards.
async fn history(client: &Client) -> Result<u64> {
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

async fn run_passes(source: &Source, target: &Target, policy: &Policy, access: Access) -> Result<Summary> {
    let mut summary = Summary::default();
    // How many uninterrupted passes each unfinished shard has had.
    let count = target.client.shard_count();
    let mut unfinished: BTreeMap<u32, u32> = (0..count).map(|shard| (shard, 0)).collect();
    summary.histories = Histories::of(target, count).await?;
    while !unfinished.is_empty() {
        let shards: Vec<_> = unfinished.keys().copied().collect();
        ensure!(summary.passes < MAX_PASSES, "{MAX_PASSES} passes were not enough for {}", list(&shards));
        summary.passes += 1;
        let start = |(&shard, &passes)| (shard, Findings::new(passes + 1 == MAX_COMPLETE_PASSES));
        let shards = unfinished.iter().map(start).collect::<BTreeMap<_, _>>().into();
        let progress = progress_bar(summary.passes, source.key_count());
        let mode = if summary.passes == 1 && !policy.replace { Mode::Fill } else { Mode::Verify };
        let findings = Pass { source, target, policy, access, mode, changes: None, shards }.run(&progress).await;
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
    summary.histories.check(target).await?;
    if source.chosen_db.is_none() {
        summary
            .skipped
            .extend(other_databases(source, policy).await?.into_iter().map(|key| (key, OTHER_DATABASE.to_owned())));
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

    fn report(self, policy: &Policy, access: Access) -> Report {
        let exit = if self.is_whole() { Exit::Done } else { Exit::Failed };
        let Self { passes, written, verified, extra, skipped, written_masters, .. } = self;
        let is_linked = matches!(access, Access::Linked(_));
        let mut advice = format!("{verified} keys are verified and durable.");
        if policy.delete && is_linked {
            advice += &format!(" Deleted {extra} keys that the source lacks.");
        } else if extra > 0 {
            advice += &format!(
                " edkv also has {extra} keys that the source lacks{}.",
                if is_linked { "; --delete would delete them" } else { "" }
            );
        }
        if let (Access::Compares(why), count @ 1..) = (access, skipped.len()) {
            advice += &format!(
                "\nerror: nothing was changed, since {why}. Standard output names the {count} keys that differ."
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

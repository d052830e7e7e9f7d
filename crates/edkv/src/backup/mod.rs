//! `edkv backup`: writes a directory with one file for each shard, copied from followers while the cluster serves.
//! [`edkv_core::backup`] explains what makes the files one moment, and [`edkv_copy`] decides what to copy from where.
//!
//! | Module | What it does |
//! |---|---|
//! | `source` | Asks the nodes |
//! | `sink` | Keeps a shard's snapshot and its later writes, and patches its file with them |
//! | `manifest`, `directory` | Says which files are one moment, and verifies a backup |
//! | `remote` | Copies a backup to S3, and from there |

mod directory;
mod manifest;
mod remote;
mod sink;
mod source;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::UNIX_EPOCH;
use std::{fs, io};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use edkv_client::Client;
use edkv_cluster::Placement;
use edkv_cluster::archive::Location;
use edkv_copy::{Copied, Options, copy_all};
use edkv_log::{Disk, RealDisk, TempFile};
use edkv_server::backup::{self, EXTENSION};
use edkv_wire::Version;
use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::{HumanBytes, ProgressBar};
use serde_json::json;

pub(crate) use self::directory::{Directory, Verified};
use self::manifest::Moment;
pub(crate) use self::remote::Local;
use self::sink::ShardFile;
use self::source::Nodes;
use crate::node::placement;
use crate::remote::{Exit, Remote, Report, conclude, line};
use crate::text::{gather, list};

/// How many files are patched at once. Each takes the memory of its shard's changed keys.
const PATCHES_AT_ONCE: usize = 4;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The directory to create, or s3://BUCKET/PREFIX. It appears only once the backup is complete. If some shards are down, the others are
    /// saved in DIRECTORY.partial, and the exit code is 7
    directory: PathBuf,
    /// The most bytes of keys to copy in a second. The writes that are made meanwhile are copied as they come
    #[arg(long, value_name = "SIZE", default_value = "50MiB")]
    rate: ByteSize,
    /// Make no backup, but read and check all of the one in DIRECTORY. This needs no cluster
    #[arg(long, conflicts_with = "rate")]
    verify: bool,
    #[command(flatten)]
    remote: Remote,
}

pub(crate) fn run(args: Args) -> Result<ExitCode> {
    if args.verify {
        return conclude(verify(&args.directory).map_err(Into::into), args.remote.json);
    }
    args.remote.operate(async |client| {
        let (client, _) = args.remote.survey(client).await?;
        // In case the whole cluster goes down before the backup ends.
        let before = match placement::latest(&client, &args.remote.addr, args.remote.timeout).await {
            Err(failure) if failure.is_rejection() => return Err(failure),
            before => before.ok(),
        };
        let Some(place) = remote::location(&args.directory)? else {
            return Ok(back_up(&args, &args.directory, None, client, before).await?);
        };
        remote::open_empty(&place).await?;
        let temporary = remote::temporary()?;
        Ok(back_up(&args, &temporary.path().join("backup"), Some(place), client, before).await?)
    })
}

/// Fails if `directory` is left from a backup that was interrupted.
pub(crate) fn check_finished(directory: &Path) -> Result<()> {
    manifest::moment_of(directory).map(drop)
}

/// Adds the users to the files of `edkv inspect --export`, which are of no one moment, and makes `directory` durable.
pub(crate) fn finish_export(directory: &Path, placement: &Placement) -> Result<()> {
    finish(directory, &Moment::of(placement, unix_ms(), Vec::new()))?;
    Ok(RealDisk::existing(directory.join(".."))?.sync()?)
}

/// Saves the manifest. If that holds users, each file first asks for their version, which shows that a manifest is due.
fn finish(directory: &Path, moment: &Moment) -> Result<()> {
    if moment.users.version > 0 {
        backup::list(directory)?.iter().try_for_each(|file| backup::raise_version(file, Version::THIRD))?;
    }
    manifest::save(directory, Some(moment))
}

fn verify(path: &Path) -> Result<Report> {
    let backup = Local::of(path)?.verify()?;
    let (files, size) = (backup.files().count(), HumanBytes(backup.bytes));
    let text = format!("{} is {backup}. All of its {files} files ({size}) verify.", path.display());
    let json = json!({
        "directory": path,
        "bytes": backup.bytes,
        "cluster_id": backup.cluster_id().to_string(),
        "missing_shards": backup.missing,
        "missing_slots": Vec::from_iter(backup.gaps.iter().map(|gap| [gap.start(), gap.end()])),
        "missing_manifest": backup.has_lost_manifest,
        "missing_users": backup.missing_users,
        "shards_of_other_moments": backup.of_other_moments,
    });
    let is_whole = backup.lack().is_none() && backup.in_doubt.is_empty() && !backup.has_lost_manifest;
    let mut advice = backup.caveat();
    advice.extend(backup.doubt_of_slots().map(|doubt| format!("\nwarning: {doubt}.")));
    Ok(Report { exit: if is_whole { Exit::Done } else { Exit::Degraded }, text: line(text), advice, json })
}

/// Makes the backup in `directory`, and copies it to `place` if there is one.
async fn back_up(
    args: &Args,
    directory: &Path,
    place: Option<Location>,
    client: Client,
    before: Option<Placement>,
) -> Result<Report> {
    // Strip any trailing slash, so that the temporary directory is a sibling of the target.
    let directory: PathBuf = directory.components().collect();
    ensure!(!directory.try_exists()?, "{} exists already", directory.display());
    let name = directory.file_name().and_then(|name| name.to_str()).context("the directory needs a name, in UTF-8")?;
    let temp_file = TempFile::new(name);
    let temp_dir = directory.with_file_name(temp_file.temporary_name());
    ensure!(
        !temp_dir.try_exists()?,
        "{} is in the way; if it is left from a backup that failed, delete it",
        temp_dir.display()
    );
    ensure!(args.rate.as_u64() > 0, "the rate must be more than 0");
    fs::create_dir(&temp_dir).with_context(|| format!("cannot make {}", temp_dir.display()))?;
    manifest::save(&temp_dir, None)?;

    let Copied { copies, failures, unix_ms } = copy_into(&temp_dir, &client, args).await;
    let missing: Vec<u32> = failures.keys().copied().collect();
    let why = gather(failures.into_iter()).map(|why| format!("cannot back up {why}")).collect::<Vec<_>>().join("\n");
    let after = placement::latest(&client, &args.remote.addr, args.remote.timeout).await.ok();
    let is_split =
        !missing.is_empty() && after.as_ref().is_some_and(|it| it.shards.len() != copies.len() + missing.len());
    if copies.is_empty() || is_split {
        // A copy that was given up may still have been creating its file.
        fs::remove_dir_all(&temp_dir).or_else(|_| fs::remove_dir_all(&temp_dir))?;
        bail!(if is_split { "a shard was split during the backup; run it again".to_owned() } else { why });
    }
    let latest = before.into_iter().chain(after).max_by_key(|placement| placement.version);
    let placement = latest.context("no node has given the cluster's users")?;
    // A shard that lacks a point may have left a file of an earlier moment.
    for &shard in &missing {
        match fs::remove_file(temp_dir.join(file_name(shard))) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            removed => removed?,
        }
    }
    let points: Vec<_> = copies.iter().map(|&(_, point)| point).collect();
    let patching = stream::iter(&copies).map(|(file, point)| file.finish(*point, unix_ms));
    let files: Vec<_> = patching.buffered(PATCHES_AT_ONCE).try_collect().await?;
    let (count, bytes) = (files.len(), files.iter().map(|file| file.bytes).sum());
    finish(&temp_dir, &Moment::of(&placement, unix_ms, files.iter().map(|file| file.as_of).collect()))?;

    let (parent, size) = (RealDisk::existing(temp_dir.join(".."))?, HumanBytes(bytes));
    // A partial backup keeps its temporary name, so that no script takes it for a whole one.
    let directory = match place {
        Some(place) => remote::upload(&temp_dir, place, missing.is_empty()).await?.to_string().into(),
        None if missing.is_empty() => {
            temp_file.publish(&parent, &*parent.open(temp_file.temporary_name())?).map(|()| directory.clone())?
        }
        None => parent.sync().map(|()| temp_dir)?,
    };
    let (exit, text) = if missing.is_empty() {
        (Exit::Done, format!("Saved {count} shards ({size}) in {}.", directory.display()))
    } else {
        let (all, name, lacking) = (count + missing.len(), directory.display(), list(&missing));
        let text = format!(
            "Saved {count} of {all} shards ({size}) in {name}. The backup LACKS {lacking}, and is one moment of the \
             others only."
        );
        (Exit::Degraded, text)
    };
    let mut json = json!({ "directory": directory, "bytes": bytes, "as_of": points, "missing_shards": missing });
    if !missing.is_empty() {
        json["reasons"] = why.lines().collect();
    }
    Ok(Report { exit, text: line(text), advice: why, json })
}

async fn copy_into(directory: &Path, client: &Client, args: &Args) -> Copied<ShardFile> {
    let shards = client.shards();
    let options = Options { shards: shards.len() as u32, rate: args.rate.as_u64(), timeout: args.remote.timeout };
    let progress = ProgressBar::new(options.shards.into());
    let new_file = |label: backup::Label| {
        let slots = shards[label.as_of.shard as usize].slots.clone();
        ShardFile::new(label, slots, directory.into(), progress.clone())
    };
    let copied = copy_all(&Nodes::new(client, options.timeout), &new_file, options).await;
    progress.finish_and_clear();
    copied
}

fn file_name(shard: u32) -> String {
    format!("shard-{shard:05}.{EXTENSION}")
}

fn unix_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

//! The command line's part in [the archive](edkv_archive): `edkv archive verify`, `edkv follow --until`, and the trial of a new
//! `archive.to`.
//!
//! | Module | What it does |
//! |---|---|
//! | `time` | Reads `--until`, and picks its moment |
//! | `unpack` | Reads and checks a moment, and leaves each new shard's keys in a temporary file |
//! | `restore` | Makes a cluster a standby of the archive, and hands it those keys |
//! | `status` | The archive's part of `edkv status` |

mod restore;
mod status;
mod time;
mod unpack;

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use edkv_archive::{Archive, Bucket, Moment, clusters_in};
use edkv_client::Client;
use edkv_cluster::archive::{ArchiveSettings, BadLocation, Location};
use edkv_cluster::{ClusterId, Placement};
use edkv_wire::SlotMap;
use edkv_wire::resp::Reply;
use futures_util::future::join_all;
use indicatif::{HumanBytes, ProgressBar};
use serde_json::json;

pub(crate) use self::restore::{Restore, follow};
pub(crate) use self::status::Archives;
pub(crate) use self::time::Until;
use self::time::show_time;
use crate::remote::{EXIT_CODES, Exit, Failure, Report, conclude, line};

/// A node's trial of a bucket may take this long, with its retries.
const PROBE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Read and check all of an archive, and say which times it covers. This needs no cluster
    #[command(after_help = EXIT_CODES)]
    Verify {
        /// What archive.to was set to: s3://BUCKET/PREFIX, or a directory
        archive: String,
        /// Check only what a restore to this time would read
        #[arg(long, value_name = "TIME")]
        until: Option<Until>,
        /// Print one JSON object on stdout, even on failure
        #[arg(long)]
        json: bool,
    },
}

pub(crate) fn run(Command::Verify { archive, until, json }: Command) -> Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    conclude(runtime.block_on(verify(&archive, until)).map_err(Into::into), json)
}

async fn verify(place: &str, until: Option<Until>) -> Result<Report> {
    let opened = Opened::at(location(place)?, None).await?;
    let (first, last) = opened.range();
    if until.is_none() {
        let progress = ProgressBar::new_spinner();
        let verified = opened.archive.verify(&opened.moments, || progress.inc(1)).await;
        progress.finish_and_clear();
        verified.with_context(|| opened.unusable())?;
    }
    let moment = opened.moment(until).await?;
    let bytes = unpack::unpack(&opened, &moment, &SlotMap::even(1), false).await?.bytes;
    let (count, id, time) = (opened.moments.len(), opened.archive.cluster, show_time(moment.unix_ms));
    let others = if until.is_none() { " Every object of the others is there, and has its checksum." } else { "" };
    let text = format!(
        "{} has {count} moments of cluster {} ({id}), from {} to {}.\nThat of {time} can be restored, with {} of keys.{others}",
        opened.location,
        moment.cluster,
        show_time(first),
        show_time(last),
        HumanBytes(bytes)
    );
    let json = json!({
        "cluster": moment.cluster, "cluster_id": id.to_string(), "moments": count, "oldest_ms": first, "newest_ms": last,
        "moment_ms": moment.unix_ms, "bytes": bytes,
    });
    Ok(Report { exit: Exit::Done, text: line(text), advice: String::new(), json })
}

/// Whether the operator means an archive by `source`, and not a node's address.
fn is_archive(source: &str) -> bool {
    source.contains('/')
}

/// A parser for flags that take nodes' addresses or an archive. Its error would quote an archive's location, which may hold a
/// secret, so that is checked later.
pub(crate) fn address_or_archive(text: &str) -> Result<String, &'static str> {
    if is_archive(text) {
        return Ok(text.to_owned());
    }
    crate::remote::address(text).or(Err("it needs a port, as in 127.0.0.1:7000, or a slash, as in ./archive"))
}

/// The archive among `sources`, if they name one.
pub(crate) fn among(sources: &[String], until: Option<Until>) -> Result<Option<Location>, Failure> {
    match sources {
        [only] if is_archive(only) => location(only).map(Some).map_err(|why| Failure::bad_input(&why.to_string())),
        _ if sources.iter().any(|it| is_archive(it)) => Err(Failure::bad_input("an archive must be the only source")),
        [_, ..] if until.is_some() => {
            Err(Failure::bad_input("--until needs an archive: s3://BUCKET/PREFIX, or a path"))
        }
        _ => Ok(None),
    }
}

/// The place that the operator means by `text`. A directory may be relative.
fn location(text: &str) -> Result<Location> {
    match Location::is_url(text) {
        true => Ok(text.parse()?),
        false => Ok(std::path::absolute(text)?.to_str().context("the directory's name is not UTF-8")?.parse()?),
    }
}

/// One cluster's archive, which has some moment.
struct Opened {
    location: Location,
    archive: Archive<Bucket>,
    /// Their times, oldest first.
    moments: Vec<u64>,
}

impl Opened {
    /// `location` may end with the id of the cluster, and must if several have an archive there.
    async fn at(location: Location, known: Option<ClusterId>) -> Result<Self> {
        let text = location.to_string();
        let named = text.trim_end_matches('/').rsplit_once('/').filter(|_| known.is_none()).and_then(|(rest, last)| {
            let id = last.parse().ok().filter(|id: &ClusterId| id.to_string() == last)?;
            Some((rest.parse().ok()?, id))
        });
        let opening = async {
            let objects = Bucket::open(&location).await?;
            let (location, objects, cluster) = match (known, &clusters_in(&objects).await?[..], named) {
                (Some(id), ..) | (None, &[id], _) => (location.clone(), objects, id),
                (None, [], Some((parent, id))) => (Location::clone(&parent), Bucket::open(&parent).await?, id),
                (None, [], None) => bail!("there is no archive"),
                (None, several, _) => {
                    let places =
                        Vec::from_iter(several.iter().map(|id| format!("{}/{id}", text.trim_end_matches('/'))));
                    bail!("several clusters have written there, so name one: {}", places.join(", "))
                }
            };
            let archive = Archive { objects, cluster };
            let moments = archive.moments().await?;
            anyhow::ensure!(!moments.is_empty(), "it has no moment");
            Ok(Self { location, archive, moments })
        };
        opening.await.with_context(|| format!("cannot use the archive at {text}"))
    }

    fn range(&self) -> (u64, u64) {
        (self.moments[0], self.moments[self.moments.len() - 1])
    }

    fn unusable(&self) -> String {
        format!("cannot use the archive at {}", self.location)
    }

    /// The last moment up to `until`, or else the newest.
    async fn moment(&self, until: Option<Until>) -> Result<Moment> {
        let time = until.map_or(Ok(self.range().1), |until| until.pick(&self.moments))?;
        self.archive.moment(time).await.with_context(|| self.unusable())
    }
}

/// Fails unless `place` is `off`, or each node that answers can write there and sees the others' objects.
pub(crate) async fn try_place(client: &Client, placement: &Placement, place: &str) -> Result<(), Failure> {
    // What is no location may hold a secret, and so goes to no node.
    let setting = placement
        .settings
        .with(ArchiveSettings::TO, place)
        .map_err(|_| Failure::bad_input(&BadLocation.to_string()))?;
    if setting.archive.location().is_none() || setting.version() > placement.cluster_version {
        return Ok(());
    }
    let probe = fastrand::u32(..).to_string();
    let ask_all = async |step| {
        let ask =
            async |address: &str| client.connection_to(address).await?.call(&["ED.ARCHIVE", step, place, &probe]).await;
        let asking = placement.nodes.iter().map(async |node| {
            match tokio::time::timeout(PROBE_TIMEOUT, ask(&node.client)).await {
                Ok(Ok(Reply::Int(count))) => Some(Ok(count as usize)),
                Ok(Ok(Reply::Error(error))) if !error.is_refusal() => Some(Err((&node.id, error.to_string()))),
                Err(_) => Some(Err((&node.id, "no answer in time".to_owned()))),
                Ok(_) => None,
            }
        });
        join_all(asking).await.into_iter().flatten().collect::<Result<Vec<usize>, _>>()
    };
    let stored = ask_all("PROBE").await;
    let deleted =
        tokio::time::timeout(if stored.is_ok() { Duration::MAX } else { PROBE_TIMEOUT / 10 }, ask_all("UNPROBE"));
    let deleted = deleted.await.unwrap_or(Ok(Vec::new()));
    let refuse = |why: String, next| Err(Failure::new(Exit::Failed, &format!("{why}. Nothing changed"), next));
    match stored.and_then(|counts| deleted.map(|_| counts)) {
        Err((node, why)) => refuse(
            format!("node {node} cannot use {place}: {}", why.trim_start_matches("ERR ")),
            "Each node must write, list, read and delete there. For S3, it reads the AWS_ variables of its own environment.",
        ),
        // The node that stored last has seen every object.
        Ok(counts) if counts.iter().max().is_some_and(|&most| most < counts.len()) => {
            refuse(format!("the nodes do not see each other's objects in {place}"), "They must all share the place.")
        }
        Ok(_) => Ok(()),
    }
}

//! `edkv inspect`: shows the contents of a stopped node's data directory.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use edkv_server::Inspection;
use edkv_wire::META_GROUP;
use edkv_wire::status::ReplicaStatus;
use indicatif::HumanBytes;

use crate::remote::line;
use crate::text::{print, table};

#[derive(clap::Args)]
#[command(after_help = "Nothing in the directory is changed. The exit code is 1 if any of it is damaged.")]
pub(crate) struct Args {
    /// The data directory. If the node is running, files that change during the scan may look like damage
    data: PathBuf,
    // Off by default, since an inspection otherwise writes nothing. Use it to rescue the keys of a disk that no longer
    // matches its cluster, or turns up after a recovery.
    /// Also export every shard's keys, durable or not, as a backup in this new directory
    #[arg(long, value_name = "DIR")]
    export: Option<PathBuf>,
    /// Print one JSON object, which also lists the files
    #[arg(long)]
    json: bool,
}

pub(crate) fn run(args: Args) -> Result<ExitCode> {
    if let Some(export) = &args.export {
        std::fs::create_dir(export).with_context(|| format!("cannot make the new directory {}", export.display()))?;
    }
    let found = edkv_server::inspect(&args.data, args.export.as_deref())?;
    let is_unused = found.files.owner.is_none() && found.files.damage.is_empty();
    ensure!(!is_unused, "{} holds no node's data: name the directory that was its --data", args.data.display());
    if let Some((export, placement)) = args.export.as_ref().zip(found.placement.as_ref()) {
        crate::backup::finish_export(export, placement)?;
    }
    print(&line(if args.json { serde_json::to_string(&found)? } else { describe(&found) }))?;
    let is_sound = found.files.damage.is_empty() && found.unreadable.is_empty();
    Ok(if is_sound { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn describe(found: &Inspection) -> String {
    let Inspection { files, .. } = found;
    let owner = files.owner.as_ref().map_or("an unknown node".to_owned(), ToString::to_string);
    let id = found.node.as_ref().map(|id| format!("{id}, which is ")).unwrap_or_default();
    let log = HumanBytes(files.groups.iter().map(|group| group.record_bytes).sum());
    let checkpoints = HumanBytes(files.groups.iter().filter_map(|group| group.checkpoint_bytes).sum());
    let increments = match files.groups.iter().filter_map(|group| group.increment_bytes).sum() {
        0 => String::new(),
        bytes => format!(", {} of their increments", HumanBytes(bytes)),
    };
    let header = ["SHARD", "HISTORY", "EPOCH", "CUTS", "DURABLE", "LAST ENTRY", "KEYS", "VOTERS", "DISK STATE"];

    let mut lines = vec![
        format!("This is the data of {id}{owner}."),
        format!("A start would read {checkpoints} of checkpoints{increments} and {log} of log.\n"),
        table(&header, found.replicas.iter().map(row)) + "\n",
    ];
    let damage: Vec<_> = files.damage.iter().chain(&found.unreadable).map(|what| format!("Damaged: {what}")).collect();
    if damage.is_empty() {
        lines.push(
            "All of it verifies. So would an old copy: only the freshness marker or a leader can tell.".to_owned(),
        );
    }
    lines.extend(damage);
    lines.extend(files.aside.iter().map(|name| format!("Set aside by an earlier repair: {name}")));
    lines.extend(found.superseded.iter().map(|file| format!("Keys of a superseded history: {}", file.display())));
    lines.extend(found.exported.iter().map(|file| format!("Exported: {}", file.display())));
    lines.join("\n")
}

fn row(replica: &ReplicaStatus) -> Vec<String> {
    let disk_state = match (replica.verified, replica.has_lost_data) {
        (true, _) => "verified",
        (_, true) => "lost data",
        _ => "unverified",
    };
    vec![
        if replica.shard == META_GROUP { "meta group".to_owned() } else { replica.shard.to_string() },
        replica.history.clone().unwrap_or("none".to_owned()),
        replica.epoch.to_string(),
        replica.cuts.to_string(),
        replica.commit_index.to_string(),
        format!("epoch {}, index {}", replica.last_term, replica.last_index),
        replica.keys.to_string(),
        replica.voters.join(" "),
        disk_state.to_owned(),
    ]
}

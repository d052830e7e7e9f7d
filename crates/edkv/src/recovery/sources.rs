//! The backup of `edkv recover --from`: which file has each shard's keys. A file from before a split serves both halves.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use edkv_cluster::namesakes::{is_refounded_since, may_have_forgotten_shards};
use edkv_cluster::{ClusterId, Placement};
use edkv_core::backup::divide;
use edkv_core::recovery::Chunks;
use edkv_server::backup::{self, Label, Reader};
use edkv_store::DurableRule;

use crate::backup::Verified;
use crate::remote::{Exit, Failure};

/// The file that has each shard's keys, by the shard's present number.
pub(super) type Files = BTreeMap<u32, (PathBuf, Label)>;

/// Reads the whole backup, which is a directory or one file, so that damage is found before any shard is changed.
pub(super) fn verify(backup: &Path) -> Result<Vec<Verified>> {
    let is_directory = backup.metadata().with_context(|| format!("cannot use {}", backup.display()))?.is_dir();
    let paths = if is_directory { backup::list(backup)? } else { vec![backup.into()] };
    ensure!(!paths.is_empty(), "there is no backup in {}", backup.display());
    if is_directory {
        crate::backup::check_finished(backup)?;
    }
    let (files, mut shards) = (Verified::read_all(paths)?, BTreeSet::new());
    for shard in files.iter().map(|file| file.label.as_of.shard) {
        ensure!(shards.insert(shard), "there are two backups of shard {shard}: name one file");
    }
    Ok(files)
}

/// Finds each shard's file. Fails if any file does not fit the cluster.
pub(super) fn assign(backup: &[Verified], placement: &Placement) -> Result<Files, Failure> {
    let refuse = |why: String, next: &str| Err(Failure::new(Exit::Failed, &why, &format!("Nothing changed. {next}")));
    let (count, mut files) = (placement.slots.shard_count(), Files::new());
    for file @ Verified { path, label, version, slots, used_slots, .. } in backup {
        // The shard that had the slots of `shard` when the file was made.
        let then = |shard| placement.lineage(shard).find(|&ancestor| ancestor < label.shards);
        let is_earlier = label.cluster_id == placement.first_id() && label.shards < count;
        if label.shards != count && !(is_earlier && placement.slots.shards().all(|shard| then(shard).is_some())) {
            let why = format!("the backup is of {} shards, and this cluster has {count}", label.shards);
            return refuse(why, "`edkv init --from` can change the number.");
        }
        // A file of 0.1.0 does not name its slots. Only the other files show that none of the shard's keys is elsewhere.
        if label.cluster_id != placement.first_id() && backup.len() < label.shards as usize {
            let why = "this is only part of another cluster's backup, whose shards may have had other slots";
            return refuse(why.into(), "Give the whole directory, and name the shards with --shards.");
        }
        let may_be_forgotten = may_have_forgotten_shards(placement, label.shards, ClusterId(label.as_of.history));
        if slots.is_none() && may_be_forgotten && backup.len() < label.shards as usize {
            let why = "this is only part of a backup that may be from after a split which a recovery has undone";
            return refuse(why.into(), "Give the whole directory, and name the shards with --shards.");
        }
        if file.may_lack_slots() && is_refounded_since(placement, ClusterId(label.as_of.history)) {
            let why = "this file names no slots, and may be half of a shard whose split a recovery has undone";
            return refuse(
                why.into(),
                "Restore it with `edkv init --from`, check the keys, and give a backup of those.",
            );
        }
        let is_in_file = |shard: &u32| then(*shard) == Some(label.as_of.shard);
        let mut ends = used_slots.iter().flat_map(|slots| [*slots.start(), *slots.end()]);
        let mut wanted = placement.slots.shards().filter(is_in_file).flat_map(|it| placement.slots.slots_of(it));
        let lacks_slots = slots.as_ref().is_some_and(|slots| !wanted.all(|slot| slots.contains(&slot)));
        let has_others = !ends.all(|slot| is_in_file(&placement.slots.shard_of(slot)));
        if label.as_of.shard < count && (lacks_slots || has_others) {
            let why = format!("shard {} has other slots in the backup than in this cluster", label.as_of.shard);
            return refuse(why, "`edkv init --from` takes any backup.");
        }
        if *version > placement.cluster_version {
            let why = format!(
                "the backup needs cluster version {version}, and this cluster is at {}",
                placement.cluster_version
            );
            return refuse(why, "`edkv upgrade` shows how to get there.");
        }
        for shard in placement.slots.shards().filter(is_in_file) {
            if files.insert(shard, (path.clone(), label.clone())).is_some() {
                return refuse(format!("two files have the keys of shard {shard}"), "Name one file.");
            }
        }
    }
    Ok(files)
}

/// Reads the keys of `shard`.
pub(super) fn chunks(files: &Files, placement: &Placement, shard: u32) -> Result<Chunks, String> {
    let (path, label) = files.get(&shard).ok_or_else(|| format!("it does not hold shard {shard}"))?;
    let mut file = Reader::open(path).map_err(|error| error.to_string())?;
    // Another cluster's rule for durable keys could outrank this cluster's.
    let (slots, keeps_rule) = (placement.slots.clone(), label.cluster_id == placement.first_id());
    let mut next = move || -> Result<_> {
        let Some(chunk) = file.next_chunk()? else { return Ok(None) };
        let rule = DurableRule::in_chunk(&chunk).filter(|_| keeps_rule);
        let mut kept = rule.map(|rule| rule.to_chunk()).unwrap_or_default();
        kept.extend(divide(&chunk, &slots)?.remove(&shard).unwrap_or_default());
        Ok(Some(kept))
    };
    let chunks = std::iter::from_fn(move || next().map_err(|error| error.to_string()).transpose());
    Ok(Box::new(chunks.filter(|chunk| !chunk.as_ref().is_ok_and(Vec::is_empty))))
}

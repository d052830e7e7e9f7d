//! `edkv inspect`: reads a data directory as startup would, without locking or changing it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use ed_raft::{Boot, Config, NodeId};
use edkv_cluster::Placement;
use edkv_core::bootstrap::{damaged_files, load_placement, placement_files, stored_group};
use edkv_core::rebalance::is_unborn;
use edkv_core::replica::{Shard, Start};
use edkv_log::{RealDisk, Recovered};
use edkv_wire::status::ReplicaStatus;
use edkv_wire::{META_GROUP, Version};
use serde::Serialize;

use super::error::Error;
use crate::clock;
use crate::storage::backup;

/// What a data directory holds.
#[derive(Debug, Serialize)]
pub struct Inspection {
    /// The node's id, if the directory records it.
    pub node: Option<String>,
    /// The cluster's number of shards, if the directory records it.
    pub shards: Option<u32>,
    /// The log and the checkpoints.
    pub files: edkv_log::Report,
    /// Each replica, as it would be just after startup.
    pub replicas: Vec<ReplicaStatus>,
    /// Each damaged file besides those, and the error of each replica that would not start.
    pub unreadable: Vec<String>,
    /// Backup files with the keys of replicas whose history a recovery replaced.
    pub superseded: Vec<PathBuf>,
    /// The backup files that were written.
    pub exported: Vec<PathBuf>,
    /// The placement, if the directory records it.
    #[serde(skip)]
    pub placement: Option<Placement>,
}

/// Replays every replica in `data`. With `export_to`, also writes each shard's keys there as a backup file.
pub fn inspect(data: &Path, export_to: Option<&Path>) -> Result<Inspection, Error> {
    let read = || edkv_log::read(Arc::new(RealDisk::existing(data)?));
    let (files, log) = read().map_err(|error: edkv_log::Error| Error::Open(data.to_owned(), error.into()))?;
    let cluster_meta = load_placement(&RealDisk::existing(data)?)?;
    let name_of = |id: NodeId| cluster_meta.as_ref()?.id_of(id.0).map(str::to_owned);
    let node = files.owner.as_ref().map(|owner| NodeId(owner.node));
    let export_to = match export_to.map(|directory| (directory, &cluster_meta)) {
        Some((directory, Some(cluster_meta))) => Some((directory, cluster_meta)),
        Some((_, None)) => {
            Err(std::io::Error::other("cannot export without the file `cluster_meta`: copy another node's"))?
        }
        None => None,
    };

    let (mut replicas, mut unreadable, mut exported) = (Vec::new(), Vec::new(), Vec::new());
    unreadable.extend(damaged_files(&RealDisk::existing(data)?)?.iter().map(|name| format!("the file `{name}`")));
    if node.is_some() && placement_files(&RealDisk::existing(data)?)?.is_empty() {
        unreadable.push(
            "both `identity` and `cluster_meta` are missing, so nothing says which nodes the cluster has".to_owned(),
        );
    }
    for group in log.groups() {
        let boot = Boot { disk_incarnation: log.incarnation, loss: log.loss, seed: clock::entropy() };
        let (node, config) = (node.unwrap_or_default(), Config::default());
        match Shard::recover(Start { shard: group, node, config, boot, hash_seed: None }, Some(&log), clock::now) {
            Err(error) if error.is_from_newer_build() => return Err(Error::of_shard(group, error)),
            Err(error) => unreadable.push(format!("shard {group}: {error}")),
            Ok(mut shard) => {
                let group = cluster_meta.as_ref().map_or(group, |placement| stored_group(&shard, placement));
                replicas.push(ReplicaStatus { shard: group, problem: None, ..shard.status(clock::now(), name_of) });
                if group != META_GROUP && cluster_meta.as_ref().is_some_and(|placement| is_unborn(&shard, placement)) {
                    unreadable
                        .push(format!("shard {group}: it lacks the keys from before the split that made the shard"));
                } else if let Some((directory, cluster)) = export_to.filter(|_| group != META_GROUP) {
                    let shards = shard_count(cluster, &log);
                    exported
                        .extend(shard.salvage().map(|it| backup::save(it, cluster, shards, directory)).transpose()?);
                }
            }
        }
    }
    let superseded = backup::list(data)?;
    let damage = |file: &PathBuf| read_through(file).err().map(|error| format!("{}: {error}", file.display()));
    unreadable.extend(superseded.iter().filter_map(damage));
    let (node, shards) =
        (node.and_then(name_of), cluster_meta.as_ref().map(|cluster_meta| cluster_meta.shards.len() as u32));
    Ok(Inspection { node, shards, files, replicas, unreadable, superseded, exported, placement: cluster_meta })
}

/// Checks every checksum of a backup file.
fn read_through(file: &Path) -> std::io::Result<()> {
    let mut reader = backup::Reader::open(file)?;
    while reader.next_chunk()?.is_some() {}
    Ok(())
}

/// Also counts the children of splits that the node had stored before it saved a placement with them.
fn shard_count(placement: &Placement, log: &Recovered) -> u32 {
    let may_split = placement.cluster_version >= Version::THIRD;
    let logged = log.groups().filter(|&group| may_split && group != META_GROUP);
    logged.map(|shard| shard + 1).fold(placement.slots.shard_count(), u32::max)
}

#[cfg(test)]
mod tests {
    use edkv_cluster::ClusterId;
    use edkv_wire::Receipt;

    use super::*;

    #[test]
    fn damage_to_a_file_of_a_superseded_history_is_reported() -> std::io::Result<()> {
        let (data, as_of) = (tempfile::tempdir()?, Receipt { history: 7, shard: 0, epoch: 2, index: 3 });
        let label = backup::Label { cluster: "kestrel".into(), cluster_id: ClusterId(9), shards: 1, as_of, unix_ms: 5 };
        backup::Writer::create(data.path(), "old.backup", label)?.finish(None)?;
        let unreadable = || inspect(data.path(), None).unwrap().unreadable;
        assert_eq!(unreadable(), [""; 0]);

        let path = data.path().join("old.backup");
        let bytes = std::fs::read(&path)?;
        std::fs::write(&path, &bytes[..bytes.len() - 1])?;
        assert!(matches!(&unreadable()[..], [damage] if damage.contains("old.backup")));
        Ok(())
    }
}

//! Reading a data directory as a start would, but taking no lock and changing nothing.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use ed_raft::{Boot, Config, NodeId};
use edkv_core::bootstrap::load_placement;
use edkv_core::replica::{Shard, Start};
use edkv_log::RealDisk;
use edkv_wire::status::ReplicaStatus;
use serde::Serialize;

use super::error::Error;
use crate::clock;
use crate::storage::backup;

/// What a data directory holds.
#[derive(Debug, Serialize)]
pub struct Inspection {
    /// The id of its node, if the directory still says.
    pub node: Option<String>,
    /// How many shards its cluster has, likewise. The meta group has the next number.
    pub shards: Option<u32>,
    /// Its log and checkpoints.
    pub files: edkv_log::Report,
    /// Each replica, as it would be just after a start.
    pub replicas: Vec<ReplicaStatus>,
    /// Why any others would not start.
    pub unreadable: Vec<String>,
    /// The remains of replicas whose histories were superseded.
    pub superseded: Vec<PathBuf>,
    /// The backup files that were written.
    pub exported: Vec<PathBuf>,
}

/// Replays every replica in `data`. Given `export_to`, it also writes all that each shard holds there, as a backup.
pub fn inspect(data: &Path, export_to: Option<&Path>) -> Result<Inspection, Error> {
    let read = || edkv_log::read(Arc::new(RealDisk::existing(data)?));
    let (files, log) = read().map_err(|error: edkv_log::Error| Error::Open(data.to_owned(), error.into()))?;
    let cluster_meta = load_placement(&RealDisk::existing(data)?)?;
    let name_of = |id: NodeId| Some(cluster_meta.as_ref()?.node(id.0)?.id.clone());
    let node = files.owner.as_ref().map(|owner| NodeId(owner.node));
    let export_to = match export_to.map(|directory| (directory, &cluster_meta)) {
        Some((directory, Some(cluster_meta))) => Some((directory, cluster_meta)),
        Some((_, None)) => {
            Err(std::io::Error::other("cannot export without the file `cluster_meta`: copy another node's"))?
        }
        None => None,
    };

    let (mut replicas, mut unreadable, mut exported) = (Vec::new(), Vec::new(), Vec::new());
    for group in log.groups() {
        let boot = Boot { disk_incarnation: log.incarnation, loss: log.loss, seed: clock::entropy() };
        let (node, config) = (node.unwrap_or_default(), Config::default());
        match Shard::recover(Start { shard: group, node, config, boot }, Some(&log), clock::now) {
            Err(error) => unreadable.push(format!("shard {group}: {error}")),
            Ok(mut shard) => {
                replicas.push(ReplicaStatus { problem: None, ..shard.status(clock::now(), name_of) });
                if let Some((directory, cluster)) = export_to.filter(|(_, cluster)| group < cluster.meta_group_number())
                {
                    exported.extend(shard.orphaned_data().map(|it| backup::save(it, cluster, directory)).transpose()?);
                }
            }
        }
    }
    let (node, shards) =
        (node.and_then(name_of), cluster_meta.as_ref().map(|cluster_meta| cluster_meta.shards.len() as u32));
    Ok(Inspection { node, shards, files, replicas, unreadable, superseded: backup::list(data)?, exported })
}

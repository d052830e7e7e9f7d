//! Reading the backup for `edkv init --from`.

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use edkv_cluster::ClusterId;
use edkv_server::backup::{self, Label, Reader};
use edkv_wire::Version;

use crate::text::list;

/// A backup of one cluster, with one file for each shard.
pub(super) struct Backup {
    /// Keyed by shard.
    files: BTreeMap<u32, PathBuf>,
    oldest: Label,
    /// The shards that have no file, which the operator has accepted.
    pub(super) missing: Vec<u32>,
    /// The checksum of all the chunks, in order.
    pub(super) checksum: u32,
    /// The oldest cluster version that can hold the keys.
    pub(super) version: Version,
}

impl Backup {
    /// Reads and verifies the whole backup, so that damage or a missing shard is found before any node is changed.
    pub(super) fn check(directory: &Path, may_lack_shards: bool) -> Result<Self> {
        let (name, mut files, mut labels) = (directory.display(), BTreeMap::new(), Vec::new());
        let mut version = Version::FIRST;
        for path in backup::list(directory).with_context(|| format!("cannot read the backup {name}"))? {
            let file = Reader::open(&path).with_context(|| format!("cannot use {}", path.display()))?;
            let label = file.label().clone();
            version = version.max(file.version());
            let shard = label.as_of.shard;
            ensure!(files.insert(shard, path).is_none(), "{name} has two backups of shard {shard}");
            labels.push(label);
        }
        let oldest = labels.iter().min_by_key(|label| label.unix_ms);
        let oldest = oldest.with_context(|| format!("there is no backup in {name}"))?.clone();
        ensure!(labels.iter().all(|it| it.cluster_id == oldest.cluster_id), "{name} has backups of several clusters");
        let count = files.range(..oldest.shards).count();
        let missing: Vec<_> = (0..oldest.shards).filter(|shard| !files.contains_key(shard)).collect();
        ensure!(
            missing.is_empty() || may_lack_shards,
            "{name} holds {count} of {} shards, and lacks {}. Copy the missing files in from another backup of that \
             cluster, or pass --allow-missing-shards to go on without those keys",
            oldest.shards,
            list(&missing)
        );
        ensure!(count == files.len(), "{name} holds a backup of the meta group, which has no keys of yours");

        let (unchecked, mut hasher) = (Self { files, oldest, missing, checksum: 0, version }, crc32fast::Hasher::new());
        unchecked.chunks().try_for_each(|chunk| chunk.map(|chunk| hasher.update(&chunk)))?;
        Ok(Self { checksum: hasher.finalize(), ..unchecked })
    }

    pub(super) fn cluster_id(&self) -> ClusterId {
        self.oldest.cluster_id
    }

    /// The chunks of keys, always in the same order. The caller must stop at the first error.
    pub(super) fn chunks(&self) -> impl Iterator<Item = Result<Vec<u8>>> {
        self.files.values().flat_map(|path| {
            let mut file = None;
            let mut next = move || match &mut file {
                Some(file) => Reader::next_chunk(file),
                None => file.insert(Reader::open(path)?).next_chunk(),
            };
            std::iter::from_fn(move || next().with_context(|| format!("cannot use {}", path.display())).transpose())
        })
    }
}

impl fmt::Display for Backup {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Label { cluster, cluster_id, unix_ms, .. } = &self.oldest;
        let made = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(*unix_ms));
        write!(f, "a backup of cluster {cluster} ({cluster_id}) that was begun at {made}")?;
        if self.missing.is_empty() { Ok(()) } else { write!(f, ", WITHOUT the keys of its {}", list(&self.missing)) }
    }
}

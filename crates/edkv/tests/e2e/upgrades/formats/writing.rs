//! Makes the samples of a version that has none.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail};
use ed_raft::{Boot, Config, NodeId, Time};
use edkv_core::replica::{Now, Output, Shard, Start};
use edkv_lab::{Cluster, wait_until};
use edkv_log::{Batch, MemDisk, RealDisk};
use edkv_wire::Version;

use super::{SHARDS, WRITES, call, copy_files, messages, open, options, samples, versions};
use crate::backups::backup_and_inspect::edkv;
use crate::support::Router;

#[test]
fn every_version_has_samples() -> Result<()> {
    let missing: Vec<_> = versions().filter(|&version| !samples(version).exists()).collect();
    missing.iter().try_for_each(|&version| write_samples(version, &samples(version)))?;
    if !missing.is_empty() {
        bail!("there were no samples of {missing:?}; they have now been written, so commit them");
    }
    Ok(())
}

pub(super) fn write_samples(version: Version, out: &Path) -> Result<()> {
    let cluster = Cluster::start_uninitialized(options())?;
    cluster.init(&[&format!("--cluster-version={version}")])?;
    if version >= Version::FOURTH {
        ["follow", "promote"].iter().try_for_each(|command| edkv(&cluster, &[command], "", 0).map(drop))?;
        edkv(&cluster, &["config", "set", "volume_rollbacks", "never"], "", 0)?;
    }
    let mut router = Router::new(&cluster);
    if version >= Version::SECOND {
        edkv(&cluster, &["config", "set", "feed.keep", "1MiB"], "", 0)?;
        for shard in 0..SHARDS {
            wait_until("the feed to start", || Ok(call(&mut router, shard, "ED.FEED @")?.as_array().is_some()))?;
        }
    }
    let marks = router.mark_all()?;
    for shard in 0..SHARDS {
        let mut writes = WRITES.iter().filter(|(needed, _)| *needed <= version);
        writes.try_for_each(|(_, write)| call(&mut router, shard, write).map(drop))?;
    }
    router.sync_from(&marks)?;
    edkv(&cluster, &["config", "set", "window.entries", "1234"], "", 0)?;
    edkv(&cluster, &["backup", "backup"], "", 0)?;
    let (node, tmpfs) = (cluster.node("a0"), MemDisk::new());
    let placement = node.placement()?;
    node.stop()?;
    checkpoint_shard_0(&node.data_dir(), &tmpfs)?;
    if version >= Version::FOURTH {
        // This one is an increment of the first.
        checkpoint_shard_0(&node.data_dir(), &tmpfs)?;
    }
    remove_padding(&node.data_dir())?;

    copy_files(&node.data_dir(), &out.join("data"))?;
    copy_files(&cluster.dir().join("backup"), &out.join("backup"))?;
    fs::write(out.join("marker"), &tmpfs.files()["marker"])?;
    Ok(fs::write(out.join("messages.txt"), messages::make(&placement)?)?)
}

/// A node would write a checkpoint only after many megabytes of log.
fn checkpoint_shard_0(data: &Path, tmpfs: &MemDisk) -> Result<()> {
    let ((mut log, recovered, _), now) = (open(data, tmpfs)?, Now { time: Time::ZERO, unix_ms: 0 });
    let boot = Boot { disk_incarnation: recovered.incarnation, loss: recovered.loss, seed: 0 };
    let start = Start { shard: 0, node: NodeId(0), config: Config::default(), boot, hash_seed: None };
    let mut shard = Shard::recover(start, Some(&recovered), || now)?;
    let mut checkpoint = shard.begin_checkpoint_after(log.base(0)).context("the shard is idle")?;
    assert_eq!(checkpoint.is_increment(), log.base(0).is_some());
    checkpoint.write(&log.checkpoints())?;
    shard.finish_checkpoint(&checkpoint);
    let (mut output, mut batch) = (Output::default(), Batch::new());
    shard.poll_ready(now, false, &mut Default::default(), &mut output);
    output.deliver(0, &mut batch, |_, _| ());
    Ok(log.write([&batch])?)
}

/// Cuts the unused space off the segments, and deletes the files that only reserve space.
fn remove_padding(data: &Path) -> Result<()> {
    for segment in edkv_log::inspect(&RealDisk::existing(data)?)?.segments {
        fs::File::options().write(true).open(data.join(segment.name))?.set_len(segment.used_bytes)?;
    }
    for file in fs::read_dir(data)? {
        let file = file?;
        if ["reserve", "incomplete-"].iter().any(|prefix| file.file_name().to_string_lossy().starts_with(prefix)) {
            fs::remove_file(file.path())?;
        }
    }
    Ok(())
}

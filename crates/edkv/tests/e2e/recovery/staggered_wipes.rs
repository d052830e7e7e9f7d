//! Disks that are lost one after another, each while the earlier ones are being rebuilt.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use edkv_lab::{Cluster, Options, Threads, wait_for, wait_until};

use crate::backups::backup_and_inspect::edkv;
use crate::support::{Records, Router, start, usual};

/// After each wipe. They range from none to the time of a whole rebuild, so that some groups keep a quorum and some lose it.
const PAUSES_MS: [[u64; 4]; 6] =
    [[0, 0, 0, 0], [20, 40, 20, 0], [150, 0, 60, 0], [0, 300, 0, 100], [80, 80, 80, 80], [600, 10, 200, 0]];

fn has_everything(cluster: &Cluster, id: &str) -> Result<bool> {
    let replicas = cluster.node(id).status()?.replicas;
    replicas.iter().try_fold(true, |all, own| {
        let of_leader = &cluster.wait_for_leader(own.shard)?.status()?.replicas[own.shard as usize];
        Ok(all && own.commit_index >= of_leader.last_index)
    })
}

#[test]
fn every_shard_serves_or_can_be_recovered_after_wipes_that_interrupt_rebuilds() -> Result<()> {
    let cluster = start(Options { replicas: 5, threads: Threads::Each(2), ..usual() })?;
    for (round, pauses) in PAUSES_MS.into_iter().enumerate() {
        Router::new(&cluster).save(&Records::small(50 * round..50 * (round + 1)))?;
        wait_until("a0 to have every record", || has_everything(&cluster, "a0"))?;
        for (node, pause) in cluster.nodes()[1..].iter().zip(pauses) {
            node.kill();
            node.wipe_disk().and_then(|()| node.start())?;
            sleep(Duration::from_millis(pause));
        }
        // The command is rightly refused if every group has kept a quorum.
        wait_for("every shard to serve", || {
            let outcome = edkv(&cluster, &["recover", "--yes", "--timeout=60s"], "", 0);
            ensure!((0..cluster.file().shards).all(|shard| cluster.leader(shard).is_some()), "{outcome:?}");
            Ok(())
        })?;
        cluster.wait_ready()?;
        Router::new(&cluster).check(&Records::small(0..50 * (round + 1)))?;
    }
    Ok(())
}

//! Syncs from the first receipts after a restart.

use super::*;

/// The relative's only failover is over before the whole cluster stops cleanly.
#[test]
#[ignore = "cargo xtask slow"]
fn a_sync_reports_no_old_loss_of_a_relative_after_a_clean_restart() -> Result<()> {
    let (cluster, [key, ..]) = (start(Options { shards: 1, nodes_per_zone: 2, ..losing() })?, quarters());
    let mark =
        || wait_for("a mark", || receipt(&cluster.wait_for_leader(0)?.connect()?.call(&["ED.MARK", &key, "WHOLE"])?));
    let verdict = |mark: &str| {
        wait_for("a verdict", || {
            let reply = sync(&mut cluster.wait_for_leader(0)?.connect()?, &key, mark)?;
            anyhow::ensure!(!matches!(&reply, Reply::Error(error) if error.is_refusal()), "{reply:?}");
            Ok(reply)
        })
    };
    split(&cluster, &["0"])?;
    let of_child = await_no_shared_node(&cluster)?;
    cluster.wait_for_leader(1)?.kill();
    of_child.iter().for_each(|it| it.kill());
    of_child.iter().try_for_each(|it| it.start()).and_then(|()| cluster.wait_ready())?;
    // Any replica may lead after the restart, so each must have heard of the failover.
    for zone in ["b", "c", "a"] {
        edkv(&cluster, &["home", "--shards", "0", zone], "", 0)?;
        wait_for("the leader to count the cut", || receipt(&verdict(&mark()?)?))?;
    }

    cluster.stop_all()?;
    let is_of_child = |node: &&edkv_lab::Node| of_child.iter().any(|it| it.id() == node.id());
    cluster.nodes().iter().filter(|it| !is_of_child(it)).try_for_each(|it| it.start())?;
    let mark = mark()?;
    of_child.iter().try_for_each(|it| it.start()).and_then(|()| cluster.wait_ready())?;
    receipt(&verdict(&mark)?).map(drop)
}

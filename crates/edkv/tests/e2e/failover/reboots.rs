//! Two sound disks of three serve after a reboot that was planned, or where volumes are never rolled back.

use anyhow::{Result, ensure};
use edkv_lab::{Cluster, Node};
use edkv_wire::status::ReplicaStatus;

use crate::support::{Records, Router, small, start, wait_until};

fn is_so_in_every_group(node: &Node, is_so: impl Fn(&ReplicaStatus) -> bool) -> Result<bool> {
    let status = node.status()?;
    Ok(status.replicas.iter().chain(&status.meta_group).all(is_so))
}

fn operate(cluster: &Cluster, args: &[&str]) -> Result<()> {
    let output = cluster.tool(&[args, &["--timeout=60s"]].concat())?.output()?;
    ensure!(output.status.success(), "{output:?}");
    Ok(())
}

fn start_with_records() -> Result<Cluster> {
    let cluster = start(small())?;
    Router::new(&cluster).save(&Records::small(0..100))?;
    Ok(cluster)
}

fn serves_after_reboots_of(cluster: &Cluster, ids: &[&str]) -> Result<()> {
    ids.iter().for_each(|id| cluster.node(id).kill());
    ids.iter().map(|id| cluster.node(id)).try_for_each(|node| node.delete_marker().and_then(|()| node.start()))?;
    Router::new(cluster).save(&Records::small(100..200))?;
    Router::new(cluster).check(&Records::small(0..200))
}

#[test]
fn a_majority_serves_after_a_power_cut_where_volumes_are_never_rolled_back() -> Result<()> {
    let cluster = start_with_records()?;
    operate(&cluster, &["config", "set", "volume_rollbacks", "never"])?;
    for node in cluster.nodes() {
        wait_until("the trust", || is_so_in_every_group(node, |it| it.trusted.len() == 3))?;
    }
    cluster.kill_all();
    serves_after_reboots_of(&cluster, &["a0", "b0"])
}

#[test]
fn shards_serve_after_a_reboot_that_the_operator_has_prepared() -> Result<()> {
    let cluster = start_with_records()?;
    cluster.node("c0").kill();
    // For a lease after its death, a node still counts as present.
    wait_until("the write-offs", || {
        operate(&cluster, &["node", "prepare-reboot", "b0"])?;
        is_so_in_every_group(cluster.node("b0"), |it| it.written_off == ["c0"])
    })?;
    serves_after_reboots_of(&cluster, &["b0"])
}

#[test]
#[ignore = "cargo xtask slow"]
fn only_a_stop_before_a_reboot_writes_off_an_absent_node() -> Result<()> {
    let cluster = start_with_records()?;
    let [a0, b0] = ["a0", "b0"].map(|id| cluster.node(id));
    cluster.node("c0").kill();
    let restart = || {
        b0.stop()?;
        b0.start()?;
        Router::new(&cluster).save(&Records::small(0..100))
    };
    restart()?;
    assert!(is_so_in_every_group(a0, |it| it.set_aside.is_empty())?);

    // A stop gives up on a group that is without a leader for long, as it may be on a busy machine.
    wait_until("the write-offs", || {
        std::fs::create_dir(b0.runtime_dir().join("rebooting"))?;
        restart()?;
        Ok(is_so_in_every_group(a0, |it| it.written_off == ["c0"])?
            && is_so_in_every_group(b0, |it| it.written_off == ["c0"])?)
    })?;
    serves_after_reboots_of(&cluster, &["b0"])
}

/// No follower can ask its leader then, so the node would wait in vain.
#[test]
fn a_stop_before_a_reboot_waits_for_nothing_until_the_upgrade_is_finalized() -> Result<()> {
    let cluster = Cluster::start_uninitialized(small())?;
    cluster.init(&["--cluster-version=3"])?;
    let b0 = cluster.node("b0");
    wait_until("the start", || Ok(b0.log().contains(" started ")))?;
    std::fs::create_dir(b0.runtime_dir().join("rebooting"))?;
    b0.stop()?;
    let log = b0.log();
    assert!(log.contains("no reboot is prepared") && !log.contains("may wait for an absent node"), "{log}");
    Ok(())
}

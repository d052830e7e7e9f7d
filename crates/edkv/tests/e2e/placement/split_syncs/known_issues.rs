//! Whom a split leaves unserved. Each test is expected to fail.

use edkv_cluster::AdminOp;
use edkv_wire::META_GROUP;

use super::*;
use crate::support::{unhurried, wait_until};

/// The parent waits for a follower that it cannot reach, until the meta group is down.
#[test]
#[should_panic(expected = "known issue: the child serves nobody")]
fn a_child_serves_although_the_meta_group_has_gone_down_in_its_split() {
    let put_to_the_child = || {
        let cluster = start(unhurried(Options { shards: 2, nodes_per_zone: 2, ..losing() }))?;
        let (leader, [.., kept, given]) = (cluster.home_node(1), quarters());
        let follower = cluster.replicas(1).find(|it| it.id() != leader.id()).context("there are three")?;
        cluster.change_network(|network| network.partition(leader.id(), follower.id()));
        cluster.admin(&AdminOp::Split(3 * 4096))?;
        for node in cluster.replicas(1) {
            wait_until("the order", || Ok(node.placement()?.splitting.is_some()))?;
        }
        cluster.placement().holders(META_GROUP).for_each(|it| cluster.node(&it.id).kill());
        cluster.heal();
        let last_slot =
            || anyhow::Ok(leader.connect()?.call(&["ED.SLOTS", &kept])?.as_array().and_then(|it| it[2].as_int()));
        wait_until("the split", || Ok(last_slot()? == Some(3 * 4096 - 1)))?;
        leader.connect()?.call(&["SET", &given, "1"])
    };
    assert!(put_to_the_child().unwrap() == ok(), "known issue: the child serves nobody");
}

/// Nothing is ever put, so nothing can be lost.
#[test]
#[should_panic(expected = "known issue: the sync reports a loss")]
fn a_sync_reports_no_loss_for_a_relative_that_was_down_before_its_mark() {
    let mark_and_sync = || {
        let (cluster, [key, ..]) = (start(Options { shards: 1, nodes_per_zone: 2, ..losing() })?, quarters());
        split(&cluster, &["0"])?;
        let (of_child, mut node) = (await_no_shared_node(&cluster)?, cluster.wait_for_leader(0)?.connect()?);
        cluster.wait_for_leader(1)?.kill();
        of_child.iter().for_each(|it| it.kill());
        let mark = receipt(&node.call(&["ED.MARK", &key, "WHOLE"])?)?;
        of_child.iter().try_for_each(|it| it.start()).and_then(|()| cluster.wait_ready())?;
        sync(&mut cluster.wait_for_leader(0)?.connect()?, &key, &mark)
    };
    assert!(!is_lost(&mark_and_sync().unwrap()), "known issue: the sync reports a loss");
}

//! The operator's commands while some nodes are cut off from their peers, and not from the command line.

use anyhow::{Context, Result};
use edkv_cluster::AdminOp;
use edkv_lab::{Cluster, Node, Options, wait_for};
use edkv_wire::META_GROUP;

use crate::backups::backup_and_inspect::edkv;
use crate::security::users::say;
use crate::support::{address, led_by_a0, single, small, start, wait_until};

fn leads_meta_group(node: &Node) -> Result<bool> {
    Ok(node.status()?.meta_group.is_some_and(|it| it.serving))
}

fn through(cluster: &Cluster, node: &str) -> String {
    format!("--addr={}", address(cluster, node))
}

#[test]
fn status_and_backup_see_the_present_shards_through_a_node_that_missed_a_split() -> Result<()> {
    let cluster = start(Options { shards: 1, nodes_per_zone: 3, ..small() })?;
    let placement = cluster.placement();
    let idle = placement.nodes.iter().find(|node| placement.groups_on(node.number).next().is_none());
    let idle = &idle.context("there are more nodes than replicas")?.id;
    cluster.change_network(|network| network.isolate(&[idle.as_str()]));
    cluster.admin(&AdminOp::Split(8192))?;
    wait_until("the child", || Ok(cluster.home_node(0).placement()?.shards.len() == 2))?;

    let through = through(&cluster, idle);
    let status = || anyhow::Ok(String::from_utf8(cluster.tool(&["status", &through])?.output()?.stdout)?);
    wait_until("both shards to be shown", || Ok(status()?.contains("2 of 2 shards serve")))?;
    assert!(edkv(&cluster, &["backup", "saved", "--timeout=20s", &through], "", 0)?.contains("Saved 2 shards"));
    Ok(())
}

#[test]
fn a_backup_is_whole_while_two_leaders_cannot_reach_each_other() -> Result<()> {
    let cluster = start(Options { shards: 2, leader_zones: vec!["a".into(), "c".into()], ..small() })?;
    for (from, to) in [("a0", "c0"), ("c0", "a0")] {
        cluster.change_network(|network| network.partition_one_way(from, to));
    }
    assert!(edkv(&cluster, &["backup", "saved", "--timeout=10s"], "", 0)?.contains("Saved 2 shards"));
    Ok(())
}

#[test]
fn an_operation_finds_the_meta_group_while_the_zone_of_its_former_leader_is_cut_off() -> Result<()> {
    let cluster = start(Options { nodes_per_zone: 2, ..led_by_a0() })?;
    let former = cluster.home_node(META_GROUP);
    let (inside, outside): (Vec<_>, Vec<_>) = cluster.nodes().iter().partition(|node| node.zone() == former.zone());
    cluster.change_network(|network| network.isolate(&Vec::from_iter(inside.iter().map(|node| node.id()))));
    wait_until("another leader", || {
        Ok(!leads_meta_group(former)? && outside.iter().any(|node| leads_meta_group(node).unwrap_or(false)))
    })?;
    // The command begins with a random node, and a third of the nodes are in that zone.
    (0..30).try_for_each(|_| edkv(&cluster, &["node", "pace", "3", "--timeout=30s"], "", 0).map(drop))
}

#[test]
fn status_is_unavailable_while_the_child_of_a_split_cannot_get_its_slots() -> Result<()> {
    let cluster = start(Options { shards: 2, nodes_per_zone: 2, ..single() })?;
    let meta_node = cluster.home_node(META_GROUP);
    let shard = (0..2).find(|&it| cluster.home_node(it).id() != meta_node.id()).context("each node has a shard")?;
    let (parent_node, at) = (cluster.home_node(shard), *cluster.placement().slots.slots_of(shard).end());
    // The parent's node gets the order only once the meta group is down.
    parent_node.stop().and_then(|()| cluster.admin(&AdminOp::Split(at)))?;
    let order = || anyhow::Ok(edkv_server::inspect(&meta_node.data_dir(), None)?.placement.and_then(|it| it.splitting));
    wait_until("the order to be saved", || Ok(order()?.is_some()))?;
    meta_node.kill();
    std::fs::copy(meta_node.data_dir().join("cluster_meta"), parent_node.data_dir().join("cluster_meta"))?;
    parent_node.start()?;
    wait_until("the child to be born", || Ok(parent_node.serving()?.len() == 2))?;

    let key = edkv_wire::key_in(&(at..=at));
    assert_ne!(say(&mut parent_node.connect()?, &format!("ED.HOLD 0; GET {key}"))?, "nil");
    let printed = wait_for("the status", || edkv(&cluster, &["status"], "", 6))?;
    assert!(printed.contains("given to shard 2 serve nobody"), "{printed}");
    Ok(())
}

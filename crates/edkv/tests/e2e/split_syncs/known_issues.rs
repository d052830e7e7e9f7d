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

/// Our clients of `5e345bc4` greet a node in this way.
#[test]
#[should_panic(expected = "known issue: the client gets no mark")]
fn a_client_that_computes_the_slots_goes_on_after_a_split() {
    let cluster = start(Options { shards: 1, ..single() }).unwrap();
    let mut old = cluster.node("a0").connect().unwrap();
    old.call(&["ED.HOLD", "0"]).and_then(|_| old.call(&["ED.ID"])).and_then(|_| split(&cluster, &["0"])).unwrap();
    assert!(receipt(&old.call(&["ED.MARK", "0"]).unwrap()).is_ok(), "known issue: the client gets no mark");
}

/// The node gets the same bytes from a consumer that wants only the changes of `fixed`.
#[test]
#[should_panic(expected = "known issue: the feed misses the other half")]
fn a_new_feed_through_a_fixed_key_has_both_halves_or_fails() {
    let read = || {
        let cluster = start(Options { shards: 1, ..crate::client_feed::with_feed(single()) })?;
        let (mut node, [fixed, .., trip]) = (cluster.node("a0").connect()?, quarters());
        split(&cluster, &["0"])?;
        let feed = node.call(&["ED.FEED", &fixed])?;
        let Some([stream, end]) = feed.as_array() else { return Ok(feed) };
        receipt(&node.call(&["ED.SET", &trip, "1", "DURABLE"])?)?;
        node.call(&["XREAD", "STREAMS", stream.as_str().context("no name")?, end.as_str().context("no id")?])
    };
    assert!(
        matches!(read().unwrap(), Reply::Array(_) | Reply::Error(_)),
        "known issue: the feed misses the other half"
    );
}

/// The node gets the same bytes from a program that will scan the other half next.
#[test]
#[should_panic(expected = "known issue: the scan misses the other half")]
fn a_scan_through_a_fixed_key_lists_both_halves_or_fails() {
    let (cluster, [fixed, .., trip]) = (start(Options { shards: 1, ..single() }).unwrap(), quarters());
    let mut node = cluster.node("a0").connect().unwrap();
    let of_no_keys = node.call(&["ED.SCAN", &fixed, "0"]).unwrap();
    assert_eq!(node.call(&["SET", &trip, "1"]).unwrap(), ok());
    assert_ne!(node.call(&["ED.SCAN", &fixed, "0"]).unwrap(), of_no_keys);
    split(&cluster, &["0"]).unwrap();
    let page = node.call(&["ED.SCAN", &fixed, "0"]).unwrap();
    assert_ne!(page, of_no_keys, "known issue: the scan misses the other half");
}

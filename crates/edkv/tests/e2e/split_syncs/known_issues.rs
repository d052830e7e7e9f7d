//! Whom a split leaves unserved. Each test is expected to fail.

use edkv_cluster::AdminOp;
use edkv_wire::META_GROUP;

use super::fixed_keys::{covers_the_other_half, greet_without_families};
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

/// A scope of `8d601802` makes these calls, and syncs from its first receipt of each shard.
#[test]
#[should_panic(expected = "known issue: the scope's sync misses the other half")]
fn an_old_scope_that_marks_after_its_put_covers_both_halves() {
    let put_and_mark = |node: &mut Connection, key: &str| {
        let put = greet_without_families(node).and_then(|()| node.call(&["ED.SET", key, "1"]))?;
        receipt(&node.call(&["ED.MARK", key])?).map(|_| put)
    };
    assert!(covers_the_other_half(put_and_mark).unwrap(), "known issue: the scope's sync misses the other half");
}

/// A mark of ioredis covers every shard. Nothing is ever put, so nothing can be lost.
#[test]
#[should_panic(expected = "known issue: the sync reports a loss")]
fn a_sync_reports_no_loss_for_a_shard_that_was_down_before_its_mark() {
    let mark_and_sync = || {
        let (cluster, [key, ..]) = (start(Options { shards: 2, nodes_per_zone: 2, ..losing() })?, quarters());
        let mut node = cluster.home_node(0).connect()?;
        assert_eq!(node.call(&["CLIENT", "SETINFO", "LIB-NAME", "ioredis"])?, ok());
        cluster.home_node(1).kill();
        cluster.replicas(1).for_each(|it| it.kill());
        let mark = receipt(&crate::masters::lasting_answer(&mut node, &["ED.MARK", &key])?)?;
        cluster.replicas(1).try_for_each(|it| it.start()).and_then(|()| cluster.wait_ready())?;
        sync(&mut node, &key, &mark)
    };
    assert!(!is_lost(&mark_and_sync().unwrap()), "known issue: the sync reports a loss");
}

/// The cluster has the version of `8d601802`, so a node of that build may lead next. It syncs only from a place in its log.
#[test]
#[should_panic(expected = "known issue: the last release would reject the mark")]
fn a_mark_of_a_split_shard_is_a_receipt_that_the_last_release_accepts() {
    let marks = || {
        let (cluster, [key, ..]) = (start(Options { shards: 1, ..single() })?, quarters());
        split(&cluster, &["0"])?;
        let mut node = cluster.node("a0").connect()?;
        let mut mark = |command: &[&str]| -> Result<Receipt> {
            Ok(receipt(&crate::masters::lasting_answer(&mut node, command)?)?.parse()?)
        };
        anyhow::Ok((mark(&["ED.MARK", &key])?, mark(&["ED.MARK", &key, "SHARD"])?))
    };
    let (mark, end) = marks().unwrap();
    assert!(
        mark.history == end.history && mark.index <= end.index,
        "known issue: the last release would reject the mark"
    );
}

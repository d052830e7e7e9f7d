//! A program that keeps one key for each shard, and has not heard of a split.

use super::*;

/// Checks a receipt that `take` gets through a key of one half, before a put is lost in the other.
pub(super) fn covers_the_other_half(take: fn(&mut Connection, &str) -> Result<Reply>) -> Result<bool> {
    let (cluster, [fixed, .., trip]) = (one_shard()?, quarters());
    part(&cluster, 1)?;
    let mut node = cluster.node("b0").connect()?;
    let from = receipt(&take(&mut node, &fixed)?)?;
    lose_a_put(&cluster, &trip, 1)?;
    Ok(is_lost(&sync(&mut node, &fixed, &from)?))
}

pub(super) fn greet_without_families(node: &mut Connection) -> Result<()> {
    node.call(&["ED.HOLD", "0"]).and_then(|_| node.call(&["ED.IDS"])).map(drop)
}

#[test]
fn a_puts_receipt_through_a_fixed_key_covers_both_halves() {
    let is_covered = covers_the_other_half(|node, key| node.call(&["ED.SET", key, "1"])).unwrap();
    assert!(is_covered, "the sync misses the other half");
}

#[test]
fn a_mark_of_a_client_that_knows_no_families_covers_both_halves() {
    let mark =
        |node: &mut Connection, key: &str| greet_without_families(node).and_then(|()| node.call(&["ED.MARK", key]));
    assert!(covers_the_other_half(mark).unwrap(), "the sync misses the other half");
}

#[test]
fn a_client_that_knows_no_families_hears_of_a_cut_once() {
    let (cluster, [low, .., high]) = (one_shard().unwrap(), quarters());
    let early = receipt(&cluster.node("a0").connect().unwrap().call(&["ED.MARK", &low]).unwrap()).unwrap();
    part(&cluster, 1).and_then(|()| lose_a_put(&cluster, &high, 1)).unwrap();
    let mut node = cluster.node("b0").connect().unwrap();
    greet_without_families(&mut node).unwrap();
    let mut sync_from = |from: &str| sync(&mut node, &low, from).unwrap();
    let past_the_cut = resume(sync_from(&early)).unwrap();
    let next = receipt(&sync_from(&past_the_cut)).unwrap();
    assert!(!is_lost(&sync_from(&next)), "the cut is reported again");
}

/// A census needs a connection, a letter and a barrier, which take longer here than a mark waits.
#[test]
fn a_mark_skips_earlier_cuts_although_its_census_is_slow() {
    let (cluster, [low, .., high]) = (one_shard().unwrap(), quarters());
    part(&cluster, 1).and_then(|()| lose_a_put(&cluster, &high, 1)).unwrap();
    let round_trip = std::time::Duration::from_millis(200);
    cluster.change_network(|network| ["b", "c"].iter().for_each(|zone| network.set_round_trip("a", zone, round_trip)));
    let mut node = cluster.node("b0").connect().unwrap();
    let mark = receipt(&node.call(&["ED.MARK", &low]).unwrap()).unwrap();
    assert!(!is_lost(&sync(&mut node, &low, &mark).unwrap()), "the sync reports an earlier cut");
}

#[test]
fn a_mark_in_a_transaction_covers_both_halves() -> Result<()> {
    let mark = |node: &mut Connection, key: &str| {
        node.call(&["MULTI"]).and_then(|_| node.call(&["INCR", key])).and_then(|_| node.call(&["ED.MARK", key]))?;
        node.call(&["EXEC"])
    };
    assert!(covers_the_other_half(mark)?);
    Ok(())
}

#[test]
fn a_mark_through_the_name_of_another_stream_covers_both_halves() -> Result<()> {
    assert!(covers_the_other_half(|node, key| node.call(&["ED.MARK", &format!("feed:{{{key}}}:{:016x}", 7)]))?);
    Ok(())
}

#[test]
fn a_new_receipt_skips_the_other_halfs_earlier_cut_and_keeps_its_fate() -> Result<()> {
    let (cluster, [low, .., high]) = (one_shard()?, quarters());
    part(&cluster, 1).and_then(|()| lose_a_put(&cluster, &high, 1))?;
    let (mut node, mut old) = (cluster.node("b0").connect()?, cluster.node("b0").connect()?);
    greet_without_families(&mut old)?;
    for (client, command) in [(&mut node, &["ED.SET", &low, "1"][..]), (&mut old, &["ED.MARK", &low])] {
        let from = receipt(&crate::masters::lasting_answer(client, command)?)?;
        receipt(&sync(client, &low, &from)?)?;
        assert_eq!(client.call(&["ED.FATE", &low, &from])?.as_str(), Some("DURABLE"));
        let forged = from.parse().map(|it: Receipt| Receipt { index: it.index + 1000, ..it })?;
        assert!(is_rejected(&client.call(&["ED.FATE", &low, &forged.to_string()])?));
    }
    Ok(())
}

#[test]
fn a_replica_serves_a_read_after_the_receipt_of_a_put_to_a_half() -> Result<()> {
    let (cluster, [low, .., high]) =
        (start(Options { shards: 1, has_replica_addresses: true, ..losing() })?, quarters());
    split(&cluster, &["0"])?;
    let put = receipt(&cluster.node("a0").connect()?.call(&["ED.SET", &low, "1"])?)?;
    let mut replica = crate::replica_reads::open_replica(&cluster, cluster.node("c0"))?;
    assert_eq!(replica.call(&["ED.AFTER", &put])?, ok());
    let mut ask = |command: &[&str]| crate::masters::lasting_answer(&mut replica, command);
    assert_eq!([ask(&["GET", &low])?, ask(&["GET", &high])?], [crate::support::bulk("1"), Reply::Nil]);
    assert_eq!(crate::keyspace::page(&ask(&["ED.SCAN", &low, "0"])?)?.1, [low.as_str()]);
    assert!(crate::keyspace::scan(|cursor| ask(&["ED.SCAN", &high, cursor]))?.is_empty());
    Ok(())
}

/// Each command has a connection of its own, as with `redis-cli`.
#[test]
fn a_consumer_that_asks_for_the_slots_afterwards_finds_the_stream_of_each_part() -> Result<()> {
    let cluster = start(Options { shards: 1, ..crate::client_feed::with_feed(single()) })?;
    split(&cluster, &["--to", "4"])?;
    let (connect, mut streams) = (|| cluster.node("a0").connect(), std::collections::BTreeSet::new());
    for (key, last_slot) in quarters().iter().zip([4095, 8191, 12287, 16383]) {
        assert!(streams.insert(crate::client_feed::stream_of(&mut connect()?, key)?));
        assert_eq!(connect()?.call(&["ED.SLOTS", key])?.as_array().and_then(|it| it[2].as_int()), Some(last_slot));
    }
    Ok(())
}

#[test]
fn the_scans_of_all_parts_list_each_key_once() -> Result<()> {
    let cluster = start(Options { shards: 2, ..single() })?;
    let keys = Vec::from_iter((0..400).map(|number| format!("{number:03}")));
    let mut a0 = cluster.node("a0").connect()?;
    keys.iter().try_for_each(|key| receipt(&a0.call(&["ED.SET", key, "1"])?).map(drop))?;
    split(&cluster, &["--to", "4"])?;
    let mut found = Vec::new();
    for key in quarters() {
        found.extend(crate::keyspace::scan(|cursor| a0.call(&["ED.SCAN", &key, cursor]))?);
    }
    found.sort();
    assert_eq!(found, keys);
    Ok(())
}

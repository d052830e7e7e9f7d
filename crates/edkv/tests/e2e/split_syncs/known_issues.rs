//! What a key or a receipt still covers wrongly. Each test is expected to fail.

use super::*;

/// Checks a receipt that `take` gets through a key of one half, before a put is lost in the other.
fn covers_the_other_half(take: fn(&mut Connection, &str) -> Result<Reply>) -> Result<bool> {
    let (cluster, [fixed, .., trip]) = (one_shard()?, quarters());
    part(&cluster, 1)?;
    let mut node = cluster.node("b0").connect()?;
    let from = receipt(&take(&mut node, &fixed)?)?;
    lose_a_put(&cluster, &trip, 1)?;
    Ok(is_lost(&sync(&mut node, &fixed, &from)?))
}

fn greet_without_families(node: &mut Connection) -> Result<()> {
    node.call(&["ED.HOLD", "0"]).and_then(|_| node.call(&["ED.IDS"])).map(drop)
}

#[test]
#[should_panic(expected = "known issue: the sync misses the other half")]
fn a_puts_receipt_through_a_fixed_key_covers_both_halves() {
    let is_covered = covers_the_other_half(|node, key| node.call(&["ED.SET", key, "1"])).unwrap();
    assert!(is_covered, "known issue: the sync misses the other half");
}

#[test]
#[should_panic(expected = "known issue: the sync misses the other half")]
fn a_mark_of_a_client_that_knows_no_families_covers_both_halves() {
    let mark =
        |node: &mut Connection, key: &str| greet_without_families(node).and_then(|()| node.call(&["ED.MARK", key]));
    assert!(covers_the_other_half(mark).unwrap(), "known issue: the sync misses the other half");
}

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

#[test]
#[should_panic(expected = "known issue: the sync misses the prefixed key")]
fn a_mark_of_an_unnamed_library_covers_a_prefixed_key() {
    let (cluster, [bare, .., prefixed]) = (start(Options { shards: 2, ..losing() }).unwrap(), quarters());
    edkv(&cluster, &["home", "--shards", "0", "b"], "", 0).and_then(|_| cluster.wait_ready()).unwrap();
    let mut node = cluster.node("b0").connect().unwrap();
    let mark = receipt(&node.call(&["ED.MARK", &bare]).unwrap()).unwrap();
    lose_a_put(&cluster, &prefixed, 1).unwrap();
    assert!(is_lost(&sync(&mut node, &bare, &mark).unwrap()), "known issue: the sync misses the prefixed key");
}

#[test]
#[should_panic(expected = "known issue: the cut is reported again")]
fn a_client_that_knows_no_families_hears_of_a_cut_once() {
    let (cluster, [low, .., high]) = (one_shard().unwrap(), quarters());
    let early = receipt(&cluster.node("a0").connect().unwrap().call(&["ED.MARK", &low]).unwrap()).unwrap();
    part(&cluster, 1).and_then(|()| lose_a_put(&cluster, &high, 1)).unwrap();
    let mut node = cluster.node("b0").connect().unwrap();
    greet_without_families(&mut node).unwrap();
    let mut sync_from = |from: &str| sync(&mut node, &low, from).unwrap();
    let past_the_cut = resume(sync_from(&early)).unwrap();
    let next = receipt(&sync_from(&past_the_cut)).unwrap();
    assert!(!is_lost(&sync_from(&next)), "known issue: the cut is reported again");
}

/// A census needs a connection, a letter and a barrier, which take longer here than a mark waits.
#[test]
#[should_panic(expected = "known issue: the sync reports an earlier cut")]
fn a_mark_skips_earlier_cuts_although_its_census_is_slow() {
    let (cluster, [low, .., high]) = (one_shard().unwrap(), quarters());
    part(&cluster, 1).and_then(|()| lose_a_put(&cluster, &high, 1)).unwrap();
    let round_trip = std::time::Duration::from_millis(200);
    cluster.change_network(|network| ["b", "c"].iter().for_each(|zone| network.set_round_trip("a", zone, round_trip)));
    let mut node = cluster.node("b0").connect().unwrap();
    let mark = receipt(&node.call(&["ED.MARK", &low]).unwrap()).unwrap();
    assert!(!is_lost(&sync(&mut node, &low, &mark).unwrap()), "known issue: the sync reports an earlier cut");
}

#[test]
#[should_panic(expected = "known issue: another shard fails the sync")]
fn a_sync_of_ioredis_depends_only_on_its_keys_shard() {
    let (cluster, [key, .., other]) = (start(Options { shards: 2, ..losing() }).unwrap(), quarters());
    edkv(&cluster, &["home", "--shards", "0", "b"], "", 0).and_then(|_| cluster.wait_ready()).unwrap();
    let mut node = cluster.node("b0").connect().unwrap();
    assert_eq!(node.call(&["CLIENT", "SETINFO", "LIB-NAME", "ioredis"]).unwrap(), ok());
    let mark = receipt(&node.call(&["ED.MARK", &key]).unwrap()).unwrap();
    lose_a_put(&cluster, &other, 1).unwrap();
    assert!(!is_lost(&sync(&mut node, &key, &mark).unwrap()), "known issue: another shard fails the sync");
}

//! A program that keeps one key for each shard, and has not heard of a split.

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

#[test]
fn a_puts_receipt_through_a_fixed_key_covers_both_halves() {
    let is_covered = covers_the_other_half(|node, key| node.call(&["ED.SET", key, "1"])).unwrap();
    assert!(is_covered, "the sync misses the other half");
}

#[test]
fn a_whole_mark_covers_both_halves() -> Result<()> {
    assert!(covers_the_other_half(|node, key| node.call(&["ED.MARK", key, "WHOLE"]))?);
    let queued = |node: &mut Connection, key: &str| {
        node.call(&["MULTI"]).and_then(|_| node.call(&["ED.MARK", key, "WHOLE"])).and_then(|_| node.call(&["EXEC"]))
    };
    assert!(covers_the_other_half(queued)?);
    Ok(())
}

/// The other half has had a new leader, and has then gone down. Its cut is reported once it is back.
#[test]
fn no_receipt_waits_for_the_other_half() -> Result<()> {
    let cluster = start(Options { shards: 1, nodes_per_zone: 2, ..losing() })?;
    let [low, ..] = quarters();
    split(&cluster, &["0"])?;
    let of_child = await_no_shared_node(&cluster)?;
    edkv(&cluster, &["home", "--shards", "1", "b"], "", 0).and_then(|_| cluster.wait_ready())?;
    let mut node = cluster.wait_for_leader(0)?.connect()?;
    cluster.wait_for_leader(1)?.kill();
    of_child.iter().for_each(|it| it.kill());
    let began = std::time::Instant::now();
    let receipts = [&["ED.SET", &low, "1"][..], &["ED.MARK", &low, "WHOLE"]].map(|it| receipt(&node.call(it)?));
    assert!(began.elapsed().as_millis() < 1000, "they took {:?}", began.elapsed());
    of_child.iter().try_for_each(|it| it.start()).and_then(|()| cluster.wait_ready())?;
    for from in receipts {
        assert!(is_lost(&sync(&mut cluster.wait_for_leader(0)?.connect()?, &low, &from?)?), "the cut is not reported");
    }
    Ok(())
}

/// A census needs a connection, a letter and a barrier, which take long here.
#[test]
fn a_mark_skips_earlier_cuts_although_its_census_is_slow() {
    let (cluster, [low, .., high]) = (one_shard().unwrap(), quarters());
    part(&cluster, 1).and_then(|()| lose_a_put(&cluster, &high, 1)).unwrap();
    let round_trip = std::time::Duration::from_millis(200);
    cluster.change_network(|network| ["b", "c"].iter().for_each(|zone| network.set_round_trip("a", zone, round_trip)));
    let mut node = cluster.node("b0").connect().unwrap();
    let mark = receipt(&node.call(&["ED.MARK", &low, "WHOLE"]).unwrap()).unwrap();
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
    let (mut node, mut ours) = (cluster.node("b0").connect()?, cluster.node("b0").connect()?);
    old_clients::greet_as_first_release(&mut ours)?;
    for (client, command) in [(&mut node, &["ED.SET", &low, "1"][..]), (&mut ours, &["ED.MARK", &low])] {
        let from = receipt(&crate::libraries::lists_of_masters::lasting_answer(client, command)?)?;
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
    let mut replica = crate::commands::replica_reads::open_replica(&cluster, cluster.node("c0"))?;
    assert_eq!(replica.call(&["ED.AFTER", &put])?, ok());
    let mut ask = |command: &[&str]| crate::libraries::lists_of_masters::lasting_answer(&mut replica, command);
    assert_eq!([ask(&["GET", &low])?, ask(&["GET", &high])?], [crate::support::bulk("1"), Reply::Nil]);
    assert_eq!(crate::commands::keyspace::page(&ask(&["ED.SCAN", &low, "0", "SLOTS", "0-8191"])?)?.1, [low.as_str()]);
    assert!(
        crate::commands::keyspace::scan(|cursor| ask(&["ED.SCAN", &high, cursor, "SLOTS", "8192-16383"]))?.is_empty()
    );
    assert!(is_split(&ask(&["ED.SCAN", &low, "0"])?) && is_split(&ask(&["ED.SCAN", &low, "0", "SLOTS", "0-16383"])?));
    Ok(())
}

fn is_split(reply: &Reply) -> bool {
    matches!(reply, Reply::Error(error) if error.code() == "SPLIT")
}

const QUARTERS: [&str; 4] = ["0-4095", "4096-8191", "8192-12287", "12288-16383"];

#[test]
fn a_new_feed_through_a_fixed_key_has_both_halves_or_fails() -> Result<()> {
    let cluster = start(Options { shards: 1, ..crate::clients::feed_reader::with_feed(single()) })?;
    let (mut node, [fixed, .., trip]) = (cluster.node("a0").connect()?, quarters());
    let whole = ["ED.FEED", &fixed, "SLOTS", "0-16383"];
    wait_for("the feed to be on", || node.call(&whole)?.as_array().map(drop).context("it is off"))?;
    split(&cluster, &["0"])?;
    for command in [&["ED.FEED", &fixed][..], &["ED.FEED", &trip], &whole] {
        assert!(is_split(&node.call(command)?), "the feed misses the other half: {command:?}");
    }
    Ok(())
}

#[test]
fn a_scan_through_a_fixed_key_lists_both_halves_or_fails() -> Result<()> {
    let (cluster, [fixed, .., trip]) = (start(Options { shards: 1, ..single() })?, quarters());
    let mut node = cluster.node("a0").connect()?;
    let forms = [&["ED.SCAN", &fixed, "0"][..], &["ED.SCAN", &fixed, "0", "SLOTS", "0-16383"]];
    assert_eq!(node.call(&["SET", &trip, "1"])?, ok());
    for form in forms {
        assert_eq!(crate::commands::keyspace::page(&node.call(form)?)?.1, [trip.as_str()]);
    }
    split(&cluster, &["0"])?;
    for form in forms.into_iter().chain([&["ED.SCAN", &trip, "0"][..], &["ED.SCAN", &fixed, "0", "SLOTS", "0-4095"]]) {
        assert!(is_split(&node.call(form)?), "the scan misses the other half: {form:?}");
    }
    for slots in ["", "7", "0-16384", "-1-5", "8191-0", "8192-16383", "0-8191-9", "a-b"] {
        assert!(is_rejected(&node.call(&["ED.SCAN", &fixed, "0", "SLOTS", slots])?), "{slots}");
    }
    Ok(())
}

#[test]
fn a_split_warns_only_if_some_program_has_named_no_slots() -> Result<()> {
    let (cluster, [low, ..]) = (start(Options { shards: 2, ..single() })?, quarters());
    let mut node = cluster.node("a0").connect()?;
    let warns = || {
        let addr = ["--timeout", "60s", "--addr", &cluster.node("a0").entry().client];
        let output = std::process::Command::new(crate::support::EDKV).args(["split", "1"]).args(addr).output()?;
        assert!(output.status.success(), "{output:?}");
        anyhow::Ok(String::from_utf8(output.stderr)?.contains("without SLOTS (calls since the nodes started: 1)"))
    };
    crate::commands::keyspace::page(&node.call(&["ED.SCAN", &low, "0", "SLOTS", "0-8191"])?)?;
    assert!(!warns()?);
    crate::commands::keyspace::page(&node.call(&["ED.SCAN", &low, "0"])?)?;
    assert!(warns()?);
    Ok(())
}

/// Each command has a connection of its own, as with `redis-cli`.
#[test]
fn a_consumer_that_names_the_slots_finds_the_stream_of_each_part() -> Result<()> {
    let cluster = start(Options { shards: 1, ..crate::clients::feed_reader::with_feed(single()) })?;
    split(&cluster, &["--to", "4"])?;
    let (call, mut streams) = (|it: &[&str]| cluster.node("a0").connect()?.call(it), std::collections::BTreeSet::new());
    for (key, slots) in quarters().iter().zip(QUARTERS) {
        let stream = wait_for("the feed to be on", || {
            let feed = call(&["ED.FEED", key, "SLOTS", slots])?;
            Ok(feed.as_array().and_then(|it| it[0].as_str()).context("it is off")?.to_owned())
        })?;
        crate::commands::keyspace::page(&call(&["ED.SCAN", &stream, "0"])?)?;
        assert!(streams.insert(stream));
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
    for (key, slots) in quarters().iter().zip(QUARTERS) {
        found.extend(crate::commands::keyspace::scan(|cursor| a0.call(&["ED.SCAN", key, cursor, "SLOTS", slots]))?);
    }
    found.sort();
    assert_eq!(found, keys);
    Ok(())
}

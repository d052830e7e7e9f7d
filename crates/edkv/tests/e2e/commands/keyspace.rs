//! `SCAN`, `KEYS`, `DBSIZE`, `FLUSHALL` and `ED.SCAN`.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use edkv_lab::{Cluster, Connection, Options, wait_for};
use edkv_wire::Receipt;
use edkv_wire::resp::Reply;

use crate::libraries::lists_of_masters::takes_a_flush;
use crate::support::{
    Records, Router, is_refusal, losing, ok, ready_to_lose, receipt, single, small, start, unhurried, wait_until,
};

pub(crate) fn names(reply: &Reply) -> Result<Vec<String>> {
    let names = reply.as_array().and_then(|keys| keys.iter().map(|key| Some(key.as_str()?.to_owned())).collect());
    names.with_context(|| format!("{reply:?} is no list of keys"))
}

/// The next cursor, and the keys.
pub(crate) fn page(reply: &Reply) -> Result<(String, Vec<String>)> {
    let Some([cursor, keys]) = reply.as_array() else { bail!("{reply:?} is no page of a scan") };
    Ok((cursor.as_str().context("there is no cursor")?.to_owned(), names(keys)?))
}

/// Runs a whole scan, calling `step` with each cursor in turn.
pub(crate) fn scan(mut step: impl FnMut(&str) -> Result<Reply>) -> Result<Vec<String>> {
    let (mut cursor, mut all) = page(&step("0")?)?;
    while cursor != "0" {
        let (next, keys) = page(&step(&cursor)?)?;
        all.extend(keys);
        cursor = next;
    }
    Ok(all)
}

/// The keys that all the nodes list, sorted, including any duplicates.
fn gather(cluster: &Cluster, list: impl Fn(&mut Connection) -> Result<Vec<String>>) -> Result<Vec<String>> {
    let lists: Result<Vec<_>> = cluster.nodes().iter().map(|node| list(&mut node.connect()?)).collect();
    let mut all = lists?.concat();
    all.sort();
    Ok(all)
}

fn size(connection: &mut Connection) -> Result<usize> {
    let reply = connection.call(&["DBSIZE"])?;
    reply.as_int().with_context(|| format!("DBSIZE got {reply:?}"))
}

fn keys_of(records: &Records) -> BTreeSet<String> {
    records.pairs().map(|(key, _)| key).collect()
}

#[test]
fn between_them_the_nodes_list_every_key_once() -> Result<()> {
    let (cluster, records) = (start(unhurried(small()))?, Records::small(0..3000));
    let mut router = Router::new(&cluster);
    router.save(&records)?;
    router.call(&["HSET", "trip", "fare", "12"])?;
    let expected = Vec::from_iter(keys_of(&records));
    let scan_with =
        |options: &[&str]| gather(&cluster, |node| scan(|cursor| node.call(&[&["SCAN", cursor], options].concat())));

    assert_eq!(gather(&cluster, |node| names(&node.call(&["KEYS", "record:*"])?))?, expected);
    assert_eq!(scan_with(&["MATCH", "record:*"])?, expected);
    assert_eq!(scan_with(&["TYPE", "string", "COUNT", "100000"])?, expected);
    assert_eq!(scan_with(&["TYPE", "hash"])?, ["trip"]);
    let sizes: Result<usize> = cluster.nodes().iter().map(|node| size(&mut node.connect()?)).sum();
    assert_eq!(sizes?, 3001);

    let mut a0 = cluster.node("a0").connect()?;
    assert!(matches!(a0.call(&["KEYS", &"*".repeat(2000)])?, Reply::Error(_)));
    let left = 3001 - size(&mut a0)?;
    assert_eq!(a0.call(&["FLUSHALL"])?, ok());
    assert_eq!((size(&mut a0)?, scan_with(&[])?.len()), (0, left));
    Ok(())
}

/// node-redis 4 keeps the cursor in a double, and phpredis in a signed integer.
#[test]
fn a_scan_finds_every_key_although_the_client_keeps_its_cursor_in_a_double() -> Result<()> {
    let (cluster, records) = (start(small())?, Records::small(0..3000));
    Router::new(&cluster).save(&records)?;
    let step = |node: &mut Connection, cursor: &str| {
        ensure!(format!("{:.0}", cursor.parse::<f64>()?) == cursor, "a double rounds the cursor {cursor}");
        node.call(&["SCAN", cursor])
    };
    assert_eq!(gather(&cluster, |node| scan(|cursor| step(node, cursor)))?, Vec::from_iter(keys_of(&records)));
    Ok(())
}

#[test]
fn a_node_that_cannot_serve_a_shard_gives_an_error_and_not_a_smaller_answer() -> Result<()> {
    let cluster = start(small())?;
    Router::new(&cluster).save(&Records::small(0..100))?;
    let mut a0 = cluster.node("a0").connect()?;
    let before = size(&mut a0)?;

    cluster.change_network(|network| network.isolate(&["a0"]));
    wait_for("the lease to run out", || match a0.call(&["DBSIZE"])? {
        reply if is_refusal(&reply) => Ok(()),
        reply => {
            assert_eq!(reply.as_int(), Some(before));
            bail!("it still serves")
        }
    })?;
    wait_until("a0 to serve nothing", || Ok(cluster.node("a0").serving()?.is_empty()))?;
    for command in [&["DBSIZE"][..], &["SCAN", "0"], &["KEYS", "*"], &["FLUSHALL"]] {
        let reply = a0.call(command)?;
        assert!(is_refusal(&reply) && !format!("{reply:?}").contains("Moved"), "{command:?} got {reply:?}");
    }
    cluster.heal();
    Router::new(&cluster).check(&Records::small(0..100))
}

#[test]
fn when_leaders_change_a_node_s_scan_fails_and_a_shard_s_scan_goes_on() -> Result<()> {
    let (cluster, records) = (start(Options { shards: 2, ..small() })?, Records::small(0..500));
    let mut router = Router::new(&cluster);
    router.save(&records)?;
    let mut b0 = cluster.node("b0").connect()?;
    let (cursor, _) = page(&b0.call(&["SCAN", "0"])?)?;

    let mut found = BTreeSet::new();
    for (key, _) in router.mark_all()? {
        found.extend(scan(|cursor| {
            if cursor != "0" {
                cluster.node("b0").stop()?;
            }
            router.call(&["ED.SCAN", &key, cursor])
        })?);
        cluster.node("b0").start()?;
        cluster.wait_ready()?;
    }
    assert_eq!(found, keys_of(&records));

    cluster.node("b0").stop()?;
    cluster.wait_for_leader(1)?;
    for successor in ["a0", "c0"].map(|id| cluster.node(id)) {
        // Only a node that leads exactly the shards that b0 led could continue from b0's cursor.
        if successor.serving()? != [1] {
            let reply = successor.connect()?.call(&["SCAN", &cursor])?;
            assert!(format!("{reply:?}").contains("start it again"), "{reply:?}");
        }
    }
    Ok(())
}

/// A cursor that held a hash of the leader's seed would fit one new leader in a million, which then skipped keys.
#[test]
fn a_cursor_names_its_epoch_and_so_fits_no_other_leader() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    let mut router = Router::new(&cluster);
    router.save(&Records::small(0..500))?;
    for element in (0..1000).map(|number| number.to_string()) {
        router.call(&["HSET", "hash", &element, "v"])?;
        router.call(&["ZADD", "set", "1", &element])?;
    }
    for [command, key] in [["ZSCAN", "set"], ["ED.SCAN", "any"], ["HSCAN", "hash"]] {
        cluster.node("a0").restart()?;
        cluster.wait_ready()?;
        let (cursor, mark) = wait_for("a step within one epoch", || {
            let before: Receipt = receipt(&router.call(&["ED.MARK", key, "WHOLE"])?)?.parse()?;
            let (cursor, _) = page(&router.call(&[command, key, "0"])?)?;
            let after: Receipt = receipt(&router.call(&["ED.MARK", key, "WHOLE"])?)?.parse()?;
            ensure!(before.epoch == after.epoch, "the leader changed");
            Ok((cursor.parse::<u64>()?, after))
        })?;
        assert_eq!((cursor >> 20) % (1 << 19), mark.history.wrapping_add(mark.epoch) % (1 << 19), "{command}");
    }
    Ok(())
}

/// A library scans the masters that it last heard of. A node cannot tell such a scan from one that has the right list.
#[test]
fn a_scan_of_the_masters_finds_every_key_or_fails() {
    let scan_after_a_handover = || {
        let timing = losing().timing;
        let (cluster, records) = (start(Options { shards: 2, timing, ..small() })?, Records::small(0..500));
        Router::new(&cluster).save(&records)?;
        let b0 = cluster.node("b0");
        b0.stop()?;
        cluster.wait_for_leader(1)?;
        let mut masters = [cluster.node("a0").connect()?, cluster.node("c0").connect()?];
        b0.start()?;
        let found = wait_for("a scan while b0 leads a shard again", || {
            ensure!(!b0.serving()?.is_empty(), "b0 leads nothing");
            let lists = masters.iter_mut().map(|master| scan(|cursor| master.call(&["SCAN", cursor])));
            let found = match lists.collect::<Result<Vec<_>>>() {
                Err(error) if error.to_string().contains("start it again") => None,
                lists => Some(BTreeSet::from_iter(lists?.concat())),
            };
            ensure!(!b0.serving()?.is_empty(), "b0 leads nothing");
            Ok(found)
        })?;
        anyhow::Ok(found.is_none_or(|found| found == keys_of(&records)))
    };
    assert!(scan_after_a_handover().unwrap(), "a scan of the known masters misses a shard in silence");
}

/// Unlike `SCAN`, these may not overlap, and a node gets the same request whether or not the next leader has been asked.
#[test]
fn a_count_over_all_nodes_has_every_key_or_fails() {
    let count_through_a_handover = || {
        let cluster = start(Options { shards: 1, ..losing() })?;
        Router::new(&cluster).call(&["ED.SET", "trip", "paid", "DURABLE"])?;
        let count =
            |node| crate::libraries::lists_of_masters::lasting_answer(&mut cluster.node(node).connect()?, &["DBSIZE"]);
        let first = count("b0")?;
        crate::libraries::recipes::move_lead(&cluster, "b")?;
        anyhow::Ok([first, count("a0")?, count("c0")?])
    };
    let replies = count_through_a_handover().unwrap();
    let has_failed =
        replies.iter().any(|reply| matches!(reply, Reply::Error(it) if it.to_string().contains("ED.DBSIZE")));
    let total: Option<usize> = replies.iter().map(Reply::as_int::<usize>).sum();
    assert!(has_failed || total == Some(1), "a count over all nodes misses a shard");
}

/// The lead moves to a node that has had its `FLUSHALL`, before the others get theirs.
#[test]
fn a_flush_of_every_node_deletes_every_key_or_fails() {
    let flush_through_a_handover = || {
        let cluster = start(unhurried(Options { shards: 1, leader_zones: vec!["a".to_owned()], ..small() }))?;
        Router::new(&cluster).call(&["ED.SET", "trip", "paid", "DURABLE"])?;
        let flush = |node| takes_a_flush(cluster.node(node));
        wait_until("a0 to lead", || Ok(cluster.node("a0").serving()? == [0]))?;
        let first = flush("b0")?;
        cluster.admin(&edkv_cluster::AdminOp::Home { shards: vec![0], zone: "b".to_owned() })?;
        wait_until("b0 to lead", || Ok(cluster.node("b0").serving()? == [0]))?;
        let is_confirmed = [first, flush("a0")?, flush("c0")?] == [true; 3];
        anyhow::Ok(!is_confirmed || Router::new(&cluster).call(&["GET", "trip"])? == Reply::Nil)
    };
    assert!(flush_through_a_handover().unwrap(), "every node says OK, and the keys remain");
}

#[test]
fn a_former_master_scans_the_shards_that_it_has_led_and_flushes_none() -> Result<()> {
    check_a_former_master(false)
}

#[test]
fn a_drained_master_scans_the_shards_that_it_has_led_and_flushes_none() -> Result<()> {
    check_a_former_master(true)
}

/// The library knows only `a0`, which has lost the lead, and if it `is_drained` its replica. The other shard was never `a0`'s.
fn check_a_former_master(is_drained: bool) -> Result<()> {
    let leader_zones = ["a", "b"].map(String::from).into();
    let cluster =
        start(unhurried(Options { shards: 2, nodes_per_zone: 2, leader_zones, timing: losing().timing, ..small() }))?;
    let (former, records) = (cluster.home_node(0), Records::small(0..500));
    Router::new(&cluster).save(&records)?;
    let own = BTreeSet::from_iter(names(&former.connect()?.call(&["KEYS", "*"])?)?);
    if is_drained {
        cluster.admin(&edkv_cluster::AdminOp::Drain(former.id().to_owned()))?;
        wait_until("the replica to go", || Ok(former.status()?.replicas.is_empty()))?;
    } else {
        cluster.admin(&edkv_cluster::AdminOp::Home { shards: vec![0], zone: "c".to_owned() })?;
        wait_until("the lead to go", || Ok(former.serving()?.is_empty()))?;
    }
    cluster.wait_ready()?;

    let mut connection = former.connect()?;
    assert_eq!(BTreeSet::from_iter(scan(|cursor| connection.call(&["SCAN", cursor]))?), own);
    let reply = connection.call(&["FLUSHALL"])?;
    assert!(is_refusal(&reply), "{reply:?}");
    assert_eq!(
        BTreeSet::from_iter(gather(&cluster, |node| names(&node.call(&["KEYS", "*", "LOCAL"])?))?),
        keys_of(&records)
    );

    cluster.change_network(|network| network.isolate(&[former.id()]));
    for command in [&["SCAN", "0"][..], &["FLUSHALL"]] {
        let reply = connection.call(command)?;
        assert!(matches!(reply, Reply::Error(edkv_wire::ErrorReply::ClusterDown(_))), "{command:?} got {reply:?}");
    }
    Ok(())
}

#[test]
fn a_lost_flush_is_undone_and_a_lost_key_is_never_listed() -> Result<()> {
    let (cluster, records) = (ready_to_lose()?, Records::small(0..100));
    Router::new(&cluster).save(&records)?;
    let mut a0 = cluster.node("a0").connect()?;
    cluster.change_network(|network| network.isolate(&["a0"]));
    assert_eq!([a0.call(&["FLUSHALL"])?, a0.call(&["SET", "doomed", "1"])?], [ok(), ok()]);
    assert_eq!(names(&a0.call(&["KEYS", "*"])?)?, ["doomed"]);

    // a0 stays up, so a0 has to undo both writes by itself.
    wait_until("a0 to be deposed", || Ok(cluster.node("a0").serving()?.is_empty()))?;
    (0..cluster.file().shards).try_for_each(|shard| cluster.wait_for_leader(shard).map(drop))?;
    cluster.heal();
    cluster.wait_ready()?;
    assert_eq!(BTreeSet::from_iter(names(&a0.call(&["KEYS", "*", "LOCAL"])?)?), keys_of(&records));
    Ok(())
}

#[test]
fn randomkey_finds_every_key_of_a_few_and_a_variety_among_many() -> Result<()> {
    let cluster = start(single())?;
    let mut client = cluster.node("a0").connect()?;
    assert_eq!(client.call(&["RANDOMKEY"])?, Reply::Nil);
    let mut add_and_draw = |keys: &BTreeSet<String>| -> Result<BTreeSet<String>> {
        keys.iter().try_for_each(|key| client.call(&["SET", key, ""]).map(drop))?;
        (0..1000).map(|_| Ok(client.call(&["RANDOMKEY"])?.as_str().context("no key")?.to_owned())).collect()
    };
    let few = ["a", "b", "c"].map(str::to_owned).into();
    assert_eq!(add_and_draw(&few)?, few);
    let many = (0..2000).map(|number| format!("{{one slot}}{number}")).collect();
    assert!(add_and_draw(&many)?.intersection(&many).count() > 100);
    Ok(())
}

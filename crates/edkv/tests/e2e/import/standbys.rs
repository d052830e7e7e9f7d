//! What a standby takes, and how `edkv follow` and `edkv promote` change that.

use std::process::Stdio;

use anyhow::{Context, Result};
use edkv_cluster::{AdminOp, RoleChange};
use edkv_lab::{Cluster, Options, wait_for, wait_until};
use edkv_wire::resp::Reply;
use edkv_wire::standby::{Role, RoleId};

use super::{as_import, connect_as, key_count, link_of, promote, standby};
use crate::backups::backup_and_inspect::edkv;
use crate::backups::completeness::with_records;
use crate::security::users::say;
use crate::support::{Process, Records, Router, address, bulk, led_by_a0, ok, receipt, single, small, start};

#[track_caller]
fn check_says(printed: &str, words: &str) {
    assert!(printed.contains(words), "{printed}");
}

fn role_metric(cluster: &Cluster) -> Result<f64> {
    cluster.node("a0").metric(r#"edkv_shard_role{shard="0"}"#)
}

#[test]
fn a_standby_serves_reads_and_refuses_every_way_to_write_until_it_is_promoted() -> Result<()> {
    const WRITES: [&str; 9] = [
        "SET fare paid",
        "ED.SET fare paid DURABLE",
        "GETEX fare EX 9000",
        "BLPOP jobs 0",
        "EVAL return(redis.call('SET',KEYS[1],'paid')) 1 fare",
        "MULTI; SET fare paid; EXEC",
        "MULTI; EVAL return(redis.call('SET',KEYS[1],'paid')) 1 fare; EXEC",
        "WATCH fare; MULTI; DEL fare; EXEC",
        "FLUSHALL",
    ];
    let cluster = standby(single())?;
    let (mut import, mut client) = (as_import(&cluster)?, cluster.node("a0").connect()?);
    say(&mut import, "SET fare due; RPUSH jobs charge")?;
    let imported = receipt(&import.call(&["ED.SET", "fare", "due", "DURABLE"])?)?;
    let questions = ["ED.SYNC", "ED.FATE"].map(|question| format!("{question} fare {imported}"));
    for request in WRITES.into_iter().chain(questions.iter().map(String::as_str)) {
        check_says(&say(&mut client, request)?, "READONLY this cluster is a standby");
    }
    for read in ["GET fare", "MULTI; GET fare; EXEC", "EVAL_RO return(redis.call('GET',KEYS[1])) 1 fare"] {
        check_says(&say(&mut client, read)?, "due");
    }
    check_says(&say(&mut connect_as(cluster.node("a0"), "1234")?, "DEL fare")?, "another link");
    check_says(&edkv(&cluster, &["status"], "", 0)?, "It is a standby");
    assert_eq!(role_metric(&cluster)?, 1.0);

    (0..2).try_for_each(|_| promote(&cluster))?;
    check_says(&edkv(&cluster, &["status", "--json"], "", 0)?, r#""role":"primary""#);
    assert_eq!(role_metric(&cluster)?, 0.0);
    questions.iter().try_for_each(|it| say(&mut client, it).map(|reply| check_says(&reply, "never issued")))?;
    for request in WRITES {
        check_says(&say(&mut import, request)?, "READONLY this cluster has been promoted");
        let reply = say(&mut client, request)?;
        assert!(!reply.contains("READONLY"), "{request}: {reply}");
    }
    Ok(())
}

#[test]
fn receipts_and_feeds_show_the_reign_and_outlast_a_second_promotion_and_a_restart() -> Result<()> {
    let cluster = standby(Options { shards: 1, feed: edkv_cluster::Feed { keep: 1 << 20 }, ..single() })?;
    let mut router = Router::new(&cluster);
    let mut feed_name = || {
        let located = wait_for("the feed", || {
            Some(router.call(&["ED.FEED", "fare"])?).filter(|it| it.as_array().is_some()).context("it is starting")
        })?;
        anyhow::Ok(located.as_array().and_then(|it| it[0].as_str()).context("it has no name")?.to_owned())
    };
    let old_feed = feed_name()?;
    let report: serde_json::Value = serde_json::from_str(&edkv(&cluster, &["promote", "--json"], "", 0)?)?;
    let reign = report["role_id"].as_str().context("it names no reign")?;
    check_says(&feed_name()?, reign);
    check_says(&say(&mut cluster.node("a0").connect()?, &format!("XREAD STREAMS {old_feed} 0"))?, "STALE");

    let paid = receipt(&router.call(&["ED.SET", "fare", "paid"])?)?;
    check_says(&paid, reign);
    promote(&cluster)?;
    cluster.node("a0").restart()?;
    assert_eq!(router.call(&["ED.FATE", "fare", &paid])?.as_str(), Some("DURABLE"));
    Ok(())
}

#[test]
fn only_an_empty_cluster_of_the_fourth_version_becomes_a_standby() -> Result<()> {
    let ((source, _), cluster) = (with_records(single())?, Cluster::start_uninitialized(single())?);
    let last = ["import", "--replace", "--delete", "--from", &address(&source, "a0")];
    assert!(cluster.init(&["--standby", "--cluster-version=3"]).is_err());
    cluster.init(&["--cluster-version=3"])?;
    assert!(cluster.init(&["--standby"]).is_err());
    for command in [&["follow"][..], &last] {
        check_says(&edkv(&cluster, command, "", 1)?, "edkv upgrade finalize");
    }
    promote(&cluster)?;
    edkv(&cluster, &["upgrade", "finalize"], "", 0)?;
    check_says(&edkv(&cluster, &last, "", 1)?, "need a standby");
    assert_eq!(key_count(&cluster)?, 0);

    let mut client = cluster.node("a0").connect()?;
    assert_eq!(say(&mut client, "SET trial 1")?, "OK");
    check_says(&edkv(&cluster, &["follow"], "", 1)?, "only an empty cluster");
    assert_eq!(say(&mut client, "DEL trial; MULTI; SET fare paid")?, "QUEUED");
    edkv(&cluster, &["follow"], "", 0)?;
    check_says(&say(&mut client, "EXEC")?, "READONLY");
    let link = link_of(&cluster)?;
    edkv(&cluster, &last, "", 0)?;
    edkv(&cluster, &["follow"], "", 0)?;
    assert_eq!((link_of(&cluster)?, key_count(&cluster)?), (link, 200));
    Ok(())
}

/// Takes the first step of a command, which then dies.
fn stop(cluster: &Cluster) -> Result<()> {
    let seen = cluster.node("a0").placement()?.version;
    cluster.admin(&AdminOp::Role(RoleChange { role: Role::Stopped, id: RoleId::from_entropy(7), seen }))?;
    wait_until("the stop", || Ok(role_metric(cluster)? == 2.0))
}

#[test]
fn a_write_that_comes_just_before_the_stop_keeps_a_cluster_from_becoming_a_standby() -> Result<()> {
    let (cluster, records) = with_records(single())?;
    stop(&cluster)?;
    check_says(&edkv(&cluster, &["follow"], "", 1)?, "only an empty cluster");
    let source = start(single())?;
    check_says(&edkv(&cluster, &["import", "--from", &address(&source, "a0")], "", 1)?, "is stopped");
    check_says(&edkv(&cluster, &["status"], "", 6)?, "edkv promote");
    promote(&cluster)?;
    Router::new(&cluster).check(&records)
}

#[test]
fn a_promotion_waits_for_every_shard_and_is_finished_by_the_next_run_whatever_has_crashed() -> Result<()> {
    let cluster = standby(small())?;
    stop(&cluster)?;
    ["b0", "c0"].iter().for_each(|id| cluster.node(id).kill());
    assert!(!cluster.tool(&["promote", "--timeout=1s"])?.output()?.status.success());
    ["b0", "c0"].iter().try_for_each(|id| cluster.node(id).start())?;
    for _ in 0..2 {
        let _killed = Process(cluster.tool(&["promote"])?.stdout(Stdio::null()).spawn()?);
        cluster.node("a0").restart()?;
    }
    promote(&cluster)?;
    cluster.kill_all();
    ["b0", "c0"].iter().try_for_each(|id| cluster.node(id).start())?;
    Router::new(&cluster).save(&Records::small(0..100))
}

#[test]
fn a_child_has_its_parents_role_and_a_sync_crosses_a_split_in_a_reign() -> Result<()> {
    let ((source, records), cluster) = (with_records(single())?, standby(Options { shards: 1, ..single() })?);
    edkv(&cluster, &["split", "--to", "2"], "", 0)?;
    let mut client = cluster.node("a0").connect()?;
    for (key, _) in records.pairs() {
        check_says(&say(&mut client, &format!("SET {key} own"))?, "READONLY this cluster is a standby");
    }
    edkv(&cluster, &["import", "--replace", "--delete", "--from", &address(&source, "a0")], "", 0)?;
    promote(&cluster)?;
    let mut write = |(key, value): (String, String)| Ok((receipt(&client.call(&["ED.SET", &key, &value])?)?, key));
    let written = records.pairs().map(&mut write).collect::<Result<Vec<_>>>()?;
    edkv(&cluster, &["split", "--to", "4"], "", 0)?;
    for (from, key) in written {
        assert_eq!(client.call(&["ED.FATE", &key, &from])?.as_str(), Some("DURABLE"));
        let next = receipt(&client.call(&["ED.SYNC", &key, &from])?)?;
        receipt(&client.call(&["ED.SYNC", &key, &next])?)?;
        assert_eq!(client.call(&["SET", &key, "own"])?, ok());
    }
    Ok(())
}

/// A shard serves nobody until it has logged its role, so nobody could make room for that.
#[test]
fn a_standby_with_a_full_disk_is_promoted() -> Result<()> {
    let cluster = standby(single())?;
    let node = cluster.node("a0");
    say(&mut as_import(&cluster)?, "SET fare paid")?;
    node.take_free_space(1 << 40)?;
    wait_until("the disk to be full", || Ok(node.status()?.disk.is_full))?;
    edkv(&cluster, &["promote", "--timeout=20s"], "", 0)?;
    assert_eq!(say(&mut node.connect()?, "DEL fare")?, "1");
    Ok(())
}

/// Leaves only `c0`, and recovers the cluster from it.
fn recover_from_c0(cluster: &Cluster) -> Result<String> {
    for node in ["a0", "b0"].map(|id| cluster.node(id)) {
        node.kill();
        node.wipe_disk().and_then(|()| node.delete_marker()).and_then(|()| node.start())?;
    }
    wait_for("a recovery", || edkv(cluster, &["recover", "--yes", "--timeout=60s"], "", 0))
}

#[test]
fn a_recovery_from_a_replica_that_missed_the_promotion_revives_no_standby() -> Result<()> {
    let ((source, records), cluster) = (with_records(single())?, standby(Options { shards: 1, ..led_by_a0() })?);
    let (last, link) = (["import", "--replace", "--delete", "--from", &address(&source, "a0")], link_of(&cluster)?);
    edkv(&cluster, &last, "", 0)?;
    cluster.wait_ready().and_then(|()| cluster.node("c0").stop())?;
    promote(&cluster)?;
    ["a0", "b0"].iter().for_each(|id| cluster.node(id).kill());
    cluster.node("c0").start()?;
    check_says(&recover_from_c0(&cluster)?, "edkv promote");

    cluster.wait_ready()?;
    let mut router = Router::new(&cluster);
    let stale = connect_as(cluster.wait_for_leader(0)?, &link)?.call(&["DEL", "record:0"])?;
    for reply in [stale, router.call(&["SET", "fare", "paid"])?] {
        check_says(&format!("{reply:?}"), "READONLY this shard is stopped");
    }
    check_says(&edkv(&cluster, &last, "", 1)?, "is stopped");
    // `c0` would be just the same if it had missed an import, and no promotion.
    check_says(&edkv(&cluster, &["promote", "--timeout=60s"], "", 1)?, "may have erased what an import had copied");
    edkv(&cluster, &["promote", "--force", "--timeout=60s"], "", 0)?;
    receipt(&router.call(&["ED.SET", "fare", "paid", "DURABLE"])?)?;
    edkv(&cluster, &last, "", 1)?;
    assert_eq!(router.call(&["GET", "fare"])?, bulk("paid"));
    router.check(&records)
}

#[test]
fn a_recovery_in_a_reign_disowns_receipts_and_one_of_a_standby_lets_the_import_go_on_when_told() -> Result<()> {
    let ((source, records), cluster) = (with_records(single())?, standby(Options { shards: 1, ..led_by_a0() })?);
    let last = ["import", "--replace", "--delete", "--from", &address(&source, "a0")];
    edkv(&cluster, &[&last[..], &["--match=record:1*"]].concat(), "", 0)?;
    recover_from_c0(&cluster)?;
    edkv(&cluster, &["follow", "--timeout=60s"], "", 0)?;
    cluster.wait_ready()?;
    edkv(&cluster, &last, "", 0)?;
    promote(&cluster)?;

    let paid = receipt(&Router::new(&cluster).call(&["ED.SET", "fare", "paid", "DURABLE"])?)?;
    recover_from_c0(&cluster)?;
    promote(&cluster)?;
    let mut router = Router::new(&cluster);
    let fate = router.call(&["ED.FATE", "fare", &paid])?;
    assert!(matches!(fate, Reply::Error(_)) && format!("{fate:?}").contains("never issued"), "{fate:?}");
    router.check(&records)
}

#[test]
fn a_standby_is_the_source_of_an_import() -> Result<()> {
    let (source, cluster) = (standby(single())?, start(single())?);
    say(&mut as_import(&source)?, "SET fare paid; HSET trip state done")?;
    edkv(&cluster, &["import", "--only-missing", "--from", &address(&source, "a0")], "", 0)?;
    assert_eq!(key_count(&cluster)?, 2);
    Ok(())
}

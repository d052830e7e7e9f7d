//! `edkv split`, and what receipts, feeds, scans and backups from before a split mean afterwards.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use edkv_client::{Client, Error, Event, Feed, FeedPosition, Put, ShardCopy};
use edkv_lab::{Cluster, Options};
use edkv_wire::resp::Reply;
use edkv_wire::{ErrorReply, FeedSplit, key_in};

use crate::backups::backup_and_inspect::edkv;
use crate::clients::feed_reader::with_feed;
use crate::clients::rust::connect;
use crate::support::{Router, bulk, led_by_a0, losing, ok, receipt, single, small, start, unhurried, wait_until};

const DURABLE: Put = Put { ttl: None, durable: true };

fn one_shard(options: Options) -> Result<Cluster> {
    start(Options { shards: 1, ..with_feed(unhurried(options)) })
}

pub(crate) fn split(cluster: &Cluster, args: &[&str]) -> Result<String> {
    let printed = edkv(cluster, &[&["split"], args].concat(), "", 0)?;
    cluster.wait_ready().map(|()| printed)
}

/// A key in each quarter of the slots.
pub(crate) fn quarters() -> [String; 4] {
    [0, 1, 2, 3].map(|quarter| key_in(&(quarter * 4096..=quarter * 4096 + 4095)))
}

fn error_of(reply: Reply) -> Result<ErrorReply> {
    let Reply::Error(error) = reply else { bail!("{reply:?} is no error") };
    Ok(error)
}

async fn put_all(client: &Client, version: &str) -> Result<()> {
    for put in Vec::from_iter((0..200).map(|number| client.put_with(format!("key:{number}"), version, DURABLE))) {
        put.await?;
    }
    Ok(())
}

async fn check_all(client: &Client, version: &str) -> Result<()> {
    for number in 0..200 {
        assert_eq!(client.get(format!("key:{number}")).await?.value.as_deref(), Some(version.as_bytes()));
    }
    Ok(())
}

#[test]
fn bad_input_changes_nothing_and_a_repeated_goal_splits_no_more() -> Result<()> {
    let cluster = start(single())?;
    for args in [&["6"][..], &["--to", "5"], &["--to", "16385"], &["0", "--to", "8"], &[]] {
        edkv(&cluster, &[&["split"], args].concat(), "", 2)?;
    }
    assert_eq!(cluster.current_placement()?.shards.len(), 6);
    for _ in 0..2 {
        assert!(split(&cluster, &["--isolate", "{nyc}"])?.contains("is alone in shard 7. The cluster has 8 shards."));
    }
    assert!(edkv(&cluster, &["split", "7"], "", 2)?.contains("only one slot"));
    Ok(())
}

#[tokio::test]
async fn a_client_follows_splits_and_a_new_home_and_the_keys_outlast_a_crash() -> Result<()> {
    let cluster = one_shard(led_by_a0())?;
    let (client, idle) = (connect(&cluster).await?, connect(&cluster).await?);
    put_all(&client, "old").await?;
    let early = client.mark("any").await?.receipt;
    split(&cluster, &["--to", "4"])?;
    split(&cluster, &["--isolate", "{nyc}"])?;
    edkv(&cluster, &["home", "--key", "{nyc}", "b"], "", 0)?;
    check_all(&client, "old").await?;
    put_all(&client, "new").await?;
    let city = client.put("{nyc}:fare", "12").await?.receipt;
    assert_eq!((city.shard, &*cluster.current_placement()?.shards[5].home_zone), (5, "b"));

    let scope = idle.scope();
    let late = client.mark(client.key_for_shard(0).unwrap()).await?.receipt;
    assert!(late.shard == early.shard && late.epoch > early.epoch);
    [early, late, city].into_iter().for_each(|receipt| scope.adopt(receipt));
    scope.sync().await?;
    cluster.kill_all();
    cluster.nodes().iter().try_for_each(|node| node.start())?;
    cluster.wait_ready()?;
    check_all(&client, "new").await
}

/// `a0` loses a put of a grandchild, which is the only shard that it still leads.
#[tokio::test]
async fn a_sync_from_before_a_split_reports_each_loss_in_any_descendant() -> Result<()> {
    let cluster = one_shard(losing())?;
    let (client, stale, key) = (connect(&cluster).await?, connect(&cluster).await?, &quarters()[3]);
    let mark = client.mark("any").await?.receipt;
    split(&cluster, &["--to", "4"])?;
    let everything = stale.scope();
    everything.mark_all().await?;
    edkv(&cluster, &["home", "--shards", "0-2", "b"], "", 0)?;
    let mut from = client.sync(mark).await?.receipt;
    for _ in 0..2 {
        let mut writer = cluster.node("a0").connect()?;
        receipt(&writer.call(&["ED.SYNC", key, &from.to_string()])?)?;
        cluster.change_network(|network| network.isolate(&["a0"]));
        assert_eq!(writer.call(&["SET", key, "doomed"])?, ok());
        cluster.node("a0").kill();
        cluster.wait_for_leader(3)?;

        let Err(Error::Lost(lost)) = client.sync(from).await else { bail!("the sync has missed the loss") };
        from = client.sync(lost.losses[0].resume).await?.receipt;
        assert!(matches!(everything.sync().await, Err(Error::Lost(_))));
        cluster.heal();
        cluster.node("a0").start()?;
        cluster.wait_ready()?;
    }
    Ok(())
}

#[test]
fn a_receipt_is_valid_with_the_keys_that_its_shard_had_then() -> Result<()> {
    let cluster = one_shard(single())?;
    let (mut node, [low, .., high]) = (cluster.node("a0").connect()?, quarters());
    let before = receipt(&node.call(&["ED.SET", &low, "1"])?)?;
    split(&cluster, &["0"])?;
    let [of_low, of_high] = [&low, &high].map(|key| receipt(&node.call(&["ED.SET", key, "2"])?));
    for (key, of_other) in [(&low, of_high?), (&high, of_low?)] {
        receipt(&node.call(&["ED.SYNC", key, &before, "TIMEOUT", "60000"])?)?;
        assert_eq!(node.call(&["ED.FATE", key, &before])?.as_str(), Some("DURABLE"));
        assert_eq!(error_of(node.call(&["ED.SYNC", key, &of_other, "TIMEOUT", "60000"])?)?.code(), "ERR");
    }
    Ok(())
}

#[test]
fn scans_watches_and_blocked_pops_that_cross_a_split_miss_nothing() -> Result<()> {
    let cluster = one_shard(single())?;
    let [mut node, mut watcher, mut popper] = [(); 3].map(|()| cluster.node("a0").connect().unwrap());
    let high = &quarters()[3];
    (0..500).try_for_each(|number| node.call(&["SET", &format!("key:{number}"), "v"]).map(drop))?;
    let cursor = |reply: Reply| Some(reply.as_array()?[0].as_str()?.to_owned());
    let of_node = cursor(node.call(&["SCAN", "0"])?).context("a cursor")?;
    let of_shard = cursor(node.call(&["ED.SCAN", high, "0"])?).context("a cursor")?;
    assert_eq!(watcher.call(&["WATCH", high])?, ok());
    popper.send_raw(format!("BLPOP {high} 0\r\n").as_bytes())?;
    wait_until("the pop to block", || {
        Ok(node.call(&["INFO", "clients"])?.as_str().is_some_and(|it| it.contains("blocked_clients:1")))
    })?;
    split(&cluster, &["0"])?;

    assert_eq!(error_of(node.call(&["SCAN", &of_node])?)?.code(), "ERR");
    assert_eq!(error_of(node.call(&["ED.SCAN", high, &of_shard, "SLOTS", "8192-16383"])?)?.code(), "SPLIT");
    assert_eq!(node.call(&["DBSIZE"])?, Reply::Int(500));
    assert_eq!(node.call(&["RPUSH", high, "job"])?, Reply::Int(1));
    assert_eq!(popper.receive()?, Reply::Array(vec![bulk(high), bulk("job")]));
    watcher
        .call(&["MULTI"])
        .and_then(|_| watcher.call(&["SET", high, "unchecked"]))
        .and_then(|_| watcher.call(&["EXEC"]))?;
    assert_eq!(node.call(&["GET", high])?, Reply::Nil);
    assert_eq!((node.call(&["FLUSHALL"])?, node.call(&["DBSIZE"])?), (ok(), Reply::Int(0)));
    Ok(())
}

#[test]
fn an_old_stream_has_both_halves_changes_up_to_the_split_and_then_names_its_successors() -> Result<()> {
    let cluster = one_shard(single())?;
    let (mut node, [low, .., high]) = (cluster.node("a0").connect()?, quarters());
    let stream = node.call(&["ED.FEED", "0"])?.as_array().and_then(|it| it[0].as_str()).context("a name")?.to_owned();
    for value in ["before", "after"] {
        [&low, &high].into_iter().try_for_each(|key| node.call(&["ED.SET", key, value, "DURABLE"]).map(drop))?;
        split(&cluster, &["--to", "2"])?;
    }
    let entries = |reply: Reply| Some(reply.as_array()?[0].as_array()?[1].as_array()?.to_vec());
    let old = entries(node.call(&["XREAD", "STREAMS", &stream, "0-0"])?).context("changes")?;
    assert_eq!(old.len(), 2);
    for id in [old[1].as_array().and_then(|it| it[0].as_str()).context("an id")?, "$"] {
        let end = error_of(node.call(&["XREAD", "STREAMS", &stream, id])?)?;
        let FeedSplit { id, halves } = FeedSplit::parse(&end.to_string()).context(end)?;
        for (half, key) in halves.iter().zip([&low, &high]) {
            let new = entries(node.call(&["XREAD", "STREAMS", &half.stream, &id.to_string()])?).context("changes")?;
            let fields = ["op", "set", "key", key, "value", "after"].map(bulk);
            assert!(matches!(&new[..], [Reply::Array(it)] if it[1].as_array() == Some(&fields)), "{new:?}");
            assert_eq!(error_of(node.call(&["XREAD", "STREAMS", &half.stream, "0-0"])?)?.code(), "STALE");
        }
    }
    Ok(())
}

/// Reads until the copies have `version` of every key. Returns how many changes and snapshots that took.
async fn follow_to(feed: &mut Feed, version: &str) -> Result<(usize, usize)> {
    let (mut copies, mut counts) = (BTreeMap::<u32, ShardCopy>::new(), (0, 0));
    let wanted = edkv_client::Value::String(version.into());
    while copies.values().flat_map(|it| it.records.values()).filter(|it| it.value == wanted).count() < 200 {
        match tokio::time::timeout(edkv_lab::PATIENCE, feed.next()).await?? {
            Event::Changes { shard, changes } => {
                counts.0 += changes.len();
                changes.into_iter().for_each(|change| copies.entry(shard).or_default().apply(change));
            }
            Event::Snapshot { shard, keys } => {
                counts.1 += 1;
                copies.insert(shard, keys);
            }
            Event::Split { shard, child, slots } => {
                let keys = copies.entry(shard).or_default().split_off(&slots);
                copies.insert(child, keys);
            }
        }
    }
    assert_eq!(copies.values().map(|it| it.records.len()).sum::<usize>(), 200);
    Ok(counts)
}

#[tokio::test]
async fn a_feed_has_each_change_once_whether_it_or_its_map_is_older_than_the_splits() -> Result<()> {
    let cluster = one_shard(small())?;
    let (client, stale) = (connect(&cluster).await?, connect(&cluster).await?);
    let beginning = client.feed_end().await?;
    let mut running = client.feed(beginning.clone());
    for (version, shards) in [("1", "2"), ("2", "5"), ("3", "5")] {
        put_all(&client, version).await?;
        split(&cluster, &["--to", shards])?;
    }
    assert_eq!(follow_to(&mut running, "3").await?, (600, 0));
    assert_eq!(follow_to(&mut connect(&cluster).await?.feed(beginning), "3").await?, (600, 0));
    assert_eq!(follow_to(&mut stale.feed(FeedPosition::default()), "3").await?, (0, 5));
    assert!(stale.feed_end().await?.id(4).is_some());
    Ok(())
}

#[tokio::test]
async fn a_backup_of_a_split_cluster_restores_and_overwrites_no_shard_that_serves_or_has_other_slots() -> Result<()> {
    let cluster = one_shard(small())?;
    put_all(&connect(&cluster).await?, "saved").await?;
    edkv(&cluster, &["backup", "before"], "", 0)?;
    split(&cluster, &["--to", "3"])?;
    assert!(edkv(&cluster, &["backup", "after"], "", 0)?.contains("Saved 3 shards"));
    edkv(&cluster, &["recover", "--shards", "0", "--from", "before", "--yes"], "", 1)?;

    let restored = Cluster::start_uninitialized(Options { shards: 3, ..small() })?;
    let backup = cluster.dir().join("after").display().to_string();
    restored.init(&["--from", &backup])?;
    restored.wait_ready()?;
    check_all(&connect(&restored).await?, "saved").await?;
    let refusal = edkv(&restored, &["recover", "--shards", "1", "--from", &backup, "--yes"], "", 1)?;
    assert!(refusal.contains("has other slots"), "{refusal}");
    Ok(())
}

#[tokio::test]
async fn an_export_restores_a_child_that_the_saved_placement_lacks() -> Result<()> {
    let cluster = one_shard(small())?;
    put_all(&connect(&cluster).await?, "saved").await?;
    cluster.admin(&edkv_cluster::AdminOp::Pace(3))?;
    let data = cluster.node("a0").data_dir();
    let before = edkv_lab::wait_for("the placement to be saved", || Ok(std::fs::read(data.join("cluster_meta"))?))?;
    split(&cluster, &["0"])?;
    cluster.kill_all();
    std::fs::write(data.join("cluster_meta"), before)?;

    let export = cluster.dir().join("export").display().to_string();
    edkv(&cluster, &["inspect", &data.display().to_string(), "--export", &export], "", 0)?;
    let restored = Cluster::start_uninitialized(small())?;
    restored.init(&["--from", &export])?;
    restored.wait_ready()?;
    check_all(&connect(&restored).await?, "saved").await
}

#[test]
fn a_shard_splits_beside_a_disk_whose_flushes_take_a_fifth_of_a_lease() {
    split_beside_a_slow_disk(400, "--wait=80s").unwrap();
}

#[test]
fn a_shard_splits_within_the_default_wait_although_each_flush_of_one_disk_takes_nearly_half_a_lease() {
    split_beside_a_slow_disk(950, "--wait=1m").unwrap();
}

#[test]
#[should_panic(expected = "known issue: the split does not begin")]
fn a_shard_splits_beside_a_disk_whose_flushes_take_under_half_a_lease() {
    split_beside_a_slow_disk(950, "--wait=6s").expect("known issue: the split does not begin");
}

/// Splits a shard under puts, with a lease of 2 s.
fn split_beside_a_slow_disk(flush_ms: u64, wait: &str) -> Result<String> {
    let mut options = led_by_a0();
    options.timing.lease = Duration::from_secs(2);
    let (shards, cluster) = (options.shards, start(options).unwrap());
    cluster.node("c0").set_flushes(edkv_lab::Flushes::Slow(Duration::from_millis(flush_ms))).unwrap();
    let (mut router, key) = (Router::new(&cluster), edkv_wire::key_for_shard(0, shards));
    router.call(&["SET", &key, "first"]).unwrap();
    std::thread::scope(|scope| {
        let splitting = scope.spawn(|| edkv(&cluster, &["split", "0", wait], "", 0));
        for value in (0..).take_while(|_| !splitting.is_finished()) {
            router.call(&["SET", &key, &value.to_string()]).unwrap();
            std::thread::sleep(Duration::from_millis(1));
        }
        splitting.join().unwrap()
    })
}

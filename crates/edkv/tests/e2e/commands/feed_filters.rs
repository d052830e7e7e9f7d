//! A feed of a few keys: `PREFIX`, `ED.FOLLOW`, `feed_keys` and `edkv feed`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use edkv_client::{Client, Event, Feed, FeedFilter, FeedId, FeedPosition, Put, Reply, ShardCopy, WriteCommands};
use edkv_cluster::AdminOp;
use edkv_lab::{Cluster, Connection, Node, Options, PATIENCE, wait_for, wait_until};

use crate::backups::backup_and_inspect::edkv;
use crate::clients::feed_reader::{
    changes_until_now, churn, crash_with_a_loss, of_lists_sets_and_streams, wait_for_entries, with_feed,
};
use crate::clients::rust::connect;
use crate::security::users::say;
use crate::support::{address, losing, single, small, start};

const DURABLE: Put = Put { ttl: None, durable: true };

/// One node, which leads 40 shards that each keep little.
async fn one_node() -> Result<(Cluster, Client)> {
    let cluster = start(Options { shards: 40, feed: edkv_cluster::Feed { keep: 64 << 10 }, ..single() })?;
    let options = edkv_client::Options { timeout: PATIENCE, reply_timeout: PATIENCE, ..Default::default() };
    let client = Client::connect_with([address(&cluster, "a0")], options).await?;
    client.feed_end().await?;
    Ok((cluster, client))
}

/// The events until the feed has reached `end`, each with its shard's id after it.
async fn events_until(feed: &mut Feed, shards: u32, end: &FeedPosition) -> Result<Vec<(Event, FeedId)>> {
    let deadline = Instant::now() + PATIENCE;
    let is_behind = |feed: &Feed| (0..shards).any(|shard| feed.position().id(shard) < end.id(shard));
    let events = events_while(feed, |feed| is_behind(feed) && Instant::now() < deadline).await?;
    ensure!(!is_behind(feed), "the feed is stuck at {}", feed.position());
    Ok(events)
}

async fn events_while(feed: &mut Feed, goes_on: impl Fn(&Feed) -> bool) -> Result<Vec<(Event, FeedId)>> {
    let mut events = Vec::new();
    while goes_on(feed) {
        let Ok(event) = tokio::time::timeout(Duration::from_millis(20), feed.next()).await else { continue };
        let event @ (Event::Changes { shard, .. } | Event::Snapshot { shard, .. } | Event::Split { shard, .. }) =
            event?;
        events.push((event, feed.position().id(shard).context("a place")?));
    }
    Ok(events)
}

#[tokio::test]
async fn a_copy_of_a_few_keys_is_exact_after_every_event_through_renames_a_crash_and_a_pause() -> Result<()> {
    const PREFIXES: [&str; 5] = ["{0}1", "{0}2", "{1}", "{2}3", "{3}1"];
    let cluster = start(with_feed(losing()))?;
    let (client, is_over) = (connect(&cluster).await?, Arc::new(AtomicBool::new(false)));
    let (beginning, done) = (client.feed_end().await?, is_over.clone());
    let faults = thread::spawn(move || {
        let faults = || {
            wait_for_entries(&cluster, "a0", 5000)?;
            crash_with_a_loss(&cluster, 100)?;
            cluster.heal();
            cluster.node("a0").start()?;
            cluster.wait_ready()?;
            wait_for_entries(&cluster, "a0", 3000)?;
            cluster.node("a0").pause();
            wait_for_entries(&cluster, "b0", 3000)?;
            cluster.node("a0").resume();
            cluster.wait_ready()
        };
        let result = faults();
        done.store(true, Relaxed);
        result.map(|()| cluster)
    });
    let mut feed = client.feed_with(FeedFilter::prefixes(PREFIXES), FeedPosition::default());
    let follow = events_while(&mut feed, |_| !is_over.load(Relaxed));
    let ((), mut events) = tokio::try_join!(churn(&client, of_lists_sets_and_streams, &is_over), follow)?;
    let _cluster = faults.join().expect("it does not panic")?;
    events.extend(events_until(&mut feed, 2, &client.feed_end().await?).await?);

    let snapshots = events.iter().filter(|(event, _)| matches!(event, Event::Snapshot { .. })).count();
    println!("{snapshots} snapshots in {} events", events.len());
    assert!(snapshots > 2 && events.len() > snapshots);
    let whole_feed = changes_until_now(&client, beginning).await?.into_iter();
    let with_copies = |(shard, changes): (u32, Vec<_>)| (shard, (changes.into_iter().peekable(), Default::default()));
    let mut shards: BTreeMap<_, (_, [ShardCopy; 2])> = whole_feed.map(with_copies).collect();
    for (event, id) in events {
        let (Event::Changes { shard, .. } | Event::Snapshot { shard, .. } | Event::Split { shard, .. }) = event;
        let (all_changes, [whole, copy]) = shards.get_mut(&shard).context("a shard")?;
        std::iter::from_fn(|| all_changes.next_if(|change| change.id <= id)).for_each(|change| whole.apply(change));
        match event {
            Event::Snapshot { keys, .. } => *copy = keys,
            Event::Split { .. } => unreachable!("no shard was split"),
            Event::Changes { changes, .. } => changes.into_iter().for_each(|change| copy.apply(change)),
        }
        let followed = whole.records.iter().filter(|(key, _)| PREFIXES.iter().any(|it| key.starts_with(it.as_bytes())));
        assert!(followed.eq(&copy.records), "the copy of shard {shard} at {id}");
    }
    Ok(())
}

#[tokio::test]
async fn a_quiet_reader_of_every_shard_keeps_up_on_one_connection() -> Result<()> {
    let (cluster, client) = one_node().await?;
    let mut feed = client.feed_with(FeedFilter::prefixes(["trip:"]), client.feed_end().await?);
    // Four times what the shard keeps.
    for _ in 0..8 {
        client.put_with("driver:{7}", [0; 32 << 10], DURABLE).await?;
        assert_eq!(events_until(&mut feed, 40, &client.feed_end().await?).await?, []);
    }
    let clients = say(&mut cluster.node("a0").connect()?, "CLIENT LIST")?;
    assert_eq!(clients.matches("cmd=ed.follow").count(), 1, "{clients}");

    client.put_with("trip:{7}", "12 km\n", DURABLE).await?;
    let printed = edkv(
        &cluster,
        &["feed", "trip:", "--count=1", "--timeout=60s", "--from", &feed.position().to_string()],
        "",
        0,
    )?;
    assert!(printed.contains(r#" op=set key=trip:{7} value="12 km\n""#) && !printed.contains("snapshot"), "{printed}");
    let printed = edkv(&cluster, &["feed", "trip:", "--count=41", "--timeout=60s", "--snapshot", "--json"], "", 0)?;
    assert!(printed.contains(r#""value":"12 km\n""#) && !printed.contains("driver"), "{printed}");
    Ok(())
}

#[tokio::test]
async fn a_change_of_feed_keys_stops_only_the_readers_that_it_concerns() -> Result<()> {
    let (cluster, client) = one_node().await?;
    let mut node = cluster.node("a0").connect()?;
    say(&mut node, "SET driver:{7} here; ED.SET trip:{7} begun DURABLE")?;
    let place = say(&mut node, "ED.FEED 7")?.trim_matches(['[', ']']).to_owned();
    let mut of_all_keys = client.feed_of([client.shard_of("7")], client.feed_end().await?);
    cluster.admin(&AdminOp::Set { name: "feed_keys".into(), value: "trip:* fare:*".into() })?;
    let stale = of_all_keys.next().await?;
    assert!(matches!(&stale, Event::Snapshot { keys, .. } if keys.records.keys().eq([b"trip:{7}"])), "{stale:?}");

    client.put_with("trip:{7}", "done", DURABLE).await?;
    for _ in 0..8 {
        client.put_with("driver:{7}", [0; 32 << 10], DURABLE).await?;
    }
    for command in ["XREAD", "ED.FOLLOW"] {
        for (options, expected) in [
            ("", "STALE feed_keys has changed"),
            ("PREFIX trip: PREFIX driver:", "ERR the feed does not keep"),
            ("BLOCK 0 PREFIX trip:", "[op set key trip:{7} value done]]]]]"),
        ] {
            let reply = say(&mut node, &format!("{command} {options} STREAMS {place}").replace("  ", " "))?;
            assert!(reply.contains(expected), "{command} {options}: {reply}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_blocked_read_tells_of_what_it_has_skipped_and_bad_input_changes_nothing() -> Result<()> {
    let (cluster, client) = one_node().await?;
    let mut node = cluster.node("a0").connect()?;
    let place = say(&mut node, "ED.FEED 7")?.trim_matches(['[', ']']).to_owned();
    let (name, id) = place.split_once(' ').context("a place")?;
    assert!(say(&mut node, "ED.FOLLOW")?.starts_with("ERR this connection follows no stream"));
    assert_eq!(node.call(&["ED.FOLLOW", "BLOCK", "1", "PREFIX", "streams", "STREAMS", name, id])?, Reply::Nil);
    let (twice, many) =
        (format!("STREAMS {name} {name} 0 0"), format!("{}STREAMS {place}", "PREFIX a ".repeat(10_001)));
    for options in ["STREAMS", "STREAMS a", "STREAMS a $", "PREFIX a", "BLOCK -1", "COUNT", &twice, &many] {
        assert!(say(&mut node, &format!("ED.FOLLOW {options}"))?.starts_with("ERR"), "{options}");
    }
    client.put_with("driver:{7}", "here", DURABLE).await?;
    for read in ["ED.FOLLOW BLOCK 0", &format!("XREAD BLOCK 0 PREFIX streams STREAMS {place}")] {
        let reply = say(&mut node, read)?;
        assert!(reply.ends_with("[op skip]]]]]") && !reply.contains("driver"), "{reply}");
    }
    // A wait without end must not outlast the shorter one that follows it.
    node.send_raw(b"PING\r\nED.FOLLOW BLOCK 0\r\nED.FOLLOW BLOCK 1\r\n")?;
    node.receive()?;
    client.put("streams:{7}", "1").await?;
    assert!(matches!([node.receive()?, node.receive()?], [Reply::Array(_), Reply::Nil]));
    Ok(())
}

#[tokio::test]
async fn heavy_entries_of_several_shards_each_arrive_whole_on_one_connection() -> Result<()> {
    let (_cluster, client) = one_node().await?;
    let beginning = client.feed_end().await?;
    // A shard has room for only one such entry.
    for tag in (0..5).filter_map(|shard| client.key_for_shard(shard)) {
        client
            .zadd(format!("trip:{{{tag}}}"), (0..6000).map(|member| (member.to_string(), 1.0)), Put::default())
            .await?;
        client.put_with(tag, "hidden", DURABLE).await?;
    }
    let mut feed = client.feed_with(FeedFilter::prefixes(["trip:"]), beginning);
    let events = events_until(&mut feed, 40, &client.feed_end().await?).await?;
    let is_whole = |event: &Event| matches!(event, Event::Changes { changes, .. } if changes.len() == 6000);
    assert_eq!(Vec::from_iter(events.iter().map(|(event, _)| is_whole(event))), [true; 5]);
    Ok(())
}

/// The requests wait in the sockets, so the resumed node may read them before it has noticed anything else.
#[test]
fn a_paused_leader_tells_no_consumer_that_it_has_caught_up() -> Result<()> {
    let cluster = start(with_feed(small()))?;
    for _ in 0..3 {
        let (old, mut consumers) = wait_for("consumers that have caught up", || {
            let node = cluster.wait_for_leader(0)?;
            Ok((node, (0..20).map(|_| caught_up_on(node)).collect::<Result<Vec<_>>>()?))
        })?;
        old.pause();
        wait_until("a durable put on the next leader", || {
            let mut others = cluster.nodes().iter().filter(|node| node.id() != old.id());
            let put = |node: &Node| say(&mut node.connect()?, "ED.SET trip:{bar} done DURABLE");
            Ok(others.any(|node| put(node).is_ok_and(|reply| reply.starts_with("[OK"))))
        })?;
        consumers.iter_mut().try_for_each(|consumer| consumer.send(&["ED.FOLLOW"]))?;
        old.resume();
        for consumer in &mut consumers {
            assert_ne!(consumer.receive()?, Reply::Nil);
        }
    }
    Ok(())
}

/// A connection that follows the first shard, and has had all its changes.
fn caught_up_on(node: &Node) -> Result<Connection> {
    let mut connection = node.connect()?;
    let place = say(&mut connection, "ED.FEED bar")?;
    let (name, id) = place.trim_matches(['[', ']']).split_once(' ').context("a place")?;
    ensure!(connection.call(&["ED.FOLLOW", "STREAMS", name, id])? == Reply::Nil);
    Ok(connection)
}

#[tokio::test]
#[should_panic(expected = "known issue: the field's expiry is not printed")]
async fn a_printed_snapshot_has_the_expiries_of_fields() {
    let (cluster, client) = one_node().await.unwrap();
    say(&mut cluster.node("a0").connect().unwrap(), "HSETEX trip:{7} EX 3600 FIELDS 1 offer 12").unwrap();
    client.put_with("driver:{7}", "here", DURABLE).await.unwrap();
    let printed = edkv(&cluster, &["feed", "trip:", "--count=41", "--timeout=60s", "--snapshot"], "", 0).unwrap();
    assert!(printed.contains(" op=hset key=trip:{7} field=offer "), "{printed}");
    assert!(printed.contains(" op=hexpire "), "known issue: the field's expiry is not printed");
}

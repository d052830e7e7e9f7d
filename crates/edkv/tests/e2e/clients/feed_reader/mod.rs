//! The Rust client's feed reader, and the dispatch example, against real nodes that fail under load.

mod closing;
mod coverage;
#[expect(dead_code, reason = "the example's `main` is not called")]
#[path = "../../../../../edkv-client/examples/dispatch.rs"]
mod dispatch;
mod frozen;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Read, Write, copy};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use edkv_client::{
    Change, Client, Edit, Error, Event, FeedId, FeedPosition, Put, ReadCommands, Reply, ShardCopy, Value, WriteCommands,
};
use edkv_lab::{Cluster, Connection, Options};

use crate::clients::rust::connect;
use crate::support::{Router, address, losing, ok, single, small, start, wait_until};

/// Keys with one tag may be renamed and copied to each other.
const TAGS: u32 = 4;
const KEYS_PER_TAG: u32 = 60;

pub(crate) fn with_feed(options: Options) -> Options {
    Options { shards: 2, feed: edkv_cluster::Feed { keep: 256 << 20 }, ..options }
}

pub(crate) fn stream_of(node: &mut Connection, key: &str) -> Result<String> {
    let owner = node.call(&["ED.SLOTS", key])?;
    let Some([_, Reply::Int(first), Reply::Int(last), _]) = owner.as_array() else { anyhow::bail!("{owner:?}") };
    let reply = node.call(&["ED.FEED", key, "SLOTS", &format!("{first}-{last}")])?;
    Ok(reply.as_array().and_then(|it| it[0].as_str()).with_context(|| format!("{reply:?}"))?.to_owned())
}

pub(crate) fn wait_for_entries(cluster: &Cluster, node: &str, count: u64) -> Result<()> {
    let entries = || anyhow::Ok(cluster.node(node).status()?.replicas.iter().map(|it| it.last_index).sum::<u64>());
    let before = entries()?;
    wait_until("more writes", || Ok(entries()? >= before + count))
}

/// Lets `a0` acknowledge `lost` entries that it cannot replicate, and then kills it.
pub(crate) fn crash_with_a_loss(cluster: &Cluster, lost: u64) -> Result<()> {
    cluster.change_network(|network| network.isolate(&["a0"]));
    wait_for_entries(cluster, "a0", lost)?;
    cluster.node("a0").kill();
    Ok(())
}

/// Every change from `position` until each shard has had a put that is made now.
pub(crate) async fn changes_until_now(client: &Client, position: FeedPosition) -> Result<BTreeMap<u32, Vec<Change>>> {
    for shard in 0..client.shard_count() {
        client
            .put_with(client.key_for_shard(shard).context("a shard")?, "end", Put { ttl: None, durable: true })
            .await?;
    }
    let (mut feed, end, mut all) = (client.feed(position), client.feed_end().await?, BTreeMap::<_, Vec<_>>::new());
    while (0..client.shard_count()).any(|shard| feed.position().id(shard) < end.id(shard)) {
        let Event::Changes { shard, changes } = feed.next().await? else { bail!("the feed went stale") };
        all.entry(shard).or_default().extend(changes);
    }
    Ok(all)
}

#[tokio::test]
async fn the_example_matches_and_charges_each_rider_once_through_a_crash() -> Result<()> {
    const RIDERS: usize = 150;
    let cluster = start(with_feed(losing()))?;
    let (client, seed) = (connect(&cluster).await?, address(&cluster, "b0"));
    let beginning = client.feed_end().await?;
    let crash = thread::spawn(move || {
        wait_for_entries(&cluster, "a0", 200)?;
        crash_with_a_loss(&cluster, 5).map(|()| cluster)
    });
    let mut totals = dispatch::run(&seed, "city", RIDERS).await?;
    let _cluster = crash.join().expect("it does not panic")?;

    assert!(totals.redone > 0, "the crash interrupted nothing");
    totals.matched.sort();
    assert_eq!(totals.matched, Vec::from_iter(0..RIDERS));
    totals.charged.sort();
    assert_eq!(totals.charged, Vec::from_iter(BTreeSet::from_iter((0..RIDERS).map(|it| format!("city:fare:{it}")))));

    let mut taken = BTreeSet::new();
    for Change { key, edit, .. } in changes_until_now(&client, beginning).await?.into_values().flatten() {
        match edit {
            Edit::Set { .. } => assert!(taken.insert(key.clone()), "{} was claimed twice", key.escape_ascii()),
            Edit::Del => assert!(taken.remove(&key)),
            _ => {}
        }
    }
    assert!(!taken.iter().any(|key| key.starts_with(b"city:driver")), "a driver was never released");
    Ok(())
}

#[tokio::test]
async fn the_example_charges_a_rider_whose_dispatcher_died_after_the_match() -> Result<()> {
    let cluster = start(with_feed(small()))?;
    connect(&cluster).await?.put("city:rider:0", "city:driver:3 by west").await?;
    let seed = address(&cluster, "b0");
    let totals = tokio::time::timeout(Duration::from_secs(60), dispatch::run(&seed, "city", 1)).await??;
    assert_eq!((totals.matched, totals.charged), (vec![], vec!["city:fare:0".to_owned()]));
    Ok(())
}

fn churned_keys() -> impl Iterator<Item = String> {
    (0..TAGS).flat_map(|tag| (0..KEYS_PER_TAG).map(move |key| format!("{{{tag}}}{key}")))
}

/// Gives a write for each number below 200.
type Writes = fn(u32) -> &'static str;

fn of_hashes_and_sorted_sets(number: u32) -> &'static str {
    match number {
        0 => "RENAME $key $other",
        1 => "COPY $key $other REPLACE",
        2..6 => "SET $key $number",
        6..16 => "DEL $key",
        16..46 => "EXPIRE $key 3600",
        46..50 => "PEXPIRE $key 5",
        50..55 => "PERSIST $key",
        55..60 => "ED.ZADD $key PX 5 $number $element",
        60..90 => "HSET $key $element $number",
        90..130 => "HDEL $key $element",
        130..160 => "ZADD $key $number $element",
        _ => "ZREM $key $element",
    }
}

pub(crate) fn of_lists_sets_and_streams(number: u32) -> &'static str {
    match number {
        0..55 => of_hashes_and_sorted_sets(number),
        55..75 => "RPUSH $key $element $number",
        75..85 => "LINSERT $key BEFORE $element $number",
        85..95 => "LMOVE $key $other RIGHT LEFT",
        95..115 => "LPOP $key 3",
        115..135 => "SADD $key $element",
        135..165 => "SREM $key $element",
        165..185 => "XADD $key * op $number",
        185..195 => "XTRIM $key MAXLEN $element",
        _ => "XGROUP CREATE $key group 0 MKSTREAM",
    }
}

/// Sends random writes to a few keys, which therefore keep changing type, until `is_over`.
pub(crate) async fn churn(client: &Client, writes: Writes, is_over: &AtomicBool) -> Result<()> {
    let mut rng = fastrand::Rng::with_seed(22);
    while !is_over.load(Relaxed) {
        let calls = Vec::from_iter((0..100).map(|_| {
            let (tag, element, number) = (rng.u32(..TAGS), rng.u32(..3).to_string(), rng.u32(..).to_string());
            let [key, other] = [(); 2].map(|()| format!("{{{tag}}}{}", rng.u32(..KEYS_PER_TAG)));
            let line = writes(rng.u32(..200)).replace("$other", &other).replace("$element", &element);
            let line = line.replace("$number", &number).replace("$key", &key);
            let words = Vec::from_iter(line.split(' '));
            client.command(words[0], words[1], &Vec::from_iter(words[2..].iter().map(|word| word.as_bytes())))
        }));
        for call in calls {
            // A wrong type, an unknown outcome and a loss are all part of the load.
            drop(call.await);
        }
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    Ok(())
}

/// Takes snapshots of every shard until `is_over`. Returns each with its shard and its place in the feed.
async fn take_snapshots(client: &Client, is_over: &AtomicBool) -> Result<Vec<(u32, FeedId, ShardCopy)>> {
    let mut snapshots = Vec::new();
    while !is_over.load(Relaxed) {
        for shard in 0..client.shard_count() {
            let mut feed = client.feed_of([shard], FeedPosition::default());
            let Event::Snapshot { keys, .. } = feed.next().await? else { bail!("a feed begins with a snapshot") };
            snapshots.push((shard, feed.position().id(shard).context("a place")?, keys));
        }
    }
    Ok(snapshots)
}

/// Follows the feed until `is_over`, and restarts from the text of its position after every few events.
async fn follow(client: &Client, from: &FeedPosition, is_over: &AtomicBool) -> Result<BTreeMap<u32, Vec<Change>>> {
    let (mut saved, mut seen) = (from.to_string(), BTreeMap::<_, Vec<_>>::new());
    while !is_over.load(Relaxed) {
        let mut feed = client.feed(saved.parse()?);
        for _ in 0..20 {
            // The timeout also shows that a dropped `next` loses nothing.
            if let Ok(event) = tokio::time::timeout(Duration::from_millis(20), feed.next()).await {
                let Event::Changes { shard, changes } = event? else { bail!("the feed went stale") };
                seen.entry(shard).or_default().extend(changes);
            }
        }
        saved = feed.position().to_string();
    }
    Ok(seen)
}

/// Checks `copy` against what plain reads of the churned keys of `shard` find.
async fn assert_equals_shard(client: &Client, shard: u32, copy: &ShardCopy) -> Result<()> {
    for key in churned_keys().filter(|key| client.shard_of(key) == shard) {
        let bytes = |reply: &Reply| reply.as_bytes().unwrap_or_default().to_vec();
        let words = async |name, rest: &[&[u8]]| {
            anyhow::Ok(client.query(name, &key, rest).await?.value.as_array().unwrap_or_default().to_vec())
        };
        let value = match client.query("TYPE", &key, &[]).await?.value.as_str() {
            Some("string") => client.get(&key).await?.value.map(Value::String),
            Some("zset") => Some(Value::SortedSet(client.zrange(&key, 0, -1).await?.value.into_iter().collect())),
            Some("hash") => client
                .query("HGETALL", &key, &[])
                .await?
                .value
                .as_array()
                .map(|words| Value::Hash(words.chunks(2).map(|pair| (bytes(&pair[0]), bytes(&pair[1]))).collect())),
            Some("set") => Some(Value::Set(words("SMEMBERS", &[]).await?.iter().map(bytes).collect())),
            Some("list") => {
                // Only the copy knows the positions.
                let Some(Value::List(list)) = copy.records.get(key.as_bytes()).map(|it| &it.value) else {
                    bail!("{key}")
                };
                assert!(list.values().cloned().eq(words("LRANGE", &[b"0", b"-1"]).await?.iter().map(bytes)), "{key}");
                Some(Value::List(list.clone()))
            }
            Some("stream") => {
                let entry = |entry: &Reply| {
                    let [id, Reply::Array(fields)] = entry.as_array()? else { return None };
                    let id = FeedId::parse(id.as_bytes()?).ok()?;
                    Some(((id.index, id.place), vec![(bytes(&fields[0]), bytes(&fields[1]))]))
                };
                words("XRANGE", &[b"-", b"+"]).await?.iter().map(entry).collect::<Option<_>>().map(Value::Stream)
            }
            _ => None,
        };
        let expires_at = client.query("PEXPIRETIME", &key, &[]).await?.value.as_int();
        let record = value.map(|value| edkv_client::Record { value, expires_at });
        assert_eq!(copy.records.get(key.as_bytes()), record.as_ref(), "{key}");
    }
    Ok(())
}

#[tokio::test]
async fn through_a_crash_and_a_pause_every_snapshot_is_exact_and_every_change_comes_once() -> Result<()> {
    check_snapshots_and_changes(of_hashes_and_sorted_sets).await
}

#[tokio::test]
async fn snapshots_and_changes_of_lists_sets_and_streams_are_exact_through_a_crash_and_a_pause() -> Result<()> {
    check_snapshots_and_changes(of_lists_sets_and_streams).await
}

async fn check_snapshots_and_changes(writes: Writes) -> Result<()> {
    let cluster = start(with_feed(losing()))?;
    let (client, is_over) = (connect(&cluster).await?, Arc::new(AtomicBool::new(false)));
    let (beginning, losses, done) = (client.feed_end().await?, client.scope(), is_over.clone());
    losses.mark_all().await?;
    let faults = thread::spawn(move || {
        let faults = || {
            wait_for_entries(&cluster, "a0", 10_000)?;
            crash_with_a_loss(&cluster, 500)?;
            cluster.heal();
            cluster.node("a0").start()?;
            cluster.wait_ready()?;
            wait_for_entries(&cluster, "a0", 5000)?;
            cluster.node("a0").pause();
            wait_for_entries(&cluster, "b0", 5000)?;
            cluster.node("a0").resume();
            cluster.wait_ready()
        };
        let result = faults();
        done.store(true, Relaxed);
        result.map(|()| cluster)
    });
    let ((), snapshots, seen) = tokio::try_join!(
        churn(&client, writes, &is_over),
        take_snapshots(&client, &is_over),
        follow(&client, &beginning, &is_over)
    )?;
    let _cluster = faults.join().expect("it does not panic")?;
    assert!(matches!(losses.sync().await, Err(Error::Lost(_))), "the crash lost nothing");

    // End every short expiry, so that the shards stay as they are.
    for key in churned_keys() {
        while matches!(client.query("PTTL", &key, &[]).await?.value, Reply::Int(0..1000)) {}
        if let Ok(members) = client.zrange(&key, 0, -1).await
            && !members.value.is_empty()
        {
            client.zadd(&key, members.value, Put::default()).await?;
        }
    }
    for (shard, changes) in changes_until_now(&client, beginning).await? {
        assert!(changes.starts_with(&seen[&shard]), "the reader of shard {shard} missed, repeated or made up a change");
        let (mut copy, mut changes) = (ShardCopy::default(), changes.into_iter().peekable());
        for (_, id, snapshot) in snapshots.iter().filter(|it| it.0 == shard) {
            std::iter::from_fn(|| changes.next_if(|change| change.id <= *id)).for_each(|change| copy.apply(change));
            assert_eq!(*snapshot, copy, "the snapshot of shard {shard} at {id}");
        }
        changes.for_each(|change| copy.apply(change));
        assert_equals_shard(&client, shard, &copy).await?;
    }
    println!("{} snapshots and {} changes", snapshots.len(), seen.values().map(Vec::len).sum::<usize>());
    Ok(())
}

#[tokio::test]
async fn a_reader_that_has_fallen_behind_begins_again_with_every_key_of_any_size() -> Result<()> {
    let cluster = start(Options { shards: 1, feed: edkv_cluster::Feed { keep: 64 << 10 }, ..small() })?;
    let client = connect(&cluster).await?;
    let beginning = client.feed_end().await?;
    for batch in 0..30 {
        client.zadd("set", (0..1000).map(|it| (format!("{batch}:{it}"), 1.0)), Put::default()).await?;
        for put in Vec::from_iter((0..100).map(|key| client.put(format!("{batch}:{key}"), [0; 1000]))) {
            put.await?;
        }
    }
    client.put_with("last", "1", Put { ttl: None, durable: true }).await?;
    let mut feed = client.feed(beginning);
    let Event::Snapshot { keys, .. } = feed.next().await? else { bail!("a gap was skipped") };
    assert_eq!(keys.records.len(), 3002);
    assert!(matches!(&keys.records[&b"set"[..]].value, Value::SortedSet(members) if members.len() == 30_000));
    client.del("set").await?;
    assert!(matches!(feed.next().await?, Event::Changes { changes, .. } if changes[0].edit == Edit::Del));
    Ok(())
}

/// Returns an address that leads to `node`. Before it passes on any request, it has `renamer` give the key `{k}0` its
/// next name.
fn renaming_in_each_round_trip(node: SocketAddr, renamer: Connection) -> Result<String> {
    let (listener, renamer) = (TcpListener::bind("127.0.0.1:0")?, Arc::new(Mutex::new((renamer, 0))));
    let address = listener.local_addr()?.to_string();
    let pass_on = move |mut caller: TcpStream| -> Result<()> {
        let (mut node, mut requests) = (TcpStream::connect(node)?, [0; 4096]);
        let mut replies = (node.try_clone()?, caller.try_clone()?);
        thread::spawn(move || copy(&mut replies.0, &mut replies.1));
        while let length @ 1.. = caller.read(&mut requests)? {
            let (renamer, number) = &mut *renamer.lock().unwrap();
            *number += 1;
            renamer.call(&["RENAME", &format!("{{k}}{}", *number - 1), &format!("{{k}}{number}")])?;
            node.write_all(&requests[..length])?;
        }
        Ok(())
    };
    thread::spawn(move || {
        for (caller, pass_on) in listener.incoming().flatten().zip(std::iter::repeat(pass_on)) {
            thread::spawn(move || pass_on(caller));
        }
    });
    Ok(address)
}

#[tokio::test]
async fn a_snapshot_ends_although_one_key_is_renamed_in_every_round_trip() {
    let cluster = start(Options { shards: 1, ..with_feed(single()) }).unwrap();
    let (node, mut router) = (cluster.node("a0"), Router::new(&cluster));
    wait_until("the feed to be on", || Ok(!matches!(router.call(&["ED.FEED", "k"])?, Reply::Error(_)))).unwrap();
    assert_eq!(router.call(&["SET", "{k}0", "restless"]).unwrap(), ok());
    let way = renaming_in_each_round_trip(node.addresses().client, node.connect().unwrap()).unwrap();
    let (dial, patience) = (Arc::new(move |_: &str| way.clone()), edkv_lab::PATIENCE);
    let options = edkv_client::Options { dial, timeout: patience, reply_timeout: patience, ..Default::default() };
    let client = Client::connect_with([address(&cluster, "a0")], options).await.unwrap();

    let snapshot = tokio::time::timeout(Duration::from_secs(5), client.feed(FeedPosition::default()).next()).await;
    let event = snapshot.expect("the snapshot never ends").unwrap();
    assert!(matches!(event, Event::Snapshot { keys, .. } if keys.records.len() == 1));
}

//! `ED.FOLLOW SNAPSHOT`, and the readers that fall back on it.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use edkv_client::{Client, Event, FeedFilter, FeedPosition, ShardCopy};
use edkv_lab::{Cluster, Connection, Options, PATIENCE, wait_for};

use super::{renaming_in_each_round_trip, stream_of, with_feed};
use crate::clients::python::python;
use crate::security::users::{change, log_in, say};
use crate::support::{address, single, start, unhurried};

/// Has `{k}0`, and a short and a long key of each type, with and without an expiry. Also gives the shard's stream.
fn with_keys_of_every_type() -> Result<(Cluster, Connection, String)> {
    let cluster = start(Options { shards: 1, ..with_feed(unhurried(single())) })?;
    let mut node = cluster.node("a0").connect()?;
    let stream = wait_for("the feed to be on", || stream_of(&mut node, "k"))?;
    let writes =
        ["APPEND $key $n", "HSET $key $n v", "ZADD $key $n $n", "SADD $key $n", "RPUSH $key $n", "XADD $key $n f $n"];
    for (kind, write) in writes.iter().enumerate() {
        for (size, ending) in [(2, "PERSIST $key"), (3, "EXPIRE $key 3600"), (1500, "EXPIRE $key 3600")] {
            let lines = (1..=size).map(|n| write.replace("$n", &format!("{n:019}"))).chain([ending.to_owned()]);
            say(&mut node, &Vec::from_iter(lines).join("; ").replace("$key", &format!("trip:{kind}:{size}")))?;
        }
    }
    // Each change repeats its key, so this one takes many replies.
    let fields = (0..3000).flat_map(|field| [field.to_string(), "v".into()]);
    node.call(&Vec::from_iter(["HSET".into(), format!("trip:{:30000}", "")].into_iter().chain(fields)))?;
    say(&mut node, "XGROUP CREATE trip:empty g 0 MKSTREAM; SETRANGE trip:long 500000 x; ED.SET {k}0 restless DURABLE")?;
    Ok((cluster, node, stream))
}

async fn snapshot_through(cluster: &Cluster, way: String) -> Result<ShardCopy> {
    let dial = Arc::new(move |_: &str| way.clone());
    let options = edkv_client::Options { dial, timeout: PATIENCE, reply_timeout: PATIENCE, ..Default::default() };
    let client = Client::connect_with([address(cluster, "a0")], options).await?;
    let mut feed = client.feed_with(FeedFilter::prefixes(["trip:", "{k}"]), FeedPosition::default());
    let Event::Snapshot { keys, .. } = tokio::time::timeout(PATIENCE, feed.next()).await?? else {
        bail!("no snapshot")
    };
    Ok(keys)
}

fn renaming_way(cluster: &Cluster, renamer: Connection) -> Result<String> {
    renaming_in_each_round_trip(cluster.node("a0").addresses().client, renamer)
}

#[tokio::test]
async fn a_frozen_snapshot_has_what_a_scan_finds() -> Result<()> {
    let (cluster, node, _) = with_keys_of_every_type()?;
    let mut scanned = snapshot_through(&cluster, address(&cluster, "a0")).await?.records;
    let mut frozen = snapshot_through(&cluster, renaming_way(&cluster, node)?).await?.records;
    // The renamed key sorts last.
    assert_eq!(frozen.pop_last().map(|it| it.1), scanned.pop_last().map(|it| it.1));
    assert!(scanned.len() == 21 && frozen == scanned);
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn pythons_snapshots_end_although_one_key_is_renamed_in_every_round_trip() -> Result<()> {
    let (cluster, node, _) = with_keys_of_every_type()?;
    let output =
        python(&["tests/renamed_keys.py", &address(&cluster, "a0"), &renaming_way(&cluster, node)?]).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

#[test]
fn a_frozen_snapshot_is_of_its_id_and_shows_only_the_wanted_keys_that_its_user_may_read() -> Result<()> {
    let (cluster, mut node, stream) = with_keys_of_every_type()?;
    change(&mut node, "SETUSER eve on >pw +@read ~trip:0:2 ~{k}*")?;
    let (mut eve, place) = (log_in(cluster.node("a0"), "eve")?, say(&mut node, "ED.FEED k")?);
    let id = place.trim_end_matches(']').split_once(' ').context("an id")?.1;
    let mut replies = say(&mut eve, &format!("ED.FOLLOW PREFIX {{k}} PREFIX trip:1 SNAPSHOT {stream}"))?;
    say(&mut node, "ED.SET {k}0 later DURABLE")?;
    while let reply = say(&mut eve, "ED.FOLLOW")?
        && reply.starts_with('[')
    {
        replies += &reply;
    }
    assert!(replies.contains(&format!("[{id} [op set key {{k}}0 value restless]]")), "{replies}");
    assert_eq!(replies.matches(" key ").count(), 1);

    crate::placement::splits::split(&cluster, &["0"])?;
    for (request, error) in [
        ("ED.FOLLOW".to_owned(), "ERR this connection follows no"),
        ("ED.FOLLOW SNAPSHOT k".into(), "ERR SNAPSHOT needs"),
        ("ED.FOLLOW SNAPSHOT feed:{2}:0123456789abcdef".into(), "STALE"),
        (format!("ED.FOLLOW SNAPSHOT {stream}"), "SPLIT"),
        (format!("XREAD SNAPSHOT {stream} STREAMS {stream} 0"), "ERR"),
    ] {
        assert!(say(&mut eve, &request)?.starts_with(error), "{request}");
    }
    Ok(())
}

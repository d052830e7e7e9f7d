//! Which slots a stream, a scan and a feed's position cover after splits, restores and recoveries.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use edkv_client::{Client, Error, Event, Feed, FeedPosition, Put};
use edkv_lab::{Cluster, Options, PATIENCE, wait_for};
use edkv_wire::{FeedSplit, SLOTS, key_in};

use crate::backups::backup_and_inspect::edkv;
use crate::clients::feed_reader::{stream_of, with_feed};
use crate::clients::python::python;
use crate::placement::splits::{quarters, split};
use crate::security::users::say;
use crate::support::{address, single, start, unhurried};

const DURABLE: Put = Put { ttl: None, durable: true };

fn with_shards(shards: u32) -> Options {
    Options { shards, ..with_feed(unhurried(single())) }
}

async fn connect(cluster: &Cluster) -> Result<Client> {
    let options = edkv_client::Options { timeout: PATIENCE, reply_timeout: PATIENCE, ..Default::default() };
    Ok(Client::connect_with([address(cluster, "a0")], options).await?)
}

/// A cluster, and a position from before it changed.
type Scene = (Cluster, FeedPosition);

/// Puts a key in each quarter of the slots, after `backlog` other puts of a kilobyte.
async fn scene(options: Options, backlog: u32) -> Result<Scene> {
    let cluster = start(options)?;
    let client = connect(&cluster).await?;
    let saved = client.feed_end().await?;
    for put in Vec::from_iter((0..backlog).map(|_| client.put("driver", [0; 1000]))) {
        put.await?;
    }
    put_quarters(&client).await?;
    Ok((cluster, saved))
}

async fn put_quarters(client: &Client) -> Result<()> {
    for key in quarters() {
        client.put_with(key, "fare", DURABLE).await?;
    }
    Ok(())
}

async fn split_far_behind() -> Result<Scene> {
    let scene = scene(Options { feed: edkv_cluster::Feed { keep: 64 << 10 }, ..with_shards(1) }, 500).await?;
    split(&scene.0, &["0"]).map(|_| scene)
}

/// Shard 3 comes from shard 1.
async fn split_twice() -> Result<Scene> {
    let scene = scene(with_shards(1), 0).await?;
    split(&scene.0, &["--to", "4"]).map(|_| scene)
}

async fn restored(from_shards: u32, to_shards: u32) -> Result<Scene> {
    let (cluster, saved) = scene(with_shards(from_shards), 0).await?;
    edkv(&cluster, &["backup", "saved"], "", 0)?;
    let restored = Cluster::start_uninitialized(with_shards(to_shards))?;
    restored.init(&["--from", &cluster.dir().join("saved").display().to_string()])?;
    restored.wait_ready().map(|()| (restored, saved))
}

/// The child moves to a node of its own, loses its disk, and goes on empty.
async fn child_recovered() -> Result<Scene> {
    let (cluster, saved) = scene(Options { nodes_per_zone: 2, ..with_shards(1) }, 20_000).await?;
    // The old stream's name stays with the parent.
    split(&cluster, &["--isolate", &key_in(&(SLOTS - 1..=SLOTS - 1))])?;
    let node = wait_for("the halves to part", || {
        cluster.check_ready()?;
        let (parent, child) = cluster.leader(0).zip(cluster.leader(1)).context("leaders")?;
        ensure!(parent.id() != child.id());
        ensure!(cluster.current_placement()?.shards.iter().all(|it| it.joining.is_empty() && it.leaving.is_empty()));
        Ok(child)
    })?;
    node.kill();
    node.wipe_disk()?;
    crate::recovery::lost_majorities::start_listening(&[node])?;
    edkv(&cluster, &["recover", "--yes", "--empty", "--timeout=60s"], "", 0)?;
    cluster.wait_ready().map(|()| (cluster, saved))
}

/// A word and a shard for each of a slow consumer's events and errors, up to and including `last`.
async fn story(feed: &mut Feed, last: &[&str]) -> Result<Vec<String>> {
    let (mut story, mut awaited) = (Vec::new(), BTreeSet::from_iter(last.iter().copied()));
    while !awaited.is_empty() {
        let line = match tokio::time::timeout(PATIENCE, feed.next()).await.with_context(|| format!("{story:?}"))? {
            Ok(Event::Changes { shard, .. }) => format!("changes {shard}"),
            Ok(Event::Snapshot { shard, keys }) => format!("snapshot {shard} of {}", keys.records.len()),
            Ok(Event::Split { child, .. }) => format!("split {child}"),
            Err(error @ Error::Rejected(_)) => {
                let text = error.to_string();
                format!("error {}", &text.split_once("shard ").with_context(|| text.clone())?.1[..1])
            }
            Err(error) => bail!(error),
        };
        awaited.remove(&*line);
        story.push(line);
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    Ok(story)
}

/// Which client reads the feed.
#[derive(Clone, Copy)]
enum Reader {
    Rust,
    Python(&'static str),
}

impl Reader {
    /// The [`story`] of a feed of `shards`, or of every shard, and the position after it.
    async fn read(
        self,
        (cluster, saved): &Scene,
        shards: &[u32],
        last: &[&str],
    ) -> Result<(Vec<String>, FeedPosition)> {
        let Self::Python(runtime) = self else {
            let (client, saved) = (connect(cluster).await?, saved.clone());
            let mut feed = if shards.is_empty() { client.feed(saved) } else { client.feed_of(shards.to_vec(), saved) };
            return Ok((story(&mut feed, last).await?, feed.position().clone()));
        };
        let mut script = python(&["tests/feed_story.py", runtime, &address(cluster, "a0"), &saved.to_string()]);
        let output = script.arg(format!("{shards:?}")).args(last).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let mut lines = Vec::from_iter(str::from_utf8(&output.stdout)?.lines().map(str::to_owned));
        let position = lines.pop().context("a position")?.parse()?;
        Ok((lines, position))
    }

    async fn check_far_behind(self) -> Result<()> {
        let (story, position) = self.read(&split_far_behind().await?, &[0], &["error 1"]).await?;
        assert_eq!(story[0], "split 1");
        assert!(position.id(1).is_some());
        Ok(())
    }

    async fn check_grandchild(self) -> Result<()> {
        let (story, _) = self.read(&split_twice().await?, &[0, 3], &["snapshot 3 of 1", "error 1", "error 2"]).await?;
        assert_eq!(story[..2], ["changes 0", "split 1"]);
        Ok(())
    }

    async fn check_fewer_shards(self) -> Result<()> {
        let scene = restored(4, 2).await?;
        let last = ["snapshot 0 of 2", "snapshot 1 of 2", "snapshot 2 of 0", "snapshot 3 of 0"];
        let (story, position) = self.read(&scene, &[], &last).await?;
        assert_eq!((story.len(), position.id(2), position.id(3)), (4, None, None));
        self.read(&scene, &[3], &["snapshot 3 of 0", "error 3"]).await.map(drop)
    }

    async fn check_more_shards(self) -> Result<()> {
        let scene = restored(2, 4).await?;
        assert_eq!(self.read(&scene, &[0], &["snapshot 0 of 1"]).await?.0, ["error 0", "snapshot 0 of 1"]);
        let last = ["snapshot 0 of 1", "snapshot 1 of 1", "snapshot 2 of 1", "snapshot 3 of 1"];
        assert_eq!(self.read(&scene, &[0, 1, 2, 3], &last).await?.0.len(), 4);
        Ok(())
    }

    async fn check_recovered_child(self) -> Result<()> {
        let (mut story, _) = self.read(&child_recovered().await?, &[], &["snapshot 1 of 0"]).await?;
        story.dedup();
        assert_eq!(story, ["changes 0", "split 1", "snapshot 1 of 0"]);
        Ok(())
    }

    /// A later feed of every shard would get the parent's old changes of the child's keys.
    async fn check_child_alone(self) -> Result<()> {
        let (_, position) = self.read(&split_twice().await?, &[3], &["snapshot 3 of 1"]).await?;
        assert_eq!(position.id(0), None);
        Ok(())
    }
}

#[tokio::test]
async fn a_feed_of_named_shards_is_told_of_a_split_however_far_behind_it_is() -> Result<()> {
    Reader::Rust.check_far_behind().await
}

#[tokio::test]
async fn a_feed_follows_a_named_shard_whose_parent_it_does_not_name() -> Result<()> {
    Reader::Rust.check_grandchild().await
}

#[tokio::test]
async fn a_feed_empties_the_shards_that_a_restore_has_done_away_with() -> Result<()> {
    Reader::Rust.check_fewer_shards().await
}

#[tokio::test]
async fn a_feed_of_named_shards_is_told_that_a_restore_may_have_moved_its_keys() -> Result<()> {
    Reader::Rust.check_more_shards().await
}

#[tokio::test]
async fn a_recovered_childs_snapshot_follows_its_parents_old_changes() -> Result<()> {
    Reader::Rust.check_recovered_child().await
}

#[tokio::test]
async fn a_childs_snapshot_takes_an_unfollowed_parents_old_cursor_out_of_the_position() -> Result<()> {
    Reader::Rust.check_child_alone().await
}

#[tokio::test]
#[ignore = "cargo xtask compat"]
async fn pythons_feeds_cover_their_slots_after_splits_restores_and_recoveries() -> Result<()> {
    for reader in ["blocking", "asyncio"].map(Reader::Python) {
        reader.check_far_behind().await?;
        reader.check_grandchild().await?;
        reader.check_fewer_shards().await?;
        reader.check_more_shards().await?;
        reader.check_recovered_child().await?;
        reader.check_child_alone().await?;
    }
    Ok(())
}

#[test]
fn a_scan_for_a_stream_fails_once_the_stream_has_been_split() -> Result<()> {
    let cluster = start(with_shards(1))?;
    let (mut node, [key, other, ..]) = (cluster.node("a0").connect()?, quarters());
    let old = stream_of(&mut node, &key)?;
    split(&cluster, &["0"])?;
    let scan = |key: &str| say(&mut cluster.node("a0").connect()?, &format!("ED.SCAN {key} 0 FEED trip:"));
    let new = stream_of(&mut node, &other)?;
    assert!(scan(&key)?.starts_with("SPLIT"));
    stream_of(&mut node, &key)?;
    assert!(scan(&old)?.starts_with("SPLIT"));
    assert!(scan("feed:{2}:0123456789abcdef")?.starts_with("STALE"));
    assert!(scan(&key)?.starts_with("SPLIT"), "another consumer's ED.FEED has passed for this one's");
    assert_eq!(scan(&new)?, "[0 []]");
    Ok(())
}

/// The parent tells of the split before the meta group has listed the child.
#[test]
fn both_streams_of_a_split_can_be_followed_at_once() -> Result<()> {
    let cluster = start(with_shards(1))?;
    let mut node = cluster.node("a0").connect()?;
    let old = stream_of(&mut node, "0")?;
    split(&cluster, &["0"])?;
    let end = say(&mut node, &format!("XREAD STREAMS {old} $"))?;
    let FeedSplit { id, halves: [parent, child] } = FeedSplit::parse(&end).context(end)?;
    // As the two new names do until then, the old name and one of the new hash to one shard.
    let reply = say(&mut node, &format!("ED.FOLLOW STREAMS {old} {} {} {id} {id} {id}", parent.stream, child.stream))?;
    assert!(reply.starts_with(&format!("[[{old} SPLIT")), "{reply}");
    for key in quarters() {
        say(&mut node, &format!("ED.SET {key} fare DURABLE"))?;
        assert!(say(&mut node, "ED.FOLLOW")?.contains(&format!("key {key} value fare")));
    }
    Ok(())
}

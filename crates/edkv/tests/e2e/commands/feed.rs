//! `ED.FEED` and `XREAD` on a running cluster.

use anyhow::{Context, Result, bail, ensure};
use edkv_cluster::{AdminOp, Feed};
use edkv_lab::{Cluster, Connection, Node, Options, wait_for};
use edkv_wire::resp::Reply;
use edkv_wire::{ErrorReply, FeedId, key_for_shard};

use crate::backups::backup_and_inspect::edkv;
use crate::recovery::lost_majorities::start_listening;
use crate::support::{
    Records, Router, bulk, holds_within, is_refusal, led_by_a0, losing, ok, single, small, start, wait_until,
};

/// One shard with the feed on.
fn with_feed(keep: u64, options: Options) -> Options {
    Options { shards: 1, feed: Feed { keep }, ..options }
}

fn words(line: &str) -> Vec<&str> {
    line.split(' ').collect()
}

fn set_keep(cluster: &Cluster, value: &str) -> Result<()> {
    cluster.admin(&AdminOp::Set { name: "feed.keep".into(), value: value.into() })
}

fn is_stale(reply: &Reply) -> bool {
    matches!(reply, Reply::Error(ErrorReply::Stale(_)))
}

/// The id and the fields, joined by spaces, of each change in a RESP2 reply to `XREAD`.
fn changes_in(reply: &Reply) -> Result<Vec<(FeedId, String)>> {
    let change = |entry: &Reply| {
        let [id, fields] = entry.as_array()? else { return None };
        let fields: Option<Vec<_>> = fields.as_array()?.iter().map(Reply::as_str).collect();
        Some((id.as_str()?.parse().ok()?, fields?.join(" ")))
    };
    let changes =
        || reply.as_array()?.first()?.as_array()?.get(1)?.as_array()?.iter().map(change).collect::<Option<_>>();
    changes().with_context(|| format!("XREAD replied {:.200}", format!("{reply:?}")))
}

/// A consumer of the only shard.
#[derive(Clone)]
struct Consumer {
    name: String,
    id: FeedId,
}

impl Consumer {
    fn at_end(cluster: &Cluster) -> Result<Self> {
        wait_for("the feed to be on", || match Router::new(cluster).call(&["ED.FEED", "key"])?.as_array() {
            Some([name, id]) => {
                Ok(Self { name: name.as_str().context("no name")?.into(), id: id.as_str().context("no id")?.parse()? })
            }
            other => bail!("ED.FEED replied {other:?}"),
        })
    }

    fn request(&self, options: &str) -> Vec<String> {
        format!("XREAD {options} STREAMS {} {}", self.name, self.id).split_whitespace().map(Into::into).collect()
    }

    /// One `XREAD` at the current leader.
    fn read(&self, cluster: &Cluster, options: &str) -> Result<Reply> {
        wait_for("a reply to XREAD", || {
            let reply = cluster.leader(0).context("no leader")?.connect()?.call(&self.request(options))?;
            ensure!(!is_refusal(&reply), "{reply:?}");
            Ok(reply)
        })
    }

    /// Makes every put durable, and reads to the end of the feed.
    fn catch_up(&mut self, cluster: &Cluster) -> Result<Vec<(FeedId, String)>> {
        let (mut router, mut all) = (Router::new(cluster), Vec::new());
        let marks = router.mark_all()?;
        router.sync_from(&marks)?;
        loop {
            match self.read(cluster, "")? {
                Reply::Nil => return Ok(all),
                reply => all.extend(changes_in(&reply)?),
            }
            self.id = all.last().context("a reply without changes")?.0;
        }
    }

    fn texts(&mut self, cluster: &Cluster) -> Result<Vec<String>> {
        Ok(self.catch_up(cluster)?.into_iter().map(|(_, text)| text).collect())
    }

    /// Leaves an `XREAD` blocked at `node`. The reply to the `PING` in the same packet shows that the node has it.
    fn block_at(&self, node: &Node) -> Result<Connection> {
        let mut connection = node.connect()?;
        connection.send_raw(format!("PING\r\n{}\r\n", self.request("BLOCK 0").join(" ")).as_bytes())?;
        connection.receive()?;
        Ok(connection)
    }
}

#[test]
fn a_disk_that_another_program_fills_costs_the_feed_no_change() -> Result<()> {
    const DISK_BYTES: u64 = 64 << 30;
    let cluster = start(with_feed(64 << 20, small()))?;
    let (consumer, node) = (Consumer::at_end(&cluster)?, cluster.node("c0"));
    let mut router = Router::new(&cluster);
    (0..100).try_for_each(|_| router.call(&["SET", "trip", &"x".repeat(10_000)]).map(drop))?;
    let kept = consumer.clone().catch_up(&cluster)?;

    node.take_free_space(DISK_BYTES)?;
    wait_until("the disk to be full", || Ok(node.status()?.disk.is_full))?;
    // A consumer's grace is two seconds at most. On a busy machine this wait may miss a bug, but cannot fail wrongly.
    std::thread::sleep(std::time::Duration::from_secs(3));
    node.set_disk_size(DISK_BYTES, 0)?;
    cluster.wait_ready()?;
    assert!(consumer.clone().catch_up(&cluster)? == kept);
    Ok(())
}

#[test]
fn a_follower_whose_pool_is_full_for_a_while_costs_the_feed_no_change() -> Result<()> {
    let cluster = start(with_feed(64 << 20, led_by_a0()))?;
    let (consumer, node) = (Consumer::at_end(&cluster)?, cluster.node("c0"));
    let mut router = Router::new(&cluster);
    (0..100).try_for_each(|_| router.call(&["SET", "trip", &"x".repeat(100_000)]).map(drop))?;
    let kept = consumer.clone().catch_up(&cluster)?;

    node.set_disk_size(node.disk_bytes()?, 0)?;
    wait_until("the disk to be full", || Ok(node.status()?.disk.is_full))?;
    // On a busy machine this wait may miss a bug, but cannot fail wrongly.
    std::thread::sleep(std::time::Duration::from_secs(3));
    node.set_disk_size(64 << 30, 0)?;
    cluster.wait_ready()?;
    assert!(consumer.clone().catch_up(&cluster)? == kept);
    Ok(())
}

/// Whether the feed keeps its changes through a `fault` of `node`.
fn keeps_changes_through(options: Options, node: &str, fault: fn(&Node) -> Result<()>) -> Result<bool> {
    let cluster = start(with_feed(64 << 20, options))?;
    let (consumer, node, mut router) = (Consumer::at_end(&cluster)?, cluster.node(node), Router::new(&cluster));
    (0..100).try_for_each(|_| router.call(&["SET", "trip", &"x".repeat(100_000)]).map(drop))?;
    consumer.clone().catch_up(&cluster)?;
    fault(node)?;
    let first = ["XREAD", "COUNT", "1", "STREAMS", &consumer.name, &consumer.id.to_string()];
    Ok(!holds_within(60, || Ok(is_stale(&router.call(&first)?))))
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_follower_that_restarts_on_a_smaller_file_system_costs_the_feed_no_change() {
    let restart = |node: &Node| {
        node.set_disk_size(64 << 20, 0)?;
        node.kill();
        node.start()
    };
    let is_kept = keeps_changes_through(led_by_a0(), "c0", restart).unwrap();
    assert!(is_kept, "a node that starts knows no other size");
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_follower_on_a_new_and_smaller_volume_is_rebuilt_at_once() -> Result<()> {
    let cluster = start(with_feed(128 << 20, led_by_a0()))?;
    let (node, mut router) = (cluster.node("c0"), Router::new(&cluster));
    (0..1200).try_for_each(|_| router.call(&["SET", "trip", &"x".repeat(100_000)]).map(drop))?;
    node.kill();
    node.wipe_disk()?;
    node.set_disk_size(128 << 20, 0)?;
    node.start()?;
    cluster.wait_ready()
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_follower_that_reboots_on_a_smaller_file_system_costs_the_feed_no_change() {
    let reboot = |node: &Node| {
        node.set_disk_size(64 << 20, 0)?;
        node.kill();
        node.delete_marker()?;
        node.start()
    };
    let is_kept = keeps_changes_through(led_by_a0(), "c0", reboot).unwrap();
    assert!(is_kept, "a node that has rebooted knows no other size");
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_lone_node_whose_pool_is_full_for_a_while_costs_the_feed_no_change() {
    let is_kept = keeps_changes_through(single(), "a0", |node| node.set_disk_size(node.disk_bytes()?, 0)).unwrap();
    assert!(is_kept, "a full pool costs the feed its changes");
}

/// ZFS reports a dataset's own use plus the pool's free space as its size.
#[test]
#[ignore = "cargo xtask slow"]
fn a_disk_whose_size_falls_for_a_while_costs_the_feed_no_change() {
    let is_kept = || -> Result<bool> {
        let cluster = start(with_feed(64 << 20, small()))?;
        let (consumer, mut router) = (Consumer::at_end(&cluster)?, Router::new(&cluster));
        (0..100).try_for_each(|_| router.call(&["SET", "trip", &"x".repeat(100_000)]).map(drop))?;
        consumer.clone().catch_up(&cluster)?;
        cluster.node("c0").set_disk_size(64 << 20, 0)?;
        let first = ["XREAD", "COUNT", "1", "STREAMS", &consumer.name, &consumer.id.to_string()];
        Ok(!holds_within(60, || Ok(is_stale(&router.call(&first)?))))
    };
    assert!(is_kept().unwrap(), "a full pool costs the feed its changes");
}

#[test]
fn a_node_with_no_keys_takes_puts_although_other_programs_leave_its_feeds_little_disk() {
    let cluster = start(Options { shards: 4, ..with_feed(32 << 20, single()) }).unwrap();
    // A disk of this size is full in its last 256 MiB, whatever it holds.
    cluster.node("a0").set_disk_size(64 << 30, (64 << 30) - ((256 + 64) << 20)).unwrap();
    let value = "x".repeat(256 << 10);
    for shard in (0..4).cycle().take(512) {
        let is_taken = holds_within(10, || put_and_delete(&cluster, shard, &value));
        assert!(is_taken, "feeds fill what other programs have left");
    }
}

#[test]
fn every_kind_of_write_has_its_change() -> Result<()> {
    let cluster = start(with_feed(1 << 20, single()))?;
    let (mut router, mut consumer) = (Router::new(&cluster), Consumer::at_end(&cluster)?);
    assert_eq!(consumer.id, FeedId::default());
    let cases: [(&str, &[&str]); 10] = [
        ("SET {k}a 1 PXAT 99999999999999", &["op set key {k}a value 1 expires_at 99999999999999"]),
        ("PERSIST {k}a", &["op expire key {k}a"]),
        ("INCR {k}a", &["op set key {k}a value 2"]),
        ("RENAME {k}a {k}b", &["op copy key {k}b source {k}a", "op del key {k}a"]),
        ("HSET h f 1 g 2", &["op hset key h field f value 1", "op hset key h field g value 2"]),
        ("HDEL h f none", &["op hdel key h field f"]),
        ("PEXPIREAT h 99999999999999", &["op expire key h expires_at 99999999999999"]),
        ("ZADD z 1.5 ann inf bob", &["op zadd key z member ann score 1.5", "op zadd key z member bob score inf"]),
        ("ZREM z ann", &["op zrem key z member ann"]),
        ("GET {k}b", &[]),
    ];
    for (command, changes) in cases {
        router.call(&words(command))?;
        assert_eq!(consumer.texts(&cluster)?, changes, "after {command}");
        assert_eq!(Consumer::at_end(&cluster)?.id, consumer.id);
    }

    router.call(&words("ED.ZADD z PX 1 2 cy"))?;
    router.call(&words("SET brief 1 PX 1"))?;
    let mut seen = Vec::new();
    wait_until("both expiries", || consumer.texts(&cluster).map(|texts| seen.extend(texts)).map(|()| seen.len() == 4))?;
    assert!(seen[0].starts_with("op zadd key z member cy score 2 expires_at 1"), "{seen:?}");
    assert!(seen.contains(&"op zrem key z member cy".into()) && seen.contains(&"op del key brief".into()), "{seen:?}");

    assert_eq!(cluster.node("a0").connect()?.call(&["FLUSHALL"])?, ok());
    assert_eq!(consumer.texts(&cluster)?, ["op flush"]);
    Ok(())
}

#[test]
fn xread_takes_redis_options_and_never_ends_inside_a_multi() -> Result<()> {
    let cluster = start(with_feed(1 << 20, single()))?;
    let (mut client, start) = (cluster.node("a0").connect()?, Consumer::at_end(&cluster)?);
    for command in ["SET {k}a 1", "MULTI", "SET {k}b 2", "SET {k}c 3", "EXEC", "ED.SET {k}d 4 DURABLE"] {
        client.call(&words(command))?;
    }
    let all = changes_in(&client.call(&start.request(""))?)?;
    assert_eq!(all.iter().map(|(id, _)| id.place).collect::<Vec<_>>(), [0, 0, 1, 0]);
    for (count, expected) in [(1, 1), (2, 3), (3, 3), (4, 4), (0, 4)] {
        assert_eq!(changes_in(&client.call(&start.request(&format!("COUNT {count}")))?)?, all[..expected]);
    }
    let inside = Consumer { id: all[1].0, ..start.clone() };
    assert_eq!(changes_in(&client.call(&inside.request("block 0"))?)?, all[2..]);

    let name = start.name.as_str();
    assert_eq!(client.call(&["XREAD", "BLOCK", "20", "STREAMS", name, "$"])?, Reply::Nil);
    assert!(is_stale(&client.call(&["XREAD", "STREAMS", "feed:{0}:0000000000000001", "0"])?));
    for bad in
        ["COUNT x STREAMS s 0", "BLOCK -1 STREAMS s 0", "STREAMS s t 0 0", "STREAMS s 1-x", "A B C", "A 1 STREAMS s 0"]
    {
        let reply = client.call(&words(&format!("XREAD {}", bad.replace(" s ", &format!(" {name} ")))))?;
        assert!(matches!(reply, Reply::Error(ErrorReply::Err(_))), "{bad}: {reply:?}");
    }
    let keys = client.call(&words("COMMAND GETKEYS XREAD COUNT 5 BLOCK 0 STREAMS streams 0-0"))?;
    assert_eq!(keys, Reply::Array(vec![bulk("streams")]));

    // RESP3 has a map where RESP2 has an array of pairs.
    let pairs = client.call(&start.request(""))?;
    client.call(&["HELLO", "3"])?;
    assert_eq!(Reply::Array(vec![client.call(&start.request(""))?]), pairs);
    Ok(())
}

#[test]
fn a_blocked_read_ends_when_its_client_leaves_behind_a_long_pipeline() -> Result<()> {
    let cluster = start(with_feed(1 << 20, small()))?;
    let (leader, consumer) = (cluster.wait_for_leader(0)?, Consumer::at_end(&cluster)?);
    let long = "x".repeat(1 << 20);
    let (mut left, mut stays) = (consumer.block_at(leader)?, consumer.block_at(leader)?);
    left.send(&["ECHO", &long[..80_000]])?;
    stays.send(&["ECHO", &long])?;
    drop(left);
    let blocked = || Ok(leader.connect()?.call(&["CLIENT", "LIST"])?.as_str().map(|it| it.matches("flags=b").count()));
    wait_until("the node to close one connection", || blocked().map(|count| count == Some(1)))?;

    Router::new(&cluster).call(&words("SET a 1"))?;
    assert_eq!(changes_in(&stays.receive()?)?.len(), 1);
    assert_eq!(stays.receive()?.as_str(), Some(long.as_str()));

    let mut floods = Consumer::at_end(&cluster)?.block_at(leader)?;
    (0..9).try_for_each(|_| floods.send(&["ECHO", &long]))?;
    assert_eq!(floods.receive()?, Reply::Nil, "the node keeps no more input than the largest request");
    Ok(())
}

#[test]
fn a_blocked_read_ends_at_a_change_at_a_failover_and_when_its_client_leaves() -> Result<()> {
    let cluster = start(with_feed(1 << 20, small()))?;
    let (leader, mut consumer) = (cluster.wait_for_leader(0)?, Consumer::at_end(&cluster)?);
    let mut blocked = consumer.block_at(leader)?;
    Router::new(&cluster).call(&words("SET a 1"))?;
    assert_eq!(changes_in(&blocked.receive()?)?, consumer.catch_up(&cluster)?);

    let (client_bytes, before) =
        (|| leader.status().map(|it| it.memory.client_bytes), leader.status()?.memory.client_bytes);
    let left: Vec<_> = (0..50).map(|_| consumer.block_at(leader)).collect::<Result<_>>()?;
    let held = client_bytes()? - before;
    drop(left);
    wait_until("the node to close the connections", || Ok(client_bytes()? < before + held / 4))?;

    let mut blocked = consumer.block_at(leader)?;
    cluster.change_network(|network| network.isolate(&[leader.id()]));
    let reply = blocked.receive()?;
    assert!(matches!(reply, Reply::Error(ErrorReply::Moved { .. } | ErrorReply::TryAgain(_))), "{reply:?}");
    Ok(())
}

#[test]
fn a_lost_put_is_never_shown() -> Result<()> {
    let cluster = start(with_feed(1 << 20, losing()))?;
    let (mut router, mut consumer, a0) = (Router::new(&cluster), Consumer::at_end(&cluster)?, cluster.node("a0"));
    router.call(&words("ED.SET before 1 DURABLE"))?;
    let mut client = a0.connect()?;
    cluster.change_network(|network| network.isolate(&["a0"]));
    assert_eq!(client.call(&words("SET lost 1"))?, ok());
    assert_eq!(changes_in(&client.call(&consumer.request("BLOCK 100"))?)?.len(), 1);

    a0.kill();
    cluster.heal();
    router.call(&words("SET after 1"))?;
    assert_eq!(consumer.texts(&cluster)?, ["op set key before value 1", "op set key after value 1"]);
    Ok(())
}

#[test]
fn kept_changes_and_their_ids_survive_checkpoints_restarts_and_a_rebuild() -> Result<()> {
    let cluster = start(with_feed(8 << 20, losing()))?;
    let (mut router, a0) = (Router::new(&cluster), cluster.node("a0"));
    let too_old = Consumer::at_end(&cluster)?;
    router.save(&Records::large(0))?;
    let start = Consumer::at_end(&cluster)?;
    router.save(&Records { numbers: 0..100, ..Records::large(1) })?;
    assert_eq!(a0.connect()?.call(&["FLUSHALL"])?, ok());
    let kept = start.clone().catch_up(&cluster)?;
    assert_eq!(kept.len(), 101);

    // The log is now much larger than the state, so the idle node checkpoints, and deletes the log.
    let has_checkpoint =
        |node: &Node| node.metric("edkv_checkpoint_bytes").is_ok_and(|bytes| (8e6..9e6).contains(&bytes));
    wait_until("a checkpoint of only the feed", || Ok(has_checkpoint(a0)))?;
    cluster.kill_all();
    cluster.nodes().iter().try_for_each(Node::start)?;
    cluster.wait_ready()?;
    assert!(start.clone().catch_up(&cluster)? == kept, "after a restart");

    a0.kill();
    assert!(start.clone().catch_up(&cluster)? == kept, "after a failover");
    a0.wipe_disk()?;
    a0.start()?;
    wait_until("a0 to lead again", || Ok(a0.serving()? == [0]))?;
    assert!(start.clone().catch_up(&cluster)? == kept, "after a rebuild from a snapshot");
    assert!(is_stale(&too_old.read(&cluster, "")?));
    Ok(())
}

#[test]
fn the_setting_switches_the_feed_on_and_off_also_for_a_node_that_was_down() -> Result<()> {
    let cluster = start(with_feed(0, losing()))?;
    let (mut router, a0) = (Router::new(&cluster), cluster.node("a0"));
    let is_off = |reply: Reply| matches!(reply, Reply::Error(ErrorReply::Err(why)) if why.contains("feed.keep"));
    assert!(is_off(router.call(&words("ED.FEED key"))?));
    router.call(&words("SET unseen 1"))?;

    a0.stop()?;
    set_keep(&cluster, "1MiB")?;
    let mut consumer = Consumer::at_end(&cluster)?;
    assert!(is_stale(&Consumer { id: FeedId::default(), ..consumer.clone() }.read(&cluster, "")?));
    router.call(&words("SET seen 1"))?;
    a0.start()?;
    wait_until("a0 to lead again", || Ok(a0.serving()? == [0]))?;
    assert_eq!(consumer.texts(&cluster)?, ["op set key seen value 1"]);

    let mut blocked = consumer.block_at(a0)?;
    set_keep(&cluster, "0")?;
    assert!(is_off(blocked.receive()?));
    router.call(&words("SET unseen 2"))?;
    set_keep(&cluster, "1MiB")?;
    Consumer::at_end(&cluster)?;
    assert!(is_stale(&consumer.read(&cluster, "")?));
    Ok(())
}

#[test]
fn a_feed_that_is_set_far_too_large_leaves_memory_for_keys() -> Result<()> {
    const MAX_MEMORY: u64 = 192 << 20;
    let cluster = start(Options { max_memory: Some(MAX_MEMORY), ..with_feed(100 << 30, single()) })?;
    let (mut router, absent) = (Router::new(&cluster), Consumer::at_end(&cluster)?);
    (0..20).try_for_each(|version| router.save(&Records::large(version)))?;
    assert!(cluster.node("a0").peak_memory()? <= MAX_MEMORY);
    assert!(is_stale(&absent.read(&cluster, "")?));

    let mut consumer = Consumer::at_end(&cluster)?;
    router.save(&Records::small(1000..2000))?;
    assert_eq!(consumer.catch_up(&cluster)?.len(), 1000);
    Ok(())
}

/// Puts `value` in `shard`, and deletes it again, so that only the feed holds it. Returns whether the put was taken.
fn put_and_delete(cluster: &Cluster, shard: u32, value: &str) -> Result<bool> {
    let (mut router, key) = (Router::new(cluster), key_for_shard(shard, cluster.file().shards));
    wait_until("the feed to be on", || Ok(!matches!(router.call(&["ED.FEED", &key])?, Reply::Error(_))))?;
    let is_taken = router.call(&["SET", &key, value])? == ok();
    router.call(&["DEL", &key])?;
    router.call(&["ED.SYNC", &key, "WHOLE"]).map(|_| is_taken)
}

/// The feeds do shrink once no byte is free, so the test stops short of that. Under a much smaller `max_memory`,
/// fragmentation could take the last bytes.
#[test]
fn a_node_with_no_keys_takes_a_large_put_whatever_its_feeds_hold() {
    let cluster = start(Options { max_memory: Some(384 << 20), shards: 80, ..with_feed(64 << 10, single()) }).unwrap();
    let (large, small) = ("x".repeat(4_000_000), "x".repeat(1_000_000));
    for shard in 1..80 {
        let status = wait_for("a status", || cluster.node("a0").status()).unwrap();
        let value = match status.memory.max_key_bytes.saturating_sub(status.memory_bytes) {
            ..3_500_000 => break,
            3_500_000..10_000_000 => &small,
            _ => &large,
        };
        assert!(put_and_delete(&cluster, shard, value).unwrap());
    }
    let is_taken = holds_within(3, || put_and_delete(&cluster, 0, &large));
    assert!(is_taken, "feeds keep a node with no keys at OOM");
}

#[test]
fn a_node_with_no_keys_takes_puts_although_its_feeds_are_set_larger_than_its_disk() {
    let cluster = start(Options { shards: 4, ..with_feed(32 << 20, single()) }).unwrap();
    cluster.node("a0").set_disk_size(64 << 20, 0).unwrap();
    let value = "x".repeat(256 << 10);
    for shard in (0..4).cycle().take(512) {
        let is_taken = holds_within(10, || put_and_delete(&cluster, shard, &value));
        assert!(is_taken, "feeds keep a node with no keys at DISKFULL");
    }
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_consumer_goes_on_through_a_move_and_begins_again_after_each_kind_of_recovery() -> Result<()> {
    let cluster = start(with_feed(1 << 20, Options { spares_per_zone: 1, ..small() }))?;
    let [a1, b0, c0] = ["a1", "b0", "c0"].map(|id| cluster.node(id));
    let save = |count| Router::new(&cluster).save(&Records::small(0..count));
    let mut consumer = Consumer::at_end(&cluster)?;
    save(50)?;
    edkv(&cluster, &["backup", "monday", "--timeout=60s"], "", 0)?;
    let kept = consumer.clone().catch_up(&cluster)?;
    cluster.admin(&AdminOp::Replace { old: "a0".to_owned(), new: cluster.start_spare("a")?.entry() })?;
    cluster.node("a0").wait_for_exit()?;
    wait_until("a1 to lead", || Ok(a1.serving()? == [0]))?;
    assert!(consumer.catch_up(&cluster)? == kept, "after a move");

    let through_a1 = format!("--addr={}", a1.addresses().client);
    for source in ["--wait=10m", "--from=monday", "--empty"] {
        cluster.kill_all();
        [b0, c0].iter().try_for_each(|node| node.wipe_disk())?;
        start_listening(&[a1, b0, c0])?;
        edkv(&cluster, &["recover", "--yes", "--timeout=60s", "--shards=0", &through_a1, source], "", 0)?;
        cluster.wait_ready()?;
        let end = Consumer::at_end(&cluster)?;
        assert!(is_stale(&consumer.read(&cluster, "")?), "after {source}");
        consumer = end;
        save(20)?;
        assert_eq!(consumer.catch_up(&cluster)?.len(), 20, "after {source}");
    }
    Ok(())
}

//! Our own clients of earlier releases, and the receipts that their applications may have saved.

use std::io::{Read, Write};
use std::net::TcpStream;

use super::*;

/// Sends what our clients of 0.1.0 send on each connection.
pub(super) fn greet_as_first_release(node: &mut Connection) -> Result<()> {
    [&["ED.HOLD", "0"][..], &["ED.IDS"], &["ED.FAMILIES"]].iter().try_for_each(|it| node.call(it).map(drop))
}

fn says(reply: &Reply, words: &str) -> bool {
    matches!(reply, Reply::Error(error) if error.to_string().contains(words))
}

#[test]
fn a_client_that_is_older_than_the_first_release_gets_one_error_for_every_key() -> Result<()> {
    let cluster = start(Options { shards: 1, ..single() })?;
    for greeting in [&["ED.ID"][..], &["ED.IDS"], &["ED.CLIENT", "0.0.9"]] {
        let mut old = cluster.node("a0").connect()?;
        old.call(&["ED.HOLD", "0"]).and_then(|_| old.call(greeting))?;
        let commands = [
            "ED.SET k 1",
            "ED.GET k",
            "INCR k",
            "ED.MARK k",
            "ED.SYNC k",
            "ED.FEED k",
            "ED.SCAN k 0",
            "EVAL return 1 k",
        ];
        for command in commands.map(|it| Vec::from_iter(it.split(' '))) {
            assert!(says(&old.call(&command)?, "older than 0.1.0"), "{greeting:?} {command:?}");
        }
        old.call(&["MULTI"]).and_then(|_| old.call(&["INCR", "k"]))?;
        assert!(says(&old.call(&["EXEC"])?, "EXECABORT"));
        // The probes of 0.1.0 greet in the same way.
        assert!(old.call(&["ED.SHARDS"])?.as_array().is_some());
        assert!(is_rejected(&old.call(&["ED.CLIENT", "new"])?));
        assert_eq!([old.call(&["ED.CLIENT", "0.2.0"])?, old.call(&["GET", "k"])?], [Reply::Int(4), Reply::Nil]);
    }
    Ok(())
}

/// That client checks `ED.SLOTS` afterwards.
#[test]
fn only_our_client_of_the_first_release_scans_a_split_shard_without_its_slots() -> Result<()> {
    let (cluster, [low, ..]) = (start(Options { shards: 1, ..single() })?, quarters());
    split(&cluster, &["0"])?;
    let mut ours = cluster.node("a0").connect()?;
    greet_as_first_release(&mut ours)?;
    receipt(&ours.call(&["ED.MARK", &low])?)?;
    assert!(ours.call(&["ED.SCAN", &low, "0"])?.as_array().is_some());
    assert_eq!(ours.call(&["ED.CLIENT", "0.2.0"])?, Reply::Int(4));
    assert!(says(&ours.call(&["ED.SCAN", &low, "0"])?, "SLOTS 0-8191"));
    Ok(())
}

#[test]
fn a_scan_needs_no_slots_until_the_upgrade_is_finalized() -> Result<()> {
    let (cluster, [low, ..]) = (Cluster::start_uninitialized(Options { shards: 1, ..single() })?, quarters());
    cluster.init(&["--cluster-version=3"]).and_then(|_| cluster.wait_ready())?;
    split(&cluster, &["0"])?;
    let mut node = cluster.node("a0").connect()?;
    assert!(node.call(&["ED.SCAN", &low, "0"])?.as_array().is_some());
    assert!(says(&node.call(&["ED.SCAN", &low, "0", "SLOTS", "0-16383"])?, "SLOTS 0-8191"));
    edkv(&cluster, &["upgrade", "finalize"], "", 0)?;
    edkv_lab::wait_until("the refusal", || Ok(says(&node.call(&["ED.SCAN", &low, "0"])?, "SLOTS 0-8191")))
}

/// The test plays a node of 0.1.0, which forwards the marks of redis-rs without that library's name.
#[test]
fn a_bare_mark_that_an_old_node_forwards_passes_until_the_upgrade_is_finalized() -> Result<()> {
    let cluster = Cluster::start_uninitialized(Options { shards: 1, ..losing() })?;
    cluster.init(&["--cluster-version=3"]).and_then(|_| cluster.wait_ready())?;
    let is_refused = |commands: &str| {
        let (a0, mut replies) = (cluster.node("a0"), String::new());
        let mut line = TcpStream::connect(a0.addresses().listen_peer)?;
        write!(line, "edkv-peer 3-4 lab b0 a0\n{} forwarding 1 r3\ndefault\n", a0.placement()?.cluster_id)?;
        write!(line, "{commands}\r\nQUIT\r\n").and_then(|()| line.read_to_string(&mut replies))?;
        anyhow::ensure!(replies.ends_with("+OK\r\n"), "{replies}");
        anyhow::Ok(replies.contains("\n-"))
    };
    assert!(!is_refused("ED.MARK trip")?);
    assert!(is_refused("CLIENT SETINFO LIB-NAME ioredis\r\nED.MARK trip")?);
    assert!(is_refused("MULTI\r\nED.MARK trip\r\nEXEC")?);
    assert!(is_rejected(&cluster.node("a0").connect()?.call(&["ED.MARK", "trip"])?));
    edkv(&cluster, &["upgrade", "finalize"], "", 0)?;
    edkv_lab::wait_until("the refusal", || is_refused("ED.MARK trip"))
}

/// A node of 0.1.0 promises this, and the slots that replace it are not yet required.
#[test]
fn a_scan_for_a_feed_notices_a_split_before_the_upgrade_is_finalized() -> Result<()> {
    use crate::clients::feed_reader::with_feed;
    let (cluster, [low, ..]) =
        (Cluster::start_uninitialized(Options { shards: 1, ..with_feed(single()) })?, quarters());
    cluster.init(&["--cluster-version=3"]).and_then(|_| cluster.wait_ready())?;
    let (mut node, scan) = (cluster.node("a0").connect()?, ["ED.SCAN", &low, "0", "FEED", ""]);
    for _ in 0..2 {
        wait_for("the feed to be on", || node.call(&["ED.FEED", &low])?.as_array().map(drop).context("it is off"))?;
        assert!(node.call(&scan)?.as_array().is_some());
        split(&cluster, &["0"])?;
        assert!(says(&node.call(&scan)?, "begin again with ED.FEED"), "the copy misses the other half");
    }
    Ok(())
}

#[test]
fn a_saved_receipt_of_a_retired_kind_confirms_nothing() -> Result<()> {
    // What 0.1.0 added to the history of a mark of every shard.
    const OF_EVERY_SHARD: u64 = ((3 * 16384_u64) << 29).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let (cluster, [low, ..]) = (start(Options { shards: 2, ..single() })?, quarters());
    let mut node = cluster.node("a0").connect()?;
    let place: Receipt = receipt(&node.call(&["ED.SET", &low, "1"])?)?.parse()?;
    let of_every_shard = Receipt { history: place.history.wrapping_add(OF_EVERY_SHARD), ..place };
    for is_split in [false, true] {
        is_split.then(|| split(&cluster, &["0"])).transpose()?;
        for saved in [of_every_shard, Receipt { index: 1 << 62 | place.index, ..place }] {
            for command in ["ED.SYNC", "ED.FATE"] {
                assert!(
                    says(&node.call(&[command, &low, &saved.to_string()])?, "take a new mark"),
                    "{command} {saved}"
                );
            }
        }
    }
    Ok(())
}

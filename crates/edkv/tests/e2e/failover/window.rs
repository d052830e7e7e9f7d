//! A leader without a majority acknowledges only a window's worth of puts, and no other shard is affected.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::Result;
use edkv_cluster::{AdminOp, Timing, Window};
use edkv_lab::{Cluster, Congestion, Connection, Options, Threads, wait_for};
use edkv_wire::resp::Reply;
use edkv_wire::{ErrorReply, Receipt, key_for_shard};

use crate::support::{Router, impatient, is_refusal, led_by_a0, ok, receipt, small, start, wait_until};

/// No test gets near any of these bounds, so each test can lower just one.
const WIDE: Window = Window { age: Duration::from_secs(600), entries: 100_000_000, bytes: 1 << 40 };

/// The lease must outlast the filling of the window, or the put would be refused because of the lease instead.
fn with_window(window: Window) -> Options {
    Options { window, timing: Timing { lease: Duration::from_secs(4), ..small().timing }, ..small() }
}

/// When a put was sent, and when it was acknowledged.
type Span = (Instant, Instant);

/// Partitions the leader of shard 0 from that shard's followers, and puts `value` there until a put is refused.
fn fill_window(cluster: &Cluster, value: &str) -> Result<(Connection, Vec<Span>)> {
    let (leader, key) = (cluster.home_node(0), key_for_shard(0, cluster.file().shards));
    let mut client = impatient(leader)?;
    receipt(&client.call(&["ED.SET", &key, "", "DURABLE"])?)?;
    for follower in cluster.replicas(0).filter(|node| node.id() != leader.id()) {
        cluster.change_network(|network| network.partition(leader.id(), follower.id()));
    }
    let mut acknowledged = Vec::new();
    loop {
        let sent = Instant::now();
        match client.call(&["SET", &key, value])? {
            Reply::Error(ErrorReply::TryAgain(_)) => return Ok((client, acknowledged)),
            reply => assert_eq!(reply, ok()),
        }
        acknowledged.push((sent, Instant::now()));
    }
}

#[test]
fn the_window_is_bounded_in_age() -> Result<()> {
    let age = Duration::from_millis(250);
    let (_, puts) = fill_window(&start(with_window(Window { age, ..WIDE }))?, "here")?;
    let ((_, first_acknowledged), (last_sent, _)) = (puts[0], puts[puts.len() - 1]);
    assert!(last_sent - first_acknowledged <= age, "{:?}", last_sent - first_acknowledged);
    Ok(())
}

#[test]
fn the_window_is_bounded_in_bytes() -> Result<()> {
    let (_, puts) = fill_window(&start(with_window(Window { bytes: 100_000, ..WIDE }))?, &"x".repeat(10_000))?;
    assert_eq!(puts.len(), 9, "with its key and its overhead, a tenth would overfill the window");
    Ok(())
}

#[test]
fn a_full_window_stalls_only_its_own_shard() -> Result<()> {
    // This gives a0 two shards to lead on its one thread, with different followers in zone b.
    let leader_zones = ["a", "a", "b", "c", "c", "c"].map(String::from).into();
    let options = with_window(Window { entries: 100, ..WIDE });
    let cluster = start(Options { nodes_per_zone: 2, leader_zones, threads: Threads::Each(1), ..options })?;
    cluster.admin(&AdminOp::Home { shards: vec![2], zone: "a".to_owned() })?;
    cluster.wait_ready()?;
    let placement = cluster.current_placement()?;
    let holders = |shard| placement.replicas(shard).map(|node| node.id.as_str()).collect::<BTreeSet<_>>();
    assert_eq!([holders(0), holders(2)], [["a0", "b1", "c1"], ["a0", "b0", "c1"]].map(BTreeSet::from));
    let (stalled, flowing) = (&key_for_shard(0, 6), &key_for_shard(2, 6));

    let (mut held, puts) = fill_window(&cluster, "here")?;
    assert_eq!(puts.len(), 100);
    assert_eq!(held.call(&["ED.HOLD", "5000"])?, ok());
    held.send(&["SET", stalled, "held"])?;

    let mut client = cluster.node("a0").connect()?;
    for _ in 0..3 {
        for _ in 0..50 {
            assert_eq!(client.call(&["SET", flowing, "on"])?, ok());
        }
        receipt(&client.call(&["ED.SYNC", flowing, "WHOLE"])?)?;
    }
    cluster.heal();
    assert_eq!(Router::new(&cluster).call(&["SET", stalled, "again"])?, ok());
    Ok(())
}

#[test]
fn a_refusal_stands_until_the_client_resumes_if_it_has_asked_for_that() -> Result<()> {
    let cluster = start(with_window(Window { entries: 100, ..WIDE }))?;
    let key = key_for_shard(0, cluster.file().shards);
    let (mut plain, _) = fill_window(&cluster, "here")?;
    let mut client = cluster.home_node(0).connect()?;
    let is_refused = |reply| matches!(reply, Reply::Error(ErrorReply::TryAgain(_)));
    assert_eq!(client.call(&["ED.RESUME", "0"])?, ok());
    assert!(is_refused(client.call(&["SET", &key, "earlier"])?));

    cluster.heal();
    wait_for("the window to empty", || receipt(&plain.call(&["ED.SET", &key, "", "DURABLE"])?))?;
    assert!(is_refused(client.call(&["SET", &key, "later"])?));
    assert_eq!(client.call(&["ED.RESUME", "1"])?, ok());
    assert!(is_refused(client.call(&["SET", &key, "later"])?));
    assert_eq!(client.call(&["ED.RESUME", "0"])?, ok());
    assert_eq!(client.call(&["SET", &key, "earlier"])?, ok());
    Ok(())
}

/// A library sends the refused write again, after whatever was answered.
#[test]
fn no_read_or_sync_overtakes_a_refused_write_of_its_pipeline() -> Result<()> {
    let cluster = start(with_window(Window { entries: 100, ..WIDE }))?;
    let key = key_for_shard(0, cluster.file().shards);
    let (mut client, _) = fill_window(&cluster, "here")?;
    client.send_raw(
        format!("SET {key} paid\r\nGET {key}\r\nED.MARK {key} WHOLE\r\nED.SYNC {key} WHOLE TIMEOUT 1\r\n").as_bytes(),
    )?;
    for command in ["SET", "GET", "ED.MARK", "ED.SYNC"] {
        let reply = client.receive()?;
        assert!(is_refusal(&reply), "{command} got {reply:?}");
    }
    assert_eq!(
        crate::monitoring::info::figures(&mut client)?["cmdstat_ed.sync.failed_calls"],
        1.0,
        "as any error of a sync"
    );
    Ok(())
}

#[test]
fn a_refusal_stands_for_reads_and_syncs_too_if_the_client_resumes_every_shard() -> Result<()> {
    let cluster = start(with_window(Window { entries: 100, ..WIDE }))?;
    let key = key_for_shard(0, cluster.file().shards);
    let (mut plain, _) = fill_window(&cluster, "here")?;
    let mut client = cluster.home_node(0).connect()?;
    assert_eq!(client.call(&["ED.RESUME"])?, ok());
    assert!(is_refusal(&client.call(&["SET", &key, "earlier"])?));

    cluster.heal();
    let mark = wait_for("the window to empty", || receipt(&plain.call(&["ED.SET", &key, "", "DURABLE"])?))?;
    for command in [&["SET", &key, "later"][..], &["GET", &key], &["ED.SYNC", &key, "WHOLE"], &["ED.FATE", &key, &mark]]
    {
        assert!(is_refusal(&client.call(command)?), "{command:?}");
    }
    wait_for("a sync after ED.RESUME", || {
        assert_eq!(client.call(&["ED.RESUME"])?, ok());
        receipt(&client.call(&["ED.SYNC", &key, "WHOLE"])?).map(drop)
    })
}

/// The client sees nil and no refusal, so it has no reason to resume.
#[test]
fn an_aborted_transaction_leaves_no_refusal_standing() -> Result<()> {
    let cluster = start(with_window(Window { entries: 100, ..WIDE }))?;
    let key = key_for_shard(0, cluster.file().shards);
    let mut client = cluster.home_node(0).connect()?;
    // A slot's first `WATCH` waits for a flush, and after `ED.RESUME` would give up on a slow one.
    assert_eq!([client.call(&["WATCH", &format!("{{{key}}}seat")])?, client.call(&["ED.RESUME"])?], [ok(), ok()]);
    let (mut plain, _) = fill_window(&cluster, "here")?;
    client.call(&["MULTI"])?;
    client.call(&["SET", &format!("{{{key}}}seat"), "mine"])?;
    assert_eq!(client.call(&["EXEC"])?, Reply::Nil);

    cluster.heal();
    wait_for("the window to empty", || receipt(&plain.call(&["ED.SET", &key, "", "DURABLE"])?))?;
    assert_eq!(client.call(&["WATCH", &key])?, ok());
    Ok(())
}

#[test]
fn a_backlog_that_outlasts_the_lease_costs_no_election() -> Result<()> {
    let cluster = start(with_window(WIDE))?;
    let (leader, key) = (cluster.home_node(0), key_for_shard(0, cluster.file().shards));
    let mut client = leader.connect()?;
    let before = receipt(&client.call(&["ED.SET", &key, "", "DURABLE"])?)?;
    // One entry that takes two leases to cross the link.
    let trickle = Congestion { bytes_per_second: Some(256 << 10), ..Congestion::default() };
    cluster.change_network(|network| network.congest(leader.id(), trickle));
    assert_eq!(client.call(&["SET", &key, &"x".repeat(2 << 20)])?, ok());

    let after = wait_for("the backlog to commit", || receipt(&client.call(&["ED.SET", &key, "", "DURABLE"])?))?;
    assert_eq!(after.parse::<Receipt>()?.epoch, before.parse::<Receipt>()?.epoch);
    Ok(())
}

#[test]
fn a_leader_that_is_stopped_without_a_majority_says_what_it_leaves_unreplicated() -> Result<()> {
    let options = Options { window: Window { entries: 3, ..WIDE }, ..with_window(WIDE) };
    let cluster = start(Options { timing: Timing { lease: Duration::from_secs(1), ..options.timing }, ..options })?;
    fill_window(&cluster, "here")?;
    assert!(cluster.home_node(0).stop().is_err());
    assert_eq!(cluster.home_node(0).wait_for_exit()?.code(), Some(1));
    let log = cluster.home_node(0).log();
    let warnings: Vec<&str> = log.lines().filter(|line| line.contains("may be lost")).collect();
    assert!(matches!(warnings[..], [line] if line.contains("shard=0 writes=3")), "{log}");
    Ok(())
}

/// A node that has stepped down knows no leader. It answers `CLUSTERDOWN`, or with a guess, which can be `TRYAGAIN`.
#[test]
fn a_refusal_from_a_node_that_did_not_lead_stands_until_the_client_resumes() -> Result<()> {
    let cluster = start(led_by_a0())?;
    let (node, key) = (cluster.node("a0"), key_for_shard(0, cluster.file().shards));
    let (mut plain, mut clients) = (node.connect()?, Vec::new());
    let mut refuse_one = |hold| {
        let mut client = node.connect()?;
        assert_eq!(client.call(&["ED.HOLD", hold])?, ok());
        assert_eq!(client.call(&["ED.RESUME", "0"])?, ok());
        let reply = client.call(&["SET", &key, "earlier"])?;
        clients.extend(is_refusal(&reply).then_some(client));
        anyhow::Ok(is_refusal(&reply))
    };
    cluster.change_network(|network| network.isolate(&["a0"]));
    assert_eq!(plain.call(&["ED.HOLD", "0"])?, ok());
    wait_until("a0 to step down", || {
        let reply = plain.call(&["GET", &key])?;
        Ok(matches!(reply, Reply::Error(ErrorReply::ClusterDown(_) | ErrorReply::Moved { .. })))
    })?;
    assert!(refuse_one("0")? && refuse_one("200")?);

    cluster.heal();
    cluster.wait_ready()?;
    wait_for("a0 to lead again", || receipt(&plain.call(&["ED.SET", &key, "", "DURABLE"])?))?;
    for mut client in clients {
        let reply = client.call(&["SET", &key, "later"])?;
        assert!(matches!(reply, Reply::Error(ErrorReply::TryAgain(_))), "{reply:?}");
        assert_eq!(client.call(&["ED.RESUME", "0"])?, ok());
        assert_eq!(client.call(&["SET", &key, "earlier"])?, ok());
    }
    Ok(())
}

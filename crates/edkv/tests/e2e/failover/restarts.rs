//! What survives when nodes go and come back, and where leadership ends up.

use std::fs::File;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::thread;

use anyhow::Result;
use edkv_lab::{Congestion, Flushes, Node, Options, Slowness, wait_for};
use edkv_wire::resp::Reply;
use edkv_wire::{ErrorReply, Receipt, key_for_shard};
use rustix::process::{Pid, Signal, kill_process};

use crate::support::{
    Process, Records, Router, bulk, holds_within, is_lost, is_refusal, led_by_a0, ok, receipt, serve, single, small,
    start,
};

#[test]
fn synced_data_survives_the_death_and_then_the_reboot_of_every_node() -> Result<()> {
    let cluster = start(small())?;
    let mut router = Router::new(&cluster);
    for (is_reboot, count) in [(false, 200), (true, 400)] {
        router.save(&Records::small(count - 200..count))?;
        cluster.kill_all();
        if is_reboot {
            cluster.nodes().iter().try_for_each(Node::delete_marker)?;
        }
        cluster.nodes().iter().try_for_each(Node::start)?;
        cluster.wait_ready()?;
        router.check(&Records::small(0..count))?;
    }
    Ok(())
}

/// The two cannot tell that neither has an old copy of its disk, so they wait for the third.
#[test]
#[should_panic(expected = "known issue: a rebooted majority waits for every replica")]
fn a_majority_serves_after_a_power_cut_from_which_one_node_does_not_return() {
    let cluster = start(Options { shards: 1, ..small() }).unwrap();
    Router::new(&cluster).save(&Records::small(0..10)).unwrap();
    cluster.kill_all();
    for node in &cluster.nodes()[..2] {
        node.delete_marker().and_then(|()| node.start()).unwrap();
        wait_for("the node to answer", || node.status()).unwrap();
    }
    let is_served = holds_within(10, || Ok(cluster.leader(0).is_some()));
    assert!(is_served, "known issue: a rebooted majority waits for every replica");
    Router::new(&cluster).check(&Records::small(0..10)).unwrap();
}

#[test]
fn a_node_that_is_loading_redirects_its_clients_and_claims_nothing_about_its_replicas() -> Result<()> {
    let cluster = start(Options { shards: 1, ..led_by_a0() })?;
    let (node, records) = (cluster.node("a0"), Records::small(0..10));
    Router::new(&cluster).save(&records)?;
    node.stop()?;
    let leader = cluster.wait_for_leader(0)?.addresses().client;
    // Opening the log takes a flush.
    node.set_flushes(Flushes::Hung)?;
    node.start()?;

    let mut client = wait_for("the client port", || node.connect())?;
    assert!(matches!(client.call(&["PING"])?, Reply::Simple(_)));
    assert_eq!(
        [node.http_get("/health")?.0, node.http_get("/metrics")?.0, node.http_get("/ready")?.0],
        [200, 200, 503]
    );
    let mut ask = |command: &[&str]| client.call(command).map(|reply| format!("{reply:?}"));
    assert!(ask(&["GET", "key"])?.contains(&leader.to_string()));
    for command in [&["ED.STATUS"][..], &["ED.RECOVER", "a0", ""], &["ED.BACKUP", "BEGIN", "0"]] {
        assert!(ask(command)?.contains("LOADING"), "{command:?}");
    }
    let slots = client.call(&["CLUSTER", "SLOTS"])?;
    let master = || slots.as_array()?[0].as_array()?[2].as_array()?.get(1);
    assert_eq!(master(), Some(&Reply::Int(leader.port().into())));
    for command in
        [&["INFO", "everything"][..], &["CLUSTER", "NODES"], &["CLUSTER", "INFO"], &["ED.SHARDS"], &["ED.TICKET"]]
    {
        assert!(!matches!(node.connect()?.call(command)?, Reply::Error(_)), "{command:?}");
    }
    for command in [&["SCAN", "0"][..], &["FLUSHALL"]] {
        assert!(matches!(node.connect()?.call(command)?, Reply::Error(_)), "{command:?}");
    }

    node.set_flushes(Flushes::Normal)?;
    cluster.wait_ready()?;
    assert_eq!(client.call(&["SET", "key", "value"])?, ok());
    Router::new(&cluster).check(&records)
}

#[test]
fn leaders_go_home_without_losing_anything() -> Result<()> {
    let cluster = start(Options { leader_zones: vec!["b".to_owned()], ..small() })?;
    let (mut router, records) = (Router::new(&cluster), Records::small(0..200));
    cluster.node("b0").kill();
    let marks = router.mark_all()?;
    router.save(&records)?;

    cluster.node("b0").start()?;
    cluster.wait_ready()?;
    assert_eq!(cluster.node("b0").serving()?.len(), 6);
    router.sync_from(&marks)?;
    router.check(&records)
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_rolling_restart_under_load_loses_no_put_and_fails_no_sync() -> Result<()> {
    for replicas in [3, 5] {
        let cluster = start(Options { replicas, ..small() })?;
        let mut router = Router::new(&cluster);
        let marks = router.mark_all()?;
        let restart = |node: &Node| node.restart().and_then(|()| cluster.wait_ready());
        let mut written = 0;
        thread::scope(|scope| {
            let operator = scope.spawn(|| cluster.nodes().iter().try_for_each(restart));
            for (key, value) in Records::small(0..usize::MAX).pairs().take_while(|_| !operator.is_finished()) {
                assert_eq!(router.call(&["SET", &key, &value])?, ok());
                written += 1;
            }
            operator.join().unwrap()
        })?;
        router.sync_from(&marks)?;
        router.check(&Records::small(0..written))?;
    }
    Ok(())
}

#[test]
fn a_put_that_died_with_its_leader_is_reported_and_never_returns() -> Result<()> {
    let cluster = start(small())?;
    let (mut router, key, leader) = (Router::new(&cluster), &key_for_shard(0, 6), cluster.home_node(0));
    let kept = receipt(&router.call(&["ED.SET", key, "kept", "DURABLE"])?)?;

    cluster.change_network(|network| network.isolate(&[leader.id()]));
    let doomed = receipt(&leader.connect()?.call(&["ED.SET", key, "doomed"])?)?;
    // By the time that the sync times out, the leader has had ample time to flush the entry that will be lost.
    assert!(matches!(leader.connect()?.call(&["ED.SYNC", key, &doomed, "TIMEOUT", "300"])?, Reply::Error(_)));
    leader.kill();
    cluster.heal();

    let mut check = || {
        assert_eq!(router.call(&["GET", key])?, bulk("kept"));
        assert_eq!(router.call(&["ED.FATE", key, &kept])?, Reply::Simple("DURABLE".to_owned()));
        assert!(is_lost(&router.call(&["ED.FATE", key, &doomed])?));
        assert!(is_lost(&router.call(&["ED.SYNC", key, &doomed])?));
        anyhow::Ok(())
    };
    check()?;
    leader.start()?;
    cluster.wait_ready()?;
    check()
}

#[test]
fn syncs_from_the_receipts_in_lost_errors_report_every_cut_in_turn() -> Result<()> {
    let cluster = start(led_by_a0())?;
    let (mut router, key) = (Router::new(&cluster), &key_for_shard(0, 6));
    let mut from = receipt(&router.call(&["ED.MARK", key, "WHOLE"])?)?;
    let mut unreported = Vec::new();
    for _ in 0..3 {
        unreported.push(receipt(&router.call(&["ED.SET", key, "at risk"])?)?.parse::<Receipt>()?.epoch);
        cluster.node("a0").kill();
        router.call(&["ED.SET", key, "led elsewhere", "DURABLE"])?;
        cluster.node("a0").start()?;
        cluster.wait_ready()?;
    }
    while let Reply::Error(ErrorReply::Lost(loss)) = router.call(&["ED.SYNC", key, &from])? {
        assert!(loss.resume.epoch > loss.epoch, "{loss:?} would be reported for ever");
        unreported.retain(|&epoch| epoch != loss.epoch);
        from = loss.resume.to_string();
    }
    assert_eq!(unreported, [0; 0], "a sync succeeded over the cuts of these epochs");
    Ok(())
}

#[test]
fn a_leader_that_wakes_after_its_lease_gives_no_stale_answer() -> Result<()> {
    let cluster = start(small())?;
    let (mut router, key, leader) = (Router::new(&cluster), &key_for_shard(0, 6), cluster.home_node(0));
    let mut sleeper = leader.connect()?;
    receipt(&sleeper.call(&["ED.SET", key, "old", "DURABLE"])?)?;

    leader.pause();
    cluster.change_network(|network| network.isolate(&[leader.id()]));
    assert_eq!(router.call(&["SET", key, "new"])?, ok());
    sleeper.send(&["GET", key])?;
    leader.resume();
    let reply = sleeper.receive()?;
    assert!(is_refusal(&reply), "{reply:?}");
    Ok(())
}

#[test]
fn a_slow_follower_holds_up_no_sync_and_later_catches_up() -> Result<()> {
    let cluster = start(led_by_a0())?;
    let (mut router, records) = (Router::new(&cluster), Records::large(0));
    // At this rate the records would take hours to reach c0.
    let congestion = Congestion { bytes_per_second: Some(2000), ..Congestion::default() };
    cluster.node("c0").slow(Slowness { congestion, ..Slowness::default() })?;
    router.save(&records)?;

    cluster.node("c0").resume();
    cluster.wait_ready()?;
    // Now nothing commits without c0.
    cluster.node("b0").kill();
    router.save(&Records::small(1000..1100))?;
    router.check(&records)
}

#[test]
fn stopping_every_node_at_once_cuts_no_epoch() -> Result<()> {
    stop_and_sync(led_by_a0(), &[&[0, 1, 2]], &[1, 2])
}

/// The followers have no leadership to transfer. The leader stays down, so only what the leader told the followers can
/// show that its epochs ended whole.
#[test]
fn stopping_the_followers_before_their_leader_cuts_no_epoch() -> Result<()> {
    stop_and_sync(led_by_a0(), &[&[1, 2], &[0]], &[1, 2])
}

/// Of the nodes that return, only the last was still running when the majority was lost.
#[test]
fn stopping_the_nodes_one_after_another_cuts_no_epoch() -> Result<()> {
    stop_and_sync(small(), &[&[0], &[1], &[2]], &[0, 1])?;
    stop_and_sync(Options { replicas: 5, ..small() }, &[&[0], &[1], &[2], &[3], &[4]], &[0, 1, 2])
}

/// Sends SIGTERM to one wave of nodes after another, restarts some nodes, and syncs from marks made before the first
/// wave.
fn stop_and_sync(options: Options, waves: &[&[usize]], returning: &[usize]) -> Result<()> {
    let cluster = start(Options { shards: 32, ..options })?;
    let (mut router, records, nodes) = (Router::new(&cluster), Records::small(0..200), cluster.nodes());
    let marks = router.mark_all()?;
    router.save(&records)?;
    for wave in waves {
        thread::scope(|scope| {
            let stopping: Vec<_> = wave.iter().map(|&node| scope.spawn(move || nodes[node].stop())).collect();
            stopping.into_iter().try_for_each(|thread| thread.join().unwrap())
        })?;
    }
    returning.iter().try_for_each(|&node| nodes[node].start())?;
    router.sync_from(&marks)?;
    router.check(&records)
}

/// Operators and certificate renewers send SIGHUP to make a server reload its files.
#[test]
fn sighup_does_not_kill_a_node() -> Result<()> {
    let cluster = start(single())?;
    let node = cluster.node("a0");
    let pid = node.pid().and_then(|pid| Pid::from_raw(pid.cast_signed())).expect("the node is running");
    kill_process(pid, Signal::HUP)?;
    assert_eq!(node.connect()?.call(&["SET", "k", "v"])?, ok());
    node.stop()
}

/// A standard error that blocks, as on a disk that hangs, and its other end.
fn blocked_log() -> Result<(OwnedFd, UnixStream)> {
    let (unread, mut log) = UnixStream::pair()?;
    log.set_nonblocking(true)?;
    while log.write(b"full").is_ok() {}
    log.set_nonblocking(false)?;
    Ok((log.into(), unread))
}

/// A leader whose disk has failed keeps its shards until it exits. Here the failure is that a0 runs already.
#[test]
fn a_node_that_fails_exits_although_its_log_messages_block() -> Result<()> {
    let (cluster, (log, _unread)) = (start(single())?, blocked_log()?);
    let mut process = Process(serve(&cluster).stderr(log).spawn()?);
    edkv_lab::wait_until("the node to exit", || Ok(process.0.try_wait()?.is_some()))?;
    assert_eq!(process.0.wait()?.code(), Some(1));
    Ok(())
}

/// A leader that waited for its log would stop replicating.
#[test]
fn a_node_serves_and_stops_although_its_log_messages_block() -> Result<()> {
    let cluster = start(single())?;
    cluster.node("a0").stop()?;
    let (log, _unread) = blocked_log()?;
    let mut process = Process(serve(&cluster).stderr(log).spawn()?);
    edkv_lab::wait_until("the node to serve", || Ok(cluster.node("a0").connect()?.call(&["SET", "k", "v"])? == ok()))?;
    kill_process(Pid::from_child(&process.0), Signal::TERM)?;
    edkv_lab::wait_until("the node to exit", || Ok(process.0.try_wait()?.is_some()))?;
    assert!(process.0.wait()?.success());
    Ok(())
}

#[test]
fn a_node_serves_although_its_log_messages_cannot_be_written() -> Result<()> {
    let cluster = start(single())?;
    cluster.node("a0").stop()?;
    let mut process = Process(serve(&cluster).stderr(File::options().write(true).open("/dev/full")?).spawn()?);
    edkv_lab::wait_until("the node to serve, or to exit", || {
        Ok(process.0.try_wait()?.is_some() || cluster.node("a0").connect()?.call(&["SET", "k", "v"])? == ok())
    })?;
    assert_eq!(process.0.try_wait()?, None);
    Ok(())
}

#[test]
fn a_node_that_has_only_just_started_stops_cleanly() -> Result<()> {
    let cluster = start(single())?;
    let node = &cluster.nodes()[0];
    (0..3).try_for_each(|_| node.restart())
}

//! Small disks, and disks that another program fills. No node may exit, or need an operator afterwards.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use edkv_cluster::Window;
use edkv_lab::{Cluster, DiskFile, Flushes, Node, Options, wait_for};
use edkv_wire::ErrorReply;
use edkv_wire::resp::Reply;
use edkv_wire::status::ReplicaStatus;

use crate::support::{Records, Router, holds_within, led_by_a0, ok, receipt, single, small, start, wait_until};

const MIB: u64 = 1 << 20;
const SMALL_DISK: u64 = 64 * MIB;
const LARGE_DISK: u64 = 1 << 40;

fn on_small_disks(options: Options) -> Result<Cluster> {
    let cluster = start(options)?;
    cluster.nodes().iter().try_for_each(|node| node.set_disk_size(SMALL_DISK, 0))?;
    Ok(cluster)
}

fn large(numbers: std::ops::Range<usize>) -> Records {
    Records { numbers, ..Records::large(0) }
}

fn is_disk_full(reply: &Reply) -> bool {
    matches!(reply, Reply::Error(ErrorReply::Other(text)) if text.starts_with("DISKFULL"))
}

/// Puts records until one is refused for lack of disk space. Syncs and returns the earlier records.
fn fill(router: &mut Router) -> Result<Records> {
    let marks = router.mark_all()?;
    for (count, (key, value)) in large(0..2000).pairs().enumerate() {
        let reply = router.call(&["SET", &key, &value])?;
        if reply != ok() {
            ensure!(is_disk_full(&reply), "{reply:?}");
            return router.sync_from(&marks).map(|()| large(0..count));
        }
    }
    bail!("twice the disk's size was taken")
}

fn delete(router: &mut Router, records: &Records) -> Result<()> {
    let marks = router.mark_all()?;
    for (key, _) in records.pairs() {
        let reply = router.call(&["DEL", &key])?;
        ensure!(matches!(reply, Reply::Int(_)), "{reply:?}");
    }
    router.sync_from(&marks)
}

fn wait_for_puts(router: &mut Router, is_taken: bool) -> Result<()> {
    for (key, _) in router.mark_all()? {
        wait_for(&format!("a put to be taken: {is_taken}"), || {
            let reply = router.call(&["ED.SET", &key, "probe", "DURABLE"])?;
            ensure!(if is_taken { !matches!(reply, Reply::Error(_)) } else { is_disk_full(&reply) }, "{reply:?}");
            Ok(())
        })?;
    }
    Ok(())
}

fn wait_until_nearly_empty(node: &Node) -> Result<()> {
    wait_for("the disk to be given back", || {
        let mebibytes = node.disk_bytes()? / MIB;
        ensure!(mebibytes < 16, "{} has {mebibytes} MiB on disk", node.id());
        Ok(())
    })
}

#[test]
fn small_disks_refuse_growth_restart_and_take_it_again_after_deletes() -> Result<()> {
    let cluster = on_small_disks(led_by_a0())?;
    let mut router = Router::new(&cluster);
    for _ in 0..2 {
        let records = fill(&mut router)?;
        assert!(records.numbers.end > 450, "only {} values of 64 KiB fit", records.numbers.end);
        cluster.kill_all();
        cluster.nodes().iter().try_for_each(Node::start)?;
        router.check(&records)?;
        delete(&mut router, &records)?;
        cluster.nodes().iter().try_for_each(wait_until_nearly_empty)?;
        wait_for_puts(&mut router, true)?;
    }
    cluster.check_none_exited()
}

#[test]
fn overwrites_of_many_times_a_small_disk_are_all_taken() -> Result<()> {
    let cluster = on_small_disks(led_by_a0())?;
    let mut router = Router::new(&cluster);
    (1..=12).try_for_each(|version| router.save(&Records::large(version)))?;
    router.check(&Records::large(12))?;
    cluster.check_none_exited()
}

#[test]
fn deletes_expiry_and_flushall_each_free_the_disk_of_a_node_that_then_goes_idle() -> Result<()> {
    let cluster = start(single())?;
    let (node, mut router, records) = (cluster.node("a0"), Router::new(&cluster), large(0..1200));
    for way in ["DEL", "PEXPIRE", "FLUSHALL"] {
        router.save(&records)?;
        match way {
            "DEL" => delete(&mut router, &records)?,
            "PEXPIRE" => records.pairs().try_for_each(|(key, _)| router.call(&[way, &key, "500"]).map(drop))?,
            _ => assert_eq!(node.connect()?.call(&[way])?, ok()),
        }
        wait_until_nearly_empty(node).context(way)?;
    }
    Ok(())
}

#[test]
fn one_full_disk_shows_stops_no_put_and_catches_up_once_keys_are_deleted() -> Result<()> {
    for id in ["c0", "a0"] {
        let cluster = start(led_by_a0())?;
        let (node, other, mut router) = (cluster.node(id), cluster.node("b0"), Router::new(&cluster));
        node.set_disk_size(SMALL_DISK, 0)?;
        router.save(&large(0..1500))?;

        assert_eq!((node.metric("edkv_disk_full")?, other.metric("edkv_disk_full")?), (1.0, 0.0));
        let status = cluster.tool(&["status"])?.output()?;
        let printed = String::from_utf8(status.stdout)?;
        assert!(!status.status.success() && printed.contains(&format!("On {id}, the disk is too full")), "{printed}");
        router.check(&large(0..1500))?;

        delete(&mut router, &large(0..1400))?;
        wait_until("the disk to have room", || Ok(!node.status()?.disk.is_full))?;
        cluster.wait_ready()?;
        cluster.check_none_exited()?;
        // Commits now need the node that was full.
        other.kill();
        wait_for_puts(&mut router, true)?;
        router.check(&large(1400..1500))?;
    }
    Ok(())
}

#[test]
fn a_full_follower_stops_growth_only_while_commits_need_it() -> Result<()> {
    let cluster = start(led_by_a0())?;
    let (mut router, records) = (Router::new(&cluster), large(0..100));
    router.save(&records)?;
    cluster.node("c0").take_free_space(LARGE_DISK)?;
    wait_until("the follower to be full", || Ok(cluster.node("c0").status()?.disk.is_full))?;
    wait_for_puts(&mut router, true)?;

    cluster.node("b0").kill();
    wait_for("a put to be refused", || {
        let reply = router.call(&["SET", "probe", "x"])?;
        ensure!(is_disk_full(&reply), "{reply:?}");
        Ok(())
    })?;
    wait_for_puts(&mut router, false)?;
    delete(&mut router, &large(0..50))?;
    router.check(&large(50..100))?;
    cluster.node("b0").start()?;
    wait_for_puts(&mut router, true)?;
    cluster.check_none_exited()
}

/// A copy adds far more data than its entry has bytes, so the follower's data outgrow its disk before it can say so.
#[test]
fn a_follower_that_copies_have_overfilled_catches_up_after_flushall() -> Result<()> {
    let cluster = start(Options { shards: 1, ..led_by_a0() })?;
    let (follower, mut router, value) = (cluster.node("c0"), Router::new(&cluster), "x".repeat(64 << 10));
    follower.set_disk_size(SMALL_DISK, 0)?;
    (0..64).try_for_each(|field| router.call(&["HSET", "{0}template", &field.to_string(), &value]).map(drop))?;
    let mut client = cluster.node("a0").connect()?;
    client.send_raw((0..30).map(|it| format!("COPY {{0}}template {{0}}{it}\r\n")).collect::<String>().as_bytes())?;
    (0..30).try_for_each(|_| client.receive().map(drop))?;
    wait_until("the follower to be full", || Ok(follower.status()?.disk.is_full))?;
    (1..=6).try_for_each(|version| router.save(&Records::large(version)))?;

    wait_until("FLUSHALL", || Ok(client.call(&["FLUSHALL"])? == ok()))?;
    wait_until("the disk to have room", || Ok(!follower.status()?.disk.is_full))?;
    cluster.wait_ready()?;
    cluster.check_none_exited()
}

#[test]
fn disks_that_another_program_has_filled_start_serve_and_take_deletes() -> Result<()> {
    let cluster = start(led_by_a0())?;
    let (mut router, records) = (Router::new(&cluster), large(0..400));
    router.save(&records)?;
    // A sync needs only two disks. A third that is far behind when it fills stays behind, and is never ready.
    let has_no_lag = |replica: &ReplicaStatus| replica.lags.iter().all(|(_, lag)| *lag == 0);
    wait_until("every disk to have the records", || Ok(cluster.node("a0").status()?.replicas.iter().all(has_no_lag)))?;
    for _ in 0..3 {
        cluster.kill_all();
        cluster.nodes().iter().try_for_each(|node| node.take_free_space(LARGE_DISK).and_then(|()| node.start()))?;
        cluster.wait_ready()?;
    }
    wait_for_puts(&mut router, false)?;
    router.check(&records)?;
    delete(&mut router, &records)?;
    cluster.nodes().iter().try_for_each(wait_until_nearly_empty)?;

    cluster.nodes().iter().try_for_each(|node| node.set_disk_size(LARGE_DISK, 0))?;
    wait_for_puts(&mut router, true)?;
    cluster.check_none_exited()
}

#[test]
fn filled_disks_serve_and_take_deletes_although_one_is_far_behind() -> Result<()> {
    let cluster = start(led_by_a0())?;
    let (mut router, records) = (Router::new(&cluster), large(0..400));
    router.save(&large(0..100))?;
    cluster.node("b0").kill();
    router.save(&records)?;
    for _ in 0..3 {
        cluster.kill_all();
        cluster.nodes().iter().try_for_each(|node| node.take_free_space(LARGE_DISK).and_then(|()| node.start()))?;
        router.check(&records)?;
    }
    wait_for_puts(&mut router, false)?;
    delete(&mut router, &records)?;
    cluster.nodes().iter().try_for_each(wait_until_nearly_empty)?;

    cluster.nodes().iter().try_for_each(|node| node.set_disk_size(LARGE_DISK, 0))?;
    wait_for_puts(&mut router, true)?;
    cluster.wait_ready()?;
    cluster.check_none_exited()
}

#[test]
fn a_write_that_even_the_reserve_cannot_take_waits_unconfirmed() -> Result<()> {
    write_beyond_the_reserve(false)
}

#[test]
fn a_crash_after_a_write_that_found_no_room_loses_only_that_write_and_says_so() -> Result<()> {
    write_beyond_the_reserve(true)
}

fn write_beyond_the_reserve(is_killed_while_full: bool) -> Result<()> {
    let window = Window { age: Duration::from_secs(600), ..Window::default() };
    let cluster = start(Options { shards: 1, window, ..single() })?;
    let (node, mut router, records) = (cluster.node("a0"), Router::new(&cluster), large(0..40));
    router.save(&records)?;
    // After a large commit, the node flushes its commit index. A small durable put waits for that flush, and leaves the
    // log idle, so that the flush that hangs below is the first put's.
    receipt(&router.call(&["ED.SET", "small", "1", "DURABLE"])?)?;
    let (marks, value) = (router.mark_all()?, "x".repeat(1 << 20));
    let logged = || Ok::<_, anyhow::Error>(node.files(DiskFile::Log)?.last().context("no log")?.metadata()?.len());

    // The second put is acknowledged while the first is being flushed. From then on, any space that the node frees is
    // taken at once.
    let before = logged()?;
    node.set_flushes(Flushes::Hung)?;
    assert_eq!(router.call(&["SET", "first", &value])?, ok());
    wait_until("the first put to be written", || Ok(logged()? >= before + MIB))?;
    assert_eq!(router.call(&["SET", "second", &value])?, ok());
    node.fill_disk()?;
    node.set_flushes(Flushes::Normal)?;
    wait_until("the reserve to be used up", || node.status().map(|it| it.disk.is_full && it.disk.reserved_bytes == 0))?;
    let synced = node.connect()?.call(&["ED.SYNC", "second", &marks[0].1, "TIMEOUT", "1000"])?;
    assert!(matches!(synced, Reply::Error(ErrorReply::Timeout(_))), "{synced:?}");
    router.check(&records)?;

    if is_killed_while_full {
        node.kill();
        node.set_disk_size(LARGE_DISK, 0)?;
        node.start()?;
        router.check(&records)?;
        assert_eq!(router.call(&["GET", "second"])?, Reply::Nil);
        let synced = router.call(&["ED.SYNC", "second", &marks[0].1])?;
        assert!(matches!(synced, Reply::Error(ErrorReply::Lost { .. })), "{synced:?}");
        return wait_for_puts(&mut router, true);
    }
    node.set_disk_size(LARGE_DISK, 0)?;
    router.sync_from(&marks)?;
    wait_for_puts(&mut router, true)?;
    node.kill();
    node.start()?;
    assert_eq!(router.call(&["GET", "second"])?.as_bytes(), Some(value.as_bytes()));
    Ok(())
}

#[test]
fn snapshots_that_do_not_fit_are_given_up_and_arrive_once_they_do() -> Result<()> {
    let cluster = start(led_by_a0())?;
    let (follower, mut router) = (cluster.node("c0"), Router::new(&cluster));
    router.save(&large(0..300))?;
    follower.kill();
    router.save(&large(300..1500))?;
    follower.set_disk_size(SMALL_DISK, 0)?;
    follower.start()?;
    wait_until("the follower to be full", || Ok(follower.status()?.disk.is_full))?;

    delete(&mut router, &large(300..1500))?;
    cluster.wait_ready()?;
    wait_for_puts(&mut router, true)?;
    cluster.check_none_exited()?;
    cluster.node("a0").kill();
    router.check(&large(0..300))
}

#[test]
fn a_node_that_starts_on_a_full_disk_waits_for_room() -> Result<()> {
    let cluster = start(small())?;
    let (node, records) = (cluster.node("c0"), Records::small(0..100));
    Router::new(&cluster).save(&records)?;
    for is_told_to_stop in [true, false] {
        node.kill();
        node.set_disk_size(64 << 20, 64 << 20)?;
        let logged = node.log().len();
        node.start()?;
        wait_until("c0 to wait or exit", || Ok(node.pid().is_none() || node.log()[logged..].contains("for room")))?;
        cluster.check_none_exited()?;
        if is_told_to_stop {
            node.stop()?;
        }
    }
    node.set_disk_size(1 << 30, 0)?;
    cluster.wait_ready()?;
    Router::new(&cluster).check(&records)
}

/// A copy adds far more data than its entry has bytes, so the data outgrow the disk and no checkpoint fits.
#[test]
#[ignore = "cargo xtask slow"]
fn flushall_frees_a_disk_after_a_stream_of_expiries_while_it_was_full() {
    let is_freed = || -> Result<bool> {
        let window = Window { age: Duration::from_secs(600), ..Window::default() };
        let cluster = start(Options { shards: 1, window, ..single() })?;
        let (node, key, value) = (cluster.node("a0"), "k".repeat(8 << 10), "x".repeat(64 << 10));
        let mut client = node.connect()?;
        assert_eq!(client.call(&["SET", &key, "x"])?, ok());
        for field in 0..64 {
            client.call(&["HSET", "{0}template", &field.to_string(), &value])?;
        }
        receipt(&client.call(&["ED.SET", "{0}", "", "DURABLE"])?)?;
        node.set_disk_size(SMALL_DISK, 0)?;
        // The node measures its disk between flushes, so it takes every copy.
        node.set_flushes(Flushes::Hung)?;
        client
            .send_raw((0..30).map(|it| format!("COPY {{0}}template {{0}}{it}\r\n")).collect::<String>().as_bytes())?;
        (0..30).try_for_each(|_| client.receive().map(drop))?;
        node.set_flushes(Flushes::Normal)?;
        // These stop when the log has no room, or else at twice the disk's size.
        let (mut renewals, mut renewed_at) = (0, Instant::now());
        while renewals < 16_000 && renewed_at.elapsed() < Duration::from_secs(10) {
            if client.call(&["EXPIRE", &key, "3600"])? == Reply::Int(1) {
                (renewals, renewed_at) = (renewals + 1, Instant::now());
            }
        }
        let deadline = Instant::now() + Duration::from_secs(15);
        while Instant::now() < deadline {
            if client.call(&["FLUSHALL"])? == ok() && client.call(&["SET", "probe", "x"])? == ok() {
                return Ok(true);
            }
            std::thread::sleep(Duration::from_millis(100));
        }
        Ok(false)
    };
    assert!(is_freed().unwrap(), "expiries have used up the reserve");
}

/// Each `HDEL` frees as much as it logs, but all of them together would log twice the disk's size.
#[test]
fn flushall_frees_a_disk_after_copies_have_been_trimmed_field_by_field() -> Result<()> {
    let window = Window { age: Duration::from_secs(600), ..Window::default() };
    let cluster = start(Options { shards: 1, window, ..single() })?;
    let (node, mut router) = (cluster.node("a0"), Router::new(&cluster));
    let (fields, value) = (Vec::from_iter((0..64).map(|it| format!("{it:02}").repeat(30 << 10))), "x".repeat(4 << 10));
    fields.iter().try_for_each(|field| router.call(&["HSET", "{0}template", field, &value]).map(drop))?;
    receipt(&router.call(&["ED.SET", "{0}", "", "DURABLE"])?)?;
    // The node measures its disk between flushes, so it takes every copy.
    node.set_flushes(Flushes::Hung)?;
    let copies = Vec::from_iter((0..40).map(|it| format!("{{0}}{it}")));
    copies.iter().try_for_each(|copy| router.call(&["COPY", "{0}template", copy]).map(drop))?;
    node.set_disk_size(SMALL_DISK, 0)?;
    node.set_flushes(Flushes::Normal)?;
    wait_until("the disk to be full", || Ok(node.status()?.disk.is_full))?;

    let mut trimmed = 0;
    for (copy, field) in copies.iter().flat_map(|copy| fields.iter().map(move |field| (copy, field))) {
        if is_disk_full(&router.call(&["HDEL", copy, field]).context("the log has no room left")?) {
            break;
        }
        trimmed += 1;
    }
    assert!(trimmed > 0, "no field could be deleted");
    let mut client = node.connect()?;
    wait_until("FLUSHALL", || Ok(client.call(&["FLUSHALL"])? == ok()))?;
    wait_for_puts(&mut router, true)
}

/// A checkpoint of the burst would take the room that its entries need, and free nothing until those were written.
#[test]
fn a_disk_that_fills_during_a_burst_logs_the_burst_before_it_begins_a_checkpoint() -> Result<()> {
    let window = Window { age: Duration::from_secs(600), bytes: 32 * MIB, ..Window::default() };
    let cluster = start(Options { shards: 1, window, ..single() })?;
    let (node, mut router, burst) = (cluster.node("a0"), Router::new(&cluster), large(0..400));
    // These leave enough log for a checkpoint to be due on a small disk. The durable put leaves the log idle.
    (0..10).try_for_each(|version| router.save(&Records { numbers: 0..20, ..Records::large(version) }))?;
    receipt(&router.call(&["ED.SET", "small", "1", "DURABLE"])?)?;
    let marks = router.mark_all()?;
    let logged = || -> Result<u64> { node.files(DiskFile::Log)?.iter().map(|it| Ok(it.metadata()?.len())).sum() };

    // The whole burst waits behind one flush, after which the node finds that its disk is small.
    let before = logged()?;
    node.set_flushes(Flushes::Hung)?;
    assert_eq!(router.call(&["SET", "first", &"x".repeat(1 << 20)])?, ok());
    holds_within(5, || Ok(logged()? >= before + MIB));
    let start_of_burst = receipt(&router.call(&["ED.SET", "second", "1"])?)?;
    for (key, value) in burst.pairs() {
        assert_eq!(router.call(&["SET", &key, &value])?, ok());
    }
    let earlier = node.files(DiskFile::Checkpoint)?;
    node.set_disk_size(SMALL_DISK, 0)?;
    node.set_flushes(Flushes::Slow(Duration::from_secs(2)))?;
    wait_until("the burst to be logged", || {
        let has_begun = node.files(DiskFile::Checkpoint)?.iter().any(|file| !earlier.contains(file));
        let fate = node.connect()?.call(&["ED.FATE", "second", &start_of_burst, "TIMEOUT", "100"])?;
        let is_logged = fate.as_str() == Some("DURABLE");
        assert!(is_logged || !has_begun, "a checkpoint began first");
        Ok(is_logged)
    })?;
    node.set_flushes(Flushes::Normal)?;
    router.sync_from(&marks)?;
    router.check(&burst)
}

#[test]
fn a_backup_restores_onto_a_disk_as_small_as_the_one_that_held_it() -> Result<()> {
    let options = || Options { shards: 16, ..single() };
    let (old, records) = (start(options())?, large(0..34 * 16));
    Router::new(&old).save(&records)?;
    let backup = old.dir().join("backup").to_string_lossy().into_owned();
    ensure!(old.tool(&["backup", &backup])?.output()?.status.success(), "the backup failed");

    let new = Cluster::start_uninitialized(options())?;
    new.node("a0").set_disk_size(SMALL_DISK, 0)?;
    new.init(&["--from", &backup])?;
    new.wait_ready()?;
    let mut router = Router::new(&new);
    wait_for_puts(&mut router, true)?;
    router.check(&records)
}

#[test]
fn an_empty_node_on_a_full_disk_joins_once_there_is_room() -> Result<()> {
    let cluster = start(small())?;
    let node = cluster.node("c0");
    node.stop()?;
    node.wipe_disk()?;
    node.set_disk_size(SMALL_DISK, SMALL_DISK)?;
    node.start()?;
    wait_until("a write to fail", || Ok(node.log().contains("No space left")))?;
    node.set_disk_size(LARGE_DISK, 0)?;
    cluster.wait_ready()
}

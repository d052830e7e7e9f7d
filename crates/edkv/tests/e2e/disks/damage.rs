//! Disks that grow, fill up, tear a write, or get corrupted.

use anyhow::Result;
use edkv_cluster::Window;
use edkv_lab::{DiskFile, Flushes, Options, wait_until};
use edkv_wire::ErrorReply;
use edkv_wire::resp::Reply;
use rustix::io::Errno;

use crate::support::{Records, Router, led_by_a0, receipt, single, start};

#[test]
fn disk_use_is_bounded_and_a_restart_reads_the_checkpoints() -> Result<()> {
    let cluster = start(single())?;
    let (node, mut router, early) = (cluster.node("a0"), Router::new(&cluster), Records::small(1000..1200));
    router.save(&early)?;
    // 640 MiB are written, of which 16 MiB are live.
    for version in 1..=40 {
        router.save(&Records::large(version))?;
        let mebibytes = node.disk_bytes()? >> 20;
        assert!(mebibytes < 320, "{mebibytes} MiB on disk after {version} versions");
    }
    node.kill();
    node.start()?;
    router.check(&early)?;
    router.check(&Records::large(40))
}

/// The refusals begin in a segment that has had direct writes, and last through a checkpoint and two crashes.
#[test]
#[ignore = "cargo xtask slow"]
fn a_file_system_that_refuses_direct_writes_keeps_every_synced_put() -> Result<()> {
    for errno in [Errno::INVAL, Errno::OPNOTSUPP] {
        let cluster = start(single())?;
        let (node, mut router) = (cluster.node("a0"), Router::new(&cluster));
        router.save(&Records::small(1000..1100))?;
        node.refuse_direct_writes(errno.raw_os_error())?;
        router.save(&Records::small(1100..1200))?;
        assert!(node.has_had_a_write_refused());
        node.kill();
        node.start()?;
        router.check(&Records::small(1000..1200))?;

        let mut version = 0;
        wait_until("a checkpoint of large values", || {
            version += 1;
            router.save(&Records::large(version))?;
            let mut files = std::fs::read_dir(node.data_dir())?.flatten();
            let is_large = |file: &std::fs::DirEntry| file.metadata().is_ok_and(|it| it.len() > 1 << 20);
            Ok(files.any(|it| it.file_name().to_string_lossy().starts_with("checkpoint-") && is_large(&it)))
        })?;
        router.save(&Records::large(version + 1))?;
        node.kill();
        node.start()?;
        router.check(&Records::small(1000..1200))?;
        router.check(&Records::large(version + 1))?;
    }
    Ok(())
}

#[test]
fn a_write_torn_by_a_full_disk_is_not_confirmed_and_is_repaired() -> Result<()> {
    let cluster = start(single())?;
    let (node, mut router, records) = (cluster.node("a0"), Router::new(&cluster), Records::small(0..8));
    router.save(&records)?;

    // The log is still shorter than the size limit, so the disk accepts the start of this write and refuses the rest.
    node.limit_file_size()?;
    let outcome = node.connect()?.call(&["ED.SET", "torn", &"x".repeat(1 << 20), "DURABLE"]);
    assert!(matches!(outcome, Err(_) | Ok(Reply::Error(_))), "{outcome:?}");
    assert!(node.wait_for_exit()?.code().is_some_and(|code| code != 0));
    assert!(node.log_tail().contains("File too large"));

    node.start()?;
    router.check(&records)?;
    assert_eq!(router.call(&["GET", "torn"])?, Reply::Nil);
    router.save(&Records::small(8..16))
}

#[test]
fn a_follower_with_a_full_disk_completes_no_majority() -> Result<()> {
    let cluster = start(led_by_a0())?;
    let (mut router, records) = (Router::new(&cluster), Records::small(0..200));
    router.save(&records)?;
    cluster.node("c0").kill();
    cluster.node("b0").limit_file_size()?;

    let mut client = cluster.node("a0").connect()?;
    let put = receipt(&client.call(&["ED.SET", "trip", &"x".repeat(1 << 20)])?)?;
    let synced = client.call(&["ED.SYNC", "trip", &put])?;
    assert!(matches!(synced, Reply::Error(_)), "{synced:?}");
    assert!(!cluster.node("b0").wait_for_exit()?.success());

    cluster.node("b0").start()?;
    router.check(&records)
}

#[test]
fn a_damaged_log_is_never_served_and_is_rebuilt_from_peers() -> Result<()> {
    let cluster = start(led_by_a0())?;
    let (victim, mut router, records) = (cluster.node("a0"), Router::new(&cluster), Records::small(0..2000));
    router.save(&records)?;
    for (fraction, is_reboot) in [(0.5, false), (0.0, false), (0.5, true)] {
        victim.kill();
        victim.damage_disk(DiskFile::Log, fraction)?;
        if is_reboot {
            victim.delete_marker()?;
        }
        victim.start()?;
        cluster.wait_ready()?;
        router.check(&records)?;
    }
    Ok(())
}

/// The error tells of a write that is still speculative.
#[test]
fn an_error_has_a_receipt_and_waits_for_it() -> Result<()> {
    let cluster = start(Options { window: Window::default(), ..single() })?;
    let (node, mut client) = (cluster.node("a0"), cluster.node("a0").connect()?);
    node.set_flushes(Flushes::Hung)?;
    let written = receipt(&client.call(&["ED.ZADD", "city", "1", "ann"])?)?;
    let is_wrong_type = |reply: &Reply| {
        matches!(reply, Reply::Error(ErrorReply::Other(text))
            if text.starts_with("WRONGTYPE") && text.ends_with(&format!("; receipt {written}")))
    };
    let at_once = client.call(&["ED.GET", "city"])?;
    assert!(is_wrong_type(&at_once), "{at_once:?}");
    let too_early = client.call(&["ED.GET", "city", "DURABLE"])?;
    assert!(matches!(&too_early, Reply::Error(error) if !error.to_string().contains("WRONGTYPE")), "{too_early:?}");
    node.set_flushes(Flushes::Normal)?;
    wait_until("the error to be durable", || {
        let reply = client.call(&["ED.GET", "city", "DURABLE"])?;
        Ok(matches!(reply, Reply::Error(ErrorReply::Other(text)) if text.starts_with("WRONGTYPE")))
    })
}

#[test]
fn nothing_is_confirmed_while_the_disk_hangs() -> Result<()> {
    let cluster = start(Options { window: Window::default(), ..single() })?;
    let (node, mut client) = (cluster.node("a0"), cluster.node("a0").connect()?);
    node.set_flushes(Flushes::Hung)?;
    let put = receipt(&client.call(&["ED.SET", "trip", "booked"])?)?;
    let synced = client.call(&["ED.SYNC", "trip", &put, "TIMEOUT", "200"])?;
    assert!(matches!(synced, Reply::Error(_)), "{synced:?}");
    node.set_flushes(Flushes::Normal)?;
    receipt(&client.call(&["ED.SYNC", "trip", &put])?).map(drop)
}

/// Only the file `confirmed` can show that a disk has undone its last flush.
#[test]
fn a_slow_disk_records_the_end_of_every_confirmed_write() -> Result<()> {
    let cluster = start(single())?;
    let (node, mut router) = (cluster.node("a0"), Router::new(&cluster));
    node.set_flushes(Flushes::Slow(std::time::Duration::from_millis(30)))?;
    let record = || std::fs::read(node.data_dir().join("confirmed"));
    for number in 0..10 {
        let before = record()?;
        router.save(&Records::small(number..number + 1))?;
        assert_ne!(record()?, before, "write {number} was confirmed with no record");
    }
    Ok(())
}

//! A node's use of its runtime directory, and the permissions of the node's files.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt, symlink};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use edkv_lab::{DiskFile, Node};

use crate::support::{Records, Router, receipt, single, small, start, wait_until};

/// Gives a stopped node the runtime directory of its other host.
fn change_host(node: &Node) -> Result<()> {
    let here = node.runtime_dir();
    let (there, between) = (here.with_extension("there"), here.with_extension("between"));
    fs::rename(&here, &between)?;
    if there.exists() {
        fs::rename(&there, &here)?;
    }
    Ok(fs::rename(between, there)?)
}

fn warns_of(node: &Node, words: &str) -> bool {
    node.log().lines().any(|line| line.contains("WARN") && line.contains(words))
}

#[test]
fn intact_disks_that_all_return_to_earlier_hosts_need_no_operator() -> Result<()> {
    let cluster = start(small())?;
    let mut router = Router::new(&cluster);
    let old = receipt(&router.call(&["ED.SET", "fare", "1250", "DURABLE"])?)?;
    for count in [100, 200, 300] {
        router.save(&Records::small(count - 100..count))?;
        cluster.kill_all();
        cluster.nodes().iter().try_for_each(|node| change_host(node).and_then(|()| node.start()))?;
        cluster.wait_ready()?;
        router.check(&Records::small(0..count))?;
        assert_eq!(router.call(&["ED.FATE", "fare", &old])?.as_str(), Some("DURABLE"));
    }
    assert!(!cluster.nodes().iter().any(|node| node.log().contains("lost data")));
    Ok(())
}

#[test]
fn an_old_copy_of_a_disk_is_a_warning() -> Result<()> {
    let cluster = start(small())?;
    let node = cluster.node("b0");
    node.kill();
    node.save_disk()?;
    node.start()?;
    cluster.wait_ready()?;
    node.kill();
    node.restore_disk()?;
    node.start()?;
    cluster.wait_ready()?;
    assert!(warns_of(node, "has lost data"), "{}", node.log());
    Ok(())
}

#[test]
fn the_right_disks_resume_after_a_majority_has_run_on_old_copies() -> Result<()> {
    let (cluster, records) = (start(small())?, Records::small(0..200));
    let majority = [cluster.node("a0"), cluster.node("b0")];
    let right = |node: &Node| node.data_dir().with_extension("right");
    cluster.kill_all();
    majority.iter().try_for_each(|node| node.save_disk())?;
    cluster.nodes().iter().try_for_each(Node::start)?;
    cluster.wait_ready()?;
    Router::new(&cluster).save(&records)?;

    cluster.kill_all();
    for node in majority {
        fs::rename(node.data_dir(), right(node))?;
        node.restore_disk()?;
    }
    cluster.nodes().iter().try_for_each(Node::start)?;
    for node in majority {
        wait_until("the loss to be found", || Ok(warns_of(node, "has lost data") && node.connect().is_ok()))?;
    }
    for node in majority {
        node.stop()?;
        node.wipe_disk()?;
        fs::rename(right(node), node.data_dir())?;
    }
    majority.iter().try_for_each(|node| node.start())?;
    cluster.wait_ready()?;
    Router::new(&cluster).check(&records)
}

#[test]
fn a_link_planted_in_place_of_the_marker_is_not_followed() -> Result<()> {
    let cluster = start(single())?;
    let (node, victim) = (cluster.node("a0"), cluster.dir().join("victim"));
    node.kill();
    let mut paths = fs::read_dir(node.runtime_dir())?.flatten().map(|entry| entry.path());
    let marker = paths.find(|path| path.extension().is_some_and(|it| it == "marker")).context("there is no marker")?;
    fs::write(&victim, "precious")?;
    fs::remove_file(&marker)?;
    symlink(&victim, marker)?;
    node.start()?;
    cluster.wait_ready()?;
    assert_eq!(fs::read(victim)?, b"precious");
    assert!(warns_of(node, "symbolic link"), "{}", node.log());
    Ok(())
}

fn check_private(path: &Path) -> Result<()> {
    let mode = path.metadata()?.mode();
    ensure!(mode & 0o077 == 0, "{} has mode {mode:o}", path.display());
    if path.is_dir() { fs::read_dir(path)?.try_for_each(|entry| check_private(&entry?.path())) } else { Ok(()) }
}

#[test]
fn data_marker_and_backups_are_private_to_their_owner() -> Result<()> {
    let cluster = start(single())?;
    let (node, backup) = (cluster.node("a0"), cluster.dir().join("backup"));
    Router::new(&cluster).save(&Records::small(0..100))?;
    assert!(cluster.tool(&["backup", &backup.to_string_lossy()])?.output()?.status.success());
    node.stop()?;
    [node.data_dir(), node.runtime_dir(), backup].iter().try_for_each(|path| check_private(path))
}

/// A reboot takes the marker, and a tail of zeros then looks like a write that was never made.
#[test]
fn damage_to_the_end_of_a_log_is_a_known_loss_after_a_clean_stop_and_a_reboot() -> Result<()> {
    assert!(finds_damage_to_the_end_of_its_log_after(|node| node.stop().map(drop))?);
    Ok(())
}

#[test]
fn damage_to_the_end_of_a_log_is_a_known_loss_after_a_power_cut() {
    let cut_power = |node: &Node| {
        node.kill();
        Ok(())
    };
    assert!(finds_damage_to_the_end_of_its_log_after(cut_power).unwrap(), "the damage passes for a torn write");
}

fn finds_damage_to_the_end_of_its_log_after(stop: impl Fn(&Node) -> Result<()>) -> Result<bool> {
    let cluster = start(single())?;
    let node = cluster.node("a0");
    let log_bytes = || -> Result<_> {
        let last = node.files(DiskFile::Log)?.into_iter().max().context("there is no segment")?;
        // The file is padded beyond the last sector that has been written.
        let report = edkv_log::inspect(&edkv_log::RealDisk::existing(node.data_dir())?)?;
        Ok((report.segments.last().map_or(0, |segment| segment.used_bytes.next_multiple_of(512)), last))
    };
    let (before, _) = log_bytes()?;
    Router::new(&cluster).save(&Records::small(0..10))?;
    stop(node)?;
    node.delete_marker()?;
    let (after, segment) = log_bytes()?;
    ensure!(after > before, "there is nothing to damage");
    fs::File::options().write(true).open(segment)?.write_all_at(&vec![0; (after - before) as usize], before)?;

    let logged = node.log().len();
    node.start()?;
    wait_until("a verdict on the disk", || Ok(node.log()[logged..].contains("the data directory")))?;
    Ok(warns_of(node, "has lost data"))
}

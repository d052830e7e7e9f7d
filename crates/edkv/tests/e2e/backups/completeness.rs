//! A backup or a restore that exits with 0 is whole, and planned work makes neither fail without need.

use std::fs;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use edkv_lab::{Cluster, Node, Options, wait_for};
use edkv_wire::resp::Reply;
use rustix::process::{Pid, Signal, kill_process};

use crate::backups::backup_and_inspect::edkv;
use crate::placement::splits::split;
use crate::security::users::{change, say};
use crate::support::{Process, Records, Router, led_by_a0, single, small, start, wait_until};

pub(crate) fn with_records(options: Options) -> Result<(Cluster, Records)> {
    let (cluster, records) = (start(options)?, Records::small(0..200));
    Router::new(&cluster).save(&records)?;
    Ok((cluster, records))
}

/// Restores `backup` of `cluster` on a new node. Returns the new cluster, and what the command printed.
pub(crate) fn restore(cluster: &Cluster, backup: &str, flags: &[&str], code: i32) -> Result<(Cluster, String)> {
    let (other, from) =
        (Cluster::start_uninitialized(single())?, format!("--from={}", cluster.dir().join(backup).display()));
    let printed = edkv(&other, &[&["init", "--cluster=cluster.toml", &from], flags].concat(), "", code)?;
    Ok((other, printed))
}

fn copies_begun(node: &Node) -> usize {
    node.log().matches("begins to copy").count()
}

#[test]
fn a_command_line_that_knows_of_no_splits_gets_no_half_of_a_shard() -> Result<()> {
    let cluster = start(Options { shards: 2, ..single() })?;
    split(&cluster, &["1"])?;
    let mut connection = cluster.node("a0").connect()?;
    assert!(say(&mut connection, "ED.BACKUP BEGIN 1")?.contains("shard 1 has been split"));
    assert!(matches!(connection.call(&["ED.BACKUP", "BEGIN", "0"])?, Reply::Bulk(_)));
    Ok(())
}

#[test]
fn a_backup_that_a_split_crosses_fails_without_copying_the_rest() -> Result<()> {
    let (cluster, _) = with_records(Options { shards: 2, ..single() })?;
    // At this rate the first shard alone takes over half an hour.
    let mut backup = Process(cluster.tool(&["backup", "saved", "--rate=1B"])?.stderr(Stdio::piped()).spawn()?);
    wait_until("the first copy", || Ok(copies_begun(cluster.node("a0")) > 0))?;
    split(&cluster, &["1"])?;
    assert_eq!(backup.wait_for_exit()?.code(), Some(1));
    let printed = std::io::read_to_string(backup.0.stderr.take().context("it was asked for")?)?;
    assert!(printed.contains("a shard was split during the backup"), "{printed}");
    assert!(!cluster.dir().join("saved.partial").exists());
    Ok(())
}

#[test]
fn a_backup_outlasts_a_restart_of_each_source_in_turn() -> Result<()> {
    let (cluster, records) = (start(Options { shards: 1, ..small() })?, Records::large(0));
    Router::new(&cluster).save(&records)?;
    let mut backup = Process(cluster.tool(&["backup", "saved", "--rate=1500KiB"])?.spawn()?);
    let copied = || -> Result<u64> {
        fs::read_dir(cluster.dir().join("saved.partial"))?.map(|file| Ok(file?.metadata()?.len())).sum()
    };
    for _ in 0..2 {
        // Each copy is lost after more than the command's timeout.
        wait_until("half of a copy", || Ok(copied()? > 8 << 20))?;
        let pid = Pid::from_child(&backup.0);
        kill_process(pid, Signal::STOP)?;
        cluster.nodes().iter().try_for_each(|node| node.restart().and_then(|()| cluster.wait_ready()))?;
        let before: usize = cluster.nodes().iter().map(copies_begun).sum();
        kill_process(pid, Signal::CONT)?;
        let has_begun = || cluster.nodes().iter().map(copies_begun).sum::<usize>() > before;
        wait_until("another copy", || Ok(has_begun() || backup.0.try_wait()?.is_some()))?;
    }
    ensure!(backup.wait_for_exit()?.success());
    Router::new(&restore(&cluster, "saved", &[], 0)?.0).check(&records)
}

#[test]
fn a_node_at_its_limit_of_clients_has_room_for_a_backup_of_all_its_shards() -> Result<()> {
    back_up_a_full_node(20)
}

#[test]
fn a_full_node_is_backed_up_although_it_has_more_shards_than_places() -> Result<()> {
    back_up_a_full_node(64)
}

fn back_up_a_full_node(shards: u32) -> Result<()> {
    let (cluster, records) = with_records(Options { shards, ..single() })?;
    let node = cluster.node("a0");
    node.stop()?;
    let (serve, mut limited) = (node.serve_command()?, Command::new("sh"));
    limited.args(["-c", r#"ulimit -n 512; exec "$@""#, "sh"]).arg(serve.get_program()).args(serve.get_args());
    let _process = Process(limited.stderr(Stdio::null()).spawn()?);
    wait_for("the node to serve", || edkv(&cluster, &["status"], "", 0))?;
    let client = || {
        let mut connection = node.connect()?;
        ensure!(say(&mut connection, "PING")? == "PONG");
        Ok(connection)
    };
    let _crowd = (0..256).map(|_| wait_for("a place", client)).collect::<Result<Vec<_>>>()?;
    assert!(client().is_err());
    assert!(edkv(&cluster, &["backup", "saved", "--timeout=20s"], "", 0)?.contains(&format!("Saved {shards} shards")));
    Router::new(&restore(&cluster, "saved", &[], 0)?.0).check(&records)
}

#[test]
fn users_that_are_damaged_or_missing_are_not_restored_in_silence() -> Result<()> {
    let cluster = start(single())?;
    change(&mut cluster.node("a0").connect()?, "SETUSER billing on >pw +@all ~trip:* durable")?;
    edkv(&cluster, &["backup", "saved"], "", 0)?;
    let (manifest, verify) = (cluster.dir().join("saved/manifest.json"), ["backup", "--verify", "saved"]);
    let intact = fs::read_to_string(&manifest)?;
    for (good, bad) in [("\"users\"", "\"usurs\""), ("~trip:*", "~trip**")] {
        fs::write(&manifest, intact.replace(good, bad))?;
        assert!(edkv(&cluster, &verify, "", 1)?.contains("manifest.json: it is damaged"));
        restore(&cluster, "saved", &[], 1)?;
    }
    fs::remove_file(&manifest)?;
    edkv(&cluster, &verify, "", 7)?;
    assert!(restore(&cluster, "saved", &[], 1)?.1.contains("such as billing"));
    assert!(restore(&cluster, "saved", &["--allow-missing-users"], 0)?.1.contains("only the built-in users"));

    cluster.stop_all()?;
    edkv(&cluster, &["inspect", &cluster.node("a0").data_dir().to_string_lossy(), "--export=exported"], "", 0)?;
    let (restored, _) = restore(&cluster, "exported", &[], 0)?;
    assert_eq!(say(&mut restored.node("a0").connect()?, "ACL USERS")?, "[billing default]");
    Ok(())
}

#[test]
fn a_backup_that_has_lost_its_manifest_does_not_verify_although_no_user_is_durable() {
    let cluster = start(single()).unwrap();
    change(&mut cluster.node("a0").connect().unwrap(), "SETUSER maps on >pw +@read ~map:*").unwrap();
    edkv(&cluster, &["backup", "saved"], "", 0).unwrap();
    fs::remove_file(cluster.dir().join("saved/manifest.json")).unwrap();
    let output = cluster.tool(&["backup", "--verify", "saved"]).unwrap().output().unwrap();
    assert!(!output.status.success(), "the backup passes for whole");
}

/// An empty node, beside which the backup `saved` has no manifest, and files that do not ask for one, as those of `8d601802`.
fn before_a_restore_in_doubt(secure: bool) -> Result<Cluster> {
    let ((old, _), cluster) = (with_records(single())?, Cluster::start_uninitialized(Options { secure, ..single() })?);
    edkv(&old, &["backup", &cluster.dir().join("saved").display().to_string()], "", 0)?;
    fs::remove_file(cluster.dir().join("saved/manifest.json"))?;
    Ok(cluster)
}

#[test]
fn a_backup_that_may_have_lost_its_users_needs_a_flag_where_the_nodes_have_passwords() -> Result<()> {
    let cluster = before_a_restore_in_doubt(true)?;
    assert!(crate::tools::init::edkv(&cluster, &["init", "--from=saved"], 1)?.contains("--allow-missing-users"));
    crate::tools::init::edkv(&cluster, &["init", "--from=saved", "--allow-missing-users"], 0).map(drop)
}

#[test]
#[should_panic(expected = "known issue: the restore goes ahead")]
fn a_backup_that_may_have_lost_its_users_needs_a_flag_where_the_nodes_have_no_passwords() {
    let cluster = before_a_restore_in_doubt(false).unwrap();
    let output = cluster.init_command().arg("--from=saved").current_dir(cluster.dir()).output().unwrap();
    assert!(!output.status.success(), "known issue: the restore goes ahead");
}

#[test]
fn a_restore_whose_users_shut_it_out_says_so_at_once() -> Result<()> {
    let cluster = start(single())?;
    change(&mut cluster.node("a0").connect()?, "SETUSER default resetpass >new")?;
    ensure!(cluster.tool(&["backup", "saved"])?.env("EDKV_PASSWORD", "new").status()?.success());
    let (_, printed) = restore(&cluster, "saved", &["--wait=60s"], 5)?;
    assert!(printed.contains("The backup's users are in force"), "{printed}");
    Ok(())
}

#[test]
fn files_whose_slots_overlap_do_not_verify() -> Result<()> {
    let (cluster, _) = with_records(Options { shards: 1, ..single() })?;
    let (node, path) = (cluster.node("a0"), |name| cluster.dir().join(name));
    node.stop().and_then(|()| node.save_disk()).and_then(|()| node.start()).and_then(|()| cluster.wait_ready())?;
    split(&cluster, &["0"])?;
    edkv(&cluster, &["backup", "saved"], "", 0)?;
    // This disk has a placement with the child, and a parent that still has both halves.
    node.stop()?;
    let placement = fs::read(node.data_dir().join("cluster_meta"))?;
    node.restore_disk().and_then(|()| Ok(fs::write(node.data_dir().join("cluster_meta"), placement)?))?;
    edkv(&cluster, &["inspect", &node.data_dir().to_string_lossy(), "--export=mixed"], "", 0)?;
    fs::copy(path("saved/shard-00001.backup"), path("mixed/shard-00001.backup"))?;
    assert!(edkv(&cluster, &["backup", "--verify", "mixed"], "", 1)?.contains("overlap"));
    Ok(())
}

#[test]
fn a_backup_from_before_splits_recovers_each_shard_with_its_own_keys() -> Result<()> {
    let (cluster, records) = with_records(Options { shards: 2, ..led_by_a0() })?;
    edkv(&cluster, &["backup", "before"], "", 0)?;
    split(&cluster, &["--to", "5"])?;
    Router::new(&cluster).save(&Records { version: 1, ..Records::small(0..200) })?;
    crate::recovery::lost_majorities::lose_majority(&cluster)?;
    edkv(&cluster, &["recover", "--shards=0-4", "--from=before", "--yes", "--timeout=60s"], "", 0)?;
    Router::new(&cluster).check(&records)?;
    assert_eq!(cluster.node("a0").status()?.replicas.iter().map(|replica| replica.keys).sum::<u64>(), 200);
    Ok(())
}

#[test]
fn one_file_of_a_cluster_with_other_slots_recovers_no_shard() -> Result<()> {
    let (cluster, _) = with_records(Options { shards: 2, ..single() })?;
    split(&cluster, &["0"])?;
    edkv(&cluster, &["backup", "saved"], "", 0)?;
    // Shard 0 has a quarter of the slots there, and a third here.
    let other = start(Options { shards: 3, ..led_by_a0() })?;
    crate::recovery::lost_majorities::lose_majority(&other)?;
    let from = format!("--from={}", cluster.dir().join("saved/shard-00000.backup").display());
    let printed = edkv(&other, &["recover", "--shards=0", &from, "--yes", "--timeout=60s"], "", 1)?;
    assert!(printed.contains("only part of another cluster's backup"), "{printed}");
    Ok(())
}

#[test]
fn a_restore_outlasts_the_time_by_which_a_lost_stream_id_can_be_ahead() -> Result<()> {
    let ((old, _), new) = (with_records(single())?, Cluster::start_uninitialized(single())?);
    edkv(&old, &["backup", &new.dir().join("saved").display().to_string()], "", 0)?;
    let began = std::time::Instant::now();
    let _init = Process(new.init_command().arg("--from=saved").current_dir(new.dir()).stdout(Stdio::null()).spawn()?);
    wait_for("the cluster to be made", || new.node("a0").placement())?;
    assert!(began.elapsed().as_millis() > edkv_store::MAX_ID_AHEAD_MS.into());
    Ok(())
}

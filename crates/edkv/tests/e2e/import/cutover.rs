//! An import undoes no write of the application, however the cluster came to be in use.

use std::process::Stdio;

use anyhow::{Context, Result};
use edkv_lab::{Cluster, Node, Options, wait_for, wait_until};
use edkv_wire::resp::Reply;

use crate::backup_evidence::{restore, with_records};
use crate::backups::edkv;
use crate::support::{Process, Router, address, is_refusal, led_by_a0, receipt, single, small, start};

#[test]
fn the_last_import_undoes_no_write_in_a_restored_cluster() {
    let ((source, _), cluster) = (with_records(single()).unwrap(), start(single()).unwrap());
    let last = ["import", "--replace", "--delete", "--from", &address(&source, "a0")];
    edkv(&cluster, &last, "", 0).unwrap();
    Router::new(&cluster).call(&["ED.SET", "fare", "paid", "DURABLE"]).unwrap();
    edkv(&cluster, &["backup", "saved"], "", 0).unwrap();
    let (restored, _) = restore(&cluster, "saved", &[], 0).unwrap();
    restored.tool(&last).unwrap().output().unwrap();
    let fare = Router::new(&restored).call(&["GET", "fare"]).unwrap();
    assert_ne!(fare, Reply::Nil, "the import undoes a synced write");
}

#[test]
fn a_plain_import_brings_no_deleted_key_back_to_a_restored_cluster() -> Result<()> {
    let ((source, _), (cluster, _)) = (with_records(single())?, with_records(single())?);
    assert_eq!(Router::new(&cluster).call(&["DEL", "record:0"])?, Reply::Int(1));
    edkv(&cluster, &["backup", "saved"], "", 0)?;
    let (restored, _) = restore(&cluster, "saved", &[], 0)?;
    let output = restored.tool(&["import", "--from", &address(&source, "a0")])?.output()?;
    assert!(String::from_utf8_lossy(&output.stdout).contains("record:0"), "{output:?}");
    assert_eq!(Router::new(&restored).call(&["GET", "record:0"])?, Reply::Nil);
    Ok(())
}

/// As after a cutover on a build that kept no record of it.
#[test]
fn an_import_deletes_no_key_of_a_cluster_that_no_import_has_found_empty() -> Result<()> {
    let ((source, _), (cluster, _)) = (with_records(single())?, with_records(single())?);
    let (mut router, from) = (Router::new(&cluster), address(&source, "a0"));
    router.call(&["ED.SET", "fare", "paid", "DURABLE"])?;
    edkv(&cluster, &["import", "--from", &from], "", 0)?;
    let output = cluster.tool(&["import", "--replace", "--delete", "--from", &from])?.output()?;
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stdout).contains("fare"), "{output:?}");
    assert_ne!(router.call(&["GET", "fare"])?, Reply::Nil);
    Ok(())
}

#[test]
fn a_plain_import_brings_no_deleted_key_back_to_a_cluster_that_had_a_key_of_its_own() -> Result<()> {
    let ((source, _), cluster) = (with_records(single())?, start(single())?);
    let (mut router, from) = (Router::new(&cluster), format!("--from={}", address(&source, "a0")));
    router.call(&["SET", "trial", "1"])?;
    edkv(&cluster, &["import", "--undo-later-writes", "--match=record:0", &from], "", 0)?;
    edkv(&cluster, &["import", "--undo-later-writes", &from], "", 0)?;
    assert_eq!(router.call(&["DEL", "record:1"])?, Reply::Int(1));
    assert!(edkv(&cluster, &["import", &from], "", 1)?.contains("record:1"));
    assert_eq!(router.call(&["GET", "record:1"])?, Reply::Nil);
    Ok(())
}

#[test]
fn a_plain_import_brings_no_deleted_key_back_to_a_cluster_with_no_record() {
    let ((source, _), (cluster, _)) = (with_records(single()).unwrap(), with_records(single()).unwrap());
    let mut router = Router::new(&cluster);
    router.call(&["DEL", "record:0"]).unwrap();
    cluster.tool(&["import", "--from", &address(&source, "a0")]).unwrap().output().unwrap();
    assert_eq!(router.call(&["GET", "record:0"]).unwrap(), Reply::Nil, "the deleted key is back");
}

/// `event` follows the import of a key `brief` with this `expiry`.
fn check_is_no_use_and_a_write_is(expiry: &[&str], event: impl FnOnce(&Cluster) -> Result<()>) -> Result<()> {
    let ((source, _), cluster) = (with_records(single())?, start(single())?);
    let (mut router, from) = (Router::new(&cluster), format!("--from={}", address(&source, "a0")));
    Router::new(&source).call(&[&["SET", "brief", "1"], expiry].concat())?;
    edkv(&cluster, &["import", &from], "", 0)?;
    event(&cluster)?;
    Router::new(&source).call(&["ED.SET", "late", "1", "DURABLE"])?;
    edkv(&cluster, &["import", "--replace", &from], "", 0)?;

    router.call(&["ED.SET", "record:0", "paid", "DURABLE"])?;
    assert!(edkv(&cluster, &["import", "--replace", "--delete", &from], "", 1)?.contains("record:0"));
    assert_eq!(router.call(&["STRLEN", "record:0"])?, Reply::Int(4));
    Ok(())
}

#[test]
fn a_write_after_a_plain_import_counts_as_use_and_an_expiry_or_an_election_does_not() -> Result<()> {
    check_is_no_use_and_a_write_is(&["EX", "1000"], |cluster| {
        // Under an import's name, so that only the expiry can count.
        let mut hastener = cluster.node("a0").connect()?;
        hastener.call(&["CLIENT", "SETNAME", edkv_wire::import::GUARDED])?;
        assert_eq!(hastener.call(&["PEXPIRE", "brief", "1"])?, Reply::Int(1));
        wait_until("the expiry", || Ok(hastener.call(&["EXISTS", "brief"])? == Reply::Int(0)))
    })?;
    check_is_no_use_and_a_write_is(&[], |cluster| cluster.node("a0").restart().and_then(|()| cluster.wait_ready()))
}

/// Starts the import `command`, and returns once it has read a key of `cluster`.
fn start_slow_import(cluster: &Cluster, command: &[&str]) -> Result<Process> {
    let reads = || -> Result<Option<String>> {
        let info = cluster.node("a0").connect()?.call(&["INFO", "commandstats"])?;
        let text = String::from_utf8_lossy(info.as_bytes().unwrap_or_default());
        Ok(text.lines().find_map(|line| Some(line.strip_prefix("cmdstat_type:")?.split_once(',')?.0.to_owned())))
    };
    let (before, mut import) = (reads()?, cluster.tool(command)?);
    let process = Process(import.arg("--keys-per-second=50").stdout(Stdio::null()).spawn()?);
    wait_until("the import to begin", || Ok(reads()? != before)).map(|()| process)
}

#[test]
fn a_plain_import_brings_no_deleted_key_back_after_a_needless_one_was_killed() -> Result<()> {
    for (first_command, flags) in [(["GET", "trial"], &[][..]), (["INCR", "trial"], &["--undo-later-writes"])] {
        let ((source, _), cluster) = (with_records(single())?, start(single())?);
        let (mut router, plain) = (Router::new(&cluster), ["import", "--from", &address(&source, "a0")]);
        router.call(&first_command)?;
        edkv(&cluster, &[&plain, flags].concat(), "", 0)?;
        drop(start_slow_import(&cluster, &plain)?);
        assert_eq!(router.call(&["DEL", "record:1"])?, Reply::Int(1));
        assert!(edkv(&cluster, &plain, "", 1)?.contains("record:1"));
        assert_eq!(router.call(&["GET", "record:1"])?, Reply::Nil);
    }
    Ok(())
}

/// Whether a synced put outlasts a last import that runs meanwhile, or that `is_killed` before and run again.
fn outlasts_a_last_import(has_finished_before: bool, is_killed: bool) -> Result<bool> {
    let ((source, _), cluster) = (with_records(single())?, start(single())?);
    let (mut router, from) = (Router::new(&cluster), format!("--from={}", address(&source, "a0")));
    let last = ["import", "--replace", "--delete", &from];
    if has_finished_before {
        edkv(&cluster, &last, "", 0)?;
    }
    let running = Some(start_slow_import(&cluster, &last)?).filter(|_| !is_killed);
    router.call(&["ED.SET", "fare", "paid", "DURABLE"])?;
    match running {
        Some(mut import) => drop(import.wait_for_exit()?),
        None => drop(cluster.tool(&last)?.output()?),
    }
    Ok(router.call(&["GET", "fare"])? != Reply::Nil)
}

#[test]
fn a_repeated_last_import_undoes_no_write_whether_it_is_killed_or_runs_across_the_cutover() -> Result<()> {
    assert!(outlasts_a_last_import(true, true)? && outlasts_a_last_import(true, false)?);
    Ok(())
}

#[test]
fn an_import_undoes_no_write_of_an_application_that_starts_before_it_has_finished() {
    assert!(outlasts_a_last_import(false, true).unwrap(), "the import undoes a synced write");
}

#[test]
fn a_running_import_undoes_no_write_of_an_application_that_starts_meanwhile() -> Result<()> {
    assert!(outlasts_a_last_import(false, false)?);
    Ok(())
}

#[test]
fn a_write_to_a_key_that_expires_counts_as_use_although_its_node_crashes_at_once() -> Result<()> {
    let ((source, _), cluster) = (with_records(single())?, start(single())?);
    let from = format!("--from={}", address(&source, "a0"));
    edkv(&cluster, &["import", &from], "", 0)?;
    Router::new(&cluster).call(&["ED.SET", "fare", "paid", "EX", "1000", "DURABLE"])?;
    cluster.node("a0").kill();
    cluster.node("a0").restart().and_then(|()| cluster.wait_ready())?;
    assert!(edkv(&cluster, &["import", "--replace", "--delete", &from], "", 1)?.contains("fare"));
    assert_ne!(Router::new(&cluster).call(&["GET", "fare"])?, Reply::Nil);
    Ok(())
}

/// The reply of the leader to the delete of an import that began before the write.
fn reply_to_a_running_import(cluster: &Cluster) -> Result<Reply> {
    wait_for("the next leader to answer", || {
        let mut import = cluster.leader(0).context("there is none")?.connect()?;
        import.call(&["CLIENT", "SETNAME", edkv_wire::import::GUARDED])?;
        Some(import.call(&["DEL", "fare"])?).filter(|it| !is_refusal(it)).context("it waits")
    })
}

/// Returns the leader that took the write.
fn pay_fare(cluster: &Cluster) -> Result<&Node> {
    wait_for("a leader to take the write", || {
        let leader = cluster.leader(0).context("there is none")?;
        receipt(&leader.connect()?.call(&["ED.SET", "fare", "paid", "DURABLE"])?).map(|_| leader)
    })
}

#[test]
fn a_running_import_undoes_no_write_that_only_an_earlier_leader_took() -> Result<()> {
    let (source, cluster) = (start(single())?, start(Options { shards: 1, ..small() })?);
    edkv(&cluster, &["import", "--from", &address(&source, "a0")], "", 0)?;
    pay_fare(&cluster)?.stop()?;
    assert!(format!("{:?}", reply_to_a_running_import(&cluster)?).contains("another client has written"));
    Ok(())
}

#[test]
fn a_running_import_undoes_no_write_through_a_leader_that_was_down_at_that_write() -> Result<()> {
    let (source, cluster) = (start(single())?, start(Options { shards: 1, ..led_by_a0() })?);
    edkv(&cluster, &["import", "--from", &address(&source, "a0")], "", 0)?;
    cluster.node("a0").stop()?;
    let writer = pay_fare(&cluster)?;
    cluster.node("a0").start()?;
    wait_until("a0 to lead", || Ok(cluster.leader(0).is_some_and(|leader| leader.id() == "a0")))?;
    writer.stop()?;
    assert!(format!("{:?}", reply_to_a_running_import(&cluster)?).contains("another client has written"));
    Ok(())
}

/// `a0` is down when an import begins, and then takes a write.
fn with_a_write_on_a_node_without_a_record() -> Result<Cluster> {
    let (source, cluster) = (start(single())?, start(Options { shards: 1, ..led_by_a0() })?);
    let a0 = cluster.node("a0");
    a0.stop()?;
    wait_for("an import", || edkv(&cluster, &["import", "--from", &address(&source, "a0")], "", 0))?;
    a0.start()?;
    wait_for("a0 to take the write", || receipt(&a0.connect()?.call(&["ED.SET", "fare", "paid", "DURABLE"])?))?;
    Ok(cluster)
}

#[test]
fn a_running_import_undoes_no_write_on_a_node_that_missed_its_beginning() -> Result<()> {
    let reply = reply_to_a_running_import(&with_a_write_on_a_node_without_a_record()?)?;
    assert!(format!("{reply:?}").contains("another client has written"), "{reply:?}");
    Ok(())
}

#[test]
#[should_panic(expected = "known issue: the import may delete the write")]
fn a_running_import_undoes_no_write_on_a_node_that_missed_its_beginning_and_has_stopped_since() {
    let is_deleted = || -> Result<bool> {
        let cluster = with_a_write_on_a_node_without_a_record()?;
        cluster.node("a0").restart()?;
        Ok(reply_to_a_running_import(&cluster)? == Reply::Int(1))
    };
    assert!(!is_deleted().unwrap(), "known issue: the import may delete the write");
}

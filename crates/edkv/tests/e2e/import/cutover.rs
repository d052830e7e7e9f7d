//! An import undoes no write of the application, however the cluster came to be in use.

use std::process::Stdio;

use anyhow::{Context, Result};
use edkv_cluster::AdminOp;
use edkv_lab::{Cluster, Node, Options, wait_for, wait_until};
use edkv_wire::resp::Reply;

use super::{Import, connect_as, key_count, link_of, promote, standby};
use crate::backups::backup_and_inspect::edkv;
use crate::backups::completeness::{restore, with_records};
use crate::security::users::say;
use crate::support::{Process, Router, address, bulk, is_refusal, led_by_a0, receipt, single, small, start};

#[test]
fn the_last_import_undoes_no_write_in_a_restored_cluster() -> Result<()> {
    let ((source, records), cluster) = (with_records(single())?, standby(single())?);
    let last = ["import", "--replace", "--delete", "--from", &address(&source, "a0")];
    edkv(&cluster, &last, "", 0)?;
    // Even the backup of a standby makes a primary.
    edkv(&cluster, &["backup", "saved"], "", 0)?;
    let (restored, _) = restore(&cluster, "saved", &[], 0)?;
    let mut router = Router::new(&restored);
    receipt(&router.call(&["ED.SET", "fare", "paid", "DURABLE"])?)?;
    assert!(edkv(&restored, &last, "", 1)?.contains("fare"));
    assert_eq!(router.call(&["GET", "fare"])?, bulk("paid"));
    router.check(&records)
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
fn a_cluster_in_use_gains_only_missing_keys_and_is_warned_of_deleted_ones() -> Result<()> {
    let ((source, _), (cluster, _)) = (with_records(single())?, with_records(single())?);
    let (mut router, from) = (Router::new(&cluster), address(&source, "a0"));
    router.call(&["SET", "record:1", "paid"])?;
    for flags in [&[][..], &["--only-missing"]] {
        assert_eq!(router.call(&["DEL", "record:0"])?, Reply::Int(1));
        let ended = Import::spawn(&mut Import::command(&cluster, &from, flags)?)?.expect(1)?;
        ended.names(&[("0\t\"record:1\"", "another value")]);
        ended.says("can bring back keys that edkv's clients have deleted");
        assert_eq!(router.call(&["GET", "record:1"])?, bulk("paid"));
    }
    assert_eq!(key_count(&cluster)?, 200);
    Ok(())
}

#[test]
fn a_large_collection_is_not_added_over_a_key_that_a_client_makes_meanwhile() -> Result<()> {
    let (source, cluster) = (start(single())?, start(single())?);
    let (mut old, mut new) = (source.node("a0").connect()?, cluster.node("a0").connect()?);
    // Each field that expires takes a write of its own, so the copy lasts for a while.
    for thousand in 0..50 {
        let fields = String::from_iter((0..1000).map(|number| format!(" {thousand}:{number} old")));
        say(&mut old, &format!("HSETEX fares EX 9000 FIELDS 1000{fields}"))?;
    }
    let import = Import::spawn(&mut Import::command(&cluster, &address(&source, "a0"), &["--only-missing"])?)?;
    wait_until("the temporary key", || Ok(say(&mut new, "KEYS *in-progress* LOCAL")? != "[]"))?;
    import.while_paused(|| say(&mut new, "HSET fares own paid; HLEN fares").map(|it| assert_eq!(it, "1")))?;
    import.expect(1)?.names(&[("0\t\"fares\"", "another value")]);
    assert_eq!((say(&mut new, "HGETALL fares")?.as_str(), key_count(&cluster)?), ("[own paid]", 1));
    Ok(())
}

/// The second import takes the first one's temporary key for an abandoned one.
#[test]
fn two_imports_at_once_add_no_part_of_a_hash_whose_fields_expire() -> Result<()> {
    let (source, cluster) = (start(single())?, start(single())?);
    let (mut old, mut new) = (source.node("a0").connect()?, cluster.node("a0").connect()?);
    for thousand in 0..50 {
        let fields = String::from_iter((0..1000).map(|number| format!(" {thousand}:{number} old")));
        say(&mut old, &format!("HSETEX fares EX 9000 FIELDS 1000{fields}"))?;
    }
    let from = address(&source, "a0");
    let first = Import::spawn(&mut Import::command(&cluster, &from, &["--only-missing"])?)?;
    wait_until("the temporary key to grow", || {
        let temporary = new.call(&["KEYS", "*in-progress*", "LOCAL"])?;
        let key = temporary.as_array().and_then(|keys| keys.first()?.as_str()).context("there is none")?;
        Ok(new.call(&["HLEN", key])?.as_int::<u64>() > Some(1))
    })?;
    first.while_paused(|| edkv(&cluster, &["import", "--match=trip:*", "--from", &from], "", 0).map(drop))?;
    first.expect(0)?;
    assert_eq!((say(&mut new, "HLEN fares")?.as_str(), key_count(&cluster)?), ("50000", 1));
    Ok(())
}

#[test]
fn an_expiry_and_a_restart_between_two_imports_hinder_nothing() -> Result<()> {
    let ((source, _), cluster) = (with_records(single())?, standby(single())?);
    let (mut old, from) = (Router::new(&source), format!("--from={}", address(&source, "a0")));
    old.call(&["SET", "brief", "1", "PX", "3000"])?;
    edkv(&cluster, &["import", &from], "", 0)?;
    wait_until("the expiry", || Ok(key_count(&cluster)? == 200))?;
    cluster.node("a0").restart().and_then(|()| cluster.wait_ready())?;
    old.call(&["ED.SET", "record:0", "late", "DURABLE"])?;
    edkv(&cluster, &["import", "--replace", &from], "", 0)?;
    assert_eq!(Router::new(&cluster).call(&["GET", "record:0"])?, bulk("late"));
    Ok(())
}

/// Starts the import `command`, and returns once it has read a key of `cluster`.
fn start_slow_import(cluster: &Cluster, command: &[&str]) -> Result<Process> {
    let reads = || -> Result<Option<String>> {
        let info = cluster.node("a0").connect()?.call(&["INFO", "commandstats"])?;
        let text = String::from_utf8_lossy(info.as_bytes().unwrap_or_default());
        Ok(text.lines().find_map(|line| Some(line.strip_prefix("cmdstat_get:")?.split_once(',')?.0.to_owned())))
    };
    let (before, mut import) = (reads()?, cluster.tool(command)?);
    let process = Process(import.arg("--keys-per-second=50").stdout(Stdio::null()).spawn()?);
    wait_until("the import to begin", || Ok(reads()? != before)).map(|()| process)
}

/// Whether a synced put outlasts a last import that runs across the promotion, or that `is_killed` before and run again.
fn outlasts_a_last_import(has_finished_before: bool, is_killed: bool) -> Result<bool> {
    let ((source, _), cluster) = (with_records(single())?, standby(single())?);
    let (mut router, from) = (Router::new(&cluster), format!("--from={}", address(&source, "a0")));
    let last = ["import", "--replace", "--delete", &from];
    if has_finished_before {
        edkv(&cluster, &last, "", 0)?;
    }
    let running = Some(start_slow_import(&cluster, &last)?).filter(|_| !is_killed);
    edkv(&cluster, &["promote", "--force", "--timeout=60s"], "", 0)?;
    receipt(&router.call(&["ED.SET", "fare", "paid", "DURABLE"])?)?;
    let status = match running {
        Some(mut import) => import.wait_for_exit()?,
        None => cluster.tool(&last)?.output()?.status,
    };
    Ok(!status.success() && router.call(&["GET", "fare"])? != Reply::Nil)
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

/// Checks that the leader refuses the delete of an import that began under `link`, before the fare was paid.
fn check_refuses_a_running_import(cluster: &Cluster, link: &str) -> Result<()> {
    let reply = wait_for("the next leader to answer", || {
        let mut import = connect_as(cluster.leader(0).context("there is none")?, link)?;
        Some(import.call(&["DEL", "fare"])?).filter(|it| !is_refusal(it)).context("it waits")
    })?;
    assert!(format!("{reply:?}").contains("READONLY this cluster has been promoted"), "{reply:?}");
    assert_eq!(Router::new(cluster).call(&["GET", "fare"])?, bulk("paid"));
    Ok(())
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
    let cluster = standby(Options { shards: 1, ..small() })?;
    let link = link_of(&cluster)?;
    promote(&cluster)?;
    pay_fare(&cluster)?.stop()?;
    check_refuses_a_running_import(&cluster, &link)
}

#[test]
fn a_running_import_undoes_no_write_through_a_leader_that_was_down_at_that_write() -> Result<()> {
    let cluster = standby(Options { shards: 1, ..led_by_a0() })?;
    let link = link_of(&cluster)?;
    cluster.node("a0").stop()?;
    promote(&cluster)?;
    let writer = pay_fare(&cluster)?;
    cluster.node("a0").start()?;
    wait_until("a0 to lead", || Ok(cluster.leader(0).is_some_and(|leader| leader.id() == "a0")))?;
    writer.stop()?;
    check_refuses_a_running_import(&cluster, &link)
}

/// `a0` is down when the cluster becomes a standby and an import begins. It then refuses a write, and takes it after the
/// promotion. Also returns the import's link.
fn with_a_write_on_a_node_that_missed_the_import() -> Result<(Cluster, String)> {
    let (source, cluster) = (start(single())?, start(Options { shards: 1, ..led_by_a0() })?);
    let a0 = cluster.node("a0");
    a0.stop()?;
    edkv(&cluster, &["follow", "--timeout=60s"], "", 0)?;
    let link = link_of(&cluster)?;
    wait_for("an import", || edkv(&cluster, &["import", "--from", &address(&source, "a0")], "", 0))?;
    a0.start()?;
    let pay = || a0.connect()?.call(&["ED.SET", "fare", "paid", "DURABLE"]);
    let early = wait_for("a0 to lead", || Some(pay()?).filter(|it| !is_refusal(it)).context("it refuses"))?;
    assert!(format!("{early:?}").contains("READONLY this cluster is a standby"), "{early:?}");
    promote(&cluster)?;
    wait_for("a0 to take the write", || receipt(&pay()?))?;
    Ok((cluster, link))
}

#[test]
fn a_running_import_undoes_no_write_on_a_node_that_missed_its_beginning() -> Result<()> {
    let (cluster, link) = with_a_write_on_a_node_that_missed_the_import()?;
    check_refuses_a_running_import(&cluster, &link)
}

#[test]
fn a_running_import_undoes_no_write_on_a_node_that_missed_its_beginning_and_has_stopped_since() -> Result<()> {
    let (cluster, link) = with_a_write_on_a_node_that_missed_the_import()?;
    cluster.node("a0").restart()?;
    check_refuses_a_running_import(&cluster, &link)
}

#[test]
fn an_import_undoes_no_write_that_a_node_took_which_has_come_and_gone() -> Result<()> {
    let cluster = standby(Options { shards: 1, spares_per_zone: 1, ..led_by_a0() })?;
    let (link, a1) = (link_of(&cluster)?, cluster.add_node("a")?);
    cluster.admin(&AdminOp::Drain("a0".into()))?;
    wait_until("a1 to lead", || Ok(cluster.leader(0).is_some_and(|leader| leader.id() == "a1")))?;
    assert_eq!(link_of(&cluster)?, link);
    promote(&cluster)?;
    wait_for("a1 to take the write", || receipt(&a1.connect()?.call(&["ED.SET", "fare", "paid", "DURABLE"])?))?;
    cluster.admin(&AdminOp::Undrain("a0".into()))?;
    cluster.admin(&AdminOp::Remove("a1".into()))?;
    a1.wait_for_exit().and_then(|_| cluster.wait_ready())?;
    check_refuses_a_running_import(&cluster, &link)
}

#[test]
fn an_import_refills_no_emptied_cluster_while_the_node_that_emptied_it_is_down() -> Result<()> {
    let (source, cluster) = (start(single())?, standby(Options { shards: 1, ..small() })?);
    let plain = ["import", "--from", &address(&source, "a0")];
    Router::new(&source).call(&["ED.SET", "job", "charge", "DURABLE"])?;
    edkv(&cluster, &plain, "", 0)?;
    promote(&cluster)?;
    let writer = wait_for("a leader to take the delete", || {
        let leader = cluster.leader(0).context("there is none")?;
        let mut connection = leader.connect()?;
        connection.call(&["DEL", "job"])?.as_int::<u64>().context("it is refused")?;
        receipt(&connection.call(&["ED.GET", "job", "DURABLE"])?).map(|_| leader)
    })?;
    writer.stop()?;
    assert_eq!(Router::new(&cluster).call(&["GET", "job"])?, Reply::Nil);
    assert!(edkv(&cluster, &plain, "", 1)?.contains("may have been deleted"));
    assert_eq!(Router::new(&cluster).call(&["GET", "job"])?, Reply::Nil);
    Ok(())
}

/// Whether the last import succeeds with a node down, after a first one of a key with this `expiry`.
fn completes_with_a_node_down(expiry: &[&str]) -> Result<bool> {
    let (source, cluster) = (start(single())?, standby(Options { shards: 1, ..small() })?);
    let (mut old, from) = (Router::new(&source), format!("--from={}", address(&source, "a0")));
    old.call(&[&["ED.SET", "fare", "due"], expiry, &["DURABLE"]].concat())?;
    edkv(&cluster, &["import", &from], "", 0)?;
    old.call(&["ED.SET", "fare", "paid", "DURABLE"])?;
    cluster.node("c0").stop()?;
    assert_eq!(Router::new(&cluster).call(&["STRLEN", "fare"])?, Reply::Int(3));
    let is_done = cluster.tool(&["import", "--replace", "--delete", &from])?.output()?.status.success();
    promote(&cluster)?;
    Ok(is_done && Router::new(&cluster).call(&["STRLEN", "fare"])? == Reply::Int(4))
}

#[test]
fn the_last_import_completes_with_a_node_down() -> Result<()> {
    assert!(completes_with_a_node_down(&[])?);
    Ok(())
}

#[test]
fn the_last_import_of_keys_that_expire_completes_with_a_node_down() -> Result<()> {
    assert!(completes_with_a_node_down(&["EX", "9000"])?);
    Ok(())
}

#[test]
fn the_import_of_release_0_1_can_write_nothing() -> Result<()> {
    let cluster = start(single())?;
    for name in ["edkv-import", "edkv-import-undoing"] {
        let mut old = cluster.node("a0").connect()?;
        assert!(say(&mut old, &format!("HELLO 2 SETNAME {name}; SET fare due"))?.contains("is too old"));
    }
    assert_eq!(key_count(&cluster)?, 0);
    Ok(())
}

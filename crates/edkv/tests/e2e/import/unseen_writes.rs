//! An import undoes no write that a node's record may lack.

use std::fs;

use anyhow::{Context, Result};
use edkv_cluster::AdminOp;
use edkv_lab::{Cluster, Options, wait_for, wait_until};
use edkv_wire::import::{FRESH_START, USED};
use edkv_wire::resp::Reply;

use crate::backup_evidence::with_records;
use crate::backups::edkv;
use crate::support::{Process, Router, address, led_by_a0, receipt, single, small, start};
use crate::users::{change, say};

/// Offers `record` to the node `id`, and returns its copy once that has the serial number or a later one.
fn exchange(cluster: &Cluster, id: &str, record: [u64; 2]) -> Result<[u64; 2]> {
    wait_for("the record to be saved", || {
        let [serial, stage] = record.map(|number| number.to_string());
        let reply = cluster.node(id).connect()?.call(&["ED.IMPORTED", &serial, &stage])?;
        let part = |at: usize| reply.as_array().and_then(|parts| parts[at].as_int()).context("it is refused");
        Some([part(0)?, part(1)?]).filter(|copy| copy[0] >= record[0]).context("it is behind")
    })
}

/// Runs `write`, and has the lone node lose its note of that, as in a rollback, or a crash before a slow flush.
fn write_unseen(cluster: &Cluster, write: &[&str]) -> Result<()> {
    let (node, file) = (cluster.node("a0"), cluster.node("a0").data_dir().join("imported"));
    let record = fs::read(&file)?;
    let mut router = Router::new(cluster);
    router.call(write).and_then(|_| router.call(&["ED.SYNC", write[1]]))?;
    node.stop()?;
    fs::write(file, record)?;
    node.start().and_then(|()| cluster.wait_ready())
}

#[test]
fn an_import_undoes_no_write_that_a_restarted_node_has_not_noted() -> Result<()> {
    for (has_ended, expiry) in [(true, &[][..]), (true, &["EX", "9000"]), (false, &[])] {
        let ((source, _), cluster) = (with_records(single())?, start(single())?);
        let from = format!("--from={}", address(&source, "a0"));
        if has_ended {
            edkv(&cluster, &["import", &from], "", 0)?;
        } else {
            kill_once_begun(&cluster, &["import", &from])?;
        }
        write_unseen(&cluster, &[&["SET", "fare", "paid"], expiry].concat())?;
        assert!(edkv(&cluster, &["import", "--replace", "--delete", &from], "", 1)?.contains("fare"));
        assert_ne!(Router::new(&cluster).call(&["GET", "fare"])?, Reply::Nil);
    }
    Ok(())
}

/// Kills the import `command` once it has changed the record, which is minutes before it would delete a key.
fn kill_once_begun(cluster: &Cluster, command: &[&str]) -> Result<()> {
    let [before, _] = exchange(cluster, "a0", [0, 0])?;
    let _import = Process(cluster.tool(command)?.arg("--keys-per-second=1").spawn()?);
    wait_until("the import to begin", || Ok(exchange(cluster, "a0", [0, 0])?[0] > before))
}

#[test]
fn a_cluster_stays_in_use_if_the_import_that_was_to_undo_its_writes_is_killed() -> Result<()> {
    let ((source, _), cluster) = (with_records(single())?, start(single())?);
    let last = ["import", "--replace", "--delete", "--from", &address(&source, "a0")];
    edkv(&cluster, &last, "", 0)?;
    Router::new(&cluster).call(&["ED.SET", "fare", "paid", "DURABLE"])?;
    kill_once_begun(&cluster, &[&last[..], &["--undo-later-writes"]].concat())?;
    assert!(edkv(&cluster, &last, "", 1)?.contains("fare"));
    assert_ne!(Router::new(&cluster).call(&["GET", "fare"])?, Reply::Nil);
    Ok(())
}

#[test]
fn an_import_refills_no_emptied_cluster_while_the_node_that_emptied_it_is_down() -> Result<()> {
    let (source, cluster) = (start(single())?, start(Options { shards: 1, ..small() })?);
    let plain = ["import", "--from", &address(&source, "a0")];
    Router::new(&source).call(&["ED.SET", "job", "charge", "DURABLE"])?;
    edkv(&cluster, &plain, "", 0)?;
    let writer = wait_for("a leader to take the delete", || {
        let leader = cluster.leader(0).context("there is none")?;
        let mut connection = leader.connect()?;
        connection.call(&["DEL", "job"])?.as_int::<u64>().context("it is refused")?;
        receipt(&connection.call(&["ED.SYNC", "job"])?).map(|_| leader)
    })?;
    writer.stop()?;
    assert_eq!(Router::new(&cluster).call(&["GET", "job"])?, Reply::Nil);
    assert!(edkv(&cluster, &plain, "", 1)?.contains("may have been deleted"));
    assert_eq!(Router::new(&cluster).call(&["GET", "job"])?, Reply::Nil);
    Ok(())
}

/// Both keys expire, so only the node can tell.
#[test]
fn a_transaction_that_was_queued_before_an_import_counts_as_use() -> Result<()> {
    let ((source, _), cluster) = (with_records(single())?, start(single())?);
    let (mut client, from) = (cluster.node("a0").connect()?, format!("--from={}", address(&source, "a0")));
    Router::new(&source).call(&["ED.SET", "offer", "7", "EX", "9000", "DURABLE"])?;
    assert_eq!(say(&mut client, "ED.HOLD 30000; MULTI; SET fare paid EX 9000")?, "QUEUED");
    edkv(&cluster, &["import", &from], "", 0)?;
    assert_eq!(say(&mut client, "EXEC")?, "[OK]");
    assert!(edkv(&cluster, &["import", "--replace", "--delete", &from], "", 1)?.contains("fare"));
    assert_ne!(Router::new(&cluster).call(&["GET", "fare"])?, Reply::Nil);
    Ok(())
}

#[test]
fn a_later_record_keeps_the_note_of_a_write_unless_it_is_a_fresh_start() -> Result<()> {
    let cluster = start(single())?;
    exchange(&cluster, "a0", [1, 7])?;
    Router::new(&cluster).call(&["SET", "fare", "paid"])?;
    assert_eq!(exchange(&cluster, "a0", [2, 8])?, [2, 8 | USED]);
    assert_eq!(exchange(&cluster, "a0", [2 + FRESH_START, 9])?[1], 9);
    Ok(())
}

/// Whether the last import succeeds with a node down, after a first one of a key with this `expiry`.
fn completes_with_a_node_down(expiry: &[&str]) -> Result<bool> {
    let (source, cluster) = (start(single())?, start(Options { shards: 1, ..small() })?);
    let (mut old, from) = (Router::new(&source), format!("--from={}", address(&source, "a0")));
    old.call(&[&["ED.SET", "fare", "due"], expiry, &["DURABLE"]].concat())?;
    edkv(&cluster, &["import", &from], "", 0)?;
    old.call(&["ED.SET", "fare", "paid", "DURABLE"])?;
    cluster.node("c0").stop()?;
    assert_eq!(Router::new(&cluster).call(&["STRLEN", "fare"])?, Reply::Int(3));
    let is_done = cluster.tool(&["import", "--replace", "--delete", &from])?.output()?.status.success();
    Ok(is_done && Router::new(&cluster).call(&["STRLEN", "fare"])? == Reply::Int(4))
}

#[test]
fn the_last_import_completes_with_a_node_down() -> Result<()> {
    assert!(completes_with_a_node_down(&[])?);
    Ok(())
}

#[test]
#[should_panic(expected = "known issue: the import refuses")]
fn the_last_import_of_keys_that_expire_completes_with_a_node_down() {
    assert!(completes_with_a_node_down(&["EX", "9000"]).unwrap(), "known issue: the import refuses");
}

#[test]
fn an_import_notices_that_every_key_that_expires_was_deleted_unseen() -> Result<()> {
    let (source, cluster) = (start(single())?, start(single())?);
    let plain = ["import", "--from", &address(&source, "a0")];
    Router::new(&source).call(&["ED.SET", "offer", "7", "EX", "9000", "DURABLE"])?;
    edkv(&cluster, &plain, "", 0)?;
    write_unseen(&cluster, &["DEL", "offer"])?;
    assert!(edkv(&cluster, &plain, "", 1)?.contains("may have been deleted"));
    assert_eq!(Router::new(&cluster).call(&["GET", "offer"])?, Reply::Nil);
    Ok(())
}

/// The swap leaves the sum of the two keys' CRCs as it was.
#[test]
fn an_import_notices_that_two_values_were_swapped_unseen() -> Result<()> {
    let (source, cluster) = (start(single())?, start(single())?);
    let import = ["import", "--replace", "--from", &address(&source, "a0")];
    for (key, value) in [("fare:1099", "1728"), ("fare:7431", "5641")] {
        Router::new(&source).call(&["ED.SET", key, value, "DURABLE"])?;
    }
    edkv(&cluster, &import, "", 0)?;
    write_unseen(&cluster, &["SET", "fare:1099", "5641"])?;
    write_unseen(&cluster, &["SET", "fare:7431", "1728"])?;
    assert!(edkv(&cluster, &import, "", 1)?.contains("would be overwritten"));
    assert_eq!(Router::new(&cluster).call(&["GET", "fare:1099"])?.as_str(), Some("5641"));
    Ok(())
}

/// The key expires, so only the nodes can tell.
#[test]
fn an_import_undoes_no_write_that_a_node_took_which_has_come_and_gone() -> Result<()> {
    let (source, cluster) = (start(single())?, start(Options { shards: 1, spares_per_zone: 1, ..led_by_a0() })?);
    let import = ["import", "--replace", "--delete", "--from", &address(&source, "a0")];
    Router::new(&source).call(&["ED.SET", "fare", "due", "EX", "9000", "DURABLE"])?;
    edkv(&cluster, &["import", import[3], import[4]], "", 0)?;
    let a1 = cluster.add_node("a")?;
    cluster.admin(&AdminOp::Drain("a0".into()))?;
    let pay = ["ED.SET", "fare", "paid", "EX", "9000", "DURABLE"];
    wait_until("a1 to lead", || Ok(cluster.leader(0).is_some_and(|leader| leader.id() == "a1")))?;
    wait_for("a1 to take the write", || receipt(&a1.connect()?.call(&pay)?))?;
    cluster.admin(&AdminOp::Undrain("a0".into()))?;
    cluster.admin(&AdminOp::Remove("a1".into()))?;
    a1.wait_for_exit().and_then(|_| cluster.wait_ready())?;
    assert!(edkv(&cluster, &import, "", 1)?.contains("would be overwritten"));
    assert_eq!(Router::new(&cluster).call(&["GET", "fare"])?.as_str(), Some("paid"));
    Ok(())
}

#[test]
fn a_user_with_key_patterns_migrates_its_keys_and_leaves_the_others_guarded() -> Result<()> {
    let (source, cluster) = (start(single())?, start(single())?);
    let (mut old, mut new, from) = (Router::new(&source), Router::new(&cluster), address(&source, "a0"));
    new.call(&["ED.SET", "fare", "paid", "DURABLE"])?;
    change(&mut cluster.node("a0").connect()?, "SETUSER team on nopass +@all ~app:*")?;
    let itself = ["import", "--from", &address(&cluster, "a0"), "--match=app:*", "--user=team"];
    assert!(edkv(&cluster, &itself, "", 1)?.contains("name the same cluster"));
    let own = ["import", "--from", &from, "--match=app:*", "--user=team"];
    for (value, flags) in [("first", &[][..]), ("last", &["--replace", "--delete"])] {
        old.call(&["ED.SET", "app:1", value, "DURABLE"])?;
        edkv(&cluster, &[&own, flags].concat(), "", 0)?;
        assert_eq!(new.call(&["GET", "app:1"])?.as_str(), Some(value));
    }
    assert!(edkv(&cluster, &["import", "--from", &from, "--replace", "--delete"], "", 1)?.contains("fare"));
    assert_ne!(new.call(&["GET", "fare"])?, Reply::Nil);
    Ok(())
}

#[test]
fn an_import_names_the_pattern_that_its_user_lacks_for_a_hash() -> Result<()> {
    const RULE: &str = "~{*}edkv-import-in-progress:*";
    let (source, cluster) = (start(single())?, start(single())?);
    let (mut admin, from) = (cluster.node("a0").connect()?, address(&source, "a0"));
    Router::new(&source).call(&["HSET", "app:1", "fare", "12"])?;
    change(&mut admin, "SETUSER team on nopass +@all ~app:*")?;
    let import = ["import", "--from", &from, "--match=app:*", "--user=team"];
    let printed = edkv(&cluster, &import, "", 1)?;
    assert!(printed.contains(RULE), "{printed}");
    change(&mut admin, &format!("SETUSER team {RULE}"))?;
    edkv(&cluster, &import, "", 0)?;
    assert_eq!(admin.call(&["HGET", "app:1", "fare"])?.as_str(), Some("12"));
    Ok(())
}

/// Whether a synced key outlasts a first import by a user with `~app:*` and `selector`, and a last one by `default`.
fn fare_is_kept_after_an_import_with(selector: &str) -> Result<bool> {
    let (source, cluster) = (start(single())?, start(single())?);
    let (mut admin, from) = (cluster.node("a0").connect()?, address(&source, "a0"));
    admin.call(&["ED.SET", "fare", "paid", "DURABLE"])?;
    Router::new(&source).call(&["ED.SET", "trip", "new", "DURABLE"])?;
    change(&mut admin, &format!("SETUSER team on nopass +@all ~app:* {selector}"))?;
    edkv(&cluster, &["import", "--from", &from, "--user=team"], "", 1)?;
    cluster.tool(&["import", "--from", &from, "--replace", "--delete"])?.output()?;
    Ok(admin.call(&["GET", "fare"])? != Reply::Nil)
}

#[test]
fn a_selector_for_get_does_not_pass_for_the_right_to_list_every_key() -> Result<()> {
    assert!(fare_is_kept_after_an_import_with("(~* +get)")?);
    Ok(())
}

#[test]
#[should_panic(expected = "known issue: the import has deleted the fare")]
fn a_selector_for_get_and_exists_does_not_pass_for_the_right_to_list_every_key() {
    let is_kept = fare_is_kept_after_an_import_with("(~* +get +exists)").unwrap();
    assert!(is_kept, "known issue: the import has deleted the fare");
}

#[test]
fn a_user_migrates_the_keys_of_its_own_pattern_with_a_star_inside() -> Result<()> {
    let (source, cluster) = (start(single())?, start(single())?);
    let (mut admin, from) = (cluster.node("a0").connect()?, address(&source, "a0"));
    change(&mut admin, "SETUSER team on nopass +@all ~app:*:loc")?;
    let own = ["import", "--from", &from, "--match=app:*:loc", "--user=team"];
    for (value, flags) in [("first", &[][..]), ("last", &["--replace", "--delete"])] {
        Router::new(&source).call(&["ED.SET", "app:1:loc", value, "DURABLE"])?;
        edkv(&cluster, &[&own, flags].concat(), "", 0)?;
        assert_eq!(admin.call(&["GET", "app:1:loc"])?.as_str(), Some(value));
    }
    Ok(())
}

#[test]
fn wider_rights_let_no_import_undo_the_keys_that_its_user_could_not_see() -> Result<()> {
    for (rights, pattern) in [("~app:*", "--match=*"), ("~app:*", "--match=*:1"), ("~app:* %W~*", "--match=*")] {
        let (source, cluster) = (start(single())?, start(single())?);
        let (mut admin, from) = (cluster.node("a0").connect()?, address(&source, "a0"));
        Router::new(&source).call(&["ED.SET", "app:1", "new", "PX", "86400000", "DURABLE"])?;
        admin.call(&["ED.SET", "fare:1", "paid", "PX", "86400000", "DURABLE"])?;
        change(&mut admin, &format!("SETUSER team on nopass +@all {rights}"))?;
        let first = ["import", "--from", &from, pattern, "--user=team"];
        let last = [&first[..], &["--replace", "--delete"]].concat();
        edkv(&cluster, &first, "", 0)?;
        assert_eq!(admin.call(&["GET", "app:1"])?.as_str(), Some("new"));
        change(&mut admin, "SETUSER team resetkeys ~app:* ~fare:*")?;
        assert!(edkv(&cluster, &last, "", 1)?.contains("fare:1"));
        assert_eq!(admin.call(&["GET", "fare:1"])?.as_str(), Some("paid"));
        edkv(&cluster, &[&last[..], &["--undo-later-writes"]].concat(), "", 0)?;
    }
    Ok(())
}

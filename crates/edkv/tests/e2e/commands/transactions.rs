//! `MULTI` and `WATCH`, in the cases that Redis's own tests do not cover.

use anyhow::{Context, Result};
use edkv_lab::{Cluster, Connection, Node, Options, wait_for};
use edkv_wire::ErrorReply;
use edkv_wire::resp::Reply;

use crate::recovery::lost_majorities::lose_majority;
use crate::support::{
    Router, bulk, impatient, is_lost, is_refusal, losing, ok, ready_to_lose, receipt, single, small, start, wait_until,
};
use crate::tools::init::edkv;

/// Sends `MULTI`, `commands` and `EXEC` in one go, and returns the reply to `EXEC`.
fn exec(connection: &mut Connection, commands: &[&str]) -> Result<Reply> {
    connection.send_raw(format!("MULTI\r\n{}\r\nEXEC\r\n", commands.join("\r\n")).as_bytes())?;
    (0..=commands.len()).try_for_each(|_| connection.receive().map(drop))?;
    connection.receive()
}

#[test]
#[ignore = "cargo xtask slow"]
fn a_watch_notices_a_write_under_another_leader_and_a_transaction_is_lost_whole() -> Result<()> {
    let cluster = ready_to_lose()?;
    let (mut router, a0) = (Router::new(&cluster), cluster.node("a0"));
    router.call(&["ED.SET", "{trip}fare", "12", "DURABLE"])?;

    a0.stop()?;
    router.call(&["GET", "{trip}fare"])?;
    let shard = cluster.placement().slots.shard_of_key(b"trip");
    let successor = cluster.wait_for_leader(shard)?;
    let mut watcher = successor.connect()?;
    assert_eq!(watcher.call(&["WATCH", "{trip}fare"])?, ok());
    a0.start()?;
    cluster.wait_ready()?;
    router.call(&["SET", "{trip}fare", "13"])?;
    a0.stop()?;
    // The transaction is aborted, whether or not leadership has returned to this node.
    cluster.wait_for_leader(shard)?;
    assert!(exec(&mut watcher, &["SET {trip}fare 14"])?.as_array().is_none());
    a0.start()?;
    cluster.wait_ready()?;

    let mut writer = a0.connect()?;
    assert_eq!(writer.call(&["UNWATCH"])?, ok(), "the lost watch is not this client's");
    cluster.change_network(|network| network.isolate(&["a0"]));
    let reply = exec(&mut writer, &["ED.MARK {trip}", "INCR {trip}fare", "PING", "ED.SET {trip}state paid"])?;
    let Some([mark, Reply::Int(14), _, put]) = reply.as_array() else { panic!("EXEC got {reply:?}") };
    assert_eq!(receipt(mark)?, receipt(put)?, "they are one entry");
    a0.kill();
    assert!(is_lost(&router.call(&["ED.FATE", "{trip}", &receipt(mark)?])?));
    assert_eq!(router.call(&["MGET", "{trip}fare", "{trip}state"])?, Reply::Array(vec![bulk("13"), Reply::Nil]));
    Ok(())
}

/// ioredis can send such an `EXEC`, and would take `QUEUED` for the answer to every later command.
#[test]
fn an_exec_that_is_rejected_ends_the_transaction_and_its_watches() -> Result<()> {
    let cluster = start(single())?;
    let mut connection = cluster.node("a0").connect()?;
    for command in [&["WATCH", "seat"][..], &["MULTI"], &["SET", "seat", "queued"]] {
        connection.call(command)?;
    }
    let reply = connection.call(&["EXEC", "now"])?;
    assert!(matches!(&reply, Reply::Error(error) if error.to_string().starts_with("EXECABORT")), "{reply:?}");
    assert_eq!(connection.call(&["GET", "seat"])?, Reply::Nil);
    // A watch would tie the connection to its slot.
    assert_eq!(exec(&mut connection, &["GET fare"])?, Reply::Array(vec![Reply::Nil]));
    Ok(())
}

/// Libraries send a transaction again after `MOVED`, `TRYAGAIN` or `CLUSTERDOWN`, and leave out its `WATCH`.
#[test]
fn a_watched_transaction_that_the_shard_refuses_is_aborted() -> Result<()> {
    let cluster = ready_to_lose()?;
    let (a0, mut watchers) = (cluster.node("a0"), Vec::new());
    for _ in 0..2 {
        let mut watcher = a0.connect()?;
        assert_eq!(watcher.call(&["WATCH", "seat"])?, ok());
        watchers.push(watcher);
    }
    let mut refusal_is = |is_awaited: fn(&ErrorReply) -> bool| {
        wait_for("a refusal", || match impatient(a0)?.call(&["SET", "{seat}other", "1"])? {
            Reply::Error(error) if is_awaited(&error) => Ok(()),
            reply => anyhow::bail!("SET got {reply:?}"),
        })?;
        exec(&mut watchers.remove(0), &["SET seat mine"])
    };
    cluster.change_network(|network| network.isolate(&["a0"]));
    assert_eq!(refusal_is(ErrorReply::is_refusal)?, Reply::Nil);

    let shard = cluster.placement().slots.shard_of_key(b"seat").to_string();
    cluster.heal();
    cluster.wait_ready()?;
    edkv(&cluster, &["home", "b", "--shards", &shard], 0)?;
    assert_eq!(refusal_is(|error| matches!(error, ErrorReply::Moved { .. }))?, Reply::Nil);
    assert_eq!(Router::new(&cluster).call(&["GET", "seat"])?, Reply::Nil);
    Ok(())
}

/// Whether a transaction on `key` without a `WATCH` is aborted for an orphaned one.
fn is_aborted(connection: &mut Connection, key: &str) -> Result<bool> {
    let reply = exec(connection, &[&format!("INCR {key}")])?;
    let is_aborted =
        matches!(&reply, Reply::Error(error) if error.to_string().contains("a WATCH on its slot was lost"));
    assert!(is_aborted || reply.as_array().is_some(), "{reply:?}");
    Ok(is_aborted)
}

#[test]
fn a_watch_whose_connection_breaks_aborts_one_transaction_of_its_slot_on_each_connection() -> Result<()> {
    let cluster = start(single())?;
    let node = cluster.node("a0");
    let mut earlier = node.connect()?;
    for (key, last_word) in [("seat", "PING"), ("ended", "UNWATCH"), ("left", "QUIT")] {
        let mut watcher = node.connect()?;
        assert_eq!(watcher.call(&["WATCH", key])?, ok());
        watcher.call(&[last_word])?;
    }
    wait_until("the watchers to go", || {
        Ok(crate::monitoring::info::figures(&mut earlier)?["connected_clients"] == 1.0)
    })?;

    for mut heir in [earlier, node.connect()?] {
        let aborted = ["ended", "left", "{seat}fare", "seat"].map(|key| is_aborted(&mut heir, key).unwrap());
        assert_eq!(aborted, [false, false, true, false]);
    }
    // This client may have watched one key on each connection.
    let mut half_watched = node.connect()?;
    assert_eq!(half_watched.call(&["WATCH", "{seat}fare"])?, ok());
    assert_eq!(exec(&mut half_watched, &["INCR seat"])?, Reply::Nil);
    for greeting in [&["UNWATCH"][..], &["ED.HOLD", "0"]] {
        let mut innocent = node.connect()?;
        innocent.call(greeting)?;
        assert!(!is_aborted(&mut innocent, "seat")?, "{greeting:?}");
    }
    Ok(())
}

#[test]
fn a_handover_or_a_crash_passes_on_only_the_open_watches() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    let watch_at = |id| -> Result<Connection> {
        let mut watcher = cluster.node(id).connect()?;
        for command in [&["WATCH", "ended"][..], &["UNWATCH"], &["WATCH", "seat"]] {
            assert_eq!(watcher.call(command)?, ok());
        }
        Ok(watcher)
    };
    let aborted_on =
        |leader: &Node| ["never", "ended", "seat"].map(|key| is_aborted(&mut leader.connect().unwrap(), key).unwrap());
    let _open = watch_at("a0")?;
    crate::libraries::recipes::move_lead(&cluster, "b")?;
    assert_eq!(aborted_on(cluster.node("b0")), [false, false, true]);

    let _open = watch_at("b0")?;
    let mut observer = cluster.node("b0").connect()?;
    // A watch that is younger than the ended one shows when the leader has logged the end of both.
    observer.send_raw(b"WATCH last\r\nED.MARK last WHOLE\r\nUNWATCH\r\n")?;
    let [_, mark, _] = [observer.receive()?, observer.receive()?, observer.receive()?];
    wait_until("the next entry", || Ok(observer.call(&["ED.MARK", "last", "WHOLE"])? != mark))?;
    Router::new(&cluster).call(&["ED.SET", "last", "1", "DURABLE"])?;
    cluster.node("b0").kill();
    assert_eq!(aborted_on(cluster.wait_for_leader(0)?), [false, false, true]);
    Ok(())
}

#[test]
#[ignore = "cargo xtask slow"]
fn handovers_over_a_minute_later_still_abort_on_the_connections_that_were_open_at_the_loss() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    let (mut observer, mut heir) = (cluster.node("a0").connect()?, cluster.node("c0").connect()?);
    heir.call(&["PING"])?;
    assert_eq!(cluster.node("a0").connect()?.call(&["WATCH", "seat"])?, ok());
    wait_until("the watcher to go", || {
        Ok(crate::monitoring::info::figures(&mut observer)?["connected_clients"] == 1.0)
    })?;
    std::thread::sleep(edkv_core::replica::ORPHANS_RETURN_WITHIN.mul_f64(1.05));
    ["b", "c"].into_iter().try_for_each(|zone| crate::libraries::recipes::move_lead(&cluster, zone))?;

    assert!(!is_aborted(&mut cluster.node("c0").connect()?, "seat")?);
    assert_eq!(["never", "seat", "seat"].map(|key| is_aborted(&mut heir, key).unwrap()), [false, true, false]);
    Ok(())
}

/// A library sends the transaction to the next leader, and so never ends the watch.
#[test]
fn a_watch_that_a_handover_has_broken_ties_its_connection_to_no_slot() -> Result<()> {
    let cluster = start(Options { shards: 2, ..losing() })?;
    let mut client = cluster.node("a0").connect()?;
    assert_eq!(client.call(&["WATCH", "b"])?, ok());
    crate::libraries::recipes::move_lead(&cluster, "b")?;
    for reply in [Reply::Nil, Reply::Array(vec![ok()])] {
        assert_eq!([client.call(&["WATCH", "a"])?, exec(&mut client, &["SET a 1"])?], [ok(), reply]);
    }
    Ok(())
}

#[test]
fn a_watch_that_a_handover_has_broken_aborts_a_transaction_without_keys() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    let mut client = cluster.node("a0").connect()?;
    assert_eq!(client.call(&["WATCH", "b"])?, ok());
    crate::libraries::recipes::move_lead(&cluster, "b")?;
    assert_ne!(client.call(&["WATCH", "a"])?, ok());
    assert!(exec(&mut client, &["PUBLISH seats taken"])?.as_array().is_none());
    Ok(())
}

/// The leader that is cut off could not tell its successor of the watch.
#[test]
fn a_first_watch_in_a_slot_waits_for_a_majority() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    let mut watcher = cluster.node("a0").connect()?;
    let mut other = cluster.node("a0").connect()?;
    assert_eq!(other.call(&["WATCH", "known"])?, ok());
    cluster.change_network(|network| network.isolate(&["a0"]));
    assert_eq!(watcher.call(&["ED.HOLD", "200"])?, ok());
    assert_eq!([watcher.call(&["WATCH", "known"])?, watcher.call(&["UNWATCH"])?], [ok(), ok()]);
    assert!(is_refusal(&watcher.call(&["WATCH", "new"])?));
    Ok(())
}

#[test]
fn a_transaction_that_breaks_a_rule_changes_nothing() -> Result<()> {
    let cluster = start(single())?;
    let mut client = cluster.node("a0").connect()?;
    let too_many = ["COMMAND"; 257];
    for wrong in [&["SET other 1"][..], &["ED.SYNC k"], &["ED.SET k 1 DURABLE"], &["DBSIZE"], &["FLUSHALL"], &too_many]
    {
        let reply = exec(&mut client, &[&["SET k 1"], wrong].concat())?;
        let error = if wrong == ["SET other 1"] { "CROSSSLOT" } else { "EXECABORT" };
        assert!(format!("{reply:?}").contains(error), "{} got {reply:?}", wrong[0]);
    }
    assert_eq!(client.call(&["DBSIZE"])?.as_int::<u8>().context("it is a number")?, 0);
    Ok(())
}

#[test]
fn a_reply_that_outgrows_memory_never_loses_an_element() -> Result<()> {
    let cluster = start(Options { max_memory: Some(8 << 20), ..single() })?;
    let large = "x".repeat(7 << 20);
    // Each of these replaces its own reply by an error if memory is short.
    for (first, last) in [("PING", "CLIENT INFO"), ("PING", "CLIENT LIST"), ("GET key", "CLIENT INFO")] {
        let mut client = cluster.node("a0").connect()?;
        assert_eq!(client.call(&["MULTI"])?, ok());
        for command in
            [first.split(' ').collect(), vec!["ECHO", &large], vec!["ECHO", &large], last.split(' ').collect()]
        {
            assert_eq!(client.call(&command)?, Reply::Simple("QUEUED".to_owned()));
        }
        client.send_raw(b"EXEC\r\nECHO first\r\nECHO second\r\n")?;
        // The node may hang up instead.
        if let Ok(reply) = client.receive().and_then(|_| client.receive()) {
            assert_eq!(reply, bulk("first"));
        }
    }
    Ok(())
}

/// These errors tell how large a key is, which may be the doing of a write that will be lost.
#[test]
fn a_transaction_that_fails_as_a_whole_still_gives_its_mark() -> Result<()> {
    let cluster = start(single())?;
    let mut client = cluster.node("a0").connect()?;
    client.call(&["SET", "{a}log", &"x".repeat(4 << 20)])?;
    for first in (0..140_000).step_by(2000) {
        let pairs: String = (first..first + 2000).map(|field| format!(" {field} 12.50,48.85")).collect();
        assert_eq!(client.call(&format!("HSET {{a}}hash{pairs}").split(' ').collect::<Vec<_>>())?, Reply::Int(2000));
    }
    let written = receipt(&client.call(&["ED.MARK", "{a}", "WHOLE"])?)?;
    for (command, words) in [("APPEND {a}log x", "ERR string exceeds"), ("HGETALL {a}hash", "ERR too much work")] {
        let mut error_of = |commands: &[&str]| match exec(&mut client, commands)? {
            Reply::Error(error) if error.to_string().starts_with(words) => {
                Ok(ErrorReply::parse_with_receipt(error.to_string().as_bytes()).1)
            }
            reply => anyhow::bail!("{command} got {:.100}", format!("{reply:?}")),
        };
        let mark = error_of(&[command, "ED.MARK {a}"])?.with_context(|| format!("{command} has no receipt"))?;
        assert!(mark.index >= written.parse::<edkv_wire::Receipt>()?.index);
        assert_eq!(error_of(&[command])?, None);
    }
    Ok(())
}

/// The watch may have begun after the backup, or on replicas that are gone.
#[test]
fn a_restore_or_a_recovery_aborts_one_transaction_on_each_connection() -> Result<()> {
    let options = || Options { shards: 1, ..small() };
    let aborts_once = |cluster: &Cluster| {
        cluster.wait_ready()?;
        let mut heir = cluster.wait_for_leader(0)?.connect()?;
        anyhow::Ok([is_aborted(&mut heir, "seat")?, is_aborted(&mut heir, "seat")?] == [true, false])
    };
    let cluster = start(options())?;
    assert!(!is_aborted(&mut cluster.node("a0").connect()?, "seat")?);
    edkv(&cluster, &["backup", "saved"], 0)?;
    let from = format!("--from={}", cluster.dir().join("saved").display());

    let restored = Cluster::start_uninitialized(options())?;
    restored.init(&[&from])?;
    let mut outcomes = vec![aborts_once(&restored)?];

    for source in ["--wait=10m", &from, "--empty"] {
        lose_majority(&cluster)?;
        edkv(&cluster, &["recover", "--yes", "--timeout=60s", "--shards=0", source], 0)?;
        outcomes.push(aborts_once(&cluster)?);
    }
    assert_eq!(outcomes, [true; 4]);
    Ok(())
}

//! `INFO`, `SLOWLOG` and `CLIENT` report what clients really did, and only to those who may know.

use std::collections::BTreeMap;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use edkv_cluster::Window;
use edkv_lab::{Cluster, Connection, Flushes, Options, PATIENCE, Threads};
use edkv_wire::key_for_shard;
use edkv_wire::resp::{Reply, encode_request};

use crate::support::{bulk, impatient, is_refusal, led_by_a0, losing, ok, receipt, single, start, wait_until};

pub(crate) fn call(client: &mut Connection, request: &str) -> Result<Reply> {
    client.call(&request.split(' ').collect::<Vec<_>>())
}

pub(crate) fn text(client: &mut Connection, request: &str) -> Result<String> {
    match call(client, request)? {
        Reply::Error(error) => Ok(error.to_string()),
        reply => Ok(reply.as_str().with_context(|| format!("{request} gave {reply:?}"))?.to_owned()),
    }
}

/// Sends the requests in one write, and returns their replies.
pub(crate) fn pipeline(client: &mut Connection, requests: &[&str]) -> Result<Vec<Reply>> {
    let mut bytes = Vec::new();
    requests.iter().for_each(|request| encode_request(&mut bytes, &request.split(' ').collect::<Vec<_>>()));
    client.send_raw(&bytes)?;
    requests.iter().map(|_| client.receive()).collect()
}

/// Every number in `INFO ALL`. One within a field has a name such as `cmdstat_get.calls`.
pub(crate) fn figures(client: &mut Connection) -> Result<BTreeMap<String, f64>> {
    let mut figures = BTreeMap::new();
    for (name, value) in text(client, "INFO ALL")?.lines().filter_map(|line| line.split_once(':')) {
        let parts = value.split(',').filter_map(|part| part.split_once('='));
        let all = parts.map(|(part, value)| (format!("{name}.{part}"), value)).chain([(name.to_owned(), value)]);
        figures.extend(all.filter_map(|(name, value)| Some((name, value.parse::<f64>().ok()?))));
    }
    Ok(figures)
}

fn assert_figures(client: &mut Connection, expected: &[(&str, u32)]) -> Result<()> {
    let figures = figures(client)?;
    for &(name, value) in expected {
        assert_eq!(figures.get(name), Some(&value.into()), "{name} in {figures:?}");
    }
    Ok(())
}

/// The slow log, newest first: each entry's microseconds and its arguments.
fn slowlog(client: &mut Connection) -> Result<Vec<(u64, String)>> {
    let parse = |entry: &Reply| {
        let [_, _, micros, args, _, _] = entry.as_array()? else { return None };
        Some((micros.as_int()?, args.as_array()?.iter().map(Reply::as_str).collect::<Option<Vec<_>>>()?.join(" ")))
    };
    let reply = call(client, "SLOWLOG GET -1")?;
    reply.as_array().and_then(|entries| entries.iter().map(parse).collect()).with_context(|| format!("{reply:?}"))
}

pub(crate) fn connect_as_admin(cluster: &Cluster) -> Result<Connection> {
    let secrets = cluster.secrets().expect("it is secure");
    Connection::open_as(cluster.node("a0").addresses().client, PATIENCE, &secrets.admin)
}

#[test]
fn info_has_the_sections_that_are_asked_for() -> Result<()> {
    let cluster = start(single())?;
    let mut client = cluster.node("a0").connect()?;
    let mut titles = |request| -> Result<String> {
        Ok(text(&mut client, request)?.lines().filter_map(|line| line.strip_prefix('#')).collect())
    };
    let usual = " Server Clients Memory Persistence Stats Replication CPU Errorstats Cluster Keyspace";
    assert_eq!([titles("INFO")?, titles("INFO default")?], [usual; 2]);
    assert_eq!(titles("INFO all")?, usual.replace("Errorstats", "Commandstats Errorstats Latencystats"));
    assert_eq!(titles("INFO keyspace CLIENTS")?, " Clients Keyspace");
    assert_eq!(titles("INFO nonsense")?, "");
    Ok(())
}

#[test]
fn commands_errors_hits_and_keys_are_counted() -> Result<()> {
    let cluster = start(led_by_a0())?;
    let (mut leader, mut follower) = (cluster.node("a0").connect()?, cluster.node("b0").connect()?);
    let puts = ["SET {k}1 v", "SET {k}2 v EX 900", "SET {k}3 v EX 900", "SET {k}3 v", "ED.SET {k}4 v DURABLE"];
    let reads = ["GET {k}1", "GET none", "MGET {k}1 {k}2 {k}9", "MULTI", "GET {k}2", "EXEC"];
    let errors = ["HGET {k}1 field", "INCR {k}1", "GET", "NONSENSE", "MGET a b"];
    pipeline(&mut leader, &[&puts[..], &reads, &errors].concat())?;
    let mark = receipt(&call(&mut leader, "ED.MARK {k} WHOLE")?)?;
    assert!(is_refusal(&call(&mut follower, "SET {k}1 v")?));
    assert!(is_refusal(&call(&mut follower, &format!("ED.SYNC {{k}} {mark}"))?));

    let calls = [("cmdstat_set.calls", 4), ("cmdstat_get.calls", 3), ("cmdstat_ed.set.calls", 1)];
    let failures = [("cmdstat_incr.calls", 1), ("cmdstat_incr.failed_calls", 1), ("cmdstat_mget.rejected_calls", 1)];
    let errors = [("errorstat_ERR.count", 3), ("errorstat_WRONGTYPE.count", 1), ("total_error_replies", 5)];
    let keys = [("keyspace_hits", 5), ("keyspace_misses", 2), ("db0.keys", 4), ("db0.expires", 1)];
    assert_figures(&mut leader, &[&calls[..], &failures, &errors, &keys].concat())?;
    let redirected = [("cmdstat_set.calls", 0), ("cmdstat_set.rejected_calls", 1), ("errorstat_MOVED.count", 2)];
    assert_figures(&mut follower, &redirected)?;
    assert!(!figures(&mut follower)?.contains_key("db0.keys"), "a key counts only on its leader");

    let (a0, b0) = (cluster.node("a0"), cluster.node("b0"));
    assert_eq!(a0.metric(r#"edkv_commands_total{command="set"}"#)?, 4.0);
    assert_eq!([a0.metric("edkv_errors_total")?, a0.metric("edkv_keyspace_hits_total")?], [5.0, 5.0]);
    assert_eq!(b0.metric(r#"edkv_errors_total{error="MOVED"}"#)?, 2.0);
    Ok(())
}

/// Under this load the balancer moves connections between threads, and commands meet a full window and run again.
#[test]
fn each_command_counts_once_under_load() -> Result<()> {
    let window = Window { entries: 200, ..Window::default() };
    let cluster = start(Options { threads: Threads::Each(4), window, ..led_by_a0() })?;
    let work = |number: u32| -> Result<[u32; 2]> {
        let (mut client, mut outcomes) = (cluster.node("a0").connect()?, [0, 0]);
        let (set, get, sync) =
            (format!("SET k{number} v"), format!("GET k{number}"), format!("ED.SYNC k{number} WHOLE"));
        let requests = [[set.as_str(), &get].repeat(250), vec![&sync]].concat();
        for _ in 0..60 {
            let replies = pipeline(&mut client, &requests)?;
            replies[..500].iter().step_by(2).for_each(|reply| outcomes[usize::from(is_refusal(reply))] += 1);
        }
        Ok(outcomes)
    };
    let outcomes = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..16).map(|number| scope.spawn(move || work(number))).collect();
        let (mut watcher, mut seen) = (cluster.node("a0").connect()?, 0.0);
        while !threads.iter().all(|thread| thread.is_finished()) {
            pipeline(&mut watcher, &["CLIENT LIST", "SLOWLOG GET"])?;
            let total = figures(&mut watcher)?["total_commands_processed"];
            assert!(total > std::mem::replace(&mut seen, total), "a count went back");
        }
        threads.into_iter().map(|thread| thread.join().expect("it does not panic")).collect::<Result<Vec<_>>>()
    })?;
    let [accepted, refused] = [0, 1].map(|place| outcomes.iter().map(|it| it[place]).sum());
    let mut client = cluster.node("a0").connect()?;
    let sets = [("cmdstat_set.calls", accepted), ("cmdstat_set.rejected_calls", refused)];
    assert_figures(&mut client, &[&sets[..], &[("cmdstat_ed.sync.calls", 16 * 60), ("blocked_clients", 0)]].concat())?;
    let figures = figures(&mut client)?;
    assert_eq!(figures["keyspace_hits"] + figures["keyspace_misses"], figures["cmdstat_get.calls"]);
    assert!(cluster.node("a0").metric("edkv_shard_backpressure_total")? > 0.0);
    wait_until("the clients to be gone", || Ok(self::figures(&mut client)?["connected_clients"] == 1.0))
}

#[test]
fn a_blocked_put_shows_as_a_blocked_client_and_then_in_the_slow_log() -> Result<()> {
    let cluster = start(Options { window: Window { entries: 3, ..losing().window }, ..losing() })?;
    let (node, key) = (cluster.node("a0"), key_for_shard(0, 6));
    let (mut writer, mut watcher) = (impatient(node)?, node.connect()?);
    cluster.node("b0").pause();
    cluster.node("c0").pause();
    while !is_refusal(&writer.call(&["SET", &key, "refused"])?) {}
    let log = slowlog(&mut watcher)?;
    assert!(log.contains(&(log[0].0, format!("SET {key} refused"))) && log[0].0 >= 200_000, "{log:?}");

    assert_eq!(call(&mut writer, "ED.HOLD 60000")?, ok());
    writer.send(&["SET", &key, "late"])?;
    wait_until("a blocked client", || Ok(figures(&mut watcher)?["blocked_clients"] == 1.0))?;
    wait_until("its flag", || {
        Ok(text(&mut watcher, "CLIENT LIST")?.contains("flags=b db=0 sub=0 psub=0 ssub=0 cmd=set"))
    })?;
    assert_eq!(call(&mut watcher, "CLIENT KILL TYPE normal")?, Reply::Int(1));
    assert!(writer.receive().is_err());
    wait_until("no blocked client", || Ok(figures(&mut watcher)?["blocked_clients"] == 0.0))
}

#[test]
fn the_slow_log_has_a_durable_write_and_the_put_and_the_sync_behind_it() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    let (mut writer, mut watcher) = (cluster.node("a0").connect()?, cluster.node("a0").connect()?);
    for request in ["ACL SETUSER billing on >secret ~* +@all durable", "AUTH billing secret"] {
        assert_eq!(call(&mut writer, request)?, ok());
    }
    assert_eq!(call(&mut writer, "RPUSH trips 1")?, Reply::Int(1));
    let set_flushes = |flushes| ["b0", "c0"].into_iter().try_for_each(|id| cluster.node(id).set_flushes(flushes));
    set_flushes(Flushes::Hung)?;
    // A pop outlasts any stall.
    writer.send_raw(b"LPOP trips\r\nSET driver here\r\nED.SYNC trips WHOLE TIMEOUT 60000\r\n")?;
    wait_until("the sync", || Ok(text(&mut watcher, "CLIENT LIST")?.contains("cmd=ed.sync")))?;
    thread::sleep(Duration::from_millis(300));
    set_flushes(Flushes::Normal)?;
    (0..3).try_for_each(|_| writer.receive().map(drop))?;
    let log = slowlog(&mut watcher)?;
    let slow = Vec::from_iter(log.iter().filter(|(micros, _)| *micros >= 300_000).map(|it| &it.1));
    assert!(
        ["LPOP (redacted)", "SET (redacted) (redacted)"].iter().all(|request| slow.iter().any(|it| it == request)),
        "{log:?}"
    );
    assert!(slow.iter().any(|it| it.starts_with("ED.SYNC")), "{log:?}");
    Ok(())
}

#[test]
fn the_slow_log_is_bounded_and_holds_no_password() -> Result<()> {
    let cluster = start(Options { secure: true, ..single() })?;
    let (mut admin, mut client) = (connect_as_admin(&cluster)?, cluster.node("a0").connect()?);
    let password = std::fs::read_to_string(&cluster.secrets().expect("it is secure").password_file)?;
    let password = password.trim();
    for request in ["SLOWLOG RESET", "CONFIG SET slowlog-log-slower-than 0", "CLIENT KILL TYPE normal"] {
        assert!(text(&mut client, request)?.starts_with("NOPERM"), "{request}");
    }
    assert!(text(&mut admin, "SLOWLOG GET")?.starts_with("NOPERM"), "the log holds keys and values");

    assert_eq!(call(&mut admin, "CONFIG SET slowlog-log-slower-than 0")?, ok());
    for request in ["AUTH _", "HELLO 2 AUTH default _", "_", "AUHT _", "CONFIG SET requirepass _"] {
        call(&mut client, &request.replace('_', password))?;
    }
    pipeline(&mut client, &["MULTI", &format!("AUTH {password}"), "EXEC", "SET k v", "GET k"])?;
    let log = slowlog(&mut client)?;
    assert_eq!([&log[0].1, &log[1].1, &log[3].1], ["GET k", "SET k v", "AUTH (redacted)"]);
    assert!(!format!("{log:?}").contains(password), "{log:?}");

    let large = format!("MSET{}", format!(" {{k}} {}", "x".repeat(1000)).repeat(50));
    (0..200).try_for_each(|_| call(&mut client, &large).map(drop))?;
    let log = slowlog(&mut client)?;
    assert!(log.len() == 128 && log[0].1.len() < 2500, "{:?}", log[0]);
    assert!(log[0].1.ends_with("x... (872 more bytes) ... (70 more arguments)"), "{:?}", log[0]);

    assert_eq!(pipeline(&mut admin, &["CONFIG SET slowlog-log-slower-than -1", "SLOWLOG RESET"])?, [ok(), ok()]);
    assert_eq!(call(&mut client, "SLOWLOG LEN")?, Reply::Int(0));
    wait_until("the audit line", || Ok(cluster.node("a0").log().contains("ran SLOWLOG RESET")))
}

#[test]
fn clients_are_listed_and_killed() -> Result<()> {
    let cluster = start(Options { secure: true, ..single() })?;
    let (mut admin, mut client) = (connect_as_admin(&cluster)?, cluster.node("a0").connect()?);
    let id: u64 = call(&mut client, "CLIENT ID")?.as_int().context("an id")?;
    assert_eq!(client.call(&["CLIENT", "SETNAME", "a b\nid=0"])?, ok());
    pipeline(&mut client, &["CLIENT SETINFO LIB-NAME lib", "MULTI", "GET k"])?;

    let line = text(&mut admin, &format!("CLIENT LIST ID {id}"))?;
    assert!(line.starts_with(&format!("id={id} addr=127.")) && line.lines().count() == 1, "{line}");
    for field in ["name=a?b?id=0", "flags=x", "cmd=get", "user=default", "lib-name=lib"] {
        assert!(line.split(' ').any(|it| it == field), "{field} in {line}");
    }
    let me = text(&mut admin, "CLIENT INFO")?;
    assert!(me.contains("cmd=client user=admin"), "{me}");

    assert_eq!(call(&mut admin, &format!("CLIENT KILL ID {id}"))?, Reply::Int(1));
    assert!(client.receive().is_err());
    wait_until("one client", || Ok(text(&mut admin, "CLIENT LIST")?.lines().count() == 1))?;
    let address = me.split(' ').find_map(|field| field.strip_prefix("addr=")).context("an address")?;
    assert_eq!(call(&mut admin, &format!("CLIENT KILL {address}"))?, ok());
    assert!(admin.receive().is_err());
    Ok(())
}

#[test]
fn a_long_list_of_clients_is_paced_and_refused_inside_multi() -> Result<()> {
    let cluster = start(single())?;
    let node = cluster.node("a0");
    let mut clients = (0..150).map(|_| node.connect()).collect::<Result<Vec<_>>>()?;
    wait_until("every client", || Ok(text(&mut clients[0], "CLIENT LIST")?.lines().count() == 150))?;
    let replies = pipeline(&mut clients[0], &["MULTI", "UNWATCH", "CLIENT LIST", "EXEC", "ECHO next"])?;
    assert!(
        matches!(replies[3].as_array(), Some([_, Reply::Error(error)]) if error.to_string().contains("too long")),
        "{replies:?}"
    );
    assert_eq!(replies[4], bulk("next"));
    Ok(())
}

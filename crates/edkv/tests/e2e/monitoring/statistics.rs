//! `edkv top`, `MONITOR`, latencies and the figures of slots show what clients really did, and only to those who may know.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use edkv_lab::{Cluster, Connection, Options, PATIENCE, wait_for};
use edkv_wire::resp::Reply;
use edkv_wire::slot;
use serde_json::{Value, json};

use crate::monitoring::info::{call, connect_as_admin, figures, pipeline, text};
use crate::security::users::{change, log_in};
use crate::support::{Router, led_by_a0, ok, single, small, start, wait_until};

/// A reply as JSON, which is shorter to compare.
fn plain(reply: &Reply) -> Value {
    match reply {
        Reply::Int(number) => json!(number),
        Reply::Error(error) => json!(error.to_string()),
        _ => reply.as_array().map_or_else(|| json!(reply.as_str()), |items| items.iter().map(plain).collect()),
    }
}

fn ask(client: &mut Connection, request: &str) -> Result<Value> {
    Ok(plain(&call(client, request)?))
}

fn send_all(client: &mut Connection, requests: impl Iterator<Item = String>) -> Result<()> {
    for batch in Vec::from_iter(requests).chunks(500) {
        let replies = pipeline(client, &Vec::from_iter(batch.iter().map(String::as_str)))?;
        ensure!(!replies.iter().any(|reply| matches!(reply, Reply::Error(_))), "{replies:?}");
    }
    Ok(())
}

fn monitor(cluster: &Cluster) -> Result<Connection> {
    let mut monitor = cluster.node("a0").connect()?;
    assert_eq!(call(&mut monitor, "MONITOR")?, ok());
    Ok(monitor)
}

/// The next line, without its time and address.
fn monitored(monitor: &mut Connection) -> Result<String> {
    let line = monitor.receive()?;
    let Reply::Simple(line) = line else { anyhow::bail!("{line:?}") };
    Ok(line.split_once("] ").context("an address")?.1.to_owned())
}

#[test]
fn top_finds_the_hottest_key_slot_and_client_of_the_cluster_without_a_terminal() -> Result<()> {
    let cluster = start(small())?;
    let mut router = Router::new(&cluster);
    let (key, shown) = ("fare\x1b[2J\n", r"fare\x1b[2J\n");
    wait_for("the hot key and the hot city", || {
        for driver in 0..60 {
            router.call(&["GET", &format!("{{nyc}}:{driver}")])?;
            router.call(&["GET", if driver % 2 == 0 { key.to_owned() } else { format!("other:{driver}") }.as_str()])?;
        }
        let top: Value = serde_json::from_slice(&cluster.tool(&["top", "--json", "--count", "2"])?.output()?.stdout)?;
        ensure!(top["keys"][0]["key"] == shown && top["keys"][0]["slot"] == slot(key.as_bytes()), "{top}");
        ensure!(top["slots"][0]["slot"] == slot(b"nyc") && top["slots"][2].is_null(), "{top}");
        let example = top["slots"][0]["example_key"].as_str();
        ensure!(example.is_some_and(|it| it.starts_with("{nyc}:")), "{top}");
        ensure!(top["clients"][0]["node"] == top["slots"][0]["node"] && top["nodes"][2].is_object(), "{top}");
        let printed = String::from_utf8(cluster.tool(&["top"])?.output()?.stdout)?;
        ensure!(printed.contains(shown) && !printed.contains('\x1b'), "{printed}");
        Ok(())
    })?;

    cluster.node("c0").kill();
    let output = cluster.tool(&["top", "--json"])?.output()?;
    let top: Value = serde_json::from_slice(&output.stdout)?;
    assert!(!output.status.success() && top["unanswered"]["c0"].is_string(), "{output:?}");
    Ok(())
}

#[test]
fn slots_are_counted_and_listed_exactly_and_sampled_figures_are_close() -> Result<()> {
    let cluster = start(single())?;
    let (mut client, nyc, sfo) = (cluster.node("a0").connect()?, slot(b"nyc"), slot(b"sfo"));
    let keys = |city: &'static str, count| (0..count).map(move |number| format!("{{{city}}}{number:05}"));
    send_all(&mut client, keys("nyc", 20_000).chain(keys("sfo", 3)).map(|key| format!("SET {key} v")))?;

    assert_eq!(ask(&mut client, &format!("CLUSTER COUNTKEYSINSLOT {nyc}"))?, 20_000);
    let mut list = |slot, count| -> Result<Vec<String>> {
        Ok(serde_json::from_value(ask(&mut client, &format!("CLUSTER GETKEYSINSLOT {slot} {count}"))?)?)
    };
    assert_eq!(
        [list(nyc, 0)?, list(nyc, 250)?, list(nyc, 99_999)?, list(0, 5)?].map(|it| it.len()),
        [0, 250, 20_000, 0]
    );
    assert_eq!(BTreeSet::from_iter(list(nyc, 99_999)?), keys("nyc", 20_000).collect());

    let ranked = ask(&mut client, "CLUSTER SLOT-STATS ORDERBY key-count LIMIT 3")?;
    let counts = [0, 1, 2].map(|row| json!([ranked[row][0], ranked[row][1][1]]));
    assert_eq!(json!([counts, ranked[3]]), json!([[[nyc, 20_000], [sfo, 3], [0, 0]], null]));
    let idle = json!([[0, ["key-count", 0, "cpu-usec", 0, "network-bytes-in", 0, "network-bytes-out", 0]]]);
    assert_eq!(ask(&mut client, "CLUSTER SLOT-STATS SLOTSRANGE 0 0")?, idle);
    assert_eq!(ask(&mut client, "CLUSTER SLOT-STATS ORDERBY cpu-usec ASC LIMIT 1")?, idle);
    assert_eq!(ask(&mut client, "CLUSTER SLOT-STATS SLOTSRANGE 0 16383")?[16_383][0], 16_383);

    // The standard error is at most 4%.
    let is_close = |estimate: &Value, truth: f64| (estimate.as_f64().unwrap_or(0.0) / truth - 1.0).abs() < 0.25;
    assert!(is_close(&ranked[0][1][5], 20_000.0 * 37.0) && is_close(&ranked[0][1][7], 20_000.0 * 5.0), "{ranked}");
    let histogram = ask(&mut client, "LATENCY HISTOGRAM SET nonsense")?;
    let (names, calls) = (json!([histogram[0], histogram[1][0], histogram[1][2], histogram[2]]), &histogram[1][1]);
    assert_eq!(names, json!(["set", "calls", "histogram_usec", null]));
    assert!(is_close(calls, 20_000.0) && histogram[1][3].as_array().and_then(|it| it.last()) == Some(calls));
    let figures = figures(&mut client)?;
    let percentiles = ["p50", "p99", "p99.9"].map(|it| figures[&format!("latency_percentiles_usec_set.{it}")]);
    assert!(percentiles[0] > 0.0 && percentiles.is_sorted(), "{percentiles:?}");
    Ok(())
}

#[test]
fn bad_requests_about_slots_get_valkeys_errors_and_leave_nothing_behind() -> Result<()> {
    let cluster = start(single())?;
    let mut client = cluster.node("a0").connect()?;
    for (request, error) in [
        ("COUNTKEYSINSLOT 16384", "Invalid slot"),
        ("COUNTKEYSINSLOT x", "value is not an integer or out of range"),
        ("GETKEYSINSLOT 1 -1", "Invalid slot or number of keys"),
        ("SLOT-STATS SLOTSRANGE 5 1", "Start slot number 5 is greater than end slot number 1"),
        ("SLOT-STATS SLOTSRANGE 5 16384", "Invalid or out of range slot"),
        ("SLOT-STATS ORDERBY x", "Unrecognized sort metric for ORDERBY."),
        ("SLOT-STATS ORDERBY key-count LIMIT", "syntax error"),
        ("SLOT-STATS ORDERBY key-count LIMIT 0", "Limit has to lie in between 1 and 16384 (maximum number of slots)."),
        ("SLOT-STATS ORDERBY key-count ASC DESC", "Multiple filters of the same type are disallowed."),
    ] {
        assert_eq!(text(&mut client, &format!("CLUSTER {request}"))?, format!("ERR {error}"));
    }
    let replies = pipeline(&mut client, &["MULTI", "CLUSTER SLOT-STATS SLOTSRANGE 0 999", "EXEC"])?;
    assert_eq!(plain(&replies[1]), json!("ERR Command 'cluster|slot-stats' not allowed inside a transaction"));
    assert_eq!(ask(&mut client, "CLUSTER SLOT-STATS SLOTSRANGE 7 7")?[0][0], 7);
    Ok(())
}

#[test]
fn no_node_calls_a_slot_empty_because_another_leads_it() -> Result<()> {
    let cluster = start(led_by_a0())?;
    Router::new(&cluster).call(&["ED.SET", "k", "v", "DURABLE"])?;
    let mut redirections = 0;
    for node in cluster.nodes() {
        let count = ask(&mut node.connect()?, &format!("CLUSTER COUNTKEYSINSLOT {}", slot(b"k")))?;
        let keys = ask(&mut node.connect()?, &format!("CLUSTER GETKEYSINSLOT {} 9", slot(b"k")))?;
        assert!((count == 1 || count.is_string()) && (keys == json!(["k"]) || keys.is_string()), "{count} {keys}");
        redirections += usize::from(count.as_str().is_some_and(|error| error.starts_with("MOVED")));
    }
    assert!(redirections > 0);
    Ok(())
}

/// The write may yet be lost, and then repeated.
#[test]
fn a_monitor_sees_no_value_of_a_write_with_an_id() -> Result<()> {
    let cluster = start(single())?;
    let (mut monitor, mut client) = (monitor(&cluster)?, cluster.node("a0").connect()?);
    for request in ["ED.ONCE k 1 WHOLE SET k fare", "MULTI", "ED.ONCE k 2", "SET k fare", "EXEC", "SET k last"] {
        call(&mut client, request)?;
    }
    let mut line = String::new();
    while !line.ends_with(r#""last""#) {
        line = monitored(&mut monitor)?;
        assert!(!line.contains("fare"), "{line}");
    }
    Ok(())
}

#[test]
fn a_monitor_sees_commands_as_text_but_no_password_and_the_admin_sees_no_key() -> Result<()> {
    let cluster = start(Options { secure: true, ..single() })?;
    let (mut admin, mut client) = (connect_as_admin(&cluster)?, cluster.node("a0").connect()?);
    let password = std::fs::read_to_string(&cluster.secrets().expect("it is secure").password_file)?;
    let mut monitor = monitor(&cluster)?;
    for request in ["MONITOR", "CLUSTER GETKEYSINSLOT 0 1", "GET refused"] {
        assert!(text(&mut admin, request)?.starts_with("NOPERM"), "{request}");
    }
    for request in ["AUTH _", "HELLO 2 AUTH default _", "_", "AUHT _", "CONFIG SET requirepass _"] {
        call(&mut client, &request.replace('_', password.trim()))?;
    }
    client.call(&[&b"SET"[..], b"secret", b"\r\n+\"\xff"])?;
    client.call(&["SET", "secret", &"x".repeat(1 << 20)])?;

    let mut lines = vec![monitored(&mut monitor)?];
    while !lines[lines.len() - 1].ends_with(r#"xxx... (1048448 more bytes)""#) {
        lines.push(monitored(&mut monitor)?);
    }
    let lines = lines.join("\n");
    assert!(lines.contains(r#""AUTH" "(redacted)""#) && lines.contains(r#""SET" "secret" "\r\n+\"\xff""#), "{lines}");
    assert!(!lines.contains(password.trim()) && !lines.contains("refused"), "{lines}");

    wait_until("the hot key", || {
        call(&mut client, "STRLEN secret")?;
        let for_admin = text(&mut admin, "ED.HOT")?;
        assert!(for_admin.starts_with('{') && !for_admin.contains("secret"), "{for_admin}");
        Ok(text(&mut client, "ED.HOT")?.contains("secret"))
    })
}

#[test]
fn a_users_patterns_bind_monitor_hot_keys_and_the_keys_of_a_slot() -> Result<()> {
    let cluster = start(single())?;
    let (node, mut client) = (cluster.node("a0"), cluster.node("a0").connect()?);
    change(&mut client, "SETUSER eve on >pw +@all ~{t}own*")?;
    let (mut eve, mut monitor) = (log_in(node, "eve")?, log_in(node, "eve")?);
    assert_eq!(call(&mut monitor, "MONITOR")?, ok());
    let hidden = ["MSET {t}own 1 {t}hush 2", "EVAL return(1) 1 {t}own hush", "KEYS hush", "SPUBLISH {t}own-hush 1"];
    wait_until("the user's own key", || {
        pipeline(&mut client, &[&hidden[..], &["GET {t}own"]].concat())?;
        let hot = text(&mut eve, "ED.HOT")?;
        assert!(!hot.contains("hush"), "{hot}");
        Ok(hot.contains("{t}own"))
    })?;
    assert_eq!(ask(&mut eve, &format!("CLUSTER GETKEYSINSLOT {} 9", slot(b"t")))?, json!(["{t}own"]));
    let [for_eve, for_all] = [text(&mut eve, "ED.PREFIXES")?, text(&mut client, "ED.PREFIXES")?];
    assert!(for_eve.contains("{*}own") && !for_eve.contains("hush") && for_all.contains("hush"), "{for_eve} {for_all}");
    loop {
        match monitored(&mut monitor)?.as_str() {
            r#""GET" "{t}own""# => return Ok(()),
            line => assert!(!line.contains("hush"), "{line}"),
        }
    }
}

#[test]
fn a_monitor_that_stops_reading_loses_lines_and_holds_little_memory() -> Result<()> {
    let cluster = start(single())?;
    let (mut monitor, mut client) = (monitor(&cluster)?, cluster.node("a0").connect()?);
    let request = format!("EXISTS {}", "k".repeat(8000));
    wait_until("dropped lines", || {
        send_all(&mut client, std::iter::repeat_n(request.clone(), 2000))?;
        Ok(figures(&mut client)?["monitor_dropped_lines"] > 1000.0)
    })?;
    let list = text(&mut client, "CLIENT LIST")?;
    let line = list.lines().find(|line| line.contains("flags=O")).context("a monitor")?;
    assert!(field(line, "tot-mem")? < 2 << 20, "{line}");

    std::thread::scope(|scope| {
        let reader = scope.spawn(|| -> Result<()> {
            while monitored(&mut monitor)? != r#""GET" "later""# {}
            Ok(())
        });
        wait_until("the monitor to catch up", || call(&mut client, "GET later").map(|_| reader.is_finished()))?;
        reader.join().expect("it does not panic")
    })
}

fn field(line: &str, name: &str) -> Result<u64> {
    let value = line.split_whitespace().find_map(|field| field.strip_prefix(name)?.strip_prefix('='));
    Ok(value.with_context(|| format!("{name} in {line}"))?.parse()?)
}

#[test]
fn the_list_of_clients_shows_who_leaves_replies_unread_or_a_request_unfinished() -> Result<()> {
    let cluster = start(single())?;
    let connect = || Connection::open(cluster.node("a0").addresses().client, PATIENCE);
    let (mut deaf, mut halting, mut watcher) = (connect()?, connect()?, connect()?);
    let [deaf_id, halting_id] = [ask(&mut deaf, "CLIENT ID")?, ask(&mut halting, "CLIENT ID")?];
    assert_eq!(deaf.call(&["SET", "large", &"x".repeat(4 << 20)])?, ok());
    (0..4).try_for_each(|_| deaf.send(&["GET", "large"]))?;
    halting.send_raw(b"*2\r\n$3\r\nGET\r\n$900\r\nabc")?;
    wait_for("the buffers", || {
        let line = text(&mut watcher, &format!("CLIENT LIST ID {deaf_id}"))?;
        ensure!(field(&line, "omem")? > 1 << 20 && field(&line, "tot-mem")? >= field(&line, "omem")?, "{line}");
        ensure!(field(&line, "tot-net-in")? > 4 << 20 && field(&line, "tot-net-out")? > 0, "{line}");
        let line = text(&mut watcher, &format!("CLIENT LIST ID {halting_id}"))?;
        ensure!([field(&line, "qbuf")?, field(&line, "omem")?, field(&line, "tot-cmds")?] == [22, 0, 1], "{line}");
        Ok(())
    })
}

#[test]
fn reset_ends_a_monitor() -> Result<()> {
    let cluster = start(single())?;
    let (mut former, mut other) = (monitor(&cluster)?, monitor(&cluster)?);
    former.send(&["RESET"])?;
    while former.receive()? != Reply::Simple("RESET".into()) {}
    // Any one line may be dropped.
    send_all(&mut cluster.node("a0").connect()?, std::iter::repeat_n("GET late".to_owned(), 100))?;
    while !monitored(&mut other)?.contains("late") {}
    for _ in 0..2 {
        assert_eq!(text(&mut former, "ECHO quiet")?, "quiet");
    }
    Ok(())
}

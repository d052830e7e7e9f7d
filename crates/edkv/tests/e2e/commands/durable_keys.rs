//! The setting `durable_keys`.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::process::Command;

use anyhow::{Result, ensure};
use edkv_lab::{Cluster, Connection, Flushes, Node, Options};
use edkv_wire::ErrorReply;
use edkv_wire::resp::Reply;

use crate::placement::splits::{quarters, split};
use crate::recovery::lost_majorities::lose_majority;
use crate::support::{
    EDKV, Process, ROOT, Router, address, bulk, is_lost, led_by_a0, losing, ok, single, small, start, wait_until,
};
use crate::tools::init::edkv;

const RULE: &str = "trip:* fare:*";

/// Runs `edkv config` through `node`. Returns the exit code and all the output.
fn config(cluster: &Cluster, node: &str, args: &[&str]) -> Result<(Option<i32>, String)> {
    let output = Command::new(EDKV).arg("config").args(args).args(["--addr", &address(cluster, node)]).output()?;
    Ok((output.status.code(), String::from_utf8([output.stdout, output.stderr].concat())?))
}

pub(crate) fn start_with_rule(options: Options) -> Result<Cluster> {
    let cluster = start(options)?;
    let (code, printed) = config(&cluster, "a0", &["set", "durable_keys", RULE, "--timeout=60s"])?;
    ensure!(code == Some(0), "{printed}");
    Ok(cluster)
}

fn start_with_rule_in_file(options: Options) -> Result<Cluster> {
    let cluster = Cluster::start_uninitialized(options)?;
    fs::write(cluster.file_path(), format!("durable_keys = {RULE:?}\n{}", fs::read_to_string(cluster.file_path())?))?;
    cluster.init(&[])?;
    cluster.wait_ready()?;
    await_committed_rule(&cluster).map(|()| cluster)
}

fn await_committed_rule(cluster: &Cluster) -> Result<()> {
    wait_until("every shard to commit the rule", || {
        Ok(cluster.node("a0").status()?.replicas.iter().all(|replica| replica.durable_keys_version > 0))
    })
}

/// Sends `pipeline` on a new connection. Its commands have semicolons between them.
pub(crate) fn send(node: &Node, pipeline: &str) -> Result<(Connection, usize)> {
    let mut connection = node.connect()?;
    connection.send_raw(format!("{}\r\n", pipeline.replace("; ", "\r\n")).as_bytes())?;
    Ok((connection, pipeline.split(';').count()))
}

pub(crate) fn last_reply((mut connection, count): (Connection, usize)) -> Result<Reply> {
    (1..count).try_for_each(|_| connection.receive().map(drop))?;
    connection.receive()
}

/// A cluster whose leader goes on serving for 8 s without its followers.
pub(crate) fn patient() -> Options {
    let mut options = Options { shards: 1, ..losing() };
    options.timing.lease = std::time::Duration::from_secs(8);
    options
}

#[test]
fn no_reply_tells_of_a_write_that_a_failover_erases() -> Result<()> {
    let cluster = start_with_rule(patient())?;
    let (a0, mut router) = (cluster.node("a0"), Router::new(&cluster));
    last_reply(send(a0, "SET trip:old 1; SET trip:gone 1; RPUSH trip:queue job")?)?;
    cluster.change_network(|network| network.isolate(&["a0"]));

    let writes = [
        "SET trip:1 x",
        "DEL trip:gone",
        "ED.SET fare:1 x",
        "BLPOP trip:queue 0",
        "SET {a} x; RENAME {a} trip:{a}",
        "MULTI; GET trip:old; SET {trip:old}note x; EXEC",
        "SET trip:2 x; GET trip:2",
        r#"EVAL "return redis.call('SET', 'trip:{b}', 'x')" 1 b"#,
        r#"EVAL "redis.call('SET', 'trip:{c}', 'x') error('late')" 1 c"#,
        "EVAL \"redis.call('set', 'trip:3', 'x')\" 1 {trip:3}",
        "EVAL \"redis.call('set', 'trip:4', 'x') error()\" 0",
    ];
    let mut sent = Vec::new();
    for pipeline in writes {
        let (connection, count) = send(a0, &format!("{pipeline}; INCR sent"))?;
        sent.push((pipeline, (connection, count - 1), ["UNKNOWN", "LOST"]));
    }
    // Other keys, and durable keys that are settled, need no follower.
    wait_until("the writes", || Ok(a0.connect()?.call(&["GET", "sent"])? == bulk(&writes.len().to_string())))?;
    assert_eq!(a0.connect()?.call(&["GET", "trip:old"])?, bulk("1"));
    for pipeline in ["BLPOP trip:queue 0.01", "MULTI; PING; GET trip:1; EXEC"] {
        sent.push((pipeline, send(a0, pipeline)?, ["UNKNOWN", "LOST"]));
    }
    for pipeline in
        ["GET trip:1", "GET trip:gone", "HGET trip:1 f", "SETNX trip:1 y", "ED.GET fare:1", "MULTI; GET trip:1; EXEC"]
    {
        sent.push((pipeline, send(a0, pipeline)?, ["MOVED", "CLUSTERDOWN"]));
    }
    for (pipeline, connection, codes) in sent {
        let reply = last_reply(connection)?;
        assert!(matches!(&reply, Reply::Error(error) if codes.contains(&error.code())), "{pipeline} got {reply:?}");
    }

    a0.kill();
    assert_eq!(router.call(&["GET", "trip:1"])?, Reply::Nil);
    assert_eq!(router.call(&["GET", "trip:gone"])?, bulk("1"));
    assert!(is_lost(&router.call(&["ED.SYNC", "trip:1", "WHOLE"])?));
    // A parsed `LOST` keeps only its numbers.
    let (mut raw, mut line) = (TcpStream::connect(address(&cluster, cluster.wait_for_leader(0)?.id()))?, String::new());
    raw.write_all(b"ED.SYNC trip:1 WHOLE\r\n")?;
    BufReader::new(raw).read_line(&mut line)?;
    assert!(line.contains("Send ED.MARK") && line.contains("durable_keys"), "{line}");
    Ok(())
}

/// BullMQ takes any other error in storing a result for the job's own.
#[test]
fn ioredis_is_told_that_an_unconfirmed_write_is_an_outage() -> Result<()> {
    let cluster = start_with_rule(single())?;
    cluster.node("a0").set_flushes(Flushes::Hung)?;
    let reply = last_reply(send(cluster.node("a0"), "CLIENT SETINFO LIB-NAME ioredis; SET trip:1 x")?)?;
    assert!(matches!(&reply, Reply::Error(ErrorReply::Unknown(why)) if why.contains("ECONNREFUSED")), "{reply:?}");
    Ok(())
}

#[test]
fn a_withheld_reply_comes_whole_and_in_order_once_a_majority_has_the_write() -> Result<()> {
    let cluster = start_with_rule(patient())?;
    let a0 = cluster.node("a0");
    let followers = ["b0", "c0"].map(|id| cluster.node(id));
    followers.iter().for_each(|node| node.pause());
    let _writer = send(a0, "SET trip:1 x; SET sent 1")?;
    wait_until("the write", || Ok(a0.connect()?.call(&["GET", "sent"])? == bulk("1")))?;
    let readers = ["GET trip:1", "HGET trip:1 f", "MULTI; GET trip:1; EXEC"];
    let readers = readers.map(|read| send(a0, &format!("INCR sent; {read}; ECHO next")));
    wait_until("the reads", || Ok(a0.connect()?.call(&["GET", "sent"])? == bulk("4")))?;
    followers.iter().for_each(|node| node.resume());

    let mut replies = Vec::new();
    for reader in readers {
        let (mut connection, count) = reader?;
        let all = (0..count).map(|_| connection.receive()).collect::<Result<Vec<_>>>()?;
        assert_eq!(all[count - 1], bulk("next"));
        replies.push(all[count - 2].clone());
    }
    assert_eq!([&replies[0], &replies[2]], [&bulk("x"), &Reply::Array(vec![bulk("x")])]);
    assert!(matches!(&replies[1], Reply::Error(error) if error.code() == "WRONGTYPE"), "{replies:?}");
    Ok(())
}

#[test]
fn setting_the_rule_succeeds_only_once_every_shard_has_committed_it() -> Result<()> {
    let cluster = start(Options { nodes_per_zone: 2, ..single() })?;
    let meta_node = &cluster.placement().home_node(edkv_wire::META_GROUP).id;
    let other = cluster.nodes().iter().find(|node| node.id() != meta_node).expect("there are two");
    assert!(config(&cluster, meta_node, &["set", "durable_keys", "trip:*,fare:*"])?.1.contains("put spaces"));
    assert!(config(&cluster, meta_node, &[])?.1.contains("durable_keys = off"));

    other.kill();
    let (code, printed) = config(&cluster, meta_node, &["set", "durable_keys", RULE, "--timeout=3s"])?;
    assert!(code == Some(5) && printed.contains("not confirmed by shard"), "{printed}");
    other.start()?;
    assert_eq!(config(&cluster, meta_node, &["set", "durable_keys", RULE, "--timeout=60s"])?.0, Some(0));
    assert!(other.status()?.replicas.iter().all(|replica| replica.durable_keys_version > 0));
    Ok(())
}

#[test]
fn the_rule_outlasts_a_restore_and_a_recovery() -> Result<()> {
    let has_the_rule = |cluster: &Cluster| {
        cluster.wait_ready()?;
        ensure!(config(cluster, "a0", &[])?.1.contains(&format!("durable_keys = {RULE}")), "the rule is gone");
        ensure!(Router::new(cluster).call(&["GET", "trip:1"])? == bulk("x"), "the trip is gone");
        await_committed_rule(cluster)?;
        ensure!(config(cluster, "a0", &["set", "durable_keys", "off", "--timeout=60s"])?.0 == Some(0));
        Ok(())
    };
    let cluster = start_with_rule(Options { shards: 2, ..led_by_a0() })?;
    assert_eq!(Router::new(&cluster).call(&["SET", "trip:1", "x"])?, ok());
    edkv(&cluster, &["backup", "saved"], 0)?;
    let restored = Cluster::start_uninitialized(single())?;
    restored.init(&[&format!("--from={}", cluster.dir().join("saved").display())])?;
    has_the_rule(&restored)?;

    lose_majority(&cluster)?;
    edkv(&cluster, &["recover", "--yes", "--timeout=60s"], 0)?;
    has_the_rule(&cluster)
}

#[test]
fn a_restore_keeps_the_patterns_that_were_added_after_the_cluster_file_was_written() -> Result<()> {
    let cluster = start_with_rule_in_file(Options { shards: 1, ..single() })?;
    assert_eq!(config(&cluster, "a0", &["set", "durable_keys", "trip:* tip:*", "--timeout=60s"])?.0, Some(0));
    edkv(&cluster, &["backup", "saved"], 0)?;
    crate::tools::init::start_empty(&cluster)?;
    edkv(&cluster, &["init", "--from=saved"], 0)?;
    assert_eq!(cluster.node("a0").placement()?.settings.durable_keys.as_str(), format!("{RULE} tip:*"));
    Ok(())
}

/// The other cluster's rule has the higher version.
#[test]
fn a_recovery_from_another_clusters_backup_keeps_this_clusters_rule() -> Result<()> {
    let other = start_with_rule_in_file(Options { shards: 1, ..single() })?;
    for value in ["a*", "off"].repeat(10) {
        assert_eq!(config(&other, "a0", &["set", "durable_keys", value, "--timeout=60s"])?.0, Some(0));
    }
    edkv(&other, &["backup", "saved"], 0)?;
    let from = format!("--from={}", other.dir().join("saved").display());
    let cluster = start_with_rule(Options { shards: 1, ..led_by_a0() })?;
    lose_majority(&cluster)?;
    edkv(&cluster, &["recover", "--yes", "--timeout=60s", "--shards=0", &from], 0)?;
    await_committed_rule(&cluster)
}

#[test]
#[ignore = "cargo xtask compat"]
fn the_rides_example_on_redis_py_loses_no_trip_through_kills_pauses_and_partitions() -> Result<()> {
    let cluster = start_with_rule(small())?;
    let record = cluster.dir().join("rides.txt");
    let mut command = Command::new("python3");
    command.arg(format!("{ROOT}/examples/rides.py")).arg(address(&cluster, "a0")).stdout(File::create(&record)?);
    let example = Process(command.spawn()?);
    let charges = || anyhow::Ok(fs::read_to_string(&record)?.matches("charged").count());
    let await_charges = || {
        let before = charges()?;
        wait_until("more charges", || Ok(charges()? >= before + 100))
    };
    for (fault, id) in ["partition", "kill", "pause"].into_iter().flat_map(|fault| [(fault, "a0"), (fault, "b0")]) {
        await_charges()?;
        let node = cluster.node(id);
        match fault {
            "partition" => cluster.change_network(|network| network.isolate(&[id])),
            "kill" => node.kill(),
            _ => node.pause(),
        }
        let others = || cluster.nodes().iter().filter(|other| other.id() != id);
        wait_until("the others to lead", || {
            Ok(others().map(|other| Ok(other.serving()?.len())).sum::<Result<usize>>()? == small().shards as usize)
        })?;
        match fault {
            "partition" => cluster.heal(),
            "kill" => node.start()?,
            _ => node.resume(),
        }
        cluster.wait_ready()?;
    }
    await_charges()?;
    drop(example);

    let (record, mut router, mut wrong) = (fs::read_to_string(&record)?, Router::new(&cluster), Vec::new());
    for line in record.lines() {
        if let ["confirmed" | "charged", trip, fare] = Vec::from_iter(line.split(' '))[..]
            && router.call(&["GET", trip])? != bulk(fare)
        {
            wrong.push(line);
        }
    }
    println!("{} charges, {} retries", record.matches("charged").count(), record.matches("retrying").count());
    assert!(wrong.is_empty(), "these trips are gone: {wrong:?}");
    Ok(())
}

#[test]
fn both_halves_of_a_split_keep_the_rule() -> Result<()> {
    let cluster = start_with_rule(patient())?;
    let (a0, [low, .., high]) = (cluster.node("a0"), quarters());
    split(&cluster, &["0"])?;
    cluster.change_network(|network| network.isolate(&["a0"]));
    let sent = [&low, &high].map(|tag| send(a0, &format!("SET trip:{{{tag}}} x")));
    assert_eq!(last_reply(send(a0, &format!("SET {high} x"))?)?, ok());
    for write in sent {
        let reply = last_reply(write?)?;
        assert!(matches!(&reply, Reply::Error(error) if error.code() == "UNKNOWN"), "{reply:?}");
    }
    Ok(())
}

#[test]
fn monitor_shows_no_write_of_a_durable_key_that_no_majority_has() {
    let cluster = start_with_rule(patient()).unwrap();
    let (mut monitor, _) = send(cluster.node("a0"), "MONITOR").unwrap();
    assert_eq!(monitor.receive().unwrap(), ok());
    cluster.change_network(|network| network.isolate(&["a0"]));
    let _writer = send(cluster.node("a0"), "SET trip:1 x; GET the-end").unwrap();
    let lines = std::iter::repeat_with(|| format!("{:?}", monitor.receive().unwrap()));
    for line in lines.take_while(|line| !line.contains("the-end")) {
        assert!(!line.contains("trip:1"), "MONITOR shows a write that is not durable");
    }
}

#[test]
fn monitor_redacts_each_kind_of_write_to_a_durable_key_and_nothing_else() -> Result<()> {
    let cluster = start_with_rule(single())?;
    let a0 = cluster.node("a0");
    wait_until("the user", || Ok(last_reply(send(a0, "ACL SETUSER billing on >pw +@all ~* durable")?)? == ok()))?;
    let (mut monitor, _) = send(a0, "MONITOR")?;
    assert_eq!(monitor.receive()?, ok());
    let writes = "SET trip:1 secret; ED.SET trip:2 secret; MULTI; SET trip:3 secret; EXEC; \
                  EVAL \"redis.call('SET', 'trip:4', 'secret')\" 0; SET driver:1 x; AUTH billing pw; SET own secret";
    let (mut writer, _) = send(a0, writes)?;
    let mut lines = String::new();
    // Any line may be dropped.
    while !(lines.contains("driver:1") && lines.contains("trip:read")) {
        writer.send_raw(b"GET trip:read\r\n")?;
        a0.connect()?.call(&["SET", "driver:1", "x"])?;
        lines += &format!("{:?}\n", monitor.receive()?);
    }
    assert!(!lines.contains("secret") && !lines.contains("trip:1"), "{lines}");
    Ok(())
}

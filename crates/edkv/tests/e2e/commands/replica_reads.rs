//! Reads on a node's `replica` address.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use edkv_client::{Client, Position, Put, ReadCommands, WriteCommands};
use edkv_lab::{Cluster, Connection, Node, Options, PATIENCE, wait_for};
use edkv_wire::ErrorReply;
use edkv_wire::resp::Reply;

use crate::placement::splits::{quarters, split};
use crate::support::{Process, ROOT, Router, address, bulk, is_refusal, losing, receipt, small, start, wait_until};

const SEARCH: &str = "GEOSEARCH {k}drivers FROMLONLAT 4.9 52.3 BYRADIUS 50 km ASC COUNT 1";

pub(crate) fn start_with_addresses(options: Options) -> Result<Cluster> {
    start(Options { has_replica_addresses: true, ..options })
}

pub(crate) fn open_replica(cluster: &Cluster, node: &Node) -> Result<Connection> {
    Connection::open_as(node.addresses().replica.context("it has one")?, PATIENCE, &cluster.credentials())
}

/// The last reply to `pipeline`, whose commands have semicolons between them.
pub(crate) fn call(connection: &mut Connection, pipeline: &str) -> Result<Reply> {
    let mut replies = pipeline.split("; ").map(|line| connection.call(&Vec::from_iter(line.split(' '))));
    replies.try_fold(Reply::Nil, |_, reply| reply)
}

pub(crate) fn await_reply(connection: &mut Connection, pipeline: &str, wanted: &Reply) -> Result<()> {
    wait_for(pipeline, || {
        let reply = call(connection, pipeline)?;
        ensure!(reply == *wanted, "the reply is {reply:?}");
        Ok(())
    })
}

pub(crate) fn is_moved_to(reply: &Reply, node: &Node) -> bool {
    matches!(reply, Reply::Error(ErrorReply::Moved { address, .. }) if *address == node.entry().client)
}

#[test]
fn every_replica_address_answers_reads_and_redirects_writes_and_no_client_address_does() -> Result<()> {
    let cluster = start_with_addresses(Options { secure: true, ..losing() })?;
    let (a0, mut router) = (cluster.node("a0"), Router::new(&cluster));
    router.call(&["SET", "k", "1"])?;
    router.call(&["GEOADD", "{k}drivers", "4.9", "52.4", "near", "4.9", "52.5", "far"])?;
    for node in cluster.nodes() {
        let replica = &mut open_replica(&cluster, node)?;
        await_reply(replica, SEARCH, &Reply::Array(vec![bulk("near")]))?;
        await_reply(replica, "MULTI; GET k; EXEC", &Reply::Array(vec![bulk("1")]))?;
        await_reply(replica, "EVAL_RO return(redis.call('get','k')) 1 k", &bulk("1"))?;
        let writes = ["SET k 2", "MULTI; INCR k; EXEC", "EVAL return(redis.call('incr','k')) 1 k", "GETDEL k"];
        for pipeline in writes.into_iter().chain(["ED.MARK k WHOLE", "XREAD BLOCK 0 STREAMS s $"]) {
            wait_until(pipeline, || Ok(is_moved_to(&call(replica, pipeline)?, a0)))?;
        }
        for command in ["FLUSHALL", "KEYS *", "DBSIZE", "CLIENT TRACKING ON BCAST", "ED.AFTER soon"] {
            assert!(matches!(call(replica, command)?, Reply::Error(_)), "{command}");
        }
    }
    assert_eq!(router.call(&["GET", "k"])?, bulk("1"));
    let mut follower = cluster.node("b0").connect()?;
    wait_until("a redirection", || Ok(is_moved_to(&call(&mut follower, "READONLY; GET k")?, a0)))
}

/// rueidis sends the first of these greetings to every listed address.
#[test]
fn a_replica_address_takes_tracking_and_redirects_each_read_that_may_be_cached() -> Result<()> {
    let cluster = start_with_addresses(losing())?;
    Router::new(&cluster).call(&["SET", "k", "1"])?;
    for (mode, plain, cached) in [
        ("ON OPTIN", "GET k", "CLIENT CACHING YES; MULTI; PTTL k; GET k; EXEC"),
        ("ON OPTIN", "GET k", "MULTI; CLIENT CACHING YES; GET k; EXEC"),
        ("ON OPTOUT", "CLIENT CACHING NO; GET k", "GET k"),
        ("ON OPTOUT", "CLIENT CACHING NO; GET k", "EVAL_RO return(redis.call('get','k')) 1 k"),
    ] {
        let replica = &mut open_replica(&cluster, cluster.node("b0"))?;
        assert_eq!(call(replica, &format!("HELLO 3; READONLY; CLIENT TRACKING {mode}"))?.as_str(), Some("OK"));
        await_reply(replica, plain, &bulk("1"))?;
        let reply = call(replica, cached)?;
        assert!(is_refusal(&reply), "{cached}: {reply:?}");
        wait_until(cached, || Ok(is_moved_to(&call(replica, cached)?, cluster.node("a0"))))?;
    }
    Ok(())
}

/// Lettuce reads `CLUSTER NODES`, where a line has one master and its own id.
#[test]
fn every_master_is_listed_with_a_replica_address_in_each_zone() -> Result<()> {
    let cluster = start_with_addresses(small())?;
    let addresses = BTreeSet::from_iter(cluster.nodes().iter().filter_map(|node| node.entry().replica));
    let mut replica = open_replica(&cluster, cluster.node("b0"))?;
    wait_for("three masters with three replicas each", || {
        let nodes = call(&mut replica, "CLUSTER NODES")?.as_str().context("text")?.to_owned();
        let rows = Vec::from_iter(nodes.lines().map(|line| Vec::from_iter(line.split([' ', '@']))));
        ensure!(rows.len() == 12 && BTreeSet::from_iter(rows.iter().map(|row| row[0])).len() == 12, "{nodes}");
        ensure!(nodes.matches("myself").count() == 1, "{nodes}");
        for master in rows.iter().filter(|row| row[3] == "master") {
            let listed = rows.iter().filter(|row| row[4] == master[0]).map(|row| row[1].to_owned());
            ensure!(BTreeSet::from_iter(listed) == addresses, "{nodes}");
        }
        let info = call(&mut replica, "CLUSTER INFO")?;
        ensure!(info.as_str().is_some_and(|it| it.contains("cluster_known_nodes:12\r")), "{info:?}");
        for shard in call(&mut replica, "CLUSTER SHARDS")?.as_array().context("shards")? {
            let nodes = shard.as_array().and_then(|it| it[3].as_array()).context("nodes")?;
            let has_zone = |zone| nodes[1..].iter().filter_map(Reply::as_array).any(|it| it.contains(&bulk(zone)));
            ensure!(nodes.len() == 4 && ["a", "b", "c"].into_iter().all(has_zone), "{shard:?}");
        }
        Ok(())
    })
}

#[test]
fn a_scan_of_a_replica_address_lists_every_shard() -> Result<()> {
    let cluster = start_with_addresses(small())?;
    let (keys, mut router) = (BTreeSet::from_iter((0..100).map(|it| it.to_string())), Router::new(&cluster));
    keys.iter().try_for_each(|key| router.call(&["ED.SET", key, "1", "DURABLE"]).map(drop))?;
    let mut replica = open_replica(&cluster, cluster.node("b0"))?;
    wait_until("a whole scan", || {
        let (mut found, mut cursor) = (BTreeSet::new(), "0".to_owned());
        loop {
            let reply = replica.call(&["SCAN", &cursor])?;
            let Some([next, Reply::Array(page)]) = reply.as_array() else { anyhow::bail!("{reply:?}") };
            found.extend(page.iter().filter_map(Reply::as_str).map(str::to_owned));
            cursor = next.as_str().context("a cursor")?.to_owned();
            if cursor == "0" {
                return Ok(found == keys);
            }
        }
    })
}

#[test]
fn a_node_without_the_shard_sends_a_read_on_within_its_zone_and_refuses_a_scan() -> Result<()> {
    let cluster = start_with_addresses(Options { shards: 1, nodes_per_zone: 2, ..losing() })?;
    let holder = cluster.replicas(0).find(|node| node.zone() == "b").context("each zone has one")?;
    let mut other = open_replica(&cluster, cluster.node(if holder.id() == "b0" { "b1" } else { "b0" }))?;
    let ask = format!("ASK {} {}", edkv_wire::slot(b"k"), holder.entry().replica.unwrap_or_default());
    await_reply(&mut other, "GET k", &Reply::Error(ErrorReply::Other(ask.into())))?;
    wait_until("a redirection", || Ok(is_moved_to(&call(&mut other, "SET k 1")?, cluster.home_node(0))))?;
    let after = format!("ED.AFTER {}; GET k", receipt(&Router::new(&cluster).call(&["ED.SET", "k", "1"])?)?);
    wait_until("a redirection", || Ok(is_moved_to(&call(&mut other, &after)?, cluster.home_node(0))))?;
    assert!(matches!(call(&mut other, "SCAN 0")?, Reply::Error(ErrorReply::Err(_))));
    Ok(())
}

#[test]
fn a_replica_address_is_listed_as_a_replica_with_its_zone() -> Result<()> {
    let cluster = start_with_addresses(losing())?;
    let (b0, mut replica) = (cluster.node("b0"), open_replica(&cluster, cluster.node("b0"))?);
    let mut text = |command| anyhow::Ok(call(&mut replica, command)?.as_str().context("text")?.to_owned());
    let (info, id, nodes) = (text("INFO")?, text("CLUSTER MYID")?, text("CLUSTER NODES")?);
    assert!(info.contains("availability_zone:b\r") && info.contains("role:slave\r"), "{info}");
    assert!(nodes.contains(&format!("{id} {}@0 myself,slave ", b0.entry().replica.unwrap_or_default())), "{nodes}");
    assert_eq!(BTreeSet::from_iter(nodes.lines().map(|line| &line[..40])).len(), 6);
    assert!(text("CLUSTER INFO")?.contains("cluster_known_nodes:6\r"));
    assert_eq!(call(&mut replica, "ROLE")?.as_array().and_then(<[_]>::first), Some(&bulk("slave")));
    let hello = call(&mut replica, "HELLO")?;
    for pair in [["role", "replica"], ["availability_zone", "b"]] {
        assert!(hello.as_array().unwrap_or_default().chunks(2).any(|it| it == pair.map(bulk)), "{hello:?}");
    }
    let listed = [bulk(&id), Reply::Array(vec![bulk("availability-zone"), bulk("b")])];
    for row in call(&mut replica, "CLUSTER SLOTS")?.as_array().context("rows")? {
        let mut replicas = row.as_array().context("a row")?[3..].iter().filter_map(Reply::as_array);
        assert!(replicas.any(|replica| replica.ends_with(&listed)), "{row:?}");
    }
    Ok(())
}

#[test]
fn a_partitioned_leaders_replica_address_never_shows_the_put_that_it_loses() -> Result<()> {
    let cluster = start_with_addresses(Options { shards: 1, ..losing() })?;
    let (a0, mut replica) = (cluster.node("a0"), open_replica(&cluster, cluster.node("a0"))?);
    Router::new(&cluster).call(&["ED.SET", "k", "kept", "DURABLE"])?;
    let mut writer = a0.connect()?;
    cluster.change_network(|network| network.isolate(&["a0"]));
    let lost = receipt(&writer.call(&["ED.SET", "k", "lost"])?)?;
    for pipeline in ["ED.HOLD 200; GET k", "READONLY; GET k", &format!("ED.AFTER {lost}; GET k")] {
        let reply = call(&mut replica, pipeline)?;
        assert!(is_refusal(&reply) || (reply == bulk("kept") && !pipeline.contains("AFTER")), "{reply:?}");
    }
    wait_until("a failover", || Ok(cluster.leader(0).is_some_and(|leader| leader.id() != "a0")))?;
    cluster.heal();
    await_reply(&mut replica, "GET k", &bulk("kept"))
}

#[test]
fn the_rust_client_reads_in_its_zone_sees_its_own_writes_and_outlives_that_replica() -> Result<()> {
    let (cluster, runtime) = (start_with_addresses(losing())?, tokio::runtime::Runtime::new()?);
    let options = edkv_client::Options { timeout: PATIENCE, reply_timeout: Duration::MAX, ..Default::default() };
    let client = runtime.block_on(Client::connect_with([address(&cluster, "c0")], options))?;
    let (nearby, here) = (client.replicas_in("b"), Position { longitude: 4.9, latitude: 52.3 });
    let read_own_write = |value: u32| {
        runtime.block_on(async {
            let put = client.put("k", value.to_string()).await?;
            assert_eq!(nearby.after(put.receipt).get("k").await?.value, Some(value.to_string().into()));
            anyhow::Ok(())
        })
    };
    let added = runtime.block_on(client.geoadd("{k}drivers", [("near", here)], Put::default()))?;
    wait_until("a search in zone b", || {
        let found = runtime.block_on(nearby.after(added.receipt).nearest("{k}drivers", here, 100.0, 1))?;
        assert_eq!(found.value[0].member, b"near");
        Ok(found.node.id == "b0")
    })?;
    (0..20).try_for_each(read_own_write)?;
    cluster.node("b0").pause();
    (20..40).try_for_each(read_own_write)
}

/// Runs a program of `testing/compat/replicas`, which checks its own results, and cuts off `b0` when it asks.
fn through_a_partition(program: &str, args: &[&str]) -> Result<()> {
    let cluster = start_with_addresses(losing())?;
    let mut command = Command::new(program);
    command.current_dir(format!("{ROOT}/testing/compat/replicas")).args(args).arg(address(&cluster, "a0"));
    command.args(cluster.node("b0").entry().replica);
    let mut process = Process(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?);
    let (mut input, output) = process.0.stdin.take().zip(process.0.stdout.take()).context("they were asked for")?;
    for request in BufReader::new(output).lines() {
        assert_eq!(request?, "cut off");
        cluster.change_network(|network| network.isolate(&["b0"]));
        writeln!(input)?;
    }
    ensure!(process.wait_for_exit()?.success(), "{args:?} failed: see its output above");
    Ok(())
}

#[test]
#[ignore = "cargo xtask compat"]
fn glide_reads_the_replica_in_its_zone() -> Result<()> {
    through_a_partition("python3", &["readers.py", "glide"])
}

#[test]
#[ignore = "cargo xtask compat"]
fn redis_py_reads_replicas_only_if_asked_to() -> Result<()> {
    through_a_partition("python3", &["readers.py", "redis-py"])
}

#[test]
#[ignore = "cargo xtask compat"]
fn the_python_client_reads_the_replica_in_its_zone() -> Result<()> {
    through_a_partition("python3", &["readers.py", "edkv"])
}

#[test]
#[ignore = "cargo xtask compat"]
fn ioredis_reads_replicas_only_if_asked_to() -> Result<()> {
    through_a_partition("node", &["ioredis.js"])
}

#[test]
fn a_replica_reads_either_half_after_a_receipt_from_before_or_after_a_split() -> Result<()> {
    let cluster = start_with_addresses(Options { shards: 1, ..losing() })?;
    let (mut router, [low, .., high]) = (Router::new(&cluster), quarters());
    let replica = &mut open_replica(&cluster, cluster.node("b0"))?;
    for value in ["before", "after"] {
        let receipts = [&low, &high].map(|key| (key, router.call(&["ED.SET", key, value])));
        split(&cluster, &["--to", "2"])?;
        for (key, reply) in receipts {
            let read = format!("READONLY; ED.AFTER {}; GET {key}", receipt(&reply?)?);
            let answer = wait_for(&read, || {
                Some(call(replica, &read)?).filter(|it| !is_moved_to(it, cluster.node("a0"))).context("it lags")
            })?;
            assert_eq!(answer, bulk(value));
        }
    }
    Ok(())
}

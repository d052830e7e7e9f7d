//! What Redis libraries do with `replica` addresses, whether or not they were told to read replicas.

use std::collections::BTreeSet;
use std::fs;

use anyhow::{Context, Result, bail};
use edkv_lab::{Cluster, Connection, Options};
use edkv_wire::resp::Reply;

use crate::commands::replica_reads::{await_reply, call, is_moved_to, open_replica, start_with_addresses};
use crate::support::{Router, bulk, is_refusal, losing, ok, wait_until};

/// One shard, which `a0` leads, and in which `k` is durably "old".
fn start_with_old_key() -> Result<Cluster> {
    let cluster = start_with_addresses(Options { shards: 1, ..losing() })?;
    Router::new(&cluster).call(&["ED.SET", "k", "old", "DURABLE"])?;
    Ok(cluster)
}

/// A connection of a library that reads replicas, once `node` serves it.
fn reader(cluster: &Cluster, node: &str) -> Result<Connection> {
    let mut reader = open_replica(cluster, cluster.node(node))?;
    await_reply(&mut reader, "READONLY; GET k", &bulk("old")).map(|()| reader)
}

#[test]
fn without_readonly_a_replica_address_shows_every_acknowledged_write() -> Result<()> {
    let cluster = start_with_old_key()?;
    let mut writer = Router::new(&cluster);
    for node in cluster.nodes() {
        let (mut stray, mut value, mut served) = (open_replica(&cluster, node)?, 0, 0);
        wait_until("twenty answers", || {
            value += 1;
            assert_eq!(writer.call(&["SET", "k", &value.to_string()])?, ok());
            let reply = call(&mut stray, "GET k")?;
            assert!(is_refusal(&reply) || reply == bulk(&value.to_string()), "{reply:?} after {value}");
            served += u32::from(!is_refusal(&reply));
            Ok(served == 20)
        })?;
    }
    Ok(())
}

#[test]
fn a_replica_that_is_cut_off_shows_an_old_value_only_while_readonly_holds() -> Result<()> {
    let cluster = Cluster::start_uninitialized(Options { shards: 1, has_replica_addresses: true, ..losing() })?;
    let file = fs::read_to_string(cluster.file_path())?;
    let others = Vec::from_iter(file.lines().filter(|line| !line.starts_with("replica_max_age")));
    fs::write(cluster.file_path(), format!("replica_max_age = \"60s\"\n{}", others.join("\n")))?;
    cluster.init(&[])?;
    cluster.wait_ready()?;
    Router::new(&cluster).call(&["ED.SET", "k", "old", "DURABLE"])?;
    let mut reader = reader(&cluster, "b0")?;
    cluster.change_network(|network| network.isolate(&["b0"]));
    Router::new(&cluster).call(&["ED.SET", "k", "new", "DURABLE"])?;
    for end in ["READWRITE", "RESET"] {
        assert_eq!(call(&mut reader, "READONLY; GET k")?, bulk("old"));
        for read in ["GET k", "EVAL_RO return(redis.call('get','k')) 1 k", "ED.SCAN k 0"] {
            let reply = call(&mut reader, &format!("{end}; {read}"))?;
            assert!(is_refusal(&reply), "{read} got {reply:?} after {end}");
        }
    }
    Ok(())
}

#[test]
fn a_replica_that_has_lost_its_leader_still_redirects() -> Result<()> {
    let cluster = start_with_old_key()?;
    cluster.change_network(|network| network.isolate(&["b0"]));
    let (a0, b0) = (cluster.node("a0"), cluster.node("b0"));
    wait_until("b0 to give up its leader", || Ok(!is_moved_to(&call(&mut b0.connect()?, "ED.HOLD 0; GET k")?, a0)))?;
    let reply = call(&mut open_replica(&cluster, b0)?, "READONLY; GET k")?;
    assert!(is_moved_to(&reply, a0), "{reply:?}");
    Ok(())
}

#[test]
fn after_readonly_the_leaders_client_address_never_shows_the_put_that_it_loses() -> Result<()> {
    let cluster = start_with_old_key()?;
    let reads = ["GET k", "ED.SCAN k 0", "MULTI\r\nGET k\r\nEXEC", "EVAL_RO \"return redis.call('get','k')\" 1 k"];
    let (a0, mut readers) = (cluster.node("a0"), Vec::new());
    cluster.change_network(|network| network.isolate(&["a0"]));
    assert_eq!(call(&mut a0.connect()?, "READONLY; SET k lost")?, ok());
    for read in reads {
        let mut reader = a0.connect()?;
        reader.send_raw(format!("ED.HOLD 200\r\nREADONLY\r\n{read}\r\n").as_bytes())?;
        readers.push(reader);
    }
    for (read, mut reader) in reads.into_iter().zip(readers) {
        let reply = (0..2 + read.lines().count()).try_fold(Reply::Nil, |_, _| reader.receive())?;
        assert!(matches!(reply, Reply::Error(_)), "{read} got {reply:?}");
    }
    Ok(())
}

#[test]
fn a_replica_read_of_ioredis_that_is_sent_on_to_the_leader_never_shows_the_put_that_it_loses() -> Result<()> {
    let cluster = start_with_old_key()?;
    let (mut replica, mut leader) = (reader(&cluster, "b0")?, cluster.node("a0").connect()?);
    call(&mut replica, "CLIENT SETINFO LIB-NAME ioredis")?;
    cluster.change_network(|network| network.isolate(&["a0"]));
    assert_eq!(call(&mut leader, "CLIENT SETINFO LIB-NAME ioredis; ED.HOLD 200; SET k lost")?, ok());
    let reply = call(&mut leader, "ASKING; GET k")?;
    assert!(matches!(reply, Reply::Error(_)), "{reply:?}");
    cluster.change_network(|network| network.isolate(&["b0"]));
    wait_until("an ASK", || Ok(matches!(call(&mut replica, "GET k")?, Reply::Error(error) if error.code() == "ASK")))
}

#[test]
fn a_scan_that_goes_round_the_replicas_of_a_new_cluster_gives_each_member_once() -> Result<()> {
    let cluster = start_with_old_key()?;
    let (members, mut writer) =
        (Vec::from_iter((0..300).map(|it| format!("{it} {it}"))), cluster.node("a0").connect()?);
    let mut readers = [reader(&cluster, "a0")?, reader(&cluster, "b0")?, reader(&cluster, "c0")?];
    for (add, count, scan) in [("HSET", "HLEN", "HSCAN"), ("SADD", "SCARD", "SSCAN"), ("ZADD", "ZCARD", "ZSCAN")] {
        call(&mut writer, &format!("{add} {scan} {}", members.join(" ")))?;
        readers.iter_mut().try_for_each(|it| await_reply(it, &format!("{count} {scan}"), &Reply::Int(300)))?;
        let (mut found, mut cursor) = (BTreeSet::new(), "0".to_owned());
        for step in 0.. {
            let reply = readers[step % 3].call(&[scan, scan, &cursor])?;
            let Some([next, Reply::Array(page)]) = reply.as_array() else { bail!("{reply:?}") };
            let page = BTreeSet::from_iter(page.iter().filter_map(Reply::as_str).map(str::to_owned));
            assert!(found.is_disjoint(&page), "{scan} began again");
            found.extend(page);
            cursor = next.as_str().context("a cursor")?.to_owned();
            if cursor == "0" {
                break;
            }
        }
        assert_eq!(found.len(), members.len());
    }
    Ok(())
}

#[test]
fn after_readonly_xread_waits_on_a_replica_address() -> Result<()> {
    let cluster = start_with_old_key()?;
    for node in ["a0", "b0"] {
        let mut reader = reader(&cluster, node)?;
        let reply = call(&mut reader, &format!("XREAD BLOCK 50 STREAMS {node} $"))?;
        assert!(!matches!(reply, Reply::Error(_) | Reply::Array(_)), "{reply:?}");
        reader.send(&["XREAD", "BLOCK", "0", "STREAMS", node, "$"])?;
        wait_until("the read to wait", || {
            let info = call(&mut cluster.node(node).connect()?, "INFO clients")?;
            Ok(info.as_str().is_some_and(|it| it.contains("blocked_clients:1")))
        })?;
        Router::new(&cluster).call(&["XADD", node, "1-1", "trip", "7"])?;
        assert_eq!(reader.receive()?, Router::new(&cluster).call(&["XREAD", "STREAMS", node, "0"])?);
    }
    Ok(())
}

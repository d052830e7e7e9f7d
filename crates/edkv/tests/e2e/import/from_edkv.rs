//! Imports from another edkv cluster.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::thread;

use anyhow::{Result, bail};
use edkv_lab::{Cluster, Options};
use edkv_wire::resp::{Reply, RequestParser};

use super::queues::{KEYS, add_lists_sets_and_streams, describe, on_edkv};
use super::{Import, key_count, promote, standby};
use crate::placement::splits::split;
use crate::security::users::{change, log_in, say};
use crate::support::{Records, Router, address, bulk, receipt, single, small, start, wait_until};

/// The whole of `INFO` at commit `0699a59`, whichever section is asked for.
const EARLIEST_INFO: &str = "# Server\r\nredis_version:7.0.15\r\nredis_mode:cluster\r\nedkv_version:0.1.0\r\nedkv_node:a0\r\n\r\n\
    # Memory\r\nused_memory:0\r\nmaxmemory:0\r\n\r\n# Persistence\r\nloading:0\r\n\r\n# Replication\r\nrole:master\r\n\r\n\
    # Cluster\r\ncluster_enabled:1\r\n";
/// The commands of that commit which only read.
const EARLIEST_READS: &str = "CLUSTER COMMAND DBSIZE ED.HOLD ED.MARK ED.NODES ED.SCAN ED.SHARDS ED.STATUS EXISTS GET HLEN \
    HSCAN MEMORY PEXPIRETIME PING PTTL SCAN STRLEN TIME TYPE";

/// Starts a proxy behind which a lone node has only what `0699a59` had. Returns the proxy's address.
fn as_earliest_build(cluster: &Cluster) -> Result<String> {
    let node = cluster.node("a0").addresses().client;
    let listener = TcpListener::bind((node.ip(), 0))?;
    let own = listener.local_addr()?;
    thread::spawn(move || listener.incoming().flatten().for_each(|it| _ = thread::spawn(move || relay(it, node, own))));
    Ok(own.to_string())
}

fn relay(mut client: TcpStream, node: SocketAddr, own: SocketAddr) -> Result<()> {
    let (mut server, mut parser, mut input) = (TcpStream::connect(node)?, RequestParser::default(), Vec::new());
    client.set_nodelay(true)?;
    loop {
        let Some(request) = parser.parse(&input)? else {
            read_more(&mut client, &mut input)?;
            continue;
        };
        let name = String::from_utf8_lossy(request.args.iter().next().unwrap_or_default()).to_uppercase();
        let mut reply = match name.as_str() {
            "INFO" => format!("${}\r\n{EARLIEST_INFO}\r\n", EARLIEST_INFO.len()).into_bytes(),
            _ if EARLIEST_READS.split(' ').any(|it| it == name) => {
                server.write_all(request.wire).map(|()| Vec::new())?
            }
            _ => format!("-ERR unknown command '{name}'\r\n").into_bytes(),
        };
        while Reply::parse(&reply)?.is_none() {
            read_more(&mut server, &mut reply)?;
        }
        if name == "CLUSTER" {
            let [theirs, ours] = [node, own].map(|it| format!("\n:{}\r", it.port()));
            reply = String::from_utf8(reply)?.replace(&theirs, &ours).into_bytes();
        }
        let length = request.wire.len();
        input.drain(..length);
        client.write_all(&reply)?;
    }
}

fn read_more(stream: &mut TcpStream, bytes: &mut Vec<u8>) -> Result<()> {
    let mut buffer = [0; 16 << 10];
    match stream.read(&mut buffer)? {
        0 => bail!("it was closed"),
        length => bytes.extend(&buffer[..length]),
    }
    Ok(())
}

fn import(cluster: &Cluster, from: &str, flags: &[&str]) -> Result<Import> {
    Import::spawn(&mut Import::command(cluster, from, flags)?)
}

/// Starts an import that takes seconds, and waits until it has begun to copy.
fn slow_import(cluster: &Cluster, from: &str, flags: &[&str]) -> Result<Import> {
    let (before, import) = (key_count(cluster)?, import(cluster, from, &[&["--keys-per-second=100"], flags].concat())?);
    wait_until("the first key", || Ok(key_count(cluster)? > before))?;
    Ok(import)
}

#[test]
fn a_cluster_is_copied_exactly_with_the_expiries_of_its_members() -> Result<()> {
    let (source, cluster) = (start(small())?, standby(Options { shards: 5, ..single() })?);
    let (mut old, mut new, records) = (Router::new(&source), Router::new(&cluster), Records::small(0..300));
    old.save(&records)?;
    old.call(&["HSET", "driver", "name", "ann"])?;
    old.call(&["PEXPIRE", "driver", "9000000"])?;
    old.call(&["ZADD", "drivers", "1", "ann"])?;
    for member in 0..400 {
        // Half of these expire during the import, one after another.
        let lifetime = if member % 2 == 0 { 9_000_000 + member } else { 10 * member };
        old.call(&["ED.ZADD", "drivers", "PX", &lifetime.to_string(), "2", &member.to_string()])?;
    }
    import(&cluster, &address(&source, "b0"), &[])?.expect(0)?.says("302 keys are verified");
    new.check(&records)?;
    assert_eq!(new.call(&["HGET", "driver", "name"])?, bulk("ann"));
    for read in [&["PEXPIRETIME", "driver"][..], &["ED.ZEXPIRES", "drivers", "ann", "0", "398", "nobody"]] {
        assert_eq!(new.call(read)?, old.call(read)?);
    }
    let times = new.call(&["ED.ZEXPIRES", "drivers", "ann", "nobody", "0"])?;
    assert!(matches!(times.as_array(), Some([Reply::Int(-1), Reply::Int(-2), Reply::Int(1_000_000_000_000..)])));

    promote(&cluster)?;
    new.call(&["ED.ZADD", "drivers", "PX", "7000000", "2", "0"])?;
    import(&cluster, &address(&source, "b0"), &[])?.expect(1)?.names(&[("0\t\"drivers", "would be overwritten")]);
    Ok(())
}

#[test]
fn lists_sets_and_streams_are_copied_with_their_groups_and_pending_entries() -> Result<()> {
    let (source, cluster) = (start(single())?, start(single())?);
    let (mut old, mut new, from) = (Router::new(&source), Router::new(&cluster), address(&source, "a0"));
    add_lists_sets_and_streams(&mut |command| on_edkv(&mut old, command))?;
    import(&cluster, &from, &[])?.expect(0)?;
    for key in KEYS {
        let [expected, found] =
            [&mut old, &mut new].map(|it| describe(&mut |command| on_edkv(it, command), key.as_bytes()));
        assert!(expected? == found?, "{key} differs");
    }
    let long_idle = new.call(&["XPENDING", "jobs", "billing", "IDLE", "900000", "-", "+", "10"])?;
    assert_eq!(long_idle.as_array().map(<[_]>::len), Some(1));

    new.call(&["XACK", "jobs", "billing", "20-1"])?;
    new.call(&["LSET", "long list", "2500", "changed"])?;
    let differs = "another value or expiry, and keeps it";
    import(&cluster, &from, &[])?.expect(1)?.names(&[("0\t\"jobs", differs), ("0\t\"long list", differs)]);
    Ok(())
}

#[test]
fn the_earliest_build_is_copied_although_keys_expire_meanwhile() -> Result<()> {
    let (source, cluster, records) = (start(single())?, standby(small())?, Records::small(0..100));
    let mut old = Router::new(&source);
    old.save(&records)?;
    old.call(&["HSET", "driver", "name", "ann"])?;
    (1..40).try_for_each(|it| old.call(&["SET", &format!("brief:{it}"), "", "PX", &format!("{it}00")]).map(drop))?;
    slow_import(&cluster, &as_earliest_build(&source)?, &[])?.expect(0)?;
    assert_eq!(Router::new(&cluster).call(&["HGET", "driver", "name"])?, bulk("ann"));
    Router::new(&cluster).check(&records)
}

#[test]
fn a_write_to_the_source_shows_in_the_exit_code_and_a_flush_deletes_nothing() -> Result<()> {
    for is_earliest in [false, true] {
        let (source, records) = (start(single())?, Records::small(0..100));
        let from = if is_earliest { as_earliest_build(&source)? } else { address(&source, "a0") };
        Router::new(&source).save(&records)?;
        let cluster = standby(single())?;
        let running = slow_import(&cluster, &from, &["--match=record:*"])?;
        running.while_paused(|| receipt(&Router::new(&source).call(&["ED.SET", "late", "1", "DURABLE"])?).map(drop))?;
        running.expect(1)?.says("was written to");

        Router::new(&source).save(&Records::small(100..200))?;
        let running = slow_import(&cluster, &from, &["--delete"])?;
        running.while_paused(|| source.node("a0").connect()?.call(&["FLUSHALL"]).map(drop))?;
        running.expect(1)?.says("been flushed");
        Router::new(&cluster).check(&records)?;
    }
    Ok(())
}

/// A scan of the old leader would miss the shard, or a scan of the new one have passed it.
#[test]
fn a_change_of_leader_in_the_source_stops_the_import_and_a_rerun_finishes_it() -> Result<()> {
    let (source, cluster, records) = (start(small())?, start(single())?, Records::small(0..100));
    Router::new(&source).save(&records)?;
    let running = slow_import(&cluster, &address(&source, "a0"), &[])?;
    running.while_paused(|| source.node("c0").restart().and_then(|()| source.wait_ready()))?;
    running.expect(1)?.says("The import is incomplete");
    import(&cluster, &address(&source, "a0"), &[])?.expect(0)?;
    Router::new(&cluster).check(&records)
}

#[test]
fn a_cluster_is_not_imported_into_itself() -> Result<()> {
    for cluster in [start(single())?, standby(single())?] {
        import(&cluster, &address(&cluster, "a0"), &[])?.expect(1)?.says("name the same cluster");
    }
    Ok(())
}

#[test]
fn a_write_of_a_script_or_a_transaction_shows_in_the_exit_code() -> Result<()> {
    let source = start(single())?;
    Router::new(&source).save(&Records::small(0..100))?;
    for write in ["EVAL return(redis.call('SET',KEYS[1],'1')) 1 late", "MULTI; SET late 2; EXEC"] {
        let cluster = start(single())?;
        let running = slow_import(&cluster, &address(&source, "a0"), &["--match=record:*"])?;
        running.while_paused(|| {
            say(&mut source.node("a0").connect()?, write).map(|it| assert!(it.contains("OK"), "{it}"))
        })?;
        running.expect(1)?.says("was written to");
    }
    Ok(())
}

#[test]
fn a_user_from_whom_scans_hide_keys_may_import_only_the_keys_that_it_names() -> Result<()> {
    let (source, cluster, records) = (start(small())?, start(single())?, Records::small(0..20));
    Router::new(&source).save(&records)?;
    Router::new(&source).call(&["ED.SET", "fare", "7", "DURABLE"])?;
    let limited = |flags: &[&str]| {
        let mut command = Import::command(&cluster, &address(&source, "a0"), flags)?;
        Import::spawn(command.arg("--from-user=import").env("EDKV_FROM_PASSWORD", "pw"))
    };
    for keys in ["~record:*", "%W~*"] {
        change(&mut source.node("a0").connect()?, &format!("SETUSER import on >pw +@all {keys}"))?;
        source.nodes().iter().try_for_each(|node| log_in(node, "import").map(drop))?;
        limited(&[])?.expect(1)?.says("may not read every key");
        limited(&["--match=rec*"])?.expect(1)?.says("may not read every key");
    }
    limited(&["--match=record:*"])?.expect(0)?;
    Router::new(&cluster).check(&records)
}

#[test]
fn a_user_who_may_not_count_keys_runs_the_last_import_unless_it_has_none() -> Result<()> {
    let (source, cluster, records) = (start(single())?, standby(single())?, Records::small(0..20));
    change(&mut source.node("a0").connect()?, "SETUSER import on >pw +@all ~record:*")?;
    log_in(source.node("a0"), "import")?;
    let last = || {
        let flags = ["--match=record:*", "--replace", "--delete", "--from-user=import"];
        Import::spawn(Import::command(&cluster, &address(&source, "a0"), &flags)?.env("EDKV_FROM_PASSWORD", "pw"))
    };
    last()?.expect(1)?.says("the source is empty");
    Router::new(&source).save(&records)?;
    last()?.expect(0)?;
    Router::new(&cluster).check(&records)
}

#[test]
fn a_claim_that_was_renewed_or_given_up_between_two_imports_is_copied() -> Result<()> {
    let (source, cluster) = (start(single())?, standby(single())?);
    let (mut old, mut new) = (source.node("a0").connect()?, cluster.node("a0").connect()?);
    say(&mut old, "XADD jobs 1-1 charge 7; XGROUP CREATE jobs billing 0; XREADGROUP GROUP billing ann STREAMS jobs >")?;
    for idle in [7_200_000, 0, 7_200_000] {
        assert_eq!(say(&mut old, &format!("XCLAIM jobs billing ann 0 1-1 IDLE {idle} JUSTID"))?, "[1-1]");
        say(&mut old, "ED.SYNC jobs WHOLE")?;
        import(&cluster, &address(&source, "a0"), &["--replace"])?.expect(0)?;
        assert_eq!(say(&mut new, "XPENDING jobs billing IDLE 3600000 - + 1")? == "[]", idle == 0);
    }
    Ok(())
}

#[test]
fn the_last_import_undoes_no_write_if_it_is_run_again_after_the_cutover() -> Result<()> {
    let (source, cluster) = (start(single())?, standby(single())?);
    let (mut old, mut new, from) = (Router::new(&source), Router::new(&cluster), address(&source, "a0"));
    let last = ["--replace", "--delete"];
    // Until the promotion, the last import may be repeated.
    for key in ["fare", "trip"] {
        old.call(&["ED.SET", key, "open", "DURABLE"])?;
        import(&cluster, &from, &last)?.expect(0)?;
    }
    promote(&cluster)?;
    new.call(&["ED.SET", "fare", "paid", "DURABLE"])?;
    new.call(&["ED.SET", "tip", "2", "DURABLE"])?;
    new.call(&["ED.DEL", "trip", "DURABLE"])?;
    cluster.kill_all();
    cluster.node("a0").start().and_then(|()| cluster.wait_ready())?;

    let refused = import(&cluster, &from, &last)?.expect(1)?;
    refused.names(&[("0\t\"fare", "overwritten"), ("0\t\"tip", "be deleted"), ("0\t\"trip", "added")]);
    let mut values = || ["fare", "tip", "trip"].iter().map(|key| new.call(&["GET", key])).collect::<Result<Vec<_>>>();
    assert_eq!(values()?, [bulk("paid"), bulk("2"), Reply::Nil]);
    refused.says("need a standby");
    Ok(())
}

/// A source with the keys `fare` and `map`, and a cluster that was promoted after its last import of `fare`.
fn after_a_last_import() -> Result<(Cluster, Cluster, String)> {
    let (source, cluster) = (start(single())?, standby(single())?);
    let (mut old, from) = (Router::new(&source), address(&source, "a0"));
    ["fare", "map"].iter().try_for_each(|key| old.call(&["ED.SET", key, "old", "DURABLE"]).map(drop))?;
    import(&cluster, &from, &["--match=fare", "--replace", "--delete"])?.expect(0)?;
    promote(&cluster)?;
    Ok((source, cluster, from))
}

#[test]
fn a_plain_import_after_the_cutover_brings_no_deleted_key_back() -> Result<()> {
    let (_source, cluster, from) = after_a_last_import()?;
    let mut new = Router::new(&cluster);
    new.call(&["ED.DEL", "fare", "DURABLE"])?;
    import(&cluster, &from, &["--match=fare"])?.expect(1)?.names(&[("0\t\"fare", "may have been deleted")]);
    assert_eq!(new.call(&["GET", "fare"])?, Reply::Nil);
    Ok(())
}

#[test]
fn an_import_of_other_keys_leaves_the_cutover_guarded() -> Result<()> {
    let (_source, cluster, from) = after_a_last_import()?;
    let mut new = Router::new(&cluster);
    new.call(&["ED.SET", "fare", "paid", "DURABLE"])?;
    import(&cluster, &from, &["--match=map", "--only-missing"])?.expect(0)?;
    for flags in [&["--only-missing"][..], &[], &["--replace"], &["--replace", "--delete"]] {
        import(&cluster, &from, flags)?.expect(1)?.names(&[("0\t\"fare", "")]);
        assert_eq!([new.call(&["GET", "fare"])?, new.call(&["GET", "map"])?], [bulk("paid"), bulk("old")]);
    }
    Ok(())
}

/// The import scans each shard of both clusters, which must then name its slots.
#[test]
fn an_import_between_clusters_that_have_been_split_has_every_key_and_no_other() -> Result<()> {
    let (source, cluster) = (start(Options { shards: 1, ..single() })?, standby(Options { shards: 1, ..single() })?);
    let mut old = source.node("a0").connect()?;
    [&source, &cluster].into_iter().try_for_each(|it| split(it, &["--to", "3"]).map(drop))?;
    (0..100).try_for_each(|number| say(&mut old, &format!("SET trip:{number} paid")).map(drop))?;
    import(&cluster, &address(&source, "a0"), &["--replace"])?.expect(0)?;
    (0..40).try_for_each(|number| say(&mut old, &format!("DEL trip:{number}")).map(drop))?;
    import(&cluster, &address(&source, "a0"), &["--replace", "--delete"])?.expect(0)?;
    assert_eq!(say(&mut cluster.node("a0").connect()?, "ED.DBSIZE")?, "60");
    Ok(())
}

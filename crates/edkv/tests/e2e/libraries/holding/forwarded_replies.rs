//! A reply between two nodes can be lost. So no pop is forwarded, and messages leave only from the client's node.

use std::process::Stdio;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use edkv_lab::{Cluster, Connection, Flushes, Options};
use edkv_wire::resp::Reply;

use super::await_blocked_clients;
use super::forwarding::{connect_as_fred, error_text, forwarded};
use super::order::{connect_as, redirection, settle_lead};
use crate::libraries::redis_tools::run;
use crate::monitoring::info::figures;
use crate::support::{Process, Router, address, bulk, losing, ok, start, wait_until};

fn one_shard() -> Options {
    Options { shards: 1, ..losing() }
}

fn subscriber(cluster: &Cluster) -> Result<Connection> {
    let mut subscriber = cluster.node("c0").connect()?;
    subscriber.call(&["SUBSCRIBE", "news"]).map(|_| subscriber)
}

fn next_message(subscriber: &mut Connection) -> Result<Option<Reply>> {
    Ok(subscriber.receive()?.as_array().and_then(<[Reply]>::last).cloned())
}

#[test]
fn a_pop_of_any_form_is_redirected_with_all_that_follows_it() -> Result<()> {
    let (cluster, _) = forwarded(one_shard())?;
    let script = r#"EVAL "redis.call('INCR', '{q}n') return redis.pcall('LPOP', KEYS[1])" 1 {q}"#;
    let pops =
        ["LPOP {q}", "BLPOP {q} 0", "GETDEL {q}n", script, "MULTI;LPOP {q};EXEC", &format!("MULTI;{script};EXEC")];
    Router::new(&cluster).call(&["RPUSH", "{q}", "charge"])?;
    for (count, pop) in (1..).zip(pops) {
        let mut library = connect_as_fred(&cluster)?;
        library.send_raw(format!("INCR {{q}}n;{pop};INCR {{q}}n;").replace(';', "\r\n").as_bytes())?;
        assert_eq!(library.receive()?, Reply::Int(count));
        pop.matches(';').try_for_each(|_| library.receive().map(drop))?;
        for reply in [library.receive()?, library.receive()?].map(redirection) {
            let is_redirected =
                ["MOVED", "ASK"].iter().any(|code| reply == format!("{code} {}", address(&cluster, "b0")));
            assert!(is_redirected, "{pop}: {reply}");
        }
        assert_eq!(Router::new(&cluster).call(&["LLEN", "{q}"])?, Reply::Int(1), "{pop}");
    }
    Ok(())
}

#[test]
fn a_blocked_pop_behind_a_write_of_redis_rs_waits_nowhere_after_a_handover() -> Result<()> {
    let cluster = start(one_shard())?;
    let (mut library, mut leader) = (connect_as(&cluster, "a0", "redis-rs")?, cluster.node("b0").connect()?);
    library.send_raw(b"INCR trips\r\nBLPOP jobs 0\r\n")?;
    await_blocked_clients(&cluster, 1.0)?;
    settle_lead(&cluster, "b")?;
    assert_eq!(library.receive()?, Reply::Int(1));
    let error = error_text(library.receive()?);
    assert!(error.starts_with("ERR CLUSTERDOWN"), "{error}");
    assert_eq!(figures(&mut leader)?["blocked_clients"], 0.0);
    Ok(())
}

#[test]
fn a_user_who_may_run_only_loaded_scripts_is_forwarded() -> Result<()> {
    let (cluster, mut library) = forwarded(one_shard())?;
    let digest = library.call(&["SCRIPT", "LOAD", "return redis.call('INCR', KEYS[1])"])?;
    let rules = ["ACL", "SETUSER", "app", "on", ">secret", "~*", "+@all", "-eval", "-script"];
    assert_eq!([library.call(&rules)?, library.call(&["AUTH", "app", "secret"])?], [ok(), ok()]);
    assert_eq!(library.call(&["EVALSHA", digest.as_str().unwrap_or_default(), "1", "trips"])?, Reply::Int(1));
    // The user cannot load a script as the forwarding node does.
    let error = error_text(cluster.node("b0").connect()?.call(&["ED.FORWARD", "return 1"])?);
    assert!(error.contains("only another node"), "{error}");
    Ok(())
}

#[test]
fn a_script_runs_once_although_it_copies_a_node_s_refusal() -> Result<()> {
    let (cluster, mut forwarded) = forwarded(one_shard())?;
    let script = "redis.call('INCR', KEYS[1]) return redis.error_reply(KEYS[1])";
    for error in
        ["TRYAGAIN shard 0: the write came after its deadline", "MOVED 1 host:1", "CLUSTERDOWN no", "DIRECT me"]
    {
        assert_eq!(error_text(forwarded.call(&["EVAL", script, "1", error])?), error);
        assert_eq!(forwarded.call(&["GET", error])?, bulk("1"));
    }
    // Nor does the leader call such a script "not applied".
    let mut local = connect_as(&cluster, "b0", "redis-rs")?;
    local.send_raw(format!("INCR trips\r\nEVAL \"{script}\" 1 \"TRYAGAIN later\"\r\n").as_bytes())?;
    local.receive()?;
    assert!(error_text(local.receive()?).starts_with("TRYAGAIN"));
    Ok(())
}

/// The leader has run the transaction when the line breaks, and its reply is still on the way.
#[test]
fn a_forwarded_transaction_that_reads_and_publishes_delivers_its_message_once() -> Result<()> {
    let (cluster, mut library) = forwarded(one_shard())?;
    let (mut subscriber, mut leader) = (subscriber(&cluster)?, cluster.node("b0").connect()?);
    let (transaction, reads) =
        (b"MULTI\r\nGET trip\r\nPUBLISH news ready\r\nEXEC\r\n", figures(&mut leader)?["keyspace_hits"]);
    library.call(&["SET", "trip", "booked"])?;
    cluster.change_network(|network| network.partition_one_way("b0", "a0"));
    library.send_raw(transaction)?;
    wait_until("the transaction", || Ok(figures(&mut leader)?["keyspace_hits"] > reads))?;
    leader.call(&["CLIENT", "KILL", "TYPE", "normal"])?;
    cluster.heal();
    (0..3).try_for_each(|_| library.receive().map(drop))?;
    // After a redirection, the library sends the transaction again.
    if matches!(library.receive()?, Reply::Error(_)) {
        leader.send_raw(transaction)?;
        (0..4).try_for_each(|_| leader.receive().map(drop))?;
    }
    thread::sleep(Duration::from_secs(1));
    leader.call(&["PUBLISH", "news", "end"])?;
    assert_eq!(
        [next_message(&mut subscriber)?, next_message(&mut subscriber)?],
        [Some(bulk("ready")), Some(bulk("end"))]
    );
    Ok(())
}

#[test]
fn a_forwarded_script_s_messages_leave_in_order_and_only_with_its_reply() -> Result<()> {
    let (cluster, mut library) = forwarded(one_shard())?;
    run(&mut cluster.tool(&["config", "set", "durable_keys", "trip"])?)?;
    let mut subscriber = subscriber(&cluster)?;
    let script = "redis.call('SET', KEYS[1], 1) for _, it in ipairs(ARGV) do redis.call('PUBLISH', 'news', it) end";
    let set_flushes = |flushes| ["a0", "c0"].into_iter().try_for_each(|id| cluster.node(id).set_flushes(flushes));
    set_flushes(Flushes::Hung)?;
    assert!(error_text(library.call(&["EVAL", script, "1", "trip", "in doubt"])?).starts_with("UNKNOWN"));
    set_flushes(Flushes::Normal)?;
    library.send(&["EVAL", script, "1", "trip", "1", "2"])?;
    library.send(&["PUBLISH", "news", "3"])?;
    for expected in ["1", "2", "3"] {
        assert_eq!(next_message(&mut subscriber)?, Some(bulk(expected)));
    }
    Ok(())
}

/// The subscriber's node is much nearer to the leader than to the publisher's node.
#[test]
fn a_forwarded_script_s_message_follows_its_connection_s_earlier_one() {
    let is_in_order = || {
        let (cluster, mut library) = forwarded(one_shard())?;
        let mut subscriber = cluster.node("c0").connect()?;
        subscriber.call(&["SUBSCRIBE", "news"])?;
        cluster.change_network(|network| network.set_round_trip("a", "c", Duration::from_millis(600)));
        for _ in 0..50 {
            library.call(&["PUBLISH", "news", "first"])?;
            library.call(&["EVAL", "redis.call('PUBLISH', 'news', 'second')", "1", "trip"])?;
            for expected in ["first", "second"] {
                if subscriber.receive()?.as_array().and_then(<[Reply]>::last) != Some(&bulk(expected)) {
                    return Ok(false);
                }
            }
        }
        anyhow::Ok(true)
    };
    assert!(is_in_order().unwrap(), "a forwarded message overtakes a plain one");
}

/// As above. The plain message stands for one that left the same node while it still led.
#[test]
fn a_forwarded_sharded_message_follows_its_connection_s_earlier_one() -> Result<()> {
    let (cluster, mut library) = forwarded(one_shard())?;
    let mut subscriber = subscriber(&cluster)?;
    subscriber.call(&["SSUBSCRIBE", "room"])?;
    cluster.change_network(|network| network.set_round_trip("a", "c", Duration::from_millis(600)));
    for _ in 0..5 {
        library.call(&["PUBLISH", "news", "1"])?;
        assert_eq!(library.call(&["SPUBLISH", "room", "2"])?, Reply::Int(0));
        library.call(&["EVAL", "redis.call('SPUBLISH', KEYS[1], '3')", "1", "room"])?;
        for expected in ["1", "2", "3"] {
            assert_eq!(next_message(&mut subscriber)?, Some(bulk(expected)));
        }
    }
    Ok(())
}

#[test]
fn a_node_that_has_lost_its_replica_passes_sharded_messages_on() -> Result<()> {
    let (cluster, mut library) = forwarded(Options { nodes_per_zone: 2, ..one_shard() })?;
    let mut subscriber = cluster.node("b0").connect()?;
    subscriber.call(&["SSUBSCRIBE", "room"])?;
    run(&mut cluster.tool(&["node", "drain", "a0"])?)?;
    wait_until("a0 to lose its replica", || {
        Ok(matches!(cluster.node("a0").connect()?.call(&["SSUBSCRIBE", "room"])?, Reply::Error(_)))
    })?;
    assert_eq!(library.call(&["SPUBLISH", "room", "hello"])?, Reply::Int(1));
    assert_eq!(next_message(&mut subscriber)?, Some(bulk("hello")));
    Ok(())
}

#[test]
fn no_forwarded_sharded_message_is_lost_or_overtaken_while_its_shard_leaves_the_node() -> Result<()> {
    const BURST: usize = 20;
    let (cluster, mut library) = forwarded(Options { nodes_per_zone: 2, ..one_shard() })?;
    let mut subscriber = cluster.node("c0").connect()?;
    subscriber.call(&["SSUBSCRIBE", "room"])?;
    cluster.change_network(|network| network.set_round_trip("a", "b", Duration::from_millis(10)));
    let mut drain = Process(cluster.tool(&["node", "drain", "a0"])?.stdout(Stdio::null()).spawn()?);
    let (mut sent, mut published) = (0, Vec::new());
    let has_replica = || cluster.node("a0").status().map(|status| !status.replicas.is_empty());
    wait_until("a0 to lose its replica", || {
        let is_last = !has_replica()?;
        // The pauses keep a request on its way to the leader nearly all the time.
        for number in sent..sent + BURST {
            library.send(&["SPUBLISH", "room", &number.to_string()])?;
            thread::sleep(Duration::from_millis(2));
        }
        for number in sent..sent + BURST {
            published.extend(matches!(library.receive()?, Reply::Int(_)).then_some(number));
        }
        sent += BURST;
        Ok(is_last)
    })?;
    assert!(drain.wait_for_exit()?.success() && !published.is_empty());
    for number in published {
        assert_eq!(next_message(&mut subscriber)?, Some(bulk(&number.to_string())));
    }
    Ok(())
}

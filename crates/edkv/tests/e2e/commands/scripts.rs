//! Lua scripts on a running cluster. `edkv-script` has the tests of the language, its libraries and its limits.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;

use anyhow::{Context, Result, ensure};
use edkv_client::{Client, Error, ReadCommands, WriteCommands};
use edkv_lab::{Node, wait_for};
use edkv_wire::ErrorReply;
use edkv_wire::resp::Reply;

use crate::support::{Router, address, bulk, led_by_a0, ready_to_lose, single, start, wait_until};

/// Moves one unit between two keys, of which it declares neither. Returns their sum, and the number of moves.
const TRANSFER: &str =
    "local moves = redis.call('incr', '{k}to') return { moves + redis.call('decr', '{k}from'), moves }";
const RUNAWAY: &str = "redis.call('incr', '{k}to') while true do pcall(error) end";

fn error_of(reply: Reply) -> String {
    if let Reply::Error(error) = reply { error.to_string() } else { format!("no error, but {reply:?}") }
}

#[test]
fn a_runaway_is_undone_with_its_whole_transaction_and_an_error_undoes_nothing() -> Result<()> {
    let cluster = start(single())?;
    let mut client = cluster.node("a0").connect()?;
    for keys in [&["1", "k"][..], &["0"]] {
        let error = error_of(client.call(&[&["EVAL", RUNAWAY], keys].concat())?);
        assert!(error.contains("too much time or memory; nothing was changed"), "{error}");
    }
    for command in [&["MULTI"][..], &["SET", "{k}from", "1"], &["EVAL", RUNAWAY, "1", "k"]] {
        client.call(command)?;
    }
    assert!(error_of(client.call(&["EXEC"])?).contains("nothing was changed"));
    assert_eq!(client.call(&["DBSIZE"])?, Reply::Int(0));

    // This is too long for a light command, so it is undone once, and runs again with a permit.
    let failing = "redis.call('incr', 'k') for _ = 1, 3e5 do end error('own')";
    assert!(error_of(client.call(&["EVAL", failing, "1", "k"])?).contains("own"));
    assert_eq!(client.call(&["GET", "k"])?, bulk("1"));
    Ok(())
}

/// ioredis sends a script's source once on each connection, whatever the reply, and from then on only the digest.
#[test]
fn a_node_that_has_redirected_a_transaction_runs_its_script_by_digest_once_it_leads() -> Result<()> {
    let cluster = start(led_by_a0())?;
    // Compiling so long a script needs a permit.
    let script = format!("{}return 7", "if KEYS[2] then return end ".repeat(5000));
    let digest =
        Router::new(&cluster).call_in_shard_of("k", &["EVAL", "return redis.sha1hex(ARGV[1])", "0", &script])?;
    let Reply::Bulk(digest) = digest else { panic!("{digest:?}") };
    let transaction = |node: &Node, command, script| -> Result<Reply> {
        let mut client = node.connect()?;
        client.call(&["MULTI"])?;
        client.call(&[command, script, "1", "k"])?;
        client.call(&["EXEC"])
    };
    cluster.nodes().iter().try_for_each(|node| transaction(node, "EVAL", &script).map(drop))?;
    cluster.node("a0").kill();
    let digest = str::from_utf8(&digest)?;
    let replies = wait_for("a leader to run the transaction", || {
        let reply =
            transaction(cluster.wait_for_leader(cluster.placement().slots.shard_of_key("k"))?, "EVALSHA", digest)?;
        reply.as_array().map(<[_]>::to_vec).with_context(|| format!("{reply:?}"))
    })?;
    assert_eq!(replies, [Reply::Int(7)]);
    Ok(())
}

#[test]
fn a_script_is_sent_to_the_leader_of_its_first_key_and_reaches_only_keys() -> Result<()> {
    let cluster = start(led_by_a0())?;
    let (mut leader, mut follower) = (cluster.node("a0").connect()?, cluster.node("b0").connect()?);
    for request in [&["EVAL", TRANSFER, "0"][..], &["EVALSHA", "unknown", "1", "k"]] {
        assert!(matches!(follower.call(request)?, Reply::Error(ErrorReply::Moved { .. })), "{request:?}");
    }
    assert_eq!(follower.call(&["EVAL", "return #redis.call('time')", "0"])?, Reply::Int(2));
    for command in [
        "'flushall'",
        "'multi'",
        "'eval', 'return', 0",
        "'ed.sync', 'k'",
        "'ed.set', 'k', 1, 'durable'",
        "'ed.zadd', 'k', 'durable', 1, 'a'",
        "'xread', 'streams', 'feed:{7}:0123456789abcdef', 0",
    ] {
        let error = error_of(leader.call(&["EVAL", &format!("redis.call({command})"), "1", "k"])?);
        assert!(error.contains("not allowed from script"), "{command}: {error}");
    }
    let expiring = "return redis.call('ed.zadd', 'k', 'px', 60000, 1, 'a')";
    assert_eq!(leader.call(&["EVAL", expiring, "1", "k"])?, Reply::Int(1));
    assert!(error_of(leader.call(&["EVAL", "#!lua flags=no-cluster\n", "0"])?).contains("'no-cluster' flag"));
    Ok(())
}

#[test]
fn made_up_errors_cannot_fill_the_statistics() -> Result<()> {
    let cluster = start(single())?;
    let mut client = cluster.node("a0").connect()?;
    let script = "return { err = string.char(65 + ARGV[1] % 26, 65 + ARGV[1] / 26) .. ' made up' }";
    for number in 0..500 {
        assert!(error_of(client.call(&["EVAL", script, "0", &number.to_string()])?).ends_with("made up"));
    }
    let kinds = client.call(&["INFO", "errorstats"])?.as_str().context("text")?.matches("errorstat_").count();
    assert!((100..140).contains(&kinds), "{kinds}");
    Ok(())
}

#[tokio::test]
async fn a_script_is_rejected_only_if_it_has_changed_nothing() -> Result<()> {
    let cluster = start(single())?;
    let client = Client::connect([address(&cluster, "a0")]).await?;
    for failure in ["return redis.call('lset', KEYS[1], 0, 1)", "return redis.error_reply('BUSY driver')"] {
        for change in ["redis.call('incr', KEYS[1])", "redis.call('publish', 'trips', 'done')"] {
            let script = format!("{change} {failure}");
            let typed = client.eval(&script, &[b"k"], &[]).await.err();
            for error in [typed, client.command("EVAL", &script, &[b"1", b"k"]).await.err()] {
                assert!(matches!(error, Some(Error::Unknown { .. })), "{script}: {error:?}");
            }
        }
        let unchanged = client.eval(&format!("redis.call('setnx', KEYS[1], 0) {failure}"), &[b"k"], &[]).await;
        assert!(matches!(unchanged, Err(Error::Rejected(_))), "{unchanged:?}");
    }
    assert_eq!(client.get("k").await?.value, Some(b"4".into()));
    Ok(())
}

/// Our clients send such a script again.
#[test]
fn a_read_only_script_cannot_publish() -> Result<()> {
    let cluster = start(single())?;
    for name in ["publish", "spublish"] {
        let request = ["EVAL_RO", "return redis.call(ARGV[1], KEYS[1], 'done')", "1", "k", name];
        let error = error_of(cluster.node("a0").connect()?.call(&request)?);
        assert!(error.contains("not allowed from read-only scripts"), "{name}: {error}");
    }
    Ok(())
}

#[tokio::test]
async fn a_failover_loses_a_script_whole_and_its_receipt_says_so() -> Result<()> {
    let cluster = ready_to_lose()?;
    let client = Client::connect([address(&cluster, "b0")]).await?;
    let (kept, writer, reader) = (client.scope(), client.scope(), client.scope());
    let both = "return redis.call('mget', '{k}to', '{k}from')";
    kept.eval(TRANSFER, &[b"k"], &[]).await?;
    kept.sync().await?;

    cluster.change_network(|network| network.isolate(&["a0"]));
    writer.eval(TRANSFER, &[b"k"], &[]).await?;
    assert_eq!(reader.eval_ro(both, &[b"k"], &[]).await?.value, Reply::Array(vec![bulk("2"), bulk("-2")]));
    cluster.node("a0").kill();
    cluster.heal();
    assert_eq!(Router::new(&cluster).call(&["MGET", "{k}to", "{k}from"])?, Reply::Array(vec![bulk("1"), bulk("-1")]));
    for scope in [writer, reader] {
        assert!(matches!(scope.sync().await, Err(Error::Lost(_))));
    }
    Ok(())
}

#[test]
fn no_client_sees_half_a_script_under_load_beside_runaways_and_crashes() -> Result<()> {
    let cluster = start(led_by_a0())?;
    let (is_over, moves) = (AtomicBool::new(false), AtomicU64::new(0));
    let run = |script: &str| -> Result<()> {
        for node in cluster.nodes().iter().cycle().take_while(|_| !is_over.load(Relaxed)) {
            let Ok(mut client) = node.connect() else { continue };
            while let (Ok(reply), false) = (client.call(&["EVAL", script, "1", "k"]), is_over.load(Relaxed)) {
                match (reply.as_array(), &reply) {
                    (Some([Reply::Int(0), _]), _) => _ = moves.fetch_add(1, Relaxed),
                    (_, Reply::Error(error)) if error.is_refusal() => break,
                    _ => ensure!(script == RUNAWAY && error_of(reply.clone()).contains("too much time"), "{reply:?}"),
                }
            }
        }
        Ok(())
    };
    let make_progress = || {
        let before = moves.load(Relaxed);
        wait_until("more scripts to run", || Ok(moves.load(Relaxed) > before + 1000))
    };
    let crash_twice = || -> Result<()> {
        for _ in 0..2 {
            make_progress()?;
            cluster.node("a0").kill();
            make_progress()?;
            cluster.node("a0").start()?;
            cluster.wait_ready()?;
        }
        make_progress()
    };
    thread::scope(|threads| {
        let clients = [TRANSFER, TRANSFER, TRANSFER, RUNAWAY].map(|script| threads.spawn(move || run(script)));
        let crashed = crash_twice();
        is_over.store(true, Relaxed);
        clients.into_iter().try_for_each(|client| client.join().expect("no client panics")).and(crashed)
    })
}

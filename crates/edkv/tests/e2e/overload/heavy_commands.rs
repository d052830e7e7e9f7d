//! Heavy commands are refused or paced, and cause no failover or loss.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread;

use anyhow::{Context, Result, ensure};
use edkv_lab::{Cluster, Connection, Options, Threads};
use edkv_wire::key_for_shard;
use edkv_wire::resp::Reply;

use crate::support::{Router, bulk, led_by_a0, ok, start, unhurried, wait_until};

fn key(name: &str) -> String {
    format!("{{{}}}{name}", key_for_shard(0, 6))
}

pub(crate) fn command(head: &[&str], tail: impl IntoIterator<Item = String>) -> Vec<String> {
    head.iter().map(|&word| word.to_owned()).chain(tail).collect()
}

fn fill_hash(cluster: &Cluster, key: &str, fields: usize) -> Result<()> {
    let mut router = Router::new(cluster);
    for first in (0..fields).step_by(2000) {
        let pairs = (first..first + 2000).flat_map(|field| [field.to_string(), "12.50,48.85".to_owned()]);
        let words = command(&["HSET", key], pairs);
        assert_eq!(router.call(&words.iter().map(String::as_str).collect::<Vec<_>>())?, Reply::Int(2000));
    }
    Ok(())
}

fn assert_too_much_work(reply: &Reply, what: &str) {
    let is_refused = matches!(reply, Reply::Error(error) if error.to_string().starts_with("ERR too much work"));
    assert!(is_refused, "{what} got {:.100}", format!("{reply:?}"));
}

#[test]
fn commands_that_would_take_long_are_refused_and_cut_no_shard() -> Result<()> {
    let cluster = start(unhurried(led_by_a0()))?;
    let (mut router, hash, kept) = (Router::new(&cluster), key("hash"), key("kept"));
    let marks = router.mark_all()?;
    fill_hash(&cluster, &hash, 140_000)?;
    for number in 0..20 {
        assert_eq!(router.call(&["SET", &key(&format!("{}{number}", "a".repeat(65_000))), "1"])?, ok());
    }
    assert_eq!(router.call(&["SET", &kept, "before"])?, ok());

    let (mut client, pattern) = (cluster.node("a0").connect()?, format!("*{}b", "a".repeat(1000)));
    let keys = || (0..100_000).map(|number| key(&number.to_string()));
    for words in [
        command(&["HGETALL", &hash], []),
        command(&["ED.SCAN", &hash, "0", "COUNT", "1000", "MATCH", &pattern], []),
        command(&["SCAN", "0", "COUNT", "1000", "MATCH", &pattern], []),
        command(&["KEYS", &pattern], []),
        command(&["DEL", &kept], keys()),
        command(&["WATCH"], keys()),
        command(&["COMMAND", "INFO"], keys()),
    ] {
        assert_too_much_work(&client.call(&words)?, &words[0]);
    }
    client.call(&["MULTI"])?;
    client.call(&["SET", &kept, "after"])?;
    (0..1000).try_for_each(|_| client.call(&["HSCAN", &hash, "0", "COUNT", "1000"]).map(drop))?;
    (0..1000).try_for_each(|_| client.call(&["HRANDFIELD", &hash, "1000"]).map(drop))?;
    assert_too_much_work(&client.call(&["EXEC"])?, "EXEC");

    assert_eq!(router.call(&["GET", &kept])?, bulk("before"));
    router.sync_from(&marks)
}

#[test]
fn a_large_sorted_set_is_copied_sent_expired_and_deleted_and_cuts_no_shard() -> Result<()> {
    let cluster = start(led_by_a0())?;
    let (mut router, set, copy) = (Router::new(&cluster), key("set"), key("copy"));
    let marks = router.mark_all()?;
    let add = |router: &mut Router, head: &[&str], members: std::ops::Range<usize>| {
        members.step_by(2000).try_for_each(|first| {
            let words = command(head, (first..first + 2000).flat_map(|it| [it.to_string(), it.to_string()]));
            router.call(&words.iter().map(String::as_str).collect::<Vec<_>>()).map(drop)
        })
    };
    add(&mut router, &["ZADD", &set], 0..200_000)?;
    for words in [&["ZRANGE", &set, "0", "-1"][..], &["ZUNIONSTORE", &copy, "1", &set], &["ZPOPMIN", &set, "199999"]] {
        assert_too_much_work(&router.call(words)?, words[0]);
    }
    assert_eq!(router.call(&["COPY", &set, &copy])?, Reply::Int(1));
    let follower = cluster.node("c0");
    follower.kill();
    follower.wipe_disk()?;
    follower.start()?;
    add(&mut router, &["ED.ZADD", &set, "PX", "2000"], 0..100_000)?;
    wait_until("half of the set to expire", || Ok(router.call(&["ZCARD", &set])? == Reply::Int(100_000)))?;
    assert_eq!(router.call(&["DEL", &set])?, Reply::Int(1));
    cluster.wait_ready()?;
    router.sync_from(&marks)?;

    cluster.node("a0").kill();
    assert_eq!(router.call(&["ZCARD", &copy])?, Reply::Int(200_000));
    Ok(())
}

/// Sends `count` commands in one write. Each does nearly the most work allowed, and has a short reply.
fn send_heavy_pipeline(client: &mut Connection, count: usize) -> Result<()> {
    client.send_raw(format!("HSCAN {} 0 MATCH *{}b\r\n", key("hash"), "a".repeat(50)).repeat(count).as_bytes())
}

#[test]
fn pipelines_of_heavy_commands_let_every_shard_go_on() -> Result<()> {
    const PIPELINED: usize = 200;
    let cluster = start(led_by_a0())?;
    let mut router = Router::new(&cluster);
    let marks = router.mark_all()?;
    router.call(&["HSET", &key("hash"), &"a".repeat(60_000), "1"])?;

    let (answered, is_over) = (AtomicUsize::new(0), AtomicBool::new(false));
    let hog = || {
        let mut client = cluster.node("a0").connect()?;
        send_heavy_pipeline(&mut client, PIPELINED)?;
        for _ in (0..PIPELINED).take_while(|_| !is_over.load(Relaxed)) {
            ensure!(client.receive()?.as_array().is_some(), "a command within the limit was refused");
            answered.fetch_add(1, Relaxed);
        }
        Ok(())
    };
    thread::scope(|scope| {
        let hogs: Vec<_> = (0..8).map(|_| scope.spawn(hog)).collect();
        // A pipeline that never yielded its thread would be answered all at once, before any of these calls.
        let others = wait_until("the pipelines to begin", || Ok(answered.load(Relaxed) > 0)).and_then(|()| {
            marks.iter().try_for_each(|(key, _)| router.call(&["SET", key, "1"]).map(drop))?;
            router.sync_from(&marks)?;
            Ok(answered.load(Relaxed))
        });
        is_over.store(true, Relaxed);
        hogs.into_iter().try_for_each(|hog| hog.join().expect("it does not panic"))?;
        assert!(others? < 4 * PIPELINED, "the other clients waited for the pipelines");
        Ok(())
    })
}

#[test]
fn a_put_overtakes_a_crowd_of_connections_with_one_heavy_command_each() -> Result<()> {
    const CROWD: usize = 100;
    let cluster = start(Options { threads: Threads::Each(1), ..unhurried(led_by_a0()) })?;
    let (node, hash, counter) = (cluster.node("a0"), key("hash"), key("counter"));
    let mut client = node.connect()?;
    client.call(&["HSET", &hash, &"a".repeat(60_000), "1"])?;
    let mut crowd = (0..CROWD).map(|_| node.connect()).collect::<Result<Vec<_>>>()?;
    crowd.iter_mut().try_for_each(|member| member.call(&["PING"]).map(drop))?;

    // When the node resumes, all the heavy commands are waiting, with the put behind them.
    node.pause();
    let heavy = format!("MULTI\r\nHSCAN {hash} 0 MATCH *{}b\r\nINCR {counter}\r\nEXEC\r\n", "a".repeat(50));
    crowd.iter_mut().try_for_each(|member| member.send_raw(heavy.as_bytes()))?;
    client.send(&["INCRBY", &counter, "0"])?;
    node.resume();
    let ran_first: usize = client.receive()?.as_int().context("the put was refused")?;
    assert!(ran_first < CROWD / 2, "the put waited for {ran_first} heavy commands");

    for member in &mut crowd {
        let replies = (0..4).map(|_| member.receive()).collect::<Result<Vec<_>>>()?;
        assert!(replies[3].as_array().is_some(), "the transaction got {replies:?}");
    }
    assert_eq!(client.call(&["GET", &counter])?, bulk(&CROWD.to_string()), "each runs exactly once");
    Ok(())
}

#[test]
fn a_heavy_command_overtakes_the_crowd_of_another_shard() -> Result<()> {
    const CROWD: usize = 100;
    let cluster = start(Options { threads: Threads::Each(1), ..unhurried(led_by_a0()) })?;
    let (node, counter) = (cluster.node("a0"), key("counter"));
    let (crowded, quiet) = (key("hash"), key_for_shard(1, 6));
    let mut client = node.connect()?;
    for hash in [&crowded, &quiet] {
        client.call(&["HSET", hash, &"a".repeat(60_000), "1"])?;
    }
    let mut crowd = (0..CROWD).map(|_| node.connect()).collect::<Result<Vec<_>>>()?;
    crowd.iter_mut().try_for_each(|member| member.call(&["PING"]).map(drop))?;

    node.pause();
    let scan = |hash| format!("HSCAN {hash} 0 MATCH *{}b\r\n", "a".repeat(50));
    let heavy = format!("MULTI\r\n{}INCR {counter}\r\nEXEC\r\n", scan(&crowded));
    crowd.iter_mut().try_for_each(|member| member.send_raw(heavy.as_bytes()))?;
    client.send_raw(format!("{}INCRBY {counter} 0\r\n", scan(&quiet)).as_bytes())?;
    node.resume();
    client.receive()?;
    let ran_first: usize = client.receive()?.as_int().context("the put was refused")?;
    assert!(ran_first < CROWD / 2, "the scan waited for {ran_first} heavy commands of another shard");
    Ok(())
}

//! No command overtakes a refused one of its connection, and no refusal makes a library repeat or reorder its writes.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use edkv_lab::{Cluster, Connection, Flushes, Options, PATIENCE, wait_for};
use edkv_wire::ErrorReply;
use edkv_wire::resp::Reply;

use super::{await_blocked_clients, while_stopping, with_a_full_window};
use crate::libraries::recipes::move_lead;
use crate::support::{Router, address, bulk, is_refusal, losing, ok, single, start, wait_until};

/// Moves shard 0 to `zone`, and waits until it serves there and every node knows that.
pub(crate) fn settle_lead(cluster: &Cluster, zone: &str) -> Result<()> {
    move_lead(cluster, zone)?;
    cluster.nodes().iter().try_for_each(|node| {
        wait_until("the news of the leader", || Ok(node.shards()?[0].leader == Some(format!("{zone}0"))))
    })
}

pub(crate) fn connect_as(cluster: &Cluster, node: &str, library: &str) -> Result<Connection> {
    let mut connection = cluster.node(node).connect()?;
    assert_eq!(connection.call(&["CLIENT", "SETINFO", "LIB-NAME", library])?, ok());
    Ok(connection)
}

/// The first and the last word of an error.
pub(super) fn redirection(reply: Reply) -> String {
    let Reply::Error(error) = reply else { return format!("{reply:?}") };
    let text = error.to_string();
    let words = Vec::from_iter(text.split(' '));
    format!("{} {}", words[0], words[words.len() - 1])
}

/// `a0` has redirected a write of the connection, and then got the lead.
pub(super) fn after_a_refusal(connect: impl Fn(&Cluster) -> Result<Connection>) -> Result<(Cluster, Connection)> {
    let cluster = start(Options { shards: 2, ..losing() })?;
    let mut client = connect(&cluster)?;
    settle_lead(&cluster, "b")?;
    assert!(is_refusal(&client.call(&["RPUSH", "b", "first"])?));
    settle_lead(&cluster, "a")?;
    Ok((cluster, client))
}

#[test]
fn a_new_leader_serves_nothing_behind_a_refusal_until_the_library_has_read_it() -> Result<()> {
    serve_nothing_behind_a_refusal("redis-rs", "ASK")
}

#[test]
fn a_new_leader_serves_nothing_behind_a_refusal_until_redis_py_has_read_it() -> Result<()> {
    serve_nothing_behind_a_refusal("redis-py", "MOVED")
}

fn serve_nothing_behind_a_refusal(name: &str, code: &str) -> Result<()> {
    let (cluster, mut library) = after_a_refusal(|cluster| connect_as(cluster, "a0", name))?;
    library.send_raw(b"RPUSH b second\r\nLLEN b\r\nED.SYNC b WHOLE\r\nSET a other-shard\r\nDBSIZE LOCAL\r\n")?;
    for _ in 0..3 {
        assert_eq!(redirection(library.receive()?), format!("{code} {}", address(&cluster, "a0")));
    }
    assert_eq!([library.receive()?, library.receive()?], [ok(), Reply::Int(1)]);

    library.send_raw(b"ASKING\r\nRPUSH b first\r\nRPUSH b second\r\n")?;
    assert_eq!([library.receive()?, library.receive()?, library.receive()?], [ok(), Reply::Int(1), Reply::Int(2)]);
    Ok(())
}

#[test]
fn a_client_that_knows_only_moved_is_served_on_its_next_connection() -> Result<()> {
    let (cluster, mut client) = after_a_refusal(|cluster| cluster.node("a0").connect())?;
    for code in ["MOVED", "ASK", "MOVED"] {
        assert_eq!(redirection(client.call(&["RPUSH", "b", "second"])?), format!("{code} {}", address(&cluster, "a0")));
    }
    assert!(client.call(&["PING"]).is_err());
    assert_eq!(cluster.node("a0").connect()?.call(&["RPUSH", "b", "second"])?, Reply::Int(1));
    Ok(())
}

#[test]
fn a_client_with_no_name_is_served_once_it_has_followed_ask() -> Result<()> {
    let (_cluster, mut client) = after_a_refusal(|cluster| cluster.node("a0").connect())?;
    for _ in 0..2 {
        assert!(is_refusal(&client.call(&["RPUSH", "b", "first"])?));
    }
    assert_eq!([client.call(&["ASKING"])?, client.call(&["RPUSH", "b", "first"])?], [ok(), Reply::Int(1)]);
    // A client that had not answered would be disconnected by then.
    thread::sleep(Duration::from_millis(1500));
    assert_eq!(client.call(&["LPOP", "b"])?, bulk("first"));
    Ok(())
}

/// Jedis's pipelines follow no redirection. The node must not wait for another request to close the connection.
#[test]
fn a_library_that_cannot_answer_ask_is_disconnected_once_it_has_every_reply() -> Result<()> {
    for name in ["jedis", "carrier-pigeon"] {
        let (cluster, mut library) = after_a_refusal(|cluster| connect_as(cluster, "a0", name))?;
        library.send_raw(b"RPUSH b second\r\nINCR a\r\n")?;
        assert!(is_refusal(&library.receive()?), "{name}");
        assert_eq!(library.receive()?, Reply::Int(1), "{name}");
        let began = Instant::now();
        assert!(library.receive().is_err() && began.elapsed() < PATIENCE / 2, "{name} stays connected");
        assert_eq!(connect_as(&cluster, "a0", name)?.call(&["RPUSH", "b", "first"])?, Reply::Int(1), "{name}");
    }
    Ok(())
}

#[test]
fn a_client_that_follows_no_redirection_is_disconnected_with_nothing_applied() -> Result<()> {
    let (cluster, mut client) = after_a_refusal(|cluster| cluster.node("a0").connect())?;
    let mut count = 0;
    wait_until("the end of the connection", || {
        count += 1;
        Ok(client.call(&["RPUSH", "b", &count.to_string()]).map(|reply| assert!(is_refusal(&reply))).is_err())
    })?;
    assert_eq!(cluster.node("a0").connect()?.call(&["LLEN", "b"])?, Reply::Int(0));
    Ok(())
}

#[test]
fn a_client_that_wants_no_replies_is_served_as_soon_as_the_lead_is_back() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    let mut client = connect_as(&cluster, "a0", "go-redis")?;
    let mut count_silently = || {
        client.send_raw(b"CLIENT REPLY OFF\r\nINCR trips\r\nINCR trips\r\nCLIENT REPLY ON\r\n")?;
        client.receive().map(drop)
    };
    for zone in ["b", "a"] {
        settle_lead(&cluster, zone).and_then(|()| count_silently())?;
    }
    assert_eq!(Router::new(&cluster).call(&["GET", "trips"])?, bulk("2"));
    Ok(())
}

#[test]
fn a_client_that_wants_no_replies_is_served_again_although_it_has_sent_ed_resume() {
    let is_served = || {
        let cluster = start(Options { shards: 1, ..losing() })?;
        let mut client = connect_as(&cluster, "a0", "go-redis")?;
        assert_eq!(client.call(&["ED.RESUME"])?, ok());
        for zone in ["b", "a"] {
            settle_lead(&cluster, zone)?;
            client.send_raw(b"CLIENT REPLY OFF\r\nINCR trips\r\nCLIENT REPLY ON\r\n")?;
            client.receive()?;
        }
        anyhow::Ok(Router::new(&cluster).call(&["GET", "trips"])? == bulk("1"))
    };
    assert!(is_served().unwrap(), "the silent write is dropped");
}

#[test]
fn a_client_that_wants_no_replies_behind_a_refusal_is_disconnected() -> Result<()> {
    let (_cluster, mut client) = after_a_refusal(|cluster| connect_as(cluster, "a0", "go-redis"))?;
    wait_until("the end of the connection", || {
        let sent = client.send_raw(b"CLIENT REPLY SKIP\r\nRPUSH b later\r\nPING\r\n");
        Ok(sent.and_then(|()| client.receive()).is_err())
    })
}

/// These are the requests of the recipe for phpredis, which follows no `MOVED` at `EXEC`.
#[test]
fn a_transaction_of_the_phpredis_recipe_is_sent_back_before_its_exec() -> Result<()> {
    let (cluster, mut recipe) = after_a_refusal(|cluster| cluster.node("a0").connect())?;
    assert_eq!([recipe.call(&["UNWATCH"])?, recipe.call(&["MULTI"])?], [ok(), ok()]);
    assert_eq!(redirection(recipe.call(&["INCR", "b"])?), format!("MOVED {}", address(&cluster, "a0")));
    assert!(recipe.call(&["DISCARD"]).is_err(), "the recipe connects again only if the connection has closed");
    let mut recipe = cluster.node("a0").connect()?;
    assert_eq!([recipe.call(&["UNWATCH"])?, recipe.call(&["MULTI"])?], [ok(), ok()]);
    assert_eq!(recipe.call(&["INCR", "b"])?.as_str(), Some("QUEUED"));
    assert_eq!(recipe.call(&["EXEC"])?, Reply::Array(vec![Reply::Int(1)]));
    Ok(())
}

/// The lease is long, so `b0` follows `a0` for seconds after it has found its port closed.
#[test]
fn a_follower_holds_a_command_rather_than_name_a_leader_that_has_died() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    let (mut library, dead) = (connect_as(&cluster, "b0", "ioredis")?, format!("MOVED {}", address(&cluster, "a0")));
    assert_eq!(redirection(library.call(&["GET", "trip"])?), dead);
    cluster.node("a0").kill();
    let mut was_following = false;
    wait_until("another reply", || {
        was_following = cluster.node("b0").shards()?[0].leader.as_deref() == Some("a0");
        Ok(redirection(library.call(&["GET", "trip"])?) != dead)
    })?;
    assert!(was_following, "b0 named the dead leader for as long as it followed it");
    Ok(())
}

/// ioredis asks a random node as soon as its connection to the leader has closed.
#[test]
fn a_follower_waits_for_news_of_its_leader_before_it_redirects_ioredis() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    let mut library = connect_as(&cluster, "b0", "ioredis")?;
    library.call(&["GET", "trip"])?;
    let began = Instant::now();
    assert_eq!(redirection(library.call(&["GET", "trip"])?), format!("MOVED {}", address(&cluster, "a0")));
    assert!(began.elapsed() >= Duration::from_millis(200));
    Ok(())
}

#[test]
fn a_stopping_node_gives_redis_py_no_clusterdown() -> Result<()> {
    let cluster = start(single())?;
    let mut library = connect_as(&cluster, "a0", "redis-py")?;
    library.call(&["MULTI"])?;
    while_stopping(&cluster, || {
        library.call(&["SET", "trip", "booked"])?;
        assert_eq!(redirection(library.call(&["EXEC"])?), format!("MOVED {}", address(&cluster, "a0")));
        Ok(())
    })
}

#[test]
fn a_node_that_is_loading_holds_the_command_of_a_library_that_a_refusal_would_reorder() -> Result<()> {
    let cluster = start(single())?;
    let node = cluster.node("a0");
    node.stop()?;
    // Opening the log takes a flush.
    node.set_flushes(Flushes::Hung)?;
    node.start()?;
    let mut library = wait_for("the client port", || connect_as(&cluster, "a0", "ioredis"))?;
    // The node has tried the write by the time that it sends the first reply.
    library.send_raw(b"PING\r\nSET trip booked\r\n")?;
    library.receive()?;
    node.set_flushes(Flushes::Normal)?;
    assert_eq!(library.receive()?, ok());
    Ok(())
}

#[test]
fn redis_py_is_refused_before_its_timeout_and_ioredis_in_words_that_it_never_retries() -> Result<()> {
    let (cluster, key) = with_a_full_window()?;
    let (mut ioredis, mut other) = (connect_as(&cluster, "a0", "ioredis")?, cluster.node("a0").connect()?);
    let mut redis_py = Connection::open(cluster.node("a0").addresses().client, Duration::from_millis(4990))?;
    redis_py.call(&["CLIENT", "SETINFO", "LIB-NAME", "redis-py"])?;
    ioredis.send(&["INCR", &key])?;
    await_blocked_clients(&cluster, 1.0)?;
    other.send(&["INCR", &key])?;
    let began = Instant::now();
    assert_eq!(redirection(redis_py.call(&["INCR", &key])?), format!("MOVED {}", address(&cluster, "a0")));
    assert!(began.elapsed() >= Duration::from_secs(4));
    assert!(matches!(other.receive()?, Reply::Error(ErrorReply::ClusterDown(_))));
    assert!(matches!(ioredis.receive()?, Reply::Error(ErrorReply::Err(words)) if words.starts_with("CLUSTERDOWN")));
    cluster.node("a0").set_flushes(Flushes::Normal)?;
    assert_eq!(Router::new(&cluster).call(&["INCR", &key])?, Reply::Int(1));
    Ok(())
}

#[test]
fn a_wait_for_data_is_refused_at_a_stop_and_gets_no_nil() -> Result<()> {
    let cluster = start(single())?;
    let wait = |request: &str| {
        let mut worker = cluster.node("a0").connect()?;
        worker.send(&Vec::from_iter(request.split(' '))).map(|()| worker)
    };
    let workers = ["BLPOP jobs 0", "BZPOPMIN rides 600", "XREAD BLOCK 0 STREAMS trips $"].map(wait);
    await_blocked_clients(&cluster, 3.0)?;
    thread::scope(|scope| {
        let stopping = scope.spawn(|| cluster.node("a0").stop());
        for worker in workers {
            let reply = worker?.receive()?;
            assert!(is_refusal(&reply), "{reply:?}");
        }
        stopping.join().expect("it returns its errors")
    })
}

/// The two writes stand for the rest of a pipeline, on a link that delivers each by itself.
#[test]
fn a_write_that_an_unnamed_client_pipelines_twice_overtakes_no_refused_write() {
    let (_cluster, mut client) = after_a_refusal(|cluster| cluster.node("a0").connect()).unwrap();
    let replies = [(); 2].map(|()| client.call(&["RPUSH", "b", "later"]).unwrap());
    assert!(replies.iter().all(is_refusal), "the write overtakes the refused one");
}

/// The pop keeps the pipeline open until the lead has moved.
#[test]
fn redis_rs_applies_a_pipeline_once_without_its_recipe() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let client = redis::cluster::ClusterClient::new([format!("redis://{}", address(&cluster, "a0"))])?;
    let library = thread::spawn(move || {
        let mut redis = runtime.block_on(client.get_async_connection())?;
        runtime.block_on(redis::pipe().incr("{b}trips", 1).blpop("{b}jobs", 0.0).exec_async(&mut redis))
    });
    await_blocked_clients(&cluster, 1.0)?;
    settle_lead(&cluster, "b")?;
    Router::new(&cluster).call(&["RPUSH", "{b}jobs", "trip:1"])?;
    // A blocking command is never forwarded, and `MOVED` would make the library repeat the increment.
    let error = library.join().expect("it returns its errors").expect_err("the pop is refused").to_string();
    assert!(error.contains("the command was not applied"), "{error}");
    assert_eq!(Router::new(&cluster).call(&["GET", "{b}trips"])?, bulk("1"), "the increment is applied twice");
    assert_eq!(Router::new(&cluster).call(&["LLEN", "{b}jobs"])?, Reply::Int(1));
    Ok(())
}

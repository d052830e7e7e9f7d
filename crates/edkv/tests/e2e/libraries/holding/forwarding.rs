//! A node that has applied a library's write forwards the library's later commands, once the lead has left.

use std::thread;
use std::time::Duration;

use anyhow::Result;
use edkv_lab::{Cluster, Connection, Flushes, Options, PATIENCE};
use edkv_wire::ErrorReply;
use edkv_wire::resp::Reply;
use redis::AsyncTypedCommands;

use super::order::{connect_as, redirection, settle_lead};
use crate::libraries::redis_tools::run;
use crate::support::{Router, address, bulk, is_refusal, losing, ok, receipt, small, start, wait_until};

pub(super) fn one_shard() -> Options {
    Options { shards: 1, timing: small().timing, ..losing() }
}

/// A connection to `a0` that no idle time unties.
pub(super) fn connect_as_fred(cluster: &Cluster) -> Result<Connection> {
    let mut library = cluster.node("a0").connect()?;
    library.call(&["CLIENT", "ID"])?;
    library.call(&["INFO", "server"]).map(|_| library)
}

/// `a0` has forwarded a write of the connection to `b0`.
pub(super) fn forwarded(options: Options) -> Result<(Cluster, Connection)> {
    let cluster = start(options)?;
    let mut library = connect_as_fred(&cluster)?;
    settle_lead(&cluster, "b")?;
    assert_eq!(library.call(&["SET", "trip", "booked"])?, ok());
    Ok((cluster, library))
}

pub(super) fn error_text(reply: Reply) -> String {
    if let Reply::Error(error) = reply { error.to_string() } else { format!("{reply:?}") }
}

#[test]
fn an_endless_pipeline_is_applied_once_and_in_order_however_often_the_lead_moves() -> Result<()> {
    let cluster = start(Options { shards: 1, secure: true, ..losing() })?;
    let names = ["ioredis", "node-redis", "redis-rs", "GlidePySync"];
    let mut libraries = names.map(|name| connect_as(&cluster, "a0", name)).into_iter().collect::<Result<Vec<_>>>()?;
    let piece = |name| format!("INCR {name}\r\n").repeat(50).into_bytes();
    let mut count = 0;
    let mut go_on = || {
        for (library, name) in libraries.iter_mut().zip(names) {
            library.send_raw(&piece(name))?;
            for step in 1..=50 {
                assert_eq!(library.receive()?, Reply::Int(count + step), "{name}");
            }
        }
        count += 50;
        anyhow::Ok(())
    };
    go_on()?;
    thread::scope(|scope| {
        let moving =
            scope.spawn(|| ["b", "c", "a", "c", "a"].into_iter().try_for_each(|zone| settle_lead(&cluster, zone)));
        while !moving.is_finished() {
            go_on()?;
        }
        moving.join().expect("it returns its errors")
    })
}

#[test]
fn a_library_that_has_long_written_nothing_is_redirected() -> Result<()> {
    let cluster = start(one_shard())?;
    let mut library = connect_as(&cluster, "a0", "redis-rs")?;
    library.call(&["SET", "trip", "booked"])?;
    settle_lead(&cluster, "b")?;
    let moved = format!("MOVED {}", address(&cluster, "b0"));
    wait_until("a redirection", || Ok(redirection(library.call(&["GET", "trip"])?) == moved))
}

#[test]
fn a_forwarded_command_has_its_connection_s_protocol_scripts_and_receipts() -> Result<()> {
    let (_cluster, mut library) = forwarded(one_shard())?;
    let digest = library.call(&["SCRIPT", "LOAD", "return redis.call('ZADD', KEYS[1], 1, 'ann')"])?;
    assert_eq!(library.call(&["EVALSHA", digest.as_str().unwrap_or_default(), "1", "drivers"])?, Reply::Int(1));
    let (read, pair) = (["ZRANGE", "drivers", "0", "-1", "WITHSCORES"], Reply::Array(vec![bulk("ann"), bulk("1")]));
    assert_eq!(library.call(&read)?, pair);
    library.call(&["HELLO", "3"])?;
    assert_eq!(library.call(&read)?, Reply::Array(vec![pair]));

    let (mark, large) = (receipt(&library.call(&["ED.MARK", "trip", "WHOLE"])?)?, "x".repeat(1 << 20));
    assert_eq!([library.call(&["SET", "trip", &large])?, library.call(&["GET", "trip"])?], [ok(), bulk(&large)]);
    receipt(&library.call(&["ED.SYNC", "trip", &mark.to_string()])?).map(drop)
}

#[test]
fn a_forwarded_command_has_its_user_s_rights_and_durability() -> Result<()> {
    let (cluster, mut library) = forwarded(Options { shards: 1, ..losing() })?;
    let rules = ["ACL", "SETUSER", "billing", "on", ">secret", "~trip*", "+@all", "durable"];
    assert_eq!([library.call(&rules)?, library.call(&["AUTH", "billing", "secret"])?], [ok(), ok()]);
    let denial = error_text(library.call(&["EVAL", "return redis.call('GET', '{trip}card')", "1", "trip"])?);
    assert!(denial.contains("permissions"), "{denial}");

    assert_eq!(library.call(&["GET", "trip"])?, bulk("booked"));
    ["a0", "c0"].into_iter().try_for_each(|id| cluster.node(id).set_flushes(Flushes::Hung))?;
    let reply = library.call(&["SET", "trip", "paid"])?;
    assert!(matches!(reply, Reply::Error(ErrorReply::Unknown(_))), "{reply:?}");
    Ok(())
}

#[test]
fn nothing_is_forwarded_behind_a_command_that_must_be_redirected() -> Result<()> {
    let (cluster, mut library) = forwarded(one_shard())?;
    library.send_raw(b"INCR trips\r\nED.DBSIZE\r\nWATCH trip\r\n")?;
    assert_eq!([library.receive()?, library.receive()?], [Reply::Int(1), Reply::Int(2)]);
    for reply in [library.receive()?, library.call(&["INCR", "trips"])?] {
        assert_eq!(redirection(reply), format!("MOVED {}", address(&cluster, "b0")));
    }
    Ok(())
}

#[test]
fn a_forwarded_write_that_got_no_answer_is_unknown_and_never_lands_later() -> Result<()> {
    let (cluster, mut library) = forwarded(one_shard())?;
    cluster.node("b0").pause();
    let reply = library.call(&["RPUSH", "log", "first"])?;
    // On a slow machine the write is never sent to `b0`.
    assert!(matches!(reply, Reply::Error(ErrorReply::Unknown(_)) | Reply::Int(1)) || is_refusal(&reply), "{reply:?}");
    cluster.node("b0").resume();
    settle_lead(&cluster, "b")?;
    assert_eq!(Router::new(&cluster).call(&["LLEN", "log"])?, Reply::Int((reply == Reply::Int(1)).into()));
    Ok(())
}

#[test]
fn a_write_that_wants_no_reply_is_forwarded() -> Result<()> {
    let (_cluster, mut library) = forwarded(Options { shards: 1, ..losing() })?;
    library.send_raw(b"CLIENT REPLY SKIP\r\nINCR trips\r\nCLIENT REPLY OFF\r\nINCR trips\r\nINCR trips\r\n")?;
    assert_eq!([library.call(&["CLIENT", "REPLY", "ON"])?, library.call(&["INCR", "trips"])?], [ok(), Reply::Int(4)]);
    Ok(())
}

/// The partition keeps the sync waiting until the lead has gone, which a handover does only for a moment.
#[test]
fn a_sync_that_outlasts_the_lead_is_answered_although_its_client_sends_nothing_more() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    let mut library = connect_as(&cluster, "a0", "ioredis")?;
    let mark = receipt(&library.call(&["ED.MARK", "trip", "WHOLE"])?)?;
    cluster.change_network(|network| network.isolate(&["a0"]));
    library.send_raw(format!("SET trip booked\r\nED.SYNC trip {mark} TIMEOUT 60000\r\n").as_bytes())?;
    assert_eq!(library.receive()?, ok());
    cluster.node("a0").pause();
    wait_until("another leader", || {
        Ok(matches!(cluster.node("b0").shards()?[0].leader.as_deref(), Some("b0" | "c0")))
    })?;
    cluster.heal();
    cluster.node("a0").resume();
    // On a slow machine the hold ends before `a0` hears of the leader.
    let error = error_text(library.receive()?);
    assert!(["LOST", "MOVED", "TIMEOUT"].iter().any(|code| error.starts_with(code)), "{error}");
    Ok(())
}

/// The leader would apply the write after the deadline too.
#[test]
fn a_write_with_a_deadline_is_not_forwarded() -> Result<()> {
    let (cluster, mut library) = forwarded(Options { shards: 1, ..losing() })?;
    library.call(&["ED.DEADLINE", &u64::MAX.to_string()])?;
    assert_eq!(redirection(library.call(&["INCR", "trips"])?), format!("MOVED {}", address(&cluster, "b0")));
    Ok(())
}

#[test]
fn a_node_that_is_cut_off_stops_forwarding() -> Result<()> {
    let (cluster, mut library) = forwarded(one_shard())?;
    cluster.change_network(|network| network.isolate(&["a0"]));
    let moved = format!("MOVED {}", address(&cluster, "b0"));
    wait_until("a redirection", || Ok(redirection(library.call(&["SET", "trip", "stale"])?) == moved))?;
    cluster.heal();
    cluster.wait_ready()?;
    assert_eq!(Router::new(&cluster).call(&["GET", "trip"])?, bulk("booked"));
    Ok(())
}

#[test]
fn redis_rs_gets_no_refusal_that_would_repeat_the_start_of_its_pipeline() -> Result<()> {
    let cluster = start(one_shard())?;
    let mut library = connect_as(&cluster, "a0", "redis-rs")?;
    library.send_raw(b"INCR trips\r\nBLPOP jobs 0\r\nINCR trips\r\n")?;
    assert_eq!(library.receive()?, Reply::Int(1));
    cluster.change_network(|network| network.isolate(&["a0"]));
    for error in [library.receive()?, library.receive()?].map(error_text) {
        assert!(error.starts_with("ERR CLUSTERDOWN"), "{error}");
    }
    wait_until("a redirection", || Ok(redirection(library.call(&["INCR", "trips"])?).starts_with("MOVED")))
}

/// The tasks that share a client send their calls together. Only `MOVED` makes the library read the slots.
#[test]
fn redis_rs_is_redirected_behind_another_call_s_write() -> Result<()> {
    let cluster = start(Options { shards: 2, ..losing() })?;
    let client = redis::cluster::ClusterClient::builder([format!("redis://{}", address(&cluster, "a0"))]);
    let client = client.connection_timeout(PATIENCE).response_timeout(PATIENCE).build()?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let mut writer = client.get_async_connection().await?;
        let mut reader = writer.clone();
        run(&mut cluster.tool(&["home", "b", "--key", "b"])?)?;
        let (count, exists) = tokio::join!(biased; writer.incr("a", 1), reader.exists("b"));
        assert_eq!((count?, exists?), (1, false));
        Ok(())
    })
}

#[test]
fn a_forwarded_script_runs_once_although_its_own_error_has_the_code_of_a_refusal() -> Result<()> {
    let (_cluster, mut library) = forwarded(Options { shards: 1, ..losing() })?;
    let script = "redis.call('INCR', KEYS[1]) return redis.error_reply(KEYS[1])";
    for error in ["TRYAGAIN over the rate limit", "ASK the rider first"] {
        assert_eq!(error_text(library.call(&["EVAL", script, "1", error])?), error);
        assert_eq!(library.call(&["GET", error])?, bulk("1"));
    }
    Ok(())
}

#[test]
fn a_forwarded_script_never_gets_the_leader_s_tryagain() -> Result<()> {
    let (cluster, mut library) = forwarded(Options { shards: 1, ..losing() })?;
    let rules = ["ACL", "SETUSER", "billing", "on", ">secret", "~*", "+@all", "durable"];
    assert_eq!([library.call(&rules)?, library.call(&["AUTH", "billing", "secret"])?], [ok(), ok()]);
    assert_eq!(library.call(&["GET", "trip"])?, bulk("booked"));
    ["a0", "c0"].into_iter().try_for_each(|id| cluster.node(id).set_flushes(Flushes::Hung))?;
    assert_eq!(cluster.node("b0").connect()?.call(&["SET", "trip", "paid"])?, ok());
    let reply = library.call(&["EVAL", "return redis.call('GET', KEYS[1])", "1", "trip"])?;
    assert!(is_refusal(&reply) && !matches!(reply, Reply::Error(ErrorReply::TryAgain(_))), "{reply:?}");
    Ok(())
}

/// The unread replies delay the write at the leader until its deadline has passed, so it must be sent again.
#[test]
fn a_forwarded_pipeline_may_take_longer_than_a_hold() -> Result<()> {
    let (_cluster, mut library) = forwarded(Options { shards: 1, ..losing() })?;
    assert_eq!(library.call(&["SET", "large", &"x".repeat(1 << 20)])?, ok());
    library.send_raw(format!("{}INCR trips\r\n", "GET large\r\n".repeat(150)).as_bytes())?;
    thread::sleep(Duration::from_secs(6));
    (0..150).try_for_each(|_| library.receive().map(drop))?;
    assert_eq!(library.receive()?, Reply::Int(1));
    Ok(())
}

/// Every recipe's `durably` takes a new mark after `TIMEOUT`. Those of 8d601802 give up at `ERR CLUSTERDOWN`.
#[test]
fn a_mark_that_was_held_in_vain_times_out() -> Result<()> {
    let cluster = start(one_shard())?;
    let mut library = connect_as(&cluster, "a0", "ioredis")?;
    ["b0", "c0"].into_iter().for_each(|id| cluster.node(id).kill());
    wait_until("a0 to lose the lead", || Ok(cluster.node("a0").shards()?[0].leader.is_none()))?;
    let error = error_text(library.call(&["ED.MARK", "trip", "WHOLE"])?);
    assert!(error.starts_with("TIMEOUT"), "{error}");
    Ok(())
}

/// The same `durably` runs its reads again after `TIMEOUT`.
#[test]
fn a_read_that_was_held_in_vain_times_out() -> Result<()> {
    let cluster = start(one_shard())?;
    let mut library = connect_as(&cluster, "a0", "ioredis")?;
    ["b0", "c0"].into_iter().for_each(|id| cluster.node(id).kill());
    wait_until("a0 to lose the lead", || Ok(cluster.node("a0").shards()?[0].leader.is_none()))?;
    library.send_raw(b"GET trip\r\nEVAL_RO return 1 trip\r\nMULTI\r\nGET trip\r\nEXEC\r\nSET trip paid\r\n")?;
    for start in ["TIMEOUT", "TIMEOUT", "", "", "TIMEOUT", "ERR CLUSTERDOWN"] {
        let error = error_text(library.receive()?);
        assert!(error.starts_with(start), "{error}");
    }
    Ok(())
}

/// The reads come back from a broken line. A node that is slow to send them may redirect them instead.
#[test]
fn a_read_that_was_forwarded_in_vain_times_out() -> Result<()> {
    let (cluster, mut library) = forwarded(one_shard())?;
    cluster.node("c0").kill();
    cluster.node("b0").pause();
    library.send_raw(b"GET trip\r\nED.MARK trip WHOLE\r\n")?;
    thread::sleep(Duration::from_millis(20));
    cluster.node("b0").kill();
    for error in [library.receive()?, library.receive()?].map(error_text) {
        assert!(!error.starts_with("ERR"), "{error}");
    }
    Ok(())
}

/// After a crash, valkey-glide sends each command to a random node, until one redirects it.
#[test]
fn a_library_that_has_written_nothing_here_is_redirected() -> Result<()> {
    let cluster = start(one_shard())?;
    let reply = connect_as(&cluster, "b0", "GlidePySync")?.call(&["SET", "trip", "booked"])?;
    assert_eq!(redirection(reply), format!("MOVED {}", address(&cluster, "a0")));
    Ok(())
}

#[test]
fn node_redis_is_served_as_soon_as_the_lead_is_back() -> Result<()> {
    let (_cluster, mut library) = super::order::after_a_refusal(|cluster| connect_as(cluster, "a0", "node-redis"))?;
    assert_eq!(library.call(&["RPUSH", "b", "next"])?, Reply::Int(1));
    Ok(())
}

#[test]
fn no_library_is_held_for_ever() -> Result<()> {
    let (cluster, key) = super::with_a_full_window()?;
    let mut redis_py = Connection::open(cluster.node("a0").addresses().client, Duration::from_secs(60))?;
    redis_py.call(&["CLIENT", "SETINFO", "LIB-NAME", "redis-py"])?;
    for _ in 0..2 {
        assert!(is_refusal(&redis_py.call(&["INCR", &key])?));
    }
    let mut libraries = [redis_py, connect_as_fred(&cluster)?, connect_as(&cluster, "a0", "ioredis")?];
    libraries.iter_mut().try_for_each(|library| library.send_raw(format!("ASKING\r\nINCR {key}\r\n").as_bytes()))?;
    for library in &mut libraries {
        assert_eq!(library.receive()?, ok());
        let error = error_text(library.receive()?);
        assert!(error.starts_with("ERR CLUSTERDOWN"), "{error}");
    }
    Ok(())
}

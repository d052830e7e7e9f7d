//! Each library gets only the redirections that it follows correctly.

use anyhow::Result;
use edkv_lab::{Options, PATIENCE};
use edkv_wire::ErrorReply;
use edkv_wire::resp::Reply;
use fred::prelude::{Builder, ClientLike, Config, KeysInterface};

use super::forwarding::connect_as_fred;
use super::order::{after_a_refusal, connect_as, redirection, settle_lead};
use crate::support::{Router, address, bulk, is_refusal, losing, ok, small, start, wait_until};

#[test]
fn fred_gets_each_reply_of_a_pipeline_after_the_lead_has_come_back() -> Result<()> {
    let cluster = start(Options { shards: 2, ..losing() })?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    for (key, skips_health_check) in [("{b}checked", false), ("{b}unchecked", true)] {
        let client = Builder::from_config(Config::from_url(&format!("redis-cluster://{}", address(&cluster, "a0")))?)
            .with_connection_config(|config| config.disable_cluster_health_check = skips_health_check)
            .build()?;
        let count = async {
            client.init().await?;
            settle_lead(&cluster, "b")?;
            client.set::<(), _, _>(key, 0, None, None, false).await?;
            settle_lead(&cluster, "a")?;
            let pipeline = client.pipeline();
            for _ in 0..20 {
                pipeline.incr::<(), _>(key).await?;
            }
            anyhow::Ok(tokio::time::timeout(PATIENCE, pipeline.all::<Vec<u64>>()).await??)
        };
        let mut counts = runtime.block_on(count)?;
        counts.sort_unstable();
        assert_eq!(counts, Vec::from_iter(1..=20));
    }
    Ok(())
}

#[test]
fn redis_py_gets_ask_only_for_a_command_that_it_has_sent_again_by_itself() -> Result<()> {
    let (cluster, mut library) = after_a_refusal(|cluster| connect_as(cluster, "a0", "redis-py"))?;
    let own = address(&cluster, "a0");
    assert_eq!(redirection(library.call(&["RPUSH", "b", "second"])?), format!("MOVED {own}"));
    library.send_raw(b"RPUSH b third\r\nRPUSH b third\r\n")?;
    for _ in 0..2 {
        assert_eq!(redirection(library.receive()?), format!("MOVED {own}"));
    }
    assert_eq!(redirection(library.call(&["RPUSH", "b", "first"])?), format!("ASK {own}"));
    assert_eq!([library.call(&["ASKING"])?, library.call(&["RPUSH", "b", "first"])?], [ok(), Reply::Int(1)]);
    Ok(())
}

#[test]
fn a_sharded_subscription_on_a_plain_connection_of_ioredis_outlasts_a_handover() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    let mut subscriber = connect_as(&cluster, "a0", "ioredis")?;
    subscriber.call(&["SSUBSCRIBE", "room"])?;
    settle_lead(&cluster, "b")?;
    Router::new(&cluster).call(&["SPUBLISH", "room", "hello"])?;
    assert_eq!(subscriber.receive()?, Reply::Array(["smessage", "room", "hello"].map(bulk).into()));
    Ok(())
}

/// The second write stands for the rest of a pipeline.
#[test]
fn a_write_of_fred_overtakes_no_earlier_write_when_the_lead_comes_back() -> Result<()> {
    let cluster = start(Options { shards: 2, ..losing() })?;
    let mut library = connect_as_fred(&cluster)?;
    for (zone, length) in [("b", 1), ("a", 2)] {
        settle_lead(&cluster, zone)?;
        assert_eq!(library.call(&["RPUSH", "b", zone])?, Reply::Int(length));
    }
    Ok(())
}

/// Here the rest of the pipeline is delayed for a whole partition.
#[test]
fn a_write_of_fred_overtakes_no_refused_write() {
    let reply = || -> Result<Reply> {
        let cluster = start(Options { shards: 1, timing: small().timing, ..losing() })?;
        let mut library = connect_as_fred(&cluster)?;
        cluster.change_network(|network| network.isolate(&["a0"]));
        wait_until("a refusal", || Ok(is_refusal(&library.call(&["RPUSH", "b", "first"])?)))?;
        cluster.heal();
        cluster.wait_ready()?;
        settle_lead(&cluster, "a")?;
        library.call(&["RPUSH", "b", "second"])
    };
    assert!(is_refusal(&reply().unwrap()), "the write overtakes the refused one");
}

/// `WATCH` is never forwarded, so it is refused.
#[test]
fn fred_is_disconnected_behind_a_refusal_once_it_has_every_reply() -> Result<()> {
    let cluster = start(Options { shards: 2, ..losing() })?;
    let mut library = connect_as_fred(&cluster)?;
    settle_lead(&cluster, "b")?;
    assert!(is_refusal(&library.call(&["WATCH", "b"])?));
    settle_lead(&cluster, "a")?;
    library.send_raw(b"INCR b\r\nINCR a\r\n")?;
    let replies = [library.receive()?, library.receive()?];
    assert!(matches!(replies, [Reply::Error(ErrorReply::TryAgain(_)), Reply::Int(1)]), "{replies:?}");
    wait_until("the end of the connection", || Ok(library.call(&["PING"]).is_err()))?;
    assert_eq!(connect_as_fred(&cluster)?.call(&["INCR", "b"])?, Reply::Int(1));
    Ok(())
}

#[test]
#[should_panic(expected = "known issue: the message is missed")]
fn a_sharded_subscriber_of_ioredis_misses_no_message_in_a_handover() {
    let is_heard = || -> Result<bool> {
        let cluster = start(Options { shards: 1, ..losing() })?;
        let mut subscriber = cluster.node("a0").connect()?;
        subscriber.call(&["CLIENT", "SETNAME", "ioredis-cluster(ssubscriber)"])?;
        subscriber.call(&["SSUBSCRIBE", "room"])?;
        settle_lead(&cluster, "b")?;
        Router::new(&cluster).call(&["SPUBLISH", "room", "hello"])?;
        Ok(subscriber.receive().is_ok())
    };
    assert!(is_heard().unwrap(), "known issue: the message is missed");
}

#[test]
fn a_follower_that_is_cut_off_sends_all_of_ioredis_s_waiting_commands_to_the_last_leader() -> Result<()> {
    let cluster = start(Options { shards: 1, timing: small().timing, ..losing() })?;
    let mut library = connect_as(&cluster, "b0", "ioredis")?;
    cluster.change_network(|network| network.isolate(&["b0"]));
    wait_until("b0 to miss its leader", || Ok(cluster.node("b0").shards()?[0].leader.is_none()))?;
    // The node holds the first write by the time that it answers the `PING`.
    library.send_raw(b"PING\r\nSET trip booked\r\n")?;
    library.receive()?;
    library.send(&["SET", "trip", "paid"])?;
    let first = library.receive()?;
    // A second hold would now end with another reply, or never.
    cluster.node("a0").kill();
    assert_eq!(library.receive()?, first);
    assert!(redirection(first).starts_with("MOVED"));
    Ok(())
}

//! Messages between real nodes, keyspace events, and invalidations. The simulator's `push` checks the rules under faults.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use edkv_cluster::AdminOp;
use edkv_lab::{Cluster, Connection, Node, Options, wait_for};
use edkv_wire::resp::Reply;

use crate::placement::splits::{quarters, split};
use crate::security::users;
use crate::support::{Router, bulk, holds_within, led_by_a0, losing, ok, single, small, start, wait_until};

/// Sets the classes of keyspace events, through the last node. Only a slow machine needs a second try.
pub(crate) fn want_events(cluster: &Cluster, classes: &str) -> Result<()> {
    let mut connection = cluster.nodes().last().context("there is a node")?.connect()?;
    wait_until("the setting", || {
        let began = Instant::now();
        Ok(connection.call(&["CONFIG", "SET", "notify-keyspace-events", classes])? == ok()
            && began.elapsed().as_secs() < 1)
    })
}

/// A connection in RESP3 that has had the reply to `command`.
pub(crate) fn subscriber(node: &Node, command: &[&str]) -> Result<Connection> {
    let mut connection = node.connect()?;
    connection.call(&["HELLO", "3"])?;
    let reply = connection.call(command)?;
    ensure!(!matches!(reply, Reply::Error(_)), "{command:?} got {reply:?}");
    Ok(connection)
}

/// The last element of the next push.
pub(crate) fn next_push(connection: &mut Connection) -> Result<Reply> {
    connection.receive()?.as_array().and_then(<[_]>::last).cloned().context("that is no push")
}

/// The last element of each push that comes before the reply to a `PING`.
pub(crate) fn pushes_so_far(connection: &mut Connection) -> Result<Vec<Reply>> {
    let (mut pushes, mut reply) = (Vec::new(), connection.call(&["PING"])?);
    while let Reply::Array(mut push) = reply {
        pushes.extend(push.pop());
        reply = connection.receive()?;
    }
    Ok(pushes)
}

#[test]
fn a_flood_from_one_node_reaches_the_others_whole_and_in_order() -> Result<()> {
    const MESSAGES: usize = 20_000;
    let cluster = start(Options { secure: true, ..small() })?;
    let subscribers = [("a0", "PSUBSCRIBE", "trip:*"), ("b0", "PSUBSCRIBE", "*"), ("c0", "SUBSCRIBE", "trip:0")];
    let subscribers = subscribers.map(|(id, command, name)| subscriber(cluster.node(id), &[command, name]));
    let mut publisher = cluster.node("a0").connect()?;
    thread::scope(|scope| {
        let read = |(subscriber, step): (Result<Connection>, usize)| {
            scope.spawn(move || {
                let mut subscriber = subscriber?;
                for number in (0..MESSAGES).step_by(step) {
                    assert_eq!(next_push(&mut subscriber)?, bulk(&format!("{number:0100}")));
                }
                Ok(())
            })
        };
        let readers = Vec::from_iter(subscribers.into_iter().zip([1, 1, 4]).map(read));
        let flood: String =
            (0..MESSAGES).map(|number| format!("PUBLISH trip:{} {number:0100}\r\n", number % 4)).collect();
        publisher.send_raw(flood.as_bytes())?;
        readers.into_iter().try_for_each(|reader| reader.join().expect("a message is wrong"))
    })
}

#[test]
fn a_subscriber_that_reads_nothing_is_closed_and_holds_up_nobody() -> Result<()> {
    let cluster = start(single())?;
    let (node, payload) = (cluster.node("a0"), "x".repeat(256 << 10));
    let (_stuck, mut reader) = (subscriber(node, &["SUBSCRIBE", "a"])?, subscriber(node, &["SUBSCRIBE", "a"])?);
    let mut publisher = node.connect()?;
    let mut publish = |_| {
        let receivers = publisher.call(&["PUBLISH", "a", &payload])?;
        ensure!(next_push(&mut reader)? == bulk(&payload) && publisher.call(&["SET", "k", "v"])? == ok());
        Ok(receivers)
    };
    let receivers = (0..256).map(&mut publish).collect::<Result<Vec<_>>>()?;
    assert_eq!(receivers[0], Reply::Int(2));
    let mut observer = node.connect()?;
    wait_until("the close", || {
        Ok(observer.call(&["PUBSUB", "NUMSUB", "a"])? == Reply::Array(vec![bulk("a"), Reply::Int(1)]))
    })
}

#[test]
fn a_script_that_is_undone_publishes_nothing_and_one_that_runs_again_publishes_once() -> Result<()> {
    let cluster = start(single())?;
    let (mut reader, mut writer) =
        (subscriber(cluster.node("a0"), &["SUBSCRIBE", "a"])?, cluster.node("a0").connect()?);
    let runaway = "redis.call('publish', 'a', 'undone') while true do end";
    let heavy = "redis.call('publish', 'a', 'heavy') return #string.rep('x', 1200000)";
    for keys in ["0", "1"] {
        assert!(matches!(writer.call(&["EVAL", runaway, keys, "k"])?, Reply::Error(_)));
        wait_until("the heavy script", || Ok(writer.call(&["EVAL", heavy, keys, "k"])? == Reply::Int(1_200_000)))?;
    }
    assert_eq!(pushes_so_far(&mut reader)?, [bulk("heavy"), bulk("heavy")]);
    Ok(())
}

#[test]
fn a_sharded_subscription_outlasts_a_failover_and_ends_with_a_move() -> Result<()> {
    let cluster = start(Options { shards: 1, spares_per_zone: 1, ..led_by_a0() })?;
    let subscribe = |id| wait_for("a subscription", || subscriber(cluster.node(id), &["SSUBSCRIBE", "room"]));
    let mut subscribers = [subscribe("b0")?, subscribe("c0")?];
    cluster.node("a0").kill();
    Router::new(&cluster).call(&["SPUBLISH", "room", "hello"])?;
    for subscriber in &mut subscribers {
        assert_eq!(next_push(subscriber)?, bulk("hello"));
    }

    cluster.node("a0").start()?;
    cluster.add_node("b")?;
    cluster.admin(&AdminOp::Drain("b0".into()))?;
    assert_eq!(subscribers[0].receive()?, Reply::Array(vec![bulk("sunsubscribe"), bulk("room"), Reply::Int(0)]));
    Ok(())
}

#[test]
fn a_frozen_publisher_delays_a_subscription_only_for_a_while() -> Result<()> {
    let cluster = start(small())?;
    let (mut first, mut publisher) =
        (subscriber(cluster.node("b0"), &["SUBSCRIBE", "a"])?, cluster.node("a0").connect()?);
    let mut await_message = |subscriber: &mut Connection, channel| {
        wait_until("a message", || {
            publisher.call(&["PUBLISH", channel, "x"])?;
            Ok(!pushes_so_far(subscriber)?.is_empty())
        })
    };
    await_message(&mut first, "a")?;
    cluster.node("a0").pause();
    let mut second = subscriber(cluster.node("b0"), &["SUBSCRIBE", "b"])?;
    cluster.node("a0").resume();
    await_message(&mut second, "b")
}

#[test]
fn a_key_that_nobody_reads_has_an_event_when_it_expires() -> Result<()> {
    let cluster = start(single())?;
    want_events(&cluster, "E$x")?;
    let mut reader = subscriber(cluster.node("a0"), &["PSUBSCRIBE", "__keyevent@0__:*expired"])?;
    let mut cacher = subscriber(cluster.node("a0"), &["CLIENT", "TRACKING", "ON", "BCAST", "NOLOOP"])?;
    cacher.call(&["SET", "offer:7", "x", "PX", "20"])?;
    assert_eq!(next_push(&mut reader)?, bulk("offer:7"));
    assert_eq!(next_push(&mut cacher)?, Reply::Array(vec![bulk("offer:7")]));
    Ok(())
}

#[test]
fn a_leader_that_is_cut_off_flushes_its_clients_caches() -> Result<()> {
    let cluster = start(Options { shards: 1, ..losing() })?;
    let mut cacher = subscriber(cluster.node("a0"), &["CLIENT", "TRACKING", "ON"])?;
    wait_until("a read", || Ok(cacher.call(&["GET", "k"])? == Reply::Nil))?;
    cluster.change_network(|network| network.isolate(&["a0"]));
    assert_eq!(cacher.receive()?, Reply::Array(vec![bulk("invalidate"), Reply::Nil]));
    Ok(())
}

#[test]
fn config_set_on_one_node_turns_events_on_at_every_leader() -> Result<()> {
    let cluster = start(small())?;
    want_events(&cluster, "Ks")?;
    let subscribe = |node| subscriber(node, &["PSUBSCRIBE", "__keyspace@0__:*"]);
    let (mut subscribers, mut events) =
        (cluster.nodes().iter().map(subscribe).collect::<Result<Vec<_>>>()?, Vec::new());
    let (slots, mut router) = (&cluster.placement().slots, Router::new(&cluster));
    wait_until("an event from each shard", || {
        slots.shards().try_for_each(|shard| router.call(&["SADD", slots.key_for(shard), "x"]).map(drop))?;
        events.extend(subscribers.iter_mut().map(pushes_so_far).collect::<Result<Vec<_>>>()?.concat());
        Ok(events.len() >= slots.shards().len())
    })?;
    assert_eq!(events, vec![bulk("sadd"); slots.shards().len()]);
    Ok(())
}

#[test]
fn a_user_hears_only_of_the_keys_that_it_may_read() -> Result<()> {
    let cluster = start(Options { shards: 1, ..single() })?;
    want_events(&cluster, "E$")?;
    let mut admin = cluster.node("a0").connect()?;
    users::change(&mut admin, "SETUSER eve on >pw +@all ~own* %W~blind &*")?;
    let mut eve = users::log_in(cluster.node("a0"), "eve")?;
    for command in ["HELLO 3", "CLIENT TRACKING ON BCAST", "PSUBSCRIBE *"] {
        eve.call(&Vec::from_iter(command.split(' ')))?;
    }
    ["fare", "blind", "own"].into_iter().try_for_each(|key| admin.call(&["SET", key, "1"]).map(drop))?;
    let mut heard = [next_push(&mut eve)?, next_push(&mut eve)?];
    heard.sort_by_key(|push| push.as_array().is_some());
    assert_eq!(heard, [bulk("own"), Reply::Array(vec![bulk("own")])]);

    users::change(&mut admin, "SETUSER eve resetchannels")?;
    admin.call(&["PUBLISH", "a", "hush"])?;
    assert!(next_push(&mut eve).is_err());
    Ok(())
}

#[test]
fn reset_logs_a_connection_out() -> Result<()> {
    let cluster = start(Options { secure: true, ..single() })?;
    let mut connection = subscriber(cluster.node("a0"), &["SUBSCRIBE", "a"])?;
    assert_eq!(connection.call(&["RESET"])?, Reply::Simple("RESET".into()));
    for command in [&["GET", "k"][..], &["SUBSCRIBE", "a"], &["INFO"]] {
        let reply = connection.call(command)?;
        assert!(matches!(&reply, Reply::Error(error) if error.code() == "NOAUTH"), "{reply:?}");
    }
    Ok(())
}

/// Sends commands that have semicolons between them, and returns how many invalidations have come by their end.
fn invalidations_through(connection: &mut Connection, commands: &str) -> Result<usize> {
    let mut count = 0;
    // What one run of commands leaves in the inbox comes after all of its replies.
    for commands in [commands, "PING"] {
        connection.send_raw(format!("{}\r\nECHO end\r\n", commands.replace("; ", "\r\n")).as_bytes())?;
        while let Some(reply) = Some(connection.receive()?).filter(|it| *it != bulk("end")) {
            count += usize::from(reply.as_array().is_some_and(|it| it.first() == Some(&bulk("invalidate"))));
        }
    }
    Ok(count)
}

#[test]
fn every_read_that_a_client_may_have_cached_is_invalidated() -> Result<()> {
    let cluster = start(single())?;
    let (mut writer, mut stale) = (cluster.node("a0").connect()?, Vec::new());
    writer.call(&["RPUSH", "{t}list", "1"])?;
    for read in [
        "MULTI; CLIENT TRACKING ON; GET {t}1; EXEC",
        "CLIENT TRACKING ON OPTIN; MULTI; CLIENT CACHING YES; GET {t}1; EXEC",
        "CLIENT TRACKING ON OPTOUT; CLIENT CACHING NO; GET; GET {t}1",
        "CLIENT TRACKING ON; MULTI; UNWATCH; GET {t}1; EXEC",
        "MULTI; GET {t}1; UNWATCH; CLIENT TRACKING ON; EXEC",
        "CLIENT TRACKING ON; SORT_RO {t}list GET {t}*",
    ] {
        let mut cacher = subscriber(cluster.node("a0"), &["PING"])?;
        let early = invalidations_through(&mut cacher, read)?;
        wait_until("the write", || Ok(writer.call(&["SET", "{t}1", read])? == ok()))?;
        stale.extend((early + invalidations_through(&mut cacher, "PING")? == 0).then_some(read));
    }
    assert!(stale.is_empty(), "{stale:#?}");
    Ok(())
}

#[test]
fn a_redirected_invalidation_is_not_redirected_again() -> Result<()> {
    let cluster = start(single())?;
    let mut pair = [subscriber(cluster.node("a0"), &["PING"])?, subscriber(cluster.node("a0"), &["PING"])?];
    for (from, to) in [(0, 1), (1, 0)] {
        let id: u64 = pair[to].call(&["CLIENT", "ID"])?.as_int().context("an id")?;
        assert_eq!(pair[from].call(&["CLIENT", "TRACKING", "ON", "REDIRECT", &id.to_string()])?, ok());
    }
    assert_eq!(invalidations_through(&mut pair[0], "GET k; SET k 1")?, 0);
    assert!(invalidations_through(&mut pair[1], "PING")? > 0);
    Ok(())
}

/// The link between `c0` and the new node is sound, but `c0` has not heard of that node.
#[test]
fn a_subscriber_on_a_new_node_gets_the_messages_of_a_node_that_missed_its_joining() -> Result<()> {
    let cluster = start(Options { shards: 1, spares_per_zone: 1, ..losing() })?;
    cluster.change_network(|network| ["a0", "b0"].into_iter().for_each(|other| network.partition("c0", other)));
    let (new, mut publisher) = (cluster.add_node("b")?, cluster.node("c0").connect()?);
    let mut subscriber = thread::scope(|scope| {
        let subscribing = scope.spawn(|| {
            let subscriber = wait_for("a subscription", || subscriber(new, &["SUBSCRIBE", "a"]))?;
            publisher.call(&["PUBLISH", "a", "early"]).map(|_| subscriber)
        });
        // The subscription may wait for the end of the partition, but must not be confirmed and then miss a message.
        holds_within(8, || Ok(subscribing.is_finished()));
        cluster.heal();
        subscribing.join().expect("it returns its errors")
    })?;
    assert_eq!(first_message(&mut publisher, &mut subscriber)?, bulk("early"));
    Ok(())
}

/// Publishes `late` until the subscriber has a message.
fn first_message(publisher: &mut Connection, subscriber: &mut Connection) -> Result<Reply> {
    wait_for("a message", || {
        publisher.call(&["PUBLISH", "a", "late"])?;
        pushes_so_far(subscriber)?.into_iter().next().context("none has come")
    })
}

#[test]
fn a_subscriber_on_a_new_node_gets_the_first_message_of_a_node_that_was_down_at_its_joining() -> Result<()> {
    let cluster = start(Options { shards: 1, spares_per_zone: 1, ..losing() })?;
    cluster.node("c0").stop()?;
    let new = cluster.add_node("b")?;
    let mut subscriber = wait_for("a subscription", || subscriber(new, &["SUBSCRIBE", "a"]))?;
    for zone in ["a", "b"] {
        cluster.change_network(|network| network.set_round_trip("c", zone, Duration::from_millis(100)));
    }
    cluster.node("c0").start()?;
    let mut publisher = wait_for("c0 to take a message", || {
        let mut publisher = cluster.node("c0").connect()?;
        ensure!(publisher.call(&["PUBLISH", "a", "early"])? == Reply::Int(0));
        Ok(publisher)
    })?;
    assert_eq!(first_message(&mut publisher, &mut subscriber)?, bulk("early"));
    Ok(())
}

#[test]
#[should_panic(expected = "known issue: a new node misses a message")]
fn a_subscriber_on_a_new_node_gets_the_messages_of_a_node_that_was_cut_off_at_its_joining() {
    let cluster = start(Options { shards: 1, spares_per_zone: 1, ..losing() }).unwrap();
    let mut publisher = cluster.node("c0").connect().unwrap();
    cluster.change_network(|network| ["a", "b"].into_iter().for_each(|zone| network.partition("c0", zone)));
    let new = cluster.add_node("b").unwrap();
    let mut subscriber = wait_for("a subscription", || subscriber(new, &["SUBSCRIBE", "a"])).unwrap();
    cluster.change_network(|network| {
        network.heal();
        ["a0", "b0"].into_iter().for_each(|other| network.partition("c0", other));
    });
    publisher.call(&["PUBLISH", "a", "early"]).unwrap();
    cluster.heal();
    let first = first_message(&mut publisher, &mut subscriber).unwrap();
    assert_eq!(first, bulk("early"), "known issue: a new node misses a message");
}

#[test]
fn caches_sharded_subscriptions_and_events_follow_a_split() -> Result<()> {
    let cluster = start(Options { shards: 1, ..single() })?;
    let (node, [low, .., high]) = (cluster.node("a0"), quarters());
    want_events(&cluster, "E$")?;
    let (mut writer, mut events) = (node.connect()?, subscriber(node, &["SUBSCRIBE", "__keyevent@0__:set"])?);
    let mut cacher = subscriber(node, &["CLIENT", "TRACKING", "ON"])?;
    let rooms = [&low, &high].map(|key| (key, subscriber(node, &["SSUBSCRIBE", key])));
    cacher.call(&["GET", &high])?;
    split(&cluster, &["0"])?;

    assert_eq!(cacher.receive()?, Reply::Array(vec![bulk("invalidate"), Reply::Nil]));
    for (key, room) in rooms {
        pushes_so_far(&mut cacher)?;
        assert_eq!(cacher.call(&["GET", key])?, Reply::Nil);
        assert_eq!((writer.call(&["SET", key, "v"])?, writer.call(&["SPUBLISH", key, "hi"])?), (ok(), Reply::Int(1)));
        assert_eq!(next_push(&mut cacher)?, Reply::Array(vec![bulk(key)]));
        assert_eq!((next_push(&mut room?)?, next_push(&mut events)?), (bulk("hi"), bulk(key)));
    }
    Ok(())
}

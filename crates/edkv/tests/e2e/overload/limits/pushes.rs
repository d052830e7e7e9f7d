//! One write or message that concerns very many subscribers, patterns or caches.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use edkv_lab::{Connection, Node, Options, Threads};
use edkv_wire::resp::Reply;

use super::{MIB, check_peaks, command};
use crate::commands::push::{next_push, pushes_so_far, subscriber};
use crate::support::{bulk, led_by_a0, ok, single, start, wait_until};

const MAX_MEMORY: Option<u64> = Some(192 << 20);

#[test]
fn a_write_that_would_take_long_to_invalidate_drops_every_cached_key() -> Result<()> {
    let cluster = start(single())?;
    let (node, tracking) = (cluster.node("a0"), ["CLIENT", "TRACKING", "ON", "BCAST", "PREFIX", "{a}"]);
    let mut caches = (0..400).map(|_| subscriber(node, &tracking)).collect::<Result<Vec<_>>>()?;
    for (count, expected) in [(5000, Reply::Nil), (2, Reply::Array(vec![bulk("{a}0"), bulk("{a}1")]))] {
        let pairs = (0..count).flat_map(|number| [format!("{{a}}{number}"), "1".into()]);
        assert_eq!(node.connect()?.call(&command(&["MSET"], pairs))?, ok());
        for cache in &mut caches {
            let pushes = pushes_so_far(cache)?;
            let keys = pushes.iter().map(Reply::as_array).collect::<Option<Vec<_>>>();
            assert!(keys.map_or(Reply::Nil, |it| Reply::Array(it.concat())) == expected, "after {count} keys");
        }
    }
    Ok(())
}

fn with_many_patterns(node: &Node) -> Result<Connection> {
    let mut connection = subscriber(node, &["PING"])?;
    for first in (0..60_000).step_by(1000) {
        connection.send(&command(&["PSUBSCRIBE"], (first..first + 1000).map(|trip| format!("*:trip:{trip}:*"))))?;
        (0..1000).try_for_each(|_| connection.receive().map(drop))?;
    }
    Ok(connection)
}

#[test]
fn matching_patterns_counts_as_work() -> Result<()> {
    let cluster = start(single())?;
    let node = cluster.node("a0");
    let (mut reader, mut writer) = (with_many_patterns(node)?, node.connect()?);
    let channel = "region:north:city:springfield:".repeat(10) + "trip:7:state";

    let (script, before) = ("for i = 1, 1000 do redis.call('PUBLISH', ARGV[1], 'undone') end", node.usage()?.cpu);
    assert!(matches!(writer.call(&["EVAL", script, "1", "key", &channel])?, Reply::Error(_)));
    let took = node.usage()?.cpu - before;
    assert!(took < Duration::from_secs(1), "the script took {took:?} of processor time");

    let refusal = writer.call(&["PUBLISH", &channel.repeat(20), "refused"])?;
    assert!(format!("{refusal:?}").contains("too much work"), "{refusal:?}");
    assert_eq!(writer.call(&["PUBLISH", &channel, "sent"])?, Reply::Int(1));
    assert_eq!(pushes_so_far(&mut reader)?, [bulk("sent")]);
    Ok(())
}

#[test]
fn a_message_is_not_copied_for_each_pattern_that_it_matches() -> Result<()> {
    let cluster = start(Options { max_memory: MAX_MEMORY, ..single() })?;
    let node = cluster.node("a0");
    let mut reader = subscriber(node, &["PING"])?;
    (1..=200).try_for_each(|stars| reader.call(&["PSUBSCRIBE", &"*".repeat(stars)]).map(drop))?;
    assert_eq!(node.connect()?.call(&["PUBLISH", "news", &"x".repeat(4 * MIB)])?, Reply::Int(200));
    check_peaks(&cluster)
}

#[test]
fn publishers_that_connect_for_each_message_wait_for_a_paused_peer() -> Result<()> {
    let payload = "x".repeat(MIB);
    for publish in [&["PUBLISH", "news"][..], &["EVAL", "return redis.call('PUBLISH', 'news', ARGV[1])", "0"]] {
        let cluster = start(Options { max_memory: MAX_MEMORY, ..led_by_a0() })?;
        let (home, peer, request) = (cluster.node("a0"), cluster.node("c0"), command(publish, [payload.clone()]));
        let mut reader = subscriber(peer, &["SUBSCRIBE", "news"])?;
        let send = |count| {
            (0..count).try_for_each(|_| {
                let reply = home.connect()?.call(&request)?;
                ensure!(reply == Reply::Int(0), "{reply:?}");
                Ok(())
            })
        };
        // A message that has met a full queue is sent later.
        thread::scope(|scope| {
            let publishers = [(); 4].map(|()| scope.spawn(|| send(3)));
            (0..12).try_for_each(|_| next_push(&mut reader).map(|it| assert!(it == bulk(&payload))))?;
            publishers.into_iter().try_for_each(|it| it.join().expect("it does not panic"))
        })?;
        peer.pause();
        send(400)?;
        peer.resume();
        check_peaks(&cluster)?;
    }
    Ok(())
}

fn with_many_nodes() -> Options {
    Options { max_memory: MAX_MEMORY, shards: 10, nodes_per_zone: 10, threads: Threads::Each(1), ..led_by_a0() }
}

#[test]
fn a_message_is_not_copied_for_each_peer() -> Result<()> {
    let (cluster, payload) = (start(with_many_nodes())?, "x".repeat(8 * MIB - 1024));
    let readers = cluster.nodes().iter().map(|node| subscriber(node, &["SUBSCRIBE", "news"]));
    let (mut readers, mut writer) = (readers.collect::<Result<Vec<_>>>()?, cluster.node("a0").connect()?);
    // The second message needs the memory of the first.
    for _ in 0..2 {
        assert_eq!(writer.call(&["PUBLISH", "news", &payload])?, Reply::Int(1));
        readers.iter_mut().try_for_each(|reader| next_push(reader).map(|it| assert!(it == bulk(&payload))))?;
    }
    check_peaks(&cluster)
}

#[test]
fn long_messages_of_many_peers_take_turns() -> Result<()> {
    let (cluster, payload) = (start(with_many_nodes())?, "x".repeat(8 * MIB - 1024));
    let mut reader = subscriber(cluster.node("a0"), &["SUBSCRIBE", "end"])?;
    let mut writers = cluster.nodes().iter().map(|node| node.connect()).collect::<Result<Vec<_>>>()?;
    // A node's first message goes to every peer, since the node does not know their subscriptions yet.
    writers.iter_mut().try_for_each(|writer| writer.call(&["PUBLISH", "first", ""]).map(drop))?;
    let _slow_reader = subscriber(cluster.node("a0"), &["SUBSCRIBE", "news"])?;
    for request in [&["MULTI"][..], &["PUBLISH", "news", &payload], &["PUBLISH", "end", "now"]] {
        writers.iter_mut().try_for_each(|writer| writer.call(request).map(drop))?;
    }
    writers.iter_mut().try_for_each(|writer| writer.send(&["EXEC"]))?;
    writers.iter().try_for_each(|_| next_push(&mut reader).map(|it| assert_eq!(it, bulk("now"))))?;
    check_peaks(&cluster)
}

#[test]
fn a_subscription_to_very_many_channels_lets_its_thread_serve_others() -> Result<()> {
    const CHANNELS: usize = 200_000;
    let cluster = start(Options { threads: Threads::Each(1), ..single() })?;
    let mut observer = cluster.node("a0").connect()?;
    // The subscribers of `last`, as soon as the first channel has so many.
    let mut count_once_first_has = |count: i64, last: &str| {
        let deadline = Instant::now() + Duration::from_secs(60);
        while Instant::now() < deadline {
            if let Some([_, first, _, last]) = observer.call(&["PUBSUB", "NUMSUB", "c0", last])?.as_array()
                && *first == Reply::Int(count)
            {
                return Ok(last.clone());
            }
        }
        bail!("the first channel never had {count} subscribers")
    };
    for end in [Some("UNSUBSCRIBE"), Some("RESET"), None] {
        let mut reader = cluster.node("a0").connect()?;
        reader.send(&command(&["SUBSCRIBE"], (0..CHANNELS).map(|number| format!("c{number}"))))?;
        assert_eq!(count_once_first_has(1, "c199999")?, Reply::Int(0), "the subscription kept its thread");
        for number in 0..CHANNELS {
            let expected = [bulk("subscribe"), bulk(&format!("c{number}")), Reply::Int(number as i64 + 1)];
            assert_eq!(reader.receive()?, Reply::Array(expected.into()));
        }
        end.map(|end| reader.send(&[end])).transpose()?;
        let reader = end.is_some().then_some(reader);
        // Subscriptions end in the order of their names.
        assert_eq!(count_once_first_has(0, "c99999")?, Reply::Int(1), "the end by {end:?} kept its thread");
        drop(reader);
        wait_until("the last subscription to end", || Ok(count_once_first_has(0, "c99999")? == Reply::Int(0)))?;
    }
    Ok(())
}

#[test]
#[should_panic(expected = "known issue: the subscription kept its thread")]
fn a_subscription_to_very_many_channels_in_a_multi_lets_its_thread_serve_others() {
    let cluster = start(Options { threads: Threads::Each(1), ..single() }).unwrap();
    let [mut observer, mut reader] = [(); 2].map(|()| cluster.node("a0").connect().unwrap());
    reader.call(&["MULTI"]).unwrap();
    reader.call(&command(&["SUBSCRIBE"], (0..50_000).map(|number| format!("c{number}")))).unwrap();
    reader.send(&["EXEC"]).unwrap();
    let deadline = Instant::now() + Duration::from_secs(60);
    while Instant::now() < deadline {
        if let Some([_, Reply::Int(1), _, last]) =
            observer.call(&["PUBSUB", "NUMSUB", "c0", "c49999"]).unwrap().as_array()
        {
            return assert_eq!(*last, Reply::Int(0), "known issue: the subscription kept its thread");
        }
    }
    panic!("the first channel never had a subscriber");
}

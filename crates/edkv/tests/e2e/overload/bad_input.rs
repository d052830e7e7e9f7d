//! Any bad input from a client or an unauthenticated caller gets a clear error, and harms neither the node nor its
//! data.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use edkv_lab::{Cluster, Options, PATIENCE, Threads, wait_for};
use edkv_wire::resp::{Reply, encode_request};
use edkv_wire::{ErrorReply, MAX_KEY_BYTES, MAX_REQUEST_BYTES, MAX_VALUE_BYTES};

use crate::support::{Records, Router, bulk, ok, serve, single, small, start, wait_until};

fn error_text(reply: Reply) -> String {
    match reply {
        Reply::Error(error) => error.to_string(),
        other => panic!("expected an error, but got {:.80}", format!("{other:?}")),
    }
}

#[test]
fn malformed_or_huge_resp_ends_only_its_own_connection() -> Result<()> {
    let cluster = start(single())?;
    let node = cluster.node("a0");
    let mut bystander = node.connect()?;
    let requests: [&[u8]; 7] = [
        b"*abc\r\n",
        b"*99999999999\r\n",
        b"*1\r\n$-5\r\n",
        b"*1\r\n*1\r\n*1\r\n",
        b"*1\r\n$4\r\nPINGPONG\r\n",
        b"*3\r\n$3\r\nSET\r\n$4\r\nkept\r\n$2000000000\r\n",
        b"SET kept \"unfinished\r\n",
    ];
    for request in requests {
        let mut client = node.connect()?;
        client.send_raw(&[b"SET kept yes\r\n", request].concat())?;
        assert_eq!(client.receive()?, ok());
        assert!(error_text(client.receive()?).starts_with("ERR Protocol error"));
        assert!(client.receive().is_err_and(|error| error.to_string().contains("closed")));
        assert_eq!(bystander.call(&["GET", "kept"])?, bulk("yes"));
    }
    Ok(())
}

/// If the connection broke, a library would send the writes around the request again.
#[test]
fn a_request_that_is_too_large_gets_an_error_and_keeps_the_connection() -> Result<()> {
    let cluster = start(single())?;
    let mut client = cluster.node("a0").connect()?;
    let (huge, legal) = ("DEL n\r\n".repeat(MAX_REQUEST_BYTES / 4), "v".repeat(MAX_VALUE_BYTES));
    let too_large =
        [vec!["SET", "n", &huge, "GET"], vec!["MSET", "n", &legal, "n", &legal], vec!["DEL"; (1 << 20) + 1]];
    for (request, count) in too_large.iter().zip([1, 3, 5]) {
        let (incr, mut pipeline) = (&["INCR", "n"][..], Vec::new());
        for args in [incr, request, &["MULTI"], incr, request, &["EXEC"], incr] {
            encode_request(&mut pipeline, args);
        }
        client.send_raw(&pipeline)?;
        assert_eq!(client.receive()?, Reply::Int(count));
        assert!(error_text(client.receive()?).starts_with("ERR a request may take at most"));
        assert_eq!([client.receive()?, client.receive()?], [ok(), Reply::Simple("QUEUED".into())]);
        assert!(error_text(client.receive()?).starts_with("ERR a request may take at most"));
        assert!(error_text(client.receive()?).starts_with("EXECABORT"));
        assert_eq!(client.receive()?, Reply::Int(count + 1));
    }
    Ok(())
}

#[test]
fn keys_and_values_are_taken_up_to_their_limits_and_no_further() -> Result<()> {
    let cluster = start(small())?;
    let mut router = Router::new(&cluster);
    let (key, value) = ("k".repeat(MAX_KEY_BYTES), "v".repeat(MAX_VALUE_BYTES));
    let marks = router.mark_all()?;
    assert_eq!(router.call(&["SET", &key, &value])?, ok());
    router.sync_from(&marks)?;

    assert!(error_text(router.call(&["SET", &format!("{key}k"), "v"])?).contains("key"));
    assert!(error_text(router.call(&["SET", &key, &format!("{value}v")])?).starts_with("ERR"));
    assert!(router.call(&["GET", &key])? == bulk(&value));
    Ok(())
}

#[test]
fn a_wrong_command_changes_nothing_and_keeps_the_connection() -> Result<()> {
    let cluster = start(single())?;
    let mut client = cluster.node("a0").connect()?;
    assert_eq!(client.call(&["SET", "kept", "yes"])?, ok());
    let wrong =
        ["FLY", "SET kept", "SET kept no EX soon", "INCR kept", "ED.SYNC kept nonsense", "ED.FATE kept 1-2-3-4"];
    for command in wrong {
        let reply = client.call(&command.split(' ').collect::<Vec<_>>())?;
        assert!(matches!(reply, Reply::Error(ErrorReply::Err(_))), "{command}: {reply:?}");
    }
    assert!(error_text(client.call(&["WAIT", "1", "0"])?).contains("ED.SYNC"));
    assert_eq!(client.call(&["GET", "kept"])?, bulk("yes"));
    Ok(())
}

const DESCRIPTORS: usize = 256;

fn with_few_descriptors() -> Result<Cluster> {
    let cluster = Cluster::prepare(single())?;
    let (mut limited, serve) = (Command::new("sh"), serve(&cluster));
    limited.args(["-c", &format!(r#"ulimit -n {DESCRIPTORS}; exec "$@""#), "sh"]);
    cluster.node("a0").start_stand_in(limited.arg(serve.get_program()).args(serve.get_args()))?;
    cluster.init(&[])?;
    Ok(cluster)
}

#[test]
fn unauthenticated_connections_leave_the_node_descriptors_for_its_disk() -> Result<()> {
    let cluster = with_few_descriptors()?;
    let (mut router, records) = (Router::new(&cluster), Records::large(0));
    router.save(&Records::small(0..100))?;

    let open = |_| TcpStream::connect(cluster.node("a0").addresses().http);
    let _silent: Vec<_> = (0..2 * DESCRIPTORS).map(open).collect::<Result<_, _>>()?;
    // This much needs a new segment.
    router.save(&records)?;
    router.check(&records)
}

/// The crowd gathers while the node is paused, so the node finds all of it at once.
#[test]
fn a_crowd_of_unauthenticated_connections_never_takes_the_last_descriptor() -> Result<()> {
    let cluster = with_few_descriptors()?;
    let (node, addresses) = (cluster.node("a0"), cluster.node("a0").addresses());
    let mut clients: Vec<_> = (0..DESCRIPTORS / 3).map(|_| node.connect()).collect::<Result<_>>()?;
    clients.iter_mut().try_for_each(|client| client.call(&["PING"]).map(drop))?;
    node.pause();
    let open = |number: usize| TcpStream::connect([addresses.http, addresses.listen_peer][number % 2]);
    let _crowd: Vec<_> = (0..DESCRIPTORS).map(open).collect::<Result<_, _>>()?;
    node.resume();
    // Connections are accepted in order, so this one follows the crowd.
    wait_until("an answer", || Ok(node.http_get("/health")?.0 == 200))?;
    assert!(!node.log().contains("Too many open files"), "{}", node.log());
    Ok(())
}

#[test]
fn clients_that_leak_connections_leave_the_node_descriptors_for_its_disk() -> Result<()> {
    let cluster = with_few_descriptors()?;
    let node = cluster.node("a0");
    let (mut router, records) = (Router::new(&cluster), Records::large(0));
    router.save(&Records::small(0..100))?;

    let open = |_| TcpStream::connect(node.addresses().client);
    let leaked: Vec<_> = (0..2 * DESCRIPTORS).map(open).collect::<Result<_, _>>()?;
    // Connections are accepted in order, so the node has handled all the earlier ones by the time that this one is
    // refused.
    wait_until("a refusal", || Ok(format!("{:?}", node.connect()?.call(&["PING"])?).contains("number of clients")))?;
    // This much needs a new segment.
    router.save(&records)?;

    drop(leaked);
    wait_until("room again", || Ok(node.connect()?.call(&["PING"])? == Reply::Simple("PONG".into())))?;
    router.check(&records)
}

#[test]
fn a_client_that_never_reads_costs_bounded_memory_and_blocks_nobody() -> Result<()> {
    let cluster = start(Options { threads: Threads::Each(1), ..single() })?;
    let (node, mut router) = (cluster.node("a0"), Router::new(&cluster));
    assert_eq!(router.call(&["SET", "large", &"x".repeat(1 << 20)])?, ok());
    let before = node.usage()?.rss_bytes;

    // Each write requests a gigabyte of replies. The node must stop reading, or disconnect, long before the last write.
    let mut gets = Vec::new();
    (0..1000).for_each(|_| encode_request(&mut gets, &["GET", "large"]));
    let mut glutton = TcpStream::connect(node.addresses().client)?;
    glutton.set_write_timeout(Some(Duration::from_secs(1)))?;
    let mut writes = 0;
    while glutton.write_all(&gets).is_ok() {
        let grown = node.usage()?.rss_bytes.saturating_sub(before) >> 20;
        writes += 1;
        assert!(grown < 256 && writes < 10_000, "{grown} MiB more after {writes} writes");
    }
    router.save(&Records::small(0..100))?;
    assert!(node.usage()?.rss_bytes < before + (256 << 20));
    Ok(())
}

#[test]
fn nonsense_on_the_peer_port_is_turned_away() -> Result<()> {
    let cluster = start(small())?;
    let (mut router, records) = (Router::new(&cluster), Records::small(0..100));
    let marks = router.mark_all()?;
    router.save(&records)?;
    for nonsense in [&b"GET / HTTP/1.0\r\n\r\n"[..], b"edkv-peer 999 lab b0 a0\n", &[0xff; 4096]] {
        let mut caller = TcpStream::connect(cluster.node("a0").addresses().peer)?;
        caller.write_all(nonsense)?;
        caller.set_read_timeout(Some(PATIENCE))?;
        caller.read_to_end(&mut Vec::new())?;
    }
    router.sync_from(&marks)?;
    router.check(&records)
}

#[test]
fn at_the_memory_limit_only_writes_that_would_grow_the_data_are_refused() -> Result<()> {
    let cluster = start(Options { max_memory: Some(8 << 20), ..single() })?;
    let mut router = Router::new(&cluster);
    let mut stored = 0;
    for (key, value) in Records::large(0).pairs() {
        match router.call(&["SET", &key, &value])? {
            reply if reply == ok() => stored += 1,
            reply => {
                assert!(error_text(reply).starts_with("OOM"));
                assert_eq!(router.call(&["GET", &key])?, Reply::Nil);
                break;
            }
        }
    }
    assert!((64..256).contains(&stored), "{stored} values of 64 KiB were taken");
    router.check(&Records { numbers: 0..stored, ..Records::large(0) })?;

    assert_eq!(router.call(&["SET", "record:0", "smaller"])?, ok());
    for (key, _) in Records::large(0).pairs().take(stored) {
        assert_eq!(router.call(&["DEL", &key])?, Reply::Int(1));
    }
    wait_for("the memory to be given back", || {
        let reply = router.call(&["SET", "room", "again"])?;
        ensure!(reply == ok(), "{reply:?}");
        Ok(())
    })
}

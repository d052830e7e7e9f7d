//! Clients that send a whole pipeline before they read any reply, as redis-py does.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use anyhow::{Result, ensure};
use edkv_lab::{Cluster, Options, PATIENCE};
use edkv_wire::resp::{Reply, encode_request};

use crate::support::{Router, bulk, single, start};

/// Both the requests and the replies are far more than a session and the kernel hold.
const GETS: usize = 6000;
const BYTES: usize = 10_000;

fn send_the_pipeline(cluster: &Cluster) -> Result<(TcpStream, std::io::Result<()>)> {
    let (key, mut request) = ("k".repeat(BYTES), Vec::new());
    Router::new(cluster).call(&["SET", &key, &"v".repeat(BYTES)])?;
    encode_request(&mut request, &["GET", &key]);
    let mut stream = TcpStream::connect(cluster.node("a0").addresses().client)?;
    // This is well before the node would give up on a silent client.
    stream.set_write_timeout(Some(Duration::from_secs(20)))?;
    let sent = stream.write_all(&request.repeat(GETS));
    Ok((stream, sent))
}

#[test]
fn a_pipeline_with_large_replies_is_answered_whole() -> Result<()> {
    let cluster = start(Options { max_memory: Some(4 << 30), ..single() })?;
    let (mut stream, sent) = send_the_pipeline(&cluster)?;
    sent?;
    let expected = format!("${BYTES}\r\n{}\r\n", "v".repeat(BYTES));
    let mut reply = vec![0; expected.len()];
    for _ in 0..GETS {
        stream.read_exact(&mut reply)?;
        assert!(reply == expected.as_bytes());
    }
    Ok(())
}

#[test]
fn a_pipeline_that_does_not_fit_in_memory_ends_its_connection() -> Result<()> {
    let cluster = start(Options { max_memory: Some(64 << 20), ..single() })?;
    let error = send_the_pipeline(&cluster)?.1.expect_err("it cannot have fitted");
    assert!(matches!(error.kind(), ErrorKind::ConnectionReset | ErrorKind::BrokenPipe), "{error}");
    assert_eq!(Router::new(&cluster).call(&["GET", "other"])?, Reply::Nil);
    Ok(())
}

/// What a reply must be.
enum Expected {
    Exactly(Reply),
    Success,
    Error,
}

/// Requests that count under two hash tags, with all that can end a streak between them, and the replies to expect.
fn mixed_pipeline(random: &mut fastrand::Rng, client: usize, counts: &mut [i64; 2]) -> (Vec<u8>, Vec<Expected>) {
    let (mut bytes, mut expected, mut tag) = (Vec::new(), Vec::new(), 0);
    for _ in 0..[1, 1, 5, 200][random.usize(..4)] {
        tag ^= usize::from(random.u8(..8) == 0);
        let (key, count) = (&format!("{{{}}}{client}", ["a", "b"][tag]), &mut counts[tag]);
        let mut send = |args: &[&str], reply| {
            encode_request(&mut bytes, args);
            expected.push(reply);
        };
        *count += 1;
        send(&["INCR", key], Expected::Exactly(Reply::Int(*count)));
        match random.u8(..24) {
            0 => send(&["GET", key], Expected::Exactly(bulk(&count.to_string()))),
            1 => send(&["GET", key, "extra"], Expected::Error),
            2 => send(&["HGET", key, "field"], Expected::Error),
            3 => send(&["MGET", key, "elsewhere"], Expected::Error),
            4 => send(&["ED.GET", key, "DURABLE"], Expected::Success),
            5 => send(&["ED.SYNC", key, "WHOLE"], Expected::Success),
            6 => {
                for args in [&["MULTI"][..], &["GET", key], &["GET", key], &["EXEC"]] {
                    send(args, Expected::Success);
                }
            }
            7 => {
                bytes.extend(format!("EXISTS {key}\r\n").bytes());
                expected.push(Expected::Exactly(Reply::Int(1)));
            }
            _ => {}
        }
    }
    (bytes, expected)
}

/// A loop parses the requests of several connections together, and a streak's commands pass their shard's lock on. The
/// pause makes all the connections ready at once, most of them in the middle of a request.
#[test]
fn connections_that_are_served_together_each_get_their_own_replies_in_order() -> Result<()> {
    let (cluster, mut random) = (start(single())?, fastrand::Rng::with_seed(1));
    let node = cluster.node("a0");
    let connect = |_| Ok((TcpStream::connect(node.addresses().client)?, [0; 2]));
    let mut clients = (0..40).map(connect).collect::<Result<Vec<_>>>()?;
    for _ in 0..6 {
        let mut rests = Vec::new();
        node.pause();
        for (client, (stream, counts)) in clients.iter_mut().enumerate() {
            let (mut bytes, expected) = mixed_pipeline(&mut random, client, counts);
            rests.push((bytes.split_off(random.usize(..2 * bytes.len()).min(bytes.len())), expected));
            stream.write_all(&bytes)?;
        }
        node.resume();
        for ((stream, _), (rest, _)) in clients.iter_mut().zip(&rests) {
            stream.write_all(rest)?;
        }
        for ((stream, _), (_, expected)) in clients.iter_mut().zip(rests) {
            expect_replies(stream, expected)?;
        }
    }
    Ok(())
}

fn expect_replies(stream: &mut TcpStream, expected: Vec<Expected>) -> Result<()> {
    stream.set_read_timeout(Some(PATIENCE))?;
    let (mut input, mut more) = (Vec::new(), [0; 4096]);
    for expected in expected {
        let (reply, length) = loop {
            if let Some(parsed) = Reply::parse(&input)? {
                break parsed;
            }
            let count = stream.read(&mut more)?;
            ensure!(count > 0, "the node closed the connection");
            input.extend(&more[..count]);
        };
        input.drain(..length);
        match expected {
            Expected::Exactly(expected) => assert_eq!(reply, expected),
            Expected::Success => assert!(!matches!(reply, Reply::Error(_)), "{reply:?}"),
            Expected::Error => assert!(matches!(reply, Reply::Error(_)), "{reply:?}"),
        }
    }
    Ok(())
}

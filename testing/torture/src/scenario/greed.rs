//! A scenario in which nothing fails, but some clients use too much time and memory.
//!
//! The greedy clients share a node and a shard with the ordinary load. The node may answer, refuse or disconnect them.
//! Other clients must be unaffected, except that puts are refused while the keys fill their share of memory.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use edkv_lab::{Node, PATIENCE, wait_for};
use edkv_wire::key_for_shard;
use edkv_wire::resp::{Reply, encode_request};

use super::{Harness, Setup, expect};
use crate::record::WithoutMajority;
use crate::report::Line;

const MIB: usize = 1 << 20;
/// How long a greedy client's write waits when the node has stopped reading.
const WRITE_PATIENCE: Duration = Duration::from_millis(20);

pub(super) fn for_greedy(setup: &mut Setup) {
    // At the full load, the ordinary keys alone come to over a GiB.
    setup.cluster.max_memory = Some(if setup.busy_machine { 256 << 20 } else { 4 << 30 });
    if setup.busy_machine {
        setup.cluster.timing.lease = Duration::from_secs(3);
    }
}

pub(super) fn greedy(harness: &mut Harness) -> Result<()> {
    let (cluster, terms) = (harness.cluster, terms_of(harness.nodes())?);
    let limit = cluster.options().max_memory.expect("it was arranged") as usize;
    let target = Target { node: cluster.home_node(0), tag: key_for_shard(0, cluster.file().shards) };
    harness.expect(expect::nothing_is_lost);
    harness.expect(expect::no_sync_fails);

    let played = play(harness, &target, limit);
    // Check these even if a step has failed, since the results are likely to explain the failure.
    let elections = terms_of(harness.nodes())?.iter().zip(terms).filter(|(now, before)| *now != before).count();
    harness.expect(move |_| Line::new("No election is held", elections == 0, format!("{elections} replicas saw one")));
    let peak = harness.nodes().iter().try_fold(0, |peak, node| node.peak_memory().map(|its| its.max(peak)))? as usize;
    let basis = format!("a peak of {} MiB, of {} allowed", peak / MIB, limit / MIB);
    harness.expect(move |_| Line::new("Every process stays within max_memory", peak <= limit, basis));
    played
}

fn play(harness: &mut Harness, target: &Target, limit: usize) -> Result<()> {
    let (from, time) = (harness.load.now(), harness.period * 4);
    harness.record_fault(
        "a client stores a large hash, a large value and long keys".to_owned(),
        WithoutMajority::Nobody,
        || target.stock(),
    )?;
    for (what, requests) in
        [("huge commands and transactions", target.huge_commands()), ("slow scans", target.slow_scans())]
    {
        harness
            .record_fault(format!("clients send {what}"), WithoutMajority::Nobody, || target.repeat(&requests, time))?;
    }
    // Each of the two groups of clients below would need twice the node's memory.
    let (value, mget) = (target.key("value"), target.mget());
    let unread = [mget, request(&["GET", &value]).repeat(64)];
    let unread = unread.iter().cycle().take(8 + 2 * limit / (128 * MIB));
    harness.record_fault("clients read none of their replies".to_owned(), WithoutMajority::Nobody, || {
        target.abandon(unread, time)
    })?;
    let mut half = request(&[b"SET", value.as_bytes(), &vec![b'x'; 7 * MIB]]);
    half.truncate(6 * MIB);
    let halves = std::iter::repeat_n(&half, 2 * limit / half.len());
    harness.record_fault("clients leave large requests half sent".to_owned(), WithoutMajority::Nobody, || {
        target.abandon(halves, time)
    })?;
    harness.expect(expect::all_are_served("Ordinary clients are served meanwhile", from..harness.load.now(), true));

    let period = harness.period;
    let full = harness
        .record_fault("a client fills the memory".to_owned(), WithoutMajority::Nobody, || target.fill(limit, period))?;
    harness.expect(expect::all_are_served("While memory is full, only puts are refused", full, false));
    harness.heal()?;
    let from = harness.load.now();
    thread::sleep(period * 2);
    harness.expect(expect::all_are_served("Once it is freed, puts are served again", from..harness.load.now(), true));
    Ok(())
}

/// The term of every replica.
fn terms_of(nodes: &[Node]) -> Result<Vec<u64>> {
    let statuses = nodes.iter().map(Node::status).collect::<Result<Vec<_>>>()?;
    Ok(statuses.iter().flat_map(|node| node.replicas.iter().chain(&node.meta_group)).map(|it| it.term).collect())
}

fn request(words: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_request(&mut bytes, words);
    bytes
}

/// A shard, and its leader.
struct Target<'a> {
    node: &'a Node,
    tag: String,
}

impl Target<'_> {
    fn key(&self, name: impl std::fmt::Display) -> String {
        format!("{{{}}}greedy:{name}", self.tag)
    }

    /// Makes a write, waiting for room in the window. Returns false if the node had no memory for the write.
    fn write(&self, words: &[impl AsRef<[u8]>]) -> Result<bool> {
        let reply = wait_for("room in the window", || match self.node.connect()?.call(words)? {
            Reply::Error(refusal) if refusal.to_string().contains("window") => Err(refusal.into()),
            reply => Ok(reply),
        })?;
        match reply {
            Reply::Error(error) if error.to_string().starts_with("OOM") => Ok(false),
            Reply::Error(error) => Err(error).context("a write that keeps to every limit failed"),
            _ => Ok(true),
        }
    }

    /// Stores the data that the greedy commands work on, using writes of ordinary size.
    fn stock(&self) -> Result<()> {
        let pairs = |batch: usize| (0..1000).flat_map(move |field| [format!("{batch}:{field}"), "12.50".to_owned()]);
        let hash =
            (0..300).map(|batch| ["HSET".to_owned(), self.key("hash")].into_iter().chain(pairs(batch)).collect());
        let set = |key, value| vec!["SET".to_owned(), self.key(key), value];
        let long_keys = (0..100).map(|number| set(format!("{}{number}", "a".repeat(60_000)), String::new()));
        for write in hash.chain(long_keys).chain([set("value".to_owned(), "x".repeat(3 * MIB))]) {
            ensure!(self.write(&write)?, "memory is full too soon");
        }
        Ok(())
    }

    fn mget(&self) -> Vec<u8> {
        request(&[vec!["MGET".to_owned()], vec![self.key("value"); 64]].concat())
    }

    /// Each of these requests leaves the keys' size unchanged, so that memory does not fill yet.
    fn huge_commands(&self) -> Vec<Vec<u8>> {
        let (hash, copy) = (self.key("hash"), self.key("copy"));
        let multi = |body: Vec<u8>, times| [request(&["MULTI"]), body.repeat(times), request(&["EXEC"])].concat();
        let absent = (0..100_000).map(|number| self.key(number));
        vec![
            request(&["HGETALL", &hash]),
            self.mget(),
            request(&std::iter::once("DEL".to_owned()).chain(absent).collect::<Vec<_>>()),
            multi(request(&["HKEYS", &hash]), 100),
            multi([request(&["COPY", &hash, &copy]), request(&["DEL", &copy])].concat(), 100),
            multi(request(&["SETRANGE", &self.key("value"), "0", "x"]), 5000),
        ]
    }

    /// The pattern nearly matches at every position of every long key.
    fn slow_scans(&self) -> Vec<Vec<u8>> {
        let pattern = format!("*{}b", "a".repeat(1000));
        vec![
            request(&["ED.SCAN", &self.key(""), "0", "COUNT", "1000000", "MATCH", &pattern]),
            request(&["KEYS", &pattern, "LOCAL"]),
            request(&["HSCAN", &self.key("hash"), "0", "COUNT", "1000000", "MATCH", "*?*?*?*?*?*?x"]),
        ]
    }

    fn dial(&self) -> Result<TcpStream> {
        let stream = TcpStream::connect(self.node.addresses().client)?;
        stream.set_read_timeout(Some(PATIENCE))?;
        Ok(stream)
    }

    /// Runs one client for each of `requests`, which sends that request repeatedly for `time`.
    fn repeat(&self, requests: &[Vec<u8>], time: Duration) -> Result<()> {
        let began = Instant::now();
        let repeat = |request: &[u8]| loop {
            self.send_and_hear_out(request)?;
            if began.elapsed() > time {
                return Ok(());
            }
            thread::sleep(Duration::from_millis(10));
        };
        thread::scope(|scope| {
            let clients: Vec<_> = requests.iter().map(|request| scope.spawn(|| repeat(request))).collect();
            clients.into_iter().try_for_each(|client| client.join().expect("it returns its errors"))
        })
    }

    /// Any reply is accepted, or a disconnection. But a syntax error fails, because such a request would have tested
    /// nothing.
    fn send_and_hear_out(&self, request: &[u8]) -> Result<()> {
        let (mut stream, mut start) = (self.dial()?, Vec::new());
        let heard = stream.write_all(request).and_then(|()| {
            stream.shutdown(std::net::Shutdown::Write)?;
            (&stream).take(200).read_to_end(&mut start)?;
            std::io::copy(&mut stream, &mut std::io::sink())
        });
        ensure!(!heard.is_err_and(|error| error.kind() == ErrorKind::WouldBlock), "a greedy client was left waiting");
        let start = String::from_utf8_lossy(&start);
        ensure!(!["-ERR unknown", "-ERR wrong", "-ERR syntax"].iter().any(|error| start.contains(error)), "{start}");
        Ok(())
    }

    /// Sends each of `requests` on its own connection, and then neither sends nor reads for `time`.
    fn abandon<'r>(&self, requests: impl Iterator<Item = &'r Vec<u8>>, time: Duration) -> Result<()> {
        let send = |request: &Vec<u8>| {
            let mut stream = self.dial()?;
            stream.set_write_timeout(Some(WRITE_PATIENCE))?;
            // The node may stop reading, or close the connection.
            let _ = stream.write_all(request);
            Ok(stream)
        };
        let _open = requests.map(send).collect::<Result<Vec<_>>>()?;
        thread::sleep(time);
        Ok(())
    }

    /// Stores values until the node has no memory for more, waits for `time`, and deletes the values.
    fn fill(&self, limit: usize, time: Duration) -> Result<()> {
        let (value, mut keys) = ("x".repeat(MIB), Vec::new());
        while self.write(&["SET", &self.key(keys.len()), &value])? {
            keys.push(self.key(keys.len()));
            if keys.len() * MIB > 2 * limit {
                bail!("the node has taken twice its max_memory");
            }
        }
        thread::sleep(time);
        keys.iter().try_for_each(|key| {
            ensure!(self.write(&["DEL", key])?, "a delete was refused for want of memory");
            Ok(())
        })
    }
}

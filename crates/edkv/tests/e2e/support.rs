//! What the end-to-end tests share: small clusters, a patient client, and runs of the `edkv` program.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::ops::Range;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use edkv_cluster::{Timing, Window};
use edkv_lab::{Cluster, Connection, Node, Options, State, Threads, wait_for};
use edkv_wire::resp::Reply;
use edkv_wire::{ErrorReply, key_for_shard, shard_of, slot};

/// The program under test.
pub(crate) const EDKV: &str = env!("CARGO_BIN_EXE_edkv");
/// The directory of the clients that are not in Rust.
pub(crate) const CLIENTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients");

/// A small cluster. Its lease is long, so that a busy machine causes no failover that the test did not ask for.
pub(crate) fn small() -> Options {
    let timing = Timing { lease: Duration::from_millis(1500), heartbeat: Duration::from_millis(50) };
    Options { shards: 6, threads: Threads::Each(2), timing, ..Options::new(EDKV) }
}

/// One node, which has no peer to mend it or to answer for it.
pub(crate) fn single() -> Options {
    Options { replicas: 1, ..small() }
}

/// Starts a cluster, and waits until it is ready.
pub(crate) fn start(options: Options) -> Result<Cluster> {
    let cluster = Cluster::start(options)?;
    cluster.wait_ready()?;
    Ok(cluster)
}

/// Waits for `condition` to be true.
pub(crate) fn wait_until(what: &str, mut condition: impl FnMut() -> Result<bool>) -> Result<()> {
    wait_for(what, || condition()?.then_some(()).context("it is not so yet"))
}

pub(crate) fn ok() -> Reply {
    Reply::Simple("OK".to_owned())
}

pub(crate) fn bulk(text: &str) -> Reply {
    Reply::Bulk(text.into())
}

pub(crate) fn is_refusal(reply: &Reply) -> bool {
    matches!(reply, Reply::Error(error) if error.is_refusal())
}

pub(crate) fn is_lost(reply: &Reply) -> bool {
    matches!(reply, Reply::Error(ErrorReply::Lost(_)))
}

/// The receipt in the reply to `ED.SET`, `ED.GET`, `ED.MARK` or `ED.SYNC`.
pub(crate) fn receipt(reply: &Reply) -> Result<String> {
    let last = reply.as_array().and_then(<[_]>::last).unwrap_or(reply);
    Ok(last.as_str().with_context(|| format!("there is no receipt in {reply:?}"))?.to_owned())
}

/// A set of keys, each with a value of its own that can be worked out again.
#[derive(Clone)]
pub(crate) struct Records {
    pub(crate) numbers: Range<usize>,
    /// Writing the same keys in another version changes every value.
    pub(crate) version: usize,
    pub(crate) value_bytes: usize,
}

impl Records {
    pub(crate) fn small(numbers: Range<usize>) -> Self {
        Self { numbers, version: 0, value_bytes: 32 }
    }

    /// 16 MiB of values, for filling logs quickly.
    pub(crate) fn large(version: usize) -> Self {
        Self { numbers: 0..256, version, value_bytes: 64 << 10 }
    }

    pub(crate) fn pairs(&self) -> impl Iterator<Item = (String, String)> {
        self.numbers.clone().map(|number| {
            let unit = format!("{number:08}:{:06};", self.version);
            (format!("record:{number}"), unit.repeat(self.value_bytes / unit.len()))
        })
    }
}

/// A blocking client that finds each key's leader, and asks until it gets an answer.
///
/// It asks again even after a broken connection, so give it only commands that can safely be repeated.
pub(crate) struct Router<'a> {
    cluster: &'a Cluster,
    leaders: HashMap<u32, &'a Node>,
    connections: HashMap<&'a str, Connection>,
}

impl<'a> Router<'a> {
    pub(crate) fn new(cluster: &'a Cluster) -> Self {
        Self { cluster, leaders: HashMap::new(), connections: HashMap::new() }
    }

    /// Sends a command whose first argument is a key. The reply is never a refusal or a `TIMEOUT`.
    pub(crate) fn call(&mut self, command: &[&str]) -> Result<Reply> {
        let shard = shard_of(slot(command[1].as_bytes()), self.cluster.file().shards);
        wait_for(&format!("an answer to {} in shard {shard}", command[0]), || self.attempt(shard, command))
    }

    /// A key of each shard, and a receipt to sync that shard from.
    pub(crate) fn mark_all(&mut self) -> Result<Vec<(String, String)>> {
        let shards = self.cluster.file().shards;
        let keys = (0..shards).map(|shard| key_for_shard(shard, shards));
        keys.map(|key| Ok((key.clone(), receipt(&self.call(&["ED.MARK", &key])?)?))).collect()
    }

    /// Fails unless every shard confirms all that it has acknowledged since `marks`.
    pub(crate) fn sync_from(&mut self, marks: &[(String, String)]) -> Result<()> {
        marks.iter().try_for_each(|(key, mark)| receipt(&self.call(&["ED.SYNC", key, mark])?).map(drop))
    }

    /// Puts `records`, and syncs them.
    pub(crate) fn save(&mut self, records: &Records) -> Result<()> {
        let marks = self.mark_all()?;
        for (key, value) in records.pairs() {
            assert_eq!(self.call(&["SET", &key, &value])?, ok());
        }
        self.sync_from(&marks)
    }

    /// Fails unless every one of `records` reads back.
    pub(crate) fn check(&mut self, records: &Records) -> Result<()> {
        for (key, value) in records.pairs() {
            let reply = self.call(&["GET", &key])?;
            ensure!(reply == bulk(&value), "{key} should be {value:.32} but is {:.80}", format!("{reply:?}"));
        }
        Ok(())
    }

    fn attempt(&mut self, shard: u32, command: &[&str]) -> Result<Reply> {
        let known = self.leaders.remove(&shard).filter(|node| node.state() != State::Paused);
        let node = known.or_else(|| self.cluster.leader(shard)).context("no node serves the shard")?;
        let connection = match self.connections.entry(node.id()) {
            Entry::Occupied(open) => open.into_mut(),
            Entry::Vacant(closed) => closed.insert(node.connect()?),
        };
        match connection.call(command).inspect_err(|_| drop(self.connections.remove(node.id())))? {
            Reply::Error(error) if error.is_refusal() || matches!(error, ErrorReply::Timeout(_)) => bail!(error),
            reply => {
                self.leaders.insert(shard, node);
                Ok(reply)
            }
        }
    }
}

/// A process that a test started by hand, and that is killed however the test ends.
pub(crate) struct Process(pub(crate) Child);

impl Process {
    pub(crate) fn wait_for_exit(&mut self) -> Result<ExitStatus> {
        wait_for("a process to exit", || self.0.try_wait()?.context("it is still running"))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // These fail only if it has ended already.
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Runs a command that must refuse to start, and returns its complaint.
pub(crate) fn complaint(command: &mut Command) -> Result<String> {
    let mut process = Process(command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?);
    let status = process.wait_for_exit()?;
    let complaint = std::io::read_to_string(process.0.stderr.take().context("it was asked for")?)?;
    ensure!(status.code().is_some_and(|code| code != 0), "it ended with {status}, saying: {complaint}");
    ensure!(!complaint.contains("panicked"), "it panicked: {complaint}");
    Ok(complaint)
}

/// A cluster in which `a0` leads every shard. Once it is cut off, it goes on acknowledging puts for seconds, and a
/// crash then loses exactly those.
pub(crate) fn ready_to_lose() -> Result<Cluster> {
    start(losing())
}

/// The options of such a cluster.
pub(crate) fn losing() -> Options {
    let timing = Timing { lease: Duration::from_secs(4), ..small().timing };
    let window = Window { age: Duration::from_secs(600), ..Window::default() };
    Options { leader_zones: vec!["a".to_owned()], timing, window, ..small() }
}

/// The client address of a node.
pub(crate) fn address(cluster: &Cluster, node: &str) -> String {
    cluster.node(node).addresses().client.to_string()
}

//! A client that retries until it gets an answer, and the records that the client saves and checks.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use edkv_lab::{Cluster, Connection, Node, State, wait_for};
use edkv_wire::resp::Reply;
use edkv_wire::{ErrorReply, key_for_shard};

use super::{bulk, ok, receipt};

/// A set of keys, each with its own value, which can be recomputed.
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

/// A blocking client that finds each key's leader, and retries until it gets an answer.
///
/// The client retries even after a broken connection, so give it only idempotent commands.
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
        self.call_bytes(&command.iter().map(|word| word.as_bytes()).collect::<Vec<_>>())
    }

    /// Like [`call`](Self::call), for arguments that may not be text.
    pub(crate) fn call_bytes(&mut self, command: &[&[u8]]) -> Result<Reply> {
        self.call_in(self.cluster.placement().slots.shard_of_key(command[1]), command)
    }

    /// Like [`call`](Self::call), for a command that has its `key` elsewhere.
    pub(crate) fn call_in_shard_of(&mut self, key: &str, command: &[&str]) -> Result<Reply> {
        let command: Vec<_> = command.iter().map(|word| word.as_bytes()).collect();
        self.call_in(self.cluster.placement().slots.shard_of_key(key), &command)
    }

    fn call_in(&mut self, shard: u32, command: &[&[u8]]) -> Result<Reply> {
        wait_for(&format!("an answer to {} in shard {shard}", command[0].escape_ascii()), || {
            self.attempt(shard, command)
        })
    }

    /// A key of each shard, and a receipt to sync that shard from.
    pub(crate) fn mark_all(&mut self) -> Result<Vec<(String, String)>> {
        let shards = self.cluster.file().shards;
        let keys = (0..shards).map(|shard| key_for_shard(shard, shards));
        let mut mark = |key: &str| match self.call(&["ED.MARK", key, "WHOLE"])? {
            // A node of 0.1.0 lacks the word.
            Reply::Error(error) if error.to_string().contains("syntax error") => self.call(&["ED.MARK", key, "SHARD"]),
            reply => Ok(reply),
        };
        keys.map(|key| Ok((key.clone(), receipt(&mark(&key)?)?))).collect()
    }

    /// Syncs every shard from `marks`, and fails unless every sync succeeds.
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

    fn attempt(&mut self, shard: u32, command: &[&[u8]]) -> Result<Reply> {
        let known = self.leaders.remove(&shard).filter(|node| node.state() != State::Paused);
        let node = known.or_else(|| self.cluster.leader(shard)).context("no node serves the shard")?;
        let connection = match self.connections.entry(node.id()) {
            Entry::Occupied(open) => open.into_mut(),
            Entry::Vacant(closed) => closed.insert(node.connect()?),
        };
        match connection.call(command).inspect_err(|_| drop(self.connections.remove(node.id())))? {
            Reply::Error(error) if error.is_refusal() || matches!(error, ErrorReply::Timeout(_)) => bail!(error),
            // A new connection has no refusal to answer for.
            Reply::Error(error) if error.code() == "ASK" => {
                self.connections.remove(node.id());
                bail!(error)
            }
            reply => {
                self.leaders.insert(shard, node);
                Ok(reply)
            }
        }
    }
}

//! Distributes a backup's keys over the shards of a new cluster, which may have a different number of shards.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use edkv_cluster::Placement;
use edkv_store::DecodeError;
use serde_bytes::ByteBuf;

use super::Request;
use crate::backup::divide;

/// Turns a backup's chunks into requests. Each of the backup's files is a [`KeyStream`], and streams may be sent in
/// parallel.
pub struct Resharder {
    placement: Arc<Placement>,
    /// The nodes that are not `Created` yet, each with the number of [`Request::Keys`] made for it.
    sent: BTreeMap<String, AtomicU64>,
}

/// The requests for one file. The same chunks in the same order give a node the same requests, whichever other nodes are
/// being loaded.
pub struct KeyStream<'a> {
    resharder: &'a Resharder,
    stream: u32,
    /// The number of this stream's requests for each node.
    sent: BTreeMap<&'a str, u64>,
}

impl Resharder {
    pub(super) fn new(placement: Arc<Placement>, nodes: impl Iterator<Item = String>) -> Self {
        Self { placement, sent: nodes.map(|node| (node, 0.into())).collect() }
    }

    /// Begins the stream with this number. A file must have the same number in every run, and no two files may share one.
    pub fn stream(&self, stream: u32) -> KeyStream<'_> {
        KeyStream { resharder: self, stream, sent: BTreeMap::new() }
    }

    /// The final [`Request::Create`] for each node.
    pub fn finish(self) -> Vec<(String, Request)> {
        let id = self.placement.cluster_id;
        self.sent.into_iter().map(|(node, keys)| (node, Request::Create { id, keys: keys.into_inner() })).collect()
    }
}

impl KeyStream<'_> {
    /// The requests that send the keys in `chunk` to every replica of their shards.
    pub fn split(&mut self, chunk: &[u8]) -> Result<Vec<(String, Request)>, DecodeError> {
        let Resharder { placement, sent: totals } = self.resharder;
        let mut by_node = BTreeMap::<&str, Vec<_>>::new();
        for (shard, keys) in divide(chunk, &placement.slots)? {
            for node in placement.replicas(shard) {
                by_node.entry(&node.id).or_default().push((shard, ByteBuf::from(keys.clone())));
            }
        }
        let request = |(node, chunks)| {
            totals.get(node)?.fetch_add(1, Relaxed);
            let sent = self.sent.entry(node).or_default();
            *sent += 1;
            let (id, stream, number) = (placement.cluster_id, self.stream, *sent - 1);
            Some((node.to_owned(), Request::Keys { id, stream, number, chunks }))
        };
        Ok(by_node.into_iter().filter_map(request).collect())
    }
}

//! A shard's output. It is gathered under the shard's lock, by reference where possible. Copying and encoding happen
//! after the lock is released, so they delay no put.

use std::task::Waker;

use ed_raft::{Message, NodeId};
use edkv_log::Batch;
use edkv_store::{DecodeError, Garbage};

use super::records::Record;
use super::snapshot_transfer::Source;
use super::{FlushToken, PeerMessage};

/// The result of one [`Shard::poll_ready`](super::Shard::poll_ready). Reuse it, to keep its buffers.
#[derive(Default)]
pub struct Output {
    pub(super) log: Vec<LogEntry>,
    pub(super) token: Option<FlushToken>,
    /// Empty between calls. Kept for its capacity.
    pub(super) messages: Vec<Message>,
    pub(super) peer_messages: Vec<(NodeId, PeerMessage)>,
    /// Each item produces the next chunk of a snapshot.
    pub(super) chunks: Vec<Source>,
    pub(super) woken: Vec<Waker>,
    /// The old values that committed writes replaced. Freeing them is most of the cost of a commit.
    pub(super) displaced: Vec<Garbage>,
    pub(super) garbage: Vec<Box<dyn Send>>,
    /// Set if the replica has halted at a change from a newer build. The host must report that, and stop the node.
    pub unreadable: Option<DecodeError>,
}

pub(super) enum LogEntry {
    Record(Record<'static>),
    BeginCheckpoint {
        id: u64,
    },
    FinishCheckpoint {
        id: u64,
        size: u64,
        /// Set if the file is an increment.
        base: Option<edkv_log::Base>,
    },
    AbandonCheckpoint {
        id: u64,
    },
    Forget,
    /// A record of the child with this number, which must be in one write with the parent's records.
    OfChild(u32, Record<'static>),
}

impl Output {
    /// Takes what `earlier` has gathered between two polls. This output must have been delivered.
    pub(super) fn take_from(&mut self, earlier: &mut Self) {
        fn take<T>(to: &mut Vec<T>, from: &mut Vec<T>) {
            if !from.is_empty() {
                to.append(from);
            }
        }
        let Self { log, peer_messages, chunks, woken, displaced, garbage, token: _, messages: _, unreadable: _ } =
            earlier;
        take(&mut self.log, log);
        take(&mut self.peer_messages, peer_messages);
        take(&mut self.chunks, chunks);
        take(&mut self.woken, woken);
        take(&mut self.displaced, displaced);
        take(&mut self.garbage, garbage);
    }

    /// Wakes the clients whose wait is over, passes the messages to `send`, and adds the log records to `batch`. If
    /// there were records, returns the token to give back after the batch is flushed.
    pub fn deliver(
        &mut self,
        shard: u32,
        batch: &mut Batch,
        mut send: impl FnMut(NodeId, PeerMessage),
    ) -> Option<FlushToken> {
        std::mem::take(&mut self.woken).into_iter().for_each(Waker::wake);
        let chunks = self.chunks.drain(..).filter_map(|source| source.next_chunk());
        self.peer_messages.drain(..).chain(chunks).for_each(|(to, peer_message)| send(to, peer_message));
        for entry in self.log.drain(..) {
            match entry {
                LogEntry::Record(record) => record.add_to(batch, shard),
                LogEntry::BeginCheckpoint { id } => batch.begin_checkpoint(shard, id),
                LogEntry::FinishCheckpoint { id, size, base: None } => batch.finish_checkpoint(shard, id, size),
                LogEntry::FinishCheckpoint { id, size, base: Some(base) } => {
                    batch.finish_increment(shard, id, size, base)
                }
                LogEntry::AbandonCheckpoint { id } => batch.abandon_checkpoint(shard, id),
                LogEntry::Forget => batch.forget(shard),
                LogEntry::OfChild(child, record) => record.add_to(batch, child),
            }
        }
        self.displaced.clear();
        self.token.take()
    }

    /// Returns values that are slow to free, such as a store that a snapshot replaced. Drop them on a background
    /// thread.
    pub fn take_garbage(&mut self) -> Vec<Box<dyn Send>> {
        std::mem::take(&mut self.garbage)
    }
}

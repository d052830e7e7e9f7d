//! What the replicas of one shard say to each other: Raft's messages, and those of the parts around it.
//!
//! This is a format. Postcard numbers the variants, so a new one goes at the end.

use ed_raft::{Config, Entries, Message, Time};
use serde::{Deserialize, Serialize};

use super::{GcAck, MarkAnswer, MarkQuery, Report, SnapshotChunk, TransferId};

/// A message between replicas of one shard. Any message may be lost, duplicated or reordered.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly every one is of ed-raft")]
pub enum PeerMessage {
    /// A message of `ed-raft`, with a report on the sender's node. A death notice has no report, nor has
    /// a [`LeaseKeeper`](super::LeaseKeeper)'s probe.
    Raft(Message, Option<Report>),
    /// One chunk of a snapshot.
    SnapshotChunk {
        /// The transfer that the chunk belongs to.
        transfer: TransferId,
        /// The chunk's sequence number, from zero.
        number: u64,
        /// The chunk.
        chunk: SnapshotChunk,
    },
    /// Acknowledges the snapshot chunks that are on the follower's disk.
    ChunksStored {
        /// The transfer that the chunks belong to.
        transfer: TransferId,
        /// The number of chunks flushed so far. Zero if the follower has dropped the transfer.
        chunks: u64,
    },
    /// From a replica that is no longer in the placement: asks the leader for permission to be deleted.
    GcRequest,
    /// The leader's permission. Refusals are not sent.
    GcAck(GcAck),
    /// From a follower that clients read.
    MarkQuery(MarkQuery),
    /// The leader's answer.
    MarkAnswer(MarkAnswer),
    /// From a leader: the first ack of its term, for which a former leader's writes may wait.
    Ack(crate::standby::Ack),
    /// From a follower whose machine is about to reboot, with its own time. See [`Shard::prepare_reboot`](super::Shard::prepare_reboot).
    RebootRequest(Time),
    /// The leader's permission, with the time of the request. Refusals are not sent.
    RebootAck(Time),
}

impl PeerMessage {
    /// Whether the message should overtake queued entries and snapshots. See [`Body::is_control`](ed_raft::Body::is_control).
    pub fn is_control(&self) -> bool {
        matches!(self, Self::Raft(message, _) if message.body.is_control())
    }

    /// Whether the message carries large values, so that its connection must be [paced](crate::flow::Pacer).
    pub fn is_large(&self) -> bool {
        let is_large = |entries: &Entries| entries.has_entry_of(Config::default().large_write_bytes());
        matches!(self, Self::Raft(message, _) if message.body.entries().is_some_and(is_large))
    }
}

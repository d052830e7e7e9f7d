//! Sending a snapshot to a follower that is too far behind for the log: Raft's `InstallSnapshot`.
//!
//! The leader reads chunks from its keys in memory. The follower adds each chunk to a second store and to its log, and
//! acknowledges after the flush. So a transfer runs at the speed of the follower's disk and takes bounded memory. [Flow
//! control](crate::flow)'s catch-up limit sets the chunk size. No chunk is resent: a stalled transfer is abandoned, and
//! the protocol asks for a new one. A transfer for a [move](super::moving) also has a rate limit.
//!
//! The first chunk holds no keys, and the leader takes the snapshot only after the follower has flushed that chunk. A
//! snapshot keeps old values alive and can block writes, so none is taken for a follower whose disk has hung, and a
//! slow follower's is abandoned if it does block a write.
//!
//! Each follower has a transfer of its own, and each peer its own [permits](Limits::permit_transfer). So a follower
//! that is hung, slow or held to a rate delays no other.

use std::sync::Arc;
use std::time::Duration;

use ed_raft::{Config, NodeId, SnapshotMeta, Time};
use edkv_store::{Snapshot, Store};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::output::LogEntry;
use super::records::Record;
use super::{FlushToken, Now, PeerMessage, Shard};
use crate::flow::{Limits, Sample, Traffic, TransferPermit};

/// The most chunks that may be sent and not yet flushed by the follower.
pub(super) const CHUNKS_IN_FLIGHT: u64 = 4;
/// A chunk holds at least one whole value, and the follower holds several copies of each chunk until its flush. So
/// chunks are empty while the others that may be in flight hold this many bytes.
const BYTES_IN_FLIGHT: u64 = 4 << 20;
/// Either side abandons a transfer after this many leases without progress.
const TIMEOUT_IN_LEASES: u32 = 10;
/// Chunks and their acknowledgements queue behind other shards' entries, which may add so many leases to the timeout.
const LONGEST_QUEUE_IN_LEASES: u32 = 40;

/// A transfer is slow if its follower stores less than `Config::in_flight_bytes` in this many leases.
const LEASES_TO_JUDGE_SPEED: u32 = 2;

/// Identifies one transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferId(pub(super) u64);

/// One chunk of a snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SnapshotChunk {
    /// The first chunk, which is empty.
    Begin,
    /// Encoded keys.
    Keys(#[serde(with = "serde_bytes")] Vec<u8>),
    /// The last chunk, with the protocol's part of the snapshot.
    End(Box<SnapshotMeta>),
}

pub(super) struct Outgoing {
    source: Source,
    _permit: TransferPermit,
    has_snapshot: bool,
    requested: u64,
    stored: u64,
    progressed_at: Time,
    /// The rate limit, in bytes a second.
    rate: Option<u64>,
    /// When the rate limit allows another chunk.
    next_chunk_at: Time,
    /// The round trip being timed, and the count of stored chunks that ends it.
    timed: Option<(u64, Sample)>,
    /// When the current period of [`LEASES_TO_JUDGE_SPEED`] began, and `stored` at that time.
    period: (Time, u64),
    /// Whether the snapshot has blocked a write in this period.
    has_blocked_a_write: bool,
    /// When the follower said that it had dropped the transfer.
    dropped_at: Option<Time>,
}

/// Produces a snapshot's chunks, in order. Reading keys is slow, so this runs without the shard's lock.
#[derive(Clone)]
pub(super) struct Source {
    to: NodeId,
    transfer: TransferId,
    /// The target size of a chunk.
    chunk_bytes: u64,
    rest: Arc<Mutex<Rest>>,
}

struct Rest {
    made: u64,
    /// The size of all the chunks produced.
    bytes: u64,
    /// The sizes of the last chunks produced, newest first.
    last_bytes: [u64; CHUNKS_IN_FLIGHT as usize - 1],
    /// The bytes produced since [`Shard::take_snapshot_bytes`].
    uncounted_bytes: u64,
    /// Set from the flush of the first chunk until the last chunk is produced.
    snapshot: Option<(Snapshot, SnapshotMeta)>,
}

pub(super) struct Incoming {
    pub(super) from: NodeId,
    pub(super) transfer: TransferId,
    pub(super) store: Store,
    /// The size of the leader's keys when the transfer began.
    pub(super) expected_bytes: u64,
    pub(super) received: u64,
    pub(super) reported: u64,
    pub(super) progressed_at: Time,
}

/// A transfer whose first chunk the follower has not answered, because there is no memory or disk for the rest, or
/// because a checkpoint must begin first.
#[derive(Clone, Copy)]
pub(super) struct Postponed {
    from: NodeId,
    transfer: TransferId,
    pub(super) offered_at: Time,
}

/// Counts the chunks of all the snapshots that a replica has received.
#[derive(Default)]
pub(super) struct ChunkCounts {
    /// The number of chunks given to the log.
    pub(super) logged: u64,
    flushed: u64,
}

impl Source {
    pub(super) fn next_chunk(&self) -> Option<(NodeId, PeerMessage)> {
        let rest = &mut *self.rest.lock();
        let mut keys = Vec::new();
        let has_keys = rest.made > 0 && {
            let (snapshot, _) = rest.snapshot.as_mut()?;
            rest.last_bytes.iter().sum::<u64>() >= BYTES_IN_FLIGHT
                || snapshot.next_chunk_of(self.chunk_bytes as usize, &mut keys)
        };
        rest.last_bytes.rotate_right(1);
        rest.last_bytes[0] = keys.len() as u64;
        rest.bytes += keys.len() as u64;
        rest.uncounted_bytes += keys.len() as u64;
        let chunk = match rest.made {
            0 => SnapshotChunk::Begin,
            _ if has_keys => SnapshotChunk::Keys(keys),
            _ => SnapshotChunk::End(Box::new(rest.snapshot.take()?.1)),
        };
        rest.made += 1;
        Some((self.to, PeerMessage::SnapshotChunk { transfer: self.transfer, number: rest.made - 1, chunk }))
    }
}

impl Outgoing {
    /// The first blocked write begins a period, so that what the follower stored earlier does not prolong the wait.
    pub(super) fn note_blocked_write(&mut self, now: Time) {
        if !self.has_blocked_a_write {
            self.period = (now, self.stored);
        }
        self.has_blocked_a_write = self.has_snapshot;
    }

    /// Ends the period if it is over. Returns whether writers waited in it for a slow follower.
    fn holds_writers_back(&mut self, now: Time, config: &Config) -> bool {
        if now - self.period.0 < config.lease * LEASES_TO_JUDGE_SPEED {
            return false;
        }
        // The chunks may all have been produced, and the snapshot then keeps nothing alive.
        let rest = self.source.rest.lock();
        let (_, before) = std::mem::replace(&mut self.period, (now, self.stored));
        let stored_bytes = (self.stored - before) * rest.bytes / rest.made.saturating_sub(1).max(1);
        let is_slow = rest.snapshot.is_some() && stored_bytes < config.in_flight_bytes;
        std::mem::take(&mut self.has_blocked_a_write) && is_slow
    }

    /// Adds the chunks that are due to the output. Returns when the next chunk is due.
    fn request_chunks(&mut self, now: Time, chunks: &mut Vec<Source>) -> Time {
        while self.requested < if self.has_snapshot { self.stored + CHUNKS_IN_FLIGHT } else { 1 } {
            if now < self.next_chunk_at {
                return self.next_chunk_at;
            }
            self.requested += 1;
            chunks.push(self.source.clone());
            let in_flight = CHUNKS_IN_FLIGHT * self.source.chunk_bytes;
            self.timed.get_or_insert((self.requested, Sample::begin(now, Traffic::CatchUp, in_flight)));
            // A chunk's size is known only after it is produced, so each pause is for the previous chunk. The minimum
            // pause ensures that the previous chunk has been produced.
            if let Some(rate) = self.rate {
                let nanos = self.source.rest.lock().last_bytes[0] * 1_000_000_000 / rate;
                self.next_chunk_at = now + Duration::from_nanos(nanos.max(1));
            }
        }
        Time::NEVER
    }
}

impl Incoming {
    pub(super) fn progress(&self) -> (TransferId, u64) {
        (self.transfer, self.received)
    }
}

impl Shard {
    /// Whether the shard is sending a snapshot.
    pub fn is_transferring(&self) -> bool {
        !self.outgoing.is_empty()
    }

    /// Whether follower `id` is being sent a snapshot's keys.
    pub(super) fn is_sending_keys_to(&self, id: NodeId) -> bool {
        self.outgoing.iter().any(|it| it.has_snapshot && it.source.to == id)
    }

    /// If follower `id` is being sent a snapshot's keys, the bytes that it has been sent since the last call.
    pub(super) fn take_snapshot_bytes(&self, id: NodeId) -> Option<u64> {
        let outgoing = self.outgoing.iter().find(|it| it.has_snapshot && it.source.to == id)?;
        Some(std::mem::take(&mut outgoing.source.rest.lock().uncounted_bytes))
    }

    /// Ends finished and stalled transfers, starts transfers if `may_start`, and requests the chunks that are due.
    /// Returns when the next chunk is due.
    pub(super) fn drive_transfers(&mut self, now: Now, may_start: bool, limits: &mut Limits) -> Time {
        let timeout: Duration = self.replica.config().lease * TIMEOUT_IN_LEASES;
        let longest_queue = self.replica.config().lease * LONGEST_QUEUE_IN_LEASES;
        // Only the leader can measure the queue, so a follower assumes the longest while the sender still leads.
        let is_stalled = |incoming: &mut Box<Incoming>| {
            let is_from_leader = self.replica.leader() == Some(incoming.from);
            now.time - incoming.progressed_at > if is_from_leader { timeout + longest_queue } else { timeout }
        };
        if let Some(stalled) = self.incoming.take_if(is_stalled) {
            self.output.garbage.push(stalled);
        }
        self.postponed.take_if(|it| now.time - it.offered_at >= timeout);
        if let Some(Postponed { from, transfer, offered_at }) = self.postponed
            && !self.awaits_checkpoint(offered_at)
        {
            self.postponed = None;
            self.receive_chunk(now, from, transfer, 0, SnapshotChunk::Begin);
            self.postponed.iter_mut().for_each(|postponed| postponed.offered_at = offered_at);
        }
        let mut transfers = std::mem::take(&mut self.outgoing);
        let is_over = |outgoing: &mut Outgoing| {
            let follower = self.replica.followers().find(|it| it.id == outgoing.source.to);
            let queue = follower.map_or(Duration::ZERO, |it| longest_queue.min(it.answered - it.answered_append));
            // Commits may need a voter that lacked room only until its next checkpoints. Others keep the whole timeout,
            // because each attempt takes some of their room.
            let to = outgoing.source.to;
            let may_retry = self.replica.membership().is_voter(to) && self.gate(now.time).short_disk_of(to).is_none();
            !self.replica.is_awaiting_snapshot(to)
                || outgoing.dropped_at.is_some_and(|at| may_retry && now.time - at > self.replica.config().lease)
                || now.time - outgoing.progressed_at > timeout + queue
                || outgoing.holds_writers_back(now.time, self.replica.config())
        };
        let over: Vec<Outgoing> = transfers.extract_if(.., is_over).collect();
        self.outgoing = transfers;
        // A transfer that has just ended is not begun again at once, so that another shard can take its permit.
        if may_start && self.is_store_current() {
            let mut wanted = self.replica.snapshots_wanted(now.time);
            wanted.retain(|&to| over.iter().all(|it| it.source.to != to) && self.gate(now.time).may_send_snapshot(to));
            wanted.into_iter().for_each(|to| self.start_transfer(now, to, limits));
        }
        for Outgoing { source, .. } in over {
            if self.replica.is_awaiting_snapshot(source.to) {
                self.replica.abandon_snapshot(source.to);
            }
            self.output.garbage.push(Box::new(source));
        }

        let mut outgoing = std::mem::take(&mut self.outgoing);
        let due = outgoing.iter_mut().map(|it| self.advance_transfer(now, it, limits)).fold(Time::NEVER, Time::min);
        self.outgoing = outgoing;
        due
    }

    fn start_transfer(&mut self, now: Now, to: NodeId, limits: &mut Limits) {
        let Some(permit) = limits.permit_transfer(to, self.replica.membership().is_voter(to)) else { return };
        // This call only registers the transfer with the protocol. The metadata to send is taken later, with the
        // snapshot.
        self.replica.begin_snapshot(to, 0);
        let rest = Arc::new(Mutex::new(Rest {
            made: 0,
            bytes: 0,
            last_bytes: Default::default(),
            uncounted_bytes: 0,
            snapshot: None,
        }));
        self.outgoing.push(Outgoing {
            source: Source { to, transfer: TransferId(self.rng.u64(..)), chunk_bytes: 0, rest },
            _permit: permit,
            has_snapshot: false,
            requested: 0,
            stored: 0,
            progressed_at: now.time,
            rate: None,
            next_chunk_at: now.time,
            timed: None,
            period: (now.time, 0),
            has_blocked_a_write: false,
            dropped_at: None,
        });
    }

    /// Takes the snapshot once the first chunk is stored, and requests chunks. Returns when the next chunk is due.
    fn advance_transfer(&mut self, now: Now, outgoing: &mut Outgoing, limits: &Limits) -> Time {
        let to = outgoing.source.to;
        if self.is_store_current()
            && (outgoing.stored > 0 || mutant::on("snapshot-after-snapshot"))
            && !outgoing.has_snapshot
            && let Some(snapshot_meta) = self.replica.begin_snapshot(to, self.store.memory() as u64)
        {
            outgoing.source.rest.lock().snapshot = Some((self.store.snapshot(), snapshot_meta));
            (outgoing.has_snapshot, outgoing.period) = (true, (now.time, outgoing.stored));
            outgoing.rate = self.moving.next_copy_rate(&self.replica, to);
        }
        let share = self.paced_share(now, to, limits);
        outgoing.source.chunk_bytes = limits.snapshot_bytes(to).max(share) / CHUNKS_IN_FLIGHT;
        outgoing.request_chunks(now.time, &mut self.output.chunks)
    }

    /// Gives the copies that are under way the rate that they would have if they began now.
    pub(super) fn renew_copy_rates(&mut self) {
        let mut transfers = std::mem::take(&mut self.outgoing);
        for outgoing in transfers.iter_mut().filter(|it| it.has_snapshot) {
            (outgoing.rate, outgoing.next_chunk_at) =
                (self.moving.next_copy_rate(&self.replica, outgoing.source.to), Time::ZERO);
        }
        self.outgoing = transfers;
    }

    /// Drops the incoming snapshot, and tells the sender that none of its chunks is stored.
    pub fn abandon_incoming_snapshot(&mut self) {
        let Some(incoming) = self.incoming.take() else { return };
        if incoming.from != self.replica.id() {
            let message = PeerMessage::ChunksStored { transfer: incoming.transfer, chunks: 0 };
            self.output.peer_messages.push((incoming.from, message));
        }
        self.output.garbage.push(incoming);
    }

    pub(super) fn chunks_stored(&mut self, now: Now, from: NodeId, transfer: TransferId, chunks: u64) {
        if chunks == 0 {
            let dropped = self.outgoing.iter_mut().filter(|it| (it.source.to, it.source.transfer) == (from, transfer));
            return dropped.for_each(|it| it.dropped_at = Some(now.time));
        }
        let is_new = |it: &&mut Outgoing| {
            (it.source.to, it.source.transfer) == (from, transfer) && chunks > it.stored && chunks <= it.requested
        };
        let Some(outgoing) = self.outgoing.iter_mut().find(is_new) else { return };
        (outgoing.stored, outgoing.progressed_at) = (chunks, now.time);
        if let Some((_, sample)) = outgoing.timed.take_if(|(count, _)| *count <= chunks) {
            self.time_answer(now, from, Some(sample));
        }
    }

    pub(super) fn receive_chunk(
        &mut self,
        now: Now,
        from: NodeId,
        transfer: TransferId,
        number: u64,
        chunk: SnapshotChunk,
    ) {
        let is_known = self.incoming.as_ref().is_some_and(|incoming| incoming.transfer == transfer);
        // The disk paces each transfer, but a series of restarted transfers could queue chunks without limit. A few
        // unflushed chunks are allowed, because a refusal costs the leader a whole timeout.
        let has_flushed = self.chunk_counts.logged - self.chunk_counts.flushed < CHUNKS_IN_FLIGHT
            || mutant::on("snapshot-after-snapshot");
        if number == 0 && !is_known && has_flushed && self.replica.leader() == Some(from) {
            let bytes = self.reports.data_bytes_of(from).unwrap_or(0);
            let awaits_checkpoint = self.awaits_checkpoint(now.time);
            if awaits_checkpoint {
                // The leader has given up any earlier transfer, which would keep the checkpoint from beginning.
                self.abandon_incoming_snapshot();
            }
            let gate = self.gate(now.time);
            self.postponed = (awaits_checkpoint
                || gate.awaits_disk_for_snapshot()
                || !gate.has_room_for_snapshot(bytes, self.checkpoint_bytes))
            .then_some(Postponed { from, transfer, offered_at: now.time });
            if self.postponed.is_none() {
                self.expect_chunks(now, from, transfer, bytes);
            }
        }
        let Some(incoming) = self.incoming.as_mut().filter(|incoming| incoming.progress() == (transfer, number)) else {
            return;
        };
        let record = match chunk {
            SnapshotChunk::Begin if number == 0 => Record::Begin,
            SnapshotChunk::Keys(keys) if number > 0 => match incoming.store.load_chunk(&keys) {
                Ok(()) => Record::Keys(keys.into()),
                Err(error) => return self.refuse_undecodable(error),
            },
            SnapshotChunk::End(snapshot_meta) if number > 0 => return self.install(now, *snapshot_meta),
            _ => return,
        };
        (incoming.received, incoming.progressed_at) = (number + 1, now.time);
        self.chunk_counts.logged += 1;
        self.output.log.push(LogEntry::Record(record));
    }

    pub(super) fn expect_chunks(&mut self, now: Now, from: NodeId, transfer: TransferId, expected_bytes: u64) {
        let store = Store::new(self.hash_seed.unwrap_or(self.rng.u64(..)));
        let incoming =
            Incoming { from, transfer, store, expected_bytes, received: 0, reported: 0, progressed_at: now.time };
        self.output.garbage.extend(self.incoming.replace(Box::new(incoming)).map(|old| old as _));
    }

    fn install(&mut self, now: Now, snapshot_meta: SnapshotMeta) {
        let Some(Incoming { mut store, .. }) = self.incoming.take().map(|it| *it) else { return };
        // The snapshot lacks the children's keys, so the old store must give them up first.
        let history = snapshot_meta.committed_meta.history().filter(|_| !mutant::on("install-over-an-unborn-child"));
        let may_install = store.splits().done().iter().all(|&split| self.learn_split(now, history, split));
        if may_install && self.replica.install(now.time, snapshot_meta) {
            std::mem::swap(&mut self.store, &mut store);
            // The write that installs these keys must come before the records of any later snapshot.
            self.gather_writes();
        }
        self.output.garbage.push(Box::new(store));
    }

    pub(super) fn chunks_flushed(&mut self, token: FlushToken) {
        self.chunk_counts.flushed = self.chunk_counts.flushed.max(token.chunks_logged);
        let Some((incoming, (transfer, chunks))) = self.incoming.as_mut().zip(token.chunks) else { return };
        if incoming.transfer == transfer && chunks > incoming.reported {
            incoming.reported = chunks;
            if incoming.from != self.replica.id() {
                self.output.peer_messages.push((incoming.from, PeerMessage::ChunksStored { transfer, chunks }));
            }
        }
    }
}

//! One replica of one shard: the protocol, the keys, and what they store and send. There is no I/O here, so the
//! simulator runs all of it.
//!
//! A host calls in with a client's command ([`Shard::execute`], [`Shard::ask`]), a peer's [`PeerMessage`]
//! ([`Shard::receive`]) or news from the log ([`Shard::flushed`]). None of these waits for anything. Some time later it
//! calls [`Shard::poll_ready`], and then, with the shard's lock let go, [`Output::deliver`].

mod admission;
mod applying;
mod budget;
mod checkpoint;
mod disk_space;
mod fence;
mod leader_transfer;
mod moving;
mod new_history;
mod output;
mod records;
mod reports;
mod restoring;
mod serving;
mod snapshot_transfer;
mod status;
mod waiting;
mod wall_clock;

use std::mem::take;
use std::task::Waker;

use ed_raft::{Body, Boot, Entry, HistoryId, Message, NodeId, Payload, Refusal, Replica, Term, Time, WriteId};
use edkv_store::{Store, Work, validate};
use serde::{Deserialize, Serialize};

use self::admission::Flow;
pub use self::admission::Throttled;
pub use self::budget::{Budget, Usage};
pub use self::checkpoint::Checkpoint;
pub use self::disk_space::{DISK_FULL, DiskLimits};
use self::fence::Fence;
pub use self::fence::StepError;
use self::leader_transfer::LeaderTransfer;
pub use self::leader_transfer::StopStatus;
use self::moving::Moving;
pub use self::moving::{GcAck, Target};
use self::new_history::HistorySearch;
pub use self::new_history::{Export, HistoryInfo};
use self::output::LogEntry;
pub use self::output::Output;
use self::records::Record;
pub use self::records::{FirstReplica, RecoveryError, Start, create_replicas};
use self::reports::Reports;
pub use self::reports::{Report, Shortage};
use self::snapshot_transfer::{ChunkCounts, Incoming, Outgoing};
pub use self::snapshot_transfer::{SnapshotChunk, TransferId};
use self::waiting::Waiter;
pub use self::waiting::{Awaited, DurabilityQuery, DurabilityResult, Wait};
pub use self::wall_clock::WallTime;
use crate::flow::Limits;

/// Both of the host's clocks, read together.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// For leases and timeouts. It runs through a suspend, and goes back only as far as one thread is behind another.
    pub time: Time,
    /// The node's wall clock. It may be wrong or jump, so keys expire by [`Shard::wall_time`].
    pub unix_ms: u64,
}

impl Now {
    fn monotonic_ms(self) -> u64 {
        self.time.0 / 1_000_000
    }
}

/// What one replica of a shard says to another. Any peer message may be lost, repeated or overtaken.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerMessage {
    /// The protocol's own, with a report on the sender's node unless that node is dead.
    Raft(Message, Option<Report>),
    /// A piece of a snapshot.
    SnapshotChunk {
        /// The snapshot's transfer.
        transfer: TransferId,
        /// How many parts came before this one.
        number: u64,
        /// The piece.
        chunk: SnapshotChunk,
    },
    /// Says how many parts of a snapshot are on the receiver's disk.
    ChunksStored {
        /// The snapshot's transfer.
        transfer: TransferId,
        /// The count.
        chunks: u64,
    },
    /// From a replica that the placement has no use for: may it be deleted?
    GcRequest,
    /// The leader's answer, if it may.
    GcAck(GcAck),
    /// The protocol's own, from a recovery's history that does not serve yet. Only a replica fenced for it may join it.
    UnderReplicated(Message),
    /// From a replica of this history that has no leader: does the receiver hold another?
    HistoryQuery(Option<HistoryId>),
    /// The answer, if it does.
    HistoryInfo(HistoryInfo),
}

impl PeerMessage {
    /// Whether it should pass any entries and snapshots that are on their way. See [`Body::is_control`].
    pub fn is_control(&self) -> bool {
        matches!(self, Self::Raft(message, _) | Self::UnderReplicated(message) if message.body.is_control())
    }

    /// Whether the host must pad it. See [`Body::HealthProbe`].
    pub fn is_health_probe(&self) -> bool {
        matches!(self, Self::Raft(message, _) | Self::UnderReplicated(message) if matches!(message.body, Body::HealthProbe(_)))
    }
}

/// Stands for all that a shard had given to the log at some moment. It comes back through [`Shard::flushed`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlushToken {
    /// Tells this replica from one that the node held earlier.
    instance: u64,
    write: WriteId,
    chunks: Option<(TransferId, u64)>,
    /// See [`ChunkCounts::logged`].
    chunks_logged: u64,
    /// How many fences it had stored.
    fences: u32,
}

/// How soon a shard should be collected from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// By its deadline.
    #[default]
    Idle,
    /// It may have writes to replicate, which nobody is waiting for.
    Writes,
    /// A client is waiting for a round trip to a majority.
    Awaited,
    /// Another replica is waiting for it.
    Immediate,
}

/// One replica of one shard.
pub struct Shard {
    number: u32,
    instance: u64,
    replica: Replica,
    /// Committed state up to the replica's commit index, and the speculation of the term in `leading`.
    store: Store,
    leading: Option<Term>,
    /// Whether the store still holds speculation of a term that has ended.
    is_undoing: bool,
    leader_transfer: LeaderTransfer,
    moving: Moving,
    reports: Reports,
    /// What the log found out about the disk at the start.
    boot: Boot,
    fence: Fence,
    /// How many fences it has given to the log, and how many of those are on disk.
    fences_stored: u32,
    fences_flushed: u32,
    search: HistorySearch,
    /// While set, the replica stores and sends nothing.
    is_superseded: bool,
    flow: Flow,
    /// Why it serves nobody, even when the protocol would let it.
    paused: Option<Refusal>,
    /// The snapshot being sent to a follower. One at a time is enough.
    outgoing: Option<Outgoing>,
    incoming: Option<Incoming>,
    chunk_counts: ChunkCounts,
    /// The clients to wake, each with what it waits for and when it gives up.
    waiters: Vec<Waiter>,
    /// What has piled up since the last collection.
    output: Output,
    last_write: WriteId,
    urgency: Urgency,
    /// How many times a write has met a full window.
    backpressure: u64,
    /// How many times flow control has made a write wait.
    throttled: u64,
    /// A write was too large for the room that was left. The window counts as full until it has emptied, or smaller
    /// writes could keep that one out for ever.
    is_making_room: bool,
    budget: Budget,
    /// The memory that there was room for when a write was last blocked. Blocked writes are woken once there is more.
    refused_memory_room: Option<usize>,
    disk_limits: DiskLimits,
    rng: fastrand::Rng,
}

impl Shard {
    /// The shard's number.
    pub fn number(&self) -> u32 {
        self.number
    }

    /// The protocol's state, to look at.
    pub fn replica(&self) -> &Replica {
        &self.replica
    }

    /// The keys, to look at. On a leader they include speculation, which no client may see unless it is
    /// [serving](Self::serving).
    pub fn store(&self) -> &Store {
        &self.store
    }

    /// How soon it should be collected from.
    pub fn urgency(&self) -> Urgency {
        self.urgency
    }

    /// Takes in a peer message from the replica on node `from`.
    pub fn receive(&mut self, now: Now, from: NodeId, peer_message: PeerMessage) {
        self.reports.note_time(now);
        let is_routine = matches!(peer_message, PeerMessage::Raft(Message { body: Body::AppendResponse(_), .. }, _))
            && self.is_serving(now);
        let slice = self.slice(peer_message.is_control());
        match peer_message {
            _ if self.is_halted() => return,
            PeerMessage::Raft(message, report) => self.step(now, from, message, report, false),
            PeerMessage::UnderReplicated(message) => self.step(now, from, message, None, true),
            PeerMessage::SnapshotChunk { transfer, number, chunk } => {
                self.receive_chunk(now, from, transfer, number, chunk)
            }
            PeerMessage::ChunksStored { transfer, chunks } => self.chunks_stored(now, from, transfer, chunks),
            PeerMessage::GcRequest => self.on_gc_request(now, from),
            PeerMessage::GcAck(gc_ack) => self.on_gc_ack(now, gc_ack),
            PeerMessage::HistoryQuery(theirs) => self.answer_history_query(from, theirs),
            PeerMessage::HistoryInfo(info) => self.hear_history(now, from, info),
        }
        self.after_step(now, is_routine, slice);
    }

    fn step(
        &mut self,
        now: Now,
        from: NodeId,
        mut message: Message,
        report: Option<Report>,
        is_under_replicated: bool,
    ) {
        if message.header.from == from && can_apply(&message) && self.admits(now, message.header, is_under_replicated) {
            self.drop_excess_entries(&mut message);
            self.limit_backlog(&mut message);
            self.replica.step(now.time, message);
            report.into_iter().for_each(|report| self.hear_report(now, from, report));
            self.time_answer(now, from);
        }
    }

    /// The [control](PeerMessage::is_control) peer messages, for a host that will send them before the next collection would.
    pub fn take_control(&mut self) -> Vec<(NodeId, PeerMessage)> {
        let mut messages = Vec::new();
        if !self.is_halted() {
            self.replica.poll_control(&mut messages);
        }
        messages.into_iter().map(|message| self.wrap(message)).collect()
    }

    fn wrap(&self, message: Message) -> (NodeId, PeerMessage) {
        if self.is_recovering() {
            (message.to, PeerMessage::UnderReplicated(message))
        } else {
            self.reports.attach(message)
        }
    }

    /// The same, with lease probes if it leads and a collection is overdue.
    pub fn send_lease_probes(&mut self, now: Now) -> Vec<(NodeId, PeerMessage)> {
        self.reports.note_time(now);
        if !self.is_halted() {
            self.replica.send_lease_probes(now.time);
        }
        self.take_control()
    }

    /// Learns that everything up to `token` is on disk. Tokens may come back in any order.
    pub fn flushed(&mut self, now: Now, token: FlushToken) {
        if token.instance == self.instance && !self.is_halted() {
            let is_routine = self.is_serving(now);
            self.replica.flushed(now.time, token.write);
            self.chunks_flushed(token);
            self.fences_flushed = self.fences_flushed.max(token.fences);
            self.after_step(now, is_routine, self.slice(false));
        }
    }

    /// See [`Replica::note_received`]. Call it before receiving a control peer message.
    pub fn note_received(&mut self, bytes: u64) {
        self.replica.note_received(bytes);
    }

    /// The clients whose wait is over, for a host that will wake them before the next collection would.
    pub fn take_woken(&mut self) -> Vec<Waker> {
        take(&mut self.output.woken)
    }

    /// Follows news from a peer or the log. A leader that is serving need not hurry to reply to routine news. If it
    /// did, each answer would set off an append and each append an answer, however little there was to send.
    fn after_step(&mut self, now: Now, is_routine: bool, slice: Work) {
        self.update_store(slice);
        self.wake_waiters(now);
        if !is_routine || !self.is_serving(now) {
            self.schedule(Urgency::Immediate);
        } else if !self.replica.is_idle() || !self.output.woken.is_empty() {
            self.schedule(self.urgency_after_answer());
        }
    }

    /// Does what is due, and swaps `output`, which must have been delivered, for all that there is to store and send.
    /// Returns the time by which to call again. It starts to send a snapshot only if `may_transfer`.
    pub fn poll_ready(&mut self, now: Now, may_transfer: bool, limits: &mut Limits, output: &mut Output) -> Time {
        self.reports.note_time(now);
        self.advance_move(now);
        let due = if self.is_halted() { Time::NEVER } else { self.work(now, may_transfer, limits) };
        let wake_at = self.wake_waiters(now);

        let chunks = self.incoming.as_ref().map(Incoming::progress);
        let token = FlushToken {
            instance: self.instance,
            write: self.last_write,
            chunks,
            fences: self.fences_stored,
            chunks_logged: self.chunk_counts.logged,
        };
        self.output.token = (!self.output.log.is_empty()).then_some(token);
        std::mem::swap(&mut self.output, output);
        self.urgency = Urgency::Idle;
        due.min(wake_at)
    }

    /// Returns when more will be due.
    fn work(&mut self, now: Now, may_transfer: bool, limits: &mut Limits) -> Time {
        // A fenced replica stands for no election.
        if !self.is_fenced() {
            self.replica.note_disk_wait(self.disk_limits.pause.unwrap_or_default());
            self.replica.tick(now.time);
        }
        self.transfer_leadership(now);
        self.update_store(self.slice(false));
        let expire_at = self.expire(now);
        let next_chunk_at = self.drive_transfers(now, may_transfer, limits);
        self.gather_writes();
        self.send_within(now, limits);
        let (mut messages, mut peer_messages) = (take(&mut self.output.messages), take(&mut self.output.peer_messages));
        peer_messages.splice(..0, messages.drain(..).map(|message| self.wrap(message)));
        (self.output.messages, self.output.peer_messages) = (messages, peer_messages);
        let tick_at = if self.is_fenced() { Time::NEVER } else { self.replica.deadline() };
        let update_at = if self.is_store_current() { Time::NEVER } else { now.time };
        tick_at.min(update_at).min(expire_at).min(next_chunk_at).min(self.query_histories(now))
    }

    /// Whether it only waits to be dropped or made blank, and stores and sends nothing meanwhile.
    fn is_halted(&self) -> bool {
        self.moving.is_deleted || self.is_superseded
    }

    fn gather_writes(&mut self) {
        while let Some((id, write)) = self.replica.poll_write() {
            self.last_write = id;
            self.output.log.push(LogEntry::Record(Record::Write(write)));
        }
    }

    fn schedule(&mut self, urgency: Urgency) {
        self.urgency = self.urgency.max(urgency);
    }
}

/// Whether the store can read every effect in `message`. One that it cannot must be kept out of the log: once that had
/// committed, the node could neither go on nor start again.
fn can_apply(message: &Message) -> bool {
    let Body::AppendEntries(append) = &message.body else { return true };
    let is_malformed = |entry: &Entry| matches!(&entry.payload, Payload::Data(effect) if validate(effect).is_err());
    !append.entries.iter().any(is_malformed)
}

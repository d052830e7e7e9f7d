//! A replication worker's round. For each shard that is due, the host calls [`Round::poll`] under the shard's lock, and
//! [`Round::deliver`] after it. The host then sends the messages, and gives the batch to the log.

use ed_raft::{NodeId, Time};
use edkv_log::Batch;
use edkv_store::DecodeError;
use edkv_wire::META_GROUP;

use crate::flow::{Flow, Load};
use crate::replica::{Budget, DiskLimits, FlushToken, Now, Output, PeerMessage, Shard, Shortage};

/// The state that one worker keeps from round to round.
#[derive(Default)]
pub struct Round {
    /// Says when to give `batch` to the log.
    pub flow: Flow,
    /// Empty, except between a poll and its delivery.
    output: Output,
    /// The records that the host has yet to give to the log.
    pub batch: Batch,
    /// Give each to [`Shard::flushed`] of its shard, once the records now in `batch` are on disk.
    pub tokens: Vec<(u32, FlushToken)>,
}

/// What a node's memory and disk allow each replica. The default has no limits.
#[derive(Clone, Copy, Default)]
pub struct Resources {
    /// `None` if the host does not count memory.
    pub memory: Option<Budget>,
    /// What the disk has room for.
    pub disk: DiskLimits,
}

/// The state of a node at one poll. There is no default, so that a host cannot forget a part.
pub struct Conditions<'a> {
    /// The clocks.
    pub now: Now,
    /// The limits on memory and disk.
    pub resources: Resources,
    /// How busy the worker's thread and the disk are.
    pub load: Load,
    /// How many replicas the node has.
    pub replicas: u64,
    /// Whether some replica has yet to catch up since the node started.
    pub is_catching_up: bool,
    /// Whether this worker may begin to send a snapshot. All chunks of one must use the same connection.
    pub may_transfer: bool,
    /// How many bytes the node has read from a peer.
    pub received_from: &'a mut dyn FnMut(NodeId) -> u64,
}

/// What a delivery leaves to the host.
pub struct Leftovers {
    /// Values that are slow to free. Drop them on a background thread.
    pub garbage: Vec<Box<dyn Send>>,
    /// Set if the replica has halted at a change from a newer build. Report that, and stop the node.
    pub unreadable: Option<DecodeError>,
}

/// All that a client's command needs of [`Resources`] that are short of nothing.
#[derive(Clone, Copy)]
pub struct Calm {
    free_for_keys: u64,
}

impl Calm {
    /// Returns false if the replica needs [all of its limits](Resources::give_for_command).
    #[inline(always)]
    pub fn give_to(self, shard: &mut Shard) -> bool {
        shard.number() != META_GROUP && shard.stay_calm(self.free_for_keys)
    }
}

impl Resources {
    /// Gives a replica its limits.
    #[inline]
    pub fn give_to(self, shard: &mut Shard) {
        let Self { memory, disk } = self.of(shard);
        if let Some(budget) = memory {
            shard.set_budget(budget);
        }
        shard.set_disk_limits(disk);
    }

    /// Gives a replica the limits that a client's command needs. A host whose clients write between rounds calls this before
    /// each command. Returns the limits for [other replicas](Calm::give_to), if nothing is short.
    #[inline(always)]
    pub fn give_for_command(self, shard: &mut Shard) -> Option<Calm> {
        let calm = self
            .memory
            .filter(|it| self.disk.is_calm() && it.is_calm())
            .map(|it| Calm { free_for_keys: it.free_for_keys });
        if !calm.is_some_and(|calm| calm.give_to(shard)) {
            self.give_to(shard);
        }
        calm
    }

    /// What a node with these limits on its memory reports.
    #[inline]
    pub(crate) fn shortage(&self, replicas: u64, is_catching_up: bool) -> Shortage {
        Shortage {
            free_for_keys: self.memory.map(|budget| budget.free_for_keys),
            free_in_reserve: self.memory.map_or(0, |budget| budget.free_in_reserve),
            replicas,
            feed: self.memory.map(|budget| budget.feed),
            crowded_feed: self.memory.and_then(|budget| budget.crowded_feed),
            is_catching_up,
            ..Shortage::default()
        }
    }

    /// The meta group has no limits. It is small, and is needed to raise `max_memory` or to drain a node that is full.
    #[inline]
    fn of(self, shard: &Shard) -> Self {
        if shard.number() == META_GROUP { Self::default() } else { self }
    }
}

impl Round {
    /// A worker whose `flow` shares some limits with the node's other workers.
    pub fn within(flow: Flow) -> Self {
        Self { flow, ..Self::default() }
    }

    /// Begins a round, and returns the `load` to report in it. Somebody on the node last waited for a round at `awaited_at`.
    pub fn begin(&mut self, now: Time, mut load: Load, awaited_at: Time) -> Load {
        self.flow.note_awaited(awaited_at);
        load.is_unawaited = self.flow.is_unawaited(now);
        load
    }

    /// Runs the shard's timers, and takes its output. Returns when the shard is due again. Call [`Self::deliver`] next.
    pub fn poll(&mut self, shard: &mut Shard, conditions: Conditions) -> Time {
        let Conditions { now, resources, load, replicas, is_catching_up, may_transfer, received_from } = conditions;
        shard.catch_up();
        resources.give_to(shard);
        shard.note_inflow(now, received_from);
        shard.set_load(load);
        shard.set_shortage(resources.of(shard).shortage(replicas, is_catching_up));
        let due = shard.poll_ready(now, may_transfer, &mut self.flow, &mut self.output);
        self.flow.note_haste(now.time, shard.haste(now));
        due
    }

    /// Wakes the clients of the shard that was just polled, gives its messages to `send`, and adds its records to the
    /// batch. This copies and encodes, so call it without the shard's lock.
    pub fn deliver(&mut self, shard: u32, send: impl FnMut(NodeId, PeerMessage)) -> Leftovers {
        let token = self.output.deliver(shard, &mut self.batch, send);
        self.tokens.extend(token.map(|token| (shard, token)));
        Leftovers { garbage: self.output.take_garbage(), unreadable: self.output.unreadable }
    }
}

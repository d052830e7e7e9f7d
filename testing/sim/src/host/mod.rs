//! The interface between the simulated world and the code under test on one machine.

mod bare;
mod bare_disk;
mod commands;
mod node;
mod node_disk;
mod seeds;

use std::fmt::Display;

pub(crate) use self::node::from_wire;
pub(crate) use bare::Bare;
pub(crate) use commands::{call, chunks_of, values_in};
use ed_raft::{AppendEntries, Body, Change, Config, Floor, HistoryId, Message, NodeId, Replica, Time};
use edkv_core::replica::{Mandate, MoveReport, Now, Shard, Target, WallTime, Zones};
use fastrand::Rng;
pub(crate) use node::{Node, Packet as NodePacket};

use crate::Stats;
use crate::model::{Reply, Request};
use crate::scenario::Scenario;

/// The first history of every shard.
pub(crate) const HISTORY: HistoryId = HistoryId(1);

/// What one version of the placement says of a shard.
#[derive(Clone)]
pub(crate) struct Placed {
    pub(crate) target: Target,
    pub(crate) floor: Option<Floor>,
    pub(crate) mandate: Mandate,
}

/// A process that holds one replica of every shard. A host acts only when the world calls it.
pub(crate) trait Host: Sized {
    /// The state that outlives the process.
    type Disk: Disk;
    /// What hosts send each other.
    type Packet: Packet;
    /// The most shards that the host can hold.
    const MAX_SHARDS: usize;
    /// Whether the host is a whole node, which moves shards, stops gracefully and expires keys by itself.
    const IS_NODE: bool = false;

    /// Starts the process. If `is_new`, first creates the replicas, as an initial member of every shard.
    fn start(id: NodeId, scenario: &Scenario, is_new: bool, disk: &mut Self::Disk, io: &mut Io<Self::Packet>) -> Self;
    /// Ends the process, perhaps in the middle of a write.
    fn die(self, disk: &mut Self::Disk, rng: &mut Rng);

    /// Wraps a Raft message in a packet.
    fn packet(shard: usize, message: Message) -> Self::Packet;
    fn receive(&mut self, from: NodeId, packet: Self::Packet, io: &mut Io<Self::Packet>);
    fn request(&mut self, ticket: Ticket, request: &Request, io: &mut Io<Self::Packet>);
    /// Asks for leadership to be transferred to `successor`.
    fn hand_over(&mut self, shard: usize, successor: NodeId, io: &mut Io<Self::Packet>);
    /// Says that `machine` is about to reboot. Every host is told.
    fn prepare_reboot(&mut self, machine: NodeId, io: &mut Io<Self::Packet>);
    /// Applies new timings.
    fn configure(&mut self, config: Config);
    /// Warns that the process will be stopped. The second warning is the last.
    fn retire(&mut self, io: &mut Io<Self::Packet>);
    /// Begins a graceful stop, as on `SIGTERM`. The host decides when to exit.
    fn terminate(&mut self, _: &mut Io<Self::Packet>) {}
    /// How the graceful stop ended, once it has.
    fn exit(&self) -> Option<Exit> {
        None
    }
    /// Proposes a membership change. Returns whether the change began.
    fn change(&mut self, shard: usize, change: Change, io: &mut Io<Self::Packet>) -> bool;
    /// Sets the shard's target placement.
    fn set_target(&mut self, _shard: usize, _: Placed, _: Zones, _: &mut Io<Self::Packet>) {}
    /// The revision of the last target that the host has finished moving the shard to.
    fn move_report(&self, _shard: usize) -> Option<MoveReport> {
        None
    }
    /// Whether the host has deleted its replica. [`Host::replica`] then returns the replica's final state.
    fn has_deleted(&self, _shard: usize) -> bool {
        false
    }
    /// The time by which the host would expire keys at `now`, if it would serve then.
    fn wall_time(&self, _shard: usize, _now: Now) -> Option<WallTime> {
        None
    }

    /// Runs timers, and collects all the output that the inputs have produced.
    fn work(&mut self, io: &mut Io<Self::Packet>);
    /// Does only the control work that keeps leaders in place, as a node does while its replication workers are behind.
    fn work_control(&mut self, io: &mut Io<Self::Packet>);
    /// What would make the leaders' lease probes while the shards are locked.
    fn lease_keeper(&self) -> Keeper<Self::Packet>;
    /// When the host must next work, by its own clock.
    fn deadline(&self) -> Time;

    fn has_writes(&self) -> bool;
    /// The size of all unflushed writes.
    fn unflushed_bytes(&self) -> u64;
    /// Selects all writes so far for the next flush, and returns their size.
    fn begin_flush(&mut self) -> u64;
    /// Puts the selected writes on the disk. The host learns of that only through [`Host::flushed`].
    fn flush(&mut self, disk: &mut Self::Disk, io: &mut Io<Self::Packet>);
    fn flushed(&mut self, io: &mut Io<Self::Packet>);

    /// Exposes a replica to the checks.
    fn replica(&self, shard: usize) -> &Replica;
    /// Exposes a node's replica, with its keys.
    fn as_shard(&mut self, _shard: usize) -> Option<&mut Shard> {
        None
    }
    /// The committed value of every key, ignoring expiry. No client could read these values from a follower.
    fn committed(&mut self, shard: usize) -> Vec<Option<i64>>;
}

/// Gives the lease probes to send at a time of the host's clock.
pub(crate) type Keeper<P> = Box<dyn FnMut(Now) -> Vec<(NodeId, P)>>;

/// What the simulated network needs to know about a message.
pub(crate) trait Packet: Clone + Display {
    /// Whether the packet uses the control channel, which carries no entries or snapshots.
    fn is_control(&self) -> bool;
    /// Whether the packet is for the node itself, and so waits for no shard's lock.
    fn is_for_node(&self) -> bool {
        false
    }
    /// The size of the entries or keys in the packet.
    fn payload_bytes(&self) -> u64;
}

fn entry_bytes(message: &Message) -> u64 {
    match &message.body {
        Body::AppendEntries(AppendEntries { entries, .. })
        | Body::Echo { entries, .. }
        | Body::LinkTest { entries, .. } => entries.size(),
        _ => 0,
    }
}

/// What a process reports as it exits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Exit {
    Clean,
    MayHaveLost,
}

/// A machine's disk together with its freshness marker. The default is a new machine's.
pub(crate) trait Disk: Default {
    /// A copy of the disk, without the freshness marker.
    fn copy(&self) -> Self;
    /// Replaces the disk with an old copy or a blank disk. The freshness marker stays.
    fn swap_for(&mut self, other: Self);
    /// Corrupts part of the disk. Unless `must_show`, the result may look like an older, intact disk.
    fn damage(&mut self, must_show: bool, rng: &mut Rng);
    /// Loses the freshness marker, and all unflushed writes.
    fn lose_power(&mut self, rng: &mut Rng);
    /// Whether a start on this disk and its freshness marker is known to find every replica verified.
    fn starts_verified(&self) -> bool {
        false
    }
    /// Sets the disk's free space. `None` means unlimited.
    fn set_free_space(&mut self, _bytes: Option<u64>) {}
    /// Takes away the space that the log's reserve holds, as a copy-on-write file system may.
    fn take_reserve(&mut self) {}
    /// Moves the disk to another host, perhaps an earlier one, and leaves the freshness marker behind. Returns whether
    /// the new host's marker reports a loss, which happens only if `may_show_loss`.
    fn relocate(&mut self, _may_show_loss: bool, rng: &mut Rng) -> bool {
        self.lose_power(rng);
        false
    }
}

/// Identifies one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket {
    pub(crate) shard: usize,
    pub(crate) number: usize,
}

/// A host's inputs and outputs during one call.
pub(crate) struct Io<P> {
    /// The host's monotonic clock, read after the input arrived. The reading may be earlier than the previous call's.
    pub(crate) now: Time,
    /// The host's wall clock, by which keys expire.
    pub(crate) now_ms: u64,
    /// How many bytes of entries and keys have arrived from each machine, including partial messages.
    pub(crate) received: Vec<u64>,
    pub(crate) rng: Rng,
    pub(crate) stats: Stats,
    pub(crate) packets: Vec<(NodeId, P)>,
    pub(crate) replies: Vec<(Ticket, Reply)>,
}

impl<P> Io<P> {
    pub(crate) fn new(rng: Rng, machines: u32) -> Self {
        let (packets, replies, received) = (Vec::new(), Vec::new(), vec![0; machines as usize]);
        Self { now: Time::ZERO, now_ms: 0, received, rng, stats: Stats::default(), packets, replies }
    }

    /// Both clocks, in the form that a node's shard takes.
    pub(crate) fn clocks(&self) -> Now {
        Now { time: self.now, unix_ms: self.now_ms }
    }
}

//! The code under test on one machine, as the world sees it.

mod bare;
mod bare_disk;
mod commands;
mod node;
mod node_disk;

use std::fmt::Display;

pub(crate) use bare::Bare;
pub(crate) use commands::{call, chunks_of, values_in};
use ed_raft::{Body, Change, Config, Entry, Message, NodeId, Replica, Time};
use edkv_core::replica::{Now, Target};
use fastrand::Rng;
pub(crate) use node::Node;

use crate::Stats;
use crate::model::{Reply, Request};
use crate::scenario::Scenario;

/// A process that holds one replica of every shard. It acts only when the world calls it.
pub(crate) trait Host: Sized {
    /// What outlives the process.
    type Disk: Disk;
    /// What hosts send each other.
    type Packet: Packet;
    /// The most shards that it can hold.
    const MAX_SHARDS: usize;
    /// Whether it is a whole node: one that moves shards, stops in good order and expires keys by itself.
    const IS_NODE: bool = false;

    /// If `is_new`, it first creates its replicas, as one of the first members of every shard.
    fn start(id: NodeId, scenario: &Scenario, is_new: bool, disk: &mut Self::Disk, io: &mut Io<Self::Packet>) -> Self;
    /// Ends the process, perhaps in the middle of a write.
    fn die(self, disk: &mut Self::Disk, rng: &mut Rng);

    /// The packet that carries a message of the protocol.
    fn packet(shard: usize, message: Message) -> Self::Packet;
    fn receive(&mut self, from: NodeId, packet: Self::Packet, io: &mut Io<Self::Packet>);
    fn request(&mut self, ticket: Ticket, request: &Request, io: &mut Io<Self::Packet>);
    /// Asks that `successor` should lead.
    fn hand_over(&mut self, shard: usize, successor: NodeId, io: &mut Io<Self::Packet>);
    /// Takes up other timings.
    fn configure(&mut self, config: Config);
    /// Warns that it will be stopped. The second warning is the last.
    fn retire(&mut self, io: &mut Io<Self::Packet>);
    /// Begins a stop that takes as long as the host sees fit, as on `SIGTERM`.
    fn terminate(&mut self, _: &mut Io<Self::Packet>) {}
    /// How that stop ended, once it has.
    fn exit(&self) -> Option<Exit> {
        None
    }
    /// Returns whether it began.
    fn change(&mut self, shard: usize, change: Change, io: &mut Io<Self::Packet>) -> bool;
    /// Says where a shard should be.
    fn set_target(&mut self, _shard: usize, _: Target, _: &mut Io<Self::Packet>) {}
    /// The revision of a target that it has taken the shard to.
    fn finished_move(&self, _shard: usize) -> Option<u64> {
        None
    }
    /// Whether it has deleted its replica. [`Host::replica`] then shows that as it last was.
    fn has_deleted(&self, _shard: usize) -> bool {
        false
    }

    /// Acts on the time, and collects all that its inputs have led to.
    fn work(&mut self, io: &mut Io<Self::Packet>);
    /// Does only what keeps leaders in place, as a node does while its workers are behind.
    fn work_control(&mut self, io: &mut Io<Self::Packet>);
    /// When, by its own clock, it must next work.
    fn deadline(&self) -> Time;

    fn has_writes(&self) -> bool;
    /// The size of all that it has yet to flush.
    fn unflushed_bytes(&self) -> u64;
    /// Chooses all its writes so far for the next flush, and returns their size.
    fn begin_flush(&mut self) -> u64;
    /// Puts those writes on the disk. It does not know that until [`Host::flushed`].
    fn flush(&mut self, disk: &mut Self::Disk, io: &mut Io<Self::Packet>);
    fn flushed(&mut self, io: &mut Io<Self::Packet>);

    /// Shows a replica to the checks.
    fn replica(&self, shard: usize) -> &Replica;
    /// The committed value of every key, which no client can see on a follower. Nothing counts as expired.
    fn committed(&mut self, shard: usize) -> Vec<Option<i64>>;
}

/// What the network must know of a message.
pub(crate) trait Packet: Clone + Display {
    /// Whether it takes the connection that entries and snapshots never use.
    fn is_control(&self) -> bool;
    /// The size of the entries or keys in it.
    fn payload_bytes(&self) -> u64;
    /// Whether it is padded to the size of a probe.
    fn is_health_probe(&self) -> bool;
}

fn entry_bytes(message: &Message) -> u64 {
    if let Body::AppendEntries(append) = &message.body { append.entries.iter().map(Entry::size).sum() } else { 0 }
}

/// What a process says as it exits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Exit {
    Clean,
    MayHaveLost,
}

/// A machine's disk together with its freshness marker. The default is a new machine's.
pub(crate) trait Disk: Default {
    /// A copy of the disk. No copy holds the freshness marker.
    fn copy(&self) -> Self;
    /// Swaps the disk for an old copy or a blank one. The freshness marker stays.
    fn swap_for(&mut self, other: Self);
    /// Spoils some of the disk. Unless `must_show`, it may come to look like an older one.
    fn damage(&mut self, must_show: bool, rng: &mut Rng);
    /// Loses the freshness marker, and whatever was not flushed.
    fn lose_power(&mut self, rng: &mut Rng);
    /// Leaves it so much free space, or with `None` any amount.
    fn set_free_space(&mut self, _bytes: Option<u64>) {}
    /// Takes the space that its reserve holds, as a file system that copies on write may.
    fn take_reserve(&mut self) {}
    /// Takes the disk to another host, perhaps one that it has been on, and leaves the freshness marker behind. Returns whether
    /// the freshness marker there shows a loss, which it does only if `may_show_loss`.
    fn relocate(&mut self, _may_show_loss: bool, rng: &mut Rng) -> bool {
        self.lose_power(rng);
        false
    }
}

/// Names one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket {
    pub(crate) shard: usize,
    pub(crate) number: usize,
}

/// What a host may read and write during one call.
pub(crate) struct Io<P> {
    /// Its own clock, read after the input was. That may have been before the last call's was read.
    pub(crate) now: Time,
    /// Its wall clock, by which keys expire.
    pub(crate) now_ms: u64,
    /// With a packet, how many bytes of entries and keys have come from its sender, whole or in part.
    pub(crate) received: u64,
    pub(crate) rng: Rng,
    pub(crate) stats: Stats,
    pub(crate) packets: Vec<(NodeId, P)>,
    pub(crate) replies: Vec<(Ticket, Reply)>,
}

impl<P> Io<P> {
    /// Both clocks, as a node's shard is given them.
    pub(crate) fn clocks(&self) -> Now {
        Now { time: self.now, unix_ms: self.now_ms }
    }
}

//! What a copy needs of its host. Every call must end by itself: the host sets the time limits.

use std::time::Duration;

use anyhow::Result;
use edkv_core::backup::{Changes, PointsPlan, TrailEnd, Write};
use edkv_wire::Receipt;
use futures_util::Stream;

use crate::{Node, Survey};

/// The host's clocks.
pub trait Clock {
    /// The time since any fixed moment. It never goes back.
    fn now(&self) -> Duration;
    /// The wall clock, which only dates a copy.
    fn unix_ms(&self) -> u64;
    /// Waits for at least `time`.
    fn sleep(&self, time: Duration) -> impl Future<Output = ()>;
}

/// The cluster that is copied.
pub trait Source: Clock {
    /// One shard's stream. Once it is dropped, its replica keeps nothing for it.
    type Stream: ShardStream;

    /// Asks the nodes that the cluster has now.
    fn survey(&self) -> impl Future<Output = Survey>;
    /// The number of shards in the latest placement, if any node gives one.
    fn shard_count(&self) -> impl Future<Output = Option<u32>>;
    /// Begins the stream of `node`'s replica of `shard`, and returns the snapshot's receipt. Fails unless the replica has
    /// the slots that it had when the cluster had so many `shards`. Streams that are `shared` take one place between them,
    /// of those that the node has for clients.
    fn open(
        &self,
        node: &Node,
        shard: u32,
        shards: u32,
        shared: bool,
    ) -> impl Future<Output = Result<(Self::Stream, Receipt)>>;
    /// Has `node` take the points.
    fn take_points(&self, node: &Node, plan: PointsPlan) -> impl Future<Output = Result<Vec<Receipt>>>;
}

/// One shard, from one replica. The snapshot and the writes may be read in turns. A call that fails may have lost either.
pub trait ShardStream {
    /// The next chunk of the snapshot, or `None` after the last.
    fn next_chunk(&mut self) -> impl Future<Output = Result<Option<Vec<u8>>>>;
    /// The writes after those of the last call, or why the replica has no more.
    fn changes(&mut self) -> impl Future<Output = Result<Result<Changes, TrailEnd>>>;
    /// Has the replica keep no more writes. The snapshot can still be read.
    fn unfollow(&mut self) -> impl Future<Output = ()>;
}

/// Where one stream goes. Writes may come before the snapshot, and while it is being saved.
pub trait Sink {
    /// Saves the whole snapshot, or fails and keeps none of it.
    fn save_snapshot(&self, chunks: impl Stream<Item = Result<Vec<u8>>>) -> impl Future<Output = Result<()>>;
    /// Saves the next writes. Returns how many bytes the writes so far take.
    fn save_writes(&self, writes: Vec<Write>) -> impl Future<Output = Result<u64>>;
}

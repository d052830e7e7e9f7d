//! Every number that tunes how a node behaves under load, each with its reason.

use std::time::Duration;

/// For how long writes should queue in busy nodes while a flood lasts. It is a quarter of a sync's budget. With less, a
/// node's threads run dry between round trips, and carry less.
pub const TARGET_QUEUE: Duration = Duration::from_millis(4);

/// A queue that ends within this time is a hiccup, which the window absorbs. It is also the delay that is put down to
/// the network's jitter, and the span over which connections' rates are compared.
pub const INTERVAL: Duration = Duration::from_millis(100);

/// For how long flow control may hold the requests that arrived together, from a client that has asked for no holding.
/// It is then refused, so that one slow shard delays the connection's other shards no further. Our clients take 50 ms
/// of silence for a fault.
pub const LONGEST_THROTTLE: Duration = Duration::from_millis(40);

/// The bytes that are worth a packet. Fewer wait for the next heartbeat, and no limit falls below this.
pub const PACKET_BYTES: u64 = 4 << 10;

/// What is added to a limit in each round trip. So leaders that share a bottleneck converge on equal parts.
pub const FAIR_STEP_BYTES: u64 = 256;

/// The time of a flush up to this size is the disk's latency, which no flow control could shorten. The time for any
/// further bytes is a queue. It is 100 ms of the load that a node is sized for.
pub const FLUSH_BYTES: u64 = 4 << 20;

/// Writes that nobody waits for are sent at multiples of this, so that all shards share a packet and a flush.
pub const BATCH_INTERVAL: Duration = Duration::from_millis(10);

/// The least time between two rounds that somebody waits for. A lone sync waits for none, and a burst shares them.
pub const SYNC_INTERVAL: Duration = Duration::from_micros(250);

/// The most snapshots that one replication thread sends at once.
pub const MAX_TRANSFERS: usize = 2;

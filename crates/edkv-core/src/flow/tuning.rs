//! Every number that tunes how a node behaves under load, each with its reason.

use std::ops::Range;
use std::time::Duration;

/// How long writes should queue in busy nodes during a flood. This is about a quarter of a sync's budget. With a
/// shorter queue, threads go idle between round trips and throughput falls.
pub const TARGET_QUEUE: Duration = Duration::from_millis(4);

/// A queue that ends within this time is a hiccup, which the window absorbs. Network delays up to this long count as
/// jitter. Connections' write rates are also averaged over this time.
pub const INTERVAL: Duration = Duration::from_millis(100);

/// How long flow control may hold a pipeline's requests if the client has asked for no holding. The write is then
/// refused, so that one slow shard does not delay the connection's other shards any longer. Our clients treat 50 ms of
/// silence as a fault.
pub const LONGEST_THROTTLE: Duration = Duration::from_millis(40);

/// The fewest bytes that justify a packet. Fewer bytes wait for the next heartbeat. No limit falls below this.
pub const PACKET_BYTES: u64 = 4 << 10;

/// A paced connection's listener confirms once it has read so many bytes. Twice this is always allowed on the way, which
/// a link of 1 MB a second carries to four followers in a third of a lease.
pub const PIECE_BYTES: u64 = 8 << 10;

/// The bytes added to a limit in each round trip. The addition makes leaders that share a link converge on equal
/// shares.
pub const FAIR_STEP_BYTES: u64 = 256;

/// [`FAIR_STEP_BYTES`] for a follower that writers wait for. Shares converge in proportion to their steps, so that
/// follower's backlog is not crowded out by other traffic, such as the writes that its own node takes as a leader.
pub const AWAITED_STEP_BYTES: u64 = 8 * FAIR_STEP_BYTES;

/// [`FAIR_STEP_BYTES`] for a shard's home that is catching up. Homes go first, because each shard that goes home takes
/// all its traffic off its present leader's link.
pub const HOME_STEP_BYTES: u64 = 16 * FAIR_STEP_BYTES;

/// For so many leases after its return, a follower is promised no share of a full link. Then it may gain whatever the
/// queue is, since that queue may be another's.
pub const LEASES_OF_YIELDING: u32 = 50;

/// Followers that yield keep their round trips near 50 ms. A much longer one has another cause than their bytes.
pub const LONGEST_TRIP_OF_YIELDING: Duration = Duration::from_millis(75);

/// What a shard may always have in flight to a voter without which it cannot commit. That is half a second of a busy shard's
/// writes, so most such voters catch up in one round trip. No queue lowers it: other shards' limits fall, on every leader.
pub const NEEDED_BYTES: u64 = 256 << 10;

/// The time that a flush of up to this size takes is the disk's latency, which flow control cannot shorten. The time
/// for further bytes counts as a queue. The size is 100 ms of the load that a node is sized for.
pub const FLUSH_BYTES: u64 = 4 << 20;

/// Writes that no client waits for are sent at multiples of this time, so that all shards share a packet and a flush.
pub const BATCH_INTERVAL: Duration = Duration::from_millis(10);

/// A thread aims at one round of a shard in this time. Its rounds then take about a tenth of a core over three
/// nodes, and a third of 64 shards can each have one in every batch.
pub const ROUND_EVERY: Duration = Duration::from_micros(400);

/// A shard with so many unsent bytes does not wait for its turn. Its puts cost several times as much as their round.
pub const WORTH_A_ROUND_BYTES: u64 = 32 << 10;

/// A shard with so many unsent bytes does not wait for [`BATCH_INTERVAL`]. A larger batch would be no cheaper.
pub const FULL_BATCH_BYTES: u64 = 256 << 10;

/// A shard may have in flight what it commits in this time: a sync's budget, and a batch interval.
pub const IN_FLIGHT_FOR: Duration = Duration::from_millis(30);

/// The batch interval of a shard whose feed is being read. A change then reaches its consumer at most this much later
/// than a sync would have returned. The value divides [`BATCH_INTERVAL`], so that both kinds of shard share rounds.
pub const FOLLOWED_INTERVAL: Duration = Duration::from_millis(5);

/// Work that comes more often than this could as well be done in batches. So this is the least time between two rounds
/// that somebody waits for, and a connection that is served more often is no reason for another loop.
pub const SHORTEST_BATCH: Duration = Duration::from_micros(250);

/// The longest [beat](super::Beat). A sync waits for up to one on the leader, and one on the followers. It divides
/// [`BATCH_INTERVAL`].
pub const LONGEST_BEAT: Duration = Duration::from_millis(2);

/// Records that nobody waits for are gathered for so many beats, or (below) to this size, before they go to the log.
pub const UNAWAITED_BEATS: u32 = 3;
/// See [`UNAWAITED_BEATS`]. With the round that passes this size, they are still one write.
pub const UNAWAITED_BYTES: usize = 1 << 20;

/// Whoever has waited for a flush is expected to wait again within this time. Only rarer syncs find a flush put off.
pub const AWAITED_AGAIN_WITHIN: Duration = Duration::from_secs(2);

/// A node has its longest beat once requests that wait for no round take this much of a core.
pub const BEAT_ABOVE: f32 = 0.16;

/// The shorter and the longer beat each begin once replication takes more cores than the end of its range. They last until
/// it takes fewer than the start, since a beat can halve that cost.
pub const BEAT_FOR_ROUNDS: [Range<f32>; 2] = [0.12..0.33, 0.2..0.5];

/// How long one class of connections, or one replication task, runs between two polls of a loop's sockets. A quiet
/// connection waits for a few such turns at most, and the poll adds about a hundredth to each.
pub const TURN: Duration = Duration::from_micros(100);

/// The most snapshots that one replication thread sends at once to one peer's voters. As many may go to its learners.
pub const MAX_TRANSFERS: usize = 2;

/// The most shards of one replication thread that send old entries to one peer at once. Each takes at least a round trip,
/// so a thread brings back several hundred shards a second.
pub const MAX_CATCHING_UP: usize = 8;

/// A shard with a permit may have the bytes in flight of at most so many shards that wait.
pub const MOST_SHARES: usize = 16;

/// A shard that has sent old entries for so many leases lets the others go first. Its follower may never gain.
pub const LEASES_OF_A_PERMIT: u32 = 5;

/// Homes' snapshots pass those that have waited for a permit for up to this much longer.
pub const HEAD_START: Duration = Duration::from_secs(10);

/// A thread hands one shard at a time to a home, and one more for every so many that wait. A dozen shards then take as many
/// handovers' time, and a thousand only seven times as long.
pub const WAITING_FOR_A_HANDOVER: usize = 16;

/// A shard with more old entries than this to send moves to a spare thread, and so is applied by the follower's spare thread.
pub const FAR_BEHIND_BYTES: u64 = 1 << 20;

/// The bytes of one step of catching up. Encoding them takes about a [`TURN`], and so does loading them.
pub const STEP_BYTES: u64 = 64 << 10;

/// The time from one step to the next on a thread with no backlog: 330 MB a second, and about half of the thread.
pub const STEP_PAUSE: Duration = Duration::from_micros(200);

/// The same on a thread with a long backlog. A follower must still gain, since its shards lack a copy.
pub const LONGEST_STEP_PAUSE: Duration = Duration::from_millis(1);

/// How busy the threads in use may be, on average, before another joins them. Requests queue beyond this.
pub const TARGET_UTILIZATION: f32 = 0.75;

/// The least share of a core that one more thread adds to the same work, by smaller batches and colder caches.
pub const COST_OF_A_THREAD: f32 = 0.12;

/// A loop that is awake for more than this share of its time has a queue. The rest goes to polling its sockets.
pub const SLEEPLESS: f32 = 0.9;

/// Clients join a loop only as a last resort once replication takes the start of this range of its time. From the end on
/// they never do: the log needs most of what is left of that core.
pub const REPLICATING: Range<f32> = 0.2..0.6;

/// The log gets a core to itself once it takes the end of this range of one, and until it takes less than the start. It is
/// the one stage that no second thread can share, so a wait for its core lowers what the whole node can carry.
pub const HEAVY_LOG: Range<f32> = 0.3..0.45;

/// A thread is kept for at most this long without being needed. Bursts of load often recur, and a connection or a shard
/// that changes threads may lose a round trip.
pub const SCALE_DOWN_AFTER: Duration = Duration::from_secs(2);

/// A pool that has had to take back a thread within [`SCALE_DOWN_AFTER`] needs more room to give one up, for this long.
/// Each such mistake lets requests queue for milliseconds, and a load that is near a limit would repeat it all the time.
pub const WARY_FOR: Duration = Duration::from_secs(60);

/// A loop should spend at most this share of its time on running commands, which no batching makes cheaper.
pub const MOST_RUNNING: f32 = 0.5;

/// One poll of a connection counts as work for this long at most. One that took longer was probably kept off its core.
pub const LONGEST_POLL: Duration = Duration::from_millis(1);

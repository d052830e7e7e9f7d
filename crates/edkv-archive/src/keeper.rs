//! One node's part in the archive: it reads the streams of the shards that it keeps, and says what it has stored.

use std::collections::BTreeMap;
use std::time::Duration;

use ed_raft::Time;
use edkv_cluster::Placement;
use edkv_core::backup::{Trail, has_placed_slots};
use edkv_core::rebalance::Host;
use edkv_core::replica::Shard;
use edkv_store::Snapshot;
use edkv_wire::Receipt;
use serde::{Deserialize, Serialize};

use crate::format::{Chain, Name, Piece, Volume, append_write};
use crate::outbox::{Outbox, Upload};

/// The least and the most that a keeper holds for a slow bucket. In between, it is one part in so many of the node's room.
const BACKLOG_BYTES: (u64, u64) = (4 << 20, 256 << 20);
const BACKLOG_DIVISOR: u64 = 32;
/// An object is closed once it has this size before compression, or an eighth of the backlog's limit.
const OBJECT_BYTES: usize = 4 << 20;
/// Snapshots are read only while fewer objects wait, so that a moment never waits long behind them.
const BACKLOG_FOR_SNAPSHOTS: usize = 4;
/// A snapshot keeps old values alive, so it is given up if the bucket has had no room for it for this long.
const SNAPSHOT_PATIENCE: Duration = Duration::from_secs(10);
/// A volume is good for `archive.keep`, or this long at most. That is how much longer its objects may stay.
const LONGEST_LIFE: Duration = Duration::from_secs(12 * 3600);
/// These bound what a restore reads: a volume ends early once its writes are so many times the size of its snapshots, and
/// have the least size.
const WRITES_FOR_EACH_KEY: u64 = 4;
const LEAST_WRITTEN_BYTES: u64 = 64 << 20;
/// How long an answer waits for the replicas to reach the points, and then for the bucket.
const REACH_PATIENCE: Duration = Duration::from_secs(2);
const STORE_PATIENCE: Duration = Duration::from_secs(10);

/// A request of the meta group's leader. Any may be lost or late.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ask {
    /// The leader's time, by which moments are dated. Volumes go by it, so that a keeper's wrong clock stops no moment.
    pub unix_ms: u64,
    /// What the leader wants.
    pub wish: Wish,
}

/// What an [`Ask`] is for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wish {
    /// Asks for the node's standing at these points.
    Reach(Vec<Receipt>),
    /// Has the node keep exactly these shards. The reply is empty.
    Keep(Vec<u32>),
}

impl Ask {
    /// The reply comes within this time.
    pub const PATIENCE: Duration = REACH_PATIENCE.saturating_add(STORE_PATIENCE);
}

/// A node's standing for each shard whose replica has reached its point.
pub type Reply = Vec<(u32, Standing)>;

/// What a node can do for one shard at one point.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// It could keep the shard.
    Able,
    /// It keeps the shard, but has not stored it up to the point.
    Busy,
    /// The bucket has all of this chain, which ends at the point.
    Stored(Chain),
}

/// A node's streams and unstored objects, for one archive.
pub struct Keeper {
    /// The shards to keep. One without a stream waits for its snapshot to begin.
    shards: BTreeMap<u32, Option<Stream>>,
    reading: Option<Reading>,
    outbox: Outbox,
    /// The size of what belongs in the open object, be it in the outbox or still with the streams.
    open_bytes: usize,
    backlog_limit: usize,
    written: Written,
    /// The last Unix millisecond that a leader has told, and when.
    told: (u64, Time),
    /// The objects before this number may have been dropped unstored.
    first_sound: u64,
}

/// What the present volume has so far.
#[derive(Default)]
struct Written {
    keys: u64,
    writes: u64,
}

struct Stream {
    trail: Trail,
    history: u64,
    /// Every write up to this entry has been read.
    through: u64,
    /// The last of those writes, or else where the trail began.
    last_write: u64,
    /// The writes that are in no piece yet, and the entry that they follow.
    writes: Vec<u8>,
    writes_after: u64,
    /// The chains whose snapshots have been read, oldest first. There are two until a point has passed the later.
    chains: Vec<Chain>,
    /// The volume in which the snapshot of the latest of those began.
    begun_in: Option<Volume>,
}

/// The one snapshot that is being read.
struct Reading {
    keys: Snapshot,
    chain: Chain,
    begun_in: Volume,
    read_at: Time,
}

/// A reply in the making.
pub struct Answering {
    points: Vec<Receipt>,
    /// Those that the replicas have not been seen to reach.
    ahead: Vec<Receipt>,
    /// Once the points have been reached: the reply, which holds as soon as the objects before this number are stored.
    reply: Option<(Reply, u64)>,
    first_sound: u64,
    until: Time,
}

impl Keeper {
    /// A keeper of no shard.
    pub fn new(host: &impl Host) -> Self {
        Self::beginning_at(host, (host.now().unix_ms, host.now().time), 0, BTreeMap::new())
    }

    fn beginning_at(host: &impl Host, told: (u64, Time), number: u64, shards: BTreeMap<u32, Option<Stream>>) -> Self {
        let placement = host.placement();
        Self {
            shards,
            reading: None,
            outbox: Outbox::new(placement.first_id(), Name { number, volume: new_volume(host, &placement, told.0) }),
            open_bytes: 0,
            backlog_limit: (host.capacity() / BACKLOG_DIVISOR).clamp(BACKLOG_BYTES.0, BACKLOG_BYTES.1) as usize,
            written: Written::default(),
            told,
            first_sound: number,
        }
    }

    /// Reads some more of the streams. Returns whether to call again at once, and otherwise wants a call every 50 ms or so.
    pub fn poll(&mut self, host: &impl Host) -> bool {
        let placement = host.placement();
        let mut has_more = false;
        for shard in Vec::from_iter(self.shards.keys().copied()) {
            has_more |= self.read_writes(shard);
            // The largest effect alone may exceed the limit.
            if let (BACKLOG_FOR_SNAPSHOTS.., bytes) = self.outbox.backlog()
                && bytes > self.backlog_limit
            {
                self.begin_again(host);
            }
        }
        self.review_volume(host, &placement);
        self.read_snapshots(host, &placement) || has_more
    }

    /// Drops the streams and the objects that the bucket lacks.
    fn begin_again(&mut self, host: &impl Host) {
        let shards = self.shards.keys().map(|&shard| (shard, None)).collect();
        *self = Self::beginning_at(host, self.told, self.outbox.open().number + 1, shards);
    }

    /// A number that rises whenever the keeper begins again. Uploads with lower numbers are then of no use.
    pub fn first_sound(&self) -> u64 {
        self.first_sound
    }

    /// The next object to store, if there is one.
    pub fn next_upload(&mut self) -> Option<Upload> {
        self.outbox.next_upload()
    }

    /// Whether the bucket lacks any object.
    pub fn has_uploads(&self) -> bool {
        self.outbox.backlog().0 > 0
    }

    /// Takes the outcome of an upload. One that has failed is handed out again.
    pub fn report(&mut self, number: u64, is_stored: bool) {
        self.outbox.report(number, is_stored);
    }

    /// Returns whether more writes are waiting.
    fn read_writes(&mut self, shard: u32) -> bool {
        let Some(Some(stream)) = self.shards.get_mut(&shard) else { return false };
        let Ok(changes) = stream.trail.read() else {
            self.end_stream(shard);
            return false;
        };
        let before = stream.writes.len();
        for write in &changes.writes {
            append_write(&mut stream.writes, write.index - stream.last_write, &write.effect);
            stream.last_write = write.index;
        }
        stream.through = changes.through;
        let bytes = stream.writes.len() - before;
        self.written.writes += bytes as u64;
        self.note_open_bytes(bytes);
        changes.has_more
    }

    fn end_stream(&mut self, shard: u32) {
        self.shards.entry(shard).and_modify(|stream| *stream = None);
        self.reading.take_if(|it| it.chain.as_of.shard == shard);
    }

    fn note_open_bytes(&mut self, bytes: usize) {
        self.open_bytes += bytes;
        if self.open_bytes >= self.object_bytes() {
            self.close_object();
        }
    }

    fn object_bytes(&self) -> usize {
        OBJECT_BYTES.min(self.backlog_limit / 8)
    }

    /// Closes the open object, with all the writes that have been read.
    fn close_object(&mut self) {
        let name = self.outbox.open();
        for (&shard, stream) in &mut self.shards {
            let Some(stream) = stream.as_mut().filter(|it| !it.writes.is_empty()) else { continue };
            let after = std::mem::replace(&mut stream.writes_after, stream.last_write);
            self.outbox.add(Piece::Writes { shard, after, writes: std::mem::take(&mut stream.writes).into() });
            let unfinished = self.reading.iter_mut().map(|it| &mut it.chain).filter(|it| it.as_of.shard == shard);
            stream.chains.iter_mut().chain(unfinished).for_each(|chain| chain.extend_to(name));
        }
        self.outbox.close();
        self.open_bytes = 0;
    }

    /// Turns to a new volume, if that is due. Every shard then gets a new snapshot.
    fn review_volume(&mut self, host: &impl Host, placement: &Placement) {
        let (volume, life) = (self.outbox.open().volume, life_ms(placement));
        let unix_ms = self.told.0.saturating_add((host.now().time - self.told.1).as_millis() as u64);
        let left = volume.good_until.saturating_sub(unix_ms);
        let is_long = self.written.writes > LEAST_WRITTEN_BYTES.max(WRITES_FOR_EACH_KEY * self.written.keys);
        let is_renewed = || self.shards.values().flatten().all(|it| it.begun_in == Some(volume));
        // Much more is left if `archive.keep` has been lowered, or the clock has gone back.
        if left < life / 2 || left > 2 * life || (is_long && is_renewed()) {
            self.close_object();
            self.outbox.turn_to(new_volume(host, placement, unix_ms));
            self.written = Written::default();
        }
    }

    /// Reads an object's worth of the snapshots that are due. Returns whether there may be more to read at once.
    fn read_snapshots(&mut self, host: &impl Host, placement: &Placement) -> bool {
        let (now, open) = (host.now().time, self.outbox.open());
        if let Some(Reading { chain, read_at, .. }) = &self.reading {
            let shard = chain.as_of.shard;
            if now - *read_at > SNAPSHOT_PATIENCE || host.with_shard(shard, |it| it.can_afford_snapshot()) != Some(true)
            {
                self.reading = None;
                self.shards.entry(shard).and_modify(|it| drop(it.take_if(|stream| stream.chains.is_empty())));
            }
        }
        // Shards with no chain go first, and then the oldest snapshots. The list is taken from its end.
        let age = |(&shard, stream): (_, &Option<Stream>)| (stream.as_ref().and_then(|it| it.begun_in), shard);
        let is_due = |&(begun_in, shard): &_| {
            begun_in != Some(open.volume) && self.reading.as_ref().is_none_or(|it| it.chain.as_of.shard != shard)
        };
        let mut due = Vec::from_iter(self.shards.iter().map(age).filter(is_due));
        due.sort_unstable_by(|a, b| b.cmp(a));
        while self.outbox.open() == open {
            if self.outbox.backlog().0 >= BACKLOG_FOR_SNAPSHOTS {
                return false;
            } else if self.reading.is_some() {
                self.read_chunk(now);
            } else if let Some((_, shard)) = due.pop() {
                self.begin_snapshot(host, placement, shard);
            } else {
                return false;
            }
        }
        true
    }

    fn begin_snapshot(&mut self, host: &impl Host, placement: &Placement, shard: u32) {
        let (Some(stream), begun_in) = (self.shards.get_mut(&shard), self.outbox.open().volume) else { return };
        let export = |replica: &mut Shard| {
            let is_placed = has_placed_slots(replica, placement) || mutant::on("archive-half-a-shard");
            // A copy is at no point of its own log.
            if !is_placed || !replica.can_afford_snapshot() || replica.store().progress().is_some() {
                return None;
            }
            match stream {
                Some(_) => replica.export().map(|export| (export, None)),
                None => replica.export_with_trail().map(|(export, trail)| (export, Some(trail))),
            }
        };
        let Some((export, trail)) = host.with_shard(shard, export).flatten() else { return };
        let (as_of, slots) = (export.as_of, placement.slots.slots_of(shard));
        if let Some(trail) = trail {
            let (history, through, (writes, chains, begun_in)) = (as_of.history, as_of.index, Default::default());
            let (last_write, writes_after) = (through, through);
            *stream = Some(Stream { trail, history, through, last_write, writes, writes_after, chains, begun_in });
        }
        let chain = Chain { id: host.entropy(), as_of, slots, chunks: 0, through: as_of.index, spans: Vec::new() };
        self.reading = Some(Reading { keys: export.keys, chain, begun_in, read_at: host.now().time });
    }

    fn read_chunk(&mut self, now: Time) {
        let (Some(mut reading), mut chunk) = (self.reading.take(), Vec::new()) else { return };
        if !reading.keys.next_chunk(&mut chunk) {
            if let Some(Some(stream)) = self.shards.get_mut(&reading.chain.as_of.shard) {
                stream.chains.drain(..stream.chains.len().saturating_sub(1));
                stream.chains.push(reading.chain);
                stream.begun_in = Some(reading.begun_in);
            }
            return;
        }
        let bytes = chunk.len();
        reading.chain.extend_to(self.outbox.open());
        (reading.chain.chunks, reading.read_at) = (reading.chain.chunks + 1, now);
        self.outbox.add(Piece::Keys { chain: reading.chain.id, chunk: chunk.into() });
        self.reading = Some(reading);
        self.written.keys += bytes as u64;
        self.note_open_bytes(bytes);
    }

    /// Does what `ask` asks. [`Self::answer`] has the reply.
    pub fn take(&mut self, host: &impl Host, ask: Ask) -> Answering {
        self.told = (ask.unix_ms, host.now().time);
        let (points, reply) = match ask.wish {
            Wish::Reach(points) => (points, None),
            Wish::Keep(shards) => {
                let mut kept = std::mem::take(&mut self.shards);
                self.shards = shards.into_iter().map(|shard| (shard, kept.remove(&shard).flatten())).collect();
                self.reading.take_if(|it| !self.shards.contains_key(&it.chain.as_of.shard));
                (Vec::new(), Some((Vec::new(), 0)))
            }
        };
        let (first_sound, until) = (self.first_sound, host.now().time + REACH_PATIENCE);
        Answering { ahead: points.clone(), points, reply, first_sound, until }
    }

    /// The reply, or `None` if the host should ask again after the next poll or report.
    pub fn answer(&mut self, host: &impl Host, answering: &mut Answering) -> Option<Reply> {
        let now = host.now().time;
        if answering.reply.is_none() {
            answering.ahead.retain(|&point| !self.has_reached(host, point));
            if !answering.ahead.is_empty() && now < answering.until {
                return None;
            }
            answering.ahead.sort_unstable_by_key(|it| it.shard);
            let is_reached = |it: &&Receipt| answering.ahead.binary_search_by_key(&it.shard, |it| it.shard).is_err();
            self.close_object();
            let reply =
                answering.points.iter().filter(is_reached).map(|&it| (it.shard, self.standing_at(it))).collect();
            answering.reply = Some((reply, self.outbox.open().number));
            (answering.first_sound, answering.until) = (self.first_sound, now + STORE_PATIENCE);
        }
        let (reply, number) = answering.reply.as_mut()?;
        let is_sound = answering.first_sound == self.first_sound;
        let is_stored = is_sound && self.outbox.has_stored_all_before(*number);
        if !is_stored {
            let chains = reply.iter_mut().filter(|(_, standing)| matches!(standing, Standing::Stored(_)));
            let mut chains = chains.peekable();
            if is_sound && now < answering.until && chains.peek().is_some() {
                return None;
            }
            chains.for_each(|(_, standing)| *standing = Standing::Busy);
        }
        Some(std::mem::take(reply))
    }

    fn has_reached(&self, host: &impl Host, point: Receipt) -> bool {
        match self.shards.get(&point.shard).and_then(Option::as_ref).filter(|it| it.history == point.history) {
            Some(stream) => stream.through >= point.index,
            None => (host.with_shard(point.shard, |replica| replica.committed()).flatten())
                .is_some_and(|it| it.history == point.history && it.index >= point.index),
        }
    }

    /// The open object must be empty.
    fn standing_at(&mut self, point: Receipt) -> Standing {
        let Some(stream) = self.shards.get_mut(&point.shard) else { return Standing::Able };
        let Some(stream) = stream.as_mut().filter(|it| it.through >= point.index) else { return Standing::Busy };
        if stream.history != point.history {
            self.end_stream(point.shard);
            return Standing::Busy;
        }
        let is_earlier = |it: &Chain| it.as_of.index <= point.index || mutant::on("offer-a-later-snapshot");
        let Some(place) = stream.chains.iter().rposition(is_earlier) else { return Standing::Busy };
        stream.chains.drain(..place);
        let chain = &stream.chains[0];
        let end = if mutant::on("offer-writes-past-the-point") { u64::MAX } else { point.index };
        Standing::Stored(Chain { through: stream.last_write.min(end).max(chain.as_of.index), ..chain.clone() })
    }
}

fn life_ms(placement: &Placement) -> u64 {
    placement.settings.archive.keep.map_or(LONGEST_LIFE, |keep| keep.min(LONGEST_LIFE)).as_millis() as u64
}

fn new_volume(host: &impl Host, placement: &Placement, unix_ms: u64) -> Volume {
    Volume { good_until: unix_ms.saturating_add(life_ms(placement)), id: host.entropy() }
}

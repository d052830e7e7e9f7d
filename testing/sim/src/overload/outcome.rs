//! What a run measures.

use std::fmt;
use std::time::Duration;

use ed_raft::{CommittedMeta, Fate, Receipt, Term, Time};

use super::clients::{Call, Kind};

/// The measurements of a scenario, from the end of its warm-up.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Outcome {
    /// How many times a put was refused. The client retries for up to a second.
    pub refused: u64,
    /// How many times flow control blocked a connection.
    pub throttled: u64,
    /// How many terms had a leader elected, including leader transfers.
    pub elections: u64,
    /// How many acknowledged puts were lost.
    pub lost: usize,
    /// In how many shards a sync from the first put would fail.
    pub cut_shards: usize,
    /// How many nodes stopped, and knew that their puts had survived.
    pub clean_stops: usize,
    /// How many packets the nodes sent each other.
    pub peer_packets: u64,
    /// The longest that a packet can have waited in one machine's queue.
    pub longest_queue: Duration,
    /// How long after a zone's return the last replica caught up, or `None` if a replica was still behind at the end.
    pub catch_up: Option<Duration>,
    /// How many snapshots were sent to their end.
    pub snapshots: u64,
    /// How many shards were led by their home node at the end.
    pub at_home: usize,
    /// In how many samples every replica was ready, and how many samples there were.
    pub(super) ready: (u64, u64),
    /// The sorted latencies of the quiet client's puts, and of all syncs.
    pub(super) latencies: [Vec<Duration>; 2],
    /// The sampled uncommitted tails: the sum of their entries, the sum of their ages, and the number of samples.
    pub(super) tails: (u64, Duration, u32),
    pub(super) shards: Vec<ShardOutcome>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct ShardOutcome {
    offered: u64,
    carried: u64,
    /// When the first put since the last successful put was made.
    waiting_since: Option<Time>,
    longest_outage: Duration,
    pub(super) term: Term,
    pub(super) receipts: Vec<Receipt>,
}

impl ShardOutcome {
    pub(super) fn end_outage(&mut self, now: Time) {
        self.longest_outage = self.longest_outage.max(now - self.waiting_since.take().unwrap_or(now));
    }
}

impl Outcome {
    /// Discards all measurements so far.
    pub(super) fn restart(&mut self) {
        let shards = self.shards.iter().map(|it| ShardOutcome { term: it.term, ..Default::default() }).collect();
        *self = Self { shards, ..Self::default() };
    }

    pub(super) fn note_made(&mut self, call: Call) {
        if call.kind == Kind::Put {
            let shard = &mut self.shards[call.shard as usize];
            shard.offered += 1;
            shard.waiting_since.get_or_insert(call.made_at);
        }
    }

    pub(super) fn note_reply(&mut self, call: Call, has_succeeded: bool, now: Time, is_quiet: bool) {
        if has_succeeded {
            self.note_latency(call, now, is_quiet);
        }
        if call.kind == Kind::Put && has_succeeded {
            self.shards[call.shard as usize].carried += 1;
            self.shards[call.shard as usize].end_outage(now);
        }
        self.refused += u64::from(call.kind == Kind::Put && !has_succeeded);
    }

    /// Records the latency of a call that has succeeded or been abandoned.
    pub(super) fn note_latency(&mut self, call: Call, now: Time, is_quiet: bool) {
        self.latencies[usize::from(call.kind == Kind::Sync)].extend(is_quiet.then_some(now - call.made_at));
    }

    pub(super) fn note_leading(&mut self, shard: u32, term: Option<Term>) {
        if let Some(term) = term.filter(|&term| term > self.shards[shard as usize].term) {
            self.shards[shard as usize].term = term;
            self.elections += 1;
        }
    }

    /// Counts what a shard has lost, by its `latest` committed state.
    pub(super) fn count_losses(&mut self, shard: u32, latest: &CommittedMeta) {
        let receipts = std::mem::take(&mut self.shards[shard as usize].receipts);
        self.lost += receipts.iter().filter(|&&it| matches!(latest.fate(it), Fate::Lost(_))).count();
        let first = receipts.first().filter(|&&it| latest.fate(it) != Fate::Open);
        self.cut_shards += usize::from(first.is_some_and(|&it| latest.sync(Some(it)).is_err()));
    }

    /// How many puts were made.
    pub fn offered(&self) -> u64 {
        self.shards.iter().map(|shard| shard.offered).sum()
    }

    /// How many puts succeeded.
    pub fn carried(&self) -> u64 {
        self.shards.iter().map(|shard| shard.carried).sum()
    }

    /// The longest time that any shard had a put waiting and acknowledged none.
    pub fn longest_outage(&self) -> Duration {
        self.outages().max().unwrap_or_default()
    }

    /// The same for each shard, in the order of their numbers.
    pub fn outages(&self) -> impl Iterator<Item = Duration> {
        self.shards.iter().map(|shard| shard.longest_outage)
    }

    /// The lowest throughput of any shard, as a percentage of an equal share, or of the shard's own puts if those were
    /// fewer.
    pub fn least_share(&self) -> u64 {
        let equal_part = self.carried() / self.shards.len() as u64;
        self.shards.iter().map(|it| 100 * it.carried / equal_part.min(it.offered).max(1)).min().unwrap_or(0)
    }

    /// The part of the time for which every replica was ready, as `edkv status` would find it.
    pub fn ready_percent(&self) -> u64 {
        100 * self.ready.0 / self.ready.1.max(1)
    }

    /// A percentile of the latency of the quiet client's puts.
    pub fn put_latency(&self, percent: usize) -> Duration {
        percentile(&self.latencies[0], percent)
    }

    /// A percentile of the latency of syncs.
    pub fn sync_latency(&self, percent: usize) -> Duration {
        percentile(&self.latencies[1], percent)
    }

    /// The packets between nodes, for each put that succeeded.
    pub fn packets_per_put(&self) -> f64 {
        self.peer_packets as f64 / self.carried() as f64
    }

    /// What a leader's failure at a random moment could erase: the mean size and age of a shard's uncommitted tail.
    pub fn typical_tail(&self) -> (f64, Duration) {
        let (entries, age, samples) = self.tails;
        (entries as f64 / f64::from(samples), age / samples.max(1))
    }
}

fn percentile(sorted: &[Duration], percent: usize) -> Duration {
    sorted.get(sorted.len().saturating_sub(1) * percent / 100).copied().unwrap_or_default()
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self { refused, throttled, elections, .. }, (entries, age)) = (self, self.typical_tail());
        let long = self.shards.iter().filter(|shard| shard.longest_outage > Duration::from_secs(1)).count();
        let catch_up = self.catch_up.map_or("unfinished".into(), |time| format!("{time:.1?}"));
        writeln!(
            f,
            "puts       {} of {} carried, {refused} refused, {throttled} throttled",
            self.carried(),
            self.offered()
        )?;
        writeln!(
            f,
            "shards     longest outage {:.2?}, {long} over 1 s, least share {}%, {} at home",
            self.longest_outage(),
            self.least_share(),
            self.at_home
        )?;
        let (put, median, sync) = (self.put_latency(99), self.sync_latency(50), self.sync_latency(99));
        writeln!(f, "quiet      put p99 {put:.1?}, sync p50 {median:.1?}, p99 {sync:.1?}")?;
        let (snapshots, ready) = (self.snapshots, self.ready_percent());
        writeln!(
            f,
            "replicas   {elections} elections, catch-up {catch_up}, {snapshots} snapshots, all ready {ready}%"
        )?;
        writeln!(f, "losses     {} puts, {} shards cut", self.lost, self.cut_shards)?;
        writeln!(f, "network    longest queue {:.1?}", self.longest_queue)?;
        writeln!(
            f,
            "batching   {:.3} packets a put, typical tail {entries:.1} puts and {age:.1?}",
            self.packets_per_put()
        )
    }
}

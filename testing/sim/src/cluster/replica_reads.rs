//! Runs in which clients read on every node's `replica` address, while writers change the keys.
//!
//! A writer raises a counter at each tick, and gives it a short life again. Each write's value is new and higher, so a
//! value names its write. The reads are judged at the end, when every write has a fate.

use std::collections::BTreeMap;
use std::time::Duration;

use ed_raft::{Fate, HistoryId, Index, Term, Time};
use edkv_core::rebalance::Host;
use edkv_wire::Receipt;

use super::durable_keys::value_in;
use super::faults::Fault;
use super::sessions::Connection;
use super::{Cluster, FAULT_TICKS, MachineId};
use crate::rng::RngExt;
use crate::{Count, Rule};

/// The first never expires. The second lives for [`LIFE`] after each write.
const KEYS: [&str; 2] = ["lasting", "brief"];
const LIFE: Duration = Duration::from_millis(250);
const READS: [&[&str]; 3] =
    [&["GET #"], &["MULTI", "GET #", "ED.MARK #", "EXEC"], &["EVAL_RO return(redis.call('get','#')) 1 #"]];

#[derive(Clone, Copy)]
struct Write {
    at: Time,
    receipt: Receipt,
}

#[derive(Clone, Copy, Debug)]
struct Read {
    key: usize,
    machine: MachineId,
    sent: Time,
    /// The value of the write whose receipt the reader has passed, or 0.
    after: usize,
    /// Without `READONLY`, the read may miss no write.
    is_readonly: bool,
}

#[derive(Default)]
struct Reader {
    /// With the [start](super::process::Node::started_at) of its process.
    connection: Option<(Time, Connection)>,
    /// With the number of replies to come.
    awaited: Option<(Read, usize)>,
}

#[derive(Default)]
struct Record {
    /// For each key. The write of value `n` is at `n - 1`.
    writes: [Vec<Write>; 2],
    /// Each with the time of its reply, and the value or 0.
    reads: Vec<(Read, Time, usize)>,
}

impl Cluster {
    pub(super) fn play_replica_reads(&mut self) {
        let (replicas, shards) = (self.rng.pick(&[3, 3, 5]), self.rng.u32(1..=3));
        self.lay_out(replicas, shards, 2);
        self.file.move_rate = edkv_cluster::ClusterFile::usual_move_rate();
        self.file.replica_max_age = Duration::from_millis(self.rng.pick(&[150, 500, 500, 2_000]));
        self.faults = vec![(Fault::Crash, 4), (Fault::Pause, 3), (Fault::Partition, 6), (Fault::Reboot, 1)];
        let (mut readers, mut record) = (BTreeMap::new(), Record::default());
        let (faults_in_a_thousand, mut is_writing) = (self.rng.pick(&[2, 8, 20]), true);
        for _ in 0..FAULT_TICKS {
            if let Some(placement) = self.placement() {
                self.move_now_and_then(&placement);
                if self.rng.u32(..1_000) < faults_in_a_thousand {
                    self.inject_fault();
                }
                is_writing ^= self.rng.u32(..300) == 0;
                for (key, writes) in record.writes.iter_mut().enumerate().filter(|_| is_writing) {
                    let life = if key == 0 { String::new() } else { format!(" px {}", LIFE.as_millis()) };
                    let command = format!("set {} {}{life}", KEYS[key], writes.len() + 1);
                    let written = self.run(placement.slots.shard_of_key(KEYS[key]), &command);
                    writes.extend(written.map(|(_, _, receipt)| Write { at: self.now, receipt }));
                }
                (0..self.machines.len())
                    .for_each(|id| self.be_a_reader(id, readers.entry(id).or_default(), &mut record));
            } else {
                self.operate();
            }
            self.tick();
        }
        self.heal();
        (0..KEYS.len()).for_each(|key| self.judge_reads(key, &record));
    }

    fn be_a_reader(&mut self, machine: MachineId, reader: &mut Reader, record: &mut Record) {
        let (key, commands, has_receipt) = (self.rng.usize(..KEYS.len()), self.rng.pick(&READS), self.rng.percent(20));
        let (is_due, writes_ago) = (self.rng.percent(30), self.rng.usize(..8));
        let Some((_, node)) = self.awake().find(|&(id, _)| id == machine) else { return };
        if reader.connection.as_ref().is_none_or(|(started_at, _)| *started_at != node.started_at) {
            *reader = Reader { connection: Some((node.started_at, Connection::open_replica(node))), awaited: None };
        }
        let connection = &mut reader.connection.as_mut().expect("it is open").1;
        if reader.awaited.is_none() && is_due {
            let after = if has_receipt { record.writes[key].len().saturating_sub(writes_ago) } else { 0 };
            let receipt = record.writes[key][..after].last().map_or(String::new(), |it| format!(" {}", it.receipt));
            let mut commands = Vec::from_iter(commands.iter().map(|command| command.replace('#', KEYS[key])));
            commands.insert(0, format!("ED.AFTER{receipt}"));
            let is_readonly = has_receipt || writes_ago > 0;
            commands.insert(0, if is_readonly { "READONLY" } else { "READWRITE" }.to_owned());
            connection.send(&commands);
            reader.awaited = Some((Read { key, machine, sent: self.now, after, is_readonly }, commands.len()));
        }
        let Some((read, left)) = &mut reader.awaited else { return };
        let replies = connection.poll(node);
        *left -= replies.len();
        if *left == 0 {
            record.reads.extend(replies.last().and_then(value_in).map(|value| (*read, self.now, value as usize)));
            reader.awaited = None;
        }
    }

    fn judge_reads(&mut self, key: usize, record: &Record) {
        let writes = &record.writes[key];
        let Some(fates) = writes.iter().map(|write| self.fate_of(write.receipt)).collect::<Option<Vec<_>>>() else {
            return;
        };
        let survivors = (1..).zip(writes).filter(|(value, _)| fates[value - 1] == Fate::Durable);
        let survivors = Vec::from_iter(survivors.map(|(value, write)| (value, write.at)));
        for &(read, answered, value) in record.reads.iter().filter(|(read, ..)| read.key == key) {
            self.stats.count(Count::ReplicaReads);
            let says = |what: &str| format!("{} showed {what}: {value} for {read:?}", self.machines[read.machine].name);
            let is_durable = value == 0 || fates[value - 1] == Fate::Durable;
            self.violations.require(is_durable, Rule::ReplicaReads, || says("a write that was lost"));

            let max_age = if read.is_readonly { self.file.replica_max_age } else { Duration::ZERO };
            let is_due = |&(value, at): &(usize, Time)| value <= read.after || at + max_age < read.sent;
            let Some(oldest) = survivors.partition_point(is_due).checked_sub(1) else { continue };
            let possible = &survivors[oldest..survivors.partition_point(|&(_, at)| at <= answered)];
            let ends = possible[1..].iter().map(|&(_, at)| at).chain([answered]);
            let may_have_expired = key == 1 && possible.iter().zip(ends).any(|(&(_, at), end)| end - at >= LIFE);
            let is_right = value >= possible[0].0 || (value == 0 && may_have_expired);
            self.violations.require(is_right, Rule::ReplicaReads, || says("too old a value, or hid a live key"));
            let has_expired =
                key == 1 && value > 0 && writes[value - 1].at + LIFE + self.file.replica_max_age < read.sent;
            self.violations.require(!has_expired, Rule::ReplicaReads, || says("a key that had long expired"));
        }
    }

    pub(super) fn fate_of(&self, Receipt { history, shard, epoch, index }: Receipt) -> Option<Fate> {
        let receipt = ed_raft::Receipt { history: HistoryId(history), epoch: Term(epoch), index: Index(index) };
        self.leader(shard)?.with_shard(shard, |it| it.replica().committed_meta().fate(receipt))
    }
}

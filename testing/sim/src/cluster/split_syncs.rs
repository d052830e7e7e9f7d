//! Runs in which billing syncs through real sessions, while the cluster's only shard is split again and again.
//!
//! Billing has not heard of the splits. It takes any key to stand for all of them, and goes on from the receipt that its
//! last sync returned or that `LOST` named. The syncs are judged at the end, when every write has a fate.

use ed_raft::{Fate, Time};
use edkv_wire::resp::Reply;
use edkv_wire::{ErrorReply, Receipt, SLOTS};

use super::faults::Fault;
use super::sessions::Connection;
use super::splits::Splitter;
use super::{Cluster, FAULT_TICKS, MachineId};
use crate::rng::RngExt;
use crate::{Count, Rule};

const BILLERS: usize = 4;
const MOST_SHARDS: u32 = 6;
/// Once the faults have ended, every biller must get a sync through in so many ticks.
const LAST_TICKS: u32 = 1_500;

/// A receipt, and when billing got the mark or the `LOST` from which it has come.
#[derive(Clone, Copy, Debug)]
struct Start {
    receipt: Receipt,
    since: Time,
}

#[derive(Default)]
struct Biller {
    start: Option<Start>,
    asked: Option<Asked>,
    synced_at: Time,
}

/// A mark if the biller has no start, and otherwise a sync.
struct Asked {
    /// With the [start](super::process::Node::started_at) of its process.
    machine: (MachineId, Time),
    connection: Connection,
    sent: Time,
}

#[derive(Default)]
struct Record {
    /// In the order of their times.
    writes: Vec<(Time, Receipt)>,
    /// The successful syncs, each with when it was sent, and what it returned.
    syncs: Vec<(Start, Time, Receipt)>,
}

impl Cluster {
    pub(super) fn play_split_syncs(&mut self) {
        self.splitter = Some(Splitter::idle(self.rng.fork(), 100, 0));
        self.lay_out(3, 1, 2);
        self.faults = vec![(Fault::Crash, 4), (Fault::Pause, 2), (Fault::Partition, 6)];
        let (mut billers, mut record) = (<[Biller; BILLERS]>::default(), Record::default());
        let faults_in_a_thousand = self.rng.pick(&[2, 8]);
        for _ in 0..FAULT_TICKS {
            if let Some(placement) = self.placement() {
                self.move_now_and_then(&placement);
                if self.rng.percent(1) {
                    let at = self.rng.u16(1..SLOTS);
                    self.order_split(&placement, at, MOST_SHARDS);
                }
                if self.rng.u32(..1_000) < faults_in_a_thousand {
                    self.inject_fault();
                }
                let key = self.any_trip();
                let written = self.run(placement.slots.shard_of_key(&key), &format!("incrby {key} 1"));
                record.writes.extend(written.map(|(_, _, receipt)| (self.now, receipt)));
                billers.iter_mut().for_each(|biller| self.bill(biller, &mut record));
            } else {
                self.operate();
            }
            self.tick();
        }
        self.heal();
        let healed_at = self.now;
        let have_synced = (0..LAST_TICKS).any(|_| {
            billers.iter_mut().for_each(|biller| self.bill(biller, &mut record));
            self.tick();
            billers.iter().all(|biller| biller.synced_at >= healed_at)
        });
        self.violations.require(have_synced, Rule::Outage, || "billing cannot sync in a healthy cluster".into());
        self.judge_syncs(&record);
    }

    fn any_trip(&mut self) -> String {
        format!("trip{}", self.rng.u32(..64))
    }

    fn bill(&mut self, biller: &mut Biller, record: &mut Record) {
        let Some(mut asked) = biller.asked.take().or_else(|| self.ask_for(biller)) else { return };
        let (id, started_at) = asked.machine;
        let node = self.awake().find(|&(other, node)| other == id && node.started_at == started_at);
        let Some(replies) = node.map(|(_, node)| asked.connection.poll(node)) else { return };
        match (replies.first(), biller.start) {
            (None, _) => biller.asked = Some(asked),
            (Some(Reply::Error(ErrorReply::Lost(loss))), _) => {
                biller.start = Some(Start { receipt: loss.resume, since: self.now });
            }
            (Some(Reply::Error(error)), start) => {
                let may_pass = error.is_refusal() || matches!(error, ErrorReply::Timeout(_));
                self.violations.require(may_pass, Rule::Sync, || format!("a sync from {start:?} got {error}"));
            }
            (Some(reply), start) => {
                let receipt = reply.as_str().and_then(|it| it.parse().ok()).expect("the reply is a receipt");
                biller.start = Some(Start { receipt, since: start.map_or(self.now, |it| it.since) });
                if let Some(start) = start {
                    biller.synced_at = asked.sent;
                    record.syncs.push((start, asked.sent, receipt));
                }
            }
        }
    }

    /// Sends the biller's next command to a node that leads its key by some node's map, which may be old.
    fn ask_for(&mut self, biller: &mut Biller) -> Option<Asked> {
        biller.start.take_if(|_| self.rng.percent(5));
        let key = self.any_trip();
        let shard = self.slots_for_a_client()?.shard_of_key(&key);
        let (id, node) = self.serving(shard).next()?;
        let mut connection = Connection::open(node);
        connection
            .send(&[biller.start.map_or(format!("ED.MARK {key} WHOLE"), |it| format!("ED.SYNC {key} {}", it.receipt))]);
        Some(Asked { machine: (id, node.started_at), connection, sent: self.now })
    }

    fn judge_syncs(&mut self, Record { writes, syncs }: &Record) {
        let is_lost = |&&(_, receipt): &&(Time, Receipt)| matches!(self.fate_of(receipt), Some(Fate::Lost(_)));
        let lost = Vec::from_iter(writes.iter().filter(is_lost));
        lost.iter().for_each(|_| self.stats.count(Count::PutsLost));
        for &(start, sent, next) in syncs {
            self.stats.count(Count::Syncs);
            let says = |what: &str, write| format!("the sync at {sent:?} from {start:?} to {next} {what} {write:?}");
            let covered = lost.iter().copied().find(|(at, _)| start.since < *at && *at <= sent);
            self.violations.require(covered.is_none(), Rule::Sync, || says("covered the lost", covered));
            let earlier = &writes[..writes.partition_point(|&(at, _)| at <= sent)];
            let last = earlier.iter().rfind(|(_, write)| write.shard == next.shard);
            let is_bound = last.is_none_or(|(_, write)| (write.epoch, write.index) <= (next.epoch, next.index));
            self.violations.require(is_bound, Rule::Fate, || says("ended before", last));
        }
    }
}

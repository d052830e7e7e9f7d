//! Runs of the real loop of `edkv backup`, one backup after another, while leaders fail and shards move and split.
//!
//! The clients and the check of the moment are those of [`backups`](super::backups). In the end the faults stop, and a
//! backup must be whole.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use ed_raft::Time;
use edkv_cluster::Placement;
use edkv_copy::{Copied, Options, copy_all};
use edkv_core::rebalance::Host;
use edkv_wire::{Receipt, SLOTS};

use super::backup_host::{Saved, TIMEOUT, Terminal};
use super::backups::{Chains, PointRequests, keys_at};
use super::faults::Fault;
use super::splits::Splitter;
use super::{Cluster, FAULT_TICKS};
use crate::rng::RngExt;
use crate::{Count, Rule};

const MOST_SHARDS: u32 = 6;
/// Once the cluster has healed, the backup that is running must end, and another be whole, in so many ticks.
const LAST_TICKS: u32 = 3_000;

/// One run of the command.
struct Command {
    copying: Pin<Box<dyn Future<Output = Copied<Saved>>>>,
    began: Time,
    placement: Arc<Placement>,
    /// The epoch of each shard that had a leader at the start.
    epochs: BTreeMap<u32, u64>,
}

struct Operator {
    terminal: Terminal,
    chains: Chains,
    points: PointRequests,
    command: Option<Command>,
}

impl Cluster {
    pub(super) fn play_backup_command(&mut self) {
        self.splitter = Some(Splitter::idle(self.rng.fork(), 100, 0));
        let (replicas, shards) = (self.rng.pick(&[3, 3, 5]), self.rng.u32(2..=4));
        self.lay_out(replicas, shards, 2);
        self.faults = vec![(Fault::Crash, 4), (Fault::Pause, 3), (Fault::Partition, 6), (Fault::Reboot, 1)];
        let (chains, points) = (Chains::default(), PointRequests::default());
        let terminal = Terminal::new(self.rng.fork(), points.mail.clone());
        let mut operator = Operator { terminal, chains, points, command: None };
        let faults_in_a_thousand = self.rng.pick(&[2, 8, 20]);
        for _ in 0..FAULT_TICKS {
            if let Some(placement) = self.placement() {
                self.move_now_and_then(&placement);
                if self.rng.u32(..1_000) < 2 {
                    let at = self.rng.u16(1..SLOTS);
                    self.order_split(&placement, at, MOST_SHARDS);
                }
                if self.rng.u32(..1_000) < faults_in_a_thousand {
                    self.inject_fault();
                }
                self.run_backup_command(&mut operator);
            } else {
                self.operate();
            }
            self.tick();
        }
        self.heal();
        operator.terminal.heal();
        let healed_at = self.now;
        let is_whole = (0..LAST_TICKS).any(|_| {
            self.tick();
            self.run_backup_command(&mut operator).is_some_and(|began| began > healed_at)
        });
        self.violations.require(is_whole, Rule::Outage, || "no backup of a healthy cluster is whole".into());
        let Some(placement) = self.placement() else { return };
        self.check_none_is_lost(&operator.chains, |key, _| placement.slots.shard_of_key(key));
    }

    /// One tick of the clients and of the command. If a whole backup has ended, returns when it began.
    fn run_backup_command(&mut self, Operator { terminal, chains, points, command }: &mut Operator) -> Option<Time> {
        let placement = self.placement()?;
        let shard = placement.slots.shard_of_key(chains.next_key());
        if self.leader(shard).is_none() {
            chains.skip_key(shard);
        } else {
            self.write_in_turn(chains, shard);
        }
        self.answer_requests(points);
        terminal.tick(self);
        let copying = command.get_or_insert_with(|| self.begin_backup_command(terminal.clone(), placement));
        let Poll::Ready(copied) = copying.copying.as_mut().poll(&mut Context::from_waker(Waker::noop())) else {
            return None;
        };
        let command = command.take()?;
        self.judge_copies(chains, &command, &copied);
        copied.failures.is_empty().then_some(command.began)
    }

    fn begin_backup_command(&mut self, terminal: Terminal, placement: Arc<Placement>) -> Command {
        let rate = self.rng.pick(&[8 << 10, 64 << 10, 50 << 20]);
        let options = Options { shards: placement.slots.shard_count(), rate, timeout: TIMEOUT };
        self.trace(format_args!("COMMAND backup of {} shards, at {rate} bytes a second", options.shards));
        let epoch = |shard| {
            let node = self.leader(shard)?;
            Some((shard, node.with_shard(shard, |it| it.serving(node.now()).ok())??.epoch))
        };
        let epochs = placement.slots.shards().filter_map(epoch).collect();
        let copying = Box::pin(async move { copy_all(&terminal, &|_| terminal.new_sink(), options).await });
        Command { copying, began: self.now, placement, epochs }
    }

    fn judge_copies(&mut self, chains: &mut Chains, command: &Command, copied: &Copied<Saved>) {
        let (Copied { copies, failures, .. }, slots) = (copied, &command.placement.slots);
        let points = Vec::from_iter(copies.iter().map(|&(_, point)| point));
        self.trace(format_args!("BACKUP as of {points:?}, without {failures:?}"));
        let mut keys = BTreeMap::new();
        for (saved, point) in copies {
            let chunks = saved.chunks.take().expect("a complete copy has its snapshot");
            keys.insert(point.shard, keys_at(&chunks, &saved.writes.take(), point.index));
        }
        self.check_moment(chains, command.began, &keys, |key, _| slots.shard_of_key(key));
        let has_new_leader = |point: &Receipt| command.epochs.get(&point.shard).is_some_and(|&it| it < point.epoch);
        let is_split = self.placement().is_some_and(|it| it.slots.shard_count() > slots.shard_count());
        if failures.is_empty() {
            self.stats.count(Count::WholeBackups);
            points.iter().any(has_new_leader).then(|| self.stats.count(Count::FailoversAmidBackups));
        } else if is_split {
            self.stats.count(Count::SplitsAmidBackups);
        }
    }
}

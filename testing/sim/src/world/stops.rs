//! Graceful stops on `SIGTERM`. The process decides when to exit, and whether to report that puts may have been lost.

use std::collections::BTreeSet;

use ed_raft::{NodeId, Receipt, Term};

use super::inputs::Input;
use super::{Traced, World, trace};
use crate::Count;
use crate::check::{Answer, Rule, has_survived};
use crate::host::{Exit, Host};
use crate::model::Reply;

/// A stop in progress.
pub(super) struct Stop {
    /// Whether the machine restarts the process automatically.
    restarts: bool,
    /// The epochs, each with its shard, whose puts the process is responsible for. These are the epochs that the
    /// process led when told to stop, unless already cut, and the epochs in which the process has served since.
    epochs: BTreeSet<(usize, Term)>,
}

impl Stop {
    pub(super) fn note_serving(&mut self, shard: usize, epoch: Term) {
        self.epochs.insert((shard, epoch));
    }
}

impl<H: Host> World<H> {
    pub(super) fn terminate(&mut self, id: NodeId, restarts: bool) {
        self.feed(id, Input::Terminate { restarts });
    }

    pub(super) fn begin_stop(&mut self, id: NodeId, restarts: bool) {
        trace!(self, "n{id} gets SIGTERM");
        let led = |shard: usize| {
            let latest = self.shards[shard].invariants.durable().epoch();
            Some((shard, self.replica(id, shard)?.leading().filter(|&term| term == latest)?))
        };
        let epochs = (0..self.scenario.shards).filter_map(led).collect();
        if let Some(process) = self.machines[id].process.as_mut().filter(|process| process.stop.is_none()) {
            process.stop = Some(Stop { restarts, epochs });
            process.host.terminate(&mut self.io);
        }
    }

    pub(super) fn is_stopping(&self, id: NodeId) -> bool {
        self.machines[id].process.as_ref().is_some_and(|process| process.stop.is_some())
    }

    /// Ends a process that has finished stopping.
    pub(super) fn reap(&mut self, id: NodeId) {
        let Some(process) = &mut self.machines[id].process else { return };
        let Some(exit) = process.host.exit() else { return };
        let Stop { restarts, epochs } = process.stop.take().expect("only a process that was told to exits");
        trace!(self, "n{id} exits: {exit:?}");
        self.io.stats.count(if exit == Exit::Clean { Count::CleanStops } else { Count::LossyStops });
        for (shard, epoch) in epochs.into_iter().filter(|_| exit == Exit::Clean) {
            self.shards[shard].stopped_cleanly.push((id, epoch));
        }
        if restarts { self.crash(id) } else { self.kill(id) }
    }

    /// Checks that a process that exited cleanly lost none of the puts that the process is responsible for.
    pub(super) fn check_stops(&mut self) {
        for shard in 0..self.scenario.shards {
            for (id, epoch) in std::mem::take(&mut self.shards[shard].stopped_cleanly) {
                let lost = self.lost_puts(shard, 0).find(|receipt| receipt.epoch == epoch);
                if let Some(receipt) = lost {
                    self.violations.report(Rule::SilentLoss, || {
                        format!("n{id} stopped and reported no loss, but shard {shard} lost {}", Traced(&receipt))
                    });
                }
            }
        }
    }

    /// The acknowledged puts that are not in the committed log, ignoring the first `skip` answers.
    pub(super) fn lost_puts(&self, shard: usize, skip: usize) -> impl Iterator<Item = Receipt> {
        let record = &self.shards[shard];
        let put = |answer: &Answer| match answer.reply {
            Reply::Ran(_, receipt) if record.calls[answer.call].request.always_writes() => Some(receipt),
            _ => None,
        };
        let puts = record.answers[skip..].iter().filter_map(put);
        puts.filter(|&receipt| !has_survived(record.invariants.durable(), receipt))
    }
}

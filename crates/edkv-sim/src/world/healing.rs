//! The end of a run: the faults stop, and the group must recover completely.

use std::time::Duration;

use ed_raft::NodeId;

use super::clock::TRUE_RATE;
use super::machine::Input;
use super::{Words, World, trace};
use crate::Count;
use crate::check::Rule;
use crate::host::Host;
use crate::model::{KEYS, Reply, Request, Step};

/// How many leases recovery may take. Faults that have already struck last for up to eight of them.
const PATIENCE: u32 = 100;

impl<H: Host> World<H> {
    pub(super) fn heal(&mut self) {
        trace!(self, "HEALING");
        self.is_healed = true;
        self.pause_before_sending = None;
        for id in self.scenario.machines() {
            self.set_clock(id, TRUE_RATE, Duration::ZERO);
        }
        let limit = self.agenda.now + self.scenario.config.lease * PATIENCE;
        for shard in 0..self.scenario.shards {
            let mut has_recovered = false;
            while !has_recovered && self.agenda.now < limit && !self.has_stopped(shard) {
                self.run_for(self.scenario.config.lease / 2);
                if self.is_whole(shard) {
                    self.compare_members(shard);
                    has_recovered = self.serves(shard);
                }
            }
            if self.has_stopped(shard) {
                self.io.tally.count(Count::Stops);
            } else if !has_recovered {
                let replicas = self.scenario.machines().filter_map(|id| self.replica(id, shard));
                let replicas: String =
                    replicas.map(|replica| format!("\n  n{}: {}", replica.id(), Words(replica))).collect();
                self.violations.require(false, Rule::Progress, || format!("shard {shard} did not recover:{replicas}"));
            }
        }
    }

    /// After a disaster, and only then, a shard may stop instead, if it says why.
    fn has_stopped(&self, shard: usize) -> bool {
        let mut replicas = self.scenario.machines().filter_map(|id| self.replica(id, shard));
        self.had_disaster && replicas.any(|replica| replica.suspects_data_loss())
    }

    /// Whether every member is proved, and has committed all that anybody has.
    fn is_whole(&self, shard: usize) -> bool {
        let durable = self.shards[shard].invariants.durable();
        durable.history().is_some()
            && durable.roster().members().iter().all(|member| {
                self.replica(member.id, shard).is_some_and(|replica| {
                    let now = self.machines[member.id.0 as usize].clock.read(self.agenda.now);
                    replica.is_ready(now) && replica.ledger() == durable
                })
            })
    }

    /// Any member could be the next to lead, so none may hide a lost put or lack a surviving one.
    fn compare_members(&mut self, shard: usize) {
        let members = self.shards[shard].invariants.durable().roster().members().iter();
        let state_of = |id: NodeId| Some(self.machines[id.0 as usize].process.as_mut()?.host.committed(shard));
        let states: Vec<_> = members.map(|member| member.id).filter_map(state_of).collect();
        self.violations.require(states.iter().all(|state| *state == states[0]), Rule::History, || {
            format!("the members of shard {shard} have committed the same log, but hold {states:?}")
        });
    }

    /// Whether the shard takes a put, and a sync of it. Every key is read too, for the checks to compare.
    fn serves(&mut self, shard: usize) -> bool {
        let Some(leader) = self.any_leader(shard) else { return false };
        let steps = (0..KEYS).map(Step::Get).chain([Step::Add(0, 1)]).collect();
        let Some(Reply::Ran(_, receipt)) = self.call(leader, shard, Request::Run(steps)) else { return false };
        matches!(self.call(leader, shard, Request::Sync(Some(receipt))), Some(Reply::Synced(_)))
    }

    fn call(&mut self, id: NodeId, shard: usize, request: Request) -> Option<Reply> {
        let number = self.shards[shard].calls.len();
        self.feed(id, Input::Request(shard, request));
        self.run_for(self.scenario.config.lease);
        let answer = self.shards[shard].answers.iter().rfind(|answer| answer.call == number)?;
        Some(answer.reply.clone())
    }
}

//! The end of a run: the faults stop, and the group must recover completely. In some runs the group must then keep
//! serving without a minority that includes the leader, or must pass one of the [`trials`](super::trials).

use std::time::Duration;

use ed_raft::{NodeId, Time};

use super::clock::TRUE_RATE;
use super::inputs::Input;
use super::{Fault, Traced, World, trace};
use crate::Count;
use crate::check::Rule;
use crate::host::Host;
use crate::model::{KEYS, Reply, Request, Step};
use crate::rng::RngExt;
use crate::scenario::LONG;

/// How many leases recovery may take.
const PATIENCE: u32 = 100;
/// How long a graceful stop waits for a group that makes no progress.
const LONGEST_STOP: Duration = Duration::from_secs(10);
/// How many leases a fault that has already been injected can last.
pub(super) const LONGEST_FAULT: u32 = 10;

impl<H: Host> World<H> {
    pub(super) fn end_faults(&mut self) {
        trace!(self, "HEALING");
        self.is_healed = true;
        self.pause_before_sending = None;
        for id in self.scenario.machines() {
            self.set_clock(id, TRUE_RATE, Duration::ZERO);
        }
    }

    pub(super) fn heal(&mut self) {
        self.end_faults();
        if self.scenario.has_long_faults {
            self.run_for(self.scenario.config.lease * LONGEST_FAULT * LONG);
        }
        self.wait_for_stops();
        if self.scenario.has_clock_steps {
            // Keys whose expiry is in doubt are refused until then.
            self.run_for(self.scenario.config.lease * LONGEST_FAULT);
            self.scenario.machines().for_each(|id| self.machines[id].wall_clock_error_ms = 0);
        }
        let mut is_stopped = self.had_disaster;
        for shard in 0..self.scenario.shards {
            self.require_progress(shard, "recover", |world| world.has_stopped(shard) || world.has_recovered(shard));
            if self.has_stopped(shard) {
                self.io.stats.count(Count::Stops);
                is_stopped = true;
            }
        }
        let shard = self.any_shard();
        if let Some(trial) = self.scenario.trial.filter(|_| !is_stopped) {
            self.run_for(self.scenario.config.lease * LONGEST_FAULT);
            self.run_trial(trial);
        } else if !is_stopped && self.io.rng.percent(25) {
            self.run_for(self.scenario.config.lease * LONGEST_FAULT);
            self.lose_a_minority(shard);
            self.require_progress(shard, "go on without a minority", |world| world.serves(shard));
        }
    }

    /// Waits for graceful stops, which count as faults until they end. Without a majority, a stop takes its whole time
    /// limit.
    fn wait_for_stops(&mut self) {
        let limit = self.event_queue.now + LONGEST_STOP + self.longest_lease() * PATIENCE;
        while let Some(id) = self.scenario.machines().find(|&id| self.is_stopping(id)) {
            if self.event_queue.now >= limit {
                return self.violations.report(Rule::Progress, || format!("n{id} does not stop"));
            }
            self.run_for(self.scenario.config.lease / 2);
        }
    }

    /// Every timeout of a replica is a multiple of its lease, and a changed lease outlasts the faults.
    pub(super) fn longest_lease(&self) -> Duration {
        let replicas = self.scenario.machines().filter_map(|id| self.replica(id, 0));
        replicas.map(|replica| replica.config().lease).fold(self.scenario.config.lease, Duration::max)
    }

    /// Runs until `is_done`. If that takes more than [`PATIENCE`], reports that the shard failed at its `task`.
    pub(super) fn require_progress(&mut self, shard: usize, task: &str, mut is_done: impl FnMut(&mut Self) -> bool) {
        let limit = self.event_queue.now + self.longest_lease() * PATIENCE;
        while self.event_queue.now < limit {
            self.run_for(self.scenario.config.lease / 2);
            if is_done(self) {
                return;
            }
        }
        let replicas = self.scenario.machines().filter_map(|id| self.replica(id, shard));
        let replicas: String = replicas.map(|replica| format!("\n  n{}: {}", replica.id(), Traced(replica))).collect();
        self.violations.report(Rule::Progress, || format!("shard {shard} did not {task}:{replicas}"));
    }

    /// Permanently partitions as many voters as the shard can tolerate losing.
    fn lose_a_minority(&mut self, shard: usize) {
        let membership = self.shards[shard].invariants.durable().membership();
        let mut voters: Vec<NodeId> = membership.voters().map(|member| member.id).collect();
        self.io.rng.shuffle(&mut voters);
        let leader = self.any_leader(shard);
        voters.sort_by_key(|&id| Some(id) != leader);
        for &lost in &voters[..voters.len().saturating_sub(1) / 2] {
            trace!(self, "n{lost} is cut off for good");
            for other in self.scenario.machines() {
                self.link(lost, other).partitioned_until = Time::NEVER;
                self.link(other, lost).partitioned_until = Time::NEVER;
            }
        }
    }

    /// Whether the shard has stopped and reports lost data. That outcome is allowed only after a disaster, or if a
    /// replaced machine has returned and half of the voters really are lost.
    fn has_stopped(&mut self, shard: usize) -> bool {
        // An ambush may leave no replica that can campaign, and so none that would suspect anything.
        if self.had_disaster && self.scenario.has(Fault::Ambush) && self.any_leader(shard).is_none() {
            return true;
        }
        let replicas = self.scenario.machines().filter_map(|id| self.replica(id, shard));
        replicas.filter(|replica| replica.status().suspects_data_loss()).any(|replica| {
            let voters = Vec::from_iter(replica.membership().voters().map(|voter| voter.id));
            self.had_disaster || (self.io.stats.get(Count::Returns) > 0 && self.are_half_lost(&voters))
        })
    }

    pub(super) fn has_recovered(&mut self, shard: usize) -> bool {
        let is_any_stopping = self.scenario.machines().any(|id| self.is_stopping(id));
        if is_any_stopping || !self.is_caught_up(shard) || !self.is_in_place(shard) {
            return false;
        }
        self.compare_members(shard);
        self.serves(shard)
    }

    /// Whether every member is verified, and has committed and applied everything that any replica has committed.
    pub(super) fn is_caught_up(&self, shard: usize) -> bool {
        let durable = self.shards[shard].invariants.durable();
        durable.history().is_some()
            && durable.membership().members().iter().all(|member| {
                self.replica(member.id, shard).is_some_and(|replica| {
                    replica.status().is_ready(self.clock_of(member.id))
                        && replica.committed_meta() == durable
                        && replica.log().is_applied()
                })
            })
    }

    /// Checks that all members hold the same keys. Any member could lead next, so none may hold a lost put or lack a
    /// surviving one.
    fn compare_members(&mut self, shard: usize) {
        let members = self.shards[shard].invariants.durable().membership().members().iter();
        let state_of = |id: NodeId| Some(self.machines[id].process.as_mut()?.host.committed(shard));
        let states: Vec<_> = members.map(|member| member.id).filter_map(state_of).collect();
        self.violations.require(states.iter().all(|state| *state == states[0]), Rule::History, || {
            format!("the members of shard {shard} have committed the same log, but hold {states:?}")
        });
    }

    /// Whether the shard accepts a put and syncs the put. Every key is read too, for the checks to compare.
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

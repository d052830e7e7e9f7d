//! Runs in which an operator backs up, restores and recovers a shard, while the usual faults continue.
//!
//! This operator is more reckless than `edkv recover` allows. The operator partitions the network until a serving shard
//! can be fenced, often fences only a bare majority, picks any fenced replica as the source, and starts again while an
//! earlier attempt is still spreading. The last history must keep every promise, starting from the keys that it was
//! given. Once that history serves, no other history may confirm anything. The [`cluster`](crate::cluster) simulation
//! runs the real command.

use std::collections::BTreeMap;
use std::time::Duration;

use ed_raft::{HistoryId, Index, NodeId, Position, Term};
use edkv_core::recovery::QuorumStatus;
use edkv_core::replica::{Now, Shard};
use edkv_wire::status::ReplicaStatus;

use super::{Event, World, trace};
use crate::check::{Answer, Call, Rule, Transcript, Violation, check_promises};
use crate::host::{Host, Node, chunks_of, values_in};
use crate::model::{Keys, Reply, Request, Step};
use crate::rng::RngExt;
use crate::{Count, Stats};

type Values = Vec<Option<i64>>;

#[derive(Default)]
struct Operator {
    /// The chunks of the latest backup, if there has been one.
    backup: Vec<Vec<u8>>,
    /// The values that each history began with.
    origins: BTreeMap<HistoryId, Values>,
}

/// A recovery whose majority has been fenced.
struct Fenced {
    generation: Term,
    history: HistoryId,
    /// The fenced replica that will begin the new history.
    source: NodeId,
}

impl World<Node> {
    pub(crate) fn run_recovery(mut self) -> (Vec<Violation>, Stats) {
        let mut operator = Operator::default();
        self.play(|world| world.recovery(&mut operator));
        if let Some(history) = self.shards[0].invariants.durable().history() {
            self.check_last_history(history, operator.origins.get(&history).map_or(&[], Vec::as_slice));
        }
        (self.violations.0, self.io.stats)
    }

    fn recovery(&mut self, operator: &mut Operator) {
        self.begin();
        for round in 0..self.io.rng.u32(2..8) {
            let pause = self.io.rng.scaled(self.scenario.length / 2, 5);
            self.run_for(pause);
            let id = self.any_machine();
            match self.io.rng.u32(..4) {
                _ if round == 0 => self.take_backup(operator, id),
                0 if operator.origins.is_empty() => self.disaster(0),
                0 => self.take_backup(operator, id),
                1 => self.restore(operator),
                _ => self.recover(operator),
            }
        }
        self.run_for(self.scenario.length / 2);
        self.end_faults();
        self.run_for(self.scenario.config.lease * 20);
        let is_done = |world: &mut Self| {
            if world.needs_operator() {
                world.recover(operator);
                world.run_for(world.scenario.config.lease * 20);
            }
            world.has_recovered(0)
        };
        self.require_progress(0, "end with one history", is_done);
    }

    /// Whether the shard needs the operator. A recovery whose history has begun must finish by itself, unless it meets
    /// a rival.
    fn needs_operator(&mut self) -> bool {
        let all = self.describe(self.scenario.machines());
        let has_begun = |generation| all.iter().any(|it| it.recovery_generation == Some(generation) && !it.fenced);
        all.iter().all(|it| it.history.is_none())
            || all.iter().any(|it| it.suspects_data_loss || (it.fenced && !has_begun(it.fence_generation)))
            || self.has_undecidable_rivals()
    }

    /// Whether one replica holds a recovery's history, and a majority that needs its vote holds another. If one of that
    /// majority may be an old disk, either history could be the later. The status must say that the shard is stuck.
    fn has_undecidable_rivals(&mut self) -> bool {
        let machines = self.scenario.machines();
        let all = self.describe(machines.clone());
        let names = Vec::from_iter(machines.map(|id| format!("#{}", id.0)));
        let outvotes = |other: &ReplicaStatus| {
            let holders = all.iter().filter(|it| it.history == other.history && !it.fenced && !it.recovering);
            let is_majority = |count: usize| 2 * count > names.len();
            is_majority(holders.clone().count()) && !is_majority(holders.filter(|it| it.verified).count())
        };
        let has_rival = |it: &ReplicaStatus| {
            let is_rival = |other: &&ReplicaStatus| ![&None, &it.history, &it.fenced_for].contains(&&other.history);
            all.iter().filter(is_rival).any(outvotes)
        };
        all.len() == names.len()
            && all.iter().any(|it| it.recovery_generation.is_some() && has_rival(it))
            && QuorumStatus::of(&Vec::from_iter(names.iter().map(String::as_str).zip(&all))).is_stuck()
    }

    fn describe(&mut self, machines: impl Iterator<Item = NodeId>) -> Vec<ReplicaStatus> {
        machines.filter_map(|id| self.operate(id, |shard, now| Some(shard.status(now, |_| None)))).collect()
    }

    fn take_backup(&mut self, operator: &mut Operator, id: NodeId) {
        let Some(export) = self.operate(id, |shard, _| shard.export()) else { return };
        trace!(self, "the operator backs up n{id}, as of {}", export.as_of);
        operator.backup = chunks_of(export.keys);
        let as_of = Position { term: Term(export.as_of.epoch), index: Index(export.as_of.index) };
        self.check_copy(HistoryId(export.as_of.history), as_of, &values_in(&operator.backup));
        self.io.stats.count(Count::Backups);
    }

    /// Fences a majority. On failure, lifts the reachable fences, unless an earlier recovery may depend on them.
    fn fence(&mut self, operator: &Operator) -> Option<Fenced> {
        let (lease, machines) = (self.scenario.config.lease, self.scenario.machines());
        if self.any_leader(0).is_some() && !self.is_healed {
            let until = self.event_queue.now + self.io.rng.scaled(lease * 24, 3);
            self.links.iter_mut().for_each(|link| link.partitioned_until = link.partitioned_until.max(until));
            self.run_for((until - self.event_queue.now) / 2);
        }
        let mut asked: Vec<NodeId> = machines.clone().collect();
        self.io.rng.shuffle(&mut asked);
        let majority = asked.len() / 2 + 1;
        if !self.is_healed {
            asked.truncate(self.io.rng.usize(majority..=asked.len()));
        }
        let known = self.describe(asked.iter().copied());
        let generation = Term(known.iter().map(|it| it.term.max(it.fence_generation)).max()?).next();
        let (history, mut fenced) = (HistoryId(self.io.rng.u64(..)), Vec::new());
        trace!(self, "the operator fences {asked:?} in generation {generation}");
        for _ in 0..8 {
            let fence = |shard: &mut Shard, now| shard.fence(now, generation, history).ok();
            let newly: Vec<_> = asked.iter().copied().filter(|&id| self.operate(id, fence).is_some()).collect();
            asked.retain(|id| !newly.contains(id));
            fenced.extend(newly);
            if fenced.len() >= majority && (asked.is_empty() || !self.is_healed) {
                // Often the unfenced replicas stay partitioned until well after the new history serves.
                for absent in machines.clone().filter(|id| !fenced.contains(id)).collect::<Vec<_>>() {
                    if self.unlucky(50) {
                        self.isolate(absent, lease * 30);
                    }
                }
                return Some(Fenced { generation, history, source: self.io.rng.pick(&fenced) });
            }
            self.run_for(lease / 4);
        }
        let serves = |shard: &mut Shard, now| shard.serving(now).ok();
        if operator.origins.is_empty()
            || (self.is_healed && machines.clone().any(|id| self.operate(id, serves).is_some()))
        {
            machines.for_each(|id| _ = self.operate(id, |shard, now| shard.lift_fence(now, generation).ok()));
        }
        None
    }

    fn isolate(&mut self, id: NodeId, span: Duration) {
        let until = self.event_queue.now + span;
        for other in self.scenario.machines() {
            self.link(id, other).partitioned_until = until;
            self.link(other, id).partitioned_until = until;
        }
    }

    /// Restores the latest backup. Time passes between the steps, so a crash may interrupt the restore.
    fn restore(&mut self, operator: &mut Operator) {
        let Some(Fenced { generation, history, source }) = self.fence(operator) else { return };
        // The first call only makes the replica set its keys aside.
        for _ in 0..2 {
            self.run_for(self.scenario.config.lease / 2);
            self.operate(source, |shard, now| shard.begin_restore(now, generation).ok());
        }
        for (before, chunk) in (0..).zip(&operator.backup) {
            self.run_for(self.scenario.flush);
            self.operate(source, |shard, now| shard.restore_keys(now, generation, before, chunk).ok());
        }
        let pause = self.io.rng.scaled(self.scenario.config.lease * 2, 4);
        self.run_for(pause);
        let chunks = operator.backup.len() as u64;
        if self.operate(source, |shard, now| shard.finish_restore(now, generation, chunks).ok()).is_some() {
            self.io.stats.count(Count::Restores);
            let values = values_in(&operator.backup);
            self.note_origin(operator, source, history, values);
        }
    }

    fn recover(&mut self, operator: &mut Operator) {
        let Some(Fenced { generation, history, source }) = self.fence(operator) else { return };
        let Some((old, last)) = self.replica(source, 0).map(|it| (it.committed_meta().history(), it.last())) else {
            return;
        };
        let Some(()) = self.operate(source, |shard, now| shard.force_new_history(now, generation).ok()) else { return };
        self.io.stats.count(Count::Recoveries);
        let values = self.machines[source].process.as_mut().expect("it has just answered").host.committed(0);
        old.into_iter().for_each(|old| self.check_copy(old, last, &values));
        self.note_origin(operator, source, history, values);
    }

    /// Records a new history's initial values. Often the machine then crashes, just before or after the history is on
    /// disk.
    fn note_origin(&mut self, operator: &mut Operator, id: NodeId, history: HistoryId, values: Values) {
        trace!(self, "the operator begins history {history} on n{id}, with {values:?}");
        operator.origins.insert(history, values);
        if self.unlucky(50) {
            let soon = self.event_queue.now + self.io.rng.scaled(self.scenario.config.lease * 4, 8);
            self.event_queue.plan(soon, Event::Stop(id));
        }
    }

    /// Applies `act` to a replica, if the replica's process is running.
    fn operate<T>(&mut self, id: NodeId, act: impl FnOnce(&mut Shard, Now) -> Option<T>) -> Option<T> {
        if self.is_paused(id) {
            return None;
        }
        self.read_clock(id);
        let now = self.io.clocks();
        let outcome = act(self.machines[id].process.as_mut()?.host.shard(0), now);
        self.wake_by(id, self.event_queue.now + Duration::from_nanos(1));
        outcome
    }

    /// Checks a copy of the keys as of some entry. Key 0 is the sum of every write to that key, so the copy must hold
    /// the sum that the last earlier add returned. Less would mean a dropped tail, and more would mean speculative
    /// data.
    fn check_copy(&mut self, history: HistoryId, as_of: Position, values: &[Option<i64>]) {
        let shard = &self.shards[0];
        let told =
            shard.answers.iter().rev().find_map(|answer| match (&shard.calls[answer.call].request, &answer.reply) {
                (Request::Run(steps), Reply::Ran(results, receipt))
                    if (receipt.history, receipt.epoch) == (history, as_of.term) && receipt.index <= as_of.index =>
                {
                    steps.iter().zip(results).rfind(|(step, _)| matches!(step, Step::Add(0, _))).map(|(_, sum)| *sum)
                }
                _ => None,
            });
        self.violations.require(told.is_none_or(|sum| sum == values[0]), Rule::History, || {
            format!("a copy as of {as_of:?} holds {values:?}, but key 0 was then {told:?}")
        });
    }

    /// Checks that once `history` has served, no other history confirms a call, and no receipt of another history is
    /// confirmed. Then checks the promises on the answers that belong to `history` alone.
    fn check_last_history(&mut self, history: HistoryId, origin: &[Option<i64>]) {
        let shard = std::mem::take(&mut self.shards[0]);
        let is_ours = |answer: &Answer| matches!(answer.reply, Reply::Ran(_, receipt) if receipt.history == history);
        let Some(first) = shard.answers.iter().position(is_ours) else { return };

        // `kept_before[n]` is how many of the first `n` answers are kept.
        let (mut kept, mut kept_before) = (Vec::new(), Vec::new());
        for answer in shard.answers {
            kept_before.push(kept.len());
            let Call { request, answers_before, .. } = &shard.calls[answer.call];
            let is_foreign = match (request, &answer.reply) {
                (_, Reply::Ran(_, receipt) | Reply::Synced(receipt)) if receipt.history != history => true,
                (Request::Sync(Some(receipt)) | Request::Fate(receipt), _) => receipt.history != history,
                _ => false,
            };
            let came_after = *answers_before > first;
            let confirms = matches!(answer.reply, Reply::Ran(..) | Reply::Synced(_) | Reply::Durable);
            self.violations.require(!(came_after && is_foreign && confirms), Rule::Superseded, || {
                format!("request {}, {request:?}, got {:?} after a later history had served", answer.call, answer.reply)
            });
            if is_ours(&answer) || (came_after && !is_foreign) {
                kept.push(answer);
            }
        }
        let renumber =
            |call: Call| Call { answers_before: *kept_before.get(call.answers_before).unwrap_or(&0), ..call };
        let calls: Vec<Call> = shard.calls.into_iter().map(renumber).collect();
        let (origin, truth) = (Keys::holding(origin), shard.invariants.durable());
        let transcript = Transcript { calls: &calls, answers: &kept, origin, truth, wild_terms: &shard.wild_terms };
        check_promises(transcript, &self.scenario, &mut self.violations, &mut self.io.stats);
    }
}

//! Runs in which an operator backs up, restores and recovers a shard, while the usual faults go on.
//!
//! This operator is more reckless than `edkv` lets one be: it picks any replica, counts no nodes, restores over a shard
//! that serves, and starts again while an earlier attempt is still spreading. Whichever history is the last must keep
//! every promise, from the keys that it was given; and once it serves, no other may confirm anything.

use std::collections::BTreeMap;
use std::time::Duration;

use ed_raft::{History, Index, NodeId, Position, Term};
use edkv_node::shard::{Now, RestoreError, Shard};

use super::{Event, World, trace};
use crate::check::{Answer, Call, Rule, Transcript, Violation, check_promises};
use crate::dice::Dice;
use crate::host::{Host, Node, chunks_of, values_in};
use crate::model::{Keys, Reply, Request, Step};
use crate::{Count, Tally};

type Values = Vec<Option<i64>>;

#[derive(Default)]
struct Operator {
    /// The chunks of the latest backup, if there has been one.
    backup: Vec<Vec<u8>>,
    /// What each history began with.
    origins: BTreeMap<History, Values>,
    /// The latest term in which one began.
    latest: Term,
}

impl Operator {
    /// The term after which to refound, chosen as `edkv` chooses it.
    fn after(&self, now: Now) -> Term {
        self.latest.max(Term(now.unix_ms))
    }
}

impl World<Node> {
    pub(crate) fn run_salvage(mut self) -> (Vec<Violation>, Tally) {
        let mut operator = Operator::default();
        self.play(|world| world.salvage(&mut operator));
        if let Some(history) = self.shards[0].invariants.durable().history() {
            self.check_last_history(history, operator.origins.get(&history).map_or(&[], Vec::as_slice));
        }
        (self.violations.0, self.io.tally)
    }

    fn salvage(&mut self, operator: &mut Operator) {
        self.begin();
        for round in 0..self.io.rng.u32(2..8) {
            let pause = self.io.rng.scaled(self.scenario.length / 2, 5);
            self.run_for(pause);
            let id = self.any_machine();
            match self.io.rng.u32(..4) {
                _ if round == 0 => self.take_backup(operator, id),
                0 if operator.origins.is_empty() => self.disaster(0),
                0 => self.take_backup(operator, id),
                1 => self.restore(operator, id),
                _ => self.recover(operator, id),
            }
        }
        self.run_for(self.scenario.length / 2);
        self.end_faults();
        self.run_for(self.scenario.config.lease * 20);
        let is_done = |world: &mut Self| {
            if world.scenario.machines().any(|id| world.replica(id, 0).is_some_and(|it| it.suspects_data_loss())) {
                let id = world.any_machine();
                world.recover(operator, id);
                world.run_for(world.scenario.config.lease * 20);
            }
            world.has_recovered(0)
        };
        self.demand(0, "end with one history", is_done);
    }

    fn take_backup(&mut self, operator: &mut Operator, id: NodeId) {
        let Some(export) = self.operate(id, |shard, _| shard.export()) else { return };
        trace!(self, "the operator backs up n{id}, as of {}", export.as_of);
        operator.backup = chunks_of(export.keys);
        let as_of = Position { term: Term(export.as_of.epoch), index: Index(export.as_of.index) };
        self.check_copy(History(export.as_of.history), as_of, &values_in(&operator.backup));
        self.io.tally.count(Count::Backups);
    }

    /// Time passes between the steps, so a crash or a snapshot may interrupt it.
    fn restore(&mut self, operator: &mut Operator, id: NodeId) {
        let Some(transfer) = self.operate(id, |shard, now| shard.begin_restore(now).ok()) else { return };
        for chunk in &operator.backup {
            self.run_for(self.scenario.flush);
            let taken = self.operate(id, |shard, now| Some(shard.restore_keys(now, transfer, chunk)));
            assert!(taken != Some(Err(RestoreError::Malformed)), "a backup cannot be read");
            if taken != Some(Ok(())) {
                return;
            }
        }
        let pause = self.io.rng.scaled(self.scenario.config.lease * 2, 4);
        self.run_for(pause);
        let finish = |shard: &mut Shard, now| shard.finish_restore(now, transfer, operator.after(now)).ok();
        if let Some(history) = self.operate(id, finish) {
            self.io.tally.count(Count::Restores);
            let values = values_in(&operator.backup);
            self.note_origin(operator, id, history, values);
        }
    }

    fn recover(&mut self, operator: &mut Operator, id: NodeId) {
        let Some((old, last)) = self.replica(id, 0).map(|it| (it.ledger().history(), it.last())) else { return };
        let Some(history) = self.operate(id, |shard, now| shard.refound(now, operator.after(now))) else { return };
        self.io.tally.count(Count::Recoveries);
        let values = self.machines[id].process.as_mut().expect("it has just answered").host.committed(0);
        old.into_iter().for_each(|old| self.check_copy(old, last, &values));
        self.note_origin(operator, id, history, values);
    }

    /// Often the machine fails at once, before or just after its new history is on disk.
    fn note_origin(&mut self, operator: &mut Operator, id: NodeId, history: History, values: Values) {
        operator.latest = self.replica(id, 0).expect("it has just answered").term();
        trace!(self, "the operator refounds n{id} in term {}, with {values:?}", operator.latest);
        operator.origins.insert(history, values);
        if self.unlucky(50) {
            let soon = self.agenda.now + self.io.rng.scaled(self.scenario.config.lease * 4, 8);
            self.agenda.plan(soon, Event::Stop(id));
        }
    }

    /// Does something to a replica, if its process is running.
    fn operate<T>(&mut self, id: NodeId, act: impl FnOnce(&mut Shard, Now) -> Option<T>) -> Option<T> {
        if self.is_paused(id) {
            return None;
        }
        self.read_clock(id);
        let now = self.io.clocks();
        let outcome = act(self.machines[id].process.as_mut()?.host.shard(0), now);
        self.wake_by(id, self.agenda.now + Duration::from_nanos(1));
        outcome
    }

    /// Key 0 sums every write to it. So a copy as of some entry must have what the last client to add before it was
    /// told: no less, which would drop a tail, and no more, which would be speculation.
    fn check_copy(&mut self, history: History, as_of: Position, values: &[Option<i64>]) {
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

    /// Once `history` has served, no call may be confirmed by another or about another. Then the promises are checked
    /// on the answers that belong to it, as if there had been no others.
    fn check_last_history(&mut self, history: History, origin: &[Option<i64>]) {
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
        let transcript = Transcript { calls: &calls, answers: &kept, origin, truth };
        check_promises(transcript, &self.scenario, &mut self.violations, &mut self.io.tally);
    }
}

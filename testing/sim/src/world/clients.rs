//! The clients. They send to any replica that believes that it leads, so a deposed leader gets requests too.

use std::collections::{BTreeMap, BTreeSet};

use ed_raft::{NodeId, Receipt, Term, Time};

use super::inputs::Input;
use super::{Event, Fault, Moment, Traced, World, trace};
use crate::check::{Answer, Call, Consumer, Invariants, NarrowConsumer, Rule};
use crate::host::{Host, Ticket};
use crate::model::{EXPIRES_BY_MEMBER, FIRST_HASH, KEYS, Reply, Request, Step};
use crate::rng::RngExt;

/// Everything recorded about one shard.
#[derive(Default)]
pub(super) struct ShardRecord {
    pub(super) invariants: Invariants,
    pub(super) calls: Vec<Call>,
    pub(super) answers: Vec<Answer>,
    /// Every receipt that clients have been given.
    pub(super) receipts: Vec<Receipt>,
    /// The epochs whose leaders stopped and reported no loss.
    pub(super) stopped_cleanly: Vec<(NodeId, Term)>,
    /// See [`Transcript`](crate::check::Transcript).
    pub(super) wild_terms: BTreeSet<Term>,
    /// The feed's consumer in each history, and (below) the leader and the epoch that were read last.
    pub(super) consumers: BTreeMap<u64, Consumer>,
    pub(super) followed: Option<(NodeId, u64)>,
    /// The consumers of a few keys in each history, and (below) the latest `feed_keys`.
    pub(super) narrow_consumers: BTreeMap<u64, [NarrowConsumer; 3]>,
    pub(super) feed_keys: edkv_store::FeedKeys,
}

impl<H: Host> World<H> {
    /// Sends a request or a burst of requests, and schedules the next.
    pub(super) fn on_client(&mut self) {
        let shard = self.any_shard();
        let burst = if self.io.rng.percent(10) { self.io.rng.u32(2..8) } else { 1 };
        let id = self.any_leader(shard).filter(|_| self.io.rng.percent(95)).unwrap_or_else(|| self.any_machine());
        for _ in 0..burst {
            let request = self.draw_request(shard);
            if self.is_turned_away(id, shard, &request) {
                continue;
            }
            self.feed(id, Input::Request(shard, request));
        }
        if !self.is_healed {
            let next = self.event_queue.now + self.io.rng.up_to(self.scenario.request_gap);
            self.event_queue.plan(next, Event::Client);
        }
    }

    /// Whether to withhold a write from a deposed leader. Such a leader can never sync again once it accepts a put, so
    /// in some runs the leader gets only the other requests.
    fn is_turned_away(&self, id: NodeId, shard: usize, request: &Request) -> bool {
        let latest = self.shards[shard].invariants.durable().last().term;
        let is_deposed = self.replica(id, shard).is_some_and(|replica| replica.term() < latest);
        let writes =
            matches!(request, Request::Run(steps) if !matches!(steps[..], [Step::Get(_) | Step::CountAndScan]));
        // A partition also cuts a link of the next leader, whose puts are what the deposed leader's sync would miss.
        if self.scenario.has(Fault::Depose) {
            return writes && self.machines[id].clock.is_wild();
        }
        self.scenario.puts_find_the_leader && writes && (is_deposed || self.is_cut_off(id))
    }

    fn draw_request(&mut self, shard: usize) -> Request {
        if self.scenario.extra_reads > 0 && self.io.rng.percent(self.scenario.extra_reads) {
            return Request::Run(vec![Step::Get(self.io.rng.u8(..KEYS))]);
        }
        if let Some(hardware) = self.scenario.hardware.filter(|_| self.io.rng.percent(30)) {
            let rng = &mut self.io.rng;
            let (key, value) = (rng.u8(FIRST_HASH..KEYS), rng.i64(1..1_000_000));
            return Request::Run(vec![Step::SetLarge(key, value, hardware.draw_value_size(rng))]);
        }
        let key = self.io.rng.u8(..KEYS);
        match (self.io.rng.u32(..100), self.draw_receipt(shard)) {
            (0..2, _) => Request::Sync(None),
            (2..20, Some(receipt)) => Request::Sync(Some(receipt)),
            (20..30, Some(receipt)) => Request::Fate(receipt),
            (30..45, _) => Request::Run((0..self.io.rng.u32(2..5)).map(|_| self.draw_step()).collect()),
            (45..49, _) => Request::Run(vec![Step::Watch(key)]),
            (49..53, _) => Request::Run(vec![Step::IfUnchanged(key), self.draw_step()]),
            (53..56, _) => Request::Run((1..4).map(|key| Step::Set(key, self.io.rng.i64(1..1_000_000))).collect()),
            (56..59, _) => Request::Run(vec![Step::CountAndScan]),
            _ => Request::Run(vec![self.draw_step()]),
        }
    }

    /// Draws a receipt, usually a recent one.
    fn draw_receipt(&mut self, shard: usize) -> Option<Receipt> {
        let reach = self.io.rng.pick(&[1, 1, 8, 40, usize::MAX]);
        let receipts = &self.shards[shard].receipts;
        let recent = &receipts[receipts.len().saturating_sub(reach)..];
        (!recent.is_empty()).then(|| self.io.rng.pick(recent))
    }

    fn draw_step(&mut self) -> Step {
        let rng = &mut self.io.rng;
        let (key, number) = (rng.u8(..KEYS), rng.i64(1..1_000_000));
        match rng.u32(..100) {
            0..32 => Step::Get(key),
            32..35 => Step::Type(key),
            // Key 0 is only ever added to, so a single wrong write or loss stays visible in that key permanently.
            35..55 => Step::Add(0, number),
            _ if key == 0 => Step::Get(key),
            // Adding to a score would clear the member's expiry, and the model keeps a key's expiry.
            55..65 if self.scenario.sorted_sets && key == EXPIRES_BY_MEMBER => Step::Set(key, number),
            55..65 => Step::Add(key, number),
            65..87 => Step::Set(key, number),
            87..94 => Step::Delete(key),
            // The model cannot tell when the keys of a backup expire.
            _ if self.scenario.recovery => Step::Delete(key),
            _ if !self.scenario.wrong_wall_clocks.is_empty() && rng.bool() => Step::Expire(key, 1 << rng.u32(9..24)),
            _ => Step::Expire(key, rng.u64(1..300)),
        }
    }

    pub(super) fn note_call(&mut self, id: NodeId, shard: usize, request: Request) -> Ticket {
        let now_ms = self.time_of_day();
        let ShardRecord { calls, answers, .. } = &mut self.shards[shard];
        let number = calls.len();
        trace!(self, "n{id} gets request {number} for shard {shard}: {}", Traced(&request));
        calls.push(Call {
            request,
            now_ms,
            arrived: self.event_queue.now,
            clock: self.io.now,
            answers_before: answers.len(),
        });
        Ticket { shard, number }
    }

    pub(super) fn record_replies(&mut self, id: NodeId) {
        let (clock, now_ms) = (self.clock_of(id), self.time_of_day());
        for (Ticket { shard, number }, reply) in std::mem::take(&mut self.io.replies) {
            trace!(self, "n{id} answers request {number} for shard {shard}: {}", Traced(&reply));
            if let Reply::Synced(_) = reply {
                self.check_majority(id, self.shards[shard].calls[number].arrived, number);
                self.target_faults(id, Moment::Confirmed);
            }
            let stop = self.machines[id].process.as_mut().and_then(|process| process.stop.as_mut());
            if let (Some(stop), Reply::Ran(_, receipt)) = (stop, &reply) {
                stop.note_serving(shard, receipt.epoch);
            }
            let may_expire_late = self.needs_a_wild_clock(id, shard);
            let shard = &mut self.shards[shard];
            if let Reply::Ran(_, receipt) | Reply::Synced(receipt) = reply {
                shard.receipts.push(receipt);
            }
            let committed = shard.invariants.durable().last().index;
            shard.answers.push(Answer { call: number, reply, clock, now_ms, committed, may_expire_late });
        }
    }

    /// Whether a voter's monotonic clock has been wild, and the other voters that run are no majority.
    fn needs_a_wild_clock(&self, id: NodeId, shard: usize) -> bool {
        let is_wild = |id: NodeId| self.machines[id].process.as_ref().map(|it| it.has_had_wild_clock);
        let membership = self.replica(id, shard).filter(|_| H::IS_NODE).map(|it| it.membership());
        membership.is_some_and(|all| {
            all.voters().any(|it| is_wild(it.id) == Some(true)) && !all.is_majority(|it| is_wild(it.id) == Some(false))
        })
    }

    fn check_majority(&mut self, id: NodeId, since: Time, request: usize) {
        let reached =
            self.scenario.machines().filter(|&other| other == id || self.link(other, id).heard >= since).count();
        self.violations.require(2 * reached > self.scenario.fewest_voters as usize, Rule::Majority, || {
            format!("request {request}, a sync, succeeded at n{id}, which had reached only {reached} since it came")
        });
    }
}

//! Open-loop clients, which make calls at a fixed rate. They batch, retry and look for leaders by the same rules as
//! `edkv-client`.

use std::collections::VecDeque;
use std::time::Duration;

use ed_raft::{NodeId, Time};
use fastrand::Rng;

use super::network::{Frame, Network, Route};
use super::outcome::Outcome;
use super::scenarios::{GREEDY_BYTES, Plan, Workload};

pub(super) const TICK: Duration = Duration::from_millis(1);
/// A call that could not be sent for this long is abandoned.
const TIMEOUT: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(5);
const REFRESH_INTERVAL: Duration = Duration::from_millis(15);
const SUSPECT_AFTER: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);
const MAX_IN_FLIGHT: usize = 4096;
pub(super) const CALL_BYTES: u64 = 50;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    Put,
    /// A put of [`GREEDY_BYTES`] in the first shard. The outcome does not count it among the puts.
    LargePut,
    Sync,
    /// Asks for the shard's leader.
    Refresh,
}

impl Kind {
    pub(super) fn value_bytes(self, plan: &Plan) -> usize {
        match self {
            Self::Put => plan.value_bytes as usize,
            Self::LargePut => GREEDY_BYTES,
            Self::Sync | Self::Refresh => 0,
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Call {
    pub(super) kind: Kind,
    pub(super) shard: u32,
    pub(super) made_at: Time,
}

/// A client's calls to one shard.
#[derive(Default)]
struct ShardQueue {
    leader: usize,
    /// When each call was made.
    queue: VecDeque<Time>,
    refused: Vec<Time>,
    in_flight: usize,
    /// After a refusal only one call is sent at a time, and each success raises this limit.
    most_in_flight: usize,
    /// Since when the shard's calls have made no progress.
    stuck_since: Option<Time>,
    retry_at: Time,
    refresh_at: Time,
}

/// A client's connection to one node.
#[derive(Clone, Default)]
struct Link {
    /// When each unanswered call was sent.
    awaited: VecDeque<Time>,
    is_refreshing: bool,
}

pub(super) struct Client {
    number: usize,
    workload: Workload,
    made: u64,
    queues: Vec<ShardQueue>,
    links: Vec<Link>,
}

impl Link {
    /// A slow connection batches calls for as long as the calls would wait in network queues anyway.
    fn should_batch(&self, now: Time) -> bool {
        self.awaited.len() >= 4
            && now - self.awaited[self.awaited.len() - 1] < now - self.awaited[0] - TICK.min(now - self.awaited[0])
    }
}

impl Client {
    pub(super) fn new(number: usize, workload: Workload, plan: &Plan) -> Self {
        let queue = |shard| ShardQueue {
            leader: plan.replicas(shard)[0],
            most_in_flight: MAX_IN_FLIGHT,
            ..ShardQueue::default()
        };
        let (queues, links) = ((0..plan.shards).map(queue).collect(), vec![Link::default(); plan.nodes()]);
        Self { number, workload, made: 0, queues, links }
    }

    pub(super) fn tick(&mut self, now: Time, plan: &Plan, rng: &mut Rng, network: &mut Network, outcome: &mut Outcome) {
        let Workload { kind, per_second, .. } = self.workload;
        let due = (now - Plan::LOAD_BEGINS).as_micros() as u64 * per_second / 1_000_000;
        for _ in std::mem::replace(&mut self.made, due)..due {
            let shard = if kind == Kind::LargePut { 0 } else { plan.draw_shard(rng) };
            self.queues[shard as usize].queue.push_back(now);
            outcome.note_made(Call { kind, shard, made_at: now });
        }
        let should_batch: Vec<bool> =
            self.links.iter().map(|link| kind == Kind::Put && link.should_batch(now)).collect();
        let was_refreshing: Vec<bool> = self.links.iter().map(|link| link.is_refreshing).collect();
        let bytes = CALL_BYTES + kind.value_bytes(plan) as u64;
        let route = |to| Route { from: self.number, to, is_control: false };
        for (shard, queue) in (0..).zip(&mut self.queues) {
            while let Some(made_at) = queue.queue.pop_front_if(|made_at| now - *made_at > TIMEOUT) {
                outcome.note_latency(Call { kind, shard, made_at }, now, self.workload.is_quiet);
            }
            if queue.refused.is_empty() && now >= queue.retry_at && !should_batch[queue.leader] {
                while let Some(made_at) = queue.queue.pop_front_if(|_| queue.in_flight < queue.most_in_flight) {
                    queue.in_flight += 1;
                    queue.stuck_since.get_or_insert(now);
                    self.links[queue.leader].awaited.push_back(now);
                    network.write(route(queue.leader), bytes, Frame::Call(Call { kind, shard, made_at }));
                }
            }
            if queue.stuck_since.is_some_and(|since| now - since > SUSPECT_AFTER) && now >= queue.refresh_at {
                queue.refresh_at = now + queue.pause(now, REFRESH_INTERVAL, plan);
                for node in plan.replicas(shard) {
                    let call = Call { kind: Kind::Refresh, shard, made_at: now };
                    if !was_refreshing[node] {
                        network.write(route(node), CALL_BYTES, Frame::Call(call));
                        self.links[node].is_refreshing = true;
                    }
                }
            }
        }
    }

    pub(super) fn hear(&mut self, now: Time, plan: &Plan, node: usize, frame: &Frame, outcome: &mut Outcome) {
        let &Frame::Reply(call, has_succeeded, leader) = frame else { return };
        let queue = &mut self.queues[call.shard as usize];
        if call.kind == Kind::Refresh {
            self.links[node].is_refreshing = false;
        } else {
            self.links[node].awaited.pop_front();
            outcome.note_reply(call, has_succeeded, now, self.workload.is_quiet);
            queue.in_flight = queue.in_flight.saturating_sub(usize::from(node == queue.leader));
            if has_succeeded {
                queue.most_in_flight = MAX_IN_FLIGHT.min(queue.most_in_flight + 16);
                queue.stuck_since = (queue.in_flight > 0).then_some(now);
            } else {
                queue.refused.push(call.made_at);
                (queue.retry_at, queue.most_in_flight) = (now + queue.pause(now, RETRY, plan), 1);
            }
        }
        if let Some(leader) = leader.map(|NodeId(id)| id as usize).filter(|&it| it != queue.leader)
            && (leader == node || node == queue.leader)
        {
            (queue.leader, queue.in_flight, queue.retry_at) = (leader, 0, now);
        }
        if queue.in_flight == 0 {
            queue.refused.drain(..).rev().for_each(|made_at| queue.queue.push_front(made_at));
        }
    }

    /// Counts every shard of a silent `node` as stuck, even one whose calls are held back for a batch.
    pub(super) fn suspect(&mut self, node: usize, now: Time) {
        self.queues.iter_mut().filter(|it| it.leader == node).for_each(|it| _ = it.stuck_since.get_or_insert(now));
    }

    /// Drops the outstanding calls to a node that was partitioned.
    pub(super) fn reconnect(&mut self, node: usize) {
        self.links[node] = Link::default();
        self.queues.iter_mut().filter(|queue| queue.leader == node).for_each(|queue| queue.in_flight = 0);
    }
}

impl ShardQueue {
    fn pause(&self, now: Time, least: Duration, plan: &Plan) -> Duration {
        let stuck_for = self.stuck_since.filter(|_| plan.clients_back_off).map_or(Duration::ZERO, |since| now - since);
        (stuck_for / 8).clamp(least, LONGEST_PAUSE)
    }
}

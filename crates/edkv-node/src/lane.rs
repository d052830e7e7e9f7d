//! A lane is a thread that replicates some of the node's shards.
//!
//! In each *round* it collects from those that have something to do. All that they have for one peer leaves in one
//! packet, and all that they have for the disk in one batch. It has its own links to each peer, and reads the
//! links of the peers' lanes.
//!
//! The shards that lead here are dealt round as many lanes as their [`Spread`] calls for. One that follows goes to the
//! lane that reads its leader's letters, so that they need no second thread.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ed_raft::{Term, Time};
use edkv_log::Batch;

use crate::clock;
use crate::node::Node;
use crate::peers::{Hearing, Links};
use crate::placing::Reign;
use crate::shard::{FlushToken, Now, Output, Shard};
use crate::spread::Spread;

/// The most snapshots that a lane sends at once. They share its connections with everything else.
const MAX_TRANSFERS: usize = 2;
/// How long windows stay narrow after the last straggler. If they opened at once, an overload would soon make another.
const NARROW_FOR: Duration = Duration::from_secs(10);

pub(crate) struct Lane {
    node: Arc<Node>,
    number: usize,
    shards: BTreeMap<u32, Tended>,
    links: Links,
    output: Output,
    batch: Batch,
    tokens: Vec<(u32, FlushToken)>,
    /// The shards to pass on when the round is over, each with its next lane.
    leaving: Vec<(u32, usize)>,
    /// When it last reported to the [`Spread`], and its processor time then.
    reported: (Time, Duration),
}

/// What a lane remembers of a shard between rounds.
#[derive(Clone, Copy)]
struct Tended {
    due: Time,
    transferring: bool,
    has_straggler: bool,
    /// It stays for a heartbeat at least. Two lanes that each saw reason to pass it on would otherwise do nothing else.
    arrived_at: Time,
}

/// What a lane keeps count of during a round.
struct Round {
    now: Now,
    /// How many lanes are in use.
    lanes: usize,
    /// How many snapshots it is sending.
    transfers: usize,
    /// The age of the oldest speculative write that it has met.
    longest_wait: Duration,
    is_narrow: bool,
}

/// Who leads a shard, as its lane last told the rest of the node.
#[derive(Clone, Copy, Default)]
pub(crate) struct Leadership {
    leading: Option<Term>,
    reign: Option<Reign>,
}

impl Lane {
    pub(crate) async fn run(node: Arc<Node>, number: usize) {
        let mut lane = Self {
            links: Links::new(node.clone(), number),
            node: node.clone(),
            number,
            shards: BTreeMap::new(),
            output: Output::default(),
            batch: Batch::new(),
            tokens: Vec::new(),
            leaving: Vec::new(),
            reported: Default::default(),
        };
        let inbox = &node.lanes[number];
        let alarm = inbox.alarm().expect("a node that is starting has a file descriptor to spare");
        loop {
            let began = clock::now().time;
            lane.report_work(began);
            lane.read_inbox();
            let due = lane.round();
            Hearing::follow_round(clock::now().time - began);
            inbox.sleep_until(&alarm, due).await;
            lane.report_stall(due.max(began));
        }
    }

    fn report_work(&mut self, now: Time) {
        if now - self.reported.0 >= Spread::REPORT_EVERY {
            let (_, before) = std::mem::replace(&mut self.reported, (now, clock::worked()));
            self.node.spread.lock().report(self.reported.1 - before, now);
        }
    }

    /// Slow syncs after a stall are no fault of the network's, and the operator needs to know which it was.
    fn report_stall(&self, due: Time) {
        let late = clock::now().time - due;
        if late > self.node.cluster.timing.lease / 2 {
            tracing::warn!(lane = self.number, "stalled for {late:.0?}: the machine is paused or short of processor");
        }
    }

    fn read_inbox(&mut self) {
        let (inbox, now) = (&self.node.lanes[self.number], clock::now());
        for (shard, token) in inbox.take_flushed() {
            self.node.with_shard(shard, |shard| shard.flushed(now, token));
        }
        for (shard, due) in inbox.take_stirred() {
            // One that has gone to another lane since was stirred again there, and collected from in full.
            if self.node.lane_of(shard) == self.number {
                let arrival = Tended { due, transferring: false, has_straggler: false, arrived_at: now.time };
                let tended = self.shards.entry(shard).or_insert(arrival);
                tended.due = tended.due.min(due);
            }
        }
    }

    /// Collects from every shard that is due, and returns when the next one will be.
    fn round(&mut self) -> Time {
        let now = clock::now();
        let transfers = self.shards.values().filter(|tended| tended.transferring).count();
        let lanes = self.node.spread.lock().lanes();
        let is_narrow = now.time < *self.node.narrow_until.lock();
        let mut round = Round { now, lanes, transfers, longest_wait: Duration::ZERO, is_narrow };
        for (number, mut tended) in self.due_by(now.time) {
            match self.tend(number, &mut tended, &mut round) {
                true => self.shards.insert(number, tended),
                false => self.shards.remove(&number),
            };
        }
        self.links.flush();
        if self.shards.values().any(|tended| tended.has_straggler) {
            *self.node.narrow_until.lock() = now.time + NARROW_FOR;
        }
        self.node.lanes[self.number].set_beats(round.longest_wait, round.lanes, now.time);
        self.node.log.submit(&mut self.batch, &mut self.tokens);
        // Only now, so that a shard's records reach the log in order.
        self.leaving.drain(..).for_each(|(shard, lane)| self.node.pass_to_lane(shard, lane));
        self.shards.values().map(|tended| tended.due).fold(self.links.review(now.time), Time::min)
    }

    /// Stragglers go first, or the others' new writes would have congested their links in every round.
    fn due_by(&self, now: Time) -> Vec<(u32, Tended)> {
        let due = self.shards.iter().filter(|(_, tended)| tended.due <= now);
        let mut due: Vec<_> = due.map(|(&number, &tended)| (number, tended)).collect();
        due.sort_by_key(|(_, tended)| !tended.has_straggler);
        due
    }

    /// Collects from one shard, and returns whether that is still this lane's.
    fn tend(&mut self, number: u32, tended: &mut Tended, round: &mut Round) -> bool {
        // Snapshots are spread over all the lanes, and the parts of each must take one connection.
        let (now, transfer_lane) = (round.now, self.node.dealt_to(number, self.node.lanes.len()));
        let may_transfer = round.transfers < MAX_TRANSFERS && transfer_lane == self.number;
        round.transfers -= usize::from(tended.transferring);
        let collect = |shard: &mut Shard| {
            let waited = shard.replica().tail(now.time).unwrap_or_default().age;
            round.longest_wait = round.longest_wait.max(waited);
            shard.note_links(|peer| self.links.state(peer, now.time));
            shard.narrow_window(round.is_narrow);
            tended.due = shard.collect(now, may_transfer, &mut self.output);
            tended.has_straggler = shard.replica().has_straggler(now.time);
            tended.transferring = shard.is_transferring();
            (Leadership::of(shard), shard.replica().snapshot_wanted(now.time).is_some())
        };
        let collected = self.node.with_shard_quietly(number, collect);
        let (leadership, wants_transfer) = collected.unwrap_or_default();
        leadership.report(number, self.node.replace_leadership(number, leadership), &self.node);
        if collected.is_none() {
            return false;
        }
        round.transfers += usize::from(tended.transferring);

        let token = self.output.deliver(number, &mut self.batch, |to, letter| match letter.is_express() {
            true => self.node.express.send(to, number, letter),
            false => self.links.send(to, number, letter),
        });
        self.tokens.extend(token.map(|token| (number, token)));
        self.node.log.discard(self.output.take_garbage());

        let next_lane = match leadership.leading {
            _ if now.time - tended.arrived_at < self.node.cluster.timing.heartbeat => self.number,
            None => self.node.heard_on(number),
            Some(_) if tended.transferring => self.number,
            Some(_) if wants_transfer => transfer_lane,
            Some(_) => self.node.dealt_to(number, round.lanes),
        };
        self.leaving.extend((next_lane != self.number).then_some((number, next_lane)));
        next_lane == self.number
    }
}

impl Leadership {
    fn of(shard: &Shard) -> Self {
        Self { leading: shard.replica().leading(), reign: Reign::of(shard) }
    }

    /// Tells the rest of the node what has changed.
    fn report(&self, shard: u32, before: Self, node: &Node) {
        if self.leading.is_some() && self.leading != before.leading {
            node.metrics.elections.inc();
            node.deal(shard);
        }
        if let Some(reign) = before.reign.filter(|_| before.leading.is_some() && self.leading.is_none()) {
            tracing::info!(shard = reign.shard, epoch = reign.epoch.0, "no longer leading");
        }
        if let Some(reign) = self.reign.filter(|_| self.reign != before.reign) {
            node.leaders.learn(reign);
            if reign.leader == node.id() && before.reign.is_none_or(|old| old.epoch != reign.epoch) {
                tracing::info!(shard = reign.shard, epoch = reign.epoch.0, "serving");
            }
        }
    }
}

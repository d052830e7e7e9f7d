//! A lane is a thread that replicates some of the node's shards.
//!
//! In each *round* it collects from those that have something to do. All that they have for one peer leaves in one
//! packet, and all that they have for the disk in one batch. It has its own links to each peer, and reads the
//! links of the peers' lanes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ed_raft::{NodeId, Term, Time};
use edkv_log::Batch;

use crate::clock;
use crate::node::Node;
use crate::peers::Links;
use crate::placing::Reign;
use crate::shard::{FlushToken, Output, Shard};

/// The most snapshots that a lane sends at once. They share its connections with everything else.
const MAX_TRANSFERS: usize = 2;

pub(crate) struct Lane {
    node: Arc<Node>,
    number: usize,
    shards: BTreeMap<u32, Tended>,
    links: Links,
    output: Output,
    batch: Batch,
    tokens: Vec<(u32, FlushToken)>,
}

/// What a lane remembers of a shard between rounds.
#[derive(Clone, Copy, Default)]
struct Tended {
    due: Time,
    transferring: bool,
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
        };
        let inbox = &node.lanes[number];
        let alarm = inbox.alarm().expect("a node that is starting has a file descriptor to spare");
        loop {
            let began = clock::now().time;
            lane.read_news();
            let due = lane.round();
            inbox.sleep_until(&alarm, due).await;
            lane.report_stall(due.max(began));
        }
    }

    /// An election that follows a stall is no fault of the network's, and the operator needs to know which it was.
    fn report_stall(&self, due: Time) {
        let late = clock::now().time - due;
        if late > self.node.cluster.timing.lease / 2 {
            tracing::warn!(lane = self.number, "stalled for {late:.0?}: the machine is paused or short of processor");
        }
    }

    fn read_news(&mut self) {
        let (inbox, now) = (&self.node.lanes[self.number], clock::now());
        for (shard, token) in inbox.take_flushed() {
            self.node.with_shard(shard, |shard| shard.flushed(now, token));
        }
        for (shard, due) in inbox.take_stirred() {
            let tended = self.shards.entry(shard).or_default();
            tended.due = tended.due.min(due);
        }
    }

    /// Collects from every shard that is due, and returns when the next one will be.
    fn round(&mut self) -> Time {
        let now = clock::now();
        let mut transfers = self.shards.values().filter(|tended| tended.transferring).count();
        let mut longest_wait = Duration::ZERO;
        self.shards.retain(|&number, tended| {
            if tended.due > now.time {
                return true;
            }
            let collect = |shard: &mut Shard| {
                shard.note_congestion(|peer| self.links.is_congested(peer));
                longest_wait = longest_wait.max(shard.replica().tail(now.time).unwrap_or_default().age);
                Tended::after(shard.collect(now, transfers < MAX_TRANSFERS, &mut self.output), shard)
            };
            let collected = self.node.with_shard_quietly(number, collect);
            let before = std::mem::replace(tended, collected.unwrap_or_default());
            transfers = transfers + usize::from(tended.transferring) - usize::from(before.transferring);
            tended.report(before, &self.node);

            let send = |to: NodeId, letter| self.links.send(to, number, letter);
            self.tokens.extend(self.output.deliver(number, &mut self.batch, send).map(|token| (number, token)));
            self.node.log.discard(self.output.take_garbage());
            collected.is_some()
        });
        self.links.flush();
        self.node.lanes[self.number].note_wait(longest_wait, now.time);
        self.node.log.submit(&mut self.batch, &mut self.tokens);
        self.shards.values().map(|tended| tended.due).fold(self.links.review(now.time), Time::min)
    }
}

impl Tended {
    fn after(due: Time, shard: &Shard) -> Self {
        Self { due, transferring: shard.is_transferring(), leading: shard.replica().leading(), reign: Reign::of(shard) }
    }

    /// Tells the rest of the node what has changed.
    fn report(&self, before: Self, node: &Node) {
        if self.leading.is_some() && self.leading != before.leading {
            node.metrics.elections.inc();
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

//! A lane is a thread that replicates some of the node's shards.
//!
//! In each *round* it collects from those that have something to do. All that they have for one peer leaves in one
//! packet, and all that they have for the disk in one batch. It has a connection to each peer, and reads the
//! connections of the peers' lanes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use ed_raft::{NodeId, Term, Time};
use edkv_log::Batch;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::clock;
use crate::leaders::Reign;
use crate::node::Node;
use crate::peers::{Frame, Links};
use crate::shard::{Mark, Output, Shard, Urgency};

/// The most snapshots that a lane sends at once. They share its connections with everything else.
const MAX_TRANSFERS: usize = 2;
/// The longest that a lane sleeps.
const MAX_SLEEP: Duration = Duration::from_secs(1);

/// How other threads reach a lane.
#[derive(Default)]
pub(crate) struct Inbox {
    news: Mutex<News>,
    bell: Notify,
}

/// Bounded, because a shard is stirred only when its urgency rises, and has one mark in each batch.
#[derive(Default)]
struct News {
    stirred: Vec<(u32, Urgency)>,
    flushed: Vec<(u32, Mark)>,
}

impl Inbox {
    pub(crate) fn stir(&self, shard: u32, urgency: Urgency) {
        self.news.lock().stirred.push((shard, urgency));
        self.bell.notify_one();
    }

    /// Passes on a mark that is now on disk. Follow the last with [`Self::ring`].
    pub(crate) fn flushed(&self, shard: u32, mark: Mark) {
        self.news.lock().flushed.push((shard, mark));
    }

    pub(crate) fn ring(&self) {
        self.bell.notify_one();
    }
}

pub(crate) struct Lane {
    node: Arc<Node>,
    number: usize,
    shards: BTreeMap<u32, Tended>,
    links: Links,
    output: Output,
    batch: Batch,
    marks: Vec<(u32, Mark)>,
    news: News,
}

/// What a lane remembers of a shard between rounds.
#[derive(Clone, Copy, Default)]
struct Tended {
    due: Time,
    memory: u64,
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
            marks: Vec::new(),
            news: News::default(),
        };
        loop {
            lane.read_news();
            let due = lane.round();
            let sleep = (due - clock::now().time).min(MAX_SLEEP);
            let _ = tokio::time::timeout(sleep, node.lanes[number].bell.notified()).await;
            // Letters that have arrived come before timers, and the links must get their turn to write.
            tokio::task::yield_now().await;
        }
    }

    fn read_news(&mut self) {
        std::mem::swap(&mut self.news, &mut self.node.lanes[self.number].news.lock());
        let now = clock::now();
        for (shard, mark) in self.news.flushed.drain(..) {
            self.node.with_shard_quietly(shard, |shard| shard.flushed(now, mark));
            self.news.stirred.push((shard, Urgency::News));
        }
        for (shard, _) in self.news.stirred.drain(..) {
            self.shards.entry(shard).or_default().due = Time::ZERO;
        }
    }

    /// Collects from every shard that is due, and returns when the next one will be.
    fn round(&mut self) -> Time {
        let now = clock::now();
        let mut transfers = self.shards.values().filter(|tended| tended.transferring).count();
        self.shards.retain(|&number, tended| {
            if tended.due > now.time {
                return true;
            }
            let collect = |shard: &mut Shard| {
                shard.note_congestion(|peer| self.links.is_congested(peer));
                Tended::after(shard.collect(now, transfers < MAX_TRANSFERS, &mut self.output), shard)
            };
            let collected = self.node.with_shard_quietly(number, collect);
            let before = std::mem::replace(tended, collected.unwrap_or_default());
            transfers = transfers + usize::from(tended.transferring) - usize::from(before.transferring);
            tended.report(before, &self.node);

            let send = |to: NodeId, letter| self.links.send(to, &Frame::Letter { shard: number, letter });
            self.marks.extend(self.output.deliver(number, &mut self.batch, send).map(|mark| (number, mark)));
            self.node.log.discard(self.output.take_garbage());
            collected.is_some()
        });
        self.links.flush();
        self.node.log.submit(&mut self.batch, &mut self.marks);
        self.shards.values().map(|tended| tended.due).min().unwrap_or(Time::NEVER)
    }
}

impl Tended {
    fn after(due: Time, shard: &Shard) -> Self {
        let (replica, epoch) = (shard.replica(), shard.replica().ledger().last().term);
        let settled_leader = replica.leader().filter(|_| epoch == replica.term());
        Self {
            due,
            memory: shard.store().memory() as u64,
            transferring: shard.is_transferring(),
            leading: replica.leading(),
            reign: settled_leader.map(|leader| Reign {
                shard: shard.number(),
                epoch,
                leader,
                arrival: shard.arrival(),
            }),
        }
    }

    /// Tells the rest of the node what has changed.
    fn report(&self, before: Self, node: &Node) {
        if self.memory != before.memory {
            node.memory.fetch_add(self.memory.wrapping_sub(before.memory), Ordering::Relaxed);
        }
        if self.leading.is_some() && self.leading != before.leading {
            node.metrics.elections.inc();
        }
        if let Some(reign) = self.reign.filter(|_| self.reign != before.reign) {
            node.leaders.learn(reign);
            if reign.leader == node.id() && before.reign.is_none_or(|old| old.epoch != reign.epoch) {
                tracing::info!(shard = reign.shard, epoch = reign.epoch.0, "serving");
            }
        }
    }
}

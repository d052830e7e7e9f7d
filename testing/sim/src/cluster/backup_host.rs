//! The simulated host of [`edkv_copy`]: a clock, a cluster and a disk. Requests are delayed, and replies are lost.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ed_raft::{NodeId, Time};
use edkv_copy::{Clock, Node, ShardStream, Sink, Source, Survey};
use edkv_core::backup::{Changes, PointsPlan, Trail, TrailEnd, Write, has_placed_slots, take_points};
use edkv_core::rebalance::Host;
use edkv_core::replica::Shard;
use edkv_wire::{META_GROUP, Receipt};
use fastrand::Rng;
use futures_util::{Stream, TryStreamExt};

use super::backups::{Mail, Simulated};
use super::{Cluster, MachineId, TICK};
use crate::host::chunks_of;
use crate::rng::RngExt;

/// The command's `--timeout`.
pub(super) const TIMEOUT: Duration = Duration::from_secs(2);

/// Runs in every tick, until it returns true.
type Job = Box<dyn FnMut(&Cluster) -> bool>;

/// The command's machine.
#[derive(Clone)]
pub(super) struct Terminal(Rc<Shared>);

struct Shared {
    now: Cell<Time>,
    rng: RefCell<Rng>,
    /// How many of a thousand reads of writes lose their reply, and how many find that their trail has overflowed.
    mishaps: Cell<u32>,
    jobs: RefCell<Vec<Job>>,
    wakers: RefCell<Vec<Waker>>,
    mail: Rc<RefCell<Mail>>,
}

pub(super) struct Connection {
    terminal: Terminal,
    /// The source's machine, and when its process started.
    process: (MachineId, Time),
    chunks: std::vec::IntoIter<Vec<u8>>,
    trail: Option<Trail>,
}

/// What the command has saved of one shard.
pub(super) struct Saved {
    terminal: Terminal,
    pub(super) chunks: RefCell<Option<Vec<Vec<u8>>>>,
    pub(super) writes: RefCell<Vec<Write>>,
}

impl Terminal {
    pub(super) fn new(mut rng: Rng, mail: Rc<RefCell<Mail>>) -> Self {
        let (mishaps, (now, jobs, wakers)) = (rng.pick(&[0, 3, 15]).into(), Default::default());
        Self(Rc::new(Shared { now, rng: rng.into(), mishaps, jobs, wakers, mail }))
    }

    pub(super) fn heal(&self) {
        self.0.mishaps.set(0);
    }

    pub(super) fn new_sink(&self) -> Saved {
        Saved { terminal: self.clone(), chunks: None.into(), writes: RefCell::default() }
    }

    /// Answers the command's requests. Poll the command afterwards.
    pub(super) fn tick(&self, cluster: &Cluster) {
        self.0.now.set(cluster.now);
        self.0.jobs.borrow_mut().retain_mut(|job| !job(cluster));
        self.0.wakers.take().into_iter().for_each(Waker::wake);
    }

    async fn until<T>(&self, mut outcome: impl FnMut() -> Option<T>) -> T {
        poll_fn(|context| {
            self.0.wakers.borrow_mut().push(context.waker().clone());
            outcome().map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    async fn delay(&self) {
        let longest = self.0.rng.borrow_mut().pick(&[Duration::ZERO, Duration::ZERO, TICK, 5 * TICK]);
        let delay = self.0.rng.borrow_mut().up_to(longest);
        self.sleep(delay).await;
    }

    /// Has `answer` tried in every tick, until it gives something or the command times out.
    async fn ask<T: 'static>(&self, answer: impl Fn(&Cluster) -> Option<T> + 'static) -> Result<T> {
        self.delay().await;
        let (reply, deadline) = (Rc::new(Cell::new(None)), self.0.now.get() + TIMEOUT);
        let sender = reply.clone();
        self.0.jobs.borrow_mut().push(Box::new(move |cluster| {
            let answer = answer(cluster);
            let is_over = answer.is_some() || cluster.now >= deadline;
            sender.set(is_over.then_some(answer));
            is_over
        }));
        self.until(|| reply.take()).await.context("timed out")
    }

    fn has_mishap(&self) -> bool {
        self.0.rng.borrow_mut().u32(..1_000) < self.0.mishaps.get()
    }
}

impl Clock for Terminal {
    fn now(&self) -> Duration {
        self.0.now.get() - Time::ZERO
    }

    fn unix_ms(&self) -> u64 {
        self.now().as_millis() as u64
    }

    async fn sleep(&self, time: Duration) {
        let due = self.now() + time;
        self.until(|| (self.now() >= due).then_some(())).await;
    }
}

impl Source for Terminal {
    type Stream = Connection;

    async fn survey(&self) -> Survey {
        let survey = self.ask(|cluster| Some(cluster.survey())).await.unwrap_or_default();
        self.delay().await;
        survey
    }

    async fn shard_count(&self) -> Option<u32> {
        self.ask(|cluster| Some(cluster.placement()?.slots.shard_count())).await.ok()
    }

    async fn open(&self, node: &Node, shard: u32, shards: u32, _shared: bool) -> Result<(Connection, Receipt)> {
        let name = node.id.clone();
        let begin = move |cluster: &Cluster| {
            let (id, node) = cluster.awake().find(|&(id, _)| cluster.machines[id].name == name)?;
            let placement = node.placement();
            let export = |replica: &mut Shard| {
                let is_current = placement.slots.shard_count() == shards && has_placed_slots(replica, &placement);
                is_current.then(|| replica.export_with_trail())?
            };
            Some(((id, node.started_at), node.with_shard(shard, export)??))
        };
        let (process, (export, trail)) = self.ask(begin).await?;
        let chunks = chunks_of(export.keys).into_iter();
        Ok((Connection { terminal: self.clone(), process, chunks, trail: Some(trail) }, export.as_of))
    }

    async fn take_points(&self, _node: &Node, plan: PointsPlan) -> Result<Vec<Receipt>> {
        let PointsPlan { leaders, may_lack_shards, patience } = plan;
        let numbered = move |cluster: &Cluster| {
            let number = |(name, shards): (String, _)| Some((NodeId(cluster.machine_named(&name)? as u32), shards));
            Some(leaders.iter().cloned().filter_map(number).collect())
        };
        let shards = self.ask(numbered).await?;
        let mut leaders = Simulated { mail: self.0.mail.clone(), lateness: Duration::ZERO };
        Ok(take_points(&mut leaders, shards, may_lack_shards, patience).await)
    }
}

impl Connection {
    /// Waits for a source that is paused, and fails once its process has ended.
    async fn reach_source(&self) -> Result<()> {
        let (id, started_at) = self.process;
        let is_alive = move |cluster: &Cluster| {
            let is_alive = cluster.node(id).is_some_and(|node| node.started_at == started_at);
            (!is_alive || cluster.machines[id].idle_until <= cluster.now).then_some(is_alive)
        };
        ensure!(self.terminal.ask(is_alive).await?, "the connection was reset");
        Ok(())
    }
}

impl ShardStream for Connection {
    async fn next_chunk(&mut self) -> Result<Option<Vec<u8>>> {
        self.reach_source().await?;
        Ok(self.chunks.next())
    }

    async fn changes(&mut self) -> Result<Result<Changes, TrailEnd>> {
        self.reach_source().await?;
        let changes = self.trail.as_ref().expect("no writes are read after `unfollow`").read();
        ensure!(!self.terminal.has_mishap(), "the reply was lost");
        Ok(if self.terminal.has_mishap() { Err(TrailEnd::Overflowed) } else { changes })
    }

    async fn unfollow(&mut self) {
        self.trail = None;
    }
}

impl Sink for Saved {
    async fn save_snapshot(&self, chunks: impl Stream<Item = Result<Vec<u8>>>) -> Result<()> {
        self.chunks.replace(Some(chunks.try_collect().await?));
        Ok(())
    }

    async fn save_writes(&self, writes: Vec<Write>) -> Result<u64> {
        self.terminal.delay().await;
        self.writes.borrow_mut().extend(writes);
        Ok(self.writes.borrow().iter().map(|write| write.effect.len() as u64).sum())
    }
}

impl Cluster {
    fn survey(&self) -> Survey {
        let describe = |(id, node): (MachineId, &super::Node)| {
            let shards = node.shards.borrow();
            let replicas = shards.range(..META_GROUP).map(|(_, shard)| shard.status(node.now(), |_| None)).collect();
            let id = self.machines[id].name.clone();
            Node { id, address: String::new(), is_ready: true, is_crowded: false, replicas }
        };
        Survey::new(self.placement().map(|it| (it.name.clone(), it.first_id())), self.awake().map(describe).collect())
    }
}

//! Runs of the archive's real keepers, rounds and pruning, while leaders fail, shards move and split, and the bucket is slow.
//!
//! The clients and the check of a moment are those of [`backups`](super::backups). Each moment is restored once it has been
//! made, and all that pruning leaves must be whole. In the end the faults stop, and there must be a new moment.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use ed_raft::{NodeId, Time};
use edkv_archive::{Answering, Archive, Ask, Keeper, Nodes, Objects, Part, Replay, Reply, Upload, View, make_moment};
use edkv_cluster::AdminOp;
use edkv_core::backup::{PointsPlan, Write, take_points};
use edkv_core::rebalance::Host;
use edkv_wire::{Receipt, SLOTS, SlotMap};
use futures_util::{FutureExt, StreamExt};

use super::backups::{Chains, Mail, PointRequests, Simulated, keys_at};
use super::faults::Fault;
use super::splits::Splitter;
use super::{Cluster, FAULT_TICKS, MachineId, TICK};
use crate::rng::RngExt;
use crate::{Count, Rule};

const MOST_SHARDS: u32 = 8;
/// Once the cluster has healed, a round that began afterwards must make a moment in so many ticks.
const LAST_TICKS: u32 = 4_000;
const ROUND_EVERY: Duration = Duration::from_millis(300);
/// Set in this order.
const SETTINGS: [(&str, &str); 2] = [("archive.every", "100ms"), ("archive.keep", "6s")];

/// A machine, and when its process started.
type Process = (MachineId, Time);

/// A bucket that answers at once. The keepers' uploads are delayed on their way to it.
#[derive(Clone, Default)]
struct Memory(Rc<RefCell<BTreeMap<String, Bytes>>>);

/// What the node that runs a round shares with the simulator.
struct Leader {
    view: RefCell<Option<View>>,
    machines: Vec<String>,
    points: Rc<RefCell<Mail>>,
    unsent: RefCell<Vec<(NodeId, Ask)>>,
    /// How many replies may still come.
    awaited: Cell<usize>,
    replies: RefCell<Vec<(NodeId, Reply)>>,
}

struct Round {
    process: Process,
    leader: Rc<Leader>,
    making: Pin<Box<dyn Future<Output = Result<u64>>>>,
    began: Time,
}

struct Request {
    to: NodeId,
    arrival: Time,
    /// After this, the leader no longer waits.
    deadline: Time,
    ask: Ask,
    /// The process that has taken the request.
    answering: Option<(Process, Answering)>,
    leader: Option<Rc<Leader>>,
}

#[derive(Default)]
struct Archiving {
    bucket: Memory,
    /// Each with its uploads, and when those end.
    keepers: BTreeMap<Process, (Keeper, Vec<(Time, Upload)>)>,
    round: Option<Round>,
    next_round_at: Time,
    requests: Vec<Request>,
    chains: Chains,
    points: PointRequests,
    /// The longest that an upload or a request takes.
    slowness: Duration,
}

impl Objects for Memory {
    async fn put(&self, path: &str, bytes: Bytes) -> Result<()> {
        self.0.borrow_mut().insert(path.to_owned(), bytes);
        Ok(())
    }

    async fn get(&self, path: &str) -> Result<Option<Bytes>> {
        Ok(self.0.borrow().get(path).cloned())
    }

    async fn has(&self, path: &str) -> Result<bool> {
        Ok(self.0.borrow().contains_key(path))
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>> {
        let name = |path: &String| Some(path.strip_prefix(folder)?.split('/').nth(1)?.to_owned());
        let mut names = Vec::from_iter(self.0.borrow().keys().filter_map(name));
        names.dedup();
        Ok(names)
    }

    async fn delete(&self, paths: Vec<String>) -> Result<()> {
        paths.iter().for_each(|path| drop(self.0.borrow_mut().remove(path)));
        Ok(())
    }
}

impl Nodes for Leader {
    fn view(&self) -> Option<View> {
        self.view.borrow().clone()
    }

    async fn take_points(&self, PointsPlan { leaders, may_lack_shards, patience }: PointsPlan) -> Vec<Receipt> {
        let number = |(name, shards)| Some((NodeId(self.machines.iter().position(|it| *it == name)? as u32), shards));
        let mut simulated = Simulated { mail: self.points.clone(), lateness: Duration::ZERO };
        take_points(&mut simulated, leaders.into_iter().filter_map(number).collect(), may_lack_shards, patience).await
    }

    async fn ask(&self, asks: Vec<(NodeId, Ask)>) -> Vec<(NodeId, Reply)> {
        self.awaited.set(asks.len());
        self.unsent.replace(asks);
        poll_fn(|_| if self.awaited.get() == 0 { Poll::Ready(self.replies.take()) } else { Poll::Pending }).await
    }
}

impl Cluster {
    pub(super) fn play_archive(&mut self) {
        self.splitter = Some(Splitter::idle(self.rng.fork(), 100, 0));
        let (replicas, shards) = (self.rng.pick(&[3, 3, 5]), self.rng.u32(2..=4));
        self.lay_out(replicas, shards, 2);
        self.faults = vec![(Fault::Crash, 4), (Fault::Pause, 3), (Fault::Partition, 6), (Fault::Reboot, 1)];
        let slowness = self.rng.pick(&[TICK, TICK, 5 * TICK, 40 * TICK]);
        let (mut archiving, mut settings) = (Archiving { slowness, ..Archiving::default() }, SETTINGS.into_iter());
        // `backups` delays the requests for points. Here that would leave few moments.
        archiving.points.are_prompt = true;
        let faults_in_a_thousand = self.rng.pick(&[0, 2, 8]);
        for _ in 0..FAULT_TICKS {
            if let Some(placement) = self.placement() {
                let set = |(name, value): (&str, &str)| AdminOp::Set { name: name.into(), value: value.into() };
                self.op = self.op.take().or_else(|| settings.next().map(set));
                self.move_now_and_then(&placement);
                if self.rng.u32(..1_000) < 3 {
                    let at = self.rng.u16(1..SLOTS);
                    self.order_split(&placement, at, MOST_SHARDS);
                }
                if self.rng.u32(..1_000) < faults_in_a_thousand {
                    self.inject_fault();
                }
                self.run_archive(&mut archiving);
            } else {
                self.operate();
            }
            self.tick();
        }
        self.heal();
        archiving.slowness = TICK;
        let healed_at = self.now;
        let is_current = (0..LAST_TICKS).any(|_| {
            self.tick();
            self.run_archive(&mut archiving).is_some_and(|began| began > healed_at)
        });
        self.violations.require(is_current, Rule::Outage, || "a healthy cluster makes no moment".into());
        let Some(placement) = self.placement() else { return };
        self.check_none_is_lost(&archiving.chains, |key, _| placement.slots.shard_of_key(key));
    }

    /// One tick of the clients, the keepers and the round. If that has made a moment, returns when it began.
    fn run_archive(&mut self, archiving: &mut Archiving) -> Option<Time> {
        let placement = self.placement()?;
        let shard = placement.slots.shard_of_key(archiving.chains.next_key());
        if self.leader(shard).is_none() {
            archiving.chains.skip_key(shard);
        } else {
            self.write_in_turn(&mut archiving.chains, shard);
        }
        self.answer_requests(&mut archiving.points);
        self.run_keepers(archiving);
        self.carry_requests(archiving);

        let archive = Archive { objects: archiving.bucket.clone(), cluster: placement.first_id() };
        let (began, made) = self.run_round(archiving, &archive)?;
        self.trace(format_args!("MOMENT {made:?}"));
        let (unix_ms, keep) = (made.ok()?, placement.settings.archive.keep);
        let checking = async {
            let (slots, keys) = restore(&archive, unix_ms).await?;
            self.check_moment(&mut archiving.chains, began, &keys, |key, _| slots.shard_of_key(key));
            let objects = archive.objects.0.borrow().len();
            archive.prune(unix_ms, keep.unwrap_or(Duration::from_secs(3_600))).await?;
            if archive.objects.0.borrow().len() + 1 < objects {
                self.stats.count(Count::Prunings);
            }
            // The oldest is the likeliest to have lost an object.
            restore(&archive, archive.moments().await?[0]).await.map(drop)
        };
        let outcome = checking.now_or_never().expect("the bucket answers at once");
        self.violations.require(outcome.is_ok(), Rule::Backup, || format!("a moment cannot be restored: {outcome:?}"));
        self.stats.count(Count::Moments);
        Some(began)
    }

    fn awake_process(&self, (id, started_at): Process) -> Option<&super::Node> {
        self.awake().find(|&(awake, node)| (awake, node.started_at) == (id, started_at)).map(|(_, node)| node)
    }

    fn is_running(&self, (id, started_at): Process) -> bool {
        self.node(id).is_some_and(|node| node.started_at == started_at)
    }

    fn run_keepers(&mut self, Archiving { keepers, bucket, slowness, .. }: &mut Archiving) {
        keepers.retain(|&process, _| self.is_running(process));
        let mut rng = self.rng.fork();
        for (id, node) in self.awake() {
            let (keeper, uploads) =
                keepers.entry((id, node.started_at)).or_insert_with(|| (Keeper::new(node), Vec::new()));
            if rng.percent(50) {
                keeper.poll(node);
            }
            uploads.extend(std::iter::from_fn(|| keeper.next_upload()).map(|it| (self.now + rng.up_to(*slowness), it)));
            for (_, Upload { number, path, bytes }) in uploads.extract_if(.., |(due, _)| *due <= self.now) {
                let is_stored = self.is_healed || rng.percent(95);
                bucket.0.borrow_mut().extend(is_stored.then_some((path, bytes)));
                keeper.report(number, is_stored);
            }
        }
    }

    /// A request that the leader has given up still arrives.
    fn carry_requests(&mut self, Archiving { round, requests, keepers, slowness, .. }: &mut Archiving) {
        for leader in round.iter().map(|it| &it.leader) {
            for (to, ask) in leader.unsent.take() {
                let is_late = !self.is_healed && self.rng.percent(2);
                let arrival = self.now + self.rng.up_to(if is_late { 400 * TICK } else { *slowness / 4 });
                let deadline = self.now + if is_late { TICK } else { 400 * TICK };
                requests.push(Request { to, arrival, deadline, ask, answering: None, leader: Some(leader.clone()) });
            }
        }
        requests.retain_mut(|it| {
            let to = self.members().find(|(_, node)| node.id() == it.to).map(|(id, node)| (id, node.started_at));
            let to = to.filter(|&process| it.answering.as_ref().is_none_or(|(taker, _)| *taker == process));
            let reply = to.filter(|_| it.arrival <= self.now).and_then(|process| {
                let (node, (keeper, _)) = self.awake_process(process).zip(keepers.get_mut(&process))?;
                let (_, answering) = it.answering.get_or_insert_with(|| (process, keeper.take(node, it.ask.clone())));
                keeper.answer(node, answering)
            });
            let is_over = to.is_none() || reply.is_some();
            if let Some(leader) = it.leader.take_if(|_| is_over || self.now >= it.deadline) {
                leader.replies.borrow_mut().extend(reply.map(|reply| (it.to, reply)));
                leader.awaited.update(|count| count - 1);
            }
            !is_over
        });
    }

    /// If a round has ended, returns when it began, and its outcome.
    fn run_round(&self, archiving: &mut Archiving, archive: &Archive<Memory>) -> Option<(Time, Result<u64>)> {
        archiving.round.take_if(|round| !self.is_running(round.process));
        if archiving.round.is_none() && self.now >= archiving.next_round_at {
            archiving.next_round_at = self.now + ROUND_EVERY;
            let (id, node) = self.awake().find(|(_, node)| View::of(*node).is_some())?;
            let (view, unsent, awaited, replies) = Default::default();
            let (machines, points) =
                (self.machines.iter().map(|it| it.name.clone()).collect(), archiving.points.mail.clone());
            let leader = Rc::new(Leader { view, machines, points, unsent, awaited, replies });
            let (nodes, archive) =
                (leader.clone(), Archive { objects: archive.objects.clone(), cluster: archive.cluster });
            let making = Box::pin(async move { make_moment(&*nodes, &archive).await });
            archiving.round = Some(Round { process: (id, node.started_at), leader, making, began: self.now });
        }
        let round = archiving.round.as_mut()?;
        round.leader.view.replace(View::of(self.awake_process(round.process)?));
        let Poll::Ready(made) = round.making.as_mut().poll(&mut Context::from_waker(Waker::noop())) else {
            return None;
        };
        Some((archiving.round.take()?.began, made))
    }
}

/// The slots of the moment of this time, and the numbers of the puts that each of its shards has.
async fn restore(archive: &Archive<Memory>, unix_ms: u64) -> Result<(SlotMap, BTreeMap<u32, Vec<usize>>)> {
    let moment = archive.moment(unix_ms).await?;
    let (mut replay, mut shards) = (Replay::new(&moment)?, vec![(Vec::new(), Vec::new()); moment.chains.len()]);
    for (name, pieces) in archive.pieces(Archive::<Memory>::names_for(&moment)?).collect::<Vec<_>>().await {
        for piece in pieces? {
            match replay.take(name, piece)? {
                Some((shard, Part::Keys(chunk))) => shards[shard as usize].0.push(chunk),
                Some((shard, Part::Writes(it))) => shards[shard as usize].1.push(Write { index: 0, effect: it.into() }),
                None => {}
            }
        }
    }
    replay.finish()?;
    let slots = SlotMap::new(moment.chains.iter().map(|chain| chain.slots.clone()).collect())?;
    let keys = BTreeMap::from_iter((0..).zip(shards.iter().map(|(chunks, writes)| keys_at(chunks, writes, 0))));
    let is_placed =
        |(&shard, puts): (_, &Vec<usize>)| puts.iter().all(|it| slots.shard_of_key(format!("b{it}")) == shard);
    ensure!(keys.iter().all(is_placed), "a shard has a key of another's slots");
    Ok((slots, keys))
}

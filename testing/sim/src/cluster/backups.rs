//! Runs that take one backup after another, while clients make each write only once their last is confirmed.
//!
//! The snapshots, their trails, the taking of points and the patching are the real code. The node that takes the points
//! is as slow as the seed likes: its requests are delayed and lost, and its own timeouts may be late.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use ed_raft::{NodeId, Time};
use edkv_cluster::Placement;
use edkv_core::backup::{Answering, Ask, Leaders, Trail, Write, take_points};
use edkv_core::rebalance::Host;
use edkv_core::replica::{Budget, DurabilityQuery, DurabilityResult, Wait};
use edkv_store::Patch;
use edkv_wire::Receipt;

use super::faults::Fault;
use super::{Cluster, FAULT_TICKS, MachineId, TICK};
use crate::host::chunks_of;
use crate::rng::RngExt;
use crate::{Count, Rule};

const CLIENTS: usize = 6;
const PATIENCE: Duration = Duration::from_secs(1);
/// How long a backup waits for the trails to reach the points.
const TRAIL_PATIENCE: Duration = Duration::from_secs(4);

/// The write of the key `b` and its position in [`Chains::puts`].
struct Put {
    shard: u32,
    sent_at: Time,
    confirmed_at: Time,
    is_backed_up: bool,
}

/// The clients, and what they have written.
#[derive(Default)]
pub(super) struct Chains {
    puts: Vec<Put>,
    /// Each waiting client's node, put and wait.
    clients: Vec<(MachineId, usize, Wait)>,
}

/// A snapshot of one shard, and as much of its trail as has been read.
struct ShardCopy {
    chunks: Vec<Vec<u8>>,
    trail: Trail,
    writes: Vec<Write>,
    through: u64,
}

enum Phase {
    Copying,
    TakingPoints(Pin<Box<dyn Future<Output = Vec<Receipt>>>>),
    /// Waits until the given time for the trails to reach the points.
    Reaching(Vec<Receipt>, Time),
}

/// What the node that takes the points shares with the simulator. Its requests name machines, as node numbers.
#[derive(Default)]
pub(super) struct Mail {
    now: Time,
    round: u64,
    unsent: Vec<(NodeId, Ask)>,
    replies: Vec<(NodeId, Vec<Receipt>)>,
}

pub(super) struct Simulated {
    pub(super) mail: Rc<RefCell<Mail>>,
    /// How late its timeouts are.
    pub(super) lateness: Duration,
}

struct Request {
    to: MachineId,
    round: u64,
    arrival: Time,
    ask: Ask,
    answering: Option<Answering>,
}

/// The requests for points that are on their way.
#[derive(Default)]
pub(super) struct PointRequests {
    pub(super) mail: Rc<RefCell<Mail>>,
    requests: Vec<Request>,
    /// Whether none is delayed or lost.
    pub(super) are_prompt: bool,
}

struct Backups {
    chains: Chains,
    copies: BTreeMap<u32, ShardCopy>,
    phase: Phase,
    began: Time,
    points: PointRequests,
}

impl Chains {
    pub(super) fn next_key(&self) -> String {
        format!("b{}", self.puts.len())
    }

    /// Leaves the next key unwritten, since its `shard` is down.
    pub(super) fn skip_key(&mut self, shard: u32) {
        self.puts.push(Put { shard, sent_at: Time::NEVER, confirmed_at: Time::NEVER, is_backed_up: false });
    }
}

impl Leaders for Simulated {
    fn now(&self) -> Time {
        self.mail.borrow().now
    }

    async fn ask(&mut self, asks: Vec<(NodeId, Ask)>, patience: Duration) -> Vec<(NodeId, Vec<Receipt>)> {
        let (count, deadline) = (asks.len(), self.now() + patience + self.lateness);
        self.mail.replace_with(|it| Mail { now: it.now, round: it.round + 1, unsent: asks, replies: Vec::new() });
        let is_over = || self.now() >= deadline || self.mail.borrow().replies.len() == count;
        poll_fn(|_| if is_over() { Poll::Ready(()) } else { Poll::Pending }).await;
        std::mem::take(&mut self.mail.borrow_mut().replies)
    }
}

impl Cluster {
    pub(super) fn play_backups(&mut self) {
        let (replicas, shards) = (self.rng.pick(&[3, 3, 5]), self.rng.u32(2..=5));
        self.lay_out(replicas, shards, 2);
        self.faults = vec![(Fault::Crash, 4), (Fault::Pause, 3), (Fault::Partition, 6), (Fault::Reboot, 1)];
        let (chains, copies, points) = Default::default();
        let mut backups = Backups { chains, copies, phase: Phase::Copying, began: self.now, points };
        let faults_in_a_thousand = self.rng.pick(&[2, 8, 20]);
        for _ in 0..FAULT_TICKS {
            if let Some(placement) = self.placement() {
                self.move_now_and_then(&placement);
                if self.rng.u32(..1_000) < faults_in_a_thousand {
                    self.inject_fault();
                }
                let shard = self.rng.u32(..self.file.shards);
                self.write_in_turn(&mut backups.chains, shard);
                self.back_up(&mut backups);
            } else {
                self.operate();
            }
            self.tick();
        }
        self.heal();
        self.check_none_is_lost(&backups.chains, |_, written_to| written_to);
    }

    /// `shard_of` is given a key and the shard that it was written to, and returns the shard that has it now.
    pub(super) fn check_none_is_lost(&mut self, chains: &Chains, shard_of: impl Fn(String, u32) -> u32) {
        for (number, put) in chains.puts.iter().enumerate().filter(|(_, put)| put.is_backed_up) {
            let shard = shard_of(format!("b{number}"), put.shard);
            let is_lost = matches!(self.run(shard, &format!("get b{number}")), Some((_, None, _)));
            self.violations.require(!is_lost, Rule::Backup, || format!("a backup has b{number}, which was lost"));
        }
    }

    /// Also has a leader forget its old entries now and then, so that a follower that lags needs a snapshot.
    pub(super) fn move_now_and_then(&mut self, placement: &Placement) {
        if self.op.is_none() && self.rng.u32(..500) == 0 {
            self.op = Some(self.draw_move(placement));
        }
        self.give_admin_op();
        self.drop_retained_now_and_then();
    }

    pub(super) fn drop_retained_now_and_then(&mut self) {
        let shard = self.rng.u32(..self.file.shards);
        if let Some(node) = self.rng.percent(10).then(|| self.leader(shard)).flatten() {
            let short = Budget { retained: Some(0), ..Budget::default() };
            node.with_shard(shard, |it| [short, Budget::default()].map(|budget| it.set_budget(budget)));
        }
    }

    pub(super) fn write_in_turn(&mut self, Chains { puts, clients }: &mut Chains, shard: u32) {
        let number = puts.len();
        if clients.len() < CLIENTS
            && let Some((id, _, receipt)) = self.run(shard, &format!("incrby b{number} 1"))
        {
            puts.push(Put { shard, sent_at: self.now, confirmed_at: Time::NEVER, is_backed_up: false });
            let query = self.rng.pick(&[DurabilityQuery::Sync(Some(receipt)), DurabilityQuery::Durable(receipt)]);
            clients.push((id, number, Wait::new(query)));
        }
        clients.retain_mut(|(id, number, wait)| {
            let (put, node) = (&mut puts[*number], self.awake().find(|(member, _)| member == id));
            let answer = node.and_then(|(_, node)| node.with_shard(put.shard, |it| it.ask(node.now(), wait)));
            if let Some(Ok(Some(DurabilityResult::Durable(_)))) = answer {
                put.confirmed_at = self.now;
            }
            matches!(answer, Some(Ok(None))) && self.now - put.sent_at < PATIENCE
        });
    }

    fn back_up(&mut self, backups: &mut Backups) {
        backups.copies.retain(|_, copy| {
            let changes = copy.trail.read();
            changes.map(|it| (copy.writes.extend(it.writes), copy.through = it.through)).is_ok()
        });
        self.answer_requests(&mut backups.points);
        match &mut backups.phase {
            Phase::Copying if backups.copies.len() < self.file.shards as usize => self.copy_a_shard(backups),
            Phase::Copying => backups.phase = self.begin_to_take_points(backups),
            Phase::TakingPoints(taking) => {
                if let Poll::Ready(points) = taking.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                    self.trace(format_args!("POINTS {points:?}"));
                    backups.phase = Phase::Reaching(points, self.now + TRAIL_PATIENCE);
                }
            }
            Phase::Reaching(points, until) => {
                let is_behind =
                    |it: &Receipt| backups.copies.get(&it.shard).is_some_and(|copy| copy.through < it.index);
                if self.now >= *until || !points.iter().any(is_behind) {
                    let reached = Vec::from_iter(points.iter().copied().filter(|point| !is_behind(point)));
                    self.check_backup(backups, &reached);
                    // Some copies serve the next backup too, as after points that failed.
                    backups.copies.retain(|_, _| self.rng.percent(70));
                    (backups.phase, backups.began) = (Phase::Copying, self.now);
                }
            }
        }
    }

    fn copy_a_shard(&mut self, backups: &mut Backups) {
        let (shard, id) = (self.rng.u32(..self.file.shards), self.any_machine());
        if !backups.copies.contains_key(&shard)
            && let Some((_, node)) = self.awake().find(|&(member, _)| member == id)
            && let Some((export, trail)) = node.with_shard(shard, |it| it.export_with_trail()).flatten()
        {
            let (chunks, through) = (chunks_of(export.keys), export.as_of.index);
            backups.copies.insert(shard, ShardCopy { chunks, trail, writes: Vec::new(), through });
        }
    }

    fn begin_to_take_points(&mut self, backups: &Backups) -> Phase {
        let mut shards = BTreeMap::<_, Vec<u32>>::new();
        for shard in 0..self.file.shards {
            let leads = |node: &super::Node| node.with_shard(shard, |it| it.is_serving(node.now())) == Some(true);
            if let Some((id, _)) = self.members().find(|(_, node)| leads(node)) {
                shards.entry(NodeId(id as u32)).or_default().push(shard);
            }
        }
        let (lateness, may_lack_shards) = (self.rng.pick(&[Duration::ZERO, PATIENCE]), self.rng.bool());
        let mut leaders = Simulated { mail: backups.points.mail.clone(), lateness };
        Phase::TakingPoints(Box::pin(async move {
            take_points(&mut leaders, shards.into_iter().collect(), may_lack_shards, PATIENCE).await
        }))
    }

    pub(super) fn answer_requests(&mut self, PointRequests { mail, requests, are_prompt }: &mut PointRequests) {
        let mail = &mut *mail.borrow_mut();
        mail.now = self.now;
        for (to, ask) in mail.unsent.drain(..) {
            let longest = self.rng.pick(&[TICK, TICK, TICK, 10 * TICK, PATIENCE]);
            let (to, arrival) = (to.0 as MachineId, self.now + self.rng.up_to(longest));
            let is_prompt = self.is_healed || *are_prompt;
            let arrival = if is_prompt { self.now } else { arrival };
            requests.extend((is_prompt || self.rng.percent(98)).then_some(Request {
                to,
                round: mail.round,
                arrival,
                ask,
                answering: None,
            }));
        }
        requests.retain_mut(|it| {
            // A paused machine handles its requests when it resumes. A killed machine loses them.
            let Some(node) = self.node(it.to) else { return false };
            if it.arrival.max(self.machines[it.to].idle_until) > self.now {
                return true;
            }
            let answering = it.answering.get_or_insert_with(|| Answering::begin(node, it.ask.clone()));
            let Some(reply) = answering.poll(node) else { return true };
            mail.replies.extend((it.round == mail.round).then_some((NodeId(it.to as u32), reply)));
            false
        });
    }

    /// Checks the backup of the shards whose copies have reached their points.
    fn check_backup(&mut self, Backups { chains, copies, began, .. }: &mut Backups, points: &[Receipt]) {
        let keys_of = |point: &Receipt| {
            copies.get(&point.shard).map(|copy| (point.shard, keys_at(&copy.chunks, &copy.writes, point.index)))
        };
        let keys: BTreeMap<u32, Vec<usize>> = points.iter().filter_map(keys_of).collect();
        if keys.len() == self.file.shards as usize {
            self.stats.count(Count::Backups);
        }
        self.check_moment(chains, *began, &keys, |_, written_to| written_to);
    }

    /// Checks that the `keys` of some shards are one moment, no earlier than `began`. `shard_of` is given a key and the shard
    /// that it was written to, and returns the shard that has it in the backup.
    pub(super) fn check_moment(
        &mut self,
        Chains { puts, .. }: &mut Chains,
        began: Time,
        keys: &BTreeMap<u32, Vec<usize>>,
        shard_of: impl Fn(String, u32) -> u32,
    ) {
        keys.values().flatten().for_each(|&number| puts[number].is_backed_up = true);
        let moment = keys.values().flatten().map(|&number| puts[number].sent_at).fold(began, Time::max);
        for (number, put) in puts.iter().enumerate().filter(|(_, put)| put.confirmed_at < moment) {
            let shard = shard_of(format!("b{number}"), put.shard);
            let is_missing = keys.get(&shard).is_some_and(|keys| keys.binary_search(&number).is_err());
            self.violations.require(!is_missing, Rule::Backup, || {
                format!(
                    "a backup reaches {moment:?}, and lacks b{number}, which was confirmed at {:?}",
                    put.confirmed_at
                )
            });
        }
    }
}

/// The numbers of the puts that a snapshot and its later `writes` have as of `index`, sorted.
pub(super) fn keys_at(chunks: &[Vec<u8>], writes: &[Write], index: u64) -> Vec<usize> {
    let (mut patch, writes) = (Patch::new(0), writes.iter().take_while(|write| write.index <= index));
    writes.clone().try_for_each(|write| patch.note(&write.effect)).expect("a store wrote it");
    let mut chunks = Vec::from_iter(chunks.iter().map(|chunk| patch.sift(chunk).expect("a store wrote it")));
    writes.clone().try_for_each(|write| patch.apply(&write.effect)).expect("a store wrote it");
    chunks.extend(chunks_of(patch.finish()));
    let keys = chunks.iter().flat_map(|chunk| edkv_store::split_chunk(chunk).expect("a store wrote it"));
    let mut numbers =
        Vec::from_iter(keys.filter_map(|(key, _)| str::from_utf8(key.strip_prefix(b"b")?).ok()?.parse().ok()));
    numbers.sort_unstable();
    numbers
}

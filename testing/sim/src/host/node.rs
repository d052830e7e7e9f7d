//! A host made of the node's real shards, store, log and freshness marker. Several shards share one log on an in-memory
//! disk.
//!
//! This file replaces only the node's threads and sockets.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Wake;
use std::time::Duration;

use ed_raft::{Boot, Change, Config, Cut, HistoryId, Index, Message, NodeId, Receipt, Refusal, Replica, Term, Time};
use edkv_core::flow::{Load, WriteRate};
use edkv_core::leases::{LeaseMessage, NodeState};
use edkv_core::node::{Conditions, Resources, Round, Shares, Totals};
use edkv_core::recovery::Seed;
use edkv_core::replica::{
    Awaited, Budget, Checkpoint, DiskLimits, DiskRoom, DurabilityQuery, DurabilityResult, FlushToken, MoveReport, Now,
    PeerMessage, Shard, SnapshotChunk, Start, Throttled, Usage, Wait, WallTime, Zones,
};
use edkv_core::stopping::Stopping;
use edkv_log::{Batch, Log, Maintenance, Options, Space, StateSize};
use fastrand::Rng;

use super::commands::{self, Connection};
use super::node_disk::NodeDisk;
use super::{Exit, Host, Io, Keeper, Placed, Ticket, entry_bytes, seeds};
use crate::Count;
use crate::control::{Control, spend_spare_time};
use crate::model::{Reply, Request, Step};
use crate::rng::RngExt;
use crate::scenario::Scenario;
use crate::world::Traced;

/// A client stops waiting for a sync or a fate after this many leases.
const PATIENCE: u32 = 10;

pub(crate) struct Node {
    shards: Vec<(Shard, Connection)>,
    boot: Boot,
    log: Log,
    round: Round,
    control: Control,
    /// The percentage of grants and heartbeats that the shards take in at once, as if some client had used them. The
    /// checks see a lease only then.
    eagerness: u32,
    /// The division of `max_memory`, if the scenario has one.
    shares: Option<Shares>,
    load: Load,
    /// The limits at the last round.
    resources: Resources,
    /// All the clients together count as one connection.
    write_rate: WriteRate,
    /// The batch being flushed. `on_disk` holds its tokens.
    flushing: Batch,
    on_disk: Vec<(u32, FlushToken)>,
    /// When the first record was added to each of the two batches.
    batch_since: Option<Time>,
    flushing_since: Option<Time>,
    /// The pending work of the node's background thread.
    checkpoint: Option<(usize, Checkpoint)>,
    maintenance: Vec<Maintenance>,
    /// The result of the last space review.
    space: Space,
    waiting: Vec<Waiter>,
    deadline: Time,
    is_retiring: bool,
    stopping: Option<Stopping>,
    exit: Option<Exit>,
    /// Whether the run has only one history. If so, any replica may be asked about any receipt as if the replica had
    /// just issued it.
    has_one_history: bool,
}

/// A client that waits for a sync or a fate. The query is repeated only when the shard wakes the waiter.
struct Waiter {
    ticket: Ticket,
    is_sync: bool,
    wait: Wait,
    /// The waiter's own thread never uses an earlier time than this, even if the waking thread's clock reading is
    /// older.
    since: Time,
    until: Time,
    alarm: Arc<Alarm>,
}

/// Set when the shard wakes a [`Waiter`].
#[derive(Default)]
struct Alarm(AtomicBool);

#[derive(Clone)]
#[expect(clippy::large_enum_variant, reason = "most are of shards")]
pub(crate) enum Packet {
    /// A peer message, with the number of its shard.
    Shard(usize, PeerMessage),
    Lease(LeaseMessage),
}

fn packets_of(messages: Vec<(NodeId, LeaseMessage)>) -> impl Iterator<Item = (NodeId, Packet)> {
    messages.into_iter().map(|(to, message)| (to, Packet::Lease(message)))
}

impl Host for Node {
    type Disk = NodeDisk;
    type Packet = Packet;
    const MAX_SHARDS: usize = 3;
    const IS_NODE: bool = true;

    fn start(id: NodeId, scenario: &Scenario, is_new: bool, disk: &mut NodeDisk, io: &mut Io<Packet>) -> Self {
        let largest_value = scenario.hardware.map_or(0, |hardware| hardware.largest_value.into());
        let segment_bytes = io.rng.pick(&[1 << 10, 8 << 10]) + 8 * largest_value;
        if is_new {
            disk.create(
                id,
                (0..scenario.shards as u32).map(|shard| (shard, scenario.initial_voters().collect())),
                &mut io.rng,
            );
        }
        let (log, recovered) =
            disk.open(id, Options { segment_bytes, min_log_bytes: 2 * segment_bytes }, &scenario.config, &mut io.rng);
        let boot = Boot { disk_incarnation: recovered.incarnation, loss: recovered.loss, seed: 0 };
        let control = Control::new(io.rng.u64(..));
        let eagerness = if scenario.trial.is_some() { 100 } else { io.rng.pick(&[10, 100, 100]) };
        let recover = |shard| {
            let start = Start {
                shard,
                node: id,
                config: scenario.config.clone(),
                boot: Boot { seed: io.rng.u64(..), ..boot },
                hash_seed: None,
            };
            let shard = Shard::recover(start, Some(&recovered), || io.clocks()).expect("a shard recovers from its log");
            (control.adopt(shard), Connection::new(scenario, largest_value))
        };
        Self {
            shards: (0..scenario.shards as u32).map(recover).collect(),
            boot,
            log,
            round: control.worker(),
            control,
            eagerness,
            shares: scenario.shares,
            load: Load::default(),
            resources: Resources::default(),
            write_rate: WriteRate::default(),
            flushing: Batch::new(),
            on_disk: Vec::new(),
            batch_since: None,
            flushing_since: None,
            checkpoint: None,
            maintenance: Vec::new(),
            space: Space { growth_bytes: 1, credit_bytes: u64::MAX, in_flight_bytes: u64::MAX, ..Space::default() },
            waiting: Vec::new(),
            deadline: io.now,
            is_retiring: false,
            stopping: None,
            exit: None,
            has_one_history: !scenario.recovery,
        }
    }

    fn die(mut self, disk: &mut NodeDisk, rng: &mut Rng) {
        disk.crash_during(rng, || {
            self.log.write([&self.flushing, &self.round.batch])?;
            self.maintenance.drain(..).try_for_each(Maintenance::run)?;
            self.checkpoint.map_or(Ok(()), |(_, mut checkpoint)| checkpoint.write(&self.log.checkpoints()))
        });
    }

    fn packet(shard: usize, message: Message) -> Packet {
        Packet::Shard(shard, PeerMessage::Raft(message, None))
    }

    fn receive(&mut self, from: NodeId, packet: Packet, io: &mut Io<Packet>) {
        let (number, peer_message) = match packet {
            Packet::Shard(number, peer_message) => (number, peer_message),
            Packet::Lease(message) => {
                io.packets.extend(packets_of(self.control.receive(io.clocks(), from, message)));
                if io.rng.percent(self.eagerness) {
                    self.shards.iter_mut().for_each(|(shard, _)| shard.catch_up());
                }
                return;
            }
        };
        let shard = &mut self.shards[number].0;
        let is_chunk = matches!(peer_message, PeerMessage::SnapshotChunk { .. });
        let committed = shard.replica().committed_meta().last();
        shard.note_received(io.received[from.0 as usize]);
        shard.receive(io.clocks(), from, peer_message);
        if is_chunk && shard.replica().committed_meta().last() > committed {
            io.stats.count(Count::Snapshots);
        }
    }

    fn request(&mut self, ticket: Ticket, request: &Request, io: &mut Io<Packet>) {
        let resources = self.resources;
        let (shard, connection) = &mut self.shards[ticket.shard];
        shard.catch_up();
        if shard.replica().status().is_asleep() {
            io.stats.count(Count::SleepingCalls);
            resources.give_to(shard);
        }
        let to_wire = |receipt| to_wire(ticket.shard, receipt);
        let query = match request {
            Request::Run(steps) => {
                self.write_rate.set_request_bytes(steps.iter().map(|step| step.padding()).sum());
                let mut run = |shard: &mut Shard| connection.run(shard, io.clocks(), steps);
                let admitted = match steps.iter().any(Step::writes) {
                    true => shard.admit(io.clocks(), &mut self.write_rate, run),
                    false => Ok(run(shard)),
                };
                let Ok::<_, Throttled>(outcome) = admitted else { return io.stats.count(Count::ThrottledWrites) };
                return match outcome {
                    Ok((results, receipt)) => io.replies.push((ticket, Reply::Ran(results, from_wire(receipt)))),
                    Err(Refusal::WindowFull) => io.stats.count(Count::WindowRefusals),
                    Err(_) => {}
                };
            }
            Request::Sync(from) => DurabilityQuery::Sync(from.map(to_wire)),
            Request::Fate(receipt) if self.has_one_history && io.rng.bool() => {
                DurabilityQuery::Durable(to_wire(*receipt))
            }
            Request::Fate(receipt) => DurabilityQuery::Fate(to_wire(*receipt)),
        };
        let until = io.now + shard.replica().config().lease * PATIENCE;
        let is_sync = matches!(query, DurabilityQuery::Sync(_));
        let wait = Wait::new(query);
        self.ask(Waiter { ticket, is_sync, wait, since: io.now, until, alarm: Arc::default() }, io);
    }

    fn hand_over(&mut self, shard: usize, successor: NodeId, _: &mut Io<Packet>) {
        self.shards[shard].0.set_home(successor);
    }

    fn prepare_reboot(&mut self, machine: NodeId, io: &mut Io<Packet>) {
        for (shard, _) in self.shards.iter_mut().filter(|(shard, _)| shard.replica().id() == machine) {
            shard.catch_up();
            shard.prepare_reboot(io.clocks());
        }
    }

    fn configure(&mut self, config: Config) {
        self.shards.iter_mut().for_each(|(shard, _)| shard.configure(config.clone()));
    }

    fn retire(&mut self, _: &mut Io<Packet>) {
        let step = if std::mem::replace(&mut self.is_retiring, true) { Shard::close } else { Shard::retire };
        self.shards.iter_mut().for_each(|(shard, _)| step(shard));
    }

    fn terminate(&mut self, io: &mut Io<Packet>) {
        self.stopping = Some(Stopping::new(io.now));
        // A node begins to stop on its main thread, however far behind its other threads are.
        self.go_on_stopping(io.now);
    }

    fn exit(&self) -> Option<Exit> {
        self.exit
    }

    fn change(&mut self, shard: usize, change: Change, io: &mut Io<Packet>) -> bool {
        self.shards[shard].0.change(io.clocks(), change).is_ok()
    }

    fn set_target(&mut self, number: usize, placed: Placed, zones: Zones, io: &mut Io<Packet>) {
        let (Placed { target, floor, mandate }, (shard, connection)) = (placed, &mut self.shards[number]);
        let (node, config) = (shard.replica().id(), shard.replica().config().clone());
        if shard.is_gone() && target.members.iter().chain(&target.leaving).any(|&id| id == node) {
            let boot = Boot { seed: io.rng.u64(..), ..self.boot };
            let start = Start { shard: shard.number(), node, config, boot, hash_seed: None };
            *shard =
                self.control.adopt(Shard::recover(start, None, || io.clocks()).expect("there is nothing to misread"));
            connection.forget_watches();
        }
        shard.set_home(target.members[0]);
        shard.set_zones(zones);
        shard.set_target(target);
        shard.set_floor(io.clocks(), floor);
        shard.set_mandate(io.clocks(), mandate, false);
        if !self.has_one_history && seeds::renew(shard, mandate, self.boot, &self.log, io) {
            shard.set_floor(io.clocks(), floor);
            connection.forget_watches();
            io.stats.count(Count::Supersessions);
        }
    }

    fn move_report(&self, shard: usize) -> Option<MoveReport> {
        self.shards[shard].0.move_report()
    }

    fn has_deleted(&self, shard: usize) -> bool {
        self.shards[shard].0.is_gone()
    }

    fn wall_time(&self, shard: usize, now: Now) -> Option<WallTime> {
        let shard = &self.shards[shard].0;
        shard.is_serving(now).then(|| shard.wall_time(now))
    }

    fn work_control(&mut self, io: &mut Io<Packet>) {
        self.send_heartbeats(io);
        for (number, (shard, _)) in self.shards.iter_mut().enumerate() {
            io.packets.extend(
                shard
                    .send_lease_probes(io.clocks())
                    .into_iter()
                    .map(|(to, peer_message)| (to, Packet::Shard(number, peer_message))),
            );
        }
    }

    fn lease_keeper(&self) -> Keeper<Packet> {
        let mut keepers: Vec<_> = self.shards.iter().map(|(shard, _)| shard.lease_keeper()).collect();
        let (control, state) = (self.control.clone(), self.state());
        Box::new(move |now| {
            let mut packets = Vec::from_iter(packets_of(control.review(now, state).0));
            for (number, keeper) in keepers.iter_mut().enumerate() {
                let probes = keeper.iter_mut().flat_map(|it| it.probes(now.time));
                packets.extend(probes.map(|(to, probe)| (to, Packet::Shard(number, probe))));
            }
            packets
        })
    }

    fn work(&mut self, io: &mut Io<Packet>) {
        self.deadline = Time::NEVER;
        self.go_on_stopping(io.now);
        let (resources, replicas) =
            (Resources { disk: self.keep_reclaiming(io), memory: self.budget() }, self.shards.len());
        if resources.memory.is_some_and(|it| it.window.or(it.unflushed).or(it.retained).is_some()) {
            io.stats.count(Count::TightRounds);
        }
        self.resources = resources;
        self.deadline = self.deadline.min(self.send_heartbeats(io));
        for (number, (shard, _)) in self.shards.iter_mut().enumerate() {
            spend_spare_time(shard, io.clocks());
            if let Some(due) = self.control.rests_until(shard, io.now) {
                self.deadline = self.deadline.min(due);
                continue;
            }
            let conditions = Conditions {
                now: io.clocks(),
                resources,
                load: self.load,
                replicas: replicas as u64,
                is_catching_up: false,
                may_transfer: true,
                received_from: &mut |leader| io.received[leader.0 as usize],
            };
            let due = self.round.poll(shard, conditions);
            self.control.note_poll(shard, due);
            self.deadline = self.deadline.min(due);
            self.round
                .deliver(shard.number(), |to, peer_message| io.packets.push((to, Packet::Shard(number, peer_message))));
        }
        self.batch_since = self.has_writes().then(|| self.batch_since.unwrap_or(io.now));
        let woken: Vec<Waiter> = self.waiting.extract_if(.., |waiter| waiter.alarm.0.swap(false, Relaxed)).collect();
        for waiter in woken {
            self.ask(waiter, io);
            self.deadline = io.now;
        }
    }

    fn deadline(&self) -> Time {
        self.deadline
    }

    fn has_writes(&self) -> bool {
        !self.round.batch.is_empty() || !self.flushing.is_empty()
    }

    fn unflushed_bytes(&self) -> u64 {
        (self.flushing.len() + self.round.batch.len()) as u64
    }

    fn begin_flush(&mut self) -> u64 {
        self.flushing.append(&mut self.round.batch);
        self.on_disk.append(&mut self.round.tokens);
        self.flushing_since = self.flushing_since.or(self.batch_since.take());
        self.flushing.len() as u64
    }

    fn flush(&mut self, disk: &mut NodeDisk, io: &mut Io<Packet>) {
        let (marker, log_bytes) = (disk.marker(), self.log.log_bytes());
        if found_room(self.log.write([&self.flushing]), io) {
            // Otherwise a copy of the disk from before this flush would pass for current.
            let has_written = !self.flushing.is_empty() && self.log.log_bytes() != log_bytes;
            assert!(!has_written || disk.marker() != marker, "a flush did not raise the freshness marker");
            if self.flushing.has_data() {
                disk.note_flush_of_data();
            }
            self.flushing.clear();
        }
        self.review_space(io);
        if io.rng.percent(30) {
            self.work_in_the_background(io);
        }
    }

    fn flushed(&mut self, io: &mut Io<Packet>) {
        // A write that found the disk full is retried, and confirms nothing until the retry succeeds.
        if self.flushing.is_empty() {
            let took = self.flushing_since.take().map_or(Duration::ZERO, |since| io.now - since);
            self.load = Load::new(Duration::ZERO, took, 0);
            self.on_disk
                .drain(..)
                .for_each(|(number, token)| self.shards[number as usize].0.flushed(io.clocks(), token));
        }
    }

    fn replica(&self, shard: usize) -> &Replica {
        self.shards[shard].0.replica()
    }

    fn as_shard(&mut self, shard: usize) -> Option<&mut Shard> {
        Some(self.shard(shard))
    }

    fn committed(&mut self, shard: usize) -> Vec<Option<i64>> {
        commands::values_in(&commands::chunks_of(self.shards[shard].0.store().snapshot()))
    }
}

impl Node {
    pub(crate) fn shard(&mut self, number: usize) -> &mut Shard {
        let shard = &mut self.shards[number].0;
        shard.catch_up();
        shard
    }

    /// One thread handles `inner` while another holds a shard's lock for `outer`. Each comes with its sender.
    pub(crate) fn receive_during(&mut self, inner: (NodeId, Packet), outer: (NodeId, Packet), io: &mut Io<Packet>) {
        let ((peer, Packet::Lease(message)), (from, Packet::Shard(number, peer_message))) = (inner, outer) else {
            panic!("only the node's own packets need no lock");
        };
        self.shards[number].0.catch_up();
        io.packets.extend(packets_of(self.control.receive(io.clocks(), peer, message)));
        self.shards[number].0.receive_caught_up(io.clocks(), from, peer_message);
    }

    /// Makes sure that a crash now stores none of the writes whose flush has not begun.
    pub(crate) fn lose_queued_writes(&mut self) {
        self.round.batch.clear();
    }

    fn state(&self) -> NodeState {
        let (&Config { lease, heartbeat, .. }, replicas) = (self.replica(0).config(), self.shards.len() as u64);
        NodeState { lease, heartbeat, version: 0, resources: self.resources, replicas, is_catching_up: false }
    }

    /// Returns when to call again.
    fn send_heartbeats(&self, io: &mut Io<Packet>) -> Time {
        let (heartbeats, due) = self.control.review(io.clocks(), self.state());
        io.packets.extend(packets_of(heartbeats));
        due
    }

    pub(crate) fn disk_incarnation(&self) -> u64 {
        self.boot.disk_incarnation
    }

    /// Stores a seed of shard 0, unless the disk is full.
    pub(crate) fn store_seed(&self, seed: &Seed, chunks: &[Vec<u8>]) -> Option<()> {
        seeds::store(seed, chunks, self.boot, &self.log).ok()
    }

    /// The limits on each replica. The heap holds only what the replicas count.
    fn budget(&self) -> Option<Budget> {
        let sum = |part: fn(Usage) -> u64| self.shards.iter().map(|(shard, _)| part(shard.usage())).sum();
        self.shares.map(|shares| {
            let usage = Usage {
                keys: sum(|it| it.keys),
                feed: sum(|it| it.feed),
                slack: sum(|it| it.slack),
                window: sum(|it| it.window),
                unflushed: sum(|it| it.unflushed),
                retained: sum(|it| it.retained),
                incoming: sum(|it| it.incoming),
                replaceable: 0,
            };
            let heap = usage.keys + usage.window + usage.retained + usage.incoming;
            shares.budget(Totals { usage, replicas: self.shards.len() as u64, heap, is_freeing: false })
        })
    }

    fn go_on_stopping(&mut self, now: Time) {
        let lease = self.replica(0).config().lease;
        let Some(stopping) = &mut self.stopping else { return };
        self.shards.iter_mut().for_each(|(shard, _)| shard.retire());
        let groups: Vec<_> = self.shards.iter().map(|(shard, _)| shard.stop_status()).collect();
        let backlog = self.flushing_since.or(self.batch_since).map(|since| now - since);
        let is_clean = groups.iter().all(|group| group.unconfirmed == 0);
        let exit = if is_clean { Exit::Clean } else { Exit::MayHaveLost };
        self.exit = stopping.may_exit(now, lease, &groups, backlog).then_some(exit);
        self.deadline = now + lease / 16;
    }

    fn ask(&mut self, mut waiter: Waiter, io: &mut Io<Packet>) {
        let shard = self.shard(waiter.ticket.shard);
        let now = Now { time: io.now.max(waiter.since), ..io.clocks() };
        let awaited = match shard.ask(now, &mut waiter.wait) {
            Ok(Some(verdict)) => return io.replies.push((waiter.ticket, reply(verdict, waiter.is_sync))),
            Ok(None) => Awaited::Durability(waiter.wait),
            Err(refusal) => Awaited::EndOf(refusal),
        };
        if now.time < waiter.until {
            shard.wake_for(0, awaited, waiter.until, waiter.alarm.clone().into());
            self.waiting.push(waiter);
        }
    }

    fn review_space(&mut self, io: &mut Io<Packet>) {
        let shards = &self.shards;
        // These shards have so few keys that an increment would seldom be worthwhile at its true size.
        let understate =
            |size: StateSize| StateSize { increment: size.increment.map(|(base, it)| (base, it / 8)), ..size };
        let size_of = |group: u32| {
            Some(&shards[group as usize].0).filter(|shard| !shard.is_gone()).map(Shard::state_size).map(understate)
        };
        self.space = self.log.review_space(size_of, io.rng.percent(5)).expect("the disk works").expect("one thread");
        self.space
            .snapshots_to_abandon
            .iter()
            .for_each(|&group| self.shards[group as usize].0.abandon_incoming_snapshot());
        self.space.checkpoints_postponed.iter().for_each(|&group| self.shards[group as usize].0.await_checkpoint());
        self.maintenance.extend(self.log.maintenance());
    }

    /// Runs background work while writes are refused or paused, since no flush may come to trigger that work.
    fn keep_reclaiming(&mut self, io: &mut Io<Packet>) -> DiskLimits {
        if self.space.growth_bytes == 0 || self.space.credit_bytes == 0 {
            self.deadline = self.deadline.min(io.now + self.shards[0].0.replica().config().lease / 8);
            if self.flushing.is_empty() && io.rng.bool() {
                found_room(self.log.write([]), io);
                self.work_in_the_background(io);
                self.review_space(io);
            }
        }
        let unflushed: u64 = self.shards.iter().map(|(shard, _)| shard.usage().unflushed).sum();
        let backlog = self.flushing_since.or(self.batch_since).map(|since| io.now - since);
        let Space { is_stuck, passing_bytes, left_bytes, .. } = self.space;
        DiskLimits {
            is_short: self.space.growth_bytes == 0,
            room: DiskRoom { is_stuck, passing_bytes, left_bytes },
            pause: (unflushed >= self.space.credit_bytes).then(|| backlog.unwrap_or_default()),
            window: self.space.in_flight_bytes / self.shards.len() as u64,
        }
    }

    /// Does the log's maintenance, and one step of a checkpoint.
    fn work_in_the_background(&mut self, io: &mut Io<Packet>) {
        io.rng.shuffle(&mut self.maintenance);
        self.maintenance.drain(..).try_for_each(Maintenance::run).expect("the disk works");
        if let Some((number, mut checkpoint)) = self.checkpoint.take() {
            let checkpoint_is_increment = checkpoint.is_increment();
            found_room(checkpoint.write(&self.log.checkpoints()), io);
            if !self.shards[number].0.finish_checkpoint(&checkpoint) {
                checkpoint.discard(&self.log.checkpoints());
            }
            io.stats.count(Count::Checkpoints);
            if checkpoint_is_increment {
                io.stats.count(Count::Increments);
            }
        } else if let Some(group) = self.space.checkpoints_due.first().or(self.space.checkpoints_wanted.first()) {
            let (number, base) = (*group as usize, self.space.bases.get(group).copied());
            self.checkpoint = self.shards[number].0.begin_checkpoint_after(base).map(|checkpoint| (number, checkpoint));
        }
    }
}

/// Returns whether a write succeeded. A full disk is the only failure allowed.
fn found_room(outcome: edkv_log::Result<()>, io: &mut Io<Packet>) -> bool {
    let Err(error) = outcome else { return true };
    assert!(error.is_disk_full(), "the disk works, but: {error}");
    io.stats.count(Count::WritesWithoutRoom);
    false
}

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

fn reply(verdict: DurabilityResult, is_sync: bool) -> Reply {
    match verdict {
        DurabilityResult::Durable(receipt) if is_sync => Reply::Synced(from_wire(receipt)),
        DurabilityResult::Durable(_) => Reply::Durable,
        DurabilityResult::Lost(loss) => {
            Reply::Lost(Cut { epoch: Term(loss.epoch), last: Index(loss.last_index), resume: from_wire(loss.resume) })
        }
        DurabilityResult::NeverIssued => Reply::NeverIssued,
    }
}

fn to_wire(shard: usize, Receipt { history, epoch, index }: Receipt) -> edkv_wire::Receipt {
    edkv_wire::Receipt { history: history.0, shard: shard as u32, epoch: epoch.0, index: index.0 }
}

pub(crate) fn from_wire(edkv_wire::Receipt { history, epoch, index, .. }: edkv_wire::Receipt) -> Receipt {
    Receipt { history: HistoryId(history), epoch: Term(epoch), index: Index(index) }
}

impl super::Packet for Packet {
    fn is_control(&self) -> bool {
        !matches!(self, Self::Shard(_, peer_message) if !peer_message.is_control())
    }

    fn is_for_node(&self) -> bool {
        matches!(self, Self::Lease(_))
    }

    fn payload_bytes(&self) -> u64 {
        let Self::Shard(_, peer_message) = self else { return 0 };
        match peer_message {
            PeerMessage::Raft(message, _) => entry_bytes(message),
            PeerMessage::SnapshotChunk { chunk: SnapshotChunk::Keys(keys), .. } => keys.len() as u64,
            _ => 0,
        }
    }
}

impl fmt::Display for Packet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (shard, peer_message) = match self {
            Self::Shard(shard, peer_message) => (shard, peer_message),
            Self::Lease(message) => return write!(f, "{message:?}"),
        };
        write!(f, "shard {shard}, ")?;
        match peer_message {
            PeerMessage::Raft(message, _) => Traced(message).fmt(f),
            PeerMessage::SnapshotChunk { number, .. } => write!(f, "chunk {number} of a snapshot"),
            PeerMessage::ChunksStored { chunks, .. } => write!(f, "has stored {chunks} chunks of a snapshot"),
            PeerMessage::MarkQuery(query) => write!(f, "{query:?}"),
            PeerMessage::MarkAnswer(answer) => write!(f, "{answer:?}"),
            PeerMessage::Ack(ack) => write!(f, "{ack:?}"),
            PeerMessage::RebootRequest(_) => write!(f, "asks to reboot"),
            PeerMessage::RebootAck(_) => write!(f, "permits the reboot"),
            PeerMessage::GcRequest => write!(f, "asks to go"),
            PeerMessage::GcAck(gc_ack) => write!(f, "{gc_ack:?}"),
        }
    }
}

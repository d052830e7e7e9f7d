//! A few real shards, joined by hand.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ed_raft::{AppendEntries, Body, Boot, Config, ENTRY_WEIGHT, Floor, HistoryId, Message, NodeId, Refusal, Time};
use edkv_core::flow::{Flow, TailBudget};
use edkv_core::leases::{Duties, Leases, NodeState};
use edkv_core::replica::{
    FirstReplica, FlushToken, Now, Output, PeerMessage, Shard, Start, Target, Urgency, Zones, create_replicas,
};
use edkv_log::{Batch, FreshnessMarker, MemDisk, Options, Owner, Recovered};
use edkv_wire::resp::Writer;

/// Nodes 0 to 2 are a shard's first members, node 0 leads, and node 3 waits to be added. The network takes no time, and
/// disks take none unless they are made slow.
pub(crate) struct Group {
    pub(crate) shards: Vec<Shard>,
    pub(crate) flows: Vec<Flow>,
    pub(crate) now: Now,
    pub(crate) cut_off: BTreeSet<u32>,
    /// Collects the messages to and from those nodes, each with its sender and receiver.
    pub(crate) undelivered: Option<Vec<(NodeId, NodeId, PeerMessage)>>,
    /// The largest entry that a node's links deliver, on the nodes where that is limited.
    pub(crate) largest_entries: BTreeMap<u32, u64>,
    /// If set, `GcAck` messages are kept here instead of being delivered.
    pub(crate) held: Option<Vec<PeerMessage>>,
    /// How many milliseconds ahead a wall clock is, on the nodes where it is wrong.
    pub(crate) skews: BTreeMap<u32, i64>,
    /// How far both clocks have jumped ahead together, on the nodes where they have.
    pub(crate) jumps: BTreeMap<u32, Duration>,
    pub(crate) rate: Option<u64>,
    /// How long a flush takes, on the nodes where it takes any time.
    pub(crate) slow_disks: BTreeMap<u32, Duration>,
    /// The bytes that a disk stores in a second, on the nodes where that is limited.
    pub(crate) disk_rates: BTreeMap<u32, u64>,
    /// The flushes under way: on which node, and when each will end.
    pub(crate) flushes: Vec<(u32, Time, FlushToken)>,
    /// The latest target.
    pub(crate) target: Target,
    /// The floor that the meta group has stored.
    pub(crate) floor: Option<Floor>,
    pub(crate) is_meta_group_down: bool,
    pub(crate) zones: Zones,
    /// If set, everything that node 0 stores.
    pub(crate) stored: Option<Batch>,
    /// If the nodes keep the leases: each node's, and when its replica is due. Only a replica that is due is polled.
    pub(crate) leases: Vec<(Arc<Leases>, Time)>,
    /// The nodes whose grants say that they are catching up.
    pub(crate) catching_up: BTreeSet<u32>,
    /// The polls of the first members, while they are not cut off.
    pub(crate) polls: u64,
}

impl Group {
    pub(crate) fn new() -> Self {
        Self::with_seed(0)
    }

    /// Like [`Self::new`], with the leader asleep.
    pub(crate) fn asleep() -> Self {
        Self::asleep_as(0)
    }

    /// The same, for the group with this number.
    pub(crate) fn asleep_as(shard: u32) -> Self {
        Self::asleep_beside(shard, &TailBudget::default())
    }

    /// The same, with a leader that shares its node's budget for `tails` with other groups' leaders.
    pub(crate) fn asleep_beside(shard: u32, tails: &TailBudget) -> Self {
        let mut group = Self::numbered(shard, None, 0);
        group.flows[0] = Flow::sharing(tails.clone(), Default::default());
        for (seed, shard) in (0..).zip(&mut group.shards) {
            let leases = Arc::new(Leases::new(seed));
            shard.share_leases(leases.clone());
            group.leases.push((leases, Time::ZERO));
        }
        group.wait();
        group.wait();
        assert!(group.shards[0].replica().status().is_asleep());
        group
    }

    /// The seed decides the history.
    pub(crate) fn with_seed(seed: u64) -> Self {
        let mut group = Self::before_the_first_tick(seed);
        group.wait();
        group
    }

    pub(crate) fn before_the_first_tick(seed: u64) -> Self {
        Self::hashing_by(None, seed)
    }

    /// Like [`Self::before_the_first_tick`], with the cluster's `hash_seed`.
    pub(crate) fn hashing_by(hash_seed: Option<u64>, seed: u64) -> Self {
        Self::numbered(0, hash_seed, seed)
    }

    fn numbered(shard: u32, hash_seed: Option<u64>, seed: u64) -> Self {
        let now = Now { time: Time::ZERO, unix_ms: 1 << 40 };
        let start = |node: u32| {
            let boot = Boot { disk_incarnation: 1, loss: None, seed: seed + u64::from(node) };
            let start = Start { shard, node: NodeId(node), config: Config::default(), boot, hash_seed };
            let log = (node < 3).then(|| log_of(shard, HistoryId(seed), &[0, 1, 2], &Batch::new()));
            let mut shard = Shard::recover(start, log.as_ref(), || now).unwrap();
            shard.set_home(NodeId(0));
            shard
        };
        Self {
            shards: (0..4).map(start).collect(),
            flows: (0..4).map(|_| Flow::default()).collect(),
            now,
            cut_off: BTreeSet::new(),
            largest_entries: BTreeMap::new(),
            held: None,
            undelivered: None,
            skews: BTreeMap::new(),
            jumps: BTreeMap::new(),
            rate: None,
            slow_disks: BTreeMap::new(),
            disk_rates: BTreeMap::new(),
            flushes: Vec::new(),
            target: Target::default(),
            floor: None,
            is_meta_group_down: false,
            zones: Zones::default(),
            stored: None,
            leases: Vec::new(),
            catching_up: BTreeSet::new(),
            polls: 0,
        }
    }

    pub(crate) fn set_target(&mut self, members: &[u32], leaving: &[u32]) {
        self.announce(Target { members: ids(members), leaving: ids(leaving), revision: 1, ..Target::default() });
        self.wait();
    }

    /// Gives every node `target`, and lets no time pass.
    pub(crate) fn announce(&mut self, target: Target) {
        self.target = Target { rate: self.rate, ..target };
        for shard in &mut self.shards {
            shard.set_zones(self.zones.clone());
            shard.set_target(self.target.clone());
            shard.set_floor(self.now, self.floor);
        }
    }

    /// Stands in for the meta group: stores the floor that `node` asks for, and tells only that node.
    fn store_floor(&mut self, node: u32) {
        let (now, is_heard) = (self.clocks_of(node), !self.is_meta_group_down && !self.cut_off.contains(&node));
        let shard = &mut self.shards[node as usize];
        if let Some(report) = shard.move_report().filter(|_| is_heard) {
            self.floor = self.floor.filter(|floor| floor.covers(report.floor)).or(Some(report.floor));
            shard.set_floor(now, self.floor);
        }
    }

    /// The revision of the move that `node` has finished.
    pub(crate) fn finished_move(&self, node: usize) -> Option<u64> {
        self.shards[node].move_report().filter(|report| report.is_finished).map(|report| report.revision)
    }

    /// Starts `node` as after a reboot, on `log` or else empty. The node may be one more than there are.
    pub(crate) fn start(&mut self, node: u32, log: Option<&Recovered>) {
        let fresh = self.now.time.0 + u64::from(node);
        self.start_with(node, log, Boot { disk_incarnation: fresh, loss: None, seed: fresh });
    }

    /// Starts a first machine of `node` on `log`, with the freshness marker that it has had since the group began.
    pub(crate) fn start_without_a_reboot(&mut self, node: u32, log: &Recovered) {
        self.start_with(node, Some(log), Boot { disk_incarnation: 1, loss: None, seed: self.now.time.0 });
    }

    fn start_with(&mut self, node: u32, log: Option<&Recovered>, boot: Boot) {
        let start = Start { shard: 0, node: NodeId(node), config: Config::default(), boot, hash_seed: None };
        let mut shard = Shard::recover(start, log, || self.clocks_of(node)).unwrap();
        shard.set_home(NodeId(0));
        shard.set_zones(self.zones.clone());
        if !self.target.members.is_empty() {
            shard.set_target(self.target.clone());
        }
        shard.set_floor(self.now, self.floor);
        if let Some(old) = self.shards.get_mut(node as usize) {
            *old = shard;
        } else {
            self.shards.push(shard);
            self.flows.push(Flow::default());
        }
    }

    /// The nodes that would answer a client.
    pub(crate) fn serving(&self) -> Vec<u32> {
        (0..).zip(&self.shards).filter(|(_, shard)| shard.serving(self.now).is_ok()).map(|(node, _)| node).collect()
    }

    /// Lets ten leases pass.
    pub(crate) fn wait(&mut self) {
        (0..2_000).for_each(|_| self.tick());
    }

    /// Lets a millisecond pass.
    pub(crate) fn tick(&mut self) {
        self.now.time = self.now.time + Duration::from_millis(1);
        self.now.unix_ms += 1;
        (0..self.shards.len() as u32).for_each(|node| self.turn(node));
    }

    pub(crate) fn clocks_of(&self, node: u32) -> Now {
        let skew = self.skews.get(&node).copied().unwrap_or(0);
        let jump = self.jumps.get(&node).copied().unwrap_or_default();
        let unix_ms = self.now.unix_ms.saturating_add_signed(skew) + jump.as_millis() as u64;
        Now { time: self.now.time + jump, unix_ms }
    }

    fn is_due_after_heartbeats(&mut self, node: u32) -> bool {
        let Some((leases, _)) = self.leases.get(node as usize) else { return true };
        let (&Config { lease, heartbeat, .. }, resources) =
            (self.shards[node as usize].replica().config(), Default::default());
        let is_catching_up = self.catching_up.contains(&node);
        let state = NodeState { lease, heartbeat, version: 0, resources, replicas: 1, is_catching_up };
        self.carry_out(node, leases.review(self.clocks_of(node), state).0);
        self.leases[node as usize].1 <= self.clocks_of(node).time
            || self.shards[node as usize].urgency() > Urgency::Idle
    }

    fn carry_out(&mut self, node: u32, Duties { send, poll, poll_all }: Duties) {
        if poll_all || !poll.is_empty() {
            self.leases[node as usize].1 = Time::ZERO;
        }
        for (NodeId(to), message) in send {
            if !self.cut_off.contains(&node) && !self.cut_off.contains(&to) {
                self.carry_out(to, self.leases[to as usize].0.receive(self.clocks_of(to), NodeId(node), message));
            }
        }
    }

    pub(crate) fn turn(&mut self, node: u32) {
        self.store_floor(node);
        if !self.is_due_after_heartbeats(node) {
            return;
        }
        self.polls += u64::from(node < 3 && !self.cut_off.contains(&node));
        let now = self.clocks_of(node);
        let (shard, mut output, mut peer_messages) = (&mut self.shards[node as usize], Output::default(), Vec::new());
        let due = shard.poll_ready(now, true, &mut self.flows[node as usize], &mut output);
        self.leases.get_mut(node as usize).into_iter().for_each(|it| it.1 = due);
        let mut batch = Batch::new();
        if let Some(token) = output.deliver(0, &mut batch, |to, peer_message| peer_messages.push((to, peer_message))) {
            let mut end = self.now.time + self.slow_disks.get(&node).copied().unwrap_or_default();
            let earlier = self.flushes.iter().filter(|flush| flush.0 == node).map(|flush| flush.1);
            end = earlier.fold(end, Time::max);
            if let Some(rate) = self.disk_rates.get(&node) {
                end = end + Duration::from_nanos(batch.len() as u64 * 1_000_000_000 / rate);
            }
            self.flushes.push((node, end, token));
            self.stored.iter_mut().filter(|_| node == 0).for_each(|stored| stored.append(&mut batch));
        }
        for (_, _, token) in self.flushes.extract_if(.., |&mut (on, end, _)| on == node && end <= self.now.time) {
            shard.flushed(now, token);
        }
        for (to, peer_message) in peer_messages {
            let now = self.clocks_of(to.0);
            match &mut self.held {
                _ if self.cut_off.contains(&node) || self.cut_off.contains(&to.0) => {
                    self.undelivered.iter_mut().for_each(|it| it.push((NodeId(node), to, peer_message.clone())));
                }
                _ if self.largest_entries.get(&node).is_some_and(|&most| largest_entry(&peer_message) > most) => {}
                Some(held) if matches!(peer_message, PeerMessage::GcAck(_)) => held.push(peer_message),
                _ => self.shards[to.0 as usize].receive(now, NodeId(node), peer_message),
            }
        }
    }

    /// Writes this many values of 1 MiB.
    pub(crate) fn fill(&mut self, mib: u32) {
        let value = vec![0; 1 << 20];
        (0..mib).for_each(|key| self.set(0, &key.to_le_bytes(), &value).unwrap());
        self.wait();
    }

    pub(crate) fn set(&mut self, node: u32, key: &[u8], value: &[u8]) -> Result<(), Refusal> {
        let (set, args) = (edkv_store::lookup(b"set").unwrap(), [b"set", key, value]);
        let shard = &mut self.shards[node as usize];
        shard.catch_up();
        shard.execute(self.now, &mut Writer::default(), |keys, out| keys.run(set, &args, out)).map(drop)
    }

    /// How many [waits](Self::wait) it takes to move the replica on node 2 to node 3.
    pub(crate) fn waits_for_a_move(&mut self) -> Option<u32> {
        (1..20).find(|_| {
            self.set_target(&[0, 1, 3], &[2]);
            self.finished_move(0).is_some()
        })
    }

    pub(crate) fn voters(&self) -> Vec<u32> {
        self.shards[0].replica().committed_meta().membership().voters().map(|member| member.id.0).collect()
    }
}

fn largest_entry(peer_message: &PeerMessage) -> u64 {
    let PeerMessage::Raft(Message { body, .. }, _) = peer_message else { return 0 };
    let (Body::AppendEntries(AppendEntries { entries, .. })
    | Body::Echo { entries, .. }
    | Body::LinkTest { entries, .. }) = body
    else {
        return 0;
    };
    entries.writes().map(|write| ENTRY_WEIGHT + write.len() as u64).max().unwrap_or(0)
}

pub(crate) fn ids(numbers: &[u32]) -> Vec<NodeId> {
    numbers.iter().copied().map(NodeId).collect()
}

/// What an init leaves on the disk of one of `voters`.
pub(crate) fn first_log(history: HistoryId, voters: &[u32]) -> Recovered {
    log_with(history, voters, &Batch::new())
}

/// The same, followed by `later`. With no voters, `later` follows an empty disk.
pub(crate) fn log_with(history: HistoryId, voters: &[u32], later: &Batch) -> Recovered {
    log_of(0, history, voters, later)
}

fn log_of(shard: u32, history: HistoryId, voters: &[u32], later: &Batch) -> Recovered {
    let (disk, owner) = (Arc::new(MemDisk::new()), Owner { cluster: "test".into(), node: 0 });
    let open =
        || edkv_log::open(disk.clone(), FreshnessMarker::on(&MemDisk::new()), &owner, Options::default(), 1).unwrap();
    let replica = FirstReplica { shard, voters: ids(voters), chunks: Vec::new(), is_restored: false };
    let mut log = open().0;
    create_replicas(&mut log, history, (!voters.is_empty()).then_some(replica)).unwrap();
    log.write([later]).unwrap();
    drop(log);
    open().1
}

//! Arbitrary peer messages, delivered to real shards on real logs while the shards bootstrap, serve, fail over and
//! move.
//!
//! Random bytes would never guess a history id or a term. So a forgery starts from a message that was really sent, and
//! edits its bytes. A group that accepts a forgery may then hold anything. But no replica may panic, or fail to
//! restart.

#![no_main]

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ed_raft::{Boot, Config, NodeId, Time};
use edkv_core::flow::Flow;
use edkv_core::replica::{
    DurabilityQuery, FirstReplica, Now, Output, PeerMessage, Shard, Start, Target, Wait, create_replicas,
};
use edkv_log::{Batch, FreshnessMarker, Log, MemDisk, Options, Owner, open};
use edkv_wire::resp::Writer;
use libfuzzer_sys::arbitrary::{self, Arbitrary};

/// Three initial members, and one node that waits to be added.
const NODES: u32 = 4;
const MAX_MOVES: usize = 40;
const FURTHEST_TAMPERING: usize = 24;
/// How many rounds of messages the nodes exchange before time advances.
const EXCHANGES: usize = 3;

/// Each number selects a node, a message or a byte, modulo the count.
#[derive(Arbitrary, Debug)]
enum Move {
    /// Resends an earlier message, edited. Messages are counted back from the latest.
    Forge(u8, Vec<Edit>),
    /// Edits a future message in transit.
    Tamper(u8, Vec<Edit>),
    Wait(u8),
    Put(u8),
    CutOff(Option<u8>),
    Restart(u8),
    Checkpoint(u8),
    Retire(u8),
    Evacuate(u8),
}

/// An edit. The first field is the offset of a byte.
#[derive(Arbitrary, Debug)]
enum Edit {
    /// Changes a byte slightly. Numbers that are only a little wrong pass the most checks.
    Nudge(u8, bool),
    Set(u8, u8),
    /// Replaces a small number with the largest possible number.
    Maximize(u8),
    /// Removes this many bytes, and inserts the given bytes.
    Splice(u8, u8, Vec<u8>),
}

struct Machine {
    shard: Shard,
    flow: Flow,
    log: Log,
    disk: MemDisk,
    tmpfs: MemDisk,
}

struct Group {
    machines: Vec<Machine>,
    now: Now,
    cut_off: Option<NodeId>,
    sent: Vec<Post>,
    /// Keyed by the message's index in `sent`.
    tampering: BTreeMap<usize, Vec<Edit>>,
}

#[derive(Clone)]
struct Post {
    from: NodeId,
    to: NodeId,
    peer_message: PeerMessage,
}

impl Post {
    fn edited(self, edits: Vec<Edit>) -> Option<Self> {
        let mut bytes = postcard::to_stdvec(&self.peer_message).unwrap();
        for edit in edits {
            let (Edit::Nudge(at, _) | Edit::Set(at, _) | Edit::Maximize(at) | Edit::Splice(at, ..)) = edit;
            let at = usize::from(at).checked_rem(bytes.len())?;
            let (removed, added) = match edit {
                Edit::Nudge(_, up) => (1, vec![bytes[at].wrapping_add_signed(if up { 1 } else { -1 })]),
                Edit::Set(_, byte) => (1, vec![byte]),
                Edit::Maximize(_) => (1, postcard::to_stdvec(&u64::MAX).unwrap()),
                Edit::Splice(_, removed, added) => (removed.into(), added),
            };
            bytes.splice(at..bytes.len().min(at + removed), added);
        }
        let peer_message = postcard::from_bytes(&bytes).ok()?;
        // A connection identifies its sender, but a forger may be any node.
        let (from, to) =
            if let PeerMessage::Raft(it, _) = &peer_message { (it.header.from, it.to) } else { (self.from, self.to) };
        Some(Self { from, to, peer_message })
    }
}

impl Machine {
    fn start(node: NodeId, disk: MemDisk, tmpfs: MemDisk, now: Now) -> Self {
        let (owner, seed) = (Owner { cluster: "fuzz".into(), node: node.0 }, now.time.0 + u64::from(node.0));
        let options = Options { segment_bytes: 4096, ..Options::default() };
        let open = |seed| open(Arc::new(disk.clone()), FreshnessMarker::on(&tmpfs), &owner, options, seed).unwrap();
        if node.0 < NODES - 1 && edkv_log::is_blank(&disk).unwrap() {
            let replica = FirstReplica {
                shard: 0,
                voters: (0..NODES - 1).map(NodeId).collect(),
                chunks: Vec::new(),
                is_restored: false,
            };
            create_replicas(&mut open(!seed).0, ed_raft::HistoryId(1), [replica]).unwrap();
        }
        let (log, recovered) = open(seed);
        let boot = Boot { disk_incarnation: recovered.incarnation, loss: recovered.loss, seed };
        // With no buffer, a follower that misses anything needs a snapshot.
        let config = Config { buffer_bytes: 0, ..Config::default() };
        let mut shard =
            Shard::recover(Start { shard: 0, node, config, boot, hash_seed: None }, Some(&recovered), || now).unwrap();
        shard.configure_feed(edkv_store::FeedSetting { keep: 1 << 10, version: 0 });
        shard.set_home(NodeId(0));
        Self { shard, flow: Flow::default(), log, disk, tmpfs }
    }

    fn work(&mut self, now: Now, send: impl FnMut(NodeId, PeerMessage)) {
        let (mut output, mut batch) = (Output::default(), Batch::new());
        self.shard.poll_ready(now, true, &mut self.flow, &mut output);
        if let Some(token) = output.deliver(0, &mut batch, send) {
            self.log.write([&batch]).unwrap();
            self.shard.flushed(now, token);
        }
    }

    fn serve(&mut self, now: Now, key: u8) {
        let (set, args) = (edkv_store::lookup(b"set").unwrap(), [&b"set"[..], &[key], b"value"]);
        let put = self.shard.execute(now, &mut Writer::default(), |it, out| it.run(set, &args, out));
        let mut wait = Wait::new(DurabilityQuery::Sync(put.ok()));
        let _ = self.shard.ask(now, &mut wait);
        self.shard.status(now, |_| None);
    }

    fn checkpoint(&mut self) {
        if let Some(mut checkpoint) = self.shard.begin_checkpoint() {
            checkpoint.write(&self.log.checkpoints()).unwrap();
            self.shard.finish_checkpoint(&checkpoint);
        }
    }
}

impl Group {
    fn new() -> Self {
        let now = Now { time: Time::ZERO, unix_ms: 0 };
        let start = |node| Machine::start(NodeId(node), MemDisk::new(), MemDisk::new(), now);
        Self {
            machines: (0..NODES).map(start).collect(),
            now,
            cut_off: None,
            sent: Vec::new(),
            tampering: BTreeMap::new(),
        }
    }

    fn make(&mut self, next: Move) {
        let now = self.now;
        match next {
            Move::Forge(back, edits) => {
                let original = self.sent.iter().rev().cycle().nth(back.into()).cloned();
                original.and_then(|post| post.edited(edits)).into_iter().for_each(|post| self.deliver(post));
            }
            Move::Tamper(ahead, edits) => {
                self.tampering.insert(self.sent.len() + usize::from(ahead) % FURTHEST_TAMPERING, edits);
            }
            Move::Wait(millis) => self.wait(millis),
            Move::Put(key) => self.machines.iter_mut().for_each(|machine| machine.serve(now, key)),
            Move::CutOff(node) => self.cut_off = node.map(named),
            Move::Restart(node) => self.restart(named(node)),
            Move::Checkpoint(node) => self.machine(named(node)).checkpoint(),
            Move::Retire(node) => self.machine(named(node)).shard.retire(),
            Move::Evacuate(node) => {
                let members = (0..NODES).map(NodeId).filter(|&other| other != named(node)).collect();
                let target = Target { members, ..Target::default() };
                self.machines.iter_mut().for_each(|machine| machine.shard.set_target(target.clone()));
            }
        }
    }

    fn wait(&mut self, millis: u8) {
        self.now.time = self.now.time + Duration::from_millis(millis.into());
        for from in (0..NODES).map(NodeId).cycle().take(EXCHANGES * NODES as usize) {
            let (now, mut posts) = (self.now, Vec::new());
            self.machine(from).work(now, |to, peer_message| posts.push(Post { from, to, peer_message }));
            for post in posts {
                let edits = self.tampering.remove(&self.sent.len());
                self.sent.push(post.clone());
                if self.cut_off.is_none_or(|node| node != from && node != post.to) {
                    let arriving = if let Some(edits) = edits { post.edited(edits) } else { Some(post) };
                    arriving.into_iter().for_each(|post| self.deliver(post));
                }
            }
        }
    }

    fn deliver(&mut self, Post { from, to, peer_message }: Post) {
        if let Some(machine) = self.machines.get_mut(to.0 as usize) {
            machine.shard.receive(self.now, from, peer_message);
        }
    }

    fn restart(&mut self, node: NodeId) {
        // Each start takes its seed from the clock, and the seed must be new.
        self.now.time = self.now.time + Duration::from_millis(1);
        let Machine { disk, tmpfs, .. } = self.machine(node);
        let (disk, tmpfs) = (disk.copy(), tmpfs.copy());
        *self.machine(node) = Machine::start(node, disk, tmpfs, self.now);
    }

    fn machine(&mut self, node: NodeId) -> &mut Machine {
        &mut self.machines[node.0 as usize]
    }
}

fn named(number: u8) -> NodeId {
    NodeId(u32::from(number) % NODES)
}

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<Move>)| {
    let (mut group, (is_created, moves)) = (Group::new(), input);
    while is_created && group.machines[0].shard.serving(group.now).is_err() {
        group.wait(70);
    }
    moves.into_iter().take(MAX_MOVES).for_each(|next| group.make(next));
    // A forgery may take effect only when it commits, or when it is read back from a disk.
    [30, 30].into_iter().for_each(|millis| group.wait(millis));
    (0..NODES).for_each(|node| group.restart(NodeId(node)));
});

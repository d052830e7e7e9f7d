//! What one shard's round costs on three nodes together, without sockets or disks.
//!
//!     cargo bench -p edkv-core --bench rounds -- SHARDS PUTS_IN_A_ROUND ROUNDS FEED_BYTES

#![expect(clippy::disallowed_types, clippy::disallowed_methods, reason = "this is the host, and it times itself")]

use std::sync::Arc;
use std::time::{Duration, Instant};

use ed_raft::{Boot, Config, HistoryId, NodeId, Time};
use edkv_core::node::{Conditions, Resources, Round};
use edkv_core::replica::{Budget, FirstReplica, Now, Shard, Start, Target, Urgency, create_replicas};
use edkv_core::{Frame, FrameReader, Packet};
use edkv_log::{FreshnessMarker, MemDisk, Options, Owner, Pieces};
use edkv_store::FeedSetting;
use edkv_wire::resp::Writer;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BEAT: Duration = Duration::from_millis(2);

struct Node {
    /// Each with the time at which it is due.
    shards: Vec<(Box<Shard>, Time)>,
    round: Round,
}

struct Cluster {
    nodes: [Node; 3],
    packets: [Packet; 3],
    sent: Pieces,
    arrived: Vec<u8>,
    now: Now,
    sent_bytes: usize,
}

impl Node {
    fn start(id: u32, shards: u32, keep: u64, now: Now) -> Self {
        let (disk, tmpfs, owner) = (MemDisk::new(), MemDisk::new(), Owner { cluster: "bench".into(), node: id });
        let open = |seed| {
            edkv_log::open(Arc::new(disk.clone()), FreshnessMarker::on(&tmpfs), &owner, Options::default(), seed)
        };
        let voters = Vec::from_iter((0..3).map(NodeId));
        let first = |shard| FirstReplica { shard, voters: voters.clone(), chunks: Vec::new(), is_restored: false };
        create_replicas(&mut open(1).unwrap().0, HistoryId(u64::MAX / 3), (0..shards).map(first)).unwrap();
        let (_, log) = open(2).unwrap();
        let start = |shard| {
            let boot = Boot { disk_incarnation: 1, loss: None, seed: u64::from(3 * shard + id) };
            let start = Start { shard, node: NodeId(id), config: Config::default(), boot, hash_seed: Some(1) };
            let mut shard = Box::new(Shard::recover(start, Some(&log), || now).unwrap());
            shard.set_home(NodeId(0));
            shard.set_target(Target { members: voters.clone(), ..Target::default() });
            shard.configure_feed(FeedSetting { keep, version: 1 });
            (shard, Time::ZERO)
        };
        Self { shards: (0..shards).map(start).collect(), round: Round::default() }
    }
}

impl Cluster {
    /// Polls the shards of node `from` that are due or `urgent`, and delivers their messages.
    fn round(&mut self, from: usize, urgent: Urgency) {
        let (now, Node { shards, round }) = (self.now, &mut self.nodes[from]);
        for (shard, due) in shards.iter_mut().filter(|(shard, due)| *due <= now.time || shard.urgency() >= urgent) {
            let conditions = Conditions {
                now,
                resources: Resources { memory: Some(Budget::default()), ..Resources::default() },
                load: Default::default(),
                replicas: 1,
                is_catching_up: false,
                may_transfer: true,
                received_from: &mut |_| 0,
            };
            shard.prefetch();
            *due = round.poll(shard, conditions);
            let shard = shard.number();
            round.deliver(shard, |to, peer_message| {
                self.packets[to.0 as usize].push(&Frame::PeerMessage { shard, peer_message })
            });
        }
        for (node, packet) in self.nodes.iter_mut().zip(&mut self.packets) {
            packet.swap(&mut self.sent);
            self.sent.iter().for_each(|part| self.arrived.extend_from_slice(part));
            self.sent.clear();
            let (mut frames, mut unread) = (FrameReader::default(), &self.arrived[..]);
            while let Some((Frame::PeerMessage { shard, peer_message }, size)) = frames.decode(unread).unwrap() {
                node.shards[shard as usize].0.prefetch();
                node.shards[shard as usize].0.receive(now, NodeId(from as u32), peer_message);
                unread = &unread[size..];
            }
            self.sent_bytes += self.arrived.len();
            self.arrived.clear();
        }
    }

    fn flush(&mut self, node: usize) {
        let Node { shards, round } = &mut self.nodes[node];
        round.batch.clear();
        for (shard, token) in round.tokens.drain(..) {
            shards[shard as usize].0.prefetch();
            shards[shard as usize].0.flushed(self.now, token);
        }
    }

    #[inline(never)]
    fn beat(&mut self) {
        self.now = Now { time: self.now.time + BEAT, unix_ms: self.now.unix_ms + BEAT.as_millis() as u64 };
        self.round(0, Urgency::Idle);
        self.flush(0);
        for follower in [1, 2] {
            self.round(follower, Urgency::Immediate);
            self.flush(follower);
            self.round(follower, Urgency::Immediate);
        }
    }
}

fn main() {
    let mut numbers = std::env::args().filter_map(|argument| argument.parse().ok());
    let [shards, puts, rounds, keep] = [64, 1, 5000, 0].map(|default: u32| numbers.next().unwrap_or(default));
    let now = Now { time: Time(1 << 50), unix_ms: 1 << 40 };
    let nodes = [0, 1, 2].map(|id| Node::start(id, shards, keep.into(), now));
    let mut cluster = Cluster {
        nodes,
        packets: Default::default(),
        sent: Pieces::default(),
        arrived: Vec::new(),
        now,
        sent_bytes: 0,
    };
    while !cluster.nodes[0].shards.iter().all(|(shard, _)| shard.is_serving(cluster.now)) {
        (0..20).for_each(|_| cluster.beat());
    }
    (0..20).for_each(|_| cluster.beat());

    let (set, mut out) = (edkv_store::lookup(b"set").unwrap(), Writer::default());
    let (mut took, sent_before) = (Duration::ZERO, cluster.sent_bytes);
    for _ in 0..rounds {
        for (shard, _) in &mut cluster.nodes[0].shards {
            for key in (0..puts).map(u32::to_le_bytes) {
                out.clear();
                shard
                    .execute(cluster.now, &mut out, |keys, out| keys.run(set, &[b"set", &key, &[7; 100]], out))
                    .unwrap();
            }
        }
        let began = Instant::now();
        cluster.beat();
        took += began.elapsed();
    }
    assert!(cluster.nodes[0].shards.iter().all(|(shard, _)| shard.replica().log().is_all_committed()));
    let (each, bytes) = (took / (rounds * shards), (cluster.sent_bytes - sent_before) / (rounds * shards) as usize);
    println!("{shards} shards, {puts} puts in a round: {each:?} and {bytes} bytes sent for each shard and round");
}

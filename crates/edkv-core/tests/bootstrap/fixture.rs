//! Nodes that are not sealed yet, and a way to run an init on them one request at a time.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use ed_raft::{Boot, Config, NodeId, Time};
use edkv_cluster::{ClusterFile, Placement};
use edkv_core::bootstrap::{Answer, Init, Newcomer, Outcome, Request, Stage, Step, Volume, load_placement, owner};
use edkv_core::replica::{Now, Shard, Start};
use edkv_log::{Disk, FreshnessMarker, Log, MemDisk, Options, Owner, Recovered};
use edkv_store::Store;

pub(crate) fn file(shards: u32, replicas: usize, nodes: &[&str]) -> ClusterFile {
    let node =
        |id: &&str| format!("[[node]]\nid = '{id}'\nzone = '{}'\nclient = '{id}:1'\npeer = '{id}:2'\n", &id[..1]);
    let nodes: String = nodes.iter().map(node).collect();
    format!("name = 'test'\nshards = {shards}\nreplicas = {replicas}\n{nodes}").parse().unwrap()
}

/// A backup with this many keys, ten to a chunk.
pub(crate) fn backup(keys: usize) -> Vec<Vec<u8>> {
    backup_of(keys, b"v")
}

pub(crate) fn backup_of(keys: usize, value: &[u8]) -> Vec<Vec<u8>> {
    let chunk = |numbers: &[usize]| {
        let mut bytes = Vec::new();
        for key in numbers.iter().map(|number| format!("key{number}")) {
            // A string with no expiry, as `edkv-store` encodes it.
            bytes.extend([&[0, key.len() as u8], key.as_bytes(), &[0], &postcard::to_stdvec(value).unwrap()].concat());
        }
        Store::new(0).load_chunk(&bytes).unwrap();
        bytes
    };
    Vec::from_iter(0..keys).chunks(10).map(chunk).collect()
}

#[derive(Default)]
pub(crate) struct Directories {
    pub(crate) data: MemDisk,
    pub(crate) runtime: MemDisk,
}

impl Volume for Directories {
    fn disk(&self, _: bool) -> io::Result<Arc<dyn Disk>> {
        Ok(Arc::new(self.data.clone()))
    }

    fn open_log(&self, owner: &Owner) -> edkv_log::Result<(Log, Recovered)> {
        edkv_log::open(self.disk(true)?, FreshnessMarker::on(&self.runtime), owner, Options::default(), 1)
    }

    fn was_sealed(&self) -> bool {
        false
    }
}

pub(crate) struct Machine {
    id: String,
    pub(crate) volume: Directories,
    pub(crate) newcomer: Newcomer,
    starts: u64,
}

impl Machine {
    pub(crate) fn stage(&self) -> Stage {
        self.newcomer.stage(&self.volume).unwrap()
    }

    pub(crate) fn lose_power(&mut self, seed: u64) {
        self.volume.data.power_loss(seed);
        self.starts += 1;
        (self.volume.runtime, self.newcomer) = (MemDisk::new(), Newcomer::new(&self.id, None, self.starts << 32));
    }

    pub(crate) fn wipe(&mut self) {
        self.volume.data = MemDisk::new();
        self.lose_power(0);
    }

    pub(crate) fn placement(&self) -> Placement {
        load_placement(&self.volume.data).unwrap().expect("it is sealed")
    }

    pub(crate) fn answer(&self) -> Answer {
        Answer { node: self.id.clone(), placement: self.placement(), peer: String::new(), asker_disks: Vec::new() }
    }

    /// The replicas that the node would start with, omitting empty ones.
    pub(crate) fn replicas(&self) -> Vec<Shard> {
        let placement = self.placement();
        let node = placement.node_named(&self.id).unwrap().number;
        let (_, log) = self.volume.open_log(&owner(&placement, node)).unwrap();
        let boot = Boot { disk_incarnation: log.incarnation, loss: log.loss, seed: 0 };
        let start = |shard| Start { shard, node: NodeId(node), config: Config::default(), boot, hash_seed: None };
        let recover =
            |shard| Shard::recover(start(shard), Some(&log), || Now { time: Time::ZERO, unix_ms: 0 }).unwrap();
        log.groups().map(recover).collect()
    }
}

pub(crate) type Machines = BTreeMap<String, Machine>;

pub(crate) fn machines(file: &ClusterFile) -> Machines {
    let machine = |id: &String| Machine {
        id: id.clone(),
        volume: Directories::default(),
        newcomer: Newcomer::new(id, None, 0),
        starts: 0,
    };
    file.nodes.iter().map(|node| (node.id.clone(), machine(&node.id))).collect()
}

/// One run of the command.
pub(crate) struct Run {
    init: Init,
    backup: Vec<Vec<u8>>,
    unsent: VecDeque<(String, Request)>,
    replies: BTreeMap<String, Stage>,
    pub(crate) outcome: Option<Outcome>,
}

impl Run {
    pub(crate) fn new(file: &ClusterFile, backup: &[Vec<u8>], entropy: u64) -> Self {
        let checksum = (!backup.is_empty()).then_some(backup.len() as u32);
        Self { backup: backup.to_vec(), ..Self::of(Init::new(file, checksum, entropy)) }
    }

    pub(crate) fn of(init: Init) -> Self {
        Self { init, backup: Vec::new(), unsent: VecDeque::new(), replies: BTreeMap::new(), outcome: None }
    }

    /// Delivers one request, or else takes the next step. A node whose disk fails loses power, and does not answer.
    pub(crate) fn advance(&mut self, machines: &mut Machines) {
        if let Some((node, request)) = self.unsent.pop_front() {
            let Some(machine) = machines.get_mut(&node) else { return };
            match machine.newcomer.handle(&machine.volume, request) {
                Ok(stage) => drop(self.replies.insert(node, stage)),
                Err(_) => machine.lose_power(self.unsent.len() as u64),
            }
        } else if self.outcome.is_none() {
            match self.init.next(std::mem::take(&mut self.replies)) {
                Step::Send(requests) => self.unsent.extend(requests),
                Step::Create(resharder) => {
                    let mut streams = [0, 1].map(|stream| resharder.stream(stream));
                    for (place, chunk) in self.backup.iter().enumerate() {
                        self.unsent.extend(streams[place % 2].split(chunk).unwrap());
                    }
                    self.unsent.extend(resharder.finish());
                }
                Step::Wait(_) => {}
                Step::Done(outcome) => self.outcome = Some(outcome),
            }
        }
    }

    pub(crate) fn advance_by(mut self, steps: usize, machines: &mut Machines) -> Self {
        (0..steps).for_each(|_| self.advance(machines));
        self
    }

    /// Runs to the end. Returns `None` if the run would wait for ever.
    pub(crate) fn finish(self, machines: &mut Machines) -> Option<Outcome> {
        self.advance_by(1_000, machines).outcome
    }
}

//! The shards that a node's `SCAN` covers: those that it has ever led, or started as the home of.
//!
//! A Redis library may keep a list of masters for ever, so the record outlasts the process. No election waits for it.
//! While the node runs, its file lists every shard that it *could* have led, and a clean stop narrows that to the truth.

use std::collections::BTreeSet;
use std::io;

use edkv_cluster::{Node, Placement};
use edkv_log::Disk;
use edkv_wire::Version;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::bootstrap::{load_hint_despite_bad_sector, save_hint};

const FILE: &str = "covered";

/// What opening the log has found out about the data directory.
#[derive(Clone, Copy, Default)]
pub struct Finding {
    /// Whether the directory holds no replica: the node is new, or has been wiped.
    pub is_blank: bool,
    /// The latest [known loss](edkv_log::Recovered::loss).
    pub loss: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct Record {
    /// After any other loss the file may be an old one.
    loss: Option<u64>,
    shards: BTreeSet<u32>,
}

/// One node's record.
pub struct Covered {
    me: Node,
    loss: Option<u64>,
    shards: Mutex<BTreeSet<u32>>,
    /// What the file lists, or `None` once it is [closed](Self::close). Held during each write.
    saved: Mutex<Option<BTreeSet<u32>>>,
}

impl Covered {
    /// Reads the record of node `me`, and prepares it for a crash. Call this before any replica starts.
    pub fn open(disk: &dyn Disk, placement: &Placement, me: &Node, finding: Finding) -> io::Result<Self> {
        let mut shards = match load_hint_despite_bad_sector::<Record>(disk, FILE)? {
            Some(record) if record.loss == finding.loss => record.shards,
            Some(record) => &record.shards | &ever_held(placement, me.number),
            None if finding.is_blank || disk.list()?.iter().any(|name| name == FILE) => ever_held(placement, me.number),
            // The builds before this version kept no record, and did not note which nodes had shed replicas.
            None if placement.cluster_version < Version::THIRD => match placement.version {
                0 => held(placement, me.number),
                _ => placement.slots.shards().collect(),
            },
            // A new cluster.
            None => BTreeSet::new(),
        };
        let mut homes = placement.homes();
        shards.extend(placement.shards_on(me.number).filter(|&shard| homes.node_of(shard).number == me.number));
        shards.extend(inherited(placement, me));
        shards.retain(|&shard| shard < placement.slots.shard_count());
        let at_most = &shards | &held(placement, me.number);
        let saved = Some(at_most.clone()).into();
        let covered = Self { me: me.clone(), loss: finding.loss, shards: shards.into(), saved };
        covered.save(disk, placement, at_most).map(|()| covered)
    }

    /// Call when this node begins to lead `shard`.
    pub fn note_lead(&self, shard: u32) {
        self.shards.lock().insert(shard);
    }

    /// `shards`, and all that have been split from them. A list of masters may be older than those splits.
    pub fn with_descendants(mut shards: BTreeSet<u32>, placement: &Placement) -> BTreeSet<u32> {
        shards.retain(|&shard| shard < placement.slots.shard_count());
        for (shard, placed) in placement.groups() {
            if placed.origin.is_some_and(|origin| shards.contains(&origin.split.parent)) {
                shards.insert(shard);
            }
        }
        shards
    }

    /// The covered shards.
    pub fn shards(&self) -> BTreeSet<u32> {
        self.shards.lock().clone()
    }

    /// Call before starting the replicas that `placement` adds. This blocks on the disk.
    pub fn prepare_for(&self, disk: &dyn Disk, placement: &Placement) -> io::Result<()> {
        self.shards.lock().extend(inherited(placement, &self.me));
        let (at_most, mut saved) = (&self.shards() | &held(placement, self.me.number), self.saved.lock());
        if let Some(saved) = saved.as_mut().filter(|saved| !at_most.is_subset(saved)) {
            self.save(disk, placement, &*saved | &at_most)?;
            saved.extend(at_most);
        }
        Ok(())
    }

    /// Call once the node can begin no further lead. This blocks on the disk.
    pub fn close(&self, disk: &dyn Disk, placement: &Placement) -> io::Result<()> {
        let mut saved = self.saved.lock();
        *saved = None;
        self.save(disk, placement, self.shards())
    }

    fn save(&self, disk: &dyn Disk, placement: &Placement, shards: BTreeSet<u32>) -> io::Result<()> {
        save_hint(disk, FILE, placement, &Record { loss: self.loss, shards })
    }
}

fn held(placement: &Placement, me: u32) -> BTreeSet<u32> {
    placement.slots.shards().filter(|&shard| placement.group(shard).is_held_by(me)).collect()
}

/// The shards that a node which has lost its record may have led. A placement does not say where replicas used to be.
fn ever_held(placement: &Placement, me: u32) -> BTreeSet<u32> {
    match placement.node(me).is_none_or(|node| node.has_shed_replicas) {
        true => placement.slots.shards().collect(),
        false => held(placement, me),
    }
}

/// A list of masters has addresses. So a node covers every shard if its address has been another node's.
fn inherited(placement: &Placement, me: &Node) -> impl Iterator<Item = u32> {
    let of_others = placement.nodes.iter().filter(|node| node.number != me.number).flat_map(Node::clients);
    let is_reused = of_others.chain(placement.removed.iter().flat_map(|node| &node.clients)).any(|it| *it == me.client);
    placement.slots.shards().take_while(move |_| is_reused)
}

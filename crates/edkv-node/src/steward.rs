//! The steward keeps a node's replicas in line with the placement. It starts those that the node should have, tells
//! each where its shard should be, and drops those that their shards have dismissed. It also sets aside the keys of
//! any whose history has been superseded.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use ed_raft::{Boot, Config, NodeId, Window};
use edkv_cluster::{ClusterFile, Placement};
use edkv_log::Recovered;

use crate::charter::Charter;
use crate::node::Node;
use crate::shard::{RecoveryError, Shard, Start, Target};
use crate::{backup, clock};

/// How often it looks round while the placement stays the same.
const ROUND_EVERY: Duration = Duration::from_millis(250);

pub(crate) struct Steward {
    node: Arc<Node>,
    data: PathBuf,
    /// What the log found out about the disk at the start.
    boot: Boot,
    /// The version of the placement that is on the disk.
    saved: u64,
}

impl Steward {
    /// Puts the node's placement in its data directory, before anything is done that rests on it.
    pub(crate) fn new(node: Arc<Node>, data: PathBuf, log: &Recovered) -> io::Result<Self> {
        let charter = Charter::new(&node.cluster, &node.placement());
        charter.save(&data)?;
        let boot = Boot { disk_incarnation: log.incarnation, loss: log.loss, seed: 0 };
        Ok(Self { node, data, boot, saved: charter.placement.version })
    }

    /// Starts the replica of `group`, from whatever `log` holds for it.
    pub(crate) fn start(
        &self,
        group: u32,
        placement: &Placement,
        log: Option<&Recovered>,
    ) -> Result<(), RecoveryError> {
        let founders = &placement.group(group).founders;
        let start = Start {
            shard: group,
            node: self.node.id(),
            founders: if founders.contains(&self.node.me.number) { ids(founders) } else { Vec::new() },
            config: protocol_config(&self.node.cluster),
            boot: Boot { seed: clock::entropy(), ..self.boot },
        };
        let mut shard = Shard::recover(start, log, clock::now)?;
        direct(&mut shard, placement, &self.node.cluster);
        self.node.adopt(shard);
        Ok(())
    }

    /// Returns only if the disk fails.
    pub(crate) async fn run(mut self) -> io::Result<std::convert::Infallible> {
        let (mut placements, mut is_quiet) = (self.node.placements(), false);
        loop {
            let placement = placements.borrow_and_update().clone();
            // News is on disk before it is acted on. A founder that deleted its replica and then forgot why would
            // start it again as if the shard were new. News of other nodes can wait for a lull.
            if placement.version > self.saved && (is_quiet || self.is_concerned(&placement)) {
                let (charter, data) = (Charter::new(&self.node.cluster, &placement), self.data.clone());
                tokio::task::spawn_blocking(move || charter.save(&data)).await??;
                self.saved = placement.version;
            }
            if !self.node.stopping.load(Ordering::Relaxed) {
                self.set_aside_superseded().await?;
                placement.groups().for_each(|(group, _)| self.tend(group, &placement));
            }
            is_quiet = tokio::time::timeout(ROUND_EVERY, placements.changed()).await.is_err();
        }
    }

    fn is_concerned(&self, placement: &Placement) -> bool {
        let mut changed = placement.groups().filter(|(_, placed)| placed.revision > self.saved);
        changed.any(|(group, placed)| placed.is_held_by(self.node.me.number) || self.node.holds(group))
    }

    /// A superseded replica may hold the only copy of some synced puts. So nothing ever deletes these files.
    async fn set_aside_superseded(&self) -> io::Result<()> {
        let superseded = self.node.each_group(|shard| shard.is_superseded().then(|| shard.number())).flatten();
        for group in superseded.collect::<Vec<_>>() {
            let remains = self.node.with_shard(group, |shard| shard.remains().filter(|_| !shard.store().is_empty()));
            if let Some(remains) = remains.flatten() {
                let (node, data) = (self.node.clone(), self.data.clone());
                let file = tokio::task::spawn_blocking(move || backup::save(remains, &node.cluster, &data)).await??;
                tracing::warn!(shard = group, "the shard has a new history; the old keys are in {}", file.display());
            }
            self.node.with_shard(group, Shard::give_way);
        }
        Ok(())
    }

    fn tend(&self, group: u32, placement: &Placement) {
        if self.node.with_shard(group, |shard| shard.is_gone()) == Some(true) {
            self.node.disown(group);
            tracing::info!(shard = group, "deleted a replica that has moved away or was superseded");
        }
        let is_there = self.node.with_shard(group, |shard| direct(shard, placement, &self.node.cluster)).is_some();
        if !is_there && placement.group(group).is_held_by(self.node.me.number) {
            self.start(group, placement, None).expect("there is nothing to misread");
            tracing::info!(shard = group, "started a new replica");
        }
    }
}

fn direct(shard: &mut Shard, placement: &Placement, settings: &ClusterFile) {
    let placed = placement.group(shard.number());
    shard.set_home(NodeId(placement.home_node(shard.number()).number));
    let (members, leaving) = (ids(&placed.replicas), ids(&placed.leaving));
    shard.aim(Target { members, leaving, revision: placed.revision, rate: Some(settings.move_rate) });
}

fn ids(numbers: &[u32]) -> Vec<NodeId> {
    numbers.iter().copied().map(NodeId).collect()
}

fn protocol_config(cluster: &ClusterFile) -> Config {
    let (timing, window) = (&cluster.timing, &cluster.window);
    Config {
        lease: timing.lease,
        heartbeat: timing.heartbeat,
        spread: timing.lease / 4,
        window: Window { age: window.age, entries: window.entries, bytes: window.bytes },
        may_found: false,
        ..Config::default()
    }
}

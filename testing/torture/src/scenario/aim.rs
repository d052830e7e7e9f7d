//! Timing a partition so that it is certain to lose puts.
//!
//! A partition loses puts only if the isolated node keeps accepting puts, which are then *trapped*. The node accepts
//! none if its window happens to be full, if it has just lost its shards on a busy machine, or if its clients are
//! stalled. So a scenario partitions the node just after the node has accepted a put, and then checks that a client got
//! another acknowledgement. If not, the partition is healed and tried again. Every attempt stays in the record, and is
//! checked like any other fault.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use edkv_lab::{Node, PATIENCE, wait_for};

use super::Harness;
use crate::load::AckedWrites;

/// How many times a scenario may repeat its faults until one hits the moment that the scenario tests.
pub(super) const MAX_REPEATS: usize = 10;

impl Harness<'_> {
    /// Separates `node` from its followers with `partition`, and keeps the partition during `hold`. Returns the puts
    /// that the node acknowledged meanwhile, of which there is at least one. The node must be the home of some shards.
    pub(super) fn trap_puts(
        &mut self,
        node: &Node,
        partition: impl Fn(&Self),
        hold: impl Fn(&mut Self) -> Result<()>,
    ) -> Result<AckedWrites> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let epochs = self.await_put(node)?;
            partition(self);
            let trapped = AckedWrites { epochs, since: self.load.next_id() };
            hold(self)?;
            if self.load.recent_writes().has_acknowledged(&trapped) {
                return Ok(trapped);
            }
            ensure!(Instant::now() < deadline, "{} took no put behind any partition for {PATIENCE:?}", node.id());
            self.cluster.heal();
        }
    }

    /// Isolates a node, and for `time` lets the node acknowledge puts that no other node will receive.
    pub(super) fn isolate_for(&mut self, node: &Node, time: Duration) -> Result<AckedWrites> {
        self.trap_puts(node, |harness| harness.isolate(&[node]), |harness| harness.hold_isolated(node, time))
    }

    /// Like [`isolate_for`](Self::isolate_for), and then kills the node.
    pub(super) fn isolate_and_kill(&mut self, node: &Node, time: Duration) -> Result<AckedWrites> {
        let trapped = self.isolate_for(node, time)?;
        self.kill(node).map(|()| trapped)
    }

    pub(super) fn hold_isolated(&mut self, node: &Node, time: Duration) -> Result<()> {
        self.hold(format!("{} is cut off", node.id()), self.pinned_to(&[node]), time).map(drop)
    }

    /// The busy shards that `node` serves, each with its epoch.
    pub(super) fn epochs_served_by(&self, node: &Node) -> Result<Vec<(u32, u64)>> {
        let replicas = node.status()?.replicas.into_iter();
        let served = replicas.filter(|replica| replica.serving && self.load.is_busy(replica.shard));
        Ok(served.map(|replica| (replica.shard, replica.epoch)).collect())
    }

    /// Waits until `node` has acknowledged a put, and returns the epochs that the node serves.
    fn await_put(&self, node: &Node) -> Result<Vec<(u32, u64)>> {
        let since = self.load.next_id();
        wait_for(&format!("{} to take a put", node.id()), || {
            let acked_writes = AckedWrites { epochs: self.epochs_served_by(node)?, since };
            ensure!(
                self.load.recent_writes().has_acknowledged(&acked_writes),
                "it serves {} busy shards",
                acked_writes.epochs.len()
            );
            Ok(acked_writes.epochs)
        })
    }
}

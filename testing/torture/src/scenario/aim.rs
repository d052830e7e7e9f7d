//! Aiming a fault, so that whether it bites is not left to luck.
//!
//! A cut loses puts only if the node goes on taking some behind it. It takes none if its window happens to be full, or if
//! a busy machine has just cost it its shards, or stalls its clients. So a script cuts when the node has just taken a
//! put, and then looks whether a client has had another acknowledged. If not, the cut is healed and made again. Every
//! attempt stays in the record, and is checked like any other fault.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use edkv_lab::{Node, PATIENCE, wait_for};

use super::Harness;
use crate::load::AckedWrites;

/// How often a script may go through its faults again, if none has met the moment that it is there to test.
pub(super) const MAX_REPEATS: usize = 10;

impl Harness<'_> {
    /// Parts `node` from its followers with `partition`, and leaves it so during `hold`. Returns the puts that it took
    /// meanwhile, of which there is at least one. The node must be the home of some shards.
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

    /// Cuts a node off, and lets it acknowledge puts for `time` that nobody else will hear of.
    pub(super) fn isolate_for(&mut self, node: &Node, time: Duration) -> Result<AckedWrites> {
        self.trap_puts(node, |harness| harness.isolate(&[node]), |harness| harness.hold_isolated(node, time))
    }

    /// The same, and then kills it.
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

    /// Returns the epochs that `node` serves, as soon as it has taken a put in one.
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

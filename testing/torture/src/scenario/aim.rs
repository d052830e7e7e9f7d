//! Timing a partition so that it is certain to lose puts.
//!
//! A partition loses puts only if the isolated node keeps accepting puts, which are then *trapped*. The node accepts
//! none if its window happens to be full, if it has just lost its shards on a busy machine, or if its clients are
//! stalled. So a scenario partitions the node just after the node has accepted a put, and then checks that a client got
//! another acknowledgement. If not, the partition is healed and tried again. Every attempt stays in the record, and is
//! checked like any other fault.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use edkv_lab::{Node, PATIENCE, wait_for};
use edkv_wire::SlotMap;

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

    /// The load's busy shards whose keys `node` serves, each with the epoch in which it serves them.
    pub(super) fn epochs_served_by(&self, node: &Node) -> Result<Vec<(u32, u64)>> {
        let served = node.status()?.replicas.into_iter().filter(|replica| replica.serving);
        let epochs = served.map(|replica| (replica.shard, replica.epoch)).collect();
        Ok(epochs_of_tags(self.load.busy_tags(), &node.placement()?.slots, &epochs))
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

/// Gives each of the load's shards the epoch of the shard that now has its tag, if that is among `epochs`. After a split,
/// that may be a shard with another number, another leader and other epochs.
fn epochs_of_tags<'a>(
    tags: impl Iterator<Item = (u32, &'a str)>,
    slots: &SlotMap,
    epochs: &HashMap<u32, u64>,
) -> Vec<(u32, u64)> {
    tags.filter_map(|(shard, tag)| Some((shard, *epochs.get(&slots.shard_of_key(tag))?))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tag_that_a_split_has_moved_takes_the_epoch_of_its_new_shard() {
        let slots = SlotMap::even(1).split_at(edkv_wire::slot(b"0")).unwrap();
        let epochs_with =
            |served: &[(u32, u64)]| epochs_of_tags([(0, "0")].into_iter(), &slots, &served.iter().copied().collect());
        assert_eq!(epochs_with(&[(0, 7), (1, 8)]), [(0, 8)]);
        assert_eq!(epochs_with(&[(0, 7)]), []);
    }
}

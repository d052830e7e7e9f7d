//! Reboots that are planned, and the operator's statement that no disk goes back in time.
//!
//! While that statement holds, every loss of data shows. Once every replica has stored its end, disks go back again, even
//! to copies from the time when they were trusted.

use ed_raft::{Index, NodeId};

use super::healing::LONGEST_FAULT;
use super::inputs::Input;
use super::{Event, Fault, World, trace};
use crate::host::Host;
use crate::rng::RngExt;

impl<H: Host> World<H> {
    pub(super) fn plan_reboot(&mut self, id: NodeId, shard: usize) {
        let (now, lease, absent) = (self.event_queue.now, self.scenario.config.lease, self.any_machine());
        let returns_at = now + (lease * LONGEST_FAULT - self.io.rng.up_to(lease * 4));
        self.partition(Fault::Isolate, absent, returns_at);
        for quarter in 20..32 {
            for machine in self.scenario.machines() {
                self.plan_input(now + lease * quarter / 4, machine, Input::PrepareReboot(id));
            }
        }
        let reboots_at = now + lease * 5 + self.io.rng.up_to(lease * 4);
        if self.io.rng.bool() {
            self.event_queue.plan(reboots_at, Event::Inject(Fault::OldDisk, id, shard));
        }
        self.event_queue.plan(reboots_at, Event::Inject(Fault::Reboot, id, shard));
    }

    /// Tells all machines at once. One that heard of it late could have the disks trusted again meanwhile.
    pub(super) fn end_trust(&mut self) {
        let durable = || self.shards.iter().map(|shard| shard.invariants.durable());
        if self.scenario.config.trusts_disks
            && durable().all(|it| it.membership().trusted().count() > 0)
            && !self.scenario.machines().any(|id| self.is_paused(id))
        {
            trace!(self, "  disks may go back in time again");
            self.trusted_at = Some(durable().map(|it| it.last().index).collect());
            self.scenario.config.trusts_disks = false;
            self.scenario.machines().for_each(|id| self.feed(id, Input::Configure(self.scenario.config.clone())));
        }
    }

    /// Whether a disk may lose data unnoticed.
    pub(super) fn may_hide_loss(&mut self) -> bool {
        if let Some(indexes) = &self.trusted_at {
            let has_stored_the_end = |id, (shard, &trusted_at): (usize, &Index)| {
                self.replica(id, shard).is_some_and(|replica| {
                    let (committed, last) = (replica.committed_meta(), replica.committed_meta().last().index);
                    committed.membership().trusted().count() == 0
                        && trusted_at < last
                        && last <= replica.log().last_flushed()
                })
            };
            if self.scenario.machines().all(|id| indexes.iter().enumerate().all(|it| has_stored_the_end(id, it))) {
                self.trusted_at = None;
            }
        }
        !self.scenario.config.trusts_disks && self.trusted_at.is_none()
    }
}

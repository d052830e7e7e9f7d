//! The faults that lose data, and the limits within which the promises must still hold.
//!
//! At most a minority of the machines may have lost data and not been verified since. A *disaster* exceeds that limit,
//! but only with detectable losses. The group may then stop serving, but must still give no false answer.

use ed_raft::{NodeId, Time};

use super::{Event, Fault, World, trace};
use crate::Count;
use crate::host::{Disk, Host};
use crate::rng::RngExt;

/// How a machine has lost data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum DataLoss {
    /// The machine can detect the loss.
    Evident,
    /// The machine may mistake the loss for a reboot.
    Hidden,
    /// The machine was replaced, has returned, and believes that it only restarted.
    Returned,
}

impl<H: Host> World<H> {
    /// Saves the copy that [`Fault::OldDisk`] will restore.
    pub(super) fn copy_disk(&mut self, id: NodeId) {
        if self.scenario.has(Fault::OldDisk) || (self.scenario.has(Fault::Ambush) && self.io.rng.percent(30)) {
            let machine = &mut self.machines[id];
            machine.old_disk = Some(machine.disk.copy());
        }
    }

    pub(super) fn has_returned_machine(&self) -> bool {
        self.machines.iter().any(|machine| machine.loss == Some(DataLoss::Returned))
    }

    fn may_lose_data(&self, id: NodeId) -> bool {
        let others = self.scenario.machines().filter(|&other| other != id && self.machines[other].loss.is_some());
        2 * (others.count() as u32 + 1) < self.scenario.fewest_voters && !self.had_disaster
    }

    /// Whether half of `voters` have lost data, or are returned machines that are superseded. A replacement's last
    /// message can get it admitted after the old machine is back, so no limit on the faults can rule this out.
    pub(super) fn are_half_lost(&self, voters: &[NodeId]) -> bool {
        let is_lost = |&&id: &&NodeId| {
            let machine = &self.machines[id];
            machine.loss.is_some() || self.is_replaced(id, true) || (machine.has_returned && self.is_superseded(id))
        };
        2 * voters.iter().filter(is_lost).count() >= voters.len()
    }

    /// Whether a replica of `id` has recorded a loss, or some log admits a disk of another lineage in its place.
    fn is_superseded(&self, id: NodeId) -> bool {
        (0..self.scenario.shards).any(|shard| {
            let Some(own) = self.replica(id, shard).map(|replica| replica.status().disk_state()) else { return false };
            let logs = self.scenario.machines().filter_map(|at| self.replica(at, shard));
            let mut admissions = logs.filter_map(|replica| replica.membership().member(id)?.admission);
            own.status.has_lost_data() || admissions.any(|it| it.incarnation.lineage() != own.incarnation.lineage())
        })
    }

    pub(super) fn corrupt_disk(&mut self, fault: Fault, id: NodeId) {
        let may_hide_loss = self.may_hide_loss();
        if self.may_lose_data(id) && (may_hide_loss || fault != Fault::OldDisk) {
            let must_show = self.io.rng.bool() || !may_hide_loss;
            self.lose_data(fault, id, must_show);
            if self.io.rng.percent(30) {
                self.reboot(id);
            }
        }
    }

    fn lose_data(&mut self, fault: Fault, id: NodeId, must_show: bool) {
        trace!(self, "  n{id} loses data: {fault:?}");
        self.crash(id);
        self.forget_moves(id);
        let (machine, io) = (&mut self.machines[id], &mut self.io);
        let (count, loss) = match (fault, &machine.old_disk) {
            (Fault::DamagedDisk, _) => {
                machine.disk.damage(must_show, &mut io.rng);
                (Count::DamagedDisks, if must_show { DataLoss::Evident } else { DataLoss::Hidden })
            }
            (Fault::OldDisk, Some(old)) => {
                machine.disk.swap_for(old.copy());
                (Count::OldDisks, DataLoss::Hidden)
            }
            _ => {
                machine.disk.swap_for(H::Disk::default());
                (Count::EmptyDisks, DataLoss::Evident)
            }
        };
        io.stats.count(count);
        machine.loss = machine.loss.max(Some(loss));
    }

    pub(super) fn fill_disk(&mut self, id: NodeId, until: Time) {
        self.io.stats.count(Count::FullDisks);
        if self.io.rng.percent(30) {
            self.machines[id].disk.take_reserve();
        }
        let most = self.io.rng.pick(&[0, 0, 500, 5_000, 50_000]);
        self.machines[id].disk.set_free_space(Some(self.io.rng.u64(..=most)));
        self.event_queue.plan(until, Event::FreeDisk(id));
    }

    pub(super) fn fill_disks_until_power_cut(&mut self, until: Time) {
        self.event_queue.plan(until, Event::Inject(Fault::PowerCut, NodeId(0), 0));
        for id in self.scenario.machines() {
            self.machines[id].disk.take_reserve();
            self.fill_disk(id, until);
        }
    }

    pub(super) fn reboot_with_damage(&mut self, id: NodeId) {
        self.reboot(id);
        self.corrupt_disk(Fault::DamagedDisk, id);
    }

    /// Moves a disk to another host. Any number of intact disks may move. But the marker of a disk that has since been
    /// swapped reports a loss, however long ago the swap was, so such a move counts against the limit on data loss.
    pub(super) fn relocate(&mut self, id: NodeId) {
        if self.machines[id].process.is_none() {
            return;
        }
        self.io.stats.count(Count::Relocations);
        self.kill(id);
        let (may_show_loss, machine) = (self.may_lose_data(id), &mut self.machines[id]);
        if machine.disk.relocate(may_show_loss, &mut self.io.rng) {
            machine.loss = machine.loss.max(Some(DataLoss::Evident));
        }
        self.reset_clock(id);
        self.start(id);
    }

    /// Replaces a machine, or brings the replaced machine back. Only one replaced machine is kept, and only while the
    /// membership is unchanged.
    pub(super) fn replace(&mut self, victim: NodeId) {
        let id = self.replaced.keys().next().copied().unwrap_or(victim);
        if !self.may_lose_data(id) || self.has_returned_machine() {
            return;
        }
        let returning = self.replaced.remove(&id);
        let may_return = returning.is_none() && !self.scenario.moves;
        let leaving = self.swap_machine(id, returning);
        self.replaced.extend(may_return.then_some((id, leaving)));
    }

    pub(super) fn set_aside(&mut self, id: NodeId) {
        if self.may_lose_data(id) {
            let leaving = self.swap_machine(id, None);
            self.replaced.extend(leaving.starts_verified().then_some((id, leaving)));
        }
    }

    pub(super) fn return_all(&mut self) {
        for (id, mut disk) in std::mem::take(&mut self.replaced) {
            if self.io.rng.bool() {
                disk.lose_power(&mut self.io.rng);
            }
            self.swap_machine(id, Some(disk));
        }
        self.heal_partitions();
    }

    /// Puts the `returning` machine, or else a new one, in the place of `id`. Returns the disk of the one that leaves.
    fn swap_machine(&mut self, id: NodeId, returning: Option<H::Disk>) -> H::Disk {
        self.crash(id);
        self.reset_clock(id);
        self.forget_moves(id);
        let (count, loss, words) = match returning {
            Some(_) => (Count::Returns, DataLoss::Returned, "the old machine again"),
            None => (Count::EmptyDisks, DataLoss::Evident, "a new machine"),
        };
        trace!(self, "  n{id} is {words}");
        self.io.stats.count(count);
        let machine = &mut self.machines[id];
        (machine.loss, machine.has_returned) = (Some(loss), returning.is_some());
        // The event that ends a full disk would apply only to the new machine.
        machine.disk.set_free_space(None);
        std::mem::replace(&mut machine.disk, returning.unwrap_or_default())
    }

    /// Schedules a disaster if a leader has not noticed its successor. That is the worst moment, because every replica
    /// that knows of the successor may lose its data.
    pub(super) fn exploit_deposed_leader(&mut self, shard: usize) {
        if self.scenario.machines().any(|id| self.is_deposed_leader(id, shard)) {
            let soon = self.event_queue.now + self.io.rng.up_to(self.scenario.latency * 4);
            self.event_queue.plan(soon, Event::Disaster(shard));
        }
    }

    fn is_deposed_leader(&self, id: NodeId, shard: usize) -> bool {
        let latest = self.shards[shard].invariants.durable().last().term;
        self.replica(id, shard).and_then(|replica| replica.leading()).is_some_and(|term| term < latest)
    }

    /// Destroys data detectably, until a majority of the disks have lost data. The replica that is furthest behind is
    /// always spared, however little it holds: with no survivor, this would be a new group.
    pub(super) fn disaster(&mut self, shard: usize) {
        let has_hidden_loss = self.machines.iter().any(|machine| machine.loss > Some(DataLoss::Evident));
        if self.had_disaster || has_hidden_loss || self.scenario.machines != self.scenario.initial_voters {
            return;
        }
        let is_intact = |&id: &NodeId| self.machines[id].loss.is_none();
        let mut intact: Vec<NodeId> = self.scenario.machines().filter(is_intact).collect();
        self.io.rng.shuffle(&mut intact);
        let committed = |id| self.replica(id, shard).map(|replica| replica.committed_meta().last());
        intact.sort_by_key(|&id| (!self.is_deposed_leader(id, shard), committed(id)));
        let spared = self.io.rng.u32(1..=(self.scenario.initial_voters / 2).max(1)) as usize;
        if intact.len() <= spared {
            return;
        }
        self.had_disaster = true;
        self.io.stats.count(Count::Disasters);
        for &id in &intact[spared..] {
            let fault = self.io.rng.pick(&[Fault::EmptyDisk, Fault::DamagedDisk]);
            self.lose_data(fault, id, true);
        }
        self.heal_partitions();
    }

    /// Waits for a replica that has missed the removal of a voter. Then gives that voter an old disk and an old placement,
    /// and empties or cuts off most other machines. An empty machine joins again with a placement that may lag, but
    /// not by a whole move.
    pub(super) fn ambush(&mut self, shard: usize) {
        let mut machines = Vec::from_iter(self.scenario.machines());
        self.io.rng.shuffle(&mut machines);
        let durable = self.shards[shard].invariants.durable().membership();
        let former_of = |id| {
            let voters = self.replica(id, shard).filter(|it| it.membership().is_voter(id))?.membership().voters();
            let mut formers = voters.map(|it| it.id).filter(|&voter| voter != id && !durable.is_voter(voter));
            Some((id, formers.find(|&voter| self.machines[voter].old_disk.is_some())?))
        };
        let Some((stale, former)) = machines.iter().copied().find_map(former_of).filter(|_| !self.had_disaster) else {
            return;
        };
        self.had_disaster = true;
        self.io.stats.count(Count::Disasters);
        self.lose_data(Fault::OldDisk, former, false);
        self.reboot(former);
        self.heal_partitions();
        for id in machines.into_iter().filter(|&id| id != former && id != stale) {
            if self.io.rng.percent(60) {
                self.lose_data(Fault::EmptyDisk, id, true);
                self.learn_floor(id, shard);
            } else if self.io.rng.percent(70) {
                self.partition(Fault::Isolate, id, self.event_queue.now + self.scenario.config.lease * 30);
            }
        }
    }

    /// Lets any partitioned replica meet the ones that have just lost data.
    fn heal_partitions(&mut self) {
        self.links.iter_mut().for_each(|link| (link.partitioned_until, link.stalled_until) = (Time::ZERO, Time::ZERO));
    }
}

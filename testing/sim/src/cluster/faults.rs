//! The faults of the cluster simulation.
//!
//! Any number of disks may be lost in ways that the node can detect. Only undetectable losses are limited, as the
//! promises require: such a loss is the only loss until the replica has caught up.

use std::time::Duration;

use ed_raft::Time;
use edkv_core::rebalance::Host;
use edkv_log::MemDisk;
use fastrand::Rng;

use super::machine::State;
use super::{Cluster, MachineId};
use crate::Count;
use crate::rng::RngExt;

/// The longest that a machine stays down, paused or partitioned, in leases.
const LONGEST_FAULT: u32 = 16;
const LONGEST_ABSENCE: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fault {
    Crash,
    Reboot,
    Pause,
    /// A crash that may last long enough for repair to rebuild the machine's replicas.
    Absence,
    /// Partitions the victim, perhaps with other machines, from the rest and perhaps from the operator.
    Partition,
    /// Every machine loses power at once.
    PowerCut,
    /// The data directory moves to another host, or back.
    Relocation,
    /// One machine, or every machine, starts without its volume mounted.
    Unmount,
    /// A disk is emptied. Happens only while no other disk is lost.
    EmptyDisk,
    /// A disk is replaced by an earlier copy, from this cluster or another.
    OldDisk,
    /// Empties the disks of all or most of a group's nodes.
    Disaster,
    /// The operator abandons the cluster, and creates another on the first machines. The other machines are only
    /// switched off.
    Rebuild,
    /// Kills the operator's running command.
    KillCommand,
}

/// How a machine has lost data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Loss {
    /// The machine can detect the loss.
    Evident,
    /// The machine may mistake the loss for a reboot.
    Hidden,
}

impl Fault {
    /// Half of the seeds have no fault that can need an operator.
    pub(super) fn draw_weights(rng: &mut Rng) -> Vec<(Self, u32)> {
        let mut weights = vec![(Self::Crash, 6), (Self::Reboot, 3), (Self::Pause, 3), (Self::Partition, 4)];
        weights.extend([(Self::PowerCut, 1), (Self::EmptyDisk, 3), (Self::KillCommand, 3)]);
        weights.extend([Self::Relocation, Self::OldDisk].map(|fault| (fault, rng.pick(&[0, 2]))));
        if rng.bool() {
            weights.extend([Self::Unmount, Self::Disaster, Self::Rebuild].map(|fault| (fault, rng.pick(&[0, 1, 2]))));
        }
        weights
    }
}

impl Cluster {
    pub(super) fn inject_fault(&mut self) {
        let (fault, id) = (self.rng.weighted(&self.faults).expect("some have a weight"), self.pick_victim());
        if self.placement().is_some_and(|latest| latest.groups().any(|(_, placed)| placed.is_moving())) {
            self.stats.count(Count::FaultsAmidMoves);
        }
        self.note_whole_machines();
        self.keep_a_copy();
        let everyone = 0..self.machines.len();
        let is_hiding = self.machines.iter().any(|machine| machine.loss == Some(Loss::Hidden));
        match fault {
            Fault::Crash | Fault::Reboot | Fault::Pause | Fault::Relocation => self.inject(fault, id),
            Fault::PowerCut => everyone.for_each(|id| self.inject(fault, id)),
            Fault::Partition => self.partition(id),
            Fault::Absence => self.keep_down(id),
            Fault::KillCommand => self.kill_a_command(),
            _ if is_hiding => {}
            Fault::Unmount if self.rng.bool() => everyone.for_each(|id| self.inject(fault, id)),
            Fault::Unmount => self.inject(fault, id),
            Fault::EmptyDisk if self.is_any_disk_missing() => {}
            Fault::EmptyDisk => self.inject(fault, id),
            Fault::OldDisk => self.put_back_an_old_disk(id),
            Fault::Disaster => self.disaster(),
            Fault::Rebuild => self.rebuild(),
        }
    }

    /// Usually picks the source or target of a move, or a replica of the meta group.
    fn pick_victim(&mut self) -> MachineId {
        let mut targets = vec![self.any_machine(), self.any_machine()];
        if let Some(latest) = self.placement() {
            let ends = latest.groups().flat_map(|(_, placed)| placed.arriving().chain(placed.leaving.iter().copied()));
            let nodes = ends.chain(latest.meta_group.replicas.iter().copied()).filter_map(|number| latest.node(number));
            targets.extend(nodes.filter_map(|node| self.machine_named(&node.id)));
        }
        self.rng.pick(&targets)
    }

    pub(super) fn any_machine(&mut self) -> MachineId {
        self.rng.u32(..self.machines.len() as u32) as usize
    }

    fn end_of_fault(&mut self) -> Time {
        self.now + self.rng.scaled(self.file.timing.lease * LONGEST_FAULT, 6)
    }

    pub(super) fn inject(&mut self, fault: Fault, id: MachineId) {
        let until = self.end_of_fault();
        self.trace(format_args!("FAULT {fault:?} of {} for {:?}", self.machines[id].name, until - self.now));
        if fault != Fault::Pause {
            self.kill(id);
        }
        let machine = &mut self.machines[id];
        let count = match fault {
            Fault::Pause => Count::Pauses,
            Fault::Reboot | Fault::PowerCut => {
                machine.disks.data.power_loss(self.rng.u64(..));
                machine.disks.tmpfs.take();
                if fault == Fault::Reboot { Count::Reboots } else { Count::PowerCuts }
            }
            Fault::Relocation => {
                machine.disks.tmpfs.swap(&machine.disks.other_host);
                if machine.loss.is_some() {
                    // The previous host may hold the lost disk's freshness marker, which would report that loss again.
                    machine.disks.other_host.take();
                }
                Count::Relocations
            }
            Fault::Unmount if machine.unmounted.is_none() => {
                machine.unmounted = Some((std::mem::take(&mut machine.disks.data), until));
                return self.stats.count(Count::Unmounts);
            }
            Fault::EmptyDisk => {
                self.wipe(id);
                Count::EmptyDisks
            }
            _ => Count::Crashes,
        };
        self.stats.count(count);
        self.machines[id].idle_until = self.machines[id].idle_until.max(until);
    }

    fn partition(&mut self, victim: MachineId) {
        let (side, until, company) = (self.rng.u32(..), self.end_of_fault(), self.rng.pick(&[0, 0, 30, 50]));
        self.stats.count(Count::Partitions);
        let (is_operator_inside, is_operator_partitioned) = (self.rng.bool(), self.rng.percent(70));
        for id in 0..self.machines.len() {
            let is_inside = id == victim || self.rng.percent(company);
            if is_inside {
                self.trace(format_args!("FAULT Partition of {} for {:?}", self.machines[id].name, until - self.now));
                self.hang_up(id);
                self.machines[id].side = (side, until);
            }
            if is_operator_partitioned && is_inside != is_operator_inside {
                self.machines[id].hidden_until = until;
            }
        }
    }

    fn disaster(&mut self) {
        let Some(latest) = self.placement() else { return };
        let (group, share) = (self.rng.pick(&Vec::from_iter(latest.group_numbers())), self.rng.pick(&[50, 70, 100]));
        self.stats.count(Count::Disasters);
        for id in latest.holders(group).filter_map(|node| self.machine_named(&node.id)).collect::<Vec<_>>() {
            if self.rng.percent(share) {
                self.inject(Fault::EmptyDisk, id);
            } else if self.rng.bool() {
                // This node holds data that the others have lost, and stays down for long enough to miss a recovery.
                self.keep_down(id);
            }
        }
    }

    fn keep_down(&mut self, id: MachineId) {
        let until = self.now + self.rng.up_to(LONGEST_ABSENCE);
        self.trace(format_args!("FAULT absence of {} for {:?}", self.machines[id].name, until - self.now));
        self.kill(id).idle_until = until;
    }

    fn rebuild(&mut self) {
        if self.audit.is_none() || self.rng.bool() {
            return;
        }
        self.trace(format_args!("FAULT Rebuild"));
        self.give_up_the_cluster();
        for id in 0..self.machines.len() {
            let until = self.end_of_fault();
            let machine = self.kill(id);
            machine.old_disks.extend(machine.disks.placement().map(|it| (it.first_id(), machine.disks.data.copy())));
            if id < self.file.nodes.len() {
                self.wipe(id);
            } else {
                self.machines[id].idle_until = until;
            }
        }
        self.file.shards = self.rng.u32(1..=6);
    }

    /// Gives a machine an empty disk, and lets the machine start again even if its node was removed.
    pub(super) fn wipe(&mut self, id: MachineId) {
        self.swap_disk(id, MemDisk::new(), Loss::Evident);
    }

    pub(super) fn swap_disk(&mut self, id: MachineId, data: MemDisk, loss: Loss) {
        let machine = self.kill(id);
        machine.truth.note_swap(&data);
        (machine.disks.data, machine.unmounted, machine.has_left) = (data, None, false);
        // A freshness marker of the previous disk would report a loss again, however much later the marker was found.
        machine.disks.other_host.take();
        self.note_loss(id, loss);
    }

    /// Mounts a machine's real volume again. If the node has meanwhile joined a cluster on the empty directory, the
    /// real volume is stale.
    pub(super) fn mount(&mut self, id: MachineId) {
        let Some((data, _)) = self.machines[id].unmounted.take() else { return };
        self.trace(format_args!("{} gets its volume back", self.machines[id].name));
        if self.machines[id].disks.placement().is_none() {
            if !edkv_log::is_blank(&self.machines[id].disks.data).expect("reads do not fail") {
                self.machines[id].was_created_twice = true;
                self.note_loss(id, Loss::Evident);
            }
            self.kill(id).disks.data = data;
        } else if self.node(id).is_some() {
            self.swap_beside_the_marker(id, data);
        }
    }

    /// Swaps the disk and starts the node at once, so that no reboot can delete the freshness marker that reveals the
    /// loss.
    fn swap_beside_the_marker(&mut self, id: MachineId, data: MemDisk) {
        self.swap_disk(id, data, Loss::Evident);
        self.start(id);
    }

    fn keep_a_copy(&mut self) {
        let id = self.any_machine();
        if let Some(cluster) = self.node(id).map(|node| node.cluster_id) {
            let machine = &mut self.machines[id];
            machine.old_disks.push((cluster, machine.disks.data.copy()));
        }
    }

    fn put_back_an_old_disk(&mut self, id: MachineId) {
        let (copies, is_only_loss) = (self.machines[id].old_disks.len() as u32, !self.is_any_disk_missing());
        let Some(running) = self.node(id).map(|node| node.cluster_id).filter(|_| copies > 0) else { return };
        if !is_only_loss && self.faults.iter().all(|&(fault, _)| fault != Fault::Disaster) {
            return;
        }
        let (cluster, data) = self.machines[id].old_disks.remove(self.rng.u32(..copies) as usize);
        let is_ours = self.audit.as_ref().is_some_and(|audit| audit.id == cluster);
        let is_hidden = is_ours && is_only_loss && self.file.replicas > 1 && self.rng.bool();
        // Only a witness could reveal such a copy. Without one it is a hidden loss, and not the only loss.
        let is_undetectable = self.machines[id].has_blind_marker && !self.has_witnesses;
        if is_ours && (running != cluster || is_undetectable) && !is_hidden {
            return;
        }
        self.trace(format_args!("FAULT OldDisk of {}, from {cluster}, hidden {is_hidden}", self.machines[id].name));
        self.stats.count(if is_ours { Count::OldDisks } else { Count::OtherClusterDisks });
        if is_hidden {
            self.swap_disk(id, data, Loss::Hidden);
            self.machines[id].disks.tmpfs.take();
        } else {
            self.swap_beside_the_marker(id, data);
        }
    }

    pub(super) fn is_any_disk_missing(&self) -> bool {
        self.machines.iter().any(|machine| machine.loss.is_some() || machine.unmounted.is_some())
    }

    /// Records a lost disk. One loss never needs an operator, unless the disk had the only copy. A second loss may, if
    /// the first machine has not caught up.
    pub(super) fn note_loss(&mut self, id: MachineId, loss: Loss) {
        let is_second = self.machines.iter().enumerate().any(|(other, it)| other != id && it.loss.is_some());
        self.audit.iter_mut().for_each(|audit| audit.may_need_operator |= is_second || self.file.replicas == 1);
        self.machines[id].loss = self.machines[id].loss.max(Some(loss));
    }

    pub(super) fn note_whole_machines(&mut self) {
        let Some(latest) = self.placement().filter(|_| self.runs.iter().all(|run| !run.is_changing_things())) else {
            return;
        };
        let is_current = self.audit.as_ref().is_some_and(|audit| audit.has_none_after(&latest));
        for machine in self.machines.iter_mut().filter(|_| is_current) {
            let is_whole = match &machine.state {
                State::Running(process) if latest.node_named(&machine.name).is_some() => {
                    process.is_ready() && process.node.placement() == latest
                }
                _ => latest.has_removed(&machine.name),
            };
            machine.loss.take_if(|_| is_whole);
            machine.has_blind_marker &= !is_whole;
        }
    }
}

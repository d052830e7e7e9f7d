//! Witnesses in the cluster simulation, and runs that roll back more disks than the protocol tolerates.
//!
//! In every run that has witnesses, a node may be accused only if its disk lacks a flush of data, and has not been
//! made whole since. A *rollback* run ends with one of three stories, in which it is known who must be accused.

use std::time::Duration;

use ed_raft::NodeId;
use edkv_core::rebalance::Host;
use edkv_core::witnesses::{LISTEN_FOR, Witnesses};
use edkv_log::{Disk, MemDisk};

use super::faults::{Fault, Loss};
use super::machine::Tmpfs;
use super::{Cluster, FAULT_TICKS, MachineId};
use crate::rng::RngExt;
use crate::{Count, Rule};

/// A file in the data directory, and so in its copies: how many of the machine's flushes of data it has had.
const FLUSHES: &str = "flushes";
/// Long enough for puts to reach every shard, and for every witness to hear of them and save that.
const WHILE: Duration = Duration::from_secs(3);

/// The simulator's ground truth about what a machine's disk lacks.
#[derive(Default)]
pub(super) struct Truth {
    /// The flushes of data that the machine has confirmed, on any disk.
    flushes: u64,
    /// Whether the machine was given an earlier disk, which has been neither accused nor made whole.
    is_suspect: bool,
    /// If set, the only machine that gets this one's reports.
    only_witness: Option<MachineId>,
}

/// A machine as it was.
struct Snapshot {
    machine: MachineId,
    data: MemDisk,
    tmpfs: Tmpfs,
}

fn flushes_on(data: &MemDisk) -> u64 {
    let bytes = data.open(FLUSHES).and_then(|file| file.read_all()).ok();
    bytes.and_then(|bytes| bytes.try_into().ok()).map_or(0, u64::from_le_bytes)
}

impl Truth {
    pub(super) fn note_flush_of_data(&mut self, data: &MemDisk) {
        self.flushes += 1;
        data.put_file(FLUSHES, (flushes_on(data) + 1).to_le_bytes().to_vec());
    }

    pub(super) fn note_swap(&mut self, data: &MemDisk) {
        self.is_suspect = !edkv_log::is_blank(data).expect("reads do not fail");
    }

    pub(super) fn reports_to(&self, witness: MachineId) -> bool {
        self.only_witness.is_none_or(|only| only == witness)
    }
}

impl Cluster {
    /// One turn of a node's dealings with its witnesses. Returns whether its replicas may send messages.
    pub(super) fn consult_witnesses(&mut self, id: MachineId) -> bool {
        let Some(node) = self.node(id).filter(|_| self.has_witnesses) else { return true };
        let (placement, is_report_due) = (node.placement(), self.now.0.is_multiple_of(100_000_000));
        if is_report_due || !node.witnesses.may_speak(self.now) {
            Witnesses::of(&placement, node.id()).into_iter().for_each(|witness| self.report_to(id, witness));
        }
        let will_save = self.rng.percent(2);
        let machine = &mut self.machines[id];
        let Some(process) = machine.process() else { return false };
        if let Some(accuser) = process.node.witnesses.accuser() {
            self.convict(id, accuser);
            return false;
        }
        let (witnesses, was_in_doubt) = (&process.node.witnesses, process.standing().is_in_doubt());
        if will_save {
            witnesses.save(&machine.disks.data, &placement).expect("it works");
        }
        let (is_in_doubt, may_speak) =
            (witnesses.review(&process.node).expect("it works"), witnesses.may_speak(self.now));
        machine.truth.is_suspect &= is_in_doubt || !was_in_doubt;
        may_speak
    }

    fn convict(&mut self, id: MachineId, accuser: NodeId) {
        let name = self.machines[id].name.clone();
        self.trace(format_args!("{name} is accused by n{accuser}"));
        let machine = &mut self.machines[id];
        let is_just =
            std::mem::take(&mut machine.truth.is_suspect) && flushes_on(&machine.disks.data) < machine.truth.flushes;
        self.violations
            .require(is_just, Rule::Accusation, || format!("n{accuser} accuses {name}, which lacks nothing"));
        self.stats.count(Count::Accusations);
        machine.process().expect("it has just heard").standing().close_as_accused("a witness").expect("it works");
        self.kill(id);
        self.note_loss(id, Loss::Evident);
    }

    pub(super) fn play_rollbacks(&mut self) {
        let (replicas, shards) = (self.rng.pick(&[3, 3, 5]), self.rng.u32(1..=2));
        self.lay_out(replicas, shards, 2);
        (self.has_witnesses, self.needless_command_rate) = (true, 0);
        let faults = [Fault::Crash, Fault::Reboot, Fault::Pause, Fault::Partition, Fault::Absence, Fault::PowerCut];
        self.faults =
            faults.into_iter().chain([Fault::Relocation, Fault::EmptyDisk, Fault::OldDisk]).map(|it| (it, 1)).collect();
        for _ in 0..FAULT_TICKS / 3 {
            if self.placement().is_none() {
                self.operate();
            } else if self.rng.percent(1) {
                self.inject_fault();
            }
            self.tick();
        }
        self.heal();
        if self.violations.0.is_empty() {
            self.rng.pick(&[Self::old_copies, Self::snapshots, Self::late_witness])(self);
            self.heal();
        }
    }

    /// Most of a shard's machines reboot on old copies. The other machines are slow to answer.
    fn old_copies(&mut self) {
        let (holders, snapshots) = (self.holders_of_shard(), self.leave_behind_a_majority());
        let until = self.now + self.rng.up_to(LISTEN_FOR * 9 / 10);
        (0..self.machines.len()).filter(|id| !holders.contains(id)).for_each(|id| self.machines[id].idle_until = until);
        self.roll_back(snapshots.into_iter().map(|it| Snapshot { tmpfs: Tmpfs::default(), ..it }).collect());
    }

    /// Most of a shard's machines go back with their freshness markers.
    fn snapshots(&mut self) {
        let snapshots = self.leave_behind_a_majority();
        self.roll_back(snapshots);
    }

    /// One machine reboots on an old copy while its only witness is away, and is made whole before that returns.
    fn late_witness(&mut self) {
        let holders = self.holders_of_shard();
        let victim = self.rng.pick(&holders);
        let witness = victim ^ 1;
        self.machines[victim].truth.only_witness = Some(witness);
        let data = self.machines[victim].disks.data.copy();
        self.pass(WHILE);
        self.kill(witness).idle_until = self.now + 2 * WHILE;
        self.swap_disk(victim, data, Loss::Hidden);
        self.machines[victim].disks.tmpfs.take();
        self.pass(3 * WHILE);
    }

    fn holders_of_shard(&self) -> Vec<MachineId> {
        let placement = self.placement().expect("the cluster has converged");
        placement.holders(0).filter_map(|node| self.machine_named(&node.id)).collect()
    }

    /// Takes snapshots of most or all of the first shard's machines, and lets the cluster go on without the shard's other
    /// machines, and through some restarts.
    fn leave_behind_a_majority(&mut self) -> Vec<Snapshot> {
        let mut holders = self.holders_of_shard();
        self.rng.shuffle(&mut holders);
        let spared = holders.split_off(self.rng.usize(holders.len() / 2 + 1..=holders.len()));
        let snapshot = |&machine: &MachineId| {
            let disks = &self.machines[machine].disks;
            let markers = disks.tmpfs.borrow().iter().map(|(name, marker)| (name.clone(), marker.copy())).collect();
            Snapshot { machine, data: disks.data.copy(), tmpfs: Tmpfs::new(markers) }
        };
        let snapshots = holders.iter().map(snapshot).collect();
        for _ in 0..self.rng.u32(..3) {
            let id = self.rng.pick(&holders);
            self.kill(id).disks.tmpfs.take();
            self.heal();
        }
        spared.iter().for_each(|&id| self.kill(id).idle_until = self.now + 2 * WHILE);
        self.pass(2 * WHILE);
        if self.rng.bool() {
            (0..self.machines.len()).for_each(|id| self.kill(id).disks.data.power_loss(0));
        }
        snapshots
    }

    /// Each machine that thereby lacks a flush must be accused. The audit sees to the synced puts.
    fn roll_back(&mut self, snapshots: Vec<Snapshot>) {
        let mut behind = Vec::new();
        for Snapshot { machine, data, tmpfs } in snapshots {
            self.trace(format_args!("FAULT rollback of {}", self.machines[machine].name));
            self.stats.count(Count::OldDisks);
            behind.extend((flushes_on(&data) < flushes_on(&self.machines[machine].disks.data)).then_some(machine));
            self.swap_disk(machine, data, Loss::Evident);
            self.machines[machine].disks.tmpfs = tmpfs;
        }
        let accusations = self.stats.get(Count::Accusations);
        self.pass(WHILE);
        let missed = behind.len() as u64 - (self.stats.get(Count::Accusations) - accusations).min(behind.len() as u64);
        self.violations.require(missed == 0, Rule::Accusation, || format!("{missed} of {behind:?} are not accused"));
    }
}

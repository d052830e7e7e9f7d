//! The orders and the faults. The operator waits for no move to finish, so orders pile up and undo each other.

use ed_raft::NodeId;
use edkv_cluster::Order;
use edkv_node::placing::{Host, Outcome, take_order};

use super::{Cluster, entry};
use crate::Count;
use crate::dice::Dice;
use crate::host::{Disk, NodeDisk};

pub(super) const ZONES: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
/// The longest that a machine stays down, paused or cut off, in leases.
const LONGEST_FAULT: u32 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    Crash,
    Reboot,
    Pause,
    CutOff,
    /// Of every machine at once.
    PowerCut,
    EmptyDisk,
}

impl Fault {
    fn count(self) -> Count {
        match self {
            Self::Crash => Count::Crashes,
            Self::Reboot => Count::Reboots,
            Self::Pause => Count::Pauses,
            Self::CutOff => Count::Partitions,
            Self::PowerCut => Count::PowerCuts,
            Self::EmptyDisk => Count::EmptyDisks,
        }
    }
}

impl Cluster {
    pub(super) fn operate(&mut self) {
        // Now and then the operator gives up on an order, which may or may not have been taken.
        if self.rng.percent(1) {
            self.order = Some(self.draw_order());
            self.trace(format_args!("ORDER {:?}", self.order));
        }
        self.give_order();
    }

    fn draw_order(&mut self) -> Order {
        let (id, zone) = (self.any_machine(), self.rng.pick(&ZONES[..=self.file.replicas]));
        let (old, new) = (self.machines[&id].name.clone(), entry(zone, self.machines.len()));
        match self.rng.u32(..8) {
            0 => Order::Add(new),
            1 | 2 => Order::Drain(old),
            3 => Order::Undrain(old),
            4 => Order::Remove(old),
            5 => Order::Replace { new: entry(&old[..1], self.machines.len()), old },
            6 => Order::Home { shards: vec![self.rng.u32(..self.file.shards)], zone: zone.to_owned() },
            _ => Order::Pace(self.rng.pick(&[0, 1, 1, 4, 4, 4])),
        }
    }

    /// Gives the order to every node, as the command line would in turn.
    pub(super) fn give_order(&mut self) {
        let Some(order) = &self.order else { return };
        let outcomes: Vec<_> = self.awake().filter_map(|node| take_order(node, order).ok()).collect();
        for outcome in outcomes {
            match outcome {
                Outcome::Pending => continue,
                Outcome::InForce(_) => self.tally.count(Count::Orders),
                Outcome::Refused(why) => self.trace(format_args!("refused: {why}")),
            }
            self.order = None;
        }
        // Whoever confirmed it has the version that says so, and the audit must see that before a crash can hide it.
        self.running().map(Host::placement).collect::<Vec<_>>().iter().for_each(|placement| self.notice(placement));
    }

    pub(super) fn strike(&mut self) {
        let faults = [
            (Fault::Crash, 6),
            (Fault::Reboot, 3),
            (Fault::Pause, 3),
            (Fault::CutOff, 4),
            (Fault::PowerCut, 1),
            (Fault::EmptyDisk, if self.may_wipe() { 3 } else { 0 }),
        ];
        let fault = self.rng.weighted(&faults).expect("most have a weight");
        let victims =
            if fault == Fault::PowerCut { self.machines.keys().copied().collect() } else { vec![self.pick_victim()] };
        self.tally.count(fault.count());
        if self.audit.latest().groups().any(|(_, placed)| placed.is_moving()) {
            self.tally.count(Count::FaultsAmidMoves);
        }
        victims.into_iter().for_each(|id| self.inflict(fault, id));
    }

    /// Mostly an end of a move, or a replica of the registry.
    fn pick_victim(&mut self) -> NodeId {
        let latest = self.audit.latest();
        let ends = latest.groups().flat_map(|(_, placed)| placed.joining.iter().chain(&placed.leaving));
        let mut targets: Vec<NodeId> = ends.chain(&latest.registry.replicas).copied().map(NodeId).collect();
        targets.extend([self.any_machine(), self.any_machine()]);
        self.rng.pick(&targets)
    }

    fn inflict(&mut self, fault: Fault, id: NodeId) {
        let until = self.now + self.rng.scaled(self.file.timing.lease * LONGEST_FAULT, 6);
        self.trace(format_args!("FAULT {fault:?} of n{id} for {:?}", until - self.now));
        match fault {
            Fault::Pause => {}
            Fault::CutOff => self.hang_up(id),
            _ => _ = self.kill(id),
        }
        let machine = self.machines.get_mut(&id).expect("it was picked from among them");
        match fault {
            Fault::CutOff => return machine.cut_off_until = until,
            Fault::Reboot | Fault::PowerCut => machine.disk.lose_power(&mut self.rng),
            Fault::EmptyDisk => (machine.disk, machine.charter, self.wiped) = (NodeDisk::default(), None, Some(id)),
            _ => {}
        }
        machine.idle_until = machine.idle_until.max(until);
    }

    /// Only once every group has been founded, and the last machine to lose its disk is whole again.
    fn may_wipe(&mut self) -> bool {
        let latest = self.audit.latest();
        let is_whole = |id: &mut NodeId| {
            let process = self.machines[id].process.as_ref();
            latest.node(id.0).is_none() || process.is_some_and(|it| it.is_ready() && it.node.placement() == latest)
        };
        self.wiped.take_if(is_whole);
        self.wiped.is_none() && self.audit.founded() == latest.groups().count()
    }

    fn any_machine(&mut self) -> NodeId {
        NodeId(self.rng.u32(..self.machines.len() as u32))
    }
}

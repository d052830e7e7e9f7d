//! The end of a run. The faults stop, and the cluster must converge. The cluster must do so by itself, unless the run
//! reached a state that may need an operator. In that case the operator follows the advice of `edkv status`.

use ed_raft::NodeId;
use edkv_cluster::{AdminOp, NodeState, Placement};
use edkv_core::bootstrap::{is_in_touch, later_placement};
use edkv_core::rebalance::Host;
use edkv_wire::META_GROUP;
use std::collections::BTreeSet;

use super::machine::Machine;
use super::process::Node;
use super::{Cluster, MachineId, TICK};
use crate::Rule;

/// How many ticks the cluster has to converge.
const HEALING_TICKS: u32 = 6_000;
/// The operator checks the cluster at this interval. Every fault is over by the first check.
const LOOK_EVERY: u32 = 400;

impl Cluster {
    pub(super) fn heal(&mut self) {
        self.trace(format_args!("the faults are over"));
        (self.is_healed, self.op) = (true, Some(AdminOp::Pace(2)));
        let soon = self.now + TICK * (LOOK_EVERY - 1);
        self.machines.iter_mut().for_each(|machine| machine.idle_until = machine.idle_until.min(soon));
        for tick in 1..=HEALING_TICKS {
            if tick % LOOK_EVERY == 0 && self.runs.is_empty() {
                self.intervene();
            }
            self.give_admin_op();
            self.tick();
            if self.why_not_converged(&[]).is_none() {
                return self.read_everything_back();
            }
        }
        let (why_not_converged, groups) = (
            self.why_not_converged(&[]),
            Vec::from_iter(self.audit.iter().flat_map(|audit| audit.groups.keys().copied())),
        );
        self.violations.report(Rule::Progress, || why_not_converged.unwrap_or_default());
        for group in groups {
            let (quorum_status, is_served) = (self.quorum_status(group), self.leader(group).is_some());
            self.statuses(group).iter().for_each(|status| self.trace(format_args!("{status:?}")));
            self.violations.require(is_served || quorum_status.is_stuck(), Rule::Status, || {
                format!("group {group} has long been down, but its quorum status is {quorum_status:?}")
            });
        }
    }

    fn intervene(&mut self) {
        let may_start_over = self.audit.as_ref().is_none_or(|audit| audit.may_need_operator || !audit.has_served());
        let Some(placement) = self.placement() else {
            if may_start_over {
                self.runs.clear();
                (0..self.machines.len()).for_each(|id| self.wipe(id));
                self.give_up_the_cluster();
                self.start_init(self.backup.clone());
            }
            return;
        };
        // Give each listed node a machine that can join. Switch off the machines of other clusters.
        for id in 0..self.machines.len() {
            let (machine, cluster) = (&self.machines[id], self.cluster_of(id));
            let is_foreign = cluster.is_some_and(|cluster| cluster != placement.first_id());
            let is_outsider = self.node(id).is_some_and(|node| node.placement().cluster_id != placement.cluster_id);
            let number = self.node(id).map(|node| node.id().0);
            match placement.node_named(&machine.name) {
                Some(_) if machine.has_left || is_foreign => self.wipe(id),
                // Two clusters have each added this node, and its disk has the other's number. The manual asks for an empty one.
                Some(listed) if is_outsider && number != Some(listed.number) => self.wipe(id),
                None if is_foreign || is_outsider || self.cannot_hear_of_its_removal(id, &placement) => {
                    self.kill(id).has_left = true
                }
                _ => {}
            }
        }
        // `edkv status` shows a node whose file names an id that the cluster lacks.
        let is_lacking = |id: Option<_>| id.is_some_and(|id| !placement.ids.contains(&id));
        if self.machines.iter().any(|it| is_lacking(it.file_id)) {
            self.name_in_files(None, 100);
        }
        if placement.pace == 0 {
            self.op = Some(AdminOp::Pace(2));
        }
        if self.members().any(|(id, node)| self.knows_no_current_member(id, node, &placement)) {
            return self.start_recover_and_decline(Placement::clone(&placement));
        }
        self.follow_advice(&placement);
        // Empty nodes join by themselves only on the word of a majority. Otherwise `edkv recover` admits them.
        if self.runs.is_empty() && 2 * self.members().count() <= placement.nodes.len() {
            self.start_recover(Placement::clone(&placement), self.established.clone());
        }
    }

    /// Whether this node and every member that it knows have been removed. It must believe no other node.
    fn cannot_hear_of_its_removal(&self, id: MachineId, latest: &Placement) -> bool {
        self.node(id).is_some_and(|node| node.placement().nodes.iter().all(|known| latest.has_removed(&known.id)))
    }

    /// Whether this node lacks the `latest` placement, no member that it knows has a later one than its own, and it
    /// says so, because too few of them answer.
    fn knows_no_current_member(&self, id: MachineId, node: &Node, latest: &Placement) -> bool {
        let (name, known, answers) = (&self.machines[id].name, node.placement(), self.query_placements(id));
        latest.node_named(name).is_some()
            && known.cluster_id == latest.cluster_id
            && known.version < latest.version
            && later_placement(&known, &answers).is_none()
            && (!is_in_touch(&known, name, &answers) || answers.iter().all(|it| known.node_named(&it.node).is_none()))
    }

    fn cluster_of(&self, id: MachineId) -> Option<edkv_cluster::ClusterId> {
        let Machine { name, disks, .. } = &self.machines[id];
        let claimed = || edkv_core::bootstrap::Newcomer::new(name, None, 0).stage(disks).ok()?.cluster_id();
        disks.placement().map(|placement| placement.first_id()).or_else(claimed)
    }

    /// Why the cluster has not converged yet, if it has not. The `dead` machines are ignored.
    pub(super) fn why_not_converged(&self, dead: &[MachineId]) -> Option<String> {
        let Some(latest) = self.placement() else { return Some("no node belongs to a cluster".into()) };
        if self.op.is_some() || !self.runs.is_empty() || !self.in_flight.is_empty() {
            return Some("an admin operation or a command has not finished".into());
        }
        // The return of a volume is the second half of a fault: the node may by then run on another disk.
        if let Some(machine) = self.machines.iter().find(|machine| machine.unmounted.is_some() && !machine.has_left) {
            return Some(format!("{} has yet to get its volume back", machine.name));
        }
        let is_busy = latest.splitting.is_some() || latest.groups().any(|(_, placed)| placed.is_moving());
        if is_busy || latest.advance(|_, _| true).is_some() {
            return Some(format!("there is more to do after version {}", latest.version));
        }
        let of_machine = |machine: &Machine| {
            let (name, process) =
                (&machine.name, machine.process().filter(|it| it.node.cluster_id == latest.first_id()));
            match (process, latest.node_named(name)) {
                (Some(_), None) if latest.has_removed(name) => Some(format!("{name} runs, though it was removed")),
                // A recovery of the meta group may have lost the admin operation that added this node.
                (Some(_), None) if !latest.foundings.is_empty() => None,
                (None, None) => None,
                (None, Some(_)) => Some(format!("{name} is not running")),
                (Some(_), Some(node)) if node.state == NodeState::Dead => {
                    Some(format!("{name} runs, but is given no work"))
                }
                (Some(process), _) if process.node.placement() != latest => {
                    Some(format!("{name} has an old placement"))
                }
                (Some(process), _) if !process.is_ready() => Some(format!("{name} is not ready")),
                (Some(process), _) if process.node.shards.borrow().keys().any(|&it| !latest.has_group(it)) => {
                    Some(format!("{name} has a shard that the placement lacks"))
                }
                (Some(process), _) => {
                    latest.groups().find_map(|(group, _)| out_of_place(&process.node, &latest, group))
                }
            }
        };
        (0..self.machines.len()).filter(|id| !dead.contains(id)).find_map(|id| of_machine(&self.machines[id]))
    }
}

/// Describes what is wrong with a node's replica of a group, or with the node's view of the group's leader.
fn out_of_place(node: &Node, placement: &Placement, group: u32) -> Option<String> {
    let (placed, home) = (placement.group(group), NodeId(placement.home_node(group).number));
    let membership = node.with_shard(group, |shard| {
        let members = shard.replica().committed_meta().membership().members().iter();
        (BTreeSet::from_iter(members.map(|member| (member.id.0, member.is_voter()))), shard.serving(node.now()).is_ok())
    });
    let voters = placed.replicas.iter().map(|&number| (number, true)).collect();
    let expected = placed.is_held_by(node.id().0).then_some((voters, node.id() == home));
    let leader = node.leaders().of(group).map(|leader_info| leader_info.leader);
    let lease = node.with_shard(group, |shard| shard.replica().config().lease);
    if group != META_GROUP && lease.is_some_and(|lease| lease != placement.settings.timing.lease) {
        return Some(format!("n{} runs group {group} with a lease of {lease:?}", node.id()));
    }
    let wrong =
        || format!("n{} has {membership:?} and leader {leader:?} for group {group}, not {expected:?}", node.id());
    (membership != expected || leader != Some(home)).then(wrong)
}

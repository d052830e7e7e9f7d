//! The simulated operator. The operator never waits for a move to finish, so admin operations pile up and undo each
//! other. The operator also runs needless commands, runs two commands at once, and approves every plan.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use edkv_cluster::{AdminOp, ClusterId, OrderName, Placement};
use edkv_core::rebalance::{Host, Outcome, submit_admin_op};
use edkv_core::recovery::{Options, Problem, QuorumStatus, Source};
use edkv_wire::status::ReplicaStatus;

use super::commands::Backup;
use super::{Cluster, entry};
use crate::Count;
use crate::host::chunks_of;
use crate::rng::RngExt;

pub(super) const ZONES: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
const SETTINGS: [(&str, &[&str]); 3] = [
    ("timing.lease", &["150ms", "200ms", "300ms"]),
    ("window.entries", &["100", "50000"]),
    ("move_rate", &["1KiB", "25MiB"]),
];

/// The names that the operator gives to admin operations.
#[derive(Default)]
pub(super) struct Orders {
    given: u64,
    current: Option<(AdminOp, OrderName)>,
    previous: Option<(AdminOp, OrderName)>,
}

impl Orders {
    fn name(&mut self, op: &AdminOp) -> OrderName {
        self.current.take_if(|(current, _)| current != op);
        self.given += u64::from(self.current.is_none());
        self.current.get_or_insert_with(|| (op.clone(), OrderName { id: self.given, after: 0 })).1
    }

    /// Ends the current order, and returns the one before.
    fn finish(&mut self) -> Option<(AdminOp, OrderName)> {
        std::mem::replace(&mut self.previous, self.current.take())
    }
}

/// Whether `replica` holds the history that `placement` names.
pub(super) fn is_a_copy(placement: &Placement, replica: &ReplicaStatus) -> bool {
    replica.history.is_some() && replica.history == placement.group(replica.shard).history.id.map(|id| id.to_string())
}

impl Cluster {
    pub(super) fn operate(&mut self) {
        let is_needless = self.runs.len() < 2 && self.rng.u32(..1_000) < self.needless_command_rate;
        match self.placement() {
            None if self.audit.is_none() && (self.runs.is_empty() || is_needless) => self.make_a_cluster(),
            None => {}
            Some(placement) if is_needless => self.run_any_command(&placement),
            Some(placement) => {
                // Occasionally replace the pending admin operation, which may or may not have been accepted.
                if self.rng.percent(1) {
                    self.op = Some(self.draw_admin_op(&placement));
                    self.trace(format_args!("ADMIN {:?}", self.op));
                }
                if self.rng.u32(..300) == 0 {
                    self.take_a_backup(&placement);
                }
                if self.runs.is_empty() && self.rng.percent(1) {
                    self.follow_advice(&placement);
                }
            }
        }
        self.give_admin_op();
    }

    fn make_a_cluster(&mut self) {
        if self.rng.percent(15) {
            self.start_cancelling_init();
        } else {
            let backup = self.backup.clone().filter(|_| self.rng.percent(90));
            self.start_init(backup);
        }
    }

    fn run_any_command(&mut self, latest: &Placement) {
        // The command starts from whichever node it reaches first.
        let id = self.any_machine();
        let known = self.node(id).map(Host::placement).filter(|known| known.first_id() == latest.first_id());
        let placement = known.as_deref().unwrap_or(latest).clone();
        let shards = BTreeSet::from_iter(self.rng.bool().then(|| self.rng.u32(latest.slots.shards())));
        match self.rng.u32(..6) {
            0 => self.make_a_cluster(),
            1..=3 => self.start_recover(placement, Options { shards, ..Options::default() }),
            _ => {
                let source = self.choose_a_source(latest);
                self.start_recover(placement, Options { shards, source, ..Options::default() });
            }
        }
    }

    fn choose_a_source(&mut self, placement: &Placement) -> Source {
        let fits = self.backup.as_ref().is_some_and(|backup| backup.chunks.len() == placement.shards.len());
        if fits && self.rng.percent(80) { Source::Backup } else { Source::Empty }
    }

    /// Follows the advice of `edkv status`, if the cluster has reached a state that may need an operator.
    pub(super) fn follow_advice(&mut self, placement: &Placement) {
        let foreign = self.running().filter(|(_, node)| node.cluster_id != placement.first_id());
        let listed = foreign.filter(|&(id, _)| placement.node_named(&self.machines[id].name).is_some());
        listed.map(|(id, _)| id).collect::<Vec<_>>().into_iter().for_each(|id| self.wipe(id));
        // A node that knows more than a refounding stays out until an operator brings it in. Any other comes by itself.
        let knows_more = |own: Arc<Placement>| {
            let is_covered =
                placement.foundings.iter().any(|it| it.parent == own.cluster_id && it.version >= own.version);
            own.cluster_id != placement.cluster_id && !is_covered
        };
        let is_left_out = self.members().any(|(_, node)| knows_more(node.placement()));
        self.audit.iter_mut().for_each(|audit| audit.may_need_operator |= is_left_out);
        if !self.audit.as_ref().is_some_and(|audit| audit.may_need_operator) {
            return;
        }
        let is_split = self.members().any(|(_, node)| node.placement().cluster_id != placement.cluster_id);
        if is_split || placement.group_numbers().any(|group| self.quorum_status(group).is_stuck()) {
            let has_no_copy = |shard| {
                let is_whole = |name| !self.has_only_a_half(placement, name, shard);
                !self.statuses(shard).iter().any(|&(name, ref it)| is_a_copy(placement, it) && is_whole(name))
            };
            let must_choose = placement.slots.shards().any(has_no_copy) && self.rng.percent(80);
            let source = if must_choose { self.choose_a_source(placement) } else { Source::Replica };
            self.start_recover(placement.clone(), Options { source, ..self.established.clone() });
        }
    }

    /// Whether the replica of `shard` on node `name` has split, and neither `placement` nor that node has the child.
    fn has_only_a_half(&self, placement: &Placement, name: &str, shard: u32) -> bool {
        self.awake().filter(|&(id, _)| self.machines[id].name == name).any(|(_, node)| {
            let is_gone = |child| !placement.has_group(child) && node.with_shard(child, |_| ()).is_none();
            let splits = node.with_shard(shard, |it| it.splits().to_vec()).unwrap_or_default();
            splits.iter().any(|split| split.parent == shard && is_gone(split.child))
        })
    }

    /// Establishes what a refused recovery asks for, so that the next one can go on.
    pub(super) fn establish(&mut self, problem: &Problem) {
        match problem {
            // The operator may well choose the cluster that served first.
            Problem::RivalClusters(rivals) => {
                self.established.cluster_id = Some(rivals[self.rng.usize(..rivals.len())].0);
                self.stats.count(Count::RivalClusters);
            }
            // The operator's word may be false, so the nodes run on.
            Problem::MayHaveMoved(_, nodes) => self.established.ruled_out.extend(nodes.iter().cloned()),
            Problem::MayHoldMore(nodes, _) => self.established.given_up.extend(nodes.iter().cloned()),
            Problem::Superseded(_, node) => _ = self.established.ruled_out.insert(node.clone()),
            Problem::LacksId(..) => self.name_in_files(None, 100),
            _ => {}
        }
    }

    /// Writes `id` in `percent` of the cluster files. A node that had another, or that waits, is restarted.
    pub(super) fn name_in_files(&mut self, id: Option<ClusterId>, percent: u32) {
        self.trace(format_args!("the operator names {id:?} in {percent}% of the files"));
        self.established.cluster_id = None;
        for machine in 0..self.machines.len() {
            if self.rng.percent(percent) {
                let is_waiting = self.machines[machine].process().is_none();
                let is_new = self.machines[machine].file_id != id;
                let had_id = std::mem::replace(&mut self.machines[machine].file_id, id).is_some();
                if (had_id || is_waiting) && is_new {
                    self.kill(machine);
                }
            }
        }
    }

    /// The status of each running replica of `group`, with its node's id.
    pub(super) fn statuses(&self, group: u32) -> Vec<(&str, ReplicaStatus)> {
        let describe = |(id, node): (usize, &super::Node)| {
            let placement = node.placement();
            let name_of = |it: ed_raft::NodeId| placement.id_of(it.0).map(str::to_owned);
            Some((self.machines[id].name.as_str(), node.with_shard(group, |it| it.status(node.now(), name_of))?))
        };
        self.awake().filter_map(describe).collect()
    }

    pub(super) fn quorum_status(&self, group: u32) -> QuorumStatus {
        QuorumStatus::of(&self.statuses(group).iter().map(|(name, status)| (*name, status)).collect::<Vec<_>>())
    }

    pub(super) fn take_a_backup(&mut self, placement: &Placement) {
        let copy = |shard| {
            let (id, node) = self.serving(shard).next()?;
            let last = *placement.slots.slots_of(shard).end();
            let export = node.with_shard(shard, |replica| replica.export().filter(|_| replica.owns(last)))??;
            Some((chunks_of(export.keys), self.keys_served(id, shard)))
        };
        if let Some((chunks, keys)) = placement.slots.shards().map(copy).collect::<Option<(Vec<_>, Vec<_>)>>() {
            self.backup = Some(Backup { chunks: Rc::new(chunks), keys: Rc::new(keys.concat()) });
            self.stats.count(Count::Backups);
        }
    }

    fn draw_admin_op(&mut self, placement: &Placement) -> AdminOp {
        let (id, zone) = (self.any_machine(), self.rng.pick(&ZONES[..=self.file.replicas]));
        let (old, new) = (self.machines[id].name.clone(), entry(zone, self.machines.len()));
        match self.rng.u32(..9) {
            // The machine of an earlier cluster may be reused, together with its disk.
            0 if placement.node_named(&old).is_none() => {
                AdminOp::Add(entry(&old[..1], old[1..].parse().expect("a serial")))
            }
            0 => AdminOp::Add(new),
            1 | 2 => AdminOp::Drain(old),
            3 => AdminOp::Undrain(old),
            4 => AdminOp::Remove(old),
            5 => AdminOp::Replace { new: entry(&old[..1], self.machines.len()), old },
            6 => AdminOp::Home { shards: vec![self.rng.u32(placement.slots.shards())], zone: zone.to_owned() },
            7 => {
                let (name, values) = self.rng.pick(&SETTINGS);
                AdminOp::Set { name: name.to_owned(), value: self.rng.pick(values).to_owned() }
            }
            _ => AdminOp::Pace(self.rng.pick(&[0, 1, 1, 4, 4, 4])),
        }
    }

    /// Submits the pending admin operation to every node, as the command line would in turn.
    pub(super) fn give_admin_op(&mut self) {
        let Some(op) = &self.op else { return };
        let is_setting = matches!(op, AdminOp::Set { .. });
        let (op, mut orders) = (op.clone(), std::mem::take(&mut self.orders));
        let name = orders.name(&op);
        let outcomes: Vec<_> =
            self.awake().filter_map(|(_, node)| submit_admin_op(node, &op, Some(name)).ok()).collect();
        if outcomes.iter().any(|outcome| !matches!(outcome, Outcome::Pending))
            && let Some((op, name)) = orders.finish().filter(|_| !self.is_healed)
        {
            // A late repeat of the order before, which this one may have undone.
            let knowers = self.awake().filter(|(_, node)| node.placement().orders.iter().any(|it| it.id == name.id));
            knowers.for_each(|(_, node)| drop(submit_admin_op(node, &op, Some(name))));
        }
        self.orders = orders;
        for outcome in outcomes {
            match outcome {
                Outcome::Pending => continue,
                Outcome::InForce(_) => {
                    self.stats.count(if is_setting { Count::SettingsChanged } else { Count::AdminOps })
                }
                Outcome::Refused(why) => self.trace(format_args!("refused: {why}")),
            }
            self.op = None;
        }
        // The confirming node holds the new placement version. The audit must see that version before a crash can hide
        // it.
        let placements: Vec<_> = self.members().map(|(_, node)| node.placement()).collect();
        placements.iter().for_each(|placement| self.notice(placement));
    }
}

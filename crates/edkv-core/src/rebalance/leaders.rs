//! The leader of each group, as far as this node has heard. The table is used to redirect clients and to tell the
//! planner how far a move has come, so a stale entry costs only a redirection or a delay.

use std::collections::BTreeMap;

use ed_raft::{NodeId, Term, Time};
use edkv_cluster::{ClusterId, Placement};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::replica::{MoveReport, Shard, SplitReport};

/// Says that a node has settled as a shard's leader. A later epoch replaces an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderInfo {
    /// The shard.
    pub shard: u32,
    /// The leader's epoch.
    pub epoch: Term,
    /// The leader.
    pub leader: NodeId,
    /// The leader's history.
    pub(crate) history: ClusterId,
    /// What the leader last asked of the meta group.
    pub(crate) move_report: Option<MoveReport>,
    /// What the shard has made of the order to split.
    pub(crate) split_report: Option<SplitReport>,
}

/// One node's lead of a shard, through any number of epochs.
#[derive(Clone, Copy, Debug)]
pub struct Tenure {
    /// The latest known leader.
    pub leader: NodeId,
    /// The leader before that, if this process has heard of one.
    pub predecessor: Option<NodeId>,
    /// When this process heard of the leader.
    pub since: Time,
}

/// The latest [`LeaderInfo`] of every group.
pub struct Leaders {
    table: RwLock<Table>,
    on_change: Box<dyn Fn() + Send + Sync>,
    clock: fn() -> Time,
}

#[derive(Default)]
struct Table {
    /// By shard: the latest info, and the table's `version` when the info was added.
    leader_infos: BTreeMap<u32, (LeaderInfo, u64)>,
    /// By shard: when the table first had that leader and epoch.
    learnt_at: BTreeMap<u32, Time>,
    tenures: BTreeMap<u32, Tenure>,
    version: u64,
    /// The `version` at which an info with a move report was last added.
    last_report: u64,
}

impl LeaderInfo {
    /// The leader that a local replica knows, if that leader has settled.
    pub fn of(shard: &Shard) -> Option<Self> {
        let (replica, epoch) = (shard.replica(), shard.replica().committed_meta().epoch());
        let leader = replica.leader().filter(|_| epoch == replica.term())?;
        let history = ClusterId(replica.committed_meta().history()?.0);
        let (move_report, split_report) = (shard.move_report(), shard.split_report());
        Some(Self { shard: shard.number(), epoch, leader, history, move_report, split_report })
    }
}

impl Default for Leaders {
    fn default() -> Self {
        Self { table: RwLock::default(), on_change: Box::new(|| ()), clock: || Time::ZERO }
    }
}

impl Leaders {
    /// Calls `on_change` after each change to the table.
    pub fn notifying(self, on_change: impl Fn() + Send + Sync + 'static) -> Self {
        Self { on_change: Box::new(on_change), ..self }
    }

    /// Notes the time of each change of leader, by `clock`.
    pub fn timed_by(self, clock: fn() -> Time) -> Self {
        Self { clock, ..self }
    }

    /// Since when `leader` has been the latest known leader of `shard`, if it is.
    pub fn known_since(&self, shard: u32, leader: NodeId) -> Option<Time> {
        let table = self.table.read();
        table.leader_infos.get(&shard).filter(|(it, _)| it.leader == leader).and(table.learnt_at.get(&shard).copied())
    }

    /// The tenure of the latest known leader of `shard`.
    pub fn tenure(&self, shard: u32) -> Option<Tenure> {
        self.table.read().tenures.get(&shard).copied()
    }

    /// The latest known leader of `shard`.
    pub fn of(&self, shard: u32) -> Option<LeaderInfo> {
        self.table.read().leader_infos.get(&shard).map(|&(leader_info, _)| leader_info)
    }

    /// Records `leader_info`, unless the table has the same or a later one.
    pub fn learn(&self, mut leader_info: LeaderInfo) {
        let table = &mut *self.table.write();
        // Two histories of a group may have the same epoch. Every node must then keep the same leader: if that is the
        // wrong one, the right one hears of it, and makes way for a later epoch.
        let rank = |it: LeaderInfo| (it.epoch, it.leader, it.move_report, it.split_report);
        // The two kinds of report come and go independently, and neither may hide the other.
        if let Some((old, _)) = table.leader_infos.get(&leader_info.shard)
            && (old.epoch, old.leader) == (leader_info.epoch, leader_info.leader)
        {
            leader_info.move_report = leader_info.move_report.max(old.move_report);
            leader_info.split_report = leader_info.split_report.max(old.split_report);
        }
        let is_older = |&(old, _): &(LeaderInfo, u64)| rank(old) < rank(leader_info);
        if table.leader_infos.get(&leader_info.shard).is_none_or(is_older) {
            table.version += 1;
            let old = table.leader_infos.insert(leader_info.shard, (leader_info, table.version));
            if old.is_none_or(|(old, _)| (old.epoch, old.leader) != (leader_info.epoch, leader_info.leader)) {
                table.learnt_at.insert(leader_info.shard, (self.clock)());
            }
            let (leader, predecessor) = (leader_info.leader, old.map(|(old, _)| old.leader));
            if predecessor != Some(leader) {
                table.tenures.insert(leader_info.shard, Tenure { leader, predecessor, since: (self.clock)() });
            }
            if leader_info.move_report.is_some() || leader_info.split_report.is_some() {
                table.last_report = table.version;
            }
            (self.on_change)();
        }
    }

    /// Forgets what holds only in the cluster that the node has left for that of `placement`.
    pub(crate) fn forget_other_cluster(&self, placement: &Placement) {
        let is_replaced = |it: &LeaderInfo| placement.group(it.shard).history.id.is_some_and(|id| id != it.history);
        // The other cluster may have given a child's number and history to another shard, whose epochs this one must not enter.
        let is_child = |group| placement.group(group).origin.is_some();
        let leader_infos = &mut self.table.write().leader_infos;
        leader_infos.retain(|&group, (it, _)| placement.has_group(group) && !is_replaced(it) && !is_child(group));
        leader_infos.values_mut().for_each(|(it, _)| (it.move_report, it.split_report) = (None, None));
        (self.on_change)();
    }

    /// A number that changes whenever a leader has sent a new move report.
    pub(super) fn last_report(&self) -> u64 {
        self.table.read().last_report
    }

    /// Returns the entries added since `version`, and updates `version`.
    pub fn since(&self, version: &mut u64) -> Vec<LeaderInfo> {
        let table = self.table.read();
        let seen = std::mem::replace(version, table.version);
        if seen == table.version {
            return Vec::new();
        }
        table.leader_infos.values().filter(|(_, learnt)| *learnt > seen).map(|(leader_info, _)| *leader_info).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_changes_its_cluster_keeps_no_leader_of_a_shard_that_a_split_has_made() {
        let node = "[[node]]\nid = 'a0'\nzone = 'a'\nclient = 'a0:1'\npeer = 'a0:2'";
        let mut placement =
            Placement::initial(&format!("name = 't'\nshards = 2\nreplicas = 1\n{node}").parse().unwrap());
        let (table, history) = (Leaders::default(), placement.first_id());
        let split =
            edkv_wire::Split { parent: 0, child: 1, first: 0, at: 8192, last: 16383, order: 2, epoch: 1, index: 1 };
        placement.shards[1].origin = Some(edkv_cluster::Origin { history, split });
        for shard in [0, 1] {
            let (epoch, leader) = (Term(11), NodeId(0));
            table.learn(LeaderInfo { shard, epoch, leader, history, move_report: None, split_report: None });
        }
        table.forget_other_cluster(&placement);
        assert_eq!([0, 1].map(|shard| table.of(shard).is_some()), [true, false]);
    }

    #[test]
    fn nodes_agree_on_one_of_two_leaders_of_an_epoch_whichever_they_heard_of_first() {
        let keeps = |leaders: [u32; 2]| {
            let table = Leaders::default();
            for leader in leaders.map(NodeId) {
                table.learn(LeaderInfo {
                    shard: 0,
                    epoch: Term(11),
                    leader,
                    history: ClusterId(1),
                    move_report: None,
                    split_report: None,
                });
            }
            table.of(0)
        };
        assert_eq!(keeps([0, 1]), keeps([1, 0]));
    }
}

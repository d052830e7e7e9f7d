//! The checks on which history of a group serves, and on the nodes that move from one cluster to another.
//!
//! Until a cluster is refounded, a history that has served stops every earlier one. After that, nodes that the refounding
//! missed may go on. But none of them may serve a client that names the id of the later history.

use edkv_cluster::{ClusterId, Placement};
use edkv_core::rebalance::Host;
use edkv_core::replica::Life;

use super::audit::{Audit, Group};
use super::commands::RunState;
use super::{Cluster, MachineId, Node};
use crate::check::Violations;
use crate::{Count, Rule};

/// Whether `node` may serve although the `later` history has begun.
fn may_have_missed(audit: &Audit, node: &Node, later: u64) -> bool {
    let is_one_cluster = node.placement().cluster_id == audit.id && audit.is_of_first_cluster(later);
    !is_one_cluster && !node.desk().ids().contains(&ClusterId(later))
}

/// Checks that a run closes or replaces only the history that its operator was shown, and that a closed shard stays put.
pub(super) fn check_succession(audit: &Audit, before: &Placement, after: &Placement, violations: &mut Violations) {
    for (shard, old, new) in before.slots.shards().map(|shard| (shard, before.group(shard), after.group(shard))) {
        if let Some(run) = new.history.closed_by.or(new.history.id).filter(|_| new.history != old.history) {
            let shown =
                audit.recovery_of(run.0).and_then(|it| Some(it.borrow().plan.as_ref()?.0.group(shard).history.id));
            violations.require(shown == Some(old.history.id), Rule::Consent, || {
                format!("run {run} ends {:?} of shard {shard}, and its operator was shown {shown:?}", old.history.id)
            });
        }
        let is_opened = new.history.id != old.history.id;
        violations.require(!is_opened || old.history.closed_by == new.history.id, Rule::Consent, || {
            format!("shard {shard} is opened by a run whose seeds a later run has voided")
        });
        let has_moved = old.history.is_closed() && old.replicas != new.replicas;
        violations.require(!has_moved, Rule::Placement, || format!("shard {shard} moves while it is closed"));
    }
}

/// Checks that no refounding is proposed while the nodes that nobody has accounted for could be a quorum.
pub(super) fn check_unseen_nodes(run: &RunState, violations: &mut Violations) {
    let Some((placement, plan)) = &run.plan else { return };
    let unseen = Vec::from_iter(placement.nodes.iter().filter(|node| !run.accounted_for.contains(&node.id)));
    let zones = std::collections::BTreeSet::from_iter(unseen.iter().map(|node| &node.zone));
    let refounds = plan.iter().any(|it| it.group == edkv_wire::META_GROUP);
    violations.require(!refounds || 2 * zones.len() <= placement.copies(), Rule::Quorum, || {
        format!("a refounding is proposed although nodes in the zones {zones:?} have never answered")
    });
}

impl Cluster {
    /// Checks every replica's history, whether or not a client would reach the replica.
    pub(super) fn watch_histories(&mut self) {
        let (mut replicas, mut faults) = (Vec::new(), Vec::new());
        for (id, node) in self.awake() {
            let (name, lacks_id) =
                (&self.machines[id].name, node.file_id.is_some_and(|id| !node.desk().ids().contains(&id)));
            for (&group, shard) in node.shards.borrow().iter() {
                let (history, is_serving) = (shard.replica().committed_meta().history(), shard.is_serving(node.now()));
                replicas.extend(history.map(|history| (id, group, history.0, is_serving)));
                if !is_serving && shard.replica().leading().is_some() && shard.is_ready(node.now()) {
                    faults.push((Rule::Status, format!("{name} leads group {group} and is ready, but does not serve")));
                }
                if shard.life() == Life::Active && node.since_successor.get() > Some(0) {
                    faults.push((Rule::Superseded, format!("{name} takes part in group {group} beside a refounding")));
                }
                if is_serving && lacks_id {
                    faults.push((Rule::Identity, format!("{name} serves group {group} without the id in its file")));
                }
            }
        }
        faults.into_iter().for_each(|(rule, says)| self.violations.report(rule, || says));
        for &(id, group, history, is_serving) in &replicas {
            if self.audit.as_mut().is_some_and(|audit| audit.group_mut(group).begun.insert(history)) {
                let is_rival = |&(rival, of, other, serves): &(MachineId, u32, u64, bool)| {
                    let is_excused = |(audit, node)| may_have_missed(audit, node, history);
                    of == group
                        && other != history
                        && serves
                        && !self.audit.as_ref().zip(self.node(rival)).is_some_and(is_excused)
                };
                let has_rival = replicas.iter().any(is_rival);
                self.violations.require(!has_rival, Rule::Quorum, || {
                    format!("history {history:x} of group {group} begins while another serves")
                });
            }
            if is_serving {
                self.note_serving(id, group, history);
            }
        }
    }

    fn note_serving(&mut self, id: MachineId, group: u32, history: u64) {
        let (Some(audit), Some(process)) = (&mut self.audit, self.machines[id].process()) else { return };
        let (name, Group { served, .. }) = (&self.machines[id].name, &audit.groups[&group]);
        let says = |why: &str| format!("{name} serves history {history:x} of group {group}, but {why}");
        // A rival cluster's history may first serve after this one's successor did. The placement has them in order.
        let ids = &process.node.placement().ids;
        let place = |history| ids.iter().position(|id| id.0 == history);
        if let Some(at) = served.iter().position(|&it| it == history) {
            let is_later = |later: &&u64| place(**later).zip(place(history)).is_none_or(|(later, own)| later > own);
            let is_last = served[at + 1..].iter().filter(is_later).all(|&it| may_have_missed(audit, &process.node, it));
            return self.violations.require(is_last, Rule::Superseded, || says("a later one has served"));
        }
        let may_affect = audit.recovery_of(history).and_then(|record| record.borrow().may_affect.clone());
        let has_failed =
            may_affect.is_some_and(|groups| !groups.contains(&group) && !audit.parents.contains_key(&(group, history)));
        self.violations.require(!has_failed, Rule::Failure, || says("its command reported that it changed nothing"));
        let first_keys =
            audit.first_keys(group, history).inspect_err(|why| self.violations.report(Rule::Consent, || says(why)));

        let Group { served, keys, .. } = audit.group_mut(group);
        served.push(history);
        keys.entry(history).or_default().extend(first_keys.unwrap_or_default());
        if history != audit.id.0 {
            self.stats.count(if group == edkv_wire::META_GROUP { Count::Refoundings } else { Count::Recoveries });
        }
        self.trace(format_args!("{name} is the first to serve history {history:x} of group {group}"));
    }

    /// Call when the node with this `number` has left the cluster of `former` for that of `adopted`.
    pub(super) fn note_adoption(&mut self, number: u32, former: &Placement, adopted: &Placement) {
        let name = former.id_of(number).unwrap_or_default();
        self.trace(format_args!(
            "{name} leaves {} for {}, version {}",
            former.cluster_id, adopted.cluster_id, adopted.version
        ));
        self.stats.count(Count::Adoptions);
        let in_file = self.machine_named(name).and_then(|id| self.node(id)?.file_id);
        let Some(audit) = self.audit.as_mut().filter(|audit| audit.id == former.first_id()) else { return };
        let has_served = |&(group, id): &(u32, ClusterId)| audit.groups[&group].served.contains(&id.0);
        let histories = former.slots.shards().filter_map(|shard| Some((shard, former.group(shard).history.id?)));
        let given_up = histories.filter(has_served).find(|(_, id)| !adopted.ids.contains(id));
        let is_chosen = |run: &RunState| {
            run.has_preference && run.plan.as_ref().is_some_and(|(it, _)| it.cluster_id == adopted.cluster_id)
        };
        let is_named = audit.recoveries.iter().any(|it| is_chosen(&it.borrow())) || in_file.is_some();
        self.violations.require(given_up.is_none() || is_named, Rule::Consent, || {
            format!("{name} gives up {given_up:?}, which has served, and no operator chose between the clusters")
        });
        let forgets = adopted.foundings.iter().any(|it| it.parent == former.cluster_id && it.version < former.version);
        self.violations.require(!forgets || is_named, Rule::Consent, || {
            format!("{name} gives up version {}, and no operator chose between the clusters", former.version)
        });
    }
}

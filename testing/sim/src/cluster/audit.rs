//! The checks on one cluster: which history of each group may serve, and which keys that history must hold.
//!
//! Each put writes a new key. A synced key must be found from then on, unless a recovery began a new history and the
//! plan that the operator approved left that key out.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use ed_raft::{Epoch, Index, NodeId, Position, Term};
use edkv_cluster::{ClusterId, FOUNDING_STEP, Issuer, NodeState, Placement};
use edkv_core::bootstrap::Outcome;
use edkv_core::rebalance::Host;
use edkv_core::recovery::{Planned, Progress, Source};
use edkv_core::replica::{Life, Shard, Wait};
use edkv_wire::status::ReplicaStatus;
use edkv_wire::{META_GROUP, Receipt, SlotMap, Split};

use super::commands::{Ending, RunState};
use super::faults::Loss;
use super::histories::check_succession;
use super::machine::Machine;
use super::{Cluster, MachineId};
use crate::check::{Invariants, Violations};
use crate::rng::RngExt;
use crate::{Count, Rule};

pub(super) struct Audit {
    pub(super) id: ClusterId,
    /// Whether two disks were lost at once, or a recovery may have been left pending. No other state may need an
    /// operator.
    pub(super) may_need_operator: bool,
    /// Every placement version that any node has held.
    placements: BTreeMap<(ClusterId, u64), Arc<Placement>>,
    /// The keys of the backup that the cluster was created from.
    restored: Rc<Vec<u64>>,
    /// The recoveries that the operator has approved.
    pub(super) recoveries: Vec<Rc<RefCell<RunState>>>,
    pub(super) groups: BTreeMap<u32, Group>,
    /// The first slots of the shards.
    pub(super) slots: SlotMap,
    /// The parent of each shard that has been born, by the shard and its first history.
    pub(super) parents: BTreeMap<(u32, u64), u32>,
    /// The puts that await a sync, each with the machine that accepted the put, the key and the receipt.
    pub(super) syncing: Vec<(MachineId, u64, Receipt, Wait)>,
}

#[derive(Default)]
pub(super) struct Group {
    /// The histories that have served, in order.
    pub(super) served: Vec<u64>,
    /// The histories that any replica has held.
    pub(super) begun: BTreeSet<u64>,
    /// What the replicas of each history in `served` have committed. A child that is born after a refounding may have the
    /// number and the history of a forgotten one, so its log is kept under its birth too.
    logs: BTreeMap<(u64, Option<Split>), Log>,
    /// The keys that each history in `served` must hold.
    pub(super) keys: BTreeMap<u64, Vec<u64>>,
    /// Every key that was ever synced, with its receipt.
    synced: Vec<(Receipt, u64)>,
}

#[derive(Default)]
struct Log {
    invariants: Invariants,
    /// The last epoch that the log has inherited from a parent, or 0.
    born_in: u64,
}

/// Checks that `shard`, if `placement` lists it, can confirm no receipt that another log of its number and history has given.
fn check_namesake(shard: &Shard, placement: &Placement, namesake: &Log, violations: &mut Violations) {
    let (number, own) = (shard.number(), shard.replica().committed_meta());
    let origin = placement.shards.get(number as usize).and_then(|placed| placed.origin);
    if shard.life() != Life::Active || !origin.is_some_and(|it| shard.splits().contains(&it.split)) {
        return;
    }
    let is_shared = |it: &&Epoch| own.epochs().iter().any(|own| own.term == it.term);
    let (history, born_in) = (own.history().map_or(0, |it| it.0), namesake.born_in);
    for epoch in namesake.invariants.durable().epochs().iter().filter(|it| it.term.0 > born_in).filter(is_shared) {
        let receipt = Receipt { history, shard: number, epoch: epoch.term.0, index: epoch.first.0 };
        violations.require(placement.issuer_of(receipt) == Issuer::Namesake, Rule::Durable, || {
            format!("two logs of group {number} and history {history:x} answer for epoch {}", epoch.term)
        });
    }
}

/// Where a replica's log ended.
pub(super) struct LogEnd {
    cluster: ClusterId,
    group: u32,
    history: u64,
    last: Position,
}

impl Audit {
    pub(super) fn shard_of(&self, key: u64) -> u32 {
        self.slots.shard_of_key(format!("k{key}"))
    }

    pub(super) fn group_mut(&mut self, group: u32) -> &mut Group {
        self.groups.entry(group).or_default()
    }

    /// Whether no node has held a later version of the cluster's placement.
    pub(super) fn has_none_after(&self, placement: &Placement) -> bool {
        self.placements
            .range((placement.cluster_id, placement.version + 1)..=(placement.cluster_id, u64::MAX))
            .next()
            .is_none()
    }

    pub(super) fn has_removed(&self, node: &str) -> bool {
        self.placements.values().any(|placement| placement.has_removed(node))
    }

    pub(super) fn has_been_told_which_cluster(&self) -> bool {
        self.recoveries.iter().any(|record| record.borrow().has_preference)
    }

    pub(super) fn has_served(&self) -> bool {
        self.groups.values().any(|group| !group.served.is_empty())
    }

    /// Every key that was ever synced in `history`, in any group.
    pub(super) fn synced_in(&self, history: u64) -> impl Iterator<Item = u64> {
        self.groups.values().flat_map(|it| &it.synced).filter(move |it| it.0.history == history).map(|it| it.1)
    }

    /// The keys that `history` of `group` must hold, unless a split has given their slots to another group.
    pub(super) fn keys(&self, group: u32, history: u64) -> &[u64] {
        self.groups[&group].keys.get(&history).map_or(&[], Vec::as_slice)
    }

    /// Whether `history` was begun before any refounding. Only then does it stop the others for clients that name no id.
    pub(super) fn is_of_first_cluster(&self, history: u64) -> bool {
        self.placements.values().any(|it| it.cluster_id == self.id && it.ids.contains(&ClusterId(history)))
    }

    pub(super) fn note_sync(&mut self, receipt: Receipt, key: u64) {
        let group = self.group_mut(receipt.shard);
        group.synced.push((receipt, key));
        group.keys.entry(receipt.history).or_default().push(key);
    }

    /// How many histories of `group` had served before that of `replica`, if that has served.
    pub(super) fn place_in_service(&self, group: u32, replica: &ReplicaStatus) -> Option<usize> {
        self.groups.get(&group)?.served.iter().position(|&history| history == shown_log(replica).0)
    }

    pub(super) fn recovery_of(&self, history: u64) -> Option<&Rc<RefCell<RunState>>> {
        self.recoveries.iter().find(|record| record.borrow().histories.contains(&history))
    }

    /// The keys that the operator was told `history` would begin with, or the reason why the history was never
    /// approved.
    pub(super) fn first_keys(&self, group: u32, history: u64) -> Result<Vec<u64>, &'static str> {
        let may_have = |&key: &u64| self.shard_of(key) == group || !self.slots.shards().contains(&group);
        let of_group = |keys: &[u64]| keys.iter().copied().filter(may_have).collect();
        if let Some(&parent) = self.parents.get(&(group, history)) {
            let synced = self.groups[&parent].synced.iter().filter(|(it, _)| it.history == history);
            return Ok(self.first_keys(parent, history)?.into_iter().chain(synced.map(|&(_, key)| key)).collect());
        }
        if history == self.id.0 {
            return Ok(of_group(&self.restored));
        }
        let record = self.recovery_of(history).ok_or("no operator agreed to it")?.borrow();
        let mut plan = record.plan.iter().flat_map(|(_, plan)| plan);
        let planned = plan.find(|planned| planned.group == group).ok_or("the operator was not told of this group")?;
        match (planned.source, &planned.best) {
            _ if group == META_GROUP => Ok(Vec::new()),
            (Source::Empty, _) => Ok(Vec::new()),
            (Source::Backup, _) => Ok(of_group(&record.backup.keys)),
            (Source::Replica, None) => Err("no copy was left, and the operator did not choose what it holds"),
            (Source::Replica, Some((_, shown))) => {
                let (source, last) = shown_log(shown);
                let synced = self.groups[&group].synced.iter();
                let kept = synced
                    .filter(|(it, _)| it.history == source && (it.epoch, it.index) <= (last.term.0, last.index.0));
                Ok(self.first_keys(group, source)?.into_iter().chain(kept.map(|&(_, key)| key)).collect())
            }
        }
    }
}

fn shown_log(replica: &ReplicaStatus) -> (u64, Position) {
    let history = replica.history.as_ref().and_then(|it| u64::from_str_radix(it, 16).ok()).expect("it holds something");
    (history, Position { term: Term(replica.last_term), index: Index(replica.last_index) })
}

impl Cluster {
    /// The first node that an init seals creates a cluster, which replaces any earlier cluster.
    pub(super) fn note_seal(&mut self, placement: Placement) {
        let id = placement.cluster_id;
        let Some(restored) = self.claims.insert(id, None).flatten() else { return };
        self.trace(format_args!("cluster {id} exists"));
        self.stats.count(if restored.is_empty() { Count::Inits } else { Count::Restores });
        self.give_up_the_cluster();
        // A disk that was lost before the first seal may already have held its replicas.
        let is_lost = |machine: &mut Machine| {
            std::mem::take(&mut machine.was_created_twice)
                || machine.unmounted.is_some()
                || machine.disks.data.files().is_empty()
        };
        let initial_voters = self.machines.iter_mut().filter(|machine| placement.node_named(&machine.name).is_some());
        let losses =
            initial_voters.filter_map(|machine| is_lost(machine).then(|| machine.loss = Some(Loss::Evident))).count();
        self.audit = Some(Audit {
            id,
            may_need_operator: losses > 1 || self.file.replicas == 1,
            groups: placement.group_numbers().map(|group| (group, Group::default())).collect(),
            slots: placement.slots.clone(),
            placements: BTreeMap::from([((id, placement.version), Arc::new(placement))]),
            parents: BTreeMap::new(),
            restored,
            recoveries: Vec::new(),
            syncing: Vec::new(),
        });
    }

    pub(super) fn give_up_the_cluster(&mut self) {
        (self.audit, self.op) = (None, None);
        self.machines.iter_mut().for_each(|machine| (machine.loss, machine.has_blind_marker) = (None, false));
        self.name_in_files(None, 100);
    }

    /// Checks a placement that some node holds, and creates a machine for each new node.
    pub(super) fn notice(&mut self, placement: &Arc<Placement>) {
        let Some(audit) = self.audit.as_mut().filter(|audit| audit.id == placement.first_id()) else { return };
        let version = placement.version;
        if let Some(known) = audit.placements.get(&(placement.cluster_id, version)) {
            let twice = || format!("there are two placements of version {version}");
            return self.violations.require(known == placement, Rule::Placement, twice);
        }
        audit.placements.insert((placement.cluster_id, version), placement.clone());
        placement.slots.shards().for_each(|shard| _ = audit.group_mut(shard));
        if let Some(before) = version.checked_sub(1).and_then(|it| audit.placements.get(&(placement.cluster_id, it))) {
            check_succession(audit, before, placement, &mut self.violations);
        }
        let is_once =
            BTreeSet::from_iter(placement.orders.iter().map(|order| order.id)).len() == placement.orders.len();
        self.violations.require(is_once, Rule::Placement, || format!("version {version} applies an order again"));
        for (group, placed) in placement.groups() {
            let zones: BTreeSet<_> = placement.replicas(group).map(|node| &node.zone).collect();
            let crowded = || format!("version {version} puts group {group} in the zones {zones:?}");
            self.violations.require(zones.len() == self.file.replicas, Rule::Placement, crowded);
            if placed.revision == version {
                self.trace(format_args!("version {version}, group {group}: {placed:?}"));
                if !placed.is_moving() && placement.ids.len() == 1 {
                    self.stats.count(Count::Moves);
                }
            }
        }
        for node in &placement.nodes {
            if node.revision == version && node.state == NodeState::Dead {
                self.trace(format_args!("version {version}: {} is taken for dead", node.id));
                self.stats.count(Count::Repairs);
            }
            if self.machine_named(&node.id).is_none() {
                self.machines.push(Machine::new(&node.id));
            }
        }
    }

    pub(super) fn log_ends(&self, id: MachineId) -> Vec<LogEnd> {
        let Some((_, node)) = self.members().find(|&(member, _)| member == id) else { return Vec::new() };
        let (placement, shards) = (node.placement(), node.shards.borrow());
        let held = |(&group, shard): (&u32, &Shard)| {
            Some(LogEnd {
                cluster: placement.cluster_id,
                group,
                history: shard.replica().committed_meta().history()?.0,
                last: shard.replica().last(),
            })
        };
        let is_at_hand = |child| placement.has_group(child) || shards.contains_key(&child);
        let is_whole = |(_, shard): &(_, &Shard)| shard.splits().iter().all(|split| is_at_hand(split.child));
        shards.iter().filter(is_whole).filter_map(held).collect()
    }

    /// Call when the operator has approved a plan. The plan must not skip a better replica of the history that served
    /// last.
    pub(super) fn note_plan(&mut self, shared: &Rc<RefCell<RunState>>) {
        let record = shared.borrow();
        let (placement, plan) = record.plan.as_ref().expect("it has just been shown");
        for Planned { group, source, best, doubts, .. } in plan {
            let best = best.as_ref().map(|(node, it)| (node, shown_log(it)));
            self.trace(format_args!("PLAN group {group} from {source:?}, best {best:x?}, doubts {doubts:?}"));
        }
        let Some(audit) = self.audit.as_mut().filter(|audit| audit.id == placement.first_id()) else { return };
        audit.recoveries.push(shared.clone());
        super::histories::check_unseen_nodes(&record, &mut self.violations);
        for Planned { group, best, .. } in plan.iter().filter(|it| it.group != META_GROUP) {
            if placement.group(*group).is_moving() {
                self.stats.count(Count::RecoveredMoves);
            }
            let named = placement.group(*group).history.id;
            let shown = best.as_ref().map(|(_, replica)| shown_log(replica));
            let is_better = |held: &&LogEnd| {
                Some(ClusterId(held.history)) == named && shown.is_none_or(|(_, last)| last < held.last)
            };
            let better = record
                .seen
                .iter()
                .filter(|it| (it.cluster, it.group) == (placement.cluster_id, *group))
                .find(is_better);
            self.violations.require(better.is_none(), Rule::Consent, || {
                format!("the plan for group {group} shows {shown:x?}, and passes over {:?}", better.map(|it| it.last))
            });
        }
        let is_own_choice = |it: &&Planned| it.source == Source::Replica && it.group != META_GROUP;
        for Planned { group, best, .. } in plan.iter().filter(is_own_choice) {
            let served = &audit.groups[group].served;
            let shown = best.as_ref().and_then(|(_, replica)| audit.place_in_service(*group, replica));
            let later = shown.map_or(&[][..], |place| &served[place + 1..]);
            let skipped = record.seen.iter().find(|held| held.group == *group && later.contains(&held.history));
            self.violations.require(skipped.is_none() || audit.has_been_told_which_cluster(), Rule::Consent, || {
                format!("the plan for group {group} passes over a later history, {:x?}", skipped.map(|it| it.history))
            });
        }
        // A recovery may seed only a majority, so any loss before those have caught up counts as a second loss.
        self.machines.iter_mut().for_each(|machine| machine.loss = machine.loss.max(Some(Loss::Evident)));
    }

    /// Call when a command has ended, or with `None`, has been killed.
    pub(super) fn note_ending(&mut self, record: &Rc<RefCell<RunState>>, ending: Option<Ending>) {
        let mut is_pending = record.borrow().plan.is_some();
        match ending {
            Some(Ending::Recover(outcome)) => {
                let (problem, progress) = outcome.map_or_else(|it| (Some(it.problem), *it.progress), |it| (None, it));
                let Progress { placement, recovered, pending, .. } = progress;
                self.trace(format_args!("ENDED with {problem:?}, recovered {recovered:?}, pending {pending:?}"));
                problem.iter().for_each(|problem| self.establish(problem));
                if problem.is_none() && self.audit.as_ref().is_some_and(|audit| audit.id == placement.first_id()) {
                    let percent = self.rng.pick(&[0, 0, 50, 100]);
                    self.name_in_files(Some(placement.latest_id()), percent);
                }
                is_pending = !pending.is_empty();
                record.borrow_mut().may_affect = Some(&recovered | &pending);
            }
            Some(Ending::Init(Some(Outcome::TooOld(node, _)))) => panic!("{node} runs the same build as the others"),
            Some(Ending::Init(Some(Outcome::Unidentified(node)))) => panic!("{node} has lost its identity"),
            Some(Ending::Init(outcome)) => self.trace(format_args!("ENDED {outcome:?}")),
            None => {}
        }
        self.audit.iter_mut().for_each(|audit| audit.may_need_operator |= is_pending);
        if is_pending {
            self.stats.count(Count::PendingRecoveries);
        }
    }

    /// Checks that the replicas of a history that has served commit prefixes of one log. A replica that does not may
    /// never get to answer a client.
    pub(super) fn watch_logs(&mut self) {
        let Some(audit) = &mut self.audit else { return };
        let nodes = self.machines.iter().filter_map(|machine| Some(&machine.process()?.node));
        for node in nodes.filter(|node| node.cluster_id == audit.id) {
            for (&group, shard) in node.shards.borrow().iter() {
                let Group { served, logs, .. } = audit.groups.entry(group).or_default();
                if let Some(history) = shard.replica().committed_meta().history().filter(|it| served.contains(&it.0)) {
                    let birth = shard.splits().iter().copied().find(|it| it.child == group);
                    let name = (history.0, birth.filter(|it| it.order > FOUNDING_STEP));
                    let log = logs.entry(name).or_default();
                    log.born_in = birth.map_or(0, |it| it.epoch);
                    log.invariants.on_committed(shard.replica(), &mut self.violations);
                    for (_, namesake) in logs.iter().filter(|&(other, _)| other.0 == name.0 && *other != name) {
                        check_namesake(shard, &node.placement(), namesake, &mut self.violations);
                    }
                }
            }
        }
    }

    /// Checks the zones of the voters of every leader that serves.
    pub(super) fn watch_zones(&mut self) {
        let mut crowded = None;
        for (_, node) in self.awake().filter(|_| self.file.replicas > 1) {
            let placement = node.placement();
            for (group, shard) in node.shards.borrow().iter().filter(|(_, shard)| shard.serving(node.now()).is_ok()) {
                let zone_of = |id: NodeId| placement.node(id.0).map(|node| &node.zone).ok_or(id);
                let zones: Vec<_> = shard.replica().membership().voters().map(|voter| zone_of(voter.id)).collect();
                let has_quorum = |zone| 2 * zones.iter().filter(|&other| other == zone).count() > zones.len();
                let is_spread =
                    BTreeSet::from_iter(&zones).len() >= self.file.replicas && zones.len() <= self.file.replicas + 1;
                if zones.iter().any(has_quorum) || !is_spread {
                    crowded = Some(format!("group {group} serves with voters in {zones:?}"));
                }
            }
        }
        crowded.into_iter().for_each(|says| self.violations.report(Rule::Zones, || says));
    }
}

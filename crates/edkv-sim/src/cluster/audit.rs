//! The clients, and what must hold. Each put is of a new key, so a durable one must be found for ever after.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ed_raft::NodeId;
use edkv_cluster::Placement;
use edkv_node::placing::Host;
use edkv_node::shard::{Question, Verdict, Wait};
use edkv_wire::Receipt;
use edkv_wire::resp::Writer;

use super::process::Node;
use super::{Cluster, Machine};
use crate::dice::Dice;
use crate::host::call;
use crate::{Count, Rule};

#[derive(Default)]
pub(super) struct Audit {
    /// Every version that any node has had.
    placements: BTreeMap<u64, Arc<Placement>>,
    /// For each group that has served, its history.
    histories: BTreeMap<u32, u64>,
    /// Puts that wait for a sync, each with the node that took it, its shard and its key.
    syncing: Vec<(NodeId, u32, u64, Wait)>,
    /// Shards and keys.
    durable: Vec<(u32, u64)>,
}

impl Audit {
    pub(super) fn latest(&self) -> Arc<Placement> {
        self.placements.values().next_back().expect("there is the founding one").clone()
    }

    /// How many groups have served.
    pub(super) fn founded(&self) -> usize {
        self.histories.len()
    }
}

impl Cluster {
    /// Checks a placement that some node has. Any node that it adds gets a machine.
    pub(super) fn notice(&mut self, placement: &Arc<Placement>) {
        let version = placement.version;
        if let Some(known) = self.audit.placements.get(&version) {
            let twice = || format!("there are two placements of version {version}");
            return self.violations.require(known == placement, Rule::Placement, twice);
        }
        self.audit.placements.insert(version, placement.clone());
        for (group, placed) in placement.groups() {
            let zones: BTreeSet<_> = placement.replicas(group).map(|node| &node.zone).collect();
            let crowded = || format!("version {version} puts group {group} in the zones {zones:?}");
            self.violations.require(zones.len() == self.file.replicas, Rule::Placement, crowded);
            if placed.revision == version {
                self.trace(format_args!("version {version}, group {group}: {placed:?}"));
                if version > 0 && !placed.is_moving() {
                    self.tally.count(Count::Moves);
                }
            }
        }
        for node in &placement.nodes {
            let machine = || Machine { name: node.id.clone(), ..Machine::default() };
            self.machines.entry(NodeId(node.number)).or_insert_with(machine);
        }
    }

    pub(super) fn be_a_client(&mut self) {
        let group = self.rng.u32(..=self.file.shards);
        if let Some((id, receipt)) = self.run(group, "exists k").map(|(id, _, receipt)| (id, receipt)) {
            let history = *self.audit.histories.entry(group).or_insert(receipt.history);
            let twice = || format!("n{id} serves a second history of group {group}");
            self.violations.require(history == receipt.history, Rule::History, twice);
        }
        let key = self.now.0;
        if group < self.file.shards
            && self.rng.percent(20)
            && let Some((id, _, receipt)) = self.run(group, &format!("incrby k{key} 1"))
        {
            self.tally.count(Count::Puts);
            self.audit.syncing.push((id, group, key, Wait::new(Question::Sync(Some(receipt)))));
        }
        self.await_syncs();
        if !self.audit.durable.is_empty() {
            let (shard, key) = self.rng.pick(&self.audit.durable);
            self.read_back(shard, key);
        }
    }

    fn await_syncs(&mut self) {
        for (id, shard, key, mut wait) in std::mem::take(&mut self.audit.syncing) {
            let ask = |node: &Node| node.with_shard(shard, |replica| replica.ask(node.now(), &mut wait));
            let answer = self.awake().find(|node| node.id() == id).and_then(ask);
            match answer {
                Some(Ok(None)) => self.audit.syncing.push((id, shard, key, wait)),
                Some(Ok(Some(Verdict::Durable(_)))) => {
                    self.tally.count(Count::Syncs);
                    self.audit.durable.push((shard, key));
                }
                _ => {}
            }
        }
    }

    fn read_back(&mut self, shard: u32, key: u64) {
        if let Some((id, value, _)) = self.run(shard, &format!("get k{key}")) {
            self.tally.count(Count::Gets);
            self.violations.require(value.is_some(), Rule::Sync, || format!("n{id} lacks k{key} of shard {shard}"));
        }
    }

    pub(super) fn read_everything_back(&mut self) {
        self.audit.durable.clone().into_iter().for_each(|(shard, key)| self.read_back(shard, key));
    }

    /// Runs a command on a node that will take it.
    fn run(&mut self, group: u32, command: &str) -> Option<(NodeId, Option<i64>, Receipt)> {
        let from_the_end = self.rng.bool();
        let serves = |node: &&Node| node.with_shard(group, |it| it.serving(node.now()).is_ok()) == Some(true);
        let mut serving = self.awake().filter(serves);
        let (node, mut value) = (if from_the_end { serving.last() } else { serving.next() }?, None);
        let receipt = node.with_shard(group, |shard| {
            shard.execute(node.now(), &mut Writer::default(), |keys, out| value = call(keys, command, out))
        });
        Some((node.id(), value, receipt?.ok()?))
    }

    /// Why the cluster has not yet come to rest, if it has not.
    pub(super) fn unrest(&self) -> Option<String> {
        let latest = self.audit.latest();
        if self.order.is_some() || latest.advance(|_, _| true).is_some() {
            return Some(format!("there is more to do after version {}", latest.version));
        }
        let of_machine = |(&id, machine): (&NodeId, &Machine)| match &machine.process {
            None if latest.node(id.0).is_none() => None,
            None => Some(format!("n{id} is not running")),
            Some(process) if process.node.placement() != latest => Some(format!("n{id} has an old placement")),
            Some(process) if !process.is_ready() => Some(format!("n{id} is not ready")),
            Some(process) => latest.groups().find_map(|(group, _)| out_of_place(&process.node, &latest, group)),
        };
        self.machines.iter().find_map(of_machine)
    }
}

/// What is wrong with a node's part in a group, or with what it knows of it.
fn out_of_place(node: &Node, placement: &Placement, group: u32) -> Option<String> {
    let (placed, home) = (placement.group(group), NodeId(placement.home_node(group).number));
    let roster = node.with_shard(group, |shard| {
        let members = shard.replica().ledger().roster().members().iter();
        (BTreeSet::from_iter(members.map(|member| (member.id.0, member.voter))), shard.serving(node.now()).is_ok())
    });
    let voters = placed.replicas.iter().map(|&number| (number, true)).collect();
    let expected = placed.is_held_by(node.id().0).then_some((voters, node.id() == home));
    let leader = node.leaders().of(group).map(|reign| reign.leader);
    let wrong = || format!("n{} has {roster:?} and leader {leader:?} for group {group}, not {expected:?}", node.id());
    (roster != expected || leader != Some(home)).then(wrong)
}

//! The clients, which put a new key, sync the put, and read back the keys that the [audit](super::audit) expects.

use edkv_core::rebalance::Host;
use edkv_core::replica::{DurabilityQuery, DurabilityResult, Wait};
use edkv_wire::Receipt;
use edkv_wire::resp::Writer;

use super::process::Node;
use super::{Cluster, MachineId};
use crate::host::call;
use crate::rng::RngExt;
use crate::{Count, Rule};

impl Cluster {
    pub(super) fn be_a_client(&mut self) {
        let key = self.now.0;
        let Some(slots) = self.slots_for_a_client() else { return };
        let (shards, owner) = (slots.shards(), slots.shard_of_key(format!("k{key}")));
        if self.rng.percent(20)
            && let Some((id, _, receipt)) = self.run(owner, &format!("incrby k{key} 1"))
            && let Some(audit) = &mut self.audit
        {
            self.stats.count(Count::Puts);
            audit.syncing.push((id, key, receipt, Wait::new(DurabilityQuery::Sync(Some(receipt)))));
        }
        self.await_syncs();
        let shard = self.rng.u32(shards);
        let serving = Vec::from_iter(self.serving(shard).map(|(id, _)| id));
        if let Some(id) = self.rng.choice(serving) {
            let key = self.rng.choice(self.keys_served(id, shard));
            key.into_iter().for_each(|key| self.read_back(id, shard, key));
        }
    }

    /// The keys that a machine's replica of `shard` must hold.
    pub(super) fn keys_served(&self, id: MachineId, shard: u32) -> Vec<u64> {
        let history =
            self.node(id).and_then(|node| node.with_shard(shard, |it| it.replica().committed_meta().history())?);
        let keys = self.audit.as_ref().zip(history).map_or(&[][..], |(audit, history)| audit.keys(shard, history.0));
        let slots = self.splitter.as_ref().and(self.node(id)).map(|node| node.placement().slots.clone());
        keys.iter()
            .copied()
            .filter(|key| slots.as_ref().is_none_or(|it| it.shard_of_key(format!("k{key}")) == shard))
            .collect()
    }

    fn await_syncs(&mut self) {
        let waiting = self.audit.as_mut().map(|audit| std::mem::take(&mut audit.syncing));
        for (id, key, receipt, mut wait) in waiting.into_iter().flatten() {
            let ask = |(_, node): (_, &Node)| node.with_shard(receipt.shard, |it| it.ask(node.now(), &mut wait));
            let answer = self.awake().find(|&(member, _)| member == id).and_then(ask);
            match (answer, &mut self.audit) {
                (Some(Ok(None)), Some(audit)) => audit.syncing.push((id, key, receipt, wait)),
                (Some(Ok(Some(DurabilityResult::Durable(_)))), Some(audit)) => {
                    self.stats.count(Count::Syncs);
                    audit.note_sync(receipt, key);
                }
                _ => {}
            }
        }
    }

    fn read_back(&mut self, id: MachineId, shard: u32, key: u64) {
        if let Some((value, _)) = self.run_at(id, shard, &format!("get k{key}")) {
            self.stats.count(Count::Gets);
            let lacks = || format!("{} lacks k{key} of shard {shard}", self.machines[id].name);
            self.violations.require(value.is_some(), Rule::Sync, lacks);
        }
    }

    pub(super) fn read_everything_back(&mut self) {
        for shard in self.placement().map_or(0..0, |placement| placement.slots.shards()) {
            for id in Vec::from_iter(self.serving(shard).map(|(id, _)| id)) {
                self.keys_served(id, shard).into_iter().for_each(|key| self.read_back(id, shard, key));
            }
        }
    }

    pub(super) fn serving(&self, group: u32) -> impl Iterator<Item = (MachineId, &Node)> {
        self.awake().filter(move |(_, node)| node.with_shard(group, |it| it.serving(node.now()).is_ok()) == Some(true))
    }

    pub(super) fn leader(&self, group: u32) -> Option<&Node> {
        self.serving(group).next().map(|(_, node)| node)
    }

    /// Runs a command on a node that serves the group.
    pub(super) fn run(&mut self, group: u32, command: &str) -> Option<(MachineId, Option<i64>, Receipt)> {
        let from_the_end = self.rng.bool();
        let mut serving = self.serving(group);
        let (id, _) = if from_the_end { serving.last() } else { serving.next() }?;
        self.run_at(id, group, command).map(|(value, receipt)| (id, value, receipt))
    }

    fn run_at(&self, id: MachineId, group: u32, command: &str) -> Option<(Option<i64>, Receipt)> {
        let (node, mut value) = (self.node(id)?, None);
        if self.splitter.is_some() {
            // What a session does.
            let slot = edkv_wire::slot(command.split(' ').nth(1)?.as_bytes());
            node.with_shard(group, |it| it.owns(slot))
                .filter(|&owns| owns && node.placement().slots.shard_of(slot) == group)?;
        }
        let receipt = node.with_shard(group, |shard| {
            shard.execute(node.now(), &mut Writer::default(), |keys, out| value = call(keys, command, out))
        });
        Some((value, receipt?.ok()?))
    }
}

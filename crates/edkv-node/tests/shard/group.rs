//! A few real shards, joined by hand.

use std::collections::BTreeSet;
use std::time::Duration;

use ed_raft::{Boot, Config, NodeId, Time};
use edkv_log::Batch;
use edkv_node::shard::{Letter, Now, Output, Shard, Start, Target};
use edkv_wire::resp::Writer;

/// Nodes 0 to 2 have founded a shard, which 0 leads, and 3 waits to be added. Disks and networks take no time.
pub(crate) struct Group {
    pub(crate) shards: Vec<Shard>,
    pub(crate) now: Now,
    pub(crate) cut_off: BTreeSet<u32>,
    /// If set, dismissals are kept here instead of being delivered.
    pub(crate) held: Option<Vec<Letter>>,
    pub(crate) rate: Option<u64>,
}

impl Group {
    pub(crate) fn new() -> Self {
        Self::with_seed(0)
    }

    /// The seed decides the history.
    pub(crate) fn with_seed(seed: u64) -> Self {
        let now = Now { time: Time::ZERO, unix_ms: 0 };
        let start = |node: u32| {
            let founders = ids(if node < 3 { &[0, 1, 2] } else { &[] });
            let boot = Boot { disk_incarnation: 1, loss: None, seed: seed + u64::from(node) };
            let start = Start { shard: 0, node: NodeId(node), founders, config: Config::default(), boot };
            let mut shard = Shard::recover(start, None, || now).unwrap();
            shard.set_home(NodeId(0));
            shard
        };
        let mut group =
            Self { shards: (0..4).map(start).collect(), now, cut_off: BTreeSet::new(), held: None, rate: None };
        group.wait();
        group
    }

    pub(crate) fn aim(&mut self, members: &[u32], leaving: &[u32]) {
        let target = Target { members: ids(members), leaving: ids(leaving), revision: 1, rate: self.rate };
        self.shards.iter_mut().for_each(|shard| shard.aim(target.clone()));
        self.wait();
    }

    /// Lets ten leases pass.
    pub(crate) fn wait(&mut self) {
        for _ in 0..2_000 {
            self.now.time = self.now.time + Duration::from_millis(1);
            (0..4).for_each(|node| self.turn(node));
        }
    }

    pub(crate) fn turn(&mut self, node: u32) {
        let (shard, mut output, mut letters) = (&mut self.shards[node as usize], Output::default(), Vec::new());
        shard.collect(self.now, true, &mut output);
        if let Some(token) = output.deliver(0, &mut Batch::new(), |to, letter| letters.push((to, letter))) {
            shard.flushed(self.now, token);
        }
        for (to, letter) in letters {
            match &mut self.held {
                _ if self.cut_off.contains(&node) || self.cut_off.contains(&to.0) => {}
                Some(held) if matches!(letter, Letter::Dismissed(_)) => held.push(letter),
                _ => self.shards[to.0 as usize].receive(self.now, NodeId(node), letter),
            }
        }
    }

    /// Writes so many values of 1 MiB.
    pub(crate) fn fill(&mut self, mib: u32) {
        let (set, value) = (edkv_store::lookup(b"set").unwrap(), vec![0; 1 << 20]);
        for key in 0..mib {
            let args: [&[u8]; 3] = [b"set", &key.to_le_bytes(), &value];
            self.shards[0]
                .execute(self.now, true, &mut Writer::default(), |keys, out| keys.run(set, &args, out))
                .unwrap();
        }
        self.wait();
    }

    /// How many [waits](Self::wait) it takes to move the replica on node 2 to node 3.
    pub(crate) fn waits_for_a_move(&mut self) -> Option<u32> {
        (1..20).find(|_| {
            self.aim(&[0, 1, 3], &[2]);
            self.shards[0].arrival().is_some()
        })
    }

    pub(crate) fn voters(&self) -> Vec<u32> {
        self.shards[0].replica().ledger().roster().voters().map(|member| member.id.0).collect()
    }
}

pub(crate) fn ids(numbers: &[u32]) -> Vec<NodeId> {
    numbers.iter().copied().map(NodeId).collect()
}

//! Who leads each shard of the cluster, as far as this node has heard. It is used to point a client somewhere, and
//! to tell the planner that a move is over, so being out of date costs a redirection or a delay and nothing more.

use ed_raft::{NodeId, Term};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::replica::Shard;

/// That a node has settled as the leader of a shard. A later epoch outdates an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reign {
    /// The shard.
    pub shard: u32,
    /// The epoch.
    pub epoch: Term,
    /// The node.
    pub leader: NodeId,
    /// The last move that the leader has finished: see [`Shard::arrival`].
    pub(crate) arrival: Option<u64>,
}

/// The latest reign of every group.
pub struct Leaders {
    table: RwLock<Table>,
    on_change: Box<dyn Fn() + Send + Sync>,
}

struct Table {
    /// By shard: the latest reign, and the `version` that brought it.
    reigns: Vec<Option<(Reign, u64)>>,
    version: u64,
}

impl Reign {
    /// The reign that a replica knows of at first hand, unless it is between two.
    pub fn of(shard: &Shard) -> Option<Self> {
        let (replica, epoch) = (shard.replica(), shard.replica().ledger().epoch());
        let leader = replica.leader().filter(|_| epoch == replica.term())?;
        Some(Self { shard: shard.number(), epoch, leader, arrival: shard.arrival() })
    }
}

impl Leaders {
    /// For so many groups, with no reign known.
    pub fn new(groups: usize) -> Self {
        Self { table: RwLock::new(Table { reigns: vec![None; groups], version: 0 }), on_change: Box::new(|| ()) }
    }

    /// Calls `on_change` after each reign that is learnt.
    pub fn notifying(self, on_change: impl Fn() + Send + Sync + 'static) -> Self {
        Self { on_change: Box::new(on_change), ..self }
    }

    /// The latest reign of `shard`.
    pub fn of(&self, shard: u32) -> Option<Reign> {
        self.table.read().reigns[shard as usize].map(|(reign, _)| reign)
    }

    /// Takes in a reign, unless a later one is known.
    pub fn learn(&self, reign: Reign) {
        let table = &mut *self.table.write();
        let known = table.reigns.get_mut(reign.shard as usize);
        let is_older = |(old, _): (Reign, u64)| (old.epoch, old.arrival) < (reign.epoch, reign.arrival);
        if let Some(outdated) = known.filter(|known| known.is_none_or(is_older)) {
            table.version += 1;
            *outdated = Some((reign, table.version));
            (self.on_change)();
        }
    }

    /// The reigns learnt since `version`, which is then brought up to date.
    pub(super) fn since(&self, version: &mut u64) -> Vec<Reign> {
        let table = self.table.read();
        let seen = std::mem::replace(version, table.version);
        table.reigns.iter().flatten().filter(|(_, learnt)| *learnt > seen).map(|(reign, _)| *reign).collect()
    }
}

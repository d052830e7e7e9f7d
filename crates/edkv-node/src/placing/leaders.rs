//! Who leads each shard of the cluster, as far as this node has heard. It is used to point a client somewhere, and
//! to tell the planner that a move is over, so being out of date costs a redirection or a delay and nothing more.

use ed_raft::{NodeId, Term};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::shard::Shard;

/// That a node has settled as the leader of a shard. A later epoch outdates an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reign {
    pub(crate) shard: u32,
    pub(crate) epoch: Term,
    /// The node.
    pub leader: NodeId,
    /// The last move that the leader has finished: see [`Shard::arrival`].
    pub(crate) arrival: Option<u64>,
}

/// The latest reign of every group.
pub struct Leaders(watch::Sender<Table>);

pub(crate) struct Table {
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
        Self(watch::Sender::new(Table { reigns: vec![None; groups], version: 0 }))
    }

    /// The latest reign of `shard`.
    pub fn of(&self, shard: u32) -> Option<Reign> {
        self.0.borrow().reigns[shard as usize].map(|(reign, _)| reign)
    }

    /// Takes in a reign, unless a later one is known.
    pub fn learn(&self, reign: Reign) {
        self.0.send_if_modified(|table| {
            let known = table.reigns.get_mut(reign.shard as usize);
            let is_older = |(old, _): (Reign, u64)| (old.epoch, old.arrival) < (reign.epoch, reign.arrival);
            let Some(outdated) = known.filter(|known| known.is_none_or(is_older)) else {
                return false;
            };
            table.version += 1;
            *outdated = Some((reign, table.version));
            true
        });
    }

    pub(crate) fn subscribe(&self) -> watch::Receiver<Table> {
        self.0.subscribe()
    }

    /// The reigns learnt since `version`, which is then brought up to date.
    pub(super) fn since(&self, version: &mut u64) -> Vec<Reign> {
        let table = self.0.borrow();
        let seen = std::mem::replace(version, table.version);
        table.reigns.iter().flatten().filter(|(_, learnt)| *learnt > seen).map(|(reign, _)| *reign).collect()
    }
}

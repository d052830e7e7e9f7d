//! Which cluster this client uses. An address does not say: it may have gone to another cluster, or to machines that a
//! recovery gave up.
//!
//! A cluster has a list of ids, which each recovery extends. A node is used only if its list has the client's id, and
//! the client then takes the last id of that list. So a client follows recoveries, and never goes back before one.

use std::collections::BTreeSet;

use edkv_wire::{ErrorReply, Receipt};

use crate::call::{Decoded, Shape};

#[derive(Clone, Default)]
pub(crate) struct Cluster {
    /// `None` until a node has shown its ids, unless the application gave one.
    id: Option<u64>,
    /// The cluster's first id, which is also each shard's first history.
    first: Option<u64>,
    /// The other histories that have answered. Each is from one recovery, or from one cut in a family of shards.
    histories: BTreeSet<u64>,
    /// The shards that have answered from such a history. Their first one is over.
    recovered: BTreeSet<u32>,
}

impl Cluster {
    pub(crate) fn named(id: Option<u64>) -> Self {
        Self { id, ..Self::default() }
    }

    pub(crate) fn id(&self) -> Option<u64> {
        self.id
    }

    /// Fails if a node with these ids, oldest first, must not be used.
    pub(crate) fn accept(&mut self, ids: &[u64]) -> Result<(), String> {
        match (self.id, ids.last()) {
            (Some(ours), None) => Err(format!("the node shows no cluster id, and this client has {ours:016x}")),
            (Some(ours), Some(theirs)) if !ids.contains(&ours) => {
                Err(format!("the node has the cluster id {theirs:016x}, and does not know this client's {ours:016x}"))
            }
            (_, theirs) => {
                (self.id, self.first) = (theirs.copied(), ids.first().copied());
                Ok(())
            }
        }
    }

    /// Whether the receipt may be the first sign of a recovery. Its node then has an id that the client may lack.
    pub(super) fn is_news(&mut self, receipt: Receipt) -> bool {
        self.first.is_some_and(|first| first != receipt.history) && self.histories.insert(receipt.history)
    }

    /// Call when `shard` has become the number of a new shard, which may be of the first history.
    pub(super) fn forget_histories_of(&mut self, shard: u32) {
        self.recovered.remove(&shard);
    }

    /// Passes on an answer, unless it is from a history that is over. This covers the time until the client has the
    /// recovery's id, and recoveries from before there were lists of ids. A mark's or a sync's history may only stand
    /// for a family of shards, and so proves no recovery.
    pub(super) fn screen(&mut self, answer: Decoded, shape: Shape) -> Result<Decoded, ErrorReply> {
        match answer.receipt.zip(self.first) {
            Some((receipt, first)) if receipt.history != first && shape == Shape::Receipt => {}
            Some((receipt, first)) if receipt.history != first => _ = self.recovered.insert(receipt.shard),
            Some((receipt, _)) if self.recovered.contains(&receipt.shard) => {
                return Err(ErrorReply::Unknown("the answer is from a history that a recovery has replaced".into()));
            }
            _ => {}
        }
        Ok(answer)
    }
}

#[cfg(test)]
mod tests {
    use edkv_wire::resp::Reply;

    use super::*;

    #[test]
    fn a_client_follows_recoveries_and_never_goes_back_or_to_another_cluster() {
        let mut cluster = Cluster::default();
        let lists: [&[u64]; 8] = [&[5], &[6], &[5], &[5, 2], &[5], &[5, 3], &[], &[5, 2, 9]];
        assert_eq!(lists.map(|ids| cluster.accept(ids).is_ok()), [true, false, true, true, false, false, false, true]);
        assert!(Cluster::named(Some(2)).accept(&[5]).is_err());
    }

    #[test]
    fn a_shard_does_not_go_back_to_its_first_history() {
        let mut cluster = Cluster::default();
        cluster.accept(&[5]).unwrap();
        let accepts = |history| {
            let receipt = Some(Receipt { history, shard: 0, epoch: 1, index: 1 });
            cluster.screen(Decoded { reply: Reply::Nil, receipt }, Shape::Marked).is_ok()
        };
        assert_eq!([5, 2, 5].map(accepts), [true, true, false]);
    }
}

//! What has answered this client. Old disks can come back as a quorum of their own, at the same addresses, and only
//! somebody who has seen what replaced them can tell.

use std::collections::BTreeSet;

use edkv_wire::{ErrorReply, date_of_cluster};

use crate::call::Decoded;

#[derive(Clone, Default)]
pub(super) struct Served {
    /// The id of the latest cluster to answer a call. A seed does not decide, since a lone stray node can describe its
    /// cluster but cannot serve.
    cluster: Option<u64>,
    /// The shards that have answered from a recovery's history. Their first history, which has the cluster's id, is over.
    recovered: BTreeSet<u32>,
    /// The clusters that the seeds have described. Any other is met only at a member's address, which may have gone to it.
    pub(super) seeded: BTreeSet<u64>,
    /// The one cluster that may answer, if no other may replace it.
    pub(super) only: Option<u64>,
}

impl Served {
    pub(super) fn is_current(&self, cluster: u64) -> bool {
        self.cluster == Some(cluster)
    }

    /// Whether no seed has described `cluster`, although they do give ids.
    pub(super) fn is_stranger(&self, cluster: u64) -> bool {
        !self.is_current(cluster) && !self.seeded.is_empty() && !self.seeded.contains(&cluster)
    }

    /// Fails if a node of `cluster` may not answer. Only a later cluster, such as a restored one, replaces the one that has
    /// answered. A node that does not know `ED.ID` has given no id.
    pub(super) fn check_cluster(&self, cluster: Option<u64>) -> Result<(), String> {
        if let Some((ours, theirs)) = self.only.zip(cluster).filter(|(ours, theirs)| ours != theirs) {
            return Err(format!("the node is of cluster {theirs:016x}, and this client keeps to {ours:016x}"));
        }
        let is_replaced =
            |&(ours, theirs): &(u64, u64)| ours != theirs && date_of_cluster(theirs) <= date_of_cluster(ours);
        match self.cluster.zip(cluster).filter(is_replaced) {
            None => cluster.filter(|&theirs| self.is_stranger(theirs)).map_or(Ok(()), |theirs| {
                Err(format!("the node is of cluster {theirs:016x}, which is at none of the seeds"))
            }),
            Some((ours, theirs)) => Err(format!(
                "the node is of cluster {theirs:016x}, and this client has used the later {ours:016x}; to go back, connect again"
            )),
        }
    }

    /// Passes on a reply from a node of `cluster`, unless it is from an earlier cluster or a history that is over.
    pub(super) fn screen(
        &mut self,
        cluster: Option<u64>,
        reply: Result<Decoded, ErrorReply>,
    ) -> Result<Decoded, ErrorReply> {
        self.check_cluster(cluster).map_err(|why| ErrorReply::Unknown(why.into()))?;
        let answer = reply?;
        if cluster.is_some() && cluster != self.cluster {
            (self.cluster, self.recovered) = (cluster, BTreeSet::new());
        }
        match answer.receipt.zip(cluster) {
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
    use edkv_wire::{Receipt, dated_cluster_id};

    use super::*;

    #[test]
    fn a_client_follows_to_a_later_cluster_and_never_back() {
        let (undated, earlier, later) = (u64::MAX, dated_cluster_id(5, 9), dated_cluster_id(6, 0));
        let mut served = Served::default();
        let mut accepts = |cluster, history| {
            let receipt = Some(Receipt { history, shard: 0, epoch: 1, index: 1 });
            served.screen(Some(cluster), Ok(Decoded { reply: Reply::Nil, receipt })).is_ok()
        };
        for cluster in [undated, earlier, later] {
            assert_eq!([cluster, 2, cluster].map(|history| accepts(cluster, history)), [true, true, false]);
        }
        assert!(!accepts(undated, 2) && !accepts(earlier, 2));
    }
}

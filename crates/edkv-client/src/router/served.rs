//! What has answered this client. Old disks can come back as a quorum of their own, at the same addresses, and only
//! somebody who has seen what replaced them can tell.

use std::collections::BTreeSet;

use edkv_wire::ErrorReply;

use crate::call::Decoded;

#[derive(Clone, Default)]
pub(super) struct Served {
    /// The id of the first cluster to answer a call. A seed does not decide, since a lone stray node can describe its
    /// cluster but cannot serve.
    cluster: Option<u64>,
    /// The shards that have answered from a recovery's history. Their first history, which has the cluster's id, is over.
    recovered: BTreeSet<u32>,
}

impl Served {
    /// Fails if a node of `cluster` may not answer. A node that does not know `ED.ID` has given no id.
    pub(super) fn check_cluster(&self, cluster: Option<u64>) -> Result<(), String> {
        match self.cluster.zip(cluster).filter(|(ours, theirs)| ours != theirs) {
            None => Ok(()),
            Some((ours, theirs)) => Err(format!(
                "the node is of cluster {theirs:016x}, and this client has used {ours:016x}; after a restore, connect again"
            )),
        }
    }

    /// Passes on a reply from a node of `cluster`, unless it is from another cluster or a history that is over.
    pub(super) fn screen(
        &mut self,
        cluster: Option<u64>,
        reply: Result<Decoded, ErrorReply>,
    ) -> Result<Decoded, ErrorReply> {
        self.check_cluster(cluster).map_err(|why| ErrorReply::Unknown(why.into()))?;
        let answer = reply?;
        self.cluster = self.cluster.or(cluster);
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

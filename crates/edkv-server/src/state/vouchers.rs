//! Which leaders a node may name while it loads its replicas.
//!
//! A leader that has lost its majority sends clients to a follower, which must not send them back. A follower that is
//! loading cannot tell from its disk whether gossip is that old. So it names only a leader that has *vouched* for the shard:
//! the leader has answered the latest question, and lists the shard. A node leaves out the shards for which it guesses.

use std::collections::{BTreeMap, BTreeSet};

use ed_raft::NodeId;
use parking_lot::Mutex;

/// For each member, those of this node's shards that its latest answer has listed.
#[derive(Default)]
pub(crate) struct Vouchers(Mutex<BTreeMap<NodeId, BTreeSet<u32>>>);

impl Vouchers {
    /// A member that does not answer lists no `shards`.
    pub(crate) fn note(&self, member: NodeId, shards: BTreeSet<u32>) {
        self.0.lock().insert(member, shards);
    }

    pub(crate) fn has(&self, member: NodeId, shard: u32) -> bool {
        self.0.lock().get(&member).is_some_and(|shards| shards.contains(&shard))
    }
}

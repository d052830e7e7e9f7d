//! How many packets this node has sent to each peer, and how many of those were repeats of lost ones.

use std::collections::BTreeMap;

use ed_raft::NodeId;
use parking_lot::Mutex;

/// Counts of TCP's packets of data.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Packets {
    /// Includes `resent`.
    pub(crate) sent: u64,
    pub(crate) resent: u64,
}

/// The totals of all of a peer's links, since this node started.
#[derive(Default)]
pub(crate) struct PeerPackets(Mutex<BTreeMap<NodeId, Packets>>);

impl PeerPackets {
    pub(crate) fn add(&self, peer: NodeId, more: Packets) {
        let mut totals = self.0.lock();
        let total = totals.entry(peer).or_default();
        (total.sent, total.resent) = (total.sent + more.sent, total.resent + more.resent);
    }

    pub(crate) fn totals(&self) -> Vec<(NodeId, Packets)> {
        self.0.lock().iter().map(|(&peer, &packets)| (peer, packets)).collect()
    }
}

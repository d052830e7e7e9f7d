//! The queue of outgoing messages for the control thread.

use ed_raft::NodeId;
use edkv_core::replica::PeerMessage;
use tokio::sync::mpsc;

/// The queue's capacity. Further messages are dropped, and Raft sends them again.
const MAX_WAITING: usize = 16_384;

/// A message, with its destination node and its shard.
type Addressed = (NodeId, u32, PeerMessage);

/// The sending end, for any thread.
pub(crate) struct ControlQueue(mpsc::Sender<Addressed>);

pub(crate) type ControlReceiver = mpsc::Receiver<Addressed>;

impl ControlQueue {
    pub(crate) fn new() -> (Self, ControlReceiver) {
        let (sender, receiver) = mpsc::channel(MAX_WAITING);
        (Self(sender), receiver)
    }

    pub(crate) fn send(&self, to: NodeId, shard: u32, peer_message: PeerMessage) {
        drop(self.0.try_send((to, shard, peer_message)));
    }

    pub(crate) fn send_all(&self, shard: u32, peer_messages: impl IntoIterator<Item = (NodeId, PeerMessage)>) {
        peer_messages.into_iter().for_each(|(to, peer_message)| self.send(to, shard, peer_message));
    }
}

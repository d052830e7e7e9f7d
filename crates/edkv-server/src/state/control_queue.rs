//! The queue of outgoing messages for the control thread.

use ed_raft::NodeId;
use edkv_core::replica::PeerMessage;
use tokio::sync::mpsc;

/// How many peer messages may wait for the thread. More are dropped, and the protocol sends them again.
const MAX_WAITING: usize = 16_384;

/// A peer message, with the node and the shard that it is for.
type Addressed = (NodeId, u32, PeerMessage);

/// How other threads reach that one.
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
